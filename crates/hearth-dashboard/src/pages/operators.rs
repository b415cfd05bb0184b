//! The operators, and one operator's machines, builds and contradicted results.

use std::cmp::Reverse;
use std::time::{Duration, UNIX_EPOCH};

use axum::extract::{Path, Query};
use hearth_core::{Level, Operator, OperatorId, OperatorName, Outcome};
use hearth_state::BuilderKey;
use hearth_store::Key;
use maud::{Markup, html};
use serde::Deserialize;

use super::action::{find_action, format_subject, render_log_link};
use super::frame::{Page, PageError, PageResult};
use super::table::{Pager, render_table};
use super::widgets::{format_duration, render_badge, render_operator_link};
use super::{PageQuery, State};
use crate::LogState;
use crate::activity::{MachineKey, ReadTime, RecordKey, RecordList, count_covered_entries};
use crate::reports::Machines;

const DISSENT_NOTE: &str = "A contradicted result differs from the accepted output. Nondeterministic builds cause some for honest operators too.";
const NO_SCHEDULER_WARNING: &str =
    "It is not known which machines are online, because no scheduler has answered.";

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct OperatorQuery {
    page: usize,
    contradicted_page: usize,
    machine_page: usize,
}

fn render_weights(operator: &Operator) -> Markup {
    html! {
        @for (platform, weight) in &operator.weights { (weight) span.muted { " " (platform) " " } }
        @if operator.weights.is_empty() { (render_badge("suspended")) }
    }
}

fn is_online(machines: &Machines, key: &BuilderKey) -> bool {
    machines
        .get(&key.index)
        .is_some_and(|machine| machine.is_online)
}

/// Warns while the records before a snapshot are still being read.
fn render_coverage(state: &LogState) -> PageResult<Markup> {
    let covered_count = count_covered_entries(state)?;
    Ok(html! {
        @if covered_count < state.get_size() {
            p.warning { "The records and counts below cover only the first " (covered_count) " of " (state.get_size()) " entries so far." }
        }
    })
}

pub(super) async fn show_operators(dashboard: State, Query(query): Query<PageQuery>) -> PageResult {
    let machines = dashboard.fetch_machines().await;
    dashboard.read_state(|state| {
        let operators = &state.get_registry().get_roster().operators;
        let mut machine_counts = vec![(0, 0); operators.len()];
        for key in state.get_registry().get_keys().iter().filter(|key| !key.is_revoked()) {
            let (online_count, key_count) = &mut machine_counts[key.operator.0 as usize];
            *online_count += u32::from(machines.as_ref().is_some_and(|machines| is_online(machines, key)));
            *key_count += 1;
        }
        let mut rows = Vec::new();
        for (id, operator) in (0..).map(OperatorId).zip(operators) {
            rows.push((RecordList::Contradicted(id).read_length(state)?, id, operator));
        }
        rows.sort_by_key(|(dissent_count, _, operator)| (Reverse(*dissent_count), &operator.name));
        let headings = ["Operator", "Uncapped weights", "Machines", "Records", "Contradicted"];
        let table = render_table(headings, rows, Pager::new(query.page), |(dissent_count, id, operator)| {
            let (online_count, key_count) = machine_counts[id.0 as usize];
            Ok([
                render_operator_link(state, id),
                render_weights(operator),
                html! { @if machines.is_some() { (online_count) " of " (key_count) " online" } @else { (key_count) } },
                html! { (RecordList::All(id).read_length(state)?) },
                html! { (dissent_count) },
            ])
        })?;
        Ok(Page::new("Operators", html! { (render_coverage(state)?) @if machines.is_none() { p.warning { (NO_SCHEDULER_WARNING) } } p.muted { (DISSENT_NOTE) } (table) }))
    })
}

pub(super) async fn show_operator(
    dashboard: State,
    Path(name): Path<OperatorName>,
    Query(query): Query<OperatorQuery>,
) -> PageResult {
    let machines = dashboard.fetch_machines().await;
    dashboard.read_state(|state| {
        let registry = state.get_registry();
        let roster = state.get_registry().get_roster();
        let id = roster.find_operator(&name).ok_or_else(|| PageError::not_found(format!("the roster has no operator {name}")))?;
        let operator = &roster.operators[id.0 as usize];
        let keys = Vec::from_iter(registry.get_keys().iter().filter(|key| key.operator == id));
        let headings = ["Builder key", "State", "Last seen", "Records", "Latest build"];
        let pager = Pager { parameter: "machine_page", ..Pager::new(query.machine_page) };
        let body = html! {
            dl {
                dt { "Root key" } dd { code { (operator.root_key) } }
                dt { "Uncapped weights" } dd { (render_weights(operator)) }
                @if let Some(subscription) = registry.get_subscriptions().get(&id) {
                    dt { "Builds all of" } dd { @for channel in &subscription.channels { (channel) " " } }
                }
            }
            (render_coverage(state)?)
            h2 { "Machines" }
            @if machines.is_none() { p.warning { (NO_SCHEDULER_WARNING) } }
            (render_table(headings, keys, pager, |key| render_machine(state, key, machines.as_deref()))?)
            h2 { "Contradicted results (" (RecordList::Contradicted(id).read_length(state)?) ")" }
            p.muted { (DISSENT_NOTE) }
            (render_records(state, RecordList::Contradicted(id), Pager { parameter: "contradicted_page", ..Pager::new(query.contradicted_page) })?)
            h2 { "Builds (" (RecordList::All(id).read_length(state)?) ")" }
            (render_records(state, RecordList::All(id), Pager::new(query.page))?)
        };
        Ok(Page::new(&name, body))
    })
}

fn render_machine(
    state: &LogState,
    key: &BuilderKey,
    machines: Option<&Machines>,
) -> PageResult<[Markup; 5]> {
    let records = MachineKey(key.index).read_row(state.get_store())?;
    let latest = records
        .map(|(_, leaf_index)| render_record(state, leaf_index))
        .transpose()?;
    Ok([
        html! { code title=(key.key) { (format!("{:.16}", key.key)) } },
        match machines {
            _ if key.is_revoked() => render_badge("revoked"),
            Some(machines) => render_badge(if is_online(machines, key) {
                "online"
            } else {
                "offline"
            }),
            None => html! { "not known" },
        },
        html! {
            @match machines.map(|machines| machines.get(&key.index)) {
                Some(Some(machine)) => { (format_duration(machine.polled_at.elapsed())) " ago" }
                Some(None) => "not since the schedulers started",
                None => "not known",
            }
        },
        html! { (records.map_or(0, |(count, _)| count)) },
        html! { @if let Some([link, _, time, _]) = latest { (link) " " span.muted { (time) } } },
    ])
}

/// Lists the records of `list`, the last first.
fn render_records(state: &LogState, list: RecordList, pager: Pager) -> PageResult<Markup> {
    let indexes = (0..list.read_length(state)? as usize).rev();
    render_table(
        ["Package", "Outcome", "Time", "Machine"],
        indexes,
        pager,
        |index| render_record(state, list.read_leaf_index(state, index as u64)?),
    )
}

fn render_record(state: &LogState, leaf_index: u64) -> PageResult<[Markup; 4]> {
    let row = RecordKey(leaf_index).require_row(state.get_store())?;
    let action = find_action(state, &row.action)?;
    let record = action
        .records
        .iter()
        .find(|record| record.leaf_index == leaf_index)
        .ok_or_else(|| {
            PageError::not_found(format!(
                "action {} has no record at leaf {leaf_index}",
                row.action
            ))
        })?;
    let outcome = match action.get_outcome(record) {
        Outcome::Failure { .. } => "failed",
        _ if row.is_contradicted => "contradicted",
        _ if action
            .bound_outputs
            .values()
            .any(|content| !content.is_local()) =>
        {
            "agreed"
        }
        _ => "built",
    };
    let key = state.get_registry().get_keys()[record.key_index.0 as usize].key;
    Ok([
        html! { a.name href={ "/actions/" (row.action) } { (format_subject(state, &row.action, &action)?) } },
        html! { (render_badge(outcome)) @if record.level == Level::Serial { " serial" } " " (render_log_link(state, &row.action, &action, record)?) },
        render_time(row.read_time),
        html! { code title=(key) { (format!("{key:.16}")) } },
    ])
}

fn render_time(time: ReadTime) -> Markup {
    let text =
        humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(time.unix_seconds));
    html! { @if !time.is_append_time { "before " } time { (text) } }
}
