use std::fmt::Display;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use hearth_api::log::LEADER_HEADER;
use hearth_consensus::ConsensusError;
use hearth_io::HttpError;

/// Why a request failed.
#[derive(Debug, Clone, thiserror::Error)]
pub(super) enum NodeError {
    #[error("this replica is not the leader")]
    NotLeader { leader_id: Option<u64> },
    #[error("{}", .0.message)]
    Http(#[from] HttpError),
}

impl NodeError {
    pub(super) fn unavailable(cause: impl Display) -> Self {
        HttpError::unavailable(cause).into()
    }
}

impl From<ConsensusError> for NodeError {
    fn from(error: ConsensusError) -> Self {
        match error {
            ConsensusError::NotLeader { leader_id } => Self::NotLeader { leader_id },
            _ => Self::unavailable(error),
        }
    }
}

impl From<NodeError> for HttpError {
    fn from(error: NodeError) -> Self {
        match error {
            NodeError::NotLeader { .. } => Self::new(StatusCode::MISDIRECTED_REQUEST, error),
            NodeError::Http(error) => error,
        }
    }
}

impl IntoResponse for NodeError {
    fn into_response(self) -> Response {
        let header = match self {
            Self::NotLeader {
                leader_id: Some(id),
            } => Some([(LEADER_HEADER, id)]),
            _ => None,
        };
        (header, HttpError::from(self)).into_response()
    }
}
