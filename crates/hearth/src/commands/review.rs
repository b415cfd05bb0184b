use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::OnceLock;

use anyhow::anyhow;
use hearth_api::build_times::fetch_build_seconds;
use hearth_api::status::StatusClient;
use hearth_collection::{Collection, Difference};
use hearth_core::{ChannelName, Format, PackageName, Platform, RiskDivisors, TrieLink};
use hearth_transfer::{Fetcher, Source};
use hearth_verify::{DrawRule, Query, Status, get_check_name};
use serde::Serialize;

use crate::client::convert_client_error;
use crate::collection::load_next_release;
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::format::{format_count, format_names};
use crate::local_build::{BuildError, GraphArguments, GraphBuild};
use crate::network::convert_log_error;
use crate::replacement::{keep_channel_fixes, plan_release};

/// Show what publishing a directory of recipes would rebuild, and what would newly fail.
///
/// It compares the directory with the latest release of a channel. It then builds the added and
/// changed packages and some of their dependents on this machine. Nothing is published. The exit
/// status is 3 if a package newly fails.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The directory whose *.toml files define the packages.
    directory: PathBuf,
    /// Review a publication of only these packages and their dependencies.
    packages: Vec<PackageName>,
    /// The number of dependents to build: the nearest first, and then those with the most demand.
    #[arg(long, value_name = "COUNT", default_value_t = 10)]
    dependents: usize,
    /// Only compare.
    #[arg(long, conflicts_with = "dependents")]
    no_build: bool,
    #[command(flatten)]
    build: GraphArguments,
}

#[derive(Serialize)]
struct Report {
    channel: ChannelName,
    /// `None` if the channel has no release.
    release_sequence: Option<u64>,
    added: Vec<PackageName>,
    changed: Vec<PackageName>,
    metadata_only: Vec<PackageName>,
    removed: Vec<PackageName>,
    /// The added and changed packages and all their dependents.
    invalidated: Vec<PackageName>,
    /// `None` if no planner reports a builder.
    expected_seconds: Option<u64>,
    results: BTreeMap<BuildResult, Vec<PackageName>>,
    /// The changed headers and static archives of the replaced libraries, if their check was built.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    embeddable_files: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum BuildResult {
    Built,
    /// The package fails in the channel too.
    StillFailing,
    NewlyFailing,
    /// A dependency failed.
    Skipped,
    /// This machine prevented an outcome.
    NotKnown,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let report = context.block_on(review_collection(&arguments, context))?;
    context.print_report(&report, format_report)?;
    if let Some(names) = report.results.get(&BuildResult::NewlyFailing) {
        let hint = match names.iter().find(|name| *name != get_check_name()) {
            Some(name) => format!("debug with `hearth build {} {name} --shell`", arguments.directory.display()),
            None => "keep what the check's log lists as missing and make its tests pass, or remove `replaces`".to_owned(),
        };
        return Err(ExitStatus::Refused.wrap_with_hint(
            anyhow!("{} would newly fail", format_count(names.len(), "package")),
            hint,
        ));
    }
    match report.results.get(&BuildResult::NotKnown) {
        Some(names) => Err(anyhow!("this machine cannot build {}", format_names(names))),
        None => Ok(()),
    }
}

async fn review_collection(arguments: &Arguments, context: &Context) -> anyhow::Result<Report> {
    let network = arguments.build.network.connect(context)?;
    let (charter, roster, state) = network.log.fetch_heads().await.map_err(convert_log_error)?;
    let channel = network.select_channel(arguments.build.channel.clone(), &charter, context)?;
    let collection = load_next_release(
        &arguments.directory,
        &arguments.packages,
        &network,
        (&charter, &state),
        &channel,
        context,
    )
    .await?;
    let networks = (&arguments.build.network, &network);
    let mut planned =
        plan_release(collection, networks, (&charter, &state), &channel, context).await?;
    let result = keep_channel_fixes(
        &mut planned,
        networks,
        (&charter, &state),
        &channel,
        context,
    );
    if let Err(reverted) = result.await? {
        context.print_warning(reverted);
    }
    let collection = planned.collection;
    let release = state
        .releases
        .get(&channel)
        .map(|(_, release)| &release.body);
    let root = release.map_or(TrieLink::Empty, |release| release.root);
    let difference = Difference::fetch(&network.log, &collection, root)
        .await
        .map_err(convert_log_error)?;
    let invalidated = difference.list_invalidated(&collection);
    let get_name = |index: &u32| {
        collection
            .get_graph()
            .get_package(*index)
            .recipe
            .name
            .clone()
    };
    let mut report = Report {
        channel,
        release_sequence: release.map(|release| release.sequence),
        added: difference.added.iter().map(get_name).collect(),
        changed: difference.changed.iter().map(get_name).collect(),
        metadata_only: difference.metadata_only.iter().map(get_name).collect(),
        removed: difference
            .removed
            .iter()
            .map(|package| package.recipe.name.clone())
            .filter(|name| name != get_check_name())
            .collect(),
        invalidated: invalidated
            .iter()
            .map(|(index, _)| get_name(index))
            .collect(),
        expected_seconds: Some(0),
        results: BTreeMap::new(),
        embeddable_files: Vec::new(),
    };
    if invalidated.is_empty() {
        return Ok(report);
    }
    let mut measured_seconds = BTreeMap::new();
    if !arguments.no_build {
        let targets = select_targets(&collection, &invalidated, arguments.dependents);
        let source_fetcher = Fetcher::new(
            network.http.clone(),
            Source::list_nodes(&charter, str::to_owned),
        );
        measured_seconds = build_targets(
            &arguments.build,
            &collection,
            &targets,
            source_fetcher,
            &mut report,
            context,
        )?;
        separate_old_failures(&arguments.build, &mut report, context).await?;
    }
    let divisor = RiskDivisors::from_amendments(&network.genesis, &state.amendments)
        .select_typical(&charter.services.target_policy);
    let policy = &divisor.divide_risk(charter.services.target_policy);
    let witness_count = DrawRule::new(
        roster.get_weights(&Platform::get_host()),
        policy,
        Format::LATEST,
    )
    .quorum_size();
    let recipes = Vec::from_iter(
        invalidated
            .iter()
            .map(|(index, _)| &*collection.get_graph().get_package(*index).recipe),
    );
    let fleet_seconds =
        fetch_build_seconds(&network.http, &charter.services.schedulers, &recipes).await;
    let slot_count = StatusClient::new(network.http, &network.genesis, &charter)
        .fetch_slot_count()
        .await;
    report.expected_seconds = slot_count.map(|slot_count| {
        let (path_seconds, total_seconds) =
            estimate_work(&collection, &invalidated, &measured_seconds, &fleet_seconds);
        path_seconds
            .max(total_seconds * f64::from(witness_count) / slot_count as f64)
            .ceil() as u64
    });
    Ok(report)
}

fn select_targets(
    collection: &Collection,
    invalidated: &[(u32, u32)],
    dependent_count: usize,
) -> Vec<u32> {
    let host = Platform::get_host();
    let get_package = |index| &collection.get_graph().get_package(index).package;
    let mut candidates: Vec<_> = invalidated
        .iter()
        .filter(|(index, _)| get_package(*index).recipe.platform == host)
        .collect();
    candidates
        .sort_by_key(|(index, distance)| (*distance, Reverse(get_package(*index).metadata.demand)));
    let count = candidates
        .partition_point(|(_, distance)| *distance == 0)
        .saturating_add(dependent_count);
    candidates
        .into_iter()
        .take(count)
        .map(|(index, _)| *index)
        .collect()
}

/// Fills `report.results`, and returns the duration of each target that was not cached.
fn build_targets(
    arguments: &GraphArguments,
    collection: &Collection,
    targets: &[u32],
    source_fetcher: Fetcher,
    report: &mut Report,
    context: &Context,
) -> anyhow::Result<BTreeMap<u32, Option<f64>>> {
    let mut graph = GraphBuild::new(arguments, collection, targets, context)?;
    graph.source_fetcher = Some(source_fetcher);
    let check_report = OnceLock::new();
    let results = graph.run_graph(true, |build| {
        let (outputs, seconds) = match graph
            .store
            .find_outputs(build.compute_action_id(), build.level)?
        {
            Some(outputs) => (outputs, None),
            None => graph
                .run_build(&build, true)
                .map(|(outputs, seconds)| (outputs, Some(seconds)))?,
        };
        if let Some(blob) = outputs
            .get_default()
            .filter(|_| build.recipe.name == *get_check_name())
        {
            let bytes = fs_err::read(graph.store.get_tree_path(blob).join("report"))?;
            check_report.get_or_init(|| String::from_utf8_lossy(&bytes).into_owned());
        }
        Ok(seconds)
    });
    let lines = check_report.get().into_iter().flat_map(|text| text.lines());
    report.embeddable_files = lines
        .filter_map(|line| Some(line.strip_prefix("embeddable: ")?.to_owned()))
        .collect();
    let get_name = |index: &u32| &collection.get_graph().get_package(*index).recipe.name;
    let errors = results.errors.iter().map(|(index, error)| match error {
        BuildError::Failed => (index, BuildResult::NewlyFailing),
        BuildError::Skipped => (index, BuildResult::Skipped),
        BuildError::Other(error) => {
            context.print_warning(format_args!("cannot build {}: {error:#}", get_name(index)));
            (index, BuildResult::NotKnown)
        }
    });
    for (index, result) in results
        .targets
        .keys()
        .map(|index| (index, BuildResult::Built))
        .chain(errors)
    {
        report
            .results
            .entry(result)
            .or_default()
            .push(get_name(index).clone());
    }
    Ok(results.targets)
}

/// Moves each failure that the channel's evidence proves too to [`BuildResult::StillFailing`]. If there is no
/// other failure, a skipped package fails newly unless the channel cannot build it either.
async fn separate_old_failures(
    arguments: &GraphArguments,
    report: &mut Report,
    context: &Context,
) -> anyhow::Result<()> {
    let results = [BuildResult::NewlyFailing, BuildResult::Skipped];
    let names = results
        .iter()
        .filter_map(|result| report.results.get(result))
        .flatten();
    let query = Query {
        release_sequence: report.release_sequence,
        ..Query::new(
            report.channel.clone(),
            names.filter(|name| !report.added.contains(name)).cloned(),
        )
    };
    let mut graph = None;
    if !query.roots.is_empty() {
        let client = arguments
            .network
            .open_client(context, Some(report.channel.clone()), None)?;
        graph = Some(
            client
                .fetch_graph(query)
                .await
                .map_err(convert_client_error)?,
        );
    }
    let find_status = |name: &PackageName| Some(&graph.as_ref()?.get_package(name)?.status);
    for name in report
        .results
        .remove(&BuildResult::NewlyFailing)
        .unwrap_or_default()
    {
        let result = match find_status(&name) {
            // A check that fails again withholds the fix.
            Some(Status::Failed) if name != *get_check_name() => BuildResult::StillFailing,
            _ => BuildResult::NewlyFailing,
        };
        report.results.entry(result).or_default().push(name);
    }
    if [BuildResult::NewlyFailing, BuildResult::NotKnown]
        .iter()
        .any(|result| report.results.contains_key(result))
    {
        return Ok(());
    }
    for name in report
        .results
        .remove(&BuildResult::Skipped)
        .unwrap_or_default()
    {
        let mut status = find_status(&name);
        while let Some(Status::Blocked { dependency }) = status {
            status = find_status(dependency);
        }
        let result = match status {
            Some(Status::Failed | Status::Inconclusive) => BuildResult::Skipped,
            _ => BuildResult::NewlyFailing,
        };
        report.results.entry(result).or_default().push(name);
    }
    Ok(())
}

/// Returns the seconds of the longest chain of builds, and of one build of every package. A time
/// that this machine measured replaces the entry of `fleet_seconds`, which is indexed like `invalidated`.
fn estimate_work(
    collection: &Collection,
    invalidated: &[(u32, u32)],
    measured_seconds: &BTreeMap<u32, Option<f64>>,
    fleet_seconds: &[u64],
) -> (f64, f64) {
    let graph = collection.get_graph();
    let mut finish_seconds = HashMap::new();
    let mut total_seconds = 0.0;
    for (&(index, _), &fleet_seconds) in invalidated.iter().zip(fleet_seconds) {
        let seconds = measured_seconds
            .get(&index)
            .copied()
            .flatten()
            .unwrap_or(fleet_seconds as f64);
        let inputs = graph
            .get_dependencies(index)
            .iter()
            .filter_map(|dependency| finish_seconds.get(dependency));
        finish_seconds.insert(index, inputs.copied().fold(0.0, f64::max) + seconds);
        total_seconds += seconds;
    }
    (
        finish_seconds.into_values().fold(0.0, f64::max),
        total_seconds,
    )
}

fn format_report(report: &Report) -> String {
    let mut text = match report.release_sequence {
        Some(sequence) => format!("Compared with {} release {sequence}\n", report.channel),
        None => format!("Channel {} has no release\n", report.channel),
    };
    let differences = [
        ("Added", &report.added),
        ("Changed", &report.changed),
        ("Changed in metadata only", &report.metadata_only),
        ("Removed", &report.removed),
        ("To rebuild, at most", &report.invalidated),
    ];
    let results = report.results.iter().map(|(result, names)| match result {
        BuildResult::Built => ("Built here", names),
        BuildResult::StillFailing => ("Still failing", names),
        BuildResult::NewlyFailing => ("Newly failing", names),
        BuildResult::Skipped => ("Skipped after a failure", names),
        BuildResult::NotKnown => ("Not known", names),
    });
    for (label, names) in differences
        .into_iter()
        .chain(results)
        .filter(|(_, names)| !names.is_empty())
    {
        text += &format!("{label} ({}): {}\n", names.len(), format_names(names));
    }
    if !report.embeddable_files.is_empty() {
        let files = &report.embeddable_files;
        text += &format!(
            "Changed, and fixed in dependents only by their rebuild ({}): {}\n",
            files.len(),
            format_names(files)
        );
    }
    text + &match report.expected_seconds {
        _ if report.invalidated.is_empty() => "Nothing to rebuild".into(),
        Some(seconds) => format!(
            "Expected time on the network: roughly {}",
            indicatif::HumanDuration(std::time::Duration::from_secs(seconds))
        ),
        None => {
            "Expected time on the network: not known, because no scheduler reports a builder".into()
        }
    }
}
