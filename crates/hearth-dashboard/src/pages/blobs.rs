//! Pages that download blobs: the difference between two outputs, and a failure's log.

use axum::extract::Path;
use axum::http::StatusCode;
use hearth_blob::{Tree, diff_trees};
use hearth_core::{ActionId, BlobId, BlobRef};
use hearth_io::HttpError;
use maud::html;
use tokio::sync::SemaphorePermit;

use super::action::find_action;
use super::{PageResult, Refresh, State, render_page, render_text};
use crate::server::Dashboard;

const MAX_OUTPUT_BYTES: u64 = 256 << 20;
const MAX_LOG_BYTES: u64 = 4 << 20;

/// Returns the blob that a record of `action` names, so a visitor cannot make the server download
/// anything else.
fn find_blob(
    dashboard: &Dashboard,
    action: &ActionId,
    id: BlobId,
    max_bytes: u64,
) -> Result<BlobRef, HttpError> {
    let model = dashboard.read_model()?;
    let blob = (find_action(&model.ledger, action)?.list_records())
        .map(|record| record.outcome.get_blob())
        .find(|blob| blob.id == id)
        .ok_or_else(|| {
            HttpError::not_found(format!("no record of action {action} names blob {id}"))
        })?;
    if blob.size > max_bytes {
        let message =
            format!("blob {id} exceeds {max_bytes} bytes; use `hearth diff` or `hearth logs`");
        return Err(HttpError::new(StatusCode::UNPROCESSABLE_ENTITY, message));
    }
    Ok(blob)
}

fn start_download(dashboard: &Dashboard) -> Result<SemaphorePermit<'_>, HttpError> {
    dashboard
        .downloads
        .try_acquire()
        .map_err(|_| HttpError::unavailable("too many downloads are in progress; retry"))
}

fn render_blob_page(
    dashboard: &Dashboard,
    title: &str,
    action: &ActionId,
    text: &str,
) -> PageResult {
    let body = html! {
        p { "Action " a href={ "/actions/" (action) } { code { (action) } } }
        pre { (render_text(text)) }
    };
    Ok(render_page(
        &*dashboard.read_model()?,
        title,
        Refresh::Never,
        body,
    ))
}

pub(super) async fn show_diff(
    dashboard: State,
    Path((action, left, right)): Path<(ActionId, BlobId, BlobId)>,
) -> PageResult {
    let [left_blob, right_blob] =
        [left, right].map(|id| find_blob(&dashboard, &action, id, MAX_OUTPUT_BYTES));
    let _permit = start_download(&dashboard)?;
    let directory = tempfile::tempdir().map_err(HttpError::internal)?;
    let [left_path, right_path] = ["left", "right"].map(|name| directory.path().join(name));
    let fetcher = &dashboard.fetcher;
    tokio::try_join!(
        fetcher.fetch_to_path(left_blob?, &left_path),
        fetcher.fetch_to_path(right_blob?, &right_path)
    )
    .map_err(HttpError::unavailable)?;
    let difference = tokio::task::block_in_place(|| diff_trees(&left_path, &right_path))
        .map_err(HttpError::internal)?;
    render_blob_page(
        &dashboard,
        &format!("Outputs {left:.16} and {right:.16}"),
        &action,
        &difference.to_string(),
    )
}

pub(super) async fn show_log(
    dashboard: State,
    Path((action, log)): Path<(ActionId, BlobId)>,
) -> PageResult {
    let blob = find_blob(&dashboard, &action, log, MAX_LOG_BYTES)?;
    let _permit = start_download(&dashboard)?;
    let nar = dashboard
        .fetcher
        .fetch_nar(blob)
        .await
        .map_err(HttpError::unavailable)?;
    let Ok(Tree::File { contents, .. }) = Tree::from_nar(&nar) else {
        return Err(HttpError::not_found(format!("blob {log} is not a log")));
    };
    render_blob_page(
        &dashboard,
        &format!("Log {log:.16}"),
        &action,
        &String::from_utf8_lossy(&contents),
    )
}
