//! Everything that the state thread owns, and the routing of messages between its state machines.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use hearth_api::scheduler::{Poll, PollResponse};
use hearth_api::status::NodeStatus;
use hearth_core::{Charter, Entry, KeyIndex, PublicKey, Scheduler};
use hearth_io::HttpError;
use hearth_ledger::{Ledger, LedgerError};
use tokio::sync::{mpsc, oneshot};

use super::link::Sessions;
use super::metrics::Metrics;
use crate::protocol::{NodeIndex, Report};
use crate::status::StatusCache;
use crate::{Dispatcher, Effect, Estimates, Millis, Planner, Policy};

/// How long a computed [`NodeStatus`] is reused while the log does not grow.
const STATUS_LIFETIME_MS: Millis = 50;
const GAUGE_INTERVAL_MS: Millis = 1_000;
/// The clock starts here, so that the start of an adopted run is never before zero.
const CLOCK_ORIGIN_MS: Millis = 1 << 32;

pub(super) type PollSender = oneshot::Sender<Result<PollResponse, HttpError>>;

pub(super) struct State {
    pub now: Millis,
    started_at: Instant,
    key: PublicKey,
    policy: Policy,
    pub metrics: Arc<Metrics>,
    pub ledger: Ledger,
    /// When a replica last answered. `None` until the log is replayed.
    log_contact_at: Option<Millis>,
    /// The charter's schedulers, and this node's index among them.
    pub schedulers: Vec<Scheduler>,
    pub node: Option<NodeIndex>,
    pub dispatcher: Dispatcher,
    /// Each machine's unanswered poll, with its sequence.
    held_polls: HashMap<KeyIndex, (u64, PollSender)>,
    pub planner: Option<Planner>,
    /// What the next planner on this node starts from.
    pub estimates: Estimates,
    /// The other nodes' sessions with this node's planner.
    pub sessions: Sessions,
    /// Carries reports to another node's planner.
    pub report_sender: Option<mpsc::UnboundedSender<Vec<Report>>>,
    effect_sender: mpsc::UnboundedSender<Effect>,
    pub status_cache: StatusCache,
    node_status: (Millis, NodeStatus),
}

impl State {
    pub(super) fn new(
        genesis: &Charter,
        key: PublicKey,
        policy: Policy,
        metrics: Arc<Metrics>,
        effect_sender: mpsc::UnboundedSender<Effect>,
    ) -> Self {
        Self {
            now: CLOCK_ORIGIN_MS,
            started_at: Instant::now(),
            key,
            policy,
            metrics,
            ledger: Ledger::new(genesis),
            log_contact_at: None,
            schedulers: Vec::new(),
            node: None,
            dispatcher: Dispatcher::new(0, 0),
            held_polls: HashMap::new(),
            planner: None,
            estimates: Estimates::default(),
            sessions: Sessions::default(),
            report_sender: None,
            effect_sender,
            status_cache: StatusCache::default(),
            node_status: Default::default(),
        }
    }

    pub(super) fn read_clock(&mut self) {
        self.now = CLOCK_ORIGIN_MS + self.started_at.elapsed().as_millis() as Millis;
    }

    /// `log_size` is the size of the log at the replica that sent `entries`.
    pub(super) fn apply_entries(
        &mut self,
        entries: &[Entry],
        log_size: u64,
    ) -> Result<(), LedgerError> {
        for entry in entries {
            let change = self.ledger.apply_entry(entry)?;
            self.status_cache.handle_change(&change);
            if let Some(planner) = &mut self.planner {
                planner.handle_change(self.now, &self.ledger, &change);
            }
        }
        if self.log_contact_at.is_none() && self.ledger.get_size() < log_size {
            return Ok(());
        }
        self.log_contact_at = Some(self.now);
        let schedulers = &self.ledger.get_charter().services.schedulers;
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

    pub(super) fn start_planner(&mut self) {
        let Some(node) = self.node else { return };
        self.stop_planner();
        tracing::info!("this node is now the planner");
        self.metrics.takeovers.inc();
        let mut planner = Planner::new(
            self.now,
            &self.ledger,
            self.policy.clone(),
            self.estimates.clone(),
        );
        self.read_clock();
        planner.attach_node(self.now, node);
        self.dispatcher.report_snapshot(self.now);
        self.planner = Some(planner);
    }

    pub(super) fn stop_planner(&mut self) {
        if let Some(planner) = self.planner.take() {
            self.estimates = planner.get_estimates().clone();
        }
        self.sessions = Sessions::default();
        self.report_sender = None;
        self.node_status = Default::default();
    }

    pub(super) fn require_ready(&self) -> Result<NodeIndex, HttpError> {
        self.node
            .ok_or_else(|| HttpError::unavailable(super::routes::NOT_READY_MESSAGE))
    }

    /// `signer` has signed `poll`.
    pub(super) fn handle_poll(&mut self, signer: &PublicKey, poll: &Poll, sender: PollSender) {
        self.metrics.polls.inc();
        let builder = self.require_ready().and_then(|_| {
            (self
                .ledger
                .find_key(signer)
                .filter(|(_, key)| !key.is_revoked))
            .ok_or_else(|| {
                HttpError::forbidden(format!(
                    "key {signer} is not delegated by an operator, or is revoked"
                ))
            })
        });
        let (key, operator) = match builder {
            Ok((index, key)) => (index, key.operator),
            Err(error) => return drop(sender.send(Err(error))),
        };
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
    pub(super) fn handle_disconnect(&mut self, signer: &PublicKey, sequence: u64) {
        if let Some((key, _)) = self.ledger.find_key(signer)
            && self
                .held_polls
                .get(&key)
                .is_some_and(|poll| poll.0 == sequence && poll.1.is_closed())
        {
            self.held_polls.remove(&key);
            self.dispatcher.handle_disconnect(self.now, key);
        }
    }

    pub(super) fn handle_tick(&mut self) {
        self.dispatcher.handle_tick(self.now);
        if let Some(planner) = &mut self.planner {
            for node in self.sessions.expire_sessions(self.now) {
                tracing::warn!("scheduler node {node} stopped reporting");
                planner.detach_node(self.now, node);
            }
            planner.handle_tick(self.now, &self.ledger);
        }
        if self.now >= self.node_status.0 + GAUGE_INTERVAL_MS {
            self.get_node_status();
        }
    }

    pub(super) fn get_node_status(&mut self) -> NodeStatus {
        if self.now >= self.node_status.0 + STATUS_LIFETIME_MS {
            let status = NodeStatus {
                log_size: self.ledger.get_size(),
                log_silence_ms: self
                    .node
                    .and(self.log_contact_at)
                    .map(|time| self.now - time),
                ..self
                    .planner
                    .as_ref()
                    .map(|planner| planner.get_status(&self.ledger))
                    .unwrap_or_default()
            };
            self.metrics.set_gauges(&status);
            self.node_status = (self.now, status);
        }
        self.node_status.1.clone()
    }

    /// Moves messages between the state machines until neither has any.
    pub(super) fn flush(&mut self) {
        loop {
            for (key, response) in self.dispatcher.flush(self.now) {
                if let Some((_, sender)) = self.held_polls.remove(&key) {
                    let _ = sender.send(Ok(response));
                }
            }
            let reports = self.dispatcher.take_reports();
            let started_count = reports
                .iter()
                .filter(|report| matches!(report, Report::Started { .. }))
                .count();
            self.metrics.started_runs.inc_by(started_count as u64);
            let (Some(planner), Some(own_node)) = (&mut self.planner, self.node) else {
                if let Some(sender) = self.report_sender.as_ref().filter(|_| !reports.is_empty()) {
                    let _ = sender.send(reports);
                }
                return;
            };
            for report in reports {
                planner.handle_report(self.now, &self.ledger, own_node, report);
            }
            let mut has_own_orders = false;
            for effect in planner.flush(self.now, &self.ledger) {
                match effect {
                    Effect::Order(node, order) if node == own_node => {
                        has_own_orders = true;
                        self.dispatcher.handle_order(self.now, order);
                    }
                    Effect::Order(node, order) => self.sessions.push_order(node, order),
                    effect => drop(self.effect_sender.send(effect)),
                }
            }
            self.sessions.send_orders();
            if !has_own_orders {
                return;
            }
        }
    }
}
