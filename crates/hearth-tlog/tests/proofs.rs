//! Proofs against the `tlog_tiles` crate (a port of Go's `sumdb/tlog`), and against corruption.

use hearth_tlog::*;

fn build_tree(size: u64) -> MemoryTree {
    (0..size)
        .map(|index| hash_leaf(&index.to_le_bytes()))
        .collect()
}

fn get_leaf(index: u64) -> (u64, Hash) {
    (index, hash_leaf(&index.to_le_bytes()))
}

fn convert_proof(proof: &[Hash]) -> Vec<tlog_tiles::Hash> {
    proof.iter().copied().map(tlog_tiles::Hash).collect()
}

#[test]
fn independent_implementation_accepts_every_proof() {
    let tree = build_tree(70);
    let get_root = |size| compute_root(&mut &tree, size).unwrap();
    for size in 1..=70 {
        let root = get_root(size);
        assert_eq!(
            Frontier::read(&mut &tree, size).unwrap().compute_root(),
            root
        );
        for index in 0..size {
            let proof = prove_inclusion(&mut &tree, index, size).unwrap();
            verify_inclusion(&proof, index, &get_leaf(index).1, size, &root).unwrap();
            let oracle_root = tlog_tiles::Hash(root);
            let leaf = index.to_le_bytes();
            let leaf_hash = tlog_tiles::record_hash(&leaf);
            tlog_tiles::check_record(&convert_proof(&proof), size, oracle_root, index, leaf_hash)
                .unwrap();

            let old_size = index + 1;
            let old_root = get_root(index + 1);
            let proof = prove_consistency(&mut &tree, old_size, size).unwrap();
            verify_consistency(&proof, old_size, &old_root, size, &root).unwrap();
            let old_root = tlog_tiles::Hash(old_root);
            tlog_tiles::check_tree(
                &convert_proof(&proof),
                size,
                oracle_root,
                old_size,
                old_root,
            )
            .unwrap();
        }
    }
}

fn list_corruptions(proof: &[Hash]) -> Vec<Vec<Hash>> {
    let mut corruptions = vec![[proof, &[[0; 32]]].concat()];
    for index in 0..proof.len() {
        let mut flipped = proof.to_vec();
        flipped[index][7] ^= 1;
        corruptions.extend([flipped, proof[..index].to_vec()]);
    }
    corruptions
}

#[test]
fn altered_proofs_and_roots_are_refused() {
    let size = 37;
    let tree = build_tree(37);
    let root = tree.compute_root();
    for index in 0..size {
        let leaf_hash = get_leaf(index).1;
        for proof in list_corruptions(&prove_inclusion(&mut &tree, index, size).unwrap()) {
            assert!(verify_inclusion(&proof, index, &leaf_hash, size, &root).is_err());
        }
        let old_root = compute_root(&mut &tree, index).unwrap();
        let proof = prove_consistency(&mut &tree, index, size).unwrap();
        assert!(verify_consistency(&proof, index, &[9; 32], size, &root).is_err());
        for proof in list_corruptions(&proof) {
            assert!(verify_consistency(&proof, index, &old_root, size, &root).is_err());
        }
    }
    assert!(verify_consistency(&[], size, &root, size, &[9; 32]).is_err());
    assert!(verify_inclusion(&[], u64::MAX - 1, &root, u64::MAX, &root).is_err());
}

#[test]
fn multi_proof_covers_every_subset_and_nothing_else() {
    let size = 11;
    let tree = build_tree(11);
    let root = tree.compute_root();
    for mask in 1u32..1 << size {
        let indexes: Vec<u64> = (0..size).filter(|index| mask >> index & 1 == 1).collect();
        let mut leaves: Vec<_> = indexes.iter().copied().map(get_leaf).collect();
        let proof = MultiProof::prove(&mut &tree, &indexes, size).unwrap();
        proof.verify(&leaves, size, &root).unwrap();
        for hashes in list_corruptions(&proof.hashes) {
            assert!(MultiProof { hashes }.verify(&leaves, size, &root).is_err());
        }
        leaves.push((*indexes.last().unwrap(), [1; 32]));
        assert_eq!(
            proof.verify(&leaves, size, &root),
            Err(Error::UnsortedIndexes)
        );
    }
    assert!(
        MultiProof { hashes: vec![root] }
            .verify(&[], size, &root)
            .is_err()
    );
}

#[test]
fn corrupting_any_required_tile_breaks_the_proof() {
    let tree = build_tree(66_100);
    for size in (257..2_000).step_by(37).chain([65_536, 65_537, 66_100]) {
        let root = compute_root(&mut &tree, size).unwrap();
        let indexes = [0, size / 2];
        let check = |corrupt_tile: Option<TileId>| {
            let mut reader = TileReader::new(size, |tile| {
                let mut bytes = tree.read_tile(tile).unwrap();
                if Some(tile) == corrupt_tile {
                    bytes.iter_mut().step_by(32).for_each(|byte| *byte ^= 1);
                }
                HashTile::parse(&bytes)
            });
            MultiProof::prove(&mut reader, &indexes, size)?.verify(
                &indexes.map(get_leaf),
                size,
                &root,
            )
        };
        check(None).unwrap();
        let mut required_tiles = Vec::new();
        let mut recorder = TileReader::new(size, |tile| {
            required_tiles.push(tile);
            HashTile::parse(&tree.read_tile(tile).unwrap())
        });
        MultiProof::prove(&mut recorder, &indexes, size).unwrap();
        for tile in required_tiles {
            assert!(check(Some(tile)).is_err(), "size {size}, {tile}");
        }
    }
}
