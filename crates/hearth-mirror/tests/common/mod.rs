//! Real mirrors on loopback, following a log whose entries the test writes.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Query, Request, State};
use axum::http::StatusCode;
use axum::routing::get;
use hearth_api::log::{CHECKPOINT_PATH, CheckpointQuery, ENTRIES_PATH, EntriesQuery, EntryPage};
use hearth_blob::BlobDirectory;
use hearth_core::{
    ActionId, BlobRef, Charter, KeyIndex, Level, Outcome, Outputs, Recipe, Record, Scheduler,
    SecretKey, Signable, Signed,
};
use hearth_evidence::fixture::{TestLog, create_recipe, derive_key};
use hearth_io::{Borsh, CancellationToken, ClientOptions, HttpClient, Listener, build_client};
use hearth_mirror::{Config, Mirror};
use hearth_transfer::UploadAuthorization;
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tower::ServiceExt;

pub(crate) const OPERATOR_COUNT: u8 = 5;

type Log = watch::Sender<TestLog>;

pub(crate) struct Network {
    pub(crate) charter: Charter,
    pub(crate) http: HttpClient,
    /// What the log's only replica serves.
    pub(crate) log_blobs: BlobDirectory,
    pub(crate) directories: Vec<BlobDirectory>,
    pub(crate) stopped_status: Arc<Mutex<StatusCode>>,
    log: Log,
    pub(crate) configs: Vec<Config>,
    processes: Vec<ProcessSlot>,
    _root: tempfile::TempDir,
}

pub(crate) fn bind_listener() -> Listener {
    Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap()
}

pub(crate) fn get_key(number: u8) -> SecretKey {
    derive_key(&format!("builder-{number}"))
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

async fn wait_for_size(log: &Log, min_size: u64, wait_ms: u64) {
    let mut receiver = log.subscribe();
    let wait = async {
        drop(
            receiver
                .wait_for(|log| log.leaves.len() as u64 >= min_size)
                .await,
        )
    };
    let _ = tokio::time::timeout(Duration::from_millis(wait_ms), wait).await;
}

async fn serve_entries(
    State(log): State<Log>,
    Query(query): Query<EntriesQuery>,
) -> Borsh<EntryPage> {
    wait_for_size(&log, query.start + 1, query.wait_ms).await;
    let leaves = &log.borrow().leaves;
    Borsh(EntryPage {
        log_size: leaves.len() as u64,
        leaves: leaves[query.start as usize..].to_vec(),
    })
}

async fn serve_checkpoint(State(log): State<Log>, Query(query): Query<CheckpointQuery>) -> String {
    wait_for_size(&log, query.min_size.unwrap_or(0), query.wait_ms).await;
    log.borrow().sign_checkpoint().to_string()
}

/// A mirror with a runtime of its own, so that dropping it ends every task.
struct MirrorProcess {
    router: Router,
    runtime: Runtime,
}

type ProcessSlot = Arc<Mutex<Option<MirrorProcess>>>;

impl MirrorProcess {
    fn start(config: &Config) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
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

/// Keeps a mirror's port bound across restarts. It answers `stopped_status` while the mirror is stopped.
fn create_forwarding_router(slot: ProcessSlot, stopped_status: Arc<Mutex<StatusCode>>) -> Router {
    Router::new().fallback(async move |request: Request| {
        let task = slot.lock().as_ref().map(|process| {
            process
                .runtime
                .spawn(process.router.clone().oneshot(request))
        });
        let status = *stopped_status.lock();
        task.ok_or(status)?
            .await
            .map_err(|_| StatusCode::BAD_GATEWAY)
    })
}

pub(crate) fn append_vote(log: &mut TestLog, key_number: u8, action: ActionId, outputs: Outputs) {
    log.append_record(
        KeyIndex(key_number.into()),
        Record::new(action, Level::Base, Outcome::Success { outputs }),
    );
}

/// Schedules `recipe` of the latest release, and has every operator but the last vouch for `outputs`.
pub(crate) fn bind_outputs(log: &mut TestLog, recipe: &Recipe, outputs: Outputs) -> ActionId {
    let action = log.schedule_recipe(recipe);
    (0..OPERATOR_COUNT - 1).for_each(|number| append_vote(log, number, action, outputs.clone()));
    action
}

impl Drop for Network {
    fn drop(&mut self) {
        self.processes.iter().for_each(MirrorProcess::stop);
    }
}

impl Network {
    /// Operator `n` has key `n`, and the scheduler has key 100.
    pub(crate) async fn start(mirror_count: usize, max_unbound_bytes: u64) -> Self {
        Self::start_with(mirror_count, |config| {
            config.max_unbound_bytes = Some(max_unbound_bytes)
        })
        .await
    }

    pub(crate) async fn start_with(mirror_count: usize, configure: impl Fn(&mut Config)) -> Self {
        let root = tempfile::tempdir().unwrap();
        let log_listener = bind_listener();
        let listeners = Vec::from_iter((0..mirror_count).map(|_| bind_listener()));
        let log = TestLog::with_genesis(OPERATOR_COUNT.into(), |genesis| {
            genesis.replicas.truncate(1);
            genesis.replicas[0].url = log_listener.get_url();
            genesis.services.mirror_urls = listeners.iter().map(Listener::get_url).collect();
            genesis.services.schedulers.push(Scheduler {
                url: log_listener.get_url() + "/scheduler",
                key: get_key(100).public_key(),
            });
        });
        let charter = log.genesis.clone();
        let log = Log::new(log);
        let get_path = |name: &str| -> PathBuf { root.path().join(name) };
        std::fs::write(
            get_path("trust.toml"),
            hearth_api::format_trust_file(&charter),
        )
        .unwrap();
        let log_blobs =
            BlobDirectory::open(get_path("log"), hearth_blob::Durability::Unsynced).unwrap();
        let log_router = Router::new()
            .route(ENTRIES_PATH, get(serve_entries))
            .route(CHECKPOINT_PATH, get(serve_checkpoint))
            .with_state(log.clone())
            .merge(
                hearth_transfer::server::BlobServer::new(log_blobs.clone(), 0, Arc::new(()))
                    .create_router(),
            );
        tokio::spawn(log_listener.serve(log_router, CancellationToken::new()));
        let mut directories = Vec::new();
        let mut configs = Vec::new();
        let mut processes = Vec::new();
        let stopped_status = Arc::new(Mutex::new(StatusCode::BAD_GATEWAY));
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
                create_forwarding_router(process.clone(), stopped_status.clone()),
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
            stopped_status,
            log,
            configs,
            processes,
            _root: root,
        };
        network.update_log(|_| ()).await;
        network
    }

    pub(crate) fn stop_mirror(&self, index: usize) {
        MirrorProcess::stop(&self.processes[index]);
    }

    pub(crate) fn start_mirror(&self, index: usize) {
        *self.processes[index].lock() = Some(MirrorProcess::start(&self.configs[index]));
    }

    pub(crate) fn get_router(&self, index: usize) -> Router {
        self.processes[index]
            .lock()
            .as_ref()
            .unwrap()
            .router
            .clone()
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

    pub(crate) fn sign_upload(&self, key_number: u8, blob: BlobRef) -> UploadAuthorization {
        UploadAuthorization::sign(
            &self.charter.compute_network_id(),
            &get_key(key_number),
            blob,
        )
    }

    /// Returns once every running mirror has applied the entries that `append` adds.
    pub(crate) async fn update_log<T>(&self, append: impl FnOnce(&mut TestLog) -> T) -> T {
        let mut result = None;
        self.log.send_modify(|log| result = Some(append(log)));
        let expected_line = format!(
            "hearth_mirror_log_size {}\n",
            self.log.borrow().leaves.len()
        );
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
        result.unwrap()
    }

    /// Binds `output` for the only package of a new release.
    pub(crate) async fn bind_output(&self, output: BlobRef) -> ActionId {
        let recipe = create_recipe(&format!("package-{:.16}", output.id), &[]);
        self.update_log(|log| {
            log.publish_release(std::slice::from_ref(&recipe));
            bind_outputs(log, &recipe, output.into())
        })
        .await
    }

    pub(crate) fn count_intact_copies(&self, blob: BlobRef) -> usize {
        self.directories
            .iter()
            .filter(|directory| directory.verify(blob.id).is_ok())
            .count()
    }
}
