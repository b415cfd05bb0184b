//! Volunteers' caches in front of one mirror, some of them faulty.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use futures::future::join_all;
use futures::{StreamExt, stream};
use hearth_api::caches::{AccessKey, CACHE_PROBE_PATH, CacheEntry};
use hearth_blob::{BlobDirectory, Durability, Tree, get_blob_path, hash_path};
use hearth_core::{BlobRef, OperatorId, PublicKey, SecretKey};
use hearth_io::{CancellationToken, HttpClient, Listener, build_client};
use hearth_mirror::cache::{VolunteerCache, VolunteerLimits};
use hearth_transfer::server::BlobServer;
use hearth_transfer::*;
use parking_lot::Mutex;
use tower::ServiceExt;

const LIMITS: VolunteerLimits = VolunteerLimits {
    max_bytes: 1 << 30,
    memory_cache_bytes: 1 << 20,
    max_monthly_bytes: u64::MAX,
};
const PLACEMENT: PlacementKey = PlacementKey(7);
/// Tells a hang from a bounded wait.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, Clone, Copy, Default, PartialEq)]
enum Fault {
    #[default]
    None,
    Stalls,
    StallsMidstream,
    /// 10 kB/s, which a mirror's minimum rate would allow.
    Trickles,
    /// 100 kB/s, which is one of 40 responses on an uplink of 32 Mbit/s.
    SharesUplink,
    Corrupts,
    Answers(StatusCode),
    /// Longer than a builder waits for a fill at the first cache.
    Delays,
}

#[derive(Default)]
struct Server {
    fault: Mutex<Fault>,
    request_count: AtomicU64,
    sent_bytes: AtomicU64,
}

async fn apply_fault(State(server): State<Arc<Server>>, request: Request, next: Next) -> Response {
    server.request_count.fetch_add(1, Relaxed);
    let fault = *server.fault.lock();
    match fault {
        Fault::Stalls => std::future::pending().await,
        Fault::Delays => tokio::time::sleep(Duration::from_secs(4)).await,
        Fault::Answers(status) => return status.into_response(),
        _ => {}
    }
    let (parts, body) = next.run(request).await.into_parts();
    let body = axum::body::to_bytes(body, usize::MAX).await;
    let mut bytes = body.unwrap().to_vec();
    let middle = bytes.len() / 2;
    server.sent_bytes.fetch_add(bytes.len() as u64, Relaxed);
    let fault = *server.fault.lock();
    let body = match fault {
        _ if parts.status != StatusCode::OK => bytes.into(),
        Fault::Stalls | Fault::StallsMidstream => {
            let prefix = stream::iter([io::Result::Ok(bytes[..middle].to_vec())]);
            Body::from_stream(prefix.chain(stream::pending()))
        }
        Fault::Trickles | Fault::SharesUplink => {
            let chunk_size = if fault == Fault::Trickles {
                1_000
            } else {
                10_000
            };
            Body::from_stream(stream::iter(bytes).chunks(chunk_size).then(async |chunk| {
                tokio::time::sleep(Duration::from_millis(100)).await;
                io::Result::Ok(chunk)
            }))
        }
        Fault::Corrupts => {
            bytes[middle] ^= 1;
            bytes.into()
        }
        _ => bytes.into(),
    };
    Response::from_parts(parts, body)
}

fn start_server(router: Router) -> (Arc<Server>, std::net::SocketAddr) {
    let server = Arc::new(Server::default());
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
    let address = listener.get_address();
    let layer = from_fn_with_state(server.clone(), apply_fault);
    tokio::spawn(listener.serve(router.layer(layer), CancellationToken::new()));
    (server, address)
}

struct Fleet {
    root: tempfile::TempDir,
    blobs: BlobDirectory,
    http: HttpClient,
    mirror: Arc<Server>,
    mirror_url: String,
    entries: Vec<CacheEntry>,
    /// In the order of `entries`.
    caches: Vec<Arc<Server>>,
}

impl Fleet {
    /// Starts one cache for each of `operators`. Their keys give them that order for [`PLACEMENT`],
    /// apart from the rule of distinct operators.
    fn start(operators: &[u32]) -> Self {
        let root = tempfile::tempdir().unwrap();
        let blobs = BlobDirectory::open(root.path().join("mirror"), Durability::Unsynced).unwrap();
        let (mirror, address) =
            start_server(BlobServer::new(blobs.clone(), 0, Arc::new(())).create_router());
        let mut fleet = Self {
            root,
            blobs,
            http: build_client(&Default::default()).unwrap(),
            mirror,
            mirror_url: format!("http://{address}"),
            entries: Vec::new(),
            caches: Vec::new(),
        };
        let keys = Vec::from_iter(
            (0..operators.len()).map(|index| SecretKey::from_seed([index as u8; 32])),
        );
        let identities = keys
            .iter()
            .zip(0..)
            .map(|(key, id)| CacheIdentity::new(&key.public_key(), OperatorId(id)));
        let order = CacheOrder::new(&Vec::from_iter(identities), PLACEMENT);
        let mut lists = Vec::new();
        for (index, &operator) in order.list_indexes().zip(operators) {
            let key = &keys[index];
            let fetcher = fleet.create_fetcher(ReaderRole::Cache);
            lists.push(fetcher.list.clone());
            let directory = fleet.root.path().join(index.to_string());
            let cache = VolunteerCache::open(&directory, key, fetcher, LIMITS).unwrap();
            let (server, address) = start_server(cache.create_router());
            fleet.caches.push(server);
            fleet.entries.push(CacheEntry {
                key: key.public_key(),
                access_key: AccessKey::derive_secret(key),
                operator: OperatorId(operator),
                host: address.ip(),
                port: address.port(),
            });
        }
        for (list, entry) in lists.iter().zip(&fleet.entries) {
            list.set_entries(
                &fleet.list_entries(entry.operator),
                &entry.key,
                entry.operator,
            );
        }
        fleet
    }

    fn list_entries(&self, reader: OperatorId) -> Vec<CacheEntry> {
        Vec::from_iter(
            self.entries
                .iter()
                .map(|entry| entry.derive_reader_entry(reader)),
        )
    }

    fn create_fetcher(&self, role: ReaderRole) -> VolunteerFetcher {
        VolunteerFetcher {
            list: VolunteerList::new(self.http.clone()),
            role,
            fallback: Fetcher::new(self.http.clone(), vec![Source::parse(&self.mirror_url)]),
        }
    }

    fn create_reader(&self, operator: u32) -> VolunteerFetcher {
        let reader = self.create_fetcher(ReaderRole::Builder);
        let operator = OperatorId(operator);
        reader.list.set_entries(
            &self.list_entries(operator),
            &PublicKey([255; 32]),
            operator,
        );
        reader
    }

    /// Inserts `size` incompressible bytes, of which any shorter blob's are a prefix.
    fn insert_blob(&self, size: usize) -> BlobRef {
        let mut contents = vec![0; size];
        blake3::Hasher::new().finalize_xof().fill(&mut contents);
        self.blobs
            .insert_nar(&Tree::from_contents(contents).to_nar())
            .unwrap()
    }

    /// Downloads and checks `blobs`, and returns the directory that has each under its index.
    async fn fetch_blobs(
        &self,
        reader: &VolunteerFetcher,
        blobs: &[(BlobRef, PlacementKey)],
        base: Option<DeltaBase>,
    ) -> Result<tempfile::TempDir, FetchError> {
        let directory = tempfile::tempdir_in(self.root.path()).unwrap();
        let get_path = |index: usize| directory.path().join(index.to_string());
        let jobs = blobs
            .iter()
            .enumerate()
            .map(|(index, &(blob, placement))| PlacedJob {
                blob,
                placement,
                destination: Destination::Path(get_path(index)),
                base: base.clone(),
            });
        let mut indexes = Vec::new();
        let fetch = reader.fetch_many(jobs.collect(), |index| indexes.push(index));
        tokio::time::timeout(TEST_TIMEOUT, fetch).await.unwrap()?;
        indexes.sort_unstable();
        assert!(indexes.into_iter().eq(0..blobs.len()));
        for (index, (blob, _)) in blobs.iter().enumerate() {
            assert_eq!(hash_path(&get_path(index)).unwrap(), *blob);
        }
        Ok(directory)
    }

    async fn fetch_blob(&self, reader: &VolunteerFetcher, blob: BlobRef) {
        self.fetch_blobs(reader, &[(blob, PLACEMENT)], None)
            .await
            .unwrap();
    }

    fn set_cache_faults(&self, fault: Fault) {
        for cache in &self.caches {
            *cache.fault.lock() = fault;
        }
    }

    fn list_request_counts(&self) -> Vec<u64> {
        Vec::from_iter(
            self.caches
                .iter()
                .map(|cache| cache.request_count.load(Relaxed)),
        )
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_share_the_mirrors_bytes_and_small_blobs_share_requests() {
    let fleet = Fleet::start(&[0, 1, 2, 3]);
    let blobs = Vec::from_iter(
        (0..60).map(|index| (fleet.insert_blob(1_000 + index), PlacementKey(index as u64))),
    );
    let total_bytes: u64 = blobs.iter().map(|(blob, _)| blob.size).sum();
    // The operator of this reader has the first cache, which fills from the others.
    fleet
        .fetch_blobs(&fleet.create_reader(0), &blobs, None)
        .await
        .unwrap();
    let cold_count: u64 = fleet.list_request_counts().iter().sum();
    for _ in 0..10 {
        fleet
            .fetch_blobs(&fleet.create_reader(9), &blobs, None)
            .await
            .unwrap();
    }
    let mirror_bytes = fleet.mirror.sent_bytes.load(Relaxed);
    assert!(
        mirror_bytes < 2 * total_bytes,
        "{mirror_bytes} of {total_bytes}"
    );
    let request_count = fleet.list_request_counts().iter().sum::<u64>() - cold_count;
    assert!(
        request_count < 300,
        "{request_count} requests for 600 downloads"
    );

    let previous_counts = fleet.list_request_counts();
    fleet
        .fetch_blobs(&fleet.create_reader(0), &blobs, None)
        .await
        .unwrap();
    let counts = fleet.list_request_counts();
    assert_eq!(
        (counts[0] - previous_counts[0], &counts[1..]),
        (1, &previous_counts[1..])
    );
}

/// An open bug: journal/cache-overload.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the closure took requests to")]
async fn a_cold_closure_of_small_blobs_takes_requests_to_few_caches() {
    let fleet = Fleet::start(&Vec::from_iter(0..8));
    let blobs = Vec::from_iter(
        (0..60).map(|index| (fleet.insert_blob(1_000 + index), PlacementKey(index as u64))),
    );
    let fetch_closure = async || {
        let reader = fleet.create_reader(9);
        fleet.fetch_blobs(&reader, &blobs, None).await.unwrap();
        fleet.list_request_counts()
    };
    let previous_counts = fetch_closure().await;
    let counts = fetch_closure().await;
    let pairs = counts.iter().zip(&previous_counts);
    let cache_count = pairs.filter(|(count, previous)| count > previous).count();
    assert!(
        cache_count <= 4,
        "the closure took requests to {cache_count} of 8 caches"
    );
}

/// An open bug: journal/cache-overload.md.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it depends on real time"]
#[should_panic(expected = "the reader asked the mirror")]
async fn a_cache_with_a_full_uplink_is_not_skipped() {
    let fleet = Fleet::start(&[0]);
    let blob = fleet.insert_blob(3_000_000);
    fleet.fetch_blob(&fleet.create_reader(9), blob).await;
    fleet.set_cache_faults(Fault::SharesUplink);
    fleet.mirror.request_count.store(0, Relaxed);
    fleet.fetch_blob(&fleet.create_reader(9), blob).await;
    let request_count = fleet.mirror.request_count.load(Relaxed);
    assert_eq!(request_count, 0, "the reader asked the mirror");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_version_arrives_as_a_delta() {
    let fleet = Fleet::start(&[0, 1]);
    let reader = fleet.create_reader(1);
    let base = fleet.insert_blob(100_000);
    let directory = fleet
        .fetch_blobs(&reader, &[(base, PLACEMENT)], None)
        .await
        .unwrap();
    let base = Some(DeltaBase {
        blob: base,
        path: directory.path().join("0"),
    });
    let previous_bytes = fleet.caches[1].sent_bytes.load(Relaxed);
    fleet
        .fetch_blobs(&reader, &[(fleet.insert_blob(101_000), PLACEMENT)], base)
        .await
        .unwrap();
    let byte_count = fleet.caches[1].sent_bytes.load(Relaxed) - previous_bytes;
    assert!((1_000..10_000).contains(&byte_count), "{byte_count}");
}

/// All six keys of one operator rank before the others.
#[tokio::test(flavor = "multi_thread")]
async fn faulty_caches_with_chosen_keys_send_no_reader_to_the_mirror() {
    let check_fault = async |fault| {
        let fleet = Fleet::start(&[7, 7, 7, 7, 7, 7, 0, 1, 2, 3]);
        let large = fleet.insert_blob(1_500_000);
        let small = [100, 200].map(|size| fleet.insert_blob(size));
        for cache in &fleet.caches[..6] {
            *cache.fault.lock() = fault;
        }
        let reader = fleet.create_reader(9);
        let blobs = [large, small[0], small[1]].map(|blob| (blob, PLACEMENT));
        for _ in 0..20 {
            fleet.fetch_blobs(&reader, &blobs, None).await.unwrap();
        }
        // Without the caches, the mirror would have sent it 20 times.
        let copy_count = fleet.mirror.sent_bytes.load(Relaxed) / large.size;
        assert!(copy_count <= 5, "{fault:?}: {copy_count}");
    };
    let statuses = [
        StatusCode::ACCEPTED,
        StatusCode::NOT_FOUND,
        StatusCode::TOO_MANY_REQUESTS,
        StatusCode::BAD_GATEWAY,
    ];
    let faults = [
        Fault::Stalls,
        Fault::StallsMidstream,
        Fault::Trickles,
        Fault::Corrupts,
    ];
    join_all(
        faults
            .into_iter()
            .chain(statuses.map(Fault::Answers))
            .map(check_fault),
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_demoted_cache_gets_only_probes_and_returns_once_it_passes_one() {
    let fleet = Fleet::start(&[0, 1]);
    let reader = fleet.create_reader(1);
    let blob = fleet.insert_blob(1_000);
    *fleet.caches[1].fault.lock() = Fault::Stalls;
    for _ in 0..20 {
        fleet.fetch_blob(&reader, blob).await;
    }
    let request_count = fleet.list_request_counts()[1];
    assert!((1..5).contains(&request_count), "{request_count}");
    *fleet.caches[1].fault.lock() = Fault::None;
    let wait_for_return = async {
        while fleet.caches[1].sent_bytes.load(Relaxed) < 20 * blob.size {
            fleet.fetch_blob(&reader, blob).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, wait_for_return)
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn every_download_ends_when_all_caches_are_lost_at_peak() {
    let fleet = Fleet::start(&Vec::from_iter(0..8));
    let blobs = Vec::from_iter((0..24).map(|index| {
        (
            fleet.insert_blob(30_000 * index + 1),
            PlacementKey(index as u64),
        )
    }));
    let readers = Vec::from_iter((4..12).map(|operator| fleet.create_reader(operator)));
    let lose_caches = async {
        while fleet.list_request_counts().iter().sum::<u64>() < 40 {
            tokio::task::yield_now().await;
        }
        for cache in &fleet.caches {
            *cache.fault.lock() = Fault::Stalls;
        }
    };
    let fetch_twice = async |reader| {
        for _ in 0..2 {
            fleet.fetch_blobs(reader, &blobs, None).await.unwrap();
        }
    };
    tokio::join!(lose_caches, join_all(readers.iter().map(fetch_twice)));
    let total_bytes: u64 = blobs.iter().map(|(blob, _)| blob.size).sum();
    assert!(fleet.mirror.sent_bytes.load(Relaxed) > 4 * total_bytes);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_seventh_attempt_goes_to_a_mirror_and_so_does_a_missing_blob() {
    let fleet = Fleet::start(&Vec::from_iter(0..10));
    let reader = fleet.create_reader(99);
    let blob = BlobRef::from_nar(b"absent");
    let result = fleet.fetch_blobs(&reader, &[(blob, PLACEMENT)], None).await;
    assert!(result.unwrap_err().is_missing());
    let mirror_count = fleet.mirror.request_count.load(Relaxed);
    assert!(mirror_count < 20, "{mirror_count}");

    for cache in &fleet.caches {
        *cache.fault.lock() = Fault::Answers(StatusCode::BAD_GATEWAY);
        cache.request_count.store(0, Relaxed);
    }
    fleet
        .fetch_blob(&fleet.create_reader(99), fleet.insert_blob(100))
        .await;
    assert_eq!(fleet.list_request_counts().iter().sum::<u64>(), 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn busy_caches_are_asked_again_instead_of_the_mirror() {
    let fleet = Fleet::start(&[0, 1]);
    let blob = fleet.insert_blob(1_000);
    for (operator, cache) in (0..).zip(&fleet.caches) {
        fleet.fetch_blob(&fleet.create_reader(operator), blob).await;
        cache.request_count.store(0, Relaxed);
    }
    fleet.set_cache_faults(Fault::Answers(StatusCode::TOO_MANY_REQUESTS));
    let mirror_count = fleet.mirror.request_count.load(Relaxed);
    let reader = fleet.create_reader(9);
    let end_overload = async {
        while fleet.list_request_counts()[1] < 3
            && fleet.mirror.request_count.load(Relaxed) == mirror_count
        {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        fleet.set_cache_faults(Fault::None);
    };
    tokio::join!(fleet.fetch_blob(&reader, blob), end_overload);
    assert_eq!(fleet.mirror.request_count.load(Relaxed), mirror_count);
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_fills_are_duplicated_only_within_the_budget() {
    let fleet = Fleet::start(&[0, 1]);
    *fleet.mirror.fault.lock() = Fault::Delays;
    let blobs = Vec::from_iter((0..12).map(|index| fleet.insert_blob(600_000 + index)));
    let fetch_blob = async |blob: &BlobRef| fleet.fetch_blob(&fleet.create_reader(1), *blob).await;
    join_all(blobs.iter().map(fetch_blob)).await;
    // Without a budget the second cache would request each blob from the mirror too.
    let request_count = fleet.mirror.request_count.load(Relaxed);
    assert!(request_count < 20, "{request_count} requests for 12 blobs");
}

#[tokio::test(flavor = "multi_thread")]
async fn caches_that_defer_every_request_are_left() {
    let check_status = async |status| {
        let fleet = Fleet::start(&[0, 1]);
        fleet.set_cache_faults(Fault::Answers(status));
        fleet
            .fetch_blob(&fleet.create_reader(9), fleet.insert_blob(100))
            .await;
        assert_eq!(fleet.mirror.request_count.load(Relaxed), 1);
    };
    join_all([StatusCode::ACCEPTED, StatusCode::TOO_MANY_REQUESTS].map(check_status)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_returns_to_the_caches_when_the_mirror_refuses_it() {
    let fleet = Fleet::start(&[0]);
    let blob = fleet.insert_blob(1_000);
    fleet.fetch_blob(&fleet.create_reader(9), blob).await;
    fleet.set_cache_faults(Fault::Answers(StatusCode::BAD_GATEWAY));
    *fleet.mirror.fault.lock() = Fault::Answers(StatusCode::TOO_MANY_REQUESTS);
    let mirror_count = fleet.mirror.request_count.load(Relaxed);
    let repair_cache = async {
        while fleet.mirror.request_count.load(Relaxed) == mirror_count {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        fleet.set_cache_faults(Fault::None);
    };
    let reader = fleet.create_reader(9);
    tokio::join!(fleet.fetch_blob(&reader, blob), repair_cache);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_declines_a_fill_is_asked_once() {
    let mut fleet = Fleet::start(&[0]);
    let limits = VolunteerLimits {
        max_monthly_bytes: 1_000,
        ..LIMITS
    };
    let directory = fleet.root.path().join("limited");
    let fetcher = fleet.create_fetcher(ReaderRole::Cache);
    let cache = VolunteerCache::open(&directory, &SecretKey::from_seed([0; 32]), fetcher, limits);
    let (server, address) = start_server(cache.unwrap().create_router());
    fleet.entries[0].port = address.port();
    fleet
        .fetch_blob(&fleet.create_reader(9), fleet.insert_blob(10_000))
        .await;
    assert_eq!(server.request_count.load(Relaxed), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_was_offline_fills_from_its_successor() {
    let fleet = Fleet::start(&[0, 1]);
    let blob = fleet.insert_blob(1_000);
    *fleet.caches[0].fault.lock() = Fault::Answers(StatusCode::BAD_GATEWAY);
    fleet.fetch_blob(&fleet.create_reader(1), blob).await;
    fleet.set_cache_faults(Fault::None);
    fleet.fetch_blob(&fleet.create_reader(0), blob).await;
    assert!(fleet.caches[0].sent_bytes.load(Relaxed) >= blob.size);
    assert_eq!(fleet.mirror.request_count.load(Relaxed), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pause_of_all_caches_sends_no_reader_to_the_mirror() {
    let fleet = Fleet::start(&[0]);
    let blob = fleet.insert_blob(1_000);
    let reader = fleet.create_reader(9);
    fleet.fetch_blob(&reader, blob).await;
    let request_count = fleet.list_request_counts()[0];
    fleet.set_cache_faults(Fault::Stalls);
    let end_pause = async {
        while fleet.list_request_counts()[0] == request_count {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        fleet.set_cache_faults(Fault::None);
    };
    tokio::join!(fleet.fetch_blob(&reader, blob), end_pause);
    fleet.fetch_blob(&reader, blob).await;
    assert_eq!(fleet.mirror.request_count.load(Relaxed), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_download_waits_for_an_offered_list() {
    let fleet = Fleet::start(&[0]);
    let [first_blob, second_blob] = [100, 200].map(|size| fleet.insert_blob(size));
    let reader = fleet.create_fetcher(ReaderRole::Builder);
    reader.list.expect_entries();
    fleet.fetch_blob(&reader, first_blob).await;
    assert_eq!(fleet.list_request_counts(), [0]);

    reader.list.expect_entries();
    let operator = OperatorId(9);
    let set_entries = async {
        let entries = fleet.list_entries(operator);
        reader
            .list
            .set_entries(&entries, &PublicKey([255; 32]), operator);
    };
    tokio::join!(biased; fleet.fetch_blob(&reader, second_blob), set_entries);
    assert!(fleet.caches[0].sent_bytes.load(Relaxed) > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_defers_the_whole_wait_is_checked_behind_a_slow_mirror() {
    let fleet = Fleet::start(&[0]);
    let blob = fleet.insert_blob(100);
    fleet.set_cache_faults(Fault::Answers(StatusCode::TOO_MANY_REQUESTS));
    *fleet.mirror.fault.lock() = Fault::Delays;
    let reader = fleet.create_reader(9);
    // Once the download has moved to the mirror, only a check sends requests to the cache.
    let wait_for_check = async {
        while fleet.mirror.request_count.load(Relaxed) == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let request_count = fleet.list_request_counts()[0];
        while fleet.list_request_counts()[0] == request_count {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let wait_for_check = tokio::time::timeout(TEST_TIMEOUT, wait_for_check);
    let (result, ()) = tokio::join!(wait_for_check, fleet.fetch_blob(&reader, blob));
    result.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_batch_is_repeated_as_a_batch() {
    let fleet = Fleet::start(&[0]);
    let blobs = Vec::from_iter((100..160).map(|size| (fleet.insert_blob(size), PLACEMENT)));
    let reader = fleet.create_reader(9);
    fleet.fetch_blobs(&reader, &blobs, None).await.unwrap();
    fleet.caches[0].request_count.store(0, Relaxed);
    fleet.set_cache_faults(Fault::Answers(StatusCode::TOO_MANY_REQUESTS));
    let end_overload = async {
        while fleet.list_request_counts()[0] < 2 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        fleet.set_cache_faults(Fault::None);
    };
    let (result, ()) = tokio::join!(fleet.fetch_blobs(&reader, &blobs, None), end_overload);
    result.unwrap();
    let request_count = fleet.list_request_counts()[0];
    assert!(request_count < 20, "{request_count} requests for 60 blobs");
}

#[tokio::test]
async fn a_busy_cache_fills_and_responds_only_for_other_caches() {
    let fleet = Fleet::start(&[]);
    let [stored, missing] = [100, 200].map(|size| fleet.insert_blob(size));
    let fetcher = fleet.create_fetcher(ReaderRole::Cache);
    let key = SecretKey::from_seed([0; 32]);
    let cache = VolunteerCache::open(&fleet.root.path().join("cache"), &key, fetcher, LIMITS);
    let cache = cache.unwrap();
    let wait_for_response = async |blob, operator, headers: &[(&str, &str)]| loop {
        let authorization = format_authorization(operator);
        let response = send_request_with_headers(&cache, blob, &authorization, headers).await;
        if response.status() != StatusCode::ACCEPTED {
            return response;
        }
    };
    let mut unread_responses = Vec::new();
    for operator in 0..MAX_CACHE_REQUEST_COUNT as u32 {
        unread_responses.push(wait_for_response(stored, operator, &[]).await);
    }
    let fill_header = ("priority", "u=5");
    for (headers, expected_status, expected_mirror_count) in [
        (vec![], 429, 1),
        (
            vec![fill_header, ("cache-control", "only-if-cached")],
            429,
            1,
        ),
        (vec![fill_header], 200, 2),
    ] {
        let response = wait_for_response(missing, 99, &headers).await;
        assert_eq!(response.status(), expected_status, "{headers:?}");
        let mirror_count = fleet.mirror.request_count.load(Relaxed);
        assert_eq!(mirror_count, expected_mirror_count, "{headers:?}");
        let body = axum::body::to_bytes(response.into_body(), usize::MAX).await;
        assert_eq!(body.unwrap().is_empty(), expected_status == 429);
    }
}

#[tokio::test]
async fn a_cache_with_a_full_link_fetches_a_popular_delta_base_once() {
    let fleet = Fleet::start(&[]);
    let [base, target] = [100_000, 101_000].map(|size| fleet.insert_blob(size));
    let fetcher = fleet.create_fetcher(ReaderRole::Cache);
    let key = SecretKey::from_seed([0; 32]);
    let cache = VolunteerCache::open(&fleet.root.path().join("cache"), &key, fetcher, LIMITS);
    let cache = cache.unwrap();
    let request_target = async |base: BlobRef| {
        let [id, size] = [base.id.to_string(), base.size.to_string()];
        let headers = [
            (BASE_HEADER, id.as_str()),
            ("hearth-delta-base-size", size.as_str()),
            ("hearth-placement", "7"),
        ];
        send_request_with_headers(&cache, target, &format_authorization(0), &headers).await
    };
    let mut unread_responses = Vec::new();
    for _ in 0..10 {
        while request_target(base).await.status() != StatusCode::OK {}
    }
    assert_eq!(fleet.mirror.request_count.load(Relaxed), 1);
    for _ in 0..10 {
        unread_responses.push(request_target(base).await);
    }
    let wait_for_delta = async {
        while request_target(base).await.status() != StatusCode::IM_USED {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, wait_for_delta)
        .await
        .unwrap();
    assert_eq!(fleet.mirror.request_count.load(Relaxed), 2);
}

/// Returns the header of `operator` for the cache whose key has a seed of zeros.
fn format_authorization(operator: u32) -> String {
    let secret = AccessKey::derive_secret(&SecretKey::from_seed([0; 32]));
    secret
        .derive_operator_key(OperatorId(operator))
        .format_header(OperatorId(operator))
}

async fn send_request(cache: &Arc<VolunteerCache>, blob: BlobRef, authorization: &str) -> Response {
    send_request_with_headers(cache, blob, authorization, &[]).await
}

async fn send_request_with_headers(
    cache: &Arc<VolunteerCache>,
    blob: BlobRef,
    authorization: &str,
    headers: &[(&str, &str)],
) -> Response {
    let mut request = Request::get(format!("/{}", get_blob_path(blob.id)))
        .header(AUTHORIZATION, authorization)
        .header("hearth-size", blob.size);
    for &(name, value) in headers {
        request = request.header(name, value);
    }
    let request = request.body(Body::empty()).unwrap();
    cache.create_router().oneshot(request).await.unwrap()
}

#[tokio::test]
async fn a_cache_fills_only_for_operators_that_receive_what_they_request() {
    let fleet = Fleet::start(&[]);
    let blobs = Vec::from_iter((0..30).map(|index| fleet.insert_blob(100_000 + index)));
    let open_cache = |name, max_monthly_bytes| {
        // The daily allowance is 25 kB, and the overdraft is 1.6 MB.
        let limits = VolunteerLimits {
            max_bytes: 1_600_000,
            max_monthly_bytes,
            ..LIMITS
        };
        let key = SecretKey::from_seed([0; 32]);
        let fetcher = fleet.create_fetcher(ReaderRole::Cache);
        VolunteerCache::open(&fleet.root.path().join(name), &key, fetcher, limits).unwrap()
    };
    let cache = open_cache("unlimited", u64::MAX);
    let wait_for_response = async |cache, blob, operator| loop {
        let response = send_request(cache, blob, &format_authorization(operator)).await;
        if response.status() != StatusCode::ACCEPTED {
            return response;
        }
    };
    let count_mirror_copies = || fleet.mirror.sent_bytes.load(Relaxed) / 100_000;

    for authorization in ["", &format_authorization(1).replace(" 1.", " 2.")] {
        let response = send_request(&cache, blobs[0], authorization).await;
        assert_eq!(response.status(), StatusCode::FORBIDDEN);
    }
    let probe = Request::get(CACHE_PROBE_PATH).body(Body::empty()).unwrap();
    let response = cache.create_router().oneshot(probe).await.unwrap();
    assert_eq!(response.status(), StatusCode::FORBIDDEN);
    assert_eq!(fleet.mirror.request_count.load(Relaxed), 0);

    for (index, &blob) in blobs.iter().enumerate() {
        let status = wait_for_response(&cache, blob, 1).await.status();
        assert_eq!(status.as_u16(), if index < 17 { 200 } else { 429 });
    }
    assert_eq!(count_mirror_copies(), 17);
    for &blob in &blobs[17..] {
        let body = wait_for_response(&cache, blob, 2).await.into_body();
        assert!(axum::body::to_bytes(body, usize::MAX).await.unwrap().len() > 100_000);
    }
    assert_eq!(count_mirror_copies(), 30);

    cache.set_suspended_operators([OperatorId(2)].into());
    for (operator, expected) in [(2, 403), (3, 200)] {
        let response = wait_for_response(&cache, blobs[29], operator).await;
        assert_eq!(response.status(), expected);
    }

    // The first fill counts against the limit, and the second would exceed it.
    let limited_cache = open_cache("limited", 150_000);
    for (blob, expected) in [(blobs[0], 200), (blobs[1], 429)] {
        let response = wait_for_response(&limited_cache, blob, 1).await;
        assert_eq!(response.status(), expected);
    }
    assert_eq!(count_mirror_copies(), 31);
}

#[tokio::test]
async fn a_cache_refuses_beyond_its_slots_and_its_monthly_limit_even_after_a_restart() {
    let fleet = Fleet::start(&[]);
    let blob = fleet.insert_blob(10_000);
    let directory = fleet.root.path().join("cache");
    let stored = fs_err::read(fleet.blobs.get_path(blob.id)).unwrap();
    let blobs = BlobDirectory::open(&directory, Durability::Unsynced).unwrap();
    blobs.insert_stored(blob, &stored).unwrap();
    let open_cache = || {
        let limits = VolunteerLimits {
            max_monthly_bytes: 2 * stored.len() as u64,
            ..LIMITS
        };
        let fetcher = fleet.create_fetcher(ReaderRole::Cache);
        VolunteerCache::open(&directory, &SecretKey::from_seed([0; 32]), fetcher, limits).unwrap()
    };
    let request_blob = async |cache: &Arc<VolunteerCache>| {
        send_request(cache, blob, &format_authorization(0)).await
    };
    let read_body =
        async |response: Response| axum::body::to_bytes(response.into_body(), usize::MAX).await;

    let cache = open_cache();
    let mut responses = Vec::new();
    for (operator, expected_count) in [(0, 24), (1, MAX_CACHE_REQUEST_COUNT)] {
        for _ in 0..MAX_CACHE_REQUEST_COUNT {
            responses.insert(
                0,
                send_request(&cache, blob, &format_authorization(operator)).await,
            );
        }
        responses.retain(|response| response.status() != StatusCode::TOO_MANY_REQUESTS);
        assert_eq!(responses.len(), expected_count);
    }
    assert_eq!(read_body(responses.pop().unwrap()).await.unwrap(), stored);
    assert_eq!(read_body(request_blob(&cache).await).await.unwrap(), stored);
    assert!(read_body(responses.pop().unwrap()).await.is_err());
    cache.save_usage().unwrap();
    let cache = open_cache();
    assert!(!cache.is_within_monthly_limit());
    assert_eq!(
        request_blob(&cache).await.status(),
        StatusCode::SERVICE_UNAVAILABLE
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn small_blobs_that_the_caches_hold_cost_no_request_to_a_mirror() {
    let fleet = Fleet::start(&[0, 1, 2, 3]);
    let create_job = |size| (fleet.insert_blob(size), PlacementKey(size as u64));
    let blobs = Vec::from_iter((1000..1020).map(create_job));
    let create_reader = || {
        let charter_url = fleet.mirror_url.clone();
        let mirror = Source::new(&fleet.mirror_url, SourceRole::Mirror { charter_url });
        VolunteerFetcher {
            fallback: Fetcher::new(fleet.http.clone(), vec![mirror]),
            ..fleet.create_reader(9)
        }
    };
    let fetch_blobs = async |reader| fleet.fetch_blobs(&reader, &blobs, None).await.unwrap();
    // Every cache gets every blob, from a reader of its own operator.
    for operator in 0..4 {
        fetch_blobs(fleet.create_reader(operator)).await;
    }
    let request_count = fleet.mirror.request_count.load(Relaxed);
    fetch_blobs(create_reader()).await;
    assert_eq!(fleet.mirror.request_count.load(Relaxed), request_count);
}

/// journal/bugs/mirror/starved_builders_demote_caches.md
#[tokio::test(flavor = "multi_thread")]
async fn a_reader_that_is_starved_of_cpu_demotes_no_cache() {
    let fleet = Fleet::start(&[0]);
    let blob = fleet.insert_blob(1_000_000);
    let mut reader = fleet.create_reader(9);
    fleet.fetch_blob(&reader, blob).await;
    // The reader's only thread stops for 1.1 s after its first request's timeout has started.
    let starve_reader = async {
        // The tasks that start the request run meanwhile, and the runtime polls no socket.
        for _ in 0..5 {
            tokio::spawn(async {}).await.unwrap();
        }
        std::thread::sleep(Duration::from_millis(1100));
    };
    reader.list = VolunteerList::new(build_client(&Default::default()).unwrap());
    let operator = OperatorId(9);
    let key = PublicKey([255; 32]);
    reader
        .list
        .set_entries(&fleet.list_entries(operator), &key, operator);
    let run_reader = async {
        tokio::spawn(starve_reader);
        fleet.fetch_blob(&reader, blob).await;
        *fleet.mirror.fault.lock() = Fault::Answers(StatusCode::NOT_FOUND);
        fleet.fetch_blobs(&reader, &[(blob, PLACEMENT)], None).await
    };
    let result = tokio::task::block_in_place(|| {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_all().build().unwrap().block_on(run_reader)
    });
    assert!(result.is_ok(), "a healthy cache was demoted");
}
