//! Keeps one variant of each local output in a profile. All variants share one closure id.
//!
//! `retained_ids` is the closure of the roots that a change leaves as they are.

use std::collections::{BTreeSet, HashSet};

use hearth_core::{ClosureId, OutputRef, PackageName};
use hearth_verify::{ClosurePackage, Status, VerifiedGraph};

use crate::Manifest;

impl Manifest {
    /// Sets each waived output of `graph` that is installed as a local build to `BuiltLocally`.
    /// Skips the build-only inputs of outputs that this machine did not build.
    pub fn cancel_unused_waivers(&self, graph: &mut VerifiedGraph) {
        let mut used_names =
            BTreeSet::from_iter(graph.roots.iter().map(|root| root.package.clone()));
        for package in graph.packages.iter_mut().rev() {
            if !used_names.contains(&package.recipe.name) {
                continue;
            }
            for output in &mut package.outputs {
                let installed = output.closure_id.and_then(|id| self.packages.get(&id));
                if matches!(output.status, Status::Waived { .. })
                    && installed.is_some_and(|package| package.local_run.is_some())
                {
                    output.status = Status::BuiltLocally;
                }
            }
            let get_name = |input: &OutputRef| input.package.clone();
            if (package.outputs.iter())
                .any(|each| each.is_needed && each.status == Status::BuiltLocally)
            {
                used_names.extend(package.recipe.dependencies.keys().map(get_name));
            } else {
                used_names.extend(package.recipe.list_runtime_dependencies().map(get_name));
            }
        }
    }

    /// Cancels the waiver of each package of `closure` of which `retained_ids` has a local build.
    pub(crate) fn prefer_local_builds(
        &self,
        retained_ids: &BTreeSet<ClosureId>,
        closure: &mut [ClosurePackage],
    ) {
        let local_actions: HashSet<_> = (retained_ids.iter().map(|id| &self.packages[id]))
            .filter(|package| package.local_run.is_some())
            .map(|package| package.action)
            .collect();
        for package in closure {
            if package.waived_by.is_some() && local_actions.contains(&package.action) {
                cancel_waiver(package);
            }
        }
    }

    /// Returns a package of which `closure` has another variant than `retained_ids`. A local build
    /// may replace a waived variant that no package outside `closure` can embed, unless a
    /// pinned root outside `roots` uses it.
    pub(crate) fn find_other_variant<'a>(
        &self,
        roots: &BTreeSet<OutputRef>,
        retained_ids: &BTreeSet<ClosureId>,
        closure: &'a [ClosurePackage],
    ) -> Option<&'a PackageName> {
        let new_ids = HashSet::<_>::from_iter(closure.iter().map(|package| package.closure_id));
        let variant_ids = retained_ids.iter().copied().filter(|id| {
            let package = &self.packages[id];
            !new_ids.contains(id) && (package.waived_by.is_some() || package.local_run.is_some())
        });
        let embedded_actions: HashSet<_> = (self.list_closure(variant_ids).iter())
            .map(|id| self.packages[id].action)
            .collect();
        let pinned_ids = self.list_closure(
            (self.roots.iter())
                .filter(|(name, root)| root.is_pinned && !roots.contains(name))
                .map(|(_, root)| root.closure_id),
        );
        let is_conflict = |package: &&ClosurePackage| {
            retained_ids.contains(&package.closure_id)
                && self.packages[&package.closure_id].output != package.output
                && (!self.replaces_waiver(package)
                    || pinned_ids.contains(&package.closure_id)
                    || embedded_actions.contains(&package.action))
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
            && (self.packages.get(&package.closure_id)).is_some_and(|each| each.waived_by.is_some())
    }
}

pub(crate) fn cancel_waiver(package: &mut ClosurePackage) {
    (package.output, package.waived_by, package.is_built_locally) = (None, None, true);
}
