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
pub(crate) struct Timeline(pub(crate) Vec<(Instant, Progress)>);

impl Timeline {
    fn add_sample(&mut self, now: Instant, progress: Progress) {
        match self.0.last() {
            Some((_, last)) if *last == progress => return,
            Some((_, last)) if last.is_settled() => self.0.clear(),
            _ if self.0.len() >= MAX_SAMPLE_COUNT => {
                self.0 = self.0.iter().copied().step_by(2).collect()
            }
            _ => {}
        }
        self.0.push((now, progress));
    }
}

pub(crate) async fn sample_progress(dashboard: &Dashboard) -> Result<(), StoreError> {
    loop {
        for name in dashboard.list_channels() {
            let view = dashboard.read_state(|state| {
                state
                    .get_release(&name, None)?
                    .map(|logged| state.view_release(&logged))
                    .transpose()
            })?;
            let progress = view.unwrap_or_default().progress;
            dashboard
                .timelines
                .lock()
                .entry(name)
                .or_default()
                .add_sample(Instant::now(), progress);
        }
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}
