//! The state and the result that all importers share.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use hearth_core::PackageName;
use hearth_io::HttpUrl;
use serde::Serialize;

/// Writes recipes and their sources into one collection.
pub struct Importer<'a> {
    pub(crate) directory: PathBuf,
    /// Supplies the base toolchain. `None` selects the mirror of this machine's apt.
    pub(crate) debian_mirror: Option<HttpUrl>,
    pub(crate) on_progress: &'a dyn Fn(String),
}

#[derive(Debug, Serialize)]
pub struct ImportedPackage {
    pub name: PackageName,
    pub version: String,
}

#[derive(Debug, Default, Serialize)]
pub struct ImportReport {
    pub packages: Vec<ImportedPackage>,
    /// Why each of these entries of a lock file has no recipe.
    pub skipped: BTreeMap<String, String>,
}

impl<'a> Importer<'a> {
    /// `directory` is the collection, and need not exist.
    pub fn new(
        directory: &Path,
        debian_mirror: Option<HttpUrl>,
        on_progress: &'a dyn Fn(String),
    ) -> anyhow::Result<Self> {
        Ok(Self {
            directory: std::path::absolute(directory)?,
            debian_mirror,
            on_progress,
        })
    }
}
