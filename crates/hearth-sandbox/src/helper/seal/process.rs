//! The supervisor's state of each thread and process, and how it passes between parent and child.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use rustix::fs::FileType;

use super::address_space::AddressSpace;
use super::clock::{ProcessClock, READ_DURATION, WaitStart};
use super::emulate::Completion;
use super::fault_mask::FaultMask;
use super::go_sends::GoSends;
use super::go_timers::{GoCallbacks, GoTimers};
use super::missing_files::{AppearanceTimes, MissingFiles};
use super::programs::Program;
use super::random::RandomStream;
use super::stub::{NEXT_READING_OFFSET, READING_LIMIT_OFFSET};
use super::tracee::{Registers, Tracee};
use super::waits::{ThreadWaits, Timers};
use super::writes::WriterState;

const GRANTED_READING_COUNT: u64 = 4096;

/// One thread.
pub(super) struct Task {
    pub process: Rc<RefCell<Process>>,
    pub random: RandomStream,
    pub waits: ThreadWaits,
    /// The affinity that the thread has set, which has no effect on scheduling.
    pub cpu_mask: Option<Vec<u8>>,
    /// The last value of the emulated time stamp counter.
    pub cycle_count: u64,
    pub fault_mask: FaultMask,
    /// The registers at the entry of a call that stops again at its exit, and what happens then.
    pub running_call: Option<(Box<Registers>, Completion)>,
}

#[derive(Default)]
pub(super) struct Process {
    pub id: i32,
    parent: Weak<RefCell<Process>>,
    pub program: Rc<Program>,
    pub address_space: Rc<RefCell<AddressSpace>>,
    pub clock: ProcessClock,
    pub timers: Timers,
    pub go_timers: GoTimers,
    pub go_callbacks: GoCallbacks,
    pub go_sends: GoSends,
    pub writer: WriterState,
    pub is_non_dumpable: bool,
    /// Its reads are trapped.
    pub has_socket_filter: bool,
    /// The program has installed a seccomp filter, which may forbid the stub's additional calls.
    pub has_own_filter: bool,
    /// The latest result of the call `time`, in seconds.
    pub time_call_result: Option<u64>,
    /// The latest end of any thread's timeout.
    pub timeout_end_time: u64,
    /// The end of the readings that the stub may return by itself.
    reading_limit: Option<u64>,
    /// The real time at which the latest run of sleeps began, or 0. A file that changed since then
    /// was changed by another process, so a process that finds one has been polling.
    watch_start: u64,
    /// The sleeps in question were the parent's, as when a loop runs `grep` on a log.
    is_watch_inherited: bool,
    has_finished_parent_poll: bool,
    missing_files: MissingFiles,
    /// For these programs, the watch starts earlier.
    appearance_times: AppearanceTimes,
    /// The real time at which the latest sleep of the process or a descendant began.
    latest_sleep_start: u64,
    /// The parent's clocks at the fork.
    fork_time: WaitStart,
    has_executed: bool,
    pub has_forked: bool,
    /// The ancestor that reads this process's standard output.
    output_reader: Weak<RefCell<Process>>,
}

impl Task {
    pub(super) fn new(process: Rc<RefCell<Process>>, random: RandomStream) -> Self {
        Self {
            process,
            random,
            waits: ThreadWaits::default(),
            cpu_mask: None,
            cycle_count: 0,
            fault_mask: FaultMask::default(),
            running_call: None,
        }
    }

    pub(super) fn create_child(&mut self, child: Tracee, clone_flags: i32, file_time: u64) -> Self {
        let is_thread = clone_flags & libc::CLONE_THREAD != 0;
        let mut parent = self.process.borrow_mut();
        // Go moves a goroutine between threads, so its threads need one stream.
        let random = if is_thread && parent.program.is_go() {
            self.random.share()
        } else {
            self.random.derive_child(is_thread)
        };
        let process = if is_thread {
            Rc::clone(&self.process)
        } else {
            if parent.reading_limit.is_some() {
                parent.revoke_readings();
                child.write_memory(
                    parent.program.get_variable_address(READING_LIMIT_OFFSET),
                    &[0; 8],
                );
            }
            self.waits.apply_to_clock(&mut parent.clock);
            parent.has_forked = true;
            Rc::new(RefCell::new(Process {
                id: child.0,
                parent: Rc::downgrade(&self.process),
                program: Rc::clone(&parent.program),
                address_space: match clone_flags & libc::CLONE_VM {
                    0 => Rc::new(RefCell::new(parent.address_space.borrow().copy_for_fork())),
                    _ => Rc::clone(&parent.address_space),
                },
                clock: parent.clock.copy_for_fork(),
                is_non_dumpable: parent.is_non_dumpable,
                has_socket_filter: parent.has_socket_filter,
                has_own_filter: parent.has_own_filter,
                watch_start: parent.watch_start,
                is_watch_inherited: parent.watch_start != 0,
                missing_files: parent.missing_files.create_child(),
                appearance_times: parent.appearance_times.clone(),
                fork_time: parent.clock.start_child(file_time),
                ..Process::default()
            }))
        };
        Self {
            cpu_mask: self.cpu_mask.clone(),
            cycle_count: self.cycle_count,
            fault_mask: self.fault_mask.copy_for_child(),
            ..Self::new(process, random)
        }
    }
}

impl Process {
    pub(super) fn new(id: i32) -> Self {
        Self {
            id,
            ..Self::default()
        }
    }

    /// After `vfork`, the process may have changed the stub's variable in its parent's memory.
    pub(super) fn leave_address_space(&mut self) {
        self.address_space = Rc::default();
        if let Some(parent) = self.parent.upgrade() {
            let watch_start = parent.borrow().watch_start;
            parent.borrow_mut().set_watch_start(watch_start);
        }
    }

    pub(super) fn start_program(&mut self, program: Program, file_time: u64) {
        self.program = Rc::new(program);
        self.clock.start_program(file_time);
        self.writer = WriterState::default();
        self.go_timers.clear();
        self.go_callbacks.clear();
        self.go_sends = GoSends::default();
        self.has_executed = true;
        self.has_forked = false;
        self.is_non_dumpable = false;
    }

    pub(super) fn list_ancestors(&self) -> impl Iterator<Item = Rc<RefCell<Self>>> + use<> {
        std::iter::successors(self.parent.upgrade(), |process| {
            process.borrow().parent.upgrade()
        })
    }

    /// Lets the stub return the readings after `time`, if they are those that the supervisor would.
    pub(super) fn grant_readings(&mut self, time: u64) {
        // A child that has slept may exit at any moment.
        let has_sleeping_child = self.has_forked && self.watch_start != 0;
        if self.clock.is_read_often()
            && self.timeout_end_time <= time
            && !has_sleeping_child
            && self.go_sends.is_empty()
        {
            let limit = time + GRANTED_READING_COUNT * READ_DURATION;
            for (offset, value) in [
                (NEXT_READING_OFFSET, time + READ_DURATION),
                (READING_LIMIT_OFFSET, limit),
            ] {
                let address = self.program.get_variable_address(offset);
                Tracee(self.id).write_memory(address, &value.to_le_bytes());
            }
            self.reading_limit = Some(limit);
        }
    }

    /// Must precede every other use of the clock.
    pub(super) fn revoke_readings(&mut self) {
        let tracee = Tracee(self.id);
        if let Some(limit) = self.reading_limit.take()
            && tracee.write_memory(
                self.program.get_variable_address(READING_LIMIT_OFFSET),
                &[0; 8],
            )
            && let Some([next_reading]) =
                tracee.read_words(self.program.get_variable_address(NEXT_READING_OFFSET))
        {
            self.clock
                .add_readings(next_reading.min(limit).saturating_sub(READ_DURATION));
        }
    }

    /// Returns the value for the stub of the current program.
    pub(super) fn get_watch_start(&self) -> u64 {
        let appearance_time = self.appearance_times.get_time(&self.program);
        self.watch_start.min(appearance_time.unwrap_or(u64::MAX))
    }

    pub(super) fn collect_failed_lookups(&mut self, tracee: Tracee) {
        self.missing_files
            .collect_lookups(tracee, self.id, &self.program);
    }

    /// Call it at the entry of `exit_group`. A parent that waits for this process does not poll for its files.
    pub(super) fn prepare_exit(&mut self, tracee: Tracee) {
        self.collect_failed_lookups(tracee);
        let Some(parent) = self.parent.upgrade() else {
            return;
        };
        let (mut parent, child_index) = (parent.borrow_mut(), self.missing_files.child_index);
        if parent.missing_files.is_possible_producer(child_index)
            && Tracee(parent.id).is_waiting_for_child()
            && Tracee(parent.id).is_only_thread()
        {
            let parent_tracee = Tracee(parent.id);
            parent.collect_failed_lookups(parent_tracee);
            parent.missing_files.discard_existing_paths();
        }
    }

    /// Call it before a write, which may create a file that this process or an ancestor has not found.
    pub(super) fn discard_failed_lookups(&mut self, tracee: Tracee) {
        self.missing_files.record_own_write(tracee, &self.program);
        let mut child_index = self.missing_files.child_index;
        for ancestor in self.list_ancestors() {
            let missing_files = &mut ancestor.borrow_mut().missing_files;
            missing_files.record_child_write(child_index);
            child_index = missing_files.child_index;
        }
    }

    /// Records that a sleep began at `real_time`. The ancestors are told now, because they continue
    /// without a stop when this process exits.
    pub(super) fn start_watch(&mut self, tracee: Tracee, real_time: u64) {
        self.collect_failed_lookups(tracee);
        let mut appearance_times = AppearanceTimes::default();
        self.start_own_watch(real_time, &mut appearance_times);
        for ancestor in self.list_ancestors() {
            let mut ancestor = ancestor.borrow_mut();
            ancestor.revoke_readings();
            ancestor.start_own_watch(real_time, &mut appearance_times);
        }
    }

    /// `appearance_times` has those of the sleeping descendant, and receives those of this process.
    fn start_own_watch(&mut self, real_time: u64, appearance_times: &mut AppearanceTimes) {
        self.missing_files.add_appearance_times(appearance_times);
        if std::mem::take(&mut self.is_watch_inherited) || self.watch_start == 0 {
            self.watch_start = real_time;
            self.appearance_times = AppearanceTimes::default();
        }
        self.appearance_times.merge_times(appearance_times);
        self.latest_sleep_start = real_time;
        self.set_watch_start(self.watch_start);
    }

    pub(super) fn stop_watch(&mut self) {
        self.is_watch_inherited = false;
        self.set_watch_start(0);
    }

    fn set_watch_start(&mut self, real_time: u64) {
        self.watch_start = real_time;
        self.address_space
            .borrow_mut()
            .set_watch_start(Tracee(self.id), self.get_watch_start());
    }

    /// Handles evidence that another process did something while this one slept.
    pub(super) fn finish_poll(&mut self) {
        if self.watch_start != 0 {
            self.clock.finish_poll();
            self.has_finished_parent_poll |= self.is_watch_inherited;
            if self.program.features.confines_polling_loops && !self.is_watch_inherited {
                self.stop_ancestor_watches();
            }
        }
        self.missing_files.discard_lookups();
        self.stop_watch();
    }

    /// Stops the watches that cover only the sleeps of this process's polling loop.
    fn stop_ancestor_watches(&self) {
        for ancestor in self.list_ancestors() {
            let mut ancestor = ancestor.borrow_mut();
            if ancestor.watch_start == self.watch_start
                && ancestor.latest_sleep_start == self.latest_sleep_start
            {
                ancestor.stop_watch();
            }
        }
    }

    /// Finds out whether a program captures the standard output, as a shell does in `$(date)`.
    pub(super) fn find_output_reader(&mut self) {
        let get_pipe = |id: i32| {
            let status = Tracee(id).get_descriptor_status(id, libc::STDOUT_FILENO)?;
            (FileType::from_raw_mode(status.st_mode) == FileType::Fifo).then_some(status.st_ino)
        };
        // Init's standard output is the log.
        let pipe = get_pipe(self.id).filter(|pipe| get_pipe(1) != Some(*pipe));
        let reader = pipe.and_then(|_| {
            self.list_ancestors().find(|ancestor| {
                let ancestor = ancestor.borrow();
                ancestor.has_executed && get_pipe(ancestor.id) != pipe
            })
        });
        self.output_reader = reader.as_ref().map(Rc::downgrade).unwrap_or_default();
    }

    /// Passes on what the parent learns from this process's exit.
    pub(super) fn report_exit(&self) {
        let Some(parent) = self.parent.upgrade() else {
            return;
        };
        let mut parent = parent.borrow_mut();
        parent.revoke_readings();
        if self.has_finished_parent_poll {
            parent.finish_poll();
        }
        parent.clock.finish_child(self.fork_time, &self.clock);
        parent.missing_files.finish_child(&self.missing_files);
        parent.writer.end_batch();
        drop(parent);
        let has_other_effects = self.has_forked || self.writer.has_written();
        if self.has_executed && self.clock.has_only_read() && !has_other_effects {
            let reader = self.output_reader.upgrade();
            let is_captured = reader.is_some();
            // Subshells in between continue with that time too.
            for ancestor in self.list_ancestors() {
                let is_reader = reader.as_ref().map(|reader| Rc::ptr_eq(reader, &ancestor));
                let mut ancestor = ancestor.borrow_mut();
                let is_last = is_reader.unwrap_or(ancestor.has_executed);
                if is_last || !ancestor.has_executed {
                    ancestor.clock.accept_report(&self.clock, is_captured);
                }
                if is_last {
                    break;
                }
            }
        }
    }
}
