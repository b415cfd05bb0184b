//! Debian on Hearth: recipes from an archive's sources, and a channel's outputs for apt.
//!
//! `docs/debian.md` and `docs/apt.md` are the manual.

mod archive;
mod bootstrap;
mod build_history;
mod buildinfo;
mod channel;
mod compare;
mod control;
mod deb;
mod dependents;
mod dropped_builds;
mod export;
mod extract;
mod fallback;
mod foreign_deb;
mod import;
mod index;
mod installed;
mod installed_patches;
mod kept_sources;
mod link;
mod method;
mod overrides;
mod own_version;
mod patch;
#[cfg(test)]
mod patch_script_tests;
mod plan;
mod rebuild;
mod recipe;
mod recipe_directory;
mod recipe_size;
mod release;
mod resolve;
mod shared_layer;
mod siblings;
mod suite_dates;
mod template;
mod test_suite;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod unpack_script_tests;
mod version;
mod version_order;
mod yank_targets;

pub use archive::Archive;
pub use channel::ChannelIndex;
pub use compare::{Comparison, Verdict, compare_channel};
pub use export::{ExportOptions, ExportReport, export_repository};
pub use fallback::{BuildResults, Fallbacks};
pub use import::{ImportReport, check_imports, import_sources};
pub use kept_sources::check_kept_sources;
pub use method::{
    check_apt_files, get_default_apt_home, serve_apt_method, serve_apt_worker, set_up_apt,
};
pub use plan::Selection;
pub use rebuild::RebuildPolicy;
pub use recipe::is_generated_input;
pub use suite_dates::SuiteDates;
pub use test_suite::{
    check_replaced_test_suites, is_test_suite, list_needed_test_suites, list_tested_packages,
};
pub use yank_targets::{AmbiguousVersion, UnacceptedBinaries, YankTarget, list_yank_targets};

/// The sandbox runs only on x86-64.
const ARCHITECTURE: &str = "amd64";
