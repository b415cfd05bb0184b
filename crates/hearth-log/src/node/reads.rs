//! Separates the public reads by what depends on them, so that each kind can only delay itself.

use std::net::IpAddr;
use std::ops::Deref;
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::routing::MethodRouter;
use bytes::Bytes;
use hearth_io::HttpError;
use hearth_io::load::RequestQueue;
use hearth_state::{State, Store};
use parking_lot::RwLockReadGuard;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::fairness::SemaphoreTable;
use super::ingress::MAX_QUEUE_DELAY;
use super::{Node, NodeError};
use crate::{LogMachine, StoreError};

/// Each queue runs this many reads at once, or one for every four cores if that is more.
const MIN_CONCURRENCY: usize = 2;
/// The requests that one address has in one [`EntryQueue`].
const MAX_ADDRESS_READ_COUNT: u32 = 64;
const MAX_FULL_PAGE_COUNT: usize = 32;
/// The large responses of one route that wait for their readers.
const MAX_UNSENT_BYTES: u32 = 128 << 20;
const SMALL_RESPONSE_BYTES: u64 = 128 << 10;

/// Holds a permit until the response is sent.
pub(super) struct PageBody<T> {
    pub bytes: T,
    pub _permit: Option<OwnedSemaphorePermit>,
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for PageBody<T> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

/// Answers 429 in place of a large response while `route` has [`MAX_UNSENT_BYTES`] of those.
pub(super) fn limit_unsent_bytes<S: Clone + Send + Sync + 'static>(
    route: MethodRouter<S>,
) -> MethodRouter<S> {
    let budget = Arc::new(Semaphore::new(MAX_UNSENT_BYTES as usize));
    route.layer(axum::middleware::map_response(move |response| {
        charge_response(budget.clone(), response)
    }))
}

async fn charge_response(budget: Arc<Semaphore>, response: Response) -> Response {
    let size = response.body().size_hint().lower();
    if size <= SMALL_RESPONSE_BYTES {
        return response;
    }
    let Ok(permit) = budget.try_acquire_many_owned(size.min(MAX_UNSENT_BYTES.into()) as u32) else {
        let error = HttpError::overloaded("too many large responses wait for their readers");
        return ([(header::CACHE_CONTROL, "no-store")], error).into_response();
    };
    let (parts, body) = response.into_parts();
    match axum::body::to_bytes(body, usize::MAX).await {
        Ok(bytes) => {
            let body = Bytes::from_owner(PageBody {
                bytes,
                _permit: Some(permit),
            });
            Response::from_parts(parts, Body::from(body))
        }
        Err(error) => HttpError::internal(error).into_response(),
    }
}

/// A queue of which one address gets only a share.
pub(super) struct EntryQueue {
    pub requests: RequestQueue,
    addresses: SemaphoreTable<MAX_ADDRESS_READ_COUNT>,
}

impl EntryQueue {
    pub(super) async fn admit_address(
        &self,
        address: IpAddr,
    ) -> Result<OwnedSemaphorePermit, HttpError> {
        let permit = self.addresses.get_semaphore(address).acquire_owned();
        let permit = tokio::time::timeout(MAX_QUEUE_DELAY, permit).await;
        permit.ok().and_then(Result::ok).ok_or_else(|| {
            HttpError::overloaded(format!(
                "{address} has {MAX_ADDRESS_READ_COUNT} reads of entries in progress"
            ))
        })
    }
}

pub(super) struct ReadQueues {
    /// The newest entries, which the planner and the mirrors wait for.
    pub new_entries: EntryQueue,
    /// Longer pages that end at the newest entry.
    pub recent_entries: EntryQueue,
    /// Attestations of receipts and of new entries, which every build waits for.
    pub attestations: RequestQueue,
    /// Confirmations, which every refusal needs.
    pub confirmations: RequestQueue,
    /// Everything else.
    pub queries: RequestQueue,
    /// Held until a full page of entries is sent. Without a permit, a page is small.
    pub full_pages: Arc<Semaphore>,
}

impl ReadQueues {
    pub(super) fn new() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let create_queue = || RequestQueue::new(MIN_CONCURRENCY.max(core_count / 4));
        let create_entry_queue = || EntryQueue {
            requests: create_queue(),
            addresses: SemaphoreTable::default(),
        };
        Self {
            new_entries: create_entry_queue(),
            recent_entries: create_entry_queue(),
            attestations: create_queue(),
            confirmations: create_queue(),
            queries: create_queue(),
            full_pages: Arc::new(Semaphore::new(MAX_FULL_PAGE_COUNT)),
        }
    }
}

impl Node {
    /// The applier waits for the guard, so a read holds it only for one short step.
    pub(super) fn lock_state(&self) -> impl Deref<Target = State<impl Store>> {
        RwLockReadGuard::map(self.machine.read(), LogMachine::get_state)
    }

    pub(super) async fn run_read<T: Send + 'static>(
        self: &Arc<Self>,
        queue: &RequestQueue,
        read: impl FnOnce(&Self) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, NodeError> {
        // The permit outlives a request that its client abandons.
        let permit = queue.admit_request().await?;
        self.run_blocking(move |node| (read(node), permit).0).await
    }

    pub(super) async fn run_query<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Self) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, NodeError> {
        self.run_read(&self.reads.queries, read).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_crowd_at_one_address_delays_no_other_address_and_no_shorter_page() {
        let queues = ReadQueues::new();
        let try_admit = |queue: &EntryQueue, host| {
            futures::FutureExt::now_or_never(queue.admit_address([192, 0, 2, host].into()))
        };
        let permits = [1; 100].map(|host| try_admit(&queues.recent_entries, host));
        assert_eq!(permits.iter().flatten().count(), 64);
        assert!(try_admit(&queues.recent_entries, 2).is_some());
        assert!(try_admit(&queues.new_entries, 1).is_some());
    }

    #[tokio::test]
    async fn a_large_response_holds_its_budget_until_it_is_sent() {
        let budget = Arc::new(Semaphore::new(1 << 20));
        let respond = |size| charge_response(budget.clone(), vec![0u8; size].into_response());
        let unsent = respond(1 << 20).await;
        assert_eq!(respond(1 << 20).await.status(), 429);
        assert_eq!(respond(1 << 10).await.status(), 200);
        drop(unsent);
        assert_eq!(respond(1 << 20).await.status(), 200);
    }
}
