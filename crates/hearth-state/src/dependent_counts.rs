//! Counts how many unfinished derivations depend on one, directly or indirectly.

use std::sync::Arc;

use foldhash::HashMap;
use hearth_core::DerivationId;

use crate::Derivation;
use crate::edges::Edges;

/// The least value of each of several hashes over a set. A larger set has smaller values.
type MinHashes = [u32; 16];

/// The edges among some derivations, whose indexes are called items. Nodes are in topological order.
#[derive(Debug)]
pub(crate) struct DependentGraph {
    nodes_by_item: Vec<u32>,
    dependents: Edges,
}

impl DependentGraph {
    pub(crate) fn new(derivations: &[(DerivationId, Arc<Derivation>)]) -> Self {
        let items: HashMap<_, u32> = derivations.iter().map(|(id, _)| *id).zip(0..).collect();
        let mut unsorted = Edges::new();
        for (_, derivation) in derivations {
            unsorted.push_node(
                derivation
                    .dependencies
                    .iter()
                    .filter_map(|id| items.get(id).copied()),
            );
        }
        let order = unsorted
            .sort_topologically()
            .expect("a derivation's id covers those of its dependencies");
        let mut nodes_by_item = vec![0; order.len()];
        let mut dependencies = Edges::new();
        for (node, &item) in (0..).zip(&order) {
            nodes_by_item[item as usize] = node;
            let targets = unsorted.get_targets(item).iter();
            dependencies.push_node(targets.map(|&target| nodes_by_item[target as usize]));
        }
        Self {
            nodes_by_item,
            dependents: dependencies.reverse(),
        }
    }

    /// It takes one pass over the graph for each 64 of `items`.
    pub(crate) fn count_dependents(&self, items: &[usize]) -> Vec<u32> {
        let nodes = Vec::from_iter(items.iter().map(|&item| self.nodes_by_item[item]));
        self.dependents.count_descendants(&nodes)
    }

    /// Returns a key for each item, in one pass over the graph. Its inverse is proportional to the
    /// number of dependents, with a standard error of 25%.
    pub(crate) fn estimate_inverse_counts(
        &self,
        derivations: &[(DerivationId, Arc<Derivation>)],
    ) -> Vec<u64> {
        let mut min_hashes = vec![MinHashes::default(); derivations.len()];
        for ((id, _), &node) in derivations.iter().zip(&self.nodes_by_item) {
            let words = id.0.as_chunks().0;
            min_hashes[node as usize] = std::array::from_fn(|index| {
                u32::from_le_bytes(words[index / 2]).rotate_left(16 * (index as u32 % 2))
            });
        }
        let mut keys = vec![0; derivations.len()];
        for node in (0..self.dependents.count_nodes()).rev() {
            let mut dependent_hashes = [u32::MAX; _];
            for &dependent in self.dependents.get_targets(node) {
                merge_hashes(&mut dependent_hashes, &min_hashes[dependent as usize]);
            }
            merge_hashes(&mut min_hashes[node as usize], &dependent_hashes);
            keys[node as usize] = dependent_hashes.into_iter().map(u64::from).sum();
        }
        self.nodes_by_item
            .iter()
            .map(|&node| keys[node as usize])
            .collect()
    }
}

fn merge_hashes(target: &mut MinHashes, source: &MinHashes) {
    for (target, source) in target.iter_mut().zip(source) {
        *target = (*target).min(*source);
    }
}
