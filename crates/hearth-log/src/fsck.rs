//! Offline check of a replica's directory: the index is recomputed from the Raft log and compared.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Context;
use hearth_blob::{BlobDirectory, Durability};
use hearth_consensus::Command;
use hearth_core::{BlobRef, Charter};
use hearth_io::fs::DirectoryLock;
use hearth_io::{WithHint, remove_tree};
use serde::Serialize;

use crate::node::{
    apply_command, decode_command, find_damaged_blobs, list_required_blobs, verify_commands,
};
use crate::storage::{ExpectedRoot, Fingerprint};
use crate::{DiskLogStore, Layout, LogMachine, LogStore, StoreError, layout};

/// Commands are replayed in batches of this size, so that signatures are checked in parallel.
const REPLAY_BATCH_BYTES: usize = 4 << 20;

/// The directory is intact if `problems` is empty.
#[derive(Debug, Clone, Default, Serialize)]
pub struct FsckReport {
    pub raft_entry_count: u64,
    pub leaf_count: u64,
    pub blob_count: usize,
    pub problems: Vec<String>,
}

struct Replay {
    machine: LogMachine<DiskLogStore>,
    network: hearth_core::NetworkId,
    commands: Vec<Command>,
    command_bytes: usize,
    required_blobs: BTreeSet<BlobRef>,
    /// The stored index's fingerprint, until the replay has reproduced it.
    unconfirmed: Option<Fingerprint>,
}

impl Replay {
    fn push_command(&mut self, command: Command) -> anyhow::Result<()> {
        let index = command.index;
        self.command_bytes += command.bytes.len();
        self.commands.push(command);
        let snapshot = self
            .unconfirmed
            .filter(|stored| stored.applied_index == index);
        if snapshot.is_some() || self.command_bytes >= REPLAY_BATCH_BYTES {
            self.apply_commands()?;
        }
        if let Some(Fingerprint { includes_rows, .. }) = snapshot {
            self.machine.save().sync(index)?;
            let computed = self
                .machine
                .get_store()
                .compute_fingerprint(includes_rows)?;
            self.unconfirmed.take_if(|stored| stored.hash == computed);
        }
        Ok(())
    }

    fn apply_commands(&mut self) -> anyhow::Result<()> {
        let commands = std::mem::take(&mut self.commands);
        verify_commands(&self.network, &commands, |chunk, validity| {
            let mut validity = validity.into_iter();
            for command in chunk {
                let operations = decode_command(command)?;
                let results = apply_command(&mut self.machine, &operations, &mut validity)?;
                let admitted = operations
                    .iter()
                    .zip(results)
                    .filter(|(_, result)| result.is_ok());
                self.required_blobs
                    .extend(admitted.flat_map(|(operation, _)| list_required_blobs(operation)));
            }
            Ok(())
        })?;
        self.command_bytes = 0;
        Ok(self.machine.flush(0).map(drop)?)
    }
}

/// Checks a stopped replica. With `should_repair` it removes a wrong index and damaged blobs. The
/// next start rebuilds the index and restores the Raft log and the blobs from the other replicas.
pub fn check_directory(
    data_directory: &Path,
    genesis: &Charter,
    should_repair: bool,
) -> anyhow::Result<FsckReport> {
    let layout = Layout::new(data_directory);
    fs_err::metadata(&layout.raft_directory).context("not the data directory of a log replica")?;
    let _lock = DirectoryLock::acquire(data_directory).with_hint("stop the replica first")?;
    let (stored, mut index_problem) = match Fingerprint::read(&layout.index_directory) {
        Err(error @ StoreError::Corrupt(_)) => (None, Some(error.to_string())),
        result => (result?, None),
    };
    remove_tree(&layout.scratch_directory)?;
    let replay_log = || {
        let mut replay = Replay {
            machine: LogMachine::open(genesis, DiskLogStore::open(&layout.scratch_directory)?)?,
            network: genesis.compute_network_id(),
            commands: Vec::new(),
            command_bytes: 0,
            required_blobs: BTreeSet::new(),
            unconfirmed: stored,
        };
        let raft = hearth_consensus::check_directory(&layout.raft_directory, |command| {
            replay.push_command(command)
        })?;
        replay.apply_commands()?;
        let leaf_count = replay.machine.get_store().count_leaves();
        anyhow::Ok((raft, leaf_count, replay.required_blobs, replay.unconfirmed))
    };
    let result = replay_log();
    layout::remove_scratch_index(data_directory);
    let (raft, leaf_count, required_blobs, unconfirmed) = result.with_context(|| {
        format!(
            "cannot replay the log into {}",
            layout.scratch_directory.display()
        )
    })?;
    // An index may hold the last copy of the entries that the Raft log lacks.
    let mut is_index_derivable = raft.problems.is_empty();
    if let Some(Fingerprint { applied_index, .. }) = unconfirmed {
        is_index_derivable = applied_index < raft.entry_count;
        index_problem = Some(if is_index_derivable {
            format!("the index differs from the Raft log's commands up to {applied_index}")
        } else {
            format!(
                "the index holds the commands up to {applied_index}, and the Raft log only {} entries, so the index is kept unchecked",
                raft.entry_count
            )
        });
    }
    if should_repair && index_problem.is_some() && is_index_derivable {
        ExpectedRoot::save(data_directory)?;
        layout::remove_index(data_directory)?;
    }
    let mut report = FsckReport {
        raft_entry_count: raft.entry_count,
        leaf_count,
        blob_count: 0,
        problems: raft.problems,
    };
    report.problems.extend(index_problem);
    let epoch_error = crate::epoch::read_certificate(&layout.raft_directory, genesis).err();
    report
        .problems
        .extend(epoch_error.map(|error| format!("{error:#}")));
    if crate::epoch::is_certificate_missing(&layout.raft_directory, genesis)? {
        let problem = "the certificate of the epoch is missing, or the log is of another network";
        report.problems.push(problem.to_owned());
    }
    let fork_error = layout::check_fork_marker(data_directory).err();
    report
        .problems
        .extend(fork_error.map(|error| error.to_string()));
    check_blobs(data_directory, &required_blobs, should_repair, &mut report)?;
    Ok(report)
}

fn check_blobs(
    data_directory: &Path,
    required: &BTreeSet<BlobRef>,
    should_repair: bool,
    report: &mut FsckReport,
) -> std::io::Result<()> {
    let blobs = BlobDirectory::open(data_directory, Durability::Synced)?;
    if should_repair {
        blobs.restore_unreadable_blobs();
    }
    report.blob_count = blobs.list_ids()?.len();
    let stubs = crate::offload::open_stubs(data_directory);
    let is_missing = |blob: &&BlobRef| !blobs.contains(blob.id) && !stubs.contains(blob.id);
    let missing = required.iter().filter(is_missing);
    report
        .problems
        .extend(missing.map(|blob| format!("blob {} is missing", blob.id)));
    for (id, error) in find_damaged_blobs(&blobs, || false)? {
        report
            .problems
            .push(format!("blob {id} is damaged: {error}"));
        if should_repair {
            blobs.discard_damaged(id, &error)?;
        }
    }
    Ok(())
}
