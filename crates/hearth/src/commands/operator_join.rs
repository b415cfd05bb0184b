//! `operator apply` and `operator join`: from nothing to a running builder, with one file sent to the curators.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context as _;
use hearth_api::{LogClient, LogError};
use hearth_core::{
    Delegation, MAX_WEIGHT, Operator, OperatorId, OperatorName, Platform, PublicKey, Roster,
    RosterHash, SecretKey, Signed, Submission,
};
use hearth_verify::weights::{WEIGHT_PER_CAPACITY, convert_capacity};
use serde_json::json;

use crate::admin::{
    CONFIG_FILE_NAME, DATA_DIRECTORY_NAME, JoinRequest, NodeDirectory, TRUST_FILE_NAME,
    ensure_key_file,
};
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::network::{Network, NetworkArguments, convert_log_error};

const POLL_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub(super) struct ApplyArguments {
    /// The builder's directory to write. An existing configuration in it stays.
    directory: PathBuf,
    /// The operator's name in the roster.
    #[arg(long)]
    name: OperatorName,
    /// How many builds run at once.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1024))]
    slots: u32,
    /// Slots times relative speed times the share of time online, over all of your machines [default: the slots].
    #[arg(long, value_parser = parse_capacity)]
    capacity: Option<f64>,
    /// The request file to write [default: NAME.json].
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

fn parse_capacity(text: &str) -> Result<f64, String> {
    let range = 1.0 / WEIGHT_PER_CAPACITY..=f64::from(MAX_WEIGHT) / WEIGHT_PER_CAPACITY;
    let capacity = text
        .trim()
        .parse()
        .ok()
        .filter(|capacity| range.contains(capacity));
    capacity.ok_or_else(|| {
        format!(
            "expected a number from {} to {}",
            range.start(),
            range.end()
        )
    })
}

pub(super) fn find_operator(roster: &Roster, root_key: &PublicKey) -> Option<OperatorId> {
    let id = *roster.root_key_owners.get(root_key)?;
    (roster.get_operator(id)?.root_key == *root_key).then_some(id)
}

pub(super) fn apply_for_admission(
    arguments: ApplyArguments,
    root_key_path: &Path,
    network: &NetworkArguments,
    context: &Context,
) -> anyhow::Result<()> {
    let ApplyArguments {
        directory,
        name,
        slots,
        capacity,
        output,
    } = arguments;
    let genesis = network.load_genesis(context)?;
    let mut node = NodeDirectory::new(directory.clone());
    let has_config = node.check_existing_config(&genesis)?;
    let root_key = ensure_key_file(root_key_path)?;
    node.config.insert("slot_count".into(), slots.into());
    node.ensure_key()?;
    if !has_config {
        node.write(&genesis)?;
    }
    let output = output.unwrap_or_else(|| format!("{name}.json").into());
    let weight = convert_capacity(capacity.unwrap_or(slots.into()));
    let operator = Operator {
        name,
        root_key: root_key.public_key(),
        weights: [(Platform::get_host(), weight)].into(),
    };
    JoinRequest::new(genesis.compute_network_id(), &root_key, operator).write(&output)?;
    let report = json!({"request_file": output, "root_key": root_key.public_key()});
    context.print_report(&report, |_| {
        format!(
            "Send {} to the curators, and run: hearth operator join {} --root-key {}",
            output.display(),
            directory.display(),
            root_key_path.display()
        )
    })
}

/// Replaces this process by the builder, so that the root key leaves the memory.
pub(super) fn join_network(
    directory: &Path,
    root_key: &SecretKey,
    context: &Context,
) -> anyhow::Result<()> {
    // After an upgrade during the wait, `current_exe` would name a deleted file.
    let executable = std::env::current_exe()?;
    let config_path = directory.join(CONFIG_FILE_NAME);
    if !config_path.exists() {
        let error = anyhow::anyhow!("{} does not exist", config_path.display());
        return Err(
            ExitStatus::InvalidInput.wrap_with_hint(error, "run `hearth operator apply` first")
        );
    }
    let key = NodeDirectory::new(directory.to_owned())
        .ensure_key()?
        .public_key();
    context.block_on(async {
        let Network { genesis, log, .. } =
            NetworkArguments::from_trust_file(directory.join(TRUST_FILE_NAME)).connect(context)?;
        let operator = wait_for_admission(&log, &root_key.public_key(), context).await?;
        let delegation = Signed::new(
            &genesis.compute_network_id(),
            root_key,
            Delegation { operator, key },
        );
        log.append(Submission::Delegation(delegation))
            .await
            .map_err(convert_log_error)?;
        if *log.get_charter() != genesis {
            log.save_amendments(&directory.join(DATA_DIRECTORY_NAME))?;
        }
        anyhow::Ok(())
    })?;
    context.print_progress(format_args!(
        "Delegated to builder key {key}. This machine no longer needs the root key: from now on, start the builder with `hearth node builder --config {}`",
        config_path.display()
    ));
    let mut builder = std::process::Command::new(executable);
    Err(builder
        .args(["node", "builder", "--config"])
        .arg(config_path)
        .exec())
    .context("cannot start the builder")
}

async fn wait_for_admission(
    log: &LogClient,
    root_key: &PublicKey,
    context: &Context,
) -> anyhow::Result<OperatorId> {
    let mut checked_hash = None;
    let mut last_message = String::new();
    loop {
        let message = match fetch_changed_roster(log, &mut checked_hash).await {
            Ok(Some(roster)) if roster.root_key_owners.contains_key(root_key) => {
                return find_operator(&roster, root_key).ok_or_else(|| {
                    let error =
                        anyhow::anyhow!("the curators have replaced the root key {root_key}");
                    ExitStatus::Refused
                        .wrap_with_hint(error, "pass the operator's current root key")
                });
            }
            Ok(_) => format!("Waiting for the curators to admit root key {root_key}"),
            Err(LogError::Unavailable { .. }) => {
                "Waiting for the log, which does not answer".to_owned()
            }
            Err(error) => return Err(convert_log_error(error)),
        };
        if message != last_message {
            context.print_progress(format_args!("{message}"));
            last_message = message;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the roster unless it has `checked_hash`, and updates that.
async fn fetch_changed_roster(
    log: &LogClient,
    checked_hash: &mut Option<RosterHash>,
) -> Result<Option<Roster>, LogError> {
    let state = log.fetch_state().await?;
    if *checked_hash == Some(state.roster_hash) {
        return Ok(None);
    }
    let history = log.fetch_roster_history(&state).await?;
    *checked_hash = Some(state.roster_hash);
    Ok(Some(history.get_roster().clone()))
}
