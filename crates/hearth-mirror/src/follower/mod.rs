//! Applies the leaves of the evidence files to the log's state and to the table of blobs.
//!
//! Each of the two stores its own position. After a crash or damage they may differ, and the one that
//! is behind catches up from the local files.

mod join;
mod releases;
mod retention;

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_blob::ReadFailure;
use hearth_core::{Charter, NetworkId, OperatorId, PublicKey, UnknownRules, decode};
use hearth_evidence::{LeafPage, Snapshot};
use hearth_io::HttpError;
use hearth_io::fs::ignore_not_found;
use hearth_state::State;
use hearth_store::{DiskStore, Key, StoreError};
use parking_lot::{Mutex, RwLock};
use rayon::prelude::*;
use tokio::time::{Instant, sleep, timeout_at};

use crate::Mirror;
use crate::repair::Cause;
use crate::store::{BlobStore, Table};
pub(crate) use releases::list_members;
use retention::Change;
pub(crate) use retention::{find_recomputable_output, find_variant_retention, list_signers};

pub(crate) const STATE_FILE: &str = "state.redb";
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The pause after reading all files of the state, as a multiple of that duration.
const PROBE_PAUSE_FACTOR: u32 = 20;
/// A mirror that cannot copy a snapshot replays for this long before it tries again.
const SNAPSHOT_RETRY_INTERVAL: Duration = Duration::from_secs(600);
/// How long an upload by an unknown key waits for its delegation to arrive from the log.
const DELEGATION_WAIT: Duration = Duration::from_secs(2);

const TABLE_POSITION: Table<(), (NetworkId, Position)> = Table::new(b'p');
/// Has its one row once every failure log has been retained. f65d1ca and earlier versions retained none.
const HAS_FAILURE_LOGS: Table<(), ()> = Table::new(b'F');

pub(crate) type LogState = State<DiskStore>;

/// The next leaf to apply.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
struct Position {
    index: u64,
    /// In the evidence's leaf file.
    offset: u64,
}

/// The state has applied every leaf before it. After the copy of a snapshot it has applied more.
#[derive(BorshSerialize)]
struct StatePositionKey;

impl Key for StatePositionKey {
    const TABLE: u8 = 128;
    type Row = Position;
}

/// The log's state, which is opened again after a failure.
pub(crate) struct StateFile {
    path: PathBuf,
    genesis: Charter,
    state: RwLock<Option<LogState>>,
    is_corrupt: AtomicBool,
    /// Whether an I/O error has occurred since the files were last probed.
    needs_probe: AtomicBool,
    next_probe_time: Mutex<Instant>,
}

impl StateFile {
    pub(crate) fn new(data_directory: &Path, genesis: Charter) -> Self {
        Self {
            path: data_directory.join(STATE_FILE),
            genesis,
            state: RwLock::default(),
            is_corrupt: AtomicBool::new(false),
            needs_probe: AtomicBool::new(false),
            next_probe_time: Mutex::new(Instant::now()),
        }
    }

    /// It blocks, and delays the follower meanwhile.
    pub(crate) fn read<T>(
        &self,
        read: impl FnOnce(&LogState) -> Result<T, StoreError>,
    ) -> io::Result<T> {
        let slot = self.state.read();
        read(slot.as_ref().ok_or_else(create_closed_error)?)
            .map_err(|error| self.record_error(error))
    }

    fn write<T>(
        &self,
        write: impl FnOnce(&mut LogState) -> Result<T, StoreError>,
    ) -> io::Result<T> {
        let mut slot = self.state.write();
        let result = write(slot.as_mut().ok_or_else(create_closed_error)?);
        result
            .inspect_err(|_| *slot = None)
            .map_err(|error| self.record_error(error))
    }

    pub(crate) fn ensure_open(&self) -> io::Result<()> {
        if self.is_corrupt.swap(false, Relaxed) || self.has_unreadable_file() {
            ignore_not_found(fs_err::remove_file(&self.path))?;
        }
        if self.state.read().is_none() || !self.path.exists() {
            let mut slot = self.state.write();
            *slot = None;
            *slot = Some(
                self.open_state()
                    .map_err(|error| self.record_error(error))?,
            );
        }
        Ok(())
    }

    /// After an I/O error, reads every file again. A bad sector would otherwise fail each retry.
    fn has_unreadable_file(&self) -> bool {
        let started_at = Instant::now();
        if started_at < *self.next_probe_time.lock() || !self.needs_probe.swap(false, Relaxed) {
            return false;
        }
        let run_entries = self.path.with_extension("runs").read_dir();
        let run_paths = run_entries
            .into_iter()
            .flatten()
            .flatten()
            .map(|entry| entry.path());
        let unreadable_path = std::iter::once(self.path.clone())
            .chain(run_paths)
            .find(|path| ReadFailure::probe_file(path) == ReadFailure::Unreadable);
        *self.next_probe_time.lock() = Instant::now() + started_at.elapsed() * PROBE_PAUSE_FACTOR;
        unreadable_path
            .inspect(|path| tracing::warn!(?path, "rebuilding the unreadable state"))
            .is_some()
    }

    fn open_state(&self) -> Result<LogState, StoreError> {
        let mut state = hearth_api::open_state(&self.path, &self.genesis)?;
        // A snapshot has none of the mirror's tables.
        if StatePositionKey.read_row(state.get_store())?.is_none() {
            releases::derive_buckets(&mut state)?;
            StatePositionKey.write_row(state.get_store_mut(), &Position::default());
        }
        Ok(state)
    }

    fn record_error(&self, error: StoreError) -> io::Error {
        match error {
            StoreError::Io(error) => {
                self.needs_probe.store(true, Relaxed);
                error
            }
            StoreError::Corrupt(_) => {
                self.is_corrupt.store(true, Relaxed);
                io::Error::other(error)
            }
        }
    }
}

/// Returns the network whose entries the table of `store` has applied.
pub(crate) fn read_table_network(store: &BlobStore) -> io::Result<Option<NetworkId>> {
    let row = store
        .database
        .read(|reader| reader.get(TABLE_POSITION, &()))?;
    Ok(row.map(|(network, _)| network))
}

/// Applies the evidence of the mirror in `data_directory` to the empty `store`. It blocks.
pub(crate) fn replay_evidence(
    data_directory: &Path,
    genesis: &Charter,
    store: &BlobStore,
) -> io::Result<()> {
    let log_size =
        hearth_evidence::check_directory(data_directory, genesis).map_err(io::Error::other)?;
    let mut snapshot = Snapshot::open(data_directory).map_err(io::Error::other)?;
    let file = StateFile::new(store.directory.get_root(), genesis.clone());
    let mut offset = 0;
    file.ensure_open()?;
    while file.read(|state| Ok(state.get_size()))? < log_size {
        let leaves;
        (leaves, offset) = snapshot.read_frames(offset).map_err(io::Error::other)?;
        let mut changes = Vec::new();
        file.write(|state| {
            for leaf in &leaves {
                let index = state.get_size();
                let entry = decode(leaf).map_err(io::Error::other)?;
                let events = state.apply_entry(&entry)?;
                retention::derive_changes(state, (index, &entry), &mut changes)?;
                events
                    .into_iter()
                    .try_for_each(|event| releases::apply_event(state, event))?;
            }
            state.save().flush().map(drop)
        })?;
        store.update(|update| {
            changes
                .into_iter()
                .try_for_each(|change| change.apply(update, |_| 0).map(drop))
        })?;
    }
    store.mark_complete()
}

/// Returns the changes of those `leaves` from `min_index` on. `state` has applied all of them.
fn derive_applied_changes(
    state: &LogState,
    start_index: u64,
    leaves: &[Vec<u8>],
    min_index: u64,
) -> Result<Vec<Change>, StoreError> {
    let derive = |(offset, leaf): (usize, &Vec<u8>)| {
        let index = start_index + offset as u64;
        let mut changes = Vec::new();
        if index >= min_index {
            let entry = decode(leaf).map_err(io::Error::other)?;
            retention::derive_changes(state, (index, &entry), &mut changes)?;
        }
        Ok(changes)
    };
    let changes: Result<Vec<_>, StoreError> = leaves.par_iter().enumerate().map(derive).collect();
    Ok(changes?.into_iter().flatten().collect())
}

fn create_closed_error() -> io::Error {
    io::Error::other(format!("{STATE_FILE} is not open"))
}

impl Mirror {
    pub(crate) async fn follow_log(self: &Arc<Self>) -> UnknownRules {
        let mut snapshot_time = Instant::now();
        loop {
            if let Err(error) = self.apply_next_page(&mut snapshot_time).await {
                if let Some(rules) = error.get_ref().and_then(|cause| cause.downcast_ref()) {
                    return *rules;
                }
                self.report_disk_error(&error);
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// From `snapshot_time` on, it may copy a snapshot instead.
    async fn apply_next_page(self: &Arc<Self>, snapshot_time: &mut Instant) -> io::Result<()> {
        let (start, table_position) = self.run_blocking(Self::load_positions).await?;
        let page = self
            .evidence
            .read_leaves(start.offset, self.has_caught_up.load(Relaxed))
            .await
            .map_err(io::Error::other)?;
        if Instant::now() >= *snapshot_time
            && let Some(own_size) = self.find_lagging_size().await
        {
            if let Err(error) = self.import_snapshot(own_size).await {
                tracing::warn!("cannot copy a snapshot, so the log will be replayed: {error:#}");
            }
            *snapshot_time = Instant::now() + SNAPSHOT_RETRY_INTERVAL;
            return Ok(());
        }
        self.run_blocking(move |mirror| {
            let end = Position {
                index: start.index + page.leaves.len() as u64,
                offset: page.next_offset,
            };
            let changes = mirror.apply_page(&page, end, table_position)?;
            // A queue of the whole history would slow the replay. The scan that follows it finds the rest.
            // It also finds this page's blobs if their placement is about to change.
            let read_sequence = |state: &LogState| Ok(state.get_registry().get_charter().sequence);
            let should_queue = mirror.has_caught_up.load(Relaxed)
                || (page.is_current
                    && mirror.state.read(read_sequence)? <= mirror.get_charter_sequence());
            let is_applied = mirror.apply_changes(changes, table_position..end, should_queue)?;
            if is_applied && page.is_current && !mirror.has_caught_up.load(Relaxed) {
                mirror.load_positions()?;
                mirror.finish_catch_up()?;
            }
            Ok(())
        })
        .await
    }

    /// Retains the failure logs of the applied entries, once for each table.
    pub(crate) async fn retain_earlier_failure_logs(self: &Arc<Self>) -> io::Result<()> {
        let read_marker = |mirror: &Self| {
            mirror
                .store
                .database
                .read(|reader| reader.get(HAS_FAILURE_LOGS, &()))
        };
        if self.run_blocking(read_marker).await?.is_some() {
            return Ok(());
        }
        let (mut position, log_size) = (Position::default(), *self.log_size.borrow());
        while position.index < log_size {
            let page = self.evidence.read_leaves(position.offset, true).await;
            let mut page = page.map_err(io::Error::other)?;
            page.leaves.truncate((log_size - position.index) as usize);
            position.index += page.leaves.len() as u64;
            position.offset = page.next_offset;
            let retain_logs = move |mirror: &Self| {
                let mut changes = Vec::new();
                for leaf in &page.leaves {
                    let entry = decode(leaf).map_err(io::Error::other)?;
                    retention::retain_failure_logs(&entry, &mut changes);
                }
                mirror.store.update(|update| {
                    changes
                        .into_iter()
                        .try_for_each(|change| change.apply(update, |blob| blob.size).map(drop))
                })
            };
            self.run_blocking(retain_logs).await?;
        }
        let write_marker = |mirror: &Self| {
            mirror
                .store
                .database
                .write(|writer| writer.insert(HAS_FAILURE_LOGS, &(), &()))
        };
        self.run_blocking(write_marker).await
    }

    /// Publishes the progress so far, and returns the earlier of the two positions and the table's.
    fn load_positions(&self) -> io::Result<(Position, Position)> {
        self.state.ensure_open()?;
        let state_position = self.state.read(|state| {
            self.adopt_changed_charter(state);
            Ok(StatePositionKey
                .read_row(state.get_store())?
                .unwrap_or_default())
        })?;
        let table_position =
            self.store
                .database
                .read(|reader| match reader.get(TABLE_POSITION, &())? {
                    None => Ok(Position::default()),
                    Some((network, position)) if network == self.network => Ok(position),
                    Some((network, _)) => {
                        let message = format!("the table belongs to network {network}");
                        Err(io::Error::new(io::ErrorKind::InvalidData, message))
                    }
                })?;
        self.record_upgrade(table_position.index)?;
        let start = state_position.min(table_position);
        self.has_caught_up.fetch_and(start.index > 0, Relaxed);
        self.log_size.send_replace(start.index);
        self.metrics.log_size.set(start.index as i64);
        Ok((start, table_position))
    }

    /// It runs between pages, so the scan that a change of mirrors requests finds every earlier blob
    /// in the table.
    fn adopt_changed_charter(&self, state: &LogState) {
        let charter = state.get_registry().get_charter();
        if charter.sequence > self.placement.read().charter.sequence {
            let history = Vec::from_iter(state.get_registry().list_charters().map(|each| &**each));
            self.adopt_charter(Charter::clone(charter), &history);
        }
    }

    /// Applies the leaves that the state lacks, and returns the changes of those that the table lacks.
    /// Readers get the state after each costly entry.
    fn apply_page(
        &self,
        page: &LeafPage,
        end: Position,
        table_position: Position,
    ) -> io::Result<Vec<Change>> {
        let start_index = end.index - page.leaves.len() as u64;
        let (applied_count, mut changes) = self.state.read(|state| {
            let count = state.get_size().clamp(start_index, end.index) - start_index;
            let leaves = &page.leaves[..count as usize];
            let changes = derive_applied_changes(state, start_index, leaves, table_position.index)?;
            Ok((leaves.len(), changes))
        })?;
        let mut leaves = (start_index..).zip(&page.leaves).skip(applied_count);
        let mut apply_leaves = |state: &mut LogState| {
            for (index, leaf) in &mut leaves {
                let entry = decode(leaf).map_err(io::Error::other)?;
                let events = state.apply_entry(&entry)?;
                if index >= table_position.index {
                    retention::derive_changes(state, (index, &entry), &mut changes)?;
                }
                for event in events {
                    if self.has_caught_up.load(Relaxed) {
                        retention::retain_reused_outputs(state, &event, &mut changes)?;
                    }
                    releases::apply_event(state, event)?;
                }
                if entry.is_costly() {
                    return Ok(false);
                }
            }
            if StatePositionKey.require_row(state.get_store())? < end {
                StatePositionKey.write_row(state.get_store_mut(), &end);
            }
            Ok(true)
        };
        while !self.state.write(&mut apply_leaves)? {}
        self.state.write(|state| state.save().flush())?;
        Ok(changes)
    }

    /// Moves the table from `start` to `end`. Returns false if it has been reset meanwhile.
    fn apply_changes(
        &self,
        changes: Vec<Change>,
        Range { start, end }: Range<Position>,
        should_queue: bool,
    ) -> io::Result<bool> {
        let is_at_start = |row: Option<(NetworkId, Position)>| {
            row.map_or(Position::default(), |row| row.1) == start
        };
        if end <= start {
            return self
                .store
                .database
                .read(|reader| Ok(is_at_start(reader.get(TABLE_POSITION, &())?)));
        }
        let (_lock, mut missing_rows) = (self.follower_lock.lock(), Vec::new());
        let is_applied = self.store.update(|update| {
            if !is_at_start(update.writer.get(TABLE_POSITION, &())?) {
                return Ok(false);
            }
            for change in changes {
                missing_rows.extend(change.apply(update, |blob| self.estimate_disk_size(blob))?);
            }
            update
                .writer
                .insert(TABLE_POSITION, &(), &(self.network, end))?;
            Ok(true)
        })?;
        let cause = if self.has_caught_up.load(Relaxed) {
            Cause::Replication
        } else {
            Cause::Damage
        };
        for (id, row) in missing_rows {
            // A scan verifies a file that the table does not list yet.
            if should_queue && !self.store.directory.contains(id) {
                self.queue_blob(id, row, cause);
            }
        }
        Ok(is_applied)
    }

    /// Returns `None` if `key` is unknown or revoked. It blocks.
    pub(crate) fn find_operator(&self, key: &PublicKey) -> Option<OperatorId> {
        let found = self
            .state
            .read(|state| Ok(state.get_registry().find_key(key).copied()));
        let found = found.ok()?.filter(|found| !found.is_revoked())?;
        Some(found.operator)
    }

    pub(crate) async fn wait_for_operator(
        self: &Arc<Self>,
        key: PublicKey,
    ) -> Result<OperatorId, HttpError> {
        let mut log_size = self.log_size.subscribe();
        let deadline = Instant::now() + DELEGATION_WAIT;
        let find_key = move |mirror: &Self| {
            mirror
                .state
                .read(|state| Ok(state.get_registry().find_key(&key).copied()))
        };
        loop {
            match self.run_blocking(find_key).await {
                Ok(Some(found)) if found.is_revoked() => {
                    return Err(HttpError::forbidden(format!("key {key} is revoked")));
                }
                Ok(Some(found)) => return Ok(found.operator),
                _ if timeout_at(deadline, log_size.changed()).await.is_ok()
                    && Instant::now() < deadline => {}
                result => {
                    self.check_caught_up().map_err(HttpError::unavailable)?;
                    result.map_err(HttpError::unavailable)?;
                    return Err(HttpError::forbidden(format!(
                        "key {key} is not a delegated builder key"
                    )));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use hearth_evidence::fixture::TestLog;

    use super::*;

    #[test]
    fn the_state_is_replaced_only_if_one_of_its_files_stays_unreadable() {
        for has_bad_sector in [false, true] {
            let root = tempfile::tempdir().unwrap();
            let file = StateFile::new(root.path(), TestLog::with_genesis(3, |_| ()).genesis);
            file.ensure_open().unwrap();
            let position = Position {
                index: 1,
                offset: 1,
            };
            let write_position = |state: &mut LogState| {
                StatePositionKey.write_row(state.get_store_mut(), &position);
                Ok(())
            };
            file.write(write_position).unwrap();
            if has_bad_sector {
                // A read at offset 0 fails with EIO.
                let run_directory = root.path().join("state.runs");
                std::fs::create_dir_all(&run_directory).unwrap();
                std::os::unix::fs::symlink("/proc/self/mem", run_directory.join("999")).unwrap();
            }
            let fail_read = |_: &LogState| Err::<(), _>(io::Error::other("a failed read").into());
            file.read(fail_read).unwrap_err();
            file.ensure_open().unwrap();
            let row = file.read(|state| StatePositionKey.require_row(state.get_store()));
            assert_eq!(row.unwrap() == position, !has_bad_sector);
        }
    }
}
