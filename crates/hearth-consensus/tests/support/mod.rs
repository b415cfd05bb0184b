//! A group of replicas in one process, on loopback sockets and real directories.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::{ConnectInfo, Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use bytes::Bytes;
use futures::StreamExt;
use hearth_consensus::{Command, Config, Consensus, Member, Role, StateMachine};
use hearth_core::{NetworkId, SecretKey};
use hearth_io::{CancellationToken, Listener, ServerLimits};
use parking_lot::Mutex;
use tokio::net::TcpSocket;
use tokio::task::JoinHandle;

const TIMEOUT: Duration = Duration::from_secs(60);
/// A command with this prefix lists the desired replica ids, one per byte.
pub(crate) const MEMBERS_PREFIX: &[u8] = b"members:";

struct Recorder {
    commands: Arc<Mutex<Vec<Bytes>>>,
    max_batch_length: Arc<AtomicUsize>,
    is_slow: Arc<AtomicBool>,
    all_members: Vec<Member>,
    member_ids: Vec<u8>,
}

impl StateMachine for Recorder {
    fn get_applied_index(&self) -> u64 {
        0
    }

    fn apply(&mut self, commands: &[Command]) -> anyhow::Result<Vec<Bytes>> {
        self.max_batch_length.fetch_max(commands.len(), Relaxed);
        if self.is_slow.load(Relaxed) {
            std::thread::sleep(Duration::from_millis(450));
        }
        for command in commands {
            if let Some(ids) = command.bytes.strip_prefix(MEMBERS_PREFIX) {
                self.member_ids = ids.to_vec();
            }
            self.commands.lock().push(command.bytes.clone());
        }
        Ok(commands
            .iter()
            .map(|command| command.bytes.clone())
            .collect())
    }

    fn get_members(&self) -> Vec<Member> {
        self.member_ids
            .iter()
            .map(|id| self.all_members[usize::from(*id)].clone())
            .collect()
    }
}

pub(crate) struct Replica {
    pub consensus: Consensus,
    pub commands: Arc<Mutex<Vec<Bytes>>>,
    pub max_batch_length: Arc<AtomicUsize>,
    /// Makes applying take as long as on a disk with 20 operations a second.
    pub is_slow: Arc<AtomicBool>,
    /// Makes every incoming request fail, while outgoing ones work.
    pub is_unreachable: Arc<AtomicBool>,
    /// It handles the requests of these replicas, and never responds.
    pub unanswered_ids: Arc<Mutex<Vec<u64>>>,
    /// Limits each incoming request to 20 kB/s.
    pub has_slow_link: Arc<AtomicBool>,
    /// The source of each incoming connection.
    pub peer_addresses: Arc<Mutex<BTreeSet<SocketAddr>>>,
    pub task: JoinHandle<anyhow::Result<()>>,
    shutdown: CancellationToken,
}

pub(crate) struct Group {
    pub replicas: BTreeMap<u64, Replica>,
    pub members: Vec<Member>,
    /// That of the replicas that start from now on.
    pub group_id: NetworkId,
    genesis_count: u8,
    /// Bound but not listening, which keeps a stopped replica's port from other processes.
    reservations: Vec<TcpSocket>,
    root: tempfile::TempDir,
}

pub(crate) async fn wait_until(description: &str, mut is_done: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done().await {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

async fn inject_link_faults(
    State((is_unreachable, has_slow_link)): State<(Arc<AtomicBool>, Arc<AtomicBool>)>,
    request: Request,
) -> Result<Request, StatusCode> {
    if is_unreachable.load(Relaxed) {
        return Err(StatusCode::BAD_GATEWAY);
    } else if !has_slow_link.load(Relaxed) {
        return Ok(request);
    }
    let (parts, body) = request.into_parts();
    let bytes = axum::body::to_bytes(body, usize::MAX)
        .await
        .map_err(|_| StatusCode::BAD_GATEWAY)?;
    let packets = Vec::from_iter(bytes.chunks(1_000).map(<[u8]>::to_vec));
    let packets = futures::stream::iter(packets).then(async |packet| {
        tokio::time::sleep(Duration::from_micros(50) * packet.len() as u32).await;
        std::io::Result::Ok(packet)
    });
    Ok(Request::from_parts(parts, Body::from_stream(packets)))
}

async fn drop_response(
    State(unanswered_ids): State<Arc<Mutex<Vec<u64>>>>,
    headers: HeaderMap,
    response: Response,
) -> Response {
    // The credential starts with the low byte of the sender's id.
    let (_, credential) = headers["authorization"]
        .to_str()
        .unwrap()
        .split_once(' ')
        .unwrap();
    let sender_id = u64::from_str_radix(&credential[..2], 16).unwrap();
    if unanswered_ids.lock().contains(&sender_id) {
        std::future::pending::<()>().await;
    }
    response
}

impl Group {
    /// Starts replicas `0..genesis_count`, and prepares two more that can join later.
    pub(crate) fn start(genesis_count: u8) -> Self {
        let _ = tracing_subscriber::fmt()
            .with_env_filter(tracing_subscriber::EnvFilter::from_default_env())
            .with_test_writer()
            .try_init();
        let mut group = Self {
            replicas: BTreeMap::new(),
            members: Vec::new(),
            group_id: NetworkId([7; 32]),
            genesis_count,
            reservations: Vec::new(),
            root: tempfile::tempdir().unwrap(),
        };
        for id in 0..genesis_count + 2 {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).unwrap();
            socket.bind(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
            let url = format!("http://{}", socket.local_addr().unwrap());
            group.members.push(Member {
                id: id.into(),
                url,
                key: SecretKey::from_seed([id; 32]).public_key(),
            });
            group.reservations.push(socket);
        }
        for id in 0..u64::from(genesis_count) {
            hearth_consensus::write_founding_marker(&group.get_directory(id)).unwrap();
            group.start_replica(id);
        }
        group
    }

    pub(crate) fn get_directory(&self, id: u64) -> PathBuf {
        self.root.path().join(id.to_string())
    }

    pub(crate) fn start_replica(&mut self, id: u64) {
        let consensus = Consensus::open(Config {
            directory: self.get_directory(id),
            group_id: self.group_id,
            id,
            key: SecretKey::from_seed([id as u8; 32]),
            genesis_members: self.members[..self.genesis_count.into()].to_vec(),
            known_members: Vec::new(),
            url_overrides: BTreeMap::new(),
        })
        .unwrap();
        let limits = ServerLimits {
            shutdown_timeout: Duration::ZERO,
            max_persistent_connections: 0,
            ..ServerLimits::default()
        };
        let listener = Listener::bind(self.reservations[id as usize].local_addr().unwrap(), None)
            .unwrap()
            .with_limits(limits);
        let router = consensus.create_router(|sender_id, bytes| async move {
            Ok([&[sender_id as u8], &bytes[..]].concat().into())
        });
        let (is_unreachable, has_slow_link) = <(Arc<AtomicBool>, Arc<AtomicBool>)>::default();
        let faults = (is_unreachable.clone(), has_slow_link.clone());
        let router = router.layer(axum::middleware::map_request_with_state(
            faults,
            inject_link_faults,
        ));
        let unanswered_ids = Arc::<Mutex<Vec<u64>>>::default();
        let router = router.layer(axum::middleware::map_response_with_state(
            unanswered_ids.clone(),
            drop_response,
        ));
        let peer_addresses = Arc::<Mutex<BTreeSet<SocketAddr>>>::default();
        let router = router.layer(axum::middleware::map_request_with_state(
            peer_addresses.clone(),
            record_address,
        ));
        let commands = Arc::<Mutex<Vec<Bytes>>>::default();
        let shutdown = CancellationToken::new();
        let max_batch_length = Arc::<AtomicUsize>::default();
        let is_slow = Arc::<AtomicBool>::default();
        let recorder = Recorder {
            is_slow: is_slow.clone(),
            max_batch_length: max_batch_length.clone(),
            commands: commands.clone(),
            all_members: self.members.clone(),
            member_ids: (0..self.genesis_count).collect(),
        };
        let node = consensus.clone();
        let token = shutdown.clone();
        let task = tokio::spawn(async move {
            let run = async {
                let _guard = token.drop_guard_ref();
                let Some(recovered) = token
                    .run_until_cancelled(node.recover(0, Instant::now()))
                    .await
                else {
                    return Ok(());
                };
                node.run(recovered?, recorder, token.clone()).await
            };
            tokio::join!(run, listener.serve(router, token.clone())).0
        });
        self.replicas.insert(
            id,
            Replica {
                consensus,
                commands,
                max_batch_length,
                is_slow,
                is_unreachable,
                unanswered_ids,
                has_slow_link,
                peer_addresses,
                task,
                shutdown,
            },
        );
    }

    pub(crate) async fn stop_replica(&mut self, id: u64) -> anyhow::Result<()> {
        let Replica {
            shutdown,
            task,
            consensus,
            ..
        } = self.replicas.remove(&id).unwrap();
        drop(consensus);
        shutdown.cancel();
        let result = task.await.unwrap();
        let directory = self.get_directory(id);
        wait_until("the directory is unlocked", async || {
            hearth_io::fs::DirectoryLock::try_acquire(&directory).is_ok()
        })
        .await;
        result
    }

    pub(crate) async fn wait_for_leader(&self) -> u64 {
        let mut leader_id = 0;
        wait_until("a leader is confirmed", async || {
            for (id, replica) in &self.replicas {
                if replica.consensus.get_status().role == Role::Leader
                    && replica.consensus.wait_for_read_barrier().await.is_ok()
                {
                    leader_id = *id;
                    return true;
                }
            }
            false
        })
        .await;
        leader_id
    }

    /// Retries until `command` is acknowledged, so it can be applied more than once.
    pub(crate) async fn commit(&self, command: impl Into<Bytes>) {
        let command = command.into();
        wait_until("the command commits", async || {
            let result = self.replicas[&self.wait_for_leader().await]
                .consensus
                .propose(command.clone())
                .await;
            result
                .inspect(|applied| assert_eq!(applied.output, command))
                .is_ok()
        })
        .await;
    }
}

async fn record_address(
    State(addresses): State<Arc<Mutex<BTreeSet<SocketAddr>>>>,
    ConnectInfo(address): ConnectInfo<SocketAddr>,
    request: Request,
) -> Request {
    addresses.lock().insert(address);
    request
}
