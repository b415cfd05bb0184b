//! The requests between replicas, and their responses.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use openraft::raft::{AppendError, AppendResult, ConflictHint};

use crate::recovery_rule::Report;
use crate::types::{Entry, Position, Positions, RaftTypes, Vote};

/// A random value that a replica replaces whenever a peer starts to recover. See `server.rs`.
pub(crate) type Fence = u64;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Request {
    /// Answered by [`AppendResponse`].
    Append {
        vote: Vote,
        previous: Option<Position>,
        entries: Vec<Entry>,
        committed: Option<Position>,
    },
    /// Answered by [`VoteResponse`].
    PreVote { vote: Vote, last: Option<Position> },
    /// Answered by [`VoteResponse`]. `fence` is the receiver's, as known before the campaign began.
    Vote {
        vote: Vote,
        last: Option<Position>,
        fence: Option<Fence>,
    },
    /// Answered by the index that a linearizable read must wait for.
    ReadIndex,
    /// Answered by [`ProbeResponse`].
    Probe { incarnation: u64 },
    /// Answered by a prefix of the entries in `start..end`.
    ReadEntries { start: u64, end: u64 },
    /// Answered by the application's bytes.
    Application(Bytes),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum AppendResponse {
    Matched(Option<Position>),
    Conflict {
        position: Position,
        hint: Option<Vec<Position>>,
    },
    HigherVote(Vote),
}

impl From<AppendResult<RaftTypes>> for AppendResponse {
    fn from(result: AppendResult<RaftTypes>) -> Self {
        match result {
            Ok(matched) => Self::Matched(matched.map(Into::into)),
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote.into()),
            Err(AppendError::Conflict { log_id, hint }) => Self::Conflict {
                position: log_id.into(),
                hint: hint.map(|hint| hint.log_ids.into_iter().map(Into::into).collect()),
            },
        }
    }
}

impl From<AppendResponse> for AppendResult<RaftTypes> {
    fn from(response: AppendResponse) -> Self {
        match response {
            AppendResponse::Matched(matched) => Ok(matched.map(Into::into)),
            AppendResponse::HigherVote(vote) => Err(AppendError::HigherVote(vote.into())),
            AppendResponse::Conflict { position, hint } => Err(AppendError::Conflict {
                log_id: position.into(),
                hint: hint
                    .map(|hint| ConflictHint::new(hint.into_iter().map(Into::into).collect())),
            }),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteResponse {
    pub fence: Fence,
    /// `None` if the request carried a stale fence and was not considered.
    pub decision: Option<VoteDecision>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteDecision {
    pub vote: Vote,
    pub is_granted: bool,
    pub last: Option<Position>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ProbeResponse {
    pub report: Report,
    pub positions: Positions,
    pub applied_index: u64,
}
