//! One machine's recent errors, by which a retry goes to another machine of its operator.

use foldhash::HashMap;

use crate::Millis;
use crate::protocol::JobId;

/// How long a job waits for a busy machine after its first, second and further errors on an idle one.
const EXCLUSION_DURATIONS_MS: [Millis; 3] = [5_000, 40_000, 320_000];
/// They are this many times as long after a timeout, because another attempt there would cost a longer one.
const TIMEOUT_EXCLUSION_FACTOR: Millis = 8;
/// After an error, a machine gets other jobs only if no other is idle, for this long or until a success.
/// After a timeout it is [`FAILURE_LIFETIME_MS`].
const PENALTY_DURATION_MS: Millis = 60_000;
/// A job's errors are forgotten this long after the last.
pub(super) const FAILURE_LIFETIME_MS: Millis = 3_600_000;
/// The most jobs whose errors are kept for one machine.
const MAX_JOB_COUNT: usize = 1_024;

#[derive(Debug, Default)]
pub(super) struct Failures {
    /// The time of each job's last error, the number of its errors, and whether the last was a timeout or a quota error.
    jobs: HashMap<JobId, (Millis, usize, bool)>,
    penalized_until: Millis,
    last_success_at: Millis,
    pub has_quota_error: bool,
}

impl Failures {
    pub(super) fn record_error(&mut self, now: Millis, job: JobId) {
        self.penalized_until = self.penalized_until.max(now + PENALTY_DURATION_MS);
        self.insert_entry(job, (now, self.count_errors(now, &job) + 1, false));
    }

    /// The error would repeat, so `job` gets the longest exclusion at once. It says nothing about other jobs.
    pub(super) fn record_quota_error(&mut self, now: Millis, job: JobId) {
        let count = self.count_errors(now, &job) + EXCLUSION_DURATIONS_MS.len();
        self.insert_entry(job, (now, count, true));
        self.has_quota_error = true;
    }

    /// `max_error_count` is the most errors of `job` on a machine of this operator. The latest timeout
    /// is the longest, so it outweighs them: an earlier one may have been too short for the build.
    pub(super) fn record_timeout(&mut self, now: Millis, job: JobId, max_error_count: usize) {
        self.penalized_until = now + FAILURE_LIFETIME_MS;
        self.insert_entry(job, (now, max_error_count + 1, true));
    }

    fn insert_entry(&mut self, job: JobId, entry: (Millis, usize, bool)) {
        self.jobs.insert(job, entry);
        if self.jobs.len() > MAX_JOB_COUNT {
            let mut entries = Vec::from_iter(self.jobs.drain());
            entries.sort_unstable_by_key(|&(job, (failed_at, ..))| (failed_at, job));
            self.jobs.extend(entries.drain(MAX_JOB_COUNT / 2..));
        }
    }

    /// The errors of the job stay, because its record may never reach the log.
    pub(super) fn record_success(&mut self, now: Millis) {
        self.penalized_until = 0;
        self.last_success_at = now;
    }

    /// Whether some run has succeeded since the last error of `job`, which was no timeout or quota error.
    pub(super) fn has_recovered(&self, job: &JobId) -> bool {
        self.jobs
            .get(job)
            .is_some_and(|&(failed_at, _, is_timeout)| {
                !is_timeout && failed_at < self.last_success_at
            })
    }

    pub(super) fn count_errors(&self, now: Millis, job: &JobId) -> usize {
        let entry = self.jobs.get(job);
        entry
            .filter(|(failed_at, ..)| now < failed_at + FAILURE_LIFETIME_MS)
            .map_or(0, |(_, count, _)| *count)
    }

    /// Of the idle machines, only those of the lowest rank get `job`.
    pub(super) fn compute_rank(&self, now: Millis, job: &JobId) -> usize {
        2 * self.count_errors(now, job) + usize::from(now < self.penalized_until)
    }

    /// Whether `job` waits for a busy machine with fewer errors instead of starting here.
    pub(super) fn is_excluded(&self, now: Millis, job: &JobId) -> bool {
        self.jobs
            .get(job)
            .is_some_and(|&(failed_at, count, is_timeout)| {
                let duration_ms =
                    EXCLUSION_DURATIONS_MS[count.min(EXCLUSION_DURATIONS_MS.len()) - 1];
                now < failed_at
                    + duration_ms
                        * if is_timeout {
                            TIMEOUT_EXCLUSION_FACTOR
                        } else {
                            1
                        }
            })
    }
}
