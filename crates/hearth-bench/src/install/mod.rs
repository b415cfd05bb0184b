//! `hearth-bench install`: cold installs by one client, from honest, distant and faulty sources.

pub(crate) mod closure;
mod measure;
pub(crate) mod network;
mod report;

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use hearth_core::{BlobRef, PackageName};
use hearth_verify::{Query, Verifier};
use serde::Serialize;

use self::closure::{CLOSURE_ROOT, GRAPH_ROOT, LARGE_PACKAGE, SMALL_PACKAGE, WAIVED_ROOT};
use self::measure::{ClientHome, Sample};
use self::network::Network;
use self::report::Report;
use crate::network::CHANNEL;
use crate::report::{ReportOptions, Violations};
use crate::source::ScriptedSource;
use crate::workload::{Source, SourceBehaviour};

const DELAY_MS: f64 = 50.0;
/// One source of each kind is listed first, before four times as many honest ones.
const FAULTS: [SourceBehaviour; 3] = [
    SourceBehaviour::Stall,
    SourceBehaviour::Slow,
    SourceBehaviour::Corrupt,
];
const HONEST_SOURCES_PER_FAULT: usize = 4;
/// The exit status of `hearth` when no source delivers.
const UNAVAILABLE_EXIT_CODE: i32 = 4;

#[derive(Debug, clap::Args)]
pub struct InstallCommand {
    /// A Nix binary cache in `cache/`, with `manifest.json`.
    closure_directory: PathBuf,
    /// How many times each scenario runs. The scenarios alternate.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    round_count: u32,
    /// The scenarios to run [default: all but `large`].
    #[arg(long = "scenario", value_delimiter = ',')]
    scenarios: Vec<Scenario>,
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u16).range(5..))]
    operator_count: u16,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=3))]
    mirror_count: u8,
    /// The size of the file in the `large` scenario.
    #[arg(long, default_value_t = 1_500_000_000)]
    large_bytes: u64,
    /// Pin the client to this `taskset` CPU list.
    #[arg(long, value_name = "LIST")]
    client_cpus: Option<String>,
    /// Where the clients' stores go [default: the temporary directory].
    #[arg(long, value_name = "DIRECTORY")]
    store_directory: Option<PathBuf>,
    /// A shell command to run after each round, such as another installer's benchmark.
    /// $HEARTH_NETWORK_DIRECTORY names the running network.
    #[arg(long, value_name = "COMMAND")]
    after_round: Option<String>,
    #[command(flatten)]
    report: ReportOptions,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
enum Scenario {
    /// The closure from the mirrors; then `unchanged` and `small` in the same store.
    Cold,
    #[value(skip)]
    Unchanged,
    #[value(skip)]
    Small,
    /// The closure with 50 ms per request.
    Delayed,
    /// The closure from 15 honest sources: the control for `faulty`.
    Proxied,
    /// The closure from 15 sources, of which the first three stall, trickle and corrupt.
    Faulty,
    /// The closure from those three only. It must be refused.
    AllBad,
    /// The closure and a disputed package, under a waiver.
    Waived,
    /// One small output over a build graph of 5,000 actions.
    Graph,
    /// One large file.
    Large,
}

struct Benchmark<'a> {
    command: &'a InstallCommand,
    network: Network,
    homes_directory: tempfile::TempDir,
    outputs: HashMap<PackageName, BlobRef>,
    package_count: usize,
    samples: BTreeMap<Scenario, Vec<Sample>>,
    violations: Violations,
}

impl InstallCommand {
    pub fn run(self) -> Result<ExitCode> {
        let report = tokio::runtime::Runtime::new()?.block_on(self.measure_scenarios())?;
        self.report
            .write_report(&report, report.violations.violation_count)
    }

    async fn measure_scenarios(&self) -> Result<Report> {
        let mut scenarios = self.scenarios.clone();
        if scenarios.is_empty() {
            scenarios.extend(
                Scenario::value_variants()
                    .iter()
                    .filter(|each| **each != Scenario::Large),
            );
        }
        let directory = tempfile::tempdir()?;
        let mut packages = closure::load_closure(&self.closure_directory)?;
        let package_count = packages.len();
        let nar_bytes = packages.iter().map(|each| each.blob.size).sum();
        let has_graph = scenarios.contains(&Scenario::Graph);
        let graph_action_count = if has_graph {
            closure::GRAPH_ACTION_COUNT
        } else {
            0
        };
        packages.extend(closure::create_extra_packages(
            &packages,
            graph_action_count,
        )?);
        if scenarios.contains(&Scenario::Large) {
            packages.push(closure::create_large_package(
                &directory.path().join("large"),
                self.large_bytes,
            )?);
        }
        tracing::info!(package_count, nar_bytes, "publishing the closure");
        let network_directory = directory.path().join("network");
        let mut benchmark = Benchmark {
            command: self,
            network: network::start_network(
                &network_directory,
                &packages,
                self.operator_count.into(),
                self.mirror_count.into(),
            )
            .await?,
            homes_directory: tempfile::tempdir_in(
                self.store_directory.as_deref().unwrap_or(directory.path()),
            )?,
            outputs: packages
                .into_iter()
                .map(|each| (each.recipe.name, each.blob))
                .collect(),
            package_count,
            samples: BTreeMap::new(),
            violations: Violations::default(),
        };
        for round in 0..self.round_count {
            for scenario in &scenarios {
                benchmark.run_scenario(*scenario, round).await?;
            }
            if let Some(script) = &self.after_round {
                let mut shell = tokio::process::Command::new("sh");
                shell
                    .args(["-c", script])
                    .env("HEARTH_NETWORK_DIRECTORY", &network_directory)
                    .stdout(std::io::stderr());
                ensure!(
                    shell.status().await?.success(),
                    "the --after-round command failed"
                );
            }
        }
        let graph_evidence_bytes = if has_graph {
            Some(benchmark.measure_evidence_bytes().await?)
        } else {
            None
        };
        Ok(Report::new(benchmark, nar_bytes, graph_evidence_bytes))
    }
}

impl Benchmark<'_> {
    /// Starts the scripted sources of `scenario`, in the order in which the client lists them.
    fn start_sources(&self, scenario: Scenario, round: u32) -> Result<Vec<ScriptedSource>> {
        let urls = &self.network.devnet.genesis.services.mirror_urls;
        let mut faults = FAULTS.to_vec();
        faults.rotate_left(round as usize % FAULTS.len());
        let create_honest = |count| vec![SourceBehaviour::Honest; count];
        let behaviours = match scenario {
            Scenario::Delayed => create_honest(urls.len()),
            Scenario::Proxied => create_honest(FAULTS.len() * (HONEST_SOURCES_PER_FAULT + 1)),
            Scenario::Faulty => [
                faults,
                create_honest(FAULTS.len() * HONEST_SOURCES_PER_FAULT),
            ]
            .concat(),
            Scenario::AllBad => faults,
            _ => Vec::new(),
        };
        let start_source = |(index, behaviour): (usize, _)| {
            let script = Source {
                latency_ms: if scenario == Scenario::Delayed {
                    DELAY_MS
                } else {
                    0.0
                },
                ..Source::new(format!("source-{index}"), behaviour)
            };
            ScriptedSource::start(script, &urls[index % urls.len()])
        };
        behaviours
            .into_iter()
            .enumerate()
            .map(start_source)
            .collect()
    }

    async fn run_scenario(&mut self, scenario: Scenario, round: u32) -> Result<()> {
        let path = self.homes_directory.path().join(format!(
            "client-{}",
            self.samples.values().flatten().count()
        ));
        let home = ClientHome::create(
            path,
            &self.network.devnet.get_trust_path(),
            self.command.client_cpus.as_deref(),
        )
        .await?;
        let (package, mut expected_count) = match scenario {
            Scenario::AllBad => (CLOSURE_ROOT, 0),
            Scenario::Waived => (WAIVED_ROOT, self.package_count + 2),
            Scenario::Graph => (GRAPH_ROOT, 1),
            Scenario::Large => (LARGE_PACKAGE, 1),
            _ => (CLOSURE_ROOT, self.package_count),
        };
        let sources = self.start_sources(scenario, round)?;
        let mut arguments = vec![package.to_owned()];
        arguments.extend(
            sources
                .iter()
                .map(|source| format!("--source={}", source.url)),
        );
        arguments.extend((!sources.is_empty()).then(|| "--no-mirrors".to_owned()));
        if scenario == Scenario::Waived {
            let path = self.homes_directory.path().join("waiver.toml");
            fs_err::write(
                &path,
                format!("[[waivers]]\nroot_key = \"{}\"\n", self.network.waiver_key),
            )?;
            arguments.push(format!("--policy={}", path.display()));
        }
        self.record_sample(scenario, home.run_install(&arguments).await?);
        let is_faulty = matches!(scenario, Scenario::Faulty | Scenario::AllBad);
        ensure!(
            !is_faulty || sources.iter().any(|source| source.get_fault_count() > 0),
            "the client asked no bad source in scenario {scenario:?}, so its time means nothing"
        );
        if scenario == Scenario::Cold {
            self.record_sample(Scenario::Unchanged, home.run_install(&arguments).await?);
            self.record_sample(
                Scenario::Small,
                home.run_install(&[SMALL_PACKAGE.to_owned()]).await?,
            );
            expected_count += 1;
        }
        home.check_profile(&self.outputs, expected_count, &mut self.violations)?;
        home.truncate_files()
    }

    fn record_sample(&mut self, scenario: Scenario, sample: Sample) {
        let Sample {
            wall_ms,
            synced_wall_ms,
            cpu_ms,
            max_rss_bytes,
            ..
        } = sample;
        tracing::info!(
            "{scenario:?}: {wall_ms:.0} ms, {synced_wall_ms:.0} ms synced, {cpu_ms:.0} CPU ms, {} MB",
            max_rss_bytes / 1_000_000
        );
        let expected_code = if scenario == Scenario::AllBad {
            UNAVAILABLE_EXIT_CODE
        } else {
            0
        };
        if sample.exit_code != Some(expected_code) {
            self.violations.add(format!(
                "{scenario:?} exited with {:?}, not {expected_code}: {}",
                sample.exit_code, sample.stderr
            ));
        }
        self.samples.entry(scenario).or_default().push(sample);
    }

    /// Returns the size of the response that a new client gets for the `graph` scenario.
    async fn measure_evidence_bytes(&self) -> Result<usize> {
        let genesis = &self.network.devnet.genesis;
        let query = Query::new(CHANNEL.parse()?, [GRAPH_ROOT.parse()?]);
        let request = Verifier::new(
            genesis.clone(),
            Default::default(),
            Default::default(),
            query,
        )
        .create_request();
        let url = [
            &genesis.services.mirror_urls[0],
            hearth_evidence::BUNDLE_PATH,
        ]
        .concat();
        let request = hearth_io::build_client(&Default::default())?
            .post(url)
            .body(hearth_core::encode(&request));
        Ok(
            hearth_io::wire::fetch_bytes(request, hearth_verify::MAX_BUNDLE_BYTES)
                .await?
                .len(),
        )
    }
}
