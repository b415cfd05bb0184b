//! Finished records on disk, kept until the log acknowledges them and a mirror holds their blobs.

use std::io;
use std::path::{Path, PathBuf};

use hearth_core::{BlobRef, Record, Signed, decode, encode, hash_in_domain};
use hearth_io::fs::{create_directory, ignore_not_found, write_durable};
use hearth_io::remove_tree;

use crate::Content;

pub(crate) type Contents = Vec<(BlobRef, Content)>;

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

    /// Returns each blob of `record`, and the path of its tree.
    fn list_tree_paths(&self, record: &Signed<Record>) -> Vec<(BlobRef, PathBuf)> {
        let get_tree_path = |(index, blob)| match index {
            0 => (blob, self.get_path(record, "output")),
            _ => (blob, self.get_path(record, &format!("output-{index}"))),
        };
        let blobs = record.body.outcome.list_blobs();
        blobs.into_iter().enumerate().map(get_tree_path).collect()
    }

    /// Stores `record` durably, and moves the trees among `contents` into the outbox.
    ///
    /// The trees are not synced: an upload checks their hashes, and another run can replace them.
    pub(crate) fn insert(
        &self,
        record: &Signed<Record>,
        contents: &mut Contents,
    ) -> io::Result<()> {
        for (blob, destination) in self.list_tree_paths(record) {
            if let Some((_, Content::Path(path))) = contents.iter_mut().find(|each| each.0 == blob)
                && destination.symlink_metadata().is_err()
            {
                fs_err::rename(&path, &destination)?;
                *path = destination;
            }
        }
        write_durable(&self.get_path(record, "record"), &encode(record))
    }

    pub(crate) fn remove(&self, record: &Signed<Record>) -> io::Result<()> {
        ignore_not_found(fs_err::remove_file(self.get_path(record, "record"))).map(drop)
    }

    /// Returns what an earlier process left, and deletes everything else in the directory.
    pub(crate) fn load(&self) -> io::Result<Vec<(Signed<Record>, Contents)>> {
        let mut records = Vec::new();
        for entry in fs_err::read_dir(&self.directory)? {
            let path = entry?.path();
            let record = ignore_not_found(fs_err::read(path.with_extension("record")))?
                .and_then(|bytes| decode::<Signed<Record>>(&bytes).ok());
            match record {
                Some(record) if path == self.get_path(&record, "record") => {
                    let contents = (self.list_tree_paths(&record).into_iter())
                        .filter(|(_, path)| path.symlink_metadata().is_ok())
                        .map(|(blob, path)| (blob, Content::Path(path)));
                    records.push((record, contents.collect()));
                }
                Some(record)
                    if self
                        .list_tree_paths(&record)
                        .iter()
                        .any(|each| each.1 == path) => {}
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
    fn record_and_outputs_survive_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let (outbox_path, mut contents) = (directory.path().join("outbox"), Vec::new());
        let outputs = ["doc", "out"].map(|name| {
            let path = directory.path().join(name);
            fs_err::write(&path, name).unwrap();
            let blob = hearth_blob::hash_path(&path).unwrap();
            contents.push((blob, Content::Path(path)));
            (name.parse().unwrap(), blob)
        });
        let outputs = outputs.into_iter().collect();
        let body = Record::new(ActionId([1; 32]), Level::Base, Outcome::Success { outputs });
        let record = Signed::new(&NetworkId([2; 32]), &SecretKey::generate(), body);
        Outbox::open(&outbox_path)
            .unwrap()
            .insert(&record, &mut contents)
            .unwrap();
        fs_err::write(outbox_path.join("torn.record"), [1, 2, 3]).unwrap();

        let outbox = Outbox::open(&outbox_path).unwrap();
        assert_eq!(outbox.load().unwrap(), [(record.clone(), contents.clone())]);
        for (blob, content) in contents {
            assert!(
                matches!(content, Content::Path(path) if hearth_blob::hash_path(&path).unwrap() == blob)
            );
        }
        outbox.remove(&record).unwrap();
        assert!(outbox.load().unwrap().is_empty());
        assert_eq!(fs_err::read_dir(&outbox_path).unwrap().count(), 0);
    }
}
