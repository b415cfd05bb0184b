use anyhow::anyhow;
use hearth_api::status::ReleaseQuery;
use hearth_collection::StatusClient;
use hearth_core::{ChannelName, PackageName};
use hearth_io::hint::add_hint;

use crate::context::Context;
use crate::exit::ExitStatus;
use crate::network::NetworkArguments;
use crate::release_status::{WaitArguments, fetch_status, format_status};

/// Show how far a release is built, and what it waits for.
///
/// The report comes from a scheduler and is advisory: `install` verifies everything itself.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Report only on this package and the build graph below it.
    package: Option<PackageName>,
    /// The channel of the release [default: the channel that `init` set, or the only one].
    #[arg(long)]
    channel: Option<ChannelName>,
    /// The sequence number of the release [default: the latest].
    #[arg(long, value_name = "SEQUENCE")]
    release: Option<u64>,
    #[command(flatten)]
    wait: WaitArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let status = context.block_on(async {
        let network = arguments.network.connect(context)?;
        let (charter, state) = network.fetch_heads().await?;
        let channel = network.select_channel(arguments.channel, &charter, context)?;
        let latest_sequence = state
            .releases
            .get(&channel)
            .map_or(0, |(_, release)| release.body.sequence);
        let sequence = arguments.release.unwrap_or(latest_sequence.max(1));
        if !(1..=latest_sequence).contains(&sequence) {
            let error = anyhow!("channel {channel} has no release {sequence}");
            let hint = match latest_sequence {
                0 => "publish one with `hearth publish DIRECTORY`".to_owned(),
                _ => format!("the latest release is {latest_sequence}"),
            };
            return Err(ExitStatus::InvalidInput.wrap_error(add_hint(error, hint)));
        }
        let query = ReleaseQuery {
            sequence: Some(sequence),
            package: arguments.package,
        };
        let client = StatusClient::new(network.http.clone(), &charter);
        fetch_status(&client, &channel, &query, &arguments.wait, context).await
    })?;
    context.print_report(&status, format_status)
}
