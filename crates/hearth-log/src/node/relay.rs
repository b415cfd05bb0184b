//! Signs the response to a client's query, and passes a query to the leader.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, Uri};
use axum::response::{IntoResponse, Response};
use borsh::BorshDeserialize;
use bytes::Bytes;
use hearth_api::log::{
    BUILD_COUNTS_PATH, CONFIRM_PATH, MAX_BODY_BYTES, NONCE_HEADER, RECORDS_PATH,
    RELEASE_STATUS_PATH, REVOKED_KEYS_PATH,
};
use hearth_api::relay::{RelayRequest, RelayResponse};
use hearth_core::Signed;
use hearth_io::{Borsh, HttpError};
use hex::FromHex;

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
    let _permit = node.forwards.queries.admit_request().await?;
    node.call_peer(id, &PeerRequest::Relay(request))
        .await
        .map(Borsh)
}

/// Signs the response if the request has [`NONCE_HEADER`].
pub(super) async fn answer_query(
    State(node): State<Arc<Node>>,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response, NodeError> {
    let Some(nonce) = headers.get(NONCE_HEADER) else {
        return dispatch_query(&node, uri.path(), &body).await;
    };
    let request = RelayRequest {
        leader_id: node.id,
        nonce: FromHex::from_hex(nonce).map_err(|error| {
            HttpError::bad_request(format!("{NONCE_HEADER} is not 16 bytes in hex: {error}"))
        })?,
        path: uri.path().to_owned(),
        body: body.into(),
    };
    Ok(Borsh(sign_relayed_response(&node, request).await?).into_response())
}

fn decode_query<T: BorshDeserialize>(body: &[u8]) -> Result<Borsh<T>, HttpError> {
    borsh::from_slice(body)
        .map(Borsh)
        .map_err(|error| HttpError::bad_request(format!("malformed request body: {error}")))
}

async fn dispatch_query(node: &Arc<Node>, path: &str, body: &[u8]) -> Result<Response, NodeError> {
    let state = State(node.clone());
    match path {
        CONFIRM_PATH => confirm_query(state, Bytes::copy_from_slice(body)).await,
        RECORDS_PATH => list_records(state, decode_query(body)?).await,
        REVOKED_KEYS_PATH => list_revoked_keys(state, decode_query(body)?).await,
        BUILD_COUNTS_PATH => list_build_counts(state, decode_query(body)?).await,
        RELEASE_STATUS_PATH => Ok(sign_release_status(state, decode_query(body)?)
            .await?
            .into_response()),
        _ => Err(HttpError::bad_request("path names no query that is relayed").into()),
    }
}

pub(super) async fn sign_relayed_response(
    node: &Arc<Node>,
    request: RelayRequest,
) -> Result<Signed<RelayResponse>, NodeError> {
    let response = dispatch_query(node, &request.path, &request.body).await?;
    if !response.status().is_success() {
        return Err(HttpError::new(response.status(), "the leader refused the query").into());
    }
    let body = axum::body::to_bytes(response.into_body(), MAX_BODY_BYTES).await;
    let response = RelayResponse {
        request_hash: request.compute_hash(),
        body: body.map_err(NodeError::unavailable)?.into(),
    };
    // The query was admitted, so its signature waits in no further queue.
    node.run_blocking(|node: &Node| Ok(node.keys.sign_response(&node.network, response)))
        .await
}
