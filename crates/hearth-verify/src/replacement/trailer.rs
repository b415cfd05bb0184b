//! The last line of a release's message, which announces a replacement. Every bundle has it under the
//! publisher's signature, so a client sends no further query for a release without one. The line
//! before it may list fallbacks: the earlier checks that apply after a yank of the announced one.

use std::fmt;

use hearth_core::{ChannelName, Release};
use serde::Serialize;

/// The maximum number of bases in a trailer.
pub const MAX_BASE_COUNT: usize = 8;
/// The maximum number of fallbacks of a release.
pub const MAX_FALLBACK_COUNT: usize = 8;
const PREFIX: &str = "Hearth-Replacement: ";
const FALLBACKS_KEY: &str = "fallbacks=";

/// A release that has a check.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CheckRelease {
    pub channel: ChannelName,
    pub sequence: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplacementTrailer {
    /// The release has the new libraries and the check. A package that it does not accept comes
    /// from the first of these earlier releases that does. They are in descending order.
    Bases(Vec<u64>),
    /// The release has the old libraries, and is the only base. This release has the check.
    Check { channel: ChannelName, sequence: u64 },
}

impl CheckRelease {
    /// Returns the check that the trailer of `release` names, and then its fallbacks, the newest first.
    pub fn list_from_release(release: &Release) -> Vec<Self> {
        let Some(trailer) = ReplacementTrailer::from_release(release) else {
            return Vec::new();
        };
        let mut checks = vec![trailer.get_check_release(release)];
        checks.extend(Self::parse_fallbacks(&release.message).unwrap_or_default());
        checks
    }

    /// Returns [`Self::list_from_release`] with each index, in the order in which a client tries them. A
    /// channel's newer check precedes its older one, which a trailer names while the newer one is yanked.
    pub fn list_by_preference(release: &Release) -> Vec<(usize, Self)> {
        let mut checks = Vec::from_iter(Self::list_from_release(release).into_iter().enumerate());
        for first in 0..checks.len() {
            for second in first + 1..checks.len() {
                let earlier = &checks[first].1;
                let later = &checks[second].1;
                if earlier.channel == later.channel && earlier.sequence < later.sequence {
                    checks.swap(first, second);
                }
            }
        }
        checks
    }

    fn parse_fallbacks(message: &str) -> Option<Vec<Self>> {
        let line = message.lines().nth_back(1)?;
        let text = line.strip_prefix(PREFIX)?.strip_prefix(FALLBACKS_KEY)?;
        let fallbacks: Vec<_> = text.split(',').map(Self::parse).collect::<Option<_>>()?;
        (fallbacks.len() <= MAX_FALLBACK_COUNT).then_some(fallbacks)
    }

    fn parse(text: &str) -> Option<Self> {
        let (channel, sequence) = text.split_once('/')?;
        Some(Self {
            channel: channel.parse().ok()?,
            sequence: sequence.parse().ok()?,
        })
    }
}

impl fmt::Display for CheckRelease {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.channel, self.sequence)
    }
}

impl From<CheckRelease> for ReplacementTrailer {
    fn from(CheckRelease { channel, sequence }: CheckRelease) -> Self {
        Self::Check { channel, sequence }
    }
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
            ("check", text) => CheckRelease::parse(text).map(Self::from),
            _ => None,
        }
    }

    /// Whether a line of `message` starts like a trailer.
    pub fn is_in_message(message: &str) -> bool {
        message.lines().any(|line| line.starts_with(PREFIX))
    }

    pub fn append_to_message(&self, message: &str, fallbacks: &[CheckRelease]) -> String {
        let separator = if message.is_empty() { "" } else { "\n\n" };
        if fallbacks.is_empty() {
            return format!("{message}{separator}{self}");
        }
        let fallbacks = Vec::from_iter(fallbacks.iter().map(CheckRelease::to_string)).join(",");
        format!("{message}{separator}{PREFIX}{FALLBACKS_KEY}{fallbacks}\n{self}")
    }

    /// Returns the release with the check, for a trailer of `release`.
    pub fn get_check_release(&self, release: &Release) -> CheckRelease {
        let (channel, sequence) = match self {
            Self::Bases(_) => (&release.channel, release.sequence),
            Self::Check { channel, sequence } => (channel, *sequence),
        };
        CheckRelease {
            channel: channel.clone(),
            sequence,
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
        ReplacementTrailer::from_release(&create_release(message))
    }

    fn create_release(message: &str) -> Release {
        Release {
            format: Format::V3,
            domain: Some(TrustDomain::default()),
            channel: "stable".parse().unwrap(),
            sequence: 20,
            expires_at: 0,
            root: TrieLink::Empty,
            supersedes_previous: true,
            reference_operator: None,
            message: message.to_owned(),
        }
    }

    #[test]
    fn trailer_survives_any_message() {
        let check = ReplacementTrailer::Check {
            channel: "staging".parse().unwrap(),
            sequence: 70,
        };
        for trailer in [ReplacementTrailer::Bases(vec![19, 3]), check] {
            for message in ["", "Fix zlib", "Fix zlib\r\n"] {
                let actual = parse_message(&trailer.append_to_message(message, &[]));
                assert_eq!(actual.as_ref(), Some(&trailer));
            }
        }
    }

    #[test]
    fn fallbacks_follow_the_check_of_the_trailer() {
        let trailer = ReplacementTrailer::Bases(vec![19]);
        let fallback = CheckRelease::parse("staging/7").unwrap();
        for (fallback_count, expected_count) in [(0, 0), (1, 1), (8, 8), (9, 0)] {
            let message = trailer.append_to_message("Fix", &vec![fallback.clone(); fallback_count]);
            assert_eq!(parse_message(&message).as_ref(), Some(&trailer));
            let checks = CheckRelease::list_from_release(&create_release(&message));
            assert_eq!(checks[0].to_string(), "stable/20");
            assert_eq!(checks[1..], vec![fallback.clone(); expected_count]);
        }
    }

    #[test]
    fn newer_check_of_a_channel_is_preferred() {
        let trailer = ReplacementTrailer::from(CheckRelease::parse("staging/2").unwrap());
        let fallbacks =
            ["stable/9", "staging/3", "staging/1"].map(|text| CheckRelease::parse(text).unwrap());
        let release = create_release(&trailer.append_to_message("", &fallbacks));
        let checks = CheckRelease::list_by_preference(&release);
        let indexes = Vec::from_iter(checks.iter().map(|(index, _)| *index));
        assert_eq!(indexes, [2, 1, 0, 3]);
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
