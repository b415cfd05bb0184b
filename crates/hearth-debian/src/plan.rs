//! Selects the sources, and decides which inputs are rebuilt and which are the archive's binaries.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, anyhow, bail, ensure};
use hearth_core::MAX_OUTPUT_COUNT;
use hearth_io::WithHint;
use petgraph::graph::DiGraph;
use rayon::prelude::*;

use crate::ARCHITECTURE;
use crate::index::Source;
use crate::resolve::Resolver;
use crate::shared_layer::SharedLayers;

/// With the essential binaries, these make the layer that all roots share.
const BASE_NAMES: [&str; 3] = ["build-essential", "debhelper", "fakeroot"];

/// The sources to import, besides those that the output directory already has.
#[derive(Debug, Default)]
pub struct Selection {
    pub sources: Vec<String>,
    /// Names of sources, or else of binaries.
    pub dependents_of: Vec<String>,
    pub includes_all: bool,
}

/// The binaries that one script installs, with the source that rebuilds each.
pub(crate) type Layer = BTreeMap<usize, Option<usize>>;

/// Sources and binaries are indexes into the resolver's [`crate::index::Index`].
pub(crate) struct Plan {
    pub essential: BTreeSet<usize>,
    /// Includes `essential`.
    pub base: BTreeSet<usize>,
    /// For each source, the layers above the base, from the bottom. None is empty.
    pub layers: BTreeMap<usize, Vec<Layer>>,
    /// The reason, by the source's name.
    pub unresolved: BTreeMap<String, String>,
}

impl Plan {
    pub(crate) fn new(
        resolver: &Resolver<'_>,
        selection: &Selection,
        existing_names: &[String],
    ) -> anyhow::Result<Self> {
        let index = resolver.index;
        let essential = (0..index.binaries.len()).filter(|each| index.binaries[*each].is_essential);
        let essential = resolver.resolve_closure(&essential.collect(), &[])?;
        let base = resolver.resolve_closure(&essential, &BASE_NAMES)?;
        let (named_sources, mut sources) = select_sources(resolver, selection)?;
        let mut unresolved = BTreeMap::new();
        for name in existing_names {
            match index.find_source(name) {
                Some(source) => drop(sources.insert(source)),
                None => {
                    drop(unresolved.insert(name.clone(), "no suite has this source".to_owned()))
                }
            }
        }
        let results: Vec<_> = sources
            .into_par_iter()
            .map(|source| {
                (
                    source,
                    resolve_source(resolver, &index.sources[source], &base),
                )
            })
            .collect();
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
        let failures =
            Vec::from_iter(existing_names.iter().filter_map(|name| {
                Some(format!("cannot update {name}: {}", unresolved.get(name)?))
            }));
        if !failures.is_empty() {
            return Err(anyhow!(failures.join("\n"))).with_hint(
                "pass every --suite of the earlier import, wait for the archive, or delete \
                 debian/packages/SOURCE.toml to drop the source",
            );
        }
        let layers = link_sources(resolver, &base, &roots);
        Ok(Self {
            essential,
            base,
            layers,
            unresolved,
        })
    }

    /// Returns the archive's binaries that some root installs.
    pub(crate) fn list_pinned_binaries(&self) -> BTreeSet<usize> {
        let mut binaries = self.base.clone();
        let inputs = self.layers.values().flatten().flatten();
        binaries.extend(
            inputs
                .filter(|(_, source)| source.is_none())
                .map(|(binary, _)| *binary),
        );
        binaries
    }
}

/// Returns the sources that `selection` names, and all that it selects.
fn select_sources(
    resolver: &Resolver<'_>,
    selection: &Selection,
) -> anyhow::Result<(BTreeSet<usize>, BTreeSet<usize>)> {
    let index = resolver.index;
    let find_source = |name: &String| {
        index
            .find_source(name)
            .with_context(|| match index.find_binary(name) {
                Some(binary) => format!(
                    "{name} is a binary package; its source is {}",
                    index.binaries[binary].source_name
                ),
                None => format!("the archive has no source named {name:?}"),
            })
    };
    let mut sources: BTreeSet<_> = selection
        .sources
        .iter()
        .map(find_source)
        .collect::<Result<_, _>>()?;
    let mut targets = BTreeSet::new();
    for name in &selection.dependents_of {
        if let (None, Some(binary)) = (index.find_source(name), index.find_binary(name)) {
            sources.extend(index.find_source(&index.binaries[binary].source_name));
            targets.insert(binary);
        } else {
            let source = find_source(name)?;
            sources.insert(source);
            targets.extend(&index.sources[source].binaries);
        }
    }
    let is_selected = |source: &Source| {
        !source.binaries.is_empty()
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
                .any(|each| is_independent(each) == is_independent(outdated)),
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
    let root = resolver.resolve_root(source, base)?;
    crate::recipe::check_size(resolver.index, source, base, &root)?;
    Ok(root)
}

/// A source takes its inputs from another selected source, unless a cycle contains both. That rule
/// depends on no order, so a change in the archive affects only the cycles that it touches.
fn link_sources(
    resolver: &Resolver<'_>,
    base: &BTreeSet<usize>,
    roots: &BTreeMap<usize, BTreeSet<usize>>,
) -> BTreeMap<usize, Vec<Layer>> {
    let index = resolver.index;
    let mut producers = vec![None; index.binaries.len()];
    for source in roots.keys() {
        for binary in &index.sources[*source].binaries {
            producers[*binary] = Some(*source);
        }
    }
    let list_edges = |(source, root): (&usize, &BTreeSet<usize>)| {
        // The edge to itself makes every source a node.
        let targets = root
            .iter()
            .filter_map(|binary| producers[*binary])
            .chain([*source]);
        BTreeSet::from_iter(targets.map(|target| (*source as u32, target as u32)))
    };
    let edges: Vec<_> = roots.par_iter().flat_map_iter(list_edges).collect();
    let mut components = vec![0; index.sources.len()];
    for (component, nodes) in petgraph::algo::kosaraju_scc(&DiGraph::<(), ()>::from_edges(edges))
        .iter()
        .enumerate()
    {
        nodes
            .iter()
            .for_each(|node| components[node.index()] = component);
    }
    let shared_layers = SharedLayers::new(resolver, base);
    let link_source = |(source, root): (&usize, &BTreeSet<usize>)| {
        let find_producer = |binary: usize| {
            producers[binary].filter(|other| components[*other] != components[*source])
        };
        let no_binaries = BTreeSet::new();
        let shared = shared_layers.find_largest(root).unwrap_or(&no_binaries);
        let mut layers = Vec::new();
        let mut known_producers = BTreeSet::new();
        for binaries in [shared, &(root - shared)] {
            let mut layer =
                Layer::from_iter(binaries.iter().map(|each| (*each, find_producer(*each))));
            // Binaries of one source require each other's exact version, so those in the base follow.
            for producer in Vec::from_iter(layer.values().flatten().copied()) {
                if known_producers.insert(producer) {
                    let siblings = index.sources[producer].binaries.iter();
                    let siblings = siblings.filter(|each| base.contains(each));
                    layer.extend(siblings.map(|binary| (*binary, Some(producer))));
                }
            }
            layers.extend((!layer.is_empty()).then_some(layer));
        }
        (*source, layers)
    };
    roots.par_iter().map(link_source).collect()
}
