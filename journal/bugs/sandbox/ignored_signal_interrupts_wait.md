# An ignored signal interrupted calls

Found by an independent model-run test of the sandbox. A child's exit gave EINTR and short writes without any handler.

**Cause.** Linux queues ignored signals for a traced thread.

**Fix.** In version 3 both tracers repeat the call with the remaining timeout or data. A first draft would have repeated a write forever under an ignored SIGPIPE, so that signal is exempt. Partial results of `sendmsg`, `sendfile` and `MSG_WAITALL` are not continued.

**Cost.** In isolated builds such a timeout counts from the first signal.

**Tests.** `ignored_signal_interrupts_no_call`, and the script `sandbox/ignored_signal_interrupts_wait` in tests/system.
