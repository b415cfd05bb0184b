//! The node's HTTP handlers. Signatures are checked here, off the driver thread.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use hearth_api::heartbeat::{HEARTBEATS_PATH, Heartbeat};
use hearth_api::scheduler::{POLL_PATH, Poll, PollResponse};
use hearth_api::status::{
    LoggedStatus, MACHINES_PATH, NODE_STATUS_PATH, NodeStatus, RELEASES_PATH, ReleaseQuery,
    ReleaseStatus, StatusClient,
};
use hearth_core::{ChannelName, KeyIndex, PublicKey, Signed};
use hearth_io::wire::encode_compressed;
use hearth_io::{Borsh, HttpError, create_monitoring_router};
use tokio::sync::{Mutex, oneshot};

use crate::link::{ESTIMATES_PATH, EstimatesRequest, LINK_PATH, LinkRequest};
use crate::node::Node;
use crate::order_batch::OrderBatch;

pub(crate) const NOT_READY_MESSAGE: &str =
    "this node is replaying the log, or its key is not a scheduler of the charter";
const MAX_POLL_BYTES: usize = 1 << 20;
/// A snapshot of 25,000 busy machines takes about 4 MB.
const MAX_REPORT_BYTES: usize = 16 << 20;
/// A release report is charged this many times as long as it took. Anyone may ask for one, and
/// this keeps them to a fifth of the driver thread.
const REPORT_CHARGE_FACTOR: u32 = 5;
/// Reports wait only for the charge beyond this, so a few in a row are not delayed.
const REPORT_BURST: Duration = Duration::from_secs(4);

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) fn create_router(node: Arc<Node>) -> Router {
    let health_node = node.clone();
    let monitoring = create_monitoring_router(node.metrics.create_registry(), move || {
        let is_ready = health_node.metrics.is_ready.load(Relaxed);
        is_ready.then_some(()).ok_or(NOT_READY_MESSAGE)?;
        health_node.election.check_duties()?;
        Ok(health_node.election.check_planner_link()?)
    });
    let charged_until = Extension(Arc::new(Mutex::new(Instant::now())));
    Router::new()
        .route(
            POLL_PATH,
            post(handle_poll).layer(DefaultBodyLimit::max(MAX_POLL_BYTES)),
        )
        .route(
            LINK_PATH,
            post(handle_link_request).layer(DefaultBodyLimit::max(MAX_REPORT_BYTES)),
        )
        .route(HEARTBEATS_PATH, post(exchange_heartbeats))
        .route(ESTIMATES_PATH, post(get_estimates))
        .route(NODE_STATUS_PATH, get(get_node_status))
        .route(MACHINES_PATH, get(list_machines))
        .route(
            &format!("{RELEASES_PATH}/{{channel}}"),
            get(get_release_status).layer(charged_until),
        )
        .with_state(node)
        .merge(monitoring)
}

/// Tells the driver thread when a handler is dropped, because its connection closed.
struct DisconnectGuard<'a> {
    node: &'a Node,
    poll: Option<(PublicKey, u64)>,
}

impl Drop for DisconnectGuard<'_> {
    fn drop(&mut self) {
        if let Some((signer, sequence)) = self.poll {
            self.node
                .send_command(move |driver| driver.handle_disconnect(&signer, sequence));
        }
    }
}

async fn handle_poll(State(node): State<Arc<Node>>, Borsh(poll): Borsh<Signed<Poll>>) -> Response {
    let answer = answer_poll(&node, poll).await;
    // A builder that is refused or redirected polls another node next. Its idle connection would
    // hold one of this node's descriptors, and a refused builder would hold one on every node.
    let is_leaving = !matches!(&answer, Ok(response) if response.redirect_url.is_none());
    let headers = is_leaving.then_some([(header::CONNECTION, "close")]);
    (headers, answer.map(|body| encode_compressed(&body))).into_response()
}

async fn answer_poll(node: &Node, poll: Signed<Poll>) -> Result<PollResponse, HttpError> {
    (node.election.check_planner_link()).map_err(HttpError::unavailable)?;
    poll.verify(&node.network).map_err(HttpError::forbidden)?;
    let mut guard = DisconnectGuard {
        node,
        poll: Some((poll.signer, poll.body.sequence)),
    };
    let (sender, receiver) = oneshot::channel();
    node.send_command(move |driver| driver.handle_poll(&poll.signer, &poll.body, sender));
    let response = receiver.await;
    guard.poll = None;
    response.unwrap_or_else(|_| Ok(PollResponse::default()))
}

async fn handle_link_request(
    State(node): State<Arc<Node>>,
    Borsh(request): Borsh<Signed<LinkRequest>>,
) -> Result<Borsh<OrderBatch>, HttpError> {
    request
        .verify(&node.network)
        .map_err(HttpError::forbidden)?;
    match node
        .call(|driver| driver.handle_link_request(request))
        .await?
    {
        Some(receiver) => receiver
            .await
            .map(Borsh)
            .map_err(|_| HttpError::unavailable("the session has ended")),
        None => Ok(Borsh(OrderBatch::default())),
    }
}

async fn exchange_heartbeats(
    State(node): State<Arc<Node>>,
    Borsh(heartbeat): Borsh<Signed<Heartbeat>>,
) -> Borsh<Vec<Signed<Heartbeat>>> {
    Borsh(node.merge_heartbeats(&[heartbeat]))
}

/// Only schedulers may read the estimates, which say whom the planner trusts.
async fn get_estimates(
    State(node): State<Arc<Node>>,
    Borsh(request): Borsh<Signed<EstimatesRequest>>,
) -> Result<bytes::Bytes, HttpError> {
    request
        .verify(&node.network)
        .map_err(HttpError::forbidden)?;
    if !node
        .call(move |driver| {
            driver
                .state
                .get_registry()
                .get_charter()
                .is_scheduler(&request.signer)
        })
        .await
    {
        return Err(HttpError::forbidden(format!(
            "key {} is not a scheduler",
            request.signer
        )));
    }
    let bytes = node.encoded_estimates.borrow().clone();
    Ok(if bytes.starts_with(&request.body.known_checksum) {
        bytes::Bytes::new()
    } else {
        bytes
    })
}

async fn get_node_status(State(node): State<Arc<Node>>) -> Json<NodeStatus> {
    Json(node.call(|driver| driver.get_node_status()).await)
}

async fn list_machines(State(node): State<Arc<Node>>) -> Borsh<Vec<(KeyIndex, u64)>> {
    let machines = node.call(|driver| {
        let times = driver.poll_times.iter();
        Vec::from_iter(times.map(|(key, time)| (*key, driver.now - time)))
    });
    Borsh(machines.await)
}

/// Waits until the state holds every entry that was committed before the call, so that a node that
/// is cut off from the log gives no stale answer.
async fn catch_up_with_log(node: &Node) -> Result<(), HttpError> {
    (node.log.wait_until_applied(node.applied_size.subscribe(), CATCH_UP_TIMEOUT).await).then_some(()).ok_or_else(|| HttpError::unavailable(format!("the status is not known: this node did not catch up with the log within {CATCH_UP_TIMEOUT:?}")))
}

#[derive(serde::Deserialize)]
struct MirrorQuery {
    /// Reports every bound package as accepted, and none as installable.
    #[serde(default)]
    skip_mirrors: bool,
}

async fn get_release_status(
    State(node): State<Arc<Node>>,
    Extension(charged_until): Extension<Arc<Mutex<Instant>>>,
    Path(channel): Path<ChannelName>,
    Query(query): Query<ReleaseQuery>,
    Query(MirrorQuery { skip_mirrors }): Query<MirrorQuery>,
) -> Result<Json<ReleaseStatus>, HttpError> {
    catch_up_with_log(&node).await?;
    let mut charged_until = charged_until.lock_owned().await;
    let charge = charged_until.saturating_duration_since(Instant::now());
    tokio::time::sleep(charge.saturating_sub(REPORT_BURST)).await;
    node.call(|driver| driver.require_ready()).await?;
    let mirror_query = query.clone();
    let report = node.try_call(move |driver| {
        let started_at = Instant::now();
        let report = driver.report_release(&channel, &query);
        *charged_until =
            started_at.max(*charged_until) + started_at.elapsed() * REPORT_CHARGE_FACTOR;
        report
    });
    let status = report.await.map_err(HttpError::not_found)?;
    let log_size = *node.applied_size.borrow();
    let mut logged = LoggedStatus {
        regressions: Default::default(),
        log_size,
        status,
    };
    let mut availability = None;
    if !skip_mirrors {
        let http = node.http.clone();
        let client = node.call(|driver| {
            let registry = driver.state.get_registry();
            StatusClient::new(http, registry.get_charter_at(0), registry.get_charter())
        });
        availability = client
            .await
            .fetch_availability(&logged, &mirror_query)
            .await;
    }
    logged.status.apply_availability(availability.as_ref());
    Ok(Json(logged.status))
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;
    use hearth_core::{DrawPolicy, Platform, Scheduler, SecretKey};
    use hearth_io::wire::{encode, fetch_bytes};
    use hearth_io::{CancellationToken, ClientOptions, Listener, ServerLimits, build_client};
    use hearth_state::fixture::UnsignedLog;
    use tokio::sync::mpsc::unbounded_channel;

    use super::*;

    #[tokio::test]
    async fn refused_builders_leave_connections_for_other_requests() {
        let listen = ([127, 0, 0, 1], 0).into();
        let limits = ServerLimits {
            max_connections: 4,
            header_timeout: Duration::from_secs(3_600),
            ..ServerLimits::default()
        };
        let listener = Listener::bind(listen, None).unwrap().with_limits(limits);
        let (url, key) = (listener.get_url(), SecretKey::generate());
        let directory = tempfile::tempdir().unwrap();
        let mut genesis = UnsignedLog::new(&[], [], DrawPolicy::DEFAULT)
            .unwrap()
            .genesis;
        genesis.services.schedulers.push(Scheduler {
            url: url.clone(),
            key: key.public_key(),
        });
        let config = crate::Config {
            listen,
            tls: None,
            data_directory: directory.path().into(),
            trust_file: "unused".into(),
            key_file: "unused".into(),
            url_overrides: Default::default(),
            policy: Default::default(),
        };
        let effect_senders = crate::driver::EffectSenders {
            schedules: unbounded_channel().0,
            inputs: unbounded_channel().0,
            speculative_outputs: unbounded_channel().0,
        };
        let (node, _) = Node::start(config, &genesis, key, effect_senders).unwrap();
        let page = hearth_api::LogPage {
            start: 0,
            entries: Vec::new(),
            leaves: Vec::new(),
            log_size: 0,
        };
        node.try_call(move |driver| driver.apply_page(&page)).await;
        tokio::spawn(listener.serve(create_router(node.clone()), CancellationToken::new()));

        // Each client has its own connection pool, which outlives its request.
        let options = ClientOptions {
            read_timeout: Duration::from_secs(10),
            ..ClientOptions::default()
        };
        let clients = [(); 9].map(|()| build_client(&options).unwrap());
        for client in &clients[1..] {
            let poll = Poll {
                sequence: 1,
                platform: Platform::get_host(),
                profiles: Vec::new(),
                slot_count: 1,
                capacity: Default::default(),
                is_accepting_runs: true,
                active_runs: Vec::new(),
                finished_runs: Vec::new(),
            };
            let body = encode(&Signed::new(&node.network, &SecretKey::generate(), poll));
            let request = client.post([&url, POLL_PATH].concat()).body(body);
            let error = fetch_bytes(request, 1024).await.unwrap_err();
            assert_eq!(error.get_status(), Some(StatusCode::FORBIDDEN), "{error:?}");
        }
        let request = clients[0].get(format!("{url}/health"));
        assert_eq!(fetch_bytes(request, 1024).await.unwrap(), "ok\n");
    }
}
