//! The charter: who holds each role in a network. A trust file holds the genesis charter, and a
//! chain of amendments leads from it to the current one.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::IsIdentity;
use serde::{Deserialize, Serialize};

use crate::id::define_bytes;
use crate::{
    ChannelName, Format, MultiSigned, NetworkId, PublicKey, Quorum, QuorumError, Signable,
    hash_in_domain,
};

/// The maximum number of log replicas.
pub const MAX_REPLICA_COUNT: usize = 15;

define_bytes!(
    /// A replica's public key for ECVRF-RISTRETTO255-SHA512.
    VrfKey, 32, "VRF key"
);
define_bytes!(
    /// The hash of a charter, which links an amendment to the charter that it changes.
    CharterHash, 32, "charter hash"
);

impl VrfKey {
    /// `ECVRF_validate_key`: whether the key encodes a group element other than the identity.
    pub fn is_valid(&self) -> bool {
        CompressedRistretto(self.0)
            .decompress()
            .is_some_and(|point| !point.is_identity())
    }
}

/// The parameters of the draw rule.
#[derive(
    Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct DrawPolicy {
    pub max_colluding_fraction: f64,
    pub max_forgery_risk: f64,
    pub min_operators: u32,
    /// Replaces the threshold that `max_forgery_risk` would give.
    pub threshold: Option<u32>,
}

/// The number of draws that a scheduler can obtain for one derivation: one for a speculative action
/// and one for the final action.
pub const MAX_DRAWS_PER_DERIVATION: u32 = 2;

impl DrawPolicy {
    /// Returns the policy for one draw of an action of `format`. From version 2 on, the draws of
    /// a derivation share `max_forgery_risk`.
    #[must_use]
    pub fn to_single_draw(self, format: Format) -> Self {
        match format {
            Format::V1 => self,
            Format::V2 | Format::V3 => Self {
                max_forgery_risk: self.max_forgery_risk / f64::from(MAX_DRAWS_PER_DERIVATION),
                ..self
            },
        }
    }

    /// The `default` policy.
    pub const DEFAULT: Self = Self {
        max_colluding_fraction: 0.1,
        max_forgery_risk: 1e-7,
        min_operators: 3,
        threshold: None,
    };
    /// The `three` policy.
    pub const THREE: Self = Self {
        threshold: Some(3),
        ..Self::DEFAULT
    };

    /// Checks the range of each parameter.
    pub fn validate(&self) -> Result<(), &'static str> {
        if !(0.0..1.0).contains(&self.max_colluding_fraction) {
            Err("max_colluding_fraction must be at least 0 and below 1")
        } else if !(self.max_forgery_risk > 0.0 && self.max_forgery_risk < 1.0) {
            Err("max_forgery_risk must be above 0 and below 1")
        } else if self.min_operators == 0 || self.threshold == Some(0) {
            Err("min_operators and threshold must be at least 1")
        } else {
            Ok(())
        }
    }
}

/// A log replica. Its three keys derive from one key file.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replica {
    /// The Raft node id. A replacement takes a new one.
    pub id: u64,
    /// The prefix of the tlog-tiles and API paths, without a trailing slash.
    pub url: String,
    /// Signs peer messages, replica amendments, and checkpoints under the origin's name.
    pub key: PublicKey,
    /// Cosigns checkpoints under the name that [`Charter::get_cosigner_name`] returns.
    pub cosigner_key: PublicKey,
    pub vrf_key: VrfKey,
}

/// A scheduler node.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scheduler {
    pub url: String,
    pub key: PublicKey,
}

/// The nodes that no client trusts, and the policy that the network builds to.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Services {
    pub mirror_urls: Vec<String>,
    pub schedulers: Vec<Scheduler>,
    pub target_policy: DrawPolicy,
}

impl Services {
    /// Refuses `next` if it removes the last mirror or scheduler. Replay does not check this.
    pub fn check_successor(&self, next: &Self) -> Result<(), String> {
        if next.mirror_urls.is_empty() && !self.mirror_urls.is_empty() {
            Err(
                "`mirror_urls` is empty, so nothing could be installed; keep at least one mirror"
                    .into(),
            )
        } else if next.schedulers.is_empty() && !self.schedulers.is_empty() {
            Err(
                "`schedulers` is empty, so nothing could be built; keep at least one scheduler"
                    .into(),
            )
        } else {
            Ok(())
        }
    }
}

/// The holders of every role at one point in the log.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    /// The first line of every checkpoint: a URL without a scheme.
    pub origin: String,
    /// The number of amendments applied so far.
    #[serde(default)]
    pub sequence: u32,
    pub curators: Quorum,
    /// The publisher keys of each channel. Any one of them signs a release.
    pub channels: BTreeMap<ChannelName, BTreeSet<PublicKey>>,
    pub replicas: Vec<Replica>,
    pub services: Services,
}

/// One change to a charter. [`Charter::get_authority`] says who signs it.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CharterChange {
    Curators(Quorum),
    Replicas(Vec<Replica>),
    Publishers {
        channel: ChannelName,
        keys: BTreeSet<PublicKey>,
    },
    Services(Services),
    /// Moves `channel` to the trust domain of `joins`, which must have the same publishers, or else
    /// to a new domain.
    Domain {
        channel: ChannelName,
        joins: Option<ChannelName>,
    },
}

/// A link in the chain of charters.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Amendment {
    pub previous: CharterHash,
    pub change: CharterChange,
}

impl Signable for Amendment {
    const DOMAIN: &'static str = "amendment";
}

/// An invalid charter or amendment.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CharterError {
    #[error("the amendment changes charter {found}, but the current charter is {expected}")]
    WrongPrevious {
        expected: CharterHash,
        found: CharterHash,
    },
    #[error(transparent)]
    Quorum(#[from] QuorumError),
    #[error("invalid charter: {0}")]
    Invalid(String),
}

impl Charter {
    pub fn compute_hash(&self) -> CharterHash {
        CharterHash(hash_in_domain("charter", self))
    }

    /// Returns the id of the network whose *genesis* charter this is.
    pub fn compute_network_id(&self) -> NetworkId {
        NetworkId(self.compute_hash().0)
    }

    /// The number of replicas that form a majority.
    pub fn get_majority(&self) -> usize {
        self.replicas.len() / 2 + 1
    }

    /// Returns `policy` for one seed by a majority of the replicas of this *genesis* charter.
    pub fn to_single_seed(&self, policy: DrawPolicy) -> DrawPolicy {
        crate::RiskDivisors::from_amendments(self, &[])
            .majority
            .divide_risk(policy)
    }

    /// Returns the key name in the cosignature lines of `replica`.
    pub fn get_cosigner_name(&self, replica: &Replica) -> String {
        format!("{}/replica-{}", self.origin, replica.id)
    }

    pub fn is_publisher(&self, channel: &ChannelName, key: &PublicKey) -> bool {
        self.channels
            .get(channel)
            .is_some_and(|keys| keys.contains(key))
    }

    pub fn is_scheduler(&self, key: &PublicKey) -> bool {
        self.services
            .schedulers
            .iter()
            .any(|scheduler| scheduler.key == *key)
    }

    /// Returns the keys that must sign `change`. Replicas and publishers name their own
    /// successors, so the curators cannot take over the log or an existing channel.
    pub fn get_authority(&self, change: &CharterChange) -> Quorum {
        match change {
            CharterChange::Replicas(_) => Quorum {
                threshold: self.get_majority() as u32,
                keys: self.replicas.iter().map(|replica| replica.key).collect(),
            },
            CharterChange::Publishers { channel, .. } | CharterChange::Domain { channel, .. }
                if self.channels.contains_key(channel) =>
            {
                let keys = self.channels[channel].clone();
                Quorum {
                    threshold: (keys.len() as u32).div_ceil(2),
                    keys,
                }
            }
            _ => self.curators.clone(),
        }
    }

    /// Verifies `amendment` and returns the charter that follows this one.
    pub fn apply_amendment(
        &self,
        network: &NetworkId,
        amendment: &MultiSigned<Amendment>,
    ) -> Result<Self, CharterError> {
        let expected = self.compute_hash();
        let found = amendment.body.previous;
        if expected != found {
            return Err(CharterError::WrongPrevious { expected, found });
        }
        amendment.verify(network, &self.get_authority(&amendment.body.change))?;
        self.apply_change(amendment.body.change.clone())
    }

    /// Returns the charter that `change` gives, without checking who asks for it.
    pub fn apply_change(&self, change: CharterChange) -> Result<Self, CharterError> {
        let mut next = Self {
            sequence: self.sequence + 1,
            ..self.clone()
        };
        match change {
            CharterChange::Curators(curators) => next.curators = curators,
            CharterChange::Replicas(replicas) => next.replicas = replicas,
            CharterChange::Publishers { channel, keys } => {
                next.channels.insert(channel, keys);
            }
            CharterChange::Services(services) => next.services = services,
            CharterChange::Domain { channel, joins } => {
                self.check_domain_change(&channel, joins.as_ref().unwrap_or(&channel))?;
            }
        }
        next.validate()?;
        Ok(next)
    }

    /// With equal keys, the signatures of `channel`'s publishers are also those of the joined domain's.
    fn check_domain_change(
        &self,
        channel: &ChannelName,
        joins: &ChannelName,
    ) -> Result<(), CharterError> {
        let get_keys = |name| {
            self.channels
                .get(name)
                .ok_or_else(|| CharterError::Invalid(format!("there is no channel {name}")))
        };
        if get_keys(channel)? != get_keys(joins)? {
            return Err(CharterError::Invalid(format!(
                "channels {channel} and {joins} cannot share a trust domain, because their publisher keys differ"
            )));
        }
        Ok(())
    }

    /// Checks that every role has a holder and that no key is weak or counted twice.
    pub fn validate(&self) -> Result<(), CharterError> {
        let require = |condition: bool, message: &str| {
            condition
                .then_some(())
                .ok_or_else(|| CharterError::Invalid(message.to_owned()))
        };
        require(
            !self.origin.is_empty()
                && self
                    .origin
                    .bytes()
                    .all(|byte| byte.is_ascii_graphic() && byte != b'+'),
            "origin must be printable ASCII without spaces or `+`",
        )?;
        require(
            (1..=self.curators.keys.len()).contains(&(self.curators.threshold as usize)),
            "the curator threshold must be between 1 and the number of curator keys",
        )?;
        require(
            (1..=MAX_REPLICA_COUNT).contains(&self.replicas.len()),
            &format!("the number of replicas must be between 1 and {MAX_REPLICA_COUNT}"),
        )?;
        for (index, replica) in self.replicas.iter().enumerate() {
            let is_distinct = self.replicas[..index].iter().all(|other| {
                other.id != replica.id
                    && other.url != replica.url
                    && other.key != replica.key
                    && other.cosigner_key != replica.cosigner_key
                    && other.vrf_key != replica.vrf_key
            });
            require(
                is_distinct,
                &format!("replica {} repeats an id, URL or key", replica.id),
            )?;
            require(
                replica.vrf_key.is_valid(),
                &format!(
                    "the vrf_key of replica {} is not a valid ristretto255 public key",
                    replica.id
                ),
            )?;
        }
        for (channel, keys) in &self.channels {
            require(
                !keys.is_empty(),
                &format!("channel {channel} has no publisher key"),
            )?;
        }
        let schedulers = &self.services.schedulers;
        let urls = self
            .replicas
            .iter()
            .map(|replica| &replica.url)
            .chain(schedulers.iter().map(|scheduler| &scheduler.url))
            .chain(&self.services.mirror_urls);
        for url in urls {
            require(
                (url.starts_with("http://") || url.starts_with("https://"))
                    && !url.ends_with('/')
                    && url.bytes().all(|byte| byte.is_ascii_graphic()),
                &format!("{url:?} is not an http:// or https:// URL without a trailing slash"),
            )?;
        }
        let keys = self
            .curators
            .keys
            .iter()
            .chain(self.channels.values().flatten())
            .chain(
                self.replicas
                    .iter()
                    .flat_map(|replica| [&replica.key, &replica.cosigner_key]),
            )
            .chain(schedulers.iter().map(|scheduler| &scheduler.key));
        for key in keys {
            require(
                key.is_strong(),
                &format!("{key} is not a valid Ed25519 public key"),
            )?;
        }
        let policy = &self.services.target_policy;
        policy
            .validate()
            .map_err(|message| CharterError::Invalid(message.to_owned()))
    }
}
