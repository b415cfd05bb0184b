//! Keeps one copy of each evicted output of a command: that of its primary mirror.
//!
//! Another mirror deletes its copy only if the primary has just confirmed and served its own, and its
//! charter has not changed since it asked. A mirror confirms only as the primary, and only after such
//! deletions have ended. So two mirrors with different charters never each rely on the other's copy.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use futures::future::join_all;
use hearth_api::mirror::PRIMARY_BLOBS_PATH;
use hearth_core::{BlobId, BlobRef};
use hearth_io::wire::{encode, fetch_borsh};
use hearth_io::{Borsh, HttpError};
use hearth_transfer::{Destination, FetchOptions, Fetcher, Source};
use tokio::time::timeout;

use crate::Mirror;
use crate::rebuilds::EvictableCopies;
use crate::repair::{Cause, QUERY_TIMEOUT};
use crate::routes::query_blobs;
use crate::store::Table;

const PAGE_LENGTH: usize = 1_000;
/// A primary has this long to serve a copy, plus its size at the next rate.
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
        let is_primary = mirror.placement.read().is_primary(id);
        drop(mirror.eviction_lock.lock());
        is_primary
            && matches!(mirror.store.find_row(id), Ok(Some(row)) if row.retention.is_bound())
            && matches!(mirror.check_blob(id), Ok(true))
    };
    let flags = query_blobs(&mirror, ids, is_kept).await?;
    if flags.0.contains(&true) {
        // After a crash, a file without its row counts as an unbound upload, which may be evicted.
        (mirror.state_queries[1]
            .run_step(&mirror, Mirror::flush_table)
            .await?)
            .map_err(HttpError::unavailable)?;
    }
    Ok(flags)
}

/// Returns those of `blobs` that the mirror at `url` keeps as their primary and serves intact, and
/// whether it answered in time.
async fn verify_copies(
    http: reqwest::Client,
    url: String,
    blobs: Vec<BlobRef>,
) -> (Vec<BlobId>, bool) {
    let ids = Vec::from_iter(blobs.iter().map(|blob| blob.id));
    let request = http.post([&url, PRIMARY_BLOBS_PATH].concat());
    let request = request.timeout(QUERY_TIMEOUT).body(encode(&ids));
    let Ok(flags) = fetch_borsh::<Vec<bool>>(request, size_of::<u32>() + ids.len()).await else {
        return (Vec::new(), false);
    };
    let options = FetchOptions {
        retry_window: Duration::ZERO,
        ..FetchOptions::default()
    };
    let fetcher = Fetcher::with_options(http, vec![Source::parse(&url)], options);
    let mut intact_ids = Vec::new();
    for (blob, is_kept) in blobs.into_iter().zip(flags) {
        if !is_kept {
            continue;
        }
        let duration = Duration::from_secs(blob.size / MIN_VERIFICATION_BYTES_PER_SECOND);
        let fetch = fetcher.fetch(blob, Destination::Discard);
        match timeout(VERIFICATION_TIMEOUT + duration, fetch).await {
            Ok(result) => intact_ids.extend(result.is_ok().then_some(blob.id)),
            Err(_) => return (intact_ids, false),
        }
    }
    (intact_ids, true)
}

impl Mirror {
    /// Returns those of `ids` that another mirror stores intact as their primary. A mirror that gives no
    /// answer joins `failed_urls`, which are not asked. It blocks.
    pub(crate) fn confirm_primary_copies(
        &self,
        ids: Vec<BlobId>,
        failed_urls: &mut HashSet<String>,
    ) -> io::Result<HashSet<BlobId>> {
        let mut queries = HashMap::<_, Vec<_>>::new();
        for id in ids {
            if let Some(size) = self.store.find_row(id)?.map(|row| row.nar_size)
                && let Some(url) = self.placement.read().find_primary_url(id)
                && !failed_urls.contains(url)
            {
                queries
                    .entry(url.clone())
                    .or_default()
                    .push(BlobRef { id, size });
            }
        }
        let send_query = |(url, blobs): (String, _)| {
            let verification = verify_copies(self.http.clone(), url.clone(), blobs);
            async move { (url, verification.await) }
        };
        let task = tokio::spawn(join_all(queries.into_iter().map(send_query)));
        let mut confirmed_ids = HashSet::new();
        // Only a shutdown cancels the task.
        for (url, (ids, has_answered)) in
            (tokio::runtime::Handle::current().block_on(task)).unwrap_or_default()
        {
            confirmed_ids.extend(ids);
            failed_urls.extend((!has_answered).then_some(url));
        }
        Ok(confirmed_ids)
    }

    /// Records the outputs of commands that 4ae497b or an earlier version evicted, once. It blocks.
    pub(crate) fn record_earlier_evictions(&self) -> io::Result<()> {
        let database = &self.store.database;
        if (database.read(|reader| reader.get(HAS_ALL_DELEGATIONS, &()))?).is_some() {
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

    /// Reads one page of the evicted outputs after `start`. Returns its last id, and those for which
    /// [`Self::is_adoptable`] holds. It blocks.
    pub(crate) fn list_adoptable_outputs(
        &self,
        start: Option<BlobId>,
    ) -> io::Result<Option<(BlobId, Vec<BlobId>)>> {
        let ids = self.store.list_delegated_outputs(start, PAGE_LENGTH)?;
        let mut adoptable_ids = Vec::new();
        for &id in &ids {
            adoptable_ids.extend(self.is_adoptable(id)?.then_some(id));
        }
        Ok(ids.last().map(|&id| (id, adoptable_ids)))
    }

    /// Whether `id` is an evicted output of an earlier sandbox that this mirror copies if another stores
    /// it: always as its primary or after a replay, and otherwise while it has space.
    fn is_adoptable(&self, id: BlobId) -> io::Result<bool> {
        let (is_holder, is_primary) = {
            let placement = self.placement.read();
            (
                placement.own_index.is_some() && placement.is_holder(id),
                placement.is_primary(id),
            )
        };
        if !is_holder || !self.is_from_earlier_sandbox(id)? {
            return Ok(false);
        }
        let database = &self.store.database;
        let has_replay_evictions =
            (database.read(|reader| reader.get(HAS_REPLAY_EVICTIONS, &()))?).is_some();
        Ok(match self.find_evicted_output(id)? {
            Some((blob, _)) => is_primary || has_replay_evictions || self.has_headroom_for(blob)?,
            None => false,
        })
    }

    /// Expects those of `ids` again that are adoptable. Another mirror stores each. It blocks.
    pub(crate) fn adopt_outputs(&self, ids: HashSet<BlobId>) -> io::Result<()> {
        for id in ids {
            self.retain_outputs(self.is_adoptable(id)?.then_some(id), Cause::Damage)?;
        }
        Ok(())
    }

    /// Expects each evicted output again whose primary this mirror has become. It blocks.
    pub(crate) fn retain_primary_outputs(&self) -> io::Result<()> {
        let mut start = None;
        loop {
            let mut ids = self.store.list_delegated_outputs(start, PAGE_LENGTH)?;
            start = ids.last().copied();
            if start.is_none() {
                return Ok(());
            }
            ids.retain(|&id| self.placement.read().is_primary(id));
            for id in ids {
                // An output of an earlier sandbox may have no copy left, and is then not restored.
                if !self.is_from_earlier_sandbox(id)? {
                    self.retain_outputs([id], Cause::Damage)?;
                }
            }
        }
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
        let confirm_all = axum::routing::post(async || Borsh(vec![true; 3]));
        let router = (BlobServer::new(directory, 0, Arc::new(())).create_router())
            .route(PRIMARY_BLOBS_PATH, confirm_all);
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let (url, http) = (
            listener.get_url(),
            build_client(&Default::default()).unwrap(),
        );
        tokio::spawn(listener.serve(router, CancellationToken::new()));
        assert_eq!(verify_copies(http, url, blobs.into()).await.0, [intact.id]);
    }
}
