//! The one constructor of HTTP clients.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use reqwest::{NoProxy, Proxy};

/// Environment variable that names a PEM file of extra CA certificates.
const CA_FILE_VARIABLE: &str = "HEARTH_CA_FILE";
/// Below the listener's idle timeout, so that a pooled connection is not closed while in use.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(20);
const LOOPBACK_HOSTS: &str = "localhost,127.0.0.0/8,::1";

#[derive(Debug, Clone)]
pub struct ClientOptions {
    /// CA certificates trusted besides the system's. Defaults to `$HEARTH_CA_FILE`.
    pub ca_file: Option<PathBuf>,
    pub connect_timeout: Duration,
    /// Longest silence in a response; above the longest long poll. Set a total timeout per request.
    /// It also runs while the request body is sent, so large bodies are sent in chunks.
    pub read_timeout: Duration,
    /// Zero by default: an untrusted node must not steer requests to other hosts.
    pub max_redirects: usize,
    /// How long an unused connection is kept, and how many for each server.
    pub idle_timeout: Duration,
    pub max_idle_connections: usize,
    /// Takes precedence over the environment's proxies.
    pub proxy: Option<Proxy>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            ca_file: std::env::var_os(CA_FILE_VARIABLE)
                .filter(|path| !path.is_empty())
                .map(PathBuf::from),
            connect_timeout: Duration::from_secs(5),
            read_timeout: Duration::from_secs(90),
            max_redirects: 0,
            idle_timeout: POOL_IDLE_TIMEOUT,
            max_idle_connections: usize::MAX,
            proxy: None,
        }
    }
}

fn read_variable(name: &str) -> Option<String> {
    [name.to_owned(), name.to_uppercase()]
        .iter()
        .find_map(|name| std::env::var(name).ok().filter(|value| !value.is_empty()))
}

/// Builds an HTTP/1.1 client with its own connection pool. It honors `http_proxy`, `https_proxy`,
/// `all_proxy` and `no_proxy`, with HTTP or SOCKS proxies, and never proxies loopback.
pub fn build_client(options: &ClientOptions) -> anyhow::Result<reqwest::Client> {
    let redirect_policy = match options.max_redirects {
        0 => reqwest::redirect::Policy::none(),
        count => reqwest::redirect::Policy::limited(count),
    };
    let mut builder = reqwest::Client::builder()
        .tls_backend_preconfigured(crate::tls::create_client_config(
            options.ca_file.as_deref(),
        )?)
        .user_agent(concat!("hearth/", env!("CARGO_PKG_VERSION")))
        .dns_resolver(std::sync::Arc::new(crate::resolver::SharedResolver))
        .connect_timeout(options.connect_timeout)
        .read_timeout(options.read_timeout)
        .pool_idle_timeout(options.idle_timeout)
        .pool_max_idle_per_host(options.max_idle_connections)
        .tcp_nodelay(true)
        .redirect(redirect_policy)
        .no_proxy();
    if let Some(proxy) = &options.proxy {
        builder = builder.proxy(proxy.clone());
    }
    let exclusions = format!(
        "{LOOPBACK_HOSTS},{}",
        read_variable("no_proxy").unwrap_or_default()
    );
    type ProxyConstructor = fn(String) -> reqwest::Result<Proxy>;
    let variables: [(&str, ProxyConstructor); 3] = [
        ("http_proxy", Proxy::http),
        ("https_proxy", Proxy::https),
        ("all_proxy", Proxy::all),
    ];
    for (name, create_proxy) in variables {
        if let Some(url) = read_variable(name) {
            // GNOME exports this scheme, for which GLib tries SOCKS5 first.
            let url = url
                .strip_prefix("socks://")
                .map_or(url.clone(), |rest| format!("socks5h://{rest}"));
            let proxy = create_proxy(url).with_context(|| format!("${name} is not a valid URL"))?;
            builder = builder.proxy(proxy.no_proxy(NoProxy::from_string(&exclusions)));
        }
    }
    builder.build().context("cannot create the HTTP client")
}
