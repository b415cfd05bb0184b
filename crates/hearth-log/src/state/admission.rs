//! The admission rules of [`Submission`]. Nothing here changes the state.

use std::collections::HashMap;

use hearth_api::attestation::hash_submission;
use hearth_api::log::Rejection;
use hearth_core::{
    ChannelName, CharterError, Delegation, Entry, Format, MAX_ENTRY_BYTES, MAX_PACKAGE_BYTES,
    Object, ObjectBatch, ObjectId, OperatorId, Package, PublicKey, QuorumError, Release,
    Revocation, Schedule, SeedEntry, Signed, Submission, Subscription, TrieLink,
};
use hearth_store::Key;

use super::rows::{SeedKey, SubmissionKey};
use super::{LogMachine, LogStore, NoAppend};
use crate::{Operation, SeedProposal};

/// The maximum number of builder keys that one operator ever delegates.
const MAX_KEYS_PER_OPERATOR: u32 = 65_536;
/// A subscription's sequence above this may only be the next one, so that no key can exhaust the range.
const MAX_ARBITRARY_SEQUENCE: u64 = 1 << 63;

/// A record has no key: its action's row detects repetition. Nor has a delegation, which a later
/// revocation makes invalid.
pub(super) fn compute_submission_key(operation: &Operation) -> Option<SubmissionKey> {
    match operation {
        Operation::Submit(Submission::Record(_) | Submission::Delegation(_))
        | Operation::Seed(_)
        | Operation::ReleaseSlice(_)
        | Operation::DerivationSlice
        | Operation::Rules(_) => None,
        Operation::Submit(submission) => Some(SubmissionKey(hash_submission(submission))),
    }
}

pub(super) fn require(
    condition: bool,
    create_rejection: impl FnOnce() -> Rejection,
) -> Result<(), Rejection> {
    if condition {
        Ok(())
    } else {
        Err(create_rejection())
    }
}

fn check_size(
    kind: &str,
    value: &impl borsh::BorshSerialize,
    max_bytes: usize,
) -> Result<(), Rejection> {
    let size = borsh::object_length(value).unwrap_or(usize::MAX);
    require(size <= max_bytes, || {
        Rejection::Invalid(format!(
            "the {kind} takes {size} bytes, and the limit is {max_bytes}"
        ))
    })
}

fn check_package(package: &Package) -> Result<(), Rejection> {
    let max_bytes = match package.recipe.get_format() {
        Format::V1 => super::v1::MAX_RECIPE_BYTES,
        Format::V2 | Format::V3 => MAX_PACKAGE_BYTES,
    };
    check_size("package", package, max_bytes)?;
    package
        .recipe
        .validate_outputs()
        .map_err(Rejection::Invalid)
}

pub(super) fn convert_quorum_error(error: QuorumError) -> Rejection {
    match error {
        QuorumError::InvalidSignature(_) => Rejection::InvalidSignature,
        _ => Rejection::Unauthorized(error.to_string()),
    }
}

impl<S: LogStore> LogMachine<S> {
    /// Returns the entry that `operation` appends.
    pub(super) fn admit_operation(&self, operation: &Operation) -> Result<Entry, NoAppend> {
        let submission = match operation {
            Operation::Seed(proposal) => return self.admit_seed(proposal),
            Operation::Rules(version) => {
                return match self.get_registry().get_rules_version_at(u64::MAX) {
                    (index, current) if current >= *version => Err(NoAppend::Duplicate(index)),
                    _ => Ok(Entry::Rules(*version)),
                };
            }
            Operation::ReleaseSlice(channel) => return self.admit_release_slice(channel),
            Operation::DerivationSlice => {
                require(self.state.has_deferred_updates(), || {
                    Rejection::Invalid("no update of a derivation is deferred".into())
                })?;
                return Ok(Entry::DerivationSlice);
            }
            Operation::Submit(submission) => submission,
        };
        // The first check bounds the work of admission; the second is exact. A leaf also holds
        // the format version.
        check_size("submission", submission, MAX_ENTRY_BYTES)?;
        if let Some(key) = compute_submission_key(operation)
            && let Some(index) = key.read_row(self.get_store())?
        {
            return Err(NoAppend::Duplicate(index));
        }
        let entry = self.admit_submission(submission)?;
        check_size("entry", &entry, MAX_ENTRY_BYTES - 1)?;
        if self.state.has_retired_old_formats() {
            self.check_format(&entry)?;
        }
        Ok(entry)
    }

    /// Refuses a new release, package or draw of an older format. Records of its scheduled actions
    /// stay admissible. Until the first version 3 release only the leader checks this, so that the
    /// log still replays.
    pub(super) fn check_format(&self, entry: &Entry) -> Result<(), Rejection> {
        let is_old = |format| format != Format::LATEST;
        let is_refused = match entry {
            Entry::ScheduleV1 { .. } | Entry::ProvisionalV1(_) => true,
            Entry::Release(release) => is_old(release.body.format),
            Entry::Objects(batch) => batch.body.objects.iter().any(
                |object| matches!(object, Object::Package(package) if is_old(package.recipe.get_format())),
            ),
            Entry::Schedule { schedule, .. } => schedule.body.actions.iter()
                .filter_map(|(id, _)| self.state.get_unfinished_derivation(id))
                .any(|derivation| is_old(derivation.format)),
            _ => false,
        };
        require(!is_refused, || {
            Rejection::Invalid(format!(
                "the log admits no new entry before format version {}: upgrade `hearth` and publish the collection again",
                Format::LATEST as u8
            ))
        })
    }

    fn admit_submission(&self, submission: &Submission) -> Result<Entry, NoAppend> {
        let charter = self.get_registry().get_charter();
        match submission {
            Submission::Amendment(amendment) => {
                charter
                    .apply_amendment(self.state.get_network(), amendment)
                    .map_err(|error| match error {
                        CharterError::WrongPrevious { .. } => {
                            Rejection::Conflict(error.to_string())
                        }
                        CharterError::Quorum(error) => convert_quorum_error(error),
                        _ => Rejection::Invalid(error.to_string()),
                    })?;
                Ok(Entry::Amendment(amendment.clone()))
            }
            Submission::Roster(update) => self.admit_roster_update(update),
            Submission::RosterChange(change) => self.admit_roster_change(change),
            Submission::Delegation(delegation) => self.admit_delegation(delegation),
            Submission::Revocation(revocation) => self.admit_revocation(revocation),
            Submission::Subscription(subscription) => self.admit_subscription(subscription),
            Submission::Objects(batch) => self.admit_objects(batch),
            Submission::Release(release) => self.admit_release(release),
            Submission::Schedule(schedule) => self.admit_schedule(schedule),
            Submission::Record(record) => self.admit_record(record),
            Submission::Advisory(advisory) => {
                self.check_publisher(&advisory.body.channel, &advisory.signer)?;
                Ok(Entry::Advisory(advisory.clone()))
            }
            Submission::ScheduleV1(schedule) => self.admit_v1_schedule(schedule),
            Submission::ProvisionalV1(provisional) => self.admit_provisional(provisional),
        }
    }

    fn check_root_key(&self, operator: OperatorId, signer: &PublicKey) -> Result<(), Rejection> {
        let root_key = self
            .get_registry()
            .get_roster()
            .get_operator(operator)
            .map(|found| &found.root_key);
        require(root_key == Some(signer), || {
            Rejection::Unauthorized(format!(
                "{signer} is not the root key of operator {}",
                operator.0
            ))
        })
    }

    fn check_publisher(&self, channel: &ChannelName, signer: &PublicKey) -> Result<(), Rejection> {
        require(
            self.get_registry()
                .get_charter()
                .is_publisher(channel, signer),
            || {
                Rejection::Unauthorized(format!(
                    "{signer} is not a publisher key of channel {channel}"
                ))
            },
        )
    }

    pub(super) fn check_scheduler(&self, signer: &PublicKey) -> Result<(), Rejection> {
        require(
            self.get_registry().get_charter().is_scheduler(signer),
            || Rejection::Unauthorized(format!("{signer} is not a scheduler key")),
        )
    }

    fn admit_delegation(&self, signed: &Signed<Delegation>) -> Result<Entry, NoAppend> {
        let Delegation { operator, key } = signed.body;
        self.check_root_key(operator, &signed.signer)?;
        if let Some(existing) = self.get_registry().find_key(&key) {
            require(
                existing.operator == operator && existing.revocation_index.is_none(),
                || {
                    Rejection::Invalid(format!(
                        "key {key} is revoked or belongs to another operator"
                    ))
                },
            )?;
            // A named rule counts a record for the root key that signed the logged delegation.
            let logged = self.read_entry(existing.delegation_index)?;
            require(
                matches!(logged, Entry::Delegation { delegation, .. } if delegation.signer == signed.signer),
                || {
                    Rejection::Invalid(format!(
                        "key {key} stays delegated by an earlier root key; give the builder a new key"
                    ))
                },
            )?;
            return Err(NoAppend::Duplicate(existing.delegation_index));
        }
        require(key.is_strong(), || {
            Rejection::Invalid(format!("{key} is not a valid Ed25519 public key"))
        })?;
        require(
            self.get_registry().count_keys(operator) < MAX_KEYS_PER_OPERATOR,
            || {
                Rejection::Invalid(format!(
                    "the operator has reached the limit of {MAX_KEYS_PER_OPERATOR} keys"
                ))
            },
        )?;
        Ok(Entry::Delegation {
            delegation: signed.clone(),
            key_index: hearth_core::KeyIndex(self.get_registry().get_keys().len() as u32),
        })
    }

    fn admit_revocation(&self, signed: &Signed<Revocation>) -> Result<Entry, NoAppend> {
        let Revocation { operator, key } = signed.body;
        self.check_root_key(operator, &signed.signer)?;
        let existing = self
            .get_registry()
            .find_key(&key)
            .filter(|existing| existing.operator == operator)
            .ok_or_else(|| {
                Rejection::Invalid(format!(
                    "key {key} is not delegated by operator {}",
                    operator.0
                ))
            })?;
        match existing.revocation_index {
            Some(index) => Err(NoAppend::Duplicate(index)),
            None => Ok(Entry::Revocation(signed.clone())),
        }
    }

    fn admit_subscription(&self, signed: &Signed<Subscription>) -> Result<Entry, NoAppend> {
        let Subscription {
            operator, sequence, ..
        } = signed.body;
        self.check_root_key(operator, &signed.signer)?;
        if let Some(&Subscription { sequence: last, .. }) =
            self.get_registry().get_subscriptions().get(&operator)
        {
            require(sequence > last, || {
                Rejection::from_subscription_sequences(sequence, last)
            })?;
        }
        Ok(Entry::Subscription(signed.clone()))
    }

    /// Only the leader checks this, so that an older log still replays.
    pub(super) fn check_subscription(&self, entry: &Entry) -> Result<(), Rejection> {
        let Entry::Subscription(Signed { body, .. }) = entry else {
            return Ok(());
        };
        let last = self.get_registry().get_subscriptions().get(&body.operator);
        let limit = last
            .map_or(0, |last| last.sequence.saturating_add(1))
            .max(MAX_ARBITRARY_SEQUENCE);
        require(body.sequence <= limit, || {
            Rejection::Invalid(format!(
                "the subscription's sequence is {}, and the limit is {limit}",
                body.sequence
            ))
        })
    }

    /// Checks that the target of `link` has the stated type and is in the log or in `batch`, which
    /// maps an id to whether it is a package.
    fn check_link(&self, link: TrieLink, batch: &HashMap<ObjectId, bool>) -> Result<(), NoAppend> {
        let (TrieLink::Package(id) | TrieLink::Node(id)) = link else {
            return Ok(());
        };
        let is_package = match batch.get(&id) {
            Some(is_package) => Some(*is_package),
            None => self
                .state
                .get_object(&id)?
                .map(|(_, object)| matches!(object, Object::Package(_))),
        };
        Ok(require(
            is_package == Some(matches!(link, TrieLink::Package(_))),
            || Rejection::MissingObject(id),
        )?)
    }

    fn admit_objects(&self, signed: &Signed<ObjectBatch>) -> Result<Entry, NoAppend> {
        self.check_publisher(&signed.body.channel, &signed.signer)?;
        require(!signed.body.objects.is_empty(), || {
            Rejection::Invalid("the batch has no object".into())
        })?;
        let mut batch = HashMap::new();
        for object in &signed.body.objects {
            match object {
                Object::Package(package) => check_package(package)?,
                Object::Node(node) => {
                    require(node.children != [TrieLink::Empty; 2], || {
                        Rejection::Invalid("a trie node has no child".into())
                    })?;
                    node.children
                        .iter()
                        .try_for_each(|child| self.check_link(*child, &batch))?;
                }
            }
            batch.insert(object.compute_id(), matches!(object, Object::Package(_)));
        }
        let mut last_index = 0;
        for id in batch.keys() {
            match self.state.get_object(id)? {
                Some((index, _)) => last_index = index.max(last_index),
                None => return Ok(Entry::Objects(signed.clone())),
            }
        }
        Err(NoAppend::Duplicate(last_index))
    }

    fn admit_release(&self, signed: &Signed<Release>) -> Result<Entry, NoAppend> {
        let Release {
            channel,
            sequence,
            root,
            domain,
            ..
        } = &signed.body;
        self.check_publisher(channel, &signed.signer)?;
        if let Some((found, expected)) =
            domain.zip(self.get_registry().get_domains().get_domain(channel))
        {
            require(found == expected, || {
                Rejection::Invalid(format!(
                    "channel {channel} is in trust domain {expected}, not {found}"
                ))
            })?;
        }
        let latest = self.state.get_channels().get(channel);
        let expected = latest.map_or(1, |latest| latest.release.body.sequence + 1);
        require(*sequence == expected, || {
            Rejection::Conflict(format!(
                "the next release of channel {channel} is {expected}, not {sequence}"
            ))
        })?;
        self.check_link(*root, &HashMap::new())?;
        Ok(Entry::Release(signed.clone()))
    }

    fn admit_release_slice(&self, name: &ChannelName) -> Result<Entry, NoAppend> {
        let channel = self.state.get_channels().get(name);
        require(
            channel.is_some_and(|channel| channel.has_pending_release()),
            || Rejection::Invalid(format!("channel {name} has no pending release")),
        )?;
        Ok(Entry::ReleaseSlice(name.clone()))
    }

    fn admit_schedule(&self, signed: &Signed<Schedule>) -> Result<Entry, NoAppend> {
        self.check_scheduler(&signed.signer)?;
        require(signed.body.count_items() > 0, || {
            Rejection::Invalid("the schedule has no item".into())
        })?;
        Ok(Entry::Schedule {
            schedule: signed.clone(),
            roster_sequence: self.get_registry().get_roster().sequence,
        })
    }

    fn admit_seed(&self, proposal: &SeedProposal) -> Result<Entry, NoAppend> {
        let entry = &proposal.entry;
        let charter = self.get_registry().get_charter();
        if let Some(index) = SeedKey(entry.schedule_index).read_row(self.get_store())? {
            return Err(NoAppend::Duplicate(index));
        }
        require(self.describe_seed(entry).as_ref() == Some(proposal), || {
            Rejection::Invalid(
                "the seed is not over an unseeded schedule by current replicas".into(),
            )
        })?;
        let has_all_shares = entry.shares.len() == charter.replicas.len();
        let is_admitted = entry.shares.len() == charter.get_majority()
            || has_all_shares && self.state.admits_unanimous_seed(entry.schedule_index)?;
        let is_sorted = entry
            .shares
            .is_sorted_by(|left, right| left.replica_id < right.replica_id);
        require(is_admitted && is_sorted, || {
            Rejection::Invalid(
                "expected the shares of exactly a majority, or of all replicas if the schedule admits a unanimous seed, by replica id".into(),
            )
        })?;
        let registry = self.get_registry();
        require(
            entry.seed.get_risk_divisor().is_none() || registry.find_rooted_seed_index().is_some(),
            || {
                Rejection::Invalid(
                    "the seed states a risk divisor before version 3 of the rules".into(),
                )
            },
        )?;
        Ok(Entry::Seed(self.state.tag_seed(entry.clone())?))
    }

    /// Adds the VRF input and keys that `entry` must be valid for, if it names an unseeded
    /// schedule and current replicas.
    pub(crate) fn describe_seed(&self, entry: &SeedEntry) -> Option<SeedProposal> {
        let replicas = &self.get_registry().get_charter().replicas;
        let find_key = |id| Some(replicas.iter().find(|replica| replica.id == id)?.vrf_key);
        Some(SeedProposal {
            input: self.pending_seeds.get(&entry.schedule_index)?.input,
            keys: entry
                .shares
                .iter()
                .map(|share| find_key(share.replica_id))
                .collect::<Option<_>>()?,
            entry: entry.clone(),
        })
    }
}
