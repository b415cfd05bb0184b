//! Decides which sources keep the file of the previous import, and formats the others.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Context, anyhow};
use hearth_io::WithHint;
use hearth_io::fs::ignore_not_found;
use rayon::prelude::*;

use super::retained::{Freezer, recover_binary_versions, replace_patch};
use super::{
    APPLIED_OVERRIDES_KEY, BINARY_VERSIONS_KEY, CurrentFile, OVERRIDES_KEY, PRIORITY_KEY,
    REBUILD_KEY, RELEASED_VERSION_KEY, REQUESTED_PATCH_KEY, RecipeDirectory, SUITE_KEY,
    format_comment, get_package_name, get_private_file_name, get_source_file_name,
};
use crate::index::Source;
use crate::link::{Origin, SourceLayers};
use crate::plan::Plan;
use crate::rebuild::{compute_rebuild_key, is_same_key};
use crate::recipe::{
    Formatter, PINNED_SUFFIX, PREVIOUS_PATCH_SUFFIX, STAGE1_SUFFIX, VERSIONS_KEY,
    compute_data_file_name, compute_recipe_digest, find_patch_suffix, find_value,
    format_binary_versions, get_source_name, list_references, parse_archive_version,
};
use crate::test_suite::{format_test_suite, remove_test_suite};
use crate::version::{split_patch_suffix, strip_recipe_suffixes};

const UNAVAILABLE_TEXT: &str =
    "# Neither the archive nor the channel has the files of this source's last import.\n";
/// Stands for the digest of the overrides of a recipe that an earlier importer has written.
const UNKNOWN_DIGEST: &str = "unknown";

/// The files of an import that depend on its sources.
#[derive(Default)]
pub(crate) struct SourceFiles {
    pub(super) planned: Vec<CurrentFile>,
    /// Those of the sources that cannot be updated.
    pub(super) retained: Vec<CurrentFile>,
    /// The new definitions that either list may refer to: frozen ones, and builds with a previous patch.
    pub(super) inputs: Vec<CurrentFile>,
    /// The files in `sources` that `retained` may name besides `Formatter::data_files`.
    pub(super) data_files: BTreeMap<String, Vec<u8>>,
    /// The sources among `retained` whose file has no recipe.
    pub(super) unavailable_sources: BTreeSet<String>,
    /// The digest of the overrides with which each recipe was written.
    pub(super) applied_overrides: BTreeMap<String, String>,
    /// See [`crate::ImportReport::unapplied_changes`].
    pub(super) unapplied_changes: Vec<String>,
}

impl RecipeDirectory {
    /// Returns the files of the planned sources, and of those that cannot be updated. It writes nothing.
    pub(crate) fn format_sources(&self, formatter: &Formatter<'_>) -> anyhow::Result<SourceFiles> {
        let plan = formatter.plan;
        let mut lost_names = self.list_lost_names(formatter)?;
        let mut files = SourceFiles::default();
        let mut retained_files = self.read_retained_sources(formatter)?;
        for (source, file) in &retained_files {
            if !is_publishable(&file.text, formatter, &lost_names) {
                self.add_unavailable_source(&mut files, source, file, plan)?;
            }
        }
        self.compare_overrides(&mut files, &retained_files, formatter);
        // A failure would keep the archive's updates of all other sources from the channel.
        if plan.build_results.is_none() && !files.unapplied_changes.is_empty() {
            return Err(anyhow!(files.unapplied_changes.join("\n"))).with_hint(
                "undo that change until the archive has the source again, or delete \
                 debian/packages/SOURCE.toml to drop the source",
            );
        }
        retained_files.retain(|source, _| !files.unavailable_sources.contains(*source));
        let mut usable_sources = HashSet::from_iter(retained_files.keys().copied());
        usable_sources.retain(|source| !plan.overrides.get_source(source).use_archive);
        for name in plan.list_new_failures() {
            usable_sources.remove(get_source_name(name));
        }
        for source in retained_files.keys() {
            lost_names.extend(self.list_yanked_builds(source, plan));
        }
        files.planned = self.format_planned_sources(formatter, &lost_names, &usable_sources)?;
        let index = formatter.resolver.index;
        let mut unchanged_sources = HashSet::from_iter(retained_files.keys().copied());
        for (source, file) in plan.layers.keys().zip(&files.planned) {
            if plan.policy.keeps_recipes() && !file.is_changed {
                unchanged_sources.insert(index.sources[*source].name.as_str());
            }
        }
        files.inputs = self.format_previous_builds(formatter, &unchanged_sources)?;
        let mut freezer = Freezer::new(self, unchanged_sources);
        for (source, file) in retained_files {
            let suffix = plan.patches.get(source).map(|patch| &*patch.version_suffix);
            let versions = match find_value(&file.text, &format!("{VERSIONS_KEY}.path")) {
                Some(path) => ignore_not_found(fs_err::read_to_string(
                    self.path.join("packages").join(path),
                ))?,
                None => None,
            };
            let versions =
                versions.unwrap_or_else(|| recover_binary_versions(&file.text, source, index));
            let text = freezer
                .freeze_changed_inputs(&replace_patch(&file.text, source, suffix, &versions))
                .with_context(|| format!("cannot update {source}, nor keep its inputs"))
                .with_hint(format!("delete debian/{} to drop the source", file.name))?;
            files
                .data_files
                .insert(compute_data_file_name(&versions), versions.into_bytes());
            files.retained.push(CurrentFile {
                is_changed: text != file.text,
                name: file.name,
                text,
            });
        }
        files.inputs.append(&mut freezer.files);
        let source_files = files.planned.par_iter_mut().chain(&mut files.retained);
        source_files.try_for_each(|file| {
            file.update_urls(formatter);
            self.update_test_suite(file, plan)
        })?;
        Ok(files)
    }

    /// Returns the packages of the retained `source` whose patch is yanked.
    fn list_yanked_builds(&self, source: &str, plan: &Plan) -> Vec<String> {
        let suffix = plan.patches.get(source).map(|patch| &patch.version_suffix);
        let previous_name = format!("{source}{PREVIOUS_PATCH_SUFFIX}");
        let previous_file = self
            .existing_files
            .get(&get_private_file_name(&previous_name));
        let builds = [
            (source.to_owned(), suffix),
            (format!("{source}{STAGE1_SUFFIX}"), suffix),
            (
                previous_name,
                previous_file.and_then(|file| file.patch_suffix.as_ref()),
            ),
        ];
        builds
            .into_iter()
            .filter_map(|(name, suffix)| plan.fallbacks.is_yanked(source, suffix).then_some(name))
            .collect()
    }

    /// Replaces `file` with one that has no recipe. That records the version of the channel's package,
    /// so that no later import goes below it.
    fn add_unavailable_source(
        &self,
        files: &mut SourceFiles,
        source: &str,
        file: &CurrentFile,
        plan: &Plan,
    ) -> anyhow::Result<()> {
        let released_version = match &plan.released_versions {
            Some(versions) => versions.get(source).map(String::as_str),
            None => find_value(&file.text, RELEASED_VERSION_KEY),
        };
        let patch_suffix = plan
            .patches
            .get(source)
            .map_or("", |patch| &patch.version_suffix);
        if let Some(version) = released_version
            && split_patch_suffix(version).1 != patch_suffix
        {
            files.unapplied_changes.push(format!(
                "cannot apply the change of patches/{source}.patch: {source} has no recipe, and the channel keeps version {version}"
            ));
        }
        let existing = &self.existing_files[&file.name];
        let comments = format_comment(SUITE_KEY, existing.requested_suite.as_ref())
            + &format_comment(PRIORITY_KEY, existing.priority.format_number())
            + &format_comment(RELEASED_VERSION_KEY, released_version)
            + &format_comment(REQUESTED_PATCH_KEY, Some(patch_suffix));
        let format_text = |_| UNAVAILABLE_TEXT.to_owned();
        files
            .retained
            .push(self.format_file(file.name.clone(), &comments, format_text)?);
        files.unavailable_sources.insert(source.to_owned());
        Ok(())
    }

    /// Sets `files.applied_overrides`, and lists each of `retained_files` whose overrides have changed.
    fn compare_overrides(
        &self,
        files: &mut SourceFiles,
        retained_files: &BTreeMap<&str, CurrentFile>,
        formatter: &Formatter<'_>,
    ) {
        let plan = formatter.plan;
        files.applied_overrides = plan.overrides.compute_recipe_digests();
        let is_unchanged = plan.overrides.compute_digest().as_deref()
            == find_value(&self.main_text, OVERRIDES_KEY);
        let old_digests = match find_value(&self.main_text, APPLIED_OVERRIDES_KEY) {
            // An earlier importer has recorded only the digest of the whole file.
            None if is_unchanged => return,
            None => BTreeMap::from_iter(
                retained_files
                    .keys()
                    .map(|source| (*source, UNKNOWN_DIGEST)),
            ),
            Some(text) => text
                .split(' ')
                .filter_map(|word| word.split_once('='))
                .collect(),
        };
        for (&source, file) in retained_files {
            let old_digest = old_digests.get(source).map(ToString::to_string);
            let overrides = plan.overrides.get_source(source);
            if old_digest.as_deref() == Some(UNKNOWN_DIGEST)
                && (find_value(&file.text, "name").is_none()
                    || overrides.matches_recipe(&file.text, formatter.resolver.index, &plan.base))
            {
                continue;
            }
            if files.applied_overrides.remove(source) != old_digest {
                files.unapplied_changes.push(format!(
                    "cannot apply the change of [{source}] in overrides.toml: {}",
                    plan.unresolved[source]
                ));
            }
            files
                .applied_overrides
                .extend(old_digest.map(|digest| (source.to_owned(), digest)));
        }
    }

    /// Adds, replaces or removes the package that runs the test suite of the build in `file`.
    pub(super) fn update_test_suite(
        &self,
        file: &mut CurrentFile,
        plan: &Plan,
    ) -> anyhow::Result<()> {
        let text = remove_test_suite(&file.text);
        let source = get_source_name(find_value(text, "name").unwrap_or_default());
        let overrides = plan.overrides.get_source(source);
        let options = overrides.format_check_options(find_patch_suffix(text).is_some());
        let suite_text = options.and_then(|options| format_test_suite(text, &options));
        if suite_text.is_some() || text != file.text {
            file.text = [text, &suite_text.unwrap_or_default()].concat();
            file.is_changed = !self.existing_files.contains_key(&file.name)
                || self.keep_file(file.name.clone())?.text != file.text;
        }
        Ok(())
    }

    /// Returns a file for each of `Plan::layers`. One that is kept may have inputs from `retained_sources`,
    /// but none of `lost_names`.
    fn format_planned_sources(
        &self,
        formatter: &Formatter<'_>,
        lost_names: &HashSet<String>,
        retained_sources: &HashSet<&str>,
    ) -> anyhow::Result<Vec<CurrentFile>> {
        let plan = formatter.plan;
        let index = formatter.resolver.index;
        // Returns the file of the previous import, unless the source needs a new one.
        let find_kept_file = |source: usize, key: &Option<String>| {
            let name = get_source_file_name(&index.sources[source].name);
            let old_file = self.existing_files.get(&name);
            let old_key = old_file.and_then(|file| file.rebuild_key.as_ref());
            let has_same_key = old_key
                .zip(key.as_ref())
                .is_some_and(|(old_key, key)| is_same_key(old_key, key, retained_sources));
            if !has_same_key || plan.refreshed_sources.contains(&source) {
                return anyhow::Ok(None);
            }
            let file = self.keep_file(name)?;
            let has_lost_input = list_references(&file.text)
                .any(|reference| lost_names.contains(get_package_name(reference)));
            Ok((!has_lost_input).then_some(file))
        };
        let format_new_file = |source: usize, key: Option<String>| {
            let Source {
                name,
                requested_suite,
                priority,
                ..
            } = &index.sources[source];
            let versions = format_binary_versions(index, &index.sources[source]);
            let comments = format_comment(SUITE_KEY, requested_suite.as_ref())
                + &format_comment(BINARY_VERSIONS_KEY, Some(versions.replace('\n', ",")))
                + &format_comment(PRIORITY_KEY, priority.format_number())
                + &format_comment(REBUILD_KEY, key);
            self.format_file(get_source_file_name(name), &comments, |epoch| {
                formatter.format_source(source, epoch)
            })
        };
        // A new recipe of a patched source changes the keys of its dependents, which may be patched too.
        let is_patched = |source: &usize| {
            plan.policy.keeps_recipes() && plan.patches.contains_key(&index.sources[*source].name)
        };
        let mut kept_sources = BTreeSet::from_iter(plan.layers.keys().copied().filter(is_patched));
        let mut recipe_digests = BTreeMap::new();
        for source in &kept_sources {
            let name = &index.sources[*source].name;
            if self.has_source(name) {
                let file = self.keep_file(get_source_file_name(name))?;
                recipe_digests.insert(*source, compute_recipe_digest(&file.text));
            }
        }
        let mut is_stable = false;
        while !is_stable {
            is_stable = true;
            for source in kept_sources.clone() {
                let key = compute_rebuild_key(index, plan, source, &recipe_digests);
                if find_kept_file(source, &key)?.is_none() {
                    let file = format_new_file(source, None)?;
                    recipe_digests.insert(source, compute_recipe_digest(&file.text));
                    kept_sources.remove(&source);
                    is_stable = false;
                }
            }
        }
        let format_source = |(source, _): (&usize, _)| {
            let key = compute_rebuild_key(index, plan, *source, &recipe_digests);
            if (!is_patched(source) || kept_sources.contains(source))
                && let Some(file) = find_kept_file(*source, &key)?
            {
                return Ok(file);
            }
            let file = format_new_file(*source, key)?;
            self.check_version(&file.name, parse_archive_version(&file.text).as_ref())?;
            Ok(file)
        };
        plan.layers.par_iter().map(format_source).collect()
    }

    /// Returns the pinned binaries that neither the archive nor the channel has, and their templates.
    fn list_lost_names(&self, formatter: &Formatter<'_>) -> anyhow::Result<HashSet<String>> {
        let Some(released_versions) = &formatter.plan.released_versions else {
            return Ok(HashSet::new());
        };
        let list_stems = |directory: &'static str| {
            let names = self.existing_files.keys();
            names.filter_map(move |name| name.strip_prefix(directory)?.strip_suffix(".toml"))
        };
        let current_names: HashSet<_> = formatter.pinned_names.iter().collect();
        let mut lost_names: HashSet<_> = list_stems("binaries/")
            .map(|stem| format!("{stem}{PINNED_SUFFIX}"))
            .filter(|name| !current_names.contains(name) && !released_versions.contains_key(name))
            .collect();
        for template in list_stems("templates/") {
            let file = self.keep_file(format!("templates/{template}.toml"))?;
            if list_references(&file.text).any(|name| lost_names.contains(name)) {
                lost_names.insert(template.to_owned());
            }
        }
        Ok(lost_names)
    }

    /// Returns the file of each source that cannot be updated, or fails if the import may keep none.
    fn read_retained_sources<'a>(
        &self,
        formatter: &Formatter<'a>,
    ) -> anyhow::Result<BTreeMap<&'a str, CurrentFile>> {
        let plan = formatter.plan;
        let reasons = plan.unresolved.iter();
        let reasons = Vec::from_iter(reasons.filter(|(source, _)| self.has_source(source)));
        if !reasons.is_empty() && !plan.policy.keeps_recipes() && plan.build_results.is_none() {
            let failures = reasons
                .iter()
                .map(|(source, reason)| format!("cannot update {source}: {reason}"));
            return Err(anyhow!(Vec::from_iter(failures).join("\n"))).with_hint(
                "pass every --suite of the earlier import, wait for the archive, or delete \
                 debian/packages/SOURCE.toml to drop the source",
            );
        }
        let mut files = BTreeMap::new();
        for (source, _) in reasons {
            files.insert(&**source, self.keep_file(get_source_file_name(source))?);
        }
        Ok(files)
    }

    /// Returns the new files of the builds with a previous patch that supply a root.
    fn format_previous_builds(
        &self,
        formatter: &Formatter<'_>,
        unchanged_sources: &HashSet<&str>,
    ) -> anyhow::Result<Vec<CurrentFile>> {
        let inputs = formatter.plan.layers.values();
        let inputs = inputs.flat_map(SourceLayers::list_inputs);
        let sources = BTreeSet::from_iter(inputs.filter_map(|(_, origin)| match origin {
            Origin::PreviousPatch(source) => Some(source),
            _ => None,
        }));
        let mut files = Vec::new();
        for source in sources {
            let source_name = formatter.resolver.index.sources[source].name.as_str();
            let name = get_private_file_name(&format!("{source_name}{PREVIOUS_PATCH_SUFFIX}"));
            if !unchanged_sources.contains(source_name) || !self.existing_files.contains_key(&name)
            {
                let format_text = |epoch| formatter.format_previous_build(source, epoch);
                files.push(self.format_file(name, "", format_text)?);
            }
        }
        Ok(files)
    }
}

/// Whether the file `text` of a retained source has a recipe, and the channel has that recipe's files
/// if its packages are known.
fn is_publishable(text: &str, formatter: &Formatter<'_>, lost_names: &HashSet<String>) -> bool {
    let Some((name, version)) = find_value(text, "name").zip(find_value(text, "version")) else {
        return false;
    };
    let Some(released_versions) = &formatter.plan.released_versions else {
        return true;
    };
    let is_released = |reference: &str| {
        let is_package = reference.contains(':') || reference.ends_with(PINNED_SUFFIX);
        !lost_names.contains(reference)
            && (!is_package || released_versions.contains_key(get_package_name(reference)))
    };
    let released_version = released_versions.get(name);
    released_version
        .is_some_and(|released| strip_recipe_suffixes(released) == strip_recipe_suffixes(version))
        && list_references(text).all(is_released)
}
