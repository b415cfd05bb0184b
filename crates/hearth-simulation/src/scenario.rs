//! The scenarios that a run is made of. Each starts from a healthy network, and heals its faults.

use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::{join_all, try_join_all};
use hearth_bench::faults::disk::save_backup;
use hearth_bench::faults::final_state::retry_until;
use hearth_bench::faults::load::Load;
use hearth_devnet::Role;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use tokio::time::timeout;

use crate::cluster::{Cluster, Machine};

/// For a new release to become installable while a fault lasts.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(90);
/// For every mirror to store every output.
const COPY_TIMEOUT: Duration = Duration::from_secs(120);
/// For the download of the outputs that a mirror has.
pub(crate) const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(5);
/// The share of the faults of the log that hit its leader first.
const LEADER_PROBABILITY: f64 = 0.7;

#[derive(Debug, Clone, Copy, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum ScenarioKind {
    /// Overlapping kills, pauses, cuts and damaged disks, for up to all machines of a role.
    RandomFaults,
    /// One machine, or a minority of the replicas, is down, paused or cut. A release must install meanwhile.
    ToleratedFault,
    /// Only a bare majority stores new entries. It is killed, and only its damaged members return at first.
    Amnesia,
    /// A running replica loses its blobs, and another restarts.
    DeletedBlobs,
    /// After an outage a minority stays down, and `hearth replica declare-lost` resumes the log.
    DeclareLost,
    /// A majority loses its disks, and `--accept-data-loss` starts an epoch from the others.
    AcceptDataLoss,
    /// `hearth replica replace` for up to all replicas in turn, sometimes while another is paused.
    ReplaceReplicas,
    /// Each mirror gets an empty disk once the previous one is healthy.
    ReplaceMirrorDisks,
    /// An amendment replaces up to all mirrors. The old ones stop once the listed ones are healthy.
    ReplaceMirrors,
    /// Every scheduler stops, and an amendment lists new ones.
    ReplaceSchedulers,
}

impl ScenarioKind {
    pub(crate) fn get_weight(self) -> u32 {
        match self {
            Self::ToleratedFault => 8,
            Self::RandomFaults => 5,
            Self::ReplaceReplicas => 2,
            _ => 1,
        }
    }
}

pub(crate) struct Scenario<'a> {
    pub cluster: &'a Cluster,
    pub load: &'a Load,
    pub rng: StdRng,
}

impl Scenario<'_> {
    /// Returns a scenario with a generator of its own, whose draws do not depend on this one's timing.
    pub(crate) fn fork(&mut self) -> Self {
        Self {
            rng: StdRng::from_rng(&mut self.rng),
            ..*self
        }
    }

    pub(crate) async fn run_all(&mut self, kinds: &[ScenarioKind]) -> Result<()> {
        let cluster = self.cluster;
        let trust_path = cluster.devnet.get_trust_path();
        cluster
            .run_command(&["init", "--trust-file", &trust_path.to_string_lossy()])
            .await?;
        // Its builds overlap the first faults.
        self.publish_release().await?;
        for machine in cluster.list_nodes() {
            save_backup(&machine.get_data_directory())?;
        }
        for (index, kind) in kinds.iter().enumerate() {
            // The last scenario's recovery is measured instead.
            if index > 0 {
                cluster.wait_until_healthy(&cluster.list_nodes()).await?;
            }
            tracing::info!("scenario {kind:?}");
            self.fork()
                .run(*kind)
                .await
                .with_context(|| format!("{kind:?}"))?;
            cluster.resume_machines();
        }
        Ok(())
    }

    async fn run(&mut self, kind: ScenarioKind) -> Result<()> {
        match kind {
            ScenarioKind::RandomFaults => self.run_random_faults().await,
            ScenarioKind::ToleratedFault => self.run_tolerated_fault().await,
            ScenarioKind::Amnesia => self.run_amnesia().await,
            ScenarioKind::DeletedBlobs => self.run_deleted_blobs().await,
            ScenarioKind::DeclareLost => self.declare_lost().await,
            ScenarioKind::AcceptDataLoss => self.accept_data_loss().await,
            ScenarioKind::ReplaceReplicas => self.replace_replicas().await,
            ScenarioKind::ReplaceMirrors => self.replace_mirrors().await,
            ScenarioKind::ReplaceSchedulers => self.replace_schedulers().await,
            ScenarioKind::ReplaceMirrorDisks => self.replace_mirror_disks().await,
        }
    }

    /// Returns the machines of `role` in random order. Mostly the leader or the first scheduler is first.
    pub(crate) async fn shuffle_machines(&mut self, role: Role) -> Vec<Rc<Machine>> {
        let mut machines = self.cluster.list_machines(role);
        machines.shuffle(&mut self.rng);
        match (role, self.rng.random_bool(LEADER_PROBABILITY)) {
            (Role::Log, true) => {
                let statuses = join_all(
                    machines
                        .iter()
                        .map(|machine| self.cluster.fetch_status(machine)),
                )
                .await;
                let leader_index = statuses
                    .iter()
                    .position(|status| status.as_ref().is_ok_and(|status| status.role == "leader"));
                machines.swap(0, leader_index.unwrap_or(0));
            }
            (Role::Scheduler, true) => machines.sort_by_key(|machine| machine.index),
            _ => {}
        }
        machines
    }

    async fn publish_release(&self) -> Result<()> {
        let publication = timeout(PROGRESS_TIMEOUT, self.load.publish_next_release()).await;
        let is_published = publication
            .map_err(|_| anyhow!("no release was logged within {PROGRESS_TIMEOUT:?}"))??;
        ensure!(is_published, "the run has no release left");
        Ok(())
    }

    pub(crate) async fn wait_for_install(&self) -> Result<()> {
        let start = Instant::now();
        let result = self.load.wait_for_install(start + PROGRESS_TIMEOUT).await;
        tracing::info!("waited {:.1?} for an install", start.elapsed());
        result.map_err(|cause| {
            anyhow!("a release does not install within {PROGRESS_TIMEOUT:?}: {cause}")
        })
    }

    /// Publishes a release, and fails unless it becomes installable.
    pub(crate) async fn check_progress(&self) -> Result<()> {
        self.publish_release().await?;
        self.wait_for_install().await
    }

    /// Fails unless `mirror` serves every output of the last release by `deadline`.
    pub(crate) async fn check_copies(&self, mirror: &Machine, deadline: Instant) -> Result<()> {
        let locations = [mirror.url.clone()];
        for output in self.load.list_last_outputs() {
            retry_until(deadline, || {
                self.load.fetch_output(output, &locations, false)
            })
            .await
            .map_err(|cause| anyhow!("{mirror:?} lacks the output {}: {cause}", output.id))?;
        }
        Ok(())
    }

    /// Fails if `mirror` passes its health check for long although it lacks an output of the last release.
    pub(crate) async fn check_health_report(&self, mirror: &Machine) -> Result<()> {
        let check_mirror = || async {
            match self.cluster.fetch_path(mirror, "/health").await {
                Ok(_) => {
                    self.check_copies(mirror, Instant::now() + DOWNLOAD_TIMEOUT)
                        .await
                }
                Err(_) => Ok(()),
            }
        };
        let result = retry_until(Instant::now() + COPY_TIMEOUT, check_mirror).await;
        result.map_err(|cause| {
            anyhow!("{mirror:?} is still healthy after {COPY_TIMEOUT:?}, but {cause}")
        })
    }

    pub(crate) async fn wait_for_copies(&self) -> Result<()> {
        let deadline = Instant::now() + COPY_TIMEOUT;
        let mirrors = self.cluster.list_machines(Role::Mirror);
        try_join_all(
            mirrors
                .iter()
                .map(|mirror| self.check_copies(mirror, deadline)),
        )
        .await?;
        self.cluster
            .wait_until_healthy(&self.cluster.list_nodes())
            .await
    }
}
