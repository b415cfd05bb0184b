//! The delay between the attempts of every retry loop.

use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBackoff, ExponentialBuilder};

/// Exponential backoff with jitter and no limit on the number of attempts.
#[derive(Debug)]
pub struct Backoff {
    builder: ExponentialBuilder,
    delays: ExponentialBackoff,
}

impl Backoff {
    /// The upper bound of a delay doubles from `first_delay` to `max_delay`. Each delay is
    /// uniformly distributed between half of its bound and the bound.
    pub fn new(first_delay: Duration, max_delay: Duration) -> Self {
        // `backon` adds a jitter of up to the delay itself.
        let builder = ExponentialBuilder::new()
            .with_min_delay(first_delay / 2)
            .with_max_delay(max_delay / 2)
            .with_jitter()
            .without_max_times();
        Self {
            builder,
            delays: builder.build(),
        }
    }

    pub fn get_next_delay(&mut self) -> Duration {
        self.delays.next().expect("the sequence is unbounded")
    }

    /// Sleeps for the next delay.
    pub async fn wait(&mut self) {
        tokio::time::sleep(self.get_next_delay()).await;
    }

    /// Returns to the first delay. Call it after a success.
    pub fn reset(&mut self) {
        self.delays = self.builder.build();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_double_up_to_the_maximum_and_restart_after_a_reset() {
        let mut backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(16));
        for _ in 0..2 {
            for bound in [2.0, 4.0, 8.0].into_iter().chain([16.0; 200]) {
                let seconds = backoff.get_next_delay().as_secs_f64();
                assert!((bound / 2.0..=bound).contains(&seconds), "{seconds} s");
            }
            backoff.reset();
        }
    }
}
