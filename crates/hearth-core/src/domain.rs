//! Trust domains: the sets of channels that share builds, and therefore draws.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{ChannelName, Charter, CharterChange, PublicKey};

/// A network numbers its domains from 0 in the order of their creation, and reuses no number.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
)]
pub struct TrustDomain(pub u32);

impl std::fmt::Display for TrustDomain {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
struct Member {
    keys: BTreeSet<PublicKey>,
    domain: TrustDomain,
}

/// Each channel's domain, as the genesis charter and the amendments so far determine it.
///
/// Invariant: the channels of a domain have equal publisher keys. So a key that cannot publish on a
/// channel cannot cause a draw for its releases, unless the channel's publishers moved it out of
/// their domain.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TrustDomains {
    members: BTreeMap<ChannelName, Member>,
    /// Each domain that has no channel while its channels' keys differ, with those channels, oldest
    /// first. Two sets of channels are disjoint, or the earlier one contains the later one.
    suspended_domains: Vec<(TrustDomain, BTreeSet<ChannelName>)>,
    domain_count: u32,
}

impl TrustDomains {
    /// The channels of `genesis` that have equal keys share a domain.
    pub fn new(genesis: &Charter) -> Self {
        let mut domains = BTreeMap::new();
        let members = genesis.channels.iter().map(|(channel, keys)| {
            let next_domain = TrustDomain(domains.len() as u32);
            let member = Member {
                keys: keys.clone(),
                domain: *domains.entry(keys).or_insert(next_domain),
            };
            (channel.clone(), member)
        });
        Self {
            members: members.collect(),
            suspended_domains: Vec::new(),
            domain_count: domains.len() as u32,
        }
    }

    pub fn get_domain(&self, channel: &ChannelName) -> Option<TrustDomain> {
        Some(self.members.get(channel)?.domain)
    }

    /// Returns the channels of each domain that has one.
    pub fn group_channels(&self) -> BTreeMap<TrustDomain, Vec<&ChannelName>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (channel, member) in &self.members {
            groups.entry(member.domain).or_default().push(channel);
        }
        groups
    }

    /// Applies a change that [`Charter::apply_change`] accepted.
    pub fn apply_change(&mut self, change: &CharterChange) {
        match change {
            CharterChange::Publishers { channel, keys } => self.set_publishers(channel, keys),
            CharterChange::Domain { channel, joins } => {
                let joined = joins.as_ref().and_then(|other| self.get_domain(other));
                let domain = joined.unwrap_or_else(|| self.create_domain());
                self.move_channels([channel], domain);
                self.suspended_domains.retain(|(_, channels)| {
                    !joins
                        .iter()
                        .chain([channel])
                        .any(|each| channels.contains(each))
                });
            }
            _ => {}
        }
    }

    fn create_domain(&mut self) -> TrustDomain {
        self.domain_count += 1;
        TrustDomain(self.domain_count - 1)
    }

    /// Equal keys alone never join a domain: anyone can give a domain with selected draws the keys
    /// that another channel is about to take.
    fn set_publishers(&mut self, channel: &ChannelName, keys: &BTreeSet<PublicKey>) {
        let Some(member) = self.members.get_mut(channel) else {
            let keys = keys.clone();
            let domain = self.create_domain();
            self.members
                .insert(channel.clone(), Member { keys, domain });
            return;
        };
        if std::mem::replace(&mut member.keys, keys.clone()) == *keys {
            return;
        }
        let domain = member.domain;
        let channels = BTreeSet::from_iter(self.group_channels()[&domain].iter().copied().cloned());
        if channels.len() == 1 {
            return self.resume_domain();
        }
        // The domain holds releases of all `channels`, so neither set of keys may keep it.
        let changed_domain = self.create_domain();
        let unchanged_domain = self.create_domain();
        self.move_channels(&channels, unchanged_domain);
        self.move_channels([channel], changed_domain);
        self.suspended_domains.push((domain, channels));
    }

    /// Resumes the oldest suspended domain whose channels all have equal keys again.
    fn resume_domain(&mut self) {
        let has_equal_keys = |(_, channels): &&(_, BTreeSet<ChannelName>)| {
            BTreeSet::from_iter(channels.iter().map(|each| &self.members[each].keys)).len() == 1
        };
        if let Some((domain, channels)) =
            self.suspended_domains.iter().find(has_equal_keys).cloned()
        {
            self.move_channels(&channels, domain);
            self.suspended_domains
                .retain(|(_, others)| !others.is_subset(&channels));
        }
    }

    fn move_channels<'a>(
        &mut self,
        channels: impl IntoIterator<Item = &'a ChannelName>,
        domain: TrustDomain,
    ) {
        for channel in channels {
            if let Some(member) = self.members.get_mut(channel) {
                member.domain = domain;
            }
        }
    }
}
