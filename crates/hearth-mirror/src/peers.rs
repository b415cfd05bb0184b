//! The list of clients that have offered to share, from which a mirror gives hints.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{ConnectInfo, State};
use axum::http::StatusCode;
use axum::routing::get;
use hearth_io::{Borsh, HttpError, MIN_PEER_PORT};
use hearth_transfer::peers::{ANNOUNCEMENT_LIFETIME, MAX_HINT_COUNT, PEERS_PATH};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Each takes about 90 bytes.
const MAX_PEER_COUNT: usize = 2_000_000;
/// For one IPv4 /24 or IPv6 /48.
const MAX_PEERS_PER_NETWORK: usize = 256;
const EXPIRY_INTERVAL: Duration = Duration::from_secs(10);

/// The hash of a peer's network and the hash of its address. A network's peers are adjacent, and a
/// random key gives a random sample.
type PeerKey = (u64, u64);

struct PeerTable {
    hasher: RandomState,
    /// Each peer's address and expiry.
    peers: BTreeMap<PeerKey, (SocketAddr, Instant)>,
    expired_at: Instant,
}

impl PeerTable {
    fn new(now: Instant) -> Self {
        Self {
            hasher: RandomState::new(),
            peers: BTreeMap::new(),
            expired_at: now,
        }
    }

    fn hash_network(&self, address: IpAddr) -> u64 {
        match address.to_canonical() {
            IpAddr::V4(address) => self.hasher.hash_one(&address.octets()[..3]),
            IpAddr::V6(address) => self.hasher.hash_one(&address.octets()[..6]),
        }
    }

    fn remove_expired(&mut self, now: Instant) {
        if now >= self.expired_at + EXPIRY_INTERVAL {
            self.peers.retain(|_, (_, expiry)| now < *expiry);
            self.expired_at = now;
        }
    }

    /// Returns false if the table is full.
    fn add_peer(&mut self, address: SocketAddr, now: Instant) -> bool {
        self.remove_expired(now);
        let network = self.hash_network(address.ip());
        let key = (network, self.hasher.hash_one(address));
        let has_capacity = self.peers.contains_key(&key)
            || self.peers.len() < MAX_PEER_COUNT
                && self.peers.range((network, 0)..=(network, u64::MAX)).count()
                    < MAX_PEERS_PER_NETWORK;
        if has_capacity {
            self.peers
                .insert(key, (address, now + ANNOUNCEMENT_LIFETIME));
        }
        has_capacity
    }

    /// Picks peers in the client's own network first, and then in random networks.
    fn sample_peers(&mut self, client: IpAddr, now: Instant) -> Vec<SocketAddr> {
        self.remove_expired(now);
        let network = self.hash_network(client);
        let start = (network, rand::random());
        let nearby = self
            .peers
            .range(start..=(network, u64::MAX))
            .chain(self.peers.range((network, 0)..start));
        let distant = (0..MAX_HINT_COUNT).filter_map(|_| {
            let (&(network, _), _) = self
                .peers
                .range(rand::random::<PeerKey>()..)
                .chain(&self.peers)
                .next()?;
            let start = (network, rand::random());
            self.peers
                .range(start..=(network, u64::MAX))
                .chain(self.peers.range((network, 0)..))
                .next()
        });
        let mut sample = Vec::new();
        for (_, (address, _)) in nearby.take(MAX_HINT_COUNT).chain(distant) {
            if sample.len() < MAX_HINT_COUNT && !sample.contains(address) {
                sample.push(*address);
            }
        }
        sample
    }
}

pub(crate) fn create_router() -> Router {
    Router::new()
        .route(PEERS_PATH, get(list_peers).post(add_peer))
        .with_state(Arc::new(Mutex::new(PeerTable::new(Instant::now()))))
}

async fn list_peers(
    State(table): State<Arc<Mutex<PeerTable>>>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
) -> Borsh<Vec<SocketAddr>> {
    Borsh(table.lock().sample_peers(client.ip(), Instant::now()))
}

async fn add_peer(
    State(table): State<Arc<Mutex<PeerTable>>>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    Borsh(port): Borsh<u16>,
) -> Result<(), HttpError> {
    if port < MIN_PEER_PORT {
        return Err(HttpError::bad_request(format!(
            "port {port} is below {MIN_PEER_PORT}"
        )));
    }
    let address = SocketAddr::new(client.ip().to_canonical(), port);
    table
        .lock()
        .add_peer(address, Instant::now())
        .then_some(())
        .ok_or_else(|| HttpError::new(StatusCode::TOO_MANY_REQUESTS, "the peer list is full"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_address(network: u8, port: usize) -> SocketAddr {
        SocketAddr::from(([10, 0, network, 1], MIN_PEER_PORT + port as u16))
    }

    #[test]
    fn one_network_can_neither_fill_the_table_nor_displace_nearby_peers() {
        let now = Instant::now();
        let mut table = PeerTable::new(now);
        let added_count = (0..1000)
            .filter(|&port| table.add_peer(create_address(1, port), now))
            .count();
        assert_eq!(added_count, MAX_PEERS_PER_NETWORK);
        assert!(
            table.add_peer(create_address(1, 0), now),
            "a renewal needs no free slot"
        );
        assert!(table.add_peer(create_address(2, 0), now));
        assert_eq!(
            table.sample_peers([10, 0, 2, 9].into(), now)[0],
            create_address(2, 0)
        );
        assert_eq!(
            table.sample_peers([10, 0, 1, 9].into(), now).len(),
            MAX_HINT_COUNT
        );
        assert_eq!(
            table.sample_peers([10, 0, 2, 9].into(), now + ANNOUNCEMENT_LIFETIME),
            []
        );
    }
}
