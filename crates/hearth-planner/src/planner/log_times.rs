//! Dates the entries from before this planner, whose build times only its predecessor knew.

use hearth_core::Level;
use hearth_state::Action;

use super::Planner;
use super::constants::MAX_SAMPLE_GAP_MS;
use super::estimates::select_median;
use super::tally::list_votes;
use crate::Millis;

/// What a job knows of the runs under earlier planners.
#[derive(Debug, Default)]
pub(super) struct Inheritance {
    /// Whether an earlier planner may have assigned runs.
    pub is_inherited: bool,
    /// The time from the draw to the votes that were logged under earlier planners.
    pub vote_delay_ms: Option<f32>,
    /// Whether that time is an upper bound of the build time.
    pub has_sample_before_draw: bool,
}

/// Each sample is a time, and the size of the log at that time. The sizes never decrease.
#[derive(Debug, Default)]
pub(super) struct LogTimes(Vec<(Millis, u64)>);

impl LogTimes {
    fn find_time(&self, leaf_index: u64) -> Option<Millis> {
        let index = self.0.partition_point(|(_, size)| *size <= leaf_index);
        Some(self.0.get(index)?.0)
    }

    /// Returns the time of the last sample before the draw. It is long before if the node was down.
    pub(super) fn find_earliest_draw_time(&self, action: &Action) -> Option<Millis> {
        let leaf_index = action.seed?.0;
        let index = self.0.partition_point(|(_, size)| *size <= leaf_index);
        let min_time = self
            .find_time(leaf_index)?
            .saturating_sub(MAX_SAMPLE_GAP_MS);
        Some(self.0[..index].last()?.0.max(min_time))
    }

    /// Returns the lower median of the times from the draw to the dated successes of `level`. Each
    /// includes the run's wait in a queue, so it is an upper bound of the build time if a sample precedes the draw.
    pub(super) fn measure_vote_delay_ms(&self, action: &Action, level: Level) -> Option<f32> {
        let drawn_at = self
            .find_earliest_draw_time(action)
            .or(self.find_time(action.seed?.0))?;
        let delays = list_votes(action, level)
            .filter(|vote| action.get_outcome(vote).get_outputs().is_some())
            .filter_map(|vote| Some(self.find_time(vote.leaf_index)?.saturating_sub(drawn_at)));
        Some(-select_median(delays.map(|delay_ms| -(delay_ms as f32)))?)
    }
}

impl Planner {
    /// Supplies the sizes that the log has had up to now, the earliest first. Each follows its time,
    /// which may be of any one clock.
    pub fn set_log_sizes(&mut self, samples: impl IntoIterator<Item = (Millis, u64)>) {
        self.log_times = LogTimes(Vec::from_iter(samples));
    }
}
