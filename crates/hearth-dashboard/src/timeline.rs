//! The progress of a channel's current or last rebuild. The log has no times, so a time is known only
//! if the dashboard was following the log then.

use hearth_state::Progress;
use serde::{Deserialize, Serialize};

/// A timeline is thinned to half when it reaches this length.
const MAX_SAMPLE_COUNT: usize = 512;

/// Each change of the progress of one release.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(crate) struct Timeline {
    /// That of the release of the last sample.
    sequence: u64,
    /// With Unix times in milliseconds.
    samples: Vec<(u64, Progress)>,
    /// Whether the first sample was taken when the rebuild started.
    is_start_known: bool,
    /// Whether the last sample was taken when the progress changed.
    is_end_known: bool,
}

/// When a rebuild ended, and its duration if that is known. Both are in milliseconds.
#[derive(Debug, PartialEq)]
pub(crate) struct Completion {
    pub(crate) end_ms: u64,
    pub(crate) duration_ms: Option<u64>,
}

impl Timeline {
    /// `is_continuous` says that the previous sample was taken just before. Returns whether the
    /// rebuild has started or ended.
    pub(crate) fn add_sample(
        &mut self,
        now_ms: u64,
        sequence: u64,
        progress: Progress,
        is_continuous: bool,
    ) -> bool {
        let is_same_release = std::mem::replace(&mut self.sequence, sequence) == sequence;
        match self.samples.last() {
            Some((_, last)) if *last == progress && is_same_release => return false,
            Some((_, last)) if !last.is_settled() && is_same_release => {}
            _ => {
                self.samples.clear();
                self.is_start_known = is_continuous;
            }
        }
        if self.samples.len() >= MAX_SAMPLE_COUNT {
            self.samples = self.samples.iter().copied().step_by(2).collect();
        }
        // The system clock may have been set back.
        let now_ms = self
            .samples
            .last()
            .map_or(now_ms, |(time, _)| now_ms.max(*time));
        self.samples.push((now_ms, progress));
        self.is_end_known = is_continuous;
        self.samples.len() == 1 || progress.is_settled()
    }

    /// Returns the samples up to `now_ms` that belong to a release `sequence` with `progress`.
    pub(crate) fn list_samples(
        &self,
        now_ms: u64,
        sequence: u64,
        progress: Progress,
    ) -> Vec<(u64, Progress)> {
        match self.samples.last() {
            Some((time, last))
                if sequence == self.sequence && !last.is_settled() && !progress.is_settled() =>
            {
                [&self.samples[..], &[(now_ms.max(*time), progress)]].concat()
            }
            _ if self.find_completion(sequence, progress).is_some() => self.samples.clone(),
            _ => Vec::new(),
        }
    }

    pub(crate) fn find_completion(&self, sequence: u64, progress: Progress) -> Option<Completion> {
        let [(start_ms, _), .., (end_ms, last)] = self.samples[..] else {
            return None;
        };
        (self.is_end_known && sequence == self.sequence && last == progress && last.is_settled())
            .then(|| Completion {
                end_ms,
                duration_ms: self.is_start_known.then_some(end_ms - start_ms),
            })
    }
}

#[cfg(test)]
mod tests {
    use hearth_state::PackageStatus::{Building, Installable};

    use super::*;

    fn get_progresses() -> [Progress; 2] {
        [Building, Installable].map(|each| Progress::count_statuses([each]))
    }

    #[test]
    fn rebuild_between_two_samples_clears_the_previous_timeline() {
        let mut timeline = Timeline::default();
        let [open, settled] = get_progresses();
        timeline.add_sample(0, 1, open, true);
        timeline.add_sample(5, 1, settled, true);
        assert_eq!(timeline.list_samples(9, 1, settled).len(), 2);
        assert_eq!(timeline.list_samples(9, 2, settled), []);
        timeline.add_sample(9, 2, settled, true);
        assert_eq!(timeline.find_completion(2, settled), None);
    }

    #[test]
    fn a_release_has_its_own_duration_while_an_earlier_one_is_open() {
        let mut timeline = Timeline::default();
        let [open, settled] = get_progresses();
        timeline.add_sample(0, 1, open, true);
        timeline.add_sample(1000, 2, open, true);
        timeline.add_sample(1007, 2, settled, true);
        let completion = timeline.find_completion(2, settled).unwrap();
        assert_eq!(completion.duration_ms, Some(7));
    }

    #[test]
    fn only_observed_times_are_reported() {
        let [open, settled] = get_progresses();
        for (is_start_observed, is_end_observed, expected) in [
            (true, true, Some(Some(17))),
            (false, true, Some(None)),
            (true, false, None),
            (false, false, None),
        ] {
            let mut timeline = Timeline::default();
            timeline.add_sample(3, 1, open, is_start_observed);
            timeline.add_sample(20, 1, settled, is_end_observed);
            timeline.add_sample(99, 1, settled, false);
            assert_eq!(
                timeline.find_completion(1, settled),
                expected.map(|duration_ms| Completion {
                    end_ms: 20,
                    duration_ms
                })
            );
        }
    }
}
