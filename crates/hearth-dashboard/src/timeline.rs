//! The progress of each channel's current or last rebuild. The log has no times, so this covers only
//! what the running dashboard has seen.

use std::time::{Duration, Instant};

use hearth_state::Progress;
use hearth_store::StoreError;

use crate::server::Dashboard;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// A timeline is thinned to half when it reaches this length.
const MAX_SAMPLE_COUNT: usize = 512;

/// Each change of the progress. Releases that overlap share one timeline.
#[derive(Default, Clone)]
pub(crate) struct Timeline {
    /// That of the release of the last sample.
    sequence: u64,
    samples: Vec<(Instant, Progress)>,
}

impl Timeline {
    fn add_sample(&mut self, now: Instant, sequence: u64, progress: Progress) {
        let is_same_release = std::mem::replace(&mut self.sequence, sequence) == sequence;
        match self.samples.last() {
            Some((_, last)) if *last == progress && is_same_release => return,
            Some((_, last)) if last.is_settled() => self.samples.clear(),
            _ if self.samples.len() >= MAX_SAMPLE_COUNT => {
                self.samples = self.samples.iter().copied().step_by(2).collect()
            }
            _ => {}
        }
        self.samples.push((now, progress));
    }

    /// Returns the samples up to `now`, when the latest release is `sequence` and has `progress`.
    pub(crate) fn into_samples(
        mut self,
        now: Instant,
        sequence: u64,
        progress: Progress,
    ) -> Vec<(Instant, Progress)> {
        match self.samples.last() {
            Some((_, last)) if !last.is_settled() => self.samples.push((now, progress)),
            _ => self.add_sample(now, sequence, progress),
        }
        self.samples
    }
}

pub(crate) async fn sample_progress(dashboard: &Dashboard) -> Result<(), StoreError> {
    loop {
        for name in dashboard.list_channels() {
            let view = dashboard.read_state(|state| {
                state
                    .get_release(&name, None)?
                    .map(|logged| {
                        state
                            .view_release(&logged)
                            .map(|view| (logged.release.sequence, view.progress))
                    })
                    .transpose()
            })?;
            let (sequence, progress) = view.unwrap_or_default();
            dashboard
                .timelines
                .lock()
                .entry(name)
                .or_default()
                .add_sample(Instant::now(), sequence, progress);
        }
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use hearth_state::PackageStatus::{Building, Installable};

    use super::*;

    #[test]
    fn rebuild_between_two_samples_clears_the_previous_timeline() {
        let now = Instant::now();
        let mut timeline = Timeline::default();
        let [open, settled] = [Building, Installable].map(|each| Progress::count_statuses([each]));
        timeline.add_sample(now, 1, open);
        timeline.add_sample(now, 1, settled);
        assert_eq!(timeline.clone().into_samples(now, 1, settled).len(), 2);
        assert_eq!(timeline.into_samples(now, 2, settled), [(now, settled)]);
    }
}
