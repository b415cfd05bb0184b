//! `hearth debian export-repository`: writes a channel as an ordinary apt repository.

use std::path::PathBuf;

use hearth_core::ChannelName;
use hearth_debian::{ExportOptions, ExportReport, export_repository};

use crate::client::{convert_client_error, open_client};
use crate::commands::import::ArchiveArguments;
use crate::context::Context;
use crate::format::{format_count, format_table};
use crate::freshness::print_graph_freshness;

/// Verify a channel, and write it as a signed apt repository for machines without Hearth.
///
/// Run it again after each release or yank: it writes only the files that changed. Each .deb gets a signed
/// statement. With --suite and --mirror, the status list for rebuilderd's clients also covers the archive's files.
#[derive(clap::Args)]
#[command(
    mut_arg("suite", |argument| argument.required(false).requires("mirror")),
    mut_arg("mirror", |argument| argument.required(false).requires("suite")),
)]
pub(super) struct Arguments {
    /// A new directory, or that of an earlier export.
    directory: PathBuf,
    /// The OpenPGP key with which gpg signs InRelease: a fingerprint or a user id.
    #[arg(long, value_name = "KEY")]
    sign_key: String,
    /// The private key that signs the statements, from `hearth key generate`.
    #[arg(long, value_name = "FILE")]
    statement_key_file: PathBuf,
    /// Use this channel instead of the configured one.
    #[arg(long)]
    channel: Option<ChannelName>,
    /// Use this policy instead of the configured one: `default`, `three` or a policy file.
    #[arg(long)]
    policy: Option<String>,
    #[command(flatten)]
    archive: Option<ArchiveArguments>,
}

pub(super) async fn export_channel(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let statement_key = hearth_io::key_file::read_key_file(&arguments.statement_key_file)?;
    let client = open_client(context, arguments.policy.as_deref())?;
    let archive = match &arguments.archive {
        Some(archive) => Some(archive.open_archive().await?),
        None => None,
    };
    let default_channel = || client.get_settings().channel.clone();
    let options = ExportOptions {
        channel: arguments.channel.unwrap_or_else(default_channel),
        directory: &arguments.directory,
        signing_key_id: &arguments.sign_key,
        statement_key: &statement_key,
        archive: archive.as_ref(),
    };
    let (report, head) = export_repository(&client, &options)
        .await
        .map_err(|error| {
            error
                .downcast()
                .map_or_else(|error| error, convert_client_error)
        })?;
    print_graph_freshness(&head, context);
    context.print_report(&report, format_report)
}

fn format_report(report: &ExportReport) -> String {
    let mut text = format!(
        "Exported {} of release {}: wrote {}, removed {}\n",
        format_count(report.binary_count, "binary package"),
        report.release_sequence,
        report.written_binary_count,
        report.removed_binary_count,
    );
    if !report.refusals.is_empty() {
        text += "\nOmitted, or from an earlier release:\n";
        let rows = report.refusals.iter();
        text += &format_table(rows.map(|(name, cause)| [name.clone(), cause.clone()]));
    }
    text
}
