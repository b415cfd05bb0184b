//! The routes by which a client learns what the log holds now, and so also what it lacks.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use bytes::Bytes;
use hearth_api::attestation::ATTEST_PATH;
use hearth_api::create_confirmation;
use hearth_api::log::{CONFIRM_PATH, SIZE_PATH};
use hearth_io::{Borsh, HttpError};
use hearth_verify::{
    MAX_CONFIRMED_ACTION_COUNT, MAX_CONFIRMED_PACKAGE_COUNT, MAX_FILTER_PACKAGE_COUNT,
    decode_confirmation_request,
};

use super::{Node, NodeError};

type NodeState = State<Arc<Node>>;

pub(super) fn create_router() -> Router<Arc<Node>> {
    Router::new()
        .route(ATTEST_PATH, post(super::attestations::attest_claim))
        .route(SIZE_PATH, get(get_size))
        .route(CONFIRM_PATH, post(confirm_query))
}

async fn get_size(State(node): NodeState) -> Result<Response, NodeError> {
    node.check_recovered()?;
    node.wait_for_barrier().await?;
    let size = *node.size.borrow();
    Ok(([(header::CACHE_CONTROL, "no-store")], Borsh(size)).into_response())
}

pub(super) async fn confirm_query(
    State(node): NodeState,
    body: Bytes,
) -> Result<Response, NodeError> {
    let (filter, request) = decode_confirmation_request(&body)
        .map_err(|error| HttpError::bad_request(format!("malformed request body: {error}")))?;
    let fingerprints = filter.as_ref().and_then(|each| each.fingerprints.as_ref());
    if request.actions.len() > MAX_CONFIRMED_ACTION_COUNT
        || request.packages.len() > MAX_CONFIRMED_PACKAGE_COUNT
        || fingerprints.is_some_and(|each| each.len() > MAX_FILTER_PACKAGE_COUNT)
    {
        return Err(HttpError::bad_request(format!(
            "a request names at most {MAX_CONFIRMED_ACTION_COUNT} actions, {MAX_CONFIRMED_PACKAGE_COUNT} packages and {MAX_FILTER_PACKAGE_COUNT} fingerprints"
        ))
        .into());
    }
    node.check_recovered()?;
    node.wait_for_barrier().await?;
    let confirm = move |node: &Node| {
        if let Some((size, root)) = request.checkpoint
            && (size > *node.size.borrow() || node.files.compute_root(size)? != root)
        {
            let message = format!("the log does not extend the client's checkpoint of size {size}");
            return Ok(HttpError::new(StatusCode::CONFLICT, message).into_response());
        }
        let Some(confirmation) =
            create_confirmation(|| node.lock_state(), &request, filter.as_ref())?
        else {
            let message = "the filter selects more yanks than its max_listed_count";
            return Ok(HttpError::new(StatusCode::UNPROCESSABLE_ENTITY, message).into_response());
        };
        Ok(Borsh(node.keys.sign_response(&node.network, confirmation)).into_response())
    };
    node.run_read(&node.reads.confirmations, confirm).await
}
