//! Decides how far the file clock advances before a process changes a file.
//!
//! | Change | Step |
//! |---|---|
//! | a new file | a microsecond |
//! | an edit: other content at a path that has had some | a second |
//! | any change after a sleep | the sleep's whole seconds |
//!
//! One job's step changes the times of all files that parallel jobs write afterwards, and archives
//! store seconds. So under `make -j` an edit takes a second only if it keeps the file's size.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use hearth_core::SandboxFeatures;
use libc::{AT_FDCWD, O_CREAT, O_EXCL, O_TRUNC};
use rustix::fs::{FileType, Mode, OFlags, SeekFrom, Stat};

use super::emulate::{Call, Completion, Disposition};
use super::file_clock::{FileClock, MICROSECOND, SECOND};
use super::stub::get_output_descriptor_index;
use super::waits::decode_time;

/// After a sleep the stub reports every write. This many to pipes and sockets end that.
const MAX_IGNORED_WRITE_COUNT: u32 = 64;
/// Further new files of one batch share a time, because a step takes a kernel tick before Linux 6.13.
const MAX_ORDERED_FILE_COUNT: u64 = 256;
/// A concurrent process that opens one file more often uses it as a database or a log.
const MAX_SEPARATE_EDIT_COUNT: u64 = 4;
/// A program that dates a file at most this far ahead means it to be in the future.
const MAX_DELIBERATE_LEAD: u64 = 2 * 86_400 * SECOND;
const HASHED_BLOCK_BYTES: usize = 64 << 10;

/// The writes of one process. A batch lasts until a child exits.
#[derive(Default)]
pub(super) struct WriterState {
    has_written: bool,
    batch_file_count: u64,
    has_batch_edit: bool,
    /// How often a concurrent process has opened each existing file without truncation, by path hash.
    open_counts: HashMap<u64, u64>,
    /// The real change time of the parent directory when a concurrent process began to create each file.
    directory_stamps: HashMap<u64, Option<(i64, u64)>>,
    is_last_file_new: bool,
    /// The process restores the times of the files that it writes, as `tar` does.
    is_extracting: bool,
    ignored_write_count: u32,
}

impl WriterState {
    pub(super) fn has_written(&self) -> bool {
        self.has_written
    }

    /// Returns whether goroutines have edited files, and so left the clock at an arbitrary fraction.
    pub(super) fn has_concurrent_edits(&self) -> bool {
        !self.open_counts.is_empty()
    }

    pub(super) fn end_batch(&mut self) {
        self.batch_file_count = 0;
        self.has_batch_edit = false;
    }
}

/// The writes of the whole build.
pub(super) struct WriteHistory {
    resolves_edited_files: bool,
    /// The hash of every path that has been written, so that a removed file's successor is an edit.
    path_hashes: HashSet<u64>,
    rewrites: Vec<Rewrite>,
}

/// A file that a parallel job is overwriting, and its state before that.
struct Rewrite {
    process_id: i32,
    path: PathBuf,
    /// The size and the logical modification time in seconds.
    signature: (i64, u64),
    content_hash: Option<blake3::Hash>,
}

impl WriteHistory {
    pub(super) fn new(features: SandboxFeatures) -> Self {
        Self {
            resolves_edited_files: features.resolves_edited_files,
            path_hashes: HashSet::new(),
            rewrites: Vec::new(),
        }
    }

    /// Returns whether `path` had been written before.
    fn add_path(&mut self, path: &Path) -> bool {
        let parent = path.parent().filter(|_| self.resolves_edited_files);
        let resolved_path =
            parent.and_then(|parent| Some(resolve_directory(parent)?.join(path.file_name()?)));
        !self
            .path_hashes
            .insert(hash_path(resolved_path.as_deref().unwrap_or(path)))
    }

    /// Moves each overwritten file that has other content but the same signature to a new second.
    pub(super) fn check_rewrites(
        &mut self,
        clock: &mut FileClock,
        process_id: i32,
    ) -> io::Result<()> {
        // An empty file has been opened for a child that has yet to run.
        let is_complete = |rewrite: &mut Rewrite| {
            rewrite.process_id == process_id
                && !rustix::fs::stat(&rewrite.path).is_ok_and(|status| status.st_size == 0)
        };
        for rewrite in self.rewrites.extract_if(.., is_complete) {
            if let Ok(status) = rustix::fs::stat(&rewrite.path)
                && get_signature(clock, &status) == rewrite.signature
                && hash_file(&rewrite.path) != rewrite.content_hash
            {
                clock.advance_to(clock.get_rounded_time() + SECOND)?;
                clock.touch_file(&rewrite.path, &status)?;
            }
        }
        Ok(())
    }

    pub(super) fn remove_rewrites(&mut self, process_id: i32) {
        self.rewrites
            .retain(|rewrite| rewrite.process_id != process_id);
    }
}

impl Call<'_, '_> {
    /// Handles the stub's report that `self.number` is about to run.
    pub(super) fn prepare_write(&mut self) -> io::Result<()> {
        let [first, second, third, fourth, ..] = self.get_arguments();
        let current = AT_FDCWD as u64;
        match self.number {
            libc::SYS_open => self.prepare_open(current, first, second as i32),
            libc::SYS_openat => self.prepare_open(first, second, third as i32),
            libc::SYS_creat => self.prepare_open(current, first, O_CREAT | O_TRUNC),
            libc::SYS_truncate => self.prepare_open(current, first, O_TRUNC),
            libc::SYS_rename => self.prepare_rename([(current, first), (current, second)]),
            libc::SYS_renameat | libc::SYS_renameat2 => {
                self.prepare_rename([(first, second), (third, fourth)])
            }
            _ if self.get_output_type().is_none_or(FileType::is_file) => self.advance_file_clock(0),
            _ => {
                let mut process = self.task.process.borrow_mut();
                process.writer.ignored_write_count += 1;
                if process.writer.ignored_write_count >= MAX_IGNORED_WRITE_COUNT {
                    process.writer.ignored_write_count = 0;
                    process.stop_watch();
                }
                Ok(())
            }
        }
    }

    /// Returns the type of the file to which the call writes, if it takes a descriptor.
    fn get_output_type(&self) -> Option<FileType> {
        let descriptor = self.get_arguments()[get_output_descriptor_index(self.number)?];
        Some(get_type(&self.get_descriptor_status(descriptor)?))
    }

    pub(super) fn get_descriptor_status(&self, descriptor: u64) -> Option<Stat> {
        self.tracee
            .get_descriptor_status(self.task.process.borrow().id, descriptor as i32)
    }

    fn is_parallel_job(&self) -> bool {
        self.task.process.borrow().program.is_parallel_job
    }

    /// Returns whether goroutines make the process's writes, in no fixed order.
    fn is_concurrent_process(&self) -> bool {
        self.task
            .process
            .borrow()
            .program
            .get_go_breakpoints()
            .is_some()
    }

    /// Counts an open of `path` without truncation. Returns whether it is an edit even if the batch has
    /// one, because the exits of a concurrent process's children divide its batches at random.
    fn count_separate_edit(&self, path: &Path) -> bool {
        if !self.is_concurrent_process() {
            return false;
        }
        let process = &mut *self.task.process.borrow_mut();
        let open_count = process
            .writer
            .open_counts
            .entry(hash_path(path))
            .or_default();
        *open_count += 1;
        process.has_forked && *open_count <= MAX_SEPARATE_EDIT_COUNT
    }

    /// Returns whether `path` was absent because another thread's open had yet to run, and not removed.
    fn record_creation(&self, path: &Path) -> bool {
        if !self.is_concurrent_process() {
            return false;
        }
        let status = path
            .parent()
            .and_then(|parent| rustix::fs::stat(parent).ok());
        let stamp = status.map(|status| (status.st_ctime, status.st_ctime_nsec));
        let stamps = &mut self.task.process.borrow_mut().writer.directory_stamps;
        stamps
            .insert(hash_path(path), stamp)
            .is_some_and(|previous| previous == stamp || path.exists())
    }

    fn get_edit_step(&self) -> u64 {
        if self.is_parallel_job() {
            MICROSECOND
        } else {
            SECOND
        }
    }

    /// Advances the file clock by `step`, or to the end of the process's sleeps if that is later.
    fn advance_file_clock(&mut self, step: u64) -> io::Result<()> {
        let mut time = self.shared.file_clock.get_rounded_time() + step;
        if step == SECOND && self.is_concurrent_process() {
            // The fraction depends on the order of the goroutines, and must not add up to a second.
            time -= time % SECOND;
        }
        let (clock, mut process) = (&mut self.shared.file_clock, self.task.process.borrow_mut());
        self.task.waits.apply_to_clock(&mut process.clock);
        clock.advance_to(time.max(process.clock.get_due_file_time()))?;
        process.clock.observe_file_time(clock.get_time());
        process.writer.has_written = true;
        process.discard_failed_lookups(self.tracee);
        process.writer.has_batch_edit |= step == SECOND;
        process.stop_watch();
        Ok(())
    }

    fn prepare_open(&mut self, directory: u64, path_address: u64, flags: i32) -> io::Result<()> {
        let Some(path) = self.read_path(directory, path_address) else {
            return self.advance_file_clock(MICROSECOND);
        };
        let status = rustix::fs::stat(&path);
        let mut process = self.task.process.borrow_mut();
        process.writer.is_last_file_new = status.is_err() || flags & O_TRUNC != 0;
        process.writer.batch_file_count += 1;
        let WriterState {
            batch_file_count,
            has_batch_edit,
            ..
        } = process.writer;
        drop(process);
        let is_time_read = !self
            .shared
            .file_clock
            .get_time()
            .is_multiple_of(MICROSECOND);
        let Ok(status) = status else {
            return match flags & O_CREAT {
                0 => Ok(()),
                _ if self.record_creation(&path) => self.advance_file_clock(MICROSECOND),
                _ if self.shared.writes.add_path(&path) => self.advance_file_clock(SECOND),
                _ if batch_file_count > MAX_ORDERED_FILE_COUNT && !is_time_read => {
                    self.advance_file_clock(0)
                }
                _ => self.advance_file_clock(MICROSECOND),
            };
        };
        if !get_type(&status).is_file() || flags & O_EXCL != 0 {
            return Ok(());
        }
        // A parallel job's append changes the size, and needs no second.
        let is_append = flags & libc::O_APPEND != 0;
        let is_separate_edit = flags & O_TRUNC == 0
            && !(is_append && self.is_parallel_job())
            && self.count_separate_edit(&path);
        if self.is_parallel_job() && status.st_size > 0 && !is_append && !is_separate_edit {
            self.add_rewrite(path, &status);
        }
        match (flags & O_TRUNC, status.st_size) {
            // Two goroutines create one entry of a cache.
            (0, 0) if self.is_concurrent_process() => self.advance_file_clock(MICROSECOND),
            (0, _) if is_separate_edit => self.advance_file_clock(SECOND),
            // A database or a log is opened many times.
            (0, _) if has_batch_edit => self.advance_file_clock(MICROSECOND),
            // A compiler driver creates its temporary files empty.
            (O_TRUNC, 0) => self.advance_file_clock(MICROSECOND),
            _ => self.advance_file_clock(self.get_edit_step()),
        }
    }

    fn add_rewrite(&mut self, path: PathBuf, status: &Stat) {
        let clock = &self.shared.file_clock;
        let rewrites = &mut self.shared.writes.rewrites;
        let signature = get_signature(clock, status);
        if signature.1 == clock.get_time() / SECOND
            && !rewrites
                .iter()
                .any(|rewrite| rewrite.path.as_os_str() == path.as_os_str())
        {
            rewrites.push(Rewrite {
                process_id: self.task.process.borrow().id,
                content_hash: hash_file(&path),
                path,
                signature,
            });
        }
    }

    /// Handles an edit in the manner of `sed -i`, whose file was written before this call.
    fn prepare_rename(&mut self, paths: [(u64, u64); 2]) -> io::Result<()> {
        let paths = paths.map(|(directory, address)| self.read_path(directory, address));
        let [Some(source), Some(target)] = paths else {
            return Ok(());
        };
        let source_status = rustix::fs::lstat(&source).ok();
        if let Some(overlay) = &self.shared.mounts.overlay {
            let is_lower = |path| overlay.is_lower_directory(path, self.shared.output_name);
            // `RENAME_EXCHANGE` moves the target too.
            self.shared.has_moved_lower_directory |=
                source_status.is_some_and(|status| get_type(&status).is_dir()) && is_lower(&source)
                    || self.number == libc::SYS_renameat2 && is_lower(&target);
        }
        let is_file = |status: &Stat| get_type(status).is_file();
        let Some(new_status) = source_status.filter(is_file) else {
            return self.advance_file_clock(0);
        };
        let was_written = self.shared.writes.add_path(&target);
        let clock = &self.shared.file_clock;
        let signature = get_signature(clock, &new_status);
        let is_recent = signature.1 == clock.get_time() / SECOND;
        let needs_new_second = clock.has_implicit_time(&new_status)
            && match rustix::fs::lstat(&target).ok().filter(is_file) {
                Some(status) if get_signature(clock, &status) == signature => {
                    hash_file(&source) != hash_file(&target)
                }
                Some(_) => is_recent && !self.is_parallel_job(),
                None => is_recent && was_written,
            };
        if !needs_new_second {
            return self.advance_file_clock(0);
        }
        self.advance_file_clock(SECOND)?;
        self.shared.file_clock.touch_file(&source, &new_status)
    }

    /// Handles the modification time in `utimensat`.
    pub(super) fn set_modification_time(&mut self) -> io::Result<Disposition> {
        let [directory, path_address, times_address, ..] = self.get_arguments();
        let words = self.tracee.read_words::<4>(times_address);
        let Some((mut words, time)) =
            words.and_then(|words| Some((words, decode_time(words[2], words[3], 1)?)))
        else {
            let batch_file_count = self.task.process.borrow().writer.batch_file_count;
            match (words, batch_file_count) {
                (Some([.., nanoseconds]), _) if nanoseconds != libc::UTIME_NOW as u64 => {}
                // An open has counted as the edit.
                (_, 1..) => self.advance_file_clock(MICROSECOND)?,
                _ => self.advance_file_clock(self.get_edit_step())?,
            }
            return Ok(Disposition::Run);
        };
        // `utime(time())` means "now". Its whole second would precede files that were written earlier.
        if (self.task.process.borrow().time_call_result, 0) == (Some(words[2]), words[3]) {
            self.advance_file_clock(MICROSECOND)?;
            self.shared.file_clock.advance_to(time)?;
            if self.shared.file_clock.get_time() / SECOND == words[2] {
                words[3] = libc::UTIME_NOW as u64;
                self.replace_argument(2, &words);
            }
            return Ok(Disposition::RunUntilExit(Completion::RestoreArguments));
        }
        let status = match path_address {
            0 => self.get_descriptor_status(directory),
            _ => self
                .read_path(directory, path_address)
                .and_then(|path| rustix::fs::stat(path).ok()),
        };
        let is_concurrent = self.is_concurrent_process();
        let mut process = self.task.process.borrow_mut();
        let wall_time = process.clock.get_time();
        process.clock.has_exact_file_times |=
            is_concurrent && (self.shared.file_clock.get_time()..=wall_time).contains(&time);
        // An archive may be younger than the epoch. Its files are in the past on any real machine,
        // so the clock moves beyond them.
        process.writer.is_extracting |= process.writer.is_last_file_new
            && status.is_some_and(|status| get_type(&status).is_file() && status.st_size > 0)
            && time.abs_diff(wall_time) > MAX_DELIBERATE_LEAD;
        if time <= wall_time
            || process.writer.is_extracting && time < hearth_core::MAX_EPOCH * SECOND
        {
            self.shared.file_clock.advance_to(time)?;
        }
        drop(process);
        let stored_time = self.shared.file_clock.encode_explicit_time(time)?;
        words[2..].copy_from_slice(&[stored_time / SECOND, stored_time % SECOND]);
        Ok(
            if stored_time != time && self.replace_argument(2, &words).is_some() {
                Disposition::RunUntilExit(Completion::RestoreArguments)
            } else {
                Disposition::Run
            },
        )
    }
}

fn hash_path(path: &Path) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(path)
}

fn get_type(status: &Stat) -> FileType {
    FileType::from_raw_mode(status.st_mode)
}

/// Returns what Python, `rsync` and others compare to detect a change.
fn get_signature(clock: &FileClock, status: &Stat) -> (i64, u64) {
    (status.st_size, clock.get_modification_time(status) / SECOND)
}

/// `canonicalize` would take a time that is quadratic in the depth.
fn resolve_directory(path: &Path) -> Option<PathBuf> {
    let directory = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
    std::fs::read_link(format!("/proc/self/fd/{}", directory.as_raw_fd())).ok()
}

/// Reads no hole. It omits each block of zeros, so the hash does not depend on which ones are allocated.
fn hash_file(path: &Path) -> Option<blake3::Hash> {
    // The build can replace the file with a pipe or a device at any time.
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
    let file = std::fs::File::from(rustix::fs::open(path, flags, Mode::empty()).ok()?);
    let length = file.metadata().ok()?.len();
    let mut hasher = blake3::Hasher::new();
    let mut buffer = vec![0; HASHED_BLOCK_BYTES];
    let mut offset = 0;
    while offset < length {
        offset = match rustix::fs::seek(&file, SeekFrom::Data(offset)) {
            Ok(start) if start < length => start - start % HASHED_BLOCK_BYTES as u64,
            Ok(_) | Err(rustix::io::Errno::NXIO) => break,
            Err(_) => return None,
        };
        let block = &mut buffer[..HASHED_BLOCK_BYTES.min((length - offset) as usize)];
        file.read_exact_at(block, offset).ok()?;
        if block.iter().any(|byte| *byte != 0) {
            hasher.update(&offset.to_le_bytes()).update(block);
        }
        offset += HASHED_BLOCK_BYTES as u64;
    }
    Some(hasher.update(&length.to_le_bytes()).finalize())
}
