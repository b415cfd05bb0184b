//! Ends each requested scan by asking the other mirrors, removed ones too, for the blobs that this
//! mirror lacks. A removed mirror that has not answered may hold their last copies.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::join_all;
use hearth_api::mirror::BlobState;
use hearth_core::BlobId;
use tokio::time::{sleep, timeout};

use super::{Cause, MAX_QUERY_LENGTH};
use crate::Mirror;
use crate::store::Table;

/// A removed mirror that has not answered for this long counts as retired.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3600);
/// How often the other mirrors are asked for the blobs that this mirror has stopped expecting.
const HANDOVER_INTERVAL: Duration = Duration::from_secs(3600);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The pause after an attempt that a removed mirror did not answer, as a multiple of its duration.
const RETRY_PAUSE_FACTOR: u32 = 2;

/// The removed mirrors whose handover has ended.
const RETIRED_URLS: Table<(), Vec<String>> = Table::new(b'R');

/// What the mirrors answered in one attempt.
#[derive(Default)]
struct Answers {
    /// The mirrors that failed to answer a query. They are not asked again in the attempt.
    failed_urls: HashSet<String>,
    /// The mirrors that store a queried blob.
    holder_urls: HashSet<String>,
}

impl Mirror {
    pub(super) async fn run_handovers(self: &Arc<Self>) {
        let requests = &self.scan_requests;
        loop {
            let _ = timeout(HANDOVER_INTERVAL, requests.scanned.notified()).await;
            let scanned_count = requests.scanned_count.load(SeqCst);
            while let Err(error) = self.run_handover().await {
                self.report_disk_error(&error);
                sleep(RETRY_DELAY).await;
            }
            requests.completed_count.store(scanned_count, SeqCst);
        }
    }

    async fn run_handover(self: &Arc<Self>) -> io::Result<()> {
        let (requests, started_at) = (&self.scan_requests, Instant::now());
        let scanned_count = requests.scanned_count.load(SeqCst);
        let former_urls = self.placement.read().former_urls.clone();
        let read_urls =
            |mirror: &Self| (mirror.store.database).read(|reader| reader.get(RETIRED_URLS, &()));
        let retired_urls = self.run_blocking(read_urls).await?.unwrap_or_default();
        let mut has_found_copies = false;
        while started_at.elapsed() < HANDOVER_TIMEOUT {
            // The next scan may queue further blobs, and another handover follows it.
            if requests.requested_count.load(SeqCst) > scanned_count {
                return Ok(());
            }
            let attempt_started_at = Instant::now();
            let answers = self.query_missing_blobs().await?;
            let awaited_urls = former_urls.iter().filter(|&url| {
                !retired_urls.contains(url)
                    && (answers.failed_urls.contains(url) || answers.holder_urls.contains(url))
            });
            let awaited_urls = Vec::from_iter(awaited_urls.cloned());
            requests.awaited_urls.lock().clone_from(&awaited_urls);
            if awaited_urls.is_empty() && has_found_copies {
                // The queue takes a limited number of variants and failure logs from one scan.
                requests.request_scan();
                return Ok(());
            } else if awaited_urls.is_empty() {
                break;
            }
            has_found_copies |= (awaited_urls.iter()).any(|url| answers.holder_urls.contains(url));
            sleep(RETRY_DELAY.max(attempt_started_at.elapsed() * RETRY_PAUSE_FACTOR)).await;
        }
        for url in std::mem::take(&mut *requests.awaited_urls.lock()) {
            tracing::warn!(
                url,
                "a removed mirror has not handed over its blobs in {HANDOVER_TIMEOUT:?}"
            );
        }
        let write_urls = move |mirror: &Self| {
            (mirror.store.database)
                .write(|writer| writer.insert(RETIRED_URLS, &(), &former_urls))?;
            mirror.flush_table()
        };
        self.run_blocking(write_urls).await
    }

    /// Asks about the damaged blobs, and expects each evicted or abandoned one again that a mirror stores.
    async fn query_missing_blobs(self: &Arc<Self>) -> io::Result<Answers> {
        let (mut answers, mut start) = (Answers::default(), None);
        let damaged_ids = self.repairs.lock().list_damaged_ids();
        for ids in damaged_ids.chunks(MAX_QUERY_LENGTH) {
            self.find_stored_ids(ids, &mut answers).await;
        }
        loop {
            let list_ids = move |mirror: &Self| mirror.list_adoptable_outputs(start);
            let Some((last_id, ids)) = self.run_blocking(list_ids).await? else {
                break;
            };
            start = Some(last_id);
            let ids = self.find_stored_ids(&ids, &mut answers).await;
            (self.run_blocking(|mirror| mirror.adopt_outputs(ids))).await?;
        }
        // Every mirror has once denied these, so no answer is awaited.
        let (mut optional_answers, mut start) = (Answers::default(), None);
        optional_answers.failed_urls = answers.failed_urls.clone();
        loop {
            let list_ids =
                move |mirror: &Self| mirror.store.list_abandoned_blobs(start, MAX_QUERY_LENGTH);
            let ids = self.run_blocking(list_ids).await?;
            start = ids.last().copied();
            if start.is_none() {
                return Ok(answers);
            }
            for id in self.find_stored_ids(&ids, &mut optional_answers).await {
                let restore_row = move |mirror: &Self| {
                    (mirror.store).update(|update| update.restore_abandoned_row(id))
                };
                if let Some(row) = self.run_blocking(restore_row).await? {
                    self.queue_blob(id, row, Cause::Damage);
                    self.scan_requests.request_scan();
                }
            }
        }
    }

    /// Returns those of `ids` that another mirror stores.
    async fn find_stored_ids(&self, ids: &[BlobId], answers: &mut Answers) -> HashSet<BlobId> {
        let mut urls = {
            let placement = self.placement.read();
            [&placement.peer_urls[..], &placement.former_urls].concat()
        };
        urls.retain(|url| !answers.failed_urls.contains(url));
        let send_query = |url: &String| {
            self.fetch_states(std::slice::from_ref(url), ids)
                .into_future()
        };
        let queries = Vec::from_iter(urls.iter().map(send_query));
        let mut stored_ids = HashSet::new();
        for ((answer, _), url) in join_all(queries).await.into_iter().zip(urls) {
            let Ok(states) = answer.transpose() else {
                answers.failed_urls.insert(url);
                continue;
            };
            for (&id, state) in ids.iter().zip(states.unwrap_or_default()) {
                if state == BlobState::Stored {
                    stored_ids.insert(id);
                    answers.holder_urls.insert(url.clone());
                }
            }
        }
        stored_ids
    }
}
