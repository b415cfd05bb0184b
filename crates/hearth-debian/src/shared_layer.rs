//! The part of a root that many sources have in common, such as a compiler with its libraries.
//!
//! It is a layer of its own, so a builder composes and stores it once. The choice depends on the
//! archive alone, and not on which sources are imported. `journal/root-layers.md` has the figures.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};

use rayon::prelude::*;

use crate::resolve::Resolver;

/// How many of the archive's sources must name a build dependency for its closure to be shared.
pub(crate) const MIN_DEPENDENT_COUNT: usize = 200;
/// A smaller closure saves less than a further layer costs to compose and to mount.
pub(crate) const MIN_DOWNLOAD_BYTES: u64 = 4 << 20;

/// The closures of the common build dependencies, without the base. The largest comes first.
pub(crate) struct SharedLayers(Vec<BTreeSet<usize>>);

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
            .map(|closure| {
                let sizes = closure.iter().map(|each| index.binaries[*each].file.size);
                (Reverse(sizes.sum::<u64>()), closure)
            })
            .filter(|(Reverse(size), _)| *size >= MIN_DOWNLOAD_BYTES)
            .collect();
        closures.sort();
        Self(closures.into_iter().map(|(_, closure)| closure).collect())
    }

    /// Returns the largest closure that `root` contains.
    pub(crate) fn find_largest(&self, root: &BTreeSet<usize>) -> Option<&BTreeSet<usize>> {
        self.0.iter().find(|closure| closure.is_subset(root))
    }
}
