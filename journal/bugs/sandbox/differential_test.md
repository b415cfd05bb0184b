# Finds of the differential test, and the leads of the first sandbox test

`sealing::differential` runs 600 seeded file calls, waits, listings and transfers on the host and sealed, with and without ignored signals and a second
thread, and compares every result. It found these, all fixed in version 3:

| Find | Cause | Fix |
|---|---|---|
| `getrandom` accepted invalid flags | the emulation ignored them | EINVAL |
| an ignored signal shortened a large read of `/dev/urandom` | `read` was no transfer to continue | it is one on a random stream |
| an ignored signal shortened `sendfile` between files | only sockets were continued | files are too |
| `utime`, `utimes` and `futimesat` lost the access time | only `utimensat` stopped | they are converted to it, at two stops each |
| an access time was lost if either time was before 1970 or after 2242 | tokens were unsigned and bounded | signed nanoseconds, 1678 to 2261 |
| a debug build's supervisor panicked on descriptor -1 | an assertion of rustix | EBADF |

After these fixes, 300 seeds agreed, half of them with static linking. CI runs 8.

The test avoids two differences that remain. A modification time that equals the latest result of `time` means the current time, by design. A `sendfile`
from a file to itself is not continued.

## Leads

| Lead | Result |
|---|---|
| cancelling a thread that blocks in the stub | A bug: with musl 1.2.3, `pthread_cancel` of a blocked `write` never ended the thread. A signal that interrupts the stub's call now finds the thread at the program's own `syscall`. Test: `handler_finds_a_blocked_thread_at_its_own_call_site`. glibc 2.41 was not run |
| the stub changes the flags | fixed earlier: sandbox/call_site_mispatched.md |
| `getdents64` with a buffer below one entry | fixed earlier, and the differential test covers it |
| a need in `lib64` | fixed earlier: sandbox/unused_lib64_fails_build.md |
| EIO or EROFS on a scratch write | EIO voids the run: `failed_read_or_lookup_voids_the_run`, and the scripts of scheduler/builder_signs_after_failed_writeback.md. A build whose ext4 was aborted, and so became read-only, ended with a host error |
| Go programs | six bugs: clients2-go_*.md |
| Btrfs | The tests of the sandbox and the executor, with the pinned ids, ran there and found one bug: sandbox/removed_mapped_file_counts_as_memory.md. See also sandbox/disk_quota_is_not_noticed.md |
| local attempts on a client | bugs, whose scripts pass: `client/local_retry_mixes_variants`, `client/diverging_sibling_prevents_retries` and five others that name C7 |
| the outbox under power loss | a bug, whose script passes: scheduler/builder_power_loss_loses_accepted_output.md |
| cgroups | not tried: the test machine binds its controllers to version 1 hierarchies, and the sandbox uses only version 2 |
