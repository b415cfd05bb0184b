//! The scenarios under the rules of a new log with five replicas. `scenarios` runs them under version 0.

#[expect(dead_code, reason = "this crate has its own `HAS_LATEST_RULES`")]
#[path = "scenarios/main.rs"]
mod scenarios;

use scenarios::network;

const HAS_LATEST_RULES: bool = true;
