//! The `.deb` files that a channel offers: the newest build of each that a client's policy accepts.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use anyhow::Context;
use futures::{StreamExt, TryStreamExt};
use hearth_client::{Client, Recency};
use hearth_core::{BlobId, BlobRef, ChannelName, OutputName, OutputRef, PackageName, Platform};
use hearth_transfer::{Failure, FetchError, Fetcher};
use hearth_verify::{Query, VerifiedGraph};
use tokio::time::{Instant, timeout_at};

use crate::build_history::{BinaryHistory, Build, ChannelHistory, Offer, PackageHistory};
use crate::control::Control;
use crate::dependents::{list_unsatisfied_builds, mark_replacers};
use crate::dropped_builds::fetch_dropped_builds;
use crate::extract::fetch_output_file;
use crate::index::split_stanzas;
use crate::installed::InstalledBinaries;
use crate::release::{PackageState, ReleaseReader};
use crate::siblings::{Candidate, Candidates, remove_conflicting_builds};
use crate::version::strip_recipe_suffixes;

const MAX_CONCURRENT_FETCHES: usize = 32;
/// The limit of the file `Packages` in an output.
const MAX_STANZA_FILE_BYTES: u64 = 16 << 20;
/// How many releases are searched for the earlier builds of a package, besides those in the history.
/// The search for an installable build has no limit.
const MAX_SEARCH_DEPTH: usize = 64;
/// With many packages to search for, the depth shrinks to this many lookups in all.
const MAX_LOOKUP_COUNT: usize = 16_384;
const MIN_SEARCH_DEPTH: usize = 2;
/// How long a package waits for the stanzas of its obsolete builds, which mirrors may have evicted.
const OBSOLETE_STANZA_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Binary {
    pub output: OutputRef,
    /// Why the build of the index's own release may not be installed.
    pub refusal: Option<String>,
    /// The newest installable build that agrees with its siblings, as apt is to see it.
    pub build: Option<Build>,
}

/// Every binary of one release.
pub struct ChannelIndex {
    /// The release, without any package.
    pub head: VerifiedGraph,
    pub(crate) binaries: Vec<Binary>,
}

impl ChannelIndex {
    /// Reads one release, without the builds of earlier ones. The default is the latest.
    pub async fn fetch(
        client: &Client,
        channel: ChannelName,
        release_sequence: Option<u64>,
    ) -> anyhow::Result<Self> {
        Self::fetch_with_history(
            client,
            channel,
            release_sequence,
            &InstalledBinaries::default(),
            None,
        )
        .await
    }

    /// With a `history`, it also reads the releases since that, and records their builds in it.
    pub(crate) async fn fetch_with_history(
        client: &Client,
        channel: ChannelName,
        release_sequence: Option<u64>,
        installed: &InstalledBinaries,
        history: Option<&mut ChannelHistory>,
    ) -> anyhow::Result<Self> {
        let query = Query {
            release_sequence,
            ..Query::new(channel, [])
        };
        let head = client
            .fetch_graph_with_recency(query, Recency::RequireConfirmed)
            .await?;
        let reader = ReleaseReader {
            client,
            head: &head,
            sequence: head.release.sequence,
            platform: Platform::get_host(),
            is_log_silent: &Default::default(),
        };
        let packages = reader.fetch_all_packages().await?;
        let reads_earlier_releases = history.is_some();
        let mut empty_history = ChannelHistory::new();
        let history = history.unwrap_or(&mut empty_history);
        let mut searches = BTreeMap::new();
        for state in reader.fetch_states(packages).await? {
            let name = state.recipe.name.clone();
            let history = history.remove(&name).unwrap_or_default();
            searches.insert(
                name,
                PackageSearch {
                    head: &head,
                    installed,
                    last_sequence: state.sequence,
                    states: vec![state],
                    unsatisfied_builds: HashMap::new(),
                    history,
                },
            );
        }
        let fetcher = client.create_output_fetcher(&head.charter).await;
        let mut binaries = loop {
            if reads_earlier_releases {
                let reader = ReleaseReader {
                    platform: reader.platform.clone(),
                    ..reader
                };
                read_earlier_releases(reader, &mut searches).await?;
            }
            let binaries = futures::stream::iter(
                searches
                    .values_mut()
                    .map(|search| search.fetch_binaries(&fetcher)),
            )
            .buffered(MAX_CONCURRENT_FETCHES)
            .try_concat()
            .await?;
            let builds = list_unsatisfied_builds(&binaries, |package| {
                let states = &searches[package].states;
                states
                    .iter()
                    .any(PackageState::has_own_version)
                    .then(|| &*states[0].recipe.version)
            });
            if builds.is_empty() || !reads_earlier_releases {
                break binaries;
            }
            for (package, blob_id, cause) in builds {
                let search = searches
                    .get_mut(&package)
                    .expect("each binary is from a search");
                search.unsatisfied_builds.insert(blob_id, cause);
            }
        };
        history.extend(
            searches
                .into_iter()
                .map(|(name, search)| (name, search.history)),
        );
        binaries.extend(fetch_dropped_builds(&reader, &binaries, installed, history).await?);
        mark_replacers(&mut binaries, history, &installed.controls);
        Ok(Self { head, binaries })
    }
}

/// Adds states to each of `searches`, from the release before that of `reader` backward.
async fn read_earlier_releases(
    mut reader: ReleaseReader<'_>,
    searches: &mut BTreeMap<PackageName, PackageSearch<'_>>,
) -> anyhow::Result<()> {
    let mut open_names = Vec::from_iter(
        searches
            .iter()
            .filter(|(_, search)| !search.is_complete())
            .map(|(name, _)| name.clone()),
    );
    let depth =
        (MAX_LOOKUP_COUNT / open_names.len().max(1)).clamp(MIN_SEARCH_DEPTH, MAX_SEARCH_DEPTH);
    let min_sequence = reader.sequence.saturating_sub(depth as u64).max(1);
    loop {
        let find_next_sequence =
            |name: &PackageName| searches[name].find_next_sequence(min_sequence);
        let Some(sequence) = open_names.iter().filter_map(find_next_sequence).max() else {
            return Ok(());
        };
        let names = Vec::from_iter(
            open_names
                .iter()
                .filter(|name| find_next_sequence(name) == Some(sequence))
                .cloned(),
        );
        reader.sequence = sequence;
        for name in &names {
            searches
                .entry(name.clone())
                .and_modify(|search| search.last_sequence = sequence);
        }
        let packages = reader.fetch_existing_packages(&names).await?;
        for state in reader.fetch_states(packages).await? {
            searches
                .get_mut(&state.recipe.name)
                .context("a release has an unrequested package")?
                .states
                .push(state);
        }
        open_names.retain(|name| !searches[name].is_complete());
    }
}

/// The search for the builds of one package.
struct PackageSearch<'a> {
    head: &'a VerifiedGraph,
    installed: &'a InstalledBinaries,
    /// The newest comes first, and is that of `head`.
    states: Vec<PackageState>,
    /// The earliest release that was asked for the package.
    last_sequence: u64,
    /// Why each of these builds cannot be installed with the offers of another source.
    unsatisfied_builds: HashMap<BlobId, String>,
    history: PackageHistory,
}

impl PackageSearch<'_> {
    /// Returns the blob of the binary `name`, or why it may not be offered.
    fn find_blob(&self, state: &PackageState, name: &OutputName) -> Result<BlobRef, String> {
        let blob = state.find_offerable_blob(name, self.head)?;
        self.unsatisfied_builds
            .get(&blob.id)
            .cloned()
            .map_or(Ok(blob), Err)
    }

    /// A binary that a release drops stays until that release has an installable one.
    fn list_names(&self) -> BTreeSet<&OutputName> {
        let has_installable_binary = |state: &&PackageState| {
            state
                .binaries
                .keys()
                .any(|name| self.find_blob(state, name).is_ok())
        };
        let states = self
            .states
            .iter()
            .take(1)
            .chain(self.states.iter().find(has_installable_binary));
        states.flat_map(|state| state.binaries.keys()).collect()
    }

    /// Whether `state` supplies all of its binaries among `names`, so that no sibling falls back past it.
    fn has_consistent_builds(&self, state: &PackageState, names: &BTreeSet<&OutputName>) -> bool {
        state
            .binaries
            .keys()
            .filter(|name| names.contains(name))
            .all(|name| self.find_blob(state, name).is_ok())
    }

    fn check_foreign_instances(
        &self,
        state: &PackageState,
        name: &OutputName,
    ) -> Result<(), String> {
        self.installed
            .foreign_instances
            .list_archive_stanzas(name.as_str(), strip_recipe_suffixes(&state.recipe.version))
            .map(drop)
            .map_err(|cause| format!("{}:{name} {cause}", state.recipe.name))
    }

    /// Returns the newest release past which no binary falls back.
    fn find_consistent_sequence(&self) -> Option<u64> {
        let names = self.list_names();
        let mut states = self.states.iter();
        Some(
            states
                .find(|state| self.has_consistent_builds(state, &names))?
                .sequence,
        )
    }

    /// Whether each binary has an installable build that agrees with its siblings, and the history has
    /// every build before `states`.
    fn is_complete(&self) -> bool {
        if self.find_consistent_sequence().is_none() {
            return false;
        }
        self.list_names().into_iter().all(|name| {
            let last_build = self.history.get(name).and_then(|binary| binary.builds.last());
            let is_recorded = |state: &PackageState| {
                last_build.is_some_and(|build| {
                    state.sequence <= build.sequence || matches!(state.binaries.get(name), Some(Ok(blob)) if blob.id == build.blob_id)
                })
            };
            self.states.iter().any(is_recorded)
                && self.states.iter().any(|state| self.find_blob(state, name).is_ok())
        })
    }

    /// Returns the release to read next: the one before the last, as long as that had the package, or
    /// else that of a recorded build. Below `min_sequence` only the search for an installable build goes on.
    fn find_next_sequence(&self, min_sequence: u64) -> Option<u64> {
        let sequence = self.last_sequence;
        let previous = if self.states.last()?.sequence != sequence {
            0
        } else if sequence > min_sequence {
            sequence - 1
        } else if self.find_consistent_sequence().is_none() {
            let mut ranges = self
                .history
                .values()
                .map(|binary| &binary.searched_sequences);
            ranges
                .find(|range| range.contains(&(sequence - 1)))
                .map_or(sequence, |range| range.start)
                .saturating_sub(1)
        } else {
            0
        };
        let builds = self.history.values().flat_map(|binary| &binary.builds);
        builds
            .map(|build| build.sequence)
            .chain([previous])
            .filter(|each| (1..sequence).contains(each))
            .max()
    }

    async fn fetch_binaries(&mut self, fetcher: &Fetcher) -> anyhow::Result<Vec<Binary>> {
        let installed = self.installed;
        let stanza_errors = self.record_builds(fetcher).await?;
        let searched_sequences =
            self.find_consistent_sequence().unwrap_or(0) + 1..self.head.release.sequence;
        let outputs = Vec::from_iter(self.list_names().into_iter().map(|name| OutputRef {
            package: self.states[0].recipe.name.clone(),
            output: name.clone(),
        }));
        let mut candidates = BTreeMap::from_iter(outputs.iter().map(|output| {
            let candidates = self.list_candidates(output, stanza_errors.get(&output.output));
            (output.output.as_str(), candidates)
        }));
        remove_conflicting_builds(&mut candidates);
        let choices = Vec::from_iter(outputs.iter().map(|output| {
            let Candidates { builds, refusal } = candidates
                .remove(output.output.as_str())
                .unwrap_or_default();
            (builds.front().map(|build| build.sequence), refusal)
        }));
        let create_binary = |(output, (sequence, refusal)): (&OutputRef, _)| {
            let name = &output.output;
            let history = self.history.entry(name.clone()).or_default();
            let build = self
                .states
                .iter()
                .find(|state| Some(state.sequence) == sequence)
                .and_then(|state| offer_build(history, state, name, installed));
            history.remove_old_builds(build.as_ref(), installed.controls.get(name.as_str()));
            history.searched_sequences = searched_sequences.clone();
            Binary {
                output: output.clone(),
                refusal,
                build,
            }
        };
        Ok(outputs.iter().zip(choices).map(create_binary).collect())
    }

    fn list_candidates(&self, output: &OutputRef, stanza_error: Option<&String>) -> Candidates<'_> {
        let find_candidate = |state: &PackageState| {
            let blob = self.find_blob(state, &output.output)?;
            self.check_foreign_instances(state, &output.output)?;
            let build = self
                .history
                .get(&output.output)
                .and_then(|binary| binary.find_build(blob.id))
                .ok_or_else(|| {
                    format!(
                        "{output} has no valid stanza: {}",
                        stanza_error.map_or("", String::as_str)
                    )
                })?;
            Ok::<_, String>(Candidate {
                sequence: state.sequence,
                stanza: &build.stanza,
            })
        };
        let mut results = self.states.iter().map(find_candidate).peekable();
        Candidates {
            refusal: results
                .peek()
                .and_then(|result| result.as_ref().err().cloned()),
            builds: results.flatten().collect(),
        }
    }

    /// Records the accepted builds of `states`. Returns the last cause for each binary that lacks a stanza.
    async fn record_builds(
        &mut self,
        fetcher: &Fetcher,
    ) -> anyhow::Result<BTreeMap<OutputName, String>> {
        let mut stanzas = HashMap::new();
        let mut stanza_errors = BTreeMap::new();
        let mut deadline = None;
        let consistent_sequence = self.find_consistent_sequence();
        for state in &self.states {
            let mut all_stanzas = None;
            for (name, blob) in state.list_accepted_binaries() {
                if stanzas.contains_key(&blob.id) {
                    continue;
                }
                let is_obsolete =
                    Some(state.sequence) < consistent_sequence && stanza_errors.is_empty();
                let fetch = fetch_stanza(fetcher, state, name, blob, &mut all_stanzas);
                let stanza = match self
                    .history
                    .get(name)
                    .and_then(|binary| binary.find_build(blob.id))
                {
                    Some(build) => Control::parse(&build.stanza),
                    None if is_obsolete => {
                        let deadline =
                            *deadline.get_or_insert(Instant::now() + OBSOLETE_STANZA_TIMEOUT);
                        // Each request for an evicted output schedules its rebuild.
                        if Instant::now() < deadline
                            && let Ok(Ok(stanza)) = timeout_at(deadline, fetch).await
                        {
                            stanzas.insert(blob.id, stanza);
                        }
                        continue;
                    }
                    None => fetch.await,
                };
                match stanza {
                    Ok(stanza) => drop(stanzas.insert(blob.id, stanza)),
                    Err(error) if is_outage(&error) => return Err(error),
                    Err(error) => {
                        stanza_errors
                            .entry(name.clone())
                            .or_insert_with(|| format!("{error:#}"));
                    }
                }
            }
        }
        for state in self.states.iter().rev() {
            for (name, blob) in state.list_accepted_binaries() {
                let history = self.history.entry(name.clone()).or_default();
                if let Some(stanza) = stanzas.get(&blob.id) {
                    let base_version = state.find_base_version(stanza);
                    history.record_build(blob.id, state.sequence, stanza, base_version);
                }
            }
        }
        Ok(stanza_errors)
    }
}

/// Returns the recorded build of `name` in `state`, as apt is to see it.
pub(crate) fn offer_build(
    history: &mut BinaryHistory,
    state: &PackageState,
    name: &OutputName,
    installed: &InstalledBinaries,
) -> Option<Build> {
    let instances = &installed.foreign_instances;
    let blob_id = state.binaries[name].as_ref().ok()?.id;
    let offer = Offer {
        rebuilt_dependencies: state.list_rebuilt_dependencies(&history.find_build(blob_id)?.stanza),
        sequence: state.sequence,
        recipe_version: state.recipe.version.clone(),
        is_waived: state.waived_names.contains(name),
        foreign_architectures: instances.list_architectures(name.as_str()),
    };
    history.offer_build(name.as_str(), blob_id, offer, installed)
}

/// Whether no source could be asked for a blob. An index would then omit packages that exist.
fn is_outage(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(FetchError::Unavailable { failures, .. })
        if !failures.iter().any(|each| matches!(each.failure, Failure::Missing | Failure::Pending)))
}

/// Takes the stanza from `out`, whose text `all_stanzas` caches. One disputed binary makes that
/// disputed too, and each of the others then has to be fetched for its own copy.
pub(crate) async fn fetch_stanza(
    fetcher: &Fetcher,
    state: &PackageState,
    name: &OutputName,
    blob: BlobRef,
    all_stanzas: &mut Option<String>,
) -> anyhow::Result<Control> {
    let fetch_text = async |blob, directory| {
        let bytes = fetch_output_file(
            fetcher,
            blob,
            directory,
            "Packages",
            MAX_STANZA_FILE_BYTES,
            Vec::new(),
        )
        .await?;
        anyhow::Ok(String::from_utf8_lossy(&bytes).into_owned())
    };
    let find_stanza = |stanzas: &str| {
        let first_line = format!("Package: {name}\n");
        split_stanzas(stanzas)
            .find(|text| text.starts_with(&first_line))
            .map(Control::parse_stanza)
    };
    let all_stanzas = match (&*all_stanzas, state.stanza_blob) {
        (None, Some(blob)) if blob.size <= MAX_STANZA_FILE_BYTES => {
            all_stanzas.insert(fetch_text(blob, None).await.unwrap_or_default())
        }
        _ => all_stanzas.get_or_insert_default(),
    };
    match find_stanza(all_stanzas) {
        Some(result) => result,
        None => find_stanza(&fetch_text(blob, Some(name.as_str())).await?)
            .context("its file Packages is for another binary")?,
    }
}

#[cfg(test)]
#[path = "channel_tests.rs"]
mod tests;
