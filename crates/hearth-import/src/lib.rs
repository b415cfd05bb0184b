//! Turns toolchains, and the packages and lock files of language registries, into recipes, and gives
//! the verified results to other tools: as a report on a lock file, a package index or a container image.
//!
//! Each registry's own client resolves versions and supplies addresses. `docs/importing.md`,
//! `docs/verifying.md` and `docs/images.md` describe the commands.

mod archive;
mod cargo;
mod importer;
mod index_server;
mod npm;
mod oci;
mod program;
mod published;
mod pypi;
mod recipe_draft;
mod request;
mod template;
mod toolchain;
mod verify;

use std::path::Path;

pub use archive::{Archive, FileDifference, read_tar_gz, read_zip};
pub use importer::{ImportReport, ImportedPackage, Importer};
pub use index_server::create_index_router;
pub use npm::NpmProject;
pub use oci::{ExportRefusal, ImageOptions, ImageReport, export_image};
pub use request::PackageRequest;
pub use toolchain::Toolchain;
pub use verify::release::ReleaseReader;
pub use verify::{EntryReport, Finding, LockFile, Verdict};

/// The maximum number of packages in a lock file.
const MAX_LOCK_ENTRY_COUNT: usize = 20_000;

fn check_entry_count(entry_count: usize) -> anyhow::Result<()> {
    anyhow::ensure!(
        entry_count <= MAX_LOCK_ENTRY_COUNT,
        "the lock file has {entry_count} packages, and the limit is {MAX_LOCK_ENTRY_COUNT}"
    );
    Ok(())
}

const OUTSIDE_PROJECT_REASON: &str = "it is no registry package and no directory of the project";

/// Whether the `path` of a lock file stays in that file's directory, on Unix and on Windows, even if
/// the installer decodes it as a URL or expands variables.
fn is_inside_project(path: &str) -> bool {
    !path.starts_with(['/', '~'])
        && !path.contains([':', '\\', '%', '$'])
        && !path.split('/').any(|component| component == "..")
}

/// Like [`is_inside_project`], and also follows the symlinks beside the lock file `lock_path`.
fn resolves_inside_project(lock_path: &Path, path: &str) -> bool {
    let root = lock_path.with_file_name(".");
    let mut ancestors = Path::new(path).ancestors().map(|path| root.join(path));
    let is_below_root = |path: &Path| {
        let paths = path.canonicalize().ok().zip(root.canonicalize().ok());
        paths.is_some_and(|(path, root)| path.starts_with(root))
    };
    is_inside_project(path)
        && ancestors
            .find(|path| path.symlink_metadata().is_ok())
            .is_none_or(|path| is_below_root(&path))
}
