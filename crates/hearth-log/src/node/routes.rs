//! The public HTTP API of [`hearth_api::log`] and C2SP tlog-tiles.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{ConnectInfo, DefaultBodyLimit, Path, Query, State};
use axum::http::{Extensions, HeaderMap, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use bytes::Bytes;
use hearth_api::heartbeat::{HEARTBEATS_PATH, Heartbeat};
use hearth_api::log::{
    ACTIONS_PATH, APPEND_PATH, BUILD_COUNTS_PATH, CHECKPOINT_PATH, CheckpointQuery, ENTRIES_PATH,
    EntriesQuery, EntryPage, HAS_OBJECTS_PATH, MAX_BUILD_COUNT_QUERY_LENGTH, MAX_PAGE_BYTES,
    MAX_RECORD_QUERY_LENGTH, MAX_SUBTREE_QUERY_LENGTH, MAX_WAIT_MS, RECORDS_PATH,
    REVOKED_KEYS_PATH, ROSTER_PATH, ReadQuery, ReplicaStatus, RosterQuery, STATE_PATH, STATUS_PATH,
    SUBTREE_DEPTH, SUBTREES_PATH,
};
use hearth_core::{ActionId, KeyIndex, Object, ObjectId, Signed, TrieLink};
use hearth_io::wire::encode;
use hearth_io::{Borsh, HttpError};
use hearth_tlog::{SignedCheckpoint, TileId, TileKind, split_bundle};
use hearth_verify::Verdict;
use serde_json::json;
use tower_http::compression::{CompressionLayer, CompressionLevel};

use super::reads::{PageBody, limit_unsent_bytes};
use super::relay::answer_query;
use super::{Node, NodeError};
use crate::StoreError;

/// The largest body of a request other than an append: 8,000 ids.
const MAX_QUERY_BYTES: usize = 256 << 10;
const MAX_PAGE_LENGTH: u64 = 16_384;
/// A reader that lags further waits with the queries.
const MAX_RECENT_ENTRY_COUNT: u64 = 1_024;
/// A reader that keeps up asks for no more, and does not wait behind longer pages.
const MAX_NEW_ENTRY_COUNT: u64 = 64;
const SMALL_PAGE_BYTES: u64 = 128 << 10;
/// How long a read waits for a checkpoint that is recent enough.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(2);
/// Object lookups per hold of the state machine's lock.
const LOOKUP_CHUNK_LENGTH: usize = 256;

type NodeState = State<Arc<Node>>;

pub(super) fn create_router(node: Arc<Node>) -> Router {
    let is_bundle =
        |_, _, _: &HeaderMap, extensions: &Extensions| extensions.get() == Some(&TileKind::Entries);
    let compression = CompressionLayer::new()
        .quality(CompressionLevel::Fastest)
        .compress_when(is_bundle);
    Router::new()
        .route(APPEND_PATH, post(super::appends::handle_append))
        .route(HEARTBEATS_PATH, post(exchange_heartbeats))
        .route(ENTRIES_PATH, get(get_entries))
        .route(CHECKPOINT_PATH, get(get_checkpoint))
        .route(
            "/tile/{*path}",
            limit_unsent_bytes(get(get_tile)).layer(compression),
        )
        .route(STATE_PATH, limit_unsent_bytes(get(get_state)))
        .route(ROSTER_PATH, limit_unsent_bytes(get(get_roster_leaves)))
        .route(REVOKED_KEYS_PATH, post(answer_query))
        .route(RECORDS_PATH, limit_unsent_bytes(post(answer_query)))
        .route(
            hearth_api::relay::RELAY_PATH,
            limit_unsent_bytes(post(super::relay::relay_query)),
        )
        .merge(super::confirmations::create_router())
        .merge(super::snapshots::create_router())
        .merge(super::release_status::create_router())
        .route(STATUS_PATH, get(get_status))
        .route(BUILD_COUNTS_PATH, post(answer_query))
        .route(HAS_OBJECTS_PATH, post(check_objects))
        .route(SUBTREES_PATH, limit_unsent_bytes(post(list_subtrees)))
        .route(
            &format!("{ACTIONS_PATH}/{{action}}"),
            limit_unsent_bytes(get(get_action)),
        )
        .layer(DefaultBodyLimit::max(MAX_QUERY_BYTES))
        .route_layer(axum::middleware::map_request_with_state(
            node.clone(),
            super::attestations::check_network,
        ))
        .with_state(node)
}

fn limit_wait(wait_ms: u64) -> Duration {
    Duration::from_millis(wait_ms.min(MAX_WAIT_MS))
}

async fn exchange_heartbeats(
    State(node): NodeState,
    Borsh(heartbeat): Borsh<Signed<Heartbeat>>,
) -> Borsh<Vec<Signed<Heartbeat>>> {
    let charter = node.get_charter();
    let table = &node.scheduler_heartbeats;
    table.insert_heartbeat(&node.network, &charter.services.schedulers, &heartbeat);
    Borsh(table.list_heartbeats(&charter.services.schedulers))
}

async fn get_entries(
    State(node): NodeState,
    ConnectInfo(client): ConnectInfo<std::net::SocketAddr>,
    Query(query): Query<EntriesQuery>,
) -> Result<Response, NodeError> {
    node.check_recovered()?;
    let mut size = node.size.subscribe();
    node.wait_at_most(
        limit_wait(query.wait_ms),
        size.wait_for(|size| *size > query.start),
    )
    .await;
    let log_size = *size.borrow();
    let range =
        query.start.min(log_size)..query.start.saturating_add(MAX_PAGE_LENGTH).min(log_size);
    let entry_queue = match range.end - range.start {
        ..=MAX_NEW_ENTRY_COUNT => Some(&node.reads.new_entries),
        count => (count <= MAX_RECENT_ENTRY_COUNT).then_some(&node.reads.recent_entries),
    };
    let (queue, _address_permit) = match entry_queue {
        Some(queue) => (
            &queue.requests,
            Some(queue.admit_address(client.ip()).await?),
        ),
        None => (&node.reads.queries, None),
    };
    let read_page = move |node: &Node| {
        let permit = node.reads.full_pages.clone().try_acquire_owned().ok();
        let max_bytes = permit.as_ref().map_or(SMALL_PAGE_BYTES, |_| MAX_PAGE_BYTES);
        let bundle = node.files.read_bundle(range, max_bytes)?;
        let leaves =
            split_bundle(&bundle).map_err(|error| StoreError::Corrupt(error.to_string()))?;
        let leaves = leaves.into_iter().map(<[u8]>::to_vec).collect();
        let bytes = encode(&EntryPage { log_size, leaves });
        Ok(Bytes::from_owner(PageBody {
            bytes,
            _permit: permit,
        })
        .into_response())
    };
    node.run_read(queue, read_page).await
}

impl Node {
    /// Returns a cosigned checkpoint of at least `min_size`. Without `min_size` it covers every
    /// entry that was acknowledged or shown by any replica before the call.
    async fn wait_for_checkpoint(
        &self,
        min_size: Option<u64>,
        wait: Duration,
    ) -> Result<Arc<SignedCheckpoint>, NodeError> {
        self.check_recovered()?;
        let min_size = match min_size {
            Some(min_size) => min_size,
            None => {
                self.wait_for_barrier().await?;
                *self.size.borrow()
            }
        };
        let mut checkpoints = self.checkpoint.subscribe();
        let is_recent = |signed: &Arc<SignedCheckpoint>| signed.checkpoint.size >= min_size;
        self.wait_at_most(
            wait,
            checkpoints.wait_for(|signed| signed.as_ref().is_some_and(is_recent)),
        )
        .await;
        let signed = checkpoints.borrow().clone().filter(is_recent);
        signed.ok_or_else(|| {
            NodeError::unavailable(format!(
                "this replica has no cosigned checkpoint of size {min_size} yet"
            ))
        })
    }
}

async fn get_checkpoint(
    State(node): NodeState,
    Query(query): Query<CheckpointQuery>,
) -> Result<Response, NodeError> {
    let wait = if query.min_size.is_some() {
        limit_wait(query.wait_ms)
    } else {
        CHECKPOINT_TIMEOUT
    };
    let signed = node.wait_for_checkpoint(query.min_size, wait).await?;
    Ok(([(header::CACHE_CONTROL, "no-store")], signed.to_string()).into_response())
}

/// An error is not cacheable, because a missing tile may exist a moment later.
async fn get_tile(State(node): NodeState, Path(path): Path<String>) -> Response {
    match read_tile(&node, &path).await {
        Ok((kind, bytes)) => {
            let headers = [(header::CACHE_CONTROL, "public, max-age=31536000, immutable")];
            (headers, Extension(kind), bytes).into_response()
        }
        Err(error) => ([(header::CACHE_CONTROL, "no-store")], error).into_response(),
    }
}

async fn read_tile(node: &Arc<Node>, path: &str) -> Result<(TileKind, Vec<u8>), NodeError> {
    node.check_recovered()?;
    let tile: TileId = format!("tile/{path}")
        .parse()
        .map_err(HttpError::not_found)?;
    if !tile.is_in_tree(*node.size.borrow()) {
        return Err(HttpError::not_found(format!("this replica does not have {tile} yet")).into());
    }
    node.run_query(move |node| Ok((tile.kind, node.files.read_tile(tile)?)))
        .await
}

async fn get_state(State(node): NodeState) -> Result<Response, NodeError> {
    node.check_recovered()?;
    node.wait_for_barrier().await?;
    let read_state = |node: &Node| Ok(node.machine.read().to_log_state());
    Ok(Borsh(node.run_query(read_state).await?).into_response())
}

async fn get_roster_leaves(
    State(node): NodeState,
    Query(RosterQuery { sequence, start }): Query<RosterQuery>,
) -> Result<Response, NodeError> {
    node.check_recovered()?;
    let read_leaves = move |node: &Node| node.machine.read().read_roster_leaves(sequence, start);
    let leaves = node.run_query(read_leaves).await?;
    let leaves = leaves
        .ok_or_else(|| NodeError::unavailable(format!("this replica has no roster {sequence}")))?;
    Ok(Borsh(leaves).into_response())
}

pub(super) async fn list_revoked_keys(
    State(node): NodeState,
    Borsh(mut indexes): Borsh<Vec<KeyIndex>>,
) -> Result<Response, NodeError> {
    node.check_recovered()?;
    node.wait_for_barrier().await?;
    // An install with a waiver fails without this response.
    node.run_read(&node.reads.confirmations, move |node| {
        let machine = node.machine.read();
        let keys = machine.get_registry().get_keys();
        indexes.retain(|index| {
            keys.get(index.0 as usize)
                .is_some_and(|key| key.is_revoked())
        });
        Ok(Borsh(indexes).into_response())
    })
    .await
}

async fn get_status(State(node): NodeState) -> Json<ReplicaStatus> {
    let status = node.consensus.get_status();
    Json(ReplicaStatus {
        replica_id: node.id,
        verifier_key: node
            .keys
            .get_verifier_key(&node.get_charter().origin)
            .to_string(),
        derived_keys: Some(node.keys.get_derived_keys()),
        role: format!("{:?}", status.role).to_lowercase(),
        leader_id: status.leader_id,
        term: status.term,
        epoch: node.epoch.get_number(),
        epoch_base_size: node.epoch.get_epoch().map_or(0, |epoch| epoch.base.size),
        voter_ids: status.voter_ids,
        waiting_for: status.waiting_for.or_else(|| node.find_key_mismatch()),
        log_size: *node.size.borrow(),
        checkpoint_size: node
            .checkpoint
            .borrow()
            .as_ref()
            .map(|signed| signed.checkpoint.size),
        rules_version: Some(
            node.rules_version
                .load(std::sync::atomic::Ordering::Relaxed),
        ),
        rules_blockers: match status.role {
            hearth_consensus::Role::Leader => node.rules_blockers.lock().clone(),
            _ => Vec::new(),
        },
    })
}

async fn check_objects(
    State(node): NodeState,
    Borsh(ids): Borsh<Vec<ObjectId>>,
) -> Result<Response, NodeError> {
    node.check_recovered()?;
    let check = move |node: &Node| {
        let mut flags = Vec::with_capacity(ids.len());
        for chunk in ids.chunks(LOOKUP_CHUNK_LENGTH) {
            let machine = node.machine.read();
            chunk
                .iter()
                .try_for_each(|id| machine.has_object(id).map(|flag| flags.push(flag)))?;
        }
        Ok(flags)
    };
    Ok(Borsh(node.run_query(check).await?).into_response())
}

pub(super) async fn list_build_counts(
    State(node): NodeState,
    Borsh(packages): Borsh<Vec<(hearth_core::TrustDomain, hearth_core::TriePath)>>,
) -> Result<Response, NodeError> {
    if packages.len() > MAX_BUILD_COUNT_QUERY_LENGTH {
        let message = format!("a query names at most {MAX_BUILD_COUNT_QUERY_LENGTH} packages");
        return Err(HttpError::bad_request(message).into());
    }
    node.check_recovered()?;
    node.wait_for_barrier().await?;
    let list = move |node: &Node| {
        let mut counts = Vec::with_capacity(packages.len());
        for (domain, path) in packages {
            counts.extend(
                node.machine
                    .read()
                    .get_state()
                    .get_build_counts(domain, path)?,
            );
        }
        Ok(counts)
    };
    Ok(Borsh(node.run_query(list).await?).into_response())
}

async fn list_subtrees(
    State(node): NodeState,
    Borsh(links): Borsh<Vec<TrieLink>>,
) -> Result<Response, NodeError> {
    if links.len() > MAX_SUBTREE_QUERY_LENGTH {
        let message = format!("a request names at most {MAX_SUBTREE_QUERY_LENGTH} subtrees");
        return Err(HttpError::bad_request(message).into());
    }
    node.check_recovered()?;
    node.wait_for_barrier().await?;
    let read = move |node: &Node| {
        let mut pending: Vec<_> = links.into_iter().map(|link| (link, 0)).collect();
        let mut objects = Vec::new();
        while let Some((link, depth)) = pending.pop() {
            if let (TrieLink::Node(id), _) | (TrieLink::Package(id), 0) = (link, depth)
                && let Some((_, object)) = node.machine.read().get_state().get_object(&id)?
            {
                if let Object::Node(parent) = &object
                    && depth < SUBTREE_DEPTH
                {
                    pending.extend(parent.children.map(|child| (child, depth + 1)));
                }
                objects.push(object);
            }
        }
        Ok(objects)
    };
    Ok(Borsh(node.run_query(read).await?).into_response())
}

pub(super) async fn list_records(
    State(node): NodeState,
    Borsh(actions): Borsh<Vec<ActionId>>,
) -> Result<Response, NodeError> {
    if actions.len() > MAX_RECORD_QUERY_LENGTH {
        return Err(HttpError::bad_request(format!(
            "a query names at most {MAX_RECORD_QUERY_LENGTH} actions"
        ))
        .into());
    }
    let size = node
        .wait_for_checkpoint(None, CHECKPOINT_TIMEOUT)
        .await?
        .checkpoint
        .size;
    let read_page = move |node: &Node| {
        let mut page = Vec::new();
        let mut bytes = 0;
        for action in actions {
            let records = node.machine.read().read_records(action, size)?;
            bytes += borsh::object_length(&records)? as u64;
            page.push(records);
            if bytes >= MAX_PAGE_BYTES {
                break;
            }
        }
        Ok(Borsh(page).into_response())
    };
    node.run_query(read_page).await
}

async fn get_action(
    State(node): NodeState,
    Path(action): Path<ActionId>,
    Query(query): Query<ReadQuery>,
    headers: HeaderMap,
) -> Result<Response, NodeError> {
    let read_action = async |min_size| {
        let signed = node
            .wait_for_checkpoint(min_size, CHECKPOINT_TIMEOUT)
            .await?;
        node.run_query(move |node| {
            node.machine
                .read()
                .read_action(action, signed.checkpoint.size)
        })
        .await
    };
    let (mut history, mut verdict) = read_action(query.min_size).await?;
    // Only an acceptance holds however far this replica lags.
    if query.min_size.is_some() && !matches!(verdict, Some(Verdict::Accepted { .. })) {
        (history, verdict) = read_action(None).await?;
    }
    let accept = headers
        .get(header::ACCEPT)
        .and_then(|value| value.to_str().ok());
    let body = if accept.is_some_and(|accept| accept.contains("application/json")) {
        let mut report = verdict.map_or_else(
            || json!({ "verdict": "unscheduled" }),
            |verdict| json!(verdict),
        );
        if let Some(blob) = report.pointer("/content/blob").cloned() {
            report["output"] = blob;
        }
        report["action"] = json!(action);
        report["checkpoint_size"] = json!(history.checkpoint_size);
        report["entries"] = history
            .entries
            .iter()
            .map(|(index, entry)| json!({ "index": index, "entry": entry }))
            .collect();
        Json(report).into_response()
    } else {
        Borsh(history).into_response()
    };
    Ok(([(header::CACHE_CONTROL, "no-store")], body).into_response())
}
