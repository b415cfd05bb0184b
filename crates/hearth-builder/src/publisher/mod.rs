//! Signs a run's record, uploads its blobs and appends the record, retrying through outages.

mod output_store;
mod record_queue;
mod restoration;

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use hearth_api::Backoff;
use hearth_api::mirror::{
    MAX_RUN_LOG_BYTES, MAX_SENT_BODY_BYTES, MAX_SIGNED_RUN_LOG_BYTES, RUN_LOGS_PATH, RunLog,
    compute_run_log_id,
};
use hearth_blob::Tree;
use hearth_core::{ActionId, BlobRef, Level, Outcome, OutputName, Record, Signed, Submission};
use hearth_transfer::{UploadAuthorization, UploadError, run_disk_step};
use tokio::sync::{Notify, Semaphore};

use crate::{Builder, Content};
pub(crate) use output_store::OutputStore;
use output_store::PinnedOutput;
pub(crate) use record_queue::RecordQueue;
pub(crate) use restoration::restore_outputs_forever;

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// The longest time that a record waits for its upload.
const MAX_RECORD_DELAY: Duration = Duration::from_secs(1);
/// At least ten minutes.
const MAX_UPLOAD_ATTEMPTS: u32 = 150;
/// The pause after that many attempts. Meanwhile the output is uploaded only if a mirror lists it as missing.
const UPLOAD_PAUSE: Duration = Duration::from_secs(3600);

type PinnedOutputs = Vec<(BlobRef, PinnedOutput)>;

/// The result of a run.
#[derive(Debug, Clone)]
pub struct BuildResult {
    pub outcome: Outcome,
    /// The blobs that `outcome` names, except those that the network already holds. The publisher
    /// deletes a [`Content::Path`] when it is done with it.
    pub contents: Vec<(BlobRef, Content)>,
}

impl BuildResult {
    /// Returns a success with the archive of each output.
    pub fn from_nars(nars: impl IntoIterator<Item = (OutputName, Vec<u8>)>) -> Self {
        let mut contents = Vec::new();
        let add_content = |(name, nar): (_, Vec<u8>)| {
            let blob = BlobRef::from_nar(&nar);
            contents.push((blob, Content::Nar(nar.into())));
            (name, blob)
        };
        let outputs = nars.into_iter().map(add_content).collect();
        Self {
            outcome: Outcome::Success { outputs },
            contents,
        }
    }

    pub fn from_failure_log(log: Vec<u8>) -> Self {
        let nar = Tree::from_contents(log).to_nar();
        let log = BlobRef::from_nar(&nar);
        Self {
            outcome: Outcome::Failure { log },
            contents: vec![(log, Content::Nar(nar.into()))],
        }
    }
}

#[derive(Clone)]
pub struct Publisher {
    builder: Builder,
    /// Shared by the clones, one of which each publication holds until it is done.
    lifetime: Arc<()>,
}

impl Publisher {
    pub(crate) fn new(builder: Builder) -> Self {
        Self {
            builder,
            lifetime: Arc::default(),
        }
    }

    /// Returns a reference that has a strong count while this publisher or a clone exists.
    pub(crate) fn watch_lifetime(&self) -> Weak<()> {
        Arc::downgrade(&self.lifetime)
    }

    /// Returns when the log has acknowledged or refused the record and the uploads have ended.
    pub async fn publish(&self, action: ActionId, level: Level, build_result: BuildResult) {
        let outputs = self.store_outputs(build_result.contents).await;
        self.publish_record(Record::new(action, level, build_result.outcome), outputs)
            .await;
    }

    /// Compresses the outputs, and then publishes in the background until the builder stops.
    ///
    /// An upload can be announced only once it is compressed. If the record came earlier, the mirrors
    /// would take a large output for lost.
    pub(crate) async fn start_publishing(
        self,
        action: ActionId,
        level: Level,
        build_result: BuildResult,
    ) {
        let builder = self.builder.clone();
        let outputs = self.store_outputs(build_result.contents).await;
        let record = Record::new(action, level, build_result.outcome);
        builder.spawn_task(async move { self.publish_record(record, outputs).await });
    }

    async fn store_outputs(
        &self,
        contents: impl IntoIterator<Item = (BlobRef, Content)>,
    ) -> PinnedOutputs {
        let store = &self.builder.outputs;
        let store_output =
            |(blob, content)| async move { (blob, store.insert_output(blob, content).await) };
        join_all(contents.into_iter().map(store_output)).await
    }

    async fn publish_record(&self, record: Record, outputs: PinnedOutputs) {
        let record = Signed::new(&self.builder.network, &self.builder.options.key, record);
        // The log must not name bytes that a power loss can erase.
        for (blob, content) in &outputs {
            if self.builder.outputs.is_unwritten(content)
                && !self.upload_blob(*blob, content, None, None).await
            {
                let action = record.body.action;
                return tracing::warn!(%action, blob = %blob.id, "discarding a record whose blob is on no disk");
            }
        }
        if let Some(outbox) = self.builder.outbox.clone() {
            let action = record.body.action;
            let record = record.clone();
            if let Err(error) = run_disk_step(move || outbox.insert(&record)).await {
                tracing::warn!(%action, %error, "the record is held in memory only");
            }
        }
        self.deliver_record(record, outputs).await;
    }

    /// Uploads the end of a successful command's log once, in the background. Nothing waits for it.
    pub(crate) fn start_uploading_log(&self, action: ActionId, mut text: Vec<u8>) {
        let max_length = MAX_SENT_BODY_BYTES - (MAX_SIGNED_RUN_LOG_BYTES - MAX_RUN_LOG_BYTES);
        text.drain(..text.len().saturating_sub(max_length));
        let signed = Signed::new(
            &self.builder.network,
            &self.builder.options.key,
            RunLog { action, text },
        );
        let id = compute_run_log_id(&action, &signed.signer);
        let body = hearth_core::encode(&signed);
        let uploader = self.builder.get_uploader();
        self.builder.spawn_task(async move {
            if let Err(error) = uploader.upload_file(RUN_LOGS_PATH, id, body.into()).await {
                tracing::warn!(%action, %error, "cannot upload the build log");
            }
        });
    }

    /// Delivers, in the background, the records that an earlier process left.
    pub(crate) fn resume_outbox(&self) -> io::Result<()> {
        let Some(outbox) = &self.builder.outbox else {
            return Ok(());
        };
        for (record, tree_path) in outbox.load()? {
            let publisher = self.clone();
            let blobs = record.body.outcome.list_blobs();
            let pin_output = |&blob| Some((blob, self.builder.outputs.pin_output(blob)?));
            let mut outputs = Vec::from_iter(blobs.iter().filter_map(pin_output));
            let tree = blobs.first().copied().zip(tree_path.map(Content::Path));
            self.builder.spawn_task(async move {
                outputs.extend(publisher.store_outputs(tree).await);
                publisher.deliver_record(record, outputs).await;
            });
        }
        Ok(())
    }

    /// The record waits briefly for the uploads, so that dependents of a small output find it at once.
    async fn deliver_record(&self, record: Signed<Record>, outputs: PinnedOutputs) {
        let builder = &self.builder;
        let upload_ended = Notify::new();
        let upload = async {
            let remaining_outputs = self.upload_outputs(outputs).await;
            upload_ended.notify_one();
            Ok(remaining_outputs)
        };
        let append = async {
            let _ = tokio::time::timeout(MAX_RECORD_DELAY, upload_ended.notified()).await;
            builder.metrics.unpublished_records.inc();
            let is_logged = self.append_record(&record).await;
            builder.metrics.unpublished_records.dec();
            is_logged.then_some(()).ok_or(())
        };
        // The refusal of the record cancels the upload.
        let (mut outputs, ()) = tokio::try_join!(upload, append).unwrap_or_default();
        if outputs.is_empty() {
            return self.finish_publication(record).await;
        }
        // These may be the only copies, so they stay pinned, and their record stays in the outbox.
        let publisher = builder.get_publisher();
        builder.spawn_task(async move {
            while !outputs.is_empty() {
                tokio::time::sleep(UPLOAD_PAUSE).await;
                outputs = publisher.upload_outputs(outputs).await;
            }
            publisher.finish_publication(record).await;
        });
    }

    /// Returns those of `outputs` that are intact and that no mirror confirmed.
    async fn upload_outputs(&self, outputs: PinnedOutputs) -> PinnedOutputs {
        let upload_output = |(blob, content): (_, PinnedOutput)| async move {
            let is_confirmed = self.upload_blob(blob, &content, None, None).await;
            (!is_confirmed && self.builder.outputs.pin_output(blob).is_some())
                .then_some((blob, content))
        };
        let results = join_all(outputs.into_iter().map(upload_output)).await;
        results.into_iter().flatten().collect()
    }

    async fn finish_publication(&self, record: Signed<Record>) {
        let builder = &self.builder;
        if let Some(outbox) = builder.outbox.clone()
            && let Err(error) = run_disk_step(move || outbox.remove(&record)).await
        {
            tracing::warn!(%error, "cannot remove a published record");
        }
        builder.outputs.evict_outputs().await;
    }

    /// Returns whether a mirror confirmed `blob`. The mirror at `first_url` is asked first.
    ///
    /// Each attempt takes one of `permits`. The delays take none, so a refused blob delays no other.
    pub(crate) async fn upload_blob(
        &self,
        blob: BlobRef,
        content: &Content,
        first_url: Option<&str>,
        permits: Option<&Semaphore>,
    ) -> bool {
        let builder = &self.builder;
        let authorization = UploadAuthorization::sign(&builder.network, &builder.options.key, blob);
        let mut backoff = Backoff::new(FIRST_RETRY_DELAY, MAX_RETRY_DELAY);
        for attempt_index in 0..MAX_UPLOAD_ATTEMPTS {
            let permit = OptionFuture::from(permits.map(Semaphore::acquire)).await;
            let uploader = builder.get_uploader();
            let Err(error) = uploader
                .upload_to_mirror(&authorization, content.clone(), first_url)
                .await
            else {
                return true;
            };
            drop(permit);
            builder.log.request_charter_refresh();
            let is_final = matches!(error, UploadError::Encode { .. });
            tracing::warn!("{:#}", anyhow::Error::from(error));
            if attempt_index == 0 && !builder.outputs.verify_output(blob, content).await || is_final
            {
                break;
            }
            tokio::join!(backoff.wait(), uploader.wait_for_retry());
        }
        false
    }

    /// Retries until the log stores the record, or refuses it permanently.
    async fn append_record(&self, record: &Signed<Record>) -> bool {
        let builder = &self.builder;
        let submission = Submission::Record(record.clone());
        let result = builder
            .records
            .append_record(&builder.log, submission)
            .await;
        if let Err(rejection) = &result {
            tracing::warn!(action = %record.body.action, %rejection, "the log refused the record");
        }
        result.is_ok()
    }
}
