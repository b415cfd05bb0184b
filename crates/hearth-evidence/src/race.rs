//! Sends one request to untrusted sources, bypassing any that fails or stalls.
//!
//! A slow source is raced, but only the response that will finish first is read to its end. Otherwise a
//! crowd would multiply the load of the mirrors by their number as soon as they are slow.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use hearth_api::mirror::DEFERRED_STATUS;
use hearth_io::{HttpClient, RequestError, Retry, RetryPolicy, SourceLocation};
use tokio::time::{Instant, sleep_until};

use crate::ReadError;
use crate::files::{BufferBudget, ByteCounter};
use crate::rate::{BASE_TIMEOUT, RateMonitor, Sample};
use crate::source::{Request, send_request};

/// After each such interval without progress, the number of sources being asked doubles.
const HEDGE_INTERVAL: Duration = Duration::from_millis(250);
/// How often progress is sampled, which is the precision of [`HEDGE_INTERVAL`].
const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
/// The bytes in one hedge interval that count as progress: 256 KiB/s.
const MIN_PROGRESS_BYTES: u64 = 64 << 10;
/// A response that trails another is cancelled at this size, doubled for each earlier cancellation of
/// its source. So a source that leads every race with invalid bytes is overtaken in the end.
const MAX_DUPLICATE_BYTES: u64 = 32 << 10;
/// A cancellation suspends hedges for this long, doubled likewise, unless all sources fall silent.
const FIRST_HEDGE_PAUSE: Duration = Duration::from_secs(4);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_DOUBLING_COUNT: u32 = 12;
/// Replaces [`BASE_TIMEOUT`] once another source has given valid evidence that may suffice.
const SHORT_TIMEOUT: Duration = Duration::from_secs(3);
/// For a transient failure, while no source has refused. With [`BASE_TIMEOUT`], a refusal still comes
/// within 30 s. The user's network timeout replaces this one.
const RETRY_POLICY: RetryPolicy = RetryPolicy {
    first_delay: Duration::from_millis(100),
    max_delay: Duration::from_secs(1),
    timeout: Duration::from_secs(13),
};
/// Without a network timeout, only a source that answers is asked again, and only this often.
const MAX_RETRY_COUNT: usize = 4;
/// For how long mirrors may defer a request, unless the user has set a network timeout. The attempts after
/// it cannot be deferred, so a deferral costs only time.
const DEFERRAL_TIMEOUT: Duration = Duration::from_secs(120);
const MIN_DEFERRAL_DELAY: Duration = Duration::from_secs(1);
/// The user learns of a deferral once it has lasted this long.
const DEFERRAL_WARNING_DELAY: Duration = Duration::from_secs(5);
/// The most sources that are asked at once.
const MAX_ACTIVE_SOURCE_COUNT: usize = 32;
/// A source is slow if its unfinished request is this many times as old as one that has finished.
/// Under overload all requests are slow, and a late one rarely overtakes by this much.
const SLOW_SOURCE_FACTOR: u32 = 2;

/// A request in flight.
struct Attempt {
    source_index: usize,
    started_at: Instant,
    is_slow: bool,
    rate: RateMonitor,
    received_bytes: ByteCounter,
    /// `received_bytes` at the start of the hedge interval.
    interval_start_byte_count: u64,
    /// `received_bytes` at the latest sample, and when the latest response of the race began.
    sampled_byte_count: u64,
    comparison_start_byte_count: u64,
    is_cancelled: bool,
    is_deferrable: bool,
    abort: futures::future::AbortHandle,
}

/// How far one response has come.
#[derive(Debug, Clone, Copy)]
struct ResponseProgress {
    byte_count: u64,
    /// The part of `byte_count` that arrived in an interval that is equal for all responses.
    recent_byte_count: u64,
    /// Unknown without a declared length, and for a static host, which sends many responses.
    remaining_byte_count: Option<u64>,
}

impl ResponseProgress {
    fn new(sample: Sample, start_byte_count: u64) -> Self {
        let remaining_byte_count = sample.declared_byte_count.checked_sub(sample.byte_count);
        Self {
            byte_count: sample.byte_count,
            recent_byte_count: sample.byte_count - start_byte_count,
            remaining_byte_count: remaining_byte_count
                .filter(|count| *count > 0 && sample.response_count == 0),
        }
    }

    /// Returns whether `other` has more bytes and will finish sooner. If a length is unknown, only the
    /// rates count.
    fn trails(self, other: Self) -> bool {
        let remaining_counts = self.remaining_byte_count.zip(other.remaining_byte_count);
        let (own_count, other_count) = remaining_counts.unwrap_or((1, 1));
        other.byte_count > self.byte_count
            && other_count as f64 * (self.recent_byte_count as f64)
                < own_count as f64 * other.recent_byte_count as f64
    }
}

type AttemptResult<R> = (usize, Result<<R as Request>::Response, ReadError>);

/// Sends one request to the sources in order, to more of them at once while none makes progress.
pub(crate) struct Race<'a, R: Request> {
    http: &'a HttpClient,
    sources: Vec<&'a SourceLocation>,
    request: Arc<R>,
    /// The sources that have not been asked, or whose responses were cancelled.
    waiting_indexes: VecDeque<usize>,
    /// The sources that have deferred the request, each with the time of its next attempt.
    deferrals: Vec<(usize, Instant)>,
    /// No attempt is deferrable from this time on.
    deferral_deadline: Instant,
    /// `None` once the user has been warned.
    warning_time: Option<Instant>,
    cancellation_counts: Vec<u32>,
    hedges_resume_at: Instant,
    /// Whether the caller compares the responses, so that none is a duplicate.
    needs_all_responses: bool,
    /// When any source last sent a byte.
    received_at: Instant,
    /// The state of each source, and its failure count. Empty once any has given a negative answer.
    retries: Vec<(Retry, usize)>,
    /// The number of sources to ask at once.
    concurrency: usize,
    /// When `concurrency` doubles, unless a source makes progress before.
    hedge_time: Instant,
    base_timeout: Duration,
    /// When the caller got the previous response.
    returned_at: Instant,
    attempts: Vec<Attempt>,
    buffers: BufferBudget,
    responses: FuturesUnordered<BoxFuture<'a, AttemptResult<R>>>,
}

impl<'a, R: Request> Race<'a, R> {
    pub(crate) fn new(http: &'a HttpClient, sources: Vec<&'a SourceLocation>, request: R) -> Self {
        let policy = RetryPolicy {
            timeout: http.get_network_timeout().unwrap_or(RETRY_POLICY.timeout),
            ..RETRY_POLICY
        };
        let deferral_timeout = if request.is_deferrable() {
            http.get_network_timeout().unwrap_or(DEFERRAL_TIMEOUT)
        } else {
            Duration::ZERO
        };
        Self {
            http,
            deferrals: Vec::new(),
            deferral_deadline: Instant::now() + deferral_timeout,
            warning_time: Some(Instant::now() + DEFERRAL_WARNING_DELAY),
            retries: sources.iter().map(|_| (policy.start(), 0)).collect(),
            waiting_indexes: (0..sources.len()).collect(),
            cancellation_counts: vec![0; sources.len()],
            hedges_resume_at: Instant::now(),
            needs_all_responses: false,
            received_at: Instant::now(),
            sources,
            request: Arc::new(request),
            concurrency: 1,
            hedge_time: Instant::now(),
            base_timeout: BASE_TIMEOUT,
            returned_at: Instant::now(),
            attempts: Vec::new(),
            buffers: BufferBudget::default(),
            responses: FuturesUnordered::new(),
        }
    }

    /// Returns the next response or failure, or `None` once every source has given its last one.
    pub(crate) async fn receive_response(
        &mut self,
    ) -> Option<(&'a SourceLocation, Result<R::Response, ReadError>)> {
        self.start_hedge_interval();
        // No source was read while the caller verified the previous response.
        for attempt in &mut self.attempts {
            attempt.rate.exclude_time(self.returned_at.elapsed());
        }
        loop {
            self.resume_deferred_sources();
            while self.attempts.len() < self.concurrency
                && let Some(source_index) = self.waiting_indexes.pop_front()
            {
                self.start_attempt(source_index, Duration::ZERO);
            }
            if self.attempts.is_empty() && !self.deferrals.is_empty() {
                self.wait_for_deferrals().await;
                continue;
            }
            let (source_index, result) = tokio::select! {
                biased;
                response = self.responses.next() => response?,
                () = sleep_until(self.hedge_time.min(Instant::now() + SAMPLE_INTERVAL)) => {
                    self.check_progress();
                    continue;
                }
            };
            let attempt = self.finish_attempt(source_index, result.is_ok());
            if attempt.as_ref().is_some_and(|attempt| attempt.is_cancelled) {
                self.waiting_indexes.push_back(source_index);
                continue;
            }
            if let Err(ReadError::Request(RequestError::Status(error))) = &result
                && error.status == DEFERRED_STATUS
                && attempt.is_some_and(|attempt| attempt.is_deferrable)
            {
                self.defer_source(source_index, error.retry_after.unwrap_or_default());
                continue;
            }
            self.hedges_resume_at = Instant::now();
            self.returned_at = Instant::now();
            let source = self.sources[source_index];
            match &result {
                Err(ReadError::Lookup(_)) => {
                    self.retries.clear();
                    self.deferral_deadline = Instant::now();
                    self.concurrency = MAX_ACTIVE_SOURCE_COUNT;
                }
                // A single failure is not reported.
                Err(error) if self.retry_source(source_index, error) == Some(1) => continue,
                _ => {}
            }
            return Some((source, result));
        }
    }

    fn defer_source(&mut self, source_index: usize, delay: Duration) {
        // Clients that were deferred together do not return together.
        let delay = delay
            .max(MIN_DEFERRAL_DELAY)
            .mul_f64(rand::random_range(1.0..1.25));
        self.deferrals.push((source_index, Instant::now() + delay));
    }

    /// Asks the deferring sources that are due. While a response arrives, they wait for a hedge.
    fn resume_deferred_sources(&mut self) {
        let now = Instant::now();
        let is_due = |(_, time): &mut (usize, Instant)| self.deferral_deadline.min(*time) <= now;
        for (source_index, _) in self.deferrals.extract_if(.., is_due) {
            self.waiting_indexes.push_back(source_index);
            if let Some((retry, _)) = self.retries.get_mut(source_index) {
                retry.record_progress();
            }
        }
    }

    /// Sleeps until the first of `deferrals` is due.
    async fn wait_for_deferrals(&mut self) {
        let times = self.deferrals.iter().map(|(_, time)| *time);
        let resume_time = times.fold(self.deferral_deadline, Instant::min);
        if self
            .warning_time
            .take_if(|time| *time <= resume_time)
            .is_some()
        {
            tracing::warn!("other installs fill the link of every source; waiting");
        }
        sleep_until(resume_time).await;
        self.concurrency = 1;
        self.start_hedge_interval();
    }

    /// Asks the source again if `error` justifies that, and then returns the number of that retry.
    fn retry_source(&mut self, source_index: usize, error: &ReadError) -> Option<usize> {
        let url = self.sources[source_index].get_url()?;
        let (retry, retry_count) = self.retries.get_mut(source_index)?;
        let has_answered = matches!(error, ReadError::Request(RequestError::Status(_)));
        if self.http.get_network_timeout().is_none()
            && (!has_answered || *retry_count == MAX_RETRY_COUNT)
        {
            return None;
        }
        let delay = retry.get_next_delay(error)?;
        *retry_count += 1;
        let retry_count = *retry_count;
        self.http.discard_connections(url);
        // The retry does not take the slot of a source that has not been asked.
        self.concurrency = (self.concurrency + 1).min(MAX_ACTIVE_SOURCE_COUNT);
        self.start_attempt(source_index, delay);
        Some(retry_count)
    }

    fn start_attempt(&mut self, source_index: usize, delay: Duration) {
        let received_bytes = self.buffers.create_counter();
        let started_at = Instant::now() + delay;
        let is_deferrable = started_at < self.deferral_deadline;
        let response = send_request(
            self.sources[source_index],
            self.http,
            self.request.clone(),
            received_bytes.clone(),
            is_deferrable,
        );
        let (response, abort) = futures::future::abortable(async move {
            if !delay.is_zero() {
                sleep_until(started_at).await;
            }
            response.await
        });
        let response =
            response.map(move |result| (source_index, result.unwrap_or(Err(ReadError::TimedOut))));
        self.responses.push(response.boxed());
        self.attempts.push(Attempt {
            source_index,
            started_at,
            is_slow: false,
            rate: RateMonitor::new(started_at),
            received_bytes,
            interval_start_byte_count: 0,
            sampled_byte_count: 0,
            comparison_start_byte_count: 0,
            is_cancelled: false,
            is_deferrable,
            abort,
        });
    }

    fn finish_attempt(&mut self, source_index: usize, has_response: bool) -> Option<Attempt> {
        let is_finished = |attempt: &mut Attempt| attempt.source_index == source_index;
        let finished = self.attempts.extract_if(.., is_finished).next()?;
        if has_response {
            let max_age = (finished.started_at.elapsed() * SLOW_SOURCE_FACTOR).max(HEDGE_INTERVAL);
            for attempt in &mut self.attempts {
                attempt.is_slow |= attempt.started_at.elapsed() >= max_age;
            }
        }
        Some(finished)
    }

    pub(crate) fn list_slow_sources(&self) -> Vec<SourceLocation> {
        self.attempts
            .iter()
            .filter(|attempt| attempt.is_slow)
            .map(|attempt| self.sources[attempt.source_index].clone())
            .collect()
    }

    fn check_progress(&mut self) {
        let mut has_progress = false;
        for attempt in &mut self.attempts {
            let sample = attempt.received_bytes.get_sample();
            has_progress |=
                sample.byte_count - attempt.interval_start_byte_count >= MIN_PROGRESS_BYTES;
            // Reads of a directory are not counted, and cannot be cancelled.
            let is_remote = matches!(self.sources[attempt.source_index], SourceLocation::Http(_));
            if is_remote
                && attempt.started_at <= Instant::now()
                && attempt
                    .rate
                    .check_timeout(sample, self.base_timeout, Instant::now())
            {
                attempt.abort.abort();
            }
        }
        if !self.needs_all_responses {
            self.cancel_trailing_attempts();
        }
        let is_paused =
            Instant::now() < self.hedges_resume_at && self.received_at.elapsed() < SILENCE_TIMEOUT;
        if has_progress || is_paused {
            self.start_hedge_interval();
        } else if self.hedge_time <= Instant::now() {
            self.http.report_stall();
            self.concurrency = (2 * self.concurrency).min(MAX_ACTIVE_SOURCE_COUNT);
            self.start_hedge_interval();
        }
    }

    fn cancel_trailing_attempts(&mut self) {
        let samples = Vec::from_iter(
            self.attempts
                .iter()
                .map(|attempt| attempt.received_bytes.get_sample()),
        );
        let has_new_response = self
            .attempts
            .iter()
            .zip(&samples)
            .any(|(attempt, sample)| attempt.sampled_byte_count == 0 && sample.byte_count > 0);
        let mut responses = Vec::new();
        for (attempt, sample) in self.attempts.iter_mut().zip(samples) {
            if has_new_response {
                attempt.comparison_start_byte_count = attempt.sampled_byte_count;
            }
            if std::mem::replace(&mut attempt.sampled_byte_count, sample.byte_count)
                < sample.byte_count
            {
                self.received_at = Instant::now();
            }
            responses.push(ResponseProgress::new(
                sample,
                attempt.comparison_start_byte_count,
            ));
        }
        let mut remaining_count = self.attempts.len();
        for (attempt, response) in self.attempts.iter_mut().zip(&responses) {
            let doubling_count = &mut self.cancellation_counts[attempt.source_index];
            if response.byte_count >= MAX_DUPLICATE_BYTES << *doubling_count
                && responses.iter().any(|other| response.trails(*other))
            {
                attempt.is_cancelled = true;
                attempt.abort.abort();
                remaining_count -= 1;
                self.concurrency = remaining_count;
                self.hedges_resume_at = Instant::now() + FIRST_HEDGE_PAUSE * (1 << *doubling_count);
                *doubling_count = (*doubling_count + 1).min(MAX_DOUBLING_COUNT);
            }
        }
    }

    fn start_hedge_interval(&mut self) {
        self.hedge_time = Instant::now() + HEDGE_INTERVAL;
        for attempt in &mut self.attempts {
            attempt.interval_start_byte_count = attempt.received_bytes.get_sample().byte_count;
        }
    }

    /// For a client that already holds an answer, and looks for a better one. With `is_required` it
    /// cannot use its answer, and so waits for a busy source as long as for the first one.
    pub(crate) fn ask_all_sources(&mut self, is_required: bool) {
        self.concurrency = MAX_ACTIVE_SOURCE_COUNT;
        if !is_required {
            self.retries.clear();
            self.deferral_deadline = Instant::now();
            self.base_timeout = SHORT_TIMEOUT;
            self.needs_all_responses = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SearchRequest;

    fn create_request() -> SearchRequest {
        SearchRequest {
            channel: "stable".parse().unwrap(),
            release_sequence: None,
            platform: hearth_core::Platform::get_host(),
            text: String::new(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn failure_of_one_source_does_not_restart_the_timeouts_of_the_others() {
        let listeners = [(); 3].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let sources = listeners.each_ref().map(|listener| {
            SourceLocation::parse(&format!("http://{}", listener.local_addr().unwrap()))
        });
        let http = hearth_io::build_client(&Default::default()).unwrap();
        let mut race = Race::new(&http, sources.iter().collect(), create_request());
        let started_at = Instant::now();
        while let Some((_, result)) = race.receive_response().await {
            assert!(matches!(result, Err(ReadError::TimedOut)));
        }
        assert_eq!(started_at.elapsed().as_secs(), 8);
    }

    #[test]
    fn a_slow_leader_of_unknown_length_cancels_no_faster_response() {
        let create_progress = |byte_count, recent_count, declared_byte_count, response_count| {
            let sample = Sample {
                byte_count,
                declared_byte_count,
                response_count,
                is_responsive: false,
            };
            ResponseProgress::new(sample, byte_count - recent_count)
        };
        let challenger = create_progress(50_000, 50_000, 1_500_000, 0);
        for (recent_count, declared_count, response_count, expected) in [
            (5_000, 0, 0, false),
            (5_000, 2_001_000, 30, false),
            (5_000, 9_000_000, 0, false),
            (5_000, 2_001_000, 0, true),
            (60_000, 0, 0, true),
        ] {
            let leader = create_progress(2_000_000, recent_count, declared_count, response_count);
            assert_eq!(challenger.trails(leader), expected, "{leader:?}");
        }
    }

    #[test]
    fn only_a_source_that_is_overtaken_by_far_is_slow() {
        let http = hearth_io::build_client(&Default::default()).unwrap();
        let sources = ["stalled", "busy", "winner"].map(SourceLocation::parse);
        let mut race = Race::new(&http, sources.iter().collect(), create_request());
        for (index, age_seconds) in [60, 30, 20].into_iter().enumerate() {
            race.start_attempt(index, Duration::ZERO);
            race.attempts[index].started_at -= Duration::from_secs(age_seconds);
        }
        race.finish_attempt(2, true);
        assert_eq!(race.list_slow_sources(), sources[..1]);
    }
}
