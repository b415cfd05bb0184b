//! Encodes the orders of one session so that each closure node is sent once, and no superseded order at all.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_api::closures::{
    ClosureDecoder, ClosureEncoder, ClosureError, EncodedClosures, SentNodes,
};
use hearth_api::scheduler::Task;
use hearth_planner::protocol::{Order, compute_recipe_bytes};

/// A batch ends once it has this size, by the estimates below.
const MAX_BATCH_BYTES: usize = 10_000_000;
/// Orders in a batch can no longer be superseded, so a batch has what the link carries in this time.
const BATCH_DURATION: Duration = Duration::from_secs(3);
/// The size limit of a session's first batch, and its lowest one.
const MIN_BATCH_BYTES: usize = 250_000;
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

/// Removes the orders that a later one replaces or repeats. At most one ticket or [`Order::Dequeue`]
/// remains for each run, so the planner's admission of runs bounds the tickets.
fn remove_superseded_orders(orders: &mut VecDeque<Order>) {
    let mut runs = HashSet::new();
    let mut leases = BTreeSet::new();
    let mut machines = HashSet::new();
    for mut order in std::mem::take(orders).into_iter().rev() {
        let is_current = match &mut order {
            Order::Enqueue { job, tickets, .. } => {
                tickets.retain(|ticket| runs.insert((*job, ticket.operator)));
                !tickets.is_empty()
            }
            Order::Dequeue { job, operator } => runs.insert((*job, *operator)),
            Order::MarkFinal { job, operator } => !runs.contains(&(*job, *operator)),
            Order::Cancel { machine, lease } => leases.insert((*machine, *lease)),
            Order::SetSpeed(machine, _) => machines.insert(*machine),
            Order::Synchronize { .. } | Order::RecordTimeout { .. } => true,
        };
        if is_current {
            orders.push_front(order);
        }
    }
}

/// The orders of one session that have left the planner and are not sent yet.
#[derive(Debug, Default)]
pub(crate) struct OrderEncoder {
    backlog: VecDeque<Order>,
    closure_encoder: ClosureEncoder,
    sent_nodes: SentNodes,
    /// What the link carries in [`BATCH_DURATION`], by the estimates of [`Self::measure_batch`].
    capacity_bytes: usize,
    /// When the previous batch was encoded, and its estimated size.
    previous_batch: Option<(Instant, usize)>,
}

impl OrderEncoder {
    pub(crate) fn get_backlog_length(&self) -> usize {
        self.backlog.len()
    }

    fn get_byte_limit(&self) -> usize {
        self.capacity_bytes.clamp(MIN_BATCH_BYTES, MAX_BATCH_BYTES)
    }

    /// Notes that the request for the next batch arrived at `time`, which ends the previous one's transfer.
    pub(crate) fn record_request(&mut self, time: Instant) {
        if let Some((encoded_at, byte_count)) = self.previous_batch.take() {
            let duration = time.saturating_duration_since(encoded_at);
            let capacity = byte_count as f64 * BATCH_DURATION.div_duration_f64(duration);
            // The latency dominates a small batch, which therefore gives only a lower bound.
            if duration > BATCH_DURATION || capacity as usize > self.capacity_bytes {
                self.capacity_bytes = capacity as usize;
            }
        }
    }

    /// Adds `orders` to the backlog, and encodes the backlog's first batch.
    pub(crate) fn encode_batch(&mut self, orders: Vec<Order>) -> OrderBatch {
        self.backlog.extend(orders);
        // An idle session keeps no table.
        if self.backlog.is_empty() {
            *self = Self {
                capacity_bytes: self.capacity_bytes,
                ..Self::default()
            };
        }
        remove_superseded_orders(&mut self.backlog);
        // An order that stops a run waits for no task.
        self.backlog
            .make_contiguous()
            .sort_by_key(|order| !matches!(order, Order::Dequeue { .. } | Order::Cancel { .. }));
        let (length, byte_count) = self.measure_batch();
        let mut orders = Vec::from_iter(self.backlog.drain(..length));
        let closures = self
            .closure_encoder
            .encode_closures(&mut self.sent_nodes, list_tasks(&mut orders));
        self.previous_batch = Some((Instant::now(), byte_count));
        OrderBatch { orders, closures }
    }

    /// Returns the next batch's number of orders and its estimated size.
    ///
    /// A session sends one batch in each round trip, so a node that several tasks share must count as
    /// the index that repeats it. Otherwise large closures limit a dispatcher's orders per second.
    fn measure_batch(&self) -> (usize, usize) {
        let mut node_ids = HashSet::new();
        let mut byte_count = 0;
        let mut length = 0;
        while byte_count < self.get_byte_limit()
            && let Some(order) = self.backlog.get(length)
        {
            length += 1;
            if let Order::Enqueue { task, .. } = order {
                let new_nodes = task
                    .closure
                    .iter()
                    .filter(|node| node_ids.insert(node.get_id()));
                byte_count += new_nodes.count() * NODE_BYTES;
                byte_count += TASK_BYTES + task.closure.len() * size_of::<u32>();
                byte_count += compute_recipe_bytes(task);
            } else {
                byte_count += ORDER_BYTES;
            }
        }
        (length, byte_count)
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
    use std::collections::BTreeMap;
    use std::ops::Range;

    use hearth_api::closures::HashedNode;
    use hearth_api::scheduler::Build;
    use hearth_core::{
        ActionId, BlobRef, ClosureNode, Content, Format, Job, Level, OperatorId, Platform, Recipe,
        Resources,
    };
    use hearth_io::wire::encode;
    use hearth_planner::protocol::{Class, JobId, Requirements, Ticket};
    use rand::{RngExt, SeedableRng};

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

    fn create_job_id(index: usize) -> JobId {
        JobId::new(
            ActionId(hearth_core::hash_in_domain("test", &(index as u64))),
            Level::Base,
        )
    }

    fn create_ticket(id: u64) -> Ticket {
        Ticket {
            id,
            operator: OperatorId(0),
            class: Class::Bulk,
            rank: 0,
            requirements: Arc::new(Requirements {
                platform: Platform::get_host(),
                profiles: Vec::new(),
                resources: Resources::default(),
                exceeded_capacities: Vec::new(),
                excluded_machines: Vec::new(),
            }),
            work_ms: 0,
            deadline_ms: 0,
            timeout_ms: 0,
        }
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
            job: create_job_id(index),
            task: Arc::new(Task {
                build,
                closure,
                local_builds: Vec::new(),
            }),
            local_inputs: Arc::default(),
            tickets: vec![create_ticket(0)],
        }
    }

    /// Checks that `orders` arrive whole, in order and within the size limit. Returns the number of batches.
    fn send_orders(orders: Vec<Order>) -> usize {
        let mut encoder = OrderEncoder {
            capacity_bytes: MAX_BATCH_BYTES,
            ..OrderEncoder::default()
        };
        let mut decoder = ClosureDecoder::default();
        let mut batches = vec![encoder.encode_batch(orders.clone())];
        while encoder.get_backlog_length() > 0 {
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

    /// Applies `orders` to a model of a dispatcher's queue: each job's ticket id, and whether it is final.
    fn apply_orders(queue: &mut BTreeMap<JobId, (u64, bool)>, orders: &[Order]) {
        for order in orders {
            match order {
                Order::Enqueue { job, tickets, .. } => {
                    queue.insert(*job, (tickets[0].id, false));
                }
                Order::Dequeue { job, .. } => drop(queue.remove(job)),
                Order::MarkFinal { job, .. } => {
                    queue.entry(*job).and_modify(|run| run.1 = true);
                }
                _ => {}
            }
        }
    }

    #[test]
    fn a_slow_dispatcher_gets_only_current_tickets_from_a_bounded_backlog() {
        const JOB_COUNT: usize = 200;
        let closure = create_nodes(0..500);
        for seed in 0..5 {
            let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
            let mut encoder = OrderEncoder::default();
            let [mut expected_queue, mut queue] = [(); 2].map(|()| BTreeMap::new());
            let mut ticket_ids = 1..;
            for round in 0..30 {
                let order_count = if round < 15 { 300 } else { 0 };
                let create_random_order = |ticket_id| {
                    let index = rng.random_range(0..JOB_COUNT);
                    let job = create_job_id(index);
                    let operator = OperatorId(0);
                    let mut order = match rng.random_range(0..4) {
                        0 => Order::Dequeue { job, operator },
                        1 => Order::MarkFinal { job, operator },
                        _ => create_order(index, closure.clone()),
                    };
                    if let Order::Enqueue { tickets, .. } = &mut order {
                        tickets[0].id = ticket_id;
                    }
                    order
                };
                let orders = Vec::from_iter(
                    ticket_ids
                        .by_ref()
                        .take(order_count)
                        .map(create_random_order),
                );
                apply_orders(&mut expected_queue, &orders);
                let batch = encoder.encode_batch(orders);
                for order in &batch.orders {
                    if let Order::Enqueue { job, tickets, .. } = order {
                        assert_eq!(
                            expected_queue.get(job).map(|run| run.0),
                            Some(tickets[0].id)
                        );
                    }
                }
                apply_orders(&mut queue, &batch.orders);
                assert!(queue.keys().all(|job| expected_queue.contains_key(job)));
                assert!(encoder.get_backlog_length() <= 2 * JOB_COUNT);
            }
            assert_eq!(queue, expected_queue, "seed {seed}");
        }
    }

    #[test]
    fn the_size_of_a_batch_follows_the_rate_of_the_link() {
        let mut encoder = OrderEncoder::default();
        let mut transfer_batch = |bytes_per_second: f64| {
            let byte_count = encoder.get_byte_limit();
            let encoded_at = Instant::now();
            encoder.previous_batch = Some((encoded_at, byte_count));
            let seconds = 0.25 + byte_count as f64 / bytes_per_second;
            encoder.record_request(encoded_at + Duration::from_secs_f64(seconds));
            encoder.get_byte_limit()
        };
        assert_eq!([1e8; 2].map(&mut transfer_batch)[1], MAX_BATCH_BYTES);
        assert!((600_000..=750_000).contains(&transfer_batch(250e3)));
        assert_eq!(transfer_batch(32e3), MIN_BATCH_BYTES);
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
