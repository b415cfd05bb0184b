//! Recomputes everything in a client's data directory that can be recomputed.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use hearth_blob::{BlobError, hash_path};
use hearth_core::{BlobId, NetworkId};
use rayon::prelude::*;
use rustix::io::Errno;
use serde::Serialize;

use crate::directories::list_parsed_names;
use crate::saved_yanks::SavedYanks;
use crate::state::{get_networks_directory, get_state_directory, read_state};
use crate::store::StoreWriter;
use crate::{ClientError, Directories, Profile, Store, TreeId};

/// The result of [`check_store`]. The store is valid if `problems` is empty.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct StoreReport {
    pub tree_count: usize,
    pub generation_count: usize,
    pub problems: Vec<String>,
}

impl StoreReport {
    fn record_error<T>(&mut self, result: Result<T, ClientError>) -> Option<T> {
        result
            .map_err(|error| self.problems.push(error.to_string()))
            .ok()
    }
}

/// Hashes every tree, and checks every generation and the verified state. With
/// `removes_corrupt_trees`, the next install or upgrade restores those trees, and a damaged file of
/// reported yanks is removed.
pub fn check_store(
    directories: &Directories,
    removes_corrupt_trees: bool,
) -> Result<StoreReport, ClientError> {
    if !directories.data.try_exists()? {
        // A mistyped home must not pass as an empty store.
        let trust_path = directories.get_trust_path();
        return if trust_path.try_exists()? {
            Ok(StoreReport::default())
        } else {
            Err(ClientError::NotInitialized(trust_path))
        };
    }
    let store = Store::new(&directories.data);
    let writer = store.lock(|| {})?;
    let ids = store.list_trees()?;
    let mut report = StoreReport {
        tree_count: ids.len(),
        ..StoreReport::default()
    };
    report.record_error(crate::yanks::list_yanks(directories, Default::default()));
    let mut union_parts = BTreeMap::new();
    let mut are_all_generations_read = true;
    for profile in Profile::list_profiles(directories)? {
        report.record_error(profile.read_current());
        for number in profile.list_generation_numbers()? {
            report.generation_count += 1;
            let Some(generation) = report.record_error(profile.read_generation(number)) else {
                are_all_generations_read = false;
                continue;
            };
            let unions = generation.manifest.list_unions();
            union_parts.extend(
                unions
                    .iter()
                    .map(|(id, package)| (*id, package.list_parts())),
            );
            let missing = generation
                .manifest
                .list_trees()
                .filter(|(id, _)| ids.binary_search(id).is_err());
            report.problems.extend(missing.map(|(_, name)| {
                let profile = profile.get_name();
                format!(
                    "generation {number} of profile {profile} needs {name}, which the store lacks"
                )
            }));
        }
    }
    let (union_ids, output_ids): (Vec<TreeId>, Vec<_>) =
        ids.iter().partition(|id| matches!(id, TreeId::Union(_)));
    let check_trees = |ids: &[TreeId]| -> Vec<_> {
        let check_tree = |id: TreeId| {
            let expected = match id {
                TreeId::Fetched(expected) | TreeId::Local(expected) => expected,
                TreeId::Union(_) => hash_union(&store, &writer, id, &union_parts[&id])?,
            };
            find_corruption(&store.get_path(id), expected)
        };
        ids.par_iter().map(|id| (*id, check_tree(*id))).collect()
    };
    let mut findings = Findings::default();
    findings.add_results(check_trees(&output_ids));
    let mut obsolete_ids = Vec::new();
    let mut checkable_ids = Vec::new();
    for id in union_ids {
        match union_parts.get(&id) {
            // A union shares the files of its parts.
            Some(parts)
                if findings
                    .corrupt_trees
                    .keys()
                    .any(|each| parts.contains(each)) =>
            {
                obsolete_ids.push(id)
            }
            Some(parts) if parts.iter().all(|part| ids.binary_search(part).is_ok()) => {
                checkable_ids.push(id)
            }
            // It cannot be checked, and may share a modified file with the missing part.
            Some(_) => obsolete_ids.push(id),
            // A generation that could not be read may need it.
            None if are_all_generations_read || !findings.corrupt_trees.is_empty() => {
                obsolete_ids.push(id)
            }
            None => {}
        }
    }
    findings.add_results(check_trees(&checkable_ids));
    for network in list_parsed_names::<NetworkId>(&get_networks_directory(directories))? {
        let directory = get_state_directory(directories, &network);
        report.record_error(read_state(&directory));
        report.record_error(SavedYanks::check_file(&directory, removes_corrupt_trees));
    }
    if removes_corrupt_trees {
        // The unions go first, because one whose part is missing cannot be checked.
        obsolete_ids.extend(findings.corrupt_trees.keys());
        for profile in Profile::list_profiles(directories)? {
            profile.remove_aliases(&writer, &obsolete_ids)?;
        }
        writer.remove_trees(&obsolete_ids)?;
    }
    report.problems.extend(findings.corrupt_trees.into_values());
    if report.problems.is_empty()
        && let Some(error) = findings.errors.pop()
    {
        return Err(error.into());
    }
    report
        .problems
        .extend(findings.errors.iter().map(io::Error::to_string));
    report.problems.sort();
    report.problems.dedup();
    Ok(report)
}

#[derive(Default)]
struct Findings {
    corrupt_trees: BTreeMap<TreeId, String>,
    /// One for each tree that is neither shown to be intact nor to be corrupt.
    errors: Vec<io::Error>,
}

impl Findings {
    fn add_results(&mut self, results: Vec<(TreeId, io::Result<Option<String>>)>) {
        for (id, result) in results {
            match result {
                Ok(problem) => self.corrupt_trees.extend(problem.map(|text| (id, text))),
                Err(error) => {
                    let message = format!("cannot check tree {id}: {error}");
                    self.errors.push(io::Error::new(error.kind(), message));
                }
            }
        }
    }
}

/// Describes how the tree at `path` differs from `expected`. An error says nothing about the tree.
fn find_corruption(path: &Path, expected: BlobId) -> io::Result<Option<String>> {
    match hash_path(path) {
        Ok(blob) if blob.id == expected => Ok(None),
        Ok(blob) => Ok(Some(format!("{} hashes to {}", path.display(), blob.id))),
        Err(BlobError::Io(error)) if !is_unreadable(path) => Err(error),
        Err(error) => Ok(Some(error.to_string())),
    }
}

/// Whether a read of the tree at `path` fails because of its own modes or blocks, and not because
/// this process lacks a resource. `hash_path` does not preserve the error number.
fn is_unreadable(path: &Path) -> bool {
    let read_entry = |entry: walkdir::Result<walkdir::DirEntry>| {
        let entry = entry.map_err(|error| error.into_io_error().unwrap_or(Errno::LOOP.into()))?;
        if entry.file_type().is_file() {
            io::copy(&mut std::fs::File::open(entry.path())?, &mut io::sink())?;
        }
        io::Result::Ok(())
    };
    let entries = walkdir::WalkDir::new(path).follow_root_links(false);
    entries
        .into_iter()
        .try_for_each(read_entry)
        .is_err_and(|error| {
            matches!(
                Errno::from_io_error(&error),
                Some(Errno::ACCESS | Errno::IO | Errno::BADMSG | Errno::UCLEAN)
            )
        })
}

/// Returns the hash that the union `id` of `parts` must have.
fn hash_union(
    store: &Store,
    writer: &StoreWriter,
    id: TreeId,
    parts: &BTreeSet<TreeId>,
) -> io::Result<BlobId> {
    let path = writer.get_staging_path(id);
    hearth_io::remove_tree(&path)?;
    let result = store
        .write_union(parts, &path)
        .and_then(|()| Ok(hash_path(&path)?.id));
    hearth_io::remove_tree(&path)?;
    result
}
