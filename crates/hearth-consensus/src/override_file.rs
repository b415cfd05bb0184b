//! Passes an operator's statements to a replica that waits in recovery. They apply to the current
//! outage only: a starting replica deletes the file unread, and an unread file is withdrawn.
//! The file counts only while its writer holds a lock on it, which ends with the writer's process.

use std::collections::BTreeSet;
use std::fs::{File, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use hearth_io::fs::{TEMPORARY_PREFIX, ignore_not_found, try_lock_file, write_atomic};
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "recovery-override.toml";
/// The replica acknowledges the file by renaming it to this.
const RECEIPT_FILE_NAME: &str = "recovery-override.received";
/// Holds the reason why the replica has not acknowledged the file yet.
const REFUSAL_FILE_NAME: &str = "recovery-override.refused";
/// Admits one writer at a time, because a receipt does not name its override.
const LOCK_FILE_NAME: &str = "recovery-override.lock";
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

/// Blocks until the replica that waits in `directory` has acknowledged `recovery_override`. After
/// `timeout` it fails. The override then has no effect, as when this process ends first.
pub fn submit_recovery_override(
    directory: &Path,
    recovery_override: &RecoveryOverride,
    timeout: Duration,
) -> anyhow::Result<()> {
    fs_err::read_dir(directory).context("not the directory of a replica that has been started")?;
    let _writer_lock = acquire_writer_lock(directory)?;
    let path = directory.join(FILE_NAME);
    let receipt_path = directory.join(RECEIPT_FILE_NAME);
    let remove_receipt = || ignore_not_found(fs_err::remove_file(&receipt_path));
    remove_override(directory)?;
    remove_receipt()?;
    let refusal_path = directory.join(REFUSAL_FILE_NAME);
    ignore_not_found(fs_err::remove_file(&refusal_path))?;
    let text = toml::to_string(recovery_override)?;
    let deadline = Instant::now() + timeout;
    let mut _locked_file = None;
    loop {
        let has_expired = Instant::now() > deadline;
        if has_expired {
            remove_override(directory)?;
        }
        if !path.exists() {
            if remove_receipt()?.is_some() {
                return Ok(());
            } else if has_expired {
                if let Ok(reason) = fs_err::read_to_string(&refusal_path) {
                    bail!("nothing was declared or accepted: {reason}");
                }
                bail!(
                    "no replica with the directory {} waited for its peers within {timeout:?}, so nothing was declared",
                    directory.display()
                );
            }
            _locked_file = ignore_not_found(write_locked_override(directory, &text))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn acquire_writer_lock(directory: &Path) -> anyhow::Result<File> {
    let path = directory.join(LOCK_FILE_NAME);
    match fs_err::File::create_new(&path) {
        // The next writer may be another user.
        Ok(file) => file.set_permissions(Permissions::from_mode(0o644))?,
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        Err(error) => return Err(error.into()),
    }
    match try_lock_file(&path) {
        Err(error) if error.kind() == io::ErrorKind::ResourceBusy => bail!(
            "another declaration for {} is in progress, so nothing was declared",
            directory.display()
        ),
        result => Ok(result?),
    }
}

/// Atomically writes `text` as the override, which stays locked until the result is dropped.
fn write_locked_override(directory: &Path, text: &str) -> io::Result<File> {
    let mut file = tempfile::Builder::new()
        .prefix(TEMPORARY_PREFIX)
        .tempfile_in(directory)?;
    file.write_all(text.as_bytes())?;
    // The replica may run as another user, whatever the umask of this process is.
    file.as_file()
        .set_permissions(Permissions::from_mode(0o644))?;
    file.as_file().lock()?;
    Ok(file.persist(directory.join(FILE_NAME))?)
}

/// Returns the pending override. An unreadable file is left for its writer to withdraw.
pub(crate) fn read_override(directory: &Path) -> Option<RecoveryOverride> {
    let read = || {
        let Some(file) = ignore_not_found(fs_err::File::open(directory.join(FILE_NAME)))? else {
            return anyhow::Ok(None);
        };
        match file.file().try_lock_shared() {
            // The writer has ended.
            Ok(()) => Ok(None),
            Err(TryLockError::WouldBlock) => Ok(Some(toml::from_str(&io::read_to_string(file)?)?)),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    };
    read()
        .inspect_err(|error| tracing::warn!("cannot read the recovery override: {error:#}"))
        .ok()?
}

/// Returns false, and `expected` must have no effect, unless it is still pending.
pub(crate) fn acknowledge_override(directory: &Path, expected: &RecoveryOverride) -> bool {
    read_override(directory).as_ref() == Some(expected)
        && fs_err::rename(directory.join(FILE_NAME), directory.join(RECEIPT_FILE_NAME))
            .inspect_err(|error| tracing::warn!(%error, "cannot acknowledge the recovery override"))
            .is_ok()
}

/// Removes the override, so that only a writer that still runs repeats it. That writer reports
/// `reason` if it times out.
pub(crate) fn refuse_override(directory: &Path, reason: &str) {
    if let Err(error) = write_atomic(&directory.join(REFUSAL_FILE_NAME), reason.as_bytes()) {
        tracing::warn!(%error, "cannot save the refusal of the recovery override: {reason}");
    }
    if let Err(error) = remove_override(directory) {
        tracing::warn!(%error, "cannot remove the refused recovery override");
    }
}

pub(crate) fn remove_override(directory: &Path) -> io::Result<()> {
    ignore_not_found(fs_err::remove_file(directory.join(FILE_NAME))).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the file of a writer that neither withdraws nor repeats its override.
    fn write_pending_override(directory: &Path) -> File {
        write_locked_override(directory, "accept_data_loss = true").unwrap()
    }

    #[test]
    fn a_second_writer_does_not_remove_the_receipt_of_the_first() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let _writer = (acquire_writer_lock(path), write_pending_override(path));
        assert!(acknowledge_override(path, &read_override(path).unwrap()));
        submit_recovery_override(path, &RecoveryOverride::default(), Duration::ZERO).unwrap_err();
        assert!(path.join(RECEIPT_FILE_NAME).exists());
    }

    #[test]
    fn the_override_of_a_killed_writer_has_no_effect() {
        let directory = tempfile::tempdir().unwrap();
        let file = write_pending_override(directory.path());
        let pending = read_override(directory.path()).unwrap();
        file.unlock().unwrap();
        assert!(!acknowledge_override(directory.path(), &pending));
        assert_eq!(read_override(directory.path()), None);
    }

    #[test]
    fn the_refused_override_of_a_suspended_writer_is_not_read_again() {
        let directory = tempfile::tempdir().unwrap();
        let _file = write_pending_override(directory.path());
        refuse_override(directory.path(), "no majority");
        assert_eq!(read_override(directory.path()), None);
    }
}
