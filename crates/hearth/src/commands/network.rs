use std::fmt::Write;
use std::path::{Path, PathBuf};

use hearth_core::{ChannelName, Charter, CharterChange, DrawPolicy, PublicKey};
use hearth_io::load_toml;

use super::proposal::save_proposal;
use crate::admin::{Founding, FoundingReport, NodeRequest, Proposal, find_charter_change};
use crate::context::Context;
use crate::exit::{ExitStatus, WithExitStatus};
use crate::format::{format_names, format_table};
use crate::governance::NetworkState;
use crate::network::NetworkArguments;

/// Found a network, or show and amend its charter.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Create(CreateArguments),
    /// Print the current charter as TOML, and its trust domains.
    Show(NetworkArguments),
    /// Print the keys that an outside cosigner must know: one for each majority of the replicas.
    VerifierKeys {
        /// The output of `hearth network show`, with planned replicas [default: the current charter].
        file: Option<PathBuf>,
        #[command(flatten)]
        network: NetworkArguments,
    },
    /// Write a proposal that amends the charter to match an edited copy.
    Propose {
        /// The output of `hearth network show`, with one section changed.
        file: PathBuf,
        /// The proposal file to write.
        #[arg(long, short, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        network: NetworkArguments,
    },
    /// Write a proposal that moves a channel to another trust domain.
    ///
    /// The channels of a domain share builds, and have the same publishers. The channel's next
    /// release builds everything that the domain lacks.
    ProposeDomain {
        /// The channel to move.
        channel: ChannelName,
        /// A channel with the same publishers, whose domain to join [default: a new domain].
        #[arg(long, value_name = "CHANNEL")]
        join: Option<ChannelName>,
        /// Has no effect. Existing scripts pass it.
        #[arg(long, hide = true)]
        clients_upgraded: bool,
        /// The proposal file to write.
        #[arg(long, short, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        network: NetworkArguments,
    },
}

/// Write a new network's trust file, its keys and one directory for each node.
///
/// A key that is not given is generated. For independent parties, have each run `hearth key
/// generate` and pass only the public key.
#[derive(clap::Args)]
struct CreateArguments {
    /// The network's name in checkpoints: a URL without a scheme, such as `example.org/hearth`.
    #[arg(long)]
    origin: String,
    /// Where to write the files.
    #[arg(long)]
    directory: PathBuf,
    /// A log replica; repeat it five times to survive two failures.
    #[arg(long = "log", value_name = "URL[=KEYS]", required = true)]
    replicas: Vec<NodeRequest>,
    /// A scheduler node; repeatable.
    #[arg(long = "scheduler", value_name = "URL[=KEY]", required = true)]
    schedulers: Vec<NodeRequest>,
    /// A mirror; repeatable.
    #[arg(long = "mirror", value_name = "URL", required = true)]
    mirror_urls: Vec<String>,
    /// A channel and one of its publishers; repeatable.
    #[arg(long = "channel", value_name = "NAME[=KEY]", default_values = ["stable", "staging"])]
    channels: Vec<NodeRequest>,
    /// A curator's public key; repeatable.
    #[arg(long = "curator", value_name = "KEY")]
    curators: Vec<PublicKey>,
    /// How many curators must sign a change [default: a majority].
    #[arg(long, value_name = "COUNT")]
    curator_threshold: Option<u32>,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    match arguments.command {
        Command::Create(arguments) => create_network(arguments, context),
        Command::Show(network) => {
            let network = context.block_on(NetworkState::fetch(&network, context))?;
            let mut report = serde_json::json!(network.charter);
            let domains = network.domains.group_channels();
            report["domains"] = serde_json::json!(domains);
            let mut text = toml::to_string_pretty(&network.charter)? + "\n";
            for (domain, channels) in domains {
                let _ = writeln!(text, "# Trust domain {domain}: {}", format_names(&channels));
            }
            context.print_report(&report, |_| text)
        }
        Command::VerifierKeys { file, network } => {
            let charter: Charter = match file {
                Some(file) => load_toml(&file)?,
                None => {
                    context
                        .block_on(NetworkState::fetch(&network, context))?
                        .charter
                }
            };
            charter
                .validate()
                .with_exit_status(ExitStatus::InvalidInput)?;
            let keys = hearth_log::list_majority_keys(&charter);
            let keys = Vec::from_iter(keys.iter().map(ToString::to_string));
            context.print_report(&keys, |keys| keys.join("\n") + "\n")
        }
        Command::Propose {
            file,
            output,
            network,
        } => {
            let edited: Charter = load_toml(&file)?;
            let network = context.block_on(NetworkState::fetch(&network, context))?;
            let change = find_charter_change(&network.charter, &edited)
                .with_exit_status(ExitStatus::InvalidInput)?;
            if let CharterChange::Services(services) = &change {
                network
                    .charter
                    .services
                    .check_successor(services)
                    .map_err(anyhow::Error::msg)
                    .with_exit_status(ExitStatus::InvalidInput)?;
            }
            propose_change(&network, change, &output, context)
        }
        Command::ProposeDomain {
            channel,
            join,
            output,
            network,
            ..
        } => {
            let network = context.block_on(NetworkState::fetch(&network, context))?;
            let change = CharterChange::Domain {
                channel,
                joins: join,
            };
            network
                .charter
                .apply_change(change.clone())
                .with_exit_status(ExitStatus::InvalidInput)?;
            propose_change(&network, change, &output, context)
        }
    }
}

fn propose_change(
    network: &NetworkState,
    change: CharterChange,
    output: &Path,
    context: &Context,
) -> anyhow::Result<()> {
    let mut domains = network.domains.clone();
    domains.apply_change(&change);
    for (domain, channels) in domains.group_channels() {
        for channel in channels {
            if let Some(previous) = network
                .domains
                .get_domain(channel)
                .filter(|each| *each != domain)
            {
                context.print_warning(format_args!(
                    "channel {channel} moves from trust domain {previous} to {domain}, and its next release builds everything that domain {domain} lacks"
                ));
            }
        }
    }
    let authority = network.charter.get_authority(&change);
    let proposal = Proposal::from_charter_change(network.id, &network.charter, change);
    save_proposal(&proposal, &authority, output, context)
}

fn create_network(arguments: CreateArguments, context: &Context) -> anyhow::Result<()> {
    let founding = Founding {
        origin: arguments.origin,
        curators: arguments.curators,
        curator_threshold: arguments.curator_threshold,
        channels: arguments.channels,
        replicas: arguments.replicas,
        schedulers: arguments.schedulers,
        mirror_urls: arguments.mirror_urls,
        target_policy: DrawPolicy::DEFAULT,
    };
    let report = founding
        .create_network(&arguments.directory)
        .with_exit_status(ExitStatus::InvalidInput)?;
    context.print_report(&report, format_founding_report)?;
    context.print_progress(
        "Copy each node's directory to its machine, add tls.crt and tls.key for an https URL, and \
         run `hearth node ROLE --config DIRECTORY/config.toml` there.",
    );
    Ok(())
}

fn format_founding_report(report: &FoundingReport) -> String {
    let create_row = |label: &str, path: &Path| [label.to_owned(), path.display().to_string()];
    let rows = [create_row("trust file", &report.trust_file)]
        .into_iter()
        .chain(
            report
                .key_files
                .iter()
                .map(|path| create_row("private key", path)),
        )
        .chain(
            report
                .node_directories
                .iter()
                .map(|(url, path)| create_row(url, path)),
        );
    format!("Network {}\n{}", report.network, format_table(rows))
}
