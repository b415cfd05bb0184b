//! Lists the derivations of a whole release in bounded steps.

use hearth_core::{DerivationId, Release, TrieLink};
use hearth_store::{Store, StoreError};

use crate::release_plan::{PlanError, PlanInputs, ReleasePlan};
use crate::slice_budget::SliceBudget;
use crate::tables::ChannelIndex;
use crate::{Channel, State};

/// The release's difference from a channel without packages.
pub struct ReleaseScan {
    empty_channel: Channel,
    plan: ReleasePlan,
    is_finished: bool,
}

impl ReleaseScan {
    /// `release` is one of `channel`, and has no error.
    pub fn new(channel: &Channel, release: &Release) -> Self {
        let mut empty_channel = channel.clone();
        empty_channel.index = ChannelIndex::MAX;
        empty_channel.valid_trie.1 = TrieLink::Empty;
        empty_channel.release.body = release.clone();
        Self {
            plan: ReleasePlan::new(&empty_channel, release),
            empty_channel,
            is_finished: false,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Works as long as one slice of a release, and returns the derivations that it finds.
    pub fn read_slice(
        &mut self,
        state: &State<impl Store>,
    ) -> Result<Vec<DerivationId>, StoreError> {
        let inputs = PlanInputs {
            state,
            channel: &self.empty_channel,
            release: &self.empty_channel.release.body,
        };
        let mut budget = SliceBudget::LIMITED;
        self.is_finished =
            self.plan
                .run_steps(&inputs, &mut budget)
                .map_err(|error| match error {
                    PlanError::Store(error) => error,
                    PlanError::Invalid(error) => {
                        StoreError::Corrupt(format!("a valid release has become invalid: {error}"))
                    }
                })?;
        Ok(std::mem::take(&mut self.plan.added_ids))
    }
}

impl std::fmt::Debug for ReleaseScan {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("ReleaseScan")
            .finish_non_exhaustive()
    }
}
