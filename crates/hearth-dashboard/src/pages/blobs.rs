//! Pages that download blobs: the difference between two outputs, and a failure's log.

use axum::extract::Path;
use hearth_core::{ActionId, BlobId, BlobRef};
use hearth_inspect::{ArtifactError, diff_outputs, fetch_log};
use hearth_io::HttpError;
use maud::html;

use super::action::find_action;
use super::{PageResult, Refresh, State, render_page, render_text};
use crate::server::Dashboard;

const MAX_OUTPUT_BYTES: u64 = 256 << 20;

/// Returns the blob that a record of `action` names, so a visitor cannot make the server download
/// anything else.
fn find_blob(dashboard: &Dashboard, action: &ActionId, id: BlobId) -> Result<BlobRef, HttpError> {
    let model = dashboard.read_model()?;
    (find_action(&model.state, action)?.outcomes.iter())
        .flat_map(hearth_core::Outcome::list_blobs)
        .find(|blob| blob.id == id)
        .ok_or_else(|| {
            HttpError::not_found(format!("no record of action {action} names blob {id}"))
        })
}

/// Renders the text that `download` gives, unless too many downloads are in progress.
async fn render_download(
    dashboard: &Dashboard,
    title: &str,
    action: &ActionId,
    download: impl Future<Output = Result<impl ToString, ArtifactError>>,
) -> PageResult {
    let _permit = (dashboard.downloads.try_acquire())
        .map_err(|_| HttpError::unavailable("too many downloads are in progress; retry"))?;
    let text = download.await.map_err(HttpError::unavailable)?.to_string();
    let body = html! {
        p { "Action " a href={ "/actions/" (action) } { code { (action) } } }
        pre { (render_text(&text)) }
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
    let title = format!("Outputs {left:.16} and {right:.16}");
    let [left, right] = [left, right].map(|id| find_blob(&dashboard, &action, id));
    let download = diff_outputs(
        &dashboard.fetcher,
        Some(left?),
        Some(right?),
        MAX_OUTPUT_BYTES,
    );
    render_download(&dashboard, &title, &action, download).await
}

pub(super) async fn show_log(
    dashboard: State,
    Path((action, log)): Path<(ActionId, BlobId)>,
) -> PageResult {
    let download = fetch_log(&dashboard.fetcher, find_blob(&dashboard, &action, log)?);
    render_download(&dashboard, &format!("Log {log:.16}"), &action, download).await
}
