//! Operations that need no network: removal, rollback, garbage collection and the store check.

use std::collections::{BTreeSet, HashSet};

use hearth_core::{BlobId, NetworkId, PackageName};
use rayon::prelude::*;
use serde::Serialize;

use crate::directories::list_parsed_names;
use crate::processes::find_used_trees;
use crate::state::{get_networks_directory, get_state_directory, read_state};
use crate::{ClientError, Directories, Generation, InstalledRoot, Profile, Reporter, Store};

/// Creates a generation without the roots `packages`, and returns its number.
pub fn remove_packages(
    profile: &Profile,
    packages: &BTreeSet<PackageName>,
    reporter: &dyn Reporter,
) -> Result<u64, ClientError> {
    replace_roots(profile, packages, reporter, |_| None)
}

/// Creates a generation in which the roots `packages` are pinned or not, and returns its number.
pub fn set_pinned(
    profile: &Profile,
    packages: &BTreeSet<PackageName>,
    is_pinned: bool,
    reporter: &dyn Reporter,
) -> Result<u64, ClientError> {
    replace_roots(profile, packages, reporter, |root| {
        Some(InstalledRoot { is_pinned, ..root })
    })
}

fn replace_roots(
    profile: &Profile,
    packages: &BTreeSet<PackageName>,
    reporter: &dyn Reporter,
    replace_root: impl Fn(InstalledRoot) -> Option<InstalledRoot>,
) -> Result<u64, ClientError> {
    let writer = profile.get_store().lock(|| reporter.report_lock_wait())?;
    let current = profile.read_current()?;
    let mut manifest = current.manifest.clone();
    for package in packages {
        let root = manifest
            .roots
            .remove(package)
            .ok_or_else(|| ClientError::NotInstalled {
                package: package.clone(),
                profile: profile.get_name().clone(),
            })?;
        manifest
            .roots
            .extend(replace_root(root).map(|root| (package.clone(), root)));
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
    if let Some(package) = target
        .manifest
        .packages
        .values()
        .find(|each| !store.contains(each.output.id))
    {
        return Err(ClientError::MissingTree(package.name.clone()));
    }
    profile.switch_generation(&writer, &target)?;
    Ok(target)
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct GcReport {
    pub removed_generation_count: usize,
    pub removed_tree_count: usize,
    /// The total size of the files in the removed trees.
    pub removed_bytes: u64,
}

/// Keeps each profile's current generation, `kept_parent_count` of its ancestors and those that a
/// process uses. Deletes the other generations, and the trees that no remaining one needs.
pub fn collect_garbage(
    directories: &Directories,
    kept_parent_count: usize,
    reporter: &dyn Reporter,
) -> Result<GcReport, ClientError> {
    let store = Store::new(&directories.data);
    let writer = store.lock(|| reporter.report_lock_wait())?;
    let (mut report, mut live_ids) = (GcReport::default(), HashSet::new());
    let mut old_generations = Vec::new();
    for profile in Profile::list_profiles(directories)? {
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
            if kept_numbers.contains(&number) {
                live_ids.extend(list_tree_ids(&profile, number)?);
            } else {
                old_generations.push((profile.clone(), number));
            }
        }
    }
    // A process may need any dependency of a tree that it uses, so a whole generation stays.
    let used_ids = find_used_trees(&store)?;
    for (profile, number) in old_generations.into_iter().rev() {
        let ids = list_tree_ids(&profile, number);
        let is_used =
            (ids.iter().flatten()).any(|id| used_ids.contains(id) && !live_ids.contains(id));
        if !is_used && profile.remove_generation(&writer, number)? {
            report.removed_generation_count += 1;
        } else {
            live_ids.extend(ids?);
        }
    }
    live_ids.extend(used_ids);
    let mut dead_ids = store.list_ids()?;
    dead_ids.retain(|id| !live_ids.contains(id));
    let measure_tree = |id: &BlobId| -> u64 {
        let entries = walkdir::WalkDir::new(store.get_path(*id))
            .follow_root_links(false)
            .into_iter()
            .flatten();
        entries
            .filter(|entry| entry.file_type().is_file())
            .filter_map(|entry| Some(entry.metadata().ok()?.len()))
            .sum()
    };
    report.removed_bytes = dead_ids.par_iter().map(measure_tree).sum();
    report.removed_tree_count = dead_ids.len();
    writer.remove_trees(&dead_ids)?;
    Ok(report)
}

fn list_tree_ids(profile: &Profile, number: u64) -> Result<Vec<BlobId>, ClientError> {
    let packages = profile.read_generation(number)?.manifest.packages;
    Ok(packages.values().map(|package| package.output.id).collect())
}

/// The result of [`check_store`]. The store is valid if `problems` is empty.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct StoreReport {
    pub tree_count: usize,
    pub generation_count: usize,
    pub problems: Vec<String>,
}

/// Hashes every tree, and checks every generation and the verified state. With
/// `removes_corrupt_trees`, the next install or upgrade fetches those trees again.
pub fn check_store(
    directories: &Directories,
    removes_corrupt_trees: bool,
) -> Result<StoreReport, ClientError> {
    if !directories.data.try_exists()? {
        // A mistyped home must not pass as an empty store.
        let trust_path = directories.get_trust_path();
        return match trust_path.try_exists()? {
            true => Ok(StoreReport::default()),
            false => Err(ClientError::NotInitialized(trust_path)),
        };
    }
    let store = Store::new(&directories.data);
    let writer = store.lock(|| {})?;
    let ids = store.list_ids()?;
    let check_tree = |id: &BlobId| match hearth_blob::hash_path(&store.get_path(*id)) {
        Ok(blob) if blob.id == *id => None,
        Ok(blob) => Some((
            *id,
            format!("{} hashes to {}", store.get_path(*id).display(), blob.id),
        )),
        Err(error) => Some((*id, error.to_string())),
    };
    let (corrupt_ids, problems): (Vec<_>, _) = ids.par_iter().filter_map(check_tree).unzip();
    let mut report = StoreReport {
        tree_count: ids.len(),
        generation_count: 0,
        problems,
    };
    for profile in Profile::list_profiles(directories)? {
        report
            .problems
            .extend(profile.read_current().err().map(|error| error.to_string()));
        for number in profile.list_generation_numbers()? {
            report.generation_count += 1;
            match profile.read_generation(number) {
                Ok(generation) => {
                    let packages = generation.manifest.packages.values();
                    report.problems.extend(packages.filter(|each| ids.binary_search(&each.output.id).is_err()).map(|package| {
                        format!("generation {number} of profile {} needs {}, which the store lacks", profile.get_name(), package.name)
                    }));
                }
                Err(error) => report.problems.push(error.to_string()),
            }
        }
    }
    for network in list_parsed_names::<NetworkId>(&get_networks_directory(directories))? {
        let result = read_state(&get_state_directory(directories, &network));
        report
            .problems
            .extend(result.err().map(|error| error.to_string()));
    }
    report.problems.sort();
    report.problems.dedup();
    if removes_corrupt_trees {
        writer.remove_trees(&corrupt_ids)?;
    }
    Ok(report)
}
