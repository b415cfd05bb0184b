//! The leader proposes the slices of pending releases and of deferred updates. Those are part of the
//! replicated state, so a new leader continues where the last one stopped.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_core::ChannelName;
use hearth_state::{ReleaseStage, State, Store};
use tokio::time::sleep;

use super::Node;
use crate::Operation;

/// Slices that are proposed and not applied. A request may wait for all of them, and with fewer a
/// distant majority would limit their rate.
const MAX_CONCURRENT_SLICE_COUNT: usize = 3;
/// The interval between slices, as a multiple of the time that one takes. The first run waits for
/// the planning, and a scheduler needs longer than a replica to open a derivation.
const PLANNING_INTERVAL_FACTOR: f64 = 1.25;
const WRITING_INTERVAL_FACTOR: f64 = 2.5;
/// A paused process must not delay the next slice by a multiple of its pause.
const MAX_SLICE_INTERVAL: Duration = Duration::from_millis(250);
/// The delay after a failed proposal, and while the index waits for the disk.
const RETRY_DELAY: Duration = Duration::from_millis(20);

pub(super) struct PendingWork {
    channels: Vec<(ChannelName, ReleaseStage)>,
    deferred_range: Range<u64>,
    /// How long the last command took that changed the other fields.
    slice_duration: Duration,
}

impl PendingWork {
    pub(super) fn new(state: &State<impl Store>) -> Self {
        let channels = state.list_pending_channels();
        Self {
            channels: channels
                .map(|(name, stage)| (name.clone(), stage))
                .collect(),
            deferred_range: state.get_deferred_range(),
            slice_duration: Duration::ZERO,
        }
    }

    /// Call it after each command, which took `slice_duration`. Returns whether anything has changed.
    pub(super) fn update_progress(
        &mut self,
        state: &State<impl Store>,
        slice_duration: Duration,
    ) -> bool {
        let next = Self {
            slice_duration,
            ..Self::new(state)
        };
        let is_changed =
            (&next.channels, &next.deferred_range) != (&self.channels, &self.deferred_range);
        if is_changed {
            *self = next;
        }
        is_changed
    }

    /// Returns proposal `proposal_index` and the interval until the next. The channels and the
    /// deferred updates take turns.
    fn select_slice(&self, proposal_index: usize) -> Option<(Operation, Duration)> {
        let count = self.channels.len() + usize::from(!self.deferred_range.is_empty());
        let channel = self.channels.get(proposal_index.checked_rem(count)?);
        let factor = match channel {
            Some((_, ReleaseStage::Planning { .. })) => PLANNING_INTERVAL_FACTOR,
            _ => WRITING_INTERVAL_FACTOR,
        };
        let operation = channel.map_or(Operation::DerivationSlice, |(name, _)| {
            Operation::ReleaseSlice(name.clone())
        });
        let interval = self.slice_duration.mul_f64(factor);
        Some((operation, interval.min(MAX_SLICE_INTERVAL)))
    }
}

/// Runs while this replica leads.
pub(super) async fn propose_slices(node: &Arc<Node>) {
    let mut pending_work = node.pending_work.subscribe();
    let mut proposals = FuturesUnordered::new();
    for proposal_index in 0.. {
        let selection = pending_work
            .borrow_and_update()
            .select_slice(proposal_index);
        let Some((operation, interval)) = selection else {
            let _ = pending_work.changed().await;
            continue;
        };
        let job_node = node.clone();
        let is_backlogged = move || job_node.machine.read().get_store().rows.is_backlogged();
        if node.state_thread.run_job(is_backlogged).await {
            sleep(RETRY_DELAY).await;
            continue;
        }
        let task_node = node.clone();
        proposals.push(node.spawn(async move {
            if let Err(error) = task_node.propose_operations(&[operation]).await {
                tracing::debug!(%error, "cannot append a slice yet");
                sleep(RETRY_DELAY).await;
            }
        }));
        sleep(interval).await;
        while proposals.len() >= MAX_CONCURRENT_SLICE_COUNT {
            proposals.next().await;
        }
    }
}
