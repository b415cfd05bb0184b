//! The replica's Prometheus metrics.

use hearth_api::log::{AppendResult, Rejection};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

pub(super) struct Metrics {
    pub log_size: Gauge,
    pub checkpoint_size: Gauge,
    pub command_length: Histogram,
    pub append_seconds: Histogram,
    pub repaired_blobs: Counter,
    submissions: Family<[(&'static str, &'static str); 1], Counter>,
}

impl Metrics {
    pub(super) fn new() -> Self {
        Self {
            log_size: Gauge::default(),
            checkpoint_size: Gauge::default(),
            command_length: Histogram::new(exponential_buckets(1.0, 4.0, 8)),
            append_seconds: Histogram::new(exponential_buckets(0.0005, 2.0, 14)),
            repaired_blobs: Counter::default(),
            submissions: Family::default(),
        }
    }

    pub(super) fn create_registry(&self) -> Registry {
        let mut registry = Registry::with_prefix("hearth_log");
        registry.register("size", "Leaves applied", self.log_size.clone());
        registry.register(
            "checkpoint_size",
            "Leaves under the cosigned checkpoint",
            self.checkpoint_size.clone(),
        );
        registry.register(
            "command_length",
            "Operations in each proposed command",
            self.command_length.clone(),
        );
        registry.register(
            "append_seconds",
            "Duration of append requests",
            self.append_seconds.clone(),
        );
        registry.register(
            "repaired_blobs",
            "Blobs copied from other replicas",
            self.repaired_blobs.clone(),
        );
        registry.register(
            "submissions",
            "Submissions by result",
            self.submissions.clone(),
        );
        registry
    }

    pub(super) fn count_results(&self, results: &[AppendResult]) {
        let get_label = |result: &AppendResult| match result {
            Ok(receipt) if receipt.is_duplicate => "duplicate",
            Ok(_) => "appended",
            Err(Rejection::RateLimited) => "rate_limited",
            Err(_) => "rejected",
        };
        for run in results.chunk_by(|left, right| get_label(left) == get_label(right)) {
            self.submissions
                .get_or_create(&[("result", get_label(&run[0]))])
                .inc_by(run.len() as u64);
        }
    }
}
