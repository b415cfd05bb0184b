//! `hearth-bench log`: signed appends to real replicas, checked by replaying the whole log.

mod cluster;
mod delay;
mod load;
mod probes;
mod records;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use hearth_core::Entry;
use parking_lot::Mutex;
use serde::Serialize;

use crate::report::{ReportOptions, Violations, select_quantile};
pub(crate) use cluster::Cluster;
use load::Tally;
pub(crate) use records::RecordGenerator;

/// Records that are signed ahead of one timed round.
const ROUND_RECORD_COUNT: usize = 1_000_000;

/// Append signed records to log replicas, and measure throughput and latency.
#[derive(Debug, clap::Args)]
pub struct LogCommand {
    /// Records in the throughput phase.
    #[arg(long, default_value_t = 500_000)]
    records: usize,
    /// Concurrent requests in the throughput phase.
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u16).range(1..))]
    connections: u16,
    /// Records in each request, each by another key.
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..=4096))]
    batch_length: u16,
    /// Records per second in the latency phase.
    #[arg(long, default_value_t = 25_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// The duration of the latency phase.
    #[arg(long, default_value_t = 10)]
    latency_seconds: u32,
    /// Dependency levels whose latency is measured, one after another.
    #[arg(long, default_value_t = 200)]
    levels: usize,
    /// Measure the levels during the latency phase instead of on the idle log.
    #[arg(long)]
    levels_under_load: bool,
    /// Publish this many recipes, and then one change.
    #[arg(long, default_value_t = 0)]
    packages: usize,
    /// Add this round-trip time between the local replicas, and between them and the publisher.
    #[arg(long, default_value_t = 0, conflicts_with = "replica_addresses")]
    round_trip_ms: u32,
    /// Local replica processes.
    #[arg(long, default_value_t = 5)]
    replicas: usize,
    /// Drive fresh replicas on other machines, started there with --serve-replica and the same list.
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...")]
    replica_addresses: Vec<String>,
    /// Only run the replica at this index of --replica-addresses. Its keys derive from --seed, so
    /// use a private network.
    #[arg(long, requires = "replica_addresses", value_name = "INDEX")]
    serve_replica: Option<usize>,
    /// Skip the replay of the log, which needs as much disk as a replica's index.
    #[arg(long)]
    no_audit: bool,
    /// Holds the temporary data [default: the system's temporary directory].
    #[arg(long)]
    directory: Option<PathBuf>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    report: ReportOptions,
}

#[derive(Debug, Default, Serialize)]
struct LogReport {
    replica_count: usize,
    record_count: u64,
    batch_length: u16,
    records_per_second: f64,
    /// In the last round alone, when the index is largest.
    last_round_records_per_second: f64,
    /// CPU time of each local replica in the throughput phase.
    cpu_us_per_record: Vec<f64>,
    offered_rate: u32,
    /// The cores that the local replicas use together in the latency phase.
    cores_at_offered_rate: f64,
    /// From the time at which a request was due.
    ack_p50_ms: Option<f64>,
    ack_p99_ms: Option<f64>,
    /// Until every replica serves a cosigned checkpoint that covers the record.
    visible_p50_ms: Option<f64>,
    visible_p99_ms: Option<f64>,
    #[serde(flatten)]
    probes: probes::ProbeReport,
    audit_records_per_second: Option<f64>,
    #[serde(flatten)]
    violations: Violations,
}

fn select_median_and_p99(mut values: Vec<f64>) -> (Option<f64>, Option<f64>) {
    (
        select_quantile(&mut values, 0.5),
        select_quantile(&mut values, 0.99),
    )
}

impl LogCommand {
    pub fn run(self) -> Result<ExitCode> {
        let parent = self.directory.clone().unwrap_or_else(std::env::temp_dir);
        fs_err::create_dir_all(&parent)?;
        let directory = tempfile::Builder::new()
            .prefix("hearth-bench-log-")
            .tempdir_in(parent)?;
        if let Some(index) = self.serve_replica {
            return cluster::serve_replica(
                directory.path(),
                self.seed,
                &self.replica_addresses,
                index,
            );
        }
        let report = tokio::runtime::Runtime::new()?.block_on(self.measure(directory.path()))?;
        self.report
            .write_report(&report, report.violations.violation_count)
    }

    async fn measure(&self, directory: &std::path::Path) -> Result<LogReport> {
        let mut cluster = Cluster::start(
            directory,
            self.seed,
            self.replicas,
            &self.replica_addresses,
            Duration::from_millis(self.round_trip_ms.into()),
        )?;
        let mut generator = RecordGenerator::admit(&cluster, self.seed).await?;
        let mut tally = Tally::default();
        let batch_length = usize::from(self.batch_length);
        let mut report = LogReport {
            replica_count: cluster.genesis.replicas.len(),
            batch_length: self.batch_length,
            offered_rate: self.rate,
            cpu_us_per_record: vec![0.0; cluster.read_cpu_seconds()?.len()],
            ..LogReport::default()
        };
        let mut seconds = 0.0;
        while (tally.record_count as usize) < self.records {
            let records = generator
                .create_records(ROUND_RECORD_COUNT.min(self.records - tally.record_count as usize))
                .await?;
            let record_count = records.len();
            let cpu_before = cluster.read_cpu_seconds()?;
            let start_time = Instant::now();
            tally.add(
                load::append_at_full_speed(
                    &cluster.log,
                    records,
                    batch_length,
                    self.connections.into(),
                )
                .await?,
            );
            // A rate that the followers cannot verify at is not sustainable.
            cluster.wait_for_checkpoints(tally.log_size).await?;
            seconds += start_time.elapsed().as_secs_f64();
            report.last_round_records_per_second =
                record_count as f64 / start_time.elapsed().as_secs_f64();
            for ((total, before), after) in report
                .cpu_us_per_record
                .iter_mut()
                .zip(cpu_before)
                .zip(cluster.read_cpu_seconds()?)
            {
                *total += (after - before) * 1e6;
            }
            tracing::info!(
                "{} records, {:.0}/s",
                tally.record_count,
                report.last_round_records_per_second
            );
        }
        report.records_per_second = tally.record_count as f64 / seconds;
        report
            .cpu_us_per_record
            .iter_mut()
            .for_each(|total| *total /= tally.record_count as f64);

        let records = generator
            .create_records(self.rate as usize * self.latency_seconds as usize)
            .await?;
        let cpu_before = cluster.read_cpu_seconds()?.iter().sum::<f64>();
        let start_time = Instant::now();
        let loaded_level_count = if self.levels_under_load {
            self.levels
        } else {
            0
        };
        let (latencies, ()) = tokio::try_join!(
            load::append_at_rate(&cluster, records, batch_length, self.rate),
            report
                .probes
                .measure_levels(&cluster, &mut generator, &mut tally, loaded_level_count),
        )?;
        let cpu_seconds = cluster.read_cpu_seconds()?.iter().sum::<f64>() - cpu_before;
        report.cores_at_offered_rate = cpu_seconds / start_time.elapsed().as_secs_f64();
        tally.add(latencies.tally);
        (report.ack_p50_ms, report.ack_p99_ms) = select_median_and_p99(latencies.ack_ms);
        (report.visible_p50_ms, report.visible_p99_ms) =
            select_median_and_p99(latencies.visible_ms);

        let probes = &mut report.probes;
        probes
            .measure_levels(
                &cluster,
                &mut generator,
                &mut tally,
                self.levels - loaded_level_count,
            )
            .await?;
        probes
            .measure_publishing(&cluster, self.seed, self.packages)
            .await?;
        probes.measure_restart(&mut cluster).await?;
        probes
            .measure_lookups(&cluster, &generator, &tally, &mut report.violations)
            .await?;
        report.record_count = tally.record_count;
        if !self.no_audit {
            audit_records(
                &cluster,
                &generator,
                &tally,
                &directory.join("audit"),
                &mut report,
            )
            .await?;
        }
        Ok(report)
    }
}

/// Checks that each acknowledged record is at the index of its receipt, that the log holds no
/// other, and that every action has its binding.
async fn audit_records(
    cluster: &Cluster,
    generator: &RecordGenerator,
    expected: &Tally,
    directory: &std::path::Path,
    report: &mut LogReport,
) -> Result<()> {
    let found = Arc::new(Mutex::new(Tally::default()));
    let visited = found.clone();
    let mut index = 0;
    let visit = move |entries: Vec<Entry>, _| {
        let mut tally = visited.lock();
        for entry in entries {
            if let Entry::Record(logged) = entry {
                tally.add_record(index, &logged.signature);
            }
            index += 1;
        }
    };
    let start_time = Instant::now();
    let (audit, _) =
        hearth_log::audit_log(&cluster.log, &cluster.genesis, None, directory, visit).await?;
    report.audit_records_per_second =
        Some(audit.record_count as f64 / start_time.elapsed().as_secs_f64());
    if *found.lock() != *expected {
        report.violations.add(format!(
            "the log holds {:?}, but the receipts say {expected:?}",
            found.lock()
        ));
    }
    if audit.evidence_count != generator.action_count {
        report.violations.add(format!(
            "{} of {} actions have a binding",
            audit.evidence_count, generator.action_count
        ));
    }
    Ok(())
}
