//! What several pages show.

use std::time::Duration;

use hearth_core::{ChannelName, OperatorId, PackageName, Platform, Recipe};
use hearth_io::hint::escape_control_characters;
use hearth_state::{LoggedRelease, PackageStatus, Progress};
use maud::{Markup, html};

use super::frame::{PageError, PageResult};
use crate::LogState;

/// The number of rows of a table on one page.
const PAGE_LENGTH: usize = 200;

/// Each status in the log with its name, which is also a CSS class and a value of `?status=`. Only a
/// mirror can say that an accepted package is installable.
pub(super) const STATUS_NAMES: [(PackageStatus, &str); 8] = [
    (PackageStatus::Installable, "accepted"),
    (PackageStatus::NeedsLocalBuild, "built_locally"),
    (PackageStatus::Building, "building"),
    (PackageStatus::Waiting, "waiting"),
    (PackageStatus::Blocked, "blocked"),
    (PackageStatus::Disputed, "disputed"),
    (PackageStatus::Failed, "failed"),
    (PackageStatus::Inconclusive, "inconclusive"),
];

/// Returns the counts in the order of [`STATUS_NAMES`].
pub(super) fn list_counts(progress: &Progress) -> [u32; 8] {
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

/// Returns a release that can be built.
pub(super) fn find_release(
    state: &LogState,
    channel: &ChannelName,
    sequence: Option<u64>,
) -> PageResult<LoggedRelease> {
    let logged = (state.get_release(channel, sequence)?)
        .ok_or_else(|| PageError::not_found(format!("channel {channel} has no such release")))?;
    match &logged.error {
        Some(error) => Err(PageError::not_found(format!(
            "release {} of {channel} cannot be built: {error}",
            logged.release.sequence
        ))),
        None => Ok(logged),
    }
}

/// Renders free text. Markup is escaped by `html!`, and characters that reorder text here.
pub(super) fn render_text(text: &str) -> Markup {
    html! { (escape_control_characters(text)) }
}

/// Rounds up to seconds, or beyond ten minutes to minutes.
pub(super) fn format_duration(duration: Duration) -> String {
    let seconds = duration.as_secs() + 1;
    let seconds = seconds.next_multiple_of(if seconds > 600 { 60 } else { 1 });
    humantime::format_duration(Duration::from_secs(seconds)).to_string()
}

/// `name` is also the CSS class that gives the color.
pub(super) fn render_badge(name: &str) -> Markup {
    html! { span class={ "badge " (name) } { (name) } }
}

pub(super) fn render_status(status: PackageStatus) -> Markup {
    html! { @for (_, name) in STATUS_NAMES.iter().filter(|each| each.0 == status) { (render_badge(name)) } }
}

pub(super) fn render_package_link(
    channel: &ChannelName,
    name: &PackageName,
    platform: &Platform,
) -> Markup {
    let is_foreign = *platform != Platform::get_host();
    html! {
        a.name href={ "/channels/" (channel) "/packages/" (name) @if is_foreign { "?platform=" (platform.as_str().replace('+', "%2B")) } } {
            (name) @if is_foreign { " (" (platform) ")" }
        }
    }
}

pub(super) fn render_recipe_link(channel: &ChannelName, recipe: &Recipe) -> Markup {
    render_package_link(channel, &recipe.name, &recipe.platform)
}

pub(super) fn render_operator_link(state: &LogState, id: OperatorId) -> Markup {
    html! {
        @if let Some(operator) = state.get_registry().get_roster().get_operator(id) {
            a.name href={ "/operators/" (operator.name) } { (operator.name) }
        }
    }
}

/// Renders one page of `rows` under `headings`, with links to its neighbors. `query` holds the other
/// query parameters, already encoded.
pub(super) fn render_table<T>(
    headings: &[&str],
    rows: &[T],
    page: usize,
    query: &str,
    render_row: impl Fn(&T) -> PageResult<Markup>,
) -> PageResult<Markup> {
    let page = page.min(rows.len().saturating_sub(1) / PAGE_LENGTH);
    let (start, end) = (page * PAGE_LENGTH, rows.len().min((page + 1) * PAGE_LENGTH));
    Ok(html! {
        @if rows.is_empty() { p.muted { "None." } } @else {
            div.table {
                table {
                    thead { tr { @for heading in headings { th { (heading) } } } }
                    tbody { @for row in &rows[start..end] { tr { (render_row(row)?) } } }
                }
            }
        }
        @if rows.len() > PAGE_LENGTH {
            p.pager {
                @if page > 0 { a href={ "?" (query) "&page=" (page - 1) } { "Previous" } }
                span.muted { (start + 1) " to " (end) " of " (rows.len()) }
                @if end < rows.len() { a href={ "?" (query) "&page=" (page + 1) } { "Next" } }
            }
        }
    })
}
