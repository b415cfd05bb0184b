//! Finds the calls that have failed at a limit which the build shares with the host's other programs.

use std::collections::HashSet;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};

use libc::c_long;
use rustix::fs::{FileType, fstat};
use rustix::process::{Resource, getrlimit};

use super::stub::get_output_descriptor_index;
use super::tracee::{Tracee, list_numbered_entries};
use crate::helper::mounts::MAX_PSEUDO_TERMINAL_COUNT;
use crate::protocol::Report;

pub(in crate::helper) const SHARED_LIMIT_CALLS: [c_long; 5] = [
    libc::SYS_inotify_add_watch,
    libc::SYS_inotify_init,
    libc::SYS_inotify_init1,
    libc::SYS_io_setup,
    libc::SYS_mq_open,
];

/// The default of `fs.aio-max-nr`. A larger request is refused on an idle machine too.
const DEFAULT_MAX_AIO_EVENT_COUNT: u32 = 65_536;
const PSEUDO_TERMINAL_MULTIPLEXER: u64 = libc::makedev(5, 2);
const PSEUDO_TERMINAL_SLAVE_MAJOR: u32 = 136;

/// Returns a copy of each descriptor of the build, one at a time.
fn list_descriptors() -> impl Iterator<Item = OwnedFd> {
    list_numbered_entries("/proc").flat_map(|id| {
        list_numbered_entries(&format!("/proc/{id}/fd"))
            .filter_map(move |descriptor| Tracee(id).open_descriptor(descriptor as u64))
    })
}

/// A terminal loses its entry when its master is closed, and its number only when its slave is too.
fn count_pseudo_terminals() -> usize {
    let slaves = list_descriptors()
        .filter_map(|file| Some(fstat(file).ok()?.st_rdev))
        .filter(|device| libc::major(*device) == PSEUDO_TERMINAL_SLAVE_MAJOR)
        .map(|device| libc::minor(device) as i32);
    HashSet::<_>::from_iter(list_numbered_entries("/dev/pts").chain(slaves)).len()
}

/// Call it after the file call `number` has failed with ENOSPC or EDQUOT.
pub(super) fn find_space_fault(
    tracee: Tracee,
    number: c_long,
    arguments: &[u64],
) -> Option<Report> {
    let opens_terminal = |directory: i32, address: u64| {
        let process_id = tracee.read_process_id();
        let path = process_id.and_then(|id| tracee.read_path(id, directory, address));
        path.and_then(|path| path.metadata().ok())
            .is_some_and(|status| {
                status.file_type().is_char_device() && status.rdev() == PSEUDO_TERMINAL_MULTIPLEXER
            })
    };
    if number == libc::SYS_open && opens_terminal(libc::AT_FDCWD, arguments[0])
        || number == libc::SYS_openat && opens_terminal(arguments[0] as i32, arguments[1])
    {
        return (count_pseudo_terminals() < MAX_PSEUDO_TERMINAL_COUNT)
            .then(|| create_limit_report(number, "kernel.pty.max"));
    }
    let output = get_output_descriptor_index(number)
        .and_then(|index| fstat(tracee.open_descriptor(arguments[index])?).ok());
    // A character device is `/dev/full`.
    (!output.is_some_and(|status| FileType::from_raw_mode(status.st_mode).is_char_device()))
        .then_some(Report::Exhausted(crate::Resource::Disk))
}

fn create_limit_report(number: c_long, limit_name: &str) -> Report {
    Report::Disturbed(format!(
        "system call {number} failed at {limit_name}, which the build shares with other programs; raise it"
    ))
}

/// Call it after one of [`SHARED_LIMIT_CALLS`] has returned `result`.
pub(super) fn find_exhausted_limit(
    tracee: Tracee,
    number: c_long,
    first_argument: u64,
    result: i64,
) -> Option<Report> {
    let limit_name = match (number, i32::try_from(-result).ok()?) {
        (_, libc::EMFILE) if is_descriptor_table_full(tracee) => return None,
        (libc::SYS_inotify_add_watch, libc::ENOSPC) => "fs.inotify.max_user_watches",
        (libc::SYS_inotify_init | libc::SYS_inotify_init1, libc::EMFILE) => {
            "fs.inotify.max_user_instances"
        }
        (libc::SYS_io_setup, libc::EAGAIN)
            if first_argument as u32 <= DEFAULT_MAX_AIO_EVENT_COUNT =>
        {
            "fs.aio-max-nr"
        }
        // Under a finite limit, the build's own share cannot be told from that of the whole user.
        (libc::SYS_mq_open, libc::EMFILE) if getrlimit(Resource::Msgqueue).maximum.is_some() => {
            "the hard limit RLIMIT_MSGQUEUE"
        }
        _ => return None,
    };
    Some(create_limit_report(number, limit_name))
}

/// Returns whether the process uses every descriptor below its own `RLIMIT_NOFILE`.
fn is_descriptor_table_full(tracee: Tracee) -> bool {
    let mut limit = libc::rlimit {
        rlim_cur: 0,
        rlim_max: 0,
    };
    // SAFETY: the kernel writes only `limit`.
    let result =
        unsafe { libc::prlimit(tracee.0, libc::RLIMIT_NOFILE, std::ptr::null(), &mut limit) };
    result == 0
        && (0..limit.rlim_cur).all(|descriptor| {
            std::fs::symlink_metadata(format!("/proc/{}/fd/{descriptor}", tracee.0)).is_ok()
        })
}
