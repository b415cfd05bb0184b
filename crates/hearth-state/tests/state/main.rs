//! The state against logs of a few packages, and against a model that recomputes everything.

mod domains;
mod model;
mod network;
mod redraws;
mod releases;
mod replica_sets;
mod rules;
mod seed_choices;
mod seed_kinds;
mod slices;
mod stages;
