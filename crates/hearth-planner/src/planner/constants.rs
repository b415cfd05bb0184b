//! Every constant of the planner, by mechanism. `journal/planner.md` and `journal/local-work.md` have the measurements.

use crate::Millis;

// Fair queueing and preemption

/// Admission stops at this many queued runs for each slot. The queues outlast a failover, and are
/// short enough that operators are selected on recent estimates.
pub(super) const QUEUED_RUNS_PER_SLOT: f32 = 2.5;
/// A release that changes at most this many packages preempts larger ones. Its maintainer waits
/// for it, and it is too small to delay them.
pub(super) const MAX_EXPRESS_PACKAGE_COUNT: usize = 32;
/// The flows' reservations get this share of a saturated fleet, so that every job reaches a verdict.
pub(super) const MIN_SHARE: f32 = 1.0 / 256.0;
/// They get at least this many slots. It is below 1, because an operator's only slot may be indispensable.
pub(super) const MIN_SHARE_SLOT_COUNT: f32 = 0.5;
/// A small release preempts a run only up to this multiple of the mean build time, which bounds
/// the lost work and lets every longer build finish.
pub(super) const MAX_VICTIM_AGE_FACTOR: f32 = 8.0;
/// Such a preemption counts against its operator for this multiple of the lost time.
pub(super) const PREEMPTION_CHARGE_FACTOR: Millis = 16;
/// A small release preempts no young run while this many preemptions by other releases count for each
/// slot. Such preemptions then waste up to about an eighth of the slots' time.
pub(super) const PREEMPTIONS_PER_SLOT: usize = 2;
/// A build without a known duration is overdue after seconds. If it is preempted for its resources
/// within half of this time, it is not demoted, and its next attempt is protected for this long.
pub(super) const FIRST_BUILD_INTERVAL_MS: Millis = 4 * MAX_BACKOFF_MS;
/// One report lets at most this many of a machine's runs preempt for resources, which bounds its CPU time.
pub(super) const MAX_SCANNED_WAITER_COUNT: usize = 32;
/// An operator counts with at most this multiple of the median operator's slots. It votes once for
/// each action, so further slots add little throughput, and they may be a false claim.
pub(super) const MAX_POOL_FACTOR: f32 = 8.0;

// Priority

/// An action is admitted by demand if it serves at least this share of its release's mean demand for
/// its work. The others follow by critical path, so that the release ends with short builds.
pub(super) const MIN_DEMAND_RATE_SHARE: f32 = 0.25;
/// An action for which this share of its release's demand waits gets half of its slack, and so on.
/// Otherwise a popular library is accepted only with the release's last action.
pub(super) const HALF_SLACK_DEMAND_SHARE: f32 = 0.001;
/// An action is urgent once it is due within this multiple of its chain's duration: there is no
/// time left to wait in a queue or to repeat a lost run.
pub(super) const URGENCY_FACTOR: f32 = 1.4;
/// A forecast is repeated after one millisecond for this many open derivations and jobs, which keeps
/// it to a few percent of a core.
pub(super) const VERTICES_PER_FORECAST_MS: usize = 50;

// Selection

/// The cost, in builds, of a run of mean length behind a queue of typical length. It moves load to
/// the operators with idle machines.
pub(super) const CONGESTION_COST: f32 = 4.0;
/// The weight of a queue's recent mean in that length. A small operator's queue is often empty by
/// chance, and skipping others in its favor gains no capacity. The mean alone is outdated after an outage.
pub(super) const CONGESTION_SMOOTHING: f32 = 0.8;
/// The cost, in builds, of doubling a release's duration, for the cube root of its size. A larger
/// release is worth more, but each of its actions is less likely to be the last.
pub(super) const LATENESS_COST: f32 = 40.0;
/// For this long after an outage, an action with slack may count on the absent operators. Most
/// outages are a restart or a lost route, and a saturated fleet has other work meanwhile.
pub(super) const OUTAGE_WAIT_MS: Millis = 2 * MAX_BACKOFF_MS;
/// The cost, in builds, of such an operator's run. It is as if the run had to be replaced.
pub(super) const ABSENT_RUN_COST: f32 = 2.0;
/// Withdrawn tickets that were this late in total, beside an idle slot, cost their operator as much as a
/// failed run. Otherwise a run could move for ever between operators that never start it.
pub(super) const QUEUE_DELAY_PER_FAILURE_MS: Millis = 10_000;
/// Selection reads this multiple of a quorum's size beyond the shortest passing prefix of the draw.
/// A quorum from the whole window takes twice the builds, which no delay has been worth.
pub(super) const DRAW_WINDOW_FACTOR: usize = 3;
/// An estimate reads at most this many of an operator's machines, which bounds its CPU time.
pub(super) const MAX_SCANNED_MACHINE_COUNT: usize = 32;
/// A level is given up once its leading output is this many standard deviations below half of the
/// votes. If all runs differ, that takes 18 over both levels. A package whose runs agree 70% of the
/// time then becomes local about once in 100,000 actions, or less often.
pub(super) const DISPUTE_DEVIATIONS: f32 = 3.75;
/// A recipe that was local stays so once this many serial runs of trusted operators all differ. If
/// it now reproduces, three of them must collude.
pub(super) const PROBE_RUN_COUNT: usize = 4;
/// Those runs go to the cheapest among the first operators of the draw, with this many to spare.
pub(super) const PROBE_SPARE_COUNT: usize = 2;
/// Operators that differ without a dispute proof each repeat this many runs before the action is
/// inconclusive. If 30% of the runs differ, three operators miss the proof once in a million times.
pub(super) const MAX_REPEAT_COUNT: u32 = 20;
/// Split votes wait this long for an absent operator before the others repeat their runs. It covers
/// the restart of a builder.
pub(super) const ABSENCE_TIMEOUT_MS: Millis = 30_000;
/// The repeats end when this many operators have done so: all of the smallest network.
pub(super) const REPEATING_OPERATOR_COUNT: usize = 3;
/// The serial level waits this long for the only capable machine of an operator that is online with
/// others. It covers a reboot or a repair. An operator without any machine online has no such limit.
pub(super) const MACHINE_RETURN_TIMEOUT_MS: Millis = 24 * 3_600_000;

// Hedging

/// A run is overdue at this multiple of its expected duration. Machines whose speed is not learned
/// yet differ by about that much.
pub(super) const OVERDUE_FACTOR: f32 = 4.0;
/// Added to each timeout, for a lost poll or an election in the log. It is also the first backoff.
pub(super) const GRACE_MS: Millis = 2_000;
/// Until a run finishes, this many are hedged each time that their age doubles. A long build then
/// costs a logarithmic number of runs, and a few stalling operators are passed in one step.
pub(super) const HEDGES_PER_DOUBLING: u32 = 3;
/// A lost run takes about this many to replace: its own vote, and one for skipping its operator.
pub(super) const VOTES_PER_LOST_RUN: f32 = 2.0;
/// Multiplies [`LATENESS_COST`] for the delay that a spare run prevents. It sets the trade-off between
/// a release's last action and its 99th percentile (`journal/spare-runs.md`).
pub(super) const SPARE_DELAY_WEIGHT: f32 = 3.0;
/// Fetching counts toward a run's age only beyond the time that its inputs take at this rate. That
/// is 4 Mbit/s: a slow home link that several slots share.
pub(super) const MIN_LINK_BYTES_PER_MS: u64 = 500;
/// The longest wait before a failed run or a lost message is tried again, which bounds the time to
/// recover from an outage.
pub(super) const MAX_BACKOFF_MS: Millis = 30_000;
/// A build that exceeded a machine's limit is tried there again after this long, in case the report
/// was false or the limit was raised. So is the rebuild of an output that does not reproduce.
pub(super) const RETRY_INTERVAL_MS: Millis = 3_600_000;
/// A gap between two samples of the log's size counts as at most this much build time. That bounds
/// how long a new planner lets a run hang after its node's outage, or with an empty data directory.
pub(super) const MAX_SAMPLE_GAP_MS: Millis = 3_600_000;

// Speculation

/// Dependents start once this share of a quorum agrees: two of 7 to 11. One vote would let the colluders'
/// fast machines choose the one speculative output that the log allows.
pub(super) const SPECULATION_VOTE_SHARE: f32 = 0.22;
/// A run that took less than this share of the expected time may be a forgery. It starts no
/// dependent and sets no timeout.
pub(super) const MIN_PLAUSIBLE_SHARE: f32 = 0.2;
/// A failing job shows as being built once a run has outlasted its failed ones by this much.
pub(super) const RECOVERY_MARGIN_MS: Millis = 10_000;

// The budget of the third stage

/// A difference may propagate to one in this many of a release's packages in a period. That is over
/// five times as many as it reaches if 5% of the packages always differ and 5% of the edges embed.
pub(super) const PACKAGES_PER_PROPAGATION: usize = 10;
/// Maintainers have this long to fix the cause before the fleet spends the budget again.
pub const BUDGET_PERIOD_MS: Millis = 24 * 3_600_000;
/// An open action counts with this multiple of the share of the finished ones that became local.
pub(super) const PROPAGATION_MARGIN: f32 = 2.0;

// Restoration

/// An output counts as lost after this many rebuilds with other bytes. That happens to one in 4,000
/// outputs that have two values, until the next attempt.
pub(super) const MAX_MISMATCH_COUNT: u32 = 12;
/// How long a new planner waits for the mirrors' lists before it cancels runs that have no job. It covers
/// the timeouts of the requests to a dead mirror.
pub(super) const LOST_OUTPUTS_TIMEOUT_MS: Millis = 10_000;

// Estimates

/// A moving mean follows this many samples, and this many confirmed votes clear one contradicted
/// vote. The error is a seventh of one sample's, and a change shows within seconds of a rebuild.
pub(super) const SAMPLE_WINDOW: f32 = 50.0;
/// What a run costs beyond its build and its record: polls, a fetch and an upload. Additional runs
/// of shorter builds only load the log and the mirrors.
pub(super) const RUN_OVERHEAD_MS: f32 = 100.0;
/// The shortest interval between two forecasts, or two selections for one action, when nothing has
/// happened. Estimates barely change in less.
pub(super) const REVIEW_INTERVAL_MS: Millis = 400;

// Bounds on time and memory

/// The most jobs and derivations that one flush plans, or that one tick reads for a subscriber.
/// The node answers no poll meanwhile.
pub(super) const MAX_BATCH_LENGTH: usize = 500;
/// A flush that is overdue still plans this many, so that a slow forecast cannot use all of its time.
pub(super) const MIN_BATCH_LENGTH: usize = 50;
/// While dirty jobs have a backlog, one in this many planned jobs is a newly admitted one. That becomes
/// dirty again for each of its runs, so a larger share would only lengthen the backlog.
pub(super) const JOBS_PER_ADMISSION: u64 = 10;
/// A flush also ends once its new tasks hold this many closure nodes, which take about as long.
pub(super) const MAX_BATCH_NODE_COUNT: usize = 50_000;
/// The most closure nodes, and stored blobs, that are remembered while jobs wait for admission. It
/// is above the size of the largest rebuild that the design allows.
pub(super) const MAX_CACHED_INPUT_COUNT: usize = 1 << 20;
