//! A one-shot mDNS query over IPv4 (RFC 6762, section 5.1).
//!
//! A responder answers it by unicast, without the delay of 20 to 120 ms and the limit of one answer a
//! second that apply to browsing. `mdns-sd` answers such queries, but sends none.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use futures::{Stream, StreamExt, stream};
use hearth_core::NetworkId;
use hearth_transfer::peers::is_lan_peer_address;
use simple_dns::rdata::RData;
use simple_dns::{CLASS, Name, Packet, Question, TYPE};
use tokio::net::UdpSocket;

use super::mdns::{NETWORK_PROPERTY, SERVICE_TYPE};

const MDNS_ADDRESS: (Ipv4Addr, u16) = (Ipv4Addr::new(224, 0, 0, 251), mdns_sd::MDNS_PORT);
/// RFC 6762, section 17.
const MAX_MESSAGE_BYTES: usize = 9000;

/// Yields the service's full name and the address of each peer that answers. It never ends by itself.
pub(super) fn query_peers(network: NetworkId) -> impl Stream<Item = (String, SocketAddr)> {
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default();
    let sockets = interfaces
        .iter()
        .filter(|interface| interface.ip().is_ipv4() && !interface.is_loopback())
        .filter_map(|interface| {
            send_query(interface.ip())
                .inspect_err(
                    |error| tracing::debug!(%error, interface.name, "cannot send an mDNS query"),
                )
                .ok()
        });
    let receive_peer = move |socket: UdpSocket| async move {
        let mut buffer = vec![0; MAX_MESSAGE_BYTES];
        loop {
            let (size, sender) = socket.recv_from(&mut buffer).await.ok()?;
            if let Some(peer) = parse_answer(&buffer[..size], sender.ip(), &network) {
                return Some((peer, socket));
            }
        }
    };
    stream::select_all(sockets.map(|socket| stream::unfold(socket, receive_peer).boxed()))
}

/// Linux sends a multicast datagram on the interface of its source address.
fn send_query(source: IpAddr) -> anyhow::Result<UdpSocket> {
    let mut query = Packet::new_query(rand::random());
    let name = Name::new(SERVICE_TYPE)?;
    query.questions.push(Question::new(
        name,
        TYPE::PTR.into(),
        CLASS::IN.into(),
        false,
    ));
    let socket = std::net::UdpSocket::bind((source, 0))?;
    socket.set_nonblocking(true)?;
    socket.send_to(&query.build_bytes_vec()?, MDNS_ADDRESS)?;
    Ok(UdpSocket::from_std(socket)?)
}

/// Returns a peer of `network` only if it listens at `sender`. Browsing finds any other.
fn parse_answer(
    message: &[u8],
    sender: IpAddr,
    network: &NetworkId,
) -> Option<(String, SocketAddr)> {
    let packet = Packet::parse(message).ok()?;
    let records = packet.answers.iter().chain(&packet.additional_records);
    let mut service = None;
    let mut has_network = false;
    let mut has_address = false;
    for record in records {
        match &record.rdata {
            RData::SRV(location) => service = Some((format!("{}.", record.name), location.port)),
            RData::TXT(text) => {
                has_network |=
                    text.attributes().get(NETWORK_PROPERTY) == Some(&Some(network.to_string()));
            }
            RData::A(host) => has_address |= Ipv4Addr::from(host.address) == sender,
            _ => {}
        }
    }
    let (name, port) = service.filter(|_| has_network && has_address)?;
    let address = SocketAddr::new(sender, port);
    is_lan_peer_address(address).then_some((name, address))
}
