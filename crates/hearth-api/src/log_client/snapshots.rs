//! Downloads a [snapshot](crate::snapshot).

use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::future::select_ok;
use hearth_io::wire::{check_status, encode, fetch_borsh, read_body};
use hearth_store::{LiveRow, RowKey, StoreError};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::LogClient;
use crate::attestation::Claim;
use crate::log::MAX_BODY_BYTES;
use crate::snapshot::{
    KEY_BEFORE_ROWS, RowHasher, SNAPSHOTS_PATH, SnapshotDescription, SnapshotRows,
};

const SIZE_TIMEOUT: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A page of 4 MiB at 0.5 Mbit/s.
const PAGE_TIMEOUT: Duration = Duration::from_secs(70);
/// The first limit on the wait for a page's response headers. It doubles each time that it is exceeded.
const FIRST_HEADER_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A replica that hashes its snapshot more slowly counts as failed.
const MIN_ENTRIES_PER_SECOND: u64 = 50_000;
const MAX_DESCRIPTION_BYTES: usize = 4 << 10;
const PREFETCH_PAGE_COUNT: usize = 2;
/// A page is requested from each replica this often before the download fails.
const PAGE_ROUND_COUNT: usize = 5;

fn verify_pages(
    mut pages: mpsc::Receiver<Vec<LiveRow>>,
    expected: (u64, [u8; 32]),
) -> SnapshotRows {
    let mut hasher = RowHasher::default();
    let mut rows = Vec::new().into_iter();
    Box::new(std::iter::from_fn(move || {
        if rows.len() == 0 {
            let page = pages.blocking_recv().unwrap_or_default();
            hasher.update(&page);
            if hasher.count_bytes() > expected.0 || page.is_empty() && hasher.finalize() != expected
            {
                let message = "the downloaded rows are not those that a majority attests";
                return Some(Err(
                    io::Error::new(io::ErrorKind::InvalidData, message).into()
                ));
            }
            rows = page.into_iter();
        }
        rows.next().map(Ok)
    }))
}

impl LogClient {
    /// Returns the size of the first replica to report one for which `is_relevant` holds. It waits at
    /// most a second, and no longer than for a majority.
    pub async fn probe_log_size(&self, is_relevant: impl Fn(u64) -> bool) -> Option<u64> {
        let charter = self.get_charter();
        let indexes = 0..charter.replicas.len();
        let probes = indexes.map(|index| self.fetch_replica_size(index, SIZE_TIMEOUT));
        let sizes = futures::stream::FuturesUnordered::from_iter(probes);
        let sizes = sizes
            .filter_map(std::future::ready)
            .take(charter.get_majority());
        std::pin::pin!(sizes.filter(|size| std::future::ready(is_relevant(*size))))
            .next()
            .await
    }

    /// Has the replicas take a snapshot of about `log_size` entries, and returns it once a majority
    /// attests it.
    pub async fn request_snapshot(&self, log_size: u64) -> io::Result<SnapshotDescription> {
        let urls = self.list_urls();
        // Only the leader answers, but a replica that poses as the leader must not delay it.
        let requests = urls
            .iter()
            .map(|url| Box::pin(self.request_snapshot_from(url)));
        // `log_size` is one replica's claim.
        let hash_seconds = (log_size / MIN_ENTRIES_PER_SECOND).min(24 * 60 * 60);
        let duration = 3 * REQUEST_TIMEOUT + Duration::from_secs(hash_seconds);
        Ok(timeout(duration, select_ok(requests)).await??.0)
    }

    async fn request_snapshot_from(&self, url: &str) -> io::Result<SnapshotDescription> {
        let start_time = Instant::now();
        let request = self.http.post([url, SNAPSHOTS_PATH].concat());
        let raft_index: u64 = fetch_borsh(request.timeout(REQUEST_TIMEOUT), MAX_DESCRIPTION_BYTES)
            .await
            .map_err(io::Error::other)?;
        let description: SnapshotDescription = loop {
            let request = self.http.get(format!("{url}{SNAPSHOTS_PATH}/{raft_index}"));
            let response = fetch_borsh(request.timeout(REQUEST_TIMEOUT), MAX_DESCRIPTION_BYTES);
            if let Some(description) = response.await.map_err(io::Error::other)? {
                break description;
            }
            sleep(POLL_INTERVAL).await;
        };
        let claim = Claim::Snapshot(description.compute_hash());
        // The other replicas may hash more slowly.
        let deadline = Instant::now() + REQUEST_TIMEOUT + start_time.elapsed();
        while Instant::now() < deadline {
            let size = description.tree.size();
            if let Ok(true) = self.check_claim(size, &claim, &|_, _| true).await {
                return Ok(description);
            }
            sleep(POLL_INTERVAL).await;
        }
        Err(io::Error::other("no majority attests the snapshot"))
    }

    /// Sends the pages to `sender`, from the replica at `replica_index` until one of its requests fails.
    async fn fetch_row_pages(
        &self,
        raft_index: u64,
        mut replica_index: usize,
        sender: mpsc::Sender<Vec<LiveRow>>,
    ) -> io::Result<()> {
        let mut last_key: RowKey = KEY_BEFORE_ROWS;
        let mut failure_count = 0;
        let mut header_timeout = FIRST_HEADER_TIMEOUT;
        loop {
            let urls = self.list_urls();
            let url = &urls[replica_index % urls.len()];
            let request = self
                .http
                .post(format!("{url}{SNAPSHOTS_PATH}/{raft_index}"));
            let request = request.body(encode(&last_key)).timeout(PAGE_TIMEOUT);
            let fetch_page = async {
                let response = timeout(header_timeout, request.send()).await;
                let response = response
                    .inspect_err(|_| header_timeout = PAGE_TIMEOUT.min(2 * header_timeout))?;
                let response = check_status(response.map_err(io::Error::other)?).await;
                let body = read_body(response.map_err(io::Error::other)?, 4 * MAX_BODY_BYTES).await;
                borsh::from_slice(&body.map_err(io::Error::other)?)
            };
            let page: Vec<LiveRow> = match fetch_page.await {
                Ok(page) => page,
                Err(error) if failure_count == PAGE_ROUND_COUNT * urls.len() => {
                    return Err(error);
                }
                Err(_) => {
                    failure_count += 1;
                    replica_index += 1;
                    sleep(POLL_INTERVAL).await;
                    continue;
                }
            };
            failure_count = 0;
            let Some((key, _)) = page.last() else {
                return Ok(());
            };
            last_key = *key;
            if sender.send(page).await.is_err() {
                return Ok(());
            }
        }
    }

    /// Runs `import` on a blocking thread. If a replica has sent wrong rows, it runs it again with
    /// those of the next replica.
    pub async fn import_snapshot_rows<T: Send + 'static>(
        &self,
        description: &SnapshotDescription,
        import: impl FnOnce(SnapshotRows) -> Result<T, StoreError> + Clone + Send + 'static,
    ) -> Result<T, StoreError> {
        let replica_count = self.get_charter().replicas.len();
        let first_index = rand::random_range(0..replica_count);
        let mut replica_indexes = (first_index..first_index + replica_count).peekable();
        loop {
            let replica_index = replica_indexes.next().unwrap_or_default();
            let (sender, pages) = mpsc::channel(PREFETCH_PAGE_COUNT);
            let expected = description.rows;
            let import = import.clone();
            let task = tokio::task::spawn_blocking(move || import(verify_pages(pages, expected)));
            let download = self
                .fetch_row_pages(description.raft_index, replica_index, sender)
                .await;
            match task.await.map_err(io::Error::from)? {
                Err(StoreError::Io(error))
                    if error.kind() == io::ErrorKind::InvalidData
                        && replica_indexes.peek().is_some() =>
                {
                    download?;
                    tracing::warn!(replica_index = replica_index % replica_count, "{error}");
                }
                result => return result,
            }
        }
    }
}
