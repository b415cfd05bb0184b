//! Serves `/dev/random` and `/dev/urandom`: each open yields an endless stream of its own.
//!
//! The open becomes a call to `socket`. The supervisor connects that socket to a thread that writes
//! the stream until the build closes it.

use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use rustix::fs::{OFlags, fcntl_getfl};
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketType};

use super::emulate::{Call, Completion, Disposition};
use crate::error::{Context, check_errno};

/// Each open stream takes a thread and a socket buffer. One more fails with ENFILE.
const MAX_STREAM_COUNT: usize = 2048;
const CHUNK_BYTES: usize = 32 << 10;
/// The bytes of one `sendfile` pass through the thread's stack, which can be as small as a goroutine's.
const MAX_SENT_BYTES: u64 = 256;

impl Call<'_, '_> {
    pub(super) fn open_random_device(&mut self, flags: i32) -> Disposition {
        if Arc::strong_count(&self.shared.random_stream_token) > MAX_STREAM_COUNT {
            return Disposition::Return(-i64::from(libc::ENFILE));
        }
        let socket_type = libc::SOCK_STREAM | flags & libc::O_CLOEXEC;
        self.replace_call(
            libc::SYS_socket,
            &[libc::AF_UNIX as u64, socket_type as u64, 0],
        );
        let is_drained =
            flags & libc::O_ACCMODE != libc::O_RDONLY && self.shared.features.emulates_random_calls;
        Disposition::RunUntilExit(Completion::ConnectRandomStream { is_drained })
    }

    /// Handles a call that sets `O_NONBLOCK`. The flag has no effect on the device, and would let a read
    /// of the socket return only what the supervisor has written so far.
    pub(super) fn keep_random_stream_blocking(&self) -> Disposition {
        let (process_id, descriptor) = (self.task.process.borrow().id, self.get_arguments()[0]);
        match self
            .tracee
            .duplicate_descriptor(process_id, descriptor as i32)
        {
            Ok(file) if is_connected_to_supervisor(&file) => Disposition::Return(0),
            _ => Disposition::Run,
        }
    }

    /// Handles `pread`, its variants and `sendfile`, which no socket supports. Returns `None` unless the call
    /// reads a random stream.
    pub(super) fn read_random_stream(&mut self) -> Option<Disposition> {
        let [first, second, _, fourth, _] = self.get_arguments();
        let is_sendfile = self.number == libc::SYS_sendfile;
        let input = self
            .tracee
            .open_descriptor(if is_sendfile { second } else { first });
        input.filter(|file| is_connected_to_supervisor(file) && fourth as i64 >= 0)?;
        if !is_sendfile {
            let is_vector = self.number != libc::SYS_pread64;
            self.replace_call(
                if is_vector {
                    libc::SYS_readv
                } else {
                    libc::SYS_read
                },
                &[],
            );
            return Some(Disposition::RunUntilExit(Completion::RestoreArguments));
        }
        // A write that fails with EAGAIN would discard bytes. After EINVAL, a program uses `read` instead.
        let output_flags = fcntl_getfl(self.tracee.open_descriptor(first)?).ok()?;
        if output_flags.contains(OFlags::NONBLOCK) {
            return None;
        }
        let length = fourth.min(MAX_SENT_BYTES);
        let (address, bytes) = self
            .tracee
            .read_below_stack(self.get_stack_pointer(), length as usize)?;
        self.tracee
            .write_memory(address, &self.task.random.read_bytes(bytes.len()));
        self.replace_call(libc::SYS_write, &[first, address, length]);
        Some(Disposition::RunUntilExit(Completion::RestoreMemory {
            address,
            bytes,
        }))
    }

    pub(super) fn connect_random_stream(
        &mut self,
        descriptor: i32,
        is_drained: bool,
    ) -> io::Result<()> {
        let process_id = self.task.process.borrow().id;
        // Another thread may have closed the descriptor.
        let Ok(socket) = self.tracee.duplicate_descriptor(process_id, descriptor) else {
            return Ok(());
        };
        let mut writer = connect_socket(&socket).context("connect a random stream")?;
        if is_drained {
            let mut reader = writer.try_clone()?;
            std::thread::Builder::new().spawn(move || io::copy(&mut reader, &mut io::sink()))?;
        }
        let seed = self.task.random.read_bytes(32);
        let mut stream = blake3::Hasher::new().update(&seed).finalize_xof();
        let token = Arc::clone(&self.shared.random_stream_token);
        std::thread::Builder::new().spawn(move || {
            let _token = token;
            let mut chunk = [0; CHUNK_BYTES];
            loop {
                stream.fill(&mut chunk);
                if writer.write_all(&chunk).is_err() {
                    return;
                }
            }
        })?;
        Ok(())
    }
}

pub(super) fn is_connected_to_supervisor(file: &OwnedFd) -> bool {
    // `rustix` cannot represent the process id 0 of an unconnected socket.
    let mut process_id = 0u32;
    let mut length = size_of::<u32>() as u32;
    // SAFETY: the kernel writes at most `length` bytes, which are the first field of `ucred`.
    unsafe {
        libc::getsockopt(
            std::os::fd::AsRawFd::as_raw_fd(file),
            libc::SOL_SOCKET,
            libc::SO_PEERCRED,
            (&raw mut process_id).cast(),
            &raw mut length,
        );
    }
    process_id == std::process::id()
}

fn connect_socket(socket: &OwnedFd) -> io::Result<UnixStream> {
    let listener = net::socket(AddressFamily::UNIX, SocketType::STREAM, None)?;
    net::bind(&listener, &SocketAddrUnix::new_unnamed())?;
    net::listen(&listener, 1)?;
    net::connect(socket, &net::getsockname(&listener)?)?;
    // With this low-water mark, every read waits for its full length, as one of the device does.
    let low_water_mark = i32::MAX;
    // SAFETY: the option's value is one integer, which the kernel only reads.
    check_errno(unsafe {
        libc::setsockopt(
            std::os::fd::AsRawFd::as_raw_fd(socket),
            libc::SOL_SOCKET,
            libc::SO_RCVLOWAT,
            (&raw const low_water_mark).cast(),
            size_of_val(&low_water_mark) as u32,
        )
    })?;
    Ok(net::accept(&listener)?.into())
}
