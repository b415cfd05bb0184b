use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::anyhow;
use bytesize::ByteSize;
use hearth_builder::{BuilderStatus, Config, ControlRequest, send_control_request};
use hearth_io::fs::ignore_not_found;
use hearth_io::hint::add_hint;
use hearth_io::load_toml;

use crate::context::Context;
use crate::exit::{ExitStatus, get_exit_status};
use crate::format::format_count;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long `resume` waits for a builder that has just been restarted.
const START_TIMEOUT: Duration = Duration::from_secs(30);

/// Control a builder that runs on this machine, as its user or as root.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The builder's TOML configuration.
    #[arg(
        long,
        global = true,
        default_value = "/var/lib/hearth/builder/config.toml",
        value_name = "FILE"
    )]
    config: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show whether the builder takes runs, and how many it has.
    Status,
    /// Take no new run until `resume`, even after a restart. Active runs continue.
    Pause,
    /// End a pause. It waits up to 30 s for a builder that is starting.
    Resume,
    /// Pause, and wait until every run has ended and its record and outputs are published.
    Drain {
        /// Stop waiting after this many seconds, with exit status 4. The builder stays paused.
        #[arg(long, value_name = "SECONDS")]
        timeout: Option<u64>,
    },
}

/// `~/` names another directory for root than for the builder. If `data_directory` is in the home
/// directory, returns the path of the symlink by which the builder tells other users its own.
fn get_link_path(config_path: &Path, config: &Config) -> Option<PathBuf> {
    let home = std::env::home_dir()?;
    let mut path = config_path.canonicalize().ok()?.into_os_string();
    path.push(".data-directory");
    config.data_directory.starts_with(home).then(|| path.into())
}

/// Creates the symlink of [`get_link_path`]. The builder runs without it too.
pub(super) fn link_data_directory(config_path: &Path, config: &Config) {
    if let Some(path) = get_link_path(config_path, config)
        && let Err(error) = ignore_not_found(fs_err::remove_file(&path))
            .and_then(|_| fs_err::os::unix::fs::symlink(&config.data_directory, &path))
    {
        tracing::info!(%error, "`hearth builder` may find this builder only with its `HOME`");
    }
}

pub(crate) fn run(arguments: Arguments, context: &Context) -> anyhow::Result<()> {
    let config: Config = load_toml(&arguments.config).map_err(|error| match error.hint {
        Some(_) => error,
        None => error.with_hint("pass the builder's configuration with --config"),
    })?;
    let link_target =
        get_link_path(&arguments.config, &config).and_then(|path| path.read_link().ok());
    let directory = arguments
        .config
        .with_file_name("")
        .join(link_target.unwrap_or(config.data_directory));
    let status = context.block_on(async {
        match arguments.command {
            Command::Status => send_request(&directory, ControlRequest::Status).await,
            Command::Pause => send_request(&directory, ControlRequest::Pause).await,
            Command::Resume => resume_builder(&directory).await,
            Command::Drain { timeout } => {
                let timeout = timeout.map_or(Duration::MAX, Duration::from_secs);
                drain_builder(&directory, timeout, context).await
            }
        }
    })?;
    context.print_report(&status, format_status)
}

async fn send_request(directory: &Path, request: ControlRequest) -> anyhow::Result<BuilderStatus> {
    let result = send_control_request(directory, request).await;
    result.map_err(|error| match error.kind() {
        ErrorKind::NotFound | ErrorKind::ConnectionRefused => ExitStatus::Unavailable
            .wrap_with_hint(
                anyhow!("no builder is running in {}", directory.display()),
                "start it with `hearth node builder`",
            ),
        kind => {
            let message = format!("cannot control the builder in {}", directory.display());
            let error = anyhow::Error::from(error).context(message);
            match kind {
                ErrorKind::PermissionDenied => add_hint(error, "run this as the builder's user"),
                _ => error,
            }
        }
    })
}

async fn resume_builder(directory: &Path) -> anyhow::Result<BuilderStatus> {
    let deadline = Instant::now() + START_TIMEOUT;
    loop {
        match send_request(directory, ControlRequest::Resume).await {
            Err(error)
                if get_exit_status(&error) == ExitStatus::Unavailable
                    && Instant::now() < deadline =>
            {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            result => return result,
        }
    }
}

async fn drain_builder(
    directory: &Path,
    timeout: Duration,
    context: &Context,
) -> anyhow::Result<BuilderStatus> {
    let start = Instant::now();
    let mut status = send_request(directory, ControlRequest::Pause).await?;
    context.print_progress(format_args!("Paused, with {}", format_work(&status)));
    while !status.is_drained {
        anyhow::ensure!(status.is_paused, "the builder was resumed during the drain");
        if start.elapsed() >= timeout {
            return Err(ExitStatus::Unavailable.wrap_with_hint(
                anyhow!(
                    "the builder is not drained after {timeout:?}: it has {}",
                    format_work(&status)
                ),
                "it stays paused; repeat the drain, or run `hearth builder resume`",
            ));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        status = send_request(directory, ControlRequest::Status).await?;
    }
    Ok(status)
}

fn format_work(status: &BuilderStatus) -> String {
    format!(
        "{} and {}",
        format_count(status.active_run_count as usize, "active run"),
        format_count(
            status.unpublished_record_count as usize,
            "unpublished record"
        )
    )
}

fn format_status(status: &BuilderStatus) -> String {
    let state = match &status.restriction {
        _ if status.is_drained => "Drained; `hearth builder resume` ends the pause".to_owned(),
        _ if status.is_paused => "Paused".to_owned(),
        Some(restriction) => format!("Taking no new run: {restriction}"),
        None => format!(
            "Offering {}",
            format_count(status.slot_count as usize, "slot")
        ),
    };
    let mut text = format!(
        "{state}\n{}; {} completed and {} abandoned since its start\n",
        format_work(status),
        format_count(status.completed_run_count as usize, "run"),
        status.abandoned_run_count
    );
    if let Some((byte_count, max_bytes)) = status.monthly_bytes.zip(status.max_monthly_bytes) {
        text += &format!(
            "Traffic of the last 32 days: {} of {}\n",
            ByteSize(byte_count).display().si(),
            ByteSize(max_bytes).display().si()
        );
    }
    if let Some(error) = &status.error {
        text += &format!("Unhealthy: {error}\n");
    }
    text
}
