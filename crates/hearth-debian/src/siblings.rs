//! Selects one build of each binary of a source, so that their relations to each other hold.
//!
//! Otherwise `apt full-upgrade` removes the binary that is left behind, with its dependents.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashMap, VecDeque};

use debian_control::lossy::Relation;

use crate::control::Control;
use crate::index::matches_version;
use crate::version::parse_version;

/// An installable build of a binary in one release.
pub(crate) struct Candidate<'a> {
    pub sequence: u64,
    /// As it was built.
    pub stanza: &'a str,
}

#[derive(Default)]
pub(crate) struct Candidates<'a> {
    /// The newest comes first, and is the one to offer.
    pub builds: VecDeque<Candidate<'a>>,
    /// Why the first is not from the latest release.
    pub refusal: Option<String>,
}

/// Removes builds from the front of each of `binaries`, until the first ones agree with each other.
/// The archive supplies a binary that has none left.
pub(crate) fn remove_conflicting_builds(binaries: &mut BTreeMap<&str, Candidates<'_>>) {
    loop {
        let conflicts = list_conflicts(binaries);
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
fn list_conflicts<'a>(binaries: &BTreeMap<&'a str, Candidates<'_>>) -> BTreeMap<&'a str, &'a str> {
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
    for (&name, control) in binaries
        .keys()
        .filter_map(|name| Some((name, offered.get(name)?)))
    {
        for (relation, is_required) in list_versioned_relations(control) {
            let Some((&sibling, sibling_control)) = offered.get_key_value(&*relation.name) else {
                continue;
            };
            let version = parse_version(sibling_control.get_value("Version"));
            if matches_version(&relation, version.as_ref()) != is_required {
                conflicts.extend(match get_sequence(name).cmp(&get_sequence(sibling)) {
                    Ordering::Greater => Some((name, sibling)),
                    Ordering::Less => Some((sibling, name)),
                    Ordering::Equal => None,
                });
            }
        }
    }
    conflicts
}

/// Returns the alternatives of each relation that has a version, and whether it must hold or must not.
pub(crate) fn list_relation_groups(
    control: &Control,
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
            .filter(|text| text.contains('('))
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

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const NAMES: [&str; 4] = ["common", "doc", "lib", "utils"];
    const RELEASE_COUNT: usize = 4;

    #[test]
    fn binary_that_no_build_of_a_sibling_accepts_is_left_to_the_archive() {
        let mut binaries = BTreeMap::<_, Candidates<'_>>::new();
        for (name, sequence, stanza) in [
            ("lib", 1, "Package: lib\nVersion: 1\n"),
            ("doc", 2, "Package: doc\nVersion: 2\nDepends: lib (>= 1)\n"),
            (
                "utils",
                2,
                "Package: utils\nVersion: 2\nDepends: lib (= 2)\n",
            ),
        ] {
            let builds = &mut binaries.entry(name).or_default().builds;
            builds.push_back(Candidate { sequence, stanza });
        }
        remove_conflicting_builds(&mut binaries);
        let counts = ["lib", "doc", "utils"].map(|name| binaries[name].builds.len());
        assert_eq!(counts, [1, 1, 0]);
    }

    /// Each release has another version. Every binary has a build in release 0.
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
                let version = format!("1+deb13u{sequence}");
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
                    (0..=RELEASE_COUNT)
                        .rev()
                        .filter(|sequence| *sequence == 0 || random.random_bool(0.6)),
                )
            });
            let mut binaries = BTreeMap::<_, Candidates<'_>>::new();
            for (index, name) in NAMES.into_iter().enumerate() {
                let builds = installable[index].iter().map(|sequence| Candidate {
                    sequence: *sequence as u64,
                    stanza: &stanzas[*sequence][index],
                });
                binaries.entry(name).or_default().builds.extend(builds);
            }
            remove_conflicting_builds(&mut binaries);
            for (name, group) in NAMES.into_iter().zip(groups) {
                let expected = (0..=RELEASE_COUNT).rfind(|sequence| {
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
