//! Named outputs, and installs of outputs that do not reproduce.

use std::time::{Duration, Instant};

use hearth_devnet::Role;
use serde_json::Value;

use crate::harness::{TestNetwork, assert_transcript, format_recipe, skip_serial};
use crate::inspect::wait_for_variants;

const UNIQUE: &str = "nondeterminism_probability = 1.0\nnondeterminism_kind = 'unique'";
/// The least that can prove a dispute, so each of them has a variant.
const OPERATOR_COUNT: usize = 3;

/// `library` differs in every run. `static` embeds that difference, and `dynamic` does not.
fn publish_library(network: &TestNetwork, version: &str) {
    let dynamic = "embedded_dependencies = []";
    network.publish(&[
        format_recipe("libc", "1", &[], ""),
        format_recipe("library", "1", &["libc"], UNIQUE),
        format_recipe("dynamic", version, &["library"], dynamic),
        format_recipe("static", version, &["library"], ""),
        format_recipe("generated", version, &["library"], dynamic).replace("runtime_", "build_"),
    ]);
}

fn get_output(network: &TestNetwork, name: &str) -> Value {
    let rows = network.run_json("list --all");
    rows.as_array()
        .unwrap()
        .iter()
        .find(|row| row["name"] == name)
        .unwrap()["output"]
        .clone()
}

#[test]
fn local_builds_need_consent_and_are_reused() {
    let network = TestNetwork::start_with_operators(OPERATOR_COUNT);
    publish_library(&network, "1");
    network.write_file("consent.toml", "build_locally = true\n");
    let mut transcript = network.record(&[
        "install generated",
        "install dynamic static",
        "install dynamic --build-locally",
        "install static --policy consent.toml",
        "list --all",
        "info static",
    ]);
    let library = get_output(&network, "library");
    network.run("gc --keep 0");
    publish_library(&network, "2");
    transcript += &network.record(&["upgrade", "upgrade --build-locally"]);
    assert_transcript!(transcript);
    assert_eq!(get_output(&network, "library"), library);
    // `hearth share` serves exactly these trees.
    let shared_ids = hearth_client::Store::new(&network.get_directories().data)
        .list_ids()
        .unwrap();
    assert!(
        shared_ids
            .iter()
            .all(|id| library["id"].as_str().unwrap() != id.to_string())
    );
    network.assert_valid_store();

    network.run("remove dynamic static");
    network.run("gc --keep 0");
    assert_eq!(
        std::fs::read_dir(network.get_path("home/data/local/derived"))
            .unwrap()
            .count(),
        0
    );
}

#[test]
fn lost_copy_is_rebuilt_with_everything_that_embeds_it() {
    let network = TestNetwork::start_with_operators(OPERATOR_COUNT);
    publish_library(&network, "1");
    network.run("install static --build-locally");
    let [old_library, old_static] = ["library", "static"].map(|name| get_output(&network, name));
    for entry in std::fs::read_dir(network.get_path("home/data/local/derived")).unwrap() {
        let tree = entry.unwrap().path().join("trees/out");
        if network.run_json(&format!("hash {}", tree.display())) == old_library {
            hearth_io::remove_tree(&tree).unwrap();
        }
    }
    let transcript = network.record(&["-q install dynamic --build-locally"]);
    assert!(
        transcript.contains("use another variant of library"),
        "{transcript}"
    );
    network.run("install dynamic static --build-locally");
    assert_ne!(get_output(&network, "library"), old_library);
    assert_ne!(get_output(&network, "static"), old_static);
    network.assert_valid_store();
}

#[test]
fn outputs_of_a_package_share_one_directory_and_move_together() {
    let network = TestNetwork::start_with_operators(OPERATOR_COUNT);
    let publish_version = |version| {
        let fields = format!(
            "{UNIQUE}\nnondeterminism_cause = 'documentation'\n[package.outputs]\ndoc = ['manual']\ndebug = ['symbols']"
        );
        network.publish(&[format_recipe("tool", version, &[], &fields)]);
        // `publish --wait` returns once `out` is installable, which may be before `doc` is settled.
        let deadline = Instant::now() + Duration::from_secs(120);
        while !network.run("info tool").contains("built locally") {
            assert!(Instant::now() < deadline, "tool:doc is not bound as local");
            std::thread::sleep(Duration::from_millis(100));
        }
    };
    let directory = network.get_path("home/data/profiles/default/current/pkg/tool");
    let count_files = || std::fs::read_dir(&directory).unwrap().count();
    publish_version("1");
    let mut transcript = network.record(&[
        "-q install tool",
        "-q install tool:absent",
        "-q install tool:doc",
    ]);
    assert_eq!(count_files(), 1);
    publish_version("2");
    transcript += &network.record(&["-q install tool:doc tool:debug --build-locally", "list"]);
    assert_transcript!(transcript);
    network.run("gc --keep 0");
    assert_eq!(count_files(), 2);
    network.assert_valid_store();

    let data = std::fs::read(directory.join("data")).unwrap();
    std::fs::set_permissions(
        directory.join("data"),
        std::os::unix::fs::PermissionsExt::from_mode(0o644),
    )
    .unwrap();
    std::fs::write(directory.join("data"), "modified").unwrap();
    assert!(network.record(&["fsck --repair"]).contains("hashes to"));
    network.run("upgrade");
    assert_eq!(std::fs::read(directory.join("data")).unwrap(), data);

    // The union keeps the modified file of a part that is deleted.
    let mode = std::os::unix::fs::PermissionsExt::from_mode(0o644);
    std::fs::set_permissions(directory.join("data"), mode).unwrap();
    std::fs::write(directory.join("data"), "modified").unwrap();
    let part = get_output(&network, "tool");
    let store_directory = network.get_path("home/data/store");
    hearth_io::remove_tree(&store_directory.join(part["id"].as_str().unwrap())).unwrap();
    network.assert_failure("fsck --repair", 3, "which the store lacks");
    network.run("upgrade");
    assert_eq!(std::fs::read(directory.join("data")).unwrap(), data);

    network.run("remove tool:doc");
    assert_eq!(count_files(), 1);
    network.run("remove tool");
    assert_eq!(network.run("list --all"), "");
}

#[test]
fn waiver_replaces_a_local_build_unless_another_one_needs_it() {
    let network = TestNetwork::start_with_operators(OPERATOR_COUNT);
    publish_library(&network, "1");
    let root_key = network.devnet.operators[0].root_key.public_key();
    network.write_file(
        "waiver.toml",
        format!("[[waivers]]\nroot_key = '{root_key}'\npackages = ['library']\n"),
    );
    for (name, expected_status) in [("dynamic", "waived"), ("static", "built_locally")] {
        network.run(&format!(
            "install {name} --profile {name} --policy waiver.toml --build-locally"
        ));
        let rows = network.run_json(&format!("list --all --profile {name}"));
        let library = rows
            .as_array()
            .unwrap()
            .iter()
            .find(|row| row["name"] == "library");
        assert_eq!(library.unwrap()["status"], expected_status);
    }
}

#[test]
fn the_next_waiver_applies_if_no_source_has_a_variant() {
    let mut network = TestNetwork::start_with_operators(OPERATOR_COUNT);
    network.publish(&[skip_serial(&format_recipe("library", "1", &[], UNIQUE))]);
    let waivers = network.devnet.operators.iter().map(|operator| {
        format!(
            "[[waivers]]\nroot_key = '{}'\n",
            operator.root_key.public_key()
        )
    });
    network.write_file("waivers.toml", String::from_iter(waivers));
    let variant_paths = wait_for_variants(&network, "library");
    network.stop_nodes();
    let mirror = network.get_data_directory(Role::Mirror);
    let line = format!(
        "install library --policy waivers.toml --channel stable --no-mirrors --source {}",
        mirror.display()
    );
    // The variants are in the order of their operators.
    for (index, path) in variant_paths.iter().enumerate() {
        let transcript = network.record(&[&line]);
        assert!(
            transcript.contains(&format!("depends on operator operator-{index} alone"))
                && transcript.contains("Installed library"),
            "{transcript}"
        );
        std::fs::remove_file(path).unwrap();
        std::fs::remove_dir_all(network.get_directories().data).unwrap();
    }
    let transcript = network.record(&[&line]);
    assert!(
        transcript.contains("cannot fetch package library")
            && transcript.contains("[exit status: 4]"),
        "{transcript}"
    );
}

#[test]
fn collection_counts_the_inputs_of_local_builds() {
    let network = TestNetwork::start_with_operators(OPERATOR_COUNT);
    network.publish(&[
        format_recipe("compiler", "1", &[], "output_bytes = 500000"),
        format_recipe("tool", "1", &["compiler"], UNIQUE).replace("runtime_", "build_"),
    ]);
    network.run("install tool --build-locally");
    let collect_bytes = || network.run_json("gc")["removed_bytes"].as_u64().unwrap();
    assert!((500_000..510_000).contains(&collect_bytes()));
    assert_eq!(collect_bytes(), 0);
}

#[test]
fn two_valued_packages_are_bound_on_three_operators() {
    let network = TestNetwork::start_with_operators(3);
    let two_valued = "nondeterminism_probability = 0.5\nnondeterminism_kind = 'two_valued'";
    let names = Vec::from_iter((0..8).map(|index| format!("coin-{index}")));
    network.publish(&Vec::from_iter(
        names
            .iter()
            .map(|name| format_recipe(name, "1", &[], two_valued)),
    ));
    for name in &names {
        let info = network.run_json(&format!("info {name}")).to_string();
        assert!(
            info.contains("\"accepted\"") || info.contains("\"built_locally\""),
            "{info}"
        );
    }
}

#[test]
fn no_waiver_applies_to_a_package_that_embeds_a_local_runtime_input() {
    let network = TestNetwork::start_with_operators(OPERATOR_COUNT);
    publish_library(&network, "1");
    let root_key = network.devnet.operators[0].root_key.public_key();
    network.write_file(
        "waiver.toml",
        format!("[[waivers]]\nroot_key = '{root_key}'\n"),
    );
    network.assert_failure(
        "install static --policy waiver.toml",
        3,
        "building library, static on this machine needs your consent",
    );
}

#[test]
fn local_and_accepted_dependents_of_a_waived_package_install_in_either_order() {
    let network = TestNetwork::start_with_operators(OPERATOR_COUNT);
    publish_library(&network, "1");
    let root_key = network.devnet.operators[0].root_key.public_key();
    network.write_file(
        "waiver.toml",
        format!("[[waivers]]\nroot_key = '{root_key}'\n"),
    );
    for names in [["static", "dynamic"], ["dynamic", "static"]] {
        for name in names {
            network.run(&format!(
                "install {name} --policy waiver.toml --build-locally"
            ));
        }
        let listing = network.run("list --all");
        assert!(!listing.contains("waived"), "{listing}");
        network.assert_valid_store();
        network.run("remove static dynamic");
    }
}

/// Publishes `library` and its dependents, and installs `dynamic` under the policy `waiver.toml`.
fn install_waived_dependency() -> TestNetwork {
    let network = TestNetwork::start_with_operators(OPERATOR_COUNT);
    publish_library(&network, "1");
    let root_key = network.devnet.operators[0].root_key.public_key();
    network.write_file(
        "waiver.toml",
        format!("[[waivers]]\nroot_key = '{root_key}'\n"),
    );
    network.run("install dynamic --policy waiver.toml");
    network
}

#[test]
fn local_build_replaces_a_waived_variant_unless_it_is_pinned() {
    let network = install_waived_dependency();
    let line = "install static --policy waiver.toml --build-locally";
    network.run("pin dynamic");
    network.assert_failure(line, 3, "another variant of library");
    network.run("pin --remove dynamic");
    let changes = network.run_json(line)["packages"].to_string();
    assert!(changes.contains("dynamic"), "{changes}");
}

#[test]
fn export_describes_the_local_build_that_replaced_a_waived_variant() {
    let network = install_waived_dependency();
    let assert_status = |expected: &str| {
        let statement = network.run_json("export library --policy waiver.toml");
        assert_eq!(statement["subject"][0]["annotations"]["status"], expected);
    };
    assert_status("waived");
    network.run("install static --policy waiver.toml --build-locally");
    assert_status("built_locally");
}

#[test]
fn export_keeps_the_waived_build_input_of_an_operator_build() {
    let network = install_waived_dependency();
    network.run("install static --policy waiver.toml --build-locally");
    let statement = network.run_json("export generated --policy waiver.toml");
    let definition = &statement["predicate"]["buildDefinition"];
    assert_eq!(
        definition["internalParameters"]["waivedPackages"][0],
        "library"
    );
}

#[test]
fn audit_accepts_the_variant_of_any_waiver() {
    let network = install_waived_dependency();
    let waivers = Vec::from_iter(network.devnet.operators.iter().rev().map(|operator| {
        let root_key = operator.root_key.public_key();
        format!("[[waivers]]\nroot_key = '{root_key}'\n")
    }));
    network.write_file("all.toml", waivers.concat());
    network.write_file("others.toml", waivers[..waivers.len() - 1].concat());
    network.run("audit --policy all.toml");
    network.assert_failure(
        "audit --policy others.toml",
        3,
        "a waived variant of library",
    );
}

#[test]
fn another_variant_in_the_closure_is_reported_as_a_change() {
    let network = install_waived_dependency();
    for expected in [true, false] {
        let report = network.run_json("upgrade --build-locally");
        assert_eq!(report["packages"][0]["is_changed"], expected);
    }
}
