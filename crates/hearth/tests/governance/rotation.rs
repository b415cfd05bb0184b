use std::fmt::Write;

use hearth_core::Platform;
use hearth_devnet::reserve_address;

use crate::workspace::Workspace;

/// Writes a roster file from each operator's root key file and whether it is suspended.
fn propose_roster(workspace: &Workspace, operators: &[(&str, bool)]) {
    let mut text = String::from("\u{feff}");
    for (index, (key_file, is_suspended)) in operators.iter().enumerate() {
        let key = workspace
            .run(&format!("key show {key_file}"))
            .to_uppercase();
        let platform = Platform::get_host();
        write!(
            text,
            "[[operator]]\r\nname = \"operator-{index}\"\r\nroot_key = \" {key}\"\r\n\
             capacity = {{ {platform} = 2 }}\r\nsuspended = {is_suspended}\r\n"
        )
        .unwrap();
    }
    workspace.write_file("roster.toml", &text);
    workspace.run("roster propose roster.toml --output proposal.json");
}

pub(crate) fn submit_proposal(workspace: &Workspace, key_files: &[&str]) {
    for key_file in key_files {
        // Each signature is necessary.
        workspace.run_expecting(3, "proposal submit proposal.json");
        workspace.run(&format!("proposal sign proposal.json --key {key_file}"));
    }
    workspace.run("proposal submit proposal.json");
}

/// Amends the charter to hold the key of `new_key_file` instead of that of `old_key_file`.
fn replace_key(workspace: &Workspace, old_key_file: &str, new_key_file: &str, signers: &[&str]) {
    let old_key = workspace.run(&format!("key show {old_key_file}"));
    let new_key = workspace.run(&format!("key generate {new_key_file}"));
    workspace.write_file(
        "charter.toml",
        &workspace.run("network show").replace(&old_key, &new_key),
    );
    workspace.run("network propose charter.toml --output proposal.json");
    submit_proposal(workspace, signers);
}

fn add_builder(workspace: &mut Workspace, directory: &str, root_key_file: &str) {
    workspace.run(&format!(
        "operator add-builder {directory} --root-key {root_key_file}"
    ));
    workspace.start_node("builder", directory);
}

fn roll_out(workspace: &Workspace, version: &str, key_file: &str) {
    let recipe = format!(
        "[[package]]\nname = \"tool\"\nversion = \"{version}\"\nsynthetic = {{ cpu_ms = 0, output_bytes = 64 }}\n"
    );
    workspace.write_file("collection/tool.toml", &recipe);
    workspace.run(&format!(
        "publish collection --key-file {key_file} --wait --timeout 120"
    ));
    workspace.run("install tool");
    assert!(workspace.run("list").contains(version));
}

#[test]
fn client_keeps_installing_while_every_key_but_the_replicas_rotates() {
    let mut workspace = Workspace::new();
    let ports = [
        ("log", 1),
        ("log", 2),
        ("log", 3),
        ("scheduler", 1),
        ("mirror", 1),
    ]
    .map(|node| (node, reserve_address().unwrap()));
    let mut create = String::from(
        "network create --origin example.org/test --directory network --channel stable",
    );
    for ((role, _), (address, _)) in &ports {
        write!(create, " --{role} http://{address}").unwrap();
    }
    for index in 0..3 {
        write!(
            create,
            " --curator {}",
            workspace.run(&format!("key generate curator-{index}.key"))
        )
        .unwrap();
    }
    workspace.run(&create);
    for ((role, number), _) in &ports {
        workspace.start_node(role, &format!("network/{role}-{number}"));
    }
    let curators = ["curator-0.key", "curator-2.key"];
    for index in 0..5 {
        workspace.run(&format!("key generate root-{index}.key"));
    }
    propose_roster(
        &workspace,
        &[
            ("root-0.key", false),
            ("root-1.key", false),
            ("root-2.key", false),
        ],
    );
    submit_proposal(&workspace, &curators);
    for index in 0..3 {
        add_builder(
            &mut workspace,
            &format!("builder-{index}"),
            &format!("root-{index}.key"),
        );
    }
    workspace.run("init --trust-file network/trust.toml");
    roll_out(&workspace, "version-1", "network/keys/publisher.key");

    // Operator 0 gets a new root key, operator 1 is suspended, and operator 3 joins.
    let operators = [
        ("root-4.key", false),
        ("root-1.key", true),
        ("root-2.key", false),
        ("root-3.key", false),
    ];
    propose_roster(&workspace, &operators);
    submit_proposal(&workspace, &curators);
    assert!(workspace.run("roster show").contains("suspended"));
    let revoke = format!(
        "operator revoke {}",
        workspace.run("key show builder-0/node.key")
    );
    workspace.run_expecting(3, &format!("{revoke} --root-key root-0.key"));
    workspace.run_expecting(3, &format!("{revoke} --root-key root-2.key"));
    workspace.run(&format!("{revoke} --root-key root-4.key"));
    add_builder(&mut workspace, "builder-3", "root-3.key");
    add_builder(&mut workspace, "builder-4", "root-4.key");

    replace_key(&workspace, "curator-0.key", "curator-3.key", &curators);
    replace_key(
        &workspace,
        "network/keys/publisher.key",
        "publisher.key",
        &["network/keys/publisher.key"],
    );
    replace_key(
        &workspace,
        "network/scheduler-1/node.key",
        "scheduler.key",
        &["curator-1.key", "curator-3.key"],
    );
    std::fs::rename(
        workspace.get_path("scheduler.key"),
        workspace.get_path("network/scheduler-1/node.key"),
    )
    .unwrap();
    workspace.start_node("scheduler", "network/scheduler-1");

    workspace.run_expecting(
        3,
        "publish collection --key-file network/keys/publisher.key",
    );
    workspace.run("install tool");
    roll_out(&workspace, "version-2", "publisher.key");
}

#[test]
fn a_network_of_fewer_than_three_replicas_is_refused() {
    let workspace = Workspace::new();
    let output = std::process::Command::new(env!("CARGO_BIN_EXE_hearth"))
        .args([
            "network",
            "create",
            "--origin",
            "example.org/test",
            "--directory",
        ])
        .arg(workspace.get_path("network"))
        .args(["--log", "http://127.0.0.1:1", "--log", "http://127.0.0.1:2"])
        .args([
            "--scheduler",
            "http://127.0.0.1:3",
            "--mirror",
            "http://127.0.0.1:4",
        ])
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("at least 3 log replicas"));
}
