//! Identifiers, objects and signed formats. `docs/formats.md` specifies their bytes.
//!
//! This crate uses no runtime, clock, socket or file.

mod action;
mod charter;
mod encoding;
mod entry;
mod id;
mod key;
mod name;
mod profile;
mod recipe;
mod record;
mod release;
mod roster;
mod signed;
mod trie;

pub use action::*;
pub use charter::*;
pub use encoding::*;
pub use entry::*;
pub use id::*;
pub use key::*;
pub use name::*;
pub use profile::*;
pub use recipe::*;
pub use record::*;
pub use release::*;
pub use roster::*;
pub use signed::*;
pub use trie::*;
