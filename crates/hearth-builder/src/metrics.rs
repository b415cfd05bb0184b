//! A builder's Prometheus metrics.

use std::sync::atomic::AtomicBool;

use hearth_io::Registry;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;

#[derive(Debug, Default)]
pub(crate) struct Metrics {
    pub(crate) active_runs: Gauge,
    pub(crate) completed_runs: Counter,
    pub(crate) abandoned_runs: Counter,
    pub(crate) unpublished_records: Gauge,
    /// Whether the latest poll failed.
    pub(crate) is_disconnected: AtomicBool,
}

impl Metrics {
    pub(crate) fn create_registry(&self) -> Registry {
        let mut registry = Registry::with_prefix("hearth_builder");
        registry.register(
            "active_runs",
            "Runs that hold or await a slot",
            self.active_runs.clone(),
        );
        registry.register(
            "completed_runs",
            "Runs with an outcome",
            self.completed_runs.clone(),
        );
        registry.register(
            "abandoned_runs",
            "Runs without an outcome",
            self.abandoned_runs.clone(),
        );
        let help = "Records that the log has not acknowledged";
        registry.register(
            "unpublished_records",
            help,
            self.unpublished_records.clone(),
        );
        registry
    }
}
