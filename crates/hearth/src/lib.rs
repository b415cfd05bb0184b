//! The `hearth` command line.
//!
//! Commands write data to stdout through [`context::Context`], and progress, warnings and errors to
//! stderr. They hold no logic that a library user would need.

mod admin;
mod client;
mod collection;
mod commands;
mod context;
mod exit;
mod format;
mod freshness;
mod governance;
mod inherited_signals;
mod inspection;
mod launch;
mod local_build;
mod logging;
mod network;
mod progress;
mod release_status;
mod replacement;
mod reporter;
mod reserved_threads;
mod sample;
mod selection;
mod shutdown;
mod trust_source;
mod watch;

use std::ffi::OsString;
use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::Parser;

use crate::commands::Command;
use crate::context::Context;

/// Builds packages on untrusted machines, and installs them only after verifying the evidence.
#[derive(Parser)]
#[command(name = "hearth", version, after_long_help = exit::EXIT_STATUS_HELP)]
struct Cli {
    #[command(flatten)]
    global: GlobalArguments,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Global options")]
struct GlobalArguments {
    /// Print the result, or the error, as JSON on stdout.
    #[arg(long, global = true)]
    json: bool,
    /// Print no progress on stderr.
    #[arg(long, short, global = true)]
    quiet: bool,
    /// Keep all client state in this directory instead of the XDG directories.
    #[arg(
        long,
        global = true,
        env = "HEARTH_HOME",
        hide_env_values = true,
        value_name = "DIRECTORY"
    )]
    home: Option<PathBuf>,
}

/// Returns the definition of every command and option, from which completions and the command
/// reference are generated.
pub fn describe_command_line() -> clap::Command {
    <Cli as clap::CommandFactory>::command()
}

/// Runs the command line `arguments`, whose first element is the program name.
pub fn run(arguments: impl IntoIterator<Item = impl Into<OsString> + Clone>) -> ExitCode {
    let mut arguments: Vec<OsString> = arguments.into_iter().map(Into::into).collect();
    // apt passes no arguments to a method.
    if matches!(&arguments[..], [program] if Path::new(program).ends_with("methods/hearth")) {
        arguments.extend(["debian", "apt-method"].map(OsString::from));
    }
    let mut command_line = describe_command_line();
    // A launcher's path alone selects its home, so no value of `$HEARTH_HOME` is an error.
    if arguments.get(1).is_some_and(|name| name == "launch") {
        command_line = command_line.mut_arg("home", |home| home.env(None));
    }
    let cli = command_line
        .try_get_matches_from_mut(&arguments)
        .and_then(|mut matches| clap::FromArgMatches::from_arg_matches_mut(&mut matches));
    let Cli { global, command } = match cli {
        Ok(cli) => cli,
        Err(error) => return exit::report_usage_error(&error, &arguments),
    };
    let log_queue = logging::initialize_logging(command.is_server());
    // The user's program would inherit the limit, and `select` fails above 1,024 descriptors.
    if !matches!(
        command,
        Command::Run(_) | Command::Launch(_) | Command::Shell(_)
    ) {
        hearth_io::fs::raise_open_file_limit();
    }
    let context = Context::new(global);
    let result = command.run(&context);
    let timeout_status = ExitCode::from(u8::from(result.is_err()));
    let report_result = move || match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => exit::report_error(&error, &context),
    };
    match log_queue {
        Some(queue) => queue.flush_and_report(timeout_status, report_result),
        None => report_result(),
    }
}

/// Whether stderr is a terminal and `$NO_COLOR` is unset or empty. Stdout never has color.
fn is_color_enabled() -> bool {
    std::io::stderr().is_terminal()
        && std::env::var_os("NO_COLOR").is_none_or(|value| value.is_empty())
}
