//! Measurements on the idle, filled log: one dependency level, lookups and a restart.

use std::time::{Duration, Instant};

use anyhow::Result;
use hearth_core::Entry;
use serde::Serialize;

use super::cluster::Cluster;
use super::load::{Tally, append_records};
use super::records::Fleet;
use super::select_median_and_p99;
use crate::report::Violations;

const LEVEL_COUNT: usize = 200;
/// Keeps the log idle between levels.
const LEVEL_INTERVAL: Duration = Duration::from_millis(15);
const LOOKUP_COUNT: usize = 2_000;

#[derive(Debug, Default, Serialize)]
pub(super) struct ProbeReport {
    /// From sending a `Schedule` until a follower of the log has its `Seed`.
    seed_p50_ms: Option<f64>,
    seed_p99_ms: Option<f64>,
    /// From sending the deciding record until a follower of the log has the `Evidence`.
    evidence_p50_ms: Option<f64>,
    evidence_p99_ms: Option<f64>,
    /// Queries for random actions, with all of their entries.
    lookup_p50_ms: Option<f64>,
    lookup_p99_ms: Option<f64>,
    /// The largest among the local replicas.
    heap_bytes: Option<u64>,
    /// From killing a local replica until it answers a linearizable read.
    restart_ms: Option<f64>,
}

fn get_elapsed_ms(start_time: Instant) -> f64 {
    start_time.elapsed().as_secs_f64() * 1e3
}

pub(super) async fn run_probes(
    cluster: &mut Cluster,
    fleet: &mut Fleet,
    tally: &mut Tally,
    violations: &mut Violations,
) -> Result<ProbeReport> {
    let (mut report, mut seed_ms, mut evidence_ms, mut lookup_ms) =
        (ProbeReport::default(), Vec::new(), Vec::new(), Vec::new());
    for _ in 0..LEVEL_COUNT {
        tokio::time::sleep(LEVEL_INTERVAL).await;
        let (action, schedule) = (
            fleet.get_action(fleet.action_count),
            fleet.create_schedule(1),
        );
        let start_time = Instant::now();
        let (_, seed) = fleet.draw_seed(&schedule).await?;
        seed_ms.push(get_elapsed_ms(start_time));
        let records: Vec<_> = fleet
            .sign_records(&seed, action, fleet.get_threshold())
            .collect();
        tally.add(append_records(&cluster.log, &records[1..]).await?);
        let (start, start_time) = (tally.log_size, Instant::now());
        let evidence = fleet.wait_for_entry(start, |entry| {
            matches!(entry, Entry::Evidence(_)).then(|| get_elapsed_ms(start_time))
        });
        let (appended, (_, elapsed_ms)) =
            tokio::try_join!(append_records(&cluster.log, &records[..1]), evidence)?;
        tally.add(appended);
        evidence_ms.push(elapsed_ms);
    }
    let heap_sizes: Result<Vec<_>> = cluster
        .processes
        .iter()
        .map(|process| process.read_heap_bytes())
        .collect();
    report.heap_bytes = heap_sizes?.into_iter().max();
    if let Some(process) = cluster.processes.first_mut() {
        let start_time = Instant::now();
        process.restart()?;
        cluster.replicas[0]
            .fetch_checkpoint(None, Duration::ZERO)
            .await?;
        report.restart_ms = Some(get_elapsed_ms(start_time));
    }
    for _ in 0..LOOKUP_COUNT {
        let (action, start_time) = (
            fleet.get_action(rand::random_range(0..fleet.action_count)),
            Instant::now(),
        );
        let history = cluster.replicas[0]
            .fetch_action(&action, Some(tally.log_size))
            .await?;
        lookup_ms.push(get_elapsed_ms(start_time));
        if !history.entries.iter().any(
            |(_, entry)| matches!(entry, Entry::Evidence(evidence) if evidence.action == action),
        ) {
            violations.add(format!(
                "the query for accepted action {action} returned no Evidence entry"
            ));
        }
    }
    (report.seed_p50_ms, report.seed_p99_ms) = select_median_and_p99(seed_ms);
    (report.evidence_p50_ms, report.evidence_p99_ms) = select_median_and_p99(evidence_ms);
    (report.lookup_p50_ms, report.lookup_p99_ms) = select_median_and_p99(lookup_ms);
    Ok(report)
}
