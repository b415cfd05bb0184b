//! What the log says about one action.

use std::ops::Range;

use hearth_core::{ActionId, BlobRef, LoggedRecord, OperatorId, Outcome, Platform, Seed, Standing};
use hearth_verify::Vote;

/// The ordinal of an action among all scheduled actions.
pub type ActionIndex = u32;

/// One `Schedule` entry and its seed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Draw {
    pub schedule_index: u64,
    pub platform: Platform,
    pub roster_sequence: u32,
    pub seed: Option<Seed>,
    pub seed_index: Option<u64>,
    /// The actions that this entry was the first to list.
    pub actions: Range<ActionIndex>,
}

/// An output that an `Evidence` or `Provisional` entry fixes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Binding {
    pub output: BlobRef,
    pub entry_index: u64,
}

/// A record without its signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LoggedVote {
    pub entry_index: u64,
    pub operator: OperatorId,
    pub standing: Standing,
    pub outcome: Outcome,
}

impl LoggedVote {
    /// Returns `None` for a record that counts for nothing.
    pub fn to_vote(&self) -> Option<Vote> {
        let output = match self.standing {
            Standing::Vouches => Some(self.outcome.get_blob()),
            Standing::FirstFailure => None,
            Standing::Repeated | Standing::RevokedKey => return None,
        };
        Some(Vote {
            operator: self.operator,
            output,
        })
    }
}

/// A [`LoggedVote`] in 16 bytes. Most records of an action share one outcome.
#[derive(Debug, Clone, Copy)]
struct PackedVote {
    entry_index: u64,
    outcome_index: u32,
    operator: u16,
    standing: Standing,
}

const _: () = assert!(hearth_core::MAX_OPERATOR_COUNT <= u16::MAX as usize);

/// How many of an action's distinct outcomes are searched for an equal one. Later ones are stored
/// again, so a flood of distinct outcomes costs linear time.
const MAX_SHARED_OUTCOME_COUNT: usize = 64;

#[derive(Debug, Clone)]
pub struct ActionState {
    pub id: ActionId,
    pub binding: Option<Binding>,
    pub(crate) provisional: Option<Box<Binding>>,
    pub(crate) draw_index: u32,
    outcomes: Vec<Outcome>,
    votes: Vec<PackedVote>,
}

impl ActionState {
    pub(crate) fn new(id: ActionId, draw_index: u32) -> Self {
        Self {
            id,
            binding: None,
            provisional: None,
            draw_index,
            outcomes: Vec::new(),
            votes: Vec::new(),
        }
    }

    pub(crate) fn add_record(&mut self, entry_index: u64, record: &LoggedRecord) {
        let outcome = record.record.outcome;
        let outcome_index = (self.outcomes.iter().take(MAX_SHARED_OUTCOME_COUNT))
            .position(|each| *each == outcome)
            .unwrap_or_else(|| {
                if self.outcomes.is_empty() {
                    self.outcomes.reserve_exact(1);
                }
                self.outcomes.push(outcome);
                self.outcomes.len() - 1
            });
        self.votes.push(PackedVote {
            entry_index,
            outcome_index: outcome_index as u32,
            operator: record.operator.0 as u16,
            standing: record.standing,
        });
    }

    pub fn get_provisional(&self) -> Option<Binding> {
        self.provisional.as_deref().copied()
    }

    /// Returns every record in log order, including those that count for nothing.
    pub fn list_records(&self) -> impl ExactSizeIterator<Item = LoggedVote> + Clone {
        self.votes.iter().map(|vote| LoggedVote {
            entry_index: vote.entry_index,
            operator: OperatorId(vote.operator.into()),
            standing: vote.standing,
            outcome: self.outcomes[vote.outcome_index as usize],
        })
    }

    /// Returns the votes that count, in log order.
    pub fn list_votes(&self) -> impl Iterator<Item = Vote> + Clone {
        self.list_records().filter_map(|record| record.to_vote())
    }
}
