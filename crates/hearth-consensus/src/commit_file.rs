//! A lower bound on the committed position, saved in the background.
//!
//! At start openraft replays up to the known committed position in small batches, but it loads the
//! whole range up to the next commit into memory at once. The bound keeps that range short when the
//! state machine starts far behind the log.
//!
//! The position is also durable on this disk, so a log that ends before it is damaged, not torn.

use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use hearth_io::fs::{ignore_not_found, read_limited, write_durable};

use crate::Consensus;
use crate::frame::{encode_checksummed, strip_checksum};
use crate::types::Position;

const FILE_NAME: &str = "committed";
const VERSION: u8 = 1;
const MAX_FILE_BYTES: u64 = 1024;
const SAVE_INTERVAL: Duration = Duration::from_secs(3);

pub(crate) fn read_committed(directory: &Path) -> Option<Position> {
    let bytes = read_limited(&directory.join(FILE_NAME), MAX_FILE_BYTES).ok()?;
    let (version, position): (u8, Position) = borsh::from_slice(strip_checksum(0, &bytes)?).ok()?;
    (version == VERSION).then_some(position)
}

pub(crate) fn write_committed(directory: &Path, position: Position) -> std::io::Result<()> {
    let bytes = encode_checksummed(0, &(VERSION, position));
    write_durable(&directory.join(FILE_NAME), &bytes)
}

impl Consensus {
    /// Returns an index up to which this replica's log is known to be committed. It blocks.
    pub fn read_committed_index(&self) -> u64 {
        let saved = read_committed(&self.0.transport.config.directory);
        let positions = &self.0.store.lock_state().positions;
        let saved = saved.filter(|saved| positions.get(saved.index) == Some(*saved));
        saved.map_or(0, |saved| saved.index)
    }

    /// Removes a saved position that the recovered log lacks, because a later clock epoch abandoned it.
    pub(crate) fn remove_abandoned_committed(&self) -> std::io::Result<()> {
        let directory = &self.0.transport.config.directory;
        if let Some(saved) = read_committed(directory)
            && self.0.store.lock_state().positions.get(saved.index) != Some(saved)
        {
            ignore_not_found(fs_err::remove_file(directory.join(FILE_NAME)))?;
        }
        Ok(())
    }

    pub(crate) async fn save_committed(&self) {
        let (durable_count, _) = self.0.store.get_write_progress();
        let index = self.get_applied_index().min(durable_count - 1);
        let position = self.0.store.lock_state().positions.get(index);
        let directory = self.0.transport.config.directory.clone();
        let save = move || match position {
            Some(position) if index > 0 && read_committed(&directory) != Some(position) => {
                write_committed(&directory, position)
            }
            _ => Ok(()),
        };
        if let Ok(Err(error)) = tokio::task::spawn_blocking(save).await {
            tracing::warn!(%error, "cannot save the committed position");
        }
    }

    pub(crate) async fn save_committed_periodically(&self) -> Infallible {
        loop {
            tokio::time::sleep(SAVE_INTERVAL).await;
            self.save_committed().await;
        }
    }
}
