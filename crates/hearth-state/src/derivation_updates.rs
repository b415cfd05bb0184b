//! Propagates the change of an action through the tracked derivations.
//!
//! One binding or failure can change every package of a collection. What exceeds a leaf's budget is
//! deferred to `DerivationSlice` leaves. Until then a row only lags: each dependent of a changed row
//! is in the queue.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashSet;
use hearth_core::{ActionId, DerivationId};
use hearth_store::{Key, Store, StoreError};

use crate::State;
use crate::derivation::Evaluations;
use crate::slice_budget::{SliceBudget, Step};
use crate::tables::{DeferredKey, DeferredRangeKey};

/// The derivations in one row of [`DeferredKey`]. It is part of the rules.
const CHUNK_LENGTH: usize = 256;

impl<S: Store> State<S> {
    /// Returns the indexes of the deferred chunks. Unless it is empty, a `DerivationSlice` entry is needed.
    pub fn get_deferred_range(&self) -> Range<u64> {
        self.deferred_range.clone()
    }

    pub fn has_deferred_updates(&self) -> bool {
        !self.deferred_range.is_empty()
    }

    /// Propagates a change of the status or the outputs of `action`.
    pub(crate) fn update_derivations(&mut self, action: &ActionId) -> Result<(), StoreError> {
        let roots = self.list_action_derivations(action);
        let mut budget = self.create_slice_budget();
        self.propagate_changes(VecDeque::from(roots.clone()), &roots, &mut budget)
    }

    pub(crate) fn apply_derivation_slice(&mut self) -> Result<(), StoreError> {
        let mut budget = self.create_slice_budget();
        while !budget.is_exhausted()
            && let Some(index) = self.deferred_range.next()
        {
            let ids = DeferredKey(index).require_row(&self.store)?;
            DeferredKey(index).delete_row(&mut self.store);
            self.propagate_changes(ids.into(), &[], &mut budget)?;
        }
        DeferredRangeKey().write_row(&mut self.store, &self.deferred_range);
        Ok(())
    }

    /// Evaluates `queue`, which starts with `roots`, and the dependents of what changes.
    fn propagate_changes(
        &mut self,
        mut queue: VecDeque<DerivationId>,
        roots: &[DerivationId],
        budget: &mut SliceBudget,
    ) -> Result<(), StoreError> {
        let mut queued = HashSet::default();
        for step_index in 0.. {
            if step_index >= roots.len() && budget.is_exhausted() {
                break;
            }
            let Some(id) = queue.pop_front() else {
                return Ok(());
            };
            queued.remove(&id);
            budget.charge_step(Step::VisitEdge);
            let Some(previous) = self.tracker.get_derivation(&id) else {
                continue;
            };
            let dependency_count = previous.dependencies.len();
            budget.charge_step(Step::EvaluateDerivation { dependency_count });
            let derivation = self.evaluate_derivation(previous, &Evaluations::new())?;
            let is_changed = derivation != **previous;
            // The binding of a speculative action changes no row, and can refute a dependent's.
            let affects_dependents = roots.contains(&id)
                || (derivation.phase, derivation.speculation)
                    != (previous.phase, previous.speculation)
                || derivation.outputs != previous.outputs;
            if affects_dependents {
                let dependents = self.list_dependents(&id).into_iter();
                queue.extend(dependents.filter(|dependent| queued.insert(*dependent)));
            }
            if is_changed {
                budget.charge_step(Step::WriteDerivation { dependency_count });
                self.write_derivation(id, Arc::new(derivation), self.get_uses(&id).to_vec())?;
            }
        }
        for chunk in queue.make_contiguous().chunks(CHUNK_LENGTH) {
            DeferredKey(self.deferred_range.end).write_row(&mut self.store, &chunk.to_vec());
            self.deferred_range.end += 1;
        }
        DeferredRangeKey().write_row(&mut self.store, &self.deferred_range);
        Ok(())
    }
}
