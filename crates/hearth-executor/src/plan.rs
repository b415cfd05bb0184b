//! What a task needs beyond the local inputs and composed roots that are cached.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Instant;

use hearth_api::scheduler::{Build, Task};
use hearth_core::{ActionId, BlobRef, Content, Resources};

use crate::copies::index_closures;
use crate::derived::DerivedKey;
use crate::resolve::{Closures, ResolvedBuild, RootLayer, resolve_build};
use crate::root::ComposedRoot;
use crate::{DerivedCache, DerivedTrees, LocalCopies};

#[derive(Debug)]
pub struct Plan {
    pub(crate) action: ActionId,
    pub(crate) builds: HashMap<ActionId, ResolvedBuild>,
    /// The copies to build, each after those that it needs.
    pub(crate) missing_copies: Vec<ActionId>,
    pub(crate) copies: Arc<LocalCopies>,
    blobs: BTreeSet<BlobRef>,
    needs: Resources,
    pub(crate) created_at: Instant,
    /// The copies that were cached and intact when the plan was made. They are not evicted.
    pub(crate) cached_copies: HashMap<ActionId, DerivedTrees>,
    /// The cached part of each build's root, by the keys of its layers and unpacked inputs. It is not evicted.
    cached_roots: HashMap<Vec<DerivedKey>, ComposedRoot>,
    /// See [`crate::LocalStore::create_independent_plan`].
    pub(crate) independent_cache: Option<DerivedCache>,
}

impl Plan {
    /// Fails with [`crate::InvalidTask`] if `task` lacks or misstates an input. It blocks.
    pub fn new(task: &Task, cache: &DerivedCache) -> anyhow::Result<Self> {
        let mut copies = LocalCopies::default();
        copies.add_task(task, &BTreeMap::new())?;
        Self::without_copies(task, cache, &Arc::new(copies), &HashSet::new())
    }

    /// As [`Self::new`], but omits the copies of `skipped_actions` and all that only they need.
    /// `copies` includes `task`.
    pub(crate) fn without_copies(
        task: &Task,
        cache: &DerivedCache,
        copies: &Arc<LocalCopies>,
        skipped_actions: &HashSet<ActionId>,
    ) -> anyhow::Result<Self> {
        let closures = index_closures(task);
        let mut plan = Self {
            action: task.build.compute_action_id(),
            builds: HashMap::new(),
            missing_copies: Vec::new(),
            copies: copies.clone(),
            blobs: BTreeSet::new(),
            needs: Resources::default(),
            created_at: Instant::now(),
            cached_copies: HashMap::new(),
            cached_roots: HashMap::new(),
            independent_cache: None,
        };
        for action in copies.list_inputs(plan.action) {
            if skipped_actions.contains(&action) || copies.is_selected(action) {
                continue;
            }
            match copies.find_trees(action, cache)? {
                Some(trees) => drop(plan.cached_copies.insert(action, trees)),
                None => plan.missing_copies.push(action),
            }
        }
        plan.add_build(plan.action, &task.build, &closures, cache)?;
        let missing_actions = HashSet::<_>::from_iter(plan.missing_copies.clone());
        for local in task
            .local_builds
            .iter()
            .filter(|_| !missing_actions.is_empty())
        {
            let action = local.build.compute_action_id();
            if missing_actions.contains(&action) {
                plan.add_build(action, &local.build, &closures, cache)?;
            }
        }
        Ok(plan)
    }

    /// Returns the sources and inputs whose trees the execution needs.
    pub fn list_blobs(&self) -> Vec<BlobRef> {
        self.blobs.iter().copied().collect()
    }

    /// Returns whether released binaries have run the action under two sets of rules.
    pub fn has_alternative(&self) -> bool {
        self.builds[&self.action].to_alternative().is_some()
    }

    /// Changes the plan to the second of those sets. Returns false if none is left.
    pub fn select_alternative(&mut self) -> bool {
        let build = self.builds[&self.action].to_alternative();
        build.is_some_and(|build| self.builds.insert(self.action, build).is_some())
    }

    /// Returns the largest needs of the plan's builds, which run one at a time.
    pub fn get_needs(&self) -> Resources {
        self.needs
    }

    /// Returns the layers of the root of `build` that were cached and intact when the plan was made.
    pub(crate) fn find_cached_root(&self, build: &ResolvedBuild) -> Option<ComposedRoot> {
        let root = self.cached_roots.get(&list_layer_keys(build));
        // Another copy of a local input may have been selected since.
        root.filter(|_| !build.root_layers.iter().any(RootLayer::has_local_input))
            .cloned()
    }

    fn add_build(
        &mut self,
        action: ActionId,
        build: &Build,
        closures: &Closures,
        cache: &DerivedCache,
    ) -> anyhow::Result<()> {
        self.needs = Resources {
            memory_bytes: self.needs.memory_bytes.max(build.resources.memory_bytes),
            disk_bytes: self.needs.disk_bytes.max(build.resources.disk_bytes),
            cpu_count: self.needs.cpu_count.max(build.resources.cpu_count),
        };
        let build = resolve_build(build, closures)?;
        let mut packages: Vec<_> = build.mounts.values().collect();
        let root = ComposedRoot::find_cached(&build.root_layers, &self.copies, cache)?;
        let cached_count = build.to_alternative().map_or(root.script_count, |_| 0);
        for layer in &build.root_layers[cached_count..] {
            packages.extend(layer.mounts.values());
        }
        self.cached_roots.insert(list_layer_keys(&build), root);
        for package in packages {
            self.blobs
                .extend(package.outputs.values().filter_map(Content::get_blob));
        }
        self.blobs.extend(build.recipe.list_sources());
        self.builds.insert(action, build);
        Ok(())
    }
}

fn list_layer_keys(build: &ResolvedBuild) -> Vec<DerivedKey> {
    let layers = build.root_layers.iter();
    layers
        .flat_map(|layer| layer.unpacked_inputs.iter().chain([layer]))
        .map(|layer| layer.key)
        .collect()
}
