use std::collections::{BTreeMap, BTreeSet};

use anyhow::anyhow;
use futures::future::join_all;
use hearth_api::fleet::{
    BUILDER_VERSIONS_PATH, BuilderVersion, ListedNode, fetch_json, fetch_listed_nodes,
    select_rules_version,
};
use hearth_api::log::{ReplicaStatus, STATUS_PATH};
use hearth_api::status::MAX_STATUS_BYTES;
use hearth_api::{LogClient, UrlOverrides};
use hearth_core::{Charter, MIN_APPEND_RULES_VERSION, OperatorName};
use hearth_io::HttpClient;
use hearth_io::version::NodeVersion;
use serde::Serialize;

use super::replica::CHARTER_TIMEOUT;
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::format::{format_operators, format_table};
use crate::network::{Network, NetworkArguments};

/// Show the release of every node, the active rules, and the nodes that prevent later rules.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(Serialize)]
struct FleetReport {
    nodes: Vec<ListedNode>,
    leader_url: Option<String>,
    builders: Vec<BuilderGroup>,
    rules_version: Option<u32>,
    rules_blockers: Vec<String>,
}

/// The machines that report one version.
#[derive(Default, Serialize)]
struct BuilderGroup {
    version: Option<NodeVersion>,
    machine_count: usize,
    operators: BTreeSet<OperatorName>,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let (report, is_charter_confirmed) = context.block_on(async {
        let Network { http, log, .. } = arguments.network.connect(context)?;
        // The signed amendments name the nodes, also while the log is down or runs release 0.1.0.
        let result = log.refresh_charter(CHARTER_TIMEOUT).await;
        let (Ok(charter) | Err(charter)) = &result;
        let report = fetch_report(&http, result.is_ok().then_some(&log), charter, context).await;
        anyhow::Ok((report, result.is_ok()))
    })?;
    context.print_report(&report, format_report)?;
    if !is_charter_confirmed && report.leader_url.is_none() {
        let error = anyhow!("the log is unavailable, so the list of nodes may be outdated");
        let hint = "`hearth replica status` shows what the replicas wait for";
        return Err(ExitStatus::Unavailable.wrap_with_hint(error, hint));
    }
    Ok(())
}

/// `log` is `None` if it has just failed to answer.
async fn fetch_report(
    http: &HttpClient,
    log: Option<&LogClient>,
    charter: &Charter,
    context: &Context,
) -> FleetReport {
    let fetch_status = async |url: &String| {
        let status =
            fetch_json::<ReplicaStatus>(http, [url, STATUS_PATH].concat(), MAX_STATUS_BYTES);
        Some((url.clone(), status.await.ok()?))
    };
    let overrides = UrlOverrides::default();
    let (nodes, statuses, builders) = futures::join!(
        fetch_listed_nodes(http, charter, &overrides),
        join_all(
            charter
                .replicas
                .iter()
                .map(|replica| fetch_status(&replica.url))
        ),
        fetch_builders(http, log, charter, context),
    );
    let statuses = statuses.iter().flatten();
    let rules_version = statuses
        .clone()
        .filter_map(|(_, status)| status.rules_version)
        .max();
    // A leader keeps its role when it loses its majority.
    let has_majority = |leader: &ReplicaStatus| {
        let supporters = statuses.clone().filter(|(_, each)| {
            (each.epoch, each.term, each.leader_id) == (leader.epoch, leader.term, leader.leader_id)
        });
        supporters.count() >= charter.get_majority()
    };
    let leader = statuses
        .clone()
        .find(|(_, status)| status.role == "leader" && has_majority(status));
    // The leader decides, and may not reach a node that this machine reaches.
    let mut rules_blockers =
        leader.map_or_else(Vec::new, |(_, status)| status.rules_blockers.clone());
    if rules_blockers.is_empty() {
        let active_version = rules_version.unwrap_or(0).max(MIN_APPEND_RULES_VERSION);
        let max_version = nodes
            .iter()
            .map(ListedNode::get_max_rules_version)
            .fold(0, u32::max);
        rules_blockers = select_rules_version(&nodes, active_version, max_version).1;
    }
    FleetReport {
        leader_url: leader.map(|(url, _)| url.clone()),
        nodes,
        builders,
        rules_version,
        rules_blockers,
    }
}

async fn fetch_builders(
    http: &HttpClient,
    log: Option<&LogClient>,
    charter: &Charter,
    context: &Context,
) -> Vec<BuilderGroup> {
    let fetch_versions = async |url: &String| {
        let versions = fetch_json::<Vec<BuilderVersion>>(
            http,
            [url, BUILDER_VERSIONS_PATH].concat(),
            MAX_STATUS_BYTES,
        );
        versions.await.unwrap_or_else(|error| {
            context.print_warning(format_args!(
                "scheduler {url} does not report its builders: {error}"
            ));
            Vec::new()
        })
    };
    let schedulers = charter.services.schedulers.iter();
    let mut builders = join_all(schedulers.map(|scheduler| fetch_versions(&scheduler.url)))
        .await
        .concat();
    // A machine that has moved between two schedulers is listed by both.
    builders.sort_by(|left, right| (left.key, &right.version).cmp(&(right.key, &left.version)));
    builders.dedup_by_key(|builder| builder.key);
    if builders.is_empty() {
        return Vec::new();
    }
    let heads = match log {
        Some(log) => log.fetch_heads().await.map_err(anyhow::Error::from),
        None => Err(anyhow!("the log has not confirmed the charter")),
    };
    let heads = heads.inspect_err(|error| {
        context.print_warning(format_args!("cannot name the builders' operators: {error}"));
    });
    let roster = heads.ok().map(|(_, roster, _)| roster);
    let mut groups = BTreeMap::<_, BuilderGroup>::new();
    for builder in builders {
        let group = groups.entry(builder.version.clone()).or_default();
        group.version = builder.version;
        group.machine_count += 1;
        let operator = roster
            .as_ref()
            .and_then(|roster| roster.get_operator(builder.operator));
        group
            .operators
            .extend(operator.map(|operator| operator.name.clone()));
    }
    groups.into_values().collect()
}

fn format_row(
    role: &str,
    name: String,
    version: Option<&NodeVersion>,
    note: String,
) -> [String; 5] {
    let (release, rules_version) = match version {
        Some(version) => (
            version.release.clone(),
            version.max_rules_version.to_string(),
        ),
        None => ("unknown".to_owned(), "-".to_owned()),
    };
    [role.to_owned(), name, release, rules_version, note]
}

fn format_report(report: &FleetReport) -> String {
    let mut rows = vec![["ROLE", "NODE", "RELEASE", "RULES", "NOTE"].map(str::to_owned)];
    for node in &report.nodes {
        let is_leader = report.leader_url.as_ref() == Some(&node.url);
        let note = node
            .error
            .as_deref()
            .or(is_leader.then_some("leader"))
            .unwrap_or_default();
        rows.push(format_row(
            node.role,
            node.url.clone(),
            node.version.as_ref(),
            note.to_owned(),
        ));
    }
    for group in &report.builders {
        let operators = format_operators(&Vec::from_iter(group.operators.iter().cloned()));
        let name = format!("{} online", group.machine_count);
        rows.push(format_row(
            "builders",
            name,
            group.version.as_ref(),
            operators,
        ));
    }
    let mut text = format_table(rows);
    if let Some(version) = report.rules_version {
        text += &format!("\nVersion {version} of the rules is active.\n");
    }
    if !report.rules_blockers.is_empty() {
        text += "Later rules wait for these nodes:\n";
        text += &format_table(
            report
                .rules_blockers
                .iter()
                .map(|blocker| [format!("  {blocker}")]),
        );
    }
    text
}
