//! Adds the checks to the next release of a channel, and chooses its trailer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Context as _;
use futures::{StreamExt, TryStreamExt};
use hearth_api::LogClient;
use hearth_api::status::{ReleaseQuery, StatusClient};
use hearth_core::{BlobRef, ChannelName, Package, PackageName, Platform, Release, TrieLink};
use hearth_transfer::Fetcher;
use hearth_verify::{
    CheckScope, MAX_BASE_COUNT, Query, ReplacementTrailer, VerifiedGraph, get_check_name,
};

use super::check::{BaseGraph, CheckGenerator};
use super::is_check;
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
    /// The libraries whose replacement from another channel the release ends, although it keeps their versions.
    pub reverted_libraries: BTreeSet<PackageName>,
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
            reverted_libraries: BTreeSet::new(),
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
        let mut reverted_libraries = BTreeSet::new();
        if let Some(ReplacementTrailer::Check { channel, sequence }) =
            ReplacementTrailer::from_release(self.previous)
        {
            let libraries = self
                .list_replaced_libraries(&collection, &channel, sequence)
                .await?;
            let invalidated = difference.list_invalidated(&collection);
            let get_package = |index| &collection.get_graph().get_package(index).package;
            let mut invalidated_keys = invalidated
                .iter()
                .map(|(index, _)| get_package_key(get_package(*index)));
            if trailer.is_some() || invalidated_keys.any(|key| libraries.contains(&key)) {
                let has_new_version = |key: &PackageKey| {
                    let new = collection
                        .get_graph()
                        .find_package(&key.0, &key.1)
                        .map(get_package);
                    difference.replaced.iter().any(|old| {
                        get_package_key(old) == *key
                            && new.is_some_and(|new| new.recipe.version != old.recipe.version)
                    })
                };
                reverted_libraries.extend(
                    libraries
                        .into_iter()
                        .filter(|key| !has_new_version(key))
                        .map(|(name, _)| name),
                );
            } else if !libraries.is_empty() {
                trailer = Some(ReplacementTrailer::Check { channel, sequence });
            }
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
            collection,
            trailer,
            reverted_libraries,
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
            let difference =
                Difference::fetch(self.log, collection, self.fetch_trie_root(sequence).await?)
                    .await?;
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

    async fn fetch_trie_root(&self, sequence: u64) -> anyhow::Result<TrieLink> {
        let query = Query {
            release_sequence: Some(sequence),
            ..Query::new(self.previous.channel.clone(), [])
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
            let mut graphs = Vec::new();
            for base in bases {
                graphs.push(self.fetch_base_graph(&generator, base).await?);
            }
            checks.extend(generator.create_check(&graphs)?.map(Arc::new));
        }
        Ok(checks)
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

    /// Returns the libraries of the checks in release `sequence` of `channel` that are not yanked.
    async fn list_replaced_libraries(
        &self,
        collection: &Collection,
        channel: &ChannelName,
        sequence: u64,
    ) -> anyhow::Result<BTreeSet<PackageKey>> {
        let mut yanks = Vec::new();
        let mut root = TrieLink::Empty;
        for (channel, sequence) in [
            (&self.previous.channel, self.previous.sequence),
            (channel, sequence),
        ] {
            let query = Query {
                release_sequence: Some(sequence),
                ..Query::new(channel.clone(), [])
            };
            let head = (self.fetch_graph)(query).await?;
            yanks.extend(head.advisories.into_values());
            root = head.release.root;
        }
        let mut libraries = BTreeSet::new();
        let difference = Difference::fetch(self.log, collection, root).await?;
        for check in difference
            .removed
            .iter()
            .filter(|package| is_check(package))
        {
            let recipe = &check.recipe;
            if !yanks
                .iter()
                .any(|yank| yank.covers_output(get_check_name(), &recipe.version, None, &[]))
            {
                let names = CheckScope::from_recipe(recipe)
                    .unwrap_or_default()
                    .libraries;
                libraries.extend(
                    names
                        .into_iter()
                        .map(|name| (name, recipe.platform.clone())),
                );
            }
        }
        Ok(libraries)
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
