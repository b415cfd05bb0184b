//! Exempts an operator that a full link has kept out for long from the limit of uploads, so that others
//! cannot keep it out by being slow on purpose. The exemptions' rate does not grow with the operators.

use std::collections::HashMap;
use std::time::Duration;

use hearth_core::OperatorId;
use tokio::time::Instant;

/// An operator is exempted once after this long, or after the next duration for each refused operator.
const MIN_REFUSAL_DURATION: Duration = Duration::from_secs(120);
const REFUSAL_DURATION_PER_OPERATOR: Duration = Duration::from_secs(2);
/// It is shorter than [`REFUSAL_DURATION_PER_OPERATOR`], so that no group can take every exemption.
const MIN_EXEMPTION_INTERVAL: Duration = Duration::from_secs(1);

struct Refusals {
    first_at: Instant,
    last_at: Instant,
}

#[derive(Default)]
pub(crate) struct RefusedOperators {
    /// Since each operator's last new upload.
    refusals: HashMap<OperatorId, Refusals>,
    exempted_at: Option<Instant>,
    expired_at: Option<Instant>,
}

impl RefusedOperators {
    pub(crate) fn record_refusal(&mut self, now: Instant, operator: OperatorId) {
        // An operator that no longer asks has probably used another mirror.
        if self
            .expired_at
            .is_none_or(|time| now - time >= MIN_EXEMPTION_INTERVAL)
        {
            self.expired_at = Some(now);
            self.refusals
                .retain(|_, refusals| now - refusals.last_at < MIN_REFUSAL_DURATION);
        }
        let refusals = self.refusals.entry(operator).or_insert(Refusals {
            first_at: now,
            last_at: now,
        });
        refusals.last_at = now;
    }

    pub(crate) fn record_admission(&mut self, operator: OperatorId) {
        self.refusals.remove(&operator);
    }

    /// Returns whether `operator` starts an upload whatever the limit.
    pub(crate) fn try_exempt_operator(&mut self, now: Instant, operator: OperatorId) -> bool {
        let min_duration =
            MIN_REFUSAL_DURATION.max(REFUSAL_DURATION_PER_OPERATOR * self.refusals.len() as u32);
        let refusals = self.refusals.get(&operator);
        let is_exempt = refusals.is_some_and(|refusals| now - refusals.first_at >= min_duration)
            && self
                .exempted_at
                .is_none_or(|time| now - time >= MIN_EXEMPTION_INTERVAL);
        if is_exempt {
            self.exempted_at = Some(now);
        }
        is_exempt
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn every_operator_is_exempted_but_only_one_in_a_second() {
        let mut operators = RefusedOperators::default();
        let started_at = Instant::now();
        let mut exempted_operators = HashSet::new();
        for second in 0..1300 {
            let now = started_at + Duration::from_secs(second);
            let mut exemption_count = 0;
            // The same operators always ask first.
            for operator in (0..400).map(OperatorId) {
                if operators.try_exempt_operator(now, operator) {
                    operators.record_admission(operator);
                    exempted_operators.insert(operator);
                    exemption_count += 1;
                } else {
                    operators.record_refusal(now, operator);
                }
            }
            assert!(exemption_count <= 1, "{exemption_count} in second {second}");
        }
        assert_eq!(exempted_operators.len(), 400);
    }
}
