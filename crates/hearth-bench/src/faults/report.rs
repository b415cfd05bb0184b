//! The report of a fault run.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use serde::Serialize;

use super::check::{History, check_promises};
use super::history::{Event, FinalState, Operation};
use super::scheduled::list_scheduled_actions;
use super::truth::Truth;
use crate::report::Violations;

/// The descriptions that the report shows for each promise.
const MAX_DESCRIPTION_COUNT: usize = 3;

#[derive(Serialize)]
pub struct Report {
    seed: u64,
    fault_count: usize,
    operation_count: usize,
    /// By kind. A run whose operations were all unavailable would prove nothing.
    operation_counts: BTreeMap<String, usize>,
    log_size: usize,
    scheduled_action_count: usize,
    /// Scheduled on a speculative input that was not accepted.
    unexplained_action_count: usize,
    catch_up_max_ms: Option<u64>,
    catch_up_ms: BTreeMap<String, Option<u64>>,
    /// From healing until all work was complete and the last release was installed.
    completion_ms: u64,
    violation_counts: BTreeMap<&'static str, usize>,
    #[serde(flatten)]
    pub violations: Violations,
    pub kept_directory: Option<PathBuf>,
}

pub fn create_report(
    seed: u64,
    truth: &Truth,
    operations: &[Operation],
    state: &FinalState,
) -> Result<Report> {
    let history = &History {
        truth,
        operations,
        state,
    };
    let is_fault = |operation: &&Operation| matches!(operation.event, Event::Fault { .. });
    let fault_count = history.operations.iter().filter(is_fault).count();
    let mut operation_counts = BTreeMap::new();
    for operation in history.operations {
        let kind = serde_json::to_value(&operation.event)?["kind"]
            .as_str()
            .unwrap_or_default()
            .to_owned();
        *operation_counts.entry(kind).or_default() += 1;
    }
    let scheduled = list_scheduled_actions(history.truth, history.state.get_longest_log());
    let found = check_promises(history);
    let describe = |(promise, descriptions): (&&str, &Vec<String>)| -> Vec<String> {
        descriptions
            .iter()
            .take(MAX_DESCRIPTION_COUNT)
            .map(|description| format!("{promise}: {description}"))
            .collect()
    };
    let catch_up_ms: BTreeMap<_, _> = history
        .state
        .catch_ups
        .iter()
        .map(|(node, result)| (node.clone(), result.clone().ok()))
        .collect();
    Ok(Report {
        seed,
        fault_count,
        operation_count: history.operations.len() - fault_count,
        operation_counts,
        log_size: history.state.get_longest_log().len(),
        scheduled_action_count: scheduled.len(),
        unexplained_action_count: scheduled
            .iter()
            .filter(|action| !history.truth.actions.contains_key(action))
            .count(),
        catch_up_max_ms: catch_up_ms
            .values()
            .try_fold(0, |max, ms| Some((*ms)?.max(max))),
        catch_up_ms,
        completion_ms: state.completion_time.as_millis() as u64,
        violation_counts: found
            .iter()
            .map(|(promise, descriptions)| (*promise, descriptions.len()))
            .collect(),
        violations: Violations {
            violation_count: found.values().map(Vec::len).sum(),
            violations: found.iter().flat_map(describe).collect(),
        },
        kept_directory: None,
    })
}
