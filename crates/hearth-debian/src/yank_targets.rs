//! Finds the builds that apt shows under a version, and the advisories that yank them.
//!
//! A revision names a release that has the build, on every machine. A version without one comes from
//! a patch's changelog entry, which a correction may repeat.

use std::collections::{BTreeMap, BTreeSet};

use hearth_client::{Client, Recency};
use hearth_core::{
    BlobRef, ChannelName, OutputName, PackageName, Platform, YankScope, format_file_yank_version,
};
use hearth_transfer::{FetchError, Fetcher};
use hearth_verify::Query;

use crate::channel::fetch_stanza;
use crate::release::{PackageState, ReleaseReader};
use crate::version::{parse_version, split_revision, strip_revisions};

/// One output to yank.
#[derive(Debug)]
pub struct YankTarget {
    pub package: PackageName,
    pub recipe_version: String,
    /// `None` stands for every output.
    pub blob: Option<BlobRef>,
    /// The version of each advisory to publish.
    pub yank_versions: Vec<String>,
}

/// Builds with different patches have the requested version.
#[derive(Debug, thiserror::Error)]
#[error("several patches of {name} have the version {apt_version}: {}", .builds.join(", "))]
pub struct AmbiguousVersion {
    name: PackageName,
    apt_version: String,
    builds: Vec<String>,
}

/// Returns the files that apt shows as `apt_version` of the source or binary `name`. Unless
/// `allows_ambiguity`, it fails with [`AmbiguousVersion`] if a binary has several.
pub async fn list_yank_targets(
    client: &Client,
    channel: ChannelName,
    release_sequence: Option<u64>,
    name: &PackageName,
    apt_version: &str,
    allows_ambiguity: bool,
) -> anyhow::Result<Vec<YankTarget>> {
    let fetch_head = |release_sequence| {
        let query = Query {
            release_sequence,
            ..Query::new(channel.clone(), [])
        };
        client.fetch_graph_with_recency(query, Recency::RequireConfirmed)
    };
    let named_sequence = split_revision(apt_version).1.or(release_sequence);
    let head = fetch_head(named_sequence).await?;
    let reader = ReleaseReader {
        client,
        head: &head,
        sequence: head.release.sequence,
        platform: Platform::get_host(),
    };
    let mut packages = reader.fetch_all_packages().await?;
    packages.retain(|package| {
        package.recipe.name == *name
            || (package.recipe.list_output_names()).any(|output| output.as_str() == name.as_str())
    });
    let mut targets = Vec::new();
    for state in reader.fetch_states(packages).await? {
        let search = VersionSearch {
            reader: &reader,
            fetcher: client.create_output_fetcher(&head.charter).await,
            package: state.recipe.name.clone(),
            name,
            apt_version,
        };
        let mut states = Vec::new();
        for sequence in named_sequence.unwrap_or(1)..=fetch_head(None).await?.release.sequence {
            states.extend(search.fetch_state(sequence).await?);
        }
        let matches = match (split_revision(apt_version).1, named_sequence) {
            (Some(_), _) => search.match_revision(&state).await?,
            (None, Some(_)) => {
                search
                    .match_own_version(std::slice::from_ref(&state))
                    .await?
            }
            (None, None) => search.match_own_version(&states).await?,
        };
        let binary_count = BTreeSet::from_iter(matches.iter().map(|each| each.binary)).len();
        if binary_count < matches.len() && !allows_ambiguity {
            let builds = BTreeMap::from_iter(matches.iter().map(|Match { state, .. }| {
                (
                    state.sequence,
                    format!(
                        "{} {} of release {}",
                        state.recipe.name, state.recipe.version, state.sequence
                    ),
                )
            }));
            return Err(AmbiguousVersion {
                name: name.clone(),
                apt_version: apt_version.to_owned(),
                builds: builds.into_values().collect(),
            }
            .into());
        }
        targets.extend(create_targets(&matches, &states, name));
    }
    Ok(targets)
}

#[derive(Clone, Copy)]
struct Match<'a> {
    state: &'a PackageState,
    binary: &'a OutputName,
    blob: BlobRef,
}

/// A patched build is yanked with its patch. Its file is yanked too, so that no other patch brings it
/// back, unless `name` is a source of several files: a correction leaves some of those unchanged.
fn create_targets(
    matches: &[Match<'_>],
    states: &[PackageState],
    name: &PackageName,
) -> Vec<YankTarget> {
    let exists_without_patch = |each: &Match<'_>| {
        states.iter().any(|other| {
            other.binaries.get(each.binary) == Some(&Ok(each.blob))
                && YankScope::parse(&other.recipe.version)
                    != YankScope::parse(&each.state.recipe.version)
        })
    };
    let is_patch_irrelevant = matches.iter().all(exists_without_patch);
    let create_target = |Match { state, blob, .. }: &Match<'_>| {
        let (package, version) = (&state.recipe.name, &state.recipe.version);
        let mut yank_versions = Vec::from_iter(state.is_patched().then(|| version.clone()));
        if !state.is_patched()
            || package != name
            || state.binaries.len() == 1
            || is_patch_irrelevant
        {
            yank_versions.push(format_file_yank_version(version, *blob));
        }
        YankTarget {
            package: package.clone(),
            recipe_version: version.clone(),
            blob: Some(*blob),
            yank_versions,
        }
    };
    matches.iter().map(create_target).collect()
}

/// The search for `apt_version` of `name` among the builds of `package`.
struct VersionSearch<'a> {
    reader: &'a ReleaseReader<'a>,
    fetcher: Fetcher,
    package: PackageName,
    name: &'a PackageName,
    apt_version: &'a str,
}

impl VersionSearch<'_> {
    async fn fetch_state(&self, sequence: u64) -> anyhow::Result<Option<PackageState>> {
        let reader = ReleaseReader {
            sequence,
            platform: self.reader.platform.clone(),
            ..*self.reader
        };
        let packages = reader
            .fetch_existing_packages(std::slice::from_ref(&self.package))
            .await?;
        Ok(reader.fetch_states(packages).await?.pop())
    }

    /// Returns the accepted files of `state` that `name` selects.
    fn list_files<'a>(&self, state: &'a PackageState) -> Vec<Match<'a>> {
        (state.binaries.iter())
            .filter(|(binary, _)| {
                self.package == *self.name || binary.as_str() == self.name.as_str()
            })
            .filter_map(|(binary, blob)| {
                Some(Match {
                    state,
                    binary,
                    blob: *blob.as_ref().ok()?,
                })
            })
            .collect()
    }

    /// Returns those of `files`, which are of one release, that have a valid stanza, with its version.
    async fn fetch_built_versions<'a>(
        &self,
        files: Vec<Match<'a>>,
    ) -> anyhow::Result<Vec<(Match<'a>, String)>> {
        let (mut versions, mut all_stanzas) = (Vec::new(), None);
        for file in files {
            match fetch_stanza(
                &self.fetcher,
                file.state,
                file.binary,
                file.blob,
                &mut all_stanzas,
            )
            .await
            {
                Ok(stanza) => versions.push((file, stanza.get_value("Version").to_owned())),
                Err(error) if error.is::<FetchError>() => return Err(error),
                Err(_) => {}
            }
        }
        Ok(versions)
    }

    /// Returns the first build of each binary under each patch that gives it `apt_version`.
    async fn match_own_version<'a>(
        &self,
        states: &'a [PackageState],
    ) -> anyhow::Result<Vec<Match<'a>>> {
        let (mut matches, mut seen_versions, mut seen_blobs) =
            (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for state in states
            .iter()
            .filter(|state| !state.can_share_archive_version())
        {
            let mut files = self.list_files(state);
            files.retain(|file| {
                let is_new_blob = seen_blobs.insert(file.blob.id);
                seen_versions.insert((file.binary, &state.recipe.version)) && is_new_blob
            });
            let versions = self.fetch_built_versions(files).await?.into_iter();
            matches.extend(
                versions
                    .filter(|(_, version)| version == self.apt_version)
                    .map(|(file, _)| file),
            );
        }
        Ok(matches)
    }

    /// Returns the files of `state`, the release that the revision names, which can have `apt_version`.
    /// If that release changed some of them, it returns only those.
    async fn match_revision<'a>(&self, state: &'a PackageState) -> anyhow::Result<Vec<Match<'a>>> {
        struct Progress<'a> {
            file: Match<'a>,
            /// Whether this build has the base version, or an earlier one that a machine may have installed.
            has_base_version: bool,
            previous_blob: Option<BlobRef>,
        }
        let base_version = strip_revisions(self.apt_version);
        let versions = self
            .fetch_built_versions(self.list_files(state))
            .await?
            .into_iter();
        let mut files = BTreeMap::from_iter(
            (versions.filter(|(_, version)| parse_version(version) <= parse_version(base_version)))
                .map(|(file, version)| {
                    let progress = Progress {
                        file,
                        has_base_version: version == base_version,
                        previous_blob: None,
                    };
                    (file.binary.clone(), progress)
                }),
        );
        for sequence in (1..state.sequence).rev() {
            if (files.values()).all(|each| {
                each.has_base_version && (files.len() == 1 || each.previous_blob.is_some())
            }) {
                break;
            }
            let Some(earlier_state) = self.fetch_state(sequence).await? else {
                if files.values().all(|each| each.has_base_version) {
                    break;
                }
                continue;
            };
            let mut earlier_files = self.list_files(&earlier_state);
            earlier_files.retain(|earlier| {
                files.get_mut(earlier.binary).is_some_and(|each| {
                    each.previous_blob.get_or_insert(earlier.blob);
                    !each.has_base_version
                })
            });
            for (earlier, version) in self.fetch_built_versions(earlier_files).await? {
                (files.entry(earlier.binary.clone()))
                    .and_modify(|each| each.has_base_version = version == base_version);
            }
        }
        files.retain(|_, each| each.has_base_version);
        let is_changed = |each: &Progress<'_>| each.previous_blob != Some(each.file.blob);
        if files.values().any(is_changed) {
            files.retain(|_, each| is_changed(each));
        }
        Ok(files.into_values().map(|each| each.file).collect())
    }
}
