//! The index by which a mirror finds one key's revocation and each operator's latest subscription, at a
//! cost that does not grow with the other revocations and subscriptions.
//!
//! It is only in memory, because release 0.2.0 takes any further entry of the files for damage.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use hearth_core::{Entry, OperatorId, PublicKey, hash_in_domain};
use hearth_verify::Leaf;
use parking_lot::RwLock;

use crate::layout::{Key, Location};
use crate::snapshot::MAX_READ_BYTES;
use crate::{ReadError, Snapshot};

/// A batch of leaves has at most 64 MiB.
const LEAVES_PER_READ: usize = 1024;

fn hash_key(key: &PublicKey) -> u64 {
    let hash = hash_in_domain("evidence-revocation", key);
    u64::from_le_bytes(hash.as_chunks().0[0])
}

/// A clone keeps its subscriptions, and shares the revocations.
#[derive(Debug, Default, Clone)]
pub(crate) struct OperatorIndex {
    /// By the hash of the revoked key. It may have later leaves than a head that holds it.
    revocations: Arc<RwLock<BTreeSet<(u64, Location)>>>,
    latest_subscriptions: Arc<BTreeMap<OperatorId, Location>>,
}

impl OperatorIndex {
    /// Returns the index of the leaves of `snapshot`.
    pub(crate) fn read(mut snapshot: Snapshot) -> Result<Self, ReadError> {
        let mut index = Self::default();
        for key in [Key::Revocations, Key::Subscriptions] {
            let locations = snapshot.find_locations(&[key])?.concat();
            for batch in locations.chunks(LEAVES_PER_READ) {
                for (leaf, entry) in snapshot.read_leaves(batch.iter().copied())? {
                    index.index_leaf(&entry, snapshot.leaf_locations[&leaf.index]);
                }
                snapshot.leaf_locations.clear();
                snapshot.remaining_bytes = MAX_READ_BYTES;
            }
        }
        Ok(index)
    }

    pub(crate) fn index_leaf(&mut self, entry: &Entry, location: Location) {
        if let Entry::Revocation(revocation) = entry {
            let hash = hash_key(&revocation.body.key);
            self.revocations.write().insert((hash, location));
        } else if let Some(operator) = get_subscriber(entry) {
            Arc::make_mut(&mut self.latest_subscriptions).insert(operator, location);
        }
    }

    /// Returns candidates for the revocations of `keys` in the first `leaf_file_size` bytes.
    fn locate_revocations(&self, keys: &HashSet<PublicKey>, leaf_file_size: u64) -> Vec<Location> {
        let revocations = self.revocations.read();
        let ranges = keys.iter().map(hash_key).flat_map(|hash| {
            revocations.range((hash, Location(0))..(hash, Location::new(leaf_file_size, 0)))
        });
        ranges.map(|(_, location)| *location).collect()
    }
}

impl Snapshot {
    pub(crate) fn find_revocations(
        &mut self,
        keys: &HashSet<PublicKey>,
    ) -> Result<Vec<Leaf>, ReadError> {
        let locations = match &self.head.operator_index {
            Some(index) => index.locate_revocations(keys, self.head.leaf_file_size),
            None => self.find_locations(&[Key::Revocations])?.concat(),
        };
        let leaves = self.read_leaves(locations)?.into_iter().filter(
            |(_, entry)| matches!(entry, Entry::Revocation(each) if keys.contains(&each.body.key)),
        );
        Ok(leaves.map(|(leaf, _)| leaf).collect())
    }

    pub(crate) fn find_latest_subscriptions(&mut self) -> Result<Vec<Leaf>, ReadError> {
        let locations = match &self.head.operator_index {
            Some(index) => index.latest_subscriptions.values().copied().collect(),
            None => self.find_locations(&[Key::Subscriptions])?.concat(),
        };
        let by_operator = self
            .read_leaves(locations)?
            .into_iter()
            .filter_map(|(leaf, entry)| Some((get_subscriber(&entry)?, leaf)));
        Ok(BTreeMap::from_iter(by_operator).into_values().collect())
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

    use hearth_core::{DrawPolicy, Signed, Subscription};
    use hearth_verify::{Bundle, ClientState, Detail, Policy, Query, Verifier};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::files::DirectoryFiles;
    use crate::fixture::{TestLog, create_recipe, get_channel, parse_name};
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

    fn open_snapshot(directory: &Path, writer: &EvidenceWriter) -> Snapshot {
        let files = Arc::new(DirectoryFiles(directory.join(EVIDENCE_DIRECTORY)));
        Snapshot::new(files, writer.get_head().unwrap().clone(), Arc::default())
    }

    /// Returns the verified bundle for `app`, and the number of leaves that its assembly has read.
    fn assemble_bundle(log: &TestLog, mut snapshot: Snapshot) -> (Bundle, usize) {
        let query = Query {
            detail: Detail::Roots,
            ..Query::new(get_channel(), [parse_name("app")])
        };
        let state = ClientState::default();
        let verifier = Verifier::new(log.genesis.clone(), Policy::default(), state, query);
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
        let writer = EvidenceWriter::open(directory.path(), &log.genesis).unwrap();
        let (_, initial_count) = assemble_bundle(&log, open_snapshot(directory.path(), &writer));
        drop(writer);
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
            let (bundle, count) = assemble_bundle(&log, open_snapshot(directory.path(), &writer));
            assert_eq!(count, initial_count);
            assert!(bundle == assemble_bundle(&log, Snapshot::open(directory.path()).unwrap()).0);
        }
        check_directory(directory.path(), &log.genesis).unwrap();
    }

    #[test]
    fn a_head_shows_no_later_revocation_or_subscription() {
        let directory = tempfile::tempdir().unwrap();
        let mut log = create_log();
        log.write_mirror(directory.path());
        let mut writer = EvidenceWriter::resume(directory.path(), &log.genesis).unwrap();
        let mut snapshot = open_snapshot(directory.path(), &writer);
        let size = writer.get_size();
        append_subscription(&mut log, 0);
        let key_index = log.delegate_key(OperatorId(0));
        log.revoke_key(key_index);
        writer.append_leaves(&log.leaves[size as usize..]).unwrap();
        writer.publish(log.sign_checkpoint()).unwrap();
        let Entry::Revocation(revocation) =
            hearth_core::decode(log.leaves.last().unwrap()).unwrap()
        else {
            panic!("the last leaf is no revocation");
        };
        let keys = [revocation.body.key].into();
        assert!(snapshot.find_revocations(&keys).unwrap().is_empty());
        let leaves = snapshot.find_latest_subscriptions().unwrap();
        assert!(leaves.len() == 4 && leaves.iter().all(|leaf| leaf.index < size));
        let mut snapshot = open_snapshot(directory.path(), &writer);
        assert_eq!(snapshot.find_revocations(&keys).unwrap().len(), 1);
    }

    /// Release 0.2.0 deletes a directory whose indexes have any other entry.
    #[test]
    fn the_files_index_a_revocation_or_subscription_only_once() {
        let count_entries = |log: &TestLog| {
            let directory = tempfile::tempdir().unwrap();
            log.write_mirror(directory.path());
            let snapshot = Snapshot::open(directory.path()).unwrap();
            snapshot.head.count_control_entries()
        };
        let mut log = TestLog::new(4, DrawPolicy::DEFAULT);
        let key_index = log.delegate_key(OperatorId(0));
        let initial_count = count_entries(&log);
        log.revoke_key(key_index);
        append_subscription(&mut log, 0);
        assert_eq!(count_entries(&log), initial_count + 2);
    }
}
