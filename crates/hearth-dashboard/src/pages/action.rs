//! One action with its draw and all of its records.

use std::collections::HashMap;

use axum::extract::{Path, Query};
use hearth_core::{ActionId, Content, Level, Outcome, Outputs, VoteStatus};
use hearth_io::HttpError;
use hearth_state::{Action, ActionStatus, RecordSummary};
use maud::{Markup, html};

use super::{
    PageQuery, PageResult, Refresh, State, render_badge, render_package_link, render_page,
    render_table,
};
use crate::model::LogState;

pub(super) fn find_action(state: &LogState, id: &ActionId) -> Result<Action, HttpError> {
    (state.get_action(id).map_err(HttpError::unavailable)?)
        .ok_or_else(|| HttpError::not_found(format!("action {id} is not scheduled")))
}

pub(super) async fn show_action(
    dashboard: State,
    Path(id): Path<ActionId>,
    Query(query): Query<PageQuery>,
) -> PageResult {
    let model = dashboard.read_model()?;
    let action = find_action(&model.state, &id)?;
    let package = action
        .origin
        .map(|origin| model.state.get_package(&origin.package));
    let recipe = package
        .transpose()
        .map_err(HttpError::unavailable)?
        .map(|package| package.recipe.clone());
    let body = html! {
        @for (channel, view) in model.list_views() {
            @if let Some(package) = recipe.as_ref().and_then(|recipe| view.graph.find_package(&recipe.name, &recipe.platform)) {
                p { "Builds " (render_package_link(channel, view, package)) " in " (channel) "." }
            }
        }
        (render_action(&model.state, &id, &action, query.page))
    };
    Ok(render_page(
        &model,
        &format!("Action {id:.16}"),
        Refresh::Never,
        body,
    ))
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
) -> Markup {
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
        html! {
            td { @if let Some(rank) = ranks.get(&record.operator) { (rank) } }
            td { @if let Some(operator) = state.get_registry().get_roster().get_operator(record.operator) { (operator.name) } }
            td { @if record.level == Level::Serial { "serial: " } (render_outcome(id, action.get_outcome(record), reference)) }
            td {
                @match record.vote_status {
                    VoteStatus::Vouches | VoteStatus::FirstFailure => "yes",
                    VoteStatus::Repeated => "no: not the operator's first",
                    VoteStatus::RevokedKey => "no: revoked key",
                }
            }
            td { (record.leaf_index) }
        }
    };
    html! {
        dl {
            dt { "Id" } dd { a href={ "/actions/" (id) } { code { (id) } } }
            dt { "Verdict" } dd { (render_badge(get_verdict_name(action))) }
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
                    (rule.table().operator_count()) " operators on " (action.platform) ", threshold " (rule.threshold())
                    ", forgery risk " (format!("{:.1e}", rule.forgery_risk()))
                }
            }
        }
        h3 { "Records" }
        (render_table(&["Draw rank", "Operator", "Outcome", "Counts", "Log index"], &records, page, "", render_record))
    }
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
