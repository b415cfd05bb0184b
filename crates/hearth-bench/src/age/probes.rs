//! Measurements on the idle network, between releases.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hearth_blob::get_blob_path;
use hearth_core::{BlobId, BlobRef, Entry, Job, OutputName};
use hearth_devnet::Role;
use hearth_evidence::fetch_served_size;
use hearth_executor::synthetic::{CANONICAL_VARIANT, create_outputs};
use hearth_transfer::{Fetcher, Source};
use serde::Serialize;

use super::AgingNetwork;
use super::changes::{LARGE_INDEX, PROBE_INDEX};
use crate::network::wait_for_entry;
use crate::process::read_memory_bytes;
use crate::recipes::resolve_leaf_recipe;
use crate::report::select_quantile;

/// Lets the previous change's surplus runs and copies end.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_millis(5);
const MIRROR_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, Serialize)]
pub(super) struct Sample {
    release_count: u64,
    log_size: u64,
    /// From appending a one-package release until a mirror serves its evidence and its output.
    pub(super) change_p50_ms: f64,
    /// The interval between checkpoints gives the latency two modes, between which its median jumps.
    pub(super) change_mean_ms: f64,
    /// By role: the largest resident anonymous memory of one node.
    pub(super) memory_bytes: BTreeMap<&'static str, u64>,
    /// The largest total size of one mirror's blobs.
    pub(super) mirror_blob_bytes: u64,
}

impl AgingNetwork {
    pub(super) async fn take_sample(
        &mut self,
        release_count: u64,
        probe_count: u64,
    ) -> Result<Sample> {
        let mut change_ms = Vec::new();
        for _ in 0..probe_count {
            tokio::time::sleep(PROBE_INTERVAL).await;
            change_ms.push(self.measure_change(&[]).await?);
        }
        let mut memory_bytes = BTreeMap::new();
        let mut mirror_blob_bytes = 0;
        for node in &self.devnet.nodes {
            let largest = memory_bytes.entry(node.role.as_str()).or_default();
            *largest =
                read_memory_bytes(node.get_pid().context("a node is not running")?, "RssAnon")?
                    .max(*largest);
            if node.role == Role::Mirror {
                // The mirror may delete a file during the traversal.
                let entries =
                    walkdir::WalkDir::new(node.get_data_directory().join("blobs")).into_iter();
                let files = entries
                    .filter_map(|entry| entry.ok()?.metadata().ok().filter(|file| file.is_file()));
                mirror_blob_bytes = files
                    .map(|file| file.len())
                    .sum::<u64>()
                    .max(mirror_blob_bytes);
            }
        }
        Ok(Sample {
            release_count,
            log_size: self.devnet.log.fetch_state().await?.log_size,
            change_mean_ms: change_ms.iter().sum::<f64>() / probe_count as f64,
            change_p50_ms: select_quantile(&mut change_ms, 0.5).context("no probe ran")?,
            memory_bytes,
            mirror_blob_bytes,
        })
    }

    pub(super) async fn measure_restart(&mut self, role: Role) -> Result<f64> {
        self.measure_change(&self.devnet.list_indexes(role)).await
    }

    /// Kills and starts the nodes with `restarted_indexes`, publishes a one-package change, and
    /// returns the milliseconds until it is installable.
    async fn measure_change(&mut self, restarted_indexes: &[usize]) -> Result<f64> {
        self.probe_count += 1;
        let change = self.changes.change_package(PROBE_INDEX, self.probe_count);
        let (_, action) = resolve_leaf_recipe(&change.1.recipe);
        let submissions = self.channels[0].prepare_release(vec![change])?;
        let start = Instant::now();
        restarted_indexes
            .iter()
            .for_each(|&index| self.devnet.nodes[index].kill());
        restarted_indexes
            .iter()
            .try_for_each(|&index| self.devnet.nodes[index].start())?;
        let release_index = self.channels[0].append_release(submissions).await?;
        let (binding_index, output) =
            wait_for_entry(&self.devnet.log, release_index, |entry| match entry {
                Entry::Binding(binding) if binding.action == action => {
                    binding.outputs.values().next()?.get_blob()
                }
                _ => None,
            })
            .await?;
        self.wait_for_mirror(binding_index + 1, output.id).await?;
        Ok(start.elapsed().as_secs_f64() * 1e3)
    }

    async fn is_blob_served(&self, mirror_url: &str, blob: BlobId) -> bool {
        let response = self
            .http
            .get(format!("{mirror_url}/{}", get_blob_path(blob)))
            .send()
            .await;
        response.is_ok_and(|response| response.status() == reqwest::StatusCode::OK)
    }

    /// Waits until some mirror serves `blob` and the evidence of the first `log_size` entries.
    async fn wait_for_mirror(&self, log_size: u64, blob: BlobId) -> Result<()> {
        let waits = self.devnet.genesis.services.mirror_urls.iter().map(|url| {
            Box::pin(async move {
                loop {
                    let served_size =
                        fetch_served_size(&self.http, url, log_size, Duration::from_secs(1)).await;
                    if served_size.is_ok_and(|size| size >= log_size)
                        && self.is_blob_served(url, blob).await
                    {
                        return;
                    }
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            })
        });
        let result = tokio::time::timeout(MIRROR_TIMEOUT, futures::future::select_all(waits)).await;
        result
            .map(drop)
            .with_context(|| format!("no mirror served blob {blob} within {MIRROR_TIMEOUT:?}"))
    }

    /// Fetches the oldest large output that every mirror has evicted, if there is one.
    pub(super) async fn measure_rebuild_on_demand(
        &self,
        release_count: u64,
    ) -> Result<Option<f64>> {
        let find_evicted_output = |release_number| {
            let recipe = &self
                .changes
                .change_package(LARGE_INDEX, release_number)
                .1
                .recipe;
            let Job::Synthetic(job) = &recipe.job else {
                return None;
            };
            let nar = create_outputs(recipe, job, &[], CANONICAL_VARIANT)
                .remove(OutputName::get_default())?;
            let path = get_blob_path(BlobRef::from_nar(&nar).id);
            let mut nodes = self.devnet.nodes.iter();
            let is_stored = nodes.any(|node| {
                node.role == Role::Mirror && node.get_data_directory().join(&path).exists()
            });
            (!is_stored).then_some(nar)
        };
        let Some(nar) = (1..=release_count).find_map(find_evicted_output) else {
            return Ok(None);
        };
        let blob = BlobRef::from_nar(&nar);
        let start = Instant::now();
        self.wait_for_mirror(1, blob.id).await?;
        let rebuild_ms = start.elapsed().as_secs_f64() * 1e3;
        let fetcher = Fetcher::new(
            self.http.clone(),
            Source::list_nodes(&self.devnet.genesis, str::to_owned),
        );
        ensure!(
            fetcher.fetch_nar(blob).await? == nar,
            "blob {} has the wrong bytes",
            blob.id
        );
        Ok(Some(rebuild_ms))
    }
}
