//! After healing: measures how fast queries catch up, waits for the work, and reads the final state.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use hearth_core::BlobRef;
use hearth_tlog::hash_leaf;
use hearth_transfer::{Fetcher, Source};
use hearth_verify::Query;

use super::history::{FinalState, ReplicaState};
use super::installs::BadSources;
use super::load::Load;
use super::scheduled::list_unfinished_actions;
use super::truth::Release;

/// The limit that P3 states.
const CATCH_UP_LIMIT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const COMPLETION_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The number of the first client that the load does not use.
const FIRST_FRESH_CLIENT: usize = 100;
/// Time for a last attempt to read data that exists by then.
const READ_TIMEOUT: Duration = Duration::from_secs(10);

/// Retries `operation` until `deadline`, and returns its last error otherwise.
pub async fn retry_until<T, F: Future<Output = Result<T>>>(
    deadline: Instant,
    mut operation: impl FnMut() -> F,
) -> Result<T, String> {
    let mut cause = "no answer".to_owned();
    while let Ok(result) = tokio::time::timeout_at(deadline.into(), operation()).await {
        match result {
            Ok(value) => return Ok(value),
            Err(error) => cause = format!("{error:#}"),
        }
        if Instant::now() >= deadline {
            break;
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
    Err(cause)
}

impl Load {
    /// Each replica and mirror must answer from a checkpoint as new as any shown before healing.
    pub async fn measure_catch_up(&self) -> BTreeMap<String, Result<u64, String>> {
        let (healed, size) = (Instant::now(), self.observations.lock().checkpoint_size);
        let release = &self.truth.releases[0];
        let query_replica = async |replica: usize| {
            let action = release
                .0
                .values()
                .next()
                .context("the release is empty")?
                .action;
            self.query_action(replica, action, None).await
        };
        let query_mirror = async |mirror: usize| {
            let url = self.list_mirror_urls().swap_remove(mirror);
            let client = self.open_client(FIRST_FRESH_CLIENT + 1 + mirror, vec![url], false)?;
            anyhow::Ok(
                client
                    .fetch_graph(Query::new(self.channel.clone(), release.0.keys().cloned()))
                    .await?
                    .checkpoint
                    .checkpoint
                    .size,
            )
        };
        let replicas = (0..self.genesis.replicas.len()).map(|index| ("log", index));
        let mirrors = (0..self.list_mirror_urls().len()).map(|index| ("mirror", index));
        let measure = async |(role, index): (&str, usize)| {
            let query = || async {
                let answer_size = if role == "log" {
                    query_replica(index).await
                } else {
                    query_mirror(index).await
                }?;
                ensure!(
                    answer_size >= size,
                    "it answers from checkpoint {answer_size}, but {size} was shown"
                );
                Ok(healed.elapsed().as_millis() as u64)
            };
            (
                format!("{role}-{index}"),
                retry_until(healed + CATCH_UP_LIMIT, query).await,
            )
        };
        join_all(replicas.chain(mirrors).map(measure))
            .await
            .into_iter()
            .collect()
    }

    /// Reads at least `min_size` leaves, and all that the replica has.
    async fn read_log(&self, replica: usize, min_size: usize) -> Result<ReplicaState> {
        let mut state = ReplicaState::default();
        loop {
            let page = self
                .fetch_leaves(replica, state.entries.len() as u64, 0)
                .await?;
            for leaf in &page.leaves {
                state.entries.push(hearth_core::decode(leaf)?);
                state.leaf_hashes.push(hash_leaf(leaf));
            }
            if state.entries.len() as u64 >= page.log_size {
                ensure!(
                    state.entries.len() >= min_size,
                    "it has {} of {min_size} leaves",
                    state.entries.len()
                );
                return Ok(state);
            }
        }
    }

    fn get_last_release(&self) -> &Release {
        &self.truth.releases[self.observations.lock().releases.len().saturating_sub(1)]
    }

    /// Returns the reproducible outputs of the last acknowledged release.
    pub fn list_last_outputs(&self) -> Vec<BlobRef> {
        let packages = self.get_last_release().list_deterministic_packages();
        packages.map(|package| package.output).collect()
    }

    /// Waits until the last release installs. At `deadline` it returns the last error.
    pub async fn wait_for_install(&self, deadline: Instant) -> Result<(), String> {
        // An interrupted publication may have superseded the last acknowledged release.
        let is_interrupted = {
            let observations = self.observations.lock();
            observations.started_release_count > observations.releases.len()
        };
        if is_interrupted {
            tokio::time::timeout_at(deadline.into(), self.publish_next_release())
                .await
                .map_err(|_| "an interrupted publication was not logged".to_owned())?
                .map_err(|error| format!("{error:#}"))?;
        }
        let names: BTreeSet<_> = self
            .get_last_release()
            .list_deterministic_packages()
            .map(|package| package.recipe.name.clone())
            .collect();
        let sequence = self
            .observations
            .lock()
            .releases
            .last()
            .map(|(sequence, _)| *sequence);
        let install = || async {
            tokio::time::sleep(COMPLETION_POLL_INTERVAL * self.interval_factor).await;
            self.install_packages(FIRST_FRESH_CLIENT, Vec::new(), names.clone(), sequence)
                .await
        };
        retry_until(deadline, install).await
    }

    /// Waits until the last release installs and every scheduled action is finished, or until `deadline`.
    pub async fn wait_for_completion(
        &self,
        bad_sources: &BadSources,
        deadline: Instant,
    ) -> FinalState {
        let install_error = self.wait_for_install(deadline).await.err();
        let check_log = || async {
            tokio::time::sleep(COMPLETION_POLL_INTERVAL * self.interval_factor).await;
            let state = self
                .read_log(rand::random_range(0..self.genesis.replicas.len()), 0)
                .await?;
            ensure!(
                list_unfinished_actions(&self.truth, &state.entries).is_empty(),
                "actions are unfinished"
            );
            Ok(())
        };
        // The checker names whatever is still unfinished in the final log.
        let _ = retry_until(deadline, check_log).await;
        let fetch_all = || async {
            let fetches = self
                .list_last_outputs()
                .into_iter()
                .map(|output| self.fetch_output(output, &bad_sources.locations, true));
            join_all(fetches).await.into_iter().collect::<Result<()>>()
        };
        let fetch_error = match install_error {
            None => retry_until(deadline.max(Instant::now() + CATCH_UP_LIMIT), fetch_all)
                .await
                .err(),
            Some(_) => None,
        };
        FinalState {
            replica_count: self.genesis.replicas.len(),
            install_error,
            fetch_error,
            ..FinalState::default()
        }
    }

    /// Reads every replica that answers. The load must have stopped.
    pub async fn read_replicas(&self) -> BTreeMap<usize, ReplicaState> {
        let sources: Vec<BlobRef> = self
            .observations
            .lock()
            .releases
            .iter()
            .flat_map(|(_, sources)| sources.clone())
            .collect();
        let read = async |replica: usize| {
            let action = self.truth.actions.keys().next().copied()?;
            // The stateless query is a barrier: afterwards the replica has every committed leaf.
            let read_current = || async {
                self.read_log(
                    replica,
                    self.query_action(replica, action, None).await? as usize,
                )
                .await
            };
            let mut state = match retry_until(Instant::now() + READ_TIMEOUT, read_current).await {
                Ok(state) => state,
                Err(cause) => {
                    tracing::warn!(replica, cause, "cannot read the final log");
                    return None;
                }
            };
            for source in &sources {
                let fetcher = Fetcher::new(
                    self.http.clone(),
                    vec![Source::parse(&self.get_replica_url(replica))],
                );
                let nar = tokio::time::timeout(READ_TIMEOUT, fetcher.fetch_nar(*source)).await;
                state.sources.extend(
                    nar.ok()
                        .and_then(Result::ok)
                        .map(|nar| BlobRef::from_nar(&nar)),
                );
            }
            Some((replica, state))
        };
        join_all((0..self.genesis.replicas.len()).map(read))
            .await
            .into_iter()
            .flatten()
            .collect()
    }
}
