use std::path::{Path, PathBuf};
use std::time::Duration;

use hearth_io::{CancellationToken, TomlFile};
use serde::de::DeserializeOwned;
use tokio::runtime::Runtime;

use crate::context::{Context, create_runtime};
use crate::shutdown::cancel_on_signal;

const PURGE_INTERVAL: Duration = Duration::from_secs(5);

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
    match arguments.role {
        Role::Log => Runtime::new()?.block_on(run_node(path, shutdown, hearth_log::run)),
        // Workers only parse requests and check signatures. More of them would mostly wake each other.
        Role::Scheduler => {
            create_runtime(4)?.block_on(run_node(path, shutdown, hearth_scheduler::run))
        }
        Role::Cache => {
            Runtime::new()?.block_on(run_node(path, shutdown, hearth_mirror::cache::run))
        }
        Role::Mirror => Runtime::new()?.block_on(run_node(path, shutdown, hearth_mirror::run)),
        // Builds run on blocking threads, so one worker suffices and an idle builder stays small.
        Role::Builder => tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?
            .block_on(run_node(path, shutdown, run_builder)),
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
    run_role(config, shutdown).await
}

async fn run_builder(
    config: hearth_builder::Config,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    // The frame pool never shrinks, and mimalloc purges only while it frees pages, so an idle
    // builder would keep the peak of its last build (journal/builder-memory.md).
    tokio::spawn(async {
        loop {
            tokio::time::sleep(PURGE_INTERVAL).await;
            hearth_blob::release_cached_memory();
            // SAFETY: `mi_collect` has no preconditions.
            unsafe { libmimalloc_sys::mi_collect(true) };
        }
    });
    hearth_builder::run(config, shutdown).await
}
