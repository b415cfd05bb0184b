//! Finds the upstream servers whose evidence lags behind another's, so that a cache never hides a
//! release or a yank that it could serve. It compares the servers' checkpoints, and needs no clock.

use std::collections::HashMap;
use std::time::Duration;

use futures::future::join_all;
use hearth_core::Charter;
use hearth_evidence::{EVIDENCE_DIRECTORY, Snapshot};
use hearth_io::wire::check_status;
use hearth_io::{HttpClient, HttpUrl, Redirects};
use tokio::time::Instant;

pub(super) const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// The start of a head that holds its checkpoint, with about a hundred signatures.
const HEAD_PREFIX_BYTES: usize = 16 << 10;
/// Covers one failed probe, and the 4 s between the cosignatures of an idle log.
const MAX_LAG_SECONDS: u64 = 15;

/// The Unix times at which the servers' checkpoints were cosigned.
pub(super) struct Freshness {
    /// The time in the last answer of each server.
    times: HashMap<HttpUrl, u64>,
    advanced_at: Instant,
    /// The last answer of a current server. It is `None` while no server has had evidence.
    answered_at: Option<Instant>,
}

impl Freshness {
    pub(super) fn new() -> Self {
        Self {
            times: HashMap::new(),
            advanced_at: Instant::now(),
            answered_at: None,
        }
    }

    /// `answers` came from some of `urls`, which are all of the cache's servers.
    pub(super) fn record_probes(&mut self, urls: &[HttpUrl], answers: Vec<(HttpUrl, u64)>) {
        self.times.retain(|url, _| urls.contains(url));
        for (url, time) in &answers {
            if self.times.insert(url.clone(), *time) != Some(*time) {
                self.advanced_at = Instant::now();
            }
        }
        if answers.iter().any(|(url, _)| self.is_current(url)) {
            self.answered_at = Some(Instant::now());
        }
    }

    /// Whether no server, reachable or not, has shown much newer evidence than the one at `url`.
    pub(super) fn is_current(&self, url: &HttpUrl) -> bool {
        let time = self.times.get(url).copied().unwrap_or(0);
        let max_time = time.saturating_add(MAX_LAG_SECONDS);
        self.times
            .values()
            .all(|&other_time| other_time <= max_time)
    }

    /// Returns the time since a current server last answered. It is zero if the servers have only blobs.
    pub(super) fn get_silence(&self) -> Duration {
        self.answered_at
            .map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Returns the time since any server's checkpoint was last new.
    pub(super) fn get_checkpoint_age(&self) -> Duration {
        self.advanced_at.elapsed()
    }
}

/// Returns those of `urls` that answer with a cosigned checkpoint, each with its time. Without
/// `charter`, the servers are the administrator's choice, and their signatures are not verified.
pub(super) async fn probe_servers(
    http: &HttpClient,
    urls: &[HttpUrl],
    charter: Option<&Charter>,
) -> Vec<(HttpUrl, u64)> {
    let probe_server = async |url: &HttpUrl| {
        let request = http
            .get(url.join(&format!("/{EVIDENCE_DIRECTORY}/head")))
            .redirects(Redirects::SameOrigin)
            .header("range", format!("bytes=0-{}", HEAD_PREFIX_BYTES - 1))
            .timeout(PROBE_TIMEOUT);
        let mut response = check_status(request.send().await.ok()?).await.ok()?;
        let mut prefix = Vec::new();
        while prefix.len() < HEAD_PREFIX_BYTES
            && let Some(chunk) = response.chunk().await.ok()?
        {
            prefix.extend_from_slice(&chunk);
        }
        Some((url.clone(), Snapshot::read_cosigned_time(&prefix, charter)?))
    };
    let answers = join_all(Vec::from_iter(urls.iter().map(probe_server))).await;
    answers.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_lagging_server_is_not_used_even_while_the_newer_ones_are_down() {
        let urls: [HttpUrl; 3] =
            ["http://a", "http://b", "http://c"].map(|url| url.parse().unwrap());
        let mut freshness = Freshness::new();
        for (times, expected, expected_age_seconds) in [
            ([Some(100), Some(104), None], [true, true, false], 0),
            ([Some(100), Some(116), Some(116)], [false, true, true], 0),
            ([Some(100), None, Some(120)], [false, true, true], 0),
            ([Some(100), None, None], [false, true, true], 5),
            ([None, None, None], [false, true, true], 10),
            // The replicas have corrected their clocks.
            ([Some(50), Some(50), Some(50)], [true, true, true], 0),
        ] {
            tokio::time::advance(PROBE_INTERVAL).await;
            let answers = urls.iter().zip(times);
            freshness.record_probes(
                &urls,
                answers
                    .filter_map(|(url, time)| Some((url.clone(), time?)))
                    .collect(),
            );
            assert_eq!(
                urls.each_ref().map(|url| freshness.is_current(url)),
                expected,
                "{times:?}"
            );
            assert_eq!(
                freshness.get_checkpoint_age().as_secs(),
                expected_age_seconds
            );
        }
    }
}
