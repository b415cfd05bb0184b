//! `hearth replica backup` and `hearth replica restore`.

use std::path::PathBuf;

use anyhow::{Context as _, anyhow};
use hearth_api::read_trust_file;
use hearth_core::Charter;
use hearth_io::hint::add_hint;
use hearth_io::load_toml;
use hearth_log::{BackupReport, Config, MissingBlobs};

use super::fsck::act_as_owner;
use crate::context::Context;
use crate::format::format_count;

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// An existing directory, or `s3://BUCKET/PREFIX` with the credentials in `AWS_ACCESS_KEY_ID` and
    /// `AWS_SECRET_ACCESS_KEY` and the server in `AWS_ENDPOINT_URL`.
    location: String,
    /// The replica's TOML configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Succeed although sources that the log refers to have no intact copy.
    #[arg(long)]
    accept_missing_blobs: bool,
}

impl Arguments {
    /// Resolves the configuration's paths as the replica does.
    fn load_config(&self) -> anyhow::Result<(Config, Charter)> {
        let mut config: Config = load_toml(&self.config)?;
        let base = self.config.with_file_name("");
        config.data_directory = base.join(config.data_directory);
        if let Some(location) = &mut config.options.blob_store
            && !location.contains("://")
        {
            *location = base.join(&location).to_string_lossy().into_owned();
        }
        let genesis = read_trust_file(&base.join(&config.trust_file))?;
        Ok((config, genesis))
    }

    fn get_policy(&self) -> MissingBlobs {
        if self.accept_missing_blobs {
            MissingBlobs::Accept
        } else {
            MissingBlobs::Refuse
        }
    }

    fn describe_location(&self) -> String {
        hearth_io::redact_credentials(&self.location).to_string()
    }
}

fn describe_content(report: &BackupReport) -> String {
    let missing = report.missing_blob_ids.iter();
    let missing = String::from_iter(missing.map(|id| format!("\nBlob {id} is missing")));
    format!(
        "Raft entries 0 to {} of epoch {} and {}; copied {}{missing}",
        report.raft_entry_count - 1,
        report.epoch,
        format_count(report.blob_count, "blob"),
        format_count(report.copied_count, "file")
    )
}

pub(super) fn create_backup(arguments: &Arguments, context: &Context) -> anyhow::Result<()> {
    let (config, genesis) = arguments.load_config()?;
    let report = context
        .block_on(hearth_log::create_backup(
            &config,
            &genesis,
            &arguments.location,
            arguments.get_policy(),
        ))
        .with_context(|| {
            format!(
                "cannot back up the replica to {}",
                arguments.describe_location()
            )
        })?;
    context.print_report(&report, |report| {
        format!("Backed up {}", describe_content(report))
    })?;
    if report.omitted_entry_count > 0 {
        let error = anyhow!(
            "the backup lacks the last {} of the durable entries, which are corrupt or have been replaced",
            report.omitted_entry_count
        );
        let hint = "repeat the command, and back up the other replicas to the same location";
        return Err(add_hint(error, hint));
    }
    Ok(())
}

pub(super) fn restore_backup(arguments: &Arguments, context: &Context) -> anyhow::Result<()> {
    let (config, genesis) = arguments.load_config()?;
    act_as_owner(&config.data_directory)?;
    let report = context
        .block_on(hearth_log::restore_backup(
            &config,
            &genesis,
            &arguments.location,
            arguments.get_policy(),
        ))
        .with_context(|| {
            format!(
                "cannot restore the replica from {}",
                arguments.describe_location()
            )
        })?;
    context.print_report(&report, |report| {
        format!(
            "Restored {}\nStart the replica. It counts as a lost disk until it has recovered from the others",
            describe_content(report)
        )
    })
}
