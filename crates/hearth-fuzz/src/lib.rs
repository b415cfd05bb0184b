//! Fuzz targets for every parser of untrusted bytes. `docs/fuzzing.md` says how to run them.
//!
//! A target panics if an invariant fails. `cargo test` runs each on its seeds, on truncations and
//! bit flips of them, and on every input in `findings/<target>/`.

mod evidence;
mod formats;
mod imports;

/// A function under test, with valid inputs for the fuzzer to start from.
pub struct Target {
    pub name: &'static str,
    pub check_input: fn(&[u8]),
    pub create_seeds: fn() -> Vec<Vec<u8>>,
}

macro_rules! define_target {
    ($name:literal, $check_input:path, $create_seeds:path) => {
        Target {
            name: $name,
            check_input: $check_input,
            create_seeds: $create_seeds,
        }
    };
}

pub const TARGETS: [Target; 14] = [
    define_target!("entry", formats::check_entry, formats::create_entry_seeds),
    define_target!("nar", formats::check_nar, formats::create_nar_seeds),
    define_target!("frames", formats::check_frames, formats::create_frame_seeds),
    define_target!("tiles", formats::check_tiles, formats::create_tile_seeds),
    define_target!("proofs", formats::check_proofs, formats::create_proof_seeds),
    define_target!(
        "checkpoint",
        formats::check_checkpoint,
        formats::create_checkpoint_seeds
    ),
    define_target!(
        "policy",
        formats::check_policy,
        formats::create_policy_seeds
    ),
    define_target!(
        "admission",
        evidence::check_admission,
        evidence::create_admission_seeds
    ),
    define_target!(
        "bundle",
        evidence::check_bundle,
        evidence::create_bundle_seeds
    ),
    define_target!(
        "signed-log",
        evidence::check_signed_log,
        evidence::create_signed_log_seeds
    ),
    define_target!(
        "mirror-files",
        evidence::check_mirror_files,
        evidence::create_mirror_file_seeds
    ),
    define_target!("lock", imports::check_lock, imports::create_lock_seeds),
    define_target!("tar", imports::check_tar, imports::create_tar_seeds),
    define_target!("wheel", imports::check_wheel, imports::create_wheel_seeds),
];

pub fn find_target(name: &str) -> Option<&'static Target> {
    TARGETS.iter().find(|target| target.name == name)
}
