//! Incremental resolution of a package graph to action ids and closure ids.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use hearth_core::{ActionDigest, ActionId, BlobRef, ClosureId, ClosureNode};

use crate::{PackageGraph, PackageIndex};

/// Why an output stands for its action, from the strongest reason to the weakest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Basis {
    /// An `Evidence` entry binds it.
    Accepted,
    /// Several operators vouch for it. Only a scheduler that speculates uses this.
    Corroborated,
    /// One operator vouches for it. Only a scheduler that speculates uses this.
    Unconfirmed,
    /// A `Provisional` entry fixes it.
    Provisional,
}

/// Says which output dependents are built against. [`crate::Ledger`] gives the log's answer.
pub trait OutputSource {
    fn get_output(&self, action: &ActionId) -> Option<(BlobRef, Basis)>;
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ResolvedOutput {
    pub output: BlobRef,
    pub closure: ClosureId,
    /// The weakest basis of this output and of every output in the build graph below it.
    pub basis: Basis,
}

/// A change of a package's action or of the basis of its inputs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Transition {
    pub package: PackageIndex,
    pub previous_action: Option<ActionId>,
}

#[derive(Debug, Clone, Copy, Default)]
struct PackageState {
    /// Set if every dependency has an output. The basis is the weakest among those outputs.
    action: Option<(ActionId, Basis)>,
    output: Option<ResolvedOutput>,
    /// The number of dependencies without an output.
    missing_input_count: u32,
    /// Whether the closure id of a dependency changed since `action` was computed.
    has_new_inputs: bool,
}

/// The action and output of each package, as far as an [`OutputSource`] determines them. Takes
/// about 170 bytes for each package.
#[derive(Debug, Clone)]
pub struct Resolution {
    graph: Arc<PackageGraph>,
    states: Vec<PackageState>,
    packages_by_action: HashMap<ActionId, PackageIndex>,
    installable_count: usize,
}

impl Resolution {
    pub fn new(graph: Arc<PackageGraph>, source: &impl OutputSource) -> Self {
        let states = graph.list_indexes().map(|index| PackageState {
            missing_input_count: graph.get_dependencies(index).len() as u32,
            has_new_inputs: true,
            ..PackageState::default()
        });
        let mut resolution = Self {
            states: states.collect(),
            packages_by_action: HashMap::with_capacity(graph.get_packages().len()),
            installable_count: 0,
            graph,
        };
        for index in resolution.graph.list_indexes() {
            resolution.evaluate_package(index, source, |_| {});
        }
        resolution
    }

    /// Takes the new answers of `source` for `actions`, and returns the resulting transitions in
    /// topological order. Actions of other releases are ignored.
    pub fn update_actions(
        &mut self,
        actions: impl IntoIterator<Item = ActionId>,
        source: &impl OutputSource,
    ) -> Vec<Transition> {
        let mut queue: BTreeSet<_> = actions
            .into_iter()
            .filter_map(|action| self.find_package(&action))
            .collect();
        let mut transitions = Vec::new();
        while let Some(index) = queue.pop_first() {
            transitions.extend(self.evaluate_package(index, source, |dependent| {
                queue.insert(dependent);
            }));
        }
        transitions
    }

    /// Recomputes one package, and passes each dependent that this can affect to `enqueue`.
    fn evaluate_package(
        &mut self,
        index: PackageIndex,
        source: &impl OutputSource,
        mut enqueue: impl FnMut(PackageIndex),
    ) -> Option<Transition> {
        let previous = self.states[index as usize];
        let action = self.resolve_action(index);
        let output = action.and_then(|(id, input_basis)| {
            let (output, basis) = source.get_output(&id)?;
            let closure = match previous.output {
                Some(known) if known.output == output && !previous.has_new_inputs => known.closure,
                _ => self.create_node(index, output)?.compute_id(),
            };
            Some(ResolvedOutput {
                output,
                closure,
                basis: basis.max(input_basis),
            })
        });
        self.installable_count -= usize::from(self.is_installable(index));
        self.states[index as usize] = PackageState {
            action,
            output,
            has_new_inputs: false,
            ..previous
        };
        self.installable_count += usize::from(self.is_installable(index));
        if output != previous.output {
            let is_new_closure =
                output.map(|each| each.closure) != previous.output.map(|each| each.closure);
            for &dependent in self.graph.get_dependents(index) {
                let state = &mut self.states[dependent as usize];
                state.missing_input_count += u32::from(output.is_none());
                state.missing_input_count -= u32::from(previous.output.is_none());
                state.has_new_inputs |= is_new_closure;
                if state.missing_input_count == 0 || state.action.is_some() {
                    enqueue(dependent);
                }
            }
        }
        let previous_action = previous.action.map(|(id, _)| id);
        if action.map(|(id, _)| id) != previous_action {
            previous_action.and_then(|id| self.packages_by_action.remove(&id));
            self.packages_by_action
                .extend(action.map(|(id, _)| (id, index)));
        }
        (action != previous.action).then_some(Transition {
            package: index,
            previous_action,
        })
    }

    fn resolve_action(&self, index: PackageIndex) -> Option<(ActionId, Basis)> {
        let state = &self.states[index as usize];
        if state.missing_input_count > 0 {
            return None;
        }
        let mut basis = Basis::Accepted;
        for &dependency in self.graph.get_dependencies(index) {
            basis = basis.max(self.get_output(dependency)?.basis);
        }
        let id = match state.action {
            Some((id, _)) if !state.has_new_inputs => id,
            _ => ActionId::new(
                &self.graph.get_package(index).recipe.platform,
                &self.compute_digest(index)?,
            ),
        };
        Some((id, basis))
    }

    fn create_node(&self, index: PackageIndex, output: BlobRef) -> Option<ClosureNode> {
        let runtime_dependencies = (self.graph.list_runtime_dependencies(index))
            .map(|dependency| Some(self.get_output(dependency)?.closure))
            .collect::<Option<_>>()?;
        let name = self.graph.get_package(index).recipe.name.clone();
        Some(ClosureNode {
            name,
            output,
            runtime_dependencies,
        })
    }

    pub fn get_graph(&self) -> &Arc<PackageGraph> {
        &self.graph
    }

    /// Returns the package's action, once every dependency has an output.
    pub fn get_action(&self, index: PackageIndex) -> Option<ActionId> {
        self.states[index as usize].action.map(|(id, _)| id)
    }

    /// Returns the weakest basis in the build graph below the package's action.
    pub fn get_input_basis(&self, index: PackageIndex) -> Option<Basis> {
        self.states[index as usize].action.map(|(_, basis)| basis)
    }

    pub fn get_output(&self, index: PackageIndex) -> Option<&ResolvedOutput> {
        self.states[index as usize].output.as_ref()
    }

    pub fn find_package(&self, action: &ActionId) -> Option<PackageIndex> {
        self.packages_by_action.get(action).copied()
    }

    /// Whether the package and its whole build graph are accepted.
    pub fn is_installable(&self, index: PackageIndex) -> bool {
        self.get_output(index)
            .is_some_and(|output| output.basis == Basis::Accepted)
    }

    pub fn get_installable_count(&self) -> usize {
        self.installable_count
    }

    /// Whether every package is installable. No later entry changes the resolution then.
    pub fn is_complete(&self) -> bool {
        self.installable_count == self.states.len()
    }

    /// Returns the closure id of each dependency, in name order.
    pub fn list_inputs(&self, index: PackageIndex) -> Option<Vec<ClosureId>> {
        (self.graph.get_dependencies(index).iter())
            .map(|&dependency| Some(self.get_output(dependency)?.closure))
            .collect()
    }

    pub fn compute_digest(&self, index: PackageIndex) -> Option<ActionDigest> {
        Some(ActionDigest::new(
            &self.graph.get_package(index).recipe_id,
            &self.list_inputs(index)?,
        ))
    }

    /// Returns the preimage of the package's closure id.
    pub fn get_closure_node(&self, index: PackageIndex) -> Option<ClosureNode> {
        self.create_node(index, self.get_output(index)?.output)
    }

    /// Returns the nodes of `roots` and of their runtime closures, each once.
    pub fn list_closure_nodes(&self, roots: &[PackageIndex]) -> Option<Vec<ClosureNode>> {
        let (mut visited, mut stack, mut nodes) = (HashSet::new(), roots.to_vec(), Vec::new());
        while let Some(index) = stack.pop() {
            if visited.insert(index) {
                nodes.push(self.get_closure_node(index)?);
                stack.extend(self.graph.list_runtime_dependencies(index));
            }
        }
        Some(nodes)
    }
}
