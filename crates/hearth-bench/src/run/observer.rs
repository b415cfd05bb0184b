//! Follows the log and the mirrors, and records when each output is accepted and can be fetched.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use hearth_api::{LogClient, LogFollower};
use hearth_blob::get_blob_path;
use hearth_core::{
    ActionId, Binding, BlobId, BlobRef, Charter, ClosureId, Content, DerivationId, Entry, Level,
    OutputName, Package, Signature,
};
use hearth_io::HttpClient;
use hearth_state::{ActionStatus, Derivation, Event, MemoryStore, PackageStatus, Progress, State};
use hearth_transfer::rank_mirrors;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};

use super::clock::convert_to_millis;
use crate::account::LogTrace;
use crate::ground_truth::GroundTruth;
use crate::installability::OutputBinding;
use crate::propagation::Propagation;
use crate::recipes::compute_derivation_ids;
use crate::workload::Workload;

const LOG_WAIT: Duration = Duration::from_secs(1);
/// Keeps the observer from waking a node for every single entry.
const POLL_DELAY: Duration = Duration::from_millis(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_PROBES: usize = 128;

/// The current derivation of each package of one revision, indexed like the workload's packages.
pub(super) struct ObservedRevision {
    /// `None` until a release holds the derivation.
    derivations: Vec<Option<Arc<Derivation>>>,
    indexes: HashMap<DerivationId, usize>,
}

impl ObservedRevision {
    pub(super) fn is_published(&self) -> bool {
        self.derivations.iter().all(Option::is_some)
    }

    pub(super) fn get_action(&self, package: usize) -> Option<ActionId> {
        self.derivations[package].as_ref()?.action
    }

    pub(super) fn get_status(&self, package: usize) -> PackageStatus {
        self.derivations[package]
            .as_ref()
            .map_or(PackageStatus::Waiting, |row| row.status)
    }

    pub(super) fn get_binding(&self, package: usize) -> OutputBinding {
        self.derivations[package]
            .as_deref()
            .map_or(OutputBinding::Unbound, OutputBinding::from_derivation)
    }

    pub(super) fn is_installable(&self, package: usize) -> bool {
        self.get_status(package) == PackageStatus::Installable
    }

    pub(super) fn is_installable_with_local_builds(&self, package: usize) -> bool {
        self.is_installable(package) || self.get_status(package) == PackageStatus::NeedsLocalBuild
    }

    pub(super) fn count_statuses(&self) -> Progress {
        Progress::count_statuses(
            (0..self.derivations.len()).map(|package| self.get_status(package)),
        )
    }
}

/// The first binding of an action's output `out`.
pub(super) struct Acceptance {
    pub(super) binding: Binding,
    pub(super) content: Content,
    pub(super) entry_index: u64,
    pub(super) observed_at: Instant,
    /// When a mirror first had the output. It is only probed after setup.
    pub(super) available_at: Option<Instant>,
}

/// What the scripted operators react to.
pub(super) enum LogEvent {
    /// An action needs votes at a level. It has its package's index if an observed revision holds it.
    Building(ActionId, Level, Option<usize>),
    Accepted(ActionId, BlobRef),
}

pub(super) struct Observations {
    pub(super) state: State<MemoryStore>,
    /// By the revision's index in the ground truth.
    pub(super) revisions: HashMap<usize, ObservedRevision>,
    /// Every action that a `Schedule` entry names, in log order. Replicas may have skipped some.
    pub(super) requested_actions: Vec<ActionId>,
    pub(super) recorded_actions: HashSet<ActionId>,
    /// The scheduled actions of the observed revisions.
    revision_actions: HashSet<ActionId>,
    /// For each input of a scheduled action, an earlier one that produces it.
    pub(super) producers: HashMap<ClosureId, ActionId>,
    /// The signature of each record, by its entry's index.
    pub(super) signatures: HashMap<u64, Signature>,
    /// Every binding, with its entry's index.
    pub(super) bindings: Vec<(u64, Binding)>,
    pub(super) acceptances: HashMap<ActionId, Acceptance>,
    /// Each increase of the log size that some mirror's evidence covers.
    pub(super) served_sizes: Vec<(u64, Instant)>,
    pub(super) is_probing: bool,
    /// It covers the time after setup.
    pub(super) log_trace: LogTrace,
}

impl Observations {
    /// Starts following the revision that `packages`, in the workload's order, make up.
    pub(super) fn observe_revision(&mut self, revision: usize, packages: &[Arc<Package>]) {
        let mut indexes = HashMap::new();
        let mut derivations = Vec::new();
        for id in compute_derivation_ids(packages) {
            indexes.insert(id, derivations.len());
            derivations.push(self.state.get_derivation(&id).ok());
        }
        self.revisions.insert(
            revision,
            ObservedRevision {
                derivations,
                indexes,
            },
        );
    }

    pub(super) fn compute_propagation(
        &self,
        workload: &Workload,
        ground_truth: &GroundTruth,
    ) -> Result<Propagation> {
        let revision = &self.revisions[&ground_truth.final_revision];
        let requested_actions = HashSet::<_>::from_iter(&self.requested_actions);
        Propagation::new(
            workload,
            ground_truth,
            &self.state,
            hearth_planner::Limits::default().min_propagation_budget,
            &Vec::from_iter((0..workload.packages.len()).map(|index| revision.get_binding(index))),
            |index| {
                revision
                    .get_action(index)
                    .is_some_and(|id| !requested_actions.contains(&id))
            },
        )
    }

    /// Whether an observed revision's action is scheduled and not bound.
    pub(super) fn is_open(&self, action: &ActionId) -> bool {
        self.revision_actions.contains(action) && !self.acceptances.contains_key(action)
    }

    pub(super) fn get_served_size(&self) -> u64 {
        self.served_sizes.last().map_or(0, |(size, _)| *size)
    }

    /// Returns when the action's evidence and output could both be fetched from a mirror.
    pub(super) fn get_fetchable_time(&self, action: &ActionId) -> Option<Instant> {
        let acceptance = self.acceptances.get(action)?;
        let index = self
            .served_sizes
            .partition_point(|(size, _)| *size <= acceptance.entry_index);
        Some(
            self.served_sizes
                .get(index)?
                .1
                .max(acceptance.available_at?),
        )
    }

    fn apply_entry(
        &mut self,
        entry: Entry,
        observed_at: Instant,
        events: &mut Vec<LogEvent>,
    ) -> Result<()> {
        let entry_index = self.state.get_size();
        for event in self.state.apply_entry(&entry)? {
            if self.is_probing {
                self.log_trace
                    .observe_event(convert_to_millis(observed_at), &event);
            }
            match event {
                Event::Release { added, .. } => {
                    added.iter().try_for_each(|id| self.update_derivation(id))?
                }
                Event::DerivationChanged(id) => self.update_derivation(&id)?,
                Event::Scheduled(action) => {
                    for input in self
                        .state
                        .get_spec(&action)?
                        .into_iter()
                        .flat_map(|spec| spec.inputs)
                    {
                        if let Some((_, producer)) = self.state.get_closure(&input)? {
                            self.producers.entry(input).or_insert(producer);
                        }
                    }
                    let package = self.find_package(&action)?;
                    self.revision_actions.extend(package.map(|_| action));
                    events.push(LogEvent::Building(action, Level::Base, package));
                }
                Event::StatusChanged(action, ActionStatus::Building(Level::Serial)) => {
                    events.push(LogEvent::Building(
                        action,
                        Level::Serial,
                        self.find_package(&action)?,
                    ));
                }
                _ => {}
            }
        }
        if let Entry::Schedule { schedule, .. } = &entry {
            let actions = schedule.body.actions.iter().map(|(_, action)| *action);
            self.requested_actions.extend(actions);
        } else if let Entry::Record(logged) = &entry {
            self.signatures.insert(entry_index, logged.signature);
            self.recorded_actions.insert(logged.record.action);
        } else if let Entry::Binding(binding) = entry {
            self.bindings.push((entry_index, binding.clone()));
            if let Some(&content) = binding.outputs.get(OutputName::get_default())
                && !self.acceptances.contains_key(&binding.action)
            {
                let action = binding.action;
                let blob = content.get_blob();
                events.extend(blob.map(|blob| LogEvent::Accepted(action, blob)));
                let available_at = (!self.is_probing || blob.is_none()).then_some(observed_at);
                self.acceptances.insert(
                    action,
                    Acceptance {
                        binding,
                        content,
                        entry_index,
                        observed_at,
                        available_at,
                    },
                );
            }
        }
        Ok(())
    }

    fn update_derivation(&mut self, id: &DerivationId) -> Result<()> {
        for revision in self.revisions.values_mut() {
            if let Some(&index) = revision.indexes.get(id) {
                revision.derivations[index] = Some(self.state.get_derivation(id)?);
            }
        }
        Ok(())
    }

    fn find_package(&self, action: &ActionId) -> Result<Option<usize>> {
        let origin = self
            .state
            .get_action(action)?
            .and_then(|action| action.origin);
        Ok(self
            .revisions
            .values()
            .find_map(|revision| revision.indexes.get(&origin?.derivation).copied()))
    }
}

pub(super) struct Observer {
    pub(super) observations: Mutex<Observations>,
    http: HttpClient,
    mirror_urls: Vec<String>,
    probe_permits: Semaphore,
}

impl Observer {
    pub(super) fn new(http: HttpClient, genesis: &Charter) -> Result<Self> {
        Ok(Self {
            observations: Mutex::new(Observations {
                state: State::open(genesis, MemoryStore::default())?,
                revisions: HashMap::new(),
                acceptances: HashMap::new(),
                requested_actions: Vec::new(),
                recorded_actions: HashSet::new(),
                revision_actions: HashSet::new(),
                producers: HashMap::new(),
                signatures: HashMap::new(),
                bindings: Vec::new(),
                served_sizes: Vec::new(),
                is_probing: false,
                log_trace: LogTrace::default(),
            }),
            http,
            mirror_urls: genesis.services.mirror_urls.clone(),
            probe_permits: Semaphore::new(MAX_CONCURRENT_PROBES),
        })
    }

    /// Sends the `events` of entries from `first_event_index` on. Returns only if the log holds an
    /// entry that cannot follow the ones before it.
    pub(super) async fn follow_log(
        self: Arc<Self>,
        log: LogClient,
        first_event_index: u64,
        events: mpsc::UnboundedSender<LogEvent>,
    ) -> Result<()> {
        let mut follower = LogFollower::resume(log, &self.observations.lock().state);
        // An attestation would delay the times that the observer measures.
        follower.set_attestation(false);
        loop {
            let page = follower.fetch_page().await;
            let is_last = page.is_last();
            let observed_at = Instant::now();
            let mut new_events = Vec::new();
            let is_probing = {
                let mut observations = self.observations.lock();
                for entry in page.entries {
                    observations.apply_entry(entry, observed_at, &mut new_events)?;
                    if observations.state.get_size() <= first_event_index {
                        new_events.clear();
                    }
                }
                observations.is_probing
            };
            for event in new_events {
                if let (LogEvent::Accepted(action, output), true) = (&event, is_probing) {
                    tokio::spawn(self.clone().probe_output(*action, output.id));
                }
                // Without scripted operators nothing receives.
                let _ = events.send(event);
            }
            if is_last {
                tokio::time::sleep(POLL_DELAY).await;
            }
        }
    }

    async fn probe_output(self: Arc<Self>, action: ActionId, output: BlobId) {
        let order = rank_mirrors(output, &self.mirror_urls);
        loop {
            for &index in &order {
                let url = format!("{}/{}", self.mirror_urls[index], get_blob_path(output));
                let _permit = self.probe_permits.acquire().await;
                let response = self.http.head(url).timeout(PROBE_TIMEOUT).send().await;
                if response.is_ok_and(|response| response.status() == reqwest::StatusCode::OK) {
                    let mut observations = self.observations.lock();
                    let acceptance = observations
                        .acceptances
                        .get_mut(&action)
                        .expect("it was accepted");
                    acceptance.available_at = Some(Instant::now());
                    return;
                }
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Never returns.
    pub(super) async fn follow_mirror(self: Arc<Self>, url: String) -> Result<()> {
        loop {
            let min_size = self.observations.lock().get_served_size() + 1;
            match hearth_evidence::fetch_served_size(&self.http, &url, min_size, LOG_WAIT).await {
                Ok(size) => {
                    let mut observations = self.observations.lock();
                    if size > observations.get_served_size() {
                        observations.served_sizes.push((size, Instant::now()));
                    }
                }
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
            tokio::time::sleep(POLL_DELAY).await;
        }
    }
}
