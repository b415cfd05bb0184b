//! The developers' and maintainers' commands, run as the real binary against real nodes.

mod build;
mod caches;
mod damaged_state;
mod dashboard;
mod dashboard_accuracy;
mod dashboard_maintainer;
mod environment;
mod freshness;
mod harness;
mod history;
mod inspect;
mod install;
mod local_builds;
mod nfs;
mod offline;
mod project;
mod publish;
mod removals;
mod replacements;
mod status;
mod store;
mod upgrade;
mod variants;
mod yanks;
