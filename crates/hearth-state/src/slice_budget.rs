//! How much of a release, or of the consequences of an action, one leaf applies.
//!
//! The costs decide at which leaf each derivation opens, and so which `Schedule` items apply. They
//! are part of the rules: a change needs a new version. A unit is about a microsecond.

use hearth_core::{Package, SLICED_RELEASE_RULES_VERSION};

use crate::State;

const SLICE_COST: u64 = 10_000;

#[derive(Clone, Copy)]
pub(crate) enum Step<'a> {
    VisitEdge,
    ReadRow,
    DecodePackage(&'a Package),
    EvaluateDerivation {
        dependency_count: usize,
    },
    /// Opens or changes a derivation, or ends one of its uses.
    WriteDerivation {
        dependency_count: usize,
    },
    WriteDependents {
        dependent_count: usize,
    },
}

#[derive(Clone, Copy)]
pub(crate) struct SliceBudget(u64);

impl SliceBudget {
    pub(crate) const LIMITED: Self = Self(SLICE_COST);
    pub(crate) const UNLIMITED: Self = Self(u64::MAX);

    pub(crate) fn is_exhausted(&self) -> bool {
        self.0 == 0
    }

    pub(crate) fn charge_step(&mut self, step: Step<'_>) {
        let cost = match step {
            Step::VisitEdge => 0,
            Step::ReadRow => 1,
            Step::DecodePackage(package) => {
                let byte_count = borsh::object_length(package).unwrap_or(0);
                2 + package.recipe.dependencies.len() / 2 + byte_count / 256
            }
            Step::EvaluateDerivation { dependency_count } => 1 + dependency_count / 4,
            Step::WriteDerivation { dependency_count } => 15 + 2 * dependency_count,
            Step::WriteDependents { dependent_count } => 3 + dependent_count / 16,
        };
        self.0 = self.0.saturating_sub(1 + cost as u64);
    }
}

impl<S> State<S> {
    pub(crate) fn create_slice_budget(&self) -> SliceBudget {
        if self.registry.get_rules_version_at(u64::MAX).1 < SLICED_RELEASE_RULES_VERSION {
            SliceBudget::UNLIMITED
        } else {
            self.slice_budget
        }
    }

    /// For simulations, whose small releases then take several slices. Every state of the log needs
    /// the same `cost`, and none can be opened again while a release is pending.
    pub fn set_slice_cost(&mut self, cost: u64) {
        self.slice_budget = SliceBudget(cost);
    }
}
