//! Says for each entry of a lock file whether witnesses rebuilt its published archives from source.

mod compare;
mod recipe;
pub(crate) mod release;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use futures::{StreamExt, TryStreamExt};
use hearth_io::{Diagnostic, TomlFile};
use serde::Serialize;

pub use self::compare::{Finding, Verdict};
use self::release::{LockedArchive, MAX_QUERY_ARCHIVE_COUNT, ReleaseReader};
use crate::published::{ArchiveDigest, MAX_CONCURRENT_ARCHIVES, PublishedArchive, Registry};
use crate::{npm, pypi};

/// An archive that an installer may choose, with the digest of its sdist, or else why it has no rebuild.
type Candidate = Result<(PublishedArchive, Option<ArchiveDigest>), String>;

/// A `uv.lock`, `pylock.toml` or `package-lock.json`, without the project's own directories.
#[derive(Debug, PartialEq)]
pub struct LockFile {
    registry: Registry,
    /// By name and version.
    entries: BTreeMap<(String, String), BTreeSet<Candidate>>,
}

#[derive(Debug, Serialize)]
pub struct EntryReport {
    pub name: String,
    pub version: String,
    /// The worst among the entry's archives, because the installer chooses one.
    #[serde(flatten)]
    pub finding: Finding,
    pub archive_count: usize,
    /// The archives that are identical or equivalent.
    pub verified_files: Vec<String>,
}

impl LockFile {
    pub fn read(path: &Path) -> Result<Self, Diagnostic> {
        Self::parse(&TomlFile::read(path)?)
    }

    /// The contents decide the format, because a copy can have any name.
    pub fn parse(file: &TomlFile) -> Result<Self, Diagnostic> {
        let mut entries = BTreeMap::<_, BTreeSet<_>>::new();
        if file.text.trim_start().starts_with('{') {
            for entry in npm::lock::parse_lock_file(file)?.entries {
                let candidate = entry.archive.map_err(str::to_owned).map(|archive| {
                    (
                        PublishedArchive {
                            url: None,
                            ..archive
                        },
                        None,
                    )
                });
                let candidates = entries.entry((entry.name, entry.version)).or_default();
                candidates.insert(candidate);
                if entry.has_shrinkwrap {
                    candidates.insert(Err(
                        "its npm-shrinkwrap.json selects further packages".to_owned()
                    ));
                }
            }
            for ambiguity in npm::ambiguities::list_ambiguities(file)? {
                let candidates = entries
                    .entry((ambiguity.name, ambiguity.version))
                    .or_default();
                candidates.insert(Err(ambiguity.reason));
            }
            return Ok(Self {
                registry: Registry::Npm,
                entries,
            });
        }
        for entry in pypi::lock::parse_lock(file)? {
            let candidates = entries
                .entry((entry.name.clone(), entry.version.clone()))
                .or_default();
            candidates.extend(entry.find_ambiguity().map(Err));
            match entry.find_sdist() {
                Ok((_, sdist)) => candidates.extend(entry.wheels.iter().map(|wheel| {
                    Ok((
                        entry
                            .describe_wheel(wheel)
                            .ok_or("a wheel has no SHA-256")?,
                        Some(sdist),
                    ))
                })),
                Err(reason) => drop(candidates.insert(Err(reason.to_owned()))),
            }
        }
        Ok(Self {
            registry: Registry::Pypi,
            entries,
        })
    }

    /// Returns a report for each entry, in the order of their names.
    pub async fn verify_entries(
        &self,
        reader: &ReleaseReader<'_>,
    ) -> anyhow::Result<Vec<EntryReport>> {
        let candidates = self.entries.values().flatten().flatten();
        let names = candidates
            .clone()
            .map(|(archive, _)| archive.compute_package_name());
        let rebuilds = reader
            .select_rebuilds(self.registry, names.collect())
            .await?;
        let released = Vec::from_iter(
            candidates.filter(|(archive, _)| rebuilds.contains(&archive.compute_package_name())),
        );
        let mut findings = BTreeMap::new();
        for chunk in released.chunks(MAX_QUERY_ARCHIVE_COUNT) {
            let names = Vec::from_iter(
                chunk
                    .iter()
                    .map(|(archive, _)| archive.compute_package_name()),
            );
            let graph = &reader.fetch_graph(&names).await?;
            let results = futures::stream::iter(chunk.iter().zip(&names))
                .map(async |(&candidate, name)| {
                    let locked = LockedArchive {
                        archive: &candidate.0,
                        sdist: candidate.1,
                    };
                    anyhow::Ok((
                        candidate,
                        reader
                            .judge_rebuild(graph, self.registry, name, Some(locked))
                            .await?
                            .0,
                    ))
                })
                .buffer_unordered(MAX_CONCURRENT_ARCHIVES);
            findings.extend(results.try_collect::<Vec<_>>().await?);
        }
        let create_report =
            |((name, version), candidates): (&(String, String), &BTreeSet<Candidate>)| {
                let judged = Vec::from_iter(
                    candidates
                        .iter()
                        .flatten()
                        .filter_map(|candidate| Some((&candidate.0, findings.get(candidate)?))),
                );
                let verified = judged
                    .iter()
                    .filter(|(_, finding)| finding.verdict <= Verdict::Equivalent);
                let missing_reason = match (
                    candidates
                        .iter()
                        .find_map(|candidate| candidate.as_ref().err()),
                    judged.len(),
                ) {
                    (Some(reason), _) => Some(reason.clone()),
                    (None, 0) => Some("the release has no rebuild of it".to_owned()),
                    (None, count) if count < candidates.len() => Some(format!(
                        "the release rebuilds only {count} of its {} archives",
                        candidates.len()
                    )),
                    (None, _) => None,
                };
                let missing =
                    missing_reason.map(|reason| Finding::with_reason(Verdict::NotCovered, reason));
                let all_findings = missing
                    .into_iter()
                    .chain(judged.iter().map(|&(_, finding)| finding.clone()));
                EntryReport {
                    name: name.clone(),
                    version: version.clone(),
                    finding: all_findings
                        .max_by_key(|finding| finding.verdict)
                        .expect("each archive is judged or missing"),
                    archive_count: candidates.iter().flatten().count(),
                    verified_files: verified
                        .map(|(archive, _)| archive.file_name.clone())
                        .collect(),
                }
            };
        Ok(self.entries.iter().map(create_report).collect())
    }
}

#[cfg(test)]
mod tests;
