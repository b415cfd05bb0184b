//! The Prometheus metrics of each channel's latest release.

use hearth_api::status::ReleaseStatus;
use hearth_io::Registry;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use serde::{Deserialize, Serialize};

/// Times a channel's releases. The log has no clock, so the times are those of the checks.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReleaseTimer {
    sequence: u64,
    /// When a check first saw the release. `None` once it is finished.
    pending_since: Option<u64>,
    /// The duration of the latest release that was watched from before its publication to its end.
    installable_seconds: Option<u64>,
    /// Whether the previous check, in this process, got the channel's status.
    #[serde(skip)]
    is_observed: bool,
    /// Whether that has held since before the release was published.
    #[serde(skip)]
    is_timed: bool,
}

impl ReleaseTimer {
    /// Records a check that got no status.
    pub(crate) fn record_gap(&mut self) {
        self.is_observed = false;
        self.is_timed = false;
    }

    /// `sequence` is 0 for a channel without a release.
    pub(crate) fn record_check(&mut self, sequence: u64, is_finished: bool, unix_time: u64) {
        if sequence != self.sequence {
            self.sequence = sequence;
            self.pending_since = Some(unix_time);
            self.is_timed = self.is_observed;
        }
        self.is_observed = true;
        if let Some(start_time) = self.pending_since.take_if(|_| is_finished)
            && self.is_timed
        {
            self.installable_seconds = Some(unix_time.saturating_sub(start_time));
        }
    }
}

/// What one check knows of a channel's latest release.
pub(crate) struct ReleaseCheck {
    pub(crate) status: ReleaseStatus,
    pub(crate) expires_at: u64,
    /// The disputes that block nothing. `None` if no mirror answered.
    pub(crate) dispute_count: Option<u32>,
}

impl ReleaseCheck {
    /// Whether every package is installable or has a known reason not to be.
    pub(crate) fn is_finished(&self) -> bool {
        let progress = &self.status.progress;
        !self.status.is_pending && progress.is_settled() && progress.accepted_count == 0
    }
}

type GaugeFamily = Family<Vec<(&'static str, String)>, Gauge>;
type GaugeDefinition = (
    &'static str,
    &'static str,
    fn(&ReleaseCheck, &ReleaseTimer, u64) -> Option<u64>,
);

const GAUGES: [GaugeDefinition; 5] = [
    (
        "release_sequence",
        "Sequence number of the latest release",
        |release, _, _| Some(release.status.sequence),
    ),
    (
        "release_expiry_timestamp_seconds",
        "Unix time after which the latest release is stale",
        |release, _, _| Some(release.expires_at),
    ),
    (
        "release_disputes",
        "Packages on whose outputs operators disagree",
        |release, _, _| {
            let progress = &release.status.progress;
            let counts = [
                release.dispute_count?,
                progress.disputed_count,
                progress.inconclusive_count,
            ];
            Some(counts.map(u64::from).iter().sum())
        },
    ),
    (
        "release_pending_seconds",
        "Age of the latest release while it is unfinished, and otherwise 0",
        |_, timer, now| {
            Some(
                timer
                    .pending_since
                    .map_or(0, |start| now.saturating_sub(start)),
            )
        },
    ),
    (
        "time_to_installable_seconds",
        "Time from publication to the end of the latest release that was watched throughout",
        |_, timer, _| timer.installable_seconds,
    ),
];

#[derive(Default)]
pub(crate) struct Metrics {
    gauges: [GaugeFamily; GAUGES.len()],
    packages: GaugeFamily,
    pub(crate) undelivered_notifications: Gauge,
}

impl Metrics {
    pub(crate) fn create_registry(&self) -> Registry {
        let mut registry = Registry::with_prefix("hearth_watch");
        for ((name, help, _), family) in GAUGES.iter().zip(&self.gauges) {
            registry.register(*name, *help, family.clone());
        }
        registry.register(
            "release_packages",
            "Packages of the latest release by status",
            self.packages.clone(),
        );
        registry.register(
            "undelivered_notifications",
            "Notifications that the receiver has not accepted",
            self.undelivered_notifications.clone(),
        );
        registry
    }

    pub(crate) fn set_gauges(&self, release: &ReleaseCheck, timer: &ReleaseTimer, unix_time: u64) {
        let channel_label = ("channel", release.status.channel.to_string());
        for ((_, _, get_value), family) in GAUGES.iter().zip(&self.gauges) {
            if let Some(value) = get_value(release, timer, unix_time) {
                family
                    .get_or_create(&vec![channel_label.clone()])
                    .set(value.try_into().unwrap_or(i64::MAX));
            }
        }
        for (status, count) in release.status.progress.list_counts() {
            let labels = vec![
                channel_label.clone(),
                ("status", status.as_str().to_owned()),
            ];
            self.packages.get_or_create(&labels).set(count.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_release_that_was_watched_throughout_is_timed() {
        let mut timer = ReleaseTimer::default();
        timer.record_check(1, false, 100);
        timer.record_check(1, true, 110);
        assert_eq!(timer.installable_seconds, None);

        timer.record_check(2, false, 120);
        timer.record_check(2, true, 150);
        timer.record_check(2, true, 160);
        assert_eq!(timer.installable_seconds, Some(30));

        timer.record_check(3, false, 170);
        timer.record_gap();
        timer.record_check(3, true, 500);
        assert_eq!(timer.installable_seconds, Some(30));

        timer.record_check(4, false, 510);
        timer = serde_json::from_str(&serde_json::to_string(&timer).unwrap()).unwrap();
        timer.record_check(4, false, 600);
        assert_eq!(timer.pending_since, Some(510));
        timer.record_check(4, true, 610);
        assert_eq!(timer.installable_seconds, Some(30));
    }
}
