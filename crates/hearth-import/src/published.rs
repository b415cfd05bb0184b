//! A registry's archive, and the two packages that stand for it in a release.
//!
//! The package `REGISTRY.NAME.VERSION.DIGEST` rebuilds it from its source. The same name with
//! `.published` imports the registry's file, which the rebuild therefore never sees.

use anyhow::{Context, ensure};
use futures::StreamExt;
use hearth_core::PackageName;
use hearth_io::fs::{ignore_not_found, read_limited, write_atomic};
use hearth_io::{Download, HttpUrl};
use serde_json::{Value, json};
use sha2::{Digest, Sha256, Sha512};

use crate::archive::MAX_ARCHIVE_BYTES;
use crate::recipe_draft::RecipeDraft;
use crate::template::Template;
use crate::{ImportReport, ImportedPackage, Importer, npm, pypi};

pub(crate) const PUBLISHED_SUFFIX: &str = ".published";
/// With the digest and the suffix, a name stays within [`hearth_core::MAX_NAME_LENGTH`].
const MAX_READABLE_NAME_LENGTH: usize = 100;
/// The number of archives that are downloaded and held in memory at once.
pub(crate) const MAX_CONCURRENT_ARCHIVES: usize = 8;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Registry {
    Pypi,
    Npm,
}

impl Registry {
    pub(crate) fn as_str(self) -> &'static str {
        match self {
            Self::Pypi => "pypi",
            Self::Npm => "npm",
        }
    }

    pub(crate) fn get_rebuild_template(self) -> &'static Template {
        match self {
            Self::Pypi => &pypi::REBUILD_TEMPLATE,
            Self::Npm => &npm::REBUILD_TEMPLATE,
        }
    }

    /// Returns the start of a package name. `text` has the project's name, and may have its version.
    pub(crate) fn format_name_prefix(self, text: &str) -> String {
        let convert = |character: char| match character {
            _ if character.is_ascii_alphanumeric() || "._+-".contains(character) => character,
            _ => '.',
        };
        let text = format!("{}.{}", self.as_str(), text.trim_start_matches('@'));
        text.chars()
            .map(convert)
            .take(MAX_READABLE_NAME_LENGTH)
            .collect()
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ArchiveDigest {
    Sha256([u8; 32]),
    Sha512([u8; 64]),
}

impl ArchiveDigest {
    pub(crate) fn to_hex(self) -> String {
        match self {
            Self::Sha256(bytes) => hex::encode(bytes),
            Self::Sha512(bytes) => hex::encode(bytes),
        }
    }

    pub(crate) fn matches(self, contents: &[u8]) -> bool {
        match self {
            Self::Sha256(bytes) => Sha256::digest(contents)[..] == bytes,
            Self::Sha512(bytes) => Sha512::digest(contents)[..] == bytes,
        }
    }
}

/// A wheel or an npm tarball, as a lock file names it.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PublishedArchive {
    pub registry: Registry,
    pub name: String,
    pub version: String,
    pub file_name: String,
    pub digest: ArchiveDigest,
    pub url: Option<HttpUrl>,
}

impl PublishedArchive {
    /// The digest tells apart the files of one version, and the names that have one readable form.
    pub(crate) fn compute_package_name(&self) -> PackageName {
        let prefix = self
            .registry
            .format_name_prefix(&format!("{}.{}", self.name, self.version));
        let name = format!("{prefix}.{:.16}", self.digest.to_hex());
        name.parse()
            .expect("the prefix is short and has only valid characters")
    }

    pub(crate) fn create_draft(&self, importer: &Importer) -> anyhow::Result<RecipeDraft> {
        RecipeDraft::create(
            importer,
            self.registry.as_str(),
            self.compute_package_name(),
            &self.file_name,
        )
    }

    /// Writes both packages. `draft` has the sources of the rebuild, and `contents` are the published bytes.
    pub(crate) fn commit_rebuild(
        &self,
        draft: RecipeDraft,
        environment: Value,
        contents: &[u8],
    ) -> anyhow::Result<ImportedPackage> {
        write_atomic(
            &draft.get_source_path("published").join(&self.file_name),
            contents,
        )?;
        let template = self.registry.get_rebuild_template().name;
        let packages = [
            json!({
                "name": draft.name,
                "version": self.version,
                "description": format!("{}, rebuilt from its source", self.file_name),
                "command": {"template": template, "environment": environment, "sources": draft.sources},
            }),
            json!({
                "name": format!("{}{PUBLISHED_SUFFIX}", draft.name),
                "version": self.version,
                "description": format!("{}, as published", self.file_name),
                "import": draft.describe_public_source("published"),
            }),
        ];
        draft.commit(&self.version, &packages)
    }
}

impl Importer<'_> {
    /// Returns the file with `digest` from the download cache, or else from `url`.
    pub(crate) async fn download_archive(
        &self,
        url: Option<&HttpUrl>,
        digest: ArchiveDigest,
    ) -> anyhow::Result<Vec<u8>> {
        let path = self.cache_directory.join(digest.to_hex());
        let cached = ignore_not_found(read_limited(&path, MAX_ARCHIVE_BYTES))?;
        if let Some(contents) = cached.filter(|contents| digest.matches(contents)) {
            return Ok(contents);
        }
        let url = url.context("the file has no HTTP or HTTPS URL")?;
        let download = Download::new(&self.http, url).read_to_end(MAX_ARCHIVE_BYTES as usize);
        let contents = download
            .await
            .with_context(|| format!("cannot download {url}"))?;
        ensure!(
            digest.matches(&contents),
            "{url} does not have the locked hash {}",
            digest.to_hex()
        );
        write_atomic(&path, &contents)?;
        Ok(contents)
    }

    /// Runs the imports `jobs`, each with the label of its lock entry, and adds their results to `report`.
    pub(crate) async fn run_imports(
        &self,
        jobs: Vec<(
            String,
            impl Future<Output = anyhow::Result<ImportedPackage>>,
        )>,
        report: &mut ImportReport,
    ) {
        let job_count = jobs.len();
        let mut results = futures::stream::iter(jobs)
            .map(async |(label, job)| (label, job.await))
            .buffer_unordered(MAX_CONCURRENT_ARCHIVES)
            .enumerate();
        while let Some((index, (label, result))) = results.next().await {
            (self.on_progress)(format!("{} of {job_count}: {label}", index + 1));
            match result {
                Ok(package) => report.packages.push(package),
                Err(error) => drop(report.failed.insert(label, format!("{error:#}"))),
            }
        }
        report
            .packages
            .sort_by(|left, right| left.name.cmp(&right.name));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_name_and_version_gives_a_valid_package_name() {
        let compute_name = |name: &str, version: &str| {
            let archive = PublishedArchive {
                registry: Registry::Npm,
                name: name.to_owned(),
                version: version.to_owned(),
                file_name: String::new(),
                digest: ArchiveDigest::Sha256([0xab; 32]),
                url: None,
            };
            archive.compute_package_name().to_string()
        };
        assert_eq!(
            compute_name("@types/node", "1!2"),
            "npm.types.node.1.2.abababababababab"
        );
        let longest_name = compute_name(&"é".repeat(300), "1") + PUBLISHED_SUFFIX;
        assert!(longest_name.parse::<PackageName>().is_ok());
    }
}
