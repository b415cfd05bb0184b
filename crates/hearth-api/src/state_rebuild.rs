//! Restarts a follower in its process after its state has turned out to be corrupt.

use std::path::Path;
use std::time::{Duration, Instant};

use hearth_io::fs::ignore_not_found;
use hearth_store::StoreError;

/// A state that is corrupt more often within [`REBUILD_RESET_INTERVAL`] points to a failing disk.
const MAX_REBUILD_COUNT: u32 = 5;
const REBUILD_RESET_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);

/// Calls `run` again, without the state at `path`, if it fails with [`StoreError::Corrupt`]. `run` must
/// have closed the state when it returns.
pub async fn run_with_state_rebuilds(
    path: &Path,
    mut run: impl AsyncFnMut() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut rebuild_count = 0;
    loop {
        let start_time = Instant::now();
        let error = match run().await {
            Err(error) if matches!(error.downcast_ref(), Some(StoreError::Corrupt(_))) => error,
            result => return result,
        };
        ignore_not_found(std::fs::remove_file(path))?;
        if start_time.elapsed() > REBUILD_RESET_INTERVAL {
            rebuild_count = 0;
        }
        if rebuild_count == MAX_REBUILD_COUNT {
            return Err(error);
        }
        rebuild_count += 1;
        tracing::warn!("rebuilding the state from the log: {error:#}");
    }
}
