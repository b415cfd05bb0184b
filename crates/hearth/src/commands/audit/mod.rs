mod builds;
mod log;
mod replacements;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::time::Duration;

use anyhow::anyhow;
use hearth_client::{AffectedPackage, Client, InstalledReplacement, Manifest};
use hearth_core::{ActionId, ClosureId, OutputRef, PackageName};
use hearth_evidence::confirm_yanks;
use hearth_inspect::{Finding, LogCheck, list_findings, list_outputs_of_unknown_level};
use hearth_verify::{Detail, Freshness, Query, Status, VerifiedGraph};
use serde::Serialize;

use self::replacements::ReplacementAudit;
use crate::client::{ProfileArguments, convert_client_error, open_client, warn_of_old_format};
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::format::{format_count, format_operators, format_table};
use crate::freshness::create_not_known_error;
use crate::network::NetworkArguments;
use crate::replacement::{format_affected_packages, format_replacement};

/// After this long without an answer from the log, the audit depends on the mirrors alone.
const LOG_TIMEOUT: Duration = Duration::from_secs(5);
/// The number of findings in the text report.
const MAX_SHOWN_COUNT: usize = 30;

/// Check installed packages and their build graphs against later dissent and revoked keys.
///
/// The exit status is 3 if an installed package no longer resolves to the same closure under the
/// policy, if its build graph has a yanked version, or if the dissenters on an action pass the draw
/// rule themselves. It is 4 if the log did not confirm the report, because a mirror can omit a finding.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    profile: ProfileArguments,
    /// Use this policy instead of the configured one: `default`, `three` or a policy file.
    #[arg(long)]
    policy: Option<String>,
    /// Instead, replay the whole log: recheck every signature, seed and admission rule, and list
    /// the operators who contradict accepted results.
    #[arg(long, conflicts_with = "policy")]
    log: bool,
    /// With --log, also report scheduled actions that no release explains. It keeps every action in
    /// memory.
    #[arg(long, requires = "log")]
    explain_actions: bool,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(Serialize)]
struct Report {
    action_count: usize,
    /// Whether the log's replicas listed the records and confirmed the yanks.
    is_checked_against_log: bool,
    /// Installed packages that the policy now refuses or resolves differently, with the cause.
    changed_packages: BTreeMap<OutputRef, String>,
    /// The yanked versions in the build graphs, with the message.
    yanked_packages: BTreeMap<PackageName, String>,
    /// The installed packages that run on another library than they were built against.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    replaced_packages: BTreeMap<OutputRef, InstalledReplacement>,
    /// The installed builds that may hold code of a replaced library.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    affected_packages: BTreeSet<AffectedPackage>,
    /// The contested ones first, then those that depend on revoked keys.
    #[serde(rename = "advisories")]
    findings: Vec<Finding>,
    /// Each package of the build graphs, if the log answered.
    builds: Vec<builds::PackageBuilds>,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    if arguments.log {
        return log::run(&arguments.network, arguments.explain_actions, context);
    }
    let client = open_client(context, arguments.policy.as_deref())?;
    let generation = arguments
        .profile
        .open_profile(context)?
        .read_current()
        .map_err(convert_client_error)?;
    let report = context.block_on(audit_manifest(&client, &generation.manifest, context))?;
    context.print_report(&report, format_report)?;
    let contested_count = report
        .findings
        .iter()
        .filter(|finding| finding.is_contested)
        .count();
    match contested_count + report.changed_packages.len() + report.yanked_packages.len() {
        0 if report.is_checked_against_log => Ok(()),
        0 => {
            let error =
                anyhow!("the log did not confirm this report, so it depends on the mirrors alone");
            Err(ExitStatus::Unavailable
                .wrap_with_hint(error, "a mirror can omit a finding; retry later"))
        }
        count => {
            let error = anyhow!("found {}", format_count(count, "serious finding"));
            let hint = "`hearth why PACKAGE` shows the records, and `hearth challenge PACKAGE` \
                        rebuilds it";
            Err(ExitStatus::Refused.wrap_with_hint(error, hint))
        }
    }
}

/// Fetches one graph for each release that a plain closure came from.
async fn fetch_graphs(
    client: &Client,
    manifest: &Manifest,
    detail: Detail,
) -> anyhow::Result<Vec<VerifiedGraph>> {
    let mut releases: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for (name, root) in manifest
        .roots
        .iter()
        .filter(|(_, root)| root.replacement.is_none())
    {
        releases
            .entry((root.channel.clone(), root.release_sequence))
            .or_default()
            .insert(name.clone());
    }
    let mut graphs = Vec::new();
    for ((channel, sequence), roots) in releases {
        let query = Query {
            release_sequence: Some(sequence),
            detail,
            roots,
            ..Query::new(channel, [])
        };
        graphs.push(fetch_installed_graph(client, manifest, query).await?);
    }
    Ok(graphs)
}

/// Fetches the graph of `query` with the variants of `manifest`, as far as the policy permits them.
async fn fetch_installed_graph(
    client: &Client,
    manifest: &Manifest,
    mut query: Query,
) -> anyhow::Result<VerifiedGraph> {
    query.installed_variants = manifest.list_waived_variants();
    let mut graph = client
        .fetch_graph(query)
        .await
        .map_err(convert_client_error)?;
    manifest.mark_local_builds(&mut graph);
    Ok(graph)
}

/// Lists the findings on `graph`. Only actions whose verdict a finding could change are fetched
/// in detail.
async fn collect_findings(
    client: &Client,
    manifest: &Manifest,
    graph: &VerifiedGraph,
    log_check: &LogCheck,
) -> anyhow::Result<Vec<Finding>> {
    let min_operators = client
        .get_policy()
        .draw
        .unwrap_or(graph.charter.services.target_policy)
        .min_operators;
    let needs_draw = |finding: &&Finding| {
        finding.dissenters.len() >= min_operators as usize || !finding.revoked_vouchers.is_empty()
    };
    let mut findings = list_findings(graph, log_check);
    let mut roots = list_outputs_of_unknown_level(graph, log_check);
    roots.extend(
        findings
            .iter()
            .filter(needs_draw)
            .map(Finding::to_output_ref),
    );
    findings.retain(|finding| !roots.contains(&finding.to_output_ref()));
    if !roots.is_empty() {
        let query = Query {
            release_sequence: Some(graph.release.sequence),
            detail: Detail::Roots,
            needs_later_rules: true,
            roots,
            ..Query::new(graph.release.channel.clone(), [])
        };
        let detailed_graph = fetch_installed_graph(client, manifest, query).await?;
        let all_findings = list_findings(&detailed_graph, log_check).into_iter();
        findings.extend(
            all_findings.filter(|finding| detailed_graph.roots.contains(&finding.to_output_ref())),
        );
    }
    Ok(findings)
}

/// A client without mirrors does not ask the log about its graphs, so the audit does.
async fn are_yanks_confirmed(client: &Client, graphs: &[VerifiedGraph]) -> bool {
    let network = client.get_genesis().compute_network_id();
    for graph in graphs {
        let is_confirmed = match graph.freshness {
            Freshness::AsOf => confirm_yanks(client.get_http(), network, graph, LOG_TIMEOUT).await,
            freshness => freshness == Freshness::Confirmed,
        };
        if !is_confirmed {
            return false;
        }
    }
    true
}

/// Returns an output in the installed closure `id` whose waived variant the policy does not permit.
fn find_refused_variant(
    graph: &VerifiedGraph,
    manifest: &Manifest,
    id: ClosureId,
) -> Option<OutputRef> {
    let packages = manifest
        .list_closure([id])
        .into_iter()
        .map(|id| &manifest.packages[&id]);
    packages
        .filter(|package| package.waived_by.is_some())
        .find_map(|package| {
            let name = package.to_output_ref();
            match graph.get_output(&name).map(|output| &output.status) {
                Some(Status::Waived { output, .. } | Status::Accepted { output })
                    if *output == package.output =>
                {
                    None
                }
                _ => Some(name),
            }
        })
}

async fn audit_manifest(
    client: &Client,
    manifest: &Manifest,
    context: &Context,
) -> anyhow::Result<Report> {
    let mut graphs = fetch_graphs(client, manifest, Detail::Minimal).await?;
    let plain_graph_count = graphs.len();
    let mut replacements = ReplacementAudit::fetch(client, manifest, Detail::Minimal).await?;
    graphs.extend(replacements.list_graphs(manifest));
    for graph in graphs.iter().filter(|graph| graph.release.domain.is_none()) {
        warn_of_old_format(&graph.release.channel, graph.release.sequence, context);
    }
    let actions: BTreeSet<ActionId> = graphs
        .iter()
        .flat_map(|graph| &graph.packages)
        .filter_map(|package| package.action)
        .collect();
    let action_count = actions.len();
    let log_answers = match graphs.last() {
        Some(graph) => {
            let log = hearth_client::create_log_client(
                client.get_http().clone(),
                client.get_genesis(),
                client.get_directories(),
            )
            .with_timeout(LOG_TIMEOUT);
            log.update_replicas(&graph.charter);
            tokio::try_join!(
                LogCheck::fetch(&log, actions),
                builds::fetch_builds(&log, &graphs)
            )
            .ok()
        }
        None => Some(Default::default()),
    };
    let (log_check, builds) = log_answers.unzip();
    let is_checked_against_log = log_check.is_some() && are_yanks_confirmed(client, &graphs).await;
    let mut findings = Vec::new();
    if let Some(log_check) = &log_check {
        for graph in &graphs {
            findings.extend(collect_findings(client, manifest, graph, log_check).await?);
        }
    } else {
        let mut graphs = fetch_graphs(client, manifest, Detail::Graph).await?;
        graphs.extend(
            ReplacementAudit::fetch(client, manifest, Detail::Graph)
                .await?
                .list_graphs(manifest),
        );
        for graph in graphs {
            findings.extend(list_findings(&graph, &LogCheck::default()));
        }
    }
    findings.sort_by_key(|finding| {
        (
            !finding.is_contested,
            !finding.depends_on_revoked_keys,
            finding.to_output_ref(),
            finding.action,
        )
    });
    findings.dedup_by_key(|finding| (finding.action, finding.output_name.clone()));

    let channels = graphs[..plain_graph_count]
        .chunk_by(|left, right| left.release.channel == right.release.channel);
    for graphs in channels.filter(|_| is_checked_against_log) {
        if let Err(error) = replacements.add_plain_graphs(client, graphs).await {
            tracing::info!(%error, "cannot verify the replacement of the latest release");
        }
    }
    let mut changed_packages = std::mem::take(&mut replacements.changed_packages);
    let mut yanked_packages = replacements.list_channel_yanks();
    for graph in &graphs {
        // A build dependency counts too, because it may be linked statically.
        for recipe in graph.packages.iter().map(|package| &package.recipe) {
            if let Some(yank) = graph.find_yank(&recipe.name, &recipe.version) {
                yanked_packages.insert(recipe.name.clone(), yank.message.clone());
            }
        }
        for (name, package) in graph
            .roots
            .iter()
            .filter_map(|name| Some((name, graph.get_output(name)?)))
        {
            let cause = match package.closure_id {
                Some(id) if id == manifest.roots[name].closure_id => {
                    match find_refused_variant(graph, manifest, id) {
                        Some(output) => format!(
                            "has a waived variant of {output} that the policy does not permit"
                        ),
                        None => continue,
                    }
                }
                Some(_) => {
                    "now resolves to another closure; `hearth upgrade` installs that one".to_owned()
                }
                None if package.status.is_known() => format!("is {}", package.status),
                None => {
                    let question = format!("whether {name} satisfies the policy");
                    return Err(create_not_known_error(&question, graph.cosigned_at));
                }
            };
            changed_packages.insert(name.clone(), cause);
        }
    }
    Ok(Report {
        action_count,
        is_checked_against_log,
        changed_packages,
        yanked_packages,
        replaced_packages: manifest
            .roots
            .iter()
            .filter_map(|(name, root)| Some((name.clone(), root.replacement.clone()?)))
            .collect(),
        affected_packages: replacements.list_affected_packages(client, manifest),
        findings,
        builds: builds.unwrap_or_default(),
    })
}

fn format_finding(finding: &Finding) -> Vec<[String; 2]> {
    let findings = [
        (
            &finding.dissenters,
            if finding.is_contested {
                "contested by"
            } else {
                "dissent by"
            },
        ),
        (&finding.equivocators, "another output signed later by"),
        (
            &finding.revoked_vouchers,
            if finding.depends_on_revoked_keys {
                "passes only with the revoked keys of"
            } else {
                "revoked keys of"
            },
        ),
    ];
    findings
        .into_iter()
        .filter(|(operators, _)| !operators.is_empty())
        .map(|(operators, label)| {
            [
                format!("  {}", finding.to_output_ref()),
                format!("{label} {}", format_operators(operators)),
            ]
        })
        .collect()
}

fn format_report(report: &Report) -> String {
    let actions = format_count(report.action_count, "action");
    let mut text = match report.findings.len() {
        0 => format!("Audited {actions}: no dissent and no revoked key\n"),
        count => format!("Audited {actions}: {count} with findings\n"),
    };
    text += &format_table(
        report
            .findings
            .iter()
            .take(MAX_SHOWN_COUNT)
            .flat_map(format_finding),
    );
    if report.findings.len() > MAX_SHOWN_COUNT {
        text += "  (--json lists more)\n";
    }
    text += &builds::format_builds(&report.builds);
    for (name, replacement) in &report.replaced_packages {
        text += &format_table([[format!("{name} is {}", format_replacement(replacement))]]);
    }
    text += &format_table(
        format_affected_packages(&report.affected_packages)
            .into_iter()
            .map(|line| [line]),
    );
    for (name, message) in &report.yanked_packages {
        text += &format_table([[format!("{name} is yanked:"), message.clone()]]);
    }
    for (name, cause) in &report.changed_packages {
        let _ = writeln!(text, "{name} {cause}");
    }
    text
}
