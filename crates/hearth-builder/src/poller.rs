//! The loop that polls a scheduler and supervises the runs that it assigns.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use hearth_api::Backoff;
use hearth_api::closures::ClosureDecoder;
use hearth_api::scheduler::{
    ActiveRun, Assignment, FinishedRun, LeaseId, MAX_FINISHED_RUN_COUNT, MAX_POLL_RESPONSE_BYTES,
    POLL_PATH, POLL_WAIT_MS, Poll, PollResponse, REPLICAS_HASH_HEADER, RunPhase, RunResult,
};
use hearth_core::{ActionId, Level, Signed};
use hearth_io::version::{NodeVersion, VERSION_HEADER};
use hearth_io::wire::{encode, fetch_bytes, read_compressed};
use hearth_io::{CancellationToken, RequestBuilder, RequestError};
use reqwest::StatusCode;
use reqwest::header::HeaderValue;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use crate::caches::ListOffer;
use crate::run::BuildClock;
use crate::{Builder, Executor, Run};

/// For the head of a response, and for each chunk of its body.
const POLL_TIMEOUT: Duration = Duration::from_millis(POLL_WAIT_MS + 2_000);
/// The finished runs of a poll take 1 s at the lowest upload rate, and an eighth of a scheduler's limit.
const MAX_FINISHED_RUN_BYTES: usize = 128 << 10;
/// One poll waits at the scheduler while the next reports a finished run.
const MAX_POLLS_IN_FLIGHT: usize = 2;
/// After an assignment the next poll waits this long, so that a short run costs one poll, not two.
const SHORT_RUN_DELAY: Duration = Duration::from_millis(20);
/// A builder takes no new run while its link needs longer than this for its unfinished uploads.
const MAX_UPLOAD_BACKLOG: Duration = Duration::from_secs(60);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A scheduler refuses a key until an operator delegates to it, which may never happen.
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(10);
/// After this many consecutive failed polls, the charter may name other schedulers.
const FAILURES_PER_CHARTER_REFRESH: u32 = 20;
/// After this many consecutive failed polls, a drain no longer waits for a scheduler.
const MAX_DRAIN_FAILURE_COUNT: u32 = 8;
/// Spreads the requests of all builders after a change of the replicas.
const MAX_CHARTER_REFRESH_DELAY: Duration = Duration::from_secs(15);
/// Bounds the memory that a scheduler can make a builder use.
const MAX_ACTIVE_RUNS_PER_SLOT: usize = 64;
/// A builder that has had no run for this long frees the closure nodes that it has received.
const CLOSURE_RETENTION: Duration = Duration::from_secs(30);
/// Finished leases that are remembered, so that a delayed response does not restart one.
const FINISHED_LEASE_COUNT: usize = 256;

struct Lease {
    action: ActionId,
    level: Level,
    clock: BuildClock,
    cancel: CancellationToken,
}

/// A run that polls list although it has freed its slot.
struct EndedRun {
    run: FinishedRun,
    /// It has a strong count until the record and the uploads are done.
    publisher: Weak<()>,
    /// The sequence of the last poll that did not list the run as finished.
    last_sequence: u64,
}

struct AnsweredPoll {
    scheduler_url: String,
    replicas_hash: Option<HeaderValue>,
    sequence: u64,
    result: Result<PollResponse, RequestError>,
}

pub(crate) struct Poller<E> {
    builder: Builder,
    executor: Arc<E>,
    slots: Arc<Semaphore>,
    leases: BTreeMap<LeaseId, Lease>,
    runs: JoinSet<(FinishedRun, Weak<()>)>,
    ended_runs: Vec<EndedRun>,
    finished_leases: VecDeque<LeaseId>,
    closure_decoder: ClosureDecoder,
    closure_decoder_id: u64,
    /// When a poll last had runs to list.
    busy_at: Instant,
    polls: JoinSet<AnsweredPoll>,
    sequence: u64,
    answered_sequence: u64,
    /// The first poll of the current pause.
    paused_sequence: Option<u64>,
    scheduler_index: usize,
    /// The schedulers whose last poll timed out. See [`probe_scheduler`].
    timed_out_urls: BTreeSet<String>,
    /// Consecutive polls that failed or were redirected.
    failure_count: u32,
    /// The last value of [`REPLICAS_HASH_HEADER`].
    replicas_hash: Option<HeaderValue>,
    charter_refresh_at: Option<Instant>,
    failure_backoff: Backoff,
    /// For polls that were answered with 403.
    refusal_backoff: Backoff,
    /// When to send the next poll. `None` while the newest one in flight is up to date.
    next_poll_at: Option<Instant>,
}

async fn wait_for_response<T>(
    response: impl Future<Output = Result<T, RequestError>>,
) -> Result<T, RequestError> {
    let result = timeout(POLL_TIMEOUT, response).await;
    result.unwrap_or(Err(RequestError::TimedOut(POLL_TIMEOUT)))
}

/// Succeeds if the scheduler responds to `request`, with any status. A scheduler counts a machine as
/// online for each poll that arrives, so one whose responses are lost must receive no further poll.
async fn probe_scheduler(request: RequestBuilder) -> Result<(), RequestError> {
    match fetch_bytes(request, MAX_POLL_RESPONSE_BYTES).await {
        Err(error) if error.get_status().is_none() => Err(error),
        _ => Ok(()),
    }
}

impl<E: Executor> Poller<E> {
    pub(crate) fn new(builder: Builder, executor: Arc<E>) -> Self {
        Self {
            slots: Arc::new(Semaphore::new(builder.options.slot_count as usize)),
            closure_decoder: ClosureDecoder::with_pool(executor.get_node_pool()),
            builder,
            executor,
            leases: BTreeMap::new(),
            runs: JoinSet::new(),
            ended_runs: Vec::new(),
            finished_leases: VecDeque::new(),
            closure_decoder_id: rand::random(),
            busy_at: Instant::now(),
            polls: JoinSet::new(),
            sequence: 0,
            answered_sequence: 0,
            paused_sequence: None,
            scheduler_index: rand::random::<u16>().into(),
            timed_out_urls: BTreeSet::new(),
            failure_count: 0,
            replicas_hash: None,
            charter_refresh_at: None,
            failure_backoff: Backoff::new(FIRST_RETRY_DELAY, MAX_RETRY_DELAY),
            refusal_backoff: Backoff::new(FIRST_RETRY_DELAY, MAX_REFUSAL_DELAY),
            next_poll_at: Some(Instant::now()),
        }
    }

    /// Never returns. Dropping the future cancels every run.
    pub(crate) async fn poll_forever(mut self) {
        let mut suspensions = self.builder.suspension.subscribe();
        loop {
            let poll_at = self
                .next_poll_at
                .filter(|_| self.polls.len() < MAX_POLLS_IN_FLIGHT);
            tokio::select! {
                biased;
                _ = suspensions.changed() => {
                    self.paused_sequence = None;
                    self.request_poll();
                }
                Some(run) = self.runs.join_next() => self.finish_run(run.expect("run panicked")),
                Some(poll) = self.polls.join_next() => self.handle_poll(poll.expect("poll panicked")),
                () = wait_until(poll_at) => self.send_poll(),
            }
            self.builder
                .metrics
                .active_runs
                .set(self.leases.len() as i64);
            self.builder
                .is_poller_drained
                .store(self.is_drained(), Relaxed);
        }
    }

    /// A response repeats every assignment that the builder has not listed, so none follows the first
    /// response of a pause. Without a scheduler none arrives, and only publications are awaited.
    fn is_drained(&self) -> bool {
        let Some(paused_sequence) = self.paused_sequence.filter(|_| self.leases.is_empty()) else {
            return false;
        };
        if self.failure_count >= MAX_DRAIN_FAILURE_COUNT {
            self.ended_runs
                .iter()
                .all(|each| each.publisher.strong_count() == 0)
        } else {
            self.answered_sequence >= paused_sequence && self.ended_runs.is_empty()
        }
    }

    fn send_poll(&mut self) {
        let charter = self.builder.get_charter();
        let schedulers = &charter.services.schedulers;
        if schedulers.is_empty() {
            self.builder.log.request_charter_refresh();
            self.next_poll_at = Some(Instant::now() + MAX_RETRY_DELAY);
            return;
        }
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.sequence = (unix_time.as_micros() as u64).max(self.sequence + 1);
        let (finished_runs, deferred_runs) = self.list_ended_runs();
        if !self.leases.is_empty() || !self.ended_runs.is_empty() {
            self.busy_at = Instant::now();
        } else if self.polls.is_empty() && self.busy_at.elapsed() > CLOSURE_RETENTION {
            self.reset_closure_decoder();
        }
        let suspension = self.builder.suspension.borrow().clone();
        if suspension.is_paused {
            self.paused_sequence.get_or_insert(self.sequence);
        }
        let options = &self.builder.options;
        let describe_lease = |(id, lease): (&LeaseId, &Lease)| {
            let (phase, build_ms) = lease.clock.read_progress();
            ActiveRun {
                lease: *id,
                action: lease.action,
                level: lease.level,
                phase,
                build_ms,
            }
        };
        let backlog = self.builder.get_uploader().estimate_backlog();
        self.builder
            .metrics
            .upload_backlog_seconds
            .set(backlog.as_secs() as i64);
        let poll = Poll {
            sequence: self.sequence,
            platform: options.platform.clone(),
            profiles: self.builder.profiles.read().clone(),
            slot_count: self.builder.count_offered_slots(),
            capacity: options.capacity,
            is_accepting_runs: !suspension.is_paused
                && suspension.restriction.is_none()
                && backlog <= MAX_UPLOAD_BACKLOG
                && self.ended_runs.len() < MAX_FINISHED_RUN_COUNT / 2,
            active_runs: self
                .leases
                .iter()
                .map(describe_lease)
                .chain(deferred_runs)
                .collect(),
            finished_runs,
            closure_decoder_id: self.closure_decoder_id,
        };
        let url = options
            .url_overrides
            .resolve_url(&schedulers[self.scheduler_index % schedulers.len()].url);
        let body = encode(&Signed::new(&self.builder.network, &options.key, poll));
        let request = self
            .builder
            .http
            .post([&url, POLL_PATH].concat())
            .header(VERSION_HEADER, NodeVersion::get_own().to_string())
            .body(body);
        let sequence = self.sequence;
        let probe = self
            .timed_out_urls
            .contains(&url)
            .then(|| self.builder.http.get(format!("{url}/health")));
        self.polls.spawn(async move {
            let send_request = async {
                if let Some(probe) = probe {
                    wait_for_response(probe_scheduler(probe)).await?;
                }
                wait_for_response(async { Ok(request.send().await?) }).await
            };
            let (replicas_hash, result) = match send_request.await {
                Ok(response) => (
                    response.headers().get(REPLICAS_HASH_HEADER).cloned(),
                    read_compressed(response, MAX_POLL_RESPONSE_BYTES, POLL_TIMEOUT).await,
                ),
                Err(error) => (None, Err(error)),
            };
            AnsweredPoll {
                scheduler_url: url,
                replicas_hash,
                sequence,
                result,
            }
        });
        self.next_poll_at = None;
    }

    /// Drops the ended runs that are reported and published. Returns the others that fit in the poll
    /// `self.sequence`, unanswered ones first, and the remaining unanswered ones as active runs, since a
    /// scheduler takes an unlisted run for lost.
    fn list_ended_runs(&mut self) -> (Vec<FinishedRun>, Vec<ActiveRun>) {
        self.ended_runs.retain(|each| {
            each.last_sequence >= self.answered_sequence || each.publisher.strong_count() > 0
        });
        let mut finished_runs = Vec::new();
        let mut deferred_runs = Vec::new();
        let mut byte_count = 0;
        let (answered_runs, unanswered_runs): (Vec<_>, Vec<_>) = self
            .ended_runs
            .iter_mut()
            .partition(|each| each.last_sequence < self.answered_sequence);
        // The newest answered runs are the likeliest to have no record in the log yet.
        for EndedRun {
            run, last_sequence, ..
        } in unanswered_runs
            .into_iter()
            .chain(answered_runs.into_iter().rev())
        {
            if byte_count < MAX_FINISHED_RUN_BYTES {
                byte_count += encode(run).len();
                finished_runs.push(run.clone());
            } else if *last_sequence >= self.answered_sequence {
                *last_sequence = self.sequence;
                deferred_runs.push(ActiveRun {
                    lease: run.lease,
                    action: run.action,
                    level: run.level,
                    phase: RunPhase::Building,
                    build_ms: run.build_ms,
                });
            }
        }
        (finished_runs, deferred_runs)
    }

    /// Refreshes the charter after `replicas_hash` changes. An idle builder sends nothing to the
    /// replicas, and could otherwise outlast every URL that it knows.
    fn follow_replicas(&mut self, replicas_hash: HeaderValue) {
        let now = Instant::now();
        // The replicas can also change before the first answered poll.
        if self.replicas_hash.as_ref() != Some(&replicas_hash) {
            let delay = MAX_CHARTER_REFRESH_DELAY.mul_f64(rand::random());
            self.charter_refresh_at.get_or_insert(now + delay);
        }
        self.replicas_hash = Some(replicas_hash);
        if self.charter_refresh_at.take_if(|at| *at <= now).is_some() {
            self.builder.log.request_charter_refresh();
        }
    }

    fn handle_poll(&mut self, poll: AnsweredPoll) {
        if let Some(replicas_hash) = poll.replicas_hash {
            self.follow_replicas(replicas_hash);
        }
        match &poll.result {
            Err(RequestError::TimedOut(_)) => drop(self.timed_out_urls.insert(poll.scheduler_url)),
            Err(error) if error.get_status().is_none() => {}
            _ => drop(self.timed_out_urls.remove(&poll.scheduler_url)),
        }
        let mut response = match poll.result {
            Ok(response) => response,
            Err(error) => {
                let is_refused = error.get_status() == Some(StatusCode::FORBIDDEN);
                if !self.builder.metrics.is_disconnected.swap(true, Relaxed) {
                    tracing::warn!("cannot poll a scheduler: {:#}", anyhow::Error::from(error));
                }
                return self.switch_scheduler(self.scheduler_index + 1, is_refused);
            }
        };
        self.builder.metrics.is_disconnected.store(false, Relaxed);
        if let Some(url) = response.redirect_url {
            let charter = self.builder.get_charter();
            let index = charter
                .services
                .schedulers
                .iter()
                .position(|each| each.url == url);
            return self.switch_scheduler(index.unwrap_or(self.scheduler_index + 1), false);
        }
        let offer = response.cache_list_version.map(|version| ListOffer {
            scheduler_index: self.scheduler_index,
            version,
        });
        self.builder.record_list_offer(offer);
        if !response.assignments.is_empty() {
            let tasks = response.assignments.iter_mut().map(|each| &mut each.task);
            let decoder = &mut self.closure_decoder;
            if decoder.decode_closures(response.closures, tasks).is_err() {
                // The next response repeats the assignments with all their nodes.
                return self.switch_scheduler(self.scheduler_index, false);
            }
        }
        self.failure_count = 0;
        self.failure_backoff.reset();
        self.refusal_backoff.reset();
        let delay = if response.assignments.is_empty() {
            Duration::ZERO
        } else {
            SHORT_RUN_DELAY
        };
        self.answered_sequence = self.answered_sequence.max(poll.sequence);
        for assignment in response.assignments {
            let is_final = response.final_leases.contains(&assignment.lease);
            self.start_run(assignment, is_final);
        }
        for lease in response
            .cancelled_leases
            .iter()
            .filter_map(|id| self.leases.get(id))
        {
            lease.cancel.cancel();
        }
        if poll.sequence == self.sequence {
            self.next_poll_at.get_or_insert(Instant::now() + delay);
        }
    }

    fn reset_closure_decoder(&mut self) {
        self.closure_decoder = ClosureDecoder::with_pool(self.executor.get_node_pool());
        self.closure_decoder_id = rand::random();
    }

    /// Abandons the polls in flight. The next one repeats everything that they reported.
    fn switch_scheduler(&mut self, index: usize, is_refused: bool) {
        self.polls = JoinSet::new();
        // Their responses may have held closure nodes.
        self.reset_closure_decoder();
        self.scheduler_index = index;
        let delay = match self.failure_count {
            0 => Duration::ZERO,
            _ if is_refused => self.refusal_backoff.get_next_delay(),
            _ => self.failure_backoff.get_next_delay(),
        };
        self.next_poll_at = Some(Instant::now() + delay);
        self.failure_count += 1;
        if self
            .failure_count
            .is_multiple_of(FAILURES_PER_CHARTER_REFRESH)
        {
            self.builder.log.request_charter_refresh();
        }
    }

    fn start_run(&mut self, assignment: Assignment, is_final: bool) {
        let lease = assignment.lease;
        let level = assignment.task.build.level;
        let max_run_count = MAX_ACTIVE_RUNS_PER_SLOT * self.builder.options.slot_count as usize;
        if self.leases.contains_key(&lease)
            || self.finished_leases.contains(&lease)
            || self.leases.len() >= max_run_count
        {
            return;
        }
        let builder = self.builder.clone();
        // A pause waits for this borrow, so the status that it returns counts the run.
        let suspension = builder.suspension.borrow();
        if suspension.is_paused {
            let run = FinishedRun {
                lease,
                action: assignment.task.build.compute_action_id(),
                level,
                build_ms: 0,
                result: RunResult::Cancelled,
            };
            return self.finish_run((run, Weak::new()));
        }
        builder.metrics.active_runs.inc();
        drop(suspension);
        let mut run = Run::new(builder.clone(), assignment);
        // A failure at the serial level would make the action local.
        run.is_final = is_final && level == Level::Base;
        run.confirms_outputs = is_final && level == Level::Serial;
        let action = run.action;
        let cancel = run.cancel.clone();
        let clock = run.clock.clone();
        self.leases.insert(
            lease,
            Lease {
                action,
                level,
                clock: clock.clone(),
                cancel,
            },
        );
        let executor = self.executor.clone();
        let slots = self.slots.clone();
        self.runs.spawn(async move {
            let publisher = run.publisher.watch_lifetime();
            let result = run.complete(&*executor, slots).await;
            let run = FinishedRun {
                lease,
                action,
                level,
                build_ms: clock.read_progress().1,
                result,
            };
            (run, publisher)
        });
    }

    fn finish_run(&mut self, (run, publisher): (FinishedRun, Weak<()>)) {
        let metrics = &self.builder.metrics;
        match &run.result {
            RunResult::Completed(_) => metrics.completed_runs.inc(),
            _ => metrics.abandoned_runs.inc(),
        };
        self.leases.remove(&run.lease);
        if self.finished_leases.len() == FINISHED_LEASE_COUNT {
            self.finished_leases.pop_front();
        }
        self.finished_leases.push_back(run.lease);
        self.ended_runs.push(EndedRun {
            run,
            publisher,
            last_sequence: self.sequence,
        });
        self.request_poll();
    }

    fn request_poll(&mut self) {
        // A retry keeps its backoff.
        if self.failure_count == 0 || self.next_poll_at.is_none() {
            self.next_poll_at = Some(Instant::now());
        }
    }
}

/// Completes at `deadline`, without the timer's millisecond rounding if it has passed.
async fn wait_until(deadline: Option<Instant>) {
    match deadline {
        Some(deadline) if deadline <= Instant::now() => {}
        Some(deadline) => tokio::time::sleep_until(deadline).await,
        None => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::builder::tests::{UnusedExecutor, create_builder};

    #[tokio::test]
    async fn large_results_are_each_reported_in_polls_of_bounded_size() {
        let mut poller = Poller::new(create_builder("", None), Arc::new(UnusedExecutor));
        for index in 0..100 {
            let run = FinishedRun {
                lease: LeaseId(index),
                action: ActionId([index as u8; 32]),
                level: Level::Base,
                build_ms: 1,
                result: RunResult::HostError("x".repeat(640 * index as usize)),
            };
            poller.finish_run((run, Weak::new()));
        }
        let mut reported_leases = Vec::new();
        for sequence in 1..100 {
            poller.sequence = sequence;
            let (finished_runs, deferred_runs) = poller.list_ended_runs();
            assert!(encode(&finished_runs).len() < 2 * MAX_FINISHED_RUN_BYTES);
            assert_eq!(
                reported_leases.len() + finished_runs.len() + deferred_runs.len(),
                100
            );
            if sequence.is_multiple_of(2) {
                poller.answered_sequence = sequence;
                reported_leases.extend(finished_runs.iter().map(|run| run.lease.0));
            }
        }
        assert_eq!(reported_leases, Vec::from_iter(0..100));
    }

    #[tokio::test]
    async fn answered_runs_with_pending_uploads_defer_no_later_run() {
        let mut poller = Poller::new(create_builder("", None), Arc::new(UnusedExecutor));
        let publisher = Arc::new(());
        for index in 0..10 {
            let run = FinishedRun {
                lease: LeaseId(index),
                action: ActionId([index as u8; 32]),
                level: Level::Base,
                build_ms: 1,
                result: RunResult::HostError("x".repeat(60_000)),
            };
            poller.finish_run((run.clone(), Arc::downgrade(&publisher)));
            poller.sequence += 1;
            let (finished_runs, deferred_runs) = poller.list_ended_runs();
            assert_eq!(deferred_runs.len(), 0);
            assert!(finished_runs.contains(&run));
            assert!(encode(&finished_runs).len() < 2 * MAX_FINISHED_RUN_BYTES);
            poller.answered_sequence = poller.sequence;
        }
    }

    #[tokio::test]
    async fn response_may_outlast_the_timeout_while_its_chunks_arrive() {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};

        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let mut poller = Poller::new(create_builder(&url, None), Arc::new(UnusedExecutor));
        poller.send_poll();
        let (mut stream, _) = listener.accept().await.unwrap();
        assert!(stream.read(&mut [0; 4096]).await.unwrap() > 0);
        let body = hearth_io::wire::encode_compressed(&PollResponse::default());
        let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", body.len());
        stream.write_all(head.as_bytes()).await.unwrap();
        for byte in &body {
            tokio::time::sleep(POLL_TIMEOUT.mul_f64(1.1 / body.len() as f64)).await;
            stream.write_all(&[*byte]).await.unwrap();
        }
        let poll = poller.polls.join_next().await.unwrap().unwrap();
        assert_eq!(poll.result.unwrap(), PollResponse::default());
    }

    #[tokio::test(start_paused = true)]
    async fn only_refusals_back_off_beyond_one_second() {
        for (is_refused, max_delay) in [(false, MAX_RETRY_DELAY), (true, MAX_REFUSAL_DELAY)] {
            let mut poller = Poller::new(create_builder("", None), Arc::new(UnusedExecutor));
            let delays = Vec::from_iter((0..1_000).map(|_| {
                poller.switch_scheduler(0, is_refused);
                poller.next_poll_at.unwrap() - Instant::now()
            }));
            assert_eq!(delays[0], Duration::ZERO);
            let longest_delay = delays.into_iter().max().unwrap();
            assert!(
                (max_delay / 2..=max_delay).contains(&longest_delay),
                "{longest_delay:?}"
            );
        }
    }
}
