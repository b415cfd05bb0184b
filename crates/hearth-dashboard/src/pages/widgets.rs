//! What several pages show.

use std::time::Duration;

use hearth_core::{ActionId, ChannelName, OperatorId, PackageName, Platform};
use hearth_io::hint::escape_control_characters;
use hearth_state::{LoggedRelease, PackageStatus};
use maud::{Markup, html};

use super::frame::{PageError, PageResult};
use crate::LogState;
use crate::catalog::Member;
use crate::error_lines::read_error_line;
use crate::server::Dashboard;
use crate::snapshot::Snapshot;

/// Returns an applied release that can be built.
pub(super) fn find_release(
    state: &LogState,
    channel: &ChannelName,
    sequence: Option<u64>,
) -> PageResult<LoggedRelease> {
    let applied = state
        .get_applied_release(channel)?
        .filter(|_| sequence.is_none());
    let logged = applied
        .or(state.get_release(channel, sequence)?)
        .ok_or_else(|| PageError::not_found(format!("channel {channel} has no such release")))?;
    match &logged.error {
        Some(error) => Err(PageError::not_found(format!(
            "release {} of {channel} cannot be built: {error}",
            logged.release.sequence
        ))),
        None if logged.is_applied => Ok(logged),
        None => Err(anyhow::anyhow!(
            "release {} of {channel} is still being applied",
            logged.release.sequence
        )
        .into()),
    }
}

/// Reads release `sequence` of `channel`, or its latest.
pub(super) fn load_snapshot(
    dashboard: &Dashboard,
    channel: &ChannelName,
    sequence: Option<u64>,
) -> PageResult<Snapshot> {
    let logged = dashboard.read_state(|state| find_release(state, channel, sequence))?;
    Ok(Snapshot::load(dashboard, logged)?)
}

/// Renders free text. Markup is escaped by `html!`, and characters that reorder text here.
pub(super) fn render_text(text: &str) -> Markup {
    html! { (escape_control_characters(text)) }
}

/// Renders free text that may take several lines of a table's cell.
pub(super) fn render_text_cell(text: &str) -> Markup {
    html! { @if !text.is_empty() { span.text { (render_text(text)) } } }
}

/// Renders the error line of `action`, if its log has been read.
pub(super) fn render_error_line(state: &LogState, action: Option<ActionId>) -> PageResult<Markup> {
    Ok(
        html! { @if let Some(line) = read_error_line(state, action)? { code.text { (render_text(&line.text)) } } },
    )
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

pub(super) fn get_status_label(status: PackageStatus) -> &'static str {
    match status {
        PackageStatus::NeedsLocalBuild => "needs a local build",
        _ => status.as_str(),
    }
}

pub(super) fn render_status(status: PackageStatus) -> Markup {
    html! { span class={ "badge " (status.as_str()) } { (get_status_label(status)) } }
}

/// Renders the number of packages with each status, as links to their lists.
pub(super) fn render_counts(snapshot: &Snapshot) -> Markup {
    let release = &snapshot.logged.release;
    html! {
        div.counts {
            @for (status, count) in snapshot.get_progress().list_counts().filter(|(_, count)| *count > 0) {
                a class=(status.as_str())
                    href={ "/channels/" (release.channel) "?status=" (status.as_str()) @if !snapshot.is_latest { "&release=" (release.sequence) } }
                    title=[(status == PackageStatus::Accepted).then_some("No mirror has confirmed that it serves these now")] {
                    b { (count) } (get_status_label(status))
                }
            }
        }
    }
}

pub(super) fn render_release_notice(snapshot: &Snapshot) -> Markup {
    let release = &snapshot.logged.release;
    html! {
        @if !snapshot.is_latest {
            p.warning { "This page shows release " (release.sequence) ". " a href={ "/channels/" (release.channel) } { (release.channel) " has a later one." } }
        }
    }
}

/// Returns the path of a package's page, or of the page `suffix` below it.
pub(super) fn format_package_path(
    channel: &ChannelName,
    name: &PackageName,
    platform: &Platform,
    release: Option<u64>,
    suffix: &str,
) -> String {
    let platform = (*platform != Platform::get_host()).then_some(platform);
    let query = serde_urlencoded::to_string((("platform", platform), ("release", release)))
        .unwrap_or_default();
    let separator = if query.is_empty() { "" } else { "?" };
    format!("/channels/{channel}/packages/{name}{suffix}{separator}{query}")
}

/// Names the platform only if it is not this machine's.
pub(super) fn format_package_label(name: &PackageName, platform: &Platform) -> String {
    if *platform == Platform::get_host() {
        name.to_string()
    } else {
        format!("{name} ({platform})")
    }
}

/// Links to a package of the release of `snapshot`.
pub(super) fn render_package_link(
    snapshot: &Snapshot,
    name: &PackageName,
    platform: &Platform,
) -> Markup {
    let release = &snapshot.logged.release;
    let sequence = (!snapshot.is_latest).then_some(release.sequence);
    html! { a.name href=(format_package_path(&release.channel, name, platform, sequence, "")) { (format_package_label(name, platform)) } }
}

pub(super) fn render_member_link(snapshot: &Snapshot, member: &Member) -> Markup {
    render_package_link(snapshot, &member.entry.name, &member.entry.platform)
}

pub(super) fn render_operator_link(state: &LogState, id: OperatorId) -> Markup {
    html! {
        @if let Some(operator) = state.get_registry().get_roster().get_operator(id) {
            a.name href={ "/operators/" (operator.name) } { (operator.name) }
        }
    }
}
