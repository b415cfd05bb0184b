//! Records: what a builder signs about one run. A record that counts is a vote.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ActionId, BlobRef, Format, KeyIndex, OperatorId, Outputs, Signable, Signature};

/// The environment of a run. Both levels of an action share its draw.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    /// The recipe's own profile.
    Base,
    /// The `serial` profile, to which a proved dispute escalates.
    Serial,
}

/// How a run ended. Fetch errors, expired leases and host limits have no outcome.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Success {
        outputs: Outputs,
    },
    /// `log` is a NAR of one regular file.
    Failure {
        log: BlobRef,
    },
}

impl Outcome {
    pub fn get_outputs(&self) -> Option<&Outputs> {
        match self {
            Self::Success { outputs } => Some(outputs),
            Self::Failure { .. } => None,
        }
    }

    /// Returns the outputs or the log.
    pub fn list_blobs(&self) -> Vec<BlobRef> {
        match self {
            Self::Success { outputs } => outputs.values().copied().collect(),
            Self::Failure { log } => vec![*log],
        }
    }
}

/// What a builder key signs.
#[derive(Debug, Clone, PartialEq, Eq, Hash, serde::Serialize)]
pub struct Record {
    /// [`Format::to_result_format`] of the action's recipe. A version 1 record
    /// has level `Base` and only the output `out`.
    pub format: Format,
    pub action: ActionId,
    pub level: Level,
    pub outcome: Outcome,
}

impl Record {
    pub fn new(action: ActionId, level: Level, outcome: Outcome) -> Self {
        Self {
            format: Format::V2,
            action,
            level,
            outcome,
        }
    }
}

impl Signable for Record {
    const DOMAIN: &'static str = "record";

    fn get_format(&self) -> Format {
        self.format
    }
}

/// What follows the action id in an encoded record.
#[derive(BorshSerialize, BorshDeserialize)]
enum RecordBody {
    SuccessV1(BlobRef),
    FailureV1(BlobRef),
    V2(Level, Outcome),
}

impl BorshSerialize for Record {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let output = self
            .outcome
            .get_outputs()
            .filter(|outputs| self.format == Format::V1 && outputs.len() == 1);
        let output = output.and_then(Outputs::get_default);
        let body = match (self.format, self.level, &self.outcome, output) {
            (Format::V1, Level::Base, _, Some(output)) => RecordBody::SuccessV1(output),
            (Format::V1, Level::Base, Outcome::Failure { log }, _) => RecordBody::FailureV1(*log),
            _ => RecordBody::V2(self.level, self.outcome.clone()),
        };
        (self.action, body).serialize(writer)
    }
}

impl BorshDeserialize for Record {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (action, body) = BorshDeserialize::deserialize_reader(reader)?;
        let outcome = match body {
            RecordBody::V2(level, outcome) => return Ok(Self::new(action, level, outcome)),
            RecordBody::SuccessV1(output) => Outcome::Success {
                outputs: output.into(),
            },
            RecordBody::FailureV1(log) => Outcome::Failure { log },
        };
        Ok(Self {
            format: Format::V1,
            ..Self::new(action, Level::Base, outcome)
        })
    }
}

/// What a record counts for at its level. The replicas fix it when they log the record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum VoteStatus {
    /// The operator's first successful record, by a valid key.
    Vouches,
    /// A failure that is the operator's first record, by a valid key.
    FirstFailure,
    /// Any other record by a valid key. It is visible and counts for nothing.
    Repeated,
    /// The key was already revoked. The record is visible and counts for nothing.
    RevokedKey,
}

impl VoteStatus {
    /// Whether the record is a vote.
    pub fn is_counted(self) -> bool {
        matches!(self, Self::Vouches | Self::FirstFailure)
    }
}

/// A record as it stands in the log.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct LoggedRecord {
    pub record: Record,
    pub key_index: KeyIndex,
    pub signature: Signature,
    pub operator: OperatorId,
    #[serde(rename = "standing")]
    pub vote_status: VoteStatus,
    /// The leaf index of the `Schedule` entry that gave the action its draw. Other entries may list
    /// the action too, so this is how a client knows which seed counts.
    pub schedule_index: u64,
}
