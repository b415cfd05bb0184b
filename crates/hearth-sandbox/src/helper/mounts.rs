//! The sandbox's root file system. It holds nothing of the host but inputs and five devices.

use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;

use fs_err::os::unix::fs::symlink;
use hearth_core::SandboxProfile;
use libc::{MOUNT_ATTR_NODEV, MOUNT_ATTR_NOSUID, MOUNT_ATTR_RDONLY};
use rustix::fs::CWD;
use rustix::mount::{OpenTreeFlags, open_tree};

use super::namespaces::{bind_mount, expose_path, mount_tmpfs, restrict_mounts, switch_root};
use super::procfs::mount_procfs;
use crate::error::Context;
use crate::protocol::{self, Request};

/// The entries of the root dependency that also appear directly under `/`.
const ROOT_ENTRIES: [&str; 9] = [
    "bin", "etc", "lib", "lib32", "lib64", "libx32", "opt", "sbin", "usr",
];
/// Holds the files that the supervisor substitutes for those that a build opens.
const SUBSTITUTE_DIRECTORY: &str = "dev/.hearth";

/// Detached, writable copies of mounts that the build can only read.
pub(super) struct SupervisorMounts {
    pub procfs: OwnedFd,
    pub substitute_directory: OwnedFd,
}

/// Builds the root and switches to it.
pub(super) fn mount_root(request: &Request) -> io::Result<SupervisorMounts> {
    let scratch_directory = request.scratch_directory.as_path();
    let root = scratch_directory.join(protocol::ROOT_DIRECTORY);
    mount_tmpfs(&root)?;
    // Relative targets keep each of the thousands of path lookups below short.
    std::env::set_current_dir(&root)?;
    for directory in [
        "build",
        "dev",
        "dev/shm",
        SUBSTITUTE_DIRECTORY,
        "pkg",
        "proc",
        "src",
        "tmp",
    ] {
        fs_err::create_dir(directory)?;
    }
    for (directory, mounts) in [("pkg", &request.inputs), ("src", &request.sources)] {
        for (name, path) in mounts {
            expose_path(path.as_path(), &Path::new(directory).join(name))?;
        }
    }
    for name in ROOT_ENTRIES {
        let source = request.root.as_path().join(name);
        if source.symlink_metadata().is_ok() {
            expose_path(&source, Path::new(name))?;
        }
    }
    let output = format!("pkg/{}", request.name);
    fs_err::create_dir(&output)?;
    mount_devices(&request.profile)?;
    mount_procfs(&request.profile)?;
    let clone_flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    let clone_mount = |path| open_tree(CWD, path, clone_flags).context("open_tree");
    let supervisor_mounts = SupervisorMounts {
        procfs: clone_mount("proc")?,
        substitute_directory: clone_mount(SUBSTITUTE_DIRECTORY)?,
    };
    // Read-only devices and `/proc` matter when the builder is root, which owns them on the host.
    restrict_mounts(Path::new("."), MOUNT_ATTR_RDONLY | MOUNT_ATTR_NOSUID)?;

    for (name, target) in [
        (protocol::BUILD_DIRECTORY, "build"),
        (protocol::TEMPORARY_DIRECTORY, "tmp"),
        (protocol::SHARED_MEMORY_DIRECTORY, "dev/shm"),
        (protocol::OUTPUT_DIRECTORY, &output),
    ] {
        bind_mount(&scratch_directory.join(name), Path::new(target))?;
        restrict_mounts(Path::new(target), MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV)?;
    }
    switch_root(Path::new("."))?;
    Ok(supervisor_mounts)
}

fn mount_devices(profile: &SandboxProfile) -> io::Result<()> {
    for name in ["full", "null", "random", "urandom", "zero"] {
        let target = Path::new("dev").join(name);
        expose_path(&Path::new("/").join(&target), &target)?;
        // The device stays visible but cannot be opened; the supervisor answers the failed open.
        if name.ends_with("random") && matches!(profile, SandboxProfile::Sealed(_)) {
            restrict_mounts(&target, MOUNT_ATTR_NODEV)?;
        }
    }
    symlink("/proc/self/fd", "dev/fd")?;
    for (descriptor, name) in ["stdin", "stdout", "stderr"].iter().enumerate() {
        symlink(format!("/proc/self/fd/{descriptor}"), format!("dev/{name}"))?;
    }
    Ok(())
}
