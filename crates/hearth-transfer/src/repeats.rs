//! Uses a blob's repeated frames as the delta base of its other frames.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use hearth_blob::{MAX_REPEATED_FRAME_COUNT, PartialNar};

use crate::FetchError;
use crate::delta::BaseState;
use crate::fetcher::Engine;
use crate::frame_reader::BlobContext;
use crate::progress::MIN_CONCURRENCY;
use crate::stream::RequestContext;
use crate::transfer::Transfer;

/// A response header with the comma-separated indexes of the frames that the blob repeats.
pub const REPEATS_HEADER: &str = "hearth-repeats";

/// Returns `None` unless `text` lists up to [`MAX_REPEATED_FRAME_COUNT`] increasing indexes that
/// are below `frame_count`.
pub(crate) fn parse_repeats(text: &str, frame_count: usize) -> Option<Vec<usize>> {
    let indexes: Vec<usize> = text
        .split(',')
        .take(MAX_REPEATED_FRAME_COUNT + 1)
        .map(|part| part.parse().ok().filter(|&index| index < frame_count))
        .collect::<Option<_>>()?;
    (indexes.len() <= MAX_REPEATED_FRAME_COUNT && indexes.is_sorted_by(|left, right| left < right))
        .then_some(indexes)
}

/// Downloads the frames `frame_indexes`, and makes them the base of `context`.
pub(crate) async fn fetch_repeated_frames(
    engine: &Arc<Engine>,
    context: &Arc<BlobContext>,
    frame_indexes: Vec<usize>,
) -> Result<(), FetchError> {
    let initial_counts = RequestContext::new(engine.clone(), context.blob).read_byte_counts();
    let fetch_frame = |index| async move {
        let mut transfer = Transfer::new(engine.clone(), context.clone(), index..index + 1);
        let frame = transfer.fetch_frame().await?;
        engine.exclude_from_progress(&frame);
        Ok::<_, FetchError>((index, frame.without_stored()))
    };
    let frames = futures::stream::iter(frame_indexes).map(fetch_frame);
    let nar = PartialNar {
        nar_size: context.blob.size,
        frames: frames
            .buffer_unordered(MIN_CONCURRENCY)
            .try_collect()
            .await?,
    };
    context.set_base(BaseState::from_frames(context.blob, nar, initial_counts));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn invalid_header_is_ignored() {
        assert_eq!(parse_repeats("0,7,99", 100), Some(vec![0, 7, 99]));
        let too_many = Vec::from_iter((0..65).map(|index| index.to_string())).join(",");
        for text in ["", "1,1", "2,1", "100", "-1", "1,", &too_many] {
            assert_eq!(parse_repeats(text, 100), None, "{text}");
        }
    }
}
