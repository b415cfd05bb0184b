//! The releases that the planner resolves, and the jobs that they own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hearth_core::{ActionId, ChannelName, OperatorId, Recipe};
use hearth_ledger::{Basis, Ledger, OutputSource, PackageIndex, Resolution};
use hearth_verify::Verdict;

use super::Planner;
use super::estimates::Prior;
use super::extras::SubscriptionCursor;
use super::forecast::Forecast;
use super::job::{Admission, Job, Owner, Stage};
use super::speculation::Outputs;
use crate::Millis;
use crate::protocol::Task;

#[derive(Debug)]
pub(super) struct ReleaseState {
    pub resolution: Resolution,
    pub channel: ChannelName,
    pub is_superseded: bool,
    pub loaded_at: Millis,
    /// What was expected of each package when the release was loaded.
    pub priors: Vec<Prior>,
    pub forecast: Forecast,
    /// The number of packages that were not accepted when it was logged, without the deferred ones.
    pub initial_pending_count: usize,
    pub subscribers: BTreeMap<OperatorId, SubscriptionCursor>,
    /// The number of jobs that a package of the release owns.
    pub job_count: usize,
}

/// A release with this many pending packages can change every build time.
const LARGE_REBUILD_PACKAGE_COUNT: usize = 100;

impl ReleaseState {
    /// Whether the package is built only on idle capacity.
    pub(super) fn is_deferred(&self, package: PackageIndex) -> bool {
        self.is_superseded
            || self.forecast.packages[package as usize].is_deferred
            || self.resolution.get_input_basis(package) == Some(Basis::Provisional)
    }

    /// Counts the packages that were accepted after `entry_index`, under an earlier planner.
    fn count_accepted_since(&self, ledger: &Ledger, entry_index: u64) -> usize {
        (self.resolution.get_graph().list_indexes())
            .filter_map(|package| {
                ledger
                    .find_action(&self.resolution.get_action(package)?)?
                    .binding
            })
            .filter(|binding| binding.entry_index > entry_index)
            .count()
    }

    pub(super) fn get_recipe(&self, package: PackageIndex) -> Arc<Recipe> {
        self.resolution
            .get_graph()
            .get_package(package)
            .recipe
            .clone()
    }

    pub(super) fn create_task(&self, package: PackageIndex) -> Option<Task> {
        let (resolution, graph) = (&self.resolution, self.resolution.get_graph());
        let (recipe, dependencies) = (
            &graph.get_package(package).recipe,
            graph.get_dependencies(package),
        );
        Some(Task {
            action: resolution.get_action(package)?,
            recipe: recipe.clone(),
            inputs: resolution.list_inputs(package)?,
            closure: resolution.list_closure_nodes(dependencies)?,
        })
    }
}

impl Planner {
    /// Loads the releases that can still have work, after the whole log is applied.
    pub(super) fn load_releases(&mut self, now: Millis, ledger: &Ledger) {
        let pending_actions = ledger
            .get_actions()
            .iter()
            .filter(|action| action.binding.is_none());
        let schedule_indexes: BTreeSet<_> = pending_actions
            .clone()
            .map(|action| ledger.get_draw(action).schedule_index)
            .collect();
        for (index, logged) in ledger.get_releases().iter().enumerate() {
            let next_release =
                ledger.find_release(&logged.release.channel, Some(logged.release.sequence + 1));
            let end_index =
                next_release.map_or(u64::MAX, |next| ledger.get_releases()[next].entry_index);
            if !logged.is_superseded
                || schedule_indexes
                    .range(logged.entry_index..end_index)
                    .next()
                    .is_some()
            {
                self.load_release(now, ledger, index);
                self.evict_release(ledger, index);
            }
        }
        let orphans = pending_actions.filter(|action| {
            !self.jobs.contains_key(&action.id) && ledger.judge_action(action) == Verdict::Pending
        });
        self.orphan_search
            .add_orphans(ledger, orphans.map(|action| action.id));
    }

    /// Does nothing for a release that is loaded or whose graph is invalid.
    pub(super) fn load_release(&mut self, now: Millis, ledger: &Ledger, index: usize) {
        if self.releases.contains_key(&index) {
            return;
        }
        let logged = &ledger.get_releases()[index];
        let graph = match ledger.build_graph(&logged.release) {
            Ok(graph) => Arc::new(graph),
            Err(error) => {
                let (channel, sequence) = (&logged.release.channel, logged.release.sequence);
                return tracing::warn!("release {sequence} of {channel} cannot be built: {error}");
            }
        };
        let get_prior = |package: &hearth_ledger::Package| {
            self.estimates
                .get_prior(&package.recipe.name, &package.recipe_id)
        };
        let state = ReleaseState {
            resolution: Resolution::new(
                graph.clone(),
                &Outputs {
                    ledger,
                    guesses: &self.guesses,
                },
            ),
            channel: logged.release.channel.clone(),
            is_superseded: logged.is_superseded,
            loaded_at: now,
            priors: graph.get_packages().iter().map(get_prior).collect(),
            forecast: Forecast::default(),
            initial_pending_count: 0,
            subscribers: BTreeMap::new(),
            job_count: 0,
        };
        self.releases.insert(index, state);
        for package in graph.list_indexes() {
            self.claim_action(
                ledger,
                Owner {
                    release: index,
                    package,
                },
            );
        }
        self.propagate_outputs(ledger);
        // The first forecast counts the pending packages, which set the size of the tail.
        self.update_forecast(now, ledger, index);
        self.releases.entry(index).and_modify(|state| {
            state.initial_pending_count += state.count_accepted_since(ledger, logged.entry_index);
        });
        if self.releases[&index].initial_pending_count >= LARGE_REBUILD_PACKAGE_COUNT {
            self.update_forecast(now, ledger, index);
            self.estimates.loosen_scale();
        }
    }

    /// Loads a new release, and sets aside those that it supersedes. Jobs that both own keep
    /// their runs.
    pub(super) fn add_release(&mut self, now: Millis, ledger: &Ledger, index: usize) {
        self.load_release(now, ledger, index);
        if !ledger.get_releases()[index].release.supersedes_previous {
            return;
        }
        let mut superseded = BTreeSet::new();
        for (&other, state) in &mut self.releases {
            if !state.is_superseded && ledger.get_releases()[other].is_superseded {
                state.is_superseded = true;
                superseded.extend((state.job_count > 0).then_some(other));
            }
        }
        if !superseded.is_empty() {
            self.reselect_jobs(|job| {
                job.owners
                    .iter()
                    .any(|owner| superseded.contains(&owner.release))
            });
        }
    }

    /// Makes `owner` an owner of the job of its package's action, if that action needs one.
    pub(super) fn claim_action(&mut self, ledger: &Ledger, owner: Owner) {
        let state = &self.releases[&owner.release];
        let Some(id) = state.resolution.get_action(owner.package) else {
            return;
        };
        let is_needed = match ledger.find_action(&id) {
            Some(action) => action.binding.is_none(),
            None => !state.is_superseded,
        };
        if is_needed {
            self.open_job(id, owner);
            ledger
                .find_action(&id)
                .inspect(|action| self.update_guess(id, action));
        }
    }

    /// Returns the job of `id`, which the package of `owner` resolves to.
    pub(super) fn open_job(&mut self, id: ActionId, owner: Owner) -> &mut Job {
        let state = self
            .releases
            .get_mut(&owner.release)
            .expect("an owner's release is loaded");
        let job = self.jobs.entry(id).or_insert_with(|| {
            self.opened_job_count += 1;
            let recipe = state.get_recipe(owner.package);
            let platform = self.fleet.get_platform_index(&recipe.platform);
            Box::new(Job::new(id, recipe, platform, self.opened_job_count))
        });
        if !job.owners.contains(&owner) {
            job.owners.push(owner);
            state.job_count += 1;
        }
        job.needs_selection = true;
        self.dirty_jobs.mark(job);
        job
    }

    /// Resolves the dependents of the actions whose outputs changed, in every release that owns them.
    pub(super) fn propagate_outputs(&mut self, ledger: &Ledger) {
        while !self.changed_outputs.is_empty() {
            let actions = std::mem::take(&mut self.changed_outputs);
            self.update_resolutions(ledger, actions);
        }
    }

    fn update_resolutions(&mut self, ledger: &Ledger, actions: Vec<ActionId>) {
        let mut actions_by_release = BTreeMap::<usize, Vec<ActionId>>::new();
        for id in actions {
            for owner in self.jobs.get(&id).map_or(&[][..], |job| &job.owners) {
                actions_by_release
                    .entry(owner.release)
                    .or_default()
                    .push(id);
            }
        }
        for (release, actions) in actions_by_release {
            self.save_dependent_tasks(ledger, release, &actions);
            let Some(state) = self.releases.get_mut(&release) else {
                continue;
            };
            let transitions = state.resolution.update_actions(
                actions,
                &Outputs {
                    ledger,
                    guesses: &self.guesses,
                },
            );
            for transition in transitions {
                let owner = Owner {
                    release,
                    package: transition.package,
                };
                let action = self.releases[&release].resolution.get_action(owner.package);
                if let Some(previous) = transition.previous_action.filter(|id| Some(*id) != action)
                {
                    self.disown_job(previous, owner);
                }
                self.claim_action(ledger, owner);
            }
        }
    }

    fn disown_job(&mut self, id: ActionId, owner: Owner) {
        if let Some(job) = self.jobs.get_mut(&id)
            && let Some(index) = job.owners.iter().position(|each| *each == owner)
        {
            job.owners.remove(index);
            // An orphan waits for idle capacity again.
            if job.owners.is_empty() {
                job.admission = Admission::None;
            }
            job.needs_selection = true;
            self.dirty_jobs.mark(job);
            self.releases
                .entry(owner.release)
                .and_modify(|state| state.job_count -= 1);
        }
    }

    /// Opens a job without an owner for each orphan whose task the search finds.
    pub(super) fn adopt_orphans(&mut self, ledger: &Ledger) {
        let is_settled = |id: &ActionId| {
            self.jobs.contains_key(id)
                || ledger
                    .find_action(id)
                    .is_some_and(|action| action.binding.is_some())
        };
        for task in self.orphan_search.advance(ledger, is_settled) {
            self.opened_job_count += 1;
            let platform = self.fleet.get_platform_index(&task.recipe.platform);
            let mut job = Box::new(Job::new(
                task.action,
                task.recipe.clone(),
                platform,
                self.opened_job_count,
            ));
            (job.stage, job.task) = (Stage::Drawing, Some(Arc::new(task)));
            self.dirty_jobs.mark(&mut job);
            self.jobs.insert(job.id, job);
        }
    }

    /// Saves the tasks of the jobs above each of `actions` whose output is about to be replaced or
    /// withdrawn. Those jobs lose their owner, and are still built.
    fn save_dependent_tasks(&mut self, ledger: &Ledger, release: usize, actions: &[ActionId]) {
        let Some(state) = self.releases.get(&release) else {
            return;
        };
        let (resolution, outputs) = (
            &state.resolution,
            Outputs {
                ledger,
                guesses: &self.guesses,
            },
        );
        let find_replaced = |id: &ActionId| {
            let package = resolution.find_package(id)?;
            (outputs.get_output(id).map(|(output, _)| output)
                != Some(resolution.get_output(package)?.output))
            .then_some(package)
        };
        let (mut stack, mut visited): (Vec<_>, _) = (
            actions.iter().filter_map(find_replaced).collect(),
            BTreeSet::new(),
        );
        while let Some(package) = stack.pop() {
            for &dependent in resolution.get_graph().get_dependents(package) {
                let Some(id) = resolution
                    .get_action(dependent)
                    .filter(|_| visited.insert(dependent))
                else {
                    continue;
                };
                stack.push(dependent);
                if let Some(job) = self.jobs.get_mut(&id).filter(|job| job.task.is_none()) {
                    job.task = state.create_task(dependent).map(Arc::new);
                }
            }
        }
    }

    /// Unloads the release if it has no work, unless it is the latest of its channel.
    pub(super) fn evict_release(&mut self, ledger: &Ledger, index: usize) {
        let Some(state) = self.releases.get(&index) else {
            return;
        };
        if ledger.find_release(&ledger.get_releases()[index].release.channel, None) == Some(index) {
            return;
        }
        let is_awaited = |(operator, subscription): (&OperatorId, &hearth_core::Subscription)| {
            subscription.channels.contains(&state.channel)
                && state
                    .subscribers
                    .get(operator)
                    .is_none_or(|cursor| !cursor.is_finished)
        };
        if !state.is_superseded && ledger.get_subscriptions().iter().any(is_awaited) {
            return;
        }
        let resolution = &state.resolution;
        let mut owned_jobs = Vec::new();
        for package in resolution
            .get_graph()
            .list_indexes()
            .take_while(|_| state.job_count > 0)
        {
            let id = resolution
                .get_action(package)
                .filter(|_| !resolution.is_installable(package));
            if let Some(job) = id.and_then(|id| self.jobs.get(&id)) {
                // A live release that is not complete stays: a later record can unblock it.
                if job.stage != Stage::Dormant || job.is_dirty || !state.is_superseded {
                    return;
                }
                owned_jobs.push((job.id, package));
            }
        }
        for (id, package) in owned_jobs {
            self.disown_job(
                id,
                Owner {
                    release: index,
                    package,
                },
            );
        }
        if self.releases[&index].job_count == 0 {
            self.releases.remove(&index);
        }
    }
}
