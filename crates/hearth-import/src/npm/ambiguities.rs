//! Finds where `npm ci` could install something else than the tarballs that a lock file names.
//!
//! npm reads each entry as the package's manifest, so any field can have an effect. It also resolves
//! each dependency that its entry does not satisfy, and then compares only the versions with the lock.
//! The result can replace any entry in a directory of that name.

use std::collections::HashMap;
use std::path::Path;
use std::sync::LazyLock;

use hearth_io::{Diagnostic, TomlFile};
use regex::{Captures, Regex};
use serde_json::{Map, Value};

use super::lock::{MODULE_DIRECTORY, list_module_paths};
use crate::request::is_valid_name;
use crate::{OUTSIDE_PROJECT_REASON, is_inside_project, resolves_inside_project};

/// What `Shrinkwrap.metaFromNode` of npm 11 writes.
const KNOWN_FIELDS: [&str; 29] = [
    "acceptDependencies",
    "bin",
    "bundleDependencies",
    "cpu",
    "dependencies",
    "deprecated",
    "dev",
    "devDependencies",
    "devOptional",
    "engines",
    "extraneous",
    "funding",
    "hasInstallScript",
    "hasShrinkwrap",
    "inBundle",
    "integrity",
    "libc",
    "license",
    "link",
    "name",
    "optional",
    "optionalDependencies",
    "os",
    "peer",
    "peerDependencies",
    "peerDependenciesMeta",
    "resolved",
    "version",
    "workspaces",
];
/// What it writes into the section `dependencies`, for npm 6.
const KNOWN_LEGACY_FIELDS: [&str; 11] = [
    "bundled",
    "dependencies",
    "dev",
    "devOptional",
    "extraneous",
    "integrity",
    "optional",
    "peer",
    "requires",
    "resolved",
    "version",
];
const DEPENDENCY_FIELDS: [&str; 4] = [
    "dependencies",
    "devDependencies",
    "optionalDependencies",
    "peerDependencies",
];

/// What npm-package-arg takes for a range or a tag, unless it ends like an archive.
static REGISTRY_SPECIFIER: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(?:[0-9A-Za-z_ <>=~^*|+-][0-9A-Za-z_ <>=~^*|+.-]*)?$")
        .expect("the pattern is valid")
});
/// The registry specifiers that are no tag. A tag cannot have a character that a URL escapes.
static RANGE: LazyLock<Regex> = LazyLock::new(|| {
    let number = "(?:[0-9]{1,15}|[xX*])";
    let suffix = r"-[0-9A-Za-z-]+(?:\.[0-9A-Za-z-]+)*";
    Regex::new(&format!(
        r"^$|[<>=^|+]|\S +\S|^~?v?{number}(?:\.{number}(?:\.{number}(?:{suffix})?)?)?$"
    ))
    .expect("the pattern is valid")
});

/// The paths of a lock: a directory, and packages below it. The group is the entry that contains a package.
static ENTRY_PATH: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(?:(.+)/)?node_modules/(?:@[^/]+/)?[^/@][^/]*$").expect("the pattern is valid")
});
/// The glob of a workspace that has no syntax to leave the project, apart from `..`.
static PLAIN_GLOB: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^!?[\w@.*/ -]+$").expect("the pattern is valid"));

pub(crate) struct Ambiguity {
    pub name: String,
    pub version: String,
    pub reason: String,
}

struct Checker<'a> {
    packages: &'a Map<String, Value>,
    /// The paths of the packages, by the name of their directory in lower case, as npm compares it.
    paths_by_name: &'a HashMap<String, Vec<&'a str>>,
    ambiguities: Vec<Ambiguity>,
}

fn get_directory_name(path: &str) -> &str {
    path.rsplit_once(MODULE_DIRECTORY)
        .map_or(path, |(_, name)| name)
}

fn is_registry_specifier(specifier: &str) -> bool {
    let text = specifier.to_ascii_lowercase();
    REGISTRY_SPECIFIER.is_match(specifier)
        && ![".tgz", ".tar.gz", ".tar"]
            .iter()
            .any(|suffix| text.ends_with(suffix))
}

/// Returns the name and the specifier of `npm:NAME@SPECIFIER`.
fn parse_alias(specifier: &str) -> Option<(&str, &str)> {
    let text = specifier.strip_prefix("npm:")?;
    let parts = text.rsplit_once('@').filter(|(name, _)| !name.is_empty());
    Some(parts.unwrap_or((text, "")))
}

/// Whether `version` satisfies npm's `range`. It is false for what only npm's loose parser accepts, such as `1.0.0beta`.
fn satisfies_range(version: &str, range: &str) -> bool {
    static HYPHEN_RANGE: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"^(v?[0-9]\S*) +- +(v?[0-9]\S*)$").expect("the pattern is valid")
    });
    static COMPARATOR: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"([<>]=?|~>?|[=^])? *v?([0-9][0-9A-Za-z.*+-]*)(?: +|$)")
            .expect("the pattern is valid")
    });
    // npm rejects a longer version, and rejects or rounds a number from 2^53.
    static LONG_NUMBER: LazyLock<Regex> =
        LazyLock::new(|| Regex::new("[0-9]{16}").expect("the pattern is valid"));
    if version.len() > 256 || LONG_NUMBER.is_match(version) || LONG_NUMBER.is_match(range) {
        return false;
    }
    let Ok(version) = semver::Version::parse(version) else {
        return false;
    };
    let format_cargo_comparator = |captures: &Captures| {
        let operator = captures.get(1).map_or("=", |operator| operator.as_str());
        format!("{}{},", operator.replace("~>", "~"), &captures[2])
    };
    let requirements = Vec::from_iter(range.split("||").map(|alternative| {
        let text = HYPHEN_RANGE.replace(alternative.trim(), ">=$1 <=$2");
        let text = COMPARATOR.replace_all(&text, format_cargo_comparator);
        semver::VersionReq::parse(text.trim_end_matches(',')).ok()
    }));
    // If an alternative allows every release, npm drops the others, and with them their prereleases.
    let may_allow_every_release = |requirement: &Option<semver::VersionReq>| {
        let extremes = [0, u64::MAX].map(|major| semver::Version::new(major, 0, 0));
        requirement
            .as_ref()
            .is_none_or(|requirement| extremes.iter().all(|version| requirement.matches(version)))
    };
    let drops_alternatives =
        requirements.len() > 1 && requirements.iter().any(may_allow_every_release);
    // npm completes a partial lower bound to a release: `^1` excludes 1.0.0-a, unlike Cargo's.
    let orders_prereleases_as_npm = |comparator: &semver::Comparator| {
        comparator.patch.is_some() || comparator.op == semver::Op::Less
    };
    requirements.iter().flatten().any(|requirement| {
        let mut comparators = requirement.comparators.iter();
        requirement.matches(&version)
            && (version.pre.is_empty()
                || !drops_alternatives && comparators.all(orders_prereleases_as_npm))
    })
}

/// Whether each glob in `workspaces` of `manifest` can only match paths inside the project.
fn has_only_inner_workspaces(manifest: &Value) -> bool {
    let workspaces = &manifest["workspaces"];
    let is_inner = |glob: &str| PLAIN_GLOB.is_match(glob) && !glob.contains("..");
    match workspaces.get("packages").unwrap_or(workspaces) {
        Value::Array(globs) => globs.iter().all(|glob| glob.as_str().is_some_and(is_inner)),
        value => value.is_null(),
    }
}

/// Returns the path in the lock that `relative_path` has in `directory`.
fn join_paths(directory: &str, relative_path: &str) -> String {
    let mut components = Vec::new();
    for component in directory.split('/').chain(relative_path.split('/')) {
        match component {
            "" | "." => {}
            ".." if components.last().is_some_and(|last| *last != "..") => drop(components.pop()),
            _ => components.push(component),
        }
    }
    components.join("/")
}

impl<'a> Checker<'a> {
    /// Reports the entry `path`, which may be absent.
    fn report_entry(&mut self, path: &str, reason: String) {
        let get_text = |key| self.packages.get(path)?[key].as_str();
        let name = get_text("name").unwrap_or(get_directory_name(path));
        self.ambiguities.push(Ambiguity {
            name: name.escape_debug().to_string(),
            version: get_text("version")
                .unwrap_or_default()
                .escape_debug()
                .to_string(),
            reason,
        });
    }

    fn list_paths(&self, name: &str) -> &'a [&'a str] {
        let paths = self.paths_by_name.get(&name.to_lowercase());
        paths.map_or(&[], Vec::as_slice)
    }

    /// Whether npm puts the package `path` into the tree that [`Self::find_dependency`] assumes.
    fn is_in_tree(&self, path: &str) -> bool {
        let has_parent = ENTRY_PATH.captures(path).is_some_and(|captures| {
            captures.get(1).is_none_or(|parent| {
                let entry = self.packages.get(parent.as_str());
                entry.is_some_and(|entry| entry["link"] != true)
            })
        });
        let mut paths = self.list_paths(get_directory_name(path)).iter();
        has_parent && paths.all(|other| *other == path || !other.eq_ignore_ascii_case(path))
    }

    /// Whether npm keeps the entry `path` for a dependency that selects it, or else resolves the
    /// dependency to a source that each entry of that name has too.
    fn keeps_sources(&self, directory: &str, name: &str, specifier: &str, path: &str) -> bool {
        let range = parse_alias(specifier).map_or(specifier, |(_, range)| range);
        let entry = &self.packages[path];
        let target = entry["resolved"].as_str().filter(|_| entry["link"] == true);
        let target = target.and_then(|path| self.packages.get(path));
        let version = target.unwrap_or(entry)["version"].as_str();
        let has_same_source = |other: &&str| {
            self.packages[*other]["link"] != true
                && self.selects_entry(directory, name, specifier, other)
        };
        !is_registry_specifier(range)
            || matches!(range, "" | "*")
            || self.list_paths(name) == [path]
            || satisfies_range(version.unwrap_or_default(), range)
            || self.list_paths(name).iter().all(has_same_source)
    }

    /// Returns the path of the entry that Node.js loads as `name` in `directory`.
    fn find_dependency(&self, directory: &str, name: &str) -> Option<&'a str> {
        list_module_paths(directory, name)
            .find_map(|path| Some(self.packages.get_key_value(&path)?.0.as_str()))
    }

    /// Whether the dependency of `directory` on `name` gets the entry `path`, or makes `npm ci` fail.
    fn selects_entry(&self, directory: &str, name: &str, specifier: &str, path: &str) -> bool {
        let entry = &self.packages[path];
        let resolved = entry["resolved"].as_str();
        let (package_name, registry_specifier) =
            parse_alias(specifier).unwrap_or((name, specifier));
        let is_range = RANGE.is_match(registry_specifier.trim());
        match (
            is_registry_specifier(registry_specifier),
            entry["link"] == true,
        ) {
            (true, true) => is_range && package_name == name,
            // Only an entry with a URL satisfies a tag.
            (true, false) => {
                entry["name"].as_str().unwrap_or(name) == package_name
                    && (is_range || resolved.is_some())
            }
            (false, true) => {
                let relative_path = specifier
                    .strip_prefix("file:")
                    .or(specifier.starts_with('.').then_some(specifier));
                relative_path
                    .filter(|text| is_inside_project(&text.replace("..", ".")))
                    .is_some_and(|text| resolved == Some(&join_paths(directory, text)))
            }
            (false, false) => resolved == Some(specifier),
        }
    }

    /// `manifest` is the entry `directory`, or its package.json. `origin` describes it.
    fn check_dependencies(&mut self, directory: &str, manifest: &Value, origin: &str) {
        for field in DEPENDENCY_FIELDS {
            let dependencies = match &manifest[field] {
                Value::Object(dependencies) => dependencies,
                Value::Null => continue,
                Value::Array(items) if items.is_empty() => continue,
                _ => {
                    self.report_entry(directory, format!("`{field}` of {origin} is no object"));
                    continue;
                }
            };
            for (name, specifier) in dependencies {
                let path = self
                    .find_dependency(directory, name)
                    .filter(|_| is_valid_name(name));
                // npm resolves a peer dependency again if it is nested in its dependent.
                let is_misplaced = |path: &str| {
                    field == "peerDependencies"
                        && directory.contains(MODULE_DIRECTORY)
                        && Path::new(path).starts_with(directory)
                };
                let is_locked = specifier.as_str().is_some_and(|specifier| match path {
                    Some(path) if !is_misplaced(path) => {
                        self.selects_entry(directory, name, specifier, path)
                            && self.keeps_sources(directory, name, specifier, path)
                    }
                    _ => {
                        // Only an entry above `directory` can be replaced.
                        let mut paths = self.list_paths(name).iter().filter(|path| {
                            let parent = path.rsplit_once(MODULE_DIRECTORY).unwrap_or_default().0;
                            Path::new(directory).starts_with(parent)
                        });
                        is_valid_name(name)
                            && is_registry_specifier(specifier)
                            && paths
                                .all(|path| self.selects_entry(directory, name, specifier, path))
                    }
                });
                if !is_locked {
                    let reason = format!("`{field}` of {origin} can select other contents");
                    self.report_entry(path.unwrap_or(name), reason);
                }
            }
        }
    }

    /// npm links a workspace that has an entry, also instead of a package. An outer directory that
    /// nothing links is otherwise a leftover of `npm link`.
    fn check_workspaces(&mut self, manifest: &Value) {
        if has_only_inner_workspaces(manifest) {
            return;
        }
        for path in self.packages.keys().filter(|path| !is_inside_project(path)) {
            self.report_entry(path, OUTSIDE_PROJECT_REASON.to_owned());
        }
    }

    /// A package.json also has the settings of any tool, so an unknown field counts only if it has
    /// the name and the type of those with which installers alter packages.
    fn check_manifest_fields(&mut self, manifest: &Value) {
        for (field, value) in manifest.as_object().into_iter().flatten() {
            if (field.ends_with("Dependencies") || field == "packageExtensions")
                && value.as_object().is_some_and(|table| !table.is_empty())
                && !KNOWN_FIELDS.contains(&field.as_str())
                && field != "bundledDependencies"
            {
                self.report_entry("", format!("package.json has the unknown field {field:?}"));
            }
        }
    }

    /// npm 6 reads only the section `dependencies`. `parent` is the part of it for `directory`.
    fn check_legacy_section(&mut self, directory: &str, parent: &Value) {
        for (name, legacy_entry) in parent["dependencies"].as_object().into_iter().flatten() {
            let path = join_paths(directory, &format!("{MODULE_DIRECTORY}{name}"));
            let entry = self.packages.get(&path).unwrap_or(&Value::Null);
            let [version, resolved] = ["version", "resolved"].map(|key| entry[key].as_str());
            let link_target = resolved.filter(|_| entry["link"] == true);
            let has_same_source =
                legacy_entry["version"]
                    .as_str()
                    .is_some_and(|text| match link_target {
                        Some(target) => text.strip_prefix("file:") == Some(target),
                        None if resolved == Some(text) => true,
                        None => {
                            version == Some(parse_alias(text).map_or(text, |(_, version)| version))
                        }
                    });
            let mut fields = legacy_entry.as_object().into_iter().flat_map(Map::keys);
            let is_equal = has_same_source
                && legacy_entry["integrity"] == entry["integrity"]
                && [&Value::Null, &entry["resolved"]].contains(&&legacy_entry["resolved"])
                && fields.all(|field| KNOWN_LEGACY_FIELDS.contains(&field.as_str()));
            if !is_equal {
                let reason = "the section `dependencies`, which npm 6 reads, has another entry";
                self.report_entry(&path, reason.to_owned());
            }
            self.check_legacy_section(link_target.unwrap_or(&path), legacy_entry);
        }
    }

    /// `value` is the override of the package `name` in `manifest`, the project's package.json.
    fn check_override(&mut self, manifest: &Value, name: &str, value: &Value) {
        if let Value::Object(overrides) = value {
            for (key, value) in overrides {
                let parts = key
                    .char_indices()
                    .skip(1)
                    .find(|(_, character)| *character == '@');
                let child_name = parts.map_or(key.as_str(), |(index, _)| &key[..index]);
                self.check_override(manifest, if key == "." { name } else { child_name }, value);
                // The specifier in a key is the default of its value.
                if let Some((index, _)) = parts
                    && !is_registry_specifier(&key[index + 1..])
                {
                    self.check_override(manifest, child_name, &key[index + 1..].into());
                }
            }
            return;
        }
        let specifier = value.as_str().unwrap_or_default();
        // `$NAME` stands for the specifier of the project's own dependency on NAME.
        let specifiers = match specifier.strip_prefix('$') {
            Some(reference) => DEPENDENCY_FIELDS.map(|field| manifest[field][reference].as_str()),
            None => [Some(specifier), None, None, None],
        };
        for path in self.list_paths(name) {
            let mut specifiers = specifiers.iter().flatten();
            if !specifiers.all(|specifier| self.selects_entry("", name, specifier, path)) {
                let reason = "`overrides` of package.json can select other contents";
                self.report_entry(path, reason.to_owned());
            }
        }
    }
}

fn parse_json(file: &TomlFile) -> Result<Value, Diagnostic> {
    serde_json::from_str(&file.text).map_err(|error| Diagnostic::new(&file.path, error.to_string()))
}

/// If `file` has a name under which npm reads it, the project's package.json files count too.
pub(crate) fn list_ambiguities(file: &TomlFile) -> Result<Vec<Ambiguity>, Diagnostic> {
    let lock = parse_json(file)?;
    let Some(packages) = lock["packages"].as_object() else {
        return Ok(Vec::new());
    };
    let is_package = |path: &str| path.contains(MODULE_DIRECTORY);
    let mut paths_by_name = HashMap::<_, Vec<_>>::new();
    for path in packages.keys().filter(|path| is_package(path)) {
        let name = get_directory_name(path).to_lowercase();
        paths_by_name.entry(name).or_default().push(path.as_str());
    }
    let mut checker = Checker {
        packages,
        paths_by_name: &paths_by_name,
        ambiguities: Vec::new(),
    };
    checker.check_legacy_section("", &lock);
    for (path, entry) in packages {
        let is_known = |field: &str| match field {
            "integrity" | "resolved" => is_package(path) || entry["link"] == true,
            _ => KNOWN_FIELDS.contains(&field),
        };
        let mut fields = entry.as_object().into_iter().flat_map(Map::keys);
        if let Some(field) = fields.find(|field| !is_known(field)) {
            checker.report_entry(path, format!("its entry has the unknown field {field:?}"));
        }
        // A directory outside the project is not covered itself.
        if !is_inside_project(path) {
            continue;
        }
        checker.check_dependencies(path, entry, &format!("the entry {path:?}"));
        if is_package(path) && !checker.is_in_tree(path) {
            checker.report_entry(path, format!("npm does not install a package at {path:?}"));
        } else if !is_package(path) && !resolves_inside_project(&file.path, path) {
            checker.report_entry(path, OUTSIDE_PROJECT_REASON.to_owned());
        }
    }
    checker.check_workspaces(&lock["packages"][""]);
    if !["package-lock.json", "npm-shrinkwrap.json"]
        .iter()
        .any(|name| file.path.ends_with(name))
    {
        return Ok(checker.ambiguities);
    }
    let directories = packages.keys().map(String::as_str);
    let directories =
        directories.filter(|path| !path.is_empty() && !is_package(path) && is_inside_project(path));
    for directory in directories.chain([""]) {
        let relative_path = Path::new(directory).join("package.json");
        let path = file.path.with_file_name("").join(&relative_path);
        if path.exists() {
            let manifest = parse_json(&TomlFile::read(&path)?)?;
            checker.check_dependencies(directory, &manifest, &format!("{relative_path:?}"));
            if directory.is_empty() {
                checker.check_override(&manifest, "", &manifest["overrides"]);
                checker.check_workspaces(&manifest);
                checker.check_manifest_fields(&manifest);
            }
        }
    }
    Ok(checker.ambiguities)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_follow_npm() {
        for (range, inner_version, outer_version) in [
            (">= 1.0.0 < 2", "1.9.0", "2.0.0"),
            ("1.0.0 - 1.9.0", "1.9.0", "1.9.1"),
            ("v1 - v1.9", "1.9.1", "1.10.0"),
            ("v1.0.0", "1.0.0", "1.0.1"),
            ("= 1.0.0", "1.0.0", "1.0.1"),
            ("~> 1.0", "1.0.9", "1.1.0"),
            ("^ v1.2 || 3.x", "3.1.0", "2.0.0"),
            (">= 1.0.0-a", "1.0.0-b", "1.0.1-b"),
            ("1.0.0-a || *", "1.0.0", "1.0.0-a"),
            ("1.0.0-a || 2", "1.0.0-a", "1.0.0"),
            ("^1 >= 1.0.0-a", "1.0.0", "1.0.0-b"),
            (">1.0 >=1.1.0-a", "1.1.0", "1.1.0-b"),
            (">=1.0.0-a <2", "1.0.0-b", "2.0.0-b"),
            (">=1", "1.0.0", "9007199254740992.0.0"),
            ("1 || > = 2", "1.0.0", "3.0.0"),
        ] {
            assert!(satisfies_range(inner_version, range), "{range}");
            assert!(!satisfies_range(outer_version, range), "{range}");
        }
    }
}
