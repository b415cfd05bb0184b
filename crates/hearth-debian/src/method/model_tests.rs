//! Checks the invariants of [`super::archive_offers`] on seeded histories of a channel, an archive and a machine.

use std::collections::{BTreeMap, HashMap};

use hearth_core::BlobRef;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::archive_offers::{ArchiveOffers, must_omit_build};
use crate::channel::Binary;
use crate::control::Control;
use crate::dependents::mark_replacers;
use crate::index::matches_version;
use crate::installed::InstalledBinaries;
use crate::siblings::{list_versioned_relations, raise_with_siblings, violates_relation};
use crate::version::{ChannelHistory, Offer, parse_version};

/// The binaries of the source `demo`. `@` stands for its version.
const DEMO_STANZAS: [&str; 3] = [
    "Package: lib\nSource: demo\nMulti-Arch: same",
    "Package: tool\nSource: demo\nDepends: lib (= @)",
    "Package: plugin\nSource: demo\nBreaks: tool (<< @), tool (>> @)",
];
/// The binary of another source in the channel. `LIB` stands for the version that it was built against.
const APP_STANZA: &str = "Package: app\nDepends: lib (>= LIB)";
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
    /// How often Debian has rebuilt the current version for i386 alone.
    i386_rebuild_count: u32,
    /// How often the channel has changed the content of `tool` alone.
    tool_rebuild_count: u32,
    /// Whether `tool` accepts later versions of `lib`, and so is offered without it.
    accepts_later_library: bool,
    /// Whether `lib` is withheld while its installed i386 instance has no file of the recipe's version.
    checks_foreign_instances: bool,
    offers_app: bool,
    sequence: u64,
    /// `None` once the channel has dropped the source.
    recipe: Option<Recipe>,
    history: ChannelHistory,
    /// By name, which ends with `:i386` for that architecture.
    installed: BTreeMap<&'static str, Control>,
}

impl Model {
    fn list_demo_stanzas(&self) -> [String; 3] {
        let operator = if self.accepts_later_library {
            "(>="
        } else {
            "(="
        };
        DEMO_STANZAS.map(|stanza| stanza.replace("(=", operator))
    }

    fn create_i386_file(&self, fix_count: u32) -> Control {
        let source_version = format_archive_version(fix_count);
        let version = format!("{source_version}+b{}", self.i386_rebuild_count).replace("+b0", "");
        let mut file = create_control(DEMO_STANZAS[0], &version, fix_count);
        file.set_value("Architecture", "i386".into());
        file.set_value("Source", format!("demo ({source_version})"));
        file.set_value("Rebuilds", self.i386_rebuild_count.to_string());
        file
    }

    fn offer_builds(&mut self, installed: &InstalledBinaries) -> Vec<Binary> {
        let Some(recipe) = &self.recipe else {
            return Vec::new();
        };
        let instances = &installed.foreign_instances;
        let installed = &installed.controls;
        let archive_version = format_archive_version(recipe.fix_count);
        let (version, suffix) = match &recipe.patch_version {
            Some(version) => (version, "+patch.0123abcd"),
            None => (&archive_version, ""),
        };
        let mut stanzas = Vec::from(self.list_demo_stanzas());
        stanzas[1] += &format!("\nRebuilds: {}", self.tool_rebuild_count);
        let withholds_library = self.checks_foreign_instances
            && instances
                .list_archive_stanzas("lib", &archive_version)
                .is_err();
        if withholds_library {
            let tool = create_control(&stanzas[1], version, 0);
            let is_compatible =
                !violates_relation(&tool, "lib", installed["lib"].get_built_version());
            stanzas.retain(|stanza| is_compatible && stanza != DEMO_STANZAS[0]);
        }
        let mut offer_build = |control: Control, recipe_version: String| {
            let source = control.get_source_name();
            let name = control.get_value("Package");
            let id = BlobRef::from_nar(control.to_string().as_bytes()).id;
            let package_history = self.history.entry(source.parse().unwrap()).or_default();
            let history = package_history.entry(name.parse().unwrap()).or_default();
            history.record_build(
                id,
                self.sequence,
                &control,
                !recipe_version.contains("+patch"),
            );
            let offer = Offer {
                sequence: self.sequence,
                recipe_version,
                foreign_architectures: Vec::new(),
            };
            let mut build = history.offer_build(id, offer, installed.get(name)).unwrap();
            instances.raise_above_rebuilds(name, installed.get(name), &mut build, history);
            Binary {
                output: format!("{source}:{name}").parse().unwrap(),
                refusal: None,
                build: Some(build),
            }
        };
        let mut binaries = Vec::from_iter(stanzas.iter().map(|stanza| {
            let control = create_control(stanza, version, recipe.fix_count);
            offer_build(control, format!("{archive_version}{suffix}"))
        }));
        let app = offer_build(
            create_control(&APP_STANZA.replace("LIB", version), "5-1", 0),
            "5-1".into(),
        );
        let package_history = self.history.entry("demo".parse().unwrap()).or_default();
        raise_with_siblings(&mut binaries, package_history, installed);
        binaries.extend((self.offers_app && !withholds_library).then_some(app));
        mark_replacers(&mut binaries, &mut self.history, installed);
        binaries
    }

    /// Returns the highest version of each binary after an `apt update`.
    fn list_candidates(&mut self) -> BTreeMap<String, Control> {
        let status = self
            .installed
            .values()
            .map(|control| format!("{control}Status: install ok installed\n\n"));
        let mut installed = InstalledBinaries::parse(&String::from_iter(status));
        let fix_count = self.archive_fix_count;
        let i386_file = ("lib:i386".to_owned(), self.create_i386_file(fix_count));
        let native_file = create_control(
            DEMO_STANZAS[0],
            &format_archive_version(fix_count),
            fix_count,
        );
        installed
            .foreign_instances
            .set_archive_stanzas([i386_file, ("lib".to_owned(), native_file)].into());
        let binaries = self.offer_builds(&installed);
        let builds = BTreeMap::from_iter(
            binaries
                .iter()
                .map(|each| (each.output.output.as_str(), each.build.as_ref().unwrap())),
        );
        let mut archive = [
            self.list_demo_stanzas()
                .map(|each| create_control(&each, &format_archive_version(fix_count), fix_count)),
            OTHER_STANZAS.map(|each| create_control(each, &format!("1.{fix_count}"), fix_count)),
        ]
        .concat();
        archive.push(create_control(
            &APP_STANZA.replace("LIB", "1-1"),
            "5-1",
            fix_count,
        ));
        let offers = ArchiveOffers::new(&self.history, &installed, &builds);
        let mut names = offers.list_names(&archive);
        let stanzas = HashMap::from_iter(
            archive
                .iter()
                .filter_map(|each| Some((names.take(each.get_value("Package"))?, each.clone()))),
        );
        let revise = |mut control: Control, version: &str| {
            if version != control.get_value("Version") {
                control.replace_version(version);
            }
            control
        };
        let versions = offers.select_versions(&stanzas, &HashMap::new());
        let from_channel = builds
            .iter()
            .filter(|(name, build)| {
                versions.get(**name).is_none_or(|version| {
                    !must_omit_build(&build.apt_version, &stanzas[**name], version)
                })
            })
            .map(|(_, each)| revise(Control::parse(&each.stanza).unwrap(), &each.apt_version));
        let from_archive = versions
            .iter()
            .map(|(name, version)| revise(stanzas[*name].clone(), version));
        let mut files = Vec::new();
        for control in from_channel.chain(from_archive).chain(archive.clone()) {
            let name = control.get_value("Package").to_owned();
            if name == "lib" {
                let fix_count = control.get_value("Fixes").parse().unwrap();
                let mut instance = self.create_i386_file(fix_count);
                instance.adopt_versions(&control);
                files.push(("lib:i386".to_owned(), instance));
            }
            files.push((name, control));
        }
        files.extend(
            self.installed
                .iter()
                .map(|(name, each)| (name.to_string(), each.clone())),
        );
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
        let mut random = StdRng::seed_from_u64(seed);
        let mut model = Model::default();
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
            let candidates = model.list_candidates();
            let context = format!("seed {seed}, step {step}");
            let archive_version = format_archive_version(model.archive_fix_count);
            let has_dropped_patch = model.recipe.is_none()
                && ["lib", "tool", "plugin"]
                    .iter()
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
            let has_later_upstream = model
                .recipe
                .as_ref()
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

/// Every binary is installed for each of its architectures, or else for amd64 alone.
#[test]
fn one_full_upgrade_installs_compatible_files_and_every_i386_rebuild() {
    for seed in 0..100 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut model = Model {
            accepts_later_library: random.random_bool(0.5),
            checks_foreign_instances: true,
            offers_app: true,
            ..Model::default()
        };
        let names = &["lib", "tool", "plugin", "app", "lib:i386"][..random.random_range(4..6)];
        let upgrade_binaries = |model: &mut Model| {
            let candidates = model.list_candidates();
            model.installed =
                BTreeMap::from_iter(names.iter().map(|name| (*name, candidates[*name].clone())));
            Vec::from_iter(model.installed.values().map(Control::to_string))
        };
        upgrade_binaries(&mut model);
        for step in 0..16 {
            let fix_count = model.archive_fix_count;
            let patch_versions = [
                None,
                Some(format_archive_version(fix_count) + "+local1"),
                Some(format_archive_version(fix_count + 1)),
                Some("2-1".into()),
                Some("2-2".into()),
                Some(format!("1:{}", format_archive_version(fix_count))),
            ];
            model.sequence += 1;
            match random.random_range(0..12) {
                index @ 0..6 => {
                    model.recipe = Some(Recipe {
                        fix_count,
                        patch_version: patch_versions[index].clone(),
                    })
                }
                9 => model.recipe = None,
                6 => model.tool_rebuild_count += 1,
                7 | 8 => model.i386_rebuild_count += 1,
                _ => (model.archive_fix_count, model.i386_rebuild_count) = (fix_count + 1, 0),
            }
            model.list_candidates();
            if random.random_bool(0.4) {
                continue;
            }
            let stanzas = upgrade_binaries(&mut model);
            let context = format!("seed {seed}, step {step}\n{}", stanzas.join("\n"));
            let installed = &model.installed;
            let files = installed
                .iter()
                .map(|(name, each)| (name.to_string(), each.clone()));
            assert_installable(&files.collect(), &context);
            let library = &installed["lib"];
            for name in ["tool", "app"] {
                let version = library.get_built_version();
                assert!(
                    !violates_relation(&installed[name], "lib", version),
                    "{context}"
                );
            }
            if !library.get_built_version().starts_with('2') {
                let expected = model.archive_fix_count.to_string();
                assert_eq!(library.get_value("Fixes"), expected, "{context}");
            }
            if let Some(instance) = installed.get("lib:i386") {
                let file = model.create_i386_file(model.archive_fix_count);
                let [version, native_version, archive_version] =
                    [instance, library, &file].map(|each| parse_version(each.get_value("Version")));
                assert!(version == native_version, "{context}");
                let is_current = instance.get_value("Rebuilds") == file.get_value("Rebuilds");
                assert!(is_current || version < archive_version, "{context}");
                // apt keeps an offered build back if its candidate for i386 is the archive's file.
                let is_offered = model
                    .recipe
                    .as_ref()
                    .is_some_and(|recipe| recipe.fix_count == model.archive_fix_count);
                assert!(!is_offered || version >= archive_version, "{context}");
            }
            // dpkg's status does not distinguish the archive's file from a patch with its version.
            let mut builds = model
                .history
                .values()
                .flatten()
                .flat_map(|(_, each)| &each.builds);
            let archive_version = format_archive_version(model.archive_fix_count);
            let stanzas = if builds.any(|build| build.has_version(&archive_version)) {
                upgrade_binaries(&mut model)
            } else {
                stanzas
            };
            let next_stanzas = upgrade_binaries(&mut model);
            assert!(
                next_stanzas == stanzas,
                "{context}\nis replaced with\n{}",
                next_stanzas.join("\n")
            );
        }
    }
}
