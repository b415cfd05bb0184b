//! The recipes that a workload publishes.
//!
//! They state no duration and no nondeterminism, so neither the scheduler nor a client can see
//! them. Scripted builders look those up by package name.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use hearth_core::{
    ActionId, ActionSpec, DependencyKind, DerivationId, Job, Package, PackageName, Recipe,
    SyntheticJob,
};
use hearth_verify::CHECK_NAME;

use crate::ground_truth::Revision;
use crate::workload::{NondeterminismCause, RENAME_SUFFIX, Workload};

/// Returns the packages of `base`, indexed like `workload.packages`.
pub(crate) fn create_base_recipes(workload: &Workload) -> Result<Vec<Arc<Package>>> {
    let mut published = Vec::<Arc<Package>>::with_capacity(workload.packages.len());
    for (package, dependencies) in workload.packages.iter().zip(&workload.dependencies) {
        let mut recipe = create_recipe(&package.name, package.output_bytes)?;
        recipe.platform = package.get_platform();
        for &index in dependencies {
            let kind = if package.build_deps.contains(&workload.packages[index].name) {
                DependencyKind::Build
            } else {
                DependencyKind::Runtime
            };
            recipe
                .dependencies
                .insert(published[index].recipe.name.clone().into(), kind);
        }
        if package.nondeterminism_cause == NondeterminismCause::Documentation {
            recipe
                .outputs
                .insert("doc".parse()?, ["share/doc".to_owned()].into());
        }
        let mut leaf = Package::from(recipe);
        leaf.metadata.demand = package.demand.ceil() as u64;
        published.push(Arc::new(leaf));
    }
    Ok(published)
}

/// Returns `base_packages` with a new version for each package that `revision` changes, and a new
/// name for each that it renames.
pub(crate) fn apply_revision(
    base_packages: &[Arc<Package>],
    revision: &Revision,
) -> Result<Vec<Arc<Package>>> {
    let mut packages = base_packages.to_vec();
    for (&index, version) in &revision.versions {
        get_recipe_mut(&mut packages[index]).version = version.to_string();
    }
    // The check of a replacement compares only the libraries that have changed.
    let is_check = |package: &&mut Arc<Package>| package.recipe.name.as_str() == CHECK_NAME;
    if let Some(check) = packages
        .iter_mut()
        .find(is_check)
        .filter(|_| !revision.versions.is_empty())
    {
        let is_changed = |name: &PackageName| {
            revision
                .versions
                .keys()
                .any(|&index| base_packages[index].recipe.name == *name)
        };
        get_recipe_mut(check)
            .dependencies
            .retain(|input, _| is_changed(&input.package));
    }
    let mut new_names = HashMap::<_, PackageName>::new();
    for &index in &revision.renamed_packages {
        let name = &base_packages[index].recipe.name;
        new_names.insert(name, format!("{name}{RENAME_SUFFIX}").parse()?);
    }
    for (package, base) in packages.iter_mut().zip(base_packages) {
        if let Some(new_name) = new_names.get(&base.recipe.name) {
            get_recipe_mut(package).name = new_name.clone();
        }
        for (output, &kind) in &base.recipe.dependencies {
            if let Some(new_name) = new_names.get(&output.package) {
                let dependencies = &mut get_recipe_mut(package).dependencies;
                dependencies.remove(output);
                dependencies.insert(new_name.clone().into(), kind);
            }
        }
    }
    Ok(packages)
}

pub(crate) fn get_recipe_mut(package: &mut Arc<Package>) -> &mut Recipe {
    Arc::make_mut(&mut Arc::make_mut(package).recipe)
}

/// Returns a recipe without dependencies, such as a background job's.
pub(crate) fn create_recipe(name: &str, output_bytes: u64) -> Result<Recipe> {
    let job = SyntheticJob {
        output_bytes,
        ..SyntheticJob::default()
    };
    Ok(Recipe::new(name.parse()?, "0", Job::Synthetic(job)))
}

/// Returns the derivation and the action of a recipe without dependencies.
pub(crate) fn resolve_leaf_recipe(recipe: &Recipe) -> (DerivationId, ActionId) {
    let spec = ActionSpec {
        recipe: recipe.compute_id(),
        inputs: Vec::new(),
    };
    (
        DerivationId::new(&spec.recipe, &[]),
        spec.compute_id(recipe),
    )
}

/// Returns the id of each of `packages`, which follow their dependencies.
pub(crate) fn compute_derivation_ids(packages: &[Arc<Package>]) -> Vec<DerivationId> {
    let mut ids = HashMap::new();
    Vec::from_iter(packages.iter().map(|package| {
        let recipe = &package.recipe;
        let dependencies =
            Vec::from_iter(recipe.dependencies.keys().map(|input| ids[&input.package]));
        let id = DerivationId::new(&recipe.compute_id(), &dependencies);
        ids.insert(&recipe.name, id);
        id
    }))
}
