//! Applies releases and advisories to their channels.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{ChannelName, DerivationId, Format, Release, Signed, TrieLink, TrustDomain};
use hearth_store::{Key, Store, StoreError};

use crate::derivation::Evaluations;
use crate::release_difference::{Difference, DifferenceError, Member};
use crate::tables::{
    ChannelIndex, ChannelKey, DependentsKey, DerivationKey, LocalBuildsKey, MemberKey, ReleaseKey,
    RemovedKey,
};
use crate::{DerivationUse, Event, Phase, State};

/// A channel that has a release.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Channel {
    /// The latest release.
    pub release: Signed<Release>,
    pub leaf_index: u64,
    /// Releases before this one are superseded, and the others are live.
    pub first_live_sequence: u64,
    pub(crate) index: ChannelIndex,
    /// The trie of the latest valid release, its trust domain and its number of packages.
    pub(crate) valid_trie: (Format, TrieLink),
    pub(crate) valid_domain: Option<TrustDomain>,
    package_count: u32,
    /// The final derivations in that trie with an output that needs a local build.
    pub(crate) local_build_count: i64,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LoggedRelease {
    pub release: Release,
    pub leaf_index: u64,
    pub package_count: u32,
    /// The derivations that the previous valid release did not hold.
    pub added_count: u32,
    /// Why the release is not built, such as a dependency cycle.
    pub error: Option<String>,
}

impl<S: Store> State<S> {
    pub fn get_channels(&self) -> &std::collections::BTreeMap<ChannelName, Channel> {
        &self.channels
    }

    /// Returns the release of `channel` with `sequence`, or its latest.
    pub fn get_release(
        &self,
        channel: &ChannelName,
        sequence: Option<u64>,
    ) -> Result<Option<LoggedRelease>, StoreError> {
        let Some(channel) = self.channels.get(channel) else {
            return Ok(None);
        };
        ReleaseKey(
            channel.index,
            sequence.unwrap_or(channel.release.body.sequence),
        )
        .read_row(&self.store)
    }

    /// Whether the log has a version 3 release. From then on it has no new release or draw of an
    /// older format, where any channel could draw for any other.
    pub fn has_retired_old_formats(&self) -> bool {
        self.channels
            .values()
            .any(|channel| channel.release.body.format >= Format::V3)
    }

    pub fn is_superseded(&self, release: &Release) -> bool {
        self.channels
            .get(&release.channel)
            .is_some_and(|channel| release.sequence < channel.first_live_sequence)
    }

    pub(crate) fn apply_release(&mut self, signed: &Signed<Release>) -> Result<(), StoreError> {
        let release = &signed.body;
        let leaf_index = self.get_size();
        let index = self.channels.len() as ChannelIndex;
        let channel = self
            .channels
            .entry(release.channel.clone())
            .or_insert_with(|| Channel {
                release: signed.clone(),
                leaf_index,
                first_live_sequence: release.sequence,
                index,
                valid_trie: (release.format, TrieLink::Empty),
                valid_domain: release.domain,
                package_count: 0,
                local_build_count: 0,
            });
        channel.release = signed.clone();
        channel.leaf_index = leaf_index;
        if release.supersedes_previous {
            channel.first_live_sequence = release.sequence;
        }
        let channel = &self.channels[&release.channel];
        let index = channel.index;
        let mut package_count = channel.package_count;
        let ((added, removed), error) = match self.compute_difference(channel, release) {
            Ok(difference) => (self.apply_difference(index, release, difference)?, None),
            Err(DifferenceError::Invalid(error)) => (Default::default(), Some(error.to_string())),
            Err(DifferenceError::Store(error)) => return Err(error),
        };
        package_count = package_count + added.len() as u32 - removed.len() as u32;
        self.update_channel(&release.channel, |channel| {
            if error.is_none() {
                channel.valid_trie = release.get_trie();
                channel.package_count = package_count;
                channel.valid_domain = release.domain;
            }
        });
        let row = LoggedRelease {
            release: release.clone(),
            leaf_index,
            package_count: if error.is_none() { package_count } else { 0 },
            added_count: added.len() as u32,
            error,
        };
        ReleaseKey(index, release.sequence).write_row(&mut self.store, &row);
        self.end_replaced_uses(release)?;
        let channel = release.channel.clone();
        let sequence = release.sequence;
        self.events.push(Event::Release {
            channel,
            sequence,
            added,
            removed,
        });
        Ok(())
    }

    fn update_channel(&mut self, name: &ChannelName, update: impl FnOnce(&mut Channel)) {
        if let Some(channel) = self.channels.get_mut(name) {
            update(channel);
            ChannelKey(channel.index).write_row(&mut self.store, channel);
        }
    }

    /// Adds `count` final derivations with an output that needs a local build to the releases from
    /// `sequence` on.
    pub(crate) fn count_local_builds(
        &mut self,
        channel: &ChannelName,
        sequence: u64,
        count: i64,
    ) -> Result<(), StoreError> {
        let key = LocalBuildsKey(self.channels[channel].index, sequence);
        let difference = key.read_row(&self.store)?.unwrap_or(0) + count;
        key.write_row(&mut self.store, &difference);
        self.update_channel(channel, |channel| channel.local_build_count += count);
        Ok(())
    }

    /// Returns the added and the removed derivations.
    fn apply_difference(
        &mut self,
        index: ChannelIndex,
        release: &Release,
        difference: Difference,
    ) -> Result<(Vec<DerivationId>, Vec<DerivationId>), StoreError> {
        for (path, mut dependents) in difference.dependents {
            let known = DependentsKey(path)
                .read_row(&self.store)?
                .unwrap_or_default();
            if dependents
                .iter()
                .any(|dependent| known.binary_search(dependent).is_err())
            {
                dependents.extend(known);
                dependents.sort();
                dependents.dedup();
                DependentsKey(path).write_row(&mut self.store, &dependents);
            }
        }
        let mut added = Vec::new();
        let mut removed = Vec::new();
        for key in difference
            .removed_paths
            .into_iter()
            .map(|path| MemberKey(index, path))
        {
            removed.push(key.require_row(&self.store)?.1);
            key.delete_row(&mut self.store);
        }
        for member in difference.members {
            let key = MemberKey(index, member.path);
            let previous = key.read_row(&self.store)?.map(|(_, id)| id);
            key.write_row(&mut self.store, &(member.derivation.package, member.id));
            if previous == Some(member.id) {
                self.update_current_use(release, &member.id, |each| {
                    each.package = member.derivation.package
                })?;
            } else {
                removed.extend(previous);
                added.push(member.id);
                self.add_use(release, member)?;
            }
        }
        let mut unfinished = Vec::new();
        for id in &removed {
            let is_tracked = self.update_current_use(release, id, |each| {
                each.last_sequence = Some(release.sequence - 1);
                unfinished.push((*id, each.first_sequence));
            })?;
            if !is_tracked && self.read_derivation(id)?.is_counted_as_local_build() {
                self.count_local_builds(&release.channel, release.sequence, -1)?;
            }
        }
        if !unfinished.is_empty() {
            RemovedKey(index, release.sequence).write_row(&mut self.store, &unfinished);
        }
        Ok((added, removed))
    }

    fn add_use(&mut self, release: &Release, member: Member) -> Result<(), StoreError> {
        let mut uses = self.get_uses(&member.id).to_vec();
        uses.push(DerivationUse {
            channel: release.channel.clone(),
            package: member.derivation.package,
            first_sequence: release.sequence,
            last_sequence: None,
        });
        let stored = DerivationKey(member.id).read_row(&self.store)?;
        if let (None, Some(domain)) = (&stored, release.domain) {
            self.count_build(domain, &member)?;
        }
        let mut derivation = stored.unwrap_or_else(|| Arc::new(member.derivation));
        if derivation.phase != Phase::Final {
            derivation = Arc::new(self.evaluate_derivation(&derivation, &Evaluations::new())?);
        } else if !derivation.is_counted_as_local_build() {
            return Ok(());
        }
        self.write_derivation(member.id, derivation, uses)
    }

    /// Updates the use of `id` by the channel of `release`. Returns whether `id` is tracked.
    fn update_current_use(
        &mut self,
        release: &Release,
        id: &DerivationId,
        update: impl FnOnce(&mut DerivationUse),
    ) -> Result<bool, StoreError> {
        let mut uses = self.get_uses(id).to_vec();
        let is_current = |each: &&mut DerivationUse| {
            each.channel == release.channel && each.last_sequence.is_none()
        };
        let Some(current) = uses.iter_mut().find(is_current) else {
            return Ok(false);
        };
        update(current);
        self.write_derivation(*id, self.read_derivation(id)?, uses)?;
        Ok(true)
    }

    /// Stops tracking what only earlier releases hold, if `release` supersedes them or if none of
    /// it is still being built.
    fn end_replaced_uses(&mut self, release: &Release) -> Result<(), StoreError> {
        let is_replaced =
            |each: &DerivationUse| each.channel == release.channel && each.last_sequence.is_some();
        let mut ids = self.tracker.list_replaced();
        ids.retain(|id| self.get_uses(id).iter().any(is_replaced));
        if !release.supersedes_previous
            && ids
                .iter()
                .any(|id| self.get_unfinished_derivation(id).is_some())
        {
            return Ok(());
        }
        for id in ids {
            let mut uses = self.get_uses(&id).to_vec();
            uses.retain(|each| !is_replaced(each));
            self.write_derivation(id, self.read_derivation(&id)?, uses)?;
        }
        Ok(())
    }
}
