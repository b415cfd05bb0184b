use hearth_client::{Client, ClientError, Store, Yank};
use hearth_core::{
    ChannelName, DependencyKind, OperatorName, OutputName, OutputRef, PackageName, Platform,
};
use hearth_verify::{
    ClosurePackage, Detail, OutputReport, PackageReport, Query, Status, VerifiedGraph,
};
use indicatif::DecimalBytes;
use serde::Serialize;

use crate::client::{convert_client_error, open_client};
use crate::context::Context;
use crate::format::{format_count, format_operators, format_table};
use crate::freshness::print_graph_freshness;
use crate::selection::{QueryArguments, SourceArguments};

/// Show a package's version, license, dependencies, sizes and witnesses, from verified evidence.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The package to describe.
    package: PackageName,
    #[command(flatten)]
    query: QueryArguments,
    #[command(flatten)]
    sources: SourceArguments,
}

#[derive(Serialize)]
struct Report<'a> {
    name: &'a PackageName,
    version: &'a str,
    description: &'a str,
    license: &'a str,
    homepage: &'a str,
    platform: &'a Platform,
    channel: &'a ChannelName,
    release_sequence: u64,
    /// Of the package itself, or else of one in its runtime closure.
    yank: Option<Yank>,
    runtime_dependencies: Vec<&'a OutputRef>,
    build_dependencies: Vec<&'a OutputRef>,
    outputs: Vec<OutputRow<'a>>,
    /// Of the output `out`. It is `None` if that is refused.
    closure: Option<ClosureSummary>,
}

#[derive(Serialize)]
struct OutputRow<'a> {
    name: &'a OutputName,
    #[serde(flatten)]
    status: &'a Status,
    witnesses: Vec<OperatorName>,
}

/// The sizes are uncompressed, and leave out what is built locally.
#[derive(Serialize)]
struct ClosureSummary {
    output_count: usize,
    local_output_count: usize,
    total_bytes: u64,
    download_bytes: u64,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let mut client = open_client(context, arguments.query.policy.as_deref())?;
    arguments.sources.apply_to(client.get_settings_mut())?;
    let channel = arguments
        .query
        .channel
        .unwrap_or_else(|| client.get_settings().channel.clone());
    let query = Query {
        release_sequence: arguments.query.release,
        detail: Detail::Roots,
        ..Query::new(channel, [arguments.package.clone()])
    };
    let graph = context.block_on(async {
        fetch_all_outputs(&client, query)
            .await
            .map_err(convert_client_error)
    })?;
    print_graph_freshness(&graph, context);
    let package = graph
        .get_package(&arguments.package)
        .expect("a graph has its roots");
    let report = describe_package(&graph, package, &Store::new(&client.get_directories().data));
    context.print_report(&report, format_report)
}

/// The log confirms a refusal only for a requested output, so the other refused ones are requested too.
async fn fetch_all_outputs(
    client: &Client,
    mut query: Query,
) -> Result<VerifiedGraph, ClientError> {
    let graph = client.fetch_graph(query.clone()).await?;
    for package in graph.list_roots() {
        let refused = package
            .outputs
            .iter()
            .filter(|output| !output.status.is_usable());
        query.roots.extend(refused.map(|output| OutputRef {
            package: package.recipe.name.clone(),
            output: output.name.clone(),
        }));
    }
    if query.roots == graph.roots {
        Ok(graph)
    } else {
        client.fetch_graph(query).await
    }
}

fn describe_package<'a>(
    graph: &'a VerifiedGraph,
    package: &'a PackageReport,
    store: &Store,
) -> Report<'a> {
    let recipe = &package.recipe;
    let metadata = &package.package.metadata;
    let build_dependencies = recipe
        .dependencies
        .iter()
        .filter(|(_, kind)| **kind != DependencyKind::Runtime);
    let create_row = |output: &'a OutputReport| OutputRow {
        name: &output.name,
        status: &output.status,
        witnesses: list_witnesses(graph, package, output),
    };
    let closure = graph.to_closure_of([&recipe.name.clone().into()]).ok();
    let yank = graph.find_yank(&recipe.name, &recipe.version).or_else(|| {
        closure
            .iter()
            .flatten()
            .find_map(|each| graph.find_yank(&each.name, &each.version))
    });
    Report {
        name: &recipe.name,
        version: &recipe.version,
        description: &metadata.description,
        license: &metadata.license,
        homepage: &metadata.homepage,
        platform: &recipe.platform,
        channel: &graph.release.channel,
        release_sequence: graph.release.sequence,
        yank: yank.map(Yank::from),
        runtime_dependencies: recipe.list_runtime_dependencies().collect(),
        build_dependencies: build_dependencies.map(|(name, _)| name).collect(),
        outputs: package.outputs.iter().map(create_row).collect(),
        closure: closure.map(|closure| summarize_closure(&closure, store)),
    }
}

/// Returns the operators who vouch for the accepted content of `output` at its bound level.
fn list_witnesses(
    graph: &VerifiedGraph,
    package: &PackageReport,
    output: &OutputReport,
) -> Vec<OperatorName> {
    let (Status::Accepted { .. }, Some(content), Some(level)) =
        (&output.status, output.content, output.bound_level)
    else {
        return Vec::new();
    };
    let contents = [(output.name.clone(), content)].into();
    let records = package
        .records
        .iter()
        .filter(|record| record.vouches_for(level, &contents));
    let mut names = Vec::from_iter(
        records.filter_map(|record| Some(graph.roster.get_operator(record.operator)?.name.clone())),
    );
    names.sort();
    names.dedup();
    names
}

fn summarize_closure(closure: &[ClosurePackage], store: &Store) -> ClosureSummary {
    let blobs =
        std::collections::BTreeSet::from_iter(closure.iter().filter_map(|package| package.output));
    ClosureSummary {
        output_count: closure.len(),
        local_output_count: closure
            .iter()
            .filter(|package| package.is_built_locally)
            .count(),
        total_bytes: blobs.iter().map(|blob| blob.size).sum(),
        download_bytes: blobs
            .iter()
            .filter(|blob| !store.contains(blob.id))
            .map(|blob| blob.size)
            .sum(),
    }
}

fn format_report(report: &Report) -> String {
    let join_names =
        |names: &[&OutputRef]| Vec::from_iter(names.iter().map(ToString::to_string)).join(", ");
    let mut rows = vec![
        (
            "Package".to_owned(),
            format!("{} {}", report.name, report.version),
        ),
        ("Description".to_owned(), report.description.to_owned()),
        ("License".to_owned(), report.license.to_owned()),
        ("Homepage".to_owned(), report.homepage.to_owned()),
        (
            "Release".to_owned(),
            format!(
                "{} release {}, for {}",
                report.channel, report.release_sequence, report.platform
            ),
        ),
        (
            "Runtime dependencies".to_owned(),
            join_names(&report.runtime_dependencies),
        ),
        (
            "Build dependencies".to_owned(),
            join_names(&report.build_dependencies),
        ),
    ];
    rows.extend(
        report
            .outputs
            .iter()
            .map(|output| (format!("Output {}", output.name), format_output(output))),
    );
    rows.extend(
        report
            .closure
            .as_ref()
            .map(|closure| ("Closure".to_owned(), format_closure(closure))),
    );
    rows.extend(
        report
            .yank
            .as_ref()
            .map(|yank| ("Advisory".to_owned(), yank.to_string())),
    );
    format_table(
        rows.into_iter()
            .filter(|(_, value)| !value.is_empty())
            .map(<[String; 2]>::from),
    )
}

/// An output without files gets no text.
fn format_output(output: &OutputRow) -> String {
    match output.status {
        Status::Accepted { output: None } => String::new(),
        Status::Accepted { output: Some(blob) } => {
            format!(
                "accepted, {}, built by {}",
                DecimalBytes(blob.size),
                format_operators(&output.witnesses)
            )
        }
        status => status.to_string(),
    }
}

fn format_closure(closure: &ClosureSummary) -> String {
    let text = format!(
        "{}, {}, of which this machine lacks {}",
        format_count(closure.output_count, "output"),
        DecimalBytes(closure.total_bytes),
        DecimalBytes(closure.download_bytes)
    );
    match closure.local_output_count {
        0 => text,
        count => format!("{text}; {count} built locally"),
    }
}
