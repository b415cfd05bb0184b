//! The protocol by which volunteers' caches reach the builders' list.
//!
//! A cache announces itself to every scheduler, so each has the whole list before it takes over any
//! builder. A poll's response has the list's version, and a builder fetches the list when that changes.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{Charter, OperatorId, PublicKey, Signable};

/// `POST`, to a scheduler: `Signed<CacheAnnouncement>`, by a delegated builder key, to nothing.
pub const CACHE_ANNOUNCEMENT_PATH: &str = "/v1/caches/announcement";
/// `POST`, to a scheduler: `Signed<CacheListRequest>`, by a delegated builder key, to a [`CacheList`].
pub const CACHE_LIST_PATH: &str = "/v1/caches";
/// `GET`, to a cache: the result of [`create_probe_body`].
pub const CACHE_PROBE_PATH: &str = "/v1/probe";

pub const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(5);
pub const MAX_CACHE_COUNT: usize = 1_024;
pub const MAX_CACHES_PER_OPERATOR: usize = 8;
pub const MAX_CACHE_LIST_BYTES: usize = 64 * MAX_CACHE_COUNT;
/// A list changes at most once in this time for each of its entries, which bounds each builder's
/// traffic for lists at about 200 bytes a second.
pub const LIST_INTERVAL_PER_CACHE: Duration = Duration::from_millis(250);
pub const EMPTY_LIST_VERSION: u64 = 0;
/// Lower ports belong to other services.
pub const MIN_CACHE_PORT: u16 = 1_024;
const PROBE_BYTES: usize = 1 << 20;

/// It has no host: a scheduler takes that from the connection.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct CacheAnnouncement {
    /// Unix time in microseconds. It must increase, so that a copy cannot be sent from another host.
    pub sequence: u64,
    pub port: u16,
}

impl Signable for CacheAnnouncement {
    const DOMAIN: &'static str = "cache-announcement";
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct CacheListRequest;

impl Signable for CacheListRequest {
    const DOMAIN: &'static str = "cache-list-request";
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CacheEntry {
    pub key: PublicKey,
    pub operator: OperatorId,
    pub host: IpAddr,
    pub port: u16,
}

impl CacheEntry {
    pub fn get_address(&self) -> SocketAddr {
        (self.host, self.port).into()
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CacheList {
    /// A hash of `entries`, so schedulers with equal lists state equal versions.
    pub version: u64,
    /// The operator of the builder that asked.
    pub reader_operator: OperatorId,
    pub entries: Vec<CacheEntry>,
}

/// Returns what only the cache of `key` serves, so that no other service on its host is listed.
pub fn create_probe_body(key: &PublicKey) -> Vec<u8> {
    key.0.repeat(PROBE_BYTES / key.0.len())
}

/// From where an address can be reached, the narrowest first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum AddressScope {
    Loopback,
    Private,
    Public,
}

impl AddressScope {
    /// Returns `None` for a link-local, multicast, reserved or translated address.
    fn classify_host(host: IpAddr) -> Option<Self> {
        match host.to_canonical() {
            host if host.is_loopback() => Some(Self::Loopback),
            IpAddr::V4(host) => match host.octets() {
                [0 | 224.., ..] | [169, 254, ..] | [192, 0, 0, _] => None,
                // The shared range of RFC 6598, and the benchmarking range of RFC 2544.
                [100, 64..128, ..] | [198, 18..20, ..] => Some(Self::Private),
                _ if host.is_private() => Some(Self::Private),
                _ => Some(Self::Public),
            },
            IpAddr::V6(host) => match host.segments() {
                _ if host.is_unique_local() => Some(Self::Private),
                // Teredo and 6to4 addresses contain IPv4 ones.
                [0x2001, 0, ..] | [0x2002, ..] => None,
                [0x2000..0x4000, ..] => Some(Self::Public),
                _ => None,
            },
        }
    }

    /// Returns the widest scope of the charter's mirrors, which no scheduler can influence. A name
    /// that does not resolve counts as public.
    pub async fn resolve_network_scope(charter: &Charter) -> Self {
        let urls = charter.services.mirror_urls.iter();
        let resolve_scope = async |url: &String| {
            let url = reqwest::Url::parse(url).ok()?;
            let authority = format!("{}:{}", url.host_str()?, url.port_or_known_default()?);
            let addresses = tokio::net::lookup_host(authority).await.ok()?;
            (addresses.filter_map(|address| Self::classify_host(address.ip()))).max()
        };
        let scopes = futures::future::join_all(urls.map(resolve_scope)).await;
        let widest = (scopes
            .into_iter()
            .map(|scope| scope.unwrap_or(Self::Public)))
        .max();
        widest.unwrap_or(Self::Public)
    }

    /// Returns whether a node of a network of this scope may dial a cache at `address`.
    pub fn admits_address(self, address: SocketAddr) -> bool {
        address.port() >= MIN_CACHE_PORT && Self::classify_host(address.ip()) >= Some(self)
    }
}

#[cfg(test)]
mod tests {
    use super::AddressScope::{Loopback, Private, Public};

    #[test]
    fn a_network_admits_no_address_of_a_narrower_scope() {
        for (address, expected) in [
            ("203.0.113.7:7490", Some(Public)),
            ("[2001:db8::7]:7490", Some(Public)),
            ("203.0.113.7:443", None),
            ("192.168.1.1:7490", Some(Private)),
            ("100.64.0.1:7490", Some(Private)),
            ("[::ffff:10.0.0.1]:7490", Some(Private)),
            ("[fd00::1]:7490", Some(Private)),
            ("127.0.0.2:7490", Some(Loopback)),
            ("[::1]:7490", Some(Loopback)),
            ("169.254.0.1:7490", None),
            ("0.0.0.0:7490", None),
            ("224.0.0.1:7490", None),
            ("255.255.255.255:7490", None),
            ("[::]:7490", None),
            ("[fe80::1]:7490", None),
            ("[64:ff9b::a00:1]:7490", None),
            ("[2002:a00:1::]:7490", None),
        ] {
            let widest = [Public, Private, Loopback]
                .into_iter()
                .find(|scope| scope.admits_address(address.parse().unwrap()));
            assert_eq!(widest, expected, "{address}");
        }
    }
}
