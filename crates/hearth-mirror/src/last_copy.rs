//! Keeps [`MIN_COPY_COUNT`] copies of each output of a command, which no rebuild is certain to restore.
//!
//! The rule: a holder may lack such an output only while that many other holders store it. Eviction
//! establishes this before it deletes a file, and the handover checks it for each absent output.
//!
//! A mirror adds an output to `evicting_ids` before it asks the other holders, and confirms none that
//! is in that set. So of any concurrent evictions, the last to start relies only on copies that stay.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use futures::future::join_all;
use hearth_api::mirror::{PRIMARY_BLOBS_PATH, WITHIN_BUDGET_PATH};
use hearth_core::{BlobId, BlobRef};
use hearth_io::wire::{encode, fetch_borsh};
use hearth_io::{Borsh, HttpClient, HttpError, RequestError};
use hearth_transfer::{Destination, FetchOptions, Fetcher, Source};
use tokio::time::timeout;

use crate::Mirror;
use crate::placement::MIN_COPY_COUNT;
use crate::rebuilds::EvictableCopies;
use crate::repair::{Cause, QUERY_TIMEOUT};
use crate::routes::query_blobs;
use crate::store::{Table, budget};

const PAGE_LENGTH: usize = 1_000;
/// A mirror has this long to serve a copy, plus its size at the next rate.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_VERIFICATION_BYTES_PER_SECOND: u64 = 256 << 10;

/// Has its one row once every evicted output of a command is recorded as delegated.
const HAS_ALL_DELEGATIONS: Table<(), ()> = Table::new(b'D');
/// Has its one row once a replay has evicted an output. The table then cannot distinguish the outputs
/// that an earlier version evicted from those that were lost with the disk.
pub(crate) const HAS_REPLAY_EVICTIONS: Table<(), ()> = Table::new(b'E');

pub(crate) async fn check_primary_blobs(
    State(mirror): State<Arc<Mirror>>,
    Borsh(ids): Borsh<Vec<BlobId>>,
) -> Result<Borsh<Vec<bool>>, HttpError> {
    mirror.check_caught_up().map_err(HttpError::unavailable)?;
    let is_kept = |mirror: &Mirror, id| {
        let is_holder = mirror.placement.read().is_listed_holder(id);
        let is_evicting = mirror.evicting_ids.lock().contains(&id);
        is_holder
            && !is_evicting
            && matches!(mirror.store.find_row(id), Ok(Some(row)) if row.retention.is_bound())
            && matches!(mirror.check_blob(id), Ok(true))
    };
    let flags = query_blobs(&mirror, ids, is_kept).await?;
    if flags.0.contains(&true) {
        // After a crash, a file without its row counts as an unbound upload, which may be evicted.
        mirror.state_queries[1]
            .run_step(&mirror, Mirror::flush_table)
            .await?
            .map_err(HttpError::unavailable)?;
    }
    Ok(flags)
}

pub(crate) async fn check_budget(
    State(mirror): State<Arc<Mirror>>,
) -> Result<Borsh<bool>, HttpError> {
    mirror.check_caught_up().map_err(HttpError::unavailable)?;
    let read_usage = |mirror: &Mirror| mirror.store.database.read(budget::read_usage);
    let usage = mirror.state_queries[0]
        .run_step(&mirror, read_usage)
        .await?;
    let is_within_budget =
        usage.map_err(HttpError::unavailable)?.size <= mirror.store.limits.max_bound_bytes;
    // A pending handover may add evicted outputs.
    Ok(Borsh(
        is_within_budget && !mirror.scan_requests.is_pending(),
    ))
}

/// Returns, for each of `ids`, whether the mirror at `url` has a copy that counts for the rule.
pub(crate) async fn fetch_confirmations(
    http: &HttpClient,
    url: &str,
    ids: &[BlobId],
) -> Result<Vec<bool>, RequestError> {
    let request = http.post([url, PRIMARY_BLOBS_PATH].concat());
    let request = request.timeout(QUERY_TIMEOUT).body(encode(&ids));
    fetch_borsh(request, size_of::<u32>() + ids.len()).await
}

/// Returns those of `blobs` that the mirror at `url` confirms, and whether it answered in time.
async fn query_copies(http: HttpClient, url: String, blobs: Vec<BlobRef>) -> (Vec<BlobRef>, bool) {
    let ids = Vec::from_iter(blobs.iter().map(|blob| blob.id));
    let Ok(flags) = fetch_confirmations(&http, &url, &ids).await else {
        return (Vec::new(), false);
    };
    let kept_blobs = blobs.into_iter().zip(flags).filter(|(_, is_kept)| *is_kept);
    (kept_blobs.map(|(blob, _)| blob).collect(), true)
}

/// Returns those of `blobs` that the mirror at `url` serves intact, and whether it answered in time.
async fn verify_copies(http: HttpClient, url: String, blobs: Vec<BlobRef>) -> (Vec<BlobRef>, bool) {
    let options = FetchOptions {
        retry_window: Duration::ZERO,
        ..FetchOptions::default()
    };
    let fetcher = Fetcher::with_options(http, vec![Source::parse(&url)], options);
    let mut intact_blobs = Vec::new();
    for blob in blobs {
        let duration = Duration::from_secs(blob.size / MIN_VERIFICATION_BYTES_PER_SECOND);
        let fetch = fetcher.fetch(blob, Destination::Discard);
        match timeout(VERIFICATION_TIMEOUT + duration, fetch).await {
            Ok(result) => intact_blobs.extend(result.is_ok().then_some(blob)),
            Err(_) => return (intact_blobs, false),
        }
    }
    (intact_blobs, true)
}

/// The URLs of the mirrors that may store each blob.
type Copies = HashMap<BlobRef, Vec<String>>;

impl Mirror {
    /// Returns those of `ids` that [`MIN_COPY_COUNT`] other holders keep. If this mirror has a file to
    /// delete, they must also serve it intact. A mirror that gives no answer joins `failed_urls`, which
    /// are not asked. It blocks.
    pub(crate) fn confirm_other_copies(
        &self,
        ids: Vec<(BlobId, bool)>,
        failed_urls: &mut HashSet<String>,
    ) -> io::Result<HashSet<BlobId>> {
        *self.evicting_ids.lock() = ids.iter().map(|&(id, _)| id).collect();
        let present_ids =
            HashSet::<_>::from_iter(ids.iter().filter(|each| each.1).map(|each| each.0));
        let copies = self.query_other_copies(ids.iter().map(|&(id, _)| id), failed_urls)?;
        let (present, mut confirmed): (Copies, Copies) = copies
            .into_iter()
            .partition(|(blob, _)| present_ids.contains(&blob.id));
        let verified = self.filter_copies(present, failed_urls, verify_copies);
        // A holder may have lost its disk while the other's copies were downloaded.
        confirmed.extend(self.filter_copies(verified, failed_urls, query_copies));
        Ok(confirmed.into_keys().map(|blob| blob.id).collect())
    }

    /// Returns those of `ids` that [`MIN_COPY_COUNT`] other holders claim to keep now. It blocks.
    pub(crate) fn list_redundant_outputs(
        &self,
        ids: &[BlobId],
        failed_urls: &mut HashSet<String>,
    ) -> io::Result<HashSet<BlobId>> {
        let copies = self.query_other_copies(ids.iter().copied(), failed_urls)?;
        Ok(copies.into_keys().map(|blob| blob.id).collect())
    }

    fn query_other_copies(
        &self,
        ids: impl Iterator<Item = BlobId>,
        failed_urls: &mut HashSet<String>,
    ) -> io::Result<Copies> {
        let mut copies = Copies::new();
        for id in ids {
            if let Some(size) = self.store.find_row(id)?.map(|row| row.nar_size) {
                let urls = self.placement.read().list_holder_urls(id);
                copies.insert(BlobRef { id, size }, urls);
            }
        }
        Ok(self.filter_copies(copies, failed_urls, query_copies))
    }

    /// Returns the `copies` that pass `check`, of the blobs that have [`MIN_COPY_COUNT`] such. It blocks.
    fn filter_copies<F: Future<Output = (Vec<BlobRef>, bool)> + Send + 'static>(
        &self,
        copies: Copies,
        failed_urls: &mut HashSet<String>,
        check: fn(HttpClient, String, Vec<BlobRef>) -> F,
    ) -> Copies {
        let mut queries = HashMap::<_, Vec<_>>::new();
        for (blob, urls) in copies {
            // `url_overrides` may map two mirrors to one.
            let urls = &HashSet::from_iter(urls) - failed_urls;
            if urls.len() >= MIN_COPY_COUNT {
                urls.into_iter()
                    .for_each(|url| queries.entry(url).or_default().push(blob));
            }
        }
        let send_query = |(url, blobs): (String, _)| {
            let result = check(self.http.clone(), url.clone(), blobs);
            async move { (url, result.await) }
        };
        let task = tokio::spawn(join_all(queries.into_iter().map(send_query)));
        let mut copies = Copies::new();
        // Only a shutdown cancels the task.
        for (url, (blobs, has_answered)) in tokio::runtime::Handle::current()
            .block_on(task)
            .unwrap_or_default()
        {
            blobs
                .into_iter()
                .for_each(|blob| copies.entry(blob).or_default().push(url.clone()));
            failed_urls.extend((!has_answered).then_some(url));
        }
        copies.retain(|_, urls| urls.len() >= MIN_COPY_COUNT);
        copies
    }

    /// Returns the other mirrors that are within their `max_bound_bytes`. It blocks.
    pub(crate) fn list_peers_within_budget(&self) -> HashSet<String> {
        let send_query = |url: String| {
            let request = self.http.get([&url, WITHIN_BUDGET_PATH].concat());
            let answer = fetch_borsh(request.timeout(QUERY_TIMEOUT), size_of::<bool>());
            async move { matches!(answer.await, Ok(true)).then_some(url) }
        };
        let urls = self.placement.read().peer_urls.clone();
        let task = tokio::spawn(join_all(urls.into_iter().map(send_query)));
        let answers = tokio::runtime::Handle::current().block_on(task);
        answers.unwrap_or_default().into_iter().flatten().collect()
    }

    /// Returns the free space down to which this mirror keeps a third copy of the output `id` beyond
    /// `max_bound_bytes`, if it does so at all. That spreads the remaining copies evenly. It blocks.
    pub(crate) fn find_third_copy_reserve(
        &self,
        id: BlobId,
        is_peer_within_budget: impl Fn(&String) -> bool,
    ) -> io::Result<Option<u64>> {
        let (rank, holder_urls) = {
            let placement = self.placement.read();
            (placement.find_rank(id), placement.list_holder_urls(id))
        };
        let limits = &self.store.limits;
        Ok(match self.is_from_earlier_sandbox(id)? {
            true if !holder_urls.iter().all(is_peer_within_budget) => {
                Some(limits.get_low_space_bytes())
            }
            false if rank.is_none_or(|rank| rank >= MIN_COPY_COUNT) => None,
            _ => Some(limits.get_release_reserve_bytes()),
        })
    }

    /// Records the outputs of commands that 4ae497b or an earlier version evicted, once. It blocks.
    pub(crate) fn record_earlier_evictions(&self) -> io::Result<()> {
        let database = &self.store.database;
        if database
            .read(|reader| reader.get(HAS_ALL_DELEGATIONS, &()))?
            .is_some()
        {
            return Ok(());
        }
        for id in self.state.read(|state| state.list_produced_blobs())? {
            if self.find_evicted_output(id)?.is_some()
                && self.classify_output(id)? != Some(EvictableCopies::All)
            {
                self.store.update(|update| update.record_delegation(id))?;
            }
        }
        database.write(|writer| writer.insert(HAS_ALL_DELEGATIONS, &(), &()))
    }

    /// Reads one page of the evicted outputs of commands after `start`. Returns its last id, and those
    /// that are placed on this mirror. It blocks.
    pub(crate) fn list_adoptable_outputs(
        &self,
        start: Option<BlobId>,
    ) -> io::Result<Option<(BlobId, Vec<BlobId>)>> {
        // An eviction that has checked an earlier charter must have ended.
        drop(self.evicting_ids.lock());
        let mut ids = self.store.list_delegated_outputs(start, PAGE_LENGTH)?;
        let last_id = ids.last().copied();
        // A mirror whose `url` is absent, misspelled or outdated may be a listed one.
        ids.retain(|&id| self.placement.read().is_holder(id));
        Ok(last_id.map(|id| (id, ids)))
    }

    /// Expects the evicted output `id` again if this mirror has the space and would not evict it, and
    /// returns whether it does. Another mirror stores it. It blocks.
    pub(crate) fn adopt_optional_output(
        &self,
        id: BlobId,
        is_peer_within_budget: impl Fn(&String) -> bool,
    ) -> io::Result<bool> {
        let Some((blob, _)) = self.find_evicted_output(id)? else {
            return Ok(false);
        };
        let database = &self.store.database;
        let limits = &self.store.limits;
        let marker = database.read(|reader| reader.get(HAS_REPLAY_EVICTIONS, &()))?;
        let used_size = database.read(budget::read_usage)?.size;
        let reserve = if used_size + budget::round_size(blob.size) <= self.get_target_size() {
            Some(limits.get_low_space_bytes())
        } else {
            self.find_third_copy_reserve(id, is_peer_within_budget)?
        };
        match (reserve, marker) {
            (None, _) => Ok(false),
            // The mirror may have held this copy before it lost its disk.
            (Some(reserved_bytes), Some(())) => self.adopt_output(blob, reserved_bytes),
            (Some(_), None) => self.adopt_output(blob, limits.get_release_reserve_bytes()),
        }
    }

    /// Expects the evicted `blob` again if that leaves `reserved_bytes` free, and returns whether it
    /// does. It blocks.
    pub(crate) fn adopt_output(&self, blob: BlobRef, reserved_bytes: u64) -> io::Result<bool> {
        let has_space = self.has_space_for(blob, reserved_bytes)?;
        self.retain_outputs(has_space.then_some(blob.id), Cause::Damage)?;
        Ok(has_space)
    }
}

#[cfg(test)]
mod tests {
    use hearth_blob::{BlobDirectory, Durability, Tree};
    use hearth_io::{CancellationToken, Listener, build_client};
    use hearth_transfer::server::BlobServer;

    use super::*;

    #[tokio::test]
    async fn a_confirmed_copy_counts_only_if_the_primary_serves_it_intact() {
        let root = tempfile::tempdir().unwrap();
        let directory = BlobDirectory::open(root.path(), Durability::Unsynced).unwrap();
        let blobs @ [intact, corrupt, absent] = [1, 2, 3].map(|byte| {
            let nar = Tree::from_contents(vec![byte; 100]).to_nar();
            directory.insert_nar(&nar).unwrap();
            BlobRef::from_nar(&nar)
        });
        let mut stored = std::fs::read(directory.get_path(corrupt.id)).unwrap();
        *stored.last_mut().unwrap() ^= 1;
        std::fs::write(directory.get_path(corrupt.id), stored).unwrap();
        directory.remove(absent.id).unwrap();
        let router = BlobServer::new(directory, 0, Arc::new(())).create_router();
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let url = listener.get_url();
        let http = build_client(&Default::default()).unwrap();
        tokio::spawn(listener.serve(router, CancellationToken::new()));
        assert_eq!(verify_copies(http, url, blobs.into()).await.0, [intact]);
    }
}
