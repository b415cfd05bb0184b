use hearth_tlog::*;

#[test]
fn tile_paths_are_canonical() {
    let kind = TileKind::Hashes { level: 1 };
    let tile = TileId {
        kind,
        index: 1_234_067,
        width: 8,
    };
    assert_eq!("tile/1/x001/x234/067.p/8".parse(), Ok(tile));
    for path in [
        "tile/0/5",
        "tile/00/005",
        "tile/0/x000/005",
        "tile/0/005.p/0",
        "tile/0/005.p/256",
        "tile/0/001/005",
        "tile/64/000",
        "tile/0/../000",
        "tile/0/x018/x446/x744/x073/x709/x551/615",
    ] {
        assert!(path.parse::<TileId>().is_err(), "{path}");
    }
    let paths: Vec<String> = list_new_tiles(255, 258)
        .map(|tile| tile.to_string())
        .collect();
    let expected = [
        "tile/entries/000",
        "tile/entries/001.p/2",
        "tile/0/000",
        "tile/0/001.p/2",
        "tile/1/000.p/1",
    ];
    assert_eq!(paths, expected);
}

#[test]
fn bundles_round_trip_and_refuse_truncation() {
    let mut bundle = Vec::new();
    append_bundle_entry(&mut bundle, b"abc").unwrap();
    assert_eq!(bundle, b"\0\x03abc");
    assert_eq!(split_bundle(&bundle).unwrap(), [b"abc"]);
    assert!((1..5).all(|length| split_bundle(&bundle[..length]).is_err()));
    assert!(append_bundle_entry(&mut bundle, &[0; MAX_ENTRY_BYTES + 1]).is_err());
}

/// The example in the documentation of Go's `sumdb/note`.
#[test]
fn published_note_vector_verifies() {
    let key: NoteKey = "PeterNeumann+c74f20a3+ARpc2QcUPDhMQegwxbzhKqiBfsVkmqq/LDE4izWy10TW"
        .parse()
        .unwrap();
    let text = "If you think cryptography is the answer to your problem,\nthen you don't know what your problem is.\n";
    let line = "\u{2014} PeterNeumann x08go/ZJkuBS9UG/SffcvIAQxVBtiFupLLr8pAcElZInNIuGUgYN1FFYC2pZSNXgKvqfqdngotpRZb6KE6RyyBwJnAM=";
    key.verify(text, &line.parse().unwrap()).unwrap();
}

#[test]
fn flipping_any_bit_of_a_checkpoint_loses_a_signer() {
    let checkpoint = Checkpoint {
        origin: "example.org/log".into(),
        size: 12,
        root: [7; 32],
    };
    let log = NoteSigner::new("example.org/log", [1; 32]);
    let cosigner = NoteSigner::new("cosigner", [2; 32]);
    let text = checkpoint.to_string();
    let signatures = vec![log.sign(&text), cosigner.cosign(&text, 1_700_000_000)];
    let mut signed = SignedCheckpoint {
        checkpoint,
        signatures,
    };
    let keys = [
        log.get_key(KeyType::Ed25519),
        cosigner.get_key(KeyType::Cosignature),
    ];
    assert_eq!(keys[1].to_string().parse().as_ref(), Ok(&keys[1]));
    let count_signers = |note: &[u8]| SignedCheckpoint::parse(note)?.count_signers(&keys);
    let note = signed.to_string().into_bytes();
    assert_eq!(count_signers(&note), Ok(2));
    for bit in 0..note.len() * 8 {
        let mut flipped = note.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert_ne!(count_signers(&flipped), Ok(2), "bit {bit}");
    }
    signed.signatures[1] = signed.signatures[0].clone();
    assert_eq!(signed.count_signers(&keys), Ok(1));
}

/// `signed-note` forbids only `+`, spaces and the characters below U+0020 in a key name.
#[test]
fn signatures_of_unknown_keys_are_ignored_whatever_their_valid_name() {
    let log = NoteSigner::new("example.org/log", [1; 32]);
    let text = format!("example.org/log\n1\n{}=\n", "A".repeat(43));
    let count_signers = |name: &str| {
        let unknown = NoteSigner::new(name, [2; 32]).sign(&text);
        let note = format!("{text}\n{unknown}\n{}\n", log.sign(&text));
        SignedCheckpoint::parse(note.as_bytes())?.count_signers(&[log.get_key(KeyType::Ed25519)])
    };
    for name in ["example.org/log", "caf\u{e9}", "a\u{7f}", "a\u{9f}"] {
        assert_eq!(count_signers(name), Ok(1), "{name:?}");
    }
    for name in ["", "a+b", "a\u{a0}b", "a\u{1b}"] {
        assert!(count_signers(name).is_err(), "{name:?}");
    }
}
