//! Identifiers, objects and signed formats.

mod id;

pub use id::*;
