use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::Context as _;
use hearth_api::LogError;
use hearth_core::{
    ChannelName, Delegation, PublicKey, Revocation, SecretKey, Signed, Submission, Subscription,
};
use hearth_io::WithHint;
use hearth_io::key_file::read_key_file;
use serde_json::json;

use super::operator_join::{ApplyArguments, apply_for_admission, find_operator, join_network};
use crate::admin::{CONFIG_FILE_NAME, DATA_DIRECTORY_NAME, NodeDirectory};
use crate::context::Context;
use crate::exit::{ExitStatus, WithExitStatus};
use crate::format::format_count;
use crate::governance::NetworkState;
use crate::network::{NetworkArguments, convert_log_error};

/// Join as an operator, and manage an operator's builder keys and subscriptions with its root key.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The operator's private root key file.
    #[arg(long, global = true, value_name = "FILE", env = "HEARTH_ROOT_KEY")]
    root_key: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write a builder's directory, and a signed request that the curators can admit.
    ///
    /// It generates the root key if that file does not exist. `--trust-file` may be `URL#NETWORK_ID`.
    Apply(ApplyArguments),
    /// Wait for the admission, delegate to the key of a directory from `apply`, and run its builder.
    Join {
        /// The builder's directory.
        directory: PathBuf,
    },
    #[command(flatten)]
    Admitted(AdmittedCommand),
}

#[derive(clap::Subcommand)]
enum AdmittedCommand {
    /// Write a builder's directory with a new key and configuration, and delegate to that key.
    AddBuilder {
        /// The directory to write. It can then move to the builder's machine.
        directory: PathBuf,
        /// How many builds run at once.
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1024))]
        slots: u32,
    },
    /// Let an existing builder key sign records for this operator.
    Delegate {
        /// The builder's public key.
        key: PublicKey,
    },
    /// End a builder key's delegation permanently. Its earlier records still count.
    Revoke {
        /// The builder's public key.
        key: PublicKey,
    },
    /// Offer to build every action of these channels, for clients whose policy names you.
    Subscribe {
        /// The complete list. Pass none to unsubscribe.
        channels: Vec<ChannelName>,
    },
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let root_key_path = arguments
        .root_key
        .context("no root key given")
        .with_hint("pass --root-key FILE")
        .with_exit_status(ExitStatus::InvalidInput)?;
    let network = &arguments.network;
    match arguments.command {
        Command::Apply(arguments) => {
            apply_for_admission(arguments, &root_key_path, network, context)
        }
        Command::Join { directory } => {
            join_network(&directory, &read_key_file(&root_key_path)?, context)
        }
        Command::Admitted(command) => {
            run_admitted(command, read_key_file(&root_key_path)?, network, context)
        }
    }
}

fn run_admitted(
    command: AdmittedCommand,
    root_key: SecretKey,
    network: &NetworkArguments,
    context: &Context,
) -> anyhow::Result<()> {
    context.block_on(async {
        let network = NetworkState::fetch(network, context).await?;
        let key = root_key.public_key();
        let operator = find_operator(network.fetch_rosters().await?.get_roster(), &key)
            .with_context(|| format!("no operator in the roster has the root key {key}"))
            .with_hint("apply with `hearth operator apply`, and send the request to the curators")
            .with_exit_status(ExitStatus::Refused)?;
        let delegate = |key| {
            let signed = Signed::new(&network.id, &root_key, Delegation { operator, key });
            (
                Submission::Delegation(signed),
                Some(key),
                format!("Delegated to builder key {key}"),
            )
        };
        let (submission, key, text) = match command {
            AdmittedCommand::AddBuilder { directory, slots } => {
                let config_path = directory.join(CONFIG_FILE_NAME);
                let mut node = NodeDirectory::new(directory);
                let has_config = node.check_existing_config(&network.genesis)?;
                node.config.insert("slot_count".into(), slots.into());
                let (submission, key, text) = delegate(node.ensure_key()?.public_key());
                if !has_config {
                    if network.charter != network.genesis {
                        network
                            .log
                            .save_amendments(&node.path.join(DATA_DIRECTORY_NAME))?;
                    }
                    node.write(&network.genesis)?;
                }
                let command = format!("hearth node builder --config {}", config_path.display());
                (
                    submission,
                    key,
                    format!("{text}\nStart the builder with: {command}"),
                )
            }
            AdmittedCommand::Delegate { key } => delegate(key),
            AdmittedCommand::Revoke { key } => {
                let signed = Signed::new(&network.id, &root_key, Revocation { operator, key });
                (
                    Submission::Revocation(signed),
                    Some(key),
                    format!("Revoked builder key {key}"),
                )
            }
            AdmittedCommand::Subscribe { channels } => {
                if let Some(name) = channels
                    .iter()
                    .find(|name| !network.charter.channels.contains_key(*name))
                {
                    return Err(anyhow::anyhow!("the network has no channel {name}"))
                        .with_hint("`hearth network show` lists the channels")
                        .with_exit_status(ExitStatus::InvalidInput);
                }
                let text = format!("Subscribed to {}", format_count(channels.len(), "channel"));
                let sequence = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64;
                let body = Subscription {
                    operator,
                    sequence,
                    channels: channels.into_iter().collect(),
                };
                (
                    Submission::Subscription(Signed::new(&network.id, &root_key, body)),
                    None,
                    text,
                )
            }
        };
        let mut result = network.log.append(submission.clone()).await;
        // The clock that numbered the last subscription was ahead of this one.
        if let Submission::Subscription(Signed { mut body, .. }) = submission
            && let Err(LogError::Rejected(rejection)) = &result
            && let Some(last_sequence) = rejection.get_last_subscription_sequence()
        {
            body.sequence = last_sequence.saturating_add(1);
            let signed = Signed::new(&network.id, &root_key, body);
            result = network.log.append(Submission::Subscription(signed)).await;
        }
        let receipt = result.map_err(convert_log_error)?;
        context.print_report(&json!({"index": receipt.index, "builder_key": key}), |_| {
            text
        })
    })
}
