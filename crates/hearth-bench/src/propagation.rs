//! The budget of the third stage, recomputed from the bindings: which packages it may defer, and
//! whether a release exceeded it. `docs/scheduler.md` states the rule.

use std::collections::HashSet;

use anyhow::Result;
use hearth_planner::DEFAULT_PROPAGATION_BUDGET;
use hearth_state::{State, Store};

use crate::ground_truth::GroundTruth;
use crate::installability::OutputBinding;
use crate::recipes::{apply_revision, compute_derivation_ids, create_base_recipes};
use crate::report::Violations;
use crate::workload::Workload;

const PACKAGES_PER_PROPAGATION: usize = 10;

#[derive(Debug, Clone, Default)]
pub struct Propagation {
    /// The invalidated actions that have a direct local input and are local too.
    pub propagated_count: usize,
    pub budget: usize,
    revision_counts: Vec<RevisionCounts>,
    /// Per package: whether a spent budget defers its action, or one in its build graph.
    pub is_deferred: Vec<bool>,
}

impl Propagation {
    /// `bindings` and the argument of `is_unscheduled` are indexed like `workload.packages`.
    pub(crate) fn new(
        workload: &Workload,
        ground_truth: &GroundTruth,
        state: &State<impl Store>,
        min_budget: Option<u32>,
        bindings: &[OutputBinding],
        is_unscheduled: impl Fn(usize) -> bool,
    ) -> Result<Self> {
        let is_local = |package: usize| bindings[package] == OutputBinding::Local;
        let has_local_input =
            |package: usize| workload.dependencies[package].iter().copied().any(is_local);
        let propagated_count = ground_truth
            .list_invalidated()
            .filter(|&package| is_local(package) && has_local_input(package))
            .count();
        let budget = compute_budget(ground_truth.count_invalidated(), min_budget);
        let revision_counts = count_by_revision(workload, ground_truth, state, min_budget)?;
        let is_base_spent = revision_counts
            .first()
            .is_some_and(|base| base.propagated_count >= base.budget);
        let mut is_deferred = Vec::from_iter((0..bindings.len()).map(|package| {
            let is_spent = if ground_truth.is_invalidated[package] {
                propagated_count >= budget
            } else {
                is_base_spent
            };
            min_budget.is_some() && is_spent && has_local_input(package) && is_unscheduled(package)
        }));
        workload.mark_dependents(&mut is_deferred);
        Ok(Self {
            propagated_count,
            budget,
            revision_counts,
            is_deferred,
        })
    }

    /// Each release has one budget, also across failovers, and may spend it on an earlier one's actions.
    pub(crate) fn check_budget(&self, violations: &mut Violations) {
        for first_revision in 0..self.revision_counts.len() {
            let counts = &self.revision_counts[first_revision..];
            let count: usize = counts.iter().map(|each| each.propagated_count).sum();
            let budget: usize = counts.iter().map(|each| each.budget).sum();
            if count > budget {
                violations.add(format!(
                    "{count} actions with a local input became local from revision {first_revision} on, and the budget is {budget}"
                ));
            }
        }
    }
}

/// A revision's configured budget, and the derivations that it added and a difference propagated to.
#[derive(Debug, Clone)]
struct RevisionCounts {
    propagated_count: usize,
    budget: usize,
}

fn compute_budget(package_count: usize, min_budget: Option<u32>) -> usize {
    (package_count / PACKAGES_PER_PROPAGATION)
        .max(min_budget.unwrap_or(DEFAULT_PROPAGATION_BUDGET) as usize)
}

/// Returns the counts of each revision, or none without `min_budget`: the default budget bounds no
/// count and excuses no package.
fn count_by_revision(
    workload: &Workload,
    ground_truth: &GroundTruth,
    state: &State<impl Store>,
    min_budget: Option<u32>,
) -> Result<Vec<RevisionCounts>> {
    let mut counts = Vec::new();
    let mut known_ids = HashSet::new();
    if min_budget.is_none() {
        return Ok(counts);
    }
    let base_recipes = create_base_recipes(workload)?;
    for revision in &ground_truth.revisions {
        let ids = compute_derivation_ids(&apply_revision(&base_recipes, revision)?);
        let is_local = |package: &usize| {
            state
                .get_derivation(&ids[*package])
                .is_ok_and(|row| OutputBinding::from_derivation(&row) == OutputBinding::Local)
        };
        let added = Vec::from_iter((0..ids.len()).filter(|&index| known_ids.insert(ids[index])));
        counts.push(RevisionCounts {
            budget: compute_budget(added.len(), min_budget),
            propagated_count: added
                .into_iter()
                .filter(|index| {
                    is_local(index) && workload.dependencies[*index].iter().any(is_local)
                })
                .count(),
        });
    }
    Ok(counts)
}
