//! Appends log leaves to an evidence directory and publishes them under a checkpoint.
//!
//! A publication syncs nothing: the files are a function of the log. [`EvidenceWriter::open`] checks them
//! in full. It derives damaged hashes and indexes from the leaves again, and if those are damaged returns to
//! the head of [`sync_head`]. A mirror that starts checks only their ends, and the rest in the background.

mod reindex;

use std::collections::{BTreeSet, VecDeque};
use std::io::{BufWriter, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hearth_core::{Charter, Entry, NetworkId, decode};
use hearth_io::fs::{
    ignore_not_found, remove_temporary_files, sync_directory, write_atomic, write_durable,
};
use hearth_tlog::{Frontier, Hash, SignedCheckpoint, hash_leaf};
use hearth_verify::{CheckpointRule, verify_checkpoint, verify_cosigned_time};

use self::reindex::VerifiedLeaves;
pub(crate) use self::reindex::read_checkpoint;
use crate::check::{read_checked_state, read_head, read_unchecked_state};
use crate::index::{IndexEntry, IndexManifest, Run};
use crate::layout::{
    EVIDENCE_DIRECTORY, FRAME_HEADER_BYTES, FileName, HASH_LEVEL_HEIGHT, Head, INDEX_COUNT,
    IndexKind, Location, RUN_DIRECTORY, index_leaf,
};
use crate::operator_index::OperatorIndex;
use crate::{ReadError, Snapshot, WriteError};

/// A check that fails to read a file is repeated after each of these delays.
const READ_RETRY_DELAYS: [Duration; 3] = [
    Duration::from_secs(1),
    Duration::from_secs(3),
    Duration::from_secs(6),
];
/// How long a merged run stays on disk for readers of an older head.
const RETIRED_RUN_LIFETIME: Duration = Duration::from_secs(120);
/// Enough levels for 2^48 leaves.
pub(crate) const HASH_LEVEL_COUNT: u8 = 12;
const PROBE_FILE_NAME: &str = "evidence-probe";
const WRITE_BUFFER_BYTES: usize = 256 << 10;

/// What follows from the leaves so far. The writer and the checker derive it the same way.
pub(crate) struct LogPrefix {
    network: NetworkId,
    pub(crate) charter: Charter,
    pub(crate) frontier: Frontier,
    pub(crate) leaf_file_size: u64,
    pub(crate) operator_index: OperatorIndex,
}

impl LogPrefix {
    pub(crate) fn new(genesis: &Charter) -> Self {
        Self {
            network: genesis.compute_network_id(),
            charter: genesis.clone(),
            frontier: Frontier::default(),
            leaf_file_size: 0,
            operator_index: OperatorIndex::default(),
        }
    }

    /// Adds `leaf`, and reports its index entries and the stored hashes that it completes. Returns
    /// its frame header.
    pub(crate) fn push_leaf(
        &mut self,
        leaf: &[u8],
        on_entry: impl FnMut(IndexKind, IndexEntry),
        mut on_hash: impl FnMut(u8, &Hash),
    ) -> Result<[u8; FRAME_HEADER_BYTES], WriteError> {
        let length = u16::try_from(leaf.len()).map_err(|_| WriteError::LeafTooLarge(leaf.len()))?;
        let entry = decode(leaf)?;
        if let Entry::Amendment(amendment) = &entry {
            self.charter = self.charter.apply_amendment(&self.network, amendment)?;
        }
        let mut header = [0; FRAME_HEADER_BYTES];
        header[..8].copy_from_slice(&self.frontier.size().to_le_bytes());
        header[8..].copy_from_slice(&length.to_le_bytes());
        let offset = self.leaf_file_size + header.len() as u64;
        index_leaf(&entry, offset, leaf.len(), on_entry);
        self.operator_index
            .index_leaf(&entry, Location::new(offset, leaf.len()));
        self.leaf_file_size += (header.len() + leaf.len()) as u64;
        self.frontier.push_with(hash_leaf(leaf), |height, hash| {
            if height % HASH_LEVEL_HEIGHT == 0 {
                on_hash(height / HASH_LEVEL_HEIGHT, hash);
            }
        });
        Ok(header)
    }

    /// Checks that a majority of the replicas signed exactly these leaves.
    pub(crate) fn verify_checkpoint(&self, signed: &SignedCheckpoint) -> Result<(), WriteError> {
        verify_checkpoint(signed, &self.charter, &CheckpointRule::default())?;
        verify_cosigned_time(signed, &self.charter)?;
        let checkpoint = &signed.checkpoint;
        if (checkpoint.size, checkpoint.root)
            != (self.frontier.size(), self.frontier.compute_root())
        {
            return Err(WriteError::RootMismatch(checkpoint.size));
        }
        Ok(())
    }

    pub(crate) fn get_hash_file_size(&self, level: u8) -> u64 {
        (self.frontier.size() >> (level * HASH_LEVEL_HEIGHT)) * size_of::<Hash>() as u64
    }
}

/// The only writer of one evidence directory.
pub struct EvidenceWriter {
    directory: PathBuf,
    prefix: LogPrefix,
    leaf_file: BufWriter<fs_err::File>,
    hash_files: Vec<BufWriter<fs_err::File>>,
    indexes: [IndexManifest; INDEX_COUNT],
    head: Option<Arc<Head>>,
    /// Runs that were merged since the last head, and runs that no head has named since a time.
    merged_runs: Vec<Run>,
    retired_runs: VecDeque<(Instant, Run)>,
}

/// Returns whether `error` is a failed read that says nothing about the contents of the files.
fn may_be_transient(error: &WriteError) -> bool {
    use std::io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error, WriteError::Io(error) | WriteError::Read(ReadError::Io(error))
        if !matches!(error.kind(), InvalidData | NotFound | UnexpectedEof))
}

/// Fails unless a new file in `directory` can be written, synced and read.
fn probe_directory(directory: &Path) -> std::io::Result<()> {
    let path = directory.join(PROBE_FILE_NAME);
    write_durable(&path, PROBE_FILE_NAME.as_bytes())?;
    // A check has this many files open.
    let files: std::io::Result<Vec<_>> = (0..=HASH_LEVEL_COUNT)
        .map(|_| fs_err::File::open(&path))
        .collect();
    let result = files.and_then(|_files| fs_err::read(&path));
    result.and(fs_err::remove_file(&path))
}

impl EvidenceWriter {
    /// Resumes from the head in `mirror_directory`. Damaged files are derived from the leaves again. It fails,
    /// and removes no leaf, if a file is unreadable or the leaves match neither head.
    pub fn open(mirror_directory: &Path, genesis: &Charter) -> Result<Self, WriteError> {
        Self::open_or_replace(mirror_directory, genesis, false)
    }

    /// As [`Self::open`]. With `is_replaceable`, which says that the log has the leaves, damaged ones are
    /// removed. A file that is unreadable although a new one is readable then counts as damaged, since it
    /// may have a bad sector.
    pub(crate) fn open_or_replace(
        mirror_directory: &Path,
        genesis: &Charter,
        is_replaceable: bool,
    ) -> Result<Self, WriteError> {
        let directory = mirror_directory.join(EVIDENCE_DIRECTORY);
        let mut damage = WriteError::from(ReadError::corrupt("the leaves have no head"));
        for file in [FileName::Head, FileName::SyncedHead] {
            let mut result = read_checked_state(&directory, file, genesis);
            for delay in READ_RETRY_DELAYS {
                if result.as_ref().is_err_and(may_be_transient) {
                    std::thread::sleep(delay);
                    if is_replaceable {
                        probe_directory(mirror_directory)?;
                    }
                    result = read_checked_state(&directory, file, genesis);
                }
            }
            match result {
                Ok(Some((head, prefix))) => {
                    if file != FileName::Head {
                        write_durable(
                            &directory.join(FileName::Head.to_string()),
                            &head.to_bytes(),
                        )?;
                    }
                    return Self::open_files(directory, Some(head), prefix);
                }
                Ok(None) => {}
                Err(error) if may_be_transient(&error) && !is_replaceable => return Err(error),
                Err(error) => {
                    tracing::warn!(%error, %file, "the evidence files are damaged; rebuilding them");
                    // A return to the synced head would discard the later leaves, so this comes first.
                    let leaves = VerifiedLeaves::read(&directory, file, genesis);
                    match leaves.and_then(|leaves| leaves.reindex(&directory, genesis)) {
                        Ok(writer) => return Ok(writer),
                        Err(error) if may_be_transient(&error) && !is_replaceable => {
                            return Err(error);
                        }
                        Err(error) => damage = error,
                    }
                }
            }
        }
        if !is_replaceable {
            let leaf_file = fs_err::metadata(directory.join(FileName::Leaves.to_string()));
            if ignore_not_found(leaf_file)?.is_some_and(|file| file.len() > 0) {
                return Err(damage);
            }
        }
        ignore_not_found(fs_err::remove_dir_all(&directory))?;
        Self::open_files(directory, None, LogPrefix::new(genesis))
    }

    /// Like [`Self::open`], but it reads only the charters, revocations and subscriptions if the files end
    /// as the head says.
    pub(crate) fn resume(mirror_directory: &Path, genesis: &Charter) -> Result<Self, WriteError> {
        let read_state = || -> Result<_, WriteError> {
            let (head, mut prefix) = read_unchecked_state(mirror_directory, genesis)?;
            prefix.operator_index = OperatorIndex::read(Snapshot::open(mirror_directory)?)?;
            Ok((head, prefix))
        };
        match read_state() {
            Ok((head, prefix)) => Self::open_files(
                mirror_directory.join(EVIDENCE_DIRECTORY),
                Some(head),
                prefix,
            ),
            Err(_) => Self::open(mirror_directory, genesis),
        }
    }

    fn open_files(
        directory: PathBuf,
        head: Option<Head>,
        prefix: LogPrefix,
    ) -> Result<Self, WriteError> {
        let indexes = head
            .as_ref()
            .map(|head| head.indexes.clone())
            .unwrap_or_default();
        let head = head.map(|head| Head {
            operator_index: Some(prefix.operator_index.clone()),
            ..head
        });
        let size = head.as_ref().map_or(0, Head::get_size);
        let runs = Vec::from_iter(head.iter().flat_map(Head::list_runs));
        let synced_head = read_head(&directory, FileName::SyncedHead).unwrap_or_default();
        let synced_runs = synced_head
            .iter()
            .filter(|synced| synced.get_size() <= size)
            .flat_map(Head::list_runs)
            .filter(|run| !runs.contains(run));
        let synced_runs = Vec::from_iter(synced_runs);
        remove_unused_files(&directory, runs.iter().chain(&synced_runs))?;
        let hash_files = (0..HASH_LEVEL_COUNT)
            .map(|level| {
                open_at(
                    &directory,
                    FileName::Hashes { level },
                    prefix.get_hash_file_size(level),
                )
            })
            .collect::<Result<_, _>>()?;
        Ok(Self {
            leaf_file: open_at(&directory, FileName::Leaves, prefix.leaf_file_size)?,
            hash_files,
            directory,
            prefix,
            indexes,
            head: head.map(Arc::new),
            merged_runs: Vec::new(),
            retired_runs: synced_runs
                .into_iter()
                .map(|run| (Instant::now(), run))
                .collect(),
        })
    }

    /// The number of leaves appended, published or not.
    pub fn get_size(&self) -> u64 {
        self.prefix.frontier.size()
    }

    pub(crate) fn get_head(&self) -> Option<&Arc<Head>> {
        self.head.as_ref()
    }

    pub(crate) fn get_charter(&self) -> &Charter {
        &self.prefix.charter
    }

    /// Fails if the leaf file or the head was deleted or truncated since the last publication.
    pub(crate) fn check_files_exist(&self) -> Result<(), WriteError> {
        let get_size = |file: FileName| {
            fs_err::metadata(self.directory.join(file.to_string())).map(|each| each.len())
        };
        if let Some(head) = &self.head
            && (get_size(FileName::Leaves)? < head.leaf_file_size || get_size(FileName::Head)? == 0)
        {
            return Err(ReadError::corrupt(format!(
                "the head is empty, or the leaf file has less than {} bytes",
                head.leaf_file_size
            ))
            .into());
        }
        Ok(())
    }

    /// Appends the next leaves of the log. Readers do not see them before [`Self::publish`].
    pub fn append_leaves(&mut self, leaves: &[Vec<u8>]) -> Result<(), WriteError> {
        for leaf in leaves {
            let header = self.index_leaf(leaf)?;
            self.leaf_file.write_all(&header)?;
            self.leaf_file.write_all(leaf)?;
        }
        self.limit_buffers()
    }

    /// Adds the next leaf to the indexes and the hash files, and returns its frame header.
    fn index_leaf(&mut self, leaf: &[u8]) -> Result<[u8; FRAME_HEADER_BYTES], WriteError> {
        let mut result = Ok(());
        let header = self.prefix.push_leaf(
            leaf,
            |kind, entry| self.indexes[kind as usize].tail.push(entry),
            |level, hash| {
                if result.is_ok() {
                    result = self.hash_files[usize::from(level)].write_all(hash);
                }
            },
        )?;
        Ok(result.map(|()| header)?)
    }

    fn limit_buffers(&mut self) -> Result<(), WriteError> {
        for index in &mut self.indexes {
            self.merged_runs
                .extend(index.limit_buffer(&self.directory)?);
        }
        Ok(())
    }

    /// Replaces the head, if a majority of the replicas signed `checkpoint` and it covers exactly
    /// the appended leaves. A checkpoint that was cosigned before the published one is ignored.
    pub fn publish(&mut self, checkpoint: SignedCheckpoint) -> Result<(), WriteError> {
        self.prefix.verify_checkpoint(&checkpoint)?;
        let get_time = |signed| verify_cosigned_time(signed, &self.prefix.charter);
        if let Some(head) = &self.head
            && head.get_size() == self.get_size()
            && (head.checkpoint == checkpoint
                || get_time(&checkpoint)? < get_time(&head.checkpoint)?)
        {
            return Ok(());
        }
        self.leaf_file.flush()?;
        self.hash_files.iter_mut().try_for_each(Write::flush)?;
        for index in &mut self.indexes {
            self.merged_runs
                .extend(index.prepare_head(&self.directory)?);
        }
        let head = Head {
            checkpoint,
            leaf_file_size: self.prefix.leaf_file_size,
            indexes: self.indexes.clone(),
            operator_index: Some(self.prefix.operator_index.clone()),
        };
        write_atomic(
            &self.directory.join(FileName::Head.to_string()),
            &head.to_bytes(),
        )?;
        self.head = Some(Arc::new(head));

        let now = Instant::now();
        self.retired_runs
            .extend(self.merged_runs.drain(..).map(|run| (now, run)));
        while let Some((_, run)) = self
            .retired_runs
            .pop_front_if(|(time, _)| now - *time > RETIRED_RUN_LIFETIME)
        {
            ignore_not_found(fs_err::remove_file(
                self.directory.join(run.get_file().to_string()),
            ))?;
        }
        Ok(())
    }
}

/// Makes the files of the published `head` durable, so that a power loss discards only later leaves.
/// It may run beside the writer of `directory`.
pub(crate) fn sync_head(directory: &Path, head: &Head) -> std::io::Result<()> {
    let get_path = |file: FileName| directory.join(file.to_string());
    let hash_files = (0..HASH_LEVEL_COUNT).map(|level| FileName::Hashes { level });
    let run_files = head.list_runs().map(|run| run.get_file());
    let mut parents = BTreeSet::new();
    for path in hash_files
        .chain(run_files)
        .chain([FileName::Leaves])
        .map(get_path)
    {
        fs_err::File::open(&path)?.sync_data()?;
        parents.extend(path.parent().map(Path::to_owned));
    }
    parents.iter().try_for_each(|path| sync_directory(path))?;
    write_durable(&get_path(FileName::SyncedHead), &head.to_bytes())
}

/// Opens `file` for appending after its first `size` bytes, and discards the rest.
fn open_at(
    directory: &Path,
    file: FileName,
    size: u64,
) -> std::io::Result<BufWriter<fs_err::File>> {
    let path = directory.join(file.to_string());
    fs_err::create_dir_all(path.parent().unwrap_or(directory))?;
    let mut file = fs_err::OpenOptions::new()
        .write(true)
        .create(true)
        .truncate(false)
        .open(path)?;
    file.set_len(size)?;
    file.seek(SeekFrom::Start(size))?;
    Ok(BufWriter::with_capacity(WRITE_BUFFER_BYTES, file))
}

fn remove_unused_files<'a>(
    directory: &Path,
    runs: impl Iterator<Item = &'a Run>,
) -> std::io::Result<()> {
    let run_directory = directory.join(RUN_DIRECTORY);
    fs_err::create_dir_all(&run_directory)?;
    remove_temporary_files(directory)?;
    let used_paths: Vec<_> = runs
        .map(|run| directory.join(run.get_file().to_string()))
        .collect();
    for entry in fs_err::read_dir(run_directory)? {
        let path = entry?.path();
        if !used_paths.contains(&path) {
            fs_err::remove_file(path)?;
        }
    }
    Ok(())
}

#[cfg(all(test, feature = "fixture"))]
mod tests {
    use hearth_core::{DrawPolicy, OperatorId};

    use super::*;
    use crate::fixture::TestLog;

    #[test]
    fn damage_to_an_unsynced_hash_discards_no_leaf() {
        let root = tempfile::tempdir().unwrap();
        let mut log = TestLog::new(3, DrawPolicy::DEFAULT);
        let directory = root.path().join(EVIDENCE_DIRECTORY);
        log.write_mirror(root.path());
        let head = read_head(&directory, FileName::Head).unwrap().unwrap();
        sync_head(&directory, &head).unwrap();
        log.delegate_key(OperatorId(0));
        log.write_mirror(root.path());
        let synced_size = head.get_size() * size_of::<Hash>() as u64;
        open_at(&directory, FileName::Hashes { level: 0 }, synced_size).unwrap();
        let writer = EvidenceWriter::open(root.path(), &log.genesis).unwrap();
        assert_eq!(writer.get_size(), log.leaves.len() as u64);
    }

    #[test]
    fn a_lost_end_of_the_leaf_file_discards_only_the_unsynced_leaves() {
        let root = tempfile::tempdir().unwrap();
        let mut log = TestLog::new(3, DrawPolicy::DEFAULT);
        let directory = root.path().join(EVIDENCE_DIRECTORY);
        log.write_mirror(root.path());
        let head = read_head(&directory, FileName::Head).unwrap().unwrap();
        sync_head(&directory, &head).unwrap();
        log.delegate_key(OperatorId(0));
        log.write_mirror(root.path());
        open_at(&directory, FileName::Leaves, head.leaf_file_size).unwrap();
        let writer = EvidenceWriter::resume(root.path(), &log.genesis).unwrap();
        assert_eq!(writer.get_size(), head.get_size());
        assert_eq!(
            crate::check_directory(root.path(), &log.genesis).unwrap(),
            head.get_size()
        );
    }
}
