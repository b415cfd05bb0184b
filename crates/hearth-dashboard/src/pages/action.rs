//! One action with its draw and all of its records.

use std::collections::HashMap;

use axum::extract::{Path, Query};
use hearth_core::{ActionId, Content, Job, Level, Outcome, Outputs, VoteStatus};
use hearth_state::{Action, ActionStatus, Conditions, LoggedRelease, PackageStatus, RecordSummary};
use maud::{Markup, html};

use super::frame::{Page, PageError, PageResult};
use super::table::{Pager, render_table};
use super::widgets::{
    render_badge, render_operator_link, render_package_link, render_status, render_text,
};
use super::{PageQuery, State};
use crate::LogState;
use crate::error_lines::read_error_line;
use crate::snapshot::Snapshot;
use hearth_core::Package;
use std::sync::Arc;

pub(super) fn find_action(state: &LogState, id: &ActionId) -> PageResult<Action> {
    state
        .get_action(id)?
        .ok_or_else(|| PageError::not_found(format!("action {id} is not scheduled")))
}

/// Returns the name of the action's package. The log knows only the id of a version 1 action.
pub(super) fn format_subject(
    state: &LogState,
    id: &ActionId,
    action: &Action,
) -> PageResult<String> {
    Ok(match action.origin {
        Some(origin) => state.get_package(&origin.package)?.recipe.name.to_string(),
        None => format!("action {id:.16}"),
    })
}

/// Returns the package of the action `id`, with each channel's latest release that builds it so.
fn list_uses(state: &LogState, id: &ActionId) -> PageResult<Vec<(LoggedRelease, Arc<Package>)>> {
    let mut uses = Vec::new();
    if let Some(origin) = find_action(state, id)?.origin {
        let package = state.get_package(&origin.package)?;
        for channel in state.get_channels().keys() {
            if let Some((_, derivation)) =
                state.find_member(channel, &package.recipe.name, &package.recipe.platform)?
                && state.get_derivation(&derivation)?.action == Some(*id)
                && let Some(logged) = state.get_applied_release(channel)?
            {
                uses.push((logged, package.clone()));
            }
        }
    }
    Ok(uses)
}

pub(super) async fn show_action(
    dashboard: State,
    Path(id): Path<ActionId>,
    Query(query): Query<PageQuery>,
) -> PageResult {
    let mut uses = Vec::new();
    for (logged, package) in dashboard.read_state(|state| list_uses(state, &id))? {
        let mut snapshot = Snapshot::load(&dashboard, logged)?;
        snapshot.select_package(&package.recipe.name, &package.recipe.platform);
        uses.push((snapshot, package));
    }
    let planned = match uses.first() {
        Some((snapshot, _)) => snapshot.fetch_planned(&dashboard).await,
        None => None,
    };
    dashboard.read_state(|state| {
        let action = find_action(state, &id)?;
        let status = get_verdict(&action).refine(Conditions {
            is_abandoned: action.get_format() == hearth_core::Format::V1,
            is_unbuildable: planned.is_some_and(|planned| planned.package.as_ref().is_some_and(|each| each.is_unbuildable)),
            ..Conditions::default()
        });
        let body = html! {
            p { (render_status(status)) }
            @for (snapshot, package) in &uses {
                p { "Builds " (render_package_link(snapshot, &package.recipe.name, &package.recipe.platform)) " in " (snapshot.logged.release.channel) "." }
            }
            (render_action(state, &id, &action, Pager::new(query.page))?)
        };
        Ok(Page::new(format!("A build of {}", format_subject(state, &id, &action)?), body))
    })
}

fn get_verdict(action: &Action) -> PackageStatus {
    match (action.bound_outputs.get("out"), action.status) {
        (Some(Content::Local(_)), _) => PackageStatus::NeedsLocalBuild,
        (Some(_), _) | (_, ActionStatus::Bound) => PackageStatus::Accepted,
        (_, ActionStatus::Disputed) => PackageStatus::Disputed,
        (_, ActionStatus::Failed) => PackageStatus::Failed,
        (_, ActionStatus::Inconclusive) => PackageStatus::Inconclusive,
        (_, ActionStatus::Building(_)) => PackageStatus::Building,
    }
}

pub(super) fn render_action(
    state: &LogState,
    id: &ActionId,
    action: &Action,
    pager: Pager,
) -> PageResult<Markup> {
    let draw = state.get_draw(id, action);
    let ranks: HashMap<_, _> = draw
        .iter()
        .flat_map(|draw| draw.rule.draw(&draw.seed, id))
        .zip(1..)
        .collect();
    let mut records = action.records.clone();
    records.sort_by_key(|record| {
        (
            record.level,
            ranks.get(&record.operator).copied().unwrap_or(u32::MAX),
        )
    });
    let reference = action
        .outcomes
        .iter()
        .filter_map(Outcome::get_outputs)
        .find(|run| run.matches(&action.bound_outputs));
    let render_record = |record: &RecordSummary| {
        Ok([
            render_operator_link(state, record.operator),
            html! { @if let Some(rank) = ranks.get(&record.operator) { (rank) } },
            html! {
                @if record.level == Level::Serial { "serial: " }
                (render_outcome(id, action.get_outcome(record), reference)) (render_log_link(state, id, action, record)?)
            },
            html! {
                @match record.vote_status {
                    VoteStatus::Vouches | VoteStatus::FirstFailure => "yes",
                    VoteStatus::Repeated => "no: not the operator's first",
                    VoteStatus::RevokedKey => "no: revoked key",
                }
            },
            html! { (record.leaf_index) },
        ])
    };
    Ok(html! {
        dl {
            dt { "Action" } dd { a href={ "/actions/" (id) } { code { (id) } } }
            @if let Some(line) = read_error_line(state, Some(*id))? { dt { "Error" } dd { code { (render_text(&line.text)) } } }
            @for (name, content) in &action.bound_outputs {
                dt { "Output " (name) }
                dd {
                    @match content {
                        Content::Blob(blob) => { code { (blob.id) } ", " (blob.size) " bytes" }
                        Content::Empty => "empty",
                        Content::Local(_) => "does not reproduce, so each user builds it",
                    }
                }
            }
            @if let Some(rule) = draw.as_ref().map(|draw| &draw.rule) {
                dt { "Draw" }
                dd {
                    (rule.table().operator_count()) " operators on " (action.platform) ", " (rule)
                    ", forgery risk " (format!("{:.1e}", rule.forgery_risk()))
                }
            }
        }
        h3 { "Records" }
        (render_table(["Operator", "Draw rank", "Outcome", "Counts", "Log index"], &records, pager, render_record)?)
    })
}

/// Of the successful runs, only those of a command have a log.
pub(super) fn render_log_link(
    state: &LogState,
    id: &ActionId,
    action: &Action,
    record: &RecordSummary,
) -> PageResult<Markup> {
    let package = action
        .origin
        .map(|origin| state.get_package(&origin.package))
        .transpose()?;
    Ok(html! {
        @if let Outcome::Failure { log } = action.get_outcome(record) {
            a href={ "/actions/" (id) "/logs/" (log.id) } { "log" }
        } @else if package.is_none_or(|package| matches!(package.recipe.job, Job::Command(_))) {
            a href={ "/actions/" (id) "/runs/" (record.leaf_index) } { "log" }
        }
    })
}

/// Links each output that differs from that of `reference` to their difference.
fn render_outcome(action: &ActionId, outcome: &Outcome, reference: Option<&Outputs>) -> Markup {
    match outcome {
        Outcome::Failure { .. } => html! { (render_badge("failed")) " " },
        Outcome::Success { outputs } => html! {
            @for (name, output) in outputs.iter() {
                @if !name.is_default() { (name) ": " }
                code { (format!("{:.16}", output.id)) } " "
                @if let Some(other) = reference.and_then(|run| run.get(name)).filter(|other| *other != output) {
                    a href={ "/actions/" (action) "/diff/" (other.id) "/" (output.id) } { "diff" } " "
                }
            }
        },
    }
}
