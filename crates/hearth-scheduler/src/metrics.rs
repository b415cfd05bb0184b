//! A scheduler node's Prometheus metrics.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use hearth_api::status::NodeStatus;
use hearth_io::Registry;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;

#[derive(Debug, Default)]
pub(crate) struct Metrics {
    /// Whether the node has replayed the log and is a scheduler of the charter.
    pub is_ready: AtomicBool,
    /// Whether this node plans, and its online operators cannot complete some quorum.
    pub lacks_quorum: AtomicBool,
    pub busy_seconds: Counter<f64, AtomicU64>,
    pub polls: Counter,
    pub started_runs: Counter,
    pub scheduled_actions: Counter,
    pub takeovers: Counter,
    pub restored_outputs: Counter,
    machine_count: AtomicU64,
    gauges: [Gauge; GAUGES.len()],
}

type GaugeDefinition = (&'static str, &'static str, fn(&NodeStatus) -> u64);

const GAUGES: [GaugeDefinition; 9] = [
    ("log_size", "Log entries applied", |status| status.log_size),
    (
        "is_planner",
        "Whether this node is the active planner",
        |status| status.is_planner.into(),
    ),
    (
        "online_operators",
        "Operators with a polling machine",
        |status| status.online_operator_count,
    ),
    ("online_machines", "Polling machines", |status| {
        status.online_machine_count
    }),
    ("online_slots", "Slots of polling machines", |status| {
        status.online_slot_count
    }),
    (
        "open_actions",
        "Actions that need a draw or a run",
        |status| status.open_action_count,
    ),
    (
        "unrunnable_actions",
        "Actions that lack an input or a capable operator",
        |status| status.unrunnable_action_count,
    ),
    ("queued_runs", "Runs in the dispatchers' queues", |status| {
        status.queued_run_count
    }),
    ("running_runs", "Runs that hold a slot", |status| {
        status.running_run_count
    }),
];

impl Metrics {
    pub(crate) fn create_registry(&self) -> Registry {
        let mut registry = Registry::with_prefix("hearth_scheduler");
        registry.register(
            "busy_seconds",
            "Time that the driver thread worked",
            self.busy_seconds.clone(),
        );
        registry.register("polls", "Builder polls received", self.polls.clone());
        registry.register("started_runs", "Leases granted", self.started_runs.clone());
        registry.register(
            "scheduled_actions",
            "Actions sent to the log",
            self.scheduled_actions.clone(),
        );
        registry.register(
            "takeovers",
            "Times that this node became the planner",
            self.takeovers.clone(),
        );
        registry.register(
            "restored_outputs",
            "Rebuilds requested for lost outputs",
            self.restored_outputs.clone(),
        );
        for ((name, help, _), gauge) in GAUGES.iter().zip(&self.gauges) {
            registry.register(*name, *help, gauge.clone());
        }
        registry
    }

    pub(crate) fn get_machine_count(&self) -> u64 {
        self.machine_count.load(Relaxed)
    }

    pub(crate) fn set_gauges(&self, status: &NodeStatus) {
        self.machine_count
            .store(status.online_machine_count, Relaxed);
        for ((_, _, get_value), gauge) in GAUGES.iter().zip(&self.gauges) {
            gauge.set(get_value(status) as i64);
        }
    }
}
