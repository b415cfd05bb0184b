use hearth_core::BlobRef;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::version::VersionLabel;

/// A client's history of the binary `tool`, and dpkg's record of it.
#[derive(Default)]
struct Machine {
    history: BinaryHistory,
    installed: InstalledBinaries,
}

impl Machine {
    fn record_build(&mut self, sequence: u64, content: &str, version: &str) -> BlobId {
        let stanza = format!("Package: tool\nContent: {content}\nVersion: {version}\n");
        let id = BlobRef::from_nar(stanza.as_bytes()).id;
        self.history
            .record_build(id, sequence, &Control::parse(&stanza).unwrap(), None);
        id
    }

    fn offer_build(&mut self, id: BlobId) -> Build {
        let offer = Offer {
            rebuilt_dependencies: Vec::new(),
            is_waived: false,
            sequence: 0,
            recipe_version: String::new(),
            foreign_architectures: Vec::new(),
        };
        let build = self.history.offer_build("tool", id, offer, &self.installed);
        self.history
            .remove_old_builds(build.as_ref(), self.installed.controls.get("tool"));
        build.unwrap()
    }

    /// Returns whether `build` is an upgrade.
    fn install_if_higher(&mut self, build: &Build) -> bool {
        let is_upgrade = self
            .installed
            .controls
            .get("tool")
            .is_none_or(|control| is_lower(control.get_value("Version"), &build.apt_version));
        if is_upgrade {
            let label = VersionLabel::parse(&build.apt_version);
            let control = Control::parse(&build.stanza).unwrap().apply_label(&label);
            self.installed.controls.insert("tool".to_owned(), control);
        }
        is_upgrade
    }
}

/// The model: an upgrade gives the latest content, and happens only if that has changed since the last.
#[test]
fn random_history_upgrades_exactly_after_a_change() {
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut machine = Machine::default();
        let mut content = String::new();
        let mut version_number = 1;
        let mut has_changed = true;
        for sequence in 1..30 {
            if random.random_bool(0.7) {
                content = random.random_range(0..3).to_string();
                version_number += u32::from(random.random_bool(0.2));
                has_changed = true;
            }
            if random.random_bool(0.1) {
                machine.installed.controls.clear();
                has_changed = true;
            }
            let version = format!("1-{version_number}");
            let id = machine.record_build(sequence, &content, &version);
            let build = machine.offer_build(id);
            assert_eq!(strip_revisions(&build.apt_version), version, "seed {seed}");
            if random.random_bool(0.4) {
                assert!(
                    !machine.install_if_higher(&build) || has_changed,
                    "seed {seed}"
                );
                has_changed = false;
                let installed = &machine.installed.controls["tool"];
                assert_eq!(installed.get_value("Content"), content, "seed {seed}");
                assert_eq!(installed.get_base_version(), version, "seed {seed}");
            }
        }
    }
}

#[test]
fn late_build_is_recorded_and_does_not_replace_a_later_one() {
    let mut machine = Machine::default();
    let id = machine.record_build(3, "third", "1");
    let build = machine.offer_build(id);
    machine.install_if_higher(&build);
    let id = machine.record_build(2, "second", "1");
    assert_eq!(machine.offer_build(id).apt_version, "1+~r2");
}

#[test]
fn build_replaces_a_higher_revision_from_another_channel() {
    let mut machine = Machine::default();
    for (sequence, version, is_upgrade) in [
        (4, "2", true),
        (3, "2", true),
        (3, "2", false),
        (9, "1", false),
    ] {
        machine.history = BinaryHistory::default();
        let id = machine.record_build(sequence, &sequence.to_string(), version);
        let build = machine.offer_build(id);
        assert_eq!(machine.install_if_higher(&build), is_upgrade, "{build:?}");
    }
}

#[test]
fn raised_version_of_an_old_history_still_identifies_its_build() {
    let mut machine = Machine::default();
    let id = BlobRef::from_nar(b"").id;
    let mut build: Build = serde_json::from_value(serde_json::json!({
        "blob_id": id, "sequence": 2, "stanza": "Package: tool\nVersion: 1\n",
        "built_version": "1", "apt_version": "2+~r2", "yank_version": "1+build.0",
    }))
    .unwrap();
    assert!(machine.install_if_higher(&build));
    build.migrate_raised_version();
    machine.history.builds.push(build);
    assert_eq!(machine.offer_build(id).apt_version, "1+~r2");
    assert_eq!(machine.history.find_version("2+~r2"), Some(0));
}

#[test]
fn version_rises_exactly_when_the_content_changes() {
    let mut machine = Machine::default();
    for (sequence, content, version, expected) in [
        (2, "archive", "1:2-1", "1:2-1+~r2"),
        (3, "archive", "1:2-1", "1:2-1+~r2"),
        (10, "rebuilt", "1:2-1", "1:2-1+~r10"),
        (9, "accepted late", "1:2-1", "1:2-1+~r10"),
        (11, "patched", "1:2-1", "1:2-1+~r11"),
        (12, "corrected", "1:2-1", "1:2-1+~r12"),
        (13, "rebuilt", "1:2-1", "1:2-1+~r13"),
        (14, "secured", "1:2-1+deb13u1", "1:2-1+deb13u1+~r14"),
        (14, "waived", "1:2-1+deb13u1", "1:2-1+deb13u1+~r14+~r14"),
        (15, "uploaded", "1:2-2", "1:2-2+~r15"),
    ] {
        machine.record_build(sequence, content, version);
        let build = machine.offer_build(machine.history.builds.last().unwrap().blob_id);
        assert_eq!(build.apt_version, expected);
        machine.install_if_higher(&build);
    }
    assert_eq!(machine.history.builds.len(), MAX_BUILD_COUNT);
}
