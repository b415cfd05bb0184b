//! The kinds of fault, and how each is injected and healed.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use hearth_api::log::ReplicaStatus;
use hearth_core::{Amendment, CharterChange, MultiSigned, SecretKey, Submission};
use hearth_devnet::{Node, Role, Signal};
use hearth_io::{read_key_file, write_key_file};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::disk::{DAMAGES, Damage, damage_directory, save_backup};
use super::fleet::OPERATOR_COUNT;
use super::history::Event;
use super::injector::{GAP_MS, Injector};
use super::links::Flow;

/// Long enough for an election and a few commits.
const ELECTION_DURATION: Duration = Duration::from_millis(2_500);
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum FaultKind {
    /// SIGKILL, for up to all nodes of a role.
    Kill,
    /// SIGSTOP.
    Pause,
    /// No bytes cross in either direction.
    Partition,
    /// Bytes cross in one direction only, or only one side can open requests.
    OneWayPartition,
    /// A wiped, rolled-back, truncated or bit-flipped disk.
    DiskDamage,
    /// Only a bare majority stores new entries. It is killed, and only its damaged members return.
    Amnesia,
    /// A replica is replaced by a new one with a new key and an empty disk.
    Replacement,
}

/// One fault in progress. A node's index is also its party in the links, and the builders come last.
pub(super) struct Fault<'a> {
    pub injector: &'a Injector,
    pub role: Role,
    /// All nodes of the role in random order. Mostly the log's leader is first.
    pub nodes: Vec<usize>,
    pub duration: Duration,
    pub deadline: Instant,
    pub rng: &'a mut StdRng,
}

impl Fault<'_> {
    fn record_fault(&self, description: String) {
        let description = format!("{}: {description}", self.role.as_str());
        tracing::info!("{description}");
        self.injector
            .recorder
            .record_event(Instant::now(), Event::Fault { description });
    }

    /// Keeps the fault in force. The last one lasts until the deadline, where catch-up is measured.
    async fn wait_for_fault_end(&self, duration: Duration) {
        let remaining = self.deadline.saturating_duration_since(Instant::now());
        let is_last = remaining < duration + Duration::from_millis(GAP_MS.end);
        sleep(if is_last { remaining } else { duration }).await;
    }

    fn get_minority_count(&self) -> usize {
        (self.nodes.len() - 1) / 2
    }

    fn choose_nodes(&mut self, max_count: usize) -> Vec<usize> {
        self.nodes[..self
            .rng
            .random_range(1..=max_count.clamp(1, self.nodes.len()))]
            .to_vec()
    }

    fn kill_nodes(&self, nodes: &[usize]) -> Result<()> {
        self.injector.change_nodes(nodes, |node| {
            node.kill();
            Ok(())
        })
    }

    pub(super) async fn run(mut self, kind: FaultKind) -> Result<()> {
        let injector = self.injector;
        let duration = self.duration;
        match kind {
            FaultKind::Kill if self.role == Role::Builder => {
                let operators: Vec<_> = (0..OPERATOR_COUNT)
                    .rev()
                    .skip(self.rng.random_range(0..OPERATOR_COUNT))
                    .collect();
                self.record_fault(format!("kill {operators:?} for {duration:?}"));
                operators
                    .into_iter()
                    .for_each(|operator| injector.fleet.kill_machine(operator));
                self.wait_for_fault_end(duration).await;
                injector.fleet.start_missing_machines()
            }
            FaultKind::Kill => {
                let nodes = self.choose_nodes(usize::MAX);
                self.record_fault(format!("kill {nodes:?} for {duration:?}"));
                self.kill_nodes(&nodes)?;
                injector
                    .change_nodes(&nodes[..1], |node| save_backup(&node.get_data_directory()))?;
                self.wait_for_fault_end(duration).await;
                injector.change_nodes(&nodes, Node::start)
            }
            FaultKind::Pause => {
                let nodes = self.choose_nodes(self.get_minority_count() + 1);
                self.record_fault(format!("pause {nodes:?} for {duration:?}"));
                injector.change_nodes(&nodes, |node| node.send_signal(Signal::STOP))?;
                self.wait_for_fault_end(duration).await;
                injector.change_nodes(&nodes, |node| node.send_signal(Signal::CONT))
            }
            FaultKind::Partition | FaultKind::OneWayPartition => {
                let nodes = self.choose_nodes(self.get_minority_count());
                self.partition_nodes(&nodes, kind == FaultKind::OneWayPartition);
                self.wait_for_fault_end(duration + Duration::from_secs(1))
                    .await;
                self.heal_links();
                Ok(())
            }
            FaultKind::DiskDamage => {
                let nodes = self.choose_nodes(if self.role == Role::Log {
                    self.get_minority_count()
                } else {
                    usize::MAX
                });
                self.kill_nodes(&nodes)?;
                self.damage_disks(&nodes, &DAMAGES)?;
                self.wait_for_fault_end(duration / 4).await;
                injector.change_nodes(&nodes, Node::start)
            }
            FaultKind::Amnesia => self.run_amnesia().await,
            FaultKind::Replacement => self.replace_replica().await,
        }
    }

    /// Cuts `nodes` off from every other party, or from all but one.
    fn partition_nodes(&mut self, nodes: &[usize], is_one_way: bool) {
        type Selector = fn(bool, bool) -> bool;
        let one_way_modes: [(&str, Selector); 4] = [
            ("sends nothing", |is_outbound, _| is_outbound),
            ("receives nothing", |is_outbound, _| !is_outbound),
            ("cannot dial", |is_outbound, is_request| {
                is_outbound && is_request
            }),
            ("cannot be dialed", |is_outbound, is_request| {
                !is_outbound && is_request
            }),
        ];
        let (mode, is_blocked): (&str, Selector) = if is_one_way {
            one_way_modes[self.rng.random_range(0..one_way_modes.len())]
        } else {
            ("is cut off", |_, _| true)
        };
        let party_count = self.injector.devnet.lock().nodes.len() + 1;
        let bridge =
            Some(self.rng.random_range(0..party_count)).filter(|_| self.rng.random_bool(0.3));
        self.record_fault(format!("{nodes:?} {mode}, bridge {bridge:?}"));
        let mut flows = BTreeSet::new();
        for other in
            (0..party_count).filter(|other| !nodes.contains(other) && Some(*other) != bridge)
        {
            for (&node, is_request) in nodes.iter().flat_map(|node| [(node, true), (node, false)]) {
                flows.extend(is_blocked(true, is_request).then_some(Flow {
                    sender: node,
                    receiver: other,
                    is_request,
                }));
                flows.extend(is_blocked(false, is_request).then_some(Flow {
                    sender: other,
                    receiver: node,
                    is_request,
                }));
            }
        }
        self.injector.links.set_blocked(self.role as usize, flows);
    }

    fn heal_links(&self) {
        self.injector
            .links
            .set_blocked(self.role as usize, BTreeSet::new());
    }

    /// Whether replica `index` may lose its disk now. If so, it counts as damaged from here on.
    fn reserve_disk_loss(&self, index: usize) -> bool {
        let mut damaged = self.injector.damaged_replicas.lock();
        damaged.contains(&index)
            || (damaged.len() < self.get_minority_count() && damaged.insert(index))
    }

    fn damage_disks(&mut self, nodes: &[usize], damages: &[Damage]) -> Result<()> {
        for &index in nodes {
            let damage = damages.choose(self.rng).copied().unwrap_or(Damage::Wipe);
            if self.role != Role::Log || self.reserve_disk_loss(index) {
                let directory = self.injector.devnet.lock().nodes[index].get_data_directory();
                let files = block_in_place(|| damage_directory(&directory, damage, self.rng))?;
                self.record_fault(format!("{damage:?} of {index} {files:?}"));
            }
        }
        Ok(())
    }

    async fn run_amnesia(mut self) -> Result<()> {
        let nodes = self.nodes.clone();
        let (majority, minority) = nodes.split_at(nodes.len() - self.get_minority_count());
        self.partition_nodes(minority, false);
        sleep(Duration::from_secs(1)).await;
        self.record_fault(format!("kill {majority:?}"));
        self.kill_nodes(majority)?;
        let (damaged, intact) =
            majority.split_at(self.rng.random_range(1..=self.get_minority_count().max(1)));
        self.damage_disks(damaged, &[Damage::Wipe, Damage::Rollback])?;
        self.heal_links();
        self.injector.change_nodes(damaged, Node::start)?;
        self.wait_for_fault_end(ELECTION_DURATION).await;
        self.injector.change_nodes(intact, Node::start)
    }

    /// The new replica takes the old one's URL, as a reinstalled machine would.
    async fn replace_replica(self) -> Result<()> {
        let injector = self.injector;
        let index = self.nodes[0];
        let deadline = Instant::now() + REPLACEMENT_TIMEOUT;
        // Losing a member while others recover would need an operator's `declare-lost`.
        let wait_until_settled = async |voter_id: Option<u64>| loop {
            let statuses = injector.fetch_statuses().await;
            let is_settled = |status: &ReplicaStatus| {
                status.waiting_for.is_none()
                    && status.voter_ids.len() == statuses.len()
                    && voter_id.is_none_or(|id| status.voter_ids.contains(&id))
            };
            if statuses
                .iter()
                .all(|status| status.as_ref().is_some_and(is_settled))
            {
                return Ok(());
            } else if Instant::now() > deadline {
                bail!("the replicas have not settled after {REPLACEMENT_TIMEOUT:?}: {statuses:?}");
            }
            sleep(Duration::from_millis(100)).await;
        };
        wait_until_settled(None).await?;
        let (genesis, key) = (
            injector.devnet.lock().genesis.clone(),
            SecretKey::generate(),
        );
        let (charter, ..) = injector.log.fetch_heads().await?;
        let id = charter
            .replicas
            .iter()
            .map(|replica| replica.id + 1)
            .max()
            .unwrap_or(0);
        self.record_fault(format!("replace {index} by replica id {id}"));
        injector.change_nodes(&[index], |node| {
            node.kill();
            fs_err::remove_dir_all(node.get_data_directory())?;
            save_backup(&node.get_data_directory())?;
            fs_err::remove_file(node.get_key_path())?;
            write_key_file(&node.get_key_path(), &key)?;
            node.start()
        })?;
        let read_key =
            |index: &usize| read_key_file(&injector.devnet.lock().nodes[*index].get_key_path());
        let signers: Vec<_> = self.nodes[1..]
            .iter()
            .map(read_key)
            .collect::<Result<_, _>>()?;
        let mut replicas = charter.replicas.clone();
        replicas[index] = hearth_log::describe_replica(id, &replicas[index].url, &key);
        let amendment = Amendment {
            previous: charter.compute_hash(),
            change: CharterChange::Replicas(replicas),
        };
        injector
            .log
            .append(Submission::Amendment(MultiSigned::new(
                &genesis.compute_network_id(),
                &signers,
                amendment,
            )))
            .await?;
        wait_until_settled(Some(id)).await
    }
}
