//! The release trie and its proofs.

use std::collections::HashMap;

use hearth_core::*;

struct Trie {
    root: TrieLink,
    objects: HashMap<ObjectId, Object>,
    packages: Vec<TrieLeaf>,
}

/// Builds `package_count` packages, of which the first has `first_retry`.
fn create_trie(package_count: usize, first_retry: u32) -> Trie {
    let mut objects = HashMap::new();
    let mut packages = Vec::new();
    for index in 0..package_count {
        let name = format!("package-{index}").parse().unwrap();
        let package = Package::from(Recipe {
            retry: if index == 0 { first_retry } else { 0 },
            ..Recipe::new(name, "", Job::Import(BlobRef::from_nar(b"")))
        });
        packages.push(package.to_trie_leaf());
        objects.insert(package.compute_id(), Object::Package(package.into()));
    }
    let (root, nodes) = build_trie(packages.clone()).unwrap();
    objects.extend(nodes.into_iter().map(|(id, node)| (id, Object::Node(node))));
    Trie {
        root,
        objects,
        packages,
    }
}

#[test]
fn every_package_is_found_listed_and_proved() {
    for package_count in [0, 1, 2, 3, 200] {
        let Trie {
            root,
            objects,
            packages,
        } = create_trie(package_count, 0);
        assert_eq!(list_packages(&objects, root).unwrap().len(), package_count);
        let find = |name: &str, platform: &Platform| {
            find_package(
                &objects,
                (Format::V2, root),
                &name.parse().unwrap(),
                platform,
            )
        };
        assert!(find("absent", &Platform::get_host()).is_err());
        assert!(find("package-0", &"other-platform".parse().unwrap()).is_err());
        for (index, (_, id)) in packages.iter().enumerate() {
            assert_eq!(
                find(&format!("package-{index}"), &Platform::get_host())
                    .unwrap()
                    .0,
                *id
            );
            let subset = &packages[index..];
            let proof = TrieProof::new(&objects, root, subset.to_vec()).unwrap();
            assert_eq!(proof.verify(root, subset.to_vec()), Ok(()));
            assert!(proof.verify(root, subset[1..].to_vec()).is_err());
        }
    }
}

#[test]
fn one_change_makes_few_objects_and_invalidates_old_proofs() {
    let old = create_trie(4_096, 0);
    let new = create_trie(4_096, 1);
    let new_object_count = new
        .objects
        .keys()
        .filter(|id| !old.objects.contains_key(id))
        .count();
    assert!((2..=24).contains(&new_object_count), "{new_object_count}");
    let proof = TrieProof::new(&old.objects, old.root, old.packages[..1].to_vec()).unwrap();
    assert!(proof.verify(new.root, old.packages[..1].to_vec()).is_err());
    assert_eq!(proof.verify(new.root, new.packages[..1].to_vec()), Ok(()));
}

#[test]
fn shared_subtrees_are_refused_without_being_expanded() {
    let Trie {
        mut root,
        mut objects,
        ..
    } = create_trie(1, 0);
    for _ in 0..100 {
        let node = TrieNode {
            children: [root; 2],
        };
        objects.insert(node.compute_id(), Object::Node(node));
        root = TrieLink::Node(node.compute_id());
    }
    assert_eq!(list_packages(&objects, root), Err(TrieError::Malformed));
}

#[test]
fn the_difference_of_two_tries_is_exactly_their_differing_packages() {
    let sizes = [(0, 0), (1, 0), (1, 1), (2, 0), (3, 1), (50, 0), (51, 1)];
    let tries = sizes.map(|(package_count, retry)| create_trie(package_count, retry));
    let objects: HashMap<_, _> = tries.iter().flat_map(|trie| trie.objects.clone()).collect();
    for parent in &tries {
        for trie in &tries {
            let added = list_added_packages(&objects, parent.root, trie.root).unwrap();
            let added: Vec<_> = added
                .iter()
                .map(|(_, package)| package.to_trie_leaf())
                .collect();
            let mut expected = trie.packages.clone();
            expected.retain(|leaf| !parent.packages.contains(leaf));
            expected.sort();
            assert_eq!(added, expected);
        }
    }
}
