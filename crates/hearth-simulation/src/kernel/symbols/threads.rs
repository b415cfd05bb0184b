//! Threads, futexes, clocks and randomness.

use std::ffi::c_void;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use libc::{c_int, c_long, clockid_t, cpu_set_t, pthread_attr_t, pthread_t, timespec};
use rand::Rng;

use super::{forward_call, report_result};
use crate::kernel::context::StartRoutine;
use crate::kernel::files::START_TIME;
use crate::kernel::threads::{
    Destructor, WaitKey, create_thread, join_thread, sleep_for, wait_for_key, yield_thread,
};
use crate::kernel::{SystemResult, with_kernel};

/// The value of the monotonic clock at the start, from which code may subtract durations.
const INITIAL_UPTIME: Duration = Duration::from_secs(1_000_000);
/// Pools are sized by it. A cgroup's quota can lower any higher count, which would change the run.
const CPU_COUNT: usize = 1;

fn convert_duration(time: &timespec) -> Duration {
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Returns the value of `clock` at the start, or `None` for a CPU clock, which stays at 0.
fn get_clock_origin(clock: clockid_t) -> Option<Duration> {
    match clock {
        libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE => Some(START_TIME),
        // The ids from `pthread_getcpuclockid` are negative.
        libc::CLOCK_THREAD_CPUTIME_ID | libc::CLOCK_PROCESS_CPUTIME_ID | ..0 => None,
        _ => Some(INITIAL_UPTIME),
    }
}

#[unsafe(no_mangle)]
extern "C" fn clock_gettime(clock: clockid_t, result: &mut timespec) -> c_int {
    let time = get_clock_origin(clock).map_or(Duration::ZERO, |origin| {
        origin + with_kernel(|kernel| kernel.now)
    });
    result.tv_sec = time.as_secs() as i64;
    result.tv_nsec = time.subsec_nanos().into();
    0
}

#[unsafe(no_mangle)]
extern "C" fn nanosleep(duration: *const timespec, _: *mut timespec) -> c_int {
    clock_nanosleep(libc::CLOCK_MONOTONIC, 0, duration, std::ptr::null_mut())
}

#[unsafe(no_mangle)]
extern "C" fn clock_nanosleep(
    clock: clockid_t,
    flags: c_int,
    time: *const timespec,
    _: *mut timespec,
) -> c_int {
    // SAFETY: the caller passes a valid time.
    let mut duration = convert_duration(unsafe { &*time });
    if flags & libc::TIMER_ABSTIME != 0 {
        let now = get_clock_origin(clock).unwrap_or_default() + with_kernel(|kernel| kernel.now);
        duration = duration.saturating_sub(now);
    }
    sleep_for(duration);
    0
}

#[unsafe(no_mangle)]
extern "C" fn sched_yield() -> c_int {
    yield_thread();
    0
}

#[unsafe(no_mangle)]
extern "C" fn sched_getaffinity(_: libc::pid_t, _: usize, set: &mut cpu_set_t) -> c_int {
    // SAFETY: the indexes are inside the set.
    unsafe {
        libc::CPU_ZERO(set);
        (0..CPU_COUNT).for_each(|index| libc::CPU_SET(index, set));
    }
    0
}

#[unsafe(no_mangle)]
extern "C" fn getrandom(buffer: *mut u8, length: usize, _: libc::c_uint) -> isize {
    if length > 0 {
        // SAFETY: the caller passes a buffer of `length` bytes.
        let buffer = unsafe { std::slice::from_raw_parts_mut(buffer, length) };
        with_kernel(|kernel| kernel.rng.fill_bytes(buffer));
    }
    length as isize
}

fn call_futex(
    word: &AtomicU32,
    operation: c_int,
    value: u32,
    timeout: *const timespec,
) -> SystemResult {
    let key = WaitKey::Futex(word.as_ptr() as usize);
    let command = operation & libc::FUTEX_CMD_MASK;
    match command {
        libc::FUTEX_WAKE => {
            Ok(with_kernel(|kernel| kernel.wake_waiters(key, value as usize)) as isize)
        }
        libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET if word.load(Relaxed) != value => {
            Err(libc::EAGAIN)
        }
        libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET => {
            // SAFETY: a wait has a valid timeout or none.
            let timeout = unsafe { timeout.as_ref() }.map(convert_duration);
            let deadline = if command == libc::FUTEX_WAIT {
                timeout.and_then(|timeout| with_kernel(|kernel| kernel.now).checked_add(timeout))
            } else {
                timeout.map(|time| time.saturating_sub(INITIAL_UPTIME))
            };
            if wait_for_key(key, deadline) {
                Err(libc::ETIMEDOUT)
            } else {
                Ok(0)
            }
        }
        _ => panic!("the futex operation {operation} is not simulated"),
    }
}

#[unsafe(no_mangle)]
extern "C" fn syscall(
    number: c_long,
    first: usize,
    second: usize,
    third: usize,
    fourth: usize,
    fifth: usize,
    sixth: usize,
) -> isize {
    report_result(match number {
        libc::SYS_futex => {
            // SAFETY: the first argument of the call is the address of the word.
            let word = unsafe { AtomicU32::from_ptr(first as *mut u32) };
            call_futex(
                word,
                second as c_int,
                third as u32,
                fourth as *const timespec,
            )
        }
        libc::SYS_getrandom => Ok(getrandom(first as *mut u8, second, 0)),
        // SAFETY: the arguments are the caller's.
        _ => unsafe { forward_call(number, &[first, second, third, fourth, fifth, sixth]) },
    })
}

#[unsafe(no_mangle)]
extern "C" fn pthread_create(
    handle: &mut pthread_t,
    _: *const pthread_attr_t,
    routine: StartRoutine,
    argument: *mut c_void,
) -> c_int {
    *handle = create_thread(routine, argument as usize);
    0
}

#[unsafe(no_mangle)]
extern "C" fn pthread_join(handle: pthread_t, _: *mut *mut c_void) -> c_int {
    join_thread(handle);
    0
}

#[unsafe(no_mangle)]
extern "C" fn pthread_detach(_: pthread_t) -> c_int {
    0
}

/// Installs no handler, so that SIGINT and SIGTERM end the simulation and not one of its nodes.
#[unsafe(no_mangle)]
extern "C" fn sigaction(
    _: c_int,
    _: *const libc::sigaction,
    previous: *mut libc::sigaction,
) -> c_int {
    if !previous.is_null() {
        // SAFETY: the caller passes a valid pointer, and all zeros is the default action.
        unsafe { previous.write_bytes(0, 1) };
    }
    0
}

/// glibc does not know a simulated thread's stack. The standard library then reports no stack overflow.
#[unsafe(no_mangle)]
extern "C" fn pthread_getattr_np(_: pthread_t, _: *mut pthread_attr_t) -> c_int {
    libc::ENOSYS
}

#[unsafe(no_mangle)]
extern "C" fn __cxa_thread_atexit_impl(
    destructor: Destructor,
    value: *mut c_void,
    _: *mut c_void,
) -> c_int {
    with_kernel(|kernel| {
        kernel
            .threads
            .get_current()
            .destructors
            .push((destructor, value as usize))
    });
    0
}
