//! The part of the log that a bundle shows, replayed in order from the genesis charter.
//!
//! Each entry is authorized by the charter and the roster as they stood at its index, so a
//! rotated key stays valid for what it signed before.

use std::collections::{BTreeMap, HashMap, HashSet};

use hearth_core::{
    ActionId, Amendment, Binding, BlobRef, ChannelName, Charter, CharterHash, Content, DrawPolicy,
    Entry, KeyIndex, LoggedRecord, MultiSigned, NetworkId, OperatorId, PublicKey, Release,
    RiskDivisors, Roster, Seed, Signable, Signed, Subscription, TrustDomains, decode,
};

use crate::signatures::SignatureQueue;
use crate::{EvidenceError, KnownAdvisories, KnownRosters, Leaf, RosterReplay};

/// A delegated builder key.
#[derive(Debug, Clone, Copy)]
pub(crate) struct BuilderKey {
    pub(crate) operator: OperatorId,
    pub(crate) key: PublicKey,
    /// The key that signed the delegation.
    pub(crate) root_key: PublicKey,
}

/// The entries about one action.
#[derive(Debug, Default)]
pub(crate) struct ActionEntries {
    pub(crate) bindings: Vec<Binding>,
    /// The target policy at the index of each of `bindings`.
    pub(crate) binding_policies: Vec<DrawPolicy>,
    pub(crate) provisional: Option<BlobRef>,
    pub(crate) records: Vec<LoggedRecord>,
    /// Those of `bindings` and `records`.
    pub(crate) leaf_indexes: Vec<u64>,
}

impl ActionEntries {
    /// The output that the dependents of a version 1 action are built against.
    pub(crate) fn get_v1_output(&self) -> Option<BlobRef> {
        let bound = self
            .bindings
            .iter()
            .flat_map(|each| each.outputs.values())
            .find_map(Content::get_blob);
        bound.or(self.provisional)
    }
}

pub(crate) struct LogView {
    pub(crate) network: NetworkId,
    pub(crate) charter: Charter,
    pub(crate) amendments: Vec<MultiSigned<Amendment>>,
    pub(crate) risk_divisors: RiskDivisors,
    pub(crate) rosters: KnownRosters,
    pub(crate) release: Option<Signed<Release>>,
    pub(crate) subscriptions: BTreeMap<OperatorId, Subscription>,
    pub(crate) revoked_keys: HashSet<PublicKey>,
    pub(crate) actions: HashMap<ActionId, ActionEntries>,
    domains: TrustDomains,
    pub(crate) advisories: KnownAdvisories,
    /// The leaf index, the kind, the operator and the signer of each entry that needs a root key.
    operator_entries: Vec<(u64, &'static str, OperatorId, PublicKey)>,
    keys: HashMap<KeyIndex, BuilderKey>,
    /// Both by the index of the `Schedule` entry.
    roster_sequences: HashMap<u64, u32>,
    seeds: HashMap<u64, Seed>,
}

/// Verifies the chain of amendments among `leaves`. Returns the last charter, and the hash of each
/// charter by sequence.
pub(crate) fn replay_amendments(
    genesis: &Charter,
    leaves: &[Leaf],
) -> Result<(Charter, Vec<CharterHash>), EvidenceError> {
    let network = genesis.compute_network_id();
    let mut charter = genesis.clone();
    let mut hashes = vec![genesis.compute_hash()];
    for leaf in leaves {
        if let Entry::Amendment(amendment) = decode(&leaf.bytes)? {
            charter = charter.apply_amendment(&network, &amendment)?;
            hashes.push(charter.compute_hash());
        }
    }
    Ok((charter, hashes))
}

impl LogView {
    /// Replays `leaves`, which [`replay_amendments`] accepted. Single signatures are not checked
    /// but added to `signatures`.
    pub(crate) fn replay(
        genesis: &Charter,
        leaves: &[Leaf],
        known_rosters: KnownRosters,
        signatures: &mut SignatureQueue,
    ) -> Result<Self, EvidenceError> {
        let mut view = Self {
            network: genesis.compute_network_id(),
            charter: genesis.clone(),
            amendments: Vec::new(),
            risk_divisors: RiskDivisors::from_amendments(genesis, &[]),
            rosters: KnownRosters::default(),
            release: None,
            subscriptions: BTreeMap::new(),
            revoked_keys: HashSet::new(),
            actions: HashMap::new(),
            domains: TrustDomains::new(genesis),
            advisories: KnownAdvisories::default(),
            operator_entries: Vec::new(),
            keys: HashMap::new(),
            roster_sequences: HashMap::new(),
            seeds: HashMap::new(),
        };
        let mut rosters = RosterReplay::new(view.network, known_rosters);
        for leaf in leaves {
            let entry = decode(&leaf.bytes)?;
            rosters.apply_entry(leaf.index, &entry, &[&view.charter.curators])?;
            view.apply_entry(leaf.index, entry, signatures)?;
        }
        view.rosters = rosters.finish()?;
        for &(index, kind, operator, signer) in &view.operator_entries {
            if !view.rosters.is_root_key(operator, &signer, index) {
                return Err(EvidenceError::Unauthorized { kind, index });
            }
        }
        view.risk_divisors = RiskDivisors::from_amendments(genesis, &view.amendments);
        Ok(view)
    }

    fn apply_entry(
        &mut self,
        index: u64,
        entry: Entry,
        signatures: &mut SignatureQueue,
    ) -> Result<(), EvidenceError> {
        match entry {
            Entry::Amendment(amendment) => {
                // `replay_amendments` has checked its signatures.
                self.amendments.push(MultiSigned::clone(&amendment));
                self.domains.apply_change(&amendment.body.change);
                self.charter = self.charter.apply_change(amendment.body.change)?;
            }
            Entry::Roster(_) | Entry::RosterChange { .. } | Entry::RosterSnapshot(_) => {}
            Entry::Delegation {
                delegation,
                key_index,
            } => {
                let operator = delegation.body.operator;
                let key = delegation.body.key;
                self.queue_operator_entry(index, operator, &delegation, signatures);
                self.keys.insert(
                    key_index,
                    BuilderKey {
                        operator,
                        key,
                        root_key: delegation.signer,
                    },
                );
            }
            Entry::Revocation(revocation) => {
                self.queue_operator_entry(index, revocation.body.operator, &revocation, signatures);
                self.revoked_keys.insert(revocation.body.key);
            }
            Entry::Subscription(subscription) => {
                let operator = subscription.body.operator;
                self.queue_operator_entry(index, operator, &subscription, signatures);
                self.subscriptions.insert(operator, subscription.body);
            }
            Entry::Release(release) => {
                self.queue_publisher_entry(index, &release.body.channel, &release, signatures)?;
                let Release {
                    channel, domain, ..
                } = &release.body;
                if domain.is_some() && *domain != self.domains.get_domain(channel) {
                    return Err(EvidenceError::Malformed(format!(
                        "its release names another trust domain than that of channel {channel}"
                    )));
                }
                if self.release.replace(release).is_some() {
                    return Err(EvidenceError::Malformed(format!(
                        "entry {index} is a second release"
                    )));
                }
            }
            Entry::Advisory(advisory) => {
                self.queue_publisher_entry(index, &advisory.body.channel, &advisory, signatures)?;
                self.advisories.add_advisory(Some(index), &advisory.body);
            }
            Entry::Schedule {
                roster_sequence, ..
            }
            | Entry::ScheduleV1 {
                roster_sequence, ..
            } => {
                self.roster_sequences.insert(index, roster_sequence);
            }
            Entry::Seed(entry) => {
                self.seeds.insert(entry.schedule_index, entry.seed);
            }
            Entry::Record(logged) => {
                let entries = self.get_entries(logged.record.action);
                entries.records.push(logged);
                entries.leaf_indexes.push(index);
            }
            Entry::Binding(binding) => self.add_binding(index, binding),
            Entry::EvidenceV1(evidence) => self.add_binding(index, evidence.to_binding()),
            Entry::ProvisionalV1(Signed { body, .. }) => {
                self.get_entries(body.action)
                    .provisional
                    .get_or_insert(body.output);
            }
            Entry::Genesis(_)
            | Entry::Objects(_)
            | Entry::Rules(_)
            | Entry::ReleaseSlice(_)
            | Entry::DerivationSlice => {
                return Err(EvidenceError::Malformed(format!(
                    "entry {index} is a genesis, objects or rules entry"
                )));
            }
        }
        Ok(())
    }

    fn add_binding(&mut self, index: u64, binding: Binding) {
        let policy = self.charter.services.target_policy;
        let entries = self.get_entries(binding.action);
        entries.bindings.push(binding);
        entries.binding_policies.push(policy);
        entries.leaf_indexes.push(index);
    }

    fn get_entries(&mut self, action: ActionId) -> &mut ActionEntries {
        self.actions.entry(action).or_default()
    }

    fn queue_operator_entry<T: Signable>(
        &mut self,
        index: u64,
        operator: OperatorId,
        signed: &Signed<T>,
        signatures: &mut SignatureQueue,
    ) {
        self.operator_entries
            .push((index, T::DOMAIN, operator, signed.signer));
        self.queue_signature(signed, signatures);
    }

    fn queue_publisher_entry<T: Signable>(
        &self,
        index: u64,
        channel: &ChannelName,
        signed: &Signed<T>,
        signatures: &mut SignatureQueue,
    ) -> Result<(), EvidenceError> {
        if !self.charter.is_publisher(channel, &signed.signer) {
            return Err(EvidenceError::Unauthorized {
                kind: T::DOMAIN,
                index,
            });
        }
        self.queue_signature(signed, signatures);
        Ok(())
    }

    fn queue_signature<T: Signable>(&self, signed: &Signed<T>, signatures: &mut SignatureQueue) {
        signatures.push(
            signed.body.to_message(&self.network),
            [(signed.signer, signed.signature)],
        );
    }

    pub(crate) fn get_key(&self, index: KeyIndex) -> Result<BuilderKey, EvidenceError> {
        self.keys
            .get(&index)
            .copied()
            .ok_or(EvidenceError::MissingDelegation(index))
    }

    /// The seed and the roster sequence of an action's draw, if the bundle shows them.
    ///
    /// They come from a leaf that the replicas derived, never
    /// from the source's choice among the `Schedule` entries that list the action.
    pub(crate) fn find_draw(&self, entries: &ActionEntries) -> Option<(Seed, u32)> {
        if let Some(binding) = entries.bindings.first() {
            return Some((binding.seed, binding.roster_sequence));
        }
        let index = entries.records.first()?.schedule_index;
        Some((
            *self.seeds.get(&index)?,
            *self.roster_sequences.get(&index)?,
        ))
    }

    pub(crate) fn get_roster(&self) -> &Roster {
        self.rosters.get_latest_roster()
    }
}
