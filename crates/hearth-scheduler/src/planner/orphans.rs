//! Finds the recipe and the inputs of *orphans*: scheduled actions that no loaded release resolves
//! to. An earlier planner built them against a guess or a provisional output that lost, or their
//! `Schedule` entry landed long after their release was superseded. They still get their builds.
//!
//! The log has only an action's digest, so the search resolves a release once for each *world*: a
//! set of actions whose output is replaced by another one that has a voucher. A replacement
//! spreads to a dependent only where the resulting action is scheduled, so worlds stay few.

use std::collections::{BTreeSet, HashMap, HashSet};

use hearth_core::{ActionDigest, ActionId, BlobRef, ClosureId, ClosureNode, DependencyKind};
use hearth_ledger::{ActionState, Ledger, PackageGraph, PackageIndex};

use crate::protocol::Task;

/// The most worlds in which one package is resolved. Those with fewer replacements come first.
const MAX_WORLD_COUNT: usize = 512;
/// The most outputs of one action that are tried, in the order of their first votes.
const MAX_OUTPUT_COUNT: usize = 32;
/// How many resolutions of a package one step computes: about 10 ms.
const RESOLUTIONS_PER_STEP: usize = 4_000;
/// How many releases before the newest orphan are searched.
const MAX_RELEASE_COUNT: usize = 256;

/// The ordinals of the replacements that are in force.
type World = BTreeSet<u32>;

/// A package's closure in the worlds that contain `world`.
#[derive(Debug)]
struct Variant {
    closure: ClosureId,
    world: World,
}

#[derive(Debug)]
struct ReleaseSearch {
    graph: PackageGraph,
    /// One list for each package that is done.
    variants: Vec<Vec<Variant>>,
    nodes: HashMap<ClosureId, ClosureNode>,
    replacement_count: u32,
}

#[derive(Debug, Default)]
pub(super) struct OrphanSearch {
    orphans: HashSet<ActionId>,
    /// Indexes into the ledger's releases, the next one last.
    releases: Vec<usize>,
    current: Option<ReleaseSearch>,
}

/// Returns the outputs that dependents may have been built against, the most likely first.
fn list_outputs(action: &ActionState) -> Vec<BlobRef> {
    let fixed = action
        .binding
        .into_iter()
        .chain(action.get_provisional())
        .map(|binding| binding.output);
    let mut outputs = Vec::new();
    for output in fixed.chain(action.list_votes().filter_map(|vote| vote.output)) {
        if outputs.len() < MAX_OUTPUT_COUNT && !outputs.contains(&output) {
            outputs.push(output);
        }
    }
    outputs
}

impl OrphanSearch {
    /// Adds `orphans`, and starts over from the latest release before the newest of them.
    pub(super) fn add_orphans(&mut self, ledger: &Ledger, orphans: impl Iterator<Item = ActionId>) {
        let previous_count = self.orphans.len();
        self.orphans.extend(orphans);
        if self.orphans.len() > previous_count {
            let actions = self.orphans.iter().filter_map(|id| ledger.find_action(id));
            let last_index = actions
                .map(|action| ledger.get_draw(action).schedule_index)
                .max();
            let end = ledger
                .get_releases()
                .partition_point(|logged| Some(logged.entry_index) < last_index);
            self.releases = (end.saturating_sub(MAX_RELEASE_COUNT)..end).collect();
        }
    }

    pub(super) fn count_orphans(&self) -> usize {
        self.orphans.len()
    }

    /// Forgets the orphans for which `is_settled` is true, continues the search for a bounded time,
    /// and returns the tasks that it found.
    pub(super) fn advance(
        &mut self,
        ledger: &Ledger,
        is_settled: impl Fn(&ActionId) -> bool,
    ) -> Vec<Task> {
        self.orphans.retain(|id| !is_settled(id));
        let (mut tasks, mut resolution_count) = (Vec::new(), 0);
        while resolution_count < RESOLUTIONS_PER_STEP && !self.orphans.is_empty() {
            match &mut self.current {
                Some(search) if search.variants.len() < search.graph.get_packages().len() => {
                    resolution_count +=
                        search.resolve_next_package(ledger, &mut self.orphans, &mut tasks);
                }
                _ => {
                    let Some(release) = self.releases.pop() else {
                        tracing::warn!(
                            "no release explains {} scheduled actions",
                            self.orphans.len()
                        );
                        self.orphans.clear();
                        break;
                    };
                    let graph = ledger
                        .build_graph(&ledger.get_releases()[release].release)
                        .ok();
                    resolution_count += graph
                        .as_ref()
                        .map_or(RESOLUTIONS_PER_STEP, |graph| graph.get_packages().len());
                    self.current = graph.map(|graph| ReleaseSearch {
                        graph,
                        variants: Vec::new(),
                        nodes: HashMap::new(),
                        replacement_count: 0,
                    });
                }
            }
        }
        self.current.take_if(|_| self.orphans.is_empty());
        tasks
    }
}

impl ReleaseSearch {
    /// Returns the empty world, those of the dependencies' variants, and then their unions.
    fn list_worlds(&self, dependencies: &[PackageIndex]) -> Vec<World> {
        let variants = dependencies
            .iter()
            .flat_map(|&dependency| &self.variants[dependency as usize]);
        let parts: BTreeSet<_> = variants.map(|variant| &variant.world).collect();
        let (mut worlds, mut known) = (vec![World::new()], BTreeSet::from([World::new()]));
        let mut index = 0;
        while index < worlds.len() && (index == 0 || worlds.len() < MAX_WORLD_COUNT) {
            for part in &parts {
                let union = &worlds[index] | part;
                if known.insert(union.clone()) {
                    worlds.push(union);
                }
            }
            index += 1;
        }
        worlds
    }

    /// Resolves the next package in each of its worlds, and returns how many there are.
    fn resolve_next_package(
        &mut self,
        ledger: &Ledger,
        orphans: &mut HashSet<ActionId>,
        tasks: &mut Vec<Task>,
    ) -> usize {
        let index = self.variants.len() as PackageIndex;
        let (package, dependencies) = (
            self.graph.get_package(index),
            self.graph.get_dependencies(index),
        );
        let (worlds, recipe) = (self.list_worlds(dependencies), &package.recipe);
        let (mut variants, mut seen_actions) = (Vec::new(), BTreeSet::new());
        for world in &worlds {
            let choose_input = |&dependency: &PackageIndex| {
                let matching = self.variants[dependency as usize]
                    .iter()
                    .filter(|variant| variant.world.is_subset(world));
                matching
                    .max_by_key(|variant| variant.world.len())
                    .map(|variant| variant.closure)
            };
            let Some(inputs) = dependencies
                .iter()
                .map(choose_input)
                .collect::<Option<Vec<_>>>()
            else {
                continue;
            };
            let id = ActionId::new(
                &recipe.platform,
                &ActionDigest::new(&package.recipe_id, &inputs),
            );
            let Some(action) = ledger.find_action(&id).filter(|_| seen_actions.insert(id)) else {
                continue;
            };
            let runtime_inputs = inputs
                .iter()
                .zip(recipe.dependencies.values())
                .filter(|(_, kind)| **kind == DependencyKind::Runtime);
            let runtime_dependencies: Vec<_> = runtime_inputs.map(|(input, _)| *input).collect();
            for (ordinal, output) in list_outputs(action).into_iter().enumerate() {
                let node = ClosureNode {
                    name: recipe.name.clone(),
                    output,
                    runtime_dependencies: runtime_dependencies.clone(),
                };
                let mut variant = Variant {
                    closure: node.compute_id(),
                    world: world.clone(),
                };
                if ordinal > 0 {
                    self.replacement_count += 1;
                    variant.world.insert(self.replacement_count);
                }
                self.nodes.insert(variant.closure, node);
                variants.push(variant);
            }
            if orphans.remove(&id) {
                let closure = self.list_nodes(&inputs);
                tasks.push(Task {
                    action: id,
                    recipe: recipe.clone(),
                    inputs,
                    closure,
                });
            }
        }
        self.variants.push(variants);
        worlds.len()
    }

    fn list_nodes(&self, inputs: &[ClosureId]) -> Vec<ClosureNode> {
        let (mut visited, mut stack, mut nodes) = (HashSet::new(), inputs.to_vec(), Vec::new());
        while let Some(id) = stack.pop() {
            if let Some(node) = self.nodes.get(&id).filter(|_| visited.insert(id)) {
                stack.extend(&node.runtime_dependencies);
                nodes.push(node.clone());
            }
        }
        nodes
    }
}
