//! Checks the invariants of [`super::offers`] on seeded histories of a channel, an archive and a machine.

use std::collections::{BTreeMap, HashMap};

use hearth_core::{BlobId, BlobRef};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::archive_lists::ArchiveListing;
use super::offers::OfferSelector;
use crate::build_history::{ChannelHistory, Offer};
use crate::channel::Binary;
use crate::control::Control;
use crate::dependents::mark_replacers;
use crate::index::matches_version;
use crate::installed::InstalledBinaries;
use crate::own_version::find_base_version;
use crate::siblings::list_versioned_relations;
use crate::version::{VersionLabel, is_lower, parse_version};

/// The binaries of the source `demo`. `@` stands for its version.
const DEMO_STANZAS: [&str; 3] = [
    "Package: lib\nSource: demo\nMulti-Arch: same",
    "Package: tool\nSource: demo\nDepends: lib (= @)",
    "Package: plugin\nSource: demo\nBreaks: tool (<< @), tool (>> @)",
];
/// The binary of another source in the channel. `LIB` stands for the version that it was built against.
const APP_STANZA: &str = "Package: app\nDepends: lib (>= LIB)";
/// The binaries that only the archive has. `LIB` stands for its version of `lib`.
const OTHER_STANZAS: [&str; 4] = [
    "Package: successor\nReplaces: tool (<= 1-1)",
    "Package: extension\nBreaks: successor (<< @), successor (>> @)",
    "Package: theme\nConflicts: extension (>> @)",
    "Package: viewer\nDepends: lib (= LIB)",
];

/// The field `Fixes` counts the security updates that a file has, and `Patch` identifies its patch.
fn create_control(stanza: &str, version: &str, fix_count: u32, patch_id: u64) -> Control {
    let text =
        format!("{stanza}\nVersion: @\nArchitecture: amd64\nFixes: {fix_count}\nPatch: {patch_id}");
    Control::parse(&text.replace('@', version)).unwrap()
}

fn compute_blob_id(control: &Control) -> BlobId {
    BlobRef::from_nar(control.to_string().as_bytes()).id
}

fn format_archive_version(fix_count: u32) -> String {
    format!("1-1+deb13u{fix_count}").replace("+deb13u0", "")
}

/// The source `demo` in a release.
#[derive(Clone, Default)]
struct Recipe {
    fix_count: u32,
    /// 0 without a patch.
    patch_id: u64,
    /// The version that an earlier importer has let the patch set.
    own_version: Option<String>,
}

impl Recipe {
    /// Returns each build with its recipe's version.
    fn list_builds(&self) -> Vec<(Control, String)> {
        let archive_version = format_archive_version(self.fix_count);
        let version = self.own_version.as_ref().unwrap_or(&archive_version);
        let suffix = if self.patch_id > 0 {
            "+patch.0123abcd"
        } else {
            ""
        };
        let mut builds = Vec::from(DEMO_STANZAS.map(|stanza| {
            let control = create_control(stanza, version, self.fix_count, self.patch_id);
            (control, format!("{archive_version}{suffix}"))
        }));
        let app = create_control(&APP_STANZA.replace("LIB", version), "5-1", 0, self.patch_id);
        builds.push((app, "5-1".to_owned()));
        builds
    }
}

/// A file in one of apt's sources.
#[derive(Clone)]
struct Candidate {
    /// What apt sees.
    stanza: Control,
    /// What dpkg records.
    control: Control,
}

#[derive(Default)]
struct Model {
    archive_fix_count: u32,
    /// How often Debian has rebuilt the current version for i386 alone.
    i386_rebuild_count: u32,
    sequence: u64,
    /// `None` once the channel has dropped the sources.
    recipe: Option<Recipe>,
    history: ChannelHistory,
    /// By name, which ends with `:i386` for that architecture.
    installed: BTreeMap<String, Control>,
    /// How many stanzas the method has requested from `apt-cache`.
    query_count: usize,
}

impl Model {
    /// Returns a machine on which c4c34014 has installed `names`, with a patch that sets `own_version`.
    fn with_own_version(names: &[&str], own_version: &str) -> Self {
        let recipe = Recipe {
            fix_count: 0,
            patch_id: 1,
            own_version: Some(own_version.to_owned()),
        };
        let mut model = Self {
            sequence: 1,
            recipe: Some(recipe.clone()),
            ..Self::default()
        };
        model.installed = model.list_archive_files();
        let mut history = serde_json::json!({});
        for (mut control, recipe_version) in recipe.list_builds() {
            let name = control.get_value("Package").to_owned();
            let apt_version = if name == "app" {
                "5-1+~r1"
            } else {
                own_version
            };
            history[control.get_source_name()][&name] = serde_json::json!({"builds": [{
                "blob_id": compute_blob_id(&control), "sequence": 1, "stanza": control.to_string(),
                "built_version": control.get_value("Version"), "apt_version": apt_version,
                "offer": {"sequence": 1, "recipe_version": recipe_version},
            }]});
            if name == "app" {
                control = control.apply_label(&VersionLabel::parse(apt_version));
            } else if name == "lib" {
                model
                    .installed
                    .get_mut("lib:i386")
                    .unwrap()
                    .adopt_versions(&control);
            }
            model.installed.insert(name, control);
        }
        model.history = serde_json::from_value(history).unwrap();
        model.installed.retain(|name, _| names.contains(&&**name));
        model
    }

    fn list_archive_files(&self) -> BTreeMap<String, Control> {
        let fix_count = self.archive_fix_count;
        let version = format_archive_version(fix_count);
        let demo_files = DEMO_STANZAS.map(|stanza| create_control(stanza, &version, fix_count, 0));
        let other_files = OTHER_STANZAS.map(|stanza| {
            create_control(
                &stanza.replace("LIB", &version),
                &format!("1.{fix_count}"),
                fix_count,
                0,
            )
        });
        let app = create_control(&APP_STANZA.replace("LIB", "1-1"), "5-1", 0, 0);
        let i386_version = format!("{version}+b{}", self.i386_rebuild_count).replace("+b0", "");
        let mut i386_file = create_control(DEMO_STANZAS[0], &i386_version, fix_count, 0);
        i386_file.set_value("Architecture", "i386".into());
        i386_file.set_value("Source", format!("demo ({version})"));
        i386_file.set_value("Rebuilds", self.i386_rebuild_count.to_string());
        demo_files
            .into_iter()
            .chain(other_files)
            .chain([app, i386_file])
            .map(|control| (format_name(&control), control))
            .collect()
    }

    fn offer_builds(&mut self, installed: &InstalledBinaries) -> Vec<Binary> {
        let mut binaries = Vec::new();
        for (control, recipe_version) in self.recipe.iter().flat_map(Recipe::list_builds) {
            let [source, name] = [control.get_source_name(), control.get_value("Package")];
            let blob_id = compute_blob_id(&control);
            let package_history = self.history.entry(source.parse().unwrap()).or_default();
            let history = package_history.entry(name.parse().unwrap()).or_default();
            let base_version = find_base_version(&control, &recipe_version);
            history.record_build(blob_id, self.sequence, &control, base_version);
            let offer = Offer {
                rebuilt_dependencies: Vec::new(),
                is_waived: false,
                sequence: self.sequence,
                recipe_version,
                foreign_architectures: Vec::new(),
            };
            binaries.push(Binary {
                output: format!("{source}:{name}").parse().unwrap(),
                refusal: None,
                build: history.offer_build(name, blob_id, offer, installed),
            });
        }
        mark_replacers(&mut binaries, &mut self.history, &installed.controls);
        binaries
    }

    /// Returns the highest version of each binary after an `apt update`, and the warnings.
    fn list_candidates(&mut self) -> (BTreeMap<String, Candidate>, Vec<String>) {
        let status = self
            .installed
            .values()
            .map(|control| format!("{control}Status: install ok installed\n\n"));
        let mut installed = InstalledBinaries::parse(&String::from_iter(status));
        let archive = self.list_archive_files();
        installed
            .foreign_instances
            .set_archive_stanzas(HashMap::from_iter(archive.clone()));
        let binaries = self.offer_builds(&installed);
        let summary = String::from_iter(archive.values().map(|control| format!("{control}\n")));
        let mut selector = OfferSelector::new(&binaries, &installed, &self.history, &self.history);
        let mut warnings = selector
            .withhold_breaking_sources(|names| {
                self.query_count += names.len();
                Ok(HashMap::from_iter(archive.clone()))
            })
            .unwrap();
        let names = selector.list_archive_names(&ArchiveListing::parse(&summary));
        self.query_count += names.len();
        let stanzas = HashMap::from_iter(
            names
                .into_iter()
                .map(|name| (name.clone(), archive[&name].clone())),
        );
        let offers = selector.select_offers(&stanzas).unwrap();
        let mut files = Vec::from_iter(archive.values().map(|control| (control.clone(), None)));
        for entry in offers.builds.values().chain(offers.archive_files.values()) {
            files.extend(
                entry
                    .list_controls()
                    .into_iter()
                    .map(|control| (control, entry.alias.clone())),
            );
        }
        files.extend(
            self.installed
                .values()
                .map(|control| (control.clone(), None)),
        );
        let mut candidates = Vec::from_iter(files.into_iter().map(|(control, alias)| {
            let mut stanza = control.clone();
            alias.inspect(|alias| stanza.apply_alias(alias));
            (format_name(&control), Candidate { stanza, control })
        }));
        candidates
            .sort_by_key(|(_, candidate)| parse_version(candidate.stanza.get_value("Version")));
        warnings.extend(offers.warnings);
        (BTreeMap::from_iter(candidates), warnings)
    }

    /// Installs the candidates of `names`, and checks that neither apt nor dpkg would remove one.
    fn upgrade_binaries(&mut self, names: &[&str], context: &str) -> Vec<String> {
        let (mut candidates, warnings) = self.list_candidates();
        candidates.retain(|name, _| names.contains(&&**name));
        let stanzas = candidates
            .iter()
            .map(|(name, candidate)| (name.clone(), candidate.stanza.clone()));
        assert_installable(&stanzas.collect(), context);
        self.installed = BTreeMap::from_iter(
            candidates
                .into_iter()
                .map(|(name, candidate)| (name, candidate.control)),
        );
        assert_installable(&self.installed, context);
        warnings
    }

    /// Has the channel or Debian make one change.
    fn apply_random_change(&mut self, random: &mut StdRng, has_earlier_importer: bool) {
        self.sequence += 1;
        let mut recipe = Recipe {
            fix_count: self.archive_fix_count,
            patch_id: self.sequence,
            own_version: None,
        };
        match random.random_range(0..10) {
            0 => self.recipe = None,
            1 => {
                recipe.patch_id = 0;
                self.recipe = Some(recipe);
            }
            2..5 => {
                recipe.own_version =
                    has_earlier_importer.then(|| select_own_version(random, recipe.fix_count));
                self.recipe = Some(recipe);
            }
            5 | 6 => self.i386_rebuild_count += 1,
            7 | 8 => {
                self.archive_fix_count += 1;
                self.i386_rebuild_count = 0;
            }
            _ => {}
        }
    }

    /// Upgrades `names`, and checks that they then have every change.
    fn check_upgrade(&mut self, names: &[&str], context: &str) {
        let previous_library = self.installed.get("lib").cloned();
        self.upgrade_binaries(names, context);
        let format_installed = |model: &Self| {
            String::from_iter(
                model
                    .installed
                    .values()
                    .map(|control| format!("\n{control}")),
            )
        };
        let status = format_installed(self);
        let context = &format!("{context}\n{status}");
        let current_recipe = self
            .recipe
            .as_ref()
            .filter(|recipe| recipe.fix_count == self.archive_fix_count);
        for (name, control) in self.installed.iter().filter(|(name, _)| *name != "app") {
            assert_eq!(
                control.get_value("Fixes"),
                self.archive_fix_count.to_string(),
                "{context}"
            );
            if let Some(recipe) = current_recipe
                && ["lib", "tool", "plugin"].contains(&&**name)
            {
                assert_eq!(
                    control.get_value("Patch"),
                    recipe.patch_id.to_string(),
                    "{context}"
                );
            }
        }
        if let Some(library) = self.installed.get("lib") {
            let version = library.get_value("Version");
            let next_update = format_archive_version(self.archive_fix_count + 1);
            let is_unchanged =
                previous_library.is_some_and(|old| old.get_value("Version") == version);
            assert!(
                is_lower(version, &next_update) || is_unchanged && self.recipe.is_none(),
                "{context}"
            );
            let instance = self.installed.get("lib:i386");
            assert!(
                instance.is_none_or(|instance| instance.get_value("Version") == version),
                "{context}"
            );
        }
        if let Some(instance) = self.installed.get("lib:i386") {
            assert_eq!(
                instance.get_value("Rebuilds"),
                self.i386_rebuild_count.to_string(),
                "{context}"
            );
        }
        self.upgrade_binaries(names, context);
        assert!(
            format_installed(self) == status,
            "{context}\nis replaced with{}",
            format_installed(self)
        );
    }
}

fn format_name(control: &Control) -> String {
    let suffix = if control.is_native() { "" } else { ":i386" };
    format!("{}{suffix}", control.get_value("Package"))
}

/// Returns a version that a patch could set above the archive's of `fix_count`.
fn select_own_version(random: &mut StdRng, fix_count: u32) -> String {
    let archive_version = format_archive_version(fix_count);
    match random.random_range(0..3) {
        0 => format!("{archive_version}+local1"),
        1 => format!("1:{archive_version}"),
        _ => "1-1.1".to_owned(),
    }
}

fn select_names(random: &mut StdRng) -> Vec<&'static str> {
    let mut names = vec![
        "tool",
        "plugin",
        "app",
        "lib:i386",
        "successor",
        "extension",
        "theme",
    ];
    names.retain(|_| random.random_bool(0.6));
    names.push("lib");
    names
}

fn assert_installable(controls: &BTreeMap<String, Control>, context: &str) {
    for control in controls.values() {
        for (relation, is_required) in list_versioned_relations(control) {
            let Some(other) = controls.get(&relation.name) else {
                assert!(!is_required, "{context}\n{control}");
                continue;
            };
            let is_match = other
                .list_provided_versions()
                .chain([other.get_value("Version")])
                .any(|version| matches_version(&relation, parse_version(version).as_ref()));
            assert_eq!(is_match, is_required, "{context}\n{control}\n{other}");
        }
    }
}

#[test]
fn one_full_upgrade_installs_every_change_and_removes_nothing() {
    for seed in 0..100 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut model = Model {
            sequence: 1,
            recipe: Some(Recipe::default()),
            ..Model::default()
        };
        let names = [select_names(&mut random), vec!["viewer"]].concat();
        model.installed = model.list_archive_files();
        model.installed.retain(|name, _| names.contains(&&**name));
        model.list_candidates();
        for step in 0..16 {
            model.apply_random_change(&mut random, false);
            model.list_candidates();
            if random.random_bool(0.6) {
                model.check_upgrade(&names, &format!("seed {seed}, step {step}"));
            }
        }
    }
}

#[test]
fn machine_with_a_patchs_own_version_follows_every_change_and_removes_nothing() {
    for seed in 0..150 {
        let mut random = StdRng::seed_from_u64(seed);
        let names = select_names(&mut random);
        let mut model = Model::with_own_version(&names, &select_own_version(&mut random, 0));
        let last_old_step = random.random_range(0..5);
        for step in 0..10 {
            model.apply_random_change(&mut random, step < last_old_step);
            model.list_candidates();
            if random.random_bool(0.5) {
                model.check_upgrade(&names, &format!("seed {seed}, step {step}"));
            }
        }
    }
}

#[test]
fn patch_with_its_own_version_satisfies_an_exact_dependent_from_the_archive() {
    let mut model = Model::with_own_version(&["lib", "tool"], "1-1+local1");
    model.upgrade_binaries(&["lib", "tool", "viewer"], "");
    let library = &model.installed["lib"];
    assert_eq!(
        ["Version", "Patch"].map(|key| library.get_value(key)),
        ["1-1+~r1", "1"]
    );
}

#[test]
fn later_upstream_release_stays_while_it_is_offered_or_required() {
    for (names, is_offered, expected_version, expected_warning) in [
        (&["lib", "tool"][..], true, "2-0+~r1", ""),
        (
            &["lib", "tool"],
            false,
            "1-1+deb13u1+~r0",
            "replaces the patched lib",
        ),
        (
            &["lib", "app"],
            false,
            "2-1",
            "since app requires lib (>= 2-1)",
        ),
    ] {
        let mut model = Model::with_own_version(names, "2-1");
        model.recipe.take_if(|_| !is_offered);
        model.archive_fix_count = 1;
        let warnings = model.upgrade_binaries(names, "").concat();
        assert_eq!(
            model.installed["lib"].get_value("Version"),
            expected_version
        );
        assert!(warnings.contains(expected_warning), "{warnings}");
    }
}

#[test]
fn version_above_the_archives_is_withheld_while_it_would_remove_a_dependent() {
    for (names, archive_fix_count, expected_version) in [
        (&["lib", "tool"][..], 0, "1-1+deb13u2+~r2"),
        (&["lib", "tool", "viewer"], 0, "1-1+~r1"),
        (&["lib", "tool", "viewer"], 1, "1-1+deb13u1"),
        (&["lib", "tool", "viewer"], 2, "1-1+deb13u2+~r2"),
    ] {
        let mut model = Model {
            sequence: 1,
            recipe: Some(Recipe::default()),
            ..Model::default()
        };
        model.upgrade_binaries(names, "");
        model.sequence = 2;
        model.archive_fix_count = archive_fix_count;
        model.recipe = Some(Recipe {
            fix_count: 2,
            ..Recipe::default()
        });
        model.upgrade_binaries(names, "");
        assert_eq!(
            model.installed["tool"].get_value("Version"),
            expected_version
        );
    }
}

#[test]
fn revision_hides_no_update_and_defeats_no_replaces() {
    let mut model = Model {
        sequence: 1,
        recipe: Some(Recipe::default()),
        ..Model::default()
    };
    model.upgrade_binaries(&["lib", "tool", "successor"], "");
    assert_eq!(
        model.installed["successor"].get_value("Replaces"),
        "tool (<= 1-1), tool"
    );

    let installed = InstalledBinaries::parse(&format!(
        "{}Status: install ok installed",
        model.installed["lib"]
    ));
    let binaries = model.offer_builds(&installed);
    let selector = OfferSelector::new(&binaries, &installed, &model.history, &model.history);
    let update = create_control(DEMO_STANZAS[0], "1-1a", 1, 0);
    let names = selector.list_archive_names(&ArchiveListing::parse(&update.to_string()));
    let archive = HashMap::from_iter(names.into_iter().map(|name| (name, update.clone())));
    let offers = selector.select_offers(&archive).unwrap();
    assert!(!offers.builds.contains_key("lib"));
    assert_eq!(
        offers.archive_files["lib"].get_listed_version(),
        "1-1+~r1+~really1.1a+~r0"
    );
}

#[test]
fn current_patch_needs_no_query_of_apts_policy() {
    let recipe = Recipe {
        fix_count: 1,
        patch_id: 1,
        own_version: None,
    };
    let mut model = Model {
        archive_fix_count: 1,
        sequence: 1,
        recipe: Some(recipe),
        ..Model::default()
    };
    model.check_upgrade(&["lib", "app", "viewer"], "");
    assert_eq!(model.query_count, 0);
}
