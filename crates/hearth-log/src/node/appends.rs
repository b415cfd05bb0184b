//! Admits appends to the leader's queue. A follower forwards those of a client that cannot reach
//! the leader.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::{ConnectInfo, State};
use axum::http::HeaderMap;
use hearth_api::log::{AppendResult, MAX_APPEND_LENGTH, UNREACHABLE_HEADER};
use hearth_api::receipt_proof::{PROOF_HEADER, ReceiptProof};
use hearth_consensus::{PeerError, Role};
use hearth_core::Submission;
use hearth_io::wire::encode;
use hearth_io::{HttpError, RequestError};
use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::oneshot::error::RecvError;

use super::peer::PeerRequest;
use super::round::Request;
use super::{Node, NodeError};
use crate::Operation;

/// The client's own timeout normally ends a forwarded request first.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) async fn handle_append(
    State(node): State<Arc<Node>>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    headers: HeaderMap,
    body: Body,
) -> Result<Vec<u8>, NodeError> {
    let (body, address_permit) = node.address_limits.admit_body(client.ip(), body).await?;
    if let Some(leader_id) = node.find_unreachable_leader(&headers) {
        return Ok(encode(
            &node.forward_append(leader_id, client.ip(), body).await?,
        ));
    }
    let accepts_proof = headers.contains_key(PROOF_HEADER);
    Ok(
        match node
            .queue_append(body, address_permit, accepts_proof)
            .await?
        {
            (results, Some(proof)) => encode(&(results, proof)),
            (results, None) => encode(&results),
        },
    )
}

impl Node {
    /// Returns this follower's leader if `headers` say that the client cannot reach it.
    pub(super) fn find_unreachable_leader(&self, headers: &HeaderMap) -> Option<u64> {
        let id = headers
            .get(UNREACHABLE_HEADER)?
            .to_str()
            .ok()?
            .parse()
            .ok()?;
        (self.consensus.get_status().leader_id == Some(id) && id != self.id).then_some(id)
    }

    async fn forward_append(
        &self,
        leader_id: u64,
        address: IpAddr,
        body: Vec<u8>,
    ) -> Result<Vec<AppendResult>, NodeError> {
        self.check_recovered()?;
        let _queued_bytes = self.reserve_queue_bytes(&body)?;
        let _permit = self.forwards.appends.admit_request().await?;
        let request = hearth_core::encode(&PeerRequest::Append { address, body });
        let mut statuses = self.consensus.watch_status();
        tokio::select! {
            result = self.consensus.call_peer(leader_id, request.into(), FORWARD_TIMEOUT) => match result {
                Ok(response) => return borsh::from_slice(&response).map_err(NodeError::unavailable),
                Err(PeerError::Request(RequestError::Status(error))) => return Err(error.into()),
                Err(_) => {}
            },
            // A paused leader never answers.
            _ = statuses.wait_for(|status| status.leader_id != Some(leader_id)) => {}
        }
        let leader_id = self.consensus.get_status().leader_id;
        Err(NodeError::NotLeader { leader_id })
    }

    /// The request counts toward the limits of the client's `address`, not of the forwarder's.
    pub(super) async fn accept_forwarded_append(
        &self,
        address: IpAddr,
        body: Vec<u8>,
    ) -> Result<Vec<AppendResult>, NodeError> {
        let (body, address_permit) = self.address_limits.admit_body(address, body.into()).await?;
        Ok(self.queue_append(body, address_permit, false).await?.0)
    }

    fn reserve_queue_bytes(&self, body: &[u8]) -> Result<OwnedSemaphorePermit, NodeError> {
        self.queued_bytes
            .clone()
            .try_acquire_many_owned(body.len() as u32)
            .map_err(|_| create_overload_error())
    }

    /// Commits `seeds`, whose shares this replica has verified, with the next group of appends.
    pub(super) async fn queue_seeds(
        &self,
        seeds: impl IntoIterator<Item = Operation>,
    ) -> Result<Vec<AppendResult>, NodeError> {
        let (request, reply) = Request::new(seeds, self.reserve_queue_bytes(&[])?, None);
        let _ = self.seed_queue.send(request);
        Ok(reply.await.map_err(create_stopping_error)??.0)
    }

    async fn queue_append(
        &self,
        body: Vec<u8>,
        address_permit: Option<OwnedSemaphorePermit>,
        accepts_proof: bool,
    ) -> Result<(Vec<AppendResult>, Option<ReceiptProof>), NodeError> {
        let start_time = Instant::now();
        let status = self.consensus.get_status();
        if status.role != Role::Leader {
            self.check_recovered()?;
            return Err(NodeError::NotLeader {
                leader_id: status.leader_id,
            });
        }
        match body.first_chunk().map(|length| u32::from_le_bytes(*length)) {
            Some(0) => return Ok((Vec::new(), None)),
            Some(length) if length as usize > MAX_APPEND_LENGTH => {
                let message = format!("a request holds at most {MAX_APPEND_LENGTH} submissions");
                return Err(HttpError::bad_request(message).into());
            }
            _ => {}
        }
        let queued_bytes = self.reserve_queue_bytes(&body)?;
        let submissions: Vec<_> = borsh::from_slice(&body)
            .map_err(|error| HttpError::bad_request(format!("malformed submissions: {error}")))?;
        drop(body);
        let is_record = |submission| matches!(submission, &Submission::Record(_));
        let accepts_proof = accepts_proof && submissions.iter().all(is_record);
        let (mut request, reply) = Request::new(
            submissions.into_iter().map(Operation::Submit),
            queued_bytes,
            address_permit,
        );
        request.accepts_proof = accepts_proof;
        self.append_queue
            .try_send(request)
            .map_err(|_| create_overload_error())?;
        let (results, proof) = reply.await.map_err(create_stopping_error)??;
        self.metrics.count_results(&results);
        self.metrics
            .append_seconds
            .observe(start_time.elapsed().as_secs_f64());
        Ok((results, proof))
    }
}

fn create_stopping_error(_: RecvError) -> NodeError {
    NodeError::unavailable("the replica is stopping")
}

pub(super) fn create_overload_error() -> NodeError {
    HttpError::overloaded("the append queue is full").into()
}
