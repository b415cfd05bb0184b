//! Which actions a scheduler may ask a draw for. A derivation gets its final action and at most one
//! speculative one, so a scheduler cannot draw again until colluders win.

use hearth_core::{
    ActionId, ActionSpec, ClosureId, DerivationId, Format, Level, OutputName, Outputs, Platform,
    Schedule, resolve_action, v1,
};
use hearth_store::{Key, Store, StoreError};

use crate::tables::{SecondDrawKey, SpecKey, UnseededKey};
use crate::{Action, ActionOrigin, ActionStatus, Derivation, Event, Speculation, State};

/// An action that a `Schedule` entry may list for a derivation. It may be scheduled already.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Candidate {
    pub action: ActionId,
    pub spec: ActionSpec,
    /// Whether every input is a bound output of its dependency's final action.
    pub is_final: bool,
}

impl<S: Store> State<S> {
    /// Returns the action that the replicas would schedule for `id` now, if the derivation is open.
    pub fn find_candidate(&self, id: &DerivationId) -> Result<Option<Candidate>, StoreError> {
        let derivation = self.get_unfinished_derivation(id).filter(|derivation| {
            derivation.format == Format::LATEST || !self.has_retired_old_formats()
        });
        match derivation {
            Some(derivation)
                if derivation.action.is_some() || derivation.speculation == Speculation::Unused =>
            {
                self.resolve_candidate(derivation)
            }
            _ => Ok(None),
        }
    }

    pub(crate) fn resolve_candidate(
        &self,
        derivation: &Derivation,
    ) -> Result<Option<Candidate>, StoreError> {
        let recipe = &self.get_package(&derivation.package)?.recipe;
        let mut inputs = Vec::new();
        let mut is_final = true;
        for (input, id) in recipe.dependencies.keys().zip(&derivation.dependencies) {
            let dependency = self.read_derivation(id)?;
            let closure = match dependency.outputs.get(&input.output) {
                Some(output) => Some(output.closure),
                None => {
                    is_final = false;
                    self.find_speculative_closure(&dependency, &input.output)?
                }
            };
            let Some(closure) = closure else {
                return Ok(None);
            };
            inputs.push(closure);
        }
        let mut inputs = inputs.into_iter();
        let resolved = resolve_action(derivation.recipe, recipe, |_| inputs.next());
        Ok(resolved.map(|(action, spec)| Candidate {
            action,
            spec,
            is_final,
        }))
    }

    fn find_speculative_closure(
        &self,
        derivation: &Derivation,
        output: &OutputName,
    ) -> Result<Option<ClosureId>, StoreError> {
        let Some(id) = derivation.get_current_action() else {
            return Ok(None);
        };
        let content = self.borrow_action(&id)?.and_then(|action| {
            action
                .bound_outputs
                .get(output)
                .copied()
                .or_else(|| Some(action.speculative_outputs.as_ref()?.get_content(output)))
        });
        let Some(content) = content else {
            return Ok(None);
        };
        let package = self.get_package(&derivation.package)?;
        let spec = self.require_spec(&id)?;
        Ok(Some(
            spec.create_closure(&package.recipe, output, content)
                .compute_id(),
        ))
    }

    /// Returns the leaf index of each `Schedule` entry that needs a seed.
    pub fn list_unseeded_schedules(&self) -> Result<Vec<u64>, StoreError> {
        Ok(UnseededKey::list_keys(&self.store)?
            .into_iter()
            .map(|key| key.0)
            .collect())
    }

    pub(crate) fn apply_schedule(&mut self, schedule: &Schedule) -> Result<(), StoreError> {
        for (id, outputs) in &schedule.speculative_outputs {
            self.declare_outputs(*id, outputs)?;
        }
        let mut new_actions = Vec::new();
        for (derivation, action) in &schedule.actions {
            let candidate = self.find_candidate(derivation)?;
            let Some(candidate) = candidate.filter(|candidate| candidate.action == *action) else {
                continue;
            };
            if self.get_action(action)?.is_none() {
                if self.is_second_draw(derivation) {
                    SecondDrawKey(self.get_size()).write_row(&mut self.store, &());
                }
                self.schedule_candidate(*derivation, &candidate)?;
                new_actions.push(*action);
            }
            if !candidate.is_final {
                self.set_speculative_action(derivation, *action)?;
            }
        }
        for id in &schedule.abandoned_escalations {
            let Some(mut action) = self
                .get_action(id)?
                .filter(|_| self.open_actions.contains(id))
            else {
                continue;
            };
            if action.status == ActionStatus::Building(Level::Serial) {
                action.skips_serial = true;
                self.update_action(*id, action)?;
            } else if self
                .get_draw(id, &action)
                .is_some_and(|draw| draw.needs_repeats(&action))
            {
                action.skips_repeats = true;
                self.update_action(*id, action)?;
            }
        }
        self.request_seed(&new_actions);
        Ok(())
    }

    pub(crate) fn apply_v1_schedule(&mut self, schedule: &v1::Schedule) -> Result<(), StoreError> {
        let mut new_actions = Vec::new();
        for id in schedule.compute_action_ids() {
            if self.get_action(&id)?.is_none() {
                self.events.push(Event::Scheduled(id));
                self.update_action(id, self.create_action(&schedule.platform))?;
                new_actions.push(id);
            }
        }
        self.request_seed(&new_actions);
        Ok(())
    }

    fn request_seed(&mut self, actions: &Vec<ActionId>) {
        if !actions.is_empty() {
            UnseededKey(self.get_size()).write_row(&mut self.store, actions);
        }
    }

    fn declare_outputs(&mut self, id: ActionId, outputs: &Outputs) -> Result<(), StoreError> {
        let action = self.get_action(&id)?;
        let Some(mut action) = action.filter(|action| {
            // No builder holds outputs that no record names, so their dependents could never run.
            // A version 2 log allowed them, and its replay must too.
            let is_recorded = action
                .outcomes
                .iter()
                .any(|each| each.get_outputs() == Some(outputs));
            self.open_actions.contains(&id)
                && action.speculative_outputs.is_none()
                && (is_recorded || !self.has_retired_old_formats())
        }) else {
            return Ok(());
        };
        let contents = action
            .unbound_outputs
            .iter()
            .map(|name| (name.clone(), outputs.get_content(name)));
        let level = match action.status {
            ActionStatus::Building(level) => level,
            _ => Level::Base,
        };
        self.index_outputs(id, action.origin, level, &contents.collect(), false)?;
        action.speculative_outputs = Some(outputs.clone());
        self.events.push(Event::Speculated(id));
        self.update_action(id, action)
    }

    fn schedule_candidate(
        &mut self,
        derivation: DerivationId,
        candidate: &Candidate,
    ) -> Result<(), StoreError> {
        let package = self.read_derivation(&derivation)?.package;
        let recipe = &self.get_package(&package)?.recipe;
        let action = Action {
            origin: Some(ActionOrigin {
                derivation,
                package,
                format: recipe.get_format(),
            }),
            unbound_outputs: recipe.list_output_names().cloned().collect(),
            skips_serial: recipe.skips_serial,
            ..self.create_action(&recipe.platform)
        };
        SpecKey(candidate.action).write_row(&mut self.store, &candidate.spec);
        self.events.push(Event::Scheduled(candidate.action));
        self.index_open_action(candidate.action, &action);
        self.update_action(candidate.action, action)
    }

    /// Returns a version 1 action that the current entry schedules.
    fn create_action(&self, platform: &Platform) -> Action {
        let roster_sequence = self.registry.get_roster().sequence;
        Action::new(platform.clone(), self.get_size(), roster_sequence)
    }
}
