//! Peer hints: a mirror's list of clients that offer to share. Both sides opt in.

use std::net::SocketAddr;
use std::time::Duration;

use hearth_io::wire::{check_status, encode, fetch_bytes, read_body};
use hearth_io::{AddressScope, HttpClient, RequestError, resolve_url};

use crate::{Source, SourceRole};

/// `POST` a `u16` port to announce a peer at the connection's own address, so that nobody can
/// direct clients at a third party. `GET` returns a `Vec<SocketAddr>`.
pub const PEERS_PATH: &str = "/v1/peers";
pub const MAX_HINT_COUNT: usize = 16;
/// How long an announcement lasts. Repeat it every third of this.
pub const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(180);
/// Hints are optional, so they must not hold up an install.
const HINT_TIMEOUT: Duration = Duration::from_millis(500);
const ANNOUNCE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RESPONSE_BYTES: usize = 1024;

/// Tells the mirror at `mirror_url` that this machine serves blobs over HTTP on `port`.
pub async fn announce_peer(
    http: &HttpClient,
    mirror_url: &str,
    port: u16,
) -> Result<(), RequestError> {
    let request = http
        .post([mirror_url, PEERS_PATH].concat())
        .body(encode(&port));
    fetch_bytes(request.timeout(ANNOUNCE_TIMEOUT), MAX_RESPONSE_BYTES)
        .await
        .map(drop)
}

/// Asks the mirror at `mirror_url` for peers. A mirror is not trusted, so it can name only
/// addresses that are no more private than its own.
pub async fn fetch_peer_hints(
    http: &HttpClient,
    mirror_url: &str,
) -> Result<Vec<Source>, RequestError> {
    let request = http
        .get([mirror_url, PEERS_PATH].concat())
        .timeout(HINT_TIMEOUT);
    let response = check_status(request.send().await?).await?;
    let mirror_scope = find_scope(&response).await.unwrap_or(AddressScope::Public);
    let body = read_body(response, MAX_RESPONSE_BYTES).await?;
    let addresses: Vec<SocketAddr> = borsh::from_slice(&body).map_err(RequestError::Malformed)?;
    Ok(addresses
        .into_iter()
        .filter(|address| mirror_scope.admits_address(*address))
        .take(MAX_HINT_COUNT)
        .map(|address| Source::new(&format!("http://{address}"), SourceRole::Nearby))
        .collect())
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
