//! Turns recipe files into a collection, downloading only the sources whose blob ids are not known.

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::StreamExt;
use hearth_api::{LogClient, LogError};
use hearth_core::{
    BlobRef, OutputRef, Package, PackageName, RecipeFormat, TrieLink, TrustDomain, YankScope,
    format_patch_suffix,
};
use hearth_io::Diagnostic;
use rayon::prelude::*;

use crate::collection::SkippedDownloads;
use crate::definitions::{Definition, Definitions};
use crate::logged_sources::SourceSearch;
use crate::path_source::PathResolver;
use crate::recipe_file::SourceTable;
use crate::replacement::{Declarations, is_check};
use crate::source::{DownloadCache, SourceError, SourceOrigin};
use crate::{Collection, Difference, Selection, Source};

const MAX_CONCURRENT_DOWNLOADS: usize = 8;

#[derive(Debug, Clone, Copy)]
pub struct DownloadProgress {
    pub finished_count: u64,
    pub total_count: u64,
    pub received_bytes: u64,
}

/// Valid recipes, some of whose sources may have no blob id yet.
pub struct CollectionDraft {
    definitions: Definitions,
    cache: DownloadCache,
    domain: TrustDomain,
    /// The sources whose bytes are on this machine.
    sources: HashMap<SourceOrigin, Source>,
    /// The downloads of the recipes that a release has too. The log holds their bytes.
    released_blobs: HashMap<SourceOrigin, BlobRef>,
    /// The packages of a release that the selection does not replace.
    kept_packages: Vec<Arc<Package>>,
    /// The selected packages, with a placeholder for each source that `sources` lacked at first.
    collection: Collection,
    has_placeholders: bool,
    declarations: Declarations,
}

/// Loads every `*.toml` file below `directory`, checks the graph and hashes the sources. Sources
/// with a URL are downloaded into `cache_directory` once.
///
/// It blocks the calling thread while it parses and hashes on the rayon pool.
pub async fn load_collection(
    directory: &Path,
    cache_directory: &Path,
) -> Result<Collection, Diagnostic> {
    let draft = CollectionDraft::load(
        directory,
        cache_directory,
        &Selection::default(),
        TrustDomain::default(),
    )?;
    draft.finish(None, &|_| {}).await
}

/// Returns the first mention of each source.
fn list_sources(definitions: &Definitions) -> Vec<(&Definition, &SourceTable, SourceOrigin)> {
    let mut seen_origins = HashSet::new();
    definitions
        .packages
        .iter()
        .flat_map(|each| {
            each.table
                .list_sources()
                .map(move |table| (each, table, table.to_origin(&each.file)))
        })
        .filter(|(_, _, origin)| seen_origins.insert(origin.clone()))
        .collect()
}

impl CollectionDraft {
    /// Parses and checks the recipes, and hashes the local sources. It sends no request.
    pub fn load(
        directory: &Path,
        cache_directory: &Path,
        selection: &Selection,
        domain: TrustDomain,
    ) -> Result<Self, Diagnostic> {
        let definitions = Definitions::parse(directory, selection)?;
        let resolver = PathResolver::new(directory, cache_directory)
            .map_err(|error| Diagnostic::new(directory, error.to_string()))?;
        let cache = DownloadCache::new(cache_directory);
        let resolve_source = |definition: &Definition, origin: &SourceOrigin| match origin {
            SourceOrigin::Path(origin) => resolver
                .resolve_source(origin, &definition.file.path)
                .map(Some),
            SourceOrigin::Url { .. } => cache.resolve_source(origin),
        };
        let mentions = list_sources(&definitions);
        let results: Vec<_> = mentions
            .par_iter()
            .map(|(definition, _, origin)| resolve_source(definition, origin))
            .collect();
        let mut sources = HashMap::new();
        let source_count = mentions.len();
        for ((definition, table, origin), result) in mentions.into_iter().zip(results) {
            let source = result.map_err(|error| definition.describe_source_error(table, &error))?;
            sources.extend(source.map(|source| (origin, source)));
        }
        let mut draft = Self {
            has_placeholders: sources.len() < source_count,
            declarations: definitions.list_declarations()?,
            definitions,
            cache,
            domain,
            sources,
            released_blobs: HashMap::new(),
            kept_packages: Vec::new(),
            collection: Collection::create_empty(),
        };
        draft.collection = draft.create_collection()?;
        Ok(draft)
    }

    fn find_blob(&self, origin: &SourceOrigin) -> Option<BlobRef> {
        self.sources
            .get(origin)
            .map(Source::get_blob)
            .or_else(|| self.released_blobs.get(origin).copied())
    }

    fn create_collection(&self) -> Result<Collection, Diagnostic> {
        let placeholder = BlobRef::from_nar(&[]);
        let create_package = |definition| {
            let get_blob = |origin: &SourceOrigin| self.find_blob(origin).unwrap_or(placeholder);
            let mut package = self.definitions.create_package(definition, get_blob);
            Arc::make_mut(&mut package.recipe).format = RecipeFormat::V3 {
                domain: self.domain,
            };
            Arc::new(package)
        };
        let mut packages: Vec<_> = self
            .definitions
            .packages
            .par_iter()
            .map(create_package)
            .collect();
        packages.par_extend(self.kept_packages.par_iter().map(|package| {
            match package.recipe.get_domain() {
                Some(domain) if domain == self.domain => package.clone(),
                _ => Arc::new(package.to_domain(self.domain)),
            }
        }));
        Collection::from_packages(packages).map_err(|error| self.definitions.describe_error(&error))
    }

    /// Takes the blob ids of unchanged recipes' downloads from the release whose trie is `root`, which
    /// the caller must trust as it does the recipe files. With `keeps_others`, its other packages join
    /// the collection. Returns the released packages that the collection replaces.
    pub async fn apply_release(
        &mut self,
        log: &LogClient,
        root: TrieLink,
        keeps_others: bool,
    ) -> Result<Vec<Arc<Package>>, LogError> {
        if !self.has_placeholders && !keeps_others {
            return Ok(Vec::new());
        }
        let difference = Difference::fetch(log, &self.collection, root).await?;
        self.released_blobs = self.list_released_blobs(&difference.replaced);
        if keeps_others {
            self.kept_packages = difference.removed;
            self.declarations.add_published(&self.kept_packages);
            self.kept_packages.retain(|package| !is_check(package));
        }
        Ok(difference.replaced)
    }

    /// Discards the blob ids from [`Self::apply_release`]. Only that release's signer attests their `sha256`.
    pub fn clear_released_blobs(&mut self) {
        self.released_blobs.clear();
    }

    /// Limits the packages that [`Self::apply_release`] has kept to `names` and their dependencies.
    pub fn limit_kept_packages(&mut self, names: impl IntoIterator<Item = PackageName>) {
        let packages = std::mem::take(&mut self.kept_packages).into_iter();
        let mut packages: HashMap<_, _> = packages
            .map(|package| (package.recipe.name.clone(), package))
            .collect();
        let mut pending_names = Vec::from_iter(names);
        while let Some(name) = pending_names.pop() {
            if let Some(package) = packages.remove(&name) {
                let inputs = package.recipe.dependencies.keys();
                pending_names.extend(inputs.map(|input| input.package.clone()));
                self.kept_packages.push(package);
            }
        }
    }

    /// Removes each dependency of a kept package on an output that a recipe of the directory no longer
    /// declares. Returns the name of each such package with that output.
    pub fn remove_undeclared_inputs(&mut self) -> Vec<(PackageName, OutputRef)> {
        let graph = self.collection.get_graph();
        let mut removed_inputs = Vec::new();
        for package in &mut self.kept_packages {
            let recipe = package.recipe.clone();
            let is_undeclared = |input: &&OutputRef| {
                let index = graph.find_package(&input.package, &recipe.platform);
                index.is_some_and(|index| {
                    let mut names = graph.get_package(index).recipe.list_output_names();
                    !names.any(|name| *name == input.output)
                })
            };
            for input in recipe.dependencies.keys().filter(is_undeclared) {
                let new_recipe = Arc::make_mut(&mut Arc::make_mut(package).recipe);
                new_recipe.dependencies.remove(input);
                removed_inputs.push((recipe.name.clone(), input.clone()));
            }
        }
        removed_inputs
    }

    /// Returns the names of the selection, and those of its dependencies.
    pub fn list_selected_names(&self) -> impl Iterator<Item = &PackageName> {
        self.definitions.packages.iter().map(Definition::get_name)
    }

    pub fn get_kept_packages(&self) -> &[Arc<Package>] {
        &self.kept_packages
    }

    /// A release states no URL, so a changed recipe may have a new one beside the old `sha256`.
    fn list_released_blobs(&self, packages: &[Arc<Package>]) -> HashMap<SourceOrigin, BlobRef> {
        let packages: HashMap<_, _> = packages
            .iter()
            .map(|each| ((&each.recipe.name, each.recipe.platform.clone()), each))
            .collect();
        let find_blobs = |definition: &Definition| {
            let old = packages.get(&(definition.get_name(), definition.table.get_platform()))?;
            let origins = definition
                .table
                .list_sources()
                .map(|each| each.to_origin(&definition.file));
            let old_sources = old
                .metadata
                .source_digests
                .iter()
                .zip(old.recipe.list_sources());
            let blobs: HashMap<_, _> = origins
                .zip(old_sources)
                .filter(|(origin, (digest, _))| {
                    matches!(origin, SourceOrigin::Url { sha256, .. } if Some(sha256.0) == **digest)
                        && !self.cache.is_url_new(origin)
                })
                .map(|(origin, (_, blob))| (origin, blob))
                .collect();
            let mut new = self.definitions.create_package(definition, |origin| {
                self.find_blob(origin)
                    .or(blobs.get(origin).copied())
                    .unwrap_or_else(|| BlobRef::from_nar(&[]))
            });
            Arc::make_mut(&mut new.recipe).format = old.recipe.format.clone();
            (new.recipe == old.recipe).then_some(blobs)
        };
        self.definitions
            .packages
            .par_iter()
            .filter_map(find_blobs)
            .flatten_iter()
            .collect()
    }

    /// Downloads the sources whose blob ids are still not known. One that its URL does not serve may
    /// come from the download cache or the network of `log`, which precede the retries of an unanswered request.
    pub async fn finish(
        mut self,
        log: Option<&LogClient>,
        on_progress: &(dyn Fn(DownloadProgress) + Sync),
    ) -> Result<Collection, Diagnostic> {
        if self.has_placeholders {
            let downloads = self.download_sources(log, on_progress).await?;
            self.sources.extend(downloads);
        }
        if self.has_placeholders || !self.kept_packages.is_empty() {
            self.collection = Collection::create_empty();
            self.collection = self.create_collection()?;
        }
        let Self {
            mut collection,
            sources,
            definitions,
            declarations,
            cache,
            released_blobs: mut blobs,
            ..
        } = self;
        blobs.retain(|origin, _| !sources.contains_key(origin));
        collection.skipped_downloads = Some(Arc::new(SkippedDownloads { cache, blobs }));
        collection.declarations = declarations;
        sources
            .into_values()
            .for_each(|source| collection.add_source(source));
        // Freeing a large collection's tables takes as long as hashing it.
        rayon::spawn(move || drop(definitions));
        Ok(collection)
    }

    async fn download_sources(
        &self,
        log: Option<&LogClient>,
        on_progress: &(dyn Fn(DownloadProgress) + Sync),
    ) -> Result<HashMap<SourceOrigin, Source>, Diagnostic> {
        let mut sources = HashMap::new();
        let mut downloads = list_sources(&self.definitions);
        downloads.retain(|(_, _, origin)| self.find_blob(origin).is_none());
        let Some((definition, table, _)) = downloads.first() else {
            return Ok(sources);
        };
        let http = DownloadCache::create_http_client()
            .map_err(|error| definition.describe_source_error(table, &error))?;
        let total_count = downloads.len() as u64;
        let finished_count = AtomicU64::new(0);
        let received_bytes = AtomicU64::new(0);
        let add_bytes = |byte_count| {
            on_progress(DownloadProgress {
                finished_count: finished_count.load(Relaxed),
                total_count,
                received_bytes: received_bytes.fetch_add(byte_count, Relaxed) + byte_count,
            });
        };
        let cache = &self.cache;
        let is_cached = |sha256| matches!(cache.read_download(sha256), Ok(Some(_)));
        let mut futures = Vec::new();
        for (definition, table, origin) in downloads {
            let http = &http;
            let add_bytes = &add_bytes;
            futures.push(async move {
                let has_fallback = log.is_some()
                    || matches!(origin, SourceOrigin::Url { sha256, .. } if is_cached(sha256));
                let result = cache
                    .download_source(http, &origin, has_fallback, add_bytes)
                    .await;
                (definition, table, origin, result)
            });
        }
        let mut results = futures::stream::iter(futures).buffered(MAX_CONCURRENT_DOWNLOADS);
        let mut search = SourceSearch::default();
        let mut failures = Vec::new();
        while let Some((definition, table, origin, result)) = results.next().await {
            finished_count.fetch_add(1, Relaxed);
            match (result, &origin) {
                (Ok(source), _) => drop(sources.insert(origin, source)),
                (Err(error), &SourceOrigin::Url { sha256, .. }) => {
                    if !is_cached(sha256) {
                        if log.is_none() {
                            return Err(definition.describe_source_error(table, &error));
                        }
                        search.missing_digests.insert(sha256);
                    }
                    search.package_names.insert(definition.get_name().clone());
                    failures.push((definition, table, origin, sha256, error));
                }
                (Err(error), _) => return Err(definition.describe_source_error(table, &error)),
            }
        }
        let mut hint = "check `url` and `sha256`".to_owned();
        if let Some(log) = log.filter(|_| !failures.is_empty()) {
            search.known_blobs.extend(
                sources
                    .values()
                    .chain(self.sources.values())
                    .map(Source::get_blob),
            );
            hint += &match search.recover_sources(log, cache).await {
                Ok(()) => "; no channel's latest release has this source".to_owned(),
                Err(error) => format!("; the network did not supply the source either: {error:#}"),
            };
        }
        let mut retries = Vec::new();
        for (definition, table, origin, sha256, error) in failures {
            let mut diagnostic = definition.describe_source_error(table, &error);
            let version = &definition.table.version;
            let released_versions = search.list_released_versions(definition.get_name(), sha256);
            let is_released = released_versions
                .iter()
                .any(|each| strip_patch_suffix(each) == strip_patch_suffix(version));
            let is_url_new = cache.is_url_new(&origin);
            // Otherwise `sha256` may be that of the previous URL's content.
            let is_recoverable = match error {
                SourceError::WrongDigest { .. } => {
                    is_released && !version.is_empty() && !is_url_new
                }
                _ => is_released || released_versions.is_empty() && !is_url_new,
            };
            if is_recoverable {
                if let Ok(Some(source)) = cache.confirm_origin(&origin) {
                    sources.insert(origin, source);
                    continue;
                }
                diagnostic = diagnostic.with_hint(&hint);
            } else if let Some(other) = released_versions.first().filter(|_| !is_released) {
                diagnostic = diagnostic.with_hint(format!(
                    "check `url` and `sha256`; that digest is of the source of version {other:?}"
                ));
            }
            if !matches!(error, SourceError::Unanswered(_)) {
                return Err(diagnostic);
            }
            let http = &http;
            let add_bytes = &add_bytes;
            retries.push(async move {
                match cache.download_source(http, &origin, false, add_bytes).await {
                    Ok(source) => Ok((origin, source)),
                    Err(SourceError::Unanswered(_)) => Err(diagnostic),
                    Err(error) => Err(definition.describe_source_error(table, &error)),
                }
            });
        }
        let mut results = futures::stream::iter(retries).buffered(MAX_CONCURRENT_DOWNLOADS);
        while let Some(result) = results.next().await {
            sources.extend([result?]);
        }
        Ok(sources)
    }
}

/// Only the digest of a patch is known to leave the downloads unchanged. `+git1` or `+dfsg2` name others.
fn strip_patch_suffix(version: &str) -> &str {
    match YankScope::parse(version) {
        YankScope::Patch(digest) => version.trim_end_matches(&format_patch_suffix(digest)),
        _ => version,
    }
}
