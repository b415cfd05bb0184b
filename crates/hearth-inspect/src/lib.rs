//! Reports on verified evidence: why a package has its status, how its outputs differ, what has
//! been logged against it since, and its provenance. Nothing here decides an install.

mod artifacts;
mod explain;
mod failure_causes;
mod finding;
mod provenance;

pub use artifacts::{ArtifactError, diff_outputs, fetch_log, fetch_run_log};
pub use explain::{
    Answer, DrawExplanation, DrawStep, Explanation, ResultGroup, explain_output, group_outputs,
    group_outputs_at,
};
pub use failure_causes::{
    FailureCauses, FailureGroup, extract_error_line, list_cause_keys, normalize_error_line,
};
pub use finding::{Finding, LogCheck, list_findings, list_outputs_of_unknown_level};
pub use provenance::{add_replacement, export_provenance};

use hearth_core::{OperatorId, OperatorName};
use hearth_verify::VerifiedGraph;

/// The name of an operator that a verified delegation or draw refers to.
fn get_operator_name(graph: &VerifiedGraph, operator: OperatorId) -> OperatorName {
    let operator = graph.roster.get_operator(operator);
    operator
        .expect("the roster lists every verified operator")
        .name
        .clone()
}
