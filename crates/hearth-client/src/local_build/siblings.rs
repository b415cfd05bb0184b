//! Accepted outputs that are installed with a local output of the same action.

use std::collections::{BTreeMap, BTreeSet};

use hearth_core::{Content, OutputName, OutputRef, Outputs, PackageName};
use hearth_verify::{ClosurePackage, VerifiedGraph};

use super::plan::{PlannedBuild, ProfileChange};
use super::variants::select_local_build;

/// Returns the outputs that selected the profile's run of package `name`, and so select it again.
/// Returns `None` without such a run, or if it did not reproduce one of `outputs` that is new.
pub(super) fn select_required_outputs(
    change: &ProfileChange<'_>,
    name: &PackageName,
    outputs: &BTreeMap<OutputName, Content>,
) -> Option<BTreeMap<OutputName, Content>> {
    let package = change.graph.get_package(name)?;
    let (mut installed_names, mut run) = (BTreeSet::new(), None);
    for output in &package.outputs {
        if let Some(installed) =
            (output.closure_id).and_then(|id| change.installed.packages.get(&id))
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
    let contents =
        (package.outputs.iter()).filter_map(|each| Some((each.name.clone(), each.content?)));
    (outputs.iter())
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
        (graph.get_output(input).and_then(|output| output.content))
            .is_some_and(|each| each.is_local())
    };
    closure.iter().any(|package| {
        let mut inputs =
            (package.runtime_dependencies.iter()).filter(|input| input.package == sibling.name);
        (inputs.clone()).any(|input| input.output == sibling.output_name)
            && !(package.is_built_locally && inputs.any(is_local))
    })
}

/// Takes the accepted outputs of `closure` that `run` of `build` did not reproduce from that run,
/// unless a package needs the accepted content. Fails if one package's closure then has both.
pub(super) fn replace_diverging_siblings(
    change: &ProfileChange<'_>,
    build: &PlannedBuild,
    run: &Outputs,
    closure: &mut [ClosurePackage],
) -> anyhow::Result<()> {
    if run.matches(&build.installed_outputs) {
        return Ok(());
    }
    let package_closures = change.list_package_closures();
    let is_local_output = |package: &ClosurePackage| {
        package.action == build.action
            && (build.installed_outputs.get(&package.output_name)).is_some_and(Content::is_local)
    };
    for index in 0..closure.len() {
        let sibling = &closure[index];
        if sibling.action != build.action
            || sibling.is_built_locally
            || run.get(&sibling.output_name) == sibling.output.as_ref()
        {
            continue;
        }
        let is_used_together = package_closures.iter().any(|packages| {
            packages.iter().any(is_local_output)
                && packages
                    .iter()
                    .any(|each| each.closure_id == sibling.closure_id)
        });
        let is_replaceable = !change.retained_ids.contains(&sibling.closure_id)
            && !has_accepted_dependent(change.graph, closure, sibling);
        anyhow::ensure!(
            is_replaceable || !is_used_together,
            "it did not reproduce the accepted output {}, which another package of the profile needs",
            sibling.output_name
        );
        let is_new = !change.installed.packages.contains_key(&sibling.closure_id);
        if is_replaceable && (is_used_together || is_new) {
            select_local_build(&mut closure[index]);
        }
    }
    Ok(())
}
