use std::path::PathBuf;

use hearth_client::{Client, Directories, Settings};
use hearth_core::{ChannelName, NetworkId};
use hearth_verify::Policy;
use serde::Serialize;

use crate::client::convert_client_error;
use crate::context::Context;
use crate::network::require_channel;
use crate::selection::SourceArguments;
use crate::trust_source::load_genesis;

/// The channel that a client follows by default, if the network has it.
const DEFAULT_CHANNEL: &str = "stable";

/// Trust a network, and choose a channel, a policy and sources.
///
/// It connects only to download a trust file. Running it again changes only the settings that it names.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The network's trust file, or its `URL#NETWORK_ID`. Get it from a source that you trust: it decides what is installed.
    #[arg(long, value_name = "FILE")]
    trust_file: PathBuf,
    /// The channel to install from [default: `stable`, or the network's only channel].
    #[arg(long)]
    channel: Option<ChannelName>,
    /// `default`, `three` or a policy file [default: `default`].
    #[arg(long)]
    policy: Option<String>,
    #[command(flatten)]
    sources: SourceArguments,
    /// Start from the default settings, and replace the trust file even if it is another network's.
    #[arg(long)]
    force: bool,
}

#[derive(Serialize)]
struct Report {
    network: NetworkId,
    origin: String,
    settings: Settings,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    initialize_client(arguments, &context.get_directories()?, context).map(drop)
}

/// Prints the report, and returns the client's channel.
pub(super) fn initialize_client(
    arguments: Arguments,
    directories: &Directories,
    context: &Context,
) -> anyhow::Result<ChannelName> {
    let genesis = load_genesis(&arguments.trust_file, context)?;
    // Existing settings are kept, and invalid ones are an error: a fresh start could weaken the policy.
    let has_settings = !arguments.force && Settings::get_path(directories).exists();
    let mut settings = match (has_settings, arguments.channel.clone()) {
        (true, _) => Settings::read(directories)?,
        // An amendment may have added the channel, so the genesis charter cannot rule it out.
        (false, Some(channel)) => Settings::new(channel),
        (false, None) => {
            let channel = genesis
                .channels
                .keys()
                .find(|name| name.as_str() == DEFAULT_CHANNEL);
            Settings::new(require_channel(channel.cloned(), &genesis)?)
        }
    };
    if let Some(channel) = arguments.channel {
        if !genesis.channels.contains_key(&channel) {
            context.print_warning(format_args!(
                "the trust file does not list channel {channel}"
            ));
        }
        settings.channel = channel;
    }
    match arguments.policy {
        Some(name) if Policy::get_builtin(&name).is_some() => settings.policy = name,
        Some(path) => settings.policy = std::path::absolute(path)?.display().to_string(),
        None => {}
    }
    arguments.sources.apply_to(&mut settings)?;
    Client::initialize(directories, &genesis, &settings, arguments.force)
        .map_err(convert_client_error)?;
    let report = Report {
        network: genesis.compute_network_id(),
        origin: genesis.origin,
        settings,
    };
    context.print_report(
        &report,
        |Report {
             network,
             origin,
             settings,
         }| {
            format!(
                "Trusting {origin} (network {network:.16}): channel {}, policy {}",
                settings.channel, settings.policy
            )
        },
    )?;
    Ok(report.settings.channel)
}
