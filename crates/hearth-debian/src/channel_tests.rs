use hearth_core::DrawPolicy;
use hearth_evidence::Snapshot;
use hearth_evidence::fixture::{TestLog, create_recipe, get_channel};
use hearth_transfer::{Source, SourceRole};
use hearth_verify::{ClientState, Policy, Verifier};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

fn create_head() -> VerifiedGraph {
    let mut log = TestLog::new(4, DrawPolicy::DEFAULT);
    log.publish_release(&[create_recipe("demo", &[])]);
    let directory = tempfile::tempdir().unwrap();
    log.write_mirror(directory.path());
    let query = Query::new(get_channel(), []);
    let verifier = Verifier::new(
        log.genesis,
        Policy::default(),
        ClientState::default(),
        query,
    );
    let bundle = Snapshot::open(directory.path())
        .unwrap()
        .assemble_bundle(&verifier.create_request());
    verifier.verify_bundle(&bundle.unwrap()).unwrap()
}

fn create_state(head: &VerifiedGraph, sequence: u64, is_accepted: bool) -> PackageState {
    let blob = is_accepted.then(|| BlobRef::from_nar(&sequence.to_le_bytes()));
    PackageState {
        signer: head.release_signer,
        sequence,
        recipe: create_recipe("demo", &[]).into(),
        stanza_blob: None,
        waived_names: Vec::new(),
        blob_ids: Vec::new(),
        binaries: [("tool".parse().unwrap(), blob.ok_or("failed".to_owned()))].into(),
    }
}

/// The model: the search ends at the newest accepted build, and reads no release that an earlier one has passed.
#[test]
fn search_reaches_the_newest_accepted_build_at_any_depth() {
    let head = &create_head();
    let installed = &InstalledBinaries::default();
    for seed in 0..20 {
        let mut random = StdRng::seed_from_u64(seed);
        let accepted_sequence = random.random_range(1..100);
        let searched_sequences = accepted_sequence + 1..random.random_range(0..130);
        let mut search = PackageSearch {
            head,
            installed,
            states: vec![create_state(head, 200, false)],
            unsatisfied_builds: HashMap::new(),
            last_sequence: 200,
            history: PackageHistory::new(),
        };
        let history = search.history.entry("tool".parse().unwrap()).or_default();
        history.searched_sequences = searched_sequences.clone();
        while let Some(sequence) = search.find_next_sequence(136) {
            assert!(!searched_sequences.contains(&sequence), "seed {seed}");
            search.last_sequence = sequence;
            search
                .states
                .push(create_state(head, sequence, sequence <= accepted_sequence));
        }
        assert_eq!(search.last_sequence, accepted_sequence, "seed {seed}");
    }
}

#[tokio::test]
async fn unavailable_obsolete_build_does_not_block_the_latest() {
    let head = &create_head();
    let installed = &InstalledBinaries::default();
    let states = vec![create_state(head, 2, true), create_state(head, 1, true)];
    let mut history = PackageHistory::new();
    for (name, blob) in states[0].list_accepted_binaries() {
        let stanza = Control::parse("Package: tool\nVersion: 1").unwrap();
        history
            .entry(name.clone())
            .or_default()
            .record_build(blob.id, 2, &stanza, None);
    }
    let silent_mirror = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", silent_mirror.local_addr().unwrap());
    let http = hearth_io::build_client(&Default::default()).unwrap();
    let fetcher = Fetcher::new(http, vec![Source::new(&url, SourceRole::General)]);
    let mut search = PackageSearch {
        head,
        installed,
        states,
        unsatisfied_builds: HashMap::new(),
        last_sequence: 1,
        history,
    };
    let binaries = search.fetch_binaries(&fetcher).await.unwrap();
    assert_eq!(binaries[0].build.as_ref().unwrap().apt_version, "1+~r2");
}
