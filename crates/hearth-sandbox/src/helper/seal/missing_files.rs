//! The files that a process has looked up and not found.
//!
//! A file can appear between the first check of a polling loop and its first sleep. Only the failed
//! lookup then distinguishes the loop from a deliberate sleep, and only if the same program repeats it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use super::file_clock::to_nanoseconds;
use super::programs::Program;
use super::stub::{
    MISSING_PATH_BYTES, MISSING_PATH_COUNT_OFFSET, MISSING_PATH_SLOT_COUNT, MISSING_PATHS_OFFSET,
};
use super::tracee::Tracee;

const MAX_LOOKUP_COUNT: usize = 32;

#[derive(Clone)]
struct FailedLookup {
    path: PathBuf,
    /// The program that has made the lookup.
    program: Rc<Program>,
    /// The number of children that the process had created before the lookup.
    child_count: u64,
}

/// For the path of each program, the earliest real change time of a file that it has not found.
#[derive(Clone, Default)]
pub(super) struct AppearanceTimes(BTreeMap<Vec<u8>, u64>);

impl AppearanceTimes {
    pub(super) fn get_time(&self, program: &Program) -> Option<u64> {
        self.0.get(&program.path).copied()
    }

    fn add_time(&mut self, program_path: &[u8], time: u64) {
        let entry = self.0.entry(program_path.to_owned()).or_insert(time);
        *entry = time.min(*entry);
    }

    pub(super) fn merge_times(&mut self, other: &Self) {
        for (program_path, time) in &other.0 {
            self.add_time(program_path, *time);
        }
    }
}

#[derive(Default)]
pub(super) struct MissingFiles {
    /// The latest lookups of the process and its exited children, oldest first.
    lookups: VecDeque<FailedLookup>,
    child_count: u64,
    /// The `child_index` of each child that has not exited.
    running_children: BTreeSet<u64>,
    /// The parent's `child_count` before it created this process.
    pub child_index: u64,
    /// After a lookup with a lower `child_count`, the process or a later child may have created the file.
    min_child_count: u64,
}

impl MissingFiles {
    pub(super) fn create_child(&mut self) -> Self {
        self.running_children.insert(self.child_count);
        self.child_count += 1;
        Self {
            child_index: self.child_count - 1,
            ..Self::default()
        }
    }

    /// Takes the paths that the stub has recorded.
    pub(super) fn collect_lookups(
        &mut self,
        tracee: Tracee,
        process_id: i32,
        program: &Rc<Program>,
    ) {
        let count = take_path_count(tracee, program);
        for index in count.saturating_sub(MISSING_PATH_SLOT_COUNT)..count {
            let offset = (index % MISSING_PATH_SLOT_COUNT * MISSING_PATH_BYTES) as u64;
            let address = program.get_variable_address(MISSING_PATHS_OFFSET + offset);
            if let Some(path) = tracee.read_path(process_id, libc::AT_FDCWD, address) {
                self.add_lookup(FailedLookup {
                    path,
                    program: Rc::clone(program),
                    child_count: self.child_count,
                });
            }
        }
    }

    fn add_lookup(&mut self, lookup: FailedLookup) {
        if self.lookups.len() == MAX_LOOKUP_COUNT {
            self.lookups.pop_front();
        }
        self.lookups.push_back(lookup);
    }

    fn list_lookups(&self) -> impl Iterator<Item = &FailedLookup> {
        self.lookups
            .iter()
            .filter(|lookup| lookup.child_count >= self.min_child_count)
    }

    pub(super) fn finish_child(&mut self, child: &Self) {
        self.running_children.remove(&child.child_index);
        for lookup in child.list_lookups() {
            self.add_lookup(FailedLookup {
                child_count: child.child_index,
                ..lookup.clone()
            });
        }
    }

    /// Returns whether `child_index` is the newest running child, and may have changed a file.
    pub(super) fn is_possible_producer(&self, child_index: u64) -> bool {
        self.running_children.last() == Some(&child_index) && self.min_child_count > child_index
    }

    pub(super) fn discard_existing_paths(&mut self) {
        self.lookups
            .retain(|lookup| lookup.path.symlink_metadata().is_err());
    }

    pub(super) fn discard_lookups(&mut self) {
        self.lookups.clear();
    }

    pub(super) fn record_own_write(&mut self, tracee: Tracee, program: &Program) {
        take_path_count(tracee, program);
        self.discard_lookups();
        self.min_child_count = self.child_count;
    }

    /// Call it when the child with `child_index` or one of its descendants is about to change a file.
    pub(super) fn record_child_write(&mut self, child_index: u64) {
        self.min_child_count = self.min_child_count.max(child_index + 1);
    }

    /// Adds the change times of the missing files that exist now to `times`.
    pub(super) fn add_appearance_times(&self, times: &mut AppearanceTimes) {
        for FailedLookup { path, program, .. } in self.list_lookups() {
            // The stub does not report the creation of a link, which may be the process's own.
            if let Ok(metadata) = path.symlink_metadata()
                && metadata.is_file()
                && metadata.nlink() == 1
                && !path.ancestors().any(Path::is_symlink)
            {
                let time = to_nanoseconds(metadata.ctime() as u64, metadata.ctime_nsec() as u64);
                times.add_time(&program.path, time);
            }
        }
    }
}

/// Returns the number of paths that the stub has recorded, and resets it.
fn take_path_count(tracee: Tracee, program: &Program) -> usize {
    if !program.features.records_failed_lookups {
        return 0;
    }
    let address = program.get_variable_address(MISSING_PATH_COUNT_OFFSET);
    match tracee.read_words(address) {
        Some([count]) if count != 0 && tracee.write_memory(address, &[0; 8]) => count as usize,
        _ => 0,
    }
}
