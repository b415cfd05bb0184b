//! The front page: each channel's rebuild, now and over time.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use hearth_api::status::{PackageReport, format_yank};
use hearth_core::Platform;
use hearth_state::{PackageStatus, Progress};
use maud::{Markup, html};

use super::State;
use super::failures::render_blockers;
use super::frame::{Page, PageResult};
use super::packages::{PackagesQuery, render_search_form};
use super::replacement::render_release_replacement;
use super::table::{Pager, render_table};
use super::widgets::{
    format_duration, render_counts, render_package_link, render_text, render_text_cell,
};
use crate::LogState;
use crate::observations::get_unix_ms;
use crate::server::Dashboard;
use crate::snapshot::{Blocker, Snapshot};
use crate::timeline::Completion;

const SHOWN_PACKAGE_COUNT: usize = 5;

pub(super) async fn show_overview(dashboard: State) -> PageResult {
    let releases: Result<Vec<_>, _> = dashboard.read_state(|state| {
        state
            .get_channels()
            .keys()
            .filter_map(|name| state.get_release(name, None).transpose())
            .collect()
    });
    let mut snapshots: Vec<_> = releases?
        .into_iter()
        .map(|logged| Snapshot::load(&dashboard, logged))
        .collect::<Result<_, _>>()?;
    snapshots.sort_by_key(|snapshot| Reverse(snapshot.logged.package_count));
    try_join_all(Vec::from_iter(
        snapshots
            .iter_mut()
            .map(|snapshot| snapshot.fetch_counts(&dashboard)),
    ))
    .await?;
    let mut sections = Vec::new();
    for snapshot in &snapshots {
        let has_blockers = snapshot
            .view
            .progress
            .list_counts()
            .any(|(status, count)| status.is_blocker() && count > 0);
        let catalog = has_blockers
            .then(|| dashboard.get_catalog(&snapshot.logged))
            .transpose()?;
        let blockers = catalog
            .as_ref()
            .map(|catalog| snapshot.rank_blockers(&dashboard, catalog))
            .transpose()?;
        sections.push(dashboard.read_state(|state| {
            render_release(&dashboard, state, snapshot, &blockers.unwrap_or_default())
        })?);
    }
    dashboard.read_state(|state| {
        let body = html! {
            (render_warnings(&dashboard, state))
            @if snapshots.is_empty() { p.muted { "No release has been published." } }
            @for section in sections { section { (section) } }
        };
        Ok(Page::new("Channels", body)
            .with_form(render_search_form(state, &PackagesQuery::default())))
    })
}

fn render_warnings(dashboard: &Dashboard, state: &LogState) -> Markup {
    let nodes = dashboard.nodes.read();
    let unhealthy_count = nodes.iter().filter(|node| node.detail.is_err()).count();
    let rule = state.get_registry().get_latest_rule(&Platform::get_host());
    let operator_count = rule.table().operator_count();
    // A draw's score rises only if over a third of the operators answer.
    let required_count = rule
        .count_threshold()
        .min((operator_count / 3 + 1).max(rule.quorum_size() as usize));
    let online_count = nodes.iter().find_map(|node| node.online_operator_count);
    html! {
        @if unhealthy_count > 0 { p.warning { a href="/cluster" { "Unhealthy nodes: " (unhealthy_count) } } }
        @if let Some(count) = online_count.filter(|count| (*count as usize) < required_count) {
            p.warning { "Only " (count) " of " (operator_count) " operators are online. Accepting builds needs " (required_count) "." }
        }
    }
}

fn render_release(
    dashboard: &Dashboard,
    state: &LogState,
    snapshot: &Snapshot,
    blockers: &[Blocker],
) -> PageResult<Markup> {
    let Snapshot {
        logged,
        view,
        planned,
        ..
    } = snapshot;
    let channel = &logged.release.channel;
    let timeline = dashboard
        .observations
        .lock()
        .timelines
        .get(channel)
        .cloned()
        .unwrap_or_default();
    let now_ms = get_unix_ms();
    let samples = timeline.list_samples(now_ms, logged.release.sequence, view.progress);
    let completion = timeline.find_completion(logged.release.sequence, view.progress);
    let building = planned.iter().flat_map(|status| &status.building);
    let building = Vec::from_iter(building.take(SHOWN_PACKAGE_COUNT));
    let operators = &state.get_registry().get_roster().operators;
    let mut yanks = Vec::new();
    for platform in BTreeSet::from_iter(
        operators
            .iter()
            .flat_map(|operator| operator.weights.keys()),
    ) {
        yanks.extend(
            snapshot
                .yanks
                .lock()
                .list_yanks(|| state, &logged.release, platform)?
                .iter()
                .map(format_yank),
        );
    }
    let yanks = BTreeSet::from_iter(yanks);
    let has_local_builds = view.progress.needs_local_build_count > 0;
    Ok(html! {
        h2 {
            a href={ "/channels/" (channel) } { (channel) }
            span.muted { " release " (logged.release.sequence) " " (render_text(&logged.release.message)) }
        }
        @if let Some(error) = &logged.error { p.warning { "The release cannot be built: " (error) } }
        (render_counts(snapshot))
        p {
            @match (view.progress.is_settled(), planned.as_ref().and_then(|status| status.estimated_remaining_ms), completion) {
                (false, Some(ms), _) => { "About " b { (format_ms(ms)) } " left. " }
                (false, None, _) => "The time left is not known. ",
                (true, _, Some(Completion { end_ms, duration_ms })) => {
                    "The rebuild finished " (format_ms(now_ms.saturating_sub(end_ms))) " ago"
                    @if let Some(duration_ms) = duration_ms { ", after " (format_ms(duration_ms)) } ". "
                }
                (true, ..) => "Nothing is being built. ",
            }
            span.links {
                a href={ "/channels/" (channel) "/releases" } { "Releases" } " "
                a href={ "/channels/" (channel) "/watch" } { "Watch packages" } " "
                a href={ "/channels/" (channel) "/failures" } { "Failures" } " "
                a href={ "/channels/" (channel) "/disputes" } { @if has_local_builds { "Why local builds are needed" } @else { "Disputes" } }
            }
        }
        (render_chart(&samples))
        (render_release_replacement(state, logged, view.progress.count_accepted() == view.progress.package_count)?)
        @if !building.is_empty() {
            h3 { "Waiting for" }
            (render_building(state, snapshot, building)?)
        }
        @if !blockers.is_empty() {
            h3 { "Failures" }
            (render_blockers(state, snapshot, blockers.iter().take(SHOWN_PACKAGE_COUNT), Pager::new(0))?)
        }
        @if !yanks.is_empty() { h3 { "Yanks" } }
        @for yank in yanks.iter().take(SHOWN_PACKAGE_COUNT) { p { (render_text(yank)) } }
        @if yanks.len() > SHOWN_PACKAGE_COUNT { p.muted { "and " (yanks.len() - SHOWN_PACKAGE_COUNT) " more" } }
    })
}

fn format_ms(duration_ms: u64) -> String {
    format_duration(Duration::from_millis(duration_ms))
}

fn render_building(
    state: &LogState,
    snapshot: &Snapshot,
    reports: Vec<&PackageReport>,
) -> PageResult<Markup> {
    render_table(
        ["Package", "Dependents", "Reason"],
        reports,
        Pager::new(0),
        |report| {
            let action = report
                .action
                .map(|id| state.get_action(&id))
                .transpose()?
                .flatten();
            Ok([
                render_package_link(
                    snapshot,
                    &report.name,
                    &action.map_or_else(Platform::get_host, |action| action.platform),
                ),
                html! { (report.dependent_count) },
                render_text_cell(report.detail.as_deref().unwrap_or("")),
            ])
        },
    )
}

/// Draws the share of each status over time as stacked areas.
fn render_chart(samples: &[(u64, Progress)]) -> Markup {
    let [(start, _), .., (end, last)] = samples else {
        return html! {};
    };
    let list_points = |status_index: usize| {
        let format_point = |(time, progress): &(u64, Progress)| {
            let counts = progress.list_counts().take(status_index + 1);
            let count: u32 = counts.map(|(_, count)| count).sum();
            let x = 1000.0 * (*time - *start) as f64 / (*end - *start).max(1) as f64;
            format!(
                "{x:.1},{:.2} ",
                100.0 - 100.0 * f64::from(count) / f64::from(progress.package_count.max(1))
            )
        };
        samples.iter().map(format_point).collect::<String>() + "1000,100 0,100"
    };
    let is_sampled = |status| {
        samples.iter().any(|(_, progress)| {
            progress
                .list_counts()
                .any(|each| each.0 == status && each.1 > 0)
        })
    };
    let statuses: Vec<PackageStatus> = last.list_counts().map(|(status, _)| status).collect();
    html! {
        figure {
            svg viewBox="0 0 1000 100" preserveAspectRatio="none" role="img" aria-label="Packages by status over time" {
                @for (index, status) in statuses.into_iter().enumerate().rev().filter(|(_, status)| is_sampled(*status)) {
                    polygon class=(status.as_str()) points=(list_points(index)) {}
                }
            }
            figcaption.muted { span { "0s" } span { (last.package_count) " packages by status" } span { (format_ms(*end - *start)) } }
        }
    }
}
