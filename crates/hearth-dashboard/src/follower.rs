//! The one writer of the log's state.

use std::time::{Duration, Instant, UNIX_EPOCH};

use hearth_api::LogFollower;
use hearth_core::Entry;
use hearth_store::StoreError;
use hearth_transfer::Source;
use tokio::task::block_in_place;

use crate::activity::{ReadTime, record_event};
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

fn apply_entries(
    dashboard: &Dashboard,
    entries: &[Entry],
    leaves: &[Vec<u8>],
    read_time: ReadTime,
) -> Result<(), StoreError> {
    let mut state = dashboard.state.write();
    for entry in entries {
        for event in state.apply_entry(entry)? {
            record_event(&mut state, &event, read_time)?;
        }
        if let Entry::Amendment(_) = entry {
            dashboard.fetcher.set_sources(Source::list_nodes(
                state.get_registry().get_charter(),
                str::to_owned,
            ));
        }
    }
    hearth_api::record_applied_leaves(&mut state, leaves)?;
    dashboard.applied_size.send_replace(state.get_size());
    Ok(())
}
