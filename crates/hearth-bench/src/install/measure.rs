//! Runs the real `hearth install` in a new client directory, and checks what it installed.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hearth_client::{Directories, Profile, Store, check_store};
use hearth_core::{BlobRef, PackageName};
use rayon::prelude::*;
use serde::Serialize;

use crate::process::{get_hearth_program, read_peak_memory_bytes};
use crate::report::Violations;

const MEMORY_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const INSTALL_TIMEOUT: Duration = Duration::from_secs(300);

/// One run of `hearth install`.
#[derive(Debug, Clone, Serialize)]
pub(super) struct Sample {
    pub(super) exit_code: Option<i32>,
    /// From the start of the process to its exit.
    pub(super) synced_wall_ms: f64,
    /// The same without the final flush, whose duration the client reports.
    pub(super) wall_ms: f64,
    pub(super) cpu_ms: f64,
    /// The high-water mark at the last sample before the process exited.
    pub(super) max_rss_bytes: u64,
    #[serde(skip)]
    pub(super) stderr: String,
}

/// The state directory of one client.
pub(super) struct ClientHome<'a> {
    path: PathBuf,
    /// A `taskset` list.
    cpus: Option<&'a str>,
}

impl<'a> ClientHome<'a> {
    pub(super) async fn create(
        path: PathBuf,
        trust_path: &Path,
        cpus: Option<&'a str>,
    ) -> Result<Self> {
        let home = Self { path, cpus };
        let output = home
            .create_command()?
            .args(["init", "--trust-file"])
            .arg(trust_path)
            .output()
            .await?;
        ensure!(
            output.status.success(),
            "hearth init failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(home)
    }

    fn create_command(&self) -> Result<tokio::process::Command> {
        let prefix = self
            .cpus
            .into_iter()
            .flat_map(|cpus| ["taskset", "-c", cpus])
            .map(Into::into);
        let words: Vec<_> = prefix.chain(get_hearth_program()?).collect();
        let mut command = tokio::process::Command::new(&words[0]);
        command
            .args(&words[1..])
            .arg("--json")
            .arg("--home")
            .arg(&self.path);
        command
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true);
        Ok(command)
    }

    pub(super) async fn run_install(&self, arguments: &[String]) -> Result<Sample> {
        // Otherwise the client's flush would also pay for earlier runs.
        hearth_io::fs::sync_file_system(&self.path)?;
        let start_time = Instant::now();
        let start_cpu_ms = get_children_cpu_ms();
        let child = self
            .create_command()?
            .arg("install")
            .args(arguments)
            .spawn()?;
        let pid = child.id().context("the client has no process id")?;
        let mut max_rss_bytes = 0;
        let sample_memory = async {
            while start_time.elapsed() < INSTALL_TIMEOUT {
                tokio::time::sleep(MEMORY_SAMPLE_INTERVAL).await;
                max_rss_bytes = read_peak_memory_bytes(pid).unwrap_or(max_rss_bytes);
            }
        };
        let output = tokio::select! {
            output = child.wait_with_output() => output?,
            () = sample_memory => anyhow::bail!("hearth install did not end within {INSTALL_TIMEOUT:?}"),
        };
        let synced_wall_ms = start_time.elapsed().as_secs_f64() * 1e3;
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        Ok(Sample {
            exit_code: output.status.code(),
            synced_wall_ms,
            wall_ms: synced_wall_ms - report["sync_ms"].as_f64().unwrap_or(0.0),
            cpu_ms: get_children_cpu_ms() - start_cpu_ms,
            max_rss_bytes,
            stderr: String::from_utf8_lossy(&output.stderr).into_owned(),
        })
    }

    /// Hashes the whole store, and checks that the profile holds `expected_count` packages, each
    /// with its true output.
    pub(super) fn check_profile(
        &self,
        outputs: &HashMap<PackageName, BlobRef>,
        expected_count: usize,
        violations: &mut Violations,
    ) -> Result<()> {
        let directories = Directories::under(&self.path);
        check_store(&directories, false)?
            .problems
            .into_iter()
            .for_each(|problem| violations.add(problem));
        let packages = Profile::new(&directories, &Default::default())
            .read_current()?
            .manifest
            .packages;
        let tree_count = Store::new(&directories.data).list_ids()?.len();
        if packages.len() != expected_count || tree_count > expected_count {
            violations.add(format!(
                "expected {expected_count} packages, but found {} in {tree_count} trees",
                packages.len()
            ));
        }
        for package in packages
            .values()
            .filter(|each| outputs.get(&each.name) != each.output.as_ref())
        {
            violations.add(format!(
                "{} was installed with the wrong output {:?}",
                package.name, package.output
            ));
        }
        Ok(())
    }

    /// Frees the data blocks and keeps the inodes. On ext4 without a journal, allocation skips
    /// recently deleted inodes one by one, so deleting a store would slow the next install.
    pub(super) fn truncate_files(self) -> Result<()> {
        let entries = walkdir::WalkDir::new(&self.path)
            .into_iter()
            .collect::<Result<Vec<_>, _>>()?;
        entries
            .par_iter()
            .filter(|entry| entry.file_type().is_file())
            .try_for_each(|entry| {
                fs_err::set_permissions(
                    entry.path(),
                    std::os::unix::fs::PermissionsExt::from_mode(0o644),
                )?;
                Ok(fs_err::File::create(entry.path()).map(drop)?)
            })
    }
}

/// Returns the CPU time of all children that have been waited for. The nodes are still running.
fn get_children_cpu_ms() -> f64 {
    // SAFETY: `rusage` is plain data, for which zero is valid, and the pointer is valid for writes.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_CHILDREN, &mut usage);
        usage
    };
    [usage.ru_utime, usage.ru_stime]
        .iter()
        .map(|time| time.tv_sec as f64 * 1e3 + time.tv_usec as f64 / 1e3)
        .sum()
}
