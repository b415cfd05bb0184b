//! The state that results from applying a prefix of the log.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use hearth_core::{
    ActionId, BlobRef, ChannelName, Charter, CharterError, Entry, KeyIndex, NetworkId, Object,
    ObjectId, OperatorId, Platform, PublicKey, Release, Roster, RosterError, Schedule, SeedEntry,
    Subscription, list_recipes,
};
use hearth_verify::{DrawRule, Judge, Verdict};

use crate::{
    ActionIndex, ActionState, Basis, Binding, Draw, GraphError, OutputSource, PackageGraph,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BuilderKey {
    pub key: PublicKey,
    pub operator: OperatorId,
    pub is_revoked: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LoggedRelease {
    pub entry_index: u64,
    pub release: Release,
    /// Whether a later release of the channel has `supersedes_previous`.
    pub is_superseded: bool,
}

/// What one entry changed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Change {
    Nothing,
    Charter,
    Roster,
    Key(KeyIndex),
    Subscription(OperatorId),
    /// Holds the index into [`Ledger::get_releases`].
    Release(usize),
    Scheduled(Range<ActionIndex>),
    Seeded(Range<ActionIndex>),
    Record(ActionIndex, OperatorId),
    Bound(ActionIndex),
    Provisional(ActionIndex),
}

/// An entry that cannot follow the ones before it. The ledger is unchanged.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LedgerError {
    #[error("the log belongs to another network than the trust file")]
    WrongGenesis,
    #[error("log entry {entry_index} refers to an unknown {kind}")]
    UnknownReference {
        entry_index: u64,
        kind: &'static str,
    },
    #[error(transparent)]
    Charter(#[from] CharterError),
    #[error(transparent)]
    Roster(#[from] RosterError),
}

/// Takes about 250 bytes for each action and 20 for each record.
#[derive(Debug, Clone)]
pub struct Ledger {
    size: u64,
    network: NetworkId,
    charter: Charter,
    roster: Roster,
    keys: Vec<BuilderKey>,
    key_indexes: HashMap<PublicKey, KeyIndex>,
    subscriptions: BTreeMap<OperatorId, Subscription>,
    objects: HashMap<ObjectId, Object>,
    releases: Vec<LoggedRelease>,
    /// Indexes into `releases`, in sequence order.
    channels: BTreeMap<ChannelName, Vec<usize>>,
    draws: Vec<Draw>,
    actions: Vec<ActionState>,
    action_indexes: HashMap<ActionId, ActionIndex>,
    /// The target policy's rule for each roster that a draw uses, and for the latest roster.
    rules: BTreeMap<Platform, BTreeMap<u32, DrawRule>>,
}

impl Ledger {
    /// Returns the ledger of an empty log. The first entry to apply is the one at index 0.
    pub fn new(genesis: &Charter) -> Self {
        Self {
            size: 0,
            network: genesis.compute_network_id(),
            charter: genesis.clone(),
            roster: Roster::default(),
            keys: Vec::new(),
            key_indexes: HashMap::new(),
            subscriptions: BTreeMap::new(),
            objects: HashMap::new(),
            releases: Vec::new(),
            channels: BTreeMap::new(),
            draws: Vec::new(),
            actions: Vec::new(),
            action_indexes: HashMap::new(),
            rules: BTreeMap::new(),
        }
    }

    /// Applies the entry at index [`Self::get_size`].
    pub fn apply_entry(&mut self, entry: &Entry) -> Result<Change, LedgerError> {
        let entry_index = self.size;
        let change = match entry {
            Entry::Genesis(charter) if charter.compute_network_id() == self.network => {
                Change::Nothing
            }
            Entry::Genesis(_) => return Err(LedgerError::WrongGenesis),
            Entry::Amendment(amendment) => {
                self.set_charter(self.charter.apply_change(amendment.body.change.clone())?)
            }
            Entry::Roster(update) => self.set_roster(self.roster.apply_update(&update.body)?),
            Entry::Delegation { delegation, .. } => {
                let (key, operator) = (delegation.body.key, delegation.body.operator);
                self.require(self.roster.get_operator(operator), "operator")?;
                let key_index = KeyIndex(self.keys.len() as u32);
                self.key_indexes.insert(key, key_index);
                self.keys.push(BuilderKey {
                    key,
                    operator,
                    is_revoked: false,
                });
                Change::Key(key_index)
            }
            Entry::Revocation(revocation) => {
                let key_index = *self.require(self.key_indexes.get(&revocation.body.key), "key")?;
                self.keys[key_index.0 as usize].is_revoked = true;
                Change::Key(key_index)
            }
            Entry::Subscription(subscription) => {
                let operator = subscription.body.operator;
                self.require(self.roster.get_operator(operator), "operator")?;
                self.subscriptions
                    .insert(operator, subscription.body.clone());
                Change::Subscription(operator)
            }
            Entry::Objects(batch) => {
                for object in &batch.body.objects {
                    self.objects
                        .entry(object.compute_id())
                        .or_insert_with(|| object.clone());
                }
                Change::Nothing
            }
            Entry::Release(release) => self.add_release(&release.body),
            Entry::Schedule { schedule, .. } => self.add_draw(&schedule.body),
            Entry::Seed(seed) => self.set_seed(seed)?,
            Entry::Record(record) => {
                self.require(self.roster.get_operator(record.operator), "operator")?;
                let index =
                    self.require(self.find_action_index(&record.record.action), "action")?;
                self.actions[index as usize].add_record(entry_index, record);
                Change::Record(index, record.operator)
            }
            Entry::Evidence(evidence) => {
                let index = self.require(self.find_action_index(&evidence.action), "action")?;
                let binding = Binding {
                    output: evidence.output,
                    entry_index,
                };
                self.actions[index as usize].binding.get_or_insert(binding);
                Change::Bound(index)
            }
            Entry::Provisional(provisional) => {
                let index =
                    self.require(self.find_action_index(&provisional.body.action), "action")?;
                let binding = Binding {
                    output: provisional.body.output,
                    entry_index,
                };
                self.actions[index as usize]
                    .provisional
                    .get_or_insert(Box::new(binding));
                Change::Provisional(index)
            }
        };
        self.size += 1;
        Ok(change)
    }

    fn require<T>(&self, value: Option<T>, kind: &'static str) -> Result<T, LedgerError> {
        value.ok_or(LedgerError::UnknownReference {
            entry_index: self.size,
            kind,
        })
    }

    fn set_charter(&mut self, charter: Charter) -> Change {
        let policy = charter.services.target_policy;
        if policy != self.charter.services.target_policy {
            for rule in self.rules.values_mut().flat_map(BTreeMap::values_mut) {
                *rule = DrawRule::new(rule.table().weights().to_vec(), &policy);
            }
        }
        self.charter = charter;
        Change::Charter
    }

    fn set_roster(&mut self, roster: Roster) -> Change {
        let previous_sequence = self.roster.sequence;
        let was_used =
            (self.draws.last()).is_some_and(|draw| draw.roster_sequence == previous_sequence);
        self.roster = roster;
        for platform in self
            .roster
            .operators
            .iter()
            .flat_map(|operator| operator.weights.keys())
        {
            self.rules.entry(platform.clone()).or_default();
        }
        let policy = &self.charter.services.target_policy;
        for (platform, rules) in &mut self.rules {
            if !was_used {
                rules.remove(&previous_sequence);
            }
            let rule = DrawRule::new(self.roster.get_weights(platform), policy);
            rules.insert(self.roster.sequence, rule);
        }
        Change::Roster
    }

    fn add_release(&mut self, release: &Release) -> Change {
        let indexes = self.channels.entry(release.channel.clone()).or_default();
        if release.supersedes_previous {
            for &index in indexes.iter().rev() {
                if std::mem::replace(&mut self.releases[index].is_superseded, true) {
                    break;
                }
            }
        }
        indexes.push(self.releases.len());
        self.releases.push(LoggedRelease {
            entry_index: self.size,
            release: release.clone(),
            is_superseded: false,
        });
        Change::Release(self.releases.len() - 1)
    }

    fn add_draw(&mut self, schedule: &Schedule) -> Change {
        let (platform, roster) = (&schedule.platform, &self.roster);
        let policy = &self.charter.services.target_policy;
        (self.rules.entry(platform.clone()).or_default())
            .entry(roster.sequence)
            .or_insert_with(|| DrawRule::new(roster.get_weights(platform), policy));
        let start = self.actions.len() as ActionIndex;
        for id in schedule.compute_action_ids() {
            self.action_indexes.entry(id).or_insert_with(|| {
                self.actions
                    .push(ActionState::new(id, self.draws.len() as u32));
                self.actions.len() as ActionIndex - 1
            });
        }
        let actions = start..self.actions.len() as ActionIndex;
        self.draws.push(Draw {
            schedule_index: self.size,
            platform: platform.clone(),
            roster_sequence: roster.sequence,
            seed: None,
            seed_index: None,
            actions: actions.clone(),
        });
        Change::Scheduled(actions)
    }

    fn set_seed(&mut self, entry: &SeedEntry) -> Result<Change, LedgerError> {
        let index =
            (self.draws).binary_search_by_key(&entry.schedule_index, |draw| draw.schedule_index);
        let index = self.require(index.ok(), "schedule")?;
        let draw = &mut self.draws[index];
        draw.seed.get_or_insert(entry.seed);
        draw.seed_index.get_or_insert(self.size);
        Ok(Change::Seeded(draw.actions.clone()))
    }

    /// Returns the number of entries applied.
    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn get_network(&self) -> &NetworkId {
        &self.network
    }

    pub fn get_charter(&self) -> &Charter {
        &self.charter
    }

    pub fn get_roster(&self) -> &Roster {
        &self.roster
    }

    /// Returns every builder key, indexed by [`KeyIndex`].
    pub fn get_keys(&self) -> &[BuilderKey] {
        &self.keys
    }

    pub fn find_key(&self, key: &PublicKey) -> Option<(KeyIndex, &BuilderKey)> {
        let index = *self.key_indexes.get(key)?;
        Some((index, &self.keys[index.0 as usize]))
    }

    pub fn get_subscriptions(&self) -> &BTreeMap<OperatorId, Subscription> {
        &self.subscriptions
    }

    /// Returns the releases of all channels in log order.
    pub fn get_releases(&self) -> &[LoggedRelease] {
        &self.releases
    }

    /// Returns the index into [`Self::get_releases`] of the release of `channel` with `sequence`,
    /// or of its latest.
    pub fn find_release(&self, channel: &ChannelName, sequence: Option<u64>) -> Option<usize> {
        let indexes = self.channels.get(channel)?;
        match sequence {
            Some(sequence) => indexes
                .get(usize::try_from(sequence.checked_sub(1)?).ok()?)
                .copied(),
            None => indexes.last().copied(),
        }
    }

    /// Builds the graph of `release`, in time linear in its packages and dependencies.
    pub fn build_graph(&self, release: &Release) -> Result<PackageGraph, GraphError> {
        PackageGraph::new(list_recipes(&self.objects, release.root)?)
    }

    /// Returns every scheduled action, indexed by [`ActionIndex`].
    pub fn get_actions(&self) -> &[ActionState] {
        &self.actions
    }

    pub fn find_action_index(&self, id: &ActionId) -> Option<ActionIndex> {
        self.action_indexes.get(id).copied()
    }

    pub fn find_action(&self, id: &ActionId) -> Option<&ActionState> {
        Some(&self.actions[self.find_action_index(id)? as usize])
    }

    pub fn get_draw(&self, action: &ActionState) -> &Draw {
        &self.draws[action.draw_index as usize]
    }

    /// Returns the target policy's rule for the roster that `action` was scheduled under.
    pub fn get_rule(&self, action: &ActionState) -> &DrawRule {
        let draw = self.get_draw(action);
        &self.rules[&draw.platform][&draw.roster_sequence]
    }

    /// Returns the target policy's rule for the latest roster.
    pub fn get_latest_rule(&self, platform: &Platform) -> Option<&DrawRule> {
        self.rules.get(platform)?.get(&self.roster.sequence)
    }

    /// Returns the judge of `action` under the target policy, once it has a seed.
    pub fn create_judge(&self, action: &ActionState) -> Option<Judge<'_>> {
        let draw = self.get_draw(action);
        let judge = self.get_rule(action).create_judge(draw.seed?, action.id);
        Some(match self.get_latest_rule(&draw.platform) {
            Some(rule) if draw.roster_sequence != self.roster.sequence => {
                judge.with_later_rule(rule)
            }
            _ => judge,
        })
    }

    /// Judges the votes of `action` under the current target policy. An action with a binding
    /// stays accepted even if a later, stricter policy gives another verdict, so look at
    /// [`ActionState::binding`] first.
    pub fn judge_action(&self, action: &ActionState) -> Verdict {
        self.create_judge(action).map_or(Verdict::Pending, |judge| {
            judge.judge_votes(&action.list_votes().collect::<Vec<_>>())
        })
    }
}

impl OutputSource for Ledger {
    fn get_output(&self, action: &ActionId) -> Option<(BlobRef, Basis)> {
        let action = self.find_action(action)?;
        (action
            .binding
            .map(|binding| (binding.output, Basis::Accepted)))
        .or_else(|| Some((action.get_provisional()?.output, Basis::Provisional)))
    }
}
