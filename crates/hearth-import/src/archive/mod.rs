//! Lists the members of untrusted archives. An archive that two programs could unpack differently is refused.

mod tar;

use std::collections::BTreeMap;
use std::io::Read;

use anyhow::{Context, ensure};
use sha2::{Digest, Sha256};

pub(crate) use self::tar::read_tar_gz;

/// The maximum size of a compressed archive, which is held in memory.
pub(crate) const MAX_ARCHIVE_BYTES: u64 = 256 << 20;
const MAX_UNPACKED_BYTES: u64 = 2 << 30;
const MAX_MEMBER_COUNT: usize = 100_000;
const MAX_PATH_BYTES: usize = 1024;
/// The maximum total size of the members whose contents a caller selects.
const MAX_SELECTED_BYTES: u64 = 16 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum MemberKind {
    File,
    Executable,
    Symlink,
    HardLink,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Member {
    kind: MemberKind,
    /// Of the contents, or of a link's target.
    sha256: [u8; 32],
}

/// The members of an archive, without its directories.
#[derive(Debug, Default)]
pub(crate) struct Archive {
    members: BTreeMap<String, Member>,
    /// The contents of the selected members.
    selected: BTreeMap<String, Vec<u8>>,
    entry_count: usize,
    unpacked_bytes: u64,
    selected_bytes: u64,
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

    /// Fails if one member is below another, which could be a link.
    fn check_parents(self) -> anyhow::Result<Self> {
        for path in self.members.keys() {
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

    /// Returns the contents of a member that was selected.
    pub(crate) fn get_contents(&self, path: &str) -> Option<&[u8]> {
        self.selected.get(path).map(Vec::as_slice)
    }
}
