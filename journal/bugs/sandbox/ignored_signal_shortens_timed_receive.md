# An ignored signal shortened a transfer that has a timeout

Found by an independent model-run test of the sandbox. In a threaded process, 164 of 3,000 receives with `MSG_WAITALL` were short.

**Cause.** If another thread dequeued the signal, the tracer saw only a short count, and took it for an expiry whenever the socket had a timeout.

**Fix.** The tracer [blocks ignored signals during such a call](ignored_signal_extends_write_timeout.md), and continues a short transfer that has not lasted for its timeout. It also continues short reads of the random devices and `/dev/zero`, and a short `getrandom`, which had the same defect.

**Cost.** One stop after each short read of such a device.

**Tests.** `ignored_signal_shortens_no_transfer_that_has_a_timeout`, `ignored_signal_shortens_no_read_of_a_random_device`, and the script `sandbox/ignored_signal_shortens_timed_receive`.
