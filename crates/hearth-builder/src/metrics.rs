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
    pub(crate) restored_outputs: Counter,
    pub(crate) upload_backlog_seconds: Gauge,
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
        let help = "Kept outputs that were uploaded because a mirror lacked them";
        registry.register("restored_outputs", help, self.restored_outputs.clone());
        let help = "Time that the link needs for the unfinished uploads";
        registry.register(
            "upload_backlog_seconds",
            help,
            self.upload_backlog_seconds.clone(),
        );
        registry
    }
}
