//! The packages of a channel's latest release that do not reproduce.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};

use axum::extract::{Path, Query};
use hearth_api::status::{DisputeCost, DisputeStage};
use hearth_core::{ChannelName, DerivationId};
use maud::{Markup, html};

use super::frame::{Page, PageResult};
use super::package::list_local_builds;
use super::table::{Pager, render_table};
use super::widgets::{load_snapshot, render_member_link, render_package_link};
use super::{PageQuery, State};
use crate::LogState;
use crate::snapshot::Snapshot;

const SHOWN_INPUT_COUNT: usize = 5;

/// Says how the dispute of the derivation `id` was settled, and what a maintainer can do.
pub(super) fn explain_dispute(
    state: &LogState,
    snapshot: &Snapshot,
    id: &DerivationId,
    cost: &DisputeCost,
) -> PageResult<Markup> {
    let derivation = state.get_derivation(id)?;
    let recipe = &state.get_package(&derivation.package)?.recipe;
    let inputs = recipe.dependencies.keys().zip(&derivation.dependencies);
    let inputs = inputs.map(|(input, id)| (*id, input.output.clone()));
    let mut local_inputs = BTreeSet::new();
    for id in list_local_builds(state, inputs.collect(), false)? {
        let package = state.get_package(&state.get_derivation(&id)?.package)?;
        local_inputs.insert(package.recipe.name.clone());
    }
    let local_outputs =
        Vec::from_iter(cost.local_outputs.iter().map(|name| name.as_str())).join(", ");
    Ok(html! {
        span.text {
            @match cost.stage {
                DisputeStage::Escalating => "Operators built different outputs, and now build it again on one CPU.",
                DisputeStage::Serial => "Operators built different outputs, but agree when they build it on one CPU.",
                DisputeStage::Output => "Operators agree on its main output.",
                DisputeStage::LocalBuild => "Operators built different outputs, and none is accepted.",
            }
            @if !local_outputs.is_empty() { " Each user who needs " code { (local_outputs) } " builds it." }
            // Operators who agree on one CPU have no difference from their inputs.
            @if local_inputs.is_empty() || local_outputs.is_empty() {
                " A maintainer can remove the cause of the difference from the recipe, and publish again."
                @if cost.is_serial_wasted { " The serial round settled nothing: the recipe line " code { "skip_serial = true" } " saves it." }
            } @else {
                " Each operator built it with other bytes of "
                @for (index, name) in local_inputs.iter().take(SHOWN_INPUT_COUNT).enumerate() {
                    @if index > 0 { ", " }
                    (render_package_link(snapshot, name, &recipe.platform))
                }
                @if local_inputs.len() > SHOWN_INPUT_COUNT { " and " (local_inputs.len() - SHOWN_INPUT_COUNT) " more" }
                ". Make that reproduce first: this package's own recipe may need no change."
            }
        }
    })
}

pub(super) async fn show_disputes(
    dashboard: State,
    Path(channel): Path<ChannelName>,
    Query(query): Query<PageQuery>,
) -> PageResult {
    let snapshot = load_snapshot(&dashboard, &channel, None)?;
    let report = dashboard.fetch_disputes(&snapshot).await;
    let catalog = dashboard.get_catalog(&snapshot.logged)?;
    // A mirror computes the costs of the most costly disputes.
    let ranked = report
        .iter()
        .flat_map(|report| &report.disputes)
        .enumerate();
    let costs: HashMap<_, _> = ranked
        .filter_map(|(rank, each)| {
            Some((
                each.package.action?,
                (rank, each.cost.as_ref()?.affected_count),
            ))
        })
        .collect();
    dashboard.read_state(|state| {
        let mut disputes = Vec::new();
        for member in &catalog.members {
            if let Some(dispute) = snapshot.find_dispute(state, member)? {
                let is_ranked = report.iter().flat_map(|report| &report.disputes).any(|each| each.package.name == member.entry.name);
                let action = is_ranked.then(|| state.get_derivation(&member.derivation)).transpose()?.and_then(|derivation| derivation.action);
                disputes.push((member, dispute, action.and_then(|action| costs.get(&action))));
            }
        }
        disputes.sort_by_key(|(_, dispute, cost)| (cost.map_or(usize::MAX, |(rank, _)| *rank), Reverse(dispute.stage)));
        let headings = ["Package", "Settled by", "Installs that build it", "Explanation"];
        let table = render_table(headings, &disputes, Pager::new(query.page), |(member, dispute, cost)| {
            Ok([
                render_member_link(&snapshot, member),
                html! { (dispute.stage.get_label()) },
                html! { @if let Some((_, affected_count)) = cost { (affected_count) } },
                explain_dispute(state, &snapshot, &member.derivation, dispute)?,
            ])
        })?;
        let body = html! {
            p { "Packages that do not reproduce: " b { (disputes.len()) } ". " a href={ "/channels/" (channel) "/failures" } { "Failures" } " lists those that block others." }
            @if report.is_none() && !disputes.is_empty() { p.warning { "The most costly are not known yet, because no mirror has answered." } }
            (table)
        };
        Ok(Page::new(format!("Disputes of {channel}"), body))
    })
}
