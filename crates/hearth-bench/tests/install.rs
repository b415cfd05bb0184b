//! Runs the install benchmark on a closure of three small packages.

use std::process::Command;

use hearth_blob::Tree;
use serde_json::{Value, json};

#[test]
fn closure_installs_from_the_mirror_and_under_a_waiver() {
    let directory = tempfile::tempdir().unwrap();
    let mut entries = Vec::new();
    for index in 0..3 {
        let nar = Tree::from_entries([("file", Tree::from_contents(format!("content {index}")))])
            .to_nar();
        let compressed = zstd::encode_all(&nar[..], 1).unwrap();
        hearth_io::fs::write_atomic(
            &directory.path().join(format!("cache/{index}")),
            &compressed,
        )
        .unwrap();
        entries.push(json!({"url": index.to_string(), "references": Vec::from_iter(0..index)}));
    }
    std::fs::write(
        directory.path().join("manifest.json"),
        json!(entries).to_string(),
    )
    .unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_hearth-bench"))
        .args(
            "install --round-count 1 --operator-count 10 --mirror-count 1 --scenario cold,waived"
                .split(' '),
        )
        .arg(directory.path())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(
        (&report["package_count"], &report["violation_count"]),
        (&json!(3), &json!(0))
    );
    assert!(report["wall_ms"].is_f64() && report["waived_wall_ms"].is_f64());
}
