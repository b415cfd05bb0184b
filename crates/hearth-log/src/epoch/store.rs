//! A replica's certificate and promise, and the switch of its directory from one epoch to the next.
//!
//! The switch builds the next Raft directory completely, and renames it to `raft.next`. That is its
//! commit point. Once the replica has stopped, it removes the index, moves `raft` into the new
//! directory as an archive, and renames that directory to `raft`. Every start repeats those steps.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use hearth_consensus::{Member, Position};
use hearth_core::{Charter, NetworkId, PublicKey};
use hearth_io::fs::{
    DirectoryLock, create_directory, ignore_not_found, sync_directory, write_durable,
};
use hearth_io::{CancellationToken, remove_tree};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::base::remove_base_files;
use super::{CertifiedEpoch, Epoch, SignerState};
use crate::layout::{self, Layout};
use crate::storage::ExpectedRoot;

pub(crate) const CERTIFICATE_FILE_NAME: &str = "certificate";
const PROMISE_FILE_NAME: &str = "promise";
const OUTAGE_FILE_NAME: &str = "outage-id";
const NEXT_DIRECTORY: &str = "raft.next";
const STAGING_DIRECTORY: &str = "raft.staging";
const VERSION: u8 = 1;

/// The epoch that a replica has signed and not entered. It runs no earlier one again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Promise {
    pub number: u64,
    group_id: NetworkId,
}

fn write_file(path: &Path, value: &impl BorshSerialize) -> io::Result<()> {
    let mut bytes = borsh::to_vec(&(VERSION, value))?;
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    write_durable(path, &bytes)
}

/// A file that fails its checksum. The replica then counts its disk as lost.
#[derive(Debug, thiserror::Error)]
#[error("{0} is corrupt")]
pub(crate) struct CorruptFile(PathBuf);

fn read_file<T: BorshDeserialize>(path: &Path) -> anyhow::Result<Option<T>> {
    let Some(bytes) = ignore_not_found(fs_err::read(path))? else {
        return Ok(None);
    };
    let content = bytes
        .split_last_chunk()
        .filter(|(content, checksum)| crc32fast::hash(content).to_le_bytes() == **checksum)
        .and_then(|(content, _)| content.split_first());
    match content {
        Some((&VERSION, content)) => Ok(Some(borsh::from_slice(content)?)),
        Some((version, _)) => bail!(
            "unsupported version {version} of {}: this program reads version {VERSION}",
            path.display()
        ),
        None => Err(CorruptFile(path.to_owned()).into()),
    }
}

/// Returns the epoch of `raft_directory`, and the promise that it holds.
pub(crate) fn read_certificate(
    raft_directory: &Path,
    genesis: &Charter,
) -> anyhow::Result<(CertifiedEpoch, Option<Promise>)> {
    let path = raft_directory.join(CERTIFICATE_FILE_NAME);
    let epoch = match read_file(&path)? {
        None => CertifiedEpoch::from_genesis(genesis),
        Some(certificate) => CertifiedEpoch::verify(genesis, certificate).with_context(|| {
            format!(
                "{} belongs to another network than the trust file describes",
                path.display()
            )
        })?,
    };
    Ok((epoch, read_file(&raft_directory.join(PROMISE_FILE_NAME))?))
}

/// Returns whether `raft_directory` has no certificate although it is not of epoch 0 of `genesis`. That
/// also holds for epoch 0 of another network.
pub(crate) fn is_certificate_missing(raft_directory: &Path, genesis: &Charter) -> io::Result<bool> {
    let group_id = hearth_consensus::read_group_id(raft_directory)?;
    Ok(
        group_id.is_some_and(|id| id != genesis.compute_network_id())
            && !raft_directory.join(CERTIFICATE_FILE_NAME).try_exists()?,
    )
}

/// Completes a switch that has passed its commit point.
fn finish_switch(data_directory: &Path) -> io::Result<()> {
    let next_directory = data_directory.join(NEXT_DIRECTORY);
    if !next_directory.try_exists()? {
        return Ok(());
    }
    ExpectedRoot::remove(data_directory)?;
    layout::remove_index(data_directory)?;
    let raft_directory = Layout::new(data_directory).raft_directory;
    if raft_directory.try_exists()? {
        let _lock = DirectoryLock::acquire(&raft_directory)?;
        remove_base_files(&raft_directory)?;
        let name = format!("abandoned-{:016x}", rand::random::<u64>());
        fs_err::rename(&raft_directory, next_directory.join(&name))?;
        sync_directory(&next_directory)?;
        sync_directory(data_directory)?;
        let archive = raft_directory.join(name);
        tracing::warn!(archive = %archive.display(), "archived the log of the previous epoch");
    }
    fs_err::rename(next_directory, raft_directory)?;
    sync_directory(data_directory)
}

/// One start of the replica within its process.
#[derive(Default)]
struct Run {
    stop: CancellationToken,
    has_started_raft: bool,
}

/// Every method but the getters blocks.
pub(crate) struct EpochStore {
    data_directory: PathBuf,
    pub raft_directory: PathBuf,
    pub genesis: Charter,
    pub own_key: PublicKey,
    /// That of `raft.next` while a switch is pending.
    current: Mutex<Arc<CertifiedEpoch>>,
    pub promise: watch::Sender<Option<Promise>>,
    /// Orders promises, switches and the start of Raft.
    run: Mutex<Run>,
}

impl EpochStore {
    pub(crate) fn new(data_directory: &Path, genesis: &Charter, own_key: PublicKey) -> Self {
        Self {
            data_directory: data_directory.to_owned(),
            raft_directory: Layout::new(data_directory).raft_directory,
            genesis: genesis.clone(),
            own_key,
            current: Mutex::new(Arc::new(CertifiedEpoch::from_genesis(genesis))),
            promise: watch::Sender::new(None),
            run: Mutex::default(),
        }
    }

    pub(crate) fn get_current(&self) -> Arc<CertifiedEpoch> {
        self.current.lock().clone()
    }

    /// Returns the highest number that this replica has entered or signed.
    pub(crate) fn get_max_number(&self) -> u64 {
        let promised_number = self.promise.borrow().map_or(0, |promise| promise.number);
        promised_number.max(self.get_current().get_number())
    }

    /// Completes any switch, and returns the epoch of the run that `stop` ends. `close_previous`
    /// must release the Raft directory, and is called only before a switch.
    pub(crate) fn begin_run(
        &self,
        stop: CancellationToken,
        close_previous: impl FnOnce(),
    ) -> anyhow::Result<Arc<CertifiedEpoch>> {
        let mut run = self.run.lock();
        *run = Run {
            stop,
            has_started_raft: false,
        };
        layout::check_fork_marker(&self.data_directory)?;
        remove_tree(&self.data_directory.join(STAGING_DIRECTORY))?;
        let next_directory = self.data_directory.join(NEXT_DIRECTORY);
        let read_files = || read_certificate(&self.raft_directory, &self.genesis);
        if !next_directory.try_exists()?
            && let Err(error) = read_files()
        {
            let error: CorruptFile = error.downcast()?;
            tracing::error!("{error}, so the log will be restored from peers");
            create_directory(&next_directory)?;
        }
        if next_directory.try_exists()? {
            close_previous();
            finish_switch(&self.data_directory)?;
        }
        let (epoch, promise) = read_files()?;
        self.promise.send_replace(promise);
        *self.current.lock() = Arc::new(epoch);
        Ok(self.get_current())
    }

    /// Returns whether Raft may start. If so, this run makes no promise afterwards.
    pub(crate) fn allow_raft(&self) -> io::Result<bool> {
        let mut run = self.run.lock();
        run.has_started_raft = self.promise.borrow().is_none() && !run.stop.is_cancelled();
        if run.has_started_raft {
            remove_base_files(&self.raft_directory)?;
            let outage_path = self.raft_directory.join(OUTAGE_FILE_NAME);
            if ignore_not_found(fs_err::remove_file(outage_path))?.is_some() {
                sync_directory(&self.raft_directory)?;
            }
        }
        Ok(run.has_started_raft)
    }

    /// A corrupt file counts as a missing one.
    fn read_outage_id(&self) -> Option<u64> {
        read_file(&self.raft_directory.join(OUTAGE_FILE_NAME)).ok()?
    }

    /// Returns [`SignerState::outage_id`], which it creates if there is none.
    pub(crate) fn ensure_outage_id(&self) -> io::Result<u64> {
        let _run = self.run.lock();
        if let Some(outage_id) = self.read_outage_id() {
            return Ok(outage_id);
        }
        let outage_id = rand::random();
        write_file(&self.raft_directory.join(OUTAGE_FILE_NAME), &outage_id)?;
        Ok(outage_id)
    }

    /// Makes the replica exit, and refuse its directory.
    pub(crate) fn stop_as_fork(&self, cause: &str) -> io::Result<()> {
        let run = self.run.lock();
        let _stop_on_return = run.stop.drop_guard_ref();
        layout::write_fork_marker(&self.data_directory, cause)
    }

    /// Fails unless replica `id`, whose log ends at `last`, may sign `epoch`.
    pub(crate) fn check_signer(
        &self,
        epoch: &Epoch,
        id: u64,
        last: Position,
    ) -> anyhow::Result<()> {
        let promise = *self.promise.borrow();
        if promise.is_some_and(|promise| promise.group_id == epoch.compute_group_id()) {
            return Ok(());
        }
        let max_number = self.get_max_number();
        ensure!(
            epoch.number > max_number && epoch.previous_group_id == self.get_current().group_id,
            "it has signed or entered epoch {max_number} since the proposal"
        );
        let state = self
            .read_outage_id()
            .map(|outage_id| SignerState { outage_id, last });
        ensure!(
            state.is_some() && epoch.signers.get(&id) == state.as_ref(),
            "its log or its disk has changed since the proposal"
        );
        epoch.base.check_free_space(&self.raft_directory)
    }

    /// Saves the promise that must precede a signature of `epoch`, whose base this replica has
    /// received. Returns false, and ends the run, if Raft has started: call it again in the next.
    pub(crate) fn save_promise(
        &self,
        epoch: &Epoch,
        id: u64,
        get_last: impl FnOnce() -> Position,
    ) -> anyhow::Result<bool> {
        epoch.base.verify_file(&self.raft_directory)?;
        let run = self.run.lock();
        self.check_signer(epoch, id, get_last())?;
        if run.has_started_raft || run.stop.is_cancelled() {
            run.stop.cancel();
            return Ok(false);
        }
        let promise = Promise {
            number: epoch.number,
            group_id: epoch.compute_group_id(),
        };
        // Set first, because a failed write may have replaced the file.
        self.promise.send_replace(Some(promise));
        write_file(&self.raft_directory.join(PROMISE_FILE_NAME), &promise)?;
        Ok(true)
    }

    /// Commits the switch to `next`, unless the replica has that epoch or a later one. Then it calls
    /// `on_commit`, and ends the run.
    pub(crate) fn enter_epoch(
        &self,
        next: CertifiedEpoch,
        on_commit: impl FnOnce(),
    ) -> anyhow::Result<()> {
        let run = self.run.lock();
        let next_directory = self.data_directory.join(NEXT_DIRECTORY);
        let is_later = next.get_number() > self.get_current().get_number();
        let Some(certificate) = next.certificate.as_ref().filter(|_| is_later) else {
            return Ok(());
        };
        // Raft stops even if the disk is full.
        let _stop_on_return = run.stop.drop_guard_ref();
        ensure!(!next_directory.try_exists()?, "another switch is pending");
        let epoch = &certificate.proposal.body;
        let staging_directory = self.data_directory.join(STAGING_DIRECTORY);
        remove_tree(&staging_directory)?;
        match *self.promise.borrow() {
            Some(promise) if promise.group_id == next.group_id => {
                self.copy_base(&next, epoch, &staging_directory)?;
            }
            Some(promise) if promise.number > epoch.number => {
                write_file(&staging_directory.join(PROMISE_FILE_NAME), &promise)?;
            }
            _ => {}
        }
        write_file(&staging_directory.join(CERTIFICATE_FILE_NAME), certificate)?;
        fs_err::rename(staging_directory, next_directory)?;
        sync_directory(&self.data_directory)?;
        tracing::warn!(
            number = epoch.number,
            size = epoch.base.size,
            "entering a new epoch"
        );
        *self.current.lock() = Arc::new(next);
        on_commit();
        Ok(())
    }

    /// Creates the Raft log of a signer. Without its base it counts as a lost disk instead.
    fn copy_base(
        &self,
        next: &CertifiedEpoch,
        epoch: &Epoch,
        directory: &Path,
    ) -> anyhow::Result<()> {
        if let Err(error) = epoch.base.verify_file(&self.raft_directory) {
            tracing::error!("the base will be restored from peers: {error:#}");
            return Ok(());
        }
        let members = Vec::from_iter(next.charter.replicas.iter().map(Member::from));
        let member_ids = members.iter().map(|member| member.id);
        let lost_ids = member_ids.filter(|id| !epoch.signers.contains_key(id));
        hearth_consensus::create_founder_directory(
            directory,
            next.group_id,
            &members,
            &lost_ids.collect(),
            epoch.base.read_commands(&self.raft_directory)?,
        )
    }
}
