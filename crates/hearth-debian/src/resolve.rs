//! Chooses the binaries of a build's root, and the order in which dpkg installs them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, anyhow, bail, ensure};
use debian_control::lossy::Relation;
use rayon::prelude::*;

use crate::index::{Alternatives, Index, Source, SuitePriority};

/// Only a cycle of `Pre-Depends`, which dpkg then refuses, needs more stages.
const MAX_STAGE_COUNT: usize = 32;
/// Bounds the depth of a search's recursion.
const MAX_CHOICE_COUNT: u16 = 1000;
/// Bounds the time of a search, which is otherwise exponential in the number of choices.
const MAX_ATTEMPT_COUNT: usize = 100_000;

/// The binaries from which a search chooses.
#[derive(Clone, Copy)]
enum Scope {
    /// Those with [`crate::index::Binary::is_default`].
    Default,
    /// All but those of [`SuitePriority::NotAutomatic`].
    Backports,
    All,
}

/// A dependency with the binaries that satisfy it.
struct Clause<'a> {
    relations: &'a [Relation],
    /// Those of each [`Scope`] precede the others.
    candidates: Vec<usize>,
    default_count: usize,
    backports_count: usize,
}

impl<'a> Clause<'a> {
    fn new(index: &Index, relations: &'a [Relation]) -> Self {
        Self::from_candidates(index, relations, index.list_candidates(relations))
    }

    fn from_candidates(index: &Index, relations: &'a [Relation], candidates: Vec<usize>) -> Self {
        let binaries = candidates.iter().map(|binary| &index.binaries[*binary]);
        Self {
            relations,
            default_count: binaries
                .clone()
                .take_while(|binary| binary.is_default)
                .count(),
            backports_count: binaries
                .take_while(|binary| binary.get_priority() > SuitePriority::NotAutomatic)
                .count(),
            candidates,
        }
    }

    /// Returns a clause that any version of `binary` satisfies, and that prefers `binary` itself.
    fn from_binary(index: &Index, binary: usize) -> Self {
        let other_versions = index.list_versions(binary).filter(|other| *other != binary);
        let candidates = std::iter::once(binary).chain(other_versions).collect();
        Self::from_candidates(index, &[], candidates)
    }

    /// Like Debian's own builders, it takes the first alternative even if a later one is installed.
    fn from_build_dependency(index: &Index, relations: &'a [Relation]) -> Self {
        let alternatives = relations.chunks(1).map(|first| Self::new(index, first));
        alternatives
            .filter(|clause| !clause.candidates.is_empty())
            .min_by_key(|clause| clause.default_count == 0)
            .unwrap_or_else(|| Self::new(index, relations))
    }

    fn get_candidates(&self, scope: Scope) -> &[usize] {
        match scope {
            Scope::Default => &self.candidates[..self.default_count],
            Scope::Backports => &self.candidates[..self.backports_count],
            Scope::All => &self.candidates,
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
    /// Symmetric. It includes the binary's other versions.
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
                    Vec::from_iter(relations.map(|relations| Clause::new(index, relations))),
                    index.list_candidates(&binary.conflicts),
                )
            })
            .unzip();
        let mut conflicts = declared_conflicts.clone();
        for (binary, others) in declared_conflicts.into_iter().enumerate() {
            for other in others {
                conflicts[other].push(binary);
            }
            conflicts[binary].extend(index.list_versions(binary).filter(|other| *other != binary));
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
        let mut binaries = Vec::from_iter(binaries.iter().copied());
        for name in names {
            let binary = self.index.find_binary(name);
            binaries.push(binary.with_context(|| format!("the archive has no binary {name}"))?);
        }
        let create_clause = |binary| Clause::from_binary(self.index, binary);
        let clauses = Vec::from_iter(binaries.into_iter().map(create_clause));
        self.resolve_clauses(&BTreeSet::new(), &clauses, &[])
    }

    /// Returns the default binaries that `binary` adds to `base`.
    pub(crate) fn resolve_addition(
        &self,
        base: &BTreeSet<usize>,
        binary: usize,
    ) -> anyhow::Result<BTreeSet<usize>> {
        let clause = Clause::from_binary(self.index, binary);
        Search::new(self, Scope::Default, &[]).satisfy_clauses(base, [&clause])
    }

    /// Returns what the build of `source` needs besides `base`. That may include a backport of a
    /// binary of `base`.
    pub(crate) fn resolve_root(
        &self,
        source: &Source,
        extra_dependencies: &[Alternatives],
        base: &BTreeSet<usize>,
    ) -> anyhow::Result<BTreeSet<usize>> {
        let create_clause = |relations| {
            Clause::from_build_dependency(self.index, Alternatives::as_slice(relations))
        };
        let dependencies = source.build_depends.iter().chain(extra_dependencies);
        let clauses = Vec::from_iter(dependencies.map(create_clause));
        let excluded = self.index.list_candidates(&source.build_conflicts);
        let has_only_excluded_versions = |binary: usize| {
            let mut versions = self.index.list_versions(binary);
            base.contains(&binary) && versions.all(|version| excluded.contains(&version))
        };
        if let Some(binary) = excluded
            .iter()
            .find(|binary| has_only_excluded_versions(**binary))
        {
            bail!(
                "Build-Conflicts names {}, which every root has",
                self.index.binaries[*binary].name
            );
        }
        self.resolve_clauses(base, &clauses, &excluded)
    }

    /// Uses a binary of a `NotAutomatic` suite only if the default binaries give no solution, so
    /// adding such a suite changes no root that was resolvable.
    fn resolve_clauses(
        &self,
        base: &BTreeSet<usize>,
        clauses: &[Clause<'_>],
        excluded: &[usize],
    ) -> anyhow::Result<BTreeSet<usize>> {
        if !excluded.iter().any(|binary| base.contains(binary))
            && let Ok(root) =
                Search::new(self, Scope::Default, excluded).satisfy_clauses(base, clauses)
        {
            return Ok(root);
        }
        let create_clause = |binary: &usize| Clause::from_binary(self.index, *binary);
        let base_clauses = Vec::from_iter(base.iter().map(create_clause));
        let search_scope = |scope| {
            let clauses = base_clauses.iter().chain(clauses);
            Search::new(self, scope, excluded).satisfy_clauses(&BTreeSet::new(), clauses)
        };
        let root = search_scope(Scope::Backports).or_else(|_| search_scope(Scope::All))?;
        Ok(&root - base)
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

/// Why a search failed.
struct Conflict {
    error: anyhow::Error,
    /// The numbers of the choices without which the failure would not occur. 0 is no choice.
    choices: BTreeSet<u16>,
}

impl From<anyhow::Error> for Conflict {
    fn from(error: anyhow::Error) -> Self {
        Self {
            error,
            choices: BTreeSet::new(),
        }
    }
}

/// Adds every dependency that has one candidate before it chooses among alternatives. After a
/// conflict, it returns to the latest choice that caused it (conflict-directed backjumping).
struct Search<'a> {
    resolver: &'a Resolver<'a>,
    scope: Scope,
    excluded: &'a [usize],
    /// For each installed binary, the number of the choice that added it.
    choices: Vec<Option<u16>>,
    added: Vec<usize>,
    /// Each with the number of the choice that made it necessary.
    open_clauses: Vec<(&'a Clause<'a>, u16)>,
    attempt_count: usize,
}

impl<'a> Search<'a> {
    fn new(resolver: &'a Resolver<'a>, scope: Scope, excluded: &'a [usize]) -> Self {
        Self {
            resolver,
            scope,
            excluded,
            choices: vec![None; resolver.clauses.len()],
            added: Vec::new(),
            open_clauses: Vec::new(),
            attempt_count: 0,
        }
    }

    /// Returns the binaries besides `installed` that satisfy `clauses`.
    fn satisfy_clauses(
        mut self,
        installed: &BTreeSet<usize>,
        clauses: impl IntoIterator<Item = &'a Clause<'a>>,
    ) -> anyhow::Result<BTreeSet<usize>> {
        for binary in installed {
            self.choices[*binary] = Some(0);
        }
        for clause in clauses {
            match *clause.get_candidates(self.scope) {
                [binary] => self
                    .add_binary(binary, 0)
                    .map_err(|conflict| conflict.error)?,
                _ => self.open_clauses.push((clause, 0)),
            }
        }
        let result = self.choose_alternatives(0, 1);
        ensure!(
            self.attempt_count <= MAX_ATTEMPT_COUNT,
            "the resolver has found no solution within its limit of {MAX_ATTEMPT_COUNT} attempts"
        );
        result.map_err(|conflict| conflict.error)?;
        Ok(self.added.into_iter().collect())
    }

    fn add_binary(&mut self, binary: usize, choice: u16) -> Result<(), Conflict> {
        let get_name = |binary: usize| &self.resolver.index.binaries[binary].name;
        let mut stack = vec![binary];
        while let Some(binary) = stack.pop() {
            if self.choices[binary].is_some() {
                continue;
            }
            if self.excluded.contains(&binary) {
                let name = get_name(binary);
                return Err(anyhow!("Build-Conflicts names {name}, which the build needs").into());
            }
            let conflicts = self.resolver.conflicts[binary].iter();
            let installed_conflicts =
                conflicts.filter_map(|other| Some((self.choices[*other]?, *other)));
            if let Some((other_choice, other)) = installed_conflicts.min() {
                return Err(Conflict {
                    error: anyhow!("{} conflicts with {}", get_name(binary), get_name(other)),
                    choices: BTreeSet::from([other_choice]),
                });
            }
            self.choices[binary] = Some(choice);
            self.added.push(binary);
            for clause in &self.resolver.clauses[binary] {
                match *clause.get_candidates(self.scope) {
                    [] => {
                        let error = clause.create_missing_error();
                        return Err(error.context(get_name(binary).clone()).into());
                    }
                    [dependency] => stack.push(dependency),
                    _ => self.open_clauses.push((clause, choice)),
                }
            }
        }
        Ok(())
    }

    /// Satisfies the open clauses from `start_position` on. The next choice has the number `choice`.
    fn choose_alternatives(&mut self, start_position: usize, choice: u16) -> Result<(), Conflict> {
        let is_satisfied = |clause: &Clause<'_>| {
            let mut candidates = clause.candidates.iter();
            candidates.any(|binary| self.choices[*binary].is_some())
        };
        let Some(position) = (start_position..self.open_clauses.len())
            .find(|position| !is_satisfied(self.open_clauses[*position].0))
        else {
            return Ok(());
        };
        if choice > MAX_CHOICE_COUNT {
            return Err(
                anyhow!("it needs more than {MAX_CHOICE_COUNT} choices of alternatives").into(),
            );
        }
        let (clause, clause_choice) = self.open_clauses[position];
        let added_count = self.added.len();
        let clause_count = self.open_clauses.len();
        let mut choices = BTreeSet::from([clause_choice]);
        let mut first_error = None;
        for candidate in clause.get_candidates(self.scope) {
            self.attempt_count += 1;
            let (mut conflict, is_caused_by_choice) = match self.add_binary(*candidate, choice) {
                Err(conflict) => (conflict, true),
                Ok(()) => match self.choose_alternatives(position + 1, choice + 1) {
                    Ok(()) => return Ok(()),
                    Err(conflict) => {
                        let is_caused_by_choice = conflict.choices.contains(&choice);
                        (conflict, is_caused_by_choice)
                    }
                },
            };
            for binary in self.added.drain(added_count..) {
                self.choices[binary] = None;
            }
            self.open_clauses.truncate(clause_count);
            if !is_caused_by_choice || self.attempt_count > MAX_ATTEMPT_COUNT {
                return Err(conflict);
            }
            conflict.choices.remove(&choice);
            choices.append(&mut conflict.choices);
            first_error.get_or_insert(conflict.error);
        }
        let error = first_error.unwrap_or_else(|| clause.create_missing_error());
        Err(Conflict { error, choices })
    }
}
