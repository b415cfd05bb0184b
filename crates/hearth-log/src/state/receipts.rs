//! Checks a receipt that another replica has given.

use hearth_api::attestation::SubmissionRef;
use hearth_store::Key;

use super::rows::SubmissionKey;
use super::{LogMachine, LogStore, StoreError};
use crate::Operation;

impl<S: LogStore> LogMachine<S> {
    /// Whether the leaf at `index` holds `submission`, or the leaves up to it make it redundant.
    pub(crate) fn check_receipt(
        &self,
        index: u64,
        submission: &SubmissionRef,
    ) -> Result<bool, StoreError> {
        Ok(match submission {
            SubmissionRef::Hash(hash) => {
                SubmissionKey(*hash).read_row(self.get_store())? == Some(index)
            }
            SubmissionRef::Objects(ids) => {
                for id in ids {
                    if self
                        .state
                        .get_object(id)?
                        .is_none_or(|(leaf_index, _)| leaf_index > index)
                    {
                        return Ok(false);
                    }
                }
                true
            }
            SubmissionRef::Whole(submission) => {
                SubmissionRef::has_equivalents(submission)
                    && matches!(
                        self.screen_operation(&Operation::Submit(*submission.clone()))?,
                        Some(Ok(receipt)) if receipt.index == index
                    )
            }
        })
    }
}
