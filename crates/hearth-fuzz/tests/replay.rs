//! Runs every fuzz target without a fuzzer.

use std::path::Path;

use hearth_fuzz::TARGETS;

/// The number of positions in each seed that are truncated at, and flipped.
const POSITION_COUNT: usize = 40;

#[test]
fn seeds_their_mutations_and_findings_keep_every_invariant() {
    for target in &TARGETS {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("findings")
            .join(target.name);
        for entry in std::fs::read_dir(directory).into_iter().flatten() {
            (target.check_input)(&std::fs::read(entry.unwrap().path()).unwrap());
        }
        let seeds = (target.create_seeds)();
        assert!(!seeds.is_empty(), "{} has no seed", target.name);
        for mut seed in seeds {
            (target.check_input)(&seed);
            for index in (0..seed.len()).step_by(seed.len().div_ceil(POSITION_COUNT)) {
                (target.check_input)(&seed[..index]);
                seed[index] ^= 1 << (index % 8);
                (target.check_input)(&seed);
                seed[index] ^= 1 << (index % 8);
            }
        }
    }
}
