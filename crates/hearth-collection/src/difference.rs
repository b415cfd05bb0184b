//! Compares a collection with a release.

use std::collections::HashMap;
use std::sync::Arc;

use hearth_api::{LogClient, LogError};
use hearth_core::{Package, TrieLink};
use hearth_state::PackageIndex;

use crate::Collection;
use crate::trie_difference::{TrieDifference, get_package_key};

/// Each list of indexes is in the topological order of the collection's graph.
#[derive(Debug, Default)]
pub struct Difference {
    pub added: Vec<PackageIndex>,
    /// Packages whose recipe differs.
    pub changed: Vec<PackageIndex>,
    /// Packages that differ only in their metadata.
    pub metadata_only: Vec<PackageIndex>,
    /// The release's packages for `changed` and `metadata_only`.
    pub replaced: Vec<Arc<Package>>,
    pub removed: Vec<Arc<Package>>,
}

impl Difference {
    /// Returns what publishing `collection` would change in the release whose trie is `root`.
    pub async fn fetch(
        log: &LogClient,
        collection: &Collection,
        root: TrieLink,
    ) -> Result<Self, LogError> {
        let tries = TrieDifference::fetch(log, collection, root, collection.get_root()).await?;
        let mut difference = Self {
            removed: tries.list_removed_packages(),
            ..Self::default()
        };
        let mut old_packages: HashMap<_, _> = tries
            .old_packages
            .into_values()
            .map(|package| (get_package_key(&package), package))
            .collect();
        for (index, new) in (0..).zip(collection.get_graph().get_packages()) {
            if tries.new_packages.contains_key(&new.id) {
                let old_package = old_packages.remove(&get_package_key(&new.package));
                difference.replaced.extend(old_package.clone());
                match old_package {
                    None => difference.added.push(index),
                    Some(old) if old.recipe == new.recipe => difference.metadata_only.push(index),
                    Some(_) => difference.changed.push(index),
                }
            }
        }
        Ok(difference)
    }

    /// Returns each package that may be rebuilt, with its distance from the nearest added or changed
    /// one. A dependent is spared if the outputs below it turn out the same.
    pub fn list_invalidated(&self, collection: &Collection) -> Vec<(PackageIndex, u32)> {
        let graph = collection.get_graph();
        let mut distances = vec![None; graph.get_packages().len()];
        for &index in self.added.iter().chain(&self.changed) {
            distances[index as usize] = Some(0);
        }
        for index in graph.list_indexes() {
            let dependencies = graph.get_dependencies(index).iter();
            let nearest = dependencies
                .filter_map(|&dependency| distances[dependency as usize])
                .min();
            distances[index as usize] =
                distances[index as usize].or(nearest.map(|distance| distance + 1));
        }
        (0..)
            .zip(distances)
            .filter_map(|(index, distance)| Some((index, distance?)))
            .collect()
    }
}
