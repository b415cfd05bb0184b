//! The clients of the log: a publisher, and a writer, a follower and a querier for each replica.
//!
//! They reach every replica directly and name it in each request, so a replica that is cut off from
//! its peers keeps receiving writes and queries.

use std::collections::{HashSet, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::join_all;
use hearth_api::log::{
    ACTIONS_PATH, APPEND_PATH, AppendResult, CHECKPOINT_PATH, ENTRIES_PATH, EntryPage,
    MAX_BODY_BYTES,
};
use hearth_collection::{PublishOptions, Publisher};
use hearth_core::{
    ActionId, Binding, BlobRef, ChannelName, Charter, Entry, Record, SecretKey, Signed, Submission,
};
use hearth_devnet::Devnet;
use hearth_io::wire::{encode, fetch_borsh, fetch_bytes};
use hearth_io::{ClientOptions, HttpClient, build_client};
use hearth_tlog::{SignedCheckpoint, hash_leaf};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::fleet::{FORGED_VARIANT, Fleet};
use super::history::{Event, Recorder};
use super::installs::BadSources;
use super::truth::{PackageKind, Truth};
use crate::network::{CHANNEL, create_publisher, sign_output};

pub(super) const RELEASE_INTERVAL: Duration = Duration::from_millis(500);
const INSTALLING_CLIENT_COUNT: usize = 2;
const REQUEST_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// Queries and writes choose among this many of the latest actions, where replicas differ most.
const RECENT_ACTION_COUNT: usize = 8;

/// What the clients have learned so far.
#[derive(Default)]
pub(super) struct Observations {
    seen_actions: HashSet<ActionId>,
    scheduled_actions: Vec<ActionId>,
    /// Forgeries that wait for a writer.
    unsent_records: VecDeque<Signed<Record>>,
    pub accepted_actions: Vec<ActionId>,
    pub checkpoint_size: u64,
    /// The sequence number and sources of each acknowledged release, in the order of the truth.
    pub releases: Vec<(u64, Vec<BlobRef>)>,
    /// The number of releases whose publication has started. An interrupted one may be in the log.
    pub started_release_count: usize,
}

pub struct Load {
    pub(super) genesis: Charter,
    /// Has the URLs that the clients ask directly. The number of replicas must not change.
    pub charter: Mutex<Charter>,
    pub(super) channel: ChannelName,
    pub(super) http: HttpClient,
    pub(super) truth: Arc<Truth>,
    pub(super) recorder: Arc<Recorder>,
    publisher: Publisher,
    colluder_keys: Vec<SecretKey>,
    /// Holds the clients' homes and the forged blobs.
    pub(super) directory: PathBuf,
    pub(super) observations: Mutex<Observations>,
    /// Multiplies the interval between the requests of each client.
    pub interval_factor: u32,
}

#[derive(serde::Deserialize)]
struct VerdictResponse {
    verdict: String,
    output: Option<BlobRef>,
    checkpoint_size: u64,
}

fn choose_recent(actions: &[ActionId]) -> Option<ActionId> {
    actions[actions.len().saturating_sub(RECENT_ACTION_COUNT)..]
        .choose(&mut rand::rng())
        .copied()
}

impl Load {
    pub fn new(
        devnet: &Devnet,
        fleet: &Fleet,
        truth: Arc<Truth>,
        recorder: Arc<Recorder>,
    ) -> Result<Self> {
        let http = build_client(&ClientOptions::default())?;
        Ok(Self {
            genesis: devnet.genesis.clone(),
            charter: devnet.genesis.clone().into(),
            channel: CHANNEL.parse()?,
            publisher: create_publisher(devnet, &http),
            http,
            truth,
            recorder,
            colluder_keys: fleet.list_colluder_keys(),
            directory: devnet.directory.join("clients"),
            observations: Mutex::default(),
            interval_factor: 1,
        })
    }

    pub(super) fn get_replica_url(&self, replica: usize) -> String {
        self.charter.lock().replicas[replica].url.clone()
    }

    pub(super) fn list_mirror_urls(&self) -> Vec<String> {
        self.charter.lock().services.mirror_urls.clone()
    }

    fn create_get(&self, replica: usize, path: &str) -> hearth_io::RequestBuilder {
        self.http
            .get(self.get_replica_url(replica) + path)
            .timeout(REQUEST_TIMEOUT)
    }

    /// Repeats `operation` until the task is aborted, and records its failures.
    pub(super) async fn repeat_operation<F>(
        &self,
        name: &'static str,
        interval: Duration,
        mut operation: impl FnMut() -> F,
    ) where
        F: Future<Output = Result<()>>,
    {
        loop {
            let start = Instant::now();
            if let Err(error) = operation().await {
                self.recorder.record_failure(start, name, error);
                sleep(RETRY_DELAY).await;
            }
            sleep(interval * self.interval_factor).await;
        }
    }

    /// Publishes the first release that is not acknowledged yet, until it is. Returns `false` if there is none.
    pub async fn publish_next_release(&self) -> Result<bool> {
        let index = self.observations.lock().releases.len();
        let Some(release) = self.truth.releases.get(index) else {
            return Ok(false);
        };
        self.observations.lock().started_release_count = index + 1;
        let collection = release.to_collection()?;
        let options = PublishOptions::new(self.channel.clone());
        let (start, publication) = loop {
            let start = Instant::now();
            match self
                .publisher
                .publish_collection(&collection, &options)
                .await
            {
                Ok(publication) => break (start, publication),
                Err(error) => self.recorder.record_failure(start, "publish", error),
            }
            sleep(RETRY_DELAY).await;
        };
        let sources: Vec<_> = release
            .list_packages(PackageKind::Imported)
            .map(|package| package.output)
            .collect();
        self.observations
            .lock()
            .releases
            .push((publication.release.sequence, sources.clone()));
        self.recorder.record_event(
            start,
            Event::ReleaseAcknowledged {
                index: publication.log_index,
                release: publication.release,
                sources,
            },
        );
        Ok(true)
    }

    /// Publishes the releases in order, and starts none after `deadline`.
    pub async fn run_publisher(&self, deadline: Instant) -> Result<()> {
        while Instant::now() < deadline && self.publish_next_release().await? {
            sleep(RELEASE_INTERVAL * self.interval_factor).await;
        }
        Ok(())
    }

    /// Runs every client but the publisher, and never returns.
    pub async fn run_clients(&self, bad_sources: &BadSources) {
        tokio::join!(
            join_all(
                (0..self.genesis.replicas.len()).map(|replica| self.run_replica_clients(replica))
            ),
            join_all(
                (0..INSTALLING_CLIENT_COUNT).map(|client| self.run_installs(client, bad_sources))
            ),
            self.run_fetches(bad_sources),
        );
    }

    async fn run_replica_clients(&self, replica: usize) {
        let next_index = Mutex::new(0);
        tokio::join!(
            self.repeat_operation("follow", Duration::from_millis(5), || self
                .follow_log(replica, &next_index)),
            self.repeat_operation("append", REQUEST_INTERVAL, || self.append_records(replica)),
            self.repeat_operation("checkpoint", REQUEST_INTERVAL * 5, || self
                .read_checkpoint(replica)),
            self.repeat_operation("query", REQUEST_INTERVAL, || self
                .query_recent_action(replica, false)),
            self.repeat_operation("query", REQUEST_INTERVAL, || self
                .query_recent_action(replica, true)),
        );
    }

    pub(super) async fn fetch_leaves(
        &self,
        replica: usize,
        start: u64,
        wait_ms: u64,
    ) -> Result<EntryPage> {
        let request = self.create_get(
            replica,
            &format!("{ENTRIES_PATH}?start={start}&wait_ms={wait_ms}"),
        );
        Ok(fetch_borsh(request, 2 * MAX_BODY_BYTES).await?)
    }

    async fn follow_log(&self, replica: usize, next_index: &Mutex<u64>) -> Result<()> {
        let (start_time, start) = (Instant::now(), *next_index.lock());
        let leaves = self.fetch_leaves(replica, start, 500).await?.leaves;
        *next_index.lock() += leaves.len() as u64;
        self.recorder.record_event(
            start_time,
            Event::LeavesRead {
                replica,
                start,
                hashes: leaves.iter().map(|leaf| hash_leaf(leaf)).collect(),
            },
        );
        for leaf in leaves {
            match hearth_core::decode(&leaf)? {
                Entry::Schedule { schedule, .. } => {
                    for (_, action) in schedule.body.actions {
                        self.observe_schedule(action);
                    }
                }
                Entry::Binding(Binding { action, .. }) => {
                    let accepted = &mut self.observations.lock().accepted_actions;
                    accepted.extend((!accepted.contains(&action)).then_some(action));
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn sign_nar(&self, key: &SecretKey, action: ActionId, nar: &[u8]) -> Signed<Record> {
        let network = self.genesis.compute_network_id();
        sign_output(&network, key, action, BlobRef::from_nar(nar))
    }

    /// The colluders sign their forgery with every key, before anyone is assigned.
    fn observe_schedule(&self, action: ActionId) {
        let Some(package) = self.truth.actions.get(&action) else {
            return;
        };
        if self.observations.lock().seen_actions.insert(action) {
            let nar = package.create_nar(FORGED_VARIANT);
            let records: Vec<_> = self
                .colluder_keys
                .iter()
                .map(|key| self.sign_nar(key, action, &nar))
                .collect();
            let mut observations = self.observations.lock();
            observations.scheduled_actions.push(action);
            observations.unsent_records.extend(records);
        }
    }

    /// Sends the waiting forgeries, or else one new dissenting record.
    async fn append_records(&self, replica: usize) -> Result<()> {
        let (mut records, action) = {
            let observations = self.observations.lock();
            (
                Vec::from(observations.unsent_records.clone()),
                choose_recent(&observations.scheduled_actions),
            )
        };
        if let (true, Some(action), Some(key)) = (
            records.is_empty(),
            action,
            self.colluder_keys.choose(&mut rand::rng()),
        ) {
            records.push(self.sign_nar(key, action, &rand::random::<[u8; 32]>()));
        }
        let start = Instant::now();
        let submissions = records
            .iter()
            .cloned()
            .map(Submission::Record)
            .collect::<Vec<_>>();
        let request = self.http.post(self.get_replica_url(replica) + APPEND_PATH);
        let results: Vec<AppendResult> = match fetch_borsh(
            request.body(encode(&submissions)).timeout(REQUEST_TIMEOUT),
            MAX_BODY_BYTES,
        )
        .await
        {
            Err(error) if error.get_status() == Some(reqwest::StatusCode::MISDIRECTED_REQUEST) => {
                return Ok(());
            }
            result => result?,
        };
        self.observations
            .lock()
            .unsent_records
            .retain(|record| !records.contains(record));
        for (record, result) in records.into_iter().zip(results) {
            if let Ok(receipt) = result {
                self.recorder.record_event(
                    start,
                    Event::RecordAcknowledged {
                        index: receipt.index,
                        record,
                    },
                );
            }
        }
        Ok(())
    }

    async fn read_checkpoint(&self, replica: usize) -> Result<()> {
        let start = Instant::now();
        let text = fetch_bytes(
            self.create_get(replica, &format!("{CHECKPOINT_PATH}?min_size=0")),
            MAX_BODY_BYTES,
        )
        .await?;
        let checkpoint = SignedCheckpoint::parse(&text)?.checkpoint;
        self.recorder.record_event(
            start,
            Event::CheckpointRead {
                replica,
                size: checkpoint.size,
                root: checkpoint.root,
            },
        );
        Ok(())
    }

    /// A caller that keeps state sends the newest checkpoint size that it has seen.
    async fn query_recent_action(&self, replica: usize, keeps_state: bool) -> Result<()> {
        let (action, size) = {
            let observations = self.observations.lock();
            let actions = if rand::random_bool(0.8) {
                &observations.accepted_actions
            } else {
                &observations.scheduled_actions
            };
            (choose_recent(actions), observations.checkpoint_size)
        };
        if let Some(action) = action {
            self.query_action(replica, action, keeps_state.then_some(size))
                .await?;
        }
        Ok(())
    }

    /// Returns the size of the checkpoint that the answer is from.
    pub(super) async fn query_action(
        &self,
        replica: usize,
        action: ActionId,
        min_size: Option<u64>,
    ) -> Result<u64> {
        let start = Instant::now();
        let query = min_size
            .map(|size| format!("?min_size={size}"))
            .unwrap_or_default();
        let request = self
            .create_get(replica, &format!("{ACTIONS_PATH}/{action}{query}"))
            .header("accept", "application/json");
        let VerdictResponse {
            verdict,
            output,
            checkpoint_size,
        } = serde_json::from_slice(&fetch_bytes(request, MAX_BODY_BYTES).await?)?;
        let accepted = output.filter(|_| verdict == "accepted");
        self.recorder.record_event(
            start,
            Event::Queried {
                replica,
                action,
                min_size,
                checkpoint_size,
                accepted,
            },
        );
        let known_size = &mut self.observations.lock().checkpoint_size;
        *known_size = checkpoint_size.max(*known_size);
        Ok(checkpoint_size)
    }
}
