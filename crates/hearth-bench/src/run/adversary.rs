//! What scripted operators send without a lease: forged records, forged outputs and floods.
//!
//! Colluders learn of an action from its `Schedule` entry, so they answer before anyone else. They
//! forge an escalated action again, and try to make reproducible outputs look disputed.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use hearth_api::LogClient;
use hearth_api::log::MAX_APPEND_LENGTH;
use hearth_core::{
    ActionId, BlobRef, Level, NetworkId, Outcome, Record, SecretKey, Signed, Submission,
};
use hearth_transfer::{Content, UploadAuthorization, Uploader};
use rand::seq::IndexedRandom;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::JoinSet;

use super::fleet::FleetDriver;
use super::observer::LogEvent;
use crate::behaviour::{forges_only_documentation, is_forgery_target};
use crate::network::sign_output;
use crate::outputs::{compute_forged_blob, create_forged_nar, create_random_nar};
use crate::workload::{Behaviour, Workload};

/// For one in this many targets, a colluder signs with every key that it has.
const ALL_KEYS_PERIOD: u8 = 64;
/// For one in this many targets, each colluder signs an output of its own at `Base`, to fake a
/// dispute, and the shared forgery at `Serial`, before any escalation.
const FAKE_DISPUTE_PERIOD: u8 = 32;
const MAX_EVENTS_PER_BATCH: usize = 64;
const MAX_CONCURRENT_BATCHES: usize = 8;
const FLOOD_UPLOAD_BYTES: u64 = 64 << 10;
const FLOOD_RECORDS_PER_REQUEST: usize = 16;

pub(super) struct Adversary {
    workload: Arc<Workload>,
    fleet: Arc<FleetDriver>,
    network: NetworkId,
    log: LogClient,
    uploader: Uploader,
    /// Each scripted operator's behaviour and builder keys.
    operators: Vec<(Behaviour, Vec<SecretKey>)>,
}

impl Adversary {
    pub(super) fn new(
        workload: Arc<Workload>,
        fleet: Arc<FleetDriver>,
        network: NetworkId,
        log: LogClient,
        uploader: Uploader,
    ) -> Self {
        let operators = fleet
            .machines
            .chunk_by(|left, right| left.0 == right.0)
            .filter(|machines| machines[0].1.behaviour != Behaviour::Honest)
            .map(|machines| {
                let keys = machines.iter().flat_map(|(_, script)| script.list_keys());
                (machines[0].1.behaviour, keys.collect())
            })
            .collect();
        Self {
            workload,
            fleet,
            network,
            log,
            uploader,
            operators,
        }
    }

    pub(super) async fn react_to_log(
        self: Arc<Self>,
        mut receiver: mpsc::UnboundedReceiver<LogEvent>,
    ) -> Result<()> {
        let (latest_action, _) = watch::channel(None);
        let mut floods = JoinSet::new();
        for (behaviour, keys) in &self.operators {
            if let Behaviour::Flood {
                requests_per_second,
            } = *behaviour
            {
                let interval = Duration::try_from_secs_f64(1.0 / requests_per_second)?;
                floods.spawn(self.clone().send_flood(
                    keys.clone(),
                    interval,
                    latest_action.subscribe(),
                ));
            }
        }
        let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_BATCHES));
        let has_colluders = self
            .operators
            .iter()
            .any(|(behaviour, _)| matches!(behaviour, Behaviour::Collude { .. }));
        let mut events = Vec::new();
        while receiver.recv_many(&mut events, MAX_EVENTS_PER_BATCH).await > 0 {
            if let Some(LogEvent::Building(action, ..)) = events.last() {
                latest_action.send_replace(Some(*action));
            }
            let adversary = self.clone();
            let events = std::mem::take(&mut events);
            if has_colluders {
                let permit = permits.clone().acquire_owned().await?;
                tokio::spawn(async move {
                    adversary.send_forgeries(events).await;
                    drop(permit);
                });
            }
        }
        Ok(())
    }

    /// The network may refuse any of this, so results are ignored.
    async fn send_forgeries(&self, events: Vec<LogEvent>) {
        let mut submissions = Vec::new();
        for event in events {
            match event {
                LogEvent::Building(action, level, package) => {
                    submissions.extend(self.sign_forgeries(action, level, package))
                }
                LogEvent::Accepted(action, output) if output == compute_forged_blob(&action) => {
                    self.upload_nar(&self.operators[0].1[0], create_forged_nar(&action))
                        .await;
                }
                LogEvent::Accepted(..) => {}
            }
        }
        for batch in submissions.chunks(MAX_APPEND_LENGTH) {
            let _ = self.log.append_batch(batch).await;
        }
    }

    async fn upload_nar(&self, key: &SecretKey, nar: Vec<u8>) {
        let authorization = UploadAuthorization::sign(&self.network, key, BlobRef::from_nar(&nar));
        let _ = self
            .uploader
            .upload_to_mirror(&authorization, Content::Nar(nar.into()), None)
            .await;
    }

    fn sign_forgeries(
        &self,
        action: ActionId,
        level: Level,
        package: Option<usize>,
    ) -> Vec<Submission> {
        let package = package.map(|index| &self.workload.packages[index]);
        if package.is_some_and(|package| forges_only_documentation(package, &action.0)) {
            return Vec::new();
        }
        let has_started = self.fleet.has_collusion_started();
        let forgery = compute_forged_blob(&action);
        let fakes_dispute = level == Level::Base && action.0[1].is_multiple_of(FAKE_DISPUTE_PERIOD);
        let sign_record = |key, level, output: BlobRef| {
            let record = Record::new(
                action,
                level,
                Outcome::Success {
                    outputs: output.into(),
                },
            );
            Submission::Record(Signed::new(&self.network, key, record))
        };
        let uses_all_keys = action.0[0].is_multiple_of(ALL_KEYS_PERIOD);
        self.operators
            .iter()
            .filter(|(behaviour, _)| {
                matches!(
                    behaviour,
                    Behaviour::Collude {
                        publish_unassigned: true,
                        ..
                    }
                ) && is_forgery_target(behaviour, package, &action.0, has_started)
            })
            .flat_map(|(_, keys)| {
                keys.sample(&mut rand::rng(), if uses_all_keys { keys.len() } else { 1 })
            })
            .flat_map(|key| {
                if fakes_dispute {
                    vec![
                        sign_record(key, Level::Base, generate_blob_ref()),
                        sign_record(key, Level::Serial, forgery),
                    ]
                } else {
                    vec![sign_record(key, level, forgery)]
                }
            })
            .collect()
    }

    /// Each request is an upload of new bytes and a batch of new records, all validly signed.
    async fn send_flood(
        self: Arc<Self>,
        keys: Vec<SecretKey>,
        interval: Duration,
        latest_action: watch::Receiver<Option<ActionId>>,
    ) {
        let mut ticks = tokio::time::interval(interval);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
        for key in keys.iter().cycle() {
            ticks.tick().await;
            let Some(action) = *latest_action.borrow() else {
                continue;
            };
            let nar = create_random_nar(&action, FLOOD_UPLOAD_BYTES, rand::random());
            let submissions: Vec<_> = (0..FLOOD_RECORDS_PER_REQUEST)
                .map(|_| {
                    Submission::Record(sign_output(&self.network, key, action, generate_blob_ref()))
                })
                .collect();
            let _ = tokio::join!(
                self.upload_nar(key, nar),
                self.log.append_batch(&submissions)
            );
        }
    }
}

/// Returns a reference to a blob that nobody holds.
fn generate_blob_ref() -> BlobRef {
    BlobRef::from_nar(&rand::random::<[u8; 32]>())
}
