//! The packages of one generation, and their runtime closures.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use hearth_core::{
    ActionId, BlobId, BlobRef, ChannelName, ClosureId, Format, OperatorName, OutputName, OutputRef,
    Outputs, PackageName,
};
use hearth_verify::{ClosurePackage, Status, VerifiedGraph};
use serde::{Deserialize, Serialize};

use crate::local_build::get_content;
use crate::replacement::ClosureSource;
use crate::{InstalledReplacement, TreeId};

/// An output that the user asked for. Each keeps the closure of the release that it came from.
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
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replacement: Option<InstalledReplacement>,
    /// The replacements of its earlier closures, whose unfixed libraries no upgrade brings back.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_replacements: Vec<InstalledReplacement>,
}

impl InstalledRoot {
    /// The policy's hash leaves out its waivers, so a waived package is always judged again.
    pub(crate) fn is_valid_under(&self, policy_id: &str) -> bool {
        self.policy_id == policy_id && self.waived_packages.is_empty()
    }
}

/// One output of a package.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InstalledPackage {
    pub name: PackageName,
    #[serde(default = "get_default_output")]
    pub output_name: OutputName,
    /// Free text. Escape it before display.
    pub version: String,
    pub action: ActionId,
    /// `None` if the output has no files.
    pub output: Option<BlobRef>,
    /// See [`ClosurePackage::sibling_blob_ids`]. Older manifests lack them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sibling_blob_ids: Vec<BlobId>,
    pub runtime_dependencies: Vec<ClosureId>,
    pub waived_by: Option<OperatorName>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub local_run: Option<LocalRun>,
    /// Whether it comes from `local_run` although the network has accepted a content for it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub replaces_accepted_output: bool,
}

/// A build on this machine.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocalRun {
    /// The other local builds that went into it.
    pub inputs: BTreeSet<ActionId>,
    /// All that it produced, installed or not.
    pub outputs: Outputs,
    /// The outputs that selected it among this machine's copies. Older manifests lack them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub required_outputs: Option<BTreeSet<OutputName>>,
}

fn get_default_output() -> OutputName {
    OutputName::get_default().clone()
}

impl InstalledPackage {
    pub fn to_output_ref(&self) -> OutputRef {
        OutputRef {
            package: self.name.clone(),
            output: self.output_name.clone(),
        }
    }

    pub fn get_tree_id(&self) -> Option<TreeId> {
        self.output.map(|blob| {
            if self.local_run.is_some() {
                TreeId::Local(blob.id)
            } else {
                TreeId::Fetched(blob.id)
            }
        })
    }
}

/// The content of one generation.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The outputs of one package come from one release.
    pub roots: BTreeMap<OutputRef, InstalledRoot>,
    /// Exactly the closures of `roots`.
    pub packages: BTreeMap<ClosureId, InstalledPackage>,
    /// Two releases can give one closure from different actions and versions. These are the
    /// packages that a root's own release describes differently from `packages`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    shadowed_packages: BTreeMap<OutputRef, BTreeMap<ClosureId, InstalledPackage>>,
}

impl Manifest {
    /// Returns the outputs of `package` that the user asked for.
    pub fn list_roots_of(
        &self,
        package: &PackageName,
    ) -> impl Iterator<Item = (&OutputRef, &InstalledRoot)> {
        let default = OutputRef::from(package.clone());
        let is_of_package = move |(name, _): &(&OutputRef, _)| name.package == *package;
        let earlier = self.roots.range(..&default).rev().take_while(is_of_package);
        self.roots
            .range(&default..)
            .take_while(is_of_package)
            .chain(earlier)
    }

    /// Returns the output that the user installed as `name`.
    pub fn find_root_package(&self, name: &OutputRef) -> Option<&InstalledPackage> {
        self.find_package_of(name, &self.roots.get(name)?.closure_id)
    }

    /// Returns the package `id` as the release of `root` describes it.
    pub(crate) fn find_package_of(
        &self,
        root: &OutputRef,
        id: &ClosureId,
    ) -> Option<&InstalledPackage> {
        self.shadowed_packages
            .get(root)
            .and_then(|packages| packages.get(id))
            .or_else(|| self.packages.get(id))
    }

    /// Returns each version of each output that the release of a root gives it, with its root if the
    /// user asked for it.
    pub fn list_packages(&self) -> Vec<(&InstalledPackage, Option<&InstalledRoot>)> {
        let mut packages = BTreeMap::new();
        for (name, root) in &self.roots {
            for id in self.list_closure([root.closure_id]) {
                let package = self
                    .find_package_of(name, &id)
                    .expect("`packages` holds each closure");
                let entry = packages
                    .entry((id, &package.version))
                    .or_insert((package, None));
                if id == root.closure_id {
                    *entry = (package, Some(root));
                }
            }
        }
        packages.into_values().collect()
    }

    /// Keeps `replaced`, the former entries of `packages`, for the roots that use them.
    fn keep_shadowed(&mut self, replaced: &BTreeMap<ClosureId, InstalledPackage>) {
        for (name, root) in self.roots.iter().filter(|_| !replaced.is_empty()) {
            for id in self.list_closure([root.closure_id]) {
                if let Some(package) = replaced.get(&id) {
                    let packages = self.shadowed_packages.entry(name.clone()).or_default();
                    packages.entry(id).or_insert_with(|| package.clone());
                }
            }
        }
    }

    /// Returns the ids of `roots` and of everything that they need at run time.
    pub fn list_closure(&self, roots: impl IntoIterator<Item = ClosureId>) -> BTreeSet<ClosureId> {
        let mut closure = BTreeSet::new();
        let mut stack = Vec::from_iter(roots);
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

    /// Returns the closure of `names`, which are keys of `roots`, dependencies first.
    pub(crate) fn to_closure(&self, names: &BTreeSet<OutputRef>) -> Vec<ClosurePackage> {
        let mut closure = Vec::new();
        let mut visited_ids = HashSet::new();
        let mut stack: Vec<_> = names
            .iter()
            .map(|name| (name, self.roots[name].closure_id, false))
            .collect();
        while let Some((root, id, is_expanded)) = stack.pop() {
            if !is_expanded && !visited_ids.insert(id) {
                continue;
            }
            let package = self
                .find_package_of(root, &id)
                .expect("`packages` holds each closure");
            let dependencies = package.runtime_dependencies.iter();
            if is_expanded {
                closure.push(ClosurePackage {
                    name: package.name.clone(),
                    version: package.version.clone(),
                    action: package.action,
                    output: package.output,
                    sibling_blob_ids: package.sibling_blob_ids.clone(),
                    output_name: package.output_name.clone(),
                    is_built_locally: package.local_run.is_some(),
                    closure_id: id,
                    runtime_dependencies: dependencies
                        .map(|id| self.packages[id].to_output_ref())
                        .collect(),
                    waived_by: package.waived_by.clone(),
                });
            } else {
                stack.push((root, id, true));
                stack.extend(dependencies.map(|id| (root, *id, false)));
            }
        }
        closure
    }

    /// Adds or replaces `roots`, whose runtime closure in `source` is `closure`.
    pub(crate) fn add_roots(
        &mut self,
        source: ClosureSource<'_>,
        roots: &BTreeSet<OutputRef>,
        closure: &[ClosurePackage],
        local_runs: &BTreeMap<ActionId, LocalRun>,
        policy_id: &str,
    ) {
        let graph = source.get_graph();
        let release = source
            .get_replacement()
            .map_or(&graph.release, |replacement| &replacement.release);
        let closure_ids: HashMap<_, ClosureId> = closure
            .iter()
            .map(|each| ((&each.name, &each.output_name), each.closure_id))
            .collect();
        self.remove_replaced_waivers(closure);
        let mut replaced = BTreeMap::new();
        for package in closure {
            let installed = InstalledPackage {
                name: package.name.clone(),
                output_name: package.output_name.clone(),
                version: package.version.clone(),
                action: package.action,
                output: package.output,
                sibling_blob_ids: package.sibling_blob_ids.clone(),
                runtime_dependencies: package
                    .runtime_dependencies
                    .iter()
                    .map(|name| closure_ids[&(&name.package, &name.output)])
                    .collect(),
                waived_by: package.waived_by.clone(),
                local_run: local_runs
                    .get(&package.action)
                    .filter(|_| package.is_built_locally)
                    .cloned(),
                replaces_accepted_output: package.is_built_locally
                    && get_content(graph, package).is_some_and(|each| !each.is_local()),
            };
            let previous = self
                .packages
                .insert(package.closure_id, installed)
                .filter(|previous| previous.action != package.action);
            replaced.extend(previous.map(|previous| (package.closure_id, previous)));
        }
        self.keep_shadowed(&replaced);
        self.shadowed_packages
            .retain(|name, _| !roots.contains(name));
        let has_no_waiver = graph.list_waived().next().is_none();
        for name in roots {
            let closure_id = closure_ids[&(&name.package, &name.output)];
            let replacement = match source {
                ClosureSource::Release(_) => None,
                ClosureSource::Replacement(replaced) => Some(replaced.describe_replacement(name)),
            };
            let previous = self
                .roots
                .get(name)
                .filter(|root| root.channel == release.channel);
            let fixes = previous.into_iter().flat_map(InstalledRoot::list_fixes);
            let earlier_replacements = fixes.filter(|fix| {
                let is_current = replacement.as_ref().is_some_and(|new| {
                    (&new.check_version, &new.packages) == (&fix.check_version, &fix.packages)
                });
                !is_current && fix.find_reverted_library(closure).is_none()
            });
            let root = InstalledRoot {
                channel: release.channel.clone(),
                release_sequence: release.sequence,
                expires_at: release.expires_at,
                earlier_replacements: earlier_replacements.cloned().collect(),
                replacement,
                closure_id,
                policy_id: policy_id.to_owned(),
                is_pinned: self
                    .list_roots_of(&name.package)
                    .any(|(_, root)| root.is_pinned),
                waived_packages: if has_no_waiver {
                    BTreeSet::new()
                } else {
                    let outputs = self
                        .list_closure([closure_id])
                        .into_iter()
                        .map(|id| &self.packages[&id]);
                    let installed = outputs
                        .filter(|each| each.waived_by.is_some())
                        .map(|each| each.name.clone());
                    installed
                        .chain(list_waived_inputs(graph, &name.package))
                        .collect()
                },
            };
            self.roots.insert(name.clone(), root);
        }
    }

    pub(crate) fn remove_unreachable(&mut self) {
        let reachable_ids = self.list_root_closure();
        self.packages.retain(|id, _| reachable_ids.contains(id));
        self.shadowed_packages
            .retain(|name, _| self.roots.contains_key(name));
    }

    pub(crate) fn list_pinned_closure(&self) -> BTreeSet<ClosureId> {
        let roots = self.roots.values().filter(|root| root.is_pinned);
        self.list_closure(roots.map(|root| root.closure_id))
    }

    pub(crate) fn list_root_closure(&self) -> BTreeSet<ClosureId> {
        self.list_closure(self.roots.values().map(|root| root.closure_id))
    }
}

/// Returns the packages of the build graph of `root` whose waived variant is an input of their
/// dependents. That happens only in version 1; a version 2 witness builds its own copy.
fn list_waived_inputs(graph: &VerifiedGraph, root: &PackageName) -> BTreeSet<PackageName> {
    let mut required_names = BTreeSet::from([root]);
    let mut waived_names = BTreeSet::new();
    for package in graph.packages.iter().rev() {
        if required_names.contains(&package.recipe.name) {
            required_names.extend(package.recipe.dependencies.keys().map(|name| &name.package));
            if matches!(package.status, Status::Waived { .. })
                && package.recipe.get_format() == Format::V1
            {
                waived_names.insert(package.recipe.name.clone());
            }
        }
    }
    waived_names
}
