//! The pause between eviction passes. Tokio's clock is paused, and does not advance during a pass.

use super::*;
use crate::node::tests::open_configured_mirror;

const MAX_BOUND_BYTES: u64 = 1 << 20;
/// A `min_free_bytes` that leaves no space for blobs on any disk.
const FULL_DISK_RESERVE_BYTES: u64 = 1 << 60;
/// A pass of this duration is followed by a pause of at least 7.5 s.
const SLOW_PASS_DURATION: Duration = Duration::from_millis(500);

fn bind_source(mirror: &Mirror, id_byte: u8, size: u64) -> BlobRef {
    let id = BlobId([id_byte; 32]);
    let blob = BlobRef { id, size };
    let store = &mirror.store;
    store
        .update(|update| update.retain_blob(blob, Retention::Source, || size))
        .unwrap();
    blob
}

/// Calls `change` with a bound blob during a slow pass. Returns whether the next one runs within 3 s.
async fn is_next_pass_early(min_free_bytes: u64, change: fn(&Mirror, BlobRef)) -> bool {
    let (_root, mirror) = open_configured_mirror(|config| {
        config.max_bound_bytes = Some(MAX_BOUND_BYTES);
        config.min_free_bytes = Some(min_free_bytes);
    });
    mirror.state.ensure_open().unwrap();
    let blob = bind_source(&mirror, 1, MAX_BOUND_BYTES);
    bind_source(&mirror, 2, MAX_BOUND_BYTES);
    // A pass resets `refused_bytes` at its start, and clears `evicting_ids` at its end.
    mirror.refused_bytes.store(1, Relaxed);
    let (locked_sender, locked_receiver) = tokio::sync::oneshot::channel();
    let delay_pass = mirror.run_blocking(move |mirror| {
        let _lock = mirror.evicting_ids.lock();
        locked_sender.send(()).unwrap();
        let deadline = Instant::now() + Duration::from_secs(60);
        while mirror.refused_bytes.load(Relaxed) > 0 {
            assert!(
                Instant::now() < deadline,
                "no eviction pass started within 60 s"
            );
            std::thread::sleep(Duration::from_millis(1));
        }
        change(mirror, blob);
        std::thread::sleep(SLOW_PASS_DURATION);
    });
    let run_evictions = async {
        locked_receiver.await.unwrap();
        mirror.run_evictions().await;
    };
    let observe_pass = async {
        delay_pass.await;
        tokio::time::sleep(MIN_EVICTION_INTERVAL / 10).await;
        mirror.evicting_ids.lock().insert(blob.id);
        tokio::time::sleep(3 * MIN_EVICTION_INTERVAL).await;
        mirror.evicting_ids.lock().is_empty()
    };
    tokio::select! {
        () = run_evictions => unreachable!(),
        is_early = observe_pass => is_early,
    }
}

#[tokio::test(start_paused = true)]
async fn binding_a_tenth_of_the_budget_ends_the_pause_after_a_slow_pass() {
    let change = |mirror: &Mirror, _| _ = bind_source(mirror, 3, MAX_BOUND_BYTES / 10 + 1);
    assert!(is_next_pass_early(0, change).await);
}

#[tokio::test(start_paused = true)]
async fn a_small_binding_ends_the_pause_only_on_a_nearly_full_disk() {
    let change = |mirror: &Mirror, _| _ = bind_source(mirror, 3, 1);
    assert!(!is_next_pass_early(0, change).await);
    assert!(is_next_pass_early(FULL_DISK_RESERVE_BYTES, change).await);
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_without_bindings_ends_the_pause_only_if_a_blob_is_refused() {
    assert!(!is_next_pass_early(FULL_DISK_RESERVE_BYTES, |_, _| ()).await);
    let refuse_blob = |mirror: &Mirror, blob: BlobRef| {
        mirror.report_refused_blob(blob, blob.size, &io::ErrorKind::StorageFull.into());
    };
    assert!(is_next_pass_early(FULL_DISK_RESERVE_BYTES, refuse_blob).await);
}

#[tokio::test]
async fn a_replay_ends_with_charges_only_for_the_blobs_that_are_placed_here() {
    const BLOB_BYTES: u64 = 4096;
    let get_url = |index| format!("http://127.0.0.1:{}", 7600 + index);
    let (_root, mirror) = open_configured_mirror(|config| config.url = Some(get_url(0)));
    mirror.state.ensure_open().unwrap();
    let blobs = Vec::from_iter((0..100).map(|byte| bind_source(&mirror, byte, BLOB_BYTES)));
    let mut charter = mirror.placement.read().charter.clone();
    charter.services.mirror_urls = (0..6).map(get_url).collect();
    mirror.adopt_charter(charter, &[]);
    mirror.finish_catch_up().unwrap();
    let is_placed = |blob: &&BlobRef| mirror.placement.read().is_holder(blob.id);
    let placed_count = blobs.iter().filter(is_placed).count() as u64;
    assert!((1..100).contains(&placed_count));
    let usage = mirror.store.database.read(budget::read_usage).unwrap();
    assert_eq!(usage.size, placed_count * BLOB_BYTES);
}
