//! The parts of a root that many sources have in common, such as a compiler with its libraries.
//!
//! Each is a layer of its own, so a builder runs its maintainer scripts once. The choice depends on the
//! archive alone, and not on which sources are imported. `journal/root-layers.md` has the figures.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};

use rayon::prelude::*;

use crate::index::Index;
use crate::resolve::Resolver;

/// How many of the archive's sources must name a build dependency for its closure to be shared.
pub(crate) const MIN_DEPENDENT_COUNT: usize = 100;
/// A smaller addition saves less than a further layer costs to compose and to mount.
pub(crate) const MIN_DOWNLOAD_BYTES: u64 = 512 << 10;
const MAX_SHARED_LAYER_COUNT: usize = 8;
/// Each of these takes seconds to configure. Their layers come first, so that they have few variants.
const SLOW_BINARY_NAMES: [&str; 5] = [
    "ca-certificates",
    "python3",
    "shared-mime-info",
    "fontconfig",
    "tex-common",
];

/// The closures of the slow binaries, and then those of the common build dependencies from the largest
/// on. Each is without the base, and has the size that it must add to be a layer.
pub(crate) struct SharedLayers(Vec<(BTreeSet<usize>, u64)>);

impl SharedLayers {
    pub(crate) fn new(resolver: &Resolver<'_>, base: &BTreeSet<usize>) -> Self {
        let index = resolver.index;
        let dependencies: Vec<_> = index
            .sources
            .par_iter()
            .filter(|source| source.is_default())
            .flat_map_iter(|source| &source.build_depends)
            .filter_map(|relations| index.list_candidates(relations).first().copied())
            .filter(|binary| index.binaries[*binary].is_default)
            .collect();
        let mut dependent_counts = HashMap::new();
        for binary in dependencies {
            *dependent_counts.entry(binary).or_insert(0) += 1;
        }
        let mut closures: Vec<_> = dependent_counts
            .into_par_iter()
            .filter(|(_, count)| *count >= MIN_DEPENDENT_COUNT)
            .filter_map(|(binary, _)| resolver.resolve_addition(base, binary).ok())
            .map(|closure| (Reverse(count_download_bytes(index, &closure)), closure))
            .filter(|(Reverse(size), _)| *size >= MIN_DOWNLOAD_BYTES)
            .collect();
        closures.sort();
        let slow_closures = SLOW_BINARY_NAMES
            .iter()
            .filter_map(|name| {
                resolver
                    .resolve_addition(base, index.find_binary(name)?)
                    .ok()
            })
            .map(|closure| (closure, 1));
        let closures = closures
            .into_iter()
            .map(|(_, closure)| (closure, MIN_DOWNLOAD_BYTES));
        Self(slow_closures.chain(closures).collect())
    }

    /// Returns the shared layers of `root` from the bottom, and its other binaries. Each layer is what
    /// a closure adds to the earlier ones.
    pub(crate) fn split_root(
        &self,
        index: &Index,
        root: &BTreeSet<usize>,
    ) -> (Vec<BTreeSet<usize>>, BTreeSet<usize>) {
        let mut layers = Vec::new();
        let mut other_binaries = root.clone();
        for (closure, min_bytes) in self.0.iter().filter(|(closure, _)| closure.is_subset(root)) {
            let layer = closure & &other_binaries;
            if layers.len() < MAX_SHARED_LAYER_COUNT
                && count_download_bytes(index, &layer) >= *min_bytes
            {
                other_binaries = &other_binaries - &layer;
                layers.push(layer);
            }
        }
        (layers, other_binaries)
    }
}

fn count_download_bytes(index: &Index, binaries: &BTreeSet<usize>) -> u64 {
    let sizes = binaries
        .iter()
        .map(|binary| index.binaries[*binary].file.size);
    sizes.sum()
}
