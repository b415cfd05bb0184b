//! The error line of each failed action. It is stored with the log's state, so each log is downloaded once.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use hearth_core::{ActionId, BlobRef, Outcome};
use hearth_inspect::{extract_error_line, fetch_log, normalize_error_line};
use hearth_store::{Key, StoreError};
use tokio::task::block_in_place;
use tokio::time::timeout;

use crate::LogState;
use crate::server::Dashboard;

const MAX_CONCURRENT_DOWNLOADS: usize = 8;
/// The number of operators' logs that are tried for one action.
const MAX_ATTEMPT_COUNT: usize = 3;
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);

/// The failed actions whose error line is requested and not stored yet.
pub(crate) type FailedActions = HashSet<ActionId>;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ErrorLine {
    pub(crate) text: String,
    /// The normalized `text`. It is part of the stored format, and is not read.
    cause: String,
}

impl ErrorLine {
    fn new(log: &str) -> Self {
        let text = extract_error_line(log);
        let cause = normalize_error_line(&text);
        Self { text, cause }
    }
}

#[derive(BorshSerialize)]
struct ErrorLineKey(ActionId);

impl Key for ErrorLineKey {
    const TABLE: u8 = 136;
    type Row = ErrorLine;
}

pub(crate) fn read_error_line(
    state: &LogState,
    action: Option<ActionId>,
) -> Result<Option<ErrorLine>, StoreError> {
    action.map_or(Ok(None), |action| {
        ErrorLineKey(action).read_row(state.get_store())
    })
}

/// Has the log of `action` downloaded unless its line is stored.
pub(crate) fn request_error_line(
    dashboard: &Dashboard,
    state: &LogState,
    action: Option<ActionId>,
) -> Result<(), StoreError> {
    if let Some(action) = action
        && !list_unread_logs(state, action)?.is_empty()
    {
        dashboard.failed_actions.lock().insert(action);
    }
    Ok(())
}

/// Returns the failure logs of `action`, unless it has its line.
fn list_unread_logs(state: &LogState, action: ActionId) -> Result<Vec<BlobRef>, StoreError> {
    if read_error_line(state, Some(action))?.is_some() {
        return Ok(Vec::new());
    }
    let outcomes = state
        .get_action(&action)?
        .into_iter()
        .flat_map(|action| action.outcomes);
    let logs = outcomes.filter_map(|outcome| match outcome {
        Outcome::Failure { log } => Some(log),
        Outcome::Success { .. } => None,
    });
    Ok(logs.take(MAX_ATTEMPT_COUNT).collect())
}

async fn store_error_line(dashboard: &Dashboard, action: ActionId) -> Result<(), StoreError> {
    for log in dashboard.read_state(|state| list_unread_logs(state, action))? {
        if let Ok(Ok(log)) = timeout(DOWNLOAD_TIMEOUT, fetch_log(&dashboard.fetcher, log)).await {
            let row = ErrorLine::new(&log);
            block_in_place(|| {
                ErrorLineKey(action).write_row(dashboard.state.write().get_store_mut(), &row)
            });
            break;
        }
    }
    if dashboard
        .read_state(|state| list_unread_logs(state, action))?
        .is_empty()
    {
        dashboard.failed_actions.lock().remove(&action);
    }
    Ok(())
}

/// Returns only if the state cannot be read. The follower flushes the rows.
pub(crate) async fn download_error_lines(dashboard: &Dashboard) -> Result<(), StoreError> {
    // For each action, the time of its next attempt and the delay after that.
    let mut attempts = HashMap::new();
    loop {
        let now = Instant::now();
        let mut due_actions = Vec::new();
        {
            let actions = dashboard.failed_actions.lock();
            attempts.retain(|action, _| actions.contains(action));
            for action in actions.iter() {
                let (time, delay) = attempts.entry(*action).or_insert((now, MIN_RETRY_DELAY));
                if *time <= now {
                    *time = now + *delay;
                    *delay = MAX_RETRY_DELAY.min(*delay * 2);
                    due_actions.push(store_error_line(dashboard, *action));
                }
            }
        }
        let mut downloads =
            futures::stream::iter(due_actions).buffer_unordered(MAX_CONCURRENT_DOWNLOADS);
        while let Some(result) = downloads.next().await {
            result?;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_cause_tells_different_errors_apart() {
        let logs = ["error: no zlib.h", "error: no zlib.h", "error: no linker"];
        let [first, same, other] = logs.map(|log| ErrorLine::new(log).cause);
        assert_eq!(first, same);
        assert_ne!(first, other);
    }
}
