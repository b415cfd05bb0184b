use std::net::SocketAddr;
use std::path::PathBuf;

use hearth_io::{CancellationToken, Listener, TlsConfig};

use crate::context::Context;
use crate::network::{Network, NetworkArguments};
use crate::shutdown::cancel_on_signal;

/// Serve a read-only web view of a network: rebuilds, packages, disputes, operators and nodes.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The address and port to listen on. Port 0 picks a free one.
    #[arg(long, default_value = "127.0.0.1:7700", value_name = "ADDRESS")]
    listen: SocketAddr,
    /// A PEM certificate chain, to serve HTTPS.
    #[arg(long, requires = "tls_key_file", value_name = "FILE")]
    tls_certificate_file: Option<PathBuf>,
    /// The certificate's PEM private key.
    #[arg(long, requires = "tls_certificate_file", value_name = "FILE")]
    tls_key_file: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkArguments,
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let Network { genesis, log, .. } = arguments.network.connect(context)?;
    let directory = context.get_directories()?.cache.join("dashboard");
    hearth_io::fs::create_directory(&directory)?;
    let state_path = directory.join(format!("{}.redb", genesis.compute_network_id()));
    let tls = arguments
        .tls_certificate_file
        .zip(arguments.tls_key_file)
        .map(|(certificate_file, key_file)| TlsConfig {
            certificate_file,
            key_file,
        });
    context.block_on(async {
        let listener = Listener::bind(arguments.listen, tls.as_ref())?;
        let url = listener.get_url();
        let shutdown = CancellationToken::new();
        cancel_on_signal(&shutdown)?;
        context.print_report(&serde_json::json!({"url": url}), |_| url.clone())?;
        let address = listener.get_address();
        let mut first_listener = Some(listener);
        let serve = async || {
            let listener = match first_listener.take() {
                Some(listener) => listener,
                None => Listener::bind(address, tls.as_ref())?,
            };
            hearth_dashboard::serve_dashboard(log.clone(), &state_path, listener, shutdown.clone())
                .await
        };
        hearth_api::run_with_state_rebuilds(&state_path, serve).await
    })
}
