//! The front page: each channel's rebuild, now and over time.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use futures::future::join_all;
use hearth_api::status::PackageReport;
use hearth_core::{ChannelName, Platform};
use hearth_state::{LoggedRelease, Progress};
use maud::{Markup, html};

use super::State;
use super::frame::{Page, PageResult};
use super::packages::{PackagesQuery, render_blockers, render_search_form};
use super::widgets::{
    STATUS_NAMES, format_duration, list_counts, render_package_link, render_table, render_text,
};
use crate::LogState;
use crate::reports::Report;
use crate::server::Dashboard;

const SHOWN_PACKAGE_COUNT: usize = 5;

pub(super) async fn show_overview(dashboard: State) -> PageResult {
    let mut releases = dashboard.read_state(|state| {
        let releases = state
            .get_channels()
            .keys()
            .filter_map(|name| state.get_release(name, None).transpose());
        releases.collect::<Result<Vec<_>, _>>()
    })?;
    releases.sort_by_key(|logged| Reverse(logged.package_count));
    let reports = join_all(
        releases
            .iter()
            .map(|logged| dashboard.get_release_report(logged)),
    )
    .await;
    dashboard.read_state(|state| {
        let body = html! {
            (render_warnings(&dashboard, state))
            @match releases.first() {
                Some(first) => (render_search_form(state, &first.release.channel, &PackagesQuery::default())),
                None => p.muted { "No release has been published." },
            }
            @for (logged, report) in releases.iter().zip(&reports) {
                section { (render_release(&dashboard, state, logged, report.as_deref())?) }
            }
        };
        // A reload would clear the search field, so an idle network's page stays as it is.
        Ok(Page::new("Channels", body).with_refresh(releases.is_empty() || state.list_open_actions().len() > 0))
    })
}

fn render_warnings(dashboard: &Dashboard, state: &LogState) -> Markup {
    let nodes = dashboard.nodes.read();
    let unhealthy_count = nodes.iter().filter(|node| node.detail.is_err()).count();
    let rule = state.get_registry().get_latest_rule(&Platform::get_host());
    let operator_count = rule.table().operator_count();
    // A draw's score rises only if over a third of the operators answer.
    let required_count =
        (rule.count_threshold()).min((operator_count / 3 + 1).max(rule.quorum_size() as usize));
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
    logged: &LoggedRelease,
    report: Option<&Report>,
) -> PageResult<Markup> {
    let (channel, view) = (&logged.release.channel, state.view_release(logged)?);
    let mut samples = dashboard
        .timelines
        .lock()
        .get(channel)
        .cloned()
        .unwrap_or_default()
        .0;
    if samples.last().is_some_and(|(_, last)| !last.is_settled()) {
        samples.push((Instant::now(), view.progress));
    }
    let planned = report.and_then(|report| report.planned.as_ref());
    let has_local_builds = view.progress.needs_local_build_count > 0;
    Ok(html! {
        h2 {
            a href={ "/channels/" (channel) } { (channel) }
            span.muted { " release " (logged.release.sequence) " " (render_text(&logged.release.message)) }
        }
        @if let Some(error) = &logged.error { p.warning { "The release cannot be built: " (error) } }
        div.counts {
            @for ((_, status), count) in STATUS_NAMES.iter().zip(list_counts(&view.progress)).filter(|(_, count)| *count > 0) {
                a class=(status) href={ "/channels/" (channel) "?status=" (status) } { b { (count) } (status) }
            }
            @if let Some(count) = report.and_then(count_installable) {
                span.installable title="Accepted, and served by a mirror now" { b { (count) } "installable" }
            }
        }
        p {
            @match (view.progress.is_settled(), planned.and_then(|status| status.estimated_remaining_ms), &samples[..]) {
                (false, Some(ms), _) => { "About " b { (format_duration(Duration::from_millis(ms))) } " left. " }
                (false, None, _) => "The time left is not known. ",
                (true, _, [(start, _), .., (end, _)]) => { "The rebuild finished " (format_duration(end.elapsed())) " ago, after " (format_duration(*end - *start)) ". " }
                (true, ..) => "Nothing is being built. ",
            }
            span.links {
                a href={ "/channels/" (channel) "/releases" } { "Releases" } " "
                a href={ "/channels/" (channel) "/disputes" } { @if has_local_builds { "Why local builds are needed" } @else { "Disputes" } }
            }
        }
        (render_chart(&samples))
        @if let Some(status) = planned.filter(|status| !view.progress.is_settled() && !status.building.is_empty()) {
            h3 { "Waiting for" }
            (render_building(channel, &status.building[..status.building.len().min(SHOWN_PACKAGE_COUNT)])?)
        }
        @if view.unfinished.iter().any(|(_, derivation)| derivation.status.is_blocker()) {
            h3 { "Failures" }
            (render_blockers(state, channel, &view, SHOWN_PACKAGE_COUNT, 0)?)
        }
    })
}

fn count_installable(report: &Report) -> Option<u32> {
    let mut status = report.logged.status.clone();
    status.apply_availability(Some(report.availability.as_ref()?));
    Some(status.progress.installable_count)
}

fn render_building(channel: &ChannelName, reports: &[PackageReport]) -> PageResult<Markup> {
    render_table(
        &["Package", "Dependents", "Reason"],
        reports,
        0,
        "",
        |report| {
            Ok(html! {
                td { (render_package_link(channel, &report.name, &Platform::get_host())) }
                td { (report.dependent_count) }
                td.text { (render_text(report.detail.as_deref().unwrap_or(""))) }
            })
        },
    )
}

/// Draws the share of each status over time as stacked areas.
fn render_chart(samples: &[(Instant, Progress)]) -> Markup {
    let [(start, _), .., (end, last)] = samples else {
        return html! {};
    };
    let list_points = |status_index: usize| {
        let format_point = |(time, progress): &(Instant, Progress)| {
            let count: u32 = list_counts(progress)[..=status_index].iter().sum();
            let x = 1000.0 * (*time - *start).div_duration_f64(*end - *start);
            format!(
                "{x:.1},{:.2} ",
                100.0 - 100.0 * f64::from(count) / f64::from(progress.package_count.max(1))
            )
        };
        samples.iter().map(format_point).collect::<String>() + "1000,100 0,100"
    };
    html! {
        figure {
            svg viewBox="0 0 1000 100" preserveAspectRatio="none" role="img" aria-label="Packages by status over time" {
                @for (index, (_, status)) in STATUS_NAMES.iter().enumerate().rev() {
                    polygon class=(status) points=(list_points(index)) {}
                }
            }
            figcaption.muted { span { "0s" } span { (last.package_count) " packages by status" } span { (format_duration(*end - *start)) } }
        }
    }
}
