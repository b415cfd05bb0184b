use anyhow::anyhow;
use hearth_api::status::{ReleaseQuery, StatusClient};
use hearth_core::{ActionId, OperatorName, Outcome, PackageName};
use hearth_inspect::{fetch_log, fetch_run_log};
use hearth_verify::RecordReport;
use serde::Serialize;

use crate::client::convert_client_error;
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::inspection::{Inspection, PackageArguments, convert_artifact_error};

/// The number of runs whose logs are tried.
const MAX_ATTEMPT_COUNT: usize = 4;

/// Show the build log of a package.
///
/// The log is what its builder signed. Control characters in it are escaped.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    package: PackageArguments,
    /// Show this operator's log [default: a run that gave the accepted output, or else a failure].
    #[arg(long, value_name = "NAME")]
    operator: Option<OperatorName>,
}

#[derive(Serialize)]
struct Report {
    package: PackageName,
    action: Option<ActionId>,
    operator: OperatorName,
    is_success: bool,
    log: String,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let report = context.block_on(async {
        let inspection = arguments.package.inspect_package(context).await?;
        find_log(&inspection, arguments.operator).await
    })?;
    let outcome = if report.is_success {
        "successful"
    } else {
        "failed"
    };
    context.print_progress(format_args!(
        "The {outcome} build of {} by {}:",
        report.package, report.operator
    ));
    context.print_report(&report, |report| report.log.clone())
}

async fn find_log(
    inspection: &Inspection,
    selected_operator: Option<OperatorName>,
) -> anyhow::Result<Report> {
    let package = inspection.get_resolved_package()?;
    let name = &package.recipe.name;
    let mut runs: Vec<_> = package
        .records
        .iter()
        .filter(|record| record.to_vote().is_some())
        .filter_map(|record| {
            Some((
                &inspection.graph.roster.get_operator(record.operator)?.name,
                record,
            ))
        })
        .filter(|(operator, _)| {
            selected_operator
                .as_ref()
                .is_none_or(|selected| selected == *operator)
        })
        .collect();
    if runs.is_empty() {
        inspection.require_all_votes(&format!("whether {name} has such a run"))?;
        require_buildable(inspection).await?;
    }
    let is_success = |record: &RecordReport| matches!(record.outcome, Outcome::Success { .. });
    let output = inspection.get_output();
    let is_accepted = |record: &RecordReport| {
        let blob = record
            .get_vouched_outputs()
            .and_then(|run| run.get(&output.name));
        blob.is_some() && blob.copied() == output.status.get_blob()
    };
    runs.sort_by_key(|(_, record)| (!is_accepted(record), is_success(record), record.operator));

    let hint = format!(
        "{} lists what each operator reported",
        inspection.format_command("why", name)
    );
    let mut error =
        ExitStatus::InvalidInput.wrap_with_hint(anyhow!("{name} has no such run"), hint);
    for (operator, record) in runs.into_iter().take(MAX_ATTEMPT_COUNT) {
        match fetch_record_log(inspection, record).await {
            Ok(log) => {
                let action = package.action;
                let is_success = is_success(record);
                return Ok(Report {
                    package: name.clone(),
                    action,
                    operator: operator.clone(),
                    is_success,
                    log,
                });
            }
            Err(cause) => error = cause,
        }
    }
    Err(error)
}

/// A build that exceeds a machine's limits leaves no record, so only the scheduler knows of it.
async fn require_buildable(inspection: &Inspection) -> anyhow::Result<()> {
    let client = &inspection.client;
    let graph = &inspection.graph;
    let recipe = &inspection.get_package().recipe;
    let query = ReleaseQuery {
        sequence: Some(graph.release.sequence),
        package: Some(recipe.name.clone()),
        platform: Some(recipe.platform.clone()),
    };
    let status_client = StatusClient::new(
        client.get_http().clone(),
        client.get_genesis(),
        &graph.charter,
    );
    let status = status_client
        .fetch_planner_status(&graph.release.channel, &query)
        .await;
    match status.and_then(|status| status.package).filter(|package| package.is_unbuildable) {
        None => Ok(()),
        Some(package) => Err(ExitStatus::Refused.wrap_with_hint(
            anyhow!("no build of {} has finished: {}", package.name, package.detail.unwrap_or_default()),
            "state its needs under `resources` in the recipe; it resumes when a capable builder is online",
        )),
    }
}

async fn fetch_record_log(
    inspection: &Inspection,
    record: &RecordReport,
) -> anyhow::Result<String> {
    if let Outcome::Failure { log } = record.outcome {
        return fetch_log(&inspection.create_fetcher(), log)
            .await
            .map_err(convert_artifact_error);
    }
    let client = &inspection.client;
    let package = inspection.get_package();
    let sources = client
        .list_evidence_sources()
        .map_err(convert_client_error)?;
    let urls: Vec<_> = sources
        .iter()
        .filter_map(|source| source.get_url().cloned())
        .collect();
    let network = client.get_genesis().compute_network_id();
    if let Some(action) = package.action
        && let Some(log) =
            fetch_run_log(client.get_http(), &urls, &network, action, record.key).await
    {
        return Ok(log);
    }
    let error = anyhow!(
        "no mirror has the log of a successful build of {}",
        package.recipe.name
    );
    let hint = "only command recipes have one, and mirrors keep it while they have space";
    Err(ExitStatus::Unavailable.wrap_with_hint(error, hint))
}
