//! Run-time replacements, from `replaces` in a recipe to the installed closure.

use std::fmt::Write;
use std::process::Command;

use crate::build::{ROOT_RECIPE, write_root_with};
use crate::dashboard::Dashboard;
use crate::harness::{TestNetwork, assert_transcript};

const ROOT_PROGRAMS: [&str; 16] = [
    "/bin/sh",
    "/usr/bin/awk",
    "/usr/bin/cat",
    "/usr/bin/chmod",
    "/usr/bin/cmp",
    "/usr/bin/comm",
    "/usr/bin/cp",
    "/usr/bin/cut",
    "/usr/bin/find",
    "/usr/bin/head",
    "/usr/bin/mkdir",
    "/usr/bin/od",
    "/usr/bin/readelf",
    "/usr/bin/readlink",
    "/usr/bin/sha256sum",
    "/usr/bin/sort",
];
/// No machine has this, so a package stays pending until a release drops the line.
const UNBUILDABLE: &str = "resources = { cpu_count = 100000 }";
const REPLACES: &str = "replaces.versions = ['1']";

/// `dynamic` reads the file of `lib` at run time, and `static` has a copy of it.
struct Fixture {
    network: TestNetwork,
}

impl std::ops::Deref for Fixture {
    type Target = TestNetwork;

    fn deref(&self) -> &TestNetwork {
        &self.network
    }
}

fn format_package(name: &str, version: &str, fields: &str, script: &str) -> String {
    format!(
        "[[package]]\nname = '{name}'\nversion = '{version}'\n{fields}\n\
         [package.command]\nroot = 'root'\nscript = '''\n{script}\n'''\n"
    )
}

fn format_library(name: &str, version: &str, fields: &str) -> String {
    let script = format!(
        "mkdir $out/include; echo {version} >$out/include/version.h; echo {name} {version} >$out/answer"
    );
    format_package(name, version, fields, &script)
}

fn format_program(name: &str, fields: &str, command: &str) -> String {
    let script = format!(
        "mkdir $out/bin; printf '#!/bin/sh\\n%s\\n' \"{command}\" >$out/bin/{name}; chmod +x $out/bin/{name}"
    );
    format_package(name, "1", fields, &script)
}

impl Fixture {
    /// Both channels have release 1, with `lib` 1.
    fn start() -> Self {
        let fixture = Self {
            network: TestNetwork::start(),
        };
        write_root_with(&fixture, &ROOT_PROGRAMS);
        fixture.write_library("1", "");
        fixture.write_dependents("");
        fixture.run("init --trust-file network/trust.toml --channel staging");
        fixture.publish_and_wait();
        fixture.run("promote staging stable");
        fixture
    }

    fn write_library(&self, version: &str, fields: &str) {
        self.write_file(
            "recipes/lib.toml",
            ROOT_RECIPE.to_owned() + &format_library("lib", version, fields),
        );
    }

    fn write_dependents(&self, fields: &str) {
        let recipes = [
            format_program(
                "dynamic",
                &format!("runtime_dependencies = ['lib']\n{fields}"),
                "cat /pkg/lib/answer",
            ),
            format_program(
                "static",
                &format!("build_dependencies = ['lib']\n{fields}"),
                "echo $(cat /pkg/lib/answer)",
            ),
        ];
        self.write_file("recipes/dependents.toml", recipes.concat());
    }

    fn publish_and_wait(&self) {
        self.run("publish recipes --channel staging --wait --timeout 120");
        self.wait_for_mirror();
    }

    /// Publishes the collection, and returns the version of its check once that has a result.
    fn publish_check(&self) -> String {
        let report = self.run_json("publish recipes --channel staging");
        self.run("status hearth-replacement --channel staging --wait --timeout 120");
        self.wait_for_mirror();
        let mut versions = report["check_versions"].as_object().unwrap().values();
        versions.next().unwrap().as_str().unwrap().to_owned()
    }

    /// Publishes `lib` 2 as a replacement, with a rebuild that does not end.
    fn publish_fix(&self) -> String {
        self.write_library("2", REPLACES);
        self.write_dependents(UNBUILDABLE);
        self.publish_check()
    }

    /// Writes a second library, and the program `both`, which reads the files of the two.
    fn write_second_library(&self, version: &str, fields: &str, program_fields: &str) {
        let program = format_program(
            "both",
            &format!("runtime_dependencies = ['lib', 'second']\n{program_fields}"),
            "cat /pkg/lib/answer /pkg/second/answer",
        );
        self.write_file(
            "recipes/second.toml",
            format_library("second", version, fields) + &program,
        );
    }

    /// Both channels get release 2, with `second` 1.
    fn add_second_library(&self) {
        self.write_second_library("1", "", "");
        self.publish_and_wait();
        self.run_and_wait("promote staging stable");
    }

    fn run_and_wait(&self, line: &str) {
        self.run(line);
        self.wait_for_mirror();
    }

    fn yank_check(&self, version: &str, options: &str) {
        self.run_and_wait(&format!(
            "yank hearth-replacement {version} --message broken {options}"
        ));
    }

    fn finish_rebuild(&self) {
        self.write_dependents("");
        self.publish_and_wait();
    }

    #[track_caller]
    fn assert_answer(&self, line: &str, expected: &str) {
        assert_eq!(self.run(&format!("run {line}")).trim_end(), expected);
    }

    /// Publishes a further fix of `lib`, and returns the version of its check.
    fn publish_later_fix(&self, version: usize) -> String {
        let earlier_versions = Vec::from_iter((1..version).map(|each| each.to_string()));
        let fields = format!("replaces.versions = {earlier_versions:?}");
        self.write_library(&version.to_string(), &fields);
        self.publish_check()
    }

    /// Checks `upgrade`, `sync --update` and a first install of `package` from `channel`.
    #[track_caller]
    fn assert_all_answers(&self, channel: &str, package: &str, expected: &str) {
        self.write_file(
            "hearth.toml",
            format!("channel = '{channel}'\npackages = ['{package}']\n"),
        );
        self.run("upgrade");
        self.run("sync --update");
        self.run(&format!(
            "install {package} --channel {channel} --profile new"
        ));
        for profile in ["", "--project", "--profile new"] {
            self.assert_answer(&format!("{profile} {package}"), expected);
        }
        self.run(&format!("remove {package} --profile new"));
    }

    fn read_lock(&self) -> String {
        std::fs::read_to_string(self.get_path("hearth.lock")).unwrap()
    }
}

#[test]
fn a_fix_reaches_a_dependent_before_its_rebuild() {
    let fixture = Fixture::start();
    fixture.run("install dynamic static");
    let version = fixture.publish_fix();
    let mut text = fixture.record(&[
        "upgrade",
        "run dynamic",
        "run static",
        "list --all",
        "audit",
    ]);
    let explanation = fixture.run("why dynamic") + &fixture.run("status dynamic");
    for line in explanation
        .lines()
        .filter(|line| line.contains("eplace") || line.contains("embed"))
    {
        writeln!(text, "{line}").unwrap();
    }
    let statement = fixture.run_json("export dynamic");
    let replacement = &statement["subject"][0]["annotations"]["replacement"];
    assert_eq!(
        [&replacement["release"], &replacement["baseRelease"]],
        [2, 1]
    );
    assert_eq!(replacement["mayEmbedOldCode"][0], "dynamic");

    fixture.run("yank lib 1 --release 1 --channel staging --message vulnerable");
    fixture.wait_for_mirror();
    text += &fixture.record(&[
        "install dynamic --release 1 --profile new",
        "install dynamic --profile new",
        "audit --profile new",
    ]);
    fixture.finish_rebuild();
    text += &fixture.record(&["upgrade", "run static", "list", "audit"]);
    fixture.assert_valid_store();
    assert_transcript!(text.replace(&version, "[VERSION]"));
}

#[test]
fn promotion_ahead_of_the_rebuild_keeps_every_package_installable() {
    let fixture = Fixture::start();
    fixture.write_file("plain.toml", "replacements = false\n");
    fixture.run("install dynamic static --channel stable");
    let version = fixture.publish_fix();
    fixture.assert_failure(
        "install dynamic --policy plain.toml --profile plain",
        3,
        "pending",
    );
    let mut text = fixture.record(&["promote staging stable"]);
    fixture.assert_failure(
        "promote staging stable",
        3,
        "would no longer be installable",
    );
    fixture.wait_for_mirror();
    text += &fixture.record(&[
        "upgrade",
        "run dynamic",
        "install dynamic static --channel stable --policy plain.toml --profile plain",
        "run --profile plain dynamic",
    ]);

    fixture.run("yank lib 1 --channel stable --message vulnerable");
    fixture.wait_for_mirror();
    fixture.run("install dynamic --channel stable --profile new");
    fixture.assert_answer("--profile new dynamic", "lib 2");
    fixture.run("yank lib 1 --channel stable --undo");

    // A release on the target channel keeps the fix, and cannot drop it by accident.
    fixture.write_library("1", "");
    fixture.write_dependents("description = 'changed'");
    fixture.run("publish recipes --channel stable --wait");
    fixture.write_library("1", "retry = 1");
    fixture.assert_failure(
        "publish recipes --channel stable --allow-removals",
        3,
        "would give users of stable lib 1 again",
    );
    fixture.wait_for_mirror();
    fixture.run("upgrade");
    fixture.assert_answer("dynamic", "lib 2");

    fixture.run(&format!(
        "yank hearth-replacement {version} --channel stable --message broken"
    ));
    fixture.wait_for_mirror();
    text += &fixture.record(&["upgrade dynamic", "run dynamic"]);
    fixture.write_library("2", REPLACES);
    fixture.finish_rebuild();
    text += &fixture.record(&["promote staging stable"]);
    fixture.wait_for_mirror();
    text += &fixture.record(&["upgrade", "run static"]);
    assert_transcript!(text.replace(&version, "[VERSION]"));
}

#[test]
fn promotion_with_regressions_names_the_bases_of_the_target() {
    let fixture = Fixture::start();
    fixture.publish_fix();
    fixture.run("promote staging stable --allow-regressions");
    assert!(
        fixture
            .run("promote staging stable --allow-regressions")
            .starts_with("Unchanged")
    );
    fixture.wait_for_mirror();
    fixture.run("install dynamic --channel stable");
    fixture.assert_answer("dynamic", "lib 2");
}

#[test]
fn the_dashboard_shows_what_is_replaced_and_what_is_still_affected() {
    let fixture = Fixture::start();
    let dashboard = Dashboard::start(&fixture);
    let version = fixture.publish_fix();
    fixture.run("promote staging stable");
    dashboard.wait_for_text("/", "lib 2 from staging release 2, checked by");
    for (channel, base) in [("staging", 1), ("stable", 2)] {
        let path = format!("/channels/{channel}/packages");
        dashboard.wait_for_text(
            &format!("{path}/dynamic"),
            &format!("An install takes the build of release {base}, with lib 2"),
        );
        dashboard.wait_for_text(&format!("{path}/static"), "Still affected.");
    }
    fixture.run(&format!(
        "yank hearth-replacement {version} --channel staging --message broken"
    ));
    dashboard.wait_for_text("/", "is yanked: broken");
    assert!(
        !dashboard
            .wait_for_text("/channels/stable/packages/dynamic", "<h1>")
            .contains("Replaced.")
    );
}

#[test]
fn locks_and_pins_neither_gain_nor_lose_a_replacement() {
    let fixture = Fixture::start();
    fixture.write_file("hearth.toml", "packages = ['dynamic']\n");
    fixture.write_file("plain.toml", "replacements = false\n");
    fixture.run("sync");
    let plain_lock = fixture.read_lock();
    assert!(plain_lock.contains("version = 1\n"));
    fixture.publish_fix();
    fixture.run("sync");
    assert_eq!(fixture.read_lock(), plain_lock);
    fixture.run("sync --update");
    let replaced_lock = fixture.read_lock();
    assert!(
        replaced_lock.contains("version = 2\n") && replaced_lock.contains("base_release = 1\n")
    );
    fixture.run("install dynamic");
    fixture.run("pin dynamic");

    fixture.run("promote staging stable");
    fixture.wait_for_mirror();
    fixture.run("install dynamic --channel stable --policy plain.toml --profile plain");
    fixture.run("pin dynamic --profile plain");
    fixture.run("upgrade --profile plain");
    fixture.assert_answer("--profile plain dynamic", "lib 1");

    // The locked release accepts the rebuilt package from now on.
    fixture.finish_rebuild();
    fixture.run("upgrade");
    assert_eq!(fixture.run_json("list")[0]["status"], "replaced");
    fixture.run("--home other init --trust-file network/trust.toml --channel staging");
    fixture.assert_failure(
        "--home other sync --locked --policy plain.toml",
        3,
        "replacements = false",
    );
    fixture.run("--home other sync --locked");
    assert_eq!(
        fixture.run_json("--home other list --project")[0]["status"],
        "replaced"
    );
    assert_eq!(fixture.read_lock(), replaced_lock);
    fixture.run("sync --update");
    assert!(fixture.read_lock().contains("version = 1\n"));
}

#[test]
fn a_check_that_is_pending_failed_or_yanked_replaces_nothing() {
    let fixture = Fixture::start();
    fixture.run("install dynamic");
    fixture.write_dependents(UNBUILDABLE);
    fixture.write_library("2", &format!("{REPLACES}\n{UNBUILDABLE}"));
    fixture.run("publish recipes --channel staging");
    fixture.assert_failure("upgrade", 3, "required by hearth-replacement) is pending");

    fixture.write_library(
        "2",
        &format!("{REPLACES}\nreplaces.tests.dynamic = '[ \"$(dynamic)\" = \"lib 1\" ]'"),
    );
    fixture.assert_failure(
        "review recipes --channel staging --dependents 0",
        3,
        "Newly failing (1): hearth-replacement",
    );
    fixture.publish_check();
    fixture.assert_failure("upgrade", 3, "operators agree that the build fails");
    fixture.assert_failure(
        "promote staging stable",
        3,
        "nothing is promoted ahead of the rebuild",
    );
    fixture.assert_answer("dynamic", "lib 1");
    fixture.write_library(
        "2",
        &format!("{REPLACES}\nreplaces.tests.dynamic = 'false'"),
    );
    fixture.assert_failure(
        "review recipes --channel staging --dependents 0",
        3,
        "Newly failing (1): hearth-replacement",
    );

    fixture.write_library(
        "2",
        &format!("{REPLACES}\nreplaces.tests.dynamic = '[ \"$(dynamic)\" = \"lib 2\" ]'"),
    );
    assert!(
        fixture
            .run("review recipes --channel staging --dependents 0")
            .contains("lib/include/version.h")
    );
    let version = fixture.publish_check();
    fixture.run("upgrade");
    fixture.assert_answer("dynamic", "lib 2");

    fixture.run(&format!(
        "yank hearth-replacement {version} --channel staging --message broken"
    ));
    fixture.wait_for_mirror();
    fixture.assert_failure(
        "install dynamic --profile new",
        3,
        "is yanked from staging: broken",
    );
    fixture.assert_failure("audit", 3, "hearth-replacement is yanked");
    assert!(
        fixture
            .record(&["list"])
            .contains("is yanked from staging: broken")
    );
}

#[test]
fn later_releases_keep_the_check_until_the_rebuild_ends() {
    let fixture = Fixture::start();
    let get_message = |line| fixture.run_json(line)["release"]["message"].clone();
    let version = fixture.publish_fix();
    assert!(
        fixture
            .run("publish recipes --channel staging")
            .starts_with("Unchanged")
    );
    fixture.write_file("recipes/other.toml", format_library("other", "1", ""));
    assert_eq!(
        get_message("publish recipes other --channel staging"),
        "Hearth-Replacement: bases=1"
    );
    assert_eq!(fixture.publish_check(), version);

    // Each base is compared directly with the newest library.
    fixture.write_library("3", "replaces.versions = ['1', '2']");
    assert_ne!(fixture.publish_check(), version);
    assert_eq!(
        get_message("publish recipes --channel staging"),
        "Hearth-Replacement: fallbacks=staging/3\nHearth-Replacement: bases=3,1"
    );
    fixture.run("install dynamic");
    fixture.assert_answer("dynamic", "lib 3");

    fixture.finish_rebuild();
    assert!(
        fixture
            .run("publish recipes --channel staging")
            .starts_with("Unchanged")
    );
    fixture.write_file("recipes/other.toml", format_library("other", "2", ""));
    assert_eq!(get_message("publish recipes --channel staging"), "");
    fixture.assert_failure("status hearth-replacement", 2, "hearth-replacement");
}

#[test]
fn a_base_is_dropped_if_the_check_no_longer_replaces_its_library() {
    let fixture = Fixture::start();
    fixture.add_second_library();
    fixture.write_second_library("2", REPLACES, UNBUILDABLE);
    fixture.publish_fix();
    fixture.run("install both");
    fixture.write_library("3", UNBUILDABLE);
    fixture.publish_check();
    fixture.assert_failure("upgrade", 3, "pending");
    fixture.assert_answer("both", "lib 2\nsecond 2");
    fixture.assert_failure("install both --profile new", 3, "pending");
}

#[test]
fn only_a_yank_returns_an_installed_closure_to_the_unfixed_library() {
    let fixture = Fixture::start();
    let version = fixture.publish_fix();
    fixture.run("install dynamic");
    fixture.write_library("1", "");
    fixture.write_dependents("");
    fixture.assert_failure("publish recipes --channel staging", 3, "lib 1 again");

    // A failed check does not constrain the release after it, which has a version that it replaces.
    fixture.write_dependents(UNBUILDABLE);
    fixture.write_library(
        "3",
        "replaces.versions = ['1', '2']\nreplaces.tests.dynamic = 'false'",
    );
    fixture.publish_check();
    fixture.write_library("2", "");
    fixture.finish_rebuild();
    // Neither does a release without a trailer.
    fixture.write_library("1", "");
    fixture.finish_rebuild();
    for line in ["upgrade", "install dynamic"] {
        fixture.assert_failure(line, 3, "would go back to lib 1");
        fixture.assert_answer("dynamic", "lib 2");
    }
    fixture.yank_check(&version, "--channel staging --release 2");
    fixture.run("upgrade");
    fixture.assert_answer("dynamic", "lib 1");
}

#[test]
fn promotion_of_a_release_without_the_fix_keeps_the_replacement_or_fails() {
    let fixture = Fixture::start();
    let version = fixture.publish_fix();
    fixture.run("promote staging stable");
    // The yank lets staging return to `lib` 1. Its withdrawal puts the fix back in force on stable.
    fixture.yank_check(&version, "--channel staging");
    fixture.write_library("1", "");
    fixture.write_dependents("description = 'changed'");
    fixture.publish_and_wait();
    fixture.run_and_wait(&format!(
        "yank hearth-replacement {version} --channel staging --undo"
    ));
    fixture.run_and_wait("promote staging stable");
    fixture.run("install dynamic --channel stable");
    fixture.assert_answer("dynamic", "lib 2");

    let unchecked_library = format_package("lib", "1", "", "echo lib 1 rebuilt >$out/answer");
    fixture.write_file(
        "recipes/lib.toml",
        ROOT_RECIPE.to_owned() + &unchecked_library,
    );
    fixture.publish_and_wait();
    let promotion = "promote staging stable --allow-regressions --allow-removals";
    fixture.assert_failure(promotion, 3, "would give users of stable lib 1 again");
    fixture.yank_check(&version, "--channel stable");
    fixture.run_and_wait(promotion);
    fixture.run("upgrade");
    fixture.assert_answer("dynamic", "lib 1 rebuilt");
}

#[test]
fn a_second_fix_reaches_a_target_that_is_still_rebuilding() {
    let fixture = Fixture::start();
    fixture.publish_fix();
    fixture.run_and_wait("promote staging stable --allow-regressions");
    fixture.write_library("3", "replaces.versions = ['1', '2']");
    fixture.publish_check();
    fixture.run_and_wait("promote staging stable");
    fixture.run("install dynamic --channel stable");
    fixture.assert_answer("dynamic", "lib 3");
}

#[test]
fn the_yank_of_a_promoted_fix_leaves_the_newest_other_one_in_force() {
    let fixture = Fixture::start();
    let dashboard = Dashboard::start(&fixture);
    let mut versions = vec![fixture.publish_fix()];
    fixture.run_and_wait("promote staging stable");
    for version in [3, 4] {
        versions.push(fixture.publish_later_fix(version));
        fixture.run_and_wait("promote staging stable");
    }
    fixture.run("install dynamic --channel stable");
    fixture.yank_check(&versions[1], "--channel stable");
    fixture.assert_all_answers("stable", "dynamic", "lib 4");
    fixture.yank_check(&versions[2], "--channel staging");
    fixture.assert_all_answers("stable", "dynamic", "lib 2");
    fixture.run("audit");
    let status = fixture.run("status --channel stable");
    assert!(
        status.contains("with lib 2 from staging release 2"),
        "{status}"
    );
    dashboard.wait_for_text("/channels/stable/packages/dynamic", "with lib 2 from");

    // The target's own releases keep the fallbacks, and cannot drop the first fix.
    fixture.write_library("1", "");
    fixture.write_dependents("description = 'changed'");
    fixture.run_and_wait("publish recipes --channel stable --wait");
    fixture.assert_all_answers("stable", "dynamic", "lib 2");
    fixture.write_library("1", "retry = 1");
    fixture.assert_failure("publish recipes --channel stable", 3, "lib 1 again");

    // A lock and a pin keep their fallback when a newer check returns.
    fixture.run("pin dynamic");
    fixture.run_and_wait(&format!(
        "yank hearth-replacement {} --channel stable --undo",
        versions[1]
    ));
    fixture.run("upgrade");
    fixture.assert_answer("dynamic", "lib 2");
    fixture.run("--home other init --trust-file network/trust.toml --channel stable");
    fixture.run("--home other sync --locked");
    assert_eq!(fixture.run("--home other run --project dynamic"), "lib 2\n");
    fixture.run("pin dynamic --remove");
    fixture.assert_all_answers("stable", "dynamic", "lib 3");

    for version in &versions[..2] {
        fixture.yank_check(version, "--channel stable");
    }
    fixture.assert_all_answers("stable", "dynamic", "lib 1");
}

#[test]
fn the_yank_of_a_second_librarys_fix_keeps_the_first_library_fixed() {
    let fixture = Fixture::start();
    fixture.add_second_library();
    fixture.publish_fix();
    // The newest base has `both` with the first fix, so that the fallback changes nothing in it.
    fixture.run_and_wait("status both --wait --timeout 120");
    fixture.write_second_library("2", REPLACES, UNBUILDABLE);
    let version = fixture.publish_check();
    fixture.run_and_wait("promote staging stable");
    fixture.run("install both --channel stable");
    fixture.assert_answer("both", "lib 2\nsecond 2");
    fixture.yank_check(&version, "--channel staging");
    fixture.assert_all_answers("stable", "both", "lib 2\nsecond 1");
    fixture.assert_all_answers("staging", "both", "lib 2\nsecond 1");
}

#[test]
fn a_package_that_was_rebuilt_for_the_first_fix_returns_to_that_build() {
    let fixture = Fixture::start();
    fixture.write_file("hearth.toml", "packages = ['dynamic']\n");
    fixture.write_library("2", REPLACES);
    // This dependent keeps the rebuild unfinished.
    let fields = format!("runtime_dependencies = ['lib']\n{UNBUILDABLE}");
    fixture.write_file("recipes/slow.toml", format_program("slow", &fields, "true"));
    fixture.publish_check();
    fixture.run_and_wait("status dynamic --wait --timeout 120");
    fixture.write_dependents(UNBUILDABLE);
    let version = fixture.publish_later_fix(3);
    fixture.run("install dynamic");
    fixture.assert_all_answers("staging", "dynamic", "lib 3");
    fixture.yank_check(&version, "--channel staging");
    fixture.assert_all_answers("staging", "dynamic", "lib 2");
    let replacement = &fixture.run_json("list")[0]["replacement"];
    assert_eq!(replacement["base_sequence"], 2);
    assert!(
        fixture
            .run("why dynamic")
            .contains("the same lib as staging release 2")
    );
    fixture.run("audit");
    fixture.run("export dynamic");
    fixture.run("--home other init --trust-file network/trust.toml --channel staging");
    fixture.run("--home other sync --locked");
}

#[test]
fn a_fallback_skips_a_base_that_was_rebuilt_for_a_withdrawn_fix() {
    let fixture = Fixture::start();
    // Its recipe differs in each release, so that it keeps each rebuild unfinished.
    let write_slow_package = |index| {
        let fields = format!("runtime_dependencies = ['lib']\n{UNBUILDABLE}");
        fixture.write_file(
            "recipes/slow.toml",
            format_program("slow", &fields, &format!("exit {index}")),
        );
    };
    write_slow_package(1);
    fixture.publish_fix();
    write_slow_package(2);
    fixture.write_dependents("");
    let second_version = fixture.publish_later_fix(3);
    fixture.run_and_wait("status dynamic --wait --timeout 120");
    write_slow_package(3);
    fixture.write_dependents(UNBUILDABLE);
    let third_version = fixture.publish_later_fix(4);
    for version in [second_version, third_version] {
        fixture.yank_check(&version, "--channel staging");
    }
    fixture.run("install dynamic");
    fixture.assert_answer("dynamic", "lib 2");
}

#[test]
fn the_first_fix_is_promoted_and_kept_after_a_yank_of_the_second() {
    let fixture = Fixture::start();
    fixture.publish_fix();
    fixture.run("install dynamic --channel stable");
    let version = fixture.publish_later_fix(3);
    fixture.yank_check(&version, "--channel staging");
    fixture.run_and_wait("promote staging stable");
    fixture.assert_all_answers("stable", "dynamic", "lib 2");
    fixture.write_library("1", "");
    fixture.assert_failure("publish recipes --channel staging", 3, "lib 1 again");
}

#[test]
fn the_yank_of_one_library_leaves_the_fix_of_another_in_force() {
    let fixture = Fixture::start();
    fixture.add_second_library();
    fixture.write_second_library("2", REPLACES, UNBUILDABLE);
    fixture.publish_fix();
    fixture.run_and_wait("yank second 2 --channel staging --message broken");
    fixture.write_second_library("1", "", UNBUILDABLE);
    fixture.write_library("1", "");
    fixture.assert_failure("publish recipes --channel staging", 3, "lib 1 again");
}

#[test]
fn promotion_makes_no_replaced_package_of_a_rebuilding_target_pending() {
    const REFUSAL: &str = "the replaced packages of stable would no longer be installable";
    let fixture = Fixture::start();
    fixture.run("install dynamic --channel stable");
    fixture.publish_fix();
    fixture.run_and_wait("promote staging stable --allow-regressions");
    let version = fixture.publish_later_fix(3);
    fixture.yank_check(&version, "--channel staging");
    fixture.assert_failure("promote staging stable", 3, REFUSAL);
    let replaces = "replaces.versions = ['1', '2', '3']";
    for (version, fields) in [
        ("4", format!("{replaces}\nreplaces.tests.dynamic = 'false'")),
        ("5", format!("{replaces}\n{UNBUILDABLE}")),
        ("6", String::new()),
    ] {
        fixture.write_library(version, &fields);
        fixture.run_and_wait("publish recipes --channel staging --allow-removals");
        fixture.assert_failure("promote staging stable", 3, REFUSAL);
    }
    fixture.assert_all_answers("stable", "dynamic", "lib 2");
}

#[test]
fn unrelated_promotions_keep_the_base_of_a_rebuilding_target() {
    let fixture = Fixture::start();
    fixture.run("install dynamic --channel stable");
    fixture.publish_fix();
    fixture.run_and_wait("promote staging stable --allow-regressions");
    for index in 0..hearth_verify::MAX_BASE_COUNT {
        fixture.write_dependents(&format!("{UNBUILDABLE}\ndescription = '{index}'"));
        fixture.publish_check();
        fixture.run_and_wait("promote staging stable");
    }
    fixture.assert_all_answers("stable", "dynamic", "lib 2");
}

#[test]
fn a_replacement_waits_for_each_promotion_check_that_needs_no_rebuild() {
    let fixture = Fixture::start();
    fixture.run("install dynamic --channel stable");
    let write_checks = |fields: &str, script| {
        let fields = format!("build_dependencies = ['lib']\n{fields}");
        let dependent_fields = "build_dependencies = ['dynamic']";
        fixture.write_file(
            "recipes/checks.toml",
            format_package("lib_promotion_check", "1", &fields, script)
                + &format_package("dynamic_promotion_check", "1", dependent_fields, "true"),
        );
    };
    let wait_for_check =
        || fixture.run("status lib_promotion_check --channel staging --wait --timeout 120");
    write_checks(UNBUILDABLE, "true");
    fixture.publish_fix();
    fixture.assert_failure("promote staging stable", 3, "has not passed");
    write_checks("", "false");
    fixture.publish_check();
    wait_for_check();
    fixture.assert_failure("promote staging stable", 3, "has not passed");
    write_checks("", "true");
    fixture.publish_check();
    wait_for_check();
    fixture.run_and_wait("promote staging stable");
    fixture.assert_all_answers("stable", "dynamic", "lib 2");
}

#[test]
fn a_fix_whose_promotion_check_failed_is_not_promoted_after_a_later_yank() {
    let fixture = Fixture::start();
    let script = "[ \"$(cat /pkg/lib/answer)\" != 'lib 2' ]";
    fixture.write_file(
        "recipes/checks.toml",
        format_package(
            "lib_promotion_check",
            "1",
            "build_dependencies = ['lib']",
            script,
        ),
    );
    let wait_for_check =
        || fixture.run("status lib_promotion_check --channel staging --wait --timeout 120");
    fixture.publish_fix();
    wait_for_check();
    let version = fixture.publish_later_fix(3);
    wait_for_check();
    fixture.yank_check(&version, "--channel staging");
    fixture.assert_failure(
        "promote staging stable",
        3,
        "has not passed in staging release 2",
    );
}

#[test]
fn a_named_publication_keeps_the_template_of_the_check_or_fails() {
    let fixture = Fixture::start();
    fixture.write_file(
        "recipes/template.toml",
        "[template.replacement]\nroot = 'root'\nscript = 'true'\n",
    );
    let version = fixture.publish_fix();
    fixture.write_file("recipes/template.toml", "");
    fixture.write_file("recipes/other.toml", format_library("other", "1", ""));
    let report = fixture.run_json("publish recipes other --channel staging");
    assert!(report["check_versions"].to_string().contains(&version));
    fixture.write_library("3", "replaces.versions = ['1', '2']");
    fixture.assert_failure(
        "publish recipes lib --channel staging",
        2,
        "lacks the [template.replacement]",
    );
}

#[test]
fn a_base_stays_while_its_successor_has_a_new_failure() {
    let fixture = Fixture::start();
    let broken_library = format_package("lib", "2", REPLACES, "false");
    fixture.write_file("recipes/lib.toml", ROOT_RECIPE.to_owned() + &broken_library);
    fixture.write_dependents(UNBUILDABLE);
    fixture.publish_and_wait();
    fixture.publish_later_fix(3);
    fixture.run("install dynamic");
    fixture.assert_answer("dynamic", "lib 3");
}

#[test]
fn the_yank_of_a_failed_check_selects_its_fallback() {
    let fixture = Fixture::start();
    fixture.publish_fix();
    fixture.write_library(
        "3",
        "replaces.versions = ['1', '2']\nreplaces.tests.dynamic = 'false'",
    );
    let version = fixture.publish_check();
    fixture.yank_check(&version, "--channel staging");
    fixture.run("install dynamic");
    fixture.assert_answer("dynamic", "lib 2");
}

#[test]
fn a_fix_outlasts_its_rebuild_in_a_profile_and_a_new_checkout() {
    let fixture = Fixture::start();
    fixture.write_file("hearth.toml", "packages = ['dynamic']\n");
    fixture.publish_fix();
    fixture.run("install dynamic");
    fixture.run("sync");
    fixture.finish_rebuild();
    fixture.run("upgrade");
    fixture.write_file("recipes/other.toml", format_library("other", "1", ""));
    fixture.publish_and_wait();
    fixture.write_library("1", "");
    fixture.publish_and_wait();
    fixture.run("--home other init --trust-file network/trust.toml --channel staging");
    for line in ["upgrade", "--home other sync --update"] {
        fixture.assert_failure(line, 3, "would go back to lib 1");
    }
    fixture.run("install dynamic --release 1");
    fixture.assert_answer("dynamic", "lib 1");
}

#[test]
fn a_later_fix_does_not_bring_back_a_withdrawn_library() {
    let fixture = Fixture::start();
    fixture.add_second_library();
    fixture.publish_fix();
    fixture.write_second_library("2", REPLACES, UNBUILDABLE);
    let version = fixture.publish_check();
    fixture.yank_check(&version, "--channel staging");
    fixture.write_library("3", "replaces.versions = ['1', '2']");
    fixture.assert_failure(
        "publish recipes --channel staging",
        2,
        "every withdrawn library",
    );
}

#[test]
fn promotion_keeps_each_base_of_a_rebuilding_target() {
    let fixture = Fixture::start();
    fixture.publish_fix();
    fixture.run_and_wait("promote staging stable --allow-regressions");
    fixture.write_library("3", "replaces.versions = ['2']");
    fixture.publish_check();
    fixture.assert_failure(
        "promote staging stable",
        3,
        "the replaced packages of stable",
    );
}

#[test]
fn a_yanked_check_does_not_return_by_promotion() {
    let fixture = Fixture::start();
    let version = fixture.publish_fix();
    fixture.yank_check(&version, "--channel staging");
    fixture.run_and_wait("promote staging stable --allow-regressions");
    fixture.assert_failure("install dynamic --channel stable", 3, "pending");
}

#[test]
fn a_yank_covers_each_check_that_has_all_of_its_libraries() {
    let fixture = Fixture::start();
    fixture.add_second_library();
    fixture.write_second_library("1", "", UNBUILDABLE);
    let first_version = fixture.publish_fix();
    fixture.run("promote staging stable");
    fixture.write_second_library("2", REPLACES, UNBUILDABLE);
    let second_version = fixture.publish_check();

    fixture.yank_check(&second_version, "--channel staging");
    fixture.run("install dynamic --channel stable");
    fixture.assert_answer("dynamic", "lib 2");
    fixture.run(&format!(
        "yank hearth-replacement {second_version} --channel staging --undo"
    ));

    fixture.yank_check(&first_version, "--channel staging --release 3");
    fixture.assert_failure("install dynamic --profile new", 3, "is yanked");
    fixture.assert_failure("promote staging stable", 3, "is yanked");
    fixture.write_second_library("3", "replaces.versions = ['1', '2']", UNBUILDABLE);
    fixture.assert_failure("publish recipes --channel staging", 2, "is yanked");
    fixture.write_library("2", "");
    fixture.publish_check();
    fixture.run("install both --profile new");
    let replacement = &fixture.run_json("list --profile new")[0]["replacement"];
    assert_eq!(replacement["libraries"], serde_json::json!(["second"]));
}

#[test]
fn an_output_that_the_check_does_not_compare_never_drops_the_fix() {
    let fixture = Fixture::start();
    let write_library = |version: &str, fields: &str| {
        let recipe = format_package(
            "lib",
            version,
            &format!("outputs = {{ doc = ['manual'] }}\n{fields}"),
            &format!("echo lib {version} >$out/answer; echo manual {version} >$out/manual"),
        );
        fixture.write_file("recipes/lib.toml", ROOT_RECIPE.to_owned() + &recipe);
    };
    let write_reader = |fields| {
        let recipe = format_program("reader", fields, "cat /pkg/lib/answer");
        fixture.write_file("recipes/reader.toml", recipe);
    };
    write_library("1", "");
    write_reader("runtime_dependencies = ['lib', 'lib:doc']");
    fixture.publish_and_wait();
    fixture.run("promote staging stable");
    write_library("2", REPLACES);
    write_reader("runtime_dependencies = ['lib']");
    fixture.write_dependents(UNBUILDABLE);
    fixture.publish_check();
    fixture.run_and_wait("promote staging stable");

    fixture.run("install lib lib:doc --channel stable");
    for (name, expected) in [("answer", "lib 2\n"), ("manual", "manual 2\n")] {
        let path = fixture.get_path("home/data/profiles/default/current/pkg/lib");
        assert_eq!(std::fs::read_to_string(path.join(name)).unwrap(), expected);
    }
    fixture.assert_failure(
        "install reader --channel stable",
        3,
        "did not compare the earlier build of lib:doc",
    );
}

#[test]
fn a_root_never_moves_to_an_older_base() {
    let fixture = Fixture::start();
    let write_application = |version, fields| {
        let fields = format!("runtime_dependencies = ['lib']\n{fields}");
        fixture.write_file(
            "recipes/application.toml",
            format_library("application", version, &fields),
        );
    };
    write_application("1", "");
    fixture.publish_and_wait();
    write_application("2", "");
    fixture.publish_fix();
    fixture.run("status application --wait --timeout 120");
    fixture.wait_for_mirror();
    fixture.run("install application");
    write_application("3", UNBUILDABLE);
    fixture.publish_check();
    fixture.assert_failure("upgrade", 3, "pending");
    assert_eq!(fixture.run_json("list")[0]["version"], "2");
}

#[test]
fn a_source_that_withholds_the_check_or_the_rebuild_gives_no_answer() {
    let mut fixture = Fixture::start();
    fixture.write_dependents(UNBUILDABLE);
    fixture.write_library("2", &format!("{REPLACES}\n{UNBUILDABLE}"));
    fixture.run("publish recipes --channel staging");
    fixture.wait_for_mirror();
    fixture.network.copy_mirror("without-check");
    fixture.publish_fix();
    fixture.network.copy_mirror("without-rebuild");
    fixture.finish_rebuild();
    let mirror_index = fixture.devnet.list_indexes(hearth_devnet::Role::Mirror)[0];
    fixture.network.devnet.nodes[mirror_index].kill();
    for (source, release) in [("without-check", 2), ("without-rebuild", 3)] {
        fixture.run(&format!(
            "--home home-{release} init --trust-file network/trust.toml --channel staging"
        ));
        fixture.assert_failure(
            &format!("--home home-{release} install dynamic --release {release} --source {source}"),
            4,
            "not known",
        );
    }
}

#[test]
fn a_local_dependent_keeps_its_build() {
    let fixture = Fixture::start();
    let write_local = |fields: &str| {
        let fields = format!("skip_serial = true\nruntime_dependencies = ['lib']\n{fields}");
        let recipe = format_package(
            "local",
            "1",
            &fields,
            "head -c 32 /dev/urandom >$out/random; cp /pkg/lib/answer $out",
        );
        fixture.write_file("recipes/local.toml", recipe + "profile = 'isolated'\n");
    };
    write_local("");
    fixture.publish_and_wait();
    fixture.run("install local --build-locally");
    let output = fixture.run_json("list")[0]["output"].clone();
    write_local(UNBUILDABLE);
    fixture.publish_fix();
    fixture.run("upgrade");
    let row = &fixture.run_json("list")[0];
    assert_eq!(
        (&row["output"], &row["replacement"]["base_sequence"]),
        (&output, &2.into())
    );
    fixture.run("audit");
    fixture.run("export local");

    // No build sees a replacement.
    fixture.run("--home other init --trust-file network/trust.toml --channel staging");
    fixture.run("--home other install local --build-locally");
    let path = fixture.get_path("other/data/profiles/default/current/pkg/local/answer");
    assert_eq!(std::fs::read_to_string(path).unwrap(), "lib 1\n");
}

#[test]
fn a_declaration_that_no_client_could_use_is_refused() {
    let fixture = Fixture::start();
    for (version, fields, expected) in [
        ("1", REPLACES, "replaces its own version"),
        ("2", "replaces.versions = []", "is empty"),
        ("2", "replaces.version = ['1']", "unknown field"),
        (
            "2",
            "replaces.versions = ['1']\noutputs = { dev = ['include'] }",
            "other `outputs`",
        ),
        (
            "2",
            "replaces.versions = ['1']\nreplaces.tests.static = 'true'",
            "needs lib at run time",
        ),
        (
            "2",
            "replaces.versions = ['1']\nreplaces.tests.absent = 'true'",
            "build of absent",
        ),
    ] {
        fixture.write_library(version, fields);
        fixture.assert_failure("publish recipes --channel staging", 2, expected);
    }
    fixture.write_library("1", "");
    let output = fixture
        .create_command("publish recipes --channel staging --message")
        .arg("Hearth-Replacement: bases=1")
        .output();
    assert_eq!(output.unwrap().status.code(), Some(2));
    fixture.write_file(
        "recipes/other.toml",
        format_library("hearth-replacement", "1", ""),
    );
    fixture.assert_failure("publish recipes --channel staging", 2, "is reserved");
}

#[test]
fn the_check_fails_for_each_lost_part_of_an_interface() {
    const CODE: &str = "int table[4]; int first(void) { return 1; } int second(void) { return 2; }";
    const VERSIONS: &str = "V1 { global: table; first; second; local: *; };";
    let fixture = Fixture::start();
    let write_shared_library = |version: &str,
                                code: &str,
                                versions: &str,
                                soname: &str,
                                file_name: &str| {
        let directory = fixture.get_path("recipes/sources/shared/lib");
        let _ = std::fs::remove_dir_all(&directory);
        std::fs::create_dir_all(&directory).unwrap();
        fixture.write_file("code.c", code);
        fixture.write_file("versions", versions);
        let mut compiler = Command::new("cc");
        compiler.args([
            "-shared",
            "-fPIC",
            "-nostdlib",
            "code.c",
            "-Wl,--version-script=versions",
            &format!("-Wl,-soname,{soname}"),
            "-o",
        ]);
        assert!(
            compiler
                .arg(directory.join(file_name))
                .current_dir(fixture.get_path(""))
                .status()
                .unwrap()
                .success()
        );
        std::os::unix::fs::symlink(
            format!("/pkg/shared/lib/{file_name}"),
            directory.join("libshared.so.1"),
        )
        .unwrap();
        let replaces = if version == "1" { "" } else { REPLACES };
        fixture.write_file("recipes/shared.toml", format!(
            "[[package]]\nname = 'shared'\nversion = '{version}'\n{replaces}\nimport.path = 'sources/shared'\n\
             [template.replacement]\nroot = 'root'\nscript = 'echo the template ran'\n"
        ));
    };
    write_shared_library("1", CODE, VERSIONS, "libshared.so.1", "libshared.so.1.0");
    fixture.publish_and_wait();
    let review = "review recipes --channel staging --verbose";
    let versions_with_second = "V1 { global: table; first; local: *; }; V2 { global: second; };";
    for (code, versions, soname, file_name, expected) in [
        (
            CODE,
            &*VERSIONS.replace("second;", ""),
            "libshared.so.1",
            "libshared.so.1.0",
            "libshared.so.1: symbol second@V1 FUNC",
        ),
        (
            CODE,
            versions_with_second,
            "libshared.so.1",
            "libshared.so.1.0",
            "symbol second@V1 FUNC",
        ),
        (
            &CODE.replace("[4]", "[5]"),
            VERSIONS,
            "libshared.so.1",
            "libshared.so.1.0",
            "symbol table@V1 OBJECT of size 16",
        ),
        (
            &CODE.replace("first(void) { return 1; }", "first;"),
            VERSIONS,
            "libshared.so.1",
            "libshared.so.1.0",
            "symbol first@V1 FUNC",
        ),
        (
            CODE,
            VERSIONS,
            "libshared.so.2",
            "libshared.so.1.0",
            "soname [libshared.so.1]",
        ),
        (
            CODE,
            VERSIONS,
            "libshared.so.1",
            "libshared.so.1.1",
            "missing: shared/lib/libshared.so.1.0",
        ),
    ] {
        write_shared_library("2", code, versions, soname, file_name);
        fixture.assert_failure(review, 3, expected);
    }
    let code = CODE.replace("return 2", "return 3") + " int third(void) { return 3; }";
    write_shared_library(
        "2",
        &code,
        &format!("{VERSIONS} V2 {{ global: third; }};"),
        "libshared.so.1",
        "libshared.so.1.0",
    );
    let transcript = fixture.record(&[review]);
    assert!(
        transcript.contains("the template ran") && !transcript.contains("exit status"),
        "{transcript}"
    );
}
