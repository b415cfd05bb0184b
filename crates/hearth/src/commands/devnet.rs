use std::path::{Path, PathBuf};

use hearth_devnet::{Devnet, DevnetOptions, Manifest, NodeEntry};
use serde_json::json;

use crate::context::Context;
use crate::exit::{ExitStatus, WithExitStatus};
use crate::format::format_table;
use crate::sample::{build_sample_collection, write_sample_collection};

/// Run a whole network on this machine, for development and tests.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Holds the network's keys, trust file, nodes and devnet.json.
    #[arg(long, global = true, default_value = "hearth-devnet")]
    directory: PathBuf,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start every node on loopback, build the sample collection on `stable`, and return.
    Up {
        /// The number of operators, each with one builder process.
        #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(3..=400))]
        operators: u16,
        /// The number of build slots of each builder.
        #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=1024))]
        slots: u32,
        /// The number of scheduler nodes.
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=16))]
        schedulers: u16,
    },
    /// List the nodes. The exit status is 4 if one is not running.
    Status,
    /// Stop every node and delete the network's files.
    Down,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let directory = arguments.directory;
    let read_manifest = || Manifest::read(&directory).with_exit_status(ExitStatus::InvalidInput);
    match arguments.command {
        Command::Up {
            operators,
            slots,
            schedulers,
        } => {
            let options = DevnetOptions {
                operator_count: operators.into(),
                slot_count: slots,
                scheduler_count: schedulers.into(),
                is_detached: true,
                ..DevnetOptions::new(&directory, std::env::current_exe()?)
            };
            let manifest = context.block_on(start_network(options, context))?;
            print_status(&manifest, context)?;
            context.print_progress(format_args!(
                "Try: hearth init --trust-file {} --channel stable && hearth install hello",
                manifest.trust_file.display()
            ));
            Ok(())
        }
        Command::Status => print_status(&read_manifest()?, context),
        Command::Down => {
            let manifest = read_manifest()?;
            manifest.destroy(&directory)?;
            let node_count = manifest.nodes.len();
            context.print_report(&json!({"node_count": node_count}), |_| {
                format!("Stopped {node_count} nodes")
            })
        }
    }
}

/// Leaves no process or file behind if it fails or is interrupted.
async fn start_network(options: DevnetOptions, context: &Context) -> anyhow::Result<Manifest> {
    let mut devnet = Devnet::create(options).with_exit_status(ExitStatus::InvalidInput)?;
    let start = async {
        devnet.start().await?;
        let collection: &Path = &devnet.directory.join("collection");
        write_sample_collection(collection)?;
        build_sample_collection(&devnet, collection, context).await
    };
    let result = tokio::select! {
        result = start => result,
        _ = tokio::signal::ctrl_c() => Err(anyhow::anyhow!("interrupted")),
    };
    let manifest = devnet.write_manifest()?;
    if result.is_err() {
        manifest.destroy(&devnet.directory)?;
    }
    result.map(|()| manifest)
}

fn print_status(manifest: &Manifest, context: &Context) -> anyhow::Result<()> {
    let states: Vec<_> = manifest.nodes.iter().map(NodeEntry::is_running).collect();
    let mut report = serde_json::to_value(manifest)?;
    let mut rows = vec![["ROLE", "STATE", "PID", "URL"].map(str::to_owned)];
    for (index, (node, &is_running)) in manifest.nodes.iter().zip(&states).enumerate() {
        report["nodes"][index]["is_running"] = is_running.into();
        rows.push([
            node.role.as_str().to_owned(),
            if is_running { "running" } else { "stopped" }.to_owned(),
            node.pid.map(|pid| pid.to_string()).unwrap_or_default(),
            node.url.clone().unwrap_or_default(),
        ]);
    }
    context.print_report(&report, |_| format_table(rows))?;
    match states.iter().filter(|is_running| !**is_running).count() {
        0 => Ok(()),
        count => {
            Err(ExitStatus::Unavailable
                .wrap_error(anyhow::anyhow!("{count} nodes are not running")))
        }
    }
}
