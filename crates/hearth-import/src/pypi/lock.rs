//! Reads `uv.lock` and `pylock.toml`. An installer ignores the fields of the other format, so a mix is refused.

use std::collections::BTreeMap;

use anyhow::{Context, bail, ensure};
use hearth_io::{Diagnostic, HttpUrl, TomlFile};
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::published::{ArchiveDigest, PublishedArchive, Registry};
use crate::request::is_safe_word;
use crate::{OUTSIDE_PROJECT_REASON, check_entry_count, is_inside_project};

type OtherFields = BTreeMap<String, IgnoredAny>;

#[derive(Clone, Copy, PartialEq)]
enum Format {
    Uv,
    Standard,
}

impl Format {
    /// Fails if one of `fields`, each with its format and whether it is present, is of the other format.
    fn check_fields<const N: usize>(self, fields: [(&str, Self, bool); N]) -> anyhow::Result<()> {
        for (name, format, is_present) in fields {
            ensure!(
                format == self || !is_present,
                "the file has fields of both uv.lock and pylock.toml, such as `{name}`"
            );
        }
        Ok(())
    }
}

#[derive(Deserialize)]
struct LockTable {
    version: Option<toml::Value>,
    #[serde(rename = "lock-version")]
    lock_version: Option<toml::Value>,
    #[serde(alias = "distribution")]
    package: Option<Vec<EntryTable>>,
    packages: Option<Vec<EntryTable>>,
}

#[derive(Deserialize)]
struct EntryTable {
    name: String,
    version: Option<String>,
    source: Option<toml::Table>,
    directory: Option<toml::Table>,
    sdist: Option<FileTable>,
    #[serde(default)]
    wheels: Vec<FileTable>,
    #[serde(flatten)]
    other_fields: OtherFields,
}

#[derive(Deserialize)]
struct FileTable {
    url: Option<String>,
    #[serde(alias = "filename")]
    name: Option<String>,
    path: Option<String>,
    hash: Option<String>,
    #[serde(default)]
    hashes: BTreeMap<String, String>,
    #[serde(rename = "upload-time", alias = "upload_time")]
    upload_time: Option<toml::Value>,
    #[serde(flatten)]
    other_fields: OtherFields,
}

#[derive(Debug, PartialEq)]
pub(crate) struct LockedFile {
    pub file_name: String,
    pub url: Option<HttpUrl>,
    pub digest: Option<ArchiveDigest>,
    /// Whether an installer may accept a file by another hash than `digest`.
    pub has_other_hash: bool,
    pub upload_time: Option<String>,
}

/// A package that is not one of the project's own directories.
#[derive(Debug, PartialEq)]
pub(crate) struct LockEntry {
    pub name: String,
    pub version: String,
    pub is_from_registry: bool,
    pub sdist: Option<LockedFile>,
    pub wheels: Vec<LockedFile>,
}

/// Applies the rule of PEP 503.
pub(crate) fn normalize_name(name: &str) -> String {
    let words = name.split(['-', '_', '.']).filter(|word| !word.is_empty());
    Vec::from_iter(words).join("-").to_ascii_lowercase()
}

impl FileTable {
    fn into_file(self, format: Format) -> anyhow::Result<LockedFile> {
        format.check_fields([
            ("hash", Format::Uv, self.hash.is_some()),
            ("hashes", Format::Standard, !self.hashes.is_empty()),
        ])?;
        let url = self
            .url
            .as_deref()
            .and_then(|url| url.parse::<HttpUrl>().ok());
        let location = self.name.as_deref().or(url.as_ref().map(HttpUrl::get_path));
        let location = location.or(self.path.as_deref()).or(self.url.as_deref());
        let file_name = location
            .unwrap_or_default()
            .rsplit('/')
            .next()
            .unwrap_or_default();
        let uv_hash = self
            .hash
            .as_deref()
            .and_then(|hash| hash.strip_prefix("sha256:"));
        let standard_hash = self.hashes.get("sha256").map(String::as_str);
        let parse_digest = |text: &str| {
            let mut bytes = [0; 32];
            hex::decode_to_slice(text.trim(), &mut bytes)
                .map(|()| ArchiveDigest::Sha256(bytes))
                .with_context(|| format!("{file_name:?} has the invalid SHA-256 {text:?}"))
        };
        Ok(LockedFile {
            file_name: percent_encoding::percent_decode_str(file_name)
                .decode_utf8_lossy()
                .into_owned(),
            digest: uv_hash.or(standard_hash).map(parse_digest).transpose()?,
            has_other_hash: self.hashes.len() > 1 || self.other_fields.contains_key("zstd"),
            upload_time: self.upload_time.and_then(|time| match time {
                toml::Value::Datetime(time) => Some(time.to_string()),
                time => time.as_str().map(str::to_owned),
            }),
            url,
        })
    }
}

impl EntryTable {
    /// Returns `None` for a directory of the project.
    fn into_entry(self, format: Format) -> anyhow::Result<Option<LockEntry>> {
        format.check_fields([
            ("source", Format::Uv, self.source.is_some()),
            ("directory", Format::Standard, self.directory.is_some()),
        ])?;
        let mut sources = Vec::from_iter(
            self.source
                .iter()
                .flatten()
                .map(|(kind, location)| (kind.as_str(), location.as_str())),
        );
        sources.extend(
            self.directory
                .iter()
                .map(|table| ("directory", table.get("path").and_then(toml::Value::as_str))),
        );
        sources.extend(
            ["vcs", "archive"]
                .into_iter()
                .filter(|kind| self.other_fields.contains_key(*kind))
                .map(|kind| (kind, None)),
        );
        let is_from_registry = match sources[..] {
            [("virtual" | "editable" | "directory", Some(path))]
                if is_inside_project(path) && self.sdist.is_none() && self.wheels.is_empty() =>
            {
                return Ok(None);
            }
            [] | [("registry", _)] => true,
            _ => false,
        };
        let version = self.version.unwrap_or_default();
        ensure!(
            is_safe_word(&self.name) && (version.is_empty() || is_safe_word(&version)),
            "invalid package name {:?} or version {version:?}",
            self.name
        );
        let wheels: Vec<_> = self
            .wheels
            .into_iter()
            .map(|file| file.into_file(format))
            .collect::<Result<_, _>>()?;
        for LockedFile { file_name, .. } in &wheels {
            ensure!(
                is_safe_word(file_name) && file_name.ends_with(".whl"),
                "invalid wheel name {file_name:?}"
            );
        }
        Ok(Some(LockEntry {
            name: normalize_name(&self.name),
            version,
            is_from_registry,
            sdist: self.sdist.map(|file| file.into_file(format)).transpose()?,
            wheels,
        }))
    }
}

pub(crate) fn parse_lock(file: &TomlFile) -> Result<Vec<LockEntry>, Diagnostic> {
    let lock: LockTable = file.parse()?;
    let convert_entries = || {
        let (format, version) = match (&lock.version, &lock.lock_version) {
            (Some(version), _) => (Format::Uv, version),
            (None, Some(version)) => (Format::Standard, version),
            (None, None) => bail!("missing field `version` or `lock-version`"),
        };
        format.check_fields([
            (
                "lock-version",
                Format::Standard,
                lock.lock_version.is_some(),
            ),
            ("package", Format::Uv, lock.package.is_some()),
            ("packages", Format::Standard, lock.packages.is_some()),
        ])?;
        let is_supported = match format {
            Format::Uv => version.as_integer() == Some(1),
            Format::Standard => version.as_str().is_some_and(|text| text.starts_with("1.")),
        };
        ensure!(
            is_supported,
            "version {version} is not that of a supported uv.lock or pylock.toml"
        );
        let entries = lock.package.or(lock.packages).unwrap_or_default();
        check_entry_count(entries.len())?;
        entries
            .into_iter()
            .filter_map(|entry| entry.into_entry(format).transpose())
            .collect::<anyhow::Result<_>>()
    };
    convert_entries().map_err(|error| Diagnostic::new(&file.path, format!("{error:#}")))
}

impl LockEntry {
    /// Returns the sdist and its digest, or why no wheel of the entry can be rebuilt.
    pub(crate) fn find_sdist(&self) -> Result<(&LockedFile, ArchiveDigest), &'static str> {
        if !self.is_from_registry {
            return Err(OUTSIDE_PROJECT_REASON);
        }
        if self.wheels.is_empty() {
            return Err("it has no wheel, so the installer builds it");
        }
        let sdist = self.sdist.as_ref().ok_or("it has no sdist")?;
        if !sdist.file_name.ends_with(".tar.gz") {
            return Err("its sdist is no .tar.gz file");
        }
        Ok((sdist, sdist.digest.ok_or("its sdist has no SHA-256")?))
    }

    /// Returns `None` if `wheel` has no SHA-256.
    pub(crate) fn describe_wheel(&self, wheel: &LockedFile) -> Option<PublishedArchive> {
        Some(PublishedArchive {
            registry: Registry::Pypi,
            name: self.name.clone(),
            version: self.version.clone(),
            file_name: wheel.file_name.clone(),
            digest: wheel.digest?,
            url: wheel.url.clone(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_text(text: &str) -> Result<Vec<LockEntry>, Diagnostic> {
        parse_lock(&TomlFile::new(
            "uv.lock".as_ref(),
            &text.replace("HASH", &"aB".repeat(32)),
        ))
    }

    const UV_LOCK: &str = "\u{feff}version = 1\r
[[package]]\r
name = 'project'
source = { virtual = '.' }
[[package]]
name = 'Some_Name'
version = '1+x'
wheels = [{ url = 'http://127.0.0.1/a-1%2Bx.whl', hash = 'sha256:HASH', upload-time = '2024-01-02T03:04:05Z' }]
";

    #[test]
    fn both_formats_give_the_same_entries() {
        let entries = parse_text(UV_LOCK).unwrap();
        assert_eq!(
            (
                entries.len(),
                &*entries[0].name,
                &*entries[0].wheels[0].file_name
            ),
            (1, "some-name", "a-1+x.whl")
        );
        let standard_lock = "lock-version = '1.0'
[[packages]]
name = 'project'
directory = { path = '.' }
[[packages]]
name = 'some-name'
version = '1+x'
wheels = [{ url = 'http://127.0.0.1/a-1%2Bx.whl', hashes.sha256 = 'HASH', upload-time = 2024-01-02T03:04:05Z }]
";
        assert_eq!(parse_text(standard_lock).unwrap(), entries);
    }

    #[test]
    fn invalid_and_ambiguous_locks_are_refused() {
        for (old, new, expected) in [
            ("version = 1\r", "", "missing field"),
            ("version = 1\r", "version = 4", "version 4"),
            (
                "version = 1\r",
                "version = 1\npackages = []",
                "both uv.lock and pylock.toml",
            ),
            ("Some_Name", "../x", "invalid package name"),
            ("a-1%2Bx", "..%2Fa", "invalid wheel name"),
            ("HASH", "00", "invalid SHA-256"),
            ("HASH'", "HASH', hashes.sha256 = 'HASH'", "both"),
        ] {
            let error = parse_text(&UV_LOCK.replace(old, new))
                .unwrap_err()
                .to_string();
            assert!(error.contains(expected), "{error:?} lacks {expected:?}");
        }
    }
}
