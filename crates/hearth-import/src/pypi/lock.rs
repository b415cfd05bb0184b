//! Reads `uv.lock` and `pylock.toml`.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use hearth_io::{Diagnostic, HttpUrl, TomlFile};
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::check_entry_count;
use crate::published::{ArchiveDigest, PublishedArchive, Registry};
use crate::request::is_safe_word;

#[derive(Deserialize)]
struct LockTable {
    #[serde(alias = "lock-version")]
    version: toml::Value,
    #[serde(default, alias = "packages")]
    package: Vec<EntryTable>,
}

#[derive(Deserialize)]
struct EntryTable {
    name: String,
    version: Option<String>,
    #[serde(default)]
    source: BTreeMap<String, IgnoredAny>,
    directory: Option<IgnoredAny>,
    sdist: Option<FileTable>,
    #[serde(default)]
    wheels: Vec<FileTable>,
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
}

#[derive(Debug, PartialEq)]
pub(crate) struct LockedFile {
    pub file_name: String,
    pub url: Option<HttpUrl>,
    pub digest: Option<ArchiveDigest>,
    pub upload_time: Option<String>,
}

/// A package that is not one of the project's own directories.
#[derive(Debug, PartialEq)]
pub(crate) struct LockEntry {
    pub name: String,
    pub version: String,
    pub sdist: Option<LockedFile>,
    pub wheels: Vec<LockedFile>,
}

/// Applies the rule of PEP 503.
pub(crate) fn normalize_name(name: &str) -> String {
    let words = name.split(['-', '_', '.']).filter(|word| !word.is_empty());
    Vec::from_iter(words).join("-").to_ascii_lowercase()
}

impl FileTable {
    fn into_file(self) -> anyhow::Result<LockedFile> {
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
        ensure!(
            self.hash.is_none() || self.hashes.is_empty(),
            "{file_name:?} has both `hash` and `hashes`"
        );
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
            upload_time: self.upload_time.and_then(|time| match time {
                toml::Value::Datetime(time) => Some(time.to_string()),
                time => time.as_str().map(str::to_owned),
            }),
            url,
        })
    }
}

impl EntryTable {
    fn is_local_directory(&self) -> bool {
        let has_local_source = ["virtual", "editable", "directory"]
            .iter()
            .any(|key| self.source.contains_key(*key));
        (self.directory.is_some() || has_local_source && self.source.len() == 1)
            && self.sdist.is_none()
            && self.wheels.is_empty()
    }

    fn into_entry(self) -> anyhow::Result<LockEntry> {
        let version = self.version.unwrap_or_default();
        ensure!(
            is_safe_word(&self.name) && (version.is_empty() || is_safe_word(&version)),
            "invalid package name {:?} or version {version:?}",
            self.name
        );
        let wheels: Vec<_> = self
            .wheels
            .into_iter()
            .map(FileTable::into_file)
            .collect::<Result<_, _>>()?;
        for LockedFile { file_name, .. } in &wheels {
            ensure!(
                is_safe_word(file_name) && file_name.ends_with(".whl"),
                "invalid wheel name {file_name:?}"
            );
        }
        Ok(LockEntry {
            name: normalize_name(&self.name),
            version,
            sdist: self.sdist.map(FileTable::into_file).transpose()?,
            wheels,
        })
    }
}

pub(crate) fn parse_lock(file: &TomlFile) -> Result<Vec<LockEntry>, Diagnostic> {
    let lock: LockTable = file.parse()?;
    let convert_entries = || {
        let is_supported = lock.version.as_integer() == Some(1)
            || lock
                .version
                .as_str()
                .is_some_and(|text| text.starts_with("1."));
        ensure!(
            is_supported,
            "version {} is not that of a supported uv.lock or pylock.toml",
            lock.version
        );
        check_entry_count(lock.package.len())?;
        let entries = lock
            .package
            .into_iter()
            .filter(|entry| !entry.is_local_directory());
        entries
            .map(EntryTable::into_entry)
            .collect::<anyhow::Result<_>>()
    };
    convert_entries().map_err(|error| Diagnostic::new(&file.path, format!("{error:#}")))
}

impl LockEntry {
    /// Returns the sdist and its digest, or why no wheel of the entry can be rebuilt.
    pub(crate) fn find_sdist(&self) -> Result<(&LockedFile, ArchiveDigest), &'static str> {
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
                "duplicate field",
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
