//! The acceptance rule and the verifier of evidence. No runtime, clock, file or socket.

mod draw;
mod judge;
mod risk;
mod rule;
pub mod weights;

pub use draw::{DrawOrder, DrawTable};
pub use judge::{Judge, Verdict, Vote};
pub use risk::{compute_forgery_risk, count_colluders};
pub use rule::{DrawRule, Passage, get_half_points};
