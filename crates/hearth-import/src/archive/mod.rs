//! Lists the members of untrusted archives. An archive that two programs could unpack differently is refused.

mod tar;
mod tar_header;
pub(crate) mod zip;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::io::Read;

use anyhow::{Context, bail, ensure};
use hearth_core::MIN_EPOCH;
use serde::Serialize;
use sha2::{Digest, Sha256};

pub use self::tar::read_tar_gz;
pub use self::zip::read_zip;

/// The maximum size of a compressed archive, which is held in memory.
pub(crate) const MAX_ARCHIVE_BYTES: u64 = 256 << 20;
const MAX_UNPACKED_BYTES: u64 = 2 << 30;
const MAX_MEMBER_COUNT: usize = 100_000;
const MAX_PATH_BYTES: usize = 1024;
/// The maximum total size of the members whose contents a caller selects.
const MAX_SELECTED_BYTES: u64 = 16 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum MemberKind {
    File {
        is_executable: bool,
        /// Set-user-id, set-group-id and sticky, which npm keeps. Its umask decides the other bits.
        special_bits: u32,
    },
    Symlink,
    HardLink,
}

impl MemberKind {
    fn from_file_mode(mode: u32) -> Self {
        Self::File {
            is_executable: mode & 0o111 != 0,
            special_bits: mode & 0o7000,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Member {
    kind: MemberKind,
    /// Of the contents, or of a link's target.
    sha256: [u8; 32],
}

/// The members of an archive. Its directories are not compared.
#[derive(Debug, Default)]
pub struct Archive {
    members: BTreeMap<String, Member>,
    directories: BTreeSet<String>,
    /// The contents of the selected members.
    selected: BTreeMap<String, Vec<u8>>,
    /// Of a ZIP archive, with the date in the upper half.
    latest_dos_time: u32,
    entry_count: usize,
    unpacked_bytes: u64,
    selected_bytes: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct FileDifference {
    pub path: String,
    /// `changed`, `mode changed`, `only published` or `only rebuilt`.
    pub change: &'static str,
}

impl fmt::Display for FileDifference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} ({})", self.path, self.change)
    }
}

/// Returns the components of `path` without `.`, unless it could leave the archive's directory.
fn split_path(path: &[u8]) -> anyhow::Result<Vec<&str>> {
    ensure!(
        path.len() <= MAX_PATH_BYTES,
        "a member's path exceeds the limit of {MAX_PATH_BYTES} bytes"
    );
    let path = str::from_utf8(path).context("a member's path is not UTF-8")?;
    let components = Vec::from_iter(
        path.split('/')
            .filter(|component| !matches!(*component, "" | ".")),
    );
    ensure!(
        !path.starts_with('/') && !path.contains(['\\', '\0']) && !components.contains(&".."),
        "member {path:?} has an absolute path, `..`, a backslash or NUL"
    );
    Ok(components)
}

impl Archive {
    fn count_entry(&mut self) -> anyhow::Result<()> {
        self.entry_count += 1;
        ensure!(
            self.entry_count <= MAX_MEMBER_COUNT,
            "the archive exceeds the limit of {MAX_MEMBER_COUNT} members"
        );
        Ok(())
    }

    /// Hashes `contents`, and keeps them if `is_selected`. A path may repeat only with equal contents.
    fn add_member(
        &mut self,
        path: String,
        kind: MemberKind,
        mut contents: impl Read,
        is_selected: bool,
    ) -> anyhow::Result<()> {
        ensure!(!path.is_empty(), "a member has an empty path");
        let mut hasher = Sha256::new();
        let mut selected = Vec::new();
        let mut buffer = [0; 16 << 10];
        loop {
            let length = contents
                .read(&mut buffer)
                .with_context(|| format!("cannot read member {path:?}"))?;
            if length == 0 {
                break;
            }
            hasher.update(&buffer[..length]);
            self.unpacked_bytes += length as u64;
            ensure!(
                self.unpacked_bytes <= MAX_UNPACKED_BYTES,
                "the members exceed the limit of {MAX_UNPACKED_BYTES} bytes"
            );
            if is_selected {
                self.selected_bytes += length as u64;
                ensure!(
                    self.selected_bytes <= MAX_SELECTED_BYTES,
                    "member {path:?} exceeds the limit of {MAX_SELECTED_BYTES} bytes"
                );
                selected.extend_from_slice(&buffer[..length]);
            }
        }
        let member = Member {
            kind,
            sha256: hasher.finalize().into(),
        };
        let previous = self.members.insert(path.clone(), member);
        ensure!(
            previous.is_none_or(|previous| previous == member),
            "member {path:?} occurs twice with different contents"
        );
        if is_selected {
            self.selected.insert(path, selected);
        }
        Ok(())
    }

    /// Fails if a member is below another, which could be a link, or if a directory would replace one.
    fn check_parents(self) -> anyhow::Result<Self> {
        if let Some(path) = self
            .directories
            .iter()
            .find(|path| self.members.contains_key(*path))
        {
            bail!("member {path:?} is also a directory");
        }
        for path in self.members.keys().chain(&self.directories) {
            for (index, _) in path.match_indices('/') {
                let parent = &path[..index];
                ensure!(
                    !self.members.contains_key(parent),
                    "member {path:?} is below the file or link {parent:?}"
                );
            }
        }
        Ok(self)
    }

    /// Compares this published archive with its rebuild. Metadata files come last.
    pub(crate) fn list_differences(&self, rebuilt: &Self) -> Vec<FileDifference> {
        let paths = BTreeSet::from_iter(self.members.keys().chain(rebuilt.members.keys()));
        let mut differences = Vec::from_iter(paths.into_iter().filter_map(|path| {
            let change = match (self.members.get(path), rebuilt.members.get(path)) {
                (left, right) if left == right => return None,
                (Some(left), Some(right)) if left.sha256 == right.sha256 => "mode changed",
                (Some(_), Some(_)) => "changed",
                (Some(_), None) => "only published",
                (None, _) => "only rebuilt",
            };
            Some(FileDifference {
                path: path.clone(),
                change,
            })
        }));
        differences.sort_by_key(|difference| difference.path.contains(".dist-info/"));
        differences
    }

    /// Returns the latest time of a ZIP archive's members in seconds since 1970, or else [`MIN_EPOCH`].
    pub(crate) fn compute_latest_time(&self) -> u64 {
        let get_bits =
            |offset: u32, count: u32| self.latest_dos_time >> offset & ((1 << count) - 1);
        chrono::NaiveDate::from_ymd_opt(
            1980 + get_bits(25, 7) as i32,
            get_bits(21, 4),
            get_bits(16, 5),
        )
        .and_then(|date| date.and_hms_opt(get_bits(11, 5), get_bits(5, 6), get_bits(0, 5) * 2))
        .map_or(MIN_EPOCH, |time| time.and_utc().timestamp().cast_unsigned())
    }

    pub(crate) fn list_selected(&self) -> impl Iterator<Item = (&String, &Vec<u8>)> {
        self.selected.iter()
    }

    /// Returns the contents of a member that was selected.
    pub fn get_contents(&self, path: &str) -> Option<&[u8]> {
        self.selected.get(path).map(Vec::as_slice)
    }
}
