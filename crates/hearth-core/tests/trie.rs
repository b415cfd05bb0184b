//! The release trie and its proofs.

use std::collections::HashMap;

use hearth_core::*;

struct Trie {
    root: TrieLink,
    objects: HashMap<ObjectId, Object>,
    packages: Vec<(PackageName, ObjectId)>,
}

/// Builds `package_count` packages, of which the first has `first_retry`.
fn create_trie(package_count: usize, first_retry: u32) -> Trie {
    let (mut objects, mut packages) = (HashMap::new(), Vec::new());
    for index in 0..package_count {
        let recipe = Recipe {
            name: format!("package-{index}").parse().unwrap(),
            version: String::new(),
            description: String::new(),
            platform: Platform::get_host(),
            retry: if index == 0 { first_retry } else { 0 },
            dependencies: Default::default(),
            job: Job::Import(BlobRef::from_nar(b"")),
        };
        packages.push((recipe.name.clone(), recipe.compute_id()));
        objects.insert(recipe.compute_id(), Object::Recipe(recipe.into()));
    }
    let (root, nodes) = build_trie(borrow_names(&packages)).unwrap();
    objects.extend(nodes.into_iter().map(|(id, node)| (id, Object::Node(node))));
    Trie {
        root,
        objects,
        packages,
    }
}

fn borrow_names(
    packages: &[(PackageName, ObjectId)],
) -> impl Iterator<Item = (&PackageName, ObjectId)> {
    packages.iter().map(|(name, id)| (name, *id))
}

#[test]
fn every_package_is_found_listed_and_proved() {
    for package_count in [0, 1, 2, 3, 200] {
        let Trie {
            root,
            objects,
            packages,
        } = create_trie(package_count, 0);
        assert_eq!(list_recipes(&objects, root).unwrap().len(), package_count);
        assert!(find_recipe(&objects, root, &"absent".parse().unwrap()).is_err());
        for (index, (name, id)) in packages.iter().enumerate() {
            assert_eq!(find_recipe(&objects, root, name).unwrap().0, *id);
            let subset = &packages[index..];
            let proof = TrieProof::new(&objects, root, borrow_names(subset)).unwrap();
            assert_eq!(proof.verify(root, borrow_names(subset)), Ok(()));
            assert!(proof.verify(root, borrow_names(&subset[1..])).is_err());
        }
    }
}

#[test]
fn one_change_makes_few_objects_and_invalidates_old_proofs() {
    let (old, new) = (create_trie(4_096, 0), create_trie(4_096, 1));
    let new_object_count = new
        .objects
        .keys()
        .filter(|id| !old.objects.contains_key(id))
        .count();
    assert!((2..=24).contains(&new_object_count), "{new_object_count}");
    let proof = TrieProof::new(&old.objects, old.root, borrow_names(&old.packages[..1])).unwrap();
    assert!(
        proof
            .verify(new.root, borrow_names(&old.packages[..1]))
            .is_err()
    );
    assert_eq!(
        proof.verify(new.root, borrow_names(&new.packages[..1])),
        Ok(())
    );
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
    assert_eq!(list_recipes(&objects, root), Err(TrieError::Malformed));
}
