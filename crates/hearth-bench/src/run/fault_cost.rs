//! The cost of each `node_fault` event, measured inside one run. The time to installable varies
//! between runs by more than a fault adds, so the difference of two runs cannot show it.

use std::ops::Range;
use std::time::{Duration, Instant};

use serde::Serialize;

use super::driver::measure_ms;
use crate::workload::{FaultKind, FaultRole};

/// The length of the window before a fault that gives the reference throughput.
const REFERENCE_SECONDS: u32 = 10;
/// How long after a fault's end its effects are still counted.
const RECOVERY_DURATION: Duration = Duration::from_secs(5);
const SECOND: Duration = Duration::from_secs(1);

pub(super) struct InjectedFault {
    pub(super) role: FaultRole,
    pub(super) kind: FaultKind,
    pub(super) interval: Range<Instant>,
}

/// What the fleet did during the `rebuild` phase.
pub(super) struct Activity {
    /// From the start of the phase until the last scored action was installable.
    pub(super) phase: Range<Instant>,
    pub(super) run_starts: Vec<Instant>,
    pub(super) acceptances: Vec<Instant>,
    /// One build for each witness of an `Evidence` entry. Cancelled, repeated and surplus runs are
    /// not among them.
    pub(super) witness_builds: Vec<Range<Instant>>,
}

#[derive(Debug, Serialize)]
pub(super) struct FaultCost {
    role: FaultRole,
    kind: FaultKind,
    at_ms: f64,
    max_run_start_gap_ms: f64,
    max_acceptance_gap_ms: f64,
    /// The time that the fleet needs, at the reference throughput, to make up the window's deficit.
    lost_ms: Option<f64>,
    /// The mean number of slots in witness builds, for each second before and after the fault.
    slots_before: Vec<f64>,
    slots_after: Vec<f64>,
}

impl Activity {
    pub(super) fn compute_fault_cost(&self, fault: &InjectedFault) -> FaultCost {
        let start = fault.interval.start;
        let end = (fault.interval.end + RECOVERY_DURATION).min(self.phase.end);
        let window = start..end.max(start);
        let count_seconds = |from, to: Instant| to.duration_since(from).as_secs() as u32;
        let reference_seconds = count_seconds(self.phase.start, start).min(REFERENCE_SECONDS);
        let slots_before = self.count_slots(start - SECOND * reference_seconds, reference_seconds);
        let slots_after = self.count_slots(start, count_seconds(start, end));
        let reference_slots = slots_before.iter().sum::<f64>() / f64::from(reference_seconds);
        let lost_seconds = slots_after
            .iter()
            .map(|slots| 1.0 - slots / reference_slots);
        FaultCost {
            role: fault.role,
            kind: fault.kind,
            at_ms: measure_ms(self.phase.start, start),
            max_run_start_gap_ms: measure_max_gap_ms(&self.run_starts, &window),
            max_acceptance_gap_ms: measure_max_gap_ms(&self.acceptances, &window),
            lost_ms: (reference_slots > 0.0).then(|| 1000.0 * lost_seconds.sum::<f64>()),
            slots_before,
            slots_after,
        }
    }

    fn count_slots(&self, start: Instant, second_count: u32) -> Vec<f64> {
        let count_in_second = |index| {
            let from = start + SECOND * index;
            let to = start + SECOND * (index + 1);
            let overlaps = self
                .witness_builds
                .iter()
                .map(|build| build.end.min(to).duration_since(build.start.max(from)));
            overlaps.sum::<Duration>().as_millis() as f64 / 1000.0
        };
        (0..second_count).map(count_in_second).collect()
    }
}

/// Returns the length of the longest part of `window` that holds none of `times`.
fn measure_max_gap_ms(times: &[Instant], window: &Range<Instant>) -> f64 {
    let mut boundaries = vec![window.start, window.end];
    boundaries.extend(times.iter().filter(|time| window.contains(*time)));
    boundaries.sort_unstable();
    boundaries
        .windows(2)
        .map(|pair| measure_ms(pair[0], pair[1]))
        .fold(0.0, f64::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_slots_and_gaps_after_a_fault_are_its_cost() {
        let start = Instant::now();
        let get_time = |seconds: u32| start + SECOND * seconds;
        let list_times = |gap: Range<u32>| (0..60).filter(move |second| !gap.contains(second));
        let activity = Activity {
            phase: start..get_time(60),
            run_starts: list_times(21..24).map(get_time).collect(),
            // The second gap is outside the window.
            acceptances: list_times(22..23).take(45).map(get_time).collect(),
            // One of two slots is idle for 6 s.
            witness_builds: [(0, 60), (0, 21), (27, 60)]
                .map(|(from, to)| get_time(from)..get_time(to))
                .into(),
        };
        let compute_cost = |from, to| {
            activity.compute_fault_cost(&InjectedFault {
                role: FaultRole::Scheduler,
                kind: FaultKind::Crash,
                interval: get_time(from)..get_time(to),
            })
        };
        let cost = compute_cost(20, 35);
        assert_eq!(cost.at_ms, 20_000.0);
        assert_eq!(cost.max_run_start_gap_ms, 4000.0);
        assert_eq!(cost.max_acceptance_gap_ms, 2000.0);
        assert_eq!(cost.lost_ms, Some(3000.0));
        assert_eq!((cost.slots_before.len(), cost.slots_after.len()), (10, 20));
        assert_eq!(compute_cost(0, 15).lost_ms, None);
        assert_eq!(compute_cost(50, 65).lost_ms, Some(0.0));
    }
}
