//! The fetcher and the blob routes, over sockets, against every kind of bad source.

mod common;
mod congestion;

use std::path::PathBuf;
use std::time::Duration;

use common::{Fault, Fixture, Server, create_fetcher, create_http_client};
use hearth_blob::{BlobError, FRAME_BYTES, Tree, get_blob_path, get_header_size, hash_path};
use hearth_core::{BlobId, BlobRef};
use hearth_transfer::{
    BATCH_PATH, Destination, Failure, FetchError, FetchOptions, Fetcher, MAX_BATCH_LENGTH, Source,
    SourceRole, format_batch_query, rank_mirrors,
};

const BAD_FAULTS: [Fault; 8] = [
    Fault::FlipsMiddleByte,
    Fault::FlipsLastByte,
    Fault::Disconnects,
    Fault::SendsEndlessZeros,
    Fault::Stalls,
    Fault::StallsMidstream,
    Fault::Trickles,
    Fault::Errors,
];
/// Enough frames for the blob to be fetched in ranges.
const SPLIT_BLOB_BYTES: usize = 70 * FRAME_BYTES;

/// No hedge interferes with request counts, however slow the machine is.
fn get_unhedged_options() -> FetchOptions {
    let timeout = Duration::from_secs(600);
    FetchOptions {
        min_hedge_delay: timeout,
        stall_timeout: timeout,
        retry_window: Duration::ZERO,
        ..FetchOptions::default()
    }
}

fn get_store_path(fixture: &Fixture, blob: BlobRef) -> PathBuf {
    fixture.root.path().join(format!("store/{}", blob.id))
}

fn count_store_entries(fixture: &Fixture) -> usize {
    fixture
        .root
        .path()
        .join("store")
        .read_dir()
        .unwrap()
        .count()
}

/// Unpacks `blobs`, checks the trees, and empties the store again.
async fn install_blobs(
    fixture: &Fixture,
    fetcher: &Fetcher,
    blobs: &[BlobRef],
) -> Result<(), FetchError> {
    let jobs = blobs
        .iter()
        .map(|&blob| (blob, Destination::Path(get_store_path(fixture, blob))));
    let mut finished_indexes = Vec::new();
    fetcher
        .fetch_many(jobs.collect(), |index| finished_indexes.push(index))
        .await?;
    finished_indexes.sort_unstable();
    assert_eq!(finished_indexes, Vec::from_iter(0..blobs.len()));
    for &blob in blobs {
        let path = get_store_path(fixture, blob);
        assert_eq!(hash_path(&path).unwrap(), blob);
        hearth_io::remove_tree(&path).unwrap();
    }
    assert_eq!(count_store_entries(fixture), 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn bypasses_each_kind_of_bad_source_and_reports_it() {
    let fixture = Fixture::new();
    let small_blobs = Vec::from_iter((1000..1020).map(|size| fixture.insert_blob(size)));
    let large_blob = [fixture.insert_blob(3 * FRAME_BYTES)];
    let options = FetchOptions {
        min_hedge_delay: Duration::from_millis(50),
        ..FetchOptions::default()
    };
    for fault in BAD_FAULTS {
        for blobs in [&small_blobs[..1], &small_blobs, &large_blob] {
            let fetcher = create_fetcher(&fixture.start_servers(&[fault, Fault::None]), options);
            install_blobs(&fixture, &fetcher, blobs).await.unwrap();
            let reports = fetcher.get_source_reports();
            assert!(
                reports[0].failure.is_some()
                    || reports[0].missing_count + reports[0].slow_count > 0,
                "{fault:?}: {reports:?}"
            );
            assert!(
                reports[1].byte_count > 0 && reports[1].corrupt_count == 0,
                "{fault:?}: {reports:?}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_no_failure_for_a_source_that_is_overtaken_before_its_timeout() {
    let fixture = Fixture::new();
    let blobs = Vec::from_iter((1000..1020).map(|size| fixture.insert_blob(size)));
    let options = FetchOptions {
        min_hedge_delay: Duration::from_millis(50),
        stall_timeout: Duration::from_secs(60),
        ..FetchOptions::default()
    };
    for blobs in [&blobs[..1], &blobs] {
        let fetcher = create_fetcher(
            &fixture.start_servers(&[Fault::Stalls, Fault::None]),
            options,
        );
        install_blobs(&fixture, &fetcher, blobs).await.unwrap();
        let report = fetcher.get_source_reports().remove(0);
        assert!(
            report.slow_count > 0 && report.failure.is_none(),
            "{report:?}"
        );
    }
}

#[tokio::test]
async fn asks_a_demoted_source_last() {
    let fixture = Fixture::new();
    let blob = fixture.insert_blob(100);
    let servers = fixture.start_servers(&[Fault::None; 2]);
    let fetcher = create_fetcher(&servers, get_unhedged_options());
    fetcher.demote_source(&Source::parse(&servers[0].url).location);
    fetcher.fetch_nar(blob).await.unwrap();
    let request_counts = Vec::from_iter(servers.iter().map(Server::get_request_count));
    assert_eq!(request_counts, [0, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_and_leaves_nothing_when_every_source_is_bad() {
    let fixture = Fixture::new();
    let timeout = Duration::from_millis(300);
    let options = FetchOptions {
        min_hedge_delay: timeout / 10,
        stall_timeout: timeout,
        retry_window: timeout,
        ..FetchOptions::default()
    };
    for size in [5000, 3 * FRAME_BYTES] {
        let faults = [
            Fault::FlipsLastByte,
            Fault::SendsEndlessZeros,
            Fault::Stalls,
            Fault::Trickles,
            Fault::Errors,
        ];
        let servers = fixture.start_servers(&faults);
        let blob = fixture.insert_blob(size);
        let error = install_blobs(&fixture, &create_fetcher(&servers, options), &[blob])
            .await
            .unwrap_err();
        let message = error.to_string();
        assert!(message.contains(&blob.id.to_string()), "{message}");
        assert!(
            servers.iter().all(|server| message.contains(&server.url)),
            "{message}"
        );
        assert_eq!(count_store_entries(&fixture), 0);
    }
}

#[tokio::test]
async fn refuses_a_blob_with_any_byte_flipped() {
    let fixture = Fixture::new();
    let blob = fixture.insert_blob(100);
    let path = fixture.directory.get_path(blob.id);
    let root = fixture.directory.get_root();
    let stored = std::fs::read(&path).unwrap();
    let source = Source::parse(root.to_str().unwrap());
    let fetcher = Fetcher::new(create_http_client(), vec![source]);
    for offset in 0..stored.len() {
        let mut damaged = stored.clone();
        damaged[offset] ^= 0x20;
        std::fs::write(&path, damaged).unwrap();
        let Err(FetchError::Unavailable { failures, .. }) =
            install_blobs(&fixture, &fetcher, &[blob]).await
        else {
            panic!("the flip at offset {offset} was not refused");
        };
        assert!(matches!(failures[0].failure, Failure::Corrupt(_)));
        assert_eq!(count_store_entries(&fixture), 0);
    }
    std::fs::write(&path, stored).unwrap();
    install_blobs(
        &fixture,
        &fetcher,
        &[blob, fixture.insert_blob(SPLIT_BLOB_BYTES)],
    )
    .await
    .unwrap();
}

#[tokio::test]
async fn refuses_an_authentic_but_unsafe_archive_without_blaming_the_source() {
    let fixture = Fixture::new();
    let tree = Tree::from_entries([("../escaped", Tree::from_contents("data"))]);
    let blob = fixture.directory.insert_nar(&tree.to_nar()).unwrap();
    let fetcher = create_fetcher(
        &fixture.start_servers(&[Fault::None]),
        get_unhedged_options(),
    );
    let error = install_blobs(&fixture, &fetcher, &[blob])
        .await
        .unwrap_err();
    assert!(
        matches!(
            error,
            FetchError::Destination {
                source: BlobError::InvalidNar(_),
                ..
            }
        ),
        "{error:?}"
    );
    assert_eq!(count_store_entries(&fixture), 0);
    assert_eq!(fetcher.get_source_reports()[0].failure, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn resumes_from_a_copy_that_is_compressed_differently() {
    let fixture = Fixture::new();
    let other = Fixture::new();
    let target = Fixture::new();
    let text: String = (0..500_000u64)
        .map(|number| format!("{}\n", number * number % 9973))
        .collect();
    let nar = Tree::from_contents(text).to_nar();
    let blob = fixture.directory.insert_nar(&nar).unwrap();
    let mut stored = std::fs::read(fixture.directory.get_path(blob.id)).unwrap();
    stored.truncate(get_header_size(blob.size));
    for (frame_index, contents) in nar.chunks(FRAME_BYTES).enumerate() {
        let frame = zstd::encode_all(contents, -20).unwrap();
        let fields = [frame.len() as u32, crc32fast::hash(&frame)].map(u32::to_le_bytes);
        stored[24 + 40 * frame_index..][..8].copy_from_slice(fields.as_flattened());
        stored.extend(frame);
    }
    other.directory.insert_stored(blob, &stored).unwrap();
    let servers = [
        Server::start(&fixture.directory, Fault::FlipsLastByte),
        Server::start(&other.directory, Fault::None),
    ];
    let fetcher = create_fetcher(&servers, get_unhedged_options());
    fetcher
        .fetch_to_directory(blob, &target.directory)
        .await
        .unwrap();
    assert!(target.directory.read_nar(blob, Vec::new()).unwrap() == nar);
    assert!(
        fetcher
            .get_source_reports()
            .iter()
            .all(|report| report.byte_count > 0)
    );
    assert_eq!(
        fetcher.get_verified_bytes(),
        blob.size,
        "no frame is fetched twice"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn splits_a_large_blob_between_sources() {
    let fixture = Fixture::new();
    let blob = fixture.insert_blob(SPLIT_BLOB_BYTES);
    for faults in [[Fault::None, Fault::StaticFiles], [Fault::IgnoresRanges; 2]] {
        let fetcher = create_fetcher(&fixture.start_servers(&faults), get_unhedged_options());
        install_blobs(&fixture, &fetcher, &[blob]).await.unwrap();
        assert!(
            fetcher
                .get_source_reports()
                .iter()
                .all(|report| report.byte_count > 0),
            "{faults:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn batches_small_blobs_and_completes_them_elsewhere() {
    let fixture = Fixture::new();
    let peer = Fixture::new();
    let blobs = Vec::from_iter((0..3 * MAX_BATCH_LENGTH).map(|size| fixture.insert_blob(size)));
    for size in 0..MAX_BATCH_LENGTH {
        peer.insert_blob(3 * size);
    }
    for (fault, max_request_count) in [
        (Fault::None, 4),
        (Fault::StaticFiles, 3 + 2 * MAX_BATCH_LENGTH),
    ] {
        let servers = [
            Server::start(&fixture.directory, fault),
            Server::start(&peer.directory, Fault::None),
        ];
        let fetcher = create_fetcher(&[], get_unhedged_options());
        fetcher.set_sources(vec![
            Source::parse(&servers[0].url),
            Source::new(&servers[1].url, SourceRole::Nearby),
        ]);
        install_blobs(&fixture, &fetcher, &blobs).await.unwrap();
        assert!(
            servers[0].get_request_count() <= max_request_count,
            "{fault:?}"
        );
        assert_eq!(servers[1].get_request_count(), 3, "{fault:?}");
        assert_eq!(
            fetcher.get_source_reports()[1].missing_count,
            2 * MAX_BATCH_LENGTH as u64
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn returns_to_a_nearby_source_that_stalled_once() {
    let fixture = Fixture::new();
    let blob = fixture.insert_blob(30 * FRAME_BYTES);
    let servers = fixture.start_servers(&[Fault::StallsOnce, Fault::IsThrottled]);
    let sources = vec![
        Source::new(&servers[0].url, SourceRole::Nearby),
        Source::parse(&servers[1].url),
    ];
    let fetcher = Fetcher::new(create_http_client(), sources);
    install_blobs(&fixture, &fetcher, &[blob]).await.unwrap();
    let reports = fetcher.get_source_reports();
    assert!(reports[0].byte_count > blob.size / 2, "{reports:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn asks_only_the_mirrors_on_which_a_blob_is_placed() {
    let fixtures = [(); 6].map(|()| Fixture::new());
    let servers = fixtures
        .each_ref()
        .map(|fixture| Server::start(&fixture.directory, Fault::None));
    let urls = servers.each_ref().map(|server| &server.url);
    let client = Fixture::new();
    let blobs = Vec::from_iter((0..100).map(|size| {
        let blob = client.insert_blob(size);
        for &index in &rank_mirrors(blob.id, &urls)[..3] {
            fixtures[index].insert_blob(size);
        }
        blob
    }));
    let fetcher = create_fetcher(&[], get_unhedged_options());
    fetcher.set_sources(
        urls.map(|url| {
            Source::new(
                url,
                SourceRole::Mirror {
                    charter_url: url.clone(),
                },
            )
        })
        .into(),
    );
    install_blobs(&client, &fetcher, &blobs).await.unwrap();
    assert!(
        fetcher
            .get_source_reports()
            .iter()
            .all(|report| report.missing_count == 0)
    );
    let absent = BlobRef {
        id: BlobId([1; 32]),
        size: 100,
    };
    assert!(fetcher.fetch_nar(absent).await.unwrap_err().is_missing());
}

#[tokio::test]
async fn server_sends_ranges_and_never_a_damaged_frame() {
    let fixture = Fixture::new();
    let http = create_http_client();
    let server = Server::start(&fixture.directory, Fault::None);
    for size in [1000, 5 * FRAME_BYTES] {
        let blob = fixture.insert_blob(size);
        let path = fixture.directory.get_path(blob.id);
        let url = format!("{}/{}", server.url, get_blob_path(blob.id));
        let mut stored = std::fs::read(&path).unwrap();
        let length = stored.len();
        for (range, expected_status, expected) in [
            ("bytes=10-99".into(), 206, 10..100),
            (format!("bytes={}-", length / 3), 206, length / 3..length),
            ("bytes=-7".into(), 206, length - 7..length),
            (format!("bytes=5-{}", u64::MAX), 206, 5..length),
            ("bytes=0-1,5-6".into(), 200, 0..length),
            (format!("bytes={length}-"), 416, 0..0),
        ] {
            let response = http.get(&url).header("range", &range).send().await.unwrap();
            assert_eq!(response.status(), expected_status, "{range}");
            assert!(
                response.bytes().await.unwrap() == stored[expected],
                "{range}"
            );
        }
        stored[length / 2] ^= 1;
        std::fs::write(&path, &stored).unwrap();
        let mut received_size = 0;
        if let Ok(mut response) = http.get(&url).send().await {
            while let Ok(Some(chunk)) = response.chunk().await {
                received_size += chunk.len();
            }
        }
        assert!(received_size <= length / 2);
        assert!(!path.exists(), "the damaged copy is removed");
    }
}

#[tokio::test]
async fn server_bounds_batches() {
    let fixture = Fixture::new();
    let http = create_http_client();
    let server = Server::start(&fixture.directory, Fault::None);
    let small = fixture.insert_blob(10);
    let large = fixture.insert_blob(FRAME_BYTES - 1000);
    let send = |query: String| {
        http.get(format!("{}{BATCH_PATH}?{query}", server.url))
            .send()
    };
    for query in [
        format_batch_query([small; MAX_BATCH_LENGTH + 1]),
        format_batch_query([large; 5]),
        "x.1".into(),
    ] {
        assert_eq!(send(query).await.unwrap().status(), 400);
    }
    let understated = format_batch_query([BlobRef { size: 10, ..large }]);
    assert_eq!(
        send(understated).await.unwrap().bytes().await.unwrap(),
        [0; 4][..]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_source_gets_no_request_during_its_pause_and_batches_after_it() {
    let fixture = Fixture::new();
    let blobs = Vec::from_iter((0..20).map(|size| fixture.insert_blob(size)));
    let servers = fixture.start_servers(&[Fault::IsBusyOnce]);
    let options = FetchOptions {
        retry_window: Duration::from_secs(600),
        ..get_unhedged_options()
    };
    let fetcher = create_fetcher(&servers, options);
    let started_at = std::time::Instant::now();
    install_blobs(&fixture, &fetcher, &blobs).await.unwrap();
    assert!(started_at.elapsed() >= Duration::from_secs(1));
    let request_count = servers[0].get_request_count();
    install_blobs(&fixture, &fetcher, &blobs).await.unwrap();
    assert!(servers[0].get_request_count() - request_count < blobs.len() / 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn mirrors_that_are_all_slow_get_no_hedged_requests() {
    let fixture = Fixture::new();
    let blob = fixture.insert_blob(2 * FRAME_BYTES);
    let servers = fixture.start_servers(&[Fault::Stalls; 3]);
    let create_source = |server: &Server| {
        let charter_url = server.url.clone();
        Source::new(&server.url, SourceRole::Mirror { charter_url })
    };
    let options = FetchOptions {
        min_hedge_delay: Duration::from_millis(10),
        ..get_unhedged_options()
    };
    let sources = servers.iter().map(create_source).collect();
    let fetcher = Fetcher::with_options(create_http_client(), sources, options);
    let count_requests = || servers.iter().map(Server::get_request_count).sum::<usize>();
    let fetch_blob = || {
        tokio::time::timeout(
            Duration::from_secs(1),
            fetcher.fetch(blob, Destination::Discard),
        )
    };
    // The first transfer finds that each mirror stalls.
    fetch_blob().await.unwrap_err();
    let request_count = count_requests();
    fetch_blob().await.unwrap_err();
    assert_eq!((request_count, count_requests()), (3, 4));
}

#[tokio::test(flavor = "multi_thread")]
async fn refusal_timeout_ends_a_fetch_only_after_every_mirror_was_asked() {
    let fixture = Fixture::new();
    let blob = fixture.insert_blob(2 * FRAME_BYTES);
    for last_fault in [Fault::Stalls, Fault::Trickles, Fault::None] {
        let servers = fixture.start_servers(&[Fault::Stalls, Fault::Stalls, last_fault]);
        let sources = Vec::from_iter(servers.iter().map(|server| {
            let charter_url = server.url.clone();
            Source::new(&server.url, SourceRole::Mirror { charter_url })
        }));
        let options = FetchOptions {
            min_hedge_delay: Duration::from_millis(10),
            refusal_timeout: Duration::from_secs(if last_fault == Fault::None { 6 } else { 1 }),
            ..get_unhedged_options()
        };
        let fetcher = Fetcher::with_options(create_http_client(), sources.clone(), options);
        // A demoted mirror gets no hedged request.
        sources
            .iter()
            .for_each(|source| fetcher.demote_source(&source.location));
        let fetch = fetcher.fetch(blob, Destination::Discard);
        match tokio::time::timeout(Duration::from_secs(60), fetch)
            .await
            .unwrap()
        {
            Ok(()) => assert_eq!(last_fault, Fault::None),
            Err(error) => {
                let message = error.to_string();
                assert_ne!(last_fault, Fault::None, "{message}");
                assert!(
                    servers.iter().all(|server| message.contains(&server.url)),
                    "{message}"
                );
            }
        }
    }
}

/// The proportions of an install's timeouts. The stall timeout is below the scan's duration.
fn get_install_options() -> FetchOptions {
    let timeout = common::SCAN_DURATION * 4 / 5;
    FetchOptions {
        stall_timeout: timeout * 3 / 4,
        retry_window: timeout,
        refusal_timeout: timeout,
        missing_retry_count: 20,
        ..FetchOptions::default()
    }
}

#[tokio::test]
async fn only_source_may_scan_responses_lose_a_connection_or_balance_load() {
    let fixture = Fixture::new();
    let blob = fixture.insert_blob(FRAME_BYTES + 1);
    let servers =
        fixture.start_servers(&[Fault::ScansResponses, Fault::StallsOnce, Fault::IsBalanced]);
    let fetch_from = async |server| {
        let fetcher = create_fetcher(std::slice::from_ref(server), get_install_options());
        fetcher.fetch(blob, Destination::Discard).await.unwrap();
    };
    let options = FetchOptions {
        refusal_timeout: Duration::MAX,
        ..get_install_options()
    };
    let node_fetcher = create_fetcher(&servers[..1], options);
    let (_, result) = tokio::join!(
        futures::future::join_all(servers.iter().map(fetch_from)),
        node_fetcher.fetch(blob, Destination::Discard)
    );
    result.unwrap();
}

#[tokio::test]
async fn source_that_answers_only_probes_is_refused() {
    let fixture = Fixture::new();
    let blob = fixture.insert_blob(FRAME_BYTES);
    let servers = fixture.start_servers(&[Fault::HoldsResponses]);
    let fetcher = create_fetcher(&servers, get_install_options());
    let result = tokio::time::timeout(Duration::from_secs(60), fetcher.fetch_nar(blob)).await;
    let message = result.unwrap().unwrap_err().to_string();
    assert!(message.ends_with("stalled or was too slow"), "{message}");
}

#[tokio::test]
async fn resumable_fetch_reuses_only_the_intact_frames_of_a_failed_one() {
    let fixture = Fixture::new();
    let blob = fixture.insert_blob(30 * FRAME_BYTES - 1000);
    let path = get_store_path(&fixture, blob);
    let servers = fixture.start_servers(&[Fault::Disconnects, Fault::None]);
    let fetch_from = async |index| {
        let fetcher = create_fetcher(&servers[index..=index], get_unhedged_options());
        let result = fetcher
            .fetch(blob, Destination::Resumable(path.clone()))
            .await;
        result.map(|()| fetcher.get_source_reports()[0].byte_count / FRAME_BYTES as u64)
    };
    // The last frame is fetched twice, and is not quite full.
    for (damaged_index, expected_frame_count) in [(None, 11), (Some(5), 25)] {
        fetch_from(0).await.unwrap_err();
        if let Some(index) = damaged_index {
            let file_path = path.with_extension("partial").join("file");
            let mut contents = std::fs::read(&file_path).unwrap();
            contents[index * FRAME_BYTES] ^= 1;
            std::fs::remove_file(&file_path).unwrap();
            std::fs::write(&file_path, contents).unwrap();
            // A failure to resume loses nothing.
            fetch_from(0).await.unwrap_err();
        }
        assert_eq!(fetch_from(1).await.unwrap(), expected_frame_count);
        assert_eq!(hash_path(&path).unwrap(), blob);
        assert_eq!(count_store_entries(&fixture), 1);
        hearth_io::remove_tree(&path).unwrap();
    }
}

#[tokio::test]
async fn resumable_fetch_starts_again_if_it_cannot_copy_the_earlier_tree() {
    let fixture = Fixture::new();
    let blob = fixture.insert_blob(30 * FRAME_BYTES - 1000);
    let path = get_store_path(&fixture, blob);
    let destination = Destination::Resumable(path.clone());
    let servers = fixture.start_servers(&[Fault::Disconnects, Fault::None]);
    let fetcher = create_fetcher(&servers[..1], get_unhedged_options());
    fetcher.fetch(blob, destination.clone()).await.unwrap_err();

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy = Source::parse(&format!("http://{}", listener.local_addr().unwrap()));
    let address = servers[1].url.replace("http://", "");
    let mut partial_path = Some(path.with_extension("partial"));
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            // The first request precedes the copy, whose first write then fails as on a full disk.
            if let Some(path) = partial_path.take() {
                std::fs::create_dir(path).unwrap();
            }
            let mut server = tokio::net::TcpStream::connect(&address).await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut client, &mut server).await },
            );
        }
    });
    let fetcher = Fetcher::with_options(create_http_client(), vec![proxy], get_unhedged_options());
    fetcher.fetch(blob, destination).await.unwrap();
    assert_eq!(hash_path(&path).unwrap(), blob);
    assert_eq!(count_store_entries(&fixture), 1);
}
