//! Continues an unpacking that failed or was killed, from the tree that it left.
//!
//! The archive of that tree starts as the blob does. Each frame is hashed and written again, so neither
//! a power loss nor another program can have changed the result.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hearth_blob::{BlobError, FRAME_BYTES, FrameBuffer, FrameIndex, NarReader, TreeReader};
use hearth_io::remove_tree;

use crate::fetcher::Engine;
use crate::frame_reader::BlobContext;
use crate::sink::Sink;
use crate::tasks::Workload;
use crate::transfer::Transfer;
use crate::{FetchError, run_blocking};

/// The tree that is being written.
const PARTIAL_EXTENSION: &str = "partial";
/// An earlier tree, until its frames have been copied.
const RESUMED_EXTENSION: &str = "resumed";

/// Returns the name of the [`crate::Destination::Resumable`] that a file `name` is kept for.
pub fn find_resumable_name(name: &str) -> Option<&str> {
    let (stem, extension) = name.rsplit_once('.')?;
    [PARTIAL_EXTENSION, RESUMED_EXTENSION]
        .contains(&extension)
        .then_some(stem)
}

pub(crate) fn get_partial_path(destination: &Path) -> PathBuf {
    destination.with_added_extension(PARTIAL_EXTENSION)
}

/// Frees the partial path of `destination`. Returns the path of the earlier tree, if there is one.
fn move_earlier_tree(destination: &Path) -> io::Result<Option<PathBuf>> {
    let partial_path = get_partial_path(destination);
    let resumed_path = destination.with_added_extension(RESUMED_EXTENSION);
    if resumed_path.symlink_metadata().is_ok() {
        // An interrupted copy has no more frames than its original.
        remove_tree(&partial_path)?;
    } else if partial_path.symlink_metadata().is_ok() {
        fs_err::rename(partial_path, &resumed_path)?;
    } else {
        return Ok(None);
    }
    Ok(Some(resumed_path))
}

/// Writes the intact frames of an earlier fetch to `sink`, and returns their count. It is below the
/// blob's frame count.
pub(crate) async fn resume_blob<S: Sink>(
    engine: &Arc<Engine>,
    context: &Arc<BlobContext>,
    sink: S,
) -> Result<(S, usize), FetchError> {
    let blob = context.blob;
    let wrap_error = |source: BlobError| FetchError::Destination { blob, source };
    let Some((destination, copy_sink)) = sink.clone_resumable() else {
        return Ok((sink, 0));
    };
    let earlier_path = Workload::Compute
        .run(move || move_earlier_tree(&destination))
        .await;
    let Some(earlier_path) = earlier_path.map_err(|error| wrap_error(error.into()))? else {
        return Ok((sink, 0));
    };
    // The last frame is the shortest, and comes with the hashes of the others.
    let frame_count = context.get_frame_count();
    let mut transfer = Transfer::new(
        engine.clone(),
        context.clone(),
        frame_count - 1..frame_count,
    );
    engine.exclude_from_progress(&transfer.fetch_frame().await?);
    let copy = match context.get_any_index() {
        Some(index) => copy_frames(engine, earlier_path.clone(), index, copy_sink).await,
        // The source ignores ranges.
        None => None,
    };
    Workload::Blocking
        .run(move || remove_tree(&earlier_path))
        .await
        .map_err(|error| wrap_error(error.into()))?;
    Ok(copy.unwrap_or((sink, 0)))
}

/// Copies frames from the tree at `path` up to the first invalid one, and returns their count. Returns
/// `None` if the fetch must start again, as when the disk lacks the space for two copies.
async fn copy_frames<S: Sink>(
    engine: &Engine,
    path: PathBuf,
    index: Arc<FrameIndex>,
    mut sink: S,
) -> Option<(S, usize)> {
    let tree = run_blocking(move || TreeReader::open(&path).map(Arc::new))
        .await
        .ok()?;
    let last_index = index.get_frame_count() - 1;
    for frame_index in 0..last_index {
        let tree = tree.clone();
        let index = index.clone();
        let read = move || {
            let start = (frame_index * FRAME_BYTES) as u64;
            let mut nar = FrameBuffer::with_capacity(FRAME_BYTES);
            tree.read_range(start..start + FRAME_BYTES as u64, &mut nar)?;
            index.verify_nar(frame_index, nar)
        };
        let Ok(frame) = Workload::Compute.run(read).await else {
            return Some((sink, frame_index));
        };
        let write = move || sink.write_frame(&frame).map(|()| sink);
        let Ok(next_sink) = Workload::Compute.run(write).await else {
            // The failed sink has removed its tree.
            engine.subtract_progress(frame_index * FRAME_BYTES);
            return None;
        };
        sink = next_sink;
        engine.record_progress(FRAME_BYTES);
    }
    Some((sink, last_index))
}
