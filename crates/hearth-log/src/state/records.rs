//! Admits records, and derives the bindings that they prove.

use hearth_api::log::Rejection;
use hearth_core::{ActionId, Entry, LoggedRecord, MAX_ENTRY_BYTES, Record, Signed, Witness};
use hearth_state::RecordSummary;

use super::admission::require;
use super::{LogMachine, LogStore, NoAppend, StoreError};

/// The maximum number of one operator's records for one action that count for nothing. Records of
/// revoked keys have a separate limit of this size, so a stolen key cannot use up the operator's.
pub const MAX_RECORDS_PER_OPERATOR: usize = 16;

impl<S: LogStore> LogMachine<S> {
    pub(super) fn read_record(&self, summary: &RecordSummary) -> Result<LoggedRecord, StoreError> {
        let index = summary.leaf_index;
        match self.read_entry(index)? {
            Entry::Record(logged) => Ok(logged),
            _ => Err(StoreError::Corrupt(format!("leaf {index} is not a record"))),
        }
    }

    pub(super) fn admit_record(&self, signed: &Signed<Record>) -> Result<Entry, NoAppend> {
        let Signed {
            body: record,
            signer,
            signature,
        } = signed;
        let key = self.get_registry().find_key(signer).ok_or_else(|| {
            Rejection::Unauthorized(format!("{signer} is not a delegated builder key"))
        })?;
        let action = self
            .state
            .borrow_action(&record.action)?
            .ok_or(Rejection::NotScheduled)?;
        let expected_format = action.get_format().to_result_format();
        require(record.format == expected_format, || {
            let [found, expected] = [record.format, expected_format].map(|format| format as u8);
            Rejection::Invalid(format!(
                "the record has format version {found}, and its action needs {expected}"
            ))
        })?;
        for name in record
            .outcome
            .get_outputs()
            .iter()
            .flat_map(|outputs| outputs.keys())
        {
            require(
                action.bound_outputs.contains_key(name) || action.unbound_outputs.contains(name),
                || Rejection::Invalid(format!("the action's recipe has no output named {name}")),
            )?;
        }
        let earlier = action
            .records
            .iter()
            .filter(|summary| summary.operator == key.operator);
        if let Some(same) = earlier.clone().find(|summary| {
            (summary.key_index, summary.level) == (key.index, record.level)
                && *action.get_outcome(summary) == record.outcome
        }) {
            return Err(NoAppend::Duplicate(same.leaf_index));
        }
        let vote_status = action.derive_vote_status(key, record);
        let count = earlier
            .filter(|summary| summary.vote_status == vote_status)
            .count();
        require(count < MAX_RECORDS_PER_OPERATOR, || {
            Rejection::Invalid(format!(
                "the operator has reached the limit of {MAX_RECORDS_PER_OPERATOR} extra records for this action"
            ))
        })?;
        Ok(Entry::Record(LoggedRecord {
            record: record.clone(),
            schedule_index: action.schedule_index,
            key_index: key.index,
            signature: *signature,
            operator: key.operator,
            vote_status,
        }))
    }

    pub(super) fn read_witnesses(
        &self,
        votes: &[RecordSummary],
    ) -> Result<Vec<Witness>, StoreError> {
        let first_index = self.state.get_size() - self.recent_signatures.len() as u64;
        let read_witness = |vote: &RecordSummary| {
            let recent_signature = vote
                .leaf_index
                .checked_sub(first_index)
                .and_then(|index| *self.recent_signatures.get(index as usize)?);
            let signature = match recent_signature {
                Some(signature) => signature,
                None => self.read_record(vote)?.signature,
            };
            Ok(Witness {
                key_index: vote.key_index,
                signature,
            })
        };
        votes.iter().map(read_witness).collect()
    }

    /// Appends the next binding of an action after version 1. It has witnesses if they fit in the leaf.
    pub(super) fn append_binding(&mut self, action: &ActionId) -> Result<(), StoreError> {
        let Some((mut binding, votes)) = self.state.derive_binding(action)? else {
            return Ok(());
        };
        binding.witnesses = self.read_witnesses(&votes)?;
        // The leaf also holds the encoding's version and the entry's number.
        if borsh::object_length(&binding)? + 2 > MAX_ENTRY_BYTES {
            binding.witnesses.clear();
        }
        self.append_entry(&Entry::Binding(binding))
    }
}
