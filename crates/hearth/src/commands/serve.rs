use std::net::Ipv4Addr;

use hearth_import::{ReleaseReader, create_index_router};
use hearth_io::{CancellationToken, Listener};

use crate::client::convert_client_error;
use crate::context::Context;
use crate::selection::ReleaseArguments;
use crate::shutdown::cancel_on_signal;

/// Serve verified packages to another package manager on this machine.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Serve an index for pip and uv on loopback, and print its URL.
    ///
    /// It has only the published wheels that are identical or equivalent to their rebuilds, so the
    /// hashes of existing lock files stay valid.
    Pypi {
        /// The port on 127.0.0.1. Port 0 picks a free one.
        #[arg(long, default_value_t = 7710)]
        port: u16,
        #[command(flatten)]
        release: ReleaseArguments,
    },
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Command::Pypi { port, release } = arguments.command;
    let client = release.open_client(context)?;
    context.block_on(async {
        // A wrong channel or release fails here, and not in each request.
        ReleaseReader::open(&client, release.query.release)
            .await
            .map_err(convert_client_error)?;
        let listener = Listener::bind((Ipv4Addr::LOCALHOST, port).into(), None)?;
        let url = format!("{}/simple/", listener.get_url());
        let shutdown = CancellationToken::new();
        cancel_on_signal(&shutdown)?;
        context.print_report(&serde_json::json!({"url": url}), |_| url.clone())?;
        listener
            .serve(create_index_router(client, release.query.release), shutdown)
            .await;
        Ok(())
    })
}
