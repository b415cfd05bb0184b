//! What the log says about one action.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{
    ActionId, ActionSpec, BlobId, BlobRef, ClosureId, ClosureNode, Content, DerivationId, Format,
    KeyIndex, Level, LoggedRecord, ObjectId, OperatorId, Outcome, OutputName, Outputs, Platform,
    Record, RiskDivisor, Seed, VoteStatus,
};
use hearth_store::{Key, Store, StoreError};
use hearth_verify::{DrawRule, Judge, Vote};

use crate::tables::{ClosureKey, OtherProducersKey, ProducerKey, SpecKey};
use crate::{BuilderKey, State};

/// Only `Bound` is final.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ActionStatus {
    /// The action needs a seed, or votes at this level.
    Building(Level),
    /// Every output is bound.
    Bound,
    /// Only a version 1 action stays disputed.
    Disputed,
    Failed,
    Inconclusive,
}

/// What an action was first scheduled for. Other derivations may resolve to it too.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ActionOrigin {
    pub derivation: DerivationId,
    pub package: ObjectId,
    pub format: Format,
}

/// A record without its signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordSummary {
    pub leaf_index: u64,
    pub key_index: KeyIndex,
    pub operator: OperatorId,
    pub level: Level,
    pub vote_status: VoteStatus,
    /// An index into [`Action::outcomes`].
    pub outcome_index: u32,
}

/// A scheduled action.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Action {
    /// `None` for a version 1 action, of which the log knows only the id.
    pub origin: Option<ActionOrigin>,
    pub platform: Platform,
    pub schedule_index: u64,
    pub roster_sequence: u32,
    /// The leaf index and the value of the `Seed` entry.
    pub seed: Option<(u64, Seed)>,
    /// That of `seed`, under the target policy at the `Schedule` entry.
    pub risk_divisor: RiskDivisor,
    pub status: ActionStatus,
    pub bound_outputs: BTreeMap<OutputName, Content>,
    pub unbound_outputs: Vec<OutputName>,
    /// The leaf index and the level of each binding.
    pub bindings: Vec<(u64, Level)>,
    /// Whether the recipe skips [`Level::Serial`], or the scheduler abandoned it.
    pub skips_serial: bool,
    /// Whether the scheduler has given up repeating runs that differ without a dispute proof.
    pub skips_repeats: bool,
    pub speculative_outputs: Option<Outputs>,
    /// The leaf index and the output of a version 1 `Provisional` entry.
    pub provisional: Option<(u64, BlobRef)>,
    /// The distinct outcomes of `records`.
    pub outcomes: Vec<Outcome>,
    /// In log order, including those that count for nothing.
    pub records: Vec<RecordSummary>,
}

impl Action {
    /// Returns a version 1 action without a seed.
    pub(crate) fn new(platform: Platform, schedule_index: u64, roster_sequence: u32) -> Self {
        Self {
            origin: None,
            platform,
            schedule_index,
            roster_sequence,
            seed: None,
            risk_divisor: RiskDivisor::ONE,
            status: ActionStatus::Building(Level::Base),
            bound_outputs: Default::default(),
            unbound_outputs: vec![OutputName::get_default().clone()],
            bindings: Vec::new(),
            skips_serial: false,
            skips_repeats: false,
            speculative_outputs: None,
            provisional: None,
            outcomes: Vec::new(),
            records: Vec::new(),
        }
    }

    pub fn get_format(&self) -> Format {
        self.origin.map_or(Format::V1, |origin| origin.format)
    }

    pub fn get_outcome(&self, record: &RecordSummary) -> &Outcome {
        &self.outcomes[record.outcome_index as usize]
    }

    pub fn to_vote(&self, record: &RecordSummary) -> Vote {
        Vote {
            operator: record.operator,
            level: record.level,
            outcome: self.get_outcome(record).clone(),
        }
    }

    pub(crate) fn add_record(&mut self, leaf_index: u64, logged: &LoggedRecord) {
        let outcome = &logged.record.outcome;
        let known_index = self.outcomes.iter().position(|known| known == outcome);
        let outcome_index = known_index.unwrap_or_else(|| {
            self.outcomes.push(outcome.clone());
            self.outcomes.len() - 1
        });
        self.records.push(RecordSummary {
            leaf_index,
            key_index: logged.key_index,
            operator: logged.operator,
            level: logged.record.level,
            vote_status: logged.vote_status,
            outcome_index: outcome_index as u32,
        });
    }

    /// Returns the votes in log order.
    pub fn list_votes(&self) -> Vec<Vote> {
        let records = self
            .records
            .iter()
            .filter(|record| record.vote_status.is_counted());
        records.map(|record| self.to_vote(record)).collect()
    }

    /// Returns the argument of [`Judge::with_repeats`].
    pub fn list_repeats(&self) -> Vec<Vote> {
        let records = self
            .records
            .iter()
            .filter(|record| record.vote_status == VoteStatus::Repeated);
        records.map(|record| self.to_vote(record)).collect()
    }

    /// Returns what `record`, signed by `key`, counts for if it is logged next.
    pub fn derive_vote_status(&self, key: &BuilderKey, record: &Record) -> VoteStatus {
        let has_earlier = |status| {
            self.records.iter().any(|other| {
                (other.operator, other.level, other.vote_status)
                    == (key.operator, record.level, status)
            })
        };
        match record.outcome {
            _ if key.is_revoked() => VoteStatus::RevokedKey,
            _ if has_earlier(VoteStatus::Vouches) => VoteStatus::Repeated,
            Outcome::Success { .. } => VoteStatus::Vouches,
            Outcome::Failure { .. } if has_earlier(VoteStatus::FirstFailure) => {
                VoteStatus::Repeated
            }
            Outcome::Failure { .. } => VoteStatus::FirstFailure,
        }
    }

    /// Returns the level that reproduces the bound outputs, or `None` without a binding.
    pub fn get_bound_level(&self) -> Option<Level> {
        self.bindings.iter().map(|(_, level)| *level).max()
    }

    /// Returns the votes at `level` for all of `outputs`.
    pub fn list_vouchers(
        &self,
        level: Level,
        outputs: &BTreeMap<OutputName, Content>,
    ) -> Vec<RecordSummary> {
        let is_voucher = |record: &&RecordSummary| {
            (record.vote_status, record.level) == (VoteStatus::Vouches, level)
                && self
                    .get_outcome(record)
                    .get_outputs()
                    .is_some_and(|run| run.matches(outputs))
        };
        self.records.iter().filter(is_voucher).copied().collect()
    }
}

/// An action's draw under the target policy.
#[derive(Debug, Clone)]
pub struct Draw {
    pub action: ActionId,
    pub seed: Seed,
    /// For the roster that the action was scheduled under.
    pub rule: Arc<DrawRule>,
    pub latest_rule: Arc<DrawRule>,
}

impl Draw {
    pub fn create_judge(&self) -> Judge<'_> {
        self.rule
            .create_judge(self.seed, self.action)
            .with_later_rule(&self.latest_rule)
    }
}

impl<S: Store> State<S> {
    /// Returns `None` for an action that is not scheduled.
    pub fn get_action(&self, id: &ActionId) -> Result<Option<Action>, StoreError> {
        Ok(self.borrow_action(id)?.map(Cow::into_owned))
    }

    /// Returns the preimage of a scheduled action's id, unless it has version 1.
    pub fn get_spec(&self, id: &ActionId) -> Result<Option<ActionSpec>, StoreError> {
        SpecKey(*id).read_row(&self.store)
    }

    /// Returns the closure of a bound or speculative output after version 1, with an action that
    /// produces it.
    pub fn get_closure(
        &self,
        id: &ClosureId,
    ) -> Result<Option<(ClosureNode, ActionId)>, StoreError> {
        ClosureKey(*id).read_row(&self.store)
    }

    /// Returns the run that rebuilds a bound or speculative output after version 1.
    pub fn find_producer(&self, blob: &BlobId) -> Result<Option<(ActionId, Level)>, StoreError> {
        let row = ProducerKey(*blob).read_row(&self.store)?;
        Ok(row.map(|producer| (producer.action, producer.level)))
    }

    /// Returns every blob for which [`Self::find_producer`] finds a run.
    pub fn list_produced_blobs(&self) -> Result<Vec<BlobId>, StoreError> {
        let keys = ProducerKey::list_keys(&self.store)?;
        Ok(keys.into_iter().map(|key| key.0).collect())
    }

    /// Returns the run of [`Self::find_producer`], and then the latest others that bound `blob`.
    pub fn list_producers(&self, blob: &BlobId) -> Result<Vec<(ActionId, Level)>, StoreError> {
        let first = self.find_producer(blob)?;
        let mut others = OtherProducersKey(*blob)
            .read_row(&self.store)?
            .unwrap_or_default();
        others.retain(|other| Some(*other) != first);
        Ok(first.into_iter().chain(others).collect())
    }

    /// Returns whether a trust domain uses `blob` whose publishers did not write its producer.
    pub fn is_shared_between_domains(&self, blob: &BlobId) -> Result<bool, StoreError> {
        let row = ProducerKey(*blob).read_row(&self.store)?;
        Ok(row.is_some_and(|producer| producer.is_shared))
    }

    /// Returns the actions after version 1 with [`ActionStatus::Building`], including those that no
    /// live release uses.
    pub fn list_open_actions(&self) -> impl ExactSizeIterator<Item = &ActionId> {
        self.open_actions.iter()
    }

    /// Returns the draw of an action that has a seed.
    pub fn get_draw(&self, id: &ActionId, action: &Action) -> Option<Draw> {
        self.get_draw_at(id, action, u64::MAX)
    }

    /// Returns the draw under the charter and the rosters of the first `log_size` leaves.
    pub fn get_draw_at(&self, id: &ActionId, action: &Action, log_size: u64) -> Option<Draw> {
        let (seed_index, seed) = action.seed.filter(|(index, _)| *index < log_size)?;
        let charter = self.registry.get_charter_at(log_size);
        let (_, version) = self.registry.get_rules_version_at(log_size);
        let format = action.get_format();
        let divisor = self
            .registry
            .select_risk_divisor(action, seed_index, charter);
        let get_rule = |sequence| {
            self.registry.get_rule(
                charter,
                sequence,
                &action.platform,
                format,
                version,
                divisor,
            )
        };
        let rule = get_rule(action.roster_sequence);
        let latest_rule = match self.registry.get_roster_sequence_at(log_size) {
            sequence if sequence == action.roster_sequence => rule.clone(),
            sequence => get_rule(sequence),
        };
        Some(Draw {
            action: *id,
            seed,
            rule,
            latest_rule,
        })
    }
}
