//! The canonical encoding, signatures, and the chains of charters and rosters.

use std::collections::BTreeMap;

use hearth_core::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

mod support;
use support::{NETWORK, create_charter, create_key};

fn create_recipe(format: Format, name: &str, version: String, dependencies: &[String]) -> Recipe {
    let source = BlobRef {
        id: BlobId([1; 32]),
        size: 96,
    };
    Recipe {
        format: match format {
            Format::V1 => RecipeFormat::V1 {
                description: version.clone(),
            },
            Format::V2 => RecipeFormat::V2,
            Format::V3 => RecipeFormat::V3 {
                domain: TrustDomain(7),
            },
        },
        platform: "x86_64-linux".parse().unwrap(),
        dependencies: dependencies
            .iter()
            .map(|name| (name.parse().unwrap(), DependencyKind::Runtime))
            .collect(),
        ..Recipe::new(name.parse().unwrap(), version, Job::Import(source))
    }
}

fn create_record(format: Format, action: [u8; 32], size: u64) -> Record {
    let outputs = BlobRef {
        id: BlobId([2; 32]),
        size,
    }
    .into();
    Record {
        format,
        ..Record::new(ActionId(action), Level::Base, Outcome::Success { outputs })
    }
}

fn generate_format() -> impl Strategy<Value = Format> {
    prop_oneof![Just(Format::V1), Just(Format::V2)]
}

fn generate_entry() -> impl Strategy<Value = Entry> {
    let name = "[a-z][a-z0-9-]{0,8}";
    let output = "[a-z]{1,3}(:(doc|ouu|o))?";
    let dependencies = prop_oneof![
        (Just(Format::V1), prop::collection::vec(name, 0..5)),
        (Just(Format::V2), prop::collection::vec(output, 0..5)),
        (Just(Format::V3), prop::collection::vec(output, 0..5)),
    ];
    let objects =
        (name, ".{0,12}", dependencies).prop_map(|(name, version, (format, dependencies))| {
            let package = Package::from(create_recipe(format, &name, version, &dependencies));
            let objects = vec![Object::Package(package.into())];
            let batch = ObjectBatch {
                channel: "stable".parse().unwrap(),
                objects,
            };
            Entry::Objects(Signed::new(&NETWORK, &create_key(4), batch))
        });
    let evidence = any::<([u8; 32], u64, Vec<u32>)>().prop_map(|(bytes, size, key_indexes)| {
        let create_witness = |index| Witness {
            key_index: KeyIndex(index),
            signature: Signature([3; 64]),
        };
        v1::Evidence {
            action: ActionId(bytes),
            output: BlobRef {
                id: BlobId(bytes),
                size,
            },
            seed: Seed(bytes),
            roster_sequence: 1,
            witnesses: key_indexes
                .into_iter()
                .take(4)
                .map(create_witness)
                .collect(),
        }
    });
    let record = (generate_format(), any::<u64>()).prop_map(|(format, size)| {
        Entry::Record(LoggedRecord {
            record: create_record(format, [9; 32], size),
            key_index: KeyIndex(1),
            signature: Signature([3; 64]),
            operator: OperatorId(2),
            vote_status: VoteStatus::Vouches,
            schedule_index: 4,
        })
    });
    let release = (prop_oneof![generate_format(), Just(Format::V3)], ".{0,12}").prop_map(
        |(format, message)| {
            let release = Release {
                format,
                domain: (format == Format::V3).then_some(TrustDomain(7)),
                channel: "stable".parse().unwrap(),
                sequence: 1,
                expires_at: 2,
                root: TrieLink::Empty,
                supersedes_previous: true,
                reference_operator: None,
                message,
            };
            Entry::Release(Signed::new(&NETWORK, &create_key(4), release))
        },
    );
    prop_oneof![
        objects,
        record,
        release,
        evidence
            .clone()
            .prop_map(|evidence| Entry::Binding(evidence.to_binding())),
        evidence.prop_map(Entry::EvidenceV1),
        Just(Entry::Genesis(Box::new(create_charter())))
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 2_000, ..Default::default() })]

    #[test]
    fn a_value_has_exactly_one_encoding(entry in generate_entry(), index: prop::sample::Index, mask in 1..=255u8) {
        let mut bytes = encode(&entry);
        prop_assert_eq!(&decode::<Entry>(&bytes).unwrap(), &entry);
        prop_assert!(decode::<Entry>(&bytes[..index.index(bytes.len())]).is_err());
        prop_assert!(decode::<Entry>(&[&bytes[..], &[0]].concat()).is_err());
        *index.get_mut(&mut bytes) ^= mask;
        if let Ok(other) = decode::<Entry>(&bytes) {
            prop_assert_eq!(encode(&other), bytes);
        }
    }

    #[test]
    fn single_and_batch_verification_refuse_any_changed_byte(format in generate_format(), action: [u8; 32], index: prop::sample::Index, mask in 1..=255u8) {
        let mut bytes = encode(&Signed::new(&NETWORK, &create_key(1), create_record(format, action, 8)));
        for is_expected_valid in [true, false] {
            if let Ok(signed) = decode::<Signed<Record>>(&bytes) {
                let mut batch = SignatureBatch::default();
                batch.push(&signed.signer, &signed.body.to_message(&NETWORK), &signed.signature);
                prop_assert_eq!(signed.verify(&NETWORK).is_ok(), is_expected_valid);
                prop_assert_eq!(batch.is_valid(), is_expected_valid);
            }
            *index.get_mut(&mut bytes) ^= mask;
        }
    }
}

/// The expected bytes are assembled from `docs/formats.md`, without the encoder.
#[test]
fn version_1_record_message_and_ids_match_the_specification() {
    let message = [
        &b"hearth/record\0\x01"[..],
        &[7; 32],
        &[9; 32],
        &[0],
        &[2; 32],
        &8u64.to_le_bytes(),
    ];
    assert_eq!(
        create_record(Format::V1, [9; 32], 8).to_message(&NETWORK),
        message.concat()
    );

    let hash = |parts: &[&[u8]]| *blake3::hash(&parts.concat()).as_bytes();
    let empty = &[0; 4];
    let platform = b"\x0c\0\0\0x86_64-linux";
    let recipe = create_recipe(Format::V1, "a", String::new(), &[]);
    let source = [&[1; 32][..], &96u64.to_le_bytes()].concat();
    let recipe_id = hash(&[
        b"hearth/recipe\0\x01",
        b"\x01\0\0\0a",
        empty,
        empty,
        platform,
        empty,
        empty,
        &[1],
        &source,
    ]);
    assert_eq!(recipe.compute_id().0, recipe_id);
    let digest = hash(&[
        b"hearth/action-digest\0\x01",
        &recipe_id,
        &[1, 0, 0, 0],
        &[5; 32],
    ]);
    let (action, _) = resolve_action(recipe.compute_id(), &recipe, |_| None).unwrap();
    assert_ne!(action.0, hash(&[b"hearth/action\0\x01", platform, &digest]));
    let spec = ActionSpec {
        recipe: recipe.compute_id(),
        inputs: vec![ClosureId([5; 32])],
    };
    let action = spec.compute_id(&recipe);
    assert_eq!(action.0, hash(&[b"hearth/action\0\x01", platform, &digest]));
}

#[test]
fn version_2_record_message_and_ids_match_the_specification() {
    let one = &1u32.to_le_bytes()[..];
    let zero = &[0; 4][..];
    let message = [
        &b"hearth/record\0\x02"[..],
        &[7; 32],
        &[9; 32],
        &[2, 0, 0],
        one,
        &[0],
        &[2; 32],
        &8u64.to_le_bytes(),
    ];
    assert_eq!(
        create_record(Format::V2, [9; 32], 8).to_message(&NETWORK),
        message.concat()
    );

    let hash = |parts: &[&[u8]]| *blake3::hash(&parts.concat()).as_bytes();
    let recipe = create_recipe(Format::V2, "a", String::new(), &["b:doc".into()]);
    let recipe_id = hash(&[
        b"hearth/recipe\0\x02\x02\0\0\x80\x01\0\0\0a",
        zero,
        b"\x0c\0\0\0x86_64-linux",
        zero,
        one,
        b"\x01\0\0\0b\x03doc\x01",
        zero,
        &[0, 1],
        &[1; 32],
        &96u64.to_le_bytes(),
    ]);
    assert_eq!(recipe.compute_id().0, recipe_id);
    let get_closure = |_: &OutputRef| Some(ClosureId([5; 32]));
    let (action, _) = resolve_action(recipe.compute_id(), &recipe, get_closure).unwrap();
    assert_eq!(
        action.0,
        hash(&[b"hearth/action\0\x02", &recipe_id, one, &[5; 32]])
    );
}

#[test]
fn version_3_ids_add_the_trust_domain_and_closures_keep_version_2() {
    let hash = |parts: &[&[u8]]| *blake3::hash(&parts.concat()).as_bytes();
    let [old, recipe] =
        [Format::V2, Format::V3].map(|format| create_recipe(format, "a", String::new(), &[]));
    let fields = &borsh::to_vec(&old).unwrap()[4..];
    let recipe_id = hash(&[b"hearth/recipe\0\x03\x03\0\0\x80\x07\0\0\0", fields]);
    let (action, spec) = resolve_action(recipe.compute_id(), &recipe, |_| None).unwrap();
    assert_eq!(
        action.0,
        hash(&[b"hearth/action\0\x03", &recipe_id, &[0; 4]])
    );
    let create_closure =
        |recipe| spec.create_closure(recipe, OutputName::get_default(), Content::Empty);
    assert_eq!(create_closure(&recipe), create_closure(&old));
}

#[test]
fn metadata_changes_the_package_id_and_not_the_recipe_id() {
    let package = Package::from(create_recipe(Format::V2, "a", String::new(), &[]));
    let mut described = package.clone();
    described.metadata.description = "text".into();
    assert_ne!(described.compute_id(), package.compute_id());
    assert_eq!(described.recipe.compute_id(), package.recipe.compute_id());
}

#[test]
fn a_signature_is_bound_to_its_type_and_network() {
    let operator = OperatorId(0);
    let key = create_key(2).public_key();
    let delegation = Signed::new(&NETWORK, &create_key(1), Delegation { operator, key });
    assert!(delegation.verify(&NETWORK).is_ok());
    assert!(delegation.verify(&NetworkId([8; 32])).is_err());
    assert!(
        decode::<Signed<Revocation>>(&encode(&delegation))
            .unwrap()
            .verify(&NETWORK)
            .is_err()
    );
}

#[test]
fn unsafe_names_are_refused() {
    for name in [
        "",
        "..",
        ".a",
        "-a",
        "a/b",
        "a b",
        "a\n",
        "é",
        &"a".repeat(129),
    ] {
        assert!(name.parse::<PackageName>().is_err(), "{name:?}");
        assert!(decode::<PackageName>(&encode(name)).is_err(), "{name:?}");
    }
}

#[test]
fn only_the_current_holders_of_a_role_name_their_successors() {
    let charter = create_charter();
    let amend = |signers: &[u8], change: &CharterChange| {
        let keys: Vec<_> = signers.iter().copied().map(create_key).collect();
        let amendment = Amendment {
            previous: charter.compute_hash(),
            change: change.clone(),
        };
        let signed = MultiSigned::new(&NETWORK, &keys, amendment);
        let next = charter.apply_amendment(&NETWORK, &signed)?;
        assert!(
            next.apply_amendment(&NETWORK, &signed).is_err(),
            "an amendment was replayed"
        );
        Ok::<_, CharterError>(next)
    };
    let keys = [create_key(9).public_key()];
    let set_publishers = |channel: &str| CharterChange::Publishers {
        channel: channel.parse().unwrap(),
        keys: keys.into(),
    };
    let cases: [(_, &[u8], &[u8]); 4] = [
        (
            CharterChange::Curators(Quorum {
                threshold: 1,
                keys: keys.into(),
            }),
            &[1, 3],
            &[1],
        ),
        (
            CharterChange::Replicas(charter.replicas[1..].to_vec()),
            &[11, 12],
            &[1, 2, 3],
        ),
        (set_publishers("stable"), &[4], &[1, 2, 3]),
        (set_publishers("testing"), &[1, 2], &[4]),
    ];
    for (change, authorized, unauthorized) in cases {
        assert_eq!(amend(authorized, &change).unwrap().sequence, 1);
        assert!(matches!(
            amend(unauthorized, &change),
            Err(CharterError::Quorum(_))
        ));
    }
}

#[test]
fn roster_keeps_operators_distinct() {
    let update = |roster: &Roster, id, name: &str, root_key| {
        let operator = Operator {
            name: name.parse().unwrap(),
            root_key,
            weights: BTreeMap::new(),
        };
        let changes = [(OperatorId(id), operator)].into();
        roster.apply_update(&RosterUpdate {
            previous: roster.hash,
            changes,
        })
    };
    let [first, second, third] = [1, 2, 3].map(|number| create_key(number).public_key());
    let roster = update(&Roster::default(), 0, "a", first).unwrap();
    let roster = update(&roster, 0, "a", second).unwrap();
    assert!(matches!(
        update(&roster, 1, "b", first),
        Err(RosterError::DuplicateKey(_))
    ));
    assert!(matches!(
        update(&roster, 1, "a", third),
        Err(RosterError::DuplicateName(_))
    ));
    assert!(matches!(
        update(&roster, 2, "b", third),
        Err(RosterError::InvalidId(_))
    ));
    let identity = PublicKey(std::array::from_fn(|index| (index == 0).into()));
    assert!(matches!(
        update(&roster, 1, "b", identity),
        Err(RosterError::WeakKey(_))
    ));
    assert_eq!(update(&roster, 1, "b", third).unwrap().operators.len(), 2);
}

#[test]
fn a_charter_refuses_invalid_vrf_keys() {
    let charter = create_charter();
    charter.validate().unwrap();
    // The identity, a negative field element and a non-canonical one.
    for bytes in [[0; 32], [1; 32], [0xfe; 32]] {
        let mut replicas = charter.replicas.clone();
        replicas[1].vrf_key = VrfKey(bytes);
        let error = charter
            .apply_change(CharterChange::Replicas(replicas))
            .unwrap_err();
        assert!(
            error.to_string().contains("vrf_key of replica 2"),
            "{error}"
        );
    }
}
