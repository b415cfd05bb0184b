//! A mirror's metrics, besides those of blob serving.

use hearth_io::Registry;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;

#[derive(Default)]
pub(crate) struct Metrics {
    pub(crate) upload_count: Counter,
    pub(crate) refused_upload_count: Counter,
    pub(crate) shed_request_count: Counter,
    pub(crate) evicted_count: Counter,
    pub(crate) copied_count: Counter,
    pub(crate) log_size: Gauge,
    pub(crate) unbound_bytes: Gauge,
    pub(crate) bound_bytes: Gauge,
    pub(crate) variant_bytes: Gauge,
    pub(crate) damaged_count: Gauge,
    pub(crate) repair_queue_length: Gauge,
    pub(crate) lost_output_count: Gauge,
    pub(crate) cache_bytes: Family<[(&'static str, &'static str); 1], Gauge>,
}

impl Metrics {
    pub(crate) fn register(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            ("uploads", "Uploads accepted", &self.upload_count),
            (
                "uploads_refused",
                "Uploads refused or failed",
                &self.refused_upload_count,
            ),
            (
                "requests_shed",
                "Requests refused because of the load",
                &self.shed_request_count,
            ),
            (
                "blobs_evicted",
                "Blobs deleted to free space",
                &self.evicted_count,
            ),
            (
                "blobs_copied",
                "Blobs copied from mirrors and log replicas",
                &self.copied_count,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, gauge) in [
            ("log_size", "Log entries applied", &self.log_size),
            (
                "unbound_bytes",
                "Disk space charged to unbound uploads",
                &self.unbound_bytes,
            ),
            (
                "bound_bytes",
                "Disk space charged to sources and accepted outputs",
                &self.bound_bytes,
            ),
            (
                "variant_bytes",
                "Disk space charged to outputs on which operators disagree",
                &self.variant_bytes,
            ),
            (
                "damaged_blobs",
                "Required blobs whose files are missing or were corrupt",
                &self.damaged_count,
            ),
            (
                "repair_queue_length",
                "Blobs that wait to be checked or copied",
                &self.repair_queue_length,
            ),
            (
                "lost_outputs",
                "Bound outputs that no mirror delivered",
                &self.lost_output_count,
            ),
        ] {
            registry.register(name, help, gauge.clone());
        }
        let help = "Estimated memory of each cache";
        registry.register("cache_bytes", help, self.cache_bytes.clone());
    }
}
