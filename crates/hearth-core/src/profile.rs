//! Sandbox profiles. Every parameter here is part of the action id.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

/// The environment in which a command runs.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SandboxProfile {
    /// Namespaces and a fixed identity. The clock and randomness are the host's.
    Isolated { version: u32 },
}
