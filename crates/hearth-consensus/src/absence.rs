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
use crate::recovery_rule::{LossAcceptance, Phase, Report};

const FILE_NAME: &str = "absences";
const VERSION: u8 = 4;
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
    /// The latest accepted loss. It is saved and sent with the declarations, which could otherwise
    /// resume the log in the abandoned epoch. This copy covers no lost disk.
    pub acceptance: LossAcceptance,
}

impl Absences {
    pub(crate) fn from_ids(replica_ids: &BTreeSet<u64>, acceptance: LossAcceptance) -> Self {
        let declare = |&replica_id| Absence {
            replica_id,
            nonce: rand::random(),
        };
        Self {
            declared: replica_ids.iter().map(declare).collect(),
            ended: BTreeSet::new(),
            acceptance,
        }
    }

    /// A damaged file counts as a lost one. The peers' copies replace it during recovery.
    pub(crate) fn read(directory: &Path) -> io::Result<Self> {
        let bytes = ignore_not_found(read_limited(&directory.join(FILE_NAME), MAX_FILE_BYTES))?;
        match bytes
            .as_deref()
            .and_then(|bytes| strip_checksum(0, bytes)?.split_first())
        {
            Some((&VERSION, content)) => borsh::from_slice(content),
            // Earlier versions lack a suffix of `acceptance`, whose default is all zeros.
            Some((1..VERSION, content)) => {
                let padding = hearth_io::wire::encode(&LossAcceptance::default());
                Self::deserialize(&mut &[content, &padding].concat()[..])
            }
            Some((version, _)) => Err(io::Error::other(format!(
                "unsupported version {version} of `{FILE_NAME}`: this program reads version {VERSION}"
            ))),
            None => Ok(Self::default()),
        }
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

    /// Saves the union of this replica's absences and `other`, and returns it. No request of an
    /// absent replica is in progress afterwards. A running replica that has missed the acceptance
    /// of a loss, or whose log it does not admit, recovers again.
    pub(crate) async fn merge_absences(&self, other: &Absences) -> io::Result<Absences> {
        let guard = &self.0.epoch_guard;
        let ballot = other.acceptance.get_ballot();
        if self.is_named_by(&other.acceptance) {
            guard.allow_epoch(ballot.get_epoch());
        }
        let merged = self.save_absences(other).await?;
        self.0.transport.record_acceptance(&merged.acceptance);
        if self.get_raft().is_ok() {
            guard.check_ballot(ballot).map_err(io::Error::other)?;
            guard
                .check_log(&merged.acceptance)
                .map_err(io::Error::other)?;
        }
        Ok(merged)
    }

    pub(crate) fn is_named_by(&self, acceptance: &LossAcceptance) -> bool {
        acceptance.incarnations.get(&self.0.transport.config.id) == Some(&self.0.incarnation)
    }

    async fn save_absences(&self, other: &Absences) -> io::Result<Absences> {
        let merge = |own: &Absences| Absences {
            declared: &own.declared | &other.declared,
            ended: &own.ended | &other.ended,
            acceptance: (&own.acceptance).max(&other.acceptance).clone(),
        };
        let current = self.0.absences.read().await.clone();
        if merge(&current) == current {
            return Ok(current);
        }
        // The task holds the lock, so that a cancelled request cannot reorder two writes.
        let mut own = self.0.absences.clone().write_owned().await;
        let merged = merge(&own);
        let path = self.0.transport.config.directory.join(FILE_NAME);
        tokio::task::spawn_blocking(move || {
            write_durable(&path, &encode_checksummed(0, &(VERSION, &merged)))?;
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
    fn files_of_earlier_versions_keep_their_fields() {
        let directory = tempfile::tempdir().unwrap();
        let read_file = |bytes: Vec<u8>| {
            write_durable(&directory.path().join(FILE_NAME), &bytes).unwrap();
            Absences::read(directory.path()).unwrap()
        };
        let mut expected = Absences::from_ids(&[5].into(), LossAcceptance::default());
        let sets = (expected.declared.clone(), expected.ended.clone());
        assert_eq!(read_file(encode_checksummed(0, &(1u8, &sets))), expected);
        expected.acceptance.term = 7;
        assert_eq!(
            read_file(encode_checksummed(0, &(2u8, &sets, 7u64))),
            expected
        );
        expected.acceptance.incarnations.insert(1, 2);
        let content = (3u8, &sets, 7u64, &expected.acceptance.incarnations);
        assert_eq!(read_file(encode_checksummed(0, &content)), expected);
    }
}
