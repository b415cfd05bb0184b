//! Checks that a publication of named packages leaves no other source with binaries of two imports.

use std::collections::{BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::anyhow;
use hearth_core::{Job, Package};
use hearth_io::WithHint;

use crate::recipe::{BOOTSTRAP_NAME, INPUT_GROUP_INFIX, PINNED_SUFFIX, STAGE1_SUFFIX, find_value};
use crate::version::strip_recipe_suffixes;

/// Fails if a source among `kept` has one input that the publication updates and one that it leaves
/// outdated. `replaced` has the released packages that it changes.
pub fn check_kept_sources(
    recipe_files: &[PathBuf],
    kept: &[Arc<Package>],
    replaced: &[Arc<Package>],
) -> anyhow::Result<()> {
    let files: HashMap<_, _> = recipe_files
        .iter()
        .filter_map(|file| {
            let directory = file.parent()?;
            let name = file.file_stem()?.to_str()?;
            if directory.ends_with("debian/binaries") {
                Some((format!("{name}{PINNED_SUFFIX}"), file))
            } else {
                directory
                    .ends_with("debian/packages")
                    .then(|| (name.to_owned(), file))
            }
        })
        .collect();
    // The released version of each package, and whether the directory has another, if it has the package.
    let compare_versions = |packages: &[Arc<Package>]| {
        let mut versions = HashMap::new();
        for Package { recipe, .. } in packages.iter().map(Arc::as_ref) {
            let version = strip_recipe_suffixes(&recipe.version).to_owned();
            let name = recipe.name.as_str();
            let text = files
                .get(name.strip_suffix(STAGE1_SUFFIX).unwrap_or(name))
                .map(fs_err::read_to_string)
                .transpose()?;
            let is_outdated = text.and_then(|text| {
                Some(strip_recipe_suffixes(find_value(&text, "version")?) != version)
            });
            versions.insert(recipe.name.clone(), (version, is_outdated));
        }
        anyhow::Ok(versions)
    };
    let mut updated = compare_versions(replaced)?;
    updated.retain(|_, (_, is_outdated)| *is_outdated == Some(true));
    if updated.is_empty() {
        return Ok(());
    }
    let kept_versions = compare_versions(kept)?;
    let input_groups: HashMap<_, _> = kept
        .iter()
        .filter(|package| package.recipe.name.as_str().contains(INPUT_GROUP_INFIX))
        .map(|package| (&package.recipe.name, &package.recipe.dependencies))
        .collect();
    for Package { recipe, .. } in kept.iter().map(Arc::as_ref) {
        let inputs = || {
            let direct_inputs = recipe.dependencies.keys();
            let groups = direct_inputs
                .clone()
                .filter_map(|input| input_groups.get(&input.package));
            direct_inputs
                .chain(groups.flat_map(|inputs| inputs.keys()))
                .map(|input| &input.package)
        };
        let updated_versions =
            BTreeSet::from_iter(inputs().filter_map(|name| Some(&updated.get(name)?.0)));
        // An input that the directory lacks is outdated if it has the version of an updated one, as a sibling does.
        let is_outdated = |name: &&_| {
            kept_versions
                .get(*name)
                .is_some_and(|(version, is_outdated)| {
                    is_outdated.unwrap_or(updated_versions.contains(version))
                })
        };
        if matches!(&recipe.job, Job::Command(job) if job.root.as_str().starts_with(BOOTSTRAP_NAME))
            && let Some(new) = inputs().find(|name| updated.contains_key(*name))
            && let Some(old) = inputs().find(is_outdated)
        {
            let name = &recipe.name;
            return Err(anyhow!("{name} would be built with the new {new} and the old {old}, which no import has combined"))
                .with_hint("name that source too, or omit the package names");
        }
    }
    Ok(())
}
