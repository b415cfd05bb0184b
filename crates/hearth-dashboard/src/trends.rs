//! The queue, the throughput and the reproducibility over time, at several resolutions.

use std::collections::BTreeMap;

use hearth_core::ChannelName;
use serde::{Deserialize, Serialize};

/// A time range that ends now.
pub(crate) struct Period {
    pub(crate) name: &'static str,
    pub(crate) bucket_ms: u64,
    pub(crate) bucket_count: u64,
}

const MINUTE_MS: u64 = 60_000;
pub(crate) const PERIODS: [Period; 4] = [
    Period {
        name: "hour",
        bucket_ms: MINUTE_MS / 2,
        bucket_count: 120,
    },
    Period {
        name: "day",
        bucket_ms: 10 * MINUTE_MS,
        bucket_count: 144,
    },
    Period {
        name: "month",
        bucket_ms: 240 * MINUTE_MS,
        bucket_count: 180,
    },
    Period {
        name: "year",
        bucket_ms: 2880 * MINUTE_MS,
        bucket_count: 183,
    },
];

/// Of the packages of a release whose outputs are all bound, those without a local output.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reproducibility {
    pub(crate) built_count: u32,
    pub(crate) reproduced_count: u32,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct ChannelSample {
    /// The packages that wait or are being built. A bucket has the maximum.
    pub(crate) open_count: u32,
    /// A bucket has the last.
    pub(crate) reproducibility: Reproducibility,
}

/// What was observed during some time.
#[derive(Debug, Default, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sample {
    pub(crate) duration_ms: u64,
    pub(crate) record_count: u64,
    pub(crate) channels: BTreeMap<ChannelName, ChannelSample>,
}

/// For each of [`PERIODS`], the sum of each bucket's samples by the bucket's index since 1970.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Trends([BTreeMap<u64, Sample>; PERIODS.len()]);

impl Trends {
    pub(crate) fn add_sample(&mut self, now_ms: u64, sample: &Sample) {
        for (buckets, period) in self.0.iter_mut().zip(&PERIODS) {
            let bucket = buckets.entry(now_ms / period.bucket_ms).or_default();
            bucket.duration_ms += sample.duration_ms;
            bucket.record_count += sample.record_count;
            for (name, new) in &sample.channels {
                let old = bucket.channels.entry(name.clone()).or_default();
                *old = ChannelSample {
                    open_count: old.open_count.max(new.open_count),
                    ..*new
                };
            }
            if buckets.len() as u64 > period.bucket_count {
                buckets.pop_first();
            }
        }
    }

    /// Returns each bucket of the period at `index` with its start time, the oldest first.
    pub(crate) fn list_buckets(&self, index: usize, now_ms: u64) -> Vec<(u64, Option<Sample>)> {
        let period = &PERIODS[index];
        let end = now_ms / period.bucket_ms + 1;
        let indexes = end.saturating_sub(period.bucket_count)..end;
        Vec::from_iter(
            indexes.map(|each| (each * period.bucket_ms, self.0[index].get(&each).cloned())),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_sum_records_keep_the_longest_queue_and_leave_gaps() {
        let channel: ChannelName = "stable".parse().unwrap();
        let create_sample = |record_count, open_count| Sample {
            duration_ms: 500 * record_count,
            record_count,
            channels: [(
                channel.clone(),
                ChannelSample {
                    open_count,
                    ..ChannelSample::default()
                },
            )]
            .into(),
        };
        let mut trends = Trends::default();
        for minute in 0..200 {
            trends.add_sample(minute * MINUTE_MS, &create_sample(1, 7));
            trends.add_sample(minute * MINUTE_MS + 500, &create_sample(2, 3));
        }
        assert_eq!(trends.0[0].len() as u64, PERIODS[0].bucket_count);
        let buckets = trends.list_buckets(0, 199 * MINUTE_MS);
        assert_eq!(
            buckets[118..],
            [
                (198 * MINUTE_MS + 30_000, None),
                (199 * MINUTE_MS, Some(create_sample(3, 7)))
            ]
        );
        assert_eq!(
            trends.list_buckets(1, 199 * MINUTE_MS).pop().unwrap().1,
            Some(create_sample(30, 7))
        );
    }
}
