//! Applies a channel's logged releases in order, one bounded slice for each leaf.
//!
//! Other entries lie between the slices, so the tracker is consistent after each: a derivation is
//! tracked after its dependencies, and released before them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{ChannelName, DerivationId, Release, TriePath};
use hearth_store::{Key, Store, StoreError};

use crate::derivation::Evaluations;
use crate::members::PackageSummary;
use crate::release_plan::{Member, PlanError, PlanInputs, ReleasePlan};
use crate::slice_budget::{SliceBudget, Step};
use crate::tables::{ChannelIndex, DependentsKey, DerivationKey, ReleaseKey, RemovedKey};
use crate::{DerivationUse, Event, LoggedRelease, Phase, State};

/// The progress of the first release of a channel that is not applied.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReleaseStage {
    /// The difference from the parent is being computed and validated.
    Planning { slice_count: u32 },
    /// The plan's members, removed paths and dependents are being written, in that order.
    Writing {
        step_count: u32,
        removed_chunk_count: u32,
    },
    /// The derivations that only earlier releases hold are being closed.
    Closing,
}

impl ReleaseStage {
    pub(crate) const INITIAL: Self = Self::Planning { slice_count: 0 };
}

/// One leaf's work on a release.
struct Slice<'a> {
    channel_index: ChannelIndex,
    release: &'a Release,
    budget: SliceBudget,
    /// The next row of [`RemovedKey`].
    unfinished_removals: Vec<(DerivationId, u64)>,
}

impl<S: Store> State<S> {
    /// Returns the channels that need a `ReleaseSlice` entry, each with its stage.
    pub fn list_pending_channels(&self) -> impl Iterator<Item = (&ChannelName, ReleaseStage)> {
        self.channels
            .iter()
            .filter(|(_, channel)| channel.has_pending_release())
            .map(|(name, channel)| (name, channel.stage))
    }

    fn read_pending_release(
        &self,
        name: &ChannelName,
    ) -> Result<Option<LoggedRelease>, StoreError> {
        self.channels
            .get(name)
            .filter(|channel| channel.has_pending_release())
            .map(|channel| {
                ReleaseKey(channel.index, channel.applied_sequence + 1).require_row(&self.store)
            })
            .transpose()
    }

    fn run_plan(
        &self,
        plan: &mut ReleasePlan,
        release: &Release,
        budget: &mut SliceBudget,
    ) -> Result<bool, PlanError> {
        let channel = &self.channels[&release.channel];
        plan.run_steps(
            &PlanInputs {
                state: self,
                channel,
                release,
            },
            budget,
        )
    }

    /// Repeats the steps that the pending release of the channel `name` had taken in its plan.
    pub(crate) fn restore_plan(&self, name: &ChannelName) -> Result<ReleasePlan, StoreError> {
        let logged = self.read_pending_release(name)?;
        let Some(LoggedRelease {
            release,
            error: None,
            ..
        }) = logged
        else {
            return Ok(ReleasePlan::default());
        };
        let channel = &self.channels[name];
        let mut plan = ReleasePlan::new(channel, &release);
        let mut run_slice = |mut budget| match self.run_plan(&mut plan, &release, &mut budget) {
            Ok(_) => Ok(()),
            Err(PlanError::Store(error)) => Err(error),
            Err(error) => Err(StoreError::Corrupt(format!(
                "release {} of {name} has become invalid: {error}",
                release.sequence
            ))),
        };
        match channel.stage {
            ReleaseStage::Planning { slice_count } => {
                (0..slice_count).try_for_each(|_| run_slice(SliceBudget::LIMITED))?;
            }
            ReleaseStage::Writing { step_count, .. } => {
                run_slice(SliceBudget::UNLIMITED)?;
                for _ in plan.count_members() + plan.removed_paths.len()..step_count as usize {
                    plan.dependents.pop();
                }
            }
            ReleaseStage::Closing => run_slice(SliceBudget::UNLIMITED)?,
        }
        Ok(plan)
    }

    /// Continues the first release of the channel `name` that is not applied, if there is one.
    pub(crate) fn apply_release_slice(&mut self, name: &ChannelName) -> Result<(), StoreError> {
        let Some(mut logged) = self.read_pending_release(name)? else {
            return Ok(());
        };
        let release = logged.release.clone();
        let channel = &self.channels[name];
        let mut plan = self
            .plans
            .remove(name)
            .unwrap_or_else(|| ReleasePlan::new(channel, &release));
        let mut stage = channel.stage;
        let mut slice = Slice {
            channel_index: channel.index,
            release: &release,
            budget: self.create_slice_budget(),
            unfinished_removals: Vec::new(),
        };
        let row_key = ReleaseKey(channel.index, release.sequence);
        if let ReleaseStage::Planning { slice_count } = &mut stage {
            *slice_count += 1;
            let is_complete = match self.run_plan(&mut plan, &release, &mut slice.budget) {
                Ok(is_complete) => is_complete,
                Err(PlanError::Store(error)) => return Err(error),
                Err(PlanError::Invalid(error)) => {
                    logged.error = Some(error.to_string());
                    logged.package_count = 0;
                    plan = ReleasePlan::default();
                    true
                }
            };
            if is_complete {
                logged.added_count = plan.added_ids.len() as u32;
                row_key.write_row(&mut self.store, &logged);
                stage = ReleaseStage::Writing {
                    step_count: 0,
                    removed_chunk_count: 0,
                };
            }
        }
        if let ReleaseStage::Writing {
            step_count,
            removed_chunk_count,
        } = &mut stage
        {
            let is_complete = self.write_plan(&mut slice, &mut plan, step_count)?;
            if !slice.unfinished_removals.is_empty() {
                RemovedKey(slice.channel_index, release.sequence, *removed_chunk_count)
                    .write_row(&mut self.store, &slice.unfinished_removals);
                *removed_chunk_count += 1;
            }
            if is_complete && self.keeps_replaced_uses(&release) {
                self.finish_release(logged, plan);
                return Ok(());
            } else if is_complete {
                stage = ReleaseStage::Closing;
            }
        }
        if stage == ReleaseStage::Closing && self.end_replaced_uses(&mut slice)? {
            self.finish_release(logged, plan);
        } else {
            self.update_channel(name, |channel| channel.stage = stage);
            self.plans.insert(name.clone(), plan);
        }
        Ok(())
    }

    fn finish_release(&mut self, mut logged: LoggedRelease, plan: ReleasePlan) {
        logged.is_applied = true;
        let release = &logged.release;
        ReleaseKey(self.channels[&release.channel].index, release.sequence)
            .write_row(&mut self.store, &logged);
        self.update_channel(&release.channel, |channel| {
            channel.applied_sequence = release.sequence;
            channel.stage = ReleaseStage::INITIAL;
            if logged.error.is_none() {
                channel.valid_trie = release.get_trie();
                channel.valid_domain = release.domain;
            }
        });
        self.events.push(Event::Release {
            channel: release.channel.clone(),
            sequence: release.sequence,
            added: plan.added_ids,
            removed: plan.removed_ids,
        });
    }

    /// Continues after `step_count` steps. Returns whether the whole plan is written.
    fn write_plan(
        &mut self,
        slice: &mut Slice<'_>,
        plan: &mut ReleasePlan,
        step_count: &mut u32,
    ) -> Result<bool, StoreError> {
        while !slice.budget.is_exhausted() {
            let index = *step_count as usize;
            if index < plan.count_members() {
                self.write_member(slice, plan.create_member(slice.release, index), *step_count)?;
            } else if let Some(&path) = plan.removed_paths.get(index - plan.count_members()) {
                if let Some(id) = self.replace_member(slice.release, path, None)? {
                    self.end_current_use(slice, id)?;
                }
            } else if let Some((path, dependents)) = plan.dependents.pop() {
                self.add_dependents(slice, path, dependents)?;
            } else {
                return Ok(true);
            }
            *step_count += 1;
        }
        Ok(false)
    }

    fn write_member(
        &mut self,
        slice: &mut Slice<'_>,
        (member, summary): (Member, PackageSummary),
        ordinal: u32,
    ) -> Result<(), StoreError> {
        let dependency_count = member.derivation.dependencies.len();
        slice
            .budget
            .charge_step(Step::WriteDerivation { dependency_count });
        let package = member.derivation.package;
        let previous_id = self.replace_member(
            slice.release,
            member.path,
            Some(((package, member.id), summary)),
        )?;
        if previous_id == Some(member.id) {
            self.update_current_use(slice.release, &member.id, |usage| usage.package = package)?;
            return Ok(());
        }
        self.add_use(slice.release, member, ordinal)?;
        previous_id.map_or(Ok(()), |id| self.end_current_use(slice, id))
    }

    fn add_dependents(
        &mut self,
        slice: &mut Slice<'_>,
        path: TriePath,
        mut dependents: Vec<TriePath>,
    ) -> Result<(), StoreError> {
        let key = DependentsKey(slice.channel_index, path);
        let known = key.read_row(&self.store)?.unwrap_or_default();
        let dependent_count = known.len() + dependents.len();
        slice
            .budget
            .charge_step(Step::WriteDependents { dependent_count });
        if dependents
            .iter()
            .any(|dependent| known.binary_search(dependent).is_err())
        {
            dependents.extend(known);
            dependents.sort();
            dependents.dedup();
            key.write_row(&mut self.store, &dependents);
        }
        Ok(())
    }

    fn add_use(
        &mut self,
        release: &Release,
        member: Member,
        ordinal: u32,
    ) -> Result<(), StoreError> {
        let id = member.id;
        let mut uses = self.get_uses(&id).to_vec();
        uses.push(DerivationUse {
            channel: release.channel.clone(),
            package: member.derivation.package,
            first_sequence: release.sequence,
            last_sequence: None,
            ordinal,
        });
        let stored = match self.tracker.get_derivation(&id) {
            Some(derivation) => Some(derivation.clone()),
            None => DerivationKey(id).read_row(&self.store)?,
        };
        if let (None, Some(domain)) = (&stored, release.domain) {
            self.count_build(domain, &member)?;
        }
        let mut derivation = stored.unwrap_or_else(|| Arc::new(member.derivation));
        let was_final = derivation.phase == Phase::Final;
        // A change of a lagging row must reach its dependents, so only the queue makes it.
        let may_lag = self.has_deferred_updates() && self.tracker.get_derivation(&id).is_some();
        if !was_final && !may_lag {
            derivation = Arc::new(self.evaluate_derivation(&derivation, &Evaluations::new())?);
        }
        if !derivation.outputs.is_empty() {
            self.events.push(Event::OutputsReused(id));
        }
        if was_final && !derivation.is_counted_as_local_build() {
            return Ok(());
        }
        self.write_derivation(id, derivation, uses)
    }

    /// Records that the release of `slice` no longer holds `id`.
    fn end_current_use(
        &mut self,
        slice: &mut Slice<'_>,
        id: DerivationId,
    ) -> Result<(), StoreError> {
        slice.budget.charge_step(Step::WriteDerivation {
            dependency_count: 0,
        });
        let release = slice.release;
        let is_tracked = self.update_current_use(release, &id, |usage| {
            usage.last_sequence = Some(release.sequence - 1);
            slice.unfinished_removals.push((id, usage.first_sequence));
        })?;
        if !is_tracked && self.read_derivation(&id)?.is_counted_as_local_build() {
            self.count_local_builds(&release.channel, release.sequence, -1)?;
        }
        Ok(())
    }

    /// Updates the use of `id` by the channel of `release`. Returns whether `id` is tracked.
    fn update_current_use(
        &mut self,
        release: &Release,
        id: &DerivationId,
        update: impl FnOnce(&mut DerivationUse),
    ) -> Result<bool, StoreError> {
        let mut uses = self.get_uses(id).to_vec();
        let is_current = |usage: &&mut DerivationUse| {
            usage.channel == release.channel && usage.last_sequence.is_none()
        };
        let Some(current) = uses.iter_mut().find(is_current) else {
            return Ok(false);
        };
        update(current);
        self.write_derivation(*id, self.read_derivation(id)?, uses)?;
        Ok(true)
    }

    /// What only earlier releases hold stays tracked, unless `release` supersedes them or none of it
    /// is still being built.
    fn keeps_replaced_uses(&self, release: &Release) -> bool {
        !release.supersedes_previous
            && self
                .tracker
                .list_replaced(&release.channel)
                .any(|(_, id)| self.get_unfinished_derivation(&id).is_some())
    }

    /// Returns whether no replaced use of the channel remains.
    fn end_replaced_uses(&mut self, slice: &mut Slice<'_>) -> Result<bool, StoreError> {
        let channel = &slice.release.channel;
        loop {
            let Some((first_sequence, id)) = self.tracker.list_replaced(channel).next() else {
                return Ok(true);
            };
            if slice.budget.is_exhausted() {
                return Ok(false);
            }
            let derivation = self.read_derivation(&id)?;
            let dependency_count = derivation.dependencies.len();
            slice
                .budget
                .charge_step(Step::WriteDerivation { dependency_count });
            let mut uses = self.get_uses(&id).to_vec();
            uses.retain(|usage| {
                (&usage.channel, usage.first_sequence) != (channel, first_sequence)
            });
            self.write_derivation(id, derivation, uses)?;
        }
    }
}
