//! Selects the sources, and resolves their roots.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, bail, ensure};
use hearth_core::MAX_OUTPUT_COUNT;
use hearth_io::WithHint;
use rayon::prelude::*;

use crate::ARCHITECTURE;
use crate::fallback::{BuildResults, Fallbacks};
use crate::index::{Index, Source};
use crate::link::{Origin, SourceLayers, link_sources};
use crate::overrides::{Overrides, SourceOverrides};
use crate::patch::{Patch, read_patches};
use crate::rebuild::RebuildPolicy;
use crate::recipe::format_archive_version;
use crate::recipe_directory::RecipeDirectory;
use crate::resolve::Resolver;

/// With the essential binaries, these make the layer that all roots share.
const BASE_NAMES: [&str; 3] = ["build-essential", "debhelper", "fakeroot"];

/// The sources to import, besides those that the output directory already has.
#[derive(Debug, Clone, Default)]
pub struct Selection {
    /// Each is `SOURCE` or `SOURCE/SUITE`.
    pub sources: Vec<String>,
    /// Names of sources, or else of binaries.
    pub dependents_of: Vec<String>,
    pub includes_all: bool,
    /// `None` keeps the policy of the previous import.
    pub rebuild_policy: Option<RebuildPolicy>,
    /// Sources that get a current root under every policy.
    pub refreshed_sources: Vec<String>,
    /// Whether an earlier import accepted these names, so that one which can no longer be imported is no error.
    pub is_repeated: bool,
    /// The version of each package of the channel. If present, no recipe keeps a file that is neither
    /// among them nor in the archive.
    pub released_versions: Option<HashMap<String, String>>,
    /// Present if the import follows the archive. A source that cannot be updated then keeps its recipe
    /// under every policy, and a failed build supplies no root.
    pub build_results: Option<BuildResults>,
}

impl Selection {
    /// Returns each source that is named as `SOURCE/SUITE`, with that suite.
    pub(crate) fn list_requested_suites(&self) -> impl Iterator<Item = (&str, &str)> {
        self.sources.iter().filter_map(|text| text.split_once('/'))
    }
}

/// Sources and binaries are indexes into the resolver's [`Index`].
pub(crate) struct Plan {
    pub policy: RebuildPolicy,
    pub essential: BTreeSet<usize>,
    /// Includes `essential`.
    pub base: BTreeSet<usize>,
    pub layers: BTreeMap<usize, SourceLayers>,
    pub refreshed_sources: BTreeSet<usize>,
    pub released_versions: Option<HashMap<String, String>>,
    pub build_results: Option<BuildResults>,
    pub fallbacks: Fallbacks,
    pub patches: BTreeMap<String, Patch>,
    pub overrides: Overrides,
    /// The reason, by the source's name. It includes sources that have a recipe from an earlier import.
    pub unresolved: BTreeMap<String, String>,
}

impl Plan {
    pub(crate) fn new(
        resolver: &Resolver<'_>,
        selection: &Selection,
        directory: &RecipeDirectory,
        overrides: Overrides,
    ) -> anyhow::Result<Self> {
        let index = resolver.index;
        let policy = selection.rebuild_policy.unwrap_or(directory.policy);
        let is_essential = |binary: &usize| {
            index.binaries[*binary].is_essential && index.binaries[*binary].is_default
        };
        let essential = (0..index.binaries.len()).filter(is_essential).collect();
        let essential = resolver.resolve_closure(&essential, &[])?;
        let base = resolver.resolve_closure(&essential, &BASE_NAMES)?;
        let refreshed_sources = find_sources(index, &selection.refreshed_sources)?;
        let (mut named_sources, mut sources) = select_sources(resolver, selection, directory)?;
        let retains_sources = policy.keeps_recipes() || selection.build_results.is_some();
        named_sources.retain(|source| {
            let is_retained = retains_sources && directory.has_source(&index.sources[*source].name);
            !selection.is_repeated && !is_retained
        });
        named_sources.extend(&refreshed_sources);
        sources.extend(&refreshed_sources);
        let mut unresolved = BTreeMap::new();
        for name in directory.list_source_names() {
            if let Some(source) = index.find_source(&name) {
                sources.insert(source);
            } else {
                unresolved.insert(name, "no suite has this source".to_owned());
            }
        }
        let resolve_root = |source: usize| {
            let overrides = overrides.get_source(&index.sources[source].name);
            let root = directory
                .check_priority(&index.sources[source])
                .and_then(|()| resolve_source(resolver, &index.sources[source], overrides, &base));
            // Unless it follows the archive, an import fails for a lower version.
            let root = root.and_then(|root| {
                if selection.build_results.is_some() {
                    let source = &index.sources[source];
                    directory.check_source_version(
                        source,
                        &format_archive_version(index, source, &source.binaries),
                    )?;
                }
                Ok(root)
            });
            (source, root)
        };
        let results: Vec<_> = sources.into_par_iter().map(resolve_root).collect();
        let mut roots = BTreeMap::new();
        for (source, result) in results {
            let name = &index.sources[source].name;
            match result {
                Ok(root) => drop(roots.insert(source, root)),
                Err(error) if named_sources.contains(&source) => {
                    bail!("cannot import {name}: {error:#}")
                }
                Err(error) => drop(unresolved.insert(name.clone(), format!("{error:#}"))),
            }
        }
        let is_imported = |name: &str| {
            let source = index.find_source(name);
            source.is_some_and(|source| roots.contains_key(&source)) || directory.has_source(name)
        };
        overrides.check_sources(is_imported)?;
        let patches = read_patches(&directory.output_directory, is_imported)?;
        let get_name = |source: &usize| &index.sources[*source].name;
        let mut producers = BTreeSet::from_iter(roots.keys().copied());
        producers.retain(|source| !overrides.get_source(get_name(source)).use_archive);
        let mut patched_producers = producers.clone();
        patched_producers.retain(|source| patches.contains_key(get_name(source)));
        let producers = match policy {
            RebuildPolicy::Transitive => &producers,
            RebuildPolicy::Changed | RebuildPolicy::Direct => &patched_producers,
        };
        let mut layers = link_sources(resolver, &base, &roots, producers, &patched_producers);
        for (source, source_layers) in &mut layers {
            if overrides
                .get_source(get_name(source))
                .recorded_build
                .is_some()
            {
                source_layers.use_archive(&roots[source]);
            }
        }
        let mut fallbacks = Fallbacks::read(&directory.output_directory)?;
        let patch_suffixes = patches.iter().map(|(source, patch)| {
            let imported_suffix = directory.find_patch_suffix(source);
            (source, imported_suffix, &patch.version_suffix)
        });
        fallbacks.apply_results(selection.build_results.as_ref(), patch_suffixes);
        fallbacks.replace_failed_inputs(index, &base, &mut layers, &patches);
        let is_omitted = |name: &&String| {
            unresolved.contains_key(*name) && !overrides.get_source(name).use_archive
        };
        for name in patches.keys().filter(is_omitted) {
            let is_output = |binary: &usize| index.binaries[*binary].source_name == *name;
            let is_in_base = base.iter().any(is_output);
            for (source, source_layers) in &mut layers {
                if is_in_base || roots[source].iter().any(is_output) {
                    source_layers.omitted_names.insert(name.clone());
                }
            }
        }
        Ok(Self {
            layers,
            fallbacks,
            policy,
            essential,
            base,
            refreshed_sources,
            released_versions: selection.released_versions.clone(),
            build_results: selection.build_results.clone(),
            patches,
            overrides,
            unresolved,
        })
    }

    /// Returns the value of [`crate::ImportReport::linked_names`].
    pub(crate) fn list_linked_names(&self, index: &Index) -> BTreeSet<String> {
        let mut origins = BTreeSet::new();
        for (source, layers) in &self.layers {
            let inputs = layers.list_inputs().map(|(_, origin)| origin);
            let mut inputs = inputs
                .filter(|origin| *origin != Origin::Archive)
                .peekable();
            origins.extend(inputs.peek().map(|_| Origin::Final(*source)));
            origins.extend(inputs);
        }
        let get_name = |origin: Origin| origin.format_package_name(index);
        origins.into_iter().filter_map(get_name).collect()
    }

    /// Returns the packages that block others in the channel's latest release.
    pub(crate) fn list_new_failures(&self) -> impl Iterator<Item = &String> {
        let results = self.build_results.iter();
        results.flat_map(|results| &results.failed_names)
    }
}

/// Finds each `SOURCE` or `SOURCE/SUITE` of `names`.
fn find_sources(index: &Index, names: &[String]) -> anyhow::Result<BTreeSet<usize>> {
    names.iter().map(|name| find_source(index, name)).collect()
}

fn find_source(index: &Index, text: &str) -> anyhow::Result<usize> {
    if let Some((name, suite)) = text.split_once('/') {
        return index
            .find_source(name)
            .filter(|source| index.sources[*source].requested_suite.as_deref() == Some(suite))
            .with_context(|| format!("no suite named {suite:?} has a source named {name:?}"))
            .with_hint("pass that suite with --suite, and name the source as an argument");
    }
    index
        .find_source(text)
        .with_context(|| match index.find_binary(text) {
            Some(binary) => format!(
                "{text} is a binary package; its source is {}",
                index.binaries[binary].source_name
            ),
            None => format!("the archive has no source named {text:?}"),
        })
}

/// Returns the sources that `selection` names, and all that it selects.
fn select_sources(
    resolver: &Resolver<'_>,
    selection: &Selection,
    directory: &RecipeDirectory,
) -> anyhow::Result<(BTreeSet<usize>, BTreeSet<usize>)> {
    let index = resolver.index;
    // A name that the archive has removed since an earlier import selects nothing.
    let mut sources = BTreeSet::new();
    for text in &selection.sources {
        match find_source(index, text) {
            Ok(source) => drop(sources.insert(source)),
            Err(_) if selection.is_repeated || directory.has_selected_source(text) => {}
            Err(error) => return Err(error),
        }
    }
    let mut targets = BTreeSet::new();
    for name in &selection.dependents_of {
        if let (None, Some(binary)) = (index.find_source(name), index.find_binary(name)) {
            sources.extend(index.find_source(&index.binaries[binary].source_name));
            targets.insert(binary);
            continue;
        }
        match find_source(index, name) {
            Ok(source) => {
                sources.insert(source);
                targets.extend(&index.sources[source].binaries);
            }
            Err(_) if selection.is_repeated || directory.has_selected_source(name) => {}
            Err(_) if directory.has_output(name)? => {}
            Err(error) => return Err(error),
        }
    }
    let is_selected = |source: &Source| {
        source.is_default()
            && !source.binaries.is_empty()
            && (selection.includes_all
                || !targets.is_empty() && resolver.has_dependency(source, &targets))
    };
    let named_sources = sources.clone();
    sources.par_extend(index.sources.par_iter().positions(is_selected));
    Ok((named_sources, sources))
}

fn resolve_source(
    resolver: &Resolver<'_>,
    source: &Source,
    overrides: &SourceOverrides,
    base: &BTreeSet<usize>,
) -> anyhow::Result<BTreeSet<usize>> {
    let binary_count = source.binaries.len();
    ensure!(
        binary_count > 0,
        "the archive has no {ARCHITECTURE} binary of version {}",
        source.version
    );
    // Debian builds `all` and amd64 separately. Beside a finished build, an outdated binary was dropped.
    let is_independent =
        |index: &usize| resolver.index.binaries[*index].is_architecture_independent;
    for outdated in &source.outdated_binaries {
        ensure!(
            source
                .binaries
                .iter()
                .any(|binary| is_independent(binary) == is_independent(outdated)),
            "the archive has not built {} of version {} yet",
            resolver.index.binaries[*outdated].name,
            source.version
        );
    }
    ensure!(
        binary_count < MAX_OUTPUT_COUNT,
        "it has {binary_count} binaries, and the limit is {}",
        MAX_OUTPUT_COUNT - 1
    );
    crate::recipe_size::check_size(resolver.index, source, base)?;
    match &overrides.recorded_build {
        Some(build) => build.resolve_root(resolver.index, source, base),
        None => resolver.resolve_root(source, &overrides.extra_relations, base),
    }
}
