//! The developer's client: it verifies evidence, fills a store and switches profiles.

mod directories;
mod settings;

pub use directories::Directories;
pub use settings::{Settings, load_policy};
