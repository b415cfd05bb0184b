//! The files of an evidence directory, and the keys under which each leaf is indexed.
//!
//! `head` is replaced atomically and names everything else. `leaves` and `hashes/*` only grow, and
//! index runs are immutable, so any head stays readable while newer ones are written.

use std::fmt;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{
    ActionId, ChannelName, Charter, Entry, KeyIndex, ObjectId, decode, encode, hash_in_domain,
};
use hearth_tlog::SignedCheckpoint;
use hearth_verify::verify_cosigned_time;

use crate::index::{IndexEntry, IndexManifest, Run};
use crate::operator_index::OperatorIndex;
use crate::{ReadError, Snapshot};

/// The directory, and the URL prefix, of the evidence files within a mirror.
pub const EVIDENCE_DIRECTORY: &str = "evidence";
/// The maximum size of the head. It holds at most 128 KiB of index entries.
pub(crate) const MAX_HEAD_BYTES: usize = 4 << 20;
/// The tree is stored at every fourth height, so a proof hash needs at most 8 stored hashes.
pub(crate) const HASH_LEVEL_HEIGHT: u8 = 4;
/// A leaf in `leaves` follows its little-endian 64-bit index and 16-bit length.
pub(crate) const FRAME_HEADER_BYTES: usize = 10;
/// The key of the entry that ends the stored head, and whose offset is the head's checksum. A reader
/// that expects no checksum takes it for an entry of `History` that no lookup matches.
const CHECKSUM_KEY: u64 = u64::MAX;
/// A timestamp and an Ed25519 signature.
const COSIGNATURE_BYTES: usize = 72;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum FileName {
    Head,
    /// An earlier head whose files have been synced.
    SyncedHead,
    Leaves,
    /// The roots of the subtrees of `16^level` leaves.
    Hashes {
        level: u8,
    },
    /// An index run, named by a prefix of its BLAKE3 hash.
    Run(u128),
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Head => write!(formatter, "head"),
            Self::SyncedHead => write!(formatter, "synced-head"),
            Self::Leaves => write!(formatter, "leaves"),
            Self::Hashes { level } => write!(formatter, "hashes/{level}"),
            Self::Run(id) => write!(formatter, "{RUN_DIRECTORY}/{id:032x}"),
        }
    }
}

pub(crate) const RUN_DIRECTORY: &str = "index";

/// Describes the files that hold exactly the leaves of `checkpoint`.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Head {
    pub(crate) checkpoint: SignedCheckpoint,
    pub(crate) leaf_file_size: u64,
    /// Indexed by [`IndexKind`].
    pub(crate) indexes: [IndexManifest; INDEX_COUNT],
    /// Only the heads of a writer have it.
    #[borsh(skip)]
    pub(crate) operator_index: Option<OperatorIndex>,
}

impl Head {
    fn compute_checksum_entry(&self) -> IndexEntry {
        IndexEntry {
            key: CHECKSUM_KEY,
            location: Location::new(crc32fast::hash(&encode(self)).into(), 0),
        }
    }

    /// Returns the contents of the file. Every run must have checksums.
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let mut stored = self.clone();
        stored.indexes[IndexKind::History as usize]
            .tail
            .push(self.compute_checksum_entry());
        encode(&stored)
    }

    /// The runs of a head have checksums if the head has one.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Result<Self, ReadError> {
        let mut head: Self = decode(bytes)?;
        let tail = &mut head.indexes[IndexKind::History as usize].tail;
        if let Some(entry) = tail.pop_if(|entry| entry.location.get_range().is_empty()) {
            if entry != head.compute_checksum_entry() {
                return Err(ReadError::corrupt("the head does not match its checksum"));
            }
            let runs = head.indexes.iter_mut().flat_map(|index| &mut index.runs);
            runs.for_each(|run| run.has_checksums = true);
        }
        Ok(head)
    }

    pub(crate) fn list_runs(&self) -> impl Iterator<Item = Run> {
        self.indexes.iter().flat_map(|index| &index.runs).copied()
    }

    /// Grows with each release, and with each change of a key or of the roster.
    pub(crate) fn count_control_entries(&self) -> u64 {
        self.indexes[IndexKind::Control as usize].count_entries()
    }

    pub(crate) fn get_size(&self) -> u64 {
        self.checkpoint.checkpoint.size
    }
}

impl Snapshot {
    /// Returns the Unix time at which the checkpoint of a head was cosigned, from the start of that
    /// file. Without `charter` it is the median of the unverified times.
    pub fn read_cosigned_time(head_prefix: &[u8], charter: Option<&Charter>) -> Option<u64> {
        let (_version, mut bytes) = head_prefix.split_first()?;
        let checkpoint = SignedCheckpoint::deserialize(&mut bytes).ok()?;
        if let Some(charter) = charter {
            return verify_cosigned_time(&checkpoint, charter).ok()?.0;
        }
        let mut times: Vec<_> = checkpoint
            .signatures
            .iter()
            .filter(|line| line.bytes.len() == COSIGNATURE_BYTES)
            .filter_map(|line| line.get_timestamp())
            .collect();
        times.sort_unstable();
        times.get(times.len() / 2).copied()
    }
}

/// The indexes are separate so that an install never reads the largest, `History`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum IndexKind {
    Control,
    Objects,
    Bindings,
    History,
}

pub(crate) const INDEX_COUNT: usize = 4;

/// What can be looked up. Keys are 64-bit hashes, so a reader checks what it finds. A hash covers the
/// variant's position, so add variants at the end.
#[derive(Debug, Clone, Copy, BorshSerialize)]
pub(crate) enum Key<'a> {
    /// The genesis charter, and every amendment and roster update.
    Governance,
    Revocations,
    Subscriptions,
    /// Every release of a channel, so in order of sequence.
    Releases(&'a ChannelName),
    Delegation(KeyIndex),
    Object(ObjectId),
    /// The bindings, and version 1 `Provisional` entries.
    Bindings(ActionId),
    Schedules(ActionId),
    Seed {
        schedule_index: u64,
    },
    /// Records that vouch or are a first failure. An operator has at most two at each level.
    Votes(ActionId),
    /// Repeated records and records by revoked keys.
    OtherRecords(ActionId),
    Advisories(&'a ChannelName),
    /// Every `RosterChange` entry, so in order of sequence.
    RosterChanges,
    /// The parts of one roster's snapshot.
    RosterSnapshot {
        sequence: u32,
    },
}

impl Key<'_> {
    pub(crate) fn get_index(&self) -> IndexKind {
        match self {
            Self::Governance
            | Self::Revocations
            | Self::Subscriptions
            | Self::Releases(_)
            | Self::Advisories(_)
            | Self::RosterChanges
            | Self::RosterSnapshot { .. }
            | Self::Delegation(_) => IndexKind::Control,
            Self::Object(_) => IndexKind::Objects,
            Self::Bindings(_) => IndexKind::Bindings,
            Self::Schedules(_) | Self::Seed { .. } | Self::Votes(_) | Self::OtherRecords(_) => {
                IndexKind::History
            }
        }
    }

    pub(crate) fn compute_hash(&self) -> u64 {
        let read_word =
            |hash: &[u8; 32], index: usize| u64::from_le_bytes(hash.as_chunks().0[index]);
        match self {
            Self::Object(id) => read_word(&id.0, 0),
            Self::Bindings(action) | Self::Schedules(action) => read_word(&action.0, 0),
            Self::Votes(action) => read_word(&action.0, 1),
            Self::OtherRecords(action) => read_word(&action.0, 2),
            _ => read_word(&hash_in_domain("evidence-key", self), 0),
        }
    }
}

/// A 48-bit offset in `leaves` and a 16-bit length. The order of locations is the order of the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Location(pub(crate) u64);

impl Location {
    pub(crate) fn new(offset: u64, length: usize) -> Self {
        Self(offset << 16 | length as u64)
    }

    /// The bytes of the leaf or of the object.
    pub(crate) fn get_range(self) -> Range<u64> {
        let offset = self.0 >> 16;
        offset..offset + self.get_length()
    }

    pub(crate) fn get_length(self) -> u64 {
        self.0 & 0xffff
    }
}

pub(crate) fn count_bytes(locations: &[Location]) -> u64 {
    locations.iter().map(|each| each.get_length()).sum()
}

/// Passes each index entry of a leaf to `on_entry`. The leaf's `length` bytes start at `offset`.
pub(crate) fn index_leaf(
    entry: &Entry,
    offset: u64,
    length: usize,
    mut on_entry: impl FnMut(IndexKind, IndexEntry),
) {
    let mut add_at = |key: Key<'_>, location| {
        on_entry(
            key.get_index(),
            IndexEntry {
                key: key.compute_hash(),
                location,
            },
        )
    };
    let mut add = |key: Key<'_>| add_at(key, Location::new(offset, length));
    match entry {
        Entry::Genesis(_) | Entry::Amendment(_) | Entry::Roster(_) => add(Key::Governance),
        Entry::RosterChange { .. } => add(Key::RosterChanges),
        Entry::RosterSnapshot(part) => add(Key::RosterSnapshot {
            sequence: part.sequence,
        }),
        // No bundle holds it.
        Entry::Rules(_) | Entry::ReleaseSlice(_) | Entry::DerivationSlice => {}
        Entry::Delegation { key_index, .. } => add(Key::Delegation(*key_index)),
        Entry::Revocation(_) => add(Key::Revocations),
        Entry::Subscription(_) => add(Key::Subscriptions),
        Entry::Release(release) => add(Key::Releases(&release.body.channel)),
        Entry::Advisory(advisory) => add(Key::Advisories(&advisory.body.channel)),
        Entry::Schedule { schedule, .. } => {
            schedule
                .body
                .actions
                .iter()
                .for_each(|(_, action)| add(Key::Schedules(*action)));
        }
        Entry::ScheduleV1 { schedule, .. } => {
            schedule
                .body
                .compute_action_ids()
                .for_each(|action| add(Key::Schedules(action)));
        }
        Entry::Seed(seed) => add(Key::Seed {
            schedule_index: seed.schedule_index,
        }),
        Entry::Record(logged) => add(if logged.vote_status.is_counted() {
            Key::Votes(logged.record.action)
        } else {
            Key::OtherRecords(logged.record.action)
        }),
        Entry::Binding(binding) => add(Key::Bindings(binding.action)),
        Entry::EvidenceV1(evidence) => add(Key::Bindings(evidence.action)),
        Entry::ProvisionalV1(provisional) => add(Key::Bindings(provisional.body.action)),
        Entry::Objects(batch) => {
            // The objects are followed by the signer and the signature only.
            let mut end =
                offset + (length - compute_encoded_size(&(batch.signer, batch.signature))) as u64;
            for object in batch.body.objects.iter().rev() {
                let object_length = compute_encoded_size(object);
                end -= object_length as u64;
                add_at(
                    Key::Object(object.compute_id()),
                    Location::new(end, object_length),
                );
            }
        }
    }
}

pub(crate) fn compute_encoded_size(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).expect("the value was decoded from a leaf")
}
