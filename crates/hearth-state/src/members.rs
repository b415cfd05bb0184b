//! The package and the derivation at each path of a channel's latest applied valid release.

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{
    ChannelName, DerivationId, ObjectId, Package, PackageName, Platform, Release, TriePath,
};
use hearth_store::{Key, Store, StoreError};

use crate::tables::MemberKey;
use crate::{Channel, State};

pub(crate) type MemberIds = (ObjectId, DerivationId);

/// What a plan needs of a package. Reading and hashing the package would double its time.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PackageSummary {
    pub(crate) recipe: ObjectId,
    pub(crate) dependencies: Vec<TriePath>,
    pub(crate) has_named_input: bool,
}

impl PackageSummary {
    pub(crate) fn new(Package { recipe, .. }: &Package) -> Self {
        let inputs = recipe.dependencies.keys();
        Self {
            recipe: recipe.compute_id(),
            has_named_input: inputs.clone().any(|input| !input.output.is_default()),
            dependencies: inputs
                .map(|input| recipe.compute_dependency_path(&input.package))
                .collect(),
        }
    }
}

/// It keeps the previous member too, so that all paths change at once when a release is applied.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct MemberRow {
    /// The release that last changed the path.
    sequence: u64,
    current: Option<(MemberIds, PackageSummary)>,
    previous: Option<MemberIds>,
}

impl<S: Store> State<S> {
    /// Returns the package id and the derivation of `name` in the latest applied valid release of `channel`.
    pub fn find_member(
        &self,
        channel: &ChannelName,
        name: &PackageName,
        platform: &Platform,
    ) -> Result<Option<MemberIds>, StoreError> {
        let Some(channel) = self.channels.get(channel) else {
            return Ok(None);
        };
        self.read_applied_member(channel, TriePath::new(channel.valid_trie.0, name, platform))
    }

    /// Whether [`Self::find_member`] finds the members of `release`.
    pub(crate) fn has_member_index(&self, release: &Release) -> bool {
        let channel = self.channels.get(&release.channel);
        channel.is_some_and(|channel| channel.valid_trie == release.get_trie())
    }

    pub(crate) fn read_applied_member(
        &self,
        channel: &Channel,
        path: TriePath,
    ) -> Result<Option<MemberIds>, StoreError> {
        let row = MemberKey(channel.index, path).read_row(&self.store)?;
        Ok(row.and_then(|row| {
            if row.sequence <= channel.applied_sequence {
                row.current.map(|(ids, _)| ids)
            } else {
                row.previous
            }
        }))
    }

    /// [`Self::read_applied_member`], with the summary of the package.
    pub(crate) fn summarize_applied_member(
        &self,
        channel: &Channel,
        path: TriePath,
    ) -> Result<Option<(MemberIds, PackageSummary)>, StoreError> {
        match MemberKey(channel.index, path).read_row(&self.store)? {
            Some(row) if row.sequence <= channel.applied_sequence => Ok(row.current),
            row => row
                .and_then(|row| row.previous)
                .map(|ids| Ok((ids, PackageSummary::new(&*self.get_package(&ids.0)?))))
                .transpose(),
        }
    }

    pub(crate) fn require_applied_member(
        &self,
        channel: &Channel,
        path: TriePath,
    ) -> Result<MemberIds, StoreError> {
        self.read_applied_member(channel, path)?
            .ok_or_else(|| StoreError::Corrupt(format!("the member at {path:?} is missing")))
    }

    /// Sets the member at `path` from `release` on. Returns the derivation of the previous one.
    pub(crate) fn replace_member(
        &mut self,
        release: &Release,
        path: TriePath,
        current: Option<(MemberIds, PackageSummary)>,
    ) -> Result<Option<DerivationId>, StoreError> {
        let channel = &self.channels[&release.channel];
        let previous = self.read_applied_member(channel, path)?;
        let row = MemberRow {
            sequence: release.sequence,
            current,
            previous,
        };
        MemberKey(channel.index, path).write_row(&mut self.store, &row);
        Ok(previous.map(|(_, id)| id))
    }
}
