//! The records that wait for the log. They share one append at a time, so a builder's requests do not
//! grow with its backlog. With a retry loop for each record, a fleet kept a new leader from ever
//! catching up (journal/append-retries.md).

use hearth_api::log::{AppendResult, Rejection};
use hearth_api::{Backoff, LogClient};
use hearth_core::Submission;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{FIRST_RETRY_DELAY, MAX_RETRY_DELAY};

/// This many of the largest records fit a reverse proxy's default body limit.
const MAX_BATCH_LENGTH: usize = 15;

pub(crate) struct RecordQueue {
    /// Only the holder of `backoff` removes entries, so a cancelled append loses none.
    pending: Mutex<Vec<(Submission, oneshot::Sender<AppendResult>)>>,
    /// Held during an append and the delay after its failure.
    backoff: tokio::sync::Mutex<Backoff>,
}

impl RecordQueue {
    pub(crate) fn new() -> Self {
        Self {
            pending: Mutex::default(),
            backoff: Backoff::new(FIRST_RETRY_DELAY, MAX_RETRY_DELAY).into(),
        }
    }

    /// Retries until the log stores `record`, or refuses it permanently.
    pub(super) async fn append_record(&self, log: &LogClient, record: Submission) -> AppendResult {
        let (sender, mut receiver) = oneshot::channel();
        self.pending.lock().push((record, sender));
        loop {
            let mut backoff = tokio::select! {
                biased;
                result = &mut receiver => return result.expect("an entry is removed with its result"),
                backoff = self.backoff.lock() => backoff,
            };
            let batch = Vec::from_iter(
                self.pending
                    .lock()
                    .iter()
                    .take(MAX_BATCH_LENGTH)
                    .map(|each| each.0.clone()),
            );
            let is_complete = match log.append_batch(&batch).await {
                Ok(results) => self.deliver_results(results),
                Err(error) => {
                    tracing::warn!("cannot append records: {:#}", anyhow::Error::from(error));
                    false
                }
            };
            if is_complete {
                backoff.reset()
            } else {
                backoff.wait().await
            }
        }
    }

    /// `results` are those of the first pending records. Returns whether none was rate-limited.
    fn deliver_results(&self, results: Vec<AppendResult>) -> bool {
        let (mut pending, mut kept_count) = (self.pending.lock(), 0);
        for result in results {
            match result {
                Err(Rejection::RateLimited) => kept_count += 1,
                result => drop(pending.remove(kept_count).1.send(result)),
            }
        }
        kept_count == 0
    }
}
