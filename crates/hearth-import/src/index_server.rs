//! A package index (PEP 503) that has only the wheels which witnesses have rebuilt.
//!
//! Each request verifies the release again, so a new release or a yank applies at once.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Router;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use hearth_client::Client;
use hearth_core::PackageName;
use hearth_verify::VerifiedGraph;
use maud::{DOCTYPE, Markup, html};
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;

use crate::published::{MAX_CONCURRENT_ARCHIVES, Registry};
use crate::pypi::lock::normalize_name;
use crate::pypi::wheel::{find_metadata_field, read_wheel};
use crate::request::is_safe_word;
use crate::verify::release::{ArchiveFile, MAX_QUERY_ARCHIVE_COUNT};
use crate::{ReleaseReader, Verdict};

struct Index {
    client: Client,
    release_sequence: Option<u64>,
    request_permits: Semaphore,
}

/// A failure to verify. It is no 404, after which an installer would try its next index.
struct Unavailable(anyhow::Error);

impl<E: Into<anyhow::Error>> From<E> for Unavailable {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for Unavailable {
    fn into_response(self) -> Response {
        let message = format!("{:#}", self.0);
        tracing::warn!("cannot verify a request: {message}");
        (StatusCode::SERVICE_UNAVAILABLE, message).into_response()
    }
}

/// Serves `/simple/` for the client's channel. The default is its latest release.
pub fn create_index_router(client: Client, release_sequence: Option<u64>) -> Router {
    let index = Index {
        client,
        release_sequence,
        request_permits: Semaphore::new(MAX_CONCURRENT_ARCHIVES),
    };
    Router::new()
        .route("/simple/", get(list_projects))
        .route("/simple/{project}/", get(list_wheels))
        .route("/files/{package}/{file_name}", get(serve_wheel))
        .with_state(Arc::new(index))
}

fn render_page(links: impl IntoIterator<Item = Markup>) -> Response {
    Html(html! { (DOCTYPE) html { body { @for link in links { (link) "\n" } } } }.into_string())
        .into_response()
}

fn get_project(name: &PackageName) -> &str {
    name.as_str().split('.').nth(1).unwrap_or_default()
}

/// Returns the published wheel of the rebuild `name`, if it has the rebuild's files and project.
async fn fetch_verified_wheel(
    reader: &ReleaseReader<'_>,
    graph: &VerifiedGraph,
    name: &PackageName,
) -> anyhow::Result<Option<ArchiveFile>> {
    let (finding, file) = reader
        .judge_rebuild(graph, Registry::Pypi, name, None)
        .await?;
    Ok(file.filter(|ArchiveFile { file_name, .. }| {
        finding.verdict <= Verdict::Equivalent
            && is_safe_word(file_name)
            && file_name.ends_with(".whl")
            && file_name.split('-').next().map(normalize_name).as_deref() == Some(get_project(name))
    }))
}

async fn list_projects(State(index): State<Arc<Index>>) -> Result<Response, Unavailable> {
    let _permit = index.request_permits.acquire().await?;
    let reader = ReleaseReader::open(&index.client, index.release_sequence).await?;
    let names = reader
        .list_rebuilds(&Registry::Pypi.format_name_prefix(""))
        .await?;
    let projects = BTreeSet::from_iter(names.iter().map(get_project));
    Ok(render_page(projects.iter().map(
        |project| html! { a href={ (project) "/" } { (project) } },
    )))
}

async fn list_wheels(
    State(index): State<Arc<Index>>,
    Path(project): Path<String>,
) -> Result<Response, Unavailable> {
    let _permit = index.request_permits.acquire().await?;
    let reader = ReleaseReader::open(&index.client, index.release_sequence).await?;
    let prefix = Registry::Pypi.format_name_prefix(&format!("{}.", normalize_name(&project)));
    let names = Vec::from_iter(reader.list_rebuilds(&prefix).await?);
    if names.is_empty() {
        return Ok(StatusCode::NOT_FOUND.into_response());
    }
    let mut links = Vec::new();
    for chunk in names.chunks(MAX_QUERY_ARCHIVE_COUNT) {
        let graph = reader.fetch_graph(chunk).await?;
        for name in chunk {
            let Some(ArchiveFile {
                file_name,
                contents,
            }) = fetch_verified_wheel(&reader, &graph, name).await?
            else {
                continue;
            };
            let Ok(wheel) = read_wheel(&contents) else {
                continue;
            };
            let url = format!(
                "/files/{name}/{file_name}#sha256={}",
                hex::encode(Sha256::digest(&contents))
            );
            let python_versions = find_metadata_field(&wheel, "METADATA", "Requires-Python");
            links.push(
                html! { a href=(url) data-requires-python=[python_versions] { (file_name) } },
            );
        }
    }
    Ok(render_page(links))
}

async fn serve_wheel(
    State(index): State<Arc<Index>>,
    Path((name, file_name)): Path<(PackageName, String)>,
) -> Result<Response, Unavailable> {
    let _permit = index.request_permits.acquire().await?;
    let reader = ReleaseReader::open(&index.client, index.release_sequence).await?;
    if !reader.list_rebuilds(name.as_str()).await?.contains(&name) {
        return Ok(StatusCode::NOT_FOUND.into_response());
    }
    let graph = reader.fetch_graph(std::slice::from_ref(&name)).await?;
    Ok(match fetch_verified_wheel(&reader, &graph, &name).await? {
        Some(file) if file.file_name == file_name => file.contents.into_response(),
        _ => StatusCode::NOT_FOUND.into_response(),
    })
}
