//! Which proxy a request uses.

use std::fmt;
use std::sync::Arc;

use anyhow::Context;
use reqwest::{NoProxy, Proxy};
use url::Url;

/// In the syntax of `no_proxy`.
pub const LOOPBACK_HOSTS: &str = "localhost,127.0.0.0/8,::1";

/// A proxy setting that takes precedence over the environment's, also for loopback.
#[derive(Clone, Default)]
pub struct ProxyRule {
    /// The scheme and the host of the requests that it applies to. `None` matches all.
    pub scheme: Option<String>,
    pub host: Option<String>,
    /// An HTTP or SOCKS proxy, with its credentials. `None` selects a direct connection.
    pub proxy_url: Option<String>,
    /// The hosts that get a direct connection all the same, in the syntax of `no_proxy`.
    pub excluded_hosts: String,
    /// If present, it supplies `proxy_url` for each origin. It may block.
    pub detect_proxy: Option<Arc<ProxyDetector>>,
}

/// Returns the [`ProxyRule::proxy_url`] for a URL, or `None` if the rule does not apply to it.
pub type ProxyDetector = dyn Fn(&Url) -> Option<Option<String>> + Send + Sync;

impl fmt::Debug for ProxyRule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ProxyRule({:?}, {:?})", self.scheme, self.host)
    }
}

pub(crate) struct Proxies {
    rules: Vec<ProxyRule>,
    environment_proxies: Vec<Proxy>,
}

impl Proxies {
    /// Adds `http_proxy`, `https_proxy`, `all_proxy` and `no_proxy`, which never apply to loopback.
    pub(crate) fn new(rules: &[ProxyRule]) -> anyhow::Result<Self> {
        Ok(Self {
            rules: rules.to_vec(),
            environment_proxies: read_environment_proxies()?,
        })
    }

    /// Returns the proxies of a client for the origin of `url`. An invalid rule affects only its own origins.
    pub(crate) fn select_proxies(&self, url: &Url) -> reqwest::Result<Vec<Proxy>> {
        let is_match = |expected: &Option<String>, actual: &str| {
            expected
                .as_ref()
                .is_none_or(|expected| expected.eq_ignore_ascii_case(actual))
        };
        let host = url.host_str().unwrap_or_default();
        let selection = self
            .rules
            .iter()
            .filter(|rule| is_match(&rule.scheme, url.scheme()) && is_match(&rule.host, host))
            .find_map(|rule| match &rule.detect_proxy {
                Some(detect_proxy) => Some((rule, detect_proxy(url)?)),
                None => Some((rule, rule.proxy_url.clone())),
            });
        let Some((rule, proxy_url)) = selection else {
            return Ok(self.environment_proxies.clone());
        };
        let proxy = proxy_url.map(Proxy::all).transpose().map_err(|error| {
            tracing::error!("the configured proxy for {host} is not a valid URL");
            error.without_url()
        })?;
        let exclusions = NoProxy::from_string(&rule.excluded_hosts);
        Ok(Vec::from_iter(
            proxy.map(|proxy| proxy.no_proxy(exclusions)),
        ))
    }
}

fn read_variable(name: &str) -> Option<String> {
    [name.to_owned(), name.to_uppercase()]
        .iter()
        .find_map(|name| std::env::var(name).ok().filter(|value| !value.is_empty()))
}

fn read_environment_proxies() -> anyhow::Result<Vec<Proxy>> {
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
    let mut proxies = Vec::new();
    for (name, create_proxy) in variables {
        if let Some(url) = read_variable(name) {
            // GNOME exports this scheme, for which GLib tries SOCKS5 first.
            let url = url
                .strip_prefix("socks://")
                .map_or(url.clone(), |rest| format!("socks5h://{rest}"));
            let proxy = create_proxy(url)
                .map_err(reqwest::Error::without_url)
                .with_context(|| format!("${name} is not a valid URL"))?;
            proxies.push(proxy.no_proxy(NoProxy::from_string(&exclusions)));
        }
    }
    Ok(proxies)
}
