//! Signs a run's record, uploads its blobs and appends the record, retrying through outages.

mod output_store;
mod restoration;

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use futures::future::join_all;
use hearth_api::log::Rejection;
use hearth_api::mirror::{MAX_RUN_LOG_BYTES, RUN_LOGS_PATH, RunLog, compute_run_log_id};
use hearth_api::{Backoff, LogError};
use hearth_blob::Tree;
use hearth_core::{ActionId, BlobRef, Level, Outcome, OutputName, Record, Signed, Submission};
use hearth_fetch::{UploadAuthorization, UploadError, run_blocking};
use tokio::sync::Notify;

use crate::outbox::Contents;
use crate::{Builder, Content};
pub(crate) use output_store::OutputStore;
pub(crate) use restoration::restore_outputs_forever;

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// The longest time that a record waits for its upload.
const MAX_RECORD_DELAY: Duration = Duration::from_secs(1);
/// About ten minutes. After that, the output is uploaded only if a mirror lists it as missing.
const MAX_UPLOAD_ATTEMPTS: u32 = 150;

/// The result of a run.
#[derive(Debug, Clone)]
pub struct Product {
    pub outcome: Outcome,
    /// The blobs that `outcome` names, except those that the network already holds. The publisher
    /// deletes a [`Content::Path`] when it is done with it.
    pub contents: Vec<(BlobRef, Content)>,
}

impl Product {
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
}

impl Publisher {
    pub(crate) fn new(builder: Builder) -> Self {
        Self { builder }
    }

    /// Returns when the log has acknowledged or refused the record and the uploads have ended.
    pub async fn publish(&self, action: ActionId, level: Level, product: Product) {
        let (
            builder,
            Product {
                outcome,
                mut contents,
            },
        ) = (&self.builder, product);
        let record = Signed::new(
            &builder.network,
            &builder.options.key,
            Record::new(action, level, outcome),
        );
        if let Some(outbox) = builder.outbox.clone() {
            let record = record.clone();
            contents = run_blocking(move || {
                if let Err(error) = outbox.insert(&record, &mut contents) {
                    tracing::warn!(%action, %error, "the record is held in memory only");
                }
                contents
            })
            .await;
        }
        self.deliver_record(record, contents).await;
    }

    /// Publishes in the background until the builder stops.
    pub(crate) fn start_publishing(self, action: ActionId, level: Level, product: Product) {
        let builder = self.builder.clone();
        builder.spawn_task(async move { self.publish(action, level, product).await });
    }

    /// Uploads the end of a successful command's log once, in the background. Nothing waits for it.
    pub(crate) fn start_uploading_log(&self, action: ActionId, mut text: Vec<u8>) {
        text.drain(..text.len().saturating_sub(MAX_RUN_LOG_BYTES));
        let signed = Signed::new(
            &self.builder.network,
            &self.builder.options.key,
            RunLog { action, text },
        );
        let (id, body) = (
            compute_run_log_id(&action, &signed.signer),
            hearth_core::encode(&signed),
        );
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
        for (record, contents) in outbox.load()? {
            let (publisher, blobs) = (self.clone(), record.body.outcome.list_blobs());
            let pins = Vec::from_iter(
                blobs
                    .into_iter()
                    .map(|blob| self.builder.outputs.pin_output(blob)),
            );
            self.builder.spawn_task(async move {
                publisher.deliver_record(record, contents).await;
                drop(pins);
            });
        }
        Ok(())
    }

    /// The record waits briefly for the uploads, so that dependents of a small output find it at once.
    async fn deliver_record(&self, record: Signed<Record>, contents: Contents) {
        let (builder, upload_ended) = (&self.builder, Notify::new());
        let upload = async {
            let mut contents = BTreeMap::from_iter(contents);
            let store_and_upload = |blob| {
                let content = contents.remove(&blob);
                async move {
                    let output = match content {
                        Some(content) => builder.outputs.insert_output(blob, content).await,
                        None => builder.outputs.pin_output(blob)?,
                    };
                    Some(self.upload_blob(blob, &output, None).await)
                }
            };
            join_all(
                record
                    .body
                    .outcome
                    .list_blobs()
                    .into_iter()
                    .map(store_and_upload),
            )
            .await;
            upload_ended.notify_one();
            Ok(())
        };
        let append = async {
            let _ = tokio::time::timeout(MAX_RECORD_DELAY, upload_ended.notified()).await;
            builder.metrics.unpublished_records.inc();
            let is_logged = self.append_record(&record).await;
            builder.metrics.unpublished_records.dec();
            is_logged.then_some(()).ok_or(())
        };
        // The refusal of the record cancels the upload.
        let _ = tokio::try_join!(upload, append);
        if let Some(outbox) = builder.outbox.clone()
            && let Err(error) = run_blocking(move || outbox.remove(&record)).await
        {
            tracing::warn!(%error, "cannot remove a published record");
        }
        builder.outputs.evict_outputs().await;
    }

    /// Returns whether a mirror confirmed `blob`. The mirror at `first_url` is asked first.
    pub(crate) async fn upload_blob(
        &self,
        blob: BlobRef,
        content: &Content,
        first_url: Option<&str>,
    ) -> bool {
        let builder = &self.builder;
        let authorization = UploadAuthorization::sign(&builder.network, &builder.options.key, blob);
        let mut backoff = Backoff::new(FIRST_RETRY_DELAY, MAX_RETRY_DELAY);
        for attempt_index in 0..MAX_UPLOAD_ATTEMPTS {
            let uploader = builder.get_uploader();
            let Err(error) = uploader
                .upload_to_mirror(&authorization, content.clone(), first_url)
                .await
            else {
                return true;
            };
            let is_final = matches!(error, UploadError::Encode { .. });
            tracing::warn!("{:#}", anyhow::Error::from(error));
            if attempt_index == 0 && !builder.outputs.verify_output(blob, content).await || is_final
            {
                break;
            }
            backoff.wait().await;
        }
        false
    }

    /// Retries until the log stores the record, or refuses it permanently.
    async fn append_record(&self, record: &Signed<Record>) -> bool {
        let action = record.body.action;
        let mut backoff = Backoff::new(FIRST_RETRY_DELAY, MAX_RETRY_DELAY);
        loop {
            match self
                .builder
                .log
                .append(Submission::Record(record.clone()))
                .await
            {
                Ok(_) => return true,
                Err(LogError::Rejected(Rejection::RateLimited)) => {}
                Err(LogError::Rejected(rejection)) => {
                    tracing::warn!(%action, %rejection, "the log refused the record");
                    return false;
                }
                Err(error) => {
                    tracing::warn!(%action, "{:#}", anyhow::Error::from(error));
                    self.builder.charter_refresh.notify_one();
                }
            }
            backoff.wait().await;
        }
    }
}
