//! Encodes the orders of one session so that each closure node is sent once.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_api::closures::{
    ClosureDecoder, ClosureEncoder, ClosureError, EncodedClosures, SentNodes,
};
use hearth_api::scheduler::Task;
use hearth_planner::protocol::Order;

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

#[derive(Debug, Default)]
pub(crate) struct OrderEncoder(ClosureEncoder, SentNodes);

impl OrderEncoder {
    pub(crate) fn encode_orders(&mut self, mut orders: Vec<Order>) -> OrderBatch {
        // An idle session keeps no table.
        if orders.is_empty() {
            *self = Self::default();
        }
        let closures = self.0.encode_closures(&mut self.1, list_tasks(&mut orders));
        OrderBatch { orders, closures }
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
