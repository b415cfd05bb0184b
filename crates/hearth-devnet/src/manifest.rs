//! `devnet.json`, through which scripts and later commands find a running network.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use hearth_io::fs::write_atomic;
use hearth_io::{WithHint, remove_tree};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

use crate::Role;
use crate::node::CONFIG_FILE_NAME;

const MANIFEST_VERSION: u32 = 1;
const MANIFEST_FILE_NAME: &str = "devnet.json";
pub(crate) const TRUST_FILE_NAME: &str = "trust.toml";
pub(crate) const PUBLISHER_KEY_PATH: &str = "keys/publisher.key";
/// Everything that a network creates in its directory. The manifest is removed last.
pub(crate) const OWNED_NAMES: [&str; 5] = [
    "nodes",
    "keys",
    "collection",
    TRUST_FILE_NAME,
    MANIFEST_FILE_NAME,
];
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub version: u32,
    pub trust_file: PathBuf,
    pub publisher_key_file: PathBuf,
    pub nodes: Vec<NodeEntry>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NodeEntry {
    pub role: Role,
    /// A log node's tlog-tiles prefix. Null for a builder.
    pub url: Option<String>,
    pub pid: Option<u32>,
    pub data_directory: PathBuf,
}

impl NodeEntry {
    /// Whether `pid` is still this node, and not a zombie or a process that reuses the id.
    pub fn is_running(&self) -> bool {
        let config_path = self.data_directory.with_file_name(CONFIG_FILE_NAME);
        let command_line = self
            .pid
            .and_then(|pid| std::fs::read(format!("/proc/{pid}/cmdline")).ok());
        command_line
            .unwrap_or_default()
            .split(|byte| *byte == 0)
            .any(|argument| argument == config_path.as_os_str().as_bytes())
    }
}

impl Manifest {
    pub(crate) fn write(
        directory: &Path,
        trust_file: PathBuf,
        publisher_key_file: PathBuf,
        nodes: Vec<NodeEntry>,
    ) -> anyhow::Result<Self> {
        let manifest = Self {
            version: MANIFEST_VERSION,
            trust_file,
            publisher_key_file,
            nodes,
        };
        write_atomic(
            &directory.join(MANIFEST_FILE_NAME),
            &serde_json::to_vec_pretty(&manifest)?,
        )?;
        Ok(manifest)
    }

    pub fn read(directory: &Path) -> anyhow::Result<Self> {
        let path = directory.join(MANIFEST_FILE_NAME);
        let bytes = fs_err::read(&path).with_hint("start a network with `hearth devnet up`")?;
        let manifest: Self = serde_json::from_slice(&bytes)
            .with_context(|| format!("{} is not a devnet manifest", path.display()))?;
        let version = manifest.version;
        anyhow::ensure!(
            version == MANIFEST_VERSION,
            "unsupported manifest version {version}"
        );
        Ok(manifest)
    }

    /// Ends every node, then removes the network's files, and `directory` if nothing else is in it.
    pub fn destroy(&self, directory: &Path) -> anyhow::Result<()> {
        let is_stopped = self.stop_nodes(Signal::TERM) || self.stop_nodes(Signal::KILL);
        anyhow::ensure!(
            is_stopped,
            "a node is still running {STOP_TIMEOUT:?} after SIGKILL"
        );
        for name in OWNED_NAMES {
            remove_tree(&directory.join(name))?;
        }
        let _ = std::fs::remove_dir(directory);
        Ok(())
    }

    /// Returns whether every node ended within [`STOP_TIMEOUT`] of `signal`.
    fn stop_nodes(&self, signal: Signal) -> bool {
        let list_running_nodes = || self.nodes.iter().filter(|node| node.is_running());
        for pid in list_running_nodes().filter_map(|node| Pid::from_raw(node.pid?.try_into().ok()?))
        {
            let _ = kill_process(pid, signal);
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        while list_running_nodes().next().is_some() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(10));
        }
        list_running_nodes().next().is_none()
    }
}
