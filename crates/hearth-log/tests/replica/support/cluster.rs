//! Replicas in one process, on loopback sockets and real directories.

use std::path::PathBuf;
use std::time::Duration;

use hearth_api::log::{ReplicaStatus, STATUS_PATH};
use hearth_api::{LogClient, format_trust_file};
use hearth_io::{CancellationToken, ClientOptions, HttpClient, build_client};
use hearth_log::{Config, Options};
use hearth_tlog::SignedCheckpoint;
use tokio::task::JoinHandle;

use super::{Network, create_key};

const TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) async fn wait_until<T>(
    description: &str,
    mut check: impl AsyncFnMut() -> Option<T>,
) -> T {
    let poll = async {
        loop {
            match check().await {
                Some(value) => return value,
                None => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    };
    tokio::time::timeout(TIMEOUT, poll)
        .await
        .unwrap_or_else(|_| panic!("timed out waiting for {description}"))
}

type RunningReplica = (CancellationToken, JoinHandle<anyhow::Result<()>>);

pub(crate) struct Cluster {
    pub network: Network,
    pub log: LogClient,
    pub http: HttpClient,
    /// Twice as many as the genesis replicas, for replacements.
    pub urls: Vec<String>,
    pub options: Options,
    replicas: Vec<Option<RunningReplica>>,
    /// Bound but not listening, which keeps other sockets off the ports while a replica is down.
    _reservations: Vec<tokio::net::TcpSocket>,
    directory: tempfile::TempDir,
}

impl Cluster {
    pub(crate) async fn start(replica_count: usize, options: Options) -> Self {
        let reserve_port = |_| {
            let socket = tokio::net::TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).unwrap();
            socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
            socket
        };
        let reservations: Vec<_> = (0..2 * replica_count).map(reserve_port).collect();
        let urls: Vec<_> = reservations
            .iter()
            .map(|socket| format!("http://{}", socket.local_addr().unwrap()))
            .collect();
        let network = Network::new(&urls[..replica_count]);
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(
            directory.path().join("trust.toml"),
            format_trust_file(&network.genesis),
        )
        .unwrap();
        for index in 0..2 * replica_count {
            let path = directory.path().join(format!("{index}.key"));
            hearth_io::key_file::write_key_file(&path, &create_key("replica", index as u32))
                .unwrap();
        }
        let http = build_client(&ClientOptions::default()).unwrap();
        let log = LogClient::new(http.clone(), &network.genesis, Default::default())
            .with_timeout(TIMEOUT);
        let replicas = urls.iter().map(|_| None).collect();
        let mut cluster = Self {
            network,
            log,
            http,
            urls,
            options,
            replicas,
            _reservations: reservations,
            directory,
        };
        for index in 0..replica_count {
            let layout = hearth_log::Layout::new(&cluster.get_data_directory(index));
            layout.write_founding_marker().unwrap();
            cluster.start_replica(index);
        }
        cluster
    }

    pub(crate) fn get_data_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(index.to_string())
    }

    pub(crate) fn get_config(&self, index: usize) -> Config {
        Config {
            listen: self.urls[index]
                .trim_start_matches("http://")
                .parse()
                .unwrap(),
            tls: None,
            data_directory: self.get_data_directory(index),
            trust_file: self.directory.path().join("trust.toml"),
            key_file: self.directory.path().join(format!("{index}.key")),
            url_overrides: Default::default(),
            options: self.options.clone(),
        }
    }

    pub(crate) fn start_replica(&mut self, index: usize) {
        let config = self.get_config(index);
        let shutdown = CancellationToken::new();
        self.replicas[index] = Some((
            shutdown.clone(),
            tokio::spawn(hearth_log::run(config, shutdown)),
        ));
    }

    pub(crate) async fn stop_replica(&mut self, index: usize) {
        if let Some((shutdown, task)) = self.replicas[index].take() {
            shutdown.cancel();
            task.await.unwrap().unwrap();
        }
    }

    pub(crate) async fn wait_for_failure(&mut self, index: usize) -> anyhow::Error {
        let (_, task) = self.replicas[index].take().unwrap();
        let result = tokio::time::timeout(TIMEOUT, task).await;
        result
            .expect("the replica keeps running")
            .unwrap()
            .unwrap_err()
    }

    pub(crate) async fn stop(&mut self) {
        self.replicas
            .iter()
            .flatten()
            .for_each(|(shutdown, _)| shutdown.cancel());
        for index in 0..self.replicas.len() {
            self.stop_replica(index).await;
        }
    }

    /// Returns the body of a successful response from one replica.
    pub(crate) async fn get(
        &self,
        index: usize,
        path: &str,
    ) -> Result<bytes::Bytes, hearth_io::RequestError> {
        let request = self
            .http
            .get(format!("{}{path}", self.urls[index]))
            .header("accept", "application/json");
        hearth_io::wire::fetch_bytes(request, 1 << 26).await
    }

    pub(crate) async fn find_leader(&self) -> usize {
        let find = async || {
            for index in 0..self.urls.len() {
                let Ok(body) = self.get(index, STATUS_PATH).await else {
                    continue;
                };
                if serde_json::from_slice::<ReplicaStatus>(&body).unwrap().role == "leader" {
                    return Some(index);
                }
            }
            None
        };
        wait_until("a leader", find).await
    }

    /// Reads one replica's checkpoint linearizably.
    pub(crate) async fn fetch_checkpoint(&self, index: usize) -> SignedCheckpoint {
        SignedCheckpoint::parse(
            &wait_until("a checkpoint", async || {
                self.get(index, "/checkpoint").await.ok()
            })
            .await,
        )
        .unwrap()
    }

    pub(crate) async fn wait_for_verdict(&self, index: usize, action: u32, expected: &str) {
        wait_until(expected, async || {
            (self.fetch_verdict(index, action).await? == expected).then_some(())
        })
        .await;
    }

    pub(crate) async fn fetch_verdict(&self, index: usize, action: u32) -> Option<String> {
        let body = self
            .get(index, &format!("/v1/actions/{}", super::get_action(action)))
            .await
            .ok()?;
        Some(
            serde_json::from_slice::<serde_json::Value>(&body).unwrap()["verdict"]
                .as_str()
                .unwrap()
                .to_owned(),
        )
    }

    /// Schedules `actions` and has three operators vouch for each.
    pub(crate) async fn accept_actions(&self, actions: std::ops::Range<u32>) {
        let network = &self.network;
        let records = actions.clone().flat_map(|action| {
            (0..3).map(move |builder| {
                network.create_record(builder, action, super::create_success(action))
            })
        });
        let submissions: Vec<_> = [network.create_schedule(actions)]
            .into_iter()
            .chain(records)
            .collect();
        self.append_all(&submissions).await;
    }

    pub(crate) async fn append_all(&self, submissions: &[hearth_core::Submission]) {
        for result in self.log.append_batch(submissions).await.unwrap() {
            result.unwrap();
        }
    }
}
