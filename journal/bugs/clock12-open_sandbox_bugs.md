# Sandbox bugs that stay open

The Rust tests are in crates/hearth-sandbox/tests/builds/open_bugs.rs, and the scripts in tests/bugs. Each is expected to fail.

## Concurrent sleeps of thousands of goroutines add up

`clock8/go_concurrent_sleeps_add_up`. A sleep that begins after another's expiry may have waited for it, as in a pool of workers, or may only be late.
Goroutines synchronize in memory, so both show the same breakpoints, and no rule for the start time is right for both.

A timer may be late, so one attempt postponed expiries instead. A breakpoint in `runtime.runtimer` set its `now` to 0 after 128 sleeps without an expiry,
until none had begun for 0.1 ms times their number, or 250 ms. The script passed once. At a load average of about 100 on 32 cores it gave 1, 2 and 4 tenths
of a second with Go 1.19, and 1, 10 and 13 with Go 1.17. The end of a burst was a guess from real time, and late timers can make a program's own timeouts expire,
so the attempt was removed.

## A reading in a predicate loop shows the deadline early

`clock12/predicate_loop_reads_deadline_early`. Take two loops that read `time`, wait until that plus 3, and are woken every 0.5 s. One keeps its first deadline, and
the other computes a new one at some wakeup. While the readings are equal, their calls are equal. The first loop needs a later reading after a bounded time, and the
second may have just computed its deadline then. Only readings that follow the real duration of waits avoid this, and they would put the machine's speed into every date.

## Processes that an `isolated` build traces

A thread has one tracer, and only that sees its signals, forks and results. A seccomp notification comes before a call and shows no result, a pidfd shows only an exit
status, and tracepoints need privileges. What remains is to emulate `ptrace` and `wait` for the build, which was not attempted, or to refuse `ptrace`, for which the profile exists.

## Version 2 misses a failed read, and in `isolated` every result

Its actions must rebuild to the same bytes. Its stub changes the processor's flags and patches instructions that only end like a call site, so passing reads through it would change
what some programs compute. Stopping an `isolated` build at every call lets any thread dequeue a signal, and version 3's repair of that also removes the EINTR that version 2 has after an
ignored signal. A stop at the exit of every read has the same effect on signals. A sealed build of version 2 does now stop for `sigwait`, and for reads after `signalfd`, so an outside signal voids it
(`dequeued_outside_signal_voids_a_sealed_run_of_version_2`).

## The check of runtime needs ignores data files and imports

Whether a program opens a file is undecidable: `use Answer` can be optional, or be served by the user's machine, and a path in a data file can be a mere record. Counting every mention would
fail correct packages, such as those with debug data or recorded compiler flags, and the failure would be signed.

## An ignored signal changes an untrapped call

`clock12/ignored_signal_extends_write_timeout`. The supervisor does not know when a call without a stop began. Any descriptor can be a socket on which another process has set a timeout,
or a random device, so an exact fix needs a further system call before each read and write, and a stop after each short one. That was not built.

## Some failed reads return no disk error

`sandbox13/partly_failed_read_is_signed`. A read that reaches a bad page after some data returns a short count, as at the end of every file, and a `write` from a
bad mapping returns EFAULT. Only a program that does not read again is affected by the first. A fix needs a check after each short read, and was not attempted.

## An ignored signal shortens a receive that has a timeout

`sandbox13/ignored_signal_shortens_timed_receive`. If another thread dequeues the signal, the short count looks like an expiry. No fix was attempted.
