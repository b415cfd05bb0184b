//! The ids of the blobs in a directory, which replicas compare during each recovery and repair. Only
//! the shards that have changed are listed again.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use hearth_blob::BlobDirectory;
use hearth_core::BlobId;
use hearth_io::fs::ignore_not_found;
use parking_lot::Mutex;

/// Exceeds the resolution of file times. A change that soon after another can leave the time as it is.
const SETTLE_DURATION: Duration = Duration::from_secs(2);

/// The inode and the change time of a shard's directory, if that exists.
type ShardVersion = Option<(u64, i64, i64)>;

struct Shard {
    version: ShardVersion,
    first_seen_time: Instant,
    /// Whether `ids` were listed [`SETTLE_DURATION`] after `version` was first seen.
    is_settled: bool,
    ids: Vec<BlobId>,
}

pub(super) struct BlobList {
    directory: BlobDirectory,
    shards: Mutex<[Option<Shard>; 256]>,
}

impl BlobList {
    /// A listing also deletes the unfinished insertions of every handle but `directory` and its clones.
    pub(super) fn new(directory: BlobDirectory) -> Self {
        Self {
            directory,
            shards: Mutex::new([const { None }; _]),
        }
    }

    /// Returns every blob that was present at the call, in order. It blocks.
    pub(super) fn list_ids(&self) -> io::Result<Vec<BlobId>> {
        self.list_ids_at(Instant::now())
    }

    /// `now` precedes the call.
    fn list_ids_at(&self, now: Instant) -> io::Result<Vec<BlobId>> {
        let mut ids = Vec::new();
        for (byte, slot) in (0..=u8::MAX).zip(self.shards.lock().iter_mut()) {
            let path = self
                .directory
                .get_path(BlobId([byte; 32]))
                .with_file_name("");
            let metadata = ignore_not_found(fs_err::metadata(path))?;
            let version =
                metadata.map(|status| (status.ino(), status.ctime(), status.ctime_nsec()));
            slot.take_if(|shard| shard.version != version);
            let shard = slot.get_or_insert_with(|| Shard {
                version,
                first_seen_time: Instant::now(),
                is_settled: false,
                ids: Vec::new(),
            });
            if !shard.is_settled {
                shard.ids = self.directory.clean_shard(byte)?;
                shard.ids.sort_unstable();
                shard.is_settled =
                    now.saturating_duration_since(shard.first_seen_time) > SETTLE_DURATION;
            }
            ids.extend_from_slice(&shard.ids);
        }
        Ok(ids)
    }
}

#[cfg(test)]
mod tests {
    use hearth_blob::Durability;

    use super::*;

    #[test]
    fn the_list_follows_every_insertion_and_removal() {
        let root = tempfile::tempdir().unwrap();
        let directory = BlobDirectory::open(root.path(), Durability::Unsynced).unwrap();
        let list = BlobList::new(directory.clone());
        let create_id = |byte| {
            BlobId(std::array::from_fn(|index| {
                if index == 0 { byte % 2 } else { byte }
            }))
        };
        let mut expected = Vec::new();
        for byte in 0..50 {
            let id = create_id(byte);
            let file = directory.create_temporary_file(id).unwrap();
            assert_eq!(list.list_ids().unwrap(), expected);
            directory.commit_file(id, file).unwrap();
            expected.push(id);
            expected.sort_unstable();
            assert_eq!(list.list_ids().unwrap(), expected);
        }
        let later = Instant::now() + 2 * SETTLE_DURATION;
        assert_eq!(list.list_ids_at(later).unwrap(), expected);
        assert!(
            list.shards
                .lock()
                .iter()
                .flatten()
                .all(|shard| shard.is_settled)
        );
        fs_err::remove_dir_all(directory.get_path(create_id(1)).with_file_name("")).unwrap();
        expected.retain(|id| id.0[0] == 0);
        assert_eq!(list.list_ids().unwrap(), expected);
    }
}
