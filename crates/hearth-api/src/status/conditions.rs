//! Adds what a mirror and the planner say to the log's report on a release.

use hearth_core::{Advisory, PackageName};
use hearth_state::Conditions;

use super::{MAX_LISTED_PACKAGE_COUNT, PackageReport, PackageStatus, Progress, ReleaseStatus};
use crate::mirror::ReleaseAvailability;

/// Escape the result before display.
pub fn format_yank(yank: &Advisory) -> String {
    format!(
        "{} {} is yanked: {}",
        yank.package, yank.version, yank.message
    )
}

impl ReleaseAvailability {
    /// Whether a mirror serves the closure of `name`, which was accepted before the query. `None` if
    /// the list of names is truncated and lacks it.
    pub fn is_served(&self, name: &PackageName) -> Option<bool> {
        let is_complete = self.unavailable_count as usize == self.unavailable_packages.len();
        let is_listed = self.unavailable_packages.contains(name);
        (is_listed || is_complete).then_some(!is_listed)
    }

    /// Divides the accepted packages of `progress` as the mirror did. The mirror may have read more
    /// or less of the log, so those that it did not count stay `Accepted`.
    pub fn refine_progress(&self, progress: &mut Progress) {
        let total_count = progress.count_accepted();
        progress.yanked_count = self.yanked_count.min(total_count);
        let mut remaining_count = total_count - progress.yanked_count;
        // A log of 4ae497b counts by `out` alone, so any of its installable packages may need a local build.
        let bound_count = progress
            .installable_count
            .saturating_add(progress.needs_local_build_count);
        progress.installable_count = self
            .installable_count
            .min(progress.installable_count)
            .min(remaining_count);
        remaining_count -= progress.installable_count;
        progress.needs_local_build_count = self
            .needs_local_build_count
            .min(bound_count - progress.installable_count)
            .min(remaining_count);
        remaining_count -= progress.needs_local_build_count;
        progress.accepted_count = remaining_count;
    }
}

impl ReleaseStatus {
    /// Leaves only the packages installable that a mirror serves and that no yank affects.
    pub fn apply_availability(&mut self, availability: Option<&ReleaseAvailability>) {
        availability
            .unwrap_or(&ReleaseAvailability::default())
            .refine_progress(&mut self.progress);
        self.is_availability_unknown = availability.is_none() && self.progress.accepted_count > 0;
        if let Some(package) = &mut self.package {
            // The mirror lists the package of the query first.
            let is_unserved =
                availability.is_none_or(|each| each.is_served(&package.name) == Some(false));
            package.status = package.status.refine(Conditions {
                is_unserved,
                ..Conditions::default()
            });
            if package.status == PackageStatus::Accepted {
                let detail = match availability {
                    Some(_) => "no mirror serves its whole closure now",
                    None => "no mirror answered, so it is not known whether one serves it",
                };
                package.detail = Some(detail.to_owned());
            }
        }
    }

    /// Takes the estimate and the reasons for waiting from `planned`, and no verdict. Call it after
    /// [`Self::apply_availability`], because a package that a mirror serves is not lost.
    pub fn add_planner_details(&mut self, planned: &Self) {
        self.estimated_remaining_ms = planned.estimated_remaining_ms;
        self.lacks_operators = planned.lacks_operators;
        self.progress.set_lost_count(planned.lost.len() as u32);
        if self.progress.lost_count > 0 {
            self.lost.clone_from(&planned.lost);
        }
        if let Some(package) = &mut self.package
            && let Some(lost) = planned
                .lost
                .iter()
                .find(|each| each.action == package.action)
        {
            package.status = package.status.refine(Conditions {
                is_lost: true,
                ..Conditions::default()
            });
            if package.status == PackageStatus::Lost {
                package.detail.clone_from(&lost.detail);
            }
        }
        let unbuildable = planned.building.iter().filter(|each| each.is_unbuildable);
        self.building
            .retain(|each| unbuildable.clone().all(|other| other.action != each.action));
        self.building.splice(..0, unbuildable.cloned());
        self.building.truncate(MAX_LISTED_PACKAGE_COUNT);
        self.progress
            .set_unbuildable_count(planned.progress.unbuildable_count);
        for report in self.building.iter_mut().chain(&mut self.package) {
            let mut others = planned.building.iter().chain(&planned.package);
            if let Some(other) = others.find(|other| other.action == report.action) {
                report.set_wait_reason(other.detail.clone(), other.is_unbuildable);
            }
        }
    }
}

impl PackageReport {
    /// Has no effect unless the package is being built.
    pub fn set_wait_reason(&mut self, detail: Option<String>, is_unbuildable: bool) {
        if self.status == PackageStatus::Building {
            self.detail = detail;
            self.is_unbuildable = is_unbuildable;
            self.status = self.status.refine(Conditions {
                is_unbuildable,
                ..Conditions::default()
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_local_named_output_counts_as_a_local_build() {
        let mut progress = Progress::count_statuses([PackageStatus::Installable; 2]);
        let availability = ReleaseAvailability {
            installable_count: 1,
            needs_local_build_count: 1,
            ..ReleaseAvailability::default()
        };
        availability.refine_progress(&mut progress);
        let statuses = [PackageStatus::Installable, PackageStatus::NeedsLocalBuild];
        assert_eq!(progress, Progress::count_statuses(statuses));
    }
}
