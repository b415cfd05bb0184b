# A blocked stderr stopped the log

**Found by.** An independent model-run test of public bug reports about other systems.

**Symptom.** A follower whose stderr pipe was full won an election, and answered every append with 421.

**Cause.** It logged its new role synchronously, before it published that role. Every role logged on its working
threads.

**Fix.** Nodes and the dashboard log through the lossy queue of `tracing-appender`. Its thread holds the lock of stderr
while it is blocked, so the last flush and the error report run on a thread of their own, for at most 2 s. Other
commands stay synchronous, because a launcher cannot enter a user namespace with two threads.

**Cost.** One thread and a queue of 4,096 lines per server. Lines that are queued at a SIGKILL are lost.

**Test.** `a_stderr_that_is_not_read_does_not_affect_a_node` in `crates/hearth/tests/governance/logging.rs`.
