//! The archive's `Packages` and `Sources` indexes.

use std::collections::HashMap;

use anyhow::{Context, anyhow, bail, ensure};
use debian_control::lossy::Relation;
use debian_control::relations::{BuildProfile, VersionConstraint};
use hearth_core::PackageName;
use rayon::prelude::*;

use crate::ARCHITECTURE;
use crate::version_order::Version;

/// Relations of which one must hold.
pub(crate) type Alternatives = Vec<Relation>;

#[derive(Debug, Clone)]
pub(crate) struct ArchiveFile {
    pub url: String,
    pub size: u64,
    pub sha256: String,
}

pub(crate) struct Stanza(deb822_fast::Paragraph);

impl Stanza {
    pub(crate) fn parse(text: &str) -> anyhow::Result<Self> {
        Ok(Self(text.parse()?))
    }

    pub(crate) fn find_field(&self, key: &str) -> Option<&str> {
        self.0.get(key)
    }

    pub(crate) fn get_field(&self, key: &str) -> anyhow::Result<&str> {
        self.find_field(key)
            .with_context(|| format!("the field {key} is missing"))
    }

    /// The name becomes a file name and a shell word. `_` is reserved for generated names.
    pub(crate) fn parse_name(&self) -> anyhow::Result<String> {
        let name = self.get_field("Package")?;
        ensure!(
            name.parse::<PackageName>().is_ok() && !name.contains('_'),
            "invalid package name {name:?}"
        );
        Ok(name.to_owned())
    }

    pub(crate) fn parse_files(
        &self,
        key: &str,
        directory_url: &str,
    ) -> anyhow::Result<Vec<ArchiveFile>> {
        let parse_file = |words: &[&str]| match words {
            [sha256, size, name] => Ok(ArchiveFile {
                url: format!("{directory_url}/{name}"),
                size: size.parse()?,
                sha256: sha256.to_ascii_lowercase(),
            }),
            _ => bail!("the field {key} has the incomplete line {words:?}"),
        };
        Vec::from_iter(self.get_field(key)?.split_whitespace())
            .chunks(3)
            .map(parse_file)
            .collect()
    }

    /// Returns the relations of the fields `keys` that apply to a native build without profiles.
    fn parse_relations(&self, keys: &[&str]) -> anyhow::Result<Vec<Alternatives>> {
        let mut clauses = Vec::new();
        for clause in keys
            .iter()
            .filter_map(|key| self.find_field(key))
            .flat_map(|text| text.split(','))
        {
            let mut alternatives = Vec::new();
            for text in clause
                .split('|')
                .map(str::trim)
                .filter(|text| !text.is_empty())
            {
                let relation = text
                    .parse()
                    .map_err(|error| anyhow!("invalid relation {text:?}: {error}"))?;
                alternatives.extend(Some(relation).filter(is_applicable));
            }
            clauses.extend((!alternatives.is_empty()).then_some(alternatives));
        }
        Ok(clauses)
    }
}

fn matches_architecture(pattern: &str) -> bool {
    let tuple = [ARCHITECTURE, "linux", "gnu", "base"];
    pattern
        .rsplit('-')
        .zip(tuple)
        .all(|(part, expected)| part == "any" || part == expected)
}

fn is_applicable(relation: &Relation) -> bool {
    let is_negated = |profile: &BuildProfile| matches!(profile, BuildProfile::Disabled(_));
    // Either every pattern of a list is negated, or none is.
    let includes_host = |patterns: &Vec<String>| {
        patterns
            .iter()
            .any(|each| matches_architecture(each.trim_start_matches('!')))
            != patterns.iter().any(|each| each.starts_with('!'))
    };
    relation.architectures.as_ref().is_none_or(includes_host)
        && (relation.profiles.is_empty()
            || relation
                .profiles
                .iter()
                .any(|terms| terms.iter().all(is_negated)))
}

pub(crate) struct Binary {
    pub name: String,
    pub version: Version,
    pub source_name: String,
    pub source_version: Version,
    pub description: String,
    pub is_essential: bool,
    pub is_architecture_independent: bool,
    /// 0 for the priority `required`, and higher for each lower priority.
    priority_rank: usize,
    pub file: ArchiveFile,
    pub pre_depends: Vec<Alternatives>,
    pub depends: Vec<Alternatives>,
    pub conflicts: Vec<Relation>,
    provides: Vec<Relation>,
}

impl Binary {
    pub(crate) fn from_stanza(stanza: &Stanza, mirror_url: &str) -> anyhow::Result<Self> {
        let name = stanza.parse_name()?;
        let version = stanza.get_field("Version")?;
        let source = stanza.find_field("Source").unwrap_or(&name);
        let (source_name, source_version) = source.split_once(" (").unwrap_or((source, version));
        let priorities = ["required", "important", "standard"];
        Ok(Self {
            version: version.parse()?,
            source_name: source_name.to_owned(),
            source_version: source_version.trim_end_matches(')').parse()?,
            description: stanza
                .find_field("Description")
                .and_then(|text| text.lines().next())
                .unwrap_or_default()
                .to_owned(),
            is_essential: stanza.find_field("Essential") == Some("yes"),
            is_architecture_independent: stanza.get_field("Architecture")? == "all",
            priority_rank: priorities
                .iter()
                .take_while(|each| stanza.find_field("Priority") != Some(each))
                .count(),
            file: ArchiveFile {
                url: format!("{mirror_url}/{}", stanza.get_field("Filename")?),
                size: stanza.get_field("Size")?.parse()?,
                sha256: stanza.get_field("SHA256")?.to_ascii_lowercase(),
            },
            pre_depends: stanza.parse_relations(&["Pre-Depends"])?,
            depends: stanza.parse_relations(&["Depends"])?,
            conflicts: stanza.parse_relations(&["Conflicts", "Breaks"])?.concat(),
            provides: stanza.parse_relations(&["Provides"])?.concat(),
            name,
        })
    }
}

pub(crate) struct Source {
    pub name: String,
    pub version: Version,
    pub homepage: String,
    pub files: Vec<ArchiveFile>,
    pub build_depends: Vec<Alternatives>,
    pub build_conflicts: Vec<Relation>,
    /// The indexes of the archive's binaries of this version.
    pub binaries: Vec<usize>,
    /// Those that it lists, and of which the archive has only a build of an earlier version.
    pub outdated_binaries: Vec<usize>,
    /// The field `Binary`.
    binary_names: String,
}

impl Source {
    /// Returns `None` for a version that the archive keeps only to comply with a license.
    fn from_stanza(stanza: &Stanza, mirror_url: &str) -> anyhow::Result<Option<Self>> {
        if stanza.find_field("Extra-Source-Only") == Some("yes") {
            return Ok(None);
        }
        let parse_relations = |key: &str| {
            stanza.parse_relations(&[key, &format!("{key}-Arch"), &format!("{key}-Indep")])
        };
        Ok(Some(Self {
            name: stanza.parse_name()?,
            version: stanza.get_field("Version")?.parse()?,
            homepage: stanza.find_field("Homepage").unwrap_or_default().to_owned(),
            files: stanza.parse_files(
                "Checksums-Sha256",
                &format!("{mirror_url}/{}", stanza.get_field("Directory")?),
            )?,
            build_depends: parse_relations("Build-Depends")?,
            build_conflicts: parse_relations("Build-Conflicts")?.concat(),
            binaries: Vec::new(),
            outdated_binaries: Vec::new(),
            binary_names: stanza.find_field("Binary").unwrap_or_default().to_owned(),
        }))
    }
}

pub(crate) fn split_stanzas(text: &str) -> impl Iterator<Item = &str> {
    text.split_inclusive("\n\n")
        .filter(|text| !text.trim().is_empty())
}

pub(crate) fn parse_stanzas<T: Send>(
    text: &str,
    convert: impl Fn(&Stanza) -> anyhow::Result<T> + Sync,
) -> anyhow::Result<Vec<T>> {
    let parse_stanza = |text: &str| {
        Stanza::parse(text)
            .and_then(|stanza| convert(&stanza))
            .with_context(|| {
                format!(
                    "cannot parse the stanza {:?}",
                    text.lines().next().unwrap_or_default()
                )
            })
    };
    Vec::from_iter(split_stanzas(text))
        .into_par_iter()
        .map(parse_stanza)
        .collect()
}

/// The text of one suite's two indexes.
#[derive(Clone)]
pub(crate) struct SuiteIndex<'a> {
    pub mirror_url: &'a str,
    pub sources: String,
    pub binaries: String,
}

/// The highest version of each binary and source in any suite, sorted by name.
pub(crate) struct Index {
    pub binaries: Vec<Binary>,
    pub sources: Vec<Source>,
    /// The binaries that have or provide each name, in order of preference, with that version.
    providers: HashMap<String, Vec<(usize, Option<Version>)>>,
}

impl Index {
    pub(crate) fn parse(suites: &[SuiteIndex<'_>]) -> anyhow::Result<Self> {
        let mut binaries = Vec::new();
        let mut sources = Vec::new();
        for suite in suites {
            let url = suite.mirror_url;
            binaries.extend(parse_stanzas(&suite.binaries, |each| {
                Binary::from_stanza(each, url)
            })?);
            sources.extend(
                parse_stanzas(&suite.sources, |each| Source::from_stanza(each, url))?
                    .into_iter()
                    .flatten(),
            );
        }
        binaries
            .sort_by(|left, right| (&left.name, &right.version).cmp(&(&right.name, &left.version)));
        binaries.dedup_by(|left, right| left.name == right.name);
        sources
            .sort_by(|left, right| (&left.name, &right.version).cmp(&(&right.name, &left.version)));
        sources.dedup_by(|left, right| left.name == right.name);

        let mut providers: HashMap<_, Vec<_>> = HashMap::new();
        for (index, binary) in binaries.iter().enumerate() {
            providers
                .entry(binary.name.clone())
                .or_default()
                .push((index, Some(binary.version.clone())));
            for relation in &binary.provides {
                let version = relation.version.clone().map(|(_, version)| version.into());
                providers
                    .entry(relation.name.clone())
                    .or_default()
                    .push((index, version));
            }
            if let Ok(source) = sources.binary_search_by(|each| each.name.cmp(&binary.source_name))
            {
                let source = &mut sources[source];
                if source.version == binary.source_version {
                    source.binaries.push(index);
                } else if source.version > binary.source_version
                    && source
                        .binary_names
                        .split(',')
                        .any(|name| name.trim() == binary.name)
                {
                    source.outdated_binaries.push(index);
                }
            }
        }
        for (name, candidates) in &mut providers {
            candidates.sort_by_key(|(index, _)| {
                (
                    binaries[*index].name != *name,
                    binaries[*index].priority_rank,
                )
            });
        }
        Ok(Self {
            binaries,
            sources,
            providers,
        })
    }

    pub(crate) fn find_source(&self, name: &str) -> Option<usize> {
        self.sources
            .binary_search_by(|each| each.name.as_str().cmp(name))
            .ok()
    }

    pub(crate) fn find_binary(&self, name: &str) -> Option<usize> {
        self.binaries
            .binary_search_by(|each| each.name.as_str().cmp(name))
            .ok()
    }

    /// Returns the binaries that satisfy one of `relations`, in order of preference.
    pub(crate) fn list_candidates(&self, relations: &[Relation]) -> Vec<usize> {
        let mut candidates = Vec::new();
        for relation in relations {
            if matches!(
                relation.archqual.as_deref(),
                None | Some("any" | "native" | ARCHITECTURE)
            ) {
                for (index, version) in self.providers.get(&relation.name).into_iter().flatten() {
                    if matches_version(relation, version.as_ref()) && !candidates.contains(index) {
                        candidates.push(*index);
                    }
                }
            }
        }
        candidates
    }
}

pub(crate) fn matches_version(relation: &Relation, version: Option<&Version>) -> bool {
    let Some((constraint, bound)) = &relation.version else {
        return true;
    };
    let bound = &Version::from(bound.clone());
    version.is_some_and(|version| match constraint {
        VersionConstraint::LessThan => version < bound,
        VersionConstraint::LessThanEqual => version <= bound,
        VersionConstraint::Equal => version == bound,
        VersionConstraint::GreaterThanEqual => version >= bound,
        VersionConstraint::GreaterThan => version > bound,
    })
}
