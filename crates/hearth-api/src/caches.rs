//! The protocol by which volunteers' caches reach the builders' list.
//!
//! A cache announces itself to every scheduler, so each has the whole list before it takes over any
//! builder. A poll's response has the list's version, and a builder fetches the list when that changes.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{Charter, OperatorId, PublicKey, Signable};
use hearth_io::AddressScope;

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

/// Returns the narrowest scope in which a cache is dialed. It is the mirrors', which no scheduler or
/// builder can influence.
pub async fn resolve_cache_scope(charter: &Charter) -> AddressScope {
    AddressScope::resolve_urls(&charter.services.mirror_urls).await
}
