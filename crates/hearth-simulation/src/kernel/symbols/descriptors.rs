//! Sockets and `epoll`, and the calls on real files that can block or that depend on real time.

use std::net::Ipv4Addr;
use std::slice::{from_raw_parts, from_raw_parts_mut};
use std::time::Duration;

use libc::{c_char, c_int, c_uint, c_ulong, epoll_event, iovec, sockaddr_in, socklen_t};

use super::{forward_call, report_result};
use crate::kernel::descriptors::{Object, is_simulated};
use crate::kernel::threads::{WaitKey, sleep_for, wait_for_key, yield_thread};
use crate::kernel::{DRIVER_PROCESS, KERNEL, Kernel, SystemResult, with_kernel};

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);

fn call_kernel(operation: impl FnOnce(&mut Kernel) -> SystemResult) -> c_int {
    report_result(with_kernel(operation)) as c_int
}

fn create_descriptor(object: Object) -> c_int {
    with_kernel(|kernel| kernel.create_descriptor(object))
}

fn write_address(port: u16, address: &mut sockaddr_in, length: &mut socklen_t) -> isize {
    address.sin_family = libc::AF_INET as u16;
    address.sin_port = port.to_be();
    address.sin_addr.s_addr = Ipv4Addr::LOCALHOST.to_bits().to_be();
    *length = size_of::<sockaddr_in>() as socklen_t;
    0
}

#[unsafe(no_mangle)]
extern "C" fn socket(domain: c_int, kind: c_int, _: c_int) -> c_int {
    match domain {
        libc::AF_INET if kind & !(libc::SOCK_CLOEXEC | libc::SOCK_NONBLOCK) == libc::SOCK_DGRAM => {
            create_descriptor(Object::Datagram { port: 0 })
        }
        libc::AF_INET => create_descriptor(Object::Socket { port: 0 }),
        _ => report_result(Err(libc::EAFNOSUPPORT)) as c_int,
    }
}

#[unsafe(no_mangle)]
extern "C" fn bind(descriptor: c_int, address: &sockaddr_in, _: socklen_t) -> c_int {
    call_kernel(|kernel| kernel.bind_socket(descriptor, u16::from_be(address.sin_port)))
}

#[unsafe(no_mangle)]
extern "C" fn listen(descriptor: c_int, _: c_int) -> c_int {
    call_kernel(|kernel| kernel.listen_on_socket(descriptor))
}

#[unsafe(no_mangle)]
extern "C" fn connect(descriptor: c_int, address: &sockaddr_in, _: socklen_t) -> c_int {
    call_kernel(|kernel| kernel.connect_socket(descriptor, u16::from_be(address.sin_port)))
}

#[unsafe(no_mangle)]
extern "C" fn accept4(
    listener: c_int,
    address: &mut sockaddr_in,
    length: &mut socklen_t,
    _: c_int,
) -> c_int {
    call_kernel(|kernel| {
        let descriptor = kernel.accept_connection(listener)?;
        write_address(kernel.get_peer_port(descriptor)?, address, length);
        Ok(descriptor as isize)
    })
}

#[unsafe(no_mangle)]
extern "C" fn getsockname(
    descriptor: c_int,
    address: &mut sockaddr_in,
    length: &mut socklen_t,
) -> c_int {
    call_kernel(|kernel| {
        Ok(write_address(
            kernel.get_local_port(descriptor)?,
            address,
            length,
        ))
    })
}

#[unsafe(no_mangle)]
extern "C" fn getpeername(
    descriptor: c_int,
    address: &mut sockaddr_in,
    length: &mut socklen_t,
) -> c_int {
    call_kernel(|kernel| {
        Ok(write_address(
            kernel.get_peer_port(descriptor)?,
            address,
            length,
        ))
    })
}

#[unsafe(no_mangle)]
extern "C" fn setsockopt(_: c_int, _: c_int, _: c_int, _: *const u8, _: socklen_t) -> c_int {
    0
}

#[unsafe(no_mangle)]
extern "C" fn getsockopt(
    descriptor: c_int,
    level: c_int,
    name: c_int,
    value: *mut c_int,
    _: *mut socklen_t,
) -> c_int {
    call_kernel(|kernel| {
        if (level, name) != (libc::SOL_SOCKET, libc::SO_ERROR) {
            return Err(libc::ENOPROTOOPT);
        }
        // SAFETY: the value of this option is a `c_int`.
        unsafe { value.write(kernel.get_socket_error(descriptor).unwrap_or(0)) };
        Ok(0)
    })
}

#[unsafe(no_mangle)]
extern "C" fn shutdown(descriptor: c_int, _: c_int) -> c_int {
    call_kernel(|kernel| kernel.shut_down_socket(descriptor))
}

#[unsafe(no_mangle)]
extern "C" fn read(descriptor: c_int, buffer: *mut u8, length: usize) -> isize {
    // SAFETY: the caller passes a buffer of `length` bytes.
    report_result(unsafe {
        if is_simulated(descriptor) {
            with_kernel(|kernel| {
                kernel.receive_bytes(descriptor, from_raw_parts_mut(buffer, length))
            })
        } else {
            forward_call(
                libc::SYS_read,
                &[descriptor as usize, buffer as usize, length],
            )
        }
    })
}

#[unsafe(no_mangle)]
extern "C" fn recv(descriptor: c_int, buffer: *mut u8, length: usize, _: c_int) -> isize {
    read(descriptor, buffer, length)
}

/// Returns whether `bytes` went to the log. The message of a panic inside the kernel does not.
fn redirect_output(descriptor: c_int, bytes: &[u8]) -> bool {
    KERNEL.try_lock().is_ok_and(|mut kernel| {
        let is_driver = kernel.threads.get_current().process == DRIVER_PROCESS;
        let is_logged =
            descriptor == libc::STDERR_FILENO || (descriptor == libc::STDOUT_FILENO && !is_driver);
        is_logged && kernel.append_to_log(bytes)
    })
}

#[unsafe(no_mangle)]
extern "C" fn write(descriptor: c_int, buffer: *const u8, length: usize) -> isize {
    // SAFETY: the caller passes a buffer of `length` bytes.
    let bytes = unsafe { from_raw_parts(buffer, length) };
    report_result(if is_simulated(descriptor) {
        with_kernel(|kernel| kernel.send_bytes(descriptor, &[bytes]))
    } else if redirect_output(descriptor, bytes) {
        Ok(length as isize)
    } else {
        // SAFETY: the arguments are the caller's.
        unsafe {
            forward_call(
                libc::SYS_write,
                &[descriptor as usize, buffer as usize, length],
            )
        }
    })
}

#[unsafe(no_mangle)]
extern "C" fn send(descriptor: c_int, buffer: *const u8, length: usize, _: c_int) -> isize {
    write(descriptor, buffer, length)
}

#[unsafe(no_mangle)]
extern "C" fn writev(descriptor: c_int, vectors: *const iovec, count: c_int) -> isize {
    // SAFETY: the caller passes `count` valid buffers.
    report_result(unsafe {
        if is_simulated(descriptor) {
            let buffers: Vec<&[u8]> = from_raw_parts(vectors, count as usize)
                .iter()
                .map(|vector| from_raw_parts(vector.iov_base.cast(), vector.iov_len))
                .collect();
            with_kernel(|kernel| kernel.send_bytes(descriptor, &buffers))
        } else {
            forward_call(
                libc::SYS_writev,
                &[descriptor as usize, vectors as usize, count as usize],
            )
        }
    })
}

#[unsafe(no_mangle)]
extern "C" fn close(descriptor: c_int) -> c_int {
    call_kernel(|kernel| {
        if is_simulated(descriptor) {
            return kernel.close_descriptor(descriptor);
        }
        kernel.files.lock_owners.remove(&descriptor);
        // SAFETY: the argument is the caller's.
        unsafe { forward_call(libc::SYS_close, &[descriptor as usize]) }
    })
}

fn record_lock(kernel: &mut Kernel, descriptor: c_int) {
    let process = kernel.threads.get_current().process;
    kernel.files.lock_owners.insert(descriptor, process);
}

#[unsafe(no_mangle)]
extern "C" fn fcntl(descriptor: c_int, command: c_int, argument: usize) -> c_int {
    call_kernel(|kernel| match command {
        _ if !is_simulated(descriptor) => {
            if command == libc::F_OFD_SETLK {
                record_lock(kernel, descriptor);
            }
            // SAFETY: the arguments are the caller's.
            unsafe {
                forward_call(
                    libc::SYS_fcntl,
                    &[descriptor as usize, command as usize, argument],
                )
            }
        }
        libc::F_DUPFD_CLOEXEC => kernel.descriptors.duplicate_descriptor(descriptor),
        libc::F_GETFL => Ok(libc::O_NONBLOCK as isize),
        _ => Ok(0),
    })
}

#[unsafe(no_mangle)]
extern "C" fn ioctl(descriptor: c_int, request: c_ulong, argument: *mut c_int) -> c_int {
    call_kernel(|kernel| match request {
        // SAFETY: the arguments are the caller's.
        _ if !is_simulated(descriptor) => unsafe {
            forward_call(
                libc::SYS_ioctl,
                &[descriptor as usize, request as usize, argument as usize],
            )
        },
        libc::TIOCOUTQ => {
            let byte_count = kernel.count_unacknowledged_bytes(descriptor)?;
            // SAFETY: the result of this request is a `c_int`.
            unsafe { argument.write(byte_count as c_int) };
            Ok(0)
        }
        libc::FIONBIO => Ok(0),
        _ => Err(libc::ENOTTY),
    })
}

#[unsafe(no_mangle)]
extern "C" fn eventfd(_: c_uint, _: c_int) -> c_int {
    create_descriptor(Object::Waker)
}

#[unsafe(no_mangle)]
extern "C" fn epoll_create1(_: c_int) -> c_int {
    create_descriptor(Object::Epoll(Default::default()))
}

/// A real descriptor, such as tokio's pipe for signals, is never ready.
#[unsafe(no_mangle)]
extern "C" fn epoll_ctl(
    epoll: c_int,
    operation: c_int,
    descriptor: c_int,
    event: Option<&epoll_event>,
) -> c_int {
    if !is_simulated(descriptor) {
        return 0;
    }
    let event = event.filter(|_| operation != libc::EPOLL_CTL_DEL);
    call_kernel(|kernel| kernel.set_registration(descriptor, event.map(|event| (epoll, event.u64))))
}

#[unsafe(no_mangle)]
extern "C" fn epoll_wait(
    epoll: c_int,
    buffer: *mut epoll_event,
    max_count: c_int,
    timeout_ms: c_int,
) -> c_int {
    let timeout = u64::try_from(timeout_ms).ok().map(Duration::from_millis);
    let deadline = timeout.map(|timeout| with_kernel(|kernel| kernel.now) + timeout);
    // A runtime that always has work would otherwise stop the clock and every other process.
    yield_thread();
    let mut has_timed_out = timeout_ms == 0;
    loop {
        let events = with_kernel(|kernel| kernel.take_events(epoll, max_count as usize));
        if has_timed_out || !events.is_empty() {
            // SAFETY: the caller's buffer holds `max_count` events.
            unsafe { buffer.copy_from(events.as_ptr(), events.len()) };
            return events.len() as c_int;
        }
        has_timed_out = wait_for_key(WaitKey::Epoll(epoll), deadline);
    }
}

#[unsafe(no_mangle)]
extern "C" fn flock(descriptor: c_int, operation: c_int) -> c_int {
    loop {
        let arguments = [descriptor as usize, (operation | libc::LOCK_NB) as usize];
        // SAFETY: the call takes no buffer.
        match unsafe { forward_call(libc::SYS_flock, &arguments) } {
            Err(libc::EWOULDBLOCK) if operation & libc::LOCK_NB == 0 => {
                sleep_for(LOCK_POLL_INTERVAL)
            }
            result => {
                with_kernel(|kernel| record_lock(kernel, descriptor));
                return report_result(result) as c_int;
            }
        }
    }
}

/// Only takes time. A killed process keeps its unsynced writes, as it does on Linux.
#[unsafe(no_mangle)]
extern "C" fn fsync(_: c_int) -> c_int {
    let duration = with_kernel(|kernel| {
        let latency = kernel.processes[kernel.threads.get_current().process]
            .sync_latency
            .clone();
        (!latency.is_empty()).then(|| kernel.draw_duration(latency))
    });
    if let Some(duration) = duration {
        sleep_for(duration);
    }
    0
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}

#[unsafe(no_mangle)]
extern "C" fn statx(
    directory: c_int,
    path: *const c_char,
    flags: c_int,
    mask: c_uint,
    status: *mut libc::statx,
) -> c_int {
    let arguments = [
        directory as usize,
        path as usize,
        flags as usize,
        mask as usize,
        status as usize,
    ];
    call_kernel(|kernel| {
        // SAFETY: the arguments are the caller's, and a successful call has filled `status`.
        let status = unsafe {
            forward_call(libc::SYS_statx, &arguments)?;
            &mut *status
        };
        kernel.virtualize_timestamp(status.stx_ino, &mut status.stx_mtime);
        kernel.virtualize_timestamp(status.stx_ino, &mut status.stx_ctime);
        Ok(0)
    })
}
