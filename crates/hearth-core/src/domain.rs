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
    /// The domain whose last change of keys left this channel out.
    former_domain: Option<TrustDomain>,
}

/// Each channel's domain, as the genesis charter and the amendments so far determine it.
///
/// Invariant: the channels of a domain have equal publisher keys. So a key that cannot publish on a
/// channel cannot cause a draw for that channel's later releases.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TrustDomains {
    members: BTreeMap<ChannelName, Member>,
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
                former_domain: None,
            };
            (channel.clone(), member)
        });
        Self {
            members: members.collect(),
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
                if let Some(member) = self.members.get_mut(channel) {
                    (member.domain, member.former_domain) = (domain, None);
                }
            }
            _ => {}
        }
    }

    fn create_domain(&mut self) -> TrustDomain {
        self.domain_count += 1;
        TrustDomain(self.domain_count - 1)
    }

    /// Equal keys alone never join a domain: anyone can give a domain with selected draws the keys
    /// that another channel is about to take. A channel only returns to its former domain, under
    /// the keys that its own publishers gave that domain.
    fn set_publishers(&mut self, channel: &ChannelName, keys: &BTreeSet<PublicKey>) {
        let domain = match self.members.get(channel) {
            None => self.create_domain(),
            Some(member) if member.keys == *keys => return,
            Some(member) => {
                let (domain, former_domain) = (member.domain, member.former_domain);
                let rejoined = (self.members.values())
                    .find(|other| Some(other.domain) == former_domain && other.keys == *keys)
                    .map(|other| other.domain);
                self.members.remove(channel);
                rejoined.unwrap_or_else(|| {
                    self.evacuate_domain(domain);
                    domain
                })
            }
        };
        let member = Member {
            keys: keys.clone(),
            domain,
            former_domain: None,
        };
        self.members.insert(channel.clone(), member);
    }

    /// Moves the channels of `domain`, which keep its replaced keys, to one new domain.
    fn evacuate_domain(&mut self, domain: TrustDomain) {
        let has_member = self.members.values().any(|member| member.domain == domain);
        let new_domain = has_member.then(|| self.create_domain());
        for member in self.members.values_mut() {
            match new_domain.filter(|_| member.domain == domain) {
                Some(new_domain) => {
                    (member.domain, member.former_domain) = (new_domain, Some(domain));
                }
                None => member.former_domain = member.former_domain.filter(|each| *each != domain),
            }
        }
    }
}
