//! Encodes the orders of one session so that each closure node is sent once.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_api::closures::{
    ClosureDecoder, ClosureEncoder, ClosureError, EncodedClosures, SentNodes,
};
use hearth_api::scheduler::Task;
use hearth_planner::protocol::{Order, compute_recipe_bytes};

/// A batch ends once it has this size, by the estimates below.
const MAX_BATCH_BYTES: usize = 10_000_000;
const NODE_BYTES: usize = 200;
/// For an [`Order::Enqueue`] without its builds and its closure.
const TASK_BYTES: usize = 400;
/// For any other order.
const ORDER_BYTES: usize = 200;

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct OrderBatch {
    orders: Vec<Order>,
    closures: EncodedClosures,
}

fn list_tasks(orders: &mut [Order]) -> impl Iterator<Item = &mut Arc<Task>> {
    orders.iter_mut().filter_map(|order| match order {
        Order::Enqueue { task, .. } => Some(task),
        _ => None,
    })
}

/// The orders of one session that have left the planner and are not sent yet.
#[derive(Debug, Default)]
pub(crate) struct OrderEncoder {
    backlog: VecDeque<Order>,
    closure_encoder: ClosureEncoder,
    sent_nodes: SentNodes,
}

impl OrderEncoder {
    pub(crate) fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// Adds `orders` to the backlog, and encodes the backlog's first batch.
    pub(crate) fn encode_batch(&mut self, orders: Vec<Order>) -> OrderBatch {
        self.backlog.extend(orders);
        // An idle session keeps no table.
        if self.backlog.is_empty() {
            *self = Self::default();
        }
        let length = self.compute_batch_length();
        let mut orders = Vec::from_iter(self.backlog.drain(..length));
        let closures = self
            .closure_encoder
            .encode_closures(&mut self.sent_nodes, list_tasks(&mut orders));
        OrderBatch { orders, closures }
    }

    /// A session sends one batch in each round trip, so a node that several tasks share must count as
    /// the index that repeats it. Otherwise large closures limit a dispatcher's orders per second.
    fn compute_batch_length(&self) -> usize {
        let mut node_ids = HashSet::new();
        let mut byte_count = 0;
        let is_within_limit = |order: &&Order| {
            let was_within_limit = byte_count + node_ids.len() * NODE_BYTES < MAX_BATCH_BYTES;
            if let Order::Enqueue { task, .. } = order {
                node_ids.extend(task.closure.iter().map(|node| node.get_id()));
                byte_count += TASK_BYTES + task.closure.len() * size_of::<u32>();
                byte_count += compute_recipe_bytes(task);
            } else {
                byte_count += ORDER_BYTES;
            }
            was_within_limit
        };
        self.backlog.iter().take_while(is_within_limit).count()
    }
}

impl OrderBatch {
    pub(crate) fn decode_orders(
        mut self,
        decoder: &mut ClosureDecoder,
    ) -> Result<Vec<Order>, ClosureError> {
        decoder.decode_closures(self.closures, list_tasks(&mut self.orders))?;
        Ok(self.orders)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use hearth_api::closures::HashedNode;
    use hearth_api::scheduler::Build;
    use hearth_core::{
        ActionId, BlobRef, ClosureNode, Content, Format, Job, Level, Recipe, Resources,
    };
    use hearth_io::wire::encode;
    use hearth_planner::protocol::JobId;

    use super::*;

    fn create_nodes(numbers: Range<usize>) -> Vec<Arc<HashedNode>> {
        let create_node = |number| {
            Arc::new(HashedNode::new(ClosureNode {
                format: Format::V2,
                name: format!("library-{number}").parse().unwrap(),
                output: "out".parse().unwrap(),
                content: Content::Empty,
                runtime_dependencies: Vec::new(),
            }))
        };
        numbers.map(create_node).collect()
    }

    fn create_order(index: usize, closure: Vec<Arc<HashedNode>>) -> Order {
        let job = Job::Import(BlobRef::from_nar(b""));
        let build = Build {
            recipe: Recipe::new("app".parse().unwrap(), index.to_string(), job).into(),
            inputs: Vec::new(),
            level: Level::Base,
            resources: Resources::default(),
        };
        Order::Enqueue {
            job: JobId::new(ActionId([0; 32]), Level::Base),
            task: Arc::new(Task {
                build,
                closure,
                local_builds: Vec::new(),
            }),
            local_inputs: Arc::default(),
            tickets: Vec::new(),
        }
    }

    /// Checks that `orders` arrive whole, in order and within the size limit. Returns the number of batches.
    fn send_orders(orders: Vec<Order>) -> usize {
        let mut encoder = OrderEncoder::default();
        let mut decoder = ClosureDecoder::default();
        let mut batches = vec![encoder.encode_batch(orders.clone())];
        while encoder.has_backlog() {
            batches.push(encoder.encode_batch(Vec::new()));
        }
        let batch_count = batches.len();
        let mut received_orders = Vec::new();
        for batch in batches {
            assert!(encode(&batch).len() < MAX_BATCH_BYTES);
            received_orders.extend(batch.decode_orders(&mut decoder).unwrap());
        }
        assert!(received_orders == orders);
        batch_count
    }

    #[test]
    fn tasks_that_share_a_large_closure_take_one_round_trip() {
        let closure = create_nodes(0..2_000);
        let orders = (0..500).map(|index| create_order(index, closure.clone()));
        assert_eq!(send_orders(orders.collect()), 1);
    }

    #[test]
    fn tasks_with_large_recipes_are_split_at_the_size_limit() {
        let create_order = |index| {
            let mut order = create_order(index, Vec::new());
            for task in list_tasks(std::slice::from_mut(&mut order)) {
                Arc::make_mut(&mut Arc::make_mut(task).build.recipe).version = "1".repeat(2_000);
            }
            order
        };
        assert_eq!(send_orders((0..10_000).map(create_order).collect()), 3);
    }

    #[test]
    fn tasks_with_distinct_closures_are_split_at_the_size_limit() {
        let create_order =
            |index| create_order(index, create_nodes(index * 2_000..(index + 1) * 2_000));
        assert_eq!(send_orders((0..60).map(create_order).collect()), 3);
    }
}
