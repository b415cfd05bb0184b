//! The tracer of an isolated build, which only looks for signals from outside and for refusals of the host.
//!
//! A thread has one tracer, so this one detaches from each thread that the build itself traces. The
//! filter uses seccomp notification, because a call that traps to the tracer would fail in those.
//! For the same reason, it can see the result of one call only by stopping at every call.

use std::collections::{HashMap, HashSet, VecDeque};
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use hearth_core::{SandboxFeatures, SandboxProfile};
use libc::{c_long, seccomp_notif};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::Pid;

use super::attributes::{ThreadAttributes, is_attribute_call};
use super::call_results::{CallResults, add_signal_buffer, remove_signal_buffer};
use super::detached::DetachedProcesses;
use super::exec::report_32_bit_program;
use super::receives::convert_receive;
use super::restarts::Restarts;
use super::sender_queries::SenderQueries;
use super::signals::{OwnKills, SIGNAL_CALLS};
use super::socket_timeouts::{read_socket_timeout, sets_socket_timeout};
use super::stop_priority::StopPriority;
use super::tracee::{SYSCALL_STOP_SIGNAL, Tracee};
use crate::Resource;
use crate::error::{Context, check_errno};
use crate::helper::filter::{compile_notification_filter, install_filter};
use crate::helper::init::create_exit_report;
use crate::helper::resources::compile_allocation_rule;
use crate::protocol::Report;

/// The kernel's results for an interrupted call. Only the second is restarted after every handler.
const ERESTARTSYS: i64 = -512;
const ERESTARTNOINTR: i64 = -513;
const ATTACH_REQUESTS: [u32; 3] = [
    libc::PTRACE_TRACEME as _,
    libc::PTRACE_ATTACH as _,
    libc::PTRACE_SEIZE as _,
];
const OPTION_REQUESTS: [u32; 2] = [libc::PTRACE_SEIZE as _, libc::PTRACE_SETOPTIONS as _];
/// A new program makes one of these, and so does the child of a `fork` in glibc or musl.
pub(in crate::helper) const START_CALLS: [c_long; 3] = [
    libc::SYS_arch_prctl,
    libc::SYS_set_robust_list,
    libc::SYS_set_tid_address,
];
const KILL_REQUEST: u32 = libc::PTRACE_KILL as _;

/// Installs the filter in the shell's process, and names its listener to [`SignalWatch::attach`].
pub(in crate::helper) fn install_listener(
    mut init: &UnixStream,
    profile: &SandboxProfile,
    total_memory_bytes: u64,
) -> io::Result<()> {
    let filter = compile_notification_filter(profile, compile_allocation_rule(total_memory_bytes));
    let listener = install_filter(&filter, libc::SECCOMP_FILTER_FLAG_NEW_LISTENER)?;
    // `execve` closes the descriptor.
    init.write_all(&(listener as i32).to_ne_bytes())
}

/// Returns a descriptor that is readable after each SIGCHLD. Call it before any thread starts.
pub(in crate::helper) fn open_child_signals() -> io::Result<OwnedFd> {
    // SAFETY: `signals` is a valid set, and `signalfd` returns a new descriptor.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigaddset(&raw mut signals, libc::SIGCHLD);
        libc::sigprocmask(libc::SIG_BLOCK, &raw const signals, std::ptr::null_mut());
        let flags = libc::SFD_CLOEXEC | libc::SFD_NONBLOCK;
        let descriptor = check_errno(libc::signalfd(-1, &raw const signals, flags))?;
        Ok(OwnedFd::from_raw_fd(descriptor as i32))
    }
}

pub(in crate::helper) struct SignalWatch {
    shell: Tracee,
    listener: OwnedFd,
    child_signals: OwnedFd,
    own_kills: OwnKills,
    restarts: Restarts,
    stop_priority: StopPriority,
    features: SandboxFeatures,
    /// Version 2 stops none of their calls: a thread that leaves a stop dequeues the signals of others.
    threaded_processes: HashSet<Tracee>,
    has_socket_timeouts: bool,
    call_results: CallResults,
    attributes: ThreadAttributes,
    /// The result of each thread's current call, if that was emulated.
    emulated_results: HashMap<Tracee, i64>,
    /// The time at which each thread began its latest call.
    call_start_times: HashMap<Tracee, Instant>,
    detached_processes: DetachedProcesses,
    /// The threads that the build has asked to trace. Seizing one again could make that request fail.
    requested_threads: HashSet<Tracee>,
    sender_queries: SenderQueries,
    /// The traced threads that lead a process.
    processes: HashSet<Tracee>,
    /// Each thread to detach from at its next stop, with the ids of the calls that wait for that.
    pending_detaches: HashMap<Tracee, Vec<u64>>,
}

impl SignalWatch {
    pub(in crate::helper) fn attach(
        shell_pid: Pid,
        profile: &SandboxProfile,
        mut socket: &UnixStream,
        child_signals: OwnedFd,
    ) -> io::Result<Self> {
        let shell = Tracee(shell_pid.as_raw_pid());
        let mut number = [0; 4];
        socket.read_exact(&mut number)?;
        shell.seize(0)?;
        let listener = shell.duplicate_descriptor(shell.0, i32::from_ne_bytes(number));
        Ok(Self {
            shell,
            listener: listener.context("take the seccomp listener")?,
            child_signals,
            own_kills: OwnKills::default(),
            restarts: Restarts::new(profile.get_features()),
            stop_priority: StopPriority::default(),
            features: profile.get_features(),
            threaded_processes: HashSet::new(),
            has_socket_timeouts: false,
            call_results: CallResults::default(),
            attributes: ThreadAttributes::default(),
            emulated_results: HashMap::new(),
            call_start_times: HashMap::new(),
            detached_processes: DetachedProcesses::default(),
            requested_threads: HashSet::new(),
            sender_queries: SenderQueries::default(),
            processes: HashSet::from([shell]),
            pending_detaches: HashMap::new(),
        })
    }

    /// Handles stops and notifications until the shell exits.
    pub(in crate::helper) fn run(&mut self) -> io::Result<Report> {
        loop {
            let mut descriptors = Vec::from(
                [&self.listener, &self.child_signals].map(|fd| PollFd::new(fd, PollFlags::IN)),
            );
            descriptors.extend(self.detached_processes.list_descriptors());
            let timeout = self.restarts.interrupt_expired_calls();
            rustix::io::retry_on_intr(|| poll(&mut descriptors, timeout.as_ref()))
                .context("poll")?;
            if descriptors[0].revents().contains(PollFlags::IN)
                && let Some(report) = self.handle_notification()
            {
                return Ok(report);
            }
            let _ = rustix::io::read(&self.child_signals, &mut [0; 128]);
            // Each task has at most one status, so busy threads delay no notification or deadline.
            let mut statuses = VecDeque::new();
            while let Some((tracee, status)) = self.own_kills.poll_task()? {
                statuses.push_back((tracee, status));
                if tracee == self.shell && !libc::WIFSTOPPED(status) {
                    break;
                }
            }
            if let Some(signal) = self.find_detached_kill() {
                return Ok(Report::Signalled(signal));
            }
            while let Some((tracee, status)) = self
                .stop_priority
                .take_status(&mut statuses, &mut self.own_kills)
            {
                if self.features.has_fair_stop_order {
                    self.stop_priority.record_status(tracee, status);
                }
                if let Some(report) = self.handle_status(tracee, status) {
                    return Ok(report);
                }
            }
        }
    }

    fn find_detached_kill(&mut self) -> Option<i32> {
        self.detached_processes
            .take_statuses()
            .into_iter()
            .find_map(|(process, status)| {
                self.own_kills.inspect_killed_task(process);
                self.own_kills.find_outside_signal(process, status, true)
            })
    }

    /// Records a `ptrace` request of `caller` that kills `target`, at once or when `caller` exits.
    fn record_trace_request(&mut self, caller: Tracee, request: u32, target: Tracee, data: u64) {
        if OPTION_REQUESTS.contains(&request) {
            if data as i32 & libc::PTRACE_O_EXITKILL != 0 {
                self.own_kills.record_fatal_threads(target, vec![caller]);
            }
        } else if request == KILL_REQUEST || data == libc::SIGKILL as u64 {
            self.own_kills.record_kill(target);
        }
    }

    fn handle_notification(&mut self) -> Option<Report> {
        // SAFETY: the structure holds only integers.
        let mut call: seccomp_notif = unsafe { std::mem::zeroed() };
        // This fails if a signal has interrupted the call, which then starts again.
        self.control_listener(libc::SECCOMP_IOCTL_NOTIF_RECV, &mut call)
            .ok()?;
        let [request, target, third, fourth, fifth, _] = call.data.args;
        let arguments = [request, target, third, fourth, fifth];
        let caller = Tracee(call.pid as i32);
        match c_long::from(call.data.nr) {
            libc::SYS_mmap => return Some(Report::Exhausted(Resource::Memory)),
            libc::SYS_ptrace => {
                let is_caller = request == libc::PTRACE_TRACEME as u64;
                let target = Tracee(if is_caller { call.pid } else { target as u32 } as i32);
                self.record_trace_request(caller, request as u32, target, fourth);
                let is_attaching = ATTACH_REQUESTS.contains(&(request as u32));
                self.requested_threads
                    .extend(is_attaching.then_some(target));
                if is_attaching && target.interrupt().is_ok() {
                    let ids = self.pending_detaches.entry(target).or_default();
                    ids.push(call.id);
                    return None;
                }
            }
            number if START_CALLS.contains(&number) => self.watch_new_process(caller),
            number if is_attribute_call(number) => {
                let result = self.attributes.emulate_call(caller, number, arguments);
                self.emulated_results.insert(caller, result);
                self.answer_call(call.id, Some(result));
                return None;
            }
            number => {
                self.own_kills.record_call(caller, number, arguments);
            }
        }
        self.answer_call(call.id, None);
        None
    }

    /// Adds a descendant of a detached process. `caller` waits for the listener.
    fn watch_new_process(&mut self, caller: Tracee) {
        if self.processes.contains(&caller)
            || self.requested_threads.contains(&caller)
            || !caller.is_process()
        {
            return;
        }
        if caller.seize(0).and_then(|()| caller.interrupt()).is_ok() {
            self.detached_processes.remove_process(caller);
            self.processes.insert(caller);
            self.own_kills.record_unseen_start(caller);
        } else if let Some(tracer) = caller.read_tracer() {
            // It can have inherited `PTRACE_O_EXITKILL`.
            self.own_kills.record_fatal_threads(caller, vec![tracer]);
            self.detached_processes.add_process(caller);
        }
    }

    fn is_tracing_calls(&self, tracee: Tracee) -> bool {
        self.features.restores_signal_rules
            || self.processes.contains(&tracee) && !self.threaded_processes.contains(&tracee)
    }

    /// Without a `result`, the kernel runs the call.
    fn answer_call(&self, id: u64, result: Option<i64>) {
        let mut response = libc::seccomp_notif_resp {
            id,
            val: result.unwrap_or(0),
            error: 0,
            flags: result.map_or(libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32, |_| 0),
        };
        // This fails if a signal has interrupted the call.
        let _ = self.control_listener(libc::SECCOMP_IOCTL_NOTIF_SEND, &mut response);
    }

    fn control_listener<T>(&self, request: libc::Ioctl, argument: &mut T) -> io::Result<i64> {
        let listener = self.listener.as_raw_fd();
        let argument = std::ptr::from_mut(argument);
        // SAFETY: each caller passes the structure that its request reads or writes.
        check_errno(unsafe { libc::ioctl(listener, request, argument) })
    }

    fn handle_status(&mut self, tracee: Tracee, status: i32) -> Option<Report> {
        let waiting_calls = self.pending_detaches.remove(&tracee);
        let is_process = !libc::WIFSTOPPED(status) && self.processes.remove(&tracee);
        if let Some(signal) = self
            .own_kills
            .find_outside_signal(tracee, status, is_process)
        {
            return Some(Report::Signalled(signal));
        }
        if let Some(report) = self.call_results.find_host_fault(
            tracee,
            status,
            &mut self.own_kills,
            &self.restarts.signal_targets,
        ) {
            return Some(report);
        }
        if libc::WIFSTOPPED(status) {
            let is_detaching = waiting_calls.is_some();
            if let Some(signal) =
                self.sender_queries
                    .finish_query(tracee, status, is_detaching, &mut self.own_kills)
            {
                return Some(Report::Signalled(signal));
            }
            // This fails only if the thread was killed, and then its exit status follows.
            let _ = self.handle_stop(tracee, status, is_detaching);
        } else if tracee == self.shell {
            return Some(create_exit_report(status));
        } else {
            self.restarts.remove_thread(tracee);
            self.attributes.remove_thread(tracee);
            self.emulated_results.remove(&tracee);
            self.call_start_times.remove(&tracee);
            self.sender_queries.remove_thread(tracee);
            self.threaded_processes.remove(&tracee);
        }
        waiting_calls
            .into_iter()
            .flatten()
            .for_each(|id| self.answer_call(id, None));
        None
    }

    fn handle_stop(&mut self, tracee: Tracee, status: i32, is_detaching: bool) -> io::Result<()> {
        let signal = libc::WSTOPSIG(status);
        let event = status >> 16;
        // A child can be killed before its first stop, and a parent before its own.
        let new_thread = match event {
            libc::PTRACE_EVENT_FORK | libc::PTRACE_EVENT_VFORK | libc::PTRACE_EVENT_CLONE => {
                Some(Tracee(tracee.get_event_message()? as i32))
            }
            libc::PTRACE_EVENT_STOP => Some(tracee),
            _ => None,
        };
        let new_process = new_thread.filter(|thread| thread.is_process());
        self.processes.extend(new_process);
        if let Some(child) = new_thread.filter(|thread| *thread != tracee) {
            self.attributes
                .add_child(tracee, child, new_process.is_none());
        }
        if event == libc::PTRACE_EVENT_CLONE {
            self.threaded_processes.insert(tracee);
        } else if event == libc::PTRACE_EVENT_EXEC {
            self.threaded_processes.remove(&tracee);
            let thread = Tracee(tracee.get_event_message()? as i32);
            self.attributes.rename_thread(thread, tracee);
            report_32_bit_program(tracee, &tracee.get_registers()?);
        }
        if let Some(result) = self.emulated_results.remove(&tracee)
            && signal == SYSCALL_STOP_SIGNAL
        {
            complete_emulated_call(tracee, result)?;
        }
        self.restarts.finish_call(tracee, status)?;
        let start_time = self.call_start_times.get(&tracee).copied();
        let measure_wait = |_| start_time.map_or(Duration::ZERO, |time| time.elapsed());
        if is_detaching {
            self.restarts.cancel_call(tracee)?;
        } else if self.restarts.handle_stop(tracee, status, measure_wait)? {
            return Ok(());
        }
        if signal == SYSCALL_STOP_SIGNAL && tracee.is_at_call_exit()? {
            remove_signal_buffer(tracee)?;
            if !is_detaching {
                self.restarts
                    .rewind_interrupted_call(tracee, measure_wait)?;
                if !self.requested_threads.is_empty() {
                    self.sender_queries.start_query(tracee)?;
                }
            }
        } else if signal == SYSCALL_STOP_SIGNAL && !is_detaching {
            self.handle_call_entry(tracee)?;
        }
        let is_delivery = event == 0 && signal != SYSCALL_STOP_SIGNAL;
        if is_delivery {
            restart_notified_call(tracee)?;
        }
        let delivered_signal = if is_delivery { signal } else { 0 };
        if is_detaching {
            if self.processes.remove(&tracee) {
                self.detached_processes.add_process(tracee);
            }
            self.own_kills.remove_thread(tracee);
            tracee.detach(delivered_signal)
        } else if event == libc::PTRACE_EVENT_STOP && signal != libc::SIGTRAP {
            tracee.stay_in_group_stop()
        } else if self.is_tracing_calls(tracee) {
            tracee.resume_until_call(delivered_signal)
        } else {
            tracee.resume(delivered_signal)
        }
    }

    fn handle_call_entry(&mut self, tracee: Tracee) -> io::Result<()> {
        self.call_start_times.insert(tracee, Instant::now());
        let mut registers = tracee.get_registers()?;
        self.has_socket_timeouts |=
            self.features.times_all_socket_calls && sets_socket_timeout(&registers);
        if self.has_socket_timeouts
            && let Some(timeout) = read_socket_timeout(tracee, &registers, self.features)
        {
            self.restarts
                .timed_calls
                .start_call(tracee, registers.orig_rax, timeout.duration)?;
        }
        if registers.orig_rax as c_long == libc::SYS_flock {
            self.call_results
                .input_locks
                .record_call(tracee, registers.rdi, registers.rsi);
        } else if registers.orig_rax as c_long == libc::SYS_timer_settime {
            self.own_kills.record_timer(
                tracee,
                registers.rdi as i32,
                registers.rsi as i32,
                registers.rdx,
            );
        } else if add_signal_buffer(&mut registers)
            || self.features.restores_signal_rules
                && convert_receive(tracee, &mut registers).is_some()
        {
            tracee.set_registers(&registers)?;
        }
        Ok(())
    }
}

/// A signal discards the answer to a call that has taken effect, which must therefore not start again.
fn complete_emulated_call(tracee: Tracee, result: i64) -> io::Result<()> {
    let mut registers = tracee.get_registers()?;
    if registers.rax as i64 == ERESTARTSYS {
        registers.rax = result as u64;
        tracee.set_registers(&registers)?;
    }
    Ok(())
}

/// A call that waited for the listener would fail with EINTR, which programs do not expect of it.
fn restart_notified_call(tracee: Tracee) -> io::Result<()> {
    let mut registers = tracee.get_registers()?;
    let mut calls = SIGNAL_CALLS
        .iter()
        .map(|(call, _)| *call)
        .chain([libc::SYS_prctl, libc::SYS_ptrace])
        .chain(START_CALLS);
    let number = registers.orig_rax as c_long;
    if registers.rax as i64 == ERESTARTSYS
        && (is_attribute_call(number) || calls.any(|call| call == number))
    {
        registers.rax = ERESTARTNOINTR as u64;
        tracee.set_registers(&registers)?;
    }
    Ok(())
}
