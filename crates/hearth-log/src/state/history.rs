//! Reads what a prefix of the log says about one action.

use hearth_api::log::ActionHistory;
use hearth_core::{ActionId, Content, Level, LoggedRecord, OutputName, VoteStatus};
use hearth_verify::{Verdict, Vote};

use super::{LogMachine, LogStore, StoreError};

impl<S: LogStore> LogMachine<S> {
    /// Returns the records of `action` among the first `log_size` leaves.
    pub(crate) fn read_records(
        &self,
        action: ActionId,
        log_size: u64,
    ) -> Result<Vec<LoggedRecord>, StoreError> {
        let action = self.state.get_action(&action)?;
        action
            .iter()
            .flat_map(|action| &action.records)
            .take_while(|summary| summary.leaf_index < log_size)
            .map(|summary| self.read_record(summary))
            .collect()
    }

    /// Returns the records by valid keys that leaf `leaf_index` shows to contradict the action's
    /// first binding, at its level: the earlier ones for that binding, or a later record itself.
    pub(crate) fn list_dissent(
        &self,
        id: ActionId,
        leaf_index: u64,
    ) -> Result<Vec<Vote>, StoreError> {
        let action = self
            .state
            .get_action(&id)?
            .filter(|action| action.outcomes.len() > 1);
        let Some((action, &(index, level))) = action
            .as_ref()
            .and_then(|action| Some((action, action.bindings.first()?)))
        else {
            return Ok(Vec::new());
        };
        let entry = self.read_entry(index)?;
        let binding = entry
            .to_binding()
            .ok_or_else(|| StoreError::Corrupt(format!("leaf {index} is not a binding")))?;
        Ok(action
            .records
            .iter()
            .filter(|record| record.leaf_index.max(index) == leaf_index)
            .filter(|record| record.level == level && record.vote_status != VoteStatus::RevokedKey)
            .map(|record| action.to_vote(record))
            .filter(|vote| {
                !vote
                    .outcome
                    .get_outputs()
                    .is_some_and(|run| run.matches(&binding.outputs))
            })
            .collect())
    }

    /// Returns the entries about `id` among the first `log_size` leaves and, if it is scheduled, the
    /// verdict on its output `out` under the target policy. The verdict is `Accepted` exactly if
    /// those leaves bind the output to other than `Local`, so no later roster or policy takes it back.
    pub fn read_action(
        &self,
        id: ActionId,
        log_size: u64,
    ) -> Result<(ActionHistory, Option<Verdict>), StoreError> {
        let mut history = ActionHistory {
            checkpoint_size: log_size,
            spec: None,
            entries: Vec::new(),
        };
        let Some(mut action) = self
            .state
            .get_action(&id)?
            .filter(|action| action.schedule_index < log_size)
        else {
            return Ok((history, None));
        };
        history.spec = self.state.get_spec(&id)?;
        let mut indexes = vec![action.schedule_index];
        indexes.extend(action.seed.map(|(index, _)| index));
        indexes.extend(action.provisional.map(|(index, _)| index));
        indexes.extend(action.bindings.iter().map(|(index, _)| index));
        indexes.extend(action.records.iter().map(|record| record.leaf_index));
        indexes.sort_unstable();
        for index in indexes.into_iter().filter(|index| *index < log_size) {
            history.entries.push((index, self.read_entry(index)?));
        }
        let out = OutputName::get_default();
        let binding = history.entries.iter().find_map(|(index, entry)| {
            let binding = entry.to_binding()?;
            Some((*index, *binding.outputs.get(out)?, binding))
        });
        // A bound output is judged as it stood at its binding.
        let judged_size = binding.as_ref().map_or(log_size, |(index, ..)| *index);
        action
            .records
            .retain(|record| record.leaf_index < judged_size);
        let verdict = self
            .state
            .get_draw_at(&id, &action, judged_size)
            .and_then(|draw| {
                let votes = action.list_votes();
                let repeats = action.list_repeats();
                let judge = draw.create_judge().with_repeats(&repeats);
                match binding {
                    Some((_, Content::Local(_), _)) => Some(Verdict::Disputed),
                    Some((_, content, binding)) => judge
                        .check_outputs(&votes, binding.level, &binding.outputs)
                        .map(|passage| Verdict::Accepted { content, passage }),
                    None => Some(judge.judge_output(&votes, Level::Base, out))
                        .filter(|verdict| !matches!(verdict, Verdict::Accepted { .. })),
                }
            });
        Ok((history, Some(verdict.unwrap_or(Verdict::Pending))))
    }
}
