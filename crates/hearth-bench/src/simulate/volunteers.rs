//! The model of volunteers' caches, with the product's order of attempts.
//!
//! A run chooses the source of every input when it starts. A cache has room for all that it is asked
//! for, and fills each blob in one piece. A reader that finds every cache busy is served by the first
//! of them in the next round.

use foldhash::{HashMap, HashSet};
use hearth_core::KeyIndex;
use hearth_planner::Millis;
use hearth_transfer::{
    CACHE_HOLD_DURATION, CacheIdentity, CacheOrder, MAX_CACHE_REQUEST_COUNT, PlacementKey,
    compute_fill_probability,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::builder::truncate_id;
use super::transfer::{CHUNK_BYTES, PendingInput};
use super::world::World;
use crate::link::Direction;
use crate::workload::SourceBehaviour;

/// How long a real reader waits for a silent cache.
const SILENCE_TIMEOUT_MS: Millis = 1_000;
const HOLD_MS: Millis = CACHE_HOLD_DURATION.as_millis() as Millis;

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
        let mut failed: Vec<usize> = Vec::new();
        input.ready_at = self.now;
        let mut busy_indexes: Vec<usize> = Vec::new();
        let source_index = loop {
            let is_usable = |index| !failed.contains(&index) && self.is_usable(reader, index);
            let mut candidates =
                order.list_read_candidates(operator, failed.len() as u32, is_usable);
            if failed.len() == 1 && failed == busy_indexes {
                candidates.truncate(1);
            }
            let Some(&index) = candidates.choose(&mut self.rng) else {
                break busy_indexes.first().copied();
            };
            let fill_probability = compute_fill_probability(busy_indexes.len(), 0, 0);
            let may_serve = self.rng.random_bool(fill_probability)
                || self.has_stored_copy(&order, index, input, byte_count);
            input.ready_at += match self.request_cache(reader, index) {
                Err(delay_ms) => delay_ms,
                Ok(()) if !may_serve => 2 * self.options.network_latency_ms,
                Ok(()) if self.is_busy(index, byte_count) => {
                    busy_indexes.push(index);
                    HOLD_MS
                }
                Ok(()) => break Some(index),
            };
            failed.push(index);
        };
        if let Some(index) = source_index {
            let filled_at = self.fill_cache(&order, index, input, byte_count);
            input.source = Some(self.volunteers.caches[index].key);
            input.ready_at = input.ready_at.max(filled_at);
        }
    }

    fn is_usable(&self, reader: KeyIndex, index: usize) -> bool {
        let cache = &self.volunteers.caches[index];
        self.builders[cache.key.0 as usize].is_online
            && (cache.behaviour.is_honest()
                || !self.volunteers.demotions.contains(&(reader, index)))
    }

    /// Returns whether a builder gets no slot within [`HOLD_MS`], if each request has `byte_count` bytes.
    fn is_busy(&self, index: usize, byte_count: u64) -> bool {
        let key = self.volunteers.caches[index].key;
        let uplink = &self.builders[key.0 as usize].links[Direction::Upload as usize];
        let request_count = uplink.count_queued_bytes(self.now as f64) / CHUNK_BYTES;
        let waiting_count = (request_count + 1).saturating_sub(MAX_CACHE_REQUEST_COUNT as u64);
        uplink.compute_transmission_ms(waiting_count * byte_count) > HOLD_MS as f64
    }

    /// Returns the time that the attempt takes if the cache is faulty.
    fn request_cache(&mut self, reader: KeyIndex, index: usize) -> Result<(), Millis> {
        let cache = &self.volunteers.caches[index];
        let round_trip_ms = 2 * self.options.network_latency_ms;
        match cache.behaviour {
            SourceBehaviour::Honest => Ok(()),
            SourceBehaviour::Missing => Err(round_trip_ms),
            _ => {
                self.volunteers.demotions.insert((reader, index));
                Err(SILENCE_TIMEOUT_MS)
            }
        }
    }

    /// Returns when the cache at `index` has the download, if it has started it.
    fn find_ready_time(
        &self,
        order: &CacheOrder,
        index: usize,
        input: &PendingInput,
        byte_count: u64,
    ) -> Option<Millis> {
        let id = truncate_id(&input.blob.id);
        let is_from_setup = || {
            self.volunteers.setup_blobs.contains(&id)
                && order.list_indexes().take(2).any(|each| each == index)
        };
        let ready_times = &self.volunteers.caches[index].ready_times;
        let ready_at = ready_times.get(&(id, byte_count)).copied();
        ready_at.or_else(|| is_from_setup().then_some(0))
    }

    fn has_stored_copy(
        &self,
        order: &CacheOrder,
        index: usize,
        input: &PendingInput,
        byte_count: u64,
    ) -> bool {
        self.find_ready_time(order, index, input, byte_count)
            .is_some_and(|ready_at| ready_at <= self.now)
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
        if let Some(ready_at) = self.find_ready_time(order, index, input, byte_count) {
            return ready_at;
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
        if source.is_none()
            && let Some(other) = order.select_successor(index, |other| self.is_usable(key, other))
        {
            match self.request_cache(key, other) {
                Ok(()) if self.has_stored_copy(order, other, input, byte_count) => {
                    source = Some(self.volunteers.caches[other].key);
                }
                Ok(()) => starts_at += 2 * self.options.network_latency_ms,
                Err(delay_ms) => starts_at += delay_ms,
            }
        }
        let transfer_ms = self.reserve_download(key, source, byte_count);
        let ready_at = starts_at + 2 * self.options.network_latency_ms + transfer_ms;
        self.volunteers.caches[index]
            .ready_times
            .insert((id, byte_count), ready_at);
        ready_at
    }
}
