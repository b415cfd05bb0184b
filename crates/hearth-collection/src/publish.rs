//! Publishes a collection as a release, sending only the objects and sources that the log lacks.
//!
//! Every step is idempotent, and only the last one changes what a channel means. So an interrupted
//! publication changes nothing for users, and repeating it continues where it stopped.

use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime};

use futures::{StreamExt, TryFutureExt, TryStreamExt};
use hearth_api::log::{Receipt, Rejection};
use hearth_api::status::{Regressions, StatusClient};
use hearth_api::{LogClient, LogError, UrlOverrides};
use hearth_core::{
    Advisory, BlobRef, ChannelName, Charter, Format, NetworkId, Object, ObjectBatch, OperatorId,
    OperatorName, Package, PackageName, Platform, PublicKey, Release, SecretKey, Signed,
    Submission, TrieLink, TrustDomain,
};
use hearth_io::HttpClient;
use hearth_transfer::{UploadAuthorization, UploadError, Uploader};
use hearth_verify::{CheckRelease, ReplacementTrailer};
use rayon::prelude::*;
use serde::Serialize;

use crate::collection::SkippedDownloads;
use crate::lost_outputs::list_lost_regressions;
use crate::objects::{list_missing_objects, split_batches};
use crate::source::{DownloadCache, SourceOrigin};
use crate::trie_difference::TrieDifference;
use crate::{Collection, RemovalPolicy, RemovedPackage};

/// How long a release stays fresh by default.
pub const DEFAULT_LIFETIME: Duration = Duration::from_secs(30 * 24 * 3600);
/// The maximum length of a release's message.
const MAX_MESSAGE_BYTES: usize = 4096;
/// An expiry that differs less from the requested one counts as equal, so a retry publishes nothing.
const EXPIRY_TOLERANCE: Duration = Duration::from_secs(12 * 3600);
const BATCHES_PER_APPEND: usize = 32;
/// The number of batches doubles after a faster append, and halves after a slower one.
const TARGET_APPEND_DURATION: Duration = Duration::from_secs(5);
/// The uplink's assumed rate until an append has measured it.
const INITIAL_BYTES_PER_SECOND: f64 = 25e3;
/// How often a publication starts again after a replica has claimed an object that the log lacks.
const MAX_MISSING_OBJECT_RETRIES: u32 = 3;
const MAX_CONCURRENT_UPLOADS: usize = 8;
const RATE_LIMIT_DELAY: Duration = Duration::from_millis(250);
/// The number of consecutive rate-limited appends after which publishing fails.
const MAX_RATE_LIMITED_ATTEMPTS: u32 = 240;

#[derive(Debug, thiserror::Error)]
pub enum PublishError {
    #[error("the network has no channel named {0}")]
    UnknownChannel(ChannelName),
    #[error("key {key} is not a publisher of channel {channel}")]
    NotPublisher {
        channel: ChannelName,
        key: PublicKey,
    },
    #[error("the roster has no operator named {0}")]
    UnknownOperator(OperatorName),
    #[error("package {package} is for platform {platform}, which no operator builds")]
    UnknownPlatform {
        package: PackageName,
        platform: Platform,
    },
    #[error("the message has {0} bytes, above the limit of {MAX_MESSAGE_BYTES}")]
    MessageTooLong(usize),
    #[error("a line of the message starts with `Hearth-Replacement:`, which is reserved")]
    ReservedMessage,
    #[error("channel {0} has no release")]
    NoRelease(ChannelName),
    #[error(
        "the latest release of channel {0} has an older format version, which is no longer written"
    )]
    OldFormat(ChannelName),
    #[error(
        "the latest release of channel {from} is in another trust domain than channel {to}, so they share no builds"
    )]
    OtherDomain { from: ChannelName, to: ChannelName },
    #[error("channel {channel} is at release {actual}, not at release {expected}")]
    Conflict {
        channel: ChannelName,
        expected: u64,
        actual: u64,
    },
    #[error("the release cannot be built: {0}")]
    InvalidRelease(String),
    #[error("{} of the packages that users of {channel} can install would no longer be installable", regressions.count)]
    Regressed {
        channel: ChannelName,
        regressions: Regressions,
    },
    #[error("no mirror answered, so it is not known whether the outputs of {0} are served")]
    UnknownAvailability(ChannelName),
    #[error("the release lacks {} of the packages of {channel}", packages.len())]
    Removals {
        channel: ChannelName,
        packages: Vec<RemovedPackage>,
    },
    #[error("the release is published, but the log has lost its source {}, which cannot be downloaded: {cause}", blob.id)]
    LostSource { blob: BlobRef, cause: String },
    #[error(transparent)]
    Upload(#[from] UploadError),
    #[error(transparent)]
    Log(#[from] LogError),
}

/// The fields of a release other than its packages.
#[derive(Debug, Clone)]
pub struct PublishOptions {
    pub channel: ChannelName,
    pub message: String,
    /// It is appended to `message`.
    pub trailer: Option<ReplacementTrailer>,
    /// The checks that apply after a yank of the one that `trailer` names.
    pub fallbacks: Vec<CheckRelease>,
    /// `None` stands for [`DEFAULT_LIFETIME`], and keeps an equal release that has over half of that left.
    pub lifetime: Option<Duration>,
    pub supersedes_previous: bool,
    /// `None` keeps the reference operator of the channel's previous release.
    pub reference_operator: Option<OperatorName>,
    /// The sequence that the channel's latest release must have, with 0 for none.
    pub previous_sequence: Option<u64>,
    pub removal_policy: RemovalPolicy,
    /// Whether an importer adds and removes this package by itself.
    pub is_generated_input: fn(&Package) -> bool,
}

impl PublishOptions {
    pub fn new(channel: ChannelName) -> Self {
        Self {
            channel,
            message: String::new(),
            trailer: None,
            fallbacks: Vec::new(),
            lifetime: None,
            supersedes_previous: true,
            reference_operator: None,
            previous_sequence: None,
            removal_policy: RemovalPolicy::Unchecked,
            is_generated_input: |_| false,
        }
    }
}

/// The channel's release after a publication.
#[derive(Debug, Clone, Serialize)]
pub struct Publication {
    pub release: Release,
    /// The index of the release's leaf in the log.
    pub log_index: u64,
    /// False if the channel already had these packages, with the requested lifetime and from a current publisher.
    pub is_new: bool,
    pub uploaded_recipe_count: usize,
    /// The packages of the previous release that this one lacks.
    pub removed_packages: Vec<RemovedPackage>,
}

/// Signs releases for one network.
#[derive(Debug, Clone)]
pub struct Publisher {
    http: HttpClient,
    log: LogClient,
    overrides: UrlOverrides,
    genesis: Charter,
    network: NetworkId,
    key: SecretKey,
}

/// What a publication reads from the log before it writes.
struct ChannelHead {
    charter: Charter,
    domain: TrustDomain,
    /// The platforms on which some operator has a weight.
    platforms: BTreeSet<Platform>,
    state: hearth_api::log::LogState,
    reference_operator: Option<OperatorId>,
}

impl Publisher {
    pub fn new(
        http: HttpClient,
        genesis: Charter,
        key: SecretKey,
        overrides: UrlOverrides,
    ) -> Self {
        let log = LogClient::new(http.clone(), &genesis, overrides.clone());
        Self {
            http,
            log,
            overrides,
            network: genesis.compute_network_id(),
            genesis,
            key,
        }
    }

    /// Uses `log`, which may know a later charter than the genesis.
    #[must_use]
    pub fn with_log(self, log: LogClient) -> Self {
        Self {
            log: log.with_timeout(self.log.get_timeout()),
            ..self
        }
    }

    /// Makes `collection` the next release of `options.channel`.
    pub async fn publish_collection(
        &self,
        collection: &Collection,
        options: &PublishOptions,
    ) -> Result<Publication, PublishError> {
        self.publish_with_progress(collection, options, |_, _| {})
            .await
    }

    /// [`Self::publish_collection`], which passes the finished and the total number of source
    /// uploads to `on_upload`.
    pub async fn publish_with_progress(
        &self,
        collection: &Collection,
        options: &PublishOptions,
        mut on_upload: impl FnMut(u64, u64),
    ) -> Result<Publication, PublishError> {
        let head = self.fetch_head(options).await?;
        let collection = &*collection
            .to_domain(head.domain)
            .map_err(|error| PublishError::InvalidRelease(error.to_string()))?;
        let mut retry_count = 0;
        loop {
            match self
                .publish_missing_objects(collection, &head, options, &mut on_upload)
                .await
            {
                // After an append, reads go to the leader that refused it.
                Err(PublishError::Log(LogError::Rejected(Rejection::MissingObject(_))))
                    if retry_count < MAX_MISSING_OBJECT_RETRIES =>
                {
                    retry_count += 1
                }
                result => return result,
            }
        }
    }

    async fn publish_missing_objects(
        &self,
        collection: &Collection,
        head: &ChannelHead,
        options: &PublishOptions,
        on_upload: &mut impl FnMut(u64, u64),
    ) -> Result<Publication, PublishError> {
        let fetch_base_size = async {
            let status = self.log.fetch_replica_status().await;
            Ok(status.map_or(0, |status| status.epoch_base_size))
        };
        let (epoch_base_size, objects, removed_packages) = futures::try_join!(
            fetch_base_size,
            list_missing_objects(&self.log, collection).err_into(),
            self.check_removals(collection, collection.get_root(), head, options),
        )?;
        let recipes: Vec<_> = objects
            .iter()
            .filter_map(|object| match object {
                Object::Package(package) => Some(&package.recipe),
                Object::Node(_) => None,
            })
            .collect();
        // A new network may publish before it admits its first operator.
        let is_unbuildable =
            |platform| !head.platforms.is_empty() && !head.platforms.contains(platform);
        if let Some(recipe) = recipes
            .iter()
            .find(|recipe| is_unbuildable(&recipe.platform))
        {
            return Err(PublishError::UnknownPlatform {
                package: recipe.name.clone(),
                platform: recipe.platform.clone(),
            });
        }
        let sources = recipes.iter().flat_map(|recipe| recipe.list_sources());
        self.upload_sources(collection, sources.collect(), head, on_upload)
            .await?;
        let uploaded_recipe_count = recipes.len();
        let publication = self
            .append_release(objects, collection.get_root(), head, options)
            .await?;
        // An accepted loss may have kept a recipe without its source.
        let may_lack_sources = if publication.is_new {
            let previous = head.state.releases.get(&options.channel);
            previous.map_or(0, |(index, _)| *index) < epoch_base_size
        } else {
            self.log.fetch_replica_status().await?.epoch > 0
        };
        if may_lack_sources {
            self.upload_sources(collection, collection.list_sources(), head, on_upload)
                .await?;
            self.upload_skipped_downloads(collection, head).await?;
        }
        Ok(Publication {
            uploaded_recipe_count,
            removed_packages,
            ..publication
        })
    }

    fn create_uploader(&self, head: &ChannelHead) -> Uploader {
        Uploader::new(self.http.clone(), &head.charter, |url| {
            self.overrides.resolve_url(url)
        })
    }

    /// Downloads and uploads those `url` sources of released recipes that the replicas lack. A failed
    /// download does not keep the others out of the log.
    async fn upload_skipped_downloads(
        &self,
        collection: &Collection,
        head: &ChannelHead,
    ) -> Result<(), PublishError> {
        let Some(SkippedDownloads { cache, blobs }) = collection.skipped_downloads.as_deref()
        else {
            return Ok(());
        };
        let uploader = &self.create_uploader(head);
        let http = &DownloadCache::create_http_client().map_err(|error| error.to_string());
        let upload = async |(origin, blob): (&SourceOrigin, &BlobRef)| {
            if !uploader.is_source_missing(blob.id).await {
                return Ok(());
            }
            let create_error = |cause| PublishError::LostSource { blob: *blob, cause };
            let http = http.clone().map_err(create_error)?;
            let download = cache.download_source(&http, origin, false, drop).await;
            let source = download.map_err(|error| create_error(error.to_string()))?;
            if source.get_blob() != *blob {
                return Err(create_error("its URL gives another blob".to_owned()));
            }
            let authorization = UploadAuthorization::sign(&self.network, &self.key, *blob);
            let content = source.get_content().clone();
            Ok(uploader.upload_source(authorization, content).await?)
        };
        let uploads = futures::stream::iter(Vec::from_iter(blobs.iter().map(upload)));
        let results: Vec<_> = uploads
            .buffer_unordered(MAX_CONCURRENT_UPLOADS)
            .collect()
            .await;
        results.into_iter().collect()
    }

    async fn upload_sources(
        &self,
        collection: &Collection,
        sources: BTreeSet<BlobRef>,
        head: &ChannelHead,
        on_upload: &mut impl FnMut(u64, u64),
    ) -> Result<(), PublishError> {
        let uploader = self.create_uploader(head);
        let uploads: Vec<_> = sources
            .into_iter()
            .map(|blob| self.upload_source(&uploader, collection, blob))
            .collect();
        let total_count = uploads.len() as u64;
        let mut uploads = futures::stream::iter(uploads).buffer_unordered(MAX_CONCURRENT_UPLOADS);
        for finished_count in 1..=total_count {
            uploads.try_next().await?;
            on_upload(finished_count, total_count);
        }
        Ok(())
    }

    /// Makes the packages of the latest release of `source_channel` the next release of
    /// `options.channel`. Fails if that release is not `expected_sequence`, or, unless
    /// `allows_regressions`, if it has a package that is installable only in `options.channel`.
    pub async fn promote_release(
        &self,
        source_channel: &ChannelName,
        expected_sequence: Option<u64>,
        allows_regressions: bool,
        options: &PublishOptions,
    ) -> Result<Publication, PublishError> {
        let mut head = self.fetch_head(options).await?;
        let Some((_, Signed { body: source, .. })) = head.state.releases.get(source_channel) else {
            return Err(PublishError::NoRelease(source_channel.clone()));
        };
        if let Some(expected) = expected_sequence.filter(|expected| *expected != source.sequence) {
            let channel = source_channel.clone();
            return Err(PublishError::Conflict {
                channel,
                expected,
                actual: source.sequence,
            });
        }
        if source.format != Format::LATEST {
            return Err(PublishError::OldFormat(source_channel.clone()));
        }
        if source.domain != Some(head.domain) {
            return Err(PublishError::OtherDomain {
                from: source_channel.clone(),
                to: options.channel.clone(),
            });
        }
        let removed_packages = self
            .check_removals(&Collection::create_empty(), source.root, &head, options)
            .await?;
        if !allows_regressions {
            let client = StatusClient::new(self.http.clone(), &self.genesis, &head.charter);
            let logged = client.compare_release(source, &options.channel).await?;
            if let Some(cause) = logged.status.error {
                return Err(PublishError::InvalidRelease(cause));
            }
            let platforms = &head.platforms | &[Platform::get_host()].into();
            let mut regressions = match logged.regressions.count {
                0 => match list_lost_regressions(&client, &logged, &options.channel, &platforms)
                    .await?
                {
                    Some(regressions) => regressions,
                    None if !self
                        .changes_packages(source.root, &head, &options.channel)
                        .await? =>
                    {
                        Regressions::default()
                    }
                    None => return Err(PublishError::UnknownAvailability(source_channel.clone())),
                },
                _ => logged.regressions,
            };
            if regressions.count == 0 {
                // A yank may have been logged during the wait for the mirrors.
                regressions = client
                    .compare_release(source, &options.channel)
                    .await?
                    .regressions;
            }
            if regressions.count > 0 {
                return Err(PublishError::Regressed {
                    channel: options.channel.clone(),
                    regressions,
                });
            }
        }
        head.reference_operator = head.reference_operator.or(source.reference_operator);
        Ok(Publication {
            removed_packages,
            ..self
                .append_release(Vec::new(), source.root, &head, options)
                .await?
        })
    }

    /// Publishes the packages of `previous`, the latest release of `options.channel`, with `options.trailer`.
    pub async fn republish_release(
        &self,
        previous: &Release,
        options: &PublishOptions,
    ) -> Result<Publication, PublishError> {
        let options = PublishOptions {
            previous_sequence: Some(previous.sequence),
            ..options.clone()
        };
        let head = self.fetch_head(&options).await?;
        self.append_release(Vec::new(), previous.root, &head, &options)
            .await
    }

    /// The log admits the next release only as the successor of the one in `head`.
    async fn check_removals(
        &self,
        local_objects: &Collection,
        root: TrieLink,
        head: &ChannelHead,
        options: &PublishOptions,
    ) -> Result<Vec<RemovedPackage>, PublishError> {
        let previous = head.state.releases.get(&options.channel);
        let previous = previous.map(|(_, release)| &release.body);
        // The packages that a concurrent release has added are a conflict, and no removal.
        let sequence = previous.map_or(0, |release| release.sequence);
        if options
            .previous_sequence
            .is_some_and(|expected| expected != sequence)
        {
            return Ok(Vec::new());
        }
        options
            .removal_policy
            .check_release(
                &self.log,
                local_objects,
                previous,
                root,
                options.is_generated_input,
            )
            .await
    }

    /// Whether the trie `root` has another recipe for any package of the latest release of `channel`.
    /// If not, both have the same outputs for those packages, whatever the mirrors serve.
    async fn changes_packages(
        &self,
        root: TrieLink,
        head: &ChannelHead,
        channel: &ChannelName,
    ) -> Result<bool, LogError> {
        let previous = head.state.releases.get(channel);
        let old_root = previous.map_or(TrieLink::Empty, |(_, release)| release.body.root);
        let difference =
            TrieDifference::fetch(&self.log, &Collection::create_empty(), old_root, root).await?;
        Ok(difference.old_packages.len() > difference.list_removed_packages().len())
    }

    pub async fn publish_advisory(&self, advisory: Advisory) -> Result<(), PublishError> {
        let options = PublishOptions {
            message: advisory.message.clone(),
            ..PublishOptions::new(advisory.channel.clone())
        };
        // This checks the key and the length of the message.
        self.fetch_head(&options).await?;
        self.log
            .append(Submission::Advisory(Signed::new(
                &self.network,
                &self.key,
                advisory,
            )))
            .await?;
        Ok(())
    }

    async fn fetch_head(&self, options: &PublishOptions) -> Result<ChannelHead, PublishError> {
        if options.message.len() > MAX_MESSAGE_BYTES {
            return Err(PublishError::MessageTooLong(options.message.len()));
        }
        if ReplacementTrailer::is_in_message(&options.message) {
            return Err(PublishError::ReservedMessage);
        }
        let (charter, roster, state) = self.log.fetch_heads().await?;
        let channel = options.channel.clone();
        let key = self.key.public_key();
        let Some(domain) = state.derive_domains(&self.genesis).get_domain(&channel) else {
            return Err(PublishError::UnknownChannel(channel));
        };
        if !charter.is_publisher(&channel, &key) {
            return Err(PublishError::NotPublisher { channel, key });
        }
        let reference_operator = match &options.reference_operator {
            Some(name) => Some(
                roster
                    .find_operator(name)
                    .ok_or_else(|| PublishError::UnknownOperator(name.clone()))?,
            ),
            None => state
                .releases
                .get(&channel)
                // A replaced key may have been stolen.
                .filter(|(_, release)| charter.is_publisher(&channel, &release.signer))
                .and_then(|(_, release)| release.body.reference_operator),
        };
        Ok(ChannelHead {
            charter,
            domain,
            platforms: roster
                .operators
                .iter()
                .flat_map(|each| each.weights.keys().cloned())
                .collect(),
            state,
            reference_operator,
        })
    }

    /// Replicas that hold the blob already receive no bytes.
    async fn upload_source(
        &self,
        uploader: &Uploader,
        collection: &Collection,
        blob: BlobRef,
    ) -> Result<(), PublishError> {
        // Without a location, the log decides whether it holds the blob when it admits the recipe.
        if let Some(source) = collection.get_source(blob.id) {
            let authorization = UploadAuthorization::sign(&self.network, &self.key, blob);
            uploader
                .upload_source(authorization, source.get_content().clone())
                .await?;
        }
        Ok(())
    }

    /// Appends `objects` and then `release`, which shares their last request. Returns its receipt.
    async fn append_entries(
        &self,
        objects: Vec<Object>,
        release: &Release,
    ) -> Result<Receipt, LogError> {
        let sign_batch = |objects| {
            let batch = ObjectBatch {
                channel: release.channel.clone(),
                objects,
            };
            Submission::Objects(Signed::new(&self.network, &self.key, batch))
        };
        let mut submissions: Vec<_> = split_batches(objects)
            .into_par_iter()
            .map(sign_batch)
            .collect();
        submissions.push(Submission::Release(Signed::new(
            &self.network,
            &self.key,
            release.clone(),
        )));
        let mut remaining = &submissions[..];
        let mut attempt_count = 0;
        // A copy to a second replica would halve a slow uplink, so each append gets the time that it needs.
        let mut batch_count = 2;
        let mut bytes_per_second = INITIAL_BYTES_PER_SECOND;
        loop {
            let request = &remaining[..remaining.len().min(batch_count)];
            let started_at = Instant::now();
            let results = self.log.append_at_rate(request, bytes_per_second).await?;
            let byte_count = borsh::object_length(request).unwrap_or_default();
            let duration = started_at.elapsed();
            bytes_per_second =
                (byte_count as f64 / duration.as_secs_f64() / 2.0).max(INITIAL_BYTES_PER_SECOND);
            batch_count = if duration < TARGET_APPEND_DURATION {
                (batch_count * 2).min(BATCHES_PER_APPEND)
            } else {
                batch_count.div_ceil(2)
            };
            let admitted_count = results.iter().take_while(|result| result.is_ok()).count();
            remaining = &remaining[admitted_count..];
            if let ([], Some(Ok(receipt))) = (remaining, results.last()) {
                return Ok(*receipt);
            }
            attempt_count = if admitted_count == 0 {
                attempt_count + 1
            } else {
                0
            };
            match results.into_iter().find_map(Result::err) {
                None => {}
                Some(Rejection::RateLimited) if attempt_count < MAX_RATE_LIMITED_ATTEMPTS => {
                    tokio::time::sleep(RATE_LIMIT_DELAY).await;
                }
                Some(rejection) => return Err(rejection.into()),
            }
        }
    }

    async fn append_release(
        &self,
        objects: Vec<Object>,
        root: TrieLink,
        head: &ChannelHead,
        options: &PublishOptions,
    ) -> Result<Publication, PublishError> {
        let create_publication = |release, log_index, is_new| Publication {
            release,
            log_index,
            is_new,
            uploaded_recipe_count: 0,
            removed_packages: Vec::new(),
        };
        let now = SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_secs();
        let lifetime_seconds = options.lifetime.unwrap_or(DEFAULT_LIFETIME).as_secs();
        let expires_at = now.saturating_add(lifetime_seconds);
        let is_equivalent = |release: &Release| {
            (release.domain, release.root) == (Some(head.domain), root)
                && release.reference_operator == head.reference_operator
                && ReplacementTrailer::from_release(release) == options.trailer
                && release.expires_at > now.saturating_add(lifetime_seconds / 2)
                && (options.lifetime.is_none()
                    || release.expires_at.abs_diff(expires_at) < EXPIRY_TOLERANCE.as_secs())
        };
        let previous = head.state.releases.get(&options.channel);
        if let Some((index, release)) = previous.filter(|(_, release)| is_equivalent(&release.body))
            && head.charter.is_publisher(&options.channel, &release.signer)
        {
            return Ok(create_publication(release.body.clone(), *index, false));
        }
        let previous_sequence = previous.map_or(0, |(_, release)| release.body.sequence);
        if let Some(expected) = options
            .previous_sequence
            .filter(|each| *each != previous_sequence)
        {
            return Err(PublishError::Conflict {
                channel: options.channel.clone(),
                expected,
                actual: previous_sequence,
            });
        }
        let release = Release {
            format: Format::LATEST,
            domain: Some(head.domain),
            channel: options.channel.clone(),
            sequence: previous_sequence + 1,
            expires_at,
            root,
            supersedes_previous: options.supersedes_previous,
            reference_operator: head.reference_operator,
            message: match &options.trailer {
                Some(trailer) => trailer.append_to_message(&options.message, &options.fallbacks),
                None => options.message.clone(),
            },
        };
        match self.append_entries(objects, &release).await {
            Ok(receipt) => Ok(create_publication(release, receipt.index, true)),
            // Replacing a concurrent release would silently undo another maintainer's change.
            Err(LogError::Rejected(Rejection::Conflict(_))) => {
                match self
                    .log
                    .fetch_state()
                    .await?
                    .releases
                    .remove(&options.channel)
                {
                    Some((index, latest)) if is_equivalent(&latest.body) => {
                        Ok(create_publication(latest.body, index, false))
                    }
                    latest => Err(PublishError::Conflict {
                        channel: release.channel,
                        expected: previous_sequence,
                        actual: latest.map_or(0, |(_, latest)| latest.body.sequence),
                    }),
                }
            }
            Err(error) => Err(error.into()),
        }
    }
}
