//! Refuses valid amendments that would stop the network or harm another channel.
//!
//! Only the leader checks these, so that a log that holds such an amendment still replays. A check
//! of the charter is exact, because an amendment applies only to the charter that it names.

use std::collections::BTreeSet;

use hearth_api::list_node_urls;
use hearth_api::log::Rejection;
use hearth_core::{
    Amendment, ChannelName, Charter, CharterChange, Entry, MAX_OPERATOR_COUNT, MultiSigned,
    PublicKey, Replica, Services, TrustDomains,
};

use super::admission::require;
use super::{LogMachine, LogStore, NoAppend};

/// Every bundle holds every amendment. This bounds a publisher's to about 4 KiB.
const MAX_PUBLISHER_KEY_COUNT: usize = 32;
/// The amendments of one channel since the curators' last amendment.
const MAX_CHANNEL_AMENDMENT_COUNT: usize = 128;

/// Refuses `replicas` unless those among `voter_ids` are a majority of them. Any other replica may
/// never start, and only a majority of `replicas` can sign a checkpoint or a correction. A single
/// replica has no other way to change.
pub(crate) fn check_remaining_majority(
    replicas: &[Replica],
    voter_ids: &BTreeSet<u64>,
) -> Result<(), Rejection> {
    let voter_count = replicas
        .iter()
        .filter(|each| voter_ids.contains(&each.id))
        .count();
    require(
        voter_ids.len() == 1 || voter_count > replicas.len() / 2,
        || {
            Rejection::Invalid(format!(
                "only {voter_count} of the {} replicas are voters now, and the log needs a majority; \
             add or replace fewer at a time, and wait until each is a voter",
                replicas.len()
            ))
        },
    )
}

fn check_services(current: &Services, services: &Services) -> Result<(), Rejection> {
    current
        .check_successor(services)
        .map_err(Rejection::Invalid)?;
    let policy = &services.target_policy;
    let operator_count = policy.min_operators.max(policy.threshold.unwrap_or(0));
    require(operator_count as usize <= MAX_OPERATOR_COUNT, || {
        Rejection::Invalid(format!(
            "target_policy needs {operator_count} operators, and a roster has at most {MAX_OPERATOR_COUNT}"
        ))
    })
}

/// Returns the URLs that several nodes have, and the keys that several schedulers have.
fn list_duplicates(charter: &Charter) -> BTreeSet<String> {
    let schedulers = charter.services.schedulers.iter();
    let keys = schedulers.map(|scheduler| scheduler.key.to_string());
    let mut seen_values = BTreeSet::new();
    list_node_urls(charter)
        .cloned()
        .chain(keys)
        .filter(|value| !seen_values.insert(value.clone()))
        .collect()
}

/// A duplicate that `current` already has may stay, because other parties may sign its section.
fn check_duplicates(current: &Charter, change: &CharterChange) -> Result<(), Rejection> {
    let next = current
        .apply_change(change.clone())
        .map_err(|error| Rejection::Invalid(error.to_string()))?;
    match (&list_duplicates(&next) - &list_duplicates(current)).first() {
        Some(value) => Err(Rejection::Invalid(format!(
            "the charter would list {value} twice"
        ))),
        None => Ok(()),
    }
}

impl<S: LogStore> LogMachine<S> {
    pub(super) fn check_amendment(&self, entry: &Entry) -> Result<(), NoAppend> {
        let Entry::Amendment(amendment) = entry else {
            return Ok(());
        };
        check_duplicates(self.get_registry().get_charter(), &amendment.body.change)?;
        Ok(match &amendment.body.change {
            CharterChange::Replicas(replicas) => {
                self.check_replica_ids(replicas)?;
                self.check_growth(replicas)
            }
            CharterChange::Services(services) => {
                check_services(&self.get_registry().get_charter().services, services)
            }
            CharterChange::Publishers { channel, .. } | CharterChange::Domain { channel, .. } => {
                self.check_channel_change(channel, amendment)?;
                self.check_amendment_count(channel, &amendment.body.change)
            }
            CharterChange::Curators(_) => Ok(()),
        }?)
    }

    /// Refuses to give a used replica id to another node, which openraft forbids: a new key under a
    /// voter's id skips the learner phase. A replica finds its id by its key, so no key gets a second id.
    fn check_replica_ids(&self, replicas: &[Replica]) -> Result<(), Rejection> {
        let charters = self.get_registry().list_charters();
        let used_replicas = Vec::from_iter(charters.flat_map(|charter| &charter.replicas));
        let next_id = used_replicas
            .iter()
            .map(|used| used.id.saturating_add(1))
            .max()
            .unwrap_or(0);
        let is_new = |replica: &&Replica| {
            !self
                .get_registry()
                .get_charter()
                .replicas
                .iter()
                .any(|current| (current.id, current.key) == (replica.id, replica.key))
        };
        replicas.iter().filter(is_new).try_for_each(|replica| {
            require(used_replicas.iter().all(|used| used.id != replica.id), || {
                Rejection::Invalid(format!(
                    "replica id {} was removed or belongs to another key; use id {next_id}",
                    replica.id
                ))
            })?;
            require(used_replicas.iter().all(|used| used.key != replica.key), || {
                Rejection::Invalid(format!(
                    "the key of replica {} has had another id; generate a new key, or keep that id and change only its URL",
                    replica.id
                ))
            })
        })
    }

    /// Refuses to make all the replicas of one charter a minority. Restored from backups of that
    /// time, they would know no other replica, and fork the log.
    fn check_growth(&self, replicas: &[Replica]) -> Result<(), Rejection> {
        let current_count = self.get_registry().get_charter().replicas.len();
        self.get_registry().list_charters().try_for_each(|charter| {
            let ids = Vec::from_iter(charter.replicas.iter().map(|each| each.id));
            let becomes_minority = (current_count / 2 + 1..=replicas.len() / 2)
                .contains(&ids.len())
                && ids
                    .iter()
                    .all(|id| replicas.iter().any(|each| each.id == *id));
            require(current_count == 1 || !becomes_minority, || {
                Rejection::Invalid(format!(
                    "replicas {ids:?} have been the whole log, and would be a minority of {}; \
                     add fewer, and replace one of them before adding the rest",
                    replicas.len()
                ))
            })
        })
    }

    /// Bounds what a channel's publishers alone add to every bundle. They can always remove a key.
    fn check_amendment_count(
        &self,
        channel: &ChannelName,
        change: &CharterChange,
    ) -> Result<(), Rejection> {
        let registry = self.get_registry();
        if let CharterChange::Publishers { keys, .. } = change
            && keys
                .iter()
                .all(|key| registry.get_charter().is_publisher(channel, key))
        {
            return Ok(());
        }
        let mut count = 0;
        for amendment in registry.get_amendments().iter().rev() {
            match &amendment.body.change {
                CharterChange::Publishers { channel: other, .. }
                | CharterChange::Domain { channel: other, .. } => {
                    count += usize::from(other == channel)
                }
                CharterChange::Curators(_) | CharterChange::Services(_) => break,
                CharterChange::Replicas(_) => {}
            }
        }
        require(count < MAX_CHANNEL_AMENDMENT_COUNT, || {
            Rejection::Invalid(format!(
                "channel {channel} has reached the limit of {MAX_CHANNEL_AMENDMENT_COUNT} amendments; \
                 it can only remove keys until the curators amend the services or their own keys"
            ))
        })
    }

    /// Refuses to admit a key to a trust domain in which it could cause a draw for a release of a
    /// channel that has left, unless the key is or was a publisher of that channel.
    fn check_former_channels(
        &self,
        channel: &ChannelName,
        next_keys: Option<&BTreeSet<PublicKey>>,
        next_domains: &TrustDomains,
    ) -> Result<(), NoAppend> {
        let Some((domain, next_keys)) = next_domains.get_domain(channel).zip(next_keys) else {
            return Ok(());
        };
        let registry = self.get_registry();
        let charter = self.get_registry().get_charter();
        let keeps_domain = registry.get_domains().get_domain(channel) == Some(domain);
        for other in charter.channels.keys() {
            let is_foreign = |key: &&PublicKey| {
                !(keeps_domain && charter.is_publisher(channel, key)
                    || registry
                        .list_charters()
                        .any(|each| each.is_publisher(other, key)))
            };
            if next_domains.get_domain(other) != Some(domain)
                && let Some(key) = next_keys.iter().find(is_foreign)
                && self.state.has_undecided_release(other, domain)?
            {
                return Err(Rejection::Unauthorized(format!(
                    "key {key} could cause draws for an unfinished release of channel {other} in trust domain {domain}; \
                     first add it to {other}, or give {channel} a new domain with `hearth network propose-domain`"
                ))
                .into());
            }
        }
        Ok(())
    }

    fn check_channel_change(
        &self,
        channel: &ChannelName,
        amendment: &MultiSigned<Amendment>,
    ) -> Result<(), NoAppend> {
        let charter = self.get_registry().get_charter();
        let domains = self.get_registry().get_domains();
        let next_keys = match &amendment.body.change {
            CharterChange::Publishers { keys, .. } => Some(keys),
            _ => charter.channels.get(channel),
        };
        let key_count = next_keys.map_or(0, BTreeSet::len);
        require(key_count <= MAX_PUBLISHER_KEY_COUNT, || {
            Rejection::Invalid(format!(
                "channel {channel} would have {key_count} publisher keys, and the limit is {MAX_PUBLISHER_KEY_COUNT}"
            ))
        })?;
        let mut next_domains = domains.clone();
        next_domains.apply_change(&amendment.body.change);
        require(
            (next_keys, &next_domains) != (charter.channels.get(channel), domains),
            || {
                Rejection::Invalid(format!(
                    "the amendment changes nothing for channel {channel}"
                ))
            },
        )?;
        self.check_former_channels(channel, next_keys, &next_domains)?;
        // Equal keys resume a suspended domain, also for a channel whose publishers did not sign.
        charter.channels.iter().try_for_each(|(other, keys)| {
            let domain = domains.get_domain(other);
            let has_published = self.state.get_channels().get(other)
                .is_some_and(|latest| latest.release.body.domain == domain);
            let signer_count = amendment.signatures.keys().filter(|key| keys.contains(key)).count();
            let is_allowed =
                next_domains.get_domain(other) == domain || !has_published || 2 * signer_count >= keys.len();
            require(is_allowed, || {
                Rejection::Unauthorized(format!(
                    "the amendment would move channel {other} out of the trust domain in which it has published; \
                     first give {channel} a new domain with `hearth network propose-domain`"
                ))
            })
        })?;
        Ok(())
    }
}
