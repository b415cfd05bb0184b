//! The state and the result that all importers share.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use hearth_core::PackageName;
use hearth_io::{ClientOptions, HttpClient, HttpUrl, build_client};
use serde::Serialize;

/// Writes recipes and their sources into one collection.
pub struct Importer<'a> {
    pub(crate) directory: PathBuf,
    /// Holds downloads, each named by its hash.
    pub(crate) cache_directory: PathBuf,
    pub(crate) http: HttpClient,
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
    /// Why each of these entries of a lock file has nothing to rebuild.
    pub skipped: BTreeMap<String, String>,
    /// The error of each entry whose import failed.
    pub failed: BTreeMap<String, String>,
}

impl<'a> Importer<'a> {
    /// `directory` is the collection, and need not exist.
    pub fn new(
        directory: &Path,
        cache_directory: &Path,
        debian_mirror: Option<HttpUrl>,
        on_progress: &'a dyn Fn(String),
    ) -> anyhow::Result<Self> {
        Ok(Self {
            directory: std::path::absolute(directory)?,
            cache_directory: cache_directory.join("imports"),
            http: build_client(&ClientOptions::default())?,
            debian_mirror,
            on_progress,
        })
    }
}
