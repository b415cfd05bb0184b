//! Stacks and thread-local storage for simulated threads, and the switch between them, on x86-64.

use std::arch::{asm, naked_asm};
use std::ffi::c_void;
use std::mem::MaybeUninit;
use std::ptr::null_mut;

use libc::{c_int, c_long, pthread_attr_t, pthread_t};

const STACK_BYTES: usize = 8 << 20;
const GUARD_BYTES: usize = 64 << 10;
/// Holds the static thread-local storage, and a real thread that exits at once.
const STORAGE_THREAD_STACK_BYTES: usize = 256 << 10;
/// The callee-saved registers that [`switch_context`] pushes.
const SAVED_REGISTER_COUNT: usize = 6;

pub(super) type StartRoutine = extern "C" fn(*mut c_void) -> *mut c_void;

/// Makes a real system call, and returns a negated `errno` on failure.
///
/// # Safety
/// `arguments` must be valid for the call `number`.
pub(super) unsafe fn call_linux(number: c_long, arguments: &[usize]) -> isize {
    let get_argument = |index: usize| arguments.get(index).copied().unwrap_or(0);
    let result;
    // SAFETY: the operands follow the kernel's calling convention.
    unsafe {
        asm!(
            "syscall",
            inlateout("rax") number as isize => result,
            in("rdi") get_argument(0),
            in("rsi") get_argument(1),
            in("rdx") get_argument(2),
            in("r10") get_argument(3),
            in("r8") get_argument(4),
            in("r9") get_argument(5),
            lateout("rcx") _,
            lateout("r11") _,
            options(nostack),
        );
    }
    result
}

/// Returns the upper end of a new stack.
pub(super) fn allocate_stack() -> usize {
    let protection = libc::PROT_READ | libc::PROT_WRITE;
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_STACK;
    // SAFETY: the mapping is new, and the guard is inside it.
    unsafe {
        let start = libc::mmap(null_mut(), STACK_BYTES, protection, flags, -1, 0);
        assert_ne!(start, libc::MAP_FAILED, "cannot map a stack");
        libc::mprotect(start, GUARD_BYTES, libc::PROT_NONE);
        start as usize + STACK_BYTES
    }
}

/// Returns the stack pointer with which [`switch_context`] calls `entry` on the stack below `stack_end`.
///
/// # Safety
/// `stack_end` must come from [`allocate_stack`], and no thread may use that stack.
pub(super) unsafe fn initialize_stack(stack_end: usize, entry: extern "C" fn() -> !) -> usize {
    // The null return address above `entry` aligns the stack and ends a backtrace.
    let mut frame = [0; SAVED_REGISTER_COUNT + 2];
    frame[SAVED_REGISTER_COUNT] = entry as usize;
    let stack_pointer = stack_end - size_of_val(&frame);
    // SAFETY: the frame is inside the unused stack.
    unsafe { (stack_pointer as *mut [usize; SAVED_REGISTER_COUNT + 2]).write(frame) };
    stack_pointer
}

/// Returns new thread-local storage, whose address is both a `pthread_t` and a value for the FS register.
///
/// Only glibc can lay that out, so this starts a real thread. It exits without glibc's cleanup and is
/// never joined, which leaves the storage allocated.
pub(super) fn allocate_thread_storage() -> pthread_t {
    type CreateThread = unsafe extern "C" fn(
        *mut pthread_t,
        *const pthread_attr_t,
        StartRoutine,
        *mut c_void,
    ) -> c_int;
    extern "C" fn exit_thread(_: *mut c_void) -> *mut c_void {
        // SAFETY: neither call takes a buffer. The first keeps the thread id, which glibc's locks compare.
        unsafe {
            call_linux(libc::SYS_set_tid_address, &[0]);
            call_linux(libc::SYS_exit, &[0]);
        }
        unreachable!("the thread has exited")
    }
    let mut handle = 0;
    let mut attributes = MaybeUninit::uninit();
    // SAFETY: `CreateThread` is the type of glibc's function, and `attributes` is initialized first.
    let status = unsafe {
        let symbol = libc::dlsym(libc::RTLD_NEXT, c"pthread_create".as_ptr());
        let create_thread = std::mem::transmute::<*mut c_void, CreateThread>(symbol);
        libc::pthread_attr_init(attributes.as_mut_ptr());
        libc::pthread_attr_setstacksize(attributes.as_mut_ptr(), STORAGE_THREAD_STACK_BYTES);
        // Without guards the mappings merge, and stay below `vm.max_map_count`.
        libc::pthread_attr_setguardsize(attributes.as_mut_ptr(), 0);
        create_thread(&mut handle, attributes.as_ptr(), exit_thread, null_mut())
    };
    assert_eq!(status, 0, "cannot start a real thread");
    handle
}

/// Sets the thread-local tables of `isspace` and its kin. The real thread does so too, but may not have run yet.
pub(super) fn initialize_locale() {
    const GLOBAL_LOCALE: libc::locale_t = -1isize as libc::locale_t;
    // SAFETY: `LC_GLOBAL_LOCALE` is always valid.
    unsafe { libc::uselocale(GLOBAL_LOCALE) };
}

/// Saves the caller's stack pointer in `saved`, and resumes another thread.
///
/// # Safety
/// `stack_pointer` must come from this function or [`initialize_stack`], and `storage` must be that thread's.
#[unsafe(naked)]
pub(super) unsafe extern "C" fn switch_context(
    saved: *mut usize,
    stack_pointer: usize,
    storage: pthread_t,
) {
    naked_asm!(
        "push rbp; push rbx; push r12; push r13; push r14; push r15",
        "mov [rdi], rsp",
        "mov rsp, rsi",
        "wrfsbase rdx",
        "pop r15; pop r14; pop r13; pop r12; pop rbx; pop rbp",
        "ret",
    )
}
