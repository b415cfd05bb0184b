//! What an install or an upgrade did.

use std::collections::BTreeSet;
use std::time::SystemTime;

use hearth_core::{BlobRef, ChannelName, OperatorName, OutputRef, PackageName, Platform};
use hearth_transfer::SourceReport;
use hearth_verify::{ClosurePackage, CosignedTime, DrawRule, Freshness, Policy, VerifiedGraph};
use serde::Serialize;

use crate::{
    AffectedPackage, ClientError, Conflict, InstalledReplacement, InstalledRoot, Manifest,
    ProfileName, Yank,
};

/// A requested package, and what the install did to it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct PackageChange {
    pub name: OutputRef,
    pub version: String,
    /// `None` if the package was not installed before.
    pub previous_version: Option<String>,
    /// Whether its output or its runtime closure differs from before.
    pub is_changed: bool,
    pub is_pinned: bool,
    pub is_built_locally: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replacement: Option<InstalledReplacement>,
    /// Whether it lost its replacement without being rebuilt.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_reverted: bool,
    /// `None` if the output has no files.
    pub output: Option<BlobRef>,
}

/// A release that an install used.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct ReleaseReport {
    pub channel: ChannelName,
    pub sequence: u64,
    pub checkpoint_size: u64,
    pub cosigned_at: CosignedTime,
    pub freshness: Freshness,
    /// The release has expired, so the sources may be hiding a newer one.
    pub is_stale: bool,
    /// The number of actions in the verified build graph, or 0 if the packages were installed from
    /// this release under this policy already.
    pub action_count: usize,
    /// The risk per action, if the policy sets a threshold too low for its `max_forgery_risk`.
    pub excess_forgery_risk: Option<f64>,
    /// False in format versions 1 and 2, whose forgery risk holds only per draw.
    pub has_trust_domain: bool,
}

/// Packages that an upgrade left as they were.
#[derive(Debug, Serialize)]
pub struct SkippedPackages {
    pub packages: BTreeSet<PackageName>,
    #[serde(serialize_with = "serialize_error")]
    pub error: ClientError,
}

fn serialize_error<S: serde::Serializer>(
    error: &ClientError,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_str(error)
}

#[derive(Debug, Default, Serialize)]
pub struct InstallReport {
    pub profile: ProfileName,
    pub generation: u64,
    pub releases: Vec<ReleaseReport>,
    pub packages: Vec<PackageChange>,
    pub skipped: Vec<SkippedPackages>,
    /// The roots that this change took out of the profile's environment.
    pub conflicts: Vec<Conflict>,
    /// The runtime closure of `packages`, dependencies first.
    pub closure: Vec<ClosurePackage>,
    /// The actions of the build graph that depend on one operator, and that operator.
    pub waived_packages: Vec<(PackageName, OperatorName)>,
    /// The yanked versions that the profile has after the change.
    pub yanks: Vec<Yank>,
    /// The builds in `closure` that may hold code of a library which the release replaces.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub affected_packages: BTreeSet<AffectedPackage>,
    /// See [`crate::ReplacementPlan::warnings`].
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub replacement_warnings: BTreeSet<String>,
    pub fetched_blob_count: usize,
    /// The uncompressed size of the fetched blobs.
    pub fetched_bytes: u64,
    pub sources: Vec<SourceReport>,
    /// The time spent flushing the fetched trees to stable storage.
    pub sync_ms: f64,
}

impl ReleaseReport {
    pub(crate) fn new(graph: &VerifiedGraph, policy: &Policy) -> Self {
        Self {
            channel: graph.release.channel.clone(),
            sequence: graph.release.sequence,
            checkpoint_size: graph.checkpoint.checkpoint.size,
            cosigned_at: graph.cosigned_at,
            freshness: graph.freshness,
            is_stale: graph.is_stale(get_unix_seconds()),
            action_count: graph.packages.len(),
            excess_forgery_risk: Self::compute_excess_risk(graph, policy),
            has_trust_domain: graph.release.domain.is_some(),
        }
    }

    fn compute_excess_risk(graph: &VerifiedGraph, policy: &Policy) -> Option<f64> {
        let policy = policy.draw.filter(|policy| policy.threshold.is_some())?;
        let format = graph.release.format;
        let platform = &graph
            .packages
            .last()
            .map_or_else(Platform::get_host, |root| root.recipe.platform.clone());
        let weights = graph.roster.get_weights(platform);
        let risk =
            DrawRule::with_risk_divisor(weights, &policy, format, graph.risk_divisors.majority)
                .forgery_risk();
        (risk > policy.to_single_draw(format).max_forgery_risk).then_some(risk)
    }
}

/// Returns the warning that release `sequence` of `channel` has no trust domain.
pub fn format_old_format_warning(channel: &ChannelName, sequence: u64) -> String {
    format!(
        "{channel} release {sequence} has an older format without a trust domain, so the policy \
         bounds its forgery risk only per draw, and not per build"
    )
}

/// Returns why `graph` may lack a newer release or a yank, unless the log confirmed it or is not to
/// be asked. A current checkpoint is no proof, because a source can omit any of its entries.
pub fn format_recency_warning(graph: &VerifiedGraph) -> Option<String> {
    let cause = match graph.freshness {
        Freshness::Confirmed | Freshness::AsOf => return None,
        Freshness::Current | Freshness::Old => "the log did not confirm it",
        Freshness::Outdated => "the log has a newer release or advisory, which no source serves",
    };
    Some(format!(
        "release {} may not be the latest: {cause}; the newest evidence is of {}",
        graph.release.sequence, graph.cosigned_at
    ))
}

/// Returns the current Unix time, against which releases expire.
pub fn get_unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_secs()
}

pub(crate) fn describe_change(
    name: &OutputRef,
    old: &Manifest,
    new: &Manifest,
) -> Option<PackageChange> {
    let package = new.find_root_package(name)?;
    let closure_id = new.roots[name].closure_id;
    // The variants of a local output share one closure id.
    let has_other_variant =
        |id| old.packages.get(id).map(|each| each.output) != Some(new.packages[id].output);
    let closure = new.list_closure([closure_id]);
    // A rebuild may give the closure id of the replacement.
    let get_identity = |root: &InstalledRoot| (root.closure_id, root.replacement.is_some());
    Some(PackageChange {
        replacement: new.roots[name].replacement.clone(),
        is_reverted: old
            .roots
            .get(name)
            .is_some_and(|root| root.replacement.is_some() && root.closure_id != closure_id)
            && new.roots[name].replacement.is_none()
            && old
                .find_root_package(name)
                .is_some_and(|previous| previous.action == package.action),
        name: name.clone(),
        version: package.version.clone(),
        previous_version: old
            .find_root_package(name)
            .map(|previous| previous.version.clone()),
        is_changed: old.roots.get(name).map(get_identity) != Some(get_identity(&new.roots[name]))
            || closure.iter().any(has_other_variant),
        is_pinned: new.roots[name].is_pinned,
        is_built_locally: package.local_run.is_some(),
        output: package.output,
    })
}
