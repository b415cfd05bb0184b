//! The node's HTTP handlers. Signatures are checked here, off the dispatcher thread.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::extract::{ConnectInfo, DefaultBodyLimit, Request, State};
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Extension, Router};
use hearth_api::fleet::BuilderVersion;
use hearth_api::heartbeat::{HEARTBEATS_PATH, Heartbeat};
use hearth_api::scheduler::{POLL_PATH, Poll, PollResponse, REPLICAS_HASH_HEADER};
use hearth_core::{PublicKey, Signed, hash_in_domain};
use hearth_io::metrics::register_host_metrics;
use hearth_io::version::{NodeVersion, VERSION_HEADER};
use hearth_io::wire::encode_compressed;
use hearth_io::{Borsh, HttpError, create_monitoring_router};
use hearth_transfer::run_blocking;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::sleep;

use crate::election::RETRY_HEADER;
use crate::link::{ESTIMATES_PATH, EstimatesRequest, LINK_PATH, LinkRequest};
use crate::node::Node;
use crate::order_batch::OrderBatch;
use crate::poll_limiter::{Admission, MAX_POLL_BYTES, REFUSAL_DELAY};

pub(crate) const NOT_READY_MESSAGE: &str =
    "this node is replaying the log, or its key is not a scheduler of the charter";
/// A snapshot of 25,000 busy machines takes about 4 MB.
pub(crate) const MAX_REPORT_BYTES: usize = 16 << 20;
/// The memory for polls that wait for the dispatcher thread. Beyond it the node answers 429.
const MAX_QUEUED_POLL_BYTES: usize = 64 << 20;
/// A poll counts for at least this, so that a full queue is about a second of work.
const MIN_POLL_CHARGE_BYTES: usize = 2 << 10;

pub(crate) fn create_router(node: Arc<Node>) -> Router {
    let health_node = node.clone();
    let mut registry = node.metrics.create_registry();
    let config = &node.config;
    register_host_metrics(&mut registry, &config.data_directory, config.tls.as_ref());
    let monitoring = create_monitoring_router(registry, move || {
        health_node
            .log
            .check_divergence()
            .map_err(|error| error.to_string())?;
        let is_ready = health_node.metrics.is_ready.load(Relaxed);
        is_ready.then_some(()).ok_or(NOT_READY_MESSAGE)?;
        health_node.election.check_duties()?;
        health_node.election.check_mirror_links()?;
        health_node.election.check_reachability()?;
        health_node.election.check_builder_links()?;
        Ok(health_node.election.check_planner_link()?)
    });
    let poll_memory = Extension(Arc::new(Semaphore::new(MAX_QUEUED_POLL_BYTES)));
    let log = node.log.clone();
    Router::new()
        .route(
            hearth_api::log::KNOWN_AMENDMENTS_PATH,
            axum::routing::get(async move || log.encode_amendments()),
        )
        .route(
            POLL_PATH,
            post(handle_poll).layer((DefaultBodyLimit::max(MAX_POLL_BYTES), poll_memory)),
        )
        .route(
            LINK_PATH,
            post(handle_link_request).layer(DefaultBodyLimit::max(MAX_REPORT_BYTES)),
        )
        .route(HEARTBEATS_PATH, post(exchange_heartbeats))
        .route(ESTIMATES_PATH, post(get_estimates))
        .merge(crate::queries::create_router())
        .merge(crate::caches::create_router())
        .with_state(node)
        .merge(monitoring)
}

/// Tells the dispatcher thread when a handler is dropped, because its connection closed.
struct DisconnectGuard<'a> {
    node: &'a Node,
    poll: Option<(PublicKey, u64)>,
}

impl Drop for DisconnectGuard<'_> {
    fn drop(&mut self) {
        if let Some((signer, sequence)) = self.poll {
            self.node
                .poll_server
                .send_command(move |server| server.handle_disconnect(&signer, sequence));
        }
    }
}

async fn handle_poll(
    State(node): State<Arc<Node>>,
    Extension(memory): Extension<Arc<Semaphore>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    request: Request,
) -> Result<Response, HttpError> {
    let header = request.headers().get(VERSION_HEADER);
    let version = header.and_then(|value| value.to_str().ok()?.parse().ok());
    let (poll, body_permit): (Signed<Poll>, _) =
        node.poll_limiter.read_body(peer.ip(), request).await?;
    let signer = poll.signer;
    let decoder_id = poll.body.closure_decoder_id;
    let mut answer = answer_poll(&node, peer, memory, poll, version, body_permit).await;
    if let Ok(response) = &mut answer {
        node.closures
            .lock()
            .encode_response(signer, decoder_id, response);
    }
    // A builder that is refused or redirected polls another node next. Its idle connection would
    // hold one of this node's descriptors, and a refused builder would hold one on every node.
    let is_leaving = !matches!(&answer, Ok(response) if response.redirect_url.is_none());
    let headers = is_leaving.then_some([(header::CONNECTION, "close")]);
    let hash = hash_in_domain("replica-list", &node.log.get_charter().replicas);
    let hash_header = [(
        REPLICAS_HASH_HEADER,
        u32::from_le_bytes(std::array::from_fn(|index| hash[index])),
    )];
    Ok((
        headers,
        hash_header,
        answer.map(|body| encode_compressed(&body)),
    )
        .into_response())
}

async fn answer_poll(
    node: &Arc<Node>,
    peer: SocketAddr,
    memory: Arc<Semaphore>,
    poll: Signed<Poll>,
    version: Option<NodeVersion>,
    body_permit: Option<OwnedSemaphorePermit>,
) -> Result<PollResponse, HttpError> {
    let limiter = node.poll_limiter.clone();
    let refusal = limiter.check_sender(peer, &poll.signer);
    match refusal.unwrap_or_else(|| limiter.check_poll(&poll.signer, poll.body.sequence)) {
        Admission::Delayed(delay) if delay.is_zero() => {}
        Admission::Delayed(delay) => sleep(delay).await,
        Admission::Outdated => return Ok(add_cache_list_version(node, PollResponse::default())),
        Admission::Refused(reason) => {
            drop((poll, body_permit));
            sleep(REFUSAL_DELAY).await;
            return Err(HttpError::overloaded(reason));
        }
    }
    let charge = borsh::object_length(&poll)
        .unwrap_or(0)
        .max(MIN_POLL_CHARGE_BYTES);
    let permit = memory.try_acquire_many_owned(charge as u32).map_err(|_| {
        HttpError::overloaded(format!(
            "{MAX_QUEUED_POLL_BYTES} bytes of polls are waiting"
        ))
    })?;
    let verification = poll.verify(&node.network);
    limiter.record_signature_check(peer, &poll.signer, verification.is_ok());
    verification.map_err(HttpError::forbidden)?;
    drop(body_permit);
    let availability = node
        .election
        .check_planner_link()
        .and(node.election.check_isolation());
    let mut guard = DisconnectGuard {
        node,
        poll: availability
            .is_ok()
            .then_some((poll.signer, poll.body.sequence)),
    };
    let shared_node = node.clone();
    let (sender, receiver) = oneshot::channel();
    node.poll_server.send_command(move |server| {
        if let Ok((key, operator)) = server.find_builder(&poll.signer) {
            server.builder_versions.insert(
                key,
                BuilderVersion {
                    key,
                    operator,
                    version,
                },
            );
            shared_node.election.record_poll();
            limiter.charge_poll((poll.signer, operator), poll.body.sequence, charge);
        }
        // A builder that has given up repeats everything in its next poll.
        if availability.is_ok() && !sender.is_closed() {
            server.handle_poll(&poll.signer, &poll.body, sender);
        }
        drop(permit);
    });
    availability.map_err(HttpError::unavailable)?;
    let response = receiver.await;
    guard.poll = None;
    let response = response.unwrap_or_else(|_| Ok(PollResponse::default()))?;
    Ok(add_cache_list_version(node, response))
}

fn add_cache_list_version(node: &Node, response: PollResponse) -> PollResponse {
    PollResponse {
        cache_list_version: node.caches.lock().get_version(),
        ..response
    }
}

async fn handle_link_request(
    State(node): State<Arc<Node>>,
    Borsh(request): Borsh<Signed<LinkRequest>>,
) -> Result<Borsh<OrderBatch>, HttpError> {
    request
        .verify(&node.network)
        .map_err(HttpError::forbidden)?;
    let requested_at = std::time::Instant::now();
    match node
        .driver
        .call(|driver| driver.handle_link_request(request))
        .await?
    {
        Some(receiver) => {
            let orders = receiver
                .await
                .map_err(|_| HttpError::unavailable("the session has ended"))?;
            Ok(Borsh(
                run_blocking(move || orders.encode_batch(requested_at)).await,
            ))
        }
        None => Ok(Borsh(OrderBatch::default())),
    }
}

async fn exchange_heartbeats(
    State(node): State<Arc<Node>>,
    headers: HeaderMap,
    Borsh(heartbeat): Borsh<Signed<Heartbeat>>,
) -> Borsh<Vec<Signed<Heartbeat>>> {
    if !headers.contains_key(RETRY_HEADER) {
        node.record_inbound_contact(&heartbeat);
    }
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
        .driver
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use axum::http::StatusCode;
    use hearth_core::{DrawPolicy, Platform, Scheduler, SecretKey};
    use hearth_io::wire::{encode, fetch_bytes};
    use hearth_io::{CancellationToken, ClientOptions, Listener, ServerLimits, build_client};
    use hearth_planner::election::HEARTBEAT_INTERVAL_MS;
    use hearth_state::fixture::UnsignedLog;

    use super::*;

    /// Returns a node without builders that accepts four connections, and its URL.
    async fn start_server() -> (Arc<Node>, String, tempfile::TempDir) {
        let listen = ([127, 0, 0, 1], 0).into();
        let limits = ServerLimits {
            max_connections: 4,
            header_timeout: Duration::from_secs(3_600),
            ..ServerLimits::default()
        };
        let listener = Listener::bind(listen, None).unwrap().with_limits(limits);
        let url = listener.get_url();
        let key = SecretKey::generate();
        let directory = tempfile::tempdir().unwrap();
        let mut genesis = UnsignedLog::new(&[], [], DrawPolicy::DEFAULT)
            .unwrap()
            .genesis;
        genesis.services.schedulers.push(Scheduler {
            url: url.clone(),
            key: key.public_key(),
        });
        let node = crate::node::tests::start_node(directory.path(), &genesis, key);
        let page = hearth_api::LogPage {
            start: 0,
            entries: Vec::new(),
            leaves: Vec::new(),
            log_size: 0,
        };
        node.driver
            .try_call(move |driver| driver.apply_page(&page))
            .await;
        node.charter.send_replace(Some(Arc::new(genesis)));
        tokio::spawn(listener.serve(create_router(node.clone()), CancellationToken::new()));
        (node, url, directory)
    }

    fn create_poll(node: &Node) -> Signed<Poll> {
        let poll = Poll {
            sequence: 1,
            platform: Platform::get_host(),
            profiles: Vec::new(),
            slot_count: 1,
            capacity: Default::default(),
            is_accepting_runs: true,
            closure_decoder_id: 0,
            active_runs: Vec::new(),
            finished_runs: Vec::new(),
        };
        Signed::new(&node.network, &SecretKey::generate(), poll)
    }

    async fn assert_poll_is_forbidden(
        client: &hearth_io::HttpClient,
        url: &str,
        poll: &Signed<Poll>,
    ) {
        let request = client.post([url, POLL_PATH].concat()).body(encode(poll));
        let error = fetch_bytes(request, 1024).await.unwrap_err();
        assert_eq!(error.get_status(), Some(StatusCode::FORBIDDEN), "{error:?}");
    }

    #[tokio::test]
    async fn refused_builders_leave_connections_for_other_requests() {
        let (node, url, _directory) = start_server().await;
        // Each client has its own connection pool, which outlives its request.
        let options = ClientOptions {
            read_timeout: Duration::from_secs(10),
            ..ClientOptions::default()
        };
        let clients = [(); 9].map(|()| build_client(&options).unwrap());
        for client in &clients[1..] {
            assert_poll_is_forbidden(client, &url, &create_poll(&node)).await;
        }
        let request = clients[0].get(format!("{url}/health"));
        assert_eq!(fetch_bytes(request, 1024).await.unwrap(), "ok\n");
    }

    #[tokio::test]
    async fn forged_polls_do_not_count_as_builders_in_the_election() {
        let (node, url, _directory) = start_server().await;
        let client = build_client(&ClientOptions::default()).unwrap();
        let send_polls = async {
            // A node reports no machines in its first 1.5 s.
            for index in 0..2_500 / HEARTBEAT_INTERVAL_MS {
                let mut poll = create_poll(&node);
                // No key is delegated, and every other signature is invalid.
                poll.body.sequence += index % 2;
                assert_poll_is_forbidden(&client, &url, &poll).await;
                let get_heartbeat = || node.merge_heartbeats(&[]).pop().map(|each| each.body);
                let sequence = get_heartbeat().map(|each| each.sequence);
                while get_heartbeat().map(|each| each.sequence) == sequence {
                    sleep(Duration::from_millis(10)).await;
                }
                assert_eq!(get_heartbeat().unwrap().machine_count, 0);
            }
        };
        tokio::select! {
            never = crate::election::hold_elections_forever(&node) => match never {},
            result = tokio::time::timeout(Duration::from_secs(60), send_polls) => result.unwrap(),
        }
    }
}
