//! Recovers a source from the network when its URL no longer serves it.
//!
//! The log names sources by blob id. So this hashes the sources of each channel's latest release
//! that state the missing SHA-256, and then those that state none.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use hearth_api::LogClient;
use hearth_core::{BlobRef, Package, PackageName};
use hearth_transfer::Fetcher;

use crate::source::{DownloadCache, Sha256Digest};
use crate::{Collection, Difference};

/// It covers a leader election.
const LOG_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct SourceSearch {
    pub(crate) missing_digests: HashSet<Sha256Digest>,
    /// The packages that lack a source. Their published sources are tried first.
    pub(crate) package_names: HashSet<PackageName>,
    /// Blobs that need not be tried.
    pub(crate) known_blobs: HashSet<BlobRef>,
    /// The packages named in `package_names` that the latest releases have.
    released_packages: Vec<Arc<Package>>,
}

impl SourceSearch {
    /// Returns the versions in which a latest release has the package `name` with the source `sha256`.
    pub(crate) fn list_released_versions(
        &self,
        name: &PackageName,
        sha256: Sha256Digest,
    ) -> Vec<&str> {
        self.released_packages
            .iter()
            .filter(|each| {
                each.recipe.name == *name && each.metadata.source_digests.contains(&Some(sha256.0))
            })
            .map(|each| each.recipe.version.as_str())
            .collect()
    }

    /// Puts the missing sources that it finds into `cache`.
    pub(crate) async fn recover_sources(
        &mut self,
        log: &LogClient,
        cache: &DownloadCache,
    ) -> anyhow::Result<()> {
        let http = hearth_io::build_client(&Default::default())?;
        let log = log.clone().with_timeout(LOG_TIMEOUT);
        let (charter, state) = log.fetch_charter_and_state().await?;
        let empty = Collection::create_empty();
        let mut packages = Vec::new();
        for root in HashSet::<_>::from_iter(
            state
                .releases
                .values()
                .map(|(_, release)| release.body.root),
        ) {
            packages.extend(Difference::fetch(&log, &empty, root).await?.removed);
        }
        packages.sort_by_key(|package| !self.package_names.contains(&package.recipe.name));
        let is_named = |package: &&Arc<Package>| self.package_names.contains(&package.recipe.name);
        self.released_packages = packages.iter().filter(is_named).cloned().collect();
        let fetcher = Fetcher::new(
            http,
            hearth_transfer::Source::list_nodes(&charter, str::to_owned),
        );
        let mut blobs = Vec::new();
        for package in &packages {
            let digests = package
                .metadata
                .source_digests
                .iter()
                .chain(std::iter::repeat(&None));
            for (blob, digest) in package.recipe.list_sources().into_iter().zip(digests) {
                if digest.is_none_or(|each| self.missing_digests.contains(&Sha256Digest(each))) {
                    blobs.push((digest.is_none(), blob));
                }
            }
        }
        blobs.sort_by_key(|(lacks_digest, _)| *lacks_digest);
        for (_, blob) in blobs {
            if !self.missing_digests.is_empty() && self.known_blobs.insert(blob) {
                cache
                    .fetch_blob(&fetcher, blob, &mut self.missing_digests)
                    .await?;
            }
        }
        Ok(())
    }
}
