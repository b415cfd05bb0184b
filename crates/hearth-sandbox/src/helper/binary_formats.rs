//! Keeps the host's `binfmt_misc` handlers from running a build's files.
//!
//! With an emulator registered, a foreign program would run on one builder and fail on the others.

use std::io;
use std::path::Path;

use rustix::io::Errno;
use rustix::mount::{MountFlags, mount};

use crate::error::Context;
use crate::host::read_text;

const HOST_DIRECTORY: &str = "/proc/sys/fs/binfmt_misc";

/// The description of each enabled handler that still applies in this user namespace.
pub(super) struct InheritedHandlers(Vec<String>);

/// Gives this user namespace an empty table of handlers, if the kernel is Linux 6.7 or later. The
/// table outlives its mount, which covers `mount_point`.
pub(super) fn detach_handlers(mount_point: &Path) -> io::Result<InheritedHandlers> {
    match mount(
        "none",
        mount_point,
        "binfmt_misc",
        MountFlags::empty(),
        None,
    ) {
        Ok(()) | Err(Errno::NODEV) => Ok(InheritedHandlers(Vec::new())),
        Err(Errno::PERM) => Ok(InheritedHandlers(
            std::fs::read_dir(HOST_DIRECTORY)
                .into_iter()
                .flatten()
                .flatten()
                .map(|entry| read_text(entry.path()))
                .filter(|description| description.starts_with("enabled"))
                .collect(),
        )),
        Err(error) => Err(error).context("mount binfmt_misc"),
    }
}

impl InheritedHandlers {
    /// Returns the interpreter of a handler that works under the current root.
    pub(super) fn find_usable_interpreter(&self) -> Option<&str> {
        self.0.iter().find_map(|description| {
            let get_field = |name| description.lines().find_map(|line| line.strip_prefix(name));
            // With the flag `F`, the kernel holds the interpreter open.
            let is_preloaded = get_field("flags:")?.contains('F');
            get_field("interpreter ").filter(|path| is_preloaded || Path::new(path).exists())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handler_is_usable_if_its_interpreter_is_preloaded_or_present() {
        for (path, flags, expected) in [
            ("/absent", "POF", true),
            ("/absent", "", false),
            ("/bin/sh", "", true),
        ] {
            let description = format!("enabled\ninterpreter {path}\nflags: {flags}\noffset 0\n");
            let handlers = InheritedHandlers(vec!["enabled\n".into(), description]);
            assert_eq!(handlers.find_usable_interpreter(), expected.then_some(path));
        }
    }
}
