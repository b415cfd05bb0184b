//! Commands that need no network, and the conventions that all commands share.

use hearth_devnet::{Devnet, DevnetOptions};

use crate::harness::{Workspace, assert_transcript};

#[test]
fn commands_before_init_name_the_next_step() {
    assert_transcript!(Workspace::new().record(&[
        "install lua",
        "--json install lua",
        "list",
        "--json list",
        "run lua",
        "remove lua",
        "rollback",
        "gc",
        "status",
        "init --trust-file missing.toml",
        "install ../lua",
        "list --profile ../other",
    ]));
}

#[test]
fn hash_is_the_blake3_of_the_archive() {
    let workspace = Workspace::new();
    workspace.write_file("file", "hello");
    let mut nar = Vec::new();
    for token in [
        "nix-archive-1",
        "(",
        "type",
        "regular",
        "contents",
        "hello",
        ")",
    ] {
        nar.extend((token.len() as u64).to_le_bytes());
        nar.extend(token.bytes());
        nar.resize(nar.len().next_multiple_of(8), 0);
    }
    let expected = hearth_core::BlobRef::from_nar(&nar);
    assert_eq!(workspace.run("hash file"), format!("{}\n", expected.id));
    assert_eq!(workspace.run_json("hash file")["size"], nar.len());
}

#[test]
fn policy_explain_gives_the_threshold_and_the_risk() {
    let workspace = Workspace::new();
    let report = workspace.run_json("policy explain --policy default --operator-count 400");
    assert_eq!(report["required_odds"], 2e7);
    assert_eq!(report["quorum_size"], 8);
    assert_eq!(
        format!("{:.1e}", report["forgery_risk"].as_f64().unwrap()),
        "5.0e-8"
    );
    // The odds rule states its bound, half of the policy's risk. The score's risk is computed.
    workspace.write_file("nine.toml", "[draw]\nthreshold = 9\n");
    let report = workspace.run_json("policy explain --policy nine.toml --operator-count 400");
    assert_eq!(report["threshold"], 9);
    assert_eq!(
        format!("{:.1e}", report["forgery_risk"].as_f64().unwrap()),
        "8.1e-9"
    );
    workspace.write_file(
        "windows.toml",
        "\u{feff}[draw]\r\nmax_forgery_risk = 1e-4\r\n",
    );
    workspace.write_file("empty.toml", "\n");
    workspace.write_file("typo.toml", "[draw]\nmin_operator = 4\n");
    assert_transcript!(workspace.record(&[
        "policy explain --operator-count 20",
        "policy explain --operator-count 2",
        "policy explain --policy three --operator-count 400",
        "policy explain --policy windows.toml --operator-count 400",
        "policy explain --policy typo.toml --operator-count 400",
        "policy explain --policy empty.toml --operator-count 400",
        "policy explain --policy strict --operator-count 400",
    ]));
}

#[test]
fn state_follows_the_xdg_variables() {
    let workspace = Workspace::new();
    let mut command = workspace.create_command("gc");
    command
        .env_remove("HEARTH_HOME")
        .env("HOME", workspace.get_path("user"));
    assert!(command.output().unwrap().status.success());
    assert!(
        workspace
            .get_path("user/.local/share/hearth/store")
            .is_dir()
    );
    assert!(
        command
            .env("XDG_DATA_HOME", workspace.get_path("xdg"))
            .output()
            .unwrap()
            .status
            .success()
    );
    assert!(workspace.get_path("xdg/hearth/store").is_dir());
}

#[test]
fn completion_script_is_valid_bash() {
    let workspace = Workspace::new();
    let script = workspace.run("completions bash");
    assert!(script.contains("--trust-file"));
    workspace.write_file("script", script);
    let status = std::process::Command::new("bash")
        .arg("-n")
        .arg(workspace.get_path("script"))
        .status();
    assert!(status.unwrap().success());
}

#[test]
fn init_keeps_existing_settings_and_refuses_another_network() {
    let workspace = Workspace::new();
    for name in ["first", "second"] {
        Devnet::create(DevnetOptions::new(workspace.get_path(name), "hearth")).unwrap();
    }
    workspace.write_file(
        "home/config/settings.toml",
        "\u{feff}channel = 'staging'\r\npolicy = 'three'\r\n",
    );
    let mut transcript = workspace.record(&[
        "init --trust-file first/trust.toml",
        "init --trust-file first/trust.toml --channel stable",
        "init --trust-file first/trust.toml --source ftp://example.org",
        "init --trust-file second/trust.toml",
        "init --trust-file second/trust.toml --force",
    ]);
    workspace.write_file(
        "home/config/settings.toml",
        "channel = 'stable'\npolcy = 'strict.toml'\n",
    );
    transcript += &workspace.record(&["init --trust-file second/trust.toml", "install lua"]);
    assert_transcript!(transcript);
}
