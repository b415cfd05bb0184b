//! The packages of a channel's latest release, one package, and the disputes.

use axum::extract::{Path, Query};
use hearth_core::{ChannelName, PackageName};
use hearth_io::HttpError;
use hearth_state::PackageIndex;
use maud::{Markup, html};
use serde::Deserialize;

use super::action::{find_action, render_action};
use super::{
    PageQuery, PageResult, Refresh, STATUS_NAMES, State, render_package_link, render_page,
    render_status, render_table, render_text,
};
use crate::model::{Model, ReleaseView};

/// The most packages in each list on a package's page.
const MAX_LINK_COUNT: usize = 300;

#[derive(Deserialize)]
pub(super) struct PackagesQuery {
    #[serde(default)]
    name: String,
    #[serde(default)]
    status: String,
    #[serde(default)]
    page: usize,
}

fn find_view<'a>(model: &'a Model, name: &ChannelName) -> Result<&'a ReleaseView, HttpError> {
    let channel = model
        .channels
        .get(name)
        .ok_or_else(|| HttpError::not_found(format!("channel {name} has no release")))?;
    channel.view.as_ref().map_err(HttpError::not_found)
}

pub(super) async fn show_packages(
    dashboard: State,
    Path(channel): Path<ChannelName>,
    Query(query): Query<PackagesQuery>,
) -> PageResult {
    let model = dashboard.read_model()?;
    let view = find_view(&model, &channel)?;
    let get_recipe = |index| &view.graph.get_package(index).recipe;
    let search_text = query.name.trim().to_ascii_lowercase();
    let status = STATUS_NAMES.iter().find(|each| each.1 == query.status);
    let packages: Vec<_> = (view.packages_by_name.iter().copied())
        .filter(|&index| status.is_none_or(|status| view.statuses[index as usize] == status.0))
        .filter(|&index| {
            get_recipe(index)
                .name
                .as_str()
                .to_ascii_lowercase()
                .contains(&search_text)
        })
        .collect();
    // A text that matches a name holds no other character that a query must encode.
    let encoded_query = format!(
        "name={}&status={}&",
        search_text.replace('+', "%2B"),
        status.map_or("", |each| each.1)
    );
    let body = html! {
        form {
            input type="search" name="name" value=(query.name) placeholder="Name" aria-label="Name";
            select name="status" aria-label="Status" {
                option value="" { "any status" }
                @for (_, name) in STATUS_NAMES { option selected[name == query.status] { (name) } }
            }
            button { "Filter" }
        }
        (render_table(&["Package", "Version", "Status", "Description"], &packages, query.page, &encoded_query, |&index| html! {
            td { (render_package_link(&channel, view, index)) }
            td { (render_text(&get_recipe(index).version)) }
            td { (render_status(view, index)) }
            td { (render_text(&view.graph.get_package(index).package.metadata.description)) }
        }))
    };
    Ok(render_page(
        &model,
        &format!("Packages of {channel}"),
        Refresh::Never,
        body,
    ))
}

pub(super) fn render_blockers(
    channel: &ChannelName,
    view: &ReleaseView,
    blockers: &[(PackageIndex, u32)],
    page: usize,
) -> Markup {
    render_table(
        &["Package", "Status", "Packages blocked"],
        blockers,
        page,
        "",
        |&(index, blocked_count)| {
            html! {
                td { (render_package_link(channel, view, index)) }
                td { (render_status(view, index)) }
                td { (blocked_count) }
            }
        },
    )
}

pub(super) async fn show_disputes(
    dashboard: State,
    Path(channel): Path<ChannelName>,
    Query(query): Query<PageQuery>,
) -> PageResult {
    let model = dashboard.read_model()?;
    let view = find_view(&model, &channel)?;
    let body = render_blockers(&channel, view, &view.summary.blockers, query.page);
    Ok(render_page(
        &model,
        &format!("Disputes and failures of {channel}"),
        Refresh::Never,
        body,
    ))
}

pub(super) async fn show_package(
    dashboard: State,
    Path((channel, name)): Path<(ChannelName, PackageName)>,
    Query(query): Query<PageQuery>,
) -> PageResult {
    let model = dashboard.read_model()?;
    let view = find_view(&model, &channel)?;
    let graph = &view.graph;
    let index = (graph
        .list_indexes()
        .find(|&index| graph.get_package(index).recipe.name == name))
    .ok_or_else(|| HttpError::not_found(format!("{channel} has no package {name}")))?;
    let recipe = &graph.get_package(index).recipe;
    let mut blockers = graph.list_build_graph(&[index]);
    blockers.retain(|&other| other != index && view.statuses[other as usize].is_blocker());
    let lists = [
        ("Blocked by", &blockers[..]),
        ("Dependencies", graph.get_dependencies(index)),
        ("Dependents", graph.get_dependents(index)),
    ];
    let derivation = (model.state)
        .get_derivation(&view.derivations[index as usize])
        .map_err(HttpError::unavailable)?;
    let action = derivation
        .action
        .and_then(|id| Some((id, find_action(&model.state, &id).ok()?)));
    let body = html! {
        p { (render_status(view, index)) " " (render_text(&graph.get_package(index).package.metadata.description)) }
        dl {
            dt { "Version" } dd { (render_text(&recipe.version)) }
            dt { "Channel" } dd { a href={ "/channels/" (channel) } { (channel) } }
            @for (label, packages) in lists.into_iter().filter(|list| !list.1.is_empty()) {
                dt { (label) }
                dd.links {
                    @for &package in packages.iter().take(MAX_LINK_COUNT) { (render_package_link(&channel, view, package)) " " }
                    @if packages.len() > MAX_LINK_COUNT { "and " (packages.len() - MAX_LINK_COUNT) " more" }
                }
            }
        }
        h2 { "Action" }
        @match action {
            Some((id, action)) => (render_action(&model.state, &id, &action, query.page)),
            None => p.muted { "Not scheduled yet." },
        }
    };
    Ok(render_page(&model, name.as_str(), Refresh::Never, body))
}
