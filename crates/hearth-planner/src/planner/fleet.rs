//! The planner's view of the machines and of the queues, and its orders to the dispatchers.

use std::collections::{BTreeMap, BTreeSet};

use hearth_api::scheduler::LeaseId;
use hearth_core::{KeyIndex, OperatorId, Platform};
use hearth_state::BuilderKey;

use super::constants::{
    MACHINE_RETURN_TIMEOUT_MS, MAX_BACKOFF_MS, MAX_POOL_FACTOR, OUTAGE_WAIT_MS,
    QUEUED_RUNS_PER_SLOT, SAMPLE_WINDOW,
};
use super::estimates::select_median;
use super::pool::{Backlog, Machine, Occupant, Pool};
use super::preemption::PreemptionCharges;
use crate::Millis;
use crate::local_copies::LocalCopies;
use crate::protocol::{Class, JobId, NodeIndex, Offer, Order};

/// An index into [`Fleet::platforms`].
pub(super) type PlatformIndex = usize;

/// A queued run's part of its pool's backlog.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct QueueEntry {
    pub ticket_id: u64,
    pub node: NodeIndex,
    pub platform: PlatformIndex,
    pub class: Class,
    pub work_ms: f32,
    pub queued_at: Millis,
    pub expected_start_at: Millis,
}

/// One platform's pools, and their totals under [`MAX_POOL_FACTOR`].
#[derive(Debug, Default)]
pub(super) struct PlatformFleet {
    /// Indexed by operator.
    pools: Vec<Pool>,
    pub backlog: Backlog,
    /// The threshold of the platform's latest draw rule.
    pub threshold: u32,
    pub slot_count: f32,
    /// The number of pools with [`Pool::has_paused_machine`].
    pub paused_operator_count: u32,
    pub total_speed: f32,
    /// The speed of the median operator's fastest machine: what a quorum reaches without skipping.
    pub quorum_speed: f32,
}

impl PlatformFleet {
    /// Returns the queued runs of `class` and of earlier classes, as a share of their limit.
    pub(super) fn get_queue_fill(&self, class: Class) -> f32 {
        // Without slots the quotient is not a number, and `min` returns 1.
        (self.backlog.sum_through(class).0 as f32 / (QUEUED_RUNS_PER_SLOT * self.slot_count))
            .min(1.0)
    }

    fn update_totals(&mut self, machines: &[Option<Machine>]) {
        let pools = || self.pools.iter().filter(|pool| pool.slot_count > 0);
        let sum_capped = |get_value: fn(&Pool) -> f32| {
            let cap = MAX_POOL_FACTOR * select_median(pools().map(get_value)).unwrap_or(0.0);
            pools().map(|pool| get_value(pool).min(cap)).sum()
        };
        self.slot_count = sum_capped(|pool| pool.slot_count as f32);
        self.total_speed = sum_capped(|pool| pool.total_speed);
        let paused_pools = self.pools.iter().filter(|pool| pool.has_paused_machine);
        self.paused_operator_count = paused_pools.count() as u32;
        let fastest = pools().filter_map(|pool| machines[pool.machines[0].0 as usize].as_ref());
        self.quorum_speed = select_median(fastest.map(|machine| machine.speed)).unwrap_or(1.0);
    }
}

#[derive(Debug, Default)]
pub(super) struct Fleet {
    pub nodes: BTreeSet<NodeIndex>,
    /// Indexed by key.
    pub machines: Vec<Option<Machine>>,
    pub platforms: Vec<PlatformFleet>,
    platform_indexes: BTreeMap<Platform, PlatformIndex>,
    operator_machines: BTreeMap<OperatorId, BTreeSet<KeyIndex>>,
    /// The last offer of each machine that has since gone offline or lost a profile, and when it did.
    /// A builder offers no profile whose probe has failed, even if only because of a full disk.
    offline_offers: BTreeMap<(OperatorId, KeyIndex), (Offer, Millis)>,
    queue_entries: BTreeMap<OperatorId, BTreeMap<JobId, QueueEntry>>,
    pub last_ticket_id: u64,
    pub local_copies: LocalCopies,
    /// The operators whose pools are outdated, and whether a machine joined.
    dirty_operators: BTreeMap<OperatorId, bool>,
    /// How often an operator has gained a machine since the count was last cleared.
    pub arrival_count: usize,
    /// Whether a paused machine has left since this was last cleared. No queued run shows that.
    pub has_paused_departure: bool,
    pub last_arrival_at: Millis,
    /// When this planner took over. Any offline operator may have left with its predecessor.
    pub created_at: Millis,
    /// The latest time at which a machine of each operator left together with others.
    pub outage_times: BTreeMap<OperatorId, Millis>,
    pub preemption_charges: PreemptionCharges,
    pub orders: Vec<(NodeIndex, Order)>,
}

impl Fleet {
    /// Builders name platforms freely, so only those of a roster or a recipe are added.
    pub(super) fn add_platform(&mut self, platform: &Platform) -> PlatformIndex {
        if let Some(&index) = self.platform_indexes.get(platform) {
            return index;
        }
        self.platform_indexes
            .insert(platform.clone(), self.platforms.len());
        self.platforms.push(PlatformFleet {
            quorum_speed: 1.0,
            ..PlatformFleet::default()
        });
        self.dirty_operators
            .extend(self.operator_machines.keys().map(|id| (*id, true)));
        self.platforms.len() - 1
    }

    /// Returns a fleet without machines, whose platforms have the same indexes.
    pub(super) fn copy_platforms(&self) -> Self {
        let mut platforms = Vec::from_iter(&self.platform_indexes);
        platforms.sort_by_key(|(_, index)| **index);
        let mut fleet = Self::default();
        for (platform, _) in platforms {
            fleet.add_platform(platform);
        }
        fleet
    }

    pub(super) fn get_machine(&self, key: KeyIndex) -> Option<&Machine> {
        self.machines.get(key.0 as usize)?.as_ref()
    }

    pub(super) fn get_pool(&self, platform: PlatformIndex, operator: OperatorId) -> Option<&Pool> {
        self.platforms[platform]
            .pools
            .get(operator.0 as usize)
            .filter(|pool| pool.slot_count > 0)
    }

    /// Returns [`Pool::joined_at`], also while every machine of the pool is paused.
    pub(super) fn get_join_time(&self, platform: PlatformIndex, operator: OperatorId) -> Millis {
        let pool = self.platforms[platform].pools.get(operator.0 as usize);
        pool.map_or(0, |pool| pool.joined_at)
    }

    /// `pool` is one of `operator`. Its count is outdated while the operator is dirty.
    pub(super) fn may_have_yielding_run(&self, operator: OperatorId, pool: &Pool) -> bool {
        pool.yielding_machine_count > 0 || self.dirty_operators.contains_key(&operator)
    }

    pub(super) fn is_online(&self, operator: OperatorId) -> bool {
        self.list_machines(operator).next().is_some()
    }

    /// Returns how much longer an operator that left in an outage is waited for.
    pub(super) fn get_outage_wait_ms(&self, now: Millis, operator: OperatorId) -> Option<Millis> {
        let left_at = self.outage_times.get(&operator).unwrap_or(&self.created_at);
        (left_at + OUTAGE_WAIT_MS)
            .checked_sub(now)
            .filter(|_| !self.is_online(operator))
    }

    pub(super) fn list_machines(&self, operator: OperatorId) -> impl Iterator<Item = &Machine> {
        self.operator_machines
            .get(&operator)
            .into_iter()
            .flatten()
            .filter_map(|key| self.get_machine(*key))
    }

    /// Returns the operators that are online.
    pub(super) fn list_operators(&self) -> impl Iterator<Item = OperatorId> {
        self.operator_machines
            .iter()
            .filter_map(|(id, keys)| (!keys.is_empty()).then_some(*id))
    }

    pub(super) fn insert_machine(&mut self, now: Millis, key: KeyIndex, machine: Machine) {
        self.last_arrival_at = now;
        self.withdraw_offer(now, key);
        let id = (machine.operator, key);
        if self
            .offline_offers
            .get(&id)
            .is_some_and(|(offer, _)| machine.offer.has_profiles_of(offer))
        {
            self.offline_offers.remove(&id);
        }
        self.operator_machines
            .entry(machine.operator)
            .or_default()
            .insert(key);
        self.dirty_operators.insert(machine.operator, true);
        self.machines
            .resize_with(self.machines.len().max(key.0 as usize + 1), || None);
        self.machines[key.0 as usize] = Some(machine);
    }

    /// Remembers the offer of the machine `key`, unless it lacks a profile of a recent one.
    fn withdraw_offer(&mut self, now: Millis, key: KeyIndex) {
        let Some(Some(machine)) = self.machines.get(key.0 as usize) else {
            return;
        };
        let id = (machine.operator, key);
        if self.offline_offers.get(&id).is_none_or(|(offer, left_at)| {
            now >= left_at + MACHINE_RETURN_TIMEOUT_MS || machine.offer.has_profiles_of(offer)
        }) {
            self.offline_offers.insert(id, (machine.offer.clone(), now));
        }
    }

    /// Returns the offers that the operator's machines withdrew within [`MACHINE_RETURN_TIMEOUT_MS`].
    pub(super) fn list_offline_offers(
        &self,
        now: Millis,
        operator: OperatorId,
    ) -> impl Iterator<Item = &Offer> {
        self.offline_offers
            .range((operator, KeyIndex(0))..=(operator, KeyIndex(u32::MAX)))
            .filter(move |(_, (_, left_at))| now < left_at + MACHINE_RETURN_TIMEOUT_MS)
            .map(|(_, (offer, _))| offer)
    }

    /// Returns the operators of those `keys` that are not revoked and from which this planner has seen no profile.
    /// Such a machine counts as having left at the takeover, with an unknown offer.
    pub(super) fn list_operators_with_unseen_machines(
        &self,
        now: Millis,
        keys: &[BuilderKey],
    ) -> BTreeSet<OperatorId> {
        let may_return = |key: &&BuilderKey| {
            now < self.created_at + MACHINE_RETURN_TIMEOUT_MS
                && !key.is_revoked()
                && self
                    .get_machine(key.index)
                    .is_none_or(|machine| machine.offer.profiles.is_empty())
                && self
                    .offline_offers
                    .get(&(key.operator, key.index))
                    .is_none_or(|(offer, _)| offer.profiles.is_empty())
        };
        BTreeSet::from_iter(keys.iter().filter(may_return).map(|key| key.operator))
    }

    pub(super) fn remove_machine(&mut self, now: Millis, key: KeyIndex) -> Option<Machine> {
        self.withdraw_offer(now, key);
        let machine = self.machines.get_mut(key.0 as usize)?.take()?;
        self.has_paused_departure |= machine.is_paused;
        self.operator_machines
            .entry(machine.operator)
            .or_default()
            .remove(&key);
        self.dirty_operators.entry(machine.operator).or_default();
        Some(machine)
    }

    /// Updates [`Machine::is_paused`] after a report of the machine `key`.
    pub(super) fn update_pause(&mut self, now: Millis, key: KeyIndex) {
        let Some(Some(machine)) = self.machines.get_mut(key.0 as usize) else {
            return;
        };
        machine.refusing_since =
            (!machine.offer.is_accepting_runs).then(|| machine.refusing_since.unwrap_or(now));
        let is_paused = machine
            .refusing_since
            .is_some_and(|time| now >= time + MAX_BACKOFF_MS);
        if std::mem::replace(&mut machine.is_paused, is_paused) != is_paused {
            self.dirty_operators.entry(machine.operator).or_default();
        }
    }

    /// Ignores a change that is within the error of the estimate.
    pub(super) fn set_speed(&mut self, key: KeyIndex, speed: f32) {
        if let Some(Some(machine)) = self.machines.get_mut(key.0 as usize)
            && (speed / machine.speed).ln().abs() > 2.0 / SAMPLE_WINDOW
        {
            machine.speed = speed;
            self.dirty_operators.entry(machine.operator).or_default();
            let node = machine.node;
            self.send_order(node, Order::SetSpeed(key, speed));
        }
    }

    /// Recomputes the pools of each operator whose machines changed. Returns the operators whose
    /// queued runs may be on a node that their capable machines left.
    pub(super) fn refresh_pools(&mut self, now: Millis) -> BTreeSet<OperatorId> {
        let mut moved_operators = BTreeSet::new();
        let mut has_new_size = false;
        while let Some((operator, has_new_machine)) = self.dirty_operators.pop_first() {
            self.arrival_count += usize::from(has_new_machine);
            for (platform, &index) in &self.platform_indexes {
                let current = self.create_pool(operator, platform);
                let pools = &mut self.platforms[index].pools;
                pools.resize_with(pools.len().max(operator.0 as usize + 1), Pool::default);
                let pool = &mut pools[operator.0 as usize];
                if pool.nodes != current.nodes || current.nodes.len() > 1 {
                    moved_operators.insert(operator);
                }
                has_new_size |= pool.slot_count != current.slot_count
                    || pool.has_paused_machine != current.has_paused_machine;
                let joined_at = if has_new_machine { now } else { pool.joined_at };
                *pool = Pool {
                    backlog: pool.backlog,
                    queue_lengths: std::mem::take(&mut pool.queue_lengths),
                    mean_queue_ms: pool.mean_queue_ms,
                    last_start_at: pool.last_start_at,
                    joined_at,
                    ..current
                };
            }
        }
        if has_new_size {
            self.update_totals();
        }
        moved_operators
    }

    /// Whether more than half of a roster of `operator_count` is online.
    pub(super) fn has_majority(&self, operator_count: usize) -> bool {
        2 * self.list_operators().count() > operator_count
    }

    pub(super) fn sample_queues(&mut self) {
        for pool in self.platforms.iter_mut().flat_map(|each| &mut each.pools) {
            let queue_ms = pool.backlog.sum_through(Class::Bulk).1 / pool.total_speed;
            if queue_ms.is_finite() {
                pool.mean_queue_ms += (queue_ms - pool.mean_queue_ms) / SAMPLE_WINDOW;
            }
        }
    }

    pub(super) fn update_totals(&mut self) {
        for platform in &mut self.platforms {
            platform.update_totals(&self.machines);
        }
    }

    fn create_pool(&self, operator: OperatorId, platform: &Platform) -> Pool {
        let keys = self.operator_machines[&operator].iter();
        let mut machines: Vec<_> = keys
            .filter_map(|&key| Some((key, self.get_machine(key)?)))
            .filter(|(_, machine)| machine.offer.platform == *platform && machine.has_capacity())
            .collect();
        machines.sort_by(|left, right| right.1.speed.total_cmp(&left.1.speed));
        let is_paused =
            |machine: &Machine| machine.is_paused && machine.offer.platform == *platform;
        let mut pool = Pool {
            has_paused_machine: self.list_machines(operator).any(is_paused),
            ..Pool::default()
        };
        for (key, machine) in machines {
            pool.nodes.insert(machine.node);
            pool.machines.push(key);
            pool.slot_count += machine.offer.slot_count;
            pool.idle_slot_count += machine.count_idle_slots();
            pool.yielding_machine_count += u32::from(machine.has_yielding_run());
            pool.total_speed += machine.offer.slot_count as f32 * machine.speed;
        }
        pool
    }

    /// Notes that a run of the pool's queue has started.
    pub(super) fn record_start(
        &mut self,
        now: Millis,
        platform: PlatformIndex,
        operator: OperatorId,
    ) {
        self.platforms[platform].pools[operator.0 as usize].last_start_at = now;
    }

    pub(super) fn list_queue_entries(&self, operator: OperatorId) -> BTreeMap<JobId, QueueEntry> {
        self.queue_entries
            .get(&operator)
            .cloned()
            .unwrap_or_default()
    }

    pub(super) fn add_queue_entry(&mut self, operator: OperatorId, job: JobId, entry: &QueueEntry) {
        self.queue_entries
            .entry(operator)
            .or_default()
            .insert(job, *entry);
        self.count_queue_entry(operator, entry, 1);
    }

    pub(super) fn remove_queue_entry(
        &mut self,
        operator: OperatorId,
        job: JobId,
        entry: &QueueEntry,
    ) {
        self.queue_entries.entry(operator).or_default().remove(&job);
        self.count_queue_entry(operator, entry, -1);
    }

    fn count_queue_entry(&mut self, operator: OperatorId, entry: &QueueEntry, sign: i32) {
        let platform = &mut self.platforms[entry.platform];
        let pool = &mut platform.pools[operator.0 as usize];
        *pool.queue_lengths.entry(entry.node).or_default() += sign;
        pool.backlog.add_runs(entry.class, sign, entry.work_ms);
        platform.backlog.add_runs(entry.class, sign, entry.work_ms);
    }

    pub(super) fn send_order(&mut self, node: NodeIndex, order: Order) {
        if self.nodes.contains(&node) {
            self.orders.push((node, order));
        }
    }

    /// Asks every dispatcher for its queues.
    pub(super) fn synchronize_nodes(&mut self) {
        let order = Order::Synchronize {
            nodes: self.nodes.iter().copied().collect(),
            last_ticket_id: self.last_ticket_id,
        };
        self.orders
            .extend(self.nodes.iter().map(|node| (*node, order.clone())));
    }

    /// Replaces or removes the machine's occupant for `job`.
    pub(super) fn set_occupant(&mut self, key: KeyIndex, job: JobId, occupant: Option<Occupant>) {
        self.edit_machine_runs(key, |machine| {
            machine.occupants.retain(|other| other.job != job);
            machine.occupants.extend(occupant);
        });
    }

    /// Applies `edit` to the runs of the machine `key`, and updates the counts of its pool.
    pub(super) fn edit_machine_runs(&mut self, key: KeyIndex, edit: impl FnOnce(&mut Machine)) {
        let Some(Some(machine)) = self.machines.get_mut(key.0 as usize) else {
            return;
        };
        let previous_idle_count = machine.count_idle_slots();
        let was_yielding = machine.has_yielding_run();
        edit(machine);
        let idle_count = machine.count_idle_slots();
        let is_yielding = machine.has_yielding_run();
        if (idle_count, is_yielding) != (previous_idle_count, was_yielding)
            && machine.has_capacity()
            && !self.dirty_operators.contains_key(&machine.operator)
            && let Some(&platform) = self.platform_indexes.get(&machine.offer.platform)
        {
            let pool = &mut self.platforms[platform].pools[machine.operator.0 as usize];
            pool.idle_slot_count = pool.idle_slot_count + idle_count - previous_idle_count;
            pool.yielding_machine_count =
                pool.yielding_machine_count + u32::from(is_yielding) - u32::from(was_yielding);
        }
    }

    pub(super) fn cancel_lease(&mut self, machine: KeyIndex, lease: LeaseId) {
        self.send_machine_order(machine, Order::Cancel { machine, lease });
    }

    /// Sends `order` to the node that `machine` polls, if it is online.
    pub(super) fn send_machine_order(&mut self, machine: KeyIndex, order: Order) {
        if let Some(&Machine { node, .. }) = self.get_machine(machine) {
            self.send_order(node, order);
        }
    }
}
