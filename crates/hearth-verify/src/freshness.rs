//! How recent a verified graph is, and which of its statuses are therefore not known.

use std::cell::LazyCell;
use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;

use crate::{Confirmations, Status, VerifiedGraph};

/// A checkpoint is current for this long after it was cosigned.
const MAX_CURRENT_AGE_SECONDS: u64 = 30;
/// The last second that RFC 3339 can express.
const MAX_UNIX_SECONDS: u64 = 253_402_300_799;

/// The Unix time in seconds at which a majority of replicas cosigned a checkpoint as their newest.
/// It is `None` if the checkpoint has too few cosignatures.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct CosignedTime(pub Option<u64>);

impl CosignedTime {
    /// A time in the future is not current either: a slow clock must not keep old evidence current.
    pub fn is_current(self, now_unix_seconds: u64) -> bool {
        self.0
            .is_some_and(|time| time.abs_diff(now_unix_seconds) <= MAX_CURRENT_AGE_SECONDS)
    }
}

impl fmt::Display for CosignedTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.filter(|seconds| *seconds <= MAX_UNIX_SECONDS) {
            Some(seconds) => {
                humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds))
                    .fmt(formatter)
            }
            None => formatter.write_str("an unknown time"),
        }
    }
}

/// What is known about whether a graph's release is the one that the query asked for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Freshness {
    /// The log confirmed the release and its yanks after the query began.
    Confirmed,
    /// The checkpoint was cosigned in the last 30 s, and no newer release is known.
    Current,
    /// The checkpoint is older, and the log did not answer.
    Old,
    /// The log has a newer release, roster or advisory, which no source serves.
    Outdated,
    /// The user chose the sources, so the answer is as of the checkpoint's time.
    AsOf,
}

impl Freshness {
    /// Whether a command may say that nothing newer exists.
    pub fn is_conclusive(self) -> bool {
        matches!(self, Self::Confirmed | Self::AsOf)
    }
}

impl VerifiedGraph {
    /// Replaces each status that depends on the absence of entries with [`Status::NotKnown`], unless
    /// `confirmations` support it.
    pub fn mark_unconfirmed(&mut self, confirmations: Option<&Confirmations>) {
        let confirmations = confirmations.filter(|each| each.confirms_release(self));
        for index in 0..self.packages.len() {
            let package = &self.packages[index];
            let inputs = package
                .recipe
                .dependencies
                .keys()
                .filter_map(|input| Some((&input.package, &self.get_output(input)?.status)));
            let refused_input = inputs.clone().find(|(_, status)| status.is_known_refusal());
            let are_inputs_known = inputs.clone().all(|(_, status)| status.is_known());
            let is_confirmed =
                LazyCell::new(|| confirmations.is_some_and(|each| each.confirms_package(package)));
            let confirm_status = |status: &Status| match refused_input {
                Some((name, _)) => Status::Blocked {
                    dependency: name.clone(),
                },
                None if are_inputs_known && (!package.is_unproved(status) || *is_confirmed) => {
                    let is_repeating = *status == Status::Inconclusive
                        && confirmations.is_some_and(|each| each.allows_repeats(package));
                    if is_repeating {
                        Status::Pending
                    } else {
                        status.clone()
                    }
                }
                None => Status::NotKnown {
                    evidence: Box::new(status.clone()),
                    cosigned_at: self.cosigned_at,
                },
            };
            let statuses = Vec::from_iter(
                package
                    .outputs
                    .iter()
                    .map(|output| confirm_status(&output.status)),
            );
            let package = &mut self.packages[index];
            for (output, status) in package.outputs.iter_mut().zip(statuses) {
                output.status = status;
            }
            package.update_status();
        }
    }
}
