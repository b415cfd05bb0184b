//! Applies apt's proxies, certificate authorities and credentials to the method's HTTP client.
//!
//! apt-transport-http(1), apt-transport-https(1) and apt_auth.conf(5) define the options.

use std::collections::HashMap;
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use hearth_client::Client;
use hearth_io::{
    ClientOptions, LOOPBACK_HOSTS, Netrc, ProxyDetector, ProxyRule, SourceLocation, build_client,
};
use reqwest::Url;

use super::message::Message;
use super::privileges::run_program;

/// The scheme of a request, with the scope of an option that applies to it. The first has precedence.
const SCOPES: [(&str, &str); 3] = [("https", "https"), ("https", "http"), ("http", "http")];

/// Returns the options for apt's `configuration`. Only root may be able to read their files.
pub(super) fn read_http_options(configuration: &Message) -> ClientOptions {
    let netrc = read_credentials(configuration);
    let no_proxy = std::env::var("no_proxy").unwrap_or_default();
    let mut options = ClientOptions {
        proxy_rules: list_proxy_rules(configuration, &netrc, &no_proxy),
        netrc,
        ..ClientOptions::default()
    };
    let mut ca_files = Vec::new();
    for scope in ["https", "http"] {
        let settings = configuration.list_scoped_options(&format!("Acquire::{scope}::CAInfo"));
        let files = settings.into_iter();
        ca_files.extend(files.map(|(host, path)| (host, PathBuf::from(path))));
    }
    // As in apt, an invalid file for one host does not affect the other hosts.
    ca_files.retain(|(_, path)| {
        let options = ClientOptions {
            ca_files: vec![path.clone()],
            ..ClientOptions::default()
        };
        build_client(&options).is_ok()
    });
    for (host, path) in ca_files {
        match host {
            Some(host) => options.host_ca_files.push((host, path)),
            None => options.ca_files.push(path),
        }
    }
    options
}

/// apt, too, skips a file that it cannot read.
fn read_credentials(configuration: &Message) -> Netrc {
    let get_path = |name| configuration.get_path_option(&["Dir", "Dir::Etc", name]);
    let entries = fs_err::read_dir(get_path("Dir::Etc::netrcparts"))
        .into_iter()
        .flatten();
    let mut paths = Vec::from_iter(entries.flatten().map(|entry| entry.path()));
    paths.retain(|path| {
        path.extension()
            .is_some_and(|extension| extension == "conf")
    });
    paths.sort();
    let mut netrc = Netrc::default();
    for path in [get_path("Dir::Etc::netrc")].into_iter().chain(paths) {
        netrc.append_file(&path).ok();
    }
    netrc
}

/// Returns the rules for single hosts, then those that detect a proxy, and then those for all hosts.
fn list_proxy_rules(configuration: &Message, netrc: &Netrc, no_proxy: &str) -> Vec<ProxyRule> {
    let mut rules = Vec::new();
    for scheme in ["https", "http"] {
        let mut programs = ["Proxy-Auto-Detect", "ProxyAutoDetect"]
            .into_iter()
            .flat_map(|name| {
                configuration.list_scoped_options(&format!("Acquire::{scheme}::{name}"))
            });
        rules.extend(
            programs
                .find(|(host, _)| host.is_none())
                .map(|(_, program)| ProxyRule {
                    scheme: Some(scheme.to_owned()),
                    excluded_hosts: format!("{LOOPBACK_HOSTS},{no_proxy}"),
                    detect_proxy: Some(create_detector(program, netrc.clone())),
                    ..ProxyRule::default()
                }),
        );
    }
    for (scheme, scope) in SCOPES {
        for (host, value) in configuration.list_scoped_options(&format!("Acquire::{scope}::Proxy"))
        {
            // A proxy for all hosts cannot reach a cache or a devnet on this machine.
            let loopback_hosts = if host.is_none() { LOOPBACK_HOSTS } else { "" };
            rules.push(ProxyRule {
                scheme: Some(scheme.to_owned()),
                host,
                proxy_url: parse_proxy(&value, netrc),
                excluded_hosts: format!("{loopback_hosts},{no_proxy}"),
                detect_proxy: None,
            });
        }
    }
    rules.sort_by_key(|rule| rule.host.is_none());
    rules
}

/// `program` prints a proxy or `DIRECT` for the URL in its argument. If it prints neither, the
/// general settings apply. It runs once for each origin.
fn create_detector(program: String, netrc: Netrc) -> Arc<ProxyDetector> {
    let run_detection = move |origin: &str| {
        let output = run_program(Command::new(&program).arg(origin))
            .inspect_err(|error| tracing::error!("cannot detect a proxy: {error:#}"))
            .ok()?;
        let line = output.lines().next()?.trim();
        (line == "DIRECT" || line.contains("://")).then(|| parse_proxy(line, &netrc))
    };
    let results = Mutex::new(HashMap::<_, Arc<OnceLock<_>>>::new());
    Arc::new(move |url| {
        let origin = format!("{}/", url.origin().ascii_serialization());
        let result = results
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .entry(origin.clone())
            .or_default()
            .clone();
        result.get_or_init(|| run_detection(&origin)).clone()
    })
}

/// Detects the proxies of the sources and the replicas that `client` knows, before any timeout starts.
/// Call it as the user that may run the program.
pub(super) fn detect_proxies(client: &Client) {
    // The first request reports an unreadable state.
    let (Ok(sources), Ok(charter)) = (client.list_evidence_sources(), client.read_charter()) else {
        return;
    };
    let source_urls = sources.iter().filter_map(|source| match source {
        SourceLocation::Http(url) => Some(url.to_public_string()),
        _ => None,
    });
    let mut replicas = charter.replicas;
    replicas.retain(|_| client.get_settings().use_mirrors);
    let urls = source_urls.chain(replicas.into_iter().map(|replica| replica.url));
    client
        .get_http()
        .detect_proxies(urls.filter_map(|url| url.parse().ok()));
}

/// Returns the proxy's URL with its credentials, or `None` for a direct connection. apt takes each
/// value without a host for that, such as `DIRECT` and the customary `false`.
fn parse_proxy(value: &str, netrc: &Netrc) -> Option<String> {
    if !value.contains("://") {
        return None;
    }
    // The client reports an invalid URL.
    let Ok(mut url) = value.parse::<Url>() else {
        return Some(value.to_owned());
    };
    if url.username().is_empty()
        && let Some((login, password)) = netrc.find_login(&url)
    {
        // `Url` takes a `%` for the start of an escape.
        url.set_username(&login.replace('%', "%25")).ok()?;
        url.set_password(Some(&password.replace('%', "%25"))).ok()?;
    }
    Some(url.into())
}

#[cfg(test)]
mod tests {
    use hearth_io::{Listener, TlsConfig, create_monitoring_router};

    use super::*;

    fn create_configuration(items: &[&str]) -> Message {
        let fields = Vec::from_iter(items.iter().map(|item| ("Config-Item", *item)));
        Message::new("601 Configuration", &fields)
    }

    #[test]
    fn option_for_a_host_precedes_those_for_all_and_https_defaults_to_http() {
        let configuration = create_configuration(&[
            "Acquire::http::Proxy=http://general.test:3128",
            "Acquire::http::Proxy-Auto-Detect=/bin/detect",
            "acquire::http::proxy::direct.test=DIRECT",
            "Acquire::http::Proxy::unset.test=",
            "Acquire::https::Proxy=socks5h://user:a%2540b@secure.test:1080",
        ]);
        let mut netrc = Netrc::default();
        netrc.append_text("machine http://general.test:3128 login user password 5%@");
        let rules = list_proxy_rules(&configuration, &netrc, "internal.test");
        let descriptions = rules.iter().map(|rule| {
            [&rule.scheme, &rule.host, &rule.proxy_url]
                .map(|field| field.as_deref().unwrap_or("-"))
                .join(" ")
        });
        assert_eq!(
            Vec::from_iter(descriptions),
            [
                "https direct.test -",
                "http direct.test -",
                "http - -",
                "https - socks5h://user:a%40b@secure.test:1080",
                "https - http://user:5%25%40@general.test:3128/",
                "http - http://user:5%25%40@general.test:3128/",
            ]
        );
        assert!(
            rules
                .iter()
                .all(|rule| rule.excluded_hosts.ends_with(",internal.test"))
        );
    }

    #[test]
    fn credentials_come_from_apts_files_and_invalid_options_of_a_host_are_tolerated() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path().display();
        fs_err::create_dir_all(directory.path().join("etc/parts")).unwrap();
        for (name, text) in [
            ("auth.conf", "machine first.test login main password 1"),
            ("parts/2.conf", "machine second.test login later password 2"),
            (
                "parts/1.conf",
                "machine first.test login part password 3\nmachine second.test login earlier password 4",
            ),
            (
                "parts/0.conf.bak",
                "machine second.test login backup password 5",
            ),
            ("empty.pem", ""),
            (
                "ca.pem",
                &rcgen::generate_simple_self_signed([]).unwrap().cert.pem(),
            ),
        ] {
            fs_err::write(directory.path().join("etc").join(name), text).unwrap();
        }
        let options = read_http_options(&create_configuration(&[
            &format!("Dir={root}"),
            "Dir::Etc=etc",
            "Dir::Etc::netrc=auth.conf",
            "Dir::Etc::netrcparts=parts",
            &format!("Acquire::https::CaInfo::first.test={root}/etc/ca.pem"),
            &format!("Acquire::https::CaInfo::other.test={root}/etc/missing.pem"),
            &format!("Acquire::https::CaInfo::third.test={root}/etc/empty.pem"),
            "Acquire::http::Proxy::other.test=http://user:a#b@proxy.test",
        ]));
        build_client(&options).unwrap();
        for (url, expected) in [
            ("https://first.test/", "main"),
            ("https://second.test/", "earlier"),
        ] {
            assert_eq!(
                options.netrc.find_login(&url.parse().unwrap()).unwrap().0,
                expected
            );
        }
    }

    #[tokio::test]
    async fn certificate_authority_of_a_host_is_trusted_for_no_other() {
        let directory = tempfile::tempdir().unwrap();
        let tls = TlsConfig {
            certificate_file: directory.path().join("certificate"),
            key_file: directory.path().join("key"),
        };
        let generated = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        fs_err::write(&tls.certificate_file, generated.cert.pem()).unwrap();
        fs_err::write(&tls.key_file, generated.signing_key.serialize_pem()).unwrap();
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), Some(&tls)).unwrap();
        let url = listener.get_url();
        let router = create_monitoring_router(Default::default(), || Ok(()));
        tokio::spawn(listener.serve(router, Default::default()));
        for (suffix, is_trusted) in [("", true), ("::127.0.0.1", true), ("::other.test", false)] {
            let path = tls.certificate_file.display();
            let item = format!("Acquire::https::CaInfo{suffix}={path}");
            let client = build_client(&read_http_options(&create_configuration(&[&item])));
            let result = client.unwrap().get(&url).send().await;
            assert_eq!(result.is_ok(), is_trusted, "{item}");
        }
    }
}
