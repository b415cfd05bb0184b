//! `hearth debian follow`: imports and publishes each update of the archive.

use std::collections::HashSet;
use std::time::Duration;

use hearth_collection::{Collection, Difference};
use hearth_core::ChannelName;
use hearth_debian::{RebuildPolicy, Selection};
use hearth_io::Diagnostic;

use super::import::{DebianArguments, format_report};
use super::publish::{ReleaseArguments, publish_directory};
use crate::context::Context;
use crate::network::{convert_log_error, require_channel};

/// Import and publish each update of Debian's archive, until interrupted.
///
/// It takes the arguments of `import debian`, but --rebuild defaults to `changed`. An error ends it
/// only before the first release. Later ones are warnings, and the next poll tries again.
#[derive(clap::Args)]
pub(super) struct Arguments {
    #[command(flatten)]
    import: DebianArguments,
    /// The channel to publish on. It is required if the network has several.
    #[arg(long)]
    channel: Option<ChannelName>,
    /// The seconds between two polls of the archive.
    #[arg(long, value_name = "SECONDS", default_value_t = 900, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    interval: u64,
    #[command(flatten)]
    release: ReleaseArguments,
}

pub(super) async fn follow_archive(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let mut selection = arguments.import.to_selection();
    selection
        .rebuild_policy
        .get_or_insert(RebuildPolicy::Changed);
    let mut imported_digest = None;
    update_channel(&arguments, &selection, &mut imported_digest, context).await?;
    selection.is_repeated = true;
    // The directory now has these.
    selection.sources.clear();
    selection.refreshed_sources.clear();
    loop {
        tokio::time::sleep(Duration::from_secs(arguments.interval)).await;
        if let Err(error) =
            update_channel(&arguments, &selection, &mut imported_digest, context).await
        {
            // A patch or an override may have changed, which needs an import too.
            imported_digest = None;
            context.print_warning(format_args!(
                "{error:#}; retrying in {} s",
                arguments.interval
            ));
        }
    }
}

/// Imports unless the archive has `imported_digest`, which it then sets. It publishes in either case,
/// because that also renews a release before it expires.
async fn update_channel(
    arguments: &Arguments,
    selection: &Selection,
    imported_digest: &mut Option<String>,
    context: &Context,
) -> anyhow::Result<()> {
    let archive = arguments.import.archive.open_archive().await?;
    let digest = Some(archive.compute_digest());
    if digest != *imported_digest {
        let report = arguments
            .import
            .import_selection(&archive, selection, context)
            .await?;
        context.print_progress(format_report(&report).trim_end());
        *imported_digest = digest;
    }
    let directory = &arguments.import.output_directory;
    let publish = || {
        publish_directory(
            directory,
            arguments.channel.clone(),
            &arguments.release,
            context,
        )
    };
    let error = match publish().await {
        Err(error) if error.is::<Diagnostic>() => error,
        result => return result,
    };
    // The mirror may have dropped a pinned binary between its import and its first publication.
    let selection = Selection {
        released_names: Some(fetch_released_names(arguments, context).await?),
        ..selection.clone()
    };
    let report = arguments
        .import
        .import_selection(&archive, &selection, context)
        .await?;
    if report.written_file_count == 0 {
        return Err(error);
    }
    context.print_progress(format_report(&report).trim_end());
    publish().await
}

/// Returns the package names of the channel's latest release. It downloads every recipe of that.
async fn fetch_released_names(
    arguments: &Arguments,
    context: &Context,
) -> anyhow::Result<HashSet<String>> {
    let network = arguments.release.publisher.network.connect(context)?;
    let (charter, state) = network.fetch_heads().await?;
    let channel = require_channel(arguments.channel.clone(), &charter)?;
    let Some((_, release)) = state.releases.get(&channel) else {
        return Ok(HashSet::new());
    };
    let difference =
        Difference::fetch(&network.log, &Collection::create_empty(), release.body.root)
            .await
            .map_err(convert_log_error)?;
    let packages = difference.removed.iter();
    Ok(packages
        .map(|package| package.recipe.name.to_string())
        .collect())
}
