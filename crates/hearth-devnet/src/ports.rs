//! Loopback ports that stay assigned to one network while its nodes stop and restart.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

const PORT_RANGE: Range<u16> = 10_000..32_000;
const MIN_PORT_COUNT: usize = 1_000;
const MAX_ATTEMPT_COUNT: usize = 1_000;

/// Returns the ports below this machine's ephemeral range, if there are enough, so that no outgoing
/// connection takes the port of a stopped node.
fn get_port_range() -> Range<u16> {
    let ephemeral =
        std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let first_ephemeral = ephemeral
        .split_whitespace()
        .next()
        .and_then(|port| port.parse().ok());
    let range = first_ephemeral.map(|port: u16| PORT_RANGE.start..port.min(PORT_RANGE.end));
    range
        .filter(|range| range.len() >= MIN_PORT_COUNT)
        .unwrap_or(PORT_RANGE)
}

/// Returns a loopback address with a free TCP port, and a socket that reserves it.
///
/// The charter names each node's URL before the node starts, so the node cannot bind port 0. The
/// socket holds the UDP port of the same number, which excludes other callers of this function.
pub fn reserve_address() -> anyhow::Result<(SocketAddr, UdpSocket)> {
    let ports = get_port_range();
    for _ in 0..MAX_ATTEMPT_COUNT {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, rand::random_range(ports.clone())));
        if let Ok(reservation) = UdpSocket::bind(address)
            && TcpListener::bind(address).is_ok()
        {
            return Ok((address, reservation));
        }
    }
    anyhow::bail!("no free loopback port in {ports:?} after {MAX_ATTEMPT_COUNT} attempts")
}
