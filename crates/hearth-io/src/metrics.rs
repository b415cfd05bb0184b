//! Metrics that are computed at each scrape.

use std::fmt;
use std::path::Path;

use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;

use crate::{Registry, TlsConfig};

struct ComputedGauge<F> {
    name: &'static str,
    help: &'static str,
    compute_value: F,
}

impl<F> fmt::Debug for ComputedGauge<F> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name)
    }
}

impl<F: Fn() -> Option<i64> + Send + Sync + 'static> Collector for ComputedGauge<F> {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Some(value) = (self.compute_value)() else {
            return Ok(());
        };
        encoder
            .encode_descriptor(self.name, self.help, None, MetricType::Gauge)?
            .encode_gauge(&value)
    }
}

/// Registers a gauge that a scrape omits while `compute_value` returns `None`.
pub fn register_computed_gauge(
    registry: &mut Registry,
    name: &'static str,
    help: &'static str,
    compute_value: impl Fn() -> Option<i64> + Send + Sync + 'static,
) {
    registry.register_collector(Box::new(ComputedGauge {
        name,
        help,
        compute_value,
    }));
}

/// Registers the space of the file system of `data_directory`, and the expiry of the certificate of `tls`.
pub fn register_host_metrics(
    registry: &mut Registry,
    data_directory: &Path,
    tls: Option<&TlsConfig>,
) {
    let mut register_space = |name, help, count_blocks: fn(&rustix::fs::StatVfs) -> u64| {
        let directory = data_directory.to_owned();
        register_computed_gauge(registry, name, help, move || {
            let status = rustix::fs::statvfs(&directory).ok()?;
            i64::try_from(count_blocks(&status).checked_mul(status.f_frsize)?).ok()
        });
    };
    register_space(
        "disk_free_bytes",
        "Available space of the data directory's file system.",
        |status| status.f_bavail,
    );
    register_space(
        "disk_size_bytes",
        "Size of the data directory's file system.",
        |status| status.f_blocks,
    );
    if let Some(tls) = tls.cloned() {
        // Like the listener, this keeps the previous certificate while the files are invalid.
        let expiry = Mutex::new(tls.read_expiry());
        register_computed_gauge(
            registry,
            "certificate_expiry_timestamp_seconds",
            "Unix time at which the listener's certificate expires.",
            move || {
                let mut expiry = expiry.lock();
                *expiry = tls.read_expiry().or(*expiry);
                *expiry
            },
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn scrape_value(registry: &Registry, name: &str) -> i64 {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, registry).unwrap();
        let value = text.lines().find_map(|line| line.strip_prefix(name));
        value.expect(&text).trim().parse().unwrap()
    }

    #[test]
    fn expiry_follows_a_renewal_once_its_key_matches() {
        let directory = tempfile::tempdir().unwrap();
        let tls = TlsConfig {
            certificate_file: directory.path().join("certificate"),
            key_file: directory.path().join("key"),
        };
        let renew_certificate = |year| {
            let key = rcgen::KeyPair::generate().unwrap();
            let mut parameters = rcgen::CertificateParams::default();
            parameters.not_after = rcgen::date_time_ymd(year, 1, 1);
            let certificate = parameters.self_signed(&key).unwrap();
            std::fs::write(&tls.certificate_file, certificate.pem()).unwrap();
            key.serialize_pem()
        };
        std::fs::write(&tls.key_file, renew_certificate(2030)).unwrap();
        let mut registry = Registry::with_prefix("node");
        register_host_metrics(&mut registry, directory.path(), Some(&tls));
        let scrape_expiry = || scrape_value(&registry, "node_certificate_expiry_timestamp_seconds");
        // From 2050 on, X.509 has another encoding of times.
        let new_key = renew_certificate(2060);
        assert_eq!(scrape_expiry(), 1_893_456_000);
        std::fs::write(&tls.key_file, new_key).unwrap();
        assert_eq!(scrape_expiry(), 2_840_140_800);

        let free_bytes = scrape_value(&registry, "node_disk_free_bytes");
        assert!((1..=scrape_value(&registry, "node_disk_size_bytes")).contains(&free_bytes));
    }
}
