//! The state after a prefix of the log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hearth_core::{ActionId, ChannelName, Charter, Entry, NetworkId};
use hearth_store::{Key, Store, StoreError};
use hearth_verify::YankIndex;

use crate::action_cache::ActionCache;
use crate::derivation::{FinalRowCache, create_final_row_cache};
use crate::objects::{PackageCache, create_package_cache};
use crate::release_plan::ReleasePlan;
use crate::slice_budget::SliceBudget;
use crate::tables::{
    ChannelKey, DeferredRangeKey, HeaderKey, OpenActionKey, RegistryEntryKey, TABLES_VERSION,
};
use crate::tracker::Tracker;
use crate::{Channel, Event, Registry};

pub struct State<S> {
    pub(crate) store: S,
    network: NetworkId,
    size: u64,
    saved_size: u64,
    pub(crate) registry: Registry,
    pub(crate) channels: BTreeMap<ChannelName, Channel>,
    pub(crate) yanks: BTreeMap<ChannelName, Arc<YankIndex>>,
    /// The plan of each release that is partly applied.
    pub(crate) plans: BTreeMap<ChannelName, ReleasePlan>,
    pub(crate) tracker: Tracker,
    pub(crate) deferred_range: std::ops::Range<u64>,
    pub(crate) slice_budget: SliceBudget,
    pub(crate) open_actions: BTreeSet<ActionId>,
    /// No later entry has changed the rule of a draw.
    pub(crate) rule_change_index: u64,
    pub(crate) actions: ActionCache,
    pub(crate) packages: PackageCache,
    pub(crate) final_rows: FinalRowCache,
    /// Those of the entry that is being applied.
    pub(crate) events: Vec<Event>,
}

impl<S: Store> State<S> {
    /// Whether another version of the program wrote the tables in `store`.
    pub fn has_outdated_tables(store: &S) -> Result<bool, StoreError> {
        let header = HeaderKey().read_row(store)?;
        Ok(header.is_some_and(|(version, ..)| version != TABLES_VERSION))
    }

    /// Resumes from the last [`Self::save`] of `store`, or starts before entry 0.
    pub fn open(genesis: &Charter, store: S) -> Result<Self, StoreError> {
        let network = genesis.compute_network_id();
        let empty_header = (TABLES_VERSION, network, 0);
        let (version, stored_network, size) = HeaderKey().read_row(&store)?.unwrap_or(empty_header);
        if (version, stored_network) != (TABLES_VERSION, network) {
            return Err(StoreError::Corrupt(format!(
                "its tables have version {version} and network {stored_network}; \
                 expected {TABLES_VERSION} and {network}"
            )));
        }
        let mut registry = Registry::new(genesis.clone());
        let mut registry_keys = RegistryEntryKey::list_keys(&store)?;
        registry_keys.sort_unstable_by_key(|key| key.0);
        for key in registry_keys {
            registry.apply_entry(key.0, &key.require_row(&store)?)?;
        }
        let mut channels = BTreeMap::new();
        for key in ChannelKey::list_keys(&store)? {
            let channel = key.require_row(&store)?;
            channels.insert(channel.release.body.channel.clone(), channel);
        }
        let open_actions = OpenActionKey::list_keys(&store)?;
        let mut state = Self {
            network,
            size,
            saved_size: size,
            registry,
            channels,
            yanks: BTreeMap::new(),
            plans: BTreeMap::new(),
            deferred_range: DeferredRangeKey().read_row(&store)?.unwrap_or_default(),
            slice_budget: SliceBudget::LIMITED,
            tracker: Tracker::load(&store)?,
            open_actions: open_actions.into_iter().map(|key| key.0).collect(),
            rule_change_index: size,
            actions: ActionCache::default(),
            packages: create_package_cache(),
            final_rows: create_final_row_cache(),
            events: Vec::new(),
            store,
        };
        state.load_yanks()?;
        state.plans = state
            .list_pending_channels()
            .map(|(name, _)| Ok((name.clone(), state.restore_plan(name)?)))
            .collect::<Result<_, StoreError>>()?;
        Ok(state)
    }

    /// Applies the entry at index [`Self::get_size`], which the replicas admitted or derived.
    pub fn apply_entry(&mut self, entry: &Entry) -> Result<Vec<Event>, StoreError> {
        match entry {
            Entry::Genesis(charter) if charter.compute_network_id() == self.network => {}
            Entry::Genesis(_) => {
                let cause = "the log belongs to another network than the trust file";
                return Err(std::io::Error::other(cause).into());
            }
            Entry::RosterSnapshot(_) => {}
            Entry::Amendment(_)
            | Entry::Roster(_)
            | Entry::RosterChange { .. }
            | Entry::Rules(_) => {
                self.apply_registry_entry(entry)?;
                self.judge_unbound_actions(entry)?;
            }
            Entry::Delegation { .. } | Entry::Revocation(_) | Entry::Subscription(_) => {
                self.apply_registry_entry(entry)?;
            }
            Entry::Objects(batch) => {
                for object in &batch.body.objects {
                    self.store_object(object)?;
                }
            }
            Entry::Release(release) => self.apply_release(release)?,
            Entry::ReleaseSlice(channel) => self.apply_release_slice(channel)?,
            Entry::DerivationSlice => self.apply_derivation_slice()?,
            Entry::Advisory(advisory) => self.apply_advisory(advisory)?,
            Entry::Schedule { schedule, .. } => self.apply_schedule(&schedule.body)?,
            Entry::ScheduleV1 { schedule, .. } => self.apply_v1_schedule(&schedule.body)?,
            Entry::Seed(seed) => self.apply_seed(seed)?,
            Entry::Record(record) => self.apply_record(record)?,
            Entry::Binding(binding) => self.apply_binding(binding)?,
            Entry::EvidenceV1(evidence) => self.apply_binding(&evidence.to_binding())?,
            Entry::ProvisionalV1(provisional) => self.apply_provisional(&provisional.body)?,
        }
        self.size += 1;
        Ok(std::mem::take(&mut self.events))
    }

    fn apply_registry_entry(&mut self, entry: &Entry) -> Result<(), StoreError> {
        self.events
            .push(self.registry.apply_entry(self.size, entry)?);
        RegistryEntryKey(self.size).write_row(&mut self.store, entry);
        Ok(())
    }

    /// Returns the store, which then holds everything that [`Self::open`] needs.
    pub fn save(&mut self) -> &mut S {
        self.actions.write_dirty_actions(&mut self.store);
        if std::mem::replace(&mut self.saved_size, self.size) != self.size {
            HeaderKey().write_row(&mut self.store, &(TABLES_VERSION, self.network, self.size));
        }
        &mut self.store
    }

    pub fn get_store(&self) -> &S {
        &self.store
    }

    /// Returns the store, for a role's own tables. Take a snapshot only through [`Self::save`].
    pub fn get_store_mut(&mut self) -> &mut S {
        &mut self.store
    }

    /// Returns the number of applied entries.
    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn get_network(&self) -> &NetworkId {
        &self.network
    }

    pub fn get_registry(&self) -> &Registry {
        &self.registry
    }
}
