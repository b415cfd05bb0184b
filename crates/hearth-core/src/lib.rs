//! Identifiers, objects and signed formats. `docs/formats.md` specifies their bytes.
//!
//! This crate uses no runtime, clock, socket or file.

pub mod v1;

mod action;
mod binding;
mod charter;
mod domain;
mod encoding;
mod entry;
mod id;
mod key;
mod name;
mod operator;
mod output;
mod package;
mod profile;
mod recipe;
mod record;
mod release;
mod risk_divisor;
mod roster;
mod roster_history;
mod sandbox_features;
mod schedule;
mod signed;
mod trie;
mod weight_cap;
mod yank;

pub use action::*;
pub use binding::*;
pub use charter::*;
pub use domain::*;
pub use encoding::*;
pub use entry::*;
pub use id::*;
pub use key::*;
pub use name::*;
pub use operator::*;
pub use output::*;
pub use package::*;
pub use profile::*;
pub use recipe::*;
pub use record::*;
pub use release::*;
pub use risk_divisor::*;
pub use roster::*;
pub use roster_history::*;
pub use sandbox_features::*;
pub use schedule::*;
pub use signed::*;
pub use trie::*;
pub use weight_cap::*;
pub use yank::*;
