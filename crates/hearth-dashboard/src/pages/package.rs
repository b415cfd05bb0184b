//! One package of a channel's latest release.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use axum::extract::{Path, Query};
use hearth_api::status::ReleaseQuery;
use hearth_core::{ChannelName, ObjectId, PackageName, Platform};
use hearth_state::{Derivation, PackageStatus, Phase};
use maud::{Markup, html};
use serde::Deserialize;

use super::State;
use super::action::render_action;
use super::frame::{Page, PageError, PageResult};
use super::widgets::{find_release, render_badge, render_package_link, render_status, render_text};
use crate::LogState;
use crate::reports::{REPORT_TIMEOUT, Report, fetch_report};

/// The most packages in each list.
const MAX_LINK_COUNT: usize = 100;

#[derive(Deserialize)]
pub(super) struct PackageQuery {
    platform: Option<Platform>,
    #[serde(default)]
    page: usize,
}

/// Returns the package id and the derivation of `name` in the latest valid release of `channel`.
pub(super) fn find_derivation(
    state: &LogState,
    channel: &ChannelName,
    name: &PackageName,
    platform: &Platform,
) -> PageResult<(ObjectId, Arc<Derivation>)> {
    let (package, id) = (state.find_member(channel, name, platform)?).ok_or_else(|| {
        PageError::not_found(format!("{channel} has no package {name} for {platform}"))
    })?;
    Ok((package, state.get_derivation(&id)?))
}

pub(super) async fn show_package(
    dashboard: State,
    Path((channel, name)): Path<(ChannelName, PackageName)>,
    Query(query): Query<PackageQuery>,
) -> PageResult {
    let platform = query.platform.unwrap_or_else(Platform::get_host);
    let logged = dashboard.read_state(|state| find_release(state, &channel, None))?;
    let release_query = ReleaseQuery {
        sequence: None,
        package: Some(name.clone()),
        platform: Some(platform.clone()),
    };
    let client = dashboard.create_status_client();
    let report = tokio::time::timeout(
        REPORT_TIMEOUT,
        fetch_report(&client, &logged, release_query),
    )
    .await
    .ok()
    .flatten();
    dashboard.read_state(|state| {
        let (package, derivation) = find_derivation(state, &channel, &name, &platform)?;
        let package = state.get_package(&package)?;
        let dependents = dashboard.read_catalog(state, &logged.release, |catalog| {
            let entries = (catalog.entries.iter()).filter(|(key, entry)| entry.dependencies.binary_search(&name).is_ok() && key.1 == platform);
            entries.map(|(key, _)| key.0.clone()).collect()
        })?;
        let lists = [
            (if derivation.phase == Phase::Open { "Waiting for" } else { "Blocked by" }, list_causes(state, &derivation)?),
            ("Dependencies", package.recipe.dependencies.keys().map(|input| input.package.clone()).collect()),
            ("Dependents", dependents),
        ];
        let metadata = &package.metadata;
        let texts = [("Version", &package.recipe.version), ("License", &metadata.license), ("Homepage", &metadata.homepage)];
        let action = derivation.action.map(|id| state.get_action(&id)).transpose()?.flatten();
        let body = html! {
            p { (render_text(&metadata.description)) }
            p { (explain_status(&name, derivation.status, report.as_ref())) }
            pre { "hearth install " (name) " --channel " (channel) @if derivation.status == PackageStatus::NeedsLocalBuild { " --build-locally" } }
            dl {
                @for (label, text) in texts.into_iter().filter(|(_, text)| !text.is_empty()) { dt { (label) } dd { (render_text(text)) } }
                dt { "Channel" } dd { a href={ "/channels/" (channel) } { (channel) } }
                @for (label, names) in lists.iter().filter(|(_, names)| !names.is_empty()) {
                    dt { (label) }
                    dd.links {
                        @for name in names.iter().take(MAX_LINK_COUNT) { (render_package_link(&channel, name, &platform)) " " }
                        @if names.len() > MAX_LINK_COUNT { "and " (names.len() - MAX_LINK_COUNT) " more" }
                    }
                }
            }
            @if let Some((id, action)) = derivation.action.zip(action) {
                h2 { "Its own build" }
                (render_action(state, &id, &action, query.page)?)
            }
        };
        Ok(Page::new(&name, body).with_refresh(derivation.phase == Phase::Open))
    })
}

/// Returns the packages below `root` whose own builds it waits for, or is blocked by.
fn list_causes(state: &LogState, root: &Derivation) -> PageResult<BTreeSet<PackageName>> {
    let is_dependent = |derivation: &Derivation| {
        matches!(
            derivation.status,
            PackageStatus::Waiting | PackageStatus::Blocked
        )
    };
    let (mut stack, mut visited, mut names) = (Vec::new(), HashSet::new(), BTreeSet::new());
    stack.extend(root.dependencies.iter().filter(|_| is_dependent(root)));
    while let Some(id) = stack.pop() {
        if visited.insert(id)
            && let derivation = state.get_derivation(&id)?
            && derivation.phase == root.phase
        {
            if is_dependent(&derivation) {
                stack.extend(&derivation.dependencies);
            } else {
                names.insert(state.get_package(&derivation.package)?.recipe.name.clone());
            }
        }
    }
    Ok(names)
}

fn explain_status(name: &PackageName, status: PackageStatus, report: Option<&Report>) -> Markup {
    let is_served = report.and_then(|report| {
        Some(
            !report
                .availability
                .as_ref()?
                .unavailable_packages
                .contains(name),
        )
    });
    let reason =
        report.and_then(|report| report.planned.as_ref()?.package.as_ref()?.detail.as_ref());
    html! {
        @if (status, is_served) == (PackageStatus::Installable, Some(true)) { (render_badge("installable")) } @else { (render_status(status)) }
        " "
        @match status {
            PackageStatus::Installable | PackageStatus::Accepted => {
                "Enough operators agree on this package and on everything that it is built from. "
                @match is_served {
                    Some(true) => "The mirrors serve it.",
                    Some(false) => "No mirror serves all of its files yet.",
                    None => "Whether the mirrors serve it is not known.",
                }
            }
            PackageStatus::NeedsLocalBuild => "This package, or one that it needs at run time, differs on every build. An install builds that one on your machine.",
            PackageStatus::Building => { "Operators are building this package" @if let Some(reason) = reason { ": " (render_text(reason)) } "." }
            PackageStatus::Yanked => "This package, or one that it needs at run time, is yanked.",
            PackageStatus::Unbuildable => "Too few operators have a machine that can build this package.",
            PackageStatus::Abandoned => "This package is no longer built.",
            PackageStatus::Waiting => "This package is built once its dependencies are.",
            PackageStatus::Blocked => "This package cannot be installed, because one that it is built from has no accepted output.",
            PackageStatus::Disputed => "Operators built different outputs, so none is accepted.",
            PackageStatus::Failed => "The build fails. Each record below links to its log.",
            PackageStatus::Inconclusive => "Every operator has answered, and too few of them agree.",
        }
    }
}
