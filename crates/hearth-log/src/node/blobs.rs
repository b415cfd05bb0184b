//! Source blobs and provisional outputs. They cannot be recomputed, so an entry that needs one is
//! proposed only once a majority holds it, and every replica copies what its peers have.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::routing::put;
use hearth_blob::{BlobDirectory, BlobError, Durability, MAX_BLOB_BYTES};
use hearth_core::{BlobId, BlobRef, Object, PublicKey, Submission, hash_in_domain};
use hearth_io::{Borsh, HttpError};
use hearth_transfer::server::{
    BLOB_ROUTE, BlobPath, BlobReceiver, BlobServer, ServerHooks, discard_body, receive_blob,
};
use hearth_transfer::{
    ChunkRequest, ChunkResponse, Destination, Fetcher, Source, UploadAuthorization,
};

use super::decode_command;
use super::peer::PeerRequest;
use super::{Node, NodeError};
use crate::Operation;
use crate::offload::open_stubs;

const BLOB_CACHE_BYTES: u64 = 32 << 20;
/// Blob ids in one peer message.
const PAGE_LENGTH: usize = 65_536;
const MIN_REPAIR_INTERVAL: Duration = Duration::from_secs(2);
const MAX_REPAIR_INTERVAL: Duration = Duration::from_secs(60);
const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);
/// Blobs leave this much free for `raft/` and `index/`, or a quarter of a smaller file system.
const MAX_RESERVED_BYTES: u64 = 1 << 30;
/// The reserve is divided by this for the blobs that a replica needs to recover.
const RECOVERY_RESERVE_DIVISOR: u64 = 16;

/// An upper bound, with the hash tree and the file system's blocks.
pub(super) fn compute_max_disk_bytes(blob: BlobRef) -> u64 {
    blob.size + blob.size / 16 + (16 << 10)
}

pub(super) fn compute_reserved_bytes(data_directory: &Path) -> std::io::Result<u64> {
    let status = rustix::fs::statvfs(data_directory)?;
    Ok(MAX_RESERVED_BYTES.min(status.f_blocks.saturating_mul(status.f_frsize) / 4))
}

pub(super) fn open_blob_directory(data_directory: &Path) -> std::io::Result<BlobDirectory> {
    let reserved_bytes = compute_reserved_bytes(data_directory)?;
    Ok(
        BlobDirectory::open_without_cleanup(data_directory, Durability::Synced)?
            .with_reserve(reserved_bytes),
    )
}

/// Creates `blobs/` again if it has been deleted, so that [`run_repair`] refills it.
fn restore_blob_directory(blobs: &BlobDirectory) -> std::io::Result<()> {
    fs_err::metadata(blobs.get_root())?;
    if !blobs.get_root().join("blobs").try_exists()? {
        BlobDirectory::open_without_cleanup(blobs.get_root(), Durability::Synced)?;
    }
    Ok(())
}

#[derive(Clone)]
struct UploadState {
    node: Arc<Node>,
    server: Arc<BlobServer>,
    receiver: BlobReceiver,
    /// For the blobs that are charged to a channel's allowance.
    charged_receiver: BlobReceiver,
}

pub(super) fn create_router(node: Arc<Node>) -> Router {
    let hooks: Arc<dyn ServerHooks> = match &node.offloader {
        Some(offloader) => Arc::new(offloader.clone()),
        None => Arc::new(()),
    };
    let server = BlobServer::new(node.blobs.clone(), BLOB_CACHE_BYTES, hooks);
    let reads = server.create_router();
    let receiver = BlobReceiver::new(node.blobs.clone());
    let writes = Router::new().route(BLOB_ROUTE, put(put_blob).patch(patch_blob));
    reads.merge(writes.with_state(UploadState {
        charged_receiver: BlobReceiver::new(node.allowances.get_charged_directory()),
        node,
        server,
        receiver,
    }))
}

/// Receives a whole blob.
async fn put_blob(
    State(state): State<UploadState>,
    BlobPath(id): BlobPath,
    headers: HeaderMap,
    body: Body,
) -> Result<(), NodeError> {
    let (signer, blob) = authorize_upload(&state.node, id, &headers).await?;
    let directory = if charge_upload(&state.node, signer, blob).await? {
        state.node.allowances.get_charged_directory()
    } else {
        state.node.blobs.clone()
    };
    Ok(receive_blob(&directory, blob, body).await?)
}

/// Receives one chunk of a blob.
async fn patch_blob(
    State(state): State<UploadState>,
    BlobPath(id): BlobPath,
    headers: HeaderMap,
    body: Body,
) -> Result<Borsh<ChunkResponse>, NodeError> {
    let (signer, blob) = authorize_upload(&state.node, id, &headers).await?;
    let request = ChunkRequest::from_headers(&headers)?;
    if state.server.probe_blob(id).await {
        discard_body(body).await;
        return Ok(Borsh(ChunkResponse::Stored));
    }
    let receiver = if charge_upload(&state.node, signer, blob).await? {
        &state.charged_receiver
    } else {
        &state.receiver
    };
    if let Some(mut upload) = receiver.begin_upload(blob, request.encoding)? {
        state
            .node
            .spawn(async move { drop(upload.wait_and_commit(std::future::pending::<()>()).await) });
    }
    let uploader_id = u64::from_le_bytes(std::array::from_fn(|index| signer.0[index]));
    Ok(Borsh(
        receiver
            .receive_chunk(blob, uploader_id, request, body)
            .await?,
    ))
}

/// A failure to record the charge leaves the upload subject to the whole reserve.
async fn charge_upload(
    node: &Arc<Node>,
    signer: PublicKey,
    blob: BlobRef,
) -> Result<bool, NodeError> {
    let charge = move |node: &Node| {
        let result = node
            .allowances
            .charge_upload(&node.get_charter(), signer, blob);
        Ok(result
            .inspect_err(|error| tracing::warn!(%error, "cannot charge an upload"))
            .unwrap_or(false))
    };
    node.run_blocking(charge).await
}

async fn authorize_upload(
    node: &Arc<Node>,
    id: BlobId,
    headers: &HeaderMap,
) -> Result<(PublicKey, BlobRef), NodeError> {
    node.check_recovered()?;
    let authorization = UploadAuthorization::from_headers(headers, &node.network, id)?;
    let signer = authorization.get_signer();
    let blob = authorization.get_blob();
    let is_authorized = || {
        let charter = node.get_charter();
        charter.is_scheduler(&signer)
            || charter.channels.values().any(|keys| keys.contains(&signer))
    };
    if !is_authorized() {
        // This replica may not have applied the amendment that added the key.
        node.wait_for_barrier().await?;
        if !is_authorized() {
            return Err(HttpError::forbidden(format!(
                "{signer} is neither a publisher nor a scheduler key"
            ))
            .into());
        }
    }
    if blob.size > MAX_BLOB_BYTES {
        return Err(HttpError::bad_request(format!(
            "blob size {} exceeds the limit of {MAX_BLOB_BYTES}",
            blob.size
        ))
        .into());
    }
    Ok((signer, blob))
}

pub(crate) fn list_required_blobs(operation: &Operation) -> Vec<BlobRef> {
    match operation {
        Operation::Submit(Submission::Objects(batch)) => batch
            .body
            .objects
            .iter()
            .flat_map(|object| match object {
                Object::Package(package) => package.recipe.list_sources(),
                Object::Node(_) => Vec::new(),
            })
            .collect(),
        Operation::Submit(Submission::ProvisionalV1(provisional)) => vec![provisional.body.output],
        _ => Vec::new(),
    }
}

/// Reads every blob and returns those that are corrupt or unreadable.
pub(crate) fn find_damaged_blobs(
    blobs: &BlobDirectory,
    is_cancelled: impl Fn() -> bool,
) -> std::io::Result<Vec<(BlobId, BlobError)>> {
    restore_blob_directory(blobs)?;
    let ids = blobs
        .list_ids()?
        .into_iter()
        .take_while(|_| !is_cancelled());
    Ok(ids
        .filter_map(|id| Some((id, blobs.verify(id).err()?)))
        .filter(|(_, error)| !error.is_not_found())
        .collect())
}

impl Node {
    /// Describes those of `ids` that this replica can deliver now, from its disk or its blob store.
    pub(super) async fn describe_blobs(
        self: &Arc<Self>,
        ids: Vec<BlobId>,
    ) -> Result<Vec<Option<BlobRef>>, NodeError> {
        let read_headers = move |node: &Node| {
            let stubs = open_stubs(node.blobs.get_root());
            let mut offloaded_ids = BTreeSet::new();
            let describe = |id| {
                node.blobs.read_blob_ref(id).ok().or_else(|| {
                    let blob = stubs.read_blob_ref(id).ok()?;
                    offloaded_ids.insert(id);
                    Some(blob)
                })
            };
            Ok((Vec::from_iter(ids.into_iter().map(describe)), offloaded_ids))
        };
        let (mut blobs, mut unconfirmed_ids) = self.run_blocking(read_headers).await?;
        if let Some(offloader) = &self.offloader {
            let ids = unconfirmed_ids.iter().copied().collect();
            unconfirmed_ids = &unconfirmed_ids - &offloader.confirm_objects(ids).await;
        }
        for blob in &mut blobs {
            blob.take_if(|blob| unconfirmed_ids.contains(&blob.id));
        }
        Ok(blobs)
    }

    /// Returns the sorted ids and their hash. A failure to list does not stop the replica.
    async fn list_own_blobs(self: &Arc<Self>) -> Result<(Vec<BlobId>, [u8; 32]), NodeError> {
        let list = |node: &Node| {
            Ok(restore_blob_directory(&node.blobs).and_then(|()| {
                let mut ids = Vec::new();
                for list in &node.blob_lists {
                    ids.extend(list.list_ids()?);
                }
                // The stable sort merges sorted lists in linear time.
                ids.sort();
                ids.dedup();
                if let Some(offloader) = &node.offloader {
                    let unreadable_ids = offloader.list_unreadable_ids();
                    ids.retain(|id| !unreadable_ids.contains(id));
                }
                let digest = hash_in_domain("blob-list", &ids);
                Ok((ids, digest))
            }))
        };
        self.run_blocking(list)
            .await?
            .map_err(NodeError::unavailable)
    }

    pub(super) async fn list_blobs(
        self: &Arc<Self>,
        known_digest: [u8; 32],
        after: Option<BlobId>,
    ) -> Result<Vec<BlobId>, NodeError> {
        let (ids, digest) = self.list_own_blobs().await?;
        Ok(ids
            .into_iter()
            .filter(|id| digest != known_digest && Some(*id) > after)
            .take(PAGE_LENGTH)
            .collect())
    }

    /// Stores those of `blobs` that are not on the disk.
    pub(super) async fn fetch_blobs(
        &self,
        directory: &BlobDirectory,
        blobs: &[BlobRef],
        sources: Vec<Source>,
    ) -> Result<(), NodeError> {
        let jobs = blobs
            .iter()
            .filter(|blob| !self.blobs.contains(blob.id))
            .map(|blob| (*blob, Destination::Directory(directory.clone())))
            .collect();
        let count_blob = |_| _ = self.metrics.repaired_blobs.inc();
        Fetcher::new(self.http.clone(), sources)
            .fetch_many(jobs, count_blob)
            .await
            .map_err(NodeError::unavailable)
    }

    /// Returns where a recovery stores `blobs`. If they do not fit above the reserve, it removes those
    /// that no command of the Raft log needs, and the others may use most of the reserve.
    async fn plan_recovery_copy(&self, blobs: &mut Vec<BlobRef>) -> std::io::Result<BlobDirectory> {
        let sizes = blobs.iter().copied().map(compute_max_disk_bytes);
        if self.blobs.check_free_space(sizes.sum()).is_ok() {
            return Ok(self.blobs.clone());
        }
        let mut unused_blobs = BTreeSet::from_iter(blobs.clone());
        let mut start = 1;
        while !unused_blobs.is_empty()
            && let Some((commands, next_index)) = self.consensus.read_commands(start).await?
        {
            for operation in commands.iter().flat_map(decode_command).flatten() {
                for blob in list_required_blobs(&operation) {
                    unused_blobs.remove(&blob);
                }
            }
            start = next_index;
        }
        blobs.retain(|blob| !unused_blobs.contains(blob));
        let reserved_bytes =
            compute_reserved_bytes(self.blobs.get_root())? / RECOVERY_RESERVE_DIVISOR;
        // Each write checks its compressed size against the reserve.
        Ok(self.blobs.clone().with_reserve(reserved_bytes))
    }

    /// Returns how many of the first `blobs` a recovery copies next: those that fit in `directory`. If
    /// none is sure to, it evicts to the blob store, and returns all if that gains nothing.
    async fn prepare_recovery_batch(&self, directory: &BlobDirectory, blobs: &[BlobRef]) -> usize {
        let Some(offloader) = &self.offloader else {
            return blobs.len();
        };
        let sizes = blobs.iter().scan(0, |sum, blob| {
            *sum += compute_max_disk_bytes(*blob);
            Some(*sum)
        });
        let sizes = Vec::from_iter(sizes);
        let count_fitting =
            || sizes.partition_point(|size| directory.check_free_space(*size).is_ok());
        if count_fitting() == 0
            && !offloader
                .free_space(directory, sizes[sizes.len() - 1])
                .await
        {
            return blobs.len();
        }
        // A blob may fit once it is compressed.
        count_fitting().max(1)
    }

    /// Copies every blob that replica `peer_id` describes and this one lacks. If that replica cannot
    /// deliver one, any other may. With `is_recovery`, [`Self::plan_recovery_copy`] applies.
    ///
    /// A blob in an unreachable blob store depends on no replica's disk, and waits for [`run_repair`].
    pub(super) async fn copy_blobs(
        self: &Arc<Self>,
        peer_id: u64,
        is_recovery: bool,
    ) -> Result<(), NodeError> {
        let url = self
            .consensus
            .get_peer_url(peer_id)
            .ok_or_else(|| NodeError::unavailable("unknown replica"))?;
        let (own_ids, known_digest) = self.list_own_blobs().await?;
        let mut after = None;
        loop {
            let mut ids: Vec<BlobId> = self
                .call_peer(
                    peer_id,
                    &PeerRequest::ListBlobs {
                        known_digest,
                        after,
                    },
                )
                .await?;
            after = ids
                .last()
                .copied()
                .filter(|last| ids.len() == PAGE_LENGTH && Some(*last) > after);
            ids.retain(|id| own_ids.binary_search(id).is_err());
            if !ids.is_empty() {
                let blobs: Vec<Option<BlobRef>> = self
                    .call_peer(peer_id, &PeerRequest::DescribeBlobs(ids))
                    .await?;
                let blobs = blobs
                    .into_iter()
                    .flatten()
                    .filter(|blob| blob.size <= MAX_BLOB_BYTES);
                let mut blobs = Vec::from_iter(blobs);
                let directory = if is_recovery {
                    self.plan_recovery_copy(&mut blobs)
                        .await
                        .map_err(NodeError::unavailable)?
                } else {
                    self.blobs.clone()
                };
                while !blobs.is_empty() {
                    let count = if is_recovery {
                        self.prepare_recovery_batch(&directory, &blobs).await
                    } else {
                        blobs.len()
                    };
                    let batch = Vec::from_iter(blobs.drain(..count));
                    if self
                        .fetch_blobs(&directory, &batch, vec![Source::parse(&url)])
                        .await
                        .is_err()
                    {
                        let sources = self.list_sources(self.consensus.list_peer_ids());
                        self.fetch_blobs(&directory, &batch, sources).await?;
                    }
                }
            }
            if after.is_none() {
                return Ok(());
            }
        }
    }
}

/// Copies from the other replicas what an upload to a majority left out, or a scrub removed.
pub(super) async fn run_repair(node: Arc<Node>) {
    let mut interval = MIN_REPAIR_INTERVAL;
    loop {
        tokio::time::sleep(interval).await;
        // Listing takes at most 1% of the time, however many blobs there are.
        let start_time = Instant::now();
        let _ = node.list_own_blobs().await;
        let charter = node.get_charter();
        interval = (start_time.elapsed() * 200 * charter.replicas.len() as u32)
            .clamp(MIN_REPAIR_INTERVAL, MAX_REPAIR_INTERVAL);
        for replica in charter
            .replicas
            .iter()
            .filter(|replica| replica.id != node.id)
        {
            if let Err(error) = node.copy_blobs(replica.id, false).await {
                tracing::debug!(replica_id = replica.id, %error, "cannot copy blobs");
            }
        }
    }
}

/// Removes damaged blobs, at start and then daily, so that [`run_repair`] replaces them.
pub(super) async fn run_scrub(node: Arc<Node>) {
    let scrub = |node: &Node| {
        for (id, error) in find_damaged_blobs(&node.blobs, || node.stop.is_cancelled())? {
            tracing::warn!(%id, %error, "a blob is damaged or unreadable");
            node.blobs.discard_damaged(id, &error)?;
        }
        Ok(())
    };
    while node.run_blocking(scrub).await.is_ok() {
        tokio::time::sleep(SCRUB_INTERVAL).await;
    }
}
