//! `hearth-bench run` on small workloads, through the real binary.

use std::process::Command;

use serde_json::Value;

/// Generates `deep` with 24 packages and `arguments`, runs it, and returns the report.
fn run_workload(arguments: &str) -> Value {
    let directory = tempfile::tempdir().unwrap();
    let run_command = |arguments: String| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_hearth-bench"));
        let output = command
            .args(arguments.split_whitespace())
            .current_dir(&directory)
            .output()
            .unwrap();
        let [stdout, stderr] =
            [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        assert!(output.status.success(), "{arguments}: {stdout}{stderr}");
    };
    run_command(format!(
        "generate deep --scale 0.0004 --time-factor 0.0005 --background-interval-ms 1000 \
         --output-directory workload {arguments}"
    ));
    run_command(
        "run workload --replica-count 3 --scheduler-count 1 --report report.json".to_owned(),
    );
    serde_json::from_slice(&std::fs::read(directory.path().join("report.json")).unwrap()).unwrap()
}

#[test]
fn a_rollout_with_a_colluder_and_bad_sources_breaks_no_promise() {
    // With this seed one package never agrees, so the workload has a profile to refuse.
    let report = run_workload("--seed 3 --operator-count 10 --forge-probability 1 --supersede");
    for field in [
        "violation_count",
        "forged_accepted_count",
        "unfinished_scored_count",
    ] {
        assert_eq!(report[field], 0, "{field}");
    }
    assert_eq!(report["invalidated_count"], 16);
    assert_eq!(report["refused_install_count"], 1);
    assert_eq!(report["install_count"], 3);
    assert!(report["builds_per_accepted_action"].as_f64().unwrap() >= 2.0);
}
