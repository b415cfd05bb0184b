//! The frame around every page and error. It also decides whether the page is current.

use axum::extract::Request;
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{Html, IntoResponse, Response};
use hearth_io::HttpError;
use maud::{DOCTYPE, Markup, html};

use super::State;
use super::widgets::render_text;

const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; form-action 'self'; frame-ancestors 'none'";
const MAX_ERROR_BYTES: usize = 64 << 10;

#[derive(Clone)]
pub(super) struct Page {
    title: String,
    /// Apart from `body`, so that a refresh keeps what the user has typed.
    form: Markup,
    body: Markup,
    /// Whether the browser requests the page again every few seconds.
    is_refreshed: bool,
}

impl Page {
    pub(super) fn new(title: impl ToString, body: Markup) -> Self {
        Self {
            title: title.to_string(),
            form: Markup::default(),
            body,
            is_refreshed: true,
        }
    }

    pub(super) fn with_form(self, form: Markup) -> Self {
        Self { form, ..self }
    }

    pub(super) fn without_refresh(self) -> Self {
        Self {
            is_refreshed: false,
            ..self
        }
    }
}

impl IntoResponse for Page {
    fn into_response(self) -> Response {
        axum::Extension(self).into_response()
    }
}

pub(super) struct PageError(HttpError);

pub(super) type PageResult<T = Page> = Result<T, PageError>;

impl PageError {
    pub(super) fn bad_request(message: impl std::fmt::Display) -> Self {
        Self(HttpError::bad_request(message))
    }

    pub(super) fn not_found(message: impl std::fmt::Display) -> Self {
        Self(HttpError::not_found(message))
    }
}

impl<E: Into<anyhow::Error>> From<E> for PageError {
    fn from(error: E) -> Self {
        Self(HttpError::unavailable(format!("{:#}", error.into())))
    }
}

impl IntoResponse for PageError {
    fn into_response(self) -> Response {
        self.0.into_response()
    }
}

pub(super) async fn render_frame(dashboard: State, request: Request, next: Next) -> Response {
    let is_current = dashboard.catch_up_with_log().await;
    let (mut parts, body) = next.run(request).await.into_parts();
    let page = match parts.extensions.remove::<Page>() {
        Some(page) => page,
        None => {
            let message = axum::body::to_bytes(body, MAX_ERROR_BYTES)
                .await
                .unwrap_or_default();
            let body = html! {
                p.error { (render_text(&String::from_utf8_lossy(&message))) }
                p { a href="/" { "Back to the channels" } }
            };
            Page::new(parts.status.canonical_reason().unwrap_or("Error"), body).without_refresh()
        }
    };
    let status = if is_current {
        parts.status
    } else {
        StatusCode::SERVICE_UNAVAILABLE
    };
    let log_size = *dashboard.applied_size.borrow();
    let document = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                @if page.is_refreshed || status == StatusCode::SERVICE_UNAVAILABLE { script src="/refresh.js" defer {} }
                title { (page.title) " · Hearth" }
                link rel="stylesheet" href="/style.css";
            }
            body {
                nav {
                    a.brand href="/" { "Hearth" }
                    a href="/search" { "Search" } a href="/trends" { "Trends" } a href="/operators" { "Operators" } a href="/cluster" { "Cluster" }
                    span #position.muted data-region { (dashboard.get_origin()) " · " (log_size) " log entries" }
                }
                main {
                    p #disconnected.warning hidden { "The current status is not known: the dashboard does not answer. This page keeps trying." }
                    p #paused.warning hidden { "Updates wait while text is selected." }
                    div #heading data-region {
                        @if !is_current {
                            p.warning {
                                "The current status is not known: the dashboard is still reading the log, or cannot reach it. "
                                "This page shows what the first " (log_size) " entries say, and keeps trying."
                            }
                        }
                        h1 { (page.title) }
                    }
                    div #form data-region { (page.form) }
                    div #content data-region { (page.body) }
                }
            }
        }
    };
    let headers = [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::CACHE_CONTROL, "no-store"),
    ];
    (status, headers, Html(document.into_string())).into_response()
}
