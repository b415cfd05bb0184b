//! Keeps one variant of each local action in a profile. All variants of an output share one closure id.
//!
//! The manifest records the variant, and a change keeps it for as long as the policy permits it and
//! no local build needs another. `retained_ids` is the closure of the roots that a query leaves as
//! they are.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use hearth_core::{ActionId, ClosureId, Content, OutputName, OutputRef, PackageName};
use hearth_verify::{ClosurePackage, Status, VerifiedGraph};

use crate::{InstalledPackage, Manifest};

impl Manifest {
    /// Returns the value of [`hearth_verify::Query::installed_variants`].
    pub fn list_waived_variants(&self) -> BTreeMap<ActionId, BTreeMap<OutputName, Content>> {
        let mut variants = BTreeMap::<_, BTreeMap<_, _>>::new();
        for package in self
            .packages
            .values()
            .filter(|each| each.waived_by.is_some())
        {
            let content = package.output.map_or(Content::Empty, Content::Blob);
            variants
                .entry(package.action)
                .or_default()
                .insert(package.output_name.clone(), content);
        }
        variants
    }

    /// Sets an output of `graph` to `BuiltLocally` if its roots use this machine's build of it: at
    /// run time, or as an input of a local build. The inputs of other builds keep their status.
    pub fn mark_local_builds(&self, graph: &mut VerifiedGraph) {
        let mut runtime_outputs = graph.roots.clone();
        let mut mounted_outputs = BTreeSet::new();
        for package in graph.packages.iter_mut().rev() {
            let recipe = &package.recipe;
            for output in &mut package.outputs {
                let name = OutputRef {
                    package: recipe.name.clone(),
                    output: output.name.clone(),
                };
                let is_runtime = runtime_outputs.contains(&name);
                let is_mounted = mounted_outputs.contains(&name);
                let installed = output.closure_id.and_then(|id| self.packages.get(&id));
                let is_built_locally = match installed.filter(|_| is_runtime) {
                    Some(installed) => installed.local_run.is_some(),
                    None => is_mounted && output.content.is_some_and(|each| each.is_local()),
                };
                if is_runtime {
                    runtime_outputs.extend(recipe.list_runtime_dependencies().cloned());
                }
                if is_built_locally {
                    output.status = Status::BuiltLocally;
                    output.content = package.action.map(Content::Local);
                    mounted_outputs.extend(recipe.dependencies.keys().cloned());
                } else if is_mounted {
                    mounted_outputs.extend(recipe.list_runtime_dependencies().cloned());
                }
            }
        }
    }

    /// Returns the waived outputs in `retained_ids` whose action has a variant in `closure` too. They
    /// must come from the same run.
    pub(crate) fn list_waived_siblings(
        &self,
        graph: &VerifiedGraph,
        retained_ids: &BTreeSet<ClosureId>,
        closure: &[ClosurePackage],
    ) -> Vec<OutputRef> {
        let variants = closure.iter().filter(|each| is_variant(each));
        let actions = HashSet::<_>::from_iter(variants.map(|each| each.action));
        let find_sibling = |id: &ClosureId| {
            let package = Some(&self.packages[id])
                .filter(|each| each.waived_by.is_some() && actions.contains(&each.action))?;
            let name = package.to_output_ref();
            (graph.get_output(&name)?.closure_id == Some(*id)).then_some(name)
        };
        retained_ids.iter().filter_map(find_sibling).collect()
    }

    /// Returns a package of which `closure` has another variant than a root outside `roots` must keep.
    ///
    /// A local build may replace a waived variant that no pinned root uses. A variant that the policy
    /// no longer permits may be replaced in `requested_roots` too, and an orphaned sibling in any root.
    /// Nothing is replaced in `skipped_roots`.
    pub(crate) fn find_other_variant<'a>(
        &self,
        graph: &VerifiedGraph,
        roots: &BTreeSet<OutputRef>,
        requested_roots: &BTreeSet<OutputRef>,
        skipped_roots: &BTreeSet<OutputRef>,
        closure: &'a [ClosurePackage],
    ) -> Option<&'a PackageName> {
        let new_ids = HashSet::<_>::from_iter(closure.iter().map(|package| package.closure_id));
        let is_required = |installed: &InstalledPackage, package: &ClosurePackage| {
            let is_permitted = graph.get_output(&installed.to_output_ref()).is_some_and(|each| {
                matches!(each.status, Status::Waived { output, .. } if output == installed.output)
            });
            // Such a dependent may embed the variant.
            let is_variant_dependent = |id: &ClosureId| {
                let dependent = &self.packages[id];
                !new_ids.contains(id)
                    && (dependent.waived_by.is_some() || dependent.local_run.is_some())
                    && self.list_closure([*id]).contains(&package.closure_id)
            };
            let is_orphaned = self.is_orphaned_sibling(graph, &package.closure_id, |_| true)
                && !self.list_pinned_closure().contains(&package.closure_id);
            let mut other_roots = self.roots.iter().filter(|(name, _)| !roots.contains(name));
            other_roots.any(|(name, root)| {
                let ids = self.list_closure([root.closure_id]);
                let is_replaceable = is_orphaned
                    || installed.waived_by.is_some()
                        && (package.is_built_locally && !root.is_pinned
                            || !is_permitted && requested_roots.contains(name));
                ids.contains(&package.closure_id)
                    && (!is_replaceable
                        || skipped_roots.contains(name)
                        || ids.iter().any(is_variant_dependent))
            })
        };
        let is_conflict = |package: &&ClosurePackage| {
            self.packages
                .get(&package.closure_id)
                .is_some_and(|installed| {
                    installed.output != package.output && is_required(installed, package)
                })
        };
        closure
            .iter()
            .find(is_conflict)
            .map(|package| &package.name)
    }

    /// Takes each package that `closure` builds locally out of the `waived_packages` of the roots.
    pub(crate) fn remove_replaced_waivers(&mut self, closure: &[ClosurePackage]) {
        let mut roots = std::mem::take(&mut self.roots);
        for package in closure.iter().filter(|each| self.replaces_waiver(each)) {
            for root in roots.values_mut() {
                if self
                    .list_closure([root.closure_id])
                    .contains(&package.closure_id)
                {
                    root.waived_packages.remove(&package.name);
                }
            }
        }
        self.roots = roots;
    }

    fn replaces_waiver(&self, package: &ClosurePackage) -> bool {
        package.is_built_locally
            && self
                .packages
                .get(&package.closure_id)
                .is_some_and(|each| each.waived_by.is_some())
    }
}

/// Returns whether `package` comes from one run, and not from a binding.
pub(crate) fn is_variant(package: &ClosurePackage) -> bool {
    package.is_built_locally || package.waived_by.is_some()
}

pub(super) fn select_local_build(package: &mut ClosurePackage) {
    package.output = None;
    package.waived_by = None;
    package.is_built_locally = true;
}
