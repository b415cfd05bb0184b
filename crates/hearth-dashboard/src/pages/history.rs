//! The releases that changed one package, with the result of each.

use axum::extract::{Path, Query};
use hearth_api::status::ReleaseStatus;
use hearth_core::{ChannelName, PackageName, Platform};
use maud::{Markup, html};
use serde::Deserialize;

use super::State;
use super::frame::{Page, PageError, PageResult};
use super::table::{Pager, render_table};
use super::widgets::{
    format_package_label, format_package_path, load_snapshot, render_error_line, render_status,
    render_text, render_text_cell,
};
use crate::LogState;
use crate::package_history::{Change, PackageHistory, read_indexed_sequence, request_error_lines};

const PAGE_LENGTH: usize = 30;

#[derive(Deserialize)]
pub(super) struct HistoryQuery {
    platform: Option<Platform>,
    /// A release that changed the package. The default is the latest such.
    release: Option<u64>,
}

fn describe_change(
    state: &LogState,
    change: &Change,
    previous: Option<&Change>,
) -> PageResult<&'static str> {
    Ok(
        match (previous.and_then(|previous| previous.ids), change.ids) {
            (_, None) => "removed",
            (None, _) => "added",
            (Some((_, old)), Some((_, new))) if old == new => "metadata",
            (Some((old, _)), Some((new, _)))
                if state.get_package(&old)?.recipe == state.get_package(&new)?.recipe =>
            {
                "dependency"
            }
            _ => "recipe",
        },
    )
}

fn render_change(
    state: &LogState,
    history: PackageHistory,
    change: &Change,
    previous: Option<&Change>,
    planned: Option<&ReleaseStatus>,
) -> PageResult<[Markup; 5]> {
    let PackageHistory {
        channel,
        name,
        platform,
    } = history;
    let sequence = change.sequence;
    let message = state
        .get_release(channel, Some(sequence))?
        .map(|logged| logged.release.message)
        .unwrap_or_default();
    Ok([
        html! { a href={ "/channels/" (channel) "/releases/" (sequence) } { "release " (sequence) } },
        html! { (describe_change(state, change, previous)?) },
        html! { @if let Some((package, _)) = &change.ids { span.name { (render_text(&state.get_package(package)?.recipe.version)) } } },
        html! {
            @if let Some((_, id)) = &change.ids {
                a href=(format_package_path(channel, name, platform, Some(sequence), "")) { (render_status(Change::read_status(state, id, planned)?)) }
                (render_error_line(state, state.get_derivation(id)?.action)?)
            }
        },
        render_text_cell(&message),
    ])
}

pub(super) async fn show_history(
    dashboard: State,
    Path((channel, name)): Path<(ChannelName, PackageName)>,
    Query(query): Query<HistoryQuery>,
) -> PageResult {
    let platform = &query.platform.unwrap_or_else(Platform::get_host);
    let label = format_package_label(&name, platform);
    let history = PackageHistory {
        channel: &channel,
        name: &name,
        platform,
    };
    // The history is also shown while the latest release is invalid.
    let planned = match load_snapshot(&dashboard, &channel, None) {
        Ok(snapshot) => snapshot.fetch_planned(&dashboard).await,
        Err(_) => None,
    };
    dashboard.read_state(|state| {
        let changes = history.list_changes(state, query.release, PAGE_LENGTH + 1)?;
        let indexed_sequence = read_indexed_sequence(state, &channel)?;
        let is_complete = state.get_channels().get(&channel).is_none_or(|each| each.release.body.sequence == indexed_sequence);
        if changes.is_empty() && is_complete {
            return Err(PageError::not_found(format!("channel {channel} has no such history of {label}")));
        }
        request_error_lines(&dashboard, state, &changes)?;
        let headings = ["Release", "Change", "Version", "Result", "Message"];
        let rows = changes.iter().take(PAGE_LENGTH).enumerate();
        let body = html! {
            @if !is_complete { p.warning { "This list covers only the first " (indexed_sequence) " releases so far." } }
            (render_table(headings, rows, Pager::new(0), |(index, change)| render_change(state, history, change, changes.get(index + 1), planned.as_deref()))?)
            @if let Some(next) = changes.get(PAGE_LENGTH) {
                p.pager { a href=(format_package_path(&channel, &name, platform, Some(next.sequence), "/history")) { "Earlier" } }
            }
        };
        Ok(Page::new(format!("History of {label} in {channel}"), body))
    })
}
