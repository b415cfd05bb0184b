//! Adds the checks to the next release of a channel, and chooses its trailer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Context as _;
use futures::{StreamExt, TryStreamExt};
use hearth_api::LogClient;
use hearth_api::status::{ReleaseQuery, StatusClient};
use hearth_core::{BlobRef, ChannelName, Package, Platform, Release, TrieLink};
use hearth_transfer::Fetcher;
use hearth_verify::{
    CheckRelease, MAX_BASE_COUNT, Query, ReplacementTrailer, VerifiedGraph, get_check_name,
};

use super::check::{BaseGraph, CheckGenerator};
use super::{is_check, list_replaced_versions};
use crate::trie_difference::{PackageKey, get_package_key};
use crate::{Collection, Difference, Source};

const MAX_CONCURRENT_DOWNLOADS: usize = 8;

/// Reads the channel whose latest release is `previous`.
pub struct ReplacementPlanner<'a, F> {
    pub log: &'a LogClient,
    pub status: &'a StatusClient,
    /// Supplies the outputs of the bases.
    pub fetcher: &'a Fetcher,
    /// Where the old outputs are kept until they are uploaded as sources.
    pub cache_directory: &'a std::path::Path,
    /// Returns the verified result of a query.
    pub fetch_graph: F,
    pub previous: &'a Release,
}

pub struct PlannedRelease {
    /// It includes the checks.
    pub collection: Collection,
    pub trailer: Option<ReplacementTrailer>,
    pub fallbacks: Vec<CheckRelease>,
}

/// An earlier release with a version that the collection replaces.
struct Base {
    sequence: u64,
    libraries: Vec<PackageKey>,
    /// The packages of the collection that it lacks.
    added_packages: BTreeSet<PackageKey>,
}

impl From<Collection> for PlannedRelease {
    fn from(collection: Collection) -> Self {
        Self {
            collection,
            trailer: None,
            fallbacks: Vec::new(),
        }
    }
}

impl PlannedRelease {
    /// Whether the successor of `previous` can have a trailer. If not, it needs no [`ReplacementPlanner`].
    pub fn may_have_trailer(&self, previous: &Release) -> bool {
        !self.collection.declarations.libraries.is_empty()
            || matches!(
                ReplacementTrailer::from_release(previous),
                Some(ReplacementTrailer::Check { .. })
            )
    }

    pub fn list_checks(&self) -> impl Iterator<Item = &Arc<Package>> {
        let packages = self.collection.get_graph().get_packages().iter();
        packages
            .map(|member| &member.package)
            .filter(|package| is_check(package))
    }
}

impl<F: AsyncFn(Query) -> anyhow::Result<VerifiedGraph>> ReplacementPlanner<'_, F> {
    pub async fn plan_release(&self, collection: Collection) -> anyhow::Result<PlannedRelease> {
        let difference = Difference::fetch(self.log, &collection, self.previous.root).await?;
        let bases = self.list_bases(&collection, &difference).await?;
        let checks = self.create_checks(&collection, &difference, &bases).await?;
        let mut trailer = (!checks.is_empty())
            .then(|| ReplacementTrailer::Bases(bases.iter().map(|base| base.sequence).collect()));
        if trailer.is_none() {
            trailer = self.find_kept_trailer(&collection, &difference).await?;
        }
        let published_sources = difference
            .removed
            .iter()
            .filter(|package| is_check(package))
            .flat_map(|check| check.recipe.list_sources());
        let new_sources =
            &BTreeSet::from_iter(checks.iter().flat_map(|check| check.recipe.list_sources()))
                - &published_sources.collect();
        let mut collection = collection
            .with_packages(checks)
            .context("cannot add the check of `replaces`; name fewer `tests`")?;
        let downloads = Vec::from_iter(new_sources.into_iter().map(|blob| self.fetch_source(blob)));
        let sources: Vec<_> = futures::stream::iter(downloads)
            .buffer_unordered(MAX_CONCURRENT_DOWNLOADS)
            .try_collect()
            .await?;
        sources
            .into_iter()
            .for_each(|source| collection.add_source(source));
        Ok(PlannedRelease {
            trailer,
            ..collection.into()
        })
    }

    /// Returns the newest releases that have a replaced version, and whose rebuild is unfinished.
    async fn list_bases(
        &self,
        collection: &Collection,
        difference: &Difference,
    ) -> anyhow::Result<Vec<Base>> {
        let mut bases = Vec::from_iter(create_base(self.previous.sequence, collection, difference));
        let Some(ReplacementTrailer::Bases(sequences)) =
            ReplacementTrailer::from_release(self.previous)
        else {
            return Ok(bases);
        };
        // Publishing the same packages again changes nothing.
        let is_unchanged = difference.added.is_empty()
            && difference.replaced.is_empty()
            && difference.removed.iter().all(|package| is_check(package));
        if !is_unchanged
            && (self.is_rebuilt(sequences[0] + 1).await?
                || self.is_rebuilt(self.previous.sequence).await?)
        {
            return Ok(bases);
        }
        for sequence in sequences {
            let root = self
                .fetch_trie_root(&self.previous.channel, sequence)
                .await?;
            let difference = Difference::fetch(self.log, collection, root).await?;
            bases.extend(create_base(sequence, collection, &difference));
        }
        bases.truncate(MAX_BASE_COUNT);
        Ok(bases)
    }

    /// Whether every package of release `sequence` has its result.
    async fn is_rebuilt(&self, sequence: u64) -> anyhow::Result<bool> {
        let query = ReleaseQuery {
            sequence: Some(sequence),
            ..ReleaseQuery::default()
        };
        let logged = self
            .status
            .fetch_logged_status(&self.previous.channel, &query)
            .await?;
        let progress = logged.map_err(anyhow::Error::msg)?.status.progress;
        Ok(progress.is_settled() && progress.abandoned_count == 0)
    }

    async fn fetch_trie_root(
        &self,
        channel: &ChannelName,
        sequence: u64,
    ) -> anyhow::Result<TrieLink> {
        let query = Query {
            release_sequence: Some(sequence),
            ..Query::new(channel.clone(), [])
        };
        Ok((self.fetch_graph)(query).await?.release.root)
    }

    async fn create_checks(
        &self,
        collection: &Collection,
        difference: &Difference,
        bases: &[Base],
    ) -> anyhow::Result<Vec<Arc<Package>>> {
        let mut libraries_by_platform = BTreeMap::<&Platform, BTreeMap<_, _>>::new();
        for key @ (name, platform) in bases.iter().flat_map(|base| &base.libraries) {
            libraries_by_platform
                .entry(platform)
                .or_default()
                .insert(name, &collection.declarations.libraries[key]);
        }
        let mut checks = Vec::new();
        if bases.is_empty() {
            return Ok(checks);
        }
        let derivation_ids = collection.get_graph().compute_derivation_ids();
        for (platform, libraries) in libraries_by_platform {
            let generator = CheckGenerator {
                graph: collection.get_graph(),
                derivation_ids: &derivation_ids,
                platform,
                libraries,
                template: collection.declarations.template.as_ref(),
            };
            let version = generator.compute_version();
            let is_current = |package: &&Arc<Package>| {
                is_check(package)
                    && (&package.recipe.platform, &package.recipe.version) == (platform, &version)
                    && package.recipe.dependencies.keys().all(|input| {
                        generator
                            .graph
                            .find_package(&input.package, platform)
                            .is_some()
                    })
            };
            if let Some(check) = difference.removed.iter().find(is_current) {
                checks.push(check.clone());
                continue;
            }
            self.check_yanks(&generator, &version).await?;
            let mut graphs = Vec::new();
            for base in bases {
                graphs.push(self.fetch_base_graph(&generator, base).await?);
            }
            checks.extend(generator.create_check(&graphs)?.map(Arc::new));
        }
        Ok(checks)
    }

    /// Fails if a yank of an earlier check covers `version`, so that no client would use the new one.
    async fn check_yanks(
        &self,
        generator: &CheckGenerator<'_>,
        version: &str,
    ) -> anyhow::Result<()> {
        let head = (self.fetch_graph)(Query::new(self.previous.channel.clone(), [])).await?;
        let Some(yank) = head.find_yank(get_check_name(), version) else {
            return Ok(());
        };
        let names = Vec::from_iter(generator.libraries.keys().map(|name| name.as_str()));
        let mut declarations = generator.libraries.values();
        Err(declarations.next().expect("a check has a library").create_error(
            format!(
                "the check of {} would have every library of {} {}, which is yanked: {:?}",
                names.join(", "),
                yank.package,
                yank.version,
                yank.message
            ),
            "remove `replaces` from the withdrawn library, give it a new version, or run `hearth yank --undo`",
        ))
    }

    async fn fetch_base_graph(
        &self,
        generator: &CheckGenerator<'_>,
        base: &Base,
    ) -> anyhow::Result<BaseGraph> {
        let platform = generator.platform;
        let names = generator.list_base_packages().into_iter().filter(|&name| {
            generator.graph.find_package(name, platform).is_some()
                && !base
                    .added_packages
                    .contains(&(name.clone(), platform.clone()))
        });
        let query = Query {
            release_sequence: Some(base.sequence),
            platform: platform.clone(),
            ..Query::new(self.previous.channel.clone(), names.cloned())
        };
        let graph = (self.fetch_graph)(query).await?;
        // A source must not exclude a base by withholding its evidence.
        let mut refusals = graph
            .roots
            .iter()
            .filter_map(|root| graph.find_root_refusal(root));
        if let Some(refusal) = refusals.find(|refusal| !refusal.status.is_known()) {
            return Err(refusal.into());
        }
        Ok(BaseGraph::new(graph))
    }

    /// Returns the previous release's trailer if that names another channel's check, and `collection`
    /// rebuilds none of its libraries.
    async fn find_kept_trailer(
        &self,
        collection: &Collection,
        difference: &Difference,
    ) -> anyhow::Result<Option<ReplacementTrailer>> {
        let trailer = ReplacementTrailer::from_release(self.previous);
        let Some(ReplacementTrailer::Check { channel, sequence }) = &trailer else {
            return Ok(None);
        };
        let root = self.fetch_trie_root(channel, *sequence).await?;
        let packages = Difference::fetch(self.log, collection, root).await?.removed;
        let mut libraries = BTreeSet::new();
        for check in packages.iter().filter(|package| is_check(package)) {
            let names = list_replaced_versions(&check.recipe).into_keys();
            libraries.extend(names.map(|name| (name, check.recipe.platform.clone())));
        }
        let is_library = |&(index, _): &(_, u32)| {
            libraries.contains(&get_package_key(
                &collection.get_graph().get_package(index).package,
            ))
        };
        let is_rebuilt = difference
            .list_invalidated(collection)
            .iter()
            .any(is_library);
        Ok(trailer.filter(|_| !is_rebuilt))
    }

    async fn fetch_source(&self, blob: BlobRef) -> anyhow::Result<Source> {
        fs_err::create_dir_all(self.cache_directory)?;
        let directory = tempfile::tempdir_in(self.cache_directory)?;
        let path = directory.path().join("output");
        self.fetcher.fetch_to_path(blob, &path).await?;
        Ok(Source::from_verified_path(blob, path).with_directory(directory))
    }
}

/// Returns `None` unless release `sequence` has a version that `collection` replaces.
fn create_base(sequence: u64, collection: &Collection, difference: &Difference) -> Option<Base> {
    let find_library = |old: &Arc<Package>| {
        let key = get_package_key(old);
        let declaration = collection.declarations.libraries.get(&key)?;
        declaration
            .versions
            .contains(&old.recipe.version)
            .then_some(key)
    };
    let libraries = Vec::from_iter(difference.replaced.iter().filter_map(find_library));
    let added_packages = difference
        .added
        .iter()
        .map(|&index| get_package_key(&collection.get_graph().get_package(index).package));
    (!libraries.is_empty()).then(|| Base {
        sequence,
        libraries,
        added_packages: added_packages.collect(),
    })
}
