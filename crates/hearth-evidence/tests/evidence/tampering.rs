//! Bundles that a source has altered, and entries that a dishonest log would sign.

use hearth_core::{DrawPolicy, Entry, KeyIndex, OperatorId, Signature, Witness, decode, encode};
use hearth_evidence::fixture::{compute_output, derive_key};
use hearth_tlog::{MemoryTree, MultiProof, hash_leaf};
use hearth_verify::{Bundle, ClientState, EvidenceError, Leaf, Policy};

use crate::*;

/// Replaces the leaves of `bundle` with those of `log` at `indexes`, under a valid proof.
pub(crate) fn select_leaves(log: &TestLog, bundle: &mut Bundle, indexes: &[u64]) {
    let tree: MemoryTree = log.leaves.iter().map(|leaf| hash_leaf(leaf)).collect();
    bundle.leaves = indexes
        .iter()
        .map(|&index| Leaf {
            index,
            bytes: log.leaves[index as usize].clone(),
        })
        .collect();
    bundle.inclusion_proof = MultiProof::prove(&mut &tree, indexes, tree.size()).unwrap();
}

#[test]
fn flipping_any_byte_of_a_bundle_is_refused() {
    let (mut log, [lib, app]) = publish_pair(4, DrawPolicy::DEFAULT);
    let mut state = ClientState::default();
    state.record_graph(&verify_package(&log, &Policy::default(), "app"));
    log.build_recipe(&lib);
    log.build_recipe(&app);
    let verifier = create_verifier(&log, &Policy::default(), &state, create_query("app"));
    let mut bytes = encode(&assemble_bundle(&log, &verifier));
    let verify_bytes = |bytes: &[u8]| verifier.verify_bundle(&decode(bytes)?);
    assert_eq!(verify_bytes(&bytes).unwrap().to_closure().unwrap().len(), 2);
    for index in 0..bytes.len() {
        let mask = 1 << (index % 8);
        bytes[index] ^= mask;
        let error = verify_bytes(&bytes)
            .err()
            .unwrap_or_else(|| panic!("byte {index} is not covered"));
        assert!(
            !matches!(error, EvidenceError::Fork(_)),
            "byte {index} frames the log"
        );
        bytes[index] ^= mask;
        assert!(decode::<Bundle>(&bytes[..index]).is_err());
    }
}

#[test]
fn omitting_any_leaf_or_recipe_never_gives_a_closure() {
    let (log, _) = build_pair(4);
    let verifier = create_default_verifier(&log, "app");
    let bundle = assemble_bundle(&log, &verifier);
    let is_installable = |bundle: &Bundle| {
        verifier
            .verify_bundle(bundle)
            .is_ok_and(|graph| graph.to_closure().is_ok())
    };
    assert!(is_installable(&bundle));
    for omitted in 0..bundle.leaves.len() {
        let mut indexes: Vec<_> = bundle.leaves.iter().map(|leaf| leaf.index).collect();
        indexes.remove(omitted);
        let mut altered = bundle.clone();
        select_leaves(&log, &mut altered, &indexes);
        assert!(!is_installable(&altered), "leaf {omitted} is not needed");
    }
    for packages in [vec![0], vec![1], vec![1, 0], vec![0, 0, 1], vec![0, 1, 1]] {
        let packages = packages
            .into_iter()
            .map(|index| bundle.packages[index].clone())
            .collect();
        assert!(!is_installable(&Bundle {
            packages,
            ..bundle.clone()
        }));
    }
}

#[test]
fn a_logged_evidence_entry_with_a_false_signature_is_refused() {
    let (mut log, [lib, _]) = publish_pair(4, DrawPolicy::DEFAULT);
    let action = log.schedule_recipe(&lib);
    let witnesses = (0..3)
        .map(|key| Witness {
            key_index: KeyIndex(key),
            signature: Signature([1; 64]),
        })
        .collect();
    let binding = create_binding(action, Content::Blob(compute_output(&action, 6)));
    log.append_entry(&Entry::Binding(Binding {
        witnesses,
        ..binding
    }));
    let verifier = create_default_verifier(&log, "lib");
    assert!(matches!(
        verifier.verify_bundle(&assemble_bundle(&log, &verifier)),
        Err(EvidenceError::Signature(_))
    ));
}

#[test]
fn a_logged_delegation_or_roster_by_the_wrong_key_is_refused() {
    let (mut log, [lib, _]) = publish_pair(4, DrawPolicy::DEFAULT);
    let action = log.schedule_recipe(&lib);
    let verifier = create_default_verifier(&log, "lib");
    let mut other_log = log.clone();

    log.root_keys[1] = log.root_keys[0].clone();
    let key_index = log.delegate_key(OperatorId(1));
    log.add_record(key_index, action, Some(6));
    let result = verifier.verify_bundle(&assemble_bundle(&log, &verifier));
    assert!(matches!(
        result,
        Err(EvidenceError::Unauthorized {
            kind: "delegation",
            ..
        })
    ));

    other_log.curator_key = derive_key("replica-1");
    other_log.admit_operators(3);
    assert!(matches!(
        verifier.verify_bundle(&assemble_bundle(&other_log, &verifier)),
        Err(EvidenceError::Quorum(_))
    ));
}

#[test]
fn a_repeated_schedule_entry_gives_colluders_no_second_draw() {
    let (mut log, [lib, _]) = publish_pair(100, DrawPolicy::DEFAULT);
    let action = log.schedule_recipe(&lib);
    let first_draw_end = log.leaves.len() as u64;
    log.schedule_recipe(&lib);
    let Ok(Entry::Seed(second)) = decode(log.leaves.last().unwrap()) else {
        panic!("expected a seed")
    };
    let rule = hearth_verify::DrawRule::new(
        vec![1; 100],
        &DrawPolicy::THREE,
        hearth_core::Format::LATEST,
    );
    rule.draw(&second.seed, &action)
        .take(3)
        .for_each(|operator| log.add_record(KeyIndex(operator.0), action, Some(6)));

    let verifier = create_verifier(
        &log,
        &DrawPolicy::THREE.into(),
        &ClientState::default(),
        create_query("lib"),
    );
    let mut bundle = assemble_bundle(&log, &verifier);
    let is_first_draw = |index: u64| (first_draw_end - 2..first_draw_end).contains(&index);
    let indexes = bundle
        .leaves
        .iter()
        .map(|leaf| leaf.index + 2 * u64::from(is_first_draw(leaf.index)));
    let indexes: Vec<_> = indexes.collect();
    select_leaves(&log, &mut bundle, &indexes);
    assert_eq!(
        verifier.verify_bundle(&bundle).unwrap().packages[0].status,
        Status::Pending
    );
}

/// A trie step is 1 byte encoded and 34 decoded, so an unbounded decoder would take gigabytes.
#[test]
fn a_bundle_that_would_expand_in_memory_is_refused_while_it_is_decoded() {
    let (log, _) = build_pair(4);
    let verifier = create_default_verifier(&log, "app");
    let bundle = Bundle {
        trie_proof: Default::default(),
        ..assemble_bundle(&log, &verifier)
    };
    let get_error = |bytes: &[u8]| decode::<Bundle>(bytes).unwrap_err().to_string();

    let mut bytes = encode(&bundle);
    let step_count = 2u32 << 20;
    bytes.truncate(bytes.len() - 4);
    bytes.extend(step_count.to_le_bytes());
    bytes.resize(bytes.len() + step_count as usize, 1);
    assert!(get_error(&bytes).contains("exceeds the limit"));

    let leaves = vec![Leaf {
        index: 0,
        bytes: vec![0; 1 << 16],
    }];
    assert!(
        get_error(&encode(&Bundle {
            leaves,
            ..bundle.clone()
        }))
        .contains("a leaf exceeds")
    );

    let names: Vec<_> = (0..5000).map(|index| format!("{index}")).collect();
    let recipe = hearth_evidence::fixture::create_recipe(
        "wide",
        &names.iter().map(String::as_str).collect::<Vec<_>>(),
    );
    let packages = std::iter::repeat_n(std::sync::Arc::new(recipe.into()), 420).collect();
    assert!(get_error(&encode(&Bundle { packages, ..bundle })).contains("fields"));
}
