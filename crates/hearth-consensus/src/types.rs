//! The stored and transmitted forms of openraft's types.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use hearth_core::PublicKey;
use openraft::EntryPayload;

/// A command as openraft holds it. It prints as its size only.
#[derive(Clone)]
pub(crate) struct CommandBytes(pub Bytes);

impl fmt::Debug for CommandBytes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes", self.0.len())
    }
}

impl fmt::Display for CommandBytes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

openraft::declare_raft_types!(pub(crate) RaftTypes: D = CommandBytes, R = Bytes, Node = Member);

pub(crate) type Raft = openraft::Raft<RaftTypes, crate::apply::Applier>;
type RaftLeaderId = openraft::impls::leader_id_adv::LeaderId<u64, u64>;
pub(crate) type RaftEntry =
    openraft::Entry<RaftLeaderId, EntryPayload<CommandBytes, RaftMembership>>;
pub(crate) type RaftLogId = openraft::LogId<RaftLeaderId>;
pub(crate) type RaftVote = openraft::Vote<RaftLeaderId>;
pub(crate) type RaftMembership = openraft::Membership<u64, Member>;

/// A replica as its peers know it.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Member {
    pub id: u64,
    pub url: String,
    pub key: PublicKey,
}

impl From<&hearth_core::Replica> for Member {
    fn from(replica: &hearth_core::Replica) -> Self {
        Self {
            id: replica.id,
            url: replica.url.clone(),
            key: replica.key,
        }
    }
}

/// One campaign for leadership. Ballots are totally ordered, as openraft's leader ids are.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Ballot {
    pub term: u64,
    pub replica_id: u64,
}

/// Before epochs had certificates, an accepted loss raised the term to a multiple of this, which it
/// took from the clock. Such a *clock epoch* still outranks a backup that precedes it.
pub(crate) const TERMS_PER_CLOCK_EPOCH: u64 = 1 << 32;

impl Ballot {
    pub(crate) fn get_clock_epoch(self) -> u64 {
        self.term / TERMS_PER_CLOCK_EPOCH
    }
}

impl From<RaftLeaderId> for Ballot {
    fn from(leader: RaftLeaderId) -> Self {
        Self {
            term: leader.term,
            replica_id: leader.node_id,
        }
    }
}

impl From<Ballot> for RaftLeaderId {
    fn from(ballot: Ballot) -> Self {
        Self {
            term: ballot.term,
            node_id: ballot.replica_id,
        }
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Vote {
    pub ballot: Ballot,
    /// Whether a majority is known to have granted `ballot`.
    pub is_elected: bool,
}

impl From<RaftVote> for Vote {
    fn from(vote: RaftVote) -> Self {
        Self {
            ballot: vote.leader_id.into(),
            is_elected: vote.committed,
        }
    }
}

impl From<Vote> for RaftVote {
    fn from(vote: Vote) -> Self {
        Self {
            leader_id: vote.ballot.into(),
            committed: vote.is_elected,
        }
    }
}

/// Identifies an entry and every entry before it. A greater last position is a more advanced log.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Position {
    pub ballot: Ballot,
    pub index: u64,
}

impl From<RaftLogId> for Position {
    fn from(log_id: RaftLogId) -> Self {
        Self {
            ballot: log_id.leader_id.into(),
            index: log_id.index,
        }
    }
}

impl From<Position> for RaftLogId {
    fn from(position: Position) -> Self {
        Self::new(position.ballot.into(), position.index)
    }
}

/// The positions of all entries of a log, run-length encoded. The default is the genesis entry alone.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Positions {
    /// The first entry of each leader.
    run_starts: Vec<Position>,
    pub last: Position,
}

impl Positions {
    pub(crate) fn get(&self, index: u64) -> Option<Position> {
        let run_count = self
            .run_starts
            .partition_point(|start| start.index <= index);
        let ballot = self.run_starts[..run_count]
            .last()
            .map(|start| start.ballot)
            .unwrap_or_default();
        (index <= self.last.index).then_some(Position { ballot, index })
    }

    pub(crate) fn push(&mut self, position: Position) {
        if position.ballot != self.last.ballot {
            self.run_starts.push(position);
        }
        self.last = position;
    }

    pub(crate) fn truncate_after(&mut self, index: u64) {
        self.last = self.get(index).unwrap_or(self.last);
        self.run_starts.retain(|start| start.index <= index);
    }

    /// Returns the last index at which both logs hold the same entry.
    pub(crate) fn find_last_common_index(&self, other: &Self) -> u64 {
        let end = self.last.index.min(other.last.index);
        let starts = self
            .run_starts
            .iter()
            .chain(&other.run_starts)
            .map(|start| start.index);
        let first_difference = starts
            .filter(|index| *index <= end && self.get(*index) != other.get(*index))
            .min();
        first_difference.map_or(end, |index| index.saturating_sub(1))
    }

    pub(crate) fn find_last_common_position(&self, other: &Self) -> Position {
        self.get(self.find_last_common_index(other))
            .unwrap_or_default()
    }
}

/// The voters and learners of the group. During a change there are two voter sets.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Membership {
    pub voter_sets: Vec<BTreeSet<u64>>,
    pub members: BTreeMap<u64, Member>,
}

impl Membership {
    /// Returns the membership in which all of `members` vote.
    pub(crate) fn from_voters(members: &[Member]) -> Self {
        let members: BTreeMap<_, _> = members
            .iter()
            .map(|member| (member.id, member.clone()))
            .collect();
        Self {
            voter_sets: vec![members.keys().copied().collect()],
            members,
        }
    }

    pub(crate) fn get_voter_ids(&self) -> BTreeSet<u64> {
        self.voter_sets.iter().flatten().copied().collect()
    }
}

impl From<&RaftMembership> for Membership {
    fn from(membership: &RaftMembership) -> Self {
        Self {
            voter_sets: membership.get_joint_config().clone(),
            members: membership
                .nodes()
                .map(|(id, member)| (*id, member.clone()))
                .collect(),
        }
    }
}

impl TryFrom<Membership> for RaftMembership {
    type Error = std::io::Error;

    fn try_from(membership: Membership) -> std::io::Result<Self> {
        Self::new(membership.voter_sets, membership.members).map_err(std::io::Error::other)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Payload {
    Blank,
    Command(Bytes),
    Membership(Membership),
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    pub position: Position,
    pub payload: Payload,
}

/// What the log keeps of an entry's payload.
#[derive(Clone, Copy)]
pub(crate) struct EntryDigest {
    pub checksum: u32,
    pub byte_count: u64,
}

impl Entry {
    pub(crate) fn compute_digest(&self) -> EntryDigest {
        EntryDigest {
            checksum: self.compute_checksum(),
            byte_count: self.get_size() as u64,
        }
    }

    /// Returns the CRC-32 of the payload.
    pub(crate) fn compute_checksum(&self) -> u32 {
        match &self.payload {
            Payload::Command(bytes) => crc32fast::hash(bytes),
            payload => crc32fast::hash(&hearth_io::wire::encode(payload)),
        }
    }

    /// Approximate memory use, for bounding batches and the cache.
    pub(crate) fn get_size(&self) -> usize {
        size_of::<Self>()
            + if let Payload::Command(bytes) = &self.payload {
                bytes.len()
            } else {
                0
            }
    }
}

impl From<RaftEntry> for Entry {
    fn from(entry: RaftEntry) -> Self {
        let payload = match entry.payload {
            EntryPayload::Blank => Payload::Blank,
            EntryPayload::Normal(command) => Payload::Command(command.0),
            EntryPayload::Membership(membership) => Payload::Membership((&membership).into()),
        };
        Self {
            position: entry.log_id.into(),
            payload,
        }
    }
}

impl TryFrom<Entry> for RaftEntry {
    type Error = std::io::Error;

    fn try_from(entry: Entry) -> std::io::Result<Self> {
        let payload = match entry.payload {
            Payload::Blank => EntryPayload::Blank,
            Payload::Command(bytes) => EntryPayload::Normal(CommandBytes(bytes)),
            Payload::Membership(membership) => EntryPayload::Membership(membership.try_into()?),
        };
        Ok(Self {
            log_id: entry.position.into(),
            payload,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_positions(terms: &[u64]) -> Positions {
        let mut positions = Positions::default();
        for (term, index) in terms.iter().zip(1..) {
            positions.push(Position {
                ballot: Ballot {
                    term: *term,
                    replica_id: 1,
                },
                index,
            });
        }
        positions
    }

    #[test]
    fn last_common_index_is_the_length_of_the_common_prefix() {
        let logs: [&[u64]; 6] = [
            &[],
            &[1],
            &[1, 1, 1],
            &[1, 1, 2, 2],
            &[1, 3],
            &[4, 4, 4, 4, 4],
        ];
        for left in logs {
            for right in logs {
                let expected = left.iter().zip(right).take_while(|(a, b)| a == b).count();
                let mut positions = create_positions(left);
                assert_eq!(
                    positions.find_last_common_index(&create_positions(right)),
                    expected as u64
                );
                positions.truncate_after(expected as u64);
                assert_eq!(positions, create_positions(&left[..expected]));
            }
        }
    }
}
