//! Shares the append queue between client addresses.
//!
//! Quotas need a verified signature, so they cannot stop forged or replayed submissions from
//! costing CPU. This bounds what one address has in progress, and so how long others wait behind it.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Weak};

use axum::body::Body;
use axum::http::StatusCode;
use futures::TryStreamExt;
use hearth_api::log::MAX_BODY_BYTES;
use hearth_io::HttpError;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::ingress::MAX_QUEUE_DELAY;

/// The request bytes that one address has in progress: about 12,000 records.
const MAX_ADDRESS_BYTES: u32 = 2 << 20;
/// A request counts for at most this, so that one large request does not block the address's other
/// requests.
const MAX_CHARGED_BYTES: u32 = MAX_ADDRESS_BYTES / 4;
/// The memory for the bodies that one address is still sending, or that wait for the queue.
const MAX_BUFFERED_BYTES: u32 = 64 << 20;
/// Only whole blocks count toward that limit, so it never refuses a builder's records.
const BUFFER_BLOCK_BYTES: u32 = 256 << 10;
/// Idle addresses are forgotten once there are this many, or twice as many as were last active.
const MIN_SWEEP_LENGTH: usize = 4096;

#[derive(Default)]
pub(super) struct AddressLimits {
    buffered_bytes: SemaphoreTable<MAX_BUFFERED_BYTES>,
    queued_bytes: SemaphoreTable<MAX_ADDRESS_BYTES>,
}

impl AddressLimits {
    /// Reads `body`, and only then reserves its share of the queue, after the earlier requests of
    /// `address`. So a slow request holds nothing but the memory of the bytes that it has sent.
    pub(super) async fn admit_body(
        &self,
        address: IpAddr,
        body: Body,
    ) -> Result<(Vec<u8>, Option<OwnedSemaphorePermit>), HttpError> {
        let mut stream = body.into_data_stream();
        let mut buffer = Vec::new();
        let mut memory_permits = Vec::new();
        while let Some(chunk) = stream.try_next().await.map_err(HttpError::bad_request)? {
            let size = buffer.len() + chunk.len();
            if size > MAX_BODY_BYTES {
                let message =
                    format!("the request body exceeds the limit of {MAX_BODY_BYTES} bytes");
                return Err(HttpError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
            }
            while memory_permits.len() < size / BUFFER_BLOCK_BYTES as usize {
                let semaphore = self.buffered_bytes.get_semaphore(address);
                memory_permits.push(
                    semaphore
                        .try_acquire_many_owned(BUFFER_BLOCK_BYTES)
                        .map_err(|_| {
                            HttpError::unavailable(format!(
                                "{address} has {MAX_BUFFERED_BYTES} bytes of unfinished requests"
                            ))
                        })?,
                );
            }
            buffer.extend_from_slice(&chunk);
        }
        let charge = MAX_CHARGED_BYTES.min(buffer.len() as u32);
        let permit = self
            .queued_bytes
            .get_semaphore(address)
            .acquire_many_owned(charge);
        let permit = tokio::time::timeout(MAX_QUEUE_DELAY, permit)
            .await
            .map_err(|_| {
                HttpError::overloaded(format!(
                    "{address} has {MAX_ADDRESS_BYTES} bytes of requests in progress"
                ))
            })?;
        Ok((buffer, permit.ok()))
    }
}

/// One semaphore of `PERMIT_COUNT` permits for each active address.
#[derive(Default)]
pub(super) struct SemaphoreTable<const PERMIT_COUNT: u32>(
    Mutex<(HashMap<IpAddr, Weak<Semaphore>>, usize)>,
);

impl<const PERMIT_COUNT: u32> SemaphoreTable<PERMIT_COUNT> {
    pub(super) fn get_semaphore(&self, address: IpAddr) -> Arc<Semaphore> {
        let address = hearth_io::get_host_prefix(address);
        let (semaphores, active_count) = &mut *self.0.lock();
        if semaphores.len() >= MIN_SWEEP_LENGTH.max(2 * *active_count) {
            semaphores.retain(|_, semaphore| semaphore.strong_count() > 0);
            *active_count = semaphores.len();
        }
        let slot = semaphores.entry(address).or_default();
        let semaphore = slot
            .upgrade()
            .unwrap_or_else(|| Arc::new(Semaphore::new(PERMIT_COUNT as usize)));
        *slot = Arc::downgrade(&semaphore);
        semaphore
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, StreamExt};

    use super::*;

    #[tokio::test]
    async fn unfinished_bodies_hold_only_the_memory_that_they_fill() {
        let limits = AddressLimits::default();
        let address = [192, 0, 2, 1].into();
        let start_request = |sent_size: usize| {
            let prefix = futures::stream::iter([std::io::Result::Ok(vec![0; sent_size])]);
            let body = Body::from_stream(prefix.chain(futures::stream::pending()));
            let mut request = Box::pin(limits.admit_body(address, body));
            assert!((&mut request).now_or_never().is_none());
            request
        };
        let send_request = |size: usize| {
            let result = limits
                .admit_body(address, vec![0; size].into())
                .now_or_never();
            result.unwrap().map(drop).map_err(|error| error.status)
        };
        let _slow_requests = [8 << 10; 100].map(start_request);
        assert_eq!(send_request(MAX_BODY_BYTES), Ok(()));
        assert_eq!(
            send_request(MAX_BODY_BYTES + 1),
            Err(StatusCode::PAYLOAD_TOO_LARGE)
        );
        let _large_requests = [MAX_BODY_BYTES; 4].map(start_request);
        assert_eq!(send_request(1 << 20), Err(StatusCode::SERVICE_UNAVAILABLE));
        assert_eq!(send_request(100 << 10), Ok(()));
    }

    #[tokio::test]
    async fn a_full_address_blocks_only_itself() {
        let limits = AddressLimits::default();
        let try_acquire = |address: &str| {
            limits
                .admit_body(address.parse().unwrap(), vec![0; 1 << 20].into())
                .now_or_never()
                .map(Result::unwrap)
        };
        let mut permits: Vec<_> = (1..=4)
            .map(|host| try_acquire(&format!("2001:db8::{host}")).unwrap())
            .collect();
        assert!(try_acquire("2001:db8::5").is_none());
        assert!(try_acquire("2001:db8:0:1::5").is_some() && try_acquire("192.0.2.1").is_some());
        permits.pop();
        assert!(try_acquire("2001:db8::5").is_some());
    }
}
