//! The packages of one generation, and their runtime closures.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use hearth_core::{ActionId, BlobRef, ChannelName, ClosureId, OperatorName, PackageName};
use hearth_verify::{ClosurePackage, Status, VerifiedGraph};
use serde::{Deserialize, Serialize};

/// A package that the user asked for. Each keeps the closure of the release that it came from.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstalledRoot {
    pub channel: ChannelName,
    pub release_sequence: u64,
    /// Unix time in seconds after which that release is stale.
    pub expires_at: u64,
    pub closure_id: ClosureId,
    /// A hash of the network and of the policy that accepted it.
    pub policy_id: String,
    /// The packages of its build graph, installed or not, that depend on a waiver.
    pub waived_packages: BTreeSet<PackageName>,
    /// Whether an upgrade leaves it at its release.
    #[serde(default)]
    pub is_pinned: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstalledPackage {
    pub name: PackageName,
    /// Free text. Escape it before display.
    pub version: String,
    pub action: ActionId,
    pub output: BlobRef,
    pub runtime_dependencies: Vec<ClosureId>,
    pub waived_by: Option<OperatorName>,
}

/// The content of one generation.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub roots: BTreeMap<PackageName, InstalledRoot>,
    /// Exactly the closures of `roots`.
    pub packages: BTreeMap<ClosureId, InstalledPackage>,
}

impl Manifest {
    /// Returns the package that the user installed as `name`.
    pub(crate) fn find_root_package(&self, name: &PackageName) -> Option<&InstalledPackage> {
        self.packages.get(&self.roots.get(name)?.closure_id)
    }

    /// Returns the ids of `roots` and of everything that they need at run time.
    pub fn list_closure(&self, roots: impl IntoIterator<Item = ClosureId>) -> BTreeSet<ClosureId> {
        let (mut closure, mut stack) = (BTreeSet::new(), Vec::from_iter(roots));
        while let Some(id) = stack.pop() {
            if closure.insert(id) {
                stack.extend(
                    self.packages
                        .get(&id)
                        .into_iter()
                        .flat_map(|each| &each.runtime_dependencies),
                );
            }
        }
        closure
    }

    /// Returns the closure of `root_ids`, which are keys of `packages`, dependencies first.
    pub(crate) fn to_closure(&self, root_ids: Vec<ClosureId>) -> Vec<ClosurePackage> {
        let (mut closure, mut visited_ids) = (Vec::new(), HashSet::new());
        let mut stack: Vec<_> = root_ids.into_iter().map(|id| (id, false)).collect();
        while let Some((id, is_expanded)) = stack.pop() {
            if !is_expanded && !visited_ids.insert(id) {
                continue;
            }
            let package = &self.packages[&id];
            let dependencies = package.runtime_dependencies.iter();
            if is_expanded {
                closure.push(ClosurePackage {
                    name: package.name.clone(),
                    version: package.version.clone(),
                    action: package.action,
                    output: package.output,
                    closure_id: id,
                    runtime_dependencies: dependencies
                        .map(|id| self.packages[id].name.clone())
                        .collect(),
                    waived_by: package.waived_by.clone(),
                });
            } else {
                stack.push((id, true));
                stack.extend(dependencies.map(|id| (*id, false)));
            }
        }
        closure
    }

    /// Adds or replaces `roots`, whose runtime closure in `graph` is `closure`.
    pub(crate) fn add_roots(
        &mut self,
        graph: &VerifiedGraph,
        roots: &BTreeSet<PackageName>,
        closure: &[ClosurePackage],
        policy_id: &str,
    ) {
        let closure_ids: HashMap<_, ClosureId> = closure
            .iter()
            .map(|each| (&each.name, each.closure_id))
            .collect();
        for package in closure {
            let installed = InstalledPackage {
                name: package.name.clone(),
                version: package.version.clone(),
                action: package.action,
                output: package.output,
                runtime_dependencies: package
                    .runtime_dependencies
                    .iter()
                    .map(|name| closure_ids[name])
                    .collect(),
                waived_by: package.waived_by.clone(),
            };
            self.packages.insert(package.closure_id, installed);
        }
        let has_no_waiver = graph.list_waived().next().is_none();
        for name in roots {
            let root = InstalledRoot {
                channel: graph.release.channel.clone(),
                release_sequence: graph.release.sequence,
                expires_at: graph.release.expires_at,
                closure_id: closure_ids[name],
                policy_id: policy_id.to_owned(),
                is_pinned: self.roots.get(name).is_some_and(|root| root.is_pinned),
                waived_packages: if has_no_waiver {
                    BTreeSet::new()
                } else {
                    list_waived_below(graph, name)
                },
            };
            self.roots.insert(name.clone(), root);
        }
    }

    pub(crate) fn remove_unreachable(&mut self) {
        let reachable_ids = self.list_root_closure();
        self.packages.retain(|id, _| reachable_ids.contains(id));
    }

    pub(crate) fn list_root_closure(&self) -> BTreeSet<ClosureId> {
        self.list_closure(self.roots.values().map(|root| root.closure_id))
    }
}

/// Returns the waived packages of the build graph of `root`.
fn list_waived_below(graph: &VerifiedGraph, root: &PackageName) -> BTreeSet<PackageName> {
    let (mut required_names, mut waived_names) = (BTreeSet::from([root]), BTreeSet::new());
    for package in graph.packages.iter().rev() {
        if required_names.contains(&package.recipe.name) {
            required_names.extend(package.recipe.dependencies.keys());
            if matches!(package.status, Status::Waived { .. }) {
                waived_names.insert(package.recipe.name.clone());
            }
        }
    }
    waived_names
}
