//! Loopback ports that stay assigned to one network while its nodes stop and restart.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

/// Below Linux's ephemeral range, so no outgoing connection takes the port of a stopped node.
const PORT_RANGE: Range<u16> = 10_000..32_000;
const MAX_ATTEMPT_COUNT: usize = 1_000;

/// Returns a loopback address with a free TCP port, and a socket that reserves it.
///
/// The charter names each node's URL before the node starts, so the node cannot bind port 0. The
/// socket holds the UDP port of the same number, which excludes other callers of this function.
pub fn reserve_address() -> anyhow::Result<(SocketAddr, UdpSocket)> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, rand::random_range(PORT_RANGE)));
        if let Ok(reservation) = UdpSocket::bind(address)
            && TcpListener::bind(address).is_ok()
        {
            return Ok((address, reservation));
        }
    }
    anyhow::bail!("no free loopback port in {PORT_RANGE:?} after {MAX_ATTEMPT_COUNT} attempts")
}
