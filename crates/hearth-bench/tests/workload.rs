//! Generated workloads have the documented shapes, and the scored set and the bound follow their
//! definitions.

use hearth_bench::bound::compute_lower_bound;
use hearth_bench::generate::{GenerateOptions, Shape, generate_workload};
use hearth_bench::ground_truth::GroundTruth;
use hearth_bench::installability::{Installability, OutputBinding};
use hearth_bench::report::select_quantile;
use hearth_bench::roster::{FleetRoster, PolicyName};
use hearth_bench::workload::{Behaviour, Machine, NondeterminismCause, Workload};

fn compute_depth(workload: &Workload) -> usize {
    let mut depths = Vec::<usize>::new();
    for direct in &workload.dependencies {
        depths.push(1 + direct.iter().map(|&index| depths[index]).max().unwrap_or(0));
    }
    depths.into_iter().max().unwrap()
}

fn compute_quantile(values: impl Iterator<Item = usize>, quantile: f64) -> f64 {
    let mut values: Vec<_> = values.map(|value| value as f64).collect();
    select_quantile(&mut values, quantile).unwrap()
}

#[test]
fn large_has_two_platforms_and_mostly_part_time_machines() {
    let workload = generate_workload(&GenerateOptions::new(Shape::Large, 0.1)).unwrap();
    assert_eq!(workload.packages.len(), 24_000);
    assert_eq!(
        GroundTruth::new(&workload).unwrap().count_invalidated(),
        20_000
    );
    assert_eq!(workload.fleet.operators.len(), 100);
    let count_machines = |filter: fn(&Machine) -> bool| {
        workload
            .fleet
            .list_machines()
            .filter(|(_, machine)| filter(machine))
            .count()
    };
    assert_eq!(count_machines(|_| true), 1_000);
    assert_eq!(count_machines(|machine| machine.serves_cache), 10);
    assert!((700..800).contains(&count_machines(|machine| machine.churn.is_some())));
    assert!((470..530).contains(&count_machines(|machine| machine.platform.is_some())));
    let roster = FleetRoster::new(&workload.fleet, PolicyName::Default);
    assert_eq!(roster.platforms.len(), 2);
    assert!(roster.weights.iter().any(|weights| weights.len() == 1));

    let mut packages = workload.packages;
    packages[0].platform = packages[23_999].platform.clone();
    let error = Workload::new(packages, workload.fleet, workload.events, workload.metadata);
    assert!(
        error
            .unwrap_err()
            .to_string()
            .contains("a dependency whose platform is not")
    );
}

#[test]
fn deep_has_the_realistic_shape() {
    let workload = generate_workload(&GenerateOptions::new(Shape::Deep, 1.0)).unwrap();
    let ground_truth = GroundTruth::new(&workload).unwrap();
    assert_eq!(workload.packages.len(), 60_000);
    assert_eq!(ground_truth.count_invalidated(), 40_000);
    assert!(ground_truth.list_scored().count() >= 20_000);
    assert!((40..=41).contains(&compute_depth(&workload)));

    let direct_counts = workload.dependencies.iter().map(Vec::len);
    assert_eq!(compute_quantile(direct_counts.clone(), 0.5), 3.0);
    assert!((22.0..28.0).contains(&compute_quantile(direct_counts.clone(), 0.99)));
    assert_eq!(direct_counts.max(), Some(300));
    let libraries: std::collections::HashSet<_> = workload.dependencies.iter().flatten().collect();
    assert!((27_000..33_000).contains(&libraries.len()));
    let packages = workload.packages.iter();
    let mean_ms = packages.clone().map(|package| package.cpu_ms).sum::<f64>() / 60_000.0;
    assert!((mean_ms / (79_000.0 * 0.05) - 1.0).abs() < 0.1);
    assert_eq!(
        packages.filter(|each| !each.is_deterministic()).count(),
        3_000
    );

    let operators = &workload.fleet.operators;
    let honest = operators
        .iter()
        .filter(|each| each.behaviour == Behaviour::Honest);
    assert_eq!((operators.len(), honest.count()), (400, 360));
    let mut machine_counts: Vec<_> = operators.iter().map(|each| each.machines.len()).collect();
    machine_counts.sort_unstable();
    assert_eq!(machine_counts.iter().sum::<usize>(), 2_500);
    assert!((3..=4).contains(&machine_counts[200]));
    assert!((1_000..1_300).contains(&machine_counts[360..].iter().sum::<usize>()));
}

#[test]
fn flat_has_depth_three_and_uniform_nondeterminism_blocks_most_of_deep() {
    let flat = generate_workload(&GenerateOptions::new(Shape::Flat, 0.1)).unwrap();
    assert_eq!(compute_depth(&flat), 3);
    assert_eq!(GroundTruth::new(&flat).unwrap().count_invalidated(), 4_000);

    let mut options = GenerateOptions::new(Shape::Deep, 0.25);
    options.uniform_nondeterminism = true;
    let ground_truth = GroundTruth::new(&generate_workload(&options).unwrap()).unwrap();
    assert!(ground_truth.count_blocked() * 2 > ground_truth.count_invalidated());
}

#[test]
fn a_seed_fixes_the_workload_and_files_preserve_it() {
    let mut options = GenerateOptions::new(Shape::Noop, 0.01);
    options.supersede = true;
    let workload = generate_workload(&options).unwrap();
    let directory = tempfile::tempdir().unwrap();
    workload.save(directory.path(), &workload.metadata).unwrap();
    let loaded = Workload::load(directory.path()).unwrap();
    assert!(loaded == generate_workload(&options).unwrap());
    options.seed += 1;
    assert!(loaded != generate_workload(&options).unwrap());
}

fn load_workload(packages: &str) -> anyhow::Result<Workload> {
    let machine = r#""slots": 1, "speed": 2, "key_count": 1, "churn": null"#;
    let operators = ["x", "y", "z"].map(|name| {
        format!(
            r#"{{"name": "{name}", "behaviour": {{"kind": "honest", "note": 1}},
                "machines": [{{"name": "{name}", {machine}}}]}}"#
        )
    });
    let events = concat!(
        r#"{"phase": "rebuild", "at_ms": 7, "type": "submit", "revision": "r", "submitter": "m", "#,
        r#""parent": "base", "changed": ["b"], "supersedes": null}"#,
        "\r\n\r\n",
        r#"{"phase": "setup", "at_ms": 0, "type": "submit", "revision": "base", "submitter": "m"}"#,
    );
    let directory = tempfile::tempdir()?;
    let fleet = format!("\u{feff}{{\"operators\": [{}]}}", operators.join(","));
    std::fs::write(directory.path().join("fleet.json"), fleet)?;
    std::fs::write(directory.path().join("events.jsonl"), events)?;
    std::fs::write(directory.path().join("packages.jsonl"), packages)?;
    Workload::load(directory.path())
}

#[test]
fn scored_set_and_bound_match_a_worked_example() {
    let workload = load_workload(concat!(
        r#"{"name": "a", "deps": [], "cpu_ms": 1000, "output_bytes": 1, "unknown": true}"#,
        "\n",
        r#"{"name": "b", "deps": ["a"], "cpu_ms": 100, "output_bytes": 1}"#,
        "\n",
        r#"{"name": "c", "deps": ["b"], "cpu_ms": 40, "output_bytes": 1}"#,
        "\n",
        r#"{"name": "d", "deps": ["b"], "cpu_ms": 60, "output_bytes": 1}"#,
        "\n",
        r#"{"name": "e", "deps": [], "cpu_ms": 5, "output_bytes": 1, "#,
        r#""nondeterminism_probability": 1, "nondeterminism_kind": "unique"}"#,
        "\n",
        r#"{"name": "f", "deps": ["b", "e"], "cpu_ms": 900, "output_bytes": 1}"#,
    ))
    .unwrap();
    let ground_truth = GroundTruth::new(&workload).unwrap();
    assert_eq!(ground_truth.list_scored().collect::<Vec<_>>(), [1, 2, 3]);
    assert_eq!(ground_truth.count_blocked(), 1);
    assert_eq!(ground_truth.get_change_start_ms(), 7.0);

    // All three operators, of capacity 2 each, must build b, c and d.
    let roster = FleetRoster::new(&workload.fleet, PolicyName::Default);
    let bound = compute_lower_bound(&workload, &ground_truth, &roster).p100;
    assert_eq!(bound.path_ms, (100.0 + 60.0) / 2.0);
    assert_eq!(bound.bound_ms, 3.0 * (100.0 + 40.0 + 60.0) / 6.0);
}

#[test]
fn a_forward_dependency_is_an_error_that_names_both_packages() {
    let error = load_workload(r#"{"name": "a", "deps": ["b"], "cpu_ms": 1, "output_bytes": 1}"#);
    assert!(format!("{:#}", error.unwrap_err()).contains(r#"package "a" depends on "b""#));
}

#[test]
fn links_are_scaled_and_omitting_them_changes_nothing_else() {
    let mut options = GenerateOptions::new(Shape::Deep, 0.03);
    let mut workload = generate_workload(&options).unwrap();
    // A tenth of the 25 machines with the fastest link serve a cache, and a fifth of those are faulty.
    let caches = workload
        .fleet
        .operators
        .iter_mut()
        .flat_map(|operator| &mut operator.machines)
        .filter(|machine| machine.serves_cache);
    let mut cache_count = 0;
    let mut faulty_count = 0;
    for machine in caches {
        assert_eq!(machine.upload_mbit_s, Some(200.0));
        machine.serves_cache = false;
        cache_count += 1;
        faulty_count +=
            usize::from(std::mem::take(&mut machine.cache_behaviour) != Default::default());
    }
    assert_eq!((cache_count, faulty_count), (3, 1));
    assert_eq!(workload.fleet.mirror_mbit_s.take(), Some(200.0));
    let links: Vec<_> = workload
        .fleet
        .operators
        .iter_mut()
        .flat_map(|operator| &mut operator.machines)
        .map(|machine| {
            machine
                .download_mbit_s
                .take()
                .zip(machine.upload_mbit_s.take())
        })
        .collect();
    for expected in [(10.0, 2.0), (60.0, 10.0), (200.0, 200.0)] {
        assert_eq!(
            links.iter().filter(|link| **link == Some(expected)).count(),
            25
        );
    }
    options.unlimited_links = true;
    assert!(workload == generate_workload(&options).unwrap());
}

#[test]
fn demand_follows_zipfs_law_and_a_tenth_of_the_invalidated_packages_are_renamed() {
    let workload = generate_workload(&GenerateOptions::new(Shape::Deep, 0.1)).unwrap();
    let mut demands: Vec<_> = workload
        .packages
        .iter()
        .map(|package| package.demand)
        .collect();
    demands.sort_by(|left, right| right.total_cmp(left));
    assert_eq!(
        [demands[0] / demands[9], demands[0] / demands[999]],
        [10.0, 1000.0]
    );

    let ground_truth = GroundTruth::new(&workload).unwrap();
    assert!(ground_truth.revisions[0].renamed_packages.is_empty());
    let renamed = &ground_truth.revisions[1].renamed_packages;
    assert!((350..450).contains(&renamed.len()), "{}", renamed.len());
    assert!(
        renamed
            .iter()
            .all(|&package| ground_truth.is_invalidated[package])
    );
}

#[test]
fn bound_counts_colluders_for_the_actions_that_they_do_not_forge() {
    let create_workload = |forge_probability| {
        let options = GenerateOptions {
            forge_probability,
            ..GenerateOptions::new(Shape::Flat, 0.25)
        };
        let mut workload = generate_workload(&options).unwrap();
        // Forging raises the bound only if the cheapest quorum, the largest operators, has a colluder.
        let operators = &mut workload.fleet.operators;
        let colluder = operators
            .iter()
            .find(|each| matches!(each.behaviour, Behaviour::Collude { .. }));
        let behaviour = colluder.unwrap().behaviour;
        let host = hearth_core::Platform::get_host();
        let largest = operators.iter_mut().max_by(|left, right| {
            left.compute_capacity(&host)
                .total_cmp(&right.compute_capacity(&host))
        });
        largest.unwrap().behaviour = behaviour;
        workload
    };
    let compute_work_ms = |workload: Workload| {
        let roster = FleetRoster::new(&workload.fleet, PolicyName::Default);
        let ground_truth = GroundTruth::new(&workload).unwrap();
        compute_lower_bound(&workload, &ground_truth, &roster)
            .p100
            .work_ms
    };
    let mut honest = create_workload(0.0);
    for operator in &mut honest.fleet.operators {
        operator.behaviour = Behaviour::Honest;
    }
    let [never_ms, sometimes_ms, always_ms] =
        [0.0, 0.25, 1.0].map(create_workload).map(compute_work_ms);
    assert_eq!(never_ms, compute_work_ms(honest));
    assert!(
        never_ms < sometimes_ms && sometimes_ms < 0.9 * always_ms,
        "{never_ms}, {sometimes_ms}, {always_ms}"
    );
}

#[test]
fn uniform_has_the_assumed_causes_and_embeds_a_twentieth_of_the_edges() {
    let mut options = GenerateOptions::new(Shape::Uniform, 0.5);
    let mut workload = generate_workload(&options).unwrap();
    for (cause, expected_share) in [
        (NondeterminismCause::Scheduling, 0.4),
        (NondeterminismCause::Processor, 0.3),
        (NondeterminismCause::Documentation, 0.1),
    ] {
        let packages = workload
            .packages
            .iter()
            .filter(|package| package.nondeterminism_cause == cause);
        assert!((packages.count() as f64 / 1_500.0 - expected_share).abs() < 0.04);
    }
    let edges = workload
        .packages
        .iter()
        .flat_map(|package| package.deps.iter().map(|name| package.embeds(name)));
    let embedded_count = edges.clone().filter(|&is_embedded| is_embedded).count();
    assert!((19..=20).contains(&(edges.count() / embedded_count)));

    options.irreducible = true;
    options.embed_all = true;
    for package in &mut workload.packages {
        package.nondeterminism_cause = NondeterminismCause::Irreducible;
        package.embedded_deps = None;
    }
    assert!(workload.packages == generate_workload(&options).unwrap().packages);
}

#[test]
fn a_build_dependency_invalidates_its_dependent_but_is_not_installed() {
    let packages = concat!(
        r#"{"name": "a", "deps": [], "cpu_ms": 1, "output_bytes": 1}"#,
        "\n",
        r#"{"name": "b", "deps": [], "cpu_ms": 1, "output_bytes": 1}"#,
        "\n",
        r#"{"name": "c", "deps": ["a"], "build_deps": ["b"], "embedded_deps": ["b"], "#,
        r#""cpu_ms": 1, "output_bytes": 1}"#,
    );
    let workload = load_workload(packages).unwrap();
    assert!(GroundTruth::new(&workload).unwrap().is_invalidated[2]);
    assert_eq!(workload.compute_build_graph(&[2]), [0, 1, 2]);
    assert_eq!(workload.compute_runtime_closure(&[2]), [0, 2]);
    let error = load_workload(&packages.replace("build_deps", "unknown")).unwrap_err();
    assert!(format!("{error:#}").contains(r#"lists "b", which is not a dependency"#));
}

#[test]
fn a_local_output_costs_only_the_installs_that_need_it() {
    use OutputBinding::{Accepted, Local, Unbound};
    let packages = [
        r#"{"name": "a", "deps": [], "cpu_ms": 1, "output_bytes": 1}"#,
        r#"{"name": "b", "deps": [], "build_deps": ["a"], "cpu_ms": 10, "output_bytes": 1}"#,
        r#"{"name": "c", "deps": [], "build_deps": ["a"], "cpu_ms": 100, "output_bytes": 1}"#,
        r#"{"name": "d", "deps": ["a", "c"], "cpu_ms": 1000, "output_bytes": 1}"#,
        r#"{"name": "e", "deps": [], "cpu_ms": 1, "output_bytes": 1}"#,
    ];
    let workload = load_workload(&packages.join("\n")).unwrap();
    let expected = Installability {
        installable_share: 0.2,
        installable_share_with_local_builds: 0.8,
        local_build_ms_p50: Some(101.0),
        local_build_ms_p99: Some(101.0),
        local_build_minutes_p50: Some(101.0 / 60_000.0),
        local_build_minutes_p99: Some(101.0 / 60_000.0),
    };
    assert_eq!(
        Installability::new(&workload, &[Local, Accepted, Local, Accepted, Unbound]),
        expected
    );
}
