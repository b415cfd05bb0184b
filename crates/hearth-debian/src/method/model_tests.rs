//! Checks the invariants of [`super::archive_offers`] on seeded histories of a channel, an archive and a machine.

use std::collections::{BTreeMap, HashMap};

use hearth_core::BlobRef;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::archive_offers::ArchiveOffers;
use crate::channel::Binary;
use crate::control::Control;
use crate::dependents::mark_replacers;
use crate::index::matches_version;
use crate::installed::InstalledBinaries;
use crate::siblings::{list_versioned_relations, raise_with_siblings};
use crate::version::{ChannelHistory, Offer, parse_version};

/// The binaries of the source `demo`. `@` stands for its version.
const DEMO_STANZAS: [&str; 3] = [
    "Package: lib\nMulti-Arch: same",
    "Package: tool\nDepends: lib (= @)",
    "Package: plugin\nBreaks: tool (<< @), tool (>> @)",
];
/// The binaries that only the archive has.
const OTHER_STANZAS: [&str; 3] = [
    "Package: successor\nReplaces: tool (<= 1-1)",
    "Package: extension\nBreaks: successor (<< @), successor (>> @)",
    "Package: theme\nConflicts: extension (>> @)",
];

/// The field `Fixes` counts the security updates that a file has.
fn create_control(stanza: &str, version: &str, fix_count: u32) -> Control {
    let text = format!("{stanza}\nVersion: @\nArchitecture: amd64\nFixes: {fix_count}");
    Control::parse(&text.replace('@', version)).unwrap()
}

fn format_archive_version(fix_count: u32) -> String {
    format!("1-1+deb13u{fix_count}").replace("+deb13u0", "")
}

/// The source `demo` in a release.
struct Recipe {
    fix_count: u32,
    patch_version: Option<String>,
}

#[derive(Default)]
struct Model {
    archive_fix_count: u32,
    sequence: u64,
    /// `None` once the channel has dropped the source.
    recipe: Option<Recipe>,
    history: ChannelHistory,
    /// By name, which ends with `:i386` for that architecture.
    installed: BTreeMap<&'static str, Control>,
}

impl Model {
    fn offer_builds(&mut self, installed: &HashMap<String, Control>) -> Vec<Binary> {
        let Some(recipe) = &self.recipe else {
            return Vec::new();
        };
        let archive_version = format_archive_version(recipe.fix_count);
        let (version, suffix) = match &recipe.patch_version {
            Some(version) => (version, "+patch.0123abcd"),
            None => (&archive_version, ""),
        };
        let package_history = self.history.entry("demo".parse().unwrap()).or_default();
        let mut binaries = Vec::from(DEMO_STANZAS.map(|stanza| {
            let control = create_control(stanza, version, recipe.fix_count);
            let name = control.get_value("Package");
            let id = BlobRef::from_nar(control.to_string().as_bytes()).id;
            let history = package_history.entry(name.parse().unwrap()).or_default();
            history.record_build(id, self.sequence, &control, suffix.is_empty());
            let offer = Offer {
                sequence: self.sequence,
                recipe_version: format!("{archive_version}{suffix}"),
                foreign_architectures: Vec::new(),
            };
            Binary {
                output: format!("demo:{name}").parse().unwrap(),
                refusal: None,
                build: history.offer_build(id, offer, installed.get(name)),
            }
        }));
        raise_with_siblings(&mut binaries, package_history, installed);
        mark_replacers(&mut binaries, &mut self.history, installed);
        binaries
    }

    /// Returns the highest version of each binary after an `apt update`.
    fn list_candidates(&mut self) -> BTreeMap<String, Control> {
        let status = (self.installed.values())
            .map(|control| format!("{control}Status: install ok installed\n\n"));
        let installed = InstalledBinaries::parse(&String::from_iter(status)).controls;
        let binaries = self.offer_builds(&installed);
        let builds = BTreeMap::from_iter(
            (binaries.iter())
                .map(|each| (each.output.output.as_str(), each.build.as_ref().unwrap())),
        );
        let fix_count = self.archive_fix_count;
        let archive = [
            DEMO_STANZAS
                .map(|each| create_control(each, &format_archive_version(fix_count), fix_count)),
            OTHER_STANZAS.map(|each| create_control(each, &format!("1.{fix_count}"), fix_count)),
        ]
        .concat();
        let offers = ArchiveOffers::new(&self.history, &installed, &builds);
        let mut names = offers.list_names(&archive);
        let stanzas = HashMap::from_iter(
            (archive.iter())
                .filter_map(|each| Some((names.take(each.get_value("Package"))?, each.clone()))),
        );
        let revise = |mut control: Control, version: &str| {
            if version != control.get_value("Version") {
                control.replace_version(version);
            }
            control
        };
        let from_channel = (builds.values())
            .map(|each| revise(Control::parse(&each.stanza).unwrap(), &each.apt_version));
        let from_archive = (offers.select_versions(&stanzas).into_iter())
            .map(|(name, version)| revise(stanzas[name].clone(), &version));
        let mut files = Vec::new();
        for control in from_channel.chain(from_archive).chain(archive.clone()) {
            let name = control.get_value("Package").to_owned();
            if name == "lib" {
                let fix_count = control.get_value("Fixes").parse().unwrap();
                let mut instance = create_control(
                    DEMO_STANZAS[0],
                    &format_archive_version(fix_count),
                    fix_count,
                );
                instance.set_value("Architecture", "i386".into());
                instance.adopt_versions(&control);
                files.push(("lib:i386".to_owned(), instance));
            }
            files.push((name, control));
        }
        files.extend((self.installed.iter()).map(|(name, each)| (name.to_string(), each.clone())));
        files.sort_by_key(|(_, control)| parse_version(control.get_value("Version")));
        BTreeMap::from_iter(files)
    }
}

fn assert_installable(candidates: &BTreeMap<String, Control>, context: &str) {
    for control in candidates.values() {
        for (relation, is_required) in list_versioned_relations(control) {
            let Some(other) = candidates.get(&relation.name) else {
                assert!(!is_required, "{context}\n{control}");
                continue;
            };
            let is_match = [other.get_value("Version"), other.get_built_version()]
                .iter()
                .any(|version| matches_version(&relation, parse_version(version).as_ref()));
            assert_eq!(is_match, is_required, "{context}\n{control}\n{other}");
        }
    }
}

#[test]
fn full_upgrade_installs_every_security_update_and_removes_nothing() {
    for seed in 0..200 {
        let (mut random, mut model) = (StdRng::seed_from_u64(seed), Model::default());
        for step in 0..12 {
            let fix_count = model.archive_fix_count;
            let create_recipe = |patch_version| {
                Some(Recipe {
                    fix_count,
                    patch_version,
                })
            };
            model.sequence += 1;
            match random.random_range(0..7) {
                0 => model.recipe = None,
                1 => model.recipe = create_recipe(None),
                2 => {
                    model.recipe =
                        create_recipe(Some(format_archive_version(fix_count) + "+local1"))
                }
                3 => model.recipe = create_recipe(Some("2-1".into())),
                4 | 5 => model.archive_fix_count += 1,
                _ => {}
            }
            let (candidates, context) =
                (model.list_candidates(), format!("seed {seed}, step {step}"));
            let archive_version = format_archive_version(model.archive_fix_count);
            let has_dropped_patch = model.recipe.is_none()
                && (["lib", "tool", "plugin"].iter())
                    .any(|name| candidates[*name].get_built_version() != archive_version);
            let mut selected = candidates.clone();
            selected.retain(|name, _| !has_dropped_patch || model.installed.contains_key(&**name));
            assert_installable(&selected, &context);
            let instances = ["lib", "lib:i386"];
            let [native, foreign] = instances.map(|name| candidates[name].get_value("Version"));
            let has_both = instances
                .iter()
                .all(|name| model.installed.contains_key(name));
            assert!(
                native == foreign || !has_both,
                "{context}: {native} {foreign}"
            );
            let has_later_upstream = (model.recipe.as_ref())
                .is_some_and(|recipe| recipe.patch_version.as_deref() == Some("2-1"));
            for (name, control) in candidates.iter().filter(|_| !has_later_upstream) {
                // The method offers the i386 file only while that instance is installed.
                if name == "lib:i386" && !model.installed.contains_key("lib:i386") {
                    continue;
                }
                let expected = model.archive_fix_count.to_string();
                assert_eq!(control.get_value("Fixes"), expected, "{context}\n{control}");
            }
            if random.random_bool(0.7) {
                for name in [
                    "lib",
                    "lib:i386",
                    "tool",
                    "plugin",
                    "successor",
                    "extension",
                    "theme",
                ] {
                    let is_installable = match name {
                        _ if has_dropped_patch => false,
                        "tool" => model.installed.contains_key("lib"),
                        "lib" | "lib:i386" => native == foreign,
                        _ => true,
                    };
                    if model.installed.contains_key(name)
                        || is_installable && random.random_bool(0.2)
                    {
                        model.installed.insert(name, candidates[name].clone());
                    }
                }
            }
        }
    }
}
