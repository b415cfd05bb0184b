//! The packages of a channel's latest release that block others or do not reproduce.

use axum::extract::{Path, Query};
use hearth_api::status::{Dispute, DisputeCost, DisputeStage};
use hearth_core::{ChannelName, Platform};
use hearth_inspect::FailureGroup;
use maud::{Markup, html};

use super::frame::{Page, PageResult};
use super::table::{Pager, render_table};
use super::widgets::{load_snapshot, render_package_link, render_status, render_text_cell};
use super::{PageQuery, State};
use crate::LogState;
use crate::snapshot::Snapshot;

/// Lists the first `max_count` packages that block others, those that block the most first.
pub(super) fn render_blockers(
    state: &LogState,
    snapshot: &Snapshot,
    max_count: usize,
    page: usize,
) -> PageResult<Markup> {
    render_table(
        ["Package", "Status", "Packages blocked"],
        snapshot.rank_blockers().into_iter().take(max_count),
        Pager::new(page),
        |(id, derivation, blocked_count)| {
            let recipe = &state.get_package(&derivation.package)?.recipe;
            Ok([
                render_package_link(snapshot, &recipe.name, &recipe.platform),
                render_status(snapshot.get_build_status(state, &id)?),
                html! { (blocked_count) },
            ])
        },
    )
}

/// Says how a dispute was settled, and what the package's maintainer can do.
pub(super) fn explain_dispute(cost: &DisputeCost) -> Markup {
    let local_outputs =
        Vec::from_iter(cost.local_outputs.iter().map(|name| name.as_str())).join(", ");
    html! {
        span.text {
            @match cost.stage {
                DisputeStage::Escalating => "Operators built different outputs, and now build it again on one CPU.",
                DisputeStage::Serial => "Operators built different outputs, but agree when they build it on one CPU.",
                DisputeStage::Output => "Operators agree on its main output.",
                DisputeStage::LocalBuild => "Operators built different outputs, and none is accepted.",
            }
            @if !local_outputs.is_empty() { " Each user who needs " code { (local_outputs) } " builds it." }
            " A maintainer can remove the cause of the difference from the recipe, and publish again."
            @if cost.is_serial_wasted { " The serial round settled nothing: the recipe line " code { "skip_serial = true" } " saves it." }
        }
    }
}

pub(super) async fn show_disputes(
    dashboard: State,
    Path(channel): Path<ChannelName>,
    Query(query): Query<PageQuery>,
) -> PageResult {
    let mut snapshot = load_snapshot(&dashboard, &channel, None)?;
    let (report, failure_groups);
    (report, failure_groups, snapshot.planned) = tokio::join!(
        dashboard.fetch_disputes(&snapshot.key),
        dashboard.fetch_failure_groups(&snapshot.key),
        snapshot.fetch_planned(&dashboard)
    );
    let render_dispute = |Dispute { package, cost }: &Dispute| {
        Ok([
            render_package_link(&snapshot, &package.name, &Platform::get_host()),
            html! { @if let Some(cost) = cost { (cost.stage.get_label()) } },
            html! { @if let Some(cost) = cost { (cost.affected_count) } },
            html! { @if let Some(cost) = cost { (explain_dispute(cost)) } },
        ])
    };
    let render_group = |group: &FailureGroup| {
        let links = group.packages.iter();
        let links = links.map(|name| render_package_link(&snapshot, name, &Platform::get_host()));
        Ok([
            html! { (group.packages.len()) },
            render_text_cell(group.get_cause()),
            html! { span.text { @for link in links { (link) " " } } },
        ])
    };
    let headings = [
        "Package",
        "Settled by",
        "Installs that build it",
        "Explanation",
    ];
    let body = html! {
        @if let Some(groups) = failure_groups.filter(|groups| !groups.is_empty()) {
            h2 { "Failures by cause" }
            (render_table(["Failed", "Cause", "Packages"], groups.iter(), Pager::new(query.page), render_group)?)
        }
        h2 { "Packages that block others" }
        (dashboard.read_state(|state| render_blockers(state, &snapshot, usize::MAX, query.page))?)
        h2 { "Packages that do not reproduce" }
        @match &report {
            Some(report) => {
                (render_table(headings, &report.disputes, Pager::new(0), render_dispute)?)
                @if report.dispute_count as usize > report.disputes.len() {
                    p.muted { "These are the first " (report.disputes.len()) " of " (report.dispute_count) "." }
                }
            }
            None => p.warning { "This list is not known yet, because no mirror has answered." },
        }
    };
    Ok(Page::new(
        format!("Disputes and failures of {channel}"),
        body,
    ))
}
