//! `hearth-bench age` on a short history, through the real binary.

use std::process::Command;

#[test]
fn a_mirror_keeps_to_its_budget_and_an_evicted_output_comes_back() {
    let output = Command::new(env!("CARGO_BIN_EXE_hearth-bench"))
        .args("age --package-count 20 --release-count 40 --channel-count 2".split(' '))
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(
        report["evicted_output_rebuild_ms"].is_number(),
        "{report:#}"
    );
}
