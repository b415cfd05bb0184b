//! The functions of libc that the kernel replaces. Each has the contract of its manual page, as far as
//! the standard library, tokio and their dependencies use it.
//!
//! A variadic function is declared with integer parameters, which x86-64 passes in the same registers.

mod descriptors;
mod threads;

use libc::{c_int, c_long};

use super::SystemResult;
use super::context::call_linux;

/// Converts `result` to libc's convention.
fn report_result(result: SystemResult) -> isize {
    result.unwrap_or_else(|error| {
        // SAFETY: the location is the calling thread's own.
        unsafe { *libc::__errno_location() = error };
        -1
    })
}

/// # Safety
/// `arguments` must be valid for the call `number`.
unsafe fn forward_call(number: c_long, arguments: &[usize]) -> SystemResult {
    // SAFETY: the caller guarantees it.
    match unsafe { call_linux(number, arguments) } {
        error @ -4095..0 => Err(-error as c_int),
        value => Ok(value),
    }
}
