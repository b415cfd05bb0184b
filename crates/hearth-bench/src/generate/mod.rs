//! `hearth-bench generate`: seeded workloads shaped like a real package collection and fleet.

mod events;
mod fleet;
mod graph;
mod replacement;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use hearth_core::Platform;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};
use serde::Serialize;

use crate::bound::{LowerBound, compute_lower_bound};
use crate::ground_truth::GroundTruth;
use crate::roster::{FleetRoster, PolicyName};
use crate::workload::{Metadata, Workload};

const MAX_SCALE: f64 = 100.0;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Shape {
    /// About 40 dependency levels, 10% colluders and 5% nondeterministic actions.
    Deep,
    /// The same at depth 3, so that capacity limits it.
    Flat,
    /// `deep` with nondeterminism of four causes, spread over all packages.
    Uniform,
    /// `deep` with zero build time, equal operators and no misbehavior or nondeterminism.
    Noop,
    /// The fleet of `noop` and one chain of 300 packages, for the latency of a dependency level.
    Chain,
    /// `deep` with 240,000 packages on two platforms, a 200,000-action change, and 10,000 mostly
    /// part-time machines of 1,000 operators.
    Large,
}

/// The sizes of a shape at scale 1.
struct Dimensions {
    /// On each platform.
    package_count: u32,
    invalidated_share: f64,
    operator_count: u32,
    machine_count: u32,
    /// The numerator and the denominator of the share of part-time machines.
    part_time_ratio: (u32, u32),
    /// The share of the time for which a part-time machine is online.
    part_time_availability: f64,
    /// The default of `--cache-share`.
    cache_share: f64,
    background_channel_count: usize,
    /// The mean interval between background jobs, before the time factor.
    background_interval_ms: f64,
    /// The platform that the packages have besides the host's.
    second_platform: Option<Platform>,
}

impl Shape {
    fn get_dimensions(self) -> Dimensions {
        if self != Self::Large {
            return Dimensions {
                package_count: 60_000,
                invalidated_share: 2.0 / 3.0,
                operator_count: 400,
                machine_count: 2_500,
                part_time_ratio: (1, 3),
                part_time_availability: 0.8,
                cache_share: 0.1,
                background_channel_count: 4,
                background_interval_ms: 60_000.0,
                second_platform: None,
            };
        }
        let mut platforms = ["aarch64-linux", "x86_64-linux"]
            .into_iter()
            .flat_map(str::parse);
        Dimensions {
            package_count: 120_000,
            invalidated_share: 5.0 / 6.0,
            operator_count: 1_000,
            machine_count: 10_000,
            part_time_ratio: (3, 4),
            part_time_availability: 0.5,
            // A third of the machines have a gigabit link, so this is 1% of all.
            cache_share: 0.03,
            background_channel_count: 8,
            background_interval_ms: 86_400_000.0 / 500.0,
            second_platform: platforms.find(|platform| *platform != Platform::get_host()),
        }
    }

    /// Whether builds take no time, and the fleet is uniform and honest.
    fn is_overhead_only(self) -> bool {
        matches!(self, Self::Noop | Self::Chain)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeFault {
    StorageCrash,
    StoragePartition,
    SchedulerCrash,
    SchedulerPartition,
}

#[derive(Debug, Clone, clap::Parser, Serialize)]
pub struct GenerateOptions {
    pub shape: Shape,
    /// 1 is 60,000 packages, 2,500 machines and 400 operators, or the sizes of `large`.
    #[arg(long, default_value_t = 1.0)]
    pub scale: f64,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Multiplies every duration.
    #[arg(long, default_value_t = 0.05)]
    pub time_factor: f64,
    /// Multiplies every output size.
    #[arg(long, default_value_t = 0.01)]
    pub size_factor: f64,
    /// Omit the machines' and the mirrors' link rates.
    #[arg(long)]
    pub unlimited_links: bool,
    /// The share of the gigabit machines that serve a cache. With --unlimited-links none does
    /// [default: 0.1, and 0.03 for `large`].
    #[arg(long)]
    pub cache_share: Option<f64>,
    /// Spread nondeterminism over all packages, not only those with few dependents.
    #[arg(long)]
    pub uniform_nondeterminism: bool,
    /// Make every cause of nondeterminism `irreducible`, as it is in the shapes other than `uniform`.
    #[arg(long)]
    pub irreducible: bool,
    /// Let a difference in any dependency reach its dependents' outputs, not only on --embedded-share of the edges.
    #[arg(long)]
    pub embed_all: bool,
    /// The share of the edges on which a dependency's bytes reach its dependent's output.
    #[arg(long, default_value_t = 0.05, conflicts_with = "embed_all")]
    pub embedded_share: f64,
    /// Publish the change as a run-time replacement of the core package, with a check.
    #[arg(long)]
    pub replace: bool,
    /// Also replace a library at dependency level 6, at the peak of the rebuild.
    #[arg(long, requires = "replace", conflicts_with = "supersede")]
    pub second_fix: bool,
    /// Override the number of operators that the scale gives.
    #[arg(long)]
    pub operator_count: Option<usize>,
    /// The number of packages in the shape `chain`.
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u16).range(2..))]
    pub chain_length: u16,
    /// The share of actions that colluders forge.
    #[arg(long, default_value_t = 0.25)]
    pub forge_probability: f64,
    /// Let colluders forge during setup, instead of building honestly until the change.
    #[arg(long)]
    pub collude_from_start: bool,
    /// Add operators that stall, withhold, equivocate, report false failures, hoard and flood.
    #[arg(long)]
    pub faulty_operators: bool,
    /// Supersede the change with a small fix while it builds.
    #[arg(long)]
    pub supersede: bool,
    /// The mean interval between background jobs, after the time factor.
    #[arg(long)]
    pub background_interval_ms: Option<f64>,
    /// Inject this fault at peak load. May be repeated.
    #[arg(long)]
    pub node_fault: Vec<NodeFault>,
    /// The share of the caches whose machines go offline at peak load, for the rest of the rebuild.
    #[arg(long, default_value_t = 0.0)]
    pub lost_cache_share: f64,
}

#[derive(Debug, clap::Args)]
pub struct GenerateCommand {
    #[command(flatten)]
    options: GenerateOptions,
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
}

/// `bounds.json`. Readers recompute the counts and the bounds, which are there for people.
#[derive(Serialize)]
struct BoundsFile<'a> {
    final_revision: &'a Option<String>,
    #[serde(flatten)]
    options: &'a GenerateOptions,
    invalidated_count: usize,
    scored_count: usize,
    blocked_count: usize,
    lower_bounds: BTreeMap<&'static str, LowerBound>,
}

impl GenerateOptions {
    /// Returns the command line's defaults for `shape` at `scale`.
    pub fn new(shape: Shape, scale: f64) -> Self {
        Self {
            shape,
            scale,
            ..clap::Parser::parse_from(["generate", "deep"])
        }
    }

    fn scale_count(&self, count_at_scale_one: u32) -> usize {
        (f64::from(count_at_scale_one) * self.scale).round() as usize
    }

    fn get_cache_share(&self) -> f64 {
        self.cache_share
            .unwrap_or(self.shape.get_dimensions().cache_share)
    }

    fn validate(&self) -> Result<()> {
        ensure!(
            self.scale > 0.0 && self.scale <= MAX_SCALE,
            "--scale must be above 0 and at most {MAX_SCALE}, got {}",
            self.scale
        );
        let positive_options = [
            ("--time-factor", Some(self.time_factor)),
            ("--size-factor", Some(self.size_factor)),
            ("--background-interval-ms", self.background_interval_ms),
        ];
        for (name, value) in positive_options {
            let value = value.unwrap_or(1.0);
            ensure!(
                value > 0.0 && value.is_finite(),
                "{name} must be a positive number, got {value}"
            );
        }
        for (name, share) in [
            ("--cache-share", self.get_cache_share()),
            ("--lost-cache-share", self.lost_cache_share),
            ("--embedded-share", self.embedded_share),
        ] {
            ensure!(
                (0.0..=1.0).contains(&share),
                "{name} must be between 0 and 1, got {share}"
            );
        }
        ensure!(
            self.operator_count.is_none_or(|count| count >= 3),
            "--operator-count must be at least 3, the least that any policy accepts"
        );
        Ok(())
    }
}

impl GenerateCommand {
    pub fn run(&self) -> Result<()> {
        let workload = generate_workload(&self.options)?;
        let ground_truth = GroundTruth::new(&workload)?;
        let mut lower_bounds = BTreeMap::new();
        for policy in [PolicyName::Default, PolicyName::Three] {
            let roster = FleetRoster::new(&workload.fleet, policy);
            let bound = compute_lower_bound(&workload, &ground_truth, &roster);
            lower_bounds.insert(policy.as_str(), bound);
        }
        let bounds = BoundsFile {
            final_revision: &workload.metadata.final_revision,
            options: &self.options,
            invalidated_count: ground_truth.count_invalidated(),
            scored_count: ground_truth.list_scored().count(),
            blocked_count: ground_truth.count_blocked(),
            lower_bounds,
        };
        workload.save(&self.output_directory, &bounds)
    }
}

/// Generates the same workload for the same options.
pub fn generate_workload(options: &GenerateOptions) -> Result<Workload> {
    options.validate()?;
    // Separate streams keep the graph and the fleet the same when only the other's options change.
    let mut seeds = Xoshiro256PlusPlus::seed_from_u64(options.seed);
    let [
        mut graph_rng,
        mut fleet_rng,
        mut event_rng,
        mut demand_rng,
        mut link_rng,
        mut cause_rng,
        mut embedding_rng,
        mut cache_rng,
        mut platform_rng,
    ] = [(); 9].map(|()| Xoshiro256PlusPlus::seed_from_u64(seeds.random()));
    let mut packages = graph::generate_packages(options, &mut graph_rng);
    graph::assign_demand(&mut packages, &mut demand_rng);
    if options.shape == Shape::Uniform && !options.irreducible {
        graph::assign_causes(&mut packages, &mut cause_rng);
    }
    if !options.embed_all {
        graph::select_embedded_dependencies(
            &mut packages,
            options.embedded_share,
            &mut embedding_rng,
        );
    }
    let mut fleet = fleet::generate_fleet(options, &mut fleet_rng);
    if !options.unlimited_links {
        fleet::assign_links(options, &mut fleet, &mut link_rng);
        fleet::assign_caches(options, &mut fleet, &mut cache_rng);
    }
    let mut changed_names = vec![packages[graph::CORE_PACKAGE].name.clone()];
    if let Some(platform) = options.shape.get_dimensions().second_platform {
        let copies = graph::copy_to_platform(&packages, &platform);
        changed_names.push(copies[graph::CORE_PACKAGE].name.clone());
        packages.extend(copies);
        fleet::assign_platform(&mut fleet, &platform, &mut platform_rng);
    }
    let submissions = events::generate_submissions(changed_names);
    let draft = Workload::new(packages, fleet, submissions, Metadata::default())?;

    let ground_truth = GroundTruth::new(&draft)?;
    let roster = FleetRoster::new(&draft.fleet, PolicyName::Default);
    // Churn, background jobs and faults must cover the whole rebuild, however little is scored.
    let whole_change = GroundTruth {
        is_scored: ground_truth.is_invalidated.clone(),
        ..ground_truth.clone()
    };
    let bound_ms = compute_lower_bound(&draft, &whole_change, &roster)
        .p99
        .bound_ms;
    ensure!(
        bound_ms.is_finite(),
        "the fleet has too few honest operators to accept any action; raise --operator-count"
    );
    let (activity, final_revision) =
        events::generate_activity(options, &draft, &ground_truth, bound_ms, &mut event_rng);
    let metadata = Metadata {
        final_revision: Some(final_revision.to_owned()),
        time_factor: Some(options.time_factor),
        size_factor: Some(options.size_factor),
    };
    let events = [draft.events, activity].concat();
    let workload = Workload::new(draft.packages, draft.fleet, events, metadata)?;
    if options.replace {
        replacement::add_replacement(
            options,
            workload,
            &ground_truth,
            events::compute_peak_ms(bound_ms),
        )
    } else {
        Ok(workload)
    }
}

fn sample_log_normal(median: f64, sigma: f64, rng: &mut impl Rng) -> f64 {
    median * (sigma * rng.sample::<f64, _>(rand_distr::StandardNormal)).exp()
}
