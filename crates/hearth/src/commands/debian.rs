use anyhow::anyhow;
use hearth_debian::{ChannelIndex, Comparison, Verdict, compare_channel, serve_apt_method};

use super::import::ArchiveArguments;
use crate::client::{convert_client_error, open_client};
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::format::{format_count, format_table};
use crate::freshness::print_graph_freshness;
use crate::selection::QueryArguments;

/// Use a channel of Debian packages: compare it with the archive, or serve it to apt.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Compare(Box<CompareArguments>),
    /// Speak apt's method protocol on stdin and stdout.
    ///
    /// apt starts this command through the symlink /usr/lib/apt/methods/hearth, for a source of the
    /// form `deb [trusted=yes] hearth:HOME CHANNEL/`.
    AptMethod,
}

/// Show which of a channel's .deb files are bit-identical to the archive's.
///
/// It fails if a file differs from the archive's file of the same version.
#[derive(clap::Args)]
struct CompareArguments {
    #[command(flatten)]
    archive: ArchiveArguments,
    #[command(flatten)]
    query: QueryArguments,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    match arguments.command {
        Command::Compare(arguments) => context.block_on(compare_binaries(*arguments, context)),
        Command::AptMethod => {
            context.block_on(serve_apt_method(std::io::stdin().lock(), std::io::stdout()))
        }
    }
}

async fn compare_binaries(arguments: CompareArguments, context: &Context) -> anyhow::Result<()> {
    let QueryArguments {
        channel,
        release,
        policy,
    } = arguments.query;
    let client = open_client(context, policy.as_deref())?;
    let channel = channel.unwrap_or_else(|| client.get_settings().channel.clone());
    let archive = arguments.archive.open_archive().await?;
    let index = (ChannelIndex::fetch(&client, channel, release).await).map_err(|error| {
        error
            .downcast()
            .map_or_else(|error| error, convert_client_error)
    })?;
    print_graph_freshness(&index.head, context);
    let comparisons = compare_channel(&index, &archive).await?;
    context.print_report(&comparisons[..], format_comparisons)?;
    match comparisons
        .iter()
        .filter(|each| matches!(each.verdict, Verdict::Different { .. }))
        .count()
    {
        0 => Ok(()),
        count => Err(ExitStatus::Refused.wrap_error(anyhow!(
            "the archive has other bytes for {}",
            format_count(count, "binary package")
        ))),
    }
}

fn format_comparisons(comparisons: &[Comparison]) -> String {
    let format_row = |comparison: &Comparison| {
        let (version, result) = match &comparison.verdict {
            Verdict::Identical { version, .. } => (version.as_str(), "identical"),
            Verdict::Different { version, .. } => (version.as_str(), "different"),
            Verdict::NotInArchive { version } => (version.as_str(), "not in the archive"),
            Verdict::NotInstallable { reason } => ("-", reason.as_str()),
        };
        [
            format!("{}:{}", comparison.source, comparison.binary),
            version.to_owned(),
            result.to_owned(),
        ]
    };
    let identical_count = comparisons
        .iter()
        .filter(|each| matches!(each.verdict, Verdict::Identical { .. }))
        .count();
    format!(
        "{}Identical to the archive: {identical_count} of {}",
        format_table(comparisons.iter().map(format_row)),
        comparisons.len()
    )
}
