//! Adds the checks to the next release of a channel, and chooses its trailer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Context as _;
use futures::{StreamExt, TryStreamExt};
use hearth_api::LogClient;
use hearth_api::status::StatusClient;
use hearth_core::{
    Advisory, BlobRef, ChannelName, Package, Platform, Recipe, Release, TrieLink,
    parse_library_suffix,
};
use hearth_transfer::Fetcher;
use hearth_verify::{
    CheckRelease, MAX_BASE_COUNT, Query, ReplacementTrailer, VerifiedGraph, get_check_name,
};

use super::check::{BaseGraph, CheckGenerator};
use super::{is_check, is_rebuilt, limit_releases, list_replaced_versions};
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

    /// Returns the releases that have a replaced version, and whose rebuild is unfinished.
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
        let channel = &self.previous.channel;
        let packages = collection.get_graph().get_packages().iter();
        let platforms = packages.map(|member| &member.package.recipe.platform);
        let platforms = BTreeSet::from_iter(platforms.cloned());
        for sequence in BTreeSet::from([sequences[0] + 1, self.previous.sequence]) {
            if !is_unchanged
                && is_rebuilt(
                    self.status,
                    (channel, sequence),
                    (channel, &sequences),
                    &platforms,
                )
                .await?
            {
                return Ok(bases);
            }
        }
        for sequence in sequences {
            let root = self
                .fetch_trie_root(&self.previous.channel, sequence)
                .await?;
            let difference = Difference::fetch(self.log, collection, root).await?;
            bases.extend(create_base(sequence, collection, &difference));
        }
        limit_releases(&mut bases, MAX_BASE_COUNT);
        Ok(bases)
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
            let is_published =
                |package: &&Arc<Package>| is_check(package) && package.recipe.platform == *platform;
            let published = difference.removed.iter().find(is_published);
            if let Some(check) = published
                && self
                    .keeps_check(collection, &generator, &check.recipe)
                    .await?
            {
                checks.push(check.clone());
                continue;
            }
            if published.is_none_or(|check| check.recipe.version != version) {
                self.check_yanks(collection, &generator, &version).await?;
            }
            let mut graphs = Vec::new();
            for base in bases {
                graphs.push(self.fetch_base_graph(&generator, base).await?);
            }
            checks.extend(generator.create_check(&graphs)?.map(Arc::new));
        }
        Ok(checks)
    }

    /// Whether the next release keeps the published `check`. Fails if a new one would lack its template
    /// only because the directory of a named publication has none.
    async fn keeps_check(
        &self,
        collection: &Collection,
        generator: &CheckGenerator<'_>,
        check: &Recipe,
    ) -> anyhow::Result<bool> {
        let inherits_template =
            collection.declarations.keeps_published && generator.template.is_none();
        if !inherits_template && check.version != generator.compute_version() {
            return Ok(false);
        }
        let query = Query {
            release_sequence: Some(self.previous.sequence),
            platform: generator.platform.clone(),
            ..Query::new(self.previous.channel.clone(), [get_check_name().clone()])
        };
        let graph = BaseGraph::new((self.fetch_graph)(query).await?);
        if generator.is_current(check, &graph) {
            return Ok(true);
        }
        if inherits_template && graph.has_template(check) {
            return Err(generator.create_error(
                format!(
                    "the release needs a new {} for {}, and the directory lacks the [template.replacement] of the published one",
                    check.name, check.platform
                ),
                "add that table to the directory, or publish the whole collection",
            ));
        }
        Ok(false)
    }

    /// Fails if a check with `version` would bring back what the yank of an earlier one has withdrawn:
    /// each of its libraries that no listed check without a yank has.
    async fn check_yanks(
        &self,
        collection: &Collection,
        generator: &CheckGenerator<'_>,
        version: &str,
    ) -> anyhow::Result<()> {
        let head = (self.fetch_graph)(Query::new(self.previous.channel.clone(), [])).await?;
        let advisories = head.advisories.values();
        let yanks = Vec::from_iter(
            advisories.filter(|yank| yank.is_yanked && yank.package == *get_check_name()),
        );
        if yanks.is_empty() {
            return Ok(());
        }
        let mut versions = Vec::new();
        for CheckRelease { channel, sequence } in CheckRelease::list_from_release(self.previous) {
            let checks = self.fetch_checks(collection, &channel, sequence).await?;
            versions.extend(checks.iter().map(|check| check.recipe.version.clone()));
        }
        versions.retain(|version| head.find_yank(get_check_name(), version).is_none());
        let parse_libraries = |version| parse_library_suffix(version).unwrap_or_default();
        let kept_libraries =
            BTreeSet::from_iter(versions.iter().flat_map(|version| parse_libraries(version)));
        let is_revived = |yank: &&Advisory| {
            let withdrawn_libraries =
                &parse_library_suffix(&yank.version).unwrap_or_default() - &kept_libraries;
            !withdrawn_libraries.is_empty()
                && withdrawn_libraries.is_subset(&parse_libraries(version))
        };
        let covering_yank = head.find_yank(get_check_name(), version);
        let Some(yank) = covering_yank.or(yanks.into_iter().find(is_revived)) else {
            return Ok(());
        };
        let names = Vec::from_iter(generator.libraries.keys().map(|name| name.as_str()));
        Err(generator.create_error(
            format!(
                "the check of {} would have every {}library of {} {}, which is yanked: {:?}",
                names.join(", "),
                if covering_yank.is_some() { "" } else { "withdrawn " },
                yank.package,
                yank.version,
                yank.message
            ),
            "remove `replaces` from the withdrawn library, give it a new version, or run `hearth yank --undo`",
        ))
    }

    /// Returns the checks of release `sequence` of `channel`. `collection` has none, so the difference lists all.
    async fn fetch_checks(
        &self,
        collection: &Collection,
        channel: &ChannelName,
        sequence: u64,
    ) -> anyhow::Result<Vec<Arc<Package>>> {
        let root = self.fetch_trie_root(channel, sequence).await?;
        let mut packages = Difference::fetch(self.log, collection, root).await?.removed;
        packages.retain(|package| is_check(package));
        Ok(packages)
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
        let mut libraries = BTreeSet::new();
        for check in self.fetch_checks(collection, channel, *sequence).await? {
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
