//! One node's configuration file and process.

use std::ffi::OsString;
use std::net::UdpSocket;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

pub(crate) const CONFIG_FILE_NAME: &str = "config.toml";
const LOG_FILE_NAME: &str = "node.log";

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Log,
    Scheduler,
    Mirror,
    Builder,
}

impl Role {
    /// Returns the argument of `hearth node`.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Log => "log",
            Self::Scheduler => "scheduler",
            Self::Mirror => "mirror",
            Self::Builder => "builder",
        }
    }
}

/// A node of a [`crate::Devnet`]. Dropping it kills its process, unless it is detached.
#[derive(Debug)]
pub struct Node {
    pub role: Role,
    /// `None` for a builder, which only dials out.
    pub url: Option<String>,
    /// Holds the configuration file, the key file, the log file and the data directory.
    pub directory: PathBuf,
    /// Written to the configuration file by each [`Self::start`].
    pub config: toml::Table,
    /// The command that stands for `hearth`.
    pub program: Vec<OsString>,
    pub(crate) is_detached: bool,
    pub(crate) child: Option<Child>,
    pub(crate) _port_reservation: Option<UdpSocket>,
}

impl Node {
    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    pub fn get_key_path(&self) -> PathBuf {
        self.directory.join("node.key")
    }

    pub fn get_log_path(&self) -> PathBuf {
        self.directory.join(LOG_FILE_NAME)
    }

    /// Returns the process id while the node is started.
    pub fn get_pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    pub(crate) fn set_path(&mut self, key: &str, path: &Path) -> anyhow::Result<()> {
        let value = toml::Value::try_from(path).context("the directory's path is not UTF-8")?;
        self.config.insert(key.to_owned(), value);
        Ok(())
    }

    /// Starts the process, after killing the previous one. It does not wait for readiness.
    pub fn start(&mut self) -> anyhow::Result<()> {
        self.kill();
        let config_path = self.directory.join(CONFIG_FILE_NAME);
        hearth_io::fs::write_atomic(&config_path, self.config.to_string().as_bytes())?;
        let log_file = fs_err::OpenOptions::new()
            .create(true)
            .append(true)
            .open(self.get_log_path())?;
        let (program, prefix) = self.program.split_first().context("`program` is empty")?;
        let mut command = Command::new(program);
        command
            .args(prefix)
            .args(["node", self.role.as_str(), "--config"])
            .arg(config_path);
        // Its own process group keeps the terminal's Ctrl-C from the node.
        command
            .process_group(0)
            .stdout(Stdio::null())
            .stderr(log_file.into_parts().0);
        if self.is_detached {
            command.stdin(Stdio::null());
        } else {
            // The pipe closes however this process ends, so no node outlives it.
            command.arg("--exit-with-stdin").stdin(Stdio::piped());
        }
        let child = command
            .spawn()
            .with_context(|| format!("cannot run {}", program.display()))?;
        self.child = Some(child);
        Ok(())
    }

    /// Sends SIGKILL and waits for the process to end. A stopped node is left as it is.
    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    /// Sends `signal`, such as `Signal::STOP` or `Signal::CONT`.
    pub fn send_signal(&self, signal: Signal) -> anyhow::Result<()> {
        let child = self.child.as_ref().context("the node is not started")?;
        Ok(kill_process(Pid::from_child(child), signal)?)
    }

    /// Fails, with the end of the node's log, if its process has exited by itself.
    pub fn check_running(&mut self) -> anyhow::Result<()> {
        let Some(status) = self
            .child
            .as_mut()
            .map(Child::try_wait)
            .transpose()?
            .flatten()
        else {
            return Ok(());
        };
        self.child = None;
        let log = fs_err::read(self.get_log_path())?;
        let log_end = String::from_utf8_lossy(&log[log.len().saturating_sub(2_000)..]);
        anyhow::bail!(
            "node {} ended with {status}:\n{}",
            self.directory.display(),
            log_end.trim()
        )
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if !self.is_detached {
            self.kill();
        }
    }
}
