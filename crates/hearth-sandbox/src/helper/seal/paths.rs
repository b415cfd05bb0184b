//! Finds the file that a path argument names. `/proc/self` leads the supervisor to another process.

use std::io;
use std::path::{Path, PathBuf};

use super::emulate::Call;
use crate::path_resolution::{PathEntry, resolve_path};

impl Call<'_, '_> {
    /// Returns the path by which the supervisor reaches the file that the thread names, unless a
    /// symbolic link leads to `/proc/self`.
    pub(super) fn read_path(&self, directory: u64, address: u64) -> Option<PathBuf> {
        let process_id = self.task.process.borrow().id;
        let path = self
            .tracee
            .read_path(process_id, directory as i32, address)?;
        if self.shared.features.resolves_opened_paths {
            self.expand_self_link(&path).or(Some(path))
        } else {
            Some(path)
        }
    }

    /// Like [`Self::read_path`], but resolves every symbolic link. Returns `None` if there is no such file.
    pub(super) fn resolve_path_argument(
        &self,
        directory: u64,
        address: u64,
        follows_last_link: bool,
    ) -> Option<PathBuf> {
        let find_entry = |path: &Path| -> io::Result<_> {
            Ok(Some(match self.expand_self_link(path) {
                Some(target) => PathEntry::Link(target),
                None => PathEntry::from_metadata(path, &path.symlink_metadata()?)?,
            }))
        };
        let path = self.read_path(directory, address)?;
        let has_last_name = |name: &&std::ffi::OsStr| {
            path.as_os_str()
                .as_encoded_bytes()
                .ends_with(name.as_encoded_bytes())
        };
        // Linux follows a link before a trailing slash in any case.
        match path.file_name().filter(has_last_name) {
            Some(name) if !follows_last_link => {
                Some(resolve_path(path.parent()?, find_entry).ok()??.join(name))
            }
            _ => resolve_path(&path, find_entry).ok()?,
        }
    }

    fn expand_self_link(&self, path: &Path) -> Option<PathBuf> {
        let mut components = path.strip_prefix("/proc").ok()?.iter();
        let process_id = self.task.process.borrow().id;
        let directory = match components.next()?.to_str()? {
            "self" => format!("/proc/{process_id}"),
            "thread-self" => format!("/proc/{process_id}/task/{}", self.tracee.0),
            _ => return None,
        };
        Some(Path::new(&directory).join(components))
    }
}
