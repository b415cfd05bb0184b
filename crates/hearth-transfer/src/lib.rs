//! Moves blobs over HTTP: the [`Fetcher`], the [`Uploader`] and the [`server`] routes.
//!
//! No source is trusted. A blob's id and size come from the caller, and no byte reaches a
//! destination before it is authenticated against them.

mod authorization;
mod batch;
mod buffering;
mod cache_order;
mod chunk;
mod congestion;
mod delta;
mod error;
mod fetcher;
mod frame_reader;
mod planner;
mod progress;
mod ranking;
mod repeats;
mod resume;
mod segments;
mod sink;
mod source;
mod stream;
mod tasks;
mod transfer;
mod trickle;
mod upload;
mod volunteers;
mod watchdog;

pub mod peers;
pub mod server;

pub use authorization::UploadAuthorization;
pub use batch::{BATCH_PATH, MAX_BATCH_LENGTH, format_batch_query};
pub use cache_order::{
    CacheIdentity, CacheOrder, MAX_CACHE_ATTEMPT_COUNT, MAX_CACHE_REQUEST_COUNT, PlacementKey,
    compute_fill_probability,
};
pub use chunk::{ChunkRequest, ChunkResponse, Encoding};
pub use delta::{BASE_HEADER, DeltaBase, MIN_DELTA_BLOB_BYTES};
pub use error::{Failure, FetchError, SourceFailure};
pub use fetcher::{FetchOptions, Fetcher};
pub use ranking::SourceReport;
pub use repeats::REPEATS_HEADER;
pub use resume::find_resumable_name;
pub use sink::Destination;
pub use source::{COPY_COUNT, Source, SourceRole, rank_mirrors};
pub use tasks::{DISK_QUEUE, WaitCounter, run_blocking, run_disk_step};
pub use upload::{Content, UploadError, Uploader};
pub use volunteers::{
    CACHE_DECLINE_DURATION, CACHE_HOLD_DURATION, CacheRequestKind, PlacedJob, ReaderRole,
    VolunteerFetcher, VolunteerList, parse_delta_base,
};
