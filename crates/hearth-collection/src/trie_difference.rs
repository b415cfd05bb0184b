//! Compares two release tries, reading from the log only the parts that differ.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use hearth_api::log::MAX_SUBTREE_QUERY_LENGTH;
use hearth_api::{LogClient, LogError};
use hearth_core::{Object, ObjectId, ObjectSource, Package, PackageName, Platform, TrieLink};

const MAX_CONCURRENT_QUERIES: usize = 4;

pub(crate) type PackageKey = (PackageName, Platform);

pub(crate) fn get_package_key(package: &Package) -> PackageKey {
    (package.recipe.name.clone(), package.recipe.platform.clone())
}

/// The packages that only one of two tries has.
#[derive(Default)]
pub(crate) struct TrieDifference {
    pub(crate) old_packages: HashMap<ObjectId, Arc<Package>>,
    pub(crate) new_packages: HashMap<ObjectId, Arc<Package>>,
    pub(crate) has_common_package: bool,
}

impl TrieDifference {
    /// Descends both tries together, and fetches the objects that `local_objects` lacks.
    pub(crate) async fn fetch(
        log: &LogClient,
        local_objects: &impl ObjectSource,
        old_root: TrieLink,
        new_root: TrieLink,
    ) -> Result<Self, LogError> {
        let mut objects = ObjectCache {
            local_objects,
            fetched_objects: HashMap::new(),
        };
        let mut difference = Self::default();
        let mut pairs = vec![[old_root, new_root]];
        // A malformed trie may repeat a subtree on every level.
        let mut visited_pairs = HashSet::new();
        while !pairs.is_empty() {
            let mut deferred_pairs = Vec::new();
            while let Some(pair @ [old, new]) = pairs.pop() {
                if old == new {
                    difference.has_common_package |= old != TrieLink::Empty;
                } else if pair.iter().any(|link| objects.is_missing(*link)) {
                    deferred_pairs.push(pair);
                } else if visited_pairs.insert(pair.map(get_link_id)) {
                    let old = objects.expand_link(old, &mut difference.old_packages);
                    let new = objects.expand_link(new, &mut difference.new_packages);
                    pairs.extend([[old[0], new[0]], [old[1], new[1]]]);
                }
            }
            objects.fetch_missing(log, deferred_pairs.concat()).await?;
            pairs = deferred_pairs;
        }
        // A package moves to another level when its neighbor is added or removed.
        difference.old_packages.retain(|id, _| {
            let is_common = difference.new_packages.remove(id).is_some();
            difference.has_common_package |= is_common;
            !is_common
        });
        Ok(difference)
    }

    /// Returns the old packages whose name and platform the new trie lacks, sorted by these.
    pub(crate) fn list_removed_packages(&self) -> Vec<Arc<Package>> {
        let new_keys: HashSet<_> = self
            .new_packages
            .values()
            .map(|package| get_package_key(package))
            .collect();
        let mut packages = Vec::from_iter(self.old_packages.values().cloned());
        packages.retain(|package| !new_keys.contains(&get_package_key(package)));
        packages.sort_by_cached_key(|package| get_package_key(package));
        packages
    }
}

pub(crate) fn get_link_id(link: TrieLink) -> Option<ObjectId> {
    match link {
        TrieLink::Empty => None,
        TrieLink::Package(id) | TrieLink::Node(id) => Some(id),
    }
}

struct ObjectCache<'a, S> {
    local_objects: &'a S,
    fetched_objects: HashMap<ObjectId, Object>,
}

impl<S: ObjectSource> ObjectCache<'_, S> {
    fn find_object(&self, link: TrieLink) -> Option<(ObjectId, Object)> {
        let id = get_link_id(link)?;
        let object = self.fetched_objects.get_object(&id);
        Some((id, object.or_else(|| self.local_objects.get_object(&id))?))
    }

    fn is_missing(&self, link: TrieLink) -> bool {
        link != TrieLink::Empty && self.find_object(link).is_none()
    }

    /// Returns the children of a node. A package has none, and is added to `packages`.
    fn expand_link(
        &self,
        link: TrieLink,
        packages: &mut HashMap<ObjectId, Arc<Package>>,
    ) -> [TrieLink; 2] {
        match self.find_object(link) {
            Some((_, Object::Node(node))) => return node.children,
            Some((id, Object::Package(package))) => drop(packages.insert(id, package)),
            None => {}
        }
        [TrieLink::Empty; 2]
    }

    /// [`LogClient::fetch_subtrees`] fails unless its result has the object of each link.
    async fn fetch_missing(
        &mut self,
        log: &LogClient,
        mut links: Vec<TrieLink>,
    ) -> Result<(), LogError> {
        links.retain(|link| self.is_missing(*link));
        let queries = Vec::from_iter(
            links
                .chunks(MAX_SUBTREE_QUERY_LENGTH)
                .map(|links| log.fetch_subtrees(links)),
        );
        let mut responses = futures::stream::iter(queries).buffer_unordered(MAX_CONCURRENT_QUERIES);
        while let Some(response) = responses.try_next().await? {
            self.fetched_objects.extend(
                response
                    .into_iter()
                    .map(|object| (object.compute_id(), object)),
            );
        }
        Ok(())
    }
}
