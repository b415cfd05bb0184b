//! A `.buildinfo` file, which records the root and the environment of one build: deb-buildinfo(5).

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use serde::Serialize;

use crate::ARCHITECTURE;
use crate::index::{Index, Source, Stanza};
use crate::version_order::Version;

/// The only writable directory of the sandbox that can hold a source.
const BUILD_DIRECTORY: &str = "/build/";
/// The build script uses these names in [`BUILD_DIRECTORY`].
const RESERVED_NAMES: [&str; 3] = ["changelog", "files", "previous"];

#[derive(Serialize)]
pub(crate) struct BuildInfo {
    source_name: String,
    version: String,
    binary_names: BTreeSet<String>,
    /// The version of each binary of the root.
    pub installed_versions: BTreeMap<String, String>,
    /// The parent and the name of the source's directory.
    pub build_path: Option<(String, String)>,
    /// Each is `NAME=value`.
    pub variables: Vec<String>,
}

/// Returns the stanza in `text`, without the armor of an OpenPGP signature.
fn remove_signature(text: &str) -> &str {
    let signed_text = text.strip_prefix("-----BEGIN PGP SIGNED MESSAGE-----");
    let body = signed_text.and_then(|text| Some(text.split_once("\n\n")?.1));
    body.and_then(|body| body.split("\n-----BEGIN PGP SIGNATURE").next())
        .unwrap_or(text)
}

fn parse_variable(line: &str) -> anyhow::Result<String> {
    let is_name = |name: &str| {
        name.starts_with(|first: char| !first.is_ascii_digit())
            && name
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
    };
    let (name, value) = line
        .trim()
        .split_once("=\"")
        .and_then(|(name, value)| Some((name, value.strip_suffix('"')?)))
        .filter(|(name, _)| is_name(name))
        .with_context(|| format!("Environment has {line:?}: expected NAME=\"value\""))?;
    Ok(format!(
        "{name}={}",
        value.replace("\\\"", "\"").replace("\\\\", "\\")
    ))
}

fn parse_build_path(path: &str) -> anyhow::Result<(String, String)> {
    let names = Vec::from_iter(path.strip_prefix(BUILD_DIRECTORY).unwrap_or("").split('/'));
    ensure!(
        names.iter().all(|name| !matches!(*name, "" | "." | ".."))
            && !RESERVED_NAMES.contains(&names[0]),
        "Build-Path is {path:?}: expected a directory below {BUILD_DIRECTORY}, other than {RESERVED_NAMES:?}"
    );
    let (parent, name) = path.rsplit_once('/').unwrap_or_default();
    Ok((parent.to_owned(), name.to_owned()))
}

impl BuildInfo {
    /// It checks no signature: the archive's indexes supply every digest.
    pub(crate) fn parse(text: &str) -> anyhow::Result<Self> {
        let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n");
        let stanza = Stanza::parse(remove_signature(&text).trim())?;
        let architecture = stanza.get_field("Build-Architecture")?;
        ensure!(
            architecture == ARCHITECTURE,
            "Build-Architecture is {architecture}: expected {ARCHITECTURE}"
        );
        let parse_relation = |text: &str| {
            let (name, version) = text
                .split_once("(=")
                .and_then(|(name, version)| Some((name.trim(), version.trim().strip_suffix(')')?)))
                .with_context(|| {
                    format!("Installed-Build-Depends has {text:?}: expected NAME (= VERSION)")
                })?;
            let name = name.trim_end_matches(&format!(":{ARCHITECTURE}"));
            anyhow::Ok((name.to_owned(), version.trim().to_owned()))
        };
        let relations = stanza.get_field("Installed-Build-Depends")?.split(',');
        let variables = stanza.find_field("Environment").unwrap_or_default().lines();
        let source_name = stanza.get_field("Source")?.split(' ').next();
        Ok(Self {
            source_name: source_name.unwrap_or_default().to_owned(),
            version: stanza.get_field("Version")?.to_owned(),
            binary_names: stanza
                .get_field("Binary")?
                .split_whitespace()
                .map(str::to_owned)
                .collect(),
            installed_versions: relations.map(parse_relation).collect::<Result<_, _>>()?,
            build_path: stanza
                .find_field("Build-Path")
                .map(parse_build_path)
                .transpose()?,
            variables: variables
                .filter(|line| !line.trim().is_empty())
                .map(parse_variable)
                .collect::<Result<_, _>>()?,
        })
    }

    /// Returns the archive's binaries of `source` that this build has made.
    pub(crate) fn list_binaries(&self, index: &Index, source: &Source) -> Vec<usize> {
        let binaries = source.binaries.iter().copied();
        binaries
            .filter(|binary| self.binary_names.contains(&index.binaries[*binary].name))
            .collect()
    }

    /// Whether this build was a binary-only rebuild of `source`, such as `+b1`.
    pub(crate) fn is_rebuild_of(&self, source: &Source) -> bool {
        self.version
            .parse::<Version>()
            .is_ok_and(|version| version != source.version)
    }

    /// Returns the binaries of the recorded root that `base` lacks.
    pub(crate) fn resolve_root(
        &self,
        index: &Index,
        source: &Source,
        base: &BTreeSet<usize>,
    ) -> anyhow::Result<BTreeSet<usize>> {
        let version: Version = self.version.parse()?;
        let binaries = self.list_binaries(index, source);
        let has_version = |binary: &usize| index.binaries[*binary].version == version;
        ensure!(
            self.source_name == source.name
                && !binaries.is_empty()
                && (source.version == version || binaries.iter().any(has_version)),
            "its buildinfo is of {} {version}, but the archive has binaries of {} {}",
            self.source_name,
            source.name,
            source.version
        );
        let mut root = BTreeSet::new();
        let mut missing_binaries = Vec::new();
        for (name, version) in &self.installed_versions {
            let expected: Version = version.parse()?;
            let mut versions = index
                .find_binary(name)
                .into_iter()
                .flat_map(|binary| index.list_versions(binary));
            match versions.find(|binary| index.binaries[*binary].version == expected) {
                Some(binary) => drop(root.insert(binary)),
                None => missing_binaries.push(format!("{name} {version}")),
            }
        }
        ensure!(
            missing_binaries.is_empty(),
            "no suite has these binaries of its buildinfo: {}",
            missing_binaries.join(", ")
        );
        Ok(&root - base)
    }
}
