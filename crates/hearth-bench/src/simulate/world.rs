//! The simulated network and its event loop.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use hearth_api::heartbeat::Heartbeat;
use hearth_api::scheduler::{LeaseId, Poll, PollResponse};
use hearth_core::{BlobRef, KeyIndex, OperatorId, Outcome, Recipe, Record, Schedule};
use hearth_planner::protocol::{JobId, NodeIndex, Order, Report};
use hearth_planner::{Estimates, Millis, Replication, TICK_INTERVAL_MS};
use hearth_state::fixture::UnsignedLog;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::builder::{Builder, Publication, compute_outputs};
use super::election::Session;
use super::mirrors::{Mirrors, Upload};
use super::network::{Endpoint, Network};
use super::observer::{Details, Observer};
use super::schedulers::Node;
use super::transfer::ClosureSummaries;
use super::volunteers::Volunteers;
use super::{Settings, SimulateOptions};

use crate::behaviour::{OutputVariant, forges_only_documentation, is_forgery_target};
use crate::ground_truth::GroundTruth;
use crate::link::Link;
use crate::rollout::RolloutMeasurements;
use crate::roster::FleetRoster;
use crate::workload::{Behaviour, Package, Workload, strip_rename_suffix};

/// The most colluders that publish an unassigned record for one action: the first in its draw.
/// It bounds the simulator's memory, and binds only above 400 operators.
const MAX_UNASSIGNED_RECORD_COUNT: usize = 40;

pub(super) type State = hearth_state::State<hearth_state::MemoryStore>;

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
        sequence: u64,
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
        session: u64,
        orders: Vec<Order>,
    },
    Reports {
        node: NodeIndex,
        session: Session,
        reports: Vec<Report>,
    },
    AppendSchedule(Box<Schedule>),
    AppendSeed {
        schedule_index: u64,
    },
    AppendSlice,
    AppendRecord(KeyIndex, Box<Record>, Publication),
    ConfirmBlob(NodeIndex, Box<BlobRef>, Replication),
    Heartbeats(Endpoint, BTreeMap<NodeIndex, Heartbeat>),
    ReadLog(NodeIndex),
    DisconnectSite,
    Recover(NodeIndex),
    StartMachine(KeyIndex),
}

pub(super) struct World<'a> {
    pub workload: &'a Workload,
    pub ground_truth: &'a GroundTruth,
    pub options: &'a SimulateOptions,
    pub settings: Settings,
    pub now: Millis,
    events: BTreeMap<Millis, Vec<Event>>,
    pub rng: Xoshiro256PlusPlus,
    pub log: UnsignedLog,
    /// The log's entries, while a setup file is being built. They take a fraction of the decoded size.
    pub encoded_entries: Vec<Box<[u8]>>,
    /// The log has no leader before this time.
    pub log_available_at: Millis,
    /// Until then a replica is absent, and no seed is unanimous.
    pub replica_returns_at: Millis,
    /// If it is set, each slice waits for up to this long, and other entries lie between slices.
    pub max_slice_delay_ms: Option<Millis>,
    pub mirrors: Mirrors,
    /// Indexed by direction.
    pub mirror_links: [Link; 2],
    pub volunteers: Volunteers,
    pub closure_summaries: ClosureSummaries,
    pub subscribers: Vec<OperatorId>,
    /// The workload's packages and its background jobs.
    pub packages: HashMap<String, Package>,
    pub is_setup: bool,
    /// Whether the log already holds what the setup phase publishes.
    pub is_restored: bool,
    pub has_collusion_started: bool,
    /// Indexed by key.
    pub builders: Vec<Builder>,
    /// Each operator's first key.
    operator_keys: Vec<KeyIndex>,
    /// Colluders share one script, so this one says whether they forge an action.
    first_colluder: Option<OperatorId>,
    pub nodes: Vec<Node>,
    pub network: Network,
    /// The newest heartbeat of each node that the log and each node have received.
    pub heartbeats: HashMap<Endpoint, BTreeMap<NodeIndex, Heartbeat>>,
    pub session_count: u64,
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
        settings: Settings,
    ) -> Result<Self> {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(options.seed);
        let mut builders = Vec::new();
        let mut operator_keys = Vec::new();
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
            settings,
            now: 0,
            events: BTreeMap::new(),
            log: UnsignedLog::with_platforms(
                &roster.weights,
                builders.iter().map(|builder| builder.operator),
                options.policy.to_draw_policy(),
            )?,
            encoded_entries: Vec::new(),
            log_available_at: 0,
            replica_returns_at: 0,
            max_slice_delay_ms: None,
            mirrors: Mirrors::default(),
            mirror_links: [Link::new(None); 2],
            volunteers: Volunteers::default(),
            closure_summaries: ClosureSummaries::default(),
            subscribers: (0..)
                .map(OperatorId)
                .zip(&workload.fleet.operators)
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
            is_restored: false,
            has_collusion_started: false,
            nodes: Vec::new(),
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
            network: Network::default(),
            heartbeats: HashMap::new(),
            session_count: 0,
            estimates: Estimates::default(),
            observer: Observer::new(workload, options.policy),
        };
        if let Some(replica_count) = options.replica_count {
            world.log.set_genesis_replicas(replica_count.into())?;
            world
                .log
                .append(hearth_core::Entry::Rules(hearth_core::LATEST_RULES_VERSION))?;
        }
        world.log.reference_operator = world.subscribers.first().copied();
        world.nodes =
            Vec::from_iter((0..options.scheduler_count).map(|index| world.create_node(index)));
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

    /// Handles every event up to and including `time`.
    pub(super) fn advance_to(&mut self, time: Millis) -> Result<()> {
        self.flush_schedulers()?;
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
            self.flush_schedulers()?;
        }
        self.now = self.now.max(time);
        Ok(())
    }

    fn handle_event(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Orders { .. } | Event::Reports { .. }
                if self.now < self.network.lossy_until && self.rng.random() => {}
            Event::Tick => {
                self.tick_schedulers()?;
                self.push_event(TICK_INTERVAL_MS, Event::Tick);
            }
            Event::Poll { node, key, poll } => self.handle_poll(node, key, &poll),
            Event::Response {
                node,
                key,
                sequence,
                response,
            } => self.handle_response(node, key, sequence, *response),
            Event::Disconnect {
                node,
                key,
                sequence,
            } => self.handle_disconnect(node, key, sequence),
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
            } => self.deliver_reports(node, session, reports)?,
            Event::DisconnectSite => self.disconnect_site(),
            Event::Heartbeats(receiver, heartbeats) => {
                for (node, heartbeat) in heartbeats {
                    self.store_heartbeat(receiver, node, heartbeat);
                }
            }
            Event::ReadLog(node) => self.read_log(node)?,
            Event::StartMachine(key) => self.set_online(key, true),
            Event::Recover(node) => self.recover_node(node),
            Event::AppendSchedule(schedule) => self.append_schedule(*schedule)?,
            Event::AppendSeed { schedule_index } => self.append_seed(schedule_index)?,
            Event::AppendSlice => self.append_slice()?,
            Event::AppendRecord(key, record, _publication) => self.append_record(key, *record)?,
            Event::ConfirmBlob(node, blob, replication) => {
                self.call_planner(node, |planner, _| {
                    planner.confirm_blob(*blob, replication);
                    Ok(())
                })?
            }
        }
        Ok(())
    }

    /// Submits the colluders' unassigned records for a job, as soon as its first run starts.
    pub(super) fn publish_unassigned(&mut self, job: JobId, recipe: &Recipe) -> Option<()> {
        let id = job.action;
        let package = &self.packages[strip_rename_suffix(recipe.name.as_str())];
        let is_forger = |operator: &OperatorId| {
            let behaviour = &self.workload.fleet.operators[operator.0 as usize].behaviour;
            matches!(
                behaviour,
                Behaviour::Collude {
                    publish_unassigned: true,
                    ..
                }
            ) && is_forgery_target(behaviour, package, &id.0, self.has_collusion_started)
                && !forges_only_documentation(package, &id.0)
        };
        is_forger(&self.first_colluder?).then_some(())?;
        let state = &self.log.state;
        let draw = state.get_draw(&id, &state.get_action(&id).ok()??)?;
        let outputs = compute_outputs(
            &id,
            recipe,
            OutputVariant::Forged,
            true,
            package.output_bytes,
        );
        let forgers = draw.rule.draw(&draw.seed, &id).filter(is_forger);
        for operator in Vec::from_iter(forgers.take(MAX_UNASSIGNED_RECORD_COUNT)) {
            outputs.values().for_each(|blob| self.store_blob(*blob));
            let record = Record::new(
                id,
                job.level,
                Outcome::Success {
                    outputs: outputs.clone(),
                },
            );
            self.append(
                0,
                Event::AppendRecord(
                    self.operator_keys[operator.0 as usize],
                    Box::new(record),
                    Publication::default(),
                ),
            );
        }
        Some(())
    }

    pub(super) fn lose_outputs(&mut self) -> Result<()> {
        for id in self.observer.list_target_derivations() {
            for output in self.log.state.get_derivation(&id)?.outputs.values() {
                if let Some(blob) = output.content.get_blob()
                    && self.rng.random::<f64>() < self.options.lost_output_share
                {
                    self.mirrors.lose_output(blob.id);
                }
            }
        }
        if self.options.lost_output_share > 0.0 {
            self.builders.iter_mut().for_each(Builder::clear_cache);
        }
        Ok(())
    }

    pub(super) fn finish(self) -> Result<(RolloutMeasurements, Details)> {
        self.observer.finish(
            self.workload,
            self.ground_truth,
            &self.log.state,
            &self.mirrors,
            self.settings.limits.min_propagation_budget,
        )
    }
}
