//! Lets a download outlive its run while another run waits for the same inputs.
//!
//! The planner cancels surplus runs that are slow, which every run is while the mirrors are congested.
//! Each cancellation would otherwise discard the bytes received so far (journal/congested-mirrors.md).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::oneshot;

use crate::{Builder, CachedInput, RunError};

/// The time that the next run has to claim a cancelled download. It covers a poll's round trip.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(2);
/// Under `max_download_rate` this fraction of the download's age is added. The planner
/// restarts a slow run that it cannot replace, after a backoff that grows with the run's age.
const LIMITED_CLAIM_DIVISOR: u32 = 4;
const MAX_LIMITED_CLAIM_TIMEOUT: Duration = Duration::from_secs(40);

/// Counts in [`CachedInput::waiting_run_count`] of each input until it is dropped.
struct Claim(Arc<[Arc<CachedInput>]>);

impl Claim {
    fn new(inputs: Arc<[Arc<CachedInput>]>) -> Self {
        for input in &*inputs {
            input.waiting_run_count.fetch_add(1, Relaxed);
        }
        Self(inputs)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        for input in &*self.0 {
            input.waiting_run_count.fetch_sub(1, Relaxed);
        }
    }
}

/// Returns the result of `download`, which fetches `inputs`. If this future is dropped, `download`
/// continues while another call waits for one of `inputs` that is still missing.
pub(crate) async fn share_download(
    builder: &Builder,
    inputs: Arc<[Arc<CachedInput>]>,
    download: impl Future<Output = Result<(), RunError>> + Send + 'static,
) -> Result<(), RunError> {
    let _claim = Claim::new(inputs.clone());
    let (mut sender, receiver) = oneshot::channel();
    let is_limited = builder.http.get_max_download_rate().is_some();
    let started_at = tokio::time::Instant::now();
    builder.spawn_task(async move {
        let is_claimed = |input: &Arc<CachedInput>| {
            input.is_missing() && input.waiting_run_count.load(Relaxed) > 0
        };
        let wait_until_unclaimed = async {
            sender.closed().await;
            loop {
                tokio::time::sleep(CLAIM_TIMEOUT).await;
                if is_limited && !inputs.iter().any(is_claimed) {
                    let timeout = started_at.elapsed() / LIMITED_CLAIM_DIVISOR;
                    tokio::time::sleep(timeout.min(MAX_LIMITED_CLAIM_TIMEOUT)).await;
                }
                if !inputs.iter().any(is_claimed) {
                    break;
                }
            }
        };
        let result = tokio::select! {
            result = download => result,
            () = wait_until_unclaimed => return,
        };
        // The run may evict its inputs as soon as it has released them.
        drop(inputs);
        let _ = sender.send(result);
    });
    receiver
        .await
        .map_err(|_| anyhow::anyhow!("the download has ended without a result"))?
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use hearth_core::BlobRef;
    use tokio::time::{Instant, sleep, timeout};

    use super::*;
    use crate::InputCache;
    use crate::builder::tests::{create_builder, create_options};

    #[tokio::test(start_paused = true)]
    async fn a_cancelled_download_continues_only_while_a_run_waits_for_its_input() {
        let directory = tempfile::tempdir().unwrap();
        let cache = InputCache::open_deduplicated(directory.path(), 0).unwrap();
        let builder = create_builder("", None);
        let rate = serde_json::from_str("\"1 Mbit/s\"").unwrap();
        let mut options = create_options("", None);
        options.traffic_shaper = Some(hearth_io::TrafficShaper::new(rate, None));
        let limited_builder = Builder::new(options, None).unwrap();
        let wait_for_input = |builder, name: &[u8], seconds| {
            let inputs = cache.pin_inputs(&[BlobRef::from_nar(name)]);
            let (sender, receiver) = oneshot::channel::<()>();
            let download = async move {
                let _sender = sender;
                std::future::pending().await
            };
            let wait = share_download(builder, inputs.into(), download);
            (timeout(Duration::from_secs(seconds), wait), receiver)
        };
        for (builder, next_name, next_start, expected_seconds) in [
            (&builder, &b"other"[..], 11, 12),
            (&builder, b"input", 11, 62),
            (&builder, b"input", 14, 12),
            (&limited_builder, b"other", 14, 15),
            (&limited_builder, b"input", 14, 81),
        ] {
            let start = Instant::now();
            let (first_run, download_end) = wait_for_input(builder, b"input", 10);
            let next_run = sleep(Duration::from_secs(next_start))
                .then(|()| wait_for_input(builder, next_name, 50).0);
            let seconds = download_end.map(|_| start.elapsed().as_secs());
            assert_eq!(
                tokio::join!(first_run, next_run, seconds).2,
                expected_seconds
            );
        }
    }
}
