//! The rules of format version 1. A replica that rebuilds its index, and a monitor, must derive the
//! same leaves from version 1 operations as the replicas that first applied them.

use hearth_api::log::Rejection;
use hearth_core::v1::{Evidence, Provisional, Schedule};
use hearth_core::{
    ActionId, BlobRef, Content, Entry, Format, Level, MAX_ENTRY_BYTES, OutputName, Signed,
};
use hearth_state::{Action, Event};
use hearth_verify::Verdict;

use super::admission::require;
use super::{LogMachine, LogStore, NoAppend, StoreError};

const MAX_SCHEDULE_LENGTH: usize = 2_000;
pub(super) const MAX_RECIPE_BYTES: usize = 60_000;

impl<S: LogStore> LogMachine<S> {
    pub(super) fn admit_v1_schedule(&self, signed: &Signed<Schedule>) -> Result<Entry, NoAppend> {
        self.check_scheduler(&signed.signer)?;
        require(
            (1..=MAX_SCHEDULE_LENGTH).contains(&signed.body.digests.len()),
            || {
                Rejection::Invalid(format!(
                    "a schedule lists 1 to {MAX_SCHEDULE_LENGTH} actions"
                ))
            },
        )?;
        let mut last_index = 0;
        for id in signed.body.compute_action_ids() {
            let Some(action) = self.state.get_action(&id)? else {
                return Ok(Entry::ScheduleV1 {
                    schedule: signed.clone(),
                    roster_sequence: self.get_registry().get_roster().sequence,
                });
            };
            last_index = action.schedule_index.max(last_index);
        }
        Err(NoAppend::Duplicate(last_index))
    }

    pub(super) fn admit_provisional(
        &self,
        signed: &Signed<Provisional>,
    ) -> Result<Entry, NoAppend> {
        self.check_scheduler(&signed.signer)?;
        let Provisional {
            action: id,
            output,
            operator,
            release_index,
        } = signed.body;
        let action = self.state.get_action(&id)?.ok_or(Rejection::NotScheduled)?;
        require(
            action.get_format() == Format::V1
                && action.bindings.is_empty()
                && action.provisional.is_none(),
            || Rejection::Conflict("the action already has a bound or provisional output".into()),
        )?;
        require(
            matches!(
                self.judge_v1_action(&id, &action),
                Verdict::Disputed | Verdict::Inconclusive
            ),
            || Rejection::Conflict("the action is neither disputed nor inconclusive".into()),
        )?;
        let release =
            (release_index < self.state.get_size()).then(|| self.read_entry(release_index));
        require(
            matches!(release.transpose()?, Some(Entry::Release(_))),
            || Rejection::Invalid(format!("leaf {release_index} is not a release")),
        )?;
        let vouchers = action.list_vouchers(Level::Base, &create_outputs(output));
        require(
            vouchers.iter().any(|vote| vote.operator == operator),
            || {
                Rejection::Invalid(format!(
                    "operator {} did not vouch for output {}",
                    operator.0, output.id
                ))
            },
        )?;
        Ok(Entry::ProvisionalV1(signed.clone()))
    }

    fn judge_v1_action(&self, id: &ActionId, action: &Action) -> Verdict {
        self.state
            .get_draw(id, action)
            .map_or(Verdict::Pending, |draw| {
                draw.create_judge().judge_output(
                    &action.list_votes(),
                    Level::Base,
                    OutputName::get_default(),
                )
            })
    }

    /// Appends the `Evidence` entries that `entry`, whose application gave `events`, completes.
    pub(super) fn append_evidence(
        &mut self,
        entry: &Entry,
        events: &[Event],
    ) -> Result<(), StoreError> {
        if let Entry::Record(logged) = entry
            && logged.record.format == Format::V1
            && let Some(output) = logged
                .record
                .outcome
                .get_outputs()
                .and_then(|outputs| outputs.get_default())
        {
            return self.try_append_evidence(&logged.record.action, output);
        }
        // Actions with records before their seed are judged in the order of their first records.
        let mut accepted = Vec::new();
        for event in events {
            if let Event::Drawn(id) = event
                && let Some(action) = self.state.get_action(id)?
            {
                if action.get_format() != Format::V1 {
                    break;
                }
                if let Verdict::Accepted {
                    content: Content::Blob(output),
                    ..
                } = self.judge_v1_action(id, &action)
                {
                    accepted.push((action.records[0].leaf_index, id, output));
                }
            }
        }
        accepted.sort_unstable();
        accepted
            .into_iter()
            .try_for_each(|(_, id, output)| self.try_append_evidence(id, output))
    }

    /// Appends the action's `Evidence` entry if it has none, the vouchers of `output` pass the target
    /// policy, and their signatures fit in a leaf.
    fn try_append_evidence(&mut self, id: &ActionId, output: BlobRef) -> Result<(), StoreError> {
        let outputs = create_outputs(output);
        if let Some(action) = self
            .state
            .get_action(id)?
            .filter(|action| action.bindings.is_empty())
            && let Some(draw) = self.state.get_draw(id, &action)
            && let Some(passage) =
                draw.create_judge()
                    .check_outputs(&action.list_votes(), Level::Base, &outputs)
        {
            let (_, votes) = draw.create_binding(&action, Level::Base, outputs, Some(passage));
            let entry = Entry::EvidenceV1(Evidence {
                action: *id,
                output,
                seed: draw.seed,
                roster_sequence: action.roster_sequence,
                witnesses: self.read_witnesses(&votes)?,
            });
            if borsh::object_length(&entry)? < MAX_ENTRY_BYTES {
                self.append_entry(&entry)?;
            }
        }
        Ok(())
    }
}

fn create_outputs(output: BlobRef) -> std::collections::BTreeMap<OutputName, Content> {
    [(OutputName::get_default().clone(), Content::Blob(output))].into()
}
