//! Lists the files of a tree that have been read, so that a run hashes only those.
//!
//! The process has one inotify instance. A file becomes unverified when its last descriptor or
//! mapping is closed. Concurrent runs share that state, so one's hashing adds no work for another.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use parking_lot::{Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use rustix::io::Errno;

static WATCHER: LazyLock<io::Result<Arc<Watcher>>> = LazyLock::new(Watcher::start);

/// Linux 6.5 and later report a read through overlayfs on the lower file too.
pub(crate) static IS_OVERLAY_OBSERVABLE: LazyLock<bool> = LazyLock::new(|| {
    let system = rustix::system::uname();
    let release = system.release().to_string_lossy();
    let mut numbers = release
        .split(['.', '-'])
        .map(|number| number.parse().unwrap_or(0u32));
    (numbers.next(), numbers.next()) >= (Some(6), Some(5))
});

struct Watcher {
    inotify: OwnedFd,
    state: Mutex<WatcherState>,
}

#[derive(Default)]
struct WatcherState {
    /// By watch descriptor.
    directories: HashMap<i32, WatchedDirectory>,
    /// How often events have been lost.
    overflow_count: u64,
}

#[derive(Default)]
struct WatchedDirectory {
    reference_count: usize,
    /// The empty name stands for a tree that is one file.
    unverified_names: HashSet<OsString>,
}

impl Watcher {
    fn start() -> io::Result<Arc<Self>> {
        let watcher = Arc::new(Self {
            inotify: inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?,
            state: Mutex::default(),
        });
        let reader = watcher.clone();
        std::thread::Builder::new().spawn(move || {
            let mut descriptors = [PollFd::new(&reader.inotify, PollFlags::IN)];
            while matches!(poll(&mut descriptors, None), Ok(_) | Err(Errno::INTR)) {
                drop(reader.apply_events());
                // Events then arrive in batches. The kernel queues 16,384.
                std::thread::sleep(std::time::Duration::from_millis(5));
            }
        })?;
        Ok(watcher)
    }

    /// Returns the state with every queued event applied.
    fn apply_events(&self) -> MutexGuard<'_, WatcherState> {
        let mut state = self.state.lock();
        let mut buffer = [MaybeUninit::uninit(); 16 << 10];
        let mut reader = inotify::Reader::new(&self.inotify, &mut buffer);
        loop {
            match reader.next() {
                Ok(event) if event.events() == ReadFlags::CLOSE_NOWRITE => {
                    let name = event.file_name().unwrap_or_default().to_bytes();
                    if let Some(directory) = state.directories.get_mut(&event.wd()) {
                        directory
                            .unverified_names
                            .insert(OsStr::from_bytes(name).into());
                    }
                }
                Ok(event) if event.events() == ReadFlags::QUEUE_OVERFLOW => {
                    state.overflow_count += 1
                }
                Ok(_) | Err(Errno::INTR) => {}
                Err(error) => {
                    state.overflow_count += u64::from(error != Errno::AGAIN);
                    return state;
                }
            }
        }
    }
}

/// Watches one tree until it is dropped. Every method blocks.
pub(crate) struct ReadWatch<'a> {
    watcher: &'static Watcher,
    initial_overflow_count: u64,
    /// Each with its watch descriptor.
    directories: Vec<(i32, &'a Path)>,
}

impl<'a> ReadWatch<'a> {
    /// `paths` are those of a tree and of its directories. Returns `None` if one cannot be watched, as
    /// when the user's inotify limits are reached.
    pub(crate) fn start(paths: &'a [PathBuf]) -> Option<Self> {
        let watcher = WATCHER.as_ref().ok()?;
        let mut watch = Self {
            watcher,
            initial_overflow_count: watcher.apply_events().overflow_count,
            directories: Vec::new(),
        };
        for path in paths {
            let flags = WatchFlags::CLOSE_NOWRITE | WatchFlags::DONT_FOLLOW;
            let mut state = watcher.state.lock();
            let descriptor = inotify::add_watch(&watcher.inotify, path, flags).ok()?;
            let directory = state.directories.entry(descriptor).or_default();
            directory.reference_count += 1;
            watch.directories.push((descriptor, path));
        }
        Some(watch)
    }

    /// Returns the files read since they were last verified, or `None` if events have been lost.
    pub(crate) fn list_unverified_files(&self) -> Option<Vec<ReadFile<'_>>> {
        let state = self.watcher.apply_events();
        let files = self.directories.iter().flat_map(|(descriptor, directory)| {
            let names = state.directories[descriptor].unverified_names.iter();
            names.map(|name| ReadFile {
                watcher: self.watcher,
                descriptor: *descriptor,
                directory,
                name: name.clone(),
            })
        });
        (state.overflow_count == self.initial_overflow_count).then(|| files.collect())
    }
}

impl Drop for ReadWatch<'_> {
    fn drop(&mut self) {
        for (descriptor, _) in &self.directories {
            let mut state = self.watcher.state.lock();
            let directory = state.directories.entry(*descriptor).or_default();
            directory.reference_count -= 1;
            if directory.reference_count == 0 {
                state.directories.remove(descriptor);
                // The kernel has already removed the watch of a deleted directory.
                let _ = inotify::remove_watch(&self.watcher.inotify, *descriptor);
            }
        }
    }
}

pub(crate) struct ReadFile<'a> {
    watcher: &'a Watcher,
    descriptor: i32,
    directory: &'a Path,
    name: OsString,
}

impl ReadFile<'_> {
    pub(crate) fn get_path(&self) -> PathBuf {
        if self.name.is_empty() {
            self.directory.to_owned()
        } else {
            self.directory.join(&self.name)
        }
    }

    /// Call it directly after the file has been hashed and closed.
    pub(crate) fn mark_verified(&self) {
        let mut state = self.watcher.apply_events();
        if let Some(directory) = state.directories.get_mut(&self.descriptor) {
            directory.unverified_names.remove(&self.name);
        }
    }
}
