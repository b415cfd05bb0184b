//! The package graph: dependency structure, the core library, costs and nondeterminism.

use hearth_core::Platform;
use rand::seq::SliceRandom;
use rand::{Rng, RngExt};

use super::{GenerateOptions, Shape, sample_log_normal};
use crate::workload::{NondeterminismCause, NondeterminismKind, Package};

/// The package that the timed change modifies.
pub(super) const CORE_PACKAGE: usize = 0;

const NONDETERMINISTIC_SHARE: f64 = 0.05;
/// Unless it is spread uniformly, nondeterminism avoids packages with more transitive dependents.
const MAX_NONDETERMINISTIC_DEPENDENTS: usize = 60;
const MAX_DIRECT_DEPENDENCIES: usize = 300;
const MAX_BUILD_MS: f64 = 6.0 * 3_600_000.0;
const MAX_OUTPUT_BYTES: f64 = 1.5e9;
const MAX_DEMAND: f64 = 1e6;
const NOOP_OUTPUT_BYTES: u64 = 256;

pub(super) fn generate_packages(options: &GenerateOptions, rng: &mut impl Rng) -> Vec<Package> {
    let dimensions = options.shape.get_dimensions();
    let mut dependencies = if options.shape == Shape::Chain {
        (0..usize::from(options.chain_length))
            .map(|index| index.checked_sub(1).into_iter().collect())
            .collect()
    } else {
        let package_count = options.scale_count(dimensions.package_count).max(12);
        generate_dependencies(&compute_level_sizes(options.shape, package_count - 1), rng)
    };
    let mut reachability = Reachability::new(&dependencies);
    if options.shape != Shape::Chain {
        attach_core_package(
            &mut dependencies,
            &mut reachability,
            dimensions.invalidated_share,
        );
    }

    let name_package = |index: usize| match index {
        CORE_PACKAGE => "core".to_owned(),
        _ => format!("package-{index}"),
    };
    let mut packages: Vec<_> = dependencies
        .iter()
        .enumerate()
        .map(|(index, dependencies)| {
            let (cpu_ms, output_bytes) = sample_costs(options, rng);
            Package {
                deps: dependencies.iter().copied().map(name_package).collect(),
                ..Package::new(name_package(index), cpu_ms, output_bytes)
            }
        })
        .collect();
    if !options.shape.is_overhead_only() {
        add_nondeterminism(options, &mut packages, &mut reachability, rng);
    }
    packages
}

/// Returns the same graph for `platform`, which is appended to each name.
pub(super) fn copy_to_platform(packages: &[Package], platform: &Platform) -> Vec<Package> {
    let add_suffix = |name: &String| format!("{name}-{platform}");
    let add_suffixes = |names: &Vec<String>| names.iter().map(add_suffix).collect();
    let copy_package = |package: &Package| Package {
        name: add_suffix(&package.name),
        platform: Some(platform.clone()),
        deps: add_suffixes(&package.deps),
        build_deps: add_suffixes(&package.build_deps),
        embedded_deps: package.embedded_deps.as_ref().map(add_suffixes),
        ..*package
    };
    packages.iter().map(copy_package).collect()
}

/// Assigns demand by Zipf's law with exponent 1, to ranks that are independent of the graph.
pub(super) fn assign_demand(packages: &mut [Package], rng: &mut impl Rng) {
    let mut ranks: Vec<_> = (1..=packages.len()).collect();
    ranks.shuffle(rng);
    for (package, rank) in packages.iter_mut().zip(ranks) {
        package.demand = (MAX_DEMAND / rank as f64).ceil();
    }
}

/// The shares of the causes are assumed, not measured.
pub(super) fn assign_causes(packages: &mut [Package], rng: &mut impl Rng) {
    for package in packages
        .iter_mut()
        .filter(|package| !package.is_deterministic())
    {
        package.nondeterminism_cause = match rng.random_range(0..10) {
            0..4 => NondeterminismCause::Scheduling,
            4..7 => NondeterminismCause::Processor,
            7 => NondeterminismCause::Documentation,
            _ => NondeterminismCause::Irreducible,
        };
    }
}

pub(super) fn select_embedded_dependencies(
    packages: &mut [Package],
    edge_share: f64,
    rng: &mut impl Rng,
) {
    for package in packages {
        let embedded = package.deps.iter().filter(|_| rng.random_bool(edge_share));
        package.embedded_deps = Some(embedded.cloned().collect());
    }
}

/// Samples a build time (median 27 s, mean 79 s) and a size (median 60 kB, mean 1.8 MB), scaled.
pub(super) fn sample_costs(options: &GenerateOptions, rng: &mut impl Rng) -> (f64, u64) {
    let build_ms = sample_log_normal(27_000.0, 1.465, rng).min(MAX_BUILD_MS);
    let size = sample_log_normal(60_000.0, 2.608, rng).min(MAX_OUTPUT_BYTES);
    match options.shape {
        Shape::Noop | Shape::Chain => (0.0, NOOP_OUTPUT_BYTES),
        Shape::Deep | Shape::Uniform | Shape::Flat | Shape::Large => (
            (build_ms * options.time_factor).round(),
            (size * options.size_factor).ceil() as u64,
        ),
    }
}

/// Few packages are at the bottom, most in the lower middle, and a thin tail reaches the top.
/// The core package adds one more level.
fn compute_level_sizes(shape: Shape, package_count: usize) -> Vec<usize> {
    let shares: Vec<f64> = match shape {
        Shape::Flat => vec![0.4, 0.6],
        Shape::Deep | Shape::Uniform | Shape::Noop | Shape::Chain | Shape::Large => {
            let level_count = (package_count / 4).min(40) as u32;
            (1..=level_count)
                .map(|level| f64::from(level) / f64::from(level_count))
                .map(|height| height.powi(3) * (-9.0 * height).exp())
                .collect()
        }
    };
    let spare_count = (package_count - shares.len()) as f64 / shares.iter().sum::<f64>();
    let mut sizes: Vec<_> = shares
        .iter()
        .map(|share| 1 + (share * spare_count) as usize)
        .collect();
    let remainder = package_count - sizes.iter().sum::<usize>();
    sizes[shares.len() / 2] += remainder;
    sizes
}

/// Each package depends on one library of the level below, which fixes its depth, and on lower
/// libraries by popularity. The other packages of a level have no dependents.
fn generate_dependencies(level_sizes: &[usize], rng: &mut impl Rng) -> Vec<Vec<usize>> {
    let mut dependencies = vec![Vec::new()];
    let mut libraries = Vec::<(usize, f64)>::new();
    let mut total_popularity = 0.0;
    let mut parents = 0..0;
    let is_flat = level_sizes.len() == 2;
    for (level, &size) in level_sizes.iter().enumerate() {
        let first_index = dependencies.len();
        for parent in parents.clone().cycle().take(size) {
            let direct_count = if rng.random_ratio(1, 10_000) {
                MAX_DIRECT_DEPENDENCIES
            } else {
                sample_log_normal(if is_flat { 5.5 } else { 3.0 }, 0.911, rng).round() as usize
            };
            let mut direct = vec![parent];
            // Popular libraries repeat, so the number of attempts is bounded instead of exact.
            for _ in 0..4 * direct_count {
                if direct.len() >= direct_count.min(MAX_DIRECT_DEPENDENCIES) {
                    break;
                }
                let point = rng.random::<f64>() * total_popularity;
                let (library, _) = libraries[libraries.partition_point(|entry| entry.1 < point)];
                if !direct.contains(&library) {
                    direct.push(library);
                }
            }
            direct.sort_unstable();
            dependencies.push(direct);
        }
        dependencies.resize(first_index + size, Vec::new());
        dependencies[first_index..].shuffle(rng);
        let library_count = if is_flat { size } else { size.div_ceil(2) };
        let next_size = level_sizes.get(level + 1).copied().unwrap_or(0);
        parents = first_index..first_index + library_count.min(next_size);
        for library in parents.clone() {
            // Zipf's law: the lowest libraries are direct inputs of thousands of packages.
            total_popularity += 1.0 / (libraries.len() + 2) as f64;
            libraries.push((library, total_popularity));
        }
    }
    dependencies
}

/// Makes low packages depend on the core package until it invalidates exactly `invalidated_share`.
fn attach_core_package(
    dependencies: &mut [Vec<usize>],
    reachability: &mut Reachability,
    invalidated_share: f64,
) {
    let package_count = dependencies.len();
    let mut remaining_count = (package_count as f64 * invalidated_share).round() as usize - 1;
    let mut is_invalidated = vec![false; package_count];
    for (package, direct) in dependencies.iter_mut().enumerate().skip(1) {
        if is_invalidated[package] || direct.len() == MAX_DIRECT_DEPENDENCIES {
            continue;
        }
        if let Some(reached) =
            reachability.list_reachable(package, &is_invalidated, remaining_count)
        {
            direct.insert(0, CORE_PACKAGE);
            remaining_count -= reached.len();
            for &dependent in reached {
                is_invalidated[dependent] = true;
            }
        }
    }
}

fn add_nondeterminism(
    options: &GenerateOptions,
    packages: &mut [Package],
    reachability: &mut Reachability,
    rng: &mut impl Rng,
) {
    let excluded = vec![false; packages.len()];
    let dependent_limit = MAX_NONDETERMINISTIC_DEPENDENTS.min(packages.len() / 20 + 1);
    let mut candidates: Vec<_> = (1..packages.len()).collect();
    candidates.shuffle(rng);
    let selected = candidates
        .into_iter()
        .filter(|&package| {
            options.uniform_nondeterminism
                || options.shape == Shape::Uniform
                || reachability
                    .list_reachable(package, &excluded, dependent_limit)
                    .is_some()
        })
        .take((packages.len() as f64 * NONDETERMINISTIC_SHARE).round() as usize);
    for package in selected {
        // Timestamps differ in every run; orderings and races only in some.
        let (kind, probability) = match rng.random_range(0..10) {
            0..7 => (NondeterminismKind::Unique, 1.0),
            7..9 => (NondeterminismKind::TwoValued, rng.random_range(0.05..=0.5)),
            _ => (NondeterminismKind::Unique, rng.random_range(0.02..=0.3)),
        };
        packages[package].nondeterminism_kind = kind;
        packages[package].nondeterminism_probability = probability;
    }
}

/// Bounded searches over transitive dependents.
struct Reachability {
    dependents: Vec<Vec<usize>>,
    /// The number of the last search that reached each package.
    search_marks: Vec<usize>,
    search_count: usize,
    reached: Vec<usize>,
}

impl Reachability {
    fn new(dependencies: &[Vec<usize>]) -> Self {
        let mut dependents = vec![Vec::new(); dependencies.len()];
        for (package, direct) in dependencies.iter().enumerate() {
            for &dependency in direct {
                dependents[dependency].push(package);
            }
        }
        Self {
            search_marks: vec![0; dependents.len()],
            dependents,
            search_count: 0,
            reached: Vec::new(),
        }
    }

    /// Returns `start` and its dependents outside `excluded`, or `None` if they exceed `limit`.
    fn list_reachable(
        &mut self,
        start: usize,
        excluded: &[bool],
        limit: usize,
    ) -> Option<&[usize]> {
        self.search_count += 1;
        self.reached.clear();
        self.reached.push(start);
        let mut position = 0;
        while let Some(&package) = self.reached.get(position) {
            for &dependent in &self.dependents[package] {
                if !excluded[dependent] && self.search_marks[dependent] != self.search_count {
                    self.search_marks[dependent] = self.search_count;
                    self.reached.push(dependent);
                }
            }
            if self.reached.len() > limit {
                return None;
            }
            position += 1;
        }
        Some(&self.reached)
    }
}
