//! Emulates the priority and the resource limits whose real values are the builder's.
//!
//! Each emulating function returns the call's result.

use std::cell::Cell;
use std::collections::HashMap;
use std::rc::Rc;

use libc::{RLIM_INFINITY, SCHED_BATCH, SCHED_IDLE, SCHED_OTHER, SCHED_RESET_ON_FORK, c_long};
use rustix::io::Errno;
use rustix::process::Resource;

use super::scheduling::is_process_absent;
use super::stub::DEFAULT_REGIONS;
use super::tracee::{Tracee, encode_words};

pub(in crate::helper) const PRIORITY_CALLS: [c_long; 6] = [
    libc::SYS_getpriority,
    libc::SYS_setpriority,
    libc::SYS_sched_getattr,
    libc::SYS_sched_setattr,
    libc::SYS_sched_getscheduler,
    libc::SYS_sched_setscheduler,
];
/// Each call on a resource limit, and the index of the argument that names the resource.
pub(in crate::helper) const LIMIT_CALLS: [(c_long, u32); 3] = [
    (libc::SYS_getrlimit, 0),
    (libc::SYS_setrlimit, 0),
    (libc::SYS_prlimit64, 1),
];
const RESOURCE_COUNT: usize = 16;
/// The size of the first version of `struct sched_attr`.
const SCHEDULING_ATTRIBUTE_BYTES: u64 = 48;

#[derive(Clone)]
struct Attributes {
    nice_value: i32,
    /// It can include `SCHED_RESET_ON_FORK`.
    policy: i32,
    /// The soft and hard limit of each resource. The threads of a process share them.
    limits: Rc<Cell<[[u64; 2]; RESOURCE_COUNT]>>,
}

impl Default for Attributes {
    fn default() -> Self {
        let mut limits = [[RLIM_INFINITY; 2]; RESOURCE_COUNT];
        limits[Resource::Nice as usize] = [0; 2];
        limits[Resource::Rtprio as usize] = [0; 2];
        Self {
            nice_value: 0,
            policy: SCHED_OTHER,
            limits: Rc::new(Cell::new(limits)),
        }
    }
}

impl Attributes {
    fn create_child(&self, is_thread: bool) -> Self {
        Self {
            nice_value: self.nice_value,
            policy: self.policy & !SCHED_RESET_ON_FORK,
            limits: if is_thread {
                Rc::clone(&self.limits)
            } else {
                Rc::new(Cell::new(self.limits.get()))
            },
        }
    }

    /// Applies the rules of Linux for a user without privileges.
    fn set_policy(&mut self, policy: i32, priority: i32, nice_value: i32) -> Result<i64, Errno> {
        let class = policy & !SCHED_RESET_ON_FORK;
        match (class, priority) {
            (SCHED_OTHER | SCHED_BATCH | SCHED_IDLE, 0) => {}
            (libc::SCHED_FIFO | libc::SCHED_RR, 1..=99) => return Err(Errno::PERM),
            _ => return Err(Errno::INVAL),
        }
        let nice_value = match class {
            SCHED_IDLE => self.nice_value,
            _ => nice_value.min(19),
        };
        if nice_value < self.nice_value
            || self.policy & !SCHED_RESET_ON_FORK == SCHED_IDLE && class != SCHED_IDLE
            || self.policy & !policy & SCHED_RESET_ON_FORK != 0
        {
            return Err(Errno::PERM);
        }
        self.policy = policy;
        self.nice_value = nice_value;
        Ok(0)
    }
}

#[derive(Default)]
pub(super) struct ThreadAttributes(HashMap<Tracee, Attributes>);

impl ThreadAttributes {
    pub(super) fn add_child(&mut self, parent: Tracee, child: Tracee, is_thread: bool) {
        let attributes = self.get_attributes(parent).create_child(is_thread);
        self.0.entry(child).or_insert(attributes);
    }

    /// Call it after `thread` has executed a program, and so taken the id of `process`.
    pub(super) fn rename_thread(&mut self, thread: Tracee, process: Tracee) {
        if let Some(attributes) = self.0.remove(&thread) {
            self.0.insert(process, attributes);
        }
    }

    pub(super) fn remove_thread(&mut self, thread: Tracee) {
        self.0.remove(&thread);
    }

    /// A thread whose start the tracer has not seen inherits from its process, or from its parent.
    fn get_attributes(&mut self, thread: Tracee) -> &mut Attributes {
        if !self.0.contains_key(&thread) {
            let ids = thread.read_status_fields(["Tgid:\t", "PPid:\t"], 10);
            let [process, parent] = ids.map(|id| Tracee(id.unwrap_or(0) as i32));
            let is_thread = process != thread;
            if let Some(creator) = self.0.get(if is_thread { &process } else { &parent }) {
                self.0.insert(thread, creator.create_child(is_thread));
            } else if is_thread && process.0 != 0 {
                self.add_child(process, thread, true);
            }
        }
        self.0.entry(thread).or_default()
    }

    /// Handles one of [`PRIORITY_CALLS`] or [`LIMIT_CALLS`]. Returns the negated number of an error.
    pub(super) fn emulate_call(
        &mut self,
        caller: Tracee,
        call: c_long,
        arguments: [u64; 5],
    ) -> i64 {
        let [first, second, third, fourth, _] = arguments;
        let result = match call {
            libc::SYS_getrlimit => self.exchange_limit(caller, 0, first, None, Some(second)),
            libc::SYS_setrlimit => self.exchange_limit(caller, 0, first, Some(second), None),
            libc::SYS_prlimit64 => {
                let [new, old] = [third, fourth].map(|address| (address != 0).then_some(address));
                self.exchange_limit(caller, first, second, new, old)
            }
            libc::SYS_getpriority | libc::SYS_setpriority => {
                self.emulate_priority(caller, call, arguments, true)
            }
            _ => self.emulate_policy(caller, call, arguments),
        };
        encode_result(result)
    }

    /// Handles `getpriority` and `setpriority`. Unless `has_other_threads`, every other thread has nice value 0.
    pub(super) fn emulate_priority(
        &mut self,
        caller: Tracee,
        call: c_long,
        arguments: [u64; 5],
        has_other_threads: bool,
    ) -> Result<i64, Errno> {
        let [kind, target, value, ..] = arguments.map(|argument| argument as i32);
        let nice_value = match kind {
            ..0 | 3.. => return Err(Errno::INVAL),
            0 if is_process_absent(target as u64) => return Err(Errno::SRCH),
            _ if target == 0 || target == caller.0 => &mut self.get_attributes(caller).nice_value,
            0 if has_other_threads => &mut self.get_attributes(Tracee(target)).nice_value,
            _ => &mut 0,
        };
        if call == libc::SYS_getpriority {
            return Ok((20 - *nice_value).into());
        } else if value < *nice_value {
            return Err(Errno::ACCESS);
        }
        *nice_value = value.min(19);
        Ok(0)
    }

    fn emulate_policy(
        &mut self,
        caller: Tracee,
        call: c_long,
        [target, second, third, fourth, _]: [u64; 5],
    ) -> Result<i64, Errno> {
        if (target as i32) < 0 {
            return Err(Errno::INVAL);
        }
        let attributes = self.get_attributes(find_target(caller, target)?);
        match call {
            libc::SYS_sched_getscheduler => Ok(attributes.policy.into()),
            libc::SYS_sched_setscheduler if third != 0 => {
                let bytes = caller.read_memory(third, size_of::<i32>());
                let priority = i32::from_le_bytes(bytes.try_into().or(Err(Errno::FAULT))?);
                attributes.set_policy(second as i32, priority, attributes.nice_value)
            }
            libc::SYS_sched_getattr
                if second != 0
                    && (SCHEDULING_ATTRIBUTE_BYTES..=4096).contains(&(third as u32).into())
                    && fourth as u32 == 0 =>
            {
                // The second version adds the bounds of the utilization.
                let byte_count = (third as u32).min(56);
                let mut words = [0; 7];
                words[0] = u64::from(byte_count)
                    | ((attributes.policy & !SCHED_RESET_ON_FORK) as u64) << 32;
                words[1] = (attributes.policy & SCHED_RESET_ON_FORK != 0).into();
                words[2] = attributes.nice_value as u64;
                write_result(caller, second, &encode_words(&words)[..byte_count as usize])
            }
            libc::SYS_sched_setattr if second != 0 && third as u32 == 0 => {
                let [size_and_policy, flags, nice_and_priority] =
                    caller.read_words(second).ok_or(Errno::FAULT)?;
                let has_flag = |flag: i32| flags & flag as u64 != 0;
                let policy = match (size_and_policy >> 32) as i32 {
                    _ if (1..SCHEDULING_ATTRIBUTE_BYTES)
                        .contains(&(size_and_policy as u32).into()) =>
                    {
                        return Err(Errno::TOOBIG);
                    }
                    _ if flags > libc::SCHED_FLAG_ALL as u64 => return Err(Errno::INVAL),
                    _ if has_flag(libc::SCHED_FLAG_KEEP_POLICY) => attributes.policy,
                    libc::SCHED_DEADLINE => return Err(Errno::PERM),
                    policy if has_flag(libc::SCHED_FLAG_RESET_ON_FORK) => {
                        policy | SCHED_RESET_ON_FORK
                    }
                    policy => policy,
                };
                if has_flag(libc::SCHED_FLAG_KEEP_PARAMS) {
                    return attributes.set_policy(policy, 0, attributes.nice_value);
                }
                let priority = (nice_and_priority >> 32) as i32;
                attributes.set_policy(policy, priority, nice_and_priority as i32)
            }
            _ => Err(Errno::INVAL),
        }
    }

    /// Does what `prlimit64` does, with the addresses of the new and the old limit.
    fn exchange_limit(
        &mut self,
        caller: Tracee,
        target: u64,
        resource: u64,
        new_address: Option<u64>,
        old_address: Option<u64>,
    ) -> Result<i64, Errno> {
        let new_limit = new_address.map(|address| caller.read_words(address).ok_or(Errno::FAULT));
        let new_limit = new_limit.transpose()?;
        let target = find_target(caller, target)?;
        let cell = &self.get_attributes(target).limits;
        let mut limits = cell.get();
        let limit = limits
            .get_mut(resource as u32 as usize)
            .ok_or(Errno::INVAL)?;
        let old_limit = *limit;
        match new_limit {
            Some([soft, hard]) if soft > hard => return Err(Errno::INVAL),
            Some([_, hard]) if hard > old_limit[1] => return Err(Errno::PERM),
            Some(new_limit) => {
                set_real_limit(target, resource as u32, new_limit)?;
                *limit = new_limit;
                cell.set(limits);
            }
            None => {}
        }
        old_address.map_or(Ok(0), |address| {
            write_result(caller, address, &encode_words(&old_limit))
        })
    }
}

pub(super) fn is_attribute_call(number: c_long) -> bool {
    PRIORITY_CALLS.contains(&number) || LIMIT_CALLS.iter().any(|(call, _)| *call == number)
}

pub(super) fn encode_result(result: Result<i64, Errno>) -> i64 {
    result.unwrap_or_else(|error| -i64::from(error.raw_os_error()))
}

fn find_target(caller: Tracee, id: u64) -> Result<Tracee, Errno> {
    match id as i32 {
        0 => Ok(caller),
        _ if is_process_absent(id) => Err(Errno::SRCH),
        id => Ok(Tracee(id)),
    }
}

fn write_result(caller: Tracee, address: u64, bytes: &[u8]) -> Result<i64, Errno> {
    let is_written = caller.write_memory(address, bytes);
    is_written.then_some(0).ok_or(Errno::FAULT)
}

/// Lets the kernel enforce `limit` as far as it is below the real hard limit. The stub's regions are no
/// part of the program's address space.
fn set_real_limit(target: Tracee, resource: u32, limit: [u64; 2]) -> Result<(), Errno> {
    let call_prlimit = |new_limit: *const [u64; 2], old_limit: *mut [u64; 2]| {
        // SAFETY: each pointer is null, or leads to the two words of a `struct rlimit64`.
        let result = unsafe {
            libc::syscall(
                libc::SYS_prlimit64,
                target.0,
                resource,
                new_limit,
                old_limit,
            )
        };
        (result == 0).then_some(()).ok_or(Errno::SRCH)
    };
    let mut real_limit = [0; 2];
    call_prlimit(std::ptr::null(), &raw mut real_limit)?;
    let overhead = if resource == Resource::As as u32 {
        (DEFAULT_REGIONS.end - DEFAULT_REGIONS.start).next_multiple_of(4096)
    } else {
        0
    };
    let limit = limit.map(|value| value.saturating_add(overhead).min(real_limit[1]));
    call_prlimit(&raw const limit, std::ptr::null_mut())
}
