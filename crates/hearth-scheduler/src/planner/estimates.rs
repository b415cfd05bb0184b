//! What the planner learns from accepted actions: build times, machine speeds, and which operators
//! deliver. Durations are the planner's own measurements of runs that vouched for the accepted
//! output, never a builder's claim, so an instant forgery teaches nothing.
//!
//! Work is measured in milliseconds on a machine of speed 1, which is about the median machine.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{KeyIndex, ObjectId, OperatorId, PackageName};

use crate::Millis;

/// The work of a package before any has been measured.
const INITIAL_WORK_MS: f32 = 1_000.0;
/// Beyond this many names, the build times of new packages are not kept.
const MAX_HISTORY_COUNT: usize = 2_000_000;
/// Shorter runs are mostly overhead, and count for proportionally less in a speed.
const FULL_WEIGHT_DURATION_MS: f32 = 500.0;
/// An operator is trusted after this many confirmed votes, while it is not under suspicion.
const MIN_CONFIRMED_COUNT: u32 = 3;
/// This many confirmed votes clear the suspicion of one contradicted vote.
const CONFIRMATIONS_PER_CONTRADICTION: f32 = 50.0;
/// A run's overhead is this plus twice the latency of its record, which grows when nodes saturate.
const MIN_OVERHEAD_MS: f32 = 100.0;
const MAX_RECORD_LATENCY_MS: f32 = 1_000.0;
const MAX_SUSPICION: f32 = 20.0;

/// A weighted mean that forgets old samples.
#[derive(Debug, Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct MovingMean {
    value: f32,
    weight: f32,
}

impl MovingMean {
    fn add_sample(&mut self, sample: f32, weight: f32, max_weight: f32) {
        if weight > 0.0 && sample.is_finite() {
            self.weight = (self.weight + weight).min(max_weight);
            self.value += (sample - self.value) * weight / self.weight;
        }
    }
}

/// How well the runs of a recipe agreed when it was last built.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Agreement {
    #[default]
    Unanimous,
    /// An output was accepted, but trusted operators dissented.
    Contested,
    Unreproducible,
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
    /// Multiply it by [`Estimates::get_scale`].
    pub unscaled_work: Option<f32>,
    pub agreement: Agreement,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Reputation {
    confirmed_count: u32,
    suspicion: f32,
    /// The share of its assigned runs that did not end in a vote for the accepted output.
    failure_rate: MovingMean,
}

/// A cache: without it the planner is slower and still correct.
#[derive(Debug, Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Estimates {
    histories: HashMap<PackageName, History>,
    mean_unscaled_work: MovingMean,
    /// The logarithm of a factor on every build time, as when a new compiler slows all builds.
    log_scale: MovingMean,
    /// The number of runs that are lost with their machine, for each millisecond that runs take.
    loss_rate: MovingMean,
    /// The time from the end of a run until its record is in the log.
    record_latency_ms: MovingMean,
    log_speeds: Vec<MovingMean>,
    reputations: Vec<Reputation>,
}

fn get_or_extend<T: Default>(items: &mut Vec<T>, index: u32) -> &mut T {
    if items.len() <= index as usize {
        items.resize_with(index as usize + 1, T::default);
    }
    &mut items[index as usize]
}

fn truncate_id(id: &ObjectId) -> [u8; 8] {
    std::array::from_fn(|index| id.0[index])
}

/// Returns the upper median, reordering `values`.
pub(super) fn select_median(values: &mut [f32]) -> Option<f32> {
    (!values.is_empty()).then(|| {
        *values
            .select_nth_unstable_by(values.len() / 2, f32::total_cmp)
            .1
    })
}

impl Estimates {
    /// Whether every value is in the range that learning can give. Check decoded estimates with it.
    pub(crate) fn is_valid(&self) -> bool {
        let is_within = |mean: &MovingMean, limit: f32| {
            mean.value.abs() <= limit && (0.0..1e15).contains(&mean.weight)
        };
        self.histories
            .values()
            .all(|history| (1e-9..1e15).contains(&history.unscaled_work))
            && is_within(&self.mean_unscaled_work, 1e15)
            && is_within(&self.loss_rate, 1.0)
            && is_within(&self.record_latency_ms, 1e15)
            && self
                .log_speeds
                .iter()
                .chain([&self.log_scale])
                .all(|mean| is_within(mean, 11.0))
            && self
                .reputations
                .iter()
                .all(|each| is_within(&each.failure_rate, 1.0) && each.suspicion.is_finite())
    }

    pub(super) fn get_scale(&self) -> f32 {
        self.log_scale.value.exp()
    }

    /// Lets the next measurements move the scale quickly, at the start of a large rebuild.
    pub(super) fn loosen_scale(&mut self) {
        self.log_scale.weight = self.log_scale.weight.min(0.1);
    }

    pub(super) fn get_mean_work(&self) -> f32 {
        match self.mean_unscaled_work.weight > 0.0 {
            true => (self.mean_unscaled_work.value * self.get_scale()).max(1.0),
            false => INITIAL_WORK_MS,
        }
    }

    /// A changed recipe keeps its build time, and gets a new chance to be reproducible.
    pub(super) fn get_prior(&self, name: &PackageName, recipe: &ObjectId) -> Prior {
        self.histories
            .get(name)
            .map_or_else(Prior::default, |history| Prior {
                unscaled_work: Some(history.unscaled_work),
                agreement: if history.recipe_prefix == truncate_id(recipe) {
                    history.agreement
                } else {
                    Agreement::Unanimous
                },
            })
    }

    pub(super) fn get_speed(&self, machine: KeyIndex) -> f32 {
        self.log_speeds
            .get(machine.0 as usize)
            .map_or(1.0, |speed| speed.value.exp())
    }

    /// Learns from the durations of runs that did the same work.
    pub(super) fn add_durations(
        &mut self,
        name: &PackageName,
        recipe: &ObjectId,
        runs: &[(KeyIndex, f32)],
        agreement: Agreement,
    ) {
        let compute_work = |&(machine, duration_ms): &(KeyIndex, f32)| {
            duration_ms.max(1.0) * self.get_speed(machine)
        };
        let works: Vec<_> = runs.iter().map(compute_work).collect();
        let Some(work) = select_median(&mut works.clone()) else {
            return;
        };
        if runs.len() >= 3 {
            let errors: Vec<_> = works
                .iter()
                .map(|each| (work / each).ln().clamp(-1.0, 1.0))
                .collect();
            // Centering the errors keeps the unit of speed from drifting.
            let mean_error = errors.iter().sum::<f32>() / errors.len() as f32;
            for (&(machine, _), error) in runs.iter().zip(errors) {
                let speed = get_or_extend(&mut self.log_speeds, machine.0);
                speed.weight = speed.weight.max(0.25);
                let sample = (speed.value + error - mean_error).clamp(-5.0, 5.0);
                speed.add_sample(
                    sample,
                    (work / FULL_WEIGHT_DURATION_MS).min(1.0).powi(2),
                    6.0,
                );
            }
        }
        let recipe_prefix = truncate_id(recipe);
        if let Some(history) = self
            .histories
            .get(name)
            .filter(|history| history.recipe_prefix == recipe_prefix)
        {
            let weight = (history.unscaled_work / self.mean_unscaled_work.value)
                .min(1.0)
                .powi(2);
            self.log_scale.add_sample(
                (work / history.unscaled_work).ln().clamp(-10.0, 10.0),
                weight,
                50.0,
            );
        }
        let unscaled_work = work / self.get_scale();
        self.mean_unscaled_work
            .add_sample(unscaled_work, 1.0, 20_000.0);
        if self.histories.len() < MAX_HISTORY_COUNT || self.histories.contains_key(name) {
            self.histories.insert(
                name.clone(),
                History {
                    recipe_prefix,
                    unscaled_work,
                    agreement,
                },
            );
        }
    }

    pub(super) fn add_record_latency(&mut self, latency_ms: Millis) {
        self.record_latency_ms.add_sample(
            (latency_ms as f32).min(MAX_RECORD_LATENCY_MS),
            1.0,
            500.0,
        );
    }

    /// Whether runs of this size cost the log and the mirrors more than the builders. Extra builds
    /// then only add to the bottleneck.
    pub(super) fn is_overhead_bound(&self, work_ms: f32) -> bool {
        work_ms.max(self.get_mean_work()) < MIN_OVERHEAD_MS + 2.0 * self.record_latency_ms.value
    }

    /// Returns the probability that a run is lost with its machine within `duration_ms`.
    pub(super) fn get_loss_probability(&self, duration_ms: f32) -> f32 {
        1.0 - (-self.loss_rate.value * duration_ms).exp()
    }

    pub(super) fn add_exposure(&mut self, duration_ms: Millis, is_lost: bool) {
        let weight = duration_ms.clamp(1, 1 << 24) as f32;
        self.loss_rate.add_sample(
            f32::from(is_lost) / weight,
            weight,
            (20_000.0 * self.get_mean_work()).max(weight),
        );
    }

    fn get_reputation(&self, operator: OperatorId) -> Reputation {
        self.reputations
            .get(operator.0 as usize)
            .copied()
            .unwrap_or_default()
    }

    /// Whether dependents may be built against the operator's word.
    pub(super) fn is_trusted(&self, operator: OperatorId) -> bool {
        let reputation = self.get_reputation(operator);
        reputation.confirmed_count >= MIN_CONFIRMED_COUNT && reputation.suspicion <= 0.0
    }

    /// Whether the operator was contradicted too often for its vote to predict the outcome.
    pub(super) fn is_suspected(&self, operator: OperatorId) -> bool {
        self.get_reputation(operator).suspicion > 1.0
    }

    pub(super) fn get_failure_rate(&self, operator: OperatorId) -> f32 {
        self.get_reputation(operator).failure_rate.value
    }

    pub(super) fn add_confirmation(&mut self, operator: OperatorId) {
        let reputation = get_or_extend(&mut self.reputations, operator.0);
        reputation.confirmed_count = reputation.confirmed_count.saturating_add(1);
        reputation.suspicion =
            (reputation.suspicion - 1.0 / CONFIRMATIONS_PER_CONTRADICTION).max(0.0);
    }

    pub(super) fn add_contradiction(&mut self, operator: OperatorId) {
        let reputation = get_or_extend(&mut self.reputations, operator.0);
        reputation.suspicion = (reputation.suspicion + 1.0).min(MAX_SUSPICION);
    }

    /// Notes whether a run that the operator was assigned did its part.
    pub(super) fn add_delivery(&mut self, operator: OperatorId, has_failed: bool) {
        let failure_rate = &mut get_or_extend(&mut self.reputations, operator.0).failure_rate;
        failure_rate.weight = failure_rate.weight.max(4.0);
        failure_rate.add_sample(f32::from(has_failed), 1.0, 30.0);
    }

    /// Forgets a little of every failure rate, so that an operator that is skipped for its failures
    /// is tried again.
    pub(super) fn decay_failure_rates(&mut self) {
        for reputation in &mut self.reputations {
            reputation.failure_rate.value *= 0.98;
        }
    }
}
