use futures::FutureExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::Config;

/// Each pool has space for one blob.
const QUOTA_BYTES: u64 = 64 << 10;
const OPERATOR: OperatorId = OperatorId(0);
const VARIANT: Retention = Retention::Variant([0; 32], OPERATOR);
const ACTION: ActionId = ActionId([0; 32]);

fn open_store(root: &Path) -> BlobStore {
    let config = Config {
        max_unbound_bytes: Some(QUOTA_BYTES),
        max_variant_bytes: Some(QUOTA_BYTES),
        min_free_bytes: Some(0),
        ..Config::new(([127, 0, 0, 1], 0).into(), root.into(), "trust.toml".into())
    };
    BlobStore::open(root, Limits::from_config(&config).unwrap()).unwrap()
}

fn create_nar(number: u8) -> Vec<u8> {
    hearth_blob::Tree::from_contents(vec![number]).to_nar()
}

fn finish_replay(store: &BlobStore) {
    store.mark_complete().unwrap();
    store.has_caught_up.store(true, Relaxed);
    store.update(|_| Ok(())).unwrap();
}

fn retain_blobs(store: &BlobStore, page: &[(BlobRef, Retention)]) {
    let apply_page = |update: &mut Update| {
        page.iter()
            .try_for_each(|&(blob, retention)| update.retain_blob(blob, retention, || 0).map(drop))
    };
    store.update(apply_page).unwrap();
}

#[test]
fn a_late_upload_of_an_abandoned_variant_is_kept_as_a_variant() {
    let root = tempfile::tempdir().unwrap();
    let store = open_store(root.path());
    finish_replay(&store);
    let blob = BlobRef::from_nar(&create_nar(0));
    retain_blobs(&store, &[(blob, VARIANT)]);
    store.update(|update| update.forget_blob(blob.id)).unwrap();
    assert_eq!(store.find_row(blob.id).unwrap(), None);
    store.directory.insert_nar(&create_nar(0)).unwrap();
    store.record_insertion(blob, Some(OPERATOR)).unwrap();
    assert_eq!(store.find_row(blob.id).unwrap().unwrap().retention, VARIANT);
}

/// The log names each blob as a variant or a failure log, and binds the even ones. It is applied by
/// an empty table, by a table that lags after a restart, or as one page by a current table.
#[test]
fn no_quota_deletes_a_blob_that_the_log_binds() {
    for seed in 0..30 {
        let mut rng = StdRng::seed_from_u64(seed);
        let root = tempfile::tempdir().unwrap();
        let store = open_store(root.path());
        let blobs = [0, 1, 2, 3, 4, 5, 6, 7]
            .map(|number| store.directory.insert_nar(&create_nar(number)).unwrap());
        let mut entries = Vec::new();
        for (index, &blob) in blobs.iter().enumerate() {
            let retentions = [VARIANT, Retention::FailureLog(ACTION, OPERATOR)];
            entries.push((blob, retentions[rng.random_range(0..2)]));
            entries.extend((index % 2 == 0).then_some((blob, Retention::Irreplaceable(ACTION))));
            assert!(store.is_stored(blob.id));
        }
        entries.shuffle(&mut rng);
        let mut page_length = rng.random_range(1..4);
        match seed % 3 {
            0 => store.has_caught_up.store(rng.random(), Relaxed),
            1 => store.mark_complete().unwrap(),
            _ => {
                finish_replay(&store);
                page_length = entries.len();
            }
        }
        for page in entries.chunks(page_length) {
            retain_blobs(&store, page);
        }
        finish_replay(&store);
        let flags = blobs.map(|blob| store.is_stored(blob.id));
        assert!(flags.iter().step_by(2).all(|&flag| flag), "seed {seed}");
        let stored_count = flags.iter().filter(|&&flag| flag).count();
        assert!((5..=6).contains(&stored_count), "seed {seed}: {flags:?}");
    }
}

#[test]
fn an_upload_beyond_the_quota_is_refused_during_a_replay() {
    let root = tempfile::tempdir().unwrap();
    let store = open_store(root.path());
    let insert_blob = |number| {
        let blob = BlobRef::from_nar(&create_nar(number));
        let stored = hearth_blob::encode_nar(blob, &create_nar(number)).unwrap();
        store.insert_small_blob(blob, &stored, None).unwrap()
    };
    let insertions = [0, 1].map(insert_blob);
    assert_eq!(insertions, [Insertion::Stored, Insertion::Evicted]);
    let blob = BlobRef::from_nar(&create_nar(2));
    let reservation = store.reserve_upload(OPERATOR, blob, 1).unwrap();
    assert!(reservation.is_cancelled());
    let first_id = BlobRef::from_nar(&create_nar(0)).id;
    assert_eq!(store.directory.list_ids().unwrap(), [first_id]);
}

#[test]
fn a_refuted_output_that_is_speculated_again_is_no_eviction_candidate() {
    let root = tempfile::tempdir().unwrap();
    let store = open_store(root.path());
    let blob = BlobRef::from_nar(&create_nar(0));
    let count_candidates = || {
        let list_candidates = |reader: &Reader| budget::list_candidates(reader, 0, 10);
        store.database.read(list_candidates).unwrap().len()
    };
    retain_blobs(&store, &[(blob, Retention::Speculative(ACTION))]);
    store
        .update(|update| update.refute_output(blob.id))
        .unwrap();
    assert_eq!(count_candidates(), 1);
    retain_blobs(&store, &[(blob, Retention::Speculative(ActionId([1; 32])))]);
    assert_eq!(count_candidates(), 0);
}

#[test]
fn a_batch_records_copied_files_and_leaves_the_damaged_ones() {
    let root = tempfile::tempdir().unwrap();
    let store = open_store(root.path());
    let blobs = (0..100).map(|number| store.directory.insert_nar(&create_nar(number)).unwrap());
    let page = Vec::from_iter(blobs.map(|blob| (blob, Retention::Irreplaceable(ACTION))));
    retain_blobs(&store, &page);
    // The other rows have no fingerprint.
    assert!(page[..50].iter().all(|(blob, _)| store.is_stored(blob.id)));
    for (index, (blob, _)) in page.iter().enumerate() {
        let path = store.directory.get_path(blob.id);
        let mut stored = std::fs::read(&path).unwrap();
        *stored.last_mut().unwrap() ^= u8::from(index == 0);
        std::fs::remove_file(&path).unwrap();
        if index != 1 {
            std::fs::write(&path, stored).unwrap();
        }
    }
    let mut rows = store.list_rows(None, page.len()).unwrap();
    store.remove_stored_rows(&mut rows).unwrap();
    let remaining_ids = HashSet::from_iter(rows.iter().map(|(id, _)| *id));
    assert_eq!(remaining_ids, HashSet::from([page[0].0.id, page[1].0.id]));
    for (blob, _) in &page[2..] {
        let row = store.find_row(blob.id).unwrap().unwrap();
        assert_eq!(row.file, store.read_fingerprint(blob.id).unwrap());
    }
    let usage = store.database.read(budget::read_usage).unwrap();
    assert_eq!(usage.size, 100 * budget::round_size(1));
}

#[test]
fn a_pool_far_above_its_capacity_shrinks_in_bounded_updates() {
    let root = tempfile::tempdir().unwrap();
    let store = open_store(root.path());
    let batch_length = rows::MAX_DROPPED_CLAIM_COUNT as u64;
    let charge_items = |update: &mut Update| {
        (0..2 * batch_length + 10).try_for_each(|number| {
            let item = Item::Blob(BlobRef::from_nar(&number.to_le_bytes()).id);
            let owner = Some(OperatorId(number as u32 % 7));
            update.charge_item(Pool::SurplusVariants, owner, item, 1)
        })
    };
    store.update(charge_items).unwrap();
    finish_replay(&store);
    let mut evicted_counts = vec![store.evicted_count.get()];
    while store.quota_exceeded.notified().now_or_never().is_some() {
        store.update(|_| Ok(())).unwrap();
        evicted_counts.push(store.evicted_count.get());
    }
    let expected = [batch_length, 2 * batch_length, 2 * batch_length + 9];
    assert_eq!(evicted_counts, expected);
}
