//! Compares a collection with a release, reading only the parts of the release's trie that differ.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use hearth_api::log::MAX_SUBTREE_QUERY_LENGTH;
use hearth_api::{LogClient, LogError};
use hearth_core::{Object, ObjectId, ObjectSource, Package, TrieLink, list_added_packages};
use hearth_state::PackageIndex;

use crate::Collection;

const MAX_CONCURRENT_QUERIES: usize = 4;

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

/// The objects of a release: those that were fetched, and those that the collection has too.
struct ReleaseObjects<'a>(HashMap<ObjectId, Object>, &'a Collection);

impl ObjectSource for ReleaseObjects<'_> {
    fn get_object(&self, id: &ObjectId) -> Option<Object> {
        self.0.get_object(id).or_else(|| self.1.get_object(id))
    }
}

impl Difference {
    /// Returns what publishing `collection` would change in the release whose trie is `root`.
    pub async fn fetch(
        log: &LogClient,
        collection: &Collection,
        root: TrieLink,
    ) -> Result<Self, LogError> {
        let objects = fetch_release_objects(log, collection, root).await?;
        let list_added = |parent, root| {
            list_added_packages(&objects, parent, root).map_err(|_| LogError::InvalidResponse)
        };
        let get_key =
            |package: &Package| (package.recipe.name.clone(), package.recipe.platform.clone());
        let mut old_packages: HashMap<_, _> = list_added(collection.get_root(), root)?
            .into_iter()
            .map(|(_, package)| (get_key(&package), package))
            .collect();
        let new_ids: HashSet<_> = list_added(root, collection.get_root())?
            .into_iter()
            .map(|(id, _)| id)
            .collect();
        let mut difference = Self::default();
        for (index, new) in (0..).zip(collection.get_graph().get_packages()) {
            if new_ids.contains(&new.id) {
                let old_package = old_packages.remove(&get_key(&new.package));
                difference.replaced.extend(old_package.clone());
                match old_package {
                    None => difference.added.push(index),
                    Some(old) if old.recipe == new.recipe => difference.metadata_only.push(index),
                    Some(_) => difference.changed.push(index),
                }
            }
        }
        difference.removed = old_packages.into_values().collect();
        difference
            .removed
            .sort_by(|a, b| a.recipe.name.cmp(&b.recipe.name));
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

async fn fetch_release_objects<'a>(
    log: &LogClient,
    collection: &'a Collection,
    root: TrieLink,
) -> Result<ReleaseObjects<'a>, LogError> {
    let mut objects = HashMap::new();
    let mut links = vec![root];
    let mut expanded_ids = HashSet::new();
    let mut requested_ids = HashSet::new();
    while !links.is_empty() {
        let mut missing_links = Vec::new();
        while let Some(link) = links.pop() {
            let (TrieLink::Node(id) | TrieLink::Package(id)) = link else {
                continue;
            };
            match objects.get(&id) {
                _ if collection.get_object(&id).is_some() => {}
                Some(Object::Node(node)) if expanded_ids.insert(id) => links.extend(node.children),
                Some(_) => {}
                None if requested_ids.insert(id) => missing_links.push(link),
                None => return Err(LogError::InvalidResponse),
            }
        }
        let queries: Vec<_> = missing_links
            .chunks(MAX_SUBTREE_QUERY_LENGTH)
            .map(|links| log.fetch_subtrees(links))
            .collect();
        let mut responses = futures::stream::iter(queries).buffer_unordered(MAX_CONCURRENT_QUERIES);
        while let Some(response) = responses.try_next().await? {
            objects.extend(
                response
                    .into_iter()
                    .map(|object| (object.compute_id(), object)),
            );
        }
        links.extend(&missing_links);
    }
    Ok(ReleaseObjects(objects, collection))
}
