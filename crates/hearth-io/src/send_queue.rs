//! How much of what a server wrote to a connection its peer has received.

use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::net::TcpStream;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SendCounts {
    pub acknowledged_bytes: u64,
    /// Written, and unsent or unacknowledged. It is 0 once the connection is closed.
    pub queued_bytes: u64,
    pub is_closed: bool,
}

/// The kernel's send queue of one connection. A [`crate::Listener`] adds it to each request's extensions.
#[derive(Debug, Clone)]
pub struct SendQueue(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    socket: RawFd,
    written_bytes: AtomicU64,
    received_bytes: AtomicU64,
    /// Held while `socket` is used, which is open until `is_closed` is set.
    counts: Mutex<SendCounts>,
}

impl SendQueue {
    /// The caller must call [`Self::record_close`] before it drops `stream`.
    pub(crate) fn new(stream: &TcpStream) -> Self {
        Self(Arc::new(Shared {
            socket: stream.as_raw_fd(),
            written_bytes: AtomicU64::new(0),
            received_bytes: AtomicU64::new(0),
            counts: Mutex::default(),
        }))
    }

    /// Returns a number that no other connection has while this value exists.
    pub fn get_id(&self) -> usize {
        Arc::as_ptr(&self.0).addr()
    }

    pub fn read_counts(&self) -> SendCounts {
        let mut counts = self.0.counts.lock();
        let written_bytes = self.0.written_bytes.load(Relaxed);
        if !counts.is_closed && counts.acknowledged_bytes < written_bytes {
            let mut queued_bytes: libc::c_int = 0;
            // SAFETY: the socket is open while `counts` is locked, and the request writes one `c_int`.
            // A failure leaves it at 0.
            unsafe { libc::ioctl(self.0.socket, libc::TIOCOUTQ, &raw mut queued_bytes) };
            counts.queued_bytes = queued_bytes as u64;
            counts.acknowledged_bytes = written_bytes
                .saturating_sub(counts.queued_bytes)
                .max(counts.acknowledged_bytes);
        }
        *counts
    }

    /// Returns the bytes that the server has read from the connection.
    pub fn get_received_bytes(&self) -> u64 {
        self.0.received_bytes.load(Relaxed)
    }

    pub(crate) fn record_read(&self, byte_count: usize) {
        self.0.received_bytes.fetch_add(byte_count as u64, Relaxed);
    }

    pub(crate) fn record_write(&self, byte_count: usize) {
        self.0.written_bytes.fetch_add(byte_count as u64, Relaxed);
    }

    pub(crate) fn record_close(&self) {
        self.read_counts();
        let mut counts = self.0.counts.lock();
        counts.queued_bytes = 0;
        counts.is_closed = true;
    }
}
