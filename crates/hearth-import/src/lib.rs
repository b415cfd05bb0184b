//! Turns toolchains, and the packages and lock files of language registries, into recipes.
//!
//! Each registry's own client resolves versions and supplies addresses. `docs/importing.md` describes
//! the commands.

mod archive;
mod cargo;
mod importer;
mod program;
mod recipe_draft;
mod request;
mod template;
mod toolchain;

pub use importer::{ImportReport, ImportedPackage, Importer};
pub use request::PackageRequest;
pub use toolchain::Toolchain;

/// The maximum number of packages in a lock file.
const MAX_LOCK_ENTRY_COUNT: usize = 20_000;

fn check_entry_count(entry_count: usize) -> anyhow::Result<()> {
    anyhow::ensure!(
        entry_count <= MAX_LOCK_ENTRY_COUNT,
        "the lock file has {entry_count} packages, and the limit is {MAX_LOCK_ENTRY_COUNT}"
    );
    Ok(())
}
