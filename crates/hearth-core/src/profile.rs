//! Sandbox profiles. Every parameter here is part of the action id.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::Level;

/// Identifies everything about a profile that no parameter states: the mounts, the default
/// environment, the identity and the system call rules. Raise it when any of them changes, and keep
/// the behavior of the earlier versions behind [`crate::SandboxFeatures`]: their actions must rebuild to
/// the same bytes.
pub const SANDBOX_VERSION: u32 = 5;
/// The earliest version that this binary executes.
const MIN_SANDBOX_VERSION: u32 = 2;
pub const MAX_CPU_COUNT: u32 = 1024;
/// ZIP archives cannot store a time before 1980-01-02 in every zone.
pub const MIN_EPOCH: u64 = 315_619_200;
/// The modification time of every input and installed file, in seconds since 1970.
pub const STORED_FILE_TIME: i64 = MIN_EPOCH as i64;
/// The largest time that a signed 32-bit field holds.
pub const MAX_EPOCH: u64 = i32::MAX as u64;

/// The environment in which a command runs. The order of the variants is part of the encoding.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SandboxProfile {
    /// Namespaces and a fixed identity. The clock and randomness are the host's.
    Isolated { version: u32 },
    /// Version 1 of `sealed`. Published recipes contain it, but no builder executes it.
    #[serde(rename = "sealed")]
    SealedV1 {
        #[serde(flatten)]
        parameters: SealParameters,
        real_file_time_programs: BTreeSet<String>,
    },
    /// `Isolated`, with the wall clock, randomness, file times and directory order pinned.
    Sealed(SealParameters),
    /// `Sealed` on one CPU, with the processor's identity and time stamp counter pinned.
    Serial(SealParameters),
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct SealParameters {
    pub version: u32,
    /// The time at which the logical clock starts, in seconds since 1970. It must be in the past.
    pub epoch: u64,
    /// The root of every random stream.
    pub seed: u64,
    pub cpu_count: u32,
}

impl SandboxProfile {
    pub const ISOLATED: Self = Self::Isolated {
        version: SANDBOX_VERSION,
    };

    /// Returns one profile of each kind and version that this binary executes.
    pub fn list_executable() -> Vec<Self> {
        let list_kinds = |version| {
            let isolated = Self::Isolated { version };
            [
                isolated.clone(),
                isolated.to_root_profile(),
                isolated.to_serial(),
            ]
        };
        (MIN_SANDBOX_VERSION..=SANDBOX_VERSION)
            .flat_map(list_kinds)
            .collect()
    }

    /// Returns the profile of the root scripts of a recipe with this one: the default of its version.
    pub fn to_root_profile(&self) -> Self {
        Self::Sealed(SealParameters {
            version: self.get_version(),
            ..SealParameters::default()
        })
    }

    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Isolated { .. } => "isolated",
            Self::SealedV1 { .. } | Self::Sealed(_) => "sealed",
            Self::Serial(_) => "serial",
        }
    }

    pub fn get_version(&self) -> u32 {
        match self {
            Self::Isolated { version } => *version,
            Self::SealedV1 { parameters, .. }
            | Self::Sealed(parameters)
            | Self::Serial(parameters) => parameters.version,
        }
    }

    /// Returns `None` for `isolated`, the only profile without a supervisor.
    pub fn get_seal_parameters(&self) -> Option<&SealParameters> {
        match self {
            Self::Isolated { .. } => None,
            Self::SealedV1 { parameters, .. }
            | Self::Sealed(parameters)
            | Self::Serial(parameters) => Some(parameters),
        }
    }

    /// Returns the profile in which a disputed action with this profile is built again. It keeps
    /// the version, the epoch and the seed.
    pub fn to_serial(&self) -> Self {
        Self::Serial(SealParameters {
            version: self.get_version(),
            cpu_count: 1,
            ..self.get_seal_parameters().cloned().unwrap_or_default()
        })
    }

    /// Returns the profile in which a recipe with this one runs at `level`.
    pub fn to_level(&self, level: Level) -> Self {
        match level {
            Level::Base => self.clone(),
            Level::Serial => self.to_serial(),
        }
    }

    /// Returns whether a builder that runs `self` also runs `other`, whatever its parameters.
    pub fn supports(&self, other: &Self) -> bool {
        (self.get_name(), self.get_version()) == (other.get_name(), other.get_version())
    }

    /// Returns a message that says why this binary cannot execute the profile at time `now`.
    pub fn check_executable(&self, now: SystemTime) -> Result<(), String> {
        match (self, self.get_version()) {
            (Self::SealedV1 { .. }, _) | (_, 1) => Err(format!(
                "it has version 1, which the 8aa4b1e binary executes; publish the collection again \
                 to build it with version {SANDBOX_VERSION}"
            )),
            (_, MIN_SANDBOX_VERSION..=SANDBOX_VERSION) => self
                .get_seal_parameters()
                .map_or(Ok(()), |parameters| parameters.validate(now)),
            (_, version) => Err(format!(
                "it has version {version}, and this binary implements versions \
                 {MIN_SANDBOX_VERSION} to {SANDBOX_VERSION}"
            )),
        }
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
        // The times of the sandbox's own files are clamped down to the epoch, so earlier real times
        // would show through.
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
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_1_profiles_keep_their_encoding_and_are_not_executable() {
        let sealed = b"\x01\x01\0\0\0\x80\0\x92\x65\0\0\0\0\x07\0\0\0\0\0\0\0\x04\0\0\0\x01\0\0\0\x03\0\0\0jam";
        for (bytes, name) in [(&b"\0\x01\0\0\0"[..], "isolated"), (sealed, "sealed")] {
            let profile: SandboxProfile = borsh::from_slice(bytes).unwrap();
            assert_eq!(borsh::to_vec(&profile).unwrap(), bytes);
            assert_eq!((profile.get_name(), profile.get_version()), (name, 1));
            for profile in [profile.to_serial(), profile] {
                let message = profile
                    .check_executable(SystemTime::UNIX_EPOCH)
                    .unwrap_err();
                assert!(message.contains("8aa4b1e"), "{message}");
                let offers = SandboxProfile::list_executable();
                assert!(!offers.iter().any(|offer| offer.supports(&profile)));
            }
        }
    }

    #[test]
    fn versions_2_to_5_are_offered_and_executable() {
        let offers = SandboxProfile::list_executable();
        for (version, is_supported) in [(2, true), (3, true), (4, true), (5, true), (6, false)] {
            let isolated = SandboxProfile::Isolated { version };
            for profile in [isolated.to_root_profile(), isolated.to_serial(), isolated] {
                assert_eq!(profile.get_version(), version);
                assert_eq!(
                    offers.iter().any(|offer| offer.supports(&profile)),
                    is_supported
                );
                assert_eq!(
                    profile
                        .check_executable(SystemTime::UNIX_EPOCH + Duration::from_secs(MAX_EPOCH))
                        .is_ok(),
                    is_supported
                );
            }
        }
    }

    #[test]
    fn serial_profile_keeps_the_epoch_and_seed_and_has_one_cpu() {
        let create_parameters = |cpu_count| SealParameters {
            epoch: MIN_EPOCH,
            seed: 7,
            cpu_count,
            ..SealParameters::default()
        };
        let serial = SandboxProfile::Sealed(create_parameters(8)).to_serial();
        assert_eq!(serial, SandboxProfile::Serial(create_parameters(1)));
        assert_eq!(serial.to_serial(), serial);
        assert_eq!(
            SandboxProfile::ISOLATED.to_serial(),
            SandboxProfile::default().to_serial()
        );
    }
}
