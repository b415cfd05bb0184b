//! The `hearth-bench` command line.

use std::ffi::OsString;
use std::io::IsTerminal;
use std::process::ExitCode;

use anyhow::Result;
use tracing_subscriber::EnvFilter;

/// Benchmarks for Hearth. Each prints a JSON report and fails if a promise is violated.
#[derive(Debug, clap::Parser)]
#[command(name = "hearth-bench", version)]
pub enum Command {
    /// Write a workload.
    Generate(crate::generate::GenerateCommand),
    /// Run a workload on the planner and the dispatchers in virtual time.
    Simulate(crate::simulate::SimulateCommand),
    /// Simulate small random networks with faults, and demand a verdict for every action.
    Liveness(crate::simulate::liveness::LivenessCommand),
    /// Run a workload on real node processes.
    Run(Box<crate::run::RunCommand>),
    /// Run some of the builders of a `run` command.
    Host(crate::host::HostCommand),
    /// Run one node of a `run` or `faults` command that is on another machine.
    Node(crate::remote::NodeCommand),
    Log(crate::log::LogCommand),
    /// Time cold installs of a closure by the real client.
    Install(crate::install::InstallCommand),
    /// Run load with random faults, and check the history against the five promises.
    Faults(crate::faults::FaultsCommand),
    /// Time small releases during each single cut link and lost node.
    SingleFaults(crate::progress::SingleFaultsCommand),
    /// Time a rebuild and small releases beside watchers and floods of queries.
    Overload(crate::progress::OverloadCommand),
    /// Offer one kind of load above the capacity of its servers, and measure throughput and recovery.
    Saturation(crate::saturation::SaturationCommand),
    /// Publish thousands of releases, and measure what grows with history.
    Age(crate::age::AgeCommand),
    /// Run many cold installs a second.
    Crowd(crate::crowd::CrowdCommand),
    /// Fetch every blob of a mirror once, without evidence.
    Fetch(crate::fetch::FetchCommand),
    /// Measure the deltas between versions of packages.
    Upgrade(crate::upgrade::UpgradeCommand),
    /// Compare one core of a mirror with one core of nginx.
    Serve(crate::serve::ServeCommand),
    /// Serve a finished mirror directory, without a log.
    Mirror(crate::static_mirror::MirrorCommand),
    /// Run the `hearth` command line of the same build.
    #[command(disable_help_flag = true)]
    Hearth {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<OsString>,
    },
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        if !matches!(self, Self::Hearth { .. } | Self::Node(_)) {
            initialize_process();
        }
        match self {
            Self::Generate(command) => command.run().map(|()| ExitCode::SUCCESS),
            Self::Run(command) => command.run(),
            Self::Host(command) => command.run().map(|()| ExitCode::SUCCESS),
            Self::Node(command) => command.run(),
            Self::Log(command) => command.run(),
            Self::Install(command) => command.run(),
            Self::Faults(command) => command.run(),
            Self::SingleFaults(command) => command.run(),
            Self::Overload(command) => command.run(),
            Self::Saturation(command) => command.run(),
            Self::Age(command) => command.run(),
            Self::Crowd(command) => command.run(),
            Self::Fetch(command) => command.run(),
            Self::Upgrade(command) => command.run(),
            Self::Serve(command) => command.run(),
            Self::Mirror(command) => command.run().map(|()| ExitCode::SUCCESS),
            Self::Hearth { arguments } => {
                Ok(hearth::run(["hearth".into()].into_iter().chain(arguments)))
            }
            Self::Liveness(command) => command.run(),
            Self::Simulate(command) => command.run(),
        }
    }
}

/// Logs progress to stderr, unless `$HEARTH_BENCH_LOG` sets another filter.
fn initialize_process() {
    let filter = EnvFilter::try_from_env("HEARTH_BENCH_LOG")
        .unwrap_or_else(|_| EnvFilter::new("hearth_bench=info"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        .with_target(false)
        .init();
    hearth_io::fs::raise_open_file_limit();
}
