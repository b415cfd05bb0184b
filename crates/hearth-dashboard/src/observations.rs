//! What the dashboard saw over time. The log cannot restore it, so it has a file of its own, which
//! outlives a replaced state.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use hearth_core::ChannelName;
use hearth_io::fs::{ignore_not_found, read_limited, write_durable};
use hearth_state::Progress;
use hearth_store::StoreError;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::LogState;
use crate::server::Dashboard;
use crate::timeline::Timeline;
use crate::trends::{ChannelSample, Sample, Trends};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// A change between two samples that are further apart has no known time.
const MAX_SAMPLE_GAP_MS: u64 = 10_000;
/// A crash loses at most this much of the trends.
const SAVE_INTERVAL_MS: u64 = 60_000;
const MAX_FILE_BYTES: u64 = 256 << 20;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Observations {
    #[serde(skip)]
    path: PathBuf,
    pub(crate) timelines: BTreeMap<ChannelName, Timeline>,
    pub(crate) trends: Trends,
}

pub(crate) fn get_unix_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl Observations {
    /// Starts empty if the file beside `state_path` is missing or damaged.
    pub(crate) fn open(state_path: &Path) -> std::io::Result<Self> {
        let path = state_path.with_extension("observations-1.json");
        let stored = ignore_not_found(read_limited(&path, MAX_FILE_BYTES))?.and_then(|bytes| {
            serde_json::from_slice(&bytes)
                .inspect_err(|error| tracing::warn!(%error, path = %path.display(), "the trends start empty, because their file is damaged"))
                .ok()
        });
        Ok(Self {
            path,
            ..stored.unwrap_or_default()
        })
    }

    /// An error is only logged, because the next call stores the same data.
    pub(crate) fn save(&self) {
        let bytes = serde_json::to_vec(self).expect("every key is a string or a number");
        if let Err(error) = block_in_place(|| write_durable(&self.path, &bytes)) {
            tracing::warn!(%error, "cannot store the trends");
        }
    }
}

/// Returns each channel with the sequence and the progress of its latest release.
fn read_progresses(state: &LogState) -> Result<Vec<(ChannelName, u64, Progress)>, StoreError> {
    let mut progresses = Vec::new();
    for name in state.get_channels().keys() {
        if let Some(logged) = state.get_release(name, None)? {
            progresses.push((
                name.clone(),
                logged.release.sequence,
                state.view_release(&logged)?.progress,
            ));
        }
    }
    Ok(progresses)
}

/// Takes no sample while the state is behind the log. Returns only if the state cannot be read.
pub(crate) async fn sample_progress(dashboard: &Dashboard) -> Result<(), StoreError> {
    let mut previous_ms = None;
    let mut saved_ms = get_unix_ms();
    loop {
        if dashboard.catch_up_with_log().await {
            let progresses = dashboard.read_state(read_progresses)?;
            let now_ms = get_unix_ms();
            let gap_ms = previous_ms
                .replace(now_ms)
                .and_then(|time| now_ms.checked_sub(time))
                .filter(|gap| *gap <= MAX_SAMPLE_GAP_MS);
            let record_count = dashboard.unsampled_record_count.swap(0, Relaxed);
            let mut sample = gap_ms.map_or_else(Sample::default, |duration_ms| Sample {
                duration_ms,
                record_count,
                ..Sample::default()
            });
            let mut must_save = now_ms.abs_diff(saved_ms) >= SAVE_INTERVAL_MS;
            let mut observations = dashboard.observations.lock();
            for (name, sequence, progress) in progresses {
                let timeline = observations.timelines.entry(name.clone()).or_default();
                must_save |= timeline.add_sample(now_ms, sequence, progress, gap_ms.is_some());
                let reproducibility = dashboard
                    .reproducibility
                    .lock()
                    .get(&name)
                    .copied()
                    .unwrap_or_default();
                sample.channels.insert(
                    name,
                    ChannelSample {
                        open_count: progress.count_open(),
                        reproducibility,
                    },
                );
            }
            observations.trends.add_sample(now_ms, &sample);
            if must_save {
                observations.save();
                saved_ms = now_ms;
            }
        }
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}
