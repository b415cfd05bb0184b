//! The routes by which a client learns what the log holds now, and so also what it lacks.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use hearth_api::log::{CONFIRM_PATH, RELEASE_STATUS_PATH, SIZE_PATH};
use hearth_api::status::{LoggedStatus, StatusRequest, StatusResponse};
use hearth_api::{create_confirmation, list_regressions, report_release};
use hearth_core::Platform;
use hearth_io::{Borsh, HttpError};
use hearth_verify::{ConfirmationRequest, MAX_CONFIRMED_ACTION_COUNT, MAX_CONFIRMED_PACKAGE_COUNT};
use parking_lot::RwLockReadGuard;

use super::{Node, NodeError};
use crate::{LogMachine, StoreError};

type NodeState = State<Arc<Node>>;

pub(super) fn create_router() -> Router<Arc<Node>> {
    Router::new()
        .route(SIZE_PATH, get(get_size))
        .route(CONFIRM_PATH, post(confirm_query))
        .route(RELEASE_STATUS_PATH, post(sign_release_status))
}

async fn get_size(State(node): NodeState) -> Result<Response, NodeError> {
    node.check_recovered()?;
    node.wait_for_barrier().await?;
    let size = *node.size.borrow();
    Ok(([(header::CACHE_CONTROL, "no-store")], Borsh(size)).into_response())
}

async fn confirm_query(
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
        let confirmation = create_confirmation(node.machine.read().get_state(), &request)?;
        Ok(Borsh(node.keys.sign_response(&node.network, confirmation)).into_response())
    };
    node.run_read(confirm).await
}

async fn sign_release_status(
    State(node): NodeState,
    Borsh(request): Borsh<StatusRequest>,
) -> Result<Response, NodeError> {
    node.check_recovered()?;
    node.wait_for_barrier().await?;
    let sign = move |node: &Node| {
        let json = serde_json::json!(read_release_status(node, &request)?).to_string();
        Ok(Borsh(
            node.keys
                .sign_response(&node.network, StatusResponse { request, json }),
        )
        .into_response())
    };
    node.run_read(sign).await
}

fn read_release_status(
    node: &Node,
    request: &StatusRequest,
) -> Result<Result<LoggedStatus, String>, StoreError> {
    let StatusRequest { channel, query, .. } = request;
    let lock_state = || RwLockReadGuard::map(node.machine.read(), LogMachine::get_state);
    let platform = query.platform.clone().unwrap_or_else(Platform::get_host);
    let status = match report_release(lock_state, channel, query, &platform)? {
        Ok(status) => status,
        Err(unknown_name) => return Ok(Err(unknown_name.to_string())),
    };
    let regressions = match &request.baseline {
        Some(baseline) => list_regressions(lock_state, (channel, status.sequence), baseline)?,
        None => Default::default(),
    };
    Ok(Ok(LoggedStatus {
        log_size: lock_state().get_size(),
        status,
        regressions,
    }))
}
