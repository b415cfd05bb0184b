//! A scheduler's configuration file.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::ensure;
use hearth_api::UrlOverrides;
use hearth_io::TlsConfig;
use hearth_planner::Limits;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

/// Keys of `[policy]` that existing files contain, and that have no effect.
const OBSOLETE_KEYS: [&str; 11] = [
    "critical_path",
    "defer_unreproducible",
    "fair_sharing",
    "locality",
    "preemption",
    "skipping",
    "spares",
    "speculation",
    "speed_matching",
    "tail_share",
    "undrawn_leads",
];

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub listen: SocketAddr,
    pub tls: Option<TlsConfig>,
    /// Holds only what the node can derive from the log or learn again.
    #[serde(deserialize_with = "hearth_io::deserialize_path")]
    pub data_directory: PathBuf,
    #[serde(deserialize_with = "hearth_io::deserialize_path")]
    pub trust_file: PathBuf,
    #[serde(deserialize_with = "hearth_io::deserialize_path")]
    pub key_file: PathBuf,
    #[serde(default, skip_serializing_if = "UrlOverrides::is_empty")]
    pub url_overrides: UrlOverrides,
    #[serde(default)]
    pub policy: Policy,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Policy {
    #[serde(flatten)]
    pub limits: Limits,
    #[serde(flatten, skip_serializing)]
    other_keys: BTreeMap<String, IgnoredAny>,
}

impl Policy {
    pub(crate) fn check_keys(&self) -> anyhow::Result<()> {
        for key in self.other_keys.keys() {
            ensure!(
                OBSOLETE_KEYS.contains(&key.as_str()),
                "unknown key {key:?} in [policy]; expected `dispute_budget`, `min_propagation_budget`, `min_lease_ms` or `max_lease_ms`"
            );
            tracing::warn!("`policy.{key}` has no effect; remove it from the configuration");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn obsolete_policy_keys_are_ignored_and_unknown_ones_are_refused() {
        let parse_policy = |text| serde_json::from_str::<Policy>(text).unwrap();
        let policy = parse_policy(r#"{"tail_share": 0.007, "spares": true, "dispute_budget": 8}"#);
        policy.check_keys().unwrap();
        assert_eq!(policy.limits.dispute_budget, 8);
        let error = parse_policy(r#"{"max_lease": 1}"#)
            .check_keys()
            .unwrap_err();
        assert!(error.to_string().contains("\"max_lease\""), "{error}");
    }
}
