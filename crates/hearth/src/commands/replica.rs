use std::path::PathBuf;
use std::time::Duration;

use anyhow::anyhow;
use hearth_api::log::{MAX_BODY_BYTES, ReplicaStatus, STATUS_PATH};
use hearth_core::{CharterChange, Replica};
use hearth_io::wire::fetch_bytes;
use serde::Serialize;

use super::proposal::save_proposal;
use super::{backup, recovery};
use crate::admin::{Proposal, parse_replica};
use crate::context::Context;
use crate::exit::{ExitStatus, WithExitStatus};
use crate::format::format_table;
use crate::network::{Network, NetworkArguments};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
pub(super) const CHARTER_TIMEOUT: Duration = Duration::from_secs(3);

/// Inspect the log's replicas, replace or back up one, or unblock a recovery.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show each replica's role and what it waits for. It works while the log is down.
    Status(NetworkArguments),
    /// Write a proposal that replaces one replica. A majority of the current replicas signs it.
    Replace {
        /// The id of the replica to remove.
        id: u64,
        /// The new replica's URL, which may be the old one's.
        #[arg(long)]
        url: String,
        /// The new replica's public keys, from `hearth key generate --replica FILE`.
        #[arg(long)]
        keys: String,
        /// The proposal file to write.
        #[arg(long, short, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        network: NetworkArguments,
    },
    /// Copy a replica's log and its sources. The replica may be running.
    ///
    /// A later backup to the same location copies only what is new. The replica's key file is not copied.
    Backup(backup::Arguments),
    /// Fill a replica's empty data directory from the newest backup.
    ///
    /// The replica then counts as a lost disk, and copies the later entries from the others. If a majority
    /// is restored, the log resumes only after `declare-lost --accept-data-loss`.
    Restore(backup::Arguments),
    /// Let the log resume without replicas that do not answer after an outage.
    ///
    /// Run it once, on any replica that waits. It lasts across restarts, and ends when the declared
    /// replica returns. The declared replicas and those that were restored from a backup must
    /// together be a minority.
    DeclareLost(recovery::DeclarationArguments),
    /// Start the epoch that `declare-lost --accept-data-loss --output` proposed and the curators signed.
    StartEpoch {
        /// The proposal file.
        file: PathBuf,
        /// The data directory of the replica that made the proposal.
        #[arg(long, value_name = "DIR")]
        data_directory: PathBuf,
    },
}

#[derive(Serialize)]
struct ReplicaReport {
    id: u64,
    url: String,
    status: Option<ReplicaStatus>,
    error: Option<String>,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    match arguments.command {
        Command::Status(network) => {
            let reports = context.block_on(fetch_reports(&network.connect(context)?))?;
            context.print_report(&reports, |reports| format_reports(reports))
        }
        Command::Replace {
            id,
            url,
            keys,
            output,
            network,
        } => {
            let network = network.connect(context)?;
            let (charter, state) = context.block_on(network.fetch_heads())?;
            let Some(index) = charter.replicas.iter().position(|replica| replica.id == id) else {
                let error = anyhow!("the charter has no replica {id}");
                let hint = "`hearth replica status` lists them";
                return Err(ExitStatus::InvalidInput.wrap_with_hint(error, hint));
            };
            // An id is never reused, so that no state of a removed replica counts for a new one.
            let amended_replicas =
                state
                    .amendments
                    .iter()
                    .flat_map(|amendment| match &amendment.body.change {
                        CharterChange::Replicas(replicas) => replicas.as_slice(),
                        _ => &[],
                    });
            let last_id = amended_replicas
                .chain(&network.genesis.replicas)
                .map(|replica| replica.id)
                .fold(id, u64::max);
            let mut replicas = charter.replicas.clone();
            replicas[index] = parse_replica(
                last_id.saturating_add(1),
                url.trim().trim_end_matches('/'),
                keys.trim(),
            )
            .with_exit_status(ExitStatus::InvalidInput)?;
            let change = CharterChange::Replicas(replicas);
            charter
                .apply_change(change.clone())
                .with_exit_status(ExitStatus::InvalidInput)?;
            let authority = charter.get_authority(&change);
            let proposal = Proposal::from_charter_change(
                network.genesis.compute_network_id(),
                &charter,
                change,
            );
            save_proposal(&proposal, &authority, &output, context)
        }
        Command::Backup(arguments) => backup::create_backup(&arguments, context),
        Command::Restore(arguments) => backup::restore_backup(&arguments, context),
        Command::DeclareLost(arguments) => recovery::declare_lost(arguments, context),
        Command::StartEpoch {
            file,
            data_directory,
        } => recovery::start_epoch(&file, &data_directory, context),
    }
}

/// Asks the current replicas, or the latest that any node knows of if the log does not answer.
async fn fetch_reports(network: &Network) -> anyhow::Result<Vec<ReplicaReport>> {
    let (Ok(charter) | Err(charter)) = network.log.refresh_charter(CHARTER_TIMEOUT).await;
    let fetch_status = async |url: &str| {
        let request = network
            .http
            .get([url, STATUS_PATH].concat())
            .timeout(STATUS_TIMEOUT);
        anyhow::Ok(serde_json::from_slice::<ReplicaStatus>(
            &fetch_bytes(request, MAX_BODY_BYTES).await?,
        )?)
    };
    let fetch_report = async |Replica { id, url, .. }: Replica| {
        let result = fetch_status(&url).await;
        let error = result
            .as_ref()
            .err()
            .map(|error| error.root_cause().to_string());
        ReplicaReport {
            id: result.as_ref().map_or(id, |status| status.replica_id),
            url,
            status: result.ok(),
            error,
        }
    };
    Ok(futures::future::join_all(charter.replicas.iter().cloned().map(fetch_report)).await)
}

fn format_reports(reports: &[ReplicaReport]) -> String {
    let format_row = |report: &ReplicaReport| {
        let (role, size, detail) = match &report.status {
            Some(status) => (
                status.role.as_str(),
                status.log_size.to_string(),
                &status.waiting_for,
            ),
            None => ("unreachable", String::new(), &report.error),
        };
        [
            report.id.to_string(),
            report.url.clone(),
            role.to_owned(),
            size,
            detail.clone().unwrap_or_default(),
        ]
    };
    let header = ["ID", "URL", "ROLE", "ENTRIES", "DETAIL"].map(str::to_owned);
    format_table([header].into_iter().chain(reports.iter().map(format_row)))
}
