//! A query that a follower passes to its leader for a client that cannot reach the leader. The leader
//! signs its response, so the follower cannot count twice toward a majority.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use hearth_core::{NetworkId, Replica, Signable, Signed, hash_in_domain};
use hearth_io::HttpClient;
use hearth_io::wire::{encode, fetch_bytes};
use hearth_tlog::Hash;

use crate::log::{MAX_BODY_BYTES, NETWORK_HEADER};

/// A leader that is silent for this long is also asked through one of its followers.
pub const RELAY_DELAY: Duration = Duration::from_millis(500);
const RELAY_TIMEOUT: Duration = Duration::from_secs(4);

/// `POST` a [`RelayRequest`] for a `Signed<RelayResponse>`.
pub const RELAY_PATH: &str = "/v1/relay";

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct RelayRequest {
    pub leader_id: u64,
    pub nonce: [u8; 16],
    pub path: String,
    pub body: Vec<u8>,
}

impl RelayRequest {
    pub fn compute_hash(&self) -> Hash {
        hash_in_domain("relay-request", self)
    }

    /// Returns the body in `response`, if `replica` has signed it for this request.
    pub(crate) fn verify_response(
        &self,
        network: &NetworkId,
        replica: &Replica,
        response: &[u8],
    ) -> Option<Bytes> {
        let signed: Signed<RelayResponse> = borsh::from_slice(response).ok()?;
        ((signed.signer, signed.body.request_hash) == (replica.key, self.compute_hash())
            && signed.verify(network).is_ok())
        .then(|| signed.body.body.into())
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayResponse {
    pub request_hash: Hash,
    pub body: Vec<u8>,
}

impl Signable for RelayResponse {
    const DOMAIN: &'static str = "relay-response";
}

/// Returns the response of `leader` to a query, if the replica at `follower_url` relays it.
pub async fn fetch_relayed_response(
    http: &HttpClient,
    network: &NetworkId,
    follower_url: &str,
    leader: &Replica,
    path: &str,
    body: &[u8],
) -> Option<Bytes> {
    let query = RelayRequest {
        leader_id: leader.id,
        nonce: rand::random(),
        path: path.to_owned(),
        body: body.to_vec(),
    };
    let request = http
        .post([follower_url, RELAY_PATH].concat())
        .header(NETWORK_HEADER, network.to_string())
        .body(encode(&query))
        .timeout(RELAY_TIMEOUT);
    let response = fetch_bytes(request, MAX_BODY_BYTES).await.ok()?;
    query.verify_response(network, leader, &response)
}
