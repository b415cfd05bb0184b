//! Reads `package-lock.json`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use hearth_io::{Diagnostic, HttpUrl, TomlFile};
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::published::{ArchiveDigest, PublishedArchive, Registry};
use crate::request::{is_safe_word, is_valid_name};
use crate::{OUTSIDE_PROJECT_REASON, check_entry_count, is_inside_project};

pub(super) const MODULE_DIRECTORY: &str = "node_modules/";
/// npm clones a URL of these hosts, whatever its suffix, and ignores the `integrity`.
const GIT_HOSTS: [&str; 5] = [
    "github.com",
    "gist.github.com",
    "gitlab.com",
    "bitbucket.org",
    "git.sr.ht",
];

#[derive(Deserialize)]
struct LockTable {
    name: Option<String>,
    version: Option<String>,
    #[serde(rename = "lockfileVersion")]
    format_version: u32,
    packages: Option<BTreeMap<String, EntryTable>>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct EntryTable {
    name: Option<String>,
    version: String,
    resolved: Option<String>,
    integrity: String,
    link: bool,
    in_bundle: bool,
    has_shrinkwrap: bool,
    os: serde_json::Value,
    cpu: serde_json::Value,
    libc: serde_json::Value,
    optional: bool,
    has_install_script: bool,
    bin: BTreeMap<String, String>,
    dependencies: BTreeMap<String, IgnoredAny>,
    dev_dependencies: BTreeMap<String, IgnoredAny>,
    optional_dependencies: BTreeMap<String, IgnoredAny>,
    peer_dependencies: serde_json::Value,
    peer_dependencies_meta: serde_json::Value,
    /// Without it, serde would also read an array as this struct.
    #[serde(flatten)]
    _other_fields: IgnoredAny,
}

#[derive(Debug)]
pub(crate) struct Lock {
    pub name: Option<String>,
    pub version: String,
    /// In the order of their paths, without the project's own directories.
    pub entries: Vec<LockEntry>,
    /// Whether the lock has links to the project's own directories.
    pub has_links: bool,
}

#[derive(Debug)]
pub(crate) struct LockEntry {
    pub path: String,
    pub name: String,
    pub version: String,
    /// The registry's tarball, or why the entry has none.
    pub archive: Result<PublishedArchive, &'static str>,
    pub is_bundled: bool,
    /// Whether npm takes its dependencies from a lock file in its tarball.
    pub has_shrinkwrap: bool,
    pub supports_toolchain: bool,
    /// Whether it has an install script that may fail.
    pub has_optional_script: bool,
    /// The paths of the optional packages that require it.
    pub optional_dependents: Vec<String>,
    /// Whether the project depends on it directly.
    pub is_direct: bool,
    /// The file of each of its programs, if npm links them in the project's `node_modules/.bin`.
    pub programs: BTreeMap<String, String>,
}

impl Lock {
    /// Returns the paths of the packages that npm omits if the script of the optional package `entry` fails.
    pub(super) fn list_optional_dependents<'a>(
        &'a self,
        entry: &'a LockEntry,
    ) -> BTreeSet<&'a str> {
        let mut paths = BTreeSet::new();
        let mut pending_paths = Vec::from_iter(&entry.optional_dependents);
        while let Some(path) = pending_paths.pop() {
            if paths.insert(path.as_str())
                && let Ok(index) = self
                    .entries
                    .binary_search_by_key(&path, |entry| &entry.path)
            {
                pending_paths.extend(&self.entries[index].optional_dependents);
            }
        }
        paths
    }
}

/// Returns the paths at which Node.js looks for the package `name` from `directory`, in that order.
pub(super) fn list_module_paths(directory: &str, name: &str) -> impl Iterator<Item = String> {
    Path::new(directory).ancestors().map(move |ancestor| {
        let path = ancestor.join(format!("{MODULE_DIRECTORY}{name}"));
        path.to_string_lossy().into_owned()
    })
}

/// Applies npm's rule for `os`, `cpu` and `libc`, which are one value or a list, and exclude with `!`.
fn allows_value(field: &serde_json::Value, value: &str) -> bool {
    let items = field
        .as_array()
        .map_or(std::slice::from_ref(field), Vec::as_slice);
    let items = Vec::from_iter(items.iter().filter_map(serde_json::Value::as_str));
    !items
        .iter()
        .any(|item| item.strip_prefix('!') == Some(value))
        && (items == ["any"]
            || items.contains(&value)
            || items.iter().all(|item| item.starts_with('!')))
}

fn is_tarball_url(url: &HttpUrl) -> bool {
    let host = url.get_host().trim_start_matches("www.");
    let path = url.get_path();
    !GIT_HOSTS.contains(&host)
        || host == "gitlab.com" && path.contains("/-/") && path.ends_with(".tgz")
}

/// Returns the SHA-512 of `integrity`, if npm accepts no other file. It accepts any one of several
/// hashes of the strongest algorithm, and splits at other spaces than Rust does.
fn parse_integrity(integrity: &str) -> Option<[u8; 64]> {
    let mut digests = Vec::new();
    for hash in integrity.split_ascii_whitespace() {
        let (algorithm, text) = hash.split_once('-')?;
        let digest = BASE64_STANDARD.decode(text).ok()?;
        match algorithm {
            "sha512" => digests.push(digest),
            "sha1" | "sha256" | "sha384" => {}
            _ => return None,
        }
    }
    digests
        .pop()
        .filter(|_| digests.is_empty())?
        .try_into()
        .ok()
}

impl EntryTable {
    /// Whether this is a link to another entry, which is a directory of the project or is listed itself.
    fn is_internal_link(&self, packages: &BTreeMap<String, Self>) -> bool {
        let Some(path) = self
            .resolved
            .as_ref()
            .filter(|_| self.link && self.integrity.is_empty())
        else {
            return false;
        };
        is_inside_project(path)
            && (path.is_empty()
                || packages.get(path).is_some_and(|target| {
                    !target.link
                        && (path.contains(MODULE_DIRECTORY)
                            || target.resolved.is_none() && target.integrity.is_empty())
                }))
    }

    fn describe_archive(&self, name: &str) -> Result<PublishedArchive, &'static str> {
        if self.link {
            return Err(OUTSIDE_PROJECT_REASON);
        }
        let url = self.resolved.as_deref().map(|text| {
            let url = text.parse::<HttpUrl>().ok().filter(is_tarball_url);
            url.ok_or("it is not from a registry")
        });
        let url = url.transpose()?;
        if self.in_bundle && self.integrity.is_empty() {
            return Err("it is bundled in another package");
        }
        let digest = parse_integrity(&self.integrity).filter(|_| is_safe_word(&self.version));
        Ok(PublishedArchive {
            registry: Registry::Npm,
            name: name.to_owned(),
            version: self.version.clone(),
            file_name: format!(
                "{}-{}.tgz",
                name.trim_start_matches('@').replace('/', "-"),
                self.version
            ),
            digest: ArchiveDigest::Sha512(
                digest.ok_or("it lacks a version or a single valid SHA-512")?,
            ),
            url,
        })
    }

    fn list_required_names(&self) -> impl Iterator<Item = &String> {
        let peers = self
            .peer_dependencies
            .as_object()
            .into_iter()
            .flat_map(|table| table.keys());
        let peers = peers.filter(|name| self.peer_dependencies_meta[*name]["optional"] != true);
        let names = self.dependencies.keys().chain(peers);
        names.filter(|name| !self.optional_dependencies.contains_key(*name))
    }

    fn depends_on(&self, name: &str) -> bool {
        [
            &self.dependencies,
            &self.dev_dependencies,
            &self.optional_dependencies,
        ]
        .iter()
        .any(|names| names.contains_key(name))
    }
}

fn parse_lock(text: &str) -> anyhow::Result<Lock> {
    // npm drops the lines with such markers, even inside strings.
    ensure!(
        !["<", "=", ">"]
            .iter()
            .all(|marker| text.contains(&marker.repeat(7))),
        "the file has the markers of a merge conflict"
    );
    let lock: LockTable = serde_json::from_str(text)?;
    ensure!(
        matches!(lock.format_version, 2 | 3),
        "lockfileVersion {} is not supported; `npm install --package-lock-only --lockfile-version 3` converts it",
        lock.format_version
    );
    let mut packages = lock.packages.context("missing field `packages`")?;
    let root = packages.remove("").unwrap_or_default();
    check_entry_count(packages.len())?;
    let mut optional_dependents = BTreeMap::<_, Vec<_>>::new();
    for (path, table) in packages.iter().filter(|(_, table)| table.optional) {
        for name in table.list_required_names() {
            if let Some(dependency) =
                list_module_paths(path, name).find(|path| packages.contains_key(path))
            {
                optional_dependents
                    .entry(dependency)
                    .or_default()
                    .push(path.clone());
            }
        }
    }
    let mut entries = Vec::new();
    for (path, table) in packages
        .iter()
        .filter(|(_, table)| !table.is_internal_link(&packages))
    {
        ensure!(!path.contains('\\'), "path {path:?} has a backslash");
        let Some((parent, directory_name)) = path.rsplit_once(MODULE_DIRECTORY) else {
            continue;
        };
        let name = table.name.as_deref().unwrap_or(directory_name);
        // A workspace or a linked directory may have any name.
        let (directory, module_path) = path.split_once(MODULE_DIRECTORY).unwrap_or_default();
        ensure!(
            is_valid_name(name)
                && directory
                    .split_terminator('/')
                    .all(|component| !matches!(component, "" | "."))
                && module_path.split('/').all(|component| is_safe_word(
                    component.strip_prefix('@').unwrap_or(component)
                )),
            "invalid path {path:?} or package name {name:?}"
        );
        let is_direct = parent.is_empty() && root.depends_on(directory_name);
        let is_valid_program = |(program, file): (&String, &String)| {
            is_safe_word(program)
                && !file.contains(char::is_control)
                && !file.split('/').any(|component| component == "..")
        };
        ensure!(
            !is_direct || table.bin.iter().all(is_valid_program),
            "{path} has an invalid program name or file among {:?}",
            table.bin
        );
        let mut programs = table.bin.clone();
        programs.retain(|program, file| parent.is_empty() && is_valid_program((program, file)));
        let platform = [
            (&table.os, "linux"),
            (&table.cpu, "x64"),
            (&table.libc, "glibc"),
        ];
        entries.push(LockEntry {
            path: path.clone(),
            name: name.to_owned(),
            version: table.version.clone(),
            archive: if is_inside_project(directory) {
                table.describe_archive(name)
            } else {
                Err(OUTSIDE_PROJECT_REASON)
            },
            is_bundled: table.in_bundle,
            has_shrinkwrap: table.has_shrinkwrap,
            supports_toolchain: platform
                .iter()
                .all(|(field, value)| allows_value(field, value)),
            has_optional_script: table.optional && table.has_install_script,
            optional_dependents: optional_dependents.remove(path).unwrap_or_default(),
            is_direct,
            programs,
        });
    }
    Ok(Lock {
        name: lock.name,
        version: lock.version.unwrap_or_default(),
        entries,
        has_links: packages.values().any(|table| table.link),
    })
}

/// `file` supplies the size limit and the normalized text.
pub(crate) fn parse_lock_file(file: &TomlFile) -> Result<Lock, Diagnostic> {
    let shrinkwrap_path = file.path.with_file_name("npm-shrinkwrap.json");
    if file.path.ends_with("package-lock.json") && shrinkwrap_path.exists() {
        let error = Diagnostic::new(
            &file.path,
            "npm ignores this file, because npm-shrinkwrap.json exists",
        );
        return Err(error.with_hint(format!("pass {}", shrinkwrap_path.display())));
    }
    parse_lock(&file.text).map_err(|error| Diagnostic::new(&file.path, format!("{error:#}")))
}

pub(super) fn read_lock_file(path: &Path) -> Result<Lock, Diagnostic> {
    parse_lock_file(&TomlFile::read(path)?)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn parse_entry(path: &str, fields: Value) -> anyhow::Result<LockEntry> {
        let mut entry = json!({"version": "1.0.0", "integrity": format!("sha512-{}", BASE64_STANDARD.encode([1; 64]))});
        entry
            .as_object_mut()
            .unwrap()
            .extend(fields.as_object().unwrap().clone());
        let lock = json!({"lockfileVersion": 3, "packages": {"": {"dependencies": {"a": "1"}}, path: entry}});
        Ok(parse_lock(&lock.to_string())?.entries.remove(0))
    }

    #[test]
    fn scopes_aliases_and_programs_are_read() {
        let entry = parse_entry(
            "node_modules/a/node_modules/@b/c",
            json!({"bin": {"c": "c.js"}}),
        )
        .unwrap();
        assert_eq!((&*entry.name, entry.programs.len()), ("@b/c", 0));
        assert_eq!(entry.archive.unwrap().file_name, "b-c-1.0.0.tgz");
        let entry = parse_entry(
            "node_modules/a",
            json!({"name": "real", "bin": {"a": "a.js"}}),
        )
        .unwrap();
        assert_eq!(
            (&*entry.name, entry.programs),
            ("real", [("a".to_owned(), "a.js".to_owned())].into())
        );
    }

    #[test]
    fn optional_dependents_end_at_an_optional_dependency() {
        let lock = json!({"lockfileVersion": 3, "packages": {
            "node_modules/failing": {"optional": true, "hasInstallScript": true},
            "node_modules/a": {"optional": true, "dependencies": {"failing": "1", "b": "1"}},
            "node_modules/b": {"optional": true, "peerDependencies": {"a": "1"}},
            "node_modules/c": {"optional": true, "optionalDependencies": {"b": "1"}},
            "node_modules/d": {"optional": true, "dependencies": {"failing": "2"}},
            "node_modules/d/node_modules/failing": {"optional": true},
            "node_modules/e": {"optional": true, "peerDependencies": {"a": "1"}, "peerDependenciesMeta": {"a": {"optional": true}}},
        }});
        let lock = parse_lock(&lock.to_string()).unwrap();
        assert_eq!(
            lock.list_optional_dependents(lock.entries.last().unwrap()),
            ["node_modules/a", "node_modules/b"].into()
        );
    }

    #[test]
    fn the_platform_follows_npm() {
        for (fields, expected) in [
            (json!({"os": ["!win32"], "cpu": "x64"}), true),
            (json!({"os": ["darwin"]}), false),
            (json!({"os": ["!linux"]}), false),
            (json!({"os": ["linux"], "libc": ["musl"]}), false),
        ] {
            assert_eq!(
                parse_entry("node_modules/a", fields)
                    .unwrap()
                    .supports_toolchain,
                expected
            );
        }
    }

    #[test]
    fn an_entry_whose_hash_does_not_decide_its_contents_has_no_archive() {
        let hash = format!("sha512-{}", BASE64_STANDARD.encode([1; 64]));
        for fields in [
            json!({"resolved": "git+file:///a#0"}),
            json!({"integrity": "sha1-AAAA"}),
            json!({"integrity": format!("{hash} {hash}")}),
            json!({"integrity": "", "inBundle": true}),
        ] {
            assert!(
                parse_entry("node_modules/a", fields)
                    .unwrap()
                    .archive
                    .is_err()
            );
        }
    }

    #[test]
    fn unsafe_paths_and_other_formats_are_refused() {
        let outside_entry = parse_entry("../node_modules/a", json!({})).unwrap();
        assert_eq!(outside_entry.archive, Err(OUTSIDE_PROJECT_REASON));
        for path in [
            "./node_modules/a",
            "node_modules/../node_modules/a",
            "/node_modules/a",
            "node_modules/a b",
            "node_modules/.bin",
        ] {
            assert!(parse_entry(path, json!({})).is_err(), "{path}");
        }
        assert!(parse_entry("node_modules/a", json!({"bin": {"../a": "a.js"}})).is_err());
        for text in [
            "{}",
            r#"{"lockfileVersion": 1}"#,
            r#"{"lockfileVersion": 3}"#,
            &"[".repeat(100_000),
        ] {
            assert!(parse_lock(text).is_err());
        }
    }
}
