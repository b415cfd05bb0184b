//! Runs the install benchmark on closures of small packages.

use std::process::Command;

use hearth_blob::Tree;
use serde_json::{Value, json};

/// Returns the report of `scenarios` for a closure whose package at each index has those `references`.
fn run_benchmark(references: &[Vec<usize>], scenarios: &str) -> Value {
    let directory = tempfile::tempdir().unwrap();
    let mut entries = Vec::new();
    for (index, references) in references.iter().enumerate() {
        let nar = Tree::from_entries([("file", Tree::from_contents(format!("content {index}")))])
            .to_nar();
        let compressed = zstd::encode_all(&nar[..], 1).unwrap();
        hearth_io::fs::write_atomic(
            &directory.path().join(format!("cache/{index}")),
            &compressed,
        )
        .unwrap();
        entries.push(json!({"url": index.to_string(), "references": references}));
    }
    std::fs::write(
        directory.path().join("manifest.json"),
        json!(entries).to_string(),
    )
    .unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_hearth-bench"))
        .args("install --round-count 1 --operator-count 10 --mirror-count 1 --scenario".split(' '))
        .arg(scenarios)
        .arg(directory.path())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(
        (&report["package_count"], &report["violation_count"]),
        (&json!(references.len()), &json!(0))
    );
    report
}

#[test]
fn closure_installs_from_the_mirror_and_under_a_waiver() {
    let report = run_benchmark(&[vec![], vec![0], vec![0, 1]], "cold,waived");
    assert!(report["wall_ms"].is_f64() && report["waived_wall_ms"].is_f64());
}

#[test]
fn closure_of_several_release_slices_installs() {
    let mut references = vec![Vec::new(); 1500];
    references.extend((0..15).map(|index| Vec::from_iter(index * 100..(index + 1) * 100)));
    references.push(Vec::from_iter(1500..1515));
    assert!(run_benchmark(&references, "cold")["wall_ms"].is_f64());
}
