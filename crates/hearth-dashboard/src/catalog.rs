//! The searchable list of a release's packages. It is built from another release's by the difference
//! between their tries.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::sync::{Arc, OnceLock, Weak};

use anyhow::Context;
use foldhash::{HashMap, HashSet};
use hearth_api::status::{DisputeCost, describe_dispute};
use hearth_core::{
    DerivationId, Format, Object, ObjectId, ObjectSource, Package, PackageName, Platform, Release,
    TrieDifference, TrieLink,
};
use hearth_state::{Derivation, PackageStatus};
use hearth_store::StoreError;
use parking_lot::{Mutex, RwLock};

use crate::LogState;

/// The entries of 60,000 packages take about 30 MB, and each catalog that shares them 4 to 12 MB.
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

/// What a derivation's own build and its runtime closure came to.
#[derive(Clone)]
pub(crate) struct BuildResult {
    /// That of the output `out`.
    pub(crate) status: PackageStatus,
    pub(crate) is_counted_as_local_build: bool,
    pub(crate) dispute: Option<Box<DisputeCost>>,
}

/// Reads the dispute of the action of `derivation`.
pub(crate) fn read_dispute(
    state: &LogState,
    derivation: &Derivation,
) -> Result<Option<DisputeCost>, StoreError> {
    let action = derivation
        .action
        .map(|id| state.get_action(&id))
        .transpose()?
        .flatten();
    Ok(match action {
        Some(action) => describe_dispute(&state.get_package(&derivation.package)?.recipe, &action),
        None => None,
    })
}

pub(crate) struct Member {
    pub(crate) entry: Arc<CatalogEntry>,
    pub(crate) derivation: DerivationId,
    /// Set on first use once the derivation is final, and copied to the next catalog.
    pub(crate) final_result: OnceLock<BuildResult>,
    /// The number of direct and indirect dependents, on first use.
    pub(crate) dependent_count: OnceLock<u32>,
}

impl Member {
    /// The derivation must be final.
    pub(crate) fn read_final_result(&self, state: &LogState) -> Result<&BuildResult, StoreError> {
        if let Some(result) = self.final_result.get() {
            return Ok(result);
        }
        let derivation = state.get_derivation(&self.derivation)?;
        let result = BuildResult {
            status: derivation.status,
            is_counted_as_local_build: derivation.is_counted_as_local_build(),
            dispute: read_dispute(state, &derivation)?.map(Box::new),
        };
        Ok(self.final_result.get_or_init(|| result))
    }
}

pub(crate) struct Catalog {
    release: Release,
    /// Sorted by name and platform.
    pub(crate) members: Vec<Member>,
    /// The indexes of each member's direct dependents, on first use.
    dependents: OnceLock<Vec<Vec<u32>>>,
}

/// Returns the members of two catalogs in pairs of one name and platform, in that order.
pub(crate) fn pair_members<'a>(
    mut left: &'a [Member],
    mut right: &'a [Member],
) -> impl Iterator<Item = [Option<&'a Member>; 2]> {
    std::iter::from_fn(move || {
        let order = match (left.first(), right.first()) {
            (None, None) => return None,
            (Some(left), Some(right)) if Arc::ptr_eq(&left.entry, &right.entry) => Ordering::Equal,
            (Some(left), Some(right)) => left.entry.get_key().cmp(&right.entry.get_key()),
            (Some(_), None) => Ordering::Less,
            (None, Some(_)) => Ordering::Greater,
        };
        Some([
            order.is_le().then(|| left.split_off_first()).flatten(),
            order.is_ge().then(|| right.split_off_first()).flatten(),
        ])
    })
}

impl Catalog {
    /// `release` has no error, and the format of `base`.
    fn new(
        objects: &impl ObjectSource,
        release: &Release,
        base: Option<&Self>,
    ) -> anyhow::Result<Self> {
        let base_root = base.map_or(TrieLink::Empty, |base| base.release.root);
        let mut removed = HashSet::default();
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
        let members =
            Vec::from_iter(
                entries
                    .into_iter()
                    .zip(ids)
                    .map(|(entry, derivation)| Member {
                        entry,
                        derivation,
                        final_result: OnceLock::new(),
                        dependent_count: OnceLock::new(),
                    }),
            );
        for pair in pair_members(base.map_or(&[], |base| &base.members), &members) {
            if let [Some(old), Some(new)] = pair
                && old.derivation == new.derivation
                && let Some(result) = old.final_result.get()
            {
                new.final_result.get_or_init(|| result.clone());
            }
        }
        Ok(Self {
            release: release.clone(),
            members,
            dependents: OnceLock::new(),
        })
    }

    /// Returns the members whose name starts with `prefix`.
    pub(crate) fn list_by_prefix<'a>(&'a self, prefix: &str) -> impl Iterator<Item = &'a Member> {
        let start = self
            .members
            .partition_point(|member| member.entry.name.as_str() < prefix);
        self.members[start..]
            .iter()
            .take_while(move |member| member.entry.name.as_str().starts_with(prefix))
    }

    /// Returns the indexes of each member's direct dependents.
    pub(crate) fn get_dependents(&self) -> &[Vec<u32>] {
        self.dependents.get_or_init(|| {
            let entries = || self.members.iter().map(|member| &member.entry);
            let indexes = EntryIndexes::new(entries(), self.release.format);
            let mut dependents = vec![Vec::new(); self.members.len()];
            for (entry, index) in entries().zip(0..) {
                for dependency_index in indexes.list_dependencies(entry).flatten() {
                    // A recipe may use several outputs of one package.
                    if dependents[dependency_index].last() != Some(&index) {
                        dependents[dependency_index].push(index);
                    }
                }
            }
            dependents
        })
    }

    /// Returns the direct dependents of `member`.
    pub(crate) fn list_dependents(&self, member: &Member) -> impl Iterator<Item = &Member> {
        self.get_dependents()[self.find_index(member)]
            .iter()
            .map(|index| &self.members[*index as usize])
    }

    /// Counts the dependents that `root` reaches through members with `is_counted`.
    pub(crate) fn count_dependents(
        &self,
        root: &Member,
        is_counted: impl Fn(&Member) -> bool,
    ) -> u32 {
        let dependents = self.get_dependents();
        let mut visited = HashSet::default();
        let mut stack = vec![self.find_index(root) as u32];
        while let Some(index) = stack.pop() {
            let indexes = dependents[index as usize].iter().copied();
            stack.extend(indexes.filter(|index| {
                is_counted(&self.members[*index as usize]) && visited.insert(*index)
            }));
        }
        visited.len() as u32
    }

    fn find_index(&self, member: &Member) -> usize {
        self.members
            .partition_point(|each| each.entry.get_key() < member.entry.get_key())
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

/// The index of each entry by its name and, after version 1, its platform.
struct EntryIndexes<'a> {
    indexes: HashMap<Option<&'a Platform>, HashMap<&'a PackageName, usize>>,
    format: Format,
}

impl<'a> EntryIndexes<'a> {
    fn new(entries: impl Iterator<Item = &'a Arc<CatalogEntry>>, format: Format) -> Self {
        let mut indexes = HashMap::<_, HashMap<_, _>>::default();
        for (index, entry) in entries.enumerate() {
            let platform = (format != Format::V1).then_some(&entry.platform);
            indexes
                .entry(platform)
                .or_default()
                .insert(&entry.name, index);
        }
        Self { indexes, format }
    }

    /// `entry` is one of the entries. An item is `None` for a missing dependency.
    fn list_dependencies(&self, entry: &'a CatalogEntry) -> impl Iterator<Item = Option<usize>> {
        let indexes = &self.indexes[&(self.format != Format::V1).then_some(&entry.platform)];
        entry
            .dependencies
            .iter()
            .map(|name| indexes.get(name).copied())
    }
}

/// Returns `None` if a dependency is missing. `entries` has no cycle.
fn compute_derivation_ids(
    entries: &[Arc<CatalogEntry>],
    format: Format,
) -> Option<Vec<DerivationId>> {
    let indexes = EntryIndexes::new(entries.iter(), format);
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
        for dependency_index in indexes.list_dependencies(entry) {
            let dependency_index = dependency_index?;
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

#[derive(Default)]
pub(crate) struct Catalogs {
    /// Those that were used last, the latest first.
    recent: Mutex<VecDeque<Arc<Catalog>>>,
    /// Also those that only the indexer or a page still holds.
    live: Mutex<Vec<Weak<Catalog>>>,
    /// Held while a catalog is built, so that two pages do not build the same one.
    build_lock: Mutex<()>,
}

impl Catalogs {
    fn list_live(&self) -> Vec<Arc<Catalog>> {
        let mut live = self.live.lock();
        live.retain(|catalog| catalog.strong_count() > 0);
        live.iter().filter_map(Weak::upgrade).collect()
    }

    fn find_catalog(&self, release: &Release) -> Option<Arc<Catalog>> {
        let mut live = self.list_live().into_iter();
        live.find(|each| each.release.get_trie() == release.get_trie())
    }

    fn build_catalog(
        &self,
        state: &RwLock<LogState>,
        release: &Release,
    ) -> anyhow::Result<Arc<Catalog>> {
        let _guard = self.build_lock.lock();
        if let Some(catalog) = self.find_catalog(release) {
            return Ok(catalog);
        }
        let bases = self
            .list_live()
            .into_iter()
            .filter(|each| each.release.format == release.format);
        let base = bases.min_by_key(|each| {
            (
                each.release.channel != release.channel,
                each.release.sequence.abs_diff(release.sequence),
            )
        });
        // The state has validated the release, so only a damaged row can fail it.
        let catalog = Catalog::new(&LockedObjects(state), release, base.as_deref());
        let catalog = Arc::new(catalog.map_err(|error| StoreError::Corrupt(format!("{error:#}")))?);
        self.live.lock().push(Arc::downgrade(&catalog));
        Ok(catalog)
    }

    /// `release` has no error.
    pub(crate) fn get_catalog(
        &self,
        state: &RwLock<LogState>,
        release: &Release,
    ) -> anyhow::Result<Arc<Catalog>> {
        let catalog = match self.find_catalog(release) {
            Some(catalog) => catalog,
            None => self.build_catalog(state, release)?,
        };
        let mut recent = self.recent.lock();
        recent.retain(|each| !Arc::ptr_eq(each, &catalog));
        recent.push_front(catalog.clone());
        recent.truncate(MAX_CATALOG_COUNT);
        Ok(catalog)
    }
}
