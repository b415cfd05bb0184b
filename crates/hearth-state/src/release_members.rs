//! Finds the members of an applied valid release, and those that a yank covers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use foldhash::HashSet;
use hearth_core::{Format, PackageName, Platform, Release, TriePath};
use hearth_store::{Key, Store, StoreError};

use crate::members::MemberIds;
use crate::tables::DependentsKey;
use crate::{GraphReader, State, YankFinder};

type PackageKey = (PackageName, Platform);

/// A channel's index answers for its latest release. Any other is read whole, once. The state is
/// locked for one package at a time.
pub struct ReleaseMembers<'a, F> {
    lock_state: F,
    release: &'a Release,
    members: Option<BTreeMap<PackageKey, MemberIds>>,
}

impl<'a, S: Store, G: Deref<Target = State<S>>, F: Fn() -> G> ReleaseMembers<'a, F> {
    pub fn new(lock_state: F, release: &'a Release) -> Self {
        Self {
            lock_state,
            release,
            members: None,
        }
    }

    /// Returns `None` unless the index has this release. A version 1 path names no platform.
    fn lock_index(&self) -> Option<G> {
        Some((self.lock_state)()).filter(|state| {
            self.release.format != Format::V1 && state.has_member_index(self.release)
        })
    }

    fn load_members(&mut self) -> Result<&BTreeMap<PackageKey, MemberIds>, StoreError> {
        if self.members.is_none() {
            let graph = GraphReader::new(&self.lock_state).load_graph(self.release)?;
            let graph = graph.map_err(std::io::Error::other)?;
            let packages = graph.get_packages().iter();
            let members = packages
                .zip(graph.compute_derivation_ids())
                .map(|(each, id)| {
                    let key = (each.recipe.name.clone(), each.recipe.platform.clone());
                    (key, (each.id, id))
                });
            self.members = Some(members.collect());
        }
        Ok(self.members.get_or_insert_default())
    }

    /// Returns the package id and the derivation of `key`.
    pub fn find_member(&mut self, key: &PackageKey) -> Result<Option<MemberIds>, StoreError> {
        if let Some(state) = self.lock_index() {
            return state.find_member(&self.release.channel, &key.0, &key.1);
        }
        Ok(self.load_members()?.get(key).copied())
    }

    /// Returns the members for which `finder` finds a yank. `platforms` has that of every member.
    pub fn list_yanked(
        &mut self,
        finder: &mut YankFinder,
        platforms: &BTreeSet<Platform>,
    ) -> Result<Vec<PackageKey>, StoreError> {
        if let Some(yanked) = self.search_index(finder, platforms)? {
            return Ok(yanked);
        }
        let mut yanked = Vec::new();
        for (key, (_, id)) in self.load_members()?.clone() {
            yanked.extend(finder.find_yank(&self.lock_state, id)?.map(|_| key));
        }
        Ok(yanked)
    }

    /// A yanked member has a yanked name or a yanked dependency, so this visits only the former and
    /// the dependents of the latter. Returns `None` once the index has another release.
    fn search_index(
        &self,
        finder: &mut YankFinder,
        platforms: &BTreeSet<Platform>,
    ) -> Result<Option<Vec<PackageKey>>, StoreError> {
        let mut stack = Vec::new();
        for name in finder.list_names() {
            let create_path = |platform| TriePath::new(self.release.format, name, platform);
            stack.extend(platforms.iter().map(create_path));
        }
        let mut visited = HashSet::from_iter(stack.iter().copied());
        let mut yanked = Vec::new();
        while let Some(path) = stack.pop() {
            let Some(state) = self.lock_index() else {
                return Ok(None);
            };
            let channel = &state.channels[&self.release.channel];
            let dependents_key = DependentsKey(channel.index, path);
            let member = state.read_applied_member(channel, path)?;
            drop(state);
            if let Some((package, id)) = member
                && finder.find_yank(&self.lock_state, id)?.is_some()
            {
                let state = (self.lock_state)();
                let recipe = &state.get_package(&package)?.recipe;
                yanked.push((recipe.name.clone(), recipe.platform.clone()));
                let dependents = dependents_key.read_row(&state.store)?.unwrap_or_default();
                drop(state);
                stack.extend(dependents.into_iter().filter(|each| visited.insert(*each)));
            }
        }
        Ok(Some(yanked))
    }
}
