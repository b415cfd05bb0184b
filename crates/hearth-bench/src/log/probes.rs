//! Measurements on the filled log: dependency levels, publishing, a restart and lookups.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use hearth_collection::{Collection, PublishOptions};
use hearth_core::{Entry, Package};
use serde::Serialize;

use super::cluster::{CHANNEL, Cluster};
use super::load::{Tally, append_records};
use super::records::RecordGenerator;
use super::select_median_and_p99;
use crate::network::{draw_seed, wait_for_entry};
use crate::recipes::{create_recipe, get_recipe_mut};
use crate::report::Violations;

/// Keeps the log idle between levels.
const LEVEL_INTERVAL: Duration = Duration::from_millis(15);
const LOOKUP_COUNT: usize = 2_000;
/// Gives a recipe the size of one with a few dependencies.
const DESCRIPTION_BYTES: usize = 200;

#[derive(Debug, Default, Serialize)]
pub(super) struct ProbeReport {
    /// From sending a `Schedule` until a follower of the log has its `Seed`.
    seed_p50_ms: Option<f64>,
    seed_p99_ms: Option<f64>,
    /// From sending the deciding record until a follower of the log has the `Binding`.
    evidence_p50_ms: Option<f64>,
    evidence_p99_ms: Option<f64>,
    /// By a new client, without the time to hash the collection.
    first_publication_ms: Option<f64>,
    one_change_publication_ms: Option<f64>,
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

impl ProbeReport {
    pub(super) async fn measure_levels(
        &mut self,
        cluster: &Cluster,
        generator: &mut RecordGenerator,
        tally: &mut Tally,
        level_count: usize,
    ) -> Result<()> {
        let mut seed_ms = Vec::new();
        let mut evidence_ms = Vec::new();
        for _ in 0..level_count {
            tokio::time::sleep(LEVEL_INTERVAL).await;
            let action = generator.get_action(generator.action_count)?;
            let schedule = generator.create_schedules(1).await?.remove(0);
            let start_time = Instant::now();
            let seed = draw_seed(&cluster.log, schedule).await?;
            seed_ms.push(get_elapsed_ms(start_time));
            let records: Vec<_> = generator.sign_records(&seed, action, 0).collect();
            tally.add(append_records(&cluster.log, &records[1..]).await?);
            let start_time = Instant::now();
            let evidence = wait_for_entry(&cluster.log, tally.log_size, |entry| {
                matches!(entry, Entry::Binding(binding) if binding.action == action)
                    .then(|| get_elapsed_ms(start_time))
            });
            let (appended, (_, elapsed_ms)) =
                tokio::try_join!(append_records(&cluster.log, &records[..1]), evidence)?;
            tally.add(appended);
            evidence_ms.push(elapsed_ms);
        }
        if level_count > 0 {
            (self.seed_p50_ms, self.seed_p99_ms) = select_median_and_p99(seed_ms);
            (self.evidence_p50_ms, self.evidence_p99_ms) = select_median_and_p99(evidence_ms);
        }
        Ok(())
    }

    pub(super) async fn measure_publishing(
        &mut self,
        cluster: &Cluster,
        seed: u64,
        package_count: usize,
    ) -> Result<()> {
        if package_count == 0 {
            return Ok(());
        }
        let create_package = |index| {
            let mut package = Package::from(create_recipe(&format!("package-{index}"), 1)?);
            package.metadata.description = "x".repeat(DESCRIPTION_BYTES);
            Ok(Arc::new(package))
        };
        let mut packages: Vec<_> = (0..package_count)
            .map(create_package)
            .collect::<Result<_>>()?;
        for elapsed_ms in [
            &mut self.first_publication_ms,
            &mut self.one_change_publication_ms,
        ] {
            get_recipe_mut(&mut packages[0]).retry += 1;
            let collection = Collection::from_packages(packages.clone())?;
            let publisher = cluster.create_publisher(seed)?;
            let options = PublishOptions::new(CHANNEL.parse()?);
            let start_time = Instant::now();
            publisher.publish_collection(&collection, &options).await?;
            *elapsed_ms = Some(get_elapsed_ms(start_time));
        }
        Ok(())
    }

    pub(super) async fn measure_restart(&mut self, cluster: &mut Cluster) -> Result<()> {
        for process in &cluster.processes {
            self.heap_bytes = self.heap_bytes.max(Some(process.read_heap_bytes()?));
        }
        if let Some(process) = cluster.processes.first_mut() {
            let start_time = Instant::now();
            process.restart()?;
            cluster.replicas[0]
                .fetch_checkpoint(None, Duration::ZERO)
                .await?;
            self.restart_ms = Some(get_elapsed_ms(start_time));
        }
        Ok(())
    }

    pub(super) async fn measure_lookups(
        &mut self,
        cluster: &Cluster,
        generator: &RecordGenerator,
        tally: &Tally,
        violations: &mut Violations,
    ) -> Result<()> {
        let mut lookup_ms = Vec::new();
        for _ in 0..LOOKUP_COUNT {
            let action = generator.get_action(rand::random_range(0..generator.action_count))?;
            let start_time = Instant::now();
            let history = cluster.replicas[0]
                .fetch_action(&action, Some(tally.log_size))
                .await?;
            lookup_ms.push(get_elapsed_ms(start_time));
            if !history.entries.iter().any(
                |(_, entry)| matches!(entry, Entry::Binding(binding) if binding.action == action),
            ) {
                violations.add(format!(
                    "the query for accepted action {action} returned no binding"
                ));
            }
        }
        (self.lookup_p50_ms, self.lookup_p99_ms) = select_median_and_p99(lookup_ms);
        Ok(())
    }
}
