//! Charters, rosters, keys and subscriptions. They stay in memory, and grow with the number of
//! parties and not with the number of records or releases.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::{HashMap, HashMapExt};
use hearth_core::{
    Amendment, Charter, Entry, Format, KeyIndex, MultiSigned, OperatorId, Platform, PublicKey,
    ROOTED_SEED_RULES_VERSION, RiskDivisor, RiskDivisors, Roster, RosterHistory, Signed,
    Subscription, TrustDomains, UNANIMOUS_SEED_RULES_VERSION,
};
use hearth_store::StoreError;
use hearth_verify::DrawRule;
use quick_cache::sync::Cache;

use crate::{Action, Event};

const MAX_CACHED_RULE_COUNT: usize = 1_024;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BuilderKey {
    pub key: PublicKey,
    pub index: KeyIndex,
    pub operator: OperatorId,
    pub delegation_index: u64,
    pub revocation_index: Option<u64>,
}

impl BuilderKey {
    pub fn is_revoked(&self) -> bool {
        self.revocation_index.is_some()
    }
}

/// A charter's sequence, a roster's sequence, a platform, an action's format, a version of the rules
/// and the action's divisor.
type RuleKey = (u32, u32, Platform, Format, u32, RiskDivisor);

pub struct Registry {
    /// Each charter, with the index of the leaf that made it current.
    charters: Vec<(u64, Arc<Charter>)>,
    /// [`RiskDivisors::from_amendments`] for each of `charters`.
    risk_divisors: Vec<RiskDivisors>,
    domains: TrustDomains,
    rosters: RosterHistory,
    amendments: Vec<MultiSigned<Amendment>>,
    keys: Vec<BuilderKey>,
    key_indexes: HashMap<PublicKey, KeyIndex>,
    key_counts: HashMap<OperatorId, u32>,
    subscriptions: BTreeMap<OperatorId, Subscription>,
    /// Each [`Entry::Rules`] with its leaf index.
    rules_versions: Vec<(u64, u32)>,
    rules: Cache<RuleKey, Arc<DrawRule>>,
}

impl Registry {
    pub(crate) fn new(genesis: Charter) -> Self {
        Self {
            domains: TrustDomains::new(&genesis),
            risk_divisors: vec![RiskDivisors::from_amendments(&genesis, &[])],
            charters: vec![(0, Arc::new(genesis))],
            rosters: RosterHistory::default(),
            amendments: Vec::new(),
            keys: Vec::new(),
            key_indexes: HashMap::new(),
            key_counts: HashMap::new(),
            subscriptions: BTreeMap::new(),
            rules_versions: Vec::new(),
            rules: Cache::new(MAX_CACHED_RULE_COUNT),
        }
    }

    pub fn get_charter(&self) -> &Arc<Charter> {
        self.get_charter_at(u64::MAX)
    }

    /// Returns the charter whose replicas sign the checkpoint of `log_size` leaves.
    pub fn get_charter_at(&self, log_size: u64) -> &Arc<Charter> {
        &self.charters[self.find_charter_index(log_size)].1
    }

    fn find_charter_index(&self, log_size: u64) -> usize {
        let count = self
            .charters
            .partition_point(|(index, _)| *index < log_size);
        count.saturating_sub(1)
    }

    /// Returns every charter, from the genesis to the current one.
    pub fn list_charters(&self) -> impl Iterator<Item = &Arc<Charter>> {
        self.charters.iter().map(|(_, charter)| charter)
    }

    pub fn get_domains(&self) -> &TrustDomains {
        &self.domains
    }

    pub fn get_amendments(&self) -> &[MultiSigned<Amendment>] {
        &self.amendments
    }

    pub fn get_roster(&self) -> &Roster {
        self.rosters.get_roster()
    }

    pub fn get_roster_history(&self) -> &RosterHistory {
        &self.rosters
    }

    pub fn get_roster_sequence_at(&self, log_size: u64) -> u32 {
        self.rosters.find_sequence_at(log_size).unwrap_or(0)
    }

    /// Returns the leaf index and the version of the rules after `log_size` leaves.
    pub fn get_rules_version_at(&self, log_size: u64) -> (u64, u32) {
        let mut versions = self.rules_versions.iter().copied();
        versions
            .rfind(|(index, _)| *index < log_size)
            .unwrap_or_default()
    }

    /// Returns the index of the `Rules` leaf that the root in every seed's input covers: the first of the
    /// latest version that changed the divisors. A share is then invalid in a history with other ones.
    pub fn find_rooted_seed_index(&self) -> Option<u64> {
        let find_index = |min_version| {
            let mut leaves = self.rules_versions.iter();
            leaves.find_map(|(index, version)| (*version >= min_version).then_some(*index))
        };
        find_index(UNANIMOUS_SEED_RULES_VERSION).or_else(|| find_index(ROOTED_SEED_RULES_VERSION))
    }

    /// Returns every builder key, indexed by [`KeyIndex`].
    pub fn get_keys(&self) -> &[BuilderKey] {
        &self.keys
    }

    pub fn find_key(&self, key: &PublicKey) -> Option<&BuilderKey> {
        Some(&self.keys[self.key_indexes.get(key)?.0 as usize])
    }

    /// Returns the number of keys that `operator` ever delegated.
    pub fn count_keys(&self, operator: OperatorId) -> u32 {
        self.key_counts.get(&operator).copied().unwrap_or(0)
    }

    pub fn get_subscriptions(&self) -> &BTreeMap<OperatorId, Subscription> {
        &self.subscriptions
    }

    /// Returns the rule that a first draw for `platform` gets now, if every replica responds.
    pub fn get_latest_rule(&self, platform: &Platform) -> Arc<DrawRule> {
        let charter = self.get_charter();
        let (_, version) = self.get_rules_version_at(u64::MAX);
        let divisor = match self.get_risk_divisors_at(u64::MAX) {
            Some(divisors) => divisors.select_typical(&charter.services.target_policy),
            None if version == 2 => RiskDivisor::count_majorities(charter.replicas.len()),
            None => RiskDivisor::ONE,
        };
        self.get_rule(
            charter,
            self.get_roster().sequence,
            platform,
            Format::LATEST,
            version,
            divisor,
        )
    }

    /// Returns the divisors for a `Schedule` entry at index `log_size`, or `None` before version 3
    /// of the rules.
    pub fn get_risk_divisors_at(&self, log_size: u64) -> Option<RiskDivisors> {
        let divisors = self.risk_divisors[self.find_charter_index(log_size)];
        match self.get_rules_version_at(log_size).1 {
            ..ROOTED_SEED_RULES_VERSION => None,
            ROOTED_SEED_RULES_VERSION => Some(divisors.to_version_3()),
            UNANIMOUS_SEED_RULES_VERSION.. => Some(divisors),
        }
    }

    /// Returns the divisor of `action` under `charter`. A policy that weighs votes otherwise is a
    /// further test of the same order, which would add to the risk. Policies that differ only in
    /// their bounds add none.
    pub(crate) fn select_risk_divisor(
        &self,
        action: &Action,
        seed_index: u64,
        charter: &Charter,
    ) -> RiskDivisor {
        if action.get_format() < Format::V3 || self.get_rules_version_at(seed_index).1 < 2 {
            return RiskDivisor::ONE;
        }
        let first = self
            .get_charter_at(action.schedule_index)
            .services
            .target_policy;
        let current = charter.services.target_policy;
        if first.max_colluding_fraction == current.max_colluding_fraction
            && first.threshold == current.threshold
        {
            action.risk_divisor
        } else {
            RiskDivisor::INFINITE
        }
    }

    /// Returns the target policy of `charter` applied to an existing roster.
    pub(crate) fn get_rule(
        &self,
        charter: &Charter,
        roster_sequence: u32,
        platform: &Platform,
        format: Format,
        version: u32,
        divisor: RiskDivisor,
    ) -> Arc<DrawRule> {
        let key = (
            charter.sequence,
            roster_sequence,
            platform.clone(),
            format,
            version,
            divisor,
        );
        self.rules.get(&key).unwrap_or_else(|| {
            let weights = self
                .rosters
                .get_weights(roster_sequence, platform)
                .unwrap_or_default();
            let policy = &charter.services.target_policy;
            let rule = DrawRule::with_risk_divisor(weights, policy, format, divisor);
            let rule = Arc::new(rule.with_version(version));
            self.rules.insert(key, rule.clone());
            rule
        })
    }

    pub(crate) fn apply_entry(&mut self, index: u64, entry: &Entry) -> Result<Event, StoreError> {
        let refuse =
            || StoreError::Corrupt(format!("leaf {index} does not follow its predecessors"));
        Ok(match entry {
            Entry::Amendment(amendment) => {
                let charter = self
                    .get_charter()
                    .apply_change(amendment.body.change.clone());
                self.charters
                    .push((index, Arc::new(charter.map_err(|_| refuse())?)));
                self.domains.apply_change(&amendment.body.change);
                self.amendments.push(amendment.clone());
                let divisors = RiskDivisors::from_amendments(&self.charters[0].1, &self.amendments);
                self.risk_divisors.push(divisors);
                Event::Charter
            }
            Entry::Roster(update) => {
                self.rosters
                    .apply_update(index, &update.body)
                    .map_err(|_| refuse())?;
                Event::Roster
            }
            Entry::RosterChange { change, .. } => {
                self.rosters
                    .apply_change(index, &change.body)
                    .map_err(|_| refuse())?;
                Event::Roster
            }
            Entry::Delegation {
                delegation: Signed { body, .. },
                key_index,
            } => {
                self.keys.push(BuilderKey {
                    key: body.key,
                    index: *key_index,
                    operator: body.operator,
                    delegation_index: index,
                    revocation_index: None,
                });
                self.key_indexes
                    .insert(body.key, KeyIndex(self.keys.len() as u32 - 1));
                *self.key_counts.entry(body.operator).or_default() += 1;
                Event::Key(*key_index)
            }
            Entry::Revocation(Signed { body, .. }) => {
                let key_index = *self.key_indexes.get(&body.key).ok_or_else(refuse)?;
                self.keys[key_index.0 as usize].revocation_index = Some(index);
                Event::Key(key_index)
            }
            Entry::Subscription(Signed { body, .. }) => {
                self.subscriptions.insert(body.operator, body.clone());
                Event::Subscription(body.operator)
            }
            Entry::Rules(version) => {
                entry.check_rules(index).map_err(std::io::Error::other)?;
                self.rules_versions.push((index, *version));
                Event::Charter
            }
            _ => return Err(refuse()),
        })
    }
}
