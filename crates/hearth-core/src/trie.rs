//! The persistent binary Merkle trie from package name to recipe.
//!
//! A name's path is the bits of its hash. A recipe sits at the shallowest depth where it is alone,
//! so a one-package change in 60,000 makes about 17 new nodes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{Object, ObjectId, PackageName, Recipe, hash_in_domain};

/// The maximum depth. Two names share a path this long with probability 2^-128.
const MAX_DEPTH: u32 = u128::BITS;

/// The maximum number of steps in a decoded proof: enough for 100,000 of a million packages.
const MAX_PROOF_LENGTH: usize = 1 << 20;

/// A reference to a subtree.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TrieLink {
    Empty,
    Recipe(ObjectId),
    Node(ObjectId),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct TrieNode {
    /// The subtrees for a next bit of 0 and of 1.
    pub children: [TrieLink; 2],
}

impl TrieNode {
    pub fn compute_id(&self) -> ObjectId {
        ObjectId(hash_in_domain("trie-node", self))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TrieError {
    #[error("object {0} is missing or has the wrong type")]
    MissingObject(ObjectId),
    #[error("the release has no package named {0}")]
    UnknownPackage(PackageName),
    #[error("the release lists package {0} twice")]
    DuplicatePackage(PackageName),
    #[error("the release trie is too deep, or holds a recipe off the path of its name")]
    Malformed,
    #[error("the recipes and their proof do not hash to the root of the release")]
    InvalidProof,
}

/// Read access to the objects of a trie.
pub trait ObjectSource {
    fn get_object(&self, id: &ObjectId) -> Option<Object>;

    fn get_node(&self, id: &ObjectId) -> Result<TrieNode, TrieError> {
        match self.get_object(id) {
            Some(Object::Node(node)) => Ok(node),
            _ => Err(TrieError::MissingObject(*id)),
        }
    }

    fn get_recipe(&self, id: &ObjectId) -> Result<Arc<Recipe>, TrieError> {
        match self.get_object(id) {
            Some(Object::Recipe(recipe)) => Ok(recipe),
            _ => Err(TrieError::MissingObject(*id)),
        }
    }
}

impl<S: std::hash::BuildHasher> ObjectSource for std::collections::HashMap<ObjectId, Object, S> {
    fn get_object(&self, id: &ObjectId) -> Option<Object> {
        self.get(id).cloned()
    }
}

/// A package's path and recipe id.
type Leaf = (u128, ObjectId);

fn compute_path(name: &PackageName) -> u128 {
    let hash = hash_in_domain("trie-path", name);
    u128::from_be_bytes(std::array::from_fn(|index| hash[index]))
}

fn get_bit(path: u128, depth: u32) -> Result<usize, TrieError> {
    if depth >= MAX_DEPTH {
        return Err(TrieError::Malformed);
    }
    Ok((path >> (MAX_DEPTH - 1 - depth)) as usize & 1)
}

fn sort_leaves<'a>(
    packages: impl IntoIterator<Item = (&'a PackageName, ObjectId)>,
) -> Result<Vec<Leaf>, TrieError> {
    let mut leaves: Vec<_> = packages
        .into_iter()
        .map(|(name, id)| (compute_path(name), id, name))
        .collect();
    leaves.sort_unstable_by_key(|leaf| leaf.0);
    if let Some(pair) = leaves.windows(2).find(|pair| pair[0].0 == pair[1].0) {
        return Err(TrieError::DuplicatePackage(pair[0].2.clone()));
    }
    Ok(leaves.into_iter().map(|(path, id, _)| (path, id)).collect())
}

/// Splits sorted `leaves`, which agree on the bits before `depth`, by the bit at `depth`.
fn split_leaves(leaves: &[Leaf], depth: u32) -> Result<[&[Leaf]; 2], TrieError> {
    get_bit(0, depth)?;
    let index = leaves.partition_point(|leaf| get_bit(leaf.0, depth) == Ok(0));
    Ok(leaves.split_at(index).into())
}

/// Builds the trie of `packages`. Returns its root and its nodes, children before parents.
pub fn build_trie<'a>(
    packages: impl IntoIterator<Item = (&'a PackageName, ObjectId)>,
) -> Result<(TrieLink, Vec<(ObjectId, TrieNode)>), TrieError> {
    fn build_subtree(
        leaves: &[Leaf],
        depth: u32,
        nodes: &mut Vec<(ObjectId, TrieNode)>,
    ) -> Result<TrieLink, TrieError> {
        match leaves {
            [] => Ok(TrieLink::Empty),
            [(_, id)] => Ok(TrieLink::Recipe(*id)),
            _ => {
                let [left, right] = split_leaves(leaves, depth)?;
                let left = build_subtree(left, depth + 1, nodes)?;
                let node = TrieNode {
                    children: [left, build_subtree(right, depth + 1, nodes)?],
                };
                let id = node.compute_id();
                nodes.push((id, node));
                Ok(TrieLink::Node(id))
            }
        }
    }
    let mut nodes = Vec::new();
    let root = build_subtree(&sort_leaves(packages)?, 0, &mut nodes)?;
    Ok((root, nodes))
}

/// Returns the recipe that `name` means under `root`.
pub fn find_recipe(
    objects: &impl ObjectSource,
    root: TrieLink,
    name: &PackageName,
) -> Result<(ObjectId, Arc<Recipe>), TrieError> {
    let (path, mut link, mut depth) = (compute_path(name), root, 0);
    while let TrieLink::Node(id) = link {
        link = objects.get_node(&id)?.children[get_bit(path, depth)?];
        depth += 1;
    }
    if let TrieLink::Recipe(id) = link {
        let recipe = objects.get_recipe(&id)?;
        if recipe.name == *name {
            return Ok((id, recipe));
        }
    }
    Err(TrieError::UnknownPackage(name.clone()))
}

/// Returns every recipe under `root`, in path order.
///
/// A recipe is valid at one position only and every node has a child, so a trie that shares
/// subtrees fails early instead of taking exponential time.
pub fn list_recipes(
    objects: &impl ObjectSource,
    root: TrieLink,
) -> Result<Vec<(ObjectId, Arc<Recipe>)>, TrieError> {
    let mut recipes = Vec::new();
    let mut stack = vec![(root, 0u128, 0u32)];
    while let Some((link, prefix, depth)) = stack.pop() {
        match link {
            TrieLink::Empty => {}
            TrieLink::Recipe(id) => {
                let recipe = objects.get_recipe(&id)?;
                if compute_path(&recipe.name).unbounded_shr(MAX_DEPTH - depth) != prefix {
                    return Err(TrieError::Malformed);
                }
                recipes.push((id, recipe));
            }
            TrieLink::Node(id) => {
                let [left, right] = objects.get_node(&id)?.children;
                if depth >= MAX_DEPTH || (left == TrieLink::Empty && right == TrieLink::Empty) {
                    return Err(TrieError::Malformed);
                }
                stack.push((right, prefix << 1 | 1, depth + 1));
                stack.push((left, prefix << 1, depth + 1));
            }
        }
    }
    Ok(recipes)
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum ProofStep {
    /// A subtree that holds none of the proved packages.
    Pruned(TrieLink),
    Node,
    Recipe,
}

/// Proves that a set of names maps to given recipes: the paths to them, in preorder.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize)]
pub struct TrieProof(Vec<ProofStep>);

impl BorshDeserialize for TrieProof {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        crate::read_bounded_sequence(reader, MAX_PROOF_LENGTH, ProofStep::deserialize_reader)
            .map(Self)
    }
}

impl TrieProof {
    /// Proves `packages`, each of which [`find_recipe`] returned for `root`.
    pub fn new<'a>(
        objects: &impl ObjectSource,
        root: TrieLink,
        packages: impl IntoIterator<Item = (&'a PackageName, ObjectId)>,
    ) -> Result<Self, TrieError> {
        let leaves = sort_leaves(packages)?;
        let mut steps = Vec::new();
        let mut stack = vec![(root, &leaves[..], 0)];
        while let Some((link, leaves, depth)) = stack.pop() {
            match (link, leaves) {
                (_, []) => steps.push(ProofStep::Pruned(link)),
                (TrieLink::Recipe(id), [leaf]) if leaf.1 == id => steps.push(ProofStep::Recipe),
                (TrieLink::Node(id), _) => {
                    steps.push(ProofStep::Node);
                    let children = objects.get_node(&id)?.children;
                    let halves = split_leaves(leaves, depth)?;
                    stack.extend([1, 0].map(|bit| (children[bit], halves[bit], depth + 1)));
                }
                _ => return Err(TrieError::InvalidProof),
            }
        }
        Ok(Self(steps))
    }

    /// Checks that each name of `packages` maps to its id under `root`. Take the name and the id
    /// from the same recipe.
    pub fn verify<'a>(
        &self,
        root: TrieLink,
        packages: impl IntoIterator<Item = (&'a PackageName, ObjectId)>,
    ) -> Result<(), TrieError> {
        fn compute_link(
            steps: &mut std::slice::Iter<'_, ProofStep>,
            leaves: &[Leaf],
            depth: u32,
        ) -> Result<TrieLink, TrieError> {
            match (steps.next(), leaves) {
                (Some(ProofStep::Pruned(link)), []) => Ok(*link),
                (Some(ProofStep::Recipe), [(_, id)]) => Ok(TrieLink::Recipe(*id)),
                (Some(ProofStep::Node), [_, ..]) => {
                    let [left, right] = split_leaves(leaves, depth)?;
                    let left = compute_link(steps, left, depth + 1)?;
                    let children = [left, compute_link(steps, right, depth + 1)?];
                    Ok(TrieLink::Node(TrieNode { children }.compute_id()))
                }
                _ => Err(TrieError::InvalidProof),
            }
        }
        let mut steps = self.0.iter();
        let computed_root = compute_link(&mut steps, &sort_leaves(packages)?, 0)?;
        if computed_root != root || steps.next().is_some() {
            return Err(TrieError::InvalidProof);
        }
        Ok(())
    }
}
