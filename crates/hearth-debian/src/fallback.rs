//! Contains a failed build: its dependents take their inputs from another build, or from the archive.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;

use anyhow::Context;
use hearth_io::WithHint;
use hearth_io::fs::{ignore_not_found, write_durable};
use serde::{Deserialize, Serialize};

use crate::index::Index;
use crate::link::{Layer, Origin, SourceLayers};

/// The file in the importer's directory.
const FILE_NAME: &str = "fallbacks.json";

/// What a channel's latest release says about its packages.
#[derive(Debug, Clone, Default)]
pub struct BuildResults {
    /// The packages that block others.
    pub failed_names: BTreeSet<String>,
    /// The accepted packages among [`Fallbacks::list_watched_names`].
    pub accepted_names: BTreeSet<String>,
}

/// The state that one import passes to the next.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Fallbacks {
    /// The packages that supply no root until they are accepted.
    pub failed_names: BTreeSet<String>,
    /// For each source whose patch is not known to be accepted, the version suffix of the last one that was.
    pub(crate) previous_patches: BTreeMap<String, String>,
    /// The sources without a recipe that can be published. A release keeps the channel's package.
    pub unavailable_sources: BTreeSet<String>,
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
        let patched_names = self.previous_patches.keys();
        self.failed_names.iter().chain(patched_names).collect()
    }

    /// Whether an import with `results` may change this state.
    pub fn is_outdated(&self, results: &BuildResults) -> bool {
        !results.accepted_names.is_empty() || !results.failed_names.is_subset(&self.failed_names)
    }

    /// Applies `results`, without which no build counts as failed and each imported patch as accepted.
    /// `patch_suffixes` has the imported and the current version suffix of each patched source.
    pub(crate) fn apply_results<'a>(
        &mut self,
        results: Option<&BuildResults>,
        patch_suffixes: impl Iterator<Item = (&'a String, Option<&'a String>, &'a String)>,
    ) {
        match results {
            Some(results) => {
                self.failed_names.extend(results.failed_names.clone());
                self.failed_names = &self.failed_names - &results.accepted_names;
            }
            None => self.failed_names.clear(),
        }
        let select_previous = |(source, imported, current): (&String, Option<&String>, &String)| {
            let replaced = imported.filter(|imported| *imported != current);
            let recorded = self.previous_patches.get(source);
            let suffix = match results {
                Some(results) if results.accepted_names.contains(source) => replaced,
                Some(_) => recorded.or(replaced),
                None => replaced.or(recorded),
            };
            let suffix = suffix.filter(|suffix| *suffix != current)?;
            Some((source.clone(), suffix.clone()))
        };
        self.previous_patches = patch_suffixes.filter_map(select_previous).collect();
    }

    /// Replaces each input from a failed build. It changes no other origin, so the failed build keeps
    /// its own action. Afterwards, `failed_names` has only the packages that were replaced.
    pub(crate) fn replace_failed_inputs(
        &mut self,
        index: &Index,
        base: &BTreeSet<usize>,
        sources: &mut BTreeMap<usize, SourceLayers>,
    ) {
        let mut replacements = BTreeMap::new();
        for (source, layers) in sources.iter() {
            let has_previous_patch = self
                .previous_patches
                .contains_key(&index.sources[*source].name);
            let origins = [
                Some(Origin::Final(*source)),
                layers.stage1.as_ref().map(|_| Origin::Stage1(*source)),
                has_previous_patch.then_some(Origin::PreviousPatch(*source)),
                Some(Origin::Archive),
            ];
            let origins = Vec::from_iter(origins.into_iter().flatten());
            for pair in origins.windows(2) {
                if let Some(name) = pair[0].format_package_name(index)
                    && self.failed_names.contains(&name)
                {
                    replacements.insert(pair[0], (name, pair[1]));
                }
            }
        }
        self.failed_names.clear();
        if replacements.is_empty() {
            return;
        }
        for source_layers in sources.values_mut() {
            let builds = source_layers.stage1.iter_mut();
            for layers in builds.chain([&mut source_layers.final_build]) {
                for origin in layers
                    .iter_mut()
                    .flat_map(|layer| layer.inputs.values_mut())
                {
                    while let Some((name, replacement)) = replacements.get(origin) {
                        self.failed_names.insert(name.clone());
                        source_layers.omitted_names.insert(name.clone());
                        *origin = *replacement;
                    }
                }
                remove_repeated_inputs(layers, base);
            }
        }
    }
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
