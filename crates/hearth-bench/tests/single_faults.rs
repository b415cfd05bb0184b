//! `hearth-bench single-faults` on the faults that need forwarding, relayed heartbeats or a handover.

use std::process::Command;

#[test]
fn a_release_finishes_while_the_planner_is_cut_from_other_nodes() {
    let faults = [
        "cut:planner:leader",
        "cut:dispatcher:planner",
        "cut:planner:every-mirror",
    ];
    let directory = tempfile::tempdir().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_hearth-bench"))
        .args("single-faults --schedulers 2 --releases 1 --networks 1".split(' '))
        .args(["--fault", &faults.join(","), "--directory"])
        .arg(directory.path())
        .output()
        .unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)));
    assert!(output.status.success(), "{report:#}");
    for index in 0..faults.len() {
        assert!(
            report["faults"][index]["release_seconds"][0].is_number(),
            "{report:#}"
        );
    }
}
