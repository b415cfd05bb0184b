//! The files of large unfinished uploads, which outlast the process. They are not synced, so the next
//! process verifies each part again.

use std::collections::HashMap;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::Duration;

use hearth_blob::BlobDirectory;
use parking_lot::Mutex;
use tempfile::TempPath;
use tokio::time::Instant;

use crate::chunk::Encoding;

/// It is on the file system of the blobs.
const UPLOAD_DIRECTORY: &str = "blobs/.uploads";

pub(super) struct SavedUploads {
    directory: PathBuf,
    opened_at: Instant,
    /// The files of earlier processes that no upload has taken, by their stems.
    paths: Mutex<HashMap<String, PathBuf>>,
}

/// A header determines its blob.
fn format_stem(encoding: &Encoding) -> String {
    format!(
        "{}-{}",
        hex::encode(encoding.header_hash),
        encoding.stored_size
    )
}

fn remove_file(path: PathBuf) {
    if let Err(error) = fs_err::remove_file(path) {
        tracing::warn!(%error, "cannot delete an unfinished upload");
    }
}

impl SavedUploads {
    pub(super) fn open(blobs: &BlobDirectory) -> Self {
        let directory = blobs.get_root().join(UPLOAD_DIRECTORY);
        let mut paths = HashMap::new();
        for entry in std::fs::read_dir(&directory)
            .into_iter()
            .flatten()
            .flatten()
        {
            let path = entry.path();
            let stem = path
                .file_stem()
                .unwrap_or_default()
                .to_string_lossy()
                .into_owned();
            paths.insert(stem, path).into_iter().for_each(remove_file);
        }
        Self {
            directory,
            opened_at: Instant::now(),
            paths: Mutex::new(paths),
        }
    }

    pub(super) fn create_file(&self, encoding: &Encoding) -> io::Result<TempPath> {
        fs_err::create_dir_all(&self.directory)?;
        let file = tempfile::Builder::new()
            .prefix(&(format_stem(encoding) + "."))
            .permissions(std::fs::Permissions::from_mode(0o644))
            .tempfile_in(&self.directory)?;
        Ok(file.into_temp_path())
    }

    pub(super) fn take_file(&self, encoding: &Encoding) -> Option<TempPath> {
        TempPath::try_from_path(self.paths.lock().remove(&format_stem(encoding))?).ok()
    }

    /// Deletes the files of earlier processes if they have been unused for `timeout`.
    pub(super) fn expire_files(&self, timeout: Duration) {
        if self.opened_at.elapsed() >= timeout {
            let paths = std::mem::take(&mut *self.paths.lock());
            paths.into_values().for_each(remove_file);
        }
    }
}
