//! The packages of a release: all, or those that match a search.

use axum::extract::{Path, Query};
use hearth_core::ChannelName;
use hearth_state::{PackageStatus, Progress};
use maud::{Markup, html};
use serde::{Deserialize, Serialize};

use super::State;
use super::frame::{Page, PageError, PageResult};
use super::table::{Pager, render_table};
use super::widgets::{
    get_status_label, load_snapshot, render_package_link, render_release_notice, render_status,
    render_text, render_text_cell,
};
use crate::LogState;
use crate::catalog::{Catalog, Member};
use crate::snapshot::Snapshot;

#[derive(Default, Deserialize, Serialize)]
#[serde(default)]
pub(super) struct PackagesQuery {
    channel: Option<ChannelName>,
    /// The default is the latest release.
    release: Option<u64>,
    /// Words that the name or the description must contain.
    name: String,
    status: String,
    #[serde(skip_serializing)]
    page: usize,
}

fn list_statuses() -> impl Iterator<Item = PackageStatus> {
    Progress::default().list_counts().map(|(status, _)| status)
}

pub(super) fn render_search_form(
    state: &LogState,
    channel: &ChannelName,
    query: &PackagesQuery,
) -> Markup {
    html! {
        form action="/search" {
            input type="search" name="name" value=(query.name) placeholder="Name or description" aria-label="Name or description";
            select name="channel" aria-label="Channel" {
                @for name in state.get_channels().keys() { option selected[name == channel] { (name) } }
            }
            select name="status" aria-label="Status" {
                option value="" { "any status" }
                @for status in list_statuses() { option value=(status.as_str()) selected[status.as_str() == query.status] { (get_status_label(status)) } }
            }
            button { "Search" }
        }
    }
}

pub(super) async fn search_packages(dashboard: State, query: Query<PackagesQuery>) -> PageResult {
    let channel = query
        .channel
        .clone()
        .or_else(|| dashboard.list_channels().into_iter().next());
    let channel = channel.ok_or_else(|| PageError::not_found("no release has been published"))?;
    show_packages(dashboard, Path(channel), query).await
}

pub(super) async fn show_packages(
    dashboard: State,
    Path(channel): Path<ChannelName>,
    Query(query): Query<PackagesQuery>,
) -> PageResult {
    let status = list_statuses().find(|status| status.as_str() == query.status);
    if status.is_none() && !query.status.is_empty() {
        let names = Vec::from_iter(list_statuses().map(PackageStatus::as_str)).join(", ");
        return Err(PageError::not_found(format!(
            "there is no status {:?}; the statuses are {names}",
            query.status
        )));
    }
    let mut snapshot = load_snapshot(&dashboard, &channel, query.release)?;
    snapshot.fetch_reports(&dashboard).await;
    let catalog = dashboard.get_catalog(&snapshot)?;
    dashboard.read_state(|state| {
        let matches = list_matches(state, &snapshot, &catalog, &query.name, status)?;
        let pager = Pager { query: &serde_urlencoded::to_string(&query)?, ..Pager::new(query.page) };
        let headings = ["Package", "Version", "Status", "Description"];
        let table = render_table(headings, matches, pager, |Member { entry, derivation }| {
            let package = state.get_package(&entry.package)?;
            Ok([
                render_package_link(&snapshot, &entry.name, &entry.platform),
                html! { span.name { (render_text(&package.recipe.version)) } },
                render_status(snapshot.get_status(state, derivation, &entry.name)?),
                render_text_cell(&package.metadata.description),
            ])
        })?;
        let body = html! {
            (render_release_notice(&snapshot))
            @if snapshot.mirror_report.is_none() { p.warning { "It is not known yet which accepted packages are installable, because no mirror has answered." } }
            (table)
        };
        Ok(Page::new(format!("Packages of {channel}"), body).with_form(render_search_form(state, &channel, &query)))
    })
}

fn list_matches<'a>(
    state: &LogState,
    snapshot: &Snapshot,
    catalog: &'a Catalog,
    text: &str,
    status: Option<PackageStatus>,
) -> PageResult<Vec<&'a Member>> {
    let text = text.trim().to_lowercase();
    let mut matches = Vec::new();
    for member @ Member { entry, derivation } in &catalog.members {
        if text
            .split_whitespace()
            .all(|word| entry.search_text.contains(word))
            && (status.is_none()
                || status == Some(snapshot.get_status(state, derivation, &entry.name)?))
        {
            matches.push(member);
        }
    }
    if !text.is_empty() {
        // An equal name comes first, then the names that contain the text, then the descriptions.
        matches.sort_by_cached_key(|Member { entry, .. }| {
            let name = &entry.search_text[..entry.name.as_str().len()];
            (name != text, !name.contains(&text))
        });
    }
    Ok(matches)
}
