# A brief lack of process ids ended tasks and nodes

**Found** when tests/system/mirror/overloaded_mirror_reports_false_loss.py listed one false loss on a machine that had run out of process ids. With
`RLIMIT_NPROC` lowered for half of each second, all three mirrors exited, and builders had 920 panics and ran on. The false loss did not repeat that way, but
[slow mirrors give one](silent_holder_causes_false_loss.md).

| Cause | Fix |
|---|---|
| A node's blocking threads end after 50 ms, and Tokio panics if it has none and cannot start one. That ends the calling task, such as an upload. | One thread stays in the pool. It runs the queued steps when no other does. |
| A snapshot without a thread was a fatal error of a replica or a scheduler. | The caller commits it. |
| The check of the evidence files, and the report at a process's exit, panicked. | The first waits for its next turn, and the second runs on the main thread. |
| If rayon's pool fails to start, each later use panics. Found by reading, and not tested. | Replicas and mirrors start it first, and builders before its first use. Each thread is tried for a minute. |

**Cost.** An idle node has one more thread, and starts a brief one each second. A step can wait 1 s when a shortage begins.

**Test.** CI requires tests/system/mirror/thread_limit_ends_tasks.py.
