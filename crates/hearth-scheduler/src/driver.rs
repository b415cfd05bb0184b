//! Everything that the driver thread owns: the log's state, and the planner or its standby.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use hearth_api::LogPage;
use hearth_api::status::NodeStatus;
use hearth_core::{BlobRef, Charter, PublicKey, Schedule, Scheduler};
use hearth_io::fs::DirectoryLock;
use hearth_planner::protocol::{NodeIndex, Report};
use hearth_planner::{Estimates, Limits, Millis, Planner, Replication, Standby};
use hearth_state::{Event, State, StoreError};
use hearth_store::DiskStore;
use tokio::sync::mpsc;

use crate::link::Sessions;
use crate::log_sizes::{LogSizes, get_unix_ms};
use crate::metrics::Metrics;
use crate::poll_server::PollServer;
use crate::worker::{Clock, MAX_BATCH_DURATION, StateMachine, Worker};

/// The least time for which a computed [`NodeStatus`] is reused.
const STATUS_LIFETIME_MS: Millis = 50;
/// A status lasts one millisecond for this many open actions, so counting them takes about 1% of a core.
const ACTIONS_PER_STATUS_MS: u64 = 50;
const GAUGE_INTERVAL_MS: Millis = 1_000;
/// The state counts as outdated this long after it last reached the end of the log.
const STATE_LIFETIME_MS: Millis = 4_000;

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
    clock: Clock,
    pub now: Millis,
    batch_started_at: Instant,
    key: PublicKey,
    limits: Limits,
    pub metrics: Arc<Metrics>,
    pub state: State<DiskStore>,
    /// When a replica last answered. `None` until the log is replayed.
    log_contact_at: Option<Millis>,
    /// When the state last reached the end of the log.
    caught_up_at: Millis,
    /// The charter's schedulers, and this node's index among them.
    pub schedulers: Vec<Scheduler>,
    pub node: Option<NodeIndex>,
    poll_server: Worker<PollServer>,
    pub planner: Option<Planner>,
    /// It exists while the log is replayed and this node does not plan.
    standby: Option<Standby>,
    /// What the next standby on this node starts from.
    pub estimates: Estimates,
    /// Whether `estimates` have come from a planner, on this node or another.
    has_copied_estimates: bool,
    pub log_sizes: LogSizes,
    /// The other nodes' sessions with this node's planner.
    pub sessions: Sessions,
    /// What this node's dispatcher has reported to this node's planner since the last flush.
    pub own_reports: Vec<Report>,
    effect_senders: EffectSenders,

    node_status: (Millis, NodeStatus),
    /// The thread outlives the node, and releases the lock after it has closed `state`.
    _lock: Arc<DirectoryLock>,
}

impl Driver {
    pub(crate) fn new(
        (state, lock): (State<DiskStore>, Arc<DirectoryLock>),
        key: PublicKey,
        limits: Limits,
        metrics: Arc<Metrics>,
        poll_server: Worker<PollServer>,
        effect_senders: EffectSenders,
    ) -> Self {
        let keys = state.get_registry().get_keys().to_vec();
        poll_server.send_command(|server| keys.into_iter().for_each(|key| server.update_key(key)));
        let clock = Clock::new();
        Self {
            clock,
            now: clock.read_time(),
            batch_started_at: Instant::now(),
            key,
            limits,
            metrics,
            state,
            log_contact_at: None,
            caught_up_at: 0,
            schedulers: Vec::new(),
            node: None,
            poll_server,
            planner: None,
            standby: None,
            estimates: Estimates::default(),
            has_copied_estimates: false,
            log_sizes: LogSizes::default(),
            sessions: Sessions::default(),
            own_reports: Vec::new(),
            effect_senders,
            node_status: Default::default(),
            _lock: lock,
        }
    }

    /// Applies the entries of `page` that the state lacks, for up to [`MAX_BATCH_DURATION`].
    pub(crate) fn apply_page(&mut self, page: &LogPage) -> Result<(), StoreError> {
        let deadline = Instant::now() + MAX_BATCH_DURATION;
        let start = (self.state.get_size() - page.start) as usize;
        let mut end = start;
        for entry in &page.entries[start..] {
            if end > start && Instant::now() >= deadline {
                break;
            }
            end += 1;
            let events = self.state.apply_entry(entry)?;
            for event in &events {
                if let Event::Key(index) = event {
                    let builder = self.state.get_registry().get_keys()[index.0 as usize];
                    self.poll_server
                        .send_command(move |server| server.update_key(builder));
                }
                if let Some(planner) = &mut self.planner {
                    planner.handle_event(self.now, &self.state, event)?;
                } else if let Some(standby) = &mut self.standby {
                    standby.handle_event(self.now, &self.state, event)?;
                }
            }
        }
        hearth_api::record_applied_leaves(&mut self.state, &page.leaves[start..end])?;
        // Saving encodes every changed action, and most of them change again before the snapshot.
        if self.state.get_store_mut().is_snapshot_due()? {
            self.state.save().flush()?;
        }
        let is_caught_up = self.state.get_size() >= page.log_size;
        if self.log_contact_at.is_none() && !is_caught_up {
            return Ok(());
        }
        self.log_contact_at = Some(self.now);
        if is_caught_up {
            self.caught_up_at = self.now;
        }
        let schedulers = &self.state.get_registry().get_charter().services.schedulers;
        if *schedulers != self.schedulers {
            self.schedulers = schedulers.clone();
            let index = schedulers
                .iter()
                .position(|scheduler| scheduler.key == self.key);
            self.node = index.and_then(|index| index.try_into().ok());
            let schedulers = schedulers.clone();
            let node = self.node;
            self.poll_server
                .send_command(move |server| server.set_schedulers(schedulers, node));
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

    fn create_standby(&self) -> Standby {
        Standby::new(&self.state, self.limits, self.estimates.clone())
    }

    /// Takes the estimates of another node's planner.
    pub(crate) fn adopt_estimates(&mut self, estimates: Estimates) {
        // The priors of the first standby come from this node's file, which may be old or absent.
        if !std::mem::replace(&mut self.has_copied_estimates, true) {
            self.standby = None;
        }
        if let Some(standby) = &mut self.standby {
            standby.set_estimates(estimates.clone());
        }
        self.estimates = estimates;
    }

    pub(crate) fn start_planner(&mut self) -> Result<(), StoreError> {
        let Some(node) = self.node else { return Ok(()) };
        self.stop_planner();
        tracing::info!("this node is now the planner");
        self.metrics.takeovers.inc();
        let standby = self.standby.take().unwrap_or_else(|| self.create_standby());
        let mut planner = standby.into_planner(self.now, &self.state)?;
        let min_leaf_index = self.log_sizes.get_expired_size(get_unix_ms());
        planner.restore_budget(self.now, &self.state, min_leaf_index)?;
        planner.set_log_sizes(self.log_sizes.list_samples(self.state.get_size()));
        self.now = self.clock.read_time();
        planner.attach_node(self.now, node);
        self.planner = Some(planner);
        Ok(())
    }

    pub(crate) fn stop_planner(&mut self) {
        if let Some(mut planner) = self.planner.take() {
            self.estimates = planner.get_estimates().clone();
            self.standby = Some(planner.take_standby());
            self.has_copied_estimates = true;
            // A large release has many jobs to free. If `spawn` fails, this thread frees them.
            let _ = std::thread::Builder::new().spawn(move || drop(planner));
        }
        self.sessions = Sessions::default();
        self.own_reports.clear();
        self.node_status = Default::default();
    }

    pub(crate) fn get_node_status(&mut self) -> NodeStatus {
        let counting_interval_ms = self.node_status.1.open_action_count / ACTIONS_PER_STATUS_MS;
        if self.now >= self.node_status.0 + STATUS_LIFETIME_MS.max(counting_interval_ms) {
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
            self.metrics
                .lacks_quorum
                .store(counts.lacks_quorum, Relaxed);
            self.node_status = (self.now, status);
        }
        self.node_status.1.clone()
    }

    /// Passes on the reports and the effects of one batch. Returns whether more work remains.
    fn flush_planner(&mut self) -> Result<bool, StoreError> {
        let is_state_outdated = self.is_state_outdated();
        let Some(own_node) = self.node else {
            return Ok(false);
        };
        let Some(planner) = &mut self.planner else {
            let standby = self.standby.take().unwrap_or_else(|| self.create_standby());
            return self
                .standby
                .insert(standby)
                .read_batch(self.now, &self.state);
        };
        planner.set_state_outdated(is_state_outdated);
        let reports = self.own_reports.drain(..).map(|report| (own_node, report));
        for (node, report) in self.sessions.take_reports().chain(reports) {
            planner.handle_report(self.now, &self.state, node, report)?;
        }
        let deadline = Instant::now() + MAX_BATCH_DURATION;
        let effects = planner.flush_until(self.now, &self.state, || Instant::now() >= deadline)?;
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
        let mut own_orders = Vec::new();
        for (node, order) in effects.orders {
            if node == own_node {
                own_orders.push(order);
            } else {
                self.sessions.push_order(node, order);
            }
        }
        if !own_orders.is_empty() {
            self.poll_server
                .send_command(|server| server.handle_orders(own_orders));
        }
        self.sessions.send_orders();
        Ok(effects.has_more_work)
    }
}

impl StateMachine for Driver {
    fn read_clock(&mut self) {
        self.now = self.clock.read_time();
        self.batch_started_at = Instant::now();
    }

    fn handle_tick(&mut self) -> Result<(), StoreError> {
        if let Some(planner) = &mut self.planner {
            for node in self.sessions.expire_sessions(self.now) {
                tracing::warn!("scheduler node {node} stopped reporting or fetching orders");
                planner.detach_node(self.now, node);
            }
            planner.handle_tick(self.now, &self.state)?;
        } else if let Some(standby) = &mut self.standby {
            standby.compact_graph();
        }
        if self.now >= self.node_status.0 + GAUGE_INTERVAL_MS {
            self.get_node_status();
        }
        Ok(())
    }

    fn flush(&mut self) -> Result<bool, StoreError> {
        let has_more_work = self.flush_planner()?;
        self.metrics
            .busy_seconds
            .inc_by(self.batch_started_at.elapsed().as_secs_f64());
        Ok(has_more_work)
    }
}
