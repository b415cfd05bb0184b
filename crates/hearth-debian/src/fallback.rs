//! Contains a failed build: its dependents take their inputs from another build, or from the archive.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;

use anyhow::Context;
use hearth_client::{Client, ClientError, Recency};
use hearth_core::{Advisory, PackageName};
use hearth_io::WithHint;
use hearth_io::fs::{ignore_not_found, write_durable};
use hearth_verify::{Query, Status};
use serde::{Deserialize, Serialize};

use crate::index::Index;
use crate::link::{Layer, Origin, SourceLayers};
use crate::patch::{PATCH_MARKER, Patch};
use crate::recipe::{PREVIOUS_PATCH_SUFFIX, STAGE1_SUFFIX, get_source_name};
use crate::release::MAX_QUERY_PACKAGE_COUNT;

/// The file in the importer's directory.
const FILE_NAME: &str = "fallbacks.json";

/// The outputs that do not reproduce, by the name of their package.
pub(crate) type LocalOutputs = BTreeMap<String, BTreeSet<String>>;

/// What a channel's latest release says about its packages. `None` is an unknown result.
#[derive(Debug, Clone, Default)]
pub struct BuildResults {
    /// The packages that block others.
    pub failed_names: BTreeSet<String>,
    /// The accepted packages among [`Fallbacks::list_watched_names`].
    pub accepted_names: BTreeSet<String>,
    /// Those of `accepted_names` that need no local build.
    pub reproducible_names: BTreeSet<String>,
    /// The versions of accepted packages, from a release that may lack the last import.
    pub accepted_versions: BTreeMap<String, String>,
    /// Those of [`crate::ImportReport::linked_names`].
    pub local_outputs: Option<LocalOutputs>,
    pub patch_yanks: Option<Vec<Advisory>>,
}

impl BuildResults {
    /// Sets `patch_yanks`, and `local_outputs` for the packages `names` of the release `sequence`.
    pub async fn fetch_evidence(
        &mut self,
        client: &Client,
        sequence: u64,
        names: &[PackageName],
    ) -> Result<(), ClientError> {
        let channel = &client.get_settings().channel;
        let head = client.fetch_graph(Query::new(channel.clone(), [])).await?;
        let yanks = head.advisories.into_values();
        self.patch_yanks = Some(
            yanks
                .filter(|yank| yank.version.contains(PATCH_MARKER))
                .collect(),
        );
        let mut local_outputs = LocalOutputs::new();
        for names in names.chunks(MAX_QUERY_PACKAGE_COUNT) {
            let query = Query {
                release_sequence: Some(sequence),
                ..Query::new(channel.clone(), names.iter().cloned())
            };
            let graph = client
                .fetch_graph_with_recency(query, Recency::Current)
                .await?;
            for package in graph.list_roots() {
                for output in &package.outputs {
                    if matches!(output.status, Status::BuiltLocally) {
                        let outputs = local_outputs.entry(package.recipe.name.to_string());
                        outputs.or_default().insert(output.name.to_string());
                    }
                }
            }
        }
        self.local_outputs = Some(local_outputs);
        Ok(())
    }
}

/// The state that one import passes to the next.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Fallbacks {
    /// The packages that supply no root until they are accepted.
    pub failed_names: BTreeSet<String>,
    /// For each source whose patch is not known to reproduce, the version suffix of the last accepted one before it.
    pub previous_patches: BTreeMap<String, String>,
    /// The sources among `previous_patches` whose current patch has been accepted.
    pub(crate) accepted_sources: BTreeSet<String>,
    /// The sources without a recipe that can be published. A release keeps the channel's package.
    pub unavailable_sources: BTreeSet<String>,
    /// For each irreproducible package, the sources that did not reproduce with it, and do without it
    /// until it reproduces.
    pub(crate) excluded_dependents: BTreeMap<String, BTreeSet<String>>,
    /// The last known [`BuildResults`] of these names.
    pub(crate) local_outputs: LocalOutputs,
    pub(crate) patch_yanks: Vec<Advisory>,
}

impl Fallbacks {
    /// Reads the state of the import into `output_directory`, which is empty if there is none.
    pub fn read(output_directory: &Path) -> anyhow::Result<Self> {
        let path = output_directory.join("debian").join(FILE_NAME);
        if !path.is_file() {
            return Ok(Self::default());
        }
        serde_json::from_slice(&fs_err::read(&path)?)
            .with_context(|| format!("cannot parse {}", path.display()))
            .with_hint("delete the file, and import again")
    }

    pub(crate) fn write(&self, output_directory: &Path) -> anyhow::Result<()> {
        let path = output_directory.join("debian").join(FILE_NAME);
        if *self == Self::default() {
            ignore_not_found(fs_err::remove_file(path))?;
        } else if *self != Self::read(output_directory)? {
            write_durable(&path, &serde_json::to_vec_pretty(self)?)?;
        }
        Ok(())
    }

    /// Returns the packages whose acceptance changes the next import.
    pub fn list_watched_names(&self) -> BTreeSet<&String> {
        let names = self
            .previous_patches
            .keys()
            .chain(self.excluded_dependents.keys());
        self.failed_names.iter().chain(names).collect()
    }

    /// Returns the sources whose current patch is not known to be accepted.
    pub fn list_pending_sources(&self) -> impl Iterator<Item = &String> {
        let sources = self.previous_patches.keys();
        sources.filter(|source| !self.accepted_sources.contains(*source))
    }

    /// Whether an import with `results` may change this state.
    pub fn is_outdated(&self, results: &BuildResults) -> bool {
        !results.reproducible_names.is_empty()
            || self
                .list_pending_sources()
                .any(|source| results.accepted_names.contains(source))
            || !results.accepted_names.is_disjoint(&self.failed_names)
            || !results.failed_names.is_subset(&self.failed_names)
            || results
                .local_outputs
                .as_ref()
                .is_some_and(|outputs| *outputs != self.local_outputs)
            || results
                .patch_yanks
                .as_ref()
                .is_some_and(|yanks| *yanks != self.patch_yanks)
    }

    /// Applies `results`, without which no build counts as failed and each imported patch as accepted.
    /// `patch_suffixes` has the imported and the current version suffix of each patched source.
    pub(crate) fn apply_results<'a>(
        &mut self,
        results: Option<&BuildResults>,
        patch_suffixes: impl Iterator<Item = (&'a String, Option<&'a String>, &'a String)>,
    ) {
        let previous_patches = std::mem::take(&mut self.previous_patches);
        let accepted_sources = std::mem::take(&mut self.accepted_sources);
        match results {
            Some(results) => {
                self.failed_names.extend(results.failed_names.clone());
                self.failed_names = &self.failed_names - &results.accepted_names;
                self.excluded_dependents
                    .retain(|name, _| !results.reproducible_names.contains(name));
                if let Some(outputs) = &results.local_outputs {
                    self.local_outputs.clone_from(outputs);
                }
                if let Some(yanks) = &results.patch_yanks {
                    self.patch_yanks.clone_from(yanks);
                }
            }
            None => *self = Self::default(),
        }
        for (source, imported, current) in patch_suffixes {
            let is_imported_accepted = results.is_some_and(|results| {
                let version = results.accepted_versions.get(source);
                accepted_sources.contains(source)
                    || results.accepted_names.contains(source)
                    || version
                        .zip(imported)
                        .is_some_and(|(version, suffix)| version.ends_with(suffix))
            });
            let replaced = imported.filter(|imported| *imported != current);
            let recorded = previous_patches.get(source);
            // While an accepted patch does not reproduce, its dependents may need the recorded one.
            let is_recorded_obsolete = is_imported_accepted
                && recorded != Some(current)
                && !self.needs_previous_patch(source)
                && (replaced.is_some() || self.failed_names.contains(source));
            let suffix = match results {
                Some(results) if results.reproducible_names.contains(source) => replaced,
                Some(_) if is_recorded_obsolete => replaced,
                Some(_) => recorded.or(replaced),
                None => replaced.or(recorded),
            };
            if suffix == Some(current) {
                self.restore_previous_patch(source);
            } else if let Some(suffix) = suffix {
                self.previous_patches.insert(source.clone(), suffix.clone());
                if is_imported_accepted && replaced.is_none() {
                    self.accepted_sources.insert(source.clone());
                }
            }
        }
    }

    /// Whether a dependent does not reproduce with the current patch of `source`, and uses the previous one.
    fn needs_previous_patch(&self, source: &str) -> bool {
        let list_excluded = |suffix: &str| {
            let dependents = self.excluded_dependents.get(&format!("{source}{suffix}"));
            BTreeSet::from_iter(dependents.into_iter().flatten())
        };
        let dependents = &list_excluded("") | &list_excluded(STAGE1_SUFFIX);
        !dependents.is_subset(&list_excluded(PREVIOUS_PATCH_SUFFIX))
    }

    /// The builds of `source` have the previous patch again, so they take the results of that.
    fn restore_previous_patch(&mut self, source: &str) {
        if !self
            .failed_names
            .remove(&format!("{source}{PREVIOUS_PATCH_SUFFIX}"))
        {
            for name in [source.to_owned(), format!("{source}{STAGE1_SUFFIX}")] {
                self.failed_names.remove(&name);
                self.excluded_dependents.remove(&name);
                self.local_outputs.remove(&name);
            }
        }
    }

    /// The yank of a patch covers it in every version of `source`.
    pub(crate) fn is_yanked(&self, source: &str, patch_suffix: Option<&String>) -> bool {
        patch_suffix.is_some_and(|suffix| {
            let mut yanks = self.patch_yanks.iter();
            yanks.any(|yank| {
                yank.package.as_str() == source
                    && yank.covers_output(&yank.package, suffix, None, &[])
            })
        })
    }

    /// Returns the fallback of each build that has failed, does not reproduce or has a yanked patch.
    fn list_replacements(
        &self,
        index: &Index,
        sources: &BTreeMap<usize, SourceLayers>,
        patches: &BTreeMap<String, Patch>,
    ) -> BTreeMap<Origin, Replacement> {
        let mut replacements = BTreeMap::new();
        for (source_index, layers) in sources {
            let source = &index.sources[*source_index];
            let suffix = patches.get(&source.name).map(|patch| &patch.version_suffix);
            let previous_suffix = self.previous_patches.get(&source.name);
            let builds = [
                Some((Origin::Final(*source_index), suffix)),
                layers
                    .stage1
                    .as_ref()
                    .map(|_| (Origin::Stage1(*source_index), suffix)),
                previous_suffix.map(|_| (Origin::PreviousPatch(*source_index), previous_suffix)),
            ];
            let mut fallback = Origin::Archive;
            for (origin, suffix) in builds.into_iter().flatten().rev() {
                let name = origin.format_package_name(index).unwrap_or_default();
                let cause = if self.failed_names.contains(&name) {
                    Some(Cause::Failed)
                } else if self.is_yanked(&source.name, suffix) {
                    Some(Cause::Yanked)
                } else {
                    (self.local_outputs.contains_key(&name)
                        || self.excluded_dependents.contains_key(&name))
                    .then_some(Cause::Irreproducible)
                };
                replacements.extend(cause.map(|cause| {
                    (
                        origin,
                        Replacement {
                            name,
                            cause,
                            fallback,
                        },
                    )
                }));
                fallback = origin;
            }
        }
        replacements
    }

    /// Replaces each input from a failed or yanked build, and each irreproducible input of an
    /// irreproducible source. It changes no other origin, so the failed build keeps its own action.
    /// Afterwards, `failed_names` and `excluded_dependents` have only the packages that were replaced.
    pub(crate) fn replace_failed_inputs(
        &mut self,
        index: &Index,
        base: &BTreeSet<usize>,
        sources: &mut BTreeMap<usize, SourceLayers>,
        patches: &BTreeMap<String, Patch>,
    ) {
        let replacements = self.list_replacements(index, sources, patches);
        self.failed_names.clear();
        let old_exclusions = std::mem::take(&mut self.excluded_dependents);
        if replacements.is_empty() {
            return;
        }
        for (source, source_layers) in sources {
            let source_name = &index.sources[*source].name;
            // The inputs that may be the cause, if the source does not reproduce.
            let mut suspected_inputs = HashSet::new();
            if self.local_outputs.contains_key(source_name) {
                let inputs = source_layers.list_inputs();
                suspected_inputs.extend(inputs.map(|(binary, _)| &index.binaries[binary].name));
            }
            let is_excluded = |name: &String| {
                let mut outputs = self.local_outputs.get(name).into_iter().flatten();
                old_exclusions
                    .get(name)
                    .is_some_and(|names| names.contains(source_name))
                    || get_source_name(name) != source_name
                        && outputs.any(|output| suspected_inputs.contains(output))
            };
            let builds = source_layers.stage1.iter_mut();
            for layers in builds.chain([&mut source_layers.final_build]) {
                for origin in layers
                    .iter_mut()
                    .flat_map(|layer| layer.inputs.values_mut())
                {
                    while let Some(Replacement {
                        name,
                        cause,
                        fallback,
                    }) = replacements.get(origin)
                    {
                        match cause {
                            Cause::Failed => drop(self.failed_names.insert(name.clone())),
                            Cause::Yanked => {}
                            Cause::Irreproducible if is_excluded(name) => {
                                let dependents = self.excluded_dependents.entry(name.clone());
                                dependents.or_default().insert(source_name.clone());
                            }
                            Cause::Irreproducible => break,
                        }
                        source_layers.omitted_names.insert(name.clone());
                        *origin = *fallback;
                    }
                }
                remove_repeated_inputs(layers, base);
            }
        }
    }
}

/// Why the package `name` may supply no root, and what supplies it instead.
struct Replacement {
    name: String,
    cause: Cause,
    fallback: Origin,
}

enum Cause {
    Failed,
    Yanked,
    Irreproducible,
}

/// Removes each input that `base` or an earlier layer has, and the layers that are then empty.
fn remove_repeated_inputs(layers: &mut Vec<Layer>, base: &BTreeSet<usize>) {
    let mut inputs = HashSet::new();
    layers.retain_mut(|layer| {
        layer.inputs.retain(|binary, origin| match origin {
            Origin::Archive => !base.contains(binary),
            _ => inputs.insert((*binary, *origin)),
        });
        !layer.inputs.is_empty()
    });
}
