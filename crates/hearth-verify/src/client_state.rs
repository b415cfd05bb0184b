//! What a client remembers between commands, so that its answers never go backward.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{ActionId, ChannelName, CharterHash, Content};
use hearth_tlog::SignedCheckpoint;

use crate::bundle::MAX_FINGERPRINT_COUNT;
use crate::{
    KnownAdvisories, KnownRosters, OutputReport, Status, VerifiedGraph, compute_fingerprint,
};

/// The most accepted results kept, over all policies. The least recently used are dropped and
/// verified again.
const MAX_ACCEPTED_COUNT: usize = 100_000;

/// The first byte of the encoding. Version 1 has none, and starts with the byte 0 or 1.
const STATE_VERSION: u8 = 4;

/// A prefix of [`crate::Policy::compute_hash`]. Only the client's own policies can collide.
type PolicyTag = u64;

fn get_policy_tag(policy_hash: &[u8; 32]) -> PolicyTag {
    u64::from_le_bytes(policy_hash.as_chunks().0[0])
}

/// Belongs to one network. Store it with [`hearth_core::encode`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ClientState {
    /// The newest checkpoint. Every later bundle must extend it.
    pub checkpoint: Option<SignedCheckpoint>,
    /// The sequence and hash of the newest charter. Replaced keys never count again.
    pub charter: Option<(u32, CharterHash)>,
    /// The newest release of each channel.
    pub release_sequences: BTreeMap<ChannelName, u64>,
    /// Versions 1 and 2 of the encoding have none.
    pub advisories: KnownAdvisories,
    /// Versions 1 to 3 of the encoding have none.
    pub rosters: KnownRosters,
    /// A result counts only under the policy that accepted it.
    accepted: BTreeMap<(PolicyTag, ActionId), AcceptedResult>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct AcceptedResult {
    /// One for each output of the recipe: accepted, or proved to be local.
    contents: Vec<Option<Content>>,
    /// The checkpoint size of the last graph that held the action.
    last_used_size: u64,
}

impl BorshSerialize for ClientState {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (STATE_VERSION, &self.checkpoint, &self.charter).serialize(writer)?;
        (
            &self.release_sequences,
            &self.accepted,
            &self.advisories,
            &self.rosters,
        )
            .serialize(writer)
    }
}

impl BorshDeserialize for ClientState {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let first_byte = [u8::deserialize_reader(reader)?];
        let is_v1 = first_byte[0] < 2;
        let reader = &mut first_byte[..usize::from(is_v1)].chain(reader);
        let (checkpoint, charter, release_sequences) =
            BorshDeserialize::deserialize_reader(reader)?;
        let convert_v1 = |(key, (blob, last_used_size))| {
            let contents = vec![Some(Content::Blob(blob))];
            (
                key,
                AcceptedResult {
                    contents,
                    last_used_size,
                },
            )
        };
        let accepted = if is_v1 {
            BTreeMap::deserialize_reader(reader)?
                .into_iter()
                .map(convert_v1)
                .collect()
        } else {
            BorshDeserialize::deserialize_reader(reader)?
        };
        let (advisories, rosters) = match first_byte {
            [STATE_VERSION] => BorshDeserialize::deserialize_reader(reader)?,
            [3] => (
                BorshDeserialize::deserialize_reader(reader)?,
                KnownRosters::default(),
            ),
            [0..3] => Default::default(),
            [version] => return Err(io::Error::other(format!("unknown state version {version}"))),
        };
        Ok(Self {
            advisories,
            rosters,
            checkpoint,
            charter,
            release_sequences,
            accepted,
        })
    }
}

/// The results that one policy has accepted.
#[derive(Clone, Copy)]
pub(crate) struct PolicyResults<'a>(&'a ClientState, PolicyTag);

impl ClientState {
    /// Remembers `graph`, whether or not its packages can be installed. No field goes backward.
    pub fn record_graph(&mut self, graph: &VerifiedGraph) {
        let size = graph.checkpoint.checkpoint.size;
        if size >= self.get_known_size() {
            self.rosters = graph.known_rosters.select_stored();
        }
        if size > self.get_known_size() {
            self.checkpoint = Some(graph.checkpoint.clone());
        }
        self.charter = self
            .charter
            .max(Some((graph.charter.sequence, graph.charter.compute_hash())));
        let sequence = self
            .release_sequences
            .entry(graph.release.channel.clone())
            .or_default();
        *sequence = graph.release.sequence.max(*sequence);
        self.advisories.add_all(&graph.known_advisories);

        let tag = get_policy_tag(&graph.policy_hash);
        for package in &graph.packages {
            // A waiver accepts nothing, though its dispute proof stays valid.
            let get_content = |output: &OutputReport| {
                output.content.filter(|content| {
                    content.is_local() || matches!(output.status, Status::Accepted { .. })
                })
            };
            let output_count = package.recipe.list_output_names().count();
            let contents = Vec::from_iter(package.outputs[..output_count].iter().map(get_content));
            if let Some(action) = package
                .action
                .filter(|_| contents.iter().any(Option::is_some))
            {
                self.accepted.insert(
                    (tag, action),
                    AcceptedResult {
                        contents,
                        last_used_size: size,
                    },
                );
            }
        }
        if self.accepted.len() > MAX_ACCEPTED_COUNT {
            let results = select_recent(self.accepted.iter(), MAX_ACCEPTED_COUNT);
            self.accepted = results
                .into_iter()
                .map(|(key, result)| (*key, result.clone()))
                .collect();
        }
    }

    /// The size of the newest checkpoint, or 0.
    pub(crate) fn get_known_size(&self) -> u64 {
        self.checkpoint
            .as_ref()
            .map_or(0, |signed| signed.checkpoint.size)
    }

    pub(crate) fn get_results(&self, policy_hash: &[u8; 32]) -> PolicyResults<'_> {
        PolicyResults(self, get_policy_tag(policy_hash))
    }
}

impl PolicyResults<'_> {
    pub(crate) fn get_content(self, action: ActionId, output_index: usize) -> Option<Content> {
        *self
            .0
            .accepted
            .get(&(self.1, action))?
            .contents
            .get(output_index)?
    }

    /// A waiver needs the records of a local output, so `has_waivers` leaves those actions out.
    pub(crate) fn list_fingerprints(self, has_waivers: bool) -> BTreeSet<u64> {
        let is_settled = |content: &Option<Content>| {
            content.is_some_and(|each| !(has_waivers && each.is_local()))
        };
        let results =
            self.0.accepted.iter().filter(|((tag, _), result)| {
                *tag == self.1 && result.contents.iter().all(is_settled)
            });
        select_recent(results, MAX_FINGERPRINT_COUNT)
            .into_iter()
            .map(|((_, action), result)| {
                compute_fingerprint(action, result.contents.iter().flatten().copied())
            })
            .collect()
    }
}

fn select_recent<'a, K>(
    results: impl Iterator<Item = (K, &'a AcceptedResult)>,
    max_count: usize,
) -> Vec<(K, &'a AcceptedResult)> {
    let mut results: Vec<_> = results.collect();
    if results.len() > max_count {
        results.select_nth_unstable_by_key(max_count, |(_, result)| Reverse(result.last_used_size));
        results.truncate(max_count);
    }
    results
}
