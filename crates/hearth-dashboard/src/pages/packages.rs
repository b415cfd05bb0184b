//! Lists of the packages of a channel's latest release: all, those that match a search, and those
//! with a dispute.

use std::collections::HashMap;

use axum::extract::{Path, Query};
use hearth_api::status::{Dispute, DisputeStage, ReleaseQuery};
use hearth_core::{ChannelName, Platform};
use hearth_state::{LoggedRelease, PackageStatus, ReleaseView};
use maud::{Markup, html};
use serde::{Deserialize, Serialize};

use super::frame::{Page, PageError, PageResult};
use super::package::find_derivation;
use super::widgets::{
    STATUS_NAMES, find_release, render_package_link, render_recipe_link, render_status,
    render_table, render_text,
};
use super::{PageQuery, State};
use crate::LogState;
use crate::catalog::Catalog;

#[derive(Default, Deserialize, Serialize)]
#[serde(default)]
pub(super) struct PackagesQuery {
    channel: Option<ChannelName>,
    /// Words that the name or the description must contain.
    name: String,
    status: String,
    #[serde(skip_serializing)]
    page: usize,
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
                @for (_, name) in STATUS_NAMES { option selected[name == query.status] { (name) } }
            }
            button { "Search" }
        }
    }
}

pub(super) async fn search_packages(dashboard: State, query: Query<PackagesQuery>) -> PageResult {
    let channel = (query.channel.clone()).or_else(|| dashboard.list_channels().into_iter().next());
    let channel = channel.ok_or_else(|| PageError::not_found("no release has been published"))?;
    show_packages(dashboard, Path(channel), query).await
}

pub(super) async fn show_packages(
    dashboard: State,
    Path(channel): Path<ChannelName>,
    Query(query): Query<PackagesQuery>,
) -> PageResult {
    dashboard.read_state(|state| {
        let logged = find_release(state, &channel, None)?;
        let body = html! {
            (render_search_form(state, &channel, &query))
            (dashboard.read_catalog(state, &logged.release, |catalog| render_matches(state, &logged, catalog, &query))??)
        };
        Ok(Page::new(format!("Packages of {channel}"), body))
    })
}

fn render_matches(
    state: &LogState,
    logged: &LoggedRelease,
    catalog: &Catalog,
    query: &PackagesQuery,
) -> PageResult<Markup> {
    let (channel, text) = (&logged.release.channel, query.name.trim().to_lowercase());
    let mut matches = Vec::from_iter(&catalog.entries);
    matches.retain(|(_, entry)| {
        text.split_whitespace()
            .all(|word| entry.search_text.contains(word))
    });
    if !text.is_empty() {
        // An equal name comes first, then the names that contain the text, then the descriptions.
        matches.sort_by_cached_key(|((name, _), entry)| {
            let name = &entry.search_text[..name.as_str().len()];
            (name != text, !name.contains(&text))
        });
    }
    if let Some(&(expected, _)) = STATUS_NAMES.iter().find(|(_, name)| *name == query.status) {
        let view = state.view_release(logged)?;
        let statuses: HashMap<_, _> = view
            .unfinished
            .iter()
            .map(|(_, derivation)| (derivation.recipe, derivation.status))
            .collect();
        // Only a final package's row tells the two final statuses apart.
        let needs_rows = view.progress.needs_local_build_count > 0
            && matches!(
                expected,
                PackageStatus::Installable | PackageStatus::NeedsLocalBuild
            );
        for (key, entry) in std::mem::take(&mut matches) {
            let status = match statuses.get(&entry.recipe) {
                Some(status) => *status,
                None if needs_rows => find_derivation(state, channel, &key.0, &key.1)?.1.status,
                None => PackageStatus::Installable,
            };
            matches.extend((status == expected).then_some((key, entry)));
        }
    }
    let headings = ["Package", "Version", "Status", "Description"];
    render_table(
        &headings,
        &matches,
        query.page,
        &serde_urlencoded::to_string(query)?,
        |((name, platform), entry)| {
            let package = state.get_package(&entry.package)?;
            Ok(html! {
                td { (render_package_link(channel, name, platform)) }
                td { (render_text(&package.recipe.version)) }
                td { (render_status(find_derivation(state, channel, name, platform)?.1.status)) }
                td.text { (render_text(&package.metadata.description)) }
            })
        },
    )
}

/// Lists the first `max_count` packages that block others, those that block the most first.
pub(super) fn render_blockers(
    state: &LogState,
    channel: &ChannelName,
    view: &ReleaseView,
    max_count: usize,
    page: usize,
) -> PageResult<Markup> {
    let mut blockers = view.rank_by_dependents(|derivation| derivation.status.is_blocker());
    blockers.truncate(max_count);
    render_table(
        &["Package", "Status", "Packages blocked"],
        &blockers,
        page,
        "",
        |(_, derivation, blocked_count)| {
            Ok(html! {
                td { (render_recipe_link(channel, &state.get_package(&derivation.package)?.recipe)) }
                td { (render_status(derivation.status)) }
                td { (blocked_count) }
            })
        },
    )
}

pub(super) async fn show_disputes(
    dashboard: State,
    Path(channel): Path<ChannelName>,
    Query(query): Query<PageQuery>,
) -> PageResult {
    let client = dashboard.create_status_client();
    let disputes = match client
        .fetch_logged_status(&channel, &ReleaseQuery::default())
        .await
    {
        Ok(Ok(logged)) => client.fetch_disputes(&logged).await,
        _ => None,
    };
    dashboard.read_state(|state| {
        let view = state.view_release(&find_release(state, &channel, None)?)?;
        let headings = ["Package", "Settled by", "Installs that build it"];
        let body = html! {
            h2 { "Packages that block others" }
            (render_blockers(state, &channel, &view, usize::MAX, query.page)?)
            h2 { "Packages that do not reproduce" }
            @match &disputes {
                Some(report) => (render_table(&headings, &report.disputes, query.page, "", |dispute| Ok(render_dispute(&channel, dispute)))?),
                None => p.warning { "This list is not known, because no mirror answered." },
            }
        };
        Ok(Page::new(format!("Disputes and failures of {channel}"), body))
    })
}

fn render_dispute(channel: &ChannelName, dispute: &Dispute) -> Markup {
    html! {
        td { (render_package_link(channel, &dispute.package.name, &Platform::get_host())) }
        @if let Some(cost) = &dispute.cost {
            td.text {
                @match cost.stage {
                    DisputeStage::Serial => "builds on one CPU, which agree",
                    DisputeStage::Output => "agreement on the main output",
                    DisputeStage::Escalating => "nothing yet: builds on one CPU are running",
                    DisputeStage::LocalBuild => "a build on each user's machine",
                }
            }
            td { (cost.affected_count) }
        }
    }
}
