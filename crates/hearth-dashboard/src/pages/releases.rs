//! A channel's releases, and the difference between two releases.

use std::collections::BTreeMap;

use axum::extract::{Path, Query};
use hearth_core::{ChannelName, TrieLink};
use maud::html;
use serde::{Deserialize, Serialize};

use super::frame::{Page, PageError, PageResult};
use super::widgets::{
    STATUS_NAMES, find_release, list_counts, render_package_link, render_table, render_text,
};
use super::{PageQuery, State};

pub(super) async fn show_history(
    dashboard: State,
    Path(channel): Path<ChannelName>,
    Query(query): Query<PageQuery>,
) -> PageResult {
    dashboard.read_state(|state| {
        let latest = (state.get_channels().get(&channel)).ok_or_else(|| PageError::not_found(format!("channel {channel} has no release")))?;
        let sequences = Vec::from_iter((1..=latest.release.body.sequence).rev());
        let table = render_table(&["Release", "Packages", "Invalidated", "Message"], &sequences, query.page, "", |&sequence| {
            Ok(html! {
                td { a href={ "/channels/" (channel) "/releases/" (sequence) } { (sequence) } }
                @if let Some(logged) = state.get_release(&channel, Some(sequence))? {
                    td { (logged.package_count) } td { (logged.added_count) }
                    td.text { (render_text(&logged.release.message)) @if let Some(error) = &logged.error { " (cannot be built: " (error) ")" } }
                }
            })
        })?;
        Ok(Page::new(format!("Releases of {channel}"), table))
    })
}

/// The release to compare with. The default is the previous one, or another channel's latest.
#[derive(Deserialize, Serialize)]
pub(super) struct ComparisonQuery {
    base_channel: Option<ChannelName>,
    /// Empty, or a sequence number.
    #[serde(default)]
    base_release: String,
    #[serde(default, skip_serializing)]
    page: usize,
}

pub(super) async fn show_release(
    dashboard: State,
    Path((channel, sequence)): Path<(ChannelName, u64)>,
    Query(query): Query<ComparisonQuery>,
) -> PageResult {
    dashboard.read_state(|state| {
        let logged = find_release(state, &channel, Some(sequence))?;
        let base_channel = query.base_channel.as_ref().unwrap_or(&channel);
        let base = match query.base_release.trim() {
            "" if *base_channel == channel => (1..sequence).rev().find_map(|earlier| find_release(state, &channel, Some(earlier)).ok()),
            "" => Some(find_release(state, base_channel, None)?),
            text => {
                let sequence = text.parse().map_err(|_| PageError::not_found(format!("{text:?} is not a release number")))?;
                Some(find_release(state, base_channel, Some(sequence))?)
            }
        };
        let roots = [base.as_ref().map_or(TrieLink::Empty, |base| base.release.root), logged.release.root];
        let mut changes = BTreeMap::<_, [Option<_>; 2]>::new();
        for side in 0..2 {
            for (_, package) in state.list_added_packages(roots[1 - side], roots[side])?? {
                changes.entry((package.recipe.name.clone(), package.recipe.platform.clone())).or_default()[side] = Some(package.recipe.clone());
            }
        }
        let (changes, encoded_query) = (Vec::from_iter(changes), serde_urlencoded::to_string(&query)?);
        let table = render_table(&["Package", "Change", "Version before", "Version after"], &changes, query.page, &encoded_query, |((name, platform), recipes)| {
            Ok(html! {
                td { (render_package_link(&channel, name, platform)) }
                td {
                    @match recipes {
                        [None, _] => "added",
                        [_, None] => "removed",
                        [before, after] if before == after => "metadata",
                        _ => "recipe",
                    }
                }
                @for recipe in recipes { td { @if let Some(recipe) = recipe { (render_text(&recipe.version)) } } }
            })
        })?;
        let counts = list_counts(&state.view_release(&logged)?.progress);
        let body = html! {
            p { (render_text(&logged.release.message)) @if state.is_superseded(&logged.release) { span.muted { " (superseded)" } } }
            div.counts {
                @for ((_, status), count) in STATUS_NAMES.iter().zip(counts).filter(|(_, count)| *count > 0) { span class=(status) { b { (count) } (status) } }
            }
            h2 { @match &base { Some(base) => { "Changes since " (base_channel) " release " (base.release.sequence) } None => "Packages" } }
            form {
                select name="base_channel" aria-label="Channel to compare with" {
                    @for name in state.get_channels().keys() { option selected[name == base_channel] { (name) } }
                }
                input type="number" min="1" name="base_release" value=(query.base_release) placeholder="Release" aria-label="Release to compare with";
                button { "Compare" }
            }
            (table)
        };
        Ok(Page::new(format!("{channel} release {sequence}"), body))
    })
}
