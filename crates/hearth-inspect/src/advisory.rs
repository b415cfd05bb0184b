//! What has been logged against outputs that are already installable. No advisory withdraws an
//! acceptance.

use std::collections::{BTreeSet, HashMap, HashSet};

use hearth_api::{LogClient, LogError};
use hearth_core::{
    ActionId, BlobRef, LoggedRecord, OperatorId, OperatorName, Outcome, PackageName, Standing,
};
use hearth_verify::{PackageReport, VerifiedGraph};
use serde::Serialize;

/// The findings about one action of a build graph.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Advisory {
    pub package: PackageName,
    pub action: ActionId,
    pub output: BlobRef,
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

/// A record, and whether its key is revoked now.
type RecordSummary = (OperatorId, Outcome, Standing, bool);

/// What the log itself says, which a mirror cannot omit. It comes from one replica, unproved.
#[derive(Debug, Default)]
pub struct LogCheck {
    records: HashMap<ActionId, Vec<RecordSummary>>,
}

impl LogCheck {
    /// Reads every revocation, and the records of `actions`, as of the call or later.
    pub async fn fetch(log: &LogClient, actions: BTreeSet<ActionId>) -> Result<Self, LogError> {
        let actions = Vec::from_iter(actions);
        let (histories, revoked_keys) =
            futures::try_join!(log.fetch_records(&actions), log.fetch_revoked_keys())?;
        let revoked_indexes: HashSet<_> =
            revoked_keys.into_iter().map(|(index, _)| index).collect();
        let summarize = |logged: &LoggedRecord| {
            (
                logged.operator,
                logged.record.outcome,
                logged.standing,
                revoked_indexes.contains(&logged.key_index),
            )
        };
        let summaries = histories
            .iter()
            .map(|history| history.iter().map(summarize).collect());
        Ok(Self {
            records: actions.into_iter().zip(summaries).collect(),
        })
    }
}

/// Lists the actions of `graph` that have any finding in its records or in `log_check`. The draw
/// rule is applied only where `graph` has the action's draw, as it does for a detailed query.
pub fn list_advisories(graph: &VerifiedGraph, log_check: &LogCheck) -> Vec<Advisory> {
    graph
        .packages
        .iter()
        .filter_map(|package| find_advisory(graph, package, log_check))
        .collect()
}

fn find_advisory(
    graph: &VerifiedGraph,
    package: &PackageReport,
    log_check: &LogCheck,
) -> Option<Advisory> {
    let (action, output) = (package.action?, package.status.get_output()?);
    let records = (package.records.iter())
        .map(|record| {
            (
                record.operator,
                record.outcome,
                record.standing,
                record.is_revoked,
            )
        })
        .chain(
            log_check
                .records
                .get(&action)
                .into_iter()
                .flatten()
                .copied(),
        );
    let (mut vouchers, mut dissenters, mut equivocators) =
        (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    let mut revoked_vouchers = BTreeSet::new();
    for (operator, outcome, standing, is_revoked) in records {
        match (standing, outcome) {
            (Standing::Vouches, Outcome::Success { output: built }) if built == output => {
                revoked_vouchers.extend(is_revoked.then_some(operator));
                vouchers.insert(operator)
            }
            (Standing::Vouches | Standing::FirstFailure, _) => dissenters.insert(operator),
            (Standing::Repeated, Outcome::Success { output: built }) if built != output => {
                equivocators.insert(operator)
            }
            _ => false,
        };
    }
    let (dissenters, equivocators) = (&dissenters - &vouchers, &equivocators & &vouchers);
    if dissenters.is_empty() && equivocators.is_empty() && revoked_vouchers.is_empty() {
        return None;
    }

    let passes = |operators: &BTreeSet<OperatorId>| {
        let judge = package
            .draw
            .as_ref()
            .map(|draw| draw.rule.create_judge(draw.seed, action));
        judge.is_some_and(|judge| judge.check_vouchers(operators.iter().copied()).is_some())
    };
    // The log may name an operator that joined after the graph's checkpoint.
    let list_names = |operators: &BTreeSet<OperatorId>| {
        let get_name = |id: &OperatorId| Some(graph.roster.get_operator(*id)?.name.clone());
        operators.iter().filter_map(get_name).collect()
    };
    Some(Advisory {
        package: package.recipe.name.clone(),
        action,
        output,
        voucher_count: vouchers.len(),
        is_contested: passes(&dissenters),
        depends_on_revoked_keys: passes(&vouchers) && !passes(&(&vouchers - &revoked_vouchers)),
        dissenters: list_names(&dissenters),
        equivocators: list_names(&equivocators),
        revoked_vouchers: list_names(&revoked_vouchers),
    })
}
