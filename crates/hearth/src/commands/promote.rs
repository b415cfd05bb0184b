use hearth_core::ChannelName;

use super::publish::{ReleaseArguments, convert_publish_error, warn_of_removals};
use crate::collection::require_current_signer;
use crate::context::Context;

/// Publish the packages of one channel's latest release on another channel. It builds nothing.
///
/// It refuses, with exit status 3, if FROM has a package with an output that is installable only on TO,
/// has a package that is yanked only on FROM, or lacks a package of TO.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The channel that has the packages, such as `staging`.
    from: ChannelName,
    /// The channel to publish on, such as `stable`.
    to: ChannelName,
    /// Fail unless this is the sequence number of the latest release of FROM.
    #[arg(long = "release", value_name = "SEQUENCE")]
    expected_sequence: Option<u64>,
    /// Promote even if some packages would no longer be installable.
    #[arg(long)]
    allow_regressions: bool,
    #[command(flatten)]
    release: ReleaseArguments,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments {
        from,
        to,
        expected_sequence,
        allow_regressions,
        release,
    } = arguments;
    let publication = context.block_on(async {
        let (network, publisher) = release.publisher.connect(context)?;
        let (charter, state) = network.fetch_heads().await?;
        require_current_signer(&charter, &state, &from)?;
        release.warn_if_reference_operator_is_dropped((&charter, &state), &to, context);
        let options = release.to_options(to.clone());
        publisher
            .promote_release(&from, expected_sequence, allow_regressions, &options)
            .await
            .map_err(convert_publish_error)
    })?;
    warn_of_removals(&publication, context);
    context.print_report(&publication, |publication| {
        let sequence = publication.release.sequence;
        if publication.is_new {
            format!("Promoted {from} to {to} release {sequence}")
        } else {
            format!("Unchanged: {to} release {sequence} already has the packages of {from}")
        }
    })
}
