//! Drives [`Election`]: exchanges heartbeats, exercises the duties and assumes the chosen role.
//!
//! Heartbeats do not pass through the driver thread, so a backlog there deposes no planner.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use bytes::Bytes;
use futures::future::join_all;
use hearth_api::Backoff;
use hearth_api::heartbeat::{HEARTBEATS_PATH, Heartbeat, HeartbeatTable};
use hearth_api::mirror::HAS_BLOBS_PATH;
use hearth_core::{BlobId, Charter, Scheduler, Signed};
use hearth_io::wire::{encode, fetch_borsh, fetch_bytes};
use hearth_planner::Millis;
use hearth_planner::election::{Duty, Election, HEARTBEAT_INTERVAL_MS, Role, STALL_TIMEOUT_MS};
use hearth_planner::protocol::NodeIndex;
use hearth_transfer::COPY_COUNT;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::link;
use crate::node::Node;

/// The pause between two requests that only show that a duty can be done.
pub(crate) const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Marks a heartbeat whose sender got no response to its previous one.
pub(crate) const RETRY_HEADER: &str = "hearth-retry";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a driver thread that computes may delay one command. Beyond it, an endless loop is likelier than load.
const MAX_BUSY_DURATION: Duration = Duration::from_secs(60);
/// The share of a core from which that thread counts as computing. Between reads of a slow disk it uses less.
const MIN_BUSY_SHARE: f64 = 0.01;
const RESIGNATION_TIMEOUT: Duration = Duration::from_secs(1);
const RESIGNATION_CHECK_INTERVAL: Duration = Duration::from_millis(20);
const MAX_RESPONSE_BYTES: usize = 1 << 20;
const FIRST_SESSION_DELAY: Duration = Duration::from_millis(50);
const MAX_SESSION_DELAY: Duration = Duration::from_secs(1);

/// This node's part in the election among one list of schedulers.
struct Candidate {
    schedulers: Vec<Scheduler>,
    election: Election,
    heartbeats: HeartbeatTable,
}

/// Empty until the node has replayed the log, and while it is not a scheduler of the charter.
pub(crate) struct SharedElection {
    started_at: Instant,
    candidate: Mutex<Option<Candidate>>,
}

impl SharedElection {
    pub(crate) fn new() -> Self {
        Self {
            started_at: Instant::now(),
            candidate: Mutex::default(),
        }
    }

    fn with_candidate<T>(&self, update: impl FnOnce(&mut Candidate, Millis) -> T) -> Option<T> {
        let mut candidate = self.candidate.lock();
        Some(update(candidate.as_mut()?, self.read_clock()))
    }

    fn read_clock(&self) -> Millis {
        self.started_at.elapsed().as_millis() as Millis
    }

    pub(crate) fn record_progress(&self, duty: Duty) {
        self.with_candidate(|candidate, now| candidate.election.record_progress(now, duty));
    }

    /// Returns once another node plans or none can, and at the latest after [`RESIGNATION_TIMEOUT`].
    pub(crate) async fn resign_role(&self) {
        let deadline = Instant::now() + RESIGNATION_TIMEOUT;
        let resign = |candidate: &mut Candidate, now| candidate.election.resign_role(now);
        while self.with_candidate(resign) == Some(true) && Instant::now() < deadline {
            sleep(RESIGNATION_CHECK_INTERVAL).await;
        }
    }

    pub(crate) fn record_session_contact(&self) {
        self.with_candidate(|candidate, now| candidate.election.record_session_contact(now));
    }

    pub(crate) fn record_poll(&self) {
        self.with_candidate(|candidate, now| candidate.election.record_poll(now));
    }

    pub(crate) fn check_planner_link(&self) -> Result<(), &'static str> {
        match self.with_candidate(|candidate, now| candidate.election.is_cut_from_planner(now)) {
            Some(true) => Err("this node cannot reach the planner"),
            _ => Ok(()),
        }
    }

    pub(crate) fn check_isolation(&self) -> Result<(), &'static str> {
        match self.with_candidate(|candidate, now| candidate.election.is_isolated(now)) {
            Some(true) => Err("this node is cut off from the log and from another scheduler"),
            _ => Ok(()),
        }
    }

    pub(crate) fn check_reachability(&self) -> Result<(), &'static str> {
        match self.with_candidate(|candidate, now| candidate.election.is_unreachable(now)) {
            Some(true) => Err("no other scheduler can reach this node"),
            _ => Ok(()),
        }
    }

    pub(crate) fn check_builder_links(&self) -> Result<(), &'static str> {
        match self.with_candidate(|candidate, _| candidate.election.is_cut_from_builders()) {
            Some(true) => Err(
                "this node lacks operators for a quorum, and builders poll a scheduler that cannot reach it",
            ),
            _ => Ok(()),
        }
    }

    pub(crate) fn check_mirror_links(&self) -> Result<(), &'static str> {
        match self.with_candidate(|candidate, now| candidate.election.is_cut_from_mirrors(now)) {
            Some(true) => Err(
                "this node cannot query three or more mirrors, and another scheduler reaches more",
            ),
            _ => Ok(()),
        }
    }

    fn describe_handover_cause(&self) -> &'static str {
        self.check_duties()
            .and(self.check_reachability())
            .and(self.check_mirror_links())
            .and(self.check_builder_links())
            .err()
            .unwrap_or("it is stopping, or another node took over while it seemed lost")
    }

    pub(crate) fn check_duties(&self) -> Result<(), &'static str> {
        let duty = self
            .with_candidate(|candidate, now| candidate.election.list_stalled_duties(now).last());
        match duty.flatten() {
            Some(Duty::QueryMirror) => Err("this node cannot query any mirror"),
            Some(Duty::AppendToLog) => Err("this node cannot append to the log"),
            Some(Duty::ReadLog) => Err("this node cannot follow the log"),
            None => Ok(()),
        }
    }
}

impl Node {
    /// Awaits `reply` from the driver thread. While that thread computes, the delay is load that a
    /// successor would have too, and counts as progress. While it is blocked, as on its disk, it does not.
    pub(crate) async fn wait_for_driver<T>(&self, reply: impl Future<Output = T>) -> T {
        let record_progress = async {
            let deadline = Instant::now() + MAX_BUSY_DURATION;
            sleep(PROBE_INTERVAL).await;
            while Instant::now() < deadline {
                let cpu_time = self.driver.read_cpu_time();
                sleep(PROBE_INTERVAL).await;
                if self.driver.read_cpu_time() >= cpu_time + PROBE_INTERVAL.mul_f64(MIN_BUSY_SHARE)
                {
                    self.election.record_progress(Duty::ReadLog);
                }
            }
            std::future::pending::<Infallible>().await
        };
        tokio::select! {
            biased;
            value = reply => value,
            never = record_progress => match never {},
        }
    }

    /// Notes that this node is reachable, if another scheduler signed `heartbeat`.
    pub(crate) fn record_inbound_contact(&self, heartbeat: &Signed<Heartbeat>) {
        self.election.with_candidate(|candidate, now| {
            if heartbeat.signer != self.key.public_key()
                && candidate
                    .schedulers
                    .iter()
                    .any(|each| each.key == heartbeat.signer)
                && heartbeat.verify(&self.network).is_ok()
            {
                candidate.election.record_inbound_contact(now);
            }
        });
    }

    /// Returns the newest heartbeat of each scheduler, `received` included.
    pub(crate) fn merge_heartbeats(
        &self,
        received: &[Signed<Heartbeat>],
    ) -> Vec<Signed<Heartbeat>> {
        let merge = |candidate: &mut Candidate, now| {
            let Candidate {
                schedulers,
                election,
                heartbeats,
            } = candidate;
            for heartbeat in received.iter().take(schedulers.len()) {
                if let Some(index) =
                    heartbeats.insert_heartbeat(&self.network, schedulers, heartbeat)
                {
                    election.handle_heartbeat(now, index as NodeIndex, heartbeat.body);
                }
            }
            heartbeats.list_heartbeats(schedulers)
        };
        self.election.with_candidate(merge).unwrap_or_default()
    }
}

pub(crate) async fn hold_elections_forever(node: &Node) -> Infallible {
    let mut charters = node.charter.subscribe();
    loop {
        let charter = charters.borrow_and_update().clone();
        let schedulers =
            charter.map_or_else(Vec::new, |charter| charter.services.schedulers.clone());
        let index = schedulers
            .iter()
            .position(|each| each.key == node.key.public_key());
        let index = index.and_then(|index| NodeIndex::try_from(index).ok());
        *node.election.candidate.lock() = index.map(|index| Candidate {
            election: Election::new(node.election.read_clock(), index, schedulers.len()),
            schedulers: schedulers.clone(),
            heartbeats: HeartbeatTable::default(),
        });
        let role = watch::Sender::new(Role::Standby);
        let heartbeat = watch::Sender::default();
        let take_part = async {
            tokio::select! {
                never = tick_forever(node, &role, &heartbeat) => never,
                never = assume_roles_forever(node, &schedulers, &role) => never,
                never = contact_peers_forever(node, &heartbeat) => never,
                never = probe_log_forever(node) => never,
            }
        };
        let has_other_schedulers = |charter: &Option<std::sync::Arc<Charter>>| {
            charter
                .as_ref()
                .is_some_and(|charter| charter.services.schedulers != schedulers)
        };
        tokio::select! {
            never = take_part, if index.is_some() => match never {},
            _ = charters.wait_for(has_other_schedulers) => {}
        }
        node.driver.send_command(|driver| driver.stop_planner());
    }
}

async fn tick_forever(
    node: &Node,
    role: &watch::Sender<Role>,
    body: &watch::Sender<Bytes>,
) -> Infallible {
    let mut unreachable_peers = Vec::new();
    loop {
        let list_peers =
            |candidate: &mut Candidate, now| candidate.election.list_unreachable_peers(now);
        let peers = node.election.with_candidate(list_peers).unwrap_or_default();
        if peers != unreachable_peers {
            unreachable_peers.clone_from(&peers);
            node.poll_server
                .send_command(|server| server.dispatcher.set_unreachable_nodes(peers));
        }
        let machine_count = node.metrics.get_machine_count();
        let tick = |candidate: &mut Candidate, now| {
            candidate
                .election
                .set_lacks_quorum(node.metrics.lacks_quorum.load(Relaxed));
            candidate.election.handle_tick(now, machine_count)
        };
        if let Some((chosen_role, heartbeat)) = node.election.with_candidate(tick) {
            if *role.borrow() == Role::Planner && chosen_role != Role::Planner {
                let cause = node.election.describe_handover_cause();
                tracing::info!("this node is no longer the planner: {cause}");
            }
            role.send_if_modified(|role| std::mem::replace(role, chosen_role) != chosen_role);
            let heartbeat = Signed::new(&node.network, &node.key, heartbeat);
            body.send_replace(encode(&heartbeat).into());
            node.merge_heartbeats(&[heartbeat]);
        }
        sleep(Duration::from_millis(HEARTBEAT_INTERVAL_MS)).await;
    }
}

async fn assume_roles_forever(
    node: &Node,
    schedulers: &[Scheduler],
    role: &watch::Sender<Role>,
) -> Infallible {
    let mut roles = role.subscribe();
    loop {
        let role = *roles.borrow_and_update();
        let assume_role = async {
            node.driver.call(|driver| driver.stop_planner()).await;
            match role {
                Role::Planner => {
                    start_planner(node).await;
                    link::run_own_session(node).await;
                }
                Role::Dispatcher(index) => {
                    let url = &schedulers[usize::from(index)].url;
                    keep_session(node, &node.config.url_overrides.resolve_url(url)).await;
                }
                Role::Standby => {}
            }
            std::future::pending::<Infallible>().await
        };
        tokio::select! {
            never = assume_role => match never {},
            _ = roles.changed() => {}
        }
    }
}

/// The start counts as progress however long it takes, because a successor would need as long.
async fn start_planner(node: &Node) {
    let mut start = std::pin::pin!(node.driver.try_call(|driver| driver.start_planner()));
    while tokio::time::timeout(PROBE_INTERVAL, &mut start)
        .await
        .is_err()
    {
        node.election.record_progress(Duty::ReadLog);
    }
}

async fn keep_session(node: &Node, url: &str) -> Infallible {
    let mut backoff = Backoff::new(FIRST_SESSION_DELAY, MAX_SESSION_DELAY);
    loop {
        let result = tokio::select! {
            result = link::run_session(node, url) => result,
            never = probe_planner_forever(node, url) => match never {},
        };
        if let Err(error) = result {
            tracing::warn!("the session with the planner at {url} ended: {error:#}");
        }
        backoff.wait().await;
    }
}

/// A planner whose driver thread is busy still answers this, and so is not sent the node's builders.
async fn probe_planner_forever(node: &Node, url: &str) -> Infallible {
    loop {
        sleep(PROBE_INTERVAL).await;
        let request = node
            .http
            .get(format!("{url}/health"))
            .timeout(REQUEST_TIMEOUT);
        if fetch_bytes(request, MAX_RESPONSE_BYTES).await.is_ok() {
            node.election.record_session_contact();
        }
    }
}

/// Each peer has its own loop with one request in flight, so a silent peer delays no other.
async fn contact_peers_forever(node: &Node, heartbeat: &watch::Sender<Bytes>) -> Infallible {
    let mut charters = node.charter.subscribe();
    loop {
        let charter = charters.borrow_and_update().clone();
        let contact_peers = async {
            if let Some(charter) = &charter {
                tokio::join!(
                    send_heartbeats(node, charter, heartbeat),
                    probe_mirrors(node, charter)
                );
            }
            std::future::pending::<Infallible>().await
        };
        tokio::select! {
            never = contact_peers => match never {},
            _ = charters.changed() => {}
        }
    }
}

async fn send_heartbeats(node: &Node, charter: &Charter, heartbeat: &watch::Sender<Bytes>) {
    let schedulers = &charter.services.schedulers;
    if schedulers.len() == 1 {
        return;
    }
    let send_to_peer = async |url: &String| {
        let url = node.config.url_overrides.resolve_url(url) + HEARTBEATS_PATH;
        let mut bodies = heartbeat.subscribe();
        let mut has_failed = false;
        loop {
            let body = bodies.borrow_and_update().clone();
            let mut request = node.http.post(&url).timeout(REQUEST_TIMEOUT).body(body);
            if has_failed {
                request = request.header(RETRY_HEADER, "1");
            }
            let result = fetch_borsh::<Vec<_>>(request, MAX_RESPONSE_BYTES).await;
            has_failed = result.is_err();
            if let Ok(received) = result {
                node.merge_heartbeats(&received);
            }
            let _ = bodies.changed().await;
        }
    };
    let others = schedulers
        .iter()
        .filter(|scheduler| scheduler.key != node.key.public_key());
    let urls = others
        .map(|scheduler| &scheduler.url)
        .chain(charter.replicas.iter().map(|replica| &replica.url));
    join_all(Vec::from_iter(urls.map(send_to_peer))).await;
}

async fn probe_mirrors(node: &Node, charter: &Charter) {
    let urls = &charter.services.mirror_urls;
    // A mirror is silent until its first answer, so a restarted node does not outrank the planner.
    let silence_times = Mutex::new(vec![0; urls.len()]);
    let probe_mirror = async |(index, url): (usize, &String)| {
        let url = node.config.url_overrides.resolve_url(url) + HAS_BLOBS_PATH;
        loop {
            let request = node.http.post(&url).timeout(REQUEST_TIMEOUT);
            let request = request.body(encode(&Vec::<BlobId>::new()));
            // An overloaded mirror sheds every node's queries, so a handover would not help.
            let result = fetch_bytes(request, MAX_RESPONSE_BYTES).await;
            if result
                .err()
                .is_none_or(|error| error.get_status() == Some(StatusCode::TOO_MANY_REQUESTS))
            {
                node.election.record_progress(Duty::QueryMirror);
                silence_times.lock()[index] = node.election.read_clock() + STALL_TIMEOUT_MS;
            }
            sleep(PROBE_INTERVAL).await;
        }
    };
    let update_deficit = async {
        loop {
            // A charter without mirrors has none to query.
            if urls.is_empty() {
                node.election.record_progress(Duty::QueryMirror);
            }
            sleep(PROBE_INTERVAL).await;
            node.election.with_candidate(|candidate, now| {
                let silent_count = silence_times
                    .lock()
                    .iter()
                    .filter(|time| **time <= now)
                    .count();
                candidate
                    .election
                    .set_mirror_deficit(silent_count.saturating_sub(COPY_COUNT - 1));
            });
        }
    };
    let probes = join_all(Vec::from_iter(urls.iter().enumerate().map(probe_mirror)));
    tokio::join!(probes, update_deficit);
}

/// An empty page proves nothing, because a replica that is cut off serves one too.
async fn probe_log_forever(node: &Node) -> Infallible {
    loop {
        let applied_size = node.applied_size.subscribe();
        if node
            .log
            .wait_until_applied(applied_size, REQUEST_TIMEOUT)
            .await
        {
            // The driver thread must be alive too.
            node.wait_for_driver(node.driver.call(|_| ())).await;
            node.election.record_progress(Duty::ReadLog);
        }
        sleep(PROBE_INTERVAL).await;
    }
}
