//! The releases of a channel that added, changed, rebuilt or removed each package. The rows are
//! committed with the log's state, and form a list for each package from its latest change.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_api::status::ReleaseStatus;
use hearth_core::{ChannelName, DerivationId, ObjectId, PackageName, Platform, hash_in_domain};
use hearth_state::{Conditions, PackageStatus};
use hearth_store::{Key, StoreError};
use parking_lot::RwLockWriteGuard;

use crate::LogState;
use crate::catalog::{Member, pair_members};
use crate::error_lines::request_error_line;
use crate::server::Dashboard;

const MEMBERS_PER_LOCK: usize = 256;
/// The number of a package's latest changes in which its last result is searched.
const MAX_SEARCHED_CHANGE_COUNT: usize = 64;

/// Whether `status` says how the package's build went.
pub(crate) fn is_result(status: PackageStatus) -> bool {
    !matches!(
        status,
        PackageStatus::Waiting | PackageStatus::Building | PackageStatus::Abandoned
    )
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Change {
    pub(crate) sequence: u64,
    /// `None` if the release removed the package.
    pub(crate) ids: Option<(ObjectId, DerivationId)>,
    pub(crate) previous_sequence: Option<u64>,
}

impl Change {
    /// Returns the status of `out` without yanks. No mirror is asked, so it is never `Installable`.
    /// Only `planned`, the planner's report on the latest release, can make it `Unbuildable`.
    pub(crate) fn read_status(
        state: &LogState,
        id: &DerivationId,
        planned: Option<&ReleaseStatus>,
    ) -> Result<PackageStatus, StoreError> {
        let derivation = state.get_derivation(id)?;
        let status = derivation.get_default_output_status();
        Ok(status.refine(Conditions {
            is_unbuildable: planned
                .zip(derivation.action)
                .is_some_and(|(planned, action)| planned.unbuildable_actions.contains(&action)),
            is_abandoned: state.get_open_derivation(id).is_none(),
            is_unserved: status == PackageStatus::Installable,
            ..Conditions::default()
        }))
    }
}

/// Requests the error line of each failed build among `changes`.
pub(crate) fn request_error_lines(
    dashboard: &Dashboard,
    state: &LogState,
    changes: &[Change],
) -> Result<(), StoreError> {
    for (_, id) in changes.iter().filter_map(|change| change.ids) {
        if Change::read_status(state, &id, None)?.is_blocker() {
            request_error_line(dashboard, state, state.get_derivation(&id)?.action)?;
        }
    }
    Ok(())
}

#[derive(BorshSerialize)]
struct ChangeKey([u8; 32]);

impl Key for ChangeKey {
    const TABLE: u8 = 137;
    type Row = Change;
}

/// The row is the last release of a channel that the lists cover.
#[derive(BorshSerialize)]
struct IndexedSequenceKey([u8; 32]);

impl Key for IndexedSequenceKey {
    const TABLE: u8 = 138;
    type Row = u64;
}

impl IndexedSequenceKey {
    fn new(channel: &ChannelName) -> Self {
        // A state that 0.2.0 has indexed lacks the removed packages, and has another domain.
        Self(hash_in_domain("dashboard-channel-2", channel))
    }
}

/// The row has the packages that the channel no longer has, in the order of their removal.
#[derive(BorshSerialize)]
struct RemovedPackagesKey([u8; 32]);

impl Key for RemovedPackagesKey {
    const TABLE: u8 = 139;
    type Row = Vec<(PackageName, Platform)>;
}

impl RemovedPackagesKey {
    fn new(channel: &ChannelName) -> Self {
        Self(hash_in_domain("dashboard-channel", channel))
    }
}

/// Returns the packages that `channel` no longer has, in the order of their removal.
pub(crate) fn read_removed_packages(
    state: &LogState,
    channel: &ChannelName,
) -> Result<Vec<(PackageName, Platform)>, StoreError> {
    let row = RemovedPackagesKey::new(channel).read_row(state.get_store())?;
    Ok(row.unwrap_or_default())
}

/// Applies the `changes` of a release, each an old and a new member, to the removed packages of `channel`.
fn update_removed_packages(
    dashboard: &Dashboard,
    channel: &ChannelName,
    changes: &[[Option<&Member>; 2]],
) -> Result<(), StoreError> {
    let old_keys = read_removed_packages(&dashboard.state.read(), channel)?;
    let members = changes.iter().flatten().flatten();
    let changed_keys = BTreeSet::from_iter(members.map(|member| member.entry.get_key()));
    let mut keys = old_keys.clone();
    keys.retain(|(name, platform)| !changed_keys.contains(&(name, platform)));
    let removed_members = changes
        .iter()
        .filter_map(|[old, new]| old.filter(|_| new.is_none()));
    keys.extend(
        removed_members.map(|member| (member.entry.name.clone(), member.entry.platform.clone())),
    );
    if keys != old_keys {
        RemovedPackagesKey::new(channel).write_row(dashboard.state.write().get_store_mut(), &keys);
    }
    Ok(())
}

pub(crate) fn read_indexed_sequence(
    state: &LogState,
    channel: &ChannelName,
) -> Result<u64, StoreError> {
    Ok(IndexedSequenceKey::new(channel)
        .read_row(state.get_store())?
        .unwrap_or(0))
}

#[derive(Clone, Copy)]
pub(crate) struct PackageHistory<'a> {
    pub(crate) channel: &'a ChannelName,
    pub(crate) name: &'a PackageName,
    pub(crate) platform: &'a Platform,
}

impl PackageHistory<'_> {
    /// The latest change has the `sequence` `None`.
    fn compute_key(self, sequence: Option<u64>) -> ChangeKey {
        ChangeKey(hash_in_domain(
            "dashboard-change",
            &(self.channel, self.name, self.platform, sequence),
        ))
    }

    /// Returns up to `max_count` changes, from that of release `start` or the latest backwards.
    pub(crate) fn list_changes(
        self,
        state: &LogState,
        start: Option<u64>,
        max_count: usize,
    ) -> Result<Vec<Change>, StoreError> {
        let mut next = self.compute_key(start).read_row(state.get_store())?;
        let mut changes = Vec::new();
        while let Some(change) = next.take().filter(|_| changes.len() < max_count) {
            if change.previous_sequence.is_some() {
                next = Some(
                    self.compute_key(change.previous_sequence)
                        .require_row(state.get_store())?,
                );
            }
            changes.push(change);
        }
        Ok(changes)
    }

    /// Returns the last result up to release `sequence`, unless the package was removed after it.
    pub(crate) fn find_last_result(
        self,
        state: &LogState,
        sequence: u64,
    ) -> Result<Option<PackageStatus>, StoreError> {
        let changes = self.list_changes(state, None, MAX_SEARCHED_CHANGE_COUNT)?;
        let changes = changes.iter().filter(|change| change.sequence <= sequence);
        for (_, id) in changes.map_while(|change| change.ids) {
            let status = Change::read_status(state, &id, None)?;
            if is_result(status) {
                return Ok(Some(status));
            }
        }
        Ok(None)
    }

    /// Does nothing if an interrupted run has added the change.
    fn append_change(
        self,
        state: &mut LogState,
        sequence: u64,
        ids: Option<(ObjectId, DerivationId)>,
    ) -> Result<(), StoreError> {
        let latest_key = self.compute_key(None);
        let previous = latest_key.read_row(state.get_store())?;
        let previous_sequence = previous.as_ref().map(|change| change.sequence);
        if previous_sequence < Some(sequence) {
            if let Some(previous) = previous {
                self.compute_key(previous_sequence)
                    .write_row(state.get_store_mut(), &previous);
            }
            latest_key.write_row(
                state.get_store_mut(),
                &Change {
                    sequence,
                    ids,
                    previous_sequence,
                },
            );
        }
        Ok(())
    }
}

/// Adds the changes of the next release of `channel`, and returns whether there was one. It blocks.
pub(crate) fn index_next_release(
    dashboard: &Dashboard,
    channel: &ChannelName,
) -> anyhow::Result<bool> {
    let read_release = |sequence| dashboard.state.read().get_release(channel, Some(sequence));
    let sequence = read_indexed_sequence(&dashboard.state.read(), channel)? + 1;
    let Some(logged) = read_release(sequence)?.filter(|logged| logged.is_applied) else {
        return Ok(false);
    };
    if logged.has_derivations() {
        let mut earlier_releases = (1..sequence)
            .rev()
            .filter_map(|earlier| read_release(earlier).transpose());
        let base = earlier_releases
            .find(|each| each.as_ref().map_or(true, |each| each.has_derivations()))
            .transpose()?;
        let base = base.map(|base| dashboard.get_catalog(&base)).transpose()?;
        let catalog = dashboard.get_catalog(&logged)?;
        let get_ids = |member: Option<&Member>| {
            member.map(|member| (member.entry.package, member.derivation))
        };
        let pairs = pair_members(
            base.as_ref().map_or(&[], |base| &base.members),
            &catalog.members,
        );
        let changes = Vec::from_iter(pairs.filter(|[old, new]| get_ids(*old) != get_ids(*new)));
        for batch in changes.chunks(MEMBERS_PER_LOCK) {
            let mut state = dashboard.state.write();
            for [old, new] in batch {
                let (name, platform) = new.or(*old).expect("a pair has a member").entry.get_key();
                PackageHistory {
                    channel,
                    name,
                    platform,
                }
                .append_change(&mut state, sequence, get_ids(*new))?;
            }
            RwLockWriteGuard::unlock_fair(state);
        }
        update_removed_packages(dashboard, channel, &changes)?;
    }
    IndexedSequenceKey::new(channel).write_row(dashboard.state.write().get_store_mut(), &sequence);
    Ok(true)
}
