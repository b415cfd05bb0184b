//! The faults of `--extended-faults`: false reports, broken machines, and cuts by the direction of the
//! connection.

use hearth_api::scheduler::{RunPhase, RunResult};
use hearth_core::{BlobRef, KeyIndex, Outcome};
use hearth_planner::Millis;
use hearth_planner::protocol::NodeIndex;
use rand::RngExt;

use super::super::false_reports::{FalseReport, RunFault};
use super::super::network::{Endpoint, NEVER};
use super::Trial;
use super::faults::MAX_FAULT_MS;
use crate::workload::Behaviour;

impl Trial<'_> {
    fn draw_item<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.rng.random_range(0..items.len())].clone()
    }

    /// Returns a result that an honest machine with a fault can report.
    fn draw_error(&mut self) -> RunResult {
        self.draw_item(&[
            RunResult::HostError("scripted".to_owned()),
            RunResult::LocalInputFailed("scripted".to_owned()),
            RunResult::InputUnavailable(BlobRef::from_nar(b"input").id),
            RunResult::Cancelled,
        ])
    }

    fn draw_false_result(&mut self) -> RunResult {
        let error = self.draw_error();
        let outputs = BlobRef::from_nar(b"unrecorded").into();
        self.draw_item(&[
            error,
            RunResult::LimitExceeded("scripted".to_owned()),
            RunResult::Completed(Outcome::Success { outputs }),
        ])
    }

    fn draw_false_report(&mut self) -> FalseReport {
        match self.rng.random_range(0..7) {
            0 | 1 => FalseReport::FinishedRuns(self.draw_false_result()),
            2 | 3 => FalseReport::ActiveRuns {
                phase: self.draw_item(&[
                    RunPhase::Fetching,
                    RunPhase::Building,
                    RunPhase::WaitingForResources,
                    RunPhase::WaitingForLocalInput,
                ]),
                has_new_leases: self.rng.random(),
            },
            4 => FalseReport::OmittedRuns,
            5 => FalseReport::BuildTime {
                build_ms: self.draw_item(&[0, u64::MAX]),
            },
            _ => FalseReport::Offer {
                slot_count: self.draw_item(&[0, u32::MAX]),
            },
        }
    }

    /// Until `until`, each new run of the machine hangs or ends with `result`.
    fn break_machine(&mut self, key: KeyIndex, result: RunResult, until: Millis) {
        let fault = if self.rng.random_ratio(1, 4) {
            RunFault::Hang
        } else {
            RunFault::End(result)
        };
        self.trace_step(format_args!("{fault:?} on {key:?} until {until}"));
        self.world.builders[key.0 as usize].run_fault = Some((fault, until));
    }

    fn list_machines(&self, operator: usize) -> Vec<KeyIndex> {
        let builders = (0..).map(KeyIndex).zip(&self.world.builders);
        Vec::from_iter(
            builders
                .filter_map(|(key, each)| (each.operator.0 as usize == operator).then_some(key)),
        )
    }

    /// Makes a tenth of the operators, or one, lie for ever. The verdicts need none of them.
    pub(super) fn start_false_reports(&mut self) {
        let operators = &self.world.workload.fleet.operators;
        let liars = (0..operators.len())
            .filter(|index| operators[*index].behaviour != Behaviour::Honest)
            .chain(self.list_dispensable_operators())
            .take((operators.len() / 10).max(1));
        // They collude, so they tell the same lies.
        let reports =
            Vec::from_iter((0..self.rng.random_range(0..=2)).map(|_| self.draw_false_report()));
        let result = self
            .rng
            .random_ratio(2, 3)
            .then(|| self.draw_false_result());
        for operator in liars {
            for key in self.list_machines(operator) {
                self.trace_step(format_args!("{key:?} reports {reports:?}"));
                self.world.builders[key.0 as usize]
                    .false_reports
                    .clone_from(&reports);
                if let Some(result) = result.clone() {
                    self.break_machine(key, result, NEVER);
                }
            }
        }
    }

    /// Refuses the connections to `node` from anyone, or those between it and other schedulers in one direction.
    fn cut_connections(&mut self, node: NodeIndex, until: Millis) {
        let own = Endpoint::Scheduler(node);
        let other = Endpoint::Scheduler(self.draw_node());
        let peers = (0..self.world.options.scheduler_count).map(Endpoint::Scheduler);
        let connections = match self.rng.random_range(0..5) {
            0 => vec![(None, own)],
            1 => vec![(Some(other), own)],
            2 => vec![(Some(own), other)],
            3 => peers.map(|peer| (Some(peer), own)).collect(),
            _ => peers.map(|peer| (Some(own), peer)).collect(),
        };
        self.trace_step(format_args!(
            "cut the connections {connections:?} until {until}"
        ));
        for (client, server) in connections {
            self.world.network.cut_connections(client, server, until);
        }
    }

    pub(super) fn inject_extended_fault(&mut self) {
        let until = self.world.now + self.rng.random_range(1..=MAX_FAULT_MS);
        let key = self.draw_machine();
        let node = self.draw_node();
        let error = self.draw_error();
        let fault = &self.world.builders[key.0 as usize].run_fault;
        if self.rng.random() || matches!(fault, Some((_, NEVER))) {
            self.cut_connections(node, until)
        } else {
            self.break_machine(key, error, until)
        }
    }

    /// Leaves each operator a working machine, and `healthy_node` reachable by the builders.
    pub(super) fn inject_permanent_extended_faults(&mut self, healthy_node: NodeIndex) {
        let node = self.draw_node();
        if node != healthy_node {
            self.cut_connections(node, NEVER);
        }
        for operator in 0..self.world.workload.fleet.operators.len() {
            let keys = self.list_machines(operator);
            if keys.len() > 1 && self.rng.random() {
                let key = self.draw_item(&keys);
                let error = self.draw_error();
                match self.has_machine_cuts.then(|| self.rng.random_range(0..8)) {
                    Some(0) => self.cut_link([Endpoint::Machine(key), Endpoint::Log], NEVER),
                    Some(1) => self.cut_link([Endpoint::Machine(key), Endpoint::Mirrors], NEVER),
                    _ => self.break_machine(key, error, NEVER),
                }
            }
        }
    }
}
