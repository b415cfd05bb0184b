//! Plays a workload's events against a running network, phase by phase.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hearth_core::{ActionId, ChannelName, Recipe};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::fault_cost::InjectedFault;
use super::fleet::{FleetDriver, OfflineName};
use super::installs::Installer;
use super::network::Network;
use super::observer::Observer;
use super::submitter::Submitter;
use crate::ground_truth::GroundTruth;
use crate::recipes::create_recipe;
use crate::workload::{EventKind, Phase, Workload};

pub(super) struct Driver {
    pub(super) workload: Arc<Workload>,
    pub(super) ground_truth: Arc<GroundTruth>,
    pub(super) network: Network,
    pub(super) fleet: Arc<FleetDriver>,
    pub(super) observer: Arc<Observer>,
    pub(super) submitter: Submitter,
    pub(super) installer: Installer,
    /// The channel of each event that publishes, by the event's index.
    pub(super) channels: BTreeMap<usize, ChannelName>,
    /// The size of the log that a saved setup held, if the run started from one.
    pub(super) restored_size: Option<u64>,
    /// Events that are still in progress.
    pub(super) event_tasks: Mutex<JoinSet<Result<()>>>,
    pub(super) background_jobs: Mutex<Vec<SubmittedJob>>,
    pub(super) faults: Mutex<Vec<InjectedFault>>,
    /// When the `rebuild` phase was ended because nothing advanced.
    pub(super) stalled_at: Mutex<Option<Instant>>,
    /// How long each revision's first publication took.
    pub(super) publish_times_ms: Mutex<HashMap<usize, f64>>,
}

#[derive(Clone)]
pub(super) struct SubmittedJob {
    pub(super) recipe: Recipe,
    pub(super) channel: ChannelName,
    pub(super) action: ActionId,
    pub(super) submitted_at: Instant,
}

pub(super) fn measure_ms(from: Instant, to: Instant) -> f64 {
    to.duration_since(from).as_secs_f64() * 1000.0
}

pub(super) fn convert_milliseconds(milliseconds: f64) -> Duration {
    Duration::try_from_secs_f64(milliseconds / 1000.0).unwrap_or_default()
}

impl Driver {
    /// Starts each event of `phase` at its time after `start`, without waiting for it to end.
    pub(super) async fn play_phase(self: &Arc<Self>, phase: Phase, start: Instant) -> Result<()> {
        for (index, event) in self.workload.events.iter().enumerate() {
            let is_saved =
                phase == Phase::Setup && self.restored_size.is_some() && !event.kind.is_setting();
            if event.phase == phase && !is_saved {
                let due = start + convert_milliseconds(event.at_ms);
                if due > Instant::now() {
                    tokio::time::sleep_until(due.into()).await;
                }
                self.start_event(index)?;
            }
        }
        Ok(())
    }

    fn start_event(self: &Arc<Self>, index: usize) -> Result<()> {
        let kind = &self.workload.events[index].kind;
        match kind {
            EventKind::MachineOffline { machine } | EventKind::MachineOnline { machine } => {
                let is_offline = matches!(kind, EventKind::MachineOffline { .. });
                self.fleet
                    .set_offline(OfflineName::Machine(machine.clone()), is_offline);
            }
            EventKind::OperatorOffline { operator } | EventKind::OperatorOnline { operator } => {
                let index = self
                    .workload
                    .fleet
                    .operators
                    .iter()
                    .position(|each| each.name == *operator)
                    .with_context(|| format!("an event names the unknown operator {operator:?}"))?;
                let is_offline = matches!(kind, EventKind::OperatorOffline { .. });
                self.fleet
                    .set_offline(OfflineName::Operator(index), is_offline);
            }
            EventKind::CollusionStart => self
                .fleet
                .update_state(|state| state.has_collusion_started = true),
            EventKind::DefineProfiles { profiles } => self.installer.define_profiles(profiles),
            _ => {
                self.event_tasks
                    .lock()
                    .spawn(self.clone().perform_event(index));
            }
        }
        Ok(())
    }

    async fn perform_event(self: Arc<Self>, index: usize) -> Result<()> {
        let event = &self.workload.events[index];
        let start = Instant::now();
        let get_channel = || self.channels[&index].clone();
        match &event.kind {
            EventKind::Submit { revision, .. } | EventKind::Resubmit { revision, .. } => {
                let revision = self.ground_truth.find_revision(revision)?;
                self.submitter
                    .publish_revision(revision, get_channel())
                    .await?;
                self.publish_times_ms
                    .lock()
                    .entry(revision)
                    .or_insert(measure_ms(start, Instant::now()));
            }
            EventKind::BackgroundJob {
                name, output_bytes, ..
            } => {
                let job = self
                    .submit_job(create_recipe(name, *output_bytes)?, get_channel())
                    .await?;
                self.background_jobs.lock().push(job);
            }
            EventKind::NodeFault {
                role,
                kind,
                duration_ms,
            } => {
                let interval = self
                    .network
                    .inject_fault(*role, *kind, convert_milliseconds(*duration_ms))
                    .await?;
                if event.phase == Phase::Rebuild {
                    self.faults.lock().push(InjectedFault {
                        role: *role,
                        kind: *kind,
                        interval,
                    });
                }
            }
            EventKind::Install {
                client,
                revision,
                profile,
                has_base_cached,
            } => {
                let revision = self.ground_truth.find_revision(revision)?;
                self.installer
                    .install_profile(&self, client, revision, profile, *has_base_cached)
                    .await?;
            }
            _ => unreachable!("start_event handles the events that take no time"),
        }
        Ok(())
    }

    pub(super) async fn submit_job(
        &self,
        recipe: Recipe,
        channel: ChannelName,
    ) -> Result<SubmittedJob> {
        let submitted_at = Instant::now();
        let action = self
            .submitter
            .publish_job(recipe.clone(), channel.clone())
            .await?;
        Ok(SubmittedJob {
            recipe,
            channel,
            action,
            submitted_at,
        })
    }

    /// Returns whether every started event has ended. Fails if one failed or a process exited.
    pub(super) fn collect_event_tasks(&self) -> Result<bool> {
        self.network.check_running()?;
        let mut tasks = self.event_tasks.lock();
        while let Some(result) = tasks.try_join_next() {
            result??;
        }
        Ok(tasks.is_empty())
    }
}
