//! What `build`, `review` and `challenge` share: running actions on this machine with their logs shown.

mod accepted;
mod graph;

use std::io::Write;
use std::path::Path;
use std::sync::Mutex;

use hearth_core::{Outputs, Platform, Recipe};
use hearth_executor::{LocalOutcome, LocalStore, Options, Plan};
use hearth_io::CancellationToken;
use hearth_io::hint::escape_control_characters;
use hearth_sandbox::{Console, Limits};

pub(crate) use self::graph::{BuildError, GraphArguments, GraphBuild};
use crate::context::{Context, print_on_stderr};
use crate::exit::ExitStatus;

/// How much of a failed build's log is shown without `--verbose`.
const FAILURE_LOG_LINES: usize = 40;
/// A longer line of a streamed log is printed in pieces.
const MAX_LOG_LINE_BYTES: usize = 64 << 10;

#[derive(clap::Args)]
pub(crate) struct SandboxArguments {
    /// Print each build's log as it runs.
    #[arg(long, short)]
    verbose: bool,
    /// A TOML file with the keys of a builder's `limits` table, such as `memory_bytes`.
    #[arg(long, value_name = "FILE")]
    limits_file: Option<std::path::PathBuf>,
}

#[derive(Default)]
pub(crate) struct RunOptions<'a> {
    cancel: CancellationToken,
    /// Where to keep the files of a failed build.
    failure_directory: Option<&'a Path>,
    /// Precedes each line of a streamed log.
    line_prefix: String,
}

pub(crate) fn open_local_store(context: &Context) -> anyhow::Result<LocalStore> {
    Ok(LocalStore::open(
        &context.get_directories()?.cache.join("builds"),
    )?)
}

pub(crate) fn check_platform(recipe: &Recipe) -> anyhow::Result<()> {
    let name = &recipe.name;
    let platform = &recipe.platform;
    let host = Platform::get_host();
    if *platform != host {
        let error = anyhow::anyhow!("{name} is for {platform}, and this machine is {host}");
        return Err(ExitStatus::InvalidInput.wrap_error(error));
    }
    Ok(())
}

impl SandboxArguments {
    /// Without a limits file, the default limits are raised to what `plan` needs.
    pub(crate) fn run_with_console(
        &self,
        store: &LocalStore,
        plan: &Plan,
        console: Console<'_>,
        options: &RunOptions<'_>,
    ) -> anyhow::Result<LocalOutcome> {
        let defaults = Limits::default();
        let needs = plan.get_needs();
        let limits = &match &self.limits_file {
            Some(path) => hearth_io::load_toml(path)?,
            None => Limits {
                memory_bytes: defaults.memory_bytes.max(needs.memory_bytes),
                disk_bytes: defaults.disk_bytes.max(needs.disk_bytes),
                ..defaults
            },
        };
        store.run_plan(
            plan,
            Options {
                limits,
                cancel: &options.cancel,
                console,
            },
            options.failure_directory,
        )
    }

    /// Returns the outputs of `plan`. If the build fails, prints its log and returns `None`.
    pub(crate) fn run_plan(
        &self,
        store: &LocalStore,
        plan: &Plan,
        options: &RunOptions<'_>,
    ) -> anyhow::Result<Option<Outputs>> {
        let partial_line = Mutex::new(Vec::new());
        let print_lines = |bytes: &[u8]| {
            let mut pending = partial_line.lock().expect("only one thread reads the log");
            pending.extend(bytes);
            let is_flushed = bytes.is_empty() || pending.len() > MAX_LOG_LINE_BYTES;
            let line_end = pending
                .iter()
                .rposition(|byte| *byte == b'\n')
                .map_or(0, |index| index + 1);
            let length = if is_flushed { pending.len() } else { line_end };
            let text = escape_control_characters(&String::from_utf8_lossy(
                pending.drain(..length).as_slice(),
            ));
            let text: String = text
                .split_inclusive('\n')
                .flat_map(|line| [&options.line_prefix, line])
                .collect();
            let _ = std::io::stderr().write_all(text.as_bytes());
        };
        let console = if self.verbose {
            Console::Stream(&print_lines)
        } else {
            Console::Capture
        };
        let outcome = self.run_with_console(store, plan, console, options);
        print_lines(&[]);
        match outcome? {
            LocalOutcome::Success(outputs) => Ok(Some(outputs)),
            LocalOutcome::Failure { log } => {
                let log = String::from_utf8_lossy(&log);
                let lines: Vec<_> = log.lines().collect();
                // The last line, with the exit code, is not part of the stream.
                let line_count = if self.verbose { 1 } else { FAILURE_LOG_LINES };
                print_on_stderr(&lines[lines.len().saturating_sub(line_count)..].join("\n"));
                if let Some(directory) = options.failure_directory {
                    print_on_stderr(&format!(
                        "Kept the build's files in {}",
                        directory.display()
                    ));
                }
                Ok(None)
            }
        }
    }
}
