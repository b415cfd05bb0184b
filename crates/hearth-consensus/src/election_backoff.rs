//! Lengthens the election timeout while elections fail. Where saving a vote takes longer than the
//! fixed timeout, each campaign would otherwise depose the winner of the one before.

use std::time::{Duration, Instant};

/// Added for each consecutive term without a working leader, after the first.
const DELAY_INCREMENT: Duration = Duration::from_secs(3);
const MAX_DELAY: Duration = Duration::from_secs(12);

pub(crate) struct ElectionBackoff {
    term: u64,
    /// The number of terms seen since a leader last confirmed its majority.
    unconfirmed_term_count: u32,
    deadline: Instant,
}

impl ElectionBackoff {
    pub(crate) fn new(term: u64, now: Instant) -> Self {
        Self {
            term,
            unconfirmed_term_count: 0,
            deadline: now,
        }
    }

    /// Returns whether this replica may campaign while it is in `term`.
    pub(crate) fn allows_campaign(&mut self, term: u64, now: Instant) -> bool {
        if term != self.term {
            let delay = MAX_DELAY.min(DELAY_INCREMENT * self.unconfirmed_term_count);
            self.deadline = now + delay.mul_f64(rand::random_range(0.5..1.0));
            self.unconfirmed_term_count += 1;
            self.term = term;
        }
        now >= self.deadline
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repeated_elections_are_delayed_and_the_delay_is_bounded() {
        let now = Instant::now();
        let mut backoff = ElectionBackoff::new(1, now);
        assert!(backoff.allows_campaign(2, now));
        for term in 3..100 {
            assert!(!backoff.allows_campaign(term, now));
            assert!(backoff.allows_campaign(term, now + MAX_DELAY));
        }
    }
}
