//! The one writer of the log's state.

use hearth_api::LogFollower;
use hearth_core::Entry;
use hearth_store::StoreError;
use hearth_transfer::Source;
use tokio::task::block_in_place;

use crate::activity::record_event;
use crate::server::Dashboard;

/// Entries applied under one hold of the write lock.
const ENTRIES_PER_LOCK: usize = 1_024;

/// Returns only if the state cannot be stored, or the log contradicts the trust file.
pub(crate) async fn follow_log(dashboard: &Dashboard) -> Result<(), StoreError> {
    let mut follower =
        dashboard.read_state(|state| LogFollower::resume(dashboard.log.clone(), state));
    loop {
        let entries = follower.fetch_page().await.entries;
        block_in_place(|| {
            (entries.chunks(ENTRIES_PER_LOCK))
                .try_for_each(|chunk| apply_entries(dashboard, chunk))?;
            dashboard.state.write().save().flush()
        })?;
    }
}

fn apply_entries(dashboard: &Dashboard, entries: &[Entry]) -> Result<(), StoreError> {
    let mut state = dashboard.state.write();
    for entry in entries {
        for event in state.apply_entry(entry)? {
            record_event(&mut state, &event)?;
        }
        if let Entry::Amendment(_) = entry {
            (dashboard.fetcher).set_sources(Source::list_nodes(
                state.get_registry().get_charter(),
                str::to_owned,
            ));
        }
    }
    dashboard.applied_size.send_replace(state.get_size());
    Ok(())
}
