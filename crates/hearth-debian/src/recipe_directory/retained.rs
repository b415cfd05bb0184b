//! Keeps the recipe of a source that cannot be updated, with the inputs that it was written for.
//!
//! A recipe names its inputs. If an import gives such a name another meaning, the old definition is
//! frozen: it is copied under a name with its digest, and so is everything that it refers to.

use std::collections::{HashMap, HashSet};

use anyhow::Context;

use super::{
    BINARY_VERSIONS_KEY, CurrentFile, RecipeDirectory, TEMPLATE_FILE, get_package_name,
    get_private_file_name,
};
use crate::index::Index;
use crate::recipe::{
    FROZEN_SUFFIX, INPUT_GROUP_INFIX, PACKAGE_HEADER, PINNED_SUFFIX, PREVIOUS_PATCH_SUFFIX,
    STAGE1_BOOTSTRAP_NAME, TEMPLATE_NAME, compute_short_digest, find_patch_suffix, find_value,
    format_binary_version, format_patch_sources, get_source_name, quote_text, split_reference,
    use_patch_copy,
};
use crate::test_suite::remove_test_suite;
use crate::version::strip_recipe_suffixes;

/// Returns the text of each package in the generated file `text`.
fn split_packages(text: &str) -> impl Iterator<Item = String> {
    let tables = remove_test_suite(text).split(PACKAGE_HEADER).skip(1);
    tables.map(|table| [PACKAGE_HEADER, table.trim_end(), "\n"].concat())
}

/// Returns the text of `format_binary_versions` for the recipe `text` of `source`. An earlier importer
/// has recorded none, so it then covers the outputs that `index` still has at the recipe's version.
pub(super) fn recover_binary_versions(text: &str, source: &str, index: &Index) -> String {
    if let Some(versions) = find_value(text, BINARY_VERSIONS_KEY) {
        return versions.replace(',', "\n");
    }
    let source_version = strip_recipe_suffixes(find_value(text, "version").unwrap_or_default());
    let format_line = |name: &str| {
        let versions = index.list_versions(index.find_binary(name)?);
        versions
            .map(|binary| &index.binaries[binary])
            .filter(|binary| binary.source_name == source)
            .find_map(|binary| format_binary_version(binary, source_version))
    };
    let names = find_value(text, "arguments.binaries").unwrap_or_default();
    names.split(' ').filter_map(format_line).collect()
}

/// Gives the builds in the file `text` of `source` the patch with the version suffix `new_suffix`.
pub(super) fn replace_patch(
    text: &str,
    source: &str,
    new_suffix: Option<&str>,
    binary_versions: &str,
) -> String {
    let old_suffix = find_patch_suffix(text);
    if old_suffix == new_suffix {
        return text.to_owned();
    }
    let format_sources = |suffix| format_patch_sources(source, suffix, binary_versions);
    let old_lines = old_suffix.map(format_sources);
    let new_lines = new_suffix.map(format_sources);
    let mut new_text = String::new();
    for line in text.split_inclusive('\n') {
        let get_key = |line: &str| line.split(' ').take(2).collect::<String>();
        if let Some(version) = find_value(line, "version") {
            let version = version.trim_end_matches(old_suffix.unwrap_or_default());
            let version = [version, new_suffix.unwrap_or_default()].concat();
            new_text += &format!("version = {}\n", quote_text(version));
        } else if !old_lines
            .iter()
            .flat_map(|lines| lines.lines())
            .any(|old_line| get_key(old_line) == get_key(line))
        {
            new_text += line;
        }
        if line.starts_with("arguments.files = ") {
            new_text.extend(new_lines.as_deref());
        }
    }
    new_text
}

pub(super) struct Freezer<'a> {
    directory: &'a RecipeDirectory,
    /// The sources whose builds this import leaves unchanged.
    unchanged_sources: HashSet<&'a str>,
    /// The new name of each definition. It is `None` while that is being copied.
    frozen_names: HashMap<String, Option<String>>,
    pub files: Vec<CurrentFile>,
}

impl<'a> Freezer<'a> {
    pub(super) fn new(directory: &'a RecipeDirectory, unchanged_sources: HashSet<&'a str>) -> Self {
        Self {
            directory,
            unchanged_sources,
            frozen_names: HashMap::new(),
            files: Vec::new(),
        }
    }

    /// Returns the file `text` of a retained source, with a frozen copy for each changed input.
    pub(super) fn freeze_changed_inputs(&mut self, text: &str) -> anyhow::Result<String> {
        self.freeze_references(text, true)
    }

    fn freeze_references(&mut self, text: &str, keeps_unchanged: bool) -> anyhow::Result<String> {
        let mut new_text = String::new();
        for line in text.split_inclusive('\n') {
            let Some((prefix, reference, suffix)) = split_reference(line) else {
                new_text += line;
                continue;
            };
            let name = get_package_name(reference);
            let is_rebuilt = reference.contains(':') || name.contains(INPUT_GROUP_INFIX);
            let is_unchanged = keeps_unchanged
                && !name.ends_with(PREVIOUS_PATCH_SUFFIX)
                && self.unchanged_sources.contains(get_source_name(name));
            let has_fixed_meaning = match name.strip_suffix(PINNED_SUFFIX) {
                Some(stem) => stem.contains('_'),
                None if is_rebuilt => is_unchanged || name.ends_with(FROZEN_SUFFIX),
                None => name != TEMPLATE_NAME,
            };
            if has_fixed_meaning {
                new_text += line;
            } else {
                let new_name = self.freeze_definition(name)?;
                new_text.extend([prefix, &new_name, &reference[name.len()..], suffix]);
            }
        }
        Ok(new_text)
    }

    fn freeze_definition(&mut self, name: &str) -> anyhow::Result<String> {
        if let Some(frozen_name) = self.frozen_names.get(name) {
            let frozen_name = frozen_name.clone();
            return frozen_name.with_context(|| format!("{name} depends on itself"));
        }
        self.frozen_names.insert(name.to_owned(), None);
        let (frozen_name, file_name, text) = if let Some(stem) = name.strip_suffix(PINNED_SUFFIX) {
            self.freeze_pinned_binary(stem)?
        } else if name == TEMPLATE_NAME {
            self.freeze_template()?
        } else {
            self.freeze_package(name)?
        };
        let file = self.directory.format_file(file_name, "", |_| text.clone());
        self.files.push(file?);
        self.frozen_names
            .insert(name.to_owned(), Some(frozen_name.clone()));
        Ok(frozen_name)
    }

    fn read_package(&self, file_name: String, name: &str) -> anyhow::Result<String> {
        let file = self.directory.keep_file(file_name)?;
        split_packages(&file.text)
            .find(|text| find_value(text, "name") == Some(name))
            .with_context(|| format!("{} has no package {name}", file.name))
    }

    /// Returns the new name, its file and its text, as the next two methods do.
    fn freeze_pinned_binary(&self, stem: &str) -> anyhow::Result<(String, String, String)> {
        let name = format!("{stem}{PINNED_SUFFIX}");
        let text = self.read_package(format!("binaries/{stem}.toml"), &name)?;
        let sha256 = text.rsplit('"').nth(1).unwrap_or_default();
        let stem = format!("{stem}_{}", compute_short_digest(sha256));
        let frozen_name = format!("{stem}{PINNED_SUFFIX}");
        let text = text.replacen(&name, &frozen_name, 1);
        Ok((frozen_name, format!("binaries/{stem}.toml"), text))
    }

    fn freeze_template(&mut self) -> anyhow::Result<(String, String, String)> {
        let file = self.directory.keep_file(TEMPLATE_FILE.to_owned())?;
        let start = file.text.find("[template.");
        let start = start.with_context(|| format!("{TEMPLATE_FILE} has no template"))?;
        let text = self.freeze_references(&file.text[start..], false)?;
        let frozen_name = format!("{TEMPLATE_NAME}_{}", compute_short_digest(&text));
        let text = text.replace(
            &format!("[template.{TEMPLATE_NAME}"),
            &format!("[template.{frozen_name}"),
        );
        let file_name = format!("templates/{frozen_name}.toml");
        Ok((frozen_name, file_name, text))
    }

    fn freeze_package(&mut self, name: &str) -> anyhow::Result<(String, String, String)> {
        let source = get_source_name(name);
        let file_name = if name.contains(PREVIOUS_PATCH_SUFFIX) {
            get_private_file_name(&format!("{source}{PREVIOUS_PATCH_SUFFIX}"))
        } else {
            super::get_source_file_name(source)
        };
        let text = use_patch_copy(&self.read_package(file_name, name)?);
        let mut text = self.freeze_references(&text, false)?;
        if find_value(&text, "root").is_none() {
            let root_line = format!("\n[package.command]\nroot = \"{STAGE1_BOOTSTRAP_NAME}\"\n");
            text = text.replacen("\n[package.command]\n", &root_line, 1);
        }
        let frozen_name = format!("{name}_{}{FROZEN_SUFFIX}", compute_short_digest(&text));
        let text = text.replacen(&format!("\"{name}\""), &format!("\"{frozen_name}\""), 1);
        let file_name = get_private_file_name(&frozen_name);
        Ok((frozen_name, file_name, text))
    }
}
