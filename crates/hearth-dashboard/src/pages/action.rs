//! One action with its draw and all of its records.

use std::collections::HashMap;

use axum::extract::{Path, Query};
use hearth_core::{ActionId, BlobRef, Outcome, Standing};
use hearth_io::HttpError;
use hearth_ledger::{ActionState, Ledger, LoggedVote};
use hearth_verify::Verdict;
use maud::{Markup, html};

use super::{
    PageQuery, PageResult, Refresh, State, render_badge, render_package_link, render_page,
    render_table,
};

pub(super) fn find_action<'a>(
    ledger: &'a Ledger,
    id: &ActionId,
) -> Result<&'a ActionState, HttpError> {
    ledger
        .find_action(id)
        .ok_or_else(|| HttpError::not_found(format!("action {id} is not scheduled")))
}

pub(super) async fn show_action(
    dashboard: State,
    Path(id): Path<ActionId>,
    Query(query): Query<PageQuery>,
) -> PageResult {
    let model = dashboard.read_model()?;
    let action = find_action(&model.ledger, &id)?;
    let body = html! {
        @for (channel, view) in model.list_views() {
            @if let Some(package) = view.resolution.find_package(&id) {
                p { "Builds " (render_package_link(channel, view, package)) " in " (channel) "." }
            }
        }
        (render_action(&model.ledger, action, query.page))
    };
    Ok(render_page(
        &model,
        &format!("Action {id:.16}"),
        Refresh::Never,
        body,
    ))
}

/// "Accepted" comes only from an `Evidence` entry, which no later entry undoes.
fn get_verdict_name(ledger: &Ledger, action: &ActionState) -> &'static str {
    if action.binding.is_some() {
        return "accepted";
    }
    match ledger.judge_action(action) {
        Verdict::Disputed => "disputed",
        Verdict::Failed => "failed",
        Verdict::Inconclusive => "inconclusive",
        Verdict::Pending | Verdict::Accepted { .. } => "building",
    }
}

pub(super) fn render_action(ledger: &Ledger, action: &ActionState, page: usize) -> Markup {
    let (draw, rule) = (ledger.get_draw(action), ledger.get_rule(action));
    let ranks: HashMap<_, _> = draw
        .seed
        .iter()
        .flat_map(|seed| rule.draw(seed, &action.id))
        .zip(1..)
        .collect();
    let mut records: Vec<_> = action.list_records().collect();
    records.sort_by_key(|record| ranks.get(&record.operator).copied().unwrap_or(u32::MAX));
    let fixed_output = action
        .binding
        .or(action.get_provisional())
        .map(|binding| binding.output);
    let reference = fixed_output.or_else(|| action.list_votes().find_map(|vote| vote.output));
    let render_record = |record: &LoggedVote| {
        html! {
            td { @if let Some(rank) = ranks.get(&record.operator) { (rank) } }
            td { @if let Some(operator) = ledger.get_roster().get_operator(record.operator) { (operator.name) } }
            td { (render_outcome(&action.id, record.outcome, reference)) }
            td {
                @match record.standing {
                    Standing::Vouches | Standing::FirstFailure => "yes",
                    Standing::Repeated => "no: not the operator's first",
                    Standing::RevokedKey => "no: revoked key",
                }
            }
            td { (record.entry_index) }
        }
    };
    html! {
        dl {
            dt { "Id" } dd { a href={ "/actions/" (action.id) } { code { (action.id) } } }
            dt { "Verdict" } dd { (render_badge(get_verdict_name(ledger, action))) }
            @if let Some(output) = fixed_output {
                dt { @if action.binding.is_some() { "Output" } @else { "Provisional output" } }
                dd { code { (output.id) } ", " (output.size) " bytes" }
            }
            dt { "Draw" }
            dd {
                (rule.table().operator_count()) " operators on " (draw.platform) ", threshold " (rule.threshold())
                ", forgery risk " (format!("{:.1e}", rule.forgery_risk()))
            }
        }
        h3 { "Records" }
        (render_table(&["Draw rank", "Operator", "Outcome", "Counts", "Log index"], &records, page, "", render_record))
    }
}

/// Links a failure to its log, and an output other than `reference` to their difference.
fn render_outcome(action: &ActionId, outcome: Outcome, reference: Option<BlobRef>) -> Markup {
    match outcome {
        Outcome::Failure { log } => {
            html! { (render_badge("failed")) " " a href={ "/actions/" (action) "/logs/" (log.id) } { "log" } }
        }
        Outcome::Success { output } => html! {
            code { (format!("{:.16}", output.id)) }
            @if let Some(reference) = reference.filter(|reference| *reference != output) {
                " " a href={ "/actions/" (action) "/diff/" (reference.id) "/" (output.id) } { "diff" }
            }
        },
    }
}
