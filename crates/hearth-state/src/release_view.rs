//! Queries about any release, live or superseded.

use std::cmp::Reverse;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use hearth_core::{DerivationId, Format, OutputName, PackageName, Platform, Release, find_package};
use hearth_store::{Key, Store, StoreError};

use crate::dependent_counts::DependentGraph;
use crate::derivation::Evaluations;
use crate::tables::{ChannelIndex, LocalBuildsKey, RemovedKey};
use crate::tracker::is_open;
use crate::{
    ActionStatus, Conditions, Derivation, DerivationEvaluator, GraphError, GraphReader,
    LoggedRelease, PackageGraph, PackageStatus, Phase, Progress, State,
};

/// The candidates that are counted exactly, for each one that a ranking returns.
const CANDIDATES_PER_RANK: usize = 5;
const REMOVED_DERIVATIONS_PER_LOCK: usize = 128;

/// A derivation with its number of dependents.
type RankedDerivation<'a> = (DerivationId, &'a Arc<Derivation>, u32);

/// The status of a release, or of one package's build graph.
#[derive(Debug, Clone, Default)]
pub struct ReleaseView {
    pub progress: Progress,
    /// The derivations that are not final, in no particular order.
    pub unfinished: Vec<(DerivationId, Arc<Derivation>)>,
    graph: OnceLock<Arc<DependentGraph>>,
}

impl ReleaseView {
    pub fn new(derivations: Vec<(DerivationId, Arc<Derivation>)>) -> Self {
        let mut view = Self::default();
        for (id, derivation) in derivations {
            view.add_derivation(id, derivation);
        }
        view
    }

    fn add_derivation(&mut self, id: DerivationId, derivation: Arc<Derivation>) {
        self.progress.add_status(derivation.status);
        if derivation.phase != Phase::Final {
            self.unfinished.push((id, derivation));
        }
    }

    /// Returns the status of `logged`, in time that depends on its unfinished work and on the number
    /// of later releases, and not on the number of packages. All packages of a pending release wait.
    ///
    /// The state is locked to copy the channel's uses, and for one batch at a time of the derivations
    /// that later releases have replaced, which may be on disk.
    pub fn read<S: Store, G: Deref<Target = State<S>>>(
        lock_state: impl Fn() -> G,
        logged: &LoggedRelease,
    ) -> Result<Self, StoreError> {
        let Release {
            channel: name,
            sequence,
            ..
        } = &logged.release;
        let mut view = Self::default();
        let state = lock_state();
        let Some(channel) = state.channels.get(name).filter(|_| logged.error.is_none()) else {
            return Ok(view);
        };
        if !logged.is_applied {
            view.progress.package_count = logged.package_count;
            view.progress.waiting_count = logged.package_count;
            return Ok(view);
        }
        let current_uses = state.tracker.copy_current_uses(name);
        let lag_evaluator = &mut state.create_lag_evaluator();
        let mut local_build_count = channel.local_build_count;
        let mut removed = Vec::new();
        for later in sequence + 1..=channel.release.body.sequence {
            local_build_count -= LocalBuildsKey(channel.index, later)
                .read_row(&state.store)?
                .unwrap_or(0);
            removed.extend(state.list_removed(channel.index, later)?);
        }
        drop(state);
        for (id, derivation) in current_uses.into_derivations(*sequence) {
            let is_built = is_open(&derivation);
            view.add_derivation(
                id,
                view_row(&lock_state, (id, derivation), is_built, lag_evaluator)?,
            );
        }
        removed.retain(|(_, first_sequence)| first_sequence <= sequence);
        let mut evaluations = Evaluations::new();
        for batch in removed.chunks(REMOVED_DERIVATIONS_PER_LOCK) {
            let state = lock_state();
            for (id, _) in batch {
                local_build_count += i64::from(view.add_current_row(
                    &state,
                    *id,
                    &mut evaluations,
                    lag_evaluator,
                )?);
            }
        }
        view.add_final_counts(logged.package_count, local_build_count as u32);
        Ok(view)
    }

    /// Returns what [`Self::read`] gives now for the same applied release. A final row never changes,
    /// so it reads only the others.
    pub fn read_again<S: Store, G: Deref<Target = State<S>>>(
        &self,
        lock_state: impl Fn() -> G,
    ) -> Result<Self, StoreError> {
        let statuses = self
            .unfinished
            .iter()
            .map(|(_, derivation)| derivation.status);
        let mut local_build_count = self.progress.needs_local_build_count
            - Progress::count_statuses(statuses).needs_local_build_count;
        let mut view = Self::default();
        let mut evaluations = Evaluations::new();
        let lag_evaluator = &mut None;
        for batch in self.unfinished.chunks(REMOVED_DERIVATIONS_PER_LOCK) {
            let state = lock_state();
            for (id, _) in batch {
                local_build_count += u32::from(view.add_current_row(
                    &state,
                    *id,
                    &mut evaluations,
                    lag_evaluator,
                )?);
            }
        }
        view.add_final_counts(self.progress.package_count, local_build_count);
        Ok(view)
    }

    /// Returns true, and adds nothing, if the derivation is counted as a local build.
    fn add_current_row(
        &mut self,
        state: &State<impl Store>,
        id: DerivationId,
        evaluations: &mut Evaluations,
        lag_evaluator: &mut Option<DerivationEvaluator>,
    ) -> Result<bool, StoreError> {
        let derivation = state.evaluate_graph(&id, evaluations)?;
        let is_local_build = derivation.is_counted_as_local_build();
        if !is_local_build {
            let is_built = state.get_open_derivation(&id).is_some();
            self.add_derivation(
                id,
                state.view_derivation((id, derivation), is_built, lag_evaluator)?,
            );
        }
        Ok(is_local_build)
    }

    /// Counts the rest of `package_count` as installable, except for `local_build_count`.
    fn add_final_counts(&mut self, package_count: u32, local_build_count: u32) {
        let progress = &mut self.progress;
        progress.needs_local_build_count += local_build_count;
        progress.installable_count += package_count - progress.package_count - local_build_count;
        progress.package_count = package_count;
    }

    /// Returns the unfinished derivations that `filter` selects, each with the number of unfinished
    /// derivations that depend on it directly or indirectly, the largest number first.
    pub fn rank_by_dependents(
        &self,
        filter: impl Fn(&Derivation) -> bool,
    ) -> Vec<RankedDerivation<'_>> {
        self.rank_top_by_dependents(usize::MAX, |_, derivation| filter(derivation))
    }

    /// Returns the first `max_count` of [`Self::rank_by_dependents`], in time linear in the view. The
    /// numbers are exact, and an estimate chooses the candidates.
    pub fn rank_top_by_dependents(
        &self,
        max_count: usize,
        filter: impl Fn(&DerivationId, &Derivation) -> bool,
    ) -> Vec<RankedDerivation<'_>> {
        let unfinished = &self.unfinished;
        let is_selected = |&item: &usize| filter(&unfinished[item].0, &unfinished[item].1);
        let mut items = Vec::from_iter((0..unfinished.len()).filter(is_selected));
        if items.is_empty() {
            return Vec::new();
        }
        let graph = self
            .graph
            .get_or_init(|| Arc::new(DependentGraph::new(unfinished)));
        let candidate_count = max_count.saturating_mul(CANDIDATES_PER_RANK);
        if items.len() > candidate_count {
            let keys = graph.estimate_inverse_counts(unfinished);
            items.select_nth_unstable_by_key(candidate_count, |&item| {
                (keys[item], unfinished[item].0)
            });
            items.truncate(candidate_count);
        }
        let counts = graph.count_dependents(&items);
        let mut ranking: Vec<_> = items
            .into_iter()
            .zip(counts)
            .map(|(item, count)| (unfinished[item].0, &unfinished[item].1, count))
            .collect();
        ranking.sort_unstable_by_key(|(id, _, count)| (Reverse(*count), *id));
        ranking.truncate(max_count);
        ranking
    }
}

/// Gives `derivation` the status of its unbound outputs, if it has any. Unless it `is_built`, those
/// are abandoned. `lag_evaluator` is present if the row was read while updates were deferred.
fn view_row<S: Store, G: Deref<Target = State<S>>>(
    lock_state: impl Fn() -> G,
    (id, mut derivation): (DerivationId, Arc<Derivation>),
    is_built: bool,
    lag_evaluator: &mut Option<DerivationEvaluator>,
) -> Result<Arc<Derivation>, StoreError> {
    let status = match derivation.action {
        Some(action) if derivation.status.is_accepted() && derivation.phase != Phase::Final => {
            match lock_state().require_action(&action)?.status {
                ActionStatus::Failed => PackageStatus::Failed,
                ActionStatus::Inconclusive => PackageStatus::Inconclusive,
                _ => PackageStatus::Building,
            }
        }
        _ => derivation.status,
    };
    // The row may lag behind a dependency that was bound after all.
    let status = if let (PackageStatus::Blocked, Some(evaluator)) = (status, lag_evaluator)
        && evaluator.evaluate_derivation(lock_state, &id)?.phase != Phase::Stalled
    {
        PackageStatus::Waiting
    } else {
        status.refine(Conditions {
            is_abandoned: !is_built,
            ..Conditions::default()
        })
    };
    if status != derivation.status {
        Arc::make_mut(&mut derivation).status = status;
    }
    Ok(derivation)
}

impl Derivation {
    /// Whether `output` and every input in its build graph are bound.
    pub fn is_output_accepted(&self, output: &OutputName) -> bool {
        self.outputs.contains_key(output)
            && (self.format != Format::V1 || self.status.is_accepted())
    }

    /// Whether it is final, and a release counts it as [`PackageStatus::NeedsLocalBuild`] for any output.
    pub fn is_counted_as_local_build(&self) -> bool {
        self.phase == Phase::Final && self.outputs.values().any(|output| output.needs_local_build)
    }

    /// Returns the status of `out` alone, also for a row of a [`ReleaseView`].
    pub fn get_default_output_status(&self) -> PackageStatus {
        let out = OutputName::get_default();
        match self.is_output_accepted(out) {
            true if self.outputs[out].needs_local_build => PackageStatus::NeedsLocalBuild,
            true => PackageStatus::Installable,
            false => self.status,
        }
    }
}

impl<S: Store> State<S> {
    /// [`ReleaseView::read`] without a lock.
    pub fn view_release(&self, logged: &LoggedRelease) -> Result<ReleaseView, StoreError> {
        ReleaseView::read(|| self, logged)
    }

    /// Returns the chunks of [`RemovedKey`] of release `sequence`, joined.
    fn list_removed(
        &self,
        channel_index: ChannelIndex,
        sequence: u64,
    ) -> Result<Vec<(DerivationId, u64)>, StoreError> {
        let mut removed = Vec::new();
        for chunk_index in 0.. {
            match RemovedKey(channel_index, sequence, chunk_index).read_row(&self.store)? {
                Some(chunk) => removed.extend(chunk),
                None => break,
            }
        }
        Ok(removed)
    }

    /// Whether a release of the channel `name` in `domain` has a package that a later draw could decide.
    pub fn has_undecided_release(
        &self,
        name: &hearth_core::ChannelName,
        domain: hearth_core::TrustDomain,
    ) -> Result<bool, StoreError> {
        let Some(channel) = self.channels.get(name) else {
            return Ok(false);
        };
        let is_undecided = |ReleaseView { progress, .. }: ReleaseView| {
            progress.count_open() + progress.abandoned_count + progress.inconclusive_count > 0
        };
        let mut evaluations = Evaluations::new();
        let lag_evaluator = &mut None;
        let mut previous = None::<LoggedRelease>;
        for sequence in 1..=channel.release.body.sequence {
            let logged = self.get_release(name, Some(sequence))?;
            let Some(logged) = logged.filter(|logged| logged.error.is_none()) else {
                continue;
            };
            if !logged.is_applied && (previous.is_some() || logged.release.domain == Some(domain)) {
                return Ok(true);
            }
            if previous.is_some() {
                let mut derivations = Vec::new();
                for (id, _) in self.list_removed(channel.index, sequence)? {
                    let derivation = self.evaluate_graph(&id, &mut evaluations)?;
                    let is_built = self.get_open_derivation(&id).is_some();
                    derivations.push((
                        id,
                        self.view_derivation((id, derivation), is_built, lag_evaluator)?,
                    ));
                }
                if is_undecided(ReleaseView::new(derivations)) {
                    return Ok(true);
                }
            }
            previous = Some(logged).filter(|logged| logged.release.domain == Some(domain));
        }
        previous.map_or(Ok(false), |last| self.view_release(&last).map(is_undecided))
    }

    fn create_lag_evaluator(&self) -> Option<DerivationEvaluator> {
        self.has_deferred_updates().then(Default::default)
    }

    /// [`view_row`] for a current row. The rows of one report share `lag_evaluator`.
    pub(crate) fn view_derivation(
        &self,
        row: (DerivationId, Arc<Derivation>),
        is_built: bool,
        lag_evaluator: &mut Option<DerivationEvaluator>,
    ) -> Result<Arc<Derivation>, StoreError> {
        if lag_evaluator.is_none() {
            *lag_evaluator = self.create_lag_evaluator();
        }
        view_row(|| self, row, is_built, lag_evaluator)
    }

    pub fn has_package(
        &self,
        release: &Release,
        name: &PackageName,
        platform: &Platform,
    ) -> Result<bool, StoreError> {
        Ok(self
            .find_package_platform(release, name, platform)?
            .as_ref()
            == Some(platform))
    }

    /// Returns the platform of the package that a lookup of `name` and `platform` finds. In version 1
    /// it may be another.
    pub fn find_package_platform(
        &self,
        release: &Release,
        name: &PackageName,
        platform: &Platform,
    ) -> Result<Option<Platform>, StoreError> {
        self.read_trie(|objects| {
            let (_, package) = find_package(objects, release.get_trie(), name, platform).ok()?;
            Some(package.recipe.platform.clone())
        })
    }

    /// Reads every package of `release`.
    pub fn load_graph(
        &self,
        release: &Release,
    ) -> Result<Result<PackageGraph, GraphError>, StoreError> {
        GraphReader::new(|| self).load_graph(release)
    }

    /// Reads the build graph of one package of `release`. That package is the last.
    pub fn load_build_graph(
        &self,
        release: &Release,
        name: &PackageName,
        platform: &Platform,
    ) -> Result<Result<PackageGraph, GraphError>, StoreError> {
        self.load_build_graphs(release, vec![(name.clone(), platform.clone())])
    }

    /// Reads the union of the build graphs of `roots`.
    pub fn load_build_graphs(
        &self,
        release: &Release,
        roots: Vec<(PackageName, Platform)>,
    ) -> Result<Result<PackageGraph, GraphError>, StoreError> {
        GraphReader::new(|| self).load_build_graphs(release, roots)
    }

    /// [`GraphReader::list_derivations`] without a lock.
    pub fn list_derivations(
        &self,
        logged: &LoggedRelease,
        graph: &PackageGraph,
    ) -> Result<Vec<(DerivationId, Arc<Derivation>)>, StoreError> {
        GraphReader::new(|| self).list_derivations(logged, graph)
    }
}
