//! Resolves the symbolic links of a path as the build would, where the caller's kernel lookup would not.

use std::fs::Metadata;
use std::io;
use std::path::{Component, Path, PathBuf};

/// The most symbolic links that Linux follows in one path.
const MAX_LINK_COUNT: u32 = 40;

pub enum PathEntry {
    Directory,
    File,
    Link(PathBuf),
}

impl PathEntry {
    pub fn from_metadata(host_path: &Path, metadata: &Metadata) -> io::Result<Self> {
        Ok(match metadata.file_type() {
            file_type if file_type.is_dir() => Self::Directory,
            file_type if file_type.is_symlink() => Self::Link(fs_err::read_link(host_path)?),
            _ => Self::File,
        })
    }
}

/// Returns the absolute `path` without symbolic links, or `None` if it leads nowhere.
/// `find_entry` receives each traversed path, whose parent contains no link.
pub fn resolve_path(
    path: &Path,
    mut find_entry: impl FnMut(&Path) -> io::Result<Option<PathEntry>>,
) -> io::Result<Option<PathBuf>> {
    let mut resolved = PathBuf::new();
    let mut remaining = path.to_owned();
    let mut link_count = 0;
    loop {
        let mut components = remaining.components();
        let Some(component) = components.next() else {
            return Ok(Some(resolved));
        };
        let mut suffix = components.as_path().to_owned();
        match component {
            Component::CurDir => {}
            Component::ParentDir => drop(resolved.pop()),
            Component::RootDir | Component::Prefix(_) => resolved.push(component),
            Component::Normal(name) => {
                resolved.push(name);
                match find_entry(&resolved)? {
                    Some(PathEntry::Directory) => {}
                    Some(PathEntry::File) if suffix.as_os_str().is_empty() => {}
                    Some(PathEntry::Link(target)) if link_count < MAX_LINK_COUNT => {
                        suffix = target.join(suffix);
                        resolved.pop();
                        link_count += 1;
                    }
                    _ => return Ok(None),
                }
            }
        }
        remaining = suffix;
    }
}
