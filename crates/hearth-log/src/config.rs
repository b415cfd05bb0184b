//! A replica's configuration file.

use std::net::SocketAddr;
use std::path::PathBuf;

use hearth_api::UrlOverrides;
use hearth_io::{HttpUrl, TlsConfig};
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
    /// The replica finds its id in the charter by this key.
    #[serde(deserialize_with = "hearth_io::deserialize_path")]
    pub key_file: PathBuf,
    #[serde(default, skip_serializing_if = "UrlOverrides::is_empty")]
    pub url_overrides: UrlOverrides,
    #[serde(default)]
    pub options: Options,
}

/// Settings that have a default. Most apply while this replica leads, so give every replica the same.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Options {
    /// Records of one operator, over all of its keys.
    pub record_quota: Quota,
    /// Bytes of one operator's delegations and subscriptions.
    pub operator_byte_quota: Quota,
    /// Actions in the `Schedule` entries of all schedulers. Each is one draw.
    pub schedule_quota: Quota,
    /// Bytes of one channel's objects and releases.
    pub channel_byte_quota: Quota,
    /// Outside cosigners that speak C2SP `tlog-witness`.
    pub cosigners: Vec<CosignerConfig>,
    /// How long a checkpoint waits for outside cosigners that answered their last request.
    pub cosigner_wait_ms: u64,
    /// A starting replica replays up to this many entries, and may copy a snapshot if it lacks more.
    pub min_snapshot_lag: u64,
    /// `s3://BUCKET/PREFIX` or a directory, to which this replica moves its oldest blobs.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub blob_store: Option<String>,
    /// The blobs that stay on the replica's disk if it has a `blob_store`.
    #[serde(deserialize_with = "hearth_io::deserialize_size")]
    pub max_local_blob_bytes: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            record_quota: Quota {
                per_second: 10_000,
                burst: 200_000,
            },
            operator_byte_quota: Quota {
                per_second: 1_000,
                burst: 16 << 20,
            },
            schedule_quota: Quota {
                per_second: 400,
                burst: 4_000_000,
            },
            channel_byte_quota: Quota {
                per_second: 1 << 20,
                burst: 2 << 30,
            },
            cosigners: Vec::new(),
            cosigner_wait_ms: 1_000,
            min_snapshot_lag: hearth_api::snapshot::DEFAULT_MIN_SNAPSHOT_LAG,
            blob_store: None,
            max_local_blob_bytes: 8 << 30,
        }
    }
}

/// A token bucket.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quota {
    pub per_second: u64,
    pub burst: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CosignerConfig {
    /// The prefix of `/add-checkpoint`.
    pub url: HttpUrl,
    /// The cosigner's verifier key, `name+id+base64`.
    pub key: String,
}
