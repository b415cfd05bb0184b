//! A replica's log and vote: an index and a tail cache in memory, and one group-committing writer.
//!
//! An appended entry is readable at once and durable when its callback runs. The first failed
//! write or read stops the store for good.

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::thread::JoinHandle;

use anyhow::ensure;
use hearth_core::NetworkId;
use hearth_io::fs::{DirectoryLock, remove_temporary_files, sync_directory, write_durable};
use parking_lot::{Mutex, MutexGuard, RwLock};
use tokio::sync::{Notify, SetOnce, oneshot, watch};

use crate::archive::{Summary, extend_checksum};
use crate::recovery_rule::DiskState;
use crate::scan::{
    CommandContent, ScanItem, evict_last_segment, resolve_duplicate_files, scan_directory,
};
use crate::segments::{SegmentReader, SegmentWriter};
use crate::transport::Transport;
use crate::types::{Entry, EntryDigest, Membership, Payload, Position, Positions, Vote};
use crate::vote_file::VoteFile;

/// The cache exceeds this only by entries that are not durable yet.
const CACHE_BYTES: usize = 8 << 20;
/// A read, and a group commit, ends with the entry that reaches this size.
pub(crate) const BATCH_BYTES: usize = 2 << 20;

/// The bytes of entries between two prefix checksums in memory.
const CHECKSUM_INTERVAL_BYTES: u64 = 1 << 20;

const FOUNDING_MARKER_NAME: &str = "founding";

/// Marks `directory` as that of a founder of a new group. Its first start consumes the marker.
/// Without it, an empty directory counts as a lost disk.
pub fn write_founding_marker(directory: &Path) -> io::Result<()> {
    write_durable(&directory.join(FOUNDING_MARKER_NAME), &[])
}

pub fn has_founding_marker(directory: &Path) -> io::Result<bool> {
    directory.join(FOUNDING_MARKER_NAME).try_exists()
}

type Callback = Box<dyn FnOnce(io::Result<()>) + Send>;

type Job = (Operation, Callback);

enum Operation {
    Append(Vec<Entry>),
    Truncate {
        entry_count: u64,
    },
    SaveVote(VoteFile),
    /// Rewrites the vote file in the version that precedes every archive.
    PrepareArchives,
}

pub(crate) struct LogState {
    pub vote_file: VoteFile,
    pub positions: Positions,
    /// Every membership entry. The first is the genesis entry.
    pub memberships: Vec<(Position, Membership)>,
    /// The checksum of the entries after the genesis entry.
    checksum: u32,
    /// Its value up to some indexes, in order and from 0 on.
    prefix_checksums: Vec<(u64, u32)>,
    bytes_since_checksum: u64,
    /// The last entries of the log.
    cache: VecDeque<Entry>,
    cache_bytes: usize,
    durable_count: u64,
}

impl LogState {
    fn index_entry(&mut self, entry: &Entry, digest: EntryDigest) {
        self.positions.push(entry.position);
        if entry.position.index > 0 {
            self.checksum = extend_checksum(self.checksum, digest.checksum);
            self.bytes_since_checksum += digest.byte_count;
            if self.bytes_since_checksum >= CHECKSUM_INTERVAL_BYTES {
                self.bytes_since_checksum = 0;
                self.prefix_checksums
                    .push((entry.position.index, self.checksum));
            }
        }
        if let (Payload::Membership(membership), 1..) = (&entry.payload, entry.position.index) {
            self.memberships.push((entry.position, membership.clone()));
        }
    }

    fn index_archive(&mut self, summary: &Summary) {
        for position in &summary.leader_starts {
            self.positions.push(*position);
        }
        self.positions.push(summary.get_last_position());
        for (index, checksum) in summary.list_prefix_checksums(self.checksum) {
            self.checksum = checksum;
            self.prefix_checksums.push((index, checksum));
        }
        self.memberships.extend_from_slice(&summary.memberships);
    }

    /// Returns the last membership entry at or before `index`.
    pub(crate) fn get_membership(&self, index: u64) -> &(Position, Membership) {
        &self.memberships[self
            .memberships
            .partition_point(|(position, _)| position.index <= index)
            - 1]
    }

    fn record_durable_count(&mut self, durable_count: u64) {
        self.durable_count = durable_count;
        while self.cache_bytes > CACHE_BYTES
            && let Some(entry) = self
                .cache
                .pop_front_if(|entry| entry.position.index < durable_count)
        {
            self.cache_bytes -= entry.get_size();
        }
    }

    /// Returns `None` if `start` is on disk only.
    fn read_cache(&self, start: u64, end: u64) -> Option<Vec<Entry>> {
        let first_index = self.positions.last.index + 1 - self.cache.len() as u64;
        let skipped_count = (start.checked_sub(first_index)? as usize).min(self.cache.len());
        let mut byte_count = 0;
        let entries = self.cache.range(skipped_count..).take_while(|entry| {
            let has_capacity = byte_count < BATCH_BYTES;
            byte_count += entry.get_size();
            has_capacity && entry.position.index < end
        });
        Some(entries.cloned().collect())
    }
}

struct WriterHandle {
    sender: mpsc::Sender<Job>,
    thread: JoinHandle<()>,
    lock: DirectoryLock,
}

/// Mutating calls must not overlap: they come from recovery, and later from openraft's core task.
pub(crate) struct Store {
    state: Arc<Mutex<LogState>>,
    reader: SegmentReader,
    appended: Notify,
    failure: Arc<SetOnce<String>>,
    /// Supplies the entries of a damaged archive.
    pub transport: OnceLock<Weak<Transport>>,
    /// The last archive whose read for a peer failed.
    pub suspect_archive: watch::Sender<Option<Arc<Summary>>>,
    /// Held while a damaged archive is restored.
    pub restoration_lock: tokio::sync::Mutex<()>,
    /// Held for reading by [`Self::change_files`], and false once the store is closed.
    is_open: Arc<RwLock<bool>>,
    /// `None` once the store is closed.
    writer: Mutex<Option<WriterHandle>>,
}

impl Store {
    pub(crate) fn open(
        directory: &Path,
        group_id: NetworkId,
        genesis: Membership,
    ) -> anyhow::Result<Self> {
        let lock = DirectoryLock::acquire(directory)?;
        remove_temporary_files(directory)?;
        resolve_duplicate_files(directory)?;
        evict_last_segment(directory)?;
        let vote_file = VoteFile::read(directory)?.unwrap_or_else(|disk_state| VoteFile {
            group_id,
            vote: Vote::default(),
            disk_state,
        });
        ensure!(
            vote_file.group_id == group_id,
            "{} belongs to network or epoch {}, but the trust file and the certificate describe {group_id}",
            directory.display(),
            vote_file.group_id
        );
        let mut state = LogState {
            vote_file,
            positions: Positions::default(),
            memberships: vec![(Position::default(), genesis.clone())],
            checksum: 0,
            prefix_checksums: vec![(0, 0)],
            bytes_since_checksum: 0,
            cache: VecDeque::new(),
            cache_bytes: 0,
            durable_count: 0,
        };
        let scan = scan_directory(directory, CommandContent::Discard, |item| {
            match item {
                ScanItem::Entry(entry, digest) => state.index_entry(&entry, digest),
                ScanItem::Archive(summary) => state.index_archive(summary),
            }
            Ok(())
        })?;
        let entry_count = scan.entry_count;
        let has_archives = scan
            .segments
            .iter()
            .any(|segment| segment.summary.is_some());
        if scan.damage.is_some() || (entry_count == 0 && vote_file.disk_state == DiskState::Intact)
        {
            tracing::error!(
                damage = scan.damage,
                entry_count,
                "the log is damaged and will be restored from peers"
            );
            // Recorded before the repair removes the evidence.
            state.vote_file.disk_state = DiskState::Damaged;
            state.vote_file.write(directory, has_archives)?;
        }
        let (mut segments, reader) = SegmentWriter::open(directory, scan)?;
        if entry_count == 0 {
            segments.append(&[Entry {
                position: Position::default(),
                payload: Payload::Membership(genesis),
            }])?;
        }
        if has_founding_marker(directory)? {
            if state.vote_file.disk_state == DiskState::Empty && entry_count <= 1 {
                state.vote_file.disk_state = DiskState::Intact;
                state.vote_file.write(directory, has_archives)?;
            }
            fs_err::remove_file(directory.join(FOUNDING_MARKER_NAME))?;
            sync_directory(directory)?;
        }
        state.durable_count = entry_count.max(1);
        let state = Arc::new(Mutex::new(state));
        let failure = Arc::new(SetOnce::new());
        let writer = Writer {
            directory: directory.to_owned(),
            segments,
            has_archives,
            state: state.clone(),
            failure: failure.clone(),
        };
        let (sender, receiver) = mpsc::channel();
        let thread = std::thread::Builder::new()
            .name("log-writer".to_owned())
            .spawn(move || writer.run(&receiver))?;
        Ok(Self {
            state,
            reader,
            appended: Notify::new(),
            failure,
            transport: OnceLock::new(),
            suspect_archive: Default::default(),
            restoration_lock: Default::default(),
            is_open: Arc::new(RwLock::new(true)),
            writer: Mutex::new(Some(WriterHandle {
                sender,
                thread,
                lock,
            })),
        })
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, LogState> {
        self.state.lock()
    }

    /// Returns the number of durable entries, and of appended ones.
    pub(crate) fn get_write_progress(&self) -> (u64, u64) {
        let state = self.state.lock();
        (state.durable_count, state.positions.last.index + 1)
    }

    pub(crate) async fn wait_for_failure(&self) -> anyhow::Error {
        let error = anyhow::anyhow!("the log's storage failed: {}", self.failure.wait().await);
        hearth_io::hint::add_hint(
            error,
            "free or replace the disk and restart; the replica restores its log from its peers",
        )
    }

    pub(crate) fn report_failure(&self, error: &io::Error) {
        let _ = self.failure.set(error.to_string());
    }

    pub(crate) fn find_archive(&self, index: u64) -> Option<(PathBuf, Arc<Summary>)> {
        self.reader.find_archive(index)
    }

    pub(crate) fn list_archives(&self) -> Vec<Arc<Summary>> {
        self.reader.list_archives()
    }

    /// Runs `change` on a thread that may block. The directory stays locked until it returns, also
    /// if the call is cancelled.
    pub(crate) async fn change_files<T: Send + 'static>(
        &self,
        change: impl FnOnce(&SegmentReader) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let reader = self.reader.clone();
        let is_open = self.is_open.clone();
        let run = move || {
            let is_open = is_open.read();
            if !*is_open {
                return Err(io::Error::other("the log is closed"));
            }
            change(&reader)
        };
        tokio::task::spawn_blocking(run).await?
    }

    /// Finishes the queued writes, refuses later ones and unlocks the directory. It blocks.
    pub(crate) fn close(&self) {
        *self.is_open.write() = false;
        let writer = self.writer.lock().take();
        if let Some(WriterHandle {
            sender,
            thread,
            lock,
        }) = writer
        {
            drop(sender);
            let _ = thread.join();
            drop(lock);
        }
    }

    fn submit(&self, operation: Operation, callback: Callback) {
        let result = match &*self.writer.lock() {
            Some(writer) => writer.sender.send((operation, callback)),
            None => Err(mpsc::SendError((operation, callback))),
        };
        if let Err(mpsc::SendError((_, callback))) = result {
            callback(Err(io::Error::other("the log writer has stopped")));
        }
    }

    /// Queues `entries`, which must directly follow the last entry.
    pub(crate) fn append(&self, entries: Vec<Entry>, callback: Callback) -> io::Result<()> {
        let digests = Vec::from_iter(entries.iter().map(Entry::compute_digest));
        let mut state = self.state.lock();
        let next_index = state.positions.last.index + 1;
        if entries
            .iter()
            .zip(next_index..)
            .any(|(entry, index)| entry.position.index != index)
        {
            return Err(io::Error::other(format!(
                "appended entries do not continue at index {next_index}"
            )));
        }
        for (entry, digest) in entries.iter().zip(digests) {
            state.index_entry(entry, digest);
            state.cache_bytes += entry.get_size();
            state.cache.push_back(entry.clone());
        }
        drop(state);
        self.submit(Operation::Append(entries), callback);
        self.appended.notify_waiters();
        Ok(())
    }

    /// Returns once the log holds the entry at `position`, which may not be durable yet.
    pub(crate) async fn wait_for_entry(&self, position: Position) {
        loop {
            let appended = self.appended.notified();
            if self.state.lock().positions.get(position.index) == Some(position) {
                return;
            }
            appended.await;
        }
    }

    pub(crate) async fn append_durably(&self, entries: Vec<Entry>) -> io::Result<()> {
        let (callback, completion) = create_completion();
        self.append(entries, callback)?;
        completion.await
    }

    /// Appends `entries` durably, with bounded memory, and archives those up to `committed_index`. It blocks.
    pub(crate) fn append_in_batches(
        &self,
        entries: impl Iterator<Item = io::Result<Entry>>,
        committed_index: u64,
    ) -> anyhow::Result<()> {
        let mut batch = Vec::new();
        let mut byte_count = 0;
        for entry in entries {
            let entry = entry?;
            byte_count += entry.get_size();
            batch.push(entry);
            if byte_count >= BATCH_BYTES {
                futures::executor::block_on(self.append_durably(std::mem::take(&mut batch)))?;
                self.archive_committed_segments(committed_index)?;
                byte_count = 0;
            }
        }
        Ok(futures::executor::block_on(self.append_durably(batch))?)
    }

    async fn execute(&self, operation: Operation) -> io::Result<()> {
        let (callback, completion) = create_completion();
        self.submit(operation, callback);
        completion.await
    }

    pub(crate) async fn truncate_after(&self, index: u64) -> io::Result<()> {
        // Earlier appends finish first, so that none marks a replaced index as durable.
        self.execute(Operation::Append(Vec::new())).await?;
        let positions = self.state.lock().positions.clone();
        let Some(last) = positions.get(index).filter(|last| *last != positions.last) else {
            return Ok(());
        };
        let checksum = self.compute_prefix_checksum(last).await?;
        {
            let mut state = self.state.lock();
            state.checksum = checksum;
            state
                .prefix_checksums
                .retain(|(checksum_index, _)| *checksum_index <= index);
            state.positions.truncate_after(index);
            state
                .memberships
                .retain(|(position, _)| position.index <= index);
            state.durable_count = index + 1;
            while let Some(entry) = state
                .cache
                .pop_back_if(|entry| entry.position.index > index)
            {
                state.cache_bytes -= entry.get_size();
            }
        }
        self.execute(Operation::Truncate {
            entry_count: index + 1,
        })
        .await
    }

    /// Returns the checksum of all entries up to `last`. It fails unless the log holds that entry.
    pub(crate) async fn compute_prefix_checksum(&self, last: Position) -> io::Result<u32> {
        let find_checksum = || {
            let state = self.state.lock();
            if state.positions.get(last.index) != Some(last) {
                return Err(io::Error::other(format!(
                    "the log lacks the entry at {last:?}"
                )));
            }
            let checksums = &state.prefix_checksums;
            Ok(checksums[checksums.partition_point(|(index, _)| *index <= last.index) - 1])
        };
        let (mut index, mut checksum) = find_checksum()?;
        loop {
            if index == last.index {
                return Ok(checksum);
            }
            let entries = self.read_entries(index + 1, last.index + 1).await?;
            index += entries.len() as u64;
            let entry_checksums = entries.iter().map(Entry::compute_checksum);
            checksum = entry_checksums.fold(checksum, extend_checksum);
            // A truncation during the read removes `last`.
            find_checksum()?;
        }
    }

    /// Saves `vote` and marks the disk intact: only a replica with a whole log saves votes.
    pub(crate) async fn save_vote(&self, vote: Vote) -> io::Result<()> {
        let vote_file = VoteFile {
            vote,
            disk_state: DiskState::Intact,
            ..self.state.lock().vote_file
        };
        self.execute(Operation::SaveVote(vote_file)).await?;
        self.state.lock().vote_file = vote_file;
        Ok(())
    }

    /// Makes a program that knows no archives refuse the directory. Unlike the other mutating calls, it
    /// may overlap any.
    pub(crate) async fn prepare_archives(&self) -> io::Result<()> {
        self.execute(Operation::PrepareArchives).await
    }

    /// Archives the full segments up to `committed_index`, before Raft starts. It blocks.
    pub(crate) fn archive_committed_segments(&self, committed_index: u64) -> io::Result<()> {
        let is_open = self.is_open.read();
        let segment = self.reader.find_committed_segment(committed_index);
        if *is_open && segment.is_some() {
            futures::executor::block_on(self.prepare_archives())?;
            while self.reader.archive_first_segment(committed_index)? {}
        }
        Ok(())
    }

    /// Returns a prefix of the entries in `start..end`, which is empty only if the log has none.
    pub(crate) async fn read_entries(&self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let durable_end = {
            let state = self.state.lock();
            if let Some(entries) = state.read_cache(start, end) {
                return Ok(entries);
            }
            end.min(state.durable_count).max(start)
        };
        let read = || {
            let reader = self.reader.clone();
            tokio::task::spawn_blocking(move || {
                reader.read_entries(start, durable_end, BATCH_BYTES)
            })
        };
        let mut result = read().await?;
        if result.is_err()
            && let Some((_, summary)) = self.reader.find_archive(start)
            && self.restore_archive(&summary).await.is_ok()
        {
            result = read().await?;
        }
        result.inspect_err(|error| self.report_failure(error))
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.close();
    }
}

fn create_completion() -> (Callback, impl Future<Output = io::Result<()>>) {
    let (sender, receiver) = oneshot::channel();
    (
        Box::new(move |result| drop(sender.send(result))),
        async move { receiver.await.map_err(io::Error::other)? },
    )
}

struct Writer {
    directory: PathBuf,
    segments: SegmentWriter,
    has_archives: bool,
    state: Arc<Mutex<LogState>>,
    failure: Arc<SetOnce<String>>,
}

impl Writer {
    fn run(mut self, receiver: &mpsc::Receiver<Job>) {
        let get_size = |entries: &[Entry]| entries.iter().map(Entry::get_size).sum::<usize>();
        let mut deferred = None;
        while let Some((mut operation, callback)) = deferred.take().or_else(|| receiver.recv().ok())
        {
            let mut callbacks = vec![callback];
            if let Operation::Append(batch) = &mut operation {
                let mut byte_count = get_size(batch);
                while deferred.is_none() && byte_count < BATCH_BYTES {
                    match receiver.try_recv() {
                        Ok((Operation::Append(entries), callback)) => {
                            byte_count += get_size(&entries);
                            batch.extend(entries);
                            callbacks.push(callback);
                        }
                        Ok(other) => deferred = Some(other),
                        Err(_) => break,
                    }
                }
            }
            if !self.failure.initialized()
                && let Err(error) = self.execute(operation)
            {
                let _ = self.failure.set(error.to_string());
            }
            for callback in callbacks {
                callback(
                    self.failure
                        .get()
                        .map_or(Ok(()), |failure| Err(io::Error::other(failure.clone()))),
                );
            }
        }
    }

    fn execute(&mut self, operation: Operation) -> io::Result<()> {
        match operation {
            Operation::Append(entries) => {
                self.segments.append(&entries)?;
                if let Some(last) = entries.last() {
                    self.state
                        .lock()
                        .record_durable_count(last.position.index + 1);
                }
                Ok(())
            }
            Operation::Truncate { entry_count } => self.segments.truncate(entry_count),
            Operation::SaveVote(vote_file) => vote_file.write(&self.directory, self.has_archives),
            Operation::PrepareArchives => {
                self.has_archives = true;
                let known = self.state.lock().vote_file;
                match VoteFile::read(&self.directory)? {
                    Ok(vote_file) => vote_file.write(&self.directory, true),
                    Err(_) if known.disk_state != DiskState::Intact => {
                        known.write(&self.directory, true)
                    }
                    Err(_) => Err(io::Error::other("the vote file is missing or corrupt")),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::types::Ballot;
    use crate::{LogExport, LogImport};

    #[tokio::test]
    async fn a_prefix_checksum_depends_only_on_the_entries_of_the_prefix() {
        const CHECKSUM_INTERVAL: u64 = 16;
        const ENTRY_COUNT: u64 = 3 * CHECKSUM_INTERVAL;
        let directory = tempfile::tempdir().unwrap();
        let open_store =
            || Store::open(directory.path(), NetworkId([0; 32]), Membership::default()).unwrap();
        let create_position = |index| Position {
            index,
            ..Position::default()
        };
        let replace_tail = async |store: &Store, first_index: u64, first_command: &'static str| {
            let create_entry = |index| Entry {
                position: create_position(index),
                payload: Payload::Command(
                    if index == first_index {
                        first_command
                    } else {
                        "a"
                    }
                    .repeat((CHECKSUM_INTERVAL_BYTES / CHECKSUM_INTERVAL) as usize)
                    .into(),
                ),
            };
            store.truncate_after(first_index - 1).await.unwrap();
            let entries = (first_index..=ENTRY_COUNT).map(create_entry).collect();
            store.append_durably(entries).await.unwrap();
        };
        let list_checksums = async |store: &Store| -> Vec<u32> {
            let positions = (0..=ENTRY_COUNT).map(create_position);
            let checksums = positions.map(|last| store.compute_prefix_checksum(last));
            futures::future::try_join_all(checksums).await.unwrap()
        };
        let store = open_store();
        replace_tail(&store, 1, "a").await;
        let expected = list_checksums(&store).await;
        for changed_index in [1, CHECKSUM_INTERVAL, CHECKSUM_INTERVAL + 1, ENTRY_COUNT] {
            replace_tail(&store, changed_index, "b").await;
            for (index, checksum) in list_checksums(&store).await.into_iter().enumerate() {
                assert_eq!(checksum == expected[index], index < changed_index as usize);
            }
            replace_tail(&store, changed_index, "a").await;
            assert_eq!(list_checksums(&store).await, expected);
        }
        drop(store);
        assert_eq!(list_checksums(&open_store()).await, expected);
    }

    /// Returns a log of three full segments, each of several blocks, leaders and memberships.
    async fn create_long_log(directory: &Path) -> Store {
        open_store(directory)
            .save_vote(Vote::default())
            .await
            .unwrap();
        for indexes in [0..13, 13..25, 25..37, 37..38] {
            let path = directory.join(format!("{:020}.segment", indexes.start));
            let mut bytes = crate::frame::encode_segment_header(0);
            for index in indexes {
                crate::frame::append_frame(&mut bytes, 0, &create_entry(index), 0).unwrap();
            }
            fs_err::write(path, bytes).unwrap();
        }
        open_store(directory)
    }

    fn open_store(directory: &Path) -> Store {
        Store::open(directory, NetworkId([0; 32]), Membership::default()).unwrap()
    }

    fn create_entry(index: u64) -> Entry {
        let ballot = Ballot {
            term: index / 5,
            replica_id: 0,
        };
        let payload = match index % 7 {
            0 => Payload::Membership(Membership::default()),
            _ => Payload::Command(vec![index as u8; 1 << 20].into()),
        };
        let position = Position { ballot, index };
        Entry { position, payload }
    }

    /// Returns all that the store says about its entries.
    async fn describe_log(store: &Store) -> impl PartialEq + use<> {
        let positions = store.lock_state().positions.clone();
        let mut entries = Vec::new();
        for index in 0..=positions.last.index {
            let last = positions.get(index).unwrap();
            let checksum = store.compute_prefix_checksum(last).await.unwrap();
            entries.push((
                checksum,
                store.read_entries(index, index + 1).await.unwrap(),
            ));
        }
        let state = store.lock_state();
        let disk_state = state.vote_file.disk_state;
        (positions, state.memberships.clone(), disk_state, entries)
    }

    #[tokio::test]
    async fn archives_change_nothing_in_the_log_and_can_be_truncated() {
        for last_index in [24, 17, 0] {
            let directory = tempfile::tempdir().unwrap();
            let mut store = create_long_log(directory.path()).await;
            let expected = describe_log(&store).await;
            assert!(!store.reader.archive_first_segment(11).unwrap());
            while store.reader.archive_first_segment(37).unwrap() {}
            assert_eq!(store.list_archives().len(), 3);
            assert!(describe_log(&store).await == expected);
            drop(store);
            store = open_store(directory.path());
            assert!(describe_log(&store).await == expected);
            store.truncate_after(last_index).await.unwrap();
            drop(store);
            store = open_store(directory.path());
            let tail = (last_index + 1..38).map(create_entry).collect();
            store.append_durably(tail).await.unwrap();
            drop(store);
            assert!(describe_log(&open_store(directory.path())).await == expected);
        }
    }

    #[tokio::test]
    async fn a_crash_before_the_removal_of_a_segment_leaves_no_stale_archive() {
        let directory = tempfile::tempdir().unwrap();
        let store = create_long_log(directory.path()).await;
        let path = directory.path().join(format!("{:020}.segment", 13));
        let segment = fs_err::read(&path).unwrap();
        while store.reader.archive_first_segment(36).unwrap() {}
        drop(store);
        fs_err::write(&path, segment).unwrap();
        open_store(directory.path())
            .truncate_after(12)
            .await
            .unwrap();
        let store = open_store(directory.path());
        assert_eq!(store.lock_state().positions.last.index, 12);
        assert_eq!(store.lock_state().vote_file.disk_state, DiskState::Intact);
    }

    #[tokio::test]
    async fn an_export_holds_the_durable_entries_and_imports_as_a_lost_disk() {
        // The saved position can precede the end of an archive, and be anywhere in a segment.
        for (committed_index, expected_index) in [(5, 12), (24, 24), (30, 30), (37, 37)] {
            let [source, scratch, copy] = [(); 3].map(|()| tempfile::tempdir().unwrap());
            let store = create_long_log(source.path()).await;
            store.reader.archive_first_segment(12).unwrap();
            let committed = create_entry(committed_index).position;
            crate::commit_file::write_committed(source.path(), committed).unwrap();
            let open_export =
                |byte| LogExport::open(source.path(), NetworkId([byte; 32]), scratch.path());
            assert!(open_export(1).is_err());
            let mut export = open_export(0).unwrap();
            let mut import = LogImport::new(copy.path());
            while let Some(archive) = export.export_archive().unwrap() {
                let content = archive.read_content().unwrap();
                import
                    .import_archive(&archive.get_name(), &content)
                    .unwrap();
            }
            import.finish(NetworkId([0; 32]), expected_index).unwrap();
            let (durable_count, _) = store.get_write_progress();
            if let Some(tail) = export.export_tail(durable_count).unwrap() {
                let content = tail.read_content().unwrap();
                import
                    .import_tail(NetworkId([0; 32]), &tail.get_name(), &content)
                    .unwrap();
            }
            assert_eq!(
                crate::commit_file::read_committed(copy.path()),
                Some(create_entry(expected_index).position)
            );
            let restored = open_store(copy.path());
            assert_eq!(restored.lock_state().vote_file.disk_state, DiskState::Empty);
            let last = restored.lock_state().positions.last;
            assert_eq!(last, store.lock_state().positions.last);
            assert_eq!(
                restored.compute_prefix_checksum(last).await.unwrap(),
                store.compute_prefix_checksum(last).await.unwrap()
            );
        }
    }

    #[tokio::test]
    async fn an_export_fails_at_a_corrupt_committed_entry() {
        let [source, scratch] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        create_long_log(source.path()).await;
        crate::commit_file::write_committed(source.path(), create_entry(37).position).unwrap();
        let path = source.path().join(format!("{:020}.segment", 0));
        let mut bytes = fs_err::read(&path).unwrap();
        bytes[3 << 20] ^= 1;
        fs_err::write(&path, bytes).unwrap();
        let mut export =
            LogExport::open(source.path(), NetworkId([0; 32]), scratch.path()).unwrap();
        export.export_archive().unwrap();
        assert!(export.export_archive().is_err());
    }

    #[tokio::test]
    async fn a_segment_that_lacks_its_entries_replaces_no_archive() {
        let directory = tempfile::tempdir().unwrap();
        let store = create_long_log(directory.path()).await;
        let read_vote_version = || fs_err::read(directory.path().join("vote")).unwrap()[0];
        assert_eq!(read_vote_version(), 1);
        store.prepare_archives().await.unwrap();
        assert_eq!(read_vote_version(), 2);
        while store.reader.archive_first_segment(36).unwrap() {}
        drop(store);
        let mut bytes = crate::frame::encode_segment_header(0);
        crate::frame::append_frame(&mut bytes, 0, &create_entry(0), 0).unwrap();
        fs_err::write(directory.path().join(format!("{:020}.segment", 0)), bytes).unwrap();
        let store = open_store(directory.path());
        assert_eq!(store.lock_state().positions.last.index, 37);
        store.save_vote(Vote::default()).await.unwrap();
        assert_eq!(read_vote_version(), 2);
    }

    #[tokio::test]
    async fn every_bit_flip_in_an_archive_is_found() {
        let directory = tempfile::tempdir().unwrap();
        let store = create_long_log(directory.path()).await;
        store.reader.archive_first_segment(36).unwrap();
        let (path, _) = store.reader.find_archive(0).unwrap();
        let original = fs_err::read(&path).unwrap();
        assert!(store.reader.verify_archive(0).unwrap());
        for offset in 0..original.len() {
            let mut bytes = original.clone();
            bytes[offset] ^= 1 << (offset % 8);
            fs_err::write(&path, bytes).unwrap();
            assert!(!store.reader.verify_archive(0).unwrap(), "offset {offset}");
        }
    }

    #[tokio::test]
    async fn a_corrupt_archive_that_no_peer_has_makes_the_disk_damaged() {
        let directory = tempfile::tempdir().unwrap();
        let store = create_long_log(directory.path()).await;
        while store.reader.archive_first_segment(36).unwrap() {}
        let (path, _) = store.reader.find_archive(13).unwrap();
        drop(store);
        let mut bytes = fs_err::read(&path).unwrap();
        bytes[20] ^= 1;
        fs_err::write(&path, bytes).unwrap();
        let store = open_store(directory.path());
        assert_eq!(store.lock_state().positions.last.index, 37);
        store.read_entries(13, 14).await.unwrap_err();
        store.save_vote(Vote::default()).await.unwrap_err();
        drop(store);
        let store = open_store(directory.path());
        assert_eq!(store.lock_state().positions.last.index, 12);
        assert_eq!(store.lock_state().vote_file.disk_state, DiskState::Damaged);
    }

    #[tokio::test]
    async fn wait_for_entry_ignores_an_entry_of_another_leader() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(
            directory.path(),
            NetworkId([0; 32]),
            Membership::from_voters(&[]),
        )
        .unwrap();
        let create_entry = |term| Entry {
            position: Position {
                ballot: Ballot {
                    term,
                    replica_id: 0,
                },
                index: 1,
            },
            payload: Payload::Blank,
        };
        let mut arrival = std::pin::pin!(store.wait_for_entry(create_entry(2).position));
        assert!(arrival.as_mut().now_or_never().is_none());
        store.append_durably(vec![create_entry(1)]).await.unwrap();
        assert!(arrival.as_mut().now_or_never().is_none());
        store.truncate_after(0).await.unwrap();
        store.append_durably(vec![create_entry(2)]).await.unwrap();
        assert!(arrival.now_or_never().is_some());
    }
}
