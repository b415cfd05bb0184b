use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context as _;
use hearth_core::ChannelName;
use hearth_io::fs::{DirectoryLock, ignore_not_found, write_durable};
use hearth_io::{CancellationToken, HttpUrl, Listener, WithHint, create_monitoring_router};

use crate::context::Context;
use crate::exit::ExitStatus;
use crate::network::{NetworkArguments, require_channel};
use crate::shutdown::cancel_on_signal;
use crate::watch::checks::{Checker, get_unix_time};
use crate::watch::metrics::Metrics;
use crate::watch::sink::Sink;
use crate::watch::state::WatchState;

const STATE_FILE_NAME: &str = "state-v1.json";
/// It covers a leader election.
const LOG_TIMEOUT: Duration = Duration::from_secs(5);

/// Report each new failure and recovery of the log, a node, a release or a package, once.
///
/// It runs until SIGTERM or SIGINT. Without --command or --webhook, it prints the notifications.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A shell command that gets each notification as JSON on stdin, and its text in `$HEARTH_NOTIFICATION_TEXT`.
    #[arg(long, conflicts_with = "webhook", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    command: Option<String>,
    /// A URL to which each notification is posted as JSON.
    #[arg(
        long,
        env = "HEARTH_WEBHOOK_URL",
        hide_env_values = true,
        value_name = "URL"
    )]
    webhook: Option<String>,
    /// A channel whose latest release is watched. Repeatable [default: all].
    #[arg(long)]
    channel: Vec<ChannelName>,
    /// The time between two checks.
    #[arg(long, default_value = "15s", value_parser = parse_interval, value_name = "DURATION")]
    interval: Duration,
    /// Serve the releases' Prometheus metrics on this address and port.
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// Holds what has been reported. Each watcher needs its own [default: one for the network in the client's state].
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkArguments,
}

fn parse_interval(text: &str) -> Result<Duration, &'static str> {
    let range = Duration::from_millis(100)..=Duration::from_secs(86_400);
    humantime::parse_duration(text.trim())
        .ok()
        .filter(|interval| range.contains(interval))
        .ok_or("expected a duration from 100ms to 24h, such as 15s")
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let mut network = arguments.network.connect(context)?;
    network.log = network.log.with_timeout(LOG_TIMEOUT);
    let sink = match (arguments.command, arguments.webhook) {
        (Some(command), _) => Sink::Command(command),
        // The parser's error would print an invalid URL, whose path is often its secret.
        (_, Some(url)) => {
            let url = HttpUrl::try_from(url).map_err(|_| {
                ExitStatus::InvalidInput.wrap_error(anyhow::anyhow!(
                    "--webhook is no valid http:// or https:// URL"
                ))
            })?;
            Sink::Webhook(network.http.clone(), url)
        }
        _ => Sink::Stdout {
            is_json: context.is_json(),
        },
    };
    let directory = match arguments.data_directory {
        Some(directory) => directory,
        None => {
            let network_id = network.genesis.compute_network_id();
            context
                .get_directories()?
                .data
                .join(format!("watch/{network_id}"))
        }
    };
    let _lock = DirectoryLock::acquire(&directory)
        .with_hint("give each watcher its own --data-directory")?;
    context.block_on(async {
        let shutdown = CancellationToken::new();
        cancel_on_signal(&shutdown)?;
        if !arguments.channel.is_empty() {
            // A watcher also starts while the log is down, with the charter that it has stored.
            let _ = network.log.refresh_charter(LOG_TIMEOUT).await;
        }
        for channel in &arguments.channel {
            require_channel(Some(channel.clone()), &network.log.get_charter())?;
        }
        let metrics = Metrics::default();
        if let Some(address) = arguments.listen {
            let listener = Listener::bind(address, None)?;
            tracing::info!(url = listener.get_url(), "serving metrics");
            let router = create_monitoring_router(metrics.create_registry(), || Ok(()));
            tokio::spawn(listener.serve(router, shutdown.clone()));
        }
        let checker = Checker {
            network,
            channels: arguments.channel,
            metrics,
            check_count: 0,
        };
        let path = directory.join(STATE_FILE_NAME);
        watch_network(checker, &sink, &path, arguments.interval, &shutdown).await
    })
}

/// A notification is stored before its delivery and removed after it. So a crash loses none, and
/// repeats at most one, with its id. `shutdown` interrupts no delivery, and so repeats none.
/// A failed write delays no delivery, and is retried after the next check.
async fn watch_network(
    mut checker: Checker,
    sink: &Sink,
    path: &Path,
    interval: Duration,
    shutdown: &CancellationToken,
) -> anyhow::Result<()> {
    let mut stored_bytes = ignore_not_found(fs_err::read(path))?;
    let mut state = stored_bytes
        .as_deref()
        .map_or_else(|| Ok(WatchState::default()), serde_json::from_slice)
        .with_context(|| format!("{} is damaged", path.display()))
        .with_hint("delete it, and the current failures are reported again")?;
    let mut store_state = |state: &WatchState| {
        let bytes = serde_json::to_vec(state)?;
        if stored_bytes.as_ref() != Some(&bytes) {
            match write_durable(path, &bytes) {
                Ok(()) => stored_bytes = Some(bytes),
                Err(error) => tracing::warn!("{error}; a restart would repeat notifications"),
            }
        }
        anyhow::Ok(())
    };
    while let Some(findings) = shutdown
        .run_until_cancelled(checker.check_network(&mut state))
        .await
    {
        state.apply_findings(findings, get_unix_time());
        store_state(&state)?;
        while let Some(notification) = state.outbox.front().filter(|_| !shutdown.is_cancelled()) {
            match sink.deliver_notification(notification).await {
                Ok(()) => state.outbox.pop_front(),
                Err(error) if matches!(sink, Sink::Stdout { .. }) => return Err(error),
                Err(error) => {
                    tracing::warn!("{error:#}; retrying after the next check");
                    break;
                }
            };
            store_state(&state)?;
        }
        checker
            .metrics
            .undelivered_notifications
            .set(state.outbox.len() as i64);
        shutdown
            .run_until_cancelled(tokio::time::sleep(interval))
            .await;
    }
    Ok(())
}
