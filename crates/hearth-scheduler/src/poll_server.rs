//! Everything that the dispatcher thread owns. It applies no log entry and runs no query, so neither
//! delays a poll.

use std::collections::HashMap;
use std::sync::Arc;

use hearth_api::fleet::BuilderVersion;
use hearth_api::scheduler::{Poll, PollResponse};
use hearth_core::{KeyIndex, OperatorId, PublicKey, Scheduler};
use hearth_io::HttpError;
use hearth_planner::protocol::{NodeIndex, Order, Report};
use hearth_planner::{Dispatcher, Millis};
use hearth_state::{BuilderKey, StoreError};
use tokio::sync::{mpsc, oneshot};

use crate::metrics::Metrics;
use crate::poll_limiter::PollLimiter;
use crate::routes::NOT_READY_MESSAGE;
use crate::worker::{Clock, StateMachine};

type PollSender = oneshot::Sender<Result<PollResponse, HttpError>>;

pub(crate) struct PollServer {
    clock: Clock,
    pub now: Millis,
    metrics: Arc<Metrics>,
    poll_limiter: Arc<PollLimiter>,
    builder_keys: HashMap<PublicKey, BuilderKey>,
    /// The charter's schedulers, and this node's index among them.
    schedulers: Vec<Scheduler>,
    node: Option<NodeIndex>,
    pub dispatcher: Dispatcher,
    /// Each machine's unanswered poll, with its sequence.
    held_polls: HashMap<KeyIndex, (u64, PollSender)>,
    /// When each machine last polled this node.
    pub poll_times: HashMap<KeyIndex, Millis>,
    /// What each machine's last poll reported.
    pub builder_versions: HashMap<KeyIndex, BuilderVersion>,
    /// Carries reports to the planner, on this node or on another.
    report_sender: Option<mpsc::UnboundedSender<Vec<Report>>>,
}

impl PollServer {
    pub(crate) fn new(metrics: Arc<Metrics>, poll_limiter: Arc<PollLimiter>) -> Self {
        let clock = Clock::new();
        Self {
            clock,
            now: clock.read_time(),
            metrics,
            poll_limiter,
            builder_keys: HashMap::new(),
            schedulers: Vec::new(),
            node: None,
            dispatcher: Dispatcher::new(0, 0),
            held_polls: HashMap::new(),
            poll_times: HashMap::new(),
            builder_versions: HashMap::new(),
            report_sender: None,
        }
    }

    pub(crate) fn update_key(&mut self, builder: BuilderKey) {
        self.poll_limiter
            .set_delegated(builder.key, !builder.is_revoked());
        self.builder_keys.insert(builder.key, builder);
    }

    /// Node indexes change, so the session ends. Builders report their runs again.
    pub(crate) fn set_schedulers(&mut self, schedulers: Vec<Scheduler>, node: Option<NodeIndex>) {
        self.schedulers = schedulers;
        self.node = node;
        self.dispatcher = Dispatcher::new(node.unwrap_or(0), rand::random());
        self.held_polls.clear();
        self.report_sender = None;
    }

    /// Sends a snapshot to `report_sender`, and then every change.
    pub(crate) fn start_session(&mut self, report_sender: mpsc::UnboundedSender<Vec<Report>>) {
        self.dispatcher.report_snapshot(self.now);
        self.report_sender = Some(report_sender);
    }

    pub(crate) fn handle_orders(&mut self, orders: Vec<Order>) {
        for order in orders {
            self.dispatcher.handle_order(self.now, order);
        }
    }

    pub(crate) fn find_builder(
        &self,
        signer: &PublicKey,
    ) -> Result<(KeyIndex, OperatorId), HttpError> {
        self.node
            .ok_or_else(|| HttpError::unavailable(NOT_READY_MESSAGE))?;
        let key = self.builder_keys.get(signer);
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
        if let Some(key) = self.builder_keys.get(signer).map(|key| key.index)
            && self
                .held_polls
                .get(&key)
                .is_some_and(|poll| poll.0 == sequence && poll.1.is_closed())
        {
            self.held_polls.remove(&key);
            self.dispatcher.handle_disconnect(self.now, key);
        }
    }
}

impl StateMachine for PollServer {
    fn read_clock(&mut self) {
        self.now = self.clock.read_time();
    }

    fn handle_tick(&mut self) -> Result<(), StoreError> {
        self.dispatcher.handle_tick(self.now);
        Ok(())
    }

    fn flush(&mut self) -> Result<bool, StoreError> {
        for (key, response) in self.dispatcher.flush(self.now) {
            if let Some((_, sender)) = self.held_polls.remove(&key) {
                let _ = sender.send(Ok(response));
            }
        }
        self.metrics
            .started_runs
            .inc_by(self.dispatcher.take_granted_lease_count());
        let reports = self.dispatcher.take_reports();
        if let Some(sender) = self.report_sender.as_ref().filter(|_| !reports.is_empty()) {
            let _ = sender.send(reports);
        }
        Ok(false)
    }
}
