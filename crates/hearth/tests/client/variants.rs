//! Which variant of an output that does not reproduce a profile gets, keeps and reports.

use serde_json::Value;

use crate::harness::{TestNetwork, format_recipe, skip_serial};
use crate::inspect::{read_builder_key, wait_for_variants};

const UNIQUE: &str = "nondeterminism_probability = 1.0\nnondeterminism_kind = 'unique'";

fn format_local_recipe(name: &str, version: &str, dependencies: &[&str]) -> String {
    skip_serial(&format_recipe(name, version, dependencies, UNIQUE))
}

/// The package is accepted even if its dependencies are not.
fn format_accepted_recipe(name: &str, version: &str, dependencies: &[&str]) -> String {
    format_recipe(name, version, dependencies, "embedded_dependencies = []")
}

/// `library:out` is accepted, and `library:doc` is local.
fn format_documented_library(version: &str) -> String {
    let fields = format!("{UNIQUE}\nnondeterminism_cause = 'documentation'");
    skip_serial(&format_recipe("library", version, &[], &fields))
}

fn add_build_dependency(recipe: &str, name: &str) -> String {
    recipe.replace(
        "[[package]]",
        &format!("[[package]]\nbuild_dependencies = ['{name}']"),
    )
}

fn set_waivers(network: &TestNetwork, operator_indexes: &[usize]) {
    let waivers = operator_indexes.iter().map(|&index| {
        let root_key = network.devnet.operators[index].root_key.public_key();
        format!("[[waivers]]\nroot_key = '{root_key}'\n")
    });
    network.write_file("waivers.toml", String::from_iter(waivers));
    network.run("init --trust-file network/trust.toml --policy waivers.toml");
}

fn get_row(network: &TestNetwork, name: &str) -> Value {
    let rows = network.run_json("list --all");
    let mut rows = rows.as_array().unwrap().iter();
    rows.find(|row| row["name"] == name).unwrap().clone()
}

fn get_input_status(network: &TestNetwork, package: &str, input: &str) -> Value {
    let statement = network.run_json(&format!("export {package}"));
    let inputs = &statement["predicate"]["buildDefinition"]["resolvedDependencies"];
    let mut inputs = inputs.as_array().unwrap().iter();
    inputs.find(|each| each["name"] == input).unwrap()["annotations"]["status"].clone()
}

/// Publishes the local `library`, and its accepted dependents `plugin` and `extension`.
fn publish_library() -> TestNetwork {
    let network = TestNetwork::start();
    network.publish(&[
        format_local_recipe("library", "1", &[]),
        format_accepted_recipe("plugin", "1", &["library"]),
        format_accepted_recipe("extension", "1", &["library"]),
    ]);
    wait_for_variants(&network, "library");
    network
}

#[test]
fn installed_variant_precedes_the_first_waiver() {
    let network = publish_library();
    set_waivers(&network, &[1]);
    network.run("install plugin");
    let id = get_row(&network, "library")["output"]["id"].take();
    set_waivers(&network, &[0, 1]);
    network.run("install extension");
    assert_eq!(get_row(&network, "library")["output"]["id"], id);
    assert_eq!(
        network.run_json("export library")["subject"][0]["digest"]["blake3"],
        id
    );
}

#[test]
fn upgrade_replaces_a_variant_without_a_waiver_in_all_releases() {
    let network = publish_library();
    set_waivers(&network, &[0]);
    network.run("install plugin extension");
    network.run("pin plugin");
    set_waivers(&network, &[1]);
    network.assert_failure("upgrade extension", 3, "another variant of library");
    network.run("upgrade");
    network.run("audit");
}

#[test]
fn no_waiver_adds_the_variant_of_a_revoked_key() {
    let network = publish_library();
    let key = read_builder_key(&network, 0).public_key();
    network.run(&format!(
        "operator revoke {key} --root-key network/keys/operator-0.key"
    ));
    set_waivers(&network, &[0]);
    network.assert_failure("install library", 3, "needs your consent");
    set_waivers(&network, &[0, 1]);
    assert_eq!(
        network.run_json("install library")["waived_packages"][0][1],
        "operator-1"
    );
}

#[test]
fn local_build_cancels_only_the_waivers_of_its_inputs() {
    let network = TestNetwork::start();
    network.publish(&[
        format_local_recipe("library", "1", &[]),
        format_local_recipe("generator", "1", &[]),
        format_local_recipe("manual", "1", &[]),
        add_build_dependency(
            &format_local_recipe("program", "1", &["library"]),
            "generator",
        ),
    ]);
    wait_for_variants(&network, "manual");
    set_waivers(&network, &[0]);
    network.run("install program manual --build-locally");
    assert_eq!(get_row(&network, "library")["status"], "built_locally");
    assert_eq!(get_row(&network, "manual")["status"], "waived");
    assert_eq!(
        get_input_status(&network, "program", "generator"),
        "built_locally"
    );
}

#[test]
fn no_waiver_applies_beside_a_local_input_of_the_waived_build() {
    let network = TestNetwork::start();
    network.publish(&[
        format_local_recipe("library", "1", &[]),
        add_build_dependency(&format_local_recipe("tool", "1", &[]), "library"),
        format_accepted_recipe("suite", "1", &["library", "tool"]),
    ]);
    for name in ["library", "tool"] {
        wait_for_variants(&network, name);
    }
    set_waivers(&network, &[0]);
    network.run("install tool");
    network.assert_failure("install suite", 3, "building library, tool on this machine");
    network.run("install suite --build-locally");
    assert_eq!(get_row(&network, "tool")["status"], "built_locally");
}

#[test]
fn export_keeps_the_status_of_a_build_input_beside_its_runtime_sibling() {
    let network = TestNetwork::start();
    network.publish(&[
        format_documented_library("1"),
        add_build_dependency(
            &format_accepted_recipe("tool", "1", &["library"]),
            "library:doc",
        ),
    ]);
    network.run("install tool library:doc --build-locally");
    set_waivers(&network, &[0, 1, 2]);
    assert_eq!(get_input_status(&network, "tool", "library:doc"), "waived");
}

#[test]
fn upgrade_moves_the_dependents_of_an_accepted_sibling() {
    let network = TestNetwork::start();
    let publish_version = |version| {
        network.publish(&[
            format_documented_library(version),
            format_accepted_recipe("tool", version, &["library"]),
        ]);
    };
    publish_version("1");
    network.run("install tool library:doc --build-locally");
    publish_version("2");
    network.assert_failure("upgrade", 3, "did not upgrade library:");
    assert_eq!(get_row(&network, "tool")["version"], "2");
}

#[test]
fn skipped_package_keeps_its_variant_after_a_changed_waiver() {
    let network = publish_library();
    set_waivers(&network, &[0]);
    network.run("install plugin extension");
    let get_library_id = || get_row(&network, "library")["output"]["id"].take();
    let id = get_library_id();
    network.publish(&[
        format_local_recipe("library", "1", &[]),
        format_accepted_recipe("plugin", "1", &["library"]),
    ]);
    set_waivers(&network, &[1]);
    network.assert_failure("upgrade", 3, "did not upgrade extension");
    assert_eq!(get_library_id(), id);
    network.run("remove extension");
    network.run("upgrade");
    assert_ne!(get_library_id(), id);
}
