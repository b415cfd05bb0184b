//! The acceptance rule and the verifier of evidence. No runtime, clock, file or socket.
//!
//! [`DrawRule`] and [`Judge`] decide what a set of votes proves. [`Verifier`] takes a [`Bundle`]
//! from an untrusted source and returns a [`VerifiedGraph`] under the client's [`Policy`].

#[cfg(false)]
mod assess;
mod bundle;
mod checkpoint;
#[cfg(false)]
mod client_state;
mod decision;
mod draw;
mod error;
#[cfg(false)]
mod graph;
mod judge;
#[cfg(false)]
mod log_view;
mod policy;
mod risk;
mod rule;
#[cfg(false)]
mod signatures;
#[cfg(false)]
mod verifier;
pub mod weights;

pub use bundle::{
    Bundle, BundleRequest, Consistency, Detail, Leaf, MAX_BUNDLE_BYTES, compute_fingerprint,
};
pub use checkpoint::{ForkProof, verify_checkpoint};
#[cfg(false)]
pub use client_state::ClientState;
pub use decision::{ActionVotes, Decision};
pub use draw::{DrawOrder, DrawTable};
pub use error::EvidenceError;
#[cfg(false)]
pub use graph::{
    ActionDraw, ClosurePackage, PackageReport, RecordReport, Refusal, Status, VerifiedGraph,
    compute_action_id, compute_closure_id,
};
pub use judge::{Judge, Verdict, Vote};
pub use policy::{CheckpointRule, NamedRule, Policy, Waiver};
pub use risk::{compute_forgery_risk, count_colluders};
pub use rule::{DrawRule, Passage, get_half_points};
#[cfg(false)]
pub use verifier::{Query, Verifier};
