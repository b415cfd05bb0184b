use hearth_client::ClientError;
use hearth_core::{ChannelName, Platform};
use hearth_evidence::{Recency, search_release};
use hearth_verify::Query;

use crate::client::{convert_client_error, open_client};
use crate::context::Context;
use crate::format::format_table;
use crate::freshness::{create_not_known_error, print_graph_freshness};
use crate::selection::SourceArguments;

/// Find packages by a part of their name or description.
///
/// Each match is verified against the signed release, and every source is asked, so that none can omit one.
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
    let (head, packages) = context.block_on(async {
        let search = async |recency| {
            let head = client
                .fetch_graph_with_recency(Query::new(channel.clone(), []), recency)
                .await?;
            let sources = client.list_evidence_sources()?;
            let platform = Platform::get_host();
            let result =
                search_release(client.get_http(), &sources, &head.release, &platform, text).await;
            Ok((head, result.map_err(ClientError::Evidence)?))
        };
        let result = match search(Recency::PreferConfirmed).await {
            Ok((head, packages)) if packages.is_empty() && !head.freshness.is_conclusive() => {
                search(Recency::RequireConfirmed).await
            }
            result => result,
        };
        result.map_err(convert_client_error)
    })?;
    print_graph_freshness(&head, context);
    if packages.is_empty() {
        if !head.freshness.is_conclusive() {
            let question = format!("whether a package of {channel} matches {text:?}");
            return Err(create_not_known_error(&question, head.cosigned_at));
        }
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
