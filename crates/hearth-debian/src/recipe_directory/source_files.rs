//! Decides which sources keep the file of the previous import, and formats the others.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::anyhow;
use hearth_io::WithHint;
use rayon::prelude::*;

use super::{
    CurrentFile, PRIORITY_KEY, REBUILD_KEY, RecipeDirectory, SUITE_KEY, format_comment,
    get_source_file_name,
};
use crate::index::Source;
use crate::link::Origin;
use crate::rebuild::compute_rebuild_key;
use crate::recipe::{
    Formatter, PINNED_SUFFIX, compute_recipe_digest, list_references, parse_archive_version,
};

/// The files of `packages` after an import.
pub(crate) struct SourceFiles(pub(super) Vec<CurrentFile>);

impl RecipeDirectory {
    /// Returns the files of the planned sources, and of those that cannot be updated. It writes nothing.
    pub(crate) fn format_sources(&self, formatter: &Formatter<'_>) -> anyhow::Result<SourceFiles> {
        let plan = formatter.plan;
        let index = formatter.resolver.index;
        let mut files = self.keep_unresolved_sources(formatter)?;
        let lost_names = self.list_lost_names(formatter)?;
        // Returns the file of the previous import, unless the source needs a new one.
        let find_kept_file = |source: usize, key: &Option<String>| {
            let name = get_source_file_name(&index.sources[source].name);
            let old_key = self.existing_files.get(&name).map(|file| &file.rebuild_key);
            if key.is_none() || old_key != Some(key) || plan.refreshed_sources.contains(&source) {
                return anyhow::Ok(None);
            }
            let file = self.keep_file(name)?;
            let has_lost_input = list_references(&file.text).any(|name| lost_names.contains(name));
            Ok((!has_lost_input).then_some(file))
        };
        let format_new_file = |source: usize, key: Option<String>| {
            let Source {
                name,
                requested_suite,
                priority,
                ..
            } = &index.sources[source];
            let comments = format_comment(SUITE_KEY, requested_suite.as_ref())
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
        let planned_files = plan.layers.par_iter().map(format_source);
        files.extend(planned_files.collect::<anyhow::Result<Vec<_>>>()?);
        Ok(SourceFiles(files))
    }

    /// Returns the pinned binaries that neither the archive nor the channel has, and their templates.
    fn list_lost_names(&self, formatter: &Formatter<'_>) -> anyhow::Result<HashSet<String>> {
        let Some(released_names) = &formatter.plan.released_names else {
            return Ok(HashSet::new());
        };
        let list_stems = |directory: &'static str| {
            let names = self.existing_files.keys();
            names.filter_map(move |name| name.strip_prefix(directory)?.strip_suffix(".toml"))
        };
        let current_names: HashSet<_> = formatter.pinned_names.iter().collect();
        let mut lost_names: HashSet<_> = list_stems("binaries/")
            .map(|stem| format!("{stem}{PINNED_SUFFIX}"))
            .filter(|name| !current_names.contains(name) && !released_names.contains(name))
            .collect();
        for template in list_stems("templates/") {
            let file = self.keep_file(format!("templates/{template}.toml"))?;
            if list_references(&file.text).any(|name| lost_names.contains(name)) {
                lost_names.insert(template.to_owned());
            }
        }
        Ok(lost_names)
    }

    /// Keeps the recipe of each source that cannot be updated, or fails if one would be wrong.
    fn keep_unresolved_sources(
        &self,
        formatter: &Formatter<'_>,
    ) -> anyhow::Result<Vec<CurrentFile>> {
        let plan = formatter.plan;
        let index = formatter.resolver.index;
        let mut rebuilt_inputs = HashSet::new();
        for (source, layers) in &plan.layers {
            let source_name = &index.sources[*source].name;
            if plan.patches.contains_key(source_name) {
                let stage1 = layers.stage1.as_ref().map(|_| Origin::Stage1(*source));
                for origin in stage1.into_iter().chain([Origin::Final(*source)]) {
                    let binaries = index.sources[*source].binaries.iter();
                    rebuilt_inputs
                        .extend(binaries.map(|binary| formatter.format_input(*binary, origin)));
                }
            }
        }
        let mut files = Vec::new();
        let mut failures = Vec::new();
        for (source, reason) in plan
            .unresolved
            .iter()
            .filter(|(source, _)| self.has_source(source))
        {
            let file = self.keep_file(get_source_file_name(source))?;
            let has_rebuilt_inputs = list_references(&file.text)
                .all(|name| !name.contains(':') || rebuilt_inputs.contains(name));
            let is_patched =
                plan.patches.contains_key(source) || file.text.contains("patch.path = ");
            let has_key = self.existing_files[&file.name].rebuild_key.is_some();
            if plan.policy.keeps_recipes() && has_key && has_rebuilt_inputs && !is_patched {
                files.push(file);
            } else {
                failures.push(format!("cannot update {source}: {reason}"));
            }
        }
        if !failures.is_empty() {
            return Err(anyhow!(failures.join("\n"))).with_hint(
                "pass every --suite of the earlier import, wait for the archive, or delete \
                 debian/packages/SOURCE.toml to drop the source",
            );
        }
        Ok(files)
    }
}
