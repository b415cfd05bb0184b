//! The index entries by which a reader finds one key's revocation and each operator's latest
//! subscription, at a cost that does not grow with the other revocations and subscriptions.
//!
//! An operator's subscriptions are numbered from 0, and form a radix tree by that ordinal. The number
//! of entries in the last node of each level is one digit of the latest ordinal.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use hearth_core::{Entry, OperatorId, PublicKey, Signed};
use hearth_verify::Leaf;

use crate::index::IndexEntry;
use crate::layout::{Key, Location};
use crate::{ReadError, Snapshot};

/// A node has up to 256 entries. The root has one for every 65,536 subscriptions.
const DIGIT_BITS: u8 = 8;
const ROOT_LEVEL: u8 = 2;

/// Returns the node at `level` that covers the subscription `ordinal` of `operator`.
fn locate_node(operator: OperatorId, ordinal: u64, level: u8) -> Key<'static> {
    Key::SubscriptionNode {
        operator,
        level,
        prefix: if level == ROOT_LEVEL {
            0
        } else {
            ordinal >> (DIGIT_BITS * (level + 1))
        },
    }
}

#[derive(Default)]
pub(crate) struct OperatorIndexer {
    latest_ordinals: BTreeMap<OperatorId, u64>,
    /// Those that belong in the `Control` index and are not there yet.
    pub(crate) pending_entries: Vec<IndexEntry>,
}

impl OperatorIndexer {
    /// Returns the state after the leaves of `snapshot`, which must have this index.
    pub(crate) fn resume(snapshot: &mut Snapshot) -> Result<Self, ReadError> {
        let subscriptions = snapshot.locate_latest_subscriptions()?.into_iter();
        Ok(Self {
            latest_ordinals: subscriptions
                .map(|(id, ordinal, _)| (id, ordinal))
                .collect(),
            pending_entries: Vec::new(),
        })
    }

    pub(crate) fn index_leaf(&mut self, entry: &Entry, location: Location) {
        let mut add = |key: Key<'_>| {
            let key = key.compute_hash();
            self.pending_entries.push(IndexEntry { key, location });
        };
        match entry {
            Entry::Genesis(_) => add(Key::OperatorIndex),
            Entry::Revocation(revocation) => add(Key::Revocation(revocation.body.key)),
            Entry::Subscription(Signed { body, .. }) => {
                let ordinal = self.latest_ordinals.entry(body.operator);
                let ordinal = *ordinal.and_modify(|each| *each += 1).or_default();
                if ordinal == 0 {
                    add(Key::FirstSubscriptions);
                }
                for level in 0..=ROOT_LEVEL {
                    if ordinal.is_multiple_of(1 << (DIGIT_BITS * level)) {
                        add(locate_node(body.operator, ordinal, level));
                    }
                }
            }
            _ => {}
        }
    }
}

impl Snapshot {
    /// False for files that a58d3112 or an earlier version wrote.
    pub(crate) fn has_operator_index(&mut self) -> Result<bool, ReadError> {
        Ok(!self.find_locations(&[Key::OperatorIndex])?[0].is_empty())
    }

    pub(crate) fn find_revocations(
        &mut self,
        keys: &HashSet<PublicKey>,
    ) -> Result<Vec<Leaf>, ReadError> {
        let index_keys = if self.has_operator_index()? {
            Vec::from_iter(keys.iter().copied().map(Key::Revocation))
        } else {
            vec![Key::Revocations]
        };
        let leaves = self.find_leaves(&index_keys)?.into_iter();
        let leaves = leaves.filter(
            |(_, entry)| matches!(entry, Entry::Revocation(each) if keys.contains(&each.body.key)),
        );
        Ok(leaves.map(|(leaf, _)| leaf).collect())
    }

    pub(crate) fn find_latest_subscriptions(&mut self) -> Result<Vec<Leaf>, ReadError> {
        let leaves = if self.has_operator_index()? {
            let subscriptions = self.locate_latest_subscriptions()?.into_iter();
            self.read_leaves(subscriptions.map(|(_, _, location)| location))?
        } else {
            self.find_leaves(&[Key::Subscriptions])?
        };
        let by_operator = leaves
            .into_iter()
            .filter_map(|(leaf, entry)| Some((get_subscriber(&entry)?, leaf)));
        Ok(BTreeMap::from_iter(by_operator).into_values().collect())
    }

    /// Returns the operator, the ordinal and the location of each operator's latest subscription.
    fn locate_latest_subscriptions(
        &mut self,
    ) -> Result<Vec<(OperatorId, u64, Location)>, ReadError> {
        let first_leaves = self.find_leaves(&[Key::FirstSubscriptions])?;
        let operators = first_leaves
            .iter()
            .filter_map(|each| get_subscriber(&each.1));
        let operators = BTreeSet::from_iter(operators).into_iter();
        let mut subscriptions = Vec::from_iter(operators.map(|id| (id, 0, Location(0))));
        for level in (0..=ROOT_LEVEL).rev() {
            let keys = subscriptions
                .iter()
                .map(|&(id, ordinal, _)| locate_node(id, ordinal, level));
            let nodes = self.find_locations(&Vec::from_iter(keys))?;
            for ((_, ordinal, location), node) in subscriptions.iter_mut().zip(nodes) {
                let (last, earlier) = node
                    .split_last()
                    .ok_or_else(|| ReadError::corrupt("the index lacks a subscription node"))?;
                *ordinal += (earlier.len() as u64) << (DIGIT_BITS * level);
                *location = *last;
            }
        }
        Ok(subscriptions)
    }
}

fn get_subscriber(entry: &Entry) -> Option<OperatorId> {
    match entry {
        Entry::Subscription(subscription) => Some(subscription.body.operator),
        _ => None,
    }
}

#[cfg(all(test, feature = "fixture"))]
mod tests {
    use std::path::Path;

    use hearth_core::{DrawPolicy, Subscription};
    use hearth_verify::{Bundle, ClientState, Detail, Policy, Query, Verifier};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::check::read_head;
    use crate::fixture::{TestLog, create_recipe, get_channel, parse_name};
    use crate::layout::{FileName, IndexKind};
    use crate::{EVIDENCE_DIRECTORY, EvidenceWriter, check_directory};

    fn append_subscription(log: &mut TestLog, operator: u32) -> u64 {
        let body = Subscription {
            operator: OperatorId(operator),
            sequence: log.leaves.len() as u64,
            channels: [get_channel()].into(),
        };
        let signed = Signed::new(&log.network, &log.root_keys[operator as usize], body);
        log.append_entry(&Entry::Subscription(signed))
    }

    /// One witness of `app` has a revoked key.
    fn create_log() -> TestLog {
        let mut log = TestLog::new(4, DrawPolicy::DEFAULT);
        let recipes = [create_recipe("app", &[])];
        log.publish_release(&recipes);
        let action = log.build_recipe(&recipes[0]);
        log.revoke_key(log.list_drawn_keys(&action, 1)[0]);
        (0..6).for_each(|index| _ = append_subscription(&mut log, index % 4));
        log
    }

    /// Returns the verified bundle for `app`, and the number of leaves that its assembly has read.
    fn assemble_bundle(log: &TestLog, directory: &Path) -> (Bundle, usize) {
        let query = Query {
            detail: Detail::Roots,
            ..Query::new(get_channel(), [parse_name("app")])
        };
        let state = ClientState::default();
        let verifier = Verifier::new(log.genesis.clone(), Policy::default(), state, query);
        let mut snapshot = Snapshot::open(directory).unwrap();
        let bundle = snapshot.assemble_bundle(&verifier.create_request());
        let graph = verifier.verify_bundle(bundle.as_ref().unwrap()).unwrap();
        assert!(graph.packages[0].records.iter().any(|each| each.is_revoked));
        let subscriptions =
            log.leaves
                .iter()
                .filter_map(|leaf| match hearth_core::decode(leaf).unwrap() {
                    Entry::Subscription(each) => Some((each.body.operator, each.body)),
                    _ => None,
                });
        assert_eq!(graph.subscriptions, subscriptions.collect());
        (bundle.unwrap(), snapshot.leaf_locations.len())
    }

    #[test]
    fn assembly_reads_no_unrelated_revocation_and_no_replaced_subscription() {
        let directory = tempfile::tempdir().unwrap();
        let mut rng = StdRng::seed_from_u64(1);
        let mut log = create_log();
        log.write_mirror(directory.path());
        let (_, initial_count) = assemble_bundle(&log, directory.path());
        for _ in 0..12 {
            let mut writer = EvidenceWriter::resume(directory.path(), &log.genesis).unwrap();
            for _ in 0..rng.random_range(1..200) {
                append_subscription(&mut log, rng.random_range(0..2));
                if rng.random_ratio(1, 4) {
                    let key_index = log.delegate_key(OperatorId(0));
                    log.revoke_key(key_index);
                }
            }
            let leaves = &log.leaves[writer.get_size() as usize..];
            writer.append_leaves(leaves).unwrap();
            writer.publish(log.sign_checkpoint()).unwrap();
            assert_eq!(assemble_bundle(&log, directory.path()).1, initial_count);
        }
        check_directory(directory.path(), &log.genesis).unwrap();
    }

    #[test]
    fn latest_ordinal_is_found_across_a_boundary_of_the_root() {
        let directory = tempfile::tempdir().unwrap();
        let mut log = TestLog::new(4, DrawPolicy::DEFAULT);
        let index = append_subscription(&mut log, 3) as usize;
        for count in [65_536, 65_537, 65_800] {
            let mut leaves = log.leaves.clone();
            leaves.resize(index + count, leaves[index].clone());
            log.replace_leaves(leaves);
            let mut writer = EvidenceWriter::resume(directory.path(), &log.genesis).unwrap();
            let leaves = &log.leaves[writer.get_size() as usize..];
            writer.append_leaves(leaves).unwrap();
            writer.publish(log.sign_checkpoint()).unwrap();
            let mut snapshot = Snapshot::open(directory.path()).unwrap();
            let leaves = snapshot.find_latest_subscriptions().unwrap();
            assert_eq!(leaves[0].index as usize, index + count - 1);
        }
    }

    #[test]
    fn directory_without_the_index_is_readable_and_gains_it_in_place() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join(EVIDENCE_DIRECTORY);
        let mut log = create_log();
        log.write_mirror(root.path());
        let (expected_bundle, _) = assemble_bundle(&log, root.path());
        let mut head = read_head(&directory, FileName::Head).unwrap().unwrap();
        let mut indexer = OperatorIndexer::default();
        for leaf in &log.leaves {
            indexer.index_leaf(&hearth_core::decode(leaf).unwrap(), Location(0));
        }
        let new_keys = BTreeSet::from_iter(indexer.pending_entries.iter().map(|each| each.key));
        let tail = &mut head.indexes[IndexKind::Control as usize].tail;
        tail.retain(|entry| !new_keys.contains(&entry.key));
        fs_err::write(directory.join("head"), head.to_bytes()).unwrap();
        let has_index = || Snapshot::open(root.path())?.has_operator_index();
        assert!(!has_index().unwrap());
        assert!(assemble_bundle(&log, root.path()).0 == expected_bundle);
        check_directory(root.path(), &log.genesis).unwrap();

        let mut writer = EvidenceWriter::resume(root.path(), &log.genesis).unwrap();
        assert_eq!(writer.get_size(), head.get_size());
        let index = append_subscription(&mut log, 0) as usize;
        writer.append_leaves(&log.leaves[index..]).unwrap();
        writer.publish(log.sign_checkpoint()).unwrap();
        assert!(has_index().unwrap());
        assemble_bundle(&log, root.path());
        check_directory(root.path(), &log.genesis).unwrap();
    }
}
