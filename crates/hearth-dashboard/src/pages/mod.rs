//! The routes.

mod action;
mod blobs;
mod cluster;
mod comparison;
mod disputes;
mod failures;
mod frame;
mod history;
mod operators;
mod overview;
mod package;
mod packages;
mod releases;
mod replacement;
mod table;
mod trends;
mod watch;
mod widgets;

use std::sync::Arc;

use axum::Router;
use axum::http::header;
use axum::routing::get;
use hearth_io::HttpError;

use crate::server::Dashboard;

type State = axum::extract::State<Arc<Dashboard>>;

pub(crate) fn create_router(dashboard: Arc<Dashboard>) -> Router {
    let style = (
        [(header::CONTENT_TYPE, "text/css")],
        include_str!("style.css"),
    );
    let script = (
        [(header::CONTENT_TYPE, "text/javascript")],
        include_str!("refresh.js"),
    );
    Router::new()
        .route("/", get(overview::show_overview))
        .route("/search", get(packages::search_packages))
        .route("/channels/{channel}", get(packages::show_packages))
        .route("/channels/{channel}/disputes", get(disputes::show_disputes))
        .route(
            "/channels/{channel}/packages/{name}",
            get(package::show_package),
        )
        .route(
            "/channels/{channel}/packages/{name}/history",
            get(history::show_history),
        )
        .route("/channels/{channel}/failures", get(failures::show_failures))
        .route("/channels/{channel}/watch", get(watch::show_selection))
        .route("/trends", get(trends::show_trends))
        .route("/channels/{channel}/releases", get(releases::show_history))
        .route(
            "/channels/{channel}/releases/{sequence}",
            get(comparison::show_release),
        )
        .route("/actions/{action}", get(action::show_action))
        .route(
            "/actions/{action}/diff/{left}/{right}",
            get(blobs::show_diff),
        )
        .route("/actions/{action}/logs/{log}", get(blobs::show_log))
        .route(
            "/actions/{action}/runs/{leaf_index}",
            get(blobs::show_run_log),
        )
        .route("/operators", get(operators::show_operators))
        .route("/operators/{name}", get(operators::show_operator))
        .route("/cluster", get(cluster::show_cluster))
        .fallback(async || HttpError::not_found("there is no such page"))
        .layer(axum::middleware::from_fn_with_state(
            dashboard.clone(),
            frame::render_frame,
        ))
        .route("/channels/{channel}/feed", get(watch::serve_feed))
        .route("/style.css", get(style))
        .route("/refresh.js", get(script))
        .with_state(dashboard)
}

#[derive(serde::Deserialize)]
struct PageQuery {
    #[serde(default)]
    page: usize,
}
