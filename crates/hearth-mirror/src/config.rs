//! A mirror's configuration file.

use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::PathBuf;

use hearth_api::UrlOverrides;
use hearth_io::TlsConfig;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub listen: SocketAddr,
    pub tls: Option<TlsConfig>,
    #[serde(deserialize_with = "hearth_io::deserialize_path")]
    pub data_directory: PathBuf,
    #[serde(deserialize_with = "hearth_io::deserialize_path")]
    pub trust_file: PathBuf,
    /// This mirror's URL in the charter, which decides its share of the blobs. A mirror that the
    /// charter does not list copies all of them.
    pub url: Option<String>,
    #[serde(default, skip_serializing_if = "UrlOverrides::is_empty")]
    pub url_overrides: UrlOverrides,
    /// The disk space for uploads that the log has not bound, shared fairly between operators.
    /// The default is a quarter of the most space that has been free since the start.
    #[serde(default, deserialize_with = "hearth_io::deserialize_size")]
    pub max_unbound_bytes: Option<u64>,
    /// The disk space for sources and accepted outputs. Beyond it, recomputable outputs of old
    /// releases are evicted. The default is half of the file system.
    #[serde(default, deserialize_with = "hearth_io::deserialize_retained_size")]
    pub max_bound_bytes: Option<u64>,
    /// The disk space for outputs on which operators disagree. The default is an eighth of the
    /// file system.
    #[serde(default, deserialize_with = "hearth_io::deserialize_size")]
    pub max_variant_bytes: Option<u64>,
    /// The disk space that blobs leave free for the evidence and the tables. The default is 256 MiB, or
    /// a sixteenth of the file system if that is less.
    #[serde(default, deserialize_with = "hearth_io::deserialize_size")]
    pub min_free_bytes: Option<u64>,
    /// The memory for recently served blobs.
    #[serde(
        default = "get_default_memory_cache_bytes",
        deserialize_with = "hearth_io::deserialize_size"
    )]
    pub memory_cache_bytes: u64,
    /// The rate at which stored blobs are hashed again in the background, in NAR bytes. By default it
    /// grows with the store.
    #[serde(default, deserialize_with = "hearth_io::deserialize_size")]
    pub scrub_bytes_per_second: Option<NonZeroU64>,
    /// A mirror replays up to this many entries, and may copy a snapshot if it lacks more. The default
    /// is 200,000.
    pub min_snapshot_lag: Option<u64>,
}

impl Config {
    /// Returns the configuration with every optional field at its default.
    pub fn new(listen: SocketAddr, data_directory: PathBuf, trust_file: PathBuf) -> Self {
        Self {
            listen,
            tls: None,
            data_directory,
            trust_file,
            url: None,
            url_overrides: UrlOverrides::default(),
            max_unbound_bytes: None,
            max_bound_bytes: None,
            max_variant_bytes: None,
            min_free_bytes: None,
            memory_cache_bytes: get_default_memory_cache_bytes(),
            scrub_bytes_per_second: None,
            min_snapshot_lag: None,
        }
    }
}

pub(crate) fn get_default_memory_cache_bytes() -> u64 {
    1 << 30
}
