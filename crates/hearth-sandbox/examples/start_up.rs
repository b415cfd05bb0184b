//! Measures the time to start a sandbox, run an empty script and end it.
//!
//! Usage: `cargo run --release -p hearth-sandbox --example start_up -- TOOLCHAIN_DIRECTORY`

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Instant;

use hearth_core::SandboxProfile;
use hearth_sandbox::{Build, Console, Limits, Mount, Outcome, run_build};
use tokio_util::sync::CancellationToken;

const RUN_COUNT: usize = 41;

fn main() -> Result<(), Box<dyn Error>> {
    let toolchain = std::env::args_os()
        .nth(1)
        .ok_or("expected a toolchain directory")?;
    let directory = tempfile::tempdir()?;
    let mut inputs = vec![Mount {
        name: "toolchain".into(),
        path: toolchain.into(),
    }];
    for input_count in [1, 300, 1500] {
        for index in inputs.len()..input_count {
            let name = format!("input-{index}");
            let path = directory.path().join(&name);
            for subdirectory in ["bin", "include", "lib"] {
                std::fs::create_dir_all(path.join(subdirectory))?;
            }
            inputs.push(Mount { name, path });
        }
        for profile in [SandboxProfile::ISOLATED, SandboxProfile::default()] {
            let mut durations = Vec::new();
            for _ in 0..RUN_COUNT {
                let scratch_directory = tempfile::tempdir_in(directory.path())?;
                let started = Instant::now();
                let outcome = run_build(&Build {
                    name: "empty",
                    script: "",
                    environment: &BTreeMap::new(),
                    root: "toolchain",
                    profile: &profile,
                    inputs: &inputs,
                    sources: &[],
                    scratch_directory: scratch_directory.path(),
                    limits: &Limits::default(),
                    cancel: &CancellationToken::new(),
                    console: Console::Capture,
                })?;
                durations.push(started.elapsed());
                if let Outcome::Failure { log, .. } = outcome {
                    return Err(String::from_utf8_lossy(&log).into());
                }
            }
            durations.sort();
            let (name, median, maximum) = (
                profile.get_name(),
                durations[RUN_COUNT / 2],
                durations[RUN_COUNT - 1],
            );
            println!(
                "{input_count:4} inputs, {name:8}: median {median:.1?}, maximum {maximum:.1?}"
            );
        }
    }
    Ok(())
}
