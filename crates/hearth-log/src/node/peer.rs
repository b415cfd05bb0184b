//! Requests between replicas, over the consensus layer's authenticated transport.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use hearth_core::BlobId;
use hearth_io::HttpError;
use hearth_io::wire::encode;
use hearth_tlog::SignedCheckpoint;

use super::{Node, NodeError};

const PEER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum PeerRequest {
    /// Schedule indexes to `Vec<VrfProof>`.
    ProveShares(Vec<u64>),
    /// Announces the leader's cosigned checkpoint, and asks for this replica's own signed
    /// checkpoint at `proposed_size`: `Option<SignedCheckpoint>`. A replica that serves a larger
    /// checkpoint returns that one, because a cosignature states the largest tree that its signer
    /// has observed at its timestamp.
    SyncCheckpoint {
        published: Option<SignedCheckpoint>,
        proposed_size: Option<u64>,
    },
    /// To one `Option<BlobRef>` each, which is present if the replica durably holds the blob.
    DescribeBlobs(Vec<BlobId>),
    /// To `Vec<BlobId>`: one sorted page, which is empty if the whole list hashes to `known_digest`.
    ListBlobs {
        known_digest: [u8; 32],
        after: Option<BlobId>,
    },
    /// The body of an append by the client at `address`, to `Vec<AppendResult>`.
    Append { address: IpAddr, body: Vec<u8> },
}

impl Node {
    pub(super) async fn call_peer<T: BorshDeserialize>(
        &self,
        id: u64,
        request: &PeerRequest,
    ) -> Result<T, NodeError> {
        let response = self
            .consensus
            .call_peer(id, hearth_core::encode(request).into(), PEER_TIMEOUT)
            .await;
        borsh::from_slice(&response.map_err(NodeError::unavailable)?)
            .map_err(NodeError::unavailable)
    }
}

pub(super) async fn handle_peer_request(node: Arc<Node>, body: Bytes) -> Result<Bytes, HttpError> {
    let response = match hearth_core::decode(&body).map_err(HttpError::bad_request)? {
        PeerRequest::ProveShares(indexes) => encode(&node.prove_shares(indexes).await?),
        PeerRequest::SyncCheckpoint {
            published,
            proposed_size,
        } => {
            node.check_recovered()?;
            if let Some(published) = published {
                node.adopt_checkpoint(published).await?;
            }
            let served = node.checkpoint.borrow().as_deref().cloned();
            encode(&match (proposed_size, served) {
                (Some(size), Some(served)) if served.checkpoint.size > size => Some(served),
                (Some(size), _) => Some(node.sign_checkpoint(size).await?),
                (None, _) => None,
            })
        }
        PeerRequest::DescribeBlobs(ids) => encode(&node.describe_blobs(ids).await?),
        PeerRequest::ListBlobs {
            known_digest,
            after,
        } => encode(&node.list_blobs(known_digest, after).await?),
        PeerRequest::Append { address, body } => {
            encode(&node.accept_forwarded_append(address, body).await?)
        }
    };
    Ok(response.into())
}
