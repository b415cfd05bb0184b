//! The faults of a seed: those that heal, and those that a working majority must tolerate for ever.

use anyhow::Result;
use hearth_core::{DrawPolicy, KeyIndex, OutputName, Resources};
use hearth_planner::Millis;
use hearth_planner::protocol::NodeIndex;
use hearth_state::MemoryStore;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::super::network::{Endpoint, NEVER};
use super::super::world::{Event, State};
use super::Trial;
use crate::workload::{Behaviour, FaultKind};

/// Every fault that heals does so within this time.
pub(super) const MAX_FAULT_MS: Millis = 30_000;
/// A package has at most `out` and `doc`.
const MAX_OUTPUT_COUNT: usize = 2;

impl Trial<'_> {
    /// Gives each node its own log state, and starts the timed phase at once.
    pub(super) fn start_network(&mut self) -> Result<()> {
        let world = &mut self.world;
        world.is_setup = false;
        world.network.jitter_ms = *[0, 5, 200].choose(&mut self.rng).expect("it is not empty");
        for index in 0..world.options.scheduler_count {
            let state = State::open(&world.log.genesis, MemoryStore::default())?;
            world.nodes[usize::from(index)].own_state = Some(state);
            world.read_log(index)?;
        }
        let workload = world.workload;
        let jitter_ms = world.network.jitter_ms;
        self.trace_step(format_args!(
            "{} schedulers, jitter {jitter_ms} ms",
            self.world.nodes.len()
        ));
        for operator in &workload.fleet.operators {
            let machines = Vec::from_iter(
                operator
                    .machines
                    .iter()
                    .map(|each| (each.slots, each.speed)),
            );
            self.trace_step(format_args!(
                "{} {:?} {machines:.2?}",
                operator.name, operator.behaviour
            ));
        }
        for package in &workload.packages {
            self.trace_step(serde_json::to_string(package)?);
        }
        Ok(())
    }

    /// Splits releases, and the consequences of bindings, into slices of a few steps that lag.
    pub(super) fn delay_slices(&mut self) {
        let slice_cost = self.rng.random_range(1..=100);
        let max_delay_ms = *[20, 300, 2_000]
            .choose(&mut self.rng)
            .expect("it is not empty");
        self.trace_step(format_args!(
            "slices cost {slice_cost}, and wait up to {max_delay_ms} ms"
        ));
        self.world.delay_slices(slice_cost, max_delay_ms);
    }

    pub(super) fn draw_machine(&mut self) -> KeyIndex {
        KeyIndex(self.rng.random_range(0..self.world.builders.len() as u32))
    }

    pub(super) fn draw_node(&mut self) -> NodeIndex {
        self.rng.random_range(0..self.world.options.scheduler_count)
    }

    /// Returns two endpoints that exchange messages, in either order.
    fn draw_link(&mut self) -> [Endpoint; 2] {
        let [node, other_node] = [(); 2].map(|()| Endpoint::Scheduler(self.draw_node()));
        let machine = Endpoint::Machine(self.draw_machine());
        let links = [
            [node, other_node],
            [node, Endpoint::Log],
            [node, Endpoint::Mirrors],
            [machine, node],
            [machine, Endpoint::Log],
            [machine, Endpoint::Mirrors],
        ];
        let mut link = *links.choose(&mut self.rng).expect("it is not empty");
        link.rotate_left(self.rng.random_range(0..2));
        link
    }

    pub(super) fn cut_link(&mut self, [from, to]: [Endpoint; 2], until: Millis) {
        self.trace_step(format_args!("cut {from:?} to {to:?} until {until}"));
        self.world.network.cut_link(Some(from), Some(to), until);
    }

    fn fail_node(&mut self, node: NodeIndex, duration_ms: Millis) {
        let kind = if self.rng.random() {
            FaultKind::Crash
        } else {
            FaultKind::Partition
        };
        if self.world.nodes[usize::from(node)].fault.is_none() {
            self.trace_step(format_args!(
                "{kind:?} of scheduler {node} for {duration_ms} ms"
            ));
            self.world.fail_node(node, kind, duration_ms);
        }
    }

    fn stop_machine(&mut self, key: KeyIndex, duration_ms: Millis) {
        self.trace_step(format_args!("stop {key:?} for {duration_ms} ms"));
        self.world.set_online(key, false);
        self.world.push_event(duration_ms, Event::StartMachine(key));
    }

    pub(super) fn inject_fault(&mut self) -> Result<()> {
        let max_ms = if self.rng.random() {
            MAX_FAULT_MS
        } else {
            3_000
        };
        let duration_ms = self.rng.random_range(1..=max_ms);
        let key = self.draw_machine();
        let node = self.draw_node();
        let link = self.draw_link();
        let until = self.world.now + duration_ms;
        match self.rng.random_range(0..13) {
            0..=2 => self.cut_link(link, until),
            3 => {
                self.trace_step(format_args!("isolate {:?} until {until}", link[0]));
                self.world.network.isolate_endpoint(link[0], until);
            }
            4 | 5 => self.fail_node(node, duration_ms),
            6 => {
                self.trace_step(format_args!(
                    "reconfigure scheduler {node}, without its estimates"
                ));
                self.world.nodes[usize::from(node)].limits.min_lease_ms =
                    self.rng.random_range(1_000..20_000);
                self.fail_node(node, duration_ms);
                self.world.estimates = Default::default();
            }
            7 => self.stop_machine(key, duration_ms),
            8 => {
                self.stop_machine(key, duration_ms / 10);
                let builder = &mut self.world.builders[key.0 as usize];
                builder.clear_cache();
                builder.slot_count = self.rng.random_range(1..=4);
                builder.capacity = Resources {
                    memory_bytes: self.rng.random_range(1..=64) << 30,
                    ..builder.capacity
                };
            }
            9 => {
                self.trace_step(format_args!("host errors on {key:?} until {until}"));
                self.world.builders[key.0 as usize].faulty_until = until;
            }
            10 => {
                self.trace_step("the log loses its leader");
                self.world.fail_log_leader(duration_ms);
            }
            11 => {
                self.trace_step(format_args!("lose orders and reports until {until}"));
                self.world.network.lossy_until = until.max(self.world.network.lossy_until);
            }
            _ => self.lose_outputs()?,
        }
        Ok(())
    }

    /// Removes some reproducible outputs from every mirror and builder. The others are kept on three
    /// mirrors, which a minority of failures does not lose.
    fn lose_outputs(&mut self) -> Result<()> {
        let share = self.rng.random::<f64>();
        let mut rng = self.rng.clone();
        let workload = self.world.workload;
        let mut lost_names = Vec::new();
        for entry in &self.world.log.entries {
            let Some(binding) = entry.to_binding() else {
                continue;
            };
            let index = self.find_package(&binding.action)?;
            let is_reproducible = workload
                .compute_build_graph(&[index])
                .into_iter()
                .all(|index| workload.packages[index].is_deterministic());
            if let Some(blob) = binding
                .outputs
                .get(OutputName::get_default())
                .and_then(|content| content.get_blob())
                && is_reproducible
                && rng.random_bool(share)
            {
                self.world.mirrors.lose_output(blob.id);
                lost_names.push(index);
            }
        }
        self.world
            .builders
            .iter_mut()
            .for_each(|builder| builder.clear_cache());
        self.trace_step(format_args!("lose outputs of the packages {lost_names:?}"));
        Ok(())
    }

    /// Returns the honest operators without which the others can bind or dispute every output.
    pub(super) fn list_dispensable_operators(&self) -> Vec<usize> {
        let operators = &self.world.workload.fleet.operators;
        let colluder_count =
            (operators.len() as f64 * DrawPolicy::DEFAULT.max_colluding_fraction) as usize;
        let count_threshold = (colluder_count + 1).max(DrawPolicy::DEFAULT.min_operators as usize);
        let required_count =
            (operators.len() / 2).max((MAX_OUTPUT_COUNT + 1) * (count_threshold - 1)) + 1;
        let honest =
            (0..operators.len()).filter(|index| operators[*index].behaviour == Behaviour::Honest);
        honest.skip(required_count).collect()
    }

    /// Waits until the other faults have healed. Leaves one scheduler node with all its links, and
    /// enough honest operators to bind or dispute every output.
    pub(super) fn inject_permanent_faults(&mut self) -> Result<()> {
        self.world.advance_to(self.world.now + MAX_FAULT_MS)?;
        let healthy_node = self.draw_node();
        let node = self.draw_node();
        let link = self.draw_link();
        if node != healthy_node {
            self.fail_node(node, NEVER);
        }
        let is_faulty_node = |endpoint: &Endpoint| matches!(*endpoint, Endpoint::Scheduler(node) if node != healthy_node);
        if link.iter().any(is_faulty_node) {
            self.cut_link(link, NEVER);
        }
        if self.has_extended_faults {
            self.inject_permanent_extended_faults(healthy_node);
        }
        let share = self.rng.random::<f64>();
        for operator in self.list_dispensable_operators() {
            let is_lost = self.rng.random_bool(share);
            let kind = self.rng.random_range(0..4);
            for key in (0..self.world.builders.len() as u32).map(KeyIndex) {
                if !is_lost || self.world.builders[key.0 as usize].operator.0 as usize != operator {
                    continue;
                }
                match kind {
                    0 => self.cut_link([Endpoint::Machine(key), Endpoint::Log], NEVER),
                    1 => self.cut_link([Endpoint::Machine(key), Endpoint::Mirrors], NEVER),
                    2 => {
                        self.trace_step(format_args!("host errors on {key:?} for ever"));
                        self.world.builders[key.0 as usize].faulty_until = NEVER;
                    }
                    _ => self.stop_machine(key, NEVER),
                }
            }
        }
        Ok(())
    }
}
