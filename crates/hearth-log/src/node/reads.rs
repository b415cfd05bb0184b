//! Separates the public reads by what depends on them, so that each kind can only delay itself.

use std::ops::Deref;
use std::sync::Arc;

use hearth_io::load::RequestQueue;
use hearth_state::{State, Store};
use parking_lot::RwLockReadGuard;
use tokio::sync::Semaphore;

use super::{Node, NodeError};
use crate::{LogMachine, StoreError};

/// Each queue runs this many reads at once, or one for every four cores if that is more.
const MIN_CONCURRENCY: usize = 2;
const MAX_FULL_PAGE_COUNT: usize = 32;

pub(super) struct ReadQueues {
    /// The newest entries, which the planner and the mirrors wait for.
    pub new_entries: RequestQueue,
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
        Self {
            new_entries: create_queue(),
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
