//! What has been logged against outputs that are already installable. No finding withdraws an
//! acceptance.

use std::collections::{BTreeSet, HashMap, HashSet};

use hearth_api::{LogClient, LogError};
use hearth_core::{
    ActionId, BlobRef, Level, LoggedRecord, OperatorId, OperatorName, Outcome, OutputName,
    OutputRef, PackageName, VoteStatus,
};
use hearth_verify::{OutputReport, PackageReport, Status, VerifiedGraph};
use serde::Serialize;

/// What contradicts one output of a build graph.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Finding {
    pub package: PackageName,
    pub action: ActionId,
    pub output_name: OutputName,
    pub output: Option<BlobRef>,
    pub voucher_count: usize,
    /// Operators that vouch for another output, or that only reported a failure.
    pub dissenters: Vec<OperatorName>,
    /// Vouchers that later signed another output with a valid key.
    pub equivocators: Vec<OperatorName>,
    /// Vouchers whose key has been revoked since.
    pub revoked_vouchers: Vec<OperatorName>,
    /// Whether the dissenters pass the draw rule themselves, so that they are not just colluders.
    pub is_contested: bool,
    /// Whether the vouchers pass the draw rule with the revoked ones, but not without them.
    pub depends_on_revoked_keys: bool,
}

impl Finding {
    pub fn to_output_ref(&self) -> OutputRef {
        OutputRef {
            package: self.package.clone(),
            output: self.output_name.clone(),
        }
    }
}

#[derive(Debug, Clone)]
struct RecordSummary {
    operator: OperatorId,
    level: Level,
    outcome: Outcome,
    vote_status: VoteStatus,
    /// Whether the key is revoked now.
    is_revoked: bool,
}

/// What the log itself says, which a mirror cannot omit. A majority of the replicas agrees on it.
#[derive(Debug, Default)]
pub struct LogCheck {
    records: HashMap<ActionId, Vec<RecordSummary>>,
}

impl LogCheck {
    /// Reads the records of `actions` and the revocations of their keys, as of the call or later.
    pub async fn fetch(log: &LogClient, actions: BTreeSet<ActionId>) -> Result<Self, LogError> {
        let actions = Vec::from_iter(actions);
        let histories = log.fetch_records(&actions).await?;
        let keys = BTreeSet::from_iter(histories.iter().flatten().map(|logged| logged.key_index));
        let revoked_keys = log.fetch_revoked_keys(&Vec::from_iter(keys)).await?;
        let revoked_indexes = HashSet::<_>::from_iter(revoked_keys);
        let summarize = |logged: &LoggedRecord| RecordSummary {
            operator: logged.operator,
            level: logged.record.level,
            outcome: logged.record.outcome.clone(),
            vote_status: logged.vote_status,
            is_revoked: revoked_indexes.contains(&logged.key_index),
        };
        let summaries = histories
            .iter()
            .map(|history| history.iter().map(summarize).collect());
        Ok(Self {
            records: actions.into_iter().zip(summaries).collect(),
        })
    }
}

/// Lists the needed, accepted or waived outputs of `graph` that have any finding in its records or in
/// `log_check`. The draw rule and the bound level apply only where `graph` shows the binding, as it
/// does for a detailed query.
pub fn list_findings(graph: &VerifiedGraph, log_check: &LogCheck) -> Vec<Finding> {
    graph
        .packages
        .iter()
        .flat_map(|package| package.outputs.iter().map(move |output| (package, output)))
        .filter(|(_, output)| output.is_needed)
        .filter_map(|(package, output)| audit_output(graph, package, output, log_check))
        .collect()
}

/// Lists the outputs for which [`list_findings`] cannot tell which level's records count: `graph` shows
/// no binding, as for a remembered acceptance, and the action has records above the base level.
pub fn list_outputs_of_unknown_level(
    graph: &VerifiedGraph,
    log_check: &LogCheck,
) -> BTreeSet<OutputRef> {
    let is_escalated = |package: &&PackageReport| {
        let records = package.action.and_then(|id| log_check.records.get(&id));
        records.is_some_and(|records| records.iter().any(|record| record.level != Level::Base))
    };
    let has_unknown_level = |output: &&OutputReport| {
        output.is_needed
            && output.bound_level.is_none()
            && output.content.is_some_and(|content| !content.is_local())
    };
    let mut names = BTreeSet::new();
    for package in graph.packages.iter().filter(is_escalated) {
        names.extend(
            package
                .outputs
                .iter()
                .filter(has_unknown_level)
                .map(|output| OutputRef {
                    package: package.recipe.name.clone(),
                    output: output.name.clone(),
                }),
        );
    }
    names
}

fn audit_output(
    graph: &VerifiedGraph,
    package: &PackageReport,
    output: &OutputReport,
    log_check: &LogCheck,
) -> Option<Finding> {
    let action = package.action?;
    let content = output.content?;
    let shown = package.records.iter().map(|record| RecordSummary {
        operator: record.operator,
        level: record.level,
        outcome: record.outcome.clone(),
        vote_status: record.vote_status,
        is_revoked: record.is_revoked,
    });
    let records = shown.chain(
        log_check
            .records
            .get(&action)
            .into_iter()
            .flatten()
            .cloned(),
    );
    if content.is_local() {
        return audit_waived_output(graph, package, output, records);
    }
    let records =
        records.filter(|record| record.level == output.bound_level.unwrap_or(Level::Base));
    let [
        mut vouchers,
        mut dissenters,
        mut equivocators,
        mut revoked_vouchers,
    ] = [const { BTreeSet::new() }; 4];
    for record in records {
        let agrees = record
            .outcome
            .get_outputs()
            .map(|run| run.get_content(&output.name) == content);
        match (record.vote_status, agrees) {
            (VoteStatus::Vouches, Some(true)) => {
                revoked_vouchers.extend(record.is_revoked.then_some(record.operator));
                vouchers.insert(record.operator)
            }
            (VoteStatus::Vouches | VoteStatus::FirstFailure, _) => {
                dissenters.insert(record.operator)
            }
            (VoteStatus::Repeated, Some(false)) => equivocators.insert(record.operator),
            _ => false,
        };
    }
    let dissenters = &dissenters - &vouchers;
    let equivocators = &equivocators & &vouchers;
    if dissenters.is_empty() && equivocators.is_empty() && revoked_vouchers.is_empty() {
        return None;
    }

    let passes = |operators: &BTreeSet<OperatorId>| {
        package.draw.as_ref().is_some_and(|draw| {
            let judge = draw.rule.create_judge(draw.seed, action);
            let later_judges = draw
                .later_rules
                .iter()
                .map(|rule| judge.with_later_rule(rule));
            std::iter::once(judge)
                .chain(later_judges)
                .any(|judge| judge.check_vouchers(operators.iter().copied()).is_some())
        })
    };
    // The log may name an operator that joined after the graph's checkpoint.
    let list_names = |operators: &BTreeSet<OperatorId>| {
        let get_name = |id: &OperatorId| Some(graph.roster.get_operator(*id)?.name.clone());
        operators.iter().filter_map(get_name).collect()
    };
    Some(Finding {
        package: package.recipe.name.clone(),
        action,
        output_name: output.name.clone(),
        output: content.get_blob(),
        voucher_count: vouchers.len(),
        is_contested: passes(&dissenters),
        depends_on_revoked_keys: passes(&vouchers) && !passes(&(&vouchers - &revoked_vouchers)),
        dissenters: list_names(&dissenters),
        equivocators: list_names(&equivocators),
        revoked_vouchers: list_names(&revoked_vouchers),
    })
}

/// A waived variant depends on one operator's records, and all other operators are expected to differ.
fn audit_waived_output(
    graph: &VerifiedGraph,
    package: &PackageReport,
    output: &OutputReport,
    records: impl Iterator<Item = RecordSummary>,
) -> Option<Finding> {
    let Status::Waived {
        output: blob,
        operator,
    } = &output.status
    else {
        return None;
    };
    let is_voucher = |record: &RecordSummary| {
        record.vote_status == VoteStatus::Vouches
            && graph
                .roster
                .get_operator(record.operator)
                .is_some_and(|each| each.name == *operator)
            && record
                .outcome
                .get_outputs()
                .is_some_and(|run| run.get(&output.name) == blob.as_ref())
    };
    records
        .filter(is_voucher)
        .find(|record| record.is_revoked)?;
    Some(Finding {
        package: package.recipe.name.clone(),
        action: package.action?,
        output_name: output.name.clone(),
        output: *blob,
        voucher_count: 1,
        dissenters: Vec::new(),
        equivocators: Vec::new(),
        revoked_vouchers: vec![operator.clone()],
        is_contested: false,
        depends_on_revoked_keys: true,
    })
}
