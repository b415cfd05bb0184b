//! Tells a stalling mirror from congested mirrors, for [`crate::FetchOptions::is_background`].
//!
//! Both deliver slowly. A request that is hedged or abandoned wastes the bytes that it was sent, which
//! pays only if another mirror is faster. So a slow request stays until a probe shows one.
//!
//! The common measure is the *packet time*: how long a source takes for [`PACKET_BYTES`]. It is
//! defined for a silent request and for a probe of one byte too.

use std::sync::Arc;
use std::time::Duration;

use hearth_blob::get_blob_path;
use reqwest::{StatusCode, header};
use tokio::time::{Instant, timeout};

use crate::ranking::SourceState;
use crate::stream::RequestContext;

/// The header of RFC 9218, and its values for a cache's fills and for other background tasks.
pub(crate) const PRIORITY_HEADER: &str = "priority";
pub(crate) const FILL_PRIORITY: &str = "u=5";
pub(crate) const BACKGROUND_PRIORITY: &str = "u=7";
pub(crate) const PACKET_BYTES: u64 = 1460;
/// A request ends at this packet time even if no mirror is faster.
pub(crate) const MAX_PACKET_TIME: Duration = Duration::from_secs(60);
/// A mirror is faster than a request if its packet time is this many times shorter.
const MIN_SPEEDUP: u32 = 4;
/// For how long a sample can show that a mirror is faster.
const FAST_SAMPLE_LIFETIME: Duration = Duration::from_millis(1500);
/// A mirror that was not faster is probed again within this multiple of a probe's duration, which bounds
/// the cost of probes.
const PROBE_COST_FACTOR: u32 = 64;
/// A probe asks for what its transfer receives in this time, or for one byte if that is below a packet.
const PROBE_DURATION: Duration = Duration::from_millis(250);
/// A transfer has received at least this multiple of what its probe asks for.
const MIN_TRANSFER_FACTOR: u64 = 16;
const FAILED_PROBE_INTERVAL: Duration = Duration::from_secs(3);
const MAX_PROBE_BYTES: u64 = 16 << 10;

pub(crate) fn compute_packet_time(byte_count: u64, elapsed: Duration) -> Duration {
    elapsed.mul_f64(PACKET_BYTES as f64 / byte_count.max(PACKET_BYTES) as f64)
}

/// Measures the packet time of a running transfer.
#[derive(Debug, Clone, Copy)]
pub(crate) struct PacketTimer {
    started_at: Instant,
    byte_count: u64,
    previous_time: Duration,
}

impl Default for PacketTimer {
    fn default() -> Self {
        Self {
            started_at: Instant::now(),
            byte_count: 0,
            previous_time: Duration::ZERO,
        }
    }
}

impl PacketTimer {
    pub(crate) fn record_chunk(&mut self, size: u64) {
        self.byte_count += size;
        if self.byte_count >= PACKET_BYTES {
            *self = Self {
                previous_time: compute_packet_time(self.byte_count, self.started_at.elapsed()),
                ..Self::default()
            };
        }
    }

    pub(crate) fn get_packet_time(&self) -> Duration {
        self.previous_time.max(self.started_at.elapsed())
    }
}

/// The latest packet time of one source.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) enum PacketSample {
    #[default]
    Unknown,
    Probing,
    /// The probe got no answer, or 429.
    Failed(Instant),
    Measured {
        packet_time: Duration,
        measured_at: Instant,
        /// For how long it shows that the source is not faster. It is random, so that a fleet does not
        /// move to an idle mirror all at once.
        lifetime: Duration,
    },
}

impl PacketSample {
    pub(crate) fn new(byte_count: u64, elapsed: Duration) -> Self {
        let packet_time = compute_packet_time(byte_count, elapsed);
        let probe_duration = packet_time.max(elapsed.min(PROBE_DURATION));
        let lifetime = (probe_duration * PROBE_COST_FACTOR).min(MAX_PACKET_TIME);
        Self::Measured {
            packet_time,
            measured_at: Instant::now(),
            lifetime: FAST_SAMPLE_LIFETIME + lifetime.mul_f64(rand::random()),
        }
    }
}

impl RequestContext {
    /// Returns whether `source` is known to be faster than this transfer. Starts a probe if that is unknown.
    pub(crate) fn is_slower_than(&self, source: &Arc<SourceState>) -> bool {
        if source.is_paused() {
            return false;
        }
        let own_time = self.get_packet_time();
        let sample = &mut source.health.lock().packet_sample;
        match *sample {
            PacketSample::Failed(time) if time.elapsed() < FAILED_PROBE_INTERVAL => return false,
            PacketSample::Unknown | PacketSample::Failed(_) => {}
            PacketSample::Probing => return false,
            PacketSample::Measured {
                packet_time,
                measured_at,
                lifetime,
            } => {
                let is_faster = packet_time * MIN_SPEEDUP < own_time;
                let lifetime = if is_faster {
                    FAST_SAMPLE_LIFETIME
                } else {
                    lifetime
                };
                if measured_at.elapsed() < lifetime {
                    return is_faster;
                }
            }
        }
        *sample = PacketSample::Probing;
        let context = self.clone();
        let source = source.clone();
        tokio::spawn(async move {
            let started_at = Instant::now();
            let probe = probe_source(&context, &source);
            let sample = match timeout(MAX_PACKET_TIME, probe).await {
                Ok(Some(byte_count)) => PacketSample::new(byte_count, started_at.elapsed()),
                _ => PacketSample::Failed(Instant::now()),
            };
            source.health.lock().packet_sample = sample;
        });
        false
    }

    /// Returns whether no mirror, not even the transfer's own, is known to be faster than it.
    pub(crate) fn are_mirrors_congested(&self) -> bool {
        let sources = self.engine.get_sources();
        let mirrors = sources.states.iter().filter(|state| state.is_mirror());
        self.get_packet_time() < MAX_PACKET_TIME
            && mirrors.filter(|state| self.is_slower_than(state)).count() == 0
    }
}

/// [`fetch_prefix`] of a size that follows the rate of the transfer.
async fn probe_source(context: &RequestContext, source: &SourceState) -> Option<u64> {
    let packet_count = PROBE_DURATION.div_duration_f64(context.get_packet_time()) as u64;
    let size = packet_count
        .saturating_mul(PACKET_BYTES)
        .min(context.read_byte_counts().transfer_bytes / MIN_TRANSFER_FACTOR)
        .clamp(1, MAX_PROBE_BYTES);
    fetch_prefix(context, source, size).await
}

/// Requests `size` bytes of the blob of `context`, and returns the bytes received. Any status but 429 is an answer.
pub(crate) async fn fetch_prefix(
    context: &RequestContext,
    source: &SourceState,
    size: u64,
) -> Option<u64> {
    let blob = context.blob;
    let url = source.get_location().get_url()?;
    let request = context
        .create_blob_request(blob, &url.join(&get_blob_path(blob.id)))
        .header(header::RANGE, format!("bytes=0-{}", size - 1));
    let started_at = Instant::now();
    let mut response = context.add_priority(request).send().await.ok()?;
    source.check_overload(&response).ok()?;
    let latency = started_at.elapsed();
    source.health.lock().speed.record_latency(latency);
    let mut byte_count = 0;
    while response.status() == StatusCode::PARTIAL_CONTENT
        && byte_count < size
        && let Some(chunk) = response.chunk().await.ok()?
    {
        byte_count += chunk.len() as u64;
    }
    Some(byte_count)
}
