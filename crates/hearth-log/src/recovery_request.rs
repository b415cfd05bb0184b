//! Passes an operator's request to a replica that waits in recovery, and returns its response.
//!
//! Both are files in the data directory, so only someone who may write there can make a request.
//! Each counts only while its writer holds a lock on it, which ends with the writer's process.

use std::collections::BTreeSet;
use std::fs::{File, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use hearth_core::{MultiSigned, NetworkId, Quorum};
use hearth_io::fs::{TEMPORARY_PREFIX, ignore_not_found, try_lock_file};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Epoch, Layout};

const REQUEST_FILE_NAME: &str = "recovery-request";
/// The replica takes the request by renaming it to this.
const RECEIPT_FILE_NAME: &str = "recovery-request.received";
/// Admits one client at a time, because neither a receipt nor a response names its request.
const LOCK_FILE_NAME: &str = "recovery-request.lock";
const RESPONSE_FILE_NAME: &str = "recovery-response";
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum RecoveryRequest {
    DeclareLost(BTreeSet<u64>),
    ProposeEpoch(LossDeclaration),
    StartEpoch(MultiSigned<Epoch>),
}

/// What the operator gives up.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LossDeclaration {
    /// The replicas that need not answer.
    pub lost_ids: BTreeSet<u64>,
    /// The URLs, as in the charter, of the mirrors that are not read.
    pub omitted_mirror_urls: BTreeSet<String>,
    /// The URLs of mirrors to read, besides those that the known charters list.
    pub extra_mirror_urls: BTreeSet<String>,
    /// Whether the base may consist of the genesis leaf alone.
    pub allow_empty_log: bool,
    /// The lowest number for the epoch.
    pub min_number: u64,
}

/// An epoch that nobody has signed yet.
#[derive(Debug, Serialize, Deserialize)]
pub struct EpochProposal {
    pub network: NetworkId,
    pub epoch: Epoch,
    pub curators: Quorum,
    /// One line for each replica's log and each mirror that was considered for the base.
    pub sources: Vec<String>,
}

/// The operator's end. Every method blocks.
pub struct RecoveryClient {
    data_directory: PathBuf,
    /// How long the replica may take to begin with a request.
    timeout: Duration,
    lock: File,
}

impl Drop for RecoveryClient {
    /// Closing would not release the lock while a child of another thread has yet to `exec`.
    fn drop(&mut self) {
        let _ = self.lock.unlock();
    }
}

impl RecoveryClient {
    pub fn open(data_directory: &Path, timeout: Duration) -> anyhow::Result<Self> {
        fs_err::read_dir(Layout::new(data_directory).raft_directory)
            .context("not the directory of a replica that has been started")?;
        let path = data_directory.join(LOCK_FILE_NAME);
        match fs_err::File::create_new(&path) {
            // The next client may be another user.
            Ok(file) => file.set_permissions(Permissions::from_mode(0o644))?,
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            Err(error) => return Err(error.into()),
        }
        match try_lock_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => bail!(
                "another declaration for {} is in progress, so nothing was declared",
                data_directory.display()
            ),
            result => Ok(Self {
                data_directory: data_directory.to_owned(),
                timeout,
                lock: result?,
            }),
        }
    }

    /// Lets the log resume without `lost_ids`, each of which counts as a lost disk.
    pub fn declare_lost(&self, lost_ids: BTreeSet<u64>) -> anyhow::Result<()> {
        self.send_request(&RecoveryRequest::DeclareLost(lost_ids))
    }

    /// Returns an epoch that continues the newest history. It promises and declares nothing.
    pub fn propose_epoch(&self, declaration: LossDeclaration) -> anyhow::Result<EpochProposal> {
        self.send_request(&RecoveryRequest::ProposeEpoch(declaration))
            .context("nothing was declared or accepted")
    }

    /// Has the replicas sign and enter an epoch that this one proposed and the curators have signed.
    pub fn start_epoch(&self, proposal: MultiSigned<Epoch>) -> anyhow::Result<()> {
        self.send_request(&RecoveryRequest::StartEpoch(proposal))
    }

    fn send_request<T: DeserializeOwned>(&self, request: &RecoveryRequest) -> anyhow::Result<T> {
        let directory = &self.data_directory;
        let remove_file = |name| ignore_not_found(fs_err::remove_file(directory.join(name)));
        remove_file(REQUEST_FILE_NAME)?;
        remove_file(RECEIPT_FILE_NAME)?;
        let path = directory.join(REQUEST_FILE_NAME);
        let _request_file = create_locked_file(&path, &serde_json::to_vec(request)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
        let deadline = Instant::now() + self.timeout;
        while path.try_exists()? && Instant::now() < deadline {
            std::thread::sleep(POLL_INTERVAL);
        }
        // Either this removal or the replica's rename succeeds.
        remove_file(REQUEST_FILE_NAME)?;
        if !directory.join(RECEIPT_FILE_NAME).try_exists()? {
            bail!(
                "no replica with the directory {} waited for its peers within {:?}, so nothing was declared",
                directory.display(),
                self.timeout
            );
        }
        let response_file = fs_err::File::open(directory.join(RESPONSE_FILE_NAME))?;
        response_file.file().lock_shared()?;
        let response: Result<T, String> = serde_json::from_str(&io::read_to_string(response_file)?)
            .map_err(|_| anyhow!("the replica stopped or resumed the log before it responded"))?;
        response.map_err(anyhow::Error::msg)
    }
}

/// Atomically replaces `path` by a file that stays locked until the result is dropped.
fn create_locked_file(path: &Path, contents: &[u8]) -> io::Result<LockedFile> {
    let mut file = tempfile::Builder::new()
        .prefix(TEMPORARY_PREFIX)
        .tempfile_in(path.with_file_name("."))?;
    file.write_all(contents)?;
    // The reader may run as another user, whatever the umask of this process is.
    file.as_file()
        .set_permissions(Permissions::from_mode(0o644))?;
    file.as_file().lock()?;
    Ok(LockedFile(file.persist(path)?))
}

struct LockedFile(File);

impl Drop for LockedFile {
    fn drop(&mut self) {
        // A child between fork and exec shares the descriptor, so closing alone may not unlock.
        let _ = self.0.unlock();
    }
}

fn has_writer(file: &File) -> bool {
    matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock))
}

/// The replica's end of one request.
pub(crate) struct Responder {
    request_file: File,
    response_file: LockedFile,
}

impl Responder {
    /// Takes the pending request, if its client still waits.
    pub(crate) fn take_request(
        data_directory: &Path,
    ) -> anyhow::Result<Option<(RecoveryRequest, Self)>> {
        let path = data_directory.join(REQUEST_FILE_NAME);
        let open_pending =
            |path| io::Result::Ok(ignore_not_found(File::open(path))?.filter(has_writer));
        if open_pending(&path)?.is_none() {
            return Ok(None);
        }
        let response_file = create_locked_file(&data_directory.join(RESPONSE_FILE_NAME), &[])?;
        // The request can be replaced at any time, so it is read after the rename.
        let receipt_path = data_directory.join(RECEIPT_FILE_NAME);
        if ignore_not_found(fs_err::rename(&path, &receipt_path))?.is_none() {
            return Ok(None);
        }
        let Some(request_file) = open_pending(&receipt_path)? else {
            return Ok(None);
        };
        let request = serde_json::from_str(&io::read_to_string(&request_file)?)?;
        let responder = Self {
            request_file,
            response_file,
        };
        Ok(Some((request, responder)))
    }

    pub(crate) async fn wait_for_client_exit(&self) {
        while has_writer(&self.request_file) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub(crate) fn send_response(self, result: anyhow::Result<impl Serialize>) {
        let response = result.map_err(|error| format!("{error:#}"));
        if let Err(error) =
            serde_json::to_writer(io::BufWriter::new(&self.response_file.0), &response)
        {
            tracing::warn!(%error, "cannot write the response to the recovery request");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_data_directory() -> tempfile::TempDir {
        let directory = tempfile::tempdir().unwrap();
        fs_err::create_dir(Layout::new(directory.path()).raft_directory).unwrap();
        directory
    }

    #[test]
    fn a_second_client_is_refused() {
        let directory = create_data_directory();
        let _first = RecoveryClient::open(directory.path(), Duration::ZERO).unwrap();
        assert!(RecoveryClient::open(directory.path(), Duration::ZERO).is_err());
    }

    #[test]
    fn a_request_that_timed_out_or_whose_client_has_ended_is_not_taken() {
        let directory = create_data_directory();
        let client = RecoveryClient::open(directory.path(), Duration::ZERO).unwrap();
        client.declare_lost([1].into()).unwrap_err();
        assert!(Responder::take_request(directory.path()).unwrap().is_none());

        let path = directory.path().join(REQUEST_FILE_NAME);
        drop(create_locked_file(&path, br#"{"declare_lost": [1]}"#).unwrap());
        assert!(Responder::take_request(directory.path()).unwrap().is_none());
    }

    #[test]
    fn a_client_gets_the_response_or_learns_that_the_replica_has_stopped() {
        let directory = create_data_directory();
        let client = RecoveryClient::open(directory.path(), Duration::from_secs(60)).unwrap();
        let wait_for_responder = || loop {
            if let Some((_, responder)) = Responder::take_request(directory.path()).unwrap() {
                break responder;
            }
        };
        std::thread::scope(|scope| {
            scope.spawn(|| {
                wait_for_responder().send_response(Ok(()));
                wait_for_responder().send_response(Err::<(), _>(anyhow!("refused")));
                drop(wait_for_responder());
            });
            client.declare_lost([1].into()).unwrap();
            for expected in ["refused", "the replica stopped"] {
                let error = client.declare_lost([1].into()).unwrap_err();
                assert!(error.to_string().starts_with(expected), "{error}");
            }
        });
    }

    #[test]
    fn an_inherited_descriptor_does_not_keep_the_lock() {
        let directory = tempfile::tempdir().unwrap();
        fs_err::create_dir_all(Layout::new(directory.path()).raft_directory).unwrap();
        let open_client = || RecoveryClient::open(directory.path(), Duration::ZERO);
        let client = open_client().unwrap();
        let _inherited_file = client.lock.try_clone().unwrap();
        assert!(open_client().is_err());
        drop(client);
        open_client().unwrap();
    }
}
