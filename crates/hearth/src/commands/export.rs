use anyhow::Context as _;
use hearth_inspect::export_provenance;

use crate::context::Context;
use crate::exit::ExitStatus;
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
        let command = inspection.format_command("why", &refusal.to_output_ref());
        let hint = format!("{command} shows what each operator reported");
        return Err(ExitStatus::Refused.wrap_with_hint(refusal, hint));
    }
    let network = inspection.client.get_genesis().compute_network_id();
    let name = &inspection.name;
    let statement = export_provenance(&inspection.graph, &network, name, None)
        .context("the package has no output")?;
    context.print_json(&statement)
}
