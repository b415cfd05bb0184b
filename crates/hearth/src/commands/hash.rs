use std::path::PathBuf;

use crate::context::Context;
use crate::exit::{ExitStatus, WithExitStatus};

/// Print the blob id of a file or directory: the BLAKE3 hash of its NAR archive.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The file, directory or symlink to archive.
    path: PathBuf,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let blob =
        hearth_blob::hash_path(&arguments.path).with_exit_status(ExitStatus::InvalidInput)?;
    context.print_report(&blob, |blob| blob.id.to_string())
}
