//! The NAR writer, parser and unpacker against well-formed and hostile archives.

use std::os::unix::fs::MetadataExt;

use hearth_blob::{BlobError, MAX_DEPTH, NarParser, Tree, hash_path, unpack_nar, write_nar};
use hearth_core::BlobRef;
use proptest::prelude::*;

/// Encodes space-separated tokens after the magic, without any validation.
fn encode_tokens(text: &str) -> Vec<u8> {
    let mut nar = Vec::new();
    for token in format!("nix-archive-1 {text}").split(' ') {
        nar.extend((token.len() as u64).to_le_bytes());
        nar.extend(token.bytes());
        nar.resize(nar.len().next_multiple_of(8), 0);
    }
    nar
}

fn format_directory(entries: &[(&str, &str)]) -> String {
    let format_entry = |(name, node): &(&str, &str)| format!("entry ( name {name} node {node} ) ");
    let entries: String = entries.iter().map(format_entry).collect();
    format!("( type directory {entries})")
}

const FILE: &str = "( type regular contents data )";

fn assert_refused(nar: &[u8], expected_reason: &str) {
    let parent = tempfile::tempdir().unwrap();
    let error = unpack_nar(nar, &parent.path().join("output")).unwrap_err();
    assert!(matches!(error, BlobError::InvalidNar(_)), "{error}");
    assert!(error.to_string().contains(expected_reason), "{error}");
    for entry in parent.path().read_dir().unwrap() {
        assert_eq!(entry.unwrap().file_name(), "output");
    }
}

#[test]
fn refuses_names_that_are_not_one_component() {
    let outside = tempfile::tempdir().unwrap();
    let absolute_path = format!("{}/file", outside.path().display());
    for name in ["..", ".", "", "../file", "a/b", "a\0b", &absolute_path] {
        let nar = encode_tokens(&format_directory(&[(name, FILE)]));
        assert_refused(&nar, "not a single path component");
    }
    assert_eq!(outside.path().read_dir().unwrap().count(), 0);
}

#[test]
fn refuses_duplicate_and_unsorted_names() {
    for names in [["a", "a"], ["b", "a"], ["a", "B"]] {
        let nar = encode_tokens(&format_directory(&names.map(|name| (name, FILE))));
        assert_refused(&nar, "duplicate or is out of order");
    }
}

#[test]
fn never_writes_through_a_symlink() {
    let outside = tempfile::tempdir().unwrap();
    let symlink = format!("( type symlink target {} )", outside.path().display());
    let directory = format_directory(&[("file", FILE)]);
    for second_entry in [("link", &*directory), ("link", FILE), ("link/file", FILE)] {
        let nar = encode_tokens(&format_directory(&[("link", &symlink), second_entry]));
        assert_refused(&nar, "entry name");
    }
    let parent = tempfile::tempdir().unwrap();
    for (index, node) in [&directory, FILE].into_iter().enumerate() {
        let destination = parent.path().join(index.to_string());
        std::os::unix::fs::symlink(outside.path().join("target"), &destination).unwrap();
        assert!(unpack_nar(&encode_tokens(node), &destination).is_err());
    }
    assert_eq!(outside.path().read_dir().unwrap().count(), 0);
}

#[test]
fn enforces_limits() {
    let nest =
        |depth| (0..depth).fold(FILE.to_owned(), |node, _| format_directory(&[("d", &node)]));
    assert!(Tree::from_nar(&encode_tokens(&nest(MAX_DEPTH))).is_ok());
    assert_refused(&encode_tokens(&nest(MAX_DEPTH + 1)), "nest deeper");
    let long_name = format_directory(&[(&"n".repeat(256), FILE)]);
    assert_refused(&encode_tokens(&long_name), "longer than 255");
    assert_refused(&u64::MAX.to_le_bytes(), "token length");
}

#[test]
fn refuses_truncation_and_trailing_bytes() {
    let nar = encode_tokens(&format_directory(&[("a", FILE)]));
    for length in 0..nar.len() {
        assert_refused(&nar[..length], "truncated");
    }
    assert_refused(&[&nar[..], &[0]].concat(), "follow the end");
}

#[test]
fn unpacks_with_fixed_modes_and_times() {
    let parent = tempfile::tempdir().unwrap();
    let root = parent.path().join("output");
    let program = "( type regular executable  contents data )";
    let nar = encode_tokens(&format_directory(&[("file", FILE), ("program", program)]));
    unpack_nar(&nar, &root).unwrap();
    for (name, expected_mode) in [("", 0o755), ("file", 0o444), ("program", 0o555)] {
        let metadata = root.join(name).metadata().unwrap();
        assert_eq!(
            (metadata.mode() & 0o7777, metadata.mtime()),
            (expected_mode, hearth_core::STORED_FILE_TIME)
        );
    }
}

#[test]
fn refuses_to_archive_a_socket() {
    let root = tempfile::tempdir().unwrap();
    let _listener = std::os::unix::net::UnixListener::bind(root.path().join("socket")).unwrap();
    let error = hash_path(root.path()).unwrap_err();
    assert!(matches!(error, BlobError::Unarchivable { .. }), "{error}");
}

fn generate_tree() -> impl Strategy<Value = Tree> {
    let name = prop::collection::vec(1u8.., 1..12).prop_filter("one component", |name| {
        !name.contains(&b'/') && name[0] != b'.'
    });
    let leaf = prop_oneof![
        any::<(bool, Vec<u8>)>().prop_map(|(executable, contents)| Tree::File {
            executable,
            contents
        }),
        prop::collection::vec(1u8.., 1..20).prop_map(|target| Tree::Symlink { target }),
    ];
    leaf.prop_recursive(4, 32, 6, move |child| {
        prop::collection::btree_map(name.clone(), child, 0..6).prop_map(Tree::Directory)
    })
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: prop::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn round_trips_through_memory_and_disk(tree in generate_tree(), slice_size in 1..40usize) {
        let nar = tree.to_nar();
        prop_assert_eq!(Tree::from_nar(&nar).unwrap(), tree);
        let parent = tempfile::tempdir().unwrap();
        let root = parent.path().join("output");
        let mut parser = hearth_blob::Unpacker::create(&root);
        nar.chunks(slice_size).try_for_each(|slice| parser.push(slice)).unwrap();
        parser.finish().unwrap();
        let mut rewritten = Vec::new();
        write_nar(&root, &mut rewritten).unwrap();
        prop_assert_eq!(hash_path(&root).unwrap(), BlobRef::from_nar(&nar));
        prop_assert_eq!(rewritten, nar);
    }

    #[test]
    fn accepts_only_canonical_mutations(tree in generate_tree(), mask in 1u8..) {
        let nar = tree.to_nar();
        for offset in 0..nar.len().min(400) {
            let mut mutated = nar.clone();
            mutated[offset] ^= mask;
            if let Ok(parsed) = Tree::from_nar(&mutated) {
                prop_assert_eq!(parsed.to_nar(), mutated);
            }
        }
    }

    #[test]
    fn never_panics_on_token_sequences(tokens in prop::collection::vec(prop::sample::select(vec![
        "(", ")", "", "( type directory", "entry ( name a node", "entry ( name b node", FILE,
        "( type symlink target", "( type regular", "executable", "contents",
    ]), 1..12)) {
        let nar = encode_tokens(&tokens.join(" "));
        let mut parser = NarParser::new(());
        if parser.push(&nar).and_then(|()| parser.finish()).is_ok() {
            prop_assert_eq!(Tree::from_nar(&nar).unwrap().to_nar(), nar);
        }
    }
}

#[test]
fn only_large_files_with_equal_contents_and_mode_become_hard_links() {
    use std::os::unix::fs::MetadataExt;
    let create_file = |byte, size, executable| Tree::File {
        executable,
        contents: vec![byte; size],
    };
    let original = create_file(1, 100_000, false);
    let occupied = Tree::from_entries([
        (".hearth-link", create_file(3, 1, false)),
        ("copy", original.clone()),
    ]);
    let nar = Tree::from_entries([
        ("a", original.clone()),
        ("b", create_file(2, 100_000, false)),
        ("c", create_file(1, 100_000, true)),
        ("d", Tree::from_entries([("copy", original.clone())])),
        ("e", occupied),
        ("f", original),
        ("g", create_file(3, 1, false)),
    ])
    .to_nar();
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("tree");
    let mut parser = hearth_blob::Unpacker::create_with_links(&root, true);
    parser.push(&nar).unwrap();
    parser.finish().unwrap();
    assert_eq!(
        hearth_blob::hash_path(&root).unwrap(),
        hearth_core::BlobRef::from_nar(&nar)
    );
    let count_links = |name| root.join(name).metadata().unwrap().nlink();
    assert_eq!(
        ["a", "b", "c", "d/copy", "e/copy", "f", "g"].map(count_links),
        [3, 1, 1, 3, 1, 3, 1]
    );
}
