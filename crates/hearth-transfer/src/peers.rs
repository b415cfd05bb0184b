//! Peer hints: a mirror's list of clients that offer to share. Both sides opt in.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use hearth_io::wire::{check_status, encode, fetch_bytes, read_body};
use hearth_io::{AddressScope, HttpClient, RequestError, resolve_url};

use crate::{Source, SourceRole};

/// `POST` a `u16` port to announce a peer at the connection's own address, so that nobody can
/// direct clients at a third party. `GET` returns a `Vec<SocketAddr>`.
pub const PEERS_PATH: &str = "/v1/peers";
/// The query of an announcement is this and the peer's private address. Earlier mirrors ignore it.
pub const LAN_PARAMETER: &str = "lan=";
pub const MAX_HINT_COUNT: usize = 16;
/// How long an announcement lasts. Repeat it every third of this.
pub const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(180);
/// Hints are optional, so they must not hold up an install.
pub const HINT_TIMEOUT: Duration = Duration::from_millis(500);
const ANNOUNCE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RESPONSE_BYTES: usize = 1024;

/// What one mirror has named.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Hints {
    /// No more private than the mirror's own address.
    pub addresses: Vec<SocketAddr>,
    /// Said to be behind the client's router. No request may go to one before it has shown to be a peer.
    pub lan_addresses: Vec<SocketAddr>,
}

pub fn create_peer_source(address: SocketAddr) -> Source {
    Source::new(&format!("http://{address}"), SourceRole::Nearby)
}

/// Tells the mirror at `mirror_url` that this machine serves blobs over HTTP on `port`.
pub async fn announce_peer(
    http: &HttpClient,
    mirror_url: &str,
    port: u16,
) -> Result<(), RequestError> {
    send_announcement(http, [mirror_url, PEERS_PATH].concat(), port).await
}

/// As [`announce_peer`], with the private address at which the local network reaches `listener`.
pub async fn announce_listener(
    http: &HttpClient,
    mirror_url: &str,
    listener: SocketAddr,
) -> Result<(), RequestError> {
    let query = find_lan_host(listener, mirror_url)
        .await
        .map_or_else(String::new, |host| format!("?{LAN_PARAMETER}{host}"));
    send_announcement(
        http,
        [mirror_url, PEERS_PATH, &query].concat(),
        listener.port(),
    )
    .await
}

async fn send_announcement(http: &HttpClient, url: String, port: u16) -> Result<(), RequestError> {
    let request = http.post(url).body(encode(&port));
    fetch_bytes(request.timeout(ANNOUNCE_TIMEOUT), MAX_RESPONSE_BYTES)
        .await
        .map(drop)
}

/// Returns the source address of the route from `listener` to the mirror, if it is a private one.
async fn find_lan_host(listener: SocketAddr, mirror_url: &str) -> Option<IpAddr> {
    let find_source = |destination| {
        // Connecting a UDP socket selects a route, and sends nothing.
        let socket = UdpSocket::bind((listener.ip(), 0)).ok()?;
        socket.connect(destination).ok()?;
        let host = socket.local_addr().ok()?.ip().to_canonical();
        (AddressScope::classify_host(host) == Some(AddressScope::Private)).then_some(host)
    };
    let destinations = resolve_url(&mirror_url.parse().ok()?).await;
    destinations.into_iter().find_map(find_source)
}

/// Asks the mirror at `mirror_url` for peers.
pub async fn fetch_hints(
    http: &HttpClient,
    mirror_url: &str,
    timeout: Duration,
) -> Result<Hints, RequestError> {
    let request = http.get([mirror_url, PEERS_PATH].concat()).timeout(timeout);
    let response = check_status(request.send().await?).await?;
    let mirror_scope = find_scope(&response).await.unwrap_or(AddressScope::Public);
    let body = read_body(response, MAX_RESPONSE_BYTES).await?;
    let addresses: Vec<SocketAddr> = borsh::from_slice(&body).map_err(RequestError::Malformed)?;
    let mut hints = Hints::default();
    for address in addresses.into_iter().take(MAX_HINT_COUNT) {
        if mirror_scope.admits_address(address) {
            hints.addresses.push(address);
        } else if is_lan_peer_address(address) {
            hints.lan_addresses.push(address);
        }
    }
    Ok(hints)
}

/// Returns the peers of [`Hints::addresses`].
pub async fn fetch_peer_hints(
    http: &HttpClient,
    mirror_url: &str,
) -> Result<Vec<Source>, RequestError> {
    let addresses = fetch_hints(http, mirror_url, HINT_TIMEOUT).await?.addresses;
    Ok(addresses.into_iter().map(create_peer_source).collect())
}

/// Returns whether an untrusted machine on the local network may name `address` as a peer.
pub fn is_lan_peer_address(address: SocketAddr) -> bool {
    AddressScope::Private.admits_address(address)
}

/// Returns the scope of the server's address, unless the connection went to a proxy instead.
async fn find_scope(response: &reqwest::Response) -> Option<AddressScope> {
    let address = response.remote_addr()?;
    let lookup = tokio::time::timeout(HINT_TIMEOUT, resolve_url(response.url()));
    let is_direct = lookup.await.ok()?.contains(&address);
    AddressScope::classify_host(address.ip()).filter(|_| is_direct)
}
