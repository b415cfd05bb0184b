//! Replicas that an operator has declared lost, so that the others recover without them.
//!
//! Such a replica may only be paused or cut off, and hold votes or acknowledgements that a wiped
//! peer has forgotten. So a recovery counts only peers that have saved the declaration, and those
//! refuse the absent replica's appends and vote requests. A declaration lasts until its replica
//! answers and has given up its own ballot.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_io::fs::{ignore_not_found, read_limited, write_durable};

use crate::Consensus;
use crate::frame::{encode_checksummed, strip_checksum};
use crate::recovery_rule::{Phase, Report};

const FILE_NAME: &str = "absences";
const VERSION: u8 = 5;
const MAX_FILE_BYTES: u64 = 1 << 20;

/// One declaration. `nonce` distinguishes it from a later one about the same replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Absence {
    pub replica_id: u64,
    pub nonce: u64,
}

/// All fields only grow, so replicas can merge theirs in any order.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Absences {
    declared: BTreeSet<Absence>,
    ended: BTreeSet<Absence>,
}

impl Absences {
    pub(crate) fn from_ids(replica_ids: &BTreeSet<u64>, nonce: u64) -> Self {
        let declare = |&replica_id| Absence { replica_id, nonce };
        Self {
            declared: replica_ids.iter().map(declare).collect(),
            ended: BTreeSet::new(),
        }
    }

    /// `last_term` is that of the log's last entry. A damaged file counts as a lost one, and the
    /// peers' copies replace it during recovery.
    pub(crate) fn read(directory: &Path, last_term: u64) -> io::Result<Self> {
        let bytes = ignore_not_found(read_limited(&directory.join(FILE_NAME), MAX_FILE_BYTES))?;
        match bytes
            .as_deref()
            .and_then(|bytes| strip_checksum(0, bytes)?.split_first())
        {
            Some((&(1 | VERSION), content)) => borsh::from_slice(content),
            // These also hold the first term of a clock epoch. If the log has not reached it, the
            // declarations were made for an accepted loss, and must not resume the log without one.
            Some((2..VERSION, mut content)) => {
                let (absences, epoch_term) = <(Self, u64)>::deserialize(&mut content)?;
                Ok(if epoch_term <= last_term {
                    absences
                } else {
                    Self::default()
                })
            }
            Some((version, _)) => Err(io::Error::other(format!(
                "unsupported version {version} of `{FILE_NAME}`: this program reads version {VERSION}"
            ))),
            None => Ok(Self::default()),
        }
    }

    pub(crate) fn write(&self, directory: &Path) -> io::Result<()> {
        let bytes = encode_checksummed(0, &(VERSION, self));
        write_durable(&directory.join(FILE_NAME), &bytes)
    }

    pub(crate) fn list_absent_ids(&self) -> BTreeSet<u64> {
        self.declared
            .difference(&self.ended)
            .map(|absence| absence.replica_id)
            .collect()
    }

    /// Ends the declarations about replica `id` if `report`, which it gave after they were made,
    /// shows that it neither leads nor campaigns.
    pub(crate) fn record_report(&mut self, id: u64, report: &Report) {
        if report.phase == Phase::Recovering || report.ballot.replica_id != id {
            self.ended.extend(
                self.declared
                    .iter()
                    .filter(|absence| absence.replica_id == id),
            );
        }
    }
}

impl Consensus {
    /// Returns the replicas that are declared lost and have not returned.
    pub async fn list_absent_ids(&self) -> BTreeSet<u64> {
        self.0.absences.read().await.list_absent_ids()
    }

    /// Lets the group recover without `replica_ids`, each of which counts as a lost disk. The caller
    /// states that they and any replicas that were restored from a backup are together a minority.
    pub async fn declare_lost(&self, replica_ids: &BTreeSet<u64>) -> io::Result<()> {
        let declared = Absences::from_ids(replica_ids, rand::random());
        self.merge_absences(&declared).await.map(drop)
    }

    /// Saves the union of this replica's absences and `other`, and returns it. No request of an
    /// absent replica is in progress afterwards.
    pub(crate) async fn merge_absences(&self, other: &Absences) -> io::Result<Absences> {
        let merge = |own: &Absences| Absences {
            declared: &own.declared | &other.declared,
            ended: &own.ended | &other.ended,
        };
        let current = self.0.absences.read().await.clone();
        if merge(&current) == current {
            return Ok(current);
        }
        // The task holds the lock, so that a cancelled request cannot reorder two writes.
        let mut own = self.0.absences.clone().write_owned().await;
        let merged = merge(&own);
        let directory = self.0.transport.config.directory.clone();
        tokio::task::spawn_blocking(move || {
            merged.write(&directory)?;
            tracing::info!(ids = ?merged.list_absent_ids(), "the replicas that are declared lost changed");
            own.clone_from(&merged);
            Ok(merged)
        })
        .await?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_of_earlier_versions_keep_their_declarations_unless_an_acceptance_is_pending() {
        let directory = tempfile::tempdir().unwrap();
        let read_file = |bytes: Vec<u8>| {
            write_durable(&directory.path().join(FILE_NAME), &bytes).unwrap();
            Absences::read(directory.path(), 7).unwrap()
        };
        let expected = Absences::from_ids(&[5].into(), 9);
        assert_eq!(
            read_file(encode_checksummed(0, &(1u8, &expected))),
            expected
        );
        let content = (2u8, &expected, 7u64);
        assert_eq!(read_file(encode_checksummed(0, &content)), expected);
        let incarnations = vec![(1u64, 2u64)];
        let content = (3u8, &expected, 7u64, &incarnations);
        assert_eq!(read_file(encode_checksummed(0, &content)), expected);
        let content = (3u8, &expected, 8u64, &incarnations);
        assert_eq!(
            read_file(encode_checksummed(0, &content)),
            Absences::default()
        );
    }
}
