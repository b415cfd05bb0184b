//! The operators, and one operator's machines, builds and contradicted results.

use std::cmp::Reverse;

use axum::extract::{Path, Query};
use hearth_core::{ActionId, Operator, OperatorId, OperatorName};
use maud::{Markup, html};

use super::action::{find_action, format_subject};
use super::frame::{Page, PageError, PageResult};
use super::widgets::{render_badge, render_operator_link, render_table};
use super::{PageQuery, State};
use crate::LogState;
use crate::activity::{ActionList, Activity};

const DISSENT_NOTE: &str = "A contradicted result differs from the accepted output. Nondeterministic builds cause some for honest operators too.";

fn render_weights(operator: &Operator) -> Markup {
    html! {
        @for (platform, weight) in &operator.weights { (weight) span.muted { " " (platform) " " } }
        @if operator.weights.is_empty() { (render_badge("suspended")) }
    }
}

pub(super) async fn show_operators(dashboard: State, Query(query): Query<PageQuery>) -> PageResult {
    dashboard.read_state(|state| {
        let operators = &state.get_registry().get_roster().operators;
        let mut key_counts = vec![0; operators.len()];
        for key in state.get_registry().get_keys().iter().filter(|key| !key.is_revoked()) {
            key_counts[key.operator.0 as usize] += 1;
        }
        let mut rows = Vec::new();
        for (id, operator) in (0..).map(OperatorId).zip(operators) {
            rows.push((Activity::Dissent(id).read_list(state)?.count, id, operator));
        }
        rows.sort_by_key(|(dissent_count, _, operator)| (Reverse(*dissent_count), &operator.name));
        let headings = ["Operator", "Weights", "Machines", "Records", "Contradicted"];
        let table = render_table(&headings, &rows, query.page, "", |&(dissent_count, id, operator)| {
            Ok(html! {
                td { (render_operator_link(state, id)) } td { (render_weights(operator)) } td { (key_counts[id.0 as usize]) }
                td { (Activity::Records(id).read_list(state)?.count) } td { (dissent_count) }
            })
        })?;
        Ok(Page::new("Operators", html! { p.muted { (DISSENT_NOTE) } (table) }))
    })
}

pub(super) async fn show_operator(
    dashboard: State,
    Path(name): Path<OperatorName>,
    Query(query): Query<PageQuery>,
) -> PageResult {
    dashboard.read_state(|state| {
        let (registry, roster) = (state.get_registry(), state.get_registry().get_roster());
        let id = (roster.find_operator(&name)).ok_or_else(|| PageError::not_found(format!("the roster has no operator {name}")))?;
        let operator = &roster.operators[id.0 as usize];
        let keys = Vec::from_iter(registry.get_keys().iter().filter(|key| key.operator == id));
        let machines = render_table(&["Builder key", "Records", "Latest build"], &keys, query.page, "", |key| {
            let records = Activity::KeyRecords(key.index).read_list(state)?;
            Ok(html! {
                td { code title=(key.key) { (format!("{:.16}", key.key)) } @if key.is_revoked() { " " (render_badge("revoked")) } }
                td { (records.count) }
                td { @if let Some(action) = records.recent.front() { (render_action_link(state, action)?) } }
            })
        })?;
        let body = html! {
            dl {
                dt { "Root key" } dd { code { (operator.root_key) } }
                dt { "Weights" } dd { (render_weights(operator)) }
                @if let Some(subscription) = registry.get_subscriptions().get(&id) {
                    dt { "Builds all of" } dd { @for channel in &subscription.channels { (channel) " " } }
                }
            }
            h2 { "Contradicted results" }
            p.muted { (DISSENT_NOTE) }
            (render_actions(state, &Activity::Dissent(id).read_list(state)?)?)
            h2 { "Builds" }
            (render_actions(state, &Activity::Records(id).read_list(state)?)?)
            h2 { "Machines" }
            (machines)
        };
        Ok(Page::new(&name, body))
    })
}

fn render_action_link(state: &LogState, id: &ActionId) -> PageResult<Markup> {
    Ok(
        html! { a.name href={ "/actions/" (id) } { (format_subject(state, id, &find_action(state, id)?)?) } },
    )
}

fn render_actions(state: &LogState, list: &ActionList) -> PageResult<Markup> {
    Ok(html! {
        p.links {
            (list.count) " in all" @if list.count > 0 { ". The latest: " }
            @for action in &list.recent { (render_action_link(state, action)?) " " }
        }
    })
}
