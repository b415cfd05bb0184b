//! The supervisor of a sealed build: a ptrace loop in init that pins the clock and randomness.
//!
//! It uses ptrace and not seccomp notification, because a signal makes a notified call fail with
//! EINTR. A stop costs tens of microseconds, so the frequent calls run in [`stub`] without one.
//! Sealing makes honest builds repeatable. It is not a security boundary: a build can bypass it.

mod directory;
mod emulate;
mod exec;
mod programs;
mod random;
mod stub;
mod tracee;

use std::cell::RefCell;
use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::rc::Rc;

use hearth_core::SealParameters;
use rustix::process::Pid;

use self::directory::DirectorySnapshots;
pub(super) use self::emulate::EMULATED_CALLS;
use self::programs::Program;
use self::random::RandomStream;
use self::stub::{AddressSpace, CallSiteCache};
pub(super) use self::stub::{REAL_TIME_CLOCKS, STUB_CALLS};
use self::tracee::{Registers, Tracee};
use super::init::create_exit_report;
use super::mounts::SupervisorMounts;
use crate::error::Context;
use crate::protocol::Report;
use crate::{Limits, Resource};

/// The state of one thread.
struct Task {
    process_id: i32,
    program: Rc<Program>,
    address_space: Rc<RefCell<AddressSpace>>,
    random: RandomStream,
    /// The registers at the entry of a call whose arguments were replaced, to restore at its exit.
    saved_registers: Option<Box<Registers>>,
}

/// What the handlers of all tasks share.
struct Shared<'a> {
    parameters: &'a SealParameters,
    mounts: SupervisorMounts,
    directories: DirectorySnapshots,
    call_sites: CallSiteCache,
    /// Wait statuses that a handler took while it waited for its own task.
    deferred_statuses: VecDeque<(Tracee, i32)>,
}

pub(super) struct Supervisor<'a> {
    shell: Tracee,
    limits: &'a Limits,
    shared: Shared<'a>,
    tasks: HashMap<Tracee, Task>,
    /// New tasks that stopped before their parent reported them. They stay stopped until it does.
    unclaimed_tasks: HashSet<Tracee>,
}

impl<'a> Supervisor<'a> {
    pub(super) fn attach(
        shell_pid: Pid,
        parameters: &'a SealParameters,
        limits: &'a Limits,
        mounts: SupervisorMounts,
    ) -> io::Result<Self> {
        let shell = Tracee(shell_pid.as_raw_pid());
        shell
            .seize()
            .context("ptrace (the sealed profile needs kernel.yama.ptrace_scope below 3)")?;
        let task = Task {
            process_id: shell.0,
            program: Rc::default(),
            address_space: Rc::default(),
            random: RandomStream::from_seed(parameters.seed),
            saved_registers: None,
        };
        let shared = Shared {
            parameters,
            mounts,
            directories: DirectorySnapshots::default(),
            call_sites: CallSiteCache::default(),
            deferred_statuses: VecDeque::new(),
        };
        Ok(Self {
            shell,
            limits,
            shared,
            tasks: HashMap::from([(shell, task)]),
            unclaimed_tasks: HashSet::new(),
        })
    }

    /// Handles stops until the shell exits.
    pub(super) fn run(mut self) -> io::Result<Report> {
        loop {
            let (tracee, status) = match self.shared.deferred_statuses.pop_front() {
                Some(event) => event,
                None => tracee::wait_for_task()?,
            };
            if !libc::WIFSTOPPED(status) {
                if tracee == self.shell {
                    return Ok(create_exit_report(status));
                }
                self.handle_exit(tracee, status);
            } else if let Err(error) = self.handle_stop(tracee, status) {
                // SIGKILL can end a task at any point of a handler. Its exit status follows.
                if tracee.is_stopped() {
                    return Err(error).context("seal the build");
                }
            }
            if self.tasks.len() as u64 > self.limits.process_count {
                return Ok(Report::LimitExceeded(Resource::Processes));
            }
        }
    }

    fn handle_stop(&mut self, tracee: Tracee, status: i32) -> io::Result<()> {
        let (signal, event) = (libc::WSTOPSIG(status), status >> 16);
        if event == libc::PTRACE_EVENT_EXEC {
            // A thread that executes a program takes over the id of its process.
            if let Some(task) = self
                .tasks
                .remove(&Tracee(tracee.get_event_message()? as i32))
            {
                self.tasks.insert(tracee, task);
            }
        }
        let Some(task) = self.tasks.get_mut(&tracee) else {
            self.unclaimed_tasks.insert(tracee);
            return Ok(());
        };
        match event {
            libc::PTRACE_EVENT_SECCOMP => {
                return emulate::handle_call(&mut self.shared, tracee, task);
            }
            libc::PTRACE_EVENT_EXEC => exec::handle_exec(&mut self.shared, tracee, task)?,
            libc::PTRACE_EVENT_FORK | libc::PTRACE_EVENT_VFORK | libc::PTRACE_EVENT_CLONE => {
                let child = Tracee(tracee.get_event_message()? as i32);
                let child_task =
                    task.create_child(child, get_clone_flags(&tracee.get_registers()?));
                self.add_task(child, child_task);
            }
            libc::PTRACE_EVENT_STOP if signal != libc::SIGTRAP => {
                return tracee.stay_in_group_stop();
            }
            libc::PTRACE_EVENT_STOP => {}
            _ if signal == tracee::SYSCALL_STOP_SIGNAL => emulate::restore_arguments(tracee, task)?,
            _ => return tracee.resume(signal),
        }
        tracee.resume(0)
    }

    fn add_task(&mut self, tracee: Tracee, task: Task) {
        self.tasks.insert(tracee, task);
        if self.unclaimed_tasks.remove(&tracee) {
            // This fails only if the task was killed, and then its exit status follows.
            let _ = tracee.resume(0);
        }
    }

    fn handle_exit(&mut self, tracee: Tracee, status: i32) {
        self.unclaimed_tasks.remove(&tracee);
        let Some(mut task) = self.tasks.remove(&tracee) else {
            return;
        };
        // A parent that is killed inside `fork` never reports its child, which init then adopts.
        if libc::WIFSIGNALED(status) {
            for orphan in tracee::list_adopted_processes() {
                if !self.tasks.contains_key(&orphan) {
                    let orphan_task = task.create_child(orphan, 0);
                    self.add_task(orphan, orphan_task);
                }
            }
        }
    }
}

impl Task {
    fn create_child(&mut self, child: Tracee, clone_flags: i32) -> Task {
        let address_space = if clone_flags & libc::CLONE_VM == 0 {
            Rc::new(RefCell::new(self.address_space.borrow().copy_for_fork()))
        } else {
            if clone_flags & libc::CLONE_VFORK == 0 {
                self.address_space.borrow_mut().mark_multithreaded();
            }
            Rc::clone(&self.address_space)
        };
        let is_thread = clone_flags & libc::CLONE_THREAD != 0;
        Task {
            process_id: if is_thread { self.process_id } else { child.0 },
            program: Rc::clone(&self.program),
            address_space,
            // Go moves a goroutine between threads, so its threads need one stream.
            random: match is_thread && self.program.is_go() {
                true => self.random.share(),
                false => self.random.derive_child(is_thread),
            },
            saved_registers: None,
        }
    }
}

fn get_clone_flags(registers: &Registers) -> i32 {
    match registers.orig_rax as i64 {
        libc::SYS_clone => registers.rdi as i32,
        libc::SYS_vfork => libc::CLONE_VM | libc::CLONE_VFORK,
        _ => 0,
    }
}
