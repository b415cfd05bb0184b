//! Keeps the logs of successful builds. They are neither synced nor replicated, and have a quota
//! of their own, so they never displace an output.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path as UrlPath, State};
use axum::http::StatusCode;
use axum::routing::get;
use hearth_api::mirror::{
    MAX_RUN_LOG_BYTES, MAX_SIGNED_RUN_LOG_BYTES, RUN_LOGS_PATH, RunLog, compute_run_log_id,
};
use hearth_core::{BlobId, Signed, decode};
use hearth_fetch::run_blocking;
use hearth_io::HttpError;
use hearth_io::fs::{ignore_not_found, read_limited, remove_temporary_files, write_atomic};
use parking_lot::Mutex;

use crate::Mirror;
use crate::quota::{Item, Owner, Quota};

/// The logs may take one part in this many of the space for unbound blobs, in addition to it.
const CAPACITY_DIVISOR: u64 = 4;

pub(crate) struct RunLogStore {
    directory: PathBuf,
    /// Held while files change, so that it lists exactly those that exist.
    quota: Mutex<Quota>,
}

impl RunLogStore {
    pub(crate) fn open(data_directory: &Path, max_unbound_bytes: u64) -> io::Result<Self> {
        let store = Self {
            directory: data_directory.join(RUN_LOGS_PATH.trim_start_matches('/')),
            quota: Mutex::new(Quota::new(max_unbound_bytes / CAPACITY_DIVISOR)),
        };
        fs_err::create_dir_all(&store.directory)?;
        remove_temporary_files(&store.directory)?;
        let mut files = Vec::new();
        for entry in fs_err::read_dir(&store.directory)? {
            let entry = entry?;
            if let Some(id) = entry
                .file_name()
                .to_str()
                .and_then(|name| name.parse().ok())
            {
                let metadata = entry.metadata()?;
                files.push((metadata.modified()?, id, metadata.len()));
            }
        }
        files.sort_unstable();
        for (_, id, size) in files {
            store.charge_file(&mut store.quota.lock(), None, id, size)?;
        }
        Ok(store)
    }

    fn get_path(&self, id: BlobId) -> PathBuf {
        self.directory.join(id.to_string())
    }

    fn charge_file(
        &self,
        quota: &mut Quota,
        owner: Owner,
        id: BlobId,
        size: u64,
    ) -> io::Result<()> {
        for item in quota.allocate(owner, Item::Blob(id), size) {
            if let Item::Blob(id) = item {
                ignore_not_found(fs_err::remove_file(self.get_path(id)))?;
            }
        }
        Ok(())
    }

    fn insert_log(&self, owner: Owner, id: BlobId, bytes: &[u8]) -> io::Result<()> {
        let mut quota = self.quota.lock();
        write_atomic(&self.get_path(id), bytes)?;
        self.charge_file(&mut quota, owner, id, bytes.len() as u64)
    }
}

pub(crate) fn create_router() -> Router<Arc<Mirror>> {
    let handlers = get(get_log)
        .put(put_log)
        .layer(DefaultBodyLimit::max(MAX_SIGNED_RUN_LOG_BYTES));
    Router::new().route(&format!("{RUN_LOGS_PATH}/{{id}}"), handlers)
}

async fn put_log(
    State(mirror): State<Arc<Mirror>>,
    UrlPath(id): UrlPath<BlobId>,
    body: Bytes,
) -> Result<(), HttpError> {
    let signed: Signed<RunLog> = decode(&body).map_err(HttpError::bad_request)?;
    if signed.body.text.len() > MAX_RUN_LOG_BYTES {
        return Err(HttpError::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            format!("the log exceeds {MAX_RUN_LOG_BYTES} bytes"),
        ));
    }
    if compute_run_log_id(&signed.body.action, &signed.signer) != id {
        return Err(HttpError::forbidden(
            "the id is not that of the log's action and signer",
        ));
    }
    let operator = mirror.wait_for_operator(signed.signer).await?;
    run_blocking(move || {
        signed
            .verify(&mirror.network)
            .map_err(HttpError::forbidden)?;
        mirror
            .run_logs
            .insert_log(Some(operator), id, &body)
            .map_err(HttpError::internal)
    })
    .await
}

async fn get_log(
    State(mirror): State<Arc<Mirror>>,
    UrlPath(id): UrlPath<BlobId>,
) -> Result<Vec<u8>, HttpError> {
    let path = mirror.run_logs.get_path(id);
    let result = run_blocking(move || {
        ignore_not_found(read_limited(&path, MAX_SIGNED_RUN_LOG_BYTES as u64))
    })
    .await;
    result
        .map_err(HttpError::internal)?
        .ok_or_else(|| HttpError::not_found("this mirror has no such log"))
}

#[cfg(test)]
mod tests {
    use hearth_core::OperatorId;

    use super::*;

    #[test]
    fn a_flood_displaces_only_the_flooders_logs_and_a_restart_keeps_the_limit() {
        let directory = tempfile::tempdir().unwrap();
        let open_store = |log_count: u64| {
            RunLogStore::open(directory.path(), log_count * CAPACITY_DIVISOR * 100_000).unwrap()
        };
        let count_files = |store: &RunLogStore| fs_err::read_dir(&store.directory).unwrap().count();
        let store = open_store(4);
        for index in 0..20 {
            store
                .insert_log(
                    Some(OperatorId(u32::from(index > 0))),
                    BlobId([index; 32]),
                    &[0; 100_000],
                )
                .unwrap();
        }
        assert!(store.get_path(BlobId([0; 32])).exists());
        assert_eq!((count_files(&store), count_files(&open_store(2))), (4, 2));
    }
}
