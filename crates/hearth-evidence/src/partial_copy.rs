//! The ranges of a mirror's evidence files that some packages need, from which a peer assembles bundles.
//!
//! A stored bundle would serve only a client with the same request and the same known checkpoint. These
//! ranges answer any subset of the packages, and prove consistency with any recent checkpoint.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::routing::post;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use hearth_core::{Entry, decode, encode};
use hearth_io::{CancellationToken, HttpClient, HttpError, SourceLocation};
use hearth_tlog::Hash;
use hearth_verify::{Bundle, BundleRequest};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

use crate::cache::Cache;
use crate::files::{BufferBudget, DirectoryFiles, FileRange, FileSource, HttpFiles};
use crate::layout::{FileName, HASH_LEVEL_HEIGHT, Head, Key};
use crate::service::{MAX_REQUEST_BYTES, encode_answer};
use crate::{BUNDLE_PATH, EVIDENCE_DIRECTORY, LookupError, ReadError, Snapshot};

/// A client's checkpoint may be this many leaves behind the copy's. Their hashes take 17 MiB.
const MAX_LAG_LEAF_COUNT: u64 = 1 << 19;
const HASH_BYTES: u64 = size_of::<Hash>() as u64;
/// The children of one stored hash. A proof reads within one group, and the copy keeps whole ones.
const GROUP_BYTES: u64 = HASH_BYTES << HASH_LEVEL_HEIGHT;
/// Bounds the processor time that the local network can take from a peer.
const MAX_ASSEMBLY_COUNT: usize = 2;
/// A copy starts no further earlier release after this long. The next one has its ranges, and so gets further.
const EARLIER_RELEASES_TIMEOUT: Duration = Duration::from_secs(20);

type RangeKey = (FileName, u64, u64);

/// Returns the group around byte `offset` of a file of hashes, in a tree of `size` leaves.
fn find_group(level: u8, offset: u64, size: u64) -> RangeKey {
    let file_size = count_hashes(level, size).saturating_mul(HASH_BYTES);
    let start = offset - offset % GROUP_BYTES;
    let end = start.saturating_add(GROUP_BYTES).min(file_size).max(start);
    (FileName::Hashes { level }, start, end)
}

fn count_hashes(level: u8, leaf_count: u64) -> u64 {
    leaf_count.unbounded_shr(u32::from(level) * u32::from(HASH_LEVEL_HEIGHT))
}

/// Lists the groups on the path from each of `leaf_indexes` to the root.
fn list_groups(leaf_indexes: impl Iterator<Item = u64>, size: u64) -> Vec<FileRange> {
    let list_path = |index| {
        let levels = (0..).take_while(move |level| count_hashes(*level, size) > 0);
        levels.map(move |level| {
            let offset = count_hashes(level, index).saturating_mul(HASH_BYTES);
            find_group(level, offset, size)
        })
    };
    let groups = BTreeSet::from_iter(leaf_indexes.flat_map(list_path));
    Vec::from_iter(groups.iter().map(|&(file, start, end)| (file, start..end)))
}

/// The files only grow or are immutable, so a range stays valid under every later head.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct StoredRanges {
    head: Vec<u8>,
    tree_size: u64,
    ranges: BTreeMap<RangeKey, Vec<u8>>,
}

impl StoredRanges {
    fn get_key(&self, (file, range): &FileRange) -> RangeKey {
        match *file {
            FileName::Hashes { level } => find_group(level, range.start, self.tree_size),
            file => (file, range.start, range.end),
        }
    }

    fn read_range(&self, range: &FileRange) -> Option<Bytes> {
        let key @ (_, start, _) = self.get_key(range);
        let offsets = (range.1.start - start) as usize..(range.1.end - start) as usize;
        Some(Bytes::copy_from_slice(self.ranges.get(&key)?.get(offsets)?))
    }
}

impl FileSource for StoredRanges {
    fn read_head(&self) -> Result<Bytes, ReadError> {
        Ok(self.head.clone().into())
    }

    fn read_ranges(&self, ranges: &[FileRange]) -> Result<Vec<Bytes>, ReadError> {
        let contents = ranges.iter().map(|range| self.read_range(range));
        let message =
            "this peer holds no evidence for these packages, this policy or so old a checkpoint";
        contents
            .collect::<Option<_>>()
            .ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, message).into())
    }

    fn coalesces_ranges(&self) -> bool {
        false
    }
}

/// Keeps each range that is read through it. Only those that `previous` lacks come from `source`.
struct Recorder {
    source: Mutex<Snapshot>,
    previous: Arc<StoredRanges>,
    recorded: Mutex<StoredRanges>,
}

impl FileSource for Recorder {
    fn read_head(&self) -> Result<Bytes, ReadError> {
        self.recorded.lock().read_head()
    }

    fn read_ranges(&self, ranges: &[FileRange]) -> Result<Vec<Bytes>, ReadError> {
        let mut recorded = self.recorded.lock();
        let mut missing_keys =
            BTreeSet::from_iter(ranges.iter().map(|range| recorded.get_key(range)));
        missing_keys.retain(|key| {
            if let Some(bytes) = self.previous.ranges.get(key) {
                recorded.ranges.entry(*key).or_insert_with(|| bytes.clone());
            }
            !recorded.ranges.contains_key(key)
        });
        let missing_ranges = missing_keys
            .iter()
            .map(|&(file, start, end)| (file, start..end));
        let contents = self
            .source
            .lock()
            .read_ranges(&Vec::from_iter(missing_ranges))?;
        let contents = contents.iter().map(|bytes| bytes.to_vec());
        recorded
            .ranges
            .extend(missing_keys.into_iter().zip(contents));
        recorded.read_ranges(ranges)
    }

    fn coalesces_ranges(&self) -> bool {
        false
    }
}

/// Assembles the bundle of `request`, without the packages or the release that the source lacks.
fn visit_request(snapshot: &mut Snapshot, mut request: BundleRequest) -> Result<(), ReadError> {
    loop {
        match snapshot.assemble_bundle(&request) {
            Err(ReadError::Lookup(LookupError::UnknownPackage(name)))
                if request.packages.remove(&name) => {}
            Err(ReadError::Lookup(LookupError::TooLarge)) => {
                return Err(LookupError::TooLarge.into());
            }
            Ok(_) | Err(ReadError::Lookup(_)) => return Ok(()),
            Err(error) => return Err(error),
        }
    }
}

/// Visits each request for a latest release, and as many others as `timeout` and half of the remaining reads allow.
fn visit_requests(
    snapshot: &mut Snapshot,
    requests: &[BundleRequest],
    timeout: Duration,
) -> Result<(), ReadError> {
    let (latest_requests, other_requests): (Vec<_>, Vec<_>) = requests
        .iter()
        .partition(|request| request.release_sequence.is_none());
    for request in latest_requests {
        visit_request(snapshot, request.clone())?;
    }
    let reserved_bytes = snapshot.remaining_bytes / 2;
    snapshot.remaining_bytes -= reserved_bytes;
    let start_time = Instant::now();
    let result = other_requests
        .into_iter()
        .take_while(|_| start_time.elapsed() < timeout)
        .try_for_each(|request| visit_request(snapshot, request.clone()));
    snapshot.remaining_bytes += reserved_bytes;
    match result {
        Err(ReadError::Lookup(LookupError::TooLarge)) => Ok(()),
        result => result,
    }
}

/// Reads every roster, because a client's own decide from which leaves it derives the others.
fn visit_rosters(snapshot: &mut Snapshot) -> Result<(), ReadError> {
    let mut sequences = BTreeSet::new();
    for (_, entry) in snapshot.find_leaves(&[Key::RosterChanges])? {
        if let Entry::RosterChange {
            sequence,
            snapshot_sequence,
            ..
        } = entry
        {
            sequences.insert(snapshot_sequence.min(sequence));
        }
    }
    let keys = sequences
        .into_iter()
        .map(|sequence| Key::RosterSnapshot { sequence });
    snapshot.find_leaves(&Vec::from_iter(keys)).map(drop)
}

/// Like a mirror's files, it is trusted for nothing. Clones share the ranges.
#[derive(Clone)]
pub struct PartialCopy {
    files: Arc<StoredRanges>,
    head: Arc<Head>,
    cache: Arc<Cache>,
}

impl PartialCopy {
    fn new(files: StoredRanges) -> Result<Self, ReadError> {
        Ok(Self {
            head: Head::from_bytes(&files.head)?.into(),
            files: files.into(),
            cache: Arc::default(),
        })
    }

    /// Copies what `requests` need from `source`, and reuses the ranges of `previous`. It has no timeout
    /// of its own. Dropping the future ends its requests.
    pub async fn fetch_ranges(
        http: &HttpClient,
        source: &SourceLocation,
        requests: Vec<BundleRequest>,
        previous: Option<&Self>,
    ) -> Result<Self, ReadError> {
        let cancellation = CancellationToken::new();
        let _guard = cancellation.clone().drop_guard();
        let files: Arc<dyn FileSource> = match source {
            SourceLocation::Directory(path) => {
                Arc::new(DirectoryFiles(path.join(EVIDENCE_DIRECTORY)))
            }
            SourceLocation::Http(url) => Arc::new(HttpFiles {
                http: http.clone(),
                url: url.join(EVIDENCE_DIRECTORY),
                runtime: tokio::runtime::Handle::current(),
                received_bytes: BufferBudget::default().create_counter(),
                cancellation,
            }),
            SourceLocation::Invalid(_) => {
                return Err(io::Error::other("no request was sent").into());
            }
        };
        let previous = previous.map(|copy| copy.files.clone());
        let task = tokio::task::spawn_blocking(move || {
            match previous.map(|previous| Self::record_ranges(&files, &requests, previous)) {
                // The corrupt range may be one of `previous`.
                None | Some(Err(ReadError::Corrupt(_))) => {
                    Self::record_ranges(&files, &requests, Arc::default())
                }
                Some(result) => result,
            }
        });
        task.await.map_err(io::Error::other)?
    }

    fn record_ranges(
        files: &Arc<dyn FileSource>,
        requests: &[BundleRequest],
        previous: Arc<StoredRanges>,
    ) -> Result<Self, ReadError> {
        let head_bytes = files.read_head()?;
        let head = Arc::new(Head::from_bytes(&head_bytes)?);
        let size = head.get_size();
        let recorder = Arc::new(Recorder {
            source: Snapshot::new(files.clone(), head.clone(), Arc::default()).into(),
            previous,
            recorded: Mutex::new(StoredRanges {
                head: head_bytes.into(),
                tree_size: size,
                ranges: BTreeMap::new(),
            }),
        });
        let mut snapshot = Snapshot::new(recorder.clone(), head, Arc::default());
        visit_requests(&mut snapshot, requests, EARLIER_RELEASES_TIMEOUT)?;
        visit_rosters(&mut snapshot)?;
        let recent_indexes = (size.saturating_sub(MAX_LAG_LEAF_COUNT + 1)..size)
            .step_by(1 << HASH_LEVEL_HEIGHT)
            .chain(size.checked_sub(1));
        let indexes = snapshot
            .leaf_locations
            .keys()
            .copied()
            .chain(recent_indexes);
        snapshot.read_ranges(&list_groups(indexes, size))?;
        Self::new(std::mem::take(&mut recorder.recorded.lock()))
    }

    /// It blocks.
    pub fn read_file(path: &Path) -> Result<Self, ReadError> {
        Self::new(decode(&fs_err::read(path)?)?)
    }

    /// It blocks.
    pub fn write_file(&self, path: &Path) -> io::Result<()> {
        hearth_io::fs::write_durable(path, &encode(&*self.files))
    }

    /// Returns the size of the checkpoint.
    pub fn get_size(&self) -> u64 {
        self.head.get_size()
    }

    /// It blocks.
    pub fn assemble_bundle(&self, request: &BundleRequest) -> Result<Bundle, ReadError> {
        Snapshot::new(self.files.clone(), self.head.clone(), self.cache.clone())
            .assemble_bundle(request)
    }

    /// Routes [`BUNDLE_PATH`] to the latest value of `copies`.
    pub fn create_router(copies: watch::Receiver<Option<Self>>) -> Router {
        Router::new()
            .route(BUNDLE_PATH, post(serve_bundle))
            .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
            .with_state((copies, Arc::new(Semaphore::new(MAX_ASSEMBLY_COUNT))))
    }
}

/// A refusal has status 404, because unlike a mirror that is behind, a peer does not catch up soon.
async fn serve_bundle(
    State((copies, permits)): State<(watch::Receiver<Option<PartialCopy>>, Arc<Semaphore>)>,
    body: Bytes,
) -> Result<Bytes, HttpError> {
    let request: BundleRequest = decode(&body).map_err(HttpError::bad_request)?;
    let copy = copies.borrow().clone();
    let copy = copy.ok_or_else(|| HttpError::not_found("this peer holds no evidence"))?;
    let permit = permits.acquire_owned().await;
    let task = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        Ok::<_, ReadError>(encode_answer(&copy.assemble_bundle(&request)?)?)
    });
    let result = task.await.map_err(HttpError::internal)?;
    result.map_err(HttpError::not_found)
}

#[cfg(test)]
mod tests {
    use hearth_core::DrawPolicy;
    use hearth_verify::{ClientState, Policy, Query, Verifier};

    use super::*;
    use crate::fixture::{TestLog, create_recipe, get_channel, parse_name};

    fn create_request(log: &TestLog, names: &[String]) -> BundleRequest {
        let query = Query::new(get_channel(), names.iter().map(|name| parse_name(name)));
        let policy = Policy::get_builtin("default").unwrap();
        Verifier::new(log.genesis.clone(), policy, ClientState::default(), query).create_request()
    }

    async fn copy_log(
        log: &TestLog,
        names: &[String],
        previous: Option<&PartialCopy>,
    ) -> (PartialCopy, tempfile::TempDir) {
        let directory = tempfile::tempdir().unwrap();
        log.write_mirror(directory.path());
        let http = hearth_io::build_client(&Default::default()).unwrap();
        let source = SourceLocation::Directory(directory.path().to_owned());
        let copy =
            PartialCopy::fetch_ranges(&http, &source, vec![create_request(log, names)], previous);
        (copy.await.unwrap(), directory)
    }

    #[tokio::test]
    async fn copy_gives_the_mirrors_bundle_for_each_subset_and_each_known_checkpoint() {
        let mut log = TestLog::new(4, DrawPolicy::DEFAULT);
        let names = Vec::from_iter((0..60).map(|index| format!("package-{index}")));
        let recipes = Vec::from_iter(names.iter().map(|name| create_recipe(name, &[])));
        log.publish_release(&recipes);
        let installed_names = [&names[..40], &["removed".to_owned()]].concat();
        let (previous, _) = copy_log(&log, &installed_names, None).await;
        for (recipe, weight) in recipes.iter().zip(1..) {
            log.build_recipe(recipe);
            log.change_weights(0..4, weight);
        }
        log.publish_advisory("package-0", true);
        let (copy, directory) = copy_log(&log, &installed_names, Some(&previous)).await;
        let path = directory.path().join("copy");
        copy.write_file(&path).unwrap();
        let copy = PartialCopy::read_file(&path).unwrap();
        assert!(copy.get_size() > 256, "expected three levels of hashes");
        for known_size in 0..=copy.get_size() {
            let start = known_size as usize % 38;
            let mut request = create_request(&log, &names[start..start + known_size as usize % 3]);
            request.known_size = known_size;
            request.known_rosters = vec![(1, known_size as u32 % 50)];
            let mut mirror = Snapshot::open(directory.path()).unwrap();
            let expected = mirror.assemble_bundle(&request).unwrap();
            assert!(
                copy.assemble_bundle(&request).unwrap() == expected,
                "{known_size}"
            );
        }
        let mut request = create_request(&log, &names[50..51]);
        assert!(matches!(
            copy.assemble_bundle(&request),
            Err(ReadError::Io(_))
        ));
        request.known_size = u64::MAX;
        assert!(matches!(
            copy.assemble_bundle(&request),
            Err(ReadError::Behind { .. })
        ));
    }

    #[test]
    fn the_timeout_omits_earlier_releases_and_never_the_latest() {
        let mut log = TestLog::new(4, DrawPolicy::DEFAULT);
        log.publish_release(&[create_recipe("old", &[])]);
        log.publish_release(&[create_recipe("new", &[])]);
        let directory = tempfile::tempdir().unwrap();
        log.write_mirror(directory.path());
        let mut requests = ["new", "old"].map(|name| create_request(&log, &[name.to_owned()]));
        requests[1].release_sequence = Some(1);
        let count_leaves = |requests: &[BundleRequest], timeout| {
            let mut snapshot = Snapshot::open(directory.path()).unwrap();
            visit_requests(&mut snapshot, requests, timeout).unwrap();
            snapshot.leaf_locations.len()
        };
        let latest_count = count_leaves(&requests[..1], Duration::MAX);
        assert_eq!(count_leaves(&requests, Duration::ZERO), latest_count);
        assert!(count_leaves(&requests, Duration::MAX) > latest_count);
    }

    #[tokio::test]
    async fn corrupt_ranges_of_the_previous_copy_are_replaced() {
        let mut log = TestLog::new(4, DrawPolicy::DEFAULT);
        let names = ["app".to_owned()];
        log.publish_release(&[create_recipe("app", &[])]);
        let (mut previous, _) = copy_log(&log, &names, None).await;
        let ranges = &mut Arc::get_mut(&mut previous.files).unwrap().ranges;
        ranges.values_mut().for_each(|bytes| bytes.fill(7));
        let request = create_request(&log, &names);
        assert!(previous.assemble_bundle(&request).is_err());
        let (copy, _) = copy_log(&log, &names, Some(&previous)).await;
        assert!(copy.assemble_bundle(&request).is_ok());
    }
}
