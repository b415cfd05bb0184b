//! Selects one build of each binary of a source, so that their relations to each other hold.
//!
//! Otherwise `apt full-upgrade` removes the binary that is left behind, with its dependents.

use std::collections::{BTreeMap, HashMap, VecDeque};

use debian_control::lossy::Relation;

use crate::channel::Binary;
use crate::control::Control;
use crate::index::matches_version;
use crate::version::{
    PackageHistory, append_sibling_bound, find_raised_candidate, parse_version, strip_revisions,
};

/// An installable build of a binary in one release.
pub(crate) struct Candidate<'a> {
    pub sequence: u64,
    /// As it was built.
    pub stanza: &'a str,
    /// Whether a patch gave the source a version, which no sibling in the archive has.
    pub has_own_version: bool,
}

#[derive(Default)]
pub(crate) struct Candidates<'a> {
    /// The newest comes first, and is the one to offer.
    pub builds: VecDeque<Candidate<'a>>,
    /// Why the first is not from the latest release.
    pub refusal: Option<String>,
}

/// Removes builds from the front of each of `binaries`, until the first ones agree with each other.
/// They also agree with the `installed` build of each binary that has none left.
pub(crate) fn remove_conflicting_builds(
    binaries: &mut BTreeMap<&str, Candidates<'_>>,
    installed: &HashMap<String, Control>,
) {
    loop {
        let conflicts = list_conflicts(binaries, installed);
        if conflicts.is_empty() {
            return;
        }
        for (name, sibling) in conflicts {
            let candidates = binaries.get_mut(name).expect("a conflict names a key");
            candidates.builds.pop_front();
            candidates
                .refusal
                .get_or_insert_with(|| format!("{name} must have the version of {sibling}"));
        }
    }
}

/// Returns each binary whose first build is too new for a sibling, with that sibling.
fn list_conflicts<'a>(
    binaries: &BTreeMap<&'a str, Candidates<'_>>,
    installed: &HashMap<String, Control>,
) -> BTreeMap<&'a str, &'a str> {
    let mut conflicts = BTreeMap::new();
    let get_sequence = |name: &str| Some(binaries[name].builds.front()?.sequence);
    let sequences = binaries.keys().map(|name| get_sequence(name));
    if sequences.clone().min() == sequences.max() {
        return conflicts;
    }
    let offered: HashMap<_, _> = binaries
        .iter()
        .filter_map(|(name, each)| Some((*name, Control::parse(each.builds.front()?.stanza).ok()?)))
        .collect();
    let find_control = |name: &str| offered.get(name).or_else(|| installed.get(name));
    let has_own_version = |name: &str| {
        binaries[name]
            .builds
            .front()
            .is_some_and(|each| each.has_own_version)
    };
    for (&name, control) in binaries
        .keys()
        .filter_map(|name| Some((name, find_control(name)?)))
    {
        for (relation, is_required) in list_versioned_relations(control) {
            let Some((&sibling, _)) = binaries.get_key_value(&*relation.name) else {
                continue;
            };
            let version =
                find_control(sibling).and_then(|each| parse_version(each.get_built_version()));
            if matches_version(&relation, version.as_ref()) == is_required {
                continue;
            }
            // The archive supplies a sibling that is not offered, but never with a patch's version.
            let names_own_version = || {
                let own_version = control
                    .get_source_version()
                    .rsplit(':')
                    .next()
                    .unwrap_or_default();
                has_own_version(name) && relation.to_string().contains(own_version)
            };
            conflicts.extend(match (get_sequence(name), get_sequence(sibling)) {
                (Some(own), Some(other)) if own > other => Some((name, sibling)),
                (Some(own), Some(other)) if own < other => Some((sibling, name)),
                (Some(_), None) if names_own_version() => Some((name, sibling)),
                (None, Some(_)) if has_own_version(sibling) => Some((sibling, name)),
                _ => None,
            });
        }
    }
    conflicts
}

/// Raises each of `binaries` that is not `installed` and would break the raised version of a sibling.
/// [`Control::replace_version`] then moves its bound above that version. Any other binary that would
/// break it gets that bound appended to its version.
pub(crate) fn raise_with_siblings(
    binaries: &mut [Binary],
    history: &mut PackageHistory,
    installed: &HashMap<String, Control>,
) {
    let mut pending = Vec::from_iter(binaries.iter().filter_map(|binary| {
        let name = &binary.output.output;
        let (version, _) =
            find_raised_candidate(installed.get(name.as_str()), binary.build.as_ref())?;
        Some((name.clone(), strip_revisions(version).to_owned()))
    }));
    while let Some((sibling, base_version)) = pending.pop() {
        for binary in binaries.iter_mut() {
            let name = &binary.output.output;
            if let Some(build) = &mut binary.build
                && !installed.contains_key(name.as_str())
                && parse_version(&build.apt_version) < parse_version(&base_version)
                && Control::parse(&build.stanza)
                    .is_ok_and(|control| control.excludes_later_version(sibling.as_str()))
            {
                history
                    .entry(name.clone())
                    .or_default()
                    .raise_build(build, &base_version);
                pending.push((name.clone(), base_version.clone()));
            }
        }
    }
    let raised = Vec::from_iter(binaries.iter().filter_map(|binary| {
        let name = &binary.output.output;
        let (version, built_version) =
            find_raised_candidate(installed.get(name.as_str()), binary.build.as_ref())?;
        Some((name.clone(), version.to_owned(), built_version.to_owned()))
    }));
    for (sibling, version, built_version) in &raised {
        for binary in binaries.iter_mut() {
            if let Some(build) = &mut binary.build
                && Control::parse(&build.stanza).is_ok_and(|control| {
                    control.breaks_revision(
                        &build.apt_version,
                        sibling.as_str(),
                        (version, built_version),
                    )
                })
            {
                let base_version = append_sibling_bound(&build.apt_version, version);
                history
                    .entry(binary.output.output.clone())
                    .or_default()
                    .raise_build(build, &base_version);
            }
        }
    }
}

/// Returns the alternatives of each relation that has a version, and whether it must hold or must not.
pub(crate) fn list_relation_groups(
    control: &Control,
) -> impl Iterator<Item = (Vec<Relation>, bool)> {
    select_relation_groups(control, |text| text.contains('('))
}

/// Like [`list_relation_groups`], for each relation whose text satisfies `is_selected`.
pub(crate) fn select_relation_groups(
    control: &Control,
    is_selected: fn(&str) -> bool,
) -> impl Iterator<Item = (Vec<Relation>, bool)> {
    let keys = [
        ("Depends", true),
        ("Pre-Depends", true),
        ("Breaks", false),
        ("Conflicts", false),
    ];
    keys.into_iter().flat_map(move |(key, is_required)| {
        control
            .get_value(key)
            .split(',')
            .filter(move |text| !text.is_empty() && is_selected(text))
            .filter_map(|text| {
                text.split('|')
                    .map(|each| each.trim().parse().ok())
                    .collect()
            })
            .map(move |alternatives| (alternatives, is_required))
    })
}

/// Returns those of [`list_relation_groups`] that have no alternative.
pub(crate) fn list_versioned_relations(
    control: &Control,
) -> impl Iterator<Item = (Relation, bool)> {
    list_relation_groups(control).filter_map(|(alternatives, is_required)| {
        let [relation] = alternatives.try_into().ok()?;
        Some((relation, is_required))
    })
}

/// Whether one of [`list_versioned_relations`] excludes `version` of the binary `name`.
pub(crate) fn violates_relation(control: &Control, name: &str, version: &str) -> bool {
    list_versioned_relations(control).any(|(relation, is_required)| {
        relation.name == name
            && matches_version(&relation, parse_version(version).as_ref()) != is_required
    })
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const NAMES: [&str; 4] = ["common", "doc", "lib", "utils"];
    const RELEASE_COUNT: usize = 4;

    #[test]
    fn binary_that_would_break_a_raised_sibling_is_raised_too() {
        let mut history = PackageHistory::new();
        let relations = [
            ("extension", "Conflicts: plugin (>> 1)"),
            ("plugin", "Breaks: tool (<< 1), tool (>> 1)"),
            ("doc", "Breaks: tool (<< 1), tool-data (>> 1)"),
            ("tool", ""),
            ("epoch", "Source: demo (1)\nBreaks: tool (>> 1)"),
        ];
        let mut tool = Control::parse("Package: tool\nVersion: 1").unwrap();
        tool.replace_version("1+local1+~r2");
        let installed = HashMap::from([("tool".to_owned(), tool)]);
        let mut binaries = relations.map(|(name, relation)| {
            let version = if name == "epoch" { "1:1" } else { "1" };
            let stanza = format!("Package: {name}\nVersion: {version}\n{relation}");
            let id = hearth_core::BlobRef::from_nar(stanza.as_bytes()).id;
            let history = history.entry(name.parse().unwrap()).or_default();
            history.record_build(id, 2, &Control::parse(&stanza).unwrap(), true);
            let offer = crate::version::Offer {
                sequence: 2,
                recipe_version: String::new(),
                foreign_architectures: Vec::new(),
            };
            Binary {
                output: format!("demo:{name}").parse().unwrap(),
                refusal: None,
                build: history.offer_build(id, offer, installed.get(name)),
            }
        });
        raise_with_siblings(&mut binaries, &mut history, &installed);
        for Binary { output, build, .. } in binaries {
            let expected = match output.output.as_str() {
                "doc" => "1+~r2",
                "epoch" => "1:1+~r2+~w312b6c6f63616c31+~r2",
                _ => "1+local1+~r2",
            };
            assert_eq!(build.unwrap().apt_version, expected, "{output}");
            assert_eq!(history[&output.output].find_version(expected), Some(0));
        }
    }

    /// Release 0 is the archive, whose binaries are all installed. Each other has a patch's version.
    /// The model: the binaries that exact relations connect come from the last release that has all of them.
    #[test]
    fn connected_binaries_come_from_their_newest_common_release() {
        for seed in 0..500 {
            let mut random = StdRng::seed_from_u64(seed);
            let relations = NAMES.map(|_| {
                (
                    random.random_range(0..NAMES.len()),
                    random.random_range(0..5),
                )
            });
            let stanzas = Vec::from_iter((0..=RELEASE_COUNT).map(|sequence| {
                let version = format!("1+local{sequence}").replace("+local0", "");
                Vec::from_iter(NAMES.iter().zip(relations).map(|(name, (index, kind))| {
                    let sibling = NAMES[index];
                    let relation = match kind {
                        0 => format!("Depends: {sibling} (= {version})"),
                        1 => format!(
                            "Pre-Depends: {sibling}:any (>= {version}), {sibling} (<= {version})"
                        ),
                        2 => format!("Breaks: {sibling} (<< {version}), {sibling} (>> {version})"),
                        _ => format!("Depends: {sibling} (>= 1)"),
                    };
                    format!("Package: {name}\nVersion: {version}\n{relation}\n")
                }))
            }));
            let mut groups = [0, 1, 2, 3];
            for (index, (sibling, _)) in relations
                .iter()
                .enumerate()
                .filter(|(_, (_, kind))| *kind <= 2)
            {
                let old = groups[index];
                let new = groups[*sibling];
                groups = groups.map(|group| if group == old { new } else { group });
            }
            let installable = NAMES.map(|_| {
                Vec::from_iter(
                    (1..=RELEASE_COUNT)
                        .rev()
                        .filter(|_| random.random_bool(0.6)),
                )
            });
            let mut binaries = BTreeMap::<_, Candidates<'_>>::new();
            for (index, name) in NAMES.into_iter().enumerate() {
                let builds = installable[index].iter().map(|sequence| Candidate {
                    sequence: *sequence as u64,
                    stanza: &stanzas[*sequence][index],
                    has_own_version: true,
                });
                binaries.entry(name).or_default().builds.extend(builds);
            }
            let installed = NAMES
                .iter()
                .zip(&stanzas[0])
                .map(|(name, stanza)| (name.to_string(), Control::parse(stanza).unwrap()));
            remove_conflicting_builds(&mut binaries, &installed.collect());
            for (name, group) in NAMES.into_iter().zip(groups) {
                let expected = (1..=RELEASE_COUNT).rfind(|sequence| {
                    (0..NAMES.len()).all(|index| {
                        groups[index] != group || installable[index].contains(sequence)
                    })
                });
                let actual = binaries[name]
                    .builds
                    .front()
                    .map(|each| each.sequence as usize);
                assert_eq!(actual, expected, "seed {seed}, {name}");
            }
        }
    }
}
