# An ignored signal shortened a write in a threaded process

Found by an independent model-run test of sandbox version 3. A write of 1 MiB to a pipe returned a short count.

**Cause.** Another thread dequeued the signal, so the interrupted thread never stopped for the supervisor.

**Fix.** The stub reports a short count or EINTR from `write`, `writev` and `sendfile`, unless the thread has seen a signal, and the supervisor continues the call. `sendto` and `sendmsg` without `MSG_DONTWAIT`, and `recvfrom` with `MSG_WAITALL`, now always stop. Trapping every large write was rejected as too slow. The first version lost the count in a 32-bit instruction; the script passed nevertheless, and a Go test and a `sendfile` test failed.

**Cost.** Two stops for each of those socket calls and each short write. A write to a socket with a timeout can still be short, because its expiry looks the same.

**Tests.** `only_a_handled_signal_shortens_a_write_in_a_threaded_process`, `sealing::differential`, and the script `sandbox/ignored_signal_shortens_threaded_write`.
