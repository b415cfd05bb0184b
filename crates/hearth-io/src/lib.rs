//! Plumbing that every node and command shares: durable files, HTTP, TOML diagnostics and hints.

pub mod client;
pub mod fs;
pub mod hint;
pub mod key_file;
pub mod load;
pub mod server;
pub mod thread;
pub mod toml_file;
pub mod tree;
pub mod wire;

mod address_scope;
mod backoff;
mod download;
mod http_url;
mod location;
mod lru;
mod netrc;
mod pools;
mod proxy;
mod request;
mod resolver;
mod retry;
mod timeouts;
mod tls;

pub use address_scope::{AddressScope, MIN_PEER_PORT, resolve_url};
pub use backoff::Backoff;
pub use client::{ClientOptions, HttpClient, build_client};
pub use download::Download;
pub use hint::{WithHint, format_error, get_hint};
pub use http_url::{HttpUrl, UrlError, redact_credentials};
pub use key_file::{read_key_file, write_key_file};
pub use location::SourceLocation;
pub use lru::SizedLru;
pub use netrc::Netrc;
pub use prometheus_client::registry::Registry;
pub use proxy::ProxyRule;
pub use request::{Redirects, RequestBuilder, RequestUrl};
pub use retry::{NetworkTimeout, Retry, RetryPolicy, Retryable, parse_retry_after};
pub use server::{Listener, ServerLimits, create_monitoring_router};
pub use tls::TlsConfig;
pub use tokio_util::sync::CancellationToken;
pub use toml_file::{Diagnostic, TomlFile, load_toml};
pub use tree::remove_tree;
pub use wire::{Borsh, HttpError, RequestError};
