//! `hearth export oci`.

use std::path::PathBuf;

use anyhow::anyhow;
use hearth_client::{BaseConstraint, Client};
use hearth_core::OutputRef;
use hearth_evidence::Recency;
use hearth_import::{ExportRefusal, ImageOptions, export_image};
use hearth_verify::{Detail, Query, VerifiedGraph};

use crate::context::Context;
use crate::exit::ExitStatus;
use crate::freshness::print_graph_freshness;
use crate::replacement::{format_embedders, format_replacement};
use crate::selection::{ReleaseArguments, convert_fetch_error};

/// Write the verified closure of packages as an OCI image layout, and print the image's digest.
///
/// Equal closures give equal digests. The provenance of each output is attached as a referrer.
#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The packages, or PACKAGE:OUTPUT. The first has the entrypoint.
    #[arg(value_name = "PACKAGE", required = true)]
    packages: Vec<OutputRef>,
    /// The layout's directory, which must not exist.
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: PathBuf,
    /// The entrypoint [default: the program named like the package, or its only one].
    #[arg(long)]
    program: Option<String>,
    /// Set no entrypoint.
    #[arg(long, conflicts_with = "program")]
    no_entrypoint: bool,
    /// The image's name in the layout.
    #[arg(long, default_value = "latest", value_parser = parse_tag)]
    tag: String,
    #[command(flatten)]
    release: ReleaseArguments,
}

fn parse_tag(text: &str) -> Result<String, &'static str> {
    let is_word =
        |word: &str| !word.is_empty() && word.bytes().all(|byte| byte.is_ascii_alphanumeric());
    let is_valid = text.len() <= 128 && text.split(['.', '_', '-']).all(is_word);
    is_valid
        .then(|| text.to_owned())
        .ok_or("expected up to 128 letters and digits, with single `.`, `_` or `-` between them")
}

/// Fails unless an install takes each root of `graph`, the result of `query`, from that graph.
async fn check_replacements(
    client: &Client,
    query: &Query,
    graph: &VerifiedGraph,
    context: &Context,
) -> anyhow::Result<()> {
    let mut plan = client
        .plan_replacements(query, graph, |_| BaseConstraint::ANY)
        .await;
    if let Some((_, error)) = plan.failures.pop() {
        return Err(error.into());
    }
    if let Some(group) = plan.groups.first()
        && let Some(root) = group.roots.first()
    {
        anyhow::bail!(ExportRefusal(format!(
            "no image can hold {root} until it is rebuilt, because it is {}",
            format_replacement(&group.describe_replacement(root))
        )));
    }
    for warning in format_embedders(&plan.embedders)
        .into_iter()
        .chain(plan.warnings)
    {
        context.print_warning(format_args!("{warning}"));
    }
    Ok(())
}

pub(super) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let directory = &arguments.output_directory;
    if directory.symlink_metadata().is_ok() {
        let error = anyhow!("{} exists", directory.display());
        return Err(ExitStatus::InvalidInput
            .wrap_with_hint(error, "remove it, or name another --output-directory"));
    }
    let client = arguments.release.open_client(context)?;
    let query = Query {
        release_sequence: arguments.release.query.release,
        detail: Detail::Graph,
        roots: arguments.packages.iter().cloned().collect(),
        ..Query::new(client.get_settings().channel.clone(), [])
    };
    let options = ImageOptions {
        roots: arguments.packages,
        program: arguments.program,
        has_entrypoint: !arguments.no_entrypoint,
        tag: arguments.tag,
    };
    let result = context.block_on(async {
        let graph = client
            .fetch_graph_with_recency(query.clone(), Recency::RequireConfirmed)
            .await?;
        print_graph_freshness(&graph, context);
        check_replacements(&client, &query, &graph, context).await?;
        export_image(&client, &graph, &options, directory).await
    });
    let report = result.map_err(|error| match error.downcast::<ExportRefusal>() {
        Ok(refusal) => ExitStatus::Refused.wrap_error(refusal),
        Err(error) => convert_fetch_error(error),
    })?;
    context.print_report(&report, |report| report.digest.clone())
}
