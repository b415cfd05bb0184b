//! Accepted outputs that are installed with a local output of the same action.
//!
//! Such a sibling comes from a local run that did not reproduce it only if one package's closure has
//! both, and only until the profile has no local output of that run.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::{ActionId, ClosureId, Content, OutputName, OutputRef, Outputs, PackageName};
use hearth_verify::{ClosurePackage, VerifiedGraph};

use super::plan::{PlannedBuild, ProfileChange, get_content};
use super::variants::select_local_build;
use crate::{InstalledPackage, Manifest};

impl Manifest {
    /// Returns whether a local copy replaces an accepted output, and no local output of its run remains.
    pub(crate) fn has_orphaned_sibling(&self) -> bool {
        let mut siblings = self
            .packages
            .values()
            .filter(|each| each.replaces_accepted_output);
        siblings.any(|sibling| {
            !self
                .packages
                .values()
                .any(|each| is_local_output_of(each, sibling.action))
        })
    }

    /// Returns whether a local copy replaces an accepted output that no package's closure has together
    /// with a local output of its run.
    pub(crate) fn has_separate_sibling(&self) -> bool {
        let mut siblings = self
            .packages
            .iter()
            .filter(|(_, each)| each.replaces_accepted_output);
        siblings.any(|(sibling_id, sibling)| {
            !self.roots.keys().any(|name| {
                let ids = self.list_closure(
                    self.list_roots_of(&name.package)
                        .map(|(_, root)| root.closure_id),
                );
                ids.contains(sibling_id)
                    && ids
                        .iter()
                        .any(|id| is_local_output_of(&self.packages[id], sibling.action))
            })
        })
    }

    /// Returns whether `id` is a local copy of an accepted output, and no local output of its run
    /// passes `is_retained`.
    pub(super) fn is_orphaned_sibling(
        &self,
        graph: &VerifiedGraph,
        id: &ClosureId,
        is_retained: impl Fn(&ClosureId) -> bool,
    ) -> bool {
        let Some(sibling) = self
            .packages
            .get(id)
            .filter(|each| each.local_run.is_some())
        else {
            return false;
        };
        let is_accepted = |id: &ClosureId| {
            graph
                .get_output(&self.packages[id].to_output_ref())
                .is_some_and(|output| {
                    output.closure_id == Some(*id)
                        && output.content.is_some_and(|each| !each.is_local())
                })
        };
        is_accepted(id)
            && self
                .packages
                .iter()
                .filter(|(_, each)| each.action == sibling.action && each.local_run.is_some())
                .all(|(id, _)| is_accepted(id) || !is_retained(id))
    }
}

fn is_local_output_of(package: &InstalledPackage, action: ActionId) -> bool {
    package.action == action && package.local_run.is_some() && !package.replaces_accepted_output
}

/// Returns the outputs that selected the profile's run of package `name`, and so select it again.
/// Returns `None` without such a run, or if it did not reproduce one of `outputs` that is new.
pub(super) fn select_required_outputs(
    change: &ProfileChange<'_>,
    name: &PackageName,
    outputs: &BTreeMap<OutputName, Content>,
) -> Option<BTreeMap<OutputName, Content>> {
    let package = change.graph.get_package(name)?;
    let mut installed_names = BTreeSet::new();
    let mut run = None;
    for output in &package.outputs {
        if let Some(installed) = output
            .closure_id
            .and_then(|id| change.installed.packages.get(&id))
        {
            installed_names.insert(&output.name);
            if Some(installed.action) == package.action {
                run = run.or(installed.local_run.as_ref());
            }
        }
    }
    let run = run?;
    let is_reproduced = |name: &OutputName, content: &Content| {
        content.is_local() || run.outputs.get_content(name) == *content
    };
    let is_required = |(name, content): &(OutputName, Content)| match &run.required_outputs {
        Some(names) => names.contains(name),
        None => installed_names.contains(name) && is_reproduced(name, content),
    };
    let contents = package
        .outputs
        .iter()
        .filter_map(|each| Some((each.name.clone(), each.content?)));
    outputs
        .iter()
        .all(|(name, content)| installed_names.contains(name) || is_reproduced(name, content))
        .then(|| contents.filter(is_required).collect())
}

/// Returns whether a package of `closure` was built against the accepted content of `sibling`. A
/// local build mounts its own run of `sibling` only together with a local output of that run.
pub(super) fn has_accepted_dependent(
    graph: &VerifiedGraph,
    closure: &[ClosurePackage],
    sibling: &ClosurePackage,
) -> bool {
    let is_local = |input: &OutputRef| {
        graph
            .get_output(input)
            .and_then(|output| output.content)
            .is_some_and(|each| each.is_local())
    };
    closure.iter().any(|package| {
        let mut inputs = package
            .runtime_dependencies
            .iter()
            .filter(|input| input.package == sibling.name);
        inputs
            .clone()
            .any(|input| input.output == sibling.output_name)
            && !(package.is_built_locally && inputs.any(is_local))
    })
}

/// Returns whether one requested package needs both `sibling` and a local output of its action.
fn is_used_with_local_output(change: &ProfileChange<'_>, sibling: &ClosurePackage) -> bool {
    let is_local_output = |package: &ClosurePackage| {
        package.action == sibling.action
            && get_content(change.graph, package).is_some_and(|each| each.is_local())
    };
    change.list_package_closures().iter().any(|packages| {
        packages.iter().any(is_local_output)
            && packages
                .iter()
                .any(|each| each.closure_id == sibling.closure_id)
    })
}

fn is_replaceable(
    change: &ProfileChange<'_>,
    closure: &[ClosurePackage],
    sibling: &ClosurePackage,
) -> bool {
    !change.retained_ids.contains(&sibling.closure_id)
        && !has_accepted_dependent(change.graph, closure, sibling)
}

/// Returns whether `closure` can use only a run of `action` that reproduces an accepted output, and
/// the profile has no such run.
pub(super) fn needs_reproducing_run(
    change: &ProfileChange<'_>,
    closure: &[ClosurePackage],
    action: ActionId,
) -> bool {
    let installed_run = change
        .installed
        .packages
        .values()
        .filter(|each| each.action == action)
        .find_map(|each| each.local_run.as_ref());
    closure
        .iter()
        .filter(|each| each.action == action && !each.is_built_locally)
        .any(|sibling| {
            installed_run
                .is_none_or(|run| run.outputs.get(&sibling.output_name) != sibling.output.as_ref())
                && !is_replaceable(change, closure, sibling)
                && is_used_with_local_output(change, sibling)
        })
}

/// Takes each accepted output of `closure` that `run` of `build` did not reproduce from that run, if
/// it is used with a local output. Fails if another package needs its accepted content.
pub(super) fn replace_diverging_siblings(
    change: &ProfileChange<'_>,
    build: &PlannedBuild,
    run: &Outputs,
    closure: &mut [ClosurePackage],
) -> anyhow::Result<()> {
    for index in 0..closure.len() {
        let sibling = &closure[index];
        if sibling.action == build.action
            && !sibling.is_built_locally
            && run.get(&sibling.output_name) != sibling.output.as_ref()
            && is_used_with_local_output(change, sibling)
        {
            anyhow::ensure!(
                is_replaceable(change, closure, sibling),
                "it did not reproduce the accepted output {}, which another package of the profile needs",
                sibling.output_name
            );
            select_local_build(&mut closure[index]);
        }
    }
    Ok(())
}
