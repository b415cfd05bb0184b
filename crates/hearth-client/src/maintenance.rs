//! Operations that need no network: removal, pins, rollback and garbage collection.

use std::collections::{BTreeSet, HashSet};
use std::path::Path;

use hearth_core::{ActionId, OutputRef, PackageName};
use hearth_executor::LocalStore;
use rayon::prelude::*;
use serde::Serialize;

use crate::processes::scan_processes;
use crate::{
    ClientError, Directories, Generation, InstalledRoot, Manifest, Profile, Reporter, Store, TreeId,
};

/// Creates a generation without the roots `outputs`, and returns its number. The output `out`
/// stands for all outputs of its package.
pub fn remove_packages(
    profile: &Profile,
    outputs: &BTreeSet<OutputRef>,
    reporter: &dyn Reporter,
) -> Result<u64, ClientError> {
    replace_roots(profile, outputs, reporter, |_| None)
}

/// Creates a generation in which the roots `packages` are pinned or not, and returns its number.
pub fn set_pinned(
    profile: &Profile,
    packages: &BTreeSet<PackageName>,
    is_pinned: bool,
    reporter: &dyn Reporter,
) -> Result<u64, ClientError> {
    let outputs = packages.iter().cloned().map(OutputRef::from).collect();
    replace_roots(profile, &outputs, reporter, |root| {
        Some(InstalledRoot { is_pinned, ..root })
    })
}

fn replace_roots(
    profile: &Profile,
    outputs: &BTreeSet<OutputRef>,
    reporter: &dyn Reporter,
    replace_root: impl Fn(InstalledRoot) -> Option<InstalledRoot>,
) -> Result<u64, ClientError> {
    let writer = profile.get_store().lock(|| reporter.report_lock_wait())?;
    let current = profile.read_current()?;
    let mut manifest = current.manifest.clone();
    for output in outputs {
        let mut roots = Vec::from_iter(current.manifest.list_roots_of(&output.package));
        roots.retain(|(name, _)| output.output.is_default() || *name == output);
        if roots.is_empty() {
            return Err(ClientError::NotInstalled {
                package: output.clone(),
                profile: profile.get_name().clone(),
            });
        }
        for (name, root) in roots {
            manifest.roots.remove(name);
            manifest
                .roots
                .extend(replace_root(root.clone()).map(|root| (name.clone(), root)));
        }
    }
    manifest.remove_unreachable();
    Ok(profile.commit_manifest(&writer, &current, manifest)?)
}

/// Switches to generation `number`, or else to the parent of the current one, and returns it.
pub fn roll_back_profile(
    directories: &Directories,
    profile: &Profile,
    number: Option<u64>,
    reporter: &dyn Reporter,
) -> Result<Generation, ClientError> {
    let store = Store::new(&directories.data);
    let writer = store.lock(|| reporter.report_lock_wait())?;
    // An explicit number works even if the current generation is damaged.
    let target_number = match number {
        Some(number) => number,
        None => profile.read_current()?.parent_number,
    };
    if !profile.list_generation_numbers()?.contains(&target_number) {
        return Err(ClientError::UnknownGeneration {
            profile: profile.get_name().clone(),
            number,
        });
    }
    let target = profile.read_generation(target_number)?;
    writer.insert_unions(&target.manifest)?;
    if let Some((_, name)) = target
        .manifest
        .list_trees()
        .find(|(id, _)| !store.contains(*id))
    {
        return Err(ClientError::MissingTree(name.clone()));
    }
    profile.switch_generation(&writer, &target)?;
    Ok(target)
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct GcReport {
    pub removed_generation_count: usize,
    pub removed_tree_count: usize,
    /// The total size of the files in the removed trees, partial downloads and inputs of local builds.
    pub removed_bytes: u64,
}

/// Keeps each profile's current generation, `kept_parent_count` of its ancestors and those that a
/// process uses. Deletes the other generations, and the trees and aliases that no remaining one needs.
pub fn collect_garbage(
    directories: &Directories,
    kept_parent_count: usize,
    reporter: &dyn Reporter,
) -> Result<GcReport, ClientError> {
    let store = Store::new(&directories.data);
    let writer = store.lock(|| reporter.report_lock_wait())?;
    let mut report = GcReport::default();
    let mut live = LiveSet::default();
    let mut old_generations = Vec::new();
    for profile in Profile::list_profiles(directories)? {
        profile.remove_tombstones(&writer)?;
        profile.clear_if_orphaned(&writer, reporter)?;
        let numbers = profile.list_generation_numbers()?;
        let mut generation = profile.read_current()?;
        let mut kept_numbers = vec![generation.number];
        while kept_numbers.len() <= kept_parent_count.min(numbers.len())
            && numbers.contains(&generation.parent_number)
        {
            generation = profile.read_generation(generation.parent_number)?;
            kept_numbers.push(generation.number);
        }
        for number in numbers {
            // A program mounts its trees before it can close its pin, and only a current generation
            // gains one. So the pins are tested before the processes are scanned.
            if kept_numbers.contains(&number) || profile.is_pinned(number)? {
                live.add_manifest(&profile.read_generation(number)?.manifest);
            } else {
                old_generations.push((profile.clone(), number));
            }
        }
    }
    // A process may need any dependency of a tree that it uses, so a whole generation stays.
    let usage = scan_processes(&store)?;
    let used_ids = usage.tree_ids;
    for (profile, number) in old_generations.into_iter().rev() {
        let generation = profile.read_generation(number);
        let is_used = generation
            .iter()
            .flat_map(|each| each.manifest.list_trees())
            .any(|(id, _)| used_ids.contains(&id) && !live.tree_ids.contains(&id));
        let is_in_search_path = usage
            .generation_paths
            .contains(&profile.resolve_generation_path(number)?);
        if !is_used && !is_in_search_path && profile.remove_generation(&writer, number)? {
            report.removed_generation_count += 1;
        } else {
            live.add_manifest(&generation?.manifest);
        }
    }
    let mut dead_ids = store.list_trees()?;
    let is_live = |id| live.tree_ids.contains(&id) || used_ids.contains(&id);
    dead_ids.retain(|id| !is_live(*id));
    // A union consists of hard links to the files of its parts.
    let dead_paths = dead_ids
        .par_iter()
        .filter(|id| !matches!(id, TreeId::Union(_)))
        .map(|id| store.get_path(*id));
    report.removed_bytes = dead_paths.map(|path| measure_files(&path)).sum();
    report.removed_bytes += measure_files(&writer.get_staging_directory());
    report.removed_tree_count = dead_ids.len();
    writer.remove_trees(&dead_ids)?;
    let is_installed = |id| live.tree_ids.contains(&TreeId::Local(id));
    let local_bytes = measure_files(&store.get_local_builds_path());
    LocalStore::retain_copies(
        &store.get_local_builds_path(),
        &live.local_actions,
        is_installed,
    )?;
    report.removed_bytes +=
        local_bytes.saturating_sub(measure_files(&store.get_local_builds_path()));
    for profile in Profile::list_profiles(directories)? {
        profile.remove_unused_aliases(&writer, is_live)?;
    }
    Ok(report)
}

/// Returns the total size of the files below `path`, counting hard links once.
fn measure_files(path: &Path) -> u64 {
    let entries = walkdir::WalkDir::new(path)
        .follow_root_links(false)
        .into_iter()
        .flatten();
    let mut inodes = HashSet::new();
    entries
        .filter(|entry| {
            entry.file_type().is_file() && inodes.insert(walkdir::DirEntryExt::ino(entry))
        })
        .filter_map(|entry| Some(entry.metadata().ok()?.len()))
        .sum()
}

/// What the remaining generations need.
#[derive(Default)]
struct LiveSet {
    tree_ids: HashSet<TreeId>,
    local_actions: HashSet<ActionId>,
}

impl LiveSet {
    fn add_manifest(&mut self, manifest: &Manifest) {
        self.tree_ids
            .extend(manifest.list_trees().map(|(id, _)| id));
        for package in manifest.packages.values() {
            if let Some(run) = &package.local_run {
                self.local_actions.insert(package.action);
                self.local_actions.extend(&run.inputs);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generation_that_loses_its_pin_after_the_process_scan_stays() {
        use rustix::fs::{CWD, Mode, mkfifoat};
        let home = tempfile::tempdir().unwrap();
        let directories = Directories::under(home.path());
        let [pinned_path, fifo_path] = ["first", "second"].map(|name| {
            let directory = directories.data.join("profiles").join(name).join("1");
            fs_err::create_dir_all(&directory).unwrap();
            directory.join("manifest.json")
        });
        let text =
            r#"{"version":2,"number":1,"parent_number":0,"manifest":{"roots":{},"packages":{}}}"#;
        fs_err::write(&pinned_path, text).unwrap();
        let pin = std::fs::File::open(&pinned_path).unwrap();
        pin.lock_shared().unwrap();
        // The collection blocks on this file between the scan and the removal of the first generation.
        mkfifoat(CWD, &fifo_path, Mode::RWXU).unwrap();
        let collection = std::thread::spawn(move || collect_garbage(&directories, 0, &()));
        let mut options = std::fs::File::options();
        let writer = options.write(true).open(&fifo_path).unwrap();
        pin.unlock().unwrap();
        drop(writer);
        while !collection.is_finished() {
            drop(options.read(true).open(&fifo_path));
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        let report = collection.join().unwrap().unwrap();
        assert_eq!(
            (report.removed_generation_count, pinned_path.exists()),
            (1, true)
        );
    }

    #[test]
    fn removed_bytes_include_partial_downloads() {
        let home = tempfile::tempdir().unwrap();
        let directories = Directories::under(home.path());
        let path = directories.data.join("staging/partial");
        hearth_io::fs::write_atomic(&path, &[0; 1000]).unwrap();
        let report = collect_garbage(&directories, 0, &()).unwrap();
        assert_eq!((report.removed_bytes, path.exists()), (1000, false));
    }
}
