//! A directory of stored blobs, laid out so that any static file server can serve it.

use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hearth_core::{BlobId, BlobRef};
use parking_lot::Mutex;
use tempfile::NamedTempFile;

use crate::{
    BlobError, Decoder, Encoder, FRAME_BYTES, PREAMBLE_BYTES, VerifiedFrame, encode_path,
    get_max_stored_size, parse_preamble,
};

const BLOBS_DIRECTORY: &str = "blobs";
/// Starts the name of a file that is being inserted.
const TEMPORARY_PREFIX: &str = ".tmp-";
/// A reserve of bytes also keeps this many inodes free, or one in the next many of a smaller file system.
const MAX_RESERVED_INODE_COUNT: u64 = 4096;
const RESERVED_INODE_DIVISOR: u64 = 16;

/// Returns `blobs/ab/<hex>`: a blob's path below a directory's root or a server's base URL.
pub fn get_blob_path(id: BlobId) -> String {
    format!("{BLOBS_DIRECTORY}/{:02x}/{id}", id.0[0])
}

/// Whether an insertion survives a power loss.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Durability {
    /// The file and its directory entry are synced. For blobs that cannot be recomputed.
    Synced,
    /// A power loss may leave a damaged file, which readers detect.
    Unsynced,
}

/// Stored blobs under `<root>/blobs`. A file gets its name only after it has been verified.
#[derive(Debug, Clone)]
pub struct BlobDirectory {
    root: Arc<Path>,
    durability: Durability,
    /// The free space that received blobs leave on the file system.
    reserved_bytes: u64,
    /// Starts the names of the temporary files of this handle and its clones.
    temporary_prefix: Arc<str>,
    /// Whether `blobs` may have an entry that is not synced. It is locked while one is made or synced.
    has_unsynced_shard: Arc<Mutex<bool>>,
}

impl BlobDirectory {
    /// Opens or creates the directory for writing, and deletes the unfinished insertions of an
    /// earlier process. One process at a time may write to a root.
    pub fn open(root: impl AsRef<Path>, durability: Durability) -> io::Result<Self> {
        let directory = Self::open_without_cleanup(root, durability)?;
        for shard in 0..=u8::MAX {
            directory.clean_shard(shard)?;
        }
        Ok(directory)
    }

    /// As [`Self::open`], in constant time. The caller runs [`Self::clean_shard`] later.
    pub fn open_without_cleanup(
        root: impl AsRef<Path>,
        durability: Durability,
    ) -> io::Result<Self> {
        let directory = Self {
            durability,
            ..Self::open_read_only(root)
        };
        fs_err::create_dir_all(directory.root.join(BLOBS_DIRECTORY))?;
        for ancestor in fs_err::canonicalize(&directory.root)?.ancestors().take(2) {
            directory.sync_path(ancestor)?;
        }
        Ok(directory)
    }

    /// Opens the directory without changing it, so another process may be writing to it.
    pub fn open_read_only(root: impl AsRef<Path>) -> Self {
        Self {
            root: root.as_ref().into(),
            durability: Durability::Unsynced,
            reserved_bytes: 0,
            temporary_prefix: format!("{TEMPORARY_PREFIX}{:x}-", RandomState::new().hash_one(()))
                .into(),
            has_unsynced_shard: Arc::new(Mutex::new(true)),
        }
    }

    /// Makes the insertion of a received blob fail before it leaves less than `reserved_bytes` free.
    pub fn with_reserve(self, reserved_bytes: u64) -> Self {
        Self {
            reserved_bytes,
            ..self
        }
    }

    /// Returns the free space of the file system, which is 0 if it has no free inode beyond the reserve.
    pub fn read_free_bytes(&self) -> io::Result<u64> {
        let status = rustix::fs::statvfs(&*self.root)?;
        let has_inodes = self.has_spare_inodes(status.f_favail, status.f_files);
        Ok(status.f_bavail * status.f_frsize * u64::from(has_inodes))
    }

    fn has_spare_inodes(&self, free_count: u64, total_count: u64) -> bool {
        let reserved_count = match self.reserved_bytes {
            0 => 0,
            _ => MAX_RESERVED_INODE_COUNT.min(total_count / RESERVED_INODE_DIVISOR),
        };
        // A file system that allocates inodes on demand reports none.
        total_count == 0 || free_count > reserved_count
    }

    /// Fails with `StorageFull` if writing `size` bytes would use the reserve.
    pub fn check_free_space(&self, size: u64) -> io::Result<()> {
        let reserved_bytes = self.reserved_bytes;
        if reserved_bytes > 0 && self.read_free_bytes()? < reserved_bytes.saturating_add(size) {
            let message =
                format!("writing {size} bytes would leave less than {reserved_bytes} free");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        Ok(())
    }

    pub fn get_root(&self) -> &Path {
        &self.root
    }

    pub fn get_path(&self, id: BlobId) -> PathBuf {
        self.root.join(get_blob_path(id))
    }

    /// Returns whether the blob's file exists and is not empty, as a power loss leaves an unsynced
    /// one. It may have other damage.
    pub fn contains(&self, id: BlobId) -> bool {
        self.get_path(id)
            .metadata()
            .is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0)
    }

    /// Reads the NAR size from the blob's header.
    pub fn read_blob_ref(&self, id: BlobId) -> Result<BlobRef, BlobError> {
        read_file_preamble(id, &self.get_path(id))
    }

    /// Verifies the blob while it writes the NAR to `output`.
    pub fn read_nar<W: Write>(&self, blob: BlobRef, output: W) -> Result<W, BlobError> {
        decode_file(blob, &self.get_path(blob.id), output)
    }

    /// Decompresses and hashes the whole blob.
    pub fn verify(&self, id: BlobId) -> Result<BlobRef, BlobError> {
        verify_file(id, &self.get_path(id))
    }

    /// As [`Self::verify`], but reads a synced file from the disk. After a failed writeback, the page cache
    /// keeps bytes that the disk lacks.
    pub fn verify_on_disk(&self, id: BlobId) -> Result<BlobRef, BlobError> {
        let file = fs_err::File::open(self.get_path(id))?;
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)
            .map_err(io::Error::from)?;
        self.verify(id)
    }

    /// Lists every blob, in no particular order. Other files are ignored.
    pub fn list_ids(&self) -> io::Result<Vec<BlobId>> {
        fs_err::metadata(self.root.join(BLOBS_DIRECTORY))?;
        let shards = (0..=u8::MAX).map(|shard| self.list_shard(shard, false));
        Ok(shards.collect::<io::Result<Vec<_>>>()?.concat())
    }

    /// Lists the blobs whose ids start with the byte `shard`, and deletes the unfinished insertions
    /// that an earlier process left among them.
    pub fn clean_shard(&self, shard: u8) -> io::Result<Vec<BlobId>> {
        self.list_shard(shard, true)
    }

    fn list_shard(&self, shard: u8, should_clean: bool) -> io::Result<Vec<BlobId>> {
        let mut ids = Vec::new();
        let entries = match fs_err::read_dir(self.get_path(BlobId([shard; 32])).with_file_name(""))
        {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(ids),
            result => result?,
        };
        for entry in entries {
            let path = entry?.path();
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            if should_clean
                && name.starts_with(TEMPORARY_PREFIX)
                && !name.starts_with(&*self.temporary_prefix)
            {
                fs_err::remove_file(&path)?;
            }
            ids.extend(name.parse().ok().filter(|&id| self.get_path(id) == path));
        }
        Ok(ids)
    }

    /// Removes the blob if it exists.
    pub fn remove(&self, id: BlobId) -> io::Result<()> {
        match fs_err::remove_file(self.get_path(id)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    /// Compresses and inserts an archive held in memory.
    pub fn insert_nar(&self, nar: &[u8]) -> Result<BlobRef, BlobError> {
        let blob = BlobRef::from_nar(nar);
        let mut encoder = Encoder::new(blob, self.create_temporary_file(blob.id)?)?;
        encoder.write_all(nar)?;
        self.commit_file(blob.id, encoder.finish()?)?;
        Ok(blob)
    }

    /// Archives, compresses and inserts the tree at `path`. It fails unless that hashes to `blob`.
    pub fn insert_path(&self, blob: BlobRef, path: &Path) -> Result<(), BlobError> {
        let file = encode_path(blob, path, self.create_temporary_file(blob.id)?)?;
        Ok(self.commit_file(blob.id, file)?)
    }

    /// Verifies and inserts a stored blob held in memory.
    pub fn insert_stored(&self, blob: BlobRef, stored: &[u8]) -> Result<(), BlobError> {
        let mut pending = self.begin_insert(blob)?;
        pending.push(stored)?;
        pending.commit()
    }

    /// Starts inserting a stored blob that arrives as a stream.
    pub fn begin_insert(&self, blob: BlobRef) -> Result<PendingBlob, BlobError> {
        Ok(PendingBlob {
            directory: self.clone(),
            id: blob.id,
            file: self.create_temporary_file(blob.id)?,
            decoder: Decoder::new(blob, io::sink()),
        })
    }

    /// Starts inserting a blob from verified frames, which may come from different copies.
    pub fn begin_copy(&self, blob: BlobRef) -> Result<PendingCopy, BlobError> {
        Ok(PendingCopy {
            directory: self.clone(),
            id: blob.id,
            encoder: Encoder::new(blob, self.create_temporary_file(blob.id)?)?,
        })
    }

    /// Creates the file in the blob's own shard. Linux takes one lock for the whole file system to
    /// rename between directories.
    pub fn create_temporary_file(&self, id: BlobId) -> io::Result<NamedTempFile> {
        let shard = self.get_path(id).with_file_name("");
        let mut builder = tempfile::Builder::new();
        builder
            .prefix(&*self.temporary_prefix)
            .permissions(std::fs::Permissions::from_mode(0o644));
        match builder.tempfile_in(&shard) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let mut has_unsynced_shard = self.has_unsynced_shard.lock();
                *has_unsynced_shard = true;
                fs_err::create_dir_all(&shard)?;
                builder.tempfile_in(&shard)
            }
            result => result,
        }
    }

    /// Renames a verified file into place. It replaces an existing copy, which may be damaged.
    pub fn commit_file(&self, id: BlobId, file: NamedTempFile) -> io::Result<()> {
        if self.durability == Durability::Synced {
            file.as_file().sync_all()?;
        }
        file.persist(self.get_path(id))?;
        self.sync_entry(id)?;
        // There is rarely such a file, and one that remains only takes space.
        let _ = std::fs::remove_file(self.get_unreadable_path(id));
        Ok(())
    }

    /// Makes an existing file as durable as an inserted one.
    pub fn sync_blob(&self, id: BlobId) -> io::Result<()> {
        self.sync_path(&self.get_path(id))?;
        // Another program may have created the shard.
        *self.has_unsynced_shard.lock() = true;
        self.sync_entry(id)
    }

    fn sync_entry(&self, id: BlobId) -> io::Result<()> {
        self.sync_path(&self.get_path(id).with_file_name(""))?;
        let mut has_unsynced_shard = self.has_unsynced_shard.lock();
        if *has_unsynced_shard {
            self.sync_path(&self.root.join(BLOBS_DIRECTORY))?;
            *has_unsynced_shard = false;
        }
        Ok(())
    }

    fn sync_path(&self, path: &Path) -> io::Result<()> {
        match self.durability {
            Durability::Synced => fs_err::File::open(path)?.sync_all(),
            Durability::Unsynced => Ok(()),
        }
    }
}

fn read_file_preamble(id: BlobId, path: &Path) -> Result<BlobRef, BlobError> {
    let mut preamble = Vec::with_capacity(PREAMBLE_BYTES);
    fs_err::File::open(path)?
        .take(PREAMBLE_BYTES as u64)
        .read_to_end(&mut preamble)?;
    parse_preamble(id, &preamble)
}

fn decode_file<W: Write>(blob: BlobRef, path: &Path, output: W) -> Result<W, BlobError> {
    let file = fs_err::File::open(path)?;
    let mut decoder = Decoder::new(blob, output);
    let capacity = get_max_stored_size(blob.size.min(FRAME_BYTES as u64));
    let mut reader = BufReader::with_capacity(capacity as usize, file);
    io::copy(&mut reader, &mut decoder)?;
    decoder.finish()
}

pub(crate) fn verify_file(id: BlobId, path: &Path) -> Result<BlobRef, BlobError> {
    let blob = read_file_preamble(id, path)?;
    decode_file(blob, path, io::sink())?;
    Ok(blob)
}

/// An insertion in progress. Dropping it leaves nothing behind.
pub struct PendingBlob {
    directory: BlobDirectory,
    id: BlobId,
    file: NamedTempFile,
    decoder: Decoder<io::Sink>,
}

impl PendingBlob {
    /// Verifies and writes the next stored bytes.
    pub fn push(&mut self, stored: &[u8]) -> Result<(), BlobError> {
        self.decoder.push(stored)?;
        self.directory.check_free_space(stored.len() as u64)?;
        Ok(self.file.write_all(stored)?)
    }

    /// Checks that the blob is complete and makes it visible.
    pub fn commit(self) -> Result<(), BlobError> {
        self.decoder.finish()?;
        Ok(self.directory.commit_file(self.id, self.file)?)
    }
}

/// A frame-by-frame insertion in progress. Dropping it leaves nothing behind.
pub struct PendingCopy {
    directory: BlobDirectory,
    id: BlobId,
    encoder: Encoder<NamedTempFile>,
}

impl PendingCopy {
    pub fn push(&mut self, frame: &VerifiedFrame) -> Result<(), BlobError> {
        self.directory.check_free_space(0)?;
        Ok(self.encoder.copy_frame(frame)?)
    }

    /// Checks that the frames were those of the blob, in order, and makes it visible.
    pub fn commit(self) -> Result<(), BlobError> {
        Ok(self
            .directory
            .commit_file(self.id, self.encoder.finish()?)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reserve_of_bytes_also_keeps_inodes_free() {
        for (reserved_bytes, free_count, total_count, expected) in [
            (1, 256, 4096, false),
            (1, 257, 4096, true),
            (1, 4096, 1 << 30, false),
            (1, 4097, 1 << 30, true),
            (1, 0, 0, true),
            (0, 1, 4096, true),
        ] {
            let directory = BlobDirectory::open_read_only("").with_reserve(reserved_bytes);
            let actual = directory.has_spare_inodes(free_count, total_count);
            assert_eq!(actual, expected, "{free_count} of {total_count}");
        }
    }
}
