//! The state of each package of a release, and what blocks it.

use hearth_verify::Verdict;
use serde::{Deserialize, Serialize};

use crate::{Ledger, PackageIndex, Resolution};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PackageStatus {
    /// A dependency has no output yet.
    Waiting,
    /// The action is known and has no verdict.
    Building,
    /// The package and its whole build graph are accepted.
    Installable,
    Disputed,
    Failed,
    Inconclusive,
    /// The build graph below it holds a disputed, failed or inconclusive action.
    Blocked,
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
    pub disputed_count: u32,
    pub failed_count: u32,
    pub inconclusive_count: u32,
    pub blocked_count: u32,
}

impl Progress {
    pub fn count_statuses(statuses: &[PackageStatus]) -> Self {
        let mut progress = Self {
            package_count: statuses.len() as u32,
            ..Self::default()
        };
        for status in statuses {
            *match status {
                PackageStatus::Waiting => &mut progress.waiting_count,
                PackageStatus::Building => &mut progress.building_count,
                PackageStatus::Installable => &mut progress.installable_count,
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

impl Resolution {
    /// Returns the status of every package, indexed by [`PackageIndex`].
    pub fn list_statuses(&self, ledger: &Ledger) -> Vec<PackageStatus> {
        let graph = self.get_graph();
        let mut statuses: Vec<PackageStatus> = Vec::with_capacity(graph.get_packages().len());
        for index in graph.list_indexes() {
            if self.is_installable(index) {
                statuses.push(PackageStatus::Installable);
                continue;
            }
            let is_blocked = graph.get_dependencies(index).iter().any(|&dependency| {
                let status = statuses[dependency as usize];
                status.is_blocker() || status == PackageStatus::Blocked
            });
            let action = self.get_action(index);
            let unbound = action
                .and_then(|id| ledger.find_action(&id))
                .filter(|action| action.binding.is_none());
            statuses.push(match unbound.map(|action| ledger.judge_action(action)) {
                Some(Verdict::Disputed) => PackageStatus::Disputed,
                Some(Verdict::Failed) => PackageStatus::Failed,
                Some(Verdict::Inconclusive) => PackageStatus::Inconclusive,
                _ if is_blocked => PackageStatus::Blocked,
                _ if action.is_some() => PackageStatus::Building,
                _ => PackageStatus::Waiting,
            });
        }
        statuses
    }

    /// Returns the disputed, failed and inconclusive packages in the build graph of `index`.
    /// `statuses` comes from [`Self::list_statuses`].
    pub fn list_blockers(
        &self,
        statuses: &[PackageStatus],
        index: PackageIndex,
    ) -> Vec<PackageIndex> {
        let mut packages = self.get_graph().list_build_graph(&[index]);
        packages.retain(|&package| statuses[package as usize].is_blocker());
        packages
    }

    /// Returns each disputed, failed or inconclusive package with the number of packages that it
    /// blocks, the largest number first.
    pub fn rank_blockers(&self, statuses: &[PackageStatus]) -> Vec<(PackageIndex, u32)> {
        let graph = self.get_graph();
        let blockers: Vec<_> = graph
            .list_indexes()
            .filter(|&index| statuses[index as usize].is_blocker())
            .collect();
        let counts = graph.count_dependents(&blockers);
        let mut ranking: Vec<_> = blockers.into_iter().zip(counts).collect();
        ranking.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        ranking
    }
}
