//! The `hearth-bench` command line.

use std::process::ExitCode;

use anyhow::Result;

/// Benchmarks for Hearth. Each prints a JSON report and fails if a promise is violated.
#[derive(Debug, clap::Parser)]
#[command(name = "hearth-bench", version)]
pub enum Command {
    /// Write a workload.
    Generate(crate::generate::GenerateCommand),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Generate(command) => command.run().map(|()| ExitCode::SUCCESS),
        }
    }
}
