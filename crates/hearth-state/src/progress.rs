//! The status of a package, and the counts of a release.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// What the log says about a package's output `out`. Only a mirror knows whether it can be fetched.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum PackageStatus {
    /// A dependency has no output yet.
    Waiting,
    /// The action is known and has no verdict, or is escalated.
    Building,
    /// The output and every input in its build graph are bound.
    Installable,
    /// Only a version 1 action stays disputed.
    Disputed,
    Failed,
    Inconclusive,
    /// The build graph below it holds a disputed, failed or inconclusive action.
    Blocked,
    /// As `Installable`, but the runtime closure holds an output that the user must build.
    NeedsLocalBuild,
    /// As `Installable`, but no mirror serves its whole closure now. The state never derives it.
    Accepted,
}

impl PackageStatus {
    /// Whether the package's own action keeps it and its dependents from being installed.
    pub fn is_blocker(self) -> bool {
        matches!(self, Self::Disputed | Self::Failed | Self::Inconclusive)
    }
}

/// The number of packages with each [`PackageStatus`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub package_count: u32,
    pub waiting_count: u32,
    pub building_count: u32,
    pub installable_count: u32,
    pub accepted_count: u32,
    pub needs_local_build_count: u32,
    pub disputed_count: u32,
    pub failed_count: u32,
    pub inconclusive_count: u32,
    pub blocked_count: u32,
}

impl Progress {
    pub fn count_statuses(statuses: impl IntoIterator<Item = PackageStatus>) -> Self {
        let mut progress = Self::default();
        for status in statuses {
            progress.package_count += 1;
            *match status {
                PackageStatus::Waiting => &mut progress.waiting_count,
                PackageStatus::Building => &mut progress.building_count,
                PackageStatus::Installable => &mut progress.installable_count,
                PackageStatus::NeedsLocalBuild => &mut progress.needs_local_build_count,
                PackageStatus::Accepted => &mut progress.accepted_count,
                PackageStatus::Disputed => &mut progress.disputed_count,
                PackageStatus::Failed => &mut progress.failed_count,
                PackageStatus::Inconclusive => &mut progress.inconclusive_count,
                PackageStatus::Blocked => &mut progress.blocked_count,
            } += 1;
        }
        progress
    }

    /// Whether every package is installable or has a known reason not to be.
    pub fn is_settled(&self) -> bool {
        self.waiting_count == 0 && self.building_count == 0
    }
}
