//! Finds the calls that have failed at a limit which the build shares with the host's other programs.

use libc::c_long;
use rustix::process::{Resource, getrlimit};

use super::tracee::Tracee;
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
    Some(Report::Disturbed(format!(
        "system call {number} failed at {limit_name}, which the build shares with other programs; raise it"
    )))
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
