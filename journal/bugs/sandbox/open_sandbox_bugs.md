# Sandbox bugs that stay open

The Rust tests are in crates/hearth-sandbox/tests/builds/open_bugs.rs, and the scripts in tests/system. Each is expected to fail.

## Concurrent sleeps of thousands of goroutines add up

`sandbox/go_concurrent_sleeps_add_up`. A sleep that begins after another's expiry may have waited for it, as in a pool of workers, or may only be late.
Goroutines synchronize in memory, so both show the same breakpoints, and no rule for the start time is right for both.

A timer may be late, so one attempt postponed expiries instead. A breakpoint in `runtime.runtimer` set its `now` to 0 after 128 sleeps without an expiry,
until none had begun for 0.1 ms times their number, or 250 ms. The script passed once. At a load average of about 100 on 32 cores it gave 1, 2 and 4 tenths
of a second with Go 1.19, and 1, 10 and 13 with Go 1.17. The end of a burst was a guess from real time, and late timers can make a program's own timeouts expire,
so the attempt was removed.

## A reading in a predicate loop shows the deadline early

`sandbox/predicate_loop_reads_deadline_early`. Take two loops that read `time`, wait until that plus 3, and are woken every 0.5 s. One keeps its first deadline, and
the other computes a new one at some wakeup. While the readings are equal, their calls are equal. The first loop needs a later reading after a bounded time, and the
second may have just computed its deadline then. Only readings that follow the real duration of waits avoid this, and they would put the machine's speed into every date.

## Processes that an `isolated` build traces

A thread has one tracer, and only that sees its signals, forks and results. A seccomp notification comes before a call and shows no result, a pidfd shows only an exit
status, and tracepoints need privileges. [Delivered signals and untraced descendants are now seen](traced_process_hides_signals.md).
Results are not. Making the build's tracer stop its tracee at every call would deadlock whenever that tracer waits for anything but the tracee. What remains is to emulate `ptrace` and `wait`
for the build, which was not attempted, or to refuse `ptrace`, for which the profile exists.

## Version 2 misses a failed read if sealed, and every result of a threaded `isolated` process

Its actions must rebuild to the same bytes. Its stub changes the processor's flags and patches instructions that only end like a call site, so passing reads through it would change
what some programs compute. Stopping an `isolated` build at every call lets any thread dequeue a signal, and version 3's repair of that also removes the EINTR that version 2 has after an
ignored signal. A stop at the exit of every read has the same effect on signals. A sealed build of version 2 does now stop for `sigwait`, and for reads after `signalfd`, so an outside signal voids it
(`dequeued_outside_signal_voids_a_sealed_run_of_version_2`).

An `isolated` process [without threads now stops at every call](isolated_version_2_sees_no_result.md). The same was tried for threads, with the mode `handler-thread` of the tests' signals.c, which checks
that the expected thread takes each signal. At a load average above 100, it failed 4 of 10 runs without those stops and 10 of 10 with them. So they change what old actions compute, and were removed.

## A failed page in a call that the supervisor does not see

`sandbox/failed_page_of_untrapped_call_is_signed`. Nearly every call takes a pointer, and returns EFAULT if that leads to an unreadable page of a mapped file. The kernel counts no such
failure, and a seccomp filter sees no result, so only the stub or a stop can show it. [The fix](partly_failed_read_is_signed.md) covers every call that has one of those. The stub cannot make the others:
its marker takes half of the sixth argument, and it moves the stack pointer, on which `clone`, `vfork` and `rt_sigreturn` depend. What remains is two stops for every call, as in `isolated`, which was not built.

## An event loop puts real time into the wall clock

`sandbox/event_loop_changes_wall_clock`, and with Node.js `sandbox/node_timers_change_wall_clock`, from an independent model-run test. libuv keeps its timers in memory, on the monotonic clock, and passes only the
remaining time to the kernel. A timer of 20 ms and one of 13 ms, started 7 ms apart, can give the same calls, and a timer that is already due gives no wait at all. So no rule on system calls recovers the duration.
A logical monotonic clock would, but every runtime's scheduler and watchdog reads it, and each of their races would then reach the wall clock. Breakpoints, as for Go, would have to be written for each
event loop. Neither was built.

## 32-bit programs do not run

The build of Debian's `fasm` runs one. The filter refuses the i386 call table, so the program crashes, and the log now names it. Admitting that table would expose the kernel's
compatibility layer to every recipe. It also has `socketcall`, whose arguments are in memory, where the filter cannot check the address family; glibc's i386 port uses it for sockets.
A sealed build would further need a second stub and a second layout of every emulated structure. It was not built.

## A build cannot write to `/proc/self`

`sandbox/process_memory_file_is_read_only`. A mount is read-only as a whole, and the entries of future processes cannot be covered. With a writable `/proc`, a build of an unprivileged
builder could lower its `oom_score_adj`, and the kernel would no longer end it before the operator's programs. The supervisor would have to open `mem` and `comm` itself and pass the
descriptor, which was not built.

## A build that exhausts inotify itself is void

`sandbox/own_inotify_exhaustion_voids_build`. The count at which it fails is the host's, so signing the result would sign the host's limit. A fixed limit in the build's user namespace would have to be
well below the default of 128 instances, which all builds of a machine share, and would fail builds that work today.

## Smaller gaps

| Test | Cause |
|---|---|
| `outside_kill_voids_the_run_after_the_deletion_of_a_kill_timer` | The tracer sees no `timer_delete`, and not the clock of a timer. |
| `deleted_file_that_only_a_socket_holds_counts_toward_the_disk_limit` | A descriptor in a socket's queue is in no process's table. |
| `ignored_signal_does_not_shorten_a_receive_with_a_control_buffer` | The kernel has overwritten `msg_controllen` when the tracer would repeat the call. |
| `data_file_of_a_build_dependency_is_a_need_of_a_program` | Correct programs name such files too, as in assertion messages. |
