//! Finds the trees of a store that running processes use, from `/proc`.
//!
//! A program may close the descriptor that pins its generation, or start a child without it. Its
//! mounts stay for as long as any process of its namespace runs.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::directories::list_parsed_names;
use crate::environment::find_prefix_generation;
use crate::{Store, TreeId};

/// A process may fork and exit between the listing and its turn, so the listing is repeated.
const MAX_LISTING_COUNT: usize = 16;

/// What visible processes use.
#[derive(Default)]
pub(crate) struct Usage {
    /// The trees that a process has mounted, mapped, open or as its working directory.
    pub(crate) tree_ids: HashSet<TreeId>,
    /// The generation directories that a search path in the environment of a process names.
    pub(crate) generation_paths: HashSet<PathBuf>,
}

pub(crate) fn scan_processes(store: &Store) -> io::Result<Usage> {
    let mut scanner = Scanner {
        store_directory: fs_err::canonicalize(store.get_directory())?,
        scanned_namespaces: HashSet::new(),
        usage: Usage::default(),
    };
    scan_tasks(Path::new("/proc"), &mut |directory| {
        // The entries of a process are empty once its main thread has exited.
        if !scanner.scan_task(directory) {
            let mut is_scanned = false;
            let _ = scan_tasks(&directory.join("task"), &mut |directory| {
                is_scanned = is_scanned || scanner.scan_task(directory);
            });
        }
    })?;
    Ok(scanner.usage)
}

/// Calls `scan` with the directory of each process or thread in `parent`.
fn scan_tasks(parent: &Path, scan: &mut dyn FnMut(&Path)) -> io::Result<()> {
    let mut scanned_pids = HashSet::new();
    for _ in 0..MAX_LISTING_COUNT {
        let mut pids: Vec<u32> = list_parsed_names(parent)?;
        pids.retain(|pid| scanned_pids.insert(*pid));
        if pids.is_empty() {
            break;
        }
        // New processes are the most likely to exit soon.
        for pid in pids.iter().rev() {
            scan(&parent.join(pid.to_string()));
        }
    }
    Ok(())
}

/// A zombie has no mounts either.
fn has_exited(directory: &Path) -> bool {
    std::fs::File::open(directory.join("mountinfo")).is_err()
}

/// Its methods take a process's directory. They skip what has exited or is not readable.
struct Scanner {
    store_directory: PathBuf,
    /// Each with a root directory, because `mountinfo` omits the mounts outside of it.
    scanned_namespaces: HashSet<(PathBuf, PathBuf)>,
    usage: Usage,
}

impl Scanner {
    /// Returns whether the task still runs, so that the scan was complete.
    fn scan_task(&mut self, directory: &Path) -> bool {
        self.scan_mounts(directory);
        self.scan_open_files(directory);
        let environment = std::fs::read(directory.join("environ")).unwrap_or_default();
        let generation_paths = environment
            .split(|byte| matches!(byte, 0 | b':'))
            .filter_map(|entry| Some(&entry[entry.iter().position(|byte| *byte == b'/')?..]))
            .filter_map(|path| find_prefix_generation(OsStr::from_bytes(path).as_ref()));
        self.usage
            .generation_paths
            .extend(generation_paths.map(Path::to_owned));
        !has_exited(directory)
    }

    fn scan_mounts(&mut self, directory: &Path) {
        let read_link = |name| std::fs::read_link(directory.join(name)).ok();
        let namespace = read_link("ns/mnt").zip(read_link("root"));
        if namespace
            .as_ref()
            .is_some_and(|key| self.scanned_namespaces.contains(key))
        {
            return;
        }
        let Ok(mounts) = std::fs::read(directory.join("mountinfo")) else {
            return;
        };
        for line in String::from_utf8_lossy(&mounts).lines() {
            self.usage
                .tree_ids
                .extend(self.parse_mount(directory, line));
        }
        if !has_exited(directory) {
            self.scanned_namespaces.extend(namespace);
        }
    }

    /// Returns the tree that a line of `mountinfo` mounts.
    fn parse_mount(&self, directory: &Path, line: &str) -> Option<TreeId> {
        let mut fields = line.split(' ').skip(3);
        let source = fields.next()?;
        let mount_point = fields.next()?;
        // The parts of a union that the store lacks are mounted entry by entry.
        let parse_name = |path: &Path| path.file_name()?.to_str()?.parse::<TreeId>().ok();
        let (id, root) = Path::new(source)
            .ancestors()
            .find_map(|path| Some((parse_name(path)?, path)))?;
        let relative_path = Path::new(source).strip_prefix(root.parent()?).ok()?;
        // `source` is relative to its file system, so only the inode tells two stores apart.
        let tree_path = self.store_directory.join(relative_path);
        let tree = tree_path.metadata().ok()?;
        match directory.join(format!("root{mount_point}")).metadata() {
            Ok(mounted) if (mounted.dev(), mounted.ino()) != (tree.dev(), tree.ino()) => None,
            // Any other process of the namespace is scanned in its turn.
            Err(_) if has_exited(directory) => tree_path
                .ends_with(source.trim_start_matches('/'))
                .then_some(id),
            _ => Some(id),
        }
    }

    fn scan_open_files(&mut self, directory: &Path) {
        let maps = std::fs::read(directory.join("maps")).unwrap_or_default();
        let maps = String::from_utf8_lossy(&maps);
        let mapped_paths = maps
            .lines()
            .filter_map(|line| Some(line[line.find('/')?..].into()));
        let descriptors = std::fs::read_dir(directory.join("fd"));
        let links = descriptors
            .into_iter()
            .flatten()
            .flatten()
            .map(|entry| entry.path())
            .chain([directory.join("cwd")]);
        let parse_id = |path: PathBuf| {
            let name = path
                .strip_prefix(&self.store_directory)
                .ok()?
                .iter()
                .next()?;
            name.to_str()?.parse::<TreeId>().ok()
        };
        let paths = links.flat_map(std::fs::read_link).chain(mapped_paths);
        self.usage.tree_ids.extend(paths.filter_map(parse_id));
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::BlobId;

    use super::*;

    #[test]
    fn exited_process_keeps_only_a_tree_of_this_store() {
        let directory = tempfile::tempdir().unwrap();
        let id = TreeId::from(BlobId([1; 32]));
        let scanner = Scanner {
            store_directory: directory.path().join("own/store"),
            scanned_namespaces: HashSet::new(),
            usage: Usage::default(),
        };
        fs_err::create_dir_all(scanner.store_directory.join(id.to_string())).unwrap();
        for (home, expected) in [("own", Some(id)), ("other", None)] {
            let line = format!("2 1 0:1 /{home}/store/{id} /pkg/tool ro");
            let process_directory = directory.path().join("exited");
            assert_eq!(scanner.parse_mount(&process_directory, &line), expected);
        }
    }
}
