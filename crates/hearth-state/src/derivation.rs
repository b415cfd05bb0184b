//! Derivations: a package together with the recipes of its whole build graph. Releases and channels
//! share them, so each is resolved once.

use std::collections::{BTreeMap, HashMap};
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{
    ActionId, ClosureId, Content, DependencyKind, DerivationId, Format, ObjectId, OutputName,
    resolve_action,
};
use hearth_store::{Key, Store, StoreError};
use quick_cache::sync::Cache;

use crate::tables::DerivationKey;
use crate::{ActionStatus, PackageStatus, State};

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Phase {
    /// An output waits for inputs or votes.
    Open,
    /// An output is unbound, and its action or one below it has ended without a binding. Later
    /// votes or a new roster can change that.
    Stalled,
    /// Every output is bound. The row never changes again.
    Final,
}

/// A derivation's one speculative action.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Speculation {
    Unused,
    /// The action is the final one, or can still become it.
    Viable(ActionId),
    /// An input turned out differently.
    Refuted,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ResolvedOutput {
    pub content: Content,
    pub closure: ClosureId,
    /// Whether the output or one in its runtime closure is [`Content::Local`].
    pub needs_local_build: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Derivation {
    pub format: Format,
    /// The first package with this recipe and build graph. A channel's may have other metadata.
    pub package: ObjectId,
    pub recipe: ObjectId,
    /// One id for each of the recipe's dependencies, in that order.
    pub dependencies: Vec<DerivationId>,
    pub status: PackageStatus,
    pub phase: Phase,
    /// The final action, once every input is bound.
    pub action: Option<ActionId>,
    pub speculation: Speculation,
    /// The bound outputs of `action`. In version 1, a provisional output counts too.
    pub outputs: BTreeMap<OutputName, ResolvedOutput>,
}

/// Current rows of derivations that are not tracked, and whose stored rows are therefore stale.
pub(crate) type Evaluations = HashMap<DerivationId, Arc<Derivation>>;

const FINAL_ROW_CACHE_BYTES: u64 = 8 << 20;
/// Upper estimates of the decoded sizes. A map of outputs takes one B-tree node at least.
const ROW_BYTES: usize = 1536;
const OUTPUT_BYTES: usize = 256;

/// Decoded rows with [`Phase::Final`]. Each dependent reads them several times.
pub(crate) type FinalRowCache = Cache<DerivationId, Arc<Derivation>, RowWeighter>;

#[derive(Clone)]
pub(crate) struct RowWeighter;

impl quick_cache::Weighter<DerivationId, Arc<Derivation>> for RowWeighter {
    fn weight(&self, _: &DerivationId, row: &Arc<Derivation>) -> u64 {
        (ROW_BYTES + size_of_val(&row.dependencies[..]) + row.outputs.len() * OUTPUT_BYTES) as u64
    }
}

pub(crate) fn create_final_row_cache() -> FinalRowCache {
    let row_count = FINAL_ROW_CACHE_BYTES as usize / ROW_BYTES;
    Cache::with_weighter(row_count, FINAL_ROW_CACHE_BYTES, RowWeighter)
}

impl Derivation {
    pub(crate) fn new(
        format: Format,
        package: ObjectId,
        recipe: ObjectId,
        dependencies: Vec<DerivationId>,
    ) -> Self {
        Self {
            format,
            package,
            recipe,
            dependencies,
            status: PackageStatus::Waiting,
            phase: Phase::Open,
            action: None,
            speculation: Speculation::Unused,
            outputs: BTreeMap::new(),
        }
    }

    /// Returns the final action, or else the viable speculative one.
    pub fn get_current_action(&self) -> Option<ActionId> {
        match self.speculation {
            Speculation::Viable(action) => self.action.or(Some(action)),
            Speculation::Unused | Speculation::Refuted => self.action,
        }
    }

    fn wait_for_inputs(&mut self, is_blocked: bool) {
        (self.status, self.phase) = if is_blocked {
            (PackageStatus::Blocked, Phase::Stalled)
        } else {
            (PackageStatus::Waiting, Phase::Open)
        };
    }
}

/// Gives a report the rows that derivations will have after the deferred updates.
#[derive(Default)]
pub struct DerivationEvaluator(Evaluations);

impl DerivationEvaluator {
    /// While updates are deferred, the time is linear in the unfinished derivations below `root` that no
    /// earlier call has visited. The state is locked for one at a time.
    pub fn evaluate_derivation<S: Store, G: Deref<Target = State<S>>>(
        &mut self,
        lock_state: impl Fn() -> G,
        root: &DerivationId,
    ) -> Result<Arc<Derivation>, StoreError> {
        evaluate_stale_rows(lock_state, root, &mut self.0, |state| {
            !state.has_deferred_updates()
        })
    }
}

/// [`State::evaluate_graph`]. A tracked row is stale too, unless `is_tracker_current`.
pub(crate) fn evaluate_stale_rows<S: Store, G: Deref<Target = State<S>>>(
    lock_state: impl Fn() -> G,
    root: &DerivationId,
    evaluations: &mut Evaluations,
    is_tracker_current: impl Fn(&State<S>) -> bool,
) -> Result<Arc<Derivation>, StoreError> {
    let mut stack = vec![(*root, None)];
    while let Some((id, stale)) = stack.pop() {
        if evaluations.contains_key(&id) {
            continue;
        }
        let state = lock_state();
        if is_tracker_current(&state) && state.tracker.get_derivation(&id).is_some() {
            continue;
        }
        if let Some(stale) = stale.as_deref() {
            evaluations.insert(id, Arc::new(state.evaluate_derivation(stale, evaluations)?));
            continue;
        }
        let row = state.read_derivation(&id)?;
        if row.phase == Phase::Final {
            evaluations.insert(id, row);
        } else {
            stack.push((id, Some(row.clone())));
            stack.extend(
                row.dependencies
                    .iter()
                    .map(|dependency| (*dependency, None)),
            );
        }
    }
    evaluations
        .get(root)
        .cloned()
        .map_or_else(|| lock_state().read_derivation(root), Ok)
}

impl<S: Store> State<S> {
    /// Returns the current row of a derivation that some release has held.
    pub fn get_derivation(&self, id: &DerivationId) -> Result<Arc<Derivation>, StoreError> {
        self.evaluate_graph(id, &mut Evaluations::new())
    }

    pub(crate) fn has_derivation(&self, id: &DerivationId) -> Result<bool, StoreError> {
        Ok(self.tracker.get_derivation(id).is_some()
            || self
                .store
                .read_row(&DerivationKey(*id).to_row_key(), |_| ())?
                .is_some())
    }

    /// Returns the stored row, which is current if the derivation is tracked or final.
    pub(crate) fn read_derivation(&self, id: &DerivationId) -> Result<Arc<Derivation>, StoreError> {
        let tracked_row = self.tracker.get_derivation(id).cloned();
        if let Some(row) = tracked_row.or_else(|| self.final_rows.get(id)) {
            return Ok(row);
        }
        let row = DerivationKey(*id).require_row(&self.store)?;
        self.cache_if_final(*id, &row);
        Ok(row)
    }

    pub(crate) fn cache_if_final(&self, id: DerivationId, row: &Arc<Derivation>) {
        if row.phase == Phase::Final {
            self.final_rows.insert(id, row.clone());
        }
    }

    /// Returns the current row of `root`, and adds each stale row below it to `evaluations`.
    pub(crate) fn evaluate_graph(
        &self,
        root: &DerivationId,
        evaluations: &mut Evaluations,
    ) -> Result<Arc<Derivation>, StoreError> {
        evaluate_stale_rows(|| self, root, evaluations, |_| true)
    }

    /// Recomputes a row from the rows of its dependencies and of its action.
    pub(crate) fn evaluate_derivation(
        &self,
        previous: &Derivation,
        evaluations: &Evaluations,
    ) -> Result<Derivation, StoreError> {
        let mut derivation = Derivation {
            action: None,
            outputs: BTreeMap::new(),
            ..previous.clone()
        };
        let find_in_memory = |id| {
            evaluations
                .get(id)
                .or_else(|| self.tracker.get_derivation(id))
        };
        // This decides most evaluations, and reads no row.
        let mut unresolved = previous
            .dependencies
            .iter()
            .filter_map(find_in_memory)
            .filter(|dependency| dependency.outputs.is_empty())
            .peekable();
        if unresolved.peek().is_some() {
            derivation
                .wait_for_inputs(unresolved.any(|dependency| dependency.phase == Phase::Stalled));
        } else {
            let dependencies = previous.dependencies.iter().map(|id| {
                find_in_memory(id)
                    .cloned()
                    .map_or_else(|| self.read_derivation(id), Ok)
            });
            self.resolve_derivation(
                &mut derivation,
                &dependencies.collect::<Result<Vec<_>, _>>()?,
            )?;
        }
        if let Speculation::Viable(speculative_action) = derivation.speculation {
            let action = match derivation.action {
                None => self
                    .resolve_candidate(&derivation)?
                    .map(|candidate| candidate.action),
                action => action,
            };
            if action != Some(speculative_action) {
                derivation.speculation = Speculation::Refuted;
            }
        }
        Ok(derivation)
    }

    fn resolve_derivation(
        &self,
        derivation: &mut Derivation,
        dependencies: &[Arc<Derivation>],
    ) -> Result<(), StoreError> {
        let recipe = &self.get_package(&derivation.package)?.recipe;
        let mut is_waiting = false;
        let mut is_blocked = false;
        let mut has_local_input = false;
        let mut inputs = Vec::with_capacity(dependencies.len());
        for ((input, kind), dependency) in recipe.dependencies.iter().zip(dependencies) {
            let output = dependency.outputs.get(&input.output);
            // A version 1 output may be provisional, or built from a provisional one.
            if output.is_none()
                || (derivation.format == Format::V1 && dependency.phase != Phase::Final)
            {
                is_waiting = true;
                is_blocked |= dependency.phase == Phase::Stalled;
            }
            has_local_input |= *kind == DependencyKind::Runtime
                && output.is_some_and(|output| output.needs_local_build);
            inputs.push(output.map(|output| output.closure));
        }
        derivation.wait_for_inputs(is_blocked);
        let mut inputs = inputs.into_iter();
        let Some((id, spec)) = resolve_action(derivation.recipe, recipe, |_| inputs.next()?) else {
            return Ok(());
        };
        derivation.action = Some(id);
        let action = self.borrow_action(&id)?;
        if let Some(action) = &action {
            let provisional = action
                .provisional
                .map(|(_, blob)| (OutputName::get_default(), Content::Blob(blob)));
            let bound = action
                .bound_outputs
                .iter()
                .map(|(name, content)| (name, *content));
            for (name, content) in provisional.into_iter().chain(bound) {
                let output = ResolvedOutput {
                    content,
                    closure: spec.create_closure(recipe, name, content).compute_id(),
                    needs_local_build: has_local_input || content.is_local(),
                };
                derivation.outputs.insert(name.clone(), output);
            }
        }
        (derivation.status, derivation.phase) = match action.as_ref().map(|action| action.status) {
            Some(ActionStatus::Disputed) => (PackageStatus::Disputed, Phase::Stalled),
            Some(ActionStatus::Failed) => (PackageStatus::Failed, Phase::Stalled),
            Some(ActionStatus::Inconclusive) => (PackageStatus::Inconclusive, Phase::Stalled),
            _ if is_waiting => return Ok(()),
            None | Some(ActionStatus::Building(_)) => (PackageStatus::Building, Phase::Open),
            Some(ActionStatus::Bound) => (PackageStatus::Installable, Phase::Final),
        };
        let out = OutputName::get_default();
        if !is_waiting && action.is_some_and(|action| action.bound_outputs.contains_key(out)) {
            derivation.status = if derivation.outputs[out].needs_local_build {
                PackageStatus::NeedsLocalBuild
            } else {
                PackageStatus::Installable
            };
        }
        Ok(())
    }
}
