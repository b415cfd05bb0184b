use hearth_api::status::ReleaseQuery;
use hearth_core::{PackageName, Platform};

use crate::context::Context;
use crate::exit::ExitStatus;
use crate::network::NetworkArguments;
use crate::release_status::{
    StatusArguments, WaitArguments, fetch_status, format_status, require_finished,
};

/// Show how far a release is built, and what it waits for.
///
/// The log reports what is accepted under the network's policy, and a mirror what can be fetched.
/// `install` verifies everything itself.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Report only on this package and the build graph below it.
    package: Option<PackageName>,
    /// The platform of the package [default: this machine's].
    #[arg(long, requires = "package")]
    platform: Option<Platform>,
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
        platform,
        release,
        mut wait,
        network,
    } = arguments;
    let network = network.connect(context)?;
    let logged = context.block_on(async {
        let start_time = std::time::Instant::now();
        let selection = release.select_release(network, context);
        let Ok(selection) = tokio::time::timeout(wait.compute_max_duration(), selection).await
        else {
            let error = anyhow::anyhow!("the log did not answer within --timeout");
            return Err(ExitStatus::Unavailable.wrap_error(error));
        };
        let (client, channel, query) = selection?;
        wait.elapsed_time = start_time.elapsed();
        let platform = Some(platform.unwrap_or_else(Platform::get_host));
        let query = ReleaseQuery {
            package,
            platform,
            ..query
        };
        fetch_status(&client, &channel, &query, &wait, context).await
    })?;
    context.print_report(&logged.status, format_status)?;
    if wait.wait {
        require_finished(&logged)?;
    }
    Ok(())
}
