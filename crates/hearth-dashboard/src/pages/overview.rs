//! The front page: each channel's rebuild, now and over time.

use std::time::Instant;

use hearth_core::ChannelName;
use hearth_state::Progress;
use maud::{Markup, html};

use super::packages::render_blockers;
use super::{PageResult, Refresh, STATUS_NAMES, State, render_page, render_text};
use crate::model::ReleaseView;

const SHOWN_BLOCKER_COUNT: usize = 5;

pub(super) async fn show_overview(dashboard: State) -> PageResult {
    let model = dashboard.read_model()?;
    let unhealthy_count = dashboard
        .nodes
        .read()
        .iter()
        .filter(|node| node.detail.is_err())
        .count();
    let mut channels: Vec<_> = model.channels.iter().collect();
    channels.sort_by_key(|(_, channel)| {
        std::cmp::Reverse(
            channel
                .view
                .as_ref()
                .map_or(0, |view| view.packages_by_name.len()),
        )
    });
    let body = html! {
        @if unhealthy_count > 0 { p.warning { a href="/cluster" { "Unhealthy nodes: " (unhealthy_count) } } }
        @if channels.is_empty() { p.muted { "No release has been published." } }
        @for (name, channel) in channels {
            section {
                h2 {
                    a href={ "/channels/" (name) } { (name) }
                    span.muted { " release " (channel.release.sequence) " " (render_text(&channel.release.message)) }
                }
                @match &channel.view {
                    Ok(view) => (render_release(name, view)),
                    Err(error) => p.warning { "The release cannot be built: " (error) },
                }
            }
        }
    };
    Ok(render_page(&model, "Channels", Refresh::Periodic, body))
}

/// Returns the counts in the order of [`STATUS_NAMES`].
fn list_counts(progress: &Progress) -> [u32; 8] {
    [
        progress.installable_count,
        progress.needs_local_build_count,
        progress.building_count,
        progress.waiting_count,
        progress.blocked_count,
        progress.disputed_count,
        progress.failed_count,
        progress.inconclusive_count,
    ]
}

fn render_release(name: &ChannelName, view: &ReleaseView) -> Markup {
    let blockers = &view.summary.blockers;
    html! {
        div.counts {
            @for ((_, status), count) in STATUS_NAMES.iter().zip(list_counts(&view.summary.progress)) {
                @if count > 0 {
                    a class=(status) href={ "/channels/" (name) "?status=" (status) } { b { (count) } (status) }
                }
            }
        }
        (render_chart(&view.samples))
        @if !blockers.is_empty() {
            h3 { a href={ "/channels/" (name) "/disputes" } { "Disputes and failures" } }
            (render_blockers(name, view, &blockers[..blockers.len().min(SHOWN_BLOCKER_COUNT)], 0))
        }
    }
}

/// Draws the share of each status over time as stacked areas, up to the last change.
fn render_chart(samples: &[(Instant, Progress)]) -> Markup {
    let [(start, _), .., (end, last)] = samples else {
        return html! {};
    };
    let seconds = (*end - *start).as_secs_f64();
    let list_points = |status_index: usize| {
        let format_point = |(time, progress): &(Instant, Progress)| {
            let count: u32 = list_counts(progress)[..=status_index].iter().sum();
            let x = 1000.0 * (*time - *start).as_secs_f64() / seconds;
            format!(
                "{x:.1},{:.2} ",
                100.0 - 100.0 * f64::from(count) / f64::from(last.package_count)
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
            figcaption.muted { span { "0 s" } span { (last.package_count) " packages by status" } span { (format!("{seconds:.0} s")) } }
        }
    }
}
