//! Finds the yank for which an install refuses a package.

use std::collections::{HashMap, HashSet};
use std::ops::Deref;
use std::sync::Arc;

use hearth_core::{
    Advisory, ChannelName, DependencyKind, DerivationId, OutputName, PackageName, Platform, Recipe,
    Release, YankScope,
};
use hearth_store::{Store, StoreError};
use hearth_verify::YankIndex;

use crate::{GraphReader, State};

/// A channel's yanks at one log size. It reads each derivation at most once.
#[derive(Debug, Default)]
pub struct YankFinder {
    yanks: HashMap<PackageName, Vec<Arc<Advisory>>>,
    /// The yank of the version of each derivation, or one in its runtime dependencies.
    results: HashMap<DerivationId, Option<Arc<Advisory>>>,
    /// The package of each visited derivation whose files have to be compared with a yank.
    file_yank_names: HashMap<DerivationId, PackageName>,
    /// The number of bound outputs of each derivation that may still bind a yanked file.
    bound_output_counts: HashMap<DerivationId, usize>,
    /// The size of the log before `bound_output_counts` was last compared with the state.
    checked_log_size: u64,
}

impl YankFinder {
    pub fn new<S: Store, G: Deref<Target = State<S>>>(
        lock_state: impl FnOnce() -> G,
        channel: &ChannelName,
    ) -> Self {
        let index = lock_state().get_yanks(channel);
        Self::from_index(&index)
    }

    pub fn from_index(index: &YankIndex) -> Self {
        let mut finder = Self::default();
        for (_, yank) in index.list_yanks() {
            let yanks = finder.yanks.entry(yank.package.clone()).or_default();
            yanks.push(yank.clone());
        }
        finder
    }

    /// Returns a finder of the yanks for whose package and version `other` has none.
    pub fn subtract_yanks(&self, other: &Self) -> Self {
        let mut yanks = self.yanks.clone();
        yanks.retain(|name, own_yanks| {
            let other_yanks = other.yanks.get(name).into_iter().flatten();
            let versions: HashSet<_> = other_yanks.map(|yank| &yank.version).collect();
            own_yanks.retain(|yank| !versions.contains(&yank.version));
            !own_yanks.is_empty()
        });
        Self {
            yanks,
            ..Self::default()
        }
    }

    pub fn is_empty(&self) -> bool {
        self.yanks.is_empty()
    }

    pub fn list_names(&self) -> impl Iterator<Item = &PackageName> {
        self.yanks.keys()
    }

    /// Returns the yank of the version of `recipe` itself.
    pub fn match_recipe(&self, recipe: &Recipe) -> Option<&Arc<Advisory>> {
        self.yanks
            .get(&recipe.name)?
            .iter()
            .find(|yank| yank.covers_output(&recipe.name, &recipe.version, None, &[]))
    }

    fn has_file_yank(&self, name: &PackageName) -> bool {
        self.yanks
            .get(name)
            .into_iter()
            .flatten()
            .any(|yank| YankScope::parse(&yank.version).depends_on_content())
    }

    /// Returns a yank of a file that the derivation `id` of the package `name` has bound: that of
    /// `output_name`, or any.
    fn find_file_yank(
        &mut self,
        state: &State<impl Store>,
        id: DerivationId,
        name: &PackageName,
        output_name: Option<&OutputName>,
    ) -> Result<Option<Arc<Advisory>>, StoreError> {
        if !self.has_file_yank(name) {
            return Ok(None);
        }
        let derivation = state.get_derivation(&id)?;
        let recipe = &state.get_package(&derivation.package)?.recipe;
        if derivation.outputs.len() < recipe.list_output_names().count() {
            // An earlier result may depend on a lower count.
            self.bound_output_counts
                .entry(id)
                .or_insert(derivation.outputs.len());
        }
        let build = Vec::from_iter(
            derivation
                .outputs
                .values()
                .filter_map(|each| Some(each.content.get_blob()?.id)),
        );
        let yank = derivation
            .outputs
            .iter()
            .filter(|(each, _)| output_name.is_none_or(|output_name| output_name == *each))
            .find_map(|(_, output)| {
                self.yanks[name].iter().find(|yank| {
                    yank.covers_output(name, &recipe.version, output.content.get_blob(), &build)
                })
            });
        Ok(yank.cloned())
    }

    /// Clears `results` if an output that they depend on has been bound since.
    fn remove_stale_results<S: Store, G: Deref<Target = State<S>>>(
        &mut self,
        lock_state: impl Fn() -> G,
    ) -> Result<(), StoreError> {
        let log_size = lock_state().get_size();
        if std::mem::replace(&mut self.checked_log_size, log_size) == log_size {
            return Ok(());
        }
        for (id, count) in &self.bound_output_counts {
            if lock_state().get_derivation(id)?.outputs.len() != *count {
                self.results.clear();
                self.bound_output_counts.clear();
                break;
            }
        }
        Ok(())
    }

    /// Returns the yanks of the packages that `release` has for `platform`, by name. The state is
    /// locked for one row at a time.
    pub fn list_yanks<S: Store, G: Deref<Target = State<S>>>(
        &self,
        lock_state: impl Fn() -> G,
        release: &Release,
        platform: &Platform,
    ) -> Result<Vec<Advisory>, StoreError> {
        let reader = GraphReader::new(&lock_state);
        let mut recipes = Vec::new();
        for name in self.yanks.keys() {
            let package = reader.find_package(release, name, platform)?;
            recipes.extend(package.map(|package| package.recipe.clone()));
        }
        let names = recipes.iter().map(|recipe| &recipe.name);
        let names = Vec::from_iter(names.filter(|name| self.has_file_yank(name)));
        let logged = lock_state().get_release(&release.channel, Some(release.sequence))?;
        let derivations = match logged.filter(|logged| logged.error.is_none()) {
            Some(logged) => reader.find_derivations(&logged, &names, platform)?,
            None => Default::default(),
        };
        let mut yanks = Vec::new();
        for recipe in recipes {
            let name = &recipe.name;
            let mut blobs = vec![None];
            if let Some(root) = derivations.get(name) {
                blobs.extend(root.outputs.values().map(|each| each.content.get_blob()));
            }
            let build = Vec::from_iter(blobs.iter().flatten().map(|blob| blob.id));
            let matches = self.yanks[name].iter().filter(|yank| {
                blobs
                    .iter()
                    .any(|blob| yank.covers_output(name, &recipe.version, *blob, &build))
            });
            yanks.extend(matches.map(|yank| Advisory::clone(yank)));
        }
        yanks.sort_by(|left, right| left.package.cmp(&right.package));
        Ok(yanks)
    }

    /// Returns a yank of `root`, of one of its files, or of an output in its runtime closure. The state
    /// is locked for one derivation at a time.
    pub fn find_yank<S: Store, G: Deref<Target = State<S>>>(
        &mut self,
        lock_state: impl Fn() -> G,
        root: DerivationId,
    ) -> Result<Option<Arc<Advisory>>, StoreError> {
        // A pending release may not have written the row yet.
        if self.is_empty()
            || !(self.results.contains_key(&root) || lock_state().has_derivation(&root)?)
        {
            return Ok(None);
        }
        self.remove_stale_results(&lock_state)?;
        // A derivation is pushed again, with its runtime dependencies, until they have results.
        let mut stack = vec![(root, None::<Vec<DerivationId>>)];
        while let Some((id, dependencies)) = stack.pop() {
            if let Some(dependencies) = dependencies {
                let yank = dependencies.iter().find_map(|id| self.results[id].clone());
                self.results.insert(id, yank);
            } else if !self.results.contains_key(&id) {
                let state = &*lock_state();
                let derivation = state.read_derivation(&id)?;
                let recipe = &state.get_package(&derivation.package)?.recipe;
                let dependencies = recipe
                    .dependencies
                    .iter()
                    .zip(&derivation.dependencies)
                    .filter(|((_, kind), _)| **kind == DependencyKind::Runtime);
                if self.has_file_yank(&recipe.name) {
                    self.file_yank_names.insert(id, recipe.name.clone());
                }
                let mut yank = self.match_recipe(recipe).cloned();
                for ((input, _), id) in dependencies.clone() {
                    if yank.is_none() {
                        yank =
                            self.find_file_yank(state, *id, &input.package, Some(&input.output))?;
                    }
                }
                if yank.is_some() {
                    self.results.insert(id, yank);
                    continue;
                }
                let dependencies = dependencies.map(|(_, id)| *id);
                stack.push((id, Some(dependencies.clone().collect())));
                stack.extend(dependencies.map(|id| (id, None)));
            }
        }
        if let Some(yank) = &self.results[&root] {
            return Ok(Some(yank.clone()));
        }
        match self.file_yank_names.get(&root).cloned() {
            Some(name) => self.find_file_yank(&*lock_state(), root, &name, None),
            None => Ok(None),
        }
    }
}
