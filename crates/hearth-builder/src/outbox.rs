//! Finished records on disk, kept until the log acknowledges them and a mirror holds their blobs.

use std::io;
use std::path::{Path, PathBuf};

use hearth_core::{Record, Signed, decode, encode, hash_in_domain};
use hearth_io::fs::{create_directory, ignore_not_found, write_durable};
use hearth_io::remove_tree;

#[derive(Debug, Clone)]
pub(crate) struct Outbox {
    directory: PathBuf,
}

impl Outbox {
    pub(crate) fn open(directory: &Path) -> io::Result<Self> {
        create_directory(directory)?;
        Ok(Self {
            directory: directory.to_owned(),
        })
    }

    fn get_path(&self, record: &Signed<Record>, extension: &str) -> PathBuf {
        let name = blake3::Hash::from(hash_in_domain("outbox", record));
        self.directory.join(format!("{name}.{extension}"))
    }

    /// Stores `record` durably.
    pub(crate) fn insert(&self, record: &Signed<Record>) -> io::Result<()> {
        write_durable(&self.get_path(record, "record"), &encode(record))
    }

    pub(crate) fn remove(&self, record: &Signed<Record>) -> io::Result<()> {
        ignore_not_found(fs_err::remove_file(self.get_path(record, "record"))).map(drop)
    }

    pub(crate) fn count_records(&self) -> io::Result<usize> {
        fs_err::read_dir(&self.directory)?.try_fold(0, |count, entry| {
            let is_record = entry?
                .path()
                .extension()
                .is_some_and(|each| each == "record");
            Ok(count + usize::from(is_record))
        })
    }

    /// Returns what an earlier process left, and deletes everything else in the directory. A
    /// version 1 record comes with the path of its output tree.
    pub(crate) fn load(&self) -> io::Result<Vec<(Signed<Record>, Option<PathBuf>)>> {
        let mut records = Vec::new();
        for entry in fs_err::read_dir(&self.directory)? {
            let path = entry?.path();
            let record = ignore_not_found(fs_err::read(path.with_extension("record")))?
                .and_then(|bytes| decode::<Signed<Record>>(&bytes).ok());
            match record {
                Some(record) if path == self.get_path(&record, "record") => {
                    let tree_path = self.get_path(&record, "output");
                    records.push((
                        record,
                        tree_path.symlink_metadata().is_ok().then_some(tree_path),
                    ));
                }
                Some(record) if path == self.get_path(&record, "output") => {}
                _ => remove_tree(&path)?,
            }
        }
        Ok(records)
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::{ActionId, Level, NetworkId, Outcome, SecretKey};

    use super::*;

    #[test]
    fn record_survives_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let outbox_path = directory.path().join("outbox");
        let outputs = hearth_core::BlobRef::from_nar(b"").into();
        let body = Record::new(ActionId([1; 32]), Level::Base, Outcome::Success { outputs });
        let record = Signed::new(&NetworkId([2; 32]), &SecretKey::generate(), body);
        Outbox::open(&outbox_path).unwrap().insert(&record).unwrap();
        fs_err::write(outbox_path.join("torn.record"), [1, 2, 3]).unwrap();

        let outbox = Outbox::open(&outbox_path).unwrap();
        assert_eq!(outbox.load().unwrap(), [(record.clone(), None)]);
        outbox.remove(&record).unwrap();
        assert!(outbox.load().unwrap().is_empty());
        assert_eq!(fs_err::read_dir(&outbox_path).unwrap().count(), 0);
    }
}
