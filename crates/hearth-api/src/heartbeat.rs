//! The schedulers' heartbeats. Every scheduler and every log replica relays them, so one cut link
//! hides no scheduler from another.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{NetworkId, PublicKey, Scheduler, Signable, Signed};
use parking_lot::Mutex;

/// `POST`, to a scheduler or a replica: `Signed<Heartbeat>` to the newest one of each scheduler.
pub const HEARTBEATS_PATH: &str = "/v1/heartbeats";

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// Strictly increasing for one scheduler, also across its restarts.
    pub sequence: u64,
    pub is_planner: bool,
    /// False while the node leaves the planner's role to a node with fewer stalled duties.
    pub is_eligible: bool,
    /// One bit for each duty that makes no progress. A more important duty has a higher bit.
    /// The upper four bits count the further mirrors that must answer for every blob to have a reachable holder.
    pub stalled_duties: u8,
    /// The machines that the node's planner knows to be online, and at least 1 if a builder has recently reached the node.
    /// A node that does not plan reports 2 if it refuses that builder because it cannot reach the planner.
    pub machine_count: u64,
}

impl Signable for Heartbeat {
    const DOMAIN: &'static str = "scheduler-heartbeat";
}

/// The newest heartbeat of each scheduler.
#[derive(Debug, Default)]
pub struct HeartbeatTable(Mutex<BTreeMap<PublicKey, Signed<Heartbeat>>>);

impl HeartbeatTable {
    /// Stores `heartbeat` if it is newer than the stored one and one of `schedulers` signed it.
    /// Returns that scheduler's index if so.
    pub fn insert_heartbeat(
        &self,
        network: &NetworkId,
        schedulers: &[Scheduler],
        heartbeat: &Signed<Heartbeat>,
    ) -> Option<usize> {
        let index = schedulers
            .iter()
            .position(|scheduler| scheduler.key == heartbeat.signer)?;
        let mut heartbeats = self.0.lock();
        let is_newer = heartbeats
            .get(&heartbeat.signer)
            .is_none_or(|stored| stored.body.sequence < heartbeat.body.sequence);
        (is_newer && heartbeat.verify(network).is_ok()).then(|| {
            heartbeats.insert(heartbeat.signer, heartbeat.clone());
            index
        })
    }

    pub fn list_heartbeats(&self, schedulers: &[Scheduler]) -> Vec<Signed<Heartbeat>> {
        let heartbeats = self.0.lock();
        schedulers
            .iter()
            .filter_map(|scheduler| heartbeats.get(&scheduler.key).cloned())
            .collect()
    }
}
