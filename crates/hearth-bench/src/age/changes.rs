//! The base collection, and the packages that each release changes.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use anyhow::Result;
use hearth_core::{CommandJob, DependencyKind, Job, NondeterminismKind, Package, SyntheticJob};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::generate::{GenerateOptions, Shape, generate_workload};
use crate::recipes::{create_base_recipes, create_recipe, get_recipe_mut};

/// The packages that precede the generated ones.
pub(super) const PROBE_INDEX: usize = 0;
pub(super) const LARGE_INDEX: usize = 1;
pub(super) const DISPUTED_INDEX: usize = 2;
pub(super) const FAILING_INDEX: usize = 3;

pub(super) const LARGE_OUTPUT_BYTES: u64 = 64 << 10;
const SMALL_OUTPUT_BYTES: u64 = 256;
const DISPUTE_PROBABILITY: f64 = 0.1;
const FAILURE_PROBABILITY: f64 = 0.05;
/// The 90th percentile of a real change's size.
const MAX_INVALIDATED_COUNT: usize = 30;

pub(super) struct ChangeGenerator {
    pub(super) base_packages: Vec<Arc<Package>>,
    /// The generated packages whose change invalidates at most [`MAX_INVALIDATED_COUNT`].
    candidate_indexes: Vec<usize>,
    seed: u64,
}

impl ChangeGenerator {
    pub(super) fn new(package_count: u32, seed: u64) -> Result<Self> {
        let options = GenerateOptions::new(Shape::Flat, f64::from(package_count) / 60_000.0);
        let mut workload = generate_workload(&GenerateOptions { seed, ..options })?;
        for package in &mut workload.packages {
            package.output_bytes = SMALL_OUTPUT_BYTES;
        }
        let generated = create_base_recipes(&workload)?;
        let mut disputed = create_recipe("disputed", SMALL_OUTPUT_BYTES)?;
        disputed.job = Job::Synthetic(SyntheticJob {
            nondeterminism_ppm: 1_000_000,
            nondeterminism_kind: NondeterminismKind::Unique,
            ..SyntheticJob::default()
        });
        // Its root has no shell.
        let mut failing = create_recipe("failing", 0)?;
        let root = &generated[0].recipe.name;
        failing
            .dependencies
            .insert(root.clone().into(), DependencyKind::Build);
        failing.job = Job::Command(CommandJob {
            script: "exit 1".to_owned(),
            environment: Default::default(),
            sources: Default::default(),
            root: root.clone(),
            root_scripts: Vec::new(),
            profile: Default::default(),
        });
        let mut blocked = create_recipe("blocked", SMALL_OUTPUT_BYTES)?;
        blocked
            .dependencies
            .insert(failing.name.clone().into(), DependencyKind::Runtime);
        let fixed = [
            create_recipe("probe", SMALL_OUTPUT_BYTES)?,
            create_recipe("large", LARGE_OUTPUT_BYTES)?,
            disputed,
            failing,
            blocked,
        ];

        // Each set stops growing once it exceeds the limit.
        let mut invalidated: Vec<_> = (0..generated.len())
            .map(|index| HashSet::from([index]))
            .collect();
        let mut candidate_indexes = Vec::new();
        while let Some(packages) = invalidated.pop() {
            let index = invalidated.len();
            candidate_indexes
                .extend((packages.len() <= MAX_INVALIDATED_COUNT).then_some(fixed.len() + index));
            for &dependency in &workload.dependencies[index] {
                if invalidated[dependency].len() <= MAX_INVALIDATED_COUNT {
                    invalidated[dependency].extend(&packages);
                }
            }
        }
        let fixed = fixed.map(|recipe| Arc::new(Package::from(recipe)));
        Ok(Self {
            base_packages: fixed.into_iter().chain(generated).collect(),
            candidate_indexes,
            seed,
        })
    }

    pub(super) fn change_package(&self, index: usize, version: u64) -> (usize, Arc<Package>) {
        let mut package = self.base_packages[index].clone();
        get_recipe_mut(&mut package).version = version.to_string();
        (index, package)
    }

    /// `release_number` counts the releases of all channels, from 1.
    pub(super) fn list_changes(&self, release_number: u64) -> Vec<(usize, Arc<Package>)> {
        let mut rng = StdRng::seed_from_u64(self.seed << 32 ^ release_number);
        let mut indexes = BTreeSet::from([LARGE_INDEX]);
        indexes.extend(self.candidate_indexes.choose(&mut rng));
        indexes.extend(
            rng.random_bool(DISPUTE_PROBABILITY)
                .then_some(DISPUTED_INDEX),
        );
        indexes.extend(
            rng.random_bool(FAILURE_PROBABILITY)
                .then_some(FAILING_INDEX),
        );
        indexes
            .into_iter()
            .map(|index| self.change_package(index, release_number))
            .collect()
    }
}
