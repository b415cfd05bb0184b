//! The budget of the third stage, recomputed from the bindings: which packages it may defer, and
//! whether a release exceeded it. `docs/scheduler.md` states the rule.

use hearth_planner::DEFAULT_PROPAGATION_BUDGET;

use crate::ground_truth::GroundTruth;
use crate::installability::OutputBinding;
use crate::report::Violations;
use crate::workload::{EventKind, FaultRole, NondeterminismCause, Workload};

const PACKAGES_PER_PROPAGATION: usize = 10;

#[derive(Debug, Clone, Default)]
pub struct Propagation {
    /// The invalidated actions that have a direct local input and are local too.
    pub propagated_count: usize,
    pub budget: usize,
    /// Whether the budget is configured. The default one bounds no count and excuses no package.
    is_hard: bool,
    /// Per package: whether a spent budget defers its action, or one in its build graph.
    pub is_deferred: Vec<bool>,
}

impl Propagation {
    /// `bindings` and the argument of `is_unscheduled` are indexed like `workload.packages`.
    pub(crate) fn new(
        workload: &Workload,
        ground_truth: &GroundTruth,
        min_budget: Option<u32>,
        bindings: &[OutputBinding],
        is_unscheduled: impl Fn(usize) -> bool,
    ) -> Self {
        let compute_budget = |count: usize| {
            (count / PACKAGES_PER_PROPAGATION)
                .max(min_budget.unwrap_or(DEFAULT_PROPAGATION_BUDGET) as usize)
        };
        let is_local = |package: usize| bindings[package] == OutputBinding::Local;
        let has_local_input =
            |package: usize| workload.dependencies[package].iter().copied().any(is_local);
        let propagated_count = (ground_truth.list_invalidated())
            .filter(|&package| is_local(package) && has_local_input(package))
            .count();
        let budget = compute_budget(ground_truth.count_invalidated());
        // The final revision lacks most bindings of `base`, so its count is the most that it can be.
        let can_base_be_spent = count_reachable(workload) >= compute_budget(bindings.len());
        let mut is_deferred = Vec::from_iter((0..bindings.len()).map(|package| {
            let is_spent = match ground_truth.is_invalidated[package] {
                true => propagated_count >= budget,
                false => can_base_be_spent,
            };
            min_budget.is_some() && is_spent && has_local_input(package) && is_unscheduled(package)
        }));
        workload.mark_dependents(&mut is_deferred);
        Self {
            propagated_count,
            budget,
            is_hard: min_budget.is_some(),
            is_deferred,
        }
    }

    /// Each release after `base` has its own budget, and a new planner starts a new period.
    pub(crate) fn check_budget(
        &self,
        workload: &Workload,
        ground_truth: &GroundTruth,
        violations: &mut Violations,
    ) {
        let failover_count = (workload.events.iter())
            .filter(|event| {
                matches!(event.kind, EventKind::NodeFault { role, .. } if role == FaultRole::Scheduler)
            })
            .count();
        let max_count = self.budget * ground_truth.final_revision.max(1) * (1 + failover_count);
        if self.is_hard && self.propagated_count > max_count {
            violations.add(format!(
                "{} actions with a local input became local, and the budget is {max_count}",
                self.propagated_count
            ));
        }
    }
}

/// Counts the packages that can be local and have a direct input that can be.
fn count_reachable(workload: &Workload) -> usize {
    let (mut can_be_local, mut count) = (Vec::new(), 0);
    for (package, dependencies) in workload.packages.iter().zip(&workload.dependencies) {
        let mut inputs = dependencies.iter().filter(|&&index| can_be_local[index]);
        let has_input = inputs.clone().next().is_some();
        let can_differ = inputs.any(|&index| package.embeds(&workload.packages[index].name))
            || (!package.is_deterministic()
                && package.nondeterminism_cause == NondeterminismCause::Irreducible);
        count += usize::from(can_differ && has_input);
        can_be_local.push(can_differ);
    }
    count
}
