//! The persistent binary Merkle trie from a name and a platform to a package.
//!
//! A path is the bits of a hash. A package sits at the shallowest depth where it is alone,
//! so a one-package change in 60,000 makes about 17 new nodes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::encoding::hash_in_v2_domain;
use crate::{Format, Object, ObjectId, Package, PackageName, Platform, hash_in_domain};

/// The maximum depth. Two names share a path this long with probability 2^-128.
const MAX_DEPTH: u32 = u128::BITS;

/// The maximum number of steps in a decoded proof: enough for 100,000 of a million packages.
const MAX_PROOF_LENGTH: usize = 1 << 20;

/// A reference to a subtree.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TrieLink {
    Empty,
    Package(ObjectId),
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
    #[error("the release lists one name and platform twice")]
    DuplicatePackage,
    #[error("the release trie is too deep, or holds a package off the path of its name")]
    Malformed,
    #[error("the packages and their proof do not hash to the root of the release")]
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

    fn get_package(&self, id: &ObjectId) -> Result<Arc<Package>, TrieError> {
        match self.get_object(id) {
            Some(Object::Package(package)) => Ok(package),
            _ => Err(TrieError::MissingObject(*id)),
        }
    }
}

impl<S: std::hash::BuildHasher> ObjectSource for std::collections::HashMap<ObjectId, Object, S> {
    fn get_object(&self, id: &ObjectId) -> Option<Object> {
        self.get(id).cloned()
    }
}

/// The position of a package in a trie.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct TriePath(u128);

impl TriePath {
    /// A version 1 release has one package for each name, whatever its platform.
    pub fn new(format: Format, name: &PackageName, platform: &Platform) -> Self {
        let hash = match format {
            Format::V1 => hash_in_domain("trie-path", name),
            Format::V2 | Format::V3 => hash_in_v2_domain("trie-path", &(name, platform)),
        };
        Self(u128::from_be_bytes(std::array::from_fn(|index| {
            hash[index]
        })))
    }

    /// Returns the child of a node at `depth` that this path leads to.
    pub fn get_bit(self, depth: u32) -> Result<usize, TrieError> {
        if depth >= MAX_DEPTH {
            return Err(TrieError::Malformed);
        }
        Ok((self.0 >> (MAX_DEPTH - 1 - depth)) as usize & 1)
    }
}

/// A package's path and id, as [`Package::to_trie_leaf`] returns them.
pub type TrieLeaf = (TriePath, ObjectId);

fn sort_leaves(packages: impl IntoIterator<Item = TrieLeaf>) -> Result<Vec<TrieLeaf>, TrieError> {
    let mut leaves: Vec<_> = packages.into_iter().collect();
    leaves.sort_unstable_by_key(|leaf| leaf.0);
    if leaves.windows(2).any(|pair| pair[0].0 == pair[1].0) {
        return Err(TrieError::DuplicatePackage);
    }
    Ok(leaves)
}

/// Splits sorted `leaves`, which agree on the bits before `depth`, by the bit at `depth`.
fn split_leaves(leaves: &[TrieLeaf], depth: u32) -> Result<[&[TrieLeaf]; 2], TrieError> {
    TriePath(0).get_bit(depth)?;
    let index = leaves.partition_point(|leaf| leaf.0.get_bit(depth) == Ok(0));
    Ok(leaves.split_at(index).into())
}

/// Builds the trie of `packages`. Returns its root and its nodes, children before parents.
pub fn build_trie(
    packages: impl IntoIterator<Item = TrieLeaf>,
) -> Result<(TrieLink, Vec<(ObjectId, TrieNode)>), TrieError> {
    fn build_subtree(
        leaves: &[TrieLeaf],
        depth: u32,
        nodes: &mut Vec<(ObjectId, TrieNode)>,
    ) -> Result<TrieLink, TrieError> {
        match leaves {
            [] => Ok(TrieLink::Empty),
            [(_, id)] => Ok(TrieLink::Package(*id)),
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

/// Returns the package of `name` and `platform` under `root`, the root of a release of `format`.
/// In version 1 the package may be another platform's.
pub fn find_package(
    objects: &impl ObjectSource,
    (format, root): (Format, TrieLink),
    name: &PackageName,
    platform: &Platform,
) -> Result<(ObjectId, Arc<Package>), TrieError> {
    let path = TriePath::new(format, name, platform);
    let mut link = root;
    let mut depth = 0;
    while let TrieLink::Node(id) = link {
        link = objects.get_node(&id)?.children[path.get_bit(depth)?];
        depth += 1;
    }
    if let TrieLink::Package(id) = link {
        let package = objects.get_package(&id)?;
        if package.recipe.compute_path() == path {
            return Ok((id, package));
        }
    }
    Err(TrieError::UnknownPackage(name.clone()))
}

/// Returns every package under `root`, in path order.
pub fn list_packages(
    objects: &impl ObjectSource,
    root: TrieLink,
) -> Result<Vec<(ObjectId, Arc<Package>)>, TrieError> {
    list_added_packages(objects, TrieLink::Empty, root)
}

/// Returns every package that [`TrieDifference`] visits.
pub fn list_added_packages(
    objects: &impl ObjectSource,
    parent: TrieLink,
    root: TrieLink,
) -> Result<Vec<(ObjectId, Arc<Package>)>, TrieError> {
    let mut packages = Vec::new();
    let mut difference = TrieDifference::new(parent, root);
    while !difference.is_finished() {
        let visited = difference.visit_link(objects)?;
        packages.extend(visited.map(|((_, id), package)| (id, package)));
    }
    Ok(packages)
}

/// Visits the packages under `root` that the valid trie `parent` lacks, in path order. It skips the
/// subtrees that both share.
///
/// A package is valid at one position only and every node has a child, so a trie that repeats
/// subtrees fails early instead of taking exponential time.
#[derive(Debug, Default)]
pub struct TrieDifference {
    /// The parent's link, the link, the path prefix and the depth of each subtree to visit.
    stack: Vec<(TrieLink, TrieLink, u128, u32)>,
}

impl TrieDifference {
    pub fn new(parent: TrieLink, root: TrieLink) -> Self {
        Self {
            stack: vec![(parent, root, 0, 0)],
        }
    }

    pub fn is_finished(&self) -> bool {
        self.stack.is_empty()
    }

    /// Visits the next link, and returns its package if that is an added one.
    pub fn visit_link(
        &mut self,
        objects: &impl ObjectSource,
    ) -> Result<Option<(TrieLeaf, Arc<Package>)>, TrieError> {
        let Some((mut parent, link, prefix, mut depth)) = self.stack.pop() else {
            return Ok(None);
        };
        match link {
            _ if link == parent => {}
            TrieLink::Empty => {}
            TrieLink::Package(id) => {
                let package = objects.get_package(&id)?;
                let path = package.recipe.compute_path();
                if path.0.unbounded_shr(MAX_DEPTH - depth) != prefix {
                    return Err(TrieError::Malformed);
                }
                while let TrieLink::Node(id) = parent {
                    parent = objects.get_node(&id)?.children[path.get_bit(depth)?];
                    depth += 1;
                }
                return Ok((parent != link).then_some(((path, id), package)));
            }
            TrieLink::Node(id) => {
                let children = objects.get_node(&id)?.children;
                if depth >= MAX_DEPTH || children == [TrieLink::Empty; 2] {
                    return Err(TrieError::Malformed);
                }
                let mut parents = [TrieLink::Empty; 2];
                match parent {
                    TrieLink::Empty => {}
                    TrieLink::Node(id) => parents = objects.get_node(&id)?.children,
                    TrieLink::Package(id) => {
                        let path = objects.get_package(&id)?.recipe.compute_path();
                        parents[path.get_bit(depth)?] = parent;
                    }
                }
                for bit in [1, 0] {
                    self.stack.push((
                        parents[bit],
                        children[bit],
                        prefix << 1 | bit as u128,
                        depth + 1,
                    ));
                }
            }
        }
        Ok(None)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum ProofStep {
    /// A subtree that holds none of the proved packages.
    Pruned(TrieLink),
    Node,
    Package,
}

/// Proves that a trie holds given packages: the paths to them, in preorder.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize)]
pub struct TrieProof(Vec<ProofStep>);

impl BorshDeserialize for TrieProof {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        crate::read_bounded_sequence(reader, MAX_PROOF_LENGTH, ProofStep::deserialize_reader)
            .map(Self)
    }
}

impl TrieProof {
    /// Proves `packages`, each of which [`find_package`] returned for `root`.
    pub fn new(
        objects: &impl ObjectSource,
        root: TrieLink,
        packages: impl IntoIterator<Item = TrieLeaf>,
    ) -> Result<Self, TrieError> {
        let leaves = sort_leaves(packages)?;
        let mut steps = Vec::new();
        let mut stack = vec![(root, &leaves[..], 0)];
        while let Some((link, leaves, depth)) = stack.pop() {
            match (link, leaves) {
                (_, []) => steps.push(ProofStep::Pruned(link)),
                (TrieLink::Package(id), [leaf]) if leaf.1 == id => steps.push(ProofStep::Package),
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

    /// Checks that each path of `packages` maps to its id under `root`.
    pub fn verify(
        &self,
        root: TrieLink,
        packages: impl IntoIterator<Item = TrieLeaf>,
    ) -> Result<(), TrieError> {
        fn compute_link(
            steps: &mut std::slice::Iter<'_, ProofStep>,
            leaves: &[TrieLeaf],
            depth: u32,
        ) -> Result<TrieLink, TrieError> {
            match (steps.next(), leaves) {
                (Some(ProofStep::Pruned(link)), []) => Ok(*link),
                (Some(ProofStep::Package), [(_, id)]) => Ok(TrieLink::Package(*id)),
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
