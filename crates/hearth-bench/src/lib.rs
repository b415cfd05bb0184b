//! Load generators, the simulator, the promise checkers and all scripted misbehavior.

pub mod behaviour;
pub mod bound;
pub mod cli;
pub mod crowd;
pub mod faults;
pub mod fetch;
pub mod generate;
pub mod ground_truth;
pub mod host;
pub mod install;
mod link;
pub mod log;
mod network;
mod process;
mod recipes;
pub mod remote;
pub mod report;
pub mod rollout;
pub mod roster;
pub mod run;
pub mod serve;
pub mod simulate;
pub mod source;
pub mod static_mirror;
pub mod workload;
