//! A log without replicas or signatures, for simulations and tests.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hearth_core::{
    Amendment, ChannelName, Charter, CharterChange, Delegation, DrawPolicy, Entry, Format,
    KeyIndex, LoggedRecord, MultiSigned, Object, ObjectBatch, Operator, OperatorId, Package,
    Platform, PublicKey, Quorum, Record, Release, Replica, RosterHash, RosterUpdate, Schedule,
    SecretKey, Seed, SeedEntry, SeedShare, Services, Signature, Signed, VrfProof, build_trie,
    hash_in_domain,
};
use hearth_store::{MemoryStore, StoreError};

use crate::{Event, State};

pub const NO_SIGNATURE: Signature = Signature([0; 64]);

pub fn wrap_unsigned<T>(body: T) -> Signed<T> {
    Signed {
        body,
        signer: PublicKey([0; 32]),
        signature: NO_SIGNATURE,
    }
}

/// Returns at most five replicas, with ids from 1.
pub fn create_replicas(count: usize) -> Vec<Replica> {
    // The first multiples of the generator, from RFC 9496.
    let vrf_keys = [
        "e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76",
        "6a493210f7499cd17fecb510ae0cea23a110e8d5b901f8acadd3095c73a3b919",
        "94741f5d5d52755ece4f23f044ee27d5d1ea1e2bd196b462166b16152a9d0259",
        "da80862773358b466ffadfe0b3293ab3d9fd53c5ea6c955358f568322daf6a57",
        "e882b131016b52c1d3337080187cf768423efccbb517bb495ab812c4160ff44e",
    ];
    let create_replica = |(id, vrf_key): (u64, &&str)| {
        let derive_key = |domain| SecretKey::from_seed(hash_in_domain(domain, &id)).public_key();
        Replica {
            id,
            url: format!("http://127.0.0.{id}"),
            key: derive_key("replica"),
            cosigner_key: derive_key("cosigner"),
            vrf_key: vrf_key.parse().expect("the key is valid"),
        }
    };
    (1..).zip(&vrf_keys[..count]).map(create_replica).collect()
}

/// Returns shares without proofs, of all replicas or of a majority.
pub fn create_shares(charter: &Charter, has_all_shares: bool) -> Vec<SeedShare> {
    let count = if has_all_shares {
        charter.replicas.len()
    } else {
        charter.get_majority()
    };
    let create_share = |replica: &Replica| SeedShare {
        replica_id: replica.id,
        proof: VrfProof([0; 80]),
    };
    charter
        .replicas
        .iter()
        .take(count)
        .map(create_share)
        .collect()
}

/// Derives bindings as the replicas do, and checks no admission rule. Each method that appends
/// returns the events of every entry that it appends.
pub struct UnsignedLog {
    pub genesis: Charter,
    pub state: State<MemoryStore>,
    /// For followers with their own state. The owner may drain it.
    pub entries: Vec<Entry>,
    /// That of each release that is appended.
    pub reference_operator: Option<OperatorId>,
    /// True unless the owner appends them itself.
    pub appends_derivation_slices: bool,
}

impl UnsignedLog {
    /// Returns a log with one operator for each of `weights`, on the host's platform, and one
    /// builder key for each of `key_operators`.
    pub fn new(
        weights: &[u32],
        key_operators: impl IntoIterator<Item = OperatorId>,
        target_policy: DrawPolicy,
    ) -> Result<Self, StoreError> {
        let weights = weights
            .iter()
            .map(|&weight| [(Platform::get_host(), weight)].into());
        Self::with_platforms(&Vec::from_iter(weights), key_operators, target_policy)
    }

    /// As [`Self::new`], with each operator's weight on each platform.
    pub fn with_platforms(
        weights: &[BTreeMap<Platform, u32>],
        key_operators: impl IntoIterator<Item = OperatorId>,
        target_policy: DrawPolicy,
    ) -> Result<Self, StoreError> {
        let genesis = Charter {
            origin: "simulation".to_owned(),
            sequence: 0,
            curators: Quorum {
                threshold: 0,
                keys: BTreeSet::new(),
            },
            channels: BTreeMap::new(),
            replicas: Vec::new(),
            services: Services {
                mirror_urls: Vec::new(),
                schedulers: Vec::new(),
                target_policy,
            },
        };
        let mut log = Self {
            state: State::open(&genesis, MemoryStore::default())?,
            genesis: genesis.clone(),
            entries: Vec::new(),
            reference_operator: None,
            appends_derivation_slices: true,
        };
        log.append(Entry::Genesis(Box::new(genesis)))?;
        let mut changes = BTreeMap::new();
        for (index, weights) in (0..).zip(weights) {
            let operator = Operator {
                name: format!("operator-{index}")
                    .parse()
                    .expect("the name is valid"),
                root_key: SecretKey::from_seed(hash_in_domain("operator", &index)).public_key(),
                weights: weights.clone(),
            };
            changes.insert(OperatorId(index), operator);
        }
        let body = RosterUpdate {
            previous: RosterHash([0; 32]),
            changes,
        };
        log.append(Entry::Roster(MultiSigned {
            body,
            signatures: BTreeMap::new(),
        }))?;
        for (index, operator) in (0..).zip(key_operators) {
            let key = PublicKey(hash_in_domain("machine", &index));
            let delegation = wrap_unsigned(Delegation { operator, key });
            log.append(Entry::Delegation {
                delegation,
                key_index: KeyIndex(index),
            })?;
        }
        Ok(log)
    }

    /// Replays the log on a genesis that passes validation, as an amended charter must.
    pub fn set_genesis_replicas(&mut self, replica_count: usize) -> Result<(), StoreError> {
        let genesis = &mut self.genesis;
        genesis.replicas = create_replicas(replica_count);
        genesis.curators = Quorum {
            threshold: 1,
            keys: [SecretKey::from_seed([1; 32]).public_key()].into(),
        };
        self.state = State::open(genesis, MemoryStore::default())?;
        self.entries[0] = Entry::Genesis(Box::new(genesis.clone()));
        self.entries
            .iter()
            .try_for_each(|entry| self.state.apply_entry(entry).map(drop))
    }

    /// Call [`Self::set_genesis_replicas`] first.
    pub fn append_amendment(&mut self, change: CharterChange) -> Result<Vec<Event>, StoreError> {
        let previous = self.state.get_registry().get_charter().compute_hash();
        self.append(Entry::Amendment(MultiSigned {
            body: Amendment { previous, change },
            signatures: BTreeMap::new(),
        }))
    }

    pub fn amend_target_policy(
        &mut self,
        edit_policy: impl FnOnce(&mut DrawPolicy),
    ) -> Result<Vec<Event>, StoreError> {
        let mut services = self.state.get_registry().get_charter().services.clone();
        edit_policy(&mut services.target_policy);
        self.append_amendment(CharterChange::Services(services))
    }

    /// Appends `entry`, and the bindings and the `DerivationSlice` entries that follow from it.
    pub fn append(&mut self, entry: Entry) -> Result<Vec<Event>, StoreError> {
        let mut events = self.append_with_bindings(entry)?;
        while self.appends_derivation_slices && self.state.has_deferred_updates() {
            events.extend(self.append_with_bindings(Entry::DerivationSlice)?);
        }
        Ok(events)
    }

    fn append_with_bindings(&mut self, entry: Entry) -> Result<Vec<Event>, StoreError> {
        let mut events = self.state.apply_entry(&entry)?;
        self.entries.push(entry);
        for index in 0..events.len() {
            if let Event::Bindable(action) = events[index]
                && let Some((binding, _)) = self.state.derive_binding(&action)?
            {
                events.extend(self.append_with_bindings(Entry::Binding(binding))?);
            }
        }
        Ok(events)
    }

    /// Appends the objects of `packages` that the log lacks, and the channel's next release, which
    /// has the format and the trust domain of the first package, and all its slices.
    pub fn append_release(
        &mut self,
        channel: &ChannelName,
        packages: &[Arc<Package>],
        supersedes_previous: bool,
    ) -> Result<Vec<Event>, StoreError> {
        let mut events = self.start_release(channel, packages, supersedes_previous)?;
        while self.state.get_channels()[channel].has_pending_release() {
            events.extend(self.append(Entry::ReleaseSlice(channel.clone()))?);
        }
        Ok(events)
    }

    /// [`Self::append_release`] without the `ReleaseSlice` entries.
    pub fn start_release(
        &mut self,
        channel: &ChannelName,
        packages: &[Arc<Package>],
        supersedes_previous: bool,
    ) -> Result<Vec<Event>, StoreError> {
        let leaves = Vec::from_iter(packages.iter().map(|package| package.to_trie_leaf()));
        let (root, nodes) = build_trie(leaves.clone()).map_err(std::io::Error::other)?;
        let recipe = packages.first().map(|package| &package.recipe);
        let packages = leaves
            .iter()
            .zip(packages)
            .map(|((_, id), package)| (*id, Object::Package(package.clone())));
        let mut objects = Vec::new();
        for (id, object) in
            packages.chain(nodes.into_iter().map(|(id, node)| (id, Object::Node(node))))
        {
            if self.state.get_object(&id)?.is_none() {
                objects.push(object);
            }
        }
        self.append(Entry::Objects(wrap_unsigned(ObjectBatch {
            channel: channel.clone(),
            objects,
        })))?;
        let previous = self.state.get_channels().get(channel);
        let release = Release {
            format: recipe.map_or(Format::LATEST, |recipe| recipe.get_format()),
            domain: recipe.map_or(Some(Default::default()), |recipe| recipe.get_domain()),
            channel: channel.clone(),
            sequence: previous.map_or(1, |previous| previous.release.body.sequence + 1),
            expires_at: u64::MAX,
            root,
            supersedes_previous,
            reference_operator: self.reference_operator,
            message: String::new(),
        };
        self.append(Entry::Release(wrap_unsigned(release)))
    }

    /// The entry needs [`Self::append_seed`] exactly if an event is [`Event::Scheduled`].
    pub fn append_schedule(&mut self, schedule: Schedule) -> Result<Vec<Event>, StoreError> {
        self.append(Entry::Schedule {
            schedule: wrap_unsigned(schedule),
            roster_sequence: self.state.get_registry().get_roster().sequence,
        })
    }

    /// Appends the seed that a leader obtains while every replica responds.
    pub fn append_seed(
        &mut self,
        schedule_index: u64,
        seed: Seed,
    ) -> Result<Vec<Event>, StoreError> {
        self.append_seed_with(schedule_index, seed, true)
    }

    pub fn append_seed_with(
        &mut self,
        schedule_index: u64,
        seed: Seed,
        has_all_shares: bool,
    ) -> Result<Vec<Event>, StoreError> {
        self.append(Entry::Seed(SeedEntry {
            schedule_index,
            shares: create_shares(self.state.get_registry().get_charter(), has_all_shares),
            seed,
        }))
    }

    /// Appends the record of a scheduled action.
    pub fn append_record(
        &mut self,
        key_index: KeyIndex,
        record: Record,
    ) -> Result<Vec<Event>, StoreError> {
        let key = self.state.get_registry().get_keys()[key_index.0 as usize];
        let action = self.state.require_action(&record.action)?.into_owned();
        self.append(Entry::Record(LoggedRecord {
            key_index,
            signature: NO_SIGNATURE,
            operator: key.operator,
            vote_status: action.derive_vote_status(&key, &record),
            schedule_index: action.schedule_index,
            record,
        }))
    }
}
