use anyhow::anyhow;
use hearth_client::Manifest;
use hearth_inspect::export_provenance;
use hearth_verify::Status;

use crate::client::{ProfileArguments, convert_client_error};
use crate::context::Context;
use crate::exit::ExitStatus;
use crate::inspection::PackageArguments;

/// Print an in-toto statement with SLSA provenance for a package.
///
/// The package must be installable under the policy. The statement is unsigned, and carries each
/// witness's signature. For an output that is built locally, it describes the profile's copy.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    package: PackageArguments,
    #[command(flatten)]
    profile: ProfileArguments,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let generation = arguments
        .profile
        .open_profile(context)
        .and_then(|profile| profile.read_current().map_err(convert_client_error));
    let (manifest, profile_error) = match generation {
        Ok(generation) => (generation.manifest, None),
        Err(error) => (Manifest::default(), Some(error)),
    };
    let mut inspection =
        context.block_on(arguments.package.inspect_installed(&manifest, context))?;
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
    let statement = export_provenance(&inspection.graph, &network, name, local_blob)
        .ok_or_else(|| ExitStatus::Refused.wrap_error(anyhow!("{name} has no files")))?;
    context.print_json(&statement)
}
