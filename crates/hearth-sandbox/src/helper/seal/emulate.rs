//! Answers the system calls that the filter sends to the supervisor.

use std::io;

use libc::c_long;

use super::Shared;
use super::attributes::{encode_result, is_attribute_call};
use super::call_results::{add_signal_buffer, is_signal_descriptor};
use super::directory::{OpenDirectory, convert_to_getdents_records};
use super::disk_errors::find_failed_file_call;
use super::file_clock::{MICROSECOND, SECOND};
use super::partial_failures::check_partial_result;
use super::process::Task;
use super::receives::convert_receive;
use super::restarts::{CallTimeout, INTERRUPTED_RESULT};
use super::scheduling::is_process_absent;
use super::shared_limits::{SHARED_LIMIT_CALLS, find_space_fault};
use super::socket_timeouts::{is_timeout_option, read_socket_timeout, sets_socket_timeout};
use super::stub::{self, NOTIFICATION_CALL, is_stub_call};
use super::tracee::{Registers, Tracee, encode_words, rewind_call};
use super::transfers::has_transferred_data;
use super::waits::Wait;
use crate::helper::init::{DOMAIN_NAME, HOST_NAME};
use crate::helper::procfs::{KERNEL_RELEASE, KERNEL_VERSION, MEMORY_BYTES};

/// The calls that always stop. The filter adds others for certain arguments.
pub(in crate::helper) const EMULATED_CALLS: &[c_long] = &[
    NOTIFICATION_CALL,
    libc::SYS_getrandom,
    libc::SYS_getdents64,
    libc::SYS_gettimeofday,
    libc::SYS_time,
    libc::SYS_utimensat,
    libc::SYS_uname,
    libc::SYS_sysinfo,
    libc::SYS_sched_getaffinity,
    libc::SYS_sched_setaffinity,
    libc::SYS_sched_getscheduler,
    libc::SYS_getcpu,
    libc::SYS_getpriority,
    libc::SYS_setpriority,
    libc::SYS_alarm,
    libc::SYS_timer_settime,
    libc::SYS_timerfd_settime,
    libc::SYS_restart_syscall,
    libc::SYS_recvmsg,
    libc::SYS_recvmmsg,
    libc::SYS_msgctl,
    libc::SYS_semctl,
    libc::SYS_shmctl,
];
/// The most that one `getrandom` returns, as on Linux before 5.18.
const MAX_GETRANDOM_BYTES: u64 = (32 << 20) - 1;
/// Any larger value has an unknown flag, or `GRND_INSECURE` together with `GRND_RANDOM`.
const MAX_GETRANDOM_FLAGS: u32 = libc::GRND_INSECURE | libc::GRND_NONBLOCK;

/// A thread that is stopped at the entry or the exit of a system call.
pub(super) struct Call<'a, 'b> {
    pub shared: &'a mut Shared<'b>,
    pub tracee: Tracee,
    pub task: &'a mut Task,
    pub number: c_long,
    /// As the program set them, and with the arguments that the kernel is to see.
    original_registers: Registers,
    registers: Registers,
}

/// What becomes of a trapped call.
pub(super) enum Disposition {
    /// The kernel runs it as it is.
    Run,
    /// It returns this value, or this negated error number, without running.
    Return(i64),
    /// The kernel runs it with any replaced arguments, and it stops again at its exit.
    RunUntilExit(Completion),
}

/// What happens at the exit of a call. Its arguments are restored in every case.
pub(super) enum Completion {
    RestoreArguments,
    RestoreMemory {
        address: u64,
        bytes: Vec<u8>,
    },
    Wait(Wait),
    ReplaceTimestamps,
    /// If `is_drained`, the supervisor discards what the build writes to the stream.
    ConnectRandomStream {
        is_drained: bool,
    },
    /// Another call ran in place of the program's, which runs next.
    RepeatCall,
    /// The call continues if a signal has shortened it.
    ContinueTransfer,
    /// The same for the call with these registers, whose result the stub reports with this one.
    ContinueWrite(Box<Registers>),
}

impl<'a, 'b> Call<'a, 'b> {
    pub(super) fn new(
        shared: &'a mut Shared<'b>,
        tracee: Tracee,
        task: &'a mut Task,
    ) -> io::Result<Self> {
        let registers = tracee.get_registers()?;
        task.process.borrow_mut().revoke_readings();
        task.process.borrow_mut().count_received_timers(tracee);
        Ok(Self {
            shared,
            tracee,
            task,
            number: registers.orig_rax as c_long,
            original_registers: registers,
            registers,
        })
    }

    /// Handles a seccomp stop and resumes the thread.
    pub(super) fn handle_entry(mut self) -> io::Result<()> {
        let arguments = self.get_arguments();
        if self
            .shared
            .own_kills
            .record_call(self.tracee, self.number, arguments)
        {
            return self.tracee.resume(0);
        }
        let (tracee, process) = (self.tracee, self.task.process.borrow());
        let mut address_space = process.address_space.borrow_mut();
        if !address_space.has_stub() {
            return tracee.resume(0);
        }
        let program = &process.program;
        let address = self.registers.rip;
        let needs_stub =
            is_stub_call(self.number, self.shared.features) && !address_space.is_in_stub(address);
        if needs_stub {
            address_space.add_call_site(&mut self.shared.call_sites, tracee, program, address);
        }
        address_space.patch_pending_sites(self.shared, tracee, program);
        if needs_stub {
            address_space.redirect_call(&mut self.registers);
            tracee.set_registers(&self.registers)?;
            return tracee.resume(0);
        }
        drop(address_space);
        drop(process);
        if matches!(self.number, libc::SYS_open | libc::SYS_openat) {
            return self.open_file();
        }
        let disposition = self.decide_disposition()?;
        if self.shared.features.times_all_socket_calls
            && matches!(disposition, Disposition::RunUntilExit(_))
            && let Some(timeout) = self.read_socket_timeout()
        {
            let timed_calls = &mut self.shared.restarts.timed_calls;
            timed_calls.start_call(tracee, self.original_registers.orig_rax, timeout.duration)?;
        }
        self.resume_with(disposition)
    }

    pub(super) fn resume_with(mut self, disposition: Disposition) -> io::Result<()> {
        let tracee = self.tracee;
        match disposition {
            Disposition::Run => tracee.resume(0),
            Disposition::Return(value) => {
                self.registers.orig_rax = u64::MAX;
                self.registers.rax = value as u64;
                tracee.set_registers(&self.registers)?;
                tracee.resume(0)
            }
            Disposition::RunUntilExit(completion) => self.run_until_exit(completion),
        }
    }

    pub(super) fn run_until_exit(&mut self, completion: Completion) -> io::Result<()> {
        self.task.running_call = Some((Box::new(self.original_registers), completion));
        self.tracee.set_registers(&self.registers)?;
        self.tracee.resume_until_call_exit()
    }

    /// Returns whether a signal may have ended the call early.
    pub(super) fn handle_exit(mut self) -> io::Result<bool> {
        let Some((entry_registers, completion)) = self.task.running_call.take() else {
            return Ok(false);
        };
        let result = self.registers.rax;
        self.registers = Registers {
            rax: result,
            ..*entry_registers
        };
        let is_transfer = matches!(
            completion,
            Completion::ContinueTransfer
                | Completion::ContinueWrite(_)
                | Completion::Wait(Wait {
                    is_socket_call: true,
                    ..
                })
        );
        match completion {
            Completion::ContinueWrite(registers) => self.registers = *registers,
            Completion::Wait(wait) => self.finish_wait(wait, result as i64),
            Completion::ConnectRandomStream { is_drained } if result as i64 >= 0 => {
                self.connect_random_stream(result as i32, is_drained)?
            }
            Completion::RestoreMemory { address, bytes } => {
                self.tracee.write_memory(address, &bytes);
            }
            Completion::RepeatCall => rewind_call(&mut self.registers),
            Completion::ReplaceTimestamps if result as i64 >= 0 => self.replace_timestamps(result),
            _ => {}
        }
        self.tracee.set_registers(&self.registers)?;
        Ok(result == INTERRUPTED_RESULT || is_transfer)
    }

    /// Handles the exit of a call that [`super::restarts`] has repeated.
    pub(super) fn handle_restarted_exit(mut self, has_timeout: bool) {
        let result = self.registers.rax;
        if let Some(wait) = self
            .task
            .waits
            .find_interrupted_wait(self.number)
            .filter(|_| has_timeout)
        {
            self.finish_wait(wait, result as i64);
        }
        if matches!(self.number, libc::SYS_recvmsg | libc::SYS_recvmmsg)
            && self.shared.has_socket_timestamps
            && result as i64 >= 0
        {
            self.replace_timestamps(result);
        }
    }

    pub(super) fn read_socket_timeout(&self) -> Option<CallTimeout> {
        let features = self.shared.features;
        let may_have_timeout =
            !features.times_all_socket_calls || self.shared.file_clock.has_socket_timeouts();
        may_have_timeout.then(|| read_socket_timeout(self.tracee, &self.registers, features))?
    }

    pub(super) fn get_arguments(&self) -> [u64; 5] {
        let Registers {
            rdi,
            rsi,
            rdx,
            r10,
            r8,
            ..
        } = self.registers;
        [rdi, rsi, rdx, r10, r8]
    }

    pub(super) fn get_stack_pointer(&self) -> u64 {
        self.registers.rsp
    }

    pub(super) fn set_argument(&mut self, index: usize, value: u64) {
        let Registers {
            rdi,
            rsi,
            rdx,
            r10,
            r8,
            ..
        } = &mut self.registers;
        *[rdi, rsi, rdx, r10, r8][index] = value;
    }

    pub(super) fn replace_call(&mut self, number: c_long, arguments: &[u64]) {
        self.registers.orig_rax = number as u64;
        for (index, value) in arguments.iter().enumerate() {
            self.set_argument(index, *value);
        }
    }

    /// Makes argument `index` point to a copy of `words` on the thread's stack.
    pub(super) fn replace_argument(&mut self, index: usize, words: &[u64]) -> Option<()> {
        self.tracee
            .write_below_stack(self.registers.rsp, words)
            .map(|address| self.set_argument(index, address))
    }

    fn decide_disposition(&mut self) -> io::Result<Disposition> {
        let [first, second, third, fourth, _] = self.get_arguments();
        let tracee = self.tracee;
        let fail_with = |error: i32| Disposition::Return(-i64::from(error));
        let write_result = |address: u64, bytes: &[u8], value: usize| {
            if tracee.write_memory(address, bytes) {
                Disposition::Return(value as i64)
            } else {
                fail_with(libc::EFAULT)
            }
        };
        let write_optional = |address: u64, bytes: &[u8], value: usize| match address {
            0 => Disposition::Return(value as i64),
            _ => write_result(address, bytes, value),
        };
        let encode_unlimited = || encode_words(&[libc::RLIM_INFINITY; 2]);
        let number = self.number;
        Ok(match number {
            NOTIFICATION_CALL => self.handle_notification()?,
            number
                if self.shared.features.emulates_thread_attributes && is_attribute_call(number) =>
            {
                let arguments = self.get_arguments();
                Disposition::Return(
                    self.shared
                        .attributes
                        .emulate_call(tracee, number, arguments),
                )
            }
            // Valgrind removes the vDSO, and with it the code through which it would make its file calls.
            libc::SYS_munmap
                if first
                    == self
                        .task
                        .process
                        .borrow()
                        .address_space
                        .borrow()
                        .get_stub_address() =>
            {
                Disposition::Return(0)
            }
            libc::SYS_clock_gettime if self.task.process.borrow().go_sends.is_blocking(tracee) => {
                self.replace_call(libc::SYS_sched_yield, &[]);
                Disposition::RunUntilExit(Completion::RepeatCall)
            }
            libc::SYS_clock_gettime => {
                let time = self.read_wall_clock();
                write_result(second, &encode_words(&[time / SECOND, time % SECOND]), 0)
            }
            libc::SYS_gettimeofday => {
                let time = self.read_wall_clock();
                // The time zone is UTC.
                write_optional(second, &[0; 8], 0);
                let words = [time / SECOND, time % SECOND / MICROSECOND];
                write_optional(first, &encode_words(&words), 0)
            }
            libc::SYS_time => {
                let seconds = self.read_wall_clock() / SECOND;
                self.task.process.borrow_mut().time_call_result = Some(seconds);
                write_optional(first, &seconds.to_le_bytes(), seconds as usize)
            }
            libc::SYS_alarm
            | libc::SYS_setitimer
            | libc::SYS_timer_settime
            | libc::SYS_timerfd_settime => self.set_timer().unwrap_or(Disposition::Run),
            libc::SYS_futimesat | libc::SYS_utime | libc::SYS_utimes => {
                self.convert_to_utimensat()?
            }
            libc::SYS_utimensat => self.set_file_times()?,
            libc::SYS_getrandom
                if third as u32 > MAX_GETRANDOM_FLAGS
                    && self.shared.features.emulates_random_calls =>
            {
                fail_with(libc::EINVAL)
            }
            libc::SYS_getrandom => {
                let length = second.min(MAX_GETRANDOM_BYTES) as usize;
                match tracee.write_memory_prefix(first, &self.task.random.read_bytes(length)) {
                    Some(count)
                        if count == length || self.shared.features.has_partial_getrandom =>
                    {
                        Disposition::Return(count as i64)
                    }
                    _ => fail_with(libc::EFAULT),
                }
            }
            libc::SYS_getdents | libc::SYS_getdents64 => {
                let (process_id, capacity) = (self.task.process.borrow().id, third as u32 as usize);
                let records = match OpenDirectory::duplicate(tracee, process_id, first as i32)? {
                    Some(directory) if !self.shared.features.has_stable_directory_offsets => self
                        .shared
                        .directories
                        .read_entries(directory, capacity)?
                        .map(Ok),
                    Some(directory) => self.shared.listings.read_entries(directory, capacity)?,
                    None => None,
                };
                match records {
                    Some(Ok(mut records)) => {
                        if self.number == libc::SYS_getdents {
                            convert_to_getdents_records(&mut records);
                        }
                        write_result(second, &records, records.len())
                    }
                    Some(Err(error)) => fail_with(error.raw_os_error()),
                    None => Disposition::Run,
                }
            }
            libc::SYS_uname => write_result(first, &encode_system_name(), 0),
            libc::SYS_sysinfo => write_result(first, &encode_system_information(), 0),
            libc::SYS_sched_getaffinity
            | libc::SYS_sched_setaffinity
            | libc::SYS_sched_getscheduler => Disposition::Return(self.emulate_scheduling().into()),
            libc::SYS_getcpu => {
                write_optional(first, &[0; 4], 0);
                write_optional(second, &[0; 4], 0)
            }
            libc::SYS_getpriority | libc::SYS_setpriority => {
                let arguments = self.get_arguments();
                let result =
                    self.shared
                        .attributes
                        .emulate_priority(tracee, self.number, arguments, false);
                Disposition::Return(encode_result(result))
            }
            libc::SYS_getrlimit => write_result(second, &encode_unlimited(), 0),
            libc::SYS_prlimit64 if third == 0 && fourth != 0 && !is_process_absent(first) => {
                write_result(fourth, &encode_unlimited(), 0)
            }
            libc::SYS_seccomp | libc::SYS_prctl
                if self.number == libc::SYS_seccomp || first as i32 == libc::PR_SET_SECCOMP =>
            {
                let mut process = self.task.process.borrow_mut();
                process.has_own_filter = true;
                tracee.write_memory(
                    process
                        .program
                        .get_variable_address(stub::OWN_FILTER_OFFSET),
                    &[1],
                );
                drop(process);
                self.extend_own_filter().unwrap_or(Disposition::Run)
            }
            // The entries in `/proc` of a process that really is not dumpable belong to the host's root.
            libc::SYS_prctl => {
                let mut process = self.task.process.borrow_mut();
                match (first as i32, second) {
                    (libc::PR_GET_DUMPABLE, _) => {
                        Disposition::Return((!process.is_non_dumpable).into())
                    }
                    (_, 0 | 1) => {
                        process.is_non_dumpable = second == 0;
                        Disposition::Return(0)
                    }
                    _ => fail_with(libc::EINVAL),
                }
            }
            libc::SYS_exit_group => {
                self.task.process.borrow_mut().prepare_exit(tracee);
                Disposition::Run
            }
            // A loop around `kill -0` polls for the end of a process.
            libc::SYS_kill => {
                if first as i32 > 0 && is_process_absent(first) {
                    self.finish_poll();
                }
                Disposition::Run
            }
            libc::SYS_setsockopt if sets_socket_timeout(&self.registers) => {
                if self.shared.features.times_all_socket_calls {
                    self.shared.file_clock.announce_socket_timeouts();
                    Disposition::Run
                } else {
                    self.install_socket_filter().unwrap_or(Disposition::Run)
                }
            }
            libc::SYS_setsockopt if is_timeout_option(third) => Disposition::Run,
            libc::SYS_signalfd | libc::SYS_signalfd4 => {
                self.install_socket_filter().unwrap_or(Disposition::Run)
            }
            // `CallResults` examines the next four at their exit.
            libc::SYS_read if is_signal_descriptor(tracee, first) => {
                Disposition::RunUntilExit(Completion::RestoreArguments)
            }
            number if SHARED_LIMIT_CALLS.contains(&number) => {
                Disposition::RunUntilExit(Completion::RestoreArguments)
            }
            libc::SYS_flock => {
                self.shared
                    .call_results
                    .input_locks
                    .record_call(tracee, first, second);
                Disposition::RunUntilExit(Completion::RestoreArguments)
            }
            libc::SYS_rt_sigtimedwait => {
                add_signal_buffer(&mut self.registers);
                self.start_wait()
                    .unwrap_or(Disposition::RunUntilExit(Completion::RestoreArguments))
            }
            libc::SYS_setsockopt => {
                self.shared.has_socket_timestamps = true;
                Disposition::Run
            }
            libc::SYS_recvmsg | libc::SYS_recvmmsg if !self.shared.has_socket_timestamps => {
                self.start_transfer()
            }
            libc::SYS_pread64 | libc::SYS_preadv | libc::SYS_preadv2 | libc::SYS_sendfile
                if self.shared.features.has_offset_stub
                    && let Some(disposition) = self.read_random_stream() =>
            {
                disposition
            }
            libc::SYS_recvfrom | libc::SYS_sendmsg | libc::SYS_sendto => self.start_transfer(),
            number
                if self.shared.features.has_checking_stub
                    && stub::get_length_argument(number).is_some() =>
            {
                self.start_transfer()
            }
            libc::SYS_fcntl => self.keep_random_stream_blocking(),
            libc::SYS_ioctl if second as u32 == libc::FIONBIO as u32 => {
                self.keep_random_stream_blocking()
            }
            // The build must not make the supervisor's segment writable.
            libc::SYS_shmctl
                if (first as i32, second as u8)
                    == (self.shared.file_clock.get_segment_id(), libc::IPC_SET as u8) =>
            {
                fail_with(libc::EPERM)
            }
            libc::SYS_recvmsg
            | libc::SYS_recvmmsg
            | libc::SYS_ioctl
            | libc::SYS_msgctl
            | libc::SYS_semctl
            | libc::SYS_shmctl => Disposition::RunUntilExit(Completion::ReplaceTimestamps),
            // Without a timeout, the stop at the exit serves only to repeat an interrupted call.
            libc::SYS_epoll_wait
            | libc::SYS_epoll_pwait
            | libc::SYS_semop
            | libc::SYS_semtimedop
                if self.shared.features.restores_signal_rules =>
            {
                self.start_wait()
                    .unwrap_or(Disposition::RunUntilExit(Completion::RestoreArguments))
            }
            _ => self.start_wait().unwrap_or(Disposition::Run),
        })
    }

    fn start_transfer(&mut self) -> Disposition {
        let wait = self.start_wait();
        if !self.shared.features.restores_signal_rules {
            return wait.unwrap_or(Disposition::Run);
        }
        convert_receive(self.tracee, &mut self.registers);
        wait.unwrap_or(Disposition::RunUntilExit(Completion::ContinueTransfer))
    }

    fn handle_notification(&mut self) -> io::Result<Disposition> {
        let event = self.registers.r9 >> 16 & 0xffff;
        let detail = self.registers.r9 & 0xffff;
        self.number = detail as c_long;
        match event {
            stub::EVENT_WRITE => self.prepare_write()?,
            stub::EVENT_STATUS => {
                if detail & stub::CHANGED_DURING_SLEEP != 0 {
                    self.finish_poll();
                }
                if detail & stub::CHANGED_IN_CURRENT_STEP != 0 {
                    self.shared.file_clock.end_step()?;
                }
            }
            stub::EVENT_SHORT_WRITE | stub::EVENT_FINAL_RESULT => {
                let [_, r9] = self
                    .tracee
                    .read_words(self.registers.rsp)
                    .unwrap_or_default();
                let mut registers = Registers {
                    orig_rax: detail,
                    rax: (self.registers.r9 as i64 >> 32) as u64,
                    r9: r9 & u64::from(u32::MAX),
                    ..self.registers
                };
                self.shared.disk_fault = check_partial_result(self.tracee, &mut registers);
                let may_continue = event == stub::EVENT_SHORT_WRITE
                    && (registers.rax == INTERRUPTED_RESULT
                        || has_transferred_data(self.tracee, &registers, self.shared.features));
                return Ok(if may_continue {
                    Disposition::RunUntilExit(Completion::ContinueWrite(Box::new(registers)))
                } else {
                    Disposition::Return(registers.rax as i64)
                });
            }
            stub::EVENT_ADDRESS_CONFLICT => {
                let message = format!(
                    "{} occupies both addresses that the supervisor can use, {:#x} and {:#x}; link it with -pie, or use the isolated profile",
                    self.task.process.borrow().program.path.escape_ascii(),
                    stub::RELOCATED_PRIVATE_ADDRESS,
                    stub::DEFAULT_REGIONS.start
                );
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            stub::EVENT_NO_SPACE => {
                self.shared.disk_fault =
                    find_space_fault(self.tracee, self.number, &self.get_arguments());
            }
            stub::EVENT_DISK_ERROR => {
                self.shared.disk_fault =
                    find_failed_file_call(self.tracee, self.number, &self.get_arguments());
            }
            _ => {}
        }
        // The kernel does not implement the call.
        Ok(Disposition::Run)
    }
}

/// Returns a `struct sysinfo` whose uptime, loads and other sizes are zero.
fn encode_system_information() -> Vec<u8> {
    let mut words = [0; 14];
    // `totalram` and `freeram`, then `procs` and `mem_unit`.
    words[4] = MEMORY_BYTES;
    words[5] = MEMORY_BYTES;
    words[10] = 1;
    words[13] = 1;
    encode_words(&words)
}

fn encode_system_name() -> Vec<u8> {
    const FIELD_BYTES: usize = 65;
    let fields = [
        "Linux",
        HOST_NAME,
        KERNEL_RELEASE,
        KERNEL_VERSION,
        "x86_64",
        DOMAIN_NAME,
    ];
    fields
        .iter()
        .flat_map(|field| field.bytes().chain(std::iter::repeat(0)).take(FIELD_BYTES))
        .collect()
}
