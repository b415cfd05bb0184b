//! Encodes the orders of one session so that each closure node is sent once. The tasks of a release
//! share most of their nodes, which would otherwise be nearly all of the planner's traffic and of a
//! dispatcher's memory.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::ClosureNode;
use hearth_planner::protocol::Order;

/// Both ends clear a larger table. It holds the nodes of one whole collection.
const MAX_TABLE_LENGTH: usize = 1 << 17;

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct OrderBatch {
    /// The length to which the receiver truncates its table before it appends `new_nodes`.
    table_length: u32,
    new_nodes: Vec<Arc<ClosureNode>>,
    /// Each order without its task's closure, and the table indexes of that closure.
    orders: Vec<(Order, Vec<u32>)>,
}

/// Table indexes by node address. Holding the node keeps its address from being reused.
#[derive(Debug, Default)]
pub(crate) struct OrderEncoder(HashMap<usize, (u32, Arc<ClosureNode>)>);

impl OrderEncoder {
    pub(crate) fn encode_orders(&mut self, orders: Vec<Order>) -> OrderBatch {
        // An idle session keeps no table.
        if orders.is_empty() || self.0.len() > MAX_TABLE_LENGTH {
            *self = Self::default();
        }
        let mut batch = OrderBatch {
            table_length: self.0.len() as u32,
            ..OrderBatch::default()
        };
        for mut order in orders {
            let mut indexes = Vec::new();
            if let Order::Enqueue { task, .. } = &mut order {
                for node in std::mem::take(&mut Arc::make_mut(task).closure) {
                    let next_index = self.0.len() as u32;
                    let entry = self.0.entry(Arc::as_ptr(&node).addr()).or_insert_with(|| {
                        batch.new_nodes.push(node.clone());
                        (next_index, node)
                    });
                    indexes.push(entry.0);
                }
            }
            batch.orders.push((order, indexes));
        }
        batch
    }
}

#[derive(Debug, Default)]
pub(crate) struct OrderDecoder(Vec<Arc<ClosureNode>>);

impl OrderDecoder {
    pub(crate) fn decode_orders(&mut self, batch: OrderBatch) -> anyhow::Result<Vec<Order>> {
        self.0.truncate(batch.table_length as usize);
        self.0.extend(batch.new_nodes);
        let get_node = |index: u32| {
            (self.0.get(index as usize).cloned())
                .with_context(|| format!("closure node {index} is not in the session's table"))
        };
        (batch.orders.into_iter())
            .map(|(mut order, indexes)| {
                if let Order::Enqueue { task, .. } = &mut order {
                    Arc::make_mut(task).closure =
                        (indexes.into_iter().map(get_node)).collect::<anyhow::Result<_>>()?;
                }
                Ok(order)
            })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use hearth_api::scheduler::{Build, Task};
    use hearth_core::{BlobRef, Content, Format, Job, Level, Recipe, Resources};
    use hearth_io::wire::encode;
    use hearth_planner::protocol::JobId;

    use super::*;

    fn create_order(closure: &[Arc<ClosureNode>]) -> Order {
        let job = Job::Import(BlobRef::from_nar(b""));
        let build = Build {
            recipe: Recipe::new("app".parse().unwrap(), "1", job).into(),
            inputs: Vec::new(),
            level: Level::Base,
            resources: Resources::default(),
        };
        Order::Enqueue {
            job: JobId {
                action: build.compute_action_id(),
                level: Level::Base,
            },
            task: Arc::new(Task {
                build,
                closure: closure.to_vec(),
                local_builds: Vec::new(),
            }),
            tickets: Vec::new(),
        }
    }

    #[test]
    fn a_node_is_sent_once_until_the_session_is_idle() {
        let nodes = Vec::from_iter((0..30).map(|index| {
            Arc::new(ClosureNode {
                format: Format::V2,
                name: format!("library-{index}").parse().unwrap(),
                output: "out".parse().unwrap(),
                content: Content::Empty,
                runtime_dependencies: Vec::new(),
            })
        }));
        let (mut encoder, mut decoder) = (OrderEncoder::default(), OrderDecoder::default());
        let mut count_sent_nodes = |orders: Vec<Order>| {
            let batch = encoder.encode_orders(orders.clone());
            let received = borsh::from_slice(&encode(&batch)).unwrap();
            assert_eq!(decoder.decode_orders(received).unwrap(), orders);
            batch.new_nodes.len()
        };
        let overlapping_orders = vec![
            create_order(&nodes[..15]),
            Order::SetSpeed(hearth_core::KeyIndex(0), 1.0),
            create_order(&nodes[5..20]),
        ];
        assert_eq!(count_sent_nodes(overlapping_orders), 20);
        assert_eq!(count_sent_nodes(vec![create_order(&nodes)]), 10);
        assert_eq!(count_sent_nodes(Vec::new()), 0);
        assert_eq!(count_sent_nodes(vec![create_order(&nodes[25..])]), 5);
    }
}
