//! The protocol by which volunteers' caches reach the builders' list.
//!
//! A cache announces itself to every scheduler, so each has the whole list before it takes over any
//! builder. A poll's response has the list's version, and a builder fetches the list when that changes.
//!
//! A cache serves only the roster's operators. It announces a secret, from which a scheduler derives
//! the key that each operator's builders present.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{Charter, OperatorId, PublicKey, SecretKey, Signable, hash_in_domain};
use hearth_io::AddressScope;

/// `POST`, to a scheduler: `Signed<CacheAnnouncement>`, by a delegated builder key, to nothing.
pub const CACHE_ANNOUNCEMENT_PATH: &str = "/v1/caches/announcement";
/// `POST`, to a scheduler: `Signed<CacheListRequest>`, by a delegated builder key, to a [`CacheList`].
pub const CACHE_LIST_PATH: &str = "/v1/caches";
/// `POST`, to a scheduler: as [`CACHE_LIST_PATH`], to the `Vec<OperatorId>` of the suspended operators.
pub const SUSPENDED_OPERATORS_PATH: &str = "/v1/caches/suspended-operators";
/// `GET`, to a cache: the result of [`create_probe_body`].
pub const CACHE_PROBE_PATH: &str = "/v1/probe";

pub const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(5);
pub const MAX_CACHE_COUNT: usize = 4_096;
pub const MAX_CACHES_PER_OPERATOR: usize = 8;
pub const MAX_CACHE_LIST_BYTES: usize = 80 * MAX_CACHE_COUNT;
/// A list changes at most once in this time for each of its entries, which bounds each builder's
/// traffic for lists at about 250 bytes a second, and twice that for the longest list.
pub const LIST_INTERVAL_PER_CACHE: Duration = Duration::from_millis(250);
pub const EMPTY_LIST_VERSION: u64 = 0;
const PROBE_BYTES: usize = 1 << 20;

/// A cache's secret, or one operator's key for that cache.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccessKey(u128);

impl AccessKey {
    /// Returns the secret of the cache of `builder_key`. A restart does not change it.
    pub fn derive_secret(builder_key: &SecretKey) -> Self {
        Self::from_hash(hash_in_domain("cache-secret", builder_key.expose_seed()))
    }

    fn from_hash(hash: [u8; 32]) -> Self {
        Self(u128::from_le_bytes(hash.as_chunks().0[0]))
    }

    /// Returns the key of `operator` for the cache with this secret.
    pub fn derive_operator_key(self, operator: OperatorId) -> Self {
        Self::from_hash(hash_in_domain("cache-access", &(self, operator)))
    }

    /// Returns the value of the `Authorization` header with which `operator` presents this key.
    pub fn format_header(self, operator: OperatorId) -> String {
        format!("Bearer {}.{:x}", operator.0, self.0)
    }

    /// Returns the operator whose key for the cache with this secret is in `header`.
    pub fn authenticate_header(self, header: &str) -> Option<OperatorId> {
        let (operator, key) = header.strip_prefix("Bearer ")?.split_once('.')?;
        let operator = OperatorId(operator.parse().ok()?);
        let key = Self(u128::from_str_radix(key, 16).ok()?);
        (key == self.derive_operator_key(operator)).then_some(operator)
    }
}

/// It has no host: a scheduler takes that from the connection.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct CacheAnnouncement {
    /// Unix time in microseconds. It must increase, so that a copy cannot be sent from another host.
    pub sequence: u64,
    pub port: u16,
    pub secret: AccessKey,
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
    /// The cache's secret at a scheduler, and the reader's key in a [`CacheList`].
    pub access_key: AccessKey,
}

impl CacheEntry {
    /// Returns a scheduler's entry as the builders of `operator` receive it.
    #[must_use]
    pub fn derive_reader_entry(&self, operator: OperatorId) -> Self {
        Self {
            access_key: self.access_key.derive_operator_key(operator),
            ..*self
        }
    }

    pub fn get_address(&self) -> SocketAddr {
        (self.host, self.port).into()
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CacheList {
    /// A hash of the scheduler's entries, so schedulers with equal lists state equal versions.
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
