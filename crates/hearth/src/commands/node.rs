use std::path::{Path, PathBuf};
use std::time::Duration;

use hearth_api::{LogClient, UrlOverrides, read_trust_file};
use hearth_io::{CancellationToken, ClientOptions, TomlFile, build_client, redact_credentials};
use serde::de::DeserializeOwned;
use tokio::runtime::{Builder, Runtime};

use crate::context::Context;
use crate::reserved_threads::ReservedThread;
use crate::shutdown::cancel_on_signal;

/// How long a node looks for an amendment that lists an overridden URL.
const CHARTER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a stopped node waits for its blocking threads.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
const PURGE_INTERVAL: Duration = Duration::from_secs(5);
/// A blocking thread holds 1 to 4 MB of allocator pages and zstd contexts until it exits. Tokio wakes
/// idle threads in turn, so each task within this time keeps one more of them alive
/// (journal/node-memory.md).
const IDLE_THREAD_TIMEOUT: Duration = Duration::from_millis(50);
/// They only parse requests and check signatures. More of them would mostly wake each other.
const MAX_SCHEDULER_WORKER_COUNT: usize = 4;

/// Run one node until SIGTERM or SIGINT.
#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The node's role.
    role: Role,
    /// The node's TOML configuration. Relative paths in it start from its directory.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Also stop when standard input closes, so that the node does not outlive its parent.
    #[arg(long)]
    exit_with_stdin: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Role {
    Log,
    Scheduler,
    Builder,
    Mirror,
    Cache,
}

pub(crate) fn run(arguments: Arguments, _: &Context) -> anyhow::Result<()> {
    let shutdown = CancellationToken::new();
    if arguments.exit_with_stdin {
        let shutdown = shutdown.clone();
        std::thread::spawn(move || {
            let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            shutdown.cancel();
        });
    }
    let path = &arguments.config;
    let runtime = create_runtime(arguments.role)?;
    let reserved_thread = ReservedThread::new(&runtime);
    if let Role::Log | Role::Mirror = arguments.role {
        hearth_executor::start_thread_pool();
    }
    runtime.spawn(purge_memory_forever());
    let result = match arguments.role {
        Role::Log => runtime.block_on(run_node(path, shutdown, hearth_log::run)),
        Role::Scheduler => runtime.block_on(run_node(path, shutdown, hearth_scheduler::run)),
        Role::Cache => runtime.block_on(run_node(path, shutdown, hearth_mirror::cache::run)),
        Role::Mirror => runtime.block_on(run_node(path, shutdown, hearth_mirror::run)),
        Role::Builder => {
            let config_path = std::path::absolute(path)?;
            runtime.block_on(run_node(path, shutdown, async |config, shutdown| {
                super::builder::link_data_directory(&config_path, &config);
                hearth_builder::run(config, shutdown).await
            }))
        }
    };
    drop(reserved_thread);
    if let Role::Log | Role::Cache = arguments.role {
        // A drop would wait forever for a thread that reads a hung `blob_store` or `upstream`.
        runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    }
    result
}

fn create_runtime(role: Role) -> std::io::Result<Runtime> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let mut builder = match role {
        // Builds run on blocking threads, so one worker suffices and an idle builder stays small.
        Role::Builder => Builder::new_current_thread(),
        _ => Builder::new_multi_thread(),
    };
    if let Role::Scheduler = role {
        builder.worker_threads(core_count.min(MAX_SCHEDULER_WORKER_COUNT));
    }
    builder
        .thread_keep_alive(IDLE_THREAD_TIMEOUT)
        .enable_all()
        .build()
}

/// The frame pool never shrinks, and mimalloc purges only while it frees pages, so an idle node
/// would keep the peak of its last work (journal/builder-memory.md).
async fn purge_memory_forever() {
    loop {
        tokio::time::sleep(PURGE_INTERVAL).await;
        hearth_blob::release_cached_memory();
        // SAFETY: `mi_collect` has no preconditions.
        unsafe { libmimalloc_sys::mi_collect(true) };
    }
}

async fn run_node<C: DeserializeOwned>(
    config_path: &Path,
    shutdown: CancellationToken,
    run_role: impl AsyncFnOnce(C, CancellationToken) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let file = TomlFile::read(config_path)?;
    file.check_blank_values()?;
    let config = file.parse()?;
    std::env::set_current_dir(std::path::absolute(config_path)?.with_file_name(""))?;
    cancel_on_signal(&shutdown)?;
    let overrides: OverrideSettings = file.parse()?;
    tokio::spawn(async move {
        // The role reports an invalid trust file itself.
        drop(warn_of_unused_overrides(overrides).await);
    });
    run_role(config, shutdown).await
}

/// The keys of every role's configuration that decide which URLs it dials.
#[derive(serde::Deserialize)]
struct OverrideSettings {
    #[serde(default, deserialize_with = "hearth_io::deserialize_path")]
    trust_file: Option<PathBuf>,
    #[serde(default)]
    url_overrides: UrlOverrides,
}

/// An unused override is no error, because it may be for an amendment that is yet to be made.
async fn warn_of_unused_overrides(settings: OverrideSettings) -> anyhow::Result<()> {
    let mut unused = settings.url_overrides;
    if let Some(path) = settings.trust_file
        && !unused.is_empty()
    {
        let log = LogClient::new(
            build_client(&ClientOptions::default())?,
            &read_trust_file(&path)?,
            unused,
        );
        if !log.list_unused_overrides().is_empty() {
            drop(log.refresh_charter(CHARTER_TIMEOUT).await);
        }
        unused = log.list_unused_overrides();
    }
    for url in unused.0.keys() {
        tracing::warn!(
            "`url_overrides` has the key {}, which is no URL of a known charter",
            redact_credentials(url)
        );
    }
    Ok(())
}
