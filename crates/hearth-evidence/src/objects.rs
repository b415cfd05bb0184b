//! Reads a release: its entry, the build graph of some packages, or all of its packages.

use std::cell::RefCell;
use std::collections::hash_map::Entry as MapEntry;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use hearth_core::{
    ChannelName, Entry, Object, ObjectId, ObjectSource, Package, PackageName, Platform, Release,
    TrieError, TrieLink, TrieProof, find_package,
};
use hearth_verify::{BundleRequest, Leaf};

use crate::cache::Cache;
use crate::layout::{FileName, Key};
use crate::{LookupError, ReadError, Snapshot};

/// Bounds the buffers of one read.
const MAX_READ_OBJECT_COUNT: usize = 16_384;

pub(crate) type IdentifiedPackage = (ObjectId, Arc<Package>);

/// The objects that one request has used, which the cache may evict meanwhile.
struct PinnedObjects {
    cache: Arc<Cache>,
    objects: RefCell<HashMap<ObjectId, Object>>,
}

impl PinnedObjects {
    fn new(cache: Arc<Cache>) -> Self {
        let objects = RefCell::default();
        Self { cache, objects }
    }
}

impl ObjectSource for PinnedObjects {
    fn get_object(&self, id: &ObjectId) -> Option<Object> {
        Some(match self.objects.borrow_mut().entry(*id) {
            MapEntry::Occupied(entry) => entry.get().clone(),
            MapEntry::Vacant(entry) => entry.insert(self.cache.objects.get(id)?).clone(),
        })
    }
}

impl Snapshot {
    /// Reads release `sequence` of `channel`, or its latest.
    pub(crate) fn read_release(
        &mut self,
        channel: &ChannelName,
        sequence: Option<u64>,
    ) -> Result<(Leaf, Release), ReadError> {
        let locations = self.find_locations(&[Key::Releases(channel)])?.remove(0);
        let latest = locations
            .last()
            .ok_or_else(|| LookupError::UnknownChannel(channel.clone()))?;
        let location = match sequence {
            None => latest,
            Some(sequence) => locations
                .get((sequence as usize).wrapping_sub(1))
                .ok_or_else(|| LookupError::UnknownRelease {
                    channel: channel.clone(),
                    sequence,
                })?,
        };
        match self.read_leaves([*location])?.pop() {
            Some((leaf, Entry::Release(release))) => Ok((leaf, release.body)),
            _ => Err(ReadError::corrupt(
                "the index names another entry as a release",
            )),
        }
    }

    /// Passes each of `ids` from the files to `visit` and the cache.
    fn visit_stored_objects(
        &mut self,
        mut ids: HashSet<ObjectId>,
        mut visit: impl FnMut(ObjectId, Object),
    ) -> Result<(), ReadError> {
        let keys: Vec<_> = ids.iter().map(|id| Key::Object(*id)).collect();
        let mut locations = self.find_locations(&keys)?.concat();
        // Neighboring objects then share a read.
        locations.sort_unstable();
        for locations in locations.chunks(MAX_READ_OBJECT_COUNT) {
            let ranges = locations
                .iter()
                .map(|location| (FileName::Leaves, location.get_range()));
            for bytes in self.read_ranges(&Vec::from_iter(ranges))? {
                let object: Object = borsh::from_slice(&bytes).map_err(ReadError::corrupt)?;
                let id = object.compute_id();
                if ids.remove(&id) {
                    self.cache.objects.insert(id, object.clone());
                    visit(id, object);
                }
            }
        }
        match ids.iter().next() {
            Some(id) => Err(ReadError::corrupt(TrieError::MissingObject(*id))),
            None => Ok(()),
        }
    }

    /// Finds `names` and, if `is_graph` is set, all that they depend on. Otherwise it skips unknown
    /// names. Each round trip advances every unresolved name by one trie level.
    fn collect_packages(
        &mut self,
        pinned: &mut PinnedObjects,
        release: &Release,
        (names, platform): (&BTreeSet<PackageName>, &Platform),
        is_graph: bool,
    ) -> Result<Vec<IdentifiedPackage>, ReadError> {
        let mut seen_names: HashSet<_> = names.iter().cloned().collect();
        let mut unresolved_names: Vec<_> = names.iter().cloned().collect();
        let mut packages = Vec::new();
        while !unresolved_names.is_empty() {
            let mut missing_ids = HashSet::new();
            let mut stack = std::mem::take(&mut unresolved_names);
            while let Some(name) = stack.pop() {
                match find_package(pinned, release.get_trie(), &name, platform) {
                    Ok((id, package)) => {
                        let names = list_dependencies(&package);
                        stack.extend(
                            names
                                .filter(|&name| is_graph && seen_names.insert(name.clone()))
                                .cloned(),
                        );
                        packages.push((id, package));
                    }
                    Err(TrieError::MissingObject(id))
                        if !pinned.objects.get_mut().contains_key(&id) =>
                    {
                        missing_ids.insert(id);
                        unresolved_names.push(name);
                    }
                    Err(TrieError::UnknownPackage(_)) if !is_graph => {}
                    Err(TrieError::UnknownPackage(name)) => {
                        return Err(LookupError::UnknownPackage(name).into());
                    }
                    Err(error) => return Err(ReadError::corrupt(error)),
                }
            }
            let objects = pinned.objects.get_mut();
            self.visit_stored_objects(missing_ids, |id, object| drop(objects.insert(id, object)))?;
        }
        Ok(packages)
    }

    /// Returns the build graph of `packages` in layers, each depending on earlier layers only, and
    /// the proof that it belongs to `root`.
    pub(crate) fn read_graph(
        &mut self,
        release: &Release,
        request: &BundleRequest,
    ) -> Result<(Vec<Vec<IdentifiedPackage>>, TrieProof), ReadError> {
        let (packages, proof) =
            self.prove_packages(release, (&request.packages, &request.platform), true)?;
        Ok((sort_into_layers(&packages)?, proof))
    }

    /// Returns the result of [`Self::collect_packages`], and the proof that `release` holds it.
    pub(crate) fn prove_packages(
        &mut self,
        release: &Release,
        selection: (&BTreeSet<PackageName>, &Platform),
        is_graph: bool,
    ) -> Result<(Vec<IdentifiedPackage>, TrieProof), ReadError> {
        let mut pinned = PinnedObjects::new(self.cache.clone());
        let packages = self.collect_packages(&mut pinned, release, selection, is_graph)?;
        let leaves = packages
            .iter()
            .map(|(id, package)| (package.recipe.compute_path(), *id));
        let proof = TrieProof::new(&pinned, release.root, leaves).map_err(ReadError::corrupt)?;
        Ok((packages, proof))
    }

    /// Reads the trie under `root` level by level, and holds no package after its visit.
    pub(crate) fn visit_packages(
        &mut self,
        root: TrieLink,
        mut visit: impl FnMut(&Package),
    ) -> Result<(), ReadError> {
        // Each object is visited once, even if a malformed trie shares subtrees.
        let mut seen_ids = HashSet::new();
        let mut links = vec![root];
        while !links.is_empty() {
            let ids = std::mem::take(&mut links)
                .into_iter()
                .filter_map(|link| match link {
                    TrieLink::Empty => None,
                    TrieLink::Package(id) | TrieLink::Node(id) => seen_ids.insert(id).then_some(id),
                });
            let mut visit_object = |_, object| match object {
                Object::Node(node) => links.extend(node.children),
                Object::Package(package) => visit(&package),
            };
            let mut missing_ids = HashSet::new();
            for id in ids {
                match self.cache.objects.get(&id) {
                    Some(object) => visit_object(id, object),
                    None => _ = missing_ids.insert(id),
                }
            }
            self.visit_stored_objects(missing_ids, visit_object)?;
        }
        Ok(())
    }
}

/// Names a package once for each of its outputs that `package` needs.
fn list_dependencies(package: &Package) -> impl Iterator<Item = &PackageName> {
    package
        .recipe
        .dependencies
        .keys()
        .map(|input| &input.package)
}

/// Kahn's algorithm, one layer at a time. `packages` holds every dependency of its members.
fn sort_into_layers(
    packages: &[IdentifiedPackage],
) -> Result<Vec<Vec<IdentifiedPackage>>, LookupError> {
    let indexes: HashMap<_, _> = packages
        .iter()
        .map(|(_, package)| &package.recipe.name)
        .zip(0..)
        .collect();
    let mut dependents = vec![Vec::<usize>::new(); packages.len()];
    let mut waiting_counts = Vec::with_capacity(packages.len());
    for (index, (_, package)) in packages.iter().enumerate() {
        waiting_counts.push(package.recipe.dependencies.len());
        list_dependencies(package).for_each(|name| dependents[indexes[name]].push(index));
    }
    let mut ready: Vec<_> = (0..packages.len())
        .filter(|&index| waiting_counts[index] == 0)
        .collect();
    let mut layers = Vec::new();
    while !ready.is_empty() {
        // The order is canonical, so that honest sources return equal bundles.
        ready.sort_unstable_by_key(|&index| packages[index].0);
        layers.push(ready.iter().map(|&index| packages[index].clone()).collect());
        let candidates = ready
            .iter()
            .flat_map(|&index| dependents[index].iter().copied());
        let is_ready = |&dependent: &usize| {
            waiting_counts[dependent] -= 1;
            waiting_counts[dependent] == 0
        };
        ready = candidates.filter(is_ready).collect();
    }
    match waiting_counts.iter().position(|&count| count > 0) {
        Some(index) => Err(LookupError::Cycle(packages[index].1.recipe.name.clone())),
        None => Ok(layers),
    }
}
