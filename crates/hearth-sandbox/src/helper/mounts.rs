//! The sandbox's root file system. It holds nothing of the host but inputs and six devices.

use std::ffi::{CString, OsStr};
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use fs_err::os::unix::fs::symlink;
use hearth_core::SandboxProfile;
use libc::{MOUNT_ATTR_NODEV, MOUNT_ATTR_NOSUID, MOUNT_ATTR_RDONLY};
use rustix::mount::{MountFlags, mount};

use super::namespaces::{
    bind_mount, clone_mount, expose_merged, expose_merged_on, expose_path, mount_tmpfs,
    restrict_mounts, switch_root,
};
use super::overlay::{WritableOverlay, mount_read_only_overlay};
use super::procfs::mount_procfs;
use crate::error::Context;
use crate::group_children;
use crate::protocol::{self, HostPath, Request};
use crate::tree::set_input_times;

/// The entries of the root dependency that also appear directly under `/`.
const ROOT_ENTRIES: [&str; 9] = [
    "bin", "etc", "lib", "lib32", "lib64", "libx32", "opt", "sbin", "usr",
];
/// Holds the files that the supervisor substitutes for those that a build opens.
const SUBSTITUTE_DIRECTORY: &str = "dev/.hearth";
const DIRECTORIES: [&str; 15] = [
    "build",
    "dev",
    "dev/pts",
    "dev/shm",
    SUBSTITUTE_DIRECTORY,
    "home",
    "pkg",
    "proc",
    "root",
    "run",
    "run/lock",
    "src",
    "tmp",
    "var",
    "var/tmp",
];
/// It keeps one build from taking all of the machine's pseudo-terminals.
pub(super) const MAX_PSEUDO_TERMINAL_COUNT: usize = 128;

/// Detached, writable copies of mounts that the build can only read.
pub(super) struct SupervisorMounts {
    pub procfs: OwnedFd,
    pub substitute_directory: OwnedFd,
    pub overlay: Option<WritableOverlay>,
}

/// Builds the root and switches to it.
pub(super) fn mount_root(request: &Request) -> io::Result<SupervisorMounts> {
    let scratch_directory = request.scratch_directory.as_path();
    let root = scratch_directory.join(protocol::ROOT_DIRECTORY);
    let mut overlay = None;
    let mut output_directory = protocol::OUTPUT_DIRECTORY;
    match &convert_paths(&request.overlay_layers)[..] {
        [] => {}
        layers if request.is_root_writable => {
            overlay = Some(WritableOverlay::mount(layers, scratch_directory)?);
            output_directory = protocol::OVERLAY_DIRECTORY;
        }
        layers => mount_read_only_overlay(layers, scratch_directory)?,
    }
    mount_tmpfs(&root)?;
    // Relative targets keep each of the thousands of path lookups below short.
    std::env::set_current_dir(&root)?;
    for directory in DIRECTORIES {
        fs_err::create_dir(directory)?;
    }
    for (directory, mounts) in [("pkg", &request.inputs), ("src", &request.sources)] {
        for (name, trees) in mounts {
            let target = Path::new(directory).join(name);
            let storage = request
                .profile
                .get_features()
                .merges_inputs_on_one_device
                .then(|| {
                    scratch_directory
                        .join(protocol::MERGED_DIRECTORY)
                        .join(&target)
                });
            expose_merged_on(&convert_paths(trees), &target, storage.as_deref())?;
        }
    }
    expose_root_entries(&convert_paths(&request.root))?;
    let output = format!("pkg/{}", request.name);
    fs_err::create_dir(&output)?;
    mount_devices(&request.profile)?;
    mount_procfs(&request.profile)?;
    for directory in DIRECTORIES
        .into_iter()
        .filter(|name| *name != "proc")
        .chain(["."])
    {
        set_input_times(Path::new(directory))?;
    }
    let supervisor_mounts = SupervisorMounts {
        procfs: clone_mount(Path::new("proc"))?,
        substitute_directory: clone_mount(Path::new(SUBSTITUTE_DIRECTORY))?,
        overlay,
    };
    // Read-only devices and `/proc` matter when the builder is root, which owns them on the host.
    restrict_mounts(Path::new("."), MOUNT_ATTR_RDONLY | MOUNT_ATTR_NOSUID)?;

    let flags = MountFlags::NOSUID | MountFlags::NOEXEC;
    let options = format!("newinstance,ptmxmode=0666,mode=0620,max={MAX_PSEUDO_TERMINAL_COUNT}");
    mount(
        "devpts",
        "dev/pts",
        "devpts",
        flags,
        &*CString::new(options)?,
    )
    .context("mount /dev/pts")?;
    let work_directories = protocol::WORK_DIRECTORIES.map(|(name, target, _)| (name, target));
    for (name, target) in work_directories
        .into_iter()
        .chain([(output_directory, &*output)])
    {
        bind_mount(&scratch_directory.join(name), Path::new(target))?;
        restrict_mounts(Path::new(target), MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV)?;
    }
    if request.is_root_writable {
        // A second mount of the output, so that the disk meter's walk of the first meets no other.
        let new_root = Path::new("home");
        bind_mount(Path::new(&output), new_root)?;
        for name in protocol::SANDBOX_DIRECTORIES {
            bind_mount(Path::new(name), &new_root.join(name))?;
        }
        std::env::set_current_dir(new_root)?;
    }
    switch_root(Path::new("."))?;
    Ok(supervisor_mounts)
}

fn convert_paths(paths: &[HostPath]) -> Vec<PathBuf> {
    paths.iter().map(|path| path.as_path().to_owned()).collect()
}

fn expose_root_entries(trees: &[PathBuf]) -> io::Result<()> {
    let mut entries = group_children(trees)?;
    for name in ROOT_ENTRIES {
        if let Some(sources) = entries.get(OsStr::new(name)) {
            expose_merged(sources, Path::new(name))?;
        }
    }
    symlink("/run", "var/run")?;
    symlink("/run/lock", "var/lock")?;
    for (name, sources) in group_children(&entries.remove(OsStr::new("var")).unwrap_or_default())? {
        let target = Path::new("var").join(name);
        if target.symlink_metadata().is_err() {
            expose_merged(&sources, &target)?;
        }
    }
    Ok(())
}

fn mount_devices(profile: &SandboxProfile) -> io::Result<()> {
    for name in ["full", "null", "random", "tty", "urandom", "zero"] {
        let target = Path::new("dev").join(name);
        expose_path(&Path::new("/").join(&target), &target)?;
        // The device stays visible but cannot be opened; the supervisor answers the failed open.
        if name.ends_with("random") && profile.get_seal_parameters().is_some() {
            restrict_mounts(&target, MOUNT_ATTR_NODEV)?;
        }
    }
    symlink("pts/ptmx", "dev/ptmx")?;
    symlink("/proc/self/fd", "dev/fd")?;
    for (descriptor, name) in ["stdin", "stdout", "stderr"].iter().enumerate() {
        symlink(format!("/proc/self/fd/{descriptor}"), format!("dev/{name}"))?;
    }
    Ok(())
}
