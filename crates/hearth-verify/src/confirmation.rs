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

use crate::yank_filter::{compute_package_fingerprint, compute_yank_digest};
use crate::{
    EvidenceError, MAX_FILTER_PACKAGE_COUNT, PackageReport, VerifiedGraph, Vote, YankFilter,
};

/// The maximum length of [`ConfirmationRequest::actions`].
pub const MAX_CONFIRMED_ACTION_COUNT: usize = 1024;
/// The maximum length of [`ConfirmationRequest::packages`].
pub const MAX_CONFIRMED_PACKAGE_COUNT: usize = 16;
/// The first request accepts this many yanks, or as many as take the bytes of the fingerprints.
const MIN_FIRST_YANK_LIMIT: usize = 64;
const FINGERPRINTS_PER_YANK: usize = 8;
/// The first request for more packages omits their fingerprints, since most channels have few yanks.
const MAX_FIRST_FINGERPRINT_COUNT: usize = 256;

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
    /// The package of each current yank of the channel, or of a [`YankFilter`]'s selection, by leaf index.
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

/// The packages with a yank that the log has reported and no source has shown. Each has the leaf indexes
/// that a majority reported, which may be none, with a log size at which that yank was still current.
pub type UnseenYanks = BTreeMap<PackageName, BTreeMap<u64, u64>>;

/// The packages whose yanks a client asks about, and the yanks that it knows.
#[derive(Debug, Clone)]
pub struct YankQuery {
    /// `None` stands for the whole channel.
    fingerprints: Option<BTreeSet<u32>>,
    known_size: u64,
    known_yanks: BTreeMap<u64, PackageName>,
}

impl Default for YankQuery {
    /// Has no package.
    fn default() -> Self {
        Self {
            fingerprints: Some(BTreeSet::new()),
            known_size: 0,
            known_yanks: BTreeMap::new(),
        }
    }
}

impl YankQuery {
    /// Adds the packages of `graph`, and takes its yanks as the known ones.
    #[must_use]
    pub fn with_graph(self, graph: &VerifiedGraph) -> Self {
        let known_size = graph.checkpoint.checkpoint.size;
        let fingerprints = self
            .fingerprints
            .map(|earlier| {
                list_fingerprints(graph)
                    .chain(earlier)
                    .collect::<BTreeSet<_>>()
            })
            .filter(|all| !graph.packages.is_empty() && all.len() <= MAX_FILTER_PACKAGE_COUNT);
        Self {
            fingerprints,
            known_size,
            known_yanks: graph
                .advisories
                .range(..known_size)
                .map(|(index, yank)| (*index, yank.package.clone()))
                .collect(),
        }
    }

    fn covers_graph(&self, graph: &VerifiedGraph) -> bool {
        self.fingerprints.as_ref().is_none_or(|fingerprints| {
            !graph.packages.is_empty()
                && list_fingerprints(graph).all(|each| fingerprints.contains(&each))
        })
    }

    /// Returns a filter whose request and response are both short, and one that no replica refuses.
    pub fn create_filters(&self) -> [YankFilter; 2] {
        let unlimited = YankFilter {
            fingerprints: self.fingerprints.clone(),
            known_size: self.known_size,
            known_count: self.known_yanks.len() as u32,
            known_digest: compute_yank_digest(self.known_yanks.keys()),
            max_listed_count: u32::MAX,
        };
        let package_count = self.fingerprints.as_ref().map_or(0, BTreeSet::len);
        let mut limited = unlimited.clone();
        limited
            .fingerprints
            .take_if(|_| package_count > MAX_FIRST_FINGERPRINT_COUNT);
        limited.max_listed_count =
            MIN_FIRST_YANK_LIMIT.max(package_count / FINGERPRINTS_PER_YANK) as u32;
        [limited, unlimited]
    }
}

fn list_fingerprints(graph: &VerifiedGraph) -> impl Iterator<Item = u32> {
    let packages = graph.packages.iter();
    packages.map(|package| compute_package_fingerprint(&package.recipe.name))
}

/// The verified responses to one request. Each has at least all of its replica's yanks in `yank_query`.
#[derive(Debug, Clone)]
pub struct Confirmations {
    request: ConfirmationRequest,
    yank_query: YankQuery,
    /// The hash of the request with each filter and with none, and whether it omits the known yanks.
    request_hashes: BTreeMap<[u8; 32], bool>,
    network: NetworkId,
    replica_keys: BTreeSet<PublicKey>,
    majority: usize,
    responses: BTreeMap<PublicKey, Confirmation>,
}

impl Confirmations {
    pub fn new(
        request: ConfirmationRequest,
        yank_query: YankQuery,
        network: NetworkId,
        charter: &Charter,
    ) -> Self {
        let mut request_hashes = BTreeMap::from([(request.compute_hash(), false)]);
        for filter in yank_query.create_filters() {
            request_hashes.extend([false, true].map(|omits_known| {
                (
                    filter.compute_request_hash(&request, omits_known),
                    omits_known,
                )
            }));
        }
        Self {
            request,
            yank_query,
            request_hashes,
            network,
            replica_keys: charter.replicas.iter().map(|replica| replica.key).collect(),
            majority: charter.get_majority(),
            responses: BTreeMap::new(),
        }
    }

    pub fn add_response(&mut self, mut signed: Signed<Confirmation>) -> Result<(), EvidenceError> {
        let omits_known = *self
            .request_hashes
            .get(&signed.body.request_hash)
            .filter(|_| self.replica_keys.contains(&signed.signer))
            .ok_or(EvidenceError::UnrelatedConfirmation(signed.signer))?;
        signed.verify(&self.network)?;
        if omits_known {
            signed
                .body
                .yanks
                .extend(self.yank_query.known_yanks.clone());
        }
        self.responses.insert(signed.signer, signed.body);
        Ok(())
    }

    pub fn get_yank_query(&self) -> &YankQuery {
        &self.yank_query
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
        !self.contradicts_release(graph) && self.covers_packages(graph)
    }

    /// Whether the request asked about the yanks of every package of `graph`.
    pub fn covers_packages(&self, graph: &VerifiedGraph) -> bool {
        self.yank_query.covers_graph(graph)
    }

    /// Whether the responses show an entry that `graph` lacks. They say nothing of yanks outside `yank_query`.
    pub fn contradicts_release(&self, graph: &VerifiedGraph) -> bool {
        let is_relevant = |name: &PackageName| {
            (graph.packages.is_empty() || graph.get_package(name).is_some())
                && self
                    .yank_query
                    .fingerprints
                    .as_ref()
                    .is_none_or(|fingerprints| {
                        fingerprints.contains(&compute_package_fingerprint(name))
                    })
        };
        !self.has_majority(|response| {
            let yanks = response.yanks.iter().filter(|(_, name)| is_relevant(name));
            let shown_yanks = graph
                .advisories
                .range(..response.log_size)
                .filter(|(_, yank)| is_relevant(&yank.package));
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
    pub fn list_unseen_yanks(&self, graph: &VerifiedGraph) -> UnseenYanks {
        let mut reports = BTreeMap::<_, (BTreeSet<_>, BTreeMap<_, Vec<_>>)>::new();
        for (replica_key, response) in &self.responses {
            for (index, name) in &response.yanks {
                if !graph.advisories.contains_key(index)
                    && (graph.packages.is_empty() || graph.get_package(name).is_some())
                {
                    let (replica_keys, log_sizes) = reports.entry(name).or_default();
                    replica_keys.insert(replica_key);
                    log_sizes.entry(*index).or_default().push(response.log_size);
                }
            }
        }
        reports
            .into_iter()
            .filter(|(_, (keys, _))| self.responses.len() - keys.len() < self.majority)
            .map(|(name, (_, log_sizes))| {
                let yanks = log_sizes.into_iter().filter_map(|(index, mut sizes)| {
                    sizes.sort_unstable();
                    Some((index, sizes.into_iter().nth_back(self.majority - 1)?))
                });
                (name.clone(), yanks.collect())
            })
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
