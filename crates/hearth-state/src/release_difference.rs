//! Finds the derivations in which a release differs from its parent, in time that depends on their
//! number and not on the size of the release.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use hearth_core::{DerivationId, ObjectId, Package, Release, TrieLink, TriePath};
use hearth_store::{Key, Store, StoreError};

use crate::edges::Edges;
use crate::graph::check_output;
use crate::tables::{DependentsKey, MemberKey};
use crate::{Channel, Derivation, GraphError, State};

#[derive(Debug, thiserror::Error)]
pub(crate) enum DifferenceError {
    #[error(transparent)]
    Invalid(#[from] GraphError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// A path whose package is new, or depends on one that is.
pub(crate) struct Member {
    pub(crate) path: TriePath,
    pub(crate) id: DerivationId,
    /// Unresolved.
    pub(crate) derivation: Derivation,
}

pub(crate) struct Difference {
    /// Dependencies first.
    pub(crate) members: Vec<Member>,
    pub(crate) removed_paths: Vec<TriePath>,
    /// The dependents that the new packages add to each path.
    pub(crate) dependents: BTreeMap<TriePath, Vec<TriePath>>,
}

/// A package without its recipe, of which 40,000 would take much memory.
struct AffectedPackage {
    path: TriePath,
    id: ObjectId,
    recipe: ObjectId,
    dependencies: Vec<TriePath>,
    has_named_input: bool,
}

impl AffectedPackage {
    fn new(id: ObjectId, package: &Package) -> Self {
        let recipe = &package.recipe;
        let dependencies = recipe
            .dependencies
            .keys()
            .map(|input| recipe.compute_dependency_path(&input.package));
        Self {
            path: recipe.compute_path(),
            id,
            recipe: recipe.compute_id(),
            dependencies: dependencies.collect(),
            has_named_input: recipe
                .dependencies
                .keys()
                .any(|input| !input.output.is_default()),
        }
    }
}

pub(crate) type Packages = Vec<(ObjectId, Arc<Package>)>;

impl<S: Store> State<S> {
    /// Compares `release` with the latest valid release of `channel`.
    pub(crate) fn compute_difference(
        &self,
        channel: &Channel,
        release: &Release,
    ) -> Result<Difference, DifferenceError> {
        let (added, removed) = self.compare_tries(channel, release)?;
        let mut affected: Vec<_> = added
            .into_iter()
            .map(|(id, package)| AffectedPackage::new(id, &package))
            .collect();
        let mut dependents = BTreeMap::<_, Vec<_>>::new();
        for package in &affected {
            for dependency in &package.dependencies {
                dependents
                    .entry(*dependency)
                    .or_default()
                    .push(package.path);
            }
        }
        // `None` marks a path that the release no longer has.
        let mut indexes: HashMap<_, _> = (0..)
            .zip(&affected)
            .map(|(index, package)| (package.path, Some(index)))
            .collect();
        let mut stack = Vec::new();
        let mut removed_paths = Vec::new();
        for (_, package) in removed {
            let path = package.recipe.compute_path();
            match *indexes.entry(path).or_default() {
                None => removed_paths.push(path),
                Some(index) if affected[index as usize].recipe == package.recipe.compute_id() => {
                    continue;
                }
                Some(_) => {}
            }
            stack.push(path);
        }
        let mut invalidated: HashSet<_> = stack.iter().copied().collect();
        while let Some(path) = stack.pop() {
            for dependent in DependentsKey(path)
                .read_row(&self.store)?
                .unwrap_or_default()
            {
                if let Entry::Vacant(entry) = indexes.entry(dependent)
                    && let Some((id, _)) =
                        MemberKey(channel.index, dependent).read_row(&self.store)?
                    && let package = AffectedPackage::new(id, &*self.get_package(&id)?)
                    && package.dependencies.contains(&path)
                {
                    entry.insert(Some(affected.len() as u32));
                    affected.push(package);
                }
                if indexes.contains_key(&dependent) && invalidated.insert(dependent) {
                    stack.push(dependent);
                }
            }
        }
        let members = self.create_members(channel, release, &affected, &indexes)?;
        Ok(Difference {
            members,
            removed_paths,
            dependents,
        })
    }

    /// Returns the added and the removed packages.
    fn compare_tries(
        &self,
        channel: &Channel,
        release: &Release,
    ) -> Result<(Packages, Packages), DifferenceError> {
        let list_added = |parent, root| -> Result<_, DifferenceError> {
            let packages = self.list_added_packages(parent, root)?;
            Ok(packages.map_err(GraphError::from)?)
        };
        let (parent_format, parent_root) = channel.valid_trie;
        let shared_root =
            if (parent_format, channel.valid_domain) == (release.format, release.domain) {
                parent_root
            } else {
                TrieLink::Empty
            };
        let added = list_added(shared_root, release.root)?;
        if let Some((_, package)) = added
            .iter()
            .find(|(_, package)| !release.can_hold(&package.recipe))
        {
            return Err(GraphError::MixedFormats(package.recipe.name.clone()).into());
        }
        Ok((added, list_added(release.root, parent_root)?))
    }

    fn create_members(
        &self,
        channel: &Channel,
        release: &Release,
        affected: &[AffectedPackage],
        indexes: &HashMap<TriePath, Option<u32>>,
    ) -> Result<Vec<Member>, DifferenceError> {
        let mut edges = Edges::new();
        for package in affected {
            edges.push_node(
                package
                    .dependencies
                    .iter()
                    .filter_map(|path| *indexes.get(path)?),
            );
        }
        let order = edges.sort_topologically().or_else(|cycle| {
            let get_name = |&index: &u32| {
                Ok(self
                    .get_package(&affected[index as usize].id)?
                    .recipe
                    .name
                    .clone())
            };
            let names = cycle
                .iter()
                .map(get_name)
                .collect::<Result<_, StoreError>>()?;
            Err(DifferenceError::from(GraphError::Cycle(names)))
        })?;
        let mut ids = HashMap::with_capacity(affected.len());
        let mut members = Vec::with_capacity(affected.len());
        for package in order.iter().map(|&index| &affected[index as usize]) {
            let mut dependencies = Vec::with_capacity(package.dependencies.len());
            for path in &package.dependencies {
                if let Entry::Vacant(entry) = ids.entry(*path) {
                    match MemberKey(channel.index, *path).read_row(&self.store)? {
                        Some((_, id)) if !indexes.contains_key(path) => entry.insert(id),
                        _ => {
                            return Err(self
                                .describe_unknown_dependency(package, dependencies.len())?
                                .into());
                        }
                    };
                }
                dependencies.push(ids[path]);
            }
            if package.has_named_input {
                self.check_named_inputs(channel, package, affected, indexes)?;
            }
            let id = DerivationId::new(&package.recipe, &dependencies);
            let derivation =
                Derivation::new(release.format, package.id, package.recipe, dependencies);
            ids.insert(package.path, id);
            members.push(Member {
                path: package.path,
                id,
                derivation,
            });
        }
        Ok(members)
    }

    /// Every dependency of `package` is known to be in the release.
    fn check_named_inputs(
        &self,
        channel: &Channel,
        package: &AffectedPackage,
        affected: &[AffectedPackage],
        indexes: &HashMap<TriePath, Option<u32>>,
    ) -> Result<(), DifferenceError> {
        let recipe = &self.get_package(&package.id)?.recipe;
        for (input, path) in recipe.dependencies.keys().zip(&package.dependencies) {
            let id = match indexes.get(path) {
                Some(Some(index)) => affected[*index as usize].id,
                _ => MemberKey(channel.index, *path).require_row(&self.store)?.0,
            };
            check_output(recipe, input, &self.get_package(&id)?.recipe)?;
        }
        Ok(())
    }

    fn describe_unknown_dependency(
        &self,
        package: &AffectedPackage,
        index: usize,
    ) -> Result<GraphError, StoreError> {
        let recipe = &self.get_package(&package.id)?.recipe;
        let inputs = Vec::from_iter(recipe.dependencies.keys());
        Ok(GraphError::UnknownDependency {
            package: recipe.name.clone(),
            dependency: inputs[index].package.clone(),
        })
    }
}
