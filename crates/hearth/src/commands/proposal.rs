use std::path::{Path, PathBuf};

use hearth_api::log::Receipt;
use hearth_core::{Quorum, Submission};
use hearth_io::Diagnostic;

use crate::admin::Proposal;
use crate::context::Context;
use crate::exit::{ExitStatus, get_exit_status};
use crate::governance::NetworkState;
use crate::network::NetworkArguments;

/// Review, sign and submit a change to the roster or the charter.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print what a proposal changes and who signed it. Needs no connection.
    Show {
        /// The proposal file.
        file: PathBuf,
    },
    /// Add a signature to a proposal file. Needs no connection.
    Sign {
        /// The proposal file.
        file: PathBuf,
        /// The signer's private key file.
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
    /// Append a proposal that has enough signatures to the log.
    Submit {
        /// The proposal file.
        file: PathBuf,
        #[command(flatten)]
        network: NetworkArguments,
    },
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    match arguments.command {
        Command::Show { file } => print_proposal(&Proposal::read(&file)?, context),
        Command::Sign { file, key } => {
            let mut proposal = Proposal::read(&file)?;
            proposal.add_signature(&key)?;
            proposal.write(&file)?;
            print_proposal(&proposal, context)
        }
        Command::Submit { file, network } => context.block_on(async {
            let proposal = Proposal::read(&file)?;
            let Some(submissions) = proposal.clone().into_submissions() else {
                let error = Diagnostic::new(&file, "an epoch is not submitted to the log");
                return Err(error.with_hint("run `hearth replica start-epoch`").into());
            };
            let network = NetworkState::fetch(&network, context).await?;
            if proposal.network != network.id {
                let message = format!(
                    "the proposal is for network {}, not {}",
                    proposal.network, network.id
                );
                let hint = "pass that network's --trust-file";
                return Err(Diagnostic::new(&file, message).with_hint(hint).into());
            }
            let entry_count = submissions.len();
            let mut receipt = None;
            for (index, submission) in submissions.into_iter().enumerate() {
                receipt = Some(submit_entry(&network, submission).await.inspect_err(|_| {
                    if index > 0 {
                        context.print_warning(format_args!(
                            "the log has {index} of the proposal's {entry_count} entries"
                        ));
                    }
                })?);
            }
            let receipt =
                receipt.ok_or_else(|| Diagnostic::new(&file, "the proposal has no change"))?;
            context.print_report(&receipt, |receipt| {
                format!("Logged at index {}", receipt.index)
            })
        }),
    }
}

/// The log refuses a signature by a former curator, so a refused roster change is sent again without
/// those. The unchanged one goes first, because the log may already hold it.
async fn submit_entry(
    network: &NetworkState,
    mut submission: Submission,
) -> anyhow::Result<Receipt> {
    let result = network.append(submission.clone()).await;
    let curators = &network.charter.curators;
    if let (Err(error), Submission::RosterChange(change)) = (&result, &mut submission) {
        let signature_count = change.signatures.len();
        change
            .signatures
            .retain(|key, _| curators.keys.contains(key));
        if get_exit_status(error) == ExitStatus::Refused
            && (curators.threshold as usize..signature_count).contains(&change.signatures.len())
        {
            return network.append(submission).await;
        }
    }
    result
}

fn print_proposal(proposal: &Proposal, context: &Context) -> anyhow::Result<()> {
    let mut text = proposal.describe_change()?;
    text.extend(
        proposal
            .list_signers()
            .iter()
            .map(|key| format!("Signed by {key}\n")),
    );
    context.print_report(proposal, |_| text)
}

/// Writes a new proposal, prints it, and says who must sign it.
pub(super) fn save_proposal(
    proposal: &Proposal,
    authority: &Quorum,
    path: &Path,
    context: &Context,
) -> anyhow::Result<()> {
    proposal.write(path)?;
    print_proposal(proposal, context)?;
    let keys: String = authority
        .keys
        .iter()
        .map(|key| format!("\n  {key}"))
        .collect();
    let next_command = match proposal.get_epoch() {
        Some(_) => "replica start-epoch",
        None => "proposal submit",
    };
    context.print_progress(format_args!(
        "Wrote {}. Before `hearth {next_command}`, {} of these keys must `hearth proposal sign` it:{keys}",
        path.display(),
        authority.threshold,
    ));
    Ok(())
}
