//! Lets a recovering replica copy its index from a snapshot, instead of replaying its Raft log.
//!
//! The Raft log and the blobs are copied as without a snapshot, so the replica lacks nothing when it
//! votes. The copy is built in another directory, and replaces the index between two runs.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::ensure;
use hearth_api::LogClient;
use hearth_api::snapshot::{SnapshotDescription, is_snapshot_faster};
use hearth_io::remove_tree;
use hearth_transfer::run_blocking;

use super::Node;
use crate::storage::{LeafWriter, import_rows};
use crate::{DiskLogStore, Layout, LogMachine, LogStore};

const COMMIT_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Ends a run whose index [`crate::layout::install_snapshot`] must replace.
#[derive(Debug, thiserror::Error)]
#[error("the index is replaced by a snapshot")]
pub(super) struct SnapshotCopied;

/// Copies the first `size` leaves to `directory`. The caller checks their root.
async fn copy_leaves(
    node: &Arc<Node>,
    log: &LogClient,
    directory: PathBuf,
    size: u64,
) -> anyhow::Result<LeafWriter> {
    let (sender, mut pages) = tokio::sync::mpsc::channel::<Vec<Vec<u8>>>(2);
    let node = node.clone();
    let write = run_blocking(move || {
        // The run does not end before this thread does.
        let _node = node;
        let mut writer = LeafWriter::open(&directory, 0, Vec::new())?;
        while let Some(leaves) = pages.blocking_recv() {
            leaves.iter().for_each(|leaf| writer.append(leaf));
            writer.flush()?;
        }
        anyhow::Ok(writer)
    });
    let fetch = async move {
        let mut start = 0;
        let mut progress_time = Instant::now();
        while start < size {
            let mut leaves = log
                .fetch_leaves(start, Duration::from_secs(1))
                .await?
                .leaves;
            leaves.truncate((size - start) as usize);
            if !leaves.is_empty() {
                progress_time = Instant::now();
            }
            let is_valid = leaves
                .iter()
                .all(|leaf| leaf.len() <= hearth_core::MAX_ENTRY_BYTES);
            ensure!(
                is_valid && progress_time.elapsed() < COMMIT_TIMEOUT,
                "no replica serves leaf {start}"
            );
            start += leaves.len() as u64;
            sender.send(leaves).await?;
        }
        Ok(())
    };
    let (writer, fetched) = tokio::join!(write, fetch);
    writer.and_then(|writer| fetched.map(|()| writer))
}

/// Recovers the Raft log again until it holds the command of `description`, which followed the
/// previous recovery.
async fn wait_for_command(node: &Node, description: &SnapshotDescription) -> anyhow::Result<()> {
    let deadline = Instant::now() + COMMIT_TIMEOUT;
    loop {
        let derived_index = node.applied_index.load(Relaxed);
        let recovered = node
            .consensus
            .recover(derived_index, Instant::now())
            .await?;
        if recovered.committed_index >= description.raft_index {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "the Raft log lacks the snapshot's command"
        );
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Returns whether it has built a newer index in [`Layout::snapshot_directory`].
pub(super) async fn copy_snapshot(
    node: &Arc<Node>,
    known_charter: &hearth_core::Charter,
) -> anyhow::Result<bool> {
    let genesis = &node.epochs.genesis;
    let log = LogClient::new(node.http.clone(), genesis, node.url_overrides.clone());
    log.update_replicas(known_charter);
    let own_size = *node.size.borrow();
    let is_faster = |size| is_snapshot_faster(own_size, size, node.options.min_snapshot_lag);
    let Some(log_size) = log.probe_log_size(is_faster).await else {
        return Ok(false);
    };
    node.consensus
        .set_waiting_for("a snapshot of the index".to_owned());
    let description = log.request_snapshot(log_size).await?;
    ensure!(
        description.group_id == node.epoch.group_id,
        "it is of another epoch"
    );
    if !is_faster(description.tree.size()) {
        return Ok(false);
    }
    let directory = Layout::new(node.blobs.get_root()).snapshot_directory;
    remove_tree(&directory)?;
    hearth_io::fs::create_directory(&directory)?;
    let import = {
        let context = (node.clone(), directory.clone());
        move |rows| {
            let (_node, directory) = context;
            import_rows(&directory, rows)
        }
    };
    let (rows, leaves) = tokio::join!(
        log.import_snapshot_rows(&description, import),
        copy_leaves(node, &log, directory, description.tree.size())
    );
    let leaves = leaves?;
    ensure!(
        *leaves.get_frontier() == description.tree,
        "the leaves do not give its root"
    );
    let store = DiskLogStore {
        rows: rows?,
        leaves,
    };
    let own_node = node.clone();
    let raft_index = description.raft_index;
    run_blocking(move || save_index(&own_node, store, raft_index)).await?;
    wait_for_command(node, &description).await?;
    Ok(true)
}

/// Fails unless this program can use `store`, and it extends every tree that the replica has signed.
fn save_index(node: &Node, store: DiskLogStore, raft_index: u64) -> anyhow::Result<()> {
    let own_size = *node.size.borrow();
    let own_tree = (own_size, node.files.compute_root(own_size)?);
    let expected_tree = node
        .expected_root
        .lock()
        .as_ref()
        .map(|expected| expected.get_tree());
    for (size, root) in expected_tree.into_iter().chain([own_tree]) {
        ensure!(
            size <= store.count_leaves() && store.get_files().compute_root(size)? == root,
            "it does not extend this replica's tree of size {size}"
        );
    }
    let mut machine = LogMachine::open(&node.epochs.genesis, store)?;
    Ok(machine.save().sync(raft_index)?)
}
