//! The status of a package, and the counts of a release.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The state of a package's output `out` or, in a release's view, of all its outputs. Stored rows hold
/// the variants up to `NeedsLocalBuild`, and [`Self::refine`] derives the others.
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
    /// As `Installable`, but no mirror serves its whole closure now.
    Accepted,
    /// Accepted, but an install refuses it because its runtime closure holds a yanked version.
    Yanked,
    /// As `Building`, but too few operators have a machine that can finish the build.
    Unbuildable,
    /// Unfinished and no longer built: its release is superseded, or has an older format.
    Abandoned,
    /// As `Accepted`, and rebuilds do not restore its output.
    Lost,
}

/// What a derivation's row does not say about a package.
#[derive(Debug, Clone, Copy, Default)]
pub struct Conditions {
    pub is_abandoned: bool,
    pub is_unbuildable: bool,
    pub is_yanked: bool,
    /// Also true if no mirror answered.
    pub is_unserved: bool,
    /// It counts only for a package that is also unserved.
    pub is_lost: bool,
}

impl PackageStatus {
    /// Returns the status that every command and page shows. Conditions may be applied together or
    /// in separate calls.
    pub fn refine(self, conditions: Conditions) -> Self {
        match self {
            Self::Waiting | Self::Building if conditions.is_abandoned => Self::Abandoned,
            Self::Building if conditions.is_unbuildable => Self::Unbuildable,
            _ if self.is_accepted() && conditions.is_yanked => Self::Yanked,
            Self::Installable | Self::NeedsLocalBuild if conditions.is_unserved => {
                Self::Accepted.refine(conditions)
            }
            Self::Accepted if conditions.is_lost => Self::Lost,
            _ => self,
        }
    }

    /// Returns the name that JSON reports have.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Waiting => "waiting",
            Self::Building => "building",
            Self::Installable => "installable",
            Self::Disputed => "disputed",
            Self::Failed => "failed",
            Self::Inconclusive => "inconclusive",
            Self::Blocked => "blocked",
            Self::NeedsLocalBuild => "needs_local_build",
            Self::Accepted => "accepted",
            Self::Yanked => "yanked",
            Self::Unbuildable => "unbuildable",
            Self::Abandoned => "abandoned",
            Self::Lost => "lost",
        }
    }

    /// Whether the output and every input in its build graph are bound.
    pub fn is_accepted(self) -> bool {
        matches!(
            self,
            Self::Installable | Self::NeedsLocalBuild | Self::Accepted | Self::Yanked | Self::Lost
        )
    }

    /// Whether the package's own action keeps it and its dependents from being installed.
    pub fn is_blocker(self) -> bool {
        matches!(self, Self::Disputed | Self::Failed | Self::Inconclusive)
    }
}

/// The number of packages with each [`PackageStatus`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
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
    pub yanked_count: u32,
    pub unbuildable_count: u32,
    pub abandoned_count: u32,
    pub lost_count: u32,
}

impl Progress {
    fn list_counters(&mut self) -> [(PackageStatus, &mut u32); 13] {
        [
            (PackageStatus::Installable, &mut self.installable_count),
            (PackageStatus::Accepted, &mut self.accepted_count),
            (
                PackageStatus::NeedsLocalBuild,
                &mut self.needs_local_build_count,
            ),
            (PackageStatus::Yanked, &mut self.yanked_count),
            (PackageStatus::Lost, &mut self.lost_count),
            (PackageStatus::Building, &mut self.building_count),
            (PackageStatus::Unbuildable, &mut self.unbuildable_count),
            (PackageStatus::Waiting, &mut self.waiting_count),
            (PackageStatus::Abandoned, &mut self.abandoned_count),
            (PackageStatus::Disputed, &mut self.disputed_count),
            (PackageStatus::Failed, &mut self.failed_count),
            (PackageStatus::Inconclusive, &mut self.inconclusive_count),
            (PackageStatus::Blocked, &mut self.blocked_count),
        ]
    }

    /// Returns every status with its count, in the order of reports.
    pub fn list_counts(mut self) -> impl Iterator<Item = (PackageStatus, u32)> {
        self.list_counters()
            .map(|(status, count)| (status, *count))
            .into_iter()
    }

    pub fn count_statuses(statuses: impl IntoIterator<Item = PackageStatus>) -> Self {
        let mut progress = Self::default();
        for status in statuses {
            progress.add_status(status);
        }
        progress
    }

    pub(crate) fn add_status(&mut self, status: PackageStatus) {
        self.package_count += 1;
        for (other, count) in self.list_counters() {
            *count += u32::from(other == status);
        }
    }

    /// Returns the number of packages whose status [`PackageStatus::is_accepted`].
    pub fn count_accepted(&self) -> u32 {
        let counts = self
            .list_counts()
            .filter(|(status, _)| status.is_accepted());
        counts.fold(0, |total, (_, count)| total.saturating_add(count))
    }

    /// Returns the number of packages that the scheduler still tries to build.
    pub fn count_open(&self) -> u32 {
        self.waiting_count
            .saturating_add(self.building_count)
            .saturating_add(self.unbuildable_count)
    }

    /// Counts up to `count` of the building packages as unbuildable.
    pub fn set_unbuildable_count(&mut self, count: u32) {
        let total_count = self.building_count.saturating_add(self.unbuildable_count);
        self.unbuildable_count = count.min(total_count);
        self.building_count = total_count - self.unbuildable_count;
    }

    /// Counts up to `count` of the packages that no mirror serves as lost.
    pub fn set_lost_count(&mut self, count: u32) {
        let total_count = self.accepted_count.saturating_add(self.lost_count);
        self.lost_count = count.min(total_count);
        self.accepted_count = total_count - self.lost_count;
    }

    /// Whether some packages are open, and each is unbuildable or waits for one that is.
    pub fn is_unbuildable(&self) -> bool {
        self.unbuildable_count > 0 && self.building_count == 0
    }

    /// Whether every package is installable or has a known reason not to be.
    pub fn is_settled(&self) -> bool {
        self.count_open() == 0
    }
}
