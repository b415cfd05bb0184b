//! Read errors can end, and a file that was moved because of them may be the last copy of its blob.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use hearth_blob::BlobDirectory;
use hearth_core::BlobRef;

use crate::run_blocking;

const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// The pause after a pass, as a multiple of its duration. A bad sector stalls its disk for seconds.
const RETRY_PAUSE_FACTOR: u32 = 20;

/// Calls [`BlobDirectory::restore_unreadable_blobs`] at once and then periodically. `on_restore`
/// receives each restored blob, and may block.
pub async fn retry_unreadable_blobs(
    directory: BlobDirectory,
    on_restore: impl Fn(BlobRef) + Clone + Send + 'static,
) -> Infallible {
    loop {
        let started_at = Instant::now();
        let directory = directory.clone();
        let on_restore = on_restore.clone();
        let restore_blobs = move || {
            for blob in directory.restore_unreadable_blobs() {
                tracing::warn!(id = %blob.id, "an unreadable blob is readable again");
                on_restore(blob);
            }
        };
        run_blocking(restore_blobs).await;
        tokio::time::sleep(MIN_RETRY_INTERVAL.max(started_at.elapsed() * RETRY_PAUSE_FACTOR)).await;
    }
}
