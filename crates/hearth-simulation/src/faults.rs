//! Kills, pauses, cuts and damaged disks, and the scenarios in which no operator acts.

use std::collections::BTreeSet;
use std::ops::Range;
use std::panic::PanicHookInfo;
use std::rc::Rc;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hearth_bench::faults::disk::{DAMAGES, Damage, damage_directory, save_backup};
use hearth_devnet::Role;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout_at};

use crate::cluster::Machine;
use crate::kernel::{self, BlockedFlows, DRIVER_PROCESS, Flow, ProcessId};
use crate::scenario::Scenario;

const RANDOM_FAULTS_DURATION: Duration = Duration::from_secs(10);
pub(crate) const FAULT_DURATIONS: Range<Duration> =
    Duration::from_millis(100)..Duration::from_secs(5);
const GAP_DURATIONS: Range<Duration> = Duration::ZERO..Duration::from_millis(1_500);
/// Long enough for a recovery, an election and a few commits.
const RECOVERY_DURATION: Duration = Duration::from_secs(6);

/// The names of the machines whose files [`Scenario::damage_disks`] has changed.
static DAMAGED_MACHINE_NAMES: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

/// Whether redb panics on a machine with damaged files. The stores catch that and report corruption, and
/// a node that exits instead is still recorded as a crash.
pub(crate) fn is_damaged_page_panic(panic: &PanicHookInfo) -> bool {
    let names = DAMAGED_MACHINE_NAMES.lock().expect("no holder panics");
    panic
        .location()
        .is_some_and(|location| location.file().contains("/redb-"))
        && names.contains(&kernel::get_process_name())
}

/// Which packets between a machine and another process are held.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Cut {
    Both,
    SendsNothing,
    ReceivesNothing,
    CannotDial,
    CannotBeDialed,
    /// It accepts connections, and requests arrive.
    LosesResponses,
}

const CUTS: [Cut; 6] = [
    Cut::Both,
    Cut::SendsNothing,
    Cut::ReceivesNothing,
    Cut::CannotDial,
    Cut::CannotBeDialed,
    Cut::LosesResponses,
];

impl Cut {
    fn list_flows(self, machine: ProcessId, other: ProcessId) -> Vec<Flow> {
        let create_flow = |sender, receiver, is_request| Flow {
            sender,
            receiver,
            is_request,
        };
        let sent = [true, false].map(|is_request| create_flow(machine, other, is_request));
        let received = [true, false].map(|is_request| create_flow(other, machine, is_request));
        match self {
            Self::Both => [sent, received].concat(),
            Self::SendsNothing => sent.into(),
            Self::ReceivesNothing => received.into(),
            Self::CannotDial => vec![create_flow(machine, other, true)],
            Self::CannotBeDialed => vec![create_flow(other, machine, true)],
            Self::LosesResponses => vec![create_flow(machine, other, false)],
        }
    }
}

pub(crate) fn count_minority(machine_count: usize) -> usize {
    (machine_count - 1) / 2
}

impl Scenario<'_> {
    pub(crate) fn kill_machines(&self, machines: &[Rc<Machine>]) {
        self.cluster.record_fault(format!("kill {machines:?}"));
        machines.iter().for_each(|machine| machine.kill());
    }

    pub(crate) fn pause_machines(&self, machines: &[Rc<Machine>]) {
        self.cluster.record_fault(format!("pause {machines:?}"));
        machines
            .iter()
            .for_each(|machine| kernel::set_paused(machine.process, true));
    }

    /// Whether `machine` may lose its disk now, which a majority of the replicas must not. If so, it counts as damaged.
    fn reserve_disk_loss(&self, machine: &Machine) -> bool {
        let replicas = self.cluster.list_machines(Role::Log);
        let damaged_count = replicas
            .iter()
            .filter(|replica| replica.has_damaged_disk.get())
            .count();
        let is_allowed = match machine.role {
            Role::Log => {
                machine.has_damaged_disk.get() || damaged_count < count_minority(replicas.len())
            }
            role => role != Role::Builder,
        };
        machine.has_damaged_disk.set(is_allowed);
        is_allowed
    }

    /// Damages the disks of stopped `machines`, as far as [`Self::reserve_disk_loss`] allows.
    pub(crate) fn damage_disks(
        &mut self,
        machines: &[Rc<Machine>],
        damages: &[Damage],
    ) -> Result<()> {
        for machine in machines {
            let damage = *damages
                .choose(&mut self.rng)
                .context("no damage is given")?;
            if self.reserve_disk_loss(machine) {
                let files =
                    damage_directory(&machine.get_data_directory(), damage, &mut self.fork().rng)?;
                DAMAGED_MACHINE_NAMES
                    .lock()
                    .expect("no holder panics")
                    .insert(format!("{machine:?}"));
                self.cluster
                    .record_fault(format!("{damage:?} of {machine:?} {files:?}"));
            }
        }
        Ok(())
    }

    /// Deletes the blobs of the running `replica`, if [`Self::reserve_disk_loss`] allows it.
    fn delete_blobs(&self, replica: &Machine) -> Result<()> {
        if self.reserve_disk_loss(replica) {
            self.cluster
                .record_fault(format!("delete the blobs of {replica:?}"));
            hearth_io::remove_tree(&replica.get_data_directory().join("blobs"))?;
        }
        Ok(())
    }

    /// Cuts `machines` from every other machine, and from the clients if `cuts_clients`.
    pub(crate) fn isolate_machines(
        &self,
        machines: &[Rc<Machine>],
        cut: Cut,
        cuts_clients: bool,
    ) -> BlockedFlows {
        self.cluster.record_fault(format!(
            "cut {machines:?}: {cut:?}, from the clients: {cuts_clients}"
        ));
        let all_machines = self.cluster.list_all_machines();
        let others = all_machines
            .iter()
            .map(|other| other.process)
            .filter(|other| machines.iter().all(|machine| machine.process != *other))
            .chain(cuts_clients.then_some(DRIVER_PROCESS));
        let list_flows = |other| {
            machines
                .iter()
                .flat_map(move |machine| cut.list_flows(machine.process, other))
        };
        kernel::block_flows(others.flat_map(list_flows).collect())
    }

    /// Cuts a random share of the links of `machine`, either all alike or each in its own way.
    fn cut_links(&mut self, machine: &Machine) -> BlockedFlows {
        let probability = self.rng.random_range(0.3..1.0);
        let common_cut = Some(self.draw_cut()).filter(|_| self.rng.random());
        let machines = self.cluster.list_all_machines();
        let others = machines
            .iter()
            .map(|other| (other.process, format!("{other:?}")));
        let mut flows = Vec::new();
        let mut descriptions = Vec::new();
        for (other, name) in others.chain([(DRIVER_PROCESS, "clients".to_owned())]) {
            let cut = common_cut.unwrap_or_else(|| self.draw_cut());
            if self.rng.random_bool(probability) && other != machine.process {
                flows.extend(cut.list_flows(machine.process, other));
                descriptions.push(format!("{name} {cut:?}"));
            }
        }
        self.cluster.record_fault(format!(
            "cut the links of {machine:?}: {}",
            descriptions.join(", ")
        ));
        kernel::block_flows(flows)
    }

    /// `machine` cannot dial half of the machines of its role, and the others cannot dial it.
    fn cut_peers_oppositely(&self, machine: &Machine) -> BlockedFlows {
        self.cluster.record_fault(format!(
            "cut {machine:?} from its peers in opposite directions"
        ));
        let mut peers = self.cluster.list_machines(machine.role);
        peers.retain(|peer| peer.process != machine.process);
        let cuts = [Cut::CannotDial, Cut::CannotBeDialed].into_iter().cycle();
        let flows = peers
            .iter()
            .zip(cuts)
            .flat_map(|(peer, cut)| cut.list_flows(machine.process, peer.process));
        kernel::block_flows(flows.collect())
    }

    /// Builders and clients still reach `machine`.
    fn cut_from_nodes(&self, machine: &Machine, cut: Cut) -> BlockedFlows {
        self.cluster
            .record_fault(format!("cut {machine:?} from the other nodes: {cut:?}"));
        let mut nodes = self.cluster.list_nodes();
        nodes.retain(|node| node.process != machine.process);
        let flows = nodes
            .iter()
            .flat_map(|node| cut.list_flows(machine.process, node.process));
        kernel::block_flows(flows.collect())
    }

    fn draw_cut(&mut self) -> Cut {
        CUTS[self.rng.random_range(0..CUTS.len())]
    }

    /// Kills, pauses or cuts `machines`. A cut ends when the result is dropped.
    fn inject_fault(&mut self, machines: &[Rc<Machine>]) -> Option<BlockedFlows> {
        let cut = self.draw_cut();
        let cuts_clients = self.rng.random();
        match self.rng.random_range(0..10) {
            0 => self.kill_machines(machines),
            1 => self.pause_machines(machines),
            2 => return Some(self.cut_peers_oppositely(&machines[0])),
            3 => return Some(self.cut_from_nodes(&machines[0], cut)),
            4 | 5 => return Some(self.cut_links(&machines[0])),
            _ => return Some(self.isolate_machines(machines, cut, cuts_clients)),
        }
        None
    }

    pub(crate) async fn sleep_randomly(&mut self, durations: Range<Duration>) {
        sleep(self.rng.random_range(durations)).await;
    }

    /// Injects faults into `roles` one after the other, and starts none after `deadline`.
    async fn inject_fault_sequence(mut self, roles: &[Role], deadline: Instant) -> Result<()> {
        while Instant::now() < deadline {
            self.sleep_randomly(GAP_DURATIONS).await;
            let role = roles[self.rng.random_range(0..roles.len())];
            let mut machines = self.shuffle_machines(role).await;
            let max_count = if self.rng.random() {
                machines.len()
            } else {
                machines.len().div_ceil(2)
            };
            machines.truncate(self.rng.random_range(1..=max_count));
            let mut blocked_flows = None;
            match self.rng.random_range(0..7) {
                0 => {
                    self.kill_machines(&machines);
                    if role != Role::Builder {
                        save_backup(&machines[0].get_data_directory())?;
                    }
                }
                1 | 2 => {
                    self.kill_machines(&machines);
                    self.damage_disks(&machines, &DAMAGES)?;
                }
                3 if role == Role::Log => self.delete_blobs(&machines[0])?,
                _ => blocked_flows = self.inject_fault(&machines),
            }
            self.sleep_randomly(FAULT_DURATIONS).await;
            tracing::info!("heal {machines:?}");
            drop(blocked_flows);
            machines.iter().for_each(|machine| machine.resume());
            self.cluster.start_machines(&machines);
        }
        Ok(())
    }

    pub(crate) async fn run_random_faults(&mut self) -> Result<()> {
        let deadline = Instant::now() + RANDOM_FAULTS_DURATION;
        let other_roles = [Role::Scheduler, Role::Mirror, Role::Mirror, Role::Builder];
        let publish = async {
            // The next publication or wait for an install repeats one that this interrupts.
            let result = timeout_at(deadline.into(), self.load.run_publisher(deadline)).await;
            result.unwrap_or(Ok(()))
        };
        tokio::try_join!(
            publish,
            self.fork().inject_fault_sequence(&[Role::Log], deadline),
            self.fork().inject_fault_sequence(&other_roles, deadline),
        )?;
        Ok(())
    }

    pub(crate) async fn run_tolerated_fault(&mut self) -> Result<()> {
        let roles = [
            Role::Log,
            Role::Log,
            Role::Scheduler,
            Role::Scheduler,
            Role::Mirror,
        ];
        let role = roles[self.rng.random_range(0..roles.len())];
        let mut machines = self.shuffle_machines(role).await;
        let max_count = if role == Role::Log {
            count_minority(machines.len())
        } else {
            1
        };
        machines.truncate(self.rng.random_range(1..=max_count));
        let _blocked_flows = self.inject_fault(&machines);
        self.sleep_randomly(GAP_DURATIONS).await;
        self.check_progress().await?;
        match role {
            Role::Mirror => self.check_health_report(&machines[0]).await,
            // The first release may have been complete before any node noticed the fault.
            _ => {
                sleep(RECOVERY_DURATION).await;
                self.check_progress().await
            }
        }
    }

    pub(crate) async fn run_deleted_blobs(&mut self) -> Result<()> {
        // No later upload creates the directory again.
        self.wait_for_install().await?;
        let replicas = self.shuffle_machines(Role::Log).await;
        self.delete_blobs(&replicas[0])?;
        let restarted = &replicas[1..2];
        self.kill_machines(restarted);
        self.cluster.start_machines(restarted);
        self.cluster.wait_until_healthy(restarted).await
    }

    pub(crate) async fn run_amnesia(&mut self) -> Result<()> {
        let replicas = self.shuffle_machines(Role::Log).await;
        let minority_count = count_minority(replicas.len());
        let (majority, minority) = replicas.split_at(replicas.len() - minority_count);
        let blocked_flows = self.isolate_machines(minority, Cut::Both, false);
        self.sleep_randomly(FAULT_DURATIONS).await;
        self.kill_machines(majority);
        let damaged = &majority[..self.rng.random_range(1..=minority_count)];
        self.damage_disks(damaged, &DAMAGES)?;
        drop(blocked_flows);
        self.cluster.start_machines(damaged);
        sleep(RECOVERY_DURATION).await;
        Ok(())
    }
}
