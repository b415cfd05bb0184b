//! Keeps Python's bytecode files valid when the output's file times are reset.
//!
//! A `.pyc` file records its source's modification time, and an output stores no times. So a header
//! that matches its source gets the time that the source will have, and no other header keeps that time.

use std::collections::{BTreeSet, HashSet};
use std::ffi::{CStr, OsStr};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use hearth_io::tree::visit_tree_with_suffix;
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, Stat};

use crate::error::Context;
use crate::protocol::Request;

/// The header of PEP 552: a magic number that ends in CRLF, flags, the time and the source's size.
const HEADER_BYTES: usize = 16;
const TIMESTAMP_FORMAT: &[u8] = b"\r\n\0\0\0\0";
const TIME_OFFSET: usize = 8;

/// `get_seconds` returns a file's modification time as the build saw it, and `get_stored_seconds` the
/// one that it will have as an input. `upper_layer` has the changes of a root whose other files keep their times.
pub(super) fn update_bytecode_times(
    request: &Request,
    upper_layer: Option<&Path>,
    get_seconds: impl Fn(&Stat) -> u64,
    get_stored_seconds: impl Fn(&Stat) -> i64,
) -> io::Result<()> {
    let output_directory = &if request.is_root_writable {
        PathBuf::from("/usr")
    } else {
        Path::new("/pkg").join(&request.name)
    };
    if !output_directory.exists() {
        return Ok(());
    }
    let mut visited_inodes = HashSet::new();
    let mut update_file = |parent: BorrowedFd<'_>, name: &CStr, status: &Stat| {
        let is_bytecode = name.to_bytes().ends_with(b".pyc")
            && FileType::from_raw_mode(status.st_mode).is_file()
            && status.st_size >= HEADER_BYTES as i64;
        if !is_bytecode {
            return Ok(());
        }
        // The source of `__pycache__/NAME.TAG.pyc` is `NAME.py`.
        let module = name.to_bytes().split(|byte| *byte == b'.').next();
        let source = [b"../", module.unwrap_or_default(), b".py"].concat();
        match rustix::fs::statat(parent, source, AtFlags::empty()) {
            Ok(source) if visited_inodes.insert(status.st_ino) => update_header(
                parent,
                name,
                get_seconds(&source) as u32,
                get_stored_seconds(&source) as u32,
            ),
            _ => Ok(()),
        }
    };
    match upper_layer.and_then(list_changed_directories) {
        Some(directories) => directories
            .iter()
            .try_for_each(|directory| visit_bytecode_files(directory, &mut update_file)),
        None => visit_tree_with_suffix(output_directory, b".pyc", update_file),
    }
    .context("update the times in Python bytecode files")
}

/// Returns the directories below `/usr` in which a bytecode file or its source may have changed, or
/// `None` if they cannot be listed. A traversal of the union would look up each directory in every layer.
fn list_changed_directories(upper_layer: &Path) -> Option<BTreeSet<PathBuf>> {
    let mut directories = BTreeSet::new();
    let entries = walkdir::WalkDir::new(upper_layer).into_iter();
    for entry in entries.filter_entry(|entry| entry.depth() != 1 || entry.file_name() == "usr") {
        let entry = entry.ok()?;
        let path = Path::new("/").join(entry.path().strip_prefix(upper_layer).ok()?);
        match path.extension().and_then(OsStr::to_str) {
            Some("pyc") => directories.insert(path.parent()?.to_owned()),
            Some("py") => directories.insert(path.with_file_name("__pycache__")),
            _ => false,
        };
    }
    directories.retain(|path| path.symlink_metadata().is_ok_and(|status| status.is_dir()));
    Some(directories)
}

fn visit_bytecode_files(
    directory: &Path,
    mut visit: impl FnMut(BorrowedFd<'_>, &CStr, &Stat) -> io::Result<()>,
) -> io::Result<()> {
    let directory = File::open(directory)?;
    for entry in Dir::read_from(&directory)? {
        let entry = entry?;
        let name = entry.file_name();
        if name.to_bytes().ends_with(b".pyc") {
            let status = rustix::fs::statat(&directory, name, AtFlags::SYMLINK_NOFOLLOW)?;
            visit(directory.as_fd(), name, &status)?;
        }
    }
    Ok(())
}

fn update_header(
    parent: BorrowedFd<'_>,
    name: &CStr,
    source_time: u32,
    input_time: u32,
) -> io::Result<()> {
    // On an overlay, opening a file for writing copies it.
    let open_file = |access: OFlags| {
        let flags = access | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        rustix::fs::openat(parent, name, flags, Mode::empty()).map(File::from)
    };
    let mut header = [0; HEADER_BYTES];
    open_file(OFlags::RDONLY)?.read_exact_at(&mut header, 0)?;
    let has_time = |time: u32| {
        header[..TIME_OFFSET].ends_with(TIMESTAMP_FORMAT)
            && header[TIME_OFFSET..].starts_with(&time.to_le_bytes())
    };
    let time = match (has_time(source_time), has_time(input_time)) {
        (true, false) => input_time,
        (false, true) => 0,
        _ => return Ok(()),
    };
    open_file(OFlags::WRONLY)?.write_all_at(&time.to_le_bytes(), TIME_OFFSET as u64)
}
