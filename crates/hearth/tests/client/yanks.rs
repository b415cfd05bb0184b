//! The yanks of a file and of a patch.

use crate::build::{ROOT_RECIPE, format_command, write_root};
use crate::harness::{TestNetwork, format_recipe};

/// Publishes `demo`, whose outputs do not depend on `version`, and a dependent of each output.
fn publish_version(network: &TestNetwork, version: &str) {
    let fields = format!("version = '{version}'\noutputs = {{ tool = ['tool'], data = ['data'] }}");
    let format_dependent = |output| {
        let fields = format!("runtime_dependencies = ['demo:{output}']");
        format_command(&format!("needs-{output}"), &fields, "echo >$out/file", "")
    };
    network.publish(&[
        ROOT_RECIPE.to_owned(),
        format_command("demo", &fields, "echo 1 >$out/tool; echo 2 >$out/data", ""),
        format_dependent("tool"),
        format_dependent("data"),
    ]);
}

fn get_exit_code(network: &TestNetwork, line: &str) -> i32 {
    network
        .create_command(line)
        .output()
        .unwrap()
        .status
        .code()
        .unwrap()
}

#[test]
fn yank_of_a_file_holds_in_later_versions_for_every_command() {
    let network = TestNetwork::start();
    write_root(&network);
    publish_version(&network, "1");
    network.run("install demo:tool");
    let id = network.run_json("list")[0]["output"]["id"].clone();
    let version = format!("1+build.{:.16}", id.as_str().unwrap());
    publish_version(&network, &version);
    network.run(&format!(
        "yank demo {version} --channel stable --message faulty"
    ));
    publish_version(&network, "1+b1");
    assert_eq!(get_exit_code(&network, "audit"), 3);
    assert_eq!(network.run_json("list")[0]["is_yanked"], true);
    network.run("remove demo:tool");
    for (name, expected) in [("demo:tool", 3), ("needs-tool", 3), ("needs-data", 0)] {
        assert_eq!(
            get_exit_code(&network, &format!("install {name}")),
            expected,
            "{name}"
        );
    }
    for (name, is_yanked) in [("demo", true), ("needs-tool", true), ("needs-data", false)] {
        let report = network.run_json(&format!("status {name}"));
        assert_eq!(report["package"]["status"] == "yanked", is_yanked, "{name}");
    }
    assert!(
        network
            .run("status")
            .contains(&format!("demo {version} is yanked"))
    );
}

#[test]
fn list_applies_the_yank_of_a_combination_whose_sibling_is_not_installed() {
    let network = TestNetwork::start();
    write_root(&network);
    publish_version(&network, "1");
    network.run("install demo:data");
    let id = network.run_json("list")[0]["output"]["id"].clone();
    network.run("remove demo:data");
    network.run("install demo:tool");
    let version = format!("1+with.{:.16}", id.as_str().unwrap());
    publish_version(&network, &version);
    network.run(&format!(
        "yank demo {version} --channel stable --message faulty"
    ));
    publish_version(&network, "1+b1");
    assert_eq!(get_exit_code(&network, "audit"), 3);
    assert_eq!(network.run_json("list")[0]["is_yanked"], true);
}

#[test]
fn yank_of_a_patch_holds_after_an_update_but_not_for_its_correction() {
    let network = TestNetwork::start();
    write_root(&network);
    publish_version(&network, "1+patch.0123abcd");
    network.run("yank demo 1+patch.0123abcd --channel stable --message faulty");
    for (version, expected) in [
        ("1+deb13u1+patch.0123abcd", 3),
        ("1+deb13u1+patch.4567abcd", 0),
    ] {
        publish_version(&network, version);
        assert_eq!(get_exit_code(&network, "install demo:tool"), expected);
        assert_eq!(network.run("status").contains("is yanked"), expected == 3);
    }
}

#[test]
fn install_of_another_package_learns_of_a_withdrawn_yank() {
    let network = TestNetwork::start();
    network.publish(&["data", "tool"].map(|name| format_recipe(name, "1", &[], "")));
    network.run("yank data 1 --channel stable --message CVE");
    network.wait_for_mirror();
    network.run("install data --allow-yanked");
    network.run(
        "--home publisher yank data 1 --channel stable --undo --trust-file network/trust.toml",
    );
    network.wait_for_mirror();
    let mirror_url = &network.devnet.genesis.services.mirror_urls[0];
    let report = network.run_json(&format!("install tool --no-mirrors --source {mirror_url}"));
    assert_eq!(report["yanks"], serde_json::json!([]));
    assert_eq!(network.run_json("list")[0]["is_yanked"], false);
}
