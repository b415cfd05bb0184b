//! The operators and the nodes.

use std::cmp::Reverse;

use axum::extract::Query;
use maud::html;

use super::{
    PageQuery, PageResult, Refresh, State, render_badge, render_page, render_table, render_text,
};

pub(super) async fn show_operators(dashboard: State, Query(query): Query<PageQuery>) -> PageResult {
    let model = dashboard.read_model()?;
    let operators = &model.state.get_registry().get_roster().operators;
    let tallies =
        (0..operators.len() as u32).map(|id| model.get_tally(hearth_core::OperatorId(id)));
    let tallies: Vec<_> = tallies
        .collect::<Result<_, _>>()
        .map_err(hearth_io::HttpError::unavailable)?;
    let mut key_counts = vec![0; operators.len()];
    for key in model
        .state
        .get_registry()
        .get_keys()
        .iter()
        .filter(|key| !key.is_revoked())
    {
        key_counts[key.operator.0 as usize] += 1;
    }
    let mut rows: Vec<_> = operators.iter().zip(&tallies).zip(key_counts).collect();
    rows.sort_by_key(|((operator, tally), _)| (Reverse(tally.dissent_count), &operator.name));
    let headings = [
        "Operator",
        "Weights",
        "Builder keys",
        "Records",
        "Agreed",
        "Dissented",
    ];
    let body = html! {
        p.muted { "A dissent contradicts an accepted output. Nondeterministic builds cause some for honest operators too." }
        (render_table(&headings, &rows, query.page, "", |((operator, tally), key_count)| html! {
            td title={ "Root key " (operator.root_key) } { (operator.name) }
            td {
                @for (platform, weight) in &operator.weights { (weight) span.muted { " " (platform) " " } }
                @if operator.weights.is_empty() { (render_badge("suspended")) }
            }
            td { (key_count) } td { (tally.record_count) } td { (tally.agreement_count) } td { (tally.dissent_count) }
        }))
    };
    Ok(render_page(&model, "Operators", Refresh::Never, body))
}

/// Does not wait for the log, because it is what explains an outage.
pub(super) async fn show_cluster(dashboard: State, Query(query): Query<PageQuery>) -> PageResult {
    let body = render_table(
        &["Role", "URL", "Health", "Detail"],
        &dashboard.nodes.read(),
        query.page,
        "",
        |node| {
            let (Ok(detail) | Err(detail)) = &node.detail;
            html! {
                td { (format!("{:?}", node.role)) }
                td { code { (node.url) } }
                td { (render_badge(if node.detail.is_ok() { "healthy" } else { "unhealthy" })) }
                td { (render_text(detail)) }
            }
        },
    );
    Ok(render_page(
        &dashboard.model.read(),
        "Cluster",
        Refresh::Periodic,
        body,
    ))
}
