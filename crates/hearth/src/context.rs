//! What every command receives: output streams, state directories and a runtime.

use std::fmt::Display;
use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Context as _;
use hearth_client::Directories;
use hearth_io::WithHint;
use hearth_io::hint::escape_control_characters;
use serde::Serialize;

use crate::GlobalArguments;
use crate::progress::ProgressBar;

/// A command's workers only move bytes. More of them wake each other and preempt the unpacking.
const CORES_PER_WORKER: usize = 4;
const MIN_WORKER_COUNT: usize = 2;
const MAX_WORKER_COUNT: usize = 8;

fn create_runtime() -> anyhow::Result<tokio::runtime::Runtime> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads((core_count / CORES_PER_WORKER).clamp(MIN_WORKER_COUNT, MAX_WORKER_COUNT))
        .enable_all()
        .build()
        .context("cannot start the async runtime")
}

/// The global options. Everything printed through it is escaped for terminals.
pub(crate) struct Context {
    global: GlobalArguments,
    has_printed_report: AtomicBool,
}

impl Context {
    pub(crate) fn new(global: GlobalArguments) -> Self {
        Self {
            global,
            has_printed_report: AtomicBool::new(false),
        }
    }

    pub(crate) fn has_printed_report(&self) -> bool {
        self.has_printed_report.load(Ordering::Relaxed)
    }

    pub(crate) fn is_json(&self) -> bool {
        self.global.json
    }

    pub(crate) fn get_home(&self) -> Option<&std::path::Path> {
        self.global.home.as_deref()
    }

    /// Returns the directories under `--home`, or else the XDG directories.
    pub(crate) fn get_directories(&self) -> anyhow::Result<Directories> {
        match &self.global.home {
            Some(home) => Ok(Directories::under(&std::path::absolute(home)?)),
            None => Directories::from_environment()
                .context("cannot find the home directory")
                .with_hint("set $HOME, or pass --home DIRECTORY"),
        }
    }

    /// Runs a command's `future` on a new runtime. No runtime thread exists before this call.
    pub(crate) fn block_on<T>(
        &self,
        future: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let runtime = create_runtime()?;
        let result = runtime.block_on(future);
        // Dropping the runtime would wait for every abandoned name lookup.
        runtime.shutdown_timeout(std::time::Duration::from_secs(1));
        result
    }

    /// Prints a command's result on stdout: `report` under `--json`, or else `format_text(report)`.
    pub(crate) fn print_report<T: Serialize + ?Sized>(
        &self,
        report: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> anyhow::Result<()> {
        self.has_printed_report.store(true, Ordering::Relaxed);
        let text = if self.is_json() {
            escape_json(&serde_json::to_string_pretty(report)?)
        } else {
            escape_control_characters(&format_text(report))
        };
        if !text.is_empty() {
            writeln!(std::io::stdout().lock(), "{}", text.trim_end_matches('\n'))?;
        }
        Ok(())
    }

    /// Prints a result that is JSON with or without `--json`.
    pub(crate) fn print_json(&self, value: &serde_json::Value) -> anyhow::Result<()> {
        self.print_report(value, |value| escape_json(&format!("{value:#}")))
    }

    /// Prints a line on stderr, unless `--quiet` is set.
    pub(crate) fn print_progress(&self, message: impl Display) {
        if !self.global.quiet {
            print_on_stderr(&message.to_string());
        }
    }

    pub(crate) fn create_progress_bar(&self) -> ProgressBar {
        ProgressBar::new(self.global.quiet)
    }

    /// Prints a line on stderr, even if `--quiet` is set.
    pub(crate) fn print_warning(&self, message: impl Display) {
        print_labeled("warning", YELLOW, message);
    }
}

pub(crate) const RED: u8 = 31;
pub(crate) const YELLOW: u8 = 33;
pub(crate) const CYAN: u8 = 36;

/// Prints `label: message` on stderr, with the label in the ANSI color `color_code` if enabled.
pub(crate) fn print_labeled(label: &str, color_code: u8, message: impl Display) {
    let _ = if crate::is_color_enabled() {
        write!(std::io::stderr(), "\x1b[1;{color_code}m{label}\x1b[0m: ")
    } else {
        write!(std::io::stderr(), "{label}: ")
    };
    print_on_stderr(&message.to_string());
}

/// Ignores write errors, which would make `eprintln!` panic.
pub(crate) fn print_on_stderr(text: &str) {
    let _ = writeln!(std::io::stderr(), "{}", escape_control_characters(text));
}

/// Escapes the non-ASCII characters of `json`, among which are C1 controls and bidirectional
/// overrides. They occur only inside strings, so the value is unchanged.
pub(crate) fn escape_json(json: &str) -> String {
    let mut escaped = String::with_capacity(json.len());
    for character in json.chars() {
        if character < '\x7f' {
            escaped.push(character);
        } else {
            for unit in character.encode_utf16(&mut [0; 2]) {
                escaped.push_str(&format!("\\u{unit:04x}"));
            }
        }
    }
    escaped
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escaped_json_keeps_its_value() {
        let text = "caf\u{e9} \u{9b}31m \u{202e} \u{1f600} \x7f";
        let escaped = escape_json(&serde_json::to_string(text).unwrap());
        assert!(escaped.bytes().all(|byte| (b' '..=b'~').contains(&byte)));
        assert_eq!(serde_json::from_str::<String>(&escaped).unwrap(), text);
    }
}
