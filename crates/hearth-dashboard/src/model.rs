//! What the pages show: the log's state, and figures derived from it ahead of any request.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{ActionId, ChannelName, DerivationId, Entry, OperatorId, Release};
use hearth_state::{
    Event, LoggedRelease, PackageGraph, PackageIndex, PackageStatus, Progress, State,
};
use hearth_store::{DiskStore, Key, StoreError};

pub(crate) type LogState = State<DiskStore>;

/// A release's history is thinned to half when it reaches this length.
const MAX_SAMPLE_COUNT: usize = 512;

/// One operator's records.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct OperatorTally {
    pub(crate) record_count: u64,
    /// Counting records for the output that was accepted.
    pub(crate) agreement_count: u64,
    /// Counting records that contradict an accepted output.
    pub(crate) dissent_count: u64,
}

#[derive(BorshSerialize)]
struct TallyKey(OperatorId);

impl Key for TallyKey {
    const TABLE: u8 = 128;
    type Row = OperatorTally;
}

/// The state of every package of a release at one log size.
pub(crate) struct Summary {
    pub(crate) progress: Progress,
    /// Each with the number of packages that it blocks, the largest first.
    pub(crate) blockers: Vec<(PackageIndex, u32)>,
}

impl Summary {
    pub(crate) fn new(graph: &PackageGraph, statuses: &[PackageStatus]) -> Self {
        let indexes = Vec::from_iter(
            graph
                .list_indexes()
                .filter(|&index| statuses[index as usize].is_blocker()),
        );
        let mut blockers = Vec::from_iter(
            indexes
                .iter()
                .copied()
                .zip(graph.count_dependents(&indexes)),
        );
        blockers.sort_by_key(|&(_, count)| Reverse(count));
        Self {
            progress: Progress::count_statuses(statuses.iter().copied()),
            blockers,
        }
    }
}

/// A channel's latest release.
pub(crate) struct ReleaseView {
    pub(crate) graph: PackageGraph,
    pub(crate) derivations: Vec<DerivationId>,
    pub(crate) statuses: Vec<PackageStatus>,
    indexes: HashMap<DerivationId, PackageIndex>,
    pub(crate) packages_by_name: Vec<PackageIndex>,
    pub(crate) summary: Summary,
    /// Each change of the progress since this process first saw the release.
    pub(crate) samples: Vec<(Instant, Progress)>,
    /// Whether the log has new entries for its actions since `summary`.
    pub(crate) is_summary_stale: bool,
}

impl ReleaseView {
    pub(crate) fn new(logged: &LoggedRelease, state: &LogState) -> anyhow::Result<Self> {
        if let Some(error) = &logged.error {
            anyhow::bail!("{error}");
        }
        let graph = state.load_graph(&logged.release)??;
        let (derivations, statuses): (Vec<_>, Vec<_>) =
            (state.list_derivations(&graph)?.into_iter())
                .map(|(id, derivation)| (id, derivation.status))
                .unzip();
        let mut packages_by_name: Vec<_> = graph.list_indexes().collect();
        packages_by_name.sort_unstable_by_key(|&index| &graph.get_package(index).recipe.name);
        let summary = Summary::new(&graph, &statuses);
        let samples = vec![(Instant::now(), summary.progress)];
        Ok(Self {
            indexes: derivations.iter().copied().zip(0..).collect(),
            graph,
            derivations,
            statuses,
            packages_by_name,
            summary,
            samples,
            is_summary_stale: false,
        })
    }

    pub(crate) fn set_summary(&mut self, summary: Summary) {
        if summary.progress != self.summary.progress {
            if self.samples.len() >= MAX_SAMPLE_COUNT {
                self.samples = self.samples.iter().copied().step_by(2).collect();
            }
            self.samples.push((Instant::now(), summary.progress));
        }
        (self.summary, self.is_summary_stale) = (summary, false);
    }
}

pub(crate) struct Channel {
    pub(crate) release: Release,
    pub(crate) view: anyhow::Result<ReleaseView>,
}

pub(crate) struct Model {
    pub(crate) state: LogState,
    pub(crate) channels: BTreeMap<ChannelName, Channel>,
    /// When a replica last answered. `None` until the model holds everything that was committed
    /// when this process started; no page is served before, so no status regresses in a restart.
    pub(crate) updated_at: Option<Instant>,
}

impl Model {
    pub(crate) fn new(state: LogState) -> Self {
        Self {
            state,
            channels: BTreeMap::new(),
            updated_at: None,
        }
    }

    pub(crate) fn apply_entries(&mut self, entries: &[Entry]) -> Result<(), StoreError> {
        for entry in entries {
            for event in self.state.apply_entry(entry)? {
                match event {
                    Event::Record(logged) => {
                        self.update_tally(logged.operator, |tally| tally.record_count += 1)?;
                        self.tally_votes(&logged.record.action)?;
                    }
                    Event::Bound(action) => self.tally_votes(&action)?,
                    Event::DerivationChanged(id) => self.update_status(&id)?,
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn update_status(&mut self, id: &DerivationId) -> Result<(), StoreError> {
        for view in self
            .channels
            .values_mut()
            .flat_map(|channel| &mut channel.view)
        {
            if let Some(&index) = view.indexes.get(id) {
                view.statuses[index as usize] = self.state.get_derivation(id)?.status;
                view.is_summary_stale = true;
            }
        }
        Ok(())
    }

    pub(crate) fn get_tally(&self, operator: OperatorId) -> Result<OperatorTally, StoreError> {
        Ok(TallyKey(operator)
            .read_row(self.state.get_store())?
            .unwrap_or_default())
    }

    fn update_tally(
        &mut self,
        operator: OperatorId,
        update: impl FnOnce(&mut OperatorTally),
    ) -> Result<(), StoreError> {
        let mut tally = self.get_tally(operator)?;
        update(&mut tally);
        TallyKey(operator).write_row(self.state.get_store_mut(), &tally);
        Ok(())
    }

    /// Compares with an action's bound outputs each vote that the last entry made comparable: all of
    /// them at the first binding, and afterwards the new one.
    fn tally_votes(&mut self, id: &ActionId) -> Result<(), StoreError> {
        let Some(action) = self
            .state
            .get_action(id)?
            .filter(|action| !action.bindings.is_empty())
        else {
            return Ok(());
        };
        for record in action
            .records
            .iter()
            .filter(|record| record.vote_status.is_counted())
        {
            if record.leaf_index.max(action.bindings[0].0) + 1 == self.state.get_size() {
                let outputs = action.get_outcome(record).get_outputs();
                self.update_tally(record.operator, |tally| {
                    match outputs.is_some_and(|run| run.matches(&action.bound_outputs)) {
                        true => tally.agreement_count += 1,
                        false => tally.dissent_count += 1,
                    }
                })?;
            }
        }
        Ok(())
    }

    /// Returns each channel's release view, for those that have a valid graph.
    pub(crate) fn list_views(&self) -> impl Iterator<Item = (&ChannelName, &ReleaseView)> {
        self.channels
            .iter()
            .filter_map(|(name, channel)| Some((name, channel.view.as_ref().ok()?)))
    }
}
