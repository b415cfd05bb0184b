//! `publish` and `promote` remove a package from a channel only with consent.

use hearth_collection::SAMPLE_RELEASE_MESSAGE;
use hearth_devnet::Role;
use serde_json::Value;

use crate::harness::{TestNetwork, format_recipe};

fn write_recipes(
    network: &TestNetwork,
    path: &str,
    indexes: impl Iterator<Item = u32>,
    version: &str,
) {
    let recipes = indexes.map(|index| format_recipe(&format!("p{index}"), version, &[], ""));
    network.write_file(path, String::from_iter(recipes));
}

fn list_removed_names(report: &Value) -> Vec<&str> {
    let packages = report["removed_packages"].as_array().unwrap();
    Vec::from_iter(
        packages
            .iter()
            .map(|package| package["name"].as_str().unwrap()),
    )
}

#[test]
fn subdirectory_removes_no_package_without_consent() {
    let network = TestNetwork::start();
    write_recipes(&network, "recipes/all.toml", 0..2, "1");
    write_recipes(&network, "recipes/editors/all.toml", 2..3, "1");
    network.run("publish recipes --channel staging --wait --timeout 120");
    network.run("promote staging stable");
    write_recipes(&network, "recipes/editors/all.toml", 2..3, "2");
    let line = "publish recipes/editors --channel staging --wait --timeout 120";
    network.assert_failure(line, 3, "lacks 2 of the packages of staging:\n!   p0  1");
    let report = network.run_json("publish recipes/editors p2 --channel staging");
    assert_eq!(report["uploaded_recipe_count"], 1);
    assert_eq!(report["package_count"], 3);

    let report = network.run_json(&format!("{line} --allow-removals"));
    assert_eq!(list_removed_names(&report), ["p0", "p1"]);
    assert_eq!(report["release"]["sequence"], 3);
    for line in [
        "promote staging stable",
        "promote staging stable --allow-regressions",
    ] {
        network.assert_failure(line, 3, "lacks 2 of the packages of stable");
    }
    let transcript = network.record(&["promote staging stable --allow-removals"]);
    assert!(
        transcript.contains("removed 2 packages from stable") && transcript.contains("release 2"),
        "{transcript}"
    );
}

#[test]
fn removals_are_exact_among_added_changed_and_moved_packages() {
    let mut network = TestNetwork::start();
    for index in network.devnet.list_indexes(Role::Scheduler) {
        network.devnet.nodes[index].kill();
    }
    write_recipes(&network, "recipes/a.toml", 0..300, "1");
    write_recipes(&network, "recipes/b.toml", 300..400, "1");
    network.run("publish recipes --channel staging");
    network.run("promote staging stable");
    write_recipes(
        &network,
        "recipes/a.toml",
        (0..300).filter(|index| index % 7 != 0),
        "1",
    );
    write_recipes(&network, "recipes/b.toml", 300..500, "2");
    let mut expected = Vec::from_iter((0..300).step_by(7).map(|index| format!("p{index}")));
    expected.sort();
    for line in [
        "publish recipes --channel staging",
        "promote staging stable --allow-regressions",
    ] {
        let report = network.run_json(&format!("{line} --allow-removals"));
        assert_eq!(list_removed_names(&report), expected, "{line}");
    }
}

#[test]
fn only_an_unrelated_collection_replaces_the_sample_without_consent() {
    let network = TestNetwork::start();
    write_recipes(&network, "recipes/all.toml", 0..2, "1");
    let mut command = network.create_command("publish recipes --channel stable --message");
    assert!(
        command
            .arg(SAMPLE_RELEASE_MESSAGE)
            .output()
            .unwrap()
            .status
            .success()
    );
    write_recipes(&network, "recipes/all.toml", 0..1, "1");
    network.assert_failure("publish recipes --channel stable", 3, "--allow-removals");
    write_recipes(&network, "recipes/all.toml", 2..3, "1");
    let report = network.run_json("publish recipes --channel stable");
    assert_eq!(list_removed_names(&report), ["p0", "p1"]);
    write_recipes(&network, "recipes/all.toml", 3..4, "1");
    network.assert_failure("publish recipes --channel stable", 3, "--allow-removals");
}

#[test]
fn only_a_generated_input_without_dependents_is_removed_without_consent() {
    let network = TestNetwork::start();
    write_recipes(&network, "recipes/all.toml", 0..1, "1");
    network.write_file("recipes/tool.deb", "content");
    let format_import = |name: &str, description: &str| {
        format!(
            "[[package]]\nname = {name:?}\ndescription = {description:?}\nimport.path = \"tool.deb\"\n"
        )
    };
    let pinned = format_import("tool_0123456789ab_archive", "The archive's binary of tool");
    let own = format_import("mail_archive", "Mail");
    network.write_file("recipes/imports.toml", pinned + &own);
    network.run("publish recipes --channel staging");
    network.write_file("recipes/imports.toml", own);
    network.run("publish recipes --channel staging");
    network.write_file("recipes/imports.toml", "");
    network.assert_failure("publish recipes --channel staging", 3, "mail_archive");
}
