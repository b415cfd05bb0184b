//! The acceptance rule and the verifier of evidence. No runtime, clock, file or socket.
//!
//! [`DrawRule`] and [`Judge`] decide what a set of votes proves. [`Verifier`] takes a [`Bundle`]
//! from an untrusted source and returns a [`VerifiedGraph`] under the client's [`Policy`].

mod advisories;
mod assess;
mod bundle;
mod checkpoint;
mod client_state;
mod confirmation;
mod decision;
mod draw;
mod error;
mod freshness;
mod graph;
mod judge;
mod log_view;
mod policy;
mod replacement;
mod report;
mod resolve;
mod risk;
mod rosters;
mod rule;
mod signatures;
mod status;
mod verifier;
mod walk;
pub mod weights;
mod yank_filter;

pub use advisories::KnownAdvisories;
pub use bundle::{
    Bundle, BundleRequest, Consistency, Detail, Leaf, MAX_BUNDLE_BYTES, compute_fingerprint,
    read_packages,
};
pub use checkpoint::{ForkProof, verify_checkpoint, verify_cosigned_time};
pub use client_state::ClientState;
pub use confirmation::{
    ActionSummary, Confirmation, ConfirmationRequest, Confirmations, MAX_CONFIRMED_ACTION_COUNT,
    MAX_CONFIRMED_PACKAGE_COUNT, UnseenYanks, YankQuery,
};
pub use decision::{ActionVotes, Decision};
pub use draw::{DrawOrder, DrawTable};
pub use error::EvidenceError;
pub use freshness::{CosignedTime, Freshness};
pub use graph::{ClosurePackage, VerifiedGraph};
pub use judge::{Judge, Verdict, Vote};
pub use policy::{CheckpointRule, NamedRule, Policy, Waiver};
pub use replacement::{
    CHECK_NAME, CheckRelease, CheckScope, ComposedClosure, ComposedGraph, Embedder, LibraryUse,
    MAX_BASE_COUNT, MAX_FALLBACK_COUNT, ReplacedPackage, Replacement, ReplacementError,
    ReplacementTrailer, get_check_name,
};
pub use report::{ActionDraw, OutputReport, PackageReport, RecordReport};
pub use risk::{compute_forgery_risk, count_colluders};
pub use rosters::{KnownRosters, RosterReplay};
pub use rule::{DrawRule, Passage, format_odds};
pub use status::{Refusal, Status};
pub use verifier::{Query, Verifier};
pub use walk::{Magnitude, Walk};
pub use yank_filter::{
    MAX_FILTER_PACKAGE_COUNT, YankFilter, YankIndex, YankSelection, decode_confirmation_request,
};
