//! The release of a node, and the rules that it implements.

use std::fmt;
use std::str::FromStr;

use hearth_core::LATEST_RULES_VERSION;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};

/// `GET`, on every node: a [`NodeVersion`] as JSON.
pub const VERSION_PATH: &str = "/v1/version";
/// In a poll: the builder's [`NodeVersion`] as text. Release 0.1.0 omits it.
pub const VERSION_HEADER: &str = "hearth-version";
const MAX_RELEASE_BYTES: usize = 64;

/// Every release must be able to read this from every other, so unknown fields are ignored.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeVersion {
    pub release: String,
    /// The node implements this version of the rules, and every earlier one.
    pub max_rules_version: u32,
}

impl NodeVersion {
    pub fn get_own() -> Self {
        Self {
            release: env!("CARGO_PKG_VERSION").to_owned(),
            max_rules_version: LATEST_RULES_VERSION,
        }
    }

    pub(crate) fn register_metric(self, registry: &mut Registry) {
        let labels = [
            ("release", self.release),
            ("max_rules_version", self.max_rules_version.to_string()),
        ];
        registry.register(
            "build",
            "The node's release, and the rules that it implements",
            Info::new(labels),
        );
    }
}

impl fmt::Display for NodeVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.release, self.max_rules_version)
    }
}

impl FromStr for NodeVersion {
    type Err = &'static str;

    /// Ignores any words after the second.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut words = text.split_ascii_whitespace();
        let release = words.next().filter(|word| word.len() <= MAX_RELEASE_BYTES);
        let rules_version = words.next().and_then(|word| word.parse().ok());
        let (release, max_rules_version) = release
            .zip(rules_version)
            .ok_or("expected a release and a version of the rules")?;
        Ok(Self {
            release: release.to_owned(),
            max_rules_version,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_may_have_later_fields_but_no_long_release() {
        let own = NodeVersion::get_own();
        assert_eq!(format!("{own} later").parse(), Ok(own));
        for text in ["", "0.2.0", "0.2.0 -1", &format!("{} 3", "9".repeat(65))] {
            assert!(text.parse::<NodeVersion>().is_err(), "{text}");
        }
    }
}
