//! Finds the derivations in which a release differs from its parent, in bounded steps whose number
//! depends on the difference and not on the size of the release.
//!
//! A plan writes no row, and reads only objects and the rows of the channel's applied releases. So
//! it is not stored: a restarted node computes it again.

use std::ops::Range;

use foldhash::HashMap;
use hearth_core::{DerivationId, ObjectId, Release, TrieDifference, TrieLink, TriePath};
use hearth_store::{Key, Store, StoreError};

use crate::graph::check_output;
use crate::members::PackageSummary;
use crate::slice_budget::{SliceBudget, Step};
use crate::tables::DependentsKey;
use crate::{Channel, Derivation, GraphError, State};

/// An error names only the first package of a longer cycle.
const MAX_LISTED_CYCLE_LENGTH: usize = 1_000;

#[derive(Debug, thiserror::Error)]
pub(crate) enum PlanError {
    #[error(transparent)]
    Invalid(#[from] GraphError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// A path whose package is new, or depends on one that is.
pub(crate) struct Member {
    pub(crate) path: TriePath,
    pub(crate) id: DerivationId,
    /// Unresolved.
    pub(crate) derivation: Derivation,
}

#[derive(Clone, Copy, PartialEq)]
enum SortMark {
    Unvisited,
    OnStack,
    Sorted(DerivationId),
}

/// A package without its recipe, of which 200,000 would take much memory.
struct AffectedPackage {
    path: TriePath,
    id: ObjectId,
    recipe: ObjectId,
    /// Its part of [`ReleasePlan::dependency_paths`].
    dependency_range: Range<usize>,
    has_named_input: bool,
    /// False while only its metadata is known to differ from the parent's.
    is_invalidated: bool,
    previous_derivation: Option<DerivationId>,
    mark: SortMark,
}

#[derive(Clone, Copy)]
enum PathState {
    /// The index in [`ReleasePlan::packages`].
    Affected(u32),
    Unchanged(DerivationId),
    Removed,
}

#[derive(Default)]
pub(crate) struct ReleasePlan {
    new_packages: TrieDifference,
    old_packages: TrieDifference,
    packages: Vec<AffectedPackage>,
    dependency_paths: Vec<TriePath>,
    paths: HashMap<TriePath, PathState>,
    /// The invalidated paths whose dependents have not been read.
    invalidated_paths: Vec<TriePath>,
    /// The invalidated path whose dependents are being visited, with the remaining ones.
    current_dependents: Option<(TriePath, std::vec::IntoIter<TriePath>)>,
    /// The packages of a depth-first search, each with the index of its next dependency path.
    sort_stack: Vec<(u32, usize)>,
    next_root_index: u32,
    /// The indexes of `packages`, dependencies first.
    order: Vec<u32>,
    pub(crate) removed_paths: Vec<TriePath>,
    /// The dependents that the new packages add to each path.
    pub(crate) dependents: Vec<(TriePath, Vec<TriePath>)>,
    dependent_indexes: HashMap<TriePath, usize>,
    /// Dependencies first.
    pub(crate) added_ids: Vec<DerivationId>,
    pub(crate) removed_ids: Vec<DerivationId>,
}

/// What a step reads.
pub(crate) struct PlanInputs<'a, S> {
    pub(crate) state: &'a State<S>,
    pub(crate) channel: &'a Channel,
    pub(crate) release: &'a Release,
}

impl ReleasePlan {
    /// Starts to compare `release` with the latest valid release of `channel`.
    pub(crate) fn new(channel: &Channel, release: &Release) -> Self {
        let (parent_format, parent_root) = channel.valid_trie;
        let can_share = (parent_format, channel.valid_domain) == (release.format, release.domain);
        let shared_root = if can_share {
            parent_root
        } else {
            TrieLink::Empty
        };
        Self {
            new_packages: TrieDifference::new(shared_root, release.root),
            old_packages: TrieDifference::new(release.root, parent_root),
            ..Self::default()
        }
    }

    /// Takes steps until `budget` is exhausted. Returns whether the plan is complete.
    pub(crate) fn run_steps(
        &mut self,
        inputs: &PlanInputs<'_, impl Store>,
        budget: &mut SliceBudget,
    ) -> Result<bool, PlanError> {
        while !budget.is_exhausted() {
            if !self.new_packages.is_finished() {
                self.visit_new_link(inputs, budget)?;
            } else if !self.old_packages.is_finished() {
                self.visit_old_link(inputs, budget)?;
            } else if let Some((path, dependents)) = &mut self.current_dependents
                && let Some(dependent) = dependents.next()
            {
                let path = *path;
                self.invalidate_dependent(inputs, path, dependent, budget)?;
            } else if let Some(path) = self.invalidated_paths.pop() {
                budget.charge_step(Step::ReadRow);
                let row =
                    DependentsKey(inputs.channel.index, path).read_row(&inputs.state.store)?;
                self.current_dependents = Some((path, row.unwrap_or_default().into_iter()));
            } else if self.order.len() < self.packages.len() {
                self.advance_sort(inputs, budget)?;
            } else {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn count_members(&self) -> usize {
        self.order.len()
    }

    /// Returns the member at `ordinal` of a complete plan. Its dependencies have smaller ordinals.
    pub(crate) fn create_member(
        &self,
        release: &Release,
        ordinal: usize,
    ) -> (Member, PackageSummary) {
        let package = &self.packages[self.order[ordinal] as usize];
        let dependencies = self.list_dependency_ids(package);
        let summary = PackageSummary {
            recipe: package.recipe,
            dependencies: self.dependency_paths[package.dependency_range.clone()].to_vec(),
            has_named_input: package.has_named_input,
        };
        let member = Member {
            path: package.path,
            id: self.get_derivation_id(&package.path),
            derivation: Derivation::new(release.format, package.id, package.recipe, dependencies),
        };
        (member, summary)
    }

    fn get_derivation_id(&self, path: &TriePath) -> DerivationId {
        match self.paths[path] {
            PathState::Unchanged(id) => id,
            PathState::Affected(index)
                if let SortMark::Sorted(id) = self.packages[index as usize].mark =>
            {
                id
            }
            _ => unreachable!("a package is sorted after its dependencies"),
        }
    }

    fn list_dependency_ids(&self, package: &AffectedPackage) -> Vec<DerivationId> {
        self.dependency_paths[package.dependency_range.clone()]
            .iter()
            .map(|path| self.get_derivation_id(path))
            .collect()
    }

    fn push_package(
        &mut self,
        (path, id): (TriePath, ObjectId),
        summary: PackageSummary,
        previous_derivation: Option<DerivationId>,
    ) {
        let start = self.dependency_paths.len();
        self.dependency_paths.extend(summary.dependencies);
        self.paths
            .insert(path, PathState::Affected(self.packages.len() as u32));
        self.packages.push(AffectedPackage {
            path,
            id,
            recipe: summary.recipe,
            dependency_range: start..self.dependency_paths.len(),
            has_named_input: summary.has_named_input,
            is_invalidated: true,
            previous_derivation,
            mark: SortMark::Unvisited,
        });
    }

    fn visit_new_link(
        &mut self,
        inputs: &PlanInputs<'_, impl Store>,
        budget: &mut SliceBudget,
    ) -> Result<(), PlanError> {
        budget.charge_step(Step::ReadRow);
        let visited = inputs
            .state
            .read_trie(|objects| self.new_packages.visit_link(objects))?;
        let Some((leaf, package)) = visited.map_err(GraphError::from)? else {
            return Ok(());
        };
        budget.charge_step(Step::DecodePackage(&package));
        if !inputs.release.can_hold(&package.recipe) {
            return Err(GraphError::MixedFormats(package.recipe.name.clone()).into());
        }
        let summary = PackageSummary::new(&package);
        for dependency in &summary.dependencies {
            let index = *self
                .dependent_indexes
                .entry(*dependency)
                .or_insert_with(|| {
                    self.dependents.push((*dependency, Vec::new()));
                    self.dependents.len() - 1
                });
            self.dependents[index].1.push(leaf.0);
        }
        self.push_package(leaf, summary, None);
        Ok(())
    }

    fn visit_old_link(
        &mut self,
        inputs: &PlanInputs<'_, impl Store>,
        budget: &mut SliceBudget,
    ) -> Result<(), PlanError> {
        budget.charge_step(Step::ReadRow);
        let visited = inputs
            .state
            .read_trie(|objects| self.old_packages.visit_link(objects))?;
        let Some(((path, _), package)) = visited.map_err(GraphError::from)? else {
            return Ok(());
        };
        budget.charge_step(Step::DecodePackage(&package));
        let (_, previous_id) = inputs.state.require_applied_member(inputs.channel, path)?;
        if let PathState::Affected(index) = *self.paths.entry(path).or_insert(PathState::Removed) {
            let affected = &mut self.packages[index as usize];
            affected.previous_derivation = Some(previous_id);
            affected.is_invalidated = affected.recipe != package.recipe.compute_id();
            self.invalidated_paths
                .extend(affected.is_invalidated.then_some(path));
        } else {
            self.removed_paths.push(path);
            self.removed_ids.push(previous_id);
            self.invalidated_paths.push(path);
        }
        Ok(())
    }

    /// `dependent` has depended on `path` in some release of the channel. The edges that this release
    /// adds have no effect, so the result is the same after they are stored.
    fn invalidate_dependent(
        &mut self,
        inputs: &PlanInputs<'_, impl Store>,
        path: TriePath,
        dependent: TriePath,
        budget: &mut SliceBudget,
    ) -> Result<(), StoreError> {
        budget.charge_step(Step::VisitEdge);
        match self.paths.get(&dependent) {
            Some(&PathState::Affected(index)) => {
                let package = &mut self.packages[index as usize];
                if !package.is_invalidated
                    && self.dependency_paths[package.dependency_range.clone()].contains(&path)
                {
                    package.is_invalidated = true;
                    self.invalidated_paths.push(dependent);
                }
            }
            Some(_) => {}
            None => {
                budget.charge_step(Step::ReadRow);
                let member = inputs
                    .state
                    .summarize_applied_member(inputs.channel, dependent)?;
                if let Some(((id, previous_id), summary)) = member
                    && summary.dependencies.contains(&path)
                {
                    budget.charge_step(Step::ReadRow);
                    self.push_package((dependent, id), summary, Some(previous_id));
                    self.invalidated_paths.push(dependent);
                }
            }
        }
        Ok(())
    }

    /// Follows one edge of the depth-first search, or finishes the package on top of its stack.
    fn advance_sort(
        &mut self,
        inputs: &PlanInputs<'_, impl Store>,
        budget: &mut SliceBudget,
    ) -> Result<(), PlanError> {
        budget.charge_step(Step::VisitEdge);
        let Some((index, path_index)) = self.sort_stack.last_mut() else {
            self.next_root_index += 1;
            return self.enter_package(inputs.state, self.next_root_index - 1);
        };
        let index = *index;
        let package = &self.packages[index as usize];
        if *path_index == package.dependency_range.end {
            self.sort_stack.pop();
            return self.finish_package(inputs, index, budget);
        }
        let path = self.dependency_paths[*path_index];
        let input_index = *path_index - package.dependency_range.start;
        *path_index += 1;
        match self.paths.get(&path) {
            Some(&PathState::Affected(target)) => return self.enter_package(inputs.state, target),
            Some(PathState::Unchanged(_)) => return Ok(()),
            Some(PathState::Removed) => {}
            None => {
                budget.charge_step(Step::ReadRow);
                if let Some((_, id)) = inputs.state.read_applied_member(inputs.channel, path)? {
                    self.paths.insert(path, PathState::Unchanged(id));
                    return Ok(());
                }
            }
        }
        let recipe = &inputs.state.get_package(&package.id)?.recipe;
        let recipe_inputs = Vec::from_iter(recipe.dependencies.keys());
        Err(PlanError::Invalid(GraphError::UnknownDependency {
            package: recipe.name.clone(),
            dependency: recipe_inputs[input_index].package.clone(),
        }))
    }

    fn enter_package(&mut self, state: &State<impl Store>, index: u32) -> Result<(), PlanError> {
        let package = &mut self.packages[index as usize];
        match package.mark {
            SortMark::Sorted(_) => {}
            SortMark::Unvisited => {
                package.mark = SortMark::OnStack;
                self.sort_stack
                    .push((index, package.dependency_range.start));
            }
            SortMark::OnStack => return Err(self.describe_cycle(state, index)?.into()),
        }
        Ok(())
    }

    fn describe_cycle(
        &self,
        state: &State<impl Store>,
        first_index: u32,
    ) -> Result<GraphError, StoreError> {
        let get_name = |index: u32| {
            let package = state.get_package(&self.packages[index as usize].id)?;
            Ok(package.recipe.name.clone())
        };
        let cycle = self
            .sort_stack
            .iter()
            .map(|(index, _)| *index)
            .skip_while(|index| *index != first_index);
        let length = cycle.clone().count();
        if length > MAX_LISTED_CYCLE_LENGTH {
            let package = get_name(first_index)?;
            return Ok(GraphError::LongCycle { package, length });
        }
        cycle
            .map(get_name)
            .collect::<Result<_, _>>()
            .map(GraphError::Cycle)
    }

    fn finish_package(
        &mut self,
        inputs: &PlanInputs<'_, impl Store>,
        index: u32,
        budget: &mut SliceBudget,
    ) -> Result<(), PlanError> {
        let package = &self.packages[index as usize];
        if package.has_named_input {
            self.check_named_inputs(inputs, package, budget)?;
        }
        let id = DerivationId::new(&package.recipe, &self.list_dependency_ids(package));
        if package.previous_derivation != Some(id) {
            self.added_ids.push(id);
            self.removed_ids.extend(package.previous_derivation);
        }
        self.packages[index as usize].mark = SortMark::Sorted(id);
        self.order.push(index);
        Ok(())
    }

    /// Every dependency of `package` is known to be in the release.
    fn check_named_inputs(
        &self,
        PlanInputs { state, channel, .. }: &PlanInputs<'_, impl Store>,
        package: &AffectedPackage,
        budget: &mut SliceBudget,
    ) -> Result<(), PlanError> {
        let recipe = &state.get_package(&package.id)?.recipe;
        let paths = &self.dependency_paths[package.dependency_range.clone()];
        let recipe_inputs = recipe.dependencies.keys().zip(paths);
        for (input, path) in recipe_inputs.filter(|(input, _)| !input.output.is_default()) {
            let id = match self.paths[path] {
                PathState::Affected(index) => self.packages[index as usize].id,
                _ => state.require_applied_member(channel, *path)?.0,
            };
            let dependency = state.get_package(&id)?;
            budget.charge_step(Step::DecodePackage(&dependency));
            check_output(recipe, input, &dependency.recipe)?;
        }
        Ok(())
    }
}
