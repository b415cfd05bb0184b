//! Non-blocking TCP between the processes, with random latency and flows that can be blocked.
//! All processes share one address, so a port identifies a listener.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::Read;
use std::ops::Range;
use std::time::Duration;

use libc::c_int;
use rand::RngExt;

use super::descriptors::Object;
use super::{Kernel, ProcessId, SystemResult, Timer};

/// The bytes that a sender can be ahead of its reader.
const WINDOW_BYTES: usize = 1 << 20;
const EPHEMERAL_PORTS: Range<u16> = 32_768..61_000;
/// The share of packets that arrive only after [`RETRANSMISSION_DELAY`].
const LOSS_PROBABILITY: f64 = 0.001;
const RETRANSMISSION_DELAY: Range<Duration> = Duration::from_millis(1)..Duration::from_millis(200);

/// The packets that one process sends to another on the connections that one of the two opened.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Flow {
    pub sender: ProcessId,
    pub receiver: ProcessId,
    /// Whether `sender` opened the connection.
    pub is_request: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Endpoint {
    connection_id: u64,
    is_server: bool,
}

impl Endpoint {
    fn get_peer(self) -> Self {
        Self {
            is_server: !self.is_server,
            ..self
        }
    }
}

enum Packet {
    Open,
    Accept,
    Data(Vec<u8>),
    Finish,
    /// Carries the `errno` for the receiver.
    Reset(c_int),
}

#[derive(Default)]
struct Socket {
    process: ProcessId,
    port: u16,
    descriptor: Option<c_int>,
    /// The packets on their way to this socket, with their earliest arrival times.
    in_flight: VecDeque<(Duration, Packet)>,
    in_flight_bytes: usize,
    received: VecDeque<u8>,
    is_connected: bool,
    has_sent_finish: bool,
    has_received_finish: bool,
    is_closed: bool,
    error: Option<c_int>,
}

#[derive(Default)]
pub(super) struct Network {
    pub latency: Range<Duration>,
    sockets: BTreeMap<Endpoint, Socket>,
    connection_count: u64,
    /// The descriptor that listens on each port.
    listeners: BTreeMap<u16, c_int>,
    /// The ports of the bound UDP sockets.
    datagram_ports: BTreeSet<u16>,
    /// The last process that bound each port. A blocked flow also hides that it has stopped.
    port_owners: BTreeMap<u16, ProcessId>,
    /// The number of faults that block each flow.
    block_counts: BTreeMap<Flow, usize>,
    /// The receivers whose next packet is blocked.
    blocked_endpoints: BTreeSet<Endpoint>,
}

impl Network {
    fn get_socket(&mut self, endpoint: Endpoint) -> &mut Socket {
        self.sockets
            .get_mut(&endpoint)
            .expect("one end of the connection is open")
    }

    fn count_window_bytes(&self, sender: Endpoint) -> usize {
        let receiver = &self.sockets[&sender.get_peer()];
        WINDOW_BYTES - receiver.in_flight_bytes - receiver.received.len()
    }

    pub(super) fn compute_readiness(&self, endpoint: Endpoint) -> c_int {
        let socket = &self.sockets[&endpoint];
        if socket.error.is_some() {
            return libc::EPOLLIN | libc::EPOLLOUT | libc::EPOLLERR | libc::EPOLLHUP;
        }
        let conditions = [
            (libc::EPOLLIN, !socket.received.is_empty()),
            (libc::EPOLLIN | libc::EPOLLRDHUP, socket.has_received_finish),
            (
                libc::EPOLLOUT,
                socket.is_connected && self.count_window_bytes(endpoint) > 0,
            ),
        ];
        let ready = conditions.iter().filter(|(_, is_ready)| *is_ready);
        ready.fold(0, |readiness, (flags, _)| readiness | flags)
    }

    pub(super) fn block_flows(&mut self, flows: &[Flow]) {
        for flow in flows {
            *self.block_counts.entry(*flow).or_default() += 1;
        }
    }
}

impl Kernel {
    pub(super) fn unblock_flows(&mut self, flows: &[Flow]) {
        for flow in flows {
            *self.network.block_counts.entry(*flow).or_default() -= 1;
        }
        for endpoint in std::mem::take(&mut self.network.blocked_endpoints) {
            let due_time = self.now + self.draw_duration(RETRANSMISSION_DELAY);
            self.add_timer(due_time, Timer::DeliverPackets(endpoint));
        }
    }

    fn get_endpoint(&mut self, descriptor: c_int) -> Result<Endpoint, c_int> {
        match self.descriptors.get_object(descriptor)? {
            Object::Stream(endpoint) => Ok(*endpoint),
            _ => Err(libc::ENOTCONN),
        }
    }

    pub(super) fn bind_socket(&mut self, descriptor: c_int, mut port: u16) -> SystemResult {
        if let Object::Datagram { port: bound_port } = self.descriptors.get_object(descriptor)? {
            if !self.network.datagram_ports.insert(port) {
                return Err(libc::EADDRINUSE);
            }
            *bound_port = port;
            return Ok(0);
        }
        let owners = &mut self.network.port_owners;
        let process = self.threads.get_current().process;
        if port == 0 {
            let free_port = { EPHEMERAL_PORTS }.find(|port| !owners.contains_key(port));
            port = free_port.ok_or(libc::EADDRINUSE)?;
        } else if self.network.listeners.contains_key(&port) {
            return Err(libc::EADDRINUSE);
        }
        owners.insert(port, process);
        *self.descriptors.get_object(descriptor)? = Object::Socket { port };
        Ok(0)
    }

    pub(super) fn listen_on_socket(&mut self, descriptor: c_int) -> SystemResult {
        let object = self.descriptors.get_object(descriptor)?;
        let Object::Socket { port } = *object else {
            return Err(libc::EINVAL);
        };
        *object = Object::Listener {
            port,
            backlog: VecDeque::new(),
        };
        self.network.listeners.insert(port, descriptor);
        Ok(0)
    }

    pub(super) fn connect_socket(&mut self, descriptor: c_int, port: u16) -> SystemResult {
        let network = &mut self.network;
        let server_process = *network.port_owners.get(&port).ok_or(libc::ECONNREFUSED)?;
        network.connection_count += 1;
        let client = Endpoint {
            connection_id: network.connection_count,
            is_server: false,
        };
        *self.descriptors.get_object(descriptor)? = Object::Stream(client);
        let port_offset = network.connection_count % EPHEMERAL_PORTS.len() as u64;
        let client_socket = Socket {
            process: self.threads.get_current().process,
            port: EPHEMERAL_PORTS.start + port_offset as u16,
            descriptor: Some(descriptor),
            ..Socket::default()
        };
        let server_socket = Socket {
            process: server_process,
            port,
            ..Socket::default()
        };
        network
            .sockets
            .extend([(client, client_socket), (client.get_peer(), server_socket)]);
        self.send_packet(client, Packet::Open);
        Err(libc::EINPROGRESS)
    }

    /// Returns the descriptor of the next connection.
    pub(super) fn accept_connection(&mut self, listener: c_int) -> Result<c_int, c_int> {
        let Object::Listener { backlog, .. } = self.descriptors.get_object(listener)? else {
            return Err(libc::EINVAL);
        };
        let endpoint = backlog.pop_front().ok_or(libc::EAGAIN)?;
        let descriptor = self.create_descriptor(Object::Stream(endpoint));
        self.network.get_socket(endpoint).descriptor = Some(descriptor);
        Ok(descriptor)
    }

    pub(super) fn get_local_port(&mut self, descriptor: c_int) -> Result<u16, c_int> {
        match *self.descriptors.get_object(descriptor)? {
            Object::Socket { port } | Object::Datagram { port } | Object::Listener { port, .. } => {
                Ok(port)
            }
            Object::Stream(endpoint) => Ok(self.network.get_socket(endpoint).port),
            Object::Epoll(_) | Object::Waker => Err(libc::ENOTSOCK),
        }
    }

    pub(super) fn get_peer_port(&mut self, descriptor: c_int) -> Result<u16, c_int> {
        let peer = self.get_endpoint(descriptor)?.get_peer();
        Ok(self.network.get_socket(peer).port)
    }

    pub(super) fn get_socket_error(&mut self, descriptor: c_int) -> Option<c_int> {
        let endpoint = self.get_endpoint(descriptor).ok()?;
        self.network.get_socket(endpoint).error
    }

    pub(super) fn count_unacknowledged_bytes(&mut self, descriptor: c_int) -> Result<usize, c_int> {
        let peer = self.get_endpoint(descriptor)?.get_peer();
        Ok(self.network.get_socket(peer).in_flight_bytes)
    }

    pub(super) fn send_bytes(&mut self, descriptor: c_int, buffers: &[&[u8]]) -> SystemResult {
        if let Object::Waker = self.descriptors.get_object(descriptor)? {
            self.report_change(descriptor);
            return Ok(size_of::<u64>() as isize);
        }
        let endpoint = self.get_endpoint(descriptor)?;
        let window_bytes = self.network.count_window_bytes(endpoint);
        let socket = self.network.get_socket(endpoint);
        if socket.error.is_some() || socket.has_sent_finish {
            return Err(libc::EPIPE);
        } else if window_bytes == 0 || !socket.is_connected {
            return Err(libc::EAGAIN);
        }
        let mut bytes = buffers.concat();
        bytes.truncate(window_bytes);
        let byte_count = bytes.len();
        self.trace.update(&self.now.as_nanos().to_le_bytes());
        self.trace.update(&descriptor.to_le_bytes());
        self.trace.update(&bytes);
        self.network.get_socket(endpoint.get_peer()).in_flight_bytes += byte_count;
        self.send_packet(endpoint, Packet::Data(bytes));
        Ok(byte_count as isize)
    }

    pub(super) fn receive_bytes(&mut self, descriptor: c_int, buffer: &mut [u8]) -> SystemResult {
        let endpoint = self.get_endpoint(descriptor)?;
        let is_window_full = self.network.count_window_bytes(endpoint.get_peer()) == 0;
        let socket = self.network.get_socket(endpoint);
        if socket.received.is_empty() && !socket.has_received_finish {
            return Err(socket.error.unwrap_or(libc::EAGAIN));
        }
        // tokio takes a short read to mean that nothing more has arrived.
        let byte_count = buffer.len().min(socket.received.len());
        socket
            .received
            .read_exact(&mut buffer[..byte_count])
            .map_err(|_| libc::EIO)?;
        if is_window_full {
            self.report_socket_change(endpoint.get_peer());
        }
        Ok(byte_count as isize)
    }

    pub(super) fn shut_down_socket(&mut self, descriptor: c_int) -> SystemResult {
        let endpoint = self.get_endpoint(descriptor)?;
        self.network.get_socket(endpoint).has_sent_finish = true;
        self.send_packet(endpoint, Packet::Finish);
        Ok(0)
    }

    pub(super) fn close_socket(&mut self, object: Object) {
        match object {
            Object::Listener { port, backlog } => {
                self.network.listeners.remove(&port);
                for endpoint in backlog {
                    self.close_endpoint(endpoint, Packet::Reset(libc::ECONNRESET));
                }
            }
            Object::Stream(endpoint) => self.close_endpoint(endpoint, Packet::Finish),
            Object::Datagram { port } => drop(self.network.datagram_ports.remove(&port)),
            Object::Epoll(_) | Object::Waker | Object::Socket { .. } => {}
        }
    }

    fn close_endpoint(&mut self, endpoint: Endpoint, last_packet: Packet) {
        let socket = self.network.get_socket(endpoint);
        socket.is_closed = true;
        socket.descriptor = None;
        let has_unread_bytes = !socket.received.is_empty();
        if self.network.get_socket(endpoint.get_peer()).is_closed {
            self.network.sockets.remove(&endpoint);
            self.network.sockets.remove(&endpoint.get_peer());
        } else if has_unread_bytes {
            self.send_packet(endpoint, Packet::Reset(libc::ECONNRESET));
        } else {
            self.send_packet(endpoint, last_packet);
        }
    }

    fn send_packet(&mut self, sender: Endpoint, packet: Packet) {
        let mut arrival_time = self.now + self.draw_duration(self.network.latency.clone());
        if self.rng.random_bool(LOSS_PROBABILITY) {
            arrival_time += self.draw_duration(RETRANSMISSION_DELAY);
        }
        let receiver = sender.get_peer();
        self.network
            .get_socket(receiver)
            .in_flight
            .push_back((arrival_time, packet));
        self.add_timer(arrival_time, Timer::DeliverPackets(receiver));
    }

    fn report_socket_change(&mut self, endpoint: Endpoint) {
        if let Some(descriptor) = self
            .network
            .sockets
            .get(&endpoint)
            .and_then(|socket| socket.descriptor)
        {
            self.report_change(descriptor);
        }
    }

    /// Delivers the packets for `receiver` that are due, in order, unless their flow is blocked.
    pub(super) fn deliver_packets(&mut self, receiver: Endpoint) {
        let network = &mut self.network;
        let Some(socket) = network.sockets.get(&receiver) else {
            return;
        };
        let flow = Flow {
            sender: network.sockets[&receiver.get_peer()].process,
            receiver: socket.process,
            is_request: receiver.is_server,
        };
        let is_blocked = |flow| {
            network
                .block_counts
                .get(&flow)
                .is_some_and(|count| *count > 0)
        };
        // A process that loses only its responses still accepts connections.
        let is_accepting = matches!(socket.in_flight.front(), Some((_, Packet::Accept)))
            && !is_blocked(Flow {
                is_request: true,
                ..flow
            });
        if is_blocked(flow) && !is_accepting {
            network.blocked_endpoints.insert(receiver);
            return;
        }
        while let Some(socket) = self.network.sockets.get_mut(&receiver)
            && let Some((_, packet)) = socket.in_flight.pop_front_if(|(time, _)| *time <= self.now)
        {
            match packet {
                Packet::Open => self.open_connection(receiver),
                Packet::Accept => {
                    socket.is_connected = true;
                    self.report_socket_change(receiver);
                    // The next packet may be blocked.
                    return self.deliver_packets(receiver);
                }
                Packet::Data(_) if socket.is_closed => {
                    self.send_packet(receiver, Packet::Reset(libc::ECONNRESET))
                }
                Packet::Data(bytes) => {
                    socket.in_flight_bytes -= bytes.len();
                    socket.received.extend(&bytes);
                }
                Packet::Finish => socket.has_received_finish = true,
                Packet::Reset(error) => socket.error = socket.error.or(Some(error)),
            }
            self.report_socket_change(receiver);
        }
    }

    fn open_connection(&mut self, server: Endpoint) {
        let port = self.network.get_socket(server).port;
        if let Some(&listener) = self.network.listeners.get(&port)
            && let Ok(Object::Listener { backlog, .. }) = self.descriptors.get_object(listener)
        {
            backlog.push_back(server);
            // The listener may have bound the port after the client's call.
            let process = self.network.port_owners[&port];
            let socket = self.network.get_socket(server);
            socket.process = process;
            socket.is_connected = true;
            self.send_packet(server, Packet::Accept);
            self.report_change(listener);
        } else {
            self.close_endpoint(server, Packet::Reset(libc::ECONNREFUSED));
        }
    }
}
