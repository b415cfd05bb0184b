//! Loopback TCP proxies that limit a builder's traffic to its machine's link and the mirrors' links.
//!
//! They do not parse the traffic, so polls, records, retries and blobs all compete for a link. All
//! hosts share the mirrors' links, so the driver holds those and hosts reserve bytes from it.
//!
//! Caches are too many for a port each, so a builder reaches them all through one HTTP proxy. It reads
//! a connection's destination from its first request line.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use hearth_api::UrlOverrides;
use hearth_core::Charter;
use hearth_io::wire::{encode, fetch_borsh};
use hearth_io::{HttpClient, ProxyRule};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::retry_request;
use super::script::{DriverState, MAX_MESSAGE_BYTES, Reservation};
use crate::link::{Direction, Link};
use crate::workload::Machine;

/// Ethernet's TCP segment size. With loopback's, a sender's kernel buffers megabytes of an upload.
const SEGMENT_BYTES: u32 = 1460;
const INITIAL_CHUNK_BYTES: u32 = 10 * SEGMENT_BYTES;
pub(super) const MAX_CHUNK_BYTES: u32 = 64 << 10;
/// A connection's chunk size halves after a longer delay and doubles after a shorter one, so a
/// congested link delivers single segments and a fast one needs few reservations.
const TARGET_CHUNK_DELAY: Duration = Duration::from_millis(10);
const LISTEN_BACKLOG: u32 = 1024;

const MAX_REQUEST_PREFIX_BYTES: usize = 80;

/// The other end of a builder's connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Peer {
    Mirror {
        index: u16,
    },
    Cache,
    /// A scheduler or a replica.
    Control,
}

/// A reservation, and the channel for its delay in milliseconds.
type PendingReservation = (Reservation, oneshot::Sender<f64>);

/// One host's access to the mirrors' links.
pub(super) struct MirrorLinks {
    /// Holds at most one reservation for each direction of each connection.
    reservations: mpsc::UnboundedSender<PendingReservation>,
    /// The bytes that mirrors sent to this host's builders since the end of setup.
    pub(super) egress_bytes: AtomicU64,
    /// The same for caches.
    pub(super) cache_egress_bytes: AtomicU64,
    /// The requests that this host's caches have received since then.
    pub(super) cache_request_count: AtomicU64,
}

impl MirrorLinks {
    /// Also returns the receiver for [`forward_reservations`].
    pub(super) fn new() -> (Arc<Self>, mpsc::UnboundedReceiver<PendingReservation>) {
        let (reservations, receiver) = mpsc::unbounded_channel();
        let links = Self {
            reservations,
            egress_bytes: AtomicU64::new(0),
            cache_egress_bytes: AtomicU64::new(0),
            cache_request_count: AtomicU64::new(0),
        };
        (Arc::new(links), receiver)
    }

    async fn reserve_bytes(&self, reservation: Reservation) -> Result<f64> {
        let (sender, delay_ms) = oneshot::channel();
        self.reservations.send((reservation, sender))?;
        Ok(delay_ms.await?)
    }
}

/// Posts the pending reservations to the driver's `url` in batches.
pub(super) async fn forward_reservations(
    http: HttpClient,
    url: String,
    mut receiver: mpsc::UnboundedReceiver<PendingReservation>,
) -> Result<()> {
    let mut batch = Vec::new();
    while receiver.recv_many(&mut batch, usize::MAX).await > 0 {
        let (reservations, senders): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        let send_batch = || {
            fetch_borsh(
                http.post(&url).body(encode(&reservations)),
                MAX_MESSAGE_BYTES,
            )
        };
        let delays_ms: Vec<f64> = retry_request(send_batch).await?;
        for (sender, delay_ms) in senders.into_iter().zip(delays_ms) {
            // The connection may have closed.
            let _ = sender.send(delay_ms);
        }
    }
    Ok(())
}

/// Returns the host and the port of the first request on `stream`, which has an absolute URL. A
/// client writes a request's head at once, and keeps each connection for one destination.
async fn peek_destination(stream: &TcpStream) -> Result<String> {
    let mut prefix = [0; MAX_REQUEST_PREFIX_BYTES];
    let length = stream.peek(&mut prefix).await?;
    let prefix = String::from_utf8_lossy(&prefix[..length]);
    let address = prefix.split('/').nth(2);
    Ok(address
        .context("the request has no absolute URL")?
        .to_owned())
}

/// Limits the traffic of one machine, once setup is complete.
pub(super) struct TrafficShaper {
    /// Indexed by [`Direction`].
    links: Mutex<[Link; 2]>,
    created_at: Instant,
    is_machine_limited: bool,
    /// Scales the traffic with schedulers and replicas.
    size_factor: f64,
    are_mirrors_limited: bool,
    mirrors: Arc<MirrorLinks>,
    state: watch::Receiver<DriverState>,
}

impl TrafficShaper {
    pub(super) fn new(
        machine: &Machine,
        size_factor: f64,
        are_mirrors_limited: bool,
        mirrors: Arc<MirrorLinks>,
        state: watch::Receiver<DriverState>,
    ) -> Arc<Self> {
        let rates = [machine.download_mbit_s, machine.upload_mbit_s];
        Arc::new(Self {
            links: Mutex::new(rates.map(Link::new)),
            created_at: Instant::now(),
            is_machine_limited: rates.iter().any(Option::is_some),
            size_factor,
            are_mirrors_limited,
            mirrors,
            state,
        })
    }

    /// Spawns proxies into `tasks`, and returns the URLs through which the builder reaches the
    /// nodes, and its proxy for caches. Mirrors and caches always have a proxy, which counts their egress.
    pub(super) fn start_proxies(
        self: &Arc<Self>,
        charter: &Charter,
        tasks: &mut JoinSet<Result<()>>,
    ) -> Result<(UrlOverrides, ProxyRule)> {
        let mut start_proxy = |node_url: Option<&String>, peer| {
            let listener = self.bind_listener()?;
            let proxy_url = format!("http://{}", listener.local_addr()?);
            let address = node_url.map(|url| url.trim_start_matches("http://").to_owned());
            tasks.spawn(self.clone().run_proxy(listener, address, peer));
            anyhow::Ok(proxy_url)
        };
        let mirrors = charter
            .services
            .mirror_urls
            .iter()
            .zip((0..).map(|index| Peer::Mirror { index }));
        let other_nodes = charter
            .replicas
            .iter()
            .map(|replica| &replica.url)
            .chain(charter.services.schedulers.iter().map(|each| &each.url));
        let other_nodes = other_nodes.filter(|_| self.is_machine_limited);
        let mut overrides = UrlOverrides::default();
        for (url, peer) in mirrors.chain(other_nodes.map(|url| (url, Peer::Control))) {
            overrides
                .0
                .insert(url.clone(), start_proxy(Some(url), peer)?);
        }
        let cache_proxy = ProxyRule {
            proxy_url: Some(start_proxy(None, Peer::Cache)?),
            ..ProxyRule::default()
        };
        Ok((overrides, cache_proxy))
    }

    fn bind_listener(&self) -> std::io::Result<TcpListener> {
        let socket = TcpSocket::new_v4()?;
        if self.is_machine_limited {
            socket.set_recv_buffer_size(MAX_CHUNK_BYTES)?;
            socket2::SockRef::from(&socket).set_tcp_mss(SEGMENT_BYTES)?;
        }
        // A fleet's proxies and connections would exhaust the ephemeral ports of one address.
        let address = Ipv4Addr::new(127, 1, rand::random(), rand::random_range(1..u8::MAX));
        socket.bind((address, 0).into())?;
        socket.listen(LISTEN_BACKLOG)
    }

    async fn run_proxy(
        self: Arc<Self>,
        listener: TcpListener,
        node_address: Option<String>,
        peer: Peer,
    ) -> Result<()> {
        loop {
            let (builder, _) = listener
                .accept()
                .await
                .context("a link's proxy cannot accept a connection; raise --host-count")?;
            // An error closes the connection, which the builder handles.
            tokio::spawn(
                self.clone()
                    .forward_connection(builder, node_address.clone(), peer),
            );
        }
    }

    async fn forward_connection(
        self: Arc<Self>,
        mut builder: TcpStream,
        node_address: Option<String>,
        peer: Peer,
    ) -> Result<()> {
        let node_address = match node_address {
            Some(address) => address,
            None => peek_destination(&builder).await?,
        };
        let mut node = TcpStream::connect(node_address).await?;
        builder.set_nodelay(true)?;
        node.set_nodelay(true)?;
        let (builder_reader, builder_writer) = builder.split();
        let (node_reader, node_writer) = node.split();
        tokio::try_join!(
            self.forward_bytes(builder_reader, node_writer, Direction::Upload, peer),
            self.forward_bytes(node_reader, builder_writer, Direction::Download, peer),
        )?;
        Ok(())
    }

    async fn forward_bytes(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        direction: Direction,
        peer: Peer,
    ) -> Result<()> {
        let mut chunk_limit = INITIAL_CHUNK_BYTES;
        loop {
            // An idle connection holds no buffer.
            reader.readable().await?;
            let mut chunk = Vec::with_capacity(chunk_limit as usize);
            let mut limited_reader = (&mut reader).take(chunk_limit.into());
            let Some(byte_count) = limited_reader.read_buf(&mut chunk).now_or_never() else {
                tokio::task::yield_now().await;
                continue;
            };
            let byte_count = byte_count? as u64;
            if byte_count == 0 {
                return Ok(writer.shutdown().await?);
            }
            if self.state.borrow().is_setup_complete {
                let delay = self.wait_for_links(direction, peer, byte_count).await?;
                if delay > TARGET_CHUNK_DELAY {
                    chunk_limit = (chunk_limit / 2).max(SEGMENT_BYTES);
                } else if byte_count == u64::from(chunk_limit) {
                    chunk_limit = (chunk_limit * 2).min(MAX_CHUNK_BYTES);
                }
            }
            writer.write_all(&chunk).await?;
        }
    }

    /// Returns the milliseconds until the machine's link has transmitted `byte_count` more bytes.
    fn reserve_bytes(&self, direction: Direction, byte_count: u64, size_factor: f64) -> f64 {
        let now_ms = self.created_at.elapsed().as_secs_f64() * 1e3;
        self.links.lock()[direction as usize].reserve_scaled_bytes(now_ms, byte_count, size_factor)
    }

    pub(super) fn count_cache_request(&self) {
        self.mirrors.cache_request_count.fetch_add(1, Relaxed);
    }

    /// Waits until the machine's link has transmitted `byte_count` bytes of its cache.
    pub(super) async fn wait_for_uplink(&self, byte_count: u64, size_factor: f64) {
        let delay_ms = self.reserve_bytes(Direction::Upload, byte_count, size_factor);
        if delay_ms > 0.0 {
            tokio::time::sleep(Duration::from_secs_f64(delay_ms / 1e3)).await;
        }
    }

    /// Waits until the machine's link and the mirror's have both transmitted `byte_count` bytes,
    /// and returns the delay that they imposed.
    async fn wait_for_links(
        &self,
        direction: Direction,
        peer: Peer,
        byte_count: u64,
    ) -> Result<Duration> {
        let now = Instant::now();
        let size_factor = match (peer, direction) {
            (Peer::Control, _) | (Peer::Cache, Direction::Upload) => self.size_factor,
            _ => 1.0,
        };
        let mut delay_ms = self.reserve_bytes(direction, byte_count, size_factor);
        if (peer, direction) == (Peer::Cache, Direction::Download) {
            self.mirrors
                .cache_egress_bytes
                .fetch_add(byte_count, Relaxed);
        }
        if let Peer::Mirror {
            index: mirror_index,
        } = peer
        {
            if direction == Direction::Download {
                self.mirrors.egress_bytes.fetch_add(byte_count, Relaxed);
            }
            if self.are_mirrors_limited {
                let reservation = Reservation {
                    mirror_index,
                    direction,
                    byte_count,
                };
                delay_ms = delay_ms.max(self.mirrors.reserve_bytes(reservation).await?);
            }
        }
        let delay = Duration::from_secs_f64(delay_ms / 1e3);
        if now.elapsed() < delay {
            tokio::time::sleep_until(now + delay).await;
        }
        Ok(delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn connections_to_a_mirror_and_to_another_node_share_the_machine_link() {
        const BYTE_COUNT: usize = 100_000;
        let machine = Machine {
            name: String::new(),
            platform: None,
            slots: 1,
            speed: 1.0,
            key_count: 1,
            churn: None,
            download_mbit_s: None,
            upload_mbit_s: Some(8.0),
            serves_cache: false,
            cache_behaviour: Default::default(),
        };
        let (_sender, state) = watch::channel(DriverState {
            is_setup_complete: true,
            ..DriverState::default()
        });
        let shaper = TrafficShaper::new(&machine, 0.5, false, MirrorLinks::new().0, state);
        let exchange_bytes = async |peer| {
            let node = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
            let listener = shaper.bind_listener()?;
            let mut builder = TcpStream::connect(listener.local_addr()?).await?;
            let node_address = node.local_addr()?.to_string();
            tokio::spawn(shaper.clone().run_proxy(listener, Some(node_address), peer));
            let (mut node, _) = node.accept().await?;
            let request = vec![7; BYTE_COUNT];
            let mut received = vec![0; BYTE_COUNT];
            tokio::try_join!(builder.write_all(&request), node.read_exact(&mut received))?;
            assert!(received == request);
            node.write_u32(9).await?;
            builder.read_u32().await
        };
        let start = Instant::now();
        let responses = tokio::try_join!(
            exchange_bytes(Peer::Mirror { index: 0 }),
            exchange_bytes(Peer::Control)
        );
        assert_eq!(responses.unwrap(), (9, 9));
        assert!(start.elapsed() >= Duration::from_millis(145));
        assert_eq!(shaper.mirrors.egress_bytes.load(Relaxed), 4);
    }
}
