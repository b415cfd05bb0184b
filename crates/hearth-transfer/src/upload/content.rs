//! The forms in which a caller holds a blob, and its stored form as request bodies.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use hearth_blob::{BlobError, FRAME_BYTES, encode_nar, encode_path, get_header_size};
use hearth_core::BlobRef;

use crate::chunk::Encoding;
use crate::run_blocking;
use crate::tasks::Workload;

/// A larger tree is encoded into a temporary file instead of memory.
const MAX_IN_MEMORY_BYTES: u64 = 16 << 20;

/// A blob to upload.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Content {
    /// An archive in memory.
    Nar(Bytes),
    /// A file, symlink or directory.
    Path(PathBuf),
    /// A file in the stored format, such as [`hearth_blob::BlobDirectory::get_path`] names.
    StoredFile(PathBuf),
}

enum Storage {
    Memory(Bytes),
    File(Arc<File>),
}

/// A blob in the stored format.
pub(super) struct EncodedBlob {
    pub(super) encoding: Encoding,
    storage: Storage,
}

impl EncodedBlob {
    pub(super) async fn from_content(blob: BlobRef, content: Content) -> Result<Self, BlobError> {
        let workload = match content {
            Content::Nar(_) => Workload::from_size(blob.size),
            Content::StoredFile(_) => Workload::Disk,
            Content::Path(_) => Workload::Blocking,
        };
        let encode = move || {
            let storage = encode_content(blob, &content)?;
            let mut header = vec![0; get_header_size(blob.size)];
            let stored_size = match &storage {
                Storage::Memory(stored) => {
                    io::Read::read_exact(&mut &stored[..], &mut header)?;
                    stored.len() as u64
                }
                Storage::File(file) => {
                    file.read_exact_at(&mut header, 0)?;
                    file.metadata()?.len()
                }
            };
            let encoding = Encoding {
                header_hash: blake3::hash(&header).into(),
                stored_size,
            };
            Ok(Self { encoding, storage })
        };
        workload.run(encode).await
    }

    /// `range` lies within the stored size.
    pub(super) fn create_body(&self, range: Range<u64>) -> reqwest::Body {
        let Range { start, end } = range;
        let file = match &self.storage {
            _ if range.is_empty() => return Bytes::new().into(),
            Storage::Memory(stored) => return stored.slice(start as usize..end as usize).into(),
            Storage::File(file) => file.clone(),
        };
        let read_block = move |offset: u64| {
            let file = file.clone();
            run_blocking(move || {
                let mut block = vec![0; (end - offset).min(FRAME_BYTES as u64) as usize];
                file.read_exact_at(&mut block, offset).map(|()| block)
            })
        };
        reqwest::Body::wrap_stream(
            futures::stream::iter(range.step_by(FRAME_BYTES)).then(read_block),
        )
    }
}

fn encode_content(blob: BlobRef, content: &Content) -> Result<Storage, BlobError> {
    let file = match content {
        Content::Nar(nar) => return Ok(Storage::Memory(encode_nar(blob, nar)?.into())),
        Content::Path(path) if blob.size <= MAX_IN_MEMORY_BYTES => {
            let stored = encode_path(blob, path, io::Cursor::new(Vec::new()))?;
            return Ok(Storage::Memory(stored.into_inner().into()));
        }
        Content::Path(path) => encode_path(blob, path, create_spool_file(path)?)?,
        Content::StoredFile(path) => fs_err::File::open(path)?.into_file(),
    };
    Ok(Storage::File(Arc::new(file)))
}

/// Creates an unnamed file, on the file system of `path` if possible, since `/tmp` may be memory.
fn create_spool_file(path: &Path) -> io::Result<File> {
    tempfile::tempfile_in(path.parent().unwrap_or(path)).or_else(|_| tempfile::tempfile())
}
