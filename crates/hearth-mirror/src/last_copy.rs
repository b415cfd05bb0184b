//! Keeps one copy of each evicted output of a command: that of its primary mirror.
//!
//! Another mirror deletes its copy only if the primary has just confirmed its own, and its charter has
//! not changed since it asked. A mirror confirms only as the primary, and only after such deletions
//! have ended. So two mirrors with different charters never each rely on the other's copy.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::Arc;

use axum::extract::State;
use futures::future::join_all;
use hearth_api::mirror::PRIMARY_BLOBS_PATH;
use hearth_core::BlobId;
use hearth_io::wire::{encode, fetch_borsh};
use hearth_io::{Borsh, HttpError};

use crate::Mirror;
use crate::repair::{Cause, QUERY_TIMEOUT};
use crate::routes::query_blobs;

const PAGE_LENGTH: usize = 1_000;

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
    query_blobs(&mirror, ids, is_kept).await
}

impl Mirror {
    /// Returns those of `ids` that another mirror stores as their primary. A mirror that gives no
    /// answer joins `failed_urls`, which are not asked. It blocks.
    pub(crate) fn confirm_primary_copies(
        &self,
        ids: Vec<BlobId>,
        failed_urls: &mut HashSet<String>,
    ) -> HashSet<BlobId> {
        let mut queries = HashMap::<_, Vec<_>>::new();
        for id in ids {
            if let Some(url) = self.placement.read().find_primary_url(id)
                && !failed_urls.contains(url)
            {
                queries.entry(url.clone()).or_default().push(id);
            }
        }
        let send_query = |(url, ids): (String, Vec<BlobId>)| {
            let request = self.http.post([&url, PRIMARY_BLOBS_PATH].concat());
            let request = request.timeout(QUERY_TIMEOUT).body(encode(&ids));
            async move {
                let answer = fetch_borsh::<Vec<bool>>(request, size_of::<u32>() + ids.len()).await;
                (url, ids, answer)
            }
        };
        let task = tokio::spawn(join_all(queries.into_iter().map(send_query)));
        let mut confirmed_ids = HashSet::new();
        // Only a shutdown cancels the task.
        for (url, ids, answer) in
            (tokio::runtime::Handle::current().block_on(task)).unwrap_or_default()
        {
            match answer {
                Ok(flags) => confirmed_ids.extend(
                    (ids.into_iter().zip(flags)).filter_map(|(id, is_kept)| is_kept.then_some(id)),
                ),
                Err(_) => drop(failed_urls.insert(url)),
            }
        }
        confirmed_ids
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
            self.retain_outputs(ids, Cause::Damage)?;
        }
    }
}
