//! Passes an operator's statements to a replica that waits in recovery. They apply to the current
//! outage only: a starting replica deletes the file unread, and an unread file is withdrawn.

use std::collections::BTreeSet;
use std::fs::Permissions;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use hearth_io::fs::{ignore_not_found, write_atomic};
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "recovery-override.toml";
/// The replica acknowledges the file by renaming it to this.
const RECEIPT_FILE_NAME: &str = "recovery-override.received";
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// An operator's statements.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RecoveryOverride {
    /// Replicas to recover without. Each counts as a lost disk.
    pub lost_replica_ids: BTreeSet<u64>,
    /// Continues although the lost disks could have held the only copies of acknowledged entries.
    pub accept_data_loss: bool,
}

/// Blocks until the replica that waits in `directory` has read `recovery_override`. After `timeout`
/// it fails, and the override has no effect.
pub fn submit_recovery_override(
    directory: &Path,
    recovery_override: &RecoveryOverride,
    timeout: Duration,
) -> anyhow::Result<()> {
    fs_err::read_dir(directory).context("not the directory of a replica that has been started")?;
    let (path, receipt_path) = (directory.join(FILE_NAME), directory.join(RECEIPT_FILE_NAME));
    let remove_receipt = || ignore_not_found(fs_err::remove_file(&receipt_path));
    remove_override(directory)?;
    remove_receipt()?;
    let (text, deadline) = (
        toml::to_string(recovery_override)?,
        Instant::now() + timeout,
    );
    loop {
        let has_expired = Instant::now() > deadline;
        if has_expired {
            remove_override(directory)?;
        }
        if !path.exists() {
            if remove_receipt()?.is_some() {
                return Ok(());
            } else if has_expired {
                bail!(
                    "no replica with the directory {} waited for its peers within {timeout:?}, so nothing was declared",
                    directory.display()
                );
            }
            // The replica may run as another user, whatever the umask of this process is.
            let write = write_atomic(&path, text.as_bytes())
                .and_then(|()| fs_err::set_permissions(&path, Permissions::from_mode(0o644)));
            ignore_not_found(write)?;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Reads and acknowledges the override. An unreadable file is left for its writer to withdraw.
pub(crate) fn take_override(directory: &Path) -> Option<RecoveryOverride> {
    let path = Some(directory.join(FILE_NAME)).filter(|path| path.exists())?;
    let take = || {
        let recovery_override = hearth_io::load_toml(&path)?;
        fs_err::rename(&path, directory.join(RECEIPT_FILE_NAME))?;
        anyhow::Ok(recovery_override)
    };
    take()
        .inspect_err(|error| tracing::warn!("cannot read the recovery override: {error:#}"))
        .ok()
}

pub(crate) fn remove_override(directory: &Path) -> io::Result<()> {
    ignore_not_found(fs_err::remove_file(directory.join(FILE_NAME))).map(drop)
}
