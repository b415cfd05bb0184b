//! Answers peers' requests.
//!
//! **Fences.** A replica can grant a vote, lose its disk, and recover from peers that have not seen
//! that campaign yet. The campaign must then fail, or the forgotten vote elects a leader while the
//! voter still acknowledges the old one. So a replica replaces its fence when it answers a
//! recovering peer, and votes only for requests that carry its current fence. Every replica that
//! helped the recovery has then either reported the campaign or will refuse it.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request as HttpRequest;
use axum::http::header::AUTHORIZATION;
use axum::routing::{get, post};
use axum::{Extension, Router};
use bytes::Bytes;
use futures::TryStreamExt;
use hearth_io::wire::encode;
use hearth_io::{Borsh, HttpError, KeepAlive};
use openraft::raft::{self, VoteRequest};

use crate::Consensus;
use crate::absence::Absences;
use crate::authentication::{Credential, Purpose};
use crate::messages::{
    AppendRequest, AppendResponse, Fence, ProbeResponse, Request, VoteDecision, VoteResponse,
};
use crate::transport::{LARGE_REQUEST_BYTES, MAX_BODY_BYTES, MEMBERS_PATH, PEER_PATH};
use crate::types::{Position, Raft, RaftTypes, Vote};

/// How long a pipelined append waits for its predecessor, unless the leader disconnects first.
const REORDER_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct FenceState {
    fence: Fence,
    /// The incarnation in each peer's last probe. Repeated probes keep the fence.
    incarnations: BTreeMap<u64, u64>,
}

impl FenceState {
    pub(crate) fn new() -> Self {
        Self {
            fence: rand::random(),
            incarnations: BTreeMap::new(),
        }
    }
}

fn create_vote_request(vote: Vote, last: Option<Position>) -> VoteRequest<RaftTypes> {
    VoteRequest::new(vote.into(), last.map(Into::into))
}

fn encode_vote_response(fence: Fence, response: Option<raft::VoteResponse<RaftTypes>>) -> Vec<u8> {
    let decision = response.map(|response| VoteDecision {
        vote: response.vote.into(),
        is_granted: response.vote_granted,
        last: response.last_log_id.map(Into::into),
    });
    encode(&VoteResponse { fence, decision })
}

impl Consensus {
    /// Routes `POST /v1/peer` and `GET /v1/members`. `handler` receives the sender's id and the bytes of each
    /// [`Self::call_peer`], also while this replica recovers. It must be idempotent.
    pub fn create_router<H, F>(&self, handler: H) -> Router
    where
        H: Fn(u64, Bytes) -> F + Clone + Send + Sync + 'static,
        F: Future<Output = Result<Bytes, HttpError>> + Send,
    {
        let consensus = self.clone();
        let handle = move |request: HttpRequest| async move {
            let header = request
                .headers()
                .get(AUTHORIZATION)
                .and_then(|header| header.to_str().ok());
            let credential = header
                .and_then(Credential::from_header)
                .ok_or_else(|| HttpError::forbidden("missing or malformed peer credential"))?;
            let sender_id = credential.sender_id;
            let peer = consensus
                .0
                .transport
                .find_peer(sender_id)
                .filter(|(_, key)| key.is_authentic(&credential));
            let (_, key) = peer.ok_or_else(|| {
                HttpError::forbidden(format!(
                    "replica {sender_id} is not a member of this group under that key"
                ))
            })?;
            consensus.0.activity.lock().record_request(sender_id);
            let receiver = consensus.clone();
            let mut byte_count = 0;
            let chunks = request
                .into_body()
                .into_data_stream()
                .inspect_ok(move |chunk| {
                    byte_count += chunk.len();
                    if byte_count > LARGE_REQUEST_BYTES {
                        *receiver
                            .0
                            .received_bytes
                            .lock()
                            .entry(sender_id)
                            .or_default() += chunk.len() as u64;
                    }
                });
            let body = axum::body::to_bytes(Body::from_stream(chunks), MAX_BODY_BYTES)
                .await
                .map_err(HttpError::bad_request)?;
            let body = key
                .open(Purpose::Request(&credential), &body)
                .ok_or_else(|| {
                    HttpError::forbidden("the credential does not cover the request body")
                })?;
            let (membership, request) = borsh::from_slice(&body).map_err(HttpError::bad_request)?;
            let response = consensus
                .handle_request(sender_id, membership, request, handler)
                .await?;
            let response = key.seal(Purpose::Response(&credential), response);
            Ok::<_, HttpError>((Extension(KeepAlive), response))
        };
        let consensus = self.clone();
        let list_members = move || async move {
            let members = consensus
                .0
                .store
                .lock_state()
                .get_membership(u64::MAX)
                .1
                .members
                .clone();
            Borsh(members.into_values().collect::<Vec<_>>())
        };
        Router::new()
            .route(PEER_PATH, post(handle))
            .route(MEMBERS_PATH, get(list_members))
    }

    fn get_raft_for_peer(&self) -> Result<Raft, HttpError> {
        self.get_raft().map_err(HttpError::unavailable)
    }

    async fn handle_request<F>(
        &self,
        sender_id: u64,
        membership: Position,
        request: Request,
        handler: impl Fn(u64, Bytes) -> F,
    ) -> Result<Vec<u8>, HttpError>
    where
        F: Future<Output = Result<Bytes, HttpError>>,
    {
        if let Request::PipelinedAppend(request) = &request {
            // Without the wait, the leader would take the conflict for a reverted log.
            let previous = request.previous.unwrap_or_default();
            tokio::time::timeout(REORDER_TIMEOUT, self.0.store.wait_for_entry(previous))
                .await
                .map_err(|_| {
                    HttpError::unavailable(format!(
                        "entry {} did not arrive within {REORDER_TIMEOUT:?}",
                        previous.index
                    ))
                })?;
        }
        let mut absences = None;
        if request.get_ballot().is_some()
            && absences
                .insert(self.0.absences.read().await)
                .list_absent_ids()
                .contains(&sender_id)
        {
            return Err(HttpError::unavailable(format!(
                "replica {sender_id} is declared lost, and must first follow another leader"
            )));
        }
        if request.get_ballot().is_some() {
            self.get_raft_for_peer()?;
            self.check_common_history(sender_id, membership, &request)?;
        }
        Ok(match request {
            Request::Append(request) | Request::PipelinedAppend(request) => {
                self.append_entries(request).await?
            }
            Request::CountStalls => {
                // A recovering replica cannot help to elect a successor.
                self.get_raft_for_peer()?;
                encode(&self.count_stalls())
            }
            Request::CheckCandidacy => {
                self.get_raft_for_peer()?;
                encode(&self.can_lead().await)
            }
            Request::CountReceivedBytes => {
                encode(self.0.received_bytes.lock().get(&sender_id).unwrap_or(&0))
            }
            Request::PreVote { vote, last } => {
                let result = self
                    .get_raft_for_peer()?
                    .pre_vote(create_vote_request(vote, last))
                    .await;
                encode_vote_response(
                    self.0.fence.lock().await.fence,
                    Some(result.map_err(HttpError::unavailable)?),
                )
            }
            Request::Vote { vote, last, fence } => {
                // Held until the vote is saved, so a probe sees either the vote or causes its refusal.
                let state = self.0.fence.lock().await;
                let mut response = None;
                if fence == Some(state.fence) {
                    let result = self
                        .get_raft_for_peer()?
                        .vote(create_vote_request(vote, last))
                        .await;
                    response = Some(result.map_err(HttpError::unavailable)?);
                }
                encode_vote_response(state.fence, response)
            }
            Request::ReadIndex { is_connected } => {
                if is_connected {
                    self.0.activity.lock().record_connection(sender_id);
                }
                encode(
                    &self
                        .confirm_read_index()
                        .await
                        .map_err(HttpError::unavailable)?,
                )
            }
            Request::Probe {
                incarnation,
                absences,
            } => {
                let absences = self
                    .merge_absences(&absences)
                    .await
                    .map_err(HttpError::unavailable)?;
                encode(&self.answer_probe(sender_id, incarnation, absences).await)
            }
            Request::ReadEntries { start, end } => encode(
                &self
                    .0
                    .store
                    .read_entries_for_peer(start, end)
                    .await
                    .map_err(HttpError::unavailable)?,
            ),
            Request::ListPositions => encode(&self.0.store.lock_state().positions),
            Request::ComputeChecksum { last } => {
                let result = self.0.store.compute_prefix_checksum(last).await;
                encode(&result.map_err(HttpError::unavailable)?)
            }
            Request::CompareLogs {
                positions,
                last,
                checksum,
            } => {
                self.get_raft_for_peer()?;
                let result = self
                    .verify_peer_log(membership, &positions, last, checksum)
                    .await;
                result.map_err(HttpError::unavailable)?;
                encode(&())
            }
            Request::EndLease {
                vote,
                campaign_position,
            } => encode(&self.end_lease(vote, campaign_position).await?),
            Request::Application(bytes) => encode(&handler(sender_id, bytes).await?),
        })
    }

    async fn append_entries(&self, request: AppendRequest) -> Result<Vec<u8>, HttpError> {
        let raft = self.get_raft_for_peer()?;
        self.0
            .activity
            .lock()
            .record_append(request.vote.ballot.replica_id);
        let request = request.try_into().map_err(HttpError::bad_request)?;
        let result = raft.append_entries(request).await;
        Ok(encode(&AppendResponse::from(
            result.map_err(HttpError::unavailable)?,
        )))
    }

    async fn answer_probe(
        &self,
        sender_id: u64,
        incarnation: u64,
        absences: Absences,
    ) -> ProbeResponse {
        let mut state = self.0.fence.lock().await;
        if state.incarnations.insert(sender_id, incarnation) != Some(incarnation) {
            state.fence = rand::random();
        }
        self.describe_replica(absences)
    }
}
