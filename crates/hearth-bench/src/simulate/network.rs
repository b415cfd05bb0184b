//! The model of the links between nodes: latency, jitter and cuts.

use std::collections::HashMap;

use hearth_core::KeyIndex;
use hearth_planner::Millis;
use hearth_planner::protocol::NodeIndex;
use rand::RngExt;

use super::world::{Event, World};

/// The end of a fault that never heals.
pub(super) const NEVER: Millis = 1 << 48;

/// The replicas act as one endpoint, and so do the mirrors.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Endpoint {
    Scheduler(NodeIndex),
    Machine(KeyIndex),
    Log,
    Mirrors,
}

#[derive(Debug, Default)]
pub(super) struct Network {
    /// Each message takes up to this much longer, so that others overtake it.
    pub jitter_ms: Millis,
    /// Before this time, half of the orders and reports are lost.
    pub lossy_until: Millis,
    /// When each cut ends, by sender and receiver. `None` stands for every endpoint.
    cuts: HashMap<(Option<Endpoint>, Option<Endpoint>), Millis>,
    /// When each cut of connections ends, by client and server. The server's own connections to the client work.
    connection_cuts: HashMap<(Option<Endpoint>, Endpoint), Millis>,
    healed_at: Millis,
}

impl Network {
    pub(super) fn cut_link(&mut self, from: Option<Endpoint>, to: Option<Endpoint>, until: Millis) {
        let end = self.cuts.entry((from, to)).or_default();
        *end = until.max(*end);
        self.healed_at = until.max(self.healed_at);
    }

    pub(super) fn cut_connections(
        &mut self,
        client: Option<Endpoint>,
        server: Endpoint,
        until: Millis,
    ) {
        let end = self.connection_cuts.entry((client, server)).or_default();
        *end = until.max(*end);
    }

    pub(super) fn isolate_endpoint(&mut self, endpoint: Endpoint, until: Millis) {
        self.cut_link(Some(endpoint), None, until);
        self.cut_link(None, Some(endpoint), until);
    }
}

impl World<'_> {
    /// Returns the time until `from` can send to `to` again.
    pub(super) fn get_outage_ms(&self, from: Endpoint, to: Endpoint) -> Millis {
        if self.now >= self.network.healed_at || from == to {
            return 0;
        }
        let from = Some(from);
        let to = Some(to);
        let ends = [(from, to), (from, None), (None, to)].map(|link| self.network.cuts.get(&link));
        ends.into_iter()
            .flatten()
            .max()
            .map_or(0, |end| end.saturating_sub(self.now))
    }

    /// Returns the time until the connections of `client` to `server` are no longer cut.
    pub(super) fn get_connection_outage_ms(&self, client: Endpoint, server: Endpoint) -> Millis {
        let ends =
            [Some(client), None].map(|each| self.network.connection_cuts.get(&(each, server)));
        let end = ends
            .into_iter()
            .flatten()
            .max()
            .filter(|_| client != server);
        end.map_or(0, |end| end.saturating_sub(self.now))
    }

    /// Returns the time until a request and its response can both pass.
    pub(super) fn get_round_trip_outage_ms(&self, from: Endpoint, to: Endpoint) -> Millis {
        self.get_outage_ms(from, to)
            .max(self.get_outage_ms(to, from))
            .max(self.get_connection_outage_ms(from, to))
    }

    pub(super) fn sample_latency_ms(&mut self) -> Millis {
        match self.network.jitter_ms {
            0 => self.options.network_latency_ms,
            jitter_ms => self.options.network_latency_ms + self.rng.random_range(0..=jitter_ms),
        }
    }

    /// Delivers `event` once the link works, as a retransmission or a retry would.
    pub(super) fn send_message(&mut self, from: Endpoint, to: Endpoint, event: Event) {
        let delay_ms = if from == to {
            0
        } else {
            self.get_outage_ms(from, to) + self.sample_latency_ms()
        };
        self.push_event(delay_ms, event);
    }
}
