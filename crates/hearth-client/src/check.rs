//! Recomputes everything in a client's data directory that can be recomputed.

use std::collections::BTreeMap;

use hearth_blob::hash_path;
use hearth_core::NetworkId;
use rayon::prelude::*;
use serde::Serialize;

use crate::directories::list_parsed_names;
use crate::state::{get_networks_directory, get_state_directory, read_state};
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
/// `removes_corrupt_trees`, the next install or upgrade restores those trees.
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
    let ids = store.list_trees()?;
    let mut report = StoreReport {
        tree_count: ids.len(),
        ..StoreReport::default()
    };
    report.record_error(crate::yanks::list_yanks(directories, Default::default()));
    let mut union_parts = BTreeMap::new();
    for profile in Profile::list_profiles(directories)? {
        report.record_error(profile.read_current());
        for number in profile.list_generation_numbers()? {
            report.generation_count += 1;
            let Some(generation) = report.record_error(profile.read_generation(number)) else {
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
    let check_tree = |id: TreeId| -> anyhow::Result<()> {
        let expected = match (id, union_parts.get(&id)) {
            (TreeId::Fetched(expected) | TreeId::Local(expected), _) => expected,
            (TreeId::Union(_), Some(parts)) => {
                let path = writer.get_staging_path(id);
                hearth_io::remove_tree(&path)?;
                store.write_union(parts, &path)?;
                let expected = hash_path(&path)?.id;
                hearth_io::remove_tree(&path)?;
                expected
            }
            (TreeId::Union(_), None) => return Ok(()),
        };
        let path = store.get_path(id);
        let actual = hash_path(&path)?.id;
        anyhow::ensure!(actual == expected, "{} hashes to {actual}", path.display());
        Ok(())
    };
    let (mut corrupt_ids, problems): (Vec<_>, Vec<_>) = ids
        .par_iter()
        .filter_map(|id| Some((*id, check_tree(*id).err()?.to_string())))
        .unzip();
    report.problems.extend(problems);
    for network in list_parsed_names::<NetworkId>(&get_networks_directory(directories))? {
        report.record_error(read_state(&get_state_directory(directories, &network)));
    }
    report.problems.sort();
    report.problems.dedup();
    if removes_corrupt_trees {
        // A union shares the files of its parts.
        let has_corrupt_part = |id: &TreeId| {
            union_parts
                .get(id)
                .is_none_or(|parts| corrupt_ids.iter().any(|each| parts.contains(each)))
        };
        let unions = ids
            .into_iter()
            .filter(|id| matches!(id, TreeId::Union(_)) && !corrupt_ids.contains(id));
        corrupt_ids.extend(Vec::from_iter(unions.filter(has_corrupt_part)));
        writer.remove_trees(&corrupt_ids)?;
    }
    Ok(report)
}
