//! Loads a directory of recipe files. Every error points at a file and a line.

use std::collections::HashMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::StreamExt;
use hearth_core::{Charter, PackageName};
use hearth_io::toml_file::find_closest_name;
use hearth_io::{Diagnostic, TomlFile};
use hearth_state::GraphError;
use rayon::prelude::*;

use crate::logged_sources::SourceSearch;
use crate::recipe_file::{PackageTable, RecipeFile, SourceTable};
use crate::source::{DownloadCache, SourceError, SourceOrigin, check_publishable};
use crate::{Collection, CollectionError, Source};

/// Directories with this name hold source files, which may include TOML that is not a recipe.
const SOURCES_DIRECTORY_NAME: &str = "sources";
const MAX_CONCURRENT_DOWNLOADS: usize = 8;

/// A package with the file that defines it.
struct Definition {
    file: Arc<TomlFile>,
    table: PackageTable,
}

impl Definition {
    fn get_name(&self) -> &PackageName {
        self.table.name.get_ref()
    }

    fn find_dependency_span(&self, name: &PackageName) -> Range<usize> {
        let mention =
            (self.table.list_dependencies()).find(|(output, _)| output.get_ref().package == *name);
        mention.map_or(self.table.name.span(), |(output, _)| output.span())
    }

    fn describe_source_error(&self, source: &SourceTable, error: &SourceError) -> Diagnostic {
        let (span, hint) = match error {
            SourceError::WrongDigest { .. } => (
                source.sha256.as_ref().map(|digest| digest.span()),
                "update `sha256` only if the new content is what you intend to publish",
            ),
            SourceError::OutsideCollection(_) | SourceError::PrivateKey(_) => (
                source.get_span(),
                "a published source is public permanently; copy only the files that it needs into `sources`",
            ),
            SourceError::Download(_) => (
                source.get_span(),
                "check the URL and the network connection",
            ),
            _ => (
                source.get_span(),
                "a `path` is relative to the directory of its recipe file",
            ),
        };
        let span = span.unwrap_or(self.table.name.span());
        self.file
            .create_diagnostic(span, error.to_string())
            .with_hint(hint)
    }
}

/// Loads every `*.toml` file below `directory`, checks the graph and hashes the sources. Sources
/// with a URL are downloaded into `cache_directory` once.
///
/// It blocks the calling thread while it parses and hashes on the rayon pool.
pub async fn load_collection(
    directory: &Path,
    cache_directory: &Path,
) -> Result<Collection, Diagnostic> {
    load_collection_for_network(directory, cache_directory, None).await
}

/// Like [`load_collection`], but a source that its URL does not serve may come from the network of
/// the charter `genesis`.
pub async fn load_collection_for_network(
    directory: &Path,
    cache_directory: &Path,
    genesis: Option<&Charter>,
) -> Result<Collection, Diagnostic> {
    let definitions = parse_directory(directory)?;
    let root = fs_err::canonicalize(directory)
        .map_err(|error| Diagnostic::new(directory, error.to_string()))?;
    let sources = resolve_sources(
        &definitions,
        &root,
        &DownloadCache::new(cache_directory),
        genesis,
    )
    .await?;
    let create_package = |Definition { file, table }: &Definition| {
        Arc::new(table.to_package(|source| sources[&source.to_origin(file)].get_blob()))
    };
    let packages: Vec<_> = definitions.par_iter().map(create_package).collect();
    let mut collection = Collection::from_packages(packages).map_err(|error| {
        describe_error(&definitions, &error)
            .unwrap_or_else(|| Diagnostic::new(directory, error.to_string()))
    })?;
    sources
        .into_values()
        .for_each(|source| collection.add_source(source));
    // Freeing a large collection's tables takes as long as hashing it.
    rayon::spawn(move || drop(definitions));
    Ok(collection)
}

fn parse_directory(directory: &Path) -> Result<Vec<Definition>, Diagnostic> {
    let parse_file = |path: &PathBuf| {
        let file = Arc::new(TomlFile::read(path)?);
        Ok((file.parse()?, file))
    };
    // Collecting every result first makes the reported error the same on each run.
    let results: Vec<Result<(RecipeFile, _), Diagnostic>> = list_recipe_files(directory)?
        .par_iter()
        .map(parse_file)
        .collect();
    let (mut definitions, mut templates) = (Vec::with_capacity(results.len()), HashMap::new());
    for result in results {
        let (RecipeFile { package, template }, file) = result?;
        definitions.extend(package.into_iter().map(|table| Definition {
            file: file.clone(),
            table,
        }));
        for (name, template) in template {
            if templates.insert(name.get_ref().clone(), template).is_some() {
                let message = format!(
                    "an earlier file also defines the template {:?}",
                    name.get_ref()
                );
                return Err(file
                    .create_diagnostic(name.span(), message)
                    .with_hint("rename or remove one"));
            }
        }
    }
    let find_defect = |Definition { file, table }: &mut Definition| {
        let (span, message, hint) = table
            .apply_template(&templates)
            .and_then(|()| table.validate())
            .err()?;
        Some(file.create_diagnostic(span, message).with_hint(hint))
    };
    if let Some(diagnostic) = definitions.par_iter_mut().find_map_first(find_defect) {
        return Err(diagnostic);
    }
    if definitions.is_empty() {
        return Err(
            Diagnostic::new(directory, "the directory defines no package")
                .with_hint("add a *.toml file with a [[package]] table"),
        );
    }
    Ok(definitions)
}

/// Follows symlinks, because a skipped recipe would silently remove its packages from the release.
fn list_recipe_files(directory: &Path) -> Result<Vec<PathBuf>, Diagnostic> {
    let is_included = |entry: &walkdir::DirEntry| {
        entry.depth() == 0
            || !(is_hidden(entry.path()) || entry.file_name() == SOURCES_DIRECTORY_NAME)
    };
    let mut paths = Vec::new();
    for entry in walkdir::WalkDir::new(directory)
        .follow_links(true)
        .into_iter()
        .filter_entry(is_included)
    {
        let entry = match entry {
            Ok(entry) => entry,
            // The filter does not see dangling symlinks, such as an editor's `.#name.toml` lock.
            Err(error) if error.depth() > 0 && error.path().is_some_and(is_hidden) => continue,
            Err(error) => {
                let message = error
                    .io_error()
                    .map_or(error.to_string(), ToString::to_string);
                return Err(Diagnostic::new(error.path().unwrap_or(directory), message)
                    .with_hint("name a readable directory of recipe files"));
            }
        };
        let is_toml = entry
            .path()
            .extension()
            .is_some_and(|extension| extension.eq_ignore_ascii_case("toml"));
        if is_toml && entry.file_type().is_file() {
            paths.push(entry.into_path());
        }
    }
    paths.par_sort_unstable_by(|left, right| left.as_os_str().cmp(right.as_os_str()));
    Ok(paths)
}

fn is_hidden(path: &Path) -> bool {
    path.file_name()
        .is_some_and(|name| name.as_encoded_bytes().starts_with(b"."))
}

/// Returns `None` for an error that concerns no single package.
fn describe_error(definitions: &[Definition], error: &CollectionError) -> Option<Diagnostic> {
    let find_definition = |name| definitions.iter().find(|each| each.get_name() == name);
    let (definition, span, hint) = match error {
        CollectionError::RecipeTooLarge { package, .. } => {
            let definition = find_definition(package)?;
            (
                definition,
                definition.table.name.span(),
                "move the long script into a source file".to_owned(),
            )
        }
        CollectionError::Graph(GraphError::DuplicatePackage(name)) => {
            let mut matches = definitions.iter().filter(|each| each.get_name() == name);
            let (first, second) = (matches.next()?, matches.next()?);
            let first = first
                .file
                .create_diagnostic(first.table.name.span(), "the other definition");
            (
                second,
                second.table.name.span(),
                format!("rename or remove one; see {first}"),
            )
        }
        CollectionError::Graph(GraphError::UnknownDependency {
            package,
            dependency,
        }) => {
            let definition = find_definition(package)?;
            let names = definitions.iter().map(|each| each.get_name().as_str());
            let hint = match find_closest_name(
                dependency.as_str(),
                names.filter(|name| *name != package.as_str()),
            ) {
                Some(closest) => format!("did you mean `{closest}`?"),
                None => format!("add a [[package]] named {dependency}, or remove the dependency"),
            };
            (
                definition,
                definition.find_dependency_span(dependency),
                hint,
            )
        }
        CollectionError::Graph(GraphError::Cycle(names)) => {
            let definition = find_definition(names.first()?)?;
            let hint = "remove one of these dependencies, or add a bootstrap package that lacks it";
            (
                definition,
                definition.find_dependency_span(&names[1 % names.len()]),
                hint.to_owned(),
            )
        }
        CollectionError::Graph(_) => return None,
    };
    Some(
        definition
            .file
            .create_diagnostic(span, error.to_string())
            .with_hint(hint),
    )
}

async fn resolve_sources(
    definitions: &[Definition],
    root: &Path,
    cache: &DownloadCache,
    genesis: Option<&Charter>,
) -> Result<HashMap<SourceOrigin, Source>, Diagnostic> {
    let mut seen_origins = std::collections::HashSet::new();
    let mentions: Vec<_> = (definitions.iter())
        .flat_map(|definition| {
            definition
                .table
                .list_sources()
                .map(move |table| (definition, table))
        })
        .map(|(definition, table)| (definition, table, table.to_origin(&definition.file)))
        .filter(|(_, _, origin)| seen_origins.insert(origin.clone()))
        .collect();
    let results: Vec<_> = mentions
        .par_iter()
        .map(|(_, _, origin)| {
            if let SourceOrigin::Path { path, .. } = origin {
                check_publishable(path, root)?;
            }
            cache.resolve_source(origin)
        })
        .collect();
    let (mut sources, mut downloads) = (HashMap::new(), Vec::new());
    for ((definition, table, origin), result) in mentions.into_iter().zip(results) {
        match result.map_err(|error| definition.describe_source_error(table, &error))? {
            Some(source) => drop(sources.insert(origin, source)),
            None => downloads.push((definition, table, origin)),
        }
    }
    let Some((definition, table, _)) = downloads.first() else {
        return Ok(sources);
    };
    let http = DownloadCache::create_http_client()
        .map_err(|error| definition.describe_source_error(table, &error))?;
    let mut futures = Vec::new();
    for (definition, table, origin) in downloads {
        let http = &http;
        futures.push(async move {
            let result = cache.download_source(http, &origin).await;
            (
                definition,
                origin,
                result.map_err(|error| definition.describe_source_error(table, &error)),
            )
        });
    }
    let mut results = futures::stream::iter(futures).buffered(MAX_CONCURRENT_DOWNLOADS);
    let (mut search, mut failures) = (SourceSearch::default(), Vec::new());
    while let Some((definition, origin, result)) = results.next().await {
        match (result, &origin) {
            (Err(error), SourceOrigin::Url { sha256, .. }) if genesis.is_some() => {
                search.missing_digests.insert(*sha256);
                search.package_names.insert(definition.get_name().clone());
                failures.push((origin, error));
            }
            (result, _) => drop(sources.insert(origin, result?)),
        }
    }
    if let Some(genesis) = genesis.filter(|_| !failures.is_empty()) {
        search
            .known_blobs
            .extend(sources.values().map(Source::get_blob));
        let hint = match search.recover_sources(genesis, cache).await {
            Ok(()) => {
                "check `url` and `sha256`; no channel's latest release has this source".to_owned()
            }
            Err(error) => format!(
                "check `url` and `sha256`; the network did not supply the source either: {error:#}"
            ),
        };
        for (origin, error) in failures {
            let source = cache.resolve_source(&origin).ok().flatten();
            sources.insert(origin, source.ok_or_else(|| error.with_hint(&hint))?);
        }
    }
    Ok(sources)
}
