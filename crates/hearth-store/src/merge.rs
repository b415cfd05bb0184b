//! Merges sorted sequences of rows.

use crate::{RowKey, StoreError};

/// A value of `None` is a tombstone: it hides the key's row in every older source.
pub(crate) type Row = (RowKey, Option<Vec<u8>>);
/// Rows in the order of their keys.
pub(crate) type RowIterator<'a> = Box<dyn Iterator<Item = Result<Row, StoreError>> + 'a>;

/// Returns each key once, with its row in the first of `sources` that has one.
pub(crate) fn merge_rows(sources: Vec<RowIterator<'_>>) -> RowIterator<'_> {
    let mut sources = Vec::from_iter(sources.into_iter().map(Iterator::peekable));
    Box::new(std::iter::from_fn(move || {
        // An error has no key, and so precedes every row.
        let (_, index) = sources
            .iter_mut()
            .enumerate()
            .filter_map(|(index, source)| {
                Some((source.peek()?.as_ref().ok().map(|row| &row.0), index))
            })
            .min()?;
        let row = sources[index].next()?;
        if let Ok((key, _)) = &row {
            for source in &mut sources[index + 1..] {
                source.next_if(|older| matches!(older, Ok((older_key, _)) if older_key == key));
            }
        }
        Some(row)
    }))
}
