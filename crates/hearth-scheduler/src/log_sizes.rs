//! Samples the size of the log, whose entries have no times, so that a new planner knows which of
//! them still count toward a configured budget. Without samples, all of them count.

use std::convert::Infallible;
use std::path::Path;
use std::time::{Duration, SystemTime};

use hearth_io::fs::{read_limited, write_atomic};
use hearth_planner::BUDGET_PERIOD_MS;
use hearth_transfer::run_blocking;

use crate::node::Node;

const FILE_NAME: &str = "log-sizes.v1";
const MAX_FILE_BYTES: u64 = 1 << 20;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(60);

/// Each sample is a Unix time in milliseconds, and a size that the log had reached by then.
#[derive(Debug, Default)]
pub(crate) struct LogSizes(Vec<(u64, u64)>);

pub(crate) fn get_unix_ms() -> u64 {
    (SystemTime::UNIX_EPOCH.elapsed()).map_or(0, |time| time.as_millis() as u64)
}

impl LogSizes {
    /// A missing or undecodable file gives no samples.
    pub(crate) fn load_file(data_directory: &Path) -> Self {
        let bytes = read_limited(&data_directory.join(FILE_NAME), MAX_FILE_BYTES);
        Self(hearth_core::decode(&bytes.unwrap_or_default()).unwrap_or_default())
    }

    /// Returns a size that the log had reached [`BUDGET_PERIOD_MS`] before `unix_ms`.
    pub(crate) fn get_expired_size(&self, unix_ms: u64) -> u64 {
        let samples =
            (self.0.iter()).filter(|(time, _)| unix_ms.saturating_sub(*time) >= BUDGET_PERIOD_MS);
        samples.map(|(_, size)| *size).max().unwrap_or(0)
    }

    /// Returns the new content of the file, unless `size` is that of the last sample.
    fn add_sample(&mut self, unix_ms: u64, size: u64) -> Option<Vec<u8>> {
        if self.0.last().is_some_and(|last| last.1 == size) {
            return None;
        }
        let sizes = self.get_expired_size(unix_ms)..size;
        self.0.retain(|sample| sizes.contains(&sample.1));
        self.0.push((unix_ms, size));
        Some(hearth_core::encode(&self.0))
    }
}

pub(crate) async fn sample_log_sizes_forever(node: &Node) -> Infallible {
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let bytes = node
            .call(|driver| (driver.log_sizes).add_sample(get_unix_ms(), driver.state.get_size()));
        let path = node.config.data_directory.join(FILE_NAME);
        if let Some(bytes) = bytes.await
            && let Err(error) = run_blocking(move || write_atomic(&path, &bytes)).await
        {
            tracing::warn!("cannot save {FILE_NAME}: {error}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_expire_one_period_after_their_sample_across_restarts() {
        let directory = tempfile::tempdir().unwrap();
        for (index, expected) in (0..).zip([0, 0, 10, 11, 12, 13]) {
            let mut sizes = LogSizes::load_file(directory.path());
            let unix_ms = index * BUDGET_PERIOD_MS / 2;
            assert_eq!(sizes.get_expired_size(unix_ms), expected);
            let bytes = sizes.add_sample(unix_ms, 10 + index).unwrap();
            assert!(sizes.0.len() <= 3);
            std::fs::write(directory.path().join(FILE_NAME), bytes).unwrap();
        }
    }
}
