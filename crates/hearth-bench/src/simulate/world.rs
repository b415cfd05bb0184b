//! The simulated network and its event loop.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;
use hearth_api::scheduler::{LeaseId, Poll, PollResponse};
use hearth_core::{
    ActionId, Entry, KeyIndex, OperatorId, Outcome, Platform, Provisional, Record, Schedule, Seed,
    SeedEntry, Standing,
};
use hearth_ledger::Ledger;
use hearth_ledger::fixture::{create_ledger, wrap_unsigned};
use hearth_scheduler::protocol::{NodeIndex, Order, Report};
use hearth_scheduler::{Estimates, Millis, Planner, Policy, TICK_INTERVAL_MS};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::SimulateOptions;
use super::builder::{Builder, compute_output, truncate_id};
use super::log::{admit_record, derive_evidence};
use super::observer::{Details, Observer};
use super::schedulers::Node;
use super::transfer::Upload;
use crate::behaviour::{OutputVariant, is_forgery_target};
use crate::ground_truth::GroundTruth;
use crate::link::Link;
use crate::rollout::RolloutMeasurements;
use crate::roster::FleetRoster;
use crate::workload::{Behaviour, Package, Workload};

/// The most colluders that publish an unassigned record for one action: the first in its draw.
/// It bounds the simulator's memory, and binds only above 400 operators.
const MAX_UNASSIGNED_RECORD_COUNT: usize = 40;
/// How long the log has no leader after it loses one.
const LOG_ELECTION_MS: Millis = 1_500;

#[derive(Debug)]
pub(super) enum Event {
    Tick,
    Poll {
        node: NodeIndex,
        key: KeyIndex,
        poll: Box<Poll>,
    },
    Response {
        node: NodeIndex,
        key: KeyIndex,
        sequence: u64,
        response: Box<PollResponse>,
    },
    Disconnect {
        node: NodeIndex,
        key: KeyIndex,
    },
    SwitchNode {
        key: KeyIndex,
        failed_node: NodeIndex,
        next_node: NodeIndex,
    },
    Fetch {
        key: KeyIndex,
        lease: LeaseId,
    },
    Upload(Box<Upload>),
    Finish {
        key: KeyIndex,
        lease: LeaseId,
    },
    Orders {
        node: NodeIndex,
        session: u32,
        orders: Vec<Order>,
    },
    Reports {
        node: NodeIndex,
        session: u32,
        reports: Vec<Report>,
    },
    AppendSchedule(Box<Schedule>),
    AppendSeed {
        schedule_index: u64,
    },
    AppendRecord(KeyIndex, Box<Record>),
    AppendProvisional(Vec<Provisional>),
    DisconnectSite,
    Elect,
    Recover(NodeIndex),
}

pub(super) struct World<'a> {
    pub workload: &'a Workload,
    pub ground_truth: &'a GroundTruth,
    pub options: &'a SimulateOptions,
    pub policy: Policy,
    pub platform: Platform,
    pub now: Millis,
    events: BTreeMap<Millis, Vec<Event>>,
    pub rng: Xoshiro256PlusPlus,
    /// The log, which every node sees at the same time.
    pub ledger: Ledger,
    /// The log has no leader before this time.
    log_available_at: Millis,
    pub mirrored_blobs: HashSet<u64>,
    /// Indexed by direction.
    pub mirror_links: [Link; 2],
    /// Accepted actions whose output no mirror holds.
    pub lost_outputs: Vec<(ActionId, u64)>,
    pub subscribers: Vec<OperatorId>,
    /// The workload's packages and its background jobs.
    pub packages: HashMap<String, Package>,
    pub is_setup: bool,
    pub has_collusion_started: bool,
    /// Indexed by key.
    pub builders: Vec<Builder>,
    /// Each operator's first key.
    operator_keys: Vec<KeyIndex>,
    /// Colluders share one script, so this one says whether they forge an action.
    first_colluder: Option<OperatorId>,
    pub nodes: Vec<Node>,
    pub planner: Option<(NodeIndex, Planner)>,
    /// What the standby nodes have copied from the planner.
    pub estimates: Estimates,
    pub observer: Observer,
}

impl<'a> World<'a> {
    pub(super) fn new(
        workload: &'a Workload,
        ground_truth: &'a GroundTruth,
        roster: &FleetRoster,
        options: &'a SimulateOptions,
        policy: Policy,
    ) -> Result<Self> {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(options.seed);
        let (mut builders, mut operator_keys) = (Vec::new(), Vec::new());
        for (index, operator) in (0..).zip(&workload.fleet.operators) {
            operator_keys.push(KeyIndex(builders.len() as u32));
            builders.extend(operator.machines.iter().map(|machine| {
                let node = rng.random_range(0..options.scheduler_count);
                Builder::new(
                    OperatorId(index),
                    operator.behaviour,
                    machine,
                    node,
                    8.0 * options.bandwidth,
                )
            }));
        }
        let mut world = Self {
            workload,
            ground_truth,
            options,
            policy,
            platform: Platform::get_host(),
            now: 0,
            events: BTreeMap::new(),
            ledger: create_ledger(
                &roster.weights,
                builders.iter().map(|builder| builder.operator),
                options.policy.to_draw_policy(),
            )?,
            log_available_at: 0,
            mirrored_blobs: HashSet::new(),
            mirror_links: [Link::new(None); 2],
            lost_outputs: Vec::new(),
            subscribers: ((0..).map(OperatorId).zip(&workload.fleet.operators))
                .filter(|(_, operator)| operator.behaviour == Behaviour::Honest)
                .map(|(id, _)| id)
                .take(options.subscriber_count)
                .collect(),
            packages: workload
                .packages
                .iter()
                .map(|package| (package.name.clone(), package.clone()))
                .collect(),
            is_setup: true,
            has_collusion_started: false,
            nodes: (0..options.scheduler_count)
                .map(|index| Node::new(index, rng.random(), builders.len()))
                .collect(),
            first_colluder: builders
                .iter()
                .find(|builder| {
                    matches!(
                        builder.behaviour,
                        Behaviour::Collude {
                            publish_unassigned: true,
                            ..
                        }
                    )
                })
                .map(|builder| builder.operator),
            builders,
            operator_keys,
            rng,
            planner: None,
            estimates: Estimates::default(),
            observer: Observer::new(workload, options.policy),
        };
        world.elect_planner();
        world.push_event(0, Event::Tick);
        (0..world.builders.len() as u32).for_each(|index| world.set_online(KeyIndex(index), true));
        Ok(world)
    }

    pub(super) fn push_event(&mut self, delay_ms: Millis, event: Event) {
        self.events
            .entry(self.now + delay_ms)
            .or_default()
            .push(event);
    }

    pub(super) fn send_message(&mut self, event: Event) {
        self.push_event(self.options.network_latency_ms, event);
    }

    /// Sends an append to the log after `delay_ms`.
    pub(super) fn append(&mut self, delay_ms: Millis, event: Event) {
        let wait_ms = delay_ms.max(self.log_available_at.saturating_sub(self.now));
        self.push_event(wait_ms + self.options.log_latency_ms, event);
    }

    pub(super) fn fail_log_leader(&mut self) {
        self.log_available_at = self.now + LOG_ELECTION_MS;
    }

    /// Handles every event up to and including `time`.
    pub(super) fn advance_to(&mut self, time: Millis) -> Result<()> {
        self.flush_schedulers();
        while let Some(entry) = self
            .events
            .first_entry()
            .filter(|entry| *entry.key() <= time)
        {
            let events;
            (self.now, events) = entry.remove_entry();
            events
                .into_iter()
                .try_for_each(|event| self.handle_event(event))?;
            self.flush_schedulers();
        }
        self.now = self.now.max(time);
        Ok(())
    }

    fn handle_event(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Tick => {
                self.tick_schedulers();
                self.push_event(TICK_INTERVAL_MS, Event::Tick);
            }
            Event::Poll { node, key, poll } => self.handle_poll(node, key, &poll),
            Event::Response {
                node,
                key,
                sequence,
                response,
            } => self.handle_response(node, key, sequence, *response),
            Event::Disconnect { node, key } => self.handle_disconnect(node, key),
            Event::SwitchNode {
                key,
                failed_node,
                next_node,
            } => self.switch_node(key, failed_node, next_node),
            Event::Fetch { key, lease } => self.continue_fetch(key, lease),
            Event::Upload(upload) => self.continue_upload(upload),
            Event::Finish { key, lease } => self.finish_run(key, lease),
            Event::Orders {
                node,
                session,
                orders,
            } => self.deliver_orders(node, session, orders),
            Event::Reports {
                node,
                session,
                reports,
            } => self.deliver_reports(node, session, reports),
            Event::DisconnectSite => self.disconnect_site(),
            Event::Elect => self.elect_planner(),
            Event::Recover(node) => self.recover_node(node),
            Event::AppendSchedule(schedule) => {
                let (schedule_index, roster_sequence) =
                    (self.ledger.get_size(), self.ledger.get_roster().sequence);
                self.apply_entry(&Entry::Schedule {
                    schedule: wrap_unsigned(*schedule),
                    roster_sequence,
                })?;
                self.append(
                    2 * self.options.network_latency_ms,
                    Event::AppendSeed { schedule_index },
                );
            }
            Event::AppendSeed { schedule_index } => {
                let seed = Seed(self.rng.random());
                self.apply_entry(&Entry::Seed(SeedEntry {
                    schedule_index,
                    shares: Vec::new(),
                    seed,
                }))?;
            }
            Event::AppendRecord(key, record) => self.append_record(key, *record)?,
            Event::AppendProvisional(candidates) => {
                let is_admissible = |candidate: &Provisional| {
                    let action = self.ledger.find_action(&candidate.action);
                    action
                        .is_some_and(|action| action.binding.or(action.get_provisional()).is_none())
                        && self
                            .mirrored_blobs
                            .contains(&truncate_id(&candidate.output.id))
                };
                if let Some(provisional) = candidates.into_iter().find(is_admissible) {
                    self.apply_entry(&Entry::Provisional(wrap_unsigned(provisional)))?;
                }
            }
        }
        Ok(())
    }

    fn append_record(&mut self, key: KeyIndex, record: Record) -> Result<()> {
        let Some(logged) = admit_record(&self.ledger, key, record) else {
            return Ok(());
        };
        let standing = logged.standing;
        self.apply_entry(&Entry::Record(logged))?;
        if let (Standing::Vouches, Outcome::Success { output }) = (standing, record.outcome)
            && let Some(evidence) = derive_evidence(&self.ledger, record.action, output)
        {
            self.apply_entry(&evidence)?;
            if !self.mirrored_blobs.contains(&truncate_id(&output.id)) {
                self.lost_outputs
                    .push((record.action, truncate_id(&output.id)));
            }
        }
        Ok(())
    }

    pub(super) fn apply_entry(&mut self, entry: &Entry) -> Result<()> {
        let change = self.measure(|world| {
            let change = world.ledger.apply_entry(entry)?;
            if let Some((_, planner)) = &mut world.planner {
                planner.handle_change(world.now, &world.ledger, &change);
            }
            anyhow::Ok(change)
        })?;
        self.observer
            .observe_change(self.now, &self.ledger, &change)
    }

    /// Submits the colluders' unassigned records for an action, as soon as its first run starts.
    pub(super) fn publish_unassigned(&mut self, id: ActionId, package_name: &str) -> Option<()> {
        let package = &self.packages[package_name];
        let action = self.ledger.find_action(&id)?;
        let rule = self.ledger.get_rule(action);
        let is_forger = |operator: &OperatorId| {
            let behaviour = &self.workload.fleet.operators[operator.0 as usize].behaviour;
            matches!(
                behaviour,
                Behaviour::Collude {
                    publish_unassigned: true,
                    ..
                }
            ) && is_forgery_target(behaviour, package, &id.0, self.has_collusion_started)
        };
        is_forger(&self.first_colluder?).then_some(())?;
        let order = rule.draw(&self.ledger.get_draw(action).seed?, &id);
        let output = compute_output(&id, OutputVariant::Forged, package.output_bytes);
        for operator in order
            .filter(is_forger)
            .take(MAX_UNASSIGNED_RECORD_COUNT)
            .collect::<Vec<_>>()
        {
            self.mirrored_blobs.insert(truncate_id(&output.id));
            let record = Record {
                action: id,
                outcome: Outcome::Success { output },
            };
            self.append(
                0,
                Event::AppendRecord(self.operator_keys[operator.0 as usize], Box::new(record)),
            );
        }
        Some(())
    }

    pub(super) fn lose_outputs(&mut self) {
        for action in self.ledger.get_actions() {
            if let Some(binding) = action.binding
                && self.rng.random::<f64>() < self.options.lost_output_share
                && self.observer.is_in_target(&action.id)
            {
                self.mirrored_blobs.remove(&truncate_id(&binding.output.id));
                self.lost_outputs
                    .push((action.id, truncate_id(&binding.output.id)));
            }
        }
        self.builders
            .iter_mut()
            .filter(|_| self.options.lost_output_share > 0.0)
            .for_each(Builder::clear_cache);
    }

    pub(super) fn finish(self) -> (RolloutMeasurements, Details) {
        self.observer.finish(
            self.workload,
            self.ground_truth,
            &self.ledger,
            &self.mirrored_blobs,
        )
    }
}
