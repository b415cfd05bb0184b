//! Reads the published and the rebuilt archives of one release, under a client's policy.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::anyhow;
use futures::{StreamExt, TryStreamExt};
use hearth_blob::Tree;
use hearth_client::{Client, ClientError, Recency, Yank};
use hearth_core::{BlobRef, Job, OutputRef, PackageName, Platform};
use hearth_evidence::{FetchError, LookupError, confirm_missing_packages, search_release};
use hearth_transfer::{Fetcher, run_blocking};
use hearth_verify::{MAX_CONFIRMED_PACKAGE_COUNT, Query, Status, VerifiedGraph};

use super::compare::{Finding, Verdict, compare_archives};
use super::recipe::{ExpectedSources, check_recipe};
use crate::archive::MAX_ARCHIVE_BYTES;
use crate::published::{ArchiveDigest, PUBLISHED_SUFFIX, PublishedArchive, Registry};

/// Bounds the size of an evidence bundle.
pub(crate) const MAX_QUERY_ARCHIVE_COUNT: usize = 256;
/// The toolchains' platform, which a client on another one also asks for.
const PLATFORM: &str = "x86_64-linux";
const LOG_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_CONFIRMATIONS: usize = 4;

/// What a lock file says about one archive.
#[derive(Clone, Copy)]
pub(crate) struct LockedArchive<'a> {
    pub archive: &'a PublishedArchive,
    pub sdist: Option<ArchiveDigest>,
}

pub(crate) struct ArchiveFile {
    pub file_name: String,
    pub contents: Vec<u8>,
}

pub struct ReleaseReader<'a> {
    client: &'a Client,
    /// The release, without any package.
    pub head: VerifiedGraph,
    fetcher: Fetcher,
}

fn get_platform() -> Platform {
    PLATFORM.parse().expect("the name is valid")
}

fn get_published_name(name: &PackageName) -> Option<PackageName> {
    format!("{name}{PUBLISHED_SUFFIX}").parse().ok()
}

/// Returns the blob of the root `name`, or why no quorum vouches for one.
fn find_accepted_blob(
    graph: &VerifiedGraph,
    name: &PackageName,
) -> Result<Result<BlobRef, String>, ClientError> {
    let output = OutputRef::from(name.clone());
    if graph.unseen_yanks.contains_key(name) {
        return Err(ClientError::UnseenYank(name.clone()));
    }
    if let Some(refusal) = graph
        .find_root_refusal(&output)
        .filter(|refusal| !refusal.status.is_known())
    {
        return Err(Box::new(refusal).into());
    }
    Ok(
        match &graph
            .get_output(&output)
            .expect("a verified graph holds its roots")
            .status
        {
            Status::Accepted { output: Some(blob) } if blob.size <= MAX_ARCHIVE_BYTES => Ok(*blob),
            Status::Accepted { .. } => Err(format!(
                "{name} is empty or exceeds {MAX_ARCHIVE_BYTES} bytes"
            )),
            status => Err(format!("{name} is {status}")),
        },
    )
}

/// Returns the only file of the output `nar`.
fn extract_file(nar: &[u8]) -> Option<ArchiveFile> {
    let Tree::Directory(mut entries) = Tree::from_nar(nar).ok()? else {
        return None;
    };
    let (name, Tree::File { contents, .. }) = entries.pop_first().filter(|_| entries.is_empty())?
    else {
        return None;
    };
    Some(ArchiveFile {
        file_name: String::from_utf8(name).ok()?,
        contents,
    })
}

impl<'a> ReleaseReader<'a> {
    /// Opens a release of the client's channel. The default is the latest.
    pub async fn open(
        client: &'a Client,
        release_sequence: Option<u64>,
    ) -> Result<Self, ClientError> {
        let query = Query {
            release_sequence,
            platform: get_platform(),
            ..Query::new(client.get_settings().channel.clone(), [])
        };
        let head = client
            .fetch_graph_with_recency(query, Recency::RequireConfirmed)
            .await?;
        if let Some(latest_sequence) = head.newer_sequence {
            return Err(ClientError::OutdatedRelease {
                sequence: head.release.sequence,
                latest_sequence,
            });
        }
        let fetcher = client.create_output_fetcher(&head.charter).await;
        Ok(Self {
            client,
            head,
            fetcher,
        })
    }

    /// Returns the rebuilds whose names start with `prefix`, and whose published archive the release has.
    pub(crate) async fn list_rebuilds(
        &self,
        prefix: &str,
    ) -> Result<BTreeSet<PackageName>, ClientError> {
        let sources = self.client.list_evidence_sources()?;
        let packages = search_release(
            self.client.get_http(),
            &sources,
            &self.head.release,
            &get_platform(),
            prefix,
        )
        .await
        .map_err(ClientError::Evidence)?;
        let names = BTreeSet::from_iter(packages.into_iter().map(|package| package.name));
        let is_rebuild = |name: &&PackageName| {
            name.as_str().starts_with(prefix)
                && get_published_name(name).is_some_and(|published| names.contains(&published))
        };
        Ok(names.iter().filter(is_rebuild).cloned().collect())
    }

    /// Returns those of `names` that the release rebuilds. No listing proves that it lacks one, so the
    /// log confirms that.
    pub(crate) async fn select_rebuilds(
        &self,
        registry: Registry,
        names: BTreeSet<PackageName>,
    ) -> Result<BTreeSet<PackageName>, ClientError> {
        let listed_names = self.list_rebuilds(&registry.format_name_prefix("")).await?;
        let (mut rebuilds, mut unlisted_names): (BTreeSet<_>, BTreeSet<_>) = names
            .into_iter()
            .partition(|name| listed_names.contains(name));
        let missing_names = self.confirm_absence(unlisted_names.iter().cloned()).await?;
        unlisted_names.retain(|name| !missing_names.contains(name));
        let missing_names = self
            .confirm_absence(unlisted_names.iter().filter_map(get_published_name))
            .await?;
        rebuilds.extend(unlisted_names.into_iter().filter(|name| {
            get_published_name(name).is_some_and(|name| !missing_names.contains(&name))
        }));
        Ok(rebuilds)
    }

    /// Returns those of `names` whose absence from the release the log confirms.
    async fn confirm_absence(
        &self,
        names: impl Iterator<Item = PackageName>,
    ) -> Result<BTreeSet<PackageName>, ClientError> {
        let network = self.client.get_genesis().compute_network_id();
        let confirm_chunk = async |names: &[PackageName]| {
            let http = self.client.get_http();
            confirm_missing_packages(
                http,
                network,
                &self.head,
                get_platform(),
                names,
                LOG_TIMEOUT,
            )
            .await
            .ok_or_else(|| {
                ClientError::Evidence(FetchError::NotKnown {
                    claim: LookupError::UnknownPackage(names[0].clone()),
                    cosigned_at: self.head.cosigned_at,
                })
            })
        };
        futures::stream::iter(Vec::from_iter(names).chunks(MAX_CONFIRMED_PACKAGE_COUNT))
            .map(confirm_chunk)
            .buffer_unordered(MAX_CONCURRENT_CONFIRMATIONS)
            .try_concat()
            .await
    }

    /// Verifies the evidence for up to [`MAX_QUERY_ARCHIVE_COUNT`] results of [`Self::list_rebuilds`].
    pub(crate) async fn fetch_graph(
        &self,
        names: &[PackageName],
    ) -> Result<VerifiedGraph, ClientError> {
        let roots = names
            .iter()
            .cloned()
            .chain(names.iter().filter_map(get_published_name));
        let query = Query {
            release_sequence: Some(self.head.release.sequence),
            platform: get_platform(),
            ..Query::new(self.head.release.channel.clone(), roots)
        };
        self.client.fetch_graph(query).await
    }

    /// Compares the rebuild `name` of `graph` with its published archive, and also returns that if it was read.
    pub(crate) async fn judge_rebuild(
        &self,
        graph: &VerifiedGraph,
        registry: Registry,
        name: &PackageName,
        locked: Option<LockedArchive<'_>>,
    ) -> anyhow::Result<(Finding, Option<ArchiveFile>)> {
        let report_uncovered =
            |reason: String| Ok((Finding::with_reason(Verdict::NotCovered, reason), None));
        let published_name =
            get_published_name(name).ok_or_else(|| anyhow!("{name} is too long"))?;
        let (rebuilt_blob, published_blob) = match (
            find_accepted_blob(graph, name)?,
            find_accepted_blob(graph, &published_name)?,
        ) {
            (Ok(rebuilt_blob), Ok(published_blob)) => (rebuilt_blob, published_blob),
            (Err(reason), _) | (_, Err(reason)) => return report_uncovered(reason),
        };
        let Some(published) =
            extract_file(&self.fetcher.fetch_nar(published_blob).await?).filter(|file| {
                locked.is_none_or(|locked| locked.archive.digest.matches(&file.contents))
            })
        else {
            return report_uncovered(format!("{published_name} is not the locked file"));
        };
        let expected = ExpectedSources {
            sdist: locked.and_then(|locked| locked.sdist),
            published_blob: BlobRef::from_nar(
                &Tree::from_contents(&published.contents[..]).to_nar(),
            ),
        };
        let get_recipe = |name: &PackageName| {
            &graph
                .get_package(name)
                .expect("a verified graph holds all dependencies")
                .recipe
        };
        let is_import = |name: &PackageName| matches!(get_recipe(name).job, Job::Import(_));
        let source = match check_recipe(registry, get_recipe(name), &expected, is_import) {
            Ok(source) => source,
            Err(error) => {
                return report_uncovered(format!(
                    "the recipe of {name} is not the standard one: {error}"
                ));
            }
        };
        let rebuilt_contents = if rebuilt_blob == published_blob {
            Some(published.contents.clone())
        } else {
            extract_file(&self.fetcher.fetch_nar(rebuilt_blob).await?).map(|file| file.contents)
        };
        let Some(rebuilt_contents) = rebuilt_contents else {
            return report_uncovered(format!("the output of {name} is not one file"));
        };
        let (mut finding, published) = run_blocking(move || {
            (
                compare_archives(
                    registry,
                    &published.file_name,
                    &published.contents,
                    &rebuilt_contents,
                ),
                published,
            )
        })
        .await;
        let find_yank = |name| graph.find_yank(name, &get_recipe(name).version);
        if let Some(advisory) = find_yank(name)
            .or(find_yank(&published_name))
            .filter(|_| finding.verdict != Verdict::Differs)
        {
            return report_uncovered(Yank::from(advisory).to_string());
        }
        // The tags in a wheel's name decide whether the installer builds the sdist instead.
        if finding.verdict != Verdict::Differs
            && locked.is_some_and(|locked| locked.archive.file_name != published.file_name)
        {
            return report_uncovered(format!(
                "the rebuilt file has the name {:?}",
                published.file_name
            ));
        }
        finding.source = Some(source);
        Ok((finding, Some(published)))
    }
}
