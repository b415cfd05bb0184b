//! Deltas against an unpacked tree, from real servers and from mock sources.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use hearth_blob::{
    BlobDirectory, Durability, FRAME_BYTES, Tree, get_blob_path, get_header_size, hash_path,
    unpack_nar,
};
use hearth_core::{BlobId, BlobRef};
use hearth_io::{CancellationToken, Listener, build_client, remove_tree};
use hearth_transfer::server::BlobServer;
use hearth_transfer::{
    BASE_HEADER, DeltaBase, Destination, FetchOptions, Fetcher, REPEATS_HEADER, Source,
    SourceReport,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fault {
    None,
    IgnoresBase,
    /// A caching proxy, which asks its upstream server for whole responses.
    RemovesRange,
    /// A proxy that answers 502 in place of a delta.
    RejectsDeltas,
    UsesOtherBase(BlobId),
    FlipsMiddleByte,
    Truncates,
    DeclaresOversizedDelta,
    SendsDecompressionBomb,
    NamesBlockPastBase,
    ListsWrongRepeats,
}

async fn apply_fault(
    fault: Fault,
    header_size: usize,
    mut request: Request,
    next: Next,
) -> Response {
    let headers = request.headers_mut();
    match (fault, headers.get_mut(BASE_HEADER)) {
        (Fault::UsesOtherBase(id), Some(value)) => *value = id.to_string().parse().unwrap(),
        (Fault::RemovesRange, _) => drop(headers.remove("range")),
        (Fault::IgnoresBase, _) => drop(headers.remove(BASE_HEADER)),
        _ => {}
    }
    let response = next.run(request).await;
    if fault == Fault::ListsWrongRepeats && response.headers().contains_key(REPEATS_HEADER) {
        return ([(REPEATS_HEADER, "50,51")], response).into_response();
    }
    if response.status() != StatusCode::IM_USED
        || matches!(
            fault,
            Fault::None | Fault::RemovesRange | Fault::ListsWrongRepeats
        )
    {
        return response;
    }
    let body = axum::body::to_bytes(response.into_body(), usize::MAX).await;
    let mut header = body.unwrap().to_vec();
    let mut entries = header.split_off(header_size);
    let middle_index = entries.len() / 2;
    let encode_entry = |delta: &[u8]| [&(delta.len() as u32).to_le_bytes(), delta].concat();
    match fault {
        Fault::RejectsDeltas => return StatusCode::BAD_GATEWAY.into_response(),
        Fault::FlipsMiddleByte => entries[middle_index] ^= 1,
        Fault::Truncates => entries.truncate(middle_index),
        Fault::DeclaresOversizedDelta => entries[..4].fill(u8::MAX),
        Fault::SendsDecompressionBomb => {
            let bomb = zstd::bulk::compress(&vec![0; 64 << 20], 1).unwrap();
            entries = encode_entry(&[vec![0], bomb].concat());
        }
        Fault::NamesBlockPastBase => entries = encode_entry(&[1, 255, 255, 255, 255]),
        _ => {}
    }
    (StatusCode::IM_USED, [header, entries].concat()).into_response()
}

fn create_random_bytes(seed: usize, size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    blake3::Hasher::new()
        .update(&seed.to_le_bytes())
        .finalize_xof()
        .fill(&mut bytes);
    bytes
}

/// A base of ten incompressible files, and a target that has them in reverse order, each with 2% of
/// new bytes inserted.
struct Fixture {
    root: tempfile::TempDir,
    directory: BlobDirectory,
    base: DeltaBase,
    target: BlobRef,
}

impl Fixture {
    fn new(size: usize) -> Self {
        let root = tempfile::tempdir().unwrap();
        let directory =
            BlobDirectory::open(root.path().join("mirror"), Durability::Unsynced).unwrap();
        let create_nar = |create_contents: &dyn Fn(usize) -> Vec<u8>| {
            let files = (0..10).map(|index| {
                (
                    index.to_string(),
                    Tree::from_contents(create_contents(index)),
                )
            });
            let others = [
                ("empty".into(), Tree::from_contents("")),
                ("link".into(), Tree::Symlink { target: "0".into() }),
            ];
            Tree::from_entries(files.chain(others)).to_nar()
        };
        let base_nar = create_nar(&|index| create_random_bytes(index, size / 10));
        let target_nar = create_nar(&|index| {
            let mut contents = create_random_bytes(9 - index, size / 10);
            contents.splice(
                size / 30..size / 30,
                create_random_bytes(10 + index, size / 500),
            );
            contents
        });
        let base = DeltaBase {
            blob: directory.insert_nar(&base_nar).unwrap(),
            path: root.path().join("base"),
        };
        unpack_nar(&base_nar, &base.path).unwrap();
        let target = directory.insert_nar(&target_nar).unwrap();
        Self {
            root,
            directory,
            base,
            target,
        }
    }

    /// Returns the URL of a server that ends with the test's runtime.
    fn start_server(&self, fault: Fault) -> String {
        let header_size = get_header_size(self.target.size);
        let router = BlobServer::with_deltas(self.directory.clone(), 64 << 20, Arc::new(()))
            .create_router()
            .layer(from_fn(move |request, next| {
                apply_fault(fault, header_size, request, next)
            }));
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let url = listener.get_url();
        tokio::spawn(listener.serve(router, CancellationToken::new()));
        url
    }

    fn get_target_path(&self) -> PathBuf {
        self.root.path().join("target")
    }

    /// Fetches the target from `location` alone, and checks the tree.
    async fn fetch_target(&self, location: &str) -> SourceReport {
        let fetcher = create_fetcher(location);
        let path = self.get_target_path();
        let jobs = vec![(self.target, Destination::Path(path.clone()))];
        let bases = HashMap::from([(self.target, self.base.clone())]);
        fetcher
            .fetch_many_with_bases(jobs, bases, drop)
            .await
            .unwrap();
        assert_eq!(hash_path(&path).unwrap(), self.target);
        remove_tree(&path).unwrap();
        fetcher.get_source_reports().remove(0)
    }

    fn compute_percent(&self, report: &SourceReport) -> u64 {
        report.byte_count * 100 / self.target.size
    }
}

fn create_fetcher(location: &str) -> Fetcher {
    // The mock sources buffer each response.
    let options = FetchOptions {
        stall_timeout: Duration::from_secs(60),
        retry_window: Duration::from_secs(60),
        ..FetchOptions::default()
    };
    let http = build_client(&Default::default()).unwrap();
    Fetcher::with_options(http, vec![Source::parse(location)], options)
}

#[tokio::test]
async fn moved_content_is_not_sent_for_one_frame_several_frames_or_ranges() {
    for size in [100_000, 5 * FRAME_BYTES, 40 * FRAME_BYTES] {
        let fixture = Fixture::new(size);
        let url = fixture.start_server(Fault::None);
        // A slow server sends stored frames while it fills its cache.
        fixture.fetch_target(&url).await;
        let report = fixture.fetch_target(&url).await;
        assert!(fixture.compute_percent(&report) < 3, "{size}: {report:?}");
        assert_eq!(report.failure, None);
    }
}

#[tokio::test]
async fn ranges_of_deltas_pass_a_proxy_that_removes_the_range_header() {
    let fixture = Fixture::new(34 * FRAME_BYTES);
    let url = fixture.start_server(Fault::RemovesRange);
    fixture.fetch_target(&url).await;
    let report = fixture.fetch_target(&url).await;
    assert!(fixture.compute_percent(&report) < 3, "{report:?}");
    assert_eq!(report.failure, None);
}

#[tokio::test]
async fn invalid_delta_is_reported_and_the_same_source_sends_stored_frames() {
    let fixture = Fixture::new(3 * FRAME_BYTES);
    // The content of the base, at other offsets.
    let base_nar = fixture.directory.read_nar(fixture.base.blob, Vec::new());
    let other_nar = Tree::from_contents(base_nar.unwrap()).to_nar();
    let other_base = fixture.directory.insert_nar(&other_nar).unwrap();
    for fault in [
        Fault::UsesOtherBase(other_base.id),
        Fault::FlipsMiddleByte,
        Fault::Truncates,
        Fault::DeclaresOversizedDelta,
        Fault::SendsDecompressionBomb,
        Fault::NamesBlockPastBase,
    ] {
        let report = fixture.fetch_target(&fixture.start_server(fault)).await;
        assert_eq!(report.corrupt_count, 1, "{fault:?}: {report:?}");
        let expected_range = match fault {
            // The frames before the fault are kept.
            Fault::FlipsMiddleByte | Fault::Truncates => 30..70,
            _ => 99..101,
        };
        let percent = fixture.compute_percent(&report);
        assert!(expected_range.contains(&percent), "{fault:?}: {percent}%");
    }
}

#[tokio::test]
async fn damaged_or_missing_base_is_no_failure_of_the_source() {
    let fixture = Fixture::new(3 * FRAME_BYTES);
    let url = fixture.start_server(Fault::None);
    let file = fixture.base.path.join("5");
    fs_err::copy(fixture.base.path.join("4"), fixture.get_target_path()).unwrap();
    fs_err::rename(fixture.get_target_path(), &file).unwrap();
    for removed_path in [None, Some(&file), Some(&fixture.base.path)] {
        removed_path.inspect(|path| remove_tree(path).unwrap());
        let report = fixture.fetch_target(&url).await;
        assert_eq!(report.failure, None);
        assert!(fixture.compute_percent(&report) > 30, "{report:?}");
    }
}

#[tokio::test]
async fn source_without_deltas_or_without_the_base_sends_the_whole_blob() {
    let fixture = Fixture::new(3 * FRAME_BYTES);
    let check_source = async |location: &str| {
        let report = fixture.fetch_target(location).await;
        assert_eq!(report.corrupt_count, 0);
        assert!(fixture.compute_percent(&report) >= 99, "{report:?}");
    };
    check_source(fixture.directory.get_root().to_str().unwrap()).await;
    check_source(&fixture.start_server(Fault::IgnoresBase)).await;
    check_source(&fixture.start_server(Fault::RejectsDeltas)).await;
    let base_path = fixture.directory.get_path(fixture.base.blob.id);
    let mut stored = fs_err::read(&base_path).unwrap();
    stored[FRAME_BYTES] ^= 1;
    fs_err::write(&base_path, stored).unwrap();
    check_source(&fixture.start_server(Fault::None)).await;
    fs_err::remove_file(base_path).unwrap();
    check_source(&fixture.start_server(Fault::None)).await;
}

#[tokio::test]
async fn identical_files_are_sent_once_unless_the_source_lists_wrong_frames() {
    let mut fixture = Fixture::new(1000);
    let file = Tree::from_contents(create_random_bytes(0, 1_000_000));
    let tree = Tree::from_entries((0..80).map(|index| (index.to_string(), file.clone())));
    fixture.target = fixture.directory.insert_nar(&tree.to_nar()).unwrap();
    let http = build_client(&Default::default()).unwrap();
    // The cancelled read-ahead can have up to 32 MiB.
    for (fault, expected_range) in [(Fault::None, 1..45), (Fault::ListsWrongRepeats, 100..145)] {
        let url = fixture.start_server(fault);
        let blob_url = format!("{url}/{}", get_blob_path(fixture.target.id));
        let wait_for_scan = async {
            let send_request = || http.get(&blob_url).header("range", "bytes=0-0").send();
            while !send_request()
                .await
                .unwrap()
                .headers()
                .contains_key(REPEATS_HEADER)
            {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), wait_for_scan)
            .await
            .unwrap();
        let fetcher = create_fetcher(&url);
        let nar = fetcher.fetch_nar(fixture.target).await.unwrap();
        assert_eq!(BlobRef::from_nar(&nar), fixture.target);
        assert_eq!(fetcher.get_verified_bytes(), fixture.target.size);
        let report = fetcher.get_source_reports().remove(0);
        assert!(
            expected_range.contains(&fixture.compute_percent(&report)),
            "{report:?}"
        );
        assert_eq!(report.failure, None);
    }
}

#[tokio::test]
async fn copy_of_the_stored_form_ignores_the_base() {
    let fixture = Fixture::new(100_000);
    let copy = BlobDirectory::open(fixture.get_target_path(), Durability::Unsynced).unwrap();
    let destination = Destination::Directory(copy.clone());
    let base = fixture.base.clone();
    let fetcher = create_fetcher(&fixture.start_server(Fault::None));
    fetcher
        .fetch_with_base(fixture.target, destination, Some(base))
        .await
        .unwrap();
    assert_eq!(copy.verify(fixture.target.id).unwrap(), fixture.target);
}

#[tokio::test]
async fn deltas_are_not_cacheable_and_need_a_range_of_whole_frames() {
    let fixture = Fixture::new(100_000);
    let url = format!(
        "{}/{}",
        fixture.start_server(Fault::None),
        get_blob_path(fixture.target.id)
    );
    let http = build_client(&Default::default()).unwrap();
    let create_request = || {
        http.get(&url)
            .header(BASE_HEADER, fixture.base.blob.id.to_string())
    };
    let response = create_request().send().await.unwrap();
    assert_eq!(response.status(), StatusCode::IM_USED);
    assert_eq!(response.headers()["cache-control"], "no-store");
    let response = create_request().header("range", "bytes=0-999").send().await;
    assert_eq!(response.unwrap().status(), StatusCode::PARTIAL_CONTENT);
    let response = http.get(&url).header(BASE_HEADER, "invalid").send().await;
    let response = response.unwrap();
    assert_eq!(response.status(), StatusCode::OK);
    assert_eq!(response.headers()["vary"], BASE_HEADER);
}
