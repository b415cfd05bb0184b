//! Advertises and browses peers by mDNS.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use futures::stream::{SelectAll, StreamExt};
use hearth_core::NetworkId;
use hearth_transfer::peers::{MAX_HINT_COUNT, is_lan_peer_address};
use if_addrs::IfAddr;
use mdns_sd::{IfKind, ServiceDaemon, ServiceEvent, ServiceInfo};
use tokio::time::{Instant, timeout_at};

pub(super) const SERVICE_TYPE: &str = "_hearth._tcp.local.";
/// The TXT key whose value is the network id.
pub(super) const NETWORK_PROPERTY: &str = "network";
/// How long to wait for a first answer. A responder repeats a record at most once a second (RFC
/// 6762, section 6), so a peer that has just answered another client answers only the second query.
const BROWSE_TIMEOUT: Duration = Duration::from_millis(1300);
/// How long to wait for more peers after the first.
const ADDITIONAL_PEER_TIMEOUT: Duration = Duration::from_millis(120);
const UNREGISTER_TIMEOUT: Duration = Duration::from_secs(1);

/// Stops its thread when dropped.
struct Daemon(ServiceDaemon);

impl Drop for Daemon {
    fn drop(&mut self) {
        // An error means that the thread has already stopped.
        let _ = self.0.shutdown();
    }
}

/// Returns one address of each peer, by the full name of its service.
pub(super) async fn browse_peers(
    network: &NetworkId,
) -> anyhow::Result<BTreeMap<String, SocketAddr>> {
    // A peer sends each address only over its own protocol. A single daemon would list the answer
    // over one protocol as known, which suppresses that over the other (RFC 6762, section 7.1).
    let mut daemons = Vec::new();
    let mut events = SelectAll::new();
    for other_protocol in [IfKind::IPv6, IfKind::IPv4] {
        let daemon = Daemon(ServiceDaemon::new()?);
        daemon.0.disable_interface(other_protocol)?;
        events.push(daemon.0.browse(SERVICE_TYPE)?.into_stream());
        daemons.push(daemon);
    }
    let interfaces = if_addrs::get_if_addrs()?;
    let rank_address = |address: &SocketAddr| {
        let is_local = interfaces
            .iter()
            .any(|each| is_in_subnet(address.ip(), &each.addr));
        (!is_local, address.is_ipv6(), *address)
    };
    let mut deadline = Instant::now() + BROWSE_TIMEOUT;
    let mut addresses = BTreeMap::new();
    while addresses.len() < MAX_HINT_COUNT
        && Instant::now() < deadline
        && let Ok(Some(event)) = timeout_at(deadline, events.next()).await
    {
        if let ServiceEvent::ServiceResolved(service) = event
            && service.get_property_val_str(NETWORK_PROPERTY) == Some(&network.to_string())
            && let Some(address) = service
                .get_addresses()
                .iter()
                .map(|ip| SocketAddr::new(ip.to_ip_addr(), service.get_port()))
                .filter(|address| is_lan_peer_address(*address))
                .chain(addresses.get(service.get_fullname()).copied())
                .min_by_key(rank_address)
        {
            addresses.insert(service.get_fullname().to_owned(), address);
            // Earlier versions advertise IPv6 addresses on which they do not listen.
            if address.is_ipv4() {
                deadline = deadline.min(Instant::now() + ADDITIONAL_PEER_TIMEOUT);
            }
        }
    }
    Ok(addresses)
}

fn is_in_subnet(ip: IpAddr, interface: &IfAddr) -> bool {
    match (ip, interface) {
        (IpAddr::V4(ip), IfAddr::V4(own)) => ip & own.netmask == own.ip & own.netmask,
        (IpAddr::V6(ip), IfAddr::V6(own)) => ip & own.netmask == own.ip & own.netmask,
        _ => false,
    }
}

/// An mDNS registration under a random name, which does not reveal the host's name.
pub(crate) struct Advertisement {
    daemon: Daemon,
    full_name: String,
}

impl Advertisement {
    /// An unspecified `address` stands for every address of this machine.
    pub(crate) fn register(network: &NetworkId, address: SocketAddr) -> mdns_sd::Result<Self> {
        let name = format!("hearth-{:016x}", rand::random::<u64>());
        let ips: Vec<IpAddr> = [address.ip()]
            .into_iter()
            .filter(|ip| !ip.is_unspecified())
            .collect();
        let properties = [(NETWORK_PROPERTY, network.to_string())];
        let mut service = ServiceInfo::new(
            SERVICE_TYPE,
            &name,
            &format!("{name}.local."),
            &ips[..],
            address.port(),
            &properties[..],
        )?;
        if ips.is_empty() {
            service = service.enable_addr_auto();
        }
        let daemon = Daemon(ServiceDaemon::new()?);
        let full_name = service.get_fullname().to_owned();
        if address.is_ipv4() {
            daemon.0.disable_interface(IfKind::IPv6)?;
        }
        daemon.0.register(service)?;
        Ok(Self { daemon, full_name })
    }

    /// Tells the network that the service is gone.
    pub(crate) async fn unregister(self) {
        if let Ok(status) = self.daemon.0.unregister(&self.full_name) {
            let _ = tokio::time::timeout(UNREGISTER_TIMEOUT, status.recv_async()).await;
        }
    }
}
