//! The versions that the nodes report.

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
