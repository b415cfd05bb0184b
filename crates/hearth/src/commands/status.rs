use hearth_api::status::{ReleaseQuery, ReleaseStatus};
use hearth_client::{AcceptedCheck, Client, ClientError};
use hearth_core::{OutputRef, PackageName, Platform, Release};
use hearth_verify::{CHECK_NAME, Query, ReplacementTrailer};
use serde::Serialize;

use crate::context::Context;
use crate::exit::ExitStatus;
use crate::format::{format_names, format_table};
use crate::network::NetworkArguments;
use crate::release_status::{
    StatusArguments, WaitArguments, fetch_status, format_status, require_finished,
};
use crate::replacement::ReplacementReport;

/// Show how far a release is built, and what it waits for.
///
/// The log reports what is accepted under the network's policy, and a mirror what can be fetched.
/// `install` verifies everything itself.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Report only on this package and the build graph below it.
    package: Option<PackageName>,
    /// The platform of the package [default: this machine's].
    #[arg(long, requires = "package")]
    platform: Option<Platform>,
    #[command(flatten)]
    release: StatusArguments,
    #[command(flatten)]
    wait: WaitArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    status: &'a ReleaseStatus,
    #[serde(skip_serializing_if = "Option::is_none")]
    replacement: Option<ReplacementStatus>,
}

/// The run-time replacement of a channel's latest release, verified under the network's policy.
#[derive(Serialize)]
struct ReplacementStatus {
    trailer: ReplacementTrailer,
    /// Whether clients use it.
    is_installable: bool,
    /// Escape it before display.
    detail: String,
    /// The package that the query names.
    package: Option<OutputRef>,
    #[serde(flatten)]
    package_report: ReplacementReport,
}

impl ReplacementStatus {
    async fn fetch(
        client: &Client,
        release: &Release,
        trailer: ReplacementTrailer,
        selection: ReleaseQuery,
    ) -> Self {
        let query = Query {
            release_sequence: Some(release.sequence),
            platform: selection.platform.unwrap_or_else(Platform::get_host),
            ..Query::new(release.channel.clone(), selection.package)
        };
        let result = match client.select_check(&query, release).await {
            Ok(Some(check)) => check.find_any_yank().map_or_else(
                || Ok(format_check(&check, &trailer)),
                |yank| Err(yank.to_string()),
            ),
            Ok(None) => Err(format!("the release has no check for {}", query.platform)),
            Err(ClientError::UnusableReplacement(reason)) => Err(reason),
            Err(error) => Err(error.to_string()),
        };
        let package = query.roots.first().cloned();
        let mut package_report = ReplacementReport::default();
        if let Some(name) = package.as_ref().filter(|_| result.is_ok())
            && let Ok(graph) = client.fetch_graph(query.clone()).await
        {
            package_report = ReplacementReport::fetch(client, &query, &graph, name).await;
        }
        Self {
            trailer,
            is_installable: result.is_ok(),
            detail: result.unwrap_or_else(|reason| format!("not installable: {reason}")),
            package,
            package_report,
        }
    }

    fn format_lines(&self) -> String {
        let package_lines = self
            .package
            .iter()
            .map(|name| self.package_report.format_lines(name));
        format!(
            "\n{}{}",
            format_table([[format!("Replacement: {}", self.detail)]]),
            String::from_iter(package_lines)
        )
    }
}

fn format_check(check: &AcceptedCheck, trailer: &ReplacementTrailer) -> String {
    let replacement = &check.replacement;
    let libraries = replacement
        .get_scope()
        .libraries
        .iter()
        .filter_map(|name| replacement.get_new_package(name));
    let libraries = Vec::from_iter(
        libraries.map(|package| format!("{} {}", package.recipe.name, package.recipe.version)),
    );
    let Release {
        channel, sequence, ..
    } = &replacement.graph.release;
    let cause = check
        .skipped_yank
        .iter()
        .map(|yank| format!(", because {yank}"));
    format!(
        "builds of release {} are installable with {} from {channel} release {sequence}, checked by {CHECK_NAME} {}{}",
        format_names(trailer.list_bases(&replacement.release)),
        format_names(&libraries),
        replacement.get_check().recipe.version,
        String::from_iter(cause)
    )
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments {
        package,
        platform,
        release,
        mut wait,
        network: network_arguments,
    } = arguments;
    let network = network_arguments.connect(context)?;
    let (logged, replacement) = context.block_on(async {
        let start_time = std::time::Instant::now();
        let Ok(heads) =
            tokio::time::timeout(wait.compute_max_duration(), network.fetch_heads()).await
        else {
            let error = anyhow::anyhow!("the log did not answer within --timeout");
            return Err(ExitStatus::Unavailable.wrap_error(error));
        };
        let (charter, state) = heads?;
        let (client, channel, query) =
            release.select_from_heads(&network, (&charter, &state), context)?;
        wait.elapsed_time = start_time.elapsed();
        let platform = Some(platform.unwrap_or_else(Platform::get_host));
        let query = ReleaseQuery {
            package,
            platform,
            ..query
        };
        let logged = fetch_status(&client, &channel, &query, &wait, context).await?;
        let latest = &state.releases[&channel].1.body;
        let trailer = ReplacementTrailer::from_release(latest).filter(|trailer| {
            let progress = logged.status.progress;
            let is_rebuilt = matches!(trailer, ReplacementTrailer::Bases(_))
                && progress.count_accepted() == progress.package_count;
            latest.sequence == logged.status.sequence && !is_rebuilt
        });
        let Some(trailer) = trailer else {
            return Ok((logged, None));
        };
        let client = network_arguments.open_publisher_client(context, &channel, &charter)?;
        Ok((
            logged,
            Some(ReplacementStatus::fetch(&client, latest, trailer, query).await),
        ))
    })?;
    let report = Report {
        status: &logged.status,
        replacement,
    };
    context.print_report(&report, |report| {
        format_status(report.status)
            + &String::from_iter(
                report
                    .replacement
                    .iter()
                    .map(ReplacementStatus::format_lines),
            )
    })?;
    if wait.wait {
        require_finished(&logged)?;
    }
    Ok(())
}
