//! Runs an installed program with the host's file system plus `/pkg/<name>`. It confines nothing.

use std::convert::Infallible;
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use rustix::fs::CWD;
use rustix::mount::{MountPropagationFlags, MoveMountFlags, OpenTreeFlags, move_mount, open_tree};
use rustix::process::{getegid, geteuid};

use super::{ROLE_VARIABLE, Role, create_helper_command, namespaces};
use crate::error::Context;
use crate::scratch::is_path_component;
use crate::{HostError, Mount};

/// Ends the list of packages among the helper's arguments. It is not a valid package name.
const SEPARATOR: &str = "/";
/// The new root is assembled over this directory, which exists on every host and holds no store.
const STAGING_DIRECTORY: &str = "/proc";

/// Returns a command that runs `program` with each of `packages` read-only at `/pkg/<name>`.
///
/// `program` is resolved in the new view, with the command's `PATH`. It replaces the spawned
/// process, so signals and the exit status are its own. The exit code is 127 if it is not found,
/// and 126 if it or the view cannot be started.
pub fn create_run_command(packages: &[Mount], program: &OsStr, arguments: &[OsString]) -> Command {
    let mut command = create_helper_command(Role::HostView);
    for package in packages {
        command.arg(&package.name).arg(&package.path);
    }
    command.arg(SEPARATOR).arg(program).args(arguments);
    command
}

pub(super) fn run_in_host_view() -> i32 {
    let Err(error) = execute_program();
    eprintln!("error: {error}");
    match error {
        HostError::Io(error) if error.kind() == io::ErrorKind::NotFound => 127,
        _ => 126,
    }
}

fn execute_program() -> Result<Infallible, HostError> {
    // `std::env::args` is not reliable before `main`.
    let command_line = fs_err::read("/proc/self/cmdline")?;
    let command_line = command_line.strip_suffix(b"\0").unwrap_or(&command_line);
    let mut arguments = command_line
        .split(|byte| *byte == 0)
        .map(OsStr::from_bytes)
        .skip(1);
    let mut packages = Vec::new();
    while let Some(name) = arguments.next().filter(|name| *name != SEPARATOR) {
        match (
            name.to_str().filter(|name| is_path_component(name)),
            arguments.next(),
        ) {
            (Some(name), Some(path)) => packages.push(Mount {
                name: name.into(),
                path: path.into(),
            }),
            _ => {
                return Err(HostError::Internal(format!(
                    "invalid package name {name:?}"
                )));
            }
        }
    }
    let working_directory = std::env::current_dir();
    enter_namespaces().map_err(|error| HostError::NamespacesRestricted(error.to_string()))?;
    mount_host_view(&packages).map_err(|error| HostError::Internal(error.to_string()))?;
    if let Ok(directory) = working_directory {
        std::env::set_current_dir(&directory).context(directory.display())?;
    }
    let program = arguments.next().unwrap_or_default();
    let error = Command::new(program)
        .args(arguments)
        .env_remove(ROLE_VARIABLE)
        .exec();
    Ok(Err(error).context(format_args!("cannot run {program:?}"))?)
}

/// A user namespace would hide other users from root, so it is used only where it is needed.
fn enter_namespaces() -> io::Result<()> {
    namespaces::enter_mount_namespace(MountPropagationFlags::DOWNSTREAM).or_else(|_| {
        namespaces::enter_user_namespace(geteuid().as_raw(), getegid().as_raw())?;
        namespaces::enter_mount_namespace(MountPropagationFlags::DOWNSTREAM)
    })
}

fn mount_host_view(packages: &[Mount]) -> io::Result<()> {
    let root = Path::new(STAGING_DIRECTORY);
    let clone_flags = OpenTreeFlags::OPEN_TREE_CLONE
        | OpenTreeFlags::AT_RECURSIVE
        | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    let covered_tree = open_tree(CWD, root, clone_flags).context("open_tree")?;
    namespaces::mount_tmpfs(root)?;
    for entry in fs_err::read_dir("/")? {
        let entry = entry?;
        let target = root.join(entry.file_name());
        if entry.path() == root {
            fs_err::create_dir(&target)?;
            let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH;
            move_mount(&covered_tree, "", CWD, &target, flags).context("move_mount")?;
        } else if entry.file_name() != "pkg" {
            match namespaces::expose_path(&entry.path(), &target) {
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
                result => result?,
            }
        }
    }
    let package_directory = root.join("pkg");
    fs_err::create_dir(&package_directory)?;
    namespaces::mount_tmpfs(&package_directory)?;
    for package in packages {
        namespaces::expose_path(&package.path, &package_directory.join(&package.name))?;
    }
    namespaces::restrict_mounts(
        &package_directory,
        libc::MOUNT_ATTR_RDONLY | libc::MOUNT_ATTR_NOSUID,
    )?;
    namespaces::switch_root(root)
}
