//! Sizes the receive buffer of a connection whose reader is paced.
//!
//! The kernel would grow it to megabytes and fill it at the speed of the link, whatever the reader's rate.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::time::Duration;

use hyper_util::client::legacy::connect::{Connection, HttpInfo};
use socket2::{SockAddr, SockRef, Socket};

use crate::Rate;

/// The kernel doubles it, which covers the window that the handshake has already advertised.
const MIN_BUFFER_BYTES: usize = 32 << 10;
/// Added to the round-trip time, for its variation and the reader's turns.
const EXTRA_DELAY: Duration = Duration::from_millis(10);
const MAX_BUFFER_PATH: &str = "/proc/sys/net/core/rmem_max";

/// Limits the buffer of `connection` to what `rate` needs. A failure only allows longer bursts.
pub(crate) fn limit_receive_buffer<C: Connection>(connection: C, rate: Rate) -> C {
    let mut extensions = axum::http::Extensions::new();
    connection.connected().get_extras(&mut extensions);
    if let Some(info) = extensions.get::<HttpInfo>()
        && let Err(error) = resize_matching_socket(info, rate)
    {
        tracing::debug!(%error, "cannot limit a receive buffer");
    }
    connection
}

/// reqwest exposes neither `SO_RCVBUF` nor the descriptor, so the socket is found by its addresses.
fn resize_matching_socket(info: &HttpInfo, rate: Rate) -> io::Result<()> {
    for entry in fs_err::read_dir("/proc/self/fd")? {
        let Ok(descriptor) = entry?.file_name().to_string_lossy().parse::<RawFd>() else {
            continue;
        };
        // SAFETY: a descriptor that another thread closes is only asked for its address, which then
        // fails or differs. The matching one is open, because the caller owns its connection.
        let descriptor = unsafe { BorrowedFd::borrow_raw(descriptor) };
        let socket = SockRef::from(&descriptor);
        let convert_address = |address: io::Result<SockAddr>| address.ok()?.as_socket();
        if convert_address(socket.local_addr()) == Some(info.local_addr())
            && convert_address(socket.peer_addr()) == Some(info.remote_addr())
        {
            return resize_buffer(&socket, rate);
        }
    }
    Err(io::Error::other(
        "no descriptor has the connection's addresses",
    ))
}

fn resize_buffer(socket: &Socket, rate: Rate) -> io::Result<()> {
    let info = read_tcp_info(socket)?;
    let delay = Duration::from_micros(info.tcpi_rtt.into()) + EXTRA_DELAY;
    let size = ((rate.get_bytes_per_second() * delay.as_secs_f64()) as usize)
        .max(MIN_BUFFER_BYTES)
        // A window below two segments stalls, and those of loopback have 64 KiB.
        .max(2 * info.tcpi_advmss as usize);
    let max_size = fs_err::read_to_string(MAX_BUFFER_PATH)?.trim().parse();
    // Only the kernel's own tuning can exceed the maximum, and a smaller buffer would miss the rate.
    if size <= max_size.map_err(io::Error::other)? {
        socket.set_recv_buffer_size(size)?;
    }
    Ok(())
}

fn read_tcp_info(socket: &Socket) -> io::Result<libc::tcp_info> {
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: all zeros is a valid `tcp_info`, of which the call writes at most `size` bytes.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let pointer = (&raw mut info).cast();
        match libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            pointer,
            &raw mut size,
        ) {
            0 => Ok(info),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
