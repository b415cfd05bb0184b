use anyhow::Context as _;
use hearth_client::ClientError;
use hearth_inspect::export_provenance;

use crate::client::convert_client_error;
use crate::context::Context;
use crate::inspection::PackageArguments;

/// Print an in-toto statement with SLSA provenance for a package.
///
/// The package must be installable under the policy. The statement is unsigned, and carries each
/// witness's signature.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    package: PackageArguments,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let inspection = context.block_on(arguments.package.inspect_package(context))?;
    if let Some(refusal) = inspection.graph.find_refusal() {
        return Err(convert_client_error(ClientError::Refused(refusal.into())));
    }
    let network = inspection.client.get_genesis().compute_network_id();
    let name = &inspection.get_package().recipe.name;
    let statement = export_provenance(&inspection.graph, &network, name)
        .context("the package has no output")?;
    context.print_json(&statement)
}
