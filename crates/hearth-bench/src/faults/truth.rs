//! The releases of a fault run, and the action and output that each package must have.
//!
//! Nothing here depends on the network's answers, so the checkers can judge them against it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use anyhow::Result;
use hearth_blob::Tree;
use hearth_collection::{Collection, Source};
use hearth_core::{
    ActionId, BlobRef, ClosureId, Content, DependencyKind, Job, OutputName, PackageName, Recipe,
    resolve_action,
};
use hearth_executor::synthetic::CANONICAL_VARIANT;
use rand::RngExt;
use rand::rngs::StdRng;

use crate::outputs::create_random_nar;
use crate::recipes::create_recipe;

const ORDINARY_PACKAGE_COUNT: usize = 12;
const MAX_DEPENDENCY_COUNT: usize = 2;
const OUTPUT_BYTES: [u64; 6] = [100, 1_000, 1_000, 8_000, 50_000, 600_000];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum PackageKind {
    Ordinary,
    /// Imports a new source blob in every release.
    Imported,
    /// After two runs, each operator's first run hangs. It completes only if leases expire.
    Hanging,
    /// Every run gives different bytes, so its output becomes local.
    Nondeterministic,
}

#[derive(Debug, Clone)]
pub(super) struct Package {
    pub recipe: Arc<Recipe>,
    pub kind: PackageKind,
    pub action: ActionId,
    /// The only output that may be accepted, unless the package is nondeterministic.
    pub output: BlobRef,
    closure_id: ClosureId,
}

impl Package {
    fn resolve(recipe: Recipe, kind: PackageKind, resolved: &BTreeMap<PackageName, Self>) -> Self {
        let (action, spec) = resolve_action(recipe.compute_id(), &recipe, |input| {
            Some(resolved[&input.package].closure_id)
        })
        .expect("every input has a closure");
        let output = BlobRef::from_nar(&create_nar(&recipe, &action, CANONICAL_VARIANT));
        let closure_id = spec
            .create_closure(&recipe, OutputName::get_default(), Content::Blob(output))
            .compute_id();
        Self {
            recipe: Arc::new(recipe),
            kind,
            action,
            output,
            closure_id,
        }
    }

    /// Every variant has the size of the canonical output.
    pub(super) fn create_nar(&self, variant: u64) -> Vec<u8> {
        create_nar(&self.recipe, &self.action, variant)
    }
}

fn create_source_nar(version: &str, variant: u64) -> Vec<u8> {
    Tree::from_entries([(
        "source",
        Tree::from_contents(format!("{version} {variant:020}")),
    )])
    .to_nar()
}

pub(super) fn create_nar(recipe: &Recipe, action: &ActionId, variant: u64) -> Vec<u8> {
    match &recipe.job {
        Job::Synthetic(job) => create_random_nar(action, job.output_bytes, variant),
        _ => create_source_nar(&recipe.version, variant),
    }
}

pub(super) struct Release(pub BTreeMap<PackageName, Package>);

impl Release {
    pub(super) fn to_collection(&self) -> Result<Collection> {
        let mut collection = Collection::from_packages(
            self.0
                .values()
                .map(|package| hearth_core::Package::from(Recipe::clone(&package.recipe))),
        )?;
        for package in self.list_packages(PackageKind::Imported) {
            collection.add_source(Source::from_nar(package.create_nar(CANONICAL_VARIANT)));
        }
        Ok(collection)
    }

    pub(super) fn list_packages(&self, kind: PackageKind) -> impl Iterator<Item = &Package> {
        self.0.values().filter(move |package| package.kind == kind)
    }

    pub(super) fn list_deterministic_packages(&self) -> impl Iterator<Item = &Package> {
        self.0
            .values()
            .filter(|package| package.kind != PackageKind::Nondeterministic)
    }
}

pub struct Truth {
    pub(super) releases: Vec<Release>,
    pub(super) actions: HashMap<ActionId, Package>,
}

impl Truth {
    /// Each release changes one ordinary package and the imported one.
    pub fn generate(release_count: usize, rng: &mut StdRng) -> Result<Self> {
        let mut recipes = Vec::<(Recipe, PackageKind)>::new();
        for index in 0..ORDINARY_PACKAGE_COUNT {
            let mut recipe = create_recipe(
                &format!("package-{index}"),
                OUTPUT_BYTES[index % OUTPUT_BYTES.len()],
            )?;
            for _ in 0..MAX_DEPENDENCY_COUNT.min(index) {
                let dependency = recipes
                    [rng.random_range(0..index.min(ORDINARY_PACKAGE_COUNT / 2))]
                .0
                .name
                .clone();
                recipe
                    .dependencies
                    .insert(dependency.into(), DependencyKind::Runtime);
            }
            recipes.push((recipe, PackageKind::Ordinary));
        }
        for (name, kind) in [
            ("imported", PackageKind::Imported),
            ("hanging", PackageKind::Hanging),
            ("nondeterministic", PackageKind::Nondeterministic),
        ] {
            recipes.push((create_recipe(name, 1_000)?, kind));
        }
        let mut releases = Vec::new();
        for release_index in 0..release_count {
            let changed_index = rng.random_range(0..ORDINARY_PACKAGE_COUNT);
            let mut packages = BTreeMap::new();
            for (index, (recipe, kind)) in recipes.iter_mut().enumerate() {
                let is_changed = match kind {
                    PackageKind::Ordinary => index == changed_index,
                    PackageKind::Imported => true,
                    PackageKind::Hanging => false,
                    PackageKind::Nondeterministic => release_index % 4 == 0,
                };
                if is_changed {
                    recipe.version = release_index.to_string();
                }
                if *kind == PackageKind::Imported {
                    recipe.job = Job::Import(BlobRef::from_nar(&create_source_nar(
                        &recipe.version,
                        CANONICAL_VARIANT,
                    )));
                }
                packages.insert(
                    recipe.name.clone(),
                    Package::resolve(recipe.clone(), *kind, &packages),
                );
            }
            releases.push(Release(packages));
        }
        let packages = releases.iter().flat_map(|release| release.0.values());
        let actions = packages
            .map(|package| (package.action, package.clone()))
            .collect();
        Ok(Self { releases, actions })
    }

    /// Whether an honest build of `action` gives `output`. An action that no release explains is a
    /// speculative one, of an ordinary package on an input that was not accepted.
    pub(super) fn is_true_output(&self, action: &ActionId, output: BlobRef) -> bool {
        let is_canonical = |size: &u64| {
            BlobRef::from_nar(&create_random_nar(action, *size, CANONICAL_VARIANT)) == output
        };
        if self.actions.contains_key(action) {
            self.get_acceptable_output(action) == Some(output)
        } else {
            OUTPUT_BYTES.iter().any(is_canonical)
        }
    }

    pub(super) fn is_nondeterministic(&self, action: &ActionId) -> bool {
        self.actions
            .get(action)
            .is_some_and(|package| package.kind == PackageKind::Nondeterministic)
    }

    /// Returns the output that may be accepted for `action`, if any may.
    pub(super) fn get_acceptable_output(&self, action: &ActionId) -> Option<BlobRef> {
        let package = self.actions.get(action)?;
        (package.kind != PackageKind::Nondeterministic).then_some(package.output)
    }
}
