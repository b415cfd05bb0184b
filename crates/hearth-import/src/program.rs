//! Runs the package managers and the embedded scripts.

use std::process::{ExitStatus, Stdio};

use anyhow::{Context, bail};
use hearth_io::{WithHint, redact_credentials};
use tokio::process::Command;

/// The number of final lines of stderr that an error shows.
const MAX_ERROR_LINE_COUNT: usize = 12;

#[derive(Debug, thiserror::Error)]
#[error("{program} failed with {status}: {message}")]
pub(crate) struct ProgramFailure {
    program: String,
    pub status: ExitStatus,
    message: String,
}

/// Returns the stdout of `command`, or an error with the end of its stderr.
pub(crate) async fn run_program(command: &mut Command) -> anyhow::Result<String> {
    let program = command.as_std().get_program().display().to_string();
    let output = command
        .stdin(Stdio::null())
        .kill_on_drop(true)
        .output()
        .await
        .with_context(|| format!("cannot run {program}"))
        .with_hint(format!("install {program}, and add it to PATH"))?;
    if !output.status.success() {
        let stderr = String::from_utf8_lossy(&output.stderr);
        let lines = Vec::from_iter(stderr.trim().lines());
        let message = lines[lines.len().saturating_sub(MAX_ERROR_LINE_COUNT)..].join("\n");
        bail!(ProgramFailure {
            program,
            status: output.status,
            message: redact_credentials(&message).to_string()
        });
    }
    String::from_utf8(output.stdout).with_context(|| format!("{program} printed invalid UTF-8"))
}
