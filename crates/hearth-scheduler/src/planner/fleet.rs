//! The planner's view of the machines, and its orders to their dispatchers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hearth_core::{ActionId, KeyIndex, OperatorId, Recipe};

use crate::Millis;
use crate::protocol::{NodeIndex, Offer, Order, Task, Ticket};

/// How long a machine that lost its node keeps its runs while it looks for another.
const MOVE_TIMEOUT_MS: Millis = 6_000;

#[derive(Debug)]
pub(super) struct Machine {
    pub operator: OperatorId,
    pub offer: Offer,
    pub node: NodeIndex,
    /// Set while the machine is between nodes: when it counts as offline.
    pub move_deadline: Option<Millis>,
    pub actions: Vec<ActionId>,
}

#[derive(Debug, Default)]
struct Operator {
    machines: BTreeSet<KeyIndex>,
    /// The node that has the operator's queue: the one that most of its slots poll.
    node: Option<NodeIndex>,
    /// The distinct offers on that node, each with a slot count of 1.
    offers: Vec<Offer>,
}

#[derive(Debug, Default)]
pub(super) struct Fleet {
    pub nodes: BTreeSet<NodeIndex>,
    machines: BTreeMap<KeyIndex, Machine>,
    operators: Vec<Operator>,
    dirty_operators: BTreeSet<OperatorId>,
    pub orders: Vec<(NodeIndex, Order)>,
}

/// What [`Fleet::refresh_operators`] found.
#[derive(Debug, Default)]
pub(super) struct FleetChanges {
    /// Operators whose queued runs are gone or can no longer start.
    pub reset_operators: BTreeSet<OperatorId>,
    /// Whether some operator can run something that it could not run before.
    pub has_new_offers: bool,
}

impl Fleet {
    pub(super) fn get_machine_mut(&mut self, key: KeyIndex) -> Option<&mut Machine> {
        self.machines.get_mut(&key)
    }

    pub(super) fn list_machines(&self) -> impl Iterator<Item = &Machine> {
        self.machines.values()
    }

    /// Returns the number of operators that have a machine.
    pub(super) fn count_operators(&self) -> usize {
        self.operators
            .iter()
            .filter(|operator| !operator.machines.is_empty())
            .count()
    }

    /// Returns the machine's previous state.
    pub(super) fn insert_machine(&mut self, key: KeyIndex, machine: Machine) -> Option<Machine> {
        let index = machine.operator.0 as usize;
        if self.operators.len() <= index {
            self.operators.resize_with(index + 1, Operator::default);
        }
        self.operators[index].machines.insert(key);
        self.dirty_operators.insert(machine.operator);
        self.machines.insert(key, machine)
    }

    pub(super) fn remove_machine(&mut self, key: KeyIndex) -> Option<Machine> {
        let machine = self.machines.remove(&key)?;
        self.operators[machine.operator.0 as usize]
            .machines
            .remove(&key);
        self.dirty_operators.insert(machine.operator);
        Some(machine)
    }

    pub(super) fn start_move(&mut self, now: Millis, key: KeyIndex) {
        if let Some(machine) = self.machines.get_mut(&key) {
            machine.move_deadline.get_or_insert(now + MOVE_TIMEOUT_MS);
            self.dirty_operators.insert(machine.operator);
        }
    }

    /// Forgets the queues of `node` and starts moving its machines. Returns its operators.
    pub(super) fn reset_node(&mut self, now: Millis, node: NodeIndex) -> Vec<OperatorId> {
        let keys = self
            .machines
            .iter()
            .filter(|(_, machine)| machine.node == node);
        for key in keys.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.start_move(now, key);
        }
        let ids = (0..self.operators.len() as u32).map(OperatorId);
        ids.filter(|id| self.get_node(*id) == Some(node)).collect()
    }

    pub(super) fn list_expired_moves(&self, now: Millis) -> Vec<KeyIndex> {
        let is_expired = |machine: &Machine| {
            machine
                .move_deadline
                .is_some_and(|deadline| deadline <= now)
        };
        self.machines
            .iter()
            .filter(|(_, machine)| is_expired(machine))
            .map(|(key, _)| *key)
            .collect()
    }

    /// Recomputes the node and the offers of each operator whose machines changed.
    pub(super) fn refresh_operators(&mut self) -> FleetChanges {
        let mut changes = FleetChanges::default();
        while let Some(id) = self.dirty_operators.pop_first() {
            let operator = &mut self.operators[id.0 as usize];
            let machines = (operator.machines.iter().map(|key| &self.machines[key]))
                .filter(|machine| machine.move_deadline.is_none() && machine.offer.slot_count > 0);
            let mut slot_counts = BTreeMap::<NodeIndex, u32>::new();
            for machine in machines.clone() {
                *slot_counts.entry(machine.node).or_default() += machine.offer.slot_count;
            }
            let node = (slot_counts.into_iter())
                .max_by_key(|&(node, slot_count)| (slot_count, Some(node) == operator.node))
                .map(|(node, _)| node);
            let mut offers = Vec::new();
            for machine in machines.filter(|machine| Some(machine.node) == node) {
                let offer = Offer {
                    slot_count: 1,
                    ..machine.offer.clone()
                };
                if !offers.contains(&offer) {
                    offers.push(offer);
                }
            }
            changes.has_new_offers |= offers.iter().any(|offer| !operator.offers.contains(offer));
            let has_lost_offers = operator.offers.iter().any(|offer| !offers.contains(offer));
            if operator.node.is_some() && (node != operator.node || has_lost_offers) {
                changes.reset_operators.insert(id);
            }
            (operator.node, operator.offers) = (node, offers);
        }
        changes
    }

    pub(super) fn get_node(&self, operator: OperatorId) -> Option<NodeIndex> {
        self.operators.get(operator.0 as usize)?.node
    }

    pub(super) fn can_run(&self, operator: OperatorId, recipe: &Recipe) -> bool {
        let operator = self.operators.get(operator.0 as usize);
        operator.is_some_and(|operator| operator.offers.iter().any(|offer| offer.can_run(recipe)))
    }

    pub(super) fn send_order(&mut self, node: NodeIndex, order: Order) {
        if self.nodes.contains(&node) {
            self.orders.push((node, order));
        }
    }

    /// Sends the task once to each node that one of `tickets` is for.
    pub(super) fn send_tickets(&mut self, task: &Arc<Task>, mut tickets: Vec<(NodeIndex, Ticket)>) {
        tickets.sort_by_key(|(node, _)| *node);
        for group in tickets.chunk_by(|left, right| left.0 == right.0) {
            let tickets = group.iter().map(|(_, ticket)| *ticket).collect();
            self.send_order(
                group[0].0,
                Order::Enqueue {
                    task: task.clone(),
                    tickets,
                },
            );
        }
    }

    /// Stops the run of `action` on the machine.
    pub(super) fn cancel_run(&mut self, key: KeyIndex, action: ActionId) {
        if let Some(machine) = self.machines.get_mut(&key) {
            machine.actions.retain(|each| *each != action);
            let (node, operator) = (machine.node, machine.operator);
            self.send_order(node, Order::Cancel { action, operator });
        }
    }
}
