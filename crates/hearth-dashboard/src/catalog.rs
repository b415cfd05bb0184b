//! The searchable list of a release's packages. It is built from another release's by the difference
//! between their tries.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;

use anyhow::Context;
use hearth_core::{
    DerivationId, Format, Object, ObjectId, ObjectSource, Package, PackageName, Platform, Release,
    TrieDifference, TrieLink,
};
use parking_lot::{Mutex, RwLock};

use crate::LogState;

/// The entries of 60,000 packages take about 30 MB, and each catalog that shares them 2.4 MB.
const MAX_CATALOG_COUNT: usize = 6;

pub(crate) struct CatalogEntry {
    pub(crate) name: PackageName,
    pub(crate) platform: Platform,
    pub(crate) package: ObjectId,
    pub(crate) recipe: ObjectId,
    /// The name and the description in lower case.
    pub(crate) search_text: String,
    /// The package of each of the recipe's dependencies, in that order.
    pub(crate) dependencies: Vec<PackageName>,
}

impl CatalogEntry {
    fn new(id: ObjectId, package: &Package) -> Self {
        let recipe = &package.recipe;
        Self {
            name: recipe.name.clone(),
            platform: recipe.platform.clone(),
            package: id,
            recipe: recipe.compute_id(),
            search_text: format!("{}\n{}", recipe.name, package.metadata.description)
                .to_lowercase(),
            dependencies: Vec::from_iter(
                recipe
                    .dependencies
                    .keys()
                    .map(|input| input.package.clone()),
            ),
        }
    }

    pub(crate) fn get_key(&self) -> (&PackageName, &Platform) {
        (&self.name, &self.platform)
    }
}

pub(crate) struct Member {
    pub(crate) entry: Arc<CatalogEntry>,
    pub(crate) derivation: DerivationId,
}

pub(crate) struct Catalog {
    release: Release,
    /// Sorted by name and platform.
    pub(crate) members: Vec<Member>,
}

impl Catalog {
    /// `release` has no error, and the format of `base`.
    fn new(
        objects: &impl ObjectSource,
        release: &Release,
        base: Option<&Self>,
    ) -> anyhow::Result<Self> {
        let base_root = base.map_or(TrieLink::Empty, |base| base.release.root);
        let mut removed = HashSet::new();
        let mut difference = TrieDifference::new(release.root, base_root);
        while !difference.is_finished() {
            removed.extend(difference.visit_link(objects)?.map(|((_, id), _)| id));
        }
        let mut entries = Vec::from_iter(
            base.iter()
                .flat_map(|base| &base.members)
                .map(|member| member.entry.clone()),
        );
        entries.retain(|entry| !removed.contains(&entry.package));
        let mut difference = TrieDifference::new(base_root, release.root);
        while !difference.is_finished() {
            if let Some(((_, id), package)) = difference.visit_link(objects)? {
                entries.push(Arc::new(CatalogEntry::new(id, &package)));
            }
        }
        entries.sort_by(|left, right| left.get_key().cmp(&right.get_key()));
        let ids = compute_derivation_ids(&entries, release.format)
            .context("the release lacks a dependency")?;
        let members = entries
            .into_iter()
            .zip(ids)
            .map(|(entry, derivation)| Member { entry, derivation });
        Ok(Self {
            release: release.clone(),
            members: members.collect(),
        })
    }

    /// In a version 1 release, the package may be another platform's.
    pub(crate) fn find_member(&self, name: &PackageName, platform: &Platform) -> Option<&Member> {
        let start = self
            .members
            .partition_point(|member| member.entry.name < *name);
        self.members[start..]
            .iter()
            .take_while(|member| member.entry.name == *name)
            .find(|member| member.entry.platform == *platform || self.release.format == Format::V1)
    }
}

/// Returns `None` if a dependency is missing. `entries` has no cycle.
fn compute_derivation_ids(
    entries: &[Arc<CatalogEntry>],
    format: Format,
) -> Option<Vec<DerivationId>> {
    let create_key = |name, platform| (name, (format != Format::V1).then_some(platform));
    let keys = entries
        .iter()
        .map(|entry| create_key(&entry.name, &entry.platform));
    let indexes: HashMap<_, usize> = keys.zip(0..).collect();
    let mut ids = vec![None; entries.len()];
    let mut stack = Vec::from_iter(0..entries.len());
    while let Some(&index) = stack.last() {
        let entry = &entries[index];
        let stack_length = stack.len();
        if ids[index].is_some() {
            stack.pop();
            continue;
        }
        let mut dependencies = Vec::with_capacity(entry.dependencies.len());
        for name in &entry.dependencies {
            let dependency_index = *indexes.get(&create_key(name, &entry.platform))?;
            match ids[dependency_index] {
                Some(id) => dependencies.push(id),
                None => stack.push(dependency_index),
            }
        }
        if stack.len() == stack_length {
            ids[index] = Some(DerivationId::new(&entry.recipe, &dependencies));
        }
    }
    ids.into_iter().collect()
}

/// Locks the state for each object, so that reading a whole release does not stop the follower.
struct LockedObjects<'a>(&'a RwLock<LogState>);

impl ObjectSource for LockedObjects<'_> {
    fn get_object(&self, id: &ObjectId) -> Option<Object> {
        Some(self.0.read().get_object(id).ok()??.1)
    }
}

/// The catalogs that pages used last, the latest first.
#[derive(Default)]
pub(crate) struct Catalogs(Mutex<VecDeque<Arc<Catalog>>>);

impl Catalogs {
    /// `release` has no error.
    pub(crate) fn get_catalog(
        &self,
        state: &RwLock<LogState>,
        release: &Release,
    ) -> anyhow::Result<Arc<Catalog>> {
        let mut catalogs = self.0.lock();
        let index = catalogs
            .iter()
            .position(|each| each.release.get_trie() == release.get_trie());
        let catalog = match index.and_then(|index| catalogs.remove(index)) {
            Some(catalog) => catalog,
            None => {
                let bases = catalogs
                    .iter()
                    .filter(|each| each.release.format == release.format);
                let base = bases.min_by_key(|each| each.release.channel != release.channel);
                Arc::new(Catalog::new(
                    &LockedObjects(state),
                    release,
                    base.map(Arc::as_ref),
                )?)
            }
        };
        catalogs.push_front(catalog.clone());
        catalogs.truncate(MAX_CATALOG_COUNT);
        Ok(catalog)
    }
}
