//! Reads packages and build graphs while entries are applied.

use std::cell::{Cell, RefCell};
use std::ops::Deref;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use hearth_core::{
    DerivationId, Object, ObjectId, ObjectSource, Package, PackageName, Platform, Release,
    TrieNode, TriePath, find_package, list_packages,
};
use hearth_store::{Store, StoreError};

use crate::derivation::{Evaluations, evaluate_stale_rows};
use crate::{Derivation, GraphError, LoggedRelease, PackageGraph, State};

/// Locks the state for one object or derivation at a time, and reads each trie node once.
pub struct GraphReader<F> {
    lock_state: F,
    nodes: RefCell<HashMap<ObjectId, TrieNode>>,
    /// The storage failure that an [`ObjectSource`] can only report as a missing object.
    error: Cell<Option<StoreError>>,
}

impl<S: Store, G: Deref<Target = State<S>>, F: Fn() -> G> ObjectSource for GraphReader<F> {
    fn get_object(&self, id: &ObjectId) -> Option<Object> {
        if let Some(node) = self.nodes.borrow().get(id) {
            return Some(Object::Node(*node));
        }
        let row = self.lock_state().get_object(id);
        let (_, object) = row.map_err(|error| self.error.set(Some(error))).ok()??;
        if let Object::Node(node) = object {
            self.nodes.borrow_mut().insert(*id, node);
        }
        Some(object)
    }
}

impl<S: Store, G: Deref<Target = State<S>>, F: Fn() -> G> GraphReader<F> {
    pub fn new(lock_state: F) -> Self {
        Self {
            lock_state,
            nodes: RefCell::default(),
            error: Cell::new(None),
        }
    }

    pub fn lock_state(&self) -> G {
        (self.lock_state)()
    }

    fn read_trie<T>(&self, read: impl FnOnce() -> T) -> Result<T, StoreError> {
        let result = read();
        self.error.take().map_or(Ok(result), Err)
    }

    /// In version 1 the package may be another platform's.
    pub fn find_package(
        &self,
        release: &Release,
        name: &PackageName,
        platform: &Platform,
    ) -> Result<Option<Arc<Package>>, StoreError> {
        let state = self.lock_state();
        if state.has_member_index(release) {
            let member = state.find_member(&release.channel, name, platform)?;
            return member.map(|(id, _)| state.get_package(&id)).transpose();
        }
        drop(state);
        self.read_trie(|| {
            Some(
                find_package(self, release.get_trie(), name, platform)
                    .ok()?
                    .1,
            )
        })
    }

    /// Reads every package of `release`.
    pub fn load_graph(
        &self,
        release: &Release,
    ) -> Result<Result<PackageGraph, GraphError>, StoreError> {
        self.read_trie(|| PackageGraph::new(list_packages(self, release.root)?))
    }

    /// Reads the union of the build graphs of `roots`. A single root is the last package.
    pub fn load_build_graphs(
        &self,
        release: &Release,
        roots: Vec<(PackageName, Platform)>,
    ) -> Result<Result<PackageGraph, GraphError>, StoreError> {
        self.read_trie(|| {
            let mut stack = roots;
            let mut visited = HashSet::default();
            let mut packages = Vec::new();
            while let Some((name, platform)) = stack.pop() {
                if visited.insert(TriePath::new(release.format, &name, &platform)) {
                    let (id, package) = find_package(self, release.get_trie(), &name, &platform)?;
                    let inputs = package.recipe.dependencies.keys();
                    stack.extend(inputs.map(|input| (input.package.clone(), platform.clone())));
                    packages.push((id, package));
                }
            }
            PackageGraph::new(packages)
        })
    }

    /// Returns the derivation of each package of `graph`, the build graph of a package in `logged`,
    /// which has no error. Once that package's `out` is accepted it waits for no other output, so the
    /// statuses are then those of `out` alone.
    pub fn list_derivations(
        &self,
        logged: &LoggedRelease,
        graph: &PackageGraph,
    ) -> Result<Vec<(DerivationId, Arc<Derivation>)>, StoreError> {
        let mut evaluations = Evaluations::new();
        let mut rows = Vec::new();
        let ids = graph.compute_derivation_ids();
        for (index, &id) in graph.list_indexes().zip(&ids) {
            if !logged.is_applied && !self.lock_state().has_derivation(&id)? {
                let package = graph.get_package(index);
                let dependencies = graph.get_dependencies(index).iter();
                let dependencies = dependencies
                    .map(|&dependency| ids[dependency as usize])
                    .collect();
                let row = Derivation::new(
                    logged.release.format,
                    package.id,
                    package.recipe_id,
                    dependencies,
                );
                evaluations.insert(id, Arc::new(row));
            }
            let row = evaluate_stale_rows(&self.lock_state, &id, &mut evaluations, |_| true)?;
            rows.push((id, row));
        }
        if rows
            .last()
            .is_some_and(|(_, root)| root.status.is_accepted())
        {
            return Ok(rows);
        }
        let lag_evaluator = &mut None;
        rows.into_iter()
            .map(|(id, row)| {
                let state = self.lock_state();
                let is_built = !logged.is_applied || state.get_open_derivation(&id).is_some();
                Ok((
                    id,
                    state.view_derivation((id, row), is_built, lag_evaluator)?,
                ))
            })
            .collect()
    }

    /// Returns a row with the bound outputs of each of `names` that has a valid build graph in
    /// `logged`, which has no error. The latest applied release needs no graph.
    pub(crate) fn find_derivations(
        &self,
        logged: &LoggedRelease,
        names: &[&PackageName],
        platform: &Platform,
    ) -> Result<HashMap<PackageName, Arc<Derivation>>, StoreError> {
        let release = &logged.release;
        let mut rows = HashMap::default();
        let mut roots = Vec::new();
        for &name in names {
            let state = self.lock_state();
            if state.has_member_index(release)
                && let Some((_, id)) = state.find_member(&release.channel, name, platform)?
            {
                rows.insert(name.clone(), state.get_derivation(&id)?);
            } else {
                roots.push((name.clone(), platform.clone()));
            }
        }
        let mut batches = vec![&roots[..]];
        while let Some(batch) = batches.pop() {
            match self.load_build_graphs(release, batch.to_vec())? {
                Ok(graph) => {
                    let derivations = self.list_derivations(logged, &graph)?;
                    rows.extend(batch.iter().filter_map(|(name, _)| {
                        let index = graph.find_package(name, platform)?;
                        Some((name.clone(), derivations[index as usize].1.clone()))
                    }));
                }
                // Only a pending release can have an invalid graph.
                Err(_) if batch.len() > 1 => batches.extend(batch.chunks(batch.len().div_ceil(2))),
                Err(_) => {}
            }
        }
        Ok(rows)
    }
}
