//! Takes and serves [snapshots](hearth_api::snapshot). An empty command makes every running replica
//! take one at the same Raft index. They are in memory and in open files only.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::{Path, State};
use axum::routing::{get, post};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_api::snapshot::{
    KEY_BEFORE_ROWS, ROW_PAGE_BYTES, RowHasher, SNAPSHOTS_PATH, SnapshotDescription,
};
use hearth_consensus::Role;
use hearth_io::{Borsh, CancellationToken, HttpError};
use hearth_store::{LiveRow, RowKey, RowView};
use hearth_tlog::Hash;
use parking_lot::Mutex;

use super::peer::PeerRequest;
use super::reads::limit_unsent_bytes;
use super::{Node, NodeError};
use crate::StoreError;

/// A snapshot lasts this long, plus the time of a download at [`MIN_BYTES_PER_SECOND`]. Requests share
/// it for the first half of that, which bounds the work that they can cause.
const MIN_LIFETIME: Duration = Duration::from_secs(600);
const MIN_BYTES_PER_SECOND: u64 = 2_000_000;
/// One leader causes at most three at a time, unless replicas restart. A further one ends the oldest.
const MAX_SNAPSHOT_COUNT: usize = 4;

struct Snapshot {
    raft_index: u64,
    start_time: Instant,
    eviction: CancellationToken,
    /// Set once the rows are hashed.
    content: OnceLock<(SnapshotDescription, RowView)>,
}

fn compute_lifetime(view: &RowView) -> Duration {
    MIN_LIFETIME + Duration::from_secs(view.count_run_bytes() / MIN_BYTES_PER_SECOND)
}

pub(super) struct Snapshots {
    /// The oldest first.
    list: Mutex<Vec<Arc<Snapshot>>>,
    proposal_lock: tokio::sync::Mutex<()>,
    /// The state thread has no runtime of its own.
    runtime: tokio::runtime::Handle,
}

impl Snapshots {
    pub(super) fn new() -> Self {
        Self {
            list: Mutex::default(),
            proposal_lock: Default::default(),
            runtime: tokio::runtime::Handle::current(),
        }
    }

    pub(super) fn has_description(&self, hash: &Hash) -> bool {
        let list = self.list.lock();
        let mut contents = list.iter().filter_map(|snapshot| snapshot.content.get());
        contents.any(|(description, _)| description.compute_hash() == *hash)
    }

    fn find_snapshot(&self, raft_index: u64) -> Result<Arc<Snapshot>, HttpError> {
        let list = self.list.lock();
        let snapshot = list
            .iter()
            .find(|snapshot| snapshot.raft_index == raft_index);
        snapshot.cloned().ok_or_else(|| {
            HttpError::not_found(format!(
                "this replica has no snapshot at Raft index {raft_index}"
            ))
        })
    }

    /// Returns the Raft index of the newest snapshot, if it lasts long enough for a download.
    fn find_recent_index(&self) -> Option<u64> {
        let snapshot = self.list.lock().last()?.clone();
        let is_recent = snapshot
            .content
            .get()
            .is_none_or(|(_, view)| snapshot.start_time.elapsed() < compute_lifetime(view) / 2);
        is_recent.then_some(snapshot.raft_index)
    }
}

fn read_page(view: &RowView, last_key: RowKey) -> Result<Vec<LiveRow>, StoreError> {
    let mut page = Vec::new();
    let mut byte_count = 0;
    for row in view.iterate_rows(last_key) {
        let (key, value) = row?;
        if key != last_key {
            byte_count += key.len() + value.len();
            page.push((key, value));
        }
        if byte_count >= ROW_PAGE_BYTES {
            break;
        }
    }
    Ok(page)
}

/// Returns the hash of an incomplete prefix if `node` stops.
fn hash_rows(node: &Node, view: &RowView) -> Result<(u64, Hash), StoreError> {
    let mut hasher = RowHasher::default();
    let mut page = read_page(view, KEY_BEFORE_ROWS)?;
    while let Some((last_key, _)) = page.last().filter(|_| !node.stop.is_cancelled()) {
        hasher.update(&page);
        page = read_page(view, *last_key)?;
    }
    Ok(hasher.finalize())
}

impl Node {
    /// Whether this replica holds the snapshot at `raft_index`, or will take it.
    pub(super) fn can_attest_snapshot(&self, raft_index: u64) -> bool {
        // Read first, because the snapshot is listed before its command counts as applied.
        let is_pending = self.consensus.get_applied_index() < raft_index;
        self.check_recovered().is_ok() && is_pending
            || self.snapshots.find_snapshot(raft_index).is_ok()
    }

    /// Whether a majority can attest a recent snapshot. A restart of a replica ends its snapshots.
    async fn has_usable_snapshot(&self) -> bool {
        let Some(raft_index) = self.snapshots.find_recent_index() else {
            return false;
        };
        let charter = self.get_charter();
        let request = PeerRequest::HasSnapshot(raft_index);
        let mut calls = FuturesUnordered::new();
        for replica in charter
            .replicas
            .iter()
            .filter(|replica| replica.id != self.id)
        {
            calls.push(self.call_peer::<bool>(replica.id, &request));
        }
        let mut holder_count = 1;
        while holder_count < charter.get_majority()
            && let Some(result) = calls.next().await
        {
            holder_count += usize::from(matches!(result, Ok(true)));
        }
        holder_count >= charter.get_majority()
    }

    /// Call it directly after the empty command at `raft_index` is applied. A replay takes none.
    pub(super) fn start_snapshot(self: &Arc<Self>, raft_index: u64) {
        if self.check_recovered().is_err() {
            return;
        }
        let (tree, create_view) = self.machine.write().save().prepare_view();
        let snapshot = Arc::new(Snapshot {
            raft_index,
            start_time: Instant::now(),
            eviction: CancellationToken::new(),
            content: OnceLock::new(),
        });
        let mut list = self.snapshots.list.lock();
        if list.len() == MAX_SNAPSHOT_COUNT {
            list.remove(0).eviction.cancel();
        }
        list.push(snapshot.clone());
        drop(list);
        let describe = move |node: &Node| {
            let view = create_view()?;
            let description = SnapshotDescription {
                group_id: node.epoch.group_id,
                raft_index,
                tree,
                rows: hash_rows(node, &view)?,
            };
            Ok((description, view))
        };
        let node = self.clone();
        let _runtime = self.snapshots.runtime.enter();
        self.spawn(async move {
            if let Ok(content) = node.run_blocking(describe).await {
                let (_, view) = snapshot.content.get_or_init(|| content);
                let expiry = tokio::time::sleep(compute_lifetime(view));
                snapshot.eviction.run_until_cancelled(expiry).await;
            }
            let mut list = node.snapshots.list.lock();
            list.retain(|listed| listed.raft_index != raft_index);
        });
    }
}

pub(super) fn create_router() -> Router<Arc<Node>> {
    Router::new()
        .route(SNAPSHOTS_PATH, post(request_snapshot))
        .route(
            &format!("{SNAPSHOTS_PATH}/{{raft_index}}"),
            limit_unsent_bytes(get(get_description).post(list_rows)),
        )
}

async fn request_snapshot(State(node): State<Arc<Node>>) -> Result<Borsh<u64>, NodeError> {
    node.check_recovered()?;
    let status = node.consensus.get_status();
    if status.role != Role::Leader {
        let leader_id = status.leader_id;
        return Err(NodeError::NotLeader { leader_id });
    }
    // The task outlives a request that its client abandons, so that no second proposal follows.
    let task = node.clone().spawn(async move {
        let _proposal_lock = node.snapshots.proposal_lock.lock().await;
        if !node.has_usable_snapshot().await {
            node.propose_operations(&[]).await?;
        }
        let raft_index = node.snapshots.find_recent_index();
        raft_index.ok_or_else(|| NodeError::unavailable("this replica has taken no snapshot"))
    });
    let result = task.await.ok().flatten();
    Ok(Borsh(result.ok_or_else(|| {
        NodeError::unavailable("the replica is stopping")
    })??))
}

async fn get_description(
    State(node): State<Arc<Node>>,
    Path(raft_index): Path<u64>,
) -> Result<Borsh<Option<SnapshotDescription>>, NodeError> {
    let snapshot = node.snapshots.find_snapshot(raft_index)?;
    let content = snapshot.content.get();
    Ok(Borsh(content.map(|(description, _)| description.clone())))
}

async fn list_rows(
    State(node): State<Arc<Node>>,
    Path(raft_index): Path<u64>,
    Borsh(last_key): Borsh<RowKey>,
) -> Result<Vec<u8>, NodeError> {
    let snapshot = node.snapshots.find_snapshot(raft_index)?;
    let read = move |_: &Node| {
        let page = snapshot
            .content
            .get()
            .map(|(_, view)| read_page(view, last_key));
        Ok(page.transpose()?.map(|page| hearth_io::wire::encode(&page)))
    };
    let page = node.run_query(read).await?;
    page.ok_or_else(|| NodeError::unavailable("the snapshot is not hashed yet"))
}
