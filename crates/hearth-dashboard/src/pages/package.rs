//! One package of a release.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use axum::extract::{Path, Query};
use axum::http::StatusCode;
use hearth_api::status::format_yank;
use hearth_core::{ChannelName, DependencyKind, DerivationId, OutputName, PackageName, Platform};
use hearth_state::{Derivation, PackageStatus, Phase};
use maud::{Markup, html};
use serde::Deserialize;

use super::State;
use super::action::render_action;
use super::disputes::explain_dispute;
use super::frame::{Page, PageResult};
use super::replacement::render_package_replacement;
use super::table::{Pager, render_table};
use super::widgets::{
    format_package_label, format_package_path, load_snapshot, render_member_link,
    render_package_link, render_release_notice, render_status, render_text,
};
use crate::LogState;
use crate::catalog::{Member, read_dispute};
use crate::error_lines::request_error_line;
use crate::package_history::PackageHistory;
use crate::snapshot::Snapshot;

/// The most packages in each list.
const MAX_LINK_COUNT: usize = 100;

#[derive(Deserialize, serde::Serialize)]
pub(super) struct PackageQuery {
    platform: Option<Platform>,
    /// The default is the latest release.
    release: Option<u64>,
    #[serde(default, skip_serializing)]
    page: usize,
}

pub(super) async fn show_package(
    dashboard: State,
    Path((channel, name)): Path<(ChannelName, PackageName)>,
    Query(query): Query<PackageQuery>,
) -> PageResult<(StatusCode, Page)> {
    let mut snapshot = load_snapshot(&dashboard, &channel, query.release)?;
    let catalog = dashboard.get_catalog(&snapshot.logged)?;
    let sequence = snapshot.logged.release.sequence;
    let variants = Vec::from_iter(
        catalog
            .list_by_prefix(name.as_str())
            .take_while(|each| each.entry.name == name),
    );
    let platform = query.platform.clone().unwrap_or_else(Platform::get_host);
    let other_member = variants
        .first()
        .copied()
        .filter(|_| query.platform.is_none());
    let Some(member) = catalog.find_member(&name, &platform).or(other_member) else {
        let history = PackageHistory {
            channel: &channel,
            name: &name,
            platform: &platform,
        };
        let changes = dashboard.read_state(|state| history.list_changes(state, None, 1))?;
        let body = html! {
            p.error { "Release " (sequence) " of " (channel) " has no package " (name) " for " (platform) "." }
            @if !changes.is_empty() {
                p { "Its " a href=(format_package_path(&channel, &name, &platform, None, "/history")) { "history" } " lists the releases that have it." }
            }
            p { a href="/" { "Back to the channels" } }
        };
        return Ok((
            StatusCode::NOT_FOUND,
            Page::new("Not Found", body).without_refresh(),
        ));
    };
    let platform = member.entry.platform.clone();
    snapshot.select_package(&name, &platform);
    snapshot.fetch_reports(&dashboard).await;
    dashboard.read_state(|state| {
        let package = state.get_package(&member.entry.package)?;
        let derivation = state.get_derivation(&member.derivation)?;
        let status = snapshot.get_status(state, member)?;
        if status.is_blocker() {
            request_error_line(&dashboard, state, derivation.action)?;
        }
        let lists = [
            (if derivation.phase == Phase::Open { "Waiting for" } else { "Blocked by" }, list_causes(state, &derivation)?),
            ("Lost below it", snapshot.planned.iter().flat_map(|planned| &planned.lost).map(|each| each.name.clone()).filter(|other| *other != name).collect()),
            ("Dependencies", member.entry.dependencies.iter().cloned().collect()),
            ("Dependents", catalog.list_dependents(member).map(|each| each.entry.name.clone()).collect()),
        ];
        let metadata = &package.metadata;
        let texts = [("Version", &package.recipe.version), ("License", &metadata.license), ("Homepage", &metadata.homepage)];
        let action = derivation.action.map(|id| state.get_action(&id)).transpose()?.flatten();
        let body = html! {
            (render_release_notice(&snapshot))
            p { (render_text(&metadata.description)) }
            p { (render_status(status)) " " (explain_status(&snapshot, member, status)) }
            (render_package_replacement(state, &snapshot.logged, (&name, &platform), status)?)
            @if let Some(yank) = snapshot.find_yank(state, &member.derivation)? {
                p.warning {
                    (render_text(&format_yank(&yank)))
                    @if yank.package != name { br; "This package needs " (render_package_link(&snapshot, &yank.package, &platform)) " at run time." }
                }
            }
            @if matches!(status, PackageStatus::Installable | PackageStatus::NeedsLocalBuild) {
                pre {
                    "hearth install " (name) " " span.option { "--channel " (channel) }
                    @if !snapshot.is_latest { " " span.option { "--release " (sequence) } }
                    @if status == PackageStatus::NeedsLocalBuild { " " span.option { "--build-locally" } }
                }
            }
            dl {
                @for (label, text) in texts.into_iter().filter(|(_, text)| !text.is_empty()) { dt { (label) } dd { (render_text(text)) } }
                dt { "Channel" }
                dd { a href={ "/channels/" (channel) } { (channel) } ", " a href={ "/channels/" (channel) "/releases/" (sequence) } { "release " (sequence) } }
                dt { "Over time" }
                dd.links {
                    a href=(format_package_path(&channel, &name, &platform, None, "/history")) { "History" } " "
                    a href={ "/channels/" (channel) "/watch?" (serde_urlencoded::to_string([("packages", &name)])?) } { "Watch" }
                }
                @if variants.len() > 1 {
                    dt { "Other platforms" }
                    dd.links { @for other in variants.iter().filter(|other| other.entry.platform != platform) { (render_member_link(&snapshot, other)) " " } }
                }
                @for (label, names) in lists.iter().filter(|(_, names)| !names.is_empty()) {
                    dt { (label) }
                    dd.links {
                        @for name in names.iter().take(MAX_LINK_COUNT) { (render_package_link(&snapshot, name, &platform)) " " }
                        @if names.len() > MAX_LINK_COUNT { "and " (names.len() - MAX_LINK_COUNT) " more" }
                    }
                }
            }
            (render_disputes(state, &snapshot, member.derivation)?)
            @if let Some((id, action)) = derivation.action.zip(action) {
                h2 { "Its own build" }
                (render_action(state, &id, &action, Pager { query: &serde_urlencoded::to_string(&query)?, ..Pager::new(query.page) })?)
            }
        };
        Ok((StatusCode::OK, Page::new(format_package_label(&name, &platform), body)))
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
    let mut stack = Vec::new();
    let mut visited = HashSet::new();
    let mut names = BTreeSet::new();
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

/// Returns each derivation with a local output that an install of the outputs in `stack` builds.
/// Without `is_recursive`, it omits those that only another local build needs.
pub(super) fn list_local_builds(
    state: &LogState,
    mut stack: Vec<(DerivationId, OutputName)>,
    is_recursive: bool,
) -> PageResult<HashSet<DerivationId>> {
    let mut visited = HashSet::new();
    let mut ids = HashSet::new();
    while let Some((id, name)) = stack.pop() {
        let derivation = state.get_derivation(&id)?;
        if let Some(output) = derivation
            .outputs
            .get(&name)
            .filter(|output| output.needs_local_build)
            && visited.insert((id, name))
        {
            // A local build needs every input, and any other install only the runtime inputs.
            let recipe = &state.get_package(&derivation.package)?.recipe;
            let is_local = output.content.is_local();
            let inputs = recipe
                .dependencies
                .iter()
                .zip(&derivation.dependencies)
                .filter(|((_, kind), _)| {
                    if is_local {
                        is_recursive
                    } else {
                        **kind == DependencyKind::Runtime
                    }
                });
            stack.extend(inputs.map(|((input, _), id)| (*id, input.output.clone())));
            ids.extend(is_local.then_some(id));
        }
    }
    Ok(ids)
}

/// Renders the dispute of `root`, and those that make its install build a package.
fn render_disputes(
    state: &LogState,
    snapshot: &Snapshot,
    root: DerivationId,
) -> PageResult<Markup> {
    let mut disputes = BTreeMap::new();
    let outputs = vec![(root, OutputName::get_default().clone())];
    for id in list_local_builds(state, outputs, true)?
        .into_iter()
        .chain([root])
    {
        let derivation = state.get_derivation(&id)?;
        let recipe = &state.get_package(&derivation.package)?.recipe;
        if let Some(cost) = read_dispute(state, &derivation)? {
            disputes.insert((recipe.name.clone(), recipe.platform.clone()), (id, cost));
        }
    }
    if disputes.is_empty() {
        return Ok(html! {});
    }
    let channel = &snapshot.logged.release.channel;
    let sequence = snapshot.logged.release.sequence;
    let headings = ["Package", "Settled by", "Explanation"];
    let table = render_table(
        headings,
        disputes.iter().take(MAX_LINK_COUNT),
        Pager::new(0),
        |((name, platform), (id, cost))| {
            let explanation = html! {
                (explain_dispute(state, snapshot, id, cost)?)
                span.text {
                    code { "hearth diff " (name) " " span.option { "--channel " (channel) } @if !snapshot.is_latest { " " span.option { "--release " (sequence) } } }
                    " shows the bytes that differ."
                }
            };
            Ok([
                render_package_link(snapshot, name, platform),
                html! { (cost.stage.get_label()) },
                explanation,
            ])
        },
    )?;
    Ok(html! {
        h2 { "What does not reproduce" }
        (table)
        @if disputes.len() > MAX_LINK_COUNT { p.muted { "These are the first " (MAX_LINK_COUNT) " of " (disputes.len()) "." } }
    })
}

fn explain_status(snapshot: &Snapshot, member: &Member, status: PackageStatus) -> Markup {
    let report = snapshot
        .find_planner_report(&member.derivation)
        .or(snapshot.find_lost_report(&member.entry.name));
    let reason = html! { @if let Some(text) = report.and_then(|report| report.detail.as_ref()) { ": " (render_text(text.trim_end_matches('.'))) } "." };
    let agreement =
        "Enough operators agree on this package and on everything that it is built from. ";
    html! {
        @match status {
            PackageStatus::Installable => { (agreement) "The mirrors serve it." }
            PackageStatus::Accepted => {
                "The log has settled this package and everything that it is built from. "
                @match snapshot.is_served(&member.derivation, &member.entry.name) {
                    Some(_) => "No mirror serves all of its files now.",
                    None => "Whether the mirrors serve it is not known.",
                }
            }
            PackageStatus::NeedsLocalBuild => "This package, or one that it needs at run time, does not reproduce. An install builds that one on your machine, and no operator vouches for the result.",
            PackageStatus::Yanked => "An install refuses this package, because a publisher has withdrawn it or one that it needs.",
            PackageStatus::Building => { "This package is scheduled, and has no verdict yet" (reason) }
            PackageStatus::Unbuildable => { "This package cannot be built now" (reason) " The scheduler keeps trying." }
            PackageStatus::Lost => { "This package stays accepted, but no mirror has its output" (reason) }
            PackageStatus::Waiting => "This package is built once its dependencies are.",
            PackageStatus::Abandoned => "This package gets no further draw, because its release was superseded or has an older format. A build whose operators are already drawn goes on in the background.",
            PackageStatus::Blocked => "This package cannot be installed, because one that it is built from has no accepted output.",
            PackageStatus::Disputed => "Operators built different outputs, so none is accepted.",
            PackageStatus::Failed => "The build fails. Each record below links to its log.",
            PackageStatus::Inconclusive => "Every operator has answered, and too few of them agree.",
        }
    }
}
