//! The writers of the log's state.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, UNIX_EPOCH};

use hearth_api::LogFollower;
use hearth_core::Entry;
use hearth_store::StoreError;
use hearth_transfer::Source;
use tokio::task::block_in_place;

use crate::LogState;
use crate::activity::{ReadTime, count_covered_entries, record_entries};
use crate::server::Dashboard;

/// Entries applied under one hold of the write lock.
const ENTRIES_PER_LOCK: usize = 1_024;
/// An entry that is read within this time of the last complete page counts as appended now.
const MAX_FOLLOWING_LAG: Duration = Duration::from_secs(5);

/// Returns only if the state cannot be stored, or the log contradicts the trust file.
pub(crate) async fn follow_log(dashboard: &Dashboard) -> Result<(), StoreError> {
    let mut follower =
        dashboard.read_state(|state| LogFollower::resume(dashboard.log.clone(), state));
    let mut caught_up_at = None::<Instant>;
    loop {
        let page = follower.fetch_page().await;
        let read_time = ReadTime {
            unix_seconds: UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
            is_append_time: caught_up_at.is_some_and(|time| time.elapsed() < MAX_FOLLOWING_LAG),
        };
        caught_up_at = page.is_last().then(Instant::now).or(caught_up_at);
        block_in_place(|| {
            for page in page.split_costly_entries() {
                page.entries
                    .chunks(ENTRIES_PER_LOCK)
                    .zip(page.leaves.chunks(ENTRIES_PER_LOCK))
                    .try_for_each(|(entries, leaves)| {
                        apply_entries(dashboard, entries, leaves, read_time)
                    })?;
            }
            dashboard.state.write().save().flush()
        })?;
    }
}

/// Reads the entries that a snapshot has skipped, for the operators' lists of records. It returns only
/// if the state cannot be stored.
pub(crate) async fn backfill_activity(dashboard: &Dashboard) -> Result<(), StoreError> {
    let read_time = ReadTime {
        unix_seconds: UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
        is_append_time: false,
    };
    let find_gap = |state: &LogState| {
        let start = count_covered_entries(state)?;
        Ok::<_, StoreError>((start < state.get_size()).then_some(start))
    };
    while let Some(mut start) = dashboard.read_state(find_gap)? {
        let mut follower = LogFollower::new(dashboard.log.clone(), &dashboard.get_charter(), start);
        let page = follower.fetch_page().await;
        block_in_place(|| {
            for entries in page.entries.chunks(ENTRIES_PER_LOCK) {
                record_entries(&mut dashboard.state.write(), start, entries, read_time)?;
                start += entries.len() as u64;
            }
            dashboard.state.write().save().flush()
        })?;
    }
    std::future::pending().await
}

fn apply_entries(
    dashboard: &Dashboard,
    entries: &[Entry],
    leaves: &[Vec<u8>],
    read_time: ReadTime,
) -> Result<(), StoreError> {
    let mut state = dashboard.state.write();
    let start = state.get_size();
    for entry in entries {
        let events = state.apply_entry(entry)?;
        dashboard.undisputed_actions.apply_events(&events);
        if let Entry::Record(_) = entry {
            dashboard.unsampled_record_count.fetch_add(1, Relaxed);
        } else if let Entry::Amendment(_) = entry {
            dashboard.fetcher.set_sources(Source::list_nodes(
                state.get_registry().get_charter(),
                str::to_owned,
            ));
        }
    }
    record_entries(&mut state, start, entries, read_time)?;
    hearth_api::record_applied_leaves(&mut state, leaves)?;
    dashboard.applied_size.send_replace(state.get_size());
    Ok(())
}
