//! What a task needs beyond the local inputs and composed roots that are cached.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io;

use hearth_api::scheduler::{Build, Task};
use hearth_core::{ActionId, BlobRef, Content, Format, OutputName, Resources, hash_in_domain};

use crate::derived::DerivedKey;
use crate::resolve::{Closures, ResolvedBuild, resolve_build};
use crate::root::ComposedRoot;
use crate::{DerivedCache, DerivedTrees, InvalidTask};

/// A copy of an action's outputs that this machine builds for itself.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct LocalCopy {
    pub action: ActionId,
    /// The outputs that are used together. The copy should reproduce those that are not local.
    pub outputs: BTreeMap<OutputName, Content>,
}

impl LocalCopy {
    /// Returns the key of the copy that all uses share, and then that of the copy which replaces it
    /// if it does not reproduce `self.outputs`.
    pub(crate) fn list_keys(&self) -> [DerivedKey; 2] {
        [None, Some(&self.outputs)]
            .map(|outputs| DerivedKey(hash_in_domain("local-copy", &(self.action, outputs))))
    }

    pub(crate) fn find_trees(&self, cache: &DerivedCache) -> io::Result<Option<DerivedTrees>> {
        let [shared_key, own_key] = self.list_keys();
        match cache.find_trees(shared_key)? {
            Some(trees) if trees.outputs.matches(&self.outputs) => Ok(Some(trees)),
            _ => cache.find_trees(own_key),
        }
    }
}

#[derive(Debug)]
pub struct Plan {
    pub(crate) action: ActionId,
    pub(crate) builds: HashMap<ActionId, ResolvedBuild>,
    /// The copies to build, each after those that it needs.
    pub(crate) missing_copies: Vec<LocalCopy>,
    blobs: BTreeSet<BlobRef>,
    needs: Resources,
    /// The copies that were cached and intact when the plan was made. They are not evicted.
    pub(crate) cached_copies: HashMap<LocalCopy, DerivedTrees>,
    /// Keeps the cached root layers from being evicted.
    pins: Vec<DerivedTrees>,
}

impl Plan {
    /// Fails with [`InvalidTask`] if `task` lacks or misstates an input. It blocks.
    pub fn new(task: &Task, cache: &DerivedCache) -> anyhow::Result<Self> {
        Self::without_copies(task, cache, &HashSet::new())
    }

    /// As [`Self::new`], but omits the copies of `skipped_actions` and all that only they need.
    pub(crate) fn without_copies(
        task: &Task,
        cache: &DerivedCache,
        skipped_actions: &HashSet<ActionId>,
    ) -> anyhow::Result<Self> {
        anyhow::ensure!(
            task.build.recipe.get_format() != Format::V1,
            "{} has a version 1 recipe, which only the 8aa4b1e binary builds",
            task.build.recipe.name
        );
        let closures: Closures = task
            .closure
            .iter()
            .map(|node| (node.get_id(), node.clone()))
            .collect();
        // They are hashed only if a copy is missing.
        let local_builds = LazyCell::<HashMap<_, _>, _>::new(|| {
            (task.local_builds.iter())
                .map(|local| (local.build.compute_action_id(), &local.build))
                .collect()
        });
        let mut plan = Self {
            action: task.build.compute_action_id(),
            builds: HashMap::new(),
            missing_copies: Vec::new(),
            blobs: BTreeSet::new(),
            needs: Resources::default(),
            cached_copies: HashMap::new(),
            pins: Vec::new(),
        };
        let copies = plan.add_build(plan.action, &task.build, &closures, cache)?;
        // A depth-first search. The flag is set once a copy's inputs are above it on the stack.
        let mut stack: Vec<_> = copies.into_iter().map(|copy| (copy, false)).collect();
        let mut visited = HashSet::new();
        while let Some((copy, is_expanded)) = stack.pop() {
            if is_expanded {
                plan.missing_copies.push(copy);
            } else if skipped_actions.contains(&copy.action) || !visited.insert(copy.clone()) {
                continue;
            } else if let Some(trees) = copy.find_trees(cache)? {
                plan.cached_copies.insert(copy, trees);
            } else {
                let build = (local_builds.get(&copy.action)).ok_or_else(|| {
                    InvalidTask(format!(
                        "it omits the build of the local action {}",
                        copy.action
                    ))
                })?;
                let copies = plan.add_build(copy.action, build, &closures, cache)?;
                stack.push((copy, true));
                stack.extend(copies.into_iter().map(|copy| (copy, false)));
            }
        }
        Ok(plan)
    }

    /// Returns the sources and inputs whose trees the execution needs.
    pub fn list_blobs(&self) -> Vec<BlobRef> {
        self.blobs.iter().copied().collect()
    }

    /// Returns the largest needs of the plan's builds, which run one at a time.
    pub fn get_needs(&self) -> Resources {
        self.needs
    }

    /// Returns the local copies that `build` mounts.
    fn add_build(
        &mut self,
        action: ActionId,
        build: &Build,
        closures: &Closures,
        cache: &DerivedCache,
    ) -> anyhow::Result<Vec<LocalCopy>> {
        self.needs = Resources {
            memory_bytes: self.needs.memory_bytes.max(build.resources.memory_bytes),
            disk_bytes: self.needs.disk_bytes.max(build.resources.disk_bytes),
            cpu_count: self.needs.cpu_count.max(build.resources.cpu_count),
        };
        let build = resolve_build(build, closures)?;
        let mut packages: Vec<_> = build.mounts.values().collect();
        let root = ComposedRoot::find_cached(&build.root_layers, cache)?;
        for layer in &build.root_layers[root.layers.len()..] {
            packages.extend(layer.mounts.values());
        }
        self.pins.extend(root.layers);
        let mut copies = Vec::new();
        for package in packages {
            self.blobs
                .extend(package.outputs.values().filter_map(Content::get_blob));
            copies.extend(package.find_local_action().map(|action| LocalCopy {
                action,
                outputs: package.outputs.clone(),
            }));
        }
        self.blobs.extend(build.recipe.list_sources());
        self.builds.insert(action, build);
        Ok(copies)
    }
}
