//! Exit statuses, and the functions that print a command's error.

use std::ffi::OsString;
use std::fmt;
use std::io::Write;
use std::process::ExitCode;

use hearth_io::hint::add_hint;
use hearth_io::{Diagnostic, get_hint};
use serde::Serialize;

use crate::context::{CYAN, Context, RED, print_labeled};

pub(crate) const EXIT_STATUS_HELP: &str = "\
Exit status:
  0  success
  1  unexpected failure, such as an I/O error
  2  invalid arguments or input files
  3  refused: a result failed verification or does not meet the policy
  4  unavailable: no node gave a usable answer; a retry may succeed
  5  the log showed two inconsistent histories";

/// Why a command failed. [`EXIT_STATUS_HELP`] describes each value.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ExitStatus {
    Failure = 1,
    InvalidInput = 2,
    Refused = 3,
    Unavailable = 4,
    InconsistentLog = 5,
    /// As in a shell, for the commands that execute a user's program.
    CannotExecute = 126,
    ProgramNotFound = 127,
}

/// Displays exactly as the wrapped error.
#[derive(Debug)]
struct ClassifiedError {
    status: ExitStatus,
    error: anyhow::Error,
}

impl fmt::Display for ClassifiedError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.error)
    }
}

impl std::error::Error for ClassifiedError {
    fn source(&self) -> Option<&(dyn std::error::Error + 'static)> {
        self.error.source()
    }
}

impl ExitStatus {
    /// Makes `error` exit with this status. Add any hint before this call.
    pub(crate) fn wrap_error(self, error: impl Into<anyhow::Error>) -> anyhow::Error {
        ClassifiedError {
            status: self,
            error: error.into(),
        }
        .into()
    }

    pub(crate) fn wrap_with_hint(
        self,
        error: impl Into<anyhow::Error>,
        hint: impl Into<String>,
    ) -> anyhow::Error {
        self.wrap_error(add_hint(error, hint))
    }
}

/// [`ExitStatus::wrap_error`] for results. Without it a [`Diagnostic`] exits with
/// [`ExitStatus::InvalidInput`] and any other error with [`ExitStatus::Failure`].
pub(crate) trait WithExitStatus<T> {
    fn with_exit_status(self, status: ExitStatus) -> anyhow::Result<T>;
}

impl<T, E: Into<anyhow::Error>> WithExitStatus<T> for Result<T, E> {
    fn with_exit_status(self, status: ExitStatus) -> anyhow::Result<T> {
        self.map_err(|error| status.wrap_error(error))
    }
}

pub(crate) fn get_exit_status(error: &anyhow::Error) -> ExitStatus {
    match error.downcast_ref::<ClassifiedError>() {
        Some(classified) => classified.status,
        None if error.chain().any(|cause| cause.is::<Diagnostic>()) => ExitStatus::InvalidInput,
        None => ExitStatus::Failure,
    }
}

fn find_hint(error: &anyhow::Error) -> Option<&str> {
    get_hint(error).or_else(|| get_hint(&error.downcast_ref::<ClassifiedError>()?.error))
}

/// Returns an error with `message`, and with the exit status and the hint of `error`.
pub(crate) fn replace_message(error: &anyhow::Error, message: String) -> anyhow::Error {
    let status = get_exit_status(error);
    let message = anyhow::Error::msg(message);
    match find_hint(error) {
        Some(hint) => status.wrap_with_hint(message, hint),
        None => status.wrap_error(message),
    }
}

/// Prints `error` on stderr, and on stdout too under `--json`.
pub(crate) fn report_error(error: &anyhow::Error, context: &Context) -> ExitCode {
    // The reader of stdout has all that it asked for, as in `hearth list | head`.
    let io_error = error
        .chain()
        .next()
        .and_then(|cause| cause.downcast_ref::<std::io::Error>());
    if io_error.is_some_and(|error| error.kind() == std::io::ErrorKind::BrokenPipe) {
        return ExitCode::from(128 + 13);
    }
    let status = get_exit_status(error);
    let message = format!("{error:#}");
    let hint = find_hint(error);
    print_labeled("error", RED, &message);
    if let Some(hint) = hint {
        print_labeled("hint", CYAN, hint);
    }
    if context.is_json() && !context.has_printed_report() {
        let report = create_error_report(status, &message, hint);
        let _ = context.print_report(&report, |_| String::new());
    }
    ExitCode::from(status as u8)
}

/// Prints the parser's `error` for the command line `arguments`, or the help that they request.
pub(crate) fn report_usage_error(error: &clap::Error, arguments: &[OsString]) -> ExitCode {
    // A closed pipe leaves nowhere to report the failure.
    let _ = error.print();
    let mut options = arguments.iter().take_while(|argument| *argument != "--");
    if error.use_stderr() && options.any(|argument| argument == "--json") {
        let text = error.to_string();
        let text = text.strip_prefix("error: ").unwrap_or(&text).trim_end();
        let (message, hint) = text.split_once("\n\n").unzip();
        let report = create_error_report(ExitStatus::InvalidInput, message.unwrap_or(text), hint);
        let _ = writeln!(std::io::stdout(), "{report:#}");
    }
    ExitCode::from(error.exit_code() as u8)
}

fn create_error_report(status: ExitStatus, message: &str, hint: Option<&str>) -> serde_json::Value {
    serde_json::json!({"error": {"kind": status, "message": message, "hint": hint}})
}
