//! The application's writes and linearizable reads.

use std::time::{Duration, Instant};

use bytes::Bytes;
use openraft::ReadPolicy;
use openraft::errors::{ClientWriteError, RaftError};

use crate::messages::Request;
use crate::types::{CommandBytes, Position};
use crate::{Consensus, MAX_COMMAND_BYTES};

const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const READ_BARRIER_TIMEOUT: Duration = Duration::from_secs(2);

/// A command that is durable on a majority and applied on this replica.
#[derive(Debug, Clone)]
pub struct Applied {
    pub index: u64,
    pub output: Bytes,
}

#[derive(Debug, Clone, thiserror::Error)]
pub enum ConsensusError {
    /// The command was not appended.
    #[error("this replica is not the leader")]
    NotLeader { leader_id: Option<u64> },
    /// A proposed command may or may not commit.
    #[error("the log is unavailable: {0}")]
    Unavailable(String),
    #[error("the command exceeds the limit of {MAX_COMMAND_BYTES} bytes")]
    TooLarge,
}

pub(crate) fn to_unavailable(error: impl std::fmt::Display) -> ConsensusError {
    ConsensusError::Unavailable(error.to_string())
}

impl Consensus {
    /// Replicates `command`. Concurrent proposals share fsyncs and round trips.
    pub async fn propose(&self, command: Bytes) -> Result<Applied, ConsensusError> {
        if command.len() > MAX_COMMAND_BYTES {
            return Err(ConsensusError::TooLarge);
        }
        let raft = self.get_raft()?;
        let write = async {
            let _permit = self
                .0
                .pending_bytes
                .acquire_many(command.len() as u32)
                .await
                .map_err(to_unavailable)?;
            match raft.client_write(CommandBytes(command)).await {
                Ok(response) => Ok(Applied {
                    index: response.log_id.index,
                    output: response.data,
                }),
                Err(RaftError::APIError(ClientWriteError::ForwardToLeader(forward))) => {
                    Err(ConsensusError::NotLeader {
                        leader_id: forward
                            .leader_id
                            .filter(|id| *id != self.0.transport.config.id),
                    })
                }
                Err(error) => Err(to_unavailable(error)),
            }
        };
        let result = tokio::time::timeout(PROPOSAL_TIMEOUT, Box::pin(write)).await;
        result.map_err(|_| {
            to_unavailable(format!(
                "no majority stored the command within {PROPOSAL_TIMEOUT:?}"
            ))
        })?
    }

    /// Returns once this replica has applied every command that was acknowledged before the call.
    pub async fn wait_for_read_barrier(&self) -> Result<(), ConsensusError> {
        let wait = async {
            let index = self.get_shared_read_index().await?;
            let mut progress = self.0.progress.subscribe();
            progress
                .wait_for(|progress| progress.applied_index >= index)
                .await
                .map(drop)
                .map_err(to_unavailable)
        };
        let result = tokio::time::timeout(READ_BARRIER_TIMEOUT, Box::pin(wait)).await;
        result.map_err(|_| {
            to_unavailable(format!(
                "this replica did not catch up with a leader within {READ_BARRIER_TIMEOUT:?}"
            ))
        })?
    }

    /// Concurrent reads share one confirmation, provided that it was requested after they arrived.
    pub(crate) async fn get_shared_read_index(&self) -> Result<u64, ConsensusError> {
        let arrival = Instant::now();
        let mut last = self.0.read_index.lock().await;
        if let Some((requested, result)) = &*last
            && *requested > arrival
        {
            return result.clone();
        }
        let requested = Instant::now();
        let leader_id = self.get_status().leader_id;
        let result = match leader_id {
            None => Err(self.describe_unavailability()),
            Some(id) if id == self.0.transport.config.id => self.confirm_read_index().await,
            Some(id) => {
                // Taken before the call, so that a cancelled call counts as a failed one.
                let is_connected = matches!(last.take(), Some((_, Ok(_))))
                    && self.0.activity.lock().has_recent_append(id);
                let request = Request::ReadIndex { is_connected };
                self.0
                    .transport
                    .call(id, &request, READ_BARRIER_TIMEOUT)
                    .await
                    .map_err(to_unavailable)
            }
        };
        let result = result.map(|position| position.index);
        *last = Some((requested, result.clone()));
        result
    }

    /// Confirms leadership with a majority. No clock is trusted.
    pub(crate) async fn confirm_read_index(&self) -> Result<Position, ConsensusError> {
        let linearizer = self
            .get_raft()?
            .get_read_linearizer(ReadPolicy::ReadIndex)
            .await
            .map_err(to_unavailable)?;
        let read_log_id = linearizer.read_log_id();
        Ok(Position {
            ballot: (*read_log_id.committed_leader_id()).into(),
            index: read_log_id.index(),
        })
    }
}
