//! The health of the nodes.

use axum::extract::Query;
use maud::html;

use super::frame::{Page, PageResult};
use super::widgets::{render_badge, render_table, render_text};
use super::{PageQuery, State};

pub(super) async fn show_cluster(dashboard: State, Query(query): Query<PageQuery>) -> PageResult {
    let table = render_table(
        &["Role", "URL", "Health", "Detail"],
        &dashboard.nodes.read(),
        query.page,
        "",
        |node| {
            let (Ok(detail) | Err(detail)) = &node.detail;
            Ok(html! {
                td { (format!("{:?}", node.role)) }
                td { code { (node.url) } }
                td { (render_badge(if node.detail.is_ok() { "healthy" } else { "unhealthy" })) }
                td.text { (render_text(detail)) }
            })
        },
    )?;
    Ok(Page::new("Cluster", table).with_refresh(true))
}
