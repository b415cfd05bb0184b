//! The union of a root's layers, mounted on [`OVERLAY_DIRECTORY`]. The first layer takes precedence.

use std::ffi::CString;
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use hearth_io::tree::is_directory;
use rustix::fs::{AtFlags, StatVfsMountFlags, XattrFlags};
use rustix::mount::{MountFlags, mount};

use super::namespaces::clone_mount;
use crate::error::Context;
use crate::protocol::{OUTPUT_DIRECTORY, OVERLAY_DIRECTORY, OVERLAY_WORK_DIRECTORY, Request};

pub(super) fn mount_read_only_overlay(
    layers: &[PathBuf],
    scratch_directory: &Path,
) -> io::Result<()> {
    mount_overlay(layers, scratch_directory, MountFlags::RDONLY, "")
}

fn mount_overlay(
    layers: &[PathBuf],
    scratch_directory: &Path,
    flags: MountFlags,
    other_options: &str,
) -> io::Result<()> {
    let target = scratch_directory.join(OVERLAY_DIRECTORY);
    fs_err::create_dir(&target)?;
    // Short links keep the options within one page, and free of the host's `:` and `,`.
    std::env::set_current_dir(&target)?;
    let names = Vec::from_iter((0..layers.len()).map(|index| index.to_string()));
    for (layer, name) in layers.iter().zip(&names) {
        fs_err::os::unix::fs::symlink(layer, name)?;
    }
    let options = format!("userxattr,lowerdir={}{other_options}", names.join(":"));
    mount(
        "overlay",
        target,
        "overlay",
        flags,
        &*CString::new(options)?,
    )
    .context("mount the root's layers with overlayfs")
}

/// Returns the upper layer if `request` has a [`WritableOverlay`]. Call it before the root is switched.
pub(super) fn open_upper_layer(request: &Request) -> io::Result<Option<OwnedFd>> {
    (request.is_root_writable && !request.overlay_layers.is_empty())
        .then(|| clone_mount(&request.scratch_directory.as_path().join(OUTPUT_DIRECTORY)))
        .transpose()
}

/// A union whose upper layer is the output directory.
pub(super) struct WritableOverlay {
    lower_layers: Vec<OwnedFd>,
    pub upper_layer: OwnedFd,
}

impl WritableOverlay {
    /// Fails with [`io::ErrorKind::Unsupported`] if the file system cannot hold an upper layer.
    pub(super) fn mount(layers: &[PathBuf], scratch_directory: &Path) -> io::Result<Self> {
        let work_directory = scratch_directory.join(OVERLAY_WORK_DIRECTORY);
        fs_err::create_dir(&work_directory)?;
        let mount_union = || {
            // Without extended attributes, overlayfs refuses to rename even a new directory.
            rustix::fs::setxattr(&work_directory, "user.probe", b"", XattrFlags::empty())?;
            // Without `volatile`, the unmount would sync the whole file system.
            let options = format!(
                ",upperdir=../{OUTPUT_DIRECTORY},workdir=../{OVERLAY_WORK_DIRECTORY},volatile"
            );
            mount_overlay(layers, scratch_directory, MountFlags::empty(), &options)?;
            let status = rustix::fs::statvfs(scratch_directory.join(OVERLAY_DIRECTORY))?;
            if status.f_flag.contains(StatVfsMountFlags::RDONLY) {
                Err(io::Error::other("overlayfs mounted the root read-only"))
            } else {
                Ok(())
            }
        };
        mount_union().map_err(|error| io::Error::new(io::ErrorKind::Unsupported, error))?;
        Ok(Self {
            upper_layer: clone_mount(&scratch_directory.join(OUTPUT_DIRECTORY))?,
            lower_layers: layers
                .iter()
                .map(|layer| clone_mount(layer))
                .collect::<io::Result<_>>()?,
        })
    }

    /// Whether the build's `path` is a directory of a lower layer, which overlayfs cannot rename.
    pub(super) fn is_lower_directory(&self, path: &Path, output_name: &str) -> bool {
        if !path.symlink_metadata().is_ok_and(|status| status.is_dir()) {
            return false;
        }
        // A path too long to resolve counts, since the only cost is a run on a copy.
        let Ok(path) = path.canonicalize() else {
            return true;
        };
        let output_path = Path::new("/pkg").join(output_name);
        let path = path
            .strip_prefix(output_path)
            .or(path.strip_prefix("/"))
            .unwrap_or(&path);
        self.lower_layers.iter().any(|layer| {
            rustix::fs::statat(layer, path, AtFlags::SYMLINK_NOFOLLOW)
                .is_ok_and(|status| is_directory(&status))
        })
    }
}
