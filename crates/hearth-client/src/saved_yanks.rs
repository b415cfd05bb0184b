//! The yanks that a majority of the log's replicas has reported and no source has shown.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use hearth_core::{ChannelName, NetworkId, PackageName};
use hearth_io::fs::{ignore_not_found, write_durable};
use hearth_verify::{Freshness, UnseenYanks, VerifiedGraph};

use crate::state::{get_state_directory, read_verified_state};
use crate::{Client, ClientError, Directories};

const FILE_NAME: &str = "unseen-yanks.json";

#[derive(Debug, Clone, Default, PartialEq)]
pub(crate) struct SavedYanks(pub(crate) BTreeMap<ChannelName, UnseenYanks>);

impl SavedYanks {
    pub(crate) fn read(directory: &Path) -> Result<Self, ClientError> {
        let path = directory.join(FILE_NAME);
        let Some(bytes) = ignore_not_found(fs_err::read(&path))? else {
            return Ok(Self::default());
        };
        serde_json::from_slice(&bytes)
            .map(Self)
            .map_err(|error| ClientError::damaged(&path, error))
    }

    pub(crate) fn write(&self, directory: &Path) -> io::Result<()> {
        write_durable(&directory.join(FILE_NAME), &serde_json::to_vec(&self.0)?)
    }

    /// Fails if the file in `directory` is damaged, after removing it if `removes_damaged_file`.
    /// That needs no lock, because no query writes a file that it could not read.
    pub(crate) fn check_file(
        directory: &Path,
        removes_damaged_file: bool,
    ) -> Result<(), ClientError> {
        let result = Self::read(directory);
        if removes_damaged_file && matches!(result, Err(ClientError::DamagedFile { .. })) {
            fs_err::remove_file(directory.join(FILE_NAME))?;
        }
        result.map(drop)
    }

    /// Whether a package of `graph` has a saved yank that the advisories of `graph` do not cover.
    pub(crate) fn has_uncovered_yank(&self, graph: &VerifiedGraph) -> bool {
        let mut packages = self.0.get(&graph.release.channel).into_iter().flatten();
        packages.any(|(name, yanks)| {
            is_relevant(graph, name)
                && yanks
                    .iter()
                    .any(|(index, log_size)| !graph.covers_yank(name, *index, *log_size))
        })
    }

    /// Saves [`VerifiedGraph::unseen_yanks`], and adds those of earlier queries to it. Each is kept until
    /// a source shows it, or the log confirms a graph with its package.
    pub(crate) fn merge_graph(&mut self, graph: &mut VerifiedGraph) {
        let saved = self.0.entry(graph.release.channel.clone()).or_default();
        for (name, yanks) in &graph.unseen_yanks {
            saved.entry(name.clone()).or_default().extend(yanks);
        }
        saved.retain(|name, yanks| {
            yanks.retain(|index, _| !graph.has_advisory(name, *index));
            !(yanks.is_empty()
                || graph.freshness == Freshness::Confirmed && is_relevant(graph, name))
        });
        for (name, yanks) in saved {
            let mut yanks = yanks.clone();
            yanks.retain(|index, log_size| !graph.covers_yank(name, *index, *log_size));
            if is_relevant(graph, name) && !yanks.is_empty() {
                graph.unseen_yanks.insert(name.clone(), yanks);
            }
        }
        self.0.retain(|_, packages| !packages.is_empty());
    }
}

impl Client {
    /// Fails if the log has reported a yank that no source has shown, and that may be of one of the
    /// `versions`. Whoever adds a package without a query must check this beside the verified yanks.
    pub fn check_saved_yanks<'a>(
        &self,
        channel: &ChannelName,
        versions: impl Iterator<Item = (&'a PackageName, &'a str)>,
    ) -> Result<(), ClientError> {
        let network = self.get_genesis().compute_network_id();
        let names = list_uncovered_packages(self.get_directories(), &network, channel, versions)?;
        match names.into_iter().next() {
            Some(name) => Err(ClientError::UnseenYank(name)),
            None => Ok(()),
        }
    }
}

/// Returns the packages among `versions` with a saved yank that the verified advisories do not cover.
pub(crate) fn list_uncovered_packages<'a>(
    directories: &Directories,
    network: &NetworkId,
    channel: &ChannelName,
    versions: impl Iterator<Item = (&'a PackageName, &'a str)>,
) -> Result<Vec<PackageName>, ClientError> {
    let saved = SavedYanks::read(&get_state_directory(directories, network))?;
    let Some(packages) = saved.0.get(channel) else {
        return Ok(Vec::new());
    };
    let advisories = read_verified_state(directories, network)?.advisories;
    let uncovered_versions = versions.filter(|(name, version)| {
        let mut yanks = packages.get(*name).into_iter().flatten();
        yanks.any(|(index, log_size)| {
            !advisories.covers_yank(channel, name, Some(version), *index, *log_size)
        })
    });
    Ok(uncovered_versions.map(|(name, _)| name.clone()).collect())
}

fn is_relevant(graph: &VerifiedGraph, name: &PackageName) -> bool {
    graph.packages.is_empty() || graph.get_package(name).is_some()
}
