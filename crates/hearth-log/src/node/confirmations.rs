//! The routes by which a client learns what the log holds now, and so also what it lacks.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use hearth_api::attestation::ATTEST_PATH;
use hearth_api::create_confirmation;
use hearth_api::log::{CONFIRM_PATH, SIZE_PATH};
use hearth_io::{Borsh, HttpError};
use hearth_verify::{ConfirmationRequest, MAX_CONFIRMED_ACTION_COUNT, MAX_CONFIRMED_PACKAGE_COUNT};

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
    Borsh(request): Borsh<ConfirmationRequest>,
) -> Result<Response, NodeError> {
    if request.actions.len() > MAX_CONFIRMED_ACTION_COUNT
        || request.packages.len() > MAX_CONFIRMED_PACKAGE_COUNT
    {
        return Err(HttpError::bad_request(format!(
            "a request names at most {MAX_CONFIRMED_ACTION_COUNT} actions and {MAX_CONFIRMED_PACKAGE_COUNT} packages"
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
        let confirmation = create_confirmation(|| node.lock_state(), &request)?;
        Ok(Borsh(node.keys.sign_response(&node.network, confirmation)).into_response())
    };
    node.run_read(&node.reads.confirmations, confirm).await
}
