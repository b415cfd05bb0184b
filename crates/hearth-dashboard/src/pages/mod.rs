//! The routes, and the frame and widgets that pages share.

mod action;
mod blobs;
mod network;
mod overview;
mod packages;

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::header;
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use hearth_core::ChannelName;
use hearth_io::HttpError;
use hearth_io::hint::escape_control_characters;
use hearth_state::{PackageIndex, PackageStatus};
use maud::{DOCTYPE, Markup, html};

use crate::model::{Model, ReleaseView};
use crate::server::Dashboard;

/// The number of rows of a table on one page.
const PAGE_LENGTH: usize = 200;
/// After this long without an answer from the log, every page says so.
const STALENESS_TIMEOUT: Duration = Duration::from_secs(10);
const CONTENT_SECURITY_POLICY: &str =
    "default-src 'none'; style-src 'self'; form-action 'self'; frame-ancestors 'none'";

type State = axum::extract::State<Arc<Dashboard>>;
type PageResult = Result<Response, HttpError>;

pub(crate) fn create_router(dashboard: Arc<Dashboard>) -> Router {
    Router::new()
        .route("/", get(overview::show_overview))
        .route("/channels/{channel}", get(packages::show_packages))
        .route("/channels/{channel}/disputes", get(packages::show_disputes))
        .route(
            "/channels/{channel}/packages/{name}",
            get(packages::show_package),
        )
        .route("/actions/{action}", get(action::show_action))
        .route(
            "/actions/{action}/diff/{left}/{right}",
            get(blobs::show_diff),
        )
        .route("/actions/{action}/logs/{log}", get(blobs::show_log))
        .route("/operators", get(network::show_operators))
        .route("/cluster", get(network::show_cluster))
        .route(
            "/style.css",
            get((
                [(header::CONTENT_TYPE, "text/css")],
                include_str!("style.css"),
            )),
        )
        .with_state(dashboard)
}

/// Whether the browser reloads a page every few seconds.
#[derive(PartialEq)]
enum Refresh {
    Periodic,
    Never,
}

fn render_page(model: &Model, title: &str, refresh: Refresh, body: Markup) -> Response {
    let silence = model
        .updated_at
        .map(|time| time.elapsed())
        .filter(|silence| *silence > STALENESS_TIMEOUT);
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                @if refresh == Refresh::Periodic { meta http-equiv="refresh" content="5"; }
                title { (title) " · Hearth" }
                link rel="stylesheet" href="/style.css";
            }
            body {
                nav {
                    a.brand href="/" { "Hearth" }
                    a href="/" { "Channels" } a href="/operators" { "Operators" } a href="/cluster" { "Cluster" }
                    span.muted { (model.state.get_registry().get_charter().origin) " · " (model.state.get_size()) " log entries" }
                }
                main {
                    @if let Some(silence) = silence {
                        p.warning { "No log replica has answered for " (silence.as_secs()) " s. Newer results may exist." }
                    }
                    h1 { (title) }
                    (body)
                }
            }
        }
    };
    let headers = [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::CACHE_CONTROL, "no-store"),
    ];
    (headers, Html(page.into_string())).into_response()
}

/// Renders free text. Markup is escaped by `html!`, and characters that reorder text here.
fn render_text(text: &str) -> Markup {
    html! { (escape_control_characters(text)) }
}

const STATUS_NAMES: [(PackageStatus, &str); 8] = [
    (PackageStatus::Installable, "installable"),
    (PackageStatus::NeedsLocalBuild, "built_locally"),
    (PackageStatus::Building, "building"),
    (PackageStatus::Waiting, "waiting"),
    (PackageStatus::Blocked, "blocked"),
    (PackageStatus::Disputed, "disputed"),
    (PackageStatus::Failed, "failed"),
    (PackageStatus::Inconclusive, "inconclusive"),
];

/// `name` is also the CSS class that gives the color.
fn render_badge(name: &str) -> Markup {
    html! { span class={ "badge " (name) } { (name) } }
}

fn render_status(view: &ReleaseView, package: PackageIndex) -> Markup {
    let status = view.statuses[package as usize];
    html! { @for (_, name) in STATUS_NAMES.iter().filter(|each| each.0 == status) { (render_badge(name)) } }
}

fn render_package_link(channel: &ChannelName, view: &ReleaseView, package: PackageIndex) -> Markup {
    let name = &view.graph.get_package(package).recipe.name;
    html! { a href={ "/channels/" (channel) "/packages/" (name) } { (name) } }
}

/// Renders one page of `rows` under `headings`, with links to its neighbors. `query` holds the other
/// query parameters, already encoded.
fn render_table<T>(
    headings: &[&str],
    rows: &[T],
    page: usize,
    query: &str,
    render_row: impl Fn(&T) -> Markup,
) -> Markup {
    let page = page.min(rows.len().saturating_sub(1) / PAGE_LENGTH);
    let (start, end) = (page * PAGE_LENGTH, rows.len().min((page + 1) * PAGE_LENGTH));
    html! {
        @if rows.is_empty() { p.muted { "None." } } @else {
            table {
                thead { tr { @for heading in headings { th { (heading) } } } }
                tbody { @for row in &rows[start..end] { tr { (render_row(row)) } } }
            }
        }
        @if rows.len() > PAGE_LENGTH {
            p.pager {
                @if page > 0 { a href={ "?" (query) "page=" (page - 1) } { "Previous" } }
                span.muted { (start + 1) " to " (end) " of " (rows.len()) }
                @if end < rows.len() { a href={ "?" (query) "page=" (page + 1) } { "Next" } }
            }
        }
    }
}

#[derive(serde::Deserialize)]
struct PageQuery {
    #[serde(default)]
    page: usize,
}
