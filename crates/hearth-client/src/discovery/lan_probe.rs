//! Confirms a private address that a mirror has named, before any request goes there.
//!
//! No mirror is trusted to direct HTTP requests into the local network, and behind a carrier's NAT the
//! address may be another home's. So a peer must first answer one fixed datagram on its port number.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use hearth_core::{NetworkId, hash_in_domain};
use tokio::net::UdpSocket;

const ATTEMPT_COUNT: usize = 3;
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(300);

/// Returns the probe and its answer. They differ, so an echo does not pass and two peers cannot loop.
fn create_messages(network: &NetworkId) -> [[u8; 32]; 2] {
    ["peer-probe", "peer-answer"].map(|domain| hash_in_domain(domain, network))
}

/// Returns whether a peer of `network` answers at `address`.
pub(super) async fn probe_peer(network: &NetworkId, address: SocketAddr) -> bool {
    let [probe, answer] = create_messages(network);
    let exchange_messages = async {
        let local_ip = match address {
            SocketAddr::V4(_) => IpAddr::from(Ipv4Addr::UNSPECIFIED),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let socket = UdpSocket::bind((local_ip, 0)).await?;
        socket.connect(address).await?;
        let mut buffer = [0; 32];
        for _ in 0..ATTEMPT_COUNT {
            socket.send(&probe).await?;
            if let Ok(size) = tokio::time::timeout(ATTEMPT_TIMEOUT, socket.recv(&mut buffer)).await
            {
                return Ok(buffer[..size?] == answer);
            }
        }
        io::Result::Ok(false)
    };
    exchange_messages.await.unwrap_or(false)
}

/// Answers the probes that reach `socket`, until it fails.
pub(crate) async fn answer_probes(network: NetworkId, socket: UdpSocket) -> io::Result<()> {
    let [probe, answer] = create_messages(&network);
    let mut buffer = [0; 32];
    loop {
        let (size, sender) = socket.recv_from(&mut buffer).await?;
        if buffer[..size] == probe {
            // The client repeats its probe.
            let _ = socket.send_to(&answer, sender).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_peer_of_the_same_network_passes() {
        let networks = [NetworkId([1; 32]), NetworkId([2; 32])];
        let peer = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let echo = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let [peer_address, echo_address] =
            [&peer, &echo].map(|socket| socket.local_addr().unwrap());
        tokio::spawn(answer_probes(networks[0], peer));
        tokio::spawn(async move {
            let mut buffer = [0; 32];
            let (size, sender) = echo.recv_from(&mut buffer).await?;
            echo.send_to(&buffer[..size], sender).await
        });
        assert!(probe_peer(&networks[0], peer_address).await);
        assert!(!probe_peer(&networks[1], peer_address).await);
        assert!(!probe_peer(&networks[0], echo_address).await);
    }
}
