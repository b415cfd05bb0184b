//! The roster, and the curator-signed entries that change it.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::id::define_bytes;
use crate::{
    DecodeError, Operator, OperatorId, OperatorName, Platform, PublicKey, Signable, WeightCap,
    decode, encode, hash_in_domain,
};

/// The maximum number of operators that are not suspended.
pub const MAX_OPERATOR_COUNT: usize = 16_384;
/// The maximum number of operators that a roster ever lists.
pub const MAX_LISTED_OPERATOR_COUNT: usize = 131_072;
/// The maximum draw weight. The sum over a full roster fits in 34 bits.
pub const MAX_WEIGHT: u32 = 1_000_000;
/// A change causes a snapshot once the entries since the last one take this many bytes, and twice as
/// many as the operators.
const MIN_BYTES_BETWEEN_SNAPSHOTS: u64 = 16 << 10;
/// What an entry counts for besides its signed body.
const ENTRY_OVERHEAD_BYTES: u64 = 128;

define_bytes!(
    /// Covers a roster's content: the hash of its snapshot, or of its latest entry together with the
    /// previous hash. It is zeros for the empty roster.
    RosterHash, 32, "roster hash"
);

/// The first format of a change. It states capped weights, and follows exactly one roster. The log
/// admits none after its first [`RosterChange`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RosterUpdate {
    pub previous: RosterHash,
    /// An id equal to the operator count appends an operator; a lower one replaces it.
    pub changes: BTreeMap<OperatorId, Operator>,
}

impl Signable for RosterUpdate {
    const DOMAIN: &'static str = "roster-update";
}

/// A change to the roster. It applies to its base, and to any later roster in which nothing that it
/// replaces has changed. Its signatures also certify the whole base.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RosterChange {
    pub base_sequence: u32,
    pub base_hash: RosterHash,
    pub weight_cap: WeightCap,
    /// Each gets the next id, unless the roster has an operator with its name and key. A suspended one
    /// cancels that operator's admission, whichever of the two is logged first.
    pub admissions: Vec<Operator>,
    pub replacements: BTreeMap<OperatorId, Operator>,
}

impl Signable for RosterChange {
    const DOMAIN: &'static str = "roster-change";
}

/// The operators after the first `sequence` updates and changes.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Roster {
    pub sequence: u32,
    pub hash: RosterHash,
    /// Indexed by [`OperatorId`].
    pub operators: Vec<Operator>,
    /// Every root key that an operator has or had. A key never moves to another operator.
    pub root_key_owners: BTreeMap<PublicKey, OperatorId>,
    pub weight_cap: WeightCap,
    /// Indexed by [`OperatorId`].
    revisions: Vec<Revision>,
    weight_cap_revision: u32,
    ids_by_name: BTreeMap<OperatorName, OperatorId>,
    active_count: u32,
    operator_bytes: u64,
    bytes_since_snapshot: u64,
}

/// The last change of an operator: twice its sequence, plus 1 if it was the admission.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Revision(u32);

impl Revision {
    fn new(sequence: u32, is_admission: bool) -> Self {
        Self(sequence.min(u32::MAX >> 1) << 1 | u32::from(is_admission))
    }

    fn get_sequence(self) -> u32 {
        self.0 >> 1
    }

    fn is_admission(self) -> bool {
        self.0 & 1 == 1
    }
}

/// The fields of a [`Roster`] from which the others follow.
#[derive(BorshSerialize, BorshDeserialize)]
struct Snapshot {
    sequence: u32,
    weight_cap: WeightCap,
    weight_cap_revision: u32,
    operators: Vec<(Revision, Operator)>,
    former_root_keys: BTreeMap<PublicKey, OperatorId>,
}

/// An invalid roster update or change.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {
    #[error("the update changes roster {found}, but the current roster is {expected}")]
    WrongPrevious {
        expected: RosterHash,
        found: RosterHash,
    },
    #[error(
        "the change is based on roster {sequence} with hash {hash}, which the log does not hold"
    )]
    UnknownBase { sequence: u32, hash: RosterHash },
    #[error("operator {0} has changed since the roster on which the change is based")]
    StaleOperator(OperatorName),
    #[error("the weight cap has changed since the roster on which the change is based")]
    StaleWeightCap,
    #[error("the roster already has everything that the change states")]
    NoEffect,
    #[error("the log admits no roster update of the first format any more")]
    RetiredFormat,
    #[error("operator {0} has an id that the roster lacks, or that exceeds {MAX_OPERATOR_COUNT}")]
    InvalidId(OperatorName),
    #[error(
        "the roster would have more than {MAX_OPERATOR_COUNT} active operators, or {MAX_LISTED_OPERATOR_COUNT} in all"
    )]
    TooManyOperators,
    #[error("the root key of operator {0} is not a valid Ed25519 public key")]
    WeakKey(OperatorName),
    #[error("the root key of operator {0} belongs to another operator")]
    DuplicateKey(OperatorName),
    #[error("two operators are named {0}")]
    DuplicateName(OperatorName),
    #[error("operator {0} has a weight outside 1 to {MAX_WEIGHT}")]
    InvalidWeight(OperatorName),
}

/// The new value of each operator that an entry appends or replaces.
pub(crate) type OperatorChanges = BTreeMap<OperatorId, Operator>;

impl Default for Roster {
    fn default() -> Self {
        Self {
            sequence: 0,
            hash: RosterHash([0; 32]),
            operators: Vec::new(),
            root_key_owners: BTreeMap::new(),
            weight_cap: WeightCap::None,
            revisions: Vec::new(),
            weight_cap_revision: 0,
            ids_by_name: BTreeMap::new(),
            active_count: 0,
            operator_bytes: 0,
            bytes_since_snapshot: 0,
        }
    }
}

fn count_bytes(value: &impl BorshSerialize) -> u64 {
    borsh::object_length(value).expect("the value holds no float") as u64
}

fn hash_snapshot(bytes: &[u8]) -> RosterHash {
    RosterHash(hash_in_domain("roster-snapshot", bytes))
}

impl Roster {
    /// Returns the roster that follows this one. The caller verifies the curators' signatures.
    pub fn apply_update(&self, update: &RosterUpdate) -> Result<Self, RosterError> {
        self.check_update(update)?;
        let mut next = self.clone();
        next.commit_update(update);
        Ok(next)
    }

    pub(crate) fn check_update(&self, update: &RosterUpdate) -> Result<(), RosterError> {
        if update.previous != self.hash {
            return Err(RosterError::WrongPrevious {
                expected: self.hash,
                found: update.previous,
            });
        }
        let mut operator_count = self.operators.len();
        for (id, operator) in &update.changes {
            let index = id.0 as usize;
            if index > operator_count || index >= MAX_OPERATOR_COUNT {
                return Err(RosterError::InvalidId(operator.name.clone()));
            }
            operator_count = operator_count.max(index + 1);
        }
        self.check_operators(&update.changes)
    }

    /// Returns the operators that `change` writes. The caller checks its base.
    pub(crate) fn resolve_change(
        &self,
        change: &RosterChange,
    ) -> Result<OperatorChanges, RosterError> {
        for (id, operator) in &change.replacements {
            if self.get_operator(*id).is_none() {
                return Err(RosterError::InvalidId(operator.name.clone()));
            } else if self.has_changed_since(*id, change.base_sequence) {
                return Err(RosterError::StaleOperator(operator.name.clone()));
            }
        }
        let changes_cap = change.weight_cap != self.weight_cap;
        if changes_cap && self.weight_cap_revision > change.base_sequence {
            return Err(RosterError::StaleWeightCap);
        }
        let mut changes = change.replacements.clone();
        let mut next_id = self.operators.len() as u32;
        for operator in &change.admissions {
            let owner = self.root_key_owners.get(&operator.root_key).copied();
            let id = match owner.filter(|id| self.find_operator(&operator.name) == Some(*id)) {
                Some(id) if self.resolve_repeated_admission(id, operator)? => id,
                Some(_) => continue,
                None => {
                    next_id += 1;
                    OperatorId(next_id - 1)
                }
            };
            if changes.insert(id, operator.clone()).is_some() {
                return Err(RosterError::DuplicateName(operator.name.clone()));
            }
        }
        if changes.is_empty() && !changes_cap {
            return Err(RosterError::NoEffect);
        }
        self.check_operators(&changes)?;
        Ok(changes)
    }

    /// Returns whether `admitted` replaces operator `id`, which has its name and its key. A suspension
    /// or a replacement supersedes an admission. A cancellation applies only to an operator that no
    /// entry has replaced, so its replay cannot undo a reinstatement.
    fn resolve_repeated_admission(
        &self,
        id: OperatorId,
        admitted: &Operator,
    ) -> Result<bool, RosterError> {
        let index = id.0 as usize;
        let listed = &self.operators[index];
        if listed == admitted || !listed.is_active() {
            return Ok(false);
        }
        match (admitted.is_active(), self.revisions[index].is_admission()) {
            (false, true) => Ok(true),
            (true, false) => Ok(false),
            _ => Err(RosterError::StaleOperator(admitted.name.clone())),
        }
    }

    fn check_operators(&self, changes: &OperatorChanges) -> Result<(), RosterError> {
        let mut keys = BTreeSet::new();
        let mut names = BTreeSet::new();
        let mut active_count = self.active_count as usize;
        for (id, operator) in changes {
            let name = operator.name.clone();
            let key_owner = self.root_key_owners.get(&operator.root_key);
            let name_owner = self.ids_by_name.get(&name);
            let mut weights = operator.weights.values();
            if key_owner.is_none() && !operator.root_key.is_strong() {
                return Err(RosterError::WeakKey(name));
            } else if !keys.insert(operator.root_key) || key_owner.is_some_and(|owner| owner != id)
            {
                return Err(RosterError::DuplicateKey(name));
            } else if !weights.all(|weight| (1..=MAX_WEIGHT).contains(weight)) {
                return Err(RosterError::InvalidWeight(name));
            } else if !names.insert(&operator.name)
                || name_owner.is_some_and(|owner| !changes.contains_key(owner))
            {
                return Err(RosterError::DuplicateName(name));
            } else if id.0 as usize >= MAX_LISTED_OPERATOR_COUNT {
                return Err(RosterError::TooManyOperators);
            }
            active_count += usize::from(operator.is_active());
            active_count -= usize::from(self.get_operator(*id).is_some_and(Operator::is_active));
        }
        (active_count <= MAX_OPERATOR_COUNT)
            .then_some(())
            .ok_or(RosterError::TooManyOperators)
    }

    /// Applies an update that [`Self::check_update`] accepts. Returns the replaced operators.
    pub(crate) fn commit_update(&mut self, update: &RosterUpdate) -> OperatorChanges {
        self.hash = RosterHash(hash_in_domain("roster", update));
        self.commit_operators(update.changes.clone(), count_bytes(update))
    }

    /// Applies the result of [`Self::resolve_change`]. Returns the replaced operators.
    pub(crate) fn commit_change(
        &mut self,
        change: &RosterChange,
        changes: OperatorChanges,
    ) -> OperatorChanges {
        let replaced = self.commit_operators(changes, count_bytes(change));
        if std::mem::replace(&mut self.weight_cap, change.weight_cap) != change.weight_cap {
            self.weight_cap_revision = self.sequence;
        }
        if self.bytes_since_snapshot >= MIN_BYTES_BETWEEN_SNAPSHOTS.max(2 * self.operator_bytes) {
            self.bytes_since_snapshot = 0;
            self.hash = hash_snapshot(&self.to_snapshot());
        } else {
            self.hash = RosterHash(hash_in_domain("roster-change", &(self.hash, change)));
        }
        replaced
    }

    fn commit_operators(&mut self, changes: OperatorChanges, body_bytes: u64) -> OperatorChanges {
        self.sequence = self.sequence.saturating_add(1);
        self.bytes_since_snapshot += body_bytes + ENTRY_OVERHEAD_BYTES;
        changes
            .into_iter()
            .filter_map(|(id, operator)| {
                let revision = Revision::new(self.sequence, self.get_operator(id).is_none());
                Some((id, self.write_operator(id, revision, operator)?))
            })
            .collect()
    }

    /// Appends or replaces operator `id`. Returns the replaced value.
    fn write_operator(
        &mut self,
        id: OperatorId,
        revision: Revision,
        operator: Operator,
    ) -> Option<Operator> {
        let index = id.0 as usize;
        if let Some(previous) = self.operators.get(index) {
            self.active_count -= u32::from(previous.is_active());
            self.operator_bytes -= count_bytes(previous);
            // An operator with a lower id may have taken the name in the same entry.
            if self.ids_by_name.get(&previous.name) == Some(&id) {
                self.ids_by_name.remove(&previous.name);
            }
        }
        self.active_count += u32::from(operator.is_active());
        self.operator_bytes += count_bytes(&operator);
        self.ids_by_name.insert(operator.name.clone(), id);
        self.root_key_owners.insert(operator.root_key, id);
        if index == self.operators.len() {
            self.revisions.push(revision);
            self.operators.push(operator);
            return None;
        }
        self.revisions[index] = revision;
        Some(std::mem::replace(&mut self.operators[index], operator))
    }

    /// Whether `hash` is that of [`Self::to_snapshot`], which the log then holds.
    pub fn has_snapshot(&self) -> bool {
        self.sequence > 0 && self.bytes_since_snapshot == 0
    }

    pub fn to_snapshot(&self) -> Vec<u8> {
        let mut former_root_keys = self.root_key_owners.clone();
        for operator in &self.operators {
            former_root_keys.remove(&operator.root_key);
        }
        let operators = self.operators.iter().cloned();
        encode(&Snapshot {
            sequence: self.sequence,
            weight_cap: self.weight_cap,
            weight_cap_revision: self.weight_cap_revision,
            operators: self.revisions.iter().copied().zip(operators).collect(),
            former_root_keys,
        })
    }

    /// The result is authentic only once curators have signed its hash, or a later one.
    pub fn from_snapshot(bytes: &[u8]) -> Result<Self, DecodeError> {
        let snapshot: Snapshot = decode(bytes)?;
        let mut roster = Self {
            sequence: snapshot.sequence,
            hash: hash_snapshot(bytes),
            root_key_owners: snapshot.former_root_keys,
            weight_cap: snapshot.weight_cap,
            weight_cap_revision: snapshot.weight_cap_revision,
            ..Self::default()
        };
        for (id, (revision, operator)) in (0..).map(OperatorId).zip(snapshot.operators) {
            roster.write_operator(id, revision, operator);
        }
        Ok(roster)
    }

    pub fn get_operator(&self, id: OperatorId) -> Option<&Operator> {
        self.operators.get(id.0 as usize)
    }

    /// Whether an entry after roster `sequence` has admitted or replaced operator `id`.
    pub fn has_changed_since(&self, id: OperatorId, sequence: u32) -> bool {
        let revision = self.revisions.get(id.0 as usize);
        revision.is_some_and(|revision| revision.get_sequence() > sequence)
    }

    pub fn find_operator(&self, name: &OperatorName) -> Option<OperatorId> {
        self.ids_by_name.get(name).copied()
    }

    /// Returns each operator's capped weight on `platform`, indexed by id. Zero means never drawn.
    pub fn get_weights(&self, platform: &Platform) -> Vec<u32> {
        let operators = self.operators.iter();
        let mut weights = Vec::from_iter(operators.map(|operator| operator.get_weight(platform)));
        self.weight_cap.cap_weights(&mut weights);
        weights
    }
}
