//! Handles the frequent system calls inside the traced process, without a ptrace stop.
//!
//! At `execve` the supervisor overwrites the vDSO's first page with `stub.s`. A trapped call is
//! cancelled and the thread is sent to the stub, which makes the call and corrects the result. The
//! stub also maps three regions at fixed addresses, which this module lays out:
//!
//! ```text
//! PRIVATE_ADDRESS: PrivateData    + LOW_TRAMPOLINES_OFFSET: code    + SHARED_OFFSET: SharedData
//! ```

use std::mem::offset_of;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64};

use hearth_core::{SandboxFeatures, SandboxProfile};
use libc::c_long;

use super::clock::READ_DURATION;
use super::disk_errors::DISK_ERRORS;

pub(super) const PAGE_BYTES: u64 = 4096;
/// The size of the kernel's vDSO, whose first page the stub replaces.
pub(in crate::helper) const VDSO_BYTES: u64 = 2 * PAGE_BYTES;
/// A read that a disk error has shortened ends at a multiple of this.
pub(super) const SECTOR_BYTES: u64 = 512;
/// Within a 32-bit jump of a static executable, above its heap, and below the address sanitizer's
/// shadow memory.
const PRIVATE_ADDRESS: u64 = 0x7800_0000;
/// Below the address at which linkers put an executable. Only the first page of `SharedData` follows
/// here, and the kernel chooses the address of the whole.
pub(super) const RELOCATED_PRIVATE_ADDRESS: u64 = 0x10_0000;
pub(super) const LOW_TRAMPOLINES_OFFSET: u64 = PAGE_BYTES;
const SHARED_OFFSET: u64 = 2 * PAGE_BYTES;
pub(super) const DEFAULT_REGIONS: Range<u64> =
    PRIVATE_ADDRESS..PRIVATE_ADDRESS + get_shared_offset(size_of::<SharedData>());

pub(super) const WATCH_START_OFFSET: u64 = offset_of!(PrivateData, watch_start) as u64;
pub(super) const LATEST_FILE_TIME_OFFSET: u64 = offset_of!(PrivateData, latest_file_time) as u64;
pub(super) const NEXT_READING_OFFSET: u64 = offset_of!(PrivateData, next_reading) as u64;
pub(super) const READING_LIMIT_OFFSET: u64 = offset_of!(PrivateData, reading_limit) as u64;
pub(super) const OWN_FILTER_OFFSET: u64 = offset_of!(PrivateData, has_own_filter) as u64;
pub(super) const MONOTONIC_READINGS_OFFSET: u64 =
    offset_of!(PrivateData, monotonic_readings) as u64;
pub(super) const MISSING_PATH_COUNT_OFFSET: u64 =
    offset_of!(PrivateData, missing_path_count) as u64;
pub(super) const MISSING_PATHS_OFFSET: u64 = offset_of!(PrivateData, missing_paths) as u64;

/// A power of two.
pub(super) const MISSING_PATH_SLOT_COUNT: usize = 8;
pub(super) const MISSING_PATH_BYTES: usize = 240;
pub(super) const MAX_STEP_COUNT: usize = 2 << 20;
const CALL_COUNT: usize = 448;
/// An open with any of these flags can change a file.
pub(super) const WRITE_FLAGS: i32 = libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC;
/// A number that Linux reserves and does not implement. The stub calls it to report an event.
pub(super) const NOTIFICATION_CALL: c_long = libc::SYS_tuxcall;
/// The call in the low 16 bits of r9 is about to change a file.
pub(super) const EVENT_WRITE: u64 = 1;
/// The process read the status of a file that changed recently. The low bits of r9 say when.
pub(super) const EVENT_STATUS: u64 = 2;
pub(super) const CHANGED_IN_CURRENT_STEP: u64 = 1;
pub(super) const CHANGED_DURING_SLEEP: u64 = 2;
/// The call in the low 16 bits of r9 failed with ENOSPC or EDQUOT.
pub(super) const EVENT_NO_SPACE: u64 = 3;
/// The program occupies the addresses of the stub's regions.
pub(super) const EVENT_ADDRESS_CONFLICT: u64 = 4;
/// The call in the low 16 bits of r9 has returned EINTR or a short count, which is in the high half.
pub(super) const EVENT_SHORT_WRITE: u64 = 5;
/// The same after the thread has seen a signal, and for EFAULT.
pub(super) const EVENT_FINAL_RESULT: u64 = 6;
/// The call in the low 16 bits of r9 failed with one of [`DISK_ERRORS`].
pub(super) const EVENT_DISK_ERROR: u64 = 7;

/// The stub's variables in one address space. All times are nanoseconds.
#[repr(C)]
struct PrivateData {
    /// If not 0, the real time at which the process began to sleep. The stub then reports every
    /// write, and every file that has changed since.
    watch_start: u64,
    /// The latest logical time of any file whose status the process has read.
    latest_file_time: u64,
    /// The wall clock readings that the process may take without a stop.
    next_reading: u64,
    reading_limit: u64,
    /// The last monotonic reading of each thread, by the low byte of its id.
    monotonic_readings: [u64; 256],
    /// In a relocated stub, the address of the whole `SharedData` minus that of its first page's alias.
    segment_displacement: u64,
    /// See `Process::has_own_filter`. The stub then leaves every read and write to the supervisor.
    has_own_filter: u8,
    /// The hash of the last component of the latest entry in `missing_paths`.
    missing_name_hash: u32,
    missing_path_count: u64,
    /// A ring buffer of the paths for which a status call or an open has failed with ENOENT.
    missing_paths: [[u8; MISSING_PATH_BYTES]; MISSING_PATH_SLOT_COUNT],
}

const _: () = assert!(size_of::<PrivateData>() as u64 <= LOW_TRAMPOLINES_OFFSET);

/// Written by the supervisor, and mapped read-only in every process.
#[repr(C)]
pub(super) struct SharedData {
    pub epoch: u64,
    /// An input with a later time, in seconds, shows `epoch`.
    pub max_input_time: u64,
    /// A file time before this one was set explicitly.
    pub earliest_kernel_time: u64,
    /// The device of `/proc` as `stat` encodes it, and as `statx` does.
    pub procfs_device: u64,
    pub procfs_device_pair: [u32; 2],
    pub call_classes: [u8; CALL_COUNT],
    pub length_arguments: [u8; CALL_COUNT],
    /// Some process has set a timeout on a socket.
    pub has_socket_timeouts: AtomicBool,
    /// The root is writable, as an overlay or as a copy.
    pub is_root_script: bool,
    /// A modification time of `first_time_token + index` stands for `steps[index]`.
    pub first_time_token: u64,
    pub step_count: AtomicU64,
    /// The last entries are no steps: each holds an explicit access time as its `real_time`, and a
    /// modification time as its `logical_time`.
    pub steps: [Step; MAX_STEP_COUNT],
}

/// Files that change from `real_time` until the next step's have `logical_time`.
#[repr(C)]
#[derive(Clone, Copy)]
pub(super) struct Step {
    pub real_time: u64,
    pub logical_time: u64,
}

/// Selects the stub's handler. 0 stands for a call that it leaves to the filter.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::helper) enum CallClass {
    Stat = 1,
    StatAt,
    Statx,
    Open,
    OpenAt,
    /// Changes a file or a directory, but does not replace the content at a path.
    Write,
    /// Replaces the content at a path.
    Replace,
    /// A wait of Go's scheduler, which is too frequent to stop for and is not the program's own.
    RuntimeWait,
    /// Any other call that reads a file or looks up a path. Version 2 leaves it to the filter.
    Read,
}

/// The calls that change the times of a file or of its directory, but no content.
const METADATA_CALLS: [c_long; 10] = [
    libc::SYS_chmod,
    libc::SYS_chown,
    libc::SYS_fchmod,
    libc::SYS_fchmodat,
    libc::SYS_fchown,
    libc::SYS_fchownat,
    libc::SYS_lchown,
    libc::SYS_rmdir,
    libc::SYS_unlink,
    libc::SYS_unlinkat,
];

pub(in crate::helper) fn classify_call(
    call: c_long,
    features: SandboxFeatures,
) -> Option<CallClass> {
    Some(match call {
        _ if features.dates_metadata_changes && METADATA_CALLS.contains(&call) => CallClass::Write,
        libc::SYS_stat | libc::SYS_fstat | libc::SYS_lstat => CallClass::Stat,
        libc::SYS_newfstatat => CallClass::StatAt,
        libc::SYS_statx => CallClass::Statx,
        libc::SYS_open => CallClass::Open,
        libc::SYS_openat => CallClass::OpenAt,
        libc::SYS_mkdir
        | libc::SYS_mkdirat
        | libc::SYS_mknod
        | libc::SYS_mknodat
        | libc::SYS_link
        | libc::SYS_linkat
        | libc::SYS_symlink
        | libc::SYS_symlinkat => CallClass::Write,
        libc::SYS_creat
        | libc::SYS_truncate
        | libc::SYS_rename
        | libc::SYS_renameat
        | libc::SYS_renameat2 => CallClass::Replace,
        libc::SYS_read
        | libc::SYS_readv
        | libc::SYS_pread64
        | libc::SYS_preadv
        | libc::SYS_preadv2
        | libc::SYS_execve
        | libc::SYS_execveat
        | libc::SYS_access
        | libc::SYS_faccessat
        | libc::SYS_faccessat2
        | libc::SYS_readlink
        | libc::SYS_readlinkat
        | libc::SYS_chdir
        | libc::SYS_chmod
        | libc::SYS_fchmodat
        | libc::SYS_unlink
        | libc::SYS_unlinkat
        | libc::SYS_rmdir => CallClass::Read,
        libc::SYS_futex | libc::SYS_nanosleep => CallClass::RuntimeWait,
        _ => return get_output_descriptor_index(call).map(|_| CallClass::Write),
    })
}

/// Where a call that transfers data has the requested length. 0 stands for any other call.
#[derive(Clone, Copy)]
pub(super) enum LengthArgument {
    Third = 1,
    Fourth,
    Fifth,
    Vector,
}

pub(super) fn get_length_argument(call: c_long) -> Option<LengthArgument> {
    Some(match call {
        libc::SYS_read | libc::SYS_pread64 | libc::SYS_write | libc::SYS_pwrite64 => {
            LengthArgument::Third
        }
        libc::SYS_sendfile => LengthArgument::Fourth,
        libc::SYS_splice | libc::SYS_copy_file_range => LengthArgument::Fifth,
        libc::SYS_readv
        | libc::SYS_preadv
        | libc::SYS_preadv2
        | libc::SYS_writev
        | libc::SYS_pwritev
        | libc::SYS_pwritev2 => LengthArgument::Vector,
        _ => return None,
    })
}

/// Returns the index of the argument that holds the descriptor to which `call` writes.
pub(super) fn get_output_descriptor_index(call: c_long) -> Option<usize> {
    match call {
        libc::SYS_write
        | libc::SYS_writev
        | libc::SYS_pwrite64
        | libc::SYS_pwritev
        | libc::SYS_pwritev2
        | libc::SYS_sendfile
        | libc::SYS_ftruncate
        | libc::SYS_fsync
        | libc::SYS_fdatasync => Some(0),
        libc::SYS_splice | libc::SYS_copy_file_range => Some(2),
        _ => None,
    }
}

pub(super) fn is_file_call(call: c_long) -> bool {
    is_stub_call(call, SandboxProfile::default().get_features())
}

/// Returns whether every program must make `call` through the stub.
pub(in crate::helper) fn is_stub_call(call: c_long, features: SandboxFeatures) -> bool {
    match classify_call(call, features) {
        None | Some(CallClass::RuntimeWait) => false,
        Some(CallClass::Read) => features.has_read_stub,
        Some(_) => true,
    }
}

const fn get_shared_offset(offset: usize) -> u64 {
    SHARED_OFFSET + offset as u64
}

/// The assembled page, and the offsets of its public labels.
pub(super) struct StubImage {
    pub bytes: &'static [u8],
    pub bootstrap_offset: u64,
    pub entry_offset: u64,
    pub leave_offset: u64,
    /// The build's path of the file that answers a redirected open.
    pub substitute_path_offset: u64,
}

/// Assembles the stub of one sandbox version, and defines the function that returns it. `$image` is
/// a number that makes its labels unique.
macro_rules! assemble_stub {
    ($image:literal, $version:literal, $address:expr, $get_image:ident) => {
        std::arch::global_asm!(
            include_str!("stub.s"),
            image = const $image,
            version = const $version,
            is_relocated = const ($address == RELOCATED_PRIVATE_ADDRESS) as u8,
            segment_displacement = const $address + offset_of!(PrivateData, segment_displacement) as u64,
            missing_name_hash = const $address + offset_of!(PrivateData, missing_name_hash) as u64,
            missing_path_count = const $address + MISSING_PATH_COUNT_OFFSET,
            missing_paths = const $address + MISSING_PATHS_OFFSET,
            missing_path_slot_count = const MISSING_PATH_SLOT_COUNT,
            missing_path_bytes = const MISSING_PATH_BYTES,
            enoent = const libc::ENOENT,
            at_fdcwd = const libc::AT_FDCWD,
            chdir = const libc::SYS_chdir,
            fstat = const libc::SYS_fstat,
            mremap = const libc::SYS_mremap,
            nanosleep = const libc::SYS_nanosleep,
            read = const libc::SYS_read,
            readv = const libc::SYS_readv,
            splice = const libc::SYS_splice,
            write = const libc::SYS_write,
            writev = const libc::SYS_writev,
            lseek = const libc::SYS_lseek,
            getsockopt = const libc::SYS_getsockopt,
            receive_timeout = const libc::SO_RCVTIMEO,
            send_timeout = const libc::SO_SNDTIMEO,
            low_water_mark = const libc::SO_RCVLOWAT,
            sector_bytes = const SECTOR_BYTES,
            length_third = const LengthArgument::Third as u8,
            length_fourth = const LengthArgument::Fourth as u8,
            length_fifth = const LengthArgument::Fifth as u8,
            length_arguments = const $address + get_shared_offset(offset_of!(SharedData, length_arguments)),
            has_socket_timeouts = const $address + get_shared_offset(offset_of!(SharedData, has_socket_timeouts)),
            is_root_script = const $address + get_shared_offset(offset_of!(SharedData, is_root_script)),
            espipe = const libc::ESPIPE,
            has_own_filter = const $address + OWN_FILTER_OFFSET,
            event_final_result = const EVENT_FINAL_RESULT,
            efault = const libc::EFAULT,
            sendfile = const libc::SYS_sendfile,
            eintr = const libc::EINTR,
            event_short_write = const EVENT_SHORT_WRITE,
            eexist = const libc::EEXIST,
            einval = const libc::EINVAL,
            event_address_conflict = const EVENT_ADDRESS_CONFLICT,
            max_step_count = const MAX_STEP_COUNT,
            stat_mode_offset = const offset_of!(libc::stat, st_mode),
            stat_access_time_offset = const offset_of!(libc::stat, st_atime),
            statx_mode_offset = const offset_of!(rustix::fs::Statx, stx_mode),
            input_file_types = const 1u32 << libc::DT_REG | 1 << libc::DT_DIR | 1 << libc::DT_LNK,
            max_input_time = const $address + get_shared_offset(offset_of!(SharedData, max_input_time)),
            stored_file_time = const hearth_core::STORED_FILE_TIME,
            first_time_token = const $address + get_shared_offset(offset_of!(SharedData, first_time_token)),
            arch_prctl = const libc::SYS_arch_prctl,
            clock_gettime = const libc::SYS_clock_gettime,
            getcpu = const libc::SYS_getcpu,
            gettimeofday = const libc::SYS_gettimeofday,
            time = const libc::SYS_time,
            gettid = const libc::SYS_gettid,
            mmap = const libc::SYS_mmap,
            shmat = const libc::SYS_shmat,
            notification_call = const NOTIFICATION_CALL,
            eacces = const libc::EACCES,
            edquot = const libc::EDQUOT,
            enospc = const libc::ENOSPC,
            disk_error_0 = const DISK_ERRORS[0],
            disk_error_1 = const DISK_ERRORS[1],
            disk_error_2 = const DISK_ERRORS[2],
            event_disk_error = const EVENT_DISK_ERROR,
            class_read = const CallClass::Read as u8,
            write_flags = const WRITE_FLAGS,
            event_write = const EVENT_WRITE,
            event_status = const EVENT_STATUS,
            event_no_space = const EVENT_NO_SPACE,
            call_count = const CALL_COUNT,
            class_stat = const CallClass::Stat as u8,
            class_stat_at = const CallClass::StatAt as u8,
            class_statx = const CallClass::Statx as u8,
            class_open = const CallClass::Open as u8,
            class_open_at = const CallClass::OpenAt as u8,
            class_write = const CallClass::Write as u8,
            class_replace = const CallClass::Replace as u8,
            class_runtime_wait = const CallClass::RuntimeWait as u8,
            private_address = const $address,
            watch_start = const $address + WATCH_START_OFFSET,
            latest_file_time = const $address + LATEST_FILE_TIME_OFFSET,
            read_duration = const READ_DURATION,
            next_reading = const $address + NEXT_READING_OFFSET,
            reading_limit = const $address + READING_LIMIT_OFFSET,
            monotonic_readings = const $address + MONOTONIC_READINGS_OFFSET,
            shared_address = const $address + SHARED_OFFSET,
            epoch = const $address + get_shared_offset(offset_of!(SharedData, epoch)),
            earliest_kernel_time = const $address + get_shared_offset(offset_of!(SharedData, earliest_kernel_time)),
            procfs_device = const $address + get_shared_offset(offset_of!(SharedData, procfs_device)),
            procfs_device_pair = const $address + get_shared_offset(offset_of!(SharedData, procfs_device_pair)),
            call_classes = const $address + get_shared_offset(offset_of!(SharedData, call_classes)),
            step_count = const $address + get_shared_offset(offset_of!(SharedData, step_count)),
            steps = const $address + get_shared_offset(offset_of!(SharedData, steps)),
        );

        fn $get_image() -> StubImage {
            unsafe extern "C" {
                #[link_name = concat!("hearth_stub_", $image, "_start")]
                static hearth_stub_start: u8;
                #[link_name = concat!("hearth_stub_", $image, "_bootstrap")]
                static hearth_stub_bootstrap: u8;
                #[link_name = concat!("hearth_stub_", $image, "_entry")]
                static hearth_stub_entry: u8;
                #[link_name = concat!("hearth_stub_", $image, "_leave")]
                static hearth_stub_leave: u8;
                #[link_name = concat!("hearth_stub_", $image, "_path")]
                static hearth_stub_path: u8;
                #[link_name = concat!("hearth_stub_", $image, "_end")]
                static hearth_stub_end: u8;
            }
            let start = &raw const hearth_stub_start;
            let get_offset = |label: *const u8| label as u64 - start as u64;
            let length = get_offset(&raw const hearth_stub_end) as usize;
            StubImage {
                // SAFETY: the two symbols delimit one read-only section of this binary.
                bytes: unsafe { std::slice::from_raw_parts(start, length) },
                bootstrap_offset: get_offset(&raw const hearth_stub_bootstrap),
                entry_offset: get_offset(&raw const hearth_stub_entry),
                leave_offset: get_offset(&raw const hearth_stub_leave),
                substitute_path_offset: get_offset(&raw const hearth_stub_path),
            }
        }
    };
}

assemble_stub!(20, 2, PRIVATE_ADDRESS, get_version_2_image);
assemble_stub!(30, 3, PRIVATE_ADDRESS, get_version_3_image);
assemble_stub!(
    31,
    3,
    RELOCATED_PRIVATE_ADDRESS,
    get_relocated_version_3_image
);
assemble_stub!(40, 4, PRIVATE_ADDRESS, get_version_4_image);
assemble_stub!(
    41,
    4,
    RELOCATED_PRIVATE_ADDRESS,
    get_relocated_version_4_image
);
assemble_stub!(50, 5, PRIVATE_ADDRESS, get_version_5_image);
assemble_stub!(
    51,
    5,
    RELOCATED_PRIVATE_ADDRESS,
    get_relocated_version_5_image
);

#[derive(Clone, Copy, Default)]
pub(super) struct StubVariant {
    features: SandboxFeatures,
    is_relocated: bool,
}

impl StubVariant {
    /// `has_conflict` returns whether the program is loaded over [`DEFAULT_REGIONS`].
    pub(super) fn select(features: SandboxFeatures, has_conflict: impl FnOnce() -> bool) -> Self {
        Self {
            features,
            is_relocated: features.has_read_stub && has_conflict(),
        }
    }

    pub(super) fn get_image(self) -> StubImage {
        match (self.features.has_checking_stub, self.is_relocated) {
            _ if !self.features.has_read_stub => get_version_2_image(),
            (false, false) => get_version_3_image(),
            (false, true) => get_relocated_version_3_image(),
            (_, false) if self.features.has_offset_stub => get_version_5_image(),
            (_, true) if self.features.has_offset_stub => get_relocated_version_5_image(),
            (true, false) => get_version_4_image(),
            (true, true) => get_relocated_version_4_image(),
        }
    }

    pub(super) fn get_private_address(self) -> u64 {
        if self.is_relocated {
            RELOCATED_PRIVATE_ADDRESS
        } else {
            PRIVATE_ADDRESS
        }
    }
}
