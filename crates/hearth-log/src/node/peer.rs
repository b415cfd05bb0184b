//! Requests between replicas, over the consensus layer's authenticated transport.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use hearth_api::attestation::AttestationRequest;
use hearth_core::{BlobId, BlobRef};
use hearth_io::HttpError;
use hearth_io::load::RequestQueue;
use hearth_io::wire::encode;
use hearth_tlog::{Hash, SignedCheckpoint};

use super::discovery::Discovery;
use super::{Node, NodeError};

const PEER_TIMEOUT: Duration = Duration::from_secs(3);
/// A peer may have to ask its blob store for each blob that it describes.
const TIMEOUT_PER_DESCRIBED_BLOB: Duration = Duration::from_millis(2);

/// Each kind of forwarded request has at most this fraction of `RLIMIT_NOFILE`, out of the eighth that
/// the listener leaves for the node's own files and connections.
const FORWARD_DESCRIPTOR_DIVISOR: u64 = 64;
const MAX_FORWARD_COUNT: u64 = 1_024;

/// A request that a follower passes to the leader for a client takes a connection, and so a permit.
pub(super) struct ForwardQueues {
    pub appends: RequestQueue,
    pub attestations: RequestQueue,
    pub queries: RequestQueue,
}

impl ForwardQueues {
    pub(super) fn new() -> Self {
        let count = hearth_io::fs::raise_open_file_limit() / FORWARD_DESCRIPTOR_DIVISOR;
        let create_queue = || RequestQueue::new(count.clamp(1, MAX_FORWARD_COUNT) as usize);
        Self {
            appends: create_queue(),
            attestations: create_queue(),
            queries: create_queue(),
        }
    }
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum PeerRequest {
    /// Schedule indexes to `Vec<VrfProof>`.
    ProveShares(Vec<u64>),
    /// Announces the leader's cosigned checkpoint, and proposes a size and a root. To
    /// `Option<ProposalAnswer>`, from [`Node::answer_proposal`].
    SyncCheckpoint {
        published: Option<SignedCheckpoint>,
        proposed: Option<(u64, Hash)>,
    },
    /// To one `Option<BlobRef>` each, which is present if the replica durably holds the blob.
    DescribeBlobs(Vec<BlobId>),
    /// To `Vec<BlobId>`: one sorted page, which is empty if the whole list hashes to `known_digest`.
    ListBlobs {
        known_digest: [u8; 32],
        after: Option<BlobId>,
    },
    /// The body of an append by the client at `address`, to `Vec<AppendResult>`.
    Append {
        address: IpAddr,
        body: Vec<u8>,
    },
    /// To `()`, once the replica has copied these blobs from the sender.
    FetchBlobs(Vec<BlobRef>),
    /// A client's request, to `Signed<Attestation>`.
    Attest(AttestationRequest),
    /// To `Vec<Signed<CommitStatement>>`.
    ListCommitStatements,
    /// A client's query, to `Signed<RelayResponse>`.
    Relay(hearth_api::relay::RelayRequest),
    /// To `(u64, Vec<MultiSigned<Amendment>>)`: the clock epoch and the chain of the best received summary.
    GetSummarizedAmendments,
    Epoch(super::acceptance::EpochRequest),
    /// A Raft index to `bool`, from [`Node::can_attest_snapshot`].
    HasSnapshot(u64),
    Sign(super::majority_signatures::SigningRequest),
}

impl Node {
    pub(super) async fn call_peer<T: BorshDeserialize>(
        &self,
        id: u64,
        request: &PeerRequest,
    ) -> Result<T, NodeError> {
        let timeout = match request {
            PeerRequest::DescribeBlobs(ids) => {
                PEER_TIMEOUT + TIMEOUT_PER_DESCRIBED_BLOB * ids.len() as u32
            }
            _ => PEER_TIMEOUT,
        };
        let response = self
            .consensus
            .call_peer(id, hearth_core::encode(request).into(), timeout)
            .await;
        borsh::from_slice(&response.map_err(NodeError::unavailable)?)
            .map_err(NodeError::unavailable)
    }
}

pub(super) async fn handle_peer_request(
    node: Arc<Node>,
    discovery: Arc<Discovery>,
    listen_deadline: std::time::Instant,
    sender_id: u64,
    body: Bytes,
) -> Result<Bytes, HttpError> {
    let response = match hearth_core::decode(&body).map_err(HttpError::bad_request)? {
        PeerRequest::ProveShares(indexes) => encode(&node.prove_shares(indexes).await?),
        PeerRequest::SyncCheckpoint {
            published,
            proposed,
        } => {
            node.check_recovered()?;
            if let Some(published) = published {
                node.adopt_checkpoint(sender_id, published).await?;
            }
            encode(&match proposed {
                Some((size, root)) => Some(node.answer_proposal(size, root).await?),
                None => None,
            })
        }
        PeerRequest::DescribeBlobs(ids) => encode(&node.describe_blobs(ids).await?),
        PeerRequest::ListBlobs {
            known_digest,
            after,
        } => encode(&node.list_blobs(known_digest, after).await?),
        PeerRequest::FetchBlobs(blobs) => {
            encode(&node.fetch_blobs_from(&blobs, [sender_id].into()).await?)
        }
        PeerRequest::Attest(request) => {
            encode(&super::attestations::sign_attestation(&node, request).await?)
        }
        PeerRequest::Relay(request) => {
            encode(&super::relay::sign_relayed_response(&node, request).await?)
        }
        PeerRequest::ListCommitStatements => encode(
            &node
                .run_blocking(|node| Ok(node.list_commit_statements()))
                .await?,
        ),
        PeerRequest::GetSummarizedAmendments => {
            // Until `listen_deadline`, a running replica's summary may not have arrived.
            tokio::time::sleep_until(listen_deadline.into()).await;
            discovery.encode_summarized_amendments()
        }
        PeerRequest::HasSnapshot(raft_index) => encode(&node.can_attest_snapshot(raft_index)),
        PeerRequest::Epoch(request) => node.answer_epoch_request(request).await?,
        PeerRequest::Sign(request) => {
            let response = node.answer_signing_request(sender_id, request).await;
            response.map_err(NodeError::unavailable)?
        }
        PeerRequest::Append { address, body } => {
            encode(&node.accept_forwarded_append(address, body).await?)
        }
    };
    Ok(response.into())
}
