//! Divides each root into layers, and decides which build supplies each of its binaries.

use std::collections::{BTreeMap, BTreeSet};

use petgraph::graph::DiGraph;
use rayon::prelude::*;

use crate::index::Index;
use crate::recipe::{PREVIOUS_PATCH_SUFFIX, STAGE1_SUFFIX};
use crate::resolve::Resolver;
use crate::shared_layer::SharedLayers;

/// What supplies a binary of a root. A source is an index into [`Index::sources`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Origin {
    Archive,
    /// The private first build of a patched source, for the roots that its final build cannot supply.
    Stage1(usize),
    Final(usize),
    /// A private build with the last accepted patch, for as long as the current patch fails.
    PreviousPatch(usize),
}

impl Origin {
    /// Returns the source, and what the name of its package adds to that of the source.
    pub(crate) fn get_producer(self) -> Option<(usize, &'static str)> {
        match self {
            Self::Archive => None,
            Self::Stage1(source) => Some((source, STAGE1_SUFFIX)),
            Self::Final(source) => Some((source, "")),
            Self::PreviousPatch(source) => Some((source, PREVIOUS_PATCH_SUFFIX)),
        }
    }

    pub(crate) fn format_package_name(self, index: &Index) -> Option<String> {
        let (source, suffix) = self.get_producer()?;
        Some([&index.sources[source].name, suffix].concat())
    }
}

/// The binaries that one script installs.
#[derive(Clone)]
pub(crate) struct Layer {
    pub inputs: BTreeMap<usize, Origin>,
    /// Whether many roots have this layer.
    pub is_shared: bool,
}

/// The layers above the base for each build of a source, from the bottom. No layer is empty.
pub(crate) struct SourceLayers {
    pub stage1: Option<Vec<Layer>>,
    pub final_build: Vec<Layer>,
    /// The packages that would supply an input, but have failed or cannot be updated.
    pub omitted_names: BTreeSet<String>,
}

impl SourceLayers {
    /// Makes the final build take exactly the archive's binaries `root`.
    pub(crate) fn use_archive(&mut self, root: &BTreeSet<usize>) {
        self.final_build.retain_mut(|layer| {
            layer.inputs.retain(|binary, origin| {
                *origin = Origin::Archive;
                root.contains(binary)
            });
            !layer.inputs.is_empty()
        });
    }

    pub(crate) fn list_inputs(&self) -> impl Iterator<Item = (usize, Origin)> {
        let layers = self.stage1.iter().flatten().chain(&self.final_build);
        let inputs = layers.flat_map(|layer| &layer.inputs);
        inputs.map(|(binary, origin)| (*binary, *origin))
    }
}

/// A source takes its inputs from `producers`, unless a cycle contains both. That rule depends on no
/// order, so a change in the archive affects only the cycles that it touches. A patch must reach
/// those roots and the base too, so each of `patched_producers` that supplies one gets a stage 1.
pub(crate) fn link_sources(
    resolver: &Resolver<'_>,
    base: &BTreeSet<usize>,
    roots: &BTreeMap<usize, BTreeSet<usize>>,
    producers: &BTreeSet<usize>,
    patched_producers: &BTreeSet<usize>,
) -> BTreeMap<usize, SourceLayers> {
    let index = resolver.index;
    let mut binary_producers = vec![None; index.binaries.len()];
    for source in producers {
        for binary in &index.sources[*source].binaries {
            binary_producers[*binary] = Some(*source);
        }
    }
    let components = compute_components(index, roots, &binary_producers);
    let find_patched_producer = |binary: usize| {
        binary_producers[binary].filter(|source| patched_producers.contains(source))
    };
    let patched_base: BTreeMap<_, _> = base
        .iter()
        .filter_map(|binary| Some((*binary, Origin::Stage1(find_patched_producer(*binary)?))))
        .collect();
    let linker = Linker {
        index,
        base,
        shared_layers: SharedLayers::new(resolver, base),
    };
    let link_build = |source: usize, is_stage1: bool| {
        let get_origin = |binary: usize| match binary_producers[binary] {
            Some(other) if components[other] != components[source] => Origin::Final(other),
            Some(other) if !is_stage1 && patched_producers.contains(&other) => {
                Origin::Stage1(other)
            }
            _ => Origin::Archive,
        };
        let mut layers = Vec::from_iter((!patched_base.is_empty()).then(|| Layer {
            inputs: patched_base.clone(),
            is_shared: true,
        }));
        layers.extend(linker.split_root(&roots[&source], get_origin));
        layers
    };
    let link_final_build = |source: &usize| {
        let layers = SourceLayers {
            stage1: None,
            final_build: link_build(*source, false),
            omitted_names: BTreeSet::new(),
        };
        (*source, layers)
    };
    let mut sources: BTreeMap<_, _> = roots
        .par_iter()
        .map(|(source, _)| link_final_build(source))
        .collect();
    let origins = sources.values().flat_map(SourceLayers::list_inputs);
    let staged_sources = BTreeSet::from_iter(origins.filter_map(|(_, origin)| match origin {
        Origin::Stage1(source) => Some(source),
        _ => None,
    }));
    for (source, layers) in &mut sources {
        if patched_base
            .values()
            .any(|origin| *origin == Origin::Stage1(*source))
        {
            // Every other build depends on this one.
            layers.stage1 = Some(linker.split_root(&roots[source], |_| Origin::Archive));
        } else if staged_sources.contains(source) {
            layers.stage1 = Some(link_build(*source, true));
        }
    }
    sources
}

/// Returns the number of each source's strongly connected component in the graph of build dependencies.
fn compute_components(
    index: &Index,
    roots: &BTreeMap<usize, BTreeSet<usize>>,
    binary_producers: &[Option<usize>],
) -> Vec<usize> {
    let list_edges = |(source, root): (&usize, &BTreeSet<usize>)| {
        // The edge to itself makes every source a node.
        let targets = root
            .iter()
            .filter_map(|binary| binary_producers[*binary])
            .chain([*source]);
        BTreeSet::from_iter(targets.map(|target| (*source as u32, target as u32)))
    };
    let edges: Vec<_> = roots.par_iter().flat_map_iter(list_edges).collect();
    let graph = DiGraph::<(), ()>::from_edges(edges);
    let mut components = vec![0; index.sources.len()];
    for (component, nodes) in petgraph::algo::kosaraju_scc(&graph).iter().enumerate() {
        for node in nodes {
            components[node.index()] = component;
        }
    }
    components
}

struct Linker<'a> {
    index: &'a Index,
    base: &'a BTreeSet<usize>,
    shared_layers: SharedLayers,
}

impl Linker<'_> {
    /// Returns the shared layers of `root` and the rest, unless they are empty.
    fn split_root(
        &self,
        root: &BTreeSet<usize>,
        get_origin: impl Fn(usize) -> Origin,
    ) -> Vec<Layer> {
        let (shared_layers, other_binaries) = self.shared_layers.split_root(self.index, root);
        let is_kept_from_base = |binary: &&usize| {
            let mut versions = self.index.list_versions(**binary);
            self.base.contains(binary) && !versions.any(|version| root.contains(&version))
        };
        let mut layers = Vec::new();
        let mut known_producers = BTreeSet::new();
        let shared_layers = shared_layers.into_iter().map(|binaries| (binaries, true));
        for (binaries, is_shared) in shared_layers.chain([(other_binaries, false)]) {
            let mut layer =
                BTreeMap::from_iter(binaries.iter().map(|binary| (*binary, get_origin(*binary))));
            // Binaries of one source require each other's exact version, so those in the base follow.
            for origin in Vec::from_iter(layer.values().copied()) {
                if let Origin::Final(producer) = origin
                    && known_producers.insert(producer)
                {
                    let siblings = self.index.sources[producer].binaries.iter();
                    layer.extend(
                        siblings
                            .filter(is_kept_from_base)
                            .map(|binary| (*binary, origin)),
                    );
                }
            }
            layers.extend((!layer.is_empty()).then_some(Layer {
                inputs: layer,
                is_shared,
            }));
        }
        layers
    }
}
