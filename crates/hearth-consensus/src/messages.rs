//! The requests between replicas, and their responses.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult, ConflictHint};

use crate::absence::Absences;
use crate::recovery_rule::Report;
use crate::types::{Ballot, Entry, Position, Positions, RaftTypes, Vote};

/// A random value that a replica replaces whenever a peer starts to recover. See `server.rs`.
pub(crate) type Fence = u64;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Request {
    /// Answered by [`AppendResponse`].
    Append(AppendRequest),
    /// Answered by [`VoteResponse`].
    PreVote { vote: Vote, last: Option<Position> },
    /// Answered by [`VoteResponse`]. `fence` is the receiver's, as known before the campaign began.
    Vote {
        vote: Vote,
        last: Option<Position>,
        fence: Option<Fence>,
    },
    /// Answered by the position that a linearizable read must wait for. `is_connected` says
    /// that the sender got its previous read index, and receives the leader's appends.
    ReadIndex { is_connected: bool },
    /// Answered by [`ProbeResponse`], once the receiver has saved `absences`.
    Probe {
        incarnation: u64,
        absences: Absences,
    },
    /// Answered by a prefix of the entries in `start..end`.
    ReadEntries { start: u64, end: u64 },
    /// Answered by the application's bytes.
    Application(Bytes),
    /// An `Append` that may overtake the request with its `previous` entry, and waits for it.
    PipelinedAppend(AppendRequest),
    /// Answered by the number of recent samples in which the replica was stalled.
    CountStalls,
    /// Answered by the total bytes of the sender's large requests that have arrived, even in part.
    CountReceivedBytes,
    /// Answered by the [`Positions`] of the log.
    ListPositions,
    /// Answered by the checksum of the entries up to `last`.
    ComputeChecksum { last: Position },
    /// Answered by `()` if the receiver's entries up to `last` have `checksum` too. That is their
    /// last common entry, and `positions` are the sender's.
    CompareLogs {
        positions: Positions,
        last: Position,
        checksum: u32,
    },
    /// Answered by `()`, once the receiver has ended the lease of the leader with `vote`. With a
    /// `campaign_position`, it first waits for that entry, and then campaigns.
    EndLease {
        vote: Vote,
        campaign_position: Option<Position>,
    },
    /// Answered by whether the receiver could serve as the leader, and reaches a majority of the voters.
    CheckCandidacy,
}

impl Request {
    /// Returns the sender's ballot if this is an append or a vote request.
    pub(crate) fn get_ballot(&self) -> Option<Ballot> {
        match self {
            Self::Append(append) | Self::PipelinedAppend(append) => Some(append.vote.ballot),
            Self::PreVote { vote, .. } | Self::Vote { vote, .. } => Some(vote.ballot),
            _ => None,
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct AppendRequest {
    pub vote: Vote,
    pub previous: Option<Position>,
    pub entries: Vec<Entry>,
    pub committed: Option<Position>,
}

impl AppendRequest {
    pub(crate) fn count_bytes(&self) -> usize {
        self.entries.iter().map(Entry::get_size).sum()
    }

    pub(crate) fn get_last_position(&self) -> Option<Position> {
        self.entries
            .last()
            .map(|entry| entry.position)
            .or(self.previous)
    }
}

impl From<AppendEntriesRequest<RaftTypes>> for AppendRequest {
    fn from(request: AppendEntriesRequest<RaftTypes>) -> Self {
        Self {
            vote: request.vote.into(),
            previous: request.prev_log_id.map(Into::into),
            entries: request.entries.into_iter().map(Into::into).collect(),
            committed: request.leader_commit.map(Into::into),
        }
    }
}

impl TryFrom<AppendRequest> for AppendEntriesRequest<RaftTypes> {
    type Error = io::Error;

    fn try_from(request: AppendRequest) -> io::Result<Self> {
        let next_index = request
            .previous
            .map_or(0, |previous| previous.index.saturating_add(1));
        let indexes = request.entries.iter().map(|entry| entry.position.index);
        if !indexes.eq((next_index..u64::MAX).take(request.entries.len())) {
            return Err(io::Error::other(format!(
                "entries do not continue at index {next_index}"
            )));
        }
        let entries = request.entries.into_iter().map(TryInto::try_into);
        Ok(Self {
            vote: request.vote.into(),
            prev_log_id: request.previous.map(Into::into),
            entries: entries.collect::<io::Result<_>>()?,
            leader_commit: request.committed.map(Into::into),
        })
    }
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
    /// The last entry that it has applied, or has saved as committed.
    pub applied_index: u64,
    pub absences: Absences,
}
