//! Publishes revisions and background jobs through the maintainers' real publisher.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use hearth_collection::{Collection, PublishError, PublishOptions, Publisher};
use hearth_core::{ActionId, ChannelName, Package, Recipe};
use hearth_transfer::run_blocking;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use super::replacement::PreparedCheck;
use crate::ground_truth::GroundTruth;
use crate::recipes::{apply_revision, resolve_leaf_recipe};
use crate::workload::{EventKind, Workload};

/// Keeps revision `base` installable after its submitter's channel has moved on.
pub(crate) const BASE_CHANNEL: &str = "base-revision";
/// Beyond this many, submitters of background jobs share channels, so that the charter fits in a
/// log entry.
const MAX_BACKGROUND_CHANNEL_COUNT: usize = 256;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Returns the channel that each event publishes on, by the event's index.
pub(super) fn assign_channels(
    workload: &Workload,
    ground_truth: &GroundTruth,
) -> Result<BTreeMap<usize, ChannelName>> {
    let mut channels = BTreeMap::new();
    let mut latest_revisions = HashMap::new();
    let mut background_indexes = HashMap::new();
    for (index, event) in workload.events.iter().enumerate() {
        let channel = match &event.kind {
            EventKind::Submit { revision, .. } => {
                let channel =
                    &ground_truth.revisions[ground_truth.find_revision(revision)?].channel;
                latest_revisions.insert(channel, revision);
                channel.clone()
            }
            // Republishing an older revision on its own channel would revert the channel.
            EventKind::Resubmit {
                revision,
                submitter,
            } => match latest_revisions.get(submitter) {
                Some(&latest) if latest == revision => submitter.clone(),
                _ => format!("{submitter}-resubmissions"),
            },
            EventKind::BackgroundJob { submitter, .. } => {
                let next_index = background_indexes.len() % MAX_BACKGROUND_CHANNEL_COUNT;
                format!(
                    "background-jobs-{}",
                    background_indexes.entry(submitter).or_insert(next_index)
                )
            }
            _ => continue,
        };
        channels.insert(index, channel.parse()?);
    }
    Ok(channels)
}

pub(super) struct Submitter {
    publisher: Publisher,
    ground_truth: Arc<GroundTruth>,
    base_recipes: Vec<Arc<Package>>,
    prepared_collections: Mutex<HashMap<usize, Collection>>,
    /// By revision.
    checks: Mutex<HashMap<usize, PreparedCheck>>,
    /// Publications on one channel wait for each other, in order.
    channel_locks: Mutex<HashMap<ChannelName, Arc<tokio::sync::Mutex<()>>>>,
}

impl Submitter {
    pub(super) fn new(
        publisher: Publisher,
        ground_truth: Arc<GroundTruth>,
        base_recipes: Vec<Arc<Package>>,
    ) -> Self {
        Self {
            publisher,
            ground_truth,
            base_recipes,
            prepared_collections: Mutex::default(),
            checks: Mutex::default(),
            channel_locks: Mutex::default(),
        }
    }

    pub(super) fn list_recipes(&self, revision: usize) -> Result<Vec<Arc<Package>>> {
        let mut packages =
            apply_revision(&self.base_recipes, &self.ground_truth.revisions[revision])?;
        if let Some(check) = self.checks.lock().get(&revision) {
            packages[check.index] = check.package.clone();
        }
        Ok(packages)
    }

    pub(super) fn set_check(&self, revision: usize, check: PreparedCheck) {
        self.checks.lock().insert(revision, check);
    }

    /// Hashes the revision's recipes now, which a maintainer does before publishing starts.
    pub(super) fn prepare_revision(&self, revision: usize) -> Result<()> {
        let collection = Collection::from_packages(self.list_recipes(revision)?)?;
        self.prepared_collections
            .lock()
            .insert(revision, collection);
        Ok(())
    }

    pub(super) async fn publish_revision(
        &self,
        revision: usize,
        channel: ChannelName,
    ) -> Result<()> {
        let _guard = self.lock_channel(&channel).await;
        let prepared = self.prepared_collections.lock().remove(&revision);
        let mut collection = match prepared {
            Some(collection) => collection,
            None => {
                let recipes = self.list_recipes(revision)?;
                run_blocking(|| Collection::from_packages(recipes)).await?
            }
        };
        let mut options = PublishOptions::new(channel);
        let check = self.checks.lock().get(&revision).cloned();
        if let Some(check) = check {
            check
                .sources
                .into_iter()
                .for_each(|source| collection.add_source(source));
            options.trailer = Some(check.trailer);
        }
        self.publish_with_retry(&collection, &options).await
    }

    /// Publishes a release of one package that supersedes nothing, and returns its action.
    pub(super) async fn publish_job(
        &self,
        recipe: Recipe,
        channel: ChannelName,
    ) -> Result<ActionId> {
        let (_, action) = resolve_leaf_recipe(&recipe);
        let _guard = self.lock_channel(&channel).await;
        let options = PublishOptions {
            supersedes_previous: false,
            ..PublishOptions::new(channel)
        };
        self.publish_with_retry(
            &Collection::from_packages([Package::from(recipe)])?,
            &options,
        )
        .await?;
        Ok(action)
    }

    async fn lock_channel(&self, channel: &ChannelName) -> OwnedMutexGuard<()> {
        let lock = self
            .channel_locks
            .lock()
            .entry(channel.clone())
            .or_default()
            .clone();
        lock.lock_owned().await
    }

    /// Retries while the log is unavailable, as a maintainer would.
    pub(super) async fn publish_with_retry(
        &self,
        collection: &Collection,
        options: &PublishOptions,
    ) -> Result<()> {
        loop {
            match self.publisher.publish_collection(collection, options).await {
                Err(PublishError::Log(hearth_api::LogError::Unavailable { .. })) => {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                result => return Ok(result.map(drop)?),
            }
        }
    }
}
