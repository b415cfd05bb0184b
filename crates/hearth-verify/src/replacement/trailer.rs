//! The last line of a release's message, which announces a replacement. Every bundle has it under the
//! publisher's signature, so a client sends no further query for a release without one.

use std::fmt;

use hearth_core::{ChannelName, Release};
use serde::Serialize;

/// The maximum number of bases in a trailer.
pub const MAX_BASE_COUNT: usize = 8;
const PREFIX: &str = "Hearth-Replacement: ";

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplacementTrailer {
    /// The release has the new libraries and the check. A package that it does not accept comes
    /// from the first of these earlier releases that does. They are in descending order.
    Bases(Vec<u64>),
    /// The release has the old libraries, and is the only base. This release has the check.
    Check { channel: ChannelName, sequence: u64 },
}

impl ReplacementTrailer {
    /// Returns `None` if `release` has no valid trailer.
    pub fn from_release(release: &Release) -> Option<Self> {
        release.domain?;
        let line = release.message.lines().next_back()?;
        match line.strip_prefix(PREFIX)?.split_once('=')? {
            ("bases", text) => {
                let sequences = text.split(',').map(|sequence| sequence.parse().ok());
                let sequences: Vec<u64> = sequences.collect::<Option<_>>()?;
                let is_valid = sequences.len() <= MAX_BASE_COUNT
                    && sequences.is_sorted_by(|newer, older| newer > older)
                    && sequences[0] < release.sequence;
                is_valid.then_some(Self::Bases(sequences))
            }
            ("check", text) => {
                let (channel, sequence) = text.split_once('/')?;
                Some(Self::Check {
                    channel: channel.parse().ok()?,
                    sequence: sequence.parse().ok()?,
                })
            }
            _ => None,
        }
    }

    /// Whether a line of `message` starts like a trailer.
    pub fn is_in_message(message: &str) -> bool {
        message.lines().any(|line| line.starts_with(PREFIX))
    }

    pub fn append_to_message(&self, message: &str) -> String {
        let separator = if message.is_empty() { "" } else { "\n\n" };
        format!("{message}{separator}{self}")
    }

    /// Returns the channel and the sequence of the release with the check, for a trailer of `release`.
    pub fn get_check_release<'a>(&'a self, release: &'a Release) -> (&'a ChannelName, u64) {
        match self {
            Self::Bases(_) => (&release.channel, release.sequence),
            Self::Check { channel, sequence } => (channel, *sequence),
        }
    }

    /// Returns the sequences of the bases, newest first, for a trailer of `release`.
    pub fn list_bases<'a>(&'a self, release: &'a Release) -> &'a [u64] {
        match self {
            Self::Bases(sequences) => sequences,
            Self::Check { .. } => std::slice::from_ref(&release.sequence),
        }
    }
}

impl fmt::Display for ReplacementTrailer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Bases(sequences) => {
                let sequences = Vec::from_iter(sequences.iter().map(u64::to_string));
                write!(formatter, "{PREFIX}bases={}", sequences.join(","))
            }
            Self::Check { channel, sequence } => {
                write!(formatter, "{PREFIX}check={channel}/{sequence}")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::{Format, TrieLink, TrustDomain};

    use super::*;

    fn parse_message(message: &str) -> Option<ReplacementTrailer> {
        ReplacementTrailer::from_release(&Release {
            format: Format::V3,
            domain: Some(TrustDomain::default()),
            channel: "stable".parse().unwrap(),
            sequence: 20,
            expires_at: 0,
            root: TrieLink::Empty,
            supersedes_previous: true,
            reference_operator: None,
            message: message.to_owned(),
        })
    }

    #[test]
    fn trailer_survives_any_message() {
        let check = ReplacementTrailer::Check {
            channel: "staging".parse().unwrap(),
            sequence: 70,
        };
        for trailer in [ReplacementTrailer::Bases(vec![19, 3]), check] {
            for message in ["", "Fix zlib", "Fix zlib\r\n"] {
                let actual = parse_message(&trailer.append_to_message(message));
                assert_eq!(actual.as_ref(), Some(&trailer));
            }
        }
    }

    #[test]
    fn malformed_trailer_is_ignored() {
        for text in [
            "bases=",
            "bases=20",
            "bases=3,19",
            "bases=3,3",
            "bases=9,8,7,6,5,4,3,2,1",
            "bases=3\nfurther text",
            "check=staging",
            "check=../1",
            "other=1",
        ] {
            assert_eq!(parse_message(&format!("{PREFIX}{text}")), None, "{text}");
        }
    }
}
