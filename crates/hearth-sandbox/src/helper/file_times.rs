//! Replaces the file times that only the supervisor can read, before a build's result leaves the sandbox.

use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use hearth_core::STORED_FILE_TIME;
use hearth_io::tree::visit_tree;
use rustix::fs::{AtFlags, Stat};

use super::bytecode::update_bytecode_times;
use super::seal::Supervisor;
use crate::error::Context;
use crate::protocol::Request;
use crate::tree::{create_timestamps, get_layer_seconds};

pub(super) fn store_file_times(
    request: &Request,
    supervisor: Option<&Supervisor<'_>>,
) -> io::Result<()> {
    let layer_supervisor = supervisor.filter(|_| request.keeps_file_times);
    let get_seconds = |status: &Stat| match supervisor {
        Some(supervisor) => supervisor.get_modification_seconds(status),
        None => status.st_mtime as u64,
    };
    let get_stored_seconds = |status: &Stat| {
        layer_supervisor
            .and_then(|supervisor| supervisor.find_explicit_time(status))
            .map_or(STORED_FILE_TIME, |time| {
                get_layer_seconds(status, time.tv_sec, time.tv_nsec as u64)
            })
    };
    // The lower layers of an overlay have no time to replace.
    let upper_layer = layer_supervisor
        .and_then(Supervisor::get_upper_layer)
        .map(|layer| PathBuf::from(format!("/proc/self/fd/{}/.", layer.as_raw_fd())));
    update_bytecode_times(
        request,
        upper_layer.as_deref(),
        get_seconds,
        get_stored_seconds,
    )?;
    if layer_supervisor.is_none() {
        return Ok(());
    }
    let changes_directory = upper_layer.unwrap_or_else(|| Path::new("/pkg").join(&request.name));
    visit_tree(&changes_directory, |parent, name, status| {
        let seconds = get_stored_seconds(status);
        if seconds != STORED_FILE_TIME && (status.st_mtime, status.st_mtime_nsec) != (seconds, 0) {
            let timestamps = create_timestamps(seconds);
            rustix::fs::utimensat(parent, name, &timestamps, AtFlags::SYMLINK_NOFOLLOW)?;
        }
        Ok(())
    })
    .context("store the file times of a root layer")
}
