//! Applies the entries that decide a scheduled action: its seed, records and bindings.

use std::collections::BTreeMap;

use hearth_core::{
    ActionId, Binding, CharterChange, Content, Entry, Format, Level, LoggedRecord, OutputName,
    SeedEntry, TrustDomain, VoteStatus, v1,
};
use hearth_store::{Key, Store, StoreError};
use hearth_verify::{ActionVotes, Decision, Passage, Verdict};

use crate::tables::{
    ClosureKey, InconclusiveActionKey, OpenActionKey, OtherProducersKey, Producer, ProducerKey,
    SecondDrawKey, UnseededKey,
};
use crate::{Action, ActionOrigin, ActionStatus, Draw, Event, RecordSummary, State};

/// Thousands of actions can have one output, such as an empty directory.
const MAX_OTHER_PRODUCER_COUNT: usize = 16;

impl Draw {
    fn decide_action(&self, action: &Action) -> Decision {
        let repeats = action.list_repeats();
        self.create_judge()
            .with_repeats(&repeats)
            .decide_action(&ActionVotes {
                action: self.action,
                votes: &action.list_votes(),
                bound_outputs: &action.bound_outputs,
                unbound_outputs: &action.unbound_outputs,
                skips_serial: action.skips_serial,
                skips_repeats: action.skips_repeats,
            })
    }

    /// Whether every operator has answered, and only repeated runs can still prove a dispute.
    pub fn needs_repeats(&self, action: &Action) -> bool {
        let is_inconclusive_without = || {
            let action = Action {
                skips_repeats: true,
                ..action.clone()
            };
            self.decide_action(&action) == Decision::Inconclusive
        };
        self.create_judge().counts_repeated_runs()
            && action.status == ActionStatus::Building(Level::Base)
            && is_inconclusive_without()
    }

    /// Returns a binding without witnesses, and the votes whose signatures are its witnesses.
    pub fn create_binding(
        &self,
        action: &Action,
        level: Level,
        outputs: BTreeMap<OutputName, Content>,
        passage: Option<Passage>,
    ) -> (Binding, Vec<RecordSummary>) {
        let output_count = action.bound_outputs.len() + action.unbound_outputs.len();
        let mut witnesses = Vec::new();
        if passage.is_some() && level == Level::Base && outputs.len() == output_count {
            witnesses = action.list_vouchers(level, &outputs);
        }
        if let Some(Passage::Draw { prefix_length }) = passage {
            let prefix =
                Vec::from_iter(self.rule.draw(&self.seed, &self.action).take(prefix_length));
            witnesses.retain(|record| prefix.contains(&record.operator));
        }
        let binding = Binding {
            action: self.action,
            seed: self.seed,
            roster_sequence: action.roster_sequence,
            level,
            outputs,
            witnesses: Vec::new(),
        };
        (binding, witnesses)
    }
}

impl<S: Store> State<S> {
    /// Returns what [`Draw::create_binding`] does for the next binding of a version 2 action, if
    /// its votes prove one.
    pub fn derive_binding(
        &self,
        id: &ActionId,
    ) -> Result<Option<(Binding, Vec<RecordSummary>)>, StoreError> {
        let action = self.require_action(id)?;
        let draw = self
            .get_draw(id, &action)
            .filter(|_| action.status != ActionStatus::Bound);
        Ok(draw.and_then(|draw| match draw.decide_action(&action) {
            Decision::Bind {
                level,
                outputs,
                passage,
            } => Some(draw.create_binding(&action, level, outputs, passage)),
            _ => None,
        }))
    }

    pub(crate) fn apply_seed(&mut self, entry: &SeedEntry) -> Result<(), StoreError> {
        let key = UnseededKey(entry.schedule_index);
        let risk_divisor = self.compute_seed_divisor(entry.schedule_index, entry.shares.len())?;
        for id in key.require_row(&self.store)? {
            let seed = Some((self.get_size(), entry.seed));
            self.change_action(id, |action| {
                action.seed = seed;
                action.risk_divisor = risk_divisor;
            })?;
            self.events.push(Event::Drawn(id));
            self.propagate_status(id)?;
        }
        key.delete_row(&mut self.store);
        if self.has_second_draw(entry.schedule_index)? {
            SecondDrawKey(entry.schedule_index).delete_row(&mut self.store);
        }
        Ok(())
    }

    pub(crate) fn apply_record(&mut self, logged: &LoggedRecord) -> Result<(), StoreError> {
        let id = logged.record.action;
        let leaf_index = self.get_size();
        let previous_index = self.change_action(id, |action| {
            let previous_index = action.records.last().map(|record| record.leaf_index);
            action.add_record(leaf_index, logged);
            previous_index
        })?;
        self.events.push(Event::Record(logged.clone()));
        let is_status_current = previous_index.is_some_and(|index| index >= self.rule_change_index);
        if is_status_current && !self.is_judged_record(logged)? {
            return Ok(());
        }
        self.propagate_status(id)
    }

    /// Whether the judge's result can depend on `logged`.
    fn is_judged_record(&self, logged: &LoggedRecord) -> Result<bool, StoreError> {
        if logged.vote_status != VoteStatus::Repeated {
            return Ok(logged.vote_status.is_counted());
        }
        let id = &logged.record.action;
        let draw = self.get_draw(id, &*self.require_action(id)?);
        Ok(draw.is_some_and(|draw| draw.create_judge().counts_repeated_runs()))
    }

    pub(crate) fn apply_binding(&mut self, binding: &Binding) -> Result<(), StoreError> {
        let id = binding.action;
        let leaf_index = self.get_size();
        let action = self.require_action(&id)?;
        let mut outputs = binding.outputs.clone();
        outputs.retain(|name, _| !action.bound_outputs.contains_key(name));
        self.index_outputs(id, action.origin, binding.level, &outputs, true)?;
        self.change_action(id, |action| {
            action
                .unbound_outputs
                .retain(|name| !outputs.contains_key(name));
            action.bound_outputs.append(&mut outputs);
            action.bindings.push((leaf_index, binding.level));
        })?;
        self.record_propagation(id)?;
        self.events.push(Event::Bound(id));
        self.update_status(id)?;
        self.update_derivations(&id)
    }

    pub(crate) fn apply_provisional(
        &mut self,
        provisional: &v1::Provisional,
    ) -> Result<(), StoreError> {
        let id = provisional.action;
        let row = (self.get_size(), provisional.output);
        self.change_action(id, |action| action.provisional = Some(row))?;
        self.update_status(id)?;
        self.update_derivations(&id)
    }

    /// Writes the closure and the producer of each of `outputs`. A speculative output is only a
    /// scheduler's claim, so it never replaces a row, and a bound one replaces only such a claim's producer.
    pub(crate) fn index_outputs(
        &mut self,
        id: ActionId,
        origin: Option<ActionOrigin>,
        level: Level,
        outputs: &BTreeMap<OutputName, Content>,
        is_bound: bool,
    ) -> Result<(), StoreError> {
        let Some(origin) = origin else {
            return Ok(());
        };
        let package = self.get_package(&origin.package)?;
        let spec = self.require_spec(&id)?;
        for (name, content) in outputs {
            let node = spec.create_closure(&package.recipe, name, *content);
            let key = ClosureKey(node.compute_id());
            if is_bound || key.read_row(&self.store)?.is_none() {
                key.write_row(&mut self.store, &(node, id));
            }
            if let Some(blob) = content.get_blob()
                && match self.find_producer(&blob.id)? {
                    None => true,
                    Some((other, _)) => {
                        let row = self.require_action(&other)?;
                        is_bound && !row.bound_outputs.values().any(|each| each == content)
                    }
                }
            {
                let producer = Producer {
                    action: id,
                    level,
                    is_final: false,
                    is_shared: false,
                };
                ProducerKey(blob.id).write_row(&mut self.store, &producer);
            } else if let Some(blob) = content.get_blob().filter(|_| is_bound)
                && self.find_producer(&blob.id)? != Some((id, level))
            {
                let key = OtherProducersKey(blob.id);
                let mut producers = key.read_row(&self.store)?.unwrap_or_default();
                producers.retain(|producer| producer.0 != id);
                producers.insert(0, (id, level));
                producers.truncate(MAX_OTHER_PRODUCER_COUNT);
                key.write_row(&mut self.store, &producers);
            }
        }
        Ok(())
    }

    /// Makes a derivation's final action the producer of its blobs, unless an earlier one is. Its
    /// inputs were final before it, so no producer needs its own output. A refuted action can have
    /// the same outputs, but nothing rebuilds its inputs.
    pub(crate) fn index_final_action(&mut self, id: ActionId) -> Result<(), StoreError> {
        let action = self.require_action(&id)?;
        let Some(level) = action.get_bound_level() else {
            return Ok(());
        };
        for blob in Vec::from_iter(action.bound_outputs.values().filter_map(Content::get_blob)) {
            let Some(previous) = ProducerKey(blob.id).read_row(&self.store)? else {
                continue;
            };
            let producer = if previous.is_final && previous.action != id {
                let domains = self
                    .find_domain(previous.action)?
                    .zip(self.find_domain(id)?);
                let is_shared =
                    previous.is_shared || domains.is_some_and(|(first, later)| first != later);
                Producer {
                    is_shared,
                    ..previous
                }
            } else {
                Producer {
                    action: id,
                    level,
                    is_final: true,
                    ..previous
                }
            };
            if producer != previous {
                ProducerKey(blob.id).write_row(&mut self.store, &producer);
            }
        }
        Ok(())
    }

    fn find_domain(&self, id: ActionId) -> Result<Option<TrustDomain>, StoreError> {
        let origin = self.require_action(&id)?.origin;
        let package = origin.map(|origin| self.get_package(&origin.package));
        Ok(package
            .transpose()?
            .and_then(|package| package.recipe.get_domain()))
    }

    /// A new roster or target policy can complete a proof, or reopen an inconclusive action.
    pub(crate) fn judge_unbound_actions(&mut self, entry: &Entry) -> Result<(), StoreError> {
        self.rule_change_index = self.get_size();
        let mut ids = self.open_actions.clone();
        ids.extend(self.tracker.list_actions());
        let can_change_rule = match entry {
            Entry::Amendment(amendment) => {
                matches!(amendment.body.change, CharterChange::Services(_))
            }
            _ => true,
        };
        if can_change_rule && self.registry.get_rules_version_at(u64::MAX).1 > 0 {
            let keys = InconclusiveActionKey::list_keys(&self.store)?;
            ids.extend(keys.into_iter().map(|key| key.0));
        }
        for id in ids {
            if self.open_actions.contains(&id) || self.borrow_action(&id)?.is_some() {
                self.propagate_status(id)?;
            }
        }
        Ok(())
    }

    /// Writes `action`, and updates its derivations if its status changes.
    pub(crate) fn update_action(&mut self, id: ActionId, action: Action) -> Result<(), StoreError> {
        self.store_action(id, action);
        self.propagate_status(id)
    }

    /// Judges a changed action, and updates its derivations if its status changes.
    fn propagate_status(&mut self, id: ActionId) -> Result<(), StoreError> {
        if self.update_status(id)? {
            self.update_derivations(&id)
        } else {
            Ok(())
        }
    }

    /// Judges a changed action. Returns whether its status changed.
    fn update_status(&mut self, id: ActionId) -> Result<bool, StoreError> {
        let action = self.require_action(&id)?;
        let previous_status = action.status;
        let format = action.get_format();
        // An action keeps its status between a proof and the binding that the replicas derive from it.
        let Some(status) = self.judge_action(id, &action) else {
            self.events.push(Event::Bindable(id));
            return Ok(false);
        };
        if status != previous_status {
            self.change_action(id, |action| action.status = status)?;
            self.index_status(id, format, status);
            if format == Format::V3 && status == ActionStatus::Inconclusive {
                InconclusiveActionKey(id).write_row(&mut self.store, &());
            } else if previous_status == ActionStatus::Inconclusive {
                InconclusiveActionKey(id).delete_row(&mut self.store);
            }
            self.events.push(Event::StatusChanged(id, status));
        }
        Ok(status != previous_status)
    }

    /// Must follow the creation of `action`, and every change of its status.
    pub(crate) fn index_open_action(&mut self, id: ActionId, action: &Action) {
        self.index_status(id, action.get_format(), action.status);
    }

    fn index_status(&mut self, id: ActionId, format: Format, status: ActionStatus) {
        if format != Format::V1 && matches!(status, ActionStatus::Building(_)) {
            if self.open_actions.insert(id) {
                OpenActionKey(id).write_row(&mut self.store, &());
            }
        } else if self.open_actions.remove(&id) {
            OpenActionKey(id).delete_row(&mut self.store);
        }
    }

    /// Returns `None` if the votes prove a binding that the log does not hold yet.
    fn judge_action(&self, id: ActionId, action: &Action) -> Option<ActionStatus> {
        if action.unbound_outputs.is_empty() {
            return Some(ActionStatus::Bound);
        }
        let Some(draw) = self.get_draw(&id, action) else {
            return Some(action.status);
        };
        if action.get_format() == Format::V1 {
            let votes = action.list_votes();
            let output = OutputName::get_default();
            let judge = draw.create_judge();
            return Some(match judge.judge_output(&votes, Level::Base, output) {
                Verdict::Accepted { .. } => action.status,
                Verdict::Pending => ActionStatus::Building(Level::Base),
                Verdict::Disputed => ActionStatus::Disputed,
                Verdict::Failed => ActionStatus::Failed,
                Verdict::Inconclusive => ActionStatus::Inconclusive,
            });
        }
        Some(match draw.decide_action(action) {
            Decision::Bind { .. } => return None,
            Decision::Build(level) => ActionStatus::Building(level),
            Decision::Failed => ActionStatus::Failed,
            Decision::Inconclusive => ActionStatus::Inconclusive,
        })
    }
}
