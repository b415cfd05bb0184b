//! The supervisor of a sealed build: a ptrace loop in init that pins the clock and randomness.
//!
//! It uses ptrace and not seccomp notification, because a signal makes a notified call fail with
//! EINTR. A stop costs tens of microseconds, so the frequent calls run in [`stub`] without one.
//! Sealing makes honest builds repeatable. It is not a security boundary: a build can bypass it.

mod access_times;
mod address_space;
mod attributes;
mod call_results;
mod clock;
mod detached;
mod directory;
mod directory_positions;
mod disk_errors;
mod emulate;
mod exec;
mod fault_mask;
mod file_clock;
mod go_sends;
mod go_symbols;
mod go_timers;
mod input_locks;
mod missing_files;
mod own_filter;
mod page_faults;
mod partial_failures;
mod paths;
mod placement;
mod process;
mod processor;
mod programs;
mod random;
mod random_device;
mod receives;
mod restarts;
mod scheduling;
mod sender_queries;
mod shared_limits;
mod signal_target;
pub(super) mod signal_watch;
mod signals;
mod socket_errors;
mod socket_timeouts;
mod stop_priority;
pub(super) mod stub;
mod substitute;
mod timed_calls;
mod timestamps;
mod tracee;
mod transfers;
mod waits;
mod writes;

use std::cell::RefCell;
use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::sync::Arc;

use hearth_core::{SandboxFeatures, SandboxProfile, SealParameters};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::Stat;
use rustix::process::Pid;

use self::address_space::CallSiteCache;
use self::attributes::ThreadAttributes;
pub(super) use self::attributes::{LIMIT_CALLS, PRIORITY_CALLS};
use self::call_results::CallResults;
use self::directory::DirectorySnapshots;
use self::directory_positions::DirectoryListings;
use self::emulate::Call;
pub(super) use self::emulate::EMULATED_CALLS;
pub(super) use self::fault_mask::MASK_CALLS;
use self::file_clock::{FileClock, SECOND};
use self::placement::Placement;
use self::process::{Process, Task};
pub(super) use self::processor::pin_processor;
use self::random::RandomStream;
use self::restarts::{Restarts, is_signal_ignored};
pub(super) use self::shared_limits::SHARED_LIMIT_CALLS;
use self::signals::OwnKills;
pub(super) use self::signals::SIGNAL_CALLS;
pub(super) use self::socket_timeouts::{NEW_TIMEOUT_OPTIONS, TIMEOUT_OPTIONS};
use self::stop_priority::StopPriority;
pub(super) use self::stub::{VDSO_BYTES, is_stub_call};
pub(super) use self::timestamps::{TIMESTAMP_OPTIONS, TIMESTAMP_REQUESTS};
use self::tracee::{Registers, Tracee};
pub(super) use self::waits::{MILLISECOND_TIMEOUTS, POINTER_TIMEOUTS};
use self::writes::WriteHistory;
use super::init::create_exit_report;
use super::mounts::SupervisorMounts;
use crate::error::Context;
use crate::protocol::{Report, Request};
use crate::{Limits, Resource};

/// A shell pipeline of this many short programs runs faster on one CPU.
const MAX_PIPELINE_LENGTH: usize = 3;

/// What the handlers of all tasks share.
struct Shared<'a> {
    parameters: &'a SealParameters,
    is_serial: bool,
    features: SandboxFeatures,
    mounts: SupervisorMounts,
    file_clock: FileClock,
    writes: WriteHistory,
    attributes: ThreadAttributes,
    /// Some socket has been asked to attach timestamps to its messages.
    has_socket_timestamps: bool,
    /// The report for a call that the host's disk has failed.
    disk_fault: Option<Report>,
    output_name: &'a str,
    /// The build has tried to rename a directory of a lower layer of its writable root.
    has_moved_lower_directory: bool,
    own_kills: OwnKills,
    call_results: CallResults,
    restarts: Restarts,
    /// Version 2 uses the first, and later versions the second.
    directories: DirectorySnapshots,
    listings: DirectoryListings,
    call_sites: CallSiteCache,
    /// Each open stream of a random device holds a clone.
    random_stream_token: Arc<()>,
    /// Wait statuses that a handler took while it waited for its own task.
    deferred_statuses: VecDeque<(Tracee, i32)>,
}

pub(super) struct Supervisor<'a> {
    shell: Tracee,
    limits: &'a Limits,
    shared: Shared<'a>,
    tasks: HashMap<Tracee, Task>,
    placement: Placement,
    stop_priority: StopPriority,
    /// New tasks that stopped before their parent reported them. They stay stopped until it does.
    unclaimed_tasks: HashSet<Tracee>,
}

impl<'a> Supervisor<'a> {
    pub(super) fn attach(
        shell_pid: Pid,
        parameters: &'a SealParameters,
        request: &'a Request,
        mounts: SupervisorMounts,
    ) -> io::Result<Self> {
        let shell = Tracee(shell_pid.as_raw_pid());
        shell.seize(libc::PTRACE_O_TRACESECCOMP)?;
        let is_serial = matches!(request.profile, SandboxProfile::Serial(_));
        if is_serial {
            processor::restrict_to_one_cpu(shell_pid)?;
        }
        let process = Rc::new(RefCell::new(Process::new(shell.0)));
        let features = request.profile.get_features();
        process
            .borrow_mut()
            .clock
            .detects_stalls_between_short_waits = features.detects_stalls_between_short_waits;
        process.borrow_mut().clock.detects_calibration_loops = features.detects_calibration_loops;
        let task = Task::new(process, RandomStream::from_seed(parameters.seed));
        let shared = Shared {
            parameters,
            is_serial,
            features,
            listings: DirectoryListings::default(),
            file_clock: FileClock::new(parameters.epoch, &mounts.procfs, features)?,
            mounts,
            writes: WriteHistory::new(features),
            attributes: ThreadAttributes::default(),
            has_socket_timestamps: false,
            disk_fault: None,
            output_name: &request.name,
            has_moved_lower_directory: false,
            own_kills: OwnKills::default(),
            call_results: CallResults::default(),
            restarts: Restarts::new(features),
            directories: DirectorySnapshots::default(),
            call_sites: CallSiteCache::default(),
            random_stream_token: Arc::default(),
            deferred_statuses: VecDeque::new(),
        };
        Ok(Self {
            shell,
            limits: &request.limits,
            shared,
            placement: Placement::new()?,
            stop_priority: StopPriority::default(),
            tasks: HashMap::from([(shell, task)]),
            unclaimed_tasks: HashSet::new(),
        })
    }

    /// Handles stops until the shell exits. A handler fails with [`io::ErrorKind::InvalidData`] if
    /// the build exceeds a limit of the profile.
    pub(super) fn run(&mut self, child_signals: &OwnedFd) -> io::Result<Report> {
        loop {
            let (tracee, status) = match self.stop_priority.take_status(
                &mut self.shared.deferred_statuses,
                &mut self.shared.own_kills,
            ) {
                Some(event) => event,
                None => {
                    let event = self.wait_for_task(child_signals)?;
                    self.collect_statuses();
                    event
                }
            };
            if self.shared.features.has_fair_stop_order {
                self.stop_priority.record_status(tracee, status);
            }
            let is_process = self
                .tasks
                .get(&tracee)
                .is_some_and(|task| task.process.borrow().id == tracee.0);
            let own_kills = &mut self.shared.own_kills;
            if let Some(signal) = own_kills.find_outside_signal(tracee, status, is_process) {
                return Ok(Report::Signalled(signal));
            }
            if let Some(report) = self.shared.call_results.find_host_fault(
                tracee,
                status,
                own_kills,
                &self.shared.restarts.signal_targets,
            ) {
                return Ok(report);
            }
            if !libc::WIFSTOPPED(status) {
                if tracee == self.shell {
                    return Ok(create_exit_report(status));
                }
                self.handle_exit(tracee, status)?;
            } else if let Err(error) = self.handle_stop(tracee, status) {
                // SIGKILL can end a task at any point of a handler. Its exit status follows.
                if error.kind() == io::ErrorKind::InvalidData {
                    return Ok(Report::Invalid(error.to_string()));
                } else if tracee.is_stopped() {
                    return Err(error).context("seal the build");
                }
            }
            if let Some(report) = self.shared.disk_fault.take() {
                return Ok(report);
            }
            if self.shared.has_moved_lower_directory {
                let cause = "overlayfs cannot rename a directory of a lower layer";
                return Ok(Report::Unsupported(cause.into()));
            }
            if self.tasks.len() as u64 > self.limits.process_count {
                return Ok(Report::LimitExceeded(Resource::Processes));
            }
        }
    }

    /// Queues every available status. `waitid` prefers newer tasks, which on one CPU starve the others.
    fn collect_statuses(&mut self) {
        if self.shared.features.has_fair_stop_order {
            // The error is ECHILD, after the last task has exited.
            while let Ok(Some(event)) = self.shared.own_kills.poll_task() {
                self.shared.deferred_statuses.push_back(event);
            }
        }
    }

    /// Returns the next wait status, and meanwhile enforces the deadlines of repeated calls.
    fn wait_for_task(&mut self, child_signals: &OwnedFd) -> io::Result<(Tracee, i32)> {
        while let Some(timeout) = self.shared.restarts.interrupt_expired_calls() {
            if let Some(event) = self.shared.own_kills.poll_task()? {
                return Ok(event);
            }
            let mut descriptors = [PollFd::new(child_signals, PollFlags::IN)];
            rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&timeout))).context("poll")?;
            let _ = rustix::io::read(child_signals, &mut [0; 128]);
        }
        self.shared.own_kills.wait_for_task()
    }

    /// Returns the modification time that the build sees for a file of its own.
    pub(super) fn get_modification_seconds(&self, status: &Stat) -> u64 {
        self.shared.file_clock.get_modification_time(status) / SECOND
    }

    fn handle_stop(&mut self, tracee: Tracee, status: i32) -> io::Result<()> {
        let signal = libc::WSTOPSIG(status);
        let event = status >> 16;
        if event == libc::PTRACE_EVENT_EXEC {
            // A thread that executes a program takes over the id of its process.
            let thread = Tracee(tracee.get_event_message()? as i32);
            self.shared.attributes.rename_thread(thread, tracee);
            if let Some(task) = self.tasks.remove(&thread) {
                self.tasks.insert(tracee, task);
            }
        }
        self.placement
            .place_thread(tracee, self.is_sequential(tracee));
        let Some(task) = self.tasks.get_mut(&tracee) else {
            self.unclaimed_tasks.insert(tracee);
            return Ok(());
        };
        if let Some(has_timeout) = self.shared.restarts.finish_call(tracee, status)? {
            Call::new(&mut self.shared, tracee, task)?.handle_restarted_exit(has_timeout);
        }
        if self.shared.restarts.handle_stop(tracee, status, |call| {
            task.waits.measure_interrupted_wait(call)
        })? {
            return Ok(());
        }
        let has_fault_mask = self.shared.is_serial && self.shared.features.preserves_fault_mask;
        if has_fault_mask && task.fault_mask.handle_stop(tracee, status)? {
            return Ok(());
        }
        match event {
            libc::PTRACE_EVENT_SECCOMP => {
                return Call::new(&mut self.shared, tracee, task)?.handle_entry();
            }
            libc::PTRACE_EVENT_EXEC => exec::handle_exec(&mut self.shared, tracee, task)?,
            libc::PTRACE_EVENT_FORK | libc::PTRACE_EVENT_VFORK | libc::PTRACE_EVENT_CLONE => {
                let child = Tracee(tracee.get_event_message()? as i32);
                let child_task = self.shared.handle_clone(tracee, task, child)?;
                self.add_task(child, child_task);
            }
            libc::PTRACE_EVENT_STOP if signal != libc::SIGTRAP => {
                task.count_interrupted_wait();
                task.process
                    .borrow()
                    .address_space
                    .borrow()
                    .mark_interrupted_call(tracee)?;
                return tracee.stay_in_group_stop();
            }
            libc::PTRACE_EVENT_STOP => {}
            _ if signal == tracee::SYSCALL_STOP_SIGNAL => {
                if Call::new(&mut self.shared, tracee, task)?.handle_exit()? {
                    let measure_wait = |call| task.waits.measure_interrupted_wait(call);
                    if self
                        .shared
                        .restarts
                        .rewind_interrupted_call(tracee, measure_wait)?
                    {
                        return tracee.resume_until_call_exit();
                    }
                    task.count_interrupted_wait();
                }
            }
            _ if signal == libc::SIGSEGV
                && self.shared.is_serial
                && processor::emulate_instruction(tracee, task)? => {}
            _ if signal == libc::SIGTRAP
                && go_timers::handle_breakpoint(
                    tracee,
                    &mut task.process.borrow_mut(),
                    self.shared.file_clock.get_time(),
                )? => {}
            _ => {
                task.process
                    .borrow()
                    .address_space
                    .borrow()
                    .mark_interrupted_call(tracee)?;
                task.process
                    .borrow()
                    .address_space
                    .borrow()
                    .prepare_for_cancellation(tracee, signal)?;
                if task.waits.has_uncounted_wait() && !is_signal_ignored(tracee, signal) {
                    task.count_interrupted_wait();
                }
                if has_fault_mask {
                    return task.fault_mask.deliver_signal(tracee, signal);
                }
                return tracee.resume(signal);
            }
        }
        tracee.resume(0)
    }

    /// Returns whether the build consists of little but `tracee` and the ancestors that wait for it.
    fn is_sequential(&self, tracee: Tracee) -> bool {
        self.tasks.get(&tracee).is_some_and(|task| {
            let process = task.process.borrow();
            Rc::strong_count(&task.process) == 1
                && !process.program.is_parallel_job
                && self.tasks.len() <= process.list_ancestors().count() + MAX_PIPELINE_LENGTH
        })
    }

    fn add_task(&mut self, tracee: Tracee, task: Task) {
        self.tasks.insert(tracee, task);
        self.placement
            .place_new_thread(tracee, self.is_sequential(tracee));
        if self.unclaimed_tasks.remove(&tracee) {
            // This fails only if the task was killed, and then its exit status follows.
            let _ = tracee.resume(0);
        }
    }

    fn handle_exit(&mut self, tracee: Tracee, status: i32) -> io::Result<()> {
        self.unclaimed_tasks.remove(&tracee);
        self.shared.restarts.remove_thread(tracee);
        self.shared.attributes.remove_thread(tracee);
        let Some(mut task) = self.tasks.remove(&tracee) else {
            return Ok(());
        };
        let mut process = task.process.borrow_mut();
        // The thread that joins this one expects its waits to have taken time.
        task.waits.apply_to_clock(&mut process.clock);
        // The kernel reports the main thread last.
        if tracee.0 == process.id {
            process.report_exit();
            let Shared {
                writes, file_clock, ..
            } = &mut self.shared;
            writes.check_rewrites(file_clock, process.id)?;
            writes.remove_rewrites(process.id);
            if process.has_forked && process.writer.has_concurrent_edits() {
                file_clock.advance_to((file_clock.get_time() / SECOND + 1) * SECOND)?;
            }
        }
        drop(process);
        // A parent that is killed inside `fork` never reports its child, which init then adopts.
        if libc::WIFSIGNALED(status) {
            for orphan in tracee::list_adopted_processes() {
                // Init gets the status of an adopted zombie a second time, as its parent.
                if !self.tasks.contains_key(&orphan) && !orphan.is_exiting() {
                    let orphan_task =
                        task.create_child(orphan, 0, self.shared.file_clock.get_time());
                    self.add_task(orphan, orphan_task);
                }
            }
        }
        Ok(())
    }
}

impl Shared<'_> {
    fn handle_clone(&mut self, tracee: Tracee, task: &mut Task, child: Tracee) -> io::Result<Task> {
        let registers = tracee.get_registers()?;
        let (flags, process) = (get_clone_flags(&registers), task.process.borrow());
        if flags & (libc::CLONE_VM | libc::CLONE_VFORK) == libc::CLONE_VM {
            let mut address_space = process.address_space.borrow_mut();
            address_space.prepare_for_threads(self, tracee, &process.program, registers.rip);
        } else {
            self.writes
                .check_rewrites(&mut self.file_clock, process.id)?;
        }
        drop(process);
        task.process.borrow_mut().collect_failed_lookups(tracee);
        self.attributes
            .add_child(tracee, child, flags & libc::CLONE_THREAD != 0);
        Ok(task.create_child(child, flags, self.file_clock.get_time()))
    }
}

fn get_clone_flags(registers: &Registers) -> i32 {
    match registers.orig_rax as i64 {
        libc::SYS_clone => registers.rdi as i32,
        libc::SYS_vfork => libc::CLONE_VM | libc::CLONE_VFORK,
        _ => 0,
    }
}
