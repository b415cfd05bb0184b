//! The yanks that a profile knows of. They are outside its generations, so a rollback keeps them.

use std::collections::HashSet;

use hearth_core::{Advisory, ChannelName, PackageName};
use hearth_io::fs::{ignore_not_found, write_durable};
use hearth_verify::VerifiedGraph;
use serde::{Deserialize, Serialize};

use crate::{ClientError, Manifest, Profile};

/// A version that a publisher has withdrawn from a channel. Escape its texts before display.
#[derive(
    Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
#[error("{package} {version} is yanked from {channel}: {message}")]
pub struct Yank {
    pub channel: ChannelName,
    pub package: PackageName,
    pub version: String,
    pub message: String,
}

impl From<&Advisory> for Yank {
    fn from(advisory: &Advisory) -> Self {
        Self {
            channel: advisory.channel.clone(),
            package: advisory.package.clone(),
            version: advisory.version.clone(),
            message: advisory.message.clone(),
        }
    }
}

/// Replaces the yanks of the packages of `graph`, or of its whole channel if it has no package.
pub(crate) fn update_yanks(yanks: &mut Vec<Yank>, graph: &VerifiedGraph) {
    let is_covered = |name| graph.packages.is_empty() || graph.get_package(&name).is_some();
    yanks.retain(|yank| yank.channel != graph.release.channel || !is_covered(yank.package.clone()));
    yanks.extend(graph.advisories.values().map(Yank::from));
    yanks.sort();
}

impl Profile {
    /// Returns the yanks that the installs and upgrades of this profile have seen.
    pub fn read_yanks(&self) -> Result<Vec<Yank>, ClientError> {
        let path = self.get_yanks_path();
        ignore_not_found(fs_err::read(&path))?.map_or(Ok(Vec::new()), |bytes| {
            serde_json::from_slice(&bytes).map_err(|error| ClientError::damaged(&path, error))
        })
    }

    pub(crate) fn write_yanks(&self, yanks: &[Yank]) -> std::io::Result<()> {
        write_durable(&self.get_yanks_path(), &serde_json::to_vec(yanks)?)
    }
}

impl Manifest {
    /// Returns those of `yanks` whose version is in the closure of a root of their channel.
    pub fn select_yanks(&self, yanks: &[Yank]) -> Vec<Yank> {
        let mut selected = Vec::new();
        for yanks in yanks.chunk_by(|left, right| left.channel == right.channel) {
            let roots = self
                .roots
                .values()
                .filter(|root| root.channel == yanks[0].channel);
            let versions = self.list_versions(roots.map(|root| root.closure_id));
            selected.extend(
                yanks
                    .iter()
                    .filter(|yank| versions.contains(&(&yank.package, &yank.version)))
                    .cloned(),
            );
        }
        selected
    }

    pub(crate) fn list_versions(
        &self,
        root_ids: impl IntoIterator<Item = hearth_core::ClosureId>,
    ) -> HashSet<(&PackageName, &String)> {
        (self.list_closure(root_ids).iter())
            .map(|id| (&self.packages[id].name, &self.packages[id].version))
            .collect()
    }
}
