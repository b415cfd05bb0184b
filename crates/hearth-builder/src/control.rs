//! The Unix socket through which a builder's owner pauses it and reads its status.
//!
//! A connection carries one [`ControlRequest`] and one response, each as a line of JSON.

use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hearth_core::SandboxProfile;
use hearth_io::fs::{ignore_not_found, sync_directory, write_durable};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};

use crate::Builder;
use crate::monthly_traffic::MonthlyTraffic;

const SOCKET_NAME: &str = "control.sock";
/// It exists while the builder is paused.
const PAUSE_FILE_NAME: &str = "paused";
const MAX_MESSAGE_BYTES: u64 = 4 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ControlRequest {
    Status,
    Pause,
    Resume,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BuilderStatus {
    /// A paused builder finishes its runs and takes no new one.
    pub is_paused: bool,
    /// Whether it is paused, and a stop would lose or delay no run, record or output.
    pub is_drained: bool,
    /// The owner's limit that keeps it from taking new runs.
    pub restriction: Option<String>,
    pub error: Option<String>,
    pub slot_count: u32,
    pub active_run_count: u64,
    /// Records that the log, or whose outputs a mirror, has yet to confirm.
    pub unpublished_record_count: u64,
    /// Since the start of the process.
    pub completed_run_count: u64,
    pub abandoned_run_count: u64,
    /// The traffic of the last 32 days, which is counted only if it has a limit.
    pub monthly_bytes: Option<u64>,
    pub max_monthly_bytes: Option<u64>,
}

/// Why a builder takes no new run.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Suspension {
    pub(crate) is_paused: bool,
    pub(crate) restriction: Option<String>,
}

impl Builder {
    pub(crate) fn check_health(&self) -> Result<(), String> {
        if self.metrics.is_disconnected.load(Relaxed) {
            Err("no scheduler accepts this builder's polls".to_owned())
        } else if !self.has_profile(&SandboxProfile::default()) {
            Err(
                "the sandbox's probe fails, so the builder refuses commands; see its log"
                    .to_owned(),
            )
        } else {
            Ok(())
        }
    }

    /// Restores the pause that an earlier process has stored in `directory`.
    pub(crate) fn load_pause(&self, directory: &Path) -> io::Result<()> {
        self.set_paused(directory.join(PAUSE_FILE_NAME).try_exists()?);
        Ok(())
    }

    fn set_paused(&self, is_paused: bool) {
        let update = |suspension: &mut Suspension| {
            std::mem::replace(&mut suspension.is_paused, is_paused) != is_paused
        };
        if self.suspension.send_if_modified(update) {
            self.is_poller_drained.store(false, Relaxed);
            tracing::info!(is_paused, "changed the pause");
        }
    }

    fn handle_request(
        &self,
        request: ControlRequest,
        directory: &Path,
        monthly_traffic: Option<&MonthlyTraffic>,
    ) -> io::Result<BuilderStatus> {
        let path = directory.join(PAUSE_FILE_NAME);
        match request {
            ControlRequest::Status => {}
            ControlRequest::Pause => {
                // On a full disk the pause still lasts until a restart.
                self.set_paused(true);
                write_durable(&path, b"")?;
            }
            ControlRequest::Resume => {
                ignore_not_found(fs_err::remove_file(path))?;
                sync_directory(directory)?;
                self.set_paused(false);
            }
        }
        let Suspension {
            is_paused,
            restriction,
        } = self.suspension.borrow().clone();
        let outbox = self.outbox.as_ref();
        let record_count = outbox.map_or(Ok(0), |outbox| outbox.count_records())?;
        Ok(BuilderStatus {
            is_paused,
            is_drained: is_paused && self.is_poller_drained.load(Relaxed) && record_count == 0,
            restriction,
            error: self.check_health().err(),
            slot_count: self.options.slot_count,
            active_run_count: self.metrics.active_runs.get() as u64,
            unpublished_record_count: record_count as u64,
            completed_run_count: self.metrics.completed_runs.get(),
            abandoned_run_count: self.metrics.abandoned_runs.get(),
            monthly_bytes: monthly_traffic.map(MonthlyTraffic::update_usage),
            max_monthly_bytes: monthly_traffic.map(|traffic| traffic.max_bytes),
        })
    }
}

/// Returns a path to the socket in `directory` that fits the 108 bytes of `sun_path`. It is valid
/// while the returned file is open.
fn open_socket_path(directory: &Path) -> io::Result<(fs_err::File, String)> {
    let file = fs_err::File::open(directory)?;
    let path = format!("/proc/self/fd/{}/{SOCKET_NAME}", file.as_raw_fd());
    Ok((file, path))
}

async fn write_message(stream: &mut UnixStream, message: &impl Serialize) -> io::Result<()> {
    let line = serde_json::to_string(message)? + "\n";
    stream.write_all(line.as_bytes()).await
}

async fn read_message<T: DeserializeOwned>(stream: &mut UnixStream) -> io::Result<T> {
    let mut line = String::new();
    BufReader::new(stream.take(MAX_MESSAGE_BYTES))
        .read_line(&mut line)
        .await?;
    Ok(serde_json::from_str(&line)?)
}

/// Binds the socket in `directory`, whose lock the caller holds, and returns the task that serves it.
pub(crate) fn bind_control_socket(
    builder: Builder,
    directory: PathBuf,
    monthly_traffic: Option<MonthlyTraffic>,
) -> io::Result<impl Future<Output = ()>> {
    let (_file, path) = open_socket_path(&directory)?;
    ignore_not_found(std::fs::remove_file(&path))?;
    let listener = UnixListener::bind(&path)?;
    std::fs::set_permissions(&path, std::fs::Permissions::from_mode(0o600))?;
    Ok(async move {
        loop {
            let Ok((mut stream, _)) = listener.accept().await else {
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            let builder = builder.clone();
            let directory = directory.clone();
            let monthly_traffic = monthly_traffic.clone();
            tokio::spawn(tokio::time::timeout(REQUEST_TIMEOUT, async move {
                let request = read_message(&mut stream).await?;
                let result = builder.handle_request(request, &directory, monthly_traffic.as_ref());
                write_message(&mut stream, &result.map_err(|error| error.to_string())).await
            }));
        }
    })
}

/// Sends `request` to the builder of `data_directory`. Fails with `NotFound` or `ConnectionRefused`
/// if none is running.
pub async fn send_control_request(
    data_directory: &Path,
    request: ControlRequest,
) -> io::Result<BuilderStatus> {
    let exchange_messages = async {
        let (_file, path) = open_socket_path(data_directory)?;
        let mut stream = UnixStream::connect(path).await?;
        write_message(&mut stream, &request).await?;
        let result: Result<_, String> = read_message(&mut stream).await?;
        result.map_err(io::Error::other)
    };
    tokio::time::timeout(REQUEST_TIMEOUT, exchange_messages).await?
}
