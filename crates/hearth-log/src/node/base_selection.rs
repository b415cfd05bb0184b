//! Builds the base of a new epoch from the newest history: the most advanced Raft log, or the leaves of
//! a replica's index or a mirror that holds more. Each candidate is replayed into a scratch index, on a
//! blocking thread.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use borsh::BorshDeserialize;
use bytes::Bytes;
use futures::StreamExt;
use hearth_consensus::Command;
use hearth_core::{Amendment, BlobRef, Charter, MultiSigned};
use hearth_evidence::LeafReader;
use hearth_io::{CancellationToken, remove_tree};
use hearth_tlog::Hash;
use hearth_transfer::{Source, run_blocking};
use hearth_verify::verify_checkpoint;

use super::acceptance::{EpochRequest, LogDescription, Survey, call_replica};
use super::mirror_checkpoints::verify_position;
use super::{Node, apply_command, decode_command, list_required_blobs, verify_commands};
use crate::epoch::{Base, BaseWriter};
use crate::layout::{Layout, remove_scratch_index};
use crate::{Auditor, DiskLogStore, LogMachine, LogStore};

const MAX_CONCURRENT_FETCH_COUNT: usize = 16;

pub(super) struct SelectedBase {
    pub base: Base,
    pub source_name: String,
    pub charter: Arc<Charter>,
    pub amendments: Vec<MultiSigned<Amendment>>,
    /// One line for each source that was considered.
    pub sources: Vec<String>,
    /// The highest epoch number of the mirrors' checkpoints.
    pub max_mirror_epoch: u64,
}

struct Candidate {
    name: String,
    machine: LogMachine<DiskLogStore>,
    writer: BaseWriter,
    /// The leaves that are known to have been committed. Only a Raft log can have more.
    committed_size: u64,
    /// The sources of its packages, which the replicas may have lost.
    required_blobs: BTreeSet<BlobRef>,
}

impl Candidate {
    fn find_next_mirror(
        &self,
        known_urls: &BTreeSet<String>,
        visited_urls: &BTreeSet<String>,
    ) -> Option<String> {
        // `known_urls` come first, because this history's charter may list only retired mirrors.
        let charter = self.machine.get_registry().get_charter();
        let mut urls = known_urls.iter().chain(&charter.services.mirror_urls);
        urls.find(|url| !visited_urls.contains(*url)).cloned()
    }

    /// Replaces this history by `other`, unless they differ in the first `protected_size` leaves.
    fn replace_with(&mut self, other: Self, protected_size: u64) -> anyhow::Result<()> {
        let size = protected_size.min(other.committed_size);
        ensure!(
            self.compute_root(size)? == other.compute_root(size)?,
            "{} and {} hold different histories, so an earlier loss or a later leader has abandoned one of them; \
             omit a mirror that has not followed the last epoch with --without-mirror, and otherwise stop that replica and name it as lost, \
             or start it with an empty data directory",
            self.name,
            other.name
        );
        *self = other;
        Ok(())
    }

    /// Returns `None` if the history has fewer than `size` leaves.
    fn compute_root(&self, size: u64) -> anyhow::Result<Option<Hash>> {
        let store = self.machine.get_store();
        let root = (size <= store.count_leaves()).then(|| store.get_files().compute_root(size));
        Ok(root.transpose()?)
    }
}

struct Selection {
    node: Arc<Node>,
    scratch_directory: PathBuf,
    cancellation: CancellationToken,
    sources: Vec<String>,
    max_mirror_epoch: u64,
}

impl Selection {
    fn open_store(&self) -> anyhow::Result<DiskLogStore> {
        let directory = self.scratch_directory.join(self.sources.len().to_string());
        Ok(DiskLogStore::open(&directory)?)
    }

    fn call_replica<T: BorshDeserialize>(
        &self,
        id: u64,
        request: EpochRequest,
    ) -> anyhow::Result<T> {
        let call = call_replica(&self.node, id, request);
        tokio::runtime::Handle::current()
            .block_on(self.cancellation.run_until_cancelled(call))
            .context("the proposal was cancelled")?
    }

    /// Returns one batch of the commands of replica `id`, and the start of the next.
    fn fetch_commands(&self, id: u64, start: u64) -> anyhow::Result<Option<(Vec<Command>, u64)>> {
        let batch: Option<(Vec<(u64, Bytes)>, u64)> =
            self.call_replica(id, EpochRequest::ReadCommands { start })?;
        Ok(batch.map(|(commands, next_index)| {
            let commands = commands.into_iter();
            let commands = commands.map(|(index, bytes)| Command { index, bytes });
            (commands.collect(), next_index)
        }))
    }

    fn replay_log(&self, id: u64, log: &LogDescription) -> anyhow::Result<Candidate> {
        let epochs = &self.node.epochs;
        let mut machine = LogMachine::open(&epochs.genesis, self.open_store()?)?;
        let mut writer = BaseWriter::create(&epochs.raft_directory)?;
        let mut committed_size = machine.flush(0)?;
        let mut required_blobs = BTreeSet::new();
        let mut start = 1;
        while let Some((commands, next_index)) = self.fetch_commands(id, start)? {
            verify_commands(&self.node.network, &commands, |chunk, validity| {
                let mut validity = validity.into_iter();
                for command in chunk {
                    let operations = decode_command(command)?;
                    let results = apply_command(&mut machine, &operations, &mut validity)?;
                    for (operation, _) in operations
                        .iter()
                        .zip(results)
                        .filter(|(_, result)| result.is_ok())
                    {
                        required_blobs.extend(list_required_blobs(operation));
                    }
                    writer.append_command(&command.bytes)?;
                    if command.index <= log.committed_index {
                        committed_size = machine.get_store().count_leaves();
                    }
                }
                Ok(())
            })?;
            machine.flush(0)?;
            start = next_index;
        }
        Ok(Candidate {
            name: format!("replica {id}"),
            machine,
            writer,
            committed_size,
            required_blobs,
        })
    }

    /// Checks the leaves of `tree` as `audit --log` does. `read_page` gets the index of the next
    /// one, and returns at least one.
    fn audit_leaves(
        &self,
        name: String,
        (size, root): (u64, Hash),
        mut read_page: impl FnMut(u64) -> anyhow::Result<Vec<Vec<u8>>>,
    ) -> anyhow::Result<Candidate> {
        let epochs = &self.node.epochs;
        let mut auditor = Auditor::new(&epochs.genesis, self.open_store()?)?;
        let mut writer = BaseWriter::create(&epochs.raft_directory)?;
        let mut required_blobs = BTreeSet::new();
        let mut leaf_count = 0;
        while leaf_count < size {
            let leaves = read_page(leaf_count)?;
            leaf_count += leaves.len() as u64;
            let operations = auditor.recover_operations(&leaves)?;
            required_blobs.extend(operations.iter().flat_map(list_required_blobs));
            writer.append_command(&hearth_core::encode(operations))?;
            auditor.get_machine_mut().flush(0)?;
        }
        auditor.finish()?;
        let machine = auditor.into_machine();
        ensure!(
            machine.get_store().count_leaves() == size
                && machine.get_store().compute_root() == root,
            "its leaves do not give its root"
        );
        Ok(Candidate {
            name,
            machine,
            writer,
            committed_size: size,
            required_blobs,
        })
    }

    /// Replaces `newest` by the history in the index of replica `id`, if it lacks a part of that.
    fn read_index(
        &mut self,
        id: u64,
        tree: (u64, Hash),
        newest: &mut Candidate,
    ) -> anyhow::Result<()> {
        let (size, root) = tree;
        if newest.compute_root(size)? == Some(root) {
            newest.committed_size = newest.committed_size.max(size);
            return Ok(());
        }
        let read_page = |start| {
            let bundle: Vec<u8> =
                self.call_replica(id, EpochRequest::ReadLeaves { start, end: size })?;
            let leaves = hearth_tlog::split_bundle(&bundle)?;
            ensure!(!leaves.is_empty(), "it has no leaf {start}");
            Ok(leaves.into_iter().map(<[u8]>::to_vec).collect())
        };
        let name = format!("the index of replica {id}");
        let candidate = self.audit_leaves(name.clone(), tree, read_page).with_context(|| {
            format!("cannot read {name}; repeat the command, or stop that replica and name it as lost")
        })?;
        self.sources.push(format!("{name} has {size} entries"));
        newest.replace_with(candidate, newest.committed_size)
    }

    /// Returns the history of the mirror at `url`, if `newest` lacks a part of it. An invalid
    /// response is an error, because it may come from a proxy in front of a stopped mirror.
    fn read_mirror(
        &mut self,
        url: &str,
        newest: &mut Candidate,
    ) -> anyhow::Result<Option<Candidate>> {
        let name = format!("mirror {url}");
        let url = self.node.url_overrides.resolve_url(url).parse()?;
        let mut reader = LeafReader::open(self.node.http.clone(), &url, self.cancellation.clone())?;
        let signed = reader.get_checkpoint().clone();
        let size = signed.checkpoint.size;
        let root = signed.checkpoint.root;
        let candidate = if newest.compute_root(size)? == Some(root) {
            let is_signed = newest
                .machine
                .get_registry()
                .list_charters()
                .any(|charter| verify_checkpoint(&signed, charter, &Default::default()).is_ok());
            if is_signed {
                newest.committed_size = newest.committed_size.max(size);
            }
            None
        } else {
            let candidate =
                self.audit_leaves(name.clone(), (size, root), |_| Ok(reader.read_page()?))?;
            let charter = candidate.machine.get_registry().get_charter();
            verify_checkpoint(&signed, charter, &Default::default())?;
            Some(candidate)
        };
        let registry = candidate.as_ref().unwrap_or(newest).machine.get_registry();
        let charter = registry.get_charter_at(size);
        if let Some(position) = verify_position(&self.node.network, &signed, charter) {
            self.max_mirror_epoch = self.max_mirror_epoch.max(position.epoch_number);
        }
        self.sources.push(format!("{name} has {size} entries"));
        Ok(candidate)
    }

    fn select_newest(
        &mut self,
        source_id: u64,
        survey: &Survey,
        known_urls: &BTreeSet<String>,
        mut visited_urls: BTreeSet<String>,
    ) -> anyhow::Result<Candidate> {
        let mut newest = self
            .replay_log(source_id, &survey[&source_id])
            .with_context(|| format!("cannot replay the log of replica {source_id}"))?;
        let size = newest.machine.get_store().count_leaves();
        self.sources
            .push(format!("{} has {size} entries", newest.name));
        for (id, log) in survey {
            self.read_index(*id, log.index_tree, &mut newest)?;
        }
        // A newer history can list further mirrors.
        while let Some(url) = newest.find_next_mirror(known_urls, &visited_urls) {
            let mirror = self.read_mirror(&url, &mut newest).with_context(|| {
                format!(
                    "cannot read mirror {url}, which may hold later entries; start it, or name a mirror that has replaced it with `--mirror URL`, \
                     or give those entries up with `--without-mirror {url}`"
                )
            })?;
            visited_urls.insert(url);
            if let Some(mirror) = mirror {
                // A checkpoint names no epoch. After epoch 0, one that contradicts a Raft log's tail may
                // belong to an abandoned history, while that tail holds acknowledged entries.
                let protected_size = match self.node.epoch.get_number() {
                    0 => newest.committed_size,
                    _ => newest.machine.get_store().count_leaves(),
                };
                newest.replace_with(mirror, protected_size)?;
            }
        }
        Ok(newest)
    }
}

/// Saves the file of the base. Replica `source_id` has the most advanced Raft log of `survey`.
pub(super) async fn select_base(
    node: &Arc<Node>,
    source_id: u64,
    survey: Survey,
    known_mirror_urls: BTreeSet<String>,
    omitted_mirror_urls: BTreeSet<String>,
) -> anyhow::Result<SelectedBase> {
    let peer_ids = survey.keys().copied().filter(|id| *id != node.id).collect();
    let visited_urls = omitted_mirror_urls.clone();
    let mut mirror_urls = known_mirror_urls.clone();
    let cancellation = node.stop.child_token();
    let _cancel_on_return = cancellation.clone().drop_guard();
    let data_directory = node.blobs.get_root().to_owned();
    let mut selection = Selection {
        node: node.clone(),
        scratch_directory: Layout::new(&data_directory).scratch_directory,
        cancellation,
        sources: Vec::new(),
        max_mirror_epoch: 0,
    };
    let select = move || {
        let node = selection.node.clone();
        // The thread of a cancelled proposal may still use the scratch directory.
        let _scratch_lock = node.scratch_lock.lock();
        remove_tree(&selection.scratch_directory)?;
        let result = selection.select_newest(source_id, &survey, &known_mirror_urls, visited_urls);
        let result = result.and_then(|newest| {
            let registry = newest.machine.get_registry();
            let store = newest.machine.get_store();
            let selected = SelectedBase {
                base: newest.writer.finish(&node.epochs.raft_directory, store)?,
                source_name: newest.name,
                charter: registry.get_charter().clone(),
                amendments: registry.get_amendments().to_vec(),
                sources: selection.sources,
                max_mirror_epoch: selection.max_mirror_epoch,
            };
            Ok((selected, newest.required_blobs))
        });
        remove_scratch_index(&data_directory);
        result
    };
    let (mut selected, required_blobs) = run_blocking(select).await?;
    let mut blob_sources = node.list_sources(peer_ids);
    mirror_urls.extend(selected.charter.services.mirror_urls.clone());
    for url in &mirror_urls {
        // Each absent blob would wait for a mirror that is down.
        if !omitted_mirror_urls.contains(url) {
            blob_sources.push(Source::parse(&node.url_overrides.resolve_url(url)));
        }
    }
    let missing_count = fetch_sources(node, &blob_sources, required_blobs).await;
    if missing_count > 0 {
        selected.sources.push(format!(
            "{missing_count} source blobs could not be copied from any replica or mirror"
        ));
    }
    Ok(selected)
}

/// Copies `blobs` from `sources`, and returns how many are still absent. The other
/// replicas get them from this one when they recover.
async fn fetch_sources(node: &Arc<Node>, sources: &[Source], blobs: BTreeSet<BlobRef>) -> usize {
    let fetch = |blob| async move {
        let result = node
            .fetch_blobs(&node.blobs, &[blob], sources.to_vec())
            .await;
        usize::from(result.is_err())
    };
    // A stub is no copy unless the blob store confirms its object.
    let ids = blobs.iter().map(|blob| blob.id).collect();
    let held_blobs = node.describe_blobs(ids).await.unwrap_or_default();
    let blobs = &blobs - &held_blobs.into_iter().flatten().collect();
    let fetches = futures::stream::iter(blobs).map(fetch);
    let failure_counts: Vec<usize> = fetches
        .buffer_unordered(MAX_CONCURRENT_FETCH_COUNT)
        .collect()
        .await;
    failure_counts.into_iter().sum()
}
