//! The packages of a release: all, or those that match a search.

use std::sync::Arc;

use axum::extract::{Path, Query};
use futures::future::join_all;
use hearth_core::ChannelName;
use hearth_state::{PackageStatus, Progress};
use maud::{Markup, html};
use serde::{Deserialize, Serialize};

use super::State;
use super::frame::{Page, PageError, PageResult};
use super::table::{Pager, render_table};
use super::widgets::{
    find_release, get_status_label, load_snapshot, render_member_link, render_release_notice,
    render_status, render_text, render_text_cell,
};
use crate::LogState;
use crate::catalog::{Catalog, Member};
use crate::server::Dashboard;
use crate::snapshot::Snapshot;

#[derive(Default, Deserialize, Serialize)]
#[serde(default)]
pub(super) struct PackagesQuery {
    /// Empty for every channel.
    channel: String,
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

pub(super) fn render_search_form(state: &LogState, query: &PackagesQuery) -> Markup {
    html! {
        form action="/search" {
            input type="search" name="name" value=(query.name) placeholder="Name or description" aria-label="Name or description";
            select name="channel" aria-label="Channel" {
                @if let Some(sequence) = query.release {
                    option value=(query.channel) { (query.channel) " release " (sequence) }
                } @else {
                    option value="" { "all channels" }
                    @for name in state.get_channels().keys() { option selected[name.as_str() == query.channel] { (name) } }
                }
            }
            @if let Some(sequence) = query.release { input type="hidden" name="release" value=(sequence); }
            select name="status" aria-label="Status" {
                option value="" { "any status" }
                @for status in list_statuses() { option value=(status.as_str()) selected[status.as_str() == query.status] { (get_status_label(status)) } }
            }
            button { "Search" }
        }
    }
}

pub(super) async fn show_packages(
    dashboard: State,
    Path(channel): Path<ChannelName>,
    Query(query): Query<PackagesQuery>,
) -> PageResult {
    search_packages(
        dashboard,
        Query(PackagesQuery {
            channel: channel.to_string(),
            ..query
        }),
    )
    .await
}

fn load_snapshots(dashboard: &Dashboard, query: &PackagesQuery) -> PageResult<Vec<Snapshot>> {
    if !query.channel.is_empty() {
        let channel = query.channel.parse().map_err(PageError::not_found)?;
        return Ok(vec![load_snapshot(dashboard, &channel, query.release)?]);
    }
    if query.release.is_some() {
        return Err(PageError::bad_request("`release` needs a `channel`"));
    }
    let releases = dashboard.read_state(|state| {
        Vec::from_iter(
            state
                .get_channels()
                .keys()
                .filter_map(|channel| find_release(state, channel, None).ok()),
        )
    });
    releases
        .into_iter()
        .map(|logged| Ok(Snapshot::load(dashboard, logged)?))
        .collect()
}

pub(super) async fn search_packages(
    dashboard: State,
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
    let mut snapshots = load_snapshots(&dashboard, &query)?;
    join_all(Vec::from_iter(
        snapshots
            .iter_mut()
            .map(|snapshot| snapshot.fetch_reports(&dashboard)),
    ))
    .await;
    let catalogs: Vec<_> = snapshots
        .iter()
        .map(|snapshot| dashboard.get_catalog(&snapshot.logged))
        .collect::<Result<_, _>>()?;
    dashboard.read_state(|state| {
        let matches = list_matches(state, &snapshots, &catalogs, &query.name, status)?;
        let offers_all_channels = matches.is_empty() && !query.name.is_empty() && !query.channel.is_empty();
        let pager = Pager { query: &serde_urlencoded::to_string(&query)?, ..Pager::new(query.page) };
        let headings = ["Package", "Version", "Status", "Description"];
        let table = render_table(headings, matches, pager, |(snapshot, member)| {
            let package = state.get_package(&member.entry.package)?;
            Ok([
                html! { (render_member_link(snapshot, member)) @if query.channel.is_empty() { span.muted { " in " (snapshot.logged.release.channel) } } },
                html! { span.name { (render_text(&package.recipe.version)) } },
                render_status(snapshot.get_status(state, member)?),
                render_text_cell(&package.metadata.description),
            ])
        })?;
        let body = html! {
            @if let [snapshot] = &snapshots[..] { (render_release_notice(snapshot)) }
            @if snapshots.iter().any(|snapshot| snapshot.mirror_report.is_none()) {
                p.warning { "It is not known yet which accepted packages are installable, because no mirror has answered." }
            }
            (table)
            @if offers_all_channels { p { a href={ "/search?" (serde_urlencoded::to_string([("name", &query.name)])?) } { "Search all channels" } } }
        };
        let scope = if query.channel.is_empty() { "all channels" } else { &query.channel };
        Ok(Page::new(format!("Packages of {scope}"), body).with_form(render_search_form(state, &query)))
    })
}

fn list_matches<'a>(
    state: &LogState,
    snapshots: &'a [Snapshot],
    catalogs: &'a [Arc<Catalog>],
    text: &str,
    status: Option<PackageStatus>,
) -> PageResult<Vec<(&'a Snapshot, &'a Member)>> {
    let text = text.trim().to_lowercase();
    let words = Vec::from_iter(text.split_whitespace());
    let mut matches = Vec::new();
    for (snapshot, catalog) in snapshots.iter().zip(catalogs) {
        for member in &catalog.members {
            if words
                .iter()
                .all(|word| member.entry.search_text.contains(word))
                && (status.is_none() || status == Some(snapshot.get_status(state, member)?))
            {
                matches.push((snapshot, member));
            }
        }
    }
    if !text.is_empty() {
        // An equal name comes first, then the names that contain the text, then the descriptions.
        matches.sort_by_cached_key(|(_, Member { entry, .. })| {
            let name = &entry.search_text[..entry.name.as_str().len()];
            (name != text, !name.contains(&text))
        });
    }
    Ok(matches)
}
