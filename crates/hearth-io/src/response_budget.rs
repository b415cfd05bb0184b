//! Bounds the memory of unsent responses, so that slow readers displace no fast one.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// Long-lived responses leave one part in this many to the others.
const RESERVE_DIVISOR: u64 = 8;
/// A connection gets copies of this size of an evictable body, so its buffer keeps no reference to it.
const CHUNK_BYTES: usize = 64 << 10;
/// The rate of a younger response is unknown, so it is not evicted.
const MIN_EVICTION_AGE: Duration = Duration::from_secs(1);

/// The part of a response that its connection has not taken. It is `None` after an eviction.
type EvictableBody = Mutex<Option<UnsentBody>>;

struct UnsentBody {
    bytes: Bytes,
    sent_count: usize,
    started_at: Instant,
    _permit: OwnedSemaphorePermit,
}

pub struct ResponseBudget {
    max_bytes: u64,
    /// One permit for each byte.
    permits: Arc<Semaphore>,
    evictable_bodies: Mutex<Vec<Weak<EvictableBody>>>,
}

impl ResponseBudget {
    pub fn new(max_bytes: u64) -> Self {
        Self {
            max_bytes,
            permits: Arc::new(Semaphore::new(max_bytes as usize)),
            evictable_bodies: Mutex::default(),
        }
    }

    pub fn get_max_bytes(&self) -> u64 {
        self.max_bytes
    }

    /// A response `is_long_lived` if its reader decides for how long it holds the `size` bytes.
    pub fn reserve_bytes(&self, size: u64, is_long_lived: bool) -> Option<OwnedSemaphorePermit> {
        let permit = self.permits.clone().try_acquire_many_owned(size as u32);
        let reserve_bytes = self.max_bytes / RESERVE_DIVISOR;
        permit
            .ok()
            .filter(|_| !is_long_lived || self.permits.available_permits() as u64 >= reserve_bytes)
    }

    /// Sends `bytes` from the reserve. If that is full, the slowest of its responses end early.
    pub fn create_evictable_response(&self, bytes: Bytes) -> Option<Response> {
        let size = bytes.len();
        let mut bodies = self.evictable_bodies.lock();
        bodies.retain(|body| body.strong_count() > 0);
        let _permit = loop {
            if let Some(permit) = self.reserve_bytes(size as u64, false) {
                break permit;
            }
            let is_possible = size as u64 <= self.max_bytes / RESERVE_DIVISOR;
            let slowest = find_slowest_body(&bodies).filter(|_| is_possible)?;
            slowest.lock().take();
        };
        let body = Arc::new(Mutex::new(Some(UnsentBody {
            bytes,
            sent_count: 0,
            started_at: Instant::now(),
            _permit,
        })));
        bodies.push(Arc::downgrade(&body));
        let chunks = (0..size.div_ceil(CHUNK_BYTES)).map(move |_| copy_next_chunk(&body));
        let headers = [
            (header::CONTENT_LENGTH, size.to_string()),
            (header::CONTENT_TYPE, "application/octet-stream".to_owned()),
        ];
        Some((headers, Body::from_stream(futures::stream::iter(chunks))).into_response())
    }
}

fn find_slowest_body(bodies: &[Weak<EvictableBody>]) -> Option<Arc<EvictableBody>> {
    let add_rate = |body: Arc<EvictableBody>| {
        let rate = body.lock().as_ref().and_then(|unsent| {
            let age = unsent.started_at.elapsed();
            (age >= MIN_EVICTION_AGE).then(|| unsent.sent_count as f64 / age.as_secs_f64())
        })?;
        Some((rate, body))
    };
    let candidates = bodies.iter().filter_map(Weak::upgrade).filter_map(add_rate);
    let (_, slowest) = candidates.min_by(|left, right| left.0.total_cmp(&right.0))?;
    Some(slowest)
}

fn copy_next_chunk(body: &EvictableBody) -> io::Result<Bytes> {
    let mut body = body.lock();
    let unsent = body
        .as_mut()
        .ok_or_else(|| io::Error::other("the response was evicted for a faster reader"))?;
    let start = unsent.sent_count;
    unsent.sent_count = unsent.bytes.len().min(start + CHUNK_BYTES);
    Ok(Bytes::copy_from_slice(
        &unsent.bytes[start..unsent.sent_count],
    ))
}

#[cfg(test)]
mod tests {
    use axum::body::to_bytes;
    use futures::StreamExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn new_response_evicts_only_the_slowest_one_in_the_reserve() {
        let bytes = Bytes::from_iter((0..3 * CHUNK_BYTES + 1).map(|index| (index % 251) as u8));
        let size = bytes.len() as u64;
        let budget = ResponseBudget::new(2 * RESERVE_DIVISOR * size);
        let permits = Vec::from_iter(std::iter::from_fn(|| budget.reserve_bytes(size, true)));
        assert_eq!(permits.len(), 14);
        let create_body = || {
            let response = budget.create_evictable_response(bytes.clone());
            response.map(Response::into_body)
        };
        let mut faster = create_body().unwrap().into_data_stream();
        let slower = create_body().unwrap();
        faster.next().await.unwrap().unwrap();
        assert!(create_body().is_none(), "both responses are too young");
        tokio::time::advance(MIN_EVICTION_AGE).await;
        let oversized = Bytes::from(bytes.repeat(3));
        assert!(budget.create_evictable_response(oversized).is_none());
        let newest = to_bytes(create_body().unwrap(), usize::MAX).await;
        assert_eq!(newest.unwrap(), bytes);
        assert!(to_bytes(slower, usize::MAX).await.is_err());
        let remainder = to_bytes(Body::from_stream(faster), usize::MAX).await;
        assert_eq!(remainder.unwrap(), bytes[CHUNK_BYTES..]);
        assert!(budget.reserve_bytes(2 * size, false).is_some());
    }
}
