//! Creates the directory of a founder whose group starts with a given log.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use bytes::Bytes;
use hearth_core::NetworkId;

use crate::absence::Absences;
use crate::commit_file::write_committed;
use crate::store::{Store, write_founding_marker};
use crate::types::{Entry, Member, Membership, Payload, Position};

/// Writes `commands` as the committed entries from index 1 on, and declares `lost_ids` lost. It blocks.
///
/// The directory counts as an intact disk, so each of `members` may get at most one, and all must get
/// the same commands. After a failure it is incomplete, and must be deleted.
pub fn create_founder_directory(
    directory: &Path,
    group_id: NetworkId,
    members: &[Member],
    lost_ids: &BTreeSet<u64>,
    commands: impl Iterator<Item = io::Result<Bytes>>,
) -> anyhow::Result<()> {
    write_founding_marker(directory)?;
    let store = Store::open(directory, group_id, Membership::from_voters(members))?;
    let mut last = Position::default();
    let entries = commands.map(|command| {
        last.index += 1;
        Ok(Entry {
            position: last,
            payload: Payload::Command(command?),
        })
    });
    store.append_in_batches(entries, u64::MAX)?;
    write_committed(directory, last)?;
    // Every founder makes the same declarations, so the return of a replica ends them all.
    Ok(Absences::from_ids(lost_ids, 0).write(directory)?)
}
