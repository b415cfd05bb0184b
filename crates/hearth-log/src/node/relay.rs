//! Passes a client's query to the leader, and signs the leader's response.

use std::sync::Arc;

use axum::extract::State;
use axum::response::IntoResponse;
use borsh::BorshDeserialize;
use hearth_api::log::{
    BUILD_COUNTS_PATH, CONFIRM_PATH, MAX_BODY_BYTES, RECORDS_PATH, RELEASE_STATUS_PATH,
    REVOKED_KEYS_PATH,
};
use hearth_api::relay::{RelayRequest, RelayResponse};
use hearth_core::Signed;
use hearth_io::{Borsh, HttpError};

use super::confirmations::confirm_query;
use super::peer::PeerRequest;
use super::release_status::sign_release_status;
use super::routes::{list_build_counts, list_records, list_revoked_keys};
use super::{Node, NodeError};

pub(super) async fn relay_query(
    State(node): State<Arc<Node>>,
    Borsh(request): Borsh<RelayRequest>,
) -> Result<Borsh<Signed<RelayResponse>>, NodeError> {
    let id = request.leader_id;
    let leader_id = node.consensus.get_status().leader_id;
    if leader_id != Some(id) || id == node.id {
        return Err(NodeError::NotLeader { leader_id });
    }
    node.call_peer(id, &PeerRequest::Relay(request))
        .await
        .map(Borsh)
}

fn decode_query<T: BorshDeserialize>(request: &RelayRequest) -> Result<Borsh<T>, HttpError> {
    borsh::from_slice(&request.body)
        .map(Borsh)
        .map_err(HttpError::bad_request)
}

pub(super) async fn sign_relayed_response(
    node: &Arc<Node>,
    request: RelayRequest,
) -> Result<Signed<RelayResponse>, NodeError> {
    let state = State(node.clone());
    let response = match request.path.as_str() {
        CONFIRM_PATH => confirm_query(state, decode_query(&request)?).await?,
        RECORDS_PATH => list_records(state, decode_query(&request)?).await?,
        REVOKED_KEYS_PATH => list_revoked_keys(state, decode_query(&request)?).await?,
        BUILD_COUNTS_PATH => list_build_counts(state, decode_query(&request)?).await?,
        RELEASE_STATUS_PATH => sign_release_status(state, decode_query(&request)?)
            .await?
            .into_response(),
        _ => return Err(HttpError::bad_request("path names no query that is relayed").into()),
    };
    if !response.status().is_success() {
        return Err(HttpError::new(response.status(), "the leader refused the query").into());
    }
    let body = axum::body::to_bytes(response.into_body(), MAX_BODY_BYTES).await;
    let response = RelayResponse {
        request_hash: request.compute_hash(),
        body: body.map_err(NodeError::unavailable)?.into(),
    };
    node.run_query(|node: &Node| Ok(node.keys.sign_response(&node.network, response)))
        .await
}
