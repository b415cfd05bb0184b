//! Parsers without state. Whatever one accepts must encode to the same bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_api::scheduler::{Poll, PollResponse};
use hearth_blob::{Decoder, NarParser, Tree, decode_nar, encode_nar, parse_preamble};
use hearth_core::{BlobId, BlobRef, Entry, Signed, Submission, decode, encode};
use hearth_tlog::*;
use hearth_verify::{BundleRequest, ClientState, DrawRule, Policy};

use crate::evidence::LOG;

/// Larger blobs only slow the fuzzer down.
const MAX_NAR_BYTES: u64 = 4 << 20;

fn check_canonical<T: BorshSerialize + BorshDeserialize>(input: &[u8]) {
    if let Ok(value) = decode::<T>(input) {
        assert_eq!(encode(&value), input);
    }
}

fn check_text<T: std::str::FromStr + ToString>(input: &[u8]) -> Option<T> {
    let text = str::from_utf8(input).ok()?;
    let value: T = text.parse().ok()?;
    assert_eq!(value.to_string(), text);
    Some(value)
}

pub(crate) fn check_entry(input: &[u8]) {
    check_canonical::<Entry>(input);
    check_canonical::<Submission>(input);
    check_canonical::<Signed<Poll>>(input);
    check_canonical::<PollResponse>(input);
    check_canonical::<BundleRequest>(input);
    check_canonical::<ClientState>(input);
    if let Ok(roster) = hearth_core::Roster::from_snapshot(input) {
        roster.get_weights(&hearth_core::Platform::get_host());
    }
}

pub(crate) fn create_entry_seeds() -> Vec<Vec<u8>> {
    [&LOG.leaves[..], &[LOG.roster.to_snapshot()]].concat()
}

pub(crate) fn check_nar(input: &[u8]) {
    let tree = Tree::from_nar(input);
    let mut parser = NarParser::new(());
    let is_valid_in_chunks = input
        .chunks(1 + input.len() % 13)
        .all(|chunk| parser.push(chunk).is_ok())
        && parser.finish().is_ok();
    assert_eq!(tree.is_ok(), is_valid_in_chunks);
    if let Ok(tree) = tree {
        assert_eq!(tree.to_nar(), input);
        check_names(&tree);
    }
}

fn check_names(tree: &Tree) {
    if let Tree::Directory(entries) = tree {
        for (name, child) in entries {
            assert!(
                !matches!(&name[..], b"" | b"." | b"..")
                    && !name.contains(&b'/')
                    && !name.contains(&0)
            );
            check_names(child);
        }
    }
}

pub(crate) fn create_nar_seeds() -> Vec<Vec<u8>> {
    let program = Tree::File {
        executable: true,
        contents: b"#!/bin/sh\n".to_vec(),
    };
    let link = Tree::Symlink {
        target: b"../a".to_vec(),
    };
    let directory =
        Tree::from_entries([("a", program), ("b", Tree::from_entries([("...", link)]))]);
    vec![directory.to_nar(), Tree::from_contents("").to_nar()]
}

/// The input is a blob id and then the stored blob.
pub(crate) fn check_frames(input: &[u8]) {
    let Some((id, stored)) = input.split_first_chunk() else {
        return;
    };
    let Some(blob) = parse_preamble(BlobId(*id), stored)
        .ok()
        .filter(|blob| blob.size <= MAX_NAR_BYTES)
    else {
        return;
    };
    let nar = decode_nar(blob, stored).ok();
    assert!(
        nar.as_ref()
            .is_none_or(|nar| BlobRef::from_nar(nar) == blob)
    );
    let mut decoder = Decoder::new(blob, Vec::new());
    let is_pushed = stored
        .chunks(1 + stored.len() % 61)
        .all(|chunk| decoder.push(chunk).is_ok());
    assert_eq!(is_pushed.then(|| decoder.finish().ok()).flatten(), nar);
}

pub(crate) fn create_frame_seeds() -> Vec<Vec<u8>> {
    let create_seed = |size| {
        let nar = Tree::from_contents(vec![7; size]).to_nar();
        let blob = BlobRef::from_nar(&nar);
        [
            &blob.id.0[..],
            &encode_nar(blob, &nar).expect("the id matches"),
        ]
        .concat()
    };
    [0, 1000, 2 * hearth_blob::FRAME_BYTES + 1]
        .map(create_seed)
        .into()
}

pub(crate) fn check_tiles(input: &[u8]) {
    if let Some(tile) = check_text::<TileId>(input) {
        assert!(tile.to_full().get_range().end >= tile.get_range().end);
    }
    if let Ok(entries) = split_bundle(input) {
        let mut bundle = Vec::new();
        entries
            .iter()
            .try_for_each(|entry| append_bundle_entry(&mut bundle, entry))
            .expect("each length fits");
        assert_eq!(bundle, input);
    }
    if let Ok(tile) = HashTile::parse(input) {
        let size = u64::from(u32::from_le_bytes([input[0], input[1], input[2], 0]));
        let mut reader = TileReader::new(size, |_| Ok(tile.clone()));
        if let Ok(proof) = prove_inclusion(&mut reader, size / 3, size) {
            assert!(proof.len() <= 24);
        }
    }
}

pub(crate) fn create_tile_seeds() -> Vec<Vec<u8>> {
    let paths = ["tile/0/x001/170.p/5", "tile/entries/x123/x456/789"].map(Vec::from);
    [vec![0, 1, 7, 0, 0], [[3, 0, 0, 0]; 24].concat()]
        .into_iter()
        .chain(paths)
        .collect()
}

/// Two sizes, the proved indexes and the hashes of a proof.
type ProofInput = (u64, u64, Vec<u64>, Vec<Hash>);

const TREE_SIZE: u64 = 21;

fn create_tree() -> MemoryTree {
    (0..TREE_SIZE)
        .map(|index| hash_leaf(&index.to_le_bytes()))
        .collect()
}

/// Under the true size and root, a proof verifies only if it is the one that the tree gives.
pub(crate) fn check_proofs(input: &[u8]) {
    let Ok((old_size, size, indexes, hashes)) = borsh::from_slice::<ProofInput>(input) else {
        return;
    };
    let tree = create_tree();
    let root = tree.compute_root();
    let is_true_size = size == TREE_SIZE;
    let leaves: Vec<_> = indexes
        .iter()
        .map(|&index| (index, hash_leaf(&index.to_le_bytes())))
        .collect();
    let old_root = compute_root(&mut &tree, old_size).unwrap_or(root);
    if verify_consistency(&hashes, old_size, &old_root, size, &root).is_ok() && is_true_size {
        assert_eq!(
            prove_consistency(&mut &tree, old_size, size).as_ref(),
            Ok(&hashes)
        );
    }
    if let Some((index, leaf)) = leaves.first()
        && verify_inclusion(&hashes, *index, leaf, size, &root).is_ok()
        && is_true_size
    {
        assert_eq!(
            prove_inclusion(&mut &tree, *index, size).as_ref(),
            Ok(&hashes)
        );
    }
    let proof = MultiProof { hashes };
    if proof.verify(&leaves, size, &root).is_ok() && is_true_size {
        assert_eq!(MultiProof::prove(&mut &tree, &indexes, size), Ok(proof));
    }
}

pub(crate) fn create_proof_seeds() -> Vec<Vec<u8>> {
    let tree = create_tree();
    let proofs = [
        prove_consistency(&mut &tree, 6, TREE_SIZE),
        prove_inclusion(&mut &tree, 3, TREE_SIZE),
        MultiProof::prove(&mut &tree, &[3, 17], TREE_SIZE).map(|proof| proof.hashes),
    ];
    let create_seed =
        |hashes| borsh::to_vec::<ProofInput>(&(6, TREE_SIZE, vec![3, 17], hashes)).ok();
    proofs
        .into_iter()
        .flatten()
        .filter_map(create_seed)
        .collect()
}

pub(crate) fn check_checkpoint(input: &[u8]) {
    if let Some(signed) = check_text::<SignedCheckpoint>(input)
        && hearth_verify::verify_checkpoint(&signed, &LOG.charter, &Default::default()).is_ok()
    {
        assert_eq!(signed.checkpoint, LOG.sign_checkpoint().checkpoint);
    }
    if let Ok(key) = String::from_utf8_lossy(input).parse::<NoteKey>() {
        assert_eq!(key.to_string().parse(), Ok(key));
    }
}

pub(crate) fn create_checkpoint_seeds() -> Vec<Vec<u8>> {
    let key = NoteSigner::new("witness.test", [1; 32]).get_key(KeyType::Cosignature);
    vec![
        LOG.sign_checkpoint().to_string().into(),
        key.to_string().into(),
    ]
}

/// No file gives a policy that accepts without a witness.
pub(crate) fn check_policy(input: &[u8]) {
    let Ok(policy) = toml::from_slice::<Policy>(input) else {
        return;
    };
    assert!(policy.draw.is_some() || !policy.rules.is_empty());
    assert!(policy.rules.iter().all(|rule| rule.threshold > 0));
    if let Some(draw) = policy.draw {
        let rule = DrawRule::new((0..30).collect(), &draw, hearth_core::Format::LATEST);
        assert!(rule.threshold() > 0 && (0.0..=1.0).contains(&rule.forgery_risk()));
    }
}

pub(crate) fn create_policy_seeds() -> Vec<Vec<u8>> {
    let key = LOG.root_keys[0].public_key();
    let draw = "[draw]\nmax_colluding_fraction = 0.25\nmax_forgery_risk = 1e-9\nmin_operators = 429496729\n";
    let rules = format!(
        "base = \"none\"\n[[rules]]\nname = \"a\"\nthreshold = 1\nroot_keys = [\"{key}\"]\n[[waivers]]\nroot_key = \"{key}\"\n"
    );
    vec![
        draw.into(),
        rules.into(),
        "base = \"three\"\n[checkpoint]\nmin_replicas = 4\ncosigners = []\n".into(),
    ]
}
