use std::path::PathBuf;

use hearth_core::SecretKey;
use hearth_io::key_file::{read_key_file, write_key_file};
use serde_json::json;

use crate::admin::format_replica_keys;
use crate::context::Context;
use crate::exit::{ExitStatus, WithExitStatus};

/// Create a private key file, or print its public key.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Print the three public keys of a log replica instead of one.
    #[arg(long, global = true)]
    replica: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a key file that only you can read, and print its public key.
    Generate {
        /// The file to create. An existing file is never replaced.
        file: PathBuf,
    },
    /// Print the public key of a key file.
    Show {
        /// The private key file.
        file: PathBuf,
    },
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let key = match arguments.command {
        Command::Generate { file } => {
            let key = SecretKey::generate();
            write_key_file(&file, &key).with_exit_status(ExitStatus::InvalidInput)?;
            key
        }
        Command::Show { file } => read_key_file(&file)?,
    };
    let text = if arguments.replica {
        format_replica_keys(&key)
    } else {
        key.public_key().to_string()
    };
    context.print_report(&json!({"public_key": text}), |_| text.clone())
}
