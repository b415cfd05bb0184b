//! What the evidence proves about one output under the client's policy.

use std::fmt;

use hearth_core::{ActionId, BlobRef, OperatorName, OutputName, OutputRef, PackageName, Platform};
use serde::Serialize;

use crate::CosignedTime;

/// An `output` of `None` has no files.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum Status {
    Accepted {
        output: Option<BlobRef>,
    },
    /// The output is disputed, and the policy takes the variant that `operator` vouched for.
    Waived {
        output: Option<BlobRef>,
        operator: OperatorName,
    },
    /// The output is bound as local, with a dispute proof. Whoever needs its files builds them.
    BuiltLocally,
    /// In version 2 this lasts only until the escalation ends.
    Disputed,
    Failed,
    Inconclusive,
    /// The network bound the output, but the votes do not satisfy `rule`.
    BelowPolicy {
        rule: String,
    },
    Pending,
    /// An output of `dependency` is not usable, so the action is not determined.
    Blocked {
        dependency: PackageName,
    },
    /// The recipe declares no output of this name.
    NoSuchOutput,
    /// A version 1 release maps the name to a recipe for `platform`.
    OtherPlatform {
        platform: Platform,
    },
    /// The log did not confirm that it holds nothing which changes the status `evidence`.
    NotKnown {
        evidence: Box<Status>,
        cosigned_at: CosignedTime,
    },
}

impl Status {
    /// Whether the output can be installed, and dependents resolve against it.
    pub fn is_usable(&self) -> bool {
        matches!(
            self,
            Self::Accepted { .. } | Self::Waived { .. } | Self::BuiltLocally
        )
    }

    /// The blob that may be installed.
    pub fn get_blob(&self) -> Option<BlobRef> {
        match self {
            Self::Accepted { output } | Self::Waived { output, .. } => *output,
            _ => None,
        }
    }

    pub fn is_known(&self) -> bool {
        !matches!(self, Self::NotKnown { .. })
    }

    pub fn is_known_refusal(&self) -> bool {
        self.is_known() && !self.is_usable()
    }

    /// Whether signed entries prove a refusal, as opposed to votes being absent.
    pub fn is_proved_refusal(&self) -> bool {
        matches!(
            self,
            Self::Disputed
                | Self::Failed
                | Self::Inconclusive
                | Self::NoSuchOutput
                | Self::OtherPlatform { .. }
        )
    }

    /// Of several statuses, a report shows the one with the lowest rank.
    pub(crate) fn get_rank(&self) -> u8 {
        match self {
            _ if self.is_proved_refusal() => 0,
            _ if self.is_known_refusal() => 1,
            Self::NotKnown { .. } => 2,
            Self::BuiltLocally => 3,
            Self::Waived { .. } => 4,
            _ => 5,
        }
    }
}

impl fmt::Display for Status {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Accepted { .. } => write!(formatter, "accepted"),
            Self::Waived { operator, .. } => write!(
                formatter,
                "waived: disputed, using the output of {operator}"
            ),
            Self::BuiltLocally => write!(
                formatter,
                "built locally: it does not reproduce, so it has no witnesses"
            ),
            Self::Disputed => write!(formatter, "disputed: operators built different outputs"),
            Self::Failed => write!(formatter, "failed: operators agree that the build fails"),
            Self::Inconclusive => write!(
                formatter,
                "inconclusive: every operator answered and too few agree"
            ),
            Self::BelowPolicy { rule } => write!(
                formatter,
                "not accepted: its witnesses do not satisfy {rule}"
            ),
            Self::Pending => write!(
                formatter,
                "pending: too few operators have vouched for an output"
            ),
            Self::Blocked { dependency } => {
                write!(formatter, "blocked by its dependency {dependency}")
            }
            Self::NoSuchOutput => write!(formatter, "not an output of its recipe"),
            Self::OtherPlatform { platform } => {
                write!(formatter, "built for another platform, {platform}")
            }
            Self::NotKnown {
                evidence,
                cosigned_at,
            } => write!(
                formatter,
                "not known: the log did not confirm the evidence of {cosigned_at}, by which it was {evidence}"
            ),
        }
    }
}

/// Why the requested outputs cannot be installed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, thiserror::Error)]
pub struct Refusal {
    /// The package whose own action is the cause.
    pub package: PackageName,
    pub output: OutputName,
    pub action: ActionId,
    pub status: Status,
    /// The dependents through which it is needed, from a requested package down. It is empty if
    /// `output` was requested.
    pub required_by: Vec<PackageName>,
    /// The time of the evidence, if the user chose the sources.
    pub as_of: Option<CosignedTime>,
}

impl Refusal {
    pub fn to_output_ref(&self) -> OutputRef {
        OutputRef {
            package: self.package.clone(),
            output: self.output.clone(),
        }
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "package {} (action {}",
            self.to_output_ref(),
            self.action
        )?;
        if let Some(root) = self.required_by.first() {
            write!(formatter, ", required by {root}")?;
        }
        write!(formatter, ") is {}", self.status)?;
        self.as_of
            .map_or(Ok(()), |time| write!(formatter, ", as of {time}"))
    }
}
