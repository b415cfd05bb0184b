//! The manifest of a backup, and the selection of the most advanced one.
//!
//! A name is `EPOCH-INDEX[_TAIL[-TERM-LEADER]].json`, with the last committed index, the last index
//! of the tail, and the ballot of that entry. Names only narrow the selection: positions are read
//! from the archives.

use anyhow::{Context, ensure};
use bytes::Bytes;
use hearth_consensus::{ArchivePositions, Ballot};
use hearth_io::WithHint;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::object_storage::ObjectStorage;

pub(super) const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    pub version: u32,
    pub last_index: u64,
    pub archive_names: Vec<String>,
    /// The archive of the entries after `last_index`, which are not known to be committed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tail: Option<Tail>,
    /// The file, which is empty for epoch 0.
    #[serde(with = "hex")]
    pub certificate: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Tail {
    pub archive_name: String,
    pub last_index: u64,
}

impl Manifest {
    /// Returns the key without the ballot and the extension.
    pub(super) fn get_key_stem(&self, epoch: u64) -> String {
        let tail = self.tail.as_ref();
        let suffix = tail.map_or_else(String::new, |tail| format!("_{:020}", tail.last_index));
        format!("manifests/{epoch:020}-{:020}{suffix}", self.last_index)
    }

    pub(super) fn count_entries(&self) -> u64 {
        self.tail
            .as_ref()
            .map_or(self.last_index, |tail| tail.last_index)
            + 1
    }

    /// Tails of equal length can differ, so each is named by `last_ballot` and replaces no other.
    /// The previous release requires the name without a ballot, which sorts after those.
    pub(super) async fn write_objects(
        &self,
        storage: &ObjectStorage,
        epoch: u64,
        last_ballot: Ballot,
    ) -> anyhow::Result<()> {
        let stem = self.get_key_stem(epoch);
        let content = serde_json::to_vec_pretty(self)?;
        let key = format!("{stem}.json");
        if self.tail.is_none() || !self.has_intact_alternative(storage, &key).await? {
            storage.write_object(&key, content.as_slice()).await?;
        }
        if self.tail.is_some() {
            let Ballot { term, replica_id } = last_ballot;
            let key = format!("{stem}-{term}-{replica_id}.json");
            storage.write_object(&key, content.as_slice()).await?;
        }
        Ok(())
    }

    /// Returns whether `key` holds a manifest that differs from this one at most in its archives, and those exist.
    async fn has_intact_alternative(
        &self,
        storage: &ObjectStorage,
        key: &str,
    ) -> anyhow::Result<bool> {
        let Ok(other) = Self::read(storage, key).await else {
            return Ok(false);
        };
        let tail_name = other.tail.as_ref().map(|tail| &tail.archive_name);
        for name in other.archive_names.iter().chain(tail_name) {
            if !storage.has_object(&format!("archives/{name}")).await? {
                return Ok(false);
            }
        }
        Ok(other.get_key_stem(0) == self.get_key_stem(0) && other.certificate == self.certificate)
    }

    async fn read(storage: &ObjectStorage, key: &str) -> anyhow::Result<Self> {
        #[derive(Deserialize)]
        struct Header {
            version: u32,
        }

        let bytes = storage.read_object(key).await?.unwrap_or_default();
        let Header { version } = serde_json::from_slice(&bytes)?;
        ensure!(
            version == VERSION,
            "it has version {version}, and this program reads version {VERSION}"
        );
        Ok(serde_json::from_slice(&bytes)?)
    }
}

pub(super) async fn read_archive(storage: &ObjectStorage, name: &str) -> anyhow::Result<Bytes> {
    let content = storage.read_object(&format!("archives/{name}")).await?;
    content.with_context(|| format!("archive {name} is missing"))
}

/// Returns the epoch, the last committed index and the last index that `name` states.
fn parse_name(name: &str) -> Option<(u64, u64, u64)> {
    let mut parts = name.strip_suffix(".json")?.split('-');
    let epoch = parts.next()?.parse().ok()?;
    let indexes = parts.next()?;
    let (committed, last) = indexes.split_once('_').unwrap_or((indexes, indexes));
    Some((epoch, committed.parse().ok()?, last.parse().ok()?))
}

/// Returns the key and the manifest of the log that Raft would elect: in the highest epoch, the one
/// with the greatest last position among those that hold every entry that is known to be committed.
pub(super) async fn select_manifest(storage: &ObjectStorage) -> anyhow::Result<(String, Manifest)> {
    let names = storage.list_names("manifests").await?;
    let parse = |name: &String| Some((parse_name(name)?, format!("manifests/{name}")));
    let mut backups = Vec::from_iter(names.iter().filter_map(parse));
    backups.sort();
    let ((epoch, committed_index, _), newest_key) = backups
        .last()
        .cloned()
        .context("it holds no complete backup of this network")?;
    let open_archive = async |name: &str| {
        let content = read_archive(storage, name).await?;
        block_in_place(|| ArchivePositions::from_content(name, &content))
    };
    let read_committed = async {
        let manifest = Manifest::read(storage, &newest_key).await?;
        let name = manifest.archive_names.last().context("it has no archive")?;
        anyhow::Ok((open_archive(name).await?.get_last_position(), manifest))
    };
    let (committed, manifest) = describe_failure(read_committed.await, &newest_key)?;
    let mut selected = (committed, newest_key, manifest);
    for ((other_epoch, _, last_index), key) in backups.into_iter().rev() {
        if other_epoch != epoch || last_index <= committed_index {
            continue;
        }
        let read_tail = async {
            let manifest = Manifest::read(storage, &key).await?;
            let tail = manifest.tail.as_ref().context("it has no tail")?;
            anyhow::Ok((open_archive(&tail.archive_name).await?, manifest))
        };
        let (tail, manifest) = describe_failure(read_tail.await, &key)?;
        let has_committed =
            manifest.last_index == committed.index || tail.contains_position(committed);
        if has_committed && tail.get_last_position() > selected.0 {
            selected = (tail.get_last_position(), key, manifest);
        }
    }
    Ok((selected.1, selected.2))
}

fn describe_failure<T>(result: anyhow::Result<T>, key: &str) -> anyhow::Result<T> {
    result
        .with_context(|| format!("cannot read {key}, which may hold the latest entries"))
        .with_hint("repeat the command; only if that backup stays damaged, give it up by moving the file out of `manifests/`")
}
