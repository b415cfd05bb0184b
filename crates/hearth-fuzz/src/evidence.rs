//! Targets with state. In their log, two of five operators vouch for a forged output with several
//! keys, so no input may get anything but an honest output accepted.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use hearth_core::*;
use hearth_evidence::fixture::{
    TestLog, compute_output, create_recipe, derive_key, get_channel, parse_name,
};
use hearth_evidence::{EvidenceWriter, SearchRequest, Snapshot};
use hearth_inspect::{LogCheck, explain_output, export_provenance, list_findings};
use hearth_log::{LogMachine, MemoryLogStore, Operation};
use hearth_state::{MemoryStore, State};
use hearth_tlog::{append_bundle_entry, split_bundle};
use hearth_verify::{Bundle, ClientState, Detail, Policy, Query, Status, Verifier};

/// Enough packages for the objects index to have a run.
const LARGE_RELEASE_LENGTH: usize = 1000;

pub(crate) static LOG: LazyLock<TestLog> = LazyLock::new(|| {
    let mut log = TestLog::new(5, DrawPolicy::DEFAULT);
    let recipes = [
        create_recipe("lib", &[]),
        create_recipe("app", &["lib"]),
        create_recipe("stamp", &[]),
    ];
    log.publish_release(&recipes);
    let action = log.schedule_recipe(&recipes[0]);
    for key_index in [KeyIndex(0), KeyIndex(1), log.delegate_key(OperatorId(0))] {
        log.add_record(key_index, action, Some(6));
    }
    log.build_recipe(&recipes[0]);
    log.build_recipe(&recipes[1]);
    let action = log.schedule_recipe(&recipes[2]);
    log.add_record(KeyIndex(4), action, None);
    log.build_recipe_with(&recipes[2], |_, _, operator| operator.0 + 1);
    log.revoke_key(KeyIndex(2));
    log.set_weights([3], 2);
    // Enough changes for a snapshot that a later one certifies.
    for weight in 3..48 {
        log.change_weights(0..5, weight);
    }
    log.change_weights([5], 1);
    log.amend_charter(
        &[derive_key("curator")],
        CharterChange::Services(log.charter.services.clone()),
    );
    log
});

static VERIFIER: LazyLock<Verifier> = LazyLock::new(|| {
    let query = Query {
        detail: Detail::Graph,
        ..Query::new(get_channel(), ["app", "stamp"].map(parse_name))
    };
    Verifier::new(
        LOG.genesis.clone(),
        Policy::default(),
        ClientState::default(),
        query,
    )
});

fn check_verdicts(bundle: &Bundle) {
    let Ok(graph) = VERIFIER.verify_bundle(bundle) else {
        return;
    };
    for package in &graph.packages {
        if let (Some(action), Status::Accepted { output }) = (package.action, &package.status) {
            assert_eq!(*output, Some(compute_output(&action, 0)));
        }
        for output in &package.outputs {
            explain_output(&graph, package, output);
        }
        export_provenance(
            &graph,
            &LOG.network,
            &package.recipe.name.clone().into(),
            None,
        );
    }
    for package in graph.to_closure().into_iter().flatten() {
        assert_eq!(package.is_built_locally, package.name.as_str() == "stamp");
    }
    list_findings(&graph, &LogCheck::default());
}

fn assemble_bundle(mirror_directory: &Path) -> Option<Bundle> {
    Snapshot::open(mirror_directory)
        .ok()?
        .assemble_bundle(&VERIFIER.create_request())
        .ok()
}

fn open_state(genesis: &Charter) -> State<MemoryStore> {
    State::open(genesis, MemoryStore::default()).expect("an empty store")
}

fn create_directory() -> tempfile::TempDir {
    tempfile::tempdir().expect("a writable temporary directory")
}

pub(crate) fn check_bundle(input: &[u8]) {
    if let Ok(bundle) = decode(input) {
        check_verdicts(&bundle);
    }
}

pub(crate) fn create_bundle_seeds() -> Vec<Vec<u8>> {
    let directory = create_directory();
    LOG.write_mirror(directory.path());
    vec![encode(
        &assemble_bundle(directory.path()).expect("an honest mirror"),
    )]
}

/// The input is the leaves of a log whose replicas sign anything, so it gets past every proof.
pub(crate) fn check_signed_log(input: &[u8]) {
    let Ok(leaves) = split_bundle(input) else {
        return;
    };
    let mut log = LOG.clone();
    log.replace_leaves(leaves.into_iter().map(Vec::from).collect());
    let directory = create_directory();
    let mut writer =
        EvidenceWriter::open(directory.path(), &log.genesis).expect("an empty directory");
    if writer.append_leaves(&log.leaves).is_ok()
        && writer.publish(log.sign_checkpoint()).is_ok()
        && let Some(bundle) = assemble_bundle(directory.path())
    {
        check_verdicts(&bundle);
    }
    let mut state = open_state(&log.genesis);
    let mut entries = log.leaves.iter().map_while(|leaf| decode(leaf).ok());
    let _ = entries.try_for_each(|entry| state.apply_entry(&entry).map(drop));
}

fn join_leaves(leaves: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    let mut bytes = Vec::new();
    leaves
        .into_iter()
        .try_for_each(|leaf| append_bundle_entry(&mut bytes, &leaf))
        .expect("each length fits");
    bytes
}

pub(crate) fn create_signed_log_seeds() -> Vec<Vec<u8>> {
    vec![join_leaves(LOG.leaves.clone())]
}

fn create_genesis_with_scheduler() -> Charter {
    let mut genesis = LOG.genesis.clone();
    genesis.services.schedulers.push(Scheduler {
        url: "http://127.0.0.1:1".into(),
        key: derive_key("scheduler").public_key(),
    });
    genesis
}

/// The input is operations whose single signatures count as verified, as an authorized signer's
/// would. Every leaf that they give must be one that a follower can apply.
pub(crate) fn check_admission(input: &[u8]) {
    let Ok(operations) = split_bundle(input) else {
        return;
    };
    let genesis = create_genesis_with_scheduler();
    let mut machine =
        LogMachine::open(&genesis, MemoryLogStore::default()).expect("a valid charter");
    for operation in operations
        .into_iter()
        .filter_map(|bytes| decode::<Operation>(bytes).ok())
    {
        let _ = machine
            .apply_operation(&operation)
            .expect("no operation corrupts the store");
    }
    let mut state = open_state(&genesis);
    for entry in (0..machine.get_state().get_size()).map(|index| machine.read_entry(index)) {
        state
            .apply_entry(&entry.expect("a stored leaf"))
            .expect("an admitted entry");
    }
}

pub(crate) fn create_admission_seeds() -> Vec<Vec<u8>> {
    let network = create_genesis_with_scheduler().compute_network_id();
    let scheduler = derive_key("scheduler");
    let convert_entry = |leaf: &Vec<u8>| {
        let submission = match decode(leaf).ok()? {
            Entry::Roster(update) => {
                Submission::Roster(MultiSigned::new(&network, [&LOG.curator_key], update.body))
            }
            Entry::RosterChange { change, .. } => Submission::RosterChange(change),
            Entry::Delegation { delegation, .. } => Submission::Delegation(delegation),
            Entry::Revocation(revocation) => Submission::Revocation(revocation),
            Entry::Objects(objects) => Submission::Objects(objects),
            Entry::Release(release) => Submission::Release(release),
            Entry::Schedule { schedule, .. } => {
                Submission::Schedule(Signed::new(&network, &scheduler, schedule.body))
            }
            Entry::Record(logged) => Submission::Record(Signed::new(
                &network,
                &derive_key(&format!("builder-{}", logged.key_index.0)),
                logged.record,
            )),
            _ => return None,
        };
        Some(encode(&Operation::Submit(submission)))
    };
    vec![join_leaves(LOG.leaves.iter().filter_map(convert_entry))]
}

thread_local! {
    /// A mirror's directory, and its non-empty files in name order.
    static MIRROR: (tempfile::TempDir, Vec<PathBuf>) = {
        let (mut log, directory) = (LOG.clone(), create_directory());
        let mut recipes = vec![create_recipe("lib", &[]), create_recipe("app", &["lib"]), create_recipe("stamp", &[])];
        log.publish_release(&Vec::from_iter((0..LARGE_RELEASE_LENGTH).map(|index| create_recipe(&format!("p{index}"), &[]))));
        recipes.push(create_recipe("other", &[]));
        log.publish_release(&recipes);
        log.write_mirror(directory.path());
        let mut paths = list_files(directory.path());
        paths.sort();
        (directory, paths)
    };
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    match std::fs::read_dir(path) {
        Ok(entries) => entries
            .flatten()
            .flat_map(|entry| list_files(&entry.path()))
            .collect(),
        Err(_) if path.metadata().is_ok_and(|metadata| metadata.len() > 0) => vec![path.to_owned()],
        Err(_) => Vec::new(),
    }
}

/// Each 4 bytes of the input are a patch: a file, a 16-bit offset and a mask. Applying them twice
/// restores the files.
fn apply_patches(paths: &[PathBuf], input: &[u8]) -> std::io::Result<()> {
    for &[file_index, low, high, mask] in input.as_chunks().0 {
        let path = &paths[usize::from(file_index) % paths.len()];
        let file = std::fs::OpenOptions::new()
            .read(true)
            .write(true)
            .open(path)?;
        let offset = u64::from(u16::from_le_bytes([low, high])) % file.metadata()?.len();
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ mask], offset)?;
    }
    Ok(())
}

pub(crate) fn check_mirror_files(input: &[u8]) {
    MIRROR.with(|(directory, paths)| {
        apply_patches(paths, input).expect("writable files");
        if let Some(bundle) = assemble_bundle(directory.path()) {
            check_verdicts(&bundle);
        }
        let request = SearchRequest {
            release_sequence: None,
            channel: get_channel(),
            platform: Platform::get_host(),
            text: String::new(),
        };
        if let Ok(Ok(summaries)) =
            Snapshot::open(directory.path()).map(|mut snapshot| snapshot.search_packages(&request))
        {
            assert!(summaries.len() <= LARGE_RELEASE_LENGTH);
        }
        apply_patches(paths, input).expect("writable files");
    });
}

pub(crate) fn create_mirror_file_seeds() -> Vec<Vec<u8>> {
    (0..6)
        .map(|file_index| vec![file_index, 100, 2, 1])
        .collect()
}
