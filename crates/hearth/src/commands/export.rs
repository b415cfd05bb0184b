use anyhow::anyhow;
use hearth_client::{BaseConstraint, ClientError, Manifest, ReplacedRoots};
use hearth_inspect::{add_replacement, export_provenance};
use hearth_verify::{Query, Status, VerifiedGraph};

use crate::client::{ProfileArguments, convert_client_error};
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::inspection::{Inspection, PackageArguments};

/// Print an in-toto statement with SLSA provenance for a package.
///
/// The package must be installable under the policy. The statement is unsigned, and carries each
/// witness's signature. For an output that is built locally, it describes the profile's copy.
#[derive(clap::Args)]
#[command(
    args_conflicts_with_subcommands = true,
    subcommand_negates_reqs = true,
    disable_help_subcommand = true
)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    package: Option<PackageArguments>,
    #[command(flatten)]
    profile: ProfileArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    Oci(Box<super::export_oci::Arguments>),
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    if let Some(Command::Oci(arguments)) = arguments.command {
        return super::export_oci::run(*arguments, context);
    }
    let package = arguments
        .package
        .expect("the parser requires a package or a subcommand");
    let generation = arguments
        .profile
        .open_profile(context)
        .and_then(|profile| profile.read_current().map_err(convert_client_error));
    let (manifest, profile_error) = match generation {
        Ok(generation) => (generation.manifest, None),
        Err(error) => (Manifest::default(), Some(error)),
    };
    let (mut inspection, replaced) = context.block_on(async {
        let mut inspection = package.inspect_installed(&manifest, context).await?;
        let replaced = select_replaced_build(&mut inspection)
            .await
            .map_err(convert_client_error)?;
        Ok((inspection, replaced))
    })?;
    if let Some(refusal) = inspection.graph.find_refusal() {
        let command = inspection.format_command("why", &refusal.to_output_ref());
        let hint = format!("{command} shows what each operator reported");
        return Err(ExitStatus::Refused.wrap_with_hint(refusal, hint));
    }
    let network = inspection.client.get_genesis().compute_network_id();
    let name = &inspection.name;
    // The statement of an accepted package holds without a readable profile.
    let needs_profile = inspection.get_output().status == Status::BuiltLocally
        || inspection.graph.list_waived().next().is_some();
    if let Some(error) = profile_error.filter(|_| needs_profile) {
        return Err(error);
    }
    manifest.mark_local_builds(&mut inspection.graph);
    let installed = inspection
        .get_output()
        .closure_id
        .and_then(|id| manifest.packages.get(&id))
        .filter(|package| package.local_run.is_some());
    if inspection.get_output().status == Status::BuiltLocally && installed.is_none() {
        let hint = format!(
            "run {} first",
            inspection.format_command("install --build-locally", name)
        );
        let error = anyhow!("{name} does not reproduce, and the profile has no local build of it");
        return Err(ExitStatus::Refused.wrap_with_hint(error, hint));
    }
    let local_blob = installed.and_then(|package| package.output);
    if let Some(replaced) = &replaced {
        restore_build_inputs(&mut inspection.graph, replaced);
    }
    let mut statement = export_provenance(&inspection.graph, &network, name, local_blob)
        .ok_or_else(|| ExitStatus::Refused.wrap_error(anyhow!("{name} has no files")))?;
    if let Some(replaced) = &replaced {
        let replacement = replaced.describe_replacement(name);
        add_replacement(&mut statement, &replaced.graph, name, &replacement.packages);
    }
    context.print_json(&statement)
}

/// If an install would replace a part of the package's closure, makes `inspection` hold the graph of
/// the build that it would take.
async fn select_replaced_build(
    inspection: &mut Inspection,
) -> Result<Option<ReplacedRoots>, ClientError> {
    let Inspection {
        client,
        query,
        graph,
        name,
        ..
    } = inspection;
    let mut plan = client
        .plan_replacements(query, graph, |_| BaseConstraint::ANY)
        .await;
    if let Some((_, error)) = plan.failures.pop() {
        return Err(error);
    }
    let Some(replaced) = plan.groups.pop() else {
        return Ok(None);
    };
    let replacement = &replaced.graph.replacement;
    *graph = if replacement.get_new_package(&name.package).is_some() {
        let query = Query {
            channel: replacement.graph.release.channel.clone(),
            release_sequence: Some(replacement.graph.release.sequence),
            ..query.clone()
        };
        client.fetch_graph(query).await?
    } else {
        replaced.graph.get_relinked_base().clone()
    };
    Ok(Some(replaced))
}

/// Gives the outputs of `graph` the closure ids that builds mounted, if it is the relinked base.
fn restore_build_inputs(graph: &mut VerifiedGraph, replaced: &ReplacedRoots) {
    let base = &replaced.graph.base;
    if graph.release == base.release {
        let outputs = graph
            .packages
            .iter_mut()
            .flat_map(|package| &mut package.outputs);
        for (output, original) in
            outputs.zip(base.packages.iter().flat_map(|package| &package.outputs))
        {
            output.closure_id = original.closure_id;
        }
    }
}
