//! The files for which a source is refused, unless its recipe excludes or allows them.

use std::collections::BTreeSet;
use std::fmt;
use std::path::PathBuf;

use super::search::{MAX_DECODED_BYTES, MAX_DEPTH};

const MAX_LISTED_COUNT: usize = 20;

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cause {
    VersionControl,
    PrivateKey,
    Password,
    SearchLimit,
    /// Holds the error.
    UnreadableArchive(String),
    /// Holds the pattern and the file that has it.
    Ignored(String),
}

impl Cause {
    fn get_recipe_key(&self) -> &'static str {
        match self {
            Self::VersionControl => "`allow.version_control`",
            Self::PrivateKey | Self::Password | Self::SearchLimit | Self::UnreadableArchive(_) => {
                "`allow.private_keys`"
            }
            Self::Ignored(_) => "`allow.ignored`",
        }
    }
}

/// Each path is relative to the source, or is the source's own name.
#[derive(Debug, Default)]
pub(crate) struct Findings(pub(super) BTreeSet<(Cause, PathBuf)>);

impl Findings {
    pub(crate) fn format_hint(&self) -> String {
        let mut keys = Vec::from_iter(self.0.iter().map(|(cause, _)| cause.get_recipe_key()));
        keys.dedup();
        format!(
            "a published source is public permanently; leave them out with the source's `exclude`, \
             or publish them with its {}. Each takes a list of patterns",
            keys.join(" and ")
        )
    }
}

impl fmt::Display for Findings {
    /// Lists the first path of each cause before the second of any, so that a directory of build
    /// products does not displace the others.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let findings = Vec::from_iter(&self.0);
        let mut rows = Vec::from_iter(
            findings
                .chunk_by(|(left, _), (right, _)| left == right)
                .flat_map(|group| group.iter().enumerate()),
        );
        rows.sort_by_key(|(rank, _)| *rank);
        rows.truncate(MAX_LISTED_COUNT);
        rows.sort_by_key(|(_, finding)| *finding);
        for (_, (cause, path)) in &rows {
            write!(formatter, "\n  {path:?} ")?;
            match cause {
                Cause::VersionControl => write!(formatter, "has version control data"),
                Cause::PrivateKey => write!(formatter, "has a private key"),
                Cause::Password => write!(formatter, "has a password"),
                Cause::SearchLimit => write!(
                    formatter,
                    "cannot be searched for keys: it has over {MAX_DEPTH} levels of encoding, or expands to over {} GiB",
                    MAX_DECODED_BYTES >> 30
                ),
                Cause::UnreadableArchive(error) => write!(
                    formatter,
                    "cannot be searched for keys: an archive in it is unreadable ({error:?})"
                ),
                Cause::Ignored(pattern) => write!(formatter, "is ignored by {pattern}"),
            }?;
        }
        match findings.len() - rows.len() {
            0 => Ok(()),
            count => write!(formatter, "\n  and {count} more"),
        }
    }
}
