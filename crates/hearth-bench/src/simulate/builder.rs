//! The model of a builder: the poll protocol of the real one, and its operator's script.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use hearth_api::scheduler::{
    ActiveRun, Assignment, Build, FinishedRun, LeaseId, LocalBuild, MAX_FINISHED_RUN_COUNT,
    POLL_WAIT_MS, Poll, PollResponse, RunPhase, RunResult, Task,
};
use hearth_core::{
    ActionId, BlobId, BlobRef, Content, KeyIndex, NondeterminismCause, OperatorId, Outcome,
    Outputs, Platform, Recipe, Record, Resources,
};
use hearth_planner::Millis;
use hearth_planner::protocol::{JobId, NodeIndex};
use rand::RngExt;

use super::false_reports::{FalseReport, RunFault};
use super::network::Endpoint;
use super::transfer::{Fetch, InputCache};
use super::world::{Event, World};
use crate::account::RunSample;
use crate::behaviour::{OutputVariant, RunScript, choose_run_script, sample_work_ms};
use crate::link::{Direction, Link};
use crate::workload::{Behaviour, Machine, strip_rename_suffix};

/// How long the real builder waits for the answer to a poll.
pub(super) const POLL_TIMEOUT_MS: Millis = POLL_WAIT_MS + 2_000;
const FINISHED_LEASE_COUNT: usize = 16;

/// Each pending record and upload of a run holds a clone.
pub(super) type Publication = Arc<()>;

/// A run that polls list although it has freed its slot.
#[derive(Debug)]
struct EndedRun {
    run: FinishedRun,
    publication: Publication,
    /// The sequence of the last poll before the run ended.
    last_sequence: u64,
}

#[derive(Debug)]
pub(super) struct Run {
    pub lease: LeaseId,
    action: ActionId,
    task: Arc<Task>,
    script: RunScript,
    fault: Option<RunFault>,
    timeout_ms: Millis,
    pub fetch: Fetch,
    leased_at: Millis,
    fetched_at: Millis,
    /// When every input is fetched or built.
    build_starts_at: Millis,
}

#[derive(Debug)]
pub(super) struct Builder {
    pub operator: OperatorId,
    pub behaviour: Behaviour,
    platform: Platform,
    speed: f64,
    pub slot_count: u32,
    pub is_online: bool,
    pub start_count: u32,
    /// Before this time each run ends with a host error.
    pub faulty_until: Millis,
    /// It applies to the runs that start before that time.
    pub run_fault: Option<(RunFault, Millis)>,
    pub false_reports: Vec<FalseReport>,
    pub capacity: Resources,
    pub node: NodeIndex,
    sequence: u64,
    pub runs: Vec<Run>,
    answered_sequence: u64,
    ended_runs: Vec<EndedRun>,
    finished_leases: VecDeque<LeaseId>,
    pub cache: InputCache,
    /// When the machine's copy of each local input is ready.
    pub local_copies: HashMap<ActionId, Millis>,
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
            platform: machine.get_platform(),
            speed: machine.speed,
            slot_count: machine.slots * slot_multiplier,
            is_online: false,
            start_count: 0,
            faulty_until: 0,
            run_fault: None,
            false_reports: Vec::new(),
            capacity: Resources::default(),
            node,
            sequence: 0,
            runs: Vec::new(),
            answered_sequence: 0,
            ended_runs: Vec::new(),
            finished_leases: VecDeque::new(),
            cache: InputCache::default(),
            local_copies: HashMap::default(),
            links: [Link::new(Some(link_mbit_s)); 2],
        }
    }

    pub(super) fn count_runs(&self) -> usize {
        self.runs.len()
    }

    pub(super) fn clear_cache(&mut self) {
        self.cache = InputCache::default();
    }

    /// `run` is already removed from the active ones.
    fn report_run(&mut self, now: Millis, run: &Run, result: RunResult) -> Publication {
        let Run { lease, action, .. } = *run;
        self.cache
            .retain_downloads(self.runs.iter().map(|run| &run.fetch));
        self.finished_leases.truncate(FINISHED_LEASE_COUNT);
        self.finished_leases.push_front(lease);
        let publication = Publication::default();
        self.ended_runs.push(EndedRun {
            run: FinishedRun {
                lease,
                action,
                level: run.task.build.level,
                build_ms: now.saturating_sub(run.build_starts_at),
                result,
            },
            publication: publication.clone(),
            last_sequence: self.sequence,
        });
        publication
    }
}

/// Returns an id that is unique to the action, the index of the output and the variant.
pub(super) fn compute_blob_id(
    action: &ActionId,
    output_index: u64,
    variant: OutputVariant,
) -> BlobId {
    let mut id = action.0;
    let nonce = variant.to_nonce() ^ (output_index << 32);
    for (byte, nonce_byte) in id.iter_mut().zip(nonce.to_le_bytes()) {
        *byte ^= nonce_byte;
    }
    BlobId(id)
}

/// The output `out` has `output_bytes`, and is canonical unless `is_out_affected`.
pub(super) fn compute_outputs(
    action: &ActionId,
    recipe: &Recipe,
    variant: OutputVariant,
    is_out_affected: bool,
    output_bytes: u64,
) -> Outputs {
    let outputs = (0..).zip(recipe.list_output_names()).map(|(index, name)| {
        let variant = if name.is_default() && !is_out_affected {
            OutputVariant::Canonical
        } else {
            variant
        };
        let size = if name.is_default() { output_bytes } else { 1 };
        (
            name.clone(),
            BlobRef {
                id: compute_blob_id(action, index, variant),
                size,
            },
        )
    });
    outputs.collect()
}

/// Returns the id of `local.build` without hashing it.
fn find_local_action(local: &LocalBuild) -> ActionId {
    let mut contents = local.bound_outputs.values();
    let action = contents.find_map(|content| match content {
        Content::Local(action) => Some(*action),
        _ => None,
    });
    action.expect("a local build has a local output")
}

pub(super) fn truncate_id(id: &BlobId) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| id.0[index]))
}

impl World<'_> {
    /// Tells the observer about `run`, which has just left its slot on the machine `key`.
    fn observe_run(&mut self, key: KeyIndex, run: &Run, is_finished: bool) {
        let builder = &self.builders[key.0 as usize];
        if run.script != RunScript::Stall {
            let build_ms = self.now.saturating_sub(run.build_starts_at);
            self.observer
                .count_work(build_ms as f64 * builder.speed, false);
        }
        let times = [
            run.leased_at,
            run.fetched_at,
            run.fetched_at,
            run.build_starts_at,
            self.now,
        ];
        self.observer.add_run_sample(RunSample {
            action: run.action,
            level: run.task.build.level,
            machine: key.0,
            times: times.map(|time| time.min(self.now)),
            is_finished,
        });
    }

    /// An offline machine loses its runs, as in a power cut.
    pub(super) fn set_online(&mut self, key: KeyIndex, is_online: bool) {
        let builder = &mut self.builders[key.0 as usize];
        if std::mem::replace(&mut builder.is_online, is_online) == is_online {
            return;
        }
        self.observer
            .fleet_trace
            .set_online(self.now, key.0, is_online);
        if is_online {
            builder.start_count += 1;
            return self.send_poll(key);
        }
        for run in std::mem::take(&mut builder.runs) {
            self.observe_run(key, &run, false);
        }
        let builder = &mut self.builders[key.0 as usize];
        builder.cache.retain_downloads(std::iter::empty());
        builder.ended_runs.clear();
        builder.sequence += 1;
        let node = builder.node;
        let sequence = builder.sequence;
        let event = Event::Disconnect {
            node,
            key,
            sequence,
        };
        self.send_message(Endpoint::Machine(key), Endpoint::Scheduler(node), event);
    }

    fn send_poll(&mut self, key: KeyIndex) {
        let builder = &mut self.builders[key.0 as usize];
        let now = self.now;
        builder.sequence += 1;
        builder.ended_runs.retain(|ended| {
            ended.last_sequence >= builder.answered_sequence
                || Arc::strong_count(&ended.publication) > 1
        });
        let describe_run = |run: &Run| ActiveRun {
            lease: run.lease,
            action: run.action,
            level: run.task.build.level,
            phase: if now < run.build_starts_at {
                RunPhase::Fetching
            } else {
                RunPhase::Building
            },
            build_ms: now.saturating_sub(run.build_starts_at),
        };
        let mut poll = Box::new(Poll {
            sequence: builder.sequence,
            platform: builder.platform.clone(),
            profiles: Vec::new(),
            slot_count: builder.slot_count,
            capacity: builder.capacity,
            is_accepting_runs: builder.ended_runs.len() < MAX_FINISHED_RUN_COUNT / 2,
            closure_decoder_id: 0,
            active_runs: builder.runs.iter().map(describe_run).collect(),
            finished_runs: Vec::from_iter(builder.ended_runs.iter().map(|ended| ended.run.clone())),
        });
        for report in &builder.false_reports {
            report.edit_poll(&mut poll, self.log.state.list_open_actions());
        }
        let node = builder.node;
        self.reserve_message(key, Direction::Upload, &poll);
        let from = Endpoint::Machine(key);
        let to = Endpoint::Scheduler(node);
        match self.get_outage_ms(from, to) + self.get_connection_outage_ms(from, to) {
            0 => self.send_message(from, to, Event::Poll { node, key, poll }),
            _ => self.fail_poll(node, key),
        }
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
        let builder = &mut self.builders[key.0 as usize];
        if !builder.is_online || builder.node != node {
            return;
        }
        builder.answered_sequence = sequence.max(builder.answered_sequence);
        let mut needs_poll = sequence == builder.sequence;
        for lease in response.cancelled_leases {
            let builder = &mut self.builders[key.0 as usize];
            if let Some(index) = builder.runs.iter().position(|run| run.lease == lease) {
                let run = builder.runs.swap_remove(index);
                builder.report_run(self.now, &run, RunResult::Cancelled);
                self.observe_run(key, &run, false);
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
        let builder = &mut self.builders[key.0 as usize];
        let lease = assignment.lease;
        if builder.finished_leases.contains(&lease)
            || builder.runs.iter().any(|run| run.lease == lease)
        {
            return;
        }
        let task = assignment.task.clone();
        let operator = builder.operator;
        let package_name = strip_rename_suffix(task.build.recipe.name.as_str());
        let action = task.build.compute_action_id();
        let package = &self.packages[package_name];
        let script = choose_run_script(
            &builder.behaviour,
            package,
            &action.0,
            task.build.level,
            self.has_collusion_started,
            &mut self.rng,
        );
        let fault = builder
            .run_fault
            .clone()
            .filter(|(_, until)| self.now < *until);
        let mut run = Run {
            fault: fault.map(|(fault, _)| fault),
            lease,
            action,
            task: task.clone(),
            script,
            timeout_ms: assignment.timeout_ms,
            fetch: Fetch::default(),
            leased_at: self.now,
            fetched_at: self.now,
            build_starts_at: self.now,
        };
        let finish = Event::Finish { key, lease };
        match script {
            _ if matches!(run.fault, Some(RunFault::Hang)) => {}
            _ if run.fault.is_some() => self.push_event(0, finish),
            RunScript::Stall => {}
            RunScript::Forge if !self.options.slow_forgers => self.push_event(0, finish),
            RunScript::ReportFailure => self.push_event(0, finish),
            _ => {
                run.fetch = self.start_fetch(key, assignment);
                run.fetched_at = Millis::MAX;
                run.build_starts_at = Millis::MAX;
            }
        }
        self.builders[key.0 as usize].runs.push(run);
        let job = JobId {
            action,
            level: task.build.level,
        };
        if self
            .observer
            .count_run(self.now, operator, job, package_name)
            == 1
        {
            self.publish_unassigned(job, &task.build.recipe);
        }
    }

    fn sample_build_ms(&mut self, key: KeyIndex, build: &Build) -> Millis {
        let package = &self.packages[strip_rename_suffix(build.recipe.name.as_str())];
        let work_ms = if self.options.exact_durations {
            package.cpu_ms
        } else {
            sample_work_ms(package, self.is_setup, &mut self.rng)
        };
        let factor = if self.is_setup {
            self.options.setup_time_factor
        } else {
            1.0
        };
        (factor * work_ms / self.builders[key.0 as usize].speed).round() as Millis
    }

    /// Builds the local inputs that the machine lacks, and then the action.
    pub(super) fn start_build(&mut self, key: KeyIndex, lease: LeaseId) {
        let runs = &self.builders[key.0 as usize].runs;
        let Some(index) = runs.iter().position(|run| run.lease == lease) else {
            return;
        };
        let task = runs[index].task.clone();
        let mut starts_at = self.now;
        let speed = self.builders[key.0 as usize].speed;
        for local in &task.local_builds {
            let action = find_local_action(local);
            if let Some(&ready_at) = self.builders[key.0 as usize].local_copies.get(&action) {
                starts_at = starts_at.max(ready_at);
                continue;
            }
            let build_ms = self.sample_build_ms(key, &local.build);
            self.observer.count_work(build_ms as f64 * speed, true);
            self.observer.details.local_build_count += u64::from(!self.is_setup);
            starts_at += build_ms;
            let local_copies = &mut self.builders[key.0 as usize].local_copies;
            local_copies.insert(action, starts_at);
        }
        let run = &mut self.builders[key.0 as usize].runs[index];
        run.fetched_at = self.now;
        run.build_starts_at = starts_at;
        let build_ms = run.timeout_ms.min(self.sample_build_ms(key, &task.build));
        self.push_event(
            starts_at - self.now + build_ms,
            Event::Finish { key, lease },
        );
    }

    /// Returns the outputs of a run whose script chose `variant`.
    fn compute_run_outputs(&mut self, run: &Run, mut variant: OutputVariant) -> Outputs {
        let recipe = &run.task.build.recipe;
        let package = &self.packages[strip_rename_suffix(recipe.name.as_str())];
        let is_honest = matches!(run.script, RunScript::Build(_) | RunScript::Withhold(_));
        let has_differing_input = run.task.local_builds.iter().any(|local| {
            recipe.dependencies.keys().any(|input| {
                input.package == local.build.recipe.name
                    && local
                        .bound_outputs
                        .get(&input.output)
                        .is_some_and(|content| content.is_local())
                    && package.embeds(strip_rename_suffix(input.package.as_str()))
            })
        });
        if has_differing_input && variant != OutputVariant::Forged {
            variant = OutputVariant::Unique(self.rng.random());
        }
        let is_out_affected = has_differing_input
            || !is_honest
            || package.nondeterminism_cause != NondeterminismCause::Documentation;
        compute_outputs(
            &run.action,
            recipe,
            variant,
            is_out_affected,
            package.output_bytes,
        )
    }

    pub(super) fn finish_run(&mut self, key: KeyIndex, lease: LeaseId) {
        let builder = &mut self.builders[key.0 as usize];
        let Some(index) = builder.runs.iter().position(|run| run.lease == lease) else {
            return;
        };
        let run = builder.runs.swap_remove(index);
        self.observe_run(key, &run, true);
        let builder = &mut self.builders[key.0 as usize];
        if let Some(RunFault::End(result)) = &run.fault {
            builder.report_run(self.now, &run, result.clone());
            return self.send_poll(key);
        } else if self.now < builder.faulty_until {
            builder.report_run(self.now, &run, RunResult::HostError("scripted".to_owned()));
            return self.send_poll(key);
        } else if self.now.saturating_sub(run.build_starts_at) >= run.timeout_ms {
            builder.report_run(
                self.now,
                &run,
                RunResult::LimitExceeded("timeout".to_owned()),
            );
            return self.send_poll(key);
        }
        let missing_input = run.fetch.pending_inputs.last().map(|input| input.blob.id);
        let mut succeed = |variant| Outcome::Success {
            outputs: self.compute_run_outputs(&run, variant),
        };
        let outcomes = match run.script {
            RunScript::Forge => vec![succeed(OutputVariant::Forged)],
            RunScript::ReportFailure => vec![Outcome::Failure {
                log: BlobRef::from_nar(b"failure"),
            }],
            _ if missing_input.is_some() => Vec::new(),
            RunScript::Build(variant) | RunScript::Withhold(variant) => vec![succeed(variant)],
            RunScript::Equivocate(first, second) => vec![succeed(first), succeed(second)],
            RunScript::Stall => Vec::new(),
        };
        let result = outcomes
            .first()
            .cloned()
            .map(RunResult::Completed)
            .or(missing_input.map(RunResult::InputUnavailable));
        let builder = &mut self.builders[key.0 as usize];
        let publication =
            builder.report_run(self.now, &run, result.unwrap_or(RunResult::Cancelled));
        for blob in outcomes.iter().flat_map(Outcome::list_blobs) {
            builder.cache.insert_blob(blob);
        }
        let outage_ms = self.get_outage_ms(Endpoint::Machine(key), Endpoint::Log);
        for outcome in outcomes {
            let record = Record::new(run.action, run.task.build.level, outcome);
            if matches!(run.script, RunScript::Withhold(_)) {
                let delay_ms = outage_ms + 2 * self.options.network_latency_ms;
                self.append(
                    delay_ms,
                    Event::AppendRecord(key, Box::new(record), publication.clone()),
                );
            } else {
                self.start_upload(key, record, publication.clone());
            }
        }
        self.send_poll(key);
    }
}
