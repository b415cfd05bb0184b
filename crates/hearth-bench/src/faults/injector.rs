//! Injects faults. One sequence hits the log while another hits the other nodes and the builders.
//!
//! Any number of replicas may be down, but at most a minority has an unrecovered disk at a time.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::join_all;
use hearth_api::LogClient;
use hearth_api::log::{ReplicaStatus, STATUS_PATH};
use hearth_devnet::{Devnet, Node, Role, Signal};
use hearth_io::HttpClient;
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::disk::save_backup;
use super::fault::{Fault, FaultKind};
use super::fleet::Fleet;
use super::history::{Event, Recorder};
use super::links::Links;
use crate::network::fetch_status;

const FAULT_MS: Range<u64> = 200..3_000;
pub(super) const GAP_MS: Range<u64> = 100..1_200;
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct Injector {
    pub devnet: Mutex<Devnet>,
    pub links: Links,
    pub fleet: Arc<Fleet>,
    pub recorder: Arc<Recorder>,
    pub http: HttpClient,
    pub log: LogClient,
    /// Replicas whose disks were damaged and that have not been seen recovered since.
    pub damaged_replicas: Mutex<BTreeSet<usize>>,
}

impl Injector {
    pub(super) fn change_nodes(
        &self,
        indexes: &[usize],
        mut change: impl FnMut(&mut Node) -> Result<()>,
    ) -> Result<()> {
        block_in_place(|| {
            indexes
                .iter()
                .try_for_each(|index| change(&mut self.devnet.lock().nodes[*index]))
        })
    }

    /// Saves the state that a rollback returns to, as a crash at this moment would leave it.
    pub(super) fn save_backups(&self) -> Result<()> {
        let indexes: Vec<_> = (0..self.devnet.lock().nodes.len()).collect();
        self.change_nodes(&indexes, |node| {
            node.send_signal(Signal::STOP)?;
            // A thread can still be inside a rename, which fails the copy.
            let result = save_backup(&node.get_data_directory())
                .or_else(|_| save_backup(&node.get_data_directory()));
            node.send_signal(Signal::CONT).and(result)
        })
    }

    /// Records and restarts every node that ends by itself, as a service manager would.
    pub(super) async fn supervise_nodes(&self) -> Result<()> {
        loop {
            for node in &mut self.devnet.lock().nodes {
                if let Err(error) = node.check_running() {
                    self.recorder.record_event(
                        Instant::now(),
                        Event::NodeExited {
                            description: error.to_string(),
                        },
                    );
                    node.start()?;
                }
            }
            sleep(Duration::from_millis(500)).await;
        }
    }

    pub(super) async fn fetch_statuses(&self) -> Vec<Option<ReplicaStatus>> {
        let fetch = |url: String| fetch_status(&self.http, url + STATUS_PATH, STATUS_TIMEOUT);
        let urls: Vec<_> = self
            .devnet
            .lock()
            .genesis
            .replicas
            .iter()
            .map(|replica| replica.url.clone())
            .collect();
        join_all(urls.into_iter().map(fetch)).await
    }

    /// Injects faults into `roles` one after the other, starts none after `deadline`, and heals the last.
    pub(super) async fn inject_faults(
        &self,
        roles: &[Role],
        kinds: &[FaultKind],
        mut rng: StdRng,
        deadline: Instant,
    ) -> Result<()> {
        let is_applicable = |role, kind| match kind {
            FaultKind::Amnesia | FaultKind::Replacement => role == Role::Log,
            FaultKind::Pause | FaultKind::DiskDamage => role != Role::Builder,
            _ => true,
        };
        let pairs = roles
            .iter()
            .flat_map(|role| kinds.iter().map(|kind| (*role, *kind)));
        let mut pairs: Vec<_> = pairs
            .filter(|(role, kind)| is_applicable(*role, *kind))
            .collect();
        pairs.shuffle(&mut rng);
        for (role, kind) in pairs.into_iter().cycle() {
            if Instant::now() >= deadline {
                break;
            }
            sleep(Duration::from_millis(rng.random_range(GAP_MS))).await;
            let mut nodes = match role {
                Role::Builder => vec![self.devnet.lock().nodes.len()],
                _ => self.devnet.lock().list_indexes(role),
            };
            nodes.shuffle(&mut rng);
            if role == Role::Log {
                let statuses = self.fetch_statuses().await;
                let has_role = |index: usize, roles: &[&str]| {
                    statuses[index]
                        .as_ref()
                        .is_some_and(|status| roles.contains(&status.role.as_str()))
                };
                self.damaged_replicas
                    .lock()
                    .retain(|index| !has_role(*index, &["leader", "follower", "candidate"]));
                if rng.random_bool(0.7) {
                    nodes.sort_by_key(|index| !has_role(*index, &["leader"]));
                }
            }
            let duration = Duration::from_millis(rng.random_range(FAULT_MS));
            Fault {
                injector: self,
                role,
                nodes,
                duration,
                deadline,
                rng: &mut rng,
            }
            .run(kind)
            .await?;
        }
        Ok(())
    }
}
