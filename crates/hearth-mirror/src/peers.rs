//! The list of clients that have offered to share, from which a mirror gives hints.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{ConnectInfo, State};
use axum::http::{StatusCode, Uri};
use axum::routing::get;
use hearth_io::{AddressScope, Borsh, HttpError, MIN_PEER_PORT};
use hearth_transfer::peers::{ANNOUNCEMENT_LIFETIME, LAN_PARAMETER, MAX_HINT_COUNT, PEERS_PATH};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// Each takes about 90 bytes.
const MAX_PEER_COUNT: usize = 2_000_000;
/// The bytes of an IPv4 and of an IPv6 address that the hosts of one network share: /24 and /48.
const NETWORK_PREFIX: (usize, usize) = (3, 6);
/// Those that the hosts behind one router share: /32 and /64.
const ROUTER_PREFIX: (usize, usize) = (4, 8);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds the sockets that announcements can take from the mirror.
const MAX_PROBE_COUNT: usize = 256;
const MAX_PEERS_PER_NETWORK: usize = 256;
const EXPIRY_INTERVAL: Duration = Duration::from_secs(10);

/// The hash of a peer's network and the hash of its address. A network's peers are adjacent, and a
/// random key gives a random sample.
type PeerKey = (u64, u64);

struct PeerTable {
    hasher: RandomState,
    prefix_sizes: (usize, usize),
    /// Each peer's address and expiry.
    peers: BTreeMap<PeerKey, (SocketAddr, Instant)>,
    expired_at: Instant,
}

impl PeerTable {
    fn new(now: Instant, prefix_sizes: (usize, usize)) -> Self {
        Self {
            prefix_sizes,
            hasher: RandomState::new(),
            peers: BTreeMap::new(),
            expired_at: now,
        }
    }

    fn hash_network(&self, address: IpAddr) -> u64 {
        let (ipv4_size, ipv6_size) = self.prefix_sizes;
        match address.to_canonical() {
            IpAddr::V4(address) => self.hasher.hash_one(&address.octets()[..ipv4_size]),
            IpAddr::V6(address) => self.hasher.hash_one(&address.octets()[..ipv6_size]),
        }
    }

    fn remove_expired(&mut self, now: Instant) {
        if now >= self.expired_at + EXPIRY_INTERVAL {
            self.peers.retain(|_, (_, expiry)| now < *expiry);
            self.expired_at = now;
        }
    }

    fn has_peer(&self, address: SocketAddr) -> bool {
        let key = (
            self.hash_network(address.ip()),
            self.hasher.hash_one(address),
        );
        self.peers.contains_key(&key)
    }

    /// Lists `address` in the network of `host`. Returns false if the table is full.
    fn add_peer(&mut self, host: IpAddr, address: SocketAddr, now: Instant) -> bool {
        self.remove_expired(now);
        let network = self.hash_network(host);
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

    /// Picks peers in the client's own network.
    fn sample_nearby_peers(&mut self, client: IpAddr, now: Instant) -> Vec<SocketAddr> {
        self.remove_expired(now);
        let network = self.hash_network(client);
        let start = (network, rand::random());
        let nearby = self
            .peers
            .range(start..=(network, u64::MAX))
            .chain(self.peers.range((network, 0)..start));
        nearby
            .take(MAX_HINT_COUNT)
            .map(|(_, (address, _))| *address)
            .collect()
    }

    /// Picks peers in random networks.
    fn sample_distant_peers(&self) -> Vec<SocketAddr> {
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
        distant.map(|(_, (address, _))| *address).collect()
    }
}

/// A peer is listed for everyone only if this mirror can connect to it.
struct PeerTables {
    public: PeerTable,
    /// Private addresses, for the clients behind the same router.
    lan: PeerTable,
    /// Peers behind a firewall and no NAT, for the clients in the same network.
    firewalled: PeerTable,
}

impl PeerTables {
    fn new(now: Instant) -> Self {
        Self {
            public: PeerTable::new(now, NETWORK_PREFIX),
            lan: PeerTable::new(now, ROUTER_PREFIX),
            firewalled: PeerTable::new(now, NETWORK_PREFIX),
        }
    }

    /// `address` has the host of the announcement's connection. Returns false if a table is full.
    fn add_peer(
        &mut self,
        address: SocketAddr,
        lan_host: Option<IpAddr>,
        is_reachable: bool,
        now: Instant,
    ) -> bool {
        let host = address.ip();
        let lan_address = lan_host
            .filter(|lan_host| *lan_host != host)
            .map(|lan_host| SocketAddr::new(lan_host, address.port()));
        let is_added = match lan_address {
            Some(lan_address) => self.lan.add_peer(host, lan_address, now),
            None => is_reachable || self.firewalled.add_peer(host, address, now),
        };
        is_added && (!is_reachable || self.public.add_peer(host, address, now))
    }

    fn sample_peers(&mut self, client: IpAddr, now: Instant) -> Vec<SocketAddr> {
        let mut sample = self.lan.sample_nearby_peers(client, now);
        sample.extend(self.firewalled.sample_nearby_peers(client, now));
        sample.truncate(MAX_HINT_COUNT / 2);
        let public_peers = self.public.sample_nearby_peers(client, now);
        for address in public_peers
            .into_iter()
            .chain(self.public.sample_distant_peers())
        {
            if sample.len() < MAX_HINT_COUNT && !sample.contains(&address) {
                sample.push(address);
            }
        }
        sample
    }
}

pub(crate) fn create_router() -> Router {
    Router::new()
        .route(PEERS_PATH, get(list_peers).post(add_peer))
        .with_state(Arc::new(Mutex::new(PeerTables::new(Instant::now()))))
}

async fn list_peers(
    State(tables): State<Arc<Mutex<PeerTables>>>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
) -> Borsh<Vec<SocketAddr>> {
    Borsh(tables.lock().sample_peers(client.ip(), Instant::now()))
}

fn parse_lan_host(text: &str) -> Result<IpAddr, HttpError> {
    text.parse()
        .ok()
        .filter(|host| AddressScope::classify_host(*host) == Some(AddressScope::Private))
        .ok_or_else(|| HttpError::bad_request("the parameter `lan` is not a private address"))
}

/// Connects only to the announcer's own host, and sends nothing.
async fn is_reachable(address: SocketAddr) -> bool {
    static PERMITS: Semaphore = Semaphore::const_new(MAX_PROBE_COUNT);
    let probe = async {
        let _permit = PERMITS.acquire().await;
        TcpStream::connect(address).await
    };
    matches!(tokio::time::timeout(PROBE_TIMEOUT, probe).await, Ok(Ok(_)))
}

async fn add_peer(
    State(tables): State<Arc<Mutex<PeerTables>>>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    uri: Uri,
    Borsh(port): Borsh<u16>,
) -> Result<(), HttpError> {
    if port < MIN_PEER_PORT {
        return Err(HttpError::bad_request(format!(
            "port {port} is below {MIN_PEER_PORT}"
        )));
    }
    let lan_text = uri
        .query()
        .and_then(|query| query.strip_prefix(LAN_PARAMETER));
    let lan_host = lan_text.map(parse_lan_host).transpose()?;
    let address = SocketAddr::new(client.ip().to_canonical(), port);
    let is_listed = tables.lock().public.has_peer(address);
    let is_reachable = is_listed || is_reachable(address).await;
    tables
        .lock()
        .add_peer(address, lan_host, is_reachable, Instant::now())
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
    fn unreachable_peer_is_named_only_to_its_own_router_or_network() {
        let now = Instant::now();
        let mut tables = PeerTables::new(now);
        let lan_address = SocketAddr::from(([192, 168, 1, 2], MIN_PEER_PORT));
        assert!(tables.add_peer(create_address(1, 0), Some(lan_address.ip()), false, now));
        assert!(tables.add_peer(create_address(2, 0), None, false, now));
        for (client, expected) in [
            ([10, 0, 1, 1], Some(lan_address)),
            ([10, 0, 1, 2], None),
            ([10, 0, 2, 2], Some(create_address(2, 0))),
            ([10, 0, 3, 1], None),
        ] {
            assert_eq!(tables.sample_peers(client.into(), now), expected.as_slice());
        }
    }

    #[test]
    fn one_network_can_neither_fill_the_table_nor_displace_nearby_peers() {
        let now = Instant::now();
        let mut table = PeerTables::new(now);
        let added_count = (0..1000)
            .filter(|&port| table.add_peer(create_address(1, port), None, true, now))
            .count();
        assert_eq!(added_count, MAX_PEERS_PER_NETWORK);
        assert!(
            table.add_peer(create_address(1, 0), None, true, now),
            "a renewal needs no free slot"
        );
        assert!(table.add_peer(create_address(2, 0), None, true, now));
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
