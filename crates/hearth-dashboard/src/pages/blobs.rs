//! Pages that download blobs: the difference between two outputs, and a run's log.

use std::collections::BTreeSet;

use anyhow::Context;
use axum::extract::Path;
use hearth_core::{ActionId, BlobId, BlobRef};
use hearth_inspect::{diff_outputs, fetch_log, fetch_run_log};
use maud::{Markup, html};

use super::State;
use super::action::{find_action, format_subject};
use super::frame::{Page, PageError, PageResult};
use super::widgets::{render_operator_link, render_text};
use crate::server::Dashboard;

const MAX_OUTPUT_BYTES: u64 = 256 << 20;

/// Returns a blob that a record of `action` names, so a visitor cannot make the server download
/// anything else, and a line that names the blob and its operators.
fn find_blob(
    dashboard: &Dashboard,
    action: &ActionId,
    id: BlobId,
) -> PageResult<(BlobRef, Markup)> {
    dashboard.read_state(|state| {
        let row = find_action(state, action)?;
        let (blobs, operators): (Vec<_>, BTreeSet<_>) = row.records.iter()
            .flat_map(|record| row.get_outcome(record).list_blobs().into_iter().map(|blob| (blob, record.operator)))
            .filter(|(blob, _)| blob.id == id)
            .unzip();
        let blob = blobs.first().ok_or_else(|| PageError::not_found(format!("no record of action {action} names blob {id}")))?;
        Ok((*blob, html! { code { (format!("{id:.16}")) } " by " @for operator in operators { (render_operator_link(state, operator)) " " } }))
    })
}

/// Keeps a line unchanged if an unterminated sequence would remove its end.
fn strip_escape_sequences(text: &str) -> String {
    let strip_line = |line| {
        let line = format!("{line}\n");
        let stripped = anstream::adapter::strip_str(&line).to_string();
        if stripped.ends_with('\n') {
            stripped
        } else {
            line
        }
    };
    text.lines().map(strip_line).collect()
}

/// Renders the text that `download` gives, unless too many downloads are in progress.
async fn render_download(
    dashboard: &Dashboard,
    kind: &str,
    id: &ActionId,
    sources: Markup,
    download: impl Future<Output = Result<impl ToString, impl Into<PageError>>>,
) -> PageResult {
    let subject =
        dashboard.read_state(|state| format_subject(state, id, &find_action(state, id)?))?;
    let _permit = dashboard
        .downloads
        .try_acquire()
        .context("too many downloads are in progress")?;
    let text = download.await.map_err(Into::into)?.to_string();
    let body = html! {
        dl.links { dt { "Action" } dd { a href={ "/actions/" (id) } { code { (format!("{id:.16}")) } } } (sources) }
        pre { (render_text(&strip_escape_sequences(&text))) }
    };
    Ok(Page::new(format!("{kind} of {subject}"), body).without_refresh())
}

pub(super) async fn show_diff(
    dashboard: State,
    Path((action, left, right)): Path<(ActionId, BlobId, BlobId)>,
) -> PageResult {
    let (left, left_line) = find_blob(&dashboard, &action, left)?;
    let (right, right_line) = find_blob(&dashboard, &action, right)?;
    let sources = html! { dt { "Lines with -" } dd { (left_line) } dt { "Lines with +" } dd { (right_line) } };
    let download = diff_outputs(
        &dashboard.fetcher,
        Some(left),
        Some(right),
        MAX_OUTPUT_BYTES,
    );
    render_download(&dashboard, "Two outputs", &action, sources, download).await
}

pub(super) async fn show_log(
    dashboard: State,
    Path((action, log)): Path<(ActionId, BlobId)>,
) -> PageResult {
    let (log, line) = find_blob(&dashboard, &action, log)?;
    let download = fetch_log(&dashboard.fetcher, log);
    render_download(
        &dashboard,
        "Build log",
        &action,
        html! { dt { "Log" } dd { (line) } },
        download,
    )
    .await
}

/// Shows the log of the successful run whose record is at `leaf_index`.
pub(super) async fn show_run_log(
    dashboard: State,
    Path((action, leaf_index)): Path<(ActionId, u64)>,
) -> PageResult {
    let (network, key, line) = dashboard.read_state(|state| -> PageResult<_> {
        let records = find_action(state, &action)?.records;
        let record = records
            .iter()
            .find(|record| record.leaf_index == leaf_index)
            .ok_or_else(|| {
                PageError::not_found(format!(
                    "action {action} has no record at leaf {leaf_index}"
                ))
            })?;
        let key = state.get_registry().get_keys()[record.key_index.0 as usize].key;
        Ok((
            *state.get_network(),
            key,
            html! { dt { "Operator" } dd { (render_operator_link(state, record.operator)) } },
        ))
    })?;
    let charter = dashboard.get_charter();
    let urls = charter.services.mirror_urls.iter();
    let urls = &Vec::from_iter(urls.filter_map(|url| url.parse().ok()));
    let download = async {
        fetch_run_log(&dashboard.http, urls, &network, action, key).await.ok_or_else(|| {
            PageError::not_found("no mirror that answers has this log: mirrors keep the log of a successful build while they have space")
        })
    };
    render_download(&dashboard, "Build log", &action, line, download).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unterminated_escape_sequence_removes_no_text() {
        for introducer in [']', 'P', 'X', '^', '_'] {
            let line = format!("first \x1b{introducer}0;second\n");
            assert_eq!(
                strip_escape_sequences(&format!("{line}\x1b[31merror\x1b[0m\r\n")),
                format!("{line}error\n")
            );
        }
    }
}
