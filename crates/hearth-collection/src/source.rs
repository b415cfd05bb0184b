//! Turns local paths and pinned URLs into source blobs.

use std::collections::HashSet;
use std::fmt;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hearth_blob::{BlobError, MAX_BLOB_BYTES, hash_path, write_nar};
use hearth_core::BlobRef;
use hearth_io::fs::PendingFile;
use hearth_io::{ClientOptions, Download, HttpClient, HttpUrl, RequestError, build_client};
use hearth_transfer::{Content, Fetcher};
use serde::Deserialize;
use sha2::{Digest, Sha256};
use tempfile::TempDir;

use crate::path_source::{Findings, PathOrigin};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct Sha256Digest(pub(crate) [u8; 32]);

impl TryFrom<String> for Sha256Digest {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let mut bytes = [0; 32];
        hex::decode_to_slice(text.trim(), &mut bytes)
            .map_err(|_| format!("invalid sha256 {text:?}: expected 64 hexadecimal digits"))?;
        Ok(Self(bytes))
    }
}

impl fmt::Display for Sha256Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) enum SourceOrigin {
    Path(Box<PathOrigin>),
    Url { url: HttpUrl, sha256: Sha256Digest },
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum SourceError {
    #[error("the source has sha256 {actual}, but the recipe pins {expected}")]
    WrongDigest {
        expected: Sha256Digest,
        actual: Sha256Digest,
    },
    #[error("the source is {}, which is not below the collection's directory or is hidden", .0.display())]
    OutsideCollection(PathBuf),
    #[error("the source holds the private key {}", .0.display())]
    PrivateKey(PathBuf),
    #[error("the source has files that may be secret:{0}")]
    PossibleSecrets(Findings),
    #[error("the source has `exclude`, but is not a directory")]
    ExcludeInFile,
    #[error("cannot download the source: {0}")]
    Download(String),
    /// See [`RequestError::is_unanswered`].
    #[error("cannot download the source: {0}")]
    Unanswered(String),
    #[error(transparent)]
    Blob(#[from] BlobError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// A source blob and where its bytes are.
#[derive(Debug, Clone)]
pub struct Source {
    blob: BlobRef,
    content: Content,
    /// The temporary directory that holds `content`.
    directory: Option<Arc<TempDir>>,
}

impl Source {
    /// Wraps a NAR archive that is held in memory.
    pub fn from_nar(nar: Vec<u8>) -> Self {
        Self {
            blob: BlobRef::from_nar(&nar),
            content: Content::Nar(nar.into()),
            directory: None,
        }
    }

    /// Wraps a tree that was verified as `blob`.
    pub(crate) fn from_verified_path(blob: BlobRef, path: PathBuf) -> Self {
        Self {
            blob,
            content: Content::Path(path),
            directory: None,
        }
    }

    /// Hashes the file or directory at `path`, following a symlink at `path` itself.
    pub(crate) fn from_path(path: &Path) -> Result<Self, BlobError> {
        let path = fs_err::canonicalize(path)?;
        Ok(Self {
            blob: hash_path(&path)?,
            content: Content::Path(path),
            directory: None,
        })
    }

    /// [`Self::from_path`], which fails if `sha256` is present and is not that of `path`.
    pub(crate) fn from_pinned_path(
        path: &Path,
        sha256: Option<Sha256Digest>,
    ) -> Result<Self, SourceError> {
        let source = Self::from_path(path)?;
        if let Some(expected) = sha256 {
            check_digest(expected, compute_sha256(path)?)?;
        }
        Ok(source)
    }

    /// Keeps `directory` until the last clone of the source is dropped.
    pub(crate) fn with_directory(mut self, directory: TempDir) -> Self {
        self.directory = Some(Arc::new(directory));
        self
    }

    pub fn get_blob(&self) -> BlobRef {
        self.blob
    }

    /// A path's files may have changed since they were hashed. An upload checks them again.
    pub fn get_content(&self) -> &Content {
        &self.content
    }
}

/// Computes the SHA-256 of a file's bytes, or of a directory's archive.
fn compute_sha256(path: &Path) -> Result<Sha256Digest, BlobError> {
    let mut writer = BufWriter::with_capacity(1 << 16, Sha256Writer::default());
    if path.is_dir() {
        write_nar(&fs_err::canonicalize(path)?, &mut writer)?;
    } else {
        io::copy(&mut fs_err::File::open(path)?, &mut writer)?;
    }
    let hasher = writer.into_inner().map_err(|error| error.into_error())?.0;
    Ok(Sha256Digest(hasher.finalize().into()))
}

#[derive(Default)]
struct Sha256Writer(Sha256);

impl Write for Sha256Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn check_digest(expected: Sha256Digest, actual: Sha256Digest) -> Result<(), SourceError> {
    (expected == actual)
        .then_some(())
        .ok_or(SourceError::WrongDigest { expected, actual })
}

/// Downloaded files, each named by its SHA-256. Beside each are the blob id that it gives, and a
/// directory with an empty file for each URL that is known to have had this content.
#[derive(Debug, Clone)]
pub(crate) struct DownloadCache {
    directory: PathBuf,
}

impl DownloadCache {
    pub(crate) fn new(cache_directory: &Path) -> Self {
        Self {
            directory: cache_directory.join("downloads"),
        }
    }

    /// Returns the file that the URL of `origin` has served, or `None` if it needs [`Self::download_source`].
    pub(crate) fn resolve_source(
        &self,
        origin: &SourceOrigin,
    ) -> Result<Option<Source>, SourceError> {
        match origin {
            SourceOrigin::Url { url, sha256 } if self.get_url_path(url, *sha256).exists() => {
                self.read_download(*sha256)
            }
            _ => Ok(None),
        }
    }

    fn get_url_directory(&self, sha256: Sha256Digest) -> PathBuf {
        self.directory.join(format!("{sha256}.urls"))
    }

    /// The name is independent of the credentials, which its hash would expose to guessing.
    fn get_url_path(&self, url: &HttpUrl, sha256: Sha256Digest) -> PathBuf {
        self.get_url_directory(sha256)
            .join(hex::encode(Sha256::digest(url.to_public_string())))
    }

    /// Whether only other URLs are known to have had the content that `origin` pins.
    pub(crate) fn is_url_new(&self, origin: &SourceOrigin) -> bool {
        matches!(origin, SourceOrigin::Url { url, sha256 }
            if self.get_url_directory(*sha256).exists() && !self.get_url_path(url, *sha256).exists())
    }

    /// Records that `origin` stands for the cached file with its digest, and returns that source.
    pub(crate) fn confirm_origin(
        &self,
        origin: &SourceOrigin,
    ) -> Result<Option<Source>, SourceError> {
        if let SourceOrigin::Url { url, sha256 } = origin
            && self.read_download(*sha256)?.is_some()
        {
            hearth_io::fs::write_atomic(&self.get_url_path(url, *sha256), &[])?;
        }
        self.resolve_source(origin)
    }

    /// Hashes a download once. A file that is damaged later fails the hash check of the upload.
    pub(crate) fn read_download(
        &self,
        sha256: Sha256Digest,
    ) -> Result<Option<Source>, SourceError> {
        let path = self.directory.join(sha256.to_string());
        if !path.is_file() {
            return Ok(None);
        }
        let memo_path = path.with_extension("blob");
        let memo = fs_err::read(&memo_path)
            .ok()
            .and_then(|bytes| hearth_core::decode(&bytes).ok());
        if let Some(blob) = memo {
            return Ok(Some(Source {
                blob,
                content: Content::Path(path),
                directory: None,
            }));
        }
        let source = Source::from_path(&path)?;
        if compute_sha256(&path)? != sha256 {
            return Ok(None);
        }
        hearth_io::fs::write_durable(&memo_path, &hearth_core::encode(&source.blob))?;
        Ok(Some(source))
    }

    pub(crate) fn create_http_client() -> Result<HttpClient, SourceError> {
        build_client(&ClientOptions::default())
            .map_err(|error| SourceError::Download(format!("{error:#}")))
    }

    /// Resolves `origin`, downloading it first if it is a URL. See [`Download::with_fallback`] for `has_fallback`.
    pub(crate) async fn download_source(
        &self,
        http: &HttpClient,
        origin: &SourceOrigin,
        has_fallback: bool,
        on_bytes: impl Fn(u64),
    ) -> Result<Source, SourceError> {
        if let SourceOrigin::Url { url, sha256 } = origin {
            let download = Download::new(http, url).with_fallback(has_fallback);
            self.download_file(download, *sha256, on_bytes).await?;
        }
        let create_error =
            || SourceError::Download("the cached file changed while in use".to_owned());
        self.confirm_origin(origin)?.ok_or_else(create_error)
    }

    /// Keeps `blob` if it is a file with one of `digests`, and removes that digest.
    pub(crate) async fn fetch_blob(
        &self,
        fetcher: &Fetcher,
        blob: BlobRef,
        digests: &mut HashSet<Sha256Digest>,
    ) -> anyhow::Result<()> {
        fs_err::create_dir_all(&self.directory)?;
        let directory = tempfile::tempdir_in(&self.directory)?;
        let path = directory.path().join("source");
        fetcher.fetch_to_path(blob, &path).await?;
        if fs_err::symlink_metadata(&path)?.is_file()
            && let Some(sha256) = digests.take(&compute_sha256(&path)?)
        {
            // A download is never executable, and that bit is part of the blob id.
            let mut file = PendingFile::create_in(&self.directory)?;
            io::copy(&mut fs_err::File::open(&path)?, &mut file)?;
            file.commit(&self.directory.join(sha256.to_string()))?;
        }
        Ok(())
    }

    /// Writes `download` into the cache, unless its SHA-256 differs from `sha256`.
    async fn download_file(
        &self,
        mut download: Download,
        sha256: Sha256Digest,
        on_bytes: impl Fn(u64),
    ) -> Result<(), SourceError> {
        let convert_error = |error: RequestError| {
            let create_error = if error.is_unanswered() {
                SourceError::Unanswered
            } else {
                SourceError::Download
            };
            create_error(format!("{:#}", anyhow::Error::from(error)))
        };
        fs_err::create_dir_all(&self.directory)?;
        let mut file = PendingFile::create_in(&self.directory)?;
        let mut hasher = Sha256::new();
        let mut size = 0;
        while let Some(chunk) = download.read_chunk().await.map_err(convert_error)? {
            size += chunk.len() as u64;
            if size > MAX_BLOB_BYTES {
                return Err(BlobError::InvalidSize(size).into());
            }
            on_bytes(chunk.len() as u64);
            hasher.update(&chunk);
            file.write_all(&chunk)?;
        }
        check_digest(sha256, Sha256Digest(hasher.finalize().into()))?;
        Ok(file.commit(&self.directory.join(sha256.to_string()))?)
    }
}
