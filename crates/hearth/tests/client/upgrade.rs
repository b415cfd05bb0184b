//! An upgrade moves every package that it can, and leaves pinned ones.

use hearth_devnet::Role;

use crate::harness::{TestNetwork, assert_transcript, format_recipe, list_sample_recipes};

#[test]
fn refused_and_dropped_packages_do_not_stop_an_upgrade() {
    assert_transcript!(record_partial_upgrade(&TestNetwork::start()));
}

#[test]
fn an_inconclusive_package_does_not_stop_an_upgrade() {
    assert_transcript!(record_partial_upgrade(
        &TestNetwork::start_without_dispute_proofs()
    ));
}

fn record_partial_upgrade(network: &TestNetwork) -> String {
    network.publish(&list_sample_recipes("2.36"));
    network.run("install lua zlib data");
    network.publish(&[
        format_recipe("libc", "2.37", &[], ""),
        format_recipe("zlib", "1.3.1", &["libc"], ""),
        format_recipe("lua", "5.5", &["libc"], "nondeterminism_kind = 'unique'"),
    ]);
    let transcript = network.record(&["upgrade", "list --all", "upgrade lua"]);
    network.assert_valid_store();
    transcript
}

#[test]
fn releases_with_equal_bytes_keep_their_own_actions_and_versions() {
    let network = TestNetwork::start();
    network.write_file("recipes/sources/data/file", "constant");
    for (version, package) in [("1", "data"), ("2", "app")] {
        network.publish(&[
            format!(
                "[[package]]\nname = 'data'\nversion = '{version}'\nimport.path = 'sources/data'\n"
            ),
            format_recipe("app", "1", &["data"], ""),
        ]);
        network.run(&format!("install {package}"));
    }
    for (package, release) in [("data", "1"), ("app", "2")] {
        let report = network.run_json(&format!("install {package} --release {release}"));
        let expected = network.run_json(&format!("why data --release {release}"));
        assert_eq!(report["closure"][0]["action"], expected["action"]);
        assert_eq!(report["closure"][0]["version"], release);
    }
    assert_eq!(network.run_json("list")[1]["version"], "1");
}

#[test]
fn unavailable_output_stops_only_the_packages_that_need_it() {
    let mut network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    network.run("install lua zlib");
    network.publish(&list_sample_recipes("2.37"));
    network.run("--home other init --trust-file network/trust.toml");
    let report = network.run_json("--home other install lua zlib");
    let output: hearth_core::BlobRef =
        serde_json::from_value(report["packages"][0]["output"].clone()).unwrap();
    network.stop_nodes();
    let mirror = network.get_data_directory(Role::Mirror);
    let blobs = hearth_blob::BlobDirectory::open_read_only(&mirror);
    std::fs::remove_file(blobs.get_path(output.id)).unwrap();

    let line = format!("--json upgrade --no-mirrors --source {}", mirror.display());
    let output = network.create_command(&line).output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(4), "{output:?}");
    assert_eq!(report["skipped"][0]["packages"], serde_json::json!(["lua"]));
    let rows = network.run_json("list");
    assert_eq!(
        [0, 1].map(|index| rows[index]["release_sequence"].clone()),
        [1, 2]
    );
    network.assert_valid_store();
}

#[test]
fn upgrade_downloads_deltas_of_roots_and_dependencies() {
    let network = TestNetwork::start();
    let measure_download = |libc_version, command| {
        network.publish(&[
            format_recipe("libc", libc_version, &[], "output_bytes = 1500000"),
            format_recipe("lua", "5.4", &["libc"], "output_bytes = 400000"),
        ]);
        let report = network.run_json(command);
        report["sources"]
            .as_array()
            .unwrap()
            .iter()
            .map(|source| source["byte_count"].as_u64().unwrap())
            .sum::<u64>()
    };
    let install_bytes = measure_download("2.36", "install lua");
    let upgrade_bytes = measure_download("2.37", "upgrade");
    assert_eq!(upgrade_bytes * 100 / install_bytes, 12);
    network.assert_valid_store();
}

#[test]
fn pinned_package_moves_only_to_a_named_release() {
    let network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    network.run("install lua zlib");
    network.publish(&list_sample_recipes("2.37"));
    assert_transcript!(network.record(&[
        "pin lua",
        "-q upgrade",
        "-q install lua",
        "list",
        "-q install lua --release 2",
        "rollback",
        "pin --remove lua",
        "-q upgrade lua",
        "pin data",
    ]));
}

fn publish_advisory(network: &TestNetwork, libc_version: &str, is_yanked: bool) {
    let option = if is_yanked {
        "--message CVE-2027-1"
    } else {
        "--undo"
    };
    network.run(&format!(
        "yank libc {libc_version} --channel stable {option}"
    ));
    network.wait_for_mirror();
}

#[test]
fn yanked_version_is_reported_where_installed_and_refused_elsewhere() {
    let network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    network.run("install lua");
    publish_advisory(&network, "2.36", true);
    let mut transcript = network.record(&[
        "-q upgrade",
        "yank libc 2.63 --channel stable --undo",
        "list --all",
        "info libc",
        "-q install zlib",
        "-q install zlib --allow-yanked",
    ]);
    assert!(network.record(&["audit"]).contains("libc is yanked"));
    network.publish(&list_sample_recipes("2.37"));
    publish_advisory(&network, "2.37", true);
    transcript += &network.record(&["-q upgrade"]);
    publish_advisory(&network, "2.37", false);
    transcript += &network.record(&["-q upgrade", "rollback", "list"]);
    assert_transcript!(transcript);
}

#[test]
fn yank_that_one_command_saw_applies_to_every_profile_and_to_build_dependencies() {
    let network = TestNetwork::start();
    let mut recipes = list_sample_recipes("2.36");
    recipes.push(format_recipe("static", "1", &["libc"], "").replace("runtime_", "build_"));
    network.publish(&recipes);
    network.run("install static");
    network.write_file("hearth.toml", "packages = ['lua']");
    network.run("sync");
    publish_advisory(&network, "2.36", true);
    let audit = network.record(&["audit"]);
    assert!(
        audit.contains("libc is yanked") && audit.contains("status: 3"),
        "{audit}"
    );
    assert!(network.run("list --all --project").contains("(yanked)"));

    // The store has the locked closure, but this project's profile does not.
    for name in ["hearth.toml", "hearth.lock"] {
        network.write_file(
            &format!("copy/{name}"),
            std::fs::read(network.get_path(name)).unwrap(),
        );
    }
    let mut sync = network.create_command("sync --locked");
    let output = sync.current_dir(network.get_path("copy")).output().unwrap();
    assert_eq!(output.status.code(), Some(3));
}

#[test]
fn yanks_of_a_profile_move_into_the_state() {
    let network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    network.run("install lua");
    let path = network
        .get_directories()
        .data
        .join("profiles/default/yanks.json");
    let yanks = r#"[{"channel":"stable","package":"libc","version":"2.36","message":"CVE"}]"#;
    std::fs::write(&path, yanks).unwrap();
    let is_yanked = || network.run("list --all").contains("(yanked)");
    assert!(is_yanked());
    network.run("info data");
    assert!(is_yanked() && !path.exists());
    publish_advisory(&network, "2.36", false);
    network.run("upgrade");
    assert!(!is_yanked());
}

#[test]
fn yank_applies_to_a_version_whose_bytes_a_later_one_shares() {
    let network = TestNetwork::start();
    network.write_file("recipes/sources/libc", "constant");
    for (version, dependent) in [("2.36", "lua"), ("2.37", "zlib")] {
        let libc = format!(
            "[[package]]\nname = 'libc'\nversion = '{version}'\nimport.path = 'sources/libc'\n"
        );
        network.publish(&[libc, format_recipe(dependent, "1", &["libc"], "")]);
        network.run(&format!("install {dependent}"));
    }
    network.run("yank libc 2.36 --release 1 --channel stable --message CVE");
    network.wait_for_mirror();
    let transcript = network.record(&["upgrade zlib"]);
    assert!(transcript.contains("libc 2.36 is yanked"), "{transcript}");
}

#[test]
fn installed_version_does_not_exempt_another_build_from_its_yank() {
    let network = TestNetwork::start();
    let recipe = "[[package]]\nname = 'libc'\nversion = '1'\nimport.path = 'sources/libc'\n";
    network.write_file("recipes/sources/libc", "good");
    network.publish(&[recipe.to_owned()]);
    network.run("install libc");
    network.write_file("recipes/sources/libc", "bad");
    for channel in ["staging", "stable"] {
        network.run(&format!(
            "publish recipes --channel {channel} --wait --timeout 120"
        ));
        network.run(&format!("yank libc 1 --channel {channel} --message CVE"));
        network.wait_for_mirror();
        network.assert_failure(&format!("install libc --channel {channel}"), 3, "is yanked");
    }
}

#[test]
fn yanks_of_a_profile_stay_with_its_network() {
    let network = TestNetwork::start();
    let other_network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    other_network.publish(&list_sample_recipes("2.36"));
    let other_trust_path = other_network.get_path("network/trust.toml");
    let yanks = r#"[{"channel":"stable","package":"libc","version":"2.36","message":"CVE"}]"#;
    for (home, command) in [("first", "why data"), ("second", "init --force")] {
        let run_command = |line: &str| network.run(&format!("--home {home} {line}"));
        run_command("init --trust-file network/trust.toml");
        run_command("install libc");
        network.write_file(&format!("{home}/data/profiles/default/yanks.json"), yanks);
        run_command(&format!(
            "{command} --channel stable --trust-file {}",
            other_trust_path.display()
        ));
        run_command("info data");
        run_command("init --force --trust-file network/trust.toml");
        assert!(run_command("list").contains("yanked"), "{command}");
    }
}
