//! Sandbox profiles. Every parameter here is part of the action id.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

/// Identifies everything about a profile that no parameter states: the mounts, the default
/// environment, the identity and the system call rules. Raise it when any of them changes.
pub const SANDBOX_VERSION: u32 = 1;
pub const MAX_CPU_COUNT: u32 = 1024;
/// Inputs have file time 1, and ZIP archives cannot store a time before 1980-01-02 in every zone.
pub const MIN_EPOCH: u64 = 315_619_200;
/// The largest time that a signed 32-bit field holds.
pub const MAX_EPOCH: u64 = i32::MAX as u64;

/// The environment in which a command runs.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SandboxProfile {
    /// Namespaces and a fixed identity. The clock and randomness are the host's.
    Isolated { version: u32 },
    /// `Isolated`, with the wall clock, randomness, file times and directory order pinned.
    Sealed(SealParameters),
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct SealParameters {
    pub version: u32,
    /// The frozen wall clock, in seconds since 1970. It must be in the past.
    pub epoch: u64,
    /// The root of every random stream.
    pub seed: u64,
    pub cpu_count: u32,
    /// Executables, by file name, that see real file times besides those that the version lists.
    pub real_file_time_programs: BTreeSet<String>,
}

impl SandboxProfile {
    pub const ISOLATED: Self = Self::Isolated {
        version: SANDBOX_VERSION,
    };

    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Isolated { .. } => "isolated",
            Self::Sealed(_) => "sealed",
        }
    }

    pub fn get_version(&self) -> u32 {
        match self {
            Self::Isolated { version } | Self::Sealed(SealParameters { version, .. }) => *version,
        }
    }

    /// Returns whether a builder that runs `self` also runs `other`, whatever its parameters.
    pub fn supports(&self, other: &Self) -> bool {
        (self.get_name(), self.get_version()) == (other.get_name(), other.get_version())
    }
}

impl Default for SandboxProfile {
    fn default() -> Self {
        Self::Sealed(SealParameters::default())
    }
}

impl SealParameters {
    /// Returns a message that names the first parameter that is out of range.
    pub fn validate(&self, now: SystemTime) -> Result<(), String> {
        if !(MIN_EPOCH..=MAX_EPOCH).contains(&self.epoch) {
            return Err(format!(
                "`epoch` is {}, outside {MIN_EPOCH} to {MAX_EPOCH}",
                self.epoch
            ));
        }
        // File times are clamped down to the epoch, so earlier real times would show through.
        if now < SystemTime::UNIX_EPOCH + Duration::from_secs(self.epoch) {
            return Err(format!(
                "`epoch` is {}, which is later than the system clock",
                self.epoch
            ));
        }
        if !(1..=MAX_CPU_COUNT).contains(&self.cpu_count) {
            return Err(format!(
                "`cpu_count` is {}, outside 1 to {MAX_CPU_COUNT}",
                self.cpu_count
            ));
        }
        Ok(())
    }
}

impl Default for SealParameters {
    fn default() -> Self {
        Self {
            version: SANDBOX_VERSION,
            epoch: 1_704_067_200, // 2024-01-01T00:00:00Z
            seed: 0,
            cpu_count: 4,
            real_file_time_programs: BTreeSet::new(),
        }
    }
}
