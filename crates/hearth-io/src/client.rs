//! The HTTP/1.1 client of every role.

use std::collections::HashSet;
use std::fmt;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use reqwest::{Method, Request, Response, header};
use tokio::time::Instant;
use url::{Origin, Url};

use crate::pools::Pools;
use crate::proxy::Proxies;
use crate::receive_buffer::limit_receive_buffer;
use crate::request::RequestUrl;
use crate::{HttpUrl, Netrc, NetworkTimeout, ProxyRule, Rate, RequestBuilder, TrafficShaper};

/// Environment variable that names a PEM file of extra CA certificates.
const CA_FILE_VARIABLE: &str = "HEARTH_CA_FILE";
/// Environment variable that takes precedence over [`ClientOptions::network_timeout`].
const NETWORK_TIMEOUT_VARIABLE: &str = "HEARTH_NETWORK_TIMEOUT";
/// Below the listener's idle timeout, so that a pooled connection is not closed while in use.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// A request without a timeout of its own has timed out if its caller drops it after this long.
const MIN_CALLER_TIMEOUT: Duration = Duration::from_millis(900);

#[derive(Debug, Clone)]
pub struct ClientOptions {
    /// CA certificates trusted besides the system's. Defaults to `$HEARTH_CA_FILE`.
    pub ca_files: Vec<PathBuf>,
    /// Further ones, each trusted only for the host that precedes it.
    pub host_ca_files: Vec<(String, PathBuf)>,
    /// For requests without credentials of their own. Defaults to [`Netrc::read_default`].
    pub netrc: Netrc,
    /// The first rule that matches a request takes precedence over the environment's proxies.
    pub proxy_rules: Vec<ProxyRule>,
    /// The source address of every connection.
    pub local_address: Option<IpAddr>,
    pub connect_timeout: Duration,
    /// Longest silence in a response; above the longest long poll. Set a total timeout per request.
    /// It also runs while the request body is sent, so large bodies are sent in chunks.
    pub read_timeout: Duration,
    /// See [`HttpClient::get_network_timeout`].
    pub network_timeout: Option<NetworkTimeout>,
    /// How long an unused connection is kept, and how many for each server.
    pub idle_timeout: Duration,
    pub max_idle_connections: usize,
    /// Counts and paces every request and response.
    pub traffic_shaper: Option<TrafficShaper>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            ca_files: std::env::var_os(CA_FILE_VARIABLE)
                .into_iter()
                .filter(|path| !path.is_empty())
                .map(PathBuf::from)
                .collect(),
            host_ca_files: Vec::new(),
            netrc: Netrc::read_default(),
            proxy_rules: Vec::new(),
            local_address: None,
            connect_timeout: Duration::from_secs(5),
            read_timeout: Duration::from_secs(90),
            network_timeout: None,
            idle_timeout: POOL_IDLE_TIMEOUT,
            max_idle_connections: usize::MAX,
            traffic_shaper: None,
        }
    }
}

impl ClientOptions {
    fn get_max_download_rate(&self) -> Option<Rate> {
        self.traffic_shaper.as_ref()?.get_max_download_rate()
    }
}

/// Clones share their connections. After a timeout, later requests use new ones.
#[derive(Clone)]
pub struct HttpClient(Arc<Shared>);

struct Shared {
    options: ClientOptions,
    tls: rustls::ClientConfig,
    /// Replaces `tls` for each host of [`ClientOptions::host_ca_files`].
    host_tls: Vec<(String, rustls::ClientConfig)>,
    proxies: Proxies,
    /// Creates requests, and sends none.
    request_factory: reqwest::Client,
    pools: Mutex<Pools<reqwest::Client>>,
    /// The origins on which a [`crate::Download`] has used up its retries, and none has succeeded since.
    failed_origins: Mutex<HashSet<url::Origin>>,
}

/// Builds a client with its own connections.
pub fn build_client(options: &ClientOptions) -> anyhow::Result<HttpClient> {
    let mut options = options.clone();
    if let Ok(text) = std::env::var(NETWORK_TIMEOUT_VARIABLE)
        && !text.is_empty()
    {
        let timeout = text
            .parse()
            .map_err(|message| anyhow::anyhow!("${NETWORK_TIMEOUT_VARIABLE}: {message}"))?;
        options.network_timeout = Some(timeout);
    }
    let tls = crate::tls::create_client_config(&options.ca_files)?;
    let create_host_tls = |(host, path): &(String, PathBuf)| {
        let ca_files = [&options.ca_files[..], std::slice::from_ref(path)].concat();
        anyhow::Ok((host.clone(), crate::tls::create_client_config(&ca_files)?))
    };
    let host_tls = options.host_ca_files.iter().map(create_host_tls);
    Ok(HttpClient(Arc::new(Shared {
        host_tls: host_tls.collect::<Result<_, _>>()?,
        request_factory: create_pool(&options, &tls, &[])
            .context("cannot create the HTTP client")?,
        proxies: Proxies::new(&options.proxy_rules)?,
        pools: Mutex::new(Pools::new()),
        failed_origins: Mutex::default(),
        options,
        tls,
    })))
}

fn create_pool(
    options: &ClientOptions,
    tls: &rustls::ClientConfig,
    proxies: &[reqwest::Proxy],
) -> reqwest::Result<reqwest::Client> {
    let mut builder = reqwest::Client::builder()
        .tls_backend_preconfigured(tls.clone())
        .user_agent(concat!("hearth/", env!("CARGO_PKG_VERSION")))
        .dns_resolver(Arc::new(crate::resolver::SharedResolver))
        .local_address(options.local_address)
        .connect_timeout(options.connect_timeout)
        .read_timeout(
            options
                .network_timeout
                .map_or(options.read_timeout, |timeout| {
                    options.read_timeout.max(timeout.0)
                }),
        )
        .pool_idle_timeout(options.idle_timeout)
        .pool_max_idle_per_host(options.max_idle_connections)
        .tcp_nodelay(true)
        .redirect(reqwest::redirect::Policy::none())
        .no_proxy();
    if let Some(rate) = options.get_max_download_rate() {
        let limit_buffer = move |connection| limit_receive_buffer(connection, rate);
        builder = builder.connector_layer(tower::util::MapResponseLayer::new(limit_buffer));
    }
    proxies
        .iter()
        .cloned()
        .fold(builder, reqwest::ClientBuilder::proxy)
        .build()
}

impl HttpClient {
    pub fn request(&self, method: Method, url: impl RequestUrl) -> RequestBuilder {
        let builder = self.0.request_factory.request(method, url.get_text());
        RequestBuilder::new(self.clone(), builder)
    }

    pub fn get(&self, url: impl RequestUrl) -> RequestBuilder {
        self.request(Method::GET, url)
    }

    pub fn head(&self, url: impl RequestUrl) -> RequestBuilder {
        self.request(Method::HEAD, url)
    }

    pub fn patch(&self, url: impl RequestUrl) -> RequestBuilder {
        self.request(Method::PATCH, url)
    }

    pub fn post(&self, url: impl RequestUrl) -> RequestBuilder {
        self.request(Method::POST, url)
    }

    pub fn put(&self, url: impl RequestUrl) -> RequestBuilder {
        self.request(Method::PUT, url)
    }

    /// Returns how long the user lets a download make no progress, unless that is the default.
    pub fn get_network_timeout(&self) -> Option<Duration> {
        self.0.options.network_timeout.map(|timeout| timeout.0)
    }

    pub fn get_max_download_rate(&self) -> Option<Rate> {
        self.0.options.get_max_download_rate()
    }

    pub(crate) fn get_failed_origins(&self) -> &Mutex<HashSet<url::Origin>> {
        &self.0.failed_origins
    }

    /// Makes later requests use new connections, except to a server that has just responded. Call it
    /// before a hedge, and when a response body stalls.
    pub fn report_stall(&self) {
        self.0.pools.lock().record_stall();
    }

    /// Makes the next request to `url` use a new connection, which a load balancer may give to another
    /// server.
    pub fn discard_connections(&self, url: &HttpUrl) {
        self.0.pools.lock().discard_pool(&url.get_origin());
    }

    /// Runs the [`crate::ProxyDetector`] of each of `urls` concurrently. One that keeps its results then
    /// takes no time from a request's timeout.
    pub fn detect_proxies(&self, urls: impl IntoIterator<Item = Url>) {
        if self
            .0
            .options
            .proxy_rules
            .iter()
            .any(|rule| rule.detect_proxy.is_some())
        {
            std::thread::scope(|scope| {
                for url in urls {
                    scope.spawn(move || self.0.proxies.select_proxies(&url));
                }
            });
        }
    }

    /// Sends `request` once, and waits for the head of its response.
    pub(crate) async fn execute(&self, mut request: Request) -> reqwest::Result<Response> {
        let authorization = request.headers().get(header::AUTHORIZATION);
        if let Some(value) = self
            .0
            .options
            .netrc
            .find_authorization(request.url(), authorization)
        {
            request.headers_mut().insert(header::AUTHORIZATION, value);
        }
        let origin = request.url().origin();
        let (pool_id, client) = self.select_pool(&origin, request.url())?;
        let mut watch = TimeoutWatch {
            pools: &self.0.pools,
            origin: &origin,
            pool_id,
            deadline: Some(Instant::now() + *request.timeout().unwrap_or(&MIN_CALLER_TIMEOUT)),
        };
        let result = match &self.0.options.traffic_shaper {
            // Boxed, so that an unshaped request does not carry the size of this future.
            Some(shaper) => Box::pin(shaper.execute_request(&client, request)).await,
            None => client.execute(request).await,
        };
        watch.deadline = None;
        match &result {
            Ok(_) => self.0.pools.lock().record_response(&origin, pool_id),
            Err(error) if error.is_timeout() => {
                self.0.pools.lock().record_timeout(&origin, pool_id)
            }
            Err(_) => {}
        }
        result
    }

    fn select_pool(&self, origin: &Origin, url: &Url) -> reqwest::Result<(u64, reqwest::Client)> {
        let shared = &*self.0;
        let create_client = || {
            let proxies = shared.proxies.select_proxies(url)?;
            let host = url.host_str().unwrap_or_default();
            let mut configs = shared.host_tls.iter();
            let config = configs.find(|(name, _)| name.eq_ignore_ascii_case(host));
            let tls = config.map_or(&shared.tls, |(_, tls)| tls);
            create_pool(&shared.options, tls, &proxies)
        };
        shared.pools.lock().select_pool(origin, create_client)
    }
}

impl fmt::Debug for HttpClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.options.fmt(formatter)
    }
}

/// Records a timeout if it is dropped after `deadline`.
struct TimeoutWatch<'a> {
    pools: &'a Mutex<Pools<reqwest::Client>>,
    origin: &'a Origin,
    pool_id: u64,
    deadline: Option<Instant>,
}

impl Drop for TimeoutWatch<'_> {
    fn drop(&mut self) {
        if self.deadline.is_some_and(|time| time <= Instant::now()) {
            self.pools.lock().record_timeout(self.origin, self.pool_id);
        }
    }
}
