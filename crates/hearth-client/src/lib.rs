//! The developer's client: it verifies evidence, fills a store and switches profiles.

mod directories;

pub use directories::Directories;
