//! Real mirrors on loopback, following a log whose entries the test writes.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Query, Request, State};
use axum::http::StatusCode;
use axum::routing::get;
use hearth_api::log::{ENTRIES_PATH, EntriesQuery, EntryPage};
use hearth_blob::BlobDirectory;
use hearth_core::{
    ActionId, BlobRef, Charter, Delegation, DrawPolicy, Entry, Evidence, KeyIndex, LoggedRecord,
    OperatorId, Outcome, Quorum, Record, Replica, Scheduler, SecretKey, Seed, Services, Signable,
    Signed, Standing, VrfKey,
};
use hearth_io::{Borsh, CancellationToken, ClientOptions, Listener, build_client};
use hearth_mirror::{Config, Mirror};
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tower::ServiceExt;

type Leaves = watch::Sender<Vec<Vec<u8>>>;

pub(crate) struct Network {
    pub(crate) charter: Charter,
    pub(crate) http: reqwest::Client,
    /// What the log's only replica serves.
    pub(crate) log_blobs: BlobDirectory,
    pub(crate) directories: Vec<BlobDirectory>,
    leaves: Leaves,
    configs: Vec<Config>,
    processes: Vec<ProcessSlot>,
    _root: tempfile::TempDir,
}

pub(crate) fn bind_listener() -> Listener {
    Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap()
}

pub(crate) fn get_key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

/// Polls `condition`. The limit only keeps a broken test from hanging.
pub(crate) async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), poll)
        .await
        .expect("the condition never held");
}

async fn serve_entries(
    State(leaves): State<Leaves>,
    Query(query): Query<EntriesQuery>,
) -> Borsh<EntryPage> {
    let (mut receiver, start) = (leaves.subscribe(), query.start as usize);
    let wait = async { drop(receiver.wait_for(|leaves| leaves.len() > start).await) };
    let _ = tokio::time::timeout(Duration::from_millis(query.wait_ms), wait).await;
    let leaves = leaves.borrow();
    Borsh(EntryPage {
        log_size: leaves.len() as u64,
        leaves: leaves[start..].to_vec(),
    })
}

/// A mirror with a runtime of its own, so that dropping it ends every task.
struct MirrorProcess {
    router: Router,
    runtime: Runtime,
}

type ProcessSlot = Arc<Mutex<Option<MirrorProcess>>>;

impl MirrorProcess {
    fn start(config: &Config) -> Self {
        let runtime = (tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build())
        .unwrap();
        let mirror = Mirror::open(config.clone()).unwrap();
        let router = mirror.create_router();
        runtime.spawn(mirror.run_tasks(CancellationToken::new()));
        Self { router, runtime }
    }

    fn stop(slot: &ProcessSlot) {
        let process = slot.lock().take();
        std::thread::spawn(|| drop(process)).join().unwrap();
    }
}

/// Keeps a mirror's port bound across restarts. It answers 502 while the mirror is stopped.
fn create_forwarding_router(slot: ProcessSlot) -> Router {
    Router::new().fallback(async move |request: Request| {
        let task = (slot.lock().as_ref()).map(|process| {
            process
                .runtime
                .spawn(process.router.clone().oneshot(request))
        });
        (task.ok_or(StatusCode::BAD_GATEWAY)?.await).map_err(|_| StatusCode::BAD_GATEWAY)
    })
}

impl Drop for Network {
    fn drop(&mut self) {
        self.processes.iter().for_each(MirrorProcess::stop);
    }
}

impl Network {
    /// Keys 0 and 1 are delegated to operators 0 and 1. Key 100 holds every other role.
    pub(crate) async fn start(mirror_count: usize, max_unbound_bytes: u64) -> Self {
        Self::start_with(mirror_count, |config| {
            config.max_unbound_bytes = Some(max_unbound_bytes)
        })
        .await
    }

    pub(crate) async fn start_with(mirror_count: usize, configure: impl Fn(&mut Config)) -> Self {
        let (root, log_listener) = (tempfile::tempdir().unwrap(), bind_listener());
        let listeners = Vec::from_iter((0..mirror_count).map(|_| bind_listener()));
        let key = get_key(100).public_key();
        let charter = Charter {
            origin: "test".into(),
            sequence: 0,
            curators: Quorum {
                threshold: 1,
                keys: [key].into(),
            },
            channels: Default::default(),
            replicas: vec![Replica {
                id: 1,
                url: log_listener.get_url(),
                key,
                cosigner_key: key,
                vrf_key: VrfKey(std::array::from_fn(|index| if index == 0 { 4 } else { 0 })),
            }],
            services: Services {
                mirror_urls: listeners.iter().map(Listener::get_url).collect(),
                schedulers: vec![Scheduler {
                    url: "http://127.0.0.1:1".into(),
                    key,
                }],
                target_policy: DrawPolicy::DEFAULT,
            },
        };
        let get_path = |name: &str| -> PathBuf { root.path().join(name) };
        std::fs::write(
            get_path("trust.toml"),
            hearth_api::format_trust_file(&charter),
        )
        .unwrap();
        let log_blobs =
            BlobDirectory::open(get_path("log"), hearth_blob::Durability::Unsynced).unwrap();
        let leaves = Leaves::default();
        let log_router = (Router::new()
            .route(ENTRIES_PATH, get(serve_entries))
            .with_state(leaves.clone()))
        .merge(
            hearth_fetch::server::BlobServer::new(log_blobs.clone(), 0, Arc::new(()))
                .create_router(),
        );
        tokio::spawn(log_listener.serve(log_router, CancellationToken::new()));
        let (mut directories, mut configs, mut processes) = (Vec::new(), Vec::new(), Vec::new());
        for (index, listener) in listeners.into_iter().enumerate() {
            let data_directory = get_path(&format!("mirror-{index}"));
            directories.push(BlobDirectory::open_read_only(&data_directory));
            let mut config = Config {
                url: Some(listener.get_url()),
                memory_cache_bytes: 0,
                ..Config::new(
                    listener.get_address(),
                    data_directory,
                    get_path("trust.toml"),
                )
            };
            configure(&mut config);
            let process = Arc::new(Mutex::new(Some(MirrorProcess::start(&config))));
            tokio::spawn(listener.serve(
                create_forwarding_router(process.clone()),
                CancellationToken::new(),
            ));
            processes.push(process);
            configs.push(config);
        }
        let http = build_client(&ClientOptions::default()).unwrap();
        let network = Self {
            charter,
            http,
            log_blobs,
            directories,
            leaves,
            configs,
            processes,
            _root: root,
        };
        network
            .append_entry(Entry::Genesis(Box::new(network.charter.clone())))
            .await;
        for number in 0..2 {
            let body = Delegation {
                operator: OperatorId(number.into()),
                key: get_key(number).public_key(),
            };
            let delegation = network.sign(100, body);
            network
                .append_entry(Entry::Delegation {
                    delegation,
                    key_index: KeyIndex(number.into()),
                })
                .await;
        }
        network
    }

    pub(crate) fn stop_mirror(&self, index: usize) {
        MirrorProcess::stop(&self.processes[index]);
    }

    pub(crate) fn start_mirror(&self, index: usize) {
        *self.processes[index].lock() = Some(MirrorProcess::start(&self.configs[index]));
    }

    /// Returns the body of a `GET`, whatever its status.
    pub(crate) async fn fetch_text(&self, mirror_index: usize, path: &str) -> String {
        let response = self.http.get(self.get_url(mirror_index, path)).send().await;
        response.unwrap().text().await.unwrap()
    }

    pub(crate) fn get_url(&self, mirror_index: usize, path: &str) -> String {
        [&self.charter.services.mirror_urls[mirror_index], path].concat()
    }

    pub(crate) fn sign<T: Signable>(&self, key_number: u8, body: T) -> Signed<T> {
        Signed::new(
            &self.charter.compute_network_id(),
            &get_key(key_number),
            body,
        )
    }

    pub(crate) fn sign_record(&self, key_number: u8, output: BlobRef) -> Signed<Record> {
        self.sign(
            key_number,
            Record {
                action: ActionId(output.id.0),
                outcome: Outcome::Success { output },
            },
        )
    }

    /// Returns once every running mirror has applied the entry.
    pub(crate) async fn append_entry(&self, entry: Entry) {
        self.leaves
            .send_modify(|leaves| leaves.push(hearth_core::encode(&entry)));
        let expected_line = format!("hearth_mirror_log_size {}\n", self.leaves.borrow().len());
        for index in 0..self.directories.len() {
            wait_until(async || {
                self.processes[index].lock().is_none()
                    || self
                        .fetch_text(index, "/metrics")
                        .await
                        .contains(&expected_line)
            })
            .await;
        }
    }

    pub(crate) async fn bind_output(&self, output: BlobRef) {
        let (action, seed) = (ActionId(output.id.0), Seed([0; 32]));
        self.append_entry(Entry::Evidence(Evidence {
            action,
            output,
            seed,
            roster_sequence: 0,
            witnesses: Vec::new(),
        }))
        .await;
    }

    /// Logs the vote of the operator of `key_number` for `output`.
    pub(crate) async fn append_vote(&self, key_number: u8, action: ActionId, output: BlobRef) {
        let record = Record {
            action,
            outcome: Outcome::Success { output },
        };
        self.append_entry(Entry::Record(LoggedRecord {
            record,
            key_index: KeyIndex(key_number.into()),
            signature: self.sign(key_number, record).signature,
            operator: OperatorId(key_number.into()),
            standing: Standing::Vouches,
            schedule_index: 0,
        }))
        .await;
    }

    pub(crate) fn count_intact_copies(&self, blob: BlobRef) -> usize {
        self.directories
            .iter()
            .filter(|directory| directory.verify(blob.id).is_ok())
            .count()
    }
}
