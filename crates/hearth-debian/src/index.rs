//! The archive's `Packages` and `Sources` indexes.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::ops::Range;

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

impl ArchiveFile {
    fn get_name(&self) -> &str {
        self.url.rsplit('/').next().unwrap_or_default()
    }
}

pub(crate) struct Stanza(deb822_fast::Paragraph);

impl Stanza {
    pub(crate) fn parse(text: &str) -> anyhow::Result<Self> {
        Ok(Self(text.parse()?))
    }

    pub(crate) fn find_field(&self, key: &str) -> Option<&str> {
        self.0.get(key)
    }

    pub(crate) fn has_flag(&self, key: &str) -> bool {
        self.find_field(key)
            .is_some_and(|value| value.eq_ignore_ascii_case("yes"))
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

    fn parse_relations(&self, keys: &[&str]) -> anyhow::Result<Vec<Alternatives>> {
        parse_relations(keys.iter().filter_map(|key| self.find_field(key)))
    }
}

/// Returns the relations of `fields` that apply to a native build without profiles.
pub(crate) fn parse_relations<'a>(
    fields: impl Iterator<Item = &'a str>,
) -> anyhow::Result<Vec<Alternatives>> {
    let mut clauses = Vec::new();
    for clause in fields.flat_map(|text| text.split(',')) {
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

/// apt's default priorities for the versions in a suite, in ascending order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SuitePriority {
    /// Such as experimental.
    NotAutomatic,
    /// Such as backports.
    ButAutomaticUpgrades,
    Default,
}

impl SuitePriority {
    pub(crate) fn from_release(release: &Stanza) -> Self {
        if !release.has_flag("NotAutomatic") {
            Self::Default
        } else if release.has_flag("ButAutomaticUpgrades") {
            Self::ButAutomaticUpgrades
        } else {
            Self::NotAutomatic
        }
    }

    /// Returns apt's number, or `None` for [`Self::Default`].
    pub(crate) fn format_number(self) -> Option<&'static str> {
        match self {
            Self::NotAutomatic => Some("1"),
            Self::ButAutomaticUpgrades => Some("100"),
            Self::Default => None,
        }
    }

    pub(crate) fn from_number(number: Option<&str>) -> Self {
        [Self::NotAutomatic, Self::ButAutomaticUpgrades]
            .into_iter()
            .find(|priority| priority.format_number() == number)
            .unwrap_or(Self::Default)
    }
}

/// The suite that was named for a source, by the source's name.
pub(crate) type RequestedSuites<'a> = HashMap<&'a str, &'a str>;

/// The name and the version of each binary that the index keeps even if a higher version exists.
pub(crate) type RecordedBinaries<'a> = HashSet<(&'a str, &'a str)>;

pub(crate) struct Binary {
    pub name: String,
    pub version: Version,
    pub source_name: String,
    pub source_version: Version,
    pub description: String,
    pub is_essential: bool,
    /// Whether apt would install this version without being asked for it: it is the highest one in
    /// the suites of [`SuitePriority::Default`], and in the one that was named for its source.
    pub is_default: bool,
    suite_priority: SuitePriority,
    is_requested: bool,
    /// The names in `Built-Using` and `Static-Built-Using`.
    pub embedded_sources: Vec<String>,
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
    fn from_stanza(
        stanza: &Stanza,
        suite: &SuiteIndex<'_>,
        requested_suites: &RequestedSuites<'_>,
    ) -> anyhow::Result<Self> {
        let name = stanza.parse_name()?;
        let version = stanza.get_field("Version")?;
        let source = stanza.find_field("Source").unwrap_or(&name);
        let (source_name, source_version) = source.split_once(" (").unwrap_or((source, version));
        let priorities = ["required", "important", "standard"];
        let embedded_sources = ["Built-Using", "Static-Built-Using"]
            .into_iter()
            .filter_map(|key| stanza.find_field(key))
            .flat_map(|text| text.split(','))
            .filter_map(|text| Some(text.split('(').next()?.trim().to_owned()));
        Ok(Self {
            is_default: false,
            suite_priority: suite.priority,
            is_requested: requested_suites.get(source_name) == Some(&suite.name),
            embedded_sources: embedded_sources.collect(),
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
                url: format!("{}/{}", suite.mirror_url, stanza.get_field("Filename")?),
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

    pub(crate) fn get_priority(&self) -> SuitePriority {
        if self.is_requested {
            SuitePriority::Default
        } else {
            self.suite_priority
        }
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
    /// The suite that was named for it, if that has a version of it.
    pub requested_suite: Option<String>,
    pub priority: SuitePriority,
    /// The field `Binary`.
    binary_names: String,
}

impl Source {
    /// Returns `None` for a version that the archive keeps only to comply with a license.
    fn from_stanza(
        stanza: &Stanza,
        suite: &SuiteIndex<'_>,
        requested_suites: &RequestedSuites<'_>,
    ) -> anyhow::Result<Option<Self>> {
        if stanza.find_field("Extra-Source-Only") == Some("yes") {
            return Ok(None);
        }
        let parse_relations = |key: &str| {
            stanza.parse_relations(&[key, &format!("{key}-Arch"), &format!("{key}-Indep")])
        };
        let name = stanza.parse_name()?;
        let is_requested = requested_suites.get(name.as_str()) == Some(&suite.name);
        Ok(Some(Self {
            name,
            requested_suite: is_requested.then(|| suite.name.to_owned()),
            priority: if is_requested {
                SuitePriority::Default
            } else {
                suite.priority
            },
            version: stanza.get_field("Version")?.parse()?,
            homepage: stanza.find_field("Homepage").unwrap_or_default().to_owned(),
            files: stanza.parse_files(
                "Checksums-Sha256",
                &format!("{}/{}", suite.mirror_url, stanza.get_field("Directory")?),
            )?,
            build_depends: parse_relations("Build-Depends")?,
            build_conflicts: parse_relations("Build-Conflicts")?.concat(),
            binaries: Vec::new(),
            outdated_binaries: Vec::new(),
            binary_names: stanza.find_field("Binary").unwrap_or_default().to_owned(),
        }))
    }

    /// Returns the prefix that the names of its files share, and the rest of each, which is not empty.
    pub(crate) fn split_file_names(&self) -> (&str, Vec<&str>) {
        let names = self.files.iter().map(ArchiveFile::get_name);
        let first_name = names.clone().next().unwrap_or_default();
        let mut prefixes = first_name
            .char_indices()
            .rev()
            .map(|(length, _)| &first_name[..length]);
        let is_shared = |prefix: &&str| {
            names
                .clone()
                .all(|name| name.len() > prefix.len() && name.starts_with(prefix))
        };
        let prefix = prefixes.find(is_shared).unwrap_or_default();
        (prefix, names.map(|name| &name[prefix.len()..]).collect())
    }

    /// False if only a `NotAutomatic` suite has it, and that was not named for it.
    pub(crate) fn is_default(&self) -> bool {
        self.priority == SuitePriority::Default
    }

    /// Records `binary`, which names this source and has the index `position`.
    fn add_binary(&mut self, binaries: &[Binary], position: usize) {
        let binary = &binaries[position];
        // A preferred version of the same name precedes it.
        let mut last_positions = self
            .binaries
            .last()
            .into_iter()
            .chain(self.outdated_binaries.last());
        if last_positions.any(|last| binaries[*last].name == binary.name) {
            return;
        }
        if self.version == binary.source_version {
            self.binaries.push(position);
        } else if self.version > binary.source_version
            && self
                .binary_names
                .split(',')
                .any(|name| name.trim() == binary.name)
        {
            self.outdated_binaries.push(position);
        }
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
    pub name: &'a str,
    pub priority: SuitePriority,
    pub mirror_url: &'a str,
    pub sources: String,
    pub binaries: String,
}

/// The binaries and sources of several suites, sorted by name. As in apt, a source has its highest
/// version among the suites of the highest priority. A binary has that one first, and then any others.
pub(crate) struct Index {
    pub binaries: Vec<Binary>,
    pub sources: Vec<Source>,
    pub suite_names: Vec<String>,
    /// The binaries that have or provide each name, in order of preference, with that version.
    providers: HashMap<String, Vec<(usize, Option<Version>)>>,
}

impl Index {
    pub(crate) fn parse(
        suites: Vec<SuiteIndex<'_>>,
        requested_suites: &RequestedSuites<'_>,
        recorded_binaries: &RecordedBinaries<'_>,
    ) -> anyhow::Result<Self> {
        let mut binaries = Vec::new();
        let mut sources = Vec::new();
        let suite_names = suites.iter().map(|suite| suite.name.to_owned()).collect();
        for suite in suites {
            binaries.extend(parse_stanzas(&suite.binaries, |stanza| {
                Binary::from_stanza(stanza, &suite, requested_suites)
            })?);
            let parse_source =
                |stanza: &Stanza| Source::from_stanza(stanza, &suite, requested_suites);
            sources.extend(
                parse_stanzas(&suite.sources, parse_source)?
                    .into_iter()
                    .flatten(),
            );
        }
        let binaries = select_binary_versions(binaries, recorded_binaries);
        sources.sort_by(|left, right| {
            (&left.name, right.priority, &right.version).cmp(&(
                &right.name,
                left.priority,
                &left.version,
            ))
        });
        sources.dedup_by(|other, preferred| {
            let is_same_source = other.name == preferred.name;
            if is_same_source && other.requested_suite.is_some() {
                preferred.requested_suite = other.requested_suite.take();
            }
            is_same_source
        });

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
                sources[source].add_binary(&binaries, index);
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
            suite_names,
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

    /// Returns the preferred version of the binary `name`.
    pub(crate) fn find_binary(&self, name: &str) -> Option<usize> {
        let position = self
            .binaries
            .partition_point(|binary| binary.name.as_str() < name);
        Some(position).filter(|_| {
            self.binaries
                .get(position)
                .is_some_and(|binary| binary.name == name)
        })
    }

    /// Returns `binary` and the other versions of its name, in order of preference.
    pub(crate) fn list_versions(&self, binary: usize) -> Range<usize> {
        let has_same_name = |other: &&Binary| other.name == self.binaries[binary].name;
        let (earlier, later) = self.binaries.split_at(binary);
        let earlier_count = earlier.iter().rev().take_while(has_same_name).count();
        binary - earlier_count..binary + later.iter().take_while(has_same_name).count()
    }

    /// Returns the names of `binaries`, separated by spaces.
    pub(crate) fn join_names<'a>(&self, binaries: impl IntoIterator<Item = &'a usize>) -> String {
        let names = binaries
            .into_iter()
            .map(|binary| self.binaries[*binary].name.as_str());
        Vec::from_iter(names).join(" ")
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
        candidates.sort_by_key(|binary| {
            let binary = &self.binaries[*binary];
            (!binary.is_default, Reverse(binary.get_priority()))
        });
        candidates
    }
}

/// Returns the versions of each binary that a root may have, by name and then in order of preference.
fn select_binary_versions(
    mut binaries: Vec<Binary>,
    recorded_binaries: &RecordedBinaries<'_>,
) -> Vec<Binary> {
    binaries.sort_by(|left, right| {
        (&left.name, right.get_priority(), &right.version).cmp(&(
            &right.name,
            left.get_priority(),
            &left.version,
        ))
    });
    let mut selected: Vec<Binary> = Vec::with_capacity(binaries.len());
    for mut binary in binaries {
        let preferred_versions = selected
            .iter()
            .rev()
            .take_while(|other| other.name == binary.name);
        binary.is_default = preferred_versions.clone().count() == 0
            && binary.get_priority() == SuitePriority::Default;
        // A requested backport leaves the suite's own version to the binaries that need that.
        let is_superseded = preferred_versions.clone().any(|other| {
            other.version == binary.version
                || other.version > binary.version && other.suite_priority >= binary.suite_priority
        });
        if !is_superseded {
            selected.push(binary);
        } else if recorded_binaries.contains(&(&*binary.name, &*binary.version.to_string()))
            && preferred_versions
                .clone()
                .all(|other| other.version != binary.version)
        {
            // The resolver then takes it only as a last resort.
            binary.suite_priority = SuitePriority::NotAutomatic;
            binary.is_requested = false;
            selected.push(binary);
        }
    }
    selected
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
