//! Why a client operation failed. Every failure leaves the profiles as they were.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;

use hearth_core::{BlobRef, NetworkId, OutputRef, PackageName};
use hearth_io::Diagnostic;
use hearth_verify::Refusal;

use crate::{LocalBuildPlan, ProfileName, Yank};

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("this client is not initialized: {} does not exist", .0.display())]
    NotInitialized(PathBuf),
    #[error("this client already trusts another network, {0:.16}")]
    OtherNetwork(NetworkId),
    /// The trust file, the settings or the policy is invalid.
    #[error(transparent)]
    Configuration(#[from] Diagnostic),
    #[error("cannot create the HTTP client: {0}")]
    HttpClient(String),
    /// The evidence is valid and does not satisfy the policy.
    #[error(transparent)]
    Refused(#[from] Box<Refusal>),
    /// The release has a replacement, which does not lift `refusal`.
    #[error("{refusal}; no earlier build stands in for it, because {reason}")]
    NotReplaced {
        refusal: Box<Refusal>,
        reason: String,
    },
    /// A pin, a lock or the installed closure has a replacement that cannot be kept.
    #[error("the replacement cannot be used, because {0}")]
    UnusableReplacement(String),
    #[error(transparent)]
    Yanked(Box<Yank>),
    #[error("it is not known whether this advisory still holds: {0}")]
    UnconfirmedYank(Box<Yank>),
    #[error(
        "the log reports a yanked version of {0}, and no source serves the advisory that names it"
    )]
    UnseenYank(PackageName),
    #[error("it is not known whether the builder key of a waived variant is revoked")]
    UnknownRevocations(#[source] Box<hearth_api::LogError>),
    #[error(
        "the log has release {latest_sequence}, but the newest that a source serves is {sequence}"
    )]
    OutdatedRelease { sequence: u64, latest_sequence: u64 },
    #[error(
        "hearth.lock has release {locked_sequence}, but the newest that a source serves is {sequence}"
    )]
    LockAhead { sequence: u64, locked_sequence: u64 },
    #[error("building {} on this machine needs your consent", Vec::from_iter(.0.builds.iter().map(|build| build.name.as_str())).join(", "))]
    NoConsent(LocalBuildPlan),
    /// `package` is an installed package that needs the build which failed.
    #[error("cannot build package {package} on this machine: {reason}")]
    LocalBuild {
        package: PackageName,
        reason: String,
    },
    #[error("other packages of the profile use another variant of {0}, which does not reproduce")]
    OtherVariant(PackageName),
    #[error("{0} is pinned, and its release in the trusted network has another build of it")]
    PinMismatch(PackageName),
    #[error("the locked release has another version or closure of {0} than hearth.lock")]
    LockMismatch(OutputRef),
    /// No source gave valid evidence.
    #[error(transparent)]
    Evidence(hearth_evidence::FetchError),
    /// No source gave valid bytes for an accepted output.
    #[error("cannot fetch package {package}")]
    Download {
        package: PackageName,
        source: hearth_transfer::FetchError,
    },
    /// No source gave `blob`, which `package` needs, and the planner reports that no rebuild restores it.
    #[error("cannot fetch package {package}: output {:.16} is lost: {reason}", .blob.id)]
    LostOutput {
        package: PackageName,
        blob: BlobRef,
        reason: String,
    },
    #[error("the log signed two inconsistent checkpoints; the proof is in {}", .0.display())]
    InconsistentLog(PathBuf),
    #[error("{} is damaged: {reason}", .path.display())]
    DamagedFile { path: PathBuf, reason: String },
    #[error("package {package} is not installed in profile {profile}")]
    NotInstalled {
        package: OutputRef,
        profile: ProfileName,
    },
    #[error("profile {profile} has no generation {}", .number.map_or("to roll back to".to_owned(), |number| number.to_string()))]
    UnknownGeneration {
        profile: ProfileName,
        number: Option<u64>,
    },
    #[error("the store lacks the files of package {0}")]
    MissingTree(PackageName),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl ClientError {
    /// Returns the cause if it lies in this machine's file system.
    pub fn get_io_error(&self) -> Option<&io::Error> {
        match self {
            Self::Io(error)
            | Self::Download {
                source:
                    hearth_transfer::FetchError::Destination {
                        source: hearth_blob::BlobError::Io(error),
                        ..
                    },
                ..
            } => Some(error),
            _ => None,
        }
    }

    /// Returns whether an upgrade can continue with the packages that the error does not concern.
    pub(crate) fn is_skippable(&self) -> bool {
        (matches!(
            self,
            Self::Refused(_)
                | Self::NotReplaced { .. }
                | Self::UnusableReplacement(_)
                | Self::Evidence(_)
        ) || !self.list_failed_packages().is_empty())
            && self.get_io_error().is_none()
    }

    /// Returns the packages of a runtime closure that the error concerns.
    pub(crate) fn list_failed_packages(&self) -> BTreeSet<PackageName> {
        match self {
            Self::Download { package, .. }
            | Self::LocalBuild { package, .. }
            | Self::UnseenYank(package)
            | Self::PinMismatch(package)
            | Self::LostOutput { package, .. }
            | Self::OtherVariant(package) => [package.clone()].into(),
            Self::Yanked(yank) | Self::UnconfirmedYank(yank) => [yank.package.clone()].into(),
            Self::NoConsent(plan) => plan.builds.iter().map(|build| build.name.clone()).collect(),
            _ => BTreeSet::new(),
        }
    }

    /// Returns the blob whose download failed.
    pub(crate) fn get_blob(&self) -> Option<BlobRef> {
        match self {
            Self::Download { source, .. } => Some(source.get_blob()),
            Self::LostOutput { blob, .. } => Some(*blob),
            _ => None,
        }
    }

    /// Returns the package for which the sources could not assemble a build graph.
    pub(crate) fn get_unresolved_package(&self) -> Option<&PackageName> {
        use hearth_evidence::{FetchError, LookupError};
        match self {
            Self::Evidence(
                FetchError::NotFound { claim, .. } | FetchError::NotKnown { claim, .. },
            ) => match claim {
                LookupError::UnknownPackage(name) | LookupError::Cycle(name) => Some(name),
                _ => None,
            },
            _ => None,
        }
    }

    pub(crate) fn damaged(path: &std::path::Path, reason: impl ToString) -> Self {
        Self::DamagedFile {
            path: path.to_owned(),
            reason: reason.to_string(),
        }
    }
}
