//! Reads ahead what pages need about each channel's latest releases, and keeps the indexes current.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hearth_core::ChannelName;
use hearth_state::LoggedRelease;
use tokio::task::block_in_place;

use crate::catalog::Catalog;
use crate::package_history::index_next_release;
use crate::server::Dashboard;
use crate::snapshot::Snapshot;
use crate::trends::Reproducibility;

const MEMBERS_PER_LOCK: usize = 256;
const MIN_IDLE_TIME: Duration = Duration::from_millis(200);
const MAX_IDLE_TIME: Duration = Duration::from_secs(2);
/// The indexer sleeps this many times as long as it has worked, within those limits.
const IDLE_FACTOR: u32 = 4;
/// After this time, a pass leaves the remaining old releases of a channel to the next one.
const HISTORY_TIME_LIMIT: Duration = Duration::from_secs(10);

struct ReleaseResults {
    sequence: u64,
    /// Keeps the catalog and its caches in memory.
    _catalog: Arc<Catalog>,
    reproducibility: Reproducibility,
}

/// Also fills the caches of `logged`, and requests its error lines.
fn read_results(dashboard: &Dashboard, logged: LoggedRelease) -> anyhow::Result<ReleaseResults> {
    let snapshot = Snapshot::load(dashboard, logged)?;
    let catalog = dashboard.get_catalog(&snapshot.logged)?;
    catalog.get_dependents();
    snapshot.rank_blockers(dashboard, &catalog)?;
    let mut reproducibility = Reproducibility::default();
    for batch in catalog.members.chunks(MEMBERS_PER_LOCK) {
        let state = dashboard.state.read();
        for member in batch {
            if snapshot.unfinished.contains_key(&member.derivation) {
                snapshot.find_dispute(&state, member)?;
                continue;
            }
            let dispute = &member.read_final_result(&state)?.dispute;
            reproducibility.built_count += 1;
            reproducibility.reproduced_count += u32::from(
                dispute
                    .as_ref()
                    .is_none_or(|dispute| dispute.local_outputs.is_empty()),
            );
            snapshot.find_yank(&state, &member.derivation)?;
        }
    }
    Ok(ReleaseResults {
        sequence: snapshot.logged.release.sequence,
        reproducibility,
        _catalog: catalog.clone(),
    })
}

/// Updates `results`, which are those of the latest two releases. Returns whether the history lacks further releases.
fn index_channel(
    dashboard: &Dashboard,
    channel: &ChannelName,
    results: &mut Vec<ReleaseResults>,
) -> anyhow::Result<bool> {
    let read_release = |sequence| dashboard.state.read().get_release(channel, Some(sequence));
    let applied_sequence = dashboard.state.read().get_channels()[channel].applied_sequence;
    let releases = (1..=applied_sequence)
        .rev()
        .filter_map(|sequence| read_release(sequence).transpose());
    let releases =
        releases.filter(|each| each.as_ref().map_or(true, LoggedRelease::has_derivations));
    let mut releases: Vec<_> = releases.take(2).collect::<Result<_, _>>()?;
    // The page of the latest release compares it with the previous one, which is read once.
    let is_known = results
        .first()
        .zip(releases.first())
        .is_some_and(|(old, new)| old.sequence == new.release.sequence);
    releases.truncate(if is_known { 1 } else { 2 });
    let new_results = releases
        .into_iter()
        .map(|logged| read_results(dashboard, logged));
    let mut new_results = new_results.collect::<anyhow::Result<Vec<_>>>()?;
    if is_known {
        new_results.extend(results.drain(1..));
    }
    *results = new_results;
    if let Some(latest) = results.first() {
        dashboard
            .reproducibility
            .lock()
            .insert(channel.clone(), latest.reproducibility);
    }
    let start_time = Instant::now();
    while index_next_release(dashboard, channel)? {
        if start_time.elapsed() > HISTORY_TIME_LIMIT {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns only if the state cannot be read.
pub(crate) async fn index_channels(dashboard: &Dashboard) -> anyhow::Result<()> {
    let mut applied_size = dashboard.applied_size.subscribe();
    let mut results = HashMap::<ChannelName, Vec<ReleaseResults>>::new();
    loop {
        applied_size.mark_unchanged();
        let start_time = Instant::now();
        let mut has_more_work = false;
        for channel in dashboard.list_channels() {
            has_more_work |= block_in_place(|| {
                index_channel(
                    dashboard,
                    &channel,
                    results.entry(channel.clone()).or_default(),
                )
            })?;
            tokio::task::yield_now().await;
        }
        tokio::time::sleep(
            (start_time.elapsed() * IDLE_FACTOR).clamp(MIN_IDLE_TIME, MAX_IDLE_TIME),
        )
        .await;
        if !has_more_work {
            applied_size.changed().await?;
        }
    }
}
