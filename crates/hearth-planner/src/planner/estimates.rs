//! What the planner learns from finished actions: build times, machine speeds, and which operators
//! deliver. Only runs that vouched for the bound outputs are measured, so a forgery teaches nothing.
//!
//! Work is measured in milliseconds on a machine of speed 1, which is about the median machine.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{KeyIndex, ObjectId, OperatorId, PackageName, Recipe, TrustDomain};

use super::constants::{GRACE_MS, OVERDUE_FACTOR, RUN_OVERHEAD_MS, SAMPLE_WINDOW};
use crate::Millis;

/// The window of a mean over values with a heavy tail.
const LONG_WINDOW: f32 = SAMPLE_WINDOW * SAMPLE_WINDOW * SAMPLE_WINDOW;
/// The number of runs in which about [`SAMPLE_WINDOW`] are lost with their machines.
const LOSS_WINDOW: f32 = SAMPLE_WINDOW * 200.0;

/// A weighted mean that forgets old samples.
#[derive(Debug, Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct MovingMean {
    value: f32,
    weight: f32,
}

impl MovingMean {
    fn add_sample(&mut self, sample: f32, weight: f32, max_weight: f32) {
        if weight > 0.0 && sample.is_finite() {
            self.weight = (self.weight + weight).min(max_weight).max(weight);
            self.value += (sample - self.value) * weight / self.weight;
        }
    }
}

/// How well the runs of a recipe agreed when it was last built.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Agreement {
    #[default]
    Unanimous,
    /// Its outputs were accepted, but trusted operators dissented.
    Contested,
    /// Its output `out` became local.
    Unreproducible,
    /// Some output needed the serial level.
    Escalated,
}

#[derive(Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct History {
    recipe_prefix: [u8; 8],
    unscaled_work: f32,
    agreement: Agreement,
}

/// What is expected of a recipe.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Prior {
    domain: TrustDomain,
    unscaled_work: Option<f32>,
    pub agreement: Agreement,
    /// What the forecast assumes. It outlasts a change of the recipe, and affects only priorities.
    pub likely_agreement: Agreement,
    /// It is `Some` if the history is of another recipe of the package.
    log_slowdown: Option<f32>,
    /// [`FirstBuilds::get_mean_work`] of the recipe's release.
    pub release_work_ms: f32,
}

impl Prior {
    /// Whether some version of the package has a build time.
    pub(super) fn is_package_measured(&self) -> bool {
        self.unscaled_work.is_some()
    }

    /// Whether this very recipe has a build time, and not only another version of its package.
    pub(super) fn is_recipe_measured(&self) -> bool {
        self.is_package_measured() && self.log_slowdown.is_none()
    }

    /// Returns how many more times the build's duration passes before a verdict, after its first runs.
    pub(super) fn estimate_dispute_rounds(&self) -> f32 {
        match (self.agreement, self.likely_agreement) {
            (_, Agreement::Unanimous) => 0.0,
            // Both levels start at once, and the proof may lack a few runs.
            (Agreement::Unreproducible | Agreement::Escalated, _) => 0.5,
            (_, Agreement::Contested) => 1.0,
            // The rest of the base level's proof, and then the serial level.
            (_, Agreement::Unreproducible | Agreement::Escalated) => 2.0,
        }
    }

    pub(super) fn apply_slowdown(&mut self, slowdown: Slowdown) {
        self.log_slowdown = self.log_slowdown.map(|_| slowdown.0.value);
    }
}

/// The build times of one release's new packages. Other releases can pull the domain's mean far below them.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct FirstBuilds(MovingMean);

impl FirstBuilds {
    pub(super) fn add_sample(&mut self, work_ms: f32) {
        self.0.add_sample(work_ms, 1.0, SAMPLE_WINDOW);
    }

    /// Returns 0 without a sample.
    pub(super) fn get_mean_work(&self) -> f32 {
        self.0.value
    }
}

/// How much longer the changed recipes of one release take than their predecessors did.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Slowdown(MovingMean);

impl Slowdown {
    pub(super) fn add_sample(&mut self, log_slowdown: f32) {
        // One changed recipe says little about the next.
        self.0.weight = self.0.weight.max(1.0);
        self.0.add_sample(log_slowdown, 1.0, SAMPLE_WINDOW);
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Reputation {
    confirmed_count: u32,
    /// The contradicted votes that confirmed ones have not cleared yet.
    suspicion: f32,
    /// The share of its assigned runs that did not end in a vote for the bound outputs.
    failure_rate: MovingMean,
}

/// The build times of one trust domain. They set its timeouts, so no other domain's recipe affects them.
#[derive(Debug, Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct BuildTimes {
    histories: BTreeMap<PackageName, History>,
    mean_unscaled_work: MovingMean,
    /// The logarithm of a factor on every build time, as when a new compiler slows all builds.
    log_scale: MovingMean,
}

impl BuildTimes {
    fn get_mean_work(&self) -> Option<f32> {
        let mean = self.mean_unscaled_work;
        (mean.weight > 0.0).then(|| (mean.value * self.log_scale.value.exp()).max(1.0))
    }
}

/// A cache: without it the planner is slower and still correct.
#[derive(Debug, Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Estimates {
    /// Indexed by trust domain.
    build_times: Vec<BuildTimes>,
    /// The number of runs that are lost with their machine, for each millisecond that runs take.
    loss_rate: MovingMean,
    /// The time from the end of a run until its record is in the log.
    record_latency_ms: MovingMean,
    log_speeds: Vec<MovingMean>,
    reputations: Vec<Reputation>,
}

fn get_or_extend<T: Default>(items: &mut Vec<T>, index: u32) -> &mut T {
    items.resize_with(items.len().max(index as usize + 1), T::default);
    &mut items[index as usize]
}

fn truncate_id(id: &ObjectId) -> [u8; 8] {
    std::array::from_fn(|index| id.0[index])
}

/// Returns the upper median.
pub(super) fn select_median(values: impl IntoIterator<Item = f32>) -> Option<f32> {
    let mut values: Vec<_> = values.into_iter().collect();
    let index = values.len() / 2;
    (!values.is_empty()).then(|| *values.select_nth_unstable_by(index, f32::total_cmp).1)
}

impl Estimates {
    /// Whether every value is in the range that learning can give. Check decoded estimates with it.
    pub fn is_valid(&self) -> bool {
        let is_bounded = |value: f32| (0.0..u64::MAX as f32).contains(&value);
        let mut logarithms = self
            .log_speeds
            .iter()
            .chain(self.build_times.iter().map(|each| &each.log_scale));
        let mut means = self
            .reputations
            .iter()
            .map(|each| &each.failure_rate)
            .chain(self.build_times.iter().map(|each| &each.mean_unscaled_work))
            .chain([&self.loss_rate, &self.record_latency_ms]);
        logarithms.all(|mean| is_bounded(mean.value.abs().exp()) && is_bounded(mean.weight))
            && means.all(|mean| is_bounded(mean.value) && is_bounded(mean.weight))
            && self
                .build_times
                .iter()
                .flat_map(|each| each.histories.values())
                .all(|each| is_bounded(each.unscaled_work))
            && self
                .reputations
                .iter()
                .all(|each| is_bounded(each.suspicion))
    }

    fn get_build_times(&self, domain: TrustDomain) -> Option<&BuildTimes> {
        self.build_times.get(domain.0 as usize)
    }

    fn find_history(&self, recipe: &Recipe) -> Option<&History> {
        let build_times = self.get_build_times(recipe.get_domain().unwrap_or_default())?;
        build_times.histories.get(&recipe.name)
    }

    /// Lets the next measurements set the scale of `domain`, at the start of a large rebuild.
    pub(super) fn reset_scale_weight(&mut self, domain: TrustDomain) {
        let log_scale = &mut get_or_extend(&mut self.build_times, domain.0).log_scale;
        log_scale.weight = log_scale.weight.min(1.0 / SAMPLE_WINDOW);
    }

    /// Returns the mean of the domain with the most builds. Before any, it is [`GRACE_MS`].
    pub(super) fn get_mean_work(&self) -> f32 {
        self.build_times
            .iter()
            .max_by_key(|each| each.mean_unscaled_work.weight as u32)
            .and_then(BuildTimes::get_mean_work)
            .unwrap_or(GRACE_MS as f32)
    }

    pub(super) fn get_known_work(&self, prior: Prior) -> Option<f32> {
        let log_scale = self.get_build_times(prior.domain)?.log_scale.value;
        Some(
            (prior.unscaled_work? * (log_scale + prior.log_slowdown.unwrap_or(0.0)).exp()).max(1.0),
        )
    }

    /// Returns a sample for [`Slowdown`], if `prior` is of a changed recipe.
    pub(super) fn compute_slowdown(&self, prior: Prior, work_ms: f32) -> Option<f32> {
        let log_slowdown = prior.log_slowdown? + (work_ms / self.get_known_work(prior)?).ln();
        Some(log_slowdown.clamp(-LONG_WINDOW.ln(), LONG_WINDOW.ln()))
    }

    pub(super) fn get_expected_work(&self, prior: Prior) -> f32 {
        self.get_known_work(prior).unwrap_or_else(|| {
            let mean_ms = self
                .get_build_times(prior.domain)
                .and_then(BuildTimes::get_mean_work);
            mean_ms
                .unwrap_or(GRACE_MS as f32)
                .max(prior.release_work_ms)
        })
    }

    /// Returns the measured work of the package's latest build.
    pub fn find_measured_work(&self, domain: TrustDomain, name: &PackageName) -> Option<f32> {
        self.get_known_work(Prior {
            domain,
            unscaled_work: Some(
                self.get_build_times(domain)?
                    .histories
                    .get(name)?
                    .unscaled_work,
            ),
            ..Prior::default()
        })
    }

    pub(super) fn get_package_work(&self, recipe: &Recipe) -> f32 {
        self.get_expected_work(Prior {
            domain: recipe.get_domain().unwrap_or_default(),
            unscaled_work: self
                .find_history(recipe)
                .map(|history| history.unscaled_work),
            ..Prior::default()
        })
    }

    /// A changed recipe keeps its build time, and is expected to be reproducible again.
    pub(super) fn get_prior(&self, recipe: &Recipe, recipe_id: &ObjectId) -> Prior {
        let domain = recipe.get_domain().unwrap_or_default();
        let Some(history) = self.find_history(recipe) else {
            return Prior {
                domain,
                ..Prior::default()
            };
        };
        let is_changed = history.recipe_prefix != truncate_id(recipe_id);
        Prior {
            domain,
            unscaled_work: Some(history.unscaled_work),
            agreement: if is_changed {
                Agreement::Unanimous
            } else {
                history.agreement
            },
            likely_agreement: history.agreement,
            log_slowdown: is_changed.then_some(0.0),
            release_work_ms: 0.0,
        }
    }

    pub(super) fn get_speed(&self, machine: KeyIndex) -> f32 {
        self.log_speeds
            .get(machine.0 as usize)
            .map_or(1.0, |speed| speed.value.exp())
    }

    /// Learns the speeds of machines from their durations of one build, and returns its work.
    pub(super) fn add_durations(&mut self, runs: &[(KeyIndex, Millis)]) -> Option<f32> {
        let works: Vec<_> = runs
            .iter()
            .map(|&(machine, duration_ms)| duration_ms.max(1) as f32 * self.get_speed(machine))
            .collect();
        let work = select_median(works.iter().copied())?;
        let errors = works.iter().map(|each| {
            (work / each)
                .clamp(1.0 / OVERDUE_FACTOR, OVERDUE_FACTOR)
                .ln()
        });
        // Centering the errors keeps the unit of speed from drifting.
        let mean_error = errors.clone().sum::<f32>() / works.len() as f32;
        // The duration of a short run is mostly overhead.
        let weight = (work / (work + RUN_OVERHEAD_MS)).powi(2) * f32::from(runs.len() > 2);
        for (&(machine, _), error) in runs.iter().zip(errors) {
            let speed = get_or_extend(&mut self.log_speeds, machine.0);
            let limit = SAMPLE_WINDOW.ln();
            speed.weight = speed.weight.max(1.0);
            speed.add_sample(
                (speed.value + error - mean_error).clamp(-limit, limit),
                weight,
                SAMPLE_WINDOW,
            );
        }
        Some(work)
    }

    /// Without `work_ms`, it updates only the agreement of a known package.
    pub(super) fn add_history(
        &mut self,
        recipe: &Recipe,
        work_ms: Option<f32>,
        agreement: Agreement,
    ) {
        let domain = recipe.get_domain().unwrap_or_default();
        let times = get_or_extend(&mut self.build_times, domain.0);
        let recipe_prefix = truncate_id(&recipe.compute_id());
        let previous = times.histories.get(&recipe.name);
        let mut unscaled_work = previous.map(|history| history.unscaled_work);
        if let Some(work_ms) = work_ms {
            if let Some(history) = previous.filter(|history| history.recipe_prefix == recipe_prefix)
            {
                let weight = (history.unscaled_work / times.mean_unscaled_work.value).min(1.0);
                let limit = LONG_WINDOW.ln();
                let sample = (work_ms / history.unscaled_work).ln().clamp(-limit, limit);
                times
                    .log_scale
                    .add_sample(sample, weight * weight, SAMPLE_WINDOW);
            }
            let sample = *unscaled_work.insert(work_ms / times.log_scale.value.exp());
            times
                .mean_unscaled_work
                .add_sample(sample, 1.0, LONG_WINDOW);
        }
        if let Some(unscaled_work) = unscaled_work {
            times.histories.insert(
                recipe.name.clone(),
                History {
                    recipe_prefix,
                    unscaled_work,
                    agreement,
                },
            );
        }
    }

    pub(super) fn add_record_latency(&mut self, latency_ms: Millis) {
        let sample = latency_ms.min(GRACE_MS) as f32;
        self.record_latency_ms
            .add_sample(sample, 1.0, SAMPLE_WINDOW);
    }

    /// Returns the time that a run takes besides its build. It grows when the nodes saturate.
    pub(super) fn get_overhead_ms(&self) -> f32 {
        RUN_OVERHEAD_MS + self.record_latency_ms.value
    }

    /// Whether runs of this size cost the log and the mirrors more than the builders.
    pub(super) fn is_overhead_bound(&self, work_ms: f32) -> bool {
        work_ms.max(self.get_mean_work()) < self.get_overhead_ms()
    }

    /// Returns the probability that a run is lost with its machine within `duration_ms`.
    pub(super) fn get_loss_probability(&self, duration_ms: f32) -> f32 {
        1.0 - (-self.loss_rate.value * duration_ms).exp()
    }

    pub(super) fn add_exposure(&mut self, duration_ms: Millis, is_lost: bool) {
        let weight = duration_ms.max(1) as f32;
        self.loss_rate.add_sample(
            f32::from(is_lost) / weight,
            weight,
            LOSS_WINDOW * self.get_mean_work(),
        );
    }

    fn get_reputation(&self, operator: OperatorId) -> Reputation {
        self.reputations
            .get(operator.0 as usize)
            .copied()
            .unwrap_or_default()
    }

    /// Whether dependents may be built on the operator's vote.
    pub(super) fn is_trusted(&self, operator: OperatorId) -> bool {
        let reputation = self.get_reputation(operator);
        reputation.confirmed_count > 0 && reputation.suspicion <= 0.0
    }

    /// Whether the operator was contradicted too often for its vote to predict the outcome.
    pub(super) fn is_suspected(&self, operator: OperatorId) -> bool {
        self.get_reputation(operator).suspicion > 1.0
    }

    /// Returns the expected number of the operator's runs that fail for each one that delivers.
    pub(super) fn get_failure_odds(&self, operator: OperatorId) -> f32 {
        let rate = self.get_reputation(operator).failure_rate.value;
        rate / (1.0 - rate).max(1.0 / SAMPLE_WINDOW)
    }

    /// Notes whether a vote agreed with the outputs that were bound.
    pub(super) fn add_vote(&mut self, operator: OperatorId, is_confirmed: bool) {
        let reputation = get_or_extend(&mut self.reputations, operator.0);
        reputation.confirmed_count = reputation
            .confirmed_count
            .saturating_add(is_confirmed.into());
        let change = if is_confirmed {
            -1.0 / SAMPLE_WINDOW
        } else {
            1.0
        };
        reputation.suspicion = (reputation.suspicion + change).clamp(0.0, SAMPLE_WINDOW);
    }

    /// Notes whether a run that the operator was assigned did its part.
    pub(super) fn add_delivery(&mut self, operator: OperatorId, has_failed: bool) {
        let failure_rate = &mut get_or_extend(&mut self.reputations, operator.0).failure_rate;
        failure_rate.weight = failure_rate.weight.max(1.0);
        failure_rate.add_sample(f32::from(has_failed), 1.0, SAMPLE_WINDOW);
    }

    /// Lowers every failure rate as one delivery would, so that a skipped operator is tried again.
    pub(super) fn decay_failure_rates(&mut self) {
        for reputation in &mut self.reputations {
            reputation.failure_rate.value *= 1.0 - 1.0 / SAMPLE_WINDOW;
        }
    }
}
