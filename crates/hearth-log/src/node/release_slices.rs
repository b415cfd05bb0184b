//! The leader proposes the slices of pending releases. Those are part of the replicated state, so a
//! new leader continues where the last one stopped.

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

pub(super) struct PendingReleases {
    channels: Vec<(ChannelName, ReleaseStage)>,
    /// How long the last command took that changed `channels`.
    slice_duration: Duration,
}

impl PendingReleases {
    pub(super) fn new(state: &State<impl Store>) -> Self {
        let channels = state.list_pending_channels();
        Self {
            channels: channels
                .map(|(name, stage)| (name.clone(), stage))
                .collect(),
            slice_duration: Duration::ZERO,
        }
    }

    /// Call it after each command, which took `duration`. Returns whether anything has changed.
    pub(super) fn update_channels(
        &mut self,
        state: &State<impl Store>,
        duration: Duration,
    ) -> bool {
        let Self { channels, .. } = Self::new(state);
        let is_changed = channels != self.channels;
        if is_changed {
            self.channels = channels;
            self.slice_duration = duration;
        }
        is_changed
    }

    /// Returns the channel of proposal `proposal_index`, in turn, and the interval until the next.
    fn select_channel(&self, proposal_index: usize) -> Option<(ChannelName, Duration)> {
        let (name, stage) = &self.channels[proposal_index.checked_rem(self.channels.len())?];
        let factor = match stage {
            ReleaseStage::Planning { .. } => PLANNING_INTERVAL_FACTOR,
            _ => WRITING_INTERVAL_FACTOR,
        };
        let interval = self.slice_duration.mul_f64(factor);
        Some((name.clone(), interval.min(MAX_SLICE_INTERVAL)))
    }
}

/// Runs while this replica leads.
pub(super) async fn propose_slices(node: &Arc<Node>) {
    let mut pending_releases = node.pending_releases.subscribe();
    let mut proposals = FuturesUnordered::new();
    for proposal_index in 0.. {
        let selection = pending_releases
            .borrow_and_update()
            .select_channel(proposal_index);
        let Some((channel, interval)) = selection else {
            let _ = pending_releases.changed().await;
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
            let operations = [Operation::ReleaseSlice(channel)];
            if let Err(error) = task_node.propose_operations(&operations).await {
                tracing::debug!(%error, "cannot append a release slice yet");
                sleep(RETRY_DELAY).await;
            }
        }));
        sleep(interval).await;
        while proposals.len() >= MAX_CONCURRENT_SLICE_COUNT {
            proposals.next().await;
        }
    }
}
