//! What an install or an upgrade did.

use hearth_core::{BlobRef, ChannelName, OperatorName, PackageName};
use hearth_fetch::SourceReport;
use hearth_verify::ClosurePackage;
use serde::Serialize;

use crate::ProfileName;

/// A requested package, and what the install did to it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct PackageChange {
    pub name: PackageName,
    pub version: String,
    /// `None` if the package was not installed before.
    pub previous_version: Option<String>,
    /// Whether its output or its runtime closure differs from before.
    pub is_changed: bool,
    pub output: BlobRef,
}

/// A release that an install used.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct ReleaseReport {
    pub channel: ChannelName,
    pub sequence: u64,
    pub checkpoint_size: u64,
    /// The release has expired, so the sources may be hiding a newer one.
    pub is_stale: bool,
    /// The number of actions in the verified build graph, or 0 if the packages were installed from
    /// this release under this policy already.
    pub action_count: usize,
    /// The risk per action, if the policy sets a threshold too low for its `max_forgery_risk`.
    pub excess_forgery_risk: Option<f64>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize)]
pub struct InstallReport {
    pub profile: ProfileName,
    pub generation: u64,
    pub releases: Vec<ReleaseReport>,
    pub packages: Vec<PackageChange>,
    /// The runtime closure of `packages`, dependencies first.
    pub closure: Vec<ClosurePackage>,
    /// The actions of the build graph that depend on one operator, and that operator.
    pub waived_packages: Vec<(PackageName, OperatorName)>,
    pub fetched_blob_count: usize,
    /// The uncompressed size of the fetched blobs.
    pub fetched_bytes: u64,
    pub sources: Vec<SourceReport>,
    /// The time spent flushing the fetched trees to stable storage.
    pub sync_ms: f64,
}
