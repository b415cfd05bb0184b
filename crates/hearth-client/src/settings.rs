//! `settings.toml`: the channel, the policy and the sources of a client.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use hearth_core::ChannelName;
use hearth_io::{
    ClientOptions, Diagnostic, NetworkTimeout, SourceLocation, TomlFile, load_toml, parse_path,
};
use hearth_verify::Policy;
use serde::{Deserialize, Serialize};

use crate::{Directories, Discovery};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    #[serde(default)]
    pub version: SettingsVersion,
    pub channel: ChannelName,
    /// `default`, `three`, or the path of a policy file, relative to the settings file.
    #[serde(default = "get_default_policy")]
    pub policy: String,
    /// URLs or directories of mirrors, caches and peers, in order of preference.
    #[serde(default)]
    pub sources: Vec<SourceLocation>,
    /// Whether the mirrors that the charter lists follow `sources`.
    #[serde(default = "get_true")]
    pub use_mirrors: bool,
    /// How to find peers, which are asked before the mirrors.
    #[serde(default)]
    pub peers: BTreeSet<Discovery>,
    /// How long a download may make no progress.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub network_timeout: Option<NetworkTimeout>,
}

/// The only version of the file that this program reads.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct SettingsVersion;

impl From<SettingsVersion> for u32 {
    fn from(_: SettingsVersion) -> Self {
        1
    }
}

impl TryFrom<u32> for SettingsVersion {
    type Error = String;

    fn try_from(version: u32) -> Result<Self, String> {
        let expected = u32::from(Self);
        (version == expected)
            .then_some(Self)
            .ok_or(format!("settings version {version} is not {expected}"))
    }
}

fn get_default_policy() -> String {
    "default".to_owned()
}

fn get_true() -> bool {
    true
}

impl Settings {
    /// Returns the settings that install from the charter's mirrors under the `default` policy.
    pub fn new(channel: ChannelName) -> Self {
        Self {
            version: SettingsVersion,
            channel,
            policy: get_default_policy(),
            sources: Vec::new(),
            use_mirrors: true,
            peers: BTreeSet::new(),
            network_timeout: None,
        }
    }

    pub fn create_http_options(&self) -> ClientOptions {
        ClientOptions {
            network_timeout: self.network_timeout,
            ..ClientOptions::default()
        }
    }

    pub fn get_path(directories: &Directories) -> PathBuf {
        directories.config.join("settings.toml")
    }

    pub fn read(directories: &Directories) -> Result<Self, Diagnostic> {
        load_toml(&Self::get_path(directories))
    }

    /// Returns `sources` with each directory made absolute.
    pub(crate) fn list_locations(&self, directories: &Directories) -> Vec<SourceLocation> {
        let resolve_location = |source: &SourceLocation| match source {
            SourceLocation::Directory(path) => {
                SourceLocation::Directory(directories.config.join(path))
            }
            url => url.clone(),
        };
        self.sources.iter().map(resolve_location).collect()
    }

    /// A file with the credentials or the query of a source is readable only by its owner.
    pub(crate) fn write(&self, directories: &Directories) -> std::io::Result<()> {
        let mut table = toml::Table::try_from(self).map_err(std::io::Error::other)?;
        let sources = Vec::from_iter(self.sources.iter().map(SourceLocation::expose_secrets));
        table.insert("sources".into(), sources.into());
        let text = toml::to_string_pretty(&table).map_err(std::io::Error::other)?;
        let path = Self::get_path(directories);
        if self.sources.iter().any(SourceLocation::has_secrets) {
            hearth_io::fs::write_private_user_file(&path, text.as_bytes())
        } else {
            hearth_io::fs::write_user_file(&path, text.as_bytes())
        }
    }
}

/// Returns the built-in policy `name`, or else that of the file `name`, relative to `directory`.
pub fn load_policy(name: &str, directory: &Path) -> Result<Policy, Diagnostic> {
    if let Some(policy) = Policy::get_builtin(name.trim()) {
        return Ok(policy);
    }
    let path = parse_path(name).map_err(|cause| Diagnostic::new(Path::new(name), cause))?;
    let file = TomlFile::read(&directory.join(path)).map_err(|error| match error.hint {
        Some(_) => error,
        None => error.with_hint("a policy is `default`, `three` or the path of a policy file"),
    })?;
    // A truncated file must not stand for the default policy, which may be weaker.
    let is_setting = |(key, value): (&String, &toml::Value)| {
        key != "version" && value.as_table().is_none_or(|table| !table.is_empty())
    };
    let policy = file.parse()?;
    if !file.parse::<toml::Table>()?.iter().any(is_setting) {
        return Err(
            Diagnostic::new(&file.path, "the policy file is empty: it has no setting")
                .with_hint("write `base = \"default\"` for the default policy"),
        );
    }
    Ok(policy)
}
