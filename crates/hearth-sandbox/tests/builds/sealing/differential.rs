//! Seeded sequences of file calls, waits and directory listings have the same results as on the host.
//!
//! `HEARTH_SEED_COUNT` sets the number of seeds.

use std::process::Command;

use hearth_core::SandboxProfile;

use crate::Fixture;

const DEFAULT_SEED_COUNT: u32 = 4;

fn compare_with_host(flags: &[&str], first_seed: u32) {
    let mut fixture = Fixture::new(SandboxProfile::default());
    fixture.add_c_program("differential", include_str!("differential.c"), flags);
    let seed_count = std::env::var("HEARTH_SEED_COUNT")
        .map_or(DEFAULT_SEED_COUNT, |count| count.parse().unwrap());
    let differences = Vec::from_iter((first_seed..first_seed + seed_count).filter_map(|seed| {
        let directory = tempfile::tempdir_in(&fixture.directory).unwrap();
        let mut command = Command::new(fixture.directory.join("differential"));
        let output = command
            .arg(seed.to_string())
            .current_dir(&directory)
            .output()
            .unwrap();
        assert!(
            output.status.success(),
            "seed {seed} on the host: {output:?}"
        );
        let expected = String::from_utf8(output.stdout).unwrap();
        let actual = fixture.read_log(&format!("mkdir empty; cd empty; /src/differential {seed}"));
        let index = expected
            .lines()
            .zip(actual.lines())
            .take_while(|(expected, actual)| expected == actual)
            .count();
        (expected != actual).then(|| {
            let [expected, actual] = [&expected, &actual]
                .map(|log| Vec::from_iter(log.lines().skip(index.saturating_sub(1)).take(2)));
            format!("seed {seed}: expected {expected:?}, got {actual:?}")
        })
    }));
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

#[test]
fn dynamic_program_gets_the_results_of_the_host() {
    compare_with_host(&["-w"], 0);
}

#[test]
fn static_program_gets_the_results_of_the_host() {
    compare_with_host(&["-w", "-static"], 1_000_000);
}
