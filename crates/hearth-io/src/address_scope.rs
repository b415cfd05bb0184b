//! Which addresses an untrusted node may make this one dial.

use std::net::{IpAddr, SocketAddr};

/// Lower ports belong to system services.
pub const MIN_PEER_PORT: u16 = 1024;

/// From where an address can be reached, the narrowest first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum AddressScope {
    Loopback,
    Private,
    Public,
}

impl AddressScope {
    /// Returns `None` for a link-local, multicast, reserved or translated address.
    pub fn classify_host(host: IpAddr) -> Option<Self> {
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

    /// Returns the widest scope of the hosts of `urls`. One that does not resolve counts as public.
    pub async fn resolve_urls(urls: &[String]) -> Self {
        let mut widest = None;
        for url in urls {
            let addresses = match reqwest::Url::parse(url) {
                Ok(url) => resolve_url(&url).await,
                Err(_) => Vec::new(),
            };
            let scopes = addresses
                .iter()
                .filter_map(|address| Self::classify_host(address.ip()));
            widest = widest.max(scopes.max().or(Some(Self::Public)));
            if widest == Some(Self::Public) {
                break;
            }
        }
        widest.unwrap_or(Self::Public)
    }

    /// Returns whether `address` has an unprivileged port, and at least this scope.
    pub fn admits_address(self, address: SocketAddr) -> bool {
        address.port() >= MIN_PEER_PORT && Self::classify_host(address.ip()) >= Some(self)
    }
}

/// Returns no address after a failure.
pub async fn resolve_url(url: &reqwest::Url) -> Vec<SocketAddr> {
    let Some((host, port)) = url.host_str().zip(url.port_or_known_default()) else {
        return Vec::new();
    };
    let addresses = crate::resolver::resolve_host(host).await;
    addresses
        .into_iter()
        .flatten()
        .map(|address| SocketAddr::new(address.ip(), port))
        .collect()
}

/// Returns the part of `address` that identifies one host, which commonly owns a whole IPv6 /64.
pub fn get_host_prefix(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => IpAddr::V6((address.to_bits() >> 64 << 64).into()),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::AddressScope::{self, Loopback, Private, Public};

    #[tokio::test]
    async fn the_widest_url_decides_the_scope() {
        let urls = ["http://127.0.0.1:7600", "https://[fd00::1]", "not a URL"].map(String::from);
        for (count, expected) in [(0, Public), (1, Loopback), (2, Private), (3, Public)] {
            assert_eq!(AddressScope::resolve_urls(&urls[..count]).await, expected);
        }
    }

    #[test]
    fn a_scope_admits_no_address_of_a_narrower_one() {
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
