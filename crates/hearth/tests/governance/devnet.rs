use std::path::Path;

use serde_json::Value;

use crate::workspace::Workspace;

/// Stops the network even if an assertion fails.
pub(crate) struct DevnetGuard<'a>(pub(crate) &'a Path);

impl Drop for DevnetGuard<'_> {
    fn drop(&mut self) {
        if let Ok(manifest) = hearth_devnet::Manifest::read(self.0) {
            manifest.destroy(self.0).unwrap();
        }
    }
}

#[test]
fn devnet_serves_the_sample_and_leaves_nothing_behind() {
    let workspace = Workspace::new();
    let directory = workspace.get_path("network");
    let _guard = DevnetGuard(&directory);
    workspace.run("devnet up --directory network");
    assert!(
        workspace
            .run_expecting(2, "devnet up --directory network")
            .contains("already exists")
    );
    let manifest = hearth_devnet::Manifest::read(&directory).unwrap();
    let status: Value =
        serde_json::from_str(&workspace.run("devnet status --directory network --json")).unwrap();
    let nodes = status["nodes"].as_array().unwrap();
    assert_eq!(
        nodes
            .iter()
            .filter(|node| node["role"] == "log" && node["is_running"] == true)
            .count(),
        5
    );

    workspace.run("init --trust-file network/trust.toml --channel stable");
    workspace.run("install editor");
    assert!(
        workspace
            .run_expecting(3, "install clock")
            .contains("timestamped")
    );

    let audit: Value =
        serde_json::from_str(&workspace.run("audit --log --explain-actions --json")).unwrap();
    assert!(audit["evidence_count"].as_u64().unwrap() >= 10, "{audit}");
    assert!(audit["unexplained_actions"].is_array(), "{audit}");
    assert!(workspace.run("audit --log").contains("follows every rule"));

    assert!(workspace.run("fsck").starts_with("Checked"));
    let mirror_config = "--config network/nodes/mirror-0/config.toml";
    assert!(
        workspace
            .run(&format!("fsck mirror {mirror_config}"))
            .contains("evidence of size")
    );
    assert!(
        workspace
            .run_expecting(2, &format!("fsck client {mirror_config}"))
            .contains("--config")
    );
    let refusal = workspace.run_expecting(1, "fsck log --config network/nodes/log-0/config.toml");
    assert!(refusal.contains("stop the replica first"), "{refusal}");

    workspace.run("devnet down --directory network");
    assert!(!directory.exists());
    assert!(manifest.nodes.iter().all(|node| !node.is_running()));
}
