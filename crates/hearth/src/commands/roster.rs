use std::path::{Path, PathBuf};

use hearth_core::{Operator, Roster};
use serde_json::json;

use super::proposal::save_proposal;
use crate::admin::{Proposal, RosterFile};
use crate::context::Context;
use crate::format::format_table;
use crate::governance::NetworkState;
use crate::network::NetworkArguments;

/// Show the operators, or propose to admit, reweight or suspend some.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the operators with their root keys and draw weights.
    Show,
    /// Write a proposal that makes the roster match a file, with the best weight cap.
    Propose {
        /// A TOML file with one `[[operator]]` table for each operator.
        file: PathBuf,
        /// The proposal file to write.
        #[arg(long, short, value_name = "FILE")]
        output: PathBuf,
    },
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    match arguments.command {
        Command::Show => {
            let roster = context
                .block_on(NetworkState::fetch(&arguments.network, context))?
                .roster;
            context.print_report(&roster, format_roster)
        }
        Command::Propose { file, output } => {
            propose_update(&file, &output, &arguments.network, context)
        }
    }
}

fn propose_update(
    file: &Path,
    output: &Path,
    network: &NetworkArguments,
    context: &Context,
) -> anyhow::Result<()> {
    let roster_file = RosterFile::read(file)?;
    let network = context.block_on(NetworkState::fetch(network, context))?;
    let policy = &network
        .risk_divisor
        .divide_risk(network.charter.services.target_policy);
    let (update, plans, deferred_count) = roster_file.create_update(&network.roster, policy)?;
    for plan in plans {
        context.print_progress(format_args!(
            "{}: {} operators, capacity capped at {:.1}, about {} builds per action",
            plan.platform, plan.operator_count, plan.capacity_cap, plan.quorum_size
        ));
        if plan.operator_count < policy.min_operators as usize {
            context.print_warning(format_args!(
                "nothing is accepted on {} with fewer than {} operators",
                plan.platform, policy.min_operators
            ));
        }
    }
    if update.changes.is_empty() {
        return context.print_report(&json!(null), |_| {
            "The roster already matches the file".into()
        });
    }
    if deferred_count > 0 {
        context.print_warning(format_args!(
            "{deferred_count} changes do not fit in one log entry; propose again after submitting"
        ));
    }
    network.roster.apply_update(&update)?;
    let proposal = Proposal::from_roster_update(network.id, update);
    save_proposal(&proposal, &network.charter.curators, output, context)
}

fn format_roster(roster: &Roster) -> String {
    let format_row = |(id, operator): (usize, &Operator)| {
        let weights = operator
            .weights
            .iter()
            .map(|(platform, weight)| format!("{platform}={weight}"));
        let weights = weights.reduce(|left, right| format!("{left} {right}"));
        let name = operator.name.to_string();
        let key = operator.root_key.to_string();
        [
            id.to_string(),
            name,
            key,
            weights.unwrap_or_else(|| "suspended".into()),
        ]
    };
    let header = ["ID", "OPERATOR", "ROOT KEY", "WEIGHTS"].map(str::to_owned);
    format_table(
        [header]
            .into_iter()
            .chain(roster.operators.iter().enumerate().map(format_row)),
    )
}
