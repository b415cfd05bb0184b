//! The operators' procedures of `docs/recovery.md` and `docs/blobs.md`, with the real commands.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::try_join_all;
use hearth_bench::faults::disk::{DAMAGES, Damage, damage_directory};
use hearth_bench::faults::final_state::retry_until;
use hearth_core::{Charter, Scheduler, SecretKey, Services};
use hearth_devnet::Role;
use rand::RngExt;
use tokio::time::sleep;

use crate::cluster::Machine;
use crate::faults::{Cut, FAULT_DURATIONS, count_minority};

use crate::scenario::{DOWNLOAD_TIMEOUT, Scenario};

/// From a replica's start until an operator sees that it waits, and acts.
const REACTION_DURATION: Duration = Duration::from_secs(2);
/// Long enough for every replica to store what the leader has.
const QUIESCENCE_DURATION: Duration = Duration::from_secs(3);
/// Longer than the minute after which a mirror reports an output as lost.
const LONG_PAUSE_DURATION: Duration = Duration::from_secs(75);
/// A builder refreshes its charter once within this time of its start.
const BUILDER_SETTLING_DURATION: Duration = Duration::from_secs(20);
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(60);

impl Scenario<'_> {
    fn get_replica_id(&self, machine: &Machine) -> Result<String> {
        let charter = self.load.charter.lock();
        let replica = charter
            .replicas
            .iter()
            .find(|replica| replica.url == machine.url);
        Ok(replica
            .with_context(|| format!("the charter lacks {machine:?}"))?
            .id
            .to_string())
    }

    fn get_curator_key_path(&self) -> PathBuf {
        self.cluster.devnet.directory.join("keys/curator.key")
    }

    async fn run_declaration(&self, waiting: &Machine, arguments: &[&str]) -> Result<()> {
        sleep(REACTION_DURATION).await;
        let directory = waiting.get_data_directory();
        let command = [
            "replica",
            "declare-lost",
            "--data-directory",
            &directory.to_string_lossy(),
        ];
        self.cluster
            .run_command(&[&command, arguments].concat())
            .await
    }

    pub(crate) async fn declare_lost(&mut self) -> Result<()> {
        let replicas = self.shuffle_machines(Role::Log).await;
        let lost_count = self.rng.random_range(1..=count_minority(replicas.len()));
        let (lost, survivors) = replicas.split_at(lost_count);
        let lost_ids = lost
            .iter()
            .map(|machine| self.get_replica_id(machine))
            .collect::<Result<Vec<_>>>()?;
        // A declaration must also be safe if the replica was only cut off.
        let _blocked_flows = self.isolate_machines(lost, Cut::Both, false);
        if self.rng.random() {
            self.kill_machines(lost);
            self.damage_disks(lost, &DAMAGES)?;
        }
        self.kill_machines(survivors);
        self.cluster.start_machines(survivors);
        let arguments: Vec<_> = lost_ids.iter().map(String::as_str).collect();
        self.run_declaration(&survivors[0], &arguments).await?;
        self.check_progress().await
    }

    /// The log is idle when the disks are lost, so the new epoch must keep every acknowledged entry.
    pub(crate) async fn accept_data_loss(&mut self) -> Result<()> {
        let replicas = self.shuffle_machines(Role::Log).await;
        let blocked_flows = self.isolate_machines(&replicas, Cut::Both, true);
        sleep(QUIESCENCE_DURATION).await;
        self.kill_machines(&replicas);
        drop(blocked_flows);
        let intact_count = self.rng.random_range(1..=count_minority(replicas.len()));
        for replica in &replicas[intact_count..] {
            self.cluster.record_fault(format!("Wipe of {replica:?}"));
            damage_directory(&replica.get_data_directory(), Damage::Wipe, &mut self.rng)?;
        }
        self.cluster.start_machines(&replicas);
        let key_path = self.get_curator_key_path();
        let arguments = [
            "--accept-data-loss",
            "--curator-key",
            &key_path.to_string_lossy(),
        ];
        let waiting = &replicas[self.rng.random_range(0..replicas.len())];
        self.run_declaration(waiting, &arguments).await?;
        self.check_progress().await
    }

    /// Has `signer_paths` sign the proposal that `command` writes, submits it, and tells the clients the new URLs.
    async fn amend_charter(&self, command: &[&str], signer_paths: &[PathBuf]) -> Result<Charter> {
        let cluster = self.cluster;
        let sequence = self.load.charter.lock().sequence;
        let proposal_path = cluster
            .devnet
            .directory
            .join(format!("proposal-{sequence}.json"));
        let proposal = &*proposal_path.to_string_lossy();
        cluster
            .run_command(&[command, &["--output", proposal]].concat())
            .await?;
        for path in signer_paths {
            cluster
                .run_command(&[
                    "proposal",
                    "sign",
                    proposal,
                    "--key",
                    &path.to_string_lossy(),
                ])
                .await?;
        }
        cluster
            .run_command(&["proposal", "submit", proposal])
            .await?;
        let (charter, ..) = cluster.devnet.log.fetch_heads().await?;
        self.load.charter.lock().clone_from(&charter);
        Ok(charter)
    }

    async fn amend_services(&self, edit: impl FnOnce(&mut Services)) -> Result<()> {
        let mut charter = self.load.charter.lock().clone();
        edit(&mut charter.services);
        let path = self.cluster.devnet.directory.join("charter.toml");
        fs_err::write(&path, toml::to_string(&charter)?)?;
        let command = ["network", "propose", &path.to_string_lossy()];
        self.amend_charter(&command, &[self.get_curator_key_path()])
            .await
            .map(drop)
    }

    async fn wait_for_voters(&self, replicas: &[Rc<Machine>], charter: &Charter) -> Result<()> {
        let expected_ids = BTreeSet::from_iter(charter.replicas.iter().map(|replica| replica.id));
        let check_voters = || async {
            for replica in replicas {
                let voter_ids = self.cluster.fetch_status(replica).await?.voter_ids;
                ensure!(
                    voter_ids.iter().eq(&expected_ids),
                    "{replica:?} has the voters {voter_ids:?}"
                );
            }
            Ok(())
        };
        let result = retry_until(Instant::now() + REPLACEMENT_TIMEOUT, check_voters).await;
        result.map_err(|cause| {
            anyhow!("the voters are not {expected_ids:?} after {REPLACEMENT_TIMEOUT:?}: {cause}")
        })
    }

    /// Replaces `old`, and returns the new replica once it and all of `signers` count it as a voter.
    async fn replace_replica(
        &mut self,
        old: &Rc<Machine>,
        signers: &[Rc<Machine>],
    ) -> Result<Rc<Machine>> {
        let key = SecretKey::generate();
        let new = [self.cluster.add_node(old, &key)?];
        let replica = hearth_log::describe_replica(0, "", &key);
        let keys = format!(
            "{}:{}:{}",
            replica.key, replica.cosigner_key, replica.vrf_key
        );
        let starts_late = self.rng.random_bool(0.25)
            && signers.len() + 1 == self.load.charter.lock().replicas.len();
        if !starts_late {
            self.cluster.start_machines(&new);
        }
        let old_id = self.get_replica_id(old)?;
        let command = [
            "replica",
            "replace",
            &old_id,
            "--url",
            &new[0].url,
            "--keys",
            &keys,
        ];
        let signer_paths: Vec<_> = signers.iter().map(|signer| signer.get_key_path()).collect();
        let charter = self.amend_charter(&command, &signer_paths).await?;
        old.is_retired.set(true);
        if starts_late {
            self.check_progress()
                .await
                .context("before the new replica starts")?;
            self.cluster.start_machines(&new);
        }
        self.wait_for_voters(&[signers, &new].concat(), &charter)
            .await?;
        // A retired replica that keeps running must do no harm.
        if self.rng.random_bool(0.8) {
            self.kill_machines(std::slice::from_ref(old));
        }
        self.cluster.wait_until_healthy(&new).await?;
        Ok(new[0].clone())
    }

    pub(crate) async fn replace_replicas(&mut self) -> Result<()> {
        let mut replicas = self.shuffle_machines(Role::Log).await;
        let minority_count = count_minority(replicas.len());
        // Of three replicas, both that remain must take part in a replacement.
        let lagging = Vec::from_iter(replicas.pop_if(|_| minority_count > 1 && self.rng.random()));
        self.pause_machines(&lagging);
        let replaced_count = if self.rng.random() {
            1
        } else {
            self.rng.random_range(1..=replicas.len())
        };
        for _ in 0..replaced_count {
            let new = self.replace_replica(&replicas.remove(0), &replicas).await?;
            replicas.push(new);
        }
        if lagging.is_empty() {
            // The oldest replica must find the new ones from the genesis charter.
            self.kill_machines(&replicas[..1]);
            self.damage_disks(&replicas[..1], &[Damage::Wipe, Damage::Rollback])?;
            self.cluster.start_machines(&replicas[..1]);
            self.cluster.wait_until_healthy(&replicas[..1]).await?;
        } else if replaced_count == 1 {
            // Now every majority has both the new replica and the one that missed its amendment.
            self.kill_machines(&replicas[..minority_count]);
        }
        lagging.iter().for_each(|replica| replica.resume());
        self.check_progress().await
    }

    /// Waits until every mirror has every output, and stops the builders, so that nobody else has them.
    async fn prepare_handover(&mut self) -> Result<Vec<Rc<Machine>>> {
        self.wait_for_install().await?;
        self.wait_for_copies().await?;
        self.kill_machines(&self.cluster.list_machines(Role::Builder));
        Ok(self.shuffle_machines(Role::Mirror).await)
    }

    async fn wait_for_evidence(&self, mirror: &Machine, log_size: u64) -> Result<()> {
        let check_size = || async {
            let body = self.cluster.fetch_path(mirror, "/v1/evidence-size").await?;
            let size: u64 = serde_json::from_slice(&body)?;
            ensure!(size >= log_size, "it has {size} of {log_size} entries");
            Ok(())
        };
        let result = retry_until(Instant::now() + REPLACEMENT_TIMEOUT, check_size).await;
        result.map_err(|cause| anyhow!("{mirror:?} does not read the log: {cause}"))
    }

    /// Starts `mirrors`, sometimes while `sources` are paused. Each must have every output once it has read the
    /// log and is healthy.
    async fn check_handover(
        &mut self,
        mirrors: &[Rc<Machine>],
        sources: &[Rc<Machine>],
    ) -> Result<()> {
        let is_paused = self.rng.random();
        let pause_duration = if self.rng.random_bool(0.1) {
            LONG_PAUSE_DURATION
        } else {
            self.rng.random_range(FAULT_DURATIONS)
        };
        let (.., state) = self.cluster.devnet.log.fetch_heads().await?;
        if is_paused {
            self.pause_machines(sources);
        }
        self.cluster.start_machines(mirrors);
        let resume_sources = async {
            if is_paused {
                sleep(pause_duration).await;
                sources.iter().for_each(|source| source.resume());
            }
            Ok(())
        };
        let check_mirror = async |mirror: &[Rc<Machine>]| {
            self.wait_for_evidence(&mirror[0], state.log_size).await?;
            self.cluster.wait_until_healthy(mirror).await?;
            let result = self
                .check_copies(&mirror[0], Instant::now() + DOWNLOAD_TIMEOUT)
                .await;
            result.context("after it passed its health check")
        };
        tokio::try_join!(
            resume_sources,
            try_join_all(mirrors.chunks(1).map(check_mirror))
        )?;
        Ok(())
    }

    pub(crate) async fn replace_mirror_disks(&mut self) -> Result<()> {
        let mut mirrors = self.prepare_handover().await?;
        for _ in 0..mirrors.len() {
            let (replaced, others) = mirrors.split_at(1);
            self.kill_machines(replaced);
            self.damage_disks(replaced, &[Damage::Wipe])?;

            self.check_handover(replaced, others).await?;
            mirrors.rotate_left(1);
        }
        Ok(())
    }

    pub(crate) async fn replace_mirrors(&mut self) -> Result<()> {
        let cluster = self.cluster;
        let mut old_mirrors = self.prepare_handover().await?;
        if self.rng.random() {
            old_mirrors.truncate(self.rng.random_range(1..old_mirrors.len()));
        }
        let mut new_mirrors = Vec::new();
        for mirror in &old_mirrors {
            new_mirrors.push(cluster.add_node(mirror, &SecretKey::generate())?);
            mirror.is_retired.set(true);
        }
        if self.rng.random() {
            cluster.start_machines(&new_mirrors);
        }
        // Builders that start now have no output, and know only the old mirrors.
        if self.rng.random() {
            cluster.start_machines(&cluster.list_machines(Role::Builder));
            sleep(BUILDER_SETTLING_DURATION).await;
        }
        self.sleep_randomly(FAULT_DURATIONS).await;
        let mirrors = cluster.list_machines(Role::Mirror);
        let urls = mirrors.iter().map(|mirror| mirror.url.clone()).collect();
        self.amend_services(|services| services.mirror_urls = urls)
            .await?;
        self.check_handover(&new_mirrors, &old_mirrors).await?;
        self.kill_machines(&old_mirrors);
        cluster.resume_machines();
        self.check_progress().await
    }

    pub(crate) async fn replace_schedulers(&mut self) -> Result<()> {
        let old_schedulers = self.cluster.list_machines(Role::Scheduler);
        let mut entries = Vec::new();

        self.kill_machines(&old_schedulers);
        self.sleep_randomly(FAULT_DURATIONS).await;
        for old in &old_schedulers {
            let key = SecretKey::generate();
            let url = self.cluster.add_node(old, &key)?.url.clone();
            entries.push(Scheduler {
                url,
                key: key.public_key(),
            });
            old.is_retired.set(true);
        }
        self.amend_services(|services| services.schedulers = entries)
            .await?;
        self.cluster.resume_machines();
        self.check_progress().await
    }
}
