//! A Debian version in dpkg's order.

use std::cmp::Ordering;

/// `debversion` orders a missing number below 0, and dpkg takes them as equal.
#[derive(Debug, Clone)]
pub(crate) struct Version {
    pub parts: debversion::Version,
    /// Each of its parts ends with a number.
    key: debversion::Version,
}

impl From<debversion::Version> for Version {
    fn from(mut key: debversion::Version) -> Self {
        let parts = key.clone();
        for part in key
            .debian_revision
            .iter_mut()
            .chain([&mut key.upstream_version])
        {
            if !part.ends_with(|last: char| last.is_ascii_digit()) {
                part.push('0');
            }
        }
        Self { parts, key }
    }
}

impl std::str::FromStr for Version {
    type Err = debversion::ParseError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse::<debversion::Version>().map(Self::from)
    }
}

impl std::fmt::Display for Version {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.parts.fmt(formatter)
    }
}

impl Ord for Version {
    fn cmp(&self, other: &Self) -> Ordering {
        self.key.cmp(&other.key)
    }
}

impl PartialOrd for Version {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Version {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl Eq for Version {}

#[cfg(test)]
mod tests {
    use crate::version::parse_version;

    #[test]
    fn order_is_that_of_dpkg() {
        let versions = [
            "1+ds0-1", "1+ds-2", "1+ds", "1+ds-0", "1.", "1.0", "1-a", "1-a0", "1~", "1",
        ];
        for left in versions {
            for right in versions {
                let mut command = std::process::Command::new("dpkg");
                let status = command
                    .args(["--compare-versions", left, "lt", right])
                    .status();
                assert_eq!(
                    parse_version(left) < parse_version(right),
                    status.unwrap().success(),
                    "{left} < {right}"
                );
            }
        }
    }
}
