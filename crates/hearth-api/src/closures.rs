//! Sends each closure node to a receiver once. The tasks of a release share most of their nodes,
//! which would otherwise be nearly all of the traffic between planner, dispatchers and builders.
//!
//! The sender assumes that each message arrives. A receiver that finds a node absent starts an empty
//! [`ClosureDecoder`], and makes the sender start an empty [`SentNodes`].

use std::io;
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use hearth_core::{ClosureId, ClosureNode};
use parking_lot::Mutex;

use crate::scheduler::Task;

/// An encoder starts a new table beyond this length. That only repeats the nodes which are still in use,
/// and bounds each [`SentNodes`] at 32 KiB.
const MAX_TABLE_LENGTH: usize = 1 << 18;
/// Bounds the memory of a decoder, which needs about 80 MiB for a full table.
const MAX_DECODER_BYTES: usize = 256 << 20;
/// A decoder's memory for a node, besides its encoding.
const NODE_OVERHEAD_BYTES: usize = 192;

/// A node with the id that this process computed from it. Its encoding is that of the node.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct HashedNode {
    id: ClosureId,
    node: ClosureNode,
}

impl HashedNode {
    pub fn new(node: ClosureNode) -> Self {
        let id = node.compute_id();
        Self { id, node }
    }

    pub fn get_id(&self) -> ClosureId {
        self.id
    }
}

impl Deref for HashedNode {
    type Target = ClosureNode;

    fn deref(&self) -> &ClosureNode {
        &self.node
    }
}

impl BorshSerialize for HashedNode {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.node.serialize(writer)
    }
}

impl BorshDeserialize for HashedNode {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        ClosureNode::deserialize_reader(reader).map(Self::new)
    }
}

/// The closures of the tasks in one message.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EncodedClosures {
    table_id: u64,
    /// The nodes that the receiver lacks, each with its index in the table.
    new_nodes: Vec<(u32, Arc<HashedNode>)>,
    /// For each task, the gaps between the sorted indexes of its nodes, which compress well.
    index_gaps: Vec<Vec<u32>>,
}

/// One bit for each node of an encoder's table, set once a receiver has been sent the node.
#[derive(Debug, Default)]
pub struct SentNodes {
    table_id: u64,
    words: Vec<u64>,
}

impl SentNodes {
    /// Returns whether `index` was absent.
    fn insert(&mut self, index: u32) -> bool {
        let word_index = index as usize / 64;
        let mask = 1 << (index % 64);
        self.words.resize(self.words.len().max(word_index + 1), 0);
        let was_absent = self.words[word_index] & mask == 0;
        self.words[word_index] |= mask;
        was_absent
    }
}

/// Numbers the nodes for any number of receivers.
#[derive(Debug)]
pub struct ClosureEncoder {
    /// Random, so that no receiver mixes the indexes of two tables.
    table_id: u64,
    indexes: HashMap<ClosureId, u32>,
}

impl Default for ClosureEncoder {
    fn default() -> Self {
        Self {
            table_id: rand::random(),
            indexes: HashMap::default(),
        }
    }
}

impl ClosureEncoder {
    /// Removes the closure of each of `tasks`, and encodes it for the receiver of `sent_nodes`.
    pub fn encode_closures<'a>(
        &mut self,
        sent_nodes: &mut SentNodes,
        tasks: impl Iterator<Item = &'a mut Arc<Task>>,
    ) -> EncodedClosures {
        if self.indexes.len() > MAX_TABLE_LENGTH {
            *self = Self::default();
        }
        let table_id = self.table_id;
        if sent_nodes.table_id != table_id {
            sent_nodes.table_id = table_id;
            sent_nodes.words = Vec::new();
        }
        let mut encoded = EncodedClosures {
            table_id,
            ..EncodedClosures::default()
        };
        for task in tasks {
            let mut indexes = Vec::with_capacity(task.closure.len());
            for node in &task.closure {
                let next_index = self.indexes.len() as u32;
                let index = *self.indexes.entry(node.id).or_insert(next_index);
                if sent_nodes.insert(index) {
                    encoded.new_nodes.push((index, node.clone()));
                }
                indexes.push(index);
            }
            indexes.sort_unstable();
            indexes.dedup();
            let mut previous_index = 0;
            for index in &mut indexes {
                *index -= std::mem::replace(&mut previous_index, *index);
            }
            encoded.index_gaps.push(indexes);
            *task = Arc::new(Task {
                build: task.build.clone(),
                closure: Vec::new(),
                local_builds: task.local_builds.clone(),
            });
        }
        encoded
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClosureError {
    #[error("closure node {0} has not been received")]
    MissingNode(u32),
    #[error("the indexes of a closure do not increase after {0}")]
    UnorderedIndexes(u32),
}

/// Lets the decoders of one process store each node once. Clones share it.
#[derive(Debug, Clone, Default)]
pub struct NodePool(Arc<Mutex<HashMap<ClosureId, Arc<HashedNode>>>>);

impl NodePool {
    fn share_node(&self, node: Arc<HashedNode>) -> Arc<HashedNode> {
        let mut nodes = self.0.lock();
        if nodes.len() == nodes.capacity() {
            nodes.retain(|_, node| Arc::strong_count(node) > 1);
            let length = nodes.len();
            nodes.reserve(length);
        }
        nodes.entry(node.id).or_insert(node).clone()
    }
}

/// The nodes that one encoder has sent.
#[derive(Debug, Default)]
pub struct ClosureDecoder {
    table_id: u64,
    nodes: HashMap<u32, Arc<HashedNode>>,
    byte_count: usize,
    pool: Option<NodePool>,
}

impl ClosureDecoder {
    pub fn with_pool(pool: Option<NodePool>) -> Self {
        Self {
            pool,
            ..Self::default()
        }
    }

    /// Gives each of `tasks` its closure. They are in the order in which they were encoded.
    pub fn decode_closures<'a>(
        &mut self,
        encoded: EncodedClosures,
        tasks: impl Iterator<Item = &'a mut Arc<Task>>,
    ) -> Result<(), ClosureError> {
        if self.table_id != encoded.table_id || self.byte_count > MAX_DECODER_BYTES {
            *self = Self::with_pool(self.pool.take());
            self.table_id = encoded.table_id;
        }
        for (index, mut node) in encoded.new_nodes {
            if let Some(pool) = &self.pool {
                node = pool.share_node(node);
            }
            self.byte_count += NODE_OVERHEAD_BYTES + borsh::object_length(&node).unwrap_or(0);
            self.nodes.insert(index, node);
        }
        for (task, gaps) in tasks.zip(encoded.index_gaps) {
            let mut closure = Vec::with_capacity(gaps.len().min(self.nodes.len()));
            let mut index = 0u32;
            for gap in gaps {
                index = index
                    .checked_add(gap)
                    .filter(|_| gap > 0 || closure.is_empty())
                    .ok_or(ClosureError::UnorderedIndexes(index))?;
                let node = self.nodes.get(&index);
                closure.push(node.ok_or(ClosureError::MissingNode(index))?.clone());
            }
            Arc::make_mut(task).closure = closure;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::ops::Range;

    use hearth_core::{BlobRef, Content, Format, Job, Level, Recipe, Resources};

    use super::*;
    use crate::scheduler::Build;

    fn create_task(numbers: Range<u32>) -> Arc<Task> {
        let create_node = |number| {
            Arc::new(HashedNode::new(ClosureNode {
                format: Format::V2,
                name: format!("library-{number}").parse().unwrap(),
                output: "out".parse().unwrap(),
                content: Content::Empty,
                runtime_dependencies: Vec::new(),
            }))
        };
        let job = Job::Import(BlobRef::from_nar(b""));
        Arc::new(Task {
            build: Build {
                recipe: Recipe::new("app".parse().unwrap(), "1", job).into(),
                inputs: Vec::new(),
                level: Level::Base,
                resources: Resources::default(),
            },
            closure: numbers.rev().map(create_node).collect(),
            local_builds: Vec::new(),
        })
    }

    #[derive(Default)]
    struct Receiver {
        sent_nodes: SentNodes,
        decoder: ClosureDecoder,
    }

    impl Receiver {
        /// Sends one task for each range in one message, and returns the number of its nodes.
        fn send_tasks(
            &mut self,
            encoder: &mut ClosureEncoder,
            ranges: &[Range<u32>],
        ) -> Result<usize, ClosureError> {
            let list_ids =
                |task: &Arc<Task>| BTreeSet::from_iter(task.closure.iter().map(|node| node.id));
            let mut tasks = Vec::from_iter(ranges.iter().cloned().map(create_task));
            let expected = Vec::from_iter(tasks.iter().map(list_ids));
            let encoded = encoder.encode_closures(&mut self.sent_nodes, tasks.iter_mut());
            assert!(tasks.iter().all(|task| task.closure.is_empty()));
            let received = borsh::from_slice(&borsh::to_vec(&encoded).unwrap()).unwrap();
            self.decoder.decode_closures(received, tasks.iter_mut())?;
            assert_eq!(Vec::from_iter(tasks.iter().map(list_ids)), expected);
            Ok(encoded.new_nodes.len())
        }
    }

    #[test]
    fn each_receiver_gets_each_node_once() {
        let encoder = &mut ClosureEncoder::default();
        let mut first = Receiver::default();
        let mut second = Receiver::default();
        assert_eq!(first.send_tasks(encoder, &[0..150, 50..200]), Ok(200));
        assert_eq!(second.send_tasks(encoder, &[100..250, 0..0]), Ok(150));
        assert_eq!(first.send_tasks(encoder, &[0..250, 0..1]), Ok(50));
        assert_eq!(second.send_tasks(encoder, &[120..130, 240..250]), Ok(0));
    }

    #[test]
    fn a_pool_stores_each_node_once_and_frees_the_unused_ones() {
        let encoder = &mut ClosureEncoder::default();
        let pool = NodePool::default();
        for start in (0..1000).step_by(10) {
            let [first, second] = [(); 2].map(|()| {
                let mut receiver = Receiver {
                    decoder: ClosureDecoder::with_pool(Some(pool.clone())),
                    ..Receiver::default()
                };
                let ranges = [start..start + 10, 0..0];
                assert_eq!(receiver.send_tasks(encoder, &ranges), Ok(10));
                receiver.decoder.nodes
            });
            assert!(Arc::ptr_eq(&first[&start], &second[&start]));
        }
        assert!(pool.0.lock().len() < 100);
    }

    #[test]
    fn a_repeated_index_is_an_error() {
        for (index_gaps, expected) in [
            (vec![vec![0, 1]], Ok(())),
            (vec![vec![0, 0]], Err(ClosureError::UnorderedIndexes(0))),
            (
                vec![vec![1, u32::MAX]],
                Err(ClosureError::UnorderedIndexes(1)),
            ),
        ] {
            let mut tasks = [create_task(0..2)];
            let mut encoded = ClosureEncoder::default()
                .encode_closures(&mut SentNodes::default(), tasks.iter_mut());
            encoded.index_gaps = index_gaps;
            let result = ClosureDecoder::default().decode_closures(encoded, tasks.iter_mut());
            assert_eq!(result, expected);
        }
    }

    #[test]
    fn a_lost_message_is_an_error_and_never_gives_the_node_of_another_table() {
        let mut encoder = ClosureEncoder::default();
        let mut receiver = Receiver::default();
        assert_eq!(receiver.send_tasks(&mut encoder, &[0..5, 0..5]), Ok(5));
        let mut encoder = ClosureEncoder::default();
        encoder.encode_closures(
            &mut receiver.sent_nodes,
            [&mut create_task(5..10)].into_iter(),
        );
        let ranges = [5..10, 5..6];
        assert_eq!(
            receiver.send_tasks(&mut encoder, &ranges),
            Err(ClosureError::MissingNode(0))
        );
        assert_eq!(Receiver::default().send_tasks(&mut encoder, &ranges), Ok(5));
    }
}
