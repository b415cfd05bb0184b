//! One action with its draw and all of its records.

use std::collections::HashMap;

use axum::extract::{Path, Query};
use hearth_core::{ActionId, Content, Level, Outcome, Outputs, VoteStatus};
use hearth_state::{Action, ActionStatus, RecordSummary};
use maud::{Markup, html};

use super::frame::{Page, PageError, PageResult};
use super::package::find_derivation;
use super::widgets::{render_badge, render_operator_link, render_recipe_link, render_table};
use super::{PageQuery, State};
use crate::LogState;

pub(super) fn find_action(state: &LogState, id: &ActionId) -> PageResult<Action> {
    (state.get_action(id)?)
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

pub(super) async fn show_action(
    dashboard: State,
    Path(id): Path<ActionId>,
    Query(query): Query<PageQuery>,
) -> PageResult {
    dashboard.read_state(|state| {
        let action = find_action(state, &id)?;
        let body = html! {
            p { (render_badge(get_verdict_name(&action))) }
            @if let Some(origin) = action.origin {
                @let recipe = &state.get_package(&origin.package)?.recipe;
                @for channel in state.get_channels().keys() {
                    @if find_derivation(state, channel, &recipe.name, &recipe.platform).is_ok_and(|(_, derivation)| derivation.action == Some(id)) {
                        p { "Builds " (render_recipe_link(channel, recipe)) " in " (channel) "." }
                    }
                }
            }
            (render_action(state, &id, &action, query.page)?)
        };
        Ok(Page::new(format!("A build of {}", format_subject(state, &id, &action)?), body))
    })
}

fn get_verdict_name(action: &Action) -> &'static str {
    match (action.bound_outputs.get("out"), action.status) {
        (Some(Content::Local(_)), _) => "built_locally",
        (Some(_), _) | (_, ActionStatus::Bound) => "accepted",
        (_, ActionStatus::Disputed) => "disputed",
        (_, ActionStatus::Failed) => "failed",
        (_, ActionStatus::Inconclusive) => "inconclusive",
        (_, ActionStatus::Building(_)) => "building",
    }
}

pub(super) fn render_action(
    state: &LogState,
    id: &ActionId,
    action: &Action,
    page: usize,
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
    let reference = (action.outcomes.iter().filter_map(Outcome::get_outputs))
        .find(|run| run.matches(&action.bound_outputs));
    let render_record = |record: &RecordSummary| {
        Ok(html! {
            td { @if let Some(rank) = ranks.get(&record.operator) { (rank) } }
            td { (render_operator_link(state, record.operator)) }
            td { @if record.level == Level::Serial { "serial: " } (render_outcome(id, action.get_outcome(record), reference)) }
            td {
                @match record.vote_status {
                    VoteStatus::Vouches | VoteStatus::FirstFailure => "yes",
                    VoteStatus::Repeated => "no: not the operator's first",
                    VoteStatus::RevokedKey => "no: revoked key",
                }
            }
            td { (record.leaf_index) }
        })
    };
    Ok(html! {
        dl {
            dt { "Action" } dd { a href={ "/actions/" (id) } { code { (id) } } }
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
        (render_table(&["Draw rank", "Operator", "Outcome", "Counts", "Log index"], &records, page, "", render_record)?)
    })
}

/// Links a failure to its log, and each output that differs from that of `reference` to their difference.
fn render_outcome(action: &ActionId, outcome: &Outcome, reference: Option<&Outputs>) -> Markup {
    match outcome {
        Outcome::Failure { log } => {
            html! { (render_badge("failed")) " " a href={ "/actions/" (action) "/logs/" (log.id) } { "log" } }
        }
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
