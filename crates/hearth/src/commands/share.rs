use std::net::SocketAddr;

use hearth_client::ShareOptions;
use hearth_io::CancellationToken;

use crate::client::open_client;
use crate::context::Context;
use crate::format::format_count;
use crate::shutdown::cancel_on_signal;

/// Serve the installed outputs and their evidence to other machines, until SIGTERM or SIGINT.
///
/// Anyone who can reach the address can find out what is installed here. A compressed copy of each
/// output is kept in the cache directory.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The address to listen on. Port 0 picks a free port.
    #[arg(long, default_value = "0.0.0.0:0", value_name = "ADDRESS")]
    listen: SocketAddr,
    /// Do not advertise on the local network.
    #[arg(long)]
    no_mdns: bool,
    /// Let the mirrors give this machine's address to clients that ask for peers.
    #[arg(long)]
    announce: bool,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let client = open_client(context, None)?;
    let options = ShareOptions {
        listen: arguments.listen,
        uses_mdns: !arguments.no_mdns,
        announces_to_mirrors: arguments.announce,
    };
    context.block_on(async {
        let shutdown = CancellationToken::new();
        cancel_on_signal(&shutdown)?;
        let print_report = |report| {
            context.print_report(&report, |report: &hearth_client::ShareReport| {
                format!(
                    "Sharing {} at http://{}",
                    format_count(report.blob_count, "output"),
                    report.address
                )
            })
        };
        client.share_store(options, shutdown, print_report).await
    })
}
