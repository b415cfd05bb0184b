//! The queries that anyone may send. Each kind has at most one command at the driver thread, and
//! requests share its result, so they delay polls and planning by a bounded share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use bytes::Bytes;
use hearth_api::UnknownName;
use hearth_api::build_times::{BUILD_TIMES_PATH, MAX_BUILD_TIME_COUNT};
use hearth_api::fleet::BUILDER_VERSIONS_PATH;
use hearth_api::status::{
    CAPACITIES_PATH, LoggedStatus, MACHINES_PATH, NODE_STATUS_PATH, NodeStatus, RELEASES_PATH,
    ReleaseQuery, ReleaseStatus, StatusClient,
};
use hearth_core::{ChannelName, PackageName, TrustDomain, hash_in_domain};
use hearth_io::load::{Report, ReportCache};
use hearth_io::wire::encode;
use hearth_io::{Borsh, HttpError};
use hearth_planner::Planner;
use tokio::time::Instant;

use crate::driver::Driver;
use crate::node::Node;
use crate::poll_server::PollServer;
use crate::routes::NOT_READY_MESSAGE;

/// Current reports on one channel take at most a tenth of the driver thread, and those for its
/// watchers a hundredth.
const QUERY_CHARGE_FACTOR: u32 = 10;
const WATCHER_CHARGE_FACTOR: u32 = 100;
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
/// A machine that has not polled for this long is omitted from the builders' versions.
const MAX_POLL_AGE_MS: u64 = 30_000;

type ReleaseCache = Arc<ReportCache<Result<ReleaseStatus, UnknownName>>>;

struct Queries {
    machines: Arc<ReportCache<Bytes>>,
    capacities: Arc<ReportCache<Bytes>>,
    builder_versions: Arc<ReportCache<Bytes>>,
    build_times: Arc<ReportCache<Bytes>>,
    node_status: tokio::sync::Mutex<()>,
    /// By channel and by whether they serve watchers.
    release_caches: parking_lot::Mutex<BTreeMap<(ChannelName, bool), ReleaseCache>>,
}

#[derive(serde::Deserialize)]
struct ReportMode {
    /// Reports every bound package as accepted, and none as installable.
    #[serde(default)]
    skip_mirrors: bool,
    /// Asks for the planner's recent report. It implies `skip_mirrors`.
    #[serde(default)]
    is_watcher: bool,
}

pub(crate) fn create_router() -> Router<Arc<Node>> {
    Router::new()
        .route(NODE_STATUS_PATH, get(get_node_status))
        .route(
            &format!("{RELEASES_PATH}/{{channel}}"),
            get(get_release_status),
        )
        .route(MACHINES_PATH, get(list_machines))
        .route(CAPACITIES_PATH, get(list_capacities))
        .route(BUILDER_VERSIONS_PATH, get(list_builder_versions))
        .route(BUILD_TIMES_PATH, post(list_build_times))
        .layer(Extension(Arc::new(Queries {
            machines: ReportCache::new(WATCHER_CHARGE_FACTOR),
            capacities: ReportCache::new(WATCHER_CHARGE_FACTOR),
            builder_versions: ReportCache::new(WATCHER_CHARGE_FACTOR),
            build_times: ReportCache::new(WATCHER_CHARGE_FACTOR),
            node_status: Default::default(),
            release_caches: Default::default(),
        })))
}

async fn list_machines(
    State(node): State<Arc<Node>>,
    Extension(queries): Extension<Arc<Queries>>,
) -> Result<Bytes, HttpError> {
    let encode_machines = |server: &mut PollServer| {
        Report::compute(|| {
            let ages = server
                .poll_times
                .iter()
                .map(|(key, time)| (*key, server.now - time));
            Ok(encode(&Vec::from_iter(ages)).into())
        })
    };
    let compute = async move { node.poll_server.call(encode_machines).await };
    let report = queries
        .machines
        .get_report(Vec::new(), Report::is_recent, compute);
    Ok(report.await?.value.clone())
}

async fn list_capacities(
    State(node): State<Arc<Node>>,
    Extension(queries): Extension<Arc<Queries>>,
) -> Result<Bytes, HttpError> {
    let encode_capacities = |server: &mut PollServer| {
        Report::compute(|| Ok(encode(&Vec::from_iter(server.dispatcher.list_capacities())).into()))
    };
    let compute = async move { node.poll_server.call(encode_capacities).await };
    let report = queries
        .capacities
        .get_report(Vec::new(), Report::is_recent, compute);
    Ok(report.await?.value.clone())
}

async fn list_builder_versions(
    State(node): State<Arc<Node>>,
    Extension(queries): Extension<Arc<Queries>>,
) -> Result<Bytes, HttpError> {
    let encode_versions = |server: &mut PollServer| {
        Report::compute(|| {
            let recent = server
                .poll_times
                .iter()
                .filter(|(_, time)| server.now - **time <= MAX_POLL_AGE_MS);
            let versions =
                Vec::from_iter(recent.filter_map(|(key, _)| server.builder_versions.get(key)));
            Ok(serde_json::to_vec(&versions)
                .map_err(HttpError::internal)?
                .into())
        })
    };
    let compute = async move { node.poll_server.call(encode_versions).await };
    let report = queries
        .builder_versions
        .get_report(Vec::new(), Report::is_recent, compute);
    Ok(report.await?.value.clone())
}

async fn list_build_times(
    State(node): State<Arc<Node>>,
    Extension(queries): Extension<Arc<Queries>>,
    Borsh(names): Borsh<Vec<(TrustDomain, PackageName)>>,
) -> Result<Bytes, HttpError> {
    if names.len() > MAX_BUILD_TIME_COUNT {
        return Err(HttpError::bad_request(format!(
            "the request has {} names, and the limit is {MAX_BUILD_TIME_COUNT}",
            names.len()
        )));
    }
    let key = hash_in_domain("build-times", &names).to_vec();
    let encode_times = move |driver: &mut Driver| {
        let estimates = driver
            .planner
            .as_ref()
            .map_or(&driver.estimates, Planner::get_estimates);
        let get_seconds = |(domain, name): &(_, _)| {
            Some((estimates.find_measured_work(*domain, name)? / 1000.0).ceil() as u32)
        };
        Report::compute(|| Ok(encode(&Vec::from_iter(names.iter().map(get_seconds))).into()))
    };
    let compute = async move { node.driver.call(encode_times).await };
    let report = queries
        .build_times
        .get_report(key, Report::is_recent, compute);
    Ok(report.await?.value.clone())
}

async fn get_node_status(
    State(node): State<Arc<Node>>,
    Extension(queries): Extension<Arc<Queries>>,
) -> Json<NodeStatus> {
    let _guard = queries.node_status.lock().await;
    Json(node.driver.call(|driver| driver.get_node_status()).await)
}

/// Waits until the state holds every entry that was committed before the call, so that a node that
/// is cut off from the log gives no stale answer.
async fn catch_up_with_log(node: &Node) -> Result<(), HttpError> {
    let applied_size = node.applied_size.subscribe();
    if node
        .log
        .wait_until_applied(applied_size, CATCH_UP_TIMEOUT)
        .await
    {
        Ok(())
    } else {
        Err(HttpError::unavailable(format!(
            "the status is not known: this node did not catch up with the log within {CATCH_UP_TIMEOUT:?}"
        )))
    }
}

async fn get_release_status(
    State(node): State<Arc<Node>>,
    Extension(queries): Extension<Arc<Queries>>,
    Path(channel): Path<ChannelName>,
    Query(query): Query<ReleaseQuery>,
    Query(ReportMode {
        skip_mirrors,
        is_watcher,
    }): Query<ReportMode>,
) -> Result<Json<ReleaseStatus>, HttpError> {
    if !is_watcher {
        catch_up_with_log(&node).await?;
    } else if node.planner_url.borrow().is_some() {
        return Err(HttpError::unavailable("this node is not the planner"));
    }
    let charter = node.charter.borrow().clone();
    let charter = charter.ok_or_else(|| HttpError::unavailable(NOT_READY_MESSAGE))?;
    if !charter.channels.contains_key(&channel) {
        return Err(HttpError::not_found(UnknownName::Release(channel)));
    }
    let charge_factor = if is_watcher {
        WATCHER_CHARGE_FACTOR
    } else {
        QUERY_CHARGE_FACTOR
    };
    let cache = queries
        .release_caches
        .lock()
        .entry((channel.clone(), is_watcher))
        .or_insert_with(|| ReportCache::new(charge_factor))
        .clone();
    // `compute` never ends after a failure of the driver, and must not keep the node open.
    let driver = node.driver.clone();
    let owned_query = query.clone();
    let caught_up_at = Instant::now();
    let compute = async move {
        let report = driver.try_call(move |driver| {
            Report::compute(|| driver.report_release(&channel, &owned_query))
        });
        Ok(report.await)
    };
    let is_usable =
        |report: &Report<_>| report.started_at >= caught_up_at || is_watcher && report.is_recent();
    let report = cache.get_report(encode(&query), is_usable, compute).await?;
    let mut logged = LoggedStatus {
        regressions: Default::default(),
        log_size: *node.applied_size.borrow(),
        status: report.value.clone().map_err(HttpError::not_found)?,
    };
    let mut availability = None;
    if !skip_mirrors && !is_watcher {
        let client = StatusClient::new(node.http.clone(), &node.genesis, &charter);
        availability = client.fetch_availability(&logged, &query).await;
    }
    logged.status.apply_availability(availability.as_ref());
    Ok(Json(logged.status))
}
