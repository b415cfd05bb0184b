//! The rows of a store at one moment, for a copy to another node.

use std::sync::Arc;

use crate::merge::{Row, RowIterator, merge_rows};
use crate::run::Run;
use crate::{RowKey, StoreError};

/// A key and its value.
pub type LiveRow = (RowKey, Vec<u8>);

/// Later writes do not change it. It keeps the files of merged runs open, and so on the disk.
pub struct RowView {
    /// Sorted.
    pub(crate) recent_rows: Vec<Row>,
    pub(crate) runs: Vec<Arc<Run>>,
}

impl RowView {
    /// Returns the rows from `start` on, in the order of their keys.
    pub fn iterate_rows(&self, start: RowKey) -> impl Iterator<Item = Result<LiveRow, StoreError>> {
        let index = self.recent_rows.partition_point(|(key, _)| *key < start);
        let recent_rows = self.recent_rows[index..].iter().cloned().map(Ok);
        let mut sources: Vec<RowIterator<'_>> = vec![Box::new(recent_rows)];
        sources.extend(self.runs.iter().map(|run| run.iterate_rows(start)));
        merge_rows(sources)
            .filter_map(|row| row.map(|(key, value)| Some((key, value?))).transpose())
    }

    pub fn count_run_bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.byte_count).sum()
    }
}
