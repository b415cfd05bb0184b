//! The model of a builder: the poll protocol of the real one, and its operator's script.

use std::collections::VecDeque;

use hearth_api::scheduler::{
    ActiveRun, Assignment, FinishedRun, LeaseId, POLL_WAIT_MS, Poll, PollResponse, RunResult,
};
use hearth_core::{ActionId, BlobId, BlobRef, KeyIndex, OperatorId, Outcome, Platform, Record};
use hearth_scheduler::Millis;
use hearth_scheduler::protocol::NodeIndex;

use super::transfer::{Fetch, InputCache};
use super::world::{Event, World};
use crate::behaviour::{OutputVariant, RunScript, choose_run_script, sample_work_ms};
use crate::link::Link;
use crate::workload::{Behaviour, Machine, strip_rename_suffix};

/// How long the real builder waits for the answer to a poll.
pub(super) const POLL_TIMEOUT_MS: Millis = POLL_WAIT_MS + 2_000;
const FINISHED_LEASE_COUNT: usize = 16;

#[derive(Debug)]
pub(super) struct Run {
    pub lease: LeaseId,
    action: ActionId,
    started_at: Millis,
    script: RunScript,
    output_bytes: u64,
    pub fetch: Fetch,
    /// The duration after the inputs have arrived.
    pub build_ms: Millis,
}

#[derive(Debug)]
pub(super) struct Builder {
    pub operator: OperatorId,
    pub behaviour: Behaviour,
    speed: f64,
    pub slot_count: u32,
    pub is_online: bool,
    /// Before this time the machine reaches no node, and its runs continue.
    pub disconnected_until: Millis,
    pub node: NodeIndex,
    sequence: u64,
    pub runs: Vec<Run>,
    unreported_runs: Vec<(u64, FinishedRun)>,
    finished_leases: VecDeque<LeaseId>,
    pub cache: InputCache,
    /// Indexed by direction.
    pub links: [Link; 2],
}

impl Builder {
    pub(super) fn new(
        operator: OperatorId,
        behaviour: Behaviour,
        machine: &Machine,
        node: NodeIndex,
        link_mbit_s: f64,
    ) -> Self {
        let slot_multiplier = match behaviour {
            Behaviour::Hoard { slot_multiplier } => slot_multiplier,
            _ => 1,
        };
        Self {
            operator,
            behaviour,
            speed: machine.speed,
            slot_count: machine.slots * slot_multiplier,
            is_online: false,
            disconnected_until: 0,
            node,
            sequence: 0,
            runs: Vec::new(),
            unreported_runs: Vec::new(),
            finished_leases: VecDeque::new(),
            cache: InputCache::new(),
            links: [Link::new(Some(link_mbit_s)); 2],
        }
    }

    pub(super) fn count_runs(&self) -> usize {
        self.runs.len()
    }

    pub(super) fn clear_cache(&mut self) {
        self.cache = InputCache::new();
    }

    fn end_run(&mut self, index: usize, result: RunResult) {
        let Run { lease, action, .. } = self.runs.swap_remove(index);
        self.cache
            .retain_downloads(self.runs.iter().map(|run| &run.fetch));
        self.finished_leases.truncate(FINISHED_LEASE_COUNT);
        self.finished_leases.push_front(lease);
        self.unreported_runs.push((
            self.sequence + 1,
            FinishedRun {
                lease,
                action,
                result,
            },
        ));
    }
}

/// Returns an id that is unique to the action and the variant.
pub(super) fn compute_output(action: &ActionId, variant: OutputVariant, size: u64) -> BlobRef {
    let mut id = action.0;
    for (byte, nonce_byte) in id.iter_mut().zip(variant.to_nonce().to_le_bytes()) {
        *byte ^= nonce_byte;
    }
    BlobRef {
        id: BlobId(id),
        size,
    }
}

pub(super) fn truncate_id(id: &BlobId) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| id.0[index]))
}

impl World<'_> {
    /// An offline machine loses its runs, as in a power cut.
    pub(super) fn set_online(&mut self, key: KeyIndex, is_online: bool) {
        let builder = &mut self.builders[key.0 as usize];
        if std::mem::replace(&mut builder.is_online, is_online) == is_online {
            return;
        }
        if is_online {
            return self.send_poll(key);
        }
        builder.runs.clear();
        builder.cache.retain_downloads(std::iter::empty());
        builder.unreported_runs.clear();
        builder.sequence += 1;
        let node = builder.node;
        self.send_message(Event::Disconnect { node, key });
    }

    pub(super) fn is_disconnected(&self, key: KeyIndex) -> bool {
        self.now < self.builders[key.0 as usize].disconnected_until
    }

    fn send_poll(&mut self, key: KeyIndex) {
        let (builder, now) = (&mut self.builders[key.0 as usize], self.now);
        builder.sequence += 1;
        let describe_run = |run: &Run| ActiveRun {
            lease: run.lease,
            action: run.action,
            elapsed_ms: now - run.started_at,
        };
        let poll = Box::new(Poll {
            sequence: builder.sequence,
            platform: Platform::clone(&self.platform),
            profiles: Vec::new(),
            slot_count: builder.slot_count,
            active_runs: builder.runs.iter().map(describe_run).collect(),
            finished_runs: builder
                .unreported_runs
                .iter()
                .map(|(_, run)| run.clone())
                .collect(),
        });
        let node = builder.node;
        self.send_message(Event::Poll { node, key, poll });
    }

    /// Polls `next_node` from now on, unless the builder has already left `failed_node`.
    pub(super) fn switch_node(
        &mut self,
        key: KeyIndex,
        failed_node: NodeIndex,
        next_node: NodeIndex,
    ) {
        let builder = &mut self.builders[key.0 as usize];
        if builder.is_online && builder.node == failed_node {
            builder.node = next_node;
            self.send_poll(key);
        }
    }

    pub(super) fn handle_response(
        &mut self,
        node: NodeIndex,
        key: KeyIndex,
        sequence: u64,
        response: PollResponse,
    ) {
        let is_disconnected = self.is_disconnected(key);
        let builder = &mut self.builders[key.0 as usize];
        if !builder.is_online || is_disconnected || builder.node != node {
            return;
        }
        builder
            .unreported_runs
            .retain(|(first_sequence, _)| *first_sequence > sequence);
        let mut needs_poll = sequence == builder.sequence;
        for lease in response.cancelled_leases {
            if let Some(index) = builder.runs.iter().position(|run| run.lease == lease) {
                builder.end_run(index, RunResult::Cancelled);
                needs_poll = true;
            }
        }
        for assignment in response.assignments {
            self.start_run(key, &assignment);
        }
        if needs_poll {
            self.send_poll(key);
        }
    }

    fn start_run(&mut self, key: KeyIndex, assignment: &Assignment) {
        let (builder, lease) = (&mut self.builders[key.0 as usize], assignment.lease);
        if builder.finished_leases.contains(&lease)
            || builder.runs.iter().any(|run| run.lease == lease)
        {
            return;
        }
        let package_name = strip_rename_suffix(assignment.recipe.name.as_str());
        let (action, package) = (assignment.compute_action_id(), &self.packages[package_name]);
        let script = choose_run_script(
            &builder.behaviour,
            package,
            &action.0,
            self.has_collusion_started,
            &mut self.rng,
        );
        let mut work_ms = match self.options.exact_durations {
            true => package.cpu_ms,
            false => sample_work_ms(package, self.is_setup, &mut self.rng),
        };
        if self.is_setup {
            work_ms *= self.options.setup_time_factor;
        }
        let mut run = Run {
            lease,
            action,
            started_at: self.now,
            script,
            output_bytes: package.output_bytes,
            fetch: Fetch::default(),
            build_ms: (work_ms / builder.speed).round() as Millis,
        };
        let finish = Event::Finish { key, lease };
        match script {
            RunScript::Stall => {}
            RunScript::Forge if !self.options.slow_forgers => self.push_event(0, finish),
            RunScript::ReportFailure => self.push_event(0, finish),
            _ => run.fetch = self.start_fetch(key, assignment),
        }
        self.builders[key.0 as usize].runs.push(run);
        if self.observer.count_run(
            self.now,
            self.builders[key.0 as usize].operator,
            action,
            package_name,
        ) == 1
        {
            self.publish_unassigned(action, package_name);
        }
    }

    pub(super) fn finish_run(&mut self, key: KeyIndex, lease: LeaseId) {
        let builder = &mut self.builders[key.0 as usize];
        let Some(index) = builder.runs.iter().position(|run| run.lease == lease) else {
            return;
        };
        let Run {
            action,
            script,
            output_bytes,
            ..
        } = builder.runs[index];
        let missing_input = builder.runs[index]
            .fetch
            .pending_inputs
            .last()
            .map(|blob| blob.id);
        self.observer
            .missing_inputs
            .extend(missing_input.map(|blob| (action, blob)));
        let succeed = |variant| Outcome::Success {
            output: compute_output(&action, variant, output_bytes),
        };
        let outcomes = match script {
            RunScript::Forge => vec![succeed(OutputVariant::Forged)],
            RunScript::ReportFailure => vec![Outcome::Failure {
                log: BlobRef::from_nar(b"failure"),
            }],
            _ if missing_input.is_some() => Vec::new(),
            RunScript::Build(variant) | RunScript::Withhold(variant) => vec![succeed(variant)],
            RunScript::Equivocate(first, second) => vec![succeed(first), succeed(second)],
            RunScript::Stall => return,
        };
        let result = (outcomes
            .first()
            .map(|outcome| RunResult::Completed(*outcome)))
        .or(missing_input.map(RunResult::InputUnavailable));
        builder.end_run(index, result.unwrap_or(RunResult::Cancelled));
        for outcome in &outcomes {
            builder.cache.insert_blob(outcome.get_blob());
        }
        let outage_ms = builder.disconnected_until.saturating_sub(self.now);
        for outcome in outcomes {
            let record = Record { action, outcome };
            if matches!(script, RunScript::Withhold(_)) {
                let delay_ms = outage_ms + 2 * self.options.network_latency_ms;
                self.append(delay_ms, Event::AppendRecord(key, Box::new(record)));
            } else {
                self.start_upload(key, record);
            }
        }
        self.send_poll(key);
    }
}
