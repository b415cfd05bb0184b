//! The recipes that a workload publishes.
//!
//! They state no duration and no nondeterminism, so neither the scheduler nor a client can see
//! them. Scripted builders look those up by package name.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use hearth_core::{
    DependencyKind, Job, NondeterminismKind, PackageName, Platform, Recipe, SyntheticJob,
};

use crate::ground_truth::Revision;
use crate::workload::{RENAME_SUFFIX, Workload};

/// Returns the recipes of `base`, indexed like `workload.packages`.
pub(crate) fn create_base_recipes(workload: &Workload) -> Result<Vec<Arc<Recipe>>> {
    let mut recipes = Vec::<Arc<Recipe>>::with_capacity(workload.packages.len());
    for (package, dependencies) in workload.packages.iter().zip(&workload.dependencies) {
        let mut recipe = create_recipe(&package.name, package.output_bytes)?;
        recipe.dependencies = (dependencies.iter())
            .map(|&index| {
                let kind = match package.build_deps.contains(&workload.packages[index].name) {
                    true => DependencyKind::Build,
                    false => DependencyKind::Runtime,
                };
                (recipes[index].name.clone(), kind)
            })
            .collect();
        recipes.push(Arc::new(recipe));
    }
    Ok(recipes)
}

/// Returns `base_recipes` with a new version for each package that `revision` changes, and a new
/// name for each that it renames.
pub(crate) fn apply_revision(
    base_recipes: &[Arc<Recipe>],
    revision: &Revision,
) -> Result<Vec<Arc<Recipe>>> {
    let mut recipes = base_recipes.to_vec();
    for (&package, version) in &revision.versions {
        Arc::make_mut(&mut recipes[package]).version = version.to_string();
    }
    let mut new_names = HashMap::<_, PackageName>::new();
    for &package in &revision.renamed_packages {
        let name = &base_recipes[package].name;
        new_names.insert(name, format!("{name}{RENAME_SUFFIX}").parse()?);
    }
    for (recipe, base_recipe) in recipes.iter_mut().zip(base_recipes) {
        if let Some(new_name) = new_names.get(&base_recipe.name) {
            Arc::make_mut(recipe).name = new_name.clone();
        }
        for (name, &kind) in &base_recipe.dependencies {
            if let Some(new_name) = new_names.get(name) {
                let dependencies = &mut Arc::make_mut(recipe).dependencies;
                dependencies.remove(name);
                dependencies.insert(new_name.clone(), kind);
            }
        }
    }
    Ok(recipes)
}

/// Returns a recipe without dependencies, such as a background job's.
pub(crate) fn create_recipe(name: &str, output_bytes: u64) -> Result<Recipe> {
    Ok(Recipe {
        name: name.parse()?,
        version: "0".to_owned(),
        description: String::new(),
        platform: Platform::get_host(),
        retry: 0,
        dependencies: Default::default(),
        job: Job::Synthetic(SyntheticJob {
            cpu_ms: 0,
            output_bytes,
            nondeterminism_ppm: 0,
            nondeterminism_kind: NondeterminismKind::None,
        }),
    })
}
