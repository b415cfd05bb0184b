//! The advisories that a client has verified. A yank stays until a later advisory withdraws it, so
//! a source that omits it cannot hide it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{Advisory, ChannelName, PackageName};

use crate::VerifiedGraph;

/// The latest advisory of each version, with its leaf index if that is known.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KnownAdvisories(BTreeMap<(ChannelName, PackageName, String), (Option<u64>, Advisory)>);

impl KnownAdvisories {
    /// Keeps `advisory` unless one for its version has a higher `leaf_index`.
    pub fn add_advisory(&mut self, leaf_index: Option<u64>, advisory: &Advisory) {
        let key = (
            advisory.channel.clone(),
            advisory.package.clone(),
            advisory.version.clone(),
        );
        if self
            .0
            .get(&key)
            .is_none_or(|(known_index, _)| *known_index < leaf_index)
        {
            self.0.insert(key, (leaf_index, advisory.clone()));
        }
    }

    pub(crate) fn add_all(&mut self, other: &Self) {
        for (leaf_index, advisory) in other.0.values() {
            self.add_advisory(*leaf_index, advisory);
        }
    }

    /// The yanks that are not withdrawn, ordered by channel, package and version.
    pub fn list_yanks(&self) -> impl Iterator<Item = &Advisory> {
        self.0
            .values()
            .map(|(_, advisory)| advisory)
            .filter(|advisory| advisory.is_yanked)
    }

    /// Returns the leaf index and the version of each advisory of `package`.
    fn list_indexes(
        &self,
        channel: &ChannelName,
        package: &PackageName,
    ) -> impl Iterator<Item = (u64, &str)> {
        let first_key = (channel.clone(), package.clone(), String::new());
        self.0
            .range(first_key..)
            .take_while(move |(key, _)| (&key.0, &key.1) == (channel, package))
            .filter_map(|((_, _, version), (index, _))| Some(((*index)?, version.as_str())))
    }

    /// Whether the yank at `leaf_index`, which was current at `log_size`, is known or cannot decide about
    /// `own_version` of `package`, because that version has a later advisory. A later checkpoint or an
    /// advisory of another version proves neither.
    pub fn covers_yank(
        &self,
        channel: &ChannelName,
        package: &PackageName,
        own_version: Option<&str>,
        leaf_index: u64,
        log_size: u64,
    ) -> bool {
        self.list_indexes(channel, package).any(|(index, version)| {
            index == leaf_index || index >= log_size.max(leaf_index) && Some(version) == own_version
        })
    }
}

impl VerifiedGraph {
    /// Whether a verified advisory of `package` is at `leaf_index`.
    pub fn has_advisory(&self, package: &PackageName, leaf_index: u64) -> bool {
        self.known_advisories
            .list_indexes(&self.release.channel, package)
            .any(|(index, _)| index == leaf_index)
    }

    /// [`KnownAdvisories::covers_yank`] for this graph's version of `package`.
    pub fn covers_yank(&self, package: &PackageName, leaf_index: u64, log_size: u64) -> bool {
        let own_version = self
            .get_package(package)
            .map(|each| each.recipe.version.as_str());
        let channel = &self.release.channel;
        self.known_advisories
            .covers_yank(channel, package, own_version, leaf_index, log_size)
    }

    /// Adds `known` to the advisories of the bundle, and recomputes [`Self::advisories`].
    pub fn merge_advisories(&mut self, known: &KnownAdvisories) {
        self.known_advisories.add_all(known);
        let mut yanks = Vec::from_iter(self.known_advisories.0.values().filter(|(_, each)| {
            each.is_yanked
                && each.channel == self.release.channel
                && (self.packages.is_empty() || self.get_package(&each.package).is_some())
        }));
        // A yank without a leaf index takes the lowest one that no other yank has.
        yanks.sort_by_key(|(leaf_index, _)| leaf_index.is_none());
        let mut advisories = BTreeMap::new();
        for (leaf_index, advisory) in yanks {
            let index = leaf_index.or_else(|| (0..).find(|index| !advisories.contains_key(index)));
            advisories.extend(index.map(|index| (index, advisory.clone())));
        }
        self.advisories = advisories;
    }
}
