//! Volunteers apply, and curators admit them.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::time::{Duration, Instant};

use hearth_core::{NetworkId, Operator, Platform, SecretKey, Signed};
use serde_json::{Value, json};

use crate::devnet::DevnetGuard;
use crate::workspace::Workspace;

fn submit_proposal(workspace: &Workspace, file: &str) {
    workspace.run(&format!(
        "proposal sign {file} --key network/keys/curator.key"
    ));
    workspace.run(&format!("proposal submit {file}"));
}

fn list_operators(workspace: &Workspace) -> Vec<Value> {
    let roster: Value = serde_json::from_str(&workspace.run("--json roster show")).unwrap();
    roster["operators"].as_array().unwrap().clone()
}

/// Writes the request of `hearth operator apply` to `requests/NUMBER.json`.
fn write_request(workspace: &Workspace, network: &NetworkId, number: u32, name: &str) {
    let key = SecretKey::from_seed(hearth_core::hash_in_domain("applicant", &number));
    let operator = Operator {
        name: name.parse().unwrap(),
        root_key: key.public_key(),
        weights: [(Platform::get_host(), 100 + number)].into(),
    };
    let file =
        json!({"version": 1, "network": network, "request": Signed::new(network, &key, operator)});
    std::fs::create_dir_all(workspace.get_path("requests")).unwrap();
    workspace.write_file(&format!("requests/{number}.json"), &file.to_string());
}

#[test]
fn a_volunteer_joins_with_two_commands() {
    let workspace = Workspace::new();
    let directory = workspace.get_path("network");
    let _guard = DevnetGuard(&directory);
    workspace.run("devnet up --directory network --operators 3");
    workspace.run("operator apply builder --name north --slots 2 --root-key root.key");
    let log_path = workspace.get_path("join.log");
    let mut join = workspace.create_command("operator join builder --root-key root.key");
    join.stdin(Stdio::null())
        .stderr(std::fs::File::create(&log_path).unwrap());
    let mut builder = ChildGuard(join.spawn().unwrap());
    let wait_for_output = |expected: &str| {
        let deadline = Instant::now() + Duration::from_secs(120);
        while let text = std::fs::read_to_string(&log_path).unwrap()
            && !text.contains(expected)
        {
            assert!(Instant::now() < deadline, "expected {expected:?} in {text}");
            std::thread::sleep(Duration::from_millis(50));
        }
    };
    wait_for_output("Waiting for the curators");
    workspace.run("roster admit north.json --output proposal.json");
    submit_proposal(&workspace, "proposal.json");
    wait_for_output("Delegated to builder key");

    // Without the volunteer, these two operators can accept nothing.
    let roster =
        workspace
            .run("roster export")
            .replacen("capacity", "suspended = true\ncapacity", 1);
    workspace.write_file("roster.toml", &roster);
    workspace.run("roster propose roster.toml --output proposal.json");
    submit_proposal(&workspace, "proposal.json");
    let recipe = "[[package]]\nname = \"new\"\nversion = \"1\"\nsynthetic = { cpu_ms = 0, output_bytes = 100 }\n";
    workspace.write_file("network/collection/new.toml", recipe);
    workspace.run("publish network/collection --channel stable --key-file network/keys/publisher.key --wait --strict --timeout 120");
    assert!(builder.0.try_wait().unwrap().is_none());
    workspace.run("init --trust-file network/trust.toml");
    assert!(workspace.run("--json why new").contains("north"));
}

struct ChildGuard(std::process::Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        drop(self.0.kill());
        drop(self.0.wait());
    }
}

#[test]
fn curators_admit_many_requests_in_one_proposal_while_another_is_pending() {
    let workspace = Workspace::new();
    let directory = workspace.get_path("network");
    let _guard = DevnetGuard(&directory);
    workspace.run("devnet up --directory network --operators 3");
    workspace.run("operator apply builder --name north --root-key root.key");
    let request = std::fs::read_to_string(workspace.get_path("north.json")).unwrap();
    let network =
        serde_json::from_value(serde_json::from_str::<Value>(&request).unwrap()["network"].take())
            .unwrap();
    for number in 0..2_000 {
        write_request(&workspace, &network, number, &format!("volunteer-{number}"));
    }
    workspace.run("roster admit north.json --output north-proposal.json");
    workspace.run("roster admit requests requests/7.json --output proposal.json");
    submit_proposal(&workspace, "proposal.json");
    submit_proposal(&workspace, "north-proposal.json");
    assert_eq!(list_operators(&workspace).len(), 2_004);
    assert!(
        workspace
            .run("roster admit requests --output none.json")
            .contains("already lists")
    );
    workspace.write_file("roster.toml", &workspace.run("roster export"));
    assert!(
        workspace
            .run("roster propose roster.toml --output none.json")
            .contains("already matches")
    );

    workspace.write_file("altered.json", &request.replace("\"north\"", "\"south\""));
    workspace.write_file("truncated.json", &request[..100]);
    write_request(&workspace, &network, 2_000, "north");
    write_request(&workspace, &NetworkId([1; 32]), 2_001, "foreign");
    write_request(&workspace, &network, 2_002, "twin");
    write_request(&workspace, &network, 2_003, "twin");
    for (files, expected) in [
        ("altered.json", "no valid signature"),
        ("truncated.json", "invalid request"),
        ("requests/2000.json", "belongs to another operator"),
        ("requests/2001.json", "is for network"),
        (
            "requests/2002.json requests/2003.json",
            "name or the root key of requests/2002.json",
        ),
    ] {
        let error = workspace.run_expecting(2, &format!("roster admit {files} --output none.json"));
        assert!(error.contains(expected), "{error}");
    }
    assert!(!workspace.get_path("none.json").exists());
}

#[test]
fn measured_weights_lower_an_operator_without_machines() {
    let workspace = Workspace::new();
    let directory = workspace.get_path("network");
    let _guard = DevnetGuard(&directory);
    workspace.run("devnet up --directory network --operators 3");
    workspace.run("operator apply builder --name absent --capacity 50 --root-key root.key");
    workspace.run("roster admit absent.json --output proposal.json");
    submit_proposal(&workspace, "proposal.json");
    workspace.run_expecting(2, "roster measure --output missing/proposal.json");
    workspace.run("roster measure --duration 1s --output proposal.json");
    submit_proposal(&workspace, "proposal.json");
    let get_capacity = |operator: &Value| {
        operator["capacity"][Platform::get_host().to_string()]
            .as_f64()
            .unwrap()
    };
    let capacities = Vec::from_iter(list_operators(&workspace).iter().map(get_capacity));
    assert!(
        capacities[..3].iter().all(|capacity| *capacity > 0.01),
        "{capacities:?}"
    );
    assert_eq!(capacities[3], 0.01);
}

/// Serves `body` on loopback for `request_count` requests. Returns the URL.
fn serve_file(body: String, request_count: usize) -> String {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/trust.toml", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().take(request_count).flatten() {
            let mut lines = BufReader::new(&stream).lines();
            lines.find(|line| line.as_ref().unwrap().is_empty());
            write!(
                stream,
                "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}",
                body.len()
            )
            .unwrap();
        }
    });
    url
}

#[test]
fn a_downloaded_trust_file_must_have_the_pinned_network_id() {
    let workspace = Workspace::new();
    let nodes = "--log http://127.0.0.1:1 --log http://127.0.0.1:2 --log http://127.0.0.1:3 --scheduler http://127.0.0.1:4 --mirror http://127.0.0.1:5";
    let report = workspace.run(&format!(
        "network create --origin example.org/log --directory network {nodes}"
    ));
    let path = workspace.get_path("network/trust.toml");
    let id = hearth_api::read_trust_file(&path)
        .unwrap()
        .compute_network_id();
    assert!(report.contains(&id.to_string()), "{report}");
    let url = serve_file(std::fs::read_to_string(path).unwrap(), 3);
    for (fragment, status, expected) in [
        (String::new(), 2, "pins no network id"),
        (format!("#{id:.16}"), 2, "64 hexadecimal digits"),
        (
            format!("#{}", NetworkId([1; 32])),
            3,
            "has the trust file of network",
        ),
    ] {
        let error = workspace.run_expecting(status, &format!("init --trust-file {url}{fragment}"));
        assert!(error.contains(expected), "{error}");
    }
    assert!(!workspace.get_path("home").exists());
    let source = format!("{url}#{}", id.to_string().to_uppercase());
    assert!(
        workspace
            .run(&format!("init --trust-file {source}"))
            .contains("Trusting example.org/log")
    );
    workspace.run(&format!(
        "operator apply builder --name north --root-key root.key --trust-file {source}"
    ));
    let stored = hearth_api::read_trust_file(&workspace.get_path("builder/trust.toml"));
    assert_eq!(stored.unwrap().compute_network_id(), id);
}
