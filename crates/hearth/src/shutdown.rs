//! Graceful shutdown of the commands that serve until a signal.

use hearth_io::CancellationToken;
use tokio::signal::unix::{SignalKind, signal};

/// Cancels `shutdown` on SIGTERM or SIGINT. Must be called inside a tokio runtime.
pub(crate) fn cancel_on_signal(shutdown: &CancellationToken) -> std::io::Result<()> {
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let mut signals = signal(kind)?;
        let shutdown = shutdown.clone();
        tokio::spawn(async move {
            signals.recv().await;
            tracing::info!("shutting down");
            shutdown.cancel();
        });
    }
    Ok(())
}
