//! The subcommands of `hearth replica` that resume the log after an outage or a loss of data.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::anyhow;
use hearth_core::MultiSigned;
use hearth_io::Diagnostic;
use hearth_log::{Epoch, LossDeclaration, RecoveryClient};
use serde::Serialize;

use super::proposal::save_proposal;
use crate::admin::{CuratorKey, Proposal};
use crate::context::Context;
use crate::exit::ExitStatus;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// It exceeds every Unix time that a wrong clock can give, and leaves numbers for later epochs.
const MAX_MIN_EPOCH: u64 = 1 << 48;

#[derive(clap::Args)]
pub(super) struct DeclarationArguments {
    /// The replicas that do not answer.
    #[arg(value_name = "ID", required_unless_present = "accept_data_loss")]
    ids: Vec<u64>,
    /// The data directory of the replica that waits.
    #[arg(long, value_name = "DIR")]
    data_directory: PathBuf,
    /// Continue in a new epoch although a majority of the disks is lost. It keeps the newest history
    /// that a replica or a mirror holds, and needs the signatures of a majority of the curators.
    #[arg(long)]
    accept_data_loss: bool,
    /// With --accept-data-loss, a curator's private key file. Repeat it for each curator.
    #[arg(long, value_name = "FILE", env = "HEARTH_CURATOR_KEY_FILE")]
    curator_key: Vec<PathBuf>,
    /// A current mirror that the replicas do not know, because they have lost its amendment. Repeat it for each.
    #[arg(long, value_name = "URL", requires = "accept_data_loss")]
    mirror: Vec<String>,
    /// A mirror of the charter that is lost or damaged, or holds an abandoned history. Repeat it for each.
    #[arg(long, value_name = "URL", requires = "accept_data_loss")]
    without_mirror: Vec<String>,
    /// Continue although no source holds any entry after the genesis.
    #[arg(long, requires = "accept_data_loss")]
    allow_empty_log: bool,
    /// Start nothing, and write the epoch as a proposal, for curators who sign on other machines.
    #[arg(long, short, value_name = "FILE", requires = "accept_data_loss")]
    output: Option<PathBuf>,
    /// The lowest number for the epoch, if `hearth proposal sign` has asked for one.
    #[arg(long, value_name = "N", requires = "accept_data_loss", value_parser = clap::value_parser!(u64).range(..=MAX_MIN_EPOCH))]
    min_epoch: Option<u64>,
}

#[derive(Serialize)]
struct Report {
    lost_replica_ids: BTreeSet<u64>,
    accept_data_loss: bool,
    /// The number of the new epoch.
    epoch: Option<u64>,
    /// The entries that it keeps.
    log_size: Option<u64>,
    sources: Vec<String>,
}

fn to_refusal(error: anyhow::Error) -> anyhow::Error {
    let hint = "`hearth replica status` shows which replicas wait";
    ExitStatus::InvalidInput.wrap_with_hint(error, hint)
}

fn normalize_urls(urls: &[String]) -> BTreeSet<String> {
    urls.iter()
        .map(|url| url.trim().trim_end_matches('/').to_owned())
        .collect()
}

fn describe_start(epoch: &Epoch) -> String {
    format!(
        "Epoch {} has started with the {} entries of {}. Check `hearth replica status`.",
        epoch.number, epoch.base.size, epoch.base_source
    )
}

pub(super) fn declare_lost(
    arguments: DeclarationArguments,
    context: &Context,
) -> anyhow::Result<()> {
    if arguments.accept_data_loss {
        return accept_data_loss(arguments, context);
    }
    let report = Report {
        lost_replica_ids: BTreeSet::from_iter(arguments.ids),
        accept_data_loss: false,
        epoch: None,
        log_size: None,
        sources: Vec::new(),
    };
    RecoveryClient::open(&arguments.data_directory, REQUEST_TIMEOUT)
        .and_then(|client| client.declare_lost(report.lost_replica_ids.clone()))
        .map_err(to_refusal)?;
    let text =
        "The replica has read it, and passes it on to the others. Check `hearth replica status`.";
    context.print_report(&report, |_| text.to_owned())
}

fn accept_data_loss(arguments: DeclarationArguments, context: &Context) -> anyhow::Result<()> {
    let create_key_error = |error| {
        let hint = "pass --curator-key for each curator, or --output FILE to collect their signatures with `hearth proposal sign`";
        ExitStatus::InvalidInput.wrap_with_hint(error, hint)
    };
    if arguments.curator_key.is_empty() && arguments.output.is_none() {
        let error =
            anyhow!("--accept-data-loss needs the signatures of a majority of the curators");
        return Err(create_key_error(error));
    }
    let paths = arguments.curator_key.iter();
    let keys: Vec<_> = paths
        .map(|path| CuratorKey::read(path))
        .collect::<anyhow::Result<_>>()?;
    let min_number = CuratorKey::compute_min_number(&keys, SystemTime::now())?;
    let lost_replica_ids = BTreeSet::from_iter(arguments.ids);
    let client =
        RecoveryClient::open(&arguments.data_directory, REQUEST_TIMEOUT).map_err(to_refusal)?;
    let declaration = LossDeclaration {
        lost_ids: lost_replica_ids.clone(),
        omitted_mirror_urls: normalize_urls(&arguments.without_mirror),
        extra_mirror_urls: normalize_urls(&arguments.mirror),
        allow_empty_log: arguments.allow_empty_log,
        min_number: min_number.max(arguments.min_epoch.unwrap_or(1)),
    };
    let proposal = client.propose_epoch(declaration).map_err(to_refusal)?;
    for source in &proposal.sources {
        context.print_progress(format_args!("{source}"));
    }
    let curators = &proposal.curators;
    let public_keys = BTreeSet::from_iter(keys.iter().map(CuratorKey::get_public_key));
    if let Some(key) = public_keys.difference(&curators.keys).next() {
        let error = anyhow!("{key} is no curator of the newest history, so nothing was accepted");
        return Err(create_key_error(error));
    }
    if arguments.output.is_none() && public_keys.len() < curators.threshold as usize {
        return Err(create_key_error(anyhow!(
            "{} curators must sign, not {}, so nothing was accepted",
            curators.threshold,
            public_keys.len()
        )));
    }
    let mut signed = MultiSigned::new(&proposal.network, [], proposal.epoch);
    for key in &keys {
        key.sign_epoch(&proposal.network, &mut signed)?;
    }
    if let Some(output) = &arguments.output {
        let file = Proposal::from_epoch(proposal.network, signed);
        return save_proposal(&file, curators, output, context);
    }
    let report = Report {
        lost_replica_ids,
        accept_data_loss: true,
        epoch: Some(signed.body.number),
        log_size: Some(signed.body.base.size),
        sources: proposal.sources,
    };
    let text = describe_start(&signed.body);
    client.start_epoch(signed).map_err(to_refusal)?;
    context.print_report(&report, |_| text)
}

pub(super) fn start_epoch(
    file: &Path,
    data_directory: &Path,
    context: &Context,
) -> anyhow::Result<()> {
    let proposal = Proposal::read(file)?;
    let Some(signed) = proposal.get_epoch() else {
        let error = Diagnostic::new(file, "the proposal is no epoch");
        return Err(error.with_hint("run `hearth proposal submit`").into());
    };
    RecoveryClient::open(data_directory, REQUEST_TIMEOUT)
        .and_then(|client| client.start_epoch(signed.clone()))
        .map_err(to_refusal)?;
    context.print_report(&signed.body, describe_start)
}
