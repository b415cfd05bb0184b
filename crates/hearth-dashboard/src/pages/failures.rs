//! The packages of a release that block others, with their error lines: searched, and grouped by cause.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use axum::extract::{Path, Query};
use hearth_core::ChannelName;
use hearth_inspect::list_cause_keys;
use hearth_state::PackageStatus;
use maud::{Markup, html};
use serde::{Deserialize, Serialize};

use super::State;
use super::frame::{Page, PageResult};
use super::table::{Pager, render_table};
use super::widgets::{
    load_snapshot, render_error_line, render_member_link, render_release_notice, render_status,
    render_text,
};
use crate::LogState;
use crate::error_lines::{ErrorLine, read_error_line};
use crate::snapshot::{Blocker, Snapshot};

const SHOWN_PACKAGE_COUNT: usize = 10;

#[derive(Default, Clone, Deserialize, Serialize)]
#[serde(default)]
pub(super) struct FailuresQuery {
    /// The default is the latest release.
    release: Option<u64>,
    /// Words that the name or the error line must contain.
    #[serde(skip_serializing_if = "String::is_empty")]
    text: String,
    /// Selects one group.
    cause: Option<String>,
    #[serde(skip_serializing)]
    page: usize,
    #[serde(skip_serializing)]
    group_page: usize,
}

pub(super) fn render_blockers<'a>(
    state: &LogState,
    snapshot: &Snapshot,
    blockers: impl ExactSizeIterator<Item = &'a Blocker<'a>>,
    pager: Pager,
) -> PageResult<Markup> {
    render_table(
        ["Package", "Status", "Packages blocked", "Error"],
        blockers,
        pager,
        |blocker| {
            Ok([
                render_member_link(snapshot, blocker.member),
                render_status(blocker.status),
                html! { (blocker.blocked_count) },
                render_error_line(state, blocker.action)?,
            ])
        },
    )
}

/// With its error line and the key of its cause.
type Failure<'a> = (&'a Blocker<'a>, Option<(ErrorLine, String)>);

fn list_failures<'a>(
    state: &LogState,
    blockers: &'a [Blocker<'a>],
    query: &FailuresQuery,
) -> PageResult<Vec<Failure<'a>>> {
    let text = query.text.to_lowercase();
    let mut failures = Vec::new();
    let lines = blockers
        .iter()
        .map(|blocker| read_error_line(state, blocker.action));
    let lines: Vec<_> = lines.collect::<Result<_, _>>()?;
    let names = blockers.iter().map(|blocker| &blocker.member.entry.name);
    let keys =
        list_cause_keys(names.zip(lines.iter().map(|line| Some(line.as_ref()?.text.as_str()))));
    for ((blocker, line), key) in blockers.iter().zip(lines).zip(keys) {
        let searched = format!(
            "{}\n{}",
            blocker.member.entry.name,
            line.as_ref().map_or("", |line| &line.text)
        )
        .to_lowercase();
        if text.split_whitespace().all(|word| searched.contains(word))
            && (query.cause.is_none() || query.cause == key)
        {
            failures.push((blocker, line.zip(key)));
        }
    }
    Ok(failures)
}

/// Renders one row for each cause, the most frequent first.
fn render_groups(
    snapshot: &Snapshot,
    failures: &[Failure],
    query: &FailuresQuery,
    pager: Pager,
) -> PageResult<Markup> {
    let mut groups = BTreeMap::<_, (_, Vec<_>)>::new();
    for (blocker, line) in failures {
        if let Some((line, key)) = line {
            groups
                .entry(key)
                .or_insert((line, Vec::new()))
                .1
                .push(blocker.member);
        }
    }
    let mut groups = Vec::from_iter(groups);
    groups.sort_by_key(|(_, (_, members))| Reverse(members.len()));
    render_table(
        ["Failed", "Error of the first", "Packages"],
        groups,
        pager,
        |(key, (line, members))| {
            let query = serde_urlencoded::to_string(FailuresQuery {
                cause: Some(key.clone()),
                ..query.clone()
            })?;
            Ok([
                html! { a href={ "?" (query) } { (members.len()) } },
                html! { code.text { (render_text(&line.text)) } },
                html! {
                    span.text {
                        @for member in members.iter().take(SHOWN_PACKAGE_COUNT) { (render_member_link(snapshot, member)) " " }
                        @if members.len() > SHOWN_PACKAGE_COUNT { "and " (members.len() - SHOWN_PACKAGE_COUNT) " more" }
                    }
                },
            ])
        },
    )
}

pub(super) async fn show_failures(
    dashboard: State,
    Path(channel): Path<ChannelName>,
    Query(query): Query<FailuresQuery>,
) -> PageResult {
    let mut snapshot = load_snapshot(&dashboard, &channel, query.release)?;
    snapshot.planned = snapshot.fetch_planned(&dashboard).await;
    let catalog = dashboard.get_catalog(&snapshot.logged)?;
    let blockers = snapshot.rank_blockers(&dashboard, &catalog)?;
    let parameters = serde_urlencoded::to_string(&query)?;
    let form = html! {
        form {
            input type="search" name="text" value=(query.text) placeholder="Error line or package name" aria-label="Error line or package name";
            @if let Some(sequence) = query.release { input type="hidden" name="release" value=(sequence); }
            button { "Search" }
        }
    };
    dashboard.read_state(|state| {
        let failures = list_failures(state, &blockers, &query)?;
        let unread_count = failures.iter().filter(|(blocker, line)| line.is_none() && blocker.status == PackageStatus::Failed).count();
        let body = html! {
            (render_release_notice(&snapshot))
            @if unread_count > 0 { p.warning { "Failures whose log is not downloaded yet: " (unread_count) "." } }
            h2 { "Failures by cause" }
            (render_groups(&snapshot, &failures, &query, Pager { parameter: "group_page", index: query.group_page, query: &parameters })?)
            h2 { "Packages (" (failures.len()) @if failures.len() < blockers.len() { " of " (blockers.len()) } ")" }
            (render_blockers(state, &snapshot, failures.iter().map(|(blocker, _)| *blocker), Pager { query: &parameters, ..Pager::new(query.page) })?)
        };
        Ok(Page::new(format!("Failures of {channel}"), body).with_form(form))
    })
}
