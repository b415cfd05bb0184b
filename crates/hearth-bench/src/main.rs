use std::process::ExitCode;

use clap::Parser;

fn main() -> anyhow::Result<ExitCode> {
    hearth_bench::cli::Command::parse().run()
}
