//! The log's statement of what it does not hold, which no bundle can prove.
//!
//! Each replica signs its answer together with the client's nonce, after it has applied every entry
//! that was acknowledged before the request. A claim counts once a majority of replicas supports it.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{
    ActionId, ChannelName, Charter, Level, NetworkId, OperatorId, PackageName, Platform, PublicKey,
    Signable, Signed, hash_in_domain,
};
use hearth_tlog::Hash;

use crate::{EvidenceError, PackageReport, VerifiedGraph, Vote};

/// The maximum length of [`ConfirmationRequest::actions`].
pub const MAX_CONFIRMED_ACTION_COUNT: usize = 1024;
/// The maximum length of [`ConfirmationRequest::packages`].
pub const MAX_CONFIRMED_PACKAGE_COUNT: usize = 16;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ConfirmationRequest {
    /// Random, so that no earlier response matches the request.
    pub nonce: [u8; 16],
    /// The size and the root of the client's newest checkpoint.
    pub checkpoint: Option<(u64, Hash)>,
    pub channel: ChannelName,
    /// The release in which `packages` are looked up. `None` means the latest.
    pub release_sequence: Option<u64>,
    pub platform: Platform,
    pub packages: BTreeSet<PackageName>,
    pub actions: BTreeSet<ActionId>,
    /// Summarizes each action as of `checkpoint`, so that later entries do not contradict the
    /// client's evidence. The client must know that its checkpoint is later than its query's start.
    #[borsh(
        serialize_with = "write_trailing_flag",
        deserialize_with = "read_trailing_flag"
    )]
    pub is_as_of_checkpoint: bool,
}

/// A flag that is set is the byte 1, and one that is not set is omitted.
fn write_trailing_flag(is_set: &bool, writer: &mut impl Write) -> io::Result<()> {
    writer.write_all(if *is_set { &[1] } else { &[] })
}

fn read_trailing_flag(reader: &mut impl Read) -> io::Result<bool> {
    let mut byte = [0];
    match (reader.read(&mut byte)?, byte) {
        (0, _) => Ok(false),
        (_, [1]) => Ok(true),
        (_, [other]) => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!("the trailing flag is {other}, expected 1"),
        )),
    }
}

impl ConfirmationRequest {
    pub fn compute_hash(&self) -> [u8; 32] {
        hash_in_domain("confirmation-request", self)
    }
}

/// One replica's answer to a [`ConfirmationRequest`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Confirmation {
    pub request_hash: [u8; 32],
    pub log_size: u64,
    pub charter_sequence: u32,
    pub roster_sequence: u32,
    /// The sequence of the channel's latest release, or 0.
    pub latest_sequence: u64,
    /// Why the requested release cannot be built, such as a dependency cycle.
    pub release_error: Option<String>,
    /// The package of each current yank of the channel, by leaf index.
    pub yanks: BTreeMap<u64, PackageName>,
    /// The requested packages that the requested release lacks.
    pub missing_packages: BTreeSet<PackageName>,
    pub actions: BTreeMap<ActionId, ActionSummary>,
}

impl Signable for Confirmation {
    const DOMAIN: &'static str = "confirmation";
}

/// Which of the entries that decide an action's status exist. Each field but the last only grows with the log.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ActionSummary {
    pub has_draw: bool,
    pub binding_count: u32,
    /// Whether a binding or a version 1 `Provisional` entry exists.
    pub has_fixed_output: bool,
    /// The operator and the level of each vote, and whether its build succeeded.
    pub votes: BTreeSet<(OperatorId, Level, bool)>,
    /// The number of each operator's repeated records. A replica lists them only if they count toward a dispute proof.
    pub repeat_counts: BTreeMap<OperatorId, u32>,
    /// Whether the scheduler repeats runs that differ without a dispute proof, and has not given up.
    pub allows_repeats: bool,
}

impl ActionSummary {
    pub fn from_votes(
        votes: impl IntoIterator<Item = Vote>,
        repeating_operators: impl IntoIterator<Item = OperatorId>,
    ) -> Self {
        let mut repeat_counts = BTreeMap::new();
        for operator in repeating_operators {
            *repeat_counts.entry(operator).or_default() += 1;
        }
        let summarize = |vote: Vote| {
            (
                vote.operator,
                vote.level,
                vote.outcome.get_outputs().is_some(),
            )
        };
        Self {
            votes: votes.into_iter().map(summarize).collect(),
            repeat_counts,
            ..Self::default()
        }
    }

    fn covers(&self, other: &Self) -> bool {
        (self.has_draw >= other.has_draw || other.votes.is_empty())
            && self.binding_count >= other.binding_count
            && self.has_fixed_output >= other.has_fixed_output
            && self.votes.is_superset(&other.votes)
            && other
                .repeat_counts
                .iter()
                .all(|(operator, count)| self.repeat_counts.get(operator) >= Some(count))
    }
}

/// The verified responses to one request.
#[derive(Debug, Clone)]
pub struct Confirmations {
    request: ConfirmationRequest,
    network: NetworkId,
    replica_keys: BTreeSet<PublicKey>,
    majority: usize,
    responses: BTreeMap<PublicKey, Confirmation>,
}

impl Confirmations {
    pub fn new(request: ConfirmationRequest, network: NetworkId, charter: &Charter) -> Self {
        Self {
            request,
            network,
            replica_keys: charter.replicas.iter().map(|replica| replica.key).collect(),
            majority: charter.get_majority(),
            responses: BTreeMap::new(),
        }
    }

    pub fn add_response(&mut self, signed: Signed<Confirmation>) -> Result<(), EvidenceError> {
        if !self.replica_keys.contains(&signed.signer)
            || signed.body.request_hash != self.request.compute_hash()
        {
            return Err(EvidenceError::UnrelatedConfirmation(signed.signer));
        }
        signed.verify(&self.network)?;
        self.responses.insert(signed.signer, signed.body);
        Ok(())
    }

    /// Whether the responses of a majority of the replicas satisfy `predicate`.
    pub fn has_majority(&self, predicate: impl Fn(&Confirmation) -> bool) -> bool {
        let supporters = self.responses.values().filter(|each| predicate(each));
        supporters.count() >= self.majority
    }

    /// The largest value of a field that a majority has reached, so no minority can raise it.
    pub fn get_lower_bound(&self, get_field: impl Fn(&Confirmation) -> u64) -> Option<u64> {
        let mut values: Vec<_> = self.responses.values().map(get_field).collect();
        values.sort_unstable();
        values.into_iter().nth_back(self.majority - 1)
    }

    pub fn find_release_error(&self) -> Option<&String> {
        let mut causes = self
            .responses
            .values()
            .filter_map(|each| each.release_error.as_ref());
        causes.find(|cause| self.has_majority(|each| each.release_error.as_ref() == Some(cause)))
    }

    /// Whether `graph` has the release, the charter, the roster and the yanks that the log had, or later ones.
    pub fn confirms_release(&self, graph: &VerifiedGraph) -> bool {
        let is_relevant =
            |name: &PackageName| graph.packages.is_empty() || graph.get_package(name).is_some();
        self.has_majority(|response| {
            let yanks = response.yanks.iter().filter(|(_, name)| is_relevant(name));
            let shown_yanks = graph.advisories.range(..response.log_size);
            yanks
                .map(|(index, _)| index)
                .eq(shown_yanks.map(|(index, _)| index))
                && (self.request.release_sequence.is_some()
                    || graph.release.sequence >= response.latest_sequence)
                && graph.charter.sequence >= response.charter_sequence
                && graph.roster.sequence >= response.roster_sequence
        })
    }

    /// The value of [`VerifiedGraph::unseen_yanks`]: each reported package, unless a majority confirms
    /// that `graph` has all of its yanks.
    pub fn list_unseen_yanks(&self, graph: &VerifiedGraph) -> BTreeSet<PackageName> {
        let mut report_counts = BTreeMap::<_, usize>::new();
        for response in self.responses.values() {
            let unseen = response
                .yanks
                .iter()
                .filter(|(index, _)| !graph.advisories.contains_key(index));
            for name in BTreeSet::from_iter(unseen.map(|(_, name)| name)) {
                *report_counts.entry(name).or_default() += 1;
            }
        }
        report_counts
            .into_iter()
            .filter(|(_, count)| self.responses.len() - count < self.majority)
            .filter(|(name, _)| graph.packages.is_empty() || graph.get_package(name).is_some())
            .map(|(name, _)| name.clone())
            .collect()
    }

    /// The value of [`VerifiedGraph::newer_sequence`].
    pub fn find_newer_sequence(&self, graph: &VerifiedGraph) -> Option<u64> {
        self.get_lower_bound(|response| response.latest_sequence)
            .filter(|latest| {
                self.request.release_sequence.is_none() && *latest > graph.release.sequence
            })
    }

    /// Whether the status of `package` was judged on every entry that the log had for its action.
    pub fn confirms_package(&self, package: &PackageReport) -> bool {
        let summary = package.summarize_action();
        self.has_majority(|response| {
            package
                .action
                .and_then(|action| response.actions.get(&action))
                .is_some_and(|logged| summary.covers(logged))
        })
    }

    /// Whether repeated runs may still settle the action of `package`. No bundle shows when they end.
    pub(crate) fn allows_repeats(&self, package: &PackageReport) -> bool {
        !self.has_majority(|response| {
            package
                .action
                .and_then(|action| response.actions.get(&action))
                .is_some_and(|logged| !logged.allows_repeats)
        })
    }

    /// Whether the checkpoint of `graph` covers every entry that was acknowledged before the request.
    pub fn is_covered_by(&self, graph: &VerifiedGraph) -> bool {
        self.has_majority(|response| response.log_size <= graph.checkpoint.checkpoint.size)
    }

    /// Whether the request names the action of `package`.
    pub fn is_requested(&self, package: &PackageReport) -> bool {
        package
            .action
            .is_some_and(|action| self.request.actions.contains(&action))
    }
}
