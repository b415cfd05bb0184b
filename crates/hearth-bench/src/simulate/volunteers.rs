//! The model of volunteers' caches, with the product's order of attempts.
//!
//! A run chooses the source of every input when it starts. A cache has room for all that it is asked
//! for, and fills each blob in one piece.

use foldhash::{HashMap, HashSet};
use hearth_core::KeyIndex;
use hearth_planner::Millis;
use hearth_transfer::{
    CacheIdentity, CacheOrder, MAX_CACHE_ATTEMPT_COUNT, MAX_CACHE_REQUEST_COUNT, PlacementKey,
};
use rand::seq::IndexedRandom;

use super::builder::truncate_id;
use super::transfer::{CHUNK_BYTES, PendingInput};
use super::world::World;
use crate::link::Direction;
use crate::workload::SourceBehaviour;

/// How long a real reader waits for a silent cache.
const SILENCE_TIMEOUT_MS: Millis = 1_000;

struct Volunteer {
    key: KeyIndex,
    behaviour: SourceBehaviour,
    /// When the cache has each download, by [`truncate_id`] and size. A delta is one of its own.
    ready_times: HashMap<(u64, u64), Millis>,
}

#[derive(Default)]
pub(super) struct Volunteers {
    caches: Vec<Volunteer>,
    identities: Vec<CacheIdentity>,
    orders: HashMap<u64, std::sync::Arc<CacheOrder>>,
    /// The outputs of the setup phase, which the first two caches of their order hold.
    setup_blobs: std::collections::HashSet<u64>,
    /// Each machine and faulty cache that it has tried. It then skips that cache.
    demotions: HashSet<(KeyIndex, usize)>,
}

impl World<'_> {
    /// Call it when the setup phase has ended.
    pub(super) fn start_volunteers(&mut self) {
        let keys = self.log.state.get_registry().get_keys();
        for (key, (_, machine)) in keys.iter().zip(self.workload.fleet.list_machines()) {
            if machine.serves_cache {
                self.volunteers
                    .identities
                    .push(CacheIdentity::new(&key.key, key.operator));
                self.volunteers.caches.push(Volunteer {
                    key: key.index,
                    behaviour: machine.cache_behaviour,
                    ready_times: HashMap::default(),
                });
            }
        }
        self.volunteers.setup_blobs = self.mirrors.stored_blobs.clone();
    }

    /// Sets the source of a download of `byte_count` bytes, and when that source can start it.
    pub(super) fn choose_source(
        &mut self,
        reader: KeyIndex,
        input: &mut PendingInput,
        byte_count: u64,
    ) {
        if self.volunteers.caches.is_empty() || !self.mirrors.has_blob(&input.blob.id) {
            return;
        }
        let Volunteers {
            orders, identities, ..
        } = &mut self.volunteers;
        let order = orders
            .entry(input.name_hash)
            .or_insert_with(|| CacheOrder::new(identities, PlacementKey(input.name_hash)).into())
            .clone();
        let operator = self.builders[reader.0 as usize].operator;
        let mut failed = Vec::new();
        input.ready_at = self.now;
        for failure_count in 0..MAX_CACHE_ATTEMPT_COUNT {
            let is_usable = |index| !failed.contains(&index) && self.is_usable(reader, index);
            let candidates = order.list_read_candidates(operator, failure_count, is_usable);
            let Some(&index) = candidates.choose(&mut self.rng) else {
                return;
            };
            match self.request_cache(reader, index) {
                Ok(()) => {
                    let filled_at = self.fill_cache(&order, index, input, byte_count);
                    input.source = Some(self.volunteers.caches[index].key);
                    input.ready_at = input.ready_at.max(filled_at);
                    return;
                }
                Err(delay_ms) => input.ready_at += delay_ms,
            }
            failed.push(index);
        }
    }

    fn is_usable(&self, reader: KeyIndex, index: usize) -> bool {
        let cache = &self.volunteers.caches[index];
        self.builders[cache.key.0 as usize].is_online
            && (cache.behaviour.is_honest()
                || !self.volunteers.demotions.contains(&(reader, index)))
    }

    /// Returns the time that the attempt takes if the cache is faulty or busy.
    fn request_cache(&mut self, reader: KeyIndex, index: usize) -> Result<(), Millis> {
        let cache = &self.volunteers.caches[index];
        let round_trip_ms = 2 * self.options.network_latency_ms;
        let uplink = &self.builders[cache.key.0 as usize].links[Direction::Upload as usize];
        let is_busy = uplink.count_queued_bytes(self.now as f64)
            >= MAX_CACHE_REQUEST_COUNT as u64 * CHUNK_BYTES;
        match cache.behaviour {
            SourceBehaviour::Honest if !is_busy => Ok(()),
            SourceBehaviour::Honest | SourceBehaviour::Missing => Err(round_trip_ms),
            _ => {
                self.volunteers.demotions.insert((reader, index));
                Err(SILENCE_TIMEOUT_MS)
            }
        }
    }

    /// Returns when the cache at `index` has the download.
    fn fill_cache(
        &mut self,
        order: &CacheOrder,
        index: usize,
        input: &PendingInput,
        byte_count: u64,
    ) -> Millis {
        let cache = &self.volunteers.caches[index];
        let id = truncate_id(&input.blob.id);
        if let Some(&ready_at) = cache.ready_times.get(&(id, byte_count)) {
            return ready_at;
        } else if self.volunteers.setup_blobs.contains(&id)
            && order.list_indexes().take(2).any(|each| each == index)
        {
            return 0;
        }
        let key = cache.key;
        let mut failed = Vec::new();
        let mut source = None;
        let mut starts_at = self.now;
        while source.is_none() {
            let is_usable = |other| !failed.contains(&other) && self.is_usable(key, other);
            let Some(other) = order.select_fill_source(index, failed.len() as u32, is_usable)
            else {
                break;
            };
            match self.request_cache(key, other) {
                Ok(()) => {
                    starts_at = starts_at.max(self.fill_cache(order, other, input, byte_count));
                    source = Some(self.volunteers.caches[other].key);
                }
                Err(delay_ms) => starts_at += delay_ms,
            }
            failed.push(other);
        }
        let transfer_ms = self.reserve_download(key, source, byte_count);
        let ready_at = starts_at + 2 * self.options.network_latency_ms + transfer_ms;
        self.volunteers.caches[index]
            .ready_times
            .insert((id, byte_count), ready_at);
        ready_at
    }
}
