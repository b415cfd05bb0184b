//! Chooses the binaries of a build's root, and the order in which dpkg installs them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, anyhow, bail};
use debian_control::lossy::Relation;
use rayon::prelude::*;

use crate::index::{Index, Source};

/// Only a cycle of `Pre-Depends`, which dpkg then refuses, needs more stages.
const MAX_STAGE_COUNT: usize = 32;

/// A dependency with the binaries that satisfy it.
struct Clause<'a> {
    relations: &'a [Relation],
    candidates: Vec<usize>,
}

impl<'a> Clause<'a> {
    fn new(index: &Index, relations: &'a [Relation]) -> Self {
        Self {
            relations,
            candidates: index.list_candidates(relations),
        }
    }

    fn create_missing_error(&self) -> anyhow::Error {
        let relations = Vec::from_iter(self.relations.iter().map(ToString::to_string));
        anyhow!("no binary satisfies {}", relations.join(" | "))
    }
}

/// Both lists have one element for each binary.
pub(crate) struct Resolver<'a> {
    pub index: &'a Index,
    /// `Pre-Depends`, followed by `Depends`.
    clauses: Vec<Vec<Clause<'a>>>,
    /// Symmetric.
    conflicts: Vec<Vec<usize>>,
}

impl<'a> Resolver<'a> {
    pub(crate) fn new(index: &'a Index) -> Self {
        let (clauses, declared_conflicts): (_, Vec<_>) = index
            .binaries
            .par_iter()
            .map(|binary| {
                let relations = binary.pre_depends.iter().chain(&binary.depends);
                (
                    Vec::from_iter(relations.map(|each| Clause::new(index, each))),
                    index.list_candidates(&binary.conflicts),
                )
            })
            .unzip();
        let mut conflicts = declared_conflicts.clone();
        for (binary, others) in declared_conflicts.into_iter().enumerate() {
            others
                .into_iter()
                .for_each(|other| conflicts[other].push(binary));
        }
        Self {
            index,
            clauses,
            conflicts,
        }
    }

    /// Returns `binaries`, the binaries `names`, and all that they depend on.
    pub(crate) fn resolve_closure(
        &self,
        binaries: &BTreeSet<usize>,
        names: &[&str],
    ) -> anyhow::Result<BTreeSet<usize>> {
        let mut search = Search::new(self, &BTreeSet::new(), Vec::new());
        for binary in binaries {
            search.add_binary(*binary)?;
        }
        for name in names {
            search.add_binary(
                self.index
                    .find_binary(name)
                    .with_context(|| format!("the archive has no binary {name}"))?,
            )?;
        }
        search.choose_alternatives()
    }

    /// Returns what `binary` adds to `base`.
    pub(crate) fn resolve_addition(
        &self,
        base: &BTreeSet<usize>,
        binary: usize,
    ) -> anyhow::Result<BTreeSet<usize>> {
        let mut search = Search::new(self, base, Vec::new());
        search.add_binary(binary)?;
        search.choose_alternatives()
    }

    /// Returns what the build of `source` needs besides `base`.
    pub(crate) fn resolve_root(
        &self,
        source: &Source,
        base: &BTreeSet<usize>,
    ) -> anyhow::Result<BTreeSet<usize>> {
        // Like Debian's own builders, take the first alternative even if a later one is installed.
        let clauses = Vec::from_iter(source.build_depends.iter().map(|relations| {
            relations
                .chunks(1)
                .map(|first| Clause::new(self.index, first))
                .find(|clause| !clause.candidates.is_empty())
                .unwrap_or_else(|| Clause::new(self.index, relations))
        }));
        let excluded = self.index.list_candidates(&source.build_conflicts);
        if let Some(binary) = excluded.iter().find(|binary| base.contains(binary)) {
            bail!(
                "Build-Conflicts names {}, which every root has",
                self.index.binaries[*binary].name
            );
        }
        let mut search = Search::new(self, base, excluded);
        for clause in &clauses {
            match clause.candidates[..] {
                [binary] => search.add_binary(binary)?,
                _ => search.open_clauses.push(clause),
            }
        }
        search.choose_alternatives()
    }

    /// Whether `source` or one of its binaries directly depends on one of `targets`.
    pub(crate) fn has_dependency(&self, source: &Source, targets: &BTreeSet<usize>) -> bool {
        let has_target =
            |candidates: &[usize]| candidates.iter().any(|each| targets.contains(each));
        source
            .binaries
            .iter()
            .flat_map(|binary| &self.clauses[*binary])
            .any(|clause| has_target(&clause.candidates))
            || source
                .build_depends
                .iter()
                .any(|relations| has_target(&self.index.list_candidates(relations)))
    }

    /// Returns the groups of `layer` that `Pre-Depends` requires to be configured before the rest is
    /// unpacked, in that order.
    pub(crate) fn list_early_stages(&self, layer: &BTreeSet<usize>) -> Vec<Vec<usize>> {
        // A binary's depth is the largest number of `Pre-Depends` on a path that leads to it.
        let mut depths = BTreeMap::from_iter(layer.iter().map(|binary| (*binary, 0)));
        let mut stack = Vec::from_iter(
            layer
                .iter()
                .copied()
                .filter(|each| !self.index.binaries[*each].pre_depends.is_empty()),
        );
        while let Some(binary) = stack.pop() {
            for (position, clause) in self.clauses[binary].iter().enumerate() {
                let is_pre_dependency = position < self.index.binaries[binary].pre_depends.len();
                let min_depth =
                    (depths[&binary] + usize::from(is_pre_dependency)).min(MAX_STAGE_COUNT);
                if let Some(dependency) = clause.candidates.iter().find(|each| layer.contains(each))
                    && depths[dependency] < min_depth
                {
                    depths.insert(*dependency, min_depth);
                    stack.push(*dependency);
                }
            }
        }
        let mut stages: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (binary, depth) in depths.into_iter().filter(|(_, depth)| *depth > 0) {
            stages.entry(depth).or_default().push(binary);
        }
        stages.into_values().rev().collect()
    }
}

/// Adds every dependency that has one candidate before it chooses among alternatives. It undoes a
/// choice whose own dependencies conflict, but never an earlier one.
struct Search<'a> {
    resolver: &'a Resolver<'a>,
    excluded: Vec<usize>,
    is_installed: Vec<bool>,
    added: Vec<usize>,
    open_clauses: Vec<&'a Clause<'a>>,
}

impl<'a> Search<'a> {
    fn new(resolver: &'a Resolver<'a>, base: &BTreeSet<usize>, excluded: Vec<usize>) -> Self {
        let mut is_installed = vec![false; resolver.clauses.len()];
        base.iter().for_each(|binary| is_installed[*binary] = true);
        Self {
            resolver,
            excluded,
            is_installed,
            added: Vec::new(),
            open_clauses: Vec::new(),
        }
    }

    fn add_binary(&mut self, binary: usize) -> anyhow::Result<()> {
        let get_name = |binary: usize| &self.resolver.index.binaries[binary].name;
        let mut stack = vec![binary];
        while let Some(binary) = stack.pop() {
            if self.is_installed[binary] {
                continue;
            }
            if self.excluded.contains(&binary) {
                bail!(
                    "Build-Conflicts names {}, which the build needs",
                    get_name(binary)
                );
            }
            if let Some(other) = self.resolver.conflicts[binary]
                .iter()
                .find(|other| self.is_installed[**other])
            {
                bail!("{} conflicts with {}", get_name(binary), get_name(*other));
            }
            self.is_installed[binary] = true;
            self.added.push(binary);
            for clause in &self.resolver.clauses[binary] {
                match clause.candidates[..] {
                    [] => {
                        return Err(clause
                            .create_missing_error()
                            .context(get_name(binary).clone()));
                    }
                    [dependency] => stack.push(dependency),
                    _ => self.open_clauses.push(clause),
                }
            }
        }
        Ok(())
    }

    fn choose_alternatives(mut self) -> anyhow::Result<BTreeSet<usize>> {
        let mut position = 0;
        while let Some(&clause) = self.open_clauses.get(position) {
            if !clause
                .candidates
                .iter()
                .any(|each| self.is_installed[*each])
            {
                self.add_first_candidate(clause)?;
            }
            position += 1;
        }
        Ok(self.added.into_iter().collect())
    }

    fn add_first_candidate(&mut self, clause: &Clause<'_>) -> anyhow::Result<()> {
        let added_count = self.added.len();
        let clause_count = self.open_clauses.len();
        let mut first_error = None;
        for candidate in &clause.candidates {
            let Err(error) = self.add_binary(*candidate) else {
                return Ok(());
            };
            first_error.get_or_insert(error);
            for binary in self.added.drain(added_count..) {
                self.is_installed[binary] = false;
            }
            self.open_clauses.truncate(clause_count);
        }
        Err(first_error.unwrap_or_else(|| clause.create_missing_error()))
    }
}
