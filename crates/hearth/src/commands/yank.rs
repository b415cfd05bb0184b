use std::collections::BTreeSet;

use anyhow::anyhow;
use hearth_client::Client;
use hearth_core::{Advisory, ChannelName, PackageName};
use hearth_verify::Query;

use super::publish::{PublisherArguments, convert_publish_error};
use crate::client::convert_client_error;
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::network::require_channel;

/// Publish an advisory that a version of a package must not be installed from a channel.
///
/// `install` then refuses that version unless told otherwise, and `list`, `upgrade` and `audit`
/// report it. It stays accepted, and packages that depend on it are still built.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The package to yank.
    package: PackageName,
    /// Its version. The yank covers every release and platform that has this version. For a Debian
    /// package, it may be the version that apt shows.
    #[arg(value_name = "VERSION")]
    package_version: String,
    /// The reason that users see.
    #[arg(long, short, required_unless_present = "undo")]
    message: Option<String>,
    /// Withdraw an earlier yank.
    #[arg(long)]
    undo: bool,
    /// The channel. It is required if the network has several.
    #[arg(long)]
    channel: Option<ChannelName>,
    /// A release that has this version, which guards against a mistyped one [default: the latest].
    #[arg(long, value_name = "SEQUENCE")]
    release: Option<u64>,
    /// A platform for which that release has the package [default: this machine's].
    #[arg(long)]
    platform: Option<hearth_core::Platform>,
    #[command(flatten)]
    publisher: PublisherArguments,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let advisory = context.block_on(async {
        let (network, publisher) = arguments.publisher.connect(context)?;
        let channel = require_channel(arguments.channel.clone(), &network.fetch_heads().await?.0)?;
        let targets = list_targets(&arguments, &channel, context).await?;
        let advisory = Advisory {
            channel,
            package: arguments.package,
            version: arguments.package_version,
            is_yanked: !arguments.undo,
            issued_at_ms: std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64,
            message: arguments.message.unwrap_or_default(),
        };
        for (package, version) in targets {
            publisher
                .publish_advisory(Advisory {
                    package,
                    version,
                    ..advisory.clone()
                })
                .await
                .map_err(convert_publish_error)?;
        }
        Ok(advisory)
    })?;
    context.print_report(&advisory, |advisory| {
        let verb = if advisory.is_yanked {
            "Yanked"
        } else {
            "Restored"
        };
        format!(
            "{verb} {} {} on {}",
            advisory.package, advisory.version, advisory.channel
        )
    })
}

/// Returns the package and the version of each advisory to publish.
async fn list_targets(
    arguments: &Arguments,
    channel: &ChannelName,
    context: &Context,
) -> anyhow::Result<BTreeSet<(PackageName, String)>> {
    let client = arguments
        .publisher
        .network
        .open_client(context, Some(channel.clone()), None)?;
    let (package, version) = (&arguments.package, &arguments.package_version);
    let Err(error) = check_version(arguments, channel, &client).await else {
        return Ok([(package.clone(), version.clone())].into());
    };
    // The first error also explains why the channel cannot be read as a Debian one.
    let targets = hearth_debian::list_yank_targets(
        &client,
        channel.clone(),
        arguments.release,
        package,
        version,
    )
    .await;
    targets
        .ok()
        .filter(|targets| !targets.is_empty())
        .ok_or(error)
}

async fn check_version(
    arguments: &Arguments,
    channel: &ChannelName,
    client: &Client,
) -> anyhow::Result<()> {
    let mut query = Query::new(channel.clone(), [arguments.package.clone()]);
    query.release_sequence = arguments.release;
    query.platform = arguments.platform.clone().unwrap_or(query.platform);
    let graph = client
        .fetch_graph(query)
        .await
        .map_err(convert_client_error)?;
    let Some(other) = graph
        .list_roots()
        .find(|root| root.recipe.version != arguments.package_version)
    else {
        return Ok(());
    };
    let error = anyhow!(
        "{channel} release {} has {} {:?}, not {:?}",
        graph.release.sequence,
        arguments.package,
        other.recipe.version,
        arguments.package_version
    );
    Err(ExitStatus::InvalidInput
        .wrap_with_hint(error, "name a release that has this version with --release"))
}
