//! Run-time replacements: earlier builds of packages, installed with a fixed library.
//!
//! A release names a check and its base releases in a [`ReplacementTrailer`]. The check is an
//! ordinary package, whose recipe lists the old outputs that it compares with the new ones.
//! [`ComposedGraph`] substitutes the new outputs into a base. `docs/replacements.md` has the rules.

mod check;
mod compose;
mod trailer;

pub use check::{CHECK_NAME, CheckScope, Replacement, get_check_name};
pub use compose::{ComposedClosure, ComposedGraph, Embedder, LibraryUse, ReplacedPackage};
use hearth_core::{OutputRef, PackageName};
pub use trailer::{CheckRelease, MAX_BASE_COUNT, MAX_FALLBACK_COUNT, ReplacementTrailer};

use crate::{Refusal, Status};

/// Why a base release cannot be installed with the libraries of a check.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ReplacementError {
    #[error(transparent)]
    Refused(#[from] Box<Refusal>),
    #[error("the check is {0}")]
    UnwitnessedCheck(Status),
    #[error("the recipe of the check is malformed")]
    MalformedCheck,
    #[error("the releases are not in one trust domain")]
    OtherDomain,
    #[error("the check did not compare the earlier build of {0}")]
    UnlistedOutput(OutputRef),
    #[error("{0} does not reproduce, so no check covers it")]
    IrreproducibleOutput(OutputRef),
    #[error("the new {0} has other `outputs` than the earlier one")]
    ChangedOutputs(PackageName),
    #[error(
        "the new {package} no longer needs {dependency} at run time, which earlier builds may use"
    )]
    DroppedDependency {
        package: PackageName,
        dependency: OutputRef,
    },
}
