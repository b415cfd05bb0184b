//! Finds the builds that apt shows under a version, and the advisories that yank them.
//!
//! A revision names a release that has the build, on every machine. Earlier methods showed a patch's
//! own version without one, which a correction may repeat. See [`crate::own_version`].

use std::collections::{BTreeMap, BTreeSet};

use hearth_client::{Client, Recency};
use hearth_core::{
    BlobId, BlobRef, ChannelName, OutputName, PackageName, Platform, YankScope,
    format_combination_yank_version, format_file_yank_version,
};
use hearth_transfer::{FetchError, Fetcher};
use hearth_verify::Query;

use crate::channel::fetch_stanza;
use crate::release::{PackageState, ReleaseReader};
use crate::version::{parse_version, split_revision, strip_recipe_suffixes, strip_revisions};

/// One output to yank.
#[derive(Debug)]
pub struct YankTarget {
    pub package: PackageName,
    pub recipe_version: String,
    /// `None` stands for every output.
    pub blob: Option<BlobRef>,
    /// The outputs of its build.
    pub blob_ids: Vec<BlobId>,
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

/// A source has binaries whose files are not known, and no patch by which to yank them.
#[derive(Debug, thiserror::Error)]
#[error("a yank of this version would miss these binaries of {package} {recipe_version}, which have no accepted file: {}", .names.join(", "))]
pub struct UnacceptedBinaries {
    package: PackageName,
    recipe_version: String,
    names: Vec<String>,
}

impl AmbiguousVersion {
    fn new<'a>(
        name: &PackageName,
        apt_version: &str,
        matches: impl Iterator<Item = &'a Match<'a>>,
    ) -> Self {
        let builds = BTreeMap::from_iter(matches.map(|each| {
            let PackageState {
                sequence, recipe, ..
            } = each.state;
            (
                sequence,
                format!("{} {} of release {sequence}", recipe.name, recipe.version),
            )
        }));
        Self {
            name: name.clone(),
            apt_version: apt_version.to_owned(),
            builds: builds.into_values().collect(),
        }
    }
}

/// Returns the files that apt shows as `apt_version` of the source or binary `name`. It fails with
/// [`AmbiguousVersion`] if a binary has it under several patches. If `is_undo`, only yanked patches
/// match, and that of the release which the revision names has precedence.
pub async fn list_yank_targets(
    client: &Client,
    channel: ChannelName,
    release_sequence: Option<u64>,
    name: &PackageName,
    apt_version: &str,
    is_undo: bool,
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
        is_log_silent: &Default::default(),
    };
    let mut packages = reader.fetch_all_packages().await?;
    packages.retain(|package| {
        package.recipe.name == *name
            || package
                .recipe
                .list_output_names()
                .any(|output| output.as_str() == name.as_str())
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
        let latest_head = fetch_head(None).await?;
        for sequence in named_sequence.unwrap_or(1)..=latest_head.release.sequence {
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
        let is_yanked = |Match { state, .. }: &Match<'_>| {
            latest_head.advisories.values().any(|yank| {
                yank.package == state.recipe.name
                    && YankScope::parse(&yank.version) == YankScope::parse(&state.recipe.version)
            })
        };
        let is_file_yanked = |Match { state, blob, .. }: &Match<'_>| {
            latest_head
                .advisories
                .values()
                .any(|yank| yank.covers_output(&state.recipe.name, "", Some(*blob), &[]))
        };
        let mut candidates = select_patches(&matches, &states, release_sequence);
        if is_undo {
            let named = select_patches(&matches, &states, release_sequence.or(named_sequence));
            candidates.retain(is_yanked);
            if candidates.is_empty() {
                targets.extend(create_targets(&named, &states, name));
            } else if named_sequence.is_some()
                && named
                    .iter()
                    .any(|each| is_yanked(each) || is_file_yanked(each))
            {
                candidates = named;
            } else if named_sequence.is_some() {
                // A later patch may have been yanked for another of its files.
                return Err(AmbiguousVersion::new(
                    name,
                    apt_version,
                    named.iter().chain(&candidates),
                )
                .into());
            }
        }
        let binary_count = BTreeSet::from_iter(candidates.iter().map(|each| each.binary)).len();
        if binary_count < candidates.len() {
            return Err(AmbiguousVersion::new(name, apt_version, candidates.iter()).into());
        }
        // A waiver installs a disputed binary, and a pending one may still be accepted.
        for Match { state, .. } in candidates
            .iter()
            .filter(|each| !is_undo && !each.state.is_patched())
        {
            let refused = state.binaries.iter().filter(|(_, blob)| blob.is_err());
            let names = Vec::from_iter(refused.map(|(name, _)| name.to_string()));
            if state.recipe.name == *name && !names.is_empty() {
                return Err(UnacceptedBinaries {
                    package: name.clone(),
                    recipe_version: state.recipe.version.clone(),
                    names,
                }
                .into());
            }
        }
        let mut new_targets = create_targets(&candidates, &states, name);
        // `--undo` withdraws the combinations together with their patch.
        for (target, file) in new_targets.iter_mut().zip(&candidates).filter(|_| !is_undo) {
            if target.yank_versions == [&*target.recipe_version] {
                target
                    .yank_versions
                    .extend(search.list_combination_yanks(file).await?);
            }
        }
        targets.extend(new_targets);
    }
    Ok(targets)
}

#[derive(Clone, Copy)]
struct Match<'a> {
    state: &'a PackageState,
    binary: &'a OutputName,
    blob: BlobRef,
    /// Whether the binary depends on a sibling. It is set when the stanza is read.
    uses_sibling: bool,
}

/// Returns one match for each binary and patch. A later patch that leaves a file unchanged shows it
/// under the same version, so it matches too, unless the file was first built without a patch.
fn select_patches<'a>(
    matches: &[Match<'a>],
    states: &'a [PackageState],
    release_sequence: Option<u64>,
) -> Vec<Match<'a>> {
    let mut selected = Vec::new();
    let mut seen_patches = BTreeSet::new();
    for file in matches {
        for state in states {
            let is_selected = match release_sequence {
                Some(sequence) => state.sequence == sequence,
                None if file.state.is_patched() => {
                    state.is_patched() && state.sequence >= file.state.sequence
                }
                None => state.sequence == file.state.sequence,
            };
            if is_selected
                && state.binaries.get(file.binary) == Some(&Ok(file.blob))
                && seen_patches.insert((file.binary, YankScope::parse(&state.recipe.version)))
            {
                selected.push(Match { state, ..*file });
            }
        }
    }
    selected
}

/// A patched build is yanked with its patch. Its file is yanked too, so that no other patch brings it
/// back, unless a correction may leave it unchanged: if `name` is a source of several files, or a
/// binary that depends on a sibling. [`VersionSearch::list_combination_yanks`] covers those.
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
                && (!other.is_patched() || other.binaries == each.state.binaries)
        })
    };
    let is_patch_irrelevant = matches.iter().all(exists_without_patch);
    let create_target = |file: &Match<'_>| {
        let Match { state, blob, .. } = file;
        let package = &state.recipe.name;
        let version = &state.recipe.version;
        let mut yank_versions = Vec::from_iter(state.is_patched().then(|| version.clone()));
        let may_be_in_correction = file.uses_sibling || package == name && state.binaries.len() > 1;
        if !state.is_patched() || !may_be_in_correction || is_patch_irrelevant {
            yank_versions.push(format_file_yank_version(version, *blob));
        }
        YankTarget {
            package: package.clone(),
            recipe_version: version.clone(),
            blob: Some(*blob),
            blob_ids: state.blob_ids.clone(),
            yank_versions,
        }
    };
    matches.iter().map(create_target).collect()
}

/// Returns the advisories that cover `file` beside the `siblings` of each of `states` that has it.
fn format_sibling_yanks<'a>(
    file: &Match<'_>,
    siblings: &BTreeSet<&OutputName>,
    states: impl Iterator<Item = &'a PackageState>,
) -> BTreeSet<String> {
    let states = states.filter(|state| state.binaries.get(file.binary) == Some(&Ok(file.blob)));
    let format_yank = |state: &PackageState| {
        let blobs = siblings
            .iter()
            .map(|name| state.binaries.get(*name)?.clone().ok());
        match blobs
            .collect::<Option<Vec<_>>>()
            .filter(|blobs| !blobs.is_empty())
        {
            Some(blobs) => Some(format_combination_yank_version(
                &file.state.recipe.version,
                Some(file.blob),
                &blobs,
            )),
            // A combination without the unaccepted sibling would cover its correction.
            None => state.is_patched().then(|| state.recipe.version.clone()),
        }
    };
    states.filter_map(format_yank).collect()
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

    /// Returns the advisories that cover `file` under any patch until a sibling corrects it. No earlier
    /// release is a correction. For a source, they cover each build whose files are all identical.
    async fn list_combination_yanks(&self, file: &Match<'_>) -> anyhow::Result<BTreeSet<String>> {
        let state = file.state;
        if self.package == *self.name {
            // `out` has the digest of every binary.
            let format_yank =
                |blob| format_combination_yank_version(&state.recipe.version, None, &[blob]);
            return Ok(state.stanza_blob.into_iter().map(format_yank).collect());
        }
        let mut siblings = BTreeSet::new();
        let mut pending = vec![file.binary];
        let mut all_stanzas = None;
        while let Some(name) = pending.pop() {
            if let Ok(blob) = state.binaries[name] {
                let stanza = fetch_stanza(&self.fetcher, state, name, blob, &mut all_stanzas).await;
                match stanza {
                    Ok(stanza) => pending.extend(state.binaries.keys().filter(|each| {
                        *each != file.binary
                            && stanza.depends_on(each.as_str())
                            && siblings.insert(*each)
                    })),
                    Err(error) if error.is::<FetchError>() => return Err(error),
                    Err(_) => {}
                }
            }
        }
        let mut earlier_states = Vec::new();
        for sequence in 1..state.sequence {
            earlier_states.extend(self.fetch_state(sequence).await?);
        }
        Ok(format_sibling_yanks(
            file,
            &siblings,
            earlier_states.iter().chain([state]),
        ))
    }

    /// Returns the accepted files of `state` that `name` selects.
    fn list_files<'a>(&self, state: &'a PackageState) -> Vec<Match<'a>> {
        state
            .binaries
            .iter()
            .filter(|(binary, _)| {
                self.package == *self.name || binary.as_str() == self.name.as_str()
            })
            .filter_map(|(binary, blob)| {
                Some(Match {
                    state,
                    binary,
                    blob: *blob.as_ref().ok()?,
                    uses_sibling: false,
                })
            })
            .collect()
    }

    /// Returns those of `files`, which are of one release, that have a valid stanza, with its base
    /// version, or with the patch's own if that is the requested one.
    async fn fetch_built_versions<'a>(
        &self,
        files: Vec<Match<'a>>,
    ) -> anyhow::Result<Vec<(Match<'a>, String)>> {
        let mut versions = Vec::new();
        let mut all_stanzas = None;
        for mut file in files {
            match fetch_stanza(
                &self.fetcher,
                file.state,
                file.binary,
                file.blob,
                &mut all_stanzas,
            )
            .await
            {
                Ok(stanza) => {
                    file.uses_sibling = file
                        .state
                        .binaries
                        .keys()
                        .any(|name| stanza.depends_on(name.as_str()));
                    let base_version = file.state.find_base_version(&stanza);
                    let version = base_version
                        .filter(|_| !self.apt_version.starts_with(stanza.get_value("Version")))
                        .unwrap_or_else(|| stanza.get_value("Version").to_owned());
                    versions.push((file, version));
                }
                Err(error) if error.is::<FetchError>() => return Err(error),
                Err(_) => {}
            }
        }
        Ok(versions)
    }

    /// Returns the first build of each binary in each recipe version that gives it `apt_version`.
    async fn match_own_version<'a>(
        &self,
        states: &'a [PackageState],
    ) -> anyhow::Result<Vec<Match<'a>>> {
        let mut matches = Vec::new();
        let mut seen_versions = BTreeSet::new();
        for state in states.iter().filter(|state| state.has_own_version()) {
            let mut files = self.list_files(state);
            files.retain(|file| seen_versions.insert((file.binary, &state.recipe.version)));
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
            /// Whether the base version may be that of the archive's rebuild for another architecture.
            may_follow_rebuild: bool,
            previous_blob: Option<BlobRef>,
        }
        let base_version = strip_revisions(self.apt_version);
        let versions = self
            .fetch_built_versions(self.list_files(state))
            .await?
            .into_iter();
        let mut files = BTreeMap::from_iter(
            versions
                .filter(|(_, version)| parse_version(version) <= parse_version(base_version))
                .map(|(file, version)| {
                    let progress = Progress {
                        file,
                        has_base_version: version == base_version,
                        may_follow_rebuild: parse_version(strip_recipe_suffixes(base_version))
                            <= parse_version(&version),
                        previous_blob: None,
                    };
                    (file.binary.clone(), progress)
                }),
        );
        for sequence in (1..state.sequence).rev() {
            if files.values().all(|each| {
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
                files
                    .entry(earlier.binary.clone())
                    .and_modify(|each| each.has_base_version = version == base_version);
            }
        }
        if files.values().any(|each| each.has_base_version) {
            files.retain(|_, each| each.has_base_version)
        } else {
            files.retain(|_, each| each.may_follow_rebuild)
        }
        let is_changed = |each: &Progress<'_>| each.previous_blob != Some(each.file.blob);
        if files.values().any(is_changed) {
            files.retain(|_, each| is_changed(each));
        }
        Ok(files.into_values().map(|each| each.file).collect())
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::{CommandJob, Job, Recipe, SandboxProfile, format_patch_suffix};

    use super::*;

    /// `tool` has the same file in every release. A `patch` is the digit of its digest, or empty.
    fn create_states(patches: &[&str]) -> Vec<PackageState> {
        let create_state = |(patch, sequence): (&&str, u64)| {
            let mut version = "1".to_owned();
            let mut sources = BTreeMap::new();
            if !patch.is_empty() {
                version += &format_patch_suffix(&patch.repeat(8));
                sources.insert("patch".parse().unwrap(), BlobRef::from_nar(b""));
            }
            let job = Job::Command(CommandJob {
                script: String::new(),
                environment: BTreeMap::new(),
                sources,
                root: "root".parse().unwrap(),
                root_scripts: Vec::new(),
                profile: SandboxProfile::default(),
            });
            let binaries = [("tool", "constant"), ("lib", *patch)].map(|(name, content)| {
                (
                    name.parse().unwrap(),
                    Ok(BlobRef::from_nar(content.as_bytes())),
                )
            });
            PackageState {
                signer: hearth_core::PublicKey([0; 32]),
                sequence,
                recipe: Recipe::new("demo".parse().unwrap(), &*version, job).into(),
                stanza_blob: None,
                waived_names: Vec::new(),
                blob_ids: Vec::from_iter(
                    binaries
                        .iter()
                        .flat_map(|(_, blob)| blob)
                        .map(|blob| blob.id),
                ),
                binaries: binaries.into(),
            }
        };
        patches.iter().zip(1..).map(create_state).collect()
    }

    fn create_tool_match(state: &PackageState, uses_sibling: bool) -> Match<'_> {
        let (binary, blob) = state.binaries.last_key_value().unwrap();
        Match {
            state,
            binary,
            blob: *blob.as_ref().unwrap(),
            uses_sibling,
        }
    }

    /// The model: the yank covers `tool` exactly beside each `lib` that it had up to the yanked release.
    #[test]
    fn only_a_new_sibling_corrects_a_yanked_binary() {
        use rand::{RngExt, SeedableRng};
        for seed in 0..200 {
            let mut random = rand::rngs::StdRng::seed_from_u64(seed);
            let patches = [(); 6].map(|()| ["a", "b", "c", "d"][random.random_range(0..4)]);
            let states = create_states(&patches);
            let index = random.random_range(0..patches.len());
            let file = create_tool_match(&states[index], true);
            let library = "lib".parse().unwrap();
            let yanks = format_sibling_yanks(&file, &[&library].into(), states[..=index].iter());
            for (state, patch) in states.iter().zip(patches) {
                for (name, blob) in &state.binaries {
                    let is_covered = yanks.iter().any(|yank| {
                        hearth_core::is_covered_by_yank(
                            yank,
                            "2",
                            blob.clone().ok(),
                            &state.blob_ids,
                        )
                    });
                    let expected = name == file.binary && patches[..=index].contains(&patch);
                    assert_eq!(is_covered, expected, "seed {seed}, {name} beside {patch}");
                }
            }
        }
    }

    #[test]
    fn later_patch_with_an_unchanged_file_has_its_version_too() {
        for (patches, release_sequence, expected) in [
            (["a", "a", "b"], None, &[1, 3][..]),
            (["a", "a", "b"], Some(3), &[3]),
            (["a", "", "a"], None, &[1]),
            (["", "a", "b"], None, &[1]),
            (["", "a", "b"], Some(2), &[2]),
        ] {
            let states = create_states(&patches);
            let matches = [create_tool_match(&states[0], false)];
            let matches = select_patches(&matches, &states, release_sequence);
            let sequences = Vec::from_iter(matches.iter().map(|each| each.state.sequence));
            assert_eq!(sequences, expected, "{patches:?} {release_sequence:?}");
        }
    }

    #[test]
    fn file_is_not_yanked_if_a_sibling_may_correct_it() {
        for (patches, uses_sibling, is_file_yanked) in [
            (["a", "a"], true, false),
            (["a", "b"], true, false),
            (["a", ""], true, true),
            (["a", "b"], false, true),
        ] {
            let states = create_states(&patches);
            let file = create_tool_match(&states[0], uses_sibling);
            let version = &states[0].recipe.version;
            let mut expected = vec![version.clone()];
            expected.extend(is_file_yanked.then(|| format_file_yank_version(version, file.blob)));
            let targets = create_targets(&[file], &states, &"tool".parse().unwrap());
            assert_eq!(
                targets[0].yank_versions, expected,
                "{patches:?} {uses_sibling}"
            );
        }
    }
}
