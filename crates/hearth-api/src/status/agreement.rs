//! Selects the report of a majority of the replicas. Each reports at its own log size, so the counts
//! of a release that is being built need never be equal.

use super::LoggedStatus;
use crate::log_client::majority::Responses;

type Report = Result<LoggedStatus, String>;

/// Whether the reports agree on everything from which a command decides.
fn has_same_verdict(left: &LoggedStatus, right: &LoggedStatus) -> bool {
    let [left, right] = [left, right].map(|logged| {
        let (status, regressions) = (&logged.status, &logged.regressions);
        (
            (&status.channel, status.sequence, status.is_superseded),
            (&status.error, logged.has_ended(), regressions.count > 0),
            (status.package.as_ref()).map(|each| (each.status, each.action, each.output)),
            (status.progress.is_settled()).then_some((status.progress, regressions)),
            status.progress.package_count,
            // A replica leaves these empty.
            (
                &status.lost,
                &status.unbuildable_actions,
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
    let (left, right) = (&left.status, &right.status);
    (left
        .progress
        .list_counts()
        .zip(right.progress.list_counts()))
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

/// Returns a report that a majority has given. After a complete round without one, returns the medoid
/// of a majority with the same verdict.
pub(super) fn select_report(responses: &Responses<Report>) -> Option<Report> {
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
        let medoid = group.iter().min_by_key(|each| {
            (group.iter().map(|other| compute_distance(each, other))).fold(0, usize::saturating_add)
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
