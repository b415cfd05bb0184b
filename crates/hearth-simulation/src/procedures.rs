//! The operators' procedures of `docs/recovery.md` and `docs/blobs.md`, with the real commands.

use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use hearth_bench::faults::disk::{DAMAGES, Damage, damage_directory, save_backup};
use hearth_bench::faults::final_state::retry_until;
use hearth_core::SecretKey;
use hearth_devnet::Role;
use hearth_io::write_key_file;
use rand::RngExt;
use tokio::time::sleep;

use crate::cluster::Machine;
use crate::faults::{Cut, count_minority};
use crate::scenario::Scenario;

/// From a replica's start until an operator sees that it waits, and acts.
const REACTION_DURATION: Duration = Duration::from_secs(2);
/// Long enough for every replica to store what the leader has.
const QUIESCENCE_DURATION: Duration = Duration::from_secs(3);
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// For the download of an output that a mirror has.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(3);

impl Scenario<'_> {
    /// Returns the id that the charter gives to each of `replicas`.
    async fn fetch_replica_ids(&self, replicas: &[Rc<Machine>]) -> Result<Vec<String>> {
        let (charter, ..) = self.cluster.devnet.log.fetch_heads().await?;
        let find_id = |machine: &Rc<Machine>| {
            let replica = charter
                .replicas
                .iter()
                .find(|replica| replica.url == machine.url);
            Ok(replica
                .with_context(|| format!("the charter lacks {machine:?}"))?
                .id
                .to_string())
        };
        replicas.iter().map(find_id).collect()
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
        let lost_ids = self.fetch_replica_ids(lost).await?;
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
        let key_path = self.cluster.devnet.directory.join("keys/curator.key");
        let arguments = [
            "--accept-data-loss",
            "--curator-key",
            &key_path.to_string_lossy(),
        ];
        let waiting = &replicas[self.rng.random_range(0..replicas.len())];
        self.run_declaration(waiting, &arguments).await?;
        self.check_progress().await
    }

    /// The new replica takes the old one's URL, as a reinstalled machine would.
    pub(crate) async fn replace_replica(&mut self) -> Result<()> {
        let cluster = self.cluster;
        let replicas = self.shuffle_machines(Role::Log).await;
        let (replaced, others) = replicas.split_at(1);
        let old_id = self.fetch_replica_ids(replaced).await?.remove(0);
        let replica = &replaced[0];
        self.kill_machines(replaced);
        let key = SecretKey::generate();
        fs_err::remove_dir_all(replica.get_data_directory())?;
        save_backup(&replica.get_data_directory())?;
        fs_err::remove_file(replica.get_key_path())?;
        write_key_file(&replica.get_key_path(), &key)?;
        cluster.start_machines(replaced);

        let described = hearth_log::describe_replica(0, "", &key);
        let keys = format!(
            "{}:{}:{}",
            described.key, described.cosigner_key, described.vrf_key
        );
        let proposal_path = cluster
            .devnet
            .directory
            .join(format!("replace-{old_id}.json"));
        let proposal = &*proposal_path.to_string_lossy();
        cluster
            .run_command(&[
                "replica",
                "replace",
                &old_id,
                "--url",
                &replica.url,
                "--keys",
                &keys,
                "--output",
                proposal,
            ])
            .await?;
        for signer in others {
            let key_path = signer.get_key_path();
            cluster
                .run_command(&[
                    "proposal",
                    "sign",
                    proposal,
                    "--key",
                    &key_path.to_string_lossy(),
                ])
                .await?;
        }
        cluster
            .run_command(&["proposal", "submit", proposal])
            .await?;
        let new_id: u64 = self.fetch_replica_ids(replaced).await?[0].parse()?;
        let check_voters = || async {
            for status in cluster.fetch_statuses().await {
                let voter_ids = status.context("a replica does not answer")?.voter_ids;
                ensure!(
                    voter_ids.len() == replicas.len() && voter_ids.contains(&new_id),
                    "the voters are {voter_ids:?}"
                );
            }
            Ok(())
        };
        let result = retry_until(Instant::now() + REPLACEMENT_TIMEOUT, check_voters).await;
        result.map_err(|cause| {
            anyhow!("replica {new_id} is no voter after {REPLACEMENT_TIMEOUT:?}: {cause}")
        })?;
        self.check_progress().await
    }

    pub(crate) async fn replace_mirror_disks(&mut self) -> Result<()> {
        self.check_progress().await?;
        self.wait_for_copies().await?;
        for mirror in self.shuffle_machines(Role::Mirror).await.chunks(1) {
            self.kill_machines(mirror);
            self.damage_disks(mirror, &[Damage::Wipe])?;
            self.cluster.start_machines(mirror);
            self.cluster.wait_until_healthy(mirror).await?;
            self.check_copies(&mirror[0], Instant::now() + DOWNLOAD_TIMEOUT)
                .await?;
        }
        Ok(())
    }
}
