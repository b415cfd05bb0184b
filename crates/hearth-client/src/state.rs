//! What a client has verified about one network: the newest checkpoint, releases and results.
//!
//! The state is saved durably before any result that depends on it is shown, and a lock spans each
//! read, query and write. So no later query, in any process, starts from an older state.

use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_api::LogClient;
use hearth_core::{Charter, NetworkId};
use hearth_io::HttpClient;
use hearth_io::fs::{DirectoryLock, ignore_not_found, write_durable};
use hearth_verify::{ClientState, ForkProof};

use crate::saved_yanks::SavedYanks;
use crate::{ClientError, Directories};

const STATE_FILE_NAME: &str = "state";
const FORK_FILE_NAME: &str = "inconsistent-checkpoints.json";

#[derive(Debug, Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SavedState {
    pub(crate) verified: ClientState,
    /// The newest charter, for the URLs of its nodes. `None` before the first query.
    pub(crate) charter: Option<Charter>,
}

impl SavedState {
    /// Returns the charter of the last query, or that of `log` if it is later.
    pub(crate) fn get_charter(&self, log: &LogClient) -> Charter {
        let stored = log.get_charter();
        self.charter
            .as_ref()
            .filter(|charter| charter.sequence >= stored.sequence)
            .unwrap_or(&stored)
            .clone()
    }
}

/// Exclusive access to one network's state.
pub(crate) struct StateDirectory {
    directory: PathBuf,
    _lock: DirectoryLock,
}

/// Returns the directory that holds one subdirectory for each network.
pub(crate) fn get_networks_directory(directories: &Directories) -> PathBuf {
    directories.data.join("networks")
}

pub(crate) fn get_state_directory(directories: &Directories, network: &NetworkId) -> PathBuf {
    get_networks_directory(directories).join(network.to_string())
}

/// Reads the state in `directory`. Always fails once a fork has been recorded there.
///
/// A damaged file is an error and never an empty state, which would accept an old release.
pub(crate) fn read_state(directory: &Path) -> Result<SavedState, ClientError> {
    let fork_path = directory.join(FORK_FILE_NAME);
    if fork_path.try_exists()? {
        return Err(ClientError::InconsistentLog(fork_path));
    }
    let path = directory.join(STATE_FILE_NAME);
    let Some(bytes) = ignore_not_found(fs_err::read(&path))? else {
        return Ok(SavedState::default());
    };
    match bytes.split_last_chunk() {
        Some((body, checksum)) if blake3::hash(body) == *checksum => {
            hearth_core::decode(body).map_err(|error| ClientError::damaged(&path, error))
        }
        _ => Err(ClientError::damaged(&path, "its checksum does not match")),
    }
}

impl StateDirectory {
    pub(crate) fn lock(directory: PathBuf) -> io::Result<Self> {
        Ok(Self {
            _lock: DirectoryLock::acquire_blocking(&directory)?,
            directory,
        })
    }

    pub(crate) fn read_state(&self) -> Result<SavedState, ClientError> {
        read_state(&self.directory)
    }

    pub(crate) fn write_state(&self, state: &SavedState) -> io::Result<()> {
        let mut bytes = hearth_core::encode(state);
        bytes.extend(blake3::hash(&bytes).as_bytes());
        write_durable(&self.directory.join(STATE_FILE_NAME), &bytes)
    }

    pub(crate) fn read_saved_yanks(&self) -> Result<SavedYanks, ClientError> {
        SavedYanks::read(&self.directory)
    }

    pub(crate) fn write_saved_yanks(&self, yanks: &SavedYanks) -> io::Result<()> {
        yanks.write(&self.directory)
    }

    pub(crate) fn write_amendments(&self, log: &LogClient) -> io::Result<()> {
        log.save_amendments(&self.directory)
    }

    /// Saves `proof` in a form that needs no Hearth code to check, and returns its path.
    pub(crate) fn write_fork_proof(&self, proof: &ForkProof) -> io::Result<PathBuf> {
        let document = serde_json::json!({
            "version": 1,
            "known_checkpoint": proof.known.to_string(),
            "received_checkpoint": proof.received.to_string(),
            "received_prefix_root": hex::encode(proof.consistency.prefix_root),
            "consistency_proof": proof.consistency.proof.iter().map(hex::encode).collect::<Vec<_>>(),
        });
        let path = self.directory.join(FORK_FILE_NAME);
        write_durable(&path, format!("{document:#}\n").as_bytes())?;
        Ok(path)
    }
}

/// Returns what a client in `directories` has verified about `network`, which may be nothing.
pub fn read_verified_state(
    directories: &Directories,
    network: &NetworkId,
) -> Result<ClientState, ClientError> {
    Ok(read_state(&get_state_directory(directories, network))?.verified)
}

/// Returns a client of the log that starts from the amendments that commands and queries stored in
/// `directories`, and stores later ones there. It ignores the state file, which outlives an
/// amendment that the log has lost.
pub fn create_log_client(
    http: HttpClient,
    genesis: &Charter,
    directories: &Directories,
) -> LogClient {
    let directory = get_state_directory(directories, &genesis.compute_network_id());
    LogClient::new(http, genesis, Default::default()).with_charter_directory(&directory)
}

/// Saves a fork that was found outside a query, which stops the client, and returns the error.
pub fn record_fork(
    directories: &Directories,
    network: &NetworkId,
    proof: &ForkProof,
) -> ClientError {
    StateDirectory::lock(get_state_directory(directories, network))
        .and_then(|directory| directory.write_fork_proof(proof))
        .map_or_else(ClientError::from, ClientError::InconsistentLog)
}
