//! The node's HTTP handlers. Signatures are checked here, off the state thread.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use hearth_api::scheduler::{POLL_PATH, Poll, PollResponse};
use hearth_api::status::{
    NODE_STATUS_PATH, NodeStatus, RELEASES_PATH, ReleaseQuery, ReleaseStatus,
};
use hearth_core::{ChannelName, PublicKey, Signed};
use hearth_io::{Borsh, HttpError, create_monitoring_router};
use tokio::sync::{Mutex, oneshot};

use super::Node;
use super::link::{ESTIMATES_PATH, EstimatesRequest, LINK_PATH, LinkRequest};
use crate::protocol::Order;

pub(super) const NOT_READY_MESSAGE: &str =
    "this node is replaying the log, or its key is not a scheduler of the charter";
const MAX_POLL_BYTES: usize = 1 << 20;
/// A snapshot of 25,000 busy machines takes about 4 MB.
const MAX_REPORT_BYTES: usize = 16 << 20;
/// A release report is charged this many times as long as it took. Anyone may ask for one, and
/// this keeps them to a fifth of the state thread.
const REPORT_CHARGE_FACTOR: u32 = 5;
/// Reports wait only for the charge beyond this, so a few in a row are not delayed.
const REPORT_BURST: Duration = Duration::from_secs(4);

pub(super) fn create_router(node: Arc<Node>) -> Router {
    let metrics = node.metrics.clone();
    let monitoring = create_monitoring_router(metrics.create_registry(), move || {
        metrics
            .is_ready
            .load(Relaxed)
            .then_some(())
            .ok_or_else(|| NOT_READY_MESSAGE.to_owned())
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
        .route(ESTIMATES_PATH, post(get_estimates))
        .route(NODE_STATUS_PATH, get(get_node_status))
        .route(
            &format!("{RELEASES_PATH}/{{channel}}"),
            get(get_release_status).layer(charged_until),
        )
        .with_state(node)
        .merge(monitoring)
}

/// Tells the state thread when a handler is dropped, because its connection closed.
struct DisconnectGuard<'a> {
    node: &'a Node,
    poll: Option<(PublicKey, u64)>,
}

impl Drop for DisconnectGuard<'_> {
    fn drop(&mut self) {
        if let Some((signer, sequence)) = self.poll {
            self.node
                .send_command(move |state| state.handle_disconnect(&signer, sequence));
        }
    }
}

async fn handle_poll(
    State(node): State<Arc<Node>>,
    Borsh(poll): Borsh<Signed<Poll>>,
) -> Result<Borsh<PollResponse>, HttpError> {
    poll.verify(&node.network).map_err(HttpError::forbidden)?;
    let mut guard = DisconnectGuard {
        node: &node,
        poll: Some((poll.signer, poll.body.sequence)),
    };
    let (sender, receiver) = oneshot::channel();
    node.send_command(move |state| state.handle_poll(&poll.signer, &poll.body, sender));
    let response = receiver.await;
    guard.poll = None;
    response
        .unwrap_or_else(|_| Ok(PollResponse::default()))
        .map(Borsh)
}

async fn handle_link_request(
    State(node): State<Arc<Node>>,
    Borsh(request): Borsh<Signed<LinkRequest>>,
) -> Result<Borsh<Vec<Order>>, HttpError> {
    request
        .verify(&node.network)
        .map_err(HttpError::forbidden)?;
    match node
        .call(|state| state.handle_link_request(request))
        .await?
    {
        Some(receiver) => receiver
            .await
            .map(Borsh)
            .map_err(|_| HttpError::unavailable("the session has ended")),
        None => Ok(Borsh(Vec::new())),
    }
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
        .call(move |state| state.ledger.get_charter().is_scheduler(&request.signer))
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
    Json(node.call(|state| state.get_node_status()).await)
}

async fn get_release_status(
    State(node): State<Arc<Node>>,
    Extension(charged_until): Extension<Arc<Mutex<Instant>>>,
    Path(channel): Path<ChannelName>,
    Query(query): Query<ReleaseQuery>,
) -> Result<Json<ReleaseStatus>, HttpError> {
    let mut charged_until = charged_until.lock_owned().await;
    let charge = charged_until.saturating_duration_since(Instant::now());
    tokio::time::sleep(charge.saturating_sub(REPORT_BURST)).await;
    let report = node.call(move |state| {
        state.require_ready()?;
        let started_at = Instant::now();
        let report = state.status_cache.report_release(
            state.now,
            &state.ledger,
            state.planner.as_ref(),
            &channel,
            &query,
        );
        *charged_until =
            started_at.max(*charged_until) + started_at.elapsed() * REPORT_CHARGE_FACTOR;
        report
    });
    report.await.map(Json)
}
