//! Finds peers, by mDNS on the local network and by hints from mirrors. Both are opt-in, because a
//! peer learns which outputs a client asks for.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use hearth_core::{Charter, NetworkId};
use hearth_transfer::peers::{MAX_HINT_COUNT, fetch_peer_hints, is_lan_peer_address};
use hearth_transfer::{Source, SourceRole};
use mdns_sd::{ServiceDaemon, ServiceEvent, ServiceInfo};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::Client;

const SERVICE_TYPE: &str = "_hearth._tcp.local.";
/// The TXT key whose value is the network id.
const NETWORK_PROPERTY: &str = "network";
/// How long to wait for a first answer. A responder repeats a record at most once a second (RFC
/// 6762, section 6), so a peer that has just answered another client answers only the second query.
const BROWSE_TIMEOUT: Duration = Duration::from_millis(1300);
/// How long to wait for more peers after the first.
const ADDITIONAL_PEER_TIMEOUT: Duration = Duration::from_millis(120);
const UNREGISTER_TIMEOUT: Duration = Duration::from_secs(1);

/// A way to find peers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Discovery {
    Mdns,
    Hints,
}

impl Client {
    /// Returns the peers that the enabled methods find. A failure only means fewer peers.
    pub(crate) async fn discover_peers(&self, charter: &Charter) -> Vec<Source> {
        let is_enabled = |method| self.settings.peers.contains(&method);
        let browse = async {
            if !is_enabled(Discovery::Mdns) {
                return Vec::new();
            }
            let addresses = browse_peers(&self.genesis.compute_network_id()).await;
            let addresses = addresses
                .inspect_err(|error| tracing::warn!(%error, "mDNS discovery failed"))
                .unwrap_or_default();
            addresses
                .iter()
                .map(|address| Source::new(&format!("http://{address}"), SourceRole::Nearby))
                .collect()
        };
        let urls = charter
            .services
            .mirror_urls
            .iter()
            .filter(|_| is_enabled(Discovery::Hints));
        let requests: Vec<_> = urls
            .take(MAX_HINT_COUNT)
            .map(|url| fetch_peer_hints(&self.http, url))
            .collect();
        let (mut peers, hints) = tokio::join!(browse, futures::future::join_all(requests));
        for peer in hints.into_iter().flatten().flatten() {
            if peers.len() < 2 * MAX_HINT_COUNT && !peers.contains(&peer) {
                peers.push(peer);
            }
        }
        peers
    }
}

/// Stops its thread when dropped.
struct Daemon(ServiceDaemon);

impl Drop for Daemon {
    fn drop(&mut self) {
        // An error means that the thread has already stopped.
        let _ = self.0.shutdown();
    }
}

async fn browse_peers(network: &NetworkId) -> mdns_sd::Result<BTreeSet<SocketAddr>> {
    let daemon = Daemon(ServiceDaemon::new()?);
    let events = daemon.0.browse(SERVICE_TYPE)?;
    let (mut deadline, mut addresses) = (Instant::now() + BROWSE_TIMEOUT, BTreeSet::new());
    while addresses.len() < MAX_HINT_COUNT
        && Instant::now() < deadline
        && let Ok(Ok(event)) = timeout_at(deadline, events.recv_async()).await
    {
        if let ServiceEvent::ServiceResolved(service) = event
            && service.get_property_val_str(NETWORK_PROPERTY) == Some(&network.to_string())
        {
            let candidates = service
                .get_addresses_v4()
                .into_iter()
                .map(|ip| SocketAddr::from((ip, service.get_port())));
            if let Some(address) = candidates
                .filter(|address| is_lan_peer_address(*address))
                .min()
            {
                addresses.insert(address);
                deadline = deadline.min(Instant::now() + ADDITIONAL_PEER_TIMEOUT);
            }
        }
    }
    Ok(addresses)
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
        let (daemon, full_name) = (
            Daemon(ServiceDaemon::new()?),
            service.get_fullname().to_owned(),
        );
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
