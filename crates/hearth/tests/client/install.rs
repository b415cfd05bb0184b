//! Installing, and every way to be refused.

use std::os::unix::fs::PermissionsExt;

use crate::harness::{PROGRAM, TestNetwork, assert_transcript, format_recipe, list_sample_recipes};

#[test]
fn profile_goes_through_install_upgrade_remove_rollback_and_gc() {
    let network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    let mut transcript = network.record(&[
        "search LIB",
        "search nothing",
        "install lua data",
        "install lua",
        "list --all",
    ]);
    network.publish(&list_sample_recipes("2.37"));
    transcript += &network.record(&[
        "install zlib",
        "list --all",
        "upgrade",
        "upgrade libc",
        "remove data",
        "list --generations",
        "rollback",
        "list",
        "gc",
        "gc --keep 0",
        "rollback",
        "install lua --release 1 --profile old",
        "list --all --profile old",
        "install lau",
        "install lua --release 9",
        "policy explain",
    ]);
    assert_transcript!(transcript);
    let installed = &network.run_json("list")[0];
    assert_eq!(
        network.run_json("hash home/data/profiles/default/current/pkg/data/"),
        installed["output"]
    );
    network.assert_valid_store();
}

#[test]
fn run_shows_the_closure_under_pkg_and_returns_the_exit_status() {
    let network = TestNetwork::start();
    network.write_file("recipes/sources/text/greeting", "hello\n");
    network.write_file(
        "recipes/sources/tool/bin/greet",
        "#!/bin/sh\necho \"$(cat /pkg/text/greeting)\" \"$@\"\nexit 7\n",
    );
    let script_path = network.get_path("recipes/sources/tool/bin/greet");
    std::fs::set_permissions(script_path, std::fs::Permissions::from_mode(0o755)).unwrap();
    network.publish(&[
        "[[package]]\nname = 'text'\nimport.path = 'sources/text'\n".into(),
        "[[package]]\nname = 'tool'\nruntime_dependencies = ['text']\nimport.path = 'sources/tool'\n".into(),
    ]);
    network.run("install tool text");
    let output = network
        .create_command("run tool --json -q world")
        .output()
        .unwrap();
    if output.status.code() == Some(126) {
        // This host forbids unprivileged mount namespaces, which must be a clear error.
        assert!(output.stderr.starts_with(b"error: "));
        return;
    }
    assert_eq!(
        (
            output.status.code(),
            &*String::from_utf8_lossy(&output.stdout)
        ),
        (Some(7), "hello --json -q world\n")
    );
    assert_eq!(network.run("run --program ls text /pkg"), "text\ntool\n");
    let status = network
        .create_command("run -p /pkg/text/absent text")
        .output()
        .unwrap()
        .status;
    assert_eq!(status.code(), Some(127));

    // The program keeps its caller's limit on open files.
    let script =
        format!("ulimit -Sn 512 && exec '{PROGRAM}' --home home run -p sh text -c 'ulimit -n'");
    let output = std::process::Command::new("sh")
        .args(["-c", &script])
        .current_dir(network.get_path(""))
        .output()
        .unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout), "512\n");

    // A running program keeps its generation alive.
    let mut command = network.create_command("run --program sh tool");
    let mut shell = command
        .stdin(std::process::Stdio::piped())
        .stdout(std::process::Stdio::piped())
        .spawn()
        .unwrap();
    std::io::Write::write_all(shell.stdin.as_mut().unwrap(), b"echo\n").unwrap();
    std::io::Read::read_exact(shell.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    network.run("remove tool text");
    assert_eq!(network.run_json("gc --keep 0")["removed_tree_count"], 0);
    shell.wait().unwrap();
    assert_eq!(network.run_json("gc --keep 0")["removed_tree_count"], 2);
}

#[test]
fn refusal_names_the_action_and_installs_nothing() {
    assert_transcript!(record_refusals(&TestNetwork::start()));
}

#[test]
fn refusal_names_an_inconclusive_action() {
    assert_transcript!(record_refusals(&TestNetwork::start_without_dispute_proofs()));
}

fn record_refusals(network: &TestNetwork) -> String {
    network.publish(&[
        format_recipe("random", "1", &[], "nondeterminism_kind = 'unique'"),
        format_recipe("app", "1", &["random"], ""),
        format_recipe("data", "1\u{9b}2J\n", &[], "").replace("\\u{9b}", "\\u009b"),
    ]);
    network.write_file("four.toml", "[draw]\nmin_operators = 4\n");
    let root_key = network.devnet.operators[0].root_key.public_key();
    network.write_file(
        "named.toml",
        format!("[[rules]]\nname = 'ours'\nthreshold = 1\nroot_keys = ['{root_key}']\n"),
    );
    network.write_file("unmeetable.toml", format!("[[waivers]]\nroot_key = '{root_key}'\npackages = ['app', 'data']\n[checkpoint]\nmin_replicas = 9\n"));
    let explanation = network.record(&["policy explain --policy unmeetable.toml"]);
    for expected in [
        "for only these packages: app, data.",
        "warning: `min_replicas` is 9, but the network has",
    ] {
        assert!(explanation.contains(expected), "{explanation}");
    }
    let transcript = network.record(&[
        "install data app --channel stable",
        "install data --policy four.toml",
        "list",
        "install data --policy named.toml",
        "policy explain --policy named.toml",
        "install data --policy four.toml",
    ]);
    assert_eq!(
        hearth_client::Store::new(&network.get_directories().data)
            .list_ids()
            .unwrap()
            .len(),
        1
    );
    transcript
}

#[test]
fn corrupt_source_is_bypassed_and_a_directory_serves_with_every_node_down() {
    let mut network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    network.copy_mirror("intact");
    crate::harness::copy_tree(&network.get_path("intact"), &network.get_path("corrupt"));
    let blobs = hearth_blob::BlobDirectory::open_read_only(network.get_path("corrupt"));
    for id in blobs.list_ids().unwrap() {
        let mut bytes = std::fs::read(blobs.get_path(id)).unwrap();
        let index = bytes.len() / 2;
        bytes[index] ^= 1;
        hearth_io::fs::write_atomic(&blobs.get_path(id), &bytes).unwrap();
    }
    let report = network.run_json("install data --source corrupt --profile other");
    assert_eq!(report["sources"][0]["failure"]["kind"], "corrupt");
    network.stop_nodes();

    let output = network
        .create_command("install lua --source corrupt --no-mirrors")
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(4));
    assert!(String::from_utf8_lossy(&output.stderr).contains("sent corrupt data"));
    assert_transcript!(network.record(&[
        "list",
        "install lua",
        "install lua --source intact --no-mirrors",
        "search zlib --source intact"
    ]));
    network.assert_valid_store();
}

#[test]
fn peer_that_a_mirror_names_serves_the_outputs() {
    let network = TestNetwork::start();
    network.publish(&list_sample_recipes("2.36"));
    network.run("install lua");
    let mut command = network.create_command("share --listen 127.0.0.1:0 --no-mdns --announce");
    let mut peer = command
        .stdout(std::process::Stdio::piped())
        .spawn()
        .unwrap();
    let mut line = String::new();
    let result = std::io::BufRead::read_line(
        &mut std::io::BufReader::new(peer.stdout.take().unwrap()),
        &mut line,
    );
    let outputs = ["", "--peers hints"].map(|option| {
        let home = format!("--json --home home{}", option.len());
        network
            .create_command(&format!(
                "{home} init --trust-file network/trust.toml {option}"
            ))
            .output()
            .unwrap();
        network
            .create_command(&format!("{home} install lua data"))
            .output()
            .unwrap()
    });
    peer.kill().unwrap();
    peer.wait().unwrap();
    result.unwrap();
    let peer_url = line.trim().strip_prefix("Sharing 2 outputs at ").unwrap();
    let peer_bytes = outputs.map(|output| {
        assert!(output.status.success());
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        let source = report["sources"]
            .as_array()
            .unwrap()
            .iter()
            .find(|source| source["source"] == peer_url);
        source.map(|source| source["byte_count"].as_u64().unwrap())
    });
    assert!(matches!(peer_bytes, [None, Some(2000..)]), "{peer_bytes:?}");
}

#[test]
fn policy_file_without_a_setting_is_refused() {
    let network = TestNetwork::start();
    let line = "init --trust-file network/trust.toml --policy policy.toml";
    for text in [
        "",
        "# The policy of",
        "version = 1\n",
        "version = 1\n[draw]\n",
    ] {
        network.write_file("policy.toml", text);
        network.assert_failure(line, 2, "the policy file is empty");
    }
    network.write_file("policy.toml", "# A comment.\nbase = 'default'\n");
    network.run(line);
}
