//! Finds the yank for which an install refuses a package.

use std::collections::HashMap;
use std::sync::Arc;

use hearth_core::{
    Advisory, ChannelName, DependencyKind, DerivationId, PackageName, Platform, Recipe, Release,
    find_package,
};
use hearth_store::{Store, StoreError};

use crate::State;

/// A channel's yanks at one log size. It reads each derivation at most once.
#[derive(Debug, Default)]
pub struct YankFinder {
    yanks: HashMap<PackageName, Vec<Arc<Advisory>>>,
    results: HashMap<DerivationId, Option<Arc<Advisory>>>,
}

impl YankFinder {
    pub fn new(state: &State<impl Store>, channel: &ChannelName) -> Result<Self, StoreError> {
        let mut finder = Self::default();
        for (_, signed) in state.list_advisories(channel)? {
            let yanks = finder.yanks.entry(signed.body.package.clone()).or_default();
            yanks.push(Arc::new(signed.body));
        }
        Ok(finder)
    }

    pub fn is_empty(&self) -> bool {
        self.yanks.is_empty()
    }

    /// Returns the yank of the version of `recipe` itself.
    pub fn match_recipe(&self, recipe: &Recipe) -> Option<&Arc<Advisory>> {
        (self.yanks.get(&recipe.name)?.iter()).find(|yank| yank.version == recipe.version)
    }

    /// Returns the yanks of the packages that `release` has for `platform`, by name.
    pub fn list_yanks(
        &self,
        state: &State<impl Store>,
        release: &Release,
        platform: &Platform,
    ) -> Result<Vec<Advisory>, StoreError> {
        let mut yanks = state.read_trie(|objects| {
            Vec::from_iter(self.yanks.keys().filter_map(|name| {
                let (_, package) =
                    find_package(objects, release.get_trie(), name, platform).ok()?;
                Some(Advisory::clone(self.match_recipe(&package.recipe)?))
            }))
        })?;
        yanks.sort_by(|left, right| left.package.cmp(&right.package));
        Ok(yanks)
    }

    /// Returns the yank of `root`, or else one of a package in its runtime closure.
    pub fn find_yank(
        &mut self,
        state: &State<impl Store>,
        root: DerivationId,
    ) -> Result<Option<Arc<Advisory>>, StoreError> {
        if self.is_empty() {
            return Ok(None);
        }
        // A derivation is pushed again, with its runtime dependencies, until they have results.
        let mut stack = vec![(root, None::<Vec<DerivationId>>)];
        while let Some((id, dependencies)) = stack.pop() {
            if let Some(dependencies) = dependencies {
                let yank = dependencies.iter().find_map(|id| self.results[id].clone());
                self.results.insert(id, yank);
            } else if !self.results.contains_key(&id) {
                let derivation = state.read_derivation(&id)?;
                let recipe = &state.get_package(&derivation.package)?.recipe;
                if let Some(yank) = self.match_recipe(recipe) {
                    self.results.insert(id, Some(yank.clone()));
                    continue;
                }
                let dependencies = (recipe.dependencies.values().zip(&derivation.dependencies))
                    .filter(|(kind, _)| **kind == DependencyKind::Runtime)
                    .map(|(_, id)| *id);
                stack.push((id, Some(dependencies.clone().collect())));
                stack.extend(dependencies.map(|id| (id, None)));
            }
        }
        Ok(self.results[&root].clone())
    }
}
