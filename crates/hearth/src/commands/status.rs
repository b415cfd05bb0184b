use hearth_core::PackageName;

use crate::context::Context;
use crate::network::NetworkArguments;
use crate::release_status::{StatusArguments, WaitArguments, format_status, require_finished};

/// Show how far a release is built, and what it waits for.
///
/// The report comes from a scheduler and is advisory: `install` verifies everything itself.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Report only on this package and the build graph below it.
    package: Option<PackageName>,
    #[command(flatten)]
    release: StatusArguments,
    #[command(flatten)]
    wait: WaitArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Arguments {
        package,
        release,
        wait,
        network,
    } = arguments;
    let network = network.connect(context)?;
    let status =
        context.block_on(release.fetch_release_status(network, package, &wait, context))?;
    context.print_report(&status, format_status)?;
    if wait.wait {
        require_finished(&status)?;
    }
    Ok(())
}
