//! Writes a file's dirty pages in steps. One `fdatasync` of them all would delay every other
//! `fdatasync` on the disk for as long (journal/log-state-thread.md).

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::Path;

const STEP_COUNT: u64 = 64;
const MIN_STEP_BYTES: u64 = 1 << 20;

/// Writes back the last `byte_count` bytes of the file at `path`. It makes nothing durable, and
/// uses its own descriptor so that the `fdatasync` that must follow reports any failure.
pub fn write_back_file(path: &Path, byte_count: u64) {
    let Ok(file) = File::open(path) else {
        return;
    };
    let size = file.metadata().map_or(0, |metadata| metadata.len());
    let start = size.saturating_sub(byte_count);
    let step_bytes = MIN_STEP_BYTES.max((size - start) / STEP_COUNT);
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    for offset in (start..size).step_by(step_bytes as usize) {
        // SAFETY: the descriptor is open, and the call takes no pointer.
        unsafe { libc::sync_file_range(file.as_raw_fd(), offset as _, step_bytes as _, flags) };
    }
}
