//! Samples the size of the log, whose entries have no times, so that a new planner knows which of
//! them still count toward a configured budget, and how long the logged runs took at most. Without
//! samples, all entries count.

use std::convert::Infallible;
use std::path::Path;
use std::time::{Duration, SystemTime};

use hearth_io::fs::{read_limited, write_atomic};
use hearth_planner::{BUDGET_PERIOD_MS, LOG_SAMPLE_INTERVAL_MS};
use hearth_transfer::run_blocking;

use crate::node::Node;

/// The file is [`hearth_core::encode`] of the samples, and then their checksum, which earlier releases omitted.
const FILE_NAME: &str = "log-sizes.v1";
/// No multiple of a sample's size, so no damaged count makes a file valid without its checksum.
const CHECKSUM_BYTES: usize = 8;
const MAX_FILE_BYTES: u64 = 1 << 20;
/// A sample is dropped if its age is this multiple of the gap that it leaves.
const MIN_AGE_PER_GAP: u64 = 16;
const MAX_GAP_MS: u64 = 60_000;
/// While the log does not grow, the file is rewritten this often.
const IDLE_SAVE_INTERVAL_MS: u64 = 10_000;

/// Each sample is a Unix time in milliseconds, and the size of the log at that time. A size has at
/// most two: its first and its last.
#[derive(Debug, Default)]
pub(crate) struct LogSizes(Vec<(u64, u64)>);

pub(crate) fn get_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .map_or(0, |time| time.as_millis() as u64)
}

fn compute_checksum(body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let hash = hearth_core::hash_in_domain("log-sizes", body);
    std::array::from_fn(|index| hash[index])
}

impl LogSizes {
    fn encode_file(&self) -> Vec<u8> {
        let mut bytes = hearth_core::encode(&self.0);
        bytes.extend(compute_checksum(&bytes));
        bytes
    }

    /// A missing or damaged file gives no samples.
    pub(crate) fn load_file(data_directory: &Path) -> Self {
        let bytes =
            read_limited(&data_directory.join(FILE_NAME), MAX_FILE_BYTES).unwrap_or_default();
        let body = match bytes.split_last_chunk() {
            Some((body, checksum)) if *checksum == compute_checksum(body) => body,
            _ => &bytes[..],
        };
        Self(hearth_core::decode(body).unwrap_or_default())
    }

    /// Returns a size that the log had reached [`BUDGET_PERIOD_MS`] before `unix_ms`.
    pub(crate) fn get_expired_size(&self, unix_ms: u64) -> u64 {
        let samples = self
            .0
            .iter()
            .filter(|(time, _)| unix_ms.saturating_sub(*time) >= BUDGET_PERIOD_MS);
        samples.map(|(_, size)| *size).max().unwrap_or(0)
    }

    /// Returns the samples, and then one of `current_size`.
    pub(crate) fn list_samples(&self, current_size: u64) -> impl Iterator<Item = (u64, u64)> {
        self.0
            .iter()
            .copied()
            .chain([(get_unix_ms(), current_size)])
    }

    /// Returns the new content of the file, if it is to be rewritten.
    fn add_sample(&mut self, unix_ms: u64, size: u64) -> Option<Vec<u8>> {
        if let Some(&(last_unix_ms, _)) = self.0.last().filter(|last| last.1 == size) {
            if matches!(self.0[..], [.., previous, _] if previous.1 == size) {
                self.0.pop();
            }
            self.0.push((unix_ms, size));
            return (unix_ms / IDLE_SAVE_INTERVAL_MS != last_unix_ms / IDLE_SAVE_INTERVAL_MS)
                .then(|| self.encode_file());
        }
        let sizes = self.get_expired_size(unix_ms)..size;
        let samples = std::mem::take(&mut self.0).into_iter();
        for (time, size) in samples.filter(|sample| sizes.contains(&sample.1)) {
            let max_gap_ms = (unix_ms.abs_diff(time) / MIN_AGE_PER_GAP).min(MAX_GAP_MS);
            if matches!(self.0[..], [.., previous, _] if time.abs_diff(previous.0) <= max_gap_ms) {
                self.0.pop();
            }
            self.0.push((time, size));
        }
        self.0.push((unix_ms, size));
        Some(self.encode_file())
    }
}

pub(crate) async fn sample_log_sizes_forever(node: &Node) -> Infallible {
    loop {
        tokio::time::sleep(Duration::from_millis(LOG_SAMPLE_INTERVAL_MS)).await;
        // The size of an outdated state would date the missing entries too late.
        let bytes = node.driver.call(|driver| {
            if driver.is_state_outdated() {
                None
            } else {
                driver
                    .log_sizes
                    .add_sample(get_unix_ms(), driver.state.get_size())
            }
        });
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
    fn old_samples_are_thinned_and_recent_ones_are_kept() {
        let mut sizes = LogSizes::default();
        for second in 1..=7_200 {
            sizes.add_sample(1_000 * second, second);
        }
        assert!(sizes.0.len() < 400, "{} samples", sizes.0.len());
        for pair in sizes.0.windows(2) {
            let max_gap_ms = ((7_200_000 - pair[1].0) / MIN_AGE_PER_GAP).clamp(1_000, MAX_GAP_MS);
            assert!(pair[1].0 - pair[0].0 <= max_gap_ms, "{pair:?}");
        }
    }

    #[test]
    fn a_file_with_a_flipped_bit_gives_no_samples() {
        let directory = tempfile::tempdir().unwrap();
        let load_samples = |bytes: &[u8]| {
            std::fs::write(directory.path().join(FILE_NAME), bytes).unwrap();
            LogSizes::load_file(directory.path()).0
        };
        let sizes = LogSizes(vec![(1_000, 7), (2_000, 8)]);
        let bytes = sizes.encode_file();
        assert_eq!(load_samples(&bytes), sizes.0);
        assert_eq!(load_samples(&hearth_core::encode(&sizes.0)), sizes.0);
        for bit_index in 0..8 * bytes.len() {
            let mut damaged_bytes = bytes.clone();
            damaged_bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            assert_eq!(load_samples(&damaged_bytes), [], "bit {bit_index}");
        }
    }

    #[test]
    fn an_idle_log_keeps_its_first_and_last_sample() {
        let mut sizes = LogSizes::default();
        let saved_files = (1..=600).filter_map(|second| sizes.add_sample(1_000 * second, 7));
        assert_eq!(saved_files.count(), 61);
        sizes.add_sample(601_000, 8);
        assert_eq!(sizes.0, [(1_000, 7), (600_000, 7), (601_000, 8)]);
    }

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
