//! The log on stderr. A server never fails, and never waits, because stderr is closed, full or not read.

use std::process::ExitCode;
use std::sync::mpsc;
use std::time::Duration;

use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

/// A server drops each line beyond these.
const MAX_QUEUED_LINE_COUNT: usize = 4096;
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

/// The lines that a server has yet to write.
pub(crate) struct LogQueue(WorkerGuard);

/// `$HEARTH_LOG` sets the filter, and `$HEARTH_LOG_FORMAT=json` the format. Only a server has a queue:
/// other commands keep their lines in order with their own output, and a launcher needs a single thread.
pub(crate) fn initialize_logging(is_server: bool) -> Option<LogQueue> {
    let (default_filter, writer, queue) = if is_server {
        let (writer, guard) = NonBlockingBuilder::default()
            .buffered_lines_limit(MAX_QUEUED_LINE_COUNT)
            .finish(std::io::stderr());
        (
            "info,openraft=off",
            BoxMakeWriter::new(writer),
            Some(LogQueue(guard)),
        )
    } else {
        ("error", BoxMakeWriter::new(std::io::stderr), None)
    };
    let filter =
        EnvFilter::try_from_env("HEARTH_LOG").unwrap_or_else(|_| EnvFilter::new(default_filter));
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(writer)
        // It would report a failed write with `eprintln!`, which panics.
        .log_internal_errors(false)
        .with_ansi(crate::is_color_enabled());
    // A program that embeds this library may have installed its own subscriber.
    let _ = match std::env::var("HEARTH_LOG_FORMAT").as_deref() {
        Ok("json") => builder.json().try_init(),
        _ => builder.try_init(),
    };
    queue
}

impl LogQueue {
    /// Writes the queued lines and calls `report_result`. Returns `timeout_status` if stderr blocks
    /// them for [`EXIT_TIMEOUT`].
    pub(crate) fn flush_and_report(
        self,
        timeout_status: ExitCode,
        report_result: impl FnOnce() -> ExitCode + Send + 'static,
    ) -> ExitCode {
        let (sender, receiver) = mpsc::channel();
        let report = move || {
            drop(self.0);
            let _ = sender.send(report_result());
        };
        if let Err(report) = hearth_io::thread::try_spawn(std::thread::Builder::new(), report) {
            report();
        }
        receiver
            .recv_timeout(EXIT_TIMEOUT)
            .unwrap_or(timeout_status)
    }
}
