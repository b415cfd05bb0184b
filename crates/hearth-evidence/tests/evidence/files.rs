//! The evidence directory: incremental writes, recovery and damage.

use std::path::{Path, PathBuf};

use hearth_core::{DrawPolicy, OperatorId};
use hearth_evidence::fixture::{TestLog, create_recipe, get_channel, parse_name};
use hearth_evidence::{
    EvidenceWriter, LookupError, ReadError, SearchRequest, Snapshot, WriteError, check_directory,
};
use hearth_verify::{ClientState, Policy};

use crate::*;

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths
        .flat_map(|path| {
            if path.is_dir() {
                list_files(&path)
            } else {
                vec![path]
            }
        })
        .collect()
}

/// Enough packages to give index runs; `p<n>` depends on `p<n/2>`.
pub(crate) fn create_tree(package_count: usize) -> Vec<hearth_core::Recipe> {
    let create = |index: usize| {
        let parent = format!("p{}", index / 2);
        create_recipe(
            &format!("p{index}"),
            &[parent.as_str()][..usize::from(index > 0)],
        )
    };
    (0..package_count).map(create).collect()
}

#[test]
fn incremental_writes_give_the_same_bundles_as_one_write() {
    let directory = tempfile::tempdir().unwrap();
    let mut log = TestLog::new(4, DrawPolicy::DEFAULT);
    let recipes = create_tree(2500);
    log.publish_release(&recipes);
    let mut writer = EvidenceWriter::open(directory.path(), &log.genesis).unwrap();
    let mut old_snapshot = None;
    for recipes in recipes.chunks(100) {
        recipes
            .iter()
            .for_each(|recipe| _ = log.build_recipe(recipe));
        writer
            .append_leaves(&log.leaves[writer.get_size() as usize..])
            .unwrap();
        writer.publish(log.sign_checkpoint()).unwrap();
        old_snapshot.get_or_insert_with(|| Snapshot::open(directory.path()).unwrap());
    }
    assert_eq!(
        check_directory(directory.path(), &log.genesis).unwrap(),
        log.leaves.len() as u64
    );

    let query = Query::new(
        get_channel(),
        (0..2500)
            .step_by(7)
            .map(|index| parse_name(&format!("p{index}"))),
    );
    let verifier = create_verifier(&log, &Policy::default(), &ClientState::default(), query);
    let bundle = Snapshot::open(directory.path())
        .unwrap()
        .assemble_bundle(&verifier.create_request())
        .unwrap();
    assert!(bundle == assemble_bundle(&log, &verifier));
    assert!(
        verifier
            .verify_bundle(&bundle)
            .unwrap()
            .to_closure()
            .is_ok()
    );

    let old_bundle = old_snapshot
        .unwrap()
        .assemble_bundle(&verifier.create_request())
        .unwrap();
    assert_eq!(
        verifier
            .verify_bundle(&old_bundle)
            .unwrap()
            .to_closure()
            .unwrap_err()
            .status,
        Status::Pending
    );

    let request = SearchRequest {
        release_sequence: None,
        platform: hearth_core::Platform::get_host(),
        channel: get_channel(),
        text: "THE P249".into(),
    };
    assert_eq!(
        Snapshot::open(directory.path())
            .unwrap()
            .search_packages(&request)
            .unwrap()
            .len(),
        11
    );
}

#[test]
fn unpublished_leaves_are_discarded_and_a_false_checkpoint_is_not_published() {
    let directory = tempfile::tempdir().unwrap();
    let (mut log, _) = build_pair(4);
    log.write_mirror(directory.path());
    let published_size = log.leaves.len();
    let mut other_log = log.clone();
    log.delegate_key(OperatorId(0));
    other_log.delegate_key(OperatorId(1));

    let mut writer = EvidenceWriter::open(directory.path(), &log.genesis).unwrap();
    writer
        .append_leaves(&other_log.leaves[published_size..])
        .unwrap();
    assert!(matches!(
        writer.publish(log.sign_checkpoint()),
        Err(WriteError::RootMismatch(_))
    ));
    let mut minority_checkpoint = other_log.sign_checkpoint();
    minority_checkpoint.signatures.pop();
    assert!(matches!(
        writer.publish(minority_checkpoint),
        Err(WriteError::Checkpoint(_))
    ));
    drop(writer);

    assert_eq!(
        EvidenceWriter::open(directory.path(), &log.genesis)
            .unwrap()
            .get_size(),
        published_size as u64
    );
    log.write_mirror(directory.path());
    assert_eq!(
        check_directory(directory.path(), &log.genesis).unwrap(),
        published_size as u64 + 1
    );
}

#[test]
fn damage_to_any_file_is_detected_and_never_changes_a_closure() {
    let directory = tempfile::tempdir().unwrap();
    let (log, _) = build_pair(3);
    log.write_mirror(directory.path());
    let verifier = create_default_verifier(&log, "app");
    let read_closure = || {
        let bundle = Snapshot::open(directory.path())
            .ok()?
            .assemble_bundle(&verifier.create_request())
            .ok()?;
        verifier.verify_bundle(&bundle).ok()?.to_closure().ok()
    };
    let expected_closure = read_closure().unwrap();
    for path in list_files(directory.path()) {
        let original = std::fs::read(&path).unwrap();
        for index in (0..original.len()).step_by(13) {
            let mut flipped = original.clone();
            flipped[index] ^= 1 << (index % 8);
            for damaged in [&flipped[..], &original[..index]] {
                std::fs::write(&path, damaged).unwrap();
                assert!(
                    check_directory(directory.path(), &log.genesis).is_err(),
                    "{path:?}, byte {index}"
                );
                assert!(read_closure().is_none_or(|closure| closure == expected_closure));
            }
        }
        std::fs::write(&path, original).unwrap();
    }
    // Only the follower removes damaged leaves, once the log has confirmed that it has them.
    let leaf_path = directory.path().join("evidence/leaves");
    std::fs::write(&leaf_path, [0; 4096]).unwrap();
    assert!(EvidenceWriter::open(directory.path(), &log.genesis).is_err());
    assert_eq!(std::fs::read(leaf_path).unwrap(), [0; 4096]);
}

#[test]
fn damage_to_a_derived_file_discards_no_leaf() {
    let directory = tempfile::tempdir().unwrap();
    let (mut log, _) = build_pair(3);
    // These fill more than the head's tail, so the index has a run.
    let leaf = log.leaves.last().unwrap().clone();
    log.replace_leaves([log.leaves.clone(), vec![leaf; 10_000]].concat());
    log.write_mirror(directory.path());
    let mut paths = list_files(directory.path());
    paths.retain(|path| !path.ends_with("leaves"));
    assert!(
        paths
            .iter()
            .any(|path| path.parent().unwrap().ends_with("index"))
    );
    for path in paths {
        let mut bytes = std::fs::read(&path).unwrap();
        let Some(byte) = bytes.last_mut() else {
            continue;
        };
        *byte ^= 1;
        std::fs::write(&path, bytes).unwrap();
        let writer = EvidenceWriter::open(directory.path(), &log.genesis).unwrap();
        assert_eq!(writer.get_size(), log.leaves.len() as u64, "{path:?}");
        check_directory(directory.path(), &log.genesis).unwrap();
    }
}

#[test]
fn damage_to_an_index_entry_fails_the_lookup_and_hides_no_leaf() {
    // The first index is in the head, and the second in runs.
    for (package_count, file_name) in [(2, "head"), (2100, "index")] {
        let directory = tempfile::tempdir().unwrap();
        let mut log = TestLog::new(3, DrawPolicy::DEFAULT);
        let recipes = create_tree(package_count);
        log.publish_release(&recipes);
        let actions = Vec::from_iter(recipes.iter().map(|recipe| log.build_recipe(recipe)));
        log.write_mirror(directory.path());
        let request = create_default_verifier(&log, "p0").create_request();
        let read_bundle = || Snapshot::open(directory.path())?.assemble_bundle(&request);
        assert!(read_bundle().is_ok());
        let damaged_path = directory.path().join("evidence").join(file_name);
        for path in list_files(directory.path()) {
            let mut bytes = std::fs::read(&path).unwrap();
            let offset = bytes.windows(8).position(|key| key == &actions[0].0[..8]);
            if let Some(offset) = offset.filter(|_| path.starts_with(&damaged_path)) {
                bytes[offset] ^= 1;
                std::fs::write(path, bytes).unwrap();
            }
        }
        assert!(
            matches!(read_bundle(), Err(ReadError::Corrupt(_))),
            "{file_name}"
        );
    }
}

#[test]
fn unknown_names_and_cycles_are_reported() {
    let directory = tempfile::tempdir().unwrap();
    let mut log = TestLog::new(3, DrawPolicy::DEFAULT);
    log.publish_release(&[create_recipe("a", &["a"]), create_recipe("b", &["absent"])]);
    log.write_mirror(directory.path());
    let get_error = |query: Query| {
        let request = create_verifier(&log, &Policy::default(), &ClientState::default(), query)
            .create_request();
        match Snapshot::open(directory.path())
            .unwrap()
            .assemble_bundle(&request)
        {
            Err(ReadError::Lookup(error)) => error,
            other => panic!("expected a lookup error, got {other:?}"),
        }
    };
    assert_eq!(
        get_error(create_query("a")),
        LookupError::Cycle(parse_name("a"))
    );
    assert_eq!(
        get_error(create_query("b")),
        LookupError::UnknownPackage(parse_name("absent"))
    );
    assert_eq!(
        get_error(Query::new(parse_name("other"), [])),
        LookupError::UnknownChannel(parse_name("other"))
    );
    for sequence in [0, 2] {
        let query = Query {
            release_sequence: Some(sequence),
            ..create_query("a")
        };
        assert_eq!(
            get_error(query),
            LookupError::UnknownRelease {
                channel: get_channel(),
                sequence
            }
        );
    }
}

#[test]
fn a_transient_read_error_discards_no_evidence() {
    let directory = tempfile::tempdir().unwrap();
    let (log, _) = build_pair(4);
    log.write_mirror(directory.path());
    let [path, saved_path] = ["evidence/hashes/0", "saved"].map(|name| directory.path().join(name));
    std::fs::rename(&path, &saved_path).unwrap();
    // Opening it fails with ELOOP.
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let restorer = std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(300));
        std::fs::rename(saved_path, path)
    });
    let writer = EvidenceWriter::open(directory.path(), &log.genesis).unwrap();
    assert_eq!(writer.get_size(), log.leaves.len() as u64);
    restorer.join().unwrap().unwrap();
}

#[test]
fn a_lasting_read_error_discards_no_evidence() {
    let directory = tempfile::tempdir().unwrap();
    let (log, _) = build_pair(4);
    log.write_mirror(directory.path());
    let [path, saved_path] = ["evidence/leaves", "saved"].map(|name| directory.path().join(name));
    std::fs::rename(&path, &saved_path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert!(EvidenceWriter::open(directory.path(), &log.genesis).is_err());
    std::fs::rename(saved_path, path).unwrap();
    let writer = EvidenceWriter::open(directory.path(), &log.genesis).unwrap();
    assert_eq!(writer.get_size(), log.leaves.len() as u64);
}

#[test]
fn leaves_without_a_head_are_kept() {
    let (log, _) = build_pair(4);
    let directory = tempfile::tempdir().unwrap();
    log.write_mirror(directory.path());
    let leaf_path = directory.path().join("evidence/leaves");
    let expected_bytes = std::fs::read(&leaf_path).unwrap();
    std::fs::remove_file(directory.path().join("evidence/head")).unwrap();
    assert!(EvidenceWriter::open(directory.path(), &log.genesis).is_err());
    assert_eq!(std::fs::read(leaf_path).unwrap(), expected_bytes);
}
