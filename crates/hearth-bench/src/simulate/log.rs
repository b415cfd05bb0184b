//! The model of the log: the real state machine, with no signatures or replicas.

use std::sync::Arc;

use anyhow::Result;
use hearth_core::{ChannelName, Entry, KeyIndex, Package, Record, Schedule, Seed};
use hearth_planner::Millis;
use hearth_planner::protocol::NodeIndex;
use hearth_state::Event as LogEvent;
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::network::Endpoint;
use super::world::{Event, World};

/// How long the log has no leader after it loses one.
const LOG_ELECTION_MS: Millis = 1_500;

impl World<'_> {
    /// Sends an append to the log after `delay_ms`.
    pub(super) fn append(&mut self, delay_ms: Millis, event: Event) {
        let wait_ms = delay_ms.max(self.log_available_at.saturating_sub(self.now));
        let jitter_ms = self.sample_latency_ms() - self.options.network_latency_ms;
        self.push_event(wait_ms + self.options.log_latency_ms + jitter_ms, event);
    }

    /// The former leader gives no share for `outage_ms`.
    pub(super) fn fail_log_leader(&mut self, outage_ms: Millis) {
        self.replica_returns_at = self.replica_returns_at.max(self.now + outage_ms);
        self.log_available_at = self.now + LOG_ELECTION_MS;
    }

    pub(super) fn append_release(
        &mut self,
        channel: &ChannelName,
        packages: &[Arc<Package>],
        supersedes_previous: bool,
    ) -> Result<()> {
        let log = &mut self.log;
        let events = match self.max_slice_delay_ms {
            Some(_) => log.start_release(channel, packages, supersedes_previous)?,
            None => log.append_release(channel, packages, supersedes_previous)?,
        };
        self.deliver_log_events(&events)
    }

    /// Makes each later slice cost at most `slice_cost`, and wait for up to `max_delay_ms`.
    pub(super) fn delay_slices(&mut self, slice_cost: u64, max_delay_ms: Millis) {
        self.max_slice_delay_ms = Some(max_delay_ms);
        self.log.appends_derivation_slices = false;
        let nodes = self.nodes.iter_mut();
        let states = nodes.filter_map(|node| node.own_state.as_mut());
        for state in states.chain([&mut self.log.state]) {
            state.set_slice_cost(slice_cost);
        }
        self.push_event(0, Event::AppendSlice);
    }

    /// Appends one of the slices that the state needs, if any, and schedules the next call.
    pub(super) fn append_slice(&mut self) -> Result<()> {
        let delay_ms = self
            .rng
            .random_range(0..=self.max_slice_delay_ms.unwrap_or(0));
        self.append(delay_ms, Event::AppendSlice);
        let state = &self.log.state;
        let entries = state
            .list_pending_channels()
            .map(|(channel, _)| Entry::ReleaseSlice(channel.clone()))
            .chain(
                state
                    .has_deferred_updates()
                    .then_some(Entry::DerivationSlice),
            );
        let Some(entry) = entries.choose(&mut self.rng) else {
            return Ok(());
        };
        let events = self.log.append(entry)?;
        self.deliver_log_events(&events)
    }

    pub(super) fn append_seed(&mut self, schedule_index: u64) -> Result<()> {
        let seed = Seed(self.rng.random());
        let has_all_shares = self.now >= self.replica_returns_at;
        let events = self
            .log
            .append_seed_with(schedule_index, seed, has_all_shares)?;
        self.deliver_log_events(&events)
    }

    /// Appends first and second draws in separate entries, as the scheduler does.
    pub(super) fn append_schedule(&mut self, schedule: Schedule) -> Result<()> {
        let parts = self.log.state.partition_schedule(schedule);
        parts
            .into_iter()
            .filter(|part| part.count_items() > 0)
            .try_for_each(|part| self.append_schedule_entry(part))
    }

    fn append_schedule_entry(&mut self, schedule: Schedule) -> Result<()> {
        let schedule_index = self.log.state.get_size();
        let events = self.log.append_schedule(schedule)?;
        if events
            .iter()
            .any(|event| matches!(event, LogEvent::Scheduled(_)))
        {
            self.append(
                2 * self.options.network_latency_ms,
                Event::AppendSeed { schedule_index },
            );
        }
        self.deliver_log_events(&events)
    }

    /// Appends nothing if the operator has recorded the same outcome.
    pub(super) fn append_record(&mut self, key: KeyIndex, record: Record) -> Result<()> {
        let operator = self.builders[key.0 as usize].operator;
        let is_new = self
            .log
            .state
            .get_action(&record.action)?
            .is_some_and(|action| {
                action.records.iter().all(|other| {
                    (other.operator, other.level, action.get_outcome(other))
                        != (operator, record.level, &record.outcome)
                })
            });
        let events = if is_new {
            self.log.append_record(key, record)?
        } else {
            Vec::new()
        };
        self.deliver_log_events(&events)
    }

    fn notify_planner(&mut self, index: NodeIndex, events: &[LogEvent]) -> Result<()> {
        let now = self.now;
        self.call_planner(index, |planner, state| {
            events
                .iter()
                .try_for_each(|event| planner.handle_event(now, state, event))
        })
    }

    /// Applies the new entries to the node's own state, if it has one and can reach the log.
    pub(super) fn read_log(&mut self, index: NodeIndex) -> Result<()> {
        let is_reachable =
            self.get_round_trip_outage_ms(Endpoint::Scheduler(index), Endpoint::Log) == 0;
        while let node = &mut self.nodes[usize::from(index)]
            && is_reachable
            && node.fault.is_none()
            && let Some(state) = &mut node.own_state
            && let Some(entry) = self.log.entries.get(state.get_size() as usize)
        {
            let events = state.apply_entry(entry)?;
            self.notify_planner(index, &events)?;
        }
        Ok(())
    }

    pub(super) fn deliver_log_events(&mut self, events: &[LogEvent]) -> Result<()> {
        let mut keeps_entries = false;
        for index in 0..self.options.scheduler_count {
            if self.nodes[usize::from(index)].own_state.is_some() {
                keeps_entries = true;
                let delay_ms = self.sample_latency_ms();
                self.push_event(delay_ms, Event::ReadLog(index));
            } else {
                self.notify_planner(index, events)?;
            }
        }
        if !keeps_entries {
            for entry in self.log.entries.drain(..) {
                if self.options.setup_file.is_some() && !self.is_restored {
                    self.encoded_entries.push(borsh::to_vec(&entry)?.into());
                }
            }
        }
        for event in events {
            if let LogEvent::Bound(id) = event
                && let Some(action) = self.log.state.get_action(id)?
            {
                self.mirrors.require_blobs(
                    action
                        .bound_outputs
                        .values()
                        .filter_map(|content| content.get_blob()),
                );
            }
            self.observer
                .observe_event(self.now, &self.log.state, &self.mirrors, event)?;
        }
        Ok(())
    }
}
