//! A channel's releases.

use axum::extract::{Path, Query};
use hearth_core::ChannelName;
use maud::html;

use super::frame::{Page, PageError, PageResult};
use super::table::{Pager, render_table};
use super::widgets::render_text_cell;
use super::{PageQuery, State};

pub(super) async fn show_history(
    dashboard: State,
    Path(channel): Path<ChannelName>,
    Query(query): Query<PageQuery>,
) -> PageResult {
    let create_error = || PageError::not_found(format!("channel {channel} has no release"));
    dashboard.read_state(|state| {
        let latest = state.get_channels().get(&channel).ok_or_else(create_error)?;
        let sequences = (1..latest.release.body.sequence as usize + 1).rev();
        let headings = ["Release", "Packages", "Invalidated", "Message"];
        let table = render_table(headings, sequences, Pager::new(query.page), |sequence| {
            let logged = state.get_release(&channel, Some(sequence as u64))?.ok_or_else(create_error)?;
            let error = logged.error.map(|error| format!(" (cannot be built: {error})"));
            Ok([
                html! { a href={ "/channels/" (channel) "/releases/" (sequence) } { "release " (sequence) } },
                html! { (logged.package_count) },
                html! { @if logged.is_applied { (logged.added_count) } @else { "pending" } },
                render_text_cell(&(logged.release.message + &error.unwrap_or_default())),
            ])
        })?;
        Ok(Page::new(format!("Releases of {channel}"), table))
    })
}
