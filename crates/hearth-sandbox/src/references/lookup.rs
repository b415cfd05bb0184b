//! Finds the file of an input or of the root to which a path of the sandbox leads.

use std::fs::Metadata;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use super::{Checker, normalize_path};
use crate::path_resolution::{PathEntry, resolve_path};
use crate::{HostError, Input};

/// Where the dynamic loaders of glibc and musl search without a cache.
const DEFAULT_LIBRARY_DIRECTORIES: [&str; 7] = [
    "/lib",
    "/lib/x86_64-linux-gnu",
    "/lib64",
    "/usr/lib",
    "/usr/lib/x86_64-linux-gnu",
    "/usr/lib64",
    "/usr/local/lib",
];

/// The file to which a path of the sandbox leads.
pub(super) struct ResolvedFile<'a> {
    pub host_path: PathBuf,
    pub metadata: Metadata,
    /// The first build-only input that holds the file or a link on the path.
    pub build_only_input: Option<&'a Input>,
}

impl Checker<'_> {
    /// Returns whether the dynamic loader finds `library`, which no input provides to it, in the root.
    pub(super) fn has_root_library(
        &self,
        library: &Path,
        run_path: &[PathBuf],
    ) -> Result<bool, HostError> {
        let directories = DEFAULT_LIBRARY_DIRECTORIES.iter().map(Path::new);
        for directory in directories.chain(run_path.iter().map(PathBuf::as_path)) {
            self.build.check_interruption(self.started)?;
            if self.resolve_file(&directory.join(library))?.is_some() {
                return Ok(true);
            }
        }
        let cache = self.resolve_file(Path::new("/etc/ld.so.cache"))?;
        let Some(cache) = cache.filter(|cache| cache.metadata.is_file()) else {
            return Ok(false);
        };
        // SAFETY: nothing changes an input while a build uses it.
        let content = unsafe { memmap2::Mmap::map(fs_err::File::open(cache.host_path)?.file()) }?;
        let suffix = [b"/", library.as_os_str().as_bytes(), b"\0"].concat();
        Ok(memchr::memmem::find(&content, &suffix).is_some())
    }

    /// Returns the file at `path`, if that starts in an input other than the root. Version 2 follows no link.
    pub(super) fn find_input_file(&self, path: &Path) -> io::Result<Option<ResolvedFile<'_>>> {
        let Some((input, relative_path)) = self.split_path(path) else {
            return Ok(None);
        };
        if self.build.profile.get_features().follows_input_links {
            return self.resolve_file(&normalize_path(path));
        }
        Ok(input
            .find_entry(relative_path)?
            .map(|(host_path, metadata)| ResolvedFile {
                host_path,
                metadata,
                build_only_input: Some(input).filter(|input| !input.is_runtime()),
            }))
    }

    /// Follows the symbolic links of `path` through the inputs and the root.
    fn resolve_file(&self, path: &Path) -> io::Result<Option<ResolvedFile<'_>>> {
        let root = self
            .build
            .inputs
            .iter()
            .find(|input| input.name == self.build.root);
        let root_prefix = Path::new("/pkg").join(self.build.root);
        let find_file = |path: &Path| -> io::Result<_> {
            let (entry, input) = match self.split_path(path) {
                Some((input, relative_path)) => (input.find_entry(relative_path)?, Some(input)),
                None => match (
                    root,
                    path.strip_prefix(&root_prefix).or(path.strip_prefix("/")),
                ) {
                    (Some(root), Ok(relative_path)) => (root.find_entry(relative_path)?, None),
                    _ => (None, None),
                },
            };
            Ok(entry.map(|(host_path, metadata)| ResolvedFile {
                host_path,
                metadata,
                build_only_input: input.filter(|input| !input.is_runtime()),
            }))
        };
        let mut link_input = None;
        let resolved = resolve_path(path, |path| match find_file(path)? {
            _ if path == Path::new("/pkg") => Ok(Some(PathEntry::Directory)),
            Some(file) => {
                if file.metadata.is_symlink() {
                    link_input = link_input.or(file.build_only_input);
                }
                PathEntry::from_metadata(&file.host_path, &file.metadata).map(Some)
            }
            None => Ok(None),
        })?;
        let file = resolved.map_or(Ok(None), |path| find_file(&path))?;
        Ok(file.map(|file| ResolvedFile {
            build_only_input: link_input.or(file.build_only_input),
            ..file
        }))
    }
}
