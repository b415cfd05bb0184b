//! Background fetchers on congested mirrors, and frames that take several requests.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use hearth_blob::{FRAME_BYTES, Tree, get_blob_path};
use hearth_core::BlobRef;
use hearth_io::{CancellationToken, Listener};
use hearth_transfer::server::BlobServer;
use hearth_transfer::{
    DeltaBase, Destination, FetchError, FetchOptions, Fetcher, Source, SourceRole,
};
use tokio::time::{Instant, sleep_until, timeout};

use crate::common::{CONNECTION_BYTES, Fault, Fixture, create_fetcher, create_http_client};
use crate::{BAD_FAULTS, get_unhedged_options, install_blobs};

const PACKET_BYTES: usize = 1460;
const RESPONSE_HEAD_BYTES: usize = 250;

/// Sends one packet of each response in turn.
struct Link {
    bytes_per_second: f64,
    idle_at: parking_lot::Mutex<Instant>,
    sent_bytes: AtomicUsize,
}

impl Link {
    fn new(bytes_per_second: f64) -> Arc<Self> {
        Arc::new(Self {
            bytes_per_second,
            idle_at: Instant::now().into(),
            sent_bytes: AtomicUsize::new(0),
        })
    }

    async fn send_bytes(&self, size: usize) {
        self.sent_bytes.fetch_add(size, Relaxed);
        let duration = Duration::from_secs_f64(size as f64 / self.bytes_per_second);
        let sent_at = {
            let mut idle_at = self.idle_at.lock();
            *idle_at = Instant::now().max(*idle_at) + duration;
            *idle_at
        };
        sleep_until(sent_at).await;
    }
}

async fn delay_response(State(link): State<Arc<Link>>, request: Request, next: Next) -> Response {
    let (parts, body) = next.run(request).await.into_parts();
    let bytes = axum::body::to_bytes(body, usize::MAX).await.unwrap();
    link.send_bytes(RESPONSE_HEAD_BYTES).await;
    let packets = Vec::from_iter(bytes.chunks(PACKET_BYTES).map(<[u8]>::to_vec));
    let body = stream::iter(packets).then(move |packet| {
        let link = link.clone();
        async move {
            link.send_bytes(packet.len()).await;
            std::io::Result::Ok(packet)
        }
    });
    Response::from_parts(parts, Body::from_stream(body))
}

fn create_router(fixture: &Fixture) -> axum::Router {
    BlobServer::new(fixture.directory.clone(), 0, Arc::new(())).create_router()
}

fn start_server(router: axum::Router) -> String {
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
    let url = listener.get_url();
    tokio::spawn(listener.serve(router, CancellationToken::new()));
    url
}

fn create_background_fetcher(urls: &[String], options: FetchOptions) -> Fetcher {
    let create_source = |url: &String| {
        let charter_url = url.clone();
        Source::new(url, SourceRole::Mirror { charter_url })
    };
    let options = FetchOptions {
        is_background: true,
        ..options
    };
    let sources = urls.iter().map(create_source).collect();
    Fetcher::with_options(create_http_client(), sources, options)
}

async fn discard_blobs(fetcher: &Fetcher, blobs: &[BlobRef]) -> Result<(), FetchError> {
    let jobs = blobs.iter().map(|&blob| (blob, Destination::Discard));
    fetcher.fetch_many(jobs.collect(), drop).await
}

#[tokio::test(flavor = "multi_thread")]
async fn congested_mirrors_send_each_byte_once() {
    let fixture = Fixture::new();
    let blobs = [30_000, 14_000, 16_000].map(|size| fixture.insert_blob(size));
    let link = Link::new(60e3);
    let router = create_router(&fixture).layer(from_fn_with_state(link.clone(), delay_response));
    let urls = [(); 3].map(|()| start_server(router.clone()));
    // Each request gets a packet every second, which is below the minimum rate and beyond the timeout.
    let options = FetchOptions {
        stall_timeout: Duration::from_millis(600),
        retry_window: Duration::from_secs(1),
        ..FetchOptions::default()
    };
    let fetchers = [(); 40].map(|()| create_background_fetcher(&urls, options));
    let blob_lists = [&blobs[..1], &blobs[1..]].into_iter().cycle();
    let fetches = fetchers.iter().zip(blob_lists);
    try_join_all(fetches.map(|(fetcher, blobs)| discard_blobs(fetcher, blobs)))
        .await
        .unwrap();
    let needed_bytes = fetchers.len() * 30_000;
    let sent_bytes = link.sent_bytes.load(Relaxed);
    assert!(
        needed_bytes * 100 >= sent_bytes * 90,
        "{sent_bytes} bytes were sent for {needed_bytes}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_batch_continues_as_deltas() {
    let fixture = Fixture::new();
    let local_source = Source::parse(fixture.directory.get_root().to_str().unwrap());
    let local_fetcher = Fetcher::new(create_http_client(), vec![local_source]);
    let mut bases = HashMap::new();
    for index in 0..12 {
        let [base, blob] = [0, 1].map(|version| {
            let mut contents = vec![0; 12_000];
            let mut hasher = blake3::Hasher::new();
            hasher.update(&[index]).finalize_xof().fill(&mut contents);
            contents[0] = version;
            let nar = Tree::from_contents(contents).to_nar();
            fixture.directory.insert_nar(&nar).unwrap()
        });
        let path = fixture.root.path().join(format!("base-{index}"));
        local_fetcher.fetch_to_path(base, &path).await.unwrap();
        bases.insert(blob, DeltaBase { blob: base, path });
    }
    let link = Link::new(15e3);
    let router =
        BlobServer::with_deltas(fixture.directory.clone(), 0, Arc::new(())).create_router();
    let url = start_server(router.layer(from_fn_with_state(link.clone(), delay_response)));
    let jobs = Vec::from_iter(bases.keys().map(|&blob| (blob, Destination::Discard)));
    let fetcher = create_background_fetcher(&[url], get_unhedged_options());
    let fetch = fetcher.fetch_many_with_bases(jobs, bases, drop);
    fetch.await.unwrap();
    assert!(fetcher.take_received_bytes() < 36_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn background_fetcher_leaves_each_kind_of_bad_mirror_before_its_timeout() {
    let fixture = Fixture::new();
    let small_blobs = Vec::from_iter((1000..1020).map(|size| fixture.insert_blob(size)));
    let large_blob = [fixture.insert_blob(3 * FRAME_BYTES)];
    let options = FetchOptions {
        min_hedge_delay: Duration::from_millis(50),
        ..get_unhedged_options()
    };
    for faults in BAD_FAULTS.map(|fault| [fault, fault, Fault::None]) {
        for blobs in [&small_blobs[..], &large_blob] {
            let servers = fixture.start_servers(&faults);
            let urls = Vec::from_iter(servers.into_iter().map(|server| server.url));
            let fetcher = create_background_fetcher(&urls, options);
            let fetch = timeout(Duration::from_secs(30), discard_blobs(&fetcher, blobs));
            assert!(matches!(fetch.await, Ok(Ok(()))), "{faults:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn background_fetcher_leaves_a_dead_connection_to_its_only_mirror() {
    let fixture = Fixture::new();
    let blob = fixture.insert_blob(1000);
    let server = fixture.start_servers(&[Fault::StallsOnce]).remove(0);
    let options = FetchOptions {
        stall_timeout: Duration::from_millis(200),
        retry_window: Duration::from_secs(30),
        ..FetchOptions::default()
    };
    let fetcher = create_background_fetcher(&[server.url], options);
    let fetch = timeout(Duration::from_secs(30), fetcher.fetch_nar(blob));
    fetch.await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn batch_that_a_full_mirror_refuses_stays_a_batch() {
    let fixture = Fixture::new();
    let blobs = Vec::from_iter((0..20).map(|size| fixture.insert_blob(size)));
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    let refuse_twice = move |request: Request, next: Next| {
        let is_refused = counter.fetch_add(1, Relaxed) < 2;
        async move {
            if is_refused {
                return StatusCode::TOO_MANY_REQUESTS.into_response();
            }
            next.run(request).await
        }
    };
    let url = start_server(create_router(&fixture).layer(from_fn(refuse_twice)));
    let options = FetchOptions {
        pending_window: Duration::from_secs(600),
        retry_window: Duration::from_secs(8),
        ..get_unhedged_options()
    };
    let fetcher = create_background_fetcher(&[url], options);
    discard_blobs(&fetcher, &blobs).await.unwrap();
    assert_eq!(request_count.load(Relaxed), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn frame_continues_at_its_first_missing_byte() {
    let fixture = Fixture::new();
    let blob = fixture.insert_blob(FRAME_BYTES + 2 * CONNECTION_BYTES);
    let options = FetchOptions {
        retry_window: Duration::from_secs(30),
        ..get_unhedged_options()
    };
    for faults in [
        &[Fault::DisconnectsEarly; 2][..],
        &[Fault::DisconnectsEarly],
    ] {
        let fetcher = create_fetcher(&fixture.start_servers(faults), options);
        install_blobs(&fixture, &fetcher, &[blob]).await.unwrap();
        assert!(fetcher.take_received_bytes() < blob.size + 1000);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn corrupt_start_of_a_frame_is_not_blamed_on_the_source_that_continues_it() {
    let fixture = Fixture::new();
    let blob = fixture.insert_blob(2 * CONNECTION_BYTES);
    let servers = fixture.start_servers(&[Fault::CorruptsAndDisconnects, Fault::None]);
    let fetcher = create_fetcher(&servers, get_unhedged_options());
    install_blobs(&fixture, &fetcher, &[blob]).await.unwrap();
    assert_eq!(fetcher.get_source_reports()[1].failure, None);
    // The header, the rest of the frame, and the whole frame.
    assert_eq!(servers[1].get_request_count(), 3);
}

#[tokio::test]
async fn install_that_verifies_other_blobs_outlasts_the_window_of_a_refused_one() {
    let fixture = Fixture::new();
    let blobs = Vec::from_iter((0..5).map(|index| fixture.insert_blob(1_000 + index)));
    let refused_path = get_blob_path(blobs[4].id);
    let served_count = Arc::new(AtomicUsize::new(0));
    // The others arrive one at a time, and together take longer than the window.
    let queue = Arc::new(tokio::sync::Mutex::new(()));
    let admit_request = move |request: Request, next: Next| {
        let is_last = request.uri().path().ends_with(&refused_path);
        let served_count = served_count.clone();
        let queue = queue.clone();
        async move {
            if !is_last {
                let _turn = queue.lock().await;
                tokio::time::sleep(Duration::from_secs(2)).await;
                served_count.fetch_add(1, Relaxed);
            } else if served_count.load(Relaxed) < 4 {
                return StatusCode::ACCEPTED.into_response();
            }
            next.run(request).await
        }
    };
    let url = start_server(create_router(&fixture).layer(from_fn(admit_request)));
    let options = FetchOptions {
        uses_batches: false,
        retry_window: Duration::from_secs(5),
        refusal_timeout: Duration::from_secs(60),
        stall_timeout: Duration::from_secs(60),
        ..FetchOptions::default()
    };
    let fetcher = Fetcher::with_options(create_http_client(), vec![Source::parse(&url)], options);
    discard_blobs(&fetcher, &blobs).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn install_leaves_a_source_that_trickles_one_frame_but_not_a_link_that_became_slow() {
    let fixture = Fixture::new();
    let fast_blob = fixture.insert_blob(FRAME_BYTES - 1_000);
    let slow_blob = fixture.insert_blob(2 * FRAME_BYTES - 1_000);
    let fetch_blobs = async |is_link_slow: bool, is_limit_per_response: bool| {
        let slow_path = get_blob_path(slow_blob.id);
        // The second frame takes 16 s over the slow link, and 64 s otherwise. A probe has a range
        // from offset 0, and a repeated request for the second frame has a later one.
        let delay_frame = move |request: Request, next: Next| {
            let range = request.headers().get("range");
            let is_probe = range.is_some_and(|range| range.as_bytes().starts_with(b"bytes=0-"));
            let is_slow = request.uri().path().ends_with(&slow_path) && (is_link_slow || !is_probe);
            let has_fast_start = range.is_none() || is_limit_per_response;
            let fast_count = if has_fast_start { 130 } else { 0 };
            let chunk_delay = Duration::from_millis(if is_link_slow { 125 } else { 500 });
            async move {
                let (parts, body) = next.run(request).await.into_parts();
                let bytes = axum::body::to_bytes(body, usize::MAX).await.unwrap();
                let chunks = Vec::from_iter(bytes.chunks(4096).map(<[u8]>::to_vec));
                let chunks =
                    stream::iter(chunks)
                        .enumerate()
                        .then(move |(index, chunk)| async move {
                            if is_slow && index >= fast_count {
                                tokio::time::sleep(chunk_delay).await;
                            }
                            std::io::Result::Ok(chunk)
                        });
                Response::from_parts(parts, Body::from_stream(chunks))
            }
        };
        let url = start_server(create_router(&fixture).layer(from_fn(delay_frame)));
        let options = FetchOptions {
            refusal_timeout: Duration::from_secs(6),
            ..FetchOptions::default()
        };
        let fetcher =
            Fetcher::with_options(create_http_client(), vec![Source::parse(&url)], options);
        discard_blobs(&fetcher, &[fast_blob]).await.unwrap();
        discard_blobs(&fetcher, &[slow_blob]).await.is_ok()
    };
    assert_eq!(
        tokio::join!(
            fetch_blobs(false, false),
            fetch_blobs(true, false),
            fetch_blobs(false, true)
        ),
        (false, true, true)
    );
}
