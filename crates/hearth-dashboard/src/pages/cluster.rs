//! The health of the nodes.

use axum::extract::Query;
use maud::html;

use super::frame::{Page, PageResult};
use super::table::{Pager, render_table};
use super::widgets::{render_badge, render_text_cell};
use super::{PageQuery, State};

pub(super) async fn show_cluster(dashboard: State, Query(query): Query<PageQuery>) -> PageResult {
    let table = render_table(
        ["Role", "URL", "Health", "Detail"],
        dashboard.nodes.read().iter(),
        Pager::new(query.page),
        |node| {
            let (Ok(detail) | Err(detail)) = &node.detail;
            Ok([
                html! { (format!("{:?}", node.role)) },
                html! { code.name { (node.url) } },
                render_badge(if node.detail.is_ok() {
                    "healthy"
                } else {
                    "unhealthy"
                }),
                render_text_cell(detail),
            ])
        },
    )?;
    Ok(Page::new("Cluster", table))
}
