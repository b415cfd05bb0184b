//! A real mirror process that serves a finished data directory and follows no log.

use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use hearth_io::{CancellationToken, Listener};
use hearth_mirror::{Config, Mirror};

/// The trust file inside the directory that a static mirror serves.
pub(crate) const TRUST_FILE_NAME: &str = "trust.toml";

#[derive(Debug, clap::Args)]
pub struct MirrorCommand {
    /// A mirror's data directory that also holds `trust.toml`. Several mirrors can share it.
    directory: PathBuf,
    #[arg(long, default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    #[arg(long)]
    memory_cache_bytes: Option<u64>,
}

impl MirrorCommand {
    /// Prints the mirror's URL, and serves until the process is killed.
    #[tokio::main]
    pub async fn run(self) -> Result<()> {
        // A data directory has one owner, so each mirror gets its own links to the files.
        let data_directory = tempfile::tempdir_in(&self.directory)?;
        for name in ["blobs", hearth_evidence::EVIDENCE_DIRECTORY] {
            if self.directory.join(name).is_dir() {
                std::os::unix::fs::symlink(
                    Path::new("..").join(name),
                    data_directory.path().join(name),
                )?;
            }
        }
        let mut config = Config::new(
            self.listen,
            data_directory.path().into(),
            self.directory.join(TRUST_FILE_NAME),
        );
        config.memory_cache_bytes = self.memory_cache_bytes.unwrap_or(config.memory_cache_bytes);
        let listener = Listener::bind(self.listen, None)?;
        let mirror = Mirror::open(config)?;
        println!("{}", listener.get_url());
        listener
            .serve(mirror.create_router(), CancellationToken::new())
            .await;
        Ok(())
    }
}

/// A server process, which is killed when this is dropped.
pub(crate) struct ServerProcess {
    pub(crate) url: String,
    pub(crate) child: Child,
}

impl ServerProcess {
    /// Starts a static mirror on loopback. `wrapper` is a command prefix such as `taskset -c 0`.
    pub(crate) fn start_mirror(
        wrapper: &[&str],
        directory: &Path,
        options: &[&str],
    ) -> Result<Self> {
        let mut command = Command::new("env");
        command
            .args(wrapper)
            .arg(std::env::current_exe()?)
            .arg("mirror")
            .arg(directory)
            .args(options);
        let mut process = Self {
            url: String::new(),
            child: command.stdout(Stdio::piped()).spawn()?,
        };
        let output = process
            .child
            .stdout
            .take()
            .context("the mirror has no stdout")?;
        BufReader::new(output).read_line(&mut process.url)?;
        ensure!(
            process.url.pop() == Some('\n'),
            "the mirror of {} did not start",
            directory.display()
        );
        Ok(process)
    }

    /// Starts a cache of the mirrors in the trust file at `trust_path`, with its files in `directory`.
    pub(crate) fn start_cache(directory: &Path, trust_path: &Path) -> Result<Self> {
        let (address, _reservation) = hearth_devnet::reserve_address()?;
        let listen = address.to_string();
        let data_directory = directory.join("cache").display().to_string();
        let trust_file = trust_path.display().to_string();
        let config = toml::toml! {
            listen = listen
            data_directory = data_directory
            trust_file = trust_file
        };
        let config_path = directory.join("cache.toml");
        fs_err::write(&config_path, config.to_string())?;
        let child = Command::new(std::env::current_exe()?)
            .args(["hearth", "node", "cache", "--exit-with-stdin", "--config"])
            .arg(config_path)
            .stdin(Stdio::piped())
            .stderr(fs_err::File::create(directory.join("cache.log"))?.into_file())
            .spawn()?;
        let url = format!("http://{address}");
        Ok(Self { url, child })
    }
}

impl Drop for ServerProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
