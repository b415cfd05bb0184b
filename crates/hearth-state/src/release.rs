//! Channels and their logged releases.

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{ChannelName, Format, Release, Signed, TrieLink, TrustDomain};
use hearth_store::{Key, Store, StoreError};

use crate::tables::{ChannelIndex, ChannelKey, LocalBuildsKey, ReleaseKey};
use crate::{ReleaseStage, State};

/// A channel that has a release.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Channel {
    /// The latest logged release.
    pub release: Signed<Release>,
    pub leaf_index: u64,
    /// Releases before this one are superseded, and the others are live.
    pub first_live_sequence: u64,
    /// The sequence of the latest release with [`LoggedRelease::is_applied`], or 0.
    pub applied_sequence: u64,
    pub(crate) stage: ReleaseStage,
    pub(crate) index: ChannelIndex,
    /// The trie and the trust domain of the latest applied valid release.
    pub(crate) valid_trie: (Format, TrieLink),
    pub(crate) valid_domain: Option<TrustDomain>,
    /// The final derivations in that trie with an output that needs a local build.
    pub(crate) local_build_count: i64,
}

impl Channel {
    pub fn has_pending_release(&self) -> bool {
        self.applied_sequence < self.release.body.sequence
    }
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
    /// Until then the release is pending: it may still get an `error`, `added_count` may be 0, and
    /// its derivations may have no rows.
    pub is_applied: bool,
}

impl LoggedRelease {
    /// Whether the release is valid, and each of its derivations has a row.
    pub fn has_derivations(&self) -> bool {
        self.is_applied && self.error.is_none()
    }
}

impl<S: Store> State<S> {
    pub fn get_channels(&self) -> &std::collections::BTreeMap<ChannelName, Channel> {
        &self.channels
    }

    /// Returns the release of `channel` with `sequence`, or its latest. It may be pending.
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

    /// Returns the latest release of `channel` that is not pending.
    pub fn get_applied_release(
        &self,
        channel: &ChannelName,
    ) -> Result<Option<LoggedRelease>, StoreError> {
        let sequence = self
            .channels
            .get(channel)
            .map_or(0, |channel| channel.applied_sequence);
        self.get_release(channel, Some(sequence))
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

    /// Logs the release, and applies its first slice unless an earlier one is pending.
    pub(crate) fn apply_release(&mut self, signed: &Signed<Release>) -> Result<(), StoreError> {
        let release = &signed.body;
        let leaf_index = self.get_size();
        let row = LoggedRelease {
            release: release.clone(),
            leaf_index,
            package_count: self.count_packages(release.root)?,
            added_count: 0,
            error: None,
            is_applied: false,
        };
        let index = self.channels.len() as ChannelIndex;
        let channel = self
            .channels
            .entry(release.channel.clone())
            .or_insert_with(|| Channel {
                release: signed.clone(),
                leaf_index,
                first_live_sequence: release.sequence,
                applied_sequence: release.sequence.saturating_sub(1),
                stage: ReleaseStage::INITIAL,
                index,
                valid_trie: (release.format, TrieLink::Empty),
                valid_domain: release.domain,
                local_build_count: 0,
            });
        channel.release = signed.clone();
        channel.leaf_index = leaf_index;
        if release.supersedes_previous {
            channel.first_live_sequence = release.sequence;
        }
        ChannelKey(channel.index).write_row(&mut self.store, channel);
        ReleaseKey(channel.index, release.sequence).write_row(&mut self.store, &row);
        if channel.applied_sequence.checked_add(1) == Some(release.sequence) {
            self.apply_release_slice(&release.channel)?;
        }
        Ok(())
    }

    pub(crate) fn update_channel(&mut self, name: &ChannelName, update: impl FnOnce(&mut Channel)) {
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
}
