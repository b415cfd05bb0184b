use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context as _;
use hearth_core::{Format, OperatorName, Platform, PublicKey, Roster, RosterHistory};
use hearth_io::{ClientOptions, build_client};
use hearth_verify::DrawRule;
use hearth_verify::weights::{WEIGHT_PER_CAPACITY, select_weight_cap};
use serde::Serialize;
use serde_json::json;

use super::proposal::save_proposal;
use super::replica::CHARTER_TIMEOUT;
use crate::admin::{
    CapacitySamples, JoinRequests, Proposal, RosterEdit, RosterFile, format_roster_file,
};
use crate::context::Context;
use crate::exit::{ExitStatus, WithExitStatus, get_exit_status};
use crate::format::format_table;
use crate::governance::NetworkState;
use crate::network::NetworkArguments;

/// `measure` takes at least this many samples, and at least one a minute.
const MIN_SAMPLE_COUNT: u32 = 10;
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(60);
const LOG_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_DURATION: Duration = Duration::from_secs(90 * 86_400);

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
    /// Print the roster as a file for `roster propose`.
    Export,
    /// Write a proposal that makes the roster match a file, with the best weight cap.
    Propose {
        /// A TOML file with one `[[operator]]` table for each operator.
        file: PathBuf,
        /// The proposal file to write.
        #[arg(long, short, value_name = "FILE")]
        output: PathBuf,
    },
    /// Write a proposal that admits the operators who applied with `operator apply`.
    Admit {
        /// The applicants' request files, or directories of them.
        #[arg(required = true)]
        requests: Vec<PathBuf>,
        /// The proposal file to write.
        #[arg(long, short, value_name = "FILE")]
        output: PathBuf,
    },
    /// Watch the fleet, and write a proposal that sets each weight to the capacity that was delivered.
    ///
    /// That is the mean of slots times measured speed over the machines that accept runs. It at most
    /// doubles a weight, and suspends nobody.
    Measure {
        /// How long to watch. It should cover the volunteers' daily cycle, and a rebuild.
        #[arg(long, default_value = "24h", value_parser = parse_duration)]
        duration: Duration,
        /// The proposal file to write.
        #[arg(long, short, value_name = "FILE")]
        output: PathBuf,
    },
}

fn parse_duration(text: &str) -> Result<Duration, String> {
    let duration = humantime::parse_duration(text.trim()).ok();
    duration
        .filter(|duration| (Duration::from_secs(1)..=MAX_DURATION).contains(duration))
        .ok_or_else(|| "expected a duration from `1s` to `90d`, such as `24h`".to_owned())
}

#[derive(Serialize)]
struct OperatorReport<'a> {
    name: &'a OperatorName,
    root_key: PublicKey,
    capacity: BTreeMap<&'a Platform, f64>,
    /// After the cap.
    weights: BTreeMap<&'a Platform, u32>,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let fetch_network = || {
        context.block_on(async {
            let network = NetworkState::fetch(&arguments.network, context).await?;
            anyhow::Ok((network.fetch_rosters().await?, network))
        })
    };
    match &arguments.command {
        Command::Show => print_roster(fetch_network()?.0.get_roster(), context),
        Command::Export => {
            let text = format_roster_file(fetch_network()?.0.get_roster());
            context.print_report(&text, String::clone)
        }
        Command::Propose { file, output } => {
            let roster_file = RosterFile::read(file)?;
            let (history, network) = fetch_network()?;
            let edit = roster_file.create_edit(history.get_roster())?;
            propose_edit(edit, history, &network, output, context)
        }
        Command::Measure { duration, output } => {
            // A mistyped path would otherwise show only after the measurement.
            tempfile::tempfile_in(std::path::absolute(output)?.with_file_name(""))
                .with_context(|| format!("cannot write {}", output.display()))
                .with_exit_status(ExitStatus::InvalidInput)?;
            let (first, network) = fetch_network()?;
            let samples = context.block_on(async {
                sample_capacities(&network, *duration, context)
                    .await
                    .with_exit_status(ExitStatus::Unavailable)
            })?;
            // The samples exist only in this process, so it outlasts an outage of the log.
            let (history, network) = loop {
                match fetch_network() {
                    Err(error) if get_exit_status(&error) == ExitStatus::Unavailable => {
                        context.print_warning(format_args!("{error:#}; retrying"));
                        std::thread::sleep(LOG_RETRY_DELAY);
                    }
                    result => break result?,
                }
            };
            let edit = samples.create_edit(first.get_roster(), history.get_roster());
            if edit.is_empty() {
                return context.print_report(&json!(null), |_| {
                    "The weights already match the measurement".into()
                });
            }
            propose_edit(edit, history, &network, output, context)
        }
        Command::Admit { requests, output } => {
            let (history, network) = fetch_network()?;
            let edit =
                JoinRequests::read(requests, &network.id)?.create_edit(history.get_roster())?;
            if edit.is_empty() {
                return context.print_report(&json!(null), |_| {
                    "The roster already lists every applicant".into()
                });
            }
            propose_edit(edit, history, &network, output, context)
        }
    }
}

async fn sample_capacities(
    network: &NetworkState,
    duration: Duration,
    context: &Context,
) -> anyhow::Result<CapacitySamples> {
    let http = build_client(&ClientOptions::default())?;
    let attempt_count =
        (duration.div_duration_f64(MAX_SAMPLE_INTERVAL).ceil() as u32).max(MIN_SAMPLE_COUNT);
    let mut samples = CapacitySamples::default();
    let schedulers = &network.charter.services.schedulers;
    samples.fetch_sample(&http, schedulers).await?;
    context.print_progress(format_args!(
        "Watching the fleet for {}",
        humantime::format_duration(duration)
    ));
    for _ in 0..attempt_count {
        tokio::time::sleep(duration / attempt_count).await;
        // A new scheduler takes over some of the operators.
        let (Ok(charter) | Err(charter)) = network.log.refresh_charter(CHARTER_TIMEOUT).await;
        let schedulers = &charter.services.schedulers;
        if let Err(error) = samples.fetch_sample(&http, schedulers).await {
            context.print_warning(format_args!("skipping a sample: {error:#}"));
        }
    }
    let sample_count = samples.count_samples();
    anyhow::ensure!(
        2 * sample_count > attempt_count,
        "all schedulers answered only {sample_count} of {} times",
        attempt_count + 1
    );
    anyhow::ensure!(
        samples.has_capacity(),
        "the schedulers report no machine that accepts runs"
    );
    Ok(samples)
}

/// Returns every operator's capped weight on each platform.
fn list_weights(roster: &Roster) -> BTreeMap<&Platform, Vec<u32>> {
    let platforms = BTreeSet::from_iter(
        roster
            .operators
            .iter()
            .flat_map(|operator| operator.weights.keys()),
    );
    platforms
        .into_iter()
        .map(|platform| (platform, roster.get_weights(platform)))
        .collect()
}

fn propose_edit(
    edit: RosterEdit,
    mut history: RosterHistory,
    network: &NetworkState,
    output: &Path,
    context: &Context,
) -> anyhow::Result<()> {
    let base = history.get_roster().clone();
    let weight_cap = select_weight_cap(&network.charter.services.target_policy);
    let changes_operators = !edit.is_empty();
    let changes = edit.into_changes(&base, weight_cap);
    if changes_operators || weight_cap != base.weight_cap {
        for change in &changes {
            history
                .apply_change(u64::MAX, change)
                .map_err(anyhow::Error::from)
                .with_exit_status(ExitStatus::InvalidInput)?;
        }
    }
    let weights = list_weights(history.get_roster());
    let is_unchanged = !changes_operators && weights == list_weights(&base);
    for (platform, weights) in weights {
        print_platform(platform, weights, network, context);
    }
    if is_unchanged {
        return context.print_report(&json!(null), |_| {
            "The roster already matches the file".into()
        });
    }
    let proposal = Proposal::from_roster_changes(network.id, changes);
    save_proposal(&proposal, &network.charter.curators, output, context)
}

fn print_platform(
    platform: &Platform,
    weights: Vec<u32>,
    network: &NetworkState,
    context: &Context,
) {
    let policy = network
        .risk_divisor
        .divide_risk(network.charter.services.target_policy);
    let capacity_cap = f64::from(weights.iter().copied().max().unwrap_or(0)) / WEIGHT_PER_CAPACITY;
    let rule = DrawRule::new(weights, &policy, Format::LATEST);
    let operator_count = rule.table().operator_count();
    context.print_progress(format_args!(
        "{platform}: {operator_count} operators, capacity capped at {capacity_cap:.1}, about {} builds per action",
        rule.quorum_size()
    ));
    if operator_count < policy.min_operators as usize {
        context.print_warning(format_args!(
            "nothing is accepted on {platform} with fewer than {} operators",
            policy.min_operators
        ));
    }
}

fn print_roster(roster: &Roster, context: &Context) -> anyhow::Result<()> {
    let weights = list_weights(roster);
    let operators = Vec::from_iter(
        roster
            .operators
            .iter()
            .enumerate()
            .map(|(index, operator)| {
                let uncapped = operator.weights.iter();
                OperatorReport {
                    name: &operator.name,
                    root_key: operator.root_key,
                    capacity: uncapped
                        .map(|(platform, weight)| {
                            (platform, f64::from(*weight) / WEIGHT_PER_CAPACITY)
                        })
                        .collect(),
                    weights: operator
                        .weights
                        .keys()
                        .map(|platform| (platform, weights[platform][index]))
                        .collect(),
                }
            }),
    );
    let report = json!({
        "sequence": roster.sequence,
        "hash": roster.hash,
        "operators": operators,
        "root_key_owners": roster.root_key_owners,
    });
    context.print_report(&report, |_| format_operators(&operators))
}

fn format_operators(operators: &[OperatorReport<'_>]) -> String {
    let format_row = |(id, operator): (usize, &OperatorReport<'_>)| {
        let weights = operator
            .weights
            .iter()
            .map(|(platform, weight)| format!("{platform}={weight}"));
        let weights = weights.reduce(|left, right| format!("{left} {right}"));
        [
            id.to_string(),
            operator.name.to_string(),
            operator.root_key.to_string(),
            weights.unwrap_or_else(|| "suspended".into()),
        ]
    };
    let header = ["ID", "OPERATOR", "ROOT KEY", "WEIGHTS"].map(str::to_owned);
    format_table(
        [header]
            .into_iter()
            .chain(operators.iter().enumerate().map(format_row)),
    )
}
