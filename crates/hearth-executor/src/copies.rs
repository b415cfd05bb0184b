//! Selects one variant of each local input, so that a build never sees a copy beside another variant
//! than the one that the copy was built against.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io;

use hearth_api::scheduler::Task;
use hearth_core::{ActionId, Content, Format, OutputName, Outputs, hash_in_domain};
use parking_lot::Mutex;

use crate::derived::DerivedKey;
use crate::resolve::{Closures, MountedPackage, RootLayer, resolve_build};
use crate::{DerivedCache, DerivedTrees, InvalidTask};

/// The outputs of one run of each action.
type Variants = BTreeMap<ActionId, Outputs>;

/// A copy of an action's outputs that this machine builds for itself.
#[derive(Debug)]
pub(crate) struct LocalCopy {
    pub action: ActionId,
    /// The outputs that are used together. The copy should reproduce those that are not local.
    pub outputs: BTreeMap<OutputName, Content>,
    /// Those of `outputs` for which a cached copy that does not reproduce them is passed over.
    pub required_outputs: BTreeMap<OutputName, Content>,
    /// The variants of its local inputs, direct or not.
    inputs: Variants,
}

impl LocalCopy {
    /// Returns the key of the copy that all uses share, and then that of the copy which replaces it
    /// if it does not reproduce `self.required_outputs`.
    pub(crate) fn list_keys(&self, cache: &DerivedCache) -> io::Result<[DerivedKey; 2]> {
        let inputs_hash = self.hash_inputs();
        let resolve_key = |outputs| {
            let key = compute_copy_key(self.action, outputs);
            // A store of 4ae497b has every copy under the plain key, and it cannot be reproduced.
            let is_plain = self.inputs.is_empty() || cache.has_inputs(key, &inputs_hash)?;
            io::Result::Ok(if is_plain {
                key
            } else {
                key.to_variant(&inputs_hash)
            })
        };
        Ok([
            resolve_key(None)?,
            resolve_key(Some(&self.required_outputs))?,
        ])
    }

    pub(crate) fn find_trees(&self, cache: &DerivedCache) -> io::Result<Option<DerivedTrees>> {
        let [shared_key, own_key] = self.list_keys(cache)?;
        match cache.find_trees(shared_key)? {
            Some(trees) if trees.outputs.matches(&self.required_outputs) => Ok(Some(trees)),
            _ => cache.find_trees(own_key),
        }
    }

    /// Returns the content of an entry's `inputs` file, whose format has an `Option` for each input.
    pub(crate) fn hash_inputs(&self) -> [u8; 32] {
        let inputs = self.inputs.iter().map(|(action, run)| (action, Some(run)));
        hash_in_domain("local-inputs", &BTreeMap::from_iter(inputs))
    }
}

pub(crate) fn compute_copy_key(
    action: ActionId,
    outputs: Option<&BTreeMap<OutputName, Content>>,
) -> DerivedKey {
    DerivedKey(hash_in_domain("local-copy", &(action, outputs)))
}

pub(crate) fn index_closures(task: &Task) -> Closures {
    task.closure
        .iter()
        .map(|node| (node.get_id(), node.clone()))
        .collect()
}

/// The local copies of tasks whose results are used together.
#[derive(Debug, Default)]
pub struct LocalCopies {
    /// The outputs of each action that any of the builds mounts, or that are installed.
    outputs: HashMap<ActionId, BTreeMap<OutputName, Content>>,
    /// The outputs of each action that are installed, or `None` outside an install.
    installed_outputs: Option<HashMap<ActionId, BTreeMap<OutputName, Content>>>,
    /// The local actions that each build or its root layers mount.
    inputs: HashMap<ActionId, BTreeSet<ActionId>>,
    /// An action is selected after its inputs, and keeps its variant.
    selected: Mutex<Variants>,
}

impl LocalCopies {
    /// Only installed outputs select a cached copy. The outputs that builds mount depend on which
    /// packages a command names, and must not change the variant of an installed package.
    pub fn for_install() -> Self {
        Self {
            installed_outputs: Some(HashMap::new()),
            ..Self::default()
        }
    }

    /// Adds `task` and its local inputs. `outputs` are those of its own that are used together.
    pub fn add_task(
        &mut self,
        task: &Task,
        outputs: &BTreeMap<OutputName, Content>,
    ) -> anyhow::Result<()> {
        anyhow::ensure!(
            task.build.recipe.get_format() != Format::V1,
            "{} has a version 1 recipe, which only the 8aa4b1e binary builds",
            task.build.recipe.name
        );
        let closures = LazyCell::new(|| index_closures(task));
        let local_builds = LazyCell::<HashMap<_, _>, _>::new(|| {
            task.local_builds
                .iter()
                .map(|local| (local.build.compute_action_id(), &local.build))
                .collect()
        });
        let own_action = task.build.compute_action_id();
        self.outputs
            .entry(own_action)
            .or_default()
            .extend(outputs.clone());
        if let Some(installed_outputs) = &mut self.installed_outputs {
            installed_outputs.insert(own_action, outputs.clone());
        }
        let mut pending = vec![own_action];
        while let Some(action) = pending.pop() {
            if self.inputs.contains_key(&action) {
                continue;
            }
            let build = if action == own_action {
                &task.build
            } else {
                local_builds.get(&action).ok_or_else(|| {
                    InvalidTask(format!("it omits the build of the local action {action}"))
                })?
            };
            let build = resolve_build(build, &closures)?;
            let layer_packages = build
                .root_layers
                .iter()
                .flat_map(|layer| layer.mounts.values());
            let mut inputs = BTreeSet::new();
            for package in build.mounts.values().chain(layer_packages) {
                if let Some(input) = package.find_local_action() {
                    self.outputs
                        .entry(input)
                        .or_default()
                        .extend(package.outputs.clone());
                    inputs.insert(input);
                }
            }
            pending.extend(&inputs);
            self.inputs.insert(action, inputs);
        }
        Ok(())
    }

    /// Returns the local inputs of `action`, direct or not, each after those that it needs.
    pub(crate) fn list_inputs(&self, action: ActionId) -> Vec<ActionId> {
        let list_direct = |action| self.inputs[&action].iter().map(|input| (*input, false));
        let mut inputs = Vec::new();
        let mut visited = HashSet::new();
        // A depth-first search. The flag is set once an action's inputs are above it on the stack.
        let mut stack = Vec::from_iter(list_direct(action));
        while let Some((input, is_expanded)) = stack.pop() {
            if is_expanded {
                inputs.push(input);
            } else if visited.insert(input) {
                stack.push((input, true));
                stack.extend(list_direct(input));
            }
        }
        inputs
    }

    pub(crate) fn is_selected(&self, action: ActionId) -> bool {
        self.selected.lock().contains_key(&action)
    }

    /// Returns false if `action` has another variant than `trees` already.
    pub(crate) fn select_variant(&self, action: ActionId, trees: &DerivedTrees) -> bool {
        let mut selected = self.selected.lock();
        *selected
            .entry(action)
            .or_insert_with(|| trees.outputs.clone())
            == trees.outputs
    }

    /// Returns `None` unless all `actions` are selected.
    fn get_variants(&self, actions: impl IntoIterator<Item = ActionId>) -> Option<Variants> {
        let selected = self.selected.lock();
        actions
            .into_iter()
            .map(|action| Some((action, selected.get(&action)?.clone())))
            .collect()
    }

    /// Returns `None` unless the inputs of `action` are selected.
    pub(crate) fn describe_copy(&self, action: ActionId) -> Option<LocalCopy> {
        Some(LocalCopy {
            action,
            outputs: self.outputs[&action].clone(),
            required_outputs: self
                .installed_outputs
                .as_ref()
                .unwrap_or(&self.outputs)
                .get(&action)
                .cloned()
                .unwrap_or_default(),
            inputs: self.get_variants(self.list_inputs(action))?,
        })
    }

    /// Returns and selects the cached copy of `action` that was built against the selected inputs.
    pub(crate) fn find_trees(
        &self,
        action: ActionId,
        cache: &DerivedCache,
    ) -> io::Result<Option<DerivedTrees>> {
        let Some(copy) = self.describe_copy(action) else {
            return Ok(None);
        };
        Ok(copy
            .find_trees(cache)?
            .filter(|trees| self.select_variant(action, trees)))
    }

    /// Returns `None` unless the local inputs of `layer` are selected.
    pub(crate) fn compute_layer_key(&self, layer: &RootLayer) -> Option<DerivedKey> {
        let inputs = self.get_variants(
            layer
                .mounts
                .values()
                .filter_map(MountedPackage::find_local_action),
        )?;
        Some(if inputs.is_empty() {
            layer.key
        } else {
            layer
                .key
                .to_variant(&hash_in_domain("layer-inputs", &inputs))
        })
    }
}
