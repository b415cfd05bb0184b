//! Presents the [`Store`] to openraft.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogState, RaftLogReader};

use crate::store::Store;
use crate::types::{RaftEntry, RaftLogId, RaftTypes, RaftVote};

#[derive(Clone)]
pub(crate) struct RaftStore {
    pub store: Arc<Store>,
    /// openraft replays the log up to this index before it starts.
    pub committed_index: u64,
}

fn resolve_range(range: &impl RangeBounds<u64>) -> Range<u64> {
    let start = match range.start_bound() {
        Bound::Included(start) => *start,
        Bound::Excluded(start) => start.saturating_add(1),
        Bound::Unbounded => 0,
    };
    let end = match range.end_bound() {
        Bound::Included(end) => end.saturating_add(1),
        Bound::Excluded(end) => *end,
        Bound::Unbounded => u64::MAX,
    };
    start..end
}

impl RaftLogReader<RaftTypes> for RaftStore {
    /// openraft collects this stream, so [`crate::commit_file`] keeps `range` short.
    async fn entries_stream<R>(
        &mut self,
        range: R,
    ) -> impl Stream<Item = io::Result<RaftEntry>> + Send
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let batches = stream::try_unfold(
            (self.store.clone(), resolve_range(&range)),
            |(store, range)| async move {
                let entries = store.read_entries(range.start, range.end).await?;
                let next_index = entries.last().map(|entry| entry.position.index + 1);
                let batch = stream::iter(entries).map(RaftEntry::try_from);
                io::Result::Ok(next_index.map(|start| (batch, (store, start..range.end))))
            },
        );
        batches.try_flatten().boxed()
    }

    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<RaftEntry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        self.entries_stream(resolve_range(&range))
            .await
            .try_collect()
            .await
    }

    async fn limited_get_log_entries(
        &mut self,
        start: u64,
        end: u64,
    ) -> io::Result<Vec<RaftEntry>> {
        self.store
            .read_entries(start, end)
            .await?
            .into_iter()
            .map(RaftEntry::try_from)
            .collect()
    }

    async fn read_vote(&mut self) -> io::Result<Option<RaftVote>> {
        Ok(Some(self.store.lock_state().vote_file.vote.into()))
    }
}

impl RaftLogStorage<RaftTypes> for RaftStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<RaftTypes>> {
        Ok(LogState {
            last_purged_log_id: None,
            last_log_id: Some(self.store.lock_state().positions.last.into()),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &RaftVote) -> io::Result<()> {
        self.store.save_vote((*vote).into()).await
    }

    async fn read_committed(&mut self) -> io::Result<Option<RaftLogId>> {
        Ok(self
            .store
            .lock_state()
            .positions
            .get(self.committed_index)
            .map(Into::into))
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<RaftTypes>) -> io::Result<()>
    where
        I: IntoIterator<Item = RaftEntry> + Send,
        I::IntoIter: Send,
    {
        let entries = entries.into_iter().map(Into::into).collect();
        self.store.append(
            entries,
            Box::new(move |result| callback.io_completed(result)),
        )
    }

    async fn truncate_after(&mut self, last_log_id: Option<RaftLogId>) -> io::Result<()> {
        let last = last_log_id
            .ok_or_else(|| io::Error::other("the leader has a different genesis entry"))?;
        self.store.truncate_after(last.index).await
    }

    async fn purge(&mut self, log_id: RaftLogId) -> io::Result<()> {
        Err(io::Error::other(format!(
            "refusing to purge the log up to {log_id}: it is the source of truth"
        )))
    }
}
