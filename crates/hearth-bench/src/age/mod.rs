//! `hearth-bench age`: whether memory, latency, restarts and a mirror's disk grow with history.

mod changes;
mod channel;
mod probes;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Result, ensure};
use hearth_collection::{Collection, PublishOptions};
use hearth_devnet::{Devnet, DevnetOptions, Role};
use hearth_io::HttpClient;
use serde::Serialize;
use tokio::task::JoinSet;

use self::changes::{ChangeGenerator, DISPUTED_INDEX, FAILING_INDEX, LARGE_OUTPUT_BYTES};
use self::channel::Channel;
use self::probes::Sample;
use crate::network::{create_devnet_options, create_publisher};
use crate::report::{ReportOptions, Violations};

const FIRST_SAMPLE_RELEASE_COUNT: u64 = 100;
const LATER_SAMPLE_COUNT: u64 = 10;
/// The disk space of a small blob.
const BLOCK_BYTES: u64 = 4096;
/// The outputs that a builder keeps. With the default, it would restore an evicted output
/// instead of rebuilding it.
const BUILDER_OUTPUT_BYTES: i64 = 1 << 20;
const ROLES: [Role; 4] = [Role::Log, Role::Scheduler, Role::Mirror, Role::Builder];

#[derive(Debug, clap::Args)]
pub struct AgeCommand {
    /// Over all channels, after the base release.
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1..))]
    release_count: u64,
    #[arg(long, default_value_t = 60_000, value_parser = clap::value_parser!(u32).range(1..))]
    package_count: u32,
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u8).range(1..))]
    channel_count: u8,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Keep the nodes' data and logs in this new directory, instead of a temporary one.
    #[arg(long, value_name = "DIR")]
    work_directory: Option<PathBuf>,
    #[command(flatten)]
    report: ReportOptions,
}

#[derive(Serialize)]
struct AgeReport {
    /// The releases that started a dispute, and a failing build.
    dispute_count: usize,
    failure_count: usize,
    samples: Vec<Sample>,
    /// The last sample over the first, by role.
    memory_ratios: BTreeMap<&'static str, f64>,
    latency_ratio: f64,
    mean_latency_ratio: f64,
    /// By role: from killing all of its nodes until a one-package change is installable.
    restart_ms: BTreeMap<&'static str, f64>,
    mirror_budget_bytes: u64,
    /// Until a mirror served the oldest evicted output again. `None` if there was none.
    evicted_output_rebuild_ms: Option<f64>,
    #[serde(flatten)]
    violations: Violations,
}

/// A network of real nodes, builders included.
struct AgingNetwork {
    devnet: Devnet,
    http: HttpClient,
    changes: Arc<ChangeGenerator>,
    channels: Vec<Channel>,
    probe_count: u64,
}

impl AgeCommand {
    pub fn run(&self) -> Result<ExitCode> {
        let temporary_directory = tempfile::Builder::new()
            .prefix("hearth-bench-age-")
            .tempdir()?;
        let directory = self
            .work_directory
            .as_deref()
            .unwrap_or(temporary_directory.path());
        let result = tokio::runtime::Runtime::new()?.block_on(self.age_network(directory));
        hearth_io::remove_tree(temporary_directory.path())?;
        let report = result?;
        self.report
            .write_report(&report, report.violations.violation_count)
    }

    /// Has room for what the latest releases use, and for half of the releases' large outputs.
    fn compute_mirror_budget(&self) -> u64 {
        u64::from(self.package_count) * BLOCK_BYTES
            + (self.release_count / 2 + 2 * u64::from(self.channel_count)) * LARGE_OUTPUT_BYTES
    }

    /// Returns once the base collection is built and is on every channel.
    async fn start_network(&self, directory: &Path) -> Result<AgingNetwork> {
        let names = (0..self.channel_count).map(|index| format!("channel-{index}").parse());
        let options = DevnetOptions {
            replica_count: 3,
            scheduler_count: 2,
            mirror_count: 3,
            operator_count: 5,
            slot_count: 16,
            channels: names.collect::<Result<_, _>>()?,
            ..create_devnet_options(directory)?
        };
        let mut devnet = Devnet::create(options)?;
        for node in &mut devnet.nodes {
            let (key, value) = match node.role {
                Role::Mirror => ("max_bound_bytes", self.compute_mirror_budget() as i64),
                Role::Builder => ("max_output_bytes", BUILDER_OUTPUT_BYTES),
                Role::Log | Role::Scheduler => continue,
            };
            node.config.insert(key.into(), value.into());
        }
        devnet.start().await?;
        let http = hearth_io::build_client(&Default::default())?;
        let changes = Arc::new(ChangeGenerator::new(self.package_count, self.seed)?);
        let publisher = create_publisher(&devnet, &http);
        let collection = Collection::from_packages(changes.base_packages.clone())?;
        let mut channels = Vec::new();
        for name in devnet.genesis.channels.keys() {
            tracing::info!("publishing the base release of {name}");
            let publication = publisher
                .publish_collection(&collection, &PublishOptions::new(name.clone()))
                .await?;
            let channel =
                Channel::new(&devnet, &http, publication.release, &changes.base_packages)?;
            channel.wait_until_settled().await?;
            channels.push(channel);
        }
        Ok(AgingNetwork {
            devnet,
            http,
            changes,
            channels,
            probe_count: 0,
        })
    }

    async fn age_network(&self, directory: &Path) -> Result<AgeReport> {
        let mut network = self.start_network(directory).await?;
        let mut samples = Vec::new();
        let mut release_count = 0;
        let probe_count = (self.release_count / 100).clamp(21, 100);
        let later_counts =
            (1..=LATER_SAMPLE_COUNT).map(|index| self.release_count * index / LATER_SAMPLE_COUNT);
        for next_count in
            std::iter::once(FIRST_SAMPLE_RELEASE_COUNT.min(self.release_count)).chain(later_counts)
        {
            if next_count > release_count {
                network
                    .publish_releases(release_count + 1..=next_count)
                    .await?;
                release_count = next_count;
                let sample = network.take_sample(release_count, probe_count).await?;
                tracing::info!("{sample:?}");
                samples.push(sample);
            }
        }
        let mut restart_ms = BTreeMap::new();
        for role in ROLES {
            restart_ms.insert(role.as_str(), network.measure_restart(role).await?);
        }
        let first = &samples[0];
        let last = &samples[samples.len() - 1];
        let mut violations = Violations::default();
        let budget = self.compute_mirror_budget();
        if last.mirror_blob_bytes > budget {
            violations.add(format!(
                "a mirror holds {} bytes of blobs, above its budget of {budget}",
                last.mirror_blob_bytes
            ));
        }
        let count_changes = |index| {
            let changes =
                (1..=release_count).flat_map(|number| network.changes.list_changes(number));
            changes.filter(|(changed, _)| *changed == index).count()
        };
        Ok(AgeReport {
            dispute_count: count_changes(DISPUTED_INDEX),
            failure_count: count_changes(FAILING_INDEX),
            memory_ratios: last
                .memory_bytes
                .iter()
                .map(|(role, bytes)| (*role, *bytes as f64 / first.memory_bytes[role] as f64))
                .collect(),
            latency_ratio: last.change_p50_ms / first.change_p50_ms,
            mean_latency_ratio: last.change_mean_ms / first.change_mean_ms,
            restart_ms,
            mirror_budget_bytes: budget,
            evicted_output_rebuild_ms: network.measure_rebuild_on_demand(release_count).await?,
            samples,
            violations,
        })
    }
}

impl AgingNetwork {
    /// The channels share `release_numbers`. Each waits for its release before it publishes the next.
    async fn publish_releases(&mut self, release_numbers: RangeInclusive<u64>) -> Result<()> {
        let mut tasks = JoinSet::new();
        let channel_count = self.channels.len();
        for (index, mut channel) in self.channels.drain(..).enumerate() {
            let changes = self.changes.clone();
            let numbers = release_numbers.clone().skip(index).step_by(channel_count);
            tasks.spawn(async move {
                for number in numbers {
                    let submissions = channel.prepare_release(changes.list_changes(number))?;
                    channel.append_release(submissions).await?;
                    let progress = channel.wait_until_settled().await?;
                    let counts = [progress.needs_local_build_count, progress.failed_count, progress.blocked_count];
                    ensure!(
                        counts == [1; 3] && progress.installable_count as usize == changes.base_packages.len() - 3,
                        "release {number} ended with {progress:?}; expected one local, one failed and one blocked package"
                    );
                }
                Ok(channel)
            });
        }
        while let Some(channel) = tasks.join_next().await {
            self.channels.push(channel??);
        }
        self.devnet.check_running()
    }
}
