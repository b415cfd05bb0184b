//! Everything that the driver thread owns, and the routing of messages between its state machines.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use hearth_api::LogPage;
use hearth_api::scheduler::{Poll, PollResponse};
use hearth_api::status::NodeStatus;
use hearth_core::{BlobRef, Charter, KeyIndex, OperatorId, PublicKey, Schedule, Scheduler};
use hearth_io::HttpError;
use hearth_planner::protocol::{NodeIndex, Report};
use hearth_planner::{Dispatcher, Estimates, Limits, Millis, Planner, Replication};
use hearth_state::{Event, State, StoreError};
use hearth_store::DiskStore;
use tokio::sync::{mpsc, oneshot};

use crate::link::Sessions;
use crate::log_sizes::{LogSizes, get_unix_ms};
use crate::metrics::Metrics;
use crate::poll_limiter::PollLimiter;

/// How long a computed [`NodeStatus`] is reused while the log does not grow.
const STATUS_LIFETIME_MS: Millis = 50;
const GAUGE_INTERVAL_MS: Millis = 1_000;
/// The state counts as outdated this long after it last reached the end of the log.
const STATE_LIFETIME_MS: Millis = 4_000;
/// The clock starts here, so that the start of an adopted run is never before zero.
const CLOCK_ORIGIN_MS: Millis = 1 << 32;

pub(crate) type PollSender = oneshot::Sender<Result<PollResponse, HttpError>>;

/// Carries the planner's effects to the node's tasks.
pub(crate) struct EffectSenders {
    /// Results of [`State::partition_schedule`].
    pub schedules: mpsc::UnboundedSender<[Schedule; 2]>,
    /// The blobs that need [`Replication::Available`].
    pub inputs: mpsc::UnboundedSender<BlobRef>,
    /// The blobs that need [`Replication::Complete`].
    pub speculative_outputs: mpsc::UnboundedSender<BlobRef>,
}

pub(crate) struct Driver {
    pub now: Millis,
    started_at: Instant,
    key: PublicKey,
    limits: Limits,
    pub metrics: Arc<Metrics>,
    pub state: State<DiskStore>,
    /// When a replica last answered. `None` until the log is replayed.
    log_contact_at: Option<Millis>,
    /// When the state last reached the end of the log.
    caught_up_at: Millis,
    pub poll_limiter: Arc<PollLimiter>,
    /// The charter's schedulers, and this node's index among them.
    pub schedulers: Vec<Scheduler>,
    pub node: Option<NodeIndex>,
    pub dispatcher: Dispatcher,
    /// Each machine's unanswered poll, with its sequence.
    held_polls: HashMap<KeyIndex, (u64, PollSender)>,
    /// When each machine last polled this node.
    pub poll_times: HashMap<KeyIndex, Millis>,
    pub planner: Option<Planner>,
    /// What the next planner on this node starts from.
    pub estimates: Estimates,
    pub log_sizes: LogSizes,
    /// The other nodes' sessions with this node's planner.
    pub sessions: Sessions,
    /// Carries reports to another node's planner.
    pub report_sender: Option<mpsc::UnboundedSender<Vec<Report>>>,
    effect_senders: EffectSenders,

    node_status: (Millis, NodeStatus),
}

impl Driver {
    pub(crate) fn new(
        state: State<DiskStore>,
        key: PublicKey,
        limits: Limits,
        effect_senders: EffectSenders,
    ) -> Self {
        let poll_limiter = Arc::new(PollLimiter::default());
        for builder in state.get_registry().get_keys() {
            poll_limiter.set_delegated(builder.key, !builder.is_revoked());
        }
        Self {
            now: CLOCK_ORIGIN_MS,
            started_at: Instant::now(),
            key,
            limits,
            metrics: Arc::default(),
            state,
            log_contact_at: None,
            caught_up_at: 0,
            poll_limiter,
            schedulers: Vec::new(),
            node: None,
            dispatcher: Dispatcher::new(0, 0),
            held_polls: HashMap::new(),
            poll_times: HashMap::new(),
            planner: None,
            estimates: Estimates::default(),
            log_sizes: LogSizes::default(),
            sessions: Sessions::default(),
            report_sender: None,
            effect_senders,
            node_status: Default::default(),
        }
    }

    pub(crate) fn read_clock(&mut self) {
        self.now = CLOCK_ORIGIN_MS + self.started_at.elapsed().as_millis() as Millis;
    }

    pub(crate) fn apply_page(&mut self, page: &LogPage) -> Result<(), StoreError> {
        for entry in &page.entries {
            let events = self.state.apply_entry(entry)?;
            for event in &events {
                if let Event::Key(index) = event {
                    let builder = &self.state.get_registry().get_keys()[index.0 as usize];
                    self.poll_limiter
                        .set_delegated(builder.key, !builder.is_revoked());
                }
            }
            if let Some(planner) = &mut self.planner {
                for event in events {
                    planner.handle_event(self.now, &self.state, &event)?;
                }
            }
        }
        hearth_api::record_applied_leaves(&mut self.state, &page.leaves)?;
        self.state.save().flush()?;
        if self.log_contact_at.is_none() && !page.is_last() {
            return Ok(());
        }
        self.log_contact_at = Some(self.now);
        if page.is_last() {
            self.caught_up_at = self.now;
        }
        let schedulers = &self.state.get_registry().get_charter().services.schedulers;
        if *schedulers != self.schedulers {
            // Node indexes change, so every session ends. Builders report their runs again.
            self.schedulers = schedulers.clone();
            let index = schedulers
                .iter()
                .position(|scheduler| scheduler.key == self.key);
            self.node = index.and_then(|index| index.try_into().ok());
            self.dispatcher = Dispatcher::new(self.node.unwrap_or(0), rand::random());
            self.held_polls.clear();
            self.stop_planner();
            self.metrics.is_ready.store(self.node.is_some(), Relaxed);
            if self.node.is_none() {
                tracing::warn!("key {} is not a scheduler of the charter", self.key);
            }
        }
        Ok(())
    }

    pub(crate) fn is_state_outdated(&self) -> bool {
        self.now > self.caught_up_at + STATE_LIFETIME_MS
    }

    /// Returns the charter if the log is replayed.
    pub(crate) fn get_current_charter(&self) -> Option<Arc<Charter>> {
        self.log_contact_at
            .map(|_| self.state.get_registry().get_charter().clone())
    }

    pub(crate) fn start_planner(&mut self) -> Result<(), StoreError> {
        let Some(node) = self.node else { return Ok(()) };
        self.stop_planner();
        tracing::info!("this node is now the planner");
        self.metrics.takeovers.inc();
        let mut planner = Planner::new(self.now, &self.state, self.limits, self.estimates.clone())?;
        let min_leaf_index = self.log_sizes.get_expired_size(get_unix_ms());
        planner.restore_budget(self.now, &self.state, min_leaf_index)?;
        planner.set_log_sizes(self.log_sizes.list_samples(self.state.get_size()));
        self.read_clock();
        planner.attach_node(self.now, node);
        self.dispatcher.report_snapshot(self.now);
        self.planner = Some(planner);
        Ok(())
    }

    pub(crate) fn stop_planner(&mut self) {
        if let Some(planner) = self.planner.take() {
            self.estimates = planner.get_estimates().clone();
        }
        self.sessions = Sessions::default();
        self.report_sender = None;
        self.node_status = Default::default();
    }

    pub(crate) fn require_ready(&self) -> Result<NodeIndex, HttpError> {
        self.node
            .ok_or_else(|| HttpError::unavailable(crate::routes::NOT_READY_MESSAGE))
    }

    pub(crate) fn find_builder(
        &self,
        signer: &PublicKey,
    ) -> Result<(KeyIndex, OperatorId), HttpError> {
        self.require_ready()?;
        let key = self.state.get_registry().find_key(signer);
        let key = key.filter(|key| !key.is_revoked()).ok_or_else(|| {
            HttpError::forbidden(format!(
                "key {signer} is not delegated by an operator, or is revoked"
            ))
        })?;
        Ok((key.index, key.operator))
    }

    /// `signer` has signed `poll`.
    pub(crate) fn handle_poll(&mut self, signer: &PublicKey, poll: &Poll, sender: PollSender) {
        self.metrics.polls.inc();
        let (key, operator) = match self.find_builder(signer) {
            Ok(builder) => builder,
            Err(error) => return drop(sender.send(Err(error))),
        };
        self.poll_times.insert(key, self.now);
        let mut response = PollResponse::default();
        let answered_sender =
            if let Some(node) = self.dispatcher.redirect_poll(self.now, key, operator) {
                response.redirect_url = self
                    .schedulers
                    .get(usize::from(node))
                    .map(|scheduler| scheduler.url.clone());
                self.held_polls.remove(&key);
                Some(sender)
            } else if self.dispatcher.handle_poll(self.now, key, operator, poll) {
                self.held_polls
                    .insert(key, (poll.sequence, sender))
                    .map(|(_, sender)| sender)
            } else {
                Some(sender)
            };
        if let Some(sender) = answered_sender {
            let _ = sender.send(Ok(response));
        }
    }

    /// Notes that the connection of the poll with `sequence` closed.
    pub(crate) fn handle_disconnect(&mut self, signer: &PublicKey, sequence: u64) {
        if let Some(key) = self
            .state
            .get_registry()
            .find_key(signer)
            .map(|key| key.index)
            && self
                .held_polls
                .get(&key)
                .is_some_and(|poll| poll.0 == sequence && poll.1.is_closed())
        {
            self.held_polls.remove(&key);
            self.dispatcher.handle_disconnect(self.now, key);
        }
    }

    pub(crate) fn handle_tick(&mut self) -> Result<(), StoreError> {
        self.dispatcher.handle_tick(self.now);
        if let Some(planner) = &mut self.planner {
            for node in self.sessions.expire_sessions(self.now) {
                tracing::warn!("scheduler node {node} stopped reporting");
                planner.detach_node(self.now, node);
            }
            planner.handle_tick(self.now, &self.state)?;
        }
        if self.now >= self.node_status.0 + GAUGE_INTERVAL_MS {
            self.get_node_status();
        }
        Ok(())
    }

    pub(crate) fn get_node_status(&mut self) -> NodeStatus {
        if self.now >= self.node_status.0 + STATUS_LIFETIME_MS {
            let counts = self
                .planner
                .as_ref()
                .map(|planner| planner.count_work(&self.state))
                .unwrap_or_default();
            let status = NodeStatus {
                log_size: self.state.get_size(),
                log_silence_ms: self
                    .node
                    .and(self.log_contact_at)
                    .map(|time| self.now - time),
                is_planner: self.planner.is_some(),
                online_operator_count: counts.operator_count,
                online_machine_count: counts.machine_count,
                online_slot_count: counts.slot_count,
                open_action_count: counts.open_action_count,
                unrunnable_action_count: counts.unrunnable_action_count,
                queued_run_count: counts.queued_run_count,
                running_run_count: counts.running_run_count,
            };
            self.metrics.set_gauges(&status);
            self.node_status = (self.now, status);
        }
        self.node_status.1.clone()
    }

    /// Moves messages between the state machines until neither has any, or until the planner has
    /// used up a batch. Returns whether it has more work.
    pub(crate) fn flush(&mut self) -> Result<bool, StoreError> {
        let mut has_more_work = false;
        loop {
            for (key, response) in self.dispatcher.flush(self.now) {
                if let Some((_, sender)) = self.held_polls.remove(&key) {
                    let _ = sender.send(Ok(response));
                }
            }
            if has_more_work {
                return Ok(true);
            }
            let reports = self.dispatcher.take_reports();
            self.metrics
                .started_runs
                .inc_by(self.dispatcher.take_granted_lease_count());
            let is_state_outdated = self.is_state_outdated();
            let (Some(planner), Some(own_node)) = (&mut self.planner, self.node) else {
                if let Some(sender) = self.report_sender.as_ref().filter(|_| !reports.is_empty()) {
                    let _ = sender.send(reports);
                }
                return Ok(has_more_work);
            };
            planner.set_state_outdated(is_state_outdated);
            let reports = reports.into_iter().map(|report| (own_node, report));
            for (node, report) in self.sessions.take_reports().chain(reports) {
                planner.handle_report(self.now, &self.state, node, report)?;
            }
            let effects = planner.flush(self.now, &self.state)?;
            has_more_work = effects.has_more_work;
            // The receivers end only with the node.
            if effects.schedule.count_items() > 0 {
                let schedules = self.state.partition_schedule(effects.schedule);
                let _ = self.effect_senders.schedules.send(schedules);
            }
            for (blob, replication) in effects.blob_queries {
                let _ = match replication {
                    Replication::Available => self.effect_senders.inputs.send(blob),
                    Replication::Complete => self.effect_senders.speculative_outputs.send(blob),
                };
            }
            let has_own_orders = effects.orders.iter().any(|(node, _)| *node == own_node);
            for (node, order) in effects.orders {
                if node == own_node {
                    self.dispatcher.handle_order(self.now, order)
                } else {
                    self.sessions.push_order(node, order)
                }
            }
            self.sessions.send_orders();
            if !has_own_orders {
                return Ok(has_more_work);
            }
        }
    }
}
