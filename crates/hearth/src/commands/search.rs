use hearth_client::ClientError;
use hearth_core::ChannelName;

use crate::client::{convert_client_error, open_client};
use crate::context::Context;
use crate::format::format_table;
use crate::selection::SourceArguments;

/// Find packages by a part of their name or description.
///
/// The listing comes from a source and is not verified; `install` verifies what it installs.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The text to look for, in any letter case [default: list every package].
    text: Option<String>,
    /// Search this channel instead of the configured one.
    #[arg(long)]
    channel: Option<ChannelName>,
    #[command(flatten)]
    sources: SourceArguments,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let mut client = open_client(context, None)?;
    arguments.sources.apply_to(client.get_settings_mut())?;
    let channel = arguments
        .channel
        .as_ref()
        .unwrap_or(&client.get_settings().channel);
    let text = arguments.text.as_deref().unwrap_or_default().trim();
    let sources = client
        .list_evidence_sources()
        .map_err(convert_client_error)?;
    let packages = context.block_on(async {
        let result =
            hearth_evidence::search_packages(client.get_http(), &sources, channel, text).await;
        result.map_err(|error| convert_client_error(ClientError::Evidence(error)))
    })?;
    if packages.is_empty() {
        context.print_progress(format_args!("No package of {channel} matches {text:?}"));
    }
    context.print_report(&packages, |packages| {
        format_table(packages.iter().map(|each| {
            [
                each.name.to_string(),
                each.version.clone(),
                each.description.clone(),
            ]
        }))
    })
}
