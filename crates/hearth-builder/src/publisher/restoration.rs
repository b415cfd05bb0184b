//! Uploads kept outputs again when a mirror lists them as missing, which spares their rebuilds.
//!
//! A mirror lists a blob only for the keys that signed it, and each entry is read once.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use hearth_api::mirror::{
    MAX_MISSING_BLOB_COUNT, MISSING_BLOBS_PATH, MissingBlobsPage, RESTORATION_HEADER,
    RestorationNotice,
};
use hearth_core::BlobRef;
use hearth_io::wire::fetch_borsh;
use hearth_transfer::COPY_COUNT;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::output_store::PinnedOutput;
use crate::Builder;

/// Each blob's list is read at one of its mirrors about this often.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PAGE_BYTES: usize = 64 + MAX_MISSING_BLOB_COUNT * size_of::<BlobRef>();
const MAX_CONCURRENT_UPLOAD_COUNT: usize = 16;
/// The mirror that listed a blob gets this long, plus the blob's time at the rate, to copy it from
/// the mirror that confirmed it.
const COPY_TIMEOUT: Duration = Duration::from_secs(2);
const COPY_BYTES_PER_SECOND: u64 = 10 << 20;

/// What the polls and the uploads share.
struct Restorer {
    builder: Builder,
    /// The position in each mirror's list, by charter URL. It is `None` during a poll.
    cursors: Mutex<HashMap<String, Option<u64>>>,
    /// Each has the charter URLs of the mirrors that have listed it and have yet to be offered it.
    active_blobs: Mutex<HashMap<BlobRef, BTreeSet<String>>>,
    upload_permits: Semaphore,
}

/// Never returns.
pub(crate) async fn restore_outputs_forever(builder: &Builder) {
    let restorer = Arc::new(Restorer {
        builder: builder.clone(),
        cursors: Mutex::default(),
        active_blobs: Mutex::default(),
        upload_permits: Semaphore::new(MAX_CONCURRENT_UPLOAD_COUNT),
    });
    for poll_index in usize::from(rand::random::<u16>()).. {
        let urls = &builder.get_charter().services.mirror_urls;
        tokio::time::sleep(POLL_INTERVAL / urls.len().div_ceil(COPY_COUNT).max(1) as u32).await;
        if !urls.is_empty() && builder.outputs.get_total_size() > 0 {
            builder.spawn_task(
                restorer
                    .clone()
                    .poll_mirror(urls[poll_index % urls.len()].clone()),
            );
        }
    }
}

impl Restorer {
    /// Does nothing while the mirror has not answered the previous poll.
    async fn poll_mirror(self: Arc<Self>, charter_url: String) {
        let previous = self.cursors.lock().insert(charter_url.clone(), None);
        let Some(mut cursor) = previous.unwrap_or(Some(0)) else {
            return;
        };
        let (builder, key) = (&self.builder, self.builder.options.key.public_key());
        let url = builder.options.url_overrides.resolve_url(&charter_url);
        let mut request = builder.http.get(format!(
            "{url}{MISSING_BLOBS_PATH}?key={key}&cursor={cursor}"
        ));
        if !self.active_blobs.lock().is_empty() {
            let mirror_url = charter_url.clone();
            let notice = RestorationNotice { mirror_url };
            let value = notice.sign_header(&builder.network, &builder.options.key);
            request = request.header(RESTORATION_HEADER, value);
        }
        let result = fetch_borsh(request.timeout(REQUEST_TIMEOUT), MAX_PAGE_BYTES).await;
        if let Ok(MissingBlobsPage {
            blobs,
            cursor: next_cursor,
        }) = result
        {
            cursor = next_cursor;
            for blob in blobs {
                if let Some(content) = builder.outputs.pin_output(blob)
                    && self.record_listing(blob, &charter_url)
                {
                    builder.spawn_task(self.clone().restore_output(blob, content));
                }
            }
        }
        self.cursors.lock().insert(charter_url, Some(cursor));
    }

    /// Returns whether the caller must start [`Self::restore_output`].
    fn record_listing(&self, blob: BlobRef, charter_url: &str) -> bool {
        let mut active_blobs = self.active_blobs.lock();
        let is_new = !active_blobs.contains_key(&blob);
        active_blobs
            .entry(blob)
            .or_default()
            .insert(charter_url.to_owned());
        is_new
    }

    /// Returns a mirror to offer `blob` to, or else ends its restoration.
    fn take_listing_url(&self, blob: BlobRef) -> Option<String> {
        let mut active_blobs = self.active_blobs.lock();
        let url = active_blobs.get_mut(&blob)?.pop_first();
        if url.is_none() {
            active_blobs.remove(&blob);
        }
        url
    }

    /// Uploads in the usual order first, so that the vouchers share the upload. That mirror may claim
    /// a blob that it does not deliver, so each one that listed the blob is then offered it too.
    async fn restore_output(self: Arc<Self>, blob: BlobRef, content: PinnedOutput) {
        let publisher = self.builder.get_publisher();
        let permits = Some(&self.upload_permits);
        if !publisher.upload_blob(blob, &content, None, permits).await {
            self.active_blobs.lock().remove(&blob);
            return;
        }
        self.builder.metrics.restored_outputs.inc();
        let copy_duration = Duration::from_secs(blob.size / COPY_BYTES_PER_SECOND);
        tokio::time::sleep(COPY_TIMEOUT + copy_duration).await;
        while let Some(url) = self.take_listing_url(blob) {
            publisher
                .upload_blob(blob, &content, Some(&url), permits)
                .await;
        }
    }
}
