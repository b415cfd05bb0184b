//! The examples that the specifications publish.

use hearth_tlog::*;

/// The tree of RFC 6962, section 2.1.3, and RFC 9162, section 2.1.5, with their node names.
#[test]
fn proofs_equal_those_of_the_rfc_example() {
    let leaves = [0, 1, 2, 3, 4, 5, 6].map(|index| hash_leaf(&[index]));
    let [a, b, c, d, e, f, j] = leaves;
    let [g, h, i] = [(a, b), (c, d), (e, f)].map(|(left, right)| hash_children(&left, &right));
    let k = hash_children(&g, &h);
    let l = hash_children(&i, &j);
    let root = hash_children(&k, &l);
    let tree: MemoryTree = leaves.into_iter().collect();
    assert_eq!(tree.compute_root(), root);
    for (index, proof) in [
        (0, vec![b, h, l]),
        (3, vec![c, g, l]),
        (4, vec![f, j, k]),
        (6, vec![i, k]),
    ] {
        verify_inclusion(&proof, index, &leaves[index as usize], 7, &root).unwrap();
        assert_eq!(prove_inclusion(&mut &tree, index, 7), Ok(proof));
    }
    for (old_size, old_root, proof) in [
        (3, hash_children(&g, &c), vec![c, d, g, l]),
        (4, k, vec![l]),
        (6, hash_children(&k, &i), vec![i, j, k]),
    ] {
        verify_consistency(&proof, old_size, &old_root, 7, &root).unwrap();
        assert_eq!(prove_consistency(&mut &tree, old_size, 7), Ok(proof));
    }
}

/// The example of C2SP `signed-note`, section "Verifier keys".
#[test]
fn signed_note_example_verifies() {
    let key_text = "example.com/foo+530d903a+AekyeRrm56hApGFkyQR4ZCbV54Id2LKaANYcrnKv3U2k";
    let line = "\u{2014} example.com/foo Uw2QOkn8srV1yJGh2VYRlL1Tnagv1YEq6TfXppzi2ONncAlTgK7Ztg1ERYNZXsYjOBH3mFXmRKuwHjG1Yu72IneyaQM=";
    let key: NoteKey = key_text.parse().unwrap();
    assert_eq!(key.to_string(), key_text);
    key.verify("This is an example message.\n", &line.parse().unwrap())
        .unwrap();
}

/// The example of C2SP `tlog-tiles`, section "Partial Tiles".
#[test]
fn tiles_of_70000_leaves_have_the_widths_of_the_example() {
    let list_widths = |level| -> Vec<u16> {
        list_new_tiles(0, 70_000)
            .filter(|tile| tile.kind == TileKind::Hashes { level })
            .map(|tile| tile.width)
            .collect()
    };
    assert_eq!(list_widths(0), [&[256; 273][..], &[112]].concat());
    assert_eq!(list_widths(1), [256, 17]);
    assert_eq!(list_widths(2), [1]);
    assert!(list_widths(3).is_empty());
}
