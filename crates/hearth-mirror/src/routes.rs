//! The routes of [`hearth_api::mirror`] that report which blobs are stored and which are missing.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use axum::Router;
use axum::extract::{Query, RawQuery, State};
use axum::http::HeaderMap;
use axum::routing::{get, post};
use hearth_api::mirror::{
    AVAILABILITY_PATH, BLOB_STATES_PATH, BlobState, DISPUTES_PATH, HANDOVER_PATH,
    HANDOVER_WAIT_PATH, HAS_BLOBS_PATH, HandoverProgress, LOST_OUTPUTS_PATH, LostOutput,
    MAX_QUERIED_BLOB_COUNT, MAX_SYNCED_BLOB_COUNT, MISSING_BLOBS_PATH, MissingBlobsPage,
    MissingBlobsQuery, PRIMARY_BLOBS_PATH, RESTORATION_HEADER, RestorationNotice, SYNC_BLOBS_PATH,
    SyncRequest, UNCHECKED_FILES_QUERY, WITHIN_BUDGET_PATH,
};
use hearth_blob::MAX_BLOB_BYTES;
use hearth_core::{BlobId, PublicKey, Signed};
use hearth_io::{Borsh, HttpError};
use tokio::time::{Instant, timeout_at};

use crate::Mirror;
use crate::availability::get_availability;
use crate::disputes::get_disputes;
use crate::last_copy::{check_budget, check_primary_blobs};

const SYNC_WAIT: Duration = Duration::from_millis(200);

/// A long query yields its thread after this many ids.
const IDS_PER_STEP: usize = 500;
/// A query of up to this many ids does not wait behind longer ones.
const MAX_BRIEF_QUERY_LENGTH: usize = 64;

/// The routes that are never refused: a scheduler's signed requests, and lists that are in memory.
pub(crate) fn create_repair_router() -> Router<Arc<Mirror>> {
    Router::new()
        .route(SYNC_BLOBS_PATH, post(sync_blobs))
        .route(MISSING_BLOBS_PATH, get(list_missing_blobs))
        .route(LOST_OUTPUTS_PATH, get(list_lost_outputs))
        .route(HANDOVER_WAIT_PATH, get(check_handover_wait))
}

pub(crate) fn create_query_router() -> Router<Arc<Mirror>> {
    Router::new()
        .route(BLOB_STATES_PATH, post(get_blob_states))
        .route(
            &format!("{AVAILABILITY_PATH}/{{channel}}/{{sequence}}"),
            get(get_availability),
        )
        .route(
            &format!("{DISPUTES_PATH}/{{channel}}/{{sequence}}"),
            get(get_disputes),
        )
        .route(HAS_BLOBS_PATH, post(check_blobs))
        .route(PRIMARY_BLOBS_PATH, post(check_primary_blobs))
        .route(HANDOVER_PATH, get(get_handover_progress))
        .route(WITHIN_BUDGET_PATH, get(check_budget))
}

async fn get_handover_progress(
    State(mirror): State<Arc<Mirror>>,
) -> Result<Borsh<HandoverProgress>, HttpError> {
    let step = mirror.state_queries[0].run_step(&mirror, Mirror::read_handover_progress);
    step.await?.map(Borsh).map_err(HttpError::unavailable)
}

async fn check_handover_wait(State(mirror): State<Arc<Mirror>>) -> Borsh<bool> {
    let requests = &mirror.scan_requests;
    Borsh(!requests.awaited_urls.lock().is_empty() && !requests.has_silence_timed_out.load(SeqCst))
}

fn check_blob_count(count: usize, max_count: usize) -> Result<(), HttpError> {
    if count > max_count {
        return Err(HttpError::bad_request(format!(
            "{count} ids exceed the limit of {max_count}"
        )));
    }
    Ok(())
}

async fn get_blob_states(
    State(mirror): State<Arc<Mirror>>,
    RawQuery(query): RawQuery,
    Borsh(ids): Borsh<Vec<BlobId>>,
) -> Result<Borsh<Vec<BlobState>>, HttpError> {
    // It returns `None` for a file that cannot be checked.
    let get_state = |mirror: &Mirror, id| {
        // An upload may finish between the two reads, so this order never reports it as missing.
        io::Result::Ok(match (mirror.is_receiving(id), mirror.check_blob(id)) {
            (_, Ok(true)) => Some(BlobState::Stored),
            (_, Err(_)) if mirror.store.read_file_size(id)?.is_some() => None,
            (true, _) => Some(BlobState::Receiving),
            (false, _) => Some(BlobState::Missing),
        })
    };
    // A builder relies on `Stored`, and a handover on `Missing`.
    let counts_unchecked = query.as_deref() == Some(UNCHECKED_FILES_QUERY);
    let resolve_state = |result: io::Result<Option<BlobState>>| {
        if counts_unchecked {
            Ok(result
                .map_err(HttpError::unavailable)?
                .unwrap_or(BlobState::Stored))
        } else {
            Ok(result.ok().flatten().unwrap_or(BlobState::Missing))
        }
    };
    let Borsh(results) = query_blobs(&mirror, ids, get_state).await?;
    results
        .into_iter()
        .map(resolve_state)
        .collect::<Result<_, _>>()
        .map(Borsh)
}

/// Answers an anonymous query with the result of `get_state`, which blocks, for each of `ids`.
pub(crate) async fn query_blobs<T: Send + 'static>(
    mirror: &Arc<Mirror>,
    ids: Vec<BlobId>,
    get_state: fn(&Mirror, BlobId) -> T,
) -> Result<Borsh<Vec<T>>, HttpError> {
    check_blob_count(ids.len(), MAX_QUERIED_BLOB_COUNT)?;
    // A query of one step is limited by the queue of steps alone, so long ones cannot displace it.
    let _permits = if ids.len() > IDS_PER_STEP {
        Some(mirror.long_queries.admit_query(ids.len()).await?)
    } else {
        None
    };
    let queue = &mirror.state_queries[usize::from(ids.len() > MAX_BRIEF_QUERY_LENGTH)];
    let mut states = Vec::with_capacity(ids.len());
    for ids in ids.chunks(IDS_PER_STEP).map(<[_]>::to_vec) {
        let get_states =
            move |mirror: &Mirror| Vec::from_iter(ids.iter().map(|&id| get_state(mirror, id)));
        states.extend(queue.run_step(mirror, get_states).await?);
    }
    Ok(Borsh(states))
}

async fn check_blobs(
    mirror: State<Arc<Mirror>>,
    ids: Borsh<Vec<BlobId>>,
) -> Result<Borsh<Vec<bool>>, HttpError> {
    let Borsh(states) = get_blob_states(mirror, RawQuery(None), ids).await?;
    Ok(Borsh(
        states
            .iter()
            .map(|state| *state == BlobState::Stored)
            .collect(),
    ))
}

async fn sync_blobs(
    State(mirror): State<Arc<Mirror>>,
    Borsh(request): Borsh<Signed<SyncRequest>>,
) -> Result<Borsh<Vec<bool>>, HttpError> {
    let signer = request.signer;
    let blobs = &request.body.blobs;
    check_blob_count(blobs.len(), MAX_SYNCED_BLOB_COUNT)?;
    if !mirror
        .placement
        .read()
        .charter
        .services
        .schedulers
        .iter()
        .any(|each| each.key == signer)
    {
        return Err(HttpError::forbidden(format!(
            "key {signer} is not a scheduler's key"
        )));
    }
    request
        .verify(&mirror.network)
        .map_err(HttpError::forbidden)?;
    if let Some(blob) = blobs
        .iter()
        .find(|blob| !(1..=MAX_BLOB_BYTES).contains(&blob.size))
    {
        return Err(HttpError::bad_request(hearth_blob::BlobError::InvalidSize(
            blob.size,
        )));
    }
    let ids = Vec::from_iter(blobs.iter().map(|blob| blob.id));
    let mut insertions = mirror.insertions.subscribe();
    let deadline = Instant::now() + SYNC_WAIT;
    let mut missing_ids = HashSet::new();
    // The remaining steps are dropped if the scheduler stops waiting.
    for blobs in blobs.chunks(IDS_PER_STEP).map(<[_]>::to_vec) {
        let start_copies = move |mirror: &Mirror| {
            let mut missing_ids = Vec::new();
            for blob in blobs {
                missing_ids.extend((!mirror.sync_blob(blob)?).then_some(blob.id));
            }
            io::Result::Ok(missing_ids)
        };
        missing_ids.extend(
            mirror
                .run_blocking(start_copies)
                .await
                .map_err(HttpError::unavailable)?,
        );
    }
    let unplaced_count = missing_ids
        .iter()
        .filter(|&&id| !mirror.placement.read().is_holder(id))
        .count();
    while missing_ids.len() > unplaced_count
        && let Ok(Ok(id)) = timeout_at(deadline, insertions.recv()).await
    {
        missing_ids.remove(&id);
    }
    Ok(Borsh(
        ids.iter().map(|id| !missing_ids.contains(id)).collect(),
    ))
}

/// Returns the signer of a valid notice for `mirror` in `headers`.
fn verify_notice(mirror: &Mirror, headers: &HeaderMap) -> Option<PublicKey> {
    let value = headers.get(RESTORATION_HEADER)?.as_bytes();
    let notice = RestorationNotice::verify_header(&mirror.network, value)?;
    let is_recipient = {
        let placement = mirror.placement.read();
        let urls = &placement.charter.services.mirror_urls;
        placement
            .own_index
            .is_none_or(|index| urls[index] == notice.body.mirror_url)
    };
    is_recipient.then_some(notice.signer)
}

async fn list_missing_blobs(
    State(mirror): State<Arc<Mirror>>,
    Query(query): Query<MissingBlobsQuery>,
    headers: HeaderMap,
) -> Borsh<MissingBlobsPage> {
    if let Some(signer) = verify_notice(&mirror, &headers) {
        mirror
            .repairs
            .lock()
            .record_notice(std::time::Instant::now(), &signer);
    }
    // Until then the queue may hold outputs that exceed the disk budget.
    let key = query.key.filter(|_| mirror.check_caught_up().is_ok());
    Borsh(mirror.repairs.lock().list_missing_blobs(key, query.cursor))
}

async fn list_lost_outputs(State(mirror): State<Arc<Mirror>>) -> Borsh<Vec<LostOutput>> {
    // Until then the queue may hold outputs that exceed the disk budget.
    if mirror.check_caught_up().is_err() {
        return Borsh(Vec::new());
    }
    Borsh(
        mirror
            .repairs
            .lock()
            .list_lost_outputs(BlobId(rand::random())),
    )
}
