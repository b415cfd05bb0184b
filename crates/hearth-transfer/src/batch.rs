//! Many single-frame blobs in one request.
//!
//! `GET /v1/blobs?<id>.<NAR size>,...` answers, for each blob in order, with a little-endian `u32`
//! length and that many stored bytes. A length of zero means that the blob is not included.

use std::fmt::Write;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{Buf, Bytes};
use hearth_blob::{
    BlobError, FRAME_BYTES, FrameIndex, VerifiedFrame, get_header_size, get_max_stored_size,
};
use hearth_core::BlobRef;
use tokio::time::Instant;

use crate::congestion::compute_packet_time;
use crate::fetcher::Engine;
use crate::planner::{Group, Job, Outcome};
use crate::progress::{Progress, ProgressCheck};
use crate::ranking::{BUSY_PAUSE, SourceLease, SourceList};
use crate::sink::{DestinationSink, Sink};
use crate::stream::{ByteStream, RequestContext};
use crate::tasks::Workload;
use crate::{Destination, Failure, FetchError, SourceRole};

pub const BATCH_PATH: &str = "/v1/blobs";
pub(crate) const BATCH_CONTENT_TYPE: &str = "application/vnd.hearth.blobs";
/// Keeps the URL within the 8 KiB that proxies allow by default.
pub const MAX_BATCH_LENGTH: usize = 96;
/// The most NAR bytes in a batch.
pub(crate) const MAX_BATCH_BYTES: u64 = 2 << 20;
pub(crate) const MAX_BATCHED_BLOB_BYTES: u64 = FRAME_BYTES as u64;
/// A batch from a congested mirror is interrupted at 29 kB/s or less, if deltas can replace more than the
/// bytes in flight.
const MIN_INTERRUPTED_PACKET_TIME: Duration = Duration::from_millis(50);
const MIN_INTERRUPTED_BYTES: u64 = 32 << 10;

pub fn format_batch_query(blobs: impl IntoIterator<Item = BlobRef>) -> String {
    let mut query = String::new();
    for blob in blobs {
        let id = blake3::Hash::from_bytes(blob.id.0).to_hex();
        let _ = write!(query, "{id}.{},", blob.size);
    }
    query.pop();
    query
}

/// Returns `None` if `query` is malformed or exceeds a limit.
pub(crate) fn parse_batch_query(query: &str) -> Option<Vec<BlobRef>> {
    let parse_blob = |text: &str| {
        let (id, size) = text.split_once('.')?;
        let size = size
            .parse()
            .ok()
            .filter(|&size| size <= MAX_BATCHED_BLOB_BYTES)?;
        Some(BlobRef {
            id: id.parse().ok()?,
            size,
        })
    };
    // A source's own query follows the list.
    let list = query.split('&').next()?;
    let blobs: Vec<_> = list
        .split(',')
        .take(MAX_BATCH_LENGTH + 1)
        .map(parse_blob)
        .collect::<Option<_>>()?;
    let total_size: u64 = blobs.iter().map(|blob| blob.size).sum();
    (blobs.len() <= MAX_BATCH_LENGTH && total_size <= MAX_BATCH_BYTES).then_some(blobs)
}

/// Asks one source for the jobs of `group`, and returns those that it did not deliver.
pub(crate) async fn fetch_batch(
    engine: Arc<Engine>,
    sources: Arc<SourceList>,
    lease: SourceLease,
    mut group: Group,
) -> Result<Outcome, FetchError> {
    if lease.state.is_paused() {
        tokio::time::sleep(BUSY_PAUSE).await;
    }
    // The single requests that follow a stalled batch need their share of the time to a refusal.
    let stall_timeout = engine.options.stall_timeout / 2;
    let context = RequestContext {
        stall_timeout,
        ..RequestContext::new(engine.clone(), group.jobs[0].blob).with_source(&lease.state)
    };
    let mut entries = Vec::with_capacity(group.jobs.len());
    let mut is_overtaken = false;
    let result = {
        let mut receive = pin!(receive_entries(
            context.clone(),
            &lease,
            &group.jobs,
            &mut entries
        ));
        let mut check = ProgressCheck::start(&context);
        loop {
            if let Ok(result) = tokio::time::timeout_at(check.deadline, &mut receive).await {
                // No healthy source was left to move to. Single requests race all of them at once.
                group.is_unbatched = result == Err(Failure::Slow);
                break result;
            }
            // Complete entries are kept, so giving up on a slow source loses almost nothing.
            let is_other = |index| index != lease.index && !group.asked_indexes.contains(&index);
            let has_better_source = || {
                if context.tolerates_congestion {
                    sources.states.iter().enumerate().any(|(index, state)| {
                        is_other(index) && state.is_mirror() && context.is_slower_than(state)
                    })
                } else {
                    sources.has_healthy_source(is_other)
                }
            };
            if check.advance(&context, 1) != Progress::Acceptable
                && lease.state.source.role != SourceRole::Cache
                && has_better_source()
            {
                is_overtaken = true;
                break Err(Failure::Slow);
            }
        }
    };
    let source = lease.state.clone();
    let refused_since = group.refused_since.take().unwrap_or_else(Instant::now);
    match result {
        // Single requests would only add to the load of a full source.
        Err(Failure::Busy)
            if group.asked_indexes.is_empty()
                && refused_since.elapsed() < engine.options.pending_window / 2 =>
        {
            group.refused_since = Some(refused_since);
        }
        Ok(()) if entries.len() < group.jobs.len() => group.is_unbatched = true,
        Ok(()) => group.asked_indexes.push(lease.index),
        // An ordinary file server. The same source may still serve the blobs singly.
        Err(Failure::Missing) => source.lacks_batches.store(true, Relaxed),
        Err(failure) => {
            if is_overtaken {
                source.record_overtaking()
            } else {
                source.record_failure(&failure)
            }
            group.asked_indexes.push(lease.index);
        }
    }
    drop(lease);
    let workload = if group
        .jobs
        .iter()
        .all(|job| matches!(job.destination, Destination::Discard))
    {
        Workload::from_size(group.jobs.iter().map(|job| job.blob.size).sum())
    } else {
        Workload::Compute
    };
    workload
        .run(move || {
            let mut entries = entries.into_iter();
            let mut finished_indexes = Vec::new();
            for job in std::mem::take(&mut group.jobs) {
                match entries.next().map(|stored| verify_entry(job.blob, stored)) {
                    Some(Ok(frame)) => {
                        engine.record_delivery(&source, &frame, frame.get_stored_size());
                        DestinationSink::Unopened(job.blob, job.destination)
                            .finish(&frame)
                            .map_err(|source| FetchError::Destination {
                                blob: job.blob,
                                source,
                            })?;
                        finished_indexes.push(job.index);
                    }
                    Some(Err(failure)) => {
                        source.record_failure(&failure);
                        group.jobs.push(job);
                    }
                    None => group.jobs.push(job),
                }
            }
            Ok(Outcome {
                finished_indexes,
                remaining: group,
            })
        })
        .await
}

/// Returns whether `jobs`, the rest of a batch, arrive sooner as deltas at this `packet_time`.
fn are_deltas_faster(jobs: &[Job], packet_time: Duration) -> bool {
    let total_size: u64 = jobs.iter().map(|job| job.blob.size).sum();
    let delta_jobs = jobs.iter().filter(|job| job.needs_delta_if_slow());
    let delta_size: u64 = delta_jobs.map(|job| job.blob.size).sum();
    packet_time >= MIN_INTERRUPTED_PACKET_TIME
        && delta_size >= MIN_INTERRUPTED_BYTES.max(total_size / 2)
}

/// Appends one entry for each job, or fewer if [`are_deltas_faster`]. `Missing` means that the source does not serve batches.
async fn receive_entries(
    context: RequestContext,
    lease: &SourceLease,
    jobs: &[Job],
    entries: &mut Vec<Bytes>,
) -> Result<(), Failure> {
    if lease.state.is_paused() {
        return Err(Failure::Busy);
    }
    let query = format_batch_query(jobs.iter().map(|job| job.blob));
    let url = lease
        .state
        .get_location()
        .get_url()
        .ok_or(Failure::Missing)?;
    let request = context
        .engine
        .http
        .get(url.join(&format!("{BATCH_PATH}?{query}")))
        .redirects(hearth_io::Redirects::SameOrigin);
    let request = jobs.iter().fold(request, |request, job| {
        request.headers(context.engine.get_blob_headers(job.blob))
    });
    let max_size = jobs
        .iter()
        .map(|job| 4 + get_max_stored_size(job.blob.size))
        .sum();
    let engine = context.engine.clone();
    let tolerates_congestion = context.tolerates_congestion;
    let requested_at = Instant::now();
    let response = context.send(&lease.state, request).await?;
    let content_type = response.headers().get(reqwest::header::CONTENT_TYPE);
    if !response.status().is_server_error()
        && content_type.is_none_or(|value| value != BATCH_CONTENT_TYPE)
    {
        return Err(Failure::Missing);
    }
    let mut stream = ByteStream::from_response(context, response, max_size)?;
    let started_at = Instant::now();
    for job in jobs {
        let size = stream.read_exact(4).await?.get_u32_le();
        if u64::from(size) > get_max_stored_size(job.blob.size) {
            return Err(Failure::Corrupt(format!("a batch entry has {size} bytes")));
        }
        // A copy of the exact size pins neither a frame buffer nor the connection's read buffer.
        entries.push(Bytes::copy_from_slice(
            &stream.read_exact(size as usize).await?,
        ));
        let packet_time = compute_packet_time(stream.offset, requested_at.elapsed());
        if tolerates_congestion && are_deltas_faster(&jobs[entries.len()..], packet_time) {
            break;
        }
    }
    engine.record_transfer(&lease.state, stream.offset as usize, started_at.elapsed());
    Ok(())
}

fn verify_entry(blob: BlobRef, stored: Bytes) -> Result<VerifiedFrame, Failure> {
    if stored.is_empty() {
        return Err(Failure::Missing);
    }
    let verify = || -> Result<_, BlobError> {
        FrameIndex::parse(blob, &stored)?
            .verify_frame(0, stored.slice(get_header_size(blob.size)..))
    };
    Ok(verify()?)
}
