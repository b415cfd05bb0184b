//! The versions that the nodes report.

use std::net::TcpListener;
use std::time::{Duration, Instant};

use hearth_core::LATEST_RULES_VERSION;
use serde_json::{Value, json};

use crate::devnet::DevnetGuard;
use crate::workspace::Workspace;

#[test]
fn fleet_lists_the_version_of_every_role() {
    let workspace = Workspace::new();
    let directory = workspace.get_path("network");
    let _guard = DevnetGuard(&directory);
    workspace.run("devnet up --directory network --operators 3");
    let version =
        json!({"release": env!("CARGO_PKG_VERSION"), "max_rules_version": LATEST_RULES_VERSION});
    let operators = ["operator-0", "operator-1", "operator-2"];
    let deadline = Instant::now() + Duration::from_secs(120);
    let nodes = loop {
        let report: Value = serde_json::from_str(&workspace.run("--json fleet")).unwrap();
        let nodes = report["nodes"].as_array().unwrap();
        if nodes.iter().all(|node| node["version"] == version)
            && report["builders"]
                == json!([{"version": version, "machine_count": 3, "operators": operators}])
            && report["rules_version"] == LATEST_RULES_VERSION
            && report["rules_blockers"] == json!([])
        {
            break nodes.clone();
        }
        assert!(Instant::now() < deadline, "{report:#}");
        std::thread::sleep(Duration::from_millis(200));
    };
    let mut roles = Vec::from_iter(nodes.iter().map(|node| &node["role"]));
    roles.dedup();
    assert_eq!(roles, ["replica", "scheduler", "mirror"]);
    let text = workspace.run("fleet");
    assert!(
        nodes
            .iter()
            .all(|node| text.contains(node["url"].as_str().unwrap())),
        "{text}"
    );
}

#[test]
fn fleet_lists_the_nodes_while_the_log_is_down() {
    let workspace = Workspace::new();
    // The listeners reserve the URLs of the nodes that do not run.
    let listeners = [(); 5].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let urls = listeners
        .each_ref()
        .map(|listener| format!("http://{}", listener.local_addr().unwrap()));
    let roles = ["log", "log", "log", "scheduler", "mirror"];
    let options = std::iter::zip(roles, &urls).map(|(role, url)| format!(" --{role} {url}"));
    workspace.run(&format!(
        "network create --origin test.invalid/log --directory network{}",
        String::from_iter(options)
    ));
    let output = workspace.create_command("fleet").output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(4), "{text}");
    assert!(urls.iter().all(|url| text.contains(url)), "{text}");
    assert!(!text.contains("declare-lost"), "{text}");
}
