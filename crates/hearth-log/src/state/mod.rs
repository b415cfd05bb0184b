//! The deterministic state machine: operations in, leaves out.
//!
//! It reads no clock, socket or random source, so every replica and every monitor derives the same
//! leaves from the same operations. Signatures and VRF proofs are checked beforehand by
//! [`crate::verify_operations`].

mod admission;
mod amendments;
mod history;
mod prefetch;
mod receipts;
mod records;
mod roster;
mod rows;
mod store;
mod v1;

use std::collections::{BTreeMap, VecDeque};

use hearth_api::log::{AppendResult, LogState, Receipt, Rejection};
use hearth_core::{Charter, Entry, ObjectId, Signature, decode, encode};
use hearth_state::{Event, Registry, State};
use hearth_store::{Key, StoreError};

pub(crate) use amendments::check_remaining_majority;
pub use prefetch::RoundKind;
pub use records::MAX_RECORDS_PER_OPERATOR;
use rows::SeedKey;
pub use store::{LogStore, MemoryLogStore, StoreWithLeaves};

use crate::seed::{compute_leaf_input, compute_root_input};
use crate::{Operation, PendingSeed};

/// 8.5 MB. An older signature is read from its leaf.
const MAX_RECENT_SIGNATURE_COUNT: usize = 1 << 17;

/// Why an operation appends no leaf.
#[derive(Debug, thiserror::Error)]
enum NoAppend {
    #[error("leaf {0} makes the operation redundant")]
    Duplicate(u64),
    #[error(transparent)]
    Rejected(#[from] Rejection),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl NoAppend {
    fn into_result(self) -> Result<AppendResult, StoreError> {
        match self {
            Self::Duplicate(index) => Ok(Ok(Receipt {
                index,
                is_duplicate: true,
            })),
            Self::Rejected(rejection) => Ok(Err(rejection)),
            Self::Store(error) => Err(error),
        }
    }
}

pub struct LogMachine<S> {
    state: State<S>,
    pending_seeds: BTreeMap<u64, PendingSeed>,
    /// One item for each of the last leaves: the signature of a record, which its binding repeats.
    recent_signatures: VecDeque<Option<Signature>>,
}

impl<S: LogStore> LogMachine<S> {
    /// Resumes from `store`, or appends the genesis leaf to an empty one.
    pub fn open(genesis: &Charter, store: S) -> Result<Self, StoreError> {
        let entry = Entry::Genesis(Box::new(genesis.clone()));
        if encode(&entry).len() > hearth_core::MAX_ENTRY_BYTES {
            return Err(std::io::Error::other("the genesis charter exceeds 65,535 bytes").into());
        }
        let mut machine = Self {
            state: State::open(genesis, store)?,
            pending_seeds: BTreeMap::new(),
            recent_signatures: VecDeque::new(),
        };
        if machine.state.get_size() == 0 {
            machine.append_entry(&entry)?;
        }
        machine.request_pending_seeds()?;
        Ok(machine)
    }

    pub fn get_state(&self) -> &State<S> {
        &self.state
    }

    pub fn get_registry(&self) -> &Registry {
        self.state.get_registry()
    }

    pub fn get_store(&self) -> &S {
        self.state.get_store()
    }

    pub(crate) fn get_store_mut(&mut self) -> &mut S {
        self.state.get_store_mut()
    }

    /// Returns the store, which then holds everything that [`Self::open`] needs.
    pub fn save(&mut self) -> &mut S {
        self.state.save()
    }

    pub(crate) fn to_log_state(&self) -> LogState {
        let registry = self.get_registry();
        LogState {
            log_size: self.state.get_size(),
            amendments: registry.get_amendments().to_vec(),
            roster_sequence: registry.get_roster().sequence,
            roster_hash: registry.get_roster().hash,
            releases: self
                .state
                .get_channels()
                .iter()
                .map(|(name, channel)| {
                    (name.clone(), (channel.leaf_index, channel.release.clone()))
                })
                .collect(),
        }
    }

    /// Returns the `Schedule` entries that have no seed, by leaf index.
    pub fn get_pending_seeds(&self) -> &BTreeMap<u64, PendingSeed> {
        &self.pending_seeds
    }

    pub(crate) fn has_object(&self, id: &ObjectId) -> Result<bool, StoreError> {
        Ok(self.state.get_object(id)?.is_some())
    }

    pub fn read_entry(&self, index: u64) -> Result<Entry, StoreError> {
        let entry = decode(&self.get_store().read_leaf(index)?);
        entry.map_err(|error| StoreError::Corrupt(format!("leaf {index}: {error}")))
    }

    /// Returns the result of `operation` if the leader does not propose it, without changing the state.
    pub fn screen_operation(
        &self,
        operation: &Operation,
    ) -> Result<Option<AppendResult>, StoreError> {
        self.admit_operation(operation)
            .and_then(|entry| {
                self.check_format(&entry)?;
                self.check_subscription(&entry)?;
                self.check_amendment(&entry)
            })
            .err()
            .map(NoAppend::into_result)
            .transpose()
    }

    /// Applies an operation whose signature is valid. It appends its leaf, followed by any
    /// bindings that it completes.
    pub fn apply_operation(&mut self, operation: &Operation) -> Result<AppendResult, StoreError> {
        let entry = match self.admit_operation(operation) {
            Ok(entry) => entry,
            Err(cause) => return cause.into_result(),
        };
        let index = self.state.get_size();
        if let Some(key) = admission::compute_submission_key(operation) {
            key.write_row(self.state.get_store_mut(), &index);
        }
        if let Entry::Seed(seed) = &entry {
            self.pending_seeds.remove(&seed.schedule_index);
            SeedKey(seed.schedule_index).write_row(self.state.get_store_mut(), &index);
        }
        self.append_entry(&entry)?;
        Ok(Ok(Receipt {
            index,
            is_duplicate: false,
        }))
    }

    /// Appends `entry`, and then the entries that derive from it.
    fn append_entry(&mut self, entry: &Entry) -> Result<(), StoreError> {
        let index = self.state.get_size();
        self.state.get_store_mut().append_leaf(&encode(entry));
        let events = self.state.apply_entry(entry)?;
        if self.recent_signatures.len() == MAX_RECENT_SIGNATURE_COUNT {
            self.recent_signatures.pop_front();
        }
        self.recent_signatures.push_back(match entry {
            Entry::Record(logged) => Some(logged.signature),
            _ => None,
        });
        if events
            .iter()
            .any(|event| matches!(event, Event::Scheduled(_)))
        {
            self.request_seed(index)?;
        } else if self.get_registry().find_rooted_seed_index() == Some(index) {
            self.request_pending_seeds()?;
        }
        if let Entry::RosterChange { .. } = entry {
            self.append_roster_snapshot()?;
        }
        for event in &events {
            if let Event::Bindable(action) = event {
                self.append_binding(action)?;
            }
        }
        self.append_evidence(entry, &events)
    }

    fn request_pending_seeds(&mut self) -> Result<(), StoreError> {
        self.state
            .list_unseeded_schedules()?
            .into_iter()
            .try_for_each(|index| self.request_seed(index))
    }

    /// The input of an entry that precedes a change of the seeds' rules covers that `Rules` leaf too.
    fn request_seed(&mut self, schedule_index: u64) -> Result<(), StoreError> {
        let network = self.state.get_network();
        let store = self.get_store();
        let input = match self.get_registry().find_rooted_seed_index() {
            Some(rules_index) => {
                let root = store.compute_prefix_root(schedule_index.max(rules_index) + 1)?;
                compute_root_input(network, schedule_index, &root)
            }
            None => compute_leaf_input(network, schedule_index, &store.read_leaf(schedule_index)?),
        };
        let pending = PendingSeed {
            input,
            admits_all_shares: self.state.admits_unanimous_seed(schedule_index)?,
        };
        self.pending_seeds.insert(schedule_index, pending);
        Ok(())
    }
}
