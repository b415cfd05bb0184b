//! Trust domains, from the command line.

use serde_json::{Value, json};

use crate::devnet::DevnetGuard;
use crate::rotation::submit_proposal;
use crate::workspace::Workspace;

const OLD_KEY_FILE: &str = "network/keys/publisher.key";
const NEW_KEY_FILE: &str = "new.key";

fn run_json(workspace: &Workspace, arguments: &str) -> Value {
    serde_json::from_str(&workspace.run(&format!("--json {arguments}"))).unwrap()
}

fn set_publisher(workspace: &Workspace, channel: &str, signer: &str) {
    let mut charter: toml::Table = workspace.run("network show").parse().unwrap();
    let keys = vec![workspace.run(&format!("key show {NEW_KEY_FILE}"))];
    charter["channels"]
        .as_table_mut()
        .unwrap()
        .insert(channel.to_owned(), keys.into());
    workspace.write_file("charter.toml", &charter.to_string());
    workspace.run("network propose charter.toml --output proposal.json");
    submit_proposal(workspace, &[signer]);
}

fn write_collection(workspace: &Workspace, retry: u32) {
    let job = "synthetic = { cpu_ms = 0, output_bytes = 64 }";
    let text = format!(
        "[[package]]\nname = \"lib\"\n{job}\n\
         [[package]]\nname = \"app\"\nretry = {retry}\nruntime_dependencies = [\"lib\"]\n{job}\n"
    );
    workspace.write_file("collection/all.toml", &text);
}

/// Returns the action of `app`.
fn publish_collection(workspace: &Workspace, channel: &str, key_file: &str) -> Value {
    workspace.run(&format!(
        "publish collection --channel {channel} --key-file {key_file} --wait --timeout 120"
    ));
    run_json(workspace, &format!("why app --channel {channel}"))["action"].clone()
}

#[test]
fn channels_share_builds_exactly_while_they_share_a_domain() {
    let workspace = Workspace::new();
    let directory = workspace.get_path("network");
    let _guard = DevnetGuard(&directory);
    workspace.run("devnet up --directory network");
    workspace.run("init --trust-file network/trust.toml --channel stable");
    workspace.run(&format!("key generate {NEW_KEY_FILE}"));
    let get_domains = || run_json(&workspace, "network show")["domains"].clone();
    write_collection(&workspace, 0);
    let action = publish_collection(&workspace, "staging", OLD_KEY_FILE);

    set_publisher(&workspace, "community", "network/keys/curator.key");
    assert_ne!(
        publish_collection(&workspace, "community", NEW_KEY_FILE),
        action
    );
    let review = run_json(
        &workspace,
        "review collection --channel community --no-build",
    );
    assert_eq!(review["invalidated"], json!([]));
    let progress = workspace.run_for_stderr("build collection app --channel community");
    assert!(progress.contains("network's build of lib"), "{progress}");
    let promote = format!("promote community stable --key-file {OLD_KEY_FILE}");
    assert!(
        workspace
            .run_expecting(3, &promote)
            .contains("trust domain")
    );
    let join = "network propose-domain community --join stable --output proposal.json";
    assert!(workspace.run_expecting(2, join).contains("keys differ"));

    set_publisher(&workspace, "stable", OLD_KEY_FILE);
    assert_eq!(
        get_domains(),
        json!({"1": ["community"], "2": ["stable"], "3": ["staging"]})
    );
    set_publisher(&workspace, "staging", OLD_KEY_FILE);
    assert_eq!(
        publish_collection(&workspace, "staging", NEW_KEY_FILE),
        action
    );
    workspace.run(&format!("promote staging stable --key-file {NEW_KEY_FILE}"));
    assert_eq!(run_json(&workspace, "why app")["action"], action);

    workspace.run(join);
    submit_proposal(&workspace, &[NEW_KEY_FILE]);
    assert_eq!(
        get_domains(),
        json!({"0": ["community", "stable", "staging"]})
    );
    assert_eq!(
        publish_collection(&workspace, "community", NEW_KEY_FILE),
        action
    );

    workspace.run("install app");
    for retry in 1..=13 {
        write_collection(&workspace, retry);
        workspace.run(&format!(
            "publish collection --channel community --key-file {NEW_KEY_FILE}"
        ));
    }
    let finding = "app has 14 builds in trust domain 0, far more than its 1 version and 0 rebuilds";
    for command in ["audit", "audit --log"] {
        let report = workspace.run(command);
        assert!(report.contains(finding), "{report}");
    }
}

#[test]
fn release_inherits_the_reference_operator_only_from_a_current_key() {
    let workspace = Workspace::new();
    let directory = workspace.get_path("network");
    let _guard = DevnetGuard(&directory);
    workspace.run("devnet up --directory network");
    workspace.run("init --trust-file network/trust.toml --channel stable");
    workspace.run(&format!("key generate {NEW_KEY_FILE}"));
    let publish = "publish collection --channel stable --key-file";
    let publish_for_operator = |options: &str| {
        run_json(&workspace, &format!("{publish} {options}"))["release"]["reference_operator"]
            .take()
    };
    write_collection(&workspace, 0);
    let operator = publish_for_operator(&format!("{OLD_KEY_FILE} --reference-operator operator-1"));
    assert!(!operator.is_null());
    write_collection(&workspace, 1);
    assert_eq!(publish_for_operator(OLD_KEY_FILE), operator);

    set_publisher(&workspace, "stable", OLD_KEY_FILE);
    let stderr = workspace.run_for_stderr(&format!("{publish} {NEW_KEY_FILE}"));
    assert_eq!(publish_for_operator(NEW_KEY_FILE), Value::Null);
    assert!(stderr.contains("--reference-operator"), "{stderr}");
}
