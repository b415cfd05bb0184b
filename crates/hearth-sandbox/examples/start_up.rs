//! Measures the time until a script's first output, and until its sandbox is gone.
//!
//! Usage: `cargo run --release -p hearth-sandbox --example start_up -- TOOLCHAIN_DIRECTORY`

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use hearth_core::SandboxProfile;
use hearth_sandbox::{Build, Console, Input, Limits, Outcome, run_build};
use tokio_util::sync::CancellationToken;

const RUN_COUNT: usize = 41;

fn main() -> Result<(), Box<dyn Error>> {
    let toolchain = std::env::args_os()
        .nth(1)
        .ok_or("expected a toolchain directory")?;
    let directory = tempfile::tempdir()?;
    let create_input = |name, path| Input {
        name,
        trees: vec![path],
        is_layered: false,
        distance: 0,
        runtime_tree_count: 0,
    };
    let mut inputs = vec![create_input("toolchain".into(), toolchain.into())];
    for input_count in [1, 300, 1500] {
        for index in inputs.len()..input_count {
            let name = format!("input-{index}");
            let path = directory.path().join(&name);
            for subdirectory in ["bin", "include", "lib"] {
                std::fs::create_dir_all(path.join(subdirectory))?;
            }
            inputs.push(create_input(name, path));
        }
        for profile in [SandboxProfile::ISOLATED, SandboxProfile::default()] {
            let mut start_durations = Vec::new();
            let mut total_durations = Vec::new();
            for _ in 0..RUN_COUNT {
                let scratch_directory = tempfile::tempdir_in(directory.path())?;
                let started = Instant::now();
                let first_output = OnceLock::new();
                let record_output = |_: &[u8]| {
                    first_output.get_or_init(|| started.elapsed());
                };
                let outcome = run_build(&Build {
                    target: hearth_sandbox::Target::Package("empty"),
                    outputs: &BTreeMap::new(),
                    script: "echo",
                    environment: &BTreeMap::new(),
                    root: "toolchain",
                    profile: &profile,
                    format: hearth_core::Format::LATEST,
                    inputs: &inputs,
                    sources: &[],
                    scratch_directory: scratch_directory.path(),
                    limits: &Limits::default(),
                    cancel: &CancellationToken::new(),
                    console: Console::Stream(&record_output),
                })?;
                total_durations.push(started.elapsed());
                start_durations.extend(first_output.get());
                if let Outcome::Failure { log, .. } = outcome {
                    return Err(String::from_utf8_lossy(&log).into());
                }
            }
            let start = format_durations(start_durations);
            let total = format_durations(total_durations);
            println!(
                "{input_count:4} inputs, {:8}: start {start}; total {total}",
                profile.get_name()
            );
        }
    }
    Ok(())
}

fn format_durations(mut durations: Vec<Duration>) -> String {
    durations.sort();
    format!(
        "median {:.1?}, maximum {:.1?}",
        durations[RUN_COUNT / 2],
        durations[RUN_COUNT - 1]
    )
}
