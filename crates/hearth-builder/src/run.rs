//! One assignment, from the check of its inputs to its result.

use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use hearth_api::closures::NodePool;
use hearth_api::scheduler::{Assignment, Build, RunPhase, RunResult};
use hearth_core::{ActionId, BlobId};
use hearth_executor::LocalBuildFailure;
use hearth_io::CancellationToken;
use hearth_sandbox::HostError;
use hearth_transfer::{FetchError, VolunteerFetcher};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::Instant;

use crate::{BuildResult, Builder, Publisher};

/// A download is long if it has taken this long and still lacks that many bytes. A smaller one is slow
/// because of its sources, whose load another run would only raise.
const LONG_DOWNLOAD_DURATION: Duration = Duration::from_secs(10);
const LONG_DOWNLOAD_BYTES: u64 = 64 << 20;

/// Turns an assignment into a build result. The builder drops the future to cancel it.
pub trait Executor: Send + Sync + 'static {
    fn execute(&self, run: &Run) -> impl Future<Output = Result<BuildResult, RunError>> + Send;

    /// Returns the pool of closure nodes, if several builders run in this process.
    fn get_node_pool(&self) -> Option<NodePool> {
        None
    }
}

/// Why an executor has no result.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    #[error("input {0} is unavailable")]
    InputUnavailable(BlobId),
    /// The run would fail in the same way again on this machine.
    #[error("{0}")]
    LimitExceeded(String),
    /// The same, by a share of `max_disk_bytes` that no offer states.
    #[error("{0}")]
    QuotaExceeded(String),
    /// The action names an input that no machine can unpack. This one is signed, as a failure.
    #[error("input {0} is invalid: {1}")]
    InvalidInput(BlobId, String),
    #[error("{0}")]
    LocalInputFailed(String),
    #[error("{0:#}")]
    Host(anyhow::Error),
}

impl From<anyhow::Error> for RunError {
    fn from(error: anyhow::Error) -> Self {
        match error.downcast_ref() {
            Some(HostError::LimitExceeded { .. }) => Self::LimitExceeded(format!("{error:#}")),
            _ if error.is::<LocalBuildFailure>() => Self::LocalInputFailed(format!("{error:#}")),
            _ => Self::Host(error),
        }
    }
}

impl From<FetchError> for RunError {
    fn from(error: FetchError) -> Self {
        match error {
            FetchError::Unavailable { blob, .. } => Self::InputUnavailable(blob.id),
            FetchError::Destination {
                blob,
                source: hearth_blob::BlobError::InvalidNar(reason),
            } => Self::InvalidInput(blob.id, reason),
            other => Self::Host(other.into()),
        }
    }
}

impl From<std::io::Error> for RunError {
    fn from(error: std::io::Error) -> Self {
        Self::Host(error.into())
    }
}

/// Holds the start of a run's build. It is `None` while the run waits for a slot or for its inputs.
/// The second field is the run's phase while it waits for another run.
#[derive(Clone, Default)]
pub(crate) struct BuildClock(watch::Sender<Option<Instant>>, Arc<Mutex<Option<RunPhase>>>);

impl BuildClock {
    /// Returns the run's phase and its build time in milliseconds.
    pub(crate) fn read_progress(&self) -> (RunPhase, u64) {
        match *self.0.borrow() {
            Some(started_at) => (RunPhase::Building, started_at.elapsed().as_millis() as u64),
            None => (self.1.lock().unwrap_or(RunPhase::Fetching), 0),
        }
    }

    /// Completes when the build time reaches `timeout`.
    async fn wait_for_timeout(&self, timeout: Duration) {
        let mut start_times = self.0.subscribe();
        loop {
            let remaining = start_times
                .borrow_and_update()
                .map_or(Duration::MAX, |started_at| {
                    timeout.saturating_sub(started_at.elapsed())
                });
            if tokio::time::timeout(remaining, start_times.changed())
                .await
                .is_err()
            {
                return;
            }
        }
    }
}

pub struct Run {
    /// Computed by this builder from the assignment.
    pub action: ActionId,
    pub assignment: Assignment,
    pub publisher: Publisher,
    /// Cancelled when the run ends for any reason. Blocking work must watch it.
    pub cancel: CancellationToken,
    pub(crate) builder: Builder,
    pub(crate) clock: BuildClock,
    /// Whether the failure of a local input is signed as that of the action.
    pub(crate) is_final: bool,
    /// Whether the job is run until two of its runs have equal outputs.
    pub(crate) confirms_outputs: bool,
    slot: Mutex<Option<OwnedSemaphorePermit>>,
}

impl Drop for Run {
    fn drop(&mut self) {
        self.cancel.cancel();
    }
}

impl Run {
    pub(crate) fn new(builder: Builder, assignment: Assignment) -> Self {
        Self {
            action: assignment.task.build.compute_action_id(),
            assignment,
            publisher: builder.get_publisher(),
            cancel: CancellationToken::new(),
            builder,
            clock: BuildClock::default(),
            is_final: false,
            confirms_outputs: false,
            slot: Mutex::default(),
        }
    }

    /// Runs `fetch` outside the lease. The build time starts when it ends.
    pub async fn run_fetch_phase<T>(&self, fetch: impl Future<Output = T>) -> T {
        self.clock.0.send_replace(None);
        let result = fetch.await;
        self.clock.0.send_replace(Some(Instant::now()));
        result
    }

    /// Runs `wait` within the fetch phase. Polls report `phase` meanwhile.
    pub(crate) async fn run_wait_phase<T>(
        &self,
        phase: RunPhase,
        wait: impl Future<Output = T>,
    ) -> T {
        let mut wait = pin!(wait);
        if let std::task::Poll::Ready(result) = futures::poll!(&mut wait) {
            return result;
        }
        *self.clock.1.lock() = Some(phase);
        let result = wait.await;
        *self.clock.1.lock() = None;
        result
    }

    /// Runs `download` within the fetch phase. If it is long, the run frees its slot, and waits for
    /// one again afterwards.
    pub(crate) async fn run_download<T>(
        &self,
        download: impl Future<Output = Result<T, RunError>>,
        count_missing_bytes: impl Fn() -> u64,
    ) -> Result<T, RunError> {
        let mut download = pin!(download);
        let wait_until_long = async {
            loop {
                tokio::time::sleep(LONG_DOWNLOAD_DURATION).await;
                if count_missing_bytes() >= LONG_DOWNLOAD_BYTES
                    && let Ok(permit) = self.builder.long_downloads.try_acquire()
                {
                    return permit;
                }
            }
        };
        let permit = tokio::select! {
            biased;
            result = &mut download => return result,
            permit = wait_until_long => permit,
        };
        self.run_without_slot(async {
            let _permit = permit;
            download.await
        })
        .await
    }

    /// Frees the run's slot unless `wait` is ready at once, and waits for one again afterwards. A run
    /// holds its input quota while it waits for a slot, so it must hold no slot while it waits for quota.
    pub(crate) async fn run_without_slot<T>(
        &self,
        wait: impl Future<Output = Result<T, RunError>>,
    ) -> Result<T, RunError> {
        let mut wait = pin!(wait);
        if let std::task::Poll::Ready(result) = futures::poll!(&mut wait) {
            return result;
        }
        let slots = self.slot.lock().take().map(|slot| slot.semaphore().clone());
        let result = wait.await?;
        if let Some(slots) = slots {
            self.acquire_slot(slots).await;
        }
        Ok(result)
    }

    async fn acquire_slot(&self, slots: Arc<Semaphore>) {
        let slot = slots.acquire_owned().await.ok();
        *self.slot.lock() = slot;
    }

    pub fn get_fetcher(&self) -> &VolunteerFetcher {
        &self.builder.fetcher
    }

    /// Waits for a slot, executes the run, and starts to publish its build result.
    pub(crate) async fn complete(
        self,
        executor: &impl Executor,
        slots: Arc<Semaphore>,
    ) -> RunResult {
        let action = self.action;
        let Build { recipe, level, .. } = &self.assignment.task.build;
        let execute = async {
            let platform = &self.builder.options.platform;
            if recipe.platform != *platform {
                return Err(anyhow::anyhow!(
                    "the recipe is for {}, and this machine is {platform}",
                    recipe.platform
                )
                .into());
            }
            self.run_fetch_phase(self.acquire_slot(slots)).await;
            // A recipe that exposes a bug must not stop every builder that is drawn for it.
            let result = AssertUnwindSafe(executor.execute(&self))
                .catch_unwind()
                .await;
            result.unwrap_or_else(|_| Err(anyhow::anyhow!("the executor panicked").into()))
        };
        let timeout = Duration::from_millis(self.assignment.timeout_ms);
        let result = tokio::select! {
            result = execute => result,
            () = self.cancel.cancelled() => return RunResult::Cancelled,
            () = self.clock.wait_for_timeout(timeout) => {
                Err(RunError::LimitExceeded(format!("the build exceeded its timeout of {timeout:?}")))
            }
        };
        drop(self.slot.lock().take());
        let result = result.or_else(|error| match error {
            RunError::LocalInputFailed(_) if !self.is_final => Err(error),
            RunError::InvalidInput(..) | RunError::LocalInputFailed(_) => Ok(
                BuildResult::from_failure_log(format!("hearth: {error}\n").into()),
            ),
            error => Err(error),
        });
        match result {
            Ok(build_result) => {
                let outcome = build_result.outcome.clone();
                tracing::info!(%action, package = %recipe.name, ?outcome, "finished a run");
                self.publisher
                    .clone()
                    .start_publishing(action, *level, build_result)
                    .await;
                RunResult::Completed(outcome)
            }
            Err(error) => {
                tracing::warn!(%action, package = %recipe.name, %error, "abandoned a run");
                match error {
                    RunError::InputUnavailable(blob) => {
                        self.builder.log.request_charter_refresh();
                        RunResult::InputUnavailable(blob)
                    }
                    RunError::LimitExceeded(reason) => RunResult::LimitExceeded(reason),
                    RunError::QuotaExceeded(reason) => RunResult::from_quota_error(&reason),
                    RunError::LocalInputFailed(reason) => RunResult::LocalInputFailed(reason),
                    other => RunResult::HostError(other.to_string()),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::builder::tests::{create_assignment, create_builder};

    /// Fetches and builds for the given numbers of seconds, or panics without them.
    struct MockExecutor(Option<[u64; 2]>);

    impl Executor for MockExecutor {
        async fn execute(&self, run: &Run) -> Result<BuildResult, RunError> {
            let seconds = self.0;
            let [fetch_duration, build_duration] =
                hearth_transfer::run_blocking(move || seconds.unwrap().map(Duration::from_secs))
                    .await;
            run.run_fetch_phase(tokio::time::sleep(fetch_duration))
                .await;
            tokio::time::sleep(build_duration).await;
            Ok(BuildResult::from_failure_log(Vec::new()))
        }
    }

    /// Returns the result and the build time of a run whose timeout is 60 s.
    async fn complete_run(executor: MockExecutor) -> (RunResult, u64) {
        let run = Run::new(create_builder("", None), create_assignment(0));
        let clock = run.clock.clone();
        let result = run.complete(&executor, Arc::new(Semaphore::new(1))).await;
        (result, clock.read_progress().1)
    }

    /// Downloads for `download_seconds` while it lacks `missing_bytes`, and builds for 30 s.
    struct DownloadingExecutor {
        download_seconds: u64,
        missing_bytes: u64,
    }

    impl Executor for DownloadingExecutor {
        async fn execute(&self, run: &Run) -> Result<BuildResult, RunError> {
            let download = tokio::time::sleep(Duration::from_secs(self.download_seconds)).map(Ok);
            run.run_fetch_phase(run.run_download(download, || self.missing_bytes))
                .await?;
            tokio::time::sleep(Duration::from_secs(30)).await;
            Err(RunError::LimitExceeded(String::new()))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_download_holds_no_slot_and_builds_never_exceed_the_slots() {
        for (downloads, missing_bytes, expected) in [
            ([100, 0, 0], LONG_DOWNLOAD_BYTES, ([130, 40, 70], 2)),
            ([25, 0, 0], LONG_DOWNLOAD_BYTES, ([100, 40, 70], 2)),
            ([103, 95, 0], LONG_DOWNLOAD_BYTES, ([195, 135, 165], 2)),
            ([100, 0, 0], LONG_DOWNLOAD_BYTES - 1, ([130, 160, 190], 1)),
        ] {
            let builder = create_builder("", None);
            let slots = Arc::new(Semaphore::new(1));
            let start = Instant::now();
            let time_run = async |download_seconds| {
                let executor = DownloadingExecutor {
                    download_seconds,
                    missing_bytes,
                };
                let run = Run::new(builder.clone(), create_assignment(0));
                run.complete(&executor, slots.clone()).await;
                start.elapsed().as_secs()
            };
            let count_slots =
                tokio::time::sleep(Duration::from_secs(24)).map(|()| builder.count_offered_slots());
            let (end_times, slot_count) = tokio::join!(
                futures::future::join_all(downloads.map(time_run)),
                count_slots
            );
            assert_eq!((&end_times[..], slot_count), (&expected.0[..], expected.1));
            assert_eq!(builder.count_offered_slots(), 1);
        }
    }

    /// Takes the whole input quota, and then downloads for that many seconds.
    struct QuotaExecutor(&'static Semaphore, u64);

    impl Executor for QuotaExecutor {
        async fn execute(&self, run: &Run) -> Result<BuildResult, RunError> {
            let fetch = async {
                let _quota = run.run_without_slot(self.0.acquire().map(Ok)).await?;
                let download = tokio::time::sleep(Duration::from_secs(self.1)).map(Ok);
                run.run_download(download, || LONG_DOWNLOAD_BYTES).await
            };
            run.run_fetch_phase(fetch).await?;
            Err(RunError::LimitExceeded(String::new()))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn runs_that_share_slots_and_input_quota_all_finish() {
        static QUOTA: Semaphore = Semaphore::const_new(1);
        for slot_count in 1..4 {
            let builder = create_builder("", None);
            let slots = Arc::new(Semaphore::new(slot_count));
            let complete_run = async |seconds| {
                let run = Run::new(builder.clone(), create_assignment(0));
                run.complete(&QuotaExecutor(&QUOTA, seconds), slots.clone())
                    .await
            };
            let runs = futures::future::join_all([14, 3, 40, 0, 25].map(complete_run));
            tokio::time::timeout(Duration::from_secs(83), runs)
                .await
                .unwrap();
        }
    }

    #[tokio::test]
    async fn panic_of_an_executor_is_a_host_error() {
        let (result, _) = complete_run(MockExecutor(None)).await;
        assert_eq!(result, RunResult::HostError("the executor panicked".into()));
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_build_counts_toward_the_timeout_and_the_duration() {
        let slow_fetch = complete_run(MockExecutor(Some([500, 59]))).await;
        assert!(
            matches!(slow_fetch, (RunResult::Completed(_), 59_000)),
            "{slow_fetch:?}"
        );
        let slow_build = complete_run(MockExecutor(Some([0, 61]))).await;
        assert!(
            matches!(slow_build, (RunResult::LimitExceeded(_), 60_000)),
            "{slow_build:?}"
        );
    }
}
