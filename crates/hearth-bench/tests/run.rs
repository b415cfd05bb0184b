//! `hearth-bench run` on small workloads, through the real binary.

use std::path::Path;
use std::process::{Command, Output};

use hearth_bench::generate::{GenerateOptions, Shape, generate_workload};
use hearth_bench::workload::{
    Behaviour, Event, EventKind, FaultKind, FaultRole, NondeterminismCause, NondeterminismKind,
    Phase, Profile, SourceBehaviour, Workload,
};
use serde_json::Value;

/// Returns `deep` with 24 packages. With this seed one never agrees, so a profile must be refused.
fn create_workload(operator_count: usize) -> Workload {
    let options = GenerateOptions {
        seed: 3,
        time_factor: 0.0005,
        operator_count: Some(operator_count),
        forge_probability: 1.0,
        supersede: true,
        background_interval_ms: Some(1000.0),
        cache_share: Some(0.0),
        ..GenerateOptions::new(Shape::Deep, 0.0004)
    };
    generate_workload(&options).unwrap()
}

fn run_command(directory: &Path, options: &[&str]) -> Output {
    Command::new(env!("CARGO_BIN_EXE_hearth-bench"))
        .args("run . --replica-count 3 --scheduler-count 1 --report report.json".split(' '))
        .args(options)
        .current_dir(directory)
        .output()
        .unwrap()
}

/// Returns the exit status and the report.
fn run_workload(workload: &Workload) -> (Option<i32>, Value) {
    let directory = tempfile::tempdir().unwrap();
    workload.save(directory.path(), &workload.metadata).unwrap();
    let output = run_command(directory.path(), &[]);
    let report = std::fs::read(directory.path().join("report.json"));
    let report = report.unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)));
    (
        output.status.code(),
        serde_json::from_slice(&report).unwrap(),
    )
}

#[test]
fn a_rollout_with_a_colluder_a_crash_and_bad_sources_breaks_no_promise() {
    let mut workload = create_workload(10);
    workload.events.push(Event {
        phase: Phase::Rebuild,
        at_ms: 1000.0,
        kind: EventKind::NodeFault {
            role: FaultRole::Storage,
            kind: FaultKind::Crash,
            duration_ms: 500.0,
        },
    });
    let (status, report) = run_workload(&workload);
    assert_eq!(status, Some(0), "{report:#}");
    for (field, expected) in [
        ("violation_count", 0),
        ("forged_accepted_count", 0),
        ("unfinished_scored_count", 0),
        ("invalidated_count", 16),
        ("refused_install_count", 1),
        ("failed_install_count", 0),
        ("install_count", 3),
    ] {
        assert_eq!(report[field], expected, "{field}");
    }
    assert!(report["builds_per_accepted_action"].as_f64().unwrap() >= 2.0);
    assert_eq!(report["node_faults"][0]["role"], "storage");
    let account = &report["account"];
    let sum_values = |map: &Value| -> f64 {
        let values = map.as_object().unwrap().values();
        values.map(|value| value.as_f64().unwrap()).sum()
    };
    assert_eq!(account["installable_ms"]["p99"], report["all_p99_ms"]);
    assert!(
        sum_values(&account["runs_per_action"]) >= 2.0,
        "{account:#}"
    );
    assert!(account["shares_until_p90"]["needed_vote"].as_f64() > Some(0.0));
    let chain = &account["last_chains"][0];
    assert!(sum_values(&chain["step_ms"]) + 1.0 >= report["all_p100_ms"].as_f64().unwrap());
}

#[test]
#[ignore = "takes over a minute, and needs an install to end within one 30 s build"]
fn a_second_fix_is_installed_before_the_rebuild_of_its_dependent() {
    let options = GenerateOptions {
        chain_length: 8,
        operator_count: Some(4),
        replace: true,
        second_fix: true,
        unlimited_links: true,
        ..GenerateOptions::new(Shape::Chain, 0.004)
    };
    let mut workload = generate_workload(&options).unwrap();
    // The second library is at level 6, so this is its only dependent. An install names it.
    workload.packages[7].cpu_ms = 30_000.0;
    let profile = Profile {
        name: "dependent".to_owned(),
        roots: vec![workload.packages[7].name.clone()],
        expected_result: None,
    };
    workload.events.insert(
        0,
        Event {
            phase: Phase::Setup,
            at_ms: 0.0,
            kind: EventKind::DefineProfiles {
                profiles: vec![profile],
            },
        },
    );
    let (status, report) = run_workload(&workload);
    assert_eq!(status, Some(0), "{report:#}");
    for (field, expected) in [("fix_package_count", 2), ("replaced_install_count", 1)] {
        assert_eq!(report[field], expected, "{field}: {report:#}");
    }
    assert!(report["fix_p99_ms"].as_f64().unwrap() < report["p100_ms"].as_f64().unwrap());
}

#[test]
fn a_rollout_is_no_faster_than_the_mirror_links_allow() {
    let mut workload = create_workload(10);
    workload
        .packages
        .iter_mut()
        .for_each(|package| package.output_bytes = 160_000);
    workload.fleet.mirror_mbit_s = Some(1.6);
    let (status, report) = run_workload(&workload);
    assert_eq!(status, Some(0), "{report:#}");
    let get_number = |field| report[field].as_f64().unwrap();
    // Three mirrors send 600 bytes per millisecond. The count ends shortly after `p100_ms`.
    let transfer_ms = get_number("mirror_egress_bytes") / 600.0;
    assert!(
        (2_000.0..1.5 * get_number("p100_ms")).contains(&transfer_ms),
        "{report:#}"
    );
}

#[test]
fn caches_carry_a_rollout_although_some_are_faulty() {
    let mut workload = create_workload(10);
    for package in &mut workload.packages {
        package.output_bytes = 160_000;
    }
    let behaviours = [
        SourceBehaviour::Stall,
        SourceBehaviour::Corrupt,
        SourceBehaviour::Pending,
    ];
    for (index, operator) in workload.fleet.operators.iter_mut().enumerate() {
        let machine = &mut operator.machines[0];
        machine.serves_cache = true;
        machine.churn = None;
        machine.download_mbit_s = Some(1_000.0);
        machine.upload_mbit_s = Some(1_000.0);
        machine.cache_behaviour = behaviours.get(index).copied().unwrap_or_default();
    }
    let (status, report) = run_workload(&workload);
    assert_eq!(status, Some(0), "{report:#}");
    assert_eq!(report["unfinished_scored_count"], 0);
    let get_number = |field| report[field].as_f64().unwrap();
    assert!(
        get_number("cache_egress_bytes") > 3.0 * get_number("mirror_egress_bytes"),
        "{report:#}"
    );
}

#[test]
fn only_irreducible_nondeterminism_needs_local_builds() {
    use NondeterminismCause::{Documentation, Irreducible, Scheduling};
    let mut workload = create_workload(10);
    workload
        .events
        .retain(|event| !matches!(event.kind, EventKind::Install { .. }));
    let last_index = workload.packages.len() - 1;
    for (index, package) in workload.packages.iter_mut().enumerate() {
        (package.nondeterminism_kind, package.nondeterminism_cause) = match index {
            0 => (NondeterminismKind::Unique, Scheduling),
            1 => (NondeterminismKind::Unique, Documentation),
            _ if index == last_index => (NondeterminismKind::Unique, Irreducible),
            _ => (NondeterminismKind::None, Irreducible),
        };
        package.nondeterminism_probability = 1.0;
    }
    let (status, report) = run_workload(&workload);
    assert_eq!(status, Some(0), "{report:#}");
    let count_packages = |field| (report[field].as_f64().unwrap() * 24.0).round();
    assert_eq!(count_packages("installable_share"), 23.0);
    assert_eq!(count_packages("installable_share_with_local_builds"), 24.0);
    assert_eq!(report["local_install_count"], 1);
    assert!(report["all_p100_ms"].as_f64().unwrap() >= report["p100_ms"].as_f64().unwrap());
    assert!(report["cpu_us_per_run"].as_f64().unwrap() > 0.0);
}

#[test]
fn more_colluders_than_the_policy_allows_fail_the_run() {
    let mut workload = create_workload(6);
    for operator in &mut workload.fleet.operators[..3] {
        operator.behaviour = Behaviour::Collude {
            forge_probability: 1.0,
            initially_on: false,
            publish_unassigned: true,
            forge_all_nondeterministic: true,
        };
    }
    let (status, report) = run_workload(&workload);
    assert_eq!(status, Some(1));
    assert!(report["forged_accepted_count"].as_u64().unwrap() > 0);
    assert!(
        report["violations"]
            .to_string()
            .contains("its output is forged")
    );
}

#[test]
fn a_saved_setup_is_restored_for_its_own_options_only() {
    let workload = create_workload(10);
    let directory = tempfile::tempdir().unwrap();
    workload.save(directory.path(), &workload.metadata).unwrap();
    for options in [["--save-setup", "setup"], ["--restore-setup", "setup"]] {
        let output = run_command(directory.path(), &options);
        assert!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
    }
    let report = std::fs::read(directory.path().join("report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    assert_eq!(report["base_publish_ms"], Value::Null);
    assert_eq!(report["install_count"], 3);
    let output = run_command(
        directory.path(),
        &["--restore-setup", "setup", "--policy", "three"],
    );
    assert!(String::from_utf8_lossy(&output.stderr).contains("another workload"));
}
