//! Selects the report of a majority of the replicas. Each reports at its own log size, so the counts
//! of a release that is being built need never be equal.

use std::collections::BTreeMap;

use super::LoggedStatus;
use crate::log_client::majority::Responses;

type Report = Result<LoggedStatus, String>;

/// Whether the reports agree on everything from which a command decides.
fn has_same_verdict(left: &LoggedStatus, right: &LoggedStatus) -> bool {
    let [left, right] = [left, right].map(|logged| {
        let status = &logged.status;
        let regressions = &logged.regressions;
        (
            (&status.channel, status.sequence, status.is_superseded),
            (&status.error, logged.has_ended(), regressions.count > 0),
            regressions.find_blocking_check(),
            status
                .package
                .as_ref()
                .map(|each| (each.status, each.action, each.output)),
            status
                .progress
                .is_settled()
                .then_some((status.progress, regressions)),
            (
                status.progress.package_count,
                status.is_pending,
                regressions.is_pending,
            ),
            // A replica leaves these empty.
            (
                &status.lost,
                &status.unbuildable_actions,
                status.lacks_operators,
                status.estimated_remaining_ms,
            ),
        )
    });
    left == right
}

fn count_differences<T: PartialEq>(left: &[T], right: &[T]) -> usize {
    left.len().max(right.len())
        - left
            .iter()
            .zip(right)
            .filter(|(left, right)| left == right)
            .count()
}

/// Returns the sum of the differences of the counts, plus the number of list items that differ.
fn compute_distance(left: &LoggedStatus, right: &LoggedStatus) -> usize {
    let regression_distances = [
        left.regressions.count.abs_diff(right.regressions.count),
        count_differences(&left.regressions.packages, &right.regressions.packages),
    ];
    let left = &left.status;
    let right = &right.status;
    left.progress
        .list_counts()
        .zip(right.progress.list_counts())
        .map(|((_, left), (_, right))| left.abs_diff(right) as usize)
        .chain(regression_distances)
        .chain([
            count_differences(left.package.as_slice(), right.package.as_slice()),
            count_differences(&left.blockers, &right.blockers),
            count_differences(&left.building, &right.building),
            count_differences(&left.yanks, &right.yanks),
        ])
        .fold(0, usize::saturating_add)
}

/// Returns counts that move in one direction, so that the last report of a first round lies within
/// every replica's range after a second. `building` rises and falls, and is bounded only with `waiting`.
fn list_counts(logged: &LoggedStatus) -> Vec<usize> {
    let (status, mut progress) = (&logged.status, logged.status.progress);
    let building_count = std::mem::take(&mut progress.building_count);
    progress.waiting_count = progress.waiting_count.saturating_add(building_count);
    progress
        .list_counts()
        .map(|(_, count)| count as usize)
        .chain([
            logged.regressions.count,
            status.yanks.len(),
            status.blockers.len(),
        ])
        .collect()
}

/// Every report of one call.
#[derive(Default)]
pub(super) struct ReportHistory {
    reports: Vec<LoggedStatus>,
    ranges: CountRanges,
}

/// The minimum and maximum of each count that each replica has reported during one call.
#[derive(Default)]
struct CountRanges(BTreeMap<usize, Vec<(usize, usize)>>);

impl CountRanges {
    fn add_report(&mut self, replica_index: usize, counts: &[usize]) {
        let ranges = self.0.entry(replica_index).or_default();
        ranges.resize(counts.len(), (usize::MAX, 0));
        for (range, &count) in ranges.iter_mut().zip(counts) {
            *range = (range.0.min(count), range.1.max(count));
        }
    }

    /// Whether a majority has reported at most, and a majority at least, each of `counts`. It then
    /// lies between two values that were true during the call.
    fn is_confirmed(&self, counts: &[usize], majority: usize) -> bool {
        counts.iter().enumerate().all(|(index, &count)| {
            let ranges = self.0.values().map(|ranges| ranges[index]);
            ranges.clone().filter(|(min, _)| *min <= count).count() >= majority
                && ranges.filter(|(_, max)| *max >= count).count() >= majority
        })
    }
}

/// Returns a report that a majority has given. After a complete round without one, returns the medoid
/// of a majority with the same verdict, among the call's reports whose counts are confirmed.
pub(super) fn select_report(
    responses: &Responses<Report>,
    ReportHistory {
        reports: history,
        ranges,
    }: &mut ReportHistory,
) -> Option<Report> {
    for (index, report) in &responses.latest {
        if let Ok(logged) = report {
            ranges.add_report(*index, &list_counts(logged));
            if !history.contains(logged) {
                history.push(logged.clone());
            }
        }
    }
    let reports = responses.latest.values();
    reports.clone().find_map(|report| {
        let Ok(logged) = report else {
            let count = reports.clone().filter(|other| *other == report).count();
            return (count >= responses.majority).then(|| report.clone());
        };
        let group = Vec::from_iter(reports.clone().flatten().filter(|other| {
            has_same_verdict(logged, other)
                && (responses.is_round_complete || compute_distance(logged, other) == 0)
        }));
        if group.len() < responses.majority {
            return None;
        }
        let confirmed = history.iter().rev().filter(|each| {
            has_same_verdict(logged, each)
                && ranges.is_confirmed(&list_counts(each), responses.majority)
        });
        let medoid = confirmed.min_by_key(|each| {
            group
                .iter()
                .map(|other| compute_distance(each, other))
                .fold(0, usize::saturating_add)
        })?;
        // Mirrors are asked for this size, so at least one honest replica must have reached it.
        let mut log_sizes = Vec::from_iter(group.iter().map(|each| each.log_size));
        log_sizes.sort_unstable();
        Some(Ok(LoggedStatus {
            log_size: log_sizes[group.len() - responses.majority],
            ..LoggedStatus::clone(medoid)
        }))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_replicas_confirm_counts_that_are_never_equal() {
        let mut ranges = CountRanges::default();
        ranges.add_report(0, &[10, 90]);
        ranges.add_report(1, &[11, 89]);
        assert!(!ranges.is_confirmed(&[11, 89], 2));
        ranges.add_report(0, &[20, 80]);
        assert!(ranges.is_confirmed(&[11, 89], 2));
        assert!(!ranges.is_confirmed(&[20, 80], 2));
    }

    #[test]
    fn three_replicas_confirm_their_median_in_one_round() {
        let mut ranges = CountRanges::default();
        for (index, count) in [10, 11, 900].into_iter().enumerate() {
            ranges.add_report(index, &[count]);
        }
        let actual = [10, 11, 900].map(|count| ranges.is_confirmed(&[count], 2));
        assert_eq!(actual, [false, true, false]);
    }
}
