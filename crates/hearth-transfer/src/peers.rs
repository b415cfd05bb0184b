//! Peer hints: a mirror's list of clients that offer to share. Both sides opt in.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use hearth_io::RequestError;
use hearth_io::wire::{check_status, encode, fetch_bytes, read_body};

use crate::{Source, SourceRole};

/// `POST` a `u16` port to announce a peer at the connection's own address, so that nobody can
/// direct clients at a third party. `GET` returns a `Vec<SocketAddr>`.
pub const PEERS_PATH: &str = "/v1/peers";
pub const MAX_HINT_COUNT: usize = 16;
/// How long an announcement lasts. Repeat it every third of this.
pub const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(180);
/// Lower ports belong to system services.
pub const MIN_PEER_PORT: u16 = 1024;
/// Hints are optional, so they must not hold up an install.
const HINT_TIMEOUT: Duration = Duration::from_millis(500);
const ANNOUNCE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RESPONSE_BYTES: usize = 1024;

/// Tells the mirror at `mirror_url` that this machine serves blobs over HTTP on `port`.
pub async fn announce_peer(
    http: &reqwest::Client,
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
    http: &reqwest::Client,
    mirror_url: &str,
) -> Result<Vec<Source>, RequestError> {
    let request = http
        .get([mirror_url, PEERS_PATH].concat())
        .timeout(HINT_TIMEOUT);
    let response = check_status(request.send().await?).await?;
    let mirror_scope = find_scope(&response).await.unwrap_or(Scope::Public);
    let body = read_body(response, MAX_RESPONSE_BYTES).await?;
    let addresses: Vec<SocketAddr> = borsh::from_slice(&body).map_err(RequestError::Malformed)?;
    Ok((addresses.into_iter())
        .filter(|address| is_allowed(*address, mirror_scope))
        .take(MAX_HINT_COUNT)
        .map(|address| Source::new(&format!("http://{address}"), SourceRole::Nearby))
        .collect())
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    Loopback,
    Private,
    Public,
}

/// Returns whether an untrusted machine on the local network may name `address` as a peer.
pub fn is_lan_peer_address(address: SocketAddr) -> bool {
    is_allowed(address, Scope::Private)
}

/// Returns the scope of the server's address, unless the connection went to a proxy instead.
async fn find_scope(response: &reqwest::Response) -> Option<Scope> {
    let (url, address) = (response.url(), response.remote_addr()?);
    let authority = format!("{}:{}", url.host_str()?, url.port_or_known_default()?);
    let lookup = tokio::time::timeout(HINT_TIMEOUT, tokio::net::lookup_host(authority));
    let is_direct = lookup.await.ok()?.ok()?.any(|resolved| resolved == address);
    classify_address(address.ip()).filter(|_| is_direct)
}

fn is_allowed(address: SocketAddr, mirror_scope: Scope) -> bool {
    address.port() >= MIN_PEER_PORT
        && classify_address(address.ip()).is_some_and(|scope| scope >= mirror_scope)
}

/// Returns `None` for an address that is never a peer, such as a link-local one.
fn classify_address(address: IpAddr) -> Option<Scope> {
    match address.to_canonical() {
        address if address.is_loopback() => Some(Scope::Loopback),
        IpAddr::V4(address) => match address.octets() {
            [0 | 224.., ..] | [169, 254, ..] => None,
            [100, 64..=127, ..] => Some(Scope::Private),
            _ if address.is_private() => Some(Scope::Private),
            _ => Some(Scope::Public),
        },
        IpAddr::V6(address) if address.is_unique_local() => Some(Scope::Private),
        IpAddr::V6(address) => (address.segments()[0] >> 13 == 1).then_some(Scope::Public),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hints_are_no_more_private_than_the_mirror() {
        for (address, expected) in [
            ("203.0.113.5:4000", [true, true, true]),
            ("[2001:db8::1]:4000", [true, true, true]),
            ("192.168.1.5:4000", [true, true, false]),
            ("[::ffff:10.0.0.1]:4000", [true, true, false]),
            ("127.0.0.1:4000", [true, false, false]),
            ("203.0.113.5:80", [false; 3]),
            ("169.254.0.1:4000", [false; 3]),
            ("0.0.0.0:4000", [false; 3]),
            ("[fe80::1]:4000", [false; 3]),
        ] {
            let scopes = [Scope::Loopback, Scope::Private, Scope::Public];
            let actual = scopes.map(|scope| is_allowed(address.parse().unwrap(), scope));
            assert_eq!(actual, expected, "{address}");
        }
    }
}
