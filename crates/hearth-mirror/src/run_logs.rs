//! Keeps the logs of successful builds. They are neither synced nor replicated, and have a quota
//! of their own, so they never displace an output.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use axum::Router;
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path as UrlPath, State};
use axum::http::StatusCode;
use axum::routing::get;
use hearth_api::mirror::{
    MAX_RUN_LOG_BYTES, MAX_SIGNED_RUN_LOG_BYTES, RUN_LOGS_PATH, RunLog, compute_run_log_id,
};
use hearth_core::{BlobId, Signed, decode};
use hearth_io::HttpError;
use hearth_io::fs::{TEMPORARY_PREFIX, ignore_not_found, read_limited, write_atomic};

use crate::Mirror;
use crate::store::{Database, Item, Owner, Pool, Writer};

/// The logs may take one part in this many of the space for unbound blobs, in addition to it.
const CAPACITY_DIVISOR: u64 = 4;

/// Files change only inside a transaction, so the quota lists exactly those that exist.
pub(crate) struct RunLogStore {
    directory: PathBuf,
    max_unbound_bytes: Arc<AtomicU64>,
}

impl RunLogStore {
    pub(crate) fn new(data_directory: &Path, max_unbound_bytes: Arc<AtomicU64>) -> Self {
        Self {
            directory: data_directory.join(RUN_LOGS_PATH.trim_start_matches('/')),
            max_unbound_bytes,
        }
    }

    /// Charges the files that the quota does not list, and deletes temporary files.
    pub(crate) fn adopt_files(&self, database: &Database) -> io::Result<()> {
        for entry in ignore_not_found(fs_err::read_dir(&self.directory))?
            .into_iter()
            .flatten()
        {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let path = entry.path();
            if name.starts_with(TEMPORARY_PREFIX) {
                database.write(|_| ignore_not_found(fs_err::remove_file(path)))?;
            } else if let Ok(id) = name.parse()
                && !database.read(|reader| Pool::RunLogs.contains(reader, Item::Blob(id)))?
            {
                database.write(|writer| match ignore_not_found(fs_err::metadata(path))? {
                    Some(metadata) => self.charge_file(writer, None, id, metadata.len()),
                    None => Ok(()),
                })?;
            }
        }
        Ok(())
    }

    fn get_path(&self, id: BlobId) -> PathBuf {
        self.directory.join(id.to_string())
    }

    fn charge_file(
        &self,
        writer: &mut Writer,
        owner: Owner,
        id: BlobId,
        size: u64,
    ) -> io::Result<()> {
        let capacity = self.max_unbound_bytes.load(Relaxed) / CAPACITY_DIVISOR;
        for item in Pool::RunLogs.allocate(writer, capacity, owner, Item::Blob(id), size)? {
            if let Item::Blob(id) = item {
                ignore_not_found(fs_err::remove_file(self.get_path(id)))?;
            }
        }
        Ok(())
    }

    fn insert_log(
        &self,
        database: &Database,
        owner: Owner,
        id: BlobId,
        bytes: &[u8],
    ) -> io::Result<()> {
        database.write(|writer| {
            write_atomic(&self.get_path(id), bytes)?;
            self.charge_file(writer, owner, id, bytes.len() as u64)
        })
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
    mirror
        .run_blocking(move |mirror| {
            signed
                .verify(&mirror.network)
                .map_err(HttpError::forbidden)?;
            mirror
                .store
                .directory
                .check_free_space(body.len() as u64)
                .map_err(|error| HttpError::new(StatusCode::INSUFFICIENT_STORAGE, error))?;
            mirror
                .run_logs
                .insert_log(&mirror.store.database, Some(operator), id, &body)
                .map_err(HttpError::internal)
        })
        .await
}

async fn get_log(
    State(mirror): State<Arc<Mirror>>,
    UrlPath(id): UrlPath<BlobId>,
) -> Result<Vec<u8>, HttpError> {
    let path = mirror.run_logs.get_path(id);
    let result = mirror
        .reader_queries
        .run_step(&mirror, move |_| {
            ignore_not_found(read_limited(&path, MAX_SIGNED_RUN_LOG_BYTES as u64))
        })
        .await?;
    result
        .map_err(HttpError::internal)?
        // A power loss may truncate a log.
        .filter(|bytes| decode::<Signed<RunLog>>(bytes).is_ok())
        .ok_or_else(|| HttpError::not_found("this mirror has no such log"))
}

#[cfg(test)]
mod tests {
    use hearth_core::OperatorId;

    use super::*;

    #[test]
    fn a_flood_displaces_only_the_flooders_logs_and_adopted_files_keep_the_limit() {
        let directory = tempfile::tempdir().unwrap();
        let open_store = |log_count: u64| {
            let database = Database::open(directory.path().join(format!("table-{log_count}")));
            let store = RunLogStore::new(
                directory.path(),
                Arc::new((log_count * CAPACITY_DIVISOR * 100_000).into()),
            );
            store.adopt_files(&database).unwrap();
            (store, database)
        };
        let count_files = |store: &RunLogStore| fs_err::read_dir(&store.directory).unwrap().count();
        let (store, database) = open_store(4);
        for index in 0..20 {
            store
                .insert_log(
                    &database,
                    Some(OperatorId(u32::from(index > 0))),
                    BlobId([index; 32]),
                    &[0; 100_000],
                )
                .unwrap();
        }
        assert!(store.get_path(BlobId([0; 32])).exists());
        assert_eq!((count_files(&store), count_files(&open_store(2).0)), (4, 2));
    }
}
